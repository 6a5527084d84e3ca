//! The replicated log, commits, locks and failure handling.
//!
//! Three coordinators keep one Raft log (`raft`), whose entries drive [`protocol::ClusterState`]. The one that wins
//! an election becomes a [`Leader`] for that term, and only it decides anything:
//!
//! | Module | Job |
//! |---|---|
//! | `snapshot` | gives each statement a pinned, confirmed view of the state |
//! | `old_catalogs` | gives up the idle snapshots whose replaced definitions take too much memory |
//! | `locks`, `transaction` | order conflicting writers, and drive commits |
//! | `heartbeats` | tells the copies what the log says, and proposes what [`protocol::FailureDetector`] makes of their answers |
//! | `vouching` | waits until the log is known to be current, and has the hosts record commits in their `witness_file` |
//! | `checkups` | finds the coordinators that answer, but cannot do their work |
//! | `handover` | gives up the leadership if its own host is degraded, or a standby reaches more segments |
//! | `drain`, `clients` | take the sessions and the leadership off a host that is to be stopped |
//! | `succession` | passes the open transactions and their locks to the next leader |
//! | `layout` | adds and retires hosts, and moves homes and coordinators |
//! | `rebalance` | plans for racks and for retiring a host, and moves the coordinators that must |
//! | `version` | raises the cluster version |
//! | `tid_aliases` | numbers the aliases of `ctid`s |
//! | `routes` | says where a segment's primary is, and when it has been lost |
//! | `compaction` | has untidy tables rewritten, as ordinary transactions |
//! | `archiving`, `restoring`, `archive_calls` | keep the archive up to date, and fill an empty cluster from one |
//! | `following`, `promotion`, `rollback` | keep a second site up to date, make it the first, and take a cluster back to its archive |
//! | `rebuilding`, `remains` | rebuild a destroyed segment from the archive, and find out whether it is destroyed |
//! | `cluster_status` | answers host processes and `ledgerline status` |
//! | `clock` | tells the time, by other hosts' clocks if they outvote this one's |
//! | `history` | remembers elections and failovers, for operators |
//!
//! A standby reads its own copy of the state through `local_log`, and runs sessions too (see the `leader` crate).
//!
//! `raft` lies beneath all of these but `clock` and `history`, and imports none of the others.
//!
//! The decisions are the `protocol` crate's. This one owns the sockets, clocks and tasks, and runs them all on the
//! runtime on which it was started, so that busy sessions on another cannot delay a heartbeat.

mod accept_loss;
mod archive_calls;
mod archive_reach;
mod archive_setting;
mod archiving;
mod checkups;
mod clients;
mod clock;
mod cluster_status;
mod compaction;
mod ddl_pacing;
mod drain;
mod followed_purges;
mod following;
mod format;
mod handover;
mod heartbeats;
mod history;
mod layout;
mod leader;
mod leadership;
mod listening;
mod local_log;
mod locks;
mod old_catalogs;
mod promotion;
mod raft;
mod read_backs;
mod rebalance;
mod rebuilding;
mod remains;
mod restoring;
mod rivals;
mod rollback;
mod roster_file;
mod routes;
mod snapshot;
mod source_reach;
mod spreading;
mod succession;
mod tid_aliases;
mod timeline;
mod transaction;
mod version;
mod vouching;
mod witness_file;

pub use accept_loss::AcceptLoss;
pub use archive_calls::{AdvanceRestore, Backup, CancelRestore, PruneArchive, RestoreReport, SetArchive, StopArchive};
pub use archive_calls::{PlanRollback, Promote, RestoreMode, RollbackPlan, Unfence};
pub use archiving::ArchiveStatus;
pub use clients::{ClientLease, Dependence};
pub use clock::serve_clock;
pub use cluster_status::{
    Assignment, AwaitAssignment, CheckWatermark, ClusterStatus, CopyStatus, GetClusterStatus, Roster,
};
pub use compaction::Caller;
pub use drain::{Drain, Undrain};
pub use following::FollowerStatus;
pub use history::{Change, Event, Fate, History};
pub use layout::GetLayout;
pub use leader::Leader;
pub use leadership::{Coordinator, Leadership};
pub use local_log::LocalLog;
pub use locks::{FREED_KEYS_MARK, Grant, HeldLocks, LockBatch, LockStatus, MAX_ROW_LOCKS};
#[doc(hidden)]
pub use raft::fuzzing;
pub use raft::{
    Arrivals, Attestation, DeclareLost, IsCoordinatorStarved, Predecessors, last_scrub, serve_retired_logs,
};
pub use raft::{Found, FoundingState, GetFoundingState, GetJoinState, JoinState};
pub use rebalance::{AllowWritePause, CheckCertificate, CheckMemory, Grow, Replan, SetThrottle};
pub use rivals::pass_on_announcements;
pub use routes::{ReadPreference, Route};
pub use snapshot::{ABSENCE_GRACE, ReleasableSnapshot, Snapshot};
pub use spreading::{SpreadingProgress, SpreadingStatus};
pub use succession::{Holding, Inherited};
pub use tid_aliases::AliasNumbering;
pub use timeline::{HistoryChange, PAGE_SEGMENT};
pub use transaction::{Changes, KeptOpen, Transaction, outcome_unknown};
pub use version::{HostVersions, PinFolder, RaiseVersion, SupportedVersions};
pub use vouching::ExcuseHost;
pub use witness_file::{AskWitness, serve_as_witness};
