//! Copies what can be read of a file that is sound on no copy.
//!
//! A copy that lacks a file is never promoted, so one bad block would leave all of a segment's tables without failover. With the
//! primary's damaged bytes it is as good as the primary. Each block has a checksum of its own, so a query that needs a bad one fails.
//! The file is marked as damaged, so its repair is still tried, and no other copy is dropped on the strength of this one.
//!
//! Invariant: only the primary's file is taken, and only if nearly all of it can be read. So a dead disk, or a copy that lacks the
//! file too, never makes this one look whole.

use std::ops::Range;
use std::sync::Arc;

use model::call::TrafficClass;
use model::{Result, SqlError};
use protocol::Place;
use storage::FileRecord;

use crate::blocking;
use crate::peers::{CHUNK_BYTES, Peers};
use crate::server::Server;

/// The unit in which a disk fails to read.
const SECTOR_BYTES: usize = 4096;
const MAX_UNREADABLE_BYTES: u64 = 1 << 20;

pub async fn salvage(server: &Server, file: &Arc<FileRecord>) -> Result<()> {
    let primary = server.replica.borrow().membership().primary;
    let primary = primary.ok_or_else(|| SqlError::interrupted("the segment has no primary"))?.place;
    let mut source = Source { peers: &server.peers, primary, file, unreadable_bytes: 0 };
    if !source.has_file().await? {
        return Err(SqlError::interrupted(format!("the primary cannot read file {}", file.id)));
    }
    let mut draft = server.fetcher.new_draft().await?;
    for chunk in pieces(0..file.length, CHUNK_BYTES) {
        let bytes = source.read_around_bad_sectors(chunk).await?;
        draft = server.fetcher.append(draft, bytes.into()).await?;
    }
    tracing::warn!(file = %file.id, "no copy could supply a sound file, so this one keeps what the primary has");
    let file = file.clone();
    blocking(move || Ok(draft.publish_salvaged(&file)?)).await
}

struct Source<'a> {
    peers: &'a Peers,
    primary: Place,
    file: &'a FileRecord,
    unreadable_bytes: u64,
}

impl Source<'_> {
    /// A file that has been removed, or is on a dead disk, is not worth a call for each sector.
    async fn has_file(&self) -> Result<bool> {
        let last_byte = self.file.length.saturating_sub(1)..self.file.length;
        Ok(self.read(&(0..1)).await?.is_some() || self.read(&last_byte).await?.is_some())
    }

    /// A sector that the primary cannot read is filled with zeros.
    async fn read_around_bad_sectors(&mut self, chunk: Range<u64>) -> Result<Vec<u8>> {
        if let Some(bytes) = self.read(&chunk).await? {
            return Ok(bytes);
        }
        let mut bytes = Vec::new();
        for sector in pieces(chunk, SECTOR_BYTES) {
            if let Some(read) = self.read(&sector).await? {
                bytes.extend(read);
                continue;
            }
            let length = sector.end - sector.start;
            self.unreadable_bytes += length;
            if self.unreadable_bytes > MAX_UNREADABLE_BYTES.min(self.file.length / 2) {
                return Err(SqlError::corrupted(format!("too much of file {} cannot be read", self.file.id)));
            }
            bytes.resize(bytes.len() + length as usize, 0);
        }
        Ok(bytes)
    }

    /// Returns `None` if the primary cannot read the range, and fails if it does not answer.
    async fn read(&self, range: &Range<u64>) -> Result<Option<Vec<u8>>> {
        let silent = || SqlError::interrupted("the primary does not answer");
        if self.peers.was_silent_lately(self.primary) {
            return Err(silent());
        }
        match self.peers.file_chunk(self.primary, TrafficClass::Files, self.file.id, range.start, range.end).await {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(_) if self.peers.was_silent_lately(self.primary) => Err(silent()),
            Err(_) => Ok(None),
        }
    }
}

fn pieces(whole: Range<u64>, bytes: usize) -> impl Iterator<Item = Range<u64>> {
    let end = whole.end;
    whole.step_by(bytes).map(move |start| start..end.min(start + bytes as u64))
}
