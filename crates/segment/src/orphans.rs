//! Ends the jobs of a coordinator that the leader has given up on.
//!
//! A job ends with its call's connection, but a frozen coordinator's kernel keeps that open. The leader has by then
//! promised the job's memory to other queries, and a worker that waits for that coordinator would wait for ever.
//!
//! Invariant: a job is ended only if the link under which it was admitted has ended, and no later link has its transaction.
//! So its attempt has already failed.

use model::{CoordinatorId, SqlError, Term, TxnId};
use protocol::Heartbeat;
use tokio::sync::watch;

#[derive(Default)]
pub struct Orphans(watch::Sender<Latest>);

/// What the last heartbeat said.
#[derive(Default)]
struct Latest {
    heartbeats: u64,
    term: Term,
    unlinked: Vec<CoordinatorId>,
    inherited: Vec<TxnId>,
}

impl Orphans {
    pub fn follow(&self, heartbeat: &Heartbeat) {
        self.note(heartbeat.open.term, &heartbeat.unlinked, &heartbeat.open.inherited);
    }

    fn note(&self, term: Term, unlinked: &[CoordinatorId], inherited: &[TxnId]) {
        self.0.send_if_modified(|latest| {
            let may_end_jobs = term != latest.term || !unlinked.is_empty() || inherited != latest.inherited;
            *latest = Latest {
                heartbeats: latest.heartbeats + 1,
                term,
                unlinked: unlinked.to_vec(),
                inherited: inherited.to_vec(),
            };
            may_end_jobs
        });
    }

    /// Returns when nobody can want the result of a job that `coordinator` has just sent, and that was admitted in `term`.
    pub async fn abandoned(&self, coordinator: CoordinatorId, term: Term, txn: Option<TxnId>) -> SqlError {
        let mut latest = self.0.subscribe();
        // The next heartbeat may have been made before the coordinator opened its link. The one after it was not.
        let first_that_counts = latest.borrow().heartbeats + 2;
        let is_abandoned = |latest: &Latest| {
            let is_unlinked = latest.heartbeats >= first_that_counts && latest.unlinked.contains(&coordinator);
            let is_inherited = txn.is_some_and(|txn| latest.inherited.contains(&txn));
            (latest.term > term && !is_inherited) || (latest.term == term && is_unlinked)
        };
        let _the_sender_is_here = latest.wait_for(is_abandoned).await;
        SqlError::interrupted("contact with the leading coordinator was lost")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const OWN: CoordinatorId = CoordinatorId(1);

    /// After each heartbeat, whether a job of term 5 has been ended.
    fn is_ended_by(heartbeats: &[(u64, &[CoordinatorId])]) -> Vec<bool> {
        let orphans = Orphans::default();
        orphans.note(Term(5), &[OWN], &[]);
        let mut job = Box::pin(orphans.abandoned(OWN, Term(5), None));
        assert!((&mut job).now_or_never().is_none());
        let follow = |(term, unlinked): &(u64, &[CoordinatorId])| {
            orphans.note(Term(*term), unlinked, &[]);
            (&mut job).now_or_never().is_some()
        };
        heartbeats.iter().map(follow).collect()
    }

    #[test]
    fn a_job_ends_once_its_own_coordinator_has_lost_its_link_or_its_term_is_over() {
        assert_eq!(is_ended_by(&[(5, &[]), (5, &[CoordinatorId(2)]), (5, &[OWN])]), [false, false, true]);
        assert_eq!(is_ended_by(&[(6, &[])]), [true]);
    }

    #[test]
    fn a_job_outlasts_its_term_for_as_long_as_its_transaction_does() {
        let txn = TxnId { term: Term(5), sequence: 1 };
        let orphans = Orphans::default();
        let mut job = Box::pin(orphans.abandoned(OWN, Term(5), Some(txn)));
        orphans.note(Term(6), &[], &[txn]);
        assert!((&mut job).now_or_never().is_none());
        orphans.note(Term(6), &[], &[]);
        assert!(job.now_or_never().is_some());
    }

    #[test]
    fn a_heartbeat_from_before_the_link_or_from_a_deposed_leader_ends_nothing() {
        assert_eq!(is_ended_by(&[(5, &[OWN]), (5, &[]), (4, &[OWN])]), [false; 3]);
    }
}
