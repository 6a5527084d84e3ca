//! The build side of a semi, anti or mark join on one dense integer key: a bitmap, filled as the rows arrive.
//!
//! No row is kept, so it takes the same few bits for each key however often the key repeats.

use arrow::array::{Array, Int64Array};
use memory::Reservation;
use model::batch::BATCH_ROWS;
use model::{Batch, Layout, Result};

use super::index::Index;
use super::keys::{Coding, Extent, for_each_integer};

/// A bitmap of this many words is never too sparse.
const SMALL_WORDS: usize = 16 << 10;

pub struct KeySet {
    /// The first word's keys, divided by 64.
    first: i64,
    words: Vec<u64>,
    rows: usize,
    expected_rows: usize,
}

impl KeySet {
    pub fn new(expected_rows: usize) -> Self {
        Self { first: 0, words: Vec::new(), rows: 0, expected_rows }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Returns false, and changes nothing, if the bitmap would be larger than the rows or than memory allows.
    pub fn try_insert(&mut self, keys: &dyn Array, held: &mut Reservation) -> bool {
        let mut extent = Extent::EMPTY;
        extent.include(keys);
        self.rows += keys.len();
        if extent.min <= extent.max && !self.cover(extent.min >> 6, extent.max >> 6, held) {
            return false;
        }
        let first = self.first;
        let words = self.words.as_mut_slice();
        for_each_integer(keys, |key| words[((key >> 6) - first) as usize] |= 1 << (key & 63));
        true
    }

    fn cover(&mut self, low: i64, high: i64, held: &mut Reservation) -> bool {
        let old = if self.is_empty() { low..low } else { self.first..self.first + self.words.len() as i64 };
        if old.contains(&low) && old.contains(&high) {
            return true;
        }
        // Growing by half again keeps the copying linear when keys arrive in order.
        let slack = self.words.len() as i64 / 2;
        let first = if low < old.start { (low - slack).max(i64::MIN >> 6) } else { old.start };
        let end = if high >= old.end { (high + slack).min(i64::MAX >> 6) + 1 } else { old.end };
        let length = (end - first) as usize;
        if length > self.rows.max(self.expected_rows).max(SMALL_WORDS) {
            return false;
        }
        let bytes = length * size_of::<u64>();
        let bytes_while_copying = bytes + size_of_val(self.words.as_slice());
        if !held.try_resize(bytes_while_copying) {
            return false;
        }
        let mut words = Vec::with_capacity(length + 1);
        words.resize(length, 0);
        words[(old.start - first) as usize..][..self.words.len()].copy_from_slice(&self.words);
        (self.first, self.words) = (first, words);
        let has_shrunk = held.try_resize(bytes);
        debug_assert!(has_shrunk, "a reservation can always shrink");
        true
    }

    pub fn into_index(mut self) -> (Coding, Index) {
        let last = self.first + self.words.len() as i64 - 1;
        let extent = Extent { min: self.first << 6, max: last << 6 | 63 };
        self.words.push(0);
        (Coding::choose(&[Some(extent)], &[false]), Index::Bits(self.words))
    }

    /// The keys as rows again, for when the bitmap has to be given up.
    pub fn into_batches(self, layout: Layout) -> impl Iterator<Item = Result<Batch>> {
        let keys_of = |(word, number): (u64, i64)| {
            let bits = if word == 0 { 0..0 } else { 0..64 };
            bits.filter(move |bit| word >> bit & 1 == 1).map(move |bit| number << 6 | bit)
        };
        let mut keys = self.words.into_iter().zip(self.first..).flat_map(keys_of).peekable();
        std::iter::from_fn(move || {
            keys.peek()?;
            let wide = Int64Array::from(keys.by_ref().take(BATCH_ROWS).collect::<Vec<_>>());
            let column = arrow::compute::cast(&wide, &layout.data_type());
            Some(column.map(|column| Batch::new(vec![column], wide.len())).map_err(Into::into))
        })
    }
}

#[cfg(test)]
mod tests {
    use memory::Account;

    use super::*;

    #[test]
    fn the_old_words_are_reserved_beside_the_new_while_they_are_copied() {
        let memory = Account::standalone(64 << 20);
        let mut held = memory.reservation();
        let mut set = KeySet::new(1 << 20);
        assert!(set.try_insert(&Int64Array::from(vec![0, 8 << 20]), &mut held));
        let old = held.size();
        assert!(set.try_insert(&Int64Array::from(vec![9 << 20]), &mut held));
        assert_eq!((held.size(), memory.peak_bytes()), (8 * set.words.len(), old + held.size()));
    }
}
