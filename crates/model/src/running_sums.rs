//! Turns lengths into offsets, and deltas into values, a register at a time.

use arrow::datatypes::ArrowNativeTypeOp;

/// Replaces each integer by `first` plus all those before it. Sums wrap around.
pub fn sums_before<T: ArrowNativeTypeOp + Into<i64>>(values: &mut [T], first: T) {
    #[cfg(target_feature = "avx2")]
    let (values, first) = match (size_of::<T>(), crate::simd::Avx512::detect()) {
        // SAFETY: the processor has the instructions.
        (4 | 8, Some(_)) => unsafe { x86::by_avx512(values, first) },
        (4 | 8, None) => x86::by_avx2(values, first),
        _ => (values, first),
    };
    let mut sum = first;
    for value in values {
        let next = sum.add_wrapping(*value);
        *value = sum;
        sum = next;
    }
}

/// Each does whole registers, and returns what is left and the sum before that.
#[cfg(target_feature = "avx2")]
mod x86 {
    use std::arch::x86_64::*;

    #[target_feature(enable = "avx512f")]
    pub fn by_avx512<T: Copy + Into<i64>>(values: &mut [T], first: T) -> (&mut [T], T) {
        let is_narrow = size_of::<T>() == 4;
        let add = |a, b| if is_narrow { _mm512_add_epi32(a, b) } else { _mm512_add_epi64(a, b) };
        let zero = _mm512_setzero_si512();
        let last = if is_narrow { _mm512_set1_epi32(15) } else { _mm512_set1_epi64(15 << 32 | 14) };
        let mut total =
            if is_narrow { _mm512_set1_epi32(first.into() as i32) } else { _mm512_set1_epi64(first.into()) };
        let mut chunks = values.chunks_exact_mut(64 / size_of::<T>());
        for chunk in &mut chunks {
            // SAFETY: a chunk fills a register.
            let own = unsafe { _mm512_loadu_si512(chunk.as_ptr().cast()) };
            let mut sums = if is_narrow { add(own, _mm512_alignr_epi32(own, zero, 15)) } else { own };
            sums = add(sums, _mm512_alignr_epi32(sums, zero, 14));
            sums = add(sums, _mm512_alignr_epi32(sums, zero, 12));
            sums = add(sums, _mm512_alignr_epi32(sums, zero, 8));
            let before = if is_narrow { _mm512_sub_epi32(sums, own) } else { _mm512_sub_epi64(sums, own) };
            // SAFETY: as above.
            unsafe { _mm512_storeu_si512(chunk.as_mut_ptr().cast(), add(before, total)) };
            total = add(total, _mm512_permutexvar_epi32(last, sums));
        }
        // SAFETY: each lane holds an integer of this type.
        (chunks.into_remainder(), unsafe { std::mem::transmute_copy(&total) })
    }

    pub fn by_avx2<T: Copy + Into<i64>>(values: &mut [T], first: T) -> (&mut [T], T) {
        let is_narrow = size_of::<T>() == 4;
        // SAFETY: AVX2 is enabled. Each load and store is of one chunk, which fills a register with integers of this type.
        unsafe {
            let add = |a, b| if is_narrow { _mm256_add_epi32(a, b) } else { _mm256_add_epi64(a, b) };
            let mut total =
                if is_narrow { _mm256_set1_epi32(first.into() as i32) } else { _mm256_set1_epi64x(first.into()) };
            let mut chunks = values.chunks_exact_mut(32 / size_of::<T>());
            for chunk in &mut chunks {
                // These shifts and shuffles stay within each half of a register.
                let own = _mm256_loadu_si256(chunk.as_ptr().cast());
                let mut sums = if is_narrow { add(own, _mm256_slli_si256(own, 4)) } else { own };
                sums = add(sums, _mm256_slli_si256(sums, 8));
                let halves =
                    if is_narrow { _mm256_shuffle_epi32(sums, 0xff) } else { _mm256_shuffle_epi32(sums, 0xee) };
                sums = add(sums, _mm256_permute2x128_si256(halves, halves, 0x08));
                let before = if is_narrow { _mm256_sub_epi32(sums, own) } else { _mm256_sub_epi64(sums, own) };
                _mm256_storeu_si256(chunk.as_mut_ptr().cast(), add(before, total));
                total = add(total, add(halves, _mm256_permute2x128_si256(halves, halves, 0x01)));
            }
            (chunks.into_remainder(), std::mem::transmute_copy(&total))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check<T: ArrowNativeTypeOp + Into<i64>>(values: Vec<T>) {
        let mut sums = values.clone();
        sums_before(&mut sums, T::MAX_TOTAL_ORDER);
        let sum = |end: usize| values[..end].iter().fold(T::MAX_TOTAL_ORDER, |sum, &value| sum.add_wrapping(value));
        assert_eq!(sums, (0..values.len()).map(sum).collect::<Vec<_>>());
    }

    #[test]
    fn sums_of_any_length_and_width_wrap_around() {
        crate::simd::with_each_instruction_set(|| {
            for rows in 0..70 {
                let values = (1..=rows).map(|row: i64| row.wrapping_mul(0x7654_3211_fedc_ba99));
                check(values.clone().map(|value| value as i16).collect());
                check(values.clone().map(|value| value as u32).collect());
                check(values.collect());
            }
        });
    }
}
