//! The global allocator, and the watch on what the process really holds.
//!
//! Accounts count live data. The kernel also counts code, stacks, fragments, and freed pages that the [`heap`] keeps
//! for reuse. Keeping those pages saves a fault on each, so they are given back only when the cap comes near.
//! A timer would be too late for that: threads can touch tens of megabytes between two ticks. So the allocator
//! itself looks, each time that a thread has made the heap grow by [`STRIDE`] bytes, and before it can touch them.
//!
//! ```text
//!  0                 shed_above        wait_above                 refuse_above       cap
//!  ├──────────────────────┼─────────────────┼───────────────────────────┼─────────────┤
//!    freed pages are kept   one thread        whoever has grown waits;    no query
//!                           purges them       overdrafts are refused      may grow
//! ```
//!
//! Freed pages never take the process past `wait_above` by more than a stride for each thread. Only live data can, and
//! that is the [`excess`] for which the broker has queries spill, or cancels them. But the broker is asked only between
//! batches. So above `wait_above` the allocator itself refuses a query whose overdraft, what it holds and did not
//! reserve, is over [`OVERDRAFT_PER_ROOM`] times the room left below `refuse_above`. The worst is thus stopped first.
//!
//! Invariant: blocks that may be refused ([`refusal`] says which) never take the process past `refuse_above` by more
//! than two strides for each thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, Once, OnceLock, PoisonError};
use std::time::Duration;

use nix::libc;
use tikv_jemallocator::Jemalloc;

use crate::code::Code;
use crate::heap::Freed;
use crate::owners::QueryAllocations;
use crate::{heap, owners, refusal};

const STRIDE: usize = 256 << 10;
/// Stacks and jemalloc's own metadata, as they usually are. When they are more, the resident size shows it.
const OVERHEAD_BYTES: usize = 10 << 20;
/// What a busy segment comes to have resident of the program. The pages come without the allocator's knowing, so a process
/// that has given them back is counted as having them.
const USUAL_CODE_BYTES: usize = 28 << 20;
const WORTH_A_PURGE_BYTES: usize = 4 << 20;
/// However far off the cap is, the heap is purged each time that it has grown by this much.
const MAX_GROWTH_BYTES: usize = 192 << 20;
const IDLE_LOOK_EVERY: Duration = Duration::from_secs(1);
/// A process is at rest after this many looks at which it had no query.
const LOOKS_BEFORE_REST: u32 = 2;
/// While queries keep coming, the next large one would have to fault the same pages in again.
const LOOKS_BETWEEN_BUSY_PURGES: u64 = 120;
/// The caches of a pool of threads could hold this part of the cap if all were full. They are seldom half so.
const CAP_PER_THREAD_CACHES: usize = 8;
/// Near the cap, the program's own pages are given back if they are more than this part of it. They are then counted as
/// that much at least, since they return without the allocator's knowing.
const CAP_PER_CODE: usize = 2;
const OVERDRAFT_PER_ROOM: usize = 4;
/// When there is no room at all, a query with little or no overdraft waits so many times for the others to let go.
const MAX_PAUSES: usize = 100;
const PAUSE: Duration = Duration::from_millis(2);

#[global_allocator]
static ALLOCATOR: Guarded = Guarded;

struct ResidentLimits {
    statm: File,
    code: Code,
    /// It is divided when the process first runs short. Processes that do so at once wait for each other, which would slow a start.
    is_code_divided: AtomicBool,
    /// What was resident of files at the last look.
    code_bytes: AtomicUsize,
    /// The least that those are counted as.
    expected_code_bytes: AtomicUsize,
    /// Set once a second. What returns sooner is in use, and giving that back would only hide it from a look.
    may_give_back_code: AtomicBool,
    page_bytes: usize,
    cap_bytes: usize,
    shed_above: usize,
    wait_above: usize,
    refuse_above: usize,
    /// The right to purge. Its holder needs no lock but jemalloc's, so waiting for it is safe wherever a thread is.
    /// It is the standard library's because that one never allocates.
    turn: Mutex<()>,
    heap_after_purge: AtomicUsize,
    /// What the last footprint had besides the heap.
    beside_heap: AtomicUsize,
    /// The blocks that have been admitted, and that the heap may not have counted yet.
    admitted: AtomicUsize,
}

static LIMITS: OnceLock<ResidentLimits> = OnceLock::new();
/// By how much the process was over `shed_above` at the last look, without its freed pages.
static EXCESS: AtomicUsize = AtomicUsize::new(0);
/// Whether a query has begun since the last look for idleness.
pub(crate) static HAS_BEGUN_A_QUERY: AtomicBool = AtomicBool::new(false);
pub(crate) static RUNNING_QUERIES: AtomicUsize = AtomicUsize::new(0);
/// How many looks in a row have found no query.
static QUIET_LOOKS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// Whether even a small block needs admission: a look found live data above `wait_above`, or a query is being stopped.
    static MUST_ASK: Cell<bool> = const { Cell::new(false) };
}

/// The room between the point at which the process starts to shed memory, and its cap.
pub(crate) fn margin(cap_bytes: usize) -> usize {
    cap_bytes / 5
}

/// Begins to watch this process. Only the first call counts. Where there is no `/proc`, nothing is watched.
pub(crate) fn watch(cap_bytes: usize) {
    static BEGUN: Once = Once::new();
    BEGUN.call_once(|| {
        let Ok(statm) = File::open("/proc/self/statm") else { return };
        let page_bytes = nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE).ok().flatten().unwrap_or(4096);
        heap::take_charge(cap_bytes);
        refusal::set_hooks();
        model::codec::set_room_check(has_room_to_decode);
        model::catalog::set_preemption_point(crate::preemption_point);
        let shed_above = cap_bytes - margin(cap_bytes);
        let limits = LIMITS.get_or_init(|| ResidentLimits {
            statm,
            code: Code::find(page_bytes as usize),
            is_code_divided: AtomicBool::new(false),
            code_bytes: AtomicUsize::new(0),
            expected_code_bytes: AtomicUsize::new(0),
            may_give_back_code: AtomicBool::new(true),
            page_bytes: page_bytes as usize,
            cap_bytes,
            shed_above,
            wait_above: shed_above + margin(cap_bytes) / 4,
            refuse_above: cap_bytes - margin(cap_bytes) / 4,
            turn: Mutex::new(()),
            heap_after_purge: AtomicUsize::new(0),
            beside_heap: AtomicUsize::new(OVERHEAD_BYTES),
            admitted: AtomicUsize::new(0),
        });
        let thread = std::thread::Builder::new().name("guard".to_owned());
        thread.spawn(|| limits.shrink_when_idle()).expect("a starting process can start threads");
    });
}

/// Call it on each of a pool of so many busy threads, so that what they cache does not grow with their number.
pub fn share_thread_caches(threads: usize) {
    if let Some(limits) = LIMITS.get() {
        heap::limit_thread_cache(limits.cap_bytes / CAP_PER_THREAD_CACHES / threads);
    }
}

/// Gives every freed page back to the kernel, for a process that knows that its busy time is over.
pub fn give_back_freed_pages() {
    if let Some(limits) = LIMITS.get() {
        limits.purge_all(&limits.take_turn());
    }
}

/// For how long the process has had no query, in whole seconds.
pub fn time_at_rest() -> Duration {
    IDLE_LOOK_EVERY * QUIET_LOOKS.load(Relaxed)
}

/// How far into its margin the process is. Zero almost always, and then as cheap as a load.
pub(crate) fn excess() -> usize {
    if EXCESS.load(Relaxed) > 0 {
        look();
    }
    EXCESS.load(Relaxed)
}

/// How far into its margin the process would be if it took so much more.
pub(crate) fn excess_after(about_to_take: usize) -> usize {
    let near = LIMITS.get().filter(|limits| limits.footprint() + about_to_take > limits.shed_above);
    near.map_or(0, |limits| limits.shed(&limits.take_turn(), about_to_take))
}

/// The bytes of the pool that the process really uses, whoever holds them. It is slow to find out.
pub(crate) fn pool_in_use() -> usize {
    LIMITS.get().map_or(0, |limits| {
        let pool = crate::broker::lendable_beside(crate::Sizes::of_process(), limits.cap_bytes);
        let set_aside = limits.shed_above.saturating_sub(pool);
        limits.footprint().saturating_sub(Freed::now().bytes() + set_aside)
    })
}

/// For what no account covers: whether the process could take so much more, and still have a quarter of its margin.
pub fn has_room_for(bytes: usize) -> bool {
    LIMITS.get().is_none_or(|limits| excess_after(bytes) <= margin(limits.cap_bytes) / 4 * 3)
}

/// Decoding stops short of the point at which queries are stopped, so that a huge message costs only its sender.
fn has_room_to_decode(bytes: usize) -> bool {
    LIMITS.get().is_none_or(|limits| excess_after(bytes) <= limits.wait_above - limits.shed_above)
}

#[cold]
fn look() {
    heap::FRESH_BYTES.set(0);
    MUST_ASK.set(refusal::is_seeking_a_safe_point());
    let Some(limits) = LIMITS.get() else { return };
    let footprint = limits.footprint();
    if footprint <= limits.shed_above && !limits.has_grown_much() {
        return EXCESS.store(0, Relaxed);
    }
    let turn = if footprint > limits.wait_above { Some(limits.take_turn()) } else { limits.turn.try_lock().ok() };
    if let Some(turn) = turn {
        let excess = limits.shed(&turn, 0);
        EXCESS.store(excess, Relaxed);
        MUST_ASK.set(MUST_ASK.get() || limits.shed_above + excess > limits.wait_above);
    }
}

impl ResidentLimits {
    /// The most that the kernel could count against the cap without the heap growing.
    fn footprint(&self) -> usize {
        // This runs inside the allocator, so it must not allocate.
        let mut line = [0_u8; 128];
        let buffer = libc::iovec { iov_base: line.as_mut_ptr().cast(), iov_len: line.len() };
        // The disks are read with `pread`. This is another call, so that holding up that one stages a hung disk and nothing else.
        // SAFETY: the one buffer describes `line`, which outlives the call.
        let length = unsafe { libc::preadv(self.statm.as_raw_fd(), &raw const buffer, 1, 0) }.max(0) as usize;
        let number = |digits: &[u8]| digits.iter().fold(0, |number, digit| number * 10 + usize::from(digit - b'0'));
        let mut fields = line[..length].split(|&byte| byte == b' ').skip(1);
        let [resident, code] = [(); 2].map(|()| fields.next().map_or(0, number) * self.page_bytes);
        let heap = heap::committed_bytes();
        self.code_bytes.store(code, Relaxed);
        let expected = self.expected_code_bytes.load(Relaxed);
        let footprint = resident.max(code + OVERHEAD_BYTES + heap) + expected.saturating_sub(code);
        self.beside_heap.store(footprint - heap, Relaxed);
        footprint
    }

    /// Decides whether a query may have a block, and if so adds it to `admitted`.
    fn admit(&self, allocations: &QueryAllocations, bytes: usize) -> bool {
        let add_if_ample = |admitted: usize| {
            let footprint = self.beside_heap.load(Relaxed) + heap::committed_bytes() + admitted;
            (footprint + bytes <= self.wait_above).then_some(admitted + bytes)
        };
        for _ in 0..MAX_PAUSES {
            if allocations.is_cancelled() || bytes > self.cap_bytes {
                return false;
            }
            if self.admitted.try_update(Relaxed, Relaxed, add_if_ample).is_ok() {
                return true;
            }
            let turn = self.take_turn();
            let live = self.shed_above + self.shed(&turn, self.admitted.load(Relaxed) + bytes);
            let overdraft = allocations.overdraft(bytes);
            match self.refuse_above.checked_sub(live) {
                Some(room) if live <= self.wait_above || overdraft <= OVERDRAFT_PER_ROOM * room => {
                    self.admitted.fetch_add(bytes, Relaxed);
                    return true;
                }
                _ if overdraft > self.refuse_above - self.wait_above => return false,
                _ => drop(turn),
            }
            std::thread::sleep(PAUSE);
        }
        false
    }

    fn has_grown_much(&self) -> bool {
        heap::committed_bytes() > self.heap_after_purge.load(Relaxed) + MAX_GROWTH_BYTES
    }

    fn take_turn(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Purges if that is still needed, and returns how far into the margin the live data would be.
    fn shed(&self, turn: &MutexGuard<()>, about_to_take: usize) -> usize {
        let measure = || (self.footprint() + about_to_take).saturating_sub(self.shed_above);
        let mut over = measure();
        if over == 0 && !self.has_grown_much() {
            return 0;
        }
        if over > 0 && !self.is_code_divided.swap(true, Relaxed) {
            self.code.divide();
            self.give_back_code(self.code.bytes().min(USUAL_CODE_BYTES));
            over = measure();
        }
        let freed = Freed::now();
        if over > freed.bytes()
            && self.code_bytes.load(Relaxed) > self.cap_bytes / CAP_PER_CODE
            && self.may_give_back_code.swap(false, Relaxed)
        {
            self.give_back_code(usize::MAX);
            over = measure();
        }
        if self.has_grown_much() {
            self.purge_all(turn);
        } else {
            let least = if self.shed_above + over > self.wait_above { 0 } else { WORTH_A_PURGE_BYTES };
            // Each page beyond these would only have to be faulted in again.
            freed.purge(over + WORTH_A_PURGE_BYTES, least);
            self.heap_after_purge.store(heap::committed_bytes(), Relaxed);
        }
        over.saturating_sub(freed.bytes())
    }

    /// So many bytes of it are expected to return, up to its part of the cap.
    fn give_back_code(&self, expected_bytes: usize) {
        self.expected_code_bytes.store(expected_bytes.min(self.cap_bytes / CAP_PER_CODE), Relaxed);
        self.code.give_back();
    }

    fn purge_all(&self, _turn: &MutexGuard<()>) {
        Freed::now().purge(usize::MAX, 0);
        self.heap_after_purge.store(heap::committed_bytes(), Relaxed);
    }

    /// A process that no longer grows never looks, and would keep the pages of its busiest moment for ever.
    fn shrink_when_idle(&self) {
        for look in 1_u64.. {
            std::thread::sleep(IDLE_LOOK_EVERY);
            self.may_give_back_code.store(true, Relaxed);
            let is_busy = HAS_BEGUN_A_QUERY.swap(false, Relaxed) || RUNNING_QUERIES.load(Relaxed) > 0;
            let quiet_looks = if is_busy { 0 } else { QUIET_LOOKS.load(Relaxed) + 1 };
            QUIET_LOOKS.store(quiet_looks, Relaxed);
            let is_at_rest = quiet_looks >= LOOKS_BEFORE_REST;
            let kept_for_reuse = if is_at_rest { 0 } else { heap::committed_bytes() / 2 };
            let is_due = is_at_rest || look % LOOKS_BETWEEN_BUSY_PURGES == 0;
            if is_due && Freed::now().bytes() > WORTH_A_PURGE_BYTES.max(kept_for_reuse) {
                self.purge_all(&self.take_turn());
            }
        }
    }
}

/// Allocates, unless the block is refused.
#[inline]
fn if_admitted(layout: Layout, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    if layout.size() > STRIDE || MUST_ASK.get() { after_asking(layout, allocate) } else { allocate() }
}

#[cold]
fn after_asking(layout: Layout, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    let bytes = layout.size();
    let Some((limits, allocations)) = LIMITS.get().zip(refusal::candidate()) else { return allocate() };
    MUST_ASK.set(false);
    if limits.admit(&allocations, bytes) {
        refusal::stop_seeking();
        let block = allocate();
        limits.admitted.fetch_sub(bytes, Relaxed);
        return block;
    }
    allocations.cancel(bytes);
    // Even after a refusal, since the caller may go on without the block.
    MUST_ASK.set(true);
    if refusal::is_safe_point(layout) { null_mut() } else { allocate() }
}

/// Call it on each block, before anything has touched it.
#[inline]
fn taken(block: *mut u8, bytes: usize) -> *mut u8 {
    if heap::FRESH_BYTES.get() >= STRIDE {
        look();
    }
    owners::taken(block, bytes);
    block
}

struct Guarded;

// SAFETY: every block is the heap's, with the layout that was asked for, and the counting neither allocates nor unwinds.
unsafe impl GlobalAlloc for Guarded {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the heap's.
        taken(if_admitted(layout, || unsafe { heap::allocate(layout) }), layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let mut is_zeroed = true;
        let allocate = || {
            // SAFETY: as above.
            let (block, was_cold) =
                heap::allocate_pooled(layout).unwrap_or_else(|| (unsafe { Jemalloc.alloc_zeroed(layout) }, true));
            is_zeroed = was_cold;
            block
        };
        let block = taken(if_admitted(layout, allocate), layout.size());
        if !is_zeroed {
            // SAFETY: the block has this size.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size suits the alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        let resize = || {
            owners::freeing(block, layout.size());
            // SAFETY: as above. A block that moves is copied as far as both reach, and then freed.
            unsafe {
                if new_size.max(layout.size()) < heap::MIN_POOLED_BYTES {
                    return taken(Jemalloc.realloc(block, layout, new_size), new_size);
                }
                if heap::resizes_in_place(block, layout, new_size) {
                    return taken(block, new_size);
                }
                // The guard looks before the new block is touched.
                let moved = heap::allocate(new_layout);
                if !taken(moved, new_size).is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    heap::free(block, layout);
                }
                moved
            }
        };
        if new_size <= layout.size() { resize() } else { if_admitted(new_layout, resize) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        owners::freeing(block, layout.size());
        // SAFETY: as above.
        unsafe { heap::free(block, layout) }
    }
}
