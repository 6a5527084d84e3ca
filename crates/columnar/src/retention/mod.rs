//! Decides which of the bytes that a scan has read stay in the page cache.
//!
//! The kernel keeps what was read last. A scan that is larger than the cache then evicts everything, its own start
//! included, and the next one finds nothing. What saves the most reads is to keep the bytes that are read most *often*, or at most cost.
//! So each *stripe*, here some blocks of one column, has a priority from its [`frequency`]. A scan evicts a stripe that it has
//! finished with unless that is among the highest, and then the kernel need not evict any other.
//!
//! No setting gives the size of the cache, which other processes and spill files share. It is measured. Each time that the
//! process has read a fair amount from the disk, it *reviews* a sample of the stripes. If the kernel has taken some that
//! were to be kept, the *budget* becomes the most that the process has lately held. If not, the budget grows. The sample
//! then gives the priorities down to which stripes fit in the budget.
//!
//! Pages also go while memory is free: some virtual machines give back those that have been idle, and a backup tool may drop
//! what it has read. So a loss counts only if the kernel has lately had to make room.
//!
//! Invariant: nothing is evicted before the kernel has itself run out of room, so data that fits stays whole.
//! No answer depends on any of this.

mod frequency;
mod single_blocks;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use disk::FileRange;
use foldhash::{HashMap, HashSet};
use memory::Global;
use parking_lot::Mutex;

use crate::FileBytes;
use crate::scramble::scramble;
use frequency::Frequencies;
use single_blocks::SingleBlocks;

const MAX_SAMPLE: usize = 2048;
/// A stripe that is cached is ahead by so many reads. Otherwise a scan would trade each stripe that it has yet to reach for
/// one that it has just counted.
const HEAD_START: f32 = 1.5;
/// Stripes that are read equally often are told apart by their hashes, which add up to so many reads.
const TIE_BREAK: f32 = 0.25;
/// Counts are halved when scans have read so many times the bytes of all the stripes that they use.
const READS_BETWEEN_HALVINGS: u64 = 16;
/// No read counts for more than so many.
const MAX_WEIGHT: f32 = 4.0;
/// A stripe is filled only once reads of its parts have cost about as much as the rest of it will.
const READS_TO_FILL: f32 = 0.5;
const MAX_FILLING: usize = 4096;
const REVIEWS_FOR_EACH_BUDGET: u64 = 8;
const MIN_BYTES_BETWEEN_REVIEWS: u64 = 4 << 20;
/// A smaller loss does not show that the cache is full.
const TOLERATED_LOSS: f64 = 0.002;
/// After a loss, the budget is this share of the most that was held at the last so many reviews. Most losses come of a spill,
/// which soon gives the room back.
const FILL: f64 = 0.99;
const REVIEWS_REMEMBERED: usize = 128;
/// A budget of which less than this share is held says nothing about a larger one.
const USED_UP: f64 = 0.85;
/// How far the budget goes beyond what is held at the first review that finds no loss, and the factor for each further one.
const FIRST_GROWTH: f64 = 0.002;
const ACCELERATION: f64 = 1.25;
/// This share of the budget may be replaced between two reviews. It is cached beside what it replaces until then.
const TURNOVER: f64 = 1.0 / 32.0;

pub(crate) static RETENTION: Global<Retention<Stripe>> = Global::new(Retention::default);

/// Bytes that the page cache may hold.
pub(crate) trait Cacheable: Clone {
    /// Returns `None` if the file is gone.
    fn cached_bytes(&self) -> Option<u64>;
    fn evict(&self);
}

/// Some blocks of one column.
#[derive(Clone)]
pub(crate) struct Stripe {
    pub file: Arc<dyn FileBytes>,
    pub runs: Arc<[Range<u64>]>,
}

impl Stripe {
    pub fn on_disk(&self) -> impl Iterator<Item = FileRange> {
        self.runs.iter().filter_map(|run| self.file.on_disk(run.clone()))
    }

    pub fn activate(&self) {
        self.on_disk().filter(FileRange::is_cached).for_each(|range| range.touch());
    }
}

impl Cacheable for Stripe {
    fn cached_bytes(&self) -> Option<u64> {
        self.runs.iter().map(|run| Some(self.file.on_disk(run.clone())?.cached_bytes())).sum()
    }

    fn evict(&self) {
        self.on_disk().for_each(|range| range.evict());
    }
}

/// One read of a stripe, or of a share of it.
pub(crate) struct Read {
    /// Tells the stripe from all others.
    pub hash: u64,
    /// The whole stripe's.
    pub bytes: u64,
    pub read_bytes: u64,
    /// What it would cost the disk, if a long scan's read of the whole stripe costs 1.
    pub weight: f32,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fate {
    Leave,
    /// The kernel first evicts what has been read only once, so a stripe that is new to the cache is read again at once.
    Activate,
    /// The same for one that was requested whole though only some was needed. The rest has not even been read once.
    ActivateWhole,
    Evict,
}

pub(crate) struct Retention<S> {
    state: Mutex<State<S>>,
    /// The budget while some stripes do not fit in it, and otherwise zero.
    short_budget: AtomicU64,
}

struct State<S> {
    frequencies: Frequencies,
    /// Each with its stripe's hash.
    single_blocks: SingleBlocks<(u64, S)>,
    /// The hashes of the stripes that have been requested whole, and not judged since.
    filling: HashSet<u64>,
    /// The stripes whose hashes begin with `sample_bits` zeros. Each stands for two to the power of that many.
    sample: HashMap<u64, Sampled<S>>,
    sample_bits: u32,
    sample_bytes: u64,
    read_since_halving: u64,
    /// `None` while nothing says that the cache has a limit.
    budget: Option<u64>,
    growth: f64,
    /// The last reviews, oldest first.
    reviews: VecDeque<Review>,
    limits: Limits,
    /// The count of bytes from the disk at which the next review is due.
    next_review: u64,
}

struct Review {
    /// The bytes that it found cached.
    held: u64,
    /// What [`disk::pages_reclaimed`] then said.
    reclaimed: Option<u64>,
}

/// What may be kept until the next review.
#[derive(Clone, Copy)]
struct Limits {
    /// The priority above which all stripes together would fill the budget.
    to_enter: f32,
    /// The lowest priority of a cached stripe.
    to_replace: f32,
    /// The priority above which the cached stripes alone fill the budget, if they do.
    to_stay: f32,
    /// The bytes of the budget that are free.
    room: u64,
    /// The bytes that may be kept beyond that, to replace others.
    turnover: u64,
}

impl Limits {
    const NONE: Limits = Limits { to_enter: 0.0, to_replace: 0.0, to_stay: 0.0, room: u64::MAX, turnover: 0 };

    fn admit(&mut self, priority: f32, bytes: u64) -> bool {
        let allowance =
            if bytes <= self.room || priority <= self.to_replace { &mut self.room } else { &mut self.turnover };
        let is_admitted = priority > self.to_enter && bytes <= *allowance;
        if is_admitted {
            *allowance -= bytes;
        }
        is_admitted
    }

    fn halve(&mut self) {
        for priority in [&mut self.to_enter, &mut self.to_replace, &mut self.to_stay] {
            *priority = priority.min((*priority + HEAD_START) / 2.0);
        }
    }
}

struct Sampled<S> {
    stripe: S,
    bytes: u64,
    /// What a review last found in the cache. It is zero if none has looked since the stripe was kept.
    cached_bytes: u64,
}

impl<S> Default for Retention<S> {
    fn default() -> Self {
        let state = State {
            frequencies: Frequencies::new(),
            single_blocks: SingleBlocks::new(),
            filling: HashSet::default(),
            sample: HashMap::default(),
            sample_bits: 0,
            sample_bytes: 0,
            read_since_halving: 0,
            budget: None,
            growth: FIRST_GROWTH,
            reviews: VecDeque::new(),
            limits: Limits::NONE,
            next_review: 0,
        };
        Self { state: Mutex::new(state), short_budget: AtomicU64::new(0) }
    }
}

impl<S: Cacheable> Retention<S> {
    /// Returns how much of the cache this process has, if that is too little for what it reads.
    pub fn short_budget(&self) -> Option<u64> {
        Some(self.short_budget.load(Relaxed)).filter(|budget| *budget > 0)
    }

    /// Counts a read, and says what to do with the bytes that it read.
    pub fn judge(&self, read: &Read, stripe: impl FnOnce() -> S) -> Fate {
        let state = &mut *self.state.lock();
        state.frequencies.add(read.hash, read.weight.min(MAX_WEIGHT));
        let priority = state.priority(read.hash);
        let was_kept = state.frequencies.is_kept(read.hash);
        let is_kept =
            if was_kept { priority > state.limits.to_stay } else { state.limits.admit(priority, read.read_bytes) };
        state.frequencies.set_kept(read.hash, is_kept);
        if read.hash.leading_zeros() >= state.sample_bits {
            state.add_to_sample(read, is_kept, stripe);
        }
        match is_kept {
            false => Fate::Evict,
            true if state.filling.remove(&read.hash) => Fate::ActivateWhole,
            true if was_kept || state.budget.is_none() => Fate::Leave,
            true => Fate::Activate,
        }
    }

    /// Notes a read of one block of a stripe. Returns the blocks, read a while ago, that are now to be evicted.
    pub fn judge_block(&self, stripe_hash: u64, number: u32, bytes: u64, block: impl FnOnce() -> S) -> Vec<S> {
        let State { frequencies, single_blocks, budget, .. } = &mut *self.state.lock();
        let now = Instant::now();
        let hash = scramble((stripe_hash ^ u64::from(number)) as i64);
        single_blocks.note_read(hash, bytes, now, || (stripe_hash, block()));
        let expired = std::iter::from_fn(|| single_blocks.next_expired(now, budget.unwrap_or(u64::MAX)));
        expired.filter(|(stripe_hash, _)| !frequencies.is_kept(*stripe_hash)).map(|(_, block)| block).collect()
    }

    /// Is told of a stripe that is about to be read. If the kernel has evicted that, it must earn its place again.
    pub fn expect(&self, hash: u64, is_cached: impl FnOnce() -> bool) {
        let is_kept = self.state.lock().frequencies.is_kept(hash);
        if is_kept && !is_cached() {
            self.state.lock().frequencies.set_kept(hash, false);
        }
    }

    /// Whether a stripe of which only a part is needed should be read whole. If so, it is now kept.
    pub fn should_fill(&self, hash: u64, bytes: u64, is_part_cached: impl FnOnce() -> bool) -> bool {
        let has_earned =
            |state: &State<S>| state.frequencies.reads(hash) >= READS_TO_FILL.max(state.limits.to_enter - TIE_BREAK);
        if !has_earned(&self.state.lock()) || is_part_cached() {
            return false;
        }
        let state = &mut *self.state.lock();
        let is_admitted = state.limits.admit(state.priority(hash), bytes);
        if is_admitted {
            state.frequencies.set_kept(hash, true);
            // Those of a query that was cancelled are never judged.
            if state.filling.len() >= MAX_FILLING {
                state.filling.clear();
            }
            memory::charge_to_process(|| state.filling.insert(hash));
        }
        is_admitted
    }

    /// Takes the number of bytes that the process has ever read from the disk, and [`disk::pages_reclaimed`].
    pub fn review_if_due(&self, bytes_from_disk: u64, pages_reclaimed: impl FnOnce() -> Option<u64>) {
        let kept: Vec<(u64, S)> = {
            let state = &mut *self.state.lock();
            if bytes_from_disk < state.next_review {
                return;
            }
            state.next_review = u64::MAX;
            let kept = state.sample.iter().filter(|(hash, _)| state.frequencies.is_kept(**hash));
            kept.map(|(hash, sampled)| (*hash, sampled.stripe.clone())).collect()
        };
        // The kernel is asked without the lock.
        let found = kept.iter().map(|(hash, stripe)| (*hash, stripe.cached_bytes())).collect();
        let reclaimed = pages_reclaimed();
        let surplus = {
            let state = &mut *self.state.lock();
            let held = state.measure(found, reclaimed);
            let surplus = state.choose_limits();
            state.next_review = bytes_from_disk + (held / REVIEWS_FOR_EACH_BUDGET).max(MIN_BYTES_BETWEEN_REVIEWS);
            self.short_budget.store(state.budget.unwrap_or(0), Relaxed);
            surplus
        };
        surplus.iter().for_each(S::evict);
    }
}

impl<S: Cacheable> State<S> {
    fn priority(&self, hash: u64) -> f32 {
        let head_start = if self.frequencies.is_kept(hash) { HEAD_START } else { 0.0 };
        let tie_break = TIE_BREAK * scramble(hash as i64) as f32 / u64::MAX as f32;
        self.frequencies.reads(hash) + head_start + tie_break
    }

    fn add_to_sample(&mut self, read: &Read, is_kept: bool, stripe: impl FnOnce() -> S) {
        let sampled = self.sample.entry(read.hash).or_insert_with(|| {
            self.sample_bytes += read.bytes;
            Sampled { stripe: stripe(), bytes: read.bytes, cached_bytes: 0 }
        });
        if !is_kept {
            sampled.cached_bytes = 0;
        }
        self.read_since_halving += (read.bytes as f32 * read.weight.min(MAX_WEIGHT)) as u64;
        if self.read_since_halving > READS_BETWEEN_HALVINGS * self.sample_bytes.max(MIN_BYTES_BETWEEN_REVIEWS) {
            self.read_since_halving = 0;
            self.frequencies.halve();
            self.limits.halve();
            self.prune_sample();
        }
        while self.sample.len() > MAX_SAMPLE {
            self.sample_bits += 1;
            self.read_since_halving /= 2;
            self.prune_sample();
        }
    }

    /// Forgets the stripes that are no longer read, or no longer of the sample.
    fn prune_sample(&mut self) {
        self.sample.retain(|hash, _| hash.leading_zeros() >= self.sample_bits && self.frequencies.reads(*hash) > 0.0);
        self.sample_bytes = self.sample.values().map(|sampled| sampled.bytes).sum();
    }

    /// Sets the budget by what was found cached of the stripes that were kept. Returns the bytes that the process holds.
    fn measure(&mut self, found: Vec<(u64, Option<u64>)>, reclaimed: Option<u64>) -> u64 {
        let mut held = 0;
        let mut lost = 0;
        for (hash, cached) in found {
            let Some(cached) = cached else {
                self.sample_bytes -= self.sample.remove(&hash).map_or(0, |sampled| sampled.bytes);
                continue;
            };
            let Some(sampled) = self.sample.get_mut(&hash).filter(|_| self.frequencies.is_kept(hash)) else { continue };
            held += cached << self.sample_bits;
            lost += sampled.cached_bytes.saturating_sub(cached) << self.sample_bits;
            sampled.cached_bytes = cached;
            self.frequencies.set_kept(hash, cached > 0);
        }
        if self.reviews.len() >= REVIEWS_REMEMBERED {
            self.reviews.pop_front();
        }
        self.reviews.push_back(Review { held, reclaimed });
        let was_memory_short = reclaimed.is_none() || reclaimed != self.reviews[0].reclaimed;
        if was_memory_short && lost > share_of(held, TOLERATED_LOSS) {
            let max_held = self.reviews.iter().map(|review| review.held).max().unwrap_or(held);
            self.budget = Some(share_of(max_held, FILL).max(MIN_BYTES_BETWEEN_REVIEWS));
            self.growth = FIRST_GROWTH;
        } else if let Some(budget) = self.budget.as_mut().filter(|budget| held >= share_of(**budget, USED_UP)) {
            *budget += share_of(*budget, self.growth);
            self.growth = (ACCELERATION * self.growth).min(1.0);
        }
        held
    }

    /// Sets the limits until the next review. Returns the cached stripes of the sample that no longer fit.
    fn choose_limits(&mut self) -> Vec<S> {
        self.limits = Limits::NONE;
        let Some(budget) = self.budget else { return Vec::new() };
        let mut ranked: Vec<(f32, u64)> = self.sample.keys().map(|&hash| (self.priority(hash), hash)).collect();
        ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let mut limits = Limits { room: budget, turnover: share_of(budget, TURNOVER), ..Limits::NONE };
        let mut wanted = 0;
        let mut surplus = Vec::new();
        for (priority, hash) in ranked {
            let sampled = self.sample.get_mut(&hash).expect("it was ranked");
            let is_kept = self.frequencies.is_kept(hash);
            let bytes = if is_kept && sampled.cached_bytes > 0 { sampled.cached_bytes } else { sampled.bytes }
                << self.sample_bits;
            wanted += bytes;
            if wanted > budget {
                limits.to_enter = limits.to_enter.max(priority);
            }
            if !is_kept {
                continue;
            }
            if limits.to_stay == 0.0 && bytes <= limits.room {
                limits.room -= bytes;
                limits.to_replace = priority;
                continue;
            }
            limits.to_stay = limits.to_stay.max(priority);
            // A sample would no longer stand for the other stripes if it were treated better than they are.
            if self.sample_bits == 0 {
                sampled.cached_bytes = 0;
                self.frequencies.set_kept(hash, false);
                surplus.push(sampled.stripe.clone());
            }
        }
        if limits.to_stay > 0.0 {
            limits.room = 0;
        }
        if wanted > budget {
            self.limits = limits;
        } else {
            self.budget = None;
        }
        surplus
    }
}

fn share_of(bytes: u64, share: f64) -> u64 {
    (bytes as f64 * share) as u64
}
