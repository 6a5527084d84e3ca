//! PL/pgSQL, and the SQL functions that are not inlined.
//!
//! `parser` turns a body into a [`program`]. `interpreter` walks that, and asks a [`Host`] to run each SQL statement in
//! it. There are two hosts. A session runs anything. [`evaluator`] runs only expressions, but needs no session and never
//! waits, so a running query can call it for each row. Even under a session, expressions go to the evaluator first.
//! Most functions that are called for each row are not interpreted: `compiler` makes them programs for the segments.
//!
//! Invariant: no handler catches an error that PostgreSQL would not have raised, such as a refusal or a lost host.

mod compiler;
mod conditions;
mod evaluator;
mod host;
mod interpreter;
mod notices;
mod parser;
mod per_row;
mod program;
mod returned;
mod runtime;
mod settings;
mod survey;

pub use evaluator::{Evaluator, SessionFacts, constant_row};
pub use host::{Host, ON_DEMAND, ON_OPEN, Postponed, Reply};
pub use interpreter::{call, too_deep};
pub use notices::Notices;
pub use per_row::with_routines;
pub use returned::Returned;
pub use runtime::Runtime;
pub use settings::Settings;
