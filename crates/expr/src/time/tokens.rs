//! Cuts the text of a date, time or interval into tokens, by the same boundaries as PostgreSQL, and reads the pieces
//! that those types share.

use model::SqlError;

use super::{HOUR, MINUTE, SECOND};
use crate::spaces::is_space;

const MAX_TOKENS: usize = 25;
const MAX_BYTES: usize = 256;

/// Why a text could not be read. The caller knows the type and the text, and makes the message.
pub enum Flaw {
    Syntax,
    Range,
    Offset,
    Other(SqlError),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Token<'a> {
    /// Digits with at most one point.
    Number(&'a str),
    /// Digits with a colon.
    Clock(&'a str),
    /// Parts joined by punctuation: a date, or a zone's name.
    Compound(&'a str),
    /// What follows a sign and starts with a digit: an offset from UTC, or a field of an interval.
    Signed {
        is_negative: bool,
        digits: &'a str,
    },
    Word(&'a str),
}

/// `text` is in lower case.
pub fn tokens(text: &str) -> Result<Vec<Token<'_>>, Flaw> {
    if !text.is_ascii() || text.len() > MAX_BYTES {
        return Err(Flaw::Syntax);
    }
    let mut tokens = Vec::new();
    let mut rest = text;
    while let Some(first) = rest.bytes().next() {
        let token = match first {
            b'0'..=b'9' => take_digits(&mut rest),
            b'a'..=b'z' => take_letters(&mut rest),
            b'.' => Token::Number(take(&mut rest, 1, |byte| byte.is_ascii_digit())),
            b'+' | b'-' => take_signed(&mut rest)?,
            _ if first.is_ascii_punctuation() || is_space(first) => {
                rest = &rest[1..];
                continue;
            }
            _ => return Err(Flaw::Syntax),
        };
        tokens.push(token);
    }
    if tokens.len() > MAX_TOKENS { Err(Flaw::Syntax) } else { Ok(tokens) }
}

fn end_of_run(text: &str, start: usize, belongs: impl Fn(u8) -> bool) -> usize {
    start + text.bytes().skip(start).take_while(|&byte| belongs(byte)).count()
}

/// Takes the first `start` bytes, and as many more as belong.
pub fn take<'a>(rest: &mut &'a str, start: usize, belongs: impl Fn(u8) -> bool) -> &'a str {
    let (taken, after) = rest.split_at(end_of_run(rest, start, belongs));
    *rest = after;
    taken
}

fn take_digits<'a>(rest: &mut &'a str) -> Token<'a> {
    let is_digit = |byte: u8| byte.is_ascii_digit();
    let end = end_of_run(rest, 0, is_digit);
    match rest.as_bytes()[end..] {
        [b':', ..] => Token::Clock(take(rest, end, |byte| is_digit(byte) || b":.".contains(&byte))),
        [separator @ (b'-' | b'/' | b'.'), b'0'..=b'9', ..] => {
            let end = end_of_run(rest, end + 1, is_digit);
            if rest.as_bytes().get(end) == Some(&separator) {
                return Token::Compound(take(rest, end, |byte| is_digit(byte) || byte == separator));
            }
            let pair = take(rest, end, |_| false);
            if separator == b'.' { Token::Number(pair) } else { Token::Compound(pair) }
        }
        [separator @ (b'-' | b'/' | b'.'), ..] => {
            Token::Compound(take(rest, end, |byte| byte.is_ascii_alphanumeric() || byte == separator))
        }
        _ => Token::Number(take(rest, end, |_| false)),
    }
}

fn take_letters<'a>(rest: &mut &'a str) -> Token<'a> {
    let end = end_of_run(rest, 0, |byte| byte.is_ascii_lowercase());
    let is_compound = match rest.as_bytes().get(end) {
        Some(b'-' | b'/' | b'.') => true,
        // `est5edt` is one token, but `t0405` and `j2451187` are two.
        Some(b'+' | b'0'..=b'9') => !super::parse_datetime::is_keyword(&rest[..end]),
        _ => false,
    };
    if is_compound {
        Token::Compound(take(rest, end, |byte| byte.is_ascii_alphanumeric() || b"+-/_.:".contains(&byte)))
    } else {
        Token::Word(take(rest, end, |_| false))
    }
}

fn take_signed<'a>(rest: &mut &'a str) -> Result<Token<'a>, Flaw> {
    let is_negative = rest.starts_with('-');
    take(rest, 1, is_space);
    match take(rest, 0, |byte| byte.is_ascii_digit() || b":.-".contains(&byte)) {
        digits if digits.starts_with(|c: char| c.is_ascii_digit()) => Ok(Token::Signed { is_negative, digits }),
        "" if is_negative && take(rest, 0, |byte| byte.is_ascii_lowercase()) == "infinity" => {
            Ok(Token::Word("-infinity"))
        }
        _ => Err(Flaw::Syntax),
    }
}

/// Takes the digits that come next. None at all count as zero.
pub fn take_integer(rest: &mut &str) -> Result<i64, Flaw> {
    match take(rest, 0, |byte| byte.is_ascii_digit()) {
        "" => Ok(0),
        digits => digits.parse().map_err(|_| Flaw::Range),
    }
}

/// Reads a point and its digits, or nothing.
pub fn fraction(text: &str) -> Result<f64, Flaw> {
    match text.strip_prefix('.') {
        None if text.is_empty() => Ok(0.0),
        Some(digits) if digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            format!("0.{digits}").parse().map_err(|_| Flaw::Syntax)
        }
        _ => Err(Flaw::Syntax),
    }
}

pub fn fraction_micros(text: &str) -> Result<i64, Flaw> {
    Ok((fraction(text)? * SECOND as f64).round_ties_even() as i64)
}

/// Reads `h:m`, `h:m:s.f` or `m:s.f`, as the hours and the microseconds beyond them.
pub fn clock(mut text: &str) -> Result<(i64, i64), Flaw> {
    let mut parts = vec![take_integer(&mut text)?];
    while let Some(after) = text.strip_prefix(':').filter(|_| parts.len() < 3) {
        text = after;
        parts.push(take_integer(&mut text)?);
    }
    let micros = fraction_micros(text)?;
    let (hours, minutes, seconds) = match parts[..] {
        [minutes, seconds] if !text.is_empty() => (0, minutes, seconds),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Flaw::Syntax),
    };
    if minutes > 59 || seconds > 60 {
        return Err(Flaw::Range);
    }
    Ok((hours, minutes * MINUTE + seconds * SECOND + micros))
}

/// Reads `5`, `05:30`, `0530` or `5:30:15`, as microseconds east of Greenwich.
pub fn utc_offset(is_negative: bool, digits: &str) -> Result<i64, Flaw> {
    let mut rest = digits;
    let mut parts = vec![take_integer(&mut rest).map_err(|_| Flaw::Offset)?];
    while let Some(after) = rest.strip_prefix(':').filter(|_| parts.len() < 3) {
        rest = after;
        parts.push(take_integer(&mut rest).map_err(|_| Flaw::Offset)?);
    }
    if let ([packed], "", 3..) = (&parts[..], rest, digits.len()) {
        parts = vec![packed / 100, packed % 100];
    }
    if parts[0] > 15 || parts[1..].iter().any(|&part| part > 59) {
        return Err(Flaw::Offset);
    }
    let offset: i64 = parts.iter().zip([HOUR, MINUTE, SECOND]).map(|(part, unit)| part * unit).sum();
    match rest {
        "" => Ok(if is_negative { -offset } else { offset }),
        _ => Err(Flaw::Syntax),
    }
}
