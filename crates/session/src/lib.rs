//! A client's session: its settings, its transaction, and the path of each of its statements.
//!
//! A SELECT reads from top to bottom through `session::execute` (parse, take a snapshot, bind, lock),
//! `session::statements` (what each kind of statement does) and the `dispatch` crate (plan, admit, run, reply).
//! A COMMIT reads through `session::commit`, `transaction`, and the leader's [`leader::Transaction::commit`].
//!
//! A session reaches the leader only through a [`leader::LeaderHandle`], and tells `monitor` what it is doing.
//!
//! Each module imports only from those below it:
//!
//! | Module | Holds |
//! |---|---|
//! | `session` | [`Session`] and all of its methods |
//! | `warehouse` | what the sessions of one coordinator share |
//! | `spreading` | the mover, which spreads tables over the segments when hosts are added or retired |
//! | `system_views` | the relations and functions over live state, such as `pg_stat_activity` |
//! | `provisions` | what the binder needs from the leader, such as fresh ids |
//! | `transaction` | a transaction's snapshot, work and savepoints |
//! | `settings`, `identity` | SET and SHOW, and the session's roles |
//! | `login`, `parsing`, `copy_in`, `role_changes`, `temporary`, `xact_id` | one step each, which needs no session |

mod absent_settings;
mod advisory;
mod client_encoding;
mod client_statements;
mod conflict_locks;
mod copy_in;
mod identity;
mod largest_tables;
mod login;
mod long_row_turns;
mod parsing;
mod provisions;
mod role_changes;
mod row_naming;
mod session;
mod settings;
mod spreading;
mod system_views;
mod temporary;
mod transaction;
mod warehouse;
mod written;
mod xact_id;

pub use client_encoding::{ClientEncoding, StreamDecoder};
pub use copy_in::CopySource;
pub use dispatch::{Field, Fields, Rows, preemptible};
pub use login::{Challenge, Demand, Entry, Login, PasswordPolicy};
pub use monitor::{Handle, TransactionStatus as Status};
pub use parsing::Script;
pub use session::{ENTRY_BYTES, Fed, Outcome, Portal, PortalStart, Prepared, Progress, Session, Tag};
pub use warehouse::Warehouse;
