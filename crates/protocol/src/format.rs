//! The formats of the commands and the state in the Raft log, and of the commit protocol's messages.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use imbl::{OrdSet, Vector};
use model::catalog::{Catalog, CatalogChange, QualifiedName, Table};
use model::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use model::config::ArchiveSettings;
use model::version::FormatVersion;
use model::{
    ClusterId, CommitNumber, CoordinatorId, DiskSpace, Epoch, HostId, SegmentId, SegmentStamp, Slot, SqlError,
    StorageId, Term, TxnId,
};
use roaring::RoaringBitmap;

use crate::Purge;
use crate::committed_marks::{CommittedMarks, Marks, ObjectMarks};
use crate::dials::{FailedDial, Peer};
use crate::layout::{Plan, PlannedMove, Throttle, VersionedLayout};
use crate::lineage::Lineage;
use crate::membership::RouteTarget;
use crate::messages::{
    BackfillProgress, Compact, Declined, Heartbeat, LinkSpeed, LiveStorages, OpenTransactions, Prepare, ProcessorUse,
    ReadBack, Report, Vote,
};
use crate::outcomes::{Outcomes, TxnStatus};
use crate::probes::ProbeTarget;
use crate::space::{ClusterSpace, CopySpace};
use crate::state::history_update::{Erasure, HistoryLoss, HistoryUpdate, TableDrop};
use crate::state::layout_changes::LayoutChange;
use crate::state::setbacks::{Setback, Setbacks};
use crate::state::{ArchiveChange, ArchiveState, Archived, DatedCommit, Hold};
use crate::state::{ClusterState, Command, CommitRecord, Rejection, Segment};
use crate::state::{FinishedRestore, Restore, RestoreChange, RestoreProgress, RestoreSource, RestoreStep, TableChoice};
use crate::state::{Promotion, RestorePurpose};
use crate::takeover::{TenureHistory, WorkPosition, WriteSetDigest};
use crate::{CloneStorages, Cloned, ReadPage, WritePage};
use crate::{
    ClusterLayout, Host, Incarnation, Member, Membership, Place, ProbePlan, TermRecord, Watermark, WitnessUpdate,
};
use crate::{
    DroppedObject, HistoryOrder, NamedSnapshot, Page, PageContents, Retention, Stretch, Timeline, TimelineChange,
};

model::formats! {
    enum RouteTarget { 0 => Primary(0 => tenure: Epoch), 1 => Mirror(0 => member: Member) }
    enum TxnStatus { 0 => InProgress, 1 => Committed, 2 => Aborted, 3 => Forgotten }
    struct ClusterLayout {
        0 => hosts: Vec<Host>,
        1 => homes: Vec<[Place; 2]>,
        2 => coordinators: Vec<HostId>,
        #[since(V2)] 3 => generations: Option<model::config::Generations>,
        #[since(V4)] 4 => moves: Vec<PlannedMove>,
        #[since(V4)] 5 => retiring: Option<HostId>,
        #[since(V4)] 6 => spare_segments: u16,
        #[since(V4)] 7 => has_grown: bool,
        #[since(V4)] 8 => throttle: Option<Throttle>,
    }

    struct Throttle { 0 => percent: u8, 1 => is_paused: bool }

    struct PlannedMove { 0 => segment: SegmentId, 1 => from: HostId, 2 => to: HostId }

    struct Plan {
        0 => layout_version: u64,
        1 => racks: Vec<(HostId, String)>,
        2 => retiring: Option<HostId>,
        3 => moves: Vec<PlannedMove>,
        #[since(V4)] 4 => width: Option<u16>,
        #[since(V4)] 5 => trades: Vec<SegmentId>,
        #[since(V4)] 6 => slots: u16,
    }

    struct VersionedLayout { 0 => version: u64, 1 => layout: std::sync::Arc<ClusterLayout> }

    struct Host {
        0 => name: String,
        1 => address: String,
        2 => port: u16,
        3 => slots: u16,
        4 => is_retired: bool,
        #[since(V4)] 5 => rack: Option<String>,
    }

    struct Watermark { 0 => applied: CommitNumber, 1 => txn: TxnId }
    struct WitnessUpdate { 0 => expected: Option<Watermark>, 1 => new: Watermark }
    struct TermRecord { 0 => term: Term, 1 => nonce: u32, 2 => last_commit: CommitNumber }
    struct Place { 0 => host: HostId, 1 => slot: Slot }
    newtype Incarnation(u64)
    struct Member { 0 => place: Place, 1 => incarnation: Incarnation }

    struct Membership {
        0 => epoch: Epoch,
        1 => base: CommitNumber,
        2 => primary: Option<Member>,
        3 => tenure: Epoch,
        4 => mirror: Option<Member>,
        5 => mirrors_tenure: Option<Epoch>,
        6 => copies: Vec<Place>,
        #[since(V2)] 63 => tenures: Option<TenureHistory>,
    }

    newtype TenureHistory(Vec<(CommitNumber, Epoch)>)
    newtype WriteSetDigest(u64)
    struct WorkPosition { 0 => tenure: Epoch, 1 => change: u64 }

    call Heartbeat {
        0 => segment: SegmentId,
        1 => membership: Membership,
        2 => after: CommitNumber,
        3 => commits: Vec<(CommitNumber, TxnId)>,
        4 => terms: Vec<TermRecord>,
        5 => open: OpenTransactions,
        6 => horizon: CommitNumber,
        7 => live_storages: Option<LiveStorages>,
        8 => probes: Option<ProbePlan>,
        9 => version: FormatVersion,
        10 => defers_backfill: bool,
        #[skippable(V3)] 11 => unlinked: Vec<CoordinatorId>,
        #[skippable(V6)] 22 => archive: Option<String>,
        #[skippable(V6)] 23 => wanted_free_bytes: u64,
        #[skippable(V7)] 28 => source_archives: Vec<(ClusterId, String)>,
        #[since(V2)] 84 => digests: Vec<(CommitNumber, WriteSetDigest)>,
        #[since(V4)] 85 => history: Option<HistoryOrder>,
    }

    newtype Declined(Watermark)
    struct OpenTransactions { 0 => term: Term, 1 => next: u64, 2 => sequences: Vec<u64>, #[since(V6)] 3 => inherited: Vec<TxnId> }

    struct LiveStorages {
        0 => sweep: u64,
        1 => storages: Vec<StorageId>,
        #[since(V4)] 2 => snapshots: Vec<CommitNumber>,
        #[since(V4)] 3 => purged: Vec<(StorageId, CommitNumber)>,
    }

    struct HistoryOrder { 0 => sweep: u64, 1 => floor: CommitNumber }
    struct Retention { 0 => floor: CommitNumber, 1 => snapshots: Vec<CommitNumber>, 2 => purged: Vec<(StorageId, CommitNumber)> }

    struct Report {
        0 => incarnation: Incarnation,
        1 => epoch: Epoch,
        2 => applied: CommitNumber,
        3 => durable: CommitNumber,
        4 => missing_files: u64,
        5 => is_suspect: bool,
        6 => sweep: u64,
        7 => disk_stall: Duration,
        8 => slow_streak: Duration,
        9 => slowest_flush: Option<Duration>,
        10 => mirror_lag: Duration,
        11 => mirror_stall: Duration,
        12 => layout_version: u64,
        13 => unreachable: Vec<HostId>,
        14 => links: Vec<(HostId, LinkSpeed)>,
        15 => is_network_busy: bool,
        16 => untidy: Vec<StorageId>,
        #[advisory(V2)] 51 => load: u32,
        #[skippable(V6)] 21 => processors: Option<ProcessorUse>,
        #[advisory(V3)] 52 => disk_trouble: Option<Duration>,
        #[advisory(V3)] 53 => blocked: Vec<HostId>,
        #[skippable(V4)] 54 => failed_dials: Vec<FailedDial>,
        #[skippable(V4)] 55 => damaged: Vec<StorageId>,
        #[since(V4)] 85 => shed_floor: Option<CommitNumber>,
        #[advisory(V4)] 86 => is_crowded: bool,
        #[skippable(V4)] 87 => holds_writers_back: bool,
        #[skippable(V4)] 60 => is_disk_busy: bool,
        #[skippable(V4)] 61 => backfill: Option<BackfillProgress>,
        #[skippable(V4)] 70 => has_separate_disk: bool,
        #[skippable(V5)] 71 => damage_digest: Option<u32>,
        #[skippable(V5)] 77 => owes_open_work: bool,
        #[skippable(V6)] 23 => space: Option<CopySpace>,
    }

    struct ProcessorUse { 0 => used: u32, 1 => available: u32, 2 => workers: u32, 3 => machine_busy: u32, 4 => pool: u32 }

    struct CopySpace { 0 => disk: DiskSpace, 1 => stored_bytes: u64, 2 => missing_bytes: u64, 3 => history_bytes: u64 }

    struct ClusterSpace {
        0 => disks: Vec<(HostId, DiskSpace)>,
        1 => room: Vec<(HostId, u64)>,
        2 => segment_bytes: Vec<u64>,
        3 => unfillable: Vec<(SegmentId, HostId)>,
        #[skippable(V6)] 4 => led_for_history: Vec<SegmentId>,
    }

    struct BackfillProgress { 0 => bytes_left: u64, 1 => bytes_per_second: u64 }
    struct FailedDial { 0 => peer: Peer, 1 => failing_for: Duration }
    enum Peer { 0 => Copy(0 => place: Place), 1 => Coordinator(0 => coordinator: CoordinatorId) }

    enum LinkSpeed { 0 => Quick, 1 => Middling, 2 => Slow }

    call Prepare {
        0 => segment: SegmentId,
        1 => epoch: Epoch,
        2 => last_commit: CommitNumber,
        3 => txn: TxnId,
        4 => statements: RoaringBitmap,
        #[since(V2)] 84 => wants_digest: bool,
    }

    enum Vote { 0 => Prepared, 1 => Superseded, #[since(V2)] 84 => PreparedAs(0 => digest: WriteSetDigest) }

    call Compact {
        0 => table: Arc<Table>,
        1 => storage: StorageId,
        2 => stamp: SegmentStamp,
        3 => thorough: bool,
        #[since(V2)] 4 => sort_before: Option<TxnId>,
        #[skippable(V6)] 5 => fuller_disk: Option<DiskSpace>,
    }

    struct Outcomes { 0 => committed: OrdSet<TxnId>, 1 => forgotten_through: Option<TxnId>, #[since(V7)] 2 => order: Vector<TxnId> }
    struct ProbePlan { 0 => layout_version: u64, 1 => targets: Vec<ProbeTarget> }

    struct ProbeTarget {
        0 => place: Place,
        1 => interval: Duration,
        2 => bandwidth_probe_interval: Option<Duration>,
    }

    enum LayoutChange {
        0 => Found(0 => layout: ClusterLayout),
        1 => AddHost { 0 => host: Host, 1 => mirrors: Vec<HostId> },
        2 => MoveHome { 0 => segment: SegmentId, 1 => from: HostId, 2 => to: HostId },
        3 => RetireHost(0 => host_id: HostId),
        4 => MoveCoordinator { 0 => coordinator: CoordinatorId, 1 => from: HostId, 2 => to: HostId },
        #[since(V4)] 5 => Plan(0 => plan: Plan),
        #[since(V4)] 6 => BeginMove(0 => segment: SegmentId),
        #[since(V4)] 7 => Throttle(0 => throttle: Throttle),
    }

    enum Command {
        0 => Commit(0 => commit_record: CommitRecord),
        1 => Reconfigure {
            0 => segment: SegmentId,
            1 => from: Epoch,
            2 => primary: Option<Member>,
            3 => whole_at: Option<CommitNumber>,
            4 => mirror: Option<Member>,
        },
        2 => AddCopy { 0 => segment: SegmentId, 1 => host: HostId },
        3 => DropCopy { 0 => segment: SegmentId, 1 => epoch: Epoch, 2 => place: Place },
        4 => Tidy {
            0 => horizon: CommitNumber,
            1 => settled: CommitNumber,
            2 => except: RoaringBitmap,
        },
        5 => BeginTerm { 0 => term: Term, 1 => nonce: u32 },
        6 => ChangeLayout(0 => layout_change: LayoutChange),
        7 => Drain(0 => host: HostId),
        8 => Undrain(0 => host: HostId),
        9 => RaiseVersion(0 => version: FormatVersion),
        #[since(V6)] 10 => Forfeit(0 => coordinator: CoordinatorId),
        #[since(V4)] 45 => Archive(0 => change: ArchiveChange),
        #[since(V4)] 46 => Restore(0 => change: RestoreChange),
        #[since(V4)] 47 => Timeline(0 => change: TimelineChange),
        #[since(V5)] 48 => ReserveTidAliases { 0 => from: u32, 1 => to: u32 },
    }

    struct ArchiveState {
        0 => settings: ArchiveSettings,
        1 => is_stopped: bool,
        2 => last: Option<Archived>,
        3 => behind_since: Option<SystemTime>,
        4 => error: Option<String>,
        5 => hold: Option<Hold>,
        #[since(V5)] 6 => announced: Option<u64>,
        #[since(V7)] 7 => setbacks: Option<Setbacks>,
    }

    struct Archived { 0 => record: u64, 1 => through: CommitNumber, 2 => until: SystemTime, 3 => gaps: u64 }
    struct Hold { 0 => after: CommitNumber, 1 => commits: Vector<DatedCommit>, 2 => bytes: usize }
    struct DatedCommit { 0 => number: CommitNumber, 1 => at: SystemTime, 2 => catalog: Vec<CatalogChange> }

    enum ArchiveChange {
        0 => Configure { 0 => settings: ArchiveSettings, 1 => at: SystemTime },
        1 => Stop,
        2 => Hold,
        3 => Release,
        4 => Advance { 0 => location: String, 1 => to: Archived },
        5 => Fail(0 => error: String),
        6 => Fence(0 => follower: ClusterId),
        7 => Unfence,
        #[since(V5)] 8 => Announce(0 => record: u64),
    }

    struct RestoreSource {
        0 => location: String,
        1 => cluster: ClusterId,
        2 => at: Option<SystemTime>,
        3 => moment: SystemTime,
        4 => base: u64,
        5 => record: u64,
        6 => commit: CommitNumber,
    }

    struct Restore {
        0 => source: RestoreSource,
        1 => first_id: u64,
        2 => id_count: u64,
        3 => segments: u16,
        4 => progress: RestoreProgress,
        5 => announced: Option<(TxnId, RestoreStep)>,
        6 => catalog: Vec<Arc<[u8]>>,
        7 => table: Option<TableChoice>,
        8 => purpose: Option<RestorePurpose>,
        9 => kept: Vec<StorageId>,
    }

    enum RestorePurpose { 0 => Follow { 0 => salt: u64 }, 1 => Rollback { 0 => lost: Vec<SegmentId> } }
    struct Promotion { 0 => source: RestoreSource, 1 => has_fenced: bool, 2 => is_lossless: bool, #[skippable(V7)] 3 => stopped_sequences: Vec<String> }
    struct TableChoice { 0 => name: QualifiedName, 1 => new_name: QualifiedName, 2 => database: String }
    struct RestoreProgress { 0 => pass: u16, 1 => files_done: Vec<u32>, 2 => shown: u64 }
    struct FinishedRestore { 0 => source: RestoreSource, 1 => run: u64 }

    enum RestoreStep {
        0 => Advance(0 => progress: RestoreProgress),
        1 => Finish { 0 => run: u64 },
        2 => Reach(0 => source: RestoreSource, #[since(V5)] 1 => loss: Option<HistoryLoss>),
        3 => Promote { 0 => has_fenced: bool, 1 => is_lossless: bool },
        4 => Clear,
    }

    enum RestoreChange {
        0 => Begin {
            0 => source: RestoreSource,
            1 => first_id: u64,
            2 => id_count: u64,
            3 => table: Option<TableChoice>,
            4 => purpose: Option<RestorePurpose>,
            5 => kept: Vec<StorageId>,
        },
        1 => CatalogPart { 0 => index: usize, 1 => bytes: Arc<[u8]> },
        2 => Announce { 0 => txn: TxnId, 1 => from: RestoreProgress, 2 => step: RestoreStep, 3 => catalog_parts: usize },
        3 => Cancel,
        4 => Fenced,
        #[since(V5)] 5 => Forget(0 => loss: HistoryLoss),
        #[since(V7)] 6 => Restart { 0 => first_id: u64, 1 => lost: Vec<SegmentId> },
    }

    #[since(V4)] call CloneStorages {
        0 => pairs: Vec<(StorageId, StorageId)>,
        1 => stamp: SegmentStamp,
        #[skippable(V5)] 2 => role: Option<model::RoleId>,
    }
    struct Cloned { 0 => wrote: bool, 1 => rows: u64 }
    #[since(V4)] call WritePage { 0 => storage: StorageId, 1 => bytes: Arc<[u8]>, 2 => stamp: SegmentStamp }
    #[since(V7)] call ReadBack { 0 => segment: SegmentId, 1 => spare: Place }
    #[since(V4)] call ReadPage { 0 => storage: StorageId, 1 => part: u32, 2 => stamp: SegmentStamp }

    struct Timeline {
        0 => keep: Duration,
        1 => floor: CommitNumber,
        2 => pages: Vector<Page>,
        3 => tail: Stretch,
        4 => staged: Option<StorageId>,
        5 => snapshots: imbl::OrdMap<String, NamedSnapshot>,
        6 => purged: imbl::OrdMap<StorageId, Purge>,
        7 => dropped: Vector<DroppedObject>,
        8 => shed_at: Option<SystemTime>,
        9 => since: i64,
        10 => released_before: CommitNumber,
        #[since(V5)] 11 => setbacks: Option<Setbacks>,
        #[since(V5)] 12 => aged_to: i64,
        #[since(V5)] 13 => erasure: Option<Erasure>,
        #[since(V6)] 14 => forgotten: Option<Vector<DroppedObject>>,
    }

    struct Stretch {
        0 => after: CommitNumber,
        1 => since: i64,
        2 => times: Vector<i64>,
        3 => ddl: Vector<(CommitNumber, Vec<CatalogChange>)>,
        4 => ddl_bytes: usize,
    }

    struct Page {
        0 => storage: StorageId,
        1 => after: CommitNumber,
        2 => since: i64,
        3 => through: CommitNumber,
        4 => until: i64,
        5 => bytes: u64,
    }

    struct Purge {
        0 => floor: CommitNumber,
        1 => was_dropped: bool,
        #[since(V5)] 2 => serial: u64,
        #[since(V5)] 3 => table: Option<model::ObjectId>,
    }
    struct PageContents { 0 => stretch: Stretch, 1 => catalog: Catalog }
    struct NamedSnapshot { 0 => page: Page, 1 => owner: model::RoleId, 2 => made_at: SystemTime }

    struct DroppedObject {
        0 => commit: CommitNumber,
        1 => at: i64,
        2 => id: model::ObjectId,
        3 => access: model::catalog::Access,
        4 => table: Option<QualifiedName>,
        #[since(V5)] 5 => schema: Option<model::ObjectId>,
    }

    struct Setbacks { 0 => stretches: Vector<Setback>, 1 => longest_step: i64 }
    struct Setback { 0 => from: i64, 1 => through: i64, 2 => given: i64 }

    struct HistoryUpdate {
        0 => serial: u64,
        1 => purges: Vec<(StorageId, Purge)>,
        2 => drops_after: CommitNumber,
        3 => drops: Vec<TableDrop>,
        4 => erasure: Option<Erasure>,
    }

    struct Erasure { 0 => floor: CommitNumber, 1 => serial: u64 }
    struct HistoryLoss { 0 => purged: Vec<StorageId>, 1 => barred: Vec<model::ObjectId>, 2 => is_total: bool }
    struct TableDrop { 0 => commit: CommitNumber, 1 => id: model::ObjectId, 2 => name: QualifiedName }

    enum TimelineChange {
        0 => Keep(0 => keep: Duration),
        1 => Expire { 0 => floor: CommitNumber, 1 => since: i64, 2 => shed_at: Option<SystemTime> },
        2 => Stage(0 => storage: StorageId),
        3 => Seal { 0 => page: Page, 1 => name: Option<(String, model::RoleId, SystemTime)> },
        4 => DropSnapshot(0 => name: String),
        6 => ReleaseBefore(0 => commit: CommitNumber),
        5 => Purge { 0 => storages: Vec<StorageId>, 1 => floor: CommitNumber, #[since(V5)] 2 => table: Option<model::ObjectId> },
        #[since(V5)] 7 => AgeTo(0 => time: i64),
        #[since(V6)] 8 => SetBack { 0 => shown: i64, 1 => given: i64 },
        #[since(V7)] 12 => LosePages,
    }

    custom CommitRecord {}

    struct StoredCommit {
        0 => txn: TxnId,
        1 => prepared_in: Epoch,
        2 => segments: RoaringBitmap,
        3 => storages: Vec<StorageId>,
        4 => catalog: Vec<CatalogChange>,
        #[since(V6)] 5 => inherited_in: Option<Term>,
        #[since(V7)] 6 => marks: Option<Marks>,
        #[since(V2)] 84 => digests: Vec<(SegmentId, WriteSetDigest)>,
    }

    newtype Marks(BTreeMap<model::ObjectId, Option<Vec<u64>>>)
    struct ObjectMarks { 0 => unnamed_through: CommitNumber, 1 => named: imbl::OrdMap<u64, CommitNumber> }
    struct CommittedMarks { 0 => forgotten_through: CommitNumber, 1 => objects: imbl::OrdMap<model::ObjectId, ObjectMarks> }

    enum Rejection { 0 => Superseded, 1 => Failed(0 => sql_error: SqlError) }

    struct Segment {
        0 => membership: Membership,
        1 => settled: CommitNumber,
        2 => chain: Vector<(CommitNumber, TxnId)>,
        #[since(V7)] 3 => lasting: Option<CommitNumber>,
        #[since(V2)] 84 => digests: Vec<(CommitNumber, WriteSetDigest)>,
    }

    struct ClusterState {
        0 => layout: Arc<ClusterLayout>,
        1 => layout_version: u64,
        2 => commit: CommitNumber,
        3 => epoch: Epoch,
        4 => horizon: CommitNumber,
        5 => catalog: Catalog,
        6 => segments: Vector<Segment>,
        7 => outcomes: Outcomes,
        8 => lineage: Lineage,
        9 => dropped: Vector<(CommitNumber, StorageId)>,
        10 => sweep: u64,
        11 => version: FormatVersion,
        12 => draining: Option<HostId>,
        #[since(V6)] 20 => forfeits: BTreeMap<CoordinatorId, u64>,
        #[since(V7)] 21 => marks: Option<CommittedMarks>,
        #[since(V4)] 45 => archive: Option<ArchiveState>,
        #[since(V4)] 46 => restore: Option<Arc<Restore>>,
        #[since(V4)] 47 => finished_restore: Option<Arc<FinishedRestore>>,
        #[since(V4)] 70 => replaced_catalog: Option<TxnId>,
        #[since(V4)] 71 => promotion: Option<Arc<Promotion>>,
        #[since(V4)] 72 => fenced_by: Option<ClusterId>,
        #[since(V4)] 48 => timeline: Option<Timeline>,
        #[since(V5)] 49 => reserved_tid_aliases: u32;
        versions
    }
}

/// A commit record whose segments are held as runs, which keeps it small however many of them wrote.
struct StoredCommit {
    txn: TxnId,
    prepared_in: Epoch,
    segments: RoaringBitmap,
    storages: Vec<StorageId>,
    catalog: Vec<CatalogChange>,
    digests: Vec<(SegmentId, WriteSetDigest)>,
    inherited_in: Option<Term>,
    marks: Option<Marks>,
}

impl From<StoredCommit> for CommitRecord {
    fn from(
        StoredCommit { txn, prepared_in, segments, storages, catalog, digests, inherited_in, marks }: StoredCommit,
    ) -> Self {
        CommitRecord { txn, prepared_in, segments, storages, catalog, digests, inherited_in, marks }
    }
}

impl Format for CommitRecord {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        let CommitRecord { txn, prepared_in, mut segments, storages, catalog, digests, inherited_in, marks } =
            self.clone();
        segments.optimize();
        StoredCommit { txn, prepared_in, segments, storages, catalog, digests, inherited_in, marks }.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        StoredCommit::decode(decoder, budget).map(CommitRecord::from)
    }

    fn sample(sampler: &mut Sampler) -> Self {
        StoredCommit::sample(sampler).into()
    }
}
