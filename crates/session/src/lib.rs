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
//! | `cursors`, `prepared`, `routine_scope`, `kept_work`, `pending_audit`, `statement_record`, `shown_tids` | the parts of a session, each with its own state |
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
mod cursors;
mod identity;
mod kept_work;
mod largest_tables;
mod login;
mod long_row_turns;
mod outcome;
mod parsing;
mod pending_audit;
mod prepared;
mod provisions;
mod role_changes;
mod routine_scope;
mod row_naming;
mod session;
mod settings;
mod shown_tids;
mod spreading;
mod statement_record;
mod system_views;
mod temporary;
mod transaction;
mod warehouse;
mod written;
mod xact_id;

pub use client_encoding::{ClientEncoding, StreamDecoder};
pub use copy_in::CopySource;
pub use cursors::{Cursors, Portal, PortalStart, Progress};
pub use dispatch::{Field, Fields, Rows, preemptible};
pub use login::{Challenge, Demand, Entry, Login, PasswordPolicy};
pub use monitor::{Handle, TransactionStatus as Status};
pub use outcome::{Outcome, Tag};
pub use parsing::Script;
pub use plpgsql::Notices;
pub use prepared::{Prepared, PreparedStatements};
pub use session::{ENTRY_BYTES, Fed, Session};
pub use warehouse::Warehouse;
