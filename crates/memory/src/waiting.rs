//! Lets a statement that was refused memory on the coordinator wait for that of other sessions' statements.
//!
//! It waits only after it has dropped what it was making, and only if it would fit once the running statements had ended.
//! It is then sure of twice what it had come to, so a statement of any size needs few attempts.
//!
//! Invariant: nobody waits for what an idle session or another waiter holds, nor for long while no other statement is running.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use model::{SqlError, SqlState};

use crate::broker::{Account, AccountRegistry, Line, SESSION_HINT};
use crate::ledger::{Holding, Ledger, Purpose};

const POLL: Duration = Duration::from_millis(10);
/// For the first in the queue. The statements that it waits for may be waiting for its locks.
const MAX_WAIT: Duration = Duration::from_secs(300);
/// A job may outlast its statement for a moment.
const JOBS_END_WITHIN: Duration = Duration::from_secs(2);
/// If the other statements held less than this part of the pool, they were not the reason for a refusal.
const POOL_PER_CROWD: usize = 16;

/// Says that a session is at work on a statement, and so will soon give back what that holds.
pub struct RunningStatement {
    account: Account,
    _running: Option<Counted>,
    /// Its part of the account's minimum.
    promised: usize,
    /// What a further refusal is taken to show, even if that was the guard's. So the attempts come to an end.
    least_needed: usize,
}

enum Outlook {
    Granted,
    Later,
    /// No statement is running, so the jobs that are in the way are ending, or are cursors'.
    IfJobsEnd,
    Never,
}

impl AccountRegistry {
    /// What the running statements of other sessions hold.
    fn running_beside(&self, id: u64) -> impl Iterator<Item = Holding> {
        let others = self.lines.iter().filter(move |(other, _)| **other != id).map(|(_, line)| line);
        others.filter(|line| line.running > 0 && line.waiting == 0).map(|line| line.holding)
    }

    /// The same with the jobs and permits of this process, which do not say whose they are.
    fn returning_beside(&self, id: u64) -> impl Iterator<Item = Holding> {
        let others = self.lines.iter().filter(move |(other, _)| **other != id).map(|(_, line)| line.holding);
        self.running_beside(id).chain(others.filter(|holding| !holding.is_client))
    }

    fn has_running_beside(&self, id: u64) -> bool {
        self.running_beside(id).next().is_some()
    }

    pub fn has_crowd_beside(&self, id: u64) -> bool {
        self.has_running_beside(id)
            && self.returning_beside(id).map(Holding::claim).sum::<usize>() > self.ledger.pool() / POOL_PER_CROWD
    }
}

impl Account {
    /// A cursor's query may last for as long as its client likes, so it is not one that `will_end`.
    pub fn begin_statement(&self, will_end: bool) -> RunningStatement {
        let _running = will_end.then(|| Counted::new(self, |line| &mut line.running));
        RunningStatement { account: self.clone(), _running, promised: 0, least_needed: 0 }
    }
}

impl RunningStatement {
    /// Waits if `error` refused the statement for what others' statements hold. Returns whether to try again.
    pub async fn wait_after(&mut self, error: &SqlError) -> bool {
        if !self.may_wait_after(error) {
            return false;
        }
        let holder = self.account.holder.clone();
        let needed = holder.refused_in_crowd.swap(0, Relaxed).max(self.least_needed);
        self.give_up_promise();
        let waiting = Counted::new(&self.account, |line| &mut line.waiting);
        let _first_in_queue = holder.broker.waiters.lock().await;
        let give_up_at = Instant::now() + MAX_WAIT;
        let mut jobs_end_by = Instant::now() + JOBS_END_WITHIN;
        loop {
            match self.claim(needed) {
                Outlook::Granted => break,
                Outlook::Later if Instant::now() < give_up_at => jobs_end_by = Instant::now() + JOBS_END_WITHIN,
                Outlook::IfJobsEnd if Instant::now() < jobs_end_by => {}
                Outlook::Later | Outlook::IfJobsEnd | Outlook::Never => return false,
            }
            tokio::time::sleep(POLL).await;
        }
        // The next in the queue must find it running.
        drop(waiting);
        true
    }

    /// Whether [`Self::wait_after`] could help.
    pub fn may_wait_after(&self, error: &SqlError) -> bool {
        error.state == SqlState::OUT_OF_MEMORY
            && error.hint.as_deref() == Some(SESSION_HINT)
            && self.account.holder.refused_in_crowd.load(Relaxed) > 0
    }

    /// Makes the account sure of twice `needed`, or of that alone if twice could never be had.
    fn claim(&mut self, needed: usize) -> Outlook {
        let holder = &self.account.holder;
        let mut registry = holder.broker.registry.lock();
        let before = registry.line(holder.id).holding;
        let now = registry.ledger;
        let later = registry.returning_beside(holder.id).fold(now, |ledger, it| ledger.with(it, Holding::default()));
        let fits = |ledger: Ledger, bytes| {
            let after = Holding { required: bytes, borrowed: 0, ..before };
            ledger.with(before, after).allows(after, Purpose::Require)
        };
        let Some(bytes) = [2 * needed, needed].into_iter().find(|bytes| fits(later, *bytes)) else {
            return Outlook::Never;
        };
        if !fits(now, bytes) {
            return if registry.has_running_beside(holder.id) { Outlook::Later } else { Outlook::IfJobsEnd };
        }
        self.least_needed = 2 * needed;
        self.promised = bytes.saturating_sub(before.minimum);
        registry.set(holder.id, Holding { minimum: before.minimum + self.promised, ..before });
        Outlook::Granted
    }

    fn give_up_promise(&mut self) {
        let promised = std::mem::take(&mut self.promised);
        if promised > 0 {
            self.account.holder.change(None, |holding| holding.minimum = holding.minimum.saturating_sub(promised));
        }
    }
}

impl Drop for RunningStatement {
    fn drop(&mut self) {
        self.give_up_promise();
    }
}

/// Adds one to a count of the account's for as long as it lasts.
struct Counted {
    account: Account,
    count: fn(&mut Line) -> &mut usize,
}

impl Counted {
    fn new(account: &Account, count: fn(&mut Line) -> &mut usize) -> Counted {
        *count(account.holder.broker.registry.lock().line(account.holder.id)) += 1;
        Counted { account: account.clone(), count }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let holder = &self.account.holder;
        *(self.count)(holder.broker.registry.lock().line(holder.id)) -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use crate::Broker;

    #[tokio::test]
    async fn a_statement_waits_for_running_ones_but_not_for_idle_sessions_nor_if_it_could_never_fit() {
        let broker = Broker::unguarded(100 << 20, std::env::temp_dir());
        let [own, other] = [(); 2].map(|()| broker.client_account());
        let held = other.require(65 << 20).unwrap();
        let mut statement = own.begin_statement(true);
        let refusal = |mebibytes: usize| own.require(mebibytes << 20).err().unwrap();
        assert!(!statement.wait_after(&refusal(20)).await);

        let running = other.begin_statement(true);
        assert!(!statement.wait_after(&refusal(90)).await);
        let error = refusal(20);
        {
            let mut wait = pin!(statement.wait_after(&error));
            assert!(wait.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            drop((held, running));
            assert!(wait.await);
        }
        assert!(other.require(65 << 20).is_err() && own.require(40 << 20).is_ok());
        drop(statement);
        assert_eq!(broker.claimed_bytes(), 0);
    }

    #[tokio::test]
    async fn a_statement_waits_for_the_jobs_of_running_ones_too() {
        let broker = Broker::unguarded(100 << 20, std::env::temp_dir());
        let [own, other] = [(); 2].map(|()| broker.client_account());
        let running = (other.begin_statement(true), broker.account(95 << 20, false));
        let mut statement = own.begin_statement(true);
        let error = own.require(10 << 20).err().unwrap();
        let mut wait = pin!(statement.wait_after(&error));
        assert!(wait.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        drop(running);
        assert!(wait.await);
    }
}
