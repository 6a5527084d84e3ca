//! Runs one site's share of a job. To follow a job from start to end, read:
//!
//! 1. [`dispatch`]: how it reaches the site, whose [`executor`] starts it.
//! 2. [`phases`]: how its plan becomes a list of steps on which no site can deadlock.
//! 3. [`run`]: how the site goes through that list.
//! 4. [`pipeline`]: how a subtree becomes one stream of batches for each worker.

mod build_once;
mod clustered;
mod collective;
pub mod dispatch;
pub mod executor;
mod light_root;
pub mod memory_need;
pub mod observation;
mod pacing;
mod partitioned;
pub mod phases;
mod pipeline;
pub mod progress;
mod recursive;
mod reencode;
mod rounds;
mod run;
mod scan_hints;
pub mod sequences;
pub mod stage_mirroring;
mod write_rounds;
