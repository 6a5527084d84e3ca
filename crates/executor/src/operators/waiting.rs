//! Work on a file that may be in a bucket. Waiting for the network there must not hold one of the workers' threads.

use memory::Account;
use model::Result;

pub struct Waiter {
    /// `None` if the file is on this host.
    memory: Option<Account>,
}

impl Waiter {
    pub fn for_path(path: &str, memory: &Account) -> Self {
        Self { memory: plan::bucket_and_key(path).map(|_| memory.clone()) }
    }

    /// Lends `state` to work that reads, and returns it with the result.
    pub async fn run_on<S: Send + 'static, T: Send + 'static>(
        &self,
        mut state: S,
        work: fn(&mut S) -> Result<T>,
    ) -> Result<(S, T)> {
        self.read(move || work(&mut state).map(|result| (state, result))).await
    }

    /// Runs work that decodes a file. The file decides how much that takes, so it may be refused any block.
    pub async fn read<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        self.run(move || memory::refusable(work)).await
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let Some(memory) = self.memory.clone() else { return work() };
        // The runtime's own state is no query's, and must not be unwound.
        let task = memory::charge_to_process(|| tokio::task::spawn_blocking(move || memory.step(work)));
        task.await.map_err(interconnect::task_failed)?
    }
}
