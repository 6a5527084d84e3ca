//! The ways in which a running statement is stopped from outside: cancel, time-out and a client that has gone.
//!
//! Stopping a statement is dropping its future. So a session guards each wait that is safe to abandon, and leaves
//! unguarded the one that is not: a commit, whose outcome the client must hear. Where such a wait lies inside a guarded
//! one, as when an export publishes its files, the session defers interruptions instead.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use model::{Result, RoleId, SqlError, SqlState};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::activity::Activity;

/// A session, as other tasks can reach it.
pub struct Handle {
    pub pid: i32,
    /// The role that logged in.
    pub role: RoleId,
    /// The key that a cancel request must present.
    pub secret: i32,
    interruption: watch::Sender<Option<SqlError>>,
    is_writing: AtomicBool,
    activity: Mutex<Activity>,
}

impl Handle {
    pub(crate) fn new(pid: i32, role: RoleId) -> Self {
        Self {
            pid,
            role,
            secret: rand::random(),
            interruption: watch::Sender::new(None),
            is_writing: false.into(),
            activity: Mutex::new(Activity::new()),
        }
    }

    pub fn activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock()
    }

    /// Whether it may hold locks, be they its transaction's or advisory ones.
    pub fn is_writing(&self) -> bool {
        self.is_writing.load(Relaxed)
    }

    pub fn set_writing(&self, is_writing: bool) {
        self.is_writing.store(is_writing, Relaxed);
    }

    /// Cancels the statement that is running, if there is one.
    pub fn cancel(&self) {
        let error = SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to user request");
        self.interruption.send_modify(|interruption| _ = interruption.get_or_insert(error));
    }

    /// Fails the statement that is running, and every later one.
    pub fn terminate(&self, reason: &str) {
        self.interruption.send_replace(Some(SqlError::new(SqlState::ADMIN_SHUTDOWN, reason)));
    }

    /// Resolves once the session has been terminated: for the waits on its client, which no [`Guard`] covers.
    pub async fn terminated(&self) -> SqlError {
        let mut interruption = self.interruption.subscribe();
        let is_final = |error: &Option<SqlError>| error.as_ref().is_some_and(|it| it.state == SqlState::ADMIN_SHUTDOWN);
        let error = interruption.wait_for(is_final).await.ok().and_then(|error| error.clone());
        error.expect("the sender is this handle's own")
    }

    /// Begins a statement. A cancel that came between statements was meant for the last one.
    pub fn arm(&self, timeout: Option<Duration>) -> Guard {
        self.interruption.send_if_modified(|error| error.take_if(|e| e.state == SqlState::QUERY_CANCELED).is_some());
        self.arm_next(timeout)
    }

    /// Begins a further step of what the client has asked for, which a cancel that came since the last still stops.
    pub fn arm_next(&self, timeout: Option<Duration>) -> Guard {
        Guard {
            interruption: self.interruption.subscribe(),
            deadline: timeout.map(|timeout| Instant::now() + timeout),
            is_deferred: Arc::default(),
        }
    }
}

fn timed_out() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to statement timeout")
}

/// Abandons a statement's work when the statement is cancelled, terminated or timed out.
#[derive(Clone)]
pub struct Guard {
    interruption: watch::Receiver<Option<SqlError>>,
    deadline: Option<Instant>,
    /// Shared by all of a statement's guards.
    is_deferred: Arc<AtomicBool>,
}

impl Guard {
    /// While this is set, none of the statement's guards abandons its work. Only that work itself may clear it.
    pub fn defer_interruptions(&self, is_deferred: bool) {
        self.is_deferred.store(is_deferred, Relaxed);
    }

    /// For work that does not wait, and so cannot be abandoned from outside.
    pub fn check(&self) -> Result<()> {
        match &*self.interruption.borrow() {
            _ if self.is_deferred.load(Relaxed) => Ok(()),
            Some(error) => Err(error.clone()),
            None if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) => Err(timed_out()),
            None => Ok(()),
        }
    }

    /// Whether only the statement's time limit has stopped it.
    pub fn has_timed_out(&self) -> bool {
        self.interruption.borrow().is_none() && self.deadline.is_some_and(|deadline| Instant::now() >= deadline)
    }

    /// Stops such work at its preemption points.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> T {
        memory::watching(&|| self.check(), work)
    }

    /// Resolves once the statement is cancelled, terminated or timed out, even while interruptions are deferred.
    pub async fn interrupted(&self) -> SqlError {
        let expired = async {
            match self.deadline {
                Some(deadline) => tokio::time::sleep_until(deadline).await,
                None => std::future::pending().await,
            }
        };
        let mut interruption = self.interruption.clone();
        let interrupted = async { interruption.wait_for(Option::is_some).await.ok()?.clone() };
        tokio::select! {
            biased;
            Some(error) = interrupted => error,
            () = expired => timed_out(),
        }
    }

    pub async fn run<T>(self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = pin!(work);
        let mut work = pin!(std::future::poll_fn(|context| self.watch(|| work.as_mut().poll(context))));
        let error = tokio::select! {
            biased;
            error = self.interrupted() => error,
            outcome = &mut work => return outcome,
        };
        let is_deferred = || self.is_deferred.load(Relaxed);
        std::future::poll_fn(|context| match is_deferred().then(|| work.as_mut().poll(context)) {
            Some(Poll::Ready(outcome)) => Poll::Ready(outcome),
            Some(Poll::Pending) if is_deferred() => Poll::Pending,
            _ => Poll::Ready(Err(error.clone())),
        })
        .await
    }
}
