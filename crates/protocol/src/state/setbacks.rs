//! The moments that are in doubt, because the clocks were set back and showed them twice.
//!
//! The timeline and the archive date commits separately, so each keeps its own list. Times are in microseconds.

use imbl::Vector;

/// A clock that is no further behind is one that a reader can wait for.
pub const MAX_CLOCK_LAG: i64 = 10_000_000;
const MAX_SETBACKS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Setbacks {
    /// Oldest first.
    pub(crate) stretches: Vector<Setback>,
    /// The greatest rise from one date to the next. Only release 0.4.0 goes by it.
    pub(crate) longest_step: i64,
}

/// The clocks went back from `given` to `from`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Setback {
    pub from: i64,
    /// The last moment that release 0.4.0 refuses.
    pub through: i64,
    pub given: i64,
}

impl Setback {
    fn new(from: i64, given: i64) -> Self {
        Self { from, through: given - 1, given }
    }
}

impl Setbacks {
    /// Takes a time that the clocks show, and the latest that they had shown before.
    pub fn note(&mut self, shown: i64, given: i64) {
        if let Some(last) = self.stretches.back_mut().filter(|last| last.given == given) {
            *last = Setback::new(last.from.min(shown), given);
        } else if shown < given - MAX_CLOCK_LAG {
            self.stretches.push_back(Setback::new(shown, given));
        }
        // No doubt is forgotten: the oldest two become one.
        if self.stretches.len() > MAX_SETBACKS
            && let Some(oldest) = self.stretches.pop_front()
            && let Some(next) = self.stretches.front_mut()
        {
            *next = Setback::new(oldest.from.min(next.from), oldest.given.max(next.given));
        }
    }

    /// The same as release 0.4.0 notes it, since coordinators of both builds apply one log and must end up alike.
    pub(crate) fn note_at_version_5(&mut self, shown: i64, given: i64) {
        if shown >= given {
            self.longest_step = self.longest_step.max(shown - given);
        } else if let Some(last) = self.stretches.back_mut().filter(|last| last.given == given) {
            *last = Setback { from: last.from.min(shown), through: last.through.max(shown), given };
        } else if shown < given - MAX_CLOCK_LAG {
            let through = if (given - shown) / 4 <= self.longest_step { given - 1 } else { shown };
            self.stretches.push_back(Setback { from: shown, through, given });
        }
        if self.stretches.len() > MAX_SETBACKS {
            self.stretches.pop_front();
        }
    }

    /// Takes those of another list that it does not have yet.
    pub fn include(&mut self, other: &Setbacks) {
        for new in &other.stretches {
            if !self.stretches.iter().any(|known| known.from <= new.from && new.given <= known.given) {
                self.note(new.from, new.given);
            }
        }
    }

    pub fn put_in_doubt(&self, time: i64) -> bool {
        self.stretches.iter().any(|it| (it.from..it.given).contains(&time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000_000;

    /// The setbacks that clocks leave which show these hours, with their `longest_step`, all in hours.
    fn noted_at_version_5(hours: &[i64]) -> (Vec<[i64; 3]>, i64) {
        let mut setbacks = Setbacks::default();
        let mut given = hours[0] * HOUR;
        for hour in hours {
            setbacks.note_at_version_5(hour * HOUR, given);
            given = given.max(hour * HOUR);
        }
        assert!(setbacks.put_in_doubt(103 * HOUR) && !setbacks.put_in_doubt(105 * HOUR));
        let stretches = setbacks.stretches.iter().map(|it| [it.from, it.through, it.given].map(|time| time / HOUR));
        (stretches.collect(), setbacks.longest_step / HOUR)
    }

    #[test]
    fn version_5_keeps_the_state_of_its_release_but_doubts_every_moment_shown_twice() {
        assert_eq!(noted_at_version_5(&[100, 105, 101]), (vec![[101, 104, 105]], 5));
        assert_eq!(noted_at_version_5(&[100, 102, 104, 101, 102, 105]), (vec![[101, 103, 104]], 2));
        assert_eq!(noted_at_version_5(&[100, 102, 104, 0, 104, 1, 105]), (vec![[0, 1, 104]], 2));
    }

    #[test]
    fn no_moment_that_was_shown_twice_is_forgotten() {
        let mut setbacks = Setbacks::default();
        setbacks.note(HOUR - MAX_CLOCK_LAG, HOUR);
        (1..300).for_each(|day| setbacks.note(day * 24 * HOUR, (day * 24 + 1) * HOUR));
        assert_eq!(setbacks.stretches.len(), MAX_SETBACKS);
        assert!((1..300).all(|day| setbacks.put_in_doubt(day * 24 * HOUR)));
        assert!(!setbacks.put_in_doubt(HOUR - 1) && !setbacks.put_in_doubt((299 * 24 + 1) * HOUR));
    }
}
