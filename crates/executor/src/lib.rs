//! Pipelines of operators that work in bounded memory.
//!
//! Every site of a query gets the same [`Job`]. Each folder imports only from those that come after it here.
//!
//! | Folder | What it holds |
//! |---|---|
//! | `runtime` | Takes a job through its phases, and opens the operators of each. Start reading there. |
//! | `operators` | One module for each operator of a physical plan. |
//! | `worker` | The threads on which operators run, and what they are given on their site. |
//! | `rowset` | Ways to compare, buffer and spill rows. |

mod checkpoints;
mod format;
mod job;
pub mod operator;
mod operators;
mod row_locks;
mod rowset;
mod runtime;
mod stage_copies;
mod stream;
mod tables;
mod worker;

pub use checkpoints::{Checkpoints, KeptWrites, RoundProgress, ScanProgress};
pub use columnar::Encodings;
pub use job::{Job, JobReport, LoadCounters, MIN_SHORT_WORK, Role, Tuning, is_write};
pub use operators::{aggregate, sort, window};
pub use row_locks::{LockKey, MAX_NAMED_ROWS, NamedTable, RowNaming};
pub use runtime::dispatch::RunJob;
pub use runtime::executor::Executor;
pub use runtime::memory_need::{MemoryNeed, memory_need, packed_table_bytes};
pub use runtime::observation::{GetTimeSpent, IsDiskBound, OBSERVED_SEGMENTS, ObserveJob};
pub use runtime::progress::{JobProgress, ListJobs, SLOW_QUERY};
pub use runtime::sequences::UseSequence;
pub use stage_copies::{CopyStageRows, HoldStage, StageCopied, StageMirroring, StageShare, is_stage_lost};
pub use tables::{NewFile, Tables};
