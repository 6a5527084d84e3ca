//! The formats of the history in a snapshot, the roster's file, and the calls that a coordinator answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use imbl::Vector;
use model::call::Address;
use model::catalog::CatalogChange;
use model::config::{ArchiveSettings, ConfigDigest};
use model::{
    ByteSize, CommitNumber, CoordinatorId, Epoch, HostId, LockMode, Lockable, SegmentId, Slot, SqlError, StorageId,
    Term, TxnId,
};
use protocol::{
    Archived, ClusterLayout, FailedDial, Heartbeat, Incarnation, Place, RestoreSource, RouteTarget, TableChoice,
    Watermark, WitnessUpdate,
};
use roaring::RoaringBitmap;

use crate::accept_loss::AcceptLoss;
use crate::archive_calls::{
    AdvanceRestore, Backup, CancelRestore, PruneArchive, RestoreReport, SetArchive, StopArchive,
};
use crate::archive_calls::{PlanRollback, Promote, RestoreMode, RollbackPlan, Unfence};
use crate::archiving::ArchiveStatus;
use crate::checkups::{CheckUp, Vitals};
use crate::clock::ReadClock;
use crate::cluster_status::{Assignment, DamagedTable};
use crate::cluster_status::{AwaitAssignment, CheckWatermark, ClusterStatus, CopyStatus, GetClusterStatus, Roster};
use crate::drain::{CountClients, Drain, PauseClients, Undrain};
use crate::following::FollowerStatus;
use crate::handover::{RelayHeartbeats, RelayThrough};
use crate::history::{Change, Event, Fate, History};
use crate::layout::GetLayout;
use crate::locks::{Grant, LockBatch, LockStatus};
use crate::raft::AnnounceCluster;
use crate::raft::{Attestation, Fence, IsCoordinatorStarved};
use crate::rebalance::{AllowWritePause, CheckCertificate, CheckMemory, Grow, Replan, SetThrottle};
use crate::spreading::SpreadingStatus;
use crate::succession::{GetClaims, Holding};
use crate::version::{HostVersions, PinFolder, RaiseVersion, SupportedVersions};
use crate::vouching::{ExcuseHost, ShareContinuity};
use crate::witness_file::AskWitness;
use crate::{Changes, HeldLocks, ReadPreference, Route};
use model::version::FormatVersion;

model::formats! {
    call RelayHeartbeats(0 => places: Vec<(Place, Heartbeat)>)
    #[since(V7)] call RelayThrough { 0 => standby: model::CoordinatorId, 1 => heartbeats: Vec<(Place, Heartbeat)> }
    struct History { 0 => events: Vector<Event>, 1 => forgotten: u64, 2 => term: Term }
    struct Event { 0 => at: SystemTime, 1 => term: Term, 2 => change: Change }

    enum Change {
        0 => Elected(0 => coordinator_id: CoordinatorId),
        1 => Copy { 0 => segment: SegmentId, 1 => host: HostId, 2 => fate: Fate },
    }

    enum Fate {
        0 => PrimaryLost,
        1 => Promoted,
        2 => MirrorLost,
        3 => Mirroring,
        4 => Added,
        5 => Dropped,
    }

    call AwaitAssignment {
        0 => host: HostId,
        1 => config_digest: ConfigDigest,
        2 => known: Option<Assignment>,
        #[skippable(V7)] 3 => vacant_disks: Vec<model::DiskSpace>,
    }

    call CheckWatermark {
        0 => config_digest: ConfigDigest,
        1 => segment: SegmentId,
        2 => host: HostId,
        3 => watermark: Watermark,
    }

    #[since(V3)] call CheckUp { 0 => config_digest: ConfigDigest, 1 => is_unfit: bool, 2 => keeps_dying: bool }

    struct Vitals {
        0 => incarnation: Incarnation,
        1 => disk_trouble: Duration,
        2 => applied: Option<CommitNumber>,
        3 => keeps_dying: bool,
        #[skippable(V4)] 4 => failed_dials: Vec<FailedDial>,
    }

    call GetClusterStatus {}

    struct ClusterStatus {
        0 => leader: CoordinatorId,
        1 => term: model::Term,
        2 => standbys: Vec<CoordinatorId>,
        3 => layout: Arc<ClusterLayout>,
        4 => roster: Roster,
        5 => error: Option<SqlError>,
        6 => version: FormatVersion,
        7 => draining: Option<HostId>,
        #[advisory(V3)] 8 => failing_coordinators: Vec<CoordinatorId>,
        #[advisory(V3)] 9 => failing_copies: Vec<(SegmentId, Place)>,
        #[advisory(V3)] 10 => ready_copies: Vec<(SegmentId, Place)>,
        #[skippable(V4)] 20 => damaged_tables: Vec<DamagedTable>,
        #[advisory(V4)] 30 => spreading: Option<SpreadingStatus>,
        #[skippable(V4)] 31 => backfills: Vec<(SegmentId, Place, protocol::BackfillProgress)>,
        #[skippable(V6)] 23 => space: Option<protocol::ClusterSpace>,
        #[skippable(V5)] 44 => is_being_replaced: bool,
        #[advisory(V4)] 45 => archive: Option<ArchiveStatus>,
        #[advisory(V4)] 46 => restoring_from: Option<String>,
        #[advisory(V4)] 47 => follower: Option<FollowerStatus>,
        #[advisory(V4)] 48 => is_fenced: bool,
        #[advisory(V4)] 49 => is_rolling_back: bool,
        #[advisory(V4)] 50 => owes_fence_to: Option<String>,
    }

    struct SpreadingStatus { 0 => to_move: u64, 1 => to_compact: u64, 2 => current: Option<(String, u8)>, 3 => obstacles: Vec<(String, String)> }

    struct ArchiveStatus {
        0 => settings: ArchiveSettings,
        1 => last: Option<Archived>,
        2 => lag: Duration,
        3 => commits_behind: u64,
        4 => error: Option<String>,
    }

    #[since(V4)] call SetArchive { 0 => location: Option<String>, 1 => keep_days: Option<u32>, 2 => hold_back: Option<ByteSize> }
    #[since(V4)] call StopArchive {}
    #[since(V4)] call Backup { 0 => is_full: bool }
    #[since(V4)] call PruneArchive { 0 => keep_from: Option<SystemTime> }
    #[since(V4)] call AdvanceRestore { 0 => location: String, 1 => at: Option<SystemTime>, 2 => run: u64, 3 => table: Option<TableChoice>, 4 => mode: RestoreMode, #[skippable(V5)] 5 => accepts_damage: bool }
    enum RestoreMode { 0 => Plain, 1 => Follow, 2 => Rollback }
    #[since(V4)] call Unfence {}
    #[since(V4)] call Promote { 0 => accepts_loss: bool }
    #[since(V4)] call PlanRollback {}
    struct RollbackPlan { 0 => source: RestoreSource, 1 => lost: Vec<SegmentId>, 2 => later_commits: u64, 3 => named_snapshots: Vec<String> }
    struct FollowerStatus { 0 => source: RestoreSource, 1 => error: Option<String>, #[advisory(V5)] 2 => now: Option<std::time::SystemTime> }
    #[since(V4)] call CancelRestore {}

    struct RestoreReport {
        0 => source: RestoreSource,
        1 => is_finished: bool,
        2 => pass: u16,
        3 => passes: u16,
        4 => bytes_done: u64,
        5 => bytes: u64,
        6 => foreign_keys_left_out: Vec<String>,
        #[skippable(V5)] 7 => damaged_tables: Vec<String>,
    }

    struct DamagedTable { 0 => name: String, 1 => segment: SegmentId, 2 => host: HostId }

    struct Roster { 0 => epoch: Epoch, 1 => copies: Vec<CopyStatus> }

    struct CopyStatus {
        0 => segment: SegmentId,
        1 => place: Place,
        2 => is_primary: bool,
        3 => is_preferred: bool,
        4 => is_member: bool,
        5 => is_up: bool,
        6 => is_in_sync: bool,
        #[skippable(V5)] 7 => shares_damage: bool,
    }

    call Drain { 0 => config_digest: ConfigDigest, 1 => host: HostId }
    call Undrain { 0 => config_digest: ConfigDigest, 1 => host: HostId }
    struct Assignment { 0 => copies: Vec<(SegmentId, Slot)>, 1 => version: FormatVersion, #[since(V2)] 2 => layout_version: Option<u64> }
    call RaiseVersion { 0 => config_digest: ConfigDigest, 1 => to: FormatVersion }
    call SupportedVersions {}
    struct HostVersions {
        0 => oldest: FormatVersion,
        1 => newest: FormatVersion,
        #[since(V2)] 2 => active: Option<FormatVersion>,
        #[skippable(V4)] 3 => pinned_at_start: Option<FormatVersion>,
    }
    #[since(V2)] call AskWitness { 0 => config_digest: ConfigDigest, 1 => update: Option<WitnessUpdate>, #[skippable(V7)] 2 => may_put_off_flush: bool }
    #[since(V7)] call AcceptLoss { 0 => config_digest: ConfigDigest }
    #[since(V7)] call AnnounceCluster { 0 => config_digest: ConfigDigest, 1 => founding_nonce: u32, 2 => hosts: Vec<String> }
    #[since(V2)] call ShareContinuity { 0 => config_digest: ConfigDigest, 1 => is_log_current: Option<bool>, 2 => fence: Option<Fence> }
    #[since(V5)] call ReadClock {}
    // The name "supersede" is taken. A leader of version 5 still sends it, and ignores the refusal.
    #[since(V3)] call ExcuseHost { 0 => config_digest: ConfigDigest, 1 => host: HostId }
    #[since(V2)] call PauseClients { 0 => is_paused: bool, #[advisory(V3)] 1 => passes: Vec<TxnId> }
    #[since(V2)] call CountClients {}
    // The name "get_final_locks" is taken. Only a leader of version 5 sent it.
    #[since(V6)] call GetClaims { 0 => term: Term }

    struct Holding {
        0 => locks: HeldLocks,
        1 => rows: BTreeMap<(Lockable, LockMode), u64>,
        2 => partner: Option<TxnId>,
        3 => ids: RoaringBitmap,
        4 => unsaved: BTreeMap<model::catalog::Counter, model::catalog::Position>,
        5 => is_committing: bool,
    }

    struct Attestation { 0 => term: Term, 1 => fence: Fence }
    newtype HeldLocks(BTreeMap<Lockable, Vec<LockMode>>)
    struct LockBatch { 0 => locks: Vec<(Lockable, LockMode)>, 1 => number: u64, 2 => gives_way: bool, 3 => timeout: Option<std::time::Duration>, 4 => spares_rows_after: Option<u64> }
    enum Grant { 0 => Granted { 0 => changed_at: CommitNumber, 1 => moved_at: CommitNumber }, 1 => TimedOut, 2 => TooMany, 3 => GaveWay }
    struct LockStatus { 0 => txn: TxnId, 1 => object: Lockable, 2 => mode: LockMode, 3 => is_granted: bool }
    enum ReadPreference { 0 => Primary, 1 => LessBusy, 2 => Mirror }
    struct Route { 0 => address: Address, 1 => host: HostId, 2 => epoch: Epoch, 3 => term: Term, 4 => target: RouteTarget; lease }

    struct Changes {
        0 => writes: BTreeMap<SegmentId, RoaringBitmap>,
        1 => storages: Vec<StorageId>,
        2 => catalog: Vec<CatalogChange>,
    }

    #[since(V4)] call Replan { 0 => config_digest: ConfigDigest, 1 => racks: Vec<(String, String)>, 2 => retiring: Option<HostId> }
    #[since(V4)] call Grow { 0 => config_digest: ConfigDigest, 1 => hosts: Vec<protocol::Host> }
    #[since(V4)] call SetThrottle { 0 => config_digest: ConfigDigest, 1 => percent: Option<u8>, 2 => is_paused: Option<bool> }
    #[since(V4)] call AllowWritePause { 0 => config_digest: ConfigDigest, 1 => limit: std::time::Duration }
    #[since(V4)] call CheckCertificate {}
    #[since(V4)] call CheckMemory { 0 => copies: u16, 1 => coordinators: u16 }

    call PinFolder { 0 => config_digest: ConfigDigest, 1 => version: FormatVersion }
    #[since(V2)] call GetLayout {}
    #[since(V2)] call IsCoordinatorStarved { 0 => coordinator: CoordinatorId }
}
