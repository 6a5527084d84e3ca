//! Numbers groups by a hash of all their keys, and keeps each group's keys in the arrays that they came in.
//!
//! This suits many groups whose keys include strings that seldom repeat. [Coding](super::groups) those would cost a hash
//! table for each such key, a copy of each string, and another copy to spell it out again. Here a batch's new rows are
//! set aside as a *chunk*, without any copy if all its rows are new, and the chunks are the output.
//!
//! Rows are matched to groups by 32 bits of hash alone, and then checked a column at a time. The few that fail the check
//! are looked up again one by one.

use std::hint::select_unpredictable;

use arrow::array::{Array, ArrayRef, BinaryArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use model::dictionary::TextDictionary;
use model::strings::FlatStrings;
use model::{Batch, Layout, Result};

use crate::rowset::key::{as_bytes, hash_keys, key_words, nulls_of, numeric_keys};
use crate::rowset::spool::compact;
use crate::rowset::{CACHED_ROWS, prefetch, short_text};

const LOOKAHEAD: usize = 16;
/// It differs from the seeds by which rows were put into buckets.
const SEED: u64 = 0x51ed_270b_2f3a_c9d5;

#[derive(Clone, Copy)]
struct Slot {
    /// Its top bits also say where the search for it starts.
    hash: u32,
    group: u32,
}

const VACANT: Slot = Slot { hash: 0, group: u32::MAX };

#[derive(Clone, Copy)]
struct KeyPosition {
    chunk: u32,
    row: u32,
}

#[derive(Default)]
pub struct KeyRows {
    /// Open addressing, at most half full. Their count is a power of two.
    slots: Vec<Slot>,
    /// Where each group's keys are. Groups are numbered in the order of the chunks' rows.
    places: Vec<KeyPosition>,
    chunks: Vec<Batch>,
    /// For each key, its column in each chunk.
    columns: Vec<Vec<Comparable>>,
    chunk_bytes: usize,
    /// How many groups to make slots for at once.
    expected: usize,
}

impl KeyRows {
    pub fn expecting(groups: usize) -> Self {
        Self { expected: groups, ..Self::default() }
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + 2 * size_of_val(&self.places[..]) + self.chunk_bytes
    }

    /// Sets `ids` to the group of each of the rows.
    pub fn assign(&mut self, keys: &Batch, ids: &mut Vec<u32>) -> Result<()> {
        let hashes = hash_keys(keys.columns(), SEED, keys.rows());
        let hashes: Vec<u32> = hashes.into_iter().map(|hash| (hash >> 32) as u32).collect();
        self.assign_hashed(keys, &hashes, ids)
    }

    /// Returns the keys of the groups in their order, and forgets them.
    pub fn finish(&mut self) -> Vec<Batch> {
        std::mem::take(self).chunks
    }

    fn assign_hashed(&mut self, keys: &Batch, hashes: &[u32], ids: &mut Vec<u32>) -> Result<()> {
        self.make_room(self.expected.max(self.count() + keys.rows()));
        let (new_rows, known_rows) = self.match_hashes(hashes, ids);
        self.add_chunk(keys, new_rows)?;
        if known_rows.is_empty() {
            return Ok(());
        }
        let given: Vec<_> = keys.columns().iter().map(Comparable::new).collect();
        let places: Vec<_> = known_rows.iter().map(|&row| self.places[ids[row as usize] as usize]).collect();
        let mut collisions = Vec::new();
        for (given, chunks) in given.iter().zip(&self.columns) {
            given.find_unequal(&known_rows, chunks, &places, &mut collisions);
        }
        collisions.sort_unstable();
        collisions.dedup();
        for row in collisions {
            ids[row as usize] = self.find_exactly(keys, &given, row, hashes[row as usize])?;
        }
        Ok(())
    }

    /// Gives each row the first group that has its hash, or a new one. Returns the rows that began a group, and the rest.
    fn match_hashes(&mut self, hashes: &[u32], ids: &mut Vec<u32>) -> (Vec<u32>, Vec<u32>) {
        let mut new_rows = vec![0; hashes.len()];
        let mut known_rows = vec![0; hashes.len()];
        let mut new = 0;
        let groups = self.count();
        let slots = &mut self.slots[..];
        ids.clear();
        ids.extend((0..).zip(hashes).map(|(row, &hash)| {
            if let Some(&later) = hashes.get(row as usize + LOOKAHEAD) {
                prefetch(slots, home(later, slots.len()));
            }
            // The row is written to both lists, and only one of them advances, so that only a collision takes a branch.
            let mut slot = home(hash, slots.len());
            while select_unpredictable(slots[slot].group == VACANT.group, hash, slots[slot].hash) != hash {
                slot = (slot + 1) & (slots.len() - 1);
            }
            let next_group = (groups + new) as u32;
            let group = slots[slot].group.min(next_group);
            slots[slot] = Slot { hash, group };
            new_rows[new] = row;
            known_rows[row as usize - new] = row;
            new += usize::from(group == next_group);
            group
        }));
        new_rows.truncate(new);
        known_rows.truncate(hashes.len() - new);
        (new_rows, known_rows)
    }

    fn find_exactly(&mut self, keys: &Batch, given: &[Comparable], row: u32, hash: u32) -> Result<u32> {
        let has_keys = |slot: Slot| {
            let place = self.places[slot.group as usize];
            let mut columns = given.iter().zip(&self.columns);
            columns.all(|(given, chunks)| given.equals(row as usize, &chunks[place.chunk as usize], place.row as usize))
        };
        let slot = search(&self.slots, hash, |slot| slot.hash == hash && has_keys(slot));
        if self.slots[slot].group == VACANT.group {
            self.slots[slot] = Slot { hash, group: self.count() as u32 };
            self.add_chunk(keys, vec![row])?;
        }
        Ok(self.slots[slot].group)
    }

    fn add_chunk(&mut self, keys: &Batch, rows: Vec<u32>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let chunk = self.chunks.len() as u32;
        self.places.extend((0..rows.len() as u32).map(|row| KeyPosition { chunk, row }));
        let kept =
            compact(&if rows.len() == keys.rows() { keys.clone() } else { keys.take(&UInt32Array::from(rows))? })?;
        self.columns.resize_with(kept.columns().len(), Vec::new);
        for (chunks, array) in self.columns.iter_mut().zip(kept.columns()) {
            let column = Comparable::new(array);
            self.chunk_bytes += column.own_bytes();
            chunks.push(column);
        }
        self.chunk_bytes += kept.held_bytes();
        self.chunks.push(kept);
        Ok(())
    }

    fn make_room(&mut self, groups: usize) {
        if self.slots.len() >= 2 * groups {
            return;
        }
        let old = std::mem::replace(&mut self.slots, vec![VACANT; (2 * groups).next_power_of_two()]);
        for filled in old.into_iter().filter(|slot| slot.group != VACANT.group) {
            let slot = search(&self.slots, filled.hash, |_| false);
            self.slots[slot] = filled;
        }
    }
}

#[inline(always)]
fn home(hash: u32, slots: usize) -> usize {
    ((u64::from(hash) * slots as u64) >> 32) as usize
}

/// The first slot, from a hash's home onward, that is vacant or is the one sought.
#[inline(always)]
fn search(slots: &[Slot], hash: u32, is_sought: impl Fn(Slot) -> bool) -> usize {
    let mut slot = home(hash, slots.len());
    while slots[slot].group != VACANT.group && !is_sought(slots[slot]) {
        slot = (slot + 1) & (slots.len() - 1);
    }
    slot
}

/// A column made ready to be tested for equality. Strings stay where they are, even in a dictionary.
pub struct Comparable {
    values: Values,
    nulls: Option<NullBuffer>,
}

enum Values {
    KeyWords(Vec<ScalarBuffer<i64>>),
    /// The strings; and, for a dictionary, each row's position among them.
    Strings(BinaryArray, Option<ScalarBuffer<u32>>),
    Numerics(BinaryArray),
}

impl Comparable {
    pub fn new(array: &ArrayRef) -> Self {
        let values = match (TextDictionary::of(array), Layout::of(array)) {
            (Some(text), _) => Values::Strings(as_bytes(text.values()), Some(text.keys().values().clone())),
            (None, Layout::Text | Layout::Bytes) => Values::Strings(as_bytes(array), None),
            (None, Layout::Numeric) => Values::Numerics(numeric_keys(array)),
            (None, _) => Values::KeyWords(key_words(array)),
        };
        Self { values, nulls: nulls_of(array).cloned() }
    }

    #[inline(always)]
    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Whether two values of one layout are not distinct.
    #[inline(always)]
    pub fn equals(&self, row: usize, other: &Self, other_row: usize) -> bool {
        let span = |strings: &BinaryArray, keys: &Option<ScalarBuffer<u32>>, row: usize| {
            let position = keys.as_ref().map_or(row, |keys| keys[row] as usize);
            let ends = &strings.value_offsets()[position..position + 2];
            ends[0] as usize..ends[1] as usize
        };
        // What is beneath a NULL is compared too, since a branch on NULLs cannot be predicted.
        let are_equal = match (&self.values, &other.values) {
            (Values::KeyWords(own), Values::KeyWords(others)) => {
                own.iter().zip(others).fold(true, |equal, (own, others)| equal & (own[row] == others[other_row]))
            }
            (Values::Strings(own, keys), Values::Strings(others, other_keys)) => short_text::are_equal(
                own.value_data(),
                span(own, keys, row),
                others.value_data(),
                span(others, other_keys, other_row),
            ),
            (Values::Numerics(own), Values::Numerics(others)) => own.value(row) == others.value(other_row),
            _ => unreachable!("only values of one layout are compared"),
        };
        let is_null = self.is_null(row);
        (is_null == other.is_null(other_row)) & (is_null | are_equal)
    }

    /// Appends those of `rows` whose values differ from the ones at their `places` in `chunks`. It may add some NULLs that do not.
    fn find_unequal(&self, rows: &[u32], chunks: &[Self], places: &[KeyPosition], unequal: &mut Vec<u32>) {
        let Some((own, others)) = self.as_flat().zip(chunks.iter().map(Self::as_flat).collect::<Option<Vec<_>>>())
        else {
            let differs = |(row, place): &(&u32, &KeyPosition)| {
                !self.equals(**row as usize, &chunks[place.chunk as usize], place.row as usize)
            };
            return unequal.extend(rows.iter().zip(places).filter(differs).map(|(row, _)| row));
        };
        let mut spans = [const { 0..0 }; CACHED_ROWS];
        for (rows, places) in rows.chunks(CACHED_ROWS).zip(places.chunks(CACHED_ROWS)) {
            // Fetched in a pass of their own, so that the cache misses overlap.
            for (span, place) in spans.iter_mut().zip(places) {
                let chunk = &others[place.chunk as usize];
                *span = chunk.span(place.row as usize);
                prefetch(chunk.bytes(), span.start);
                prefetch(chunk.bytes(), span.end);
            }
            for ((&row, place), span) in rows.iter().zip(places).zip(&spans) {
                let other = others[place.chunk as usize].bytes();
                if !short_text::are_equal(own.bytes(), own.span(row as usize), other, span.clone()) {
                    unequal.push(row);
                }
            }
        }
        if self.nulls.is_some() || chunks.iter().any(|chunk| chunk.nulls.is_some()) {
            let differs = |(row, place): &(&u32, &KeyPosition)| {
                self.is_null(**row as usize) != chunks[place.chunk as usize].is_null(place.row as usize)
            };
            unequal.extend(rows.iter().zip(places).filter(differs).map(|(row, _)| row));
        }
    }

    fn as_flat(&self) -> Option<FlatStrings<'_>> {
        if let Values::Strings(strings, None) = &self.values { Some(FlatStrings::of(strings)) } else { None }
    }

    /// The most that it holds besides its array.
    fn own_bytes(&self) -> usize {
        let values = match &self.values {
            Values::KeyWords(key_words) => key_words.iter().map(|key_word| size_of_val(&key_word[..])).sum(),
            Values::Strings(..) => 0,
            Values::Numerics(keys) => keys.get_buffer_memory_size(),
        };
        2 * size_of::<Self>() + values
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, StringArray};

    use super::*;

    #[test]
    fn rows_with_one_hash_are_still_told_apart_by_each_of_their_keys() {
        let texts =
            StringArray::from(vec![Some("a"), Some("b"), None, Some("a"), Some(""), None, Some("b"), Some("a")]);
        let numbers = Int32Array::from(vec![Some(0), Some(1), Some(1), None, Some(1), Some(1), Some(1), Some(0)]);
        let keys = Batch::new(vec![Arc::new(texts), Arc::new(numbers)], 8);
        let mut groups = KeyRows::default();
        let mut ids = Vec::new();
        for _ in 0..2 {
            groups.assign_hashed(&keys, &[u32::MAX; 8], &mut ids).unwrap();
            assert_eq!(ids, [0, 1, 2, 3, 4, 2, 1, 0]);
        }
        let kept = Batch::concat(&groups.finish()).unwrap();
        assert_eq!(kept.columns(), keys.slice(0, 5).columns());
    }
}
