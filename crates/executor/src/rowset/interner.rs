//! Numbers distinct strings 1, 2, 3 ... in the order in which they appear. The number 0 stands for NULL.
//!
//! Strings are found by their [tags](super::tags), so the codes, flags and uuids that most text keys are cost one load and
//! one comparison.

use std::hint::select_unpredictable;

use arrow::array::{Array, BinaryArray};
use arrow::buffer::{Buffer, OffsetBuffer};
use model::masks::fill_nulls;
use model::strings::FlatStrings;

use super::short_text::are_equal;
use super::tags::{LONG, tag_of};
use super::{CACHED_ROWS, mix, prefetch};

const KEPT_CODES: usize = 8192;

#[inline(always)]
fn spread(tag: u128) -> usize {
    mix(tag as u64 ^ mix((tag >> 64) as u64)) as usize
}

#[derive(Clone)]
pub struct Interner {
    /// Open addressing, at most a quarter full, since each collision is a cache miss; 0 is an empty slot.
    slots: Vec<u32>,
    tags: Vec<u128>,
    offsets: Vec<i32>,
    bytes: Vec<u8>,
}

impl Default for Interner {
    fn default() -> Self {
        Self { slots: vec![0; 256], tags: vec![0], offsets: vec![0, 0], bytes: Vec::new() }
    }
}

impl Interner {
    /// One more than the greatest code.
    pub fn codes(&self) -> usize {
        self.tags.len()
    }

    pub fn held_bytes(&self) -> usize {
        4 * self.slots.len() + 16 * self.tags.capacity() + 4 * self.offsets.capacity() + self.bytes.capacity()
    }

    #[inline]
    pub fn value(&self, code: u32) -> &[u8] {
        &self.bytes[self.offsets[code as usize] as usize..self.offsets[code as usize + 1] as usize]
    }

    /// Leaves an empty interner that expects as many strings again, and returns this one.
    pub fn restart(&mut self) -> Self {
        let slots = vec![0; self.slots.len().min(4 * KEPT_CODES)];
        std::mem::replace(self, Self { slots, ..Self::default() })
    }

    /// The strings, each at its code.
    pub fn into_values(self) -> BinaryArray {
        BinaryArray::new(OffsetBuffer::new(self.offsets.into()), Buffer::from_vec(self.bytes), None)
    }

    pub fn intern_all(&mut self, strings: &BinaryArray) -> Vec<i64> {
        let flat = FlatStrings::of(strings);
        let mut codes = Vec::with_capacity(strings.len());
        let mut tags = [0; CACHED_ROWS];
        let mut guesses = [0; CACHED_ROWS];
        let mut misses = [0; CACHED_ROWS];
        for first in (0..strings.len()).step_by(CACHED_ROWS) {
            let rows = CACHED_ROWS.min(strings.len() - first);
            let tags = &mut tags[..rows];
            let guesses = &mut guesses[..rows];
            for (tag, row) in tags.iter_mut().zip(first..) {
                *tag = tag_of(flat.bytes(), flat.span(row));
            }
            self.guess(tags, guesses);
            if 4 * tags.iter().filter(|&&tag| tag >= LONG).count() > rows {
                self.confirm(flat, first, guesses);
            } else {
                guesses.iter().for_each(|&guess| prefetch(&self.tags, guess as usize));
                for (guess, &tag) in guesses.iter_mut().zip(&*tags) {
                    let difference = self.tags[*guess as usize] ^ tag | u128::from(tag >= LONG);
                    *guess = select_unpredictable(difference == 0, *guess, 0);
                }
            }
            // Always writing, and advancing only on a miss, leaves no branch to mispredict.
            let mut count = 0;
            for (row, &guess) in guesses.iter().enumerate() {
                misses[count] = row;
                count += usize::from(guess == 0);
            }
            for &row in misses[..count].iter().filter(|&row| strings.is_valid(first + row)) {
                guesses[row] = self.find(tags[row], strings.value(first + row));
            }
            codes.extend(guesses.iter().map(|&code| i64::from(code)));
        }
        fill_nulls(&mut codes, strings.nulls(), 0);
        codes
    }

    #[inline(always)]
    pub fn intern(&mut self, strings: &BinaryArray, row: usize) -> u32 {
        let ends = &strings.value_offsets()[row..row + 2];
        self.find(tag_of(strings.value_data(), ends[0] as usize..ends[1] as usize), strings.value(row))
    }

    /// Sets each guess to the code in its tag's first slot, which is usually the right one. A look-up is a chain of up to
    /// three cache misses. Taking each link for many strings at once, and without a branch, overlaps them.
    fn guess(&self, tags: &[u128], guesses: &mut [u32]) {
        let mask = self.slots.len() - 1;
        for (guess, &tag) in guesses.iter_mut().zip(tags) {
            *guess = (spread(tag) & mask) as u32;
            prefetch(&self.slots, *guess as usize);
        }
        guesses.iter_mut().for_each(|guess| *guess = self.slots[*guess as usize]);
    }

    /// Compares the strings from the row `first` onward with those of their guesses, and sets the wrong ones to 0.
    fn confirm(&self, strings: FlatStrings, first: usize, guesses: &mut [u32]) {
        let mut spans = [const { 0..0 }; CACHED_ROWS];
        for (span, &guess) in spans.iter_mut().zip(&*guesses) {
            *span = self.offsets[guess as usize] as usize..self.offsets[guess as usize + 1] as usize;
            prefetch(&self.bytes, span.start);
            prefetch(&self.bytes, span.start + 31);
        }
        for ((guess, span), row) in guesses.iter_mut().zip(spans).zip(first..) {
            let is_right = are_equal(strings.bytes(), strings.span(row), &self.bytes, span);
            *guess = select_unpredictable(is_right, *guess, 0);
        }
    }

    #[inline(always)]
    fn find(&mut self, tag: u128, value: &[u8]) -> u32 {
        let mask = self.slots.len() - 1;
        let mut slot = spread(tag) & mask;
        loop {
            match self.slots[slot] {
                0 => return self.insert(slot, tag, value),
                code if self.tags[code as usize] == tag && (tag < LONG || self.value(code) == value) => return code,
                _ => slot = (slot + 1) & mask,
            }
        }
    }

    #[inline(never)]
    fn insert(&mut self, slot: usize, tag: u128, value: &[u8]) -> u32 {
        let code = self.tags.len() as u32;
        self.slots[slot] = code;
        self.tags.push(tag);
        self.bytes.extend_from_slice(value);
        self.offsets.push(self.bytes.len() as i32);
        if self.tags.len() * 4 > self.slots.len() {
            self.slots = vec![0; self.slots.len() * 2];
            let mask = self.slots.len() - 1;
            for (code, &tag) in self.tags.iter().enumerate().skip(1) {
                let mut slot = spread(tag) & mask;
                while self.slots[slot] != 0 {
                    slot = (slot + 1) & mask;
                }
                self.slots[slot] = code as u32;
            }
        }
        code
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sixteen_bytes_that_spell_another_strings_tag_get_a_code_of_their_own() {
        let strings = (0..20).flat_map(|length| [vec![7; length], vec![0; length + 1]]);
        let pairs = strings.map(|string| [tag_of(&string, 0..string.len()).to_le_bytes().to_vec(), string]);
        for pair in pairs.filter(|[tag, string]| tag != string) {
            assert_eq!(Interner::default().intern_all(&BinaryArray::from_iter_values(&pair)), [1, 2], "{pair:?}");
        }
    }
}
