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
//! A column that has an index always gets filters. Another gets them while it looks like a key that is in no order.
//!
//! Invariant: equal values have the same [`member`], whose bits are set in the filter of every block that holds one.
//! The hash is part of the format.

use std::borrow::Cow;

use arrow::array::Array;
use model::{Layout, Result, SqlError, Type, Value, xxh3};

use crate::encoding::PlainBlock;
use crate::file::{Extent, FileBytes};
use crate::scramble::scramble;
use crate::strings::Strings;
use crate::zone::{Zone, keys_are_values, order_key, order_keys, without_nulls};

pub(crate) const STRIPE_BLOCKS: usize = 64;
/// Every filter's number of words is a multiple of this.
const MAX_PAGES: usize = 32;
const MIN_PAGE_BYTES: usize = 2 << 10;
/// A block that lacks a value passes for it 3.3% and 0.5% of the time.
const LEAN_BITS: usize = 8;
const AMPLE_BITS: usize = 16;
/// A column of fewer blocks is read too quickly to need filters.
const MIN_BLOCKS: usize = 4;
/// Strings that are longer than this on average are not taken for keys.
const MAX_KEY_BYTES: usize = 80;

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
fn members<'a>(block: &'a PlainBlock) -> Cow<'a, [i64]> {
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

/// Makes the filters of one column of a file.
pub(crate) struct BloomBuilder {
    /// Whether the column gets filters however little they seem to help.
    is_required: bool,
    /// The filters of the stripe that is not written yet.
    filters: Vec<Vec<u64>>,
    /// The rest are over all of the column's blocks so far.
    blocks: usize,
    zone: Zone,
    /// The sum of the widths of the blocks' zones.
    spans: f64,
    /// The sum of the blocks' numbers of distinct values.
    distinct_in_blocks: usize,
}

impl BloomBuilder {
    pub fn required() -> Self {
        Self { is_required: true, filters: Vec::new(), blocks: 0, zone: Zone::EMPTY, spans: 0.0, distinct_in_blocks: 0 }
    }

    /// `None` if values of this type are seldom looked up.
    pub fn on_trial(ty: Type) -> Option<Self> {
        let may_be_key = matches!(
            ty,
            Type::Int4 | Type::Int8 | Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Uuid | Type::Bytea
        );
        may_be_key.then(|| Self { is_required: false, ..Self::required() })
    }

    pub fn held_bytes(&self) -> usize {
        self.filters.iter().map(|filter| size_of_val(&**filter)).sum()
    }

    /// Whether a block leaves it possible that the column is a key.
    pub fn admits(&self, block: &PlainBlock) -> bool {
        let is_long = block.planes.is_empty()
            && Strings::of(block.array).all().len() > MAX_KEY_BYTES * (block.array.len() - block.array.null_count());
        self.is_required || !is_long
    }

    /// `stored_bytes` is what the block takes in the file.
    pub fn add(&mut self, block: &PlainBlock, stored_bytes: usize) {
        let members = members(block);
        let runs = members.chunk_by(|a, b| a == b).count();
        let bits = if self.is_required || stored_bytes >= 8 * runs { AMPLE_BITS } else { LEAN_BITS };
        let (mut filter, distinct) = filter_of(&members, runs * bits);
        if distinct * 3 < runs * 2 {
            filter = filter_of(&members, distinct * bits).0;
        }
        self.filters.push(filter);
        self.blocks += 1;
        self.distinct_in_blocks += distinct;
        if block.zone.has_values() {
            self.zone = self.zone.union(block.zone);
            self.spans += block.zone.max.abs_diff(block.zone.min) as f64 + 1.0;
        }
    }

    /// Whether it is time to ask [`Self::is_worthwhile`] again.
    pub fn is_due_for_trial(&self) -> bool {
        self.blocks >= MIN_BLOCKS && self.blocks.is_power_of_two()
    }

    /// Whether a value lies in few blocks, and within the zones of many. `distinct` is the column's count so far.
    pub fn is_worthwhile(&self, distinct: impl FnOnce() -> f64) -> bool {
        let blocks = self.blocks as f64;
        let zones_over_a_value = self.spans / (self.zone.max.abs_diff(self.zone.min) as f64 + 1.0);
        self.is_required
            || self.blocks >= MIN_BLOCKS
                && zones_over_a_value > blocks / 2.0
                && self.distinct_in_blocks as f64 <= distinct() * (1.5 + blocks / 32.0)
    }

    /// Writes the filters that have gathered, if there are any, by passing each page to `append`.
    pub fn store(&mut self, mut append: impl FnMut(&[u8]) -> Result<Extent>) -> Result<Option<BloomStripe>> {
        let total_bytes = self.held_bytes();
        let filters = std::mem::take(&mut self.filters);
        if total_bytes == 0 {
            return Ok(None);
        }
        let pages = 1 << (total_bytes / MIN_PAGE_BYTES).clamp(1, MAX_PAGES).ilog2();
        let mut bytes = Vec::with_capacity(total_bytes / pages);
        let store_page = |page: usize| {
            bytes.clear();
            for filter in &filters {
                let part = filter.len() / pages;
                bytes.extend(filter[page * part..][..part].iter().flat_map(|word| word.to_le_bytes()));
            }
            append(&bytes)
        };
        Ok(Some(BloomStripe {
            first_block: (self.blocks - filters.len()) as u32,
            words: filters.iter().map(|filter| u16::try_from(filter.len()).expect("a block has few rows")).collect(),
            pages: (0..pages).map(store_page).collect::<Result<_>>()?,
        }))
    }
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
