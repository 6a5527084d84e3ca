//! Prepares a transaction on both members.
//!
//! The primary tells the mirror of each file as it is written, so a load is mostly mirrored by the time it commits.
//! That is only a head start. What counts is the [`Mirror`] call, which names every file again, and so works as well
//! with a mirror that was appointed a moment ago.
//!
//! Invariant: the primary never gives up on its mirror by itself. It reports the stall, and waits for a new epoch.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use interconnect::CallError;
use model::call::{Call, Lane};
use model::{Epoch, Result, SegmentId, SqlState};
use parking_lot::Mutex;
use protocol::{Member, Preparation, Prepare, Vote};
use storage::{FileRecord, WriteSet};
use tokio::time::{sleep, timeout};

use crate::fetch::Urgency;
use crate::server::{Server, check_segment};

/// A mirror that is still fetching says so this often.
const PROGRESS_EVERY: Duration = Duration::from_millis(500);
/// A mirror that takes longer than the leader's patience to fetch this many chunks lags. A quicker one is sought,
/// unless the whole network is slow.
const CHUNKS_THAT_ARE_PROGRESS: u64 = 8;
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// The leader takes a role from a copy whose disk has been full for 5 s, if the other member has room.
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(10);
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks the mirror of an epoch to fetch and flush a prepared transaction.
pub struct Mirror {
    pub(crate) segment: SegmentId,
    pub(crate) epoch: Epoch,
    pub(crate) writes: Arc<WriteSet>,
}

pub enum Mirrored {
    FlushedBy(Member),
    /// Ask again.
    Fetching {
        chunks_fetched: u64,
        /// Whether any data has reached it since it was asked.
        is_receiving: bool,
    },
    NotTheMirror,
}

impl Call for Mirror {
    type Reply = Mirrored;
    const NAME: &'static str = "mirror";
    const LANE: Lane = Lane::Log;
    const CANCELLABLE: bool = true;
}

/// Tells the mirror of a file that it will probably need.
pub struct Offer {
    pub(crate) segment: SegmentId,
    pub(crate) file: Arc<FileRecord>,
}

impl Call for Offer {
    type Reply = ();
    const NAME: &'static str = "offer";
    const LANE: Lane = Lane::Log;
}

pub async fn offer(server: Arc<Server>, file: Arc<FileRecord>) {
    let mirror = server.replica.borrow().membership().mirror;
    if let Some(mirror) = mirror {
        let _ = timeout(OFFER_TIMEOUT, server.peers.call(mirror.place, &Offer { segment: server.segment, file })).await;
    }
}

pub fn take_offer(server: &Server, offer: Offer) -> Result<()> {
    check_segment(server.segment, offer.segment)?;
    drop(server.fetcher.fetch(&offer.file, Urgency::Commit));
    Ok(())
}

/// The primary's side.
///
/// Data files leave the last of a disk to the logs, so a write that has no data files did not fill the disk on which it
/// fails. It waits for the leader to replace that copy. A load fails at once, since only its rollback may make room.
pub async fn prepare(server: Arc<Server>, call: Prepare) -> Result<Vote> {
    check_segment(server.segment, call.segment)?;
    match try_to_prepare(&server, &call).await {
        Err(error) if error.state == SqlState::DISK_FULL && !server.store.has_data_files(call.txn) => {
            let mut changes = server.replica.subscribe();
            let next_epoch = changes.wait_for(|replica| replica.membership().epoch != call.epoch);
            timeout(FULL_DISK_PATIENCE, next_epoch).await.map(|_| Vote::Superseded).map_err(|_| error)
        }
        outcome => outcome,
    }
}

async fn try_to_prepare(server: &Arc<Server>, call: &Prepare) -> Result<Vote> {
    let admitted = server.admit(|replica| replica.may_prepare(call, server.store.applied())).await;
    let Some((mirror, replica)) = admitted.and_then(|replica| Some((replica.membership().mirror?, replica))) else {
        return Ok(Vote::Superseded);
    };
    #[cfg(feature = "next-format")]
    crate::next_format::announce_prepare(server, mirror).await?;
    let writes = prepare_here(server, call).await?;
    // A primary that was promoted in mid-commit has the record from its time as the mirror, and should have the files.
    server.store.accept(writes.clone())?;

    let request = Mirror { segment: server.segment, epoch: call.epoch, writes };
    let both = async { tokio::try_join!(server.store.flushed(), send_to_mirror(server, mirror, &request)) };
    debug_assert!(
        replica.membership().epoch == call.epoch && replica.tenure().is_some(),
        "only the primary of the epoch that a prepare names may vote on it"
    );
    let mut preparation = Preparation::new(&replica);
    let mut changes = server.replica.subscribe();
    tokio::select! {
        flushed = both => {
            let ((), other) = flushed?;
            preparation.flushed_by(replica.me());
            preparation.flushed_by(other);
        }
        _ = changes.wait_for(|replica| preparation.vote(replica).is_some()) => {}
    }
    Ok(preparation.vote(&server.replica.borrow()).unwrap_or(Vote::Superseded))
}

/// Following deleted rows through a compaction may read the disk.
async fn prepare_here(server: &Server, call: &Prepare) -> Result<Arc<WriteSet>> {
    let store = server.store.clone();
    let txn = call.txn;
    let statements = call.statements.clone();
    let prepare = move || store.prepare(txn, &statements);
    if server.store.changes_rows(txn) { crate::blocking(prepare).await } else { prepare() }
}

/// Tries until the mirror has flushed, or its disk is full.
async fn send_to_mirror(server: &Server, mirror: Member, request: &Mirror) -> Result<Member> {
    let lag = server.lags.begin(request.epoch);
    let stall = server.stalls.begin(request.epoch);
    let mut last_progress = None;
    loop {
        match server.peers.call(mirror.place, request).await {
            Ok(Mirrored::FlushedBy(process)) => return Ok(process),
            Ok(Mirrored::Fetching { chunks_fetched, is_receiving }) => {
                if chunks_fetched >= *last_progress.get_or_insert(chunks_fetched) + CHUNKS_THAT_ARE_PROGRESS {
                    last_progress = Some(chunks_fetched);
                    lag.restart();
                    stall.restart();
                } else if is_receiving {
                    stall.restart();
                }
            }
            Err(CallError::Refused(error)) if error.state == SqlState::DISK_FULL => return Err(error),
            Ok(Mirrored::NotTheMirror) | Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

/// The mirror's side.
pub async fn mirror(server: Arc<Server>, call: Mirror) -> Result<Mirrored> {
    check_segment(server.segment, call.segment)?;
    let Mirror { epoch, writes, .. } = call;
    let ready = async {
        let admitted = server.admit(|replica| replica.may_mirror(writes.txn, epoch, server.store.applied())).await;
        let lacking = writes.files().filter(|file| admitted.is_some() && !server.store.files().has(file));
        let transfers: Vec<_> = lacking.map(|file| server.fetcher.fetch(file, Urgency::Commit)).collect();
        try_join_all(transfers).await.map(|_| admitted)
    };
    let Ok(admitted) = timeout(PROGRESS_EVERY, ready).await else {
        let is_receiving = server.peers.is_receiving(PROGRESS_EVERY);
        return Ok(Mirrored::Fetching { chunks_fetched: server.fetcher.chunks_fetched(), is_receiving });
    };
    let Some(replica) = admitted? else { return Ok(Mirrored::NotTheMirror) };
    server.store.accept(writes)?;
    server.store.flushed().await?;
    Ok(Mirrored::FlushedBy(replica.me()))
}

/// Since when each prepare has seen no progress from the mirror.
///
/// They are numbered, and not known by their transactions: one that was cancelled may end after its repeat has begun.
#[derive(Default)]
pub struct Stalls {
    since: Mutex<HashMap<(Epoch, u64), Instant>>,
    begun: AtomicU64,
}

impl Stalls {
    pub fn longest(&self, epoch: Epoch) -> Duration {
        let stalls = self.since.lock();
        stalls.iter().filter(|(key, _)| key.0 == epoch).map(|(_, since)| since.elapsed()).max().unwrap_or_default()
    }

    fn begin(&self, epoch: Epoch) -> Stall<'_> {
        let stall = Stall { stalls: self, key: (epoch, self.begun.fetch_add(1, Ordering::Relaxed)) };
        stall.restart();
        stall
    }
}

struct Stall<'a> {
    stalls: &'a Stalls,
    key: (Epoch, u64),
}

impl Stall<'_> {
    fn restart(&self) {
        self.stalls.since.lock().insert(self.key, Instant::now());
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        self.stalls.since.lock().remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_prepare_does_not_take_the_stall_of_its_repeat_with_it() {
        let stalls = Stalls::default();
        let cancelled = stalls.begin(Epoch(1));
        let _repeat = stalls.begin(Epoch(1));
        drop(cancelled);
        assert_eq!(stalls.since.lock().len(), 1);
    }
}
