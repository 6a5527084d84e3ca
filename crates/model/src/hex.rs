//! Goes between sixteen bytes and their 32 hexadecimal digits in lower case, as `md5` spells them.

/// Returns the bytes, and whether all of the characters were such digits. If not, the bytes mean nothing.
#[inline(always)]
pub fn decode(digits: &[u8; 32]) -> ([u8; 16], bool) {
    #[cfg(target_feature = "avx2")]
    // SAFETY: AVX2 is enabled, the load is of the whole array, and any sixteen bytes are an array of them.
    unsafe {
        use std::arch::x86_64::*;
        let text = _mm256_loadu_si256(digits.as_ptr().cast());
        let is_among = |first: u8, count: i8| {
            let distance = _mm256_sub_epi8(text, _mm256_set1_epi8(first as i8));
            _mm256_cmpeq_epi8(_mm256_min_epu8(distance, _mm256_set1_epi8(count - 1)), distance)
        };
        let is_letter = is_among(b'a', 6);
        let is_valid = _mm256_movemask_epi8(_mm256_or_si256(is_among(b'0', 10), is_letter)) == -1;
        let low_bits = _mm256_and_si256(text, _mm256_set1_epi8(15));
        let nibbles = _mm256_add_epi8(low_bits, _mm256_and_si256(is_letter, _mm256_set1_epi8(9)));
        let pairs = _mm256_maddubs_epi16(nibbles, _mm256_set1_epi16(0x0110));
        let bytes = _mm_packus_epi16(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256::<1>(pairs));
        (std::mem::transmute::<__m128i, [u8; 16]>(bytes), is_valid)
    }
    #[cfg(not(target_feature = "avx2"))]
    {
        let nibble = |digit: u8| (digit & 15) + if digit >= b'a' { 9 } else { 0 };
        let is_valid = digits.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
        (std::array::from_fn(|at| nibble(digits[2 * at]) << 4 | nibble(digits[2 * at + 1])), is_valid)
    }
}

#[inline(always)]
pub fn encode(bytes: &[u8; 16]) -> [u8; 32] {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    #[cfg(target_feature = "avx2")]
    // SAFETY: AVX2 is enabled, each load is of a whole array, and any 32 bytes are an array of them.
    unsafe {
        use std::arch::x86_64::*;
        let wide = _mm256_cvtepu8_epi16(_mm_loadu_si128(bytes.as_ptr().cast()));
        let halves = _mm256_or_si256(_mm256_srli_epi16::<4>(wide), _mm256_slli_epi16::<8>(wide));
        let nibbles = _mm256_and_si256(halves, _mm256_set1_epi8(15));
        let digits = _mm256_broadcastsi128_si256(_mm_loadu_si128(DIGITS.as_ptr().cast()));
        std::mem::transmute::<__m256i, [u8; 32]>(_mm256_shuffle_epi8(digits, nibbles))
    }
    #[cfg(not(target_feature = "avx2"))]
    std::array::from_fn(|at| DIGITS[usize::from(bytes[at / 2] >> (4 - at % 2 * 4) & 15)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lower_case_digits_are_decoded_and_each_comes_back_in_its_place() {
        for (place, character) in (0..32).flat_map(|place| (0..=255).map(move |character| (place, character))) {
            let mut digits = *b"0123456789abcdeffedcba9876543210";
            digits[place] = character;
            let (bytes, is_valid) = decode(&digits);
            assert_eq!(is_valid, b"0123456789abcdef".contains(&character));
            if is_valid {
                assert_eq!(format!("{:032x}", u128::from_be_bytes(bytes)).as_bytes(), digits);
                assert_eq!(encode(&bytes), digits);
            }
        }
    }
}
