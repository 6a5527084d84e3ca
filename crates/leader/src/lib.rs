//! The one way in which a session reaches the leading coordinator, from whichever coordinator it runs on.
//!
//! Some things must be decided in one place: how recent a snapshot must be, locks, commits, admission, routes and the
//! number of connections. A [`LeaderHandle`] offers exactly those. It belongs to no term, so a session keeps it through
//! a failover. `session`, `dispatch` and `monitor` do not depend on the `coordinator` crate.
//!
//! Each coordinator keeps one *link* to the leader, and so does the leader itself. The same requests go over either
//! kind, by a call or by a function call. Whatever the leader keeps on a session's behalf is a *lease* of that link, and
//! ends with it. When the leader changes, the next link takes over the open transactions, and queries are admitted again.
//!
//! | Module | Holds |
//! |---|---|
//! | `handle`, `transaction`, `admitted` | what a session calls |
//! | `exports` | lets a session on any coordinator share another's snapshot |
//! | `locator` | makes a link to each leader in turn, and renews it |
//! | `contact` | the deadline that ends the sessions of a coordinator that cannot work with a leader |
//! | `fitness` | finds out if this standby cannot serve sessions, though the leader could |
//! | `link`, `leases` | one link, and the leases that this process has |
//! | `requests` | each request, and the leader's answer to it |
//! | `server`, `lease_table` | the leader's side of all links, and of one |
//! | `row_counts` | how many rows commits have changed, which tells every coordinator when statistics are stale |
//! | `past` | the commit and the catalog of an old moment |
//! | `sequences` | the counts of sequences |
//!
//! To ask something new of the leader, add a request to `requests` and to `format`, and a method to the handle.

mod admitted;
mod contact;
mod exports;
mod fitness;
mod format;
mod handle;
mod lease_table;
mod leases;
mod link;
mod locator;
mod past;
mod requests;
mod row_counts;
mod sequences;
mod server;
mod transaction;

pub use admitted::Admitted;
pub use coordinator::{
    Change, Changes, Coordinator, CopyStatus, Dependence, Event, FREED_KEYS_MARK, Grant, HeldLocks, HistoryChange,
    Leader, Leadership, LockStatus, MAX_ROW_LOCKS, ReadPreference, Route,
};
pub use exports::Export;
pub use handle::{LeaderHandle, ReleasableSnapshot, Seat, Snapshot};
pub use leases::{Lease, coordinator_of};
pub use locator::Locator;
pub use requests::{FreshIds, IdCounts};
pub use sequences::{CounterOperation, SequenceCaller, SequenceRef};
pub use transaction::{LockFence, LockState, Transaction, Wait};
