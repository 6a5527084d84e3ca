//! Work on a file in a load folder or a bucket. Waiting for its server must not hold one of the workers' threads.

use std::sync::{Arc, Weak};
use std::time::Duration;

use copy::FolderThread;
use memory::{Account, Wanted};
use model::Result;
use parking_lot::Mutex;

/// While work that nobody waits for is stuck with this much memory, no more is begun on a folder.
const MAX_STRANDED_BYTES: usize = 24 << 20;
const STRANDED_PAUSE: Duration = Duration::from_millis(20);

/// The work on folders that has begun. Each entry is dead once it has ended.
static UNDER_WAY: Mutex<Vec<Weak<Work>>> = Mutex::new(Vec::new());

struct Work {
    memory: Account,
    wanted: Wanted,
}

fn stranded_bytes() -> usize {
    let mut under_way = UNDER_WAY.lock();
    under_way.retain(|work| work.strong_count() > 0);
    let stranded = under_way.iter().filter_map(Weak::upgrade).filter(|work| work.wanted.check().is_err());
    stranded.map(|work| work.memory.held_bytes()).sum()
}

pub struct Waiter {
    memory: Account,
    wanted: Wanted,
    is_in_folder: bool,
}

impl Waiter {
    pub fn for_path(path: &str, memory: &Account, wanted: &Wanted) -> Self {
        Self { memory: memory.clone(), wanted: wanted.clone(), is_in_folder: plan::bucket_and_key(path).is_none() }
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
        let own = Arc::new(Work { memory: self.memory.clone(), wanted: self.wanted.clone() });
        let entry = Arc::downgrade(&own);
        let is_in_folder = self.is_in_folder;
        // A bucket's writer shares the runtime's state. A folder's shares nothing.
        let work = move || if is_in_folder { memory::refusable(work) } else { work() };
        let work = move || memory::watching(&|| own.wanted.check(), || own.memory.step(work));
        if !is_in_folder {
            // The runtime's own state is no query's, and must not be unwound.
            let task = memory::charge_to_process(|| tokio::task::spawn_blocking(work));
            return task.await.map_err(interconnect::task_failed)?;
        }
        while memory::charge_to_process(stranded_bytes) > MAX_STRANDED_BYTES {
            tokio::time::sleep(STRANDED_PAUSE).await;
        }
        let thread = FolderThread::acquire().await;
        memory::charge_to_process(|| UNDER_WAY.lock().push(entry));
        thread.run(work).await
    }
}
