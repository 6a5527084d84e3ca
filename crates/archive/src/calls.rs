//! What the leader asks of the primaries. Each call may be repeated.

use std::sync::Arc;

use model::call::{Call, TrafficClass};
use model::catalog::Table;
use model::{CommitNumber, SegmentId, SegmentStamp, StorageId, TxnId};
use protocol::{OpenTransactions, RestoreSource};
use storage::{FileId, HeldBack};

use crate::ManifestRef;

/// Writes a segment's share of a record, up to the stamp's snapshot.
pub struct ArchiveFiles {
    pub location: String,
    pub record: u64,
    /// Where the increment begins. `None` asks for a base.
    pub after: Option<CommitNumber>,
    pub stamp: SegmentStamp,
    /// The storages whose damaged files no other copy can repair, and which go as they are.
    pub beyond_repair: Vec<StorageId>,
    /// For a base, the storages that a table has or that a restore is filling, in ascending order. `None` means all.
    pub storages: Option<Vec<StorageId>>,
    /// Whether the leader makes sure that the range was not reclaimed meanwhile. The horizon of a copy that was rebuilt
    /// from the archive cannot tell, since it may lie beyond the range's start.
    pub leader_checks_horizon: bool,
}

impl Call for ArchiveFiles {
    type Reply = Vec<ManifestRef>;
    const NAME: &'static str = "archive_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Sends the files that some open transactions have written so far.
pub struct ArchiveEarly {
    pub location: String,
    pub transactions: Vec<TxnId>,
}

impl Call for ArchiveEarly {
    type Reply = ();
    const NAME: &'static str = "archive_early";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Asks what it costs to keep the commits after `after`, which dropped these storages.
pub struct MeasureHeldBack {
    pub after: CommitNumber,
    pub dropped: Vec<StorageId>,
}

impl Call for MeasureHeldBack {
    type Reply = HeldBack;
    const NAME: &'static str = "measure_held_back";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Has a copy of a segment without a primary take its manifest from the archive.
pub struct TakeArchivedManifest {
    pub segment: SegmentId,
    pub location: String,
    /// Those of a base, and then of each increment.
    pub manifests: Vec<ManifestRef>,
    pub storages: Vec<StorageId>,
    /// The oldest snapshot that the copy may show. The manifests have no later commit.
    pub snapshot: CommitNumber,
    /// The link of the segment's chain at which they stand, which is no later.
    pub applied: CommitNumber,
    /// The archive's last commit, if `applied` is a later one that wrote only temporary storages.
    pub archived: Option<CommitNumber>,
    /// Stands in the copy's watermark for that commit's transaction, which the log may have forgotten.
    pub known_by: TxnId,
}

impl Call for TakeArchivedManifest {
    type Reply = ();
    const NAME: &'static str = "take_archived_manifest";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Asks any copy about its disk.
pub struct MeasureRoom;

impl Call for MeasureRoom {
    type Reply = Room;
    const NAME: &'static str = "measure_room";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The same for the copies of one host that share the disk.
    pub device: u64,
    /// What their files may still take.
    pub free_bytes: u64,
    /// The most that this copy could free by giving up its history.
    pub history_bytes: u64,
}

/// Asks any copy of a segment that has no primary what it still has.
pub struct InspectRemains {
    pub segment: SegmentId,
    /// The files that another copy lacks.
    pub wanted: Vec<FileId>,
}

impl Call for InspectRemains {
    type Reply = Remains;
    const NAME: &'static str = "inspect_remains";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

#[derive(Clone, Debug)]
pub struct Remains {
    pub applied: CommitNumber,
    /// Whether it has write sets that it has yet to apply.
    pub has_prepared: bool,
    /// Some of the files that its manifest names and its disk lacks.
    pub missing: Vec<FileId>,
    /// Those of the wanted files that it could supply.
    pub held: Vec<FileId>,
    /// Those of the others that the archive has damaged.
    pub damaged: Vec<FileId>,
    /// Why it cannot tell whether the archive has the rest, if it cannot.
    pub doubt: Option<String>,
    /// The transactions of those write sets.
    pub prepared: Vec<TxnId>,
    /// What each of the missing files is for. It is empty from an earlier build.
    pub uses: Vec<FileUse>,
}

#[derive(Clone, Copy, Debug)]
pub struct FileUse {
    pub storage: StorageId,
    /// Whether the latest snapshot reads it, if a table still has the storage.
    pub is_current: bool,
}

/// Has such a copy do with what is left of some files that nobody has sound. They count as damaged from then on.
pub struct GiveUpFiles {
    pub segment: SegmentId,
    /// Those that the archive has damaged.
    pub damaged: Vec<FileId>,
    /// Those of which nothing is left.
    pub lost: Vec<FileId>,
}

impl Call for GiveUpFiles {
    type Reply = ();
    const NAME: &'static str = "give_up_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Has such a copy give its manifest to no other for a while.
pub struct WithholdManifest {
    pub segment: SegmentId,
}

impl Call for WithholdManifest {
    type Reply = ();
    const NAME: &'static str = "withhold_manifest";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Has such a copy move all that it has out of the way, and start again empty.
pub struct SetAsideRemains {
    pub segment: SegmentId,
    /// The commit to which the cluster is going back.
    pub commit: CommitNumber,
}

impl Call for SetAsideRemains {
    type Reply = ();
    const NAME: &'static str = "set_aside_remains";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Has a segment [prune its files](crate::Archive::prune_files).
pub struct PruneFiles {
    pub location: String,
    pub segment: SegmentId,
    pub base: Vec<ManifestRef>,
    pub open: OpenTransactions,
}

impl Call for PruneFiles {
    /// The size of what was deleted.
    type Reply = u64;
    const NAME: &'static str = "prune_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Takes the next files of one of the archive's segments, as a statement of the stamp's transaction.
pub struct RestoreFiles {
    pub source: RestoreSource,
    pub from: SegmentId,
    pub manifests: Vec<ManifestRef>,
    pub tables: Vec<Arc<RestoredTable>>,
    /// How many of the files earlier steps have taken.
    pub files_done: u32,
    pub stamp: SegmentStamp,
    /// Whether to take what is left of a file that is damaged or missing in the archive.
    pub accepts_damage: bool,
}

pub struct RestoredTable {
    /// The table as it will be, but without its partitions.
    pub table: Table,
    /// Each storage's id in the archive, and its new one.
    pub storages: Vec<(StorageId, StorageId)>,
}

/// How far a segment has come with the files of one of the archive's.
#[derive(Clone, Default)]
pub struct FilesRestored {
    pub wrote: bool,
    pub files_done: u32,
    pub files: u32,
    pub bytes_done: u64,
    pub bytes: u64,
    /// The staged storages that this step gave a damaged file.
    pub damaged: Vec<StorageId>,
}

impl Call for RestoreFiles {
    type Reply = FilesRestored;
    const NAME: &'static str = "restore_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Makes the changes of some manifests to a follower's files, as a statement of the stamp's transaction.
pub struct FollowFiles {
    pub source: RestoreSource,
    /// Those of every segment of the archive whose files this one takes.
    pub manifests: Vec<ManifestRef>,
    /// Whether they begin with a base, so that a file which they do not name has gone.
    pub is_whole: bool,
    /// The archive's ids of the storages that tables will have, in ascending order.
    pub storages: Vec<StorageId>,
    /// Those of which it takes only the files of the segment with its own number, in ascending order.
    pub replicated: Vec<StorageId>,
    pub salt: u64,
    pub segments: u16,
    pub stamp: SegmentStamp,
}

impl Call for FollowFiles {
    /// The follower's storages that it wrote to, each with the number of rows that came or went.
    type Reply = Vec<(StorageId, u64)>;
    const NAME: &'static str = "follow_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Has a segment [set aside](storage::Store::set_aside_files_after) what a rollback is about to give up.
pub struct SetAsideFiles {
    pub after: CommitNumber,
    pub stamp: SegmentStamp,
    /// Those that tables have or had. `None` is from an earlier build, and means all.
    pub storages: Option<Vec<StorageId>>,
}

impl Call for SetAsideFiles {
    type Reply = ();
    const NAME: &'static str = "set_aside_files";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}
