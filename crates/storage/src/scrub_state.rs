//! The file in which the scrub records how far it has come.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use model::codec;
use xxhash_rust::xxh3::xxh3_64;

use crate::FileId;

const FILE: &str = "scrub";

/// What the scrub remembers across a restart. It is not flushed, since losing it only makes a pass begin again.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ScrubState {
    pub last_complete: Option<SystemTime>,
    /// The last file that the pass under way has checked.
    pub cursor: Option<FileId>,
    /// The files that await repair, so that a restart does not make the copy look sound. Sorted.
    pub damaged: Vec<FileId>,
}

impl ScrubState {
    pub fn read(folder: &Path) -> Option<ScrubState> {
        let bytes = fs::read(folder.join(FILE)).ok()?;
        let (hash, payload) = bytes.split_first_chunk()?;
        let (state, rest) = codec::from_prefix(payload).ok()?;
        (u64::from_le_bytes(*hash) == xxh3_64(&payload[..payload.len() - rest.len()])).then_some(state)
    }

    /// Overwrites it in place, which works on a full disk too. What is left of a longer state is ignored.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        let payload = codec::to_bytes(self)?;
        let file = File::options().write(true).create(true).truncate(false).open(folder.join(FILE))?;
        file.write_all_at(&[&xxh3_64(&payload).to_le_bytes()[..], &payload].concat(), 0)
    }
}

/// When the copy in `folder` last finished a pass, whether or not it is running.
pub fn last_scrub(folder: &Path) -> Option<SystemTime> {
    ScrubState::read(folder)?.last_complete
}
