//! Talks to the PostgreSQL server that a subscription follows, which is called its *source*.
//!
//! | Module | Holds |
//! |---|---|
//! | `definer` | what CREATE, ALTER and DROP SUBSCRIPTION ask of the source, and change in the catalog |
//! | `listing` | which tables a subscription follows, and from where other publications take over |
//! | `identity` | the proof that a connection has reached the source, and no other server |
//! | `stream` | the changes of a slot, and the feedback that lets the source drop its log |
//! | `source`, `publications` | the questions about the log and slots, and about publications and their tables |
//! | `snapshot` | the rows for a copy |
//! | `pgoutput` | the decoder of changes |
//! | `connection`, `tls`, `certificates`, `conninfo` | the wire, its encryption, and the connection string |
//!
//! The messages, SCRAM and MD5 are those of the `postgres-protocol` crate. The `subscriber` crate applies the changes.
//!
//! Invariant: no error quotes any part of a connection string, except a host and a port that have been parsed.

mod certificates;
mod connection;
mod conninfo;
mod definer;
mod identity;
mod listing;
pub mod pgoutput;
mod publications;
mod snapshot;
mod source;
mod stream;
mod tls;

pub use definer::{Defined, Definer, NewSlot};
pub use identity::{DIVERGED, Server};
pub use listing::{local_table, shared_table};
pub use publications::PublishedTable;
pub use snapshot::{PendingSnapshot, Snapshot, SnapshotWait};
pub use source::{COPY_AGAIN, Moment, Source, quoted, quoted_name};
pub use stream::Stream;

/// The `application_name` of the session that applies a subscription.
pub fn worker_name(subscription: &model::catalog::Subscription) -> String {
    format!("subscription {}", subscription.id)
}
