//! The policy over a model of the kernel's cache, which evicts whatever was used least recently.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::*;

const STRIPE_BYTES: u64 = 512 << 10;

#[derive(Default)]
struct Kernel {
    capacity: usize,
    clock: u64,
    last_use: HashMap<u64, u64>,
    by_last_use: BTreeMap<u64, u64>,
    misses: u64,
    evictions_asked: u64,
}

impl Kernel {
    fn remove(&mut self, stripe: u64) -> bool {
        self.last_use.remove(&stripe).and_then(|time| self.by_last_use.remove(&time)).is_some()
    }

    fn read(&mut self, stripe: u64) {
        self.misses += u64::from(!self.remove(stripe));
        self.clock += 1;
        self.last_use.insert(stripe, self.clock);
        self.by_last_use.insert(self.clock, stripe);
        while self.last_use.len() > self.capacity {
            let (_, oldest) = self.by_last_use.pop_first().unwrap();
            self.last_use.remove(&oldest);
        }
    }
}

#[derive(Clone)]
struct Modelled(Rc<RefCell<Kernel>>, u64);

impl Cacheable for Modelled {
    fn cached_bytes(&self) -> Option<u64> {
        Some(STRIPE_BYTES * u64::from(self.0.borrow().last_use.contains_key(&self.1)))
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
            self.kernel.borrow_mut().read(number);
            let stripe = Modelled(self.kernel.clone(), number);
            let read = Read { hash: scramble(number as i64), bytes: STRIPE_BYTES, share: 1.0 };
            if !self.retention.keeps(&read, || stripe.clone()) {
                stripe.evict();
            }
            self.retention.review_if_due(misses() * STRIPE_BYTES);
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
fn a_repeated_scan_of_five_times_the_cache_finds_most_of_the_cache_useful() {
    for capacity in [200, 20_000] {
        let cached = Segment::with_cache_of(capacity).repeat(8, 0..5 * capacity as u64);
        assert!(cached > 0.14, "{cached} of 0.2, with {capacity} stripes");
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
    assert!(segment.scan(0..50) > 0.9);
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
