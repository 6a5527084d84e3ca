//! The two ends of a motion. The interconnect carries the batches; this decides which rows go where, and when.
//!
//! Invariant: a motion's senders on one site buffer about `Tuning::motion_buffer_bytes` between them, however many
//! receivers there are.

mod in_step;
mod receive;
mod route;
mod send;

pub use receive::receive;
pub use send::send;
