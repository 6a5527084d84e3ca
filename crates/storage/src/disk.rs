//! How well the disk is doing, for the leader to compare with the other copy's.
//!
//! Nothing here refuses a write. A copy only reports, because trouble that all copies share, as when one machine plays
//! many hosts, is no reason to move anything.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Less than this will not hold one more file of a load.
const LEAST_FREE_BYTES: u64 = 64 << 20;
/// How long a slow flush or a failed write is held against the disk.
const LATELY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Disk(Mutex<Record>);

#[derive(Default)]
struct Record {
    slowest_flush: Option<(Instant, Duration)>,
    last_failure: Option<Instant>,
    unfit_since: Option<Instant>,
}

impl Disk {
    /// How long the slowest recent flush took: what a mirror on an equally busy disk should be forgiven.
    pub fn slowest_flush_lately(&self) -> Duration {
        self.0.lock().slowest_flush.filter(|(at, _)| at.elapsed() < LATELY).map_or(Duration::ZERO, |(_, took)| took)
    }

    /// How long it has been full, or failing writes.
    pub(crate) fn unfit_for(&self) -> Duration {
        self.0.lock().unfit_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(crate) fn flush(&self, file: &File) -> io::Result<()> {
        let began = Instant::now();
        self.observe(file.sync_data())?;
        if began.elapsed() >= self.slowest_flush_lately() {
            self.0.lock().slowest_flush = Some((Instant::now(), began.elapsed()));
        }
        Ok(())
    }

    /// Notes the result of a write. A lack of space is left to [`Disk::examine`], since a rollback may cure it.
    pub(crate) fn observe<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::StorageFull) {
            self.0.lock().last_failure = Some(Instant::now());
        }
        result
    }

    pub(crate) fn examine(&self, folder: &Path) {
        let space = nix::sys::statvfs::statvfs(folder);
        let has_room = space.is_ok_and(|space| space.blocks_available() * space.fragment_size() >= LEAST_FREE_BYTES);
        let mut record = self.0.lock();
        let is_fit = has_room && record.last_failure.is_none_or(|at| at.elapsed() >= LATELY);
        record.unfit_since = if is_fit { None } else { record.unfit_since.or(Some(Instant::now())) };
    }
}
