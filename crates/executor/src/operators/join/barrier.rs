//! Lets the workers of a join wait until all have read their share of the probe side.
//!
//! This cannot deadlock. A worker that has not arrived waits only for rows or for its consumer, and neither of those
//! ever waits for a particular worker.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::AcqRel};

use tokio::sync::watch;

/// One worker's place at the barrier. Dropping it unused tells the others that the join will not be finished.
pub struct Ticket {
    workers_left: Arc<AtomicUsize>,
    outcome: watch::Sender<Outcome>,
    may_abandon: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Pending,
    Opened,
    Abandoned,
}

pub fn tickets(workers: usize) -> impl Iterator<Item = Ticket> {
    let workers_left = Arc::new(AtomicUsize::new(workers));
    let outcome = watch::Sender::new(Outcome::Pending);
    (0..workers).map(move |_| Ticket {
        workers_left: workers_left.clone(),
        outcome: outcome.clone(),
        may_abandon: true,
    })
}

impl Ticket {
    /// Returns whether this worker is the last, which must then [`Self::open`] the barrier. A worker that fails or is
    /// dropped never arrives, so no row is wrongly reported as unmatched.
    pub fn arrive(&mut self) -> bool {
        let is_last = self.workers_left.fetch_sub(1, AcqRel) == 1;
        self.may_abandon = is_last;
        is_last
    }

    pub fn open(mut self) {
        self.may_abandon = false;
        self.outcome.send_replace(Outcome::Opened);
    }

    /// Returns whether the barrier was opened.
    pub async fn wait(self) -> bool {
        let mut outcome = self.outcome.subscribe();
        outcome.wait_for(|outcome| *outcome != Outcome::Pending).await.is_ok_and(|outcome| *outcome == Outcome::Opened)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if self.may_abandon {
            self.outcome.send_replace(Outcome::Abandoned);
        }
    }
}
