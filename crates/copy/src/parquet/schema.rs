//! Reads a file's schema, having bounded its depth. The library builds, converts and drops a schema by recursion.
//!
//! The footer is in Thrift's compact protocol, and lists the schema's elements depth first, each with its number of children.
//!
//! Invariant: the library sees the same elements as this walk. It reads a field that it knows without regard to the
//! type that the field claims, so a field of the wrong type is refused here.

use std::sync::Arc;

use model::{Result, SqlError, SqlState};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::Length;
use parquet::schema::types::SchemaDescriptor;

use super::pages::Pages;

const MAX_DEPTH: usize = 1000;
/// How deeply Thrift's own values may nest. It is the library's limit too.
const MAX_THRIFT_DEPTH: usize = 64;
/// The footer's length, and then these bytes, end a file.
const MAGIC: &[u8] = b"PAR1";
const TAIL_BYTES: u64 = 8;

const SCHEMA_FIELD: i16 = 2;
const CHILDREN_FIELD: i16 = 5;

const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const SET: u8 = 10;
const MAP: u8 = 11;
const STRUCT: u8 = 12;
const UUID: u8 = 13;

/// `None` if the file has no footer to read, which the library then explains.
pub fn read(file: &Pages) -> Result<Option<Arc<SchemaDescriptor>>> {
    let Some(end) = file.len().checked_sub(TAIL_BYTES) else { return Ok(None) };
    let tail = file.read(end, TAIL_BYTES as usize)?;
    let Some((length, MAGIC)) = tail.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length);
    let Some(start) = end.checked_sub(length.into()) else { return Ok(None) };
    let footer = file.read(start, length as usize)?;
    if Thrift(&footer).is_too_deep().ok_or_else(|| file.explain("Its schema is damaged."))? {
        let message = format!("the Parquet file's schema is nested more than {MAX_DEPTH} levels deep");
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    file.decode(|| ParquetMetaDataReader::decode_schema(&footer)).map(Some)
}

/// Whether the field at this path within a schema's element may have this type. Field 10 is the logical type.
fn may_have_type(path: &[i16], ty: u8) -> bool {
    match path {
        [4] | [10, 17 | 18, 1] => ty == BINARY,
        [1..=9] | [10, 5, 1 | 2] | [10, 18, 2] => ty == I32,
        [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => ty == STRUCT,
        [10, 7 | 8, 1] | [10, 10, 2] => ty == TRUE || ty == FALSE,
        [10, 10 | 16, 1] => ty == BYTE,
        _ => true,
    }
}

/// The bytes that are still to be read. Each method gives `None` if they are damaged.
struct Thrift<'a>(&'a [u8]);

impl Thrift<'_> {
    fn is_too_deep(&mut self) -> Option<bool> {
        let mut id = 0;
        loop {
            match self.field(&mut id)? {
                STOP => return None,
                _ if id == SCHEMA_FIELD => break,
                ty => self.skip(ty, &mut vec![0])?,
            }
        }
        // For each group that is open, how many of its children are still to come.
        let mut open: Vec<i32> = Vec::new();
        for _ in 0..self.list()?.1 {
            let children = self.element()?;
            if let Some(left) = open.last_mut() {
                *left -= 1;
            }
            open.push(children);
            if open.len() > MAX_DEPTH {
                return Some(true);
            }
            while open.pop_if(|left| *left <= 0).is_some() {}
        }
        Some(false)
    }

    /// Returns its number of children.
    fn element(&mut self) -> Option<i32> {
        let mut children = 0;
        let mut id = 0;
        loop {
            match self.field(&mut id)? {
                STOP => return Some(children),
                ty if !may_have_type(&[id], ty) => return None,
                _ if id == CHILDREN_FIELD => children = self.signed()?.try_into().ok().filter(|count| *count >= 0)?,
                ty => self.skip(ty, &mut vec![id])?,
            }
        }
    }

    /// `path` has the field numbers that lead to the value. Zero stands for any other step.
    fn skip(&mut self, ty: u8, path: &mut Vec<i16>) -> Option<()> {
        if path.len() > MAX_THRIFT_DEPTH {
            return None;
        }
        match ty {
            TRUE | FALSE => Some(()),
            BYTE => self.advance(1),
            I16 | I32 | I64 => self.unsigned().map(drop),
            DOUBLE => self.advance(8),
            UUID => self.advance(16),
            BINARY => self.unsigned().and_then(|length| self.advance(length)),
            LIST | SET => {
                let (ty, count) = self.list()?;
                (0..count).try_for_each(|_| self.skip_item(ty, path))
            }
            MAP => {
                let count = self.unsigned()?;
                let types = if count > 0 { self.byte()? } else { 0 };
                (0..count)
                    .try_for_each(|_| [types >> 4, types & 15].iter().try_for_each(|&ty| self.skip_item(ty, path)))
            }
            STRUCT => {
                let mut id = 0;
                loop {
                    let ty = self.field(&mut id)?;
                    if ty == STOP {
                        return Some(());
                    }
                    path.push(id);
                    may_have_type(path, ty).then(|| self.skip(ty, path))??;
                    path.pop();
                }
            }
            _ => None,
        }
    }

    /// In a collection, a boolean takes a byte.
    fn skip_item(&mut self, ty: u8, path: &mut Vec<i16>) -> Option<()> {
        path.push(0);
        self.skip(if ty == TRUE || ty == FALSE { BYTE } else { ty }, path)?;
        path.pop().map(drop)
    }

    /// Returns the next field's type, and moves `id` on to its number.
    fn field(&mut self, id: &mut i16) -> Option<u8> {
        let header = self.byte()?;
        match (header >> 4, header & 15) {
            (_, STOP) => {}
            (0, _) => *id = self.signed()?.try_into().ok()?,
            (delta, _) => *id = id.checked_add(delta.into())?,
        }
        Some(header & 15)
    }

    /// Returns the type and the number of a list's items.
    fn list(&mut self) -> Option<(u8, u64)> {
        let header = self.byte()?;
        let count = if header >> 4 == 15 { self.unsigned()? } else { (header >> 4).into() };
        Some((header & 15, count))
    }

    fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn unsigned(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return Some(number);
            }
        }
        None
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    fn advance(&mut self, bytes: u64) -> Option<()> {
        self.0.split_off(..usize::try_from(bytes).ok()?).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: &[u8] = b"\x35\x00\x18\x01g\x15\x02\x00";
    const LEAF: &[u8] = b"\x15\x02\x25\x00\x18\x01s\x00";

    fn is_too_deep(elements: &[&[u8]]) -> Option<bool> {
        let count = [elements.len() as u8 | 128, (elements.len() >> 7) as u8];
        Thrift(&[b"\x15\x02\x19\xfc", &count[..], &elements.concat()].concat()).is_too_deep()
    }

    #[test]
    fn depth_is_limited_and_the_number_of_groups_is_not() {
        let nested = |groups| [vec![GROUP; groups], vec![LEAF]].concat();
        assert_eq!(is_too_deep(&nested(MAX_DEPTH - 1)), Some(false));
        assert_eq!(is_too_deep(&nested(MAX_DEPTH)), Some(true));
        assert_eq!(is_too_deep(&nested(3).repeat(MAX_DEPTH)), Some(false));
    }

    #[test]
    fn a_number_that_claims_to_be_a_string_cannot_hide_elements() {
        assert_eq!(is_too_deep(&[b"\x18\x01\x00\x00"]), None);
        assert_eq!(is_too_deep(&[b"\xac\x5c\x18\x01\x00\x00\x00\x00"]), None);
    }
}
