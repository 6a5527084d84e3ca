//! Shares a process's worker threads between roles, and between each role's queries, so that short ones stay quick beside heavy ones.
//!
//! Workers are async tasks that give up their thread at the end of a *slice*. A [`FairQueue`] chooses the role and the class
//! of query that goes next. Within those, a task that becomes ready is given a due time: now, plus a handicap that grows
//! with the processor time that its query has had in this process. The task due first runs first. A new query therefore
//! passes every heavy one, and because the handicap is bounded, nothing starves.
//!
//! A task that gives up its thread comes back to cold caches. So the slice grows with the handicap too, and heavy queries
//! seldom take turns among themselves. It is cut short when a much lighter query is next, or one whose flow is owed its turn.
//!
//! A slice ends only between batches. If one batch takes far longer, its thread leaves the pool at a preemption point, and
//! ends once the batch is done. Another thread takes its place. So it does if it must wait for the disk in the middle of a batch.

use std::cell::{Cell, RefCell};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use async_task::{ScheduleInfo, WithInfo};
use futures::FutureExt;
use memory::{Account, FairQueue, Flow, Service, ThreadPool, Wanted};
use model::{Result, SqlError};
use parking_lot::{Condvar, Mutex};

const MIN_SLICE: Duration = Duration::from_millis(1);
/// Beyond the least, a slice is this part of the handicap.
const HANDICAP_PER_SLICE: u32 = 16;
/// A query is much lighter than one whose handicap is this many times its own.
const HEAVIER_FACTOR: u32 = 3;
/// A query waits this many times as long as it has run ...
const HANDICAP_FACTOR: u32 = 4;
/// ... but never longer than this behind tasks that became ready after it.
const MAX_HANDICAP: Duration = Duration::from_millis(200);
const NO_FLOW: u64 = u64::MAX;
/// Well over the longest slice.
const TIMEOUT: Duration = Duration::from_millis(20);
/// With this many absent threads for each of its own, a pool's timeout falls to [`MIN_SLICE`].
const CROWD_PER_THREAD: usize = 4;
/// While so many are absent, a thread that waits for the disk stays in the pool. Each holds its stack.
const MAX_ABSENT_FOR_THE_DISK: usize = 32;
/// Plans and expressions are walked by recursion. Only the pages that are touched become resident.
const STACK_BYTES: usize = 256 << 20;
/// A worker that has had nothing to do for this long gives up the freed memory that it keeps for itself.
const IDLE_AFTER: Duration = Duration::from_secs(2);

thread_local! {
    static SLICE: RefCell<Option<Slice>> = const { RefCell::new(None) };
    static HAS_LEFT: Cell<bool> = const { Cell::new(false) };
}

/// The turn of the task that a thread is running.
struct Slice {
    start: Instant,
    /// The thread's processor time at the start.
    worked_before: Duration,
    handicap: Duration,
    flow: Flow,
    pool: Arc<Pool>,
}

impl Slice {
    fn is_over(&self, now: Instant) -> bool {
        let elapsed = now - self.start;
        elapsed >= MIN_SLICE
            && (elapsed >= self.handicap / HANDICAP_PER_SLICE || HAS_LEFT.get() || self.should_give_way())
    }

    fn should_give_way(&self) -> bool {
        let next_handicap = Duration::from_nanos(self.pool.next_handicap_nanos.load(Relaxed));
        let owed = self.pool.owed_flow.load(Relaxed);
        next_handicap < self.handicap / HEAVIER_FACTOR || owed != NO_FLOW && owed != self.flow.id()
    }
}

/// Whether the task on this thread should let others run.
pub fn slice_is_over(now: Instant) -> bool {
    SLICE.with_borrow(|slice| slice.as_ref().is_some_and(|slice| slice.is_over(now)))
}

/// A handle to a spawned task. Dropping the handle cancels the task.
pub type Task<T> = async_task::Task<Result<T>, Arc<Usage>>;
type Runnable = async_task::Runnable<Arc<Usage>>;

/// What the tasks of one query share.
pub struct Usage {
    /// Processor time, so no wait for a disk, a lock or a processor counts.
    nanos: AtomicU64,
    /// The furthest that a slice had gone when it waited for a turn. `nanos` has it only once it ends, which may be never.
    overrun_nanos: AtomicU64,
    service: Arc<Service>,
    /// The runtime that owns the sockets and timers that the tasks use.
    runtime: tokio::runtime::Handle,
}

impl Usage {
    fn handicap(&self) -> Duration {
        (Duration::from_nanos(self.nanos.load(Relaxed)) * HANDICAP_FACTOR).min(MAX_HANDICAP)
    }
}

/// The threads end when it is dropped and they have nothing left to do.
pub struct Scheduler {
    pool: Arc<Pool>,
}

struct Pool {
    /// It changes only under the queue's lock.
    threads: AtomicUsize,
    has_low_priority: AtomicBool,
    queue: Mutex<Queue>,
    work: Condvar,
    /// The threads that have left it, and are still at their tasks.
    absent: AtomicUsize,
    /// The time that tasks have spent ready or running.
    task_nanos: AtomicU64,
    /// The handicap of the task that is due first, for running tasks to read without the lock.
    next_handicap_nanos: AtomicU64,
    /// The id of that task's flow, if it is owed its turn.
    owed_flow: AtomicU64,
}

#[derive(Default)]
struct Queue {
    /// By due time, then by arrival. Each task has the time at which it became ready.
    ready: FairQueue<(Instant, u64), (Runnable, Instant)>,
    /// The flow of each task that has a thread.
    running: Vec<Flow>,
    arrivals: u64,
    sleeping: usize,
    /// How many threads are to end, since the pool has shrunk.
    surplus: usize,
    closed: bool,
}

impl Scheduler {
    pub fn new(threads: usize) -> Self {
        let pool = Arc::new(Pool {
            threads: AtomicUsize::new(0),
            has_low_priority: AtomicBool::new(false),
            queue: Mutex::default(),
            work: Condvar::new(),
            absent: AtomicUsize::new(0),
            task_nanos: AtomicU64::new(0),
            next_handicap_nanos: AtomicU64::new(u64::MAX),
            owed_flow: AtomicU64::new(NO_FLOW),
        });
        let scheduler = Self { pool };
        scheduler.resize(threads).expect("a starting process can start threads");
        scheduler
    }

    /// A thread that is no longer wanted ends after its slice.
    pub fn resize(&self, threads: usize) -> std::io::Result<()> {
        let threads = threads.max(1);
        let pool = &self.pool;
        memory::allow_turns(threads);
        let mut queue = pool.queue.lock();
        while pool.threads() < threads {
            pool.start_thread()?;
            pool.threads.fetch_add(1, Relaxed);
        }
        queue.surplus += pool.threads.swap(threads, Relaxed) - threads;
        if queue.surplus > 0 {
            pool.work.notify_all();
        }
        Ok(())
    }

    /// From their next slices on, and for good, its threads give way to the machine's others.
    pub fn lower_priority(&self) {
        self.pool.has_low_priority.store(true, Relaxed);
    }

    pub fn threads(&self) -> usize {
        self.pool.threads()
    }

    pub fn task_time(&self) -> Duration {
        Duration::from_nanos(self.pool.task_nanos.load(Relaxed))
    }

    /// Must be called on a tokio runtime.
    pub fn admit(&self, memory: Account) -> Spawner {
        let runtime = tokio::runtime::Handle::current();
        let usage = Usage {
            nanos: AtomicU64::new(0),
            overrun_nanos: AtomicU64::new(0),
            service: memory.service().clone(),
            runtime,
        };
        Spawner { pool: self.pool.clone(), usage: Arc::new(usage), memory, wanted: Wanted::default() }
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        self.pool.queue.lock().closed = true;
        self.pool.work.notify_all();
    }
}

/// A pool, as the task that one of its threads is running sees it.
struct Workers {
    pool: Arc<Pool>,
    usage: Arc<Usage>,
}

impl ThreadPool for Workers {
    fn timeout(&self) -> Duration {
        // Hundreds of long tasks would together keep every thread for seconds.
        if self.pool.absent.load(Relaxed) < CROWD_PER_THREAD * self.pool.threads() { TIMEOUT } else { MIN_SLICE }
    }

    fn leave(&self, wait: &mut dyn FnMut()) {
        let worked_before = SLICE.with_borrow(|slice| slice.as_ref().map(|slice| slice.worked_before));
        let overrun = worked_before.map_or(Duration::ZERO, |before| memory::processor_time() - before);
        self.usage.overrun_nanos.fetch_max(overrun.as_nanos() as u64, Relaxed);
        self.pool.replace_this_thread();
        wait();
    }

    fn block(&self, wait: &mut dyn FnMut()) {
        if self.pool.absent.load(Relaxed) < MAX_ABSENT_FOR_THE_DISK {
            self.pool.replace_this_thread();
        }
        wait();
    }
}

impl Pool {
    fn threads(&self) -> usize {
        self.threads.load(Relaxed)
    }

    fn replace_this_thread(self: &Arc<Self>) {
        if !HAS_LEFT.get() && self.start_thread().is_ok() {
            HAS_LEFT.set(true);
            self.absent.fetch_add(1, Relaxed);
        }
    }

    fn start_thread(self: &Arc<Self>) -> std::io::Result<()> {
        let pool = self.clone();
        std::thread::Builder::new().name("worker".to_owned()).stack_size(STACK_BYTES).spawn(|| pool.serve()).map(drop)
    }

    fn serve(self: Arc<Self>) {
        // The pool has its size once whoever is starting its threads has let go.
        drop(self.queue.lock());
        memory::share_thread_caches(self.threads());
        let mut worked_before = memory::processor_time();
        let mut has_low_priority = false;
        while let Some((flow, task, ready_since)) = self.next() {
            if !has_low_priority && self.has_low_priority.load(Relaxed) {
                memory::lower_thread_priority();
                has_low_priority = true;
            }
            let usage = task.metadata().clone();
            let _runtime = usage.runtime.enter();
            let start = Instant::now();
            SLICE.set(Some(Slice { start, worked_before, handicap: usage.handicap(), flow, pool: self.clone() }));
            task.run();
            let end = Instant::now();
            let worked = memory::processor_time();
            usage.nanos.fetch_add((worked - worked_before).as_nanos() as u64, Relaxed);
            usage.service.add_processor_time(worked - worked_before);
            self.end_slice(flow, worked - worked_before);
            worked_before = worked;
            self.task_nanos.fetch_add((end - ready_since).as_nanos() as u64, Relaxed);
            if HAS_LEFT.get() {
                self.absent.fetch_sub(1, Relaxed);
                // If the task has put itself back, it has woken nobody.
                self.work.notify_one();
                return;
            }
        }
    }

    fn end_slice(&self, flow: Flow, worked: Duration) {
        let mut queue = self.queue.lock();
        let position = queue.running.iter().position(|running| *running == flow);
        queue.running.swap_remove(position.expect("a slice ends once"));
        queue.ready.charge(flow, worked / self.threads() as u32);
    }

    fn next(&self) -> Option<(Flow, Runnable, Instant)> {
        let mut queue = self.queue.lock();
        loop {
            if queue.surplus > 0 {
                queue.surplus -= 1;
                // A task may have counted on this thread.
                self.work.notify_one();
                return None;
            }
            if let Some((flow, key)) = queue.ready.head().map(|head| (head.flow, head.key)) {
                let (task, ready_since) = queue.ready.remove(flow, key);
                queue.running.push(flow);
                self.announce_next(&queue);
                return Some((flow, task, ready_since));
            }
            if queue.closed {
                return None;
            }
            queue.sleeping += 1;
            let is_idle = self.work.wait_for(&mut queue, IDLE_AFTER).timed_out();
            if is_idle && queue.ready.is_empty() && queue.surplus == 0 && !queue.closed {
                memory::flush_thread_cache();
                self.work.wait(&mut queue);
            }
            queue.sleeping -= 1;
        }
    }

    fn announce_next(&self, queue: &Queue) {
        let next = queue.ready.head();
        self.owed_flow.store(next.as_ref().filter(|next| next.is_owed).map_or(NO_FLOW, |next| next.flow.id()), Relaxed);
        let nanos = next.map_or(u64::MAX, |next| {
            let (due, _) = next.key;
            let (_, ready_since) = next.item;
            (due - *ready_since).as_nanos() as u64
        });
        self.next_handicap_nanos.store(nanos, Relaxed);
    }

    fn enqueue(&self, task: Runnable, info: ScheduleInfo) {
        let now = Instant::now();
        let due = now + task.metadata().handicap();
        let flow = task.metadata().service.flow();
        let mut queue = self.queue.lock();
        queue.arrivals += 1;
        let arrival = queue.arrivals;
        queue.ready.push(flow, (due, arrival), (task, now));
        self.announce_next(&queue);
        // A task that yields is put back by its own thread, which is about to look for work itself.
        let needs_thread = queue.sleeping > 0 && !info.woken_while_running;
        drop(queue);
        if needs_thread {
            self.work.notify_one();
        }
    }
}

/// Starts the tasks of one query.
#[derive(Clone)]
pub struct Spawner {
    pool: Arc<Pool>,
    usage: Arc<Usage>,
    memory: Account,
    pub wanted: Wanted,
}

fn despite_panics<T>(memory: Account, work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
    AssertUnwindSafe(work).catch_unwind().map(move |outcome| {
        let outcome = outcome.unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            Err(SqlError::internal(format!("the executor failed: {}", text.unwrap_or("no reason was given"))))
        });
        // A refused allocation unwinds one task, and may make the query's others fail in any way.
        outcome.map_err(|error| memory.cancellation().unwrap_or(error))
    })
}

impl Spawner {
    /// Its tasks then stop even in the middle of a batch, once nobody waits for them.
    pub fn while_wanted(self, wanted: Wanted) -> Self {
        Self { wanted, ..self }
    }

    /// A panic in the task becomes its error, so that a bug fails one query rather than the process.
    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Task<T> {
        let mut work = Box::pin(work);
        let memory = self.memory.clone();
        let workers = Workers { pool: self.pool.clone(), usage: self.usage.clone() };
        let wanted = self.wanted.clone();
        let guarded = despite_panics(
            self.memory.clone(),
            std::future::poll_fn(move |context| {
                let check = || wanted.check();
                memory.preemptible(&workers, || memory::watching(&check, || memory.step(|| work.poll_unpin(context))))
            }),
        );
        let pool = self.pool.clone();
        let schedule = WithInfo(move |task, info| memory::charge_to_process(|| pool.enqueue(task, info)));
        let builder = async_task::Builder::new().metadata(self.usage.clone());
        // `async_task` ends the process if it is refused a block.
        let (runnable, task) = memory::sharing_state(|| builder.spawn(|_| guarded, schedule));
        runnable.schedule();
        task
    }

    /// Like [`Self::spawn`], but the caller's own task does the work. It must be far shorter than waking a thread.
    pub fn in_place<T, F: Future<Output = Result<T>>>(&self, work: F) -> impl Future<Output = Result<T>> + use<T, F> {
        let mut work = Box::pin(work);
        let memory = self.memory.clone();
        despite_panics(memory.clone(), std::future::poll_fn(move |context| memory.step(|| work.poll_unpin(context))))
    }

    /// The processor time that the query's tasks have had in this process, in slices that have ended.
    pub fn time_worked(&self) -> Duration {
        Duration::from_nanos(self.usage.nanos.load(Relaxed))
    }

    /// The longest that one of them has been seen in a single batch, whether or not that has ended.
    pub fn longest_overrun(&self) -> Duration {
        Duration::from_nanos(self.usage.overrun_nanos.load(Relaxed))
    }

    /// How many workers the calling task should split into: its fair part of the threads. Among many of its
    /// own flow that is one, since more would only hold more memory.
    pub fn width(&self) -> usize {
        let queue = self.pool.queue.lock();
        let contenders =
            self.pool.threads() + queue.surplus - queue.sleeping + queue.ready.len() + self.pool.absent.load(Relaxed);
        let flow = self.usage.service.flow();
        let peers = queue.ready.keys(flow).len() + queue.running.iter().filter(|running| **running == flow).count();
        let due = self.pool.threads() as f64 * queue.ready.fraction_of(flow) / peers.max(1) as f64;
        self.pool.threads().div_ceil(contenders.max(1)).max(due.ceil() as usize)
    }
}

#[cfg(test)]
mod tests {
    use model::SqlState;

    use super::*;

    #[tokio::test]
    async fn a_panic_fails_its_task_and_the_thread_lives_on() {
        let scheduler = Scheduler::new(1);
        let error = scheduler.admit(Account::standalone(0)).spawn::<()>(async { panic!("planted") }).await.unwrap_err();
        assert_eq!((error.state, error.message.as_str()), (SqlState::INTERNAL_ERROR, "the executor failed: planted"));
        assert_eq!(scheduler.admit(Account::standalone(0)).spawn(async { Ok(7) }).await, Ok(7));
    }

    #[tokio::test]
    async fn only_the_workers_have_their_priority_lowered() {
        let niceness = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(16).unwrap().parse::<i32>().unwrap()
        };
        let before = niceness();
        let scheduler = Scheduler::new(1);
        scheduler.lower_priority();
        let workers = scheduler.admit(Account::standalone(0)).spawn(async move { Ok(niceness()) }).await;
        assert_eq!((workers, niceness()), (Ok(before.max(10)), before));
    }

    #[tokio::test]
    async fn a_pool_grows_and_shrinks() {
        let scheduler = Scheduler::new(1);
        let query = scheduler.admit(Account::standalone(0));
        for threads in [3, 1, 2] {
            scheduler.resize(threads).unwrap();
            let barrier = Arc::new(std::sync::Barrier::new(threads));
            let meet = |barrier: Arc<std::sync::Barrier>| query.spawn(async move { Ok(barrier.wait()) });
            futures::future::try_join_all(std::iter::repeat_n(barrier, threads).map(meet)).await.unwrap();
            let has_settled = |queue: &Queue| (queue.sleeping, queue.surplus) == (threads, 0);
            while !has_settled(&scheduler.pool.queue.lock()) {
                std::thread::yield_now();
            }
        }
    }

    #[tokio::test]
    async fn a_heavy_query_keeps_its_thread_from_another_but_not_from_a_new_one() {
        let scheduler = Scheduler::new(1);
        let [heavy, other, fresh] = [(); 3].map(|()| scheduler.admit(Account::standalone(0)));
        heavy.usage.nanos.store(1_000_000_000, Relaxed);
        other.usage.nanos.store(1_000_000_000, Relaxed);
        let verdicts = heavy.spawn(async move {
            let start = SLICE.with_borrow(|slice| slice.as_ref().unwrap().start);
            let after = || [0, 2, 20].map(|milliseconds| slice_is_over(start + Duration::from_millis(milliseconds)));
            let _waiting = other.spawn(async { Ok(()) });
            let beside_heavy = after();
            // It is taken out, since on a slow machine it could become due before the new query does.
            let _taken = other.pool.next();
            let _next = fresh.spawn(async { Ok(()) });
            Ok([beside_heavy, after()])
        });
        assert_eq!(verdicts.await.unwrap(), [[false, false, true], [false, true, true]]);
    }

    #[tokio::test]
    async fn a_query_is_served_as_short_until_its_own_work_proves_it_long() {
        let scheduler = Scheduler::new(1);
        let short_work = Duration::from_millis(5);
        let account = Account::standalone(0);
        account.set_terms(model::catalog::ServiceTerms { short_work, ..Default::default() }, 1);
        let query = scheduler.admit(account);
        let other = query.clone();
        let class = || SLICE.with_borrow(|slice| slice.as_ref().unwrap().flow.class);
        let classes = query.spawn(async move {
            let first = class();
            let start = memory::processor_time();
            while memory::processor_time() < start + short_work {}
            // A slice is counted when it ends.
            other.spawn(async { Ok(()) }).await?;
            Ok([first, other.spawn(async move { Ok(class()) }).await?])
        });
        assert_eq!(classes.await, Ok([memory::ServiceClass::Short, memory::ServiceClass::Long]));
    }

    #[tokio::test]
    async fn a_thread_that_waits_for_the_disk_lets_other_tasks_run_and_is_not_charged() {
        let scheduler = Scheduler::new(1);
        let [reader, other] = [(); 2].map(|()| scheduler.admit(Account::standalone(0)));
        let (sender, disk) = std::sync::mpsc::channel();
        let read = reader.spawn(async move { Ok(disk::wait_for_disk(|| disk.recv())) });
        let pause = Duration::from_millis(500);
        let answer = async move {
            std::thread::sleep(pause);
            Ok(sender.send(7).is_ok())
        };
        assert_eq!(other.spawn(answer).await, Ok(true));
        assert_eq!(read.await, Ok(Ok(7)));
        assert!(reader.time_worked().max(reader.longest_overrun()) < pause);
    }

    #[tokio::test]
    async fn a_new_query_passes_one_that_has_run_for_long() {
        let scheduler = Scheduler::new(1);
        let heavy = scheduler.admit(Account::standalone(0));
        let fresh = scheduler.admit(Account::standalone(0));
        heavy.usage.nanos.store(1_000_000_000, Relaxed);
        let order = Arc::new(Mutex::new(Vec::new()));
        let note = |name| {
            let order = order.clone();
            async move {
                order.lock().push(name);
                Ok(())
            }
        };
        // Spawning from the only thread keeps both in the queue until both are there.
        let first = note("heavy");
        let second = note("fresh");
        let both = async move { futures::future::try_join(heavy.spawn(first), fresh.spawn(second)).await };
        scheduler.admit(Account::standalone(0)).spawn(both).await.unwrap();
        assert_eq!(*order.lock(), ["fresh", "heavy"]);
    }
}
