//! Limits what decoding one value may take, so that no bytes can exhaust the stack or the heap.
//!
//! Every decoder tells its [`Budget`] before it allocates. There are two limits. A value that is out of all proportion
//! to its bytes is malformed. One that the process has no room for is refused with 53200, and may fit later.
//!
//! The budget asks for room a stride at a time, and the answer comes from the process's real size. So an estimate that
//! is somewhat low only delays the next question.
//!
//! Invariant: room that one decoder has been granted, and may not have used yet, is not granted to another.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::DecodeError;
use crate::{Retry, SqlError, SqlState};

/// The binder nests 1,000 levels at most, and planning turns each into a few operators or expressions.
const MAX_DEPTH: usize = 16_000;
/// The densest real input is a list of empty lists, in which each byte becomes 24.
const BYTES_PER_INPUT_BYTE: usize = 32;
const BYTES_FOR_ANY_INPUT: usize = 4 << 20;
/// So much is taken without asking, so that heartbeats, votes and ordinary plans get through however full memory is.
const UNASKED_BYTES: usize = 1 << 20;
const STRIDE_BYTES: usize = 256 << 10;
const LEVELS_PER_STACK_CHECK: usize = 8;
const STACK_BYTES_PER_LEVEL: usize = 2 << 10;
const STACK_RED_ZONE_BYTES: usize = 256 << 10;

static ROOM_CHECK: OnceLock<fn(usize) -> bool> = OnceLock::new();
/// The sum of the latest grants of all the decoders that are at work.
static GRANTED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Says how to find whether the process can take so many bytes more. Until this is called, it always can.
pub fn set_room_check(has_room_for: fn(usize) -> bool) {
    ROOM_CHECK.get_or_init(|| has_room_for);
}

pub struct Budget {
    /// What lists and pointers may still take, before the value is out of proportion.
    proportionate_bytes: usize,
    /// What may be taken before asking for room again.
    room_bytes: usize,
    /// This decoder's part of [`GRANTED_BYTES`].
    granted_bytes: usize,
    depth: usize,
    deepest: usize,
}

impl Budget {
    pub(super) fn for_input(input: &[u8]) -> Budget {
        let proportionate_bytes = BYTES_FOR_ANY_INPUT + input.len().saturating_mul(BYTES_PER_INPUT_BYTE);
        Budget { proportionate_bytes, room_bytes: UNASKED_BYTES, granted_bytes: 0, depth: 0, deepest: 0 }
    }

    pub(super) fn for_own(input: &[u8]) -> Budget {
        let mut budget = Budget::for_input(input);
        budget.room_bytes = usize::MAX;
        budget
    }

    /// Accounts for `count` values on the heap, before they are allocated.
    #[inline]
    pub fn allocate<T>(&mut self, count: usize) -> Result<(), DecodeError> {
        let bytes = count.saturating_mul(size_of::<T>());
        let left = self.proportionate_bytes.checked_sub(bytes);
        self.proportionate_bytes = left.ok_or_else(|| DecodeError::message("the value would take too much memory"))?;
        self.make_room(bytes)
    }

    /// Accounts for memory whose proportion to the input is already bounded, such as a string or a copy of a list.
    #[inline]
    pub fn make_room(&mut self, bytes: usize) -> Result<(), DecodeError> {
        if bytes > self.room_bytes {
            self.ask_for(bytes.max(STRIDE_BYTES))?;
        }
        self.room_bytes -= bytes;
        Ok(())
    }

    #[cold]
    fn ask_for(&mut self, bytes: usize) -> Result<(), DecodeError> {
        // What was granted before has been allocated by now, and shows in the process's size.
        self.release_grant();
        self.granted_bytes = bytes;
        let all_granted = GRANTED_BYTES.fetch_add(bytes, SeqCst) + bytes;
        if ROOM_CHECK.get().is_some_and(|has_room_for| !has_room_for(all_granted)) {
            let error = SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                .detail("A process has no room to decode a large plan, message or record.")
                .retry(Retry::WithMoreMemory);
            return Err(DecodeError::custom(error));
        }
        self.room_bytes = bytes;
        Ok(())
    }

    #[inline]
    fn release_grant(&mut self) {
        if self.granted_bytes > 0 {
            GRANTED_BYTES.fetch_sub(std::mem::take(&mut self.granted_bytes), SeqCst);
        }
    }

    /// Decodes the contents of a list or a pointer. A recursive type has to pass through one of those.
    #[inline]
    pub(super) fn descend<T>(
        &mut self,
        decode: impl FnOnce(&mut Budget) -> Result<T, DecodeError>,
    ) -> Result<T, DecodeError> {
        if self.depth == self.deepest {
            if self.depth == MAX_DEPTH {
                return Err(DecodeError::message("the value is nested too deeply"));
            }
            self.make_room(STACK_BYTES_PER_LEVEL)?;
            self.deepest += 1;
        }
        self.depth += 1;
        let decoded = if self.depth.is_multiple_of(LEVELS_PER_STACK_CHECK) {
            stacker::maybe_grow(STACK_RED_ZONE_BYTES, 8 * STACK_RED_ZONE_BYTES, || decode(self))
        } else {
            decode(self)
        };
        self.depth -= 1;
        decoded
    }
}

impl Drop for Budget {
    #[inline]
    fn drop(&mut self) {
        self.release_grant();
    }
}
