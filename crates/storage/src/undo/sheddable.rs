//! Counts what giving up history would free.
//!
//! Invariant: a file counts only if its last link would go. So one that a table, a clone or a named snapshot also has
//! counts for nothing, and one that several chunks name counts with the latest of them.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use model::{CommitNumber, Result};
use protocol::Retention;

use super::Chunk;
use super::chunk::INDEX;
use crate::FileId;

/// The unit of [`MetadataExt::blocks`].
const BLOCK_BYTES: u64 = 512;

/// Each floor to which history could be raised, in ascending order, with all the bytes that would then be free.
#[derive(Debug, Default)]
pub(super) struct Sheddable(Vec<(CommitNumber, u64)>);

impl Sheddable {
    /// Looks at every file of the chunks.
    pub fn count(mut chunks: Vec<Arc<Chunk>>, retention: &Retention) -> Sheddable {
        chunks.retain(|chunk| chunk.id.through > retention.floor);
        chunks.sort_by_key(|chunk| chunk.id.through);
        let mut links_gone = HashMap::new();
        let mut bytes = 0;
        let mut floors = Vec::new();
        for chunk in chunks {
            // One that cannot be read promises nothing.
            bytes += bytes_freed_with(&chunk, retention, &mut links_gone).unwrap_or(0);
            floors.push((chunk.id.through, bytes));
        }
        Sheddable(floors)
    }

    pub fn bytes(&self) -> u64 {
        self.0.last().map_or(0, |(_, bytes)| *bytes)
    }

    /// The lowest floor that frees so much.
    pub fn floor_for(&self, wanted_bytes: u64) -> Option<CommitNumber> {
        self.0.iter().find(|(_, bytes)| *bytes >= wanted_bytes.max(1)).map(|(floor, _)| *floor)
    }
}

/// `links_gone` counts, for each inode, the links that go with this chunk and the earlier ones.
fn bytes_freed_with(chunk: &Chunk, retention: &Retention, links_gone: &mut HashMap<u64, u64>) -> Result<u64> {
    let is_kept_in_part = retention.names_any(CommitNumber(0)..chunk.id.through);
    let mut kept_files = HashSet::new();
    let mut bytes = 0;
    if is_kept_in_part {
        for frame in chunk.frames()? {
            let frame = frame?;
            if retention.names_any(frame.snapshots.clone()) {
                kept_files.extend(frame.data_files()?.iter().map(|file| file.id));
            } else {
                bytes += frame.bytes();
            }
        }
    }
    for entry in fs::read_dir(chunk.path_of(""))? {
        let entry = entry?;
        let name = entry.file_name();
        let is_kept = match name.to_str().and_then(FileId::from_name) {
            Some(file) => kept_files.contains(&file),
            None => is_kept_in_part || name != INDEX,
        };
        if is_kept {
            continue;
        }
        let metadata = entry.metadata()?;
        let gone = links_gone.entry(metadata.ino()).or_default();
        *gone += 1;
        if *gone == metadata.nlink() {
            bytes += metadata.blocks() * BLOCK_BYTES;
        }
    }
    Ok(bytes)
}
