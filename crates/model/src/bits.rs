//! Unsigned numbers of one width, laid end to end, lowest bit first.
//!
//! Any one of them is a load, a shift and a mask away, and eight at a time are not much more. Those loads overshoot,
//! so whatever is unpacked must be followed by [`SLACK`] bytes, which may hold anything.

pub const SLACK: usize = 64;

/// The width that holds every number up to `max`. It is never 58 to 63, which one load could not reach.
pub fn width_of(max: u64) -> usize {
    match 64 - max.leading_zeros() as usize {
        58.. => 64,
        width => width,
    }
}

#[inline(always)]
pub fn packed_bytes(count: usize, width: usize) -> usize {
    (count * width).div_ceil(8)
}

/// Appends each number less `base`.
pub fn pack(numbers: &[u64], base: u64, width: usize, out: &mut Vec<u8>) {
    debug_assert!(
        numbers.iter().all(|&number| number >= base && (number - base).unbounded_shr(width as u32) == 0),
        "every number, less the base, must fit in the width"
    );
    match width {
        0 => {}
        // Joining neighbours first is vectorised, and leaves fewer trips through the serial loop.
        1..=14 => pack_by::<4>(numbers, base, width, out),
        15..=28 => pack_by::<2>(numbers, base, width, out),
        64 => out.extend(numbers.iter().flat_map(|number| (number - base).to_le_bytes())),
        _ => pack_by::<1>(numbers, base, width, out),
    }
}

fn pack_by<const N: usize>(numbers: &[u64], base: u64, width: usize, out: &mut Vec<u8>) {
    let length = packed_bytes(numbers.len(), width);
    out.reserve(length + 8);
    let mut place = out.spare_capacity_mut().as_mut_ptr();
    let mut pending = 0u64;
    let mut pending_bits = 0;
    let mut push = |group: &[u64]| {
        pending |= group.iter().rev().fold(0, |joined, number| joined << width | (number - base)) << pending_bits;
        pending_bits += group.len() * width;
        // SAFETY: `place` has passed only whole bytes of the numbers so far, and there is room for eight more than all take.
        unsafe {
            place.cast::<[u8; 8]>().write(pending.to_le_bytes());
            place = place.add(pending_bits / 8);
        }
        pending = pending.unbounded_shr(pending_bits as u32 & !7);
        pending_bits %= 8;
    };
    let (groups, rest) = numbers.as_chunks::<N>();
    groups.iter().for_each(|group| push(group));
    push(rest);
    // SAFETY: each write began no later than the one before ended, and the last covers the last byte.
    unsafe { out.set_len(out.len() + length) };
}

#[inline]
pub fn get(packed: &[u8], width: usize, index: usize) -> u64 {
    let bit = index * width;
    let word = u64::from_le_bytes(packed[bit / 8..bit / 8 + 8].try_into().expect("eight bytes"));
    (word >> (bit % 8)) & !u64::MAX.unbounded_shl(width as u32)
}

/// Fills `out` with the first numbers, whose width is at most 32.
#[inline]
pub fn unpack(packed: &[u8], width: usize, out: &mut [[u32; 8]]) {
    #[cfg(target_feature = "avx2")]
    avx2::for_each_eight(packed, width, out.len(), |group, lanes| {
        // SAFETY: both are 32 bytes of integers.
        out[group] = unsafe { std::mem::transmute::<std::arch::x86_64::__m256i, [u32; 8]>(lanes) };
    });
    #[cfg(not(target_feature = "avx2"))]
    for (index, number) in out.as_flattened_mut().iter_mut().enumerate() {
        *number = get(packed, width, index) as u32;
    }
}

/// The same for a width of 33 to 57.
#[inline]
pub fn unpack_wide(packed: &[u8], width: usize, out: &mut [[u64; 8]]) {
    #[cfg(target_feature = "avx2")]
    avx2::unpack_wide(packed, width, out);
    #[cfg(not(target_feature = "avx2"))]
    for (index, number) in out.as_flattened_mut().iter_mut().enumerate() {
        *number = get(packed, width, index);
    }
}

#[cfg(target_feature = "avx2")]
pub mod avx2 {
    use std::arch::x86_64::*;

    /// The widest number that lies within four bytes, at whichever bit it starts.
    const FOUR_BYTE_WIDTH: usize = 25;

    /// For each width: the bytes that each of eight numbers begins with, within its half of a register, and its first bit.
    static PLACES: [[[u32; 8]; 2]; 33] = {
        let mut places = [[[0; 8]; 2]; 33];
        let mut entry = 0;
        while entry < 8 * places.len() {
            let (width, lane) = (entry / 8, entry % 8);
            let first_bit = (lane * width - lane / 4 * 8 * (width / 2)) as u32;
            places[width][0][lane] = first_bit / 8 * 0x0101_0101 + 0x0302_0100;
            places[width][1][lane] = first_bit % 8;
            entry += 1;
        }
        places
    };

    /// Gives `sink` the number of each of the first `groups` of eight numbers, and those in a register.
    ///
    /// Eight numbers take exactly `width` bytes. Each half of a register is loaded with the bytes of four of them,
    /// a shuffle moves the bytes of each into its lane, and a shift and a mask trim them.
    #[inline(always)]
    pub fn for_each_eight(packed: &[u8], width: usize, groups: usize, mut sink: impl FnMut(usize, __m256i)) {
        assert!(packed.len() + width >= groups * width + super::SLACK, "packed numbers lack their slack");
        let [shuffle, shifts] = &PLACES[width];
        let upper_half = width / 2;
        // SAFETY: AVX2 is enabled. The last load ends `upper_half + 17 <= SLACK` bytes past the start of the last
        // eight numbers, which the assertion puts within `packed`.
        unsafe {
            let shuffle = _mm256_loadu_si256(shuffle.as_ptr().cast());
            let shifts = _mm256_loadu_si256(shifts.as_ptr().cast());
            let mask = _mm256_set1_epi32(!u32::MAX.unbounded_shl(width as u32) as i32);
            let gather = |first_byte: usize| {
                let from = packed.as_ptr().add(first_byte);
                _mm256_shuffle_epi8(_mm256_loadu2_m128i(from.add(upper_half).cast(), from.cast()), shuffle)
            };
            for group in 0..groups {
                let mut lanes = _mm256_srlv_epi32(gather(group * width), shifts);
                if width > FOUR_BYTE_WIDTH {
                    let back = _mm256_sub_epi32(_mm256_set1_epi32(8), shifts);
                    lanes = _mm256_or_si256(lanes, _mm256_sllv_epi32(gather(group * width + 1), back));
                }
                sink(group, _mm256_and_si256(lanes, mask));
            }
        }
    }

    /// Here each half of a register is loaded with the bytes of two numbers.
    #[inline]
    pub fn unpack_wide(packed: &[u8], width: usize, out: &mut [[u64; 8]]) {
        assert!((33..=57).contains(&width));
        let pair_starts = [0, 2, 4, 6].map(|number| number * width / 8);
        assert!(packed.len() + width >= out.len() * width + pair_starts[3] + 16, "packed numbers lack their slack");
        let first_bits: [u64; 8] = std::array::from_fn(|number| (number * width - 8 * pair_starts[number / 2]) as u64);
        let shuffles = first_bits.map(|bit| bit / 8 * 0x0101_0101_0101_0101 + 0x0706_0504_0302_0100);
        let shifts = first_bits.map(|bit| bit % 8);
        // SAFETY: AVX2 is enabled. The assertion puts the end of the last load within `packed`. Each store is of half of
        // an element of `out`.
        unsafe {
            let halves = |words: &[u64; 8]| [0, 4].map(|first| _mm256_loadu_si256(words[first..].as_ptr().cast()));
            let shuffles = halves(&shuffles);
            let shifts = halves(&shifts);
            let mask = _mm256_set1_epi64x((1 << width) - 1);
            for (group, numbers) in out.iter_mut().enumerate() {
                for half in 0..2 {
                    let pair = |which: usize| packed.as_ptr().add(group * width + pair_starts[2 * half + which]).cast();
                    let bytes = _mm256_shuffle_epi8(_mm256_loadu2_m128i(pair(1), pair(0)), shuffles[half]);
                    let lanes = _mm256_and_si256(_mm256_srlv_epi64(bytes, shifts[half]), mask);
                    _mm256_storeu_si256(numbers.as_mut_ptr().add(4 * half).cast(), lanes);
                }
            }
        }
    }
}

/// Seven bits in each byte, lowest first.
pub fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    let mut shift = 0;
    while shift < u64::BITS {
        let byte = take_bytes(input, 1)?[0];
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
    None
}

#[inline(always)]
pub fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Option<&'a [u8]> {
    let (taken, rest) = input.split_at_checked(length)?;
    *input = rest;
    Some(taken)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_and_count_comes_back() {
        for (bits, count) in (0..=64).flat_map(|bits| [1usize, 7, 8, 61, 256].map(|count| (bits, count))) {
            let max = !u64::MAX.unbounded_shl(bits);
            let numbers: Vec<u64> = (1..=count as u64).map(|i| i.wrapping_mul(0x9e37_79b9_7f4a_7c15) & max).collect();
            let width = width_of(max);
            let mut packed = Vec::new();
            pack(&numbers, 0, width, &mut packed);
            assert_eq!(packed.len(), packed_bytes(count, width));
            packed.extend([0xff; SLACK]);
            assert!((0..count).all(|i| get(&packed, width, i) == numbers[i]), "width {width}");
            if width <= 32 {
                let mut out = vec![[0; 8]; count.div_ceil(8)];
                unpack(&packed, width, &mut out);
                assert!(numbers.iter().zip(out.as_flattened()).all(|(&a, &b)| a == u64::from(b)), "width {width}");
            } else if width < 64 {
                let mut out = vec![[0; 8]; count / 8];
                unpack_wide(&packed, width, &mut out);
                assert_eq!(out.as_flattened(), &numbers[..count / 8 * 8], "width {width}");
            }
        }
    }
}
