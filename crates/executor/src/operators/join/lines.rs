//! A hash table from codes to groups, in which a look-up reads one cache line and takes no branch.
//!
//! A code belongs in one line of five entries, all of which are compared with it. Linear probing would stop at the
//! first empty one, but where that is cannot be predicted, and a wrong guess costs more than the comparisons.
//!
//! Invariant: a code that is not in its own line is in a later one, and all the lines before that have overflowed.

use std::hint::select_unpredictable;

use super::keys::{NO_CODE, NONE};
use crate::rowset::{CACHED_ROWS, prefetch};

const WAYS: usize = 5;
const LOOKAHEAD: usize = 32;

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Line {
    codes: [u64; WAYS],
    groups: [u32; WAYS],
    used: u16,
    has_overflowed: bool,
}

pub struct Lines(Vec<Line>);

impl Line {
    /// An empty entry has [`NO_CODE`] and [`NONE`].
    #[inline(always)]
    fn group_of(&self, code: u64) -> u32 {
        let entries = self.codes.iter().zip(&self.groups);
        entries.fold(NONE, |found, (&own, &group)| select_unpredictable(own == code, group, found))
    }
}

impl Lines {
    /// With so many lines for this many codes, about one in twenty overflows.
    pub fn needed_for(codes: usize) -> usize {
        codes * 3 / 8 + 1
    }

    pub fn new(lines: usize) -> Self {
        Self(vec![Line { codes: [NO_CODE; WAYS], groups: [NONE; WAYS], used: 0, has_overflowed: false }; lines])
    }

    pub fn bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }

    /// Appends each code's group. One that is new gets the number `count`, which then rises.
    pub fn insert(&mut self, codes: &[u64], count: &mut u32, groups: &mut Vec<u32>) {
        let homes = self.homes(codes);
        for (row, &code) in codes.iter().enumerate() {
            prefetch(&self.0, homes[row + LOOKAHEAD] as usize);
            let mut place = homes[row] as usize;
            groups.push(loop {
                let line = &mut self.0[place];
                let found = line.group_of(code);
                let free = usize::from(line.used);
                if found != NONE || code == NO_CODE {
                    break found;
                }
                if free < WAYS {
                    (line.codes[free], line.groups[free], line.used) = (code, *count, line.used + 1);
                    break std::mem::replace(count, *count + 1);
                }
                line.has_overflowed = true;
                place = (place + 1) % self.0.len();
            });
        }
    }

    /// Appends each code's group, or [`NONE`].
    pub fn find(&self, codes: &[u64], groups: &mut Vec<u32>) {
        let homes = self.homes(codes);
        let lines = &self.0[..];
        let start = groups.len();
        groups.resize(start + codes.len(), NONE);
        let groups = &mut groups[start..];
        // A few codes may be in later lines. They wait until those have been asked for too, and take no branch meanwhile.
        let mut elsewhere = vec![0u32; codes.len()];
        let mut count = 0;
        let rows = groups.iter_mut().zip(codes).zip(homes.iter().zip(&homes[LOOKAHEAD..]));
        for (row, ((group, &code), (&home, &ahead))) in rows.enumerate() {
            prefetch(lines, ahead as usize);
            let line = &lines[home as usize];
            *group = line.group_of(code);
            elsewhere[count] = row as u32;
            count += usize::from((*group == NONE) & line.has_overflowed);
        }
        for rows in elsewhere[..count].chunks(CACHED_ROWS) {
            rows.iter().for_each(|&row| prefetch(lines, homes[row as usize] as usize + 1));
            for &row in rows {
                groups[row as usize] = self.find_after(homes[row as usize] as usize, codes[row as usize]);
            }
        }
    }

    fn find_after(&self, mut place: usize, code: u64) -> u32 {
        loop {
            place = if place + 1 == self.0.len() { 0 } else { place + 1 };
            let found = self.0[place].group_of(code);
            if found != NONE || !self.0[place].has_overflowed {
                return found;
            }
        }
    }

    /// Each code's own line, and a few more numbers to look ahead to.
    fn homes(&self, codes: &[u64]) -> Vec<u32> {
        let home = |&code: &u64| {
            // Packed codes are far from random, so both halves of a wide product are folded in.
            let product = u128::from(code) * 0x9E37_79B9_7F4A_7C15;
            let mixed = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xD6E8_FEB8_6659_FD93);
            (((mixed >> 32) * self.0.len() as u64) >> 32) as u32
        };
        let mut homes = Vec::with_capacity(codes.len() + LOOKAHEAD);
        homes.extend(codes.iter().map(home));
        homes.extend([0; LOOKAHEAD]);
        homes
    }
}
