//! The moments that are in doubt, because the clocks were set back and showed them twice.
//!
//! The timeline and the archive date commits separately, so each keeps its own list. Times are in microseconds.

use imbl::Vector;

/// A clock that is no further behind is one that a reader can wait for.
pub const MAX_CLOCK_LAG: i64 = 10_000_000;
const MAX_SETBACKS: usize = 100;

/// Release 0.4.0 refuses fewer moments, by two fields on which no command depends. They get the values that make it refuse
/// what this build does, should it be sent this state.
#[derive(Clone, Debug, PartialEq)]
pub struct Setbacks {
    /// Oldest first.
    pub(crate) stretches: Vector<Setback>,
    pub(crate) longest_step: i64,
}

/// The clocks went back from `given` to `from`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Setback {
    pub from: i64,
    pub through: i64,
    pub given: i64,
}

impl Default for Setbacks {
    fn default() -> Self {
        Self { stretches: Vector::new(), longest_step: i64::MAX }
    }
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

    pub fn put_in_doubt(&self, time: i64) -> bool {
        self.stretches.iter().any(|it| (it.from..it.given).contains(&time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000_000;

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
