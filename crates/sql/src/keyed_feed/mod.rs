//! A [feed](crate::feed) of UPDATEs, DELETEs, MERGEs or upserts, each of which finds its rows by a key.
//!
//! All four are a [`Change`]: given one statement and the row that has its key, if any, it does nothing, or deletes, updates
//! or inserts. If no key repeats, the [`statements`] are joined to the table, and each row takes one [`step`]. Otherwise they
//! are [folded](fold) first.
//!
//! Invariant: statements with different keys cannot see each other. So no row may leave its key, or take one that another frees.

mod fold;
mod statements;
mod step;

pub(crate) use self::step::{Change, Effect, Keyed, Proposed};
