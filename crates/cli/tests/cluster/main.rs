//! Tests that start real clusters: the commands, and the promises under faults.

mod backfill;
mod commands;
mod coordinators;
mod copies;
mod damage;
mod failover;
mod layout;
mod loading;
mod logins;
mod many_segments;
mod members;
mod operating;
mod partitions;
mod random_faults;
mod releases;
mod restart;
mod upgrade;
mod workload;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
