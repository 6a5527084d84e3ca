//! How well the disk is doing, for the leader to compare with the other copy's.
//!
//! A copy only reports its troubles, because one that all copies share, as when one machine plays many hosts, is no
//! reason to move anything.
//!
//! It also holds each write to the floor of its [`Claim`].

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use disk::{DiskWork, watched};
use model::{Claim, DiskSpace, KEPT_FOR_LOGS_BYTES};
use parking_lot::Mutex;

use crate::settings::Medium;

/// No data file takes a disk this far, so something else is filling it, and the logs will soon have no room.
const MIN_FREE_BYTES: u64 = KEPT_FOR_LOGS_BYTES / 4 * 3;
/// A segment's log leaves this much to the coordinator's, and to its own short records, such as a dropped table's.
const KEPT_FOR_SHORT_RECORDS_BYTES: u64 = KEPT_FOR_LOGS_BYTES / 2;
const SHORT_RECORD_BYTES: u64 = 16 << 10;
/// Other copies on the same disk find the same room at the same moment, and bitmaps are paged out as well as logged.
const ROOM_PER_LOGGED_BYTE: u64 = 4;
const SLOW_FLUSH: Duration = Duration::from_millis(500);
/// How long a slow flush or a failed write is held against the disk.
const LATELY: Duration = Duration::from_secs(10);

pub struct Disk {
    medium: Arc<dyn Medium>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    last_flush: Option<Instant>,
    slowest_flush: Option<(Instant, Duration)>,
    /// When the last flush ended, and the sum of the slow ones since there was a quick one.
    slow_streak: Option<(Instant, Duration)>,
    /// When each flush that is under way began.
    under_way: Vec<Instant>,
    last_failure: Option<Instant>,
    unfit_since: Option<Instant>,
}

impl Record {
    fn note_flush(&mut self, began: Instant, ended: Instant) {
        let took = ended - began;
        self.last_flush = Some(ended);
        if Some(took) >= lately(self.slowest_flush) {
            self.slowest_flush = Some((ended, took));
        }
        self.slow_streak = (took >= SLOW_FLUSH).then(|| (ended, self.streak_with(began, ended)));
    }

    /// Flushes that overlap are one wait, and count once.
    fn streak_with(&self, began: Instant, ended: Instant) -> Duration {
        let added = ended.saturating_duration_since(self.slow_streak.map_or(began, |(last, _)| last.max(began)));
        lately(self.slow_streak).unwrap_or_default() + added
    }

    /// When the oldest flush began that is under way, and slow already.
    fn overdue(&self) -> Option<Instant> {
        self.under_way.iter().copied().min().filter(|began| began.elapsed() >= SLOW_FLUSH)
    }
}

fn lately(noted: Option<(Instant, Duration)>) -> Option<Duration> {
    noted.filter(|(at, _)| at.elapsed() < LATELY).map(|(_, duration)| duration)
}

impl Disk {
    pub(crate) fn new(medium: Arc<dyn Medium>) -> Disk {
        Disk { medium, record: Mutex::default() }
    }

    /// Whether a flush is under way, or has ended within the last `period`.
    pub fn has_flushed_within(&self, period: Duration) -> bool {
        let record = self.record.lock();
        !record.under_way.is_empty() || record.last_flush.is_some_and(|ended| ended.elapsed() < period)
    }

    /// How long the slowest recent flush took: what a mirror on an equally busy disk should be forgiven.
    pub fn slowest_flush_lately(&self) -> Option<Duration> {
        let record = self.record.lock();
        lately(record.slowest_flush).max(record.overdue().map(|began| began.elapsed()))
    }

    /// Tells a disk that has become slow from one that hesitated once.
    pub fn slow_streak(&self) -> Duration {
        let record = self.record.lock();
        let so_far = record.overdue().map(|began| record.streak_with(began, Instant::now()));
        so_far.or(lately(record.slow_streak)).unwrap_or_default()
    }

    /// How long it has been too full for the logs, or failing writes.
    pub(crate) fn unfit_for(&self) -> Duration {
        self.record.lock().unfit_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(crate) fn flush(&self, file: &File) -> io::Result<()> {
        self.timed(|| self.medium.flush_file(file))
    }

    pub(crate) fn flush_folder(&self, folder: &Path) -> io::Result<()> {
        self.timed(|| self.medium.flush_folder(folder))
    }

    fn timed(&self, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let began = Instant::now();
        self.record.lock().under_way.push(began);
        let result = self.observe(watched(DiskWork::Flush, flush));
        let mut record = self.record.lock();
        let this = record.under_way.iter().position(|other| *other == began);
        record.under_way.swap_remove(this.expect("only this call removes what it added"));
        result.map(|()| record.note_flush(began, Instant::now()))
    }

    pub(crate) fn write<T>(&self, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.observe(watched(DiskWork::Write, call))
    }

    /// Notes the result of a write. A lack of space is left to [`Disk::examine`], since a rollback may cure it.
    fn observe<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::StorageFull) {
            self.record.lock().last_failure = Some(Instant::now());
        }
        result
    }

    pub(crate) fn examine(&self, folder: &Path) {
        let has_room = free_bytes(folder).is_ok_and(|free| free >= MIN_FREE_BYTES);
        let mut record = self.record.lock();
        let is_fit = has_room && record.last_failure.is_none_or(|at| at.elapsed() >= LATELY);
        record.unfit_since = if is_fit { None } else { record.unfit_since.or(Some(Instant::now())) };
    }
}

/// Refuses to let a data file in `folder` take the disk below the floor of its claim.
pub(crate) fn check_room(folder: &Path, bytes: u64, claim: Claim) -> io::Result<()> {
    if free_and_total(folder)?.room_for(claim) < bytes { Err(no_space()) } else { Ok(()) }
}

/// Refuses to let a write set or a checkpoint take the last of the room that is kept for logs.
pub(crate) fn check_room_to_log(log: &Path, bytes: u64) -> io::Result<()> {
    free_bytes_to_log(bytes).map_or(Ok(()), |wanted| if free_bytes(log)? < wanted { Err(no_space()) } else { Ok(()) })
}

/// What must be free for that. A short record needs nothing.
pub(crate) fn free_bytes_to_log(bytes: u64) -> Option<u64> {
    (bytes > SHORT_RECORD_BYTES).then_some(ROOM_PER_LOGGED_BYTE * bytes + KEPT_FOR_SHORT_RECORDS_BYTES)
}

/// The same for another copy's log, which is on the disk already.
pub(crate) fn free_bytes_to_adopt(bytes: u64) -> Option<u64> {
    (bytes > SHORT_RECORD_BYTES).then_some(2 * bytes + KEPT_FOR_SHORT_RECORDS_BYTES)
}

pub(crate) fn no_space() -> io::Error {
    io::Error::new(ErrorKind::StorageFull, "could not extend file: No space left on device")
}

pub(crate) fn free_bytes(folder: &Path) -> io::Result<u64> {
    free_and_total(folder).map(|space| space.free_bytes)
}

/// Leaves the device out, which saves each write a call.
pub(crate) fn free_and_total(folder: &Path) -> io::Result<DiskSpace> {
    let space = watched(DiskWork::Read, || Ok(nix::sys::statvfs::statvfs(folder)?))?;
    let [free_bytes, total_bytes] = [space.blocks_available(), space.blocks()].map(|it| it * space.fragment_size());
    Ok(DiskSpace { free_bytes, total_bytes, ..DiskSpace::default() })
}

/// The disk that holds a folder.
pub fn measure_disk(folder: &Path) -> io::Result<DiskSpace> {
    Ok(DiskSpace { device: folder.metadata()?.dev(), ..free_and_total(folder)? })
}

#[cfg(test)]
mod tests {
    use model::{SqlError, SqlState};

    use super::*;

    #[test]
    fn a_slow_streak_counts_overlapping_flushes_once_and_ends_with_a_quick_one() {
        let mut record = Record::default();
        let start = Instant::now();
        let mut streak_after = |began, ended| {
            record.note_flush(start + Duration::from_secs(began), start + Duration::from_secs(ended));
            record.slow_streak.map(|(_, streak)| streak.as_secs())
        };
        let streaks = [streak_after(0, 2), streak_after(1, 3), streak_after(5, 6), streak_after(6, 6)];
        assert_eq!(streaks, [Some(2), Some(3), Some(4), None]);
    }

    #[test]
    fn a_slow_flush_counts_before_it_has_ended() {
        let disk = Disk::new(crate::Settings::default().medium);
        let wait = Duration::from_secs(3);
        disk.record.lock().under_way.push(Instant::now() - wait);
        assert!(disk.slow_streak() >= wait && disk.slowest_flush_lately() >= Some(wait));
    }

    #[test]
    fn a_file_that_would_fit_but_leave_the_logs_no_room_is_refused() {
        let folder = std::env::temp_dir();
        check_room(&folder, 1, Claim::Rewrite).unwrap();
        let refusal = check_room(&folder, free_bytes(&folder).unwrap() - 1, Claim::Rewrite).unwrap_err();
        assert_eq!(SqlError::from(refusal).state, SqlState::DISK_FULL);
    }
}
