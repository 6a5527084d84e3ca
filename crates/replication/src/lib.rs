//! Talks to the PostgreSQL server that a subscription follows, which is called its *source*.
//!
//! | Module | Holds |
//! |---|---|
//! | `definer` | what CREATE, ALTER and DROP SUBSCRIPTION ask of the source, and change in the catalog |
//! | `stream` | the changes of a slot, and the feedback that lets the source drop its log |
//! | `source` | the questions about slots and publications, and the snapshot for a copy |
//! | `pgoutput` | the decoder of changes |
//! | `connection`, `tls`, `conninfo` | the wire, its encryption, and the connection string |
//!
//! The messages, SCRAM and MD5 are those of the `postgres-protocol` crate. The `subscriber` crate applies the changes.
//!
//! Invariant: no error quotes any part of a connection string, except a host and a port that have been parsed.

mod connection;
mod conninfo;
mod definer;
pub mod pgoutput;
mod source;
mod stream;
mod tls;

pub use definer::{Defined, Definer, NewSlot, local_table};
pub use source::{PublishedTable, Source, quoted, quoted_name};
pub use stream::Stream;

/// The `application_name` of the session that applies a subscription.
pub fn worker_name(subscription: &model::catalog::Subscription) -> String {
    format!("subscription {}", subscription.id)
}
