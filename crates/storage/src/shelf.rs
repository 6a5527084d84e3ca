//! Keeps on the disk the write sets that a copy cannot apply yet, because its manifest is still on its way.
//!
//! They are in the log too, so the shelf lasts only as long as the process. A commit is applied while a heartbeat is
//! answered, which must not wait for a disk. So one that is on the shelf is only noted, and a later heartbeat finds it
//! back in memory.

use std::sync::Arc;

use disk::{PageFile, Pageable};
use model::{Result, SqlError};
use protocol::Label;
use roaring::RoaringBitmap;

use crate::{Assembly, FileId, WriteSet, WriteSetPart};

/// Write sets go on the shelf once they take this much memory, and as much comes back at a time.
pub(crate) const BACKLOG_BYTES: usize = 8 << 20;
const PART_BYTES: usize = 128 << 10;
const OVERHEAD_BYTES: usize = 256;

/// A prepared write set that is on the disk.
pub(crate) struct Shelved {
    pub label: Label,
    pub statements: RoaringBitmap,
    /// The files that it names, which are not garbage.
    pub files: Vec<FileId>,
    /// The memory that it takes when it is back.
    pub loaded_bytes: usize,
    parts: Vec<Pageable<WriteSetPart>>,
}

impl Shelved {
    /// `None` if the disk will not take it.
    pub fn new(writes: &Arc<WriteSet>, pages: &Arc<PageFile>) -> Option<Shelved> {
        let page_out = |part| {
            let part = Pageable::new(part);
            part.place(pages, |_| usize::MAX);
            part.is_placed().then_some(part)
        };
        let parts = match writes.parts(PART_BYTES) {
            Some(parts) => parts.map(page_out).collect::<Option<_>>()?,
            None => vec![page_out(WriteSetPart { start: 0, end: 1, is_last: true, writes: writes.clone() })?],
        };
        Some(Shelved {
            label: writes.label,
            statements: writes.statements.clone(),
            files: writes.files().map(|file| file.id).collect(),
            loaded_bytes: writes.resident_bytes(),
            parts,
        })
    }

    pub fn resident_bytes(&self) -> usize {
        OVERHEAD_BYTES + size_of_val(&*self.files)
    }

    /// Reads them from the disk, one at a time.
    pub fn parts(&self) -> impl Iterator<Item = Result<WriteSetPart>> {
        self.parts.iter().map(|part| part.get().map(Arc::unwrap_or_clone))
    }

    pub fn load(&self, pages: &Arc<PageFile>) -> Result<Arc<WriteSet>> {
        let mut assembly = Assembly::default();
        for part in self.parts() {
            let part = part?;
            part.writes.place(pages);
            assembly.add(part);
        }
        assembly.whole().map(Arc::new).ok_or_else(|| SqlError::internal("a write set on the shelf lacks a part"))
    }
}
