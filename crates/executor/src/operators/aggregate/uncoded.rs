//! Keeps a grouping key's strings once for each group, instead of numbering them.
//!
//! This suits a key whose strings seldom repeat, for which [coding](super::coder) would cost a second hash table. A string's
//! code is then only a hash, so rows that have a group's codes must still be [compared](UncodedStrings::find_unequal) with it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use model::copying::{check_length, take, take_nulls};
use model::{Result, masks};

use crate::rowset::key::{hash_strings, nulls_of};
use crate::rowset::short_text::{TextHasher, are_equal};
use crate::rowset::tags::Strings;
use crate::rowset::{CACHED_ROWS, prefetch};

/// It is far from the seeds that choose a bucket or a join's partition.
const SEED: u64 = 1 << 48;
/// With so few, the unit tests' keys often collide.
const CODE_BITS: u32 = if cfg!(test) { 12 } else { 31 };

pub struct UncodedStrings {
    /// Each group's string. That of a NULL is of no account.
    offsets: Vec<i32>,
    bytes: Vec<u8>,
    /// How many groups to make room for at once.
    expected: usize,
    /// The rows that were hashed last, and which of them are NULL.
    given: Option<(Strings, Option<NullBuffer>)>,
}

impl UncodedStrings {
    pub fn expecting(groups: usize) -> Self {
        Self { offsets: vec![0], bytes: Vec::new(), expected: groups, given: None }
    }

    pub fn held_bytes(&self) -> usize {
        4 * self.offsets.capacity() + self.bytes.capacity()
    }

    /// A code for each row of text or bytes, which is 0 only for a NULL. The rows are remembered until they are [let go](Self::let_go).
    pub fn hash(&mut self, array: &ArrayRef) -> Vec<i32> {
        let hashes = hash_strings(array, TextHasher::new(SEED));
        let mut codes: Vec<i32> = hashes.iter().map(|hash| ((hash >> (u64::BITS - CODE_BITS)) as i32).max(1)).collect();
        masks::fill_nulls(&mut codes, nulls_of(array), 0);
        self.given = Strings::of(array).map(|strings| (strings, nulls_of(array).cloned()));
        codes
    }

    pub fn let_go(&mut self) {
        self.given = None;
    }

    /// Makes these rows, which ascend, the next groups.
    pub fn keep(&mut self, rows: &[u32]) -> Result<()> {
        let (given, nulls) = self.given.as_ref().expect("rows have been hashed");
        if rows.is_empty() {
            return Ok(());
        }
        let kept = if given.is_flat() && rows.len() == given.values().len() {
            given.values().clone()
        } else {
            let nulls = nulls.as_ref().and_then(|nulls| take_nulls(Some(nulls), &rows.to_vec().into()));
            let values: ArrayRef = Arc::new(given.values().clone());
            take(&values, &UInt32Array::new(given.positions_of(rows).into(), nulls))?.as_binary().clone()
        };
        let ends = kept.value_offsets();
        let bytes = &kept.value_data()[ends[0] as usize..ends[rows.len()] as usize];
        check_length(self.bytes.len() + bytes.len())?;
        if self.offsets.len() == 1 {
            // A few long strings say little of the rest.
            let groups = if rows.len() >= CACHED_ROWS { self.expected + self.expected / 8 } else { 0 };
            self.offsets.reserve(groups);
            self.bytes.reserve((bytes.len() / rows.len()).min(64) * groups);
        }
        let shift = self.bytes.len() as i32 - ends[0];
        self.offsets.extend(ends[1..].iter().map(|end| end + shift));
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// Whether a row has the string of a group that has its code.
    #[inline(always)]
    pub fn equals(&self, row: u32, group: u32) -> bool {
        let (given, nulls) = self.given.as_ref().expect("rows have been hashed");
        are_equal(given.values().value_data(), given.span(row as usize), &self.bytes, self.span(group))
            || nulls.as_ref().is_some_and(|nulls| nulls.is_null(row as usize))
    }

    /// Appends those of `rows` whose strings may differ from their groups'. `ids` has the group of every row.
    pub fn find_unequal(&self, rows: &[u32], ids: &[u32], unequal: &mut Vec<u32>) {
        let (given, nulls) = self.given.as_ref().expect("rows have been hashed");
        let data = given.values().value_data();
        let mut spans = [const { 0..0 }; CACHED_ROWS];
        for rows in rows.chunks(CACHED_ROWS) {
            // Fetched in a pass of their own, so that the cache misses overlap.
            for (span, &row) in spans.iter_mut().zip(rows) {
                *span = self.span(ids[row as usize]);
                prefetch(&self.bytes, span.start);
                prefetch(&self.bytes, span.start + 31);
            }
            for (span, &row) in spans.iter().zip(rows) {
                if !are_equal(data, given.span(row as usize), &self.bytes, span.clone())
                    && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row as usize))
                {
                    unequal.push(row);
                }
            }
        }
    }

    /// The groups' strings.
    pub fn finish(self, nulls: Option<NullBuffer>) -> BinaryArray {
        BinaryArray::new(OffsetBuffer::new(self.offsets.into()), Buffer::from_vec(self.bytes), nulls)
    }

    #[inline(always)]
    fn span(&self, group: u32) -> Range<usize> {
        let ends = &self.offsets[group as usize..group as usize + 2];
        ends[0] as usize..ends[1] as usize
    }
}
