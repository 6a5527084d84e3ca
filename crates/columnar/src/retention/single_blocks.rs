//! Decides what becomes of the single blocks that fetches and look-ups read, as the 2Q policy would.
//!
//! Most are never read again, and left to the kernel they would push out the stripes that are to be kept. So a block is on
//! *probation* for a moment, in which its own statement may well read it again, and is then evicted. One that is read again soon
//! after that is in real demand, and is left to the kernel.
//!
//! Invariant: a block that is not read again is forgotten before a cache's worth of others have been evicted. Otherwise every
//! block would in time seem to be in demand.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashSet;

const PROBATION: Duration = Duration::from_secs(2);
/// Those on probation may take one part in so many of the cache.
const PARTS_FOR_PROBATION: u64 = 8;
const MAX_ON_PROBATION: usize = 4096;
/// A generation ends when one part in so many of the cache has been evicted.
const PARTS_FOR_GENERATION: u64 = 2;
const MAX_GENERATION: usize = 7 << 10;

pub(super) struct SingleBlocks<S> {
    /// The oldest is first.
    on_probation: VecDeque<OnProbation<S>>,
    hashes_on_probation: HashSet<u64>,
    bytes_on_probation: u64,
    /// Two generations of the hashes of blocks that have been evicted, or read since. The younger is first.
    remembered: [HashSet<u64>; 2],
    /// What has been evicted in the younger generation.
    bytes_evicted: u64,
}

struct OnProbation<S> {
    hash: u64,
    bytes: u64,
    since: Instant,
    block: S,
}

impl<S> SingleBlocks<S> {
    pub fn new() -> Self {
        Self {
            on_probation: VecDeque::new(),
            hashes_on_probation: HashSet::default(),
            bytes_on_probation: 0,
            remembered: Default::default(),
            bytes_evicted: 0,
        }
    }

    pub fn note_read(&mut self, hash: u64, bytes: u64, now: Instant, block: impl FnOnce() -> S) {
        if self.remembered.iter().any(|hashes| hashes.contains(&hash)) {
            self.remembered[0].insert(hash);
        } else if self.hashes_on_probation.insert(hash) {
            self.bytes_on_probation += bytes;
            self.on_probation.push_back(OnProbation { hash, bytes, since: now, block: block() });
        }
    }

    /// The next block that is to be evicted from a cache of so many bytes.
    pub fn next_expired(&mut self, now: Instant, cache_bytes: u64) -> Option<S> {
        if self.bytes_evicted > cache_bytes / PARTS_FOR_GENERATION || self.remembered[0].len() >= MAX_GENERATION {
            self.remembered.reverse();
            self.remembered[0].clear();
            self.bytes_evicted = 0;
        }
        let is_crowded =
            self.on_probation.len() > MAX_ON_PROBATION || self.bytes_on_probation > cache_bytes / PARTS_FOR_PROBATION;
        let expired = self.on_probation.pop_front_if(|oldest| is_crowded || now - oldest.since >= PROBATION)?;
        self.hashes_on_probation.remove(&expired.hash);
        self.bytes_on_probation -= expired.bytes;
        self.remembered[0].insert(expired.hash);
        self.bytes_evicted += expired.bytes;
        Some(expired.block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CACHE_BYTES: u64 = 80;

    /// Returns a function that reads blocks of one byte after so many probations, and returns those that are then evicted.
    fn reader() -> impl FnMut(&[u64], u32) -> Vec<u64> {
        let mut blocks = SingleBlocks::new();
        let start = Instant::now();
        move |numbers, periods| {
            let now = start + periods * PROBATION;
            numbers.iter().for_each(|&number| blocks.note_read(number, 1, now, || number));
            std::iter::from_fn(|| blocks.next_expired(now, CACHE_BYTES)).collect()
        }
    }

    #[test]
    fn a_block_is_evicted_once_however_often_it_was_read_at_first_and_stays_if_it_comes_back() {
        let mut read = reader();
        assert!(read(&[1, 2, 1], 0).is_empty());
        assert_eq!(read(&[], 1), [1, 2]);
        assert!(read(&[1, 3], 1).is_empty());
        assert_eq!(read(&[], 2), [3]);
        assert_eq!(read(&Vec::from_iter(10..=10 + CACHE_BYTES / PARTS_FOR_PROBATION), 2), [10]);
    }

    #[test]
    fn a_block_that_comes_back_only_after_a_whole_cache_of_others_is_not_in_demand() {
        let mut read = reader();
        read(&[1, 2], 0);
        for period in 1..2 * CACHE_BYTES as u32 {
            read(&[1, 100 + u64::from(period)], period);
        }
        read(&[1, 2], 1000);
        assert_eq!(read(&[], 1001), [2]);
    }
}
