//! Finds how many long queries should run at a time.
//!
//! A few are enough where each keeps every worker or the disk busy. Where they mostly wait, as for the network in a wide
//! cluster, more are needed. The work that segments report says which is the case, so there is one more place after
//! each round of queries that left workers idle while others waited, and one fewer after any other round.

use std::time::{Duration, Instant};

use crate::PLACES;

/// More would hold memory for little gain.
const MAX_PLACES: usize = 2 * PLACES;
/// Places are added while the workers are busy for less than the first share of the time, and kept up to the second.
const BUSY_ENOUGH: f64 = 0.75;
const FULL: f64 = 0.9;
/// A round lasts until so many queries in places have ended for each place, so that the work of those under way is a small part.
const ENDS_PER_PLACE: usize = 2;

pub(crate) struct Places {
    /// How many a segment has.
    workers: usize,
    extra: usize,
    round: Option<Round>,
}

struct Round {
    began: Instant,
    work: Duration,
    ends: usize,
    /// Whether some long query has been waiting at every end.
    was_crowded: bool,
}

impl Places {
    pub fn new(workers: usize) -> Places {
        Places { workers, extra: 0, round: None }
    }

    /// How many there are beyond the usual number.
    pub fn extra(&self) -> usize {
        self.extra
    }

    /// Notes what any query has done on its busiest segment. All wait for that one, however idle the others are.
    pub fn add_work(&mut self, work: Duration) {
        self.round.iter_mut().for_each(|round| round.work = round.work.saturating_add(work));
    }

    /// Notes that a long query has ended, and whether others are waiting.
    pub fn note_end(&mut self, is_crowded: bool, now: Instant) {
        let fresh = || Round { began: now, work: Duration::ZERO, ends: 0, was_crowded: true };
        let Some(round) = &mut self.round else { return self.round = Some(fresh()) };
        round.ends += 1;
        round.was_crowded &= is_crowded;
        if round.ends < ENDS_PER_PLACE * (PLACES + self.extra) {
            return;
        }
        let busy = round.work.div_duration_f64(now - round.began) / self.workers as f64;
        // Work that nobody measured says nothing of the workers.
        if !round.was_crowded || round.work.is_zero() || busy > FULL {
            self.extra = self.extra.saturating_sub(1);
        } else if busy < BUSY_ENOUGH {
            self.extra = (self.extra + 1).min(MAX_PLACES - PLACES);
        }
        self.round = Some(fresh());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The places after many queries of a second, each of which would by itself keep so many of four workers busy.
    fn settled(places: &mut Places, workers_each: f64, is_crowded: bool) -> usize {
        let mut now = Instant::now();
        places.round = None;
        for _ in 0..1000 {
            let busy_workers = (workers_each * (PLACES + places.extra()) as f64).min(4.0);
            now += Duration::from_secs_f64(1.0 / busy_workers);
            places.note_end(is_crowded, now);
            places.add_work(Duration::from_secs(1));
        }
        PLACES + places.extra()
    }

    #[test]
    fn there_are_more_places_only_while_queries_wait_and_workers_idle() {
        let places = &mut Places::new(4);
        assert_eq!(settled(places, 1.0, true), PLACES);
        assert_eq!(settled(places, 0.35, true), 9);
        assert_eq!(settled(places, 0.01, true), MAX_PLACES);
        assert_eq!(settled(places, 1.0, true), PLACES);
        assert_eq!(settled(places, 0.01, false), PLACES);
    }
}
