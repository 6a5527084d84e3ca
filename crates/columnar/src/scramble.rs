//! The hash of integers in sketches and Bloom filters. Files store its results, so it must never change.

/// SplitMix64's output function.
pub(crate) fn scramble(value: i64) -> u64 {
    let mut hash = (value as u64).wrapping_add(0x9e37_79b9_7f4a_7c15);
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    hash ^ hash >> 31
}
