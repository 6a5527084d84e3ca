//! Measures the calling thread's stack, and gives back the pages that it has returned from.
//!
//! The kernel counts a page of a stack from when it is first touched until its thread ends. That is bounded for a pool's
//! few threads, and not for the many that [`crate::preemption`] may keep.

use nix::libc;

/// A multiple of any page size, and more than a call of the kernel needs.
const MARGIN_BYTES: usize = 64 << 10;
/// About as much of a thread's own stack as is used before deep work moves to another segment.
const BEFORE_SEGMENT_BYTES: usize = 4 << 20;

/// A place in a segment of stack, which grows down.
pub(crate) struct Mark {
    address: usize,
    left: usize,
}

impl Mark {
    #[inline(never)]
    pub(crate) fn here() -> Self {
        let left = stacker::remaining_stack().unwrap_or(0);
        Self { address: std::hint::black_box(&raw const left).addr(), left }
    }

    /// What the thread's stack takes now, if the mark is in the thread's own segment.
    pub(crate) fn bytes_in_use(&self) -> usize {
        let now = Self::here();
        let is_own_segment = self.address.checked_sub(now.address).is_some_and(|used| used <= self.left);
        // The size of a segment is not known, but it is a power of two.
        let in_segment = now.left.next_power_of_two() - now.left;
        in_segment + if is_own_segment { 2 * MARGIN_BYTES } else { BEFORE_SEGMENT_BYTES }
    }
}

/// Gives back the pages of this segment that lie beyond the caller.
pub fn trim_stack() {
    let Mark { address, left } = Mark::here();
    let start = (address - left + MARGIN_BYTES).next_multiple_of(MARGIN_BYTES);
    let end = (address - MARGIN_BYTES) / MARGIN_BYTES * MARGIN_BYTES;
    if start < end {
        // SAFETY: the range is within the calling thread's stack, and well beyond its innermost frame.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(start), end - start, libc::MADV_DONTNEED) };
    }
}
