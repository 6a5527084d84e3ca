//! Finds the nearest row, or the total of all earlier rows, without making every earlier pair.
//!
//! "The rate in force at each row's time" joins on some keys and one [bound](correlation), such as `r.at <= s.at`, and
//! then keeps one match or adds them up. The answer is the same for every `s.at` between two neighbouring values of
//! `r.at`. So a window turns the inner rows into [`steps`], each of which knows where the next begins, and an outer row
//! joins just the step that it falls in. That is a band join, and both it and the window spill and share out a hot key.
//!
//! Over the outer rows' own table, a running total or a subquery's one nearest row is one window instead: see [`merge`].
//!
//! Decorrelation does this for subqueries. [`joins`] does it for the same questions asked by a join.

mod correlation;
mod joins;
mod merge;
mod steps;

pub use correlation::Correlation;
pub use joins::rewrite_joins;
pub use steps::{Nearest, can_be_running, may_be_of_running_total};
