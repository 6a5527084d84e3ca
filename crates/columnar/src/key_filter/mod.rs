//! A summary of a join's build keys, with which a scan skips blocks and rows that cannot match.
//!
//! It always has the keys' range. Within that it has an exact bitmap if they are dense, a Bloom filter if they are
//! not, and nothing more if there are too many for either.
//!
//! Invariant: it lets through every value that equals a key that was inserted in it or in one merged with it. Its
//! [complement](KeyFilter::complement) lets through every other value.

mod bloom;
mod format;
mod large;
mod table;
mod trial;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{Int16Type, Int32Type, ToByteSlice};
use arrow::util::bit_iterator::BitIndexIterator;
use model::copying::prefetch;
use model::{Layout, Result};

use self::bloom::{bits_of, bloom_hash, select_by_bloom, word_of};
pub use self::large::{KeptMembers, LargeFilterBuilder};
pub(crate) use self::table::BloomTable;
pub use self::trial::FilterTrial;
use crate::bloom::string_members;
use crate::encoding::{Bitmap, IntegerTest, once_per_run};
use crate::mask::and_not_null;
use crate::zone::{Verdict, Zone, bounds, order_keys, without_nulls};

/// Up to this many keys are also kept as a list, which prunes blocks better than a Bloom filter can.
const MAX_LISTED: usize = 512;
/// A bitmap of this many words is worth having however few keys it holds.
const SMALL_BITMAP_WORDS: usize = 4096;
/// The most words of a bitmap that are looked at to judge one zone.
const MAX_JUDGED_WORDS: usize = 256;
/// A large Bloom filter is not in the cache, so each word is asked for some rows before it is set.
const LOOKAHEAD: usize = 48;
const BLOOM_BITS_PER_KEY: usize = 16;
/// A Bloom filter with more of its bits set than this lets too much through to be worth testing.
const MAX_FILL: f64 = 0.65;

/// Gathers a join's build keys. It never holds more than about `max_bytes`, which its owner accounts for.
pub struct KeyFilterBuilder {
    filter: KeyFilter,
    /// Members that are not in the filter yet. If these are all there are, it can be made just large enough.
    waiting: Vec<i64>,
    /// If the filter may have to be made again at a larger size: the members that it no longer holds exactly.
    kept: Option<KeptMembers>,
    /// How many filters like this one will be merged, as far as is known yet.
    shares: usize,
}

#[derive(Clone, Debug)]
pub struct KeyFilter {
    /// Whether a key's member is its hash, as a string's is, or its order key.
    hashed: bool,
    /// Whether its keys are dates, by which it can test timestamps too.
    pub(crate) is_of_dates: bool,
    /// Whether the rows that it rejects would have crossed a motion, so that rejecting even a few of them pays.
    pub spares_motion: bool,
    /// A power of two.
    max_words: usize,
    /// Of order keys. `min` is above `max` while there are none.
    min: i64,
    max: i64,
    members: Members,
    /// Every order key, ascending, if there are few.
    listed: Option<Vec<i64>>,
    /// The hash of every key, if the keys are a few strings. It is not kept up once `members` is `Any`.
    listed_hashes: Option<Vec<i64>>,
}

#[derive(Clone, Debug)]
enum Members {
    None,
    /// Member `m` is bit `m % 64` of word `m / 64 - first_word`.
    Bitmap {
        first_word: i64,
        words: Vec<u64>,
    },
    /// A member sets four bits of one word. The words number a power of two, and the low bits of a hash choose among
    /// them, so a filter can be halved by folding it and doubled by repeating it.
    Bloom(Vec<u64>),
    /// Whatever is not in this bitmap, and NULL. Such a filter is complete: nothing is added to it.
    Except {
        first_word: i64,
        words: Vec<u64>,
    },
    Any,
}

impl KeyFilterBuilder {
    /// A good `max_bytes`.
    pub const DEFAULT_BYTES: usize = 512 << 10;

    pub fn new(layout: Layout, max_bytes: usize) -> Self {
        let hashed = matches!(layout, Layout::Text | Layout::Bytes);
        let filter = KeyFilter {
            hashed,
            is_of_dates: false,
            spares_motion: false,
            max_words: 1 << (max_bytes / 8).max(1).ilog2(),
            min: i64::MAX,
            max: i64::MIN,
            members: Members::None,
            listed: Some(Vec::new()),
            listed_hashes: hashed.then(Vec::new),
        };
        Self { filter, waiting: Vec::new(), kept: None, shares: 1 }
    }

    /// For a filter that lets through whatever is at least one of its keys, if they are floors, or else at most one.
    pub fn of_bounds(are_floors: bool) -> Self {
        let empty = Self::new(Layout::I64, 0);
        let open_end = if are_floors { i64::MAX } else { i64::MIN };
        Self {
            filter: KeyFilter { min: open_end, max: open_end, members: Members::Any, listed: None, ..empty.filter },
            ..empty
        }
    }

    #[must_use]
    pub fn of_dates(mut self, is_of_dates: bool) -> Self {
        self.filter.is_of_dates = is_of_dates;
        self
    }

    /// Lets no member be forgotten: each is in some [`Self::take_overflow`] or in the final [`Self::take_kept`].
    /// `shares` is as for [`Self::finish`]. Knowing it early saves filling a filter that is bound to be saturated.
    #[must_use]
    pub fn keeping_members(mut self, shares: usize) -> Self {
        self.shares = shares;
        self.kept = Some(KeptMembers { dense: Members::None, others: Vec::new() });
        self
    }

    /// Call it after each insert, so that the builder's size stays bounded.
    pub fn take_overflow(&mut self) -> Vec<i64> {
        self.kept.as_mut().map_or_else(Vec::new, |kept| std::mem::take(&mut kept.others))
    }

    /// Call it after the last insert, and before a merge.
    pub fn take_kept(&mut self) -> Option<KeptMembers> {
        self.keep_exact_members();
        self.kept.take()
    }

    fn keep_exact_members(&mut self) {
        let Some(kept) = &mut self.kept else { return };
        if matches!(self.filter.members, Members::Bitmap { .. }) {
            kept.dense = self.filter.members.clone();
        }
        kept.others.extend_from_slice(&self.waiting);
    }

    /// Takes keys as they are, not `comparable`. NULLs are ignored: a join in which NULLs match must not filter.
    pub fn insert(&mut self, keys: &dyn Array) {
        let ordered = without_nulls(order_keys(keys), keys);
        self.filter.widen(bounds(&ordered), Some(&ordered));
        if self.kept.is_some() || !matches!(self.filter.members, Members::Any) {
            self.wait(&if self.filter.hashed { without_nulls(string_members(keys), keys) } else { ordered });
        }
    }

    pub fn merge(&mut self, other: KeyFilterBuilder) {
        self.filter.merge(&other.filter);
        self.wait(&other.waiting);
    }

    pub fn held_bytes(&self) -> usize {
        self.filter.held_bytes() + 8 * self.waiting.capacity() + self.kept.as_ref().map_or(0, KeptMembers::held_bytes)
    }

    /// `shares` is how many filters like this one will be merged: the number of sites, or 1.
    pub fn finish(mut self, shares: usize) -> KeyFilter {
        let all_waiting = matches!(self.filter.members, Members::None);
        self.filter.add(&self.waiting, all_waiting.then_some(self.waiting.len() * shares));
        // Sixteen bits for each key leave a fifth of them set.
        self.filter.members.fold_while_below(0.1 / shares as f64);
        self.filter.give_up_if_full(shares);
        self.filter
    }

    fn wait(&mut self, members: &[i64]) {
        extend_list(&mut self.filter.listed_hashes, Some(members));
        self.waiting.extend_from_slice(members);
        if self.waiting.len() > self.filter.max_words / 4 {
            if self.filter.hashed || self.filter.bitmap_words() > self.filter.max_words {
                self.keep_exact_members();
            }
            self.filter.add(&self.waiting, None);
            self.filter.give_up_if_full(self.shares);
            self.waiting.clear();
            // With so many rows, keeping the list costs more than it could save.
            self.filter.listed = None;
        }
    }
}

impl KeyFilter {
    /// Lets through whatever either did.
    pub fn merge(&mut self, other: &KeyFilter) {
        self.widen((other.min, other.max), other.listed.as_deref());
        extend_list(&mut self.listed_hashes, other.listed_hashes.as_deref());
        match (&self.members, &other.members) {
            (_, Members::None) | (Members::Any, _) => {}
            (Members::None, _) | (_, Members::Any) => self.members = other.members.clone(),
            (Members::Bitmap { .. }, Members::Bitmap { .. }) => self.make_room(None),
            (_, Members::Bloom(theirs)) => self.become_bloom(theirs.len()),
            (Members::Bloom(_), Members::Bitmap { .. }) => {}
            (Members::Except { .. }, _) | (_, Members::Except { .. }) => unreachable!("a complement is not merged"),
        }
        self.members.absorb(&other.members);
        self.give_up_if_full(1);
    }

    pub fn held_bytes(&self) -> usize {
        8 * (self.members.words().len()
            + self.listed.iter().chain(&self.listed_hashes).map(Vec::capacity).sum::<usize>())
    }

    /// Whether it lets through its keys and no others, given that they are integers.
    pub fn is_exact(&self) -> bool {
        matches!(self.members, Members::None | Members::Bitmap { .. })
    }

    /// A filter that rejects just the keys of this one, which must be integers. `None` unless it has them exactly.
    pub fn complement(self) -> Option<KeyFilter> {
        let Members::Bitmap { first_word, words } = self.members else { return None };
        let members = Members::Except { first_word, words };
        Some(KeyFilter { members, min: i64::MIN, max: i64::MAX, listed: None, ..self })
    }

    /// A filter that rejects just the integers whose bits are set, and so spares their rows a motion.
    pub fn all_except(first_word: i64, words: Vec<u64>) -> KeyFilter {
        let empty = KeyFilterBuilder::new(Layout::I64, 0).filter;
        let rejected = KeyFilter { members: Members::Bitmap { first_word, words }, spares_motion: true, ..empty };
        rejected.complement().expect("it is a bitmap")
    }

    /// The length of a bitmap of the keys' range. There must be a key.
    fn bitmap_words(&self) -> usize {
        ((self.max >> 6) - (self.min >> 6)) as usize + 1
    }

    /// Takes in the range of some order keys, and the keys themselves if they are known.
    fn widen(&mut self, (min, max): (i64, i64), keys: Option<&[i64]>) {
        (self.min, self.max) = (self.min.min(min), self.max.max(max));
        extend_list(&mut self.listed, keys);
    }

    /// Adds members that are already within the range. `total` is how many there will be in the end, if that is known.
    fn add(&mut self, members: &[i64], total: Option<usize>) {
        if !members.is_empty() && !matches!(self.members, Members::Any) {
            self.make_room(total);
            self.members.insert(members.iter().copied());
            self.give_up_if_full(1);
        }
    }

    /// Leaves a set that can take any member within the range.
    fn make_room(&mut self, total: Option<usize>) {
        let first_word = self.min >> 6;
        let span = self.bitmap_words();
        let worthwhile = total.map_or(self.max_words, |total| (4 * total).max(SMALL_BITMAP_WORDS).min(self.max_words));
        match &self.members {
            Members::Bloom(_) | Members::Any => {}
            Members::Bitmap { first_word: first, words } if (*first, words.len()) == (first_word, span) => {}
            _ if !self.hashed && span <= worthwhile => {
                self.replace_members(Members::Bitmap { first_word, words: vec![0; span] });
            }
            _ => {
                let words = total.map_or(self.max_words, |total| (total * BLOOM_BITS_PER_KEY / 64).next_power_of_two());
                self.become_bloom(words.max(64).min(self.max_words));
            }
        }
    }

    /// Leaves a Bloom filter of at least this size.
    fn become_bloom(&mut self, words: usize) {
        match &self.members {
            Members::Bloom(mine) if mine.len() >= words => {}
            Members::Any => {}
            _ => self.replace_members(Members::Bloom(vec![0; words])),
        }
    }

    fn replace_members(&mut self, mut members: Members) {
        members.absorb(&self.members);
        self.members = members;
    }

    /// Drops a Bloom filter if the union of so many like it would be too full to be of use.
    fn give_up_if_full(&mut self, shares: usize) {
        let united_fill = |words| 1.0 - (1.0 - fill(words)).powf(shares as f64);
        if matches!(&self.members, Members::Bloom(words) if united_fill(words) > MAX_FILL) {
            self.members = Members::Any;
        }
    }

    /// `EveryRow` means only that testing the rows would reject none.
    pub(crate) fn judge(&self, zone: Zone) -> Verdict {
        if matches!(self.members, Members::Except { .. }) {
            return Verdict::Unknown;
        }
        let low = zone.min.max(self.min);
        let high = zone.max.min(self.max);
        let none_listed =
            |keys: &Vec<i64>| keys.get(keys.partition_point(|&key| key < low)).is_none_or(|&key| key > high);
        if low > high || self.listed.as_ref().is_some_and(none_listed) {
            return Verdict::NoRow;
        }
        let within =
            if (low, high, 0) == (zone.min, zone.max, zone.nulls) { Verdict::EveryRow } else { Verdict::Unknown };
        match &self.members {
            Members::Bitmap { first_word, words } if ((high >> 6) - (low >> 6)) < MAX_JUDGED_WORDS as i64 => {
                let mut any = false;
                let mut all = true;
                for word in low >> 6..=high >> 6 {
                    let from_low = if word == low >> 6 { u64::MAX << (low & 63) } else { u64::MAX };
                    let to_high = if word == high >> 6 { u64::MAX >> (63 - (high & 63)) } else { u64::MAX };
                    let found = words.get((word - first_word) as usize).map_or(0, |word| word & from_low & to_high);
                    (any, all) = (any || found != 0, all && found == from_low & to_high);
                    if any && !all {
                        return Verdict::Unknown;
                    }
                }
                if any { within } else { Verdict::NoRow }
            }
            Members::Any => within,
            _ => Verdict::Unknown,
        }
    }

    /// What stands for each key in a file's Bloom filters, if the keys are few.
    pub(crate) fn listed_members(&self) -> Option<&[i64]> {
        match self.members {
            _ if !self.hashed => self.listed.as_deref(),
            Members::Any => None,
            _ => self.listed_hashes.as_deref(),
        }
    }

    /// Whether a test is one look-up in a bitmap, or less.
    pub(crate) fn is_cheap(&self) -> bool {
        !self.hashed && !matches!(self.members, Members::Bloom(_))
    }

    /// The rows that may equal a key.
    pub fn select(&self, array: &dyn Array) -> BooleanBuffer {
        let mask = match Layout::of(array) {
            Layout::I16 => self.select_members(array.as_primitive::<Int16Type>().values()),
            Layout::I32 => self.select_members(array.as_primitive::<Int32Type>().values()),
            _ if self.hashed && matches!(self.members, Members::Bloom(_)) => {
                self.select_members(&string_members(array))
            }
            _ => self.select_members(&order_keys(array)),
        };
        let mask = and_not_null(mask, array);
        if matches!(self.members, Members::Except { .. }) { !&mask } else { mask }
    }

    /// The same for integers that are not decoded. `select` finds the rows that pass a test and are not NULL, or declines.
    pub(crate) fn select_by(
        &self,
        select: impl FnOnce(IntegerTest) -> Option<Result<Bitmap>>,
    ) -> Option<Result<Bitmap>> {
        let mask = match &self.members {
            Members::Any => select(IntegerTest::Within(&[(self.min, self.max)])),
            _ if let Some(test) = self.members.as_bitmap() => select(test),
            _ => select(IntegerTest::Other(&|values| self.select_members(values))),
        };
        Some(mask?.map(|mask| if matches!(self.members, Members::Except { .. }) { mask.inverted() } else { mask }))
    }

    fn select_members<T: Copy + PartialEq + Into<i64>>(&self, values: &[T]) -> BooleanBuffer {
        match &self.members {
            Members::Any => IntegerTest::Within(&[(self.min, self.max)]).of(values),
            _ if let Some(test) = self.members.as_bitmap() => test.of(values),
            Members::None | Members::Bitmap { .. } | Members::Except { .. } => BooleanBuffer::new_unset(values.len()),
            Members::Bloom(words) => once_per_run(values, |values| select_by_bloom(words, values)),
        }
    }
}

impl Members {
    fn as_bitmap(&self) -> Option<IntegerTest<'_>> {
        let (Members::Bitmap { first_word, words } | Members::Except { first_word, words }) = self else { return None };
        assert!(words.len() < 1 << 26, "no filter has half a gigabyte");
        (!words.is_empty()).then_some(IntegerTest::InBitmap { first: first_word << 6, words })
    }

    fn words(&self) -> &[u64] {
        match self {
            Members::Bitmap { words, .. } | Members::Bloom(words) | Members::Except { words, .. } => words,
            Members::None | Members::Any => &[],
        }
    }

    /// Halves a Bloom filter for as long as fewer of its bits are set than `sparse_fill`.
    fn fold_while_below(&mut self, sparse_fill: f64) {
        let Members::Bloom(words) = self else { return };
        while words.len() > 1 && fill(words) < sparse_fill {
            let half = words.len() / 2;
            let (lower, upper) = words.split_at_mut(half);
            lower.iter_mut().zip(upper).for_each(|(word, upper)| *word |= *upper);
            words.truncate(half);
        }
        words.shrink_to_fit();
    }

    fn insert(&mut self, members: impl Iterator<Item = i64>) {
        match self {
            Members::Bitmap { first_word, words } => {
                members.for_each(|member| words[((member >> 6) - *first_word) as usize] |= 1 << (member & 63));
            }
            Members::Bloom(words) => {
                let mask = words.len() - 1;
                let mut hashes = members.map(bloom_hash);
                let mut group = Vec::new();
                loop {
                    group.clear();
                    group.extend(hashes.by_ref().take(1024));
                    if group.is_empty() {
                        return;
                    }
                    for (row, &hash) in group.iter().enumerate() {
                        prefetch(words, group.get(row + LOOKAHEAD).map_or(0, |&ahead| word_of(ahead) & mask));
                        words[word_of(hash) & mask] |= bits_of(hash);
                    }
                }
            }
            Members::Any => {}
            Members::None | Members::Except { .. } => unreachable!("room was made first"),
        }
    }

    /// Takes in a set that there is room for.
    fn absorb(&mut self, other: &Members) {
        match (self, other) {
            (_, Members::None) | (Members::Any, _) => {}
            (Members::Bitmap { first_word, words }, Members::Bitmap { first_word: their_first, words: theirs }) => {
                let words = &mut words[(their_first - *first_word) as usize..];
                words.iter_mut().zip(theirs).for_each(|(word, theirs)| *word |= theirs);
            }
            (Members::Bloom(words), Members::Bloom(theirs)) => {
                words.iter_mut().zip(theirs.iter().cycle()).for_each(|(word, theirs)| *word |= theirs);
            }
            (bloom @ Members::Bloom(_), Members::Bitmap { first_word, words }) => {
                let places = BitIndexIterator::new(words.to_byte_slice(), 0, 64 * words.len());
                bloom.insert(places.map(|place| (first_word << 6) + place as i64));
            }
            _ => unreachable!("room was made first"),
        }
    }
}

/// Adds to an ascending list, or gives it up if the keys are not known or it grows too long.
fn extend_list(list: &mut Option<Vec<i64>>, keys: Option<&[i64]>) {
    *list = list.take().zip(keys).and_then(|(mut listed, keys)| {
        for &key in keys {
            match listed.binary_search(&key) {
                Ok(_) => {}
                Err(_) if listed.len() == MAX_LISTED => return None,
                Err(place) => listed.insert(place, key),
            }
        }
        Some(listed)
    });
}

/// What stands for a composite key in a filter: a hash of all its parts, or NULL if any is.
pub fn composite_key(parts: &[ArrayRef]) -> Int64Array {
    let mut combined = vec![0_i64; parts[0].len()];
    let mut nulls = None;
    for part in parts {
        let members = if matches!(Layout::of(part), Layout::Text | Layout::Bytes) {
            string_members(part)
        } else {
            order_keys(part)
        };
        for (hash, member) in combined.iter_mut().zip(members.iter()) {
            *hash = (hash.rotate_left(29) ^ member).wrapping_mul(0x2545_f491_4f6c_dd1d);
        }
        nulls = NullBuffer::union(nulls.as_ref(), part.nulls());
    }
    Int64Array::new(combined.into(), nulls)
}

/// The fraction of bits that are set, judged by the first words.
fn fill(words: &[u64]) -> f64 {
    let sample = &words[..words.len().min(4096)];
    f64::from(sample.iter().map(|word| word.count_ones()).sum::<u32>()) / (64 * sample.len()) as f64
}
