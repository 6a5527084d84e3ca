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

/// For each lane, the two halves of the 128-bit product, combined by xor. Many hashes are built on that.
///
/// # Safety
/// The processor has AVX-512.
#[cfg(target_feature = "avx2")]
#[inline]
#[target_feature(enable = "avx512f")]
pub fn folded_products(a: std::arch::x86_64::__m512i, b: std::arch::x86_64::__m512i) -> std::arch::x86_64::__m512i {
    use std::arch::x86_64::*;
    let upper = |lanes| _mm512_srli_epi64(lanes, 32);
    let lowest = _mm512_mul_epu32(a, b);
    let middle = _mm512_add_epi64(_mm512_mul_epu32(upper(a), b), upper(lowest));
    let other_middle = _mm512_add_epi64(_mm512_mul_epu32(a, upper(b)), _mm512_maskz_mov_epi32(0x5555, middle));
    let high =
        _mm512_add_epi64(_mm512_mul_epu32(upper(a), upper(b)), _mm512_add_epi64(upper(middle), upper(other_middle)));
    _mm512_xor_si512(high, _mm512_mask_mov_epi32(_mm512_slli_epi64(other_middle, 32), 0x5555, lowest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loops_of_any_length_give_what_plain_ones_would() {
        with_each_instruction_set(|| {
            for rows in 0..200 {
                let values: Vec<i32> = (0..rows).map(|row: i32| row.wrapping_mul(0x7654_3211)).collect();
                assert_eq!(
                    fold(&values, 0, i32::wrapping_add),
                    values.iter().fold(0, |sum: i32, &it| sum.wrapping_add(it))
                );
                assert_eq!(map(&values, i64::from), values.iter().map(|&value| value.into()).collect::<Vec<i64>>());
            }
        });
    }
}
