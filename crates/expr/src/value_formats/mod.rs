//! Reads and writes values in PostgreSQL's text and binary formats. Casts to and from text use the same rules.

pub mod array;
pub mod binary;
mod float;
pub mod interval;
mod plain;
pub mod text;

use std::borrow::Cow;

use arrow::array::ArrayRef;
use model::{Layout, Result, SqlError, Type};

use crate::context::Clock;
use crate::padding::prefix;
use crate::vector::cell::{Builder, View};
use crate::{Context, json};

pub use model::MAX_NAME_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Writes the values of one array as PostgreSQL does.
pub struct ValueWriter {
    values: View,
    format: Format,
    clock: Clock,
}

impl ValueWriter {
    pub fn new(array: &ArrayRef, ty: Type, format: Format, context: &Context) -> Result<Self> {
        if Layout::of(array) != ty.layout() {
            return Err(SqlError::internal(format!("a column of {ty:?} is held as {}", array.data_type())));
        }
        let clock =
            if ty.element().unwrap_or(ty) == Type::TimestampTz || matches!(ty, Type::Numbered(_)) || ty.has_records() {
                Clock::new(context)?
            } else {
                Clock { interval_style: context.interval_style, ..Clock::default() }
            };
        Ok(Self { values: View::new(array, ty, false), format, clock })
    }

    /// Appends a row's value; or returns false, having appended nothing, if it is NULL.
    pub fn write(&self, row: usize, out: &mut Vec<u8>) -> bool {
        if self.values.is_null(row) {
            return false;
        }
        match self.format {
            Format::Text => text::write(&self.values.cell(row), self.values.ty, self.clock.style(), out),
            Format::Binary => binary::write(&self.values.cell(row), self.values.ty, out),
        }
        true
    }
}

/// Builds an array from values as a client sends them, enforcing the type's length, precision and encoding.
pub struct ValueReader {
    builder: Builder,
    ty: Type,
    format: Format,
    clock: Clock,
    /// The same with the other order of day and month, if both must read a text alike.
    other_order: Option<Box<Clock>>,
}

impl ValueReader {
    pub fn new(ty: Type, format: Format, context: &Context) -> Result<Self> {
        let clock = Clock::new(context)?;
        let other_order = (context.forbids_date_order && Self::heeds_date_order(ty))
            .then(|| Box::new(Clock { is_day_first: !clock.is_day_first, ..clock.clone() }));
        Ok(Self { builder: Builder::new(ty, 0), ty, format, clock, other_order })
    }

    /// Whether `DateStyle` has a part in how a type's text is read.
    pub fn heeds_date_order(ty: Type) -> bool {
        matches!(ty.element().unwrap_or(ty), Type::Date | Type::Timestamp | Type::TimestampTz)
    }

    fn check_needs_no_order(&self, text: &str) -> Result<()> {
        let read = |clock| text::read(text, self.ty, clock).and_then(|cell| cell.into_value(self.ty)).ok();
        // 05/05/2024 reads alike in both orders, but to let it pass would tell that its day is its month.
        let has_twin_numbers = || {
            let fields = text.split(['{', ',', '"']).map(|date| date.trim_start().split(['/', '-', '.', ' ']));
            fields.map(|fields| fields.map(|field| field.parse::<u8>().ok())).any(|mut numbers| {
                numbers.next().flatten().is_some_and(|first| first <= 12 && numbers.next() == Some(Some(first)))
            })
        };
        if self.other_order.as_deref().is_some_and(|other| read(other) != read(&self.clock) || has_twin_numbers()) {
            return Err(SqlError::denied("dates that may be hidden cannot be read by this session's DateStyle")
                .hint("Use the database's DateStyle, or give the database that of its files with ALTER DATABASE."));
        }
        Ok(())
    }

    pub fn push(&mut self, value: Option<&[u8]>) -> Result<()> {
        match (value, self.format) {
            (None, _) => self.builder.push_null(),
            (Some(bytes), Format::Text) => self.push_checked_text(Self::check_encoding(bytes)?),
            // Reading their text expands the `tid`s that are short and gives labels their keys, in an array too.
            (Some(bytes), Format::Binary)
                if matches!(self.ty.element().unwrap_or(self.ty), Type::Tid | Type::Enum(_)) =>
            {
                self.push_checked_text(&text::to_string(&binary::read(bytes, self.ty)?, self.ty, self.clock.style()))
            }
            (Some(bytes), Format::Binary) => self.builder.push(&binary::read(bytes, self.ty)?),
        }
    }

    /// Text must be UTF-8 without NULs. Whoever has many values in one buffer can check them all at once.
    pub fn check_encoding(bytes: &[u8]) -> Result<&str> {
        let bad = match std::str::from_utf8(bytes) {
            Ok(text) if memchr::memchr(0, bytes).is_none() => return Ok(text),
            Ok(_) => &[0][..],
            Err(error) => &bytes[error.valid_up_to()..][..1],
        };
        fail!(CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x{:02x}", bad[0])
    }

    /// Adds a value in the text format, from within what passed [`ValueReader::check_encoding`].
    #[inline]
    pub fn push_checked_text(&mut self, text: &str) -> Result<()> {
        match self.ty {
            Type::Text | Type::Varchar(None) => self.builder.push_text(text),
            ty => match plain::read(text.as_bytes(), ty) {
                Some(value) => self.builder.push_int(value),
                None => {
                    self.check_needs_no_order(text)?;
                    self.builder.push(&text::read(text, ty, &self.clock)?)
                }
            },
        }
    }

    /// Takes what was pushed, and starts again.
    pub fn finish(&mut self) -> ArrayRef {
        self.finish_and_reserve(0)
    }

    /// As [`ValueReader::finish`], with room for this many more.
    pub fn finish_and_reserve(&mut self, rows: usize) -> ArrayRef {
        std::mem::replace(&mut self.builder, Builder::new(self.ty, rows)).finish()
    }
}

/// Fits text to a type's length. Only an explicit cast may cut off anything but blanks.
pub(crate) fn fit_text(text: Cow<str>, ty: Type, explicit: bool) -> Result<Cow<str>> {
    let mut kept = match ty {
        Type::Name => &text[..text.floor_char_boundary(MAX_NAME_BYTES)],
        Type::InternalChar => {
            let byte = match *text.as_bytes() {
                [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7'] => (a & 3) << 6 | (b & 7) << 3 | c & 7,
                [first, ..] => first,
                [] => 0,
            };
            return internal_char(byte).map(Cow::Owned);
        }
        Type::Void => "",
        Type::Json => return json::check(&text).map(|()| text),
        Type::Jsonb => return json::check(&text).and_then(|()| json::normal::to_string(&text)).map(Cow::Owned),
        _ => &text,
    };
    if let Type::Varchar(Some(limit)) | Type::Char(Some(limit)) = ty
        && kept.len() > limit as usize
        && let Some((end, _)) = kept.char_indices().nth(limit as usize)
    {
        if !explicit && kept[end..].bytes().any(|byte| byte != b' ') {
            return fail!(STRING_DATA_RIGHT_TRUNCATION, "value too long for type {ty}({limit})");
        }
        kept = &kept[..end];
    }
    let length = if let Type::Char(Some(_)) = ty { kept.trim_end_matches(' ').len() } else { kept.len() };
    Ok(prefix(text, length))
}

/// The text that holds a `"char"`.
pub(crate) fn internal_char(byte: u8) -> Result<String> {
    match byte {
        0 => Ok(String::new()),
        1..128 => Ok(char::from(byte).to_string()),
        _ => Err(SqlError::unsupported("a \"char\" that is not ASCII")),
    }
}
