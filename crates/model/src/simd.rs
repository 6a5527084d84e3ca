//! Uses AVX-512 where the processor has it, in a program that asks only for AVX2.
//!
//! A kernel for it takes an [`Avx512`], which only a processor that has it gives out. A plain loop needs no second kernel:
//! [`extend`] and [`fold`] are compiled once for each set of instructions.
//!
//! Only processors that have VBMI2 count, from Ice Lake and Zen 4 on. Earlier ones slow their clocks for wide registers.
//! `LEDGERLINE_AVX512=off` in a process's environment keeps it to AVX2.

use std::cell::Cell;

thread_local! {
    static HAS_AVX512: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Shows that the processor has AVX-512 with VBMI, VBMI2, VL, DQ and VPOPCNTDQ.
#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    #[inline]
    pub fn detect() -> Option<Self> {
        HAS_AVX512.get().unwrap_or_else(ask_the_processor).then_some(Self(()))
    }
}

#[cold]
fn ask_the_processor() -> bool {
    #[cfg(target_feature = "avx2")]
    let has_it = is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vpopcntdq");
    #[cfg(not(target_feature = "avx2"))]
    let has_it = false;
    let uses_it = has_it && std::env::var_os("LEDGERLINE_AVX512").is_none_or(|setting| setting != "off");
    HAS_AVX512.set(Some(uses_it));
    uses_it
}

/// For tests: runs `test` without AVX-512, and then with it if the processor has it.
pub fn with_each_instruction_set(mut test: impl FnMut()) {
    for known in [Some(false), None] {
        HAS_AVX512.set(known);
        test();
    }
}

/// Runs a loop that is compiled for the widest registers. Only what is inlined into it gains.
#[inline(always)]
pub fn widest<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_feature = "avx2")]
    if Avx512::detect().is_some() {
        #[target_feature(enable = "avx512vbmi2,avx512vbmi,avx512vl,avx512dq,avx512vpopcntdq")]
        fn run<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        // SAFETY: the processor has these instructions.
        return unsafe { run(work) };
    }
    work()
}

/// Appends what `convert` makes of each value.
#[inline(always)]
pub fn extend<T: Copy, U>(out: &mut Vec<U>, values: &[T], convert: impl Fn(T) -> U) {
    /// Only the parameters of a function are known not to overlap.
    #[inline(always)]
    fn fill<T: Copy, U>(slots: &mut [std::mem::MaybeUninit<U>], values: &[T], convert: impl Fn(T) -> U) {
        for (slot, &value) in slots.iter_mut().zip(values) {
            slot.write(convert(value));
        }
    }
    out.reserve(values.len());
    let slots = out.spare_capacity_mut();
    widest(
        #[inline(always)]
        move || fill(slots, values, convert),
    );
    // SAFETY: there was a slot for each value.
    unsafe { out.set_len(out.len() + values.len()) };
}

#[inline(always)]
pub fn map<T: Copy, U>(values: &[T], convert: impl Fn(T) -> U) -> Vec<U> {
    let mut out = Vec::with_capacity(values.len());
    extend(&mut out, values, convert);
    out
}

#[inline(always)]
pub fn fold<T: Copy, A>(values: &[T], first: A, step: impl Fn(A, T) -> A) -> A {
    widest(
        #[inline(always)]
        move || {
            let mut state = first;
            for &value in values {
                state = step(state, value);
            }
            state
        },
    )
}

/// Adds to each value all those before it. Sums wrap around.
pub fn running_sums(values: &mut [i32]) {
    #[cfg(target_feature = "avx2")]
    // SAFETY: the processor has the instructions.
    let values = if Avx512::detect().is_some() { unsafe { sum_whole_registers(values) } } else { values };
    let mut sum = 0i32;
    for value in values {
        sum = sum.wrapping_add(*value);
        *value = sum;
    }
}

/// Returns what is left, beginning with the last sum.
#[cfg(target_feature = "avx2")]
#[target_feature(enable = "avx512f")]
fn sum_whole_registers(values: &mut [i32]) -> &mut [i32] {
    use std::arch::x86_64::*;
    let zero = _mm512_setzero_si512();
    let mut total = zero;
    for chunk in values.as_chunks_mut::<16>().0 {
        // SAFETY: a chunk fills a register.
        let mut sums = unsafe { _mm512_loadu_si512(chunk.as_ptr().cast()) };
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32(sums, zero, 15));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32(sums, zero, 14));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32(sums, zero, 12));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32(sums, zero, 8));
        // SAFETY: as above.
        unsafe { _mm512_storeu_si512(chunk.as_mut_ptr().cast(), _mm512_add_epi32(sums, total)) };
        total = _mm512_add_epi32(total, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
    }
    let done = values.len() / 16 * 16;
    &mut values[done.saturating_sub(1)..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_of_any_length_give_what_plain_ones_would() {
        with_each_instruction_set(|| {
            for rows in 0..200 {
                let values: Vec<i32> = (0..rows).map(|row: i32| row.wrapping_mul(0x7654_3211)).collect();
                let mut sums = values.clone();
                running_sums(&mut sums);
                let sum = |end: usize| fold(&values[..=end], 0, i32::wrapping_add);
                assert_eq!(sums, (0..values.len()).map(sum).collect::<Vec<_>>());
                assert_eq!(map(&values, i64::from), values.iter().map(|&value| value.into()).collect::<Vec<i64>>());
            }
        });
    }
}
