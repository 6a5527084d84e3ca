//! Frees the files of statements that will never count, without waiting for their transaction to end.
//!
//! Only the transaction's coordinator can say which those are. It tells each copy, once and unreliably.
//!
//! Invariant: an abandoned statement is not among its transaction's finished ones, now or later. So a request that names it
//! fails, as if the copy had never had it.

use std::collections::{BTreeMap, HashSet};

use model::{StatementNumber, TxnId};
use roaring::RoaringBitmap;

use crate::store::{State, Store};
use crate::transaction::TINY_BYTES;
use crate::{FileId, FileRecord, WorkUpdate};

/// What a copy knows of an open transaction's attempts. Unlike the transaction's work, it outlasts a tenure.
#[derive(Default)]
pub(crate) struct Attempts {
    pub abandoned: RoaringBitmap,
    /// By the statements that wrote them, whether or not those have finished.
    files: BTreeMap<u32, Vec<FileId>>,
}

impl Attempts {
    fn note(&mut self, statement: u32, file: &FileRecord) {
        // Another statement may be reading a tiny file in order to bundle it.
        if file.inline.is_none() && file.length > TINY_BYTES {
            self.files.entry(statement).or_default().push(file.id);
        }
    }
}

impl Store {
    /// Notes which statement has written a file, here or on the primary.
    pub fn note_written(&self, statement: StatementNumber, file: &FileRecord) {
        self.state.lock().attempts.entry(file.id.txn).or_default().note(statement.0, file);
    }

    /// Forgets some statements. Their files go at the next [`Store::tidy`], even those that are finished later.
    pub fn abandon(&self, txn: TxnId, statements: &RoaringBitmap) {
        let state = &mut *self.state.lock();
        state.attempts.entry(txn).or_default().abandoned |= statements;
        state.forget_abandoned(txn);
    }

    pub fn has_abandoned_part_of(&self, update: &WorkUpdate) -> bool {
        self.state.lock().attempts.get(&update.txn).is_some_and(|it| update.has_any_of(&it.abandoned))
    }

    /// The files of an update that this copy needs in order to follow it.
    pub fn files_to_follow<'a>(&self, update: &'a WorkUpdate) -> Vec<&'a std::sync::Arc<FileRecord>> {
        let abandoned = self.state.lock().attempts.get(&update.txn).map(|it| it.abandoned.clone());
        update.files_without(&abandoned.unwrap_or_default())
    }
}

impl State {
    /// Call whenever a transaction has gained a statement that may have been abandoned.
    pub(crate) fn forget_abandoned(&mut self, txn: TxnId) {
        let Some((attempts, work)) = self.attempts.get_mut(&txn).zip(self.work.get_mut(&txn)) else { return };
        for (statement, file) in work.forget(&attempts.abandoned) {
            attempts.note(statement, &file);
        }
    }

    pub(crate) fn abandoned_files(&self) -> HashSet<FileId> {
        let mut files = HashSet::new();
        for attempts in self.attempts.values() {
            let abandoned = attempts.files.iter().filter(|(statement, _)| attempts.abandoned.contains(**statement));
            files.extend(abandoned.flat_map(|(_, files)| files));
        }
        files
    }
}
