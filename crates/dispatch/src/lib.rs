//! Runs a bound query on the cluster: plans it, waits for admission, sends it to the segments and delivers its rows.
//!
//! It knows nothing of sessions. A caller fills in a [`Dispatch`], and then streams it or runs it to its end.
//!
//! | Module | Does |
//! |---|---|
//! | `query` | plans a query, and decides whether to run it again after a failure |
//! | `attempt` | admits one plan, sends it to the sites and waits for them |
//! | `probes` | looks for empty inputs beside a slow query, so that it can be run again without some joins |
//! | `replanning` | watches a query's true sizes, so that it can be run again with a better plan |
//! | `kept_plans` | spares a batch of writes the planning that an earlier one has done |
//! | `kept_stages` | knows which finished stages the segments have copied, for the next attempt |
//! | `abandoning` | tells the segments which attempts at a write will never count |
//! | `handover` | has the other copy of a lagging segment go on with its scan |
//! | `replay`, `kept_pieces` | keeps a client's COPY data, so that a round of the load can be run again |
//! | `rows`, `outlet` | hold the result, and carry it to the client |
//! | `resume` | lets a result go on when its query is run again after some rows have been sent |
//! | `reuse`, `kept` | spare a query the work that earlier ones have done, and hold their results |
//! | `stage` | keeps the sites, attempt, state and report of each stage |
//! | `status`, `registry` | record how far each query has come, and list the open and recent ones |
//! | `statistics`, `copy_files`, `preemption` | fetch what the planner needs, and give it a thread |
//! | `head` | chooses the segment that heads a query's grid |
//! | `read_view` | says what one statement sees |
//! | `sequences`, `copy_values` | answer the sites of a query when they use a sequence |
//! | `on_demand`, `join_steps` | keep the effects and errors of rows that nobody reads from happening |
//! | `row_by_row` | computes a query whose plan waits for the end of an endless recursion |
//! | `dispatcher` | holds what the queries of one coordinator share |

mod abandoning;
mod attempt;
mod cache_watch;
mod cloning;
mod copy_files;
mod copy_values;
mod disk_waits;
mod dispatcher;
mod folder_filters;
mod format;
mod handover;
mod head;
mod iceberg;
mod join_steps;
mod kept;
mod kept_pieces;
mod kept_plans;
mod kept_stages;
mod on_demand;
mod outlet;
mod pending_checks;
mod preemption;
mod probes;
mod query;
mod read_view;
mod registry;
mod replanning;
mod replay;
mod resume;
mod reuse;
mod row_by_row;
mod rows;
mod sequences;
mod stage;
mod statistics;
mod status;
mod widths;
mod work_meter;

pub use abandoning::Uncounted;
pub use attempt::Finished;
pub use copy_values::CopyValues;
pub use dispatcher::Dispatcher;
pub use iceberg::IcebergSnapshots;
pub use kept::Reuse;
pub use kept_plans::KeptPlans;
pub use on_demand::{changes_state, may_be_of_row};
pub use outlet::Resumption;
pub use pending_checks::{PendingChecks, UnconfirmedForeignKey, UnconfirmedKeys};
pub use preemption::{Task, preemptible};
pub use query::{Dispatch, fields};
pub use read_view::{DefiningCalls, ReadView, Work};
pub use registry::{DURATIONS, QueryRegistry, Total};
pub use replay::ClientStream;
pub use rows::{Basis, Delivery, Field, Fields, Reading, Rows, Spool};
pub use sequences::{CurrentValues, OwnSequences, SequenceUser};
pub use stage::{Stage, StageId, StageReport, StageState, Stages};
pub use statistics::{Statistics, Storages};
pub use status::{Counters, QueryOrigin, QueryRecord, QueryState, QueryStatus};
pub use widths::follow_moved_tables;
