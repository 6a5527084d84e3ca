//! Makes flat text or bytes from lengths and bytes that come from a disk or a socket.
//!
//! A checksum shows that these are what somebody wrote, but not that the writer was right. Arrow's arrays hand out
//! `&str` without checking, so ill-formed ones would be undefined behaviour, and they are refused here.

use arrow::array::GenericByteArray;
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ByteArrayType, DataType};

/// The running sums of some lengths. `None` if one is negative or they are too much for one array.
pub fn offsets_of(lengths: &[i32]) -> Option<OffsetBuffer<i32>> {
    let total: u64 = lengths.iter().map(|&length| u64::from(length as u32)).sum();
    i32::try_from(total).ok()?;
    let mut offsets = vec![0; lengths.len() + 1];
    let mut end = 0;
    for (offset, length) in offsets[1..].iter_mut().zip(lengths) {
        end += length;
        *offset = end;
    }
    // SAFETY: a negative length would have made the total too large, so the offsets ascend from zero.
    Some(unsafe { OffsetBuffer::new_unchecked(offsets.into()) })
}

/// `None` if the parts differ in length, or if `T` is text and some string is not UTF-8.
pub fn from_parts<T: ByteArrayType<Offset = i32>>(
    offsets: OffsetBuffer<i32>,
    bytes: Buffer,
    nulls: Option<NullBuffer>,
) -> Option<GenericByteArray<T>> {
    let rows = offsets.len() - 1;
    if offsets[rows] as usize != bytes.len() || nulls.as_ref().is_some_and(|nulls| nulls.len() != rows) {
        return None;
    }
    if T::DATA_TYPE == DataType::Utf8 && !are_utf8(&offsets, &bytes) {
        return None;
    }
    // SAFETY: the parts agree in length, and text has just been checked.
    Some(unsafe { GenericByteArray::new_unchecked(offsets, bytes, nulls) })
}

/// Arrow's own check is not vectorised, and makes a scan of accented text several times slower.
fn are_utf8(offsets: &[i32], bytes: &[u8]) -> bool {
    bytes.is_ascii()
        || simdutf8::basic::from_utf8(bytes)
            .is_ok_and(|text| offsets.iter().all(|&offset| text.is_char_boundary(offset as usize)))
}
