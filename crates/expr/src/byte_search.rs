//! Finds a byte that is probably near, such as the end of a word.

/// The first 16 bytes are tested together, in less time than a call of `memchr` takes.
#[inline]
pub fn find_byte(sought: u8, bytes: &[u8]) -> Option<usize> {
    const ONES: u128 = u128::MAX / 255;
    let Some(&first) = bytes.first_chunk() else { return bytes.iter().position(|&byte| byte == sought) };
    let differences = u128::from_le_bytes(first) ^ u128::from_le_bytes([sought; 16]);
    // Subtracting one sets the top bit of a zero. The borrow can mark later bytes too, but no earlier one.
    match differences.wrapping_sub(ONES) & !differences & ONES << 7 {
        0 => memchr::memchr(sought, bytes),
        zeros => Some(zeros.trailing_zeros() as usize / 8),
    }
}
