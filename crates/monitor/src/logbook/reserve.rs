//! Room that is set aside for the book of changes. A DROP TABLE needs its entry, and may be the way out of a full disk.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::PathBuf;

const BYTES: u64 = 1 << 20;
/// What a write may need besides its own bytes.
const SLACK_BYTES: u64 = 16 << 10;

pub(super) struct Reserve(pub PathBuf);

impl Reserve {
    /// Makes a write of so many bytes. If the disk is full, it gives up that much room, and tries again.
    pub fn cover(&self, bytes: usize, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let held = fs::metadata(&self.0).map_or(0, |file| file.len());
        let open = || OpenOptions::new().append(true).create(true).open(&self.0);
        match write() {
            Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                open()?.set_len(held.saturating_sub(bytes as u64 + SLACK_BYTES))?;
                write()
            }
            Ok(()) if held < BYTES => {
                // Zeros would take no room on a file system that compresses.
                let mut filling = vec![0u8; (BYTES - held) as usize];
                rand::fill(&mut filling[..]);
                let _tried_again_next_time = open().and_then(|mut file| file.write_all(&filling));
                Ok(())
            }
            outcome => outcome,
        }
    }
}
