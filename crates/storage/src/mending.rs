//! Repairs a file that no copy has whole, block by block.
//!
//! Each copy takes every block that another has sound, even if that does not make its file whole. So copies that can
//! reach each other end with the same bad blocks, and only then may one of them be dropped.
//!
//! Invariant: a sound block is never replaced by a bad one.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use columnar::{BlockChecksum, Deleted, VisibleFile};
use model::{Claim, Result, SqlError, SqlState};

use crate::files::Loss;
use crate::{Condition, FileRecord, Files, Store};

type Block = (Range<u64>, BlockChecksum);

impl Files {
    /// Replaces each bad block that another copy has sound. Fails unless the file is then whole.
    pub fn mend(self: &Arc<Self>, record: &Arc<FileRecord>) -> Result<()> {
        let file =
            VisibleFile { summary: record.summary.clone(), bytes: self.reader(record), deleted: Deleted::default() };
        let blocks = file.checksummed_blocks().inspect_err(|error| {
            if error.state == SqlState::DATA_CORRUPTED {
                self.note_loss(record.id, Loss::Everything);
            }
        })?;
        let bad = Vec::from_iter(blocks.iter().filter(|block| !block.1.matches(&self.own_bytes(record, block))));
        let bad_offsets = Vec::from_iter(bad.iter().map(|(range, _)| range.start));
        self.note_loss(record.id, Loss::of(&bad_offsets));
        let not_whole = || SqlError::corrupted(format!("the blocks of file {} do not make it whole", record.id));
        if !bad.is_empty() && bad.iter().all(|block| self.sound_elsewhere(record, block).is_none()) {
            return Err(not_whole());
        }

        let mut draft = self.draft(Claim::Rewrite)?;
        let mut still_bad = Vec::new();
        for block @ (range, checksum) in &blocks {
            let mut bytes = self.own_bytes(record, block);
            if !checksum.matches(&bytes) {
                match self.sound_elsewhere(record, block) {
                    Some(sound) => bytes = sound,
                    None if bad_offsets.binary_search(&range.start).is_ok() => still_bad.push(range.start),
                    // It could be read a moment ago, so it may be readable again.
                    None => return Err(not_whole()),
                }
            }
            draft.append(&bytes)?;
        }
        if draft.length() != record.length || (still_bad.is_empty() && draft.checksum() != record.checksum) {
            return Err(not_whole());
        }
        if still_bad.is_empty() {
            return Ok(draft.publish(record.id)?);
        }
        draft.publish_as(record.id, Condition::Damaged)?;
        self.note_loss(record.id, Loss::of(&still_bad));
        Err(not_whole())
    }

    fn own_bytes(&self, record: &FileRecord, (range, _): &Block) -> Bytes {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let _fails_its_checksum = self.read_at(record.id, range.start, &mut bytes);
        bytes.into()
    }

    fn sound_elsewhere(&self, record: &Arc<FileRecord>, (range, checksum): &Block) -> Option<Bytes> {
        let fetched = (self.other_copy)(record, range.start, (range.end - range.start) as usize, Some(*checksum));
        fetched.ok().filter(|bytes| checksum.matches(bytes))
    }
}

impl Store {
    /// Is the same on two copies that lack the same blocks of the same files. It is `None` until [`Files::mend`] has
    /// looked at every damaged file, and if there is none.
    pub fn damage_digest(&self) -> Option<u32> {
        let mut digest = crc32fast::Hasher::new();
        let mut damaged = Vec::from_iter(self.files_that_are(Condition::Damaged).iter().map(|file| file.id));
        damaged.sort_unstable();
        damaged.dedup();
        for &id in &damaged {
            digest.update(id.to_string().as_bytes());
            if let Loss::Blocks(blocks) = self.files().loss(id)? {
                digest.update(&blocks.to_le_bytes());
            }
        }
        (!damaged.is_empty()).then(|| digest.finalize())
    }
}
