//! Where a process spills, and whether that disk works.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use disk::{DiskWork, lacks_descriptors, note_failure, watched};
use memory::Broker;
use model::{DiskSpace, Result, SqlError};
use nix::errno::Errno;
use nix::sys::statvfs::{Statvfs, statvfs};

use crate::extents::Descriptors;
use crate::quota::SpillQuota;
use crate::spares::Spares;

const MIN_BYTES_FOR_A_TRIAL: u64 = 32 << 20;
/// One statement may need this many files at once, on the copies of one host.
const MIN_FREE_INODES: u64 = 64;

/// The folder that a process spills in.
pub struct SpillArea {
    pub(crate) dir: PathBuf,
    pub(crate) quota: SpillQuota,
    pub(crate) descriptors: Descriptors,
    pub(crate) spares: Arc<Spares>,
    /// Whether the disk has failed a spill since it was last tried.
    pub(crate) is_suspect: AtomicBool,
}

impl SpillArea {
    pub fn of(broker: &Broker) -> Arc<Self> {
        broker.spill_area(|dir| Self {
            dir: dir.to_owned(),
            quota: SpillQuota::default(),
            descriptors: Descriptors::new(),
            spares: Arc::default(),
            is_suspect: AtomicBool::new(false),
        })
    }

    /// The bytes that its files take on disk.
    pub fn used(&self) -> u64 {
        self.quota.used()
    }

    /// What the disk has left for temporary files.
    pub(crate) fn free_bytes(&self) -> Result<u64> {
        let disk = self.read(|| statvfs(&self.dir).map_err(io::Error::from))?;
        let [free_bytes, total_bytes] = [disk.blocks_available(), disk.blocks()].map(|it| it * disk.fragment_size());
        Ok(DiskSpace { free_bytes, total_bytes, ..DiskSpace::default() }.room_for_spills())
    }

    pub(crate) fn read<T>(&self, call: impl FnOnce() -> io::Result<T>) -> Result<T> {
        self.observe(watched(DiskWork::Read, call))
    }

    pub(crate) fn write<T>(&self, call: impl FnOnce() -> io::Result<T>) -> Result<T> {
        self.observe(watched(DiskWork::Write, call))
    }

    /// A failing disk is a failure of the host, and no fault of the statement, which can be run again.
    pub(crate) fn observe<T>(&self, outcome: io::Result<T>) -> Result<T> {
        outcome.map_err(|error| {
            let is_out_of_inodes = error.kind() == io::ErrorKind::StorageFull
                && statvfs(&self.dir).is_ok_and(|disk| !lacks_bytes(&disk) && lacks_inodes(&disk));
            if !is_disk_failure(&error) && !is_out_of_inodes {
                return error.into();
            }
            self.is_suspect.store(true, Relaxed);
            SqlError::interrupted(format!("a disk failed under the temporary files in {}: {error}", self.dir.display()))
        })
    }

    /// Fails if the disk has failed a spill since the last call, and now fails a trial write too. May wait for the disk.
    pub fn check_disk(&self) -> io::Result<()> {
        if !self.is_suspect.swap(false, Relaxed) {
            return Ok(());
        }
        self.write_and_read_back(true).or_else(|error| if is_disk_failure(&error) { Err(error) } else { Ok(()) })
    }

    /// Makes, writes and reads back a temporary file, so that [`disk::disk_trouble`] is known though nothing spills.
    ///
    /// A disk that is short of bytes fails no trial, since a rollback may cure that. One that has them and still takes no
    /// file does, as when another program has used up its inodes.
    pub fn try_the_disk(&self, flushes: bool) {
        let trial = || {
            let disk = watched(DiskWork::Read, || Ok(statvfs(&self.dir)?))?;
            if lacks_bytes(&disk) {
                return Ok(());
            }
            if lacks_inodes(&disk) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.write_and_read_back(flushes)
        };
        if trial().is_err_and(|error| !lacks_descriptors(&error)) {
            note_failure();
        }
    }

    fn write_and_read_back(&self, flushes: bool) -> io::Result<()> {
        let file = watched(DiskWork::Write, || tempfile::tempfile_in(&self.dir))?;
        watched(DiskWork::Write, || file.write_all_at(&[0], 0))?;
        if flushes {
            watched(DiskWork::Flush, || file.sync_data())?;
        }
        watched(DiskWork::Read, || file.read_exact_at(&mut [0], 0))
    }
}

fn lacks_bytes(disk: &Statvfs) -> bool {
    disk.blocks_available() * disk.fragment_size() < MIN_BYTES_FOR_A_TRIAL
}

/// Some file systems do not count their inodes.
fn lacks_inodes(disk: &Statvfs) -> bool {
    disk.files() > 0 && disk.files_available() < MIN_FREE_INODES
}

fn is_disk_failure(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem || error.raw_os_error() == Some(Errno::EIO as i32)
}
