//! Tests that start real clusters: the commands, and the promises under faults.

mod archive;
mod backfill;
mod catalog_limits;
mod checkpoints;
mod commands;
mod coordinators;
mod copies;
mod damage;
mod exports;
mod failover;
mod foreign_keys;
mod keys;
mod layout;
mod load_logs;
mod loading;
mod logins;
mod many_segments;
mod members;
mod memory_cap;
mod migration;
mod mirror_reads;
mod operating;
mod partitions;
mod racks;
mod random_faults;
mod random_writes;
mod releases;
mod restart;
mod resumption;
mod rewrites;
mod sessions;
mod shared_state;
mod takeover;
mod upgrade;
mod workload;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
