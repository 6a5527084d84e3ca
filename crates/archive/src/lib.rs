//! The archive: a cluster's history, in a folder or a bucket. `docs/backup.md` states its format.
//!
//! ```text
//! archive                       names the cluster that writes it
//! log/N                         record N: some commits, with their times, their DDL and their manifests
//! latest                        the number of the last record that was confirmed
//! manifests/N/SEGMENT-CHECKSUM  what those commits did to a segment's files, or in a base, all its files
//! manifests/N/catalog-CHECKSUM  a base's catalog
//! files/SEGMENT/ID              a column file, byte for byte
//! files/SEGMENT/ID.damaged      what was left of one that was damaged on every copy
//! floors/N                      the records before N have been given up
//! leases/N-CLUSTER              that cluster is restoring from the base in record N, or following from there
//! fence                         names the follower that has been promoted
//! ```
//!
//! | Module | Does |
//! |---|---|
//! | `objects` | reads and writes bytes, on threads that may hang |
//! | `sealed`, `ownership` | puts a version and a checksum on each value; says whose archive it is |
//! | `log`, `manifests`, `data_files` | the three kinds of contents |
//! | `damage` | remembers the files that were sent damaged |
//! | `snapshot`, `verify`, `prune` | what is done with them |
//! | `catch_up`, `fence` | what a follower reads next, and how it stops the old cluster |
//! | `calls` | what the leader asks of the segments |
//!
//! Invariant: a record is written after all that it names, and only if no record has its number. So the log is one
//! history, and each record of it is complete.

mod calls;
mod catch_up;
mod damage;
mod data_files;
mod fence;
mod format;
mod log;
mod manifests;
mod objects;
mod ownership;
mod pinned_folder;
mod prune;
mod sealed;
mod snapshot;
mod upload;
mod verify;

pub use calls::{ArchiveEarly, ArchiveFiles, FilesRestored, MeasureHeldBack, PruneFiles, RestoreFiles, RestoredTable};
pub use calls::{
    FileUse, FollowFiles, GiveUpFiles, InspectRemains, MeasureRoom, Remains, Room, SetAsideFiles, SetAsideRemains,
    TakeArchivedManifest, WithholdManifest,
};
pub use catch_up::{CatchUp, NetChange};
pub use damage::{DamageNote, FileState};
pub use fence::Fence;
pub use log::{Base, Increment, Record, printed};
pub use manifests::{ArchivedFile, ManifestRef};
pub use objects::Archive;
pub use snapshot::ArchivedSnapshot;
pub use verify::Verified;
