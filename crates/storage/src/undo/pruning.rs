//! Keeps the undo log small: merges chunks, and drops what no kept snapshot needs.
//!
//! Both are one rewrite, which reads some chunks and writes the frames that are still needed.
//!
//! Invariant: nothing that a named snapshot needs is dropped, and a chunk's footer admits all else that has been.

use std::collections::BTreeMap;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use model::{CommitNumber, DiskSpace, Result, SqlState};
use protocol::Retention;

use super::chunk::ChunkWriter;
use super::{Chunk, Orders, UndoLog, first_gap, note_left_out};
use crate::Disk;

/// A link costs about as much to make as so many bytes of the index do to write.
const WEIGHT_OF_A_LINK: u64 = 4 << 10;
const MAX_MERGED_WEIGHT: u64 = 64 << 20;
/// A heavier chunk is merged only with others that together weigh half as much, so each frame is copied a few times.
const LIGHT_WEIGHT: u64 = 256 << 10;
/// History is fetched only while a fiftieth of the disk is free, or this much if that is more, but at most a quarter.
const MIN_MARGIN_BYTES: u64 = 2 << 30;

fn weight(chunk: &Chunk) -> u64 {
    chunk.footer.frame_bytes + chunk.footer.files * WEIGHT_OF_A_LINK
}

fn is_worth_merging(chunks: &[Arc<Chunk>], floor: CommitNumber) -> bool {
    let total: u64 = chunks.iter().map(|chunk| weight(chunk)).sum();
    let heaviest = chunks.iter().map(|chunk| weight(chunk)).max().unwrap_or(0);
    let (after, through) = span_of(chunks);
    total <= MAX_MERGED_WEIGHT
        && heaviest <= LIGHT_WEIGHT.max(2 * (total - heaviest))
        && first_gap(chunks.iter().map(|chunk| chunk.id), after, through).is_none()
        && chunks.iter().all(|chunk| chunk.is_complete_from(floor) && !chunk.is_partial())
}

fn span_of(chunks: &[Arc<Chunk>]) -> (CommitNumber, CommitNumber) {
    (chunks[0].id.after, chunks.iter().map(|chunk| chunk.id.through).fold(chunks[0].id.through, Ord::max))
}

/// Changes whenever a retention comes to need less of a chunk.
fn fingerprint(retention: &Retention, chunk: &Chunk) -> u64 {
    let mut hasher = DefaultHasher::new();
    retention.floor.clamp(chunk.id.after, chunk.id.through).hash(&mut hasher);
    retention.snapshots.iter().filter(|it| **it < chunk.id.through).for_each(|it| it.hash(&mut hasher));
    retention.purged.iter().filter(|(_, floor)| *floor > chunk.id.after).for_each(|it| it.hash(&mut hasher));
    hasher.finish()
}

fn has_needless_frames(chunk: &Chunk, retention: &Retention) -> Result<bool> {
    let is_untouched = retention.floor <= chunk.id.after && retention.purged.iter().all(|it| it.1 <= chunk.id.after);
    let fingerprint = Some(fingerprint(retention, chunk));
    if is_untouched || *chunk.checked_for.lock() == fingerprint {
        return Ok(false);
    }
    for frame in chunk.frames()? {
        let frame = frame?;
        if !retention.keeps_any(frame.storage, frame.snapshots) {
            return Ok(true);
        }
    }
    *chunk.checked_for.lock() = fingerprint;
    Ok(false)
}

impl UndoLog {
    /// Uses the disk, perhaps for seconds.
    pub(crate) fn tidy(&self, disk: &Disk, merged_chunks: usize) -> Result<()> {
        self.answer_requests_for_room(disk);
        self.prune(disk)?;
        let _one_at_a_time = self.pruning.lock();
        let Some(orders) = self.orders() else { return Ok(()) };
        let chunks = self.known_chunks(&orders);
        let due = chunks.windows(merged_chunks).find(|chunks| is_worth_merging(chunks, orders.retention.floor));
        due.map_or(Ok(()), |chunks| self.rewrite(chunks, &orders.retention, disk))
    }

    pub(crate) fn is_short_of_room(&self) -> bool {
        self.free_and_margin().is_some_and(|(free, margin)| free < margin)
    }

    pub(super) fn free_and_margin(&self) -> Option<(u64, u64)> {
        let DiskSpace { free_bytes, total_bytes, .. } = self.space()?;
        Some((free_bytes, MIN_MARGIN_BYTES.max(total_bytes / 50).min(total_bytes / 4)))
    }

    /// Those that no named snapshot needs unless the orders list it.
    pub(super) fn known_chunks(&self, orders: &Orders) -> Vec<Arc<Chunk>> {
        self.chunks().iter().filter(|chunk| chunk.id.through <= orders.horizon).cloned().collect()
    }

    pub(super) fn prune(&self, disk: &Disk) -> Result<()> {
        let _one_at_a_time = self.pruning.lock();
        let Some(orders) = self.orders() else { return Ok(()) };
        let retention = &orders.retention;
        let sound: Vec<_> = self
            .chunks()
            .iter()
            .filter(|it| it.is_complete_from(retention.floor) && !it.is_partial())
            .map(|it| it.id)
            .collect();
        let is_needless = |chunk: &Arc<Chunk>| {
            let is_replaced = || first_gap(sound.iter().copied(), chunk.id.after, chunk.id.through).is_none();
            chunk.id.through <= retention.oldest() || (!chunk.is_complete_from(retention.floor) && is_replaced())
        };
        let (needless, kept): (Vec<_>, Vec<_>) = self.known_chunks(&orders).into_iter().partition(is_needless);
        if !needless.is_empty() {
            self.replace(&needless, None);
        }
        drop(needless);
        for chunk in kept.into_iter().filter(|chunk| !chunk.is_damaged()) {
            let prune = || match has_needless_frames(&chunk, retention)? {
                true => self.rewrite(std::slice::from_ref(&chunk), retention, disk),
                false => Ok(()),
            };
            match prune() {
                // The next chunk may be smaller, or sound.
                Err(error) if [SqlState::DISK_FULL, SqlState::DATA_CORRUPTED].contains(&error.state) => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Replaces chunks that leave no gap by one, which has those of their frames that are still needed.
    fn rewrite(&self, chunks: &[Arc<Chunk>], retention: &Retention, disk: &Disk) -> Result<()> {
        let (after, through) = span_of(chunks);
        let mut writer = ChunkWriter::new(&self.folder, self.new_id(after, through))?;
        let mut purged = BTreeMap::new();
        let mut inputs = Vec::new();
        for chunk in chunks {
            chunk
                .footer
                .retention
                .purged
                .iter()
                .for_each(|(storage, floor)| note_left_out(&mut purged, *storage, *floor));
            let mut frames = chunk.frames()?;
            inputs.push((frames.next().transpose()?, frames, chunk));
        }
        while let Some((head, frames, chunk)) = (inputs.iter_mut().filter(|(head, ..)| head.is_some()))
            .min_by_key(|(head, ..)| head.as_ref().map(|frame| (frame.storage, frame.snapshots.start)))
            && let Some(frame) = std::mem::replace(head, frames.next().transpose()?)
        {
            if retention.keeps_any(frame.storage, frame.snapshots.clone()) {
                writer.push(&frame, |id, path| fs::hard_link(chunk.path_of(id), path))?;
            } else {
                note_left_out(&mut purged, frame.storage, frame.snapshots.end);
            }
        }
        let floors = chunks.iter().map(|chunk| chunk.footer.retention.floor);
        let floor = floors.fold(retention.floor.min(through), Ord::max);
        let is_complete_for = |snapshot: &CommitNumber| {
            let has = |chunk: &Arc<Chunk>| chunk.footer.retention.snapshots.contains(snapshot);
            chunks.iter().all(|chunk| chunk.id.through <= *snapshot || has(chunk))
        };
        let snapshots = retention.snapshots.iter().copied().filter(is_complete_for).collect();
        let purged = purged.into_iter().filter(|(_, own)| *own > floor).collect();
        let merged = writer.finish(Retention { floor, snapshots, purged }, disk)?;
        *merged.checked_for.lock() = Some(fingerprint(retention, &merged));
        self.replace(chunks, Some(merged.clone()));
        if chunks.iter().any(|chunk| chunk.is_partial()) {
            merged.note_partial();
        }
        Ok(())
    }
}
