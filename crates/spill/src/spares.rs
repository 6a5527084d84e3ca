//! Keeps finished temporary files for a moment, so that the next spills can write over them.
//!
//! Most spills are read back and dropped before the kernel writes them to the disk. Their cost is then mostly that of
//! finding, clearing and freeing pages of its cache, and writing over pages that a file already has is several times cheaper.
//!
//! A spare is closed before the kernel would write it out, and none is kept on a disk that is busy or far from empty.
//!
//! Invariant: what a file had in an earlier use is never taken for rows, since each use has its own seed for checksums.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use memory::charge_to_process;
use parking_lot::Mutex;

use crate::extents::Backing;

/// The most that spares take together, whether they are idle or in use again.
const MAX_BYTES: u64 = 512 << 20;
/// A smaller file is quickly made.
const MIN_FILE_BYTES: u64 = 256 << 10;
/// Spares count against no quota, so the disk must have room for many times what they take.
const MIN_ROOM_BYTES: u64 = 16 * MAX_BYTES;
const MAX_IDLE: Duration = Duration::from_secs(2);
/// By default, Linux writes a file out half a minute after it was first changed.
const MAX_AGE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// What a file's earlier uses have left.
#[derive(Clone, Copy)]
pub(crate) struct History {
    made: Instant,
    /// The most that it has held.
    bytes: u64,
    pub uses: u32,
}

impl History {
    pub fn of_new_file() -> Self {
        Self { made: Instant::now(), bytes: 0, uses: 0 }
    }
}

struct Spare {
    backing: Backing,
    history: History,
    idle_since: Instant,
}

#[derive(Default)]
pub(crate) struct Spares {
    has_room: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    idle: Vec<Spare>,
    /// Of the idle spares, and of those in use.
    bytes: u64,
    has_closer: bool,
}

impl Spares {
    /// Tells it how much room the disk has left for temporary files.
    pub fn note_room(&self, bytes: u64) {
        self.has_room.store(bytes >= MIN_ROOM_BYTES, Relaxed);
    }

    /// The largest spare that has no more than so many bytes.
    pub fn take(&self, max_bytes: u64) -> Option<(Backing, History)> {
        let idle = &mut self.state.lock().idle;
        let suitable = idle.iter().enumerate().filter(|(_, spare)| spare.history.bytes <= max_bytes);
        let (position, _) = suitable.max_by_key(|(_, spare)| spare.history.bytes)?;
        let Spare { backing, history, .. } = idle.swap_remove(position);
        Some((backing, history))
    }

    /// Ends a use that wrote so many bytes. `backing` is present if the file is fit for another.
    pub fn give_back(self: &Arc<Self>, backing: Option<Backing>, history: History, written: u64) {
        let mut state = self.state.lock();
        state.bytes -= history.bytes;
        let bytes = history.bytes.max(written);
        let is_worth_keeping = bytes >= MIN_FILE_BYTES
            && state.bytes + bytes <= MAX_BYTES
            && history.made.elapsed() < MAX_AGE
            && self.has_room.load(Relaxed)
            && !disk::is_disk_congested();
        let Some(backing) = backing.filter(|_| is_worth_keeping) else { return };
        charge_to_process(|| {
            let spares = self.clone();
            let closer = || std::thread::Builder::new().name("spares".to_owned()).spawn(move || spares.close_idle());
            state.has_closer = state.has_closer || closer().is_ok();
            if state.has_closer {
                state.bytes += bytes;
                let history = History { bytes, uses: history.uses + 1, ..history };
                state.idle.push(Spare { backing, history, idle_since: Instant::now() });
            }
        });
    }

    /// Runs until there is no idle spare.
    fn close_idle(&self) {
        let mut is_needed = true;
        while is_needed {
            std::thread::sleep(LOOK_EVERY);
            is_needed = self.close_stale(Instant::now());
        }
    }

    /// Returns whether any idle spare is left.
    fn close_stale(&self, now: Instant) -> bool {
        let is_unwanted = !self.has_room.load(Relaxed) || disk::is_disk_congested();
        let is_stale = |spare: &mut Spare| {
            is_unwanted || now - spare.idle_since >= MAX_IDLE || now - spare.history.made >= MAX_AGE
        };
        let mut state = self.state.lock();
        let stale: Vec<_> = state.idle.extract_if(.., is_stale).collect();
        state.bytes -= stale.iter().map(|spare| spare.history.bytes).sum::<u64>();
        state.has_closer = !state.idle.is_empty();
        let has_idle = state.has_closer;
        // Closing a large file takes milliseconds.
        drop(state);
        has_idle
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn offer(spares: &Arc<Spares>, written: u64) {
        let backing = Backing::Own { file: tempfile::tempfile().unwrap().into(), _place: Arc::default() };
        spares.give_back(Some(backing), History::of_new_file(), written);
    }

    #[test]
    fn spares_are_bounded_taken_by_size_and_closed_when_idle() {
        let spares = Arc::<Spares>::default();
        // The test takes the closer's place.
        spares.state.lock().has_closer = true;
        offer(&spares, MIB);
        spares.note_room(MIN_ROOM_BYTES);
        [1, MIB, 2 * MIB, 500 * MIB, 10 * MIB].into_iter().for_each(|written| offer(&spares, written));
        assert_eq!(spares.state.lock().bytes, 503 * MIB);

        let (backing, history) = spares.take(100 * MIB).unwrap();
        assert_eq!((history.bytes, history.uses), (2 * MIB, 1));
        assert!(spares.take(0).is_none());
        spares.give_back(Some(backing), history, 3 * MIB);
        assert_eq!(spares.state.lock().bytes, 504 * MIB);

        assert!(!spares.close_stale(Instant::now() + MAX_IDLE));
        assert_eq!(spares.state.lock().bytes, 0);
    }
}
