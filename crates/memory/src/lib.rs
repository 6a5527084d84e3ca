//! Keeps a process under its memory cap.
//!
//! The cap is on peak resident size, and three layers hold it. Admission, on the coordinator, starts a query only
//! when its minimum fits. The [`Broker`] lends the rest, and an operator that is refused writes a [`SpillFile`].
//! The guard watches what the process really holds, for whatever the accounts have missed.

mod broker;
mod guard;
pub mod packing;
mod spill;

pub use broker::{Account, Broker, Reservation, lendable_bytes};
pub use guard::resident_bytes;
pub use spill::{SpillFile, SpillReader, SpillWriter};
