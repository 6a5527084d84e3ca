//! Lets a thread wait for the disk without holding up other tasks, and keeps such waits out of measures of work.
//!
//! A scan asks for its bytes ahead, and yields until they come. That leaves the reads that nobody could foresee, or that
//! are made deep inside an operator. For those, the thread gives its place in its pool to another.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

const LONG_HELD: Duration = Duration::from_millis(10);

thread_local! {
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long the calling thread has waited for the disk since it began.
pub fn time_waited_for_disk() -> Duration {
    WAITED.get()
}

/// Makes a call that is known to wait for the disk, and for nothing else.
pub fn wait_for_disk<T>(call: impl FnOnce() -> T) -> T {
    timed(Duration::ZERO, || memory::blocking(call))
}

/// Takes a lock whose holder is usually quick, but may be reading the disk.
pub fn lock_behind_reader<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.try_lock().or_else(|| mutex.try_lock_for(LONG_HELD)).unwrap_or_else(|| wait_for_disk(|| mutex.lock()))
}

/// Counts a call as a wait if it takes at least so long.
pub(crate) fn timed<T>(least: Duration, call: impl FnOnce() -> T) -> T {
    let before = WAITED.get();
    let start = Instant::now();
    let outcome = call();
    let elapsed = start.elapsed();
    if elapsed >= least {
        WAITED.set(before + elapsed);
    }
    outcome
}
