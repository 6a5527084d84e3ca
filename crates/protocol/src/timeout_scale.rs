//! Lengthens time limits while answers that do come are coming late.
//!
//! On a starved machine a silence of seconds means nothing, and on a well one it means a failure. So each limit is set for a
//! well machine, and multiplied by one factor, which follows the worst delay that was seen lately and turned out harmless.
//! Only progress rests on this, never an answer.

use std::time::Duration;

/// The limits are set for a cluster whose answers are at most this late.
const ORDINARY_LATENESS: Duration = Duration::from_millis(300);
/// This keeps the slowest failover well inside the minute within which service must resume.
const MAX_FACTOR: f64 = 8.0;
const HALF_LIFE: Duration = Duration::from_secs(8);
/// Delays that end within this time of each other count as one event.
const ONE_EVENT: Duration = Duration::from_millis(500);

/// The worst recent delay. It fades unless it is repeated.
///
/// One event can at most double it. So a single pause is soon forgotten, while starvation raises it within seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    worst: Duration,
    noted_at: Duration,
    /// How high the latest event may raise it, and when that event is over.
    ceiling: Duration,
    event_ends_at: Duration,
}

impl Lateness {
    pub fn note(&mut self, now: Duration, delay: Duration) {
        let before = self.at(now);
        if delay <= before {
            return;
        }
        if now >= self.event_ends_at {
            self.ceiling = (2 * before.max(ORDINARY_LATENESS)).min(ORDINARY_LATENESS.mul_f64(MAX_FACTOR));
            self.event_ends_at = now + ONE_EVENT;
        }
        self.worst = delay.min(self.ceiling);
        self.noted_at = now;
    }

    pub fn at(&self, now: Duration) -> Duration {
        let half_lives = now.saturating_sub(self.noted_at).div_duration_f64(HALF_LIFE);
        self.worst.mul_f64(0.5_f64.powf(half_lives))
    }
}

/// The factor by which time limits are multiplied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TimeoutScale(f64);

impl Default for TimeoutScale {
    fn default() -> TimeoutScale {
        TimeoutScale(1.0)
    }
}

impl TimeoutScale {
    pub fn given(lateness: Duration) -> TimeoutScale {
        TimeoutScale(lateness.div_duration_f64(ORDINARY_LATENESS).clamp(1.0, MAX_FACTOR))
    }

    pub fn stretch(self, limit: Duration) -> Duration {
        limit.mul_f64(self.0)
    }

    pub fn is_ordinary(self) -> bool {
        self == TimeoutScale::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn factor_after(delays_ending_at: &[u64], now: u64) -> f64 {
        let mut lateness = Lateness::default();
        delays_ending_at.iter().for_each(|at| lateness.note(Duration::from_secs(*at), Duration::from_secs(20)));
        TimeoutScale::given(lateness.at(Duration::from_secs(now))).0.round()
    }

    #[test]
    fn one_pause_doubles_the_limits_for_a_while_and_repeated_ones_stretch_them_fully() {
        assert_eq!(factor_after(&[30, 30, 30], 30), 2.0);
        assert_eq!(factor_after(&[30, 30, 30], 38), 1.0);
        assert_eq!(factor_after(&[30, 31, 32, 33, 34], 34), MAX_FACTOR);
    }
}
