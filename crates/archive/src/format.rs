//! The formats of the archive's marker and records, and of the calls to the segments.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use crate::TakeArchivedManifest;
use model::catalog::Table;
use model::version::FormatVersion;
use model::{ClusterId, CommitNumber, SegmentId, SegmentStamp, StorageId, TxnId};
use protocol::{DatedCommit, HistoryUpdate, OpenTransactions, RestoreSource, Setbacks};
use storage::FileId;

use crate::calls::{
    ArchiveEarly, ArchiveFiles, FilesRestored, MeasureHeldBack, PruneFiles, RestoreFiles, RestoredTable,
};
use crate::ownership::Marker;
use crate::{Base, Fence, FollowFiles, Increment, ManifestRef, MeasureRoom, Record, Room, SetAsideFiles};
use crate::{FileUse, GiveUpFiles, InspectRemains, Remains, SetAsideRemains, WithholdManifest};

model::formats! {
    struct Marker { 0 => cluster: ClusterId }
    struct Fence { 0 => cluster: ClusterId, 1 => at: SystemTime }

    struct Record {
        0 => number: u64,
        1 => writer: TxnId,
        2 => version: FormatVersion,
        3 => through: CommitNumber,
        4 => until: SystemTime,
        5 => last_base: u64,
        6 => gaps: u64,
        7 => increment: Option<Increment>,
        8 => base: Option<Base>,
        #[since(V4)] 9 => fenced_by: Option<ClusterId>,
        #[since(V4)] 10 => has_staged: bool,
        #[advisory(V5)] 11 => keep_history: Option<Duration>,
        #[advisory(V5)] 12 => history: Option<HistoryUpdate>,
        #[advisory(V5)] 13 => setbacks: Option<Setbacks>,
    }

    struct Increment { 0 => after: CommitNumber, 1 => commits: Vec<DatedCommit>, 2 => manifests: Vec<ManifestRef> }
    struct Base { 0 => catalog_checksum: u64, 1 => manifests: Vec<ManifestRef>, 2 => open: OpenTransactions }
    struct ManifestRef { 0 => record: u64, 1 => segment: SegmentId, 2 => checksum: u64 }

    #[since(V4)] call ArchiveFiles {
        0 => location: String,
        1 => record: u64,
        2 => after: Option<CommitNumber>,
        3 => stamp: SegmentStamp,
        4 => beyond_repair: Vec<StorageId>,
        #[skippable(V5)] 5 => storages: Option<Vec<StorageId>>,
        #[skippable(V7)] 6 => leader_checks_horizon: bool,
    }

    #[since(V4)] call ArchiveEarly { 0 => location: String, 1 => transactions: Vec<TxnId> }
    #[since(V4)] call MeasureHeldBack { 0 => after: CommitNumber, 1 => dropped: Vec<StorageId> }
    #[since(V5)] call MeasureRoom {}
    struct Room { 0 => device: u64, 1 => free_bytes: u64, 2 => history_bytes: u64 }
    #[since(V6)] call InspectRemains { 0 => segment: SegmentId, 1 => wanted: Vec<FileId> }

    struct Remains {
        0 => applied: CommitNumber,
        1 => has_prepared: bool,
        2 => missing: Vec<FileId>,
        3 => held: Vec<FileId>,
        #[skippable(V7)] 4 => damaged: Vec<FileId>,
        #[skippable(V7)] 5 => doubt: Option<String>,
        #[skippable(V7)] 6 => prepared: Vec<TxnId>,
        #[skippable(V7)] 7 => uses: Vec<FileUse>,
    }

    struct FileUse { 0 => storage: StorageId, 1 => is_current: bool }
    #[since(V7)] call GiveUpFiles { 0 => segment: SegmentId, 1 => damaged: Vec<FileId>, 2 => lost: Vec<FileId> }
    #[since(V6)] call WithholdManifest { 0 => segment: SegmentId }
    #[since(V6)] call SetAsideRemains { 0 => segment: SegmentId, 1 => commit: CommitNumber }

    #[since(V4)] call PruneFiles {
        0 => location: String,
        1 => segment: SegmentId,
        2 => base: Vec<ManifestRef>,
        3 => open: OpenTransactions,
    }

    #[since(V4)] call RestoreFiles {
        0 => source: RestoreSource,
        1 => from: SegmentId,
        2 => manifests: Vec<ManifestRef>,
        3 => tables: Vec<Arc<RestoredTable>>,
        4 => files_done: u32,
        5 => stamp: SegmentStamp,
        #[skippable(V5)] 6 => accepts_damage: bool,
    }

    #[since(V4)] call FollowFiles {
        0 => source: RestoreSource,
        1 => manifests: Vec<ManifestRef>,
        2 => is_whole: bool,
        3 => storages: Vec<StorageId>,
        4 => replicated: Vec<StorageId>,
        5 => salt: u64,
        6 => segments: u16,
        7 => stamp: SegmentStamp,
    }

    #[since(V6)] call TakeArchivedManifest {
        0 => segment: SegmentId,
        1 => location: String,
        2 => manifests: Vec<ManifestRef>,
        3 => storages: Vec<StorageId>,
        4 => snapshot: CommitNumber,
        5 => applied: CommitNumber,
        6 => known_by: TxnId,
        #[since(V7)] 7 => archived: Option<CommitNumber>,
    }

    #[since(V4)] call SetAsideFiles {
        0 => after: CommitNumber,
        1 => stamp: SegmentStamp,
        #[skippable(V5)] 2 => storages: Option<Vec<StorageId>>,
    }

    struct RestoredTable { 0 => table: Table, 1 => storages: Vec<(StorageId, StorageId)> }

    struct FilesRestored {
        0 => wrote: bool,
        1 => files_done: u32,
        2 => files: u32,
        3 => bytes_done: u64,
        4 => bytes: u64,
        #[skippable(V5)] 5 => damaged: Vec<StorageId>,
    }
}
