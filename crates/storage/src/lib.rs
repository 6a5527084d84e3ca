//! A segment copy's files, log and snapshots.
