//! Where a process spills, and how much it may.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use model::{Result, SqlError, SqlState};

/// The disk's free space is looked at each time that spill files have grown by this much.
pub(crate) const QUOTA_STRIDE: u64 = 64 << 20;

/// The folder that a process spills in.
pub(crate) struct SpillArea {
    pub(crate) dir: PathBuf,
    pub(crate) used: AtomicU64,
}

impl SpillArea {
    pub(crate) fn new(dir: PathBuf) -> Arc<Self> {
        Arc::new(Self { dir, used: AtomicU64::new(0) })
    }

    pub(crate) fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// The quota: a process's spill files never take more than they leave free, so commits always have room.
    pub(crate) fn check_quota(&self, before: u64, after: u64) -> Result<()> {
        if before / QUOTA_STRIDE == after / QUOTA_STRIDE {
            return Ok(());
        }
        let disk = nix::sys::statvfs::statvfs(&self.dir).map_err(std::io::Error::from)?;
        if after <= disk.blocks_available() * disk.fragment_size() {
            return Ok(());
        }
        Err(SqlError::new(SqlState::DISK_FULL, "temporary files exceed their quota")
            .detail(format!("They take {} MiB on one segment, which is more than its disk has left.", after >> 20))
            .hint("Filter earlier or select fewer columns, and check that no join lacks its condition."))
    }
}
