//! The limits of a [band](super::band)'s build rows in as few bytes as their range needs.
//!
//! A look-up in a large table waits for each cache line that it reads. Dates take a quarter of the lines here that they
//! do as 64-bit numbers.
//!
//! Invariant: a limit and any number compare as they did before both were narrowed.

use super::band::is_extreme;

/// Besides the range, there is a code for each extreme, and one for all that lies between it and the range.
const SPARE_CODES: u64 = 4;

/// The floors, and then the highest ceilings.
pub enum NarrowLimits {
    Short(Narrowing, [Vec<u16>; 2]),
    Medium(Narrowing, [Vec<u32>; 2]),
}

/// Just beyond the least and the greatest of the limits that are not extreme.
#[derive(Clone, Copy)]
pub struct Narrowing {
    below: i64,
    above: i64,
}

impl Narrowing {
    /// It may be cut to the width of the limits.
    #[inline(always)]
    pub fn code(self, number: i64) -> u32 {
        match number {
            i64::MIN => 0,
            i64::MAX => u32::MAX,
            _ => number.max(self.below).min(self.above).wrapping_sub(self.below) as u32 + 1,
        }
    }
}

impl NarrowLimits {
    /// Returns `None` if their range is too wide.
    pub fn of(limits: [&[i64]; 2]) -> Option<Self> {
        let ordinary = || limits.into_iter().flatten().copied().filter(|&limit| !is_extreme(limit));
        let least = ordinary().min()?;
        let greatest = ordinary().max()?;
        let narrowing = Narrowing { below: least - 1, above: greatest + 1 };
        let short = |limits: &[i64]| limits.iter().map(|&limit| narrowing.code(limit) as u16).collect();
        let medium = |limits: &[i64]| limits.iter().map(|&limit| narrowing.code(limit)).collect();
        match greatest.abs_diff(least).saturating_add(SPARE_CODES) {
            ..=0xffff => Some(Self::Short(narrowing, limits.map(short))),
            0x1_0000..=0xffff_ffff => Some(Self::Medium(narrowing, limits.map(medium))),
            _ => None,
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Short(_, [floors, _]) => 2 * size_of_val(floors.as_slice()),
            Self::Medium(_, [floors, _]) => 2 * size_of_val(floors.as_slice()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_and_any_number_keep_their_order() {
        let spans = [(0, 1), (0xfffb, 1), (0xfffc, 2), (0xffff_fffb, 2), (0xffff_fffc, 0)];
        for (span, width) in spans {
            for least in [i64::MIN + 1, -7, i64::MAX - 1 - span] {
                let limits = [i64::MIN, least, least + span, i64::MAX];
                let (narrowing, codes, mask) = match NarrowLimits::of([&limits, &limits]) {
                    Some(NarrowLimits::Short(it, [codes, _])) if width == 1 => {
                        (it, codes.into_iter().map(u32::from).collect(), 0xffff)
                    }
                    Some(NarrowLimits::Medium(it, [codes, _])) if width == 2 => (it, codes, u32::MAX),
                    None if width == 0 => continue,
                    _ => panic!("a span of {span} has the wrong width"),
                };
                let numbers = limits.into_iter().flat_map(|limit| [-9, -1, 0, 1, 9].map(|by| limit.saturating_add(by)));
                for number in numbers {
                    let orders = codes.iter().map(|code| code.cmp(&(narrowing.code(number) & mask)));
                    assert!(orders.eq(limits.map(|limit| limit.cmp(&number))), "{number} among {limits:?}");
                }
            }
        }
    }
}
