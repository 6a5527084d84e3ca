//! Makes a filter a second time, at the size that the true number of its keys calls for.
//!
//! A [`super::KeyFilterBuilder`] has a fixed size, and many keys saturate it. If it was asked to, it has kept or handed
//! out every member that it summarised. The sites add up how many those are, each puts its own into a filter of one
//! agreed size, and the union of those is a bitwise OR.

use super::{KeyFilter, Members, fill};

/// Rounded up to a power of two, this lets through between one in a hundred and one in fifteen of the other keys.
const MIN_BITS_PER_KEY: u64 = 6;
/// Fewer bits than this for each member cannot make a useful Bloom filter, unless most members are repeats.
const HOPELESS_BITS_PER_KEY: u64 = 2;
/// A Bloom filter with more of its bits set than this lets through over one in twenty of the other keys.
const SATURATED_FILL: f64 = 0.45;
/// A bitmap is exact, quicker to test and able to judge zones, so it may be this much larger than a Bloom filter.
const BITMAP_ALLOWANCE: usize = 4;

/// The members that a builder was given and has not handed out as overflow.
pub struct KeptMembers {
    /// A bitmap of the first members, from when their range was still short enough for one.
    pub(super) dense: Members,
    pub(super) others: Vec<i64>,
}

impl KeptMembers {
    pub fn count(&self) -> u64 {
        let dense: u64 = self.dense.words().iter().map(|word| u64::from(word.count_ones())).sum();
        dense + self.others.len() as u64
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.dense.words()) + 8 * self.others.capacity()
    }
}

/// A filter that lacks keys until it has been given the members of every site.
pub struct LargeFilterBuilder(KeyFilter);

impl KeyFilter {
    /// Whether it lets through many keys only because it is too small.
    pub fn is_saturated(&self) -> bool {
        match &self.members {
            Members::Any => true,
            Members::Bloom(words) => fill(words) > SATURATED_FILL,
            Members::None | Members::Bitmap { .. } | Members::Except { .. } => false,
        }
    }
}

impl LargeFilterBuilder {
    /// `small` is the saturated filter of the same keys, of which there are at most `members`. Returns `None` if
    /// `max_bytes` are too few to do better. Equal arguments give equal shapes.
    pub fn new(small: &KeyFilter, members: u64, max_bytes: usize) -> Option<Self> {
        let most_words = max_bytes / 8;
        let bloom_words = (members.saturating_mul(MIN_BITS_PER_KEY).div_ceil(64) as usize).next_power_of_two();
        Self::exact(small, max_bytes.min(8 * BITMAP_ALLOWANCE * bloom_words)).or_else(|| {
            let words = bloom_words.min(1 << most_words.checked_ilog2()?);
            let is_better = words > small.max_words && members <= 64 * words as u64 / HOPELESS_BITS_PER_KEY;
            is_better.then(|| Self::with(small, Members::Bloom(vec![0; words])))
        })
    }

    /// Makes a bitmap, if the keys' range allows one of `max_bytes`.
    pub fn exact(small: &KeyFilter, max_bytes: usize) -> Option<Self> {
        let words = Some(small.bitmap_words()).filter(|words| !small.hashed && *words <= max_bytes / 8)?;
        Some(Self::with(small, Members::Bitmap { first_word: small.min >> 6, words: vec![0; words] }))
    }

    fn with(small: &KeyFilter, members: Members) -> Self {
        // A saturated filter may have stopped listing its hashes.
        Self(KeyFilter { members, listed: small.listed.clone(), listed_hashes: None, ..*small })
    }

    pub fn insert(&mut self, overflow: &[i64]) {
        self.0.members.insert(overflow.iter().copied());
    }

    pub fn insert_kept(&mut self, kept: &KeptMembers) {
        self.0.members.absorb(&kept.dense);
        self.insert(&kept.others);
    }

    /// The filter's bits, for another site's to be ORed into.
    pub fn words_mut(&mut self) -> &mut [u64] {
        match &mut self.0.members {
            Members::Bitmap { words, .. } | Members::Bloom(words) => words,
            Members::None | Members::Any | Members::Except { .. } => unreachable!("a large filter is made with words"),
        }
    }

    pub fn finish(mut self) -> KeyFilter {
        // Members that repeat were counted each time.
        self.0.members.fold_while_below(SATURATED_FILL / 2.0);
        self.0.give_up_if_full(1);
        self.0
    }
}
