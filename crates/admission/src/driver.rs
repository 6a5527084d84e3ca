//! Gives the [`Queue`] its clock, and lets queries wait in it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Result, SqlError, SqlState};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::{Demand, LONG_QUEUE, Queue, Recall, Usage, WorkGrant};

const RECHECK: Duration = Duration::from_secs(1);
/// However many queries wait, the whole queue is looked through again only so often.
const MIN_RECHECK: Duration = Duration::from_millis(100);

pub struct Admission {
    queue: Mutex<Queue<oneshot::Sender<()>>>,
    /// Held by the one query that is running again, on a coordinator alone, after it was refused memory.
    memory_retry: Arc<tokio::sync::Mutex<()>>,
    /// Changes whenever some query has been recalled.
    recalls: watch::Sender<()>,
    rechecked_at: Mutex<Instant>,
}

/// The right to run again after being refused memory. One query holds it at a time.
pub struct MemoryRetryPermit {
    _guard: tokio::sync::OwnedMutexGuard<()>,
}

/// A place in the queue, and then the right to run. Dropping it gives up either.
pub struct Ticket {
    admission: Arc<Admission>,
    place: u64,
}

impl Admission {
    /// `pool` is the memory that one segment can lend to queries, in bytes, and `workers` are its threads.
    pub fn new(pool: usize, workers: usize) -> Arc<Self> {
        Arc::new(Self {
            queue: Mutex::new(Queue::new(pool, workers)),
            memory_retry: Arc::default(),
            recalls: watch::Sender::new(()),
            rechecked_at: Mutex::new(Instant::now()),
        })
    }

    /// `refresh` fills in what may change while the query waits.
    pub async fn admit(
        self: &Arc<Self>,
        mut demand: Demand,
        refresh: impl Fn(&mut Demand),
    ) -> Result<(Ticket, WorkGrant)> {
        refresh(&mut demand);
        let (admit, mut admitted) = oneshot::channel();
        let place = {
            let mut queue = self.queue.lock();
            if demand.memory.minimum > queue.main_pool() {
                let needs = demand.memory.minimum >> 20;
                let has = queue.main_pool() >> 20;
                return Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                    .detail(format!(
                        "Even if it spills, the query needs {needs} MiB on each segment, and may have {has}."
                    ))
                    .hint("Split it into steps, with temporary tables between them."));
            }
            queue.join(demand, admit)
        };
        let ticket = Ticket { admission: self.clone(), place };
        self.start_due_soon();
        let arrived = Instant::now();
        let mut pause = RECHECK;
        // Time alone can bring a turn, when a running query overstays.
        while tokio::time::timeout(pause, &mut admitted).await.is_err() {
            refresh(&mut demand);
            self.update(place, &demand)?;
            self.recheck();
            let mut queue = self.queue.lock();
            pause = (arrived.elapsed() / 2).clamp(RECHECK, RECHECK * (1 + queue.waiting.len() / LONG_QUEUE) as u32);
            if queue.recall_for(place, arrived.elapsed(), Instant::now()) {
                self.recalls.send_replace(());
            }
        }
        let queue = self.queue.lock();
        let grant = queue.grant(&queue.running[&place].demand);
        Ok((ticket, grant))
    }

    fn update(&self, place: u64, &Demand { blocks_others, concurrency, .. }: &Demand) -> Result<()> {
        let mut queue = self.queue.lock();
        if let Some((demand, _)) = queue.waiting.get_mut(&place) {
            *demand = Demand { blocks_others, concurrency, is_new: false, ..*demand };
        }
        if queue.review_patient(place) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
            .detail("The query needs most of a segment's memory, and those that hold the rest may be waiting for it.")
            .hint("Run it outside any cursor, function or transaction that holds locks."))
    }

    /// Notes the work that a query did on each segment. `estimate` is the planner's.
    pub fn learn(&self, shape: u64, estimate: Duration, work: Duration, usage: Usage) {
        let mut queue = self.queue.lock();
        queue.learn_usage(shape, work, usage);
        let is_news = queue.learn(shape, estimate, work);
        drop(queue);
        if is_news {
            self.start_due_soon();
        }
    }

    /// Retries for memory ask for a large minimum, so those that do not go through the queue take turns here.
    pub async fn permit_memory_retry(&self) -> MemoryRetryPermit {
        MemoryRetryPermit { _guard: self.memory_retry.clone().lock_owned().await }
    }

    /// The most that a query is promised beyond its estimate: enough for a few of the longest rows.
    pub fn generous_minimum(&self) -> usize {
        self.queue.lock().pool / 2
    }

    /// The most that any query may be promised. Only short queries then run beside it.
    pub fn largest_minimum(&self) -> usize {
        self.queue.lock().main_pool()
    }

    pub fn has_waiters(&self) -> bool {
        self.queue.lock().waiting.values().any(|(demand, _)| !demand.is_probe)
    }

    fn recheck(&self) {
        if let Some(mut rechecked_at) = self.rechecked_at.try_lock().filter(|at| at.elapsed() >= MIN_RECHECK) {
            self.start_due();
            *rechecked_at = Instant::now();
        }
    }

    fn start_due_soon(&self) {
        let is_long = self.queue.lock().waiting.len() > LONG_QUEUE;
        if is_long { self.recheck() } else { self.start_due() }
    }

    fn start_due(&self) {
        let mut queue = self.queue.lock();
        while let Some(admit) = queue.start_next(Instant::now()) {
            let _ = admit.send(());
        }
    }
}

impl Ticket {
    /// Resolves once the query's memory is wanted back at least so urgently.
    pub fn recalled(&self, urgency: Recall) -> impl Future<Output = ()> + use<> {
        let admission = self.admission.clone();
        let place = self.place;
        async move {
            let mut recalls = admission.recalls.subscribe();
            let recall = || admission.queue.lock().running.get(&place).and_then(|running| running.recall);
            while recall() < Some(urgency) {
                recalls.changed().await.expect("the sender is the admission's own");
            }
        }
    }

    /// For a query that no longer holds anything on the segments.
    pub fn give_back(&self) {
        let was_running = self.admission.queue.lock().end(self.place, Instant::now());
        if was_running { self.admission.start_due() } else { self.admission.start_due_soon() }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.give_back();
    }
}
