//! What passes between the binder, the planner and the executor.
//!
//! The binder turns SQL into a [`logical`] plan, which says what to compute. The planner turns that into a
//! [`physical`] plan, which says how and where. Every site runs its share of the same physical plan.

mod checkpoint;
mod columns;
mod copy;
mod disjunction;
mod format;
mod grid;
pub mod logical;
pub mod partitions;
pub mod physical;
mod properties;
mod rewrite;
mod window;

pub use checkpoint::{Checkpoint, Rounds, ScanPosition};
pub use columns::Columns;
pub use copy::{CopyFormat, CopyOptions, CopyOrigin, FileVersion, LoadFile, RejectLimit, RejectLog, RejectPolicy};
pub use disjunction::keys_of_arms;
pub use grid::{Grid, MotionPeers};
pub use properties::{BreakerKind, Flow, LogicalProperties, Properties};
pub use window::{Frame, FrameBound, FrameExclusion, FrameUnits, Window, WindowCall, WindowFunction};
