//! Numbers distinct strings 1, 2, 3 ... in the order in which they appear. The number 0 stands for NULL.
//!
//! Strings are found by their [tags](super::tags), so the codes, flags and uuids that most text keys are cost one search
//! and one comparison.

use arrow::array::{Array, BinaryArray};
use arrow::buffer::{Buffer, OffsetBuffer};
use model::batch::BATCH_ROWS;
use model::copying::positions_of;
use model::strings::FlatStrings;

use super::short_text::are_equal;
use super::tag_table::{TagTable, repeating_rows, tag_of_hash};
use super::tags::{LONG, tag_of};
use super::{CACHED_ROWS, mix, prefetch};

const KEPT_CODES: usize = 8192;

/// What stands for a string's tag in the table.
#[inline(always)]
fn hash_of(tag: u128) -> u64 {
    // With so few bits, the unit tests' strings often collide.
    tag_of_hash(mix(tag as u64 ^ ((tag >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32)))
        >> if cfg!(test) { 22 } else { 0 }
}

#[derive(Clone)]
pub struct Interner {
    /// Its numbers are one less than the codes.
    table: TagTable,
    tags: Vec<u128>,
    offsets: Vec<i32>,
    bytes: Vec<u8>,
}

impl Default for Interner {
    fn default() -> Self {
        Self { table: TagTable::default(), tags: vec![0], offsets: vec![0, 0], bytes: Vec::new() }
    }
}

impl Interner {
    /// One more than the greatest code.
    pub fn codes(&self) -> usize {
        self.tags.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.table.held_bytes() + 16 * self.tags.capacity() + 4 * self.offsets.capacity() + self.bytes.capacity()
    }

    #[inline]
    pub fn value(&self, code: u32) -> &[u8] {
        &self.bytes[self.offsets[code as usize] as usize..self.offsets[code as usize + 1] as usize]
    }

    /// Leaves an empty interner that expects as many strings again, and returns this one.
    pub fn restart(&mut self) -> Self {
        let table = TagTable::expecting(self.codes().min(KEPT_CODES));
        std::mem::replace(self, Self { table, ..Self::default() })
    }

    /// The strings, each at its code.
    pub fn into_values(self) -> BinaryArray {
        BinaryArray::new(OffsetBuffer::new(self.offsets.into()), Buffer::from_vec(self.bytes), None)
    }

    pub fn intern_all(&mut self, strings: &BinaryArray) -> Vec<i64> {
        let mut codes = vec![0; strings.len()];
        let rows = strings.nulls().map_or_else(|| (0..strings.len() as u32).collect(), |it| positions_of(it.inner()));
        self.intern_rows(strings, &rows, |position, code| codes[rows[position] as usize] = code.into());
        codes
    }

    /// Gives `found` each position among `rows`, with the code of that row's string.
    #[inline]
    pub fn intern_rows(&mut self, strings: &BinaryArray, rows: &[u32], mut found: impl FnMut(usize, u32)) {
        let mut done = 0;
        while done < rows.len() {
            // The table makes room for all of a step's strings, so one that is small takes short steps and stays so.
            let step = self.codes().clamp(CACHED_ROWS, BATCH_ROWS).min(rows.len() - done);
            let numbers = self.number(FlatStrings::of(strings), &rows[done..done + step]);
            numbers.into_iter().zip(done..).for_each(|(number, position)| found(position, number + 1));
            done += step;
        }
    }

    #[inline(never)]
    fn number(&mut self, strings: FlatStrings, rows: &[u32]) -> Vec<u32> {
        let data = strings.bytes();
        let mut tags = vec![0; rows.len()];
        let mut hashes = vec![0; rows.len()];
        let mut has_long = false;
        for ((tag, hash), &row) in tags.iter_mut().zip(&mut hashes).zip(rows) {
            *tag = tag_of(data, strings.span(row as usize));
            *hash = hash_of(*tag);
            has_long |= *tag >= LONG;
        }
        let before = self.codes() - 1;
        let mut numbers = Vec::with_capacity(rows.len());
        let string_at = |position: u32| &data[strings.span(rows[position as usize] as usize)];
        for first in self.table.number(&hashes, &mut numbers) {
            self.push(tags[first as usize], string_at(first));
        }
        let unequal = if has_long {
            self.unequal_by_bytes(strings, rows, &numbers, before)
        } else {
            let known = &self.tags[1..];
            let differs = |position: usize| known[numbers[position] as usize] != tags[position];
            let has_collision = (0..rows.len()).fold(false, |any, position| any | differs(position));
            (0..if has_collision { rows.len() as u32 } else { 0 }).filter(|&at| differs(at as usize)).collect()
        };
        for position in unequal {
            let Self { table, offsets, bytes, .. } = self;
            let string = string_at(position);
            let value = |code: usize| &bytes[offsets[code] as usize..offsets[code + 1] as usize];
            let number = table.find_or_add(hashes[position as usize], |number| value(number as usize + 1) == string);
            if number as usize + 1 == self.codes() {
                self.push(tags[position as usize], string);
            }
            numbers[position as usize] = number;
        }
        numbers
    }

    /// The positions among `rows` whose strings are not those of their numbers. There were so many strings `before` them.
    fn unequal_by_bytes(&self, strings: FlatStrings, rows: &[u32], numbers: &[u32], before: usize) -> Vec<u32> {
        let mut unequal = Vec::new();
        let mut spans = [const { 0..0 }; CACHED_ROWS];
        for positions in repeating_rows(numbers, before).chunks(CACHED_ROWS) {
            // Fetched in a pass of their own, so that the cache misses overlap.
            for (span, &position) in spans.iter_mut().zip(positions) {
                let ends = &self.offsets[numbers[position as usize] as usize + 1..][..2];
                *span = ends[0] as usize..ends[1] as usize;
                prefetch(&self.bytes, span.start);
                prefetch(&self.bytes, span.start + 31);
            }
            for (span, &position) in spans.iter().zip(positions) {
                let own = strings.span(rows[position as usize] as usize);
                if !are_equal(strings.bytes(), own, &self.bytes, span.clone()) {
                    unequal.push(position);
                }
            }
        }
        unequal
    }

    #[inline(always)]
    fn push(&mut self, tag: u128, value: &[u8]) {
        self.tags.push(tag);
        self.bytes.extend_from_slice(value);
        self.offsets.push(self.bytes.len() as i32);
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
