//! The policy over a model of the kernel's cache.
//!
//! As in Linux, what is read again moves from an inactive list to an active one. The oldest inactive stripe is evicted, and
//! the active list gives up its oldest while it has more than its share.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::*;

const STRIPE_BYTES: u64 = 512 << 10;

/// Stripes in the order in which they were added.
#[derive(Default)]
struct List {
    clock: u64,
    times: HashMap<u64, u64>,
    by_time: BTreeMap<u64, u64>,
}

impl List {
    fn add(&mut self, stripe: u64) {
        self.clock += 1;
        self.times.insert(stripe, self.clock);
        self.by_time.insert(self.clock, stripe);
    }

    fn remove(&mut self, stripe: u64) -> bool {
        self.times.remove(&stripe).and_then(|time| self.by_time.remove(&time)).is_some()
    }

    fn take_oldest(&mut self) -> u64 {
        let (_, oldest) = self.by_time.pop_first().unwrap();
        self.times.remove(&oldest);
        oldest
    }
}

#[derive(Default)]
struct Kernel {
    capacity: usize,
    active: List,
    inactive: List,
    misses: u64,
    evictions_asked: u64,
    reclaimed: u64,
}

impl Kernel {
    fn has(&self, stripe: u64) -> bool {
        self.active.times.contains_key(&stripe) || self.inactive.times.contains_key(&stripe)
    }

    fn remove(&mut self, stripe: u64) -> bool {
        self.active.remove(stripe) || self.inactive.remove(stripe)
    }

    fn read(&mut self, stripe: u64) {
        if self.remove(stripe) {
            return self.active.add(stripe);
        }
        self.misses += 1;
        self.inactive.add(stripe);
        let gigabytes = (self.capacity as u64 * STRIPE_BYTES) >> 30;
        let active_ratio = (10 * gigabytes).isqrt().max(1) as usize;
        while self.active.times.len() + self.inactive.times.len() > self.capacity {
            if self.inactive.times.len() * active_ratio < self.active.times.len() {
                self.inactive.add(self.active.take_oldest());
            }
            self.inactive.take_oldest();
            self.reclaimed += 1;
        }
    }
}

#[derive(Clone)]
struct Modelled(Rc<RefCell<Kernel>>, u64);

impl Cacheable for Modelled {
    fn cached_bytes(&self) -> Option<u64> {
        Some(STRIPE_BYTES * u64::from(self.0.borrow().has(self.1)))
    }

    fn evict(&self) {
        let kernel = &mut *self.0.borrow_mut();
        kernel.evictions_asked += 1;
        kernel.remove(self.1);
    }
}

struct Segment {
    kernel: Rc<RefCell<Kernel>>,
    retention: Retention<Modelled>,
}

impl Segment {
    fn with_cache_of(capacity: usize) -> Segment {
        Segment { kernel: Rc::new(Kernel { capacity, ..Kernel::default() }.into()), retention: Retention::default() }
    }

    /// Returns the share of the stripes that were cached.
    fn scan(&self, stripes: Range<u64>) -> f64 {
        let misses = || self.kernel.borrow().misses;
        let before = misses();
        for number in stripes.clone() {
            let hash = scramble(number as i64);
            self.retention.expect(hash, || self.kernel.borrow().has(number));
            self.kernel.borrow_mut().read(number);
            let stripe = Modelled(self.kernel.clone(), number);
            let read = Read { hash, bytes: STRIPE_BYTES, read_bytes: STRIPE_BYTES, weight: 1.0 };
            match self.retention.judge(&read, || stripe.clone()) {
                Fate::Leave => {}
                Fate::Activate | Fate::ActivateWhole => self.kernel.borrow_mut().read(number),
                Fate::Evict => stripe.evict(),
            }
            self.retention.review_if_due(misses() * STRIPE_BYTES, || Some(self.kernel.borrow().reclaimed));
        }
        1.0 - (misses() - before) as f64 / stripes.count() as f64
    }

    /// Returns the mean share that was cached, in the second half of so many scans.
    fn repeat(&self, times: usize, stripes: Range<u64>) -> f64 {
        let shares: Vec<f64> = (0..times).map(|_| self.scan(stripes.clone())).collect();
        shares[times / 2..].iter().sum::<f64>() / (times - times / 2) as f64
    }
}

#[test]
fn nothing_is_evicted_while_the_data_fits() {
    let segment = Segment::with_cache_of(1000);
    assert_eq!(segment.repeat(40, 0..900), 1.0);
    segment.scan(900..1000);
    assert_eq!(segment.kernel.borrow().evictions_asked, 0);
    assert_eq!(segment.retention.short_budget(), None);
}

#[test]
fn pages_that_go_while_memory_is_free_do_not_make_the_cache_seem_short() {
    let segment = Segment::with_cache_of(10_000);
    for first in (0..1000).step_by(200).cycle().take(20) {
        segment.scan(first..first + 200);
        for idle in (0..first).chain(first + 200..1000) {
            segment.kernel.borrow_mut().remove(idle);
        }
    }
    assert_eq!(segment.kernel.borrow().evictions_asked, 0);
    assert_eq!(segment.retention.short_budget(), None);
}

#[test]
fn a_repeated_scan_of_five_times_the_cache_finds_most_of_the_cache_useful() {
    for capacity in [200, 20_000] {
        let cached = Segment::with_cache_of(capacity).repeat(8, 0..5 * capacity as u64);
        assert!(cached > 0.16, "{cached} of 0.2, with {capacity} stripes");
    }
}

#[test]
fn a_long_scan_leaves_what_short_ones_often_read() {
    let segment = Segment::with_cache_of(200);
    segment.scan(1000..2000);
    for _ in 0..5 {
        segment.repeat(10, 0..50);
        segment.scan(1000..2000);
    }
    let cached = segment.scan(0..50);
    assert!(cached > 0.9, "{cached}");
}

#[test]
fn a_stripe_is_filled_once_reads_of_its_blocks_have_cost_more_than_scans_of_others() {
    let segment = Segment::with_cache_of(200);
    segment.repeat(8, 0..1000);
    let fetch = |number: u64, weight| {
        let read = Read { hash: scramble(number as i64), bytes: STRIPE_BYTES, read_bytes: 1, weight };
        segment.retention.expect(read.hash, || false);
        let is_filled = segment.retention.should_fill(read.hash, read.bytes, || false);
        let fate = segment.retention.judge(&read, || Modelled(segment.kernel.clone(), number));
        assert_eq!(is_filled, fate == Fate::ActivateWhole);
        is_filled
    };
    assert!(!(0..20).any(|_| fetch(5000, 0.02)), "requests are cheap");
    assert!(!fetch(5001, 1.0) && (0..20).any(|_| fetch(5001, 1.0)), "requests are dear");
}

#[test]
fn what_is_read_today_replaces_what_was_read_yesterday() {
    let segment = Segment::with_cache_of(200);
    segment.repeat(100, 0..1000);
    assert!(segment.repeat(100, 1000..1150) > 0.9);
}

#[test]
fn a_cache_that_grows_is_filled_again() {
    let segment = Segment::with_cache_of(100);
    segment.repeat(10, 0..1000);
    segment.kernel.borrow_mut().capacity = 1000;
    assert_eq!(segment.repeat(12, 0..1000), 1.0);
    assert_eq!(segment.retention.short_budget(), None);
}

#[test]
fn the_sample_does_not_grow_with_the_data() {
    let segment = Segment::with_cache_of(10_000);
    segment.scan(0..100_000);
    assert!(segment.retention.state.lock().sample.len() <= MAX_SAMPLE);
}
