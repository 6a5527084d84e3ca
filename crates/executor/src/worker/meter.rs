//! Stands between every two operators: it counts for EXPLAIN ANALYZE, and it is where a worker can be stopped.
//!
//! Invariant: no operator sees a batch without rows or one that is needlessly [`oversize`], and none runs for more
//! than one batch after its thread's slice has ended or the memory guard has cancelled its query.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use expr::Sleep;
use futures::{FutureExt, StreamExt};
use memory::{Account, QuerySpeed};
use plan::physical::{NodeId, NodeMetrics};

use crate::rowset::oversize;
use crate::stream::Rows;
use crate::worker::key_sample::KeySample;
use crate::worker::scheduler::slice_is_over;

/// How long a worker leaves its thread to others before each batch, while the process is close to its cap.
const PAUSE: Duration = Duration::from_millis(5);

thread_local! {
    /// All the time that meters on this thread have charged. An operator is not charged again for its inputs.
    static CHARGED_NANOS: Cell<u64> = const { Cell::new(0) };
}

/// One node's counters on one site.
pub struct Meter {
    pub memory: Account,
    /// The keys by which a redistribution has sent rows.
    pub keys: KeySample,
    /// Whether a capped broadcast has redistributed any row from this site.
    pub has_passed_cap: AtomicBool,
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
            sleep,
            streams_opened: AtomicU64::new(0),
            streams_ended: AtomicU64::new(0),
            rows: AtomicU64::new(0),
            busy_nanos: AtomicU64::new(0),
        }
    }

    /// Runs `work` and adds its duration to this node's busy time. The memory guard may unwind `work` at any
    /// allocation, so it must change only the operator's own state.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        self.time_from(Instant::now(), || memory::refusable(work))
    }

    fn time_from<T>(&self, start: Instant, work: impl FnOnce() -> T) -> T {
        let before = CHARGED_NANOS.get();
        let result = work();
        let elapsed = start.elapsed().as_nanos() as u64;
        let inputs = CHARGED_NANOS.replace(before + elapsed) - before;
        self.busy_nanos.fetch_add(elapsed.saturating_sub(inputs), Relaxed);
        result
    }

    /// Wraps one worker's output of this node. What the node holds is freed as soon as its rows end.
    /// The memory guard may unwind the node at any allocation, unless its rows are [`crate::stream::sharing_state`].
    pub fn watch(self: &Arc<Self>, rows: Rows) -> Rows {
        self.streams_opened.fetch_add(1, Relaxed);
        let meter = self.clone();
        let mut rows = Some(rows);
        let mut pieces = Vec::new();
        let mut pause = None;
        let mut alarm = None;
        let next = move |context: &mut std::task::Context<'_>| {
            while let Some(input) = &mut rows {
                let now = Instant::now();
                if slice_is_over(now) {
                    context.waker().wake_by_ref();
                    return Poll::Pending;
                }
                if meter.memory.check()? == QuerySpeed::Slow {
                    ready!(pause.get_or_insert_with(|| Box::pin(tokio::time::sleep(PAUSE))).poll_unpin(context));
                }
                while let Some(end) = meter.sleep.end() {
                    ready!(
                        alarm.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(end.into()))).poll_unpin(context)
                    );
                    alarm = None;
                }
                if let Some(piece) =
                    oversize::apply_to_next(&mut pieces, |piece| oversize::admit(piece).map(|()| piece.clone()))?
                {
                    return Poll::Ready(Some(Ok(piece)));
                }
                let next = ready!(meter.time_from(now, || memory::refusable(|| input.poll_next_unpin(context)))?);
                pause = None;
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
        }
    }
}
