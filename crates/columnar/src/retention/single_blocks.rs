//! Decides what becomes of the single blocks that fetches read, as the 2Q policy would.
//!
//! Most are never read again, and left to the kernel they would push out the stripes that are to be kept. So a block is on
//! *probation* for a moment, in which its own statement may well read it again, and is then evicted. One that is read again after
//! that is in real demand, and is left to the kernel.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashSet;

const PROBATION: Duration = Duration::from_secs(2);
const MAX_ON_PROBATION: usize = 4096;
const EVICTIONS_REMEMBERED: usize = 1 << 16;

pub(super) struct SingleBlocks<S> {
    /// Each with its hash, and when it was first read. The oldest is first.
    on_probation: VecDeque<(u64, Instant, S)>,
    hashes_on_probation: HashSet<u64>,
    /// Some bits of the hash of the evicted block that last fell in each place.
    evicted: Vec<u16>,
}

impl<S> SingleBlocks<S> {
    pub fn new() -> Self {
        Self {
            on_probation: VecDeque::new(),
            hashes_on_probation: HashSet::default(),
            evicted: vec![0; EVICTIONS_REMEMBERED],
        }
    }

    pub fn note_read(&mut self, hash: u64, now: Instant, block: impl FnOnce() -> S) {
        let (place, tag) = place_and_tag(hash);
        if self.evicted[place] != tag && self.hashes_on_probation.insert(hash) {
            self.on_probation.push_back((hash, now, block()));
        }
    }

    /// The next block that is to be evicted.
    pub fn next_expired(&mut self, now: Instant) -> Option<S> {
        let is_crowded = self.on_probation.len() > MAX_ON_PROBATION;
        let (hash, _, block) =
            self.on_probation.pop_front_if(|(_, since, _)| is_crowded || now - *since >= PROBATION)?;
        self.hashes_on_probation.remove(&hash);
        let (place, tag) = place_and_tag(hash);
        self.evicted[place] = tag;
        Some(block)
    }
}

fn place_and_tag(hash: u64) -> (usize, u16) {
    (hash as usize % EVICTIONS_REMEMBERED, (hash >> 48) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scramble::scramble;

    #[test]
    fn a_block_is_evicted_once_however_often_it_was_read_at_first_and_stays_if_it_comes_back() {
        let mut blocks = SingleBlocks::new();
        let start = Instant::now();
        let mut read = |numbers: &[i64], periods: u32| {
            let now = start + periods * PROBATION;
            numbers.iter().for_each(|&number| blocks.note_read(scramble(number), now, || number));
            std::iter::from_fn(|| blocks.next_expired(now)).collect::<Vec<_>>()
        };
        assert!(read(&[1, 2, 1], 0).is_empty());
        assert_eq!(read(&[], 1), [1, 2]);
        assert!(read(&[1, 3], 1).is_empty());
        assert_eq!(read(&[], 2), [3]);
        assert_eq!(read(&Vec::from_iter(10..=10 + MAX_ON_PROBATION as i64), 2), [10]);
    }
}
