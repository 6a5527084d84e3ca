//! Reads a record of the log without having all of it in memory. [`crate::hashed_encoding`] writes it so.
//!
//! A checkpoint has one record for each file, with every delete that the horizon has not passed. Those can come to two
//! bytes for each of a hundred million rows. The decoder needs its input whole, so such a record is taken apart first:
//! each delete is decoded alone, and then the rest. Any other record is short, since a long write set goes in parts.
//!
//! Invariant: the bytes are those that [`codec::to_bytes`] writes and [`codec::from_bytes`] reads.

use std::io::{self, Read, Take};

use model::codec::{self, CodecError};

use crate::log::Record;

/// CBOR's major types.
const UNSIGNED: u8 = 0;
const BYTES: u8 = 2;
const TEXT: u8 = 3;
const ARRAY: u8 = 4;
const MAP: u8 = 5;
const TAG: u8 = 6;

/// The numbers that [`crate::format`] gives to `Record::Entry`, and to `Entry::deletes`.
const ENTRY_VARIANT: u64 = 1;
const DELETES_FIELD: u64 = 5;

/// Decodes a record that begins with `bytes`, and goes on to the end of `input`.
pub(crate) fn decode_whole(mut bytes: Vec<u8>, input: &mut Take<impl Read>) -> io::Result<Result<Record, CodecError>> {
    let rest = input.limit();
    copy_bytes(input, rest, &mut bytes)?;
    Ok(codec::from_bytes(&bytes))
}

/// Decodes a record that fills `input`, and an entry's deletes one at a time.
pub(crate) fn decode(input: &mut Take<impl Read>) -> io::Result<Result<Record, CodecError>> {
    let mut rest = Vec::new();
    if !copy_up_to_deletes(input, &mut rest)? {
        return decode_whole(rest, input);
    }
    let (ARRAY, count) = copy_head(input, &mut Vec::new())? else {
        return Err(io::Error::other("a file's deletes are not a list"));
    };
    let mut deletes = Vec::new();
    for _ in 0..count {
        let mut delete = Vec::new();
        copy_item(input, &mut delete)?;
        match codec::from_bytes(&delete) {
            Ok(delete) => deletes.push(delete),
            Err(error) => return Ok(Err(error)),
        }
    }
    // An empty list takes their place.
    rest.push(ARRAY << 5);
    let mut record = decode_whole(rest, input)?;
    if let Ok(Record::Entry(_, entry)) = &mut record {
        entry.deletes = deletes;
    }
    Ok(record)
}

/// Returns false, having copied some of it, if the record is not an entry.
fn copy_up_to_deletes(input: &mut Take<impl Read>, out: &mut Vec<u8>) -> io::Result<bool> {
    if !matches!(copy_head(input, out)?, (ARRAY, 3..)) || copy_head(input, out)? != (UNSIGNED, ENTRY_VARIANT) {
        return Ok(false);
    }
    // The storage comes before the entry.
    copy_item(input, out)?;
    if !matches!(copy_head(input, out)?, (ARRAY, fields) if fields > DELETES_FIELD) {
        return Ok(false);
    }
    (0..DELETES_FIELD).try_for_each(|_| copy_item(input, out))?;
    Ok(true)
}

/// Copies one value, with all that is inside it.
fn copy_item(input: &mut Take<impl Read>, out: &mut Vec<u8>) -> io::Result<()> {
    let mut items_left: u64 = 1;
    while items_left > 0 {
        items_left -= 1;
        match copy_head(input, out)? {
            (BYTES | TEXT, length) => copy_bytes(input, length, out)?,
            (ARRAY, items) => items_left = items_left.saturating_add(items),
            (MAP, pairs) => items_left = items_left.saturating_add(pairs.saturating_mul(2)),
            (TAG, _) => items_left += 1,
            _ => {}
        }
    }
    Ok(())
}

/// Copies the beginning of a value, and returns its major type and its number or length.
fn copy_head(input: &mut Take<impl Read>, out: &mut Vec<u8>) -> io::Result<(u8, u64)> {
    let start = out.len();
    copy_bytes(input, 1, out)?;
    let argument = match out[start] & 31 {
        small @ ..24 => small.into(),
        width @ 24..28 => {
            copy_bytes(input, 1 << (width - 24), out)?;
            out[start + 1..].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
        }
        _ => return Err(io::Error::other("a value has no length")),
    };
    Ok((out[start] >> 5, argument))
}

fn copy_bytes(input: &mut Take<impl Read>, length: u64, out: &mut Vec<u8>) -> io::Result<()> {
    if length > input.limit() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let start = out.len();
    out.resize(start + length as usize, 0);
    input.read_exact(&mut out[start..])
}
