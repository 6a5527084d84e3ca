//! Bloom filters on the blocks of a column, with which a look-up skips the blocks that lack its value.
//!
//! Each block has its own filter, in which a value sets four bits of one word. The filters of up to 64 blocks form a
//! *stripe*. Each filter is cut into equal parts, and a *page* of the stripe holds the same part of them all. The word
//! of a value is equally far through every filter, so one page answers for every block of the stripe.
//!
//! ```text
//!              page 0                        page 1
//! ┌─────────┬─────────┬─────┬──────────┬─────────┬─────────┬─────
//! │ block 0 │ block 1 │ ... │ block 63 │ block 0 │ block 1 │ ...
//! └─────────┴─────────┴─────┴──────────┴─────────┴─────────┴─────
//! ```
//!
//! From cluster version 4, files have [fingerprints](crate::fingerprints) instead.
//!
//! Invariant: equal values have the same [`member`], whose bits are set in the filter of every block that holds one.
//! The hash is part of the format.

use std::borrow::Cow;

use arrow::array::Array;
use model::{Layout, Result, SqlError, Value, xxh3};

use crate::encoding::PlainBlock;
use crate::file::{Extent, FileBytes};
use crate::scramble::scramble;
use crate::zone::{keys_are_values, order_key, order_keys, without_nulls};

pub(crate) const STRIPE_BLOCKS: usize = 64;
/// Every filter's number of words is a multiple of this.
const MAX_PAGES: usize = 32;
const MIN_PAGE_BYTES: usize = 2 << 10;
/// A block that lacks a value passes for it 3.3% and 0.5% of the time.
const LEAN_BITS: usize = 8;
const AMPLE_BITS: usize = 16;

/// What stands for a value in a filter. NULL has nothing.
pub(crate) fn member(value: &Value) -> Option<i64> {
    match value {
        Value::Text(text) => Some(string_member(text.as_bytes())),
        Value::Bytes(bytes) => Some(string_member(bytes)),
        other => order_key(other),
    }
}

fn string_member(bytes: &[u8]) -> i64 {
    xxh3::hash(bytes, 0) as i64
}

/// The member of each row of text or bytes. A NULL row gets any.
pub(crate) fn string_members(strings: &dyn Array) -> Cow<'static, [i64]> {
    xxh3::hash_strings(strings).into_iter().map(|hash| hash as i64).collect()
}

/// The members of a block's values, with repeats.
pub(crate) fn members<'a>(block: &'a PlainBlock) -> Cow<'a, [i64]> {
    match Layout::of(block.array) {
        _ if !block.zone.has_values() => Cow::Borrowed(&[]),
        layout if keys_are_values(layout) => Cow::Borrowed(&block.planes[0]),
        Layout::Text | Layout::Bytes => without_nulls(string_members(block.array), block.array),
        _ => without_nulls(order_keys(block.array), block.array),
    }
}

#[derive(Clone, Copy)]
struct Hash(u64);

impl Hash {
    fn of(member: i64) -> Hash {
        Hash(scramble(member))
    }

    /// Its place among so many words or pages.
    fn place(self, count: usize) -> usize {
        (((self.0 >> 32) * count as u64) >> 32) as usize
    }

    fn bits(self) -> u64 {
        let bit = |shift: u32| 1u64 << (self.0 >> shift & 63);
        bit(0) | bit(6) | bit(12) | bit(18)
    }
}

/// What the footer says of a stripe.
pub(crate) struct BloomStripe {
    pub first_block: u32,
    /// The size of each block's filter. A block without values has none.
    pub words: Vec<u16>,
    pub pages: Vec<Extent>,
}

impl BloomStripe {
    /// Writes the filters of the blocks from `first_block` on, by passing each page to `append`.
    pub fn store(
        first_block: usize,
        filters: &[Vec<u64>],
        mut append: impl FnMut(&[u8]) -> Result<Extent>,
    ) -> Result<Self> {
        let total_bytes: usize = filters.iter().map(|filter| size_of_val(&**filter)).sum();
        let pages = 1 << (total_bytes / MIN_PAGE_BYTES).clamp(1, MAX_PAGES).ilog2();
        let mut bytes = Vec::with_capacity(total_bytes / pages);
        let store_page = |page: usize| {
            bytes.clear();
            for filter in filters {
                let part = filter.len() / pages;
                bytes.extend(filter[page * part..][..part].iter().flat_map(|word| word.to_le_bytes()));
            }
            append(&bytes)
        };
        Ok(BloomStripe {
            first_block: first_block as u32,
            words: filters.iter().map(|filter| u16::try_from(filter.len()).expect("a block has few rows")).collect(),
            pages: (0..pages).map(store_page).collect::<Result<_>>()?,
        })
    }

    pub fn is_well_formed(&self, blocks: usize) -> bool {
        let total_bytes: usize = self.words.iter().map(|&words| 8 * usize::from(words)).sum();
        self.first_block as usize + self.words.len() <= blocks
            && MAX_PAGES.is_multiple_of(self.pages.len())
            && self.words.iter().all(|&words| usize::from(words).is_multiple_of(MAX_PAGES))
            && self.pages.iter().all(|page| page.length as usize * self.pages.len() == total_bytes)
    }

    /// The pages that [`Self::rule_out`] will read for some members, if these ascending blocks are the candidates.
    pub fn pages_for<'a>(&'a self, members: &'a [i64], blocks: &[u32]) -> impl Iterator<Item = Extent> + 'a {
        let first = blocks.get(blocks.partition_point(|&block| block < self.first_block));
        let has_candidate = first.is_some_and(|&first| ((first - self.first_block) as usize) < self.words.len());
        let page = |&member: &i64| self.pages[Hash::of(member).place(self.pages.len())];
        members.iter().filter(move |_| has_candidate).map(page)
    }

    /// Clears the flags of the stripe's blocks that hold none of some members. There is a flag for each block of the file.
    pub fn rule_out(&self, file: &dyn FileBytes, members: &[i64], is_candidate: &mut [bool]) -> Result<()> {
        let is_candidate = &mut is_candidate[self.first_block as usize..][..self.words.len()];
        if !is_candidate.contains(&true) {
            return Ok(());
        }
        let pages = self.pages.len();
        let mut hashes: Vec<Hash> = members.iter().copied().map(Hash::of).collect();
        hashes.sort_unstable_by_key(|hash| hash.place(pages));
        let mut may_hold = vec![false; self.words.len()];
        for in_page in hashes.chunk_by(|a, b| a.place(pages) == b.place(pages)) {
            let page = in_page[0].place(pages);
            let bytes = self.pages[page].read(file)?;
            let mut rest = bytes.as_chunks::<8>().0;
            for (may_hold, &words) in may_hold.iter_mut().zip(&self.words).filter(|(_, words)| **words > 0) {
                let words = usize::from(words);
                let part =
                    rest.split_off(..words / pages).ok_or_else(|| SqlError::internal("a filter is cut short"))?;
                let word = |hash: &Hash| u64::from_le_bytes(part[hash.place(words) - page * part.len()]);
                *may_hold |= in_page.iter().any(|hash| word(hash) & hash.bits() == hash.bits());
            }
        }
        is_candidate.iter_mut().zip(may_hold).for_each(|(is_candidate, may_hold)| *is_candidate &= may_hold);
        Ok(())
    }
}

/// Returns the filter of a block that takes `stored_bytes` in the file, and about how many of its members are distinct.
pub(crate) fn filter_for(members: &[i64], stored_bytes: usize, is_required: bool) -> (Vec<u64>, usize) {
    let runs = members.chunk_by(|a, b| a == b).count();
    let bits = if is_required || stored_bytes >= 8 * runs { AMPLE_BITS } else { LEAN_BITS };
    let (filter, distinct) = filter_of(members, runs * bits);
    (if distinct * 3 < runs * 2 { filter_of(members, distinct * bits).0 } else { filter }, distinct)
}

/// Returns a filter of at least so many bits, and about how many of the members are distinct.
fn filter_of(members: &[i64], bits: usize) -> (Vec<u64>, usize) {
    let mut words = vec![0; bits.div_ceil(64).next_multiple_of(MAX_PAGES)];
    let count = words.len();
    let mut distinct = 0;
    for hash in members.iter().copied().map(Hash::of) {
        let word = &mut words[hash.place(count)];
        distinct += usize::from(*word & hash.bits() != hash.bits());
        *word |= hash.bits();
    }
    (words, distinct)
}
