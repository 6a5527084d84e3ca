//! The quotes of CSV, and the escapes of the text format.

use model::Result;
use plan::{CopyFormat, CopyOptions};

use crate::bad_format;

/// Decodes every field of the first row.
pub fn first_row(mut bytes: &[u8], options: &CopyOptions) -> Result<Vec<Vec<u8>>> {
    let mut fields = Vec::new();
    loop {
        let mut field = Vec::new();
        let length = decode(bytes, options, &mut field)?;
        fields.push(field);
        let Some(rest) = bytes[length..].strip_prefix(&[options.delimiter]) else { return Ok(fields) };
        bytes = rest;
    }
}

/// How many fields the first row has. `None` if they cannot be told apart.
pub fn width(mut bytes: &[u8], options: &CopyOptions, scratch: &mut Vec<u8>) -> Option<usize> {
    let mut width = 1;
    loop {
        scratch.clear();
        let length = decode(bytes, options, scratch).ok()?;
        let Some(rest) = bytes[length..].strip_prefix(&[options.delimiter]) else { return Some(width) };
        bytes = rest;
        width += 1;
    }
}

/// Decodes the field at the start of the bytes, and returns how many it took.
#[inline]
pub fn decode(bytes: &[u8], options: &CopyOptions, decoded: &mut Vec<u8>) -> Result<usize> {
    match options.format {
        CopyFormat::Csv => unquote(bytes, options, decoded),
        _ => unescape(bytes, options.delimiter, decoded),
    }
}

fn unquote(bytes: &[u8], options: &CopyOptions, decoded: &mut Vec<u8>) -> Result<usize> {
    let quote = options.quote;
    let escape = options.escape;
    let mut position = 0;
    loop {
        match bytes[position..] {
            [] | [b'\n', ..] | [b'\r', b'\n', ..] => return Ok(position),
            [b'\r', ..] => {
                return Err(bad_format("unquoted carriage return found in data")
                    .hint("Use quoted CSV field to represent carriage return."));
            }
            [byte, ..] if byte == options.delimiter => return Ok(position),
            [byte, ..] if byte != quote => decoded.push(byte),
            _ => loop {
                let rest = &bytes[position + 1..];
                let plain =
                    memchr::memchr2(quote, escape, rest).ok_or_else(|| bad_format("unterminated CSV quoted field"))?;
                decoded.extend_from_slice(&rest[..plain]);
                position += plain + 1;
                match rest[plain..] {
                    [first, next, ..] if first == escape && (next == quote || next == escape) => {
                        decoded.push(next);
                        position += 1;
                    }
                    [first, ..] if first != quote => decoded.push(first),
                    _ => break,
                }
            },
        }
        position += 1;
    }
}

/// A backslash at the very end of the data escapes nothing, and is no part of its field.
pub fn without_dangling_backslash(field: &[u8]) -> &[u8] {
    let backslashes = field.iter().rev().take_while(|&&byte| byte == b'\\').count();
    &field[..field.len() - backslashes % 2]
}

fn unescape(bytes: &[u8], delimiter: u8, decoded: &mut Vec<u8>) -> Result<usize> {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        digits.fold((0_u8, 0), |(value, count), digit| ((u32::from(value) * radix + digit) as u8, count + 1))
    };
    let mut position = 0;
    loop {
        let (byte, length) = match bytes[position..] {
            [] | [b'\n', ..] | [b'\r', b'\n', ..] => return Ok(position),
            [b'\\'] => return Ok(position + 1),
            [b'\r', ..] => {
                return Err(bad_format("literal carriage return found in data")
                    .hint("Use \"\\r\" to represent carriage return."));
            }
            [b'\\', b'.', ..] => return Err(bad_format("end-of-copy marker corrupt")),
            [b'\\', b'0'..=b'7', ..] => {
                let (value, digits) = number(&bytes[position + 1..], 8, 3);
                (value, 1 + digits)
            }
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                let (value, digits) = number(&bytes[position + 2..], 16, 2);
                (value, 2 + digits)
            }
            [b'\\', letter, ..] => {
                let control = crate::CONTROLS.iter().find(|&&(_, known)| known == letter);
                (control.map_or(letter, |&(control, _)| control), 2)
            }
            [byte, ..] if byte == delimiter => return Ok(position),
            [byte, ..] => (byte, 1),
        };
        decoded.push(byte);
        position += length;
    }
}
