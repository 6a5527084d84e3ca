//! The global allocator, and the watch on what the process really holds.
//!
//! Accounts count live data. The kernel also counts code, stacks, fragments, and freed pages that jemalloc keeps
//! for reuse. Keeping those pages saves a fault on each, so they are given back only when the cap comes near.
//! A timer would be too late for that: threads can touch tens of megabytes between two ticks. So the allocator
//! itself looks, each time that a thread has asked for another [`STRIDE`] bytes.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tikv_jemallocator::Jemalloc;

use crate::owners;

const STRIDE: usize = 1 << 20;

/// One arena, so that what one thread frees another can use; no huge pages, which round every block up to 2 MiB.
#[unsafe(export_name = "_rjem_malloc_conf")]
static JEMALLOC_OPTIONS: &[u8; 79] =
    b"narenas:1,thp:never,oversize_threshold:0,dirty_decay_ms:10000,muzzy_decay_ms:0\0";

#[global_allocator]
static ALLOCATOR: Guarded = Guarded;

struct Watch {
    statm: File,
    page_bytes: usize,
    /// Above this, freed pages go back to the kernel.
    purge_above: usize,
}

static WATCH: OnceLock<Watch> = OnceLock::new();
/// By how much the process was over `purge_above` at the last look, even after purging.
static EXCESS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SINCE_LAST_LOOK: Cell<usize> = const { Cell::new(0) };
}

/// The room between the point at which the process starts to shed memory, and its cap.
pub(crate) fn margin(cap_bytes: usize) -> usize {
    cap_bytes / 5
}

/// Begins to watch this process. Only the first call counts. Where there is no `/proc`, nothing is watched.
pub(crate) fn watch(cap_bytes: usize) {
    if let Ok(statm) = File::open("/proc/self/statm") {
        let page_bytes = nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE).ok().flatten().unwrap_or(4096);
        WATCH.get_or_init(|| Watch {
            statm,
            page_bytes: page_bytes as usize,
            purge_above: cap_bytes - margin(cap_bytes),
        });
    }
}

/// How far into its margin the process is. Zero almost always, and then as cheap as a load.
pub(crate) fn excess() -> usize {
    if EXCESS.load(Relaxed) > 0 {
        look(0);
    }
    EXCESS.load(Relaxed)
}

/// What the kernel counts against the cap now; zero before a [`crate::Broker`] has been made.
pub fn resident_bytes() -> usize {
    let Some(watch) = WATCH.get() else { return 0 };
    // This runs inside the allocator, so it must not allocate.
    let mut line = [0; 128];
    let length = watch.statm.read_at(&mut line, 0).unwrap_or(0);
    let pages = line[..length].split(|&byte| byte == b' ').nth(1).unwrap_or_default();
    pages.iter().fold(0, |number, digit| number * 10 + usize::from(digit - b'0')) * watch.page_bytes
}

#[cold]
fn look(about_to_take: usize) {
    EXCESS.store(excess_after(about_to_take), Relaxed);
}

/// How far into its margin the process would be if it took so much more.
pub(crate) fn excess_after(about_to_take: usize) -> usize {
    let Some(watch) = WATCH.get() else { return 0 };
    let over = || (resident_bytes() + about_to_take).saturating_sub(watch.purge_above);
    let mut excess = over();
    if excess > 0 {
        purge();
        excess = over();
    }
    excess
}

fn purge() {
    use std::ptr::null_mut;
    // SAFETY: the name ends in NUL, and this control neither reads nor writes a value. 4096 means every arena.
    unsafe { tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

#[inline]
fn note(bytes: usize) {
    let total = SINCE_LAST_LOOK.get() + bytes;
    SINCE_LAST_LOOK.set(if total < STRIDE { total } else { 0 });
    if total >= STRIDE {
        look(bytes);
    }
}

struct Guarded;

// SAFETY: every call is passed to jemalloc unchanged, and the counting neither allocates nor unwinds.
unsafe impl GlobalAlloc for Guarded {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size());
        // SAFETY: the caller's promises are jemalloc's.
        let block = unsafe { Jemalloc.alloc(layout) };
        owners::taken(block, layout.size());
        block
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note(layout.size());
        // SAFETY: as above.
        let block = unsafe { Jemalloc.alloc_zeroed(layout) };
        owners::taken(block, layout.size());
        block
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if new_size > layout.size() {
            note(new_size);
        }
        owners::freeing(pointer, layout.size());
        // SAFETY: as above.
        let block = unsafe { Jemalloc.realloc(pointer, layout, new_size) };
        owners::taken(block, new_size);
        block
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        owners::freeing(pointer, layout.size());
        // SAFETY: as above.
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}
