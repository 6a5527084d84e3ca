//! The one way in which a session reaches the leading coordinator.
//!
//! Some things must be decided in one place: snapshots, locks, commits, admission and membership. A [`LeaderHandle`]
//! offers exactly those, and a [`Locator`] finds one. `session`, `dispatch` and `monitor` do not depend on the
//! `coordinator` crate or on [`admission::Admission`], so this crate is where they would be cut apart from the leader.
//!
//! Today a handle can only be had in the leader's own process, and a standby forwards its clients there.
//! `journal/splitting-the-session.md` lists what else must change before a handle can be remote.

mod handle;
mod locator;
mod sequences;

pub use coordinator::{
    Change, Changes, Coordinator, CopyStatus, Event, HeldLocks, Leadership, ReadPreference, Route, Snapshot,
    Transaction,
};
pub use handle::LeaderHandle;
pub use locator::Locator;
pub use sequences::{CounterOperation, SequenceRef};
