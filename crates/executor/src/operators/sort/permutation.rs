//! Finds the order of rows in memory, without ever comparing two rows.
//!
//! Each key becomes a number of as few bits as its range here needs: a key word less its least value, or what
//! [`strings`] makes of a string. Those bits are laid end to end, and cut into *digits* that leave room in a
//! 64-bit word for the row's position. The words are sorted by the first digit. Only rows that tie go on to the
//! next, so most sorts end after one digit and never look at their later keys.
//!
//! A window's partitions need only be together, in any order. A wide key of that kind is replaced by the number that a
//! hash table gives it, which leaves the first digit room for the keys that do order the rows.
//!
//! Invariant: rows with equal keys keep their order, because their positions are the words' lowest bits.

use std::ops::Range;

use arrow::array::{Array, BinaryArray, UInt32Array};
use model::{Batch, Layout, Result, Rule, Rules};

use super::radix;
use super::strings::{self, CHUNK_BYTES};
use crate::rowset::block::longest_string;
use crate::rowset::interner::Interner;
use crate::rowset::key::{
    Key, KeyValues, Order, are_all_equal, bits_for, compare_rows, fill_nulls, first_valid, range_of,
};
use crate::rowset::mix;

/// Strings that still tie after so many chunks are ranked.
const MAX_CHUNKS: usize = 3;

/// The memory that [`sorted_positions`] needs for a batch, besides the batch.
pub fn scratch_bytes(batch: &Batch, order: &[Order]) -> usize {
    let for_key = |order: &Order| {
        let column = batch.column(order.column);
        match Layout::of(column) {
            Layout::I64 if column.null_count() == 0 => 0,
            Layout::Text | Layout::Bytes => model::batch::flat_bytes(column) + 48 * batch.rows(),
            // A key is up to 18 bytes longer than its entry, and takes a fifth more for far places. It grows by doubling.
            Layout::Numeric => 3 * model::batch::flat_bytes(column) + 84 * batch.rows(),
            layout => (2 * layout.width().unwrap_or(0)).max(8) * batch.rows(),
        }
    };
    24 * batch.rows() + order.iter().map(for_key).max().unwrap_or(0)
}

/// The positions of the rows in order, or `None` if they already are.
pub fn sorted_positions(batch: &Batch, order: &[Order], rules: &Rules) -> Result<Option<UInt32Array>> {
    grouped_positions(batch, order, 0, rules)
}

/// As [`sorted_positions`], except that the first `grouping_keys` keys only bring equal rows together.
pub fn grouped_positions(
    batch: &Batch,
    order: &[Order],
    grouping_keys: usize,
    rules: &Rules,
) -> Result<Option<UInt32Array>> {
    if batch.rows() < 2 {
        return Ok(None);
    }
    if !rules.try_fire(Rule::RadixSort) {
        return compared_positions(batch, order);
    }
    let mut sort = DigitSort::new(batch.rows());
    for (number, order) in order.iter().enumerate() {
        let may_hash = || number < grouping_keys && rules.try_fire(Rule::HashedWindowPartitions);
        if sort.ties.is_empty() {
            break;
        }
        let Key { values, nulls } = Key::new(batch.column(order.column))?;
        if let Some(nulls) = &nulls {
            sort.append(&nulls.iter().map(i64::from).collect::<Vec<_>>(), !order.nulls_first);
        }
        match values {
            KeyValues::KeyWords(key_words) => key_words.iter().for_each(|key_word| {
                let key_word = fill_nulls(key_word, nulls.as_ref(), first_valid(key_word, nulls.as_ref()));
                let (least, greatest) = range_of(&key_word);
                if bits_for(greatest.abs_diff(least)) > sort.position_bits + 2 && may_hash() {
                    sort.append(&numbered(&key_word), false);
                } else {
                    sort.append_within(&key_word, (least, greatest), order.descending);
                }
            }),
            KeyValues::Bytes(strings) if nulls.is_none() && are_all_equal(&strings) => {}
            KeyValues::Bytes(strings) if may_hash() => sort.append(&Interner::default().intern_all(&strings), false),
            KeyValues::Bytes(strings) => sort.append_strings(&strings, order.descending, rules),
        }
    }
    Ok(sort.finish())
}

/// Numbers the distinct values from 1, in the order in which they first appear.
fn numbered(key_word: &[i64]) -> Vec<i64> {
    // Open addressing. A slot holds a number, or 0 if it is empty.
    let mut slots = vec![0u32; (key_word.len() + key_word.len() / 4 + 1).next_power_of_two()];
    let mask = slots.len() - 1;
    let mut values = vec![0];
    let number = |&value: &i64| {
        let mut slot = mix(value as u64) as usize & mask;
        loop {
            match slots[slot] {
                0 => {
                    slots[slot] = values.len() as u32;
                    values.push(value);
                    return i64::from(slots[slot]);
                }
                number if values[number as usize] == value => return i64::from(number),
                _ => slot = (slot + 1) & mask,
            }
        }
    };
    key_word.iter().map(number).collect()
}

/// The same by a stable comparison sort.
fn compared_positions(batch: &Batch, order: &[Order]) -> Result<Option<UInt32Array>> {
    let keys = Key::of_batch(batch, order)?;
    let mut positions: Vec<u32> = (0..batch.rows() as u32).collect();
    positions.sort_by(|&a, &b| compare_rows(&keys, a as usize, &keys, b as usize, order));
    Ok((!positions.is_sorted()).then(|| positions.into()))
}

struct DigitSort {
    /// In the order so far: a row's last digit, above its position.
    words: Vec<u64>,
    /// The stretches of `words` whose rows are equal in every digit so far.
    ties: Vec<Range<u32>>,
    /// Each row's next digit, by position.
    digits: Vec<u64>,
    digit_bits: u32,
    position_bits: u32,
}

impl DigitSort {
    fn new(rows: usize) -> Self {
        let words = Vec::new();
        let ties = std::iter::once(0..rows as u32).collect();
        Self { words, ties, digits: vec![0; rows], digit_bits: 0, position_bits: bits_for(rows as u64 - 1) }
    }

    fn append(&mut self, key_word: &[i64], descending: bool) {
        self.append_within(key_word, range_of(key_word), descending);
    }

    fn append_within(&mut self, key_word: &[i64], (least, greatest): (i64, i64), descending: bool) {
        let mut bits_left = bits_for(greatest.abs_diff(least));
        // For a descending key, `!value - !greatest` is `greatest - value`.
        let (flip, origin) = if descending { (!0, !greatest) } else { (0, least) };
        while bits_left > 0 && !self.ties.is_empty() {
            let bits = bits_left.min(u64::BITS - self.position_bits - self.digit_bits);
            bits_left -= bits;
            let mask = (1 << bits) - 1;
            for (digit, &value) in self.digits.iter_mut().zip(key_word) {
                *digit = *digit << bits | ((value ^ flip).wrapping_sub(origin) as u64 >> bits_left) & mask;
            }
            self.digit_bits += bits;
            if self.digit_bits + self.position_bits == u64::BITS {
                self.end_digit();
            }
        }
    }

    fn append_strings(&mut self, values: &BinaryArray, descending: bool, rules: &Rules) {
        if !self.ties.is_empty() && strings::are_mostly_distinct(values) && rules.try_fire(Rule::StringPrefixSort) {
            let shared = strings::shared_prefix(values.iter().flatten());
            let longest = longest_string(values.offsets());
            for start in (shared..longest).step_by(CHUNK_BYTES).take(MAX_CHUNKS) {
                if !self.ties.is_empty() {
                    self.append(&strings::chunks(values, start), descending);
                }
            }
            if longest <= shared + MAX_CHUNKS * CHUNK_BYTES {
                return;
            }
            self.end_digit();
        }
        if !self.ties.is_empty() {
            self.append(&strings::ranks(values), descending);
        }
    }

    fn end_digit(&mut self) {
        if self.digit_bits > 0 {
            self.sort_ties();
            self.find_ties();
            self.digits.clear();
            self.digits.resize(if self.ties.is_empty() { 0 } else { self.words.len() }, 0);
        }
    }

    fn sort_ties(&mut self) {
        let shift = self.position_bits;
        let mut scratch = Vec::new();
        self.digit_bits = 0;
        if self.words.is_empty() {
            self.words = std::mem::take(&mut self.digits);
            self.words.iter_mut().zip(0..).for_each(|(word, position)| *word = *word << shift | position);
            return radix::sort(&mut self.words, &mut scratch);
        }
        for tie in &self.ties {
            let words = &mut self.words[tie.start as usize..tie.end as usize];
            for word in words.iter_mut() {
                let position = *word & ((1 << shift) - 1);
                *word = self.digits[position as usize] << shift | position;
            }
            radix::sort(words, &mut scratch);
        }
    }

    fn find_ties(&mut self) {
        let mut ties = Vec::new();
        for &Range { mut start, end } in &self.ties {
            for run in self.words[start as usize..end as usize].chunk_by(|a, b| (a ^ b) >> self.position_bits == 0) {
                if run.len() > 1 {
                    ties.push(start..start + run.len() as u32);
                }
                start += run.len() as u32;
            }
        }
        self.ties = ties;
    }

    fn finish(mut self) -> Option<UInt32Array> {
        if self.digit_bits > 0 {
            self.sort_ties();
        }
        let mask = (1 << self.position_bits) - 1;
        let positions: Vec<u32> = self.words.iter().map(|word| (word & mask) as u32).collect();
        (!positions.is_sorted()).then(|| positions.into())
    }
}
