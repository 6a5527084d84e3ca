//! Reduces a key of any layout to 128-bit *tags*, so that one loop hashes them all and one loop tests them for equality.
//!
//! A key word is its own tag. So is a string of up to fifteen bytes, with its length, and so are most of sixteen, such as
//! uuids: those that end like neither a shorter string's tag nor any other. The tag of a *long* string is its hash.
//!
//! Invariant: values that are not distinct have equal tags. Equal tags that are not [`is_long`] mean the converse too.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::ScalarBuffer;
use model::Layout;
use model::copying::look_up;
use model::dictionary::TextDictionary;
use model::masks::fill_nulls;
use model::strings::FlatStrings;

use super::key::{as_bytes, key_words, nulls_of, numeric_keys};
use super::short_text::{TextHasher, are_equal};
use super::{CACHED_ROWS, mix, prefetch};

/// These bits are set in a long string's tag, and the others of the top 32 are not.
pub const LONG: u128 = 0xff << 120;
const NULL: u128 = LONG | 1 << 119;
/// For each length, the bits of a tag that hold the string.
const MASKS: [u128; 16] = {
    let mut masks = [0; 16];
    let mut length = 0;
    while length < 16 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

#[inline(always)]
pub fn is_long(tag: u128) -> bool {
    (tag >> 96) as u32 == (LONG >> 96) as u32
}

/// Whether sixteen bytes differ from every other string's tag. That of a string of under fifteen bytes has a zero before its length.
#[inline(always)]
fn is_own_tag([.., before_last, last]: [u8; 16]) -> bool {
    (u16::from_le_bytes([last, before_last]) > 15) & (last != 15) & (last != 0xff)
}

#[inline(always)]
pub fn tag_of(data: &[u8], span: Range<usize>) -> u128 {
    match (span.len(), data[span.start..].first_chunk::<16>()) {
        (length @ ..16, Some(&word)) => u128::from_le_bytes(word) & MASKS[length] | (length as u128) << 120,
        (16, Some(&word)) if is_own_tag(word) => u128::from_le_bytes(word),
        (16.., _) => u128::from(TextHasher::new(0).hash_one(data, span)) | LONG,
        (length, None) => {
            data[span].iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)) | (length as u128) << 120
        }
    }
}

/// A column's strings where they are, even in a dictionary. A numeric stands as the bytes by which it is compared.
#[derive(Clone)]
pub struct Strings {
    values: BinaryArray,
    /// For a dictionary, each row's position among the values.
    positions: Option<ScalarBuffer<u32>>,
}

impl Strings {
    /// Returns `None` for a layout that has key words.
    pub fn of(array: &ArrayRef) -> Option<Self> {
        let text = TextDictionary::of(array);
        let values = match Layout::of(array) {
            Layout::Text | Layout::Bytes => as_bytes(text.map_or(array, TextDictionary::values)),
            Layout::Numeric => numeric_keys(array),
            _ => return None,
        };
        Some(Self { values, positions: text.map(|text| text.keys().values().clone()) })
    }

    pub fn values(&self) -> &BinaryArray {
        &self.values
    }

    pub fn is_flat(&self) -> bool {
        self.positions.is_none()
    }

    /// Where these rows are among the values.
    pub fn positions_of(&self, rows: &[u32]) -> Vec<u32> {
        self.positions.as_ref().map_or_else(|| rows.to_vec(), |positions| look_up(positions, rows, |position| position))
    }

    /// Where a row's string is among the bytes of the values.
    #[inline(always)]
    pub fn span(&self, row: usize) -> Range<usize> {
        let position = self.positions.as_ref().map_or(row, |positions| positions[row] as usize);
        let ends = &self.values.value_offsets()[position..position + 2];
        ends[0] as usize..ends[1] as usize
    }

    fn tags(&self) -> Vec<u128> {
        let flat = FlatStrings::of(&self.values);
        let data = flat.bytes();
        let of_values = || flat.spans().map(|span| tag_of(data, span)).collect::<Vec<_>>();
        let Some(positions) = &self.positions else { return of_values() };
        if self.values.len() < positions.len() {
            return look_up(&of_values(), positions, |tag| tag);
        }
        // A large dictionary is not in the cache. With a pass for each step, the misses of many rows overlap.
        let mut tags = Vec::with_capacity(positions.len());
        let mut spans = [const { 0..0 }; CACHED_ROWS];
        for positions in positions.chunks(CACHED_ROWS) {
            positions.iter().for_each(|&position| prefetch(flat.offsets(), position as usize));
            for (span, &position) in spans.iter_mut().zip(positions) {
                *span = flat.span(position as usize);
                prefetch(data, span.start);
            }
            tags.extend(spans[..positions.len()].iter().map(|span| tag_of(data, span.clone())));
        }
        tags
    }
}

/// A tag for each row of a column.
pub struct Tags {
    pub tags: Vec<u128>,
    /// Present if the column's layout allows long tags.
    pub strings: Option<Strings>,
}

impl Tags {
    /// There is one for strings, and otherwise one for each key word.
    pub fn of(array: &ArrayRef) -> Vec<Self> {
        let with_nulls = |mut tags: Vec<u128>, strings| {
            fill_nulls(&mut tags, nulls_of(array), NULL);
            Self { tags, strings }
        };
        if let Some(strings) = Strings::of(array) {
            return vec![with_nulls(strings.tags(), Some(strings))];
        }
        let widened = |words: &ScalarBuffer<i64>| words.iter().map(|&word| u128::from(word as u64)).collect();
        key_words(array).iter().map(|words| with_nulls(widened(words), None)).collect()
    }

    /// A hash of each row's tags in one or more columns. It has nothing in common with those that choose a segment or a bucket.
    pub fn hash(columns: &[Self]) -> Vec<u64> {
        let mut hashes = vec![0x51ed_270b_2f3a_c9d5; columns[0].tags.len()];
        for column in columns {
            for (hash, &tag) in hashes.iter_mut().zip(&column.tags) {
                *hash = mix(mix(*hash ^ tag as u64) ^ (tag >> 64) as u64);
            }
        }
        hashes
    }

    /// Whether two of its rows are not distinct.
    #[inline(always)]
    pub fn are_equal(&self, row: usize, other: usize) -> bool {
        let has_same_bytes = |strings: &Strings| {
            let data = strings.values.value_data();
            are_equal(data, strings.span(row), data, strings.span(other))
        };
        self.tags[row] == self.tags[other]
            && (!is_long(self.tags[row]) || self.strings.as_ref().is_some_and(has_same_bytes))
    }
}
