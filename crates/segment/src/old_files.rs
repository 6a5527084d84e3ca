//! Paces the rewriting of files in an [old](storage::is_old) form, which cost a disk more than they need to.
//!
//! It is compaction's last choice. After each step the segment reports no such work until the step's bytes, at its rate,
//! have taken their time. So other compaction never waits for more than one step.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, Instant, SystemTime};

use model::{ByteSize, StorageId};
use parking_lot::Mutex;
use storage::Store;

/// How long the segments keep to one storage.
const TURN_SECONDS: u64 = 60;

pub struct OldFiles {
    bytes_a_second: u64,
    next_step: Mutex<Instant>,
}

impl OldFiles {
    pub fn new(rate: ByteSize) -> Self {
        Self { bytes_a_second: rate.0, next_step: Mutex::new(Instant::now()) }
    }

    pub fn is_step_due(&self) -> bool {
        Instant::now() >= *self.next_step.lock()
    }

    /// A step that fails counts too, or it would be repeated without a pause.
    pub fn note_step(&self, bytes: u64) {
        *self.next_step.lock() = Instant::now() + Duration::from_secs_f64(bytes as f64 / self.bytes_a_second as f64);
    }

    /// The storage for which to ask the leader for a step, if one is due. May use the disk.
    ///
    /// Segments choose alike, so that one transaction serves them all. The choice changes with the clock, since the
    /// leader passes over some storages, such as a dropped table's.
    pub fn storage_to_report(&self, store: &Store) -> Option<StorageId> {
        let turn = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / TURN_SECONDS;
        let lot = |storage: &StorageId| BuildHasherDefault::<DefaultHasher>::new().hash_one((storage, turn));
        self.is_step_due().then(|| store.storages_to_rewrite())?.into_iter().max_by_key(lot)
    }
}
