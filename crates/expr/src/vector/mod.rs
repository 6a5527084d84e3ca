//! Reads, builds, compares and merges the arrays that expressions work on. Nothing here knows of any one function.

pub mod cell;
pub mod comparison;
mod datum;
pub mod loops;
pub mod merge;

pub use self::datum::{Datum, all_or_none};
