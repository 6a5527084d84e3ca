//! Keeps a process under its memory cap.
//!
//! The cap is on peak resident size, and three layers hold it. Admission, on the coordinator, starts a query only
//! when its minimum fits. The [`Broker`] lends the rest, and an operator that is refused spills.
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
//! | statistics and listings, which come before admission | a [`Permit`] of a [`Throttle`], for which they wait |
//!
//! What a segment knows of its files belongs to no query, and `disk::Pageable` holds it to a budget of its own.
//!
//! Work that may be unwound for want of memory may also be stopped by a cancel, or made to wait: see `preemption`.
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
mod disk_use;
mod fair_queue;
mod global;
mod guard;
mod heap;
mod ledger;
mod owners;
mod preemption;
mod priority;
mod refusal;
mod service;
mod shares;
mod sizes;
mod stack;
mod step;
mod throttle;
mod turns;
mod waiting;
mod weighing;

pub use broker::{Account, Broker, Meter, QuerySpeed, Reservation, lendable_bytes};
pub use caching::{CacheRoom, measured, room_to_cache};
pub use disk_use::{DiskUse, PendingBatch};
pub use fair_queue::{FairQueue, Flow, ServiceClass};
pub use global::Global;
pub use guard::{give_back_freed_pages, has_room_for, share_thread_caches, time_at_rest};
pub use heap::flush_thread_cache;
pub use owners::charge_to_process;
pub use preemption::{
    Interest, ThreadPool, Wanted, blocking, check_is_wanted, is_watched, keep_waiting, pause, preemption_point,
    processor_time, watching,
};
pub use priority::lower_thread_priority;
pub use refusal::{refusable, sharing_state};
pub use service::Service;
pub use sizes::Sizes;
pub use stack::trim_stack;
pub use step::{HUGE_BYTES, OVERSIZE_BYTES, current_account, make_room};
pub use throttle::{Permit, Throttle, if_small};
pub use turns::allow_turns;
pub use waiting::RunningStatement;
pub use weighing::{checkpoint, reserve_ahead};
