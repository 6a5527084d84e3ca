//! Copies what can be read of a file that is sound on no copy, nor in the archive.
//!
//! A copy that lacks a file is never promoted, so one bad block would leave all of a segment's tables without failover. With the
//! primary's damaged bytes it is as good as the primary. Each block has a checksum of its own, so a query that needs a bad one fails.
//! The file is marked as damaged, so its repair is still tried, and no other copy is dropped on the strength of this one.
//!
//! A file that the primary has lost, wholly or mostly, is filled with zeros in the same way. That waits until it is one of the last few.
//! If the last copy restarts without a file, the segment has no primary. It then salvages from itself. One that
//! was still being filled does not, since nothing was lost and its source has only to return.
//!
//! Invariant: files are taken from no other copy than the primary, and only while their source can read most of them. So a dead disk, or
//! a mirror that lacks the file too, never makes this one look whole.

use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use model::call::{Call, TrafficClass};
use model::{Claim, Result, SegmentId, SqlError};
use protocol::Place;
use storage::{Condition, FileId, FileRecord};
use tokio::time::Instant;

use crate::blocking;
use crate::peers::{self, CHUNK_BYTES, Peers};
use crate::server::{Server, check_segment};

/// The unit in which a disk fails to read.
const SECTOR_BYTES: usize = 4096;
const MAX_UNREADABLE_BYTES: u64 = 1 << 20;
const MAX_LOST_FILES: u64 = 16;
/// A file that the primary has merely reclaimed leaves this copy's manifest well within this time.
const LOST_AFTER: Duration = Duration::from_secs(10);

/// Has the mirror take a file that was damaged already when a restore brought it to the primary.
pub struct TakeRemains {
    pub(crate) segment: SegmentId,
    pub(crate) file: Arc<FileRecord>,
}

impl Call for TakeRemains {
    type Reply = ();
    const NAME: &'static str = "take_remains";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
}

pub async fn send_to_mirror(server: &Server, file: Arc<FileRecord>) -> Result<()> {
    let mut changes = server.replica.subscribe();
    let mirror = changes.borrow().membership().mirror;
    let interrupted = || SqlError::interrupted(format!("segment {} lost its mirror", server.segment));
    let call = TakeRemains { segment: server.segment, file };
    let place = mirror.ok_or_else(interrupted)?.place;
    tokio::select! {
        taken = server.peers.call(place, &call) => Ok(taken?),
        _ = changes.wait_for(|replica| replica.membership().mirror != mirror) => Err(interrupted()),
    }
}

pub async fn take_remains(server: Arc<Server>, call: TakeRemains) -> Result<()> {
    check_segment(server.segment, call.segment)?;
    salvage(&server, &call.file).await
}

/// Takes a file of which nearly all can be read.
pub async fn salvage(server: &Server, file: &Arc<FileRecord>) -> Result<()> {
    let primary = primary_of(server).ok_or_else(|| SqlError::interrupted("the segment has no primary"))?;
    let source = Source::on(primary, server, file, MAX_UNREADABLE_BYTES.min(file.length / 2));
    if !source.has_file().await? {
        return Err(SqlError::interrupted(format!("the primary cannot read file {}", file.id)));
    }
    copy(server, source).await
}

/// The few files that backfill has been unable to get.
pub struct LostFiles {
    /// With their source, and since when it has been just those.
    unobtainable: Option<((Place, Vec<FileId>), Instant)>,
    /// Only another copy's manifest can name files that this one has never had.
    adoptions_seen: u64,
    is_backfilling: bool,
}

impl LostFiles {
    pub fn at_start(server: &Server) -> LostFiles {
        LostFiles { unobtainable: None, adoptions_seen: 0, is_backfilling: server.store.backfill_marker().exists() }
    }

    /// Called before each pass of backfill. The marker is not flushed, since it decides only which error a query gets.
    pub async fn note_backfill(&mut self, server: &Server) {
        let adoptions = server.store.adoptions();
        let has_adopted = std::mem::replace(&mut self.adoptions_seen, adoptions) < adoptions;
        let is_backfilling = (self.is_backfilling || has_adopted) && server.store.file_counts().missing > 0;
        if std::mem::replace(&mut self.is_backfilling, is_backfilling) != is_backfilling {
            let marker = server.store.backfill_marker();
            let mark = move || Ok(if is_backfilling { fs::write(marker, "") } else { fs::remove_file(marker) }?);
            if let Err(error) = blocking(mark).await {
                tracing::debug!(%error, "could not note whether this copy is being filled");
            }
        }
    }

    /// Called after each pass of backfill. Takes whatever the primary still has of the files that nobody supplies.
    pub async fn review(&mut self, server: &Server) -> Result<()> {
        let before = self.unobtainable.take();
        let is_needed = (primary_of(server).is_none() && !self.is_backfilling) || server.replica.borrow().is_member();
        if !(1..=MAX_LOST_FILES).contains(&server.store.file_counts().missing) || !is_needed {
            return Ok(());
        }
        let missing = server.store.files_that_are(Condition::Missing);
        let primary = primary_of(server).unwrap_or_else(|| server.replica.borrow().me().place);
        let lost = (primary, missing.iter().map(|file| file.id).collect());
        let since = before.filter(|(known, _)| *known == lost).map_or_else(Instant::now, |(_, since)| since);
        if since.elapsed() < LOST_AFTER {
            self.unobtainable = Some((lost, since));
        } else if has_other_files(primary, server, missing.len()).await? {
            for file in &missing {
                copy(server, Source::on(primary, server, file, file.length)).await?;
            }
        }
        Ok(())
    }
}

fn primary_of(server: &Server) -> Option<Place> {
    server.replica.borrow().membership().primary.map(|primary| primary.place)
}

/// Whether the primary can still read `count` of the files that this copy has.
async fn has_other_files(primary: Place, server: &Server, count: usize) -> Result<bool> {
    let held = [Condition::Sound, Condition::Unverified].map(|condition| server.store.files_that_are(condition));
    let sample: Vec<_> = held.iter().flatten().filter(|file| file.inline.is_none()).take(count).collect();
    for file in &sample {
        if !Source::on(primary, server, file, 0).has_file().await? {
            return Ok(false);
        }
    }
    Ok(sample.len() == count)
}

async fn copy(server: &Server, mut source: Source<'_>) -> Result<()> {
    let file = source.file;
    let mut draft = server.fetcher.new_draft(Claim::Committed).await?;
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
    file: &'a Arc<FileRecord>,
    unreadable_bytes: u64,
    max_unreadable_bytes: u64,
}

impl<'a> Source<'a> {
    fn on(primary: Place, server: &'a Server, file: &'a Arc<FileRecord>, max_unreadable_bytes: u64) -> Source<'a> {
        Source { peers: &server.peers, primary, file, unreadable_bytes: 0, max_unreadable_bytes }
    }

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
        // The rest of a file that is mostly lost is not worth a call for each sector.
        let unit = if self.unreadable_bytes > MAX_UNREADABLE_BYTES { CHUNK_BYTES } else { SECTOR_BYTES };
        for sector in pieces(chunk, unit) {
            if let Some(read) = self.read(&sector).await? {
                bytes.extend(read);
                continue;
            }
            let length = sector.end - sector.start;
            self.unreadable_bytes += length;
            if self.unreadable_bytes > self.max_unreadable_bytes {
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
        match self
            .peers
            .file_chunk(&peers::Source::Copy(self.primary), TrafficClass::Files, self.file.id, range.start, range.end)
            .await
        {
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
