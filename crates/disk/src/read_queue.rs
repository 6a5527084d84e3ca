//! Brings the bytes that scans will need into the page cache, in large requests and in a fair order.
//!
//! A scan submits a *batch* of ranges, and yields until they have all come. Threads of the queue's own make the
//! requests, and do the waiting.
//!
//! | Question | Answer |
//! |---|---|
//! | Who goes next? | The flow whose turn it is in a [`FairQueue`], and in that the oldest query of the lowest level. |
//! | What is a query's level? | It rises each time that what the query has asked for has grown [`LEVEL_RATIO`] times. |
//! | Can one starve? | Every [`OLDEST_EVERY`]th request is of the oldest batch. |
//! | How many at once? | The [`Depth`] grows while the disk answers quickly, and shrinks when requests queue in it. |
//!
//! So short queries pass long ones, and those of about one size finish one after another. Were they to advance together, all
//! would finish last, and what each had been brought would have to be kept for as long.
//!
//! For flows and the depth, a request counts by its [cost](crate::request_cost). What it must read is settled only when its turn comes.
//!
//! The queue is kept here, and not in the device, because other processes share that. Whatever bypasses the queue, such
//! as a commit's flush, a load's writes or the scrub, finds only a few requests of each process ahead of it.
//!
//! Invariant: loading is only a hint. Bytes that did not come, or were evicted again, are read by whoever needs them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use memory::{Account, FairQueue, Flow, Global, PendingBatch, Service, charge_to_process};
use model::Result;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::page_cache::PAGE_BYTES;
use crate::waits::wait_for_disk;
use crate::{FileRange, request_cost, staging, traffic};

/// Many devices take 128 pieces of memory in one request, and cached pages are scattered. More would be split anyway.
pub const REQUEST_BYTES: u64 = 512 << 10;
const OLDEST_EVERY: u64 = 4;
/// What a flow is charged for the largest request.
const FULL_CHARGE: Duration = Duration::from_millis(10);
/// A query is of the lowest level until it has asked for so much.
const FIRST_LEVEL_BYTES: u64 = 1 << 20;
const LEVEL_RATIO: u64 = 8;
/// Each request adds this to its query's bytes. The cost that has been learned would make a rank depend on when its query began.
const RANK_BYTES_PER_REQUEST: u64 = 16 << 10;
const MIN_DEPTH: f64 = 2.0;
const MAX_DEPTH: f64 = 32.0;
/// An idle disk of any kind answers sooner, so a slower request has waited behind others.
const CONGESTED: Duration = Duration::from_millis(30);
/// A query of a lower level than one whose request is under way need not wait for that to end, and may pass the depth by so many requests.
const OVERTAKING_REQUESTS: usize = 4;
const THREAD_STACK_BYTES: usize = 256 << 10;
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a thread that waits for a batch looks whether its work is still wanted.
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A pool replaces only so many threads. Beyond these, one that blocks goes first, lest it keep short queries from the pool.
const MAX_BLOCKED_THREADS: usize = 16;

static BLOCKED_THREADS: AtomicUsize = AtomicUsize::new(0);
/// A writer holds locks, so it ranks with queries that have read so many times less.
const WRITERS_DIVISOR: u64 = 32;

static QUEUE: Global<Mutex<Queue>> = Global::new(Mutex::default);
static HAS_WORK: Condvar = Condvar::new();
/// The queue's `threads` that are not idle. While there is none, nothing is under way.
static BUSY_THREADS: AtomicUsize = AtomicUsize::new(0);

/// A batch that has been submitted. Dropping it withdraws the requests that have not begun.
pub struct PendingReads {
    number: u64,
    progress: Arc<Progress>,
}

/// It pins what is staged for its batch.
#[derive(Default)]
struct Progress(Mutex<Outstanding>);

#[derive(Default)]
struct Outstanding {
    requests: usize,
    wakers: Vec<Waker>,
    waiting: Option<PendingBatch>,
}

impl Progress {
    fn add(&self, requests: usize) {
        self.0.lock().requests += requests;
    }

    fn end_one(&self) {
        let mut outstanding = self.0.lock();
        outstanding.requests -= 1;
        if outstanding.requests == 0 {
            outstanding.waiting = None;
            let wakers = std::mem::take(&mut outstanding.wakers);
            // Waking a task may drop it, and with it the batch, which takes this lock.
            drop(outstanding);
            wakers.into_iter().for_each(Waker::wake);
        }
    }
}

/// Asks for some ranges to be brought into the page cache, in this order.
pub fn read_ahead(account: &Account, ranges: &[FileRange]) -> PendingReads {
    charge_to_process(|| {
        let requests: VecDeque<_> = ranges.iter().flat_map(cut_into_requests).collect();
        let missing = requests.iter().filter(|range| !is_in_memory(range));
        let rank = Rank::after(account, missing.map(|range| range.length() + RANK_BYTES_PER_REQUEST).sum());
        if requests.is_empty() {
            return PendingReads { number: 0, progress: Arc::default() };
        }
        let mut queue = QUEUE.lock();
        let pending = queue.submit(requests, rank, account.service().clone());
        pending.progress.0.lock().waiting = Some(PendingBatch::begin(account.disk_use()));
        rouse_a_thread(queue);
        pending
    })
}

/// Whether the disk could run out of work that is as urgent as this query's. If not, reading further ahead would
/// only crowd the page cache.
pub fn should_read_further(account: &Account) -> bool {
    QUEUE.lock().has_room_at(flow_of(account.service()), Rank::after(account, 0))
}

/// A role's queries are all of one flow here. Their ranks tell the short from the long, by what each has read.
fn flow_of(service: &Service) -> Flow {
    Flow { class: memory::ServiceClass::Long, ..service.flow() }
}

/// A query's place in its flow. The lowest goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    level: u32,
    /// The id of its account, which is by age.
    query: u64,
}

impl Rank {
    /// Counts so many more bytes for a query.
    fn after(account: &Account, bytes: u64) -> Rank {
        let divisor = if account.service().terms().is_write { WRITERS_DIVISOR } else { 1 };
        let total = account.disk_use().add_bytes(bytes) / divisor;
        let level = (total / FIRST_LEVEL_BYTES).checked_ilog(LEVEL_RATIO).map_or(0, |level| level + 1);
        Rank { level, query: account.id() }
    }
}

/// Whether a range can be read without waiting.
pub fn is_ready_to_read(range: &FileRange) -> bool {
    let is_ready = |range: &FileRange| {
        let is_under_way = || QUEUE.lock().under_way.iter().any(|request| request.range.overlaps(range));
        range.is_cached() && (BUSY_THREADS.load(Relaxed) == 0 || !is_under_way())
    };
    staging::unstaged_parts(range).map_or_else(|| is_ready(range), |parts| parts.iter().all(is_ready))
}

fn is_in_memory(range: &FileRange) -> bool {
    without_staged_ends(range).is_none_or(|range| range.is_cached())
}

/// The stretch from the first byte that is needed and not staged to the last.
fn without_staged_ends(range: &FileRange) -> Option<FileRange> {
    let unstaged = |part: FileRange| staging::unstaged_parts(&part).unwrap_or_else(|| vec![part]);
    let parts: Vec<_> = range.needed_parts().into_iter().flat_map(unstaged).collect();
    Some(range.with_bytes(parts.first()?.bytes.start..parts.last()?.bytes.end))
}

/// The bytes that have been asked for, and not yet requested from the disk.
pub fn disk_backlog() -> u64 {
    QUEUE.lock().batches.values().flat_map(|batch| &batch.requests).map(FileRange::length).sum()
}

/// The pieces are of about one size, and begin at pages, so that no two share one.
fn cut_into_requests(range: &FileRange) -> impl Iterator<Item = FileRange> {
    let start = range.bytes.start - range.bytes.start % *PAGE_BYTES;
    let end = if range.bytes.is_empty() { start } else { range.bytes.end };
    let pieces = (end - start).div_ceil(REQUEST_BYTES).max(1);
    let step = (end - start).div_ceil(pieces).max(1).next_multiple_of(*PAGE_BYTES);
    (start..end).step_by(step as usize).map(move |start| range.with_bytes(start..end.min(start + step)))
}

impl PendingReads {
    pub fn is_done(&self) -> bool {
        self.progress.0.lock().requests == 0
    }

    /// Any number of tasks may wait for one batch.
    pub fn poll(&self, context: &Context<'_>) -> Poll<()> {
        charge_to_process(|| {
            let Outstanding { requests, wakers, .. } = &mut *self.progress.0.lock();
            if *requests == 0 {
                return Poll::Ready(());
            }
            if !wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                wakers.push(context.waker().clone());
            }
            Poll::Pending
        })
    }

    /// Blocks, for a caller that cannot yield. It fails only if its work is no longer wanted.
    pub fn wait(&self) -> Result<()> {
        struct Unpark(Thread);
        impl Wake for Unpark {
            fn wake(self: Arc<Self>) {
                self.0.unpark();
            }
        }
        if self.is_done() {
            return Ok(());
        }
        let waker = charge_to_process(|| Waker::from(Arc::new(Unpark(thread::current()))));
        if BLOCKED_THREADS.fetch_add(1, Relaxed) >= MAX_BLOCKED_THREADS {
            charge_to_process(|| {
                let mut queue = QUEUE.lock();
                if let Some(batch) = queue.withdraw(self.number) {
                    queue.insert(self.number, Batch { rank: Rank::default(), ..batch });
                }
            });
        }
        let outcome = wait_for_disk(|| {
            while self.poll(&Context::from_waker(&waker)).is_pending() {
                thread::park_timeout(CHECK_EVERY);
                memory::check_is_wanted()?;
            }
            Ok(())
        });
        BLOCKED_THREADS.fetch_sub(1, Relaxed);
        outcome
    }
}

impl Drop for PendingReads {
    fn drop(&mut self) {
        if !self.is_done() {
            // Closing a file can be slow, so the batch outlives the lock.
            let _withdrawn = charge_to_process(|| QUEUE.lock().withdraw(self.number));
            let _wakers = std::mem::take(&mut self.progress.0.lock().wakers);
        }
    }
}

struct Batch {
    /// Its query's, with these requests.
    rank: Rank,
    flow: Flow,
    service: Arc<Service>,
    requests: VecDeque<FileRange>,
    progress: Arc<Progress>,
}

struct Request {
    serial: u64,
    range: FileRange,
    rank: Rank,
    service: Arc<Service>,
    /// The requests of other batches that wait for it.
    sharers: Vec<FileRange>,
    /// Of each batch that needs some of its bytes.
    waiting: Vec<Arc<Progress>>,
}

impl Request {
    /// Stages what each of the batches that wait for it needs of its bytes.
    fn stage(&self) {
        let own = &self.range.bytes;
        let requests = std::iter::once(&self.range).chain(&self.sharers).zip(&self.waiting);
        for (range, progress) in requests.filter(|(range, _)| range.is_staged) {
            let common = range.with_bytes(range.bytes.start.max(own.start)..range.bytes.end.min(own.end));
            for part in common.needed_parts() {
                staging::stage(&part, &[Arc::downgrade(progress) as _]);
            }
        }
    }
}

#[derive(Default)]
struct Queue {
    /// By number, which is by age. None is empty.
    batches: BTreeMap<u64, Batch>,
    /// Each batch's rank and number.
    by_rank: FairQueue<(Rank, u64), ()>,
    batches_submitted: u64,
    under_way: Vec<Request>,
    requests_begun: u64,
    /// The relative cost of those that have begun since the last one of the batch that was then the oldest.
    since_the_oldest: f64,
    depth: Depth,
    threads: usize,
}

impl Queue {
    fn submit(&mut self, requests: VecDeque<FileRange>, rank: Rank, service: Arc<Service>) -> PendingReads {
        self.batches_submitted += 1;
        let number = self.batches_submitted;
        let progress = Arc::<Progress>::default();
        progress.add(requests.len());
        self.insert(number, Batch { rank, flow: flow_of(&service), service, requests, progress: progress.clone() });
        PendingReads { number, progress }
    }

    fn insert(&mut self, number: u64, batch: Batch) {
        self.by_rank.push(batch.flow, (batch.rank, number), ());
        self.batches.insert(number, batch);
    }

    fn withdraw(&mut self, number: u64) -> Option<Batch> {
        self.batches.remove(&number).inspect(|batch| self.by_rank.remove(batch.flow, (batch.rank, number)))
    }

    fn has_room_at(&self, flow: Flow, rank: Rank) -> bool {
        let as_urgent = self.by_rank.keys(flow).take_while(|(other, _)| *other <= rank);
        let mut requests = as_urgent.flat_map(|(_, number)| &self.batches[&number].requests);
        requests.nth(self.depth.limit()).is_none()
    }

    /// Whether another request may be under way, if the depth is so much greater. A small one takes only its share of a place.
    fn has_place(&self, extra: usize) -> bool {
        let taken: f64 = self.under_way.iter().map(|request| request.range.relative_cost()).sum();
        (taken.round() as usize) < self.depth.limit() + extra && self.under_way.len() < MAX_DEPTH as usize + extra
    }

    /// The batch whose next request may begin now.
    fn next_batch(&self) -> Option<u64> {
        let head = self.by_rank.head()?;
        let (rank, least) = head.key;
        let since_the_oldest = self.since_the_oldest.round() as u64;
        if self.has_place(0) {
            let is_for_the_oldest = since_the_oldest + 1 >= OLDEST_EVERY;
            return if is_for_the_oldest { self.batches.keys().next().copied() } else { Some(least) };
        }
        // Without the first limit, a stream of short queries could keep the depth exceeded, and starve the rest.
        let is_overtaking = since_the_oldest < OLDEST_EVERY * OLDEST_EVERY
            && self.under_way.iter().any(|request| request.rank.level > rank.level);
        (is_overtaking && self.has_place(OVERTAKING_REQUESTS)).then_some(least)
    }

    /// Returns the serial number and the range of a request that is now under way.
    fn begin(&mut self) -> Option<(u64, FileRange)> {
        loop {
            let number = self.next_batch()?;
            let is_oldest = self.batches.keys().next() == Some(&number);
            let mut batch = self.withdraw(number)?;
            let range = batch.requests.pop_front()?;
            let Batch { rank, flow, .. } = batch;
            let service = batch.service.clone();
            let progress = batch.progress.clone();
            let earlier = self.under_way.iter_mut().find(|request| request.range.overlaps(&range));
            let is_shared = earlier.is_some();
            if let Some(earlier) = earlier {
                let taken = &earlier.range.bytes;
                let rest = [taken.end..range.bytes.end, range.bytes.start..taken.start];
                for part in rest.into_iter().filter(|part| !part.is_empty()) {
                    batch.requests.push_front(range.with_bytes(part));
                    progress.add(1);
                }
                earlier.sharers.push(range.clone());
                earlier.waiting.push(progress.clone());
            }
            if !batch.requests.is_empty() {
                self.insert(number, batch);
            }
            if !is_shared {
                self.requests_begun += 1;
                let cost = range.relative_cost();
                self.since_the_oldest = if is_oldest { 0.0 } else { self.since_the_oldest + cost };
                let serial = self.requests_begun;
                self.by_rank.charge(flow, FULL_CHARGE.mul_f64(cost));
                self.under_way.push(Request {
                    serial,
                    range: range.clone(),
                    rank,
                    service,
                    sharers: Vec::new(),
                    waiting: vec![progress],
                });
                return Some((serial, range));
            }
        }
    }

    /// Whether a batch waits for some of these bytes to come with another's request.
    fn is_awaited(&self, bytes: &FileRange) -> bool {
        self.under_way.iter().flat_map(|request| &request.sharers).any(|sharer| sharer.needs(bytes))
    }

    /// `took` is `None` if the bytes were cached already, which says nothing of the disk.
    fn end(&mut self, serial: u64, took: Option<Duration>) -> Request {
        if let Some(took) = took {
            let is_full = !self.has_place(0);
            self.depth.note(took, serial, self.requests_begun, is_full);
        }
        let position = self.under_way.iter().position(|request| request.serial == serial);
        let sharers = self.under_way.len() as u32;
        let request = self.under_way.swap_remove(position.expect("a request ends once"));
        request.service.add_disk_time(took.unwrap_or_default() / sharers);
        request
    }
}

/// How many requests may be under way. It is found as TCP finds its window, with delay as the sign of congestion.
struct Depth {
    requests: f64,
    /// Requests up to this serial number were made before the last cut, and say nothing of its effect.
    cut_at: u64,
}

impl Default for Depth {
    fn default() -> Self {
        Self { requests: 2.0 * MIN_DEPTH, cut_at: 0 }
    }
}

impl Depth {
    fn limit(&self) -> usize {
        self.requests as usize
    }

    fn note(&mut self, took: Duration, serial: u64, latest_serial: u64, is_full: bool) {
        if took >= CONGESTED && serial > self.cut_at {
            self.requests = (self.requests / 2.0).max(MIN_DEPTH);
            self.cut_at = latest_serial;
        } else if took < CONGESTED && is_full {
            self.requests = (self.requests + 1.0 / self.requests).min(MAX_DEPTH);
        }
    }
}

/// If a request may begin, sees that a thread comes for it. That one will do the same for the next.
fn rouse_a_thread(mut queue: MutexGuard<Queue>) {
    if queue.next_batch().is_none() || HAS_WORK.notify_one() || queue.threads > queue.under_way.len() {
        return;
    }
    queue.threads += 1;
    drop(queue);
    if thread::Builder::new().name("disk".to_owned()).stack_size(THREAD_STACK_BYTES).spawn(serve).is_ok() {
        return;
    }
    let mut queue = QUEUE.lock();
    queue.threads -= 1;
    if queue.threads == 0 {
        // Nobody would serve them, so their scans must read for themselves.
        queue.by_rank = FairQueue::default();
        let batches = std::mem::take(&mut queue.batches);
        drop(queue);
        batches.values().for_each(|batch| batch.requests.iter().for_each(|_| batch.progress.end_one()));
    }
}

fn serve() {
    loop {
        let mut queue = QUEUE.lock();
        let mut has_idled = false;
        let (serial, range) = loop {
            if let Some(request) = queue.begin() {
                break request;
            }
            if has_idled {
                queue.threads -= 1;
                return;
            }
            has_idled = HAS_WORK.wait_for(&mut queue, THREAD_IDLE_TIMEOUT).timed_out();
        };
        BUSY_THREADS.fetch_add(1, Relaxed);
        rouse_a_thread(queue);
        let start = Instant::now();
        let missing = without_staged_ends(&range).and_then(|range| range.missing_part());
        if let Some((part, _)) = &missing {
            part.load();
            traffic::note_scan_read();
        }
        let took = missing.as_ref().map(|_| start.elapsed());
        if took >= Some(CONGESTED) {
            request_cost::note_congestion();
        }
        // While the request is under way, nobody takes its gaps to be cached.
        let gaps = missing.iter().flat_map(|(_, gaps)| gaps);
        gaps.filter(|gap| !QUEUE.lock().is_awaited(gap)).for_each(FileRange::evict);
        let request = QUEUE.lock().end(serial, took);
        BUSY_THREADS.fetch_sub(1, Relaxed);
        request.stage();
        request.waiting.iter().for_each(|progress| progress.end_one());
    }
}

#[cfg(test)]
mod tests {
    use std::mem::ManuallyDrop;

    use super::*;
    use crate::page_cache::tests::cold_file;

    const MIB: u64 = 1 << 20;

    /// A queue without threads, for a disk whose requests all cost the same. Each batch is in a mebibyte of the file that has its rank for a number.
    struct Rig {
        queue: Queue,
        file: FileRange,
    }

    /// Its tens are its level.
    fn rank_of(number: u64) -> Rank {
        Rank { level: number as u32 / 10, query: number }
    }

    impl Rig {
        fn new() -> Rig {
            let queue = Queue { depth: Depth { requests: MIN_DEPTH, cut_at: 0 }, ..Queue::default() };
            Rig {
                queue,
                file: FileRange::new(Arc::new(tempfile::tempfile().unwrap()), 0..0).with_request_cost(u32::MAX),
            }
        }

        /// The result is never dropped, since that would withdraw a batch from the process's queue.
        fn submit(&mut self, rank: u64, requests: u64) -> ManuallyDrop<PendingReads> {
            let request = |number| self.file.with_bytes(rank * MIB + number..rank * MIB + number + 1);
            ManuallyDrop::new(self.queue.submit((0..requests).map(request).collect(), rank_of(rank), Arc::default()))
        }

        fn begin(&mut self) -> Option<u64> {
            self.queue.begin().map(|(_, range)| range.bytes.start / MIB)
        }

        fn end_all(&mut self, took: Duration) {
            while let Some(serial) = self.queue.under_way.first().map(|request| request.serial) {
                self.queue.end(serial, Some(took)).waiting.iter().for_each(|progress| progress.end_one());
            }
        }
    }

    #[test]
    fn a_query_that_has_read_little_goes_first_and_the_oldest_still_gets_a_share() {
        let mut rig = Rig::new();
        rig.submit(100, 10);
        rig.submit(50, 10);
        rig.submit(1, 5);
        let order = [(); 8].map(|()| (rig.begin().unwrap(), rig.end_all(CONGESTED)).0);
        assert_eq!(order, [1, 1, 1, 100, 1, 1, 50, 100]);
    }

    #[test]
    fn a_long_scan_gets_half_of_the_requests_beside_another_roles_many_shorter_ones() {
        let mut rig = Rig::new();
        for (role, rank) in (1..=20).map(|rank| (1, rank)).chain([(2, 100)]) {
            let service = Arc::<Service>::default();
            let tenant = model::catalog::Tenant::of_role(model::RoleId(role));
            service.set_terms(model::catalog::ServiceTerms { tenant, ..Default::default() }, 1);
            let requests = (rank * MIB..).take(100).map(|start| rig.file.with_bytes(start..start + 1));
            std::mem::forget(rig.queue.submit(requests.collect(), rank_of(rank), service));
        }
        let order = [(); 100].map(|()| (rig.begin().unwrap(), rig.end_all(CONGESTED)).0);
        assert!((49..=51).contains(&order.iter().filter(|rank| **rank == 100).count()), "{order:?}");
    }

    #[test]
    fn a_younger_query_passes_an_older_only_while_it_has_asked_for_far_less() {
        let older = Account::standalone(0);
        let younger = older.broker().account(0, false);
        assert!(Rank::after(&older, 6 * MIB) > Rank::after(&younger, MIB / 2));
        assert!(Rank::after(&older, 0) < Rank::after(&younger, MIB));
        assert!(Rank::after(&older, 2 * MIB) > Rank::after(&younger, 0));
    }

    #[test]
    fn only_a_much_shorter_query_passes_the_depth() {
        let mut rig = Rig::new();
        rig.submit(109, 10);
        assert_eq!([(); 3].map(|()| rig.begin()), [Some(109), Some(109), None]);
        rig.submit(100, 10);
        assert_eq!(rig.begin(), None);
        rig.submit(1, 10);
        assert_eq!(std::iter::from_fn(|| rig.begin()).collect::<Vec<_>>(), [1; OVERTAKING_REQUESTS]);
    }

    #[test]
    fn many_small_requests_take_the_place_of_a_large_one_where_bandwidth_is_short() {
        let under_way = |request_cost| {
            let mut rig = Rig::new();
            rig.file = rig.file.with_request_cost(request_cost);
            rig.submit(1, 100);
            std::iter::from_fn(|| rig.begin()).count()
        };
        assert_eq!([8 << 10, 64 << 10, 512 << 10].map(under_way), [MAX_DEPTH as usize, 14, 3]);
    }

    #[test]
    fn the_depth_fills_a_quick_disk_and_backs_off_from_a_congested_one() {
        let mut rig = Rig::new();
        rig.submit(1, 100_000);
        let mut depth_after = |rounds, took| {
            for _ in 0..rounds {
                while rig.begin().is_some() {}
                rig.end_all(took);
            }
            rig.queue.depth.limit()
        };
        let depths =
            [depth_after(1000, Duration::from_millis(1)), depth_after(1, CONGESTED), depth_after(9, CONGESTED)];
        assert_eq!(depths, [32, 16, 2]);
    }

    #[test]
    fn bytes_that_are_on_their_way_are_not_requested_again() {
        let mut rig = Rig::new();
        let mut submit = |bytes| {
            ManuallyDrop::new(rig.queue.submit([rig.file.with_bytes(bytes)].into(), rank_of(1), Arc::default()))
        };
        let batches = [submit(0..100), submit(20..80), submit(50..150)];
        let requested: Vec<_> = std::iter::from_fn(|| rig.queue.begin()).map(|(_, range)| range.bytes).collect();
        assert_eq!(requested, [0..100, 100..150]);
        assert!(!batches.iter().any(|batch| batch.is_done()));
        rig.end_all(CONGESTED);
        assert!(batches.iter().all(|batch| batch.is_done()));
    }

    #[test]
    fn a_task_may_look_at_its_batch_as_it_is_woken() {
        struct Looks(Arc<Progress>);
        impl Wake for Looks {
            fn wake(self: Arc<Self>) {
                assert_eq!(self.0.0.try_lock().map(|outstanding| outstanding.requests), Some(0));
            }
        }
        let mut rig = Rig::new();
        let batch = rig.submit(1, 1);
        let task = Arc::new(Looks(batch.progress.clone()));
        assert!(batch.poll(&Context::from_waker(&task.clone().into())).is_pending());
        rig.begin();
        rig.end_all(CONGESTED);
        assert_eq!(Arc::strong_count(&task), 1);
    }

    #[test]
    fn a_long_range_is_cut_evenly_at_pages() {
        let range = Rig::new().file.with_bytes(100..1200 << 10);
        let pieces: Vec<_> = cut_into_requests(&range).map(|piece| piece.bytes).collect();
        assert_eq!((pieces.len(), pieces[0].start, pieces[2].end), (3, 0, 1200 << 10));
        assert!(pieces.windows(2).all(|pair| pair[0].end == pair[1].start && pair[1].start % *PAGE_BYTES == 0));
    }

    #[test]
    fn only_what_was_cached_of_a_gap_stays_cached() {
        const PART: u64 = 64 << 10;
        let Some(whole) = cold_file(5 * PART) else { return };
        let parts = [0, 1, 2, 3, 4].map(|number| whole.with_bytes(number * PART..(number + 1) * PART));
        whole.with_bytes(3 * PART..3 * PART + 1).load();
        let request = whole.with_gaps(&[parts[1].bytes.clone(), parts[3].bytes.clone()]);
        read_ahead(&Account::standalone(0), &[request]).wait().unwrap();
        assert_eq!(parts.map(|part| part.cached_bytes()), [PART, 0, PART, *PAGE_BYTES, PART]);
    }

    #[test]
    fn what_was_staged_is_read_from_memory_though_the_cache_has_lost_it() {
        const PART: u64 = 64 << 10;
        let Some(whole) = cold_file(3 * PART) else { return };
        let parts = [0, 1, 2].map(|number| whole.with_bytes(number * PART..(number + 1) * PART));
        let request = whole.with_bytes(0..3 * PART).with_gaps(&[parts[1].bytes.clone()]).staged_if(true);
        crate::stage_in_memory_of(Account::standalone(64 << 20).broker());
        let batch = read_ahead(&Account::standalone(0), &[request]);
        batch.wait().unwrap();
        whole.evict();
        assert_eq!(parts.each_ref().map(is_ready_to_read), [true, false, true]);

        let mut staged = vec![0; 2 * PART as usize];
        crate::read_exact_at(&whole.file, &mut staged[..100], 7).unwrap();
        assert_eq!(parts[0].cached_bytes(), 0, "the disk was not read");
        crate::read_exact_at(&whole.file, &mut staged, PART / 2).unwrap();
        let mut stored = vec![0; staged.len()];
        std::os::unix::fs::FileExt::read_exact_at(&*whole.file, &mut stored, PART / 2).unwrap();
        assert!(staged == stored);
    }

    #[test]
    fn batches_from_many_threads_all_arrive() {
        let Some(whole) = cold_file(16 * MIB) else { return };
        thread::scope(|scope| {
            for part in (0..14).map(|start| whole.with_bytes(start * MIB + start..(start + 2) * MIB)) {
                scope.spawn(move || {
                    let account = Account::standalone(0);
                    drop(read_ahead(&account, std::slice::from_ref(&part)));
                    read_ahead(&account, std::slice::from_ref(&part)).wait().unwrap();
                    assert!(part.is_cached());
                });
            }
        });
    }
}
