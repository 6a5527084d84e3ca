//! A client's statements and transactions, on the leading coordinator.
//!
//! A statement reads top to bottom through `session` (parse, bind, lock), `statements` (what each kind does),
//! `dispatch` (plan, admit, send to the segments, run again if one is lost) and `rows` (reply).
//!
//! On the way it notes what it is doing in `activity` and `queries`. `figures` asks the segments for the rest, and
//! `watching` and `glance` show it all to operators.

#[path = "../../monitor/src/activity.rs"]
mod activity;
#[path = "../../admission/src/lib.rs"]
mod admission;
#[path = "../../dispatch/src/copy_files.rs"]
mod copy_files;
mod copy_in;
#[path = "../../dispatch/src/query.rs"]
mod dispatch;
#[path = "session/environment.rs"]
mod environment;
#[path = "../../monitor/src/metrics.rs"]
mod figures;
#[path = "../../monitor/src/status.rs"]
mod glance;
mod identity;
#[path = "../../monitor/src/interrupt.rs"]
mod interrupt;
#[path = "session/context.rs"]
mod live;
mod login;
mod parsing;
#[path = "system_views/pg_settings.rs"]
mod pg_settings;
#[path = "../../dispatch/src/plan_queue.rs"]
mod planning;
#[path = "../../dispatch/src/registry.rs"]
mod queries;
#[path = "../../dispatch/src/rows.rs"]
mod rows;
mod session;
mod settings;
#[path = "session/statements.rs"]
mod statements;
#[path = "../../dispatch/src/statistics.rs"]
mod statistics;
mod temporary;
mod transaction;
mod warehouse;
#[path = "system_views/mod.rs"]
mod watching;
mod xact_id;

pub use copy_in::CopySource;
pub use figures::{Post, Process};
pub use glance::{Glance, TakeGlance};
pub use interrupt::Handle;
pub use login::{Challenge, Demand, Entry, Login};
pub use parsing::Script;
pub use rows::{Field, Fields, Rows};
pub use session::{ENTRY_BYTES, Prepared, Session, Status};
pub use statements::{Outcome, Tag};
pub use warehouse::Warehouse;
