//! Calls and row streams between processes.
//!
//! A process listens on one port, and dials one connection to each peer for each [`model::call::TrafficClass`] that it
//! uses. However many queries and motions there are, they share those connections, so sockets and tasks grow
//! with the cluster and never with the load. A connection that has not been used for half a minute is closed.

mod calls;
mod cipher;
mod failed_dials;
mod format;
#[doc(hidden)]
pub mod fuzzing;
mod inbox;
mod link;
mod mailbox;
mod network;
mod outflow;
mod path_watch;
mod receiver;
mod sender;
mod stalls;
mod streams;
mod tasks;
mod tcp;
mod watchdog;

pub use calls::CallError;
pub use inbox::allowance;
pub use network::Network;
pub use path_watch::PathWatch;
pub use receiver::{MotionReceiver, Received};
pub use sender::{Delivery, MotionSender, Traffic, without_large_dictionaries};
pub use stalls::{LARGE_PACKET_BYTES, LinkTrial};
pub use streams::{Channel, Leg, Streams};
pub use tasks::task_failed;
pub use tcp::limit_backoff;
pub use trust::Credentials;
