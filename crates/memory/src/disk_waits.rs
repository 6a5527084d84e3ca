//! Lets a thread wait for the disk without holding up other tasks, and keeps such waits out of measures of work.
//!
//! A scan asks for its bytes ahead, and yields until they come. That leaves the reads that nobody could foresee, or that
//! are made deep inside an operator. For those, the thread gives its place in its pool to another.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::{Account, preemption};

/// A writer holds locks, so it ranks with queries that have read so many times less.
const WRITERS_DIVISOR: u64 = 32;
const LONG_HELD: Duration = Duration::from_millis(10);

thread_local! {
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long the calling thread has waited for the disk since it began.
pub fn time_waited_for_disk() -> Duration {
    WAITED.get()
}

/// Makes a call that is known to wait for the disk, and for nothing else.
pub fn wait_for_disk<T>(call: impl FnOnce() -> T) -> T {
    timed(Duration::ZERO, || preemption::blocking(call))
}

/// Takes a lock whose holder is usually quick, but may be reading the disk.
pub fn lock_behind_reader<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.try_lock().or_else(|| mutex.try_lock_for(LONG_HELD)).unwrap_or_else(|| wait_for_disk(|| mutex.lock()))
}

/// Counts a call as a wait if it takes at least so long.
pub(crate) fn timed<T>(least: Duration, call: impl FnOnce() -> T) -> T {
    let before = WAITED.get();
    let start = Instant::now();
    let outcome = call();
    let elapsed = start.elapsed();
    if elapsed >= least {
        WAITED.set(before + elapsed);
    }
    outcome
}

/// What one query has asked of [`crate::read_queue`].
#[derive(Default)]
pub(crate) struct DiskUse {
    bytes: AtomicU64,
    waits: Mutex<Waits>,
}

#[derive(Default)]
struct Waits {
    /// How many batches are pending, and since when some has been.
    pending: Option<(usize, Instant)>,
    ended: Duration,
}

/// Lasts while one batch is pending.
pub(crate) struct Waiting(Arc<DiskUse>);

impl Waiting {
    pub fn begin(disk_use: &Arc<DiskUse>) -> Waiting {
        disk_use.waits.lock().pending.get_or_insert_with(|| (0, Instant::now())).0 += 1;
        Waiting(disk_use.clone())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let waits = &mut *self.0.waits.lock();
        match waits.pending.take() {
            Some((1, since)) => waits.ended += since.elapsed(),
            pending => waits.pending = pending.map(|(batches, since)| (batches - 1, since)),
        }
    }
}

impl Account {
    /// Counts so many more bytes, and returns the query's rank in its flow. The lowest goes first.
    pub(crate) fn rank_with(&self, bytes: u64) -> u64 {
        let divisor = if self.service().terms().is_write { WRITERS_DIVISOR } else { 1 };
        (self.disk_use().bytes.fetch_add(bytes, Relaxed) + bytes) / divisor
    }

    /// For how long some of its reads have been queued or under way.
    pub fn time_with_pending_reads(&self) -> Duration {
        let waits = self.disk_use().waits.lock();
        waits.ended + waits.pending.map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }
}
