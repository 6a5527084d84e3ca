//! jemalloc, set up so that its size is known exactly and only we decide when it shrinks.
//!
//! The kernel counts a page when it is first touched, which may be long after a block was asked for. So we count at the
//! source: jemalloc calls a hook before it uses fresh pages, and another when it gives pages back.
//!
//! Invariant: once [`take_charge`] has run, the heap's resident pages are at most [`committed_bytes`].

use std::cell::Cell;
use std::ffi::{CStr, CString, c_uint, c_void};
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use tikv_jemalloc_sys::{extent_hooks_t as Hooks, mallctl};

/// One arena, so that what one thread frees another can use; no huge pages, which round every block up to 2 MiB.
#[unsafe(export_name = "malloc_conf")]
static OPTIONS: &[u8; 79] = b"narenas:1,thp:never,oversize_threshold:0,dirty_decay_ms:10000,muzzy_decay_ms:0\0";

/// What a thread's cache holds if it has one block of each size that is over a kilobyte, and ten of each other.
const BYTES_PER_CACHE_SLOT: usize = 256 << 10;
/// jemalloc's own choice.
const MAX_CACHE_SLOTS: usize = 20;

static COMMITTED: AtomicIsize = AtomicIsize::new(0);
static USUAL_HOOKS: OnceLock<Hooks> = OnceLock::new();

thread_local! {
    /// What this thread has added to [`committed_bytes`] since somebody last reset it.
    pub(crate) static FRESH_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// The pages that are in use, touched or not, and those that have been freed and not given back.
pub(crate) fn committed_bytes() -> usize {
    COMMITTED.load(Relaxed).max(0) as usize
}

/// What [`purge`] would give back. It takes some tens of microseconds.
pub(crate) fn freed_bytes() -> usize {
    // SAFETY: the epoch is a `uint64_t`, and the other two are `size_t`.
    unsafe {
        write(c"epoch", 0u64);
        read::<usize>(c"stats.arenas.0.pdirty") * read::<usize>(c"arenas.page")
    }
}

/// Gives freed pages back to the kernel. While one thread does, this does nothing in any other, and nobody can reuse them.
pub(crate) fn purge() {
    // SAFETY: the name ends in NUL, and this control neither reads nor writes a value.
    unsafe { mallctl(c"arena.0.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

/// Hands back the freed blocks that the calling thread keeps to itself. A thread that sleeps would keep them for ever.
pub fn flush_thread_cache() {
    // SAFETY: the name ends in NUL, and this control neither reads nor writes a value.
    unsafe { mallctl(c"thread.tcache.flush".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

/// Starts the count, and stops jemalloc from purging by itself. Call it once, while the process is small and quiet.
pub(crate) fn take_charge() {
    // SAFETY: the control gives a pointer to jemalloc's own hooks, which are static.
    let usual = USUAL_HOOKS.get_or_init(|| unsafe { *read::<*const Hooks>(c"arena.0.extent_hooks") });
    let ours = Hooks { alloc: Some(map), dalloc: None, commit: Some(commit), decommit: Some(decommit), ..*usual };
    // SAFETY: the first is an `ssize_t`. The second is a pointer to hooks, which are leaked so as to outlive the arena.
    unsafe {
        write(c"arena.0.dirty_decay_ms", -1isize);
        write(c"arena.0.extent_hooks", Box::into_raw(Box::new(ours)));
    }
    // To jemalloc, all that it had mapped by now is committed for good, until it is used and freed.
    // SAFETY: both are `size_t`.
    let mapped = freed_bytes() + unsafe { read::<usize>(c"stats.active") + read::<usize>(c"stats.retained") };
    COMMITTED.store(mapped as isize, Relaxed);
}

/// Has the calling thread keep no more than about so many bytes of freed blocks to itself. No purge reaches those.
pub(crate) fn limit_thread_cache(bytes: usize) {
    let slots = (bytes / BYTES_PER_CACHE_SLOT).clamp(1, MAX_CACHE_SLOTS);
    let limits = CString::new(format!("1-1024:{}|1025-32768:{slots}", 10 * slots)).expect("there is no NUL in it");
    // SAFETY: the control takes a C string, and reads it only during the call.
    unsafe { write(c"thread.tcache.ncached_max.write", limits.as_ptr()) };
}

/// # Safety
/// `T` is the control's type. jemalloc checks only its size.
pub(crate) unsafe fn read<T: Copy>(name: &CStr) -> T {
    let mut value = MaybeUninit::<T>::zeroed();
    let mut length = size_of::<T>();
    // SAFETY: the name ends in NUL, and there is room for `length` bytes.
    let status = unsafe { mallctl(name.as_ptr(), value.as_mut_ptr().cast(), &mut length, null_mut(), 0) };
    assert!(status == 0, "jemalloc has no {name:?}");
    // SAFETY: jemalloc wrote all of it, and the caller promises that it is a `T`.
    unsafe { value.assume_init() }
}

/// # Safety
/// `T` is the control's type, and a pointer is valid for as long as the control uses it.
unsafe fn write<T: Copy>(name: &CStr, mut value: T) {
    // SAFETY: the name ends in NUL, and jemalloc reads no more than the length that it is given.
    let status = unsafe { mallctl(name.as_ptr(), null_mut(), null_mut(), (&raw mut value).cast(), size_of::<T>()) };
    assert!(status == 0, "jemalloc refused {name:?}");
}

fn count_fresh(bytes: usize) {
    COMMITTED.fetch_add(bytes as isize, Relaxed);
    FRESH_BYTES.set(FRESH_BYTES.get() + bytes);
}

/// Maps pages that can be used at once, but lets jemalloc believe that it has to [`commit`] them.
unsafe extern "C" fn map(
    hooks: *mut Hooks,
    at: *mut c_void,
    bytes: usize,
    alignment: usize,
    is_zeroed: *mut bool,
    is_committed: *mut bool,
    arena: c_uint,
) -> *mut c_void {
    let Some(usual) = USUAL_HOOKS.get().and_then(|hooks| hooks.alloc) else { return null_mut() };
    // SAFETY: these are jemalloc's own arguments, for its own hook.
    let (pages, is_committed) =
        unsafe { (usual(hooks, at, bytes, alignment, is_zeroed, &mut true, arena), *is_committed) };
    if is_committed && !pages.is_null() {
        count_fresh(bytes);
    }
    pages
}

/// Like every hook that returns a `bool`, it returns whether it failed.
unsafe extern "C" fn commit(_: *mut Hooks, _: *mut c_void, _: usize, _: usize, bytes: usize, _: c_uint) -> bool {
    count_fresh(bytes);
    false
}

unsafe extern "C" fn decommit(
    hooks: *mut Hooks,
    extent: *mut c_void,
    extent_bytes: usize,
    offset: usize,
    bytes: usize,
    arena: c_uint,
) -> bool {
    let Some(discard) = USUAL_HOOKS.get().and_then(|hooks| hooks.purge_forced) else { return true };
    // SAFETY: as in `map`. The pages will read as zeroes, as freshly committed ones must.
    let has_failed = unsafe { discard(hooks, extent, extent_bytes, offset, bytes, arena) };
    if !has_failed {
        COMMITTED.fetch_sub(bytes as isize, Relaxed);
    }
    has_failed
}
