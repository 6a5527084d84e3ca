//! Finds the text within messages and values, to convert it from or to the client's encoding.

use std::borrow::Cow;

use bytes::{Buf, BufMut, BytesMut};
use expr::Format;
use model::{Layout, Result, SqlError, Type};
use session::{ClientEncoding, Fields};

use crate::wire::protocol_violation;

#[derive(Clone, Copy)]
pub enum Transcoding {
    From(ClientEncoding),
    To(ClientEncoding),
}

impl Transcoding {
    pub fn is_needed(self) -> bool {
        !matches!(self, Self::From(ClientEncoding::Utf8) | Self::To(ClientEncoding::Utf8))
    }

    pub fn text(self, bytes: &[u8]) -> Result<Cow<'_, [u8]>> {
        match self {
            _ if !self.is_needed() || bytes.is_ascii() => Ok(bytes.into()),
            Self::From(encoding) => Ok(encoding.decode(bytes)?.into_owned().into_bytes().into()),
            Self::To(encoding) => encoding.encode(std::str::from_utf8(bytes).map_err(|_| malformed())?),
        }
    }

    /// A line of COPY's text format, in which a backslash must be doubled.
    pub fn escaped_text(self, bytes: &[u8]) -> Result<Cow<'_, [u8]>> {
        match self {
            Self::To(encoding) if self.is_needed() && !bytes.is_ascii() && encoding.has_yen_as_backslash() => {
                let doubled = String::from_utf8_lossy(bytes).replace('¥', "¥¥");
                Ok(self.text(doubled.as_bytes())?.into_owned().into())
            }
            _ => self.text(bytes),
        }
    }

    pub fn value(self, bytes: &[u8], ty: Type, format: Format) -> Result<Cow<'_, [u8]>> {
        if !self.is_needed() || format == Format::Text || ty.layout() == Layout::Text || matches!(ty, Type::Enum(_)) {
            return self.text(bytes);
        }
        let mut parts = Parts { transcoding: self, rest: bytes, converted: Vec::new() };
        if let Some(element) = ty.element() {
            // The dimensions are followed by flags, the elements' type, and a length and a lower bound for each.
            for _ in 0..2 + 2 * u64::from(parts.word()?) {
                parts.word()?;
            }
            while !parts.rest.is_empty() {
                parts.value(element, Format::Binary)?;
            }
        } else if let (Self::To(_), Type::Record(_) | Type::Numbered(_)) = (self, ty) {
            for _ in 0..parts.word()? {
                // Any other oid is that of a table's row type.
                let field = Type::from_oid(parts.word()?).unwrap_or(ty);
                parts.value(field, Format::Binary)?;
            }
        } else {
            return Ok(bytes.into());
        }
        Ok(parts.converted.into())
    }

    /// The body of a DataRow, or a row of a binary COPY.
    pub fn row<'a>(self, row: &'a [u8], fields: &Fields, formats: &[Format]) -> Result<Cow<'a, [u8]>> {
        let Some((count, rest)) = row.split_at_checked(2).filter(|_| self.is_needed()) else { return Ok(row.into()) };
        let mut parts = Parts { transcoding: self, rest, converted: count.to_vec() };
        fields.iter().zip(formats).try_for_each(|(field, format)| parts.value(field.ty, *format))?;
        Ok(parts.converted.into())
    }
}

/// Copies an array, a record or a row of the binary format, a part at a time.
struct Parts<'a> {
    transcoding: Transcoding,
    rest: &'a [u8],
    converted: Vec<u8>,
}

impl Parts<'_> {
    fn word(&mut self) -> Result<u32> {
        let word = self.rest.try_get_u32().map_err(|_| malformed())?;
        self.converted.put_u32(word);
        Ok(word)
    }

    fn value(&mut self, ty: Type, format: Format) -> Result<()> {
        let Ok(length) = usize::try_from(self.rest.try_get_i32().map_err(|_| malformed())?) else {
            self.converted.put_i32(-1);
            return Ok(());
        };
        let value = self.transcoding.value(self.rest.split_off(..length).ok_or_else(malformed)?, ty, format)?;
        self.converted.put_u32(value.len() as u32);
        self.converted.put_slice(&value);
        Ok(())
    }
}

/// The same message, with the strings at its start in UTF-8. pgwire would quietly replace any other bytes.
pub fn message_in_utf8(frame: BytesMut, encoding: ClientEncoding) -> Result<BytesMut> {
    let count = match frame[0] {
        b'Q' | b'D' | b'E' | b'C' | b'f' => 1,
        b'P' | b'B' => 2,
        _ => 0,
    };
    let length = frame[5..].split_inclusive(|&byte| byte == 0).take(count).map(<[u8]>::len).sum();
    let (strings, rest) = frame[5..].split_at(length);
    let Cow::Owned(strings) = encoding.decode(strings)? else { return Ok(frame) };
    let mut converted = BytesMut::with_capacity(5 + strings.len() + rest.len());
    converted.put_u8(frame[0]);
    converted.put_u32((4 + strings.len() + rest.len()) as u32);
    converted.put_slice(strings.as_bytes());
    converted.put_slice(rest);
    Ok(converted)
}

fn malformed() -> SqlError {
    protocol_violation("insufficient data left in message")
}
