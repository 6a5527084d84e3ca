//! Subscriptions to a real PostgreSQL.

mod changes;
mod commands;
mod faults;
mod rig;
mod sites;
mod stops;
