//! Pure state machines for commit, mirroring and membership. Nothing here touches a socket, a disk or a clock.
//!
//! A segment's data is a function of its *chain*: the commits that touched it, in order. The coordinators' log
//! decides the chain, and says who the segment's two *members* are in each *epoch*. Both members flush a
//! transaction's writes before its commit is proposed, and the commit counts only if their epoch still stands.
//!
//! | Module | Runs on | Decides |
//! |---|---|---|
//! | [`ClusterState`] | every coordinator | what each entry of the replicated log does |
//! | [`FailureDetector`] | the leader | which entries to propose, given who has answered and when |
//! | [`WriteGate`] | the leader | when a healthy primary may give its role back, so that no write is lost |
//! | [`ReadBalancer`] | the leader | which reads go to mirrors |
//! | [`Outage`] | the leader | whether a standby could serve more segments |
//! | [`Witnesses`] | the leader | whether the log is current, and when an older one would be noticed |
//! | [`Rejoin`] | a coordinator that starts | whether the logs that it can reach are enough after a move |
//! | [`Custody`] | every coordinator | which of its open transactions a new leader inherits |
//! | [`Replica`] | every copy of a segment | what to apply, refuse and acknowledge |
//! | [`WorkPosition`], [`TenureHistory`] | every copy of a segment | how a mirror follows and takes over an open transaction |
//!
//! `failure_detector` is the top layer: it reads the state and the messages, and no other module imports it.
//!
//! `docs/protocol.md` gives the safety argument, and `tests/simulation` checks it.

mod committed_marks;
mod custody;
mod dials;
mod ended;
mod failure_detector;
mod format;
mod history_calls;
mod host_speeds;
mod host_weights;
mod layout;
mod lineage;
mod membership;
mod messages;
mod outage;
mod outcomes;
mod probes;
mod read_balancer;
mod rejoin;
mod replica;
mod retention;
mod space;
mod state;
mod takeover;
mod timeout_scale;
mod timing;
mod witnesses;
mod write_gate;

pub use committed_marks::{CommittedMarks, Marks};
pub use custody::{Claims, Custody};
pub use dials::{CoordinatorReport, FailedDial, Peer};
pub use failure_detector::{EXCUSED_SLOW_STREAK, FAILING_DISK, FailureDetector, PROBE_SILENCE, Penalty, Restarts};
pub use history_calls::{CloneStorages, Cloned, ReadPage, WritePage};
pub use host_speeds::HostLoad;
pub use host_weights::USUAL_WEIGHT;
pub use layout::{
    Availability, ClusterLayout, FatalLoss, Host, Plan, PlannedMove, Throttle, VersionedLayout, name_segments,
};
pub use lineage::{CopyAhead, TermRecord, Watermark};
pub use membership::{Incarnation, Member, Membership, Place, RouteTarget};
pub use messages::{
    BackfillProgress, Compact, Declined, Heartbeat, LinkSpeed, LiveStorages, OpenTransactions, Prepare, ProcessorUse,
    ReadBack, Report, Vote,
};
pub use outage::Outage;
pub use outcomes::TxnStatus;
pub use probes::{ProbePlan, ProbeTarget};
pub use read_balancer::{MemberHosts, ReadBalancer, RunningQuery};
pub use rejoin::{LogStatus, Rejoin, SKIPPED_TERMS};
pub use replica::{CommitStore, Preparation, Readiness, Replica};
pub use retention::{HistoryOrder, Retention};
pub use space::{ClusterSpace, CopySpace};
pub use state::history_update::{Erasure, HistoryLoss, HistoryUpdate, TableDrop};
pub use state::holders::Holders;
pub use state::setbacks::{MAX_CLOCK_LAG, Setbacks};
pub use state::timeline::{DEFAULT_KEEP, micros, no_such_snapshot};
pub use state::timeline::{DroppedObject, NamedSnapshot, Page, PageContents, Purge, Stretch, Timeline, TimelineChange};
pub use state::{ArchiveChange, ArchiveState, Archived, DatedCommit, Hold};
pub use state::{ClusterState, Command, CommitRecord, LayoutChange, Rejection};
pub use state::{FinishedRestore, Restore, RestoreChange, RestoreProgress, RestoreSource, RestoreStep, TableChoice};
pub use state::{Promotion, RestorePurpose};
pub use takeover::{Label, Reception, TenureHistory, WorkPosition, WriteSetDigest};
pub use timeout_scale::{Lateness, TimeoutScale};
pub use timing::HEARTBEAT;
pub use witnesses::{WitnessUpdate, Witnesses};
pub use write_gate::WriteGate;
