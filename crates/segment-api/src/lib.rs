//! The calls with which a coordinator asks a segment about its tables, its files and its health.
//!
//! They are apart from the `segment` server so that their callers need not import it. The call that runs a job is in
//! `executor`, and those for commits, heartbeats and compaction are in `protocol`.

mod calls;
mod format;
mod health;

pub use calls::{Abandon, Describe, Description, ListFiles, Measure, SliceSize};
pub use health::{Backfill, GetProcessHealth, Integrity, ProcessHealth};
