//! Whether some work on the load folder hangs.
//!
//! As with [the disk](crate::watch), work ages by looks and only while its thread is blocked in the kernel. One piece of work
//! may be thousands of calls on a slow server, so its thread must also not have woken since the last look.
//!
//! It is only for an operator to know. Statements that do not use the folder go on, and another host would have the same server.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use crate::watch::THREAD_ID;

/// Work beyond this much at once goes unwatched.
const SLOTS: usize = 32;
const LOOKS_THAT_ARE_A_HANG: u32 = 6;

/// Each is zero, or the id of a thread that is at work on the folder.
static AT_WORK: [AtomicU32; SLOTS] = [const { AtomicU32::new(0) }; SLOTS];

struct Slot(&'static AtomicU32);

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.store(0, Relaxed);
    }
}

pub fn watched_on_folder<T>(work: impl FnOnce() -> T) -> T {
    let thread = THREAD_ID.with(|id| *id);
    let _slot = AT_WORK.iter().find(|slot| slot.compare_exchange(0, thread, Relaxed, Relaxed).is_ok()).map(Slot);
    work()
}

/// A thread's one wait in the kernel.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Wait {
    thread: u32,
    /// How many times the thread has begun to wait.
    serial: u64,
}

impl Wait {
    /// `None` if the thread is running, or waiting for a processor.
    fn of(thread: u32) -> Option<Wait> {
        let status = std::fs::read_to_string(format!("/proc/self/task/{thread}/status")).ok()?;
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        let serial = field("voluntary_ctxt_switches:")?.parse().ok()?;
        (!field("State:")?.starts_with('R')).then_some(Wait { thread, serial })
    }
}

/// The waits that were under way at the last look, and how many earlier looks had found each.
#[derive(Default)]
pub struct FolderWatch(Vec<(Wait, u32)>);

impl FolderWatch {
    pub const LOOK_EVERY: Duration = Duration::from_secs(2);

    /// Returns whether some work hangs. It touches neither the folder nor a disk.
    pub fn look(&mut self) -> bool {
        let threads = AT_WORK.iter().map(|slot| slot.load(Relaxed)).filter(|thread| *thread != 0);
        self.note(threads.filter_map(Wait::of))
    }

    fn note(&mut self, waits: impl Iterator<Item = Wait>) -> bool {
        let age_of = |wait| self.0.iter().find(|(known, _)| *known == wait).map_or(0, |(_, looks)| looks + 1);
        self.0 = waits.map(|wait| (wait, age_of(wait))).collect();
        self.0.iter().any(|(_, looks)| *looks >= LOOKS_THAT_ARE_A_HANG)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_wait_is_a_hang_and_many_shorter_ones_are_not() {
        let hangs = |looks_a_wait: u64| {
            let mut watch = FolderWatch::default();
            (0..100).any(|look| watch.note([Wait { thread: 7, serial: look / looks_a_wait }].into_iter()))
        };
        assert_eq!([1, 6, 7].map(hangs), [false, false, true]);
    }

    #[test]
    fn a_running_thread_is_in_no_wait() {
        assert!(Wait::of(THREAD_ID.with(|id| *id)).is_none());
    }
}
