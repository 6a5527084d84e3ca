//! Keeps a process under its memory cap.
//!
//! The cap is on peak resident size, and three layers hold it. Admission, on the coordinator, starts a query only
//! when its minimum fits. The [`Broker`] lends the rest, and an operator that is refused writes a [`SpillFile`].
//! The guard watches what the process really holds, for whatever the accounts have missed.
//!
//! | Memory | Reaches the `ledger` by |
//! |---|---|
//! | rows that an operator keeps | a [`Reservation`], made by the operator |
//! | batches between operators, and operators' mistakes | `owners`: the allocator charges each large block |
//! | copies of one oversize value | `step`: [`make_room`], before they are made |
//! | syntax trees and plans | `weighing`: measured as they grow |
//!
//! What a segment knows of its files belongs to no query, and `paging` holds it to a budget of its own.

mod broker;
mod guard;
mod heap;
mod ledger;
mod owners;
pub mod packing;
mod paging;
mod spill;
mod step;
mod weighing;

pub use broker::{Account, Broker, Pace, Reservation, is_refusal, lendable_bytes};
pub use guard::{give_back_freed_pages, has_room_for, share_thread_caches};
pub use heap::flush_thread_cache;
pub use owners::on_the_house;
pub use paging::{PageFile, Pageable};
pub use spill::{SpillFile, SpillPages, SpillReader, SpillWriter};
pub use step::{OVERSIZE_BYTES, make_room};
pub use weighing::checkpoint;
