//! Shares a process's room for temporary files among its queries and sessions.
//!
//! The quota is half of what the disk would have free without those files, apart from its reserve.
//! When it runs out, the account that holds the most fails. If that is not the one that is writing, it may be an idle
//! session or a query that is waiting, so its files are *revoked*: they are emptied at once, and fail at their next use.
//! A query that may fit without its neighbours is run again as if it had been refused memory, and so with fewer of them.
//!
//! Invariant: nothing that was read from a revoked file is returned, since a hole would pass for an empty page.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use disk::{FileRange, REQUEST_BYTES};
use memory::{Account, Service, charge_to_process};
use model::{Result, Retry, SqlError, SqlState};
use parking_lot::Mutex;

use crate::area::SpillArea;
use crate::extents::Backing;
use crate::spares::History;

/// The disk's free space is looked at each time that temporary files have grown by this much.
const QUOTA_STRIDE: u64 = 256 << 10;
const DISK_BLOCK_BYTES: u64 = 4096;

/// Where an account's temporary files go.
#[derive(Clone)]
pub(crate) struct SpillOwner {
    pub area: Arc<SpillArea>,
    pub account: u64,
    pub service: Arc<Service>,
}

impl SpillOwner {
    pub fn of(account: &Account) -> Self {
        Self { area: SpillArea::of(account.broker()), account: account.id(), service: account.service().clone() }
    }
}

/// The temporary files of a process.
#[derive(Default)]
pub(crate) struct SpillQuota {
    used: AtomicU64,
    /// By their addresses.
    files: Mutex<HashMap<usize, Weak<TemporaryFile>>>,
    /// Held while the quota is checked, so that two writers do not each revoke files for the same shortage.
    turn: Mutex<()>,
}

impl SpillQuota {
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// `free_bytes` is what the disk has left for temporary files. Fails if `account` is the one that must give way.
    fn enforce(&self, account: u64, free_bytes: u64) -> Result<()> {
        let quota = (self.used() + free_bytes) / 2;
        if self.used() <= quota {
            return Ok(());
        }
        let files: Vec<_> = self.files.lock().values().filter_map(Weak::upgrade).collect();
        let mut held = HashMap::<u64, u64>::new();
        for file in &files {
            *held.entry(file.owner.account).or_default() += file.counted.load(Relaxed);
        }
        let own = held.remove(&account).unwrap_or(0);
        let retry = |bytes: u64| if bytes <= quota / 4 * 3 { Retry::WithMoreMemory } else { Retry::Never };
        while self.used() > quota {
            // Nobody is failed for the sake of an account that would not fit even alone.
            let larger = held.iter().filter(|(_, bytes)| **bytes > own && own <= quota);
            let Some((&largest, &bytes)) = larger.max_by_key(|(_, bytes)| **bytes) else {
                let detail = format!("They take {} MiB in one process, which is too much of its disk.", own >> 20);
                return Err(over_quota(detail).retry(retry(own)));
            };
            held.remove(&largest);
            files.iter().filter(|file| file.owner.account == largest).for_each(|file| file.revoke(retry(bytes)));
        }
        Ok(())
    }
}

fn over_quota(detail: String) -> SqlError {
    SqlError::new(SqlState::DISK_FULL, "temporary files exceed their quota").detail(detail).hint(
        "Filter earlier or select fewer columns, check that no join lacks its condition, and close unused cursors.",
    )
}

/// A file without a name, whose bytes count against the quota.
pub(crate) struct TemporaryFile {
    owner: SpillOwner,
    backing: Backing,
    history: History,
    /// What it adds to [`SpillQuota::used`].
    counted: AtomicU64,
    /// Set when it is revoked, to what its query is to do.
    revocation: Mutex<Option<Retry>>,
}

impl TemporaryFile {
    pub fn new(owner: &SpillOwner) -> Result<Arc<TemporaryFile>> {
        Self::reusing(owner, 0)
    }

    /// It may be a [spare](crate::spares) of up to so many bytes, and then what has not been written reads as anything.
    pub fn reusing(owner: &SpillOwner, max_spare_bytes: u64) -> Result<Arc<TemporaryFile>> {
        charge_to_process(|| {
            let area = &owner.area;
            let (backing, history) = match area.spares.take(max_spare_bytes) {
                Some(spare) => spare,
                None => (area.write(|| area.descriptors.open(&area.dir))?, History::of_new_file()),
            };
            let (counted, revocation) = Default::default();
            let file = Arc::new(TemporaryFile { owner: owner.clone(), backing, history, counted, revocation });
            area.quota.files.lock().insert(Arc::as_ptr(&file).addr(), Arc::downgrade(&file));
            Ok(file)
        })
    }

    /// It differs from that of every earlier use of the same file.
    pub fn checksum_seed(&self) -> u32 {
        self.history.uses
    }

    /// Makes room for it to be `length` bytes long. Calls must not overlap.
    pub fn grow_to(&self, length: u64) -> Result<()> {
        self.check()?;
        let SpillOwner { area, account, service } = &self.owner;
        let more = length.next_multiple_of(DISK_BLOCK_BYTES).saturating_sub(self.counted.load(Relaxed));
        let before = area.quota.used.fetch_add(more, Relaxed);
        self.counted.fetch_add(more, Relaxed);
        let own = service.temp_file_bytes.fetch_add(more, Relaxed) + more;
        if let Some(limit) = service.terms().temp_file_limit.filter(|limit| own > *limit) {
            self.uncount(more);
            let message = format!("temporary file size exceeds temp_file_limit ({}kB)", limit >> 10);
            return Err(SqlError::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message));
        }
        if before / QUOTA_STRIDE == (before + more) / QUOTA_STRIDE {
            return Ok(());
        }
        let outcome = charge_to_process(|| {
            let _turn = area.quota.turn.lock();
            let room = area.free_bytes()?;
            area.spares.note_room(room);
            self.check()?;
            area.quota.enforce(*account, room.saturating_sub(more))
        });
        // Otherwise the next writer would find the stride crossed, and not look.
        outcome.inspect_err(|_| self.uncount(more))
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.owner.area.write(|| self.backing.write_all_at(bytes, offset))?;
        self.check()
    }

    /// In a new file, what was never written reads as zeroes, if something beyond it was.
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<()> {
        let read = self.backing.read_exact_at(bytes, offset);
        self.check()?;
        self.owner.area.observe(read)
    }

    /// Like [`Self::read_at`], for bytes after which the next will soon be read. A miss fetches a whole request's worth.
    pub fn read_on_from(&self, bytes: &mut [u8], offset: u64) -> Result<()> {
        let end = offset + bytes.len() as u64;
        let window = offset..end.max(offset - offset % DISK_BLOCK_BYTES + REQUEST_BYTES);
        self.request_if_missing(offset..end, std::iter::once(window))?;
        self.read_at(bytes, offset)
    }

    /// If the `needed` bytes are not cached, waits until all of some windows have come from the disk.
    pub fn request_if_missing(&self, needed: Range<u64>, windows: impl Iterator<Item = Range<u64>>) -> Result<()> {
        let Some(account) = disk::has_missed_lately().then(memory::current_account).flatten() else { return Ok(()) };
        let on_disk = |bytes| self.owner.area.observe(self.backing.on_disk(bytes));
        if on_disk(needed)?.iter().all(FileRange::is_cached) {
            return Ok(());
        }
        let length = self.counted.load(Relaxed);
        let mut requests = Vec::new();
        for window in windows {
            requests.extend(on_disk(window.start.min(length)..window.end.min(length))?);
        }
        disk::read_ahead(&account, &requests).wait()
    }

    fn check(&self) -> Result<()> {
        let Some(retry) = *self.revocation.lock() else { return Ok(()) };
        let detail = "They were the largest in their process when its disk ran short, and were removed.";
        Err(over_quota(detail.to_owned()).retry(retry))
    }

    fn revoke(&self, retry: Retry) {
        *self.revocation.lock() = Some(retry);
        self.backing.empty();
        self.uncount(u64::MAX);
    }

    fn uncount(&self, max_bytes: u64) {
        let before = self.counted.update(Relaxed, Relaxed, |counted| counted.saturating_sub(max_bytes));
        self.owner.area.quota.used.fetch_sub(before.min(max_bytes), Relaxed);
        self.owner.service.temp_file_bytes.fetch_sub(before.min(max_bytes), Relaxed);
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        let area = &self.owner.area;
        let is_sound = self.revocation.lock().is_none() && !area.is_suspect.load(Relaxed);
        area.spares.give_back(self.backing.share().filter(|_| is_sound), self.history, self.counted.load(Relaxed));
        self.uncount(u64::MAX);
        self.owner.area.quota.files.lock().remove(&std::ptr::from_ref(self).addr());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// One file for each of some accounts, which are numbered from zero.
    fn files_of<const N: usize>(mebibytes: [u64; N]) -> (Arc<SpillArea>, [Arc<TemporaryFile>; N]) {
        let area = SpillArea::of(Account::standalone(0).broker());
        let files = std::array::from_fn(|account| {
            let file = TemporaryFile::new(&SpillOwner {
                area: area.clone(),
                account: account as u64,
                service: Arc::default(),
            })
            .unwrap();
            file.grow_to(mebibytes[account] * MIB).unwrap();
            file.write_at(&[7], 0).unwrap();
            file
        });
        (area, files)
    }

    fn first_byte(file: &TemporaryFile) -> Result<u8, SqlState> {
        let mut byte = [0];
        file.read_at(&mut byte, 0).map(|()| byte[0]).map_err(|error| error.state)
    }

    #[test]
    fn when_the_quota_runs_out_the_largest_holder_fails_though_it_is_not_writing() {
        let (area, files) = files_of([1, 8, 3]);
        area.quota.enforce(0, 12 * MIB).unwrap();
        assert_eq!(area.quota.enforce(1, 11 * MIB).unwrap_err().state, SqlState::DISK_FULL);
        assert!(files.iter().all(|file| first_byte(file) == Ok(7)));
        area.quota.enforce(0, 11 * MIB).unwrap();
        assert_eq!(files.each_ref().map(|file| first_byte(file)), [Ok(7), Err(SqlState::DISK_FULL), Ok(7)]);
        assert_eq!(area.used(), 4 * MIB);
        drop(files);
        assert_eq!((area.used(), area.quota.files.lock().len()), (0, 0));
    }

    #[test]
    fn only_a_query_that_others_have_left_too_little_room_is_run_again() {
        for (mebibytes, expected) in [([5, 4, 3], Retry::WithMoreMemory), ([10, 1, 1], Retry::Never)] {
            let (area, files) = files_of(mebibytes);
            assert_eq!(area.quota.enforce(0, 11 * MIB).unwrap_err().retry, expected);
            area.quota.enforce(1, 11 * MIB).unwrap();
            assert_eq!(files[0].check().unwrap_err().retry, expected);
        }
    }

    #[test]
    fn a_file_that_does_not_fit_is_refused_before_it_is_written_and_harms_no_other() {
        let (area, [first, second]) = files_of([1, 2]);
        assert_eq!(first.grow_to(1 << 60).unwrap_err().state, SqlState::DISK_FULL);
        assert_eq!((area.used(), first_byte(&second)), (3 * MIB, Ok(7)));
    }
}
