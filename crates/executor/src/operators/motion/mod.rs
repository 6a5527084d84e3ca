//! The two ends of a motion. The interconnect carries the batches; this decides which rows go where, and when.
//!
//! In a large cluster they go by way of relays ([`plan::Grid`]). A relay is the receiver of a motion's first leg and
//! the sender of its second. In each leg, senders with few rows leave them to a [`collector`].
//!
//! Invariant: a leg's senders on one site buffer about `Tuning::motion_buffer_bytes` between them, however many
//! receivers there are. They borrow a few times that, while it is spare.

mod all_gather;
mod backlog;
mod buffer;
mod collector;
mod in_step;
mod read_ahead;
mod receive;
mod route;
mod send;
mod sizing;

pub use all_gather::{all_gather, receive_rows, send_rows, unite_hot_keys};
pub use receive::{receive, receive_messages};
pub use send::{relay, send};
