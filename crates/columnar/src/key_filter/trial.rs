//! Switches a run-time filter off while it rejects too few rows to pay for its test.

use super::KeyFilter;

/// A filter is judged after this many rows, and if it let most through it rests for some batches.
const TRIAL_ROWS: usize = 8192;
const RESTING_BATCHES: u32 = 64;

/// What one worker has lately seen of one filter.
#[derive(Default)]
pub struct FilterTrial {
    tested: usize,
    passed: usize,
    resting_batches: u32,
}

impl FilterTrial {
    /// Whether to leave the filter out for this batch.
    pub fn rests(&mut self) -> bool {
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
        let is_useful = self.passed as f32 <= useful_below * self.tested as f32;
        *self = Self { resting_batches: if is_useful { 0 } else { RESTING_BATCHES }, ..Self::default() };
    }
}
