//! Hand-made physical plans, run by several executors that talk over loopback.

mod attempts;
mod build;
mod cluster;
mod joins;
mod motions;
mod partitions;
mod sources;
mod write_attempts;
mod writes;
