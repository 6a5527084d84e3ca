//! Remembers which files were sent damaged, so that each is sent again as soon as a copy has it sound.
//!
//! A *note* is an empty object under `damaged/`. One listing of that folder tells a round what the archive still owes.
//!
//! Invariant: a note is written before the damaged file, and stays until the sound one is there or no table reads it.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use model::{Result, SegmentId, SqlState, StorageId};
use storage::{CommitRange, FileId, FileRecord, Store};

use crate::data_files::{DAMAGED_SUFFIX, name_of};
use crate::sealed::blocking;
use crate::{Archive, ArchiveFiles};

const FOLDER: &str = "damaged";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DamageNote {
    pub segment: SegmentId,
    pub storage: StorageId,
    pub file: FileId,
}

impl DamageNote {
    fn name(self) -> String {
        format!("{FOLDER}/{}_{}_{}", self.segment.0, self.storage.0, self.file)
    }

    fn from_name(name: &str) -> Option<DamageNote> {
        let [segment, storage, file] = name.split('_').collect::<Vec<_>>()[..] else { return None };
        Some(DamageNote {
            segment: SegmentId(segment.parse().ok()?),
            storage: StorageId(storage.parse().ok()?),
            file: FileId::from_name(file)?,
        })
    }
}

/// What an archive has of a file, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileState {
    Absent,
    Damaged,
    /// It has the right length. Only reading it shows whether it is sound.
    Present,
}

impl Archive {
    /// Fails if the archive is away, and never takes that for a file that is absent.
    pub async fn state_of(&self, segment: SegmentId, file: FileId, length: u64) -> Result<FileState> {
        let name = name_of(segment, file);
        if let Some(found) = self.length_unless_lost(&name).await? {
            return Ok(if found == length { FileState::Present } else { FileState::Damaged });
        }
        let remains = self.length_unless_lost(&(name + DAMAGED_SUFFIX)).await?;
        Ok(if remains.is_some() { FileState::Damaged } else { FileState::Absent })
    }

    pub(crate) async fn note_damage(&self, note: DamageNote) -> Result<()> {
        self.put(&note.name(), Bytes::new()).await
    }

    pub async fn damage_notes(&self) -> Result<Vec<DamageNote>> {
        let listed: Vec<_> = self.list(FOLDER).try_collect().await?;
        Ok(listed.iter().filter_map(|(name, _)| DamageNote::from_name(name)).collect())
    }

    /// Sends those of a segment's noted files that this copy has sound by now.
    pub async fn send_repaired_files(&self, store: &Arc<Store>, call: &ArchiveFiles) -> Result<()> {
        let mut notes = self.damage_notes().await?;
        notes.retain(|note| note.segment == store.identity().segment);
        if notes.is_empty() {
            return Ok(());
        }
        let files_at = async |through| {
            let store = store.clone();
            let files = blocking(move || Ok(store.changed_files(CommitRange { after: None, through }))).await?;
            let parts = files.iter().flat_map(|file| file.record.parts());
            Result::<HashMap<FileId, Arc<FileRecord>>>::Ok(parts.map(|part| (part.id, part.clone())).collect())
        };
        let current = files_at(call.stamp.snapshot).await?;
        // A file that has been repaired and then replaced is still needed for earlier moments.
        let earlier = files_at(call.after.unwrap_or(call.stamp.snapshot)).await?;
        for note in notes {
            let file = current.get(&note.file).or(earlier.get(&note.file));
            let is_sent = match file.filter(|file| !store.files().wants(file)) {
                Some(file) => match self.put_file(store, file.clone()).await {
                    Err(error) if error.state == SqlState::DATA_CORRUPTED => false,
                    sent => sent.map(|()| true)?,
                },
                None => false,
            };
            if is_sent || !current.contains_key(&note.file) {
                self.delete(&note.name()).await?;
            }
        }
        Ok(())
    }
}
