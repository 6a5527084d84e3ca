//! Finds what the undo log lacks, and takes it from another copy's.
//!
//! A copy that adopts a manifest lacks the chunks of all that the other had retired meanwhile. One that retires a file
//! before fetching it has a *partial* chunk. Damage becomes one or the other. An index comes first, since reads can take
//! the files from the other copy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use model::{CommitNumber, Result, SqlError, SqlState};

use crate::undo::chunk::{DraftFolder, Frame, INDEX};
use crate::undo::{Chunk, ChunkId, UndoLog, first_gap};
use crate::{Draft, FileId, FileRecord, Store, files};

impl UndoLog {
    /// The chunks that another copy may take.
    pub fn offered(&self) -> Vec<ChunkId> {
        self.chunks().iter().filter(|chunk| !chunk.is_damaged()).map(|chunk| chunk.id).collect()
    }

    /// Part of a chunk's index. It is short only at the end.
    pub fn read_index(&self, id: ChunkId, offset: u64, max_bytes: usize) -> Result<Bytes> {
        let chunk = self.chunks().iter().find(|chunk| chunk.id == id).cloned();
        let chunk = chunk.ok_or_else(|| SqlError::interrupted("that history has been rewritten"))?;
        let mut index = File::open(chunk.path_of(INDEX))?;
        index.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::new();
        index.take(max_bytes as u64).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    pub fn partial_chunks(&self) -> Vec<Arc<Chunk>> {
        self.chunks().iter().filter(|chunk| chunk.is_partial() && !chunk.is_damaged()).cloned().collect()
    }

    /// Has the chunks that link to a damaged file checked, since its repair replaces only the manifest's link.
    pub(crate) fn doubt_links_to(&self, file: FileId) {
        self.chunks().iter().filter(|chunk| chunk.path_of(file).exists()).for_each(|chunk| chunk.note_partial());
    }

    /// Says whether the other copies have been asked in vain for all that this one lacks.
    pub fn note_beyond_repair(&self, is_beyond_repair: bool) {
        self.is_beyond_repair.store(is_beyond_repair, Relaxed);
    }

    /// Whether to fetch history. What was shed would only be shed again.
    pub fn has_room(&self) -> bool {
        !self.is_short_of_room()
    }

    /// Checks every index and data file. `pace` is told of each read.
    pub(crate) fn scrub(&self, pace: &mut dyn FnMut(u64)) -> Result<()> {
        for id in self.offered() {
            let Some(chunk) = self.chunks().iter().find(|chunk| chunk.id == id).map(Arc::downgrade) else { continue };
            let mut records = Vec::new();
            let note_files = |frame: Frame| {
                records.extend(frame.data_files()?.iter().map(|file| (file.id, file.length, file.checksum)));
                Ok(())
            };
            match chunk.upgrade().map_or(Ok(()), |chunk| chunk.verify(note_files)) {
                Err(error) if error.state == SqlState::DATA_CORRUPTED => continue,
                outcome => outcome?,
            }
            pace(chunk.upgrade().map_or(0, |chunk| chunk.footer.frame_bytes));
            records.sort_unstable();
            records.dedup();
            for (file, length, checksum) in records {
                // A pass can take a day, and must not keep on the disk what is pruned meanwhile.
                let Some(path) = chunk.upgrade().map(|chunk| chunk.path_of(file)) else { break };
                if !files::is_sound_on_disk(&path, length, checksum, pace)
                    && let Some(chunk) = chunk.upgrade()
                {
                    chunk.damaged_files.lock().insert(file);
                    chunk.note_partial();
                }
            }
        }
        Ok(())
    }
}

impl Store {
    /// The first commit that some kept snapshot has to undo, and that no chunk here covers, after `after`.
    pub fn gap_in_history(&self, after: CommitNumber) -> Option<CommitNumber> {
        let log = self.files().undo_log();
        let retired_through = self.with_manifest(|manifest, _| manifest.retired_through)?;
        let bounds = log.orders().map(|orders| (orders.retention.oldest(), orders.retention.floor));
        let (oldest, floor) = bounds.unwrap_or((CommitNumber(0), retired_through));
        let chunks = log.chunks();
        let complete = chunks.iter().filter(|chunk| chunk.is_complete_from(floor)).map(|chunk| chunk.id);
        first_gap(complete, oldest.max(after), retired_through)
    }

    /// Whether an index is missing that another copy may have.
    pub fn awaits_history_after(&self, commit: CommitNumber) -> bool {
        !self.files().undo_log().is_beyond_repair.load(Relaxed) && self.gap_in_history(commit).is_some()
    }

    /// Whether another copy may have history that this one lacks. It touches only memory.
    pub fn lacks_history(&self) -> bool {
        let log = self.files().undo_log();
        let is_partial = || log.chunks().iter().any(|chunk| chunk.is_partial() && !chunk.is_damaged());
        !log.is_beyond_repair.load(Relaxed) && (self.gap_in_history(CommitNumber(0)).is_some() || is_partial())
    }

    /// Takes the index of another copy's chunk.
    pub fn adopt_chunk(&self, theirs: ChunkId, index: &Draft) -> Result<()> {
        let log = self.files().undo_log();
        let folder = DraftFolder::new(&log.folder, log.new_id(theirs.after, theirs.through))?;
        fs::rename(index.path(), folder.index())?;
        let chunk = folder.publish(true, self.files().disk())?;
        if chunk.verify(|_| Ok(())).is_err() {
            chunk.discard();
            return Err(SqlError::corrupted(format!("history {} is damaged on the other copy", theirs.name())));
        }
        let is_complete = log.orders().is_none_or(|orders| chunk.is_complete_from(orders.retention.floor));
        // The other copy has shed some of it too, so it serves only where this one has nothing.
        if !is_complete && first_gap(log.offered(), theirs.after, theirs.through).is_none() {
            chunk.discard();
            return Ok(());
        }
        log.replace(&[], Some(chunk));
        Ok(())
    }

    /// Gives a partial chunk the files that this copy has elsewhere, and returns the others. If there are none, it is whole.
    pub fn complete_chunk(&self, chunk: &Chunk) -> Result<Vec<Arc<FileRecord>>> {
        let mut lacking = self.link_into_chunk(chunk, false)?;
        if lacking.is_empty() {
            // No scrub has read a file that came from a chunk whose index was damaged.
            lacking = self.link_into_chunk(chunk, true)?;
        }
        if lacking.is_empty() {
            chunk.note_whole(self.files().disk())?;
        }
        Ok(lacking)
    }

    /// Returns the files that are still missing, or damaged.
    fn link_into_chunk(&self, chunk: &Chunk, verifies: bool) -> Result<Vec<Arc<FileRecord>>> {
        let mut lacking = Vec::new();
        let mut verified = BTreeSet::new();
        for frame in chunk.frames()? {
            for file in frame?.data_files()? {
                let path = chunk.path_of(file.id);
                let is_here = path.try_exists()? || self.files().link_to_content(&file, &path).is_ok();
                if verifies
                    && verified.insert(file.id)
                    && !files::is_sound_on_disk(&path, file.length, file.checksum, &mut |_| {})
                {
                    chunk.damaged_files.lock().insert(file.id);
                }
                if !is_here || chunk.damaged_files.lock().contains(&file.id) {
                    file.summary.place(self.pages());
                    lacking.push(file);
                }
            }
        }
        lacking.sort_by_key(|file| file.id);
        lacking.dedup_by_key(|file| file.id);
        Ok(lacking)
    }

    /// Puts a file that was fetched, and has the right checksum, into a chunk.
    pub fn add_to_chunk(&self, chunk: &Chunk, file: &FileRecord, draft: &Draft) -> io::Result<()> {
        // Without this, a power cut could leave the name on a file that lacks its bytes.
        self.files().disk().flush(&File::open(draft.path())?)?;
        fs::rename(draft.path(), chunk.path_of(file.id))?;
        self.files().forget_descriptor(file.id);
        chunk.damaged_files.lock().remove(&file.id);
        Ok(())
    }
}
