//! Prepares a transaction on both members, and keeps the mirror in step with its statements before that.
//!
//! The primary tells the mirror of each file as it is written, so a load is mostly mirrored by the time it commits.
//! That is only a head start. What counts is the [`Mirror`] call, which names every file again, and so works as well
//! with a mirror that was appointed a moment ago. A long write set goes as several [`MirrorPart`] calls instead.
//!
//! A [`MirrorWork`] call gives the mirror each statement as it ends, so that it can take the transaction over. The
//! mirror keeps those outside its log, as the primary does, and no commit relies on them. Each new epoch's mirror is
//! sent them again, and the segment does not count as having two whole copies until it has been.
//!
//! Invariant: the primary never gives up on its mirror by itself. It reports the stall, and waits for a new epoch.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use interconnect::CallError;
use model::call::{Call, TrafficClass};
use model::{Claim, Epoch, Result, SegmentId, SqlError, SqlState, StatementNumber, TxnId};
use parking_lot::Mutex;
use protocol::{Member, Membership, Preparation, Prepare, Readiness, Replica, Vote, WriteSetDigest};
use segment_api::Abandon;
use storage::{Assembly, FileRecord, WorkUpdate, WriteSet, WriteSetPart};
use tokio::time::{sleep, timeout};

use crate::fetch::{Transfer, Urgency};
use crate::server::{Server, check_segment};

/// A mirror that is still fetching says so this often.
const PROGRESS_EVERY: Duration = Duration::from_millis(500);
/// A mirror that takes longer than the leader's timeout to fetch this many chunks lags. A quicker one is sought,
/// unless the whole network is slow.
const CHUNKS_THAT_ARE_PROGRESS: u64 = 8;
/// More than a connection's own checks and a few small calls amount to.
const BYTES_THAT_ARE_DELIVERY: u64 = 16 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// The leader takes a role from a copy whose disk has been failing, or too full for its log, for 5 s, if the other member's is not.
const BAD_DISK_TIMEOUT: Duration = Duration::from_secs(10);
const FULL_DISK_RETRY: Duration = Duration::from_secs(1);
/// How long a mirror may lack the memory for a write set before its transaction fails. The leader waits for longer before
/// it takes the mirror for stalled, which would hold up every other commit.
const FULL_MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
/// A load fills a disk's queue, and nobody waits for its files. So only after this long is it held against a disk that they
/// are slow to flush, or against a mirror that it is slow to take a round.
pub const LOAD_GRACE: Duration = Duration::from_secs(15);
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
/// Commits wait this long for a manifest that is on its way. One that cannot be had at all keeps them waiting, so that
/// the leader finds another mirror.
pub const MANIFEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The memory that a mirror without a manifest may give to the transactions that it cannot apply yet. It shelves their
/// write sets long before, so it comes to this only if its disk will not take those.
const MAX_UNAPPLIED_BYTES: usize = 32 << 20;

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
    /// The answer to [`MirrorWork`]: the number of the last change that it has.
    HasWork(u64),
    /// The answer to a [`MirrorPart`] that is not the last.
    HasPart,
}

impl Call for Mirror {
    type Reply = Mirrored;
    const NAME: &'static str = "mirror";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
}

/// The same for a part of a long write set. The mirror flushes the whole when it has the last.
pub struct MirrorPart {
    pub(crate) segment: SegmentId,
    pub(crate) epoch: Epoch,
    pub(crate) part: WriteSetPart,
}

impl Call for MirrorPart {
    type Reply = Mirrored;
    const NAME: &'static str = "mirror_part";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
}

/// Asks the mirror of an epoch to fetch and keep some of an open transaction's work.
pub struct MirrorWork {
    pub(crate) segment: SegmentId,
    pub(crate) epoch: Epoch,
    pub(crate) update: WorkUpdate,
}

impl Call for MirrorWork {
    type Reply = Mirrored;
    const NAME: &'static str = "mirror_work";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
}

/// Tells the mirror of a file that it will probably need.
pub struct Offer {
    pub(crate) segment: SegmentId,
    pub(crate) file: Arc<FileRecord>,
    pub(crate) is_compaction: bool,
    pub(crate) statement: Option<StatementNumber>,
}

impl Call for Offer {
    type Reply = ();
    const NAME: &'static str = "offer";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
}

pub async fn offer(
    server: Arc<Server>,
    file: Arc<FileRecord>,
    is_compaction: bool,
    statement: Option<StatementNumber>,
) {
    statement.inspect(|statement| server.store.note_written(*statement, &file));
    crate::archiving::note_new_file(&server, file.clone());
    let mirror = server.replica.borrow().membership().mirror;
    if let Some(mirror) = mirror {
        let offer = Offer { segment: server.segment, file, is_compaction, statement };
        let _ = timeout(OFFER_TIMEOUT, server.peers.call(mirror.place, &offer)).await;
    }
}

pub fn take_offer(server: &Server, offer: Offer) -> Result<()> {
    check_segment(server.segment, offer.segment)?;
    offer.statement.inspect(|statement| server.store.note_written(*statement, &offer.file));
    drop(fetch_new_file(server, &offer.file, offer.is_compaction));
    Ok(())
}

pub fn abandon(server: &Server, call: &Abandon) -> Result<()> {
    server.store.abandon(call.txn, &call.statements);
    server.abandonments.send_replace(());
    let store = server.store.clone();
    tokio::task::spawn_blocking(move || store.remove_abandoned_files());
    Ok(())
}

fn fetch_new_file(server: &Server, file: &Arc<FileRecord>, is_compaction: bool) -> Transfer {
    let claim = match is_compaction {
        _ if file.id.is_temporary() => Claim::Temporary,
        // A clone's bytes are as old as those that it has been told not to fetch.
        false if file.origin.is_some() && server.defers_backfill.load(Ordering::Relaxed) => Claim::StandIn,
        false => Claim::Load,
        // A tail may not have the files that are replaced, and would get no room back.
        true if server.store.file_counts().missing > 0 => Claim::Committed,
        true => Claim::Rewrite,
    };
    server.fetcher.fetch(file, Urgency::Commit, claim)
}

/// The primary's side.
///
/// Data files leave the last of a disk to the logs, so a write that has no data files did not fill the disk on which it
/// fails. It waits for room, or for the leader to replace that copy. A load fails at once, since only its rollback may make room.
/// Any write waits so if the disk has failed: the mirror has its work, and commits it once it has taken over.
pub async fn prepare(server: Arc<Server>, call: Prepare) -> Result<Vote> {
    check_segment(server.segment, call.segment)?;
    let is_the_disks_fault = |error: &SqlError| match error.state {
        SqlState::DISK_FULL => !server.store.has_data_files(call.txn),
        state => state == SqlState::IO_ERROR,
    };
    let began = Instant::now();
    let mut changes = server.replica.subscribe();
    loop {
        match try_to_prepare(&server, &call).await {
            Err(error) if is_the_disks_fault(&error) && began.elapsed() < BAD_DISK_TIMEOUT => {
                let may_pass = error.state == SqlState::DISK_FULL;
                let next_epoch = changes.wait_for(|replica| replica.membership().epoch != call.epoch);
                match timeout(if may_pass { FULL_DISK_RETRY } else { BAD_DISK_TIMEOUT }, next_epoch).await {
                    Ok(_) => return Ok(Vote::Superseded),
                    Err(_) if may_pass => {}
                    Err(_) => return Err(error),
                }
            }
            // Whatever went wrong, the next primary may do better.
            Err(_) if server.replica.borrow().membership().epoch != call.epoch => return Ok(Vote::Superseded),
            outcome => return outcome,
        }
    }
}

async fn try_to_prepare(server: &Arc<Server>, call: &Prepare) -> Result<Vote> {
    let admitted = server.admit(|replica| replica.may_prepare(call, server.store.applied())).await;
    let Some((mirror, replica)) = admitted.and_then(|replica| Some((replica.membership().mirror?, replica))) else {
        return Ok(Vote::Superseded);
    };
    #[cfg(debug_assertions)]
    crate::next_format::announce_prepare(server, mirror).await?;
    let Prepared { writes, parts, digest } = prepare_here(server, call).await?;
    // A primary that was promoted in mid-commit has the record from its time as the mirror, and should have the files.
    server.unless_ended(call.txn, || server.store.accept(writes.clone()))?;
    pause_points::reach("prepare").await;

    let to_mirror = async {
        let answer = send_write_set(server, mirror, call.epoch, writes.clone(), parts).await?;
        if writes.is_compaction() {
            Box::pin(crate::sort_orders::send(server, mirror.place, &writes)).await;
        }
        Ok(answer)
    };
    let both = async { tokio::try_join!(server.store.flushed(), to_mirror) };
    debug_assert!(
        replica.membership().epoch == call.epoch && replica.tenure().is_some(),
        "only the primary of the epoch that a prepare names may vote on it"
    );
    let mut preparation = Preparation::new(&replica, call.txn, digest);
    let mut changes = server.replica.subscribe();
    tokio::select! {
        flushed = both => {
            let ((), answer) = flushed?;
            preparation.flushed_by(replica.me());
            if let Mirrored::FlushedBy(other) = answer {
                preparation.flushed_by(other);
            }
        }
        _ = changes.wait_for(|replica| preparation.vote(replica).is_some()) => {}
    }
    Ok(preparation.vote(&server.replica.borrow()).unwrap_or(Vote::Superseded))
}

struct Prepared {
    writes: Arc<WriteSet>,
    /// Empty if it goes whole.
    parts: Vec<WriteSetPart>,
    digest: Option<WriteSetDigest>,
}

/// Following deleted rows through a compaction may read the disk, and so may measuring a long write set.
async fn prepare_here(server: &Server, call: &Prepare) -> Result<Prepared> {
    let store = server.store.clone();
    let Prepare { txn, wants_digest, .. } = *call;
    let statements = call.statements.clone();
    let prepare = move || {
        let writes = store.prepare(txn, &statements)?;
        let parts = store.parts_of(&writes);
        let digest = wants_digest.then(|| writes.digest()).transpose()?;
        Ok(Prepared { writes, parts, digest })
    };
    if wants_digest || server.store.is_slow_to_prepare(txn) { crate::blocking(prepare).await } else { prepare() }
}

async fn send_write_set(
    server: &Server,
    mirror: Member,
    epoch: Epoch,
    writes: Arc<WriteSet>,
    parts: Vec<WriteSetPart>,
) -> Result<Mirrored> {
    let segment = server.segment;
    let mut last_answer = None;
    for part in parts {
        last_answer =
            Some(send_to_mirror(server, mirror, epoch, &MirrorPart { segment, epoch, part }, Duration::ZERO).await?);
    }
    match last_answer {
        Some(answer) => Ok(answer),
        None => send_to_mirror(server, mirror, epoch, &Mirror { segment, epoch, writes }, Duration::ZERO).await,
    }
}

/// Returns when the mirror has all the work that a transaction has done so far.
///
/// It gives up if there is no mirror or the mirror's disk is full, and the next statement tries again. The transaction
/// then depends on this process alone, and is lost with it.
/// It fails if this copy was deposed meanwhile. Its successor may lack the statement, which must then be run again.
pub async fn mirror_work(server: &Server, tenure: Epoch, txn: TxnId) -> Result<()> {
    send_work(server, tenure, txn, Duration::ZERO).await;
    match server.replica.borrow().tenure() == Some(tenure) {
        true => Ok(()),
        false => Err(SqlError::interrupted(format!("segment {} lost its primary", server.segment))),
    }
}

/// The same for the rounds of a write that goes on meanwhile. Returns whether the mirror has them.
pub async fn mirror_rounds(server: Arc<Server>, tenure: Epoch, txn: TxnId) -> bool {
    send_work(&server, tenure, txn, LOAD_GRACE).await;
    server.store.is_work_mirrored(txn)
}

/// Gives each epoch's mirror the earlier work of open transactions, which may never run another statement here.
pub async fn send_owed_work(server: &Server) -> Infallible {
    let mut changes = server.replica.subscribe();
    loop {
        let next = {
            let replica = changes.borrow_and_update();
            (replica.membership().epoch, replica.tenure(), server.owed_work.lock().last().copied())
        };
        let (epoch, Some(tenure), Some(txn)) = next else {
            let _ = changes.changed().await;
            continue;
        };
        send_work(server, tenure, txn, Duration::ZERO).await;
        if_still_in(server, epoch, || _ = server.owed_work.lock().pop());
    }
}

/// Notes something of an epoch's mirror, unless that epoch has ended. It cannot end meanwhile.
fn if_still_in(server: &Server, epoch: Epoch, note: impl FnOnce()) {
    let replica = server.replica.borrow();
    if replica.membership().epoch == epoch {
        note();
    }
}

async fn send_work(server: &Server, tenure: Epoch, txn: TxnId, grace: Duration) {
    let through = server.store.last_change(txn);
    let mut changes = server.replica.subscribe();
    let mut abandonments = server.abandonments.subscribe();
    while let Some(update) = server.store.work_update(tenure, txn, through) {
        if changes.borrow().knows_end_of(txn) {
            return;
        }
        let Membership { epoch, mirror: Some(mirror), .. } = *changes.borrow_and_update().membership() else { return };
        let request = MirrorWork { segment: server.segment, epoch, update };
        tokio::select! {
            answer = send_to_mirror(server, mirror, epoch, &request, grace) => match answer {
                Ok(Mirrored::HasWork(change)) => if_still_in(server, epoch, || server.store.note_acknowledged(txn, change)),
                _ => return,
            },
            _ = changes.wait_for(|replica| replica.membership().epoch != epoch || replica.knows_end_of(txn)) => {}
            // Its files are about to go.
            _ = abandonments.wait_for(|()| server.store.has_abandoned_part_of(&request.update)) => {}
        }
    }
}

/// Tries until the mirror has done what it was asked, or its disk or its memory is full. A stall counts only beyond `grace`.
async fn send_to_mirror(
    server: &Server,
    mirror: Member,
    epoch: Epoch,
    request: &impl Call<Reply = Mirrored>,
    grace: Duration,
) -> Result<Mirrored> {
    let lag = server.lags.begin(epoch, grace);
    let stall = server.stalls.begin(epoch, grace);
    let mut last_progress = None;
    let mut first_refusal = None;
    let mut is_worth_sending = true;
    loop {
        let answer = tokio::select! {
            biased;
            answer = server.peers.call(mirror.place, request) => answer,
            never = note_deliveries(server, mirror, &stall), if is_worth_sending => match never {},
        };
        // To send the same request again is no progress, unless the mirror is making some.
        is_worth_sending = matches!(answer, Ok(Mirrored::Fetching { is_receiving: true, .. }));
        match answer {
            Ok(done @ (Mirrored::FlushedBy(_) | Mirrored::HasWork(_) | Mirrored::HasPart)) => return Ok(done),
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
            Err(CallError::Refused(error)) if error.state == SqlState::OUT_OF_MEMORY => {
                if first_refusal.get_or_insert_with(Instant::now).elapsed() > FULL_MEMORY_TIMEOUT {
                    return Err(error);
                }
                stall.restart();
                sleep(RETRY_AFTER).await;
            }
            Ok(Mirrored::NotTheMirror) | Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

/// A mirror cannot answer a call that is still on its way, and a long one may take many seconds on a full link.
async fn note_deliveries(server: &Server, mirror: Member, stall: &Stall<'_>) -> Infallible {
    let mut noted = u64::MAX;
    loop {
        sleep(PROGRESS_EVERY).await;
        let delivered = server.peers.bytes_delivered(mirror.place, TrafficClass::Log);
        noted = noted.min(delivered);
        if delivered - noted >= BYTES_THAT_ARE_DELIVERY {
            noted = delivered;
            stall.restart();
        }
    }
}

/// The mirror's side of a prepare.
pub async fn mirror(server: Arc<Server>, call: Mirror) -> Result<Mirrored> {
    check_segment(server.segment, call.segment)?;
    let Mirror { epoch, writes, .. } = call;
    let me = match fetch_as_mirror(&server, writes.txn, epoch, writes.files().collect(), writes.is_compaction()).await?
    {
        ControlFlow::Continue(me) => me,
        ControlFlow::Break(answer) => return Ok(answer),
    };
    flush_as_mirror(&server, me, writes).await
}

pub async fn mirror_part(server: Arc<Server>, call: MirrorPart) -> Result<Mirrored> {
    check_segment(server.segment, call.segment)?;
    let MirrorPart { epoch, part, .. } = call;
    let txn = part.writes.txn;
    let me =
        match fetch_as_mirror(&server, txn, epoch, part.writes.files().collect(), part.writes.is_compaction()).await? {
            ControlFlow::Continue(me) => me,
            ControlFlow::Break(answer) => return Ok(answer),
        };
    place(&server, part.writes.clone()).await?;
    match server.assemblies.add(epoch, part)? {
        Some(writes) => flush_as_mirror(&server, me, writes).await,
        None => Ok(Mirrored::HasPart),
    }
}

async fn place(server: &Server, writes: Arc<WriteSet>) -> Result<()> {
    let store = server.store.clone();
    crate::blocking(move || store.place_prepared(&writes)).await
}

async fn flush_as_mirror(server: &Server, me: Member, writes: Arc<WriteSet>) -> Result<Mirrored> {
    let progress = |is_receiving| Mirrored::Fetching { chunks_fetched: server.fetcher.chunks_fetched(), is_receiving };
    if timeout(PROGRESS_EVERY, server.store.checkpointed()).await.is_err() {
        return Ok(progress(false));
    }
    place(server, writes.clone()).await?;
    server.unless_ended(writes.txn, || server.store.accept(writes))?;
    // A long write set, this or another, is flushed in steps. Those must not be taken for a stall.
    let flushed_before = server.store.bytes_flushed_in_steps();
    let mut flushed = pin!(server.store.flushed());
    loop {
        match timeout(PROGRESS_EVERY, &mut flushed).await {
            Ok(outcome) => return outcome.map(|()| Mirrored::FlushedBy(me)),
            Err(_) if server.store.bytes_flushed_in_steps() > flushed_before => return Ok(progress(true)),
            Err(_) => {}
        }
    }
}

/// The mirror's side of [`mirror_work`].
pub async fn follow_work(server: Arc<Server>, call: MirrorWork) -> Result<Mirrored> {
    check_segment(server.segment, call.segment)?;
    let MirrorWork { epoch, update, .. } = call;
    if let ControlFlow::Break(answer) =
        fetch_as_mirror(&server, update.txn, epoch, server.store.files_to_follow(&update), false).await?
    {
        return Ok(answer);
    }
    let store = server.store.clone();
    let update = crate::blocking(move || store.place_work(&update).map(|()| update)).await?;
    // The epoch may have ended during the fetch. This lock keeps it from ending before the changes are applied.
    let replica = server.replica.borrow();
    if replica.may_mirror(update.txn, epoch) != Readiness::Ready {
        return Ok(Mirrored::NotTheMirror);
    }
    server.store.follow_work(&update).map(Mirrored::HasWork)
}

/// Continues, as this process, once it is the mirror of `epoch` and has the files. Until then, gives the answer to send.
async fn fetch_as_mirror(
    server: &Server,
    txn: TxnId,
    epoch: Epoch,
    files: Vec<&Arc<FileRecord>>,
    is_compaction: bool,
) -> Result<ControlFlow<Mirrored, Member>> {
    // The primary takes this for a stall, and the leader then finds a mirror that may do better.
    if *server.no_manifest_in.lock() == Some(epoch) {
        return Ok(ControlFlow::Break(Mirrored::NotTheMirror));
    }
    let ready = async {
        let readiness = |replica: &Replica| match replica.may_mirror(txn, epoch) {
            Readiness::Ready if waits_for_manifest(server, replica) => Readiness::Behind,
            readiness => readiness,
        };
        let admitted = server.admit(readiness).await;
        server.store.claim_leftovers(files.iter().map(|file| file.as_ref()));
        let lacking = match admitted {
            None => Vec::new(),
            // The base of a patch is an old file.
            Some(_) if server.defers_backfill.load(Ordering::Relaxed) => server.store.new_files_lacking(txn, files),
            Some(_) => files.into_iter().filter(|file| !server.store.files().has(file)).collect(),
        };
        let transfers: Vec<_> = lacking.into_iter().map(|file| fetch_new_file(server, file, is_compaction)).collect();
        try_join_all(transfers).await.map(|_| admitted)
    };
    let Ok(admitted) = timeout(PROGRESS_EVERY, ready).await else {
        let is_receiving = server.peers.is_receiving(PROGRESS_EVERY);
        let chunks_fetched = server.fetcher.chunks_fetched();
        return Ok(ControlFlow::Break(Mirrored::Fetching { chunks_fetched, is_receiving }));
    };
    Ok(admitted?.map_or(ControlFlow::Break(Mirrored::NotTheMirror), |replica| ControlFlow::Continue(replica.me())))
}

/// A long manifest is fetched behind the commits, as old files are.
fn waits_for_manifest(server: &Server, replica: &Replica) -> bool {
    let may_go_on =
        || server.fetcher.manifest_time() >= MANIFEST_TIMEOUT && server.store.unapplied_bytes() < MAX_UNAPPLIED_BYTES;
    replica.needs_manifest(server.store.applied()) && !may_go_on()
}

/// The parts that a mirror has of long write sets. They are kept until the transaction or the epoch ends, since the last
/// may be sent again.
#[derive(Default)]
pub struct Assemblies(Mutex<HashMap<(Epoch, TxnId), Assembly>>);

impl Assemblies {
    pub fn follow(&self, replica: &Replica) {
        self.0.lock().retain(|(epoch, txn), _| replica.may_mirror(*txn, *epoch) == Readiness::Ready);
    }

    /// Returns the whole write set, if this part is its last.
    fn add(&self, epoch: Epoch, part: WriteSetPart) -> Result<Option<Arc<WriteSet>>> {
        let is_last = part.is_last;
        let mut assemblies = self.0.lock();
        let assembly = assemblies.entry((epoch, part.writes.txn)).or_default();
        assembly.add(part);
        let Some(complete) = is_last.then(|| assembly.clone()) else { return Ok(None) };
        // Heartbeats take the lock.
        drop(assemblies);
        let whole = complete.whole().ok_or_else(|| SqlError::interrupted("the mirror lacks a part of a write set"))?;
        Ok(Some(Arc::new(whole)))
    }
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

    fn begin(&self, epoch: Epoch, grace: Duration) -> Stall<'_> {
        let stall = Stall { stalls: self, grace, key: (epoch, self.begun.fetch_add(1, Ordering::Relaxed)) };
        stall.restart();
        stall
    }
}

struct Stall<'a> {
    stalls: &'a Stalls,
    key: (Epoch, u64),
    grace: Duration,
}

impl Stall<'_> {
    fn restart(&self) {
        self.stalls.since.lock().insert(self.key, Instant::now() + self.grace);
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        self.stalls.since.lock().remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use interconnect::{Credentials, Network};
    use model::config::ClusterConfig;
    use model::directory::Directory;
    use model::{ClusterId, HostId, Slot};
    use protocol::{Incarnation, Place};

    use super::*;

    /// Stands for a write set.
    struct Request(u32);

    model::declare_format!(call Request(0 => number: u32));

    impl Call for Request {
        type Reply = Mirrored;
        const NAME: &'static str = Mirror::NAME;
        const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    }

    #[test]
    fn a_cancelled_prepare_does_not_take_the_stall_of_its_repeat_with_it() {
        let stalls = Stalls::default();
        let cancelled = stalls.begin(Epoch(1), Duration::ZERO);
        let _repeat = stalls.begin(Epoch(1), Duration::ZERO);
        drop(cancelled);
        assert_eq!(stalls.since.lock().len(), 1);
    }

    #[tokio::test]
    async fn a_mirror_that_keeps_lacking_memory_fails_the_transaction_and_is_not_taken_for_stalled() {
        let cluster = ClusterId(1);
        let [network, of_mirror] = [(); 2].map(|()| Network::new(Credentials::new(cluster, b"key", None)));
        let port = of_mirror.listen("127.0.0.1:0").await.unwrap().port();
        let mut config = ClusterConfig::loopback(cluster, 2, 1, 1024).unwrap();
        let [here, there] = [0, 1].map(|host| Place { host: HostId(host), slot: Slot(0) });
        let address = config.slot_address(there.host, there.slot);
        config.hosts[1].port += port - address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
        let dir = tempfile::tempdir().unwrap();
        let server = Server::open(&Directory::new(Arc::new(config)), SegmentId(0), here, dir.path(), &network).unwrap();

        // Each request notes since when the primary has been counting a stall.
        let stalled_since = Arc::new(Mutex::new(Vec::new()));
        let (primary, seen) = (server.clone(), stalled_since.clone());
        of_mirror.handle(move |Request(_)| {
            seen.lock().extend(primary.stalls.since.lock().values().copied());
            std::future::ready(Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")))
        });
        let mirror = Member { place: there, incarnation: Incarnation(1) };
        let outcome =
            timeout(Duration::from_secs(60), send_to_mirror(&server, mirror, Epoch(1), &Request(0), Duration::ZERO))
                .await;
        let error = outcome.expect("it is still being sent").err().unwrap();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
        let stalled_since = stalled_since.lock();
        assert!(stalled_since.len() > 1 && stalled_since.is_sorted_by(|before: &Instant, after| before < after));
    }
}
