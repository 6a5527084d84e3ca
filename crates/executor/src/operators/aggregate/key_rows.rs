//! Numbers groups by a hash of all their keys, and keeps each group's keys in the arrays that they came in.
//!
//! This suits many groups whose keys include strings that seldom repeat. [Coding](super::groups) those would cost a hash
//! table for each such key, a copy of each string, and another copy to spell it out again. Here a batch's new rows are
//! set aside as a *chunk*, without any copy if all its rows are new, and the chunks are the output.
//!
//! Each key is reduced to [`Tags`] once. Rows are matched to groups by 32 bits of their hash alone, and then checked by
//! their tags, a column at a time. The few that fail the check are looked up again one by one.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::array::UInt32Array;
use arrow::buffer::Buffer;
use model::{Batch, Layout, Result};

use crate::rowset::spool::compact;
use crate::rowset::tags::{LONG, Strings, Tags, is_long};
use crate::rowset::{CACHED_ROWS, prefetch, short_text};

const LOOKAHEAD: usize = 16;

#[derive(Clone, Copy)]
struct Slot {
    /// Its top bits also say where the search for it starts.
    hash: u32,
    group: u32,
}

const VACANT: Slot = Slot { hash: 0, group: u32::MAX };

#[derive(Default)]
pub struct KeyRows {
    /// Open addressing, at most half full. Their count is a power of two.
    slots: Vec<Slot>,
    /// Groups are numbered in the order of the chunks' rows.
    chunks: Vec<Batch>,
    columns: Vec<GroupTags>,
    chunk_bytes: usize,
    /// How many groups to make slots for at once.
    expected: usize,
}

impl KeyRows {
    pub fn expecting(groups: usize) -> Self {
        Self { expected: groups, ..Self::default() }
    }

    pub fn count(&self) -> usize {
        self.columns.first().map_or(0, |column| column.tags.len())
    }

    pub fn held_bytes(&self) -> usize {
        let tags: usize = self.columns.iter().map(|column| column.tags.capacity()).sum();
        size_of_val(&self.slots[..]) + tags * size_of::<u128>() + self.chunk_bytes
    }

    /// Sets `ids` to the group of each of the rows.
    pub fn assign(&mut self, keys: &Batch, ids: &mut Vec<u32>) -> Result<()> {
        let given: Vec<_> = keys.columns().iter().flat_map(Tags::of).collect();
        let hashes: Vec<u32> = Tags::hash(&given).into_iter().map(|hash| (hash >> 32) as u32).collect();
        self.assign_hashed(keys, &given, &hashes, ids)
    }

    /// Returns the keys of the groups in their order, and forgets them.
    pub fn finish(&mut self) -> Vec<Batch> {
        std::mem::take(self).chunks
    }

    fn assign_hashed(&mut self, keys: &Batch, given: &[Tags], hashes: &[u32], ids: &mut Vec<u32>) -> Result<()> {
        self.make_room(self.expected.max(self.count() + keys.rows()));
        let (new_rows, known_rows) = self.match_hashes(hashes, ids);
        self.add_chunk(keys, given, new_rows)?;
        let mut collisions = Vec::new();
        for (given, column) in given.iter().zip(&self.columns) {
            column.find_unequal(given, &known_rows, ids, &mut collisions);
        }
        collisions.sort_unstable();
        collisions.dedup();
        for row in collisions {
            ids[row as usize] = self.find_exactly(keys, given, row, hashes[row as usize])?;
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

    fn find_exactly(&mut self, keys: &Batch, given: &[Tags], row: u32, hash: u32) -> Result<u32> {
        let has_keys =
            |slot: Slot| given.iter().zip(&self.columns).all(|(given, column)| column.equals(slot.group, given, row));
        let slot = search(&self.slots, hash, |slot| slot.hash == hash && has_keys(slot));
        if self.slots[slot].group == VACANT.group {
            self.slots[slot] = Slot { hash, group: self.count() as u32 };
            self.add_chunk(keys, given, vec![row])?;
        }
        Ok(self.slots[slot].group)
    }

    fn add_chunk(&mut self, keys: &Batch, given: &[Tags], rows: Vec<u32>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let rows = UInt32Array::from(rows);
        let kept = compact(&if rows.len() == keys.rows() { keys.clone() } else { keys.take(&rows)? })?;
        let new_column = || GroupTags { tags: Vec::with_capacity(self.expected), bytes: Vec::new() };
        self.columns.resize_with(given.len(), new_column);
        let mut string_keys = kept.columns().iter().filter(|key| Strings::suits(key));
        for (column, given) in self.columns.iter_mut().zip(given) {
            let first = column.tags.len();
            column.tags.extend(rows.values().iter().map(|&row| given.tags[row as usize]));
            if let Some(key) = given.strings.as_ref().and_then(|_| string_keys.next())
                && column.tags[first..].iter().any(|&tag| is_long(tag))
                && let Some(strings) = Strings::of(key)
            {
                let is_copy = Layout::of(key) == Layout::Numeric;
                self.chunk_bytes += if is_copy { strings.values().values().capacity() } else { 0 };
                column.locate_long_strings(first, &strings);
            }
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

/// One of the [`Tags`] of each group.
struct GroupTags {
    /// In place of its hash, a long string has its chunk, its start and its length. So it differs from every row's tag.
    tags: Vec<u128>,
    /// The strings of each chunk that has long ones.
    bytes: Vec<Buffer>,
}

impl GroupTags {
    /// The groups from `first` on are the rows of `strings`.
    fn locate_long_strings(&mut self, first: usize, strings: &Strings) {
        let chunk = self.bytes.len() as u128;
        for (row, tag) in self.tags[first..].iter_mut().enumerate().filter(|(_, tag)| is_long(**tag)) {
            let span = strings.span(row);
            *tag = LONG | (span.len() as u128) << 64 | chunk << 32 | span.start as u128;
        }
        self.bytes.push(strings.values().values().clone());
    }

    /// A group's string, if it is a long one.
    #[inline(always)]
    fn long_string(&self, group: u32) -> Option<(&[u8], Range<usize>)> {
        let tag = self.tags[group as usize];
        let part = |shift: u32| (tag >> shift) as u32 as usize;
        is_long(tag).then(|| (&self.bytes[part(32)][..], part(0)..part(0) + part(64)))
    }

    #[inline(always)]
    fn equals(&self, group: u32, given: &Tags, row: u32) -> bool {
        let tag = given.tags[row as usize];
        match self.long_string(group).zip(given.strings.as_ref()) {
            Some(((bytes, span), strings)) if is_long(tag) => {
                short_text::are_equal(strings.values().value_data(), strings.span(row as usize), bytes, span)
            }
            _ => tag == self.tags[group as usize],
        }
    }

    /// Appends those of `rows` whose values differ from their groups'. `ids` has the group of every row.
    fn find_unequal(&self, given: &Tags, rows: &[u32], ids: &[u32], unequal: &mut Vec<u32>) {
        let mut doubtful = [0; CACHED_ROWS];
        for rows in rows.chunks(CACHED_ROWS) {
            // Always writing, and advancing only on a difference, leaves no branch to mispredict.
            let mut count = 0;
            for &row in rows {
                doubtful[count % CACHED_ROWS] = row;
                count += usize::from(given.tags[row as usize] != self.tags[ids[row as usize] as usize]);
            }
            // Fetched in a pass of their own, so that the cache misses overlap.
            for (bytes, span) in doubtful[..count].iter().filter_map(|&row| self.long_string(ids[row as usize])) {
                prefetch(bytes, span.start);
                prefetch(bytes, span.end - 1);
            }
            unequal.extend(doubtful[..count].iter().filter(|&&row| !self.equals(ids[row as usize], given, row)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, StringArray};

    use super::*;

    #[test]
    fn rows_with_one_hash_are_still_told_apart_by_each_of_their_keys() {
        let [a, b] = ["a", "a text of over fifteen bytes: b"].map(Some);
        let c = Some("a text of over fifteen bytes: c");
        let texts = StringArray::from(vec![a, b, None, a, Some(""), c, None, b, a, c]);
        let numbers = Int32Array::from(vec![
            Some(0),
            Some(1),
            Some(1),
            None,
            Some(1),
            Some(1),
            Some(1),
            Some(1),
            Some(0),
            Some(1),
        ]);
        let keys = Batch::new(vec![Arc::new(texts), Arc::new(numbers)], 10);
        let given: Vec<_> = keys.columns().iter().flat_map(Tags::of).collect();
        let mut groups = KeyRows::default();
        let mut ids = Vec::new();
        for _ in 0..2 {
            groups.assign_hashed(&keys, &given, &[u32::MAX; 10], &mut ids).unwrap();
            assert_eq!(ids, [0, 1, 2, 3, 4, 5, 2, 1, 0, 5]);
        }
        let kept = Batch::concat(&groups.finish()).unwrap();
        assert_eq!(kept.columns(), keys.slice(0, 6).columns());
    }
}
