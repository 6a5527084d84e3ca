//! The operators of a physical plan. None of them knows about phases, or opens its own inputs: the runtime does that.

pub mod aggregate;
mod appender;
mod by_parts;
mod change;
pub mod export;
pub(crate) mod fetch;
pub(crate) mod join;
pub(crate) mod limit;
pub(crate) mod load;
pub(crate) mod motion;
pub(crate) mod partition_top_n;
pub mod ranges;
mod rejects;
pub(crate) mod rowwise;
pub(crate) mod seen;
pub(crate) mod series;
pub mod sort;
pub(crate) mod table_writer;
mod time_sort;
mod update;
mod waiting;
pub mod window;
pub(crate) mod write;
