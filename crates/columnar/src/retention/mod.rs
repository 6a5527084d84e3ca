//! Decides which of the bytes that a scan has read stay in the page cache.
//!
//! The kernel keeps what was read last. A scan that is larger than the cache then evicts everything, its own start
//! included, and the next one finds nothing. What saves the most reads is to keep the bytes that are read most *often*.
//! So each *stripe*, some blocks of one column, has a priority from its [`frequency`]. When a scan has finished with a
//! stripe whose priority is below a *threshold*, it evicts that stripe, and the kernel need not evict any other.
//!
//! No setting gives the size of the cache, which other processes and spill files share. It is measured. Each time that the
//! process has read a fair amount from the disk, it *reviews* a sample of the stripes. If the kernel has taken some that
//! were to be kept, the *budget* becomes what it has left. If not, the budget grows. The threshold is the priority down to
//! which the stripes fit in the budget.
//!
//! Invariant: nothing is evicted before the kernel has itself evicted something, so data that fits stays whole.
//! No answer depends on any of this.

mod frequency;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use memory::Global;
use parking_lot::Mutex;

use crate::FileBytes;
use crate::scramble::scramble;
use frequency::Frequencies;

const MAX_SAMPLE: usize = 2048;
/// A stripe that is cached is ahead by so many reads. Otherwise a scan would trade each stripe that it has yet to reach for
/// one that it has just counted.
const HEAD_START: f32 = 1.5;
/// Stripes that are read equally often are told apart by their hashes, which add up to so many reads.
const TIE_BREAK: f32 = 0.25;
/// Counts are halved when scans have read so many times the bytes of all the stripes that they use.
const READS_BETWEEN_HALVINGS: u64 = 16;
const REVIEWS_FOR_EACH_BUDGET: u64 = 8;
const MIN_BYTES_BETWEEN_REVIEWS: u64 = 4 << 20;
/// A smaller loss does not show that the cache is full.
const TOLERATED_LOSS: f64 = 0.002;
/// What the budget gives up at a review that finds a loss. Most losses come of a spill, which soon ends.
const DECAY: f64 = 0.005;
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

impl Cacheable for Stripe {
    fn cached_bytes(&self) -> Option<u64> {
        self.runs.iter().map(|run| Some(self.file.on_disk(run.clone())?.cached_bytes())).sum()
    }

    fn evict(&self) {
        self.runs.iter().filter_map(|run| self.file.on_disk(run.clone())).for_each(|range| range.evict());
    }
}

/// One read of a stripe, or of a share of it.
pub(crate) struct Read {
    /// Tells the stripe from all others.
    pub hash: u64,
    /// The whole stripe's.
    pub bytes: u64,
    pub share: f32,
}

pub(crate) struct Retention<S> {
    state: Mutex<State<S>>,
    /// The budget while some stripes do not fit in it, and otherwise zero.
    short_budget: AtomicU64,
}

struct State<S> {
    frequencies: Frequencies,
    /// The stripes whose hashes begin with `sample_bits` zeros. Each stands for two to the power of that many.
    sample: HashMap<u64, Sampled<S>>,
    sample_bits: u32,
    sample_bytes: u64,
    read_since_halving: u64,
    /// `None` while nothing says that the cache has a limit.
    budget: Option<u64>,
    growth: f64,
    /// What fitted at the last review.
    most_held: u64,
    /// The bytes of stripes that are not cached yet which may be kept before the next review.
    room: u64,
    threshold: f32,
    /// The count of bytes from the disk at which the next review is due.
    next_review: u64,
}

struct Sampled<S> {
    stripe: S,
    bytes: u64,
    /// `None` unless it was left in the cache. Then it is what the last review found there, if one has looked.
    cached_bytes: Option<u64>,
}

impl<S> Default for Retention<S> {
    fn default() -> Self {
        let state = State {
            frequencies: Frequencies::new(),
            sample: HashMap::default(),
            sample_bits: 0,
            sample_bytes: 0,
            read_since_halving: 0,
            budget: None,
            growth: FIRST_GROWTH,
            most_held: 0,
            room: u64::MAX,
            threshold: 0.0,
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

    /// Counts a read, and returns whether what it read should stay cached. If not, the caller evicts that.
    pub fn keeps(&self, read: &Read, stripe: impl FnOnce() -> S) -> bool {
        let state = &mut *self.state.lock();
        state.frequencies.add(read.hash, read.share);
        let needed = if state.frequencies.is_kept(read.hash) { 0 } else { (read.bytes as f32 * read.share) as u64 };
        let is_kept = state.priority(read.hash) >= state.threshold && needed <= state.room;
        if is_kept {
            state.room -= needed;
        }
        state.frequencies.set_kept(read.hash, is_kept);
        if read.hash.leading_zeros() >= state.sample_bits {
            state.add_to_sample(read, is_kept, stripe);
        }
        is_kept
    }

    pub fn is_kept(&self, hash: u64) -> bool {
        self.state.lock().frequencies.is_kept(hash)
    }

    /// Takes the number of bytes that the process has ever read from the disk.
    pub fn review_if_due(&self, bytes_from_disk: u64) {
        let kept: Vec<(u64, S)> = {
            let state = &mut *self.state.lock();
            if bytes_from_disk < state.next_review {
                return;
            }
            state.next_review = u64::MAX;
            let kept = state.sample.iter().filter(|(_, sampled)| sampled.cached_bytes.is_some());
            kept.map(|(hash, sampled)| (*hash, sampled.stripe.clone())).collect()
        };
        // The kernel is asked without the lock.
        let found = kept.iter().map(|(hash, stripe)| (*hash, stripe.cached_bytes())).collect();
        let surplus = {
            let state = &mut *self.state.lock();
            let held = state.measure(found);
            let surplus = state.choose_threshold();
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
            Sampled { stripe: stripe(), bytes: read.bytes, cached_bytes: None }
        });
        sampled.cached_bytes = is_kept.then(|| sampled.cached_bytes.unwrap_or(0));
        self.read_since_halving += (read.bytes as f32 * read.share) as u64;
        if self.read_since_halving > READS_BETWEEN_HALVINGS * self.sample_bytes.max(MIN_BYTES_BETWEEN_REVIEWS) {
            self.read_since_halving = 0;
            self.frequencies.halve();
            self.threshold = self.threshold.min((self.threshold + HEAD_START) / 2.0);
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
    fn measure(&mut self, found: Vec<(u64, Option<u64>)>) -> u64 {
        let mut held = 0;
        let mut lost = 0;
        for (hash, cached) in found {
            let Some(cached) = cached else {
                self.sample_bytes -= self.sample.remove(&hash).map_or(0, |sampled| sampled.bytes);
                continue;
            };
            let Some(sampled) = self.sample.get_mut(&hash) else { continue };
            let Some(before) = sampled.cached_bytes else { continue };
            held += cached << self.sample_bits;
            lost += before.saturating_sub(cached) << self.sample_bits;
            sampled.cached_bytes = (cached > 0).then_some(cached);
            self.frequencies.set_kept(hash, cached > 0);
        }
        let less = |bytes: u64, share: f64| (bytes as f64 * (1.0 - share)) as u64;
        if lost as f64 > tune("LOSS", TOLERATED_LOSS) * held as f64 {
            let fitting = less(held, tune("TURNOVER", TURNOVER)).max(MIN_BYTES_BETWEEN_REVIEWS);
            let before = self.budget.unwrap_or(self.most_held);
            self.budget = Some(less(before, tune("DECAY", DECAY)).max(fitting));
            self.growth = tune("GROWTH", FIRST_GROWTH);
            if tune("FIXED", 0.0) > 0.0 {
                self.budget = Some((tune("FIXED", 0.0) * 1e6) as u64);
            }
        } else if let Some(budget) = self.budget.as_mut().filter(|_| tune("FIXED", 0.0) == 0.0) {
            // A budget that is not used up says nothing about a larger one.
            if held >= less(*budget, 2.0 * tune("TURNOVER", TURNOVER)) {
                *budget += (*budget as f64 * self.growth) as u64;
                self.growth = (tune("ACCEL", ACCELERATION) * self.growth).min(1.0);
            }
        }
        self.most_held = less(held, TURNOVER);
        if tune("LOG", 0.0) > 0.0 {
            eprintln!(
                "REVIEW {} held {} lost {} budget {:?} threshold {} sample {}",
                std::process::id(),
                held >> 20,
                lost >> 20,
                self.budget.map(|b| b >> 20),
                self.threshold,
                self.sample_bytes >> 20
            );
        }
        held
    }

    /// Returns the stripes of the sample that are cached, and are now below the threshold.
    fn choose_threshold(&mut self) -> Vec<S> {
        self.threshold = 0.0;
        self.room = u64::MAX;
        let Some(budget) = self.budget else { return Vec::new() };
        let mut ranked: Vec<(f32, u64)> = self.sample.keys().map(|&hash| (self.priority(hash), hash)).collect();
        ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let mut total = 0;
        let overflows = |(_, hash): &(f32, u64)| {
            let sampled = &self.sample[hash];
            total += sampled.cached_bytes.filter(|cached| *cached > 0).unwrap_or(sampled.bytes) << self.sample_bits;
            total > budget
        };
        let Some(fitting) = ranked.iter().position(overflows) else {
            self.budget = None;
            return Vec::new();
        };
        self.threshold = ranked[fitting].0.next_up();
        let cached = ranked[..fitting].iter().filter_map(|(_, hash)| self.sample[hash].cached_bytes);
        let turnover = (budget as f64 * tune("TURNOVER", TURNOVER)) as u64;
        self.room = (budget + turnover).saturating_sub(cached.sum::<u64>() << self.sample_bits);
        let give_up = |(_, hash): &(f32, u64)| {
            let sampled = self.sample.get_mut(hash)?;
            sampled.cached_bytes.take()?;
            self.frequencies.set_kept(*hash, false);
            Some(sampled.stripe.clone())
        };
        ranked[fitting..].iter().filter_map(give_up).collect()
    }
}

pub(crate) fn tune(name: &str, default: f64) -> f64 {
    std::env::var(format!("TUNE_{name}")).map_or(default, |value| value.parse().unwrap())
}
