//! Turns a scan of an Iceberg table into a scan of Parquet files. This runs on the coordinator.
//!
//! The table's [`metadata`] names its current snapshot, whose [`manifests`] list data files and delete files. [`pruning`] passes
//! over those that the query's conditions rule out, and [`scan`] pairs the rest. The segments find columns by their ids.
//!
//! Invariant: a query gives the rows of one snapshot, or fails. Whatever could change the rows and is not understood is refused.

mod avro;
mod manifests;
mod metadata;
mod pruning;
mod rest;
mod scan;
mod snapshot;
mod storage;
mod types;

pub use self::avro::is_avro_file;
pub use self::scan::IcebergFiles;
pub use self::snapshot::IcebergSnapshot;
pub use self::storage::Lake;
