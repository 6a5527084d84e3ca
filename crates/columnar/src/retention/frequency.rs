//! Counts how often each stripe has been read lately, in a fixed amount of memory.
//!
//! It is a count-min sketch whose counts are halved now and then, as in TinyLFU. Stripes that share both of their
//! counters seem to be read more often than they are.

/// Two megabytes of counters. A terabyte has about as many stripes, of which queries read a small part.
const COUNTERS: usize = 1 << 20;
const FLAGS: usize = 1 << 22;
/// What one read of a whole stripe adds to its count.
const WHOLE_READ: f32 = 64.0;

pub(super) struct Frequencies {
    counts: Vec<u16>,
    /// A bit for each stripe that was last left in the cache.
    kept: Vec<u64>,
}

impl Frequencies {
    pub fn new() -> Self {
        Self { counts: vec![0; COUNTERS], kept: vec![0; FLAGS / 64] }
    }

    pub fn reads(&self, hash: u64) -> f32 {
        f32::from(self.count(hash)) / WHOLE_READ
    }

    /// Counts so many reads of a stripe.
    pub fn add(&mut self, hash: u64, reads: f32) {
        let count = self.count(hash).saturating_add((reads * WHOLE_READ).ceil() as u16);
        for counter in counters(hash) {
            self.counts[counter] = self.counts[counter].max(count);
        }
    }

    pub fn halve(&mut self) {
        // Writing a zero would make its page resident.
        self.counts.iter_mut().filter(|count| **count > 0).for_each(|count| *count /= 2);
    }

    pub fn is_kept(&self, hash: u64) -> bool {
        let (word, bit) = flag(hash);
        self.kept[word] & bit != 0
    }

    pub fn set_kept(&mut self, hash: u64, is_kept: bool) {
        let (word, bit) = flag(hash);
        self.kept[word] = self.kept[word] & !bit | if is_kept { bit } else { 0 };
    }

    fn count(&self, hash: u64) -> u16 {
        let [first, second] = counters(hash);
        self.counts[first].min(self.counts[second])
    }
}

fn counters(hash: u64) -> [usize; 2] {
    [hash as usize % COUNTERS, (hash >> 20) as usize % COUNTERS]
}

fn flag(hash: u64) -> (usize, u64) {
    let flag = (hash >> 10) as usize % FLAGS;
    (flag / 64, 1 << (flag % 64))
}
