//! Room that is set aside for the book of changes. A DROP TABLE needs its entry, and may be the way out of a full disk.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use nix::sys::statvfs::fstatvfs;

const BYTES: u64 = 1 << 20;
/// The last room on a disk is left to the Raft log, without which no DROP can commit either.
const LEFT_FREE_BYTES: u64 = 2 << 20;
/// What a write may need besides its own bytes.
const SLACK_BYTES: u64 = 16 << 10;

pub(super) struct Reserve(pub PathBuf);

impl Reserve {
    /// Makes a write of so many bytes. If the disk is full, it gives up that much room, and tries again.
    pub fn cover(&self, bytes: usize, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        match write() {
            Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                self.open()?.set_len(self.held().saturating_sub(bytes as u64 + SLACK_BYTES))?;
                write()
            }
            outcome => outcome,
        }
    }

    /// Sets aside what is missing, as far as the disk has room to spare.
    pub fn fill(&self) -> io::Result<()> {
        let missing = BYTES.saturating_sub(self.held());
        if missing == 0 {
            return Ok(());
        }
        let mut file = self.open()?;
        let space = fstatvfs(&file)?;
        let spare = (space.blocks_available() * space.fragment_size()).saturating_sub(LEFT_FREE_BYTES);
        // Zeros would take no room on a file system that compresses.
        let mut filling = vec![0u8; missing.min(spare) as usize];
        rand::fill(&mut filling[..]);
        file.write_all(&filling)
    }

    fn held(&self) -> u64 {
        fs::metadata(&self.0).map_or(0, |file| file.len())
    }

    fn open(&self) -> io::Result<File> {
        // The coordinator's own folder is not made again, if that has been removed.
        if let Some(folder) = self.0.parent().filter(|folder| !folder.exists()) {
            DirBuilder::new().mode(0o700).create(folder)?;
        }
        OpenOptions::new().append(true).create(true).open(&self.0)
    }
}
