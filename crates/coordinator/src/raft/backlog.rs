//! Keeps the log short while large records are proposed, so that a coordinator that restarts can load it.
//!
//! Each record is bounded, but any number of sessions may commit at once, and a record that adds nothing to the catalog
//! is never refused. So large records take turns, and wait for the snapshot that lets those before them be purged.
//!
//! Invariant: the large records that have been proposed and not applied take at most [`MAX_RECORD_BYTES`] together.

use std::sync::Arc;
use std::time::Duration;

use openraft::metrics::WaitError;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use super::bounds::MAX_RECORD_BYTES;
use super::{Applied, Raft};

const LOG_BYTES_BETWEEN_SNAPSHOTS: usize = 8 << 20;
/// Beyond this, snapshots have fallen behind.
const MAX_UNPURGED_BYTES: usize = 2 * LOG_BYTES_BETWEEN_SNAPSHOTS;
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
        Arc::new(Backlog { unapplied: Semaphore::new(MAX_RECORD_BYTES), purged_at: watch::Sender::new(0) })
    }

    /// Waits until a record of this size may be proposed. The permit must be kept until it has been applied.
    pub async fn admit(&self, record_bytes: usize, log_bytes: impl Fn() -> usize) -> Option<SemaphorePermit<'_>> {
        if record_bytes <= SMALL_RECORD_BYTES {
            return None;
        }
        let permit = self.unapplied.acquire_many(record_bytes.min(MAX_RECORD_BYTES) as u32).await.ok();
        let log_bytes = log_bytes();
        let is_short = |purged_at: &usize| log_bytes <= purged_at + MAX_UNPURGED_BYTES;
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
    use bytes::Bytes;
    use futures::FutureExt;
    use model::{ClusterId, CoordinatorId};
    use openraft::alias::{CommittedLeaderIdOf, SnapshotOf};
    use openraft::errors::{RPCError, ReplicationClosed, StreamingError};
    use openraft::network::RPCOption;
    use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
    use openraft::{EmptyNode, EntryPayload, RaftNetworkFactory, RaftNetworkV2, Snapshot};
    use protocol::ClusterState;
    use tokio::time::timeout;

    use super::*;
    use crate::History;
    use crate::raft::disk::encode;
    use crate::raft::{Entry, LogId, Machine, SnapshotMeta, Store, Types, Vote, settings};

    #[test]
    fn a_large_record_waits_until_those_before_it_are_applied_and_purged() {
        let backlog = Backlog::new();
        let first = backlog.admit(MAX_RECORD_BYTES + 1, || 0).now_or_never().unwrap();
        let log_bytes = MAX_UNPURGED_BYTES + 1;
        let mut second = Box::pin(backlog.admit(SMALL_RECORD_BYTES + 1, || log_bytes));
        assert!((&mut second).now_or_never().is_none());
        assert!(backlog.admit(SMALL_RECORD_BYTES, || log_bytes).now_or_never().is_some(), "a small record waited");
        drop(first);
        assert!((&mut second).now_or_never().is_none());
        backlog.purged_at.send_replace(log_bytes);
        assert!(second.now_or_never().is_some());
    }

    /// A standby that stands for no election calls nobody.
    struct NoNetwork;

    impl RaftNetworkFactory<Types> for NoNetwork {
        type Network = NoNetwork;

        async fn new_client(&mut self, _: CoordinatorId, _: &EmptyNode) -> NoNetwork {
            NoNetwork
        }
    }

    impl RaftNetworkV2<Types> for NoNetwork {
        type SnapshotData = Bytes;

        async fn append_entries(
            &mut self,
            _: AppendEntriesRequest<Types>,
            _: RPCOption,
        ) -> Result<AppendResult<Types>, RPCError<Types>> {
            unreachable!()
        }

        async fn vote(&mut self, _: VoteRequest<Types>, _: RPCOption) -> Result<VoteResponse<Types>, RPCError<Types>> {
            unreachable!()
        }

        async fn full_snapshot(
            &mut self,
            _: Vote,
            _: SnapshotOf<Types, Bytes>,
            _: impl Future<Output = ReplicationClosed> + Send + 'static,
            _: RPCOption,
        ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
            unreachable!()
        }
    }

    fn id(index: u64) -> LogId {
        LogId::new(CommittedLeaderIdOf::<Types>::new(1), index)
    }

    fn leaders_vote() -> Vote {
        Vote::new_committed(1, CoordinatorId(1))
    }

    /// Plays the leader, and returns when the standby has applied the entry.
    async fn commit(raft: &Raft, index: u64) {
        let entries = vec![Entry { log_id: id(index), payload: EntryPayload::Blank }];
        let prev_log_id = index.checked_sub(1).map(id);
        let request =
            AppendEntriesRequest { vote: leaders_vote(), prev_log_id, entries, leader_commit: Some(id(index)) };
        raft.append_entries(request).await.unwrap().unwrap();
        raft.wait(None).applied_index(Some(index), "the entry").await.unwrap();
    }

    #[test]
    fn a_snapshot_is_asked_for_again_if_an_overtaken_one_was_still_being_built() {
        // A snapshot is encoded on a blocking thread. While the test keeps the only one, none is finished.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let dir = tempfile::tempdir().unwrap();
            let store = Store::open(dir.path(), ClusterId(1)).unwrap();
            let (machine, applied) = Machine::new(store.clone()).unwrap();
            let raft = Raft::new(CoordinatorId(0), Arc::new(settings()), NoNetwork, store, machine).await.unwrap();
            let (release, released) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || released.recv());

            commit(&raft, 0).await;
            raft.trigger().snapshot().await.unwrap();
            commit(&raft, 1).await;
            let meta = SnapshotMeta { last_log_id: Some(id(5)), ..SnapshotMeta::default() };
            let snapshot = encode(&(ClusterState::default(), History::default())).unwrap().into();
            raft.install_full_snapshot(leaders_vote(), Snapshot { meta, snapshot }).await.unwrap();
            commit(&raft, 6).await;

            let log_bytes = MAX_UNPURGED_BYTES + 1;
            let bulky = watch::Sender::new(Arc::new(Applied { log_bytes, ..Applied::clone(&applied.borrow()) }));
            let backlog = Backlog::new();
            tokio::spawn(backlog.clone().purge_when_bulky(raft.clone(), bulky.subscribe()));
            // Raft takes its requests in order, so it has dropped the first for a snapshot by the end of these.
            commit(&raft, 7).await;
            commit(&raft, 8).await;
            drop(release);
            let turn = timeout(20 * ASK_AGAIN_AFTER, backlog.admit(SMALL_RECORD_BYTES + 1, || log_bytes)).await;
            assert!(turn.is_ok(), "a large record still waits for the purge");
        });
    }
}
