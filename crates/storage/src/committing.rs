//! Takes a transaction from its unprepared work to its commit, on a primary or a mirror.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use model::{CommitNumber, Epoch, OwnWrites, Result, SqlError, StorageId, TxnId, codec};
use parking_lot::Mutex;
use protocol::{CommitStore, Label, OpenTransactions, Watermark, WriteSetDigest};
use roaring::RoaringBitmap;

use crate::footprint::Footprint;
use crate::footprint_shares::{Admitted, Writer};
use crate::listing::Listing;
use crate::log::Record;
use crate::manifest::Manifest;
use crate::shelf::{BACKLOG_BYTES, Shelved};
use crate::store::{State, Store};
use crate::transaction::{Change, Transaction, WorkUpdate, work_lost};
use crate::{Condition, FileRecord, Recovered, WriteSet, WriteSetPart, conflicts, fate};

const FEW_FILES: usize = 64;

impl Store {
    /// Only mirrored work outlasts a tenure, because only its write sets are labelled with the tenure that made them.
    pub fn set_tenure(&self, tenure: Option<Epoch>) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.tenure, tenure) != tenure {
            state.work.retain(|_, work| work.is_mirrored);
        }
    }

    /// Gathers a transaction's work and queues it for the log. The caller has applied every commit that could conflict
    /// with it, and the transaction's locks keep others away until it ends. It may
    /// [use the disk](Store::is_slow_to_prepare).
    pub fn prepare(&self, txn: TxnId, statements: &RoaringBitmap) -> Result<Arc<WriteSet>> {
        self.check_log()?;
        self.unshelve(txn)?;
        let mut state = self.state.lock();
        let tenure = state.tenure.ok_or_else(primary_changed)?;
        if let Some(prepared) = state.prepare_again(txn, statements, tenure) {
            return Ok(prepared);
        }
        let work = state.work.get(&txn).ok_or_else(work_lost)?;
        let counted = work.counting(statements)?;
        drop(state);
        let mut tables = counted.writes(|storage| !storage.is_scratch(), &self.pages)?;
        for (storage, writes) in &mut tables {
            conflicts::reconcile(&|file| self.entry(*storage, file), writes, fate::LATEST, &self.pages)?;
        }
        let mut writes = WriteSet { txn, statements: statements.clone(), tables, label: None };
        self.check_room_to_log(model::codec::checked_size(&writes)? as u64)?;
        let mut state = self.state.lock();
        if state.tenure != Some(tenure) {
            return Err(primary_changed());
        }
        if let Some(prepared) = state.prepare_again(txn, statements, tenure) {
            return Ok(prepared);
        }
        let work = state.work.get(&txn).ok_or_else(work_lost)?;
        work.require(statements)?;
        writes.label = work.is_mirrored.then_some(tenure);
        let writes = Arc::new(writes);
        state.record_prepared(writes.clone());
        Ok(writes)
    }

    /// Whether preparing a transaction may use the disk: it deletes or moves rows, or has many files to measure.
    pub fn is_slow_to_prepare(&self, txn: TxnId) -> bool {
        let is_slow = |work: &Transaction| work.changes_rows() || work.files().nth(FEW_FILES).is_some();
        self.state.lock().work.get(&txn).is_some_and(is_slow)
    }

    /// The parts in which to send a write set, or none if it goes whole. May read the disk.
    pub fn parts_of(&self, writes: &WriteSet) -> Vec<WriteSetPart> {
        writes.parts(self.part_bytes).into_iter().flatten().collect()
    }

    /// Lets the zones and bitmaps of a primary's write set, or of a part of one, leave memory. May write to the disk.
    /// Fails if the disk has no room for them and for the log's record.
    pub fn place_prepared(&self, writes: &WriteSet) -> Result<()> {
        // A call that is repeated needs no more room.
        if self.state.lock().logged.held(writes.txn).is_none() {
            self.check_room_to_log(codec::encoded_size(writes) as u64)?;
        }
        writes.place(&self.pages);
        Ok(())
    }

    /// The same for a primary's changes.
    pub fn place_work(&self, update: &WorkUpdate) -> Result<()> {
        self.check_room_to_log(codec::encoded_size(update) as u64)?;
        update.changes.iter().for_each(|(_, change)| change.place(&self.pages));
        Ok(())
    }

    /// About how much memory the prepared transactions and the unprepared work took at the last [`Store::tidy`].
    pub fn unapplied_bytes(&self) -> usize {
        self.state.lock().unapplied_bytes
    }

    /// Whether, at the last [`Store::tidy`], what only old snapshots see took memory that writes may soon need.
    pub fn is_crowded(&self) -> bool {
        self.state.lock().pressure.is_crowded
    }

    /// Whether a session that has committed here should [wait](crate::pressure) for a later [`Store::tidy`].
    pub fn holds_writers_back(&self) -> bool {
        let state = self.state.lock();
        state.pressure.holds_back(state.footprint)
    }

    pub fn has_prepared(&self) -> bool {
        let logged = &self.state.lock().logged;
        !logged.prepared.is_empty() || !logged.shelved.is_empty()
    }

    /// Whether the next commit cannot be applied until [`Store::tend_backlog`] has been called.
    pub fn awaits_shelf(&self) -> bool {
        self.state.lock().awaited.is_some()
    }

    /// For a copy that is behind. Puts its write sets [on the shelf](crate::shelf) if they have piled up, and brings back
    /// those that are next to be applied. It uses the disk.
    pub fn tend_backlog(&self) -> Result<()> {
        let state = self.state.lock();
        let backlog = if state.tenure.is_none() { state.logged.backlog() } else { Vec::new() };
        drop(state);
        for writes in backlog {
            let Some(shelved) = Shelved::new(&writes, &self.pages) else { break };
            self.state.lock().logged.shelve(&writes, shelved);
        }
        let mut state = self.state.lock();
        let Some(first) = state.awaited.take() else { return Ok(()) };
        // Transactions mostly commit in the order in which they began.
        let mut bytes = 0;
        let fits = |(_, shelved): &(_, &Arc<Shelved>)| {
            bytes += shelved.loaded_bytes;
            bytes - shelved.loaded_bytes < BACKLOG_BYTES / 2
        };
        let next: Vec<_> = state.logged.shelved.range(first..).take_while(fits).map(|(txn, _)| *txn).collect();
        drop(state);
        next.into_iter().try_for_each(|txn| self.unshelve(txn))
    }

    fn unshelve(&self, txn: TxnId) -> Result<()> {
        let Some(shelved) = self.state.lock().logged.shelved.get(&txn).cloned() else { return Ok(()) };
        let writes = shelved.load(&self.pages)?;
        let logged = &mut self.state.lock().logged;
        if logged.shelved.get(&txn).is_some_and(|held| Arc::ptr_eq(held, &shelved)) {
            logged.prepare(writes);
        }
        Ok(())
    }

    /// Unlike a write set, unprepared work is of no use once its transaction has ended, however far behind the copy is.
    pub fn discard_ended_work(&self, open: &OpenTransactions) {
        self.state.lock().discard_ended_work(open);
    }

    /// Queues for the log a transaction that the primary prepared. Its files must be here already.
    pub fn accept(&self, writes: Arc<WriteSet>) -> Result<()> {
        self.check_log()?;
        self.claim_leftovers(writes.files().map(Arc::as_ref));
        if !self.new_files_lacking(writes.txn, writes.files()).is_empty() {
            return Err(work_lost());
        }
        let mut state = self.state.lock();
        match state.logged.held(writes.txn) {
            // A call from a deposed primary may be late, and must not undo what its successor has had flushed.
            Some((label, _)) if label > writes.label => return Err(primary_changed()),
            Some(held) if held == (writes.label, &writes.statements) => {}
            _ => state.record_prepared(writes),
        }
        Ok(())
    }

    /// Those of a write's files that are not here, but for the bases that the manifest names already. A copy that lacks one
    /// of those is not whole with or without the write, and fetches it with its other old files.
    pub fn new_files_lacking<'a>(
        &self,
        txn: TxnId,
        files: impl IntoIterator<Item = &'a Arc<FileRecord>>,
    ) -> Vec<&'a Arc<FileRecord>> {
        let mut lacking: Vec<_> = files.into_iter().filter(|file| !self.files.has(file)).collect();
        if lacking.iter().any(|file| file.id.txn != txn) {
            let named: HashSet<_> = self.state.lock().logged.manifest.files().map(|file| file.id).collect();
            lacking.retain(|file| file.id.txn == txn || !named.contains(&file.id));
        }
        lacking
    }

    /// The number of the last change to a transaction's unprepared work.
    pub fn last_change(&self, txn: TxnId) -> u64 {
        self.state.lock().work.get(&txn).map_or(0, Transaction::last_change)
    }

    /// As the primary of `tenure`, returns the next changes to send to the mirror. There are none once it has
    /// acknowledged the change `through`, or if the next is too large to send, as it would be to commit.
    pub fn work_update(&self, tenure: Epoch, txn: TxnId, through: u64) -> Option<WorkUpdate> {
        let state = self.state.lock();
        let work = state.work.get(&txn).filter(|work| work.is_mirrored && work.acknowledged < through)?;
        let mut update = (state.tenure == Some(tenure)).then(|| work.update(txn, tenure))?;
        drop(state);
        update.trim().then_some(update)
    }

    /// Whether this epoch's mirror has said that it has all of a transaction's work so far.
    pub fn is_work_mirrored(&self, txn: TxnId) -> bool {
        self.state.lock().work.get(&txn).is_some_and(Transaction::is_acknowledged)
    }

    /// Notes the mirror's answer to a [`WorkUpdate`]. A new mirror's answer takes the count back.
    pub fn note_acknowledged(&self, txn: TxnId, change: u64) {
        self.state.lock().work.entry(txn).and_modify(|work| work.acknowledged = change);
    }

    /// Called at each new epoch, whose mirror may have none of what the last one acknowledged.
    pub fn forget_acknowledgements(&self) {
        self.state.lock().work.values_mut().for_each(|work| work.acknowledged = 0);
    }

    /// The transactions whose unprepared work a mirror should have.
    pub fn mirrored_transactions(&self) -> Vec<TxnId> {
        self.state.lock().work.iter().filter(|(_, work)| work.is_mirrored).map(|(txn, _)| *txn).collect()
    }

    /// The unprepared statements that have deleted or updated rows of a table, by their transactions.
    pub(crate) fn open_deletes_from(&self, storage: StorageId) -> Vec<(TxnId, Vec<Arc<Change>>)> {
        self.state.lock().work.iter().map(|(txn, work)| (*txn, work.deletes_from(storage))).collect()
    }

    /// As a mirror, applies a primary's changes, whose files must be here already. Returns the last change that it has.
    pub fn follow_work(&self, update: &WorkUpdate) -> Result<u64> {
        let files = self.files_to_follow(update);
        self.claim_leftovers(files.iter().map(|file| file.as_ref()));
        if !self.new_files_lacking(update.txn, files).is_empty() {
            return Err(work_lost());
        }
        let mut state = self.state.lock();
        if state.tenure.is_some() {
            return Err(primary_changed());
        }
        let last_change = state.work.entry(update.txn).or_default().follow(update);
        state.forget_abandoned(update.txn);
        Ok(last_change)
    }

    /// Whether a transaction's unprepared work includes any file that is too large to be kept in the log.
    pub fn has_data_files(&self, txn: TxnId) -> bool {
        self.state.lock().work.get(&txn).is_some_and(|work| work.files().any(|file| file.inline.is_none()))
    }

    /// Returns once everything queued before the call is on the disk.
    pub async fn flushed(&self) -> Result<()> {
        let queued = self.state.lock().log.jobs_queued;
        let mut progress = self.progress.clone();
        let settled = progress.wait_for(|progress| progress.jobs_flushed >= queued || progress.error.is_some()).await;
        let settled = settled.map_err(|_| SqlError::internal("the log's thread ended"))?;
        settled.error.clone().filter(|_| settled.jobs_flushed < queued).map_or(Ok(()), Err)
    }

    fn check_log(&self) -> Result<()> {
        self.progress.borrow().error.clone().map_or(Ok(()), Err)
    }

    /// Makes room for a transaction's work, unless the tenure has changed.
    pub(crate) fn open_transaction(&self, tenure: Epoch, txn: TxnId) {
        let mut state = self.state.lock();
        if state.tenure == Some(tenure) {
            state.work.entry(txn).or_default();
        }
    }

    /// Runs `action` on a transaction's unprepared work, under the store's lock. Fails if the tenure has changed, if the
    /// transaction has ended, or if any of its earlier statements is missing.
    pub(crate) fn with_transaction<T>(
        &self,
        tenure: Epoch,
        own: &OwnWrites,
        action: impl FnOnce(&mut Transaction, &Manifest) -> Result<T>,
    ) -> Result<T> {
        let state = &mut *self.state.lock();
        if state.tenure != Some(tenure) {
            return Err(primary_changed());
        }
        let transaction = state.work.get_mut(&own.txn).ok_or_else(work_lost)?;
        transaction.require(&own.earlier)?;
        transaction.is_mirrored |= own.is_mirrored;
        transaction.note_begun(own.current);
        let outcome = action(transaction, &state.logged.manifest);
        state.forget_abandoned(own.txn);
        outcome
    }

    pub(crate) fn listing(&self, storage: StorageId, snapshot: CommitNumber) -> Result<Listing> {
        let manifest = &mut self.state.lock().logged.manifest;
        if snapshot < manifest.horizon {
            return Err(SqlError::interrupted("the statement's snapshot has been reclaimed"));
        }
        Ok(manifest.listing(storage, snapshot, &self.files))
    }

    /// Runs `action` under the store's lock. It is also given how much more memory the manifest may take.
    pub(crate) fn with_manifest<T>(&self, action: impl FnOnce(&Manifest, usize) -> T) -> T {
        let state = self.state.lock();
        action(&state.logged.manifest, state.footprint.spare_bytes(state.footprint_limit_bytes))
    }

    pub(crate) fn next_file_number(&self) -> u32 {
        self.file_numbers.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn admit(&self, writer: Writer, statement: &Arc<Mutex<Admitted>>, growth: Footprint) -> Result<()> {
        let state = &mut *self.state.lock();
        state.footprint_shares.admit(writer, statement, growth, &mut state.footprint, state.footprint_limit_bytes)
    }

    pub(crate) fn admit_inline(&self, bytes: usize) -> bool {
        let mut state = self.state.lock();
        let fits = state.inline_bytes + bytes <= self.inline_budget_bytes;
        state.inline_bytes += if fits { bytes } else { 0 };
        fits
    }
}

impl CommitStore for &Store {
    fn applied(&self) -> CommitNumber {
        Store::applied(self)
    }

    fn watermark(&self) -> Option<Watermark> {
        let Recovered { manifest, prepared, shelved } = &self.state.lock().logged;
        let newest = manifest.last_txn.max(prepared.keys().next_back().max(shelved.keys().next_back()).copied());
        newest.map(|txn| Watermark { applied: manifest.applied, txn })
    }

    fn label(&self, txn: TxnId) -> Label {
        self.state.lock().logged.held(txn)?.0
    }

    fn digest(&self, txn: TxnId) -> Option<WriteSetDigest> {
        let writes = self.state.lock().at_hand(txn)?;
        writes.digest().ok()
    }

    fn commit(&mut self, commit: CommitNumber, txn: TxnId) -> bool {
        let mut state = self.state.lock();
        let is_unsound = |file: &Arc<FileRecord>| self.files.condition(file) != Condition::Sound;
        if state.at_hand(txn).is_some_and(|writes| writes.files().any(is_unsound)) {
            state.last_file_counts = None;
        }
        let was_prepared = state.logged.commit(commit, txn);
        if was_prepared {
            state.work.remove(&txn);
            // Nobody waits for this record: the coordinators keep the outcome until it is reported durable.
            let horizon = state.logged.manifest.horizon;
            state.append(Record::Committed { commit, txn, horizon });
        }
        was_prepared
    }

    fn discard_ended(&mut self, open: &OpenTransactions) {
        let mut state = self.state.lock();
        let rolled_back = state.logged.prepared.extract_if(.., |txn, _| open.has_ended(*txn));
        let bytes: usize = rolled_back.map(|(_, writes)| writes.resident_bytes()).sum();
        let shelved = state.logged.shelved.extract_if(.., |txn, _| open.has_ended(*txn));
        let shelved_bytes: usize = shelved.map(|(_, shelved)| shelved.loaded_bytes).sum();
        state.rolled_back_bytes += bytes + shelved_bytes;
        state.discard_ended_work(open);
        state.open.clone_from(open);
    }
}

fn primary_changed() -> SqlError {
    SqlError::interrupted("a segment changed its primary")
}

impl State {
    fn discard_ended_work(&mut self, open: &OpenTransactions) {
        self.work.retain(|txn, _| !open.has_ended(*txn));
        self.attempts.retain(|txn, _| !open.has_ended(*txn));
    }

    /// The write set that is here already, if there is one. An earlier primary's is labelled and logged anew, so that
    /// it replaces whatever another primary has left on the mirror.
    fn prepare_again(&mut self, txn: TxnId, statements: &RoaringBitmap, tenure: Epoch) -> Option<Arc<WriteSet>> {
        let prepared = self.logged.prepared.get(&txn).filter(|prepared| prepared.statements == *statements)?;
        if prepared.label.is_none_or(|label| label == tenure) {
            return Some(prepared.clone());
        }
        let writes = Arc::new(WriteSet { label: Some(tenure), ..WriteSet::clone(prepared) });
        self.record_prepared(writes.clone());
        Some(writes)
    }

    /// The write set of the next commit, unless it has first to come back from the shelf.
    fn at_hand(&mut self, txn: TxnId) -> Option<Arc<WriteSet>> {
        self.awaited = self.logged.shelved.contains_key(&txn).then_some(txn);
        self.logged.prepared.get(&txn).cloned()
    }

    fn record_prepared(&mut self, writes: Arc<WriteSet>) {
        self.logged.prepare(writes.clone());
        #[cfg(debug_assertions)]
        if model::version::active() >= model::version::FormatVersion::NEXT {
            self.append(Record::Remark("a record of the next format".to_owned()));
        }
        self.append(Record::Prepared(writes));
    }
}
