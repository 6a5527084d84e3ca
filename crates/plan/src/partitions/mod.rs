//! Between partitions' bounds and expressions: which partitions a predicate leaves, and the predicate of a partition.

mod constraint;
mod key_set;
mod prune;

pub use constraint::{is_in_partition, is_within, negated};
pub use prune::{compares_as_held, prune};
