//! Values that reach a Parquet load as text: a file's strings, and the values in the names of its folders.
//!
//! A type's reader rounds and cuts as PostgreSQL's does, but a value from Parquet must arrive exactly. So whatever the
//! reader would lose is looked for here.

use arrow::array::ArrayRef;
use expr::{Context, Format, ValueReader};
use model::{Interval, Result, SqlError, SqlState, Type, Value};

/// Fails if the type's reader would cut off characters, or the digits of a second that come after the sixth.
pub fn check_nothing_is_cut(text: &[u8], ty: Type) -> Result<()> {
    match ty {
        Type::Varchar(Some(limit)) if is_longer(text, limit as usize) => {
            let message = format!("value too long for type {ty}({limit})");
            return Err(SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message));
        }
        Type::Name if text.len() > expr::MAX_NAME_BYTES => return Err(inexact(String::from_utf8_lossy(text), ty)),
        Type::InternalChar if text.len() > 1 => return Err(inexact(String::from_utf8_lossy(text), ty)),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            let is_too_fine = |fraction: &[u8]| {
                fraction.iter().take_while(|byte| byte.is_ascii_digit()).skip(6).any(|&digit| digit != b'0')
            };
            if text.split(|&byte| byte == b'.').skip(1).any(is_too_fine) {
                return Err(inexact(String::from_utf8_lossy(text), ty));
            }
        }
        _ => {}
    }
    Ok(())
}

fn is_longer(text: &[u8], characters: usize) -> bool {
    text.len() > characters && std::str::from_utf8(text).is_ok_and(|text| text.chars().count() > characters)
}

/// An array of the one value that the text spells.
pub fn read_exactly(text: &str, ty: Type, context: &Context) -> Result<ArrayRef> {
    check_nothing_is_cut(text.as_bytes(), ty)?;
    let array = read(text, ty, context)?;
    let value = Value::from_array(&array, 0);
    // The text is read again as a type that keeps more of it.
    let in_utc = Context { time_zone: "UTC".to_owned(), ..context.clone() };
    let as_type = |wider| read(text, wider, &in_utc).ok().map(|array| Value::from_array(&array, 0));
    let is_exact = match ty {
        Type::Decimal { scale, .. } => significant_digits(text).1 >= -i64::from(scale),
        Type::Float4 => text.trim().parse::<f32>().map_or(true, |float| names_float(text, float.into(), float)),
        Type::Float8 => text.trim().parse::<f64>().map_or(true, |float| names_float(text, float, float)),
        Type::Date => {
            let is_infinite = |micros: &i128| micros.abs() >= i64::MAX.into();
            let micros = as_type(Type::Timestamp).and_then(|time| time.as_int()).filter(|it| !is_infinite(it));
            micros.is_none_or(|micros| micros % i128::from(Interval::MICROS_PER_DAY) == 0)
        }
        Type::Timestamp => as_type(Type::TimestampTz).is_none_or(|instant| instant == value),
        Type::Array(element) => {
            let Some(Value::Bytes(texts)) = as_type(Type::TEXT_ARRAY) else { return Ok(array) };
            for text in expr::array_elements(&texts, Type::TEXT_ARRAY) {
                if let Value::Text(text) = text {
                    read_exactly(&text, element.ty(), context)?;
                }
            }
            true
        }
        _ => true,
    };
    if is_exact { Ok(array) } else { Err(inexact(text, ty)) }
}

fn read(text: &str, ty: Type, context: &Context) -> Result<ArrayRef> {
    let mut reader = ValueReader::new(ty, Format::Text, context)?;
    reader.push_checked_text(text).map(|()| reader.finish())
}

/// Whether the text is the shortest decimal that names a float, or the float's own value to as many digits as it has.
/// A whole number must have all of its digits right.
fn names_float(text: &str, wide: f64, shortest: impl ToString) -> bool {
    let given = significant_digits(text);
    let places = usize::try_from(-given.1).unwrap_or(0).min(u16::MAX.into());
    let spellings = [shortest.to_string(), format!("{wide:.places$}")];
    !wide.is_finite() || spellings.iter().any(|spelling| significant_digits(spelling) == given)
}

/// A number's digits without the zeros at either end, and the power of ten of the last.
fn significant_digits(number: &str) -> (String, i64) {
    let number = number.trim().trim_start_matches(['+', '-']);
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{whole}{fraction}");
    let kept = digits.trim_end_matches('0');
    let exponent = i64::from(exponent.parse::<i32>().unwrap_or(0));
    let power = exponent - fraction.len() as i64 + (digits.len() - kept.len()) as i64;
    (kept.trim_start_matches('0').to_owned(), if kept.is_empty() { 0 } else { power })
}

#[cold]
pub fn inexact(value: impl ToString, ty: Type) -> SqlError {
    let message = format!("value {} cannot be stored as type {ty} without rounding", value.to_string());
    SqlError::new(state_for(ty), message)
}

#[cold]
pub fn out_of_range(value: impl ToString, ty: Type) -> SqlError {
    SqlError::new(state_for(ty), format!("value {} is out of range for type {ty}", value.to_string()))
}

fn state_for(ty: Type) -> SqlState {
    match ty {
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => SqlState::DATETIME_FIELD_OVERFLOW,
        _ => SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
    }
}
