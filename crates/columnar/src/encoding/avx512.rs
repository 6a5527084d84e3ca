//! The kernels for integers on a processor that has [AVX-512](model::simd). Each has a counterpart for AVX2.
//!
//! A register's worth of packed numbers begins at a whole byte, and lies within one load. Two permutations bring each lane
//! the words that its number straddles, and one double shift joins them, whatever the width.
//! A mask's bits go straight into the instructions that pack lanes together and deal them out.

use std::arch::x86_64::*;

use model::bits::{SLACK, packed_bytes};
use model::simd::Avx512;

use super::bitmaps::Bitmap;
use super::expand::PADDING;
use super::packed::{FRAME_ROWS, FRAME_WORDS, Frame, FrameBits, Integer, Scale};

const REGISTER_BYTES: usize = 64;
const _: () = assert!(SLACK >= REGISTER_BYTES && 4 * PADDING >= REGISTER_BYTES, "loads may overshoot by a register");
/// What two registers hold of a bitmap. One permutation looks a lane's word up in those.
const WINDOW_BITS: usize = 16 * REGISTER_BYTES;
/// Beyond so many windows, a load for each row is quicker.
pub(super) const MAX_WINDOWED_BITS: u64 = 8 * WINDOW_BITS as u64;

/// How many values fill a register. They have four bytes or eight.
const fn lanes<T>() -> usize {
    REGISTER_BYTES / size_of::<T>()
}

/// The bits of the rows of one register.
///
/// # Safety
/// The register begins with a row that has a bit.
#[inline(always)]
unsafe fn bits_of<T>(words: &[u64], register: usize) -> u16 {
    // SAFETY: the caller's promise, and no register's bits straddle two words.
    unsafe {
        match size_of::<T>() {
            4 => words.as_ptr().cast::<u16>().add(register).read(),
            _ => words.as_ptr().cast::<u8>().add(register).read().into(),
        }
    }
}

#[inline]
#[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
fn lane_numbers<T>() -> __m512i {
    match size_of::<T>() {
        4 => _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15),
        _ => _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7),
    }
}

/// Returns a function that unpacks one register of a frame's numbers, which must be no wider than a lane.
///
/// # Safety
/// That function is asked only for registers that begin with one of the frame's rows.
#[inline]
#[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
unsafe fn unpacker<T>(frame: Frame) -> impl Fn(usize) -> __m512i {
    let Frame { width, packed, .. } = frame;
    assert!(packed.len() >= packed_bytes(frame.rows, width) + REGISTER_BYTES, "a frame has its slack");
    let mask = !u64::MAX.unbounded_shl(width as u32);
    // Each product fits the low half of a lane.
    let (first_bits, low, mask) = if size_of::<T>() == 4 {
        let first_bits = _mm512_mullo_epi16(lane_numbers::<T>(), _mm512_set1_epi32(width as i32));
        (first_bits, _mm512_srli_epi32(first_bits, 5), _mm512_set1_epi32(mask as i32))
    } else {
        let first_bits = _mm512_mullo_epi16(lane_numbers::<T>(), _mm512_set1_epi64(width as i64));
        (first_bits, _mm512_srli_epi64(first_bits, 6), _mm512_set1_epi64(mask as i64))
    };
    // Only the low bits of an index count.
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(1));
    move |register| {
        let start = register * (width * (lanes::<T>() / 8));
        // SAFETY: the start is within the frame, and a register's bytes follow that.
        let words = unsafe { _mm512_loadu_si512(packed.as_ptr().add(start).cast()) };
        let numbers = match size_of::<T>() {
            4 => _mm512_shrdv_epi32(
                _mm512_permutexvar_epi32(low, words),
                _mm512_permutexvar_epi32(high, words),
                first_bits,
            ),
            _ => _mm512_shrdv_epi64(
                _mm512_permutexvar_epi64(low, words),
                _mm512_permutexvar_epi64(high, words),
                first_bits,
            ),
        };
        _mm512_and_si512(numbers, mask)
    }
}

/// Appends so many rows, which `register` makes one register at a time and in order, or those of them that are `wanted`.
#[inline]
#[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
fn append<T: Integer>(
    rows: usize,
    wanted: Option<&[u64]>,
    out: &mut Vec<T>,
    mut register: impl FnMut(usize) -> __m512i,
) {
    assert!(matches!(size_of::<T>(), 4 | 8));
    let count = wanted.map_or(rows, |words| words.iter().map(|word| word.count_ones() as usize).sum());
    assert!(wanted.is_none_or(|words| words.len() == rows.div_ceil(64)), "each row has a bit");
    out.reserve(count + PADDING);
    let mut place = out.spare_capacity_mut().as_mut_ptr();
    let registers = rows.div_ceil(lanes::<T>());
    let mut store = |values, kept: usize| {
        // SAFETY: no more than `count` values come before the place of a store, and there is room for a register more.
        unsafe {
            _mm512_storeu_si512(place.cast(), values);
            place = place.add(kept);
        }
    };
    let mut stored = rows;
    match wanted {
        None => (0..registers).for_each(|number| store(register(number), lanes::<T>())),
        Some(words) => {
            stored = 0;
            for number in 0..registers {
                // SAFETY: each row has a bit.
                let bits = unsafe { bits_of::<T>(words, number) };
                let values = match size_of::<T>() {
                    4 => _mm512_maskz_compress_epi32(bits, register(number)),
                    _ => _mm512_maskz_compress_epi64(bits as u8, register(number)),
                };
                store(values, bits.count_ones() as usize);
                stored += bits.count_ones() as usize;
            }
        }
    }
    // SAFETY: so many values have been stored end to end, and any bits make an integer.
    unsafe { out.set_len(out.len() + stored) };
}

/// Takes the frames of so many rows off the front of `input`, and appends the values that are wanted.
/// `None` if a frame is ill-formed, or wider than `T`.
pub(super) fn unpack<T: Integer>(
    _: Avx512,
    input: &mut &[u8],
    (rows, scale): (usize, Scale),
    wanted: Option<&Bitmap>,
    out: &mut Vec<T>,
) -> Option<()> {
    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn run<T: Integer>(
        input: &mut &[u8],
        rows: usize,
        scale: Scale,
        wanted: Option<&Bitmap>,
        out: &mut Vec<T>,
    ) -> Option<()> {
        for start in (0..rows).step_by(FRAME_ROWS) {
            let frame = Frame::take(input, FRAME_ROWS.min(rows - start)).filter(|it| it.width <= 8 * size_of::<T>())?;
            let wanted = wanted.map(|mask| &mask.words[start / 64..][..frame.rows.div_ceil(64)]);
            // SAFETY: `append` asks only for the registers of these rows.
            let numbers = unsafe { unpacker::<T>(frame) };
            let base = scale.value(frame.base);
            let plus_base = |distances| match size_of::<T>() {
                4 => _mm512_add_epi32(distances, _mm512_set1_epi32(base as i32)),
                _ => _mm512_add_epi64(distances, _mm512_set1_epi64(base)),
            };
            let times_step = |numbers| match size_of::<T>() {
                4 => _mm512_mullo_epi32(numbers, _mm512_set1_epi32(scale.step as i32)),
                _ => _mm512_mullo_epi64(numbers, _mm512_set1_epi64(scale.step as i64)),
            };
            match scale.step {
                1 => append(frame.rows, wanted, out, |register| plus_base(numbers(register))),
                _ => append(frame.rows, wanted, out, |register| plus_base(times_step(numbers(register)))),
            }
        }
        Some(())
    }
    // SAFETY: the processor has the instructions.
    unsafe { run(input, rows, scale, wanted, out) }
}

/// # Safety
/// A register's values follow `first`.
#[inline]
#[target_feature(enable = "avx512f")]
unsafe fn load<T: Integer>(values: &[T], first: usize) -> __m512i {
    // SAFETY: the caller's promise, and the assembly is empty.
    unsafe {
        let mut register = _mm512_loadu_si512(values.as_ptr().add(first).cast());
        // The compiler would otherwise deal values out straight from memory, which is slow on AMD's processors.
        std::arch::asm!("/* {0} */", inout(zmm_reg) register, options(pure, nomem, nostack, preserves_flags));
        register
    }
}

/// The values of a mask's rows. They must be followed by [`PADDING`].
pub(super) fn compress<T: Integer>(_: Avx512, values: &[T], mask: &Bitmap) -> Vec<T> {
    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn run<T: Integer>(values: &[T], mask: &Bitmap, out: &mut Vec<T>) {
        assert!(values.len() >= mask.rows + PADDING, "each row has a value");
        // SAFETY: the register begins with a row, and padding follows the last.
        append(mask.rows, Some(&mask.words), out, |register| unsafe { load(values, register * lanes::<T>()) });
    }
    let mut out = Vec::new();
    // SAFETY: the processor has the instructions.
    unsafe { run(values, mask, &mut out) };
    out
}

/// As [`super::expand::repeat`], for the rows that are wanted.
pub(super) fn repeat<T: Integer>(_: Avx512, starts: &Bitmap, values: &[T], wanted: Option<&Bitmap>) -> Vec<T> {
    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn run<T: Integer>(starts: &Bitmap, values: &[T], wanted: Option<&[u64]>, out: &mut Vec<T>) {
        // Each lane has the bits of the rows from the register's second to its own.
        let earlier = match size_of::<T>() {
            4 => _mm512_sub_epi32(_mm512_sllv_epi32(_mm512_set1_epi32(2), lane_numbers::<T>()), _mm512_set1_epi32(2)),
            _ => _mm512_sub_epi64(_mm512_sllv_epi64(_mm512_set1_epi64(2), lane_numbers::<T>()), _mm512_set1_epi64(2)),
        };
        let words = &starts.words[..starts.rows.div_ceil(64)];
        assert!(starts.get(0) && values.len() >= starts.count() + PADDING, "each run has a value");
        let mut begun = 0;
        append(starts.rows, wanted, out, move |register| {
            // SAFETY: the register begins with a row.
            let bits = unsafe { bits_of::<T>(words, register) };
            // SAFETY: the first bit is set, so this is the number of a run, and padding follows the last.
            let window = unsafe { load(values, begun + usize::from(bits & 1) - 1) };
            begun += bits.count_ones() as usize;
            let runs = _mm512_popcnt_epi32(_mm512_and_si512(_mm512_set1_epi32(bits.into()), earlier));
            match size_of::<T>() {
                4 => _mm512_permutexvar_epi32(runs, window),
                _ => _mm512_permutexvar_epi64(runs, window),
            }
        });
    }
    let mut out = Vec::new();
    // SAFETY: the processor has the instructions.
    unsafe { run(starts, values, wanted.map(|mask| &mask.words[..]), &mut out) };
    out
}

/// As [`super::expand::merge`], for the rows that are wanted.
pub(super) fn merge<T: Integer>(_: Avx512, mask: &Bitmap, parts: [&[T]; 2], wanted: Option<&Bitmap>) -> Vec<T> {
    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn run<T: Integer>(mask: &Bitmap, [set, unset]: [&[T]; 2], wanted: Option<&[u64]>, out: &mut Vec<T>) {
        let words = &mask.words[..mask.rows.div_ceil(64)];
        let all_ones = mask.count();
        assert!(
            set.len() >= all_ones + PADDING && unset.len() + all_ones >= mask.rows + PADDING,
            "each row has a value"
        );
        let mut ones = 0;
        append(mask.rows, wanted, out, move |register| {
            // SAFETY: the register begins with a row. Each place counts earlier rows of its kind, and padding follows the last.
            let (bits, set, unset) = unsafe {
                (bits_of::<T>(words, register), load(set, ones), load(unset, register * lanes::<T>() - ones))
            };
            ones += bits.count_ones() as usize;
            match size_of::<T>() {
                4 => _mm512_mask_expand_epi32(_mm512_maskz_expand_epi32(!bits, unset), bits, set),
                _ => _mm512_mask_expand_epi64(_mm512_maskz_expand_epi64(!bits as u8, unset), bits as u8, set),
            }
        });
    }
    let mut out = Vec::new();
    // SAFETY: the processor has the instructions.
    unsafe { run(mask, parts, wanted.map(|mask| &mask.words[..]), &mut out) };
    out
}

/// Joins the bits that `test` gives for each register of sixteen numbers.
#[inline(always)]
fn frame_bits(test: impl Fn(usize) -> u16) -> FrameBits {
    let mut bits = [0; 4 * FRAME_WORDS];
    for (register, bits) in bits.iter_mut().enumerate() {
        *bits = test(register);
    }
    // SAFETY: both are integers of the same total size, and the processor is little-endian.
    unsafe { std::mem::transmute::<[u16; 4 * FRAME_WORDS], FrameBits>(bits) }
}

/// Which of a whole frame's numbers are from `low` to `span` above it. They are at most 32 bits wide.
pub(super) fn within(_: Avx512, frame: Frame, (low, span): (u32, u32)) -> FrameBits {
    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn run(frame: Frame, low: u32, span: u32) -> FrameBits {
        assert_eq!(frame.rows, FRAME_ROWS);
        // SAFETY: the frame is whole.
        let numbers = unsafe { unpacker::<u32>(frame) };
        frame_bits(|register| {
            let distances = _mm512_sub_epi32(numbers(register), _mm512_set1_epi32(low as i32));
            _mm512_cmple_epu32_mask(distances, _mm512_set1_epi32(span as i32))
        })
    }
    // SAFETY: the processor has the instructions.
    unsafe { run(frame, low, span) }
}

/// Which of those numbers have their bits set. That of `low` is at `first_place`, which is in the first byte, and the others
/// follow at every `step`. None may be beyond [`MAX_WINDOWED_BITS`].
pub(super) fn in_windows(_: Avx512, frame: Frame, range: (u32, u32), places: (u32, u32), bitmap: &[u8]) -> FrameBits {
    #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
    fn run(frame: Frame, (low, span): (u32, u32), (first_place, step): (u32, u32), bitmap: &[u8]) -> FrameBits {
        let every = |number: u32| _mm512_set1_epi32(number as i32);
        assert_eq!(frame.rows, FRAME_ROWS);
        // SAFETY: the frame is whole.
        let numbers = unsafe { unpacker::<u32>(frame) };
        // A number that is out of the range gets a place in no window.
        let mut places = [every(0); 4 * FRAME_WORDS];
        for (register, places) in places.iter_mut().enumerate() {
            let distances = _mm512_sub_epi32(numbers(register), every(low));
            let is_within = _mm512_cmple_epu32_mask(distances, every(span));
            let scaled = _mm512_mullo_epi32(distances, every(step));
            *places = _mm512_mask_add_epi32(every(u32::MAX), is_within, scaled, every(first_place));
        }
        let half = |start: usize| {
            let rest = bitmap.get(start..).unwrap_or_default();
            // SAFETY: only the bytes of `rest` are read.
            unsafe { _mm512_maskz_loadu_epi8(!u64::MAX.unbounded_shl(rest.len().min(64) as u32), rest.as_ptr().cast()) }
        };
        let mut words = [every(0); 4 * FRAME_WORDS];
        for window in 0..=(first_place + span * step) as usize / WINDOW_BITS {
            let halves = [half(2 * window * REGISTER_BYTES), half((2 * window + 1) * REGISTER_BYTES)];
            for (words, &places) in words.iter_mut().zip(&places) {
                let is_here =
                    _mm512_cmpeq_epi32_mask(_mm512_srli_epi32::<{ WINDOW_BITS.ilog2() }>(places), every(window as u32));
                let found = _mm512_permutex2var_epi32(halves[0], _mm512_srli_epi32(places, 5), halves[1]);
                *words = _mm512_mask_mov_epi32(*words, is_here, found);
            }
        }
        frame_bits(|register| _mm512_test_epi32_mask(_mm512_rorv_epi32(words[register], places[register]), every(1)))
    }
    // SAFETY: the processor has the instructions.
    unsafe { run(frame, range, places, bitmap) }
}
