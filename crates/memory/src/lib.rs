//! Keeps a process under its memory cap.
//!
//! The cap is on peak resident size, and three layers hold it. Admission, on the coordinator, starts a query only
//! when its minimum fits. The [`Broker`] lends the rest, and an operator that is refused writes a [`SpillFile`].
//! The guard watches what the process really holds, for whatever the accounts have missed, and as a last resort stops a
//! query by a `refusal` of its next allocation.
//!
//! | Memory | Reaches the `ledger` by |
//! |---|---|
//! | rows that an operator keeps | a [`Reservation`], made by the operator |
//! | batches between operators, and operators' mistakes | `owners`: the allocator charges each block |
//! | compiled patterns and the like | `caching`: [`room_to_cache`], or they are not kept |
//! | copies of one oversize value | `step`: [`make_room`], before they are made |
//! | messages and records, as they are decoded | nothing: `model::codec` asks the guard for room as they grow |
//! | the values that a session computes | [`Account::guarded`] while they are made, and then a [`Reservation`] |
//! | syntax trees and plans | `weighing`: measured as they grow |
//!
//! What a segment knows of its files belongs to no query, and `paging` holds it to a budget of its own.
//!
//! Work that may be unwound for want of memory may also be stopped by a cancel, or made to wait: see `preemption`.
//!
//! Spill files are the lowest layer that uses the disk, so what all its users share is here too: `page_cache`, `read_queue`,
//! `request_cost`, `disk_waits`, `disk_traffic` and `disk_watch`. `folder_watch` does the like of the last for the load folder.
//!
//! Roles share a process by the terms in `service`: its workers and its disk through a `fair_queue` each, and its memory through `shares`.

#![feature(alloc_error_hook, panic_can_unwind)]

const _: &str = env!(
    "RUSTC_BOOTSTRAP",
    "Cargo did not read .cargo/config.toml: run it from inside the repository, or set RUSTC_BOOTSTRAP=ledgerline_memory"
);

#[cfg(not(panic = "unwind"))]
compile_error!("the memory guard stops a query by unwinding it, so Ledgerline cannot be built with panic = \"abort\"");

mod broker;
mod caching;
mod code;
mod disk_traffic;
mod disk_waits;
mod disk_watch;
mod fair_queue;
mod folder_watch;
mod global;
mod guard;
mod heap;
mod ledger;
mod owners;
pub mod packing;
mod page_cache;
mod paging;
mod preemption;
mod priority;
mod read_queue;
mod refusal;
mod request_cost;
mod service;
mod shares;
mod spill;
mod spill_area;
mod spill_extents;
mod spill_quota;
mod stack;
mod step;
mod turns;
mod weighing;

pub use broker::{Account, Broker, QuerySpeed, Reservation, lendable_bytes};
pub use caching::{CacheRoom, measured, room_to_cache};
pub use disk_traffic::scan_reads;
pub use disk_waits::{lock_behind_reader, time_waited_for_disk, wait_for_disk};
pub use disk_watch::{DiskWork, disk_stuck_for, disk_trouble, is_disk_busy, is_disk_in_doubt, keep_watching, watched};
pub use fair_queue::{FairQueue, Flow, ServiceClass};
pub use folder_watch::{FolderWatch, watched_on_folder};
pub use global::Global;
pub use guard::{give_back_freed_pages, has_room_for, share_thread_caches, time_at_rest};
pub use heap::flush_thread_cache;
pub use owners::charge_to_process;
pub use page_cache::{FileRange, bytes_read_from_disk, hint_at_read, pages_reclaimed, read_exact_at};
pub use paging::{PageFile, Pageable};
pub use preemption::{
    Interest, ThreadPool, Wanted, is_watched, keep_waiting, pause, preemption_point, processor_time, watching,
};
pub use priority::lower_thread_priority;
pub use read_queue::{PendingReads, REQUEST_BYTES, disk_backlog, is_ready_to_read};
pub use refusal::{refusable, sharing_state};
pub use request_cost::{USUAL_REQUEST_COST_BYTES, is_disk_congested, request_cost_bytes};
pub use service::Service;
pub use spill::{SpillBlocks, SpillFile, SpillPages, SpillQueue, SpillReader, SpillWriter};
pub use stack::trim_stack;
pub use step::{HUGE_BYTES, OVERSIZE_BYTES, make_room};
pub use turns::allow_turns;
pub use weighing::{checkpoint, reserve_ahead};
