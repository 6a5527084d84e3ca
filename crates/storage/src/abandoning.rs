//! Frees the files of statements that will never count, without waiting for their transaction to end.
//!
//! Only the transaction's coordinator can say which those are. It tells each copy. One that has restarted no longer
//! knows which statement wrote a file, but has lost the transaction's work too, and fetches again whatever still counts.
//!
//! Invariant: an abandoned statement is not among its transaction's finished ones, now or later. So a request that names it
//! fails, as if the copy had never had it.

use std::collections::{BTreeMap, HashSet};

use model::{StatementNumber, TxnId};
use protocol::OpenTransactions;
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

    /// Keeps files that the last process may have left. Call it before asking whether they are here.
    pub fn claim_leftovers<'a>(&self, files: impl Iterator<Item = &'a FileRecord>) {
        let mut leftovers = self.leftovers.lock();
        files.for_each(|file| _ = leftovers.remove(&file.id));
    }

    /// Removes the files that the last process wrote for transactions which are still open, and that nothing here names.
    pub(crate) fn remove_leftovers(&self, open: &OpenTransactions, is_named: impl Fn(&FileId) -> bool) {
        if self.leftovers.lock().is_empty() {
            return;
        }
        // A damaged log may have named them.
        let is_log_whole = !self.has_quarantine();
        let still_open: HashSet<_> = open.ids().filter(|_| is_log_whole).collect();
        let is_settled = |file: &FileId| is_named(file) || open.has_ended(file.txn);
        let mut doomed = Vec::new();
        self.leftovers.lock().retain(|file| {
            let is_kept = !is_settled(file);
            doomed.extend((is_kept && still_open.contains(&file.txn)).then_some(*file));
            is_kept
        });
        for file in doomed {
            // The lock is held until the file has gone, so that whoever claims it too late finds it missing.
            let mut leftovers = self.leftovers.lock();
            if leftovers.remove(&file) {
                self.files.remove(file);
            }
        }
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
