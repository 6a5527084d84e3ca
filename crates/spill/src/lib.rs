//! Temporary files, for what does not fit in memory.
//!
//! An account [`Spills`] into the `area` of its broker. The accounts share a `quota` of the disk, and their files share
//! descriptors by `extents`. Finished files wait a moment as `spares`. Nothing here outlives its process, so the formats may change at will.

mod area;
mod extents;
mod files;
mod quota;
mod spares;

pub use area::SpillArea;
pub use files::{SpillBlocks, SpillFile, SpillPages, SpillQueue, SpillReader, SpillWriter, Spills};
