//! Decodes FSST 64 codes at a time, with [AVX-512](model::simd).
//!
//! The table is held as *planes*: the first bytes of all the symbols, then the second bytes, and so on. A plane fills four
//! registers, so two permutations look 64 codes up in it. As many planes as those codes' longest symbol needs are then
//! interleaved, and the bytes beyond each symbol's length are squeezed out. An escape costs no branch.

use std::arch::x86_64::*;

use model::simd::Avx512;

use super::symbols::DECOMPRESSION_SLACK;

const ESCAPE: u8 = 255;
const REGISTER_BYTES: usize = 64;
const _: () = assert!(DECOMPRESSION_SLACK >= REGISTER_BYTES, "a store may overshoot by a register");

type Plane = [u8; 256];

/// A constant register, from an expression of the number of each of its bytes.
macro_rules! pattern {
    (|$byte:ident| $value:expr) => {
        const {
            let mut bytes = [0; REGISTER_BYTES];
            let mut $byte = 0;
            while $byte < REGISTER_BYTES {
                bytes[$byte] = $value as u8;
                $byte += 1;
            }
            // SAFETY: any bytes make a register.
            unsafe { std::mem::transmute::<[u8; REGISTER_BYTES], __m512i>(bytes) }
        }
    };
}

/// The escape stands for no bytes.
#[derive(Clone)]
#[repr(align(64))]
pub(super) struct SymbolPlanes {
    bytes: [Plane; 8],
    lengths: Plane,
}

impl SymbolPlanes {
    /// There are at most 255 symbols, of at most eight bytes.
    pub fn new(symbols: &[(u64, u8)]) -> Self {
        let mut planes = Self { bytes: [[0; 256]; 8], lengths: [0; 256] };
        for (code, &(symbol, length)) in symbols.iter().enumerate() {
            planes.bytes.iter_mut().zip(symbol.to_le_bytes()).for_each(|(plane, byte)| plane[code] = byte);
            planes.lengths[code] = length;
        }
        planes
    }

    /// Appends exactly `length` bytes, or fails.
    pub fn decompress(&self, _: Avx512, codes: &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
        // SAFETY: the processor has the instructions.
        unsafe { self.decompress_by_registers(codes, length, out) }
    }

    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn decompress_by_registers(&self, codes: &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
        out.reserve(length + DECOMPRESSION_SLACK);
        let target = out.spare_capacity_mut().as_mut_ptr();
        let mut written = 0;
        // Whether the last code was an escape.
        let mut carry = 0;
        for chunk in codes.chunks(REGISTER_BYTES) {
            let present = u64::MAX >> (REGISTER_BYTES - chunk.len());
            // SAFETY: only the chunk's bytes are read.
            let codes = unsafe { _mm512_maskz_loadu_epi8(present, chunk.as_ptr().cast()) };
            let escapes = true_escapes(_mm512_cmpeq_epi8_mask(codes, _mm512_set1_epi8(ESCAPE as i8)), carry);
            let literals = escapes << 1 | carry;
            carry = escapes >> (chunk.len() - 1);
            let lengths = _mm512_mask_set1_epi8(look_up(&self.lengths, codes), literals, 1);
            let lengths = _mm512_maskz_mov_epi8(present, lengths);

            let mut write = |(bytes, count): (__m512i, u32)| {
                // SAFETY: there is room for a register after `length` bytes.
                unsafe { _mm512_storeu_si512(target.add(length.min(written)).cast(), bytes) };
                written += count as usize;
            };
            let plane = |number: usize| look_up(&self.bytes[number], codes);
            let has_longer = |bytes: i8| _mm512_cmpgt_epu8_mask(lengths, _mm512_set1_epi8(bytes)) != 0;
            let pairs = interleave::<1>(_mm512_mask_mov_epi8(plane(0), literals, codes), plane(1));
            if !has_longer(2) {
                write(squeeze::<2>(pairs[0], lengths, 0));
                write(squeeze::<2>(pairs[1], lengths, 32));
                continue;
            }
            let join_pairs = |low: [__m512i; 2], high: [__m512i; 2]| {
                let [[a, b], [c, d]] = [interleave::<2>(low[0], high[0]), interleave::<2>(low[1], high[1])];
                [a, b, c, d]
            };
            let fours = join_pairs(pairs, interleave::<1>(plane(2), plane(3)));
            if !has_longer(4) {
                for (quarter, symbols) in fours.into_iter().enumerate() {
                    write(squeeze::<4>(symbols, lengths, 16 * quarter));
                }
                continue;
            }
            let later_fours = join_pairs(interleave::<1>(plane(4), plane(5)), interleave::<1>(plane(6), plane(7)));
            for (quarter, (first, later)) in fours.into_iter().zip(later_fours).enumerate() {
                let eights = interleave::<4>(first, later);
                write(squeeze::<8>(eights[0], lengths, 16 * quarter));
                write(squeeze::<8>(eights[1], lengths, 16 * quarter + 8));
            }
        }
        // SAFETY: the count never passed `length`, so each store began where the bytes of the one before it ended.
        (written == length && carry == 0).then(|| unsafe { out.set_len(out.len() + length) })
    }
}

/// Of the codes that look like an escape, those that do not follow one.
#[inline(always)]
fn true_escapes(mut alike: u64, carry: u64) -> u64 {
    alike &= !carry;
    // No text has this byte, so only binary strings come here.
    while alike & alike << 1 != 0 {
        alike &= !(1 << (alike & alike << 1).trailing_zeros());
    }
    alike
}

#[inline]
#[target_feature(enable = "avx512vbmi")]
fn look_up(plane: &Plane, codes: __m512i) -> __m512i {
    // SAFETY: any bytes make a register.
    let [a, b, c, d] = unsafe { std::mem::transmute::<Plane, [__m512i; 4]>(*plane) };
    let is_upper = _mm512_movepi8_mask(codes);
    _mm512_mask_mov_epi8(_mm512_permutex2var_epi8(a, codes, b), is_upper, _mm512_permutex2var_epi8(c, codes, d))
}

/// Takes so many bytes from each register in turn.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn interleave<const BYTES: usize>(a: __m512i, b: __m512i) -> [__m512i; 2] {
    let order = pattern!(|byte| byte / BYTES % 2 * REGISTER_BYTES + byte / (2 * BYTES) * BYTES + byte % BYTES);
    let later = _mm512_add_epi8(order, _mm512_set1_epi8(REGISTER_BYTES as i8 / 2));
    [_mm512_permutex2var_epi8(a, order, b), _mm512_permutex2var_epi8(a, later, b)]
}

/// Joins some symbols, each of which has a slot of so many bytes. Their `lengths` begin at `first`. Also returns their sum.
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
fn squeeze<const BYTES: usize>(symbols: __m512i, lengths: __m512i, first: usize) -> (__m512i, u32) {
    let owners = _mm512_add_epi8(pattern!(|byte| byte / BYTES), _mm512_set1_epi8(first as i8));
    let kept = _mm512_cmplt_epu8_mask(pattern!(|byte| byte % BYTES), _mm512_permutexvar_epi8(owners, lengths));
    (_mm512_maskz_compress_epi8(kept, symbols), kept.count_ones())
}
