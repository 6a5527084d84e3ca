//! The encoding of everything that is stored, or sent between processes: CBOR with numbered fields, by `minicbor`.
//!
//! Each crate declares its formats in a `format` module, with [`formats!`](crate::formats). A declaration stands apart
//! from the live type, and spells out the number and the type of each field. So renaming or reordering the live type
//! cannot change a byte, and adding to it does not compile until the addition has a number.
//! `docs/formats.md` lists the formats and the rules for changing one.
//!
//! Invariant: decoding skips unknown fields and refuses unknown variants. Whatever the bytes, it ends without a panic,
//! and within a [`Budget`] of depth and memory.

mod budget;
mod containers;
mod declare;
mod golden;
mod samples;
mod scalars;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::{fmt, io};

pub use minicbor::decode::Error as DecodeError;
pub use minicbor::encode::Write;
pub use minicbor::{self, Decoder, Encoder};

pub use self::budget::{Budget, set_room_check};
#[doc(hidden)]
pub use self::declare::{Field, note_version, require, unknown_variant_is_fatal};
#[doc(hidden)]
pub use self::golden::check_golden_bytes;
pub use self::samples::{Sampler, Samples};
use crate::SqlError;
use crate::version::FormatVersion;

pub type EncodeError<W> = minicbor::encode::Error<<W as Write>::Error>;

/// A type that has an encoding. Implement it with [`formats!`](crate::formats) wherever that can express the type.
pub trait Format: Sized {
    /// Whether some value is encoded as null, which would make an `Option` of this type ambiguous.
    const IS_NULLABLE: bool = false;

    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>>;

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError>;

    /// Makes an arbitrary but repeatable value, for the tests of golden bytes.
    fn sample(sampler: &mut Sampler) -> Self;

    /// The value of a field that its writer left out. Only an optional field has one.
    fn absent() -> Option<Self> {
        None
    }

    /// Whether this is the value of [`Format::absent`], which is left out at the end of a record.
    fn is_absent(&self) -> bool {
        false
    }

    /// The value of an added field that its writer did not know or did not use: `None`, false, zero or an empty list.
    /// A type that has no such value can be added only inside an `Option`.
    fn unset() -> Option<Self> {
        Self::absent()
    }

    fn is_unset(&self) -> bool {
        self.is_absent()
    }

    /// Encodes a list. `u8` overrides this and `decode_list`, so that bytes are copied in bulk.
    fn encode_list<W: Write>(items: &[Self], encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        containers::encode_items(items.iter(), encoder)
    }

    fn decode_list(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Vec<Self>, DecodeError> {
        containers::decode_items(decoder, budget)
    }
}

/// Marks a call that [`formats!`](crate::formats) lists, so that its name and its reply have golden bytes too.
pub trait Message: Format {
    /// The cluster version that introduced the call.
    const SINCE: FormatVersion;
}

/// Says why a value could not be encoded or decoded.
#[derive(Debug)]
pub struct CodecError {
    message: String,
    refusal: Option<SqlError>,
}

impl CodecError {
    fn of(error: &dyn std::error::Error) -> CodecError {
        let refusal = error.source().and_then(|source| source.downcast_ref::<SqlError>()).cloned();
        CodecError { message: refusal.as_ref().map_or_else(|| error.to_string(), SqlError::to_string), refusal }
    }

    /// Takes the bytes for damaged, unless they were refused for want of memory.
    pub fn into_sql_error(self, problem: &str) -> SqlError {
        self.refusal().unwrap_or_else(|| SqlError::corrupted(format!("{problem}: {self}")))
    }

    /// The error for a client, if the value may be sound but this process cannot handle it now.
    pub fn refusal(&self) -> Option<SqlError> {
        self.refusal.clone()
    }
}

impl fmt::Display for CodecError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for CodecError {}

/// The kind is never `InvalidData`, which callers take for damage. Intact bytes may come from another build.
impl From<CodecError> for io::Error {
    fn from(error: CodecError) -> io::Error {
        io::Error::other(error)
    }
}

/// Fails if a part of the value is newer than the cluster version, is paged out and cannot be read back, or is a time before 1970.
pub fn to_bytes(value: &impl Format) -> Result<Vec<u8>, CodecError> {
    let mut bytes = Vec::with_capacity(128);
    append(value, &mut bytes)?;
    Ok(bytes)
}

pub fn append(value: &impl Format, bytes: &mut Vec<u8>) -> Result<(), CodecError> {
    /// `minicbor`'s own writer for a vector is not inlined, which makes a call of each byte or two.
    struct Appender<'a>(&'a mut Vec<u8>);

    impl Write for Appender<'_> {
        type Error = Infallible;

        #[inline(always)]
        fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
            self.0.extend_from_slice(bytes);
            Ok(())
        }
    }

    value.encode(&mut Encoder::new(Appender(bytes))).map_err(|error| CodecError::of(&error))
}

/// The length of the value's encoding, or of as much of it as can be encoded.
pub fn encoded_size(value: &impl Format) -> usize {
    // The same failure stops `to_bytes`, whose caller reports it.
    measure(value).0
}

/// The length of the value's encoding. Call it on a client's behalf before the value goes to a log, whose writer would
/// have to stop on meeting a form that the cluster version does not allow.
pub fn checked_size(value: &impl Format) -> crate::Result<usize> {
    match measure(value) {
        (size, Ok(())) => Ok(size),
        (_, Err(error)) => Err(error.refusal().unwrap_or_else(|| SqlError::internal(error.to_string()))),
    }
}

fn measure(value: &impl Format) -> (usize, Result<(), CodecError>) {
    struct Counter(usize);

    impl Write for Counter {
        type Error = Infallible;

        #[inline]
        fn write_all(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
            self.0 += bytes.len();
            Ok(())
        }
    }

    let mut encoder = Encoder::new(Counter(0));
    let outcome = value.encode(&mut encoder).map_err(|error| CodecError::of(&error));
    (encoder.into_writer().0, outcome)
}

/// Decodes a value that fills `bytes` exactly.
pub fn from_bytes<T: Format>(bytes: &[u8]) -> Result<T, CodecError> {
    whole(from_prefix(bytes)?)
}

/// The same for a value that this process has itself paged out. It was in memory before, and its reader may be writing
/// the log, so it is not refused when memory is short.
pub fn from_own_bytes<T: Format>(bytes: &[u8]) -> Result<T, CodecError> {
    whole(decode(bytes, Budget::for_own(bytes))?)
}

fn whole<T>(decoded: (T, &[u8])) -> Result<T, CodecError> {
    match decoded {
        (value, []) => Ok(value),
        _ => Err(CodecError { message: "bytes are left over".to_owned(), refusal: None }),
    }
}

/// Decodes the value at the start of `bytes`, and returns what follows it too.
pub fn from_prefix<T: Format>(bytes: &[u8]) -> Result<(T, &[u8]), CodecError> {
    decode(bytes, Budget::for_input(bytes))
}

fn decode<T: Format>(bytes: &[u8], mut budget: Budget) -> Result<(T, &[u8]), CodecError> {
    let mut decoder = Decoder::new(bytes);
    let value = T::decode(&mut decoder, &mut budget).map_err(|error| CodecError::of(&error))?;
    Ok((value, &bytes[decoder.position()..]))
}

/// Reads the length of an array. Each item takes a byte at least, so a length beyond the input is refused.
#[inline]
pub fn array_length(decoder: &mut Decoder<'_>) -> Result<usize, DecodeError> {
    match decoder.array()? {
        Some(length) if length <= (decoder.input().len() - decoder.position()) as u64 => Ok(length as usize),
        Some(_) => Err(DecodeError::end_of_input()),
        None => Err(DecodeError::message("an array has no length")),
    }
}
