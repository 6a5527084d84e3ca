//! Borrows memory for what only improves a file, in such a way that a statement's other needs come first.

use memory::{Account, Reservation};

/// What must be left to borrow afterwards. It is about what a writer of wide rows needs to compress them well.
const HEADROOM_BYTES: usize = 20 << 20;

/// Whether so much more could be borrowed, and the headroom too.
pub(crate) fn is_plentiful(memory: &Account, more: usize) -> bool {
    // The trial has a meter of its own, so that it does not count toward the operator's peak.
    memory.metered().reservation().try_resize(more + HEADROOM_BYTES)
}

/// Resizes a reservation of `memory`, unless that is wanted back or would leave too little.
pub(crate) fn borrow_spare(memory: &Account, reservation: &mut Reservation, bytes: usize) -> bool {
    !reservation.should_yield()
        && (bytes <= reservation.size() || is_plentiful(memory, bytes - reservation.size()))
        && reservation.try_resize(bytes)
}
