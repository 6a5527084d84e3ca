//! What the sessions, queries and processes of a cluster are doing now, and the means to stop a session.
//!
//! | Module | Does |
//! |---|---|
//! | `sessions` | lists this coordinator's sessions |
//! | `peers` | adds the sessions and queries of the other coordinators, and carries signals to them |
//! | `activity` | holds what one session says that it is doing |
//! | `interrupt` | cancels, times out or terminates a session's statement |
//! | `metrics` | asks the segments and coordinators about their memory, jobs and tables |
//! | `logbook` | keeps the history of statements and the audit on the coordinators' disks |
//! | `status` | answers `ledgerline status` |
//!
//! Sessions write here and `dispatch` is read from here; neither is called back. The system views that show all this
//! in SQL are in `session`, since they are bound and run as part of a statement.

mod activity;
mod coordinators;
mod format;
mod interrupt;
pub mod logbook;
mod metrics;
mod peers;
mod sessions;
mod status;

pub use activity::{Activity, CopyKind, CopyProgress, TransactionStatus, shown_text};
pub use interrupt::{Guard, Handle};
pub use metrics::{Monitor, Process, ProcessKind, TableSize};
pub use peers::{ListQueries, SessionStatus, Signal};
pub use sessions::SessionRegistry;
pub use status::{GetLiveStatus, ListLargestTables, LiveStatus};
