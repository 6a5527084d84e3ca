//! jemalloc, set up so that its size is known exactly and only we decide when it shrinks.
//!
//! It calls a hook before it uses fresh pages, and another when it gives pages back.

use std::ffi::{CStr, CString, c_uint, c_void};
use std::mem::MaybeUninit;
use std::ptr::null_mut;
use std::sync::OnceLock;

use tikv_jemalloc_sys::{extent_hooks_t as Hooks, mallctl};

use super::{count_fresh, count_purged};

/// One arena, so that what one thread frees another can use; no huge pages, which round every block up to 2 MiB.
#[unsafe(export_name = "malloc_conf")]
static OPTIONS: &[u8; 79] = b"narenas:1,thp:never,oversize_threshold:0,dirty_decay_ms:10000,muzzy_decay_ms:0\0";

/// What a thread's cache holds if it has one block of each size that is over a kilobyte, and ten of each other.
const BYTES_PER_CACHE_SLOT: usize = 256 << 10;
/// jemalloc's own choice.
const MAX_CACHE_SLOTS: usize = 20;

static USUAL_HOOKS: OnceLock<Hooks> = OnceLock::new();

thread_local! {
    static COUNTERS: [*const u64; 2] = [c"thread.allocatedp", c"thread.deallocatedp"].map(|name| {
        // SAFETY: both controls are pointers to a `uint64_t`.
        unsafe { read(name) }
    });
}

/// All that this thread has taken, less all that it has freed.
pub(super) fn net_bytes() -> i64 {
    // SAFETY: the counters last as long as this thread, and only it writes them.
    COUNTERS.with(|[taken, freed]| unsafe { taken.read_volatile().wrapping_sub(freed.read_volatile()) as i64 })
}

/// Whether a block has been made to reach so far without moving.
///
/// # Safety
/// The block is jemalloc's, and has this alignment.
pub(super) unsafe fn grows_in_place(block: *mut u8, alignment: usize, bytes: usize) -> bool {
    // SAFETY: the caller's promise.
    unsafe { tikv_jemalloc_sys::xallocx(block.cast(), bytes, 0, tikv_jemalloc_sys::MALLOCX_ALIGN(alignment)) >= bytes }
}

/// What [`purge`] would give back. It takes some tens of microseconds.
pub(super) fn freed_bytes() -> usize {
    // SAFETY: the epoch is a `uint64_t`, and the other two are `size_t`.
    unsafe {
        write(c"epoch", 0u64);
        read::<usize>(c"stats.arenas.0.pdirty") * read::<usize>(c"arenas.page")
    }
}

/// Gives freed pages back to the kernel. While one thread does, this does nothing in any other, and nobody can reuse them.
pub(super) fn purge() {
    // SAFETY: the name ends in NUL, and this control neither reads nor writes a value.
    unsafe { mallctl(c"arena.0.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

pub(super) fn flush_thread_cache() {
    // SAFETY: the name ends in NUL, and this control neither reads nor writes a value.
    unsafe { mallctl(c"thread.tcache.flush".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

/// Installs the hooks, and returns the bytes that were committed without them.
pub(super) fn take_charge() -> usize {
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
    freed_bytes() + unsafe { read::<usize>(c"stats.active") + read::<usize>(c"stats.retained") }
}

/// Has the calling thread keep no more than about so many bytes of freed blocks to itself. No purge reaches those.
pub(super) fn limit_thread_cache(bytes: usize) {
    let slots = (bytes / BYTES_PER_CACHE_SLOT).clamp(1, MAX_CACHE_SLOTS);
    let limits = CString::new(format!("1-1024:{}|1025-32768:{slots}", 10 * slots)).expect("there is no NUL in it");
    // SAFETY: the control takes a C string, and reads it only during the call.
    unsafe { write(c"thread.tcache.ncached_max.write", limits.as_ptr()) };
}

/// # Safety
/// `T` is the control's type. jemalloc checks only its size.
unsafe fn read<T: Copy>(name: &CStr) -> T {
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
        count_purged(bytes);
    }
    has_failed
}
