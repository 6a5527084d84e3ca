//! Numbers distinct strings 1, 2, 3 ... in the order in which they appear. The number 0 stands for NULL.
//!
//! Each string has a 128-bit *tag*. Up to fifteen bytes, the tag is the string itself with its length, so the codes
//! and flags that most text keys are cost one load and one comparison. So do most of sixteen bytes, such as uuids: those
//! whose last byte is neither a length nor the mark of a hash. Any other string's tag is its hash.

use arrow::array::{Array, BinaryArray};
use arrow::buffer::{Buffer, OffsetBuffer};

use super::key::hash_bytes;
use super::{CACHED_ROWS, mix, prefetch};

/// With no more strings than this, everything is in the cache anyway.
const CACHED_CODES: usize = 2048;
const KEPT_CODES: usize = 8192;
const LONG: u128 = 0xff << 120;
/// For each length, the bits of a tag that hold the string.
const MASKS: [u128; 16] = {
    let mut masks = [0; 16];
    let mut length = 0;
    while length < 16 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

#[inline(always)]
fn spread(tag: u128) -> usize {
    mix(tag as u64 ^ mix((tag >> 64) as u64)) as usize
}

#[inline(always)]
fn tag_of(strings: &BinaryArray, row: usize) -> u128 {
    let offsets = strings.value_offsets();
    let start = offsets[row] as usize;
    let end = offsets[row + 1] as usize;
    let onward = &strings.value_data()[start..];
    let value = &onward[..end - start];
    match (value.len(), onward.first_chunk::<16>()) {
        (16, Some(&word @ [.., 16..=0xfe])) => u128::from_le_bytes(word),
        (16.., _) => u128::from(hash_bytes(value)) | LONG,
        (length, Some(&word)) => u128::from_le_bytes(word) & MASKS[length] | (length as u128) << 120,
        (length, None) => value.iter().rfold(0, |word, &byte| word << 8 | u128::from(byte)) | (length as u128) << 120,
    }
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
        let mut codes = Vec::with_capacity(strings.len());
        let mut tags = Vec::with_capacity(CACHED_ROWS);
        for first in (0..strings.len()).step_by(CACHED_ROWS) {
            tags.clear();
            tags.extend((first..strings.len().min(first + CACHED_ROWS)).map(|row| tag_of(strings, row)));
            if self.codes() > CACHED_CODES {
                self.warm(&tags);
            }
            for (row, &tag) in (first..).zip(&tags) {
                codes.push(if strings.is_null(row) { 0 } else { self.find(tag, strings.value(row)).into() });
            }
        }
        codes
    }

    #[inline(always)]
    pub fn intern(&mut self, strings: &BinaryArray, row: usize) -> u32 {
        self.find(tag_of(strings, row), strings.value(row))
    }

    /// A look-up is a chain of up to three cache misses. Taking each link for many strings at once overlaps them.
    fn warm(&self, tags: &[u128]) {
        let mask = self.slots.len() - 1;
        let slots: Vec<usize> = tags.iter().map(|&tag| spread(tag) & mask).collect();
        slots.iter().for_each(|&slot| prefetch(&self.slots, slot));
        let codes = || slots.iter().map(|&slot| self.slots[slot] as usize);
        codes().for_each(|code| prefetch(&self.tags, code));
        if 4 * tags.iter().filter(|&&tag| tag >= LONG).count() > tags.len() {
            codes().for_each(|code| prefetch(&self.offsets, code));
            for start in codes().map(|code| self.offsets[code] as usize) {
                prefetch(&self.bytes, start);
                prefetch(&self.bytes, start + 32);
            }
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
