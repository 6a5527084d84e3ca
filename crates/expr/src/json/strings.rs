//! JSON's strings: their quotes and escapes.

use std::borrow::Cow;

use model::Result;

use crate::vector::cell::append;

/// The length of the string with which this begins, with its quotes.
#[inline]
pub fn quoted_length(text: &[u8]) -> usize {
    let mut at = 1;
    while let Some(&byte) = text.get(at) {
        match byte {
            b'"' => return at + 1,
            b'\\' => at += 2,
            _ => at += 1,
        }
    }
    text.len()
}

/// Whether the string with which `text` begins has these contents.
#[inline]
pub fn starts_with_string(text: &[u8], contents: &[u8]) -> bool {
    for (at, &byte) in text.iter().skip(1).enumerate() {
        match byte {
            b'"' => return at == contents.len(),
            b'\\' => return unquote(&text[..quoted_length(text)]).is_ok_and(|own| *own == *contents),
            _ if contents.get(at) != Some(&byte) => return false,
            _ => {}
        }
    }
    false
}

/// Appends a string, with as few escapes as JSON allows.
pub fn quote(mut contents: &[u8], out: &mut Vec<u8>) -> Result<()> {
    out.push(b'"');
    while let Some(at) = contents.iter().position(|&byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        append(out, &contents[..at])?;
        match ESCAPES.iter().find(|(byte, _)| *byte == contents[at]) {
            Some(&(_, letter)) => out.extend([b'\\', letter]),
            None => out.extend(format!("\\u{:04x}", contents[at]).bytes()),
        }
        contents = &contents[at + 1..];
    }
    append(out, contents)?;
    append(out, "\"")
}

/// Appends a string that is already quoted, in the spelling that [`quote`] gives it.
pub fn respell(quoted: &[u8], out: &mut Vec<u8>) -> Result<()> {
    match unquote(quoted)? {
        Cow::Borrowed(_) => append(out, quoted),
        Cow::Owned(contents) => quote(&contents, out),
    }
}

/// Each byte, with the letter that stands for it after a backslash.
const ESCAPES: [(u8, u8); 7] =
    [(b'"', b'"'), (b'\\', b'\\'), (8, b'b'), (12, b'f'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't')];

#[inline]
pub fn unquote(quoted: &[u8]) -> Result<Cow<'_, [u8]>> {
    let inside = quoted.get(1..quoted.len().saturating_sub(1)).unwrap_or_default();
    if !inside.contains(&b'\\') {
        return Ok(inside.into());
    }
    memory::make_room(inside.len())?;
    let mut contents = Vec::with_capacity(inside.len());
    unescape(inside, |piece| contents.extend_from_slice(piece))?;
    Ok(contents.into())
}

/// A `json` may hold an escape that no text can. PostgreSQL then refuses to take any part of it out.
#[inline]
pub fn check_escapes(json: &[u8]) -> Result<()> {
    unescape(json, |_| {})
}

fn unescape(mut text: &[u8], mut emit: impl FnMut(&[u8])) -> Result<()> {
    while let Some(backslash) = memchr::memchr(b'\\', text) {
        emit(&text[..backslash]);
        text = &text[backslash..];
        match *text {
            [_, b'u', ..] => emit(read_character(&mut text)?.encode_utf8(&mut [0; 4]).as_bytes()),
            [_, letter, ..] => {
                emit(&[ESCAPES.iter().find(|(_, known)| *known == letter).map_or(letter, |(byte, _)| *byte)]);
                text = &text[2..];
            }
            _ => break,
        }
    }
    emit(text);
    Ok(())
}

/// Passes one `\uXXXX`, or two that are a surrogate pair.
fn read_character(text: &mut &[u8]) -> Result<char> {
    let units = std::iter::from_fn(|| {
        let digits = text.split_off(..6)?.strip_prefix(b"\\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    });
    match char::decode_utf16(units).next() {
        Some(Ok('\0')) => Err(error!(UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
            .detail("\\u0000 cannot be converted to text.")),
        Some(Ok(character)) => Ok(character),
        _ => Err(error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
            .detail("Unicode surrogates must come in pairs, the high one first.")),
    }
}
