//! Keeps results within 38 digits, below cluster version 3.
//!
//! Earlier builds may then be computing the same expressions on other segments, so the rules are theirs. A sum or product
//! is exact or is an error, unless a quotient went into it. Then it may be rounded, but keeps at least 16 places. The
//! callers look for an [underflow](super::underflow).

use model::numeric::Long;
use model::{Numeric, Result};

use super::{MAX_DIGITS, QUOTIENT_DIGITS, overflow};

/// Gives up places: zeros, or if the result is approximate, any beyond the 16th.
pub(super) fn fit(exact: &Long, is_approximate: bool) -> Result<Numeric> {
    let short = fit_rounded(exact.scale, |scale| exact.at_scale(scale))?;
    let may_round = is_approximate && short.scale() >= QUOTIENT_DIGITS as u32;
    match may_round || short.long().at_scale(exact.scale) == *exact {
        true => Ok(short.approximate_if(is_approximate)),
        false => Err(overflow()),
    }
}

/// The result with as many of the wanted places as fit.
pub(super) fn fit_rounded(wanted_scale: u32, at_scale: impl Fn(u32) -> Long) -> Result<Numeric> {
    let mut scale = wanted_scale.min(MAX_DIGITS);
    loop {
        let rounded = at_scale(scale);
        match rounded.digit_count().saturating_sub(MAX_DIGITS) {
            0 => return Ok(Numeric::from(rounded).approximate()),
            excess => scale = scale.checked_sub(excess).ok_or_else(overflow)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::digits::{parse, to_string};
    use super::*;

    #[test]
    fn only_zeros_and_the_far_places_of_quotients_are_given_up() {
        let fitted = |text: &str, is_approximate| {
            fit(&parse(text, None).unwrap().long(), is_approximate).ok().map(|short| to_string(&short))
        };
        let [sixes, zeros] = ["6", "0"].map(|digit| digit.repeat(40));
        assert_eq!(fitted(&format!("1.5{zeros}"), false), Some(format!("1.5{}", &zeros[..36])));
        assert_eq!(fitted(&format!("1.{sixes}"), false), None);
        assert_eq!(fitted(&format!("1.{sixes}"), true), Some(format!("1.{}7", &sixes[..36])));
        assert_eq!(fitted(&format!("9.{}", "9".repeat(40)), true), Some(format!("10.{}", &zeros[..36])));
        assert_eq!(fitted(&format!("{}.{sixes}", &sixes[..23]), true), None);
        assert_eq!(fitted(&format!("1{zeros}"), true), None);
    }
}
