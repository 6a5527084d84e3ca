//! Keeps the log short while large records are proposed, so that a coordinator that restarts can load it.
//!
//! Each record is bounded, but any number of sessions may commit at once, and a record that adds nothing to the catalog
//! is never refused. So large records take turns, and wait for the snapshot that lets those before them be purged.
//!
//! Invariant: the large records that have been proposed and not applied take at most [`MOST_RECORD_BYTES`] together.

use std::sync::Arc;
use std::time::Duration;

use openraft::metrics::WaitError;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use super::bounds::MOST_RECORD_BYTES;
use super::{Applied, Raft};

const LOG_BYTES_BETWEEN_SNAPSHOTS: usize = 8 << 20;
/// Beyond this, snapshots have fallen behind.
const MOST_UNPURGED_BYTES: usize = 2 * LOG_BYTES_BETWEEN_SNAPSHOTS;
/// Every session together could not fill the log with records of this size, so they never wait.
const SMALL_RECORD_BYTES: usize = 8 << 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub struct Backlog {
    /// A permit for each byte.
    unapplied: Semaphore,
    /// What [`Applied::log_bytes`] was when the last purge began.
    purged_at: watch::Sender<usize>,
}

impl Backlog {
    pub fn new() -> Arc<Backlog> {
        Arc::new(Backlog { unapplied: Semaphore::new(MOST_RECORD_BYTES), purged_at: watch::Sender::new(0) })
    }

    /// Waits until a record of this size may be proposed. The permit must be kept until it has been applied.
    pub async fn admit(&self, record_bytes: usize, log_bytes: impl Fn() -> usize) -> Option<SemaphorePermit<'_>> {
        if record_bytes <= SMALL_RECORD_BYTES {
            return None;
        }
        let permit = self.unapplied.acquire_many(record_bytes.min(MOST_RECORD_BYTES) as u32).await.ok();
        let log_bytes = log_bytes();
        let is_short = |purged_at: &usize| log_bytes <= purged_at + MOST_UNPURGED_BYTES;
        let _the_sender_is_here = self.purged_at.subscribe().wait_for(is_short).await.is_ok();
        permit
    }

    /// openraft's own policy counts entries and not bytes. Returns when Raft stops.
    pub async fn purge_when_bulky(
        self: Arc<Self>,
        raft: Raft,
        mut applied: watch::Receiver<Arc<Applied>>,
    ) -> Option<()> {
        loop {
            let due_at = *self.purged_at.borrow() + LOG_BYTES_BETWEEN_SNAPSHOTS;
            let log_bytes = applied.wait_for(|now| now.log_bytes > due_at).await.ok()?.log_bytes;
            let before = raft.wait(None).metrics(|_| true, "the last snapshot").await.ok()?.snapshot;
            let is_made = |now: &openraft::RaftMetrics<_>| now.snapshot > before || now.snapshot == now.last_applied;
            let covered = loop {
                // openraft drops the request while it builds a snapshot, even one that an installed snapshot has overtaken.
                raft.trigger().snapshot().await.ok()?;
                match raft.wait(Some(ASK_AGAIN_AFTER)).metrics(is_made, "a snapshot").await {
                    Err(WaitError::Timeout(..)) => {}
                    made => break made.ok()?.snapshot,
                }
            };
            raft.trigger().purge_log(covered.map_or(0, |id| id.index)).await.ok()?;
            self.purged_at.send_replace(log_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_large_record_waits_until_those_before_it_are_applied_and_purged() {
        let backlog = Backlog::new();
        let first = backlog.admit(MOST_RECORD_BYTES + 1, || 0).now_or_never().unwrap();
        let log_bytes = MOST_UNPURGED_BYTES + 1;
        let mut second = Box::pin(backlog.admit(SMALL_RECORD_BYTES + 1, || log_bytes));
        assert!((&mut second).now_or_never().is_none());
        assert!(backlog.admit(SMALL_RECORD_BYTES, || log_bytes).now_or_never().is_some(), "a small record waited");
        drop(first);
        assert!((&mut second).now_or_never().is_none());
        backlog.purged_at.send_replace(log_bytes);
        assert!(second.now_or_never().is_some());
    }
}
