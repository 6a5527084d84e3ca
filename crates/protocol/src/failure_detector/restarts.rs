//! Tells a process that keeps dying from one that has died once or twice.
//!
//! Each return of such a process would draw work that its next death undoes, so that nothing long could end. So it must first
//! stay up for longer than it last did. A process that is trusted again and then dies has lived longer, and so waits longer.
//!
//! A life may be too long to wait out. Then the process stays away only until the work that it dropped has begun again
//! elsewhere. That work ends where it began, whatever becomes of the roles.

use std::time::Duration;

use crate::Incarnation;

/// A life is short if it could be waited out, or ends within this time of the process being trusted.
const SHORT_TRUST: Duration = Duration::from_secs(30);
/// A life of this length clears the record.
const FULL_LIFE: Duration = Duration::from_secs(3600);
/// So many lives in a row that were not full, after a first death, mark a process as one that keeps dying.
const LIVES_THAT_MARK: u32 = 2;
const MIN_WAIT: Duration = Duration::from_secs(10);
/// A host that has been mended has its roles back within a minute.
const MAX_WAIT: Duration = Duration::from_secs(45);

#[derive(Debug, Default)]
pub struct Restarts {
    incarnation: Option<Incarnation>,
    last_restart: Option<Duration>,
    /// The latest lives that were not full, and the latest that were short.
    broken_lives: u32,
    short_lives: u32,
    wait: Duration,
}

impl Restarts {
    pub fn heard(&mut self, now: Duration, incarnation: Incarnation) {
        if self.incarnation.replace(incarnation).is_some_and(|last| last != incarnation) {
            self.came_back(now);
        }
    }

    /// To be given up for a silence, and then to return, costs as much as a restart.
    pub fn came_back(&mut self, now: Duration) {
        let life = self.last_restart.replace(now).map(|last| now.saturating_sub(last));
        let short_life = life.filter(|life| *life < MAX_WAIT.max(self.wait + SHORT_TRUST));
        self.broken_lives = life.filter(|life| *life < FULL_LIFE).map_or(0, |_| self.broken_lives + 1);
        self.short_lives = short_life.map_or(0, |_| self.short_lives + 1);
        self.wait = match short_life {
            Some(life) if self.short_lives >= LIVES_THAT_MARK => {
                (life + life / 2).max(self.wait).clamp(MIN_WAIT, MAX_WAIT)
            }
            _ if self.broken_lives >= LIVES_THAT_MARK => MIN_WAIT,
            _ => Duration::ZERO,
        };
    }

    pub fn keeps_dying(&self, now: Duration) -> bool {
        self.last_restart.is_some_and(|last| now < last + self.wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait, in seconds, after a process has been found new at each of these times.
    fn wait_after(restarts_at: &[u64]) -> u64 {
        let mut restarts = Restarts::default();
        restarts.heard(Duration::ZERO, Incarnation(0));
        restarts_at.iter().for_each(|at| restarts.heard(Duration::from_secs(*at), Incarnation(*at)));
        let last = restarts_at[restarts_at.len() - 1];
        (0..).find(|wait| !restarts.keeps_dying(Duration::from_secs(last + wait))).unwrap()
    }

    #[test]
    fn the_wait_begins_at_the_third_death_grows_and_is_forgotten_after_a_long_life() {
        assert_eq!(wait_after(&[4, 8]), 0);
        assert_eq!(wait_after(&[4, 8, 12]), 10);
        assert_eq!(wait_after(&[4, 8, 12, 26]), 21);
        assert_eq!(wait_after(&[4, 8, 12, 26, 50]), 36);
        assert_eq!(wait_after(&[4, 8, 12, 26, 50, 200]), 10);
        assert_eq!(wait_after(&[4, 8, 12, 26, 50, 4000]), 0);
    }

    #[test]
    fn a_life_is_waited_out_if_it_can_be_and_otherwise_the_wait_is_the_shortest() {
        assert_eq!(wait_after(&[35, 70, 105]), 45);
        assert_eq!(wait_after(&[50, 100]), 0);
        assert_eq!(wait_after(&[50, 100, 150]), 10);
        assert_eq!(wait_after(&[900, 1800, 2700, 3600]), 10);
    }
}
