//! Where a process spills, and how much it may.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use model::{Result, SqlError, SqlState};
use nix::errno::Errno;

/// The disk's free space is looked at each time that spill files have grown by this much.
pub(crate) const QUOTA_STRIDE: u64 = 64 << 20;

/// The folder that a process spills in.
pub(crate) struct SpillArea {
    pub(crate) dir: PathBuf,
    pub(crate) used: AtomicU64,
    /// Whether the disk has failed a spill since it was last tried.
    is_suspect: AtomicBool,
}

impl SpillArea {
    pub(crate) fn new(dir: PathBuf) -> Arc<Self> {
        Arc::new(Self { dir, used: AtomicU64::new(0), is_suspect: AtomicBool::new(false) })
    }

    pub(crate) fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// A failing disk is a failure of the host, and no fault of the statement, which can be run again.
    pub(crate) fn observe<T>(&self, outcome: io::Result<T>) -> Result<T> {
        outcome.map_err(|error| {
            if !is_disk_failure(&error) {
                return error.into();
            }
            self.is_suspect.store(true, Relaxed);
            SqlError::interrupted(format!("a disk failed under the temporary files in {}: {error}", self.dir.display()))
        })
    }

    pub(crate) fn check_disk(&self) -> io::Result<()> {
        if !self.is_suspect.swap(false, Relaxed) {
            return Ok(());
        }
        let try_the_disk = || {
            let file = tempfile::tempfile_in(&self.dir)?;
            file.write_all_at(&[0], 0)?;
            file.sync_all()?;
            file.read_exact_at(&mut [0], 0)
        };
        try_the_disk().or_else(|error| if is_disk_failure(&error) { Err(error) } else { Ok(()) })
    }

    /// The quota: a process's spill files never take more than they leave free, so commits always have room.
    pub(crate) fn check_quota(&self, before: u64, after: u64) -> Result<()> {
        if before / QUOTA_STRIDE == after / QUOTA_STRIDE {
            return Ok(());
        }
        let disk = nix::sys::statvfs::statvfs(&self.dir).map_err(io::Error::from)?;
        if after <= disk.blocks_available() * disk.fragment_size() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::DISK_FULL, "temporary files exceed their quota")
            .detail(format!("They take {} MiB on one segment, which is more than its disk has left.", after >> 20))
            .hint("Filter earlier or select fewer columns, and check that no join lacks its condition."))
    }
}

fn is_disk_failure(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem || error.raw_os_error() == Some(Errno::EIO as i32)
}
