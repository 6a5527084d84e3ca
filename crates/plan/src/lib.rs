//! What passes between the binder, the planner and the executor.
//!
//! The binder turns SQL into a [`logical`] plan, which says what to compute. The planner turns that into a
//! [`physical`] plan, which says how and where. Every site runs its share of the same physical plan.

mod checkpoint;
mod columns;
mod copy;
mod finite_recursion;
mod format;
mod grid;
mod hazards;
mod host_columns;
mod host_routing;
mod iceberg;
mod location;
pub mod logical;
pub mod lookup;
mod order;
pub mod partitions;
pub mod physical;
mod properties;
mod rewrite;
mod weighted;
mod window;

pub use checkpoint::{
    BlockAddress, Checkpoint, Division, MAX_ROUNDS, MAX_STRETCHES, Rounds, ScanPosition, Stretch, WriteRounds,
};
pub use columns::{Columns, Modifier};
pub use copy::{
    Compression, CopyFormat, CopyOptions, CopyOrigin, Encoding, Export, FileVersion, LoadFile, RejectLimit, RejectLog,
    RejectPolicy,
};
pub use grid::{Grid, MotionPeers};
pub use host_columns::HostColumns;
pub use iceberg::{IcebergField, IcebergFile, IcebergLocation, IcebergScan, PositionDeletes};
pub use location::{Location, bucket_and_key};
pub use order::{RowOrder, RowOrders};
pub use properties::{BreakerKind, Flow, LogicalProperties, Properties};
pub use window::{Frame, FrameBound, FrameExclusion, FrameUnits, OfValues, Window, WindowCall, WindowFunction};
