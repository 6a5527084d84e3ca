//! Counts what one query has asked of the disk, and how long it has waited for that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Each account has one.
#[derive(Default)]
pub struct DiskUse {
    bytes: AtomicU64,
    waits: Mutex<Waits>,
}

#[derive(Default)]
struct Waits {
    /// How many batches are pending, and since when some has been.
    pending: Option<(usize, Instant)>,
    ended: Duration,
}

/// Lasts while one batch of reads is pending.
pub struct PendingBatch(Arc<DiskUse>);

impl PendingBatch {
    pub fn begin(disk_use: &Arc<DiskUse>) -> PendingBatch {
        disk_use.waits.lock().pending.get_or_insert_with(|| (0, Instant::now())).0 += 1;
        PendingBatch(disk_use.clone())
    }
}

impl Drop for PendingBatch {
    fn drop(&mut self) {
        let waits = &mut *self.0.waits.lock();
        match waits.pending.take() {
            Some((1, since)) => waits.ended += since.elapsed(),
            pending => waits.pending = pending.map(|(batches, since)| (batches - 1, since)),
        }
    }
}

impl DiskUse {
    /// Counts so many more bytes, and returns the total.
    pub fn add_bytes(&self, bytes: u64) -> u64 {
        self.bytes.fetch_add(bytes, Relaxed) + bytes
    }

    /// For how long some of its reads have been queued or under way.
    pub fn time_with_pending_reads(&self) -> Duration {
        let waits = self.waits.lock();
        waits.ended + waits.pending.map_or(Duration::ZERO, |(_, since)| since.elapsed())
    }
}
