//! Schedules and watches a process's use of its disk. Scans, spills and logs all go through it.
//!
//! | Module | Job |
//! |---|---|
//! | `read_queue` | brings bytes into the page cache, in large requests and in a fair order |
//! | `staging` | keeps what has come until it is used, if the cache might not |
//! | `page_cache` | asks the kernel what is cached |
//! | `request_cost`, `traffic` | learn what a request costs, and how busy the device is |
//! | `waits` | lets a thread wait without holding up other tasks |
//! | `watch`, `folder_watch` | notice a disk or a load folder that hangs or fails |
//! | `paging` | keeps on the disk what a process knows of its files, beyond a budget |

mod folder_watch;
mod page_cache;
mod paging;
mod read_queue;
mod request_cost;
mod staging;
mod traffic;
mod waits;
mod watch;

pub use folder_watch::{FolderWatch, watched_on_folder};
pub use page_cache::{
    FileRange, bytes_read_from_disk, has_missed_lately, hint_at_read, pages_reclaimed, read_exact_at,
};
pub use paging::{PageFile, Pageable};
pub use read_queue::{PendingReads, REQUEST_BYTES, disk_backlog, is_ready_to_read, read_ahead, should_read_further};
pub use request_cost::{USUAL_REQUEST_COST_BYTES, is_disk_congested, request_cost_bytes};
pub use staging::stage_in_memory_of;
pub use traffic::{scan_reads, use_device_of};
pub use waits::{lock_behind_reader, time_waited_for_disk, wait_for_disk};
pub use watch::{
    DiskWork, disk_stuck_for, disk_trouble, is_disk_busy, is_disk_in_doubt, keep_watching, lacks_descriptors,
    note_failure, watched,
};
