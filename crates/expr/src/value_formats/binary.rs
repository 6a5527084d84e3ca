//! PostgreSQL's binary format: big-endian, with dates counted from 2000 and numerics in base 10,000.

use model::tid::Tid;
use model::{Interval, Numeric, Result, SqlError, SqlState, Type};

use super::{ValueReader, array, fit_text, text};
use crate::context::Style;
use crate::numeric::digits;
use crate::reg;
use crate::time::calendar::days_from_civil;
use crate::time::{self, DAY};
use crate::vector::cell::Cell;

const DAYS_TO_2000: i64 = days_from_civil(2000, 1, 1);
const NEGATIVE: u16 = 0x4000;
/// A `jsonb` is this byte and then its text.
const JSONB_VERSION: u8 = 1;

pub fn malformed(ty: Type) -> SqlError {
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, format!("incorrect binary data format for type {ty}"))
}

fn exactly<const N: usize>(bytes: &[u8], ty: Type) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| malformed(ty))
}

pub fn read(bytes: &[u8], ty: Type) -> Result<Cell<'_>> {
    Ok(match ty {
        Type::InternalChar if bytes == [0] => "".into(),
        Type::Name if bytes.len() > model::MAX_NAME_BYTES => {
            return Err(SqlError::new(SqlState::NAME_TOO_LONG, "identifier too long")
                .detail(format!("A name holds at most {} bytes.", model::MAX_NAME_BYTES)));
        }
        Type::Unknown
        | Type::Text
        | Type::Varchar(_)
        | Type::Char(_)
        | Type::Name
        | Type::InternalChar
        | Type::Json => fit_text(ValueReader::check_encoding(bytes)?.into(), ty, false)?.into(),
        Type::Jsonb => match bytes.strip_prefix(&[JSONB_VERSION]) {
            Some(text) => fit_text(ValueReader::check_encoding(text)?.into(), ty, false)?.into(),
            None => return Err(malformed(ty)),
        },
        Type::Void => "".into(),
        Type::AclItem | Type::NodeTree | Type::AnyArray => {
            return Err(SqlError::unsupported(format_args!("binary input of type {ty}")));
        }
        Type::Oid | Type::Xid => u32::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Reg(_) => reg::nameless(u32::from_be_bytes(exactly(bytes, ty)?)).into(),
        Type::Array(_) | Type::ZeroBasedArray(_) | Type::Int2Vector | Type::OidVector => array::read_binary(bytes, ty)?,
        Type::Numbered(_) | Type::Record(_) => return Err(SqlError::unsupported("input of a record")),
        Type::Bool => (exactly(bytes, ty)? != [0]).into(),
        Type::Int2 => Cell::Int(i16::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Int4 => i32::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Int8 | Type::Xid8 => i64::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Float4 => Cell::Float(f32::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Float8 => f64::from_be_bytes(exactly(bytes, ty)?).into(),
        Type::Decimal { scale, .. } => read_numeric(bytes, Some(scale))?.into(),
        Type::Numeric => read_numeric(bytes, None)?.into(),
        Type::Date => match i32::from_be_bytes(exactly(bytes, ty)?).into() {
            days if time::is_finite_date(days) => time::checked_date(days + DAYS_TO_2000)?.into(),
            infinity => infinity.into(),
        },
        Type::Time => match i64::from_be_bytes(exactly(bytes, ty)?) {
            micros @ 0..=DAY => micros.into(),
            _ => return Err(time::out_of_range("time")),
        },
        Type::Timestamp | Type::TimestampTz => match i64::from_be_bytes(exactly(bytes, ty)?) {
            micros if time::is_finite(micros) => time::timestamp_at(DAYS_TO_2000, micros)?.into(),
            infinity => infinity.into(),
        },
        Type::Interval => {
            let bits = i128::from_be_bytes(exactly(bytes, ty)?);
            Interval { micros: (bits >> 64) as i64, days: (bits >> 32) as i32, months: bits as i32 }.into()
        }
        Type::Tid if ![Tid::SHORT_BYTES, Tid::BYTES].contains(&bytes.len()) => return Err(malformed(ty)),
        Type::Tid => Tid::from_bytes(bytes).to_bytes().to_vec().into(),
        Type::Uuid if bytes.len() != 16 => return Err(malformed(ty)),
        Type::Uuid | Type::Bytea => bytes.into(),
        // It has no key yet, and is good only for being read again as text.
        Type::Enum(_) => [&[0], ValueReader::check_encoding(bytes)?.as_bytes()].concat().into(),
    })
}

/// The words are: the number of groups, the power of 10,000 of the first, the sign, the scale, and the groups.
fn read_numeric(bytes: &[u8], max_scale: Option<u8>) -> Result<Numeric> {
    let (words, rest) = bytes.as_chunks::<2>();
    let words: Vec<u16> = words.iter().map(|&word| u16::from_be_bytes(word)).collect();
    let (&[count, weight, sign, scale], groups) = words.split_first_chunk().ok_or_else(|| malformed(Type::Numeric))?;
    if !rest.is_empty() || groups.len() != usize::from(count) || groups.iter().any(|&group| group > 9999) {
        return Err(malformed(Type::Numeric));
    }
    if sign & !NEGATIVE != 0 {
        return Err(SqlError::unsupported("a numeric NaN or infinity"));
    }
    let mut spelled: String = groups.iter().map(|group| format!("{group:04}")).collect();
    // Digits beyond the scale are cut off, and those that are left out before it are zeros.
    let length = usize::try_from((i32::from(weight as i16) + 1) * 4 + i32::from(scale)).unwrap_or(0);
    spelled.truncate(length);
    spelled.extend(std::iter::repeat_n('0', length - spelled.len()));
    digits::parse(&format!("{}0{spelled}e-{scale}", if sign == 0 { '+' } else { '-' }), max_scale)
}

pub fn write(cell: &Cell, ty: Type, out: &mut Vec<u8>) {
    match (cell, ty) {
        (Cell::Text(text), Type::InternalChar) => out.push(text.bytes().next().unwrap_or(0)),
        (Cell::Text(text), Type::Jsonb) => out.extend([JSONB_VERSION].iter().chain(text.as_bytes())),
        (Cell::Null | Cell::Text(_), _) | (_, Type::Enum(_)) => text::write(cell, ty, Style::DEFAULT, out),
        (&Cell::Bool(value), _) => out.push(value.into()),
        (&Cell::Int(value), Type::Int2) => out.extend((value as i16).to_be_bytes()),
        (&Cell::Int(days), Type::Date) if time::is_finite_date(days) => {
            out.extend(((days - DAYS_TO_2000) as i32).to_be_bytes());
        }
        (&Cell::Int(value), Type::Int4 | Type::Oid | Type::Xid | Type::Date) => {
            out.extend((value as i32).to_be_bytes())
        }
        (&Cell::Int(micros), Type::Timestamp | Type::TimestampTz) if time::is_finite(micros) => {
            out.extend((micros - DAYS_TO_2000 * DAY).to_be_bytes());
        }
        (&Cell::Int(value), _) => out.extend(value.to_be_bytes()),
        (&Cell::Float(value), Type::Float4) => out.extend((value as f32).to_be_bytes()),
        (&Cell::Float(value), _) => out.extend(value.to_be_bytes()),
        (Cell::Numeric(value), _) => write_numeric(value, out),
        (Cell::Interval(interval), _) => {
            out.extend(interval.micros.to_be_bytes());
            out.extend(interval.days.to_be_bytes());
            out.extend(interval.months.to_be_bytes());
        }
        (Cell::Bytes(bytes), Type::Tid) if Tid::from_bytes(bytes).is_short() => {
            out.extend(bytes.iter().take(Tid::SHORT_BYTES))
        }
        (Cell::Bytes(bytes), Type::Reg(_)) => out.extend(reg::parts(bytes).0.to_be_bytes()),
        (Cell::Bytes(bytes), Type::Numbered(_) | Type::Record(_)) => array::write_record_binary(bytes, ty, out),
        (Cell::Bytes(bytes), _) if ty.element().is_some() => array::write_binary(bytes, ty, out),
        (Cell::Bytes(bytes), _) => out.extend_from_slice(bytes),
    }
}

fn write_numeric(value: &Numeric, out: &mut Vec<u8>) {
    // Groups are aligned on the point, so the last may hold fewer than four of the mantissa's digits.
    let scale = value.scale() as u16;
    let fraction_groups = scale.div_ceil(4);
    let padding = 10_u128.pow((fraction_groups * 4 - scale).into());
    let mut groups = Vec::new();
    if let Some((mantissa, _)) = value.short() {
        let mut rest = mantissa.unsigned_abs();
        let mut base = 10_000 / padding;
        while rest > 0 {
            groups.push((rest % base * (10_000 / base)) as u16);
            (rest, base) = (rest / base, 10_000);
        }
    } else if !value.is_zero() {
        let pairs = (value.long().units.magnitude() * padding).to_radix_le(100);
        groups.extend(pairs.chunks(2).map(|group| group.iter().rfold(0, |high, &pair| high * 100 + u16::from(pair))));
    }
    let weight = if groups.is_empty() { 0 } else { groups.len() as i32 - 1 - i32::from(fraction_groups) };
    let groups = &groups[groups.iter().take_while(|&&group| group == 0).count()..];
    let header = [groups.len() as u16, weight as u16, if value.signum() < 0 { NEGATIVE } else { 0 }, scale];
    out.extend(header.iter().chain(groups.iter().rev()).flat_map(|word| word.to_be_bytes()));
}
