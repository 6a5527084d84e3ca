//! Starts real clusters for tests, and breaks them.
//!
//! ```ignore
//! let cluster = Cluster::start(env!("CARGO_BIN_EXE_ledgerline"), 4, 2).await;
//! let session = cluster.connect().await;
//! session.run("CREATE TABLE t AS SELECT generate_series(1, 100) AS n").await;
//! cluster.status().await.on_host("h3").kill();
//! assert_eq!(session.value("SELECT sum(n) FROM t").await, "5050");
//! ```
//!
//! It knows only what an operator does: the commands, the status report, signals and folders. Being for tests, it
//! panics where anything goes wrong.
//!
//! Invariant: a cluster's processes and folder are gone once its test has ended, even if the test was killed.

mod cluster;
mod comparison;
pub mod dumps;
mod ldap_server;
mod object_server;
mod pausing;
mod ports;
mod postgres;
mod publisher;
mod seeds;
mod session;
mod status;
mod views;
mod wire;

pub use cluster::{Cluster, eventually};
pub use comparison::{difference, exact_difference};
pub use ldap_server::LdapServer;
pub use object_server::ObjectServer;
pub use pausing::PausePoints;
pub use postgres::Postgres;
pub use publisher::{Publisher, PublisherVersion};
pub use seeds::{assert_some_seed_fails, run_seeds};
pub use session::{Session, sqlstate};
pub use status::{Process, Processes, Role, Status};
pub use views::{RoundTrip, view_round_trip};
pub use wire::{Reply, Wire};
