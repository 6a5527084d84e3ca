//! A client's statements and transactions, on the leading coordinator.
//!
//! A statement reads top to bottom through `session` (parse, bind, lock), `statements` (what each kind does),
//! `dispatch` (plan, admit, send to the segments, run again if one is lost) and `rows` (reply).
//!
//! On the way it notes what it is doing in `activity` and `queries`. `figures` asks the segments for the rest, and
//! `watching` and `glance` show it all to operators.

mod activity;
mod admission;
mod copy_files;
mod copy_in;
mod dispatch;
mod environment;
mod figures;
mod format;
mod glance;
mod identity;
mod interrupt;
mod live;
mod login;
mod parsing;
mod pg_settings;
mod planning;
mod queries;
mod rows;
mod session;
mod settings;
mod statements;
mod statistics;
mod temporary;
mod transaction;
mod warehouse;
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
