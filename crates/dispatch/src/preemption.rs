//! Lets the tasks of a session, which bind, plan and interpret in place, leave the threads that all sessions share.
//!
//! Invariant: such a task keeps one of those threads for [`TIMEOUT`] at most, up to its next preemption point.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use memory::{Account, Interest, ThreadPool};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

const TIMEOUT: Duration = Duration::from_millis(4);
const HANDOVER: Duration = Duration::from_millis(1);
/// On a busy machine a handover may fail many times, so the tries never become rarer than this.
const MAX_TURNS_PER_HANDOVER: u64 = 16;

#[derive(Default)]
struct SessionThreads {
    waits: Cell<u64>,
}

impl ThreadPool for SessionThreads {
    fn timeout(&self) -> Duration {
        TIMEOUT
    }

    fn leave(&self, wait: &mut dyn FnMut()) {
        if Handle::current().runtime_flavor() != RuntimeFlavor::MultiThread {
            return wait();
        }
        self.waits.set(self.waits.get() + 1);
        tokio::task::block_in_place(|| {
            // Tokio takes the thread back if no other has replaced it by the end of this call, and does not say so.
            if self.waits.get().is_power_of_two() || self.waits.get().is_multiple_of(MAX_TURNS_PER_HANDOVER) {
                std::thread::sleep(HANDOVER);
            }
            wait();
        });
    }
}

/// For the whole of a task. The account pays for the thread that it keeps during long work.
pub async fn preemptible<F: Future + Unpin>(account: Account, mut work: F) -> F::Output {
    std::future::poll_fn(|context| account.preemptible(&SessionThreads::default(), || work.poll_unpin(context))).await
}

/// A [`preemptible`] task. Dropping this stops it, even in the middle of planning.
pub struct Task<T> {
    handle: AbortOnDropHandle<T>,
    _interest: Interest,
}

impl<T: Send + 'static> Task<T> {
    pub fn spawn(account: &Account, work: impl Future<Output = T> + Send + 'static) -> Self {
        let interest = Interest::default();
        let wanted = interest.wanted();
        let mut work = Box::pin(work);
        let work =
            std::future::poll_fn(move |context| memory::watching(&|| wanted.check(), || work.poll_unpin(context)));
        Self { handle: AbortOnDropHandle::new(tokio::spawn(preemptible(account.clone(), work))), _interest: interest }
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.handle.poll_unpin(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_long_statement_never_stops_offering_its_threads_place() {
        let threads = SessionThreads::default();
        let is_offered = |_| {
            let began = Instant::now();
            threads.leave(&mut || ());
            began.elapsed() >= HANDOVER
        };
        let offers: Vec<_> = (0..1024).map(is_offered).collect();
        assert!(offers.chunks(MAX_TURNS_PER_HANDOVER as usize).all(|turns| turns.contains(&true)));
    }
}
