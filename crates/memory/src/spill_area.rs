//! Where a process spills, and whether that disk works.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use model::{Result, SqlError};
use nix::errno::Errno;

use crate::spill_extents::Descriptors;
use crate::spill_quota::SpillQuota;

/// The folder that a process spills in.
pub(crate) struct SpillArea {
    pub(crate) dir: PathBuf,
    pub(crate) quota: SpillQuota,
    pub(crate) descriptors: Descriptors,
    /// Whether the disk has failed a spill since it was last tried.
    is_suspect: AtomicBool,
}

impl SpillArea {
    pub(crate) fn new(dir: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            dir,
            quota: SpillQuota::default(),
            descriptors: Descriptors::new(),
            is_suspect: AtomicBool::new(false),
        })
    }

    pub(crate) fn used(&self) -> u64 {
        self.quota.used()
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
}

fn is_disk_failure(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem || error.raw_os_error() == Some(Errno::EIO as i32)
}
