//! How well the disk is doing, for the leader to compare with the other copy's.
//!
//! A copy only reports its troubles, because one that all copies share, as when one machine plays many hosts, is no
//! reason to move anything.
//!
//! Invariant: data files leave the last of a disk to the logs. A load that is too large fills every disk at once, and
//! without their logs the coordinators would stop, so that nobody could even drop a table.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Less than this will not hold one more file of a load.
const LEAST_FREE_BYTES: u64 = 64 << 20;
const KEPT_FOR_LOGS_BYTES: u64 = LEAST_FREE_BYTES / 2;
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
        let has_room = free_bytes(folder).is_ok_and(|free| free >= LEAST_FREE_BYTES);
        let mut record = self.0.lock();
        let is_fit = has_room && record.last_failure.is_none_or(|at| at.elapsed() >= LATELY);
        record.unfit_since = if is_fit { None } else { record.unfit_since.or(Some(Instant::now())) };
    }
}

/// Refuses to let a data file in `folder` grow into the room that is kept for logs.
pub(crate) fn check_room(folder: &Path, bytes: u64) -> io::Result<()> {
    if free_bytes(folder)? < bytes + KEPT_FOR_LOGS_BYTES {
        return Err(io::Error::new(ErrorKind::StorageFull, "could not extend file: No space left on device"));
    }
    Ok(())
}

fn free_bytes(folder: &Path) -> io::Result<u64> {
    let space = nix::sys::statvfs::statvfs(folder)?;
    Ok(space.blocks_available() * space.fragment_size())
}

#[cfg(test)]
mod tests {
    use model::{SqlError, SqlState};

    use super::*;

    #[test]
    fn a_file_that_would_fit_but_leave_the_logs_no_room_is_refused() {
        let folder = std::env::temp_dir();
        check_room(&folder, 1).unwrap();
        let refusal = check_room(&folder, free_bytes(&folder).unwrap() - 1).unwrap_err();
        assert_eq!(SqlError::from(refusal).state, SqlState::DISK_FULL);
    }
}
