//! PostgreSQL's text format, with `DateStyle` at `ISO` and `bytea_output` at `hex`.

use std::num::IntErrorKind;

use model::catalog::{Enums, Label};
use model::tid::Tid;
use model::{Result, SqlError, Type};

use super::{array, fit_text, float, interval};
use crate::context::{Clock, Style};
use crate::errors::invalid_syntax;
use crate::numeric::digits;
use crate::padding::missing_blanks;
use crate::reg;
use crate::spaces::trim_spaces;
use crate::time::calendar::{Civil, historical_year};
use crate::time::zone::{Zone, format_offset};
use crate::time::{self, DAY, SECOND, parse_datetime};
use crate::vector::cell::{Cell, check_size};

pub fn read<'a>(text: &'a str, ty: Type, clock: &Clock) -> Result<Cell<'a>> {
    Ok(match ty {
        Type::Unknown | Type::Text | Type::Varchar(_) | Type::Char(_) => fit_text(text.into(), ty, false)?.into(),
        Type::Name | Type::InternalChar | Type::Json | Type::Jsonb | Type::Void => {
            fit_text(text.into(), ty, false)?.into()
        }
        Type::AclItem | Type::NodeTree | Type::AnyArray => fit_text(text.into(), ty, false)?.into(),
        Type::Xid | Type::Xid8 => read_xid(text, ty)?.into(),
        Type::Tid => clock.expand_tid(Tid::parse(text).ok_or_else(|| invalid_syntax(ty, text))?)?.into(),
        Type::Oid => read_oid(text)?.into(),
        Type::Enum(id) => Enums::read(clock.enums.as_ref(), id, text)?.into(),
        Type::Reg(_) => match reg::reg_number(text) {
            Some(oid) => reg::nameless(oid).into(),
            None => return Err(SqlError::unsupported(format_args!("giving a {ty} by its name here"))),
        },
        Type::Array(_) | Type::ZeroBasedArray(_) | Type::Int2Vector | Type::OidVector => {
            array::read_text(text, ty, clock)?
        }
        Type::Numbered(_) | Type::Record(_) => return Err(SqlError::unsupported("input of a record")),
        Type::Bool => read_bool(text).ok_or_else(|| invalid_syntax(ty, text))?.into(),
        Type::Int2 | Type::Int4 | Type::Int8 => read_integer(text, ty)?.into(),
        Type::Float4 | Type::Float8 => read_float(text, ty)?.into(),
        Type::Decimal { scale, .. } => digits::parse(text, Some(scale))?.into(),
        Type::Numeric => digits::parse(text, None)?.into(),
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => {
            match super::plain::read(text.as_bytes(), ty) {
                Some(value) => value.into(),
                None => parse_datetime::parse(text, ty, clock.now())?.into(),
            }
        }
        Type::Interval => interval::read(text, clock.interval_style)?.into(),
        Type::Uuid => read_uuid(text).ok_or_else(|| invalid_syntax(ty, text))?.into(),
        Type::Bytea => match text.strip_prefix("\\x") {
            Some(hex) => read_hex(hex)?.into(),
            None => read_escaped(text)?.into(),
        },
    })
}

/// Any prefix of a word will do, if it is not ambiguous.
pub fn read_bool(text: &str) -> Option<bool> {
    let word = trim_spaces(text).to_ascii_lowercase();
    let begins = |words: [&str; 4]| words.iter().any(|full| full.starts_with(&word));
    let is_true = begins(["true", "yes", "on", "1"]);
    let is_false = begins(["false", "no", "off", "0"]);
    (is_true != is_false).then_some(is_true)
}

fn read_integer(text: &str, ty: Type) -> Result<i64> {
    let parsed = match ty {
        Type::Int2 => trim_spaces(text).parse::<i16>().map(i64::from),
        Type::Int4 => trim_spaces(text).parse::<i32>().map(i64::from),
        _ => trim_spaces(text).parse(),
    };
    parsed.or_else(|error| match error.kind() {
        IntErrorKind::PosOverflow | IntErrorKind::NegOverflow => {
            fail!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type {ty}")
        }
        _ => Err(invalid_syntax(ty, text)),
    })
}

/// A negative number stands for the oid with the same 32 bits.
fn read_oid(text: &str) -> Result<u32> {
    match read_integer(text, Type::Oid)? {
        value if (i32::MIN.into()..=u32::MAX.into()).contains(&value) => Ok(value as u32),
        _ => fail!(NUMERIC_VALUE_OUT_OF_RANGE, "value \"{text}\" is out of range for type oid"),
    }
}

/// PostgreSQL 15 also takes octal, hexadecimal and negative numbers, and reads any other text as zero.
fn read_xid(text: &str, ty: Type) -> Result<i64> {
    let highest = if ty == Type::Xid { u32::MAX.into() } else { i64::MAX };
    let id = text.parse().ok().filter(|id| (0..=highest).contains(id) && id.to_string() == text);
    id.ok_or_else(|| SqlError::unsupported(format_args!("spelling an {ty} as \"{text}\"")))
}

fn read_float(text: &str, ty: Type) -> Result<f64> {
    let trimmed = trim_spaces(text);
    let parsed = if ty == Type::Float4 { trimmed.parse::<f32>().map(f64::from) } else { trimmed.parse() };
    let value = parsed.map_err(|_| match trimmed.trim_start_matches(['+', '-']).as_bytes() {
        [b'0', b'x' | b'X', digit, ..] if digit.is_ascii_hexdigit() => SqlError::unsupported("a hexadecimal float"),
        _ => invalid_syntax(ty, text),
    })?;
    let has_digits =
        || trimmed.bytes().take_while(|byte| !b"eE".contains(byte)).any(|byte| matches!(byte, b'1'..=b'9'));
    if (value == 0.0 || value.is_infinite()) && has_digits() {
        return fail!(NUMERIC_VALUE_OUT_OF_RANGE, "\"{text}\" is out of range for type {ty}");
    }
    Ok(value)
}

/// Braces are optional, and a hyphen may follow any group of four digits.
fn read_uuid(text: &str) -> Option<Vec<u8>> {
    let bare = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    let is_grouped = bare.split('-').all(|group| !group.is_empty() && group.len() % 4 == 0);
    let hex = bare.replace('-', "");
    read_hex(&hex).ok().filter(|bytes| is_grouped && hex.len() == 32 && bytes.len() == 16)
}

pub fn read_hex(text: &str) -> Result<Vec<u8>> {
    let digit = |c: char| match c.to_digit(16) {
        Some(digit) => Ok(digit as u8),
        None => fail!(INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"{c}\""),
    };
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut chars = text.chars();
    while let Some(high) = chars.find(|c| !c.is_ascii_whitespace()) {
        let high = digit(high)?;
        let Some(low) = chars.next() else {
            return fail!(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
        };
        bytes.push(high << 4 | digit(low)?);
    }
    Ok(bytes)
}

pub fn read_escaped(text: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] => ((a & 7) << 6 | (b & 7) << 3 | c & 7, 4),
            [b'\\', ..] => return fail!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea"),
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

pub fn to_string(cell: &Cell, ty: Type, style: Style) -> String {
    let mut out = Vec::new();
    write(cell, ty, style, &mut out);
    String::from_utf8(out).expect("values are spelled in UTF-8")
}

/// Writes to the bytes of a batch, if there is room.
pub fn append(cell: &Cell, ty: Type, style: Style, out: &mut Vec<u8>) -> Result<()> {
    write(cell, ty, style, out);
    check_size(out.len())
}

pub fn write(cell: &Cell, ty: Type, style: Style, out: &mut Vec<u8>) {
    match (cell, ty) {
        (Cell::Null, _) => {}
        (&Cell::Bool(value), _) => out.push(if value { b't' } else { b'f' }),
        (&Cell::Int(time), Type::Time) => write_clock(time.unsigned_abs(), out),
        (&Cell::Int(value), Type::Date | Type::Timestamp | Type::TimestampTz) => {
            write_datetime(value, ty, style.zone, out)
        }
        (&Cell::Int(value), _) => out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes()),
        (&Cell::Float(value), _) => write_float(value, ty, out),
        (Cell::Numeric(value), _) => digits::write(value, out),
        (&Cell::Interval(value), _) => interval::write(value, style.intervals, out),
        (Cell::Text(text), _) => {
            out.extend_from_slice(text.as_bytes());
            if let Type::Char(Some(length)) = ty {
                out.resize(out.len() + missing_blanks(text, length as usize), b' ');
            }
        }
        (Cell::Bytes(bytes), Type::Uuid) => {
            const STARTS: [usize; 16] = [0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34];
            let mut spelled = [b'-'; 36];
            for (&byte, start) in bytes.iter().zip(STARTS) {
                spelled[start..start + 2].copy_from_slice(&hex_digits(byte));
            }
            out.extend_from_slice(&spelled);
        }
        (Cell::Bytes(bytes), Type::Tid) => out.extend_from_slice(Tid::from_bytes(bytes).to_string().as_bytes()),
        (Cell::Bytes(bytes), Type::Enum(_)) => out.extend_from_slice(Label::text_in(bytes)),
        (Cell::Bytes(bytes), Type::Reg(_)) => out.extend_from_slice(reg::parts(bytes).1),
        (Cell::Bytes(bytes), Type::Numbered(_) | Type::Record(_)) => array::write_record_text(bytes, ty, style, out),
        (Cell::Bytes(bytes), _) if ty.element().is_some() => array::write_text(bytes, ty, style, out),
        (Cell::Bytes(bytes), _) => {
            out.extend_from_slice(b"\\x");
            write_hex(bytes, out);
        }
    }
}

fn hex_digits(byte: u8) -> [u8; 2] {
    [byte >> 4, byte & 15].map(|nibble| b"0123456789abcdef"[usize::from(nibble)])
}

pub fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    for (digits, &byte) in out[start..].as_chunks_mut().0.iter_mut().zip(bytes) {
        *digits = hex_digits(byte);
    }
}

/// The fewest digits that read back as the same float.
///
/// PostgreSQL's algorithm is Ryu's, except that it never gives a number that lies halfway between two floats. Where it shows no
/// exponent, such a number has more digits than any float needs, so the two agree.
fn write_float(value: f64, ty: Type, out: &mut Vec<u8>) {
    let mut buffer = ryu::Buffer::new();
    let spelled = match (ty, value.abs()) {
        (Type::Float4, 0.001..1e6) => buffer.format_finite(value as f32),
        (Type::Float8, 0.001..1e15) => buffer.format_finite(value),
        _ => return write_any_float(value, ty, out),
    };
    out.extend_from_slice(spelled.strip_suffix(".0").unwrap_or(spelled).as_bytes());
}

fn write_any_float(value: f64, ty: Type, out: &mut Vec<u8>) {
    if !value.is_finite() {
        let word = if value.is_nan() { "NaN" } else { "Infinity" };
        out.extend((value < 0.0).then_some(b'-'));
        return out.extend_from_slice(word.as_bytes());
    }
    let is_real = ty == Type::Float4;
    let (digits, exponent) = float::shortest_digits(value.abs(), is_real);
    out.extend(value.is_sign_negative().then_some(b'-'));
    let (first, rest) = digits.split_at(1);
    let spelled = match exponent {
        -4..0 => format!("0.{}{digits}", "0".repeat((-exponent - 1) as usize)),
        0.. if exponent < if is_real { 6 } else { 15 } => match rest.split_at_checked(exponent as usize) {
            Some((whole, fraction)) if !fraction.is_empty() => format!("{first}{whole}.{fraction}"),
            _ => format!("{first}{rest:0<width$}", width = exponent as usize),
        },
        _ => format!("{first}{}{rest}e{exponent:+03}", if rest.is_empty() { "" } else { "." }),
    };
    out.extend_from_slice(spelled.as_bytes());
}

#[inline]
pub fn write_padded(value: u64, width: usize, out: &mut Vec<u8>) {
    let pair = |value: u64| [b'0' + (value / 10) as u8, b'0' + (value % 10) as u8];
    match (width, value) {
        (2, ..100) => return out.extend_from_slice(&pair(value)),
        (4, ..10_000) => return out.extend_from_slice([pair(value / 100), pair(value % 100)].as_flattened()),
        _ => {}
    }
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value);
    out.resize(out.len() + width.saturating_sub(digits.len()), b'0');
    out.extend_from_slice(digits.as_bytes());
}

pub(super) fn write_clock(micros: u64, out: &mut Vec<u8>) {
    let seconds = micros / SECOND as u64;
    let fraction = micros % SECOND as u64;
    write_padded(seconds / 3600, 2, out);
    for field in [seconds / 60 % 60, seconds % 60] {
        out.extend_from_slice(&[b':', b'0' + (field / 10) as u8, b'0' + (field % 10) as u8]);
    }
    if fraction > 0 {
        out.push(b'.');
        write_padded(fraction, 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

fn write_datetime(value: i64, ty: Type, zone: &Zone, out: &mut Vec<u8>) {
    if !if ty == Type::Date { time::is_finite_date(value) } else { time::is_finite(value) } {
        return out.extend_from_slice(if value < 0 { b"-infinity" } else { b"infinity" });
    }
    let offset = (ty == Type::TimestampTz).then(|| zone.offset_at(value));
    let local = value + offset.unwrap_or(0);
    let date = Civil::of(if ty == Type::Date { value } else { local.div_euclid(DAY) });
    write_padded(historical_year(date.year).unsigned_abs(), 4, out);
    for field in [date.month, date.day] {
        out.extend_from_slice(&[b'-', b'0' + (field / 10) as u8, b'0' + (field % 10) as u8]);
    }
    if ty != Type::Date {
        out.push(b' ');
        write_clock(local.rem_euclid(DAY) as u64, out);
    }
    if let Some(offset) = offset {
        out.extend_from_slice(format_offset(offset).as_bytes());
    }
    if date.year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn everyday_floats_are_spelled_as_all_others_are() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..50_000 {
            // Few bits make ties between two spellings, and one bit makes a power of two.
            let bits = random.random_range(1..=53);
            let binary = random.random_range(1..1_u64 << bits) as f64 * 2_f64.powi(random.random_range(-12..52) - bits);
            let decimal = f64::from(random.random_range(-999..999)) * 10_f64.powi(random.random_range(-6..15));
            for value in [binary, decimal, decimal.next_up()] {
                for (value, ty) in [(value, Type::Float8), (f64::from(value as f32), Type::Float4)] {
                    let mut expected = Vec::new();
                    write_any_float(value, ty, &mut expected);
                    assert_eq!(to_string(&value.into(), ty, Style::DEFAULT).as_bytes(), expected, "{value}");
                }
            }
        }
    }
}
