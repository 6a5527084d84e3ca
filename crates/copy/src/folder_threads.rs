//! The only threads that touch a load folder, which may be on a server that has died.
//!
//! A call on such a folder neither returns nor can be interrupted, so each statement that meets it leaves a thread behind.
//!
//! Invariant: at most [`MAX_THREADS`] are left behind. Further statements wait without one, and can be cancelled.

use model::{Result, SqlError};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

const MAX_THREADS: usize = 32;

static THREADS: Semaphore = Semaphore::const_new(MAX_THREADS);

/// The right to one of those threads.
pub struct FolderThread(SemaphorePermit<'static>);

impl FolderThread {
    pub async fn acquire() -> Self {
        Self(THREADS.acquire().await.expect("the semaphore is never closed"))
    }

    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let work = move || {
            let _permit = self.0;
            disk::watched_on_folder(work)
        };
        // The runtime's own state is no query's, and must not be unwound.
        let task = memory::charge_to_process(|| tokio::task::spawn_blocking(work));
        task.await.map_err(|error| match error.is_cancelled() {
            true => SqlError::interrupted("a process that the statement needs is stopping"),
            false => SqlError::internal(format!("the work on a file failed: {error}")),
        })?
    }
}

/// Closing a file may write to it, and waits for its server.
pub(crate) fn close_later(file: impl Send + 'static) {
    let Ok(runtime) = Handle::try_current() else { return };
    let close = move || {
        drop(file);
        Ok(())
    };
    memory::charge_to_process(|| drop(runtime.spawn(async { FolderThread::acquire().await.run(close).await })));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_meets_a_stopping_process_may_be_tried_again() {
        let handle = tokio::runtime::Builder::new_current_thread().build().unwrap().handle().clone();
        let _entered = handle.enter();
        let outcome = futures::executor::block_on(async { FolderThread::acquire().await.run(|| Ok(())).await });
        assert_eq!(outcome.unwrap_err().state, SqlError::interrupted("").state);
    }
}
