//! Numbers distinct *tags* 0, 1, 2 ... in the order in which they appear. A tag is a short key, or the hash of a longer one.
//!
//! A slot is one word, with a tag above its number. So a search reads one cache line, which can be asked for in advance,
//! and nothing else. Whoever has hashed its keys checks the rows that were not the first with their tag, and
//! [searches again](TagTable::find_or_add) for the few that differ.
//!
//! Invariant: at most half of the slots are used, and none is vacant between a tag's home and its slot.

use std::hint::select_unpredictable;

use super::prefetch;

/// Every tag is below two to this power.
pub const TAG_BITS: u32 = 38;
const NUMBER_BITS: u32 = u64::BITS - TAG_BITS;
/// No number has all of its bits set.
const NUMBERS: u64 = (1 << NUMBER_BITS) - 1;
const VACANT: u64 = u64::MAX;
/// Enough rows to hide a wait for main memory.
const LOOKAHEAD: usize = 32;
/// So many slots stay in the second cache.
const CACHED_SLOTS: usize = 64 << 10;

/// The tag for a key with this hash.
#[inline(always)]
pub fn tag_of_hash(hash: u64) -> u64 {
    hash >> NUMBER_BITS
}

#[derive(Clone, Default)]
pub struct TagTable {
    slots: Vec<u64>,
    count: usize,
    /// How many tags to make slots for at once, so as not to make them again and again.
    expected: usize,
    /// Whether few of the last rows had new tags.
    finds_most: bool,
}

impl TagTable {
    pub fn expecting(tags: usize) -> Self {
        Self { expected: tags, ..Self::default() }
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.slots.as_slice())
    }

    /// Whether it can take so many more tags without growing.
    pub fn has_room_for(&self, more: usize) -> bool {
        2 * (self.count + more) <= self.slots.len()
    }

    /// Appends the number of each row's tag. Returns the rows whose tags were new, which is in the order of their numbers.
    pub fn number(&mut self, tags: &[u64], numbers: &mut Vec<u32>) -> Vec<u32> {
        self.make_room(tags.len());
        let homes = homes_of(tags, self.slots.len());
        let start = numbers.len();
        numbers.resize(start + tags.len(), 0);
        let numbers = &mut numbers[start..];
        let firsts = if self.finds_most && self.slots.len() <= CACHED_SLOTS {
            let misses = self.look_at_homes(tags, &homes, numbers);
            let rows = misses.iter().map(|&row| (row, tags[row as usize], homes[row as usize], None));
            self.search(rows, |row, number| numbers[row as usize] = number)
        } else {
            let rows = tags.iter().zip(&homes).zip(&homes[LOOKAHEAD..]).enumerate();
            let rows = rows.map(|(row, ((&tag, &home), &ahead))| (row as u32, tag, home, Some(ahead)));
            self.search(rows, |row, number| numbers[row as usize] = number)
        };
        self.finds_most = 8 * firsts.len() < tags.len();
        firsts
    }

    /// The first number with this tag that `is_sought`, or else the next number, which is added.
    pub fn find_or_add(&mut self, tag: u64, is_sought: impl Fn(u32) -> bool) -> u32 {
        self.make_room(1);
        let slot = find_slot(&self.slots, tag, |entry| entry >> NUMBER_BITS == tag && is_sought(number_in(entry)));
        if self.slots[slot] == VACANT {
            self.slots[slot] = tag << NUMBER_BITS | self.count as u64;
            self.count += 1;
        }
        number_in(self.slots[slot])
    }

    /// Gives each of these tags the next number, even if another has the same.
    pub fn add_all(&mut self, tags: &[u64]) {
        self.make_room(tags.len());
        for (&tag, &ahead) in tags.iter().zip(&homes_of(tags, self.slots.len())[LOOKAHEAD..]) {
            prefetch(&self.slots, ahead as usize);
            let slot = find_slot(&self.slots, tag, |_| false);
            self.slots[slot] = tag << NUMBER_BITS | self.count as u64;
            self.count += 1;
        }
    }

    /// Numbers the rows whose tags are in their home slots, without a branch. Returns the others.
    #[inline(never)]
    fn look_at_homes(&self, tags: &[u64], homes: &[u32], numbers: &mut [u32]) -> Vec<u32> {
        let mut misses = Vec::<u32>::with_capacity(tags.len());
        let mut missed = 0;
        let (slots, count) = (&self.slots[..], self.count as u64);
        for (row, ((number, &tag), &home)) in numbers.iter_mut().zip(tags).zip(homes).enumerate() {
            // SAFETY: a home is below the number of slots, and no more rows have missed than have been seen.
            let found = unsafe {
                misses.as_mut_ptr().add(missed).write(row as u32);
                slots.get_unchecked(home as usize) ^ tag << NUMBER_BITS
            };
            *number = found as u32;
            missed += usize::from(found >= count);
        }
        // SAFETY: so many have been written.
        unsafe { misses.set_len(missed) };
        misses
    }

    /// Finds or adds each row's tag, and returns the rows that added one. A row has its position, its tag, its home and
    /// perhaps a slot to prefetch.
    #[inline(never)]
    fn search(
        &mut self,
        rows: impl ExactSizeIterator<Item = (u32, u64, u32, Option<u32>)>,
        mut found: impl FnMut(u32, u32),
    ) -> Vec<u32> {
        let mut firsts = vec![0; rows.len()];
        let slots = &mut self.slots[..];
        let before = self.count as u64;
        let mut next = before;
        for (row, tag, home, ahead) in rows {
            ahead.into_iter().for_each(|ahead| prefetch(slots, ahead as usize));
            // A vacant slot reads as the row's own entry, so only a collision takes a branch.
            let own = tag << NUMBER_BITS | next;
            let mut slot = home as usize;
            let entry = loop {
                let entry = select_unpredictable(slots[slot] == VACANT, own, slots[slot]);
                if entry ^ own <= NUMBERS {
                    break entry;
                }
                slot = after(slot, slots.len());
            };
            slots[slot] = entry;
            firsts[(next - before) as usize] = row;
            next += u64::from(entry == own);
            found(row, number_in(entry));
        }
        self.count = next as usize;
        firsts.truncate((next - before) as usize);
        firsts
    }

    fn make_room(&mut self, more: usize) {
        assert!(((self.count + more) as u64) < NUMBERS, "a table is emptied long before it has so many tags");
        if self.has_room_for(more) {
            return;
        }
        let slots = (3 * self.expected).max(4 * self.count) + 2 * more;
        let mut old = std::mem::replace(&mut self.slots, vec![VACANT; slots]);
        let mut used = 0;
        for slot in 0..old.len() {
            old[used] = old[slot];
            used += usize::from(old[slot] != VACANT);
        }
        // Homes keep their order as a table grows, so these writes miss no cache.
        for &entry in &old[..used] {
            let slot = find_slot(&self.slots, entry >> NUMBER_BITS, |_| false);
            self.slots[slot] = entry;
        }
    }
}

/// The rows that were not the first with their tag, given their numbers and how many tags there were `before` them.
pub fn repeating_rows(numbers: &[u32], before: usize) -> Vec<u32> {
    let mut rows = vec![0; numbers.len()];
    let mut next = before;
    for (row, &number) in numbers.iter().enumerate() {
        rows[row + before - next] = row as u32;
        next += usize::from(number as usize == next);
    }
    rows.truncate(numbers.len() + before - next);
    rows
}

#[inline(always)]
fn number_in(entry: u64) -> u32 {
    (entry & NUMBERS) as u32
}

#[inline(always)]
fn after(slot: usize, slots: usize) -> usize {
    if slot + 1 == slots { 0 } else { slot + 1 }
}

/// Short keys are far from random. These are all products of 32 bits, which vector registers can make.
#[inline(always)]
fn home_of(tag: u64, slots: usize) -> u32 {
    let product = |a: u64, b: u32| u64::from(a as u32) * u64::from(b);
    let mixed = product(tag, 0x9e37_79b1) ^ product(tag >> 32, 0x85eb_ca6b);
    (product(product(mixed ^ mixed >> 29, 0xc2b2_ae35), slots as u32) >> 32) as u32
}

/// Each tag's home, and a few more slots to look ahead to.
fn homes_of(tags: &[u64], slots: usize) -> Vec<u32> {
    debug_assert!(tags.iter().all(|tag| tag >> TAG_BITS == 0), "a tag must leave room for its number");
    let mut homes = Vec::with_capacity(tags.len() + LOOKAHEAD);
    homes.extend(tags.iter().map(move |&tag| home_of(tag, slots)));
    homes.extend([0; LOOKAHEAD]);
    homes
}

/// The first slot, from a tag's home onward, that is vacant or has the entry that is sought.
#[inline(always)]
fn find_slot(slots: &[u64], tag: u64, is_sought: impl Fn(u64) -> bool) -> usize {
    let mut slot = home_of(tag, slots.len()) as usize;
    while slots[slot] != VACANT && !is_sought(slots[slot]) {
        slot = after(slot, slots.len());
    }
    slot
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::rowset::mix;

    #[test]
    fn tags_are_numbered_as_they_appear_whether_few_or_most_are_new() {
        for (distinct, stride) in [(1, 1), (50, 1 << 32), (3000, 1), (100_000, 1 << 20)] {
            let mut table = TagTable::default();
            let mut expected = HashMap::new();
            for batch in 0..40 {
                // The greatest tag has all the bits that a vacant slot has.
                let tag = |row: u64| (1 << TAG_BITS) - 1 - mix(batch << 32 | row) % distinct * stride;
                let tags: Vec<u64> = (0..batch * 100).map(tag).collect();
                let mut numbers = Vec::new();
                let mut firsts = table.number(&tags, &mut numbers).into_iter();
                for (row, (tag, number)) in (0..).zip(tags.into_iter().zip(numbers)) {
                    let next = expected.len() as u32;
                    assert_eq!(number, *expected.entry(tag).or_insert(next));
                    assert!(number < next || firsts.next() == Some(row));
                }
                assert_eq!(firsts.next(), None);
            }
        }
    }

    #[test]
    fn keys_with_one_tag_keep_their_own_numbers_as_the_table_grows() {
        let mut table = TagTable::default();
        table.add_all(&[7, 7]);
        assert_eq!(table.find_or_add(7, |_| false), 2);
        table.number(&Vec::from_iter(8..5000), &mut Vec::new());
        assert_eq!([0, 1, 2].map(|sought| table.find_or_add(7, |number| number == sought)), [0, 1, 2]);
    }
}
