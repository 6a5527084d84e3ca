//! Pipelines of operators that work in bounded memory.
//!
//! Every site of a query gets the same [`Job`]. To follow one from start to end, read:
//!
//! 1. `phases`: how a plan becomes a list of steps that no site can deadlock on.
//! 2. `run`: one site going through that list.
//! 3. `pipeline`: how a subtree becomes one stream of batches for each worker.
//! 4. `scheduler`: which worker gets a thread next.
//!
//! The other modules are the operators.

pub mod aggregate;
mod clustered;
mod coalesce;
mod job;
mod join;
mod limit;
mod load;
mod meter;
mod motion;
mod need;
pub mod operator;
mod order;
mod oversize;
mod phases;
mod pipeline;
mod progress;
mod recursive;
mod reencode;
mod rejects;
mod rowset;
mod rowwise;
mod run;
mod scatter;
mod scheduler;
mod seen;
mod series;
mod shortlist;
pub mod sort;
mod spool;
mod stream;
mod tables;
pub mod window;
mod write;

pub use job::{Job, JobReport, Role, Tuning};
pub use need::{MemoryNeed, memory_need};
pub use order::RunJob;
pub use progress::{JobProgress, ListJobs, LoadTally, SLOW_QUERY};
pub use run::Executor;
pub use tables::{NewFile, Tables};
