//! What the leader and a segment's copies say to each other. The leader always calls, and a copy only answers.

use std::sync::Arc;
use std::time::Duration;

use model::call::{Call, TrafficClass};
use model::catalog::Table;
use model::version::FormatVersion;
use model::{CommitNumber, CoordinatorId, DiskSpace, Epoch, HostId, SegmentId, SegmentStamp, StorageId, Term, TxnId};
use roaring::RoaringBitmap;

use crate::{CopySpace, FailedDial, Incarnation, Membership, ProbePlan, TermRecord, Watermark, WriteSetDigest};

/// The heartbeat: everything that the log says about one segment.
///
/// It states only facts that stay true, so it does no harm late, twice, or from a deposed leader. One from a log
/// that has gone back in time would, and is [`Declined`].
#[derive(Clone, Debug, PartialEq)]
pub struct Heartbeat {
    pub segment: SegmentId,
    pub membership: Membership,
    /// The commit in the segment's chain that comes just before `commits`.
    pub after: CommitNumber,
    /// The rest of the chain, to its end.
    pub commits: Vec<(CommitNumber, TxnId)>,
    /// The digests that the log has of those commits' write sets.
    pub digests: Vec<(CommitNumber, WriteSetDigest)>,
    /// The copy follows only if one of these covers its watermark.
    pub terms: Vec<TermRecord>,
    /// The open transactions. They were listed before the chain was read, so a transaction that had begun, and is
    /// neither open nor in the chain, will never commit on this segment.
    pub open: OpenTransactions,
    /// No snapshot is older than this.
    pub horizon: CommitNumber,
    /// Sent only to a copy that may still hold a dropped table.
    pub live_storages: Option<LiveStorages>,
    /// Present once the cluster keeps history.
    pub history: Option<crate::HistoryOrder>,
    /// The cluster version.
    pub version: FormatVersion,
    /// Whether this copy should not fetch old files yet: they would not fit, or it stands in for one that will soon be back.
    /// This is advice and not a fact, and the next heartbeat replaces it.
    pub defers_backfill: bool,
    /// The copy gives up history while its disk has less free, for the sake of a copy that is being filled. This is advice too.
    pub wanted_free_bytes: u64,
    /// Sent only to a copy whose last report was of another layout.
    pub probes: Option<ProbePlan>,
    /// The coordinators that have no link to the leader, and whose jobs are to end. The next heartbeat replaces this too.
    pub unlinked: Vec<CoordinatorId>,
    /// Where the archive is, from which the copy takes a file that no other has.
    pub archive: Option<String>,
    /// The archives that the cluster follows or was restored from. They have files under their `origin`.
    pub source_archives: Vec<(model::ClusterId, String)>,
}

impl Heartbeat {
    pub fn last_commit(&self) -> CommitNumber {
        self.commits.last().map_or(self.after, |(commit, _)| *commit)
    }
}

impl Call for Heartbeat {
    type Reply = Result<Report, Declined>;
    const NAME: &'static str = "heartbeat";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// The copy changed nothing, because the [`Heartbeat`] did not show that its log knows all that the copy holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Declined(pub Watermark);

/// The transactions that may yet commit, according to a leader that has applied an entry of its own term.
///
/// A transaction stays open from its beginning until it is given up *without* a commit record in flight, or until that
/// record has been applied. One whose record has an unknown fate stays open for the rest of the term. One of an earlier term
/// has ended unless the leader has [inherited](crate::Custody) it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OpenTransactions {
    pub term: Term,
    /// Every transaction that begins later has this sequence number or a higher one.
    pub next: u64,
    pub sequences: Vec<u64>,
    /// Those of earlier terms.
    pub inherited: Vec<TxnId>,
}

impl OpenTransactions {
    pub fn has_ended(&self, txn: TxnId) -> bool {
        (txn.term < self.term && !self.inherited.contains(&txn))
            || (txn.term == self.term && txn.sequence < self.next && !self.sequences.contains(&txn.sequence))
    }

    pub fn ids(&self) -> impl Iterator<Item = TxnId> {
        let own = self.sequences.iter().map(|&sequence| TxnId { term: self.term, sequence });
        self.inherited.iter().copied().chain(own)
    }
}

/// The tables that some snapshot can still see.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LiveStorages {
    /// Rises whenever the horizon passes a drop, or the lists below change. The copy repeats it in [`Report::sweep`].
    pub sweep: u64,
    pub storages: Vec<StorageId>,
    /// As in a [`Retention`](crate::Retention).
    pub snapshots: Vec<CommitNumber>,
    pub purged: Vec<(StorageId, CommitNumber)>,
}

/// A copy's state, just after it followed a [`Heartbeat`].
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub incarnation: Incarnation,
    pub epoch: Epoch,
    /// The last commit that the copy has applied to its manifest.
    pub applied: CommitNumber,
    /// The last commit that the copy has flushed to its disk.
    pub durable: CommitNumber,
    /// Files that its manifest names and its disk lacks.
    pub missing_files: u64,
    /// Whether it has damaged files, or has yet to look. It can serve, with the other copy to fall back on, but no
    /// copy should be let go on the strength of it.
    pub is_suspect: bool,
    /// A digest of the ids of its damaged files, if it is suspect for those alone.
    pub damage_digest: Option<u32>,
    pub sweep: u64,
    /// How long its own disk has been stuck, failing, or too full even for its log.
    pub disk_stall: Duration,
    /// How long its flushes have all been slow, by their sum. One that is under way counts.
    pub slow_streak: Duration,
    /// The duration of the copy's slowest recent flush, or `None` if it has not flushed lately.
    pub slowest_flush: Option<Duration>,
    /// How long commits have been waiting for a mirror that fetches more slowly than a sound network allows.
    pub mirror_lag: Duration,
    /// How long commits have been waiting for a mirror that receives no data at all.
    pub mirror_stall: Duration,
    /// The layout version of the [`ProbePlan`] that the copy follows, or 0 if it has no plan yet.
    pub layout_version: u64,
    /// The hosts that it probes, and that have not answered for [`PROBE_SILENCE`](crate::PROBE_SILENCE).
    pub unreachable: Vec<HostId>,
    /// The speed at which the copy can send to each [neighbour](crate::ProbeTarget::bandwidth_probe_interval) that it
    /// probes.
    pub links: Vec<(HostId, LinkSpeed)>,
    /// Whether its host is sending and receiving more than a slow network could.
    pub is_network_busy: bool,
    /// Whether its host's disk is completing many requests, so that any one of them may queue.
    pub is_disk_busy: bool,
    /// Whether its host has several disks, so that trouble with this one says nothing of the host's other copies.
    pub has_separate_disk: bool,
    /// Some of the tables that compaction would improve.
    pub untidy: Vec<StorageId>,
    /// The mean number of query tasks that were lately running or ready to run, in thousandths.
    pub load: u32,
    /// `None` from a build that does not measure this. A copy that had no such task gives only its pool.
    pub processors: Option<ProcessorUse>,
    /// For how long its reads, writes, spills or trials have been stuck, very slow or failing, if they have.
    pub disk_trouble: Option<Duration>,
    /// The hosts to which its small packets get through, while large ones do not.
    pub blocked: Vec<HostId>,
    /// Some of the processes to which it cannot open a connection.
    pub failed_dials: Vec<FailedDial>,
    /// Some of the tables that have a damaged file here.
    pub damaged: Vec<StorageId>,
    /// The commit before which it has given up unnamed history for lack of room, if the leader has yet to.
    pub shed_floor: Option<CommitNumber>,
    /// Whether what old snapshots hold back takes memory that writes may soon need.
    pub is_crowded: bool,
    /// Whether writers should pause until it has reclaimed what they have left behind.
    pub holds_writers_back: bool,
    /// Whether it is a primary that has yet to send this epoch's mirror what open transactions did earlier.
    pub owes_open_work: bool,
    pub backfill: Option<BackfillProgress>,
    /// It may be a second old. `None` from a build that does not measure it.
    pub space: Option<CopySpace>,
}

/// How a copy and its machine have lately used the processors on which it may run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ProcessorUse {
    /// By the copy, in thousandths of a core.
    pub used: u32,
    /// The most that its affinity and its quota allow, in the same unit. A host's copies share that.
    pub available: u32,
    /// It is the same for the copies that draw on the same processors or quota, as the hosts that one machine plays do.
    pub pool: u32,
    pub workers: u32,
    /// The thousandths of their time for which those processors were not idle, or the quota was used up, by whomever.
    pub machine_busy: u32,
}

/// How far a copy is in fetching the files that it lacks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BackfillProgress {
    pub bytes_left: u64,
    /// The mean so far.
    pub bytes_per_second: u64,
}

/// How a link carries bulk data. The gap between quick and slow is wide, so that no mere unevenness spans it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkSpeed {
    Quick,
    Middling,
    Slow,
}

/// Asks a primary to make a transaction's writes durable on both members. It may be repeated.
#[derive(Clone, Debug, PartialEq)]
pub struct Prepare {
    pub segment: SegmentId,
    pub epoch: Epoch,
    /// The segment's last commit. The primary must apply it before checking the transaction for conflicts.
    pub last_commit: CommitNumber,
    pub txn: TxnId,
    /// The statements whose writes count.
    pub statements: RoaringBitmap,
    /// Set if an earlier primary was asked too. A yes is then [`Vote::PreparedAs`].
    pub wants_digest: bool,
}

/// An error instead of a vote means that the transaction cannot commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    Prepared,
    PreparedAs(WriteSetDigest),
    /// The epoch is over, or is about to be. Ask again under the next.
    Superseded,
}

impl Call for Prepare {
    type Reply = Vote;
    const NAME: &'static str = "prepare";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Has a member read again each file that a spare copy has too, before that is dropped. It replies whether it has no
/// damaged file.
#[derive(Clone, Debug)]
pub struct ReadBack {
    pub segment: SegmentId,
    pub spare: crate::Place,
}

impl Call for ReadBack {
    type Reply = bool;
    const NAME: &'static str = "read_back";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Rewrites some of a table's small, bloated or unsorted files, as the one statement of the transaction in `stamp`.
///
/// It needs no lock. The transaction must then commit under the lock that UPDATE takes; rows deleted in the meantime
/// are deleted from the new files too. Each call does a bounded amount, and replies whether it wrote anything.
#[derive(Clone, Debug)]
pub struct Compact {
    pub table: Arc<Table>,
    /// The storage of the partition to compact. Rows never move between partitions.
    pub storage: StorageId,
    pub stamp: SegmentStamp,
    /// Whether to take whatever can be improved, as VACUUM does, rather than only what repays the work.
    pub thorough: bool,
    /// For CLUSTER: sort completely what the transactions before this one wrote, and do nothing else. With `thorough`,
    /// which only the mover combines it with: rewrite those of their files that have lost rows.
    pub sort_before: Option<TxnId>,
    /// The disk of the member that has less room. The new files must fit on both.
    pub fuller_disk: Option<DiskSpace>,
}

impl Call for Compact {
    type Reply = bool;
    const NAME: &'static str = "compact";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}
