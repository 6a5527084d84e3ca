//! Tells the moments whose commits cannot be found by their dates, because the clocks were set back.
//!
//! Dates never fall, so after a setback commits get a later date than the clocks show. If the clocks had been ahead, every
//! moment until that date lacks them. If they have only now gone wrong, those moments are right. No log can tell which,
//! but clocks that were ahead once stepped forward by as much. So a setback for which some earlier step can account
//! spoils all the moments until the date, and any other only those that the clocks showed for the commits.
//!
//! The timeline and the archive date commits separately, so each keeps its own account. Times are in microseconds.

use imbl::Vector;

const MAX_STRETCHES: usize = 100;
/// A clock that is no further behind the dates is one that a reader can wait for.
const MAX_CLOCK_LAG: i64 = 10_000_000;
/// The clocks may have got ahead in so many steps.
const STEPS_PER_SETBACK: i64 = 4;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Misdating {
    /// Oldest first.
    pub(crate) stretches: Vector<Misdated>,
    /// The greatest rise from one date to the next, whether time passed or the clocks leapt.
    pub(crate) longest_step: i64,
}

/// The moments that may lack commits which were all given one date.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Misdated {
    pub from: i64,
    pub through: i64,
    pub given: i64,
}

impl Misdating {
    /// Takes a time that the clocks showed, and the latest date that had been given before.
    pub fn note(&mut self, shown: i64, given: i64) {
        if shown >= given {
            self.longest_step = self.longest_step.max(shown - given);
            return;
        }
        let may_be_correction = (given - shown) / STEPS_PER_SETBACK <= self.longest_step;
        if let Some(last) = self.stretches.back_mut().filter(|last| last.given == given) {
            *last = Misdated { from: last.from.min(shown), through: last.through.max(shown), given };
        } else if shown < given - MAX_CLOCK_LAG {
            let through = if may_be_correction { given - 1 } else { shown };
            self.stretches.push_back(Misdated { from: shown, through, given });
        }
        if self.stretches.len() > MAX_STRETCHES {
            self.stretches.pop_front();
        }
    }

    /// Whether commits that were made before a time may be dated after it. `now` is what the clocks show.
    pub fn spoils(&self, time: i64, now: i64) -> bool {
        self.stretches.iter().any(|it| {
            let is_still_behind = now < it.given - MAX_CLOCK_LAG;
            it.from <= time && (time <= it.through || is_still_behind && time <= now)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000_000;

    /// Which of the hours from 100 to 105 are spoilt long after the clocks have shown these.
    fn spoilt_hours(shown: &[i64]) -> Vec<i64> {
        let mut misdating = Misdating::default();
        let mut given = shown[0] * HOUR;
        for hour in shown {
            misdating.note(hour * HOUR, given);
            given = given.max(hour * HOUR);
        }
        (100..=105).filter(|hour| misdating.spoils(hour * HOUR, 1000 * HOUR)).collect()
    }

    #[test]
    fn clocks_that_were_ahead_spoil_every_moment_until_their_date() {
        assert_eq!(spoilt_hours(&[100, 105, 101]), [101, 102, 103, 104]);
        assert_eq!(spoilt_hours(&[100, 102, 104, 101, 102, 105]), [101, 102, 103]);
    }

    #[test]
    fn clocks_that_are_reset_to_long_ago_spoil_no_history() {
        assert!(spoilt_hours(&[100, 102, 104, 0, 104, 1, 105]).is_empty());
    }
}
