//! Fixes the rows for which each volatile call is made, before any pass that optimises. `docs/volatile-calls.md` has the rules.
//!
//! The binder puts a call in the node whose rows it is for, and the [census](crate::census) checks that no pass copies
//! or hoists it. That leaves two ways in which its rows could change:
//!
//! - A subquery could lose its last outer column, and so be run once. [`anchor`] prevents that.
//! - A condition or a limit could sink beneath the call. [`fence`] decides which do, and stops all others.

mod anchor;
mod fence;

pub use anchor::anchor_outer_columns;
pub use fence::{fence_calls, stream_to_limits};
