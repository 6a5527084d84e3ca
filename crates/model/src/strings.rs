//! Makes flat text or bytes from lengths and bytes that come from a disk or a socket.
//!
//! A checksum shows that these are what somebody wrote, but not that the writer was right. Arrow's arrays hand out
//! `&str` without checking, so ill-formed ones would be undefined behaviour, and they are refused here.

use std::ops::Range;

use arrow::array::{Array, AsArray, GenericByteArray};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ByteArrayType, DataType};

use crate::running_sums::sums_before;
use crate::simd;

/// The strings of a flat array of text or bytes. Arrow has checked their offsets, so loops need not.
#[derive(Clone, Copy)]
pub struct FlatStrings<'a> {
    offsets: &'a [i32],
    bytes: &'a [u8],
}

impl<'a> FlatStrings<'a> {
    pub fn of(array: &'a dyn Array) -> Self {
        fn parts<T: ByteArrayType<Offset = i32>>(array: &GenericByteArray<T>) -> FlatStrings<'_> {
            FlatStrings { offsets: array.value_offsets(), bytes: array.value_data() }
        }
        array.as_string_opt::<i32>().map_or_else(|| parts(array.as_binary::<i32>()), parts)
    }

    #[inline]
    pub fn offsets(self) -> &'a [i32] {
        self.offsets
    }

    /// The buffer that the offsets point into.
    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Where a row's string is in [`Self::bytes`].
    #[inline(always)]
    pub fn span(self, row: usize) -> Range<usize> {
        let end = self.offsets[row + 1];
        self.offsets[row] as u32 as usize..end as u32 as usize
    }

    #[inline(always)]
    pub fn spans(self) -> impl Iterator<Item = Range<usize>> {
        let ends = self.offsets.iter().zip(&self.offsets[1..]);
        ends.map(|(&start, &end)| start as u32 as usize..end as u32 as usize)
    }

    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        // SAFETY: an array's offsets ascend, and lie within its bytes.
        self.spans().map(move |span| unsafe { self.bytes.get_unchecked(span) })
    }
}

/// The running sums of some lengths. `None` if one is negative or they are too much for one array.
pub fn offsets_of(lengths: &[i32]) -> Option<OffsetBuffer<i32>> {
    let total = simd::fold(lengths, 0, |total, length| total + u64::from(length as u32));
    i32::try_from(total).ok()?;
    let mut offsets = Vec::with_capacity(lengths.len() + 1);
    offsets.extend_from_slice(lengths);
    offsets.push(0);
    sums_before(&mut offsets, 0);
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
    // `is_ascii` does not use the widest registers.
    bytes.chunks(4096).all(|chunk| simd::fold(chunk, 0, |all, byte| all | byte).is_ascii())
        || simdutf8::basic::from_utf8(bytes)
            .is_ok_and(|text| offsets.iter().all(|&offset| text.is_char_boundary(offset as usize)))
}
