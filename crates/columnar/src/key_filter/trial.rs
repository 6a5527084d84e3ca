//! Switches a run-time filter off while it rejects too few rows to pay for its test.
//!
//! Rows are often stored in an order that follows their keys, so a filter may let all of one stretch through and none of
//! the next. It therefore rests for only a fraction of the time for which it has already been useless.

use super::KeyFilter;

/// A filter is judged after this many rows, and if it let most through it rests for some batches.
const TRIAL_ROWS: usize = 8192;
const MIN_RESTING_BATCHES: u32 = 2;
const MAX_RESTING_BATCHES: u32 = 64;

/// What one worker has lately seen of one filter.
#[derive(Default)]
pub struct FilterTrial {
    tested: usize,
    passed: usize,
    resting_batches: u32,
    /// The batches since it was last found useful.
    useless_batches: u32,
}

impl FilterTrial {
    /// Whether to leave the filter out for this batch.
    pub fn rests(&mut self) -> bool {
        self.useless_batches = self.useless_batches.saturating_add(1);
        let rests = self.resting_batches > 0;
        self.resting_batches -= u32::from(rests);
        rests
    }

    pub fn record(&mut self, filter: &KeyFilter, tested: usize, passed: usize) {
        self.tested += tested;
        self.passed += passed;
        if self.tested < TRIAL_ROWS {
            return;
        }
        // The join will test these rows again, so the filter pays only through those that it rejects.
        let useful_below = match (filter.spares_motion, filter.is_cheap()) {
            (true, _) => 0.85,
            (false, true) => 0.7,
            (false, false) => 0.5,
        };
        if self.passed as f32 <= useful_below * self.tested as f32 {
            *self = Self::default();
            return;
        }
        // A row that should have been rejected costs far more if it is moved.
        let rest = if filter.spares_motion { self.useless_batches / 8 } else { self.useless_batches };
        let resting_batches = rest.clamp(MIN_RESTING_BATCHES, MAX_RESTING_BATCHES);
        *self = Self { resting_batches, useless_batches: self.useless_batches, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use model::Layout;

    use super::*;
    use crate::KeyFilterBuilder;

    /// How many batches are tested of so many that all pass, and how many of the next are then let through untested.
    fn tested_and_missed(passing_batches: usize) -> (usize, usize) {
        let mut filter = KeyFilterBuilder::new(Layout::I64, 64).finish(1);
        filter.spares_motion = true;
        let mut trial = FilterTrial::default();
        let mut is_tested = |passed| (!trial.rests()).then(|| trial.record(&filter, 4096, passed)).is_some();
        let tested = (0..passing_batches).filter(|_| is_tested(4096)).count();
        (tested, (0..1000).filter(|_| !is_tested(0)).count())
    }

    #[test]
    fn a_filter_is_soon_back_after_a_short_stretch_of_matches_and_seldom_tried_in_a_long_one() {
        for stretch in 0..200 {
            assert!(tested_and_missed(stretch).1 <= 2 + stretch / 8, "{stretch}");
        }
        assert!(tested_and_missed(10_000).0 < 400);
    }
}
