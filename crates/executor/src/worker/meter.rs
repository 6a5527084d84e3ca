//! Stands between every two operators: it counts for EXPLAIN ANALYZE, and it is where a worker can be stopped.
//!
//! Invariant: no operator sees a batch without rows or one that is needlessly [`oversize`], and none runs for more
//! than one batch after its thread's slice has ended or the memory guard has cancelled its query.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use expr::Sleep;
use futures::{FutureExt, StreamExt};
use interconnect::{Leg, Traffic};
use memory::{Account, QuerySpeed};
use model::Result;
use parking_lot::Mutex;
use plan::physical::{LegTraffic, MotionTraffic, NodeId, NodeMetrics};

use crate::rowset::oversize;
use crate::stream::{Messages, Rows};
use crate::worker::key_sample::KeySample;
use crate::worker::scheduler::slice_is_over;

/// How long a worker leaves its thread to others before each batch, while the process is close to its cap.
const PAUSE: Duration = Duration::from_millis(5);

thread_local! {
    /// All the time that meters on this thread have charged. An operator is not charged again for its inputs.
    static CHARGED_NANOS: Cell<u64> = const { Cell::new(0) };
}

/// The timers on which a worker may be waiting.
#[derive(Default)]
struct Waits {
    pause: Option<Pin<Box<tokio::time::Sleep>>>,
    alarm: Option<Pin<Box<tokio::time::Sleep>>>,
}

/// One node's counters on one site.
pub struct Meter {
    pub memory: Account,
    /// The keys by which a redistribution has sent rows.
    pub keys: KeySample,
    /// Whether a capped broadcast has redistributed any row from this site.
    pub has_passed_cap: AtomicBool,
    /// The rows of files that it has left out.
    pub rejected: AtomicU64,
    traffic: Mutex<Option<MotionTraffic>>,
    sleep: Arc<Sleep>,
    streams_opened: AtomicU64,
    streams_ended: AtomicU64,
    rows: AtomicU64,
    busy_nanos: AtomicU64,
}

impl Meter {
    pub fn new(query: &Account, sleep: Arc<Sleep>) -> Self {
        Self {
            memory: query.metered(),
            keys: KeySample::default(),
            has_passed_cap: AtomicBool::new(false),
            rejected: AtomicU64::new(0),
            traffic: Mutex::default(),
            sleep,
            streams_opened: AtomicU64::new(0),
            streams_ended: AtomicU64::new(0),
            rows: AtomicU64::new(0),
            busy_nanos: AtomicU64::new(0),
        }
    }

    /// Runs `work` and adds its duration, less waits for the disk, to this node's busy time.
    /// The memory guard may unwind `work` at any
    /// allocation, so it must change only the operator's own state.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        self.time_from(Instant::now(), || memory::refusable(work))
    }

    fn time_from<T>(&self, start: Instant, work: impl FnOnce() -> T) -> T {
        let before = CHARGED_NANOS.get();
        let waited_before = disk::time_waited_for_disk();
        let result = work();
        let waited = disk::time_waited_for_disk() - waited_before;
        let elapsed = start.elapsed().saturating_sub(waited).as_nanos() as u64;
        let inputs = CHARGED_NANOS.replace(before + elapsed) - before;
        self.busy_nanos.fetch_add(elapsed.saturating_sub(inputs), Relaxed);
        result
    }

    /// Is ready, with the time, once a worker may go on to its next batch.
    fn poll_turn(&self, waits: &mut Waits, context: &mut std::task::Context<'_>) -> Poll<Result<Instant>> {
        let now = Instant::now();
        if slice_is_over(now) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.memory.check()? == QuerySpeed::Slow {
            ready!(waits.pause.get_or_insert_with(|| Box::pin(tokio::time::sleep(PAUSE))).poll_unpin(context));
        }
        while let Some(end) = self.sleep.end() {
            let alarm = waits.alarm.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(end.into())));
            ready!(alarm.poll_unpin(context));
            waits.alarm = None;
        }
        Poll::Ready(Ok(now))
    }

    /// For work that is not a stream of batches: call it between steps, so that the worker can be stopped there.
    pub async fn turn(&self) -> Result<()> {
        let mut waits = Waits::default();
        std::future::poll_fn(|context| self.poll_turn(&mut waits, context)).await.map(drop)
    }

    /// Counts rows that this node has output in some other form than batches.
    pub fn count_rows(&self, rows: usize) {
        self.rows.fetch_add(rows as u64, Relaxed);
    }

    pub fn count_traffic(&self, leg: Leg, Traffic { bytes, messages, asked }: Traffic) {
        let mut more = MotionTraffic::default();
        *if leg == Leg::First { &mut more.first_leg } else { &mut more.second_leg } =
            LegTraffic { bytes, messages, asked };
        self.traffic.lock().get_or_insert_default().add(more);
    }

    /// Does for the messages of a partitioned motion what [`Self::watch`] does for batches. Their senders have bounded them.
    pub fn watch_messages(self: &Arc<Self>, mut messages: Messages) -> Messages {
        self.streams_opened.fetch_add(1, Relaxed);
        let meter = self.clone();
        let mut waits = Waits::default();
        let next = move |context: &mut std::task::Context<'_>| {
            let now = ready!(meter.poll_turn(&mut waits, context))?;
            let next = ready!(meter.time_from(now, || messages.poll_next_unpin(context))?);
            waits.pause = None;
            match &next {
                Some(message) => meter.rows.fetch_add(message.rows() as u64, Relaxed),
                None => meter.streams_ended.fetch_add(1, Relaxed),
            };
            Poll::Ready(next.map(Ok))
        };
        futures::stream::poll_fn(next).boxed()
    }

    /// Wraps one worker's output of this node. What the node holds is freed as soon as its rows end.
    /// The memory guard may unwind the node at any allocation, unless its rows are [`crate::stream::sharing_state`].
    pub fn watch(self: &Arc<Self>, rows: Rows) -> Rows {
        self.streams_opened.fetch_add(1, Relaxed);
        let meter = self.clone();
        let mut rows = Some(rows);
        let mut pieces = Vec::new();
        let mut waits = Waits::default();
        let next = move |context: &mut std::task::Context<'_>| {
            while let Some(input) = &mut rows {
                let now = ready!(meter.poll_turn(&mut waits, context))?;
                if let Some(piece) =
                    oversize::apply_to_next(&mut pieces, |piece| oversize::admit(piece).map(|()| piece.clone()))?
                {
                    return Poll::Ready(Some(Ok(piece)));
                }
                let next = ready!(meter.time_from(now, || memory::refusable(|| input.poll_next_unpin(context)))?);
                waits.pause = None;
                match next {
                    Some(batch) if batch.rows() == 0 => {}
                    Some(batch) => {
                        meter.rows.fetch_add(batch.rows() as u64, Relaxed);
                        if oversize::admit(&batch).is_ok() && meter.sleep.end().is_none() {
                            return Poll::Ready(Some(Ok(batch)));
                        }
                        pieces.push(batch);
                    }
                    None => {
                        rows = None;
                        meter.streams_ended.fetch_add(1, Relaxed);
                    }
                }
            }
            Poll::Ready(None)
        };
        futures::stream::poll_fn(next).boxed()
    }

    /// Whether every worker has read this node's rows to their end. It stays false for a node that is cut short.
    pub fn has_ended(&self) -> bool {
        let ended = self.streams_ended.load(Relaxed);
        ended > 0 && ended == self.streams_opened.load(Relaxed)
    }

    pub fn report(&self, node: NodeId) -> NodeMetrics {
        NodeMetrics {
            node,
            rows: self.rows.load(Relaxed),
            busy_nanos: self.busy_nanos.load(Relaxed),
            peak_memory_bytes: self.memory.peak_bytes() as u64,
            spilled_bytes: self.memory.spilled_bytes(),
            rejected: self.rejected.load(Relaxed),
            traffic: *self.traffic.lock(),
        }
    }
}
