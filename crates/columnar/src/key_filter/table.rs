//! Turns a Bloom filter into a bitmap of its keys' range, for a scan that has many more rows than that range has values.
//!
//! A builder cannot know whether such a bitmap pays, and gives a few scattered keys a Bloom filter, which is small to make
//! and to send. The scan knows. A bitmap is three times as quick to test, and can be tested on packed values.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use memory::{Account, Reservation};

use super::{KeyFilter, Members, select_by_bloom};

/// A larger bitmap would not stay in a processor's second cache.
const MAX_WORDS: usize = 1 << 17;

/// Shared by a scan's cursors. One of them makes the bitmap, and the others go on with the Bloom filter meanwhile.
#[derive(Default)]
pub(crate) struct BloomTable {
    tested: AtomicU64,
    is_claimed: AtomicBool,
    made: OnceLock<(KeyFilter, Reservation)>,
}

impl BloomTable {
    /// It lets through every key of the filter that it was made from, and nothing that the filter rejects.
    pub fn filter(&self) -> Option<&KeyFilter> {
        self.made.get().map(|(filter, _)| filter)
    }

    /// Notes that some rows were tested, and that about so many more will be.
    pub fn record(&self, filter: &KeyFilter, tested: usize, expected: u64, memory: &Account) {
        let Members::Bloom(bloom) = &filter.members else { return };
        if filter.hashed
            || filter.min > filter.max
            || filter.bitmap_words() > MAX_WORDS
            || self.is_claimed.load(Relaxed)
        {
            return;
        }
        let span = filter.bitmap_words();
        // In tests of one row. A LIMIT may end the scan, so it first does an eighth of that.
        let cost = if filter.listed.is_some() { span } else { 64 * span } as u64;
        let is_due = self.tested.fetch_add(tested as u64, Relaxed) + tested as u64 >= cost / 8 && expected >= 2 * cost;
        if !is_due || self.is_claimed.swap(true, Relaxed) {
            return;
        }
        let mut reservation = memory.reservation();
        if !reservation.try_resize(8 * span) {
            return;
        }
        let first_word = filter.min >> 6;
        let mut words = vec![0; span];
        if filter.listed.is_none() {
            for (number, words) in words.chunks_mut(64).enumerate() {
                let first = (first_word + 64 * number as i64) << 6;
                let values: Vec<i64> = (0..64 * words.len() as i64).map(|place| first + place).collect();
                let passed = select_by_bloom(bloom, &values);
                words.iter_mut().zip(passed.bit_chunks()).for_each(|(word, passed)| *word = passed);
            }
        }
        let mut members = Members::Bitmap { first_word, words };
        members.insert(filter.listed.iter().flatten().copied());
        self.made.get_or_init(|| (KeyFilter { members, listed: None, listed_hashes: None, ..*filter }, reservation));
    }
}
