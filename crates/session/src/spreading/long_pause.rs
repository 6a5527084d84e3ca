//! Decides when the mover may hold a table's writers up for long, though no operator has asked it to.
//!
//! Writers that always overlap leave no gap, so somebody must wait for as long as one of them lasts. The mover first
//! watches them without holding anybody up. A pause is due once all that were open have ended within its length.
//! So a transaction that just stays open never causes one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use model::TxnId;

/// The default of `--max-write-pause`. A pause ends as soon as the open writers have.
const LIMIT: Duration = Duration::from_secs(30);
/// The open writers may have been waiting for those that were held up, and would do so again.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct LongPause {
    /// When the watch began, and those of the writers of that time that are still open.
    watched: Option<(Instant, BTreeSet<TxnId>)>,
    rests_until: Option<Instant>,
}

impl LongPause {
    /// How long a pause may last, if one is due now that these writers are open.
    pub fn due(&mut self, now: Instant, open: BTreeSet<TxnId>) -> Option<Duration> {
        if let Some((since, mut earlier)) = self.watched.take() {
            earlier.retain(|writer| open.contains(writer));
            if !earlier.is_empty() {
                self.watched = Some((since, earlier));
                return None;
            }
            if now - since <= LIMIT && self.rests_until <= Some(now) {
                return Some(LIMIT);
            }
        }
        self.watched = Some((now, open));
        None
    }

    /// Called when the lock was not had after this wait.
    pub fn note_failure(&mut self, now: Instant, waited: Duration) {
        if waited >= LIMIT {
            self.rests_until = Some(now + REST_AFTER_FAILURE);
        }
    }
}

#[cfg(test)]
mod tests {
    use model::Term;

    use super::*;

    /// The seconds of an hour at which a pause is due, if two writers take turns to begin one of `length`, and every pause fails.
    fn pauses(length: u64) -> Vec<u64> {
        let start = Instant::now();
        let mut pause = LongPause::default();
        let is_due = |second: &u64| {
            let now = start + Duration::from_secs(*second);
            let latest = 2 * second / length;
            let open = [latest, latest + 1].map(|sequence| TxnId { term: Term(1), sequence });
            pause.due(now, open.into()).inspect(|limit| pause.note_failure(now, *limit)).is_some()
        };
        (0..3600).filter(is_due).collect()
    }

    #[test]
    fn a_pause_is_due_once_the_writers_have_been_seen_to_end_and_is_rare_if_it_fails() {
        let due = pauses(12);
        assert_eq!((due[0], due.len()), (12, 6));
    }

    #[test]
    fn writers_that_outlast_a_pause_never_cause_one() {
        assert!(pauses(100).is_empty());
        assert!(pauses(100_000).is_empty());
    }
}
