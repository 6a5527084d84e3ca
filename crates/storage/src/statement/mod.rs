//! One statement's view of a segment, and its writes.
//!
//! It sees its snapshot and exactly the earlier statements that its stamp names. Its own writes stay inside it until
//! it finishes, so one that fails or is cancelled leaves only files that nothing names.
//! A long write hands them over in rounds, under consecutive numbers, and still sees none of them.

mod file_builder;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use columnar::{Deleted, FileGroup, FileList, Group, GroupedList, RowSet, VisibleFile};
use model::{
    Claim, CommitNumber, Epoch, OwnWrites, Result, Retry, RoleId, SegmentStamp, Since, SqlError, StatementNumber,
    StorageId, TxnId,
};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

pub use self::file_builder::FileBuilder;
use crate::changes::rows_only_in;
use crate::compaction::Goal;
use crate::conflicts;
use crate::contested::add_changed_rows;
use crate::fate::{self, LATEST, all_rows};
use crate::footprint::Footprint;
use crate::footprint_shares::{Admitted, Writer};
use crate::listing::Listing;
use crate::manifest::Manifest;
use crate::moves::{Move, concurrent_update};
use crate::permutation::PermutationBuilder;
use crate::transaction::{Crowd, Transaction};
use crate::write_set::TableWrites;
use crate::{FileId, FileRecord, Store};

/// The largest file that may be kept in the log.
const INLINE_BYTES: usize = 64 << 10;
/// The store recounts its inline files without those of running statements. One that leaves a small file in each of
/// thousands of partitions would otherwise outgrow both the store's budget and a write set.
const INLINE_BYTES_A_STATEMENT: usize = 4 << 20;

type RowsByFile = Vec<(VisibleFile, Arc<RowSet>)>;

/// What a statement's new files are.
#[derive(Default)]
enum Purpose {
    #[default]
    NewRows,
    /// The live rows of some of a table's files.
    Compaction {
        storage: StorageId,
        inputs: Vec<(FileId, VisibleFile)>,
        permutation: Option<PermutationBuilder>,
        claim: Claim,
    },
    /// The rows of some of the transaction's own earlier statements.
    Bundling(Crowd),
}

pub struct Statement {
    store: Arc<Store>,
    stamp: SegmentStamp,
    listings: Mutex<HashMap<StorageId, Listing>>,
    /// Other statements can share these for as long as they are held.
    past_listings: Mutex<Vec<Arc<Listing>>>,
    writes: Mutex<BTreeMap<StorageId, TableWrites>>,
    purpose: Mutex<Purpose>,
    /// The numbers of its write's earlier rounds, those of earlier attempts included.
    rounds: Mutex<RoaringBitmap>,
    inline_bytes: Mutex<usize>,
    files_begun: AtomicUsize,
    /// The size of the bitmaps of the rows that it has deleted.
    bitmap_bytes: AtomicUsize,
    writes_history: AtomicBool,
    role: OnceLock<RoleId>,
    admitted: Arc<Mutex<Admitted>>,
}

impl Statement {
    /// The caller has checked that the store has applied the stamp's last commit.
    pub fn begin(store: &Arc<Store>, stamp: SegmentStamp) -> Result<Arc<Statement>> {
        if let Some(own) = &stamp.own {
            store.open_transaction(stamp.epoch, own.txn);
            store.with_transaction(stamp.epoch, own, |_, _| Ok(()))?;
        }
        let (listings, writes, purpose, inline_bytes, files_begun, bitmap_bytes) = Default::default();
        Ok(Arc::new(Statement {
            store: store.clone(),
            stamp,
            listings,
            past_listings: Mutex::default(),
            writes,
            purpose,
            rounds: Mutex::default(),
            inline_bytes,
            files_begun,
            bitmap_bytes,
            writes_history: false.into(),
            role: OnceLock::new(),
            admitted: Arc::default(),
        }))
    }

    /// Has its writes count against a role's share of the files that the copy can track.
    pub fn charge_to(&self, role: RoleId) {
        self.role.get_or_init(|| role);
    }

    fn writer(&self, storage: StorageId, files_begun: usize) -> Result<Writer> {
        let own = self.own()?;
        let earlier = own.earlier.len() as usize + files_begun;
        Ok(Writer { role: self.role.get().copied(), txn: own.txn, storage, earlier })
    }

    /// Returns the files of `storage` that this statement sees, oldest first. Every call returns the same list.
    pub fn files(&self, storage: StorageId) -> Result<FileList> {
        Ok(self.listing(storage)?.files)
    }

    /// Returns the records of [`Statement::files`], in the same order.
    pub fn records(&self, storage: StorageId) -> Result<Vec<Arc<FileRecord>>> {
        self.listing(storage)?.ids.iter().map(|id| self.record(storage, *id)).collect()
    }

    /// Returns those of [`Statement::files`] that are new since some point. Their other rows show as deleted, where
    /// those are known.
    pub fn files_since(&self, storage: StorageId, since: Since) -> Result<FileList> {
        let Listing { ids, files } = self.listing(storage)?;
        let listed = ids.iter().zip(files.iter());
        let first = match since {
            Since::Statement(first) | Since::OnlyStatement(first) => first,
            Since::Before(commit) => return Ok(self.listing_at(storage, commit)?.files),
            Since::Added(commit) => {
                return rows_only_in(&self.listing(storage)?, &self.listing_at(storage, commit)?, self.store.pages());
            }
            Since::Removed(commit) => {
                return rows_only_in(&self.listing_at(storage, commit)?, &self.listing(storage)?, self.store.pages());
            }
            Since::Superseded => return self.superseded_files(storage),
            Since::Contested => return self.contested_files(storage),
            Since::Written(first) => return self.written_files(storage, first),
            Since::Positions { start, count } => return self.files_at(&files, start..start.saturating_add(count)),
            Since::Commit(commit) => {
                let new: HashSet<_> = self.with_transaction(|_, manifest| {
                    let entries = manifest.entries_of(storage).iter();
                    Ok(entries.filter(|entry| entry.added > commit).map(|entry| entry.file.id).collect())
                })?;
                return Ok(listed.filter(|(id, _)| new.contains(id)).map(|(_, file)| file.clone()).collect());
            }
        };
        let own = self.own()?;
        let mut statements = own.earlier.clone();
        statements.remove_range(..first.0);
        if let Since::OnlyStatement(only) = since {
            statements.remove_range(only.0 + 1..);
        }
        let writes = self.writes_of(&statements, storage)?.unwrap_or_default();
        let mut older_rows = writes.older_rows_of_new_files(own.txn, self.store.pages())?;
        let narrow = |(file, older): (&VisibleFile, Arc<RowSet>)| {
            let mut file = file.clone();
            file.deleted.recent.push(older);
            // The older rows may include deleted ones.
            file.deleted.recent = vec![RowSet::union(&file.deleted.recent, self.store.pages())?];
            Ok(file)
        };
        listed.filter_map(|(id, file)| Some((file, older_rows.remove(id)?))).map(narrow).collect()
    }

    /// The same files, in which all rows show as deleted but those at some positions among the live ones.
    fn files_at(&self, files: &FileList, positions: Range<u64>) -> Result<FileList> {
        let mut narrowed = Vec::with_capacity(files.len());
        let mut rows_before = 0;
        // Most files are hidden whole, and those of one size can share a bitmap.
        let mut whole_files = HashMap::new();
        for file in files.iter() {
            let rows = file.summary.rows;
            let rank_of = |position: u64| position.saturating_sub(rows_before).min(file.live_rows());
            let ranks = rank_of(positions.start)..rank_of(positions.end);
            rows_before += file.live_rows();
            let hidden = if ranks.is_empty() {
                whole_files.entry(rows).or_insert_with(|| RowSet::placed(all_rows(rows), self.store.pages())).clone()
            } else {
                let mut shown = all_rows(rows) - &*file.deleted.load()?.unwrap_or_default();
                shown.remove_biggest(shown.len() - ranks.end);
                shown.remove_smallest(ranks.start);
                RowSet::placed(all_rows(rows) - shown, self.store.pages())
            };
            narrowed.push(VisibleFile { deleted: Deleted { settled: None, recent: vec![hidden] }, ..file.clone() });
        }
        Ok(narrowed.into())
    }

    /// The files that hold rows which others have deleted or updated since the snapshot. Their other rows show as deleted.
    fn superseded_files(&self, storage: StorageId) -> Result<FileList> {
        let Listing { ids, files } = self.listing(storage)?;
        let txn = self.own()?.txn;
        let lookup = |file| self.store.entry(storage, file);
        let read_at = Some(self.stamp.snapshot);
        let since = fate::Since { lookup: &lookup, read_at, through: LATEST, pages: self.store.pages() };
        let mut superseded = since.superseded();
        let mut narrowed = Vec::new();
        for (id, file) in ids.iter().zip(files.iter()).filter(|(id, _)| id.txn != txn) {
            let rows = superseded(*id, file.summary.rows)?;
            if !rows.is_empty() {
                narrowed.push(self.narrowed(file, &rows)?);
            }
        }
        Ok(narrowed.into())
    }

    /// The same for the rows that other open transactions have deleted or updated.
    fn contested_files(&self, storage: StorageId) -> Result<FileList> {
        let Listing { ids, files } = self.listing(storage)?;
        let lookup = |file| self.store.entry(storage, file);
        let own = self.stamp.own.as_ref().map(|own| own.txn);
        let mut contested = BTreeMap::new();
        for (txn, changes) in self.store.open_deletes_from(storage).into_iter().filter(|(txn, _)| Some(*txn) != own) {
            let statements = changes.iter().filter_map(|change| change.writes_to(storage));
            add_changed_rows(&mut contested, (txn, statements), &lookup, self.stamp.snapshot, self.store.pages())?;
        }
        let listed = ids.iter().zip(files.iter()).filter_map(|(id, file)| Some((file, contested.remove(id)?)));
        listed.map(|(file, rows)| self.narrowed(file, &*rows.load()?)).collect()
    }

    /// All the files, in which only the rows that were stored by the statements from `first` on show.
    fn written_files(&self, storage: StorageId, first: StatementNumber) -> Result<FileList> {
        let Listing { ids, files } = self.listing(storage)?;
        let own = self.own()?;
        let mut later = own.earlier.clone();
        later.remove_range(..first.0);
        let before = self.writes_of(&(&own.earlier - &later), storage)?.unwrap_or_default();
        let before: HashSet<_> = before.added.iter().map(|file| file.id).collect();
        let writes = self.writes_of(&later, storage)?.unwrap_or_default();
        let added: HashSet<_> = writes.added.iter().map(|file| file.id).collect();
        let of_older = writes.patched.iter().filter(|(old, _)| old.txn != own.txn || before.contains(old));
        let patches: HashMap<_, _> = of_older.map(|(_, successor)| (successor.file, &successor.changed)).collect();
        let narrow = |(id, file): (&FileId, &VisibleFile)| match patches.get(id) {
            Some(changed) => self.narrowed(file, &*changed.load()?),
            None if added.contains(id) => Ok(file.clone()),
            None => self.narrowed(file, &RoaringBitmap::new()),
        };
        ids.iter().zip(files.iter()).map(narrow).collect()
    }

    /// A file in which all rows but these show as deleted.
    fn narrowed(&self, file: &VisibleFile, rows: &RoaringBitmap) -> Result<VisibleFile> {
        let mut hidden = all_rows(file.summary.rows) - rows;
        if !rows.is_empty() {
            hidden |= &*file.deleted.load()?.unwrap_or_default();
        }
        let deleted = Deleted { settled: None, recent: vec![RowSet::placed(hidden, self.store.pages())] };
        Ok(VisibleFile { deleted, ..file.clone() })
    }

    /// The rows that this statement has deleted so far, by their file's position in [`Statement::files`].
    pub fn deleted(&self, storage: StorageId) -> Result<BTreeMap<u32, RoaringBitmap>> {
        let Some(mut deleted) = self.writes.lock().get(&storage).map(|table| table.deleted.clone()) else {
            return Ok(BTreeMap::new());
        };
        let ids = self.listing(storage)?.ids;
        let by_position = (0..).zip(ids.iter()).filter_map(|(position, id)| Some((position, deleted.remove(id)?)));
        by_position.map(|(position, rows)| Ok((position, Arc::unwrap_or_clone(rows.load()?)))).collect()
    }

    /// Says that it writes a page of the timeline, whose storage is marked as temporary only so that it has no history.
    pub fn begin_page(&self) {
        self.writes_history.store(true, Relaxed);
    }

    pub fn create_file(self: &Arc<Self>, storage: StorageId) -> Result<FileBuilder> {
        // Compaction and bundling lead to fewer files.
        if matches!(*self.purpose.lock(), Purpose::NewRows) {
            let writer = self.writer(storage, self.files_begun.fetch_add(1, Relaxed))?;
            self.store.admit(writer, &self.admitted, Footprint::new(1, 0))?;
        }
        let is_temporary = (storage.is_temporary() || storage.is_scratch()) && !self.writes_history.load(Relaxed);
        let number = self.store.next_file_number() | if is_temporary { FileId::TEMPORARY } else { 0 };
        let id = FileId { tenure: self.stamp.epoch, number, txn: self.own()?.txn };
        let claim = match *self.purpose.lock() {
            // These are the keys of rows that are being deleted, or of new rows, which stop at their own floor.
            _ if storage.is_scratch() => Claim::Rewrite,
            Purpose::Compaction { claim, .. } if !is_temporary => claim,
            _ => id.claim_of_new_rows(),
        };
        Ok(FileBuilder::new(self.clone(), storage, id, claim))
    }

    /// Adds a file of [`FileBuilder::finish_copy`] to the statement's writes, without the rows in `deleted`.
    pub fn add_copy(&self, storage: StorageId, file: Arc<FileRecord>, deleted: Arc<RowSet>) {
        let mut writes = self.writes.lock();
        let table = writes.entry(storage).or_default();
        table.deleted.extend((deleted.count() > 0).then_some((file.id, deleted)));
        table.added.push(file);
    }

    /// Adds the rows that it sees in the first storage of each pair to the second, by giving their files further names.
    /// Returns how many there are.
    pub fn clone_storages(self: &Arc<Self>, pairs: &[(StorageId, StorageId)]) -> Result<u64> {
        let mut linked = Vec::new();
        let cloned = pairs.iter().map(|(from, to)| self.clone_files(*from, *to, &mut linked)).sum();
        // After a failure too, so that they are found and removed when the transaction ends.
        if !linked.is_empty() {
            self.store.files().flush_links(linked.iter().map(Arc::as_ref))?;
        }
        cloned
    }

    fn clone_files(self: &Arc<Self>, from: StorageId, to: StorageId, linked: &mut Vec<Arc<FileRecord>>) -> Result<u64> {
        let files = match self.past_of(from)? {
            Some((storage, commit)) => {
                let past = self.store.past_sources(storage, commit)?.read(self.store.pages())?;
                past.into_iter().map(|file| (file.record, file.deleted)).collect()
            }
            None => {
                let Listing { ids, files } = self.listing(from)?;
                let live = ids.iter().zip(files.iter()).filter(|(_, file)| file.live_rows() > 0);
                live.map(|(id, file)| Ok((self.record(from, *id)?, file.deleted.clone())))
                    .collect::<Result<Vec<_>>>()?
            }
        };
        let mut rows = 0;
        for (record, deleted) in files {
            let mut clone_part = |part, base| {
                let clone = self.create_file(to)?.finish_clone(part, base)?;
                linked.extend(clone.origin.map(|_| clone.clone()));
                Ok::<_, SqlError>(clone)
            };
            let base = record.base.as_ref().map(|base| clone_part(base, None)).transpose()?;
            let clone = clone_part(&record, base)?;
            let deleted = Arc::unwrap_or_clone(deleted.load()?.unwrap_or_default());
            rows += u64::from(record.summary.rows) - deleted.len();
            self.add_copy(to, clone, RowSet::placed(deleted, self.store.pages()));
        }
        Ok(rows)
    }

    /// Deletes rows, by their file's position in [`Statement::files`].
    pub fn delete(&self, storage: StorageId, rows: BTreeMap<u32, RoaringBitmap>) -> Result<()> {
        let Listing { ids, files } = self.listing(storage)?;
        self.store.admit(self.writer(storage, 0)?, &self.admitted, Footprint::new(0, rows.len()))?;
        let mut writes = self.writes.lock();
        for (position, mut rows) in rows.into_iter().filter(|(_, rows)| !rows.is_empty()) {
            let file = files.get(position as usize).filter(|file| rows.max() < Some(file.summary.rows));
            let file = file.ok_or_else(|| SqlError::internal("a deleted row is not in the table"))?;
            if file.deleted.load()?.is_some_and(|deleted| !deleted.is_disjoint(&rows)) {
                return Err(SqlError::internal("a row was deleted twice"));
            }
            let table = writes.entry(storage).or_default();
            table.read_at = Some(self.stamp.snapshot);
            let id = ids[position as usize];
            let earlier = table.deleted.get(&id).map(|rows| rows.load()).transpose()?.unwrap_or_default();
            rows |= &*earlier;
            rows.optimize();
            // Bitmaps are paged out long before they are logged, and the room that they take is never given back.
            let more_bytes = rows.serialized_size().saturating_sub(earlier.serialized_size());
            self.store.check_room_to_log((self.bitmap_bytes.fetch_add(more_bytes, Relaxed) + more_bytes) as u64)?;
            table.deleted.insert(id, RowSet::placed(rows, self.store.pages()));
        }
        Ok(())
    }

    /// Makes this statement a compaction, if the table needs one. The caller must then write the live rows of the files
    /// returned as the statement's only writes: in the order of the goal's key if it [sorts](Statement::sorts), and otherwise as they are.
    pub fn begin_compaction(&self, storage: StorageId, goal: &Goal) -> Result<Option<FileList>> {
        let listing = self.listing(storage)?;
        let first_writer = |id| self.record(storage, id).map(|file| file.base.as_ref().map_or(id, |base| base.id).txn);
        let Some(step) = goal.next_step(&listing, first_writer, || self.store.shared_files(storage))? else {
            return Ok(None);
        };
        let inputs: Vec<_> = step.files.iter().map(|&file| (listing.ids[file], listing.files[file].clone())).collect();
        let files = inputs.iter().map(|(_, file)| file.clone()).collect();
        let permutation = step.sorts.then(PermutationBuilder::default);
        *self.purpose.lock() = Purpose::Compaction { storage, inputs, permutation, claim: step.claim };
        Ok(Some(files))
    }

    /// Whether it is a compaction that sorts.
    pub fn sorts(&self) -> bool {
        matches!(*self.purpose.lock(), Purpose::Compaction { permutation: Some(_), .. })
    }

    /// Tells a compaction that sorts which rows it writes next, by their ranks among all that it read. It uses the disk.
    pub fn note_ranks(&self, ranks: impl IntoIterator<Item = u32>) -> Result<()> {
        let Purpose::Compaction { permutation: Some(permutation), .. } = &mut *self.purpose.lock() else {
            return Err(SqlError::internal("only a compaction with a key may reorder rows"));
        };
        ranks.into_iter().try_for_each(|rank| permutation.push(rank, self.store.permutations()))
    }

    /// Has this statement bundle the tiny files of earlier ones, if they have piled up. The caller must then write the
    /// rows of the files returned, in order, as the statement's only writes. The files all have the same columns.
    pub fn begin_bundling(&self) -> Result<Option<(StorageId, FileList)>> {
        let Some(crowd) = self.with_transaction(|transaction, _| Ok(transaction.crowd()))? else { return Ok(None) };
        let files = (crowd.storage, crowd.files.iter().map(|(_, file)| self.view(file)).collect());
        *self.purpose.lock() = Purpose::Bundling(crowd);
        Ok(Some(files))
    }

    /// The committed rows that it has deleted so far, by file. `None` if it has made a patch, which takes a whole file.
    pub fn old_rows(&self, storage: StorageId) -> Result<Option<RowsByFile>> {
        let Some(TableWrites { mut deleted, .. }) = self.writes_unless_patched(storage) else { return Ok(None) };
        let txn = self.own()?.txn;
        deleted.retain(|file, _| file.txn != txn);
        let Listing { ids, files } = if deleted.is_empty() { Listing::default() } else { self.listing(storage)? };
        let with_rows = |(id, file): (_, &VisibleFile)| deleted.remove(id).map(|rows| (file.clone(), rows));
        Ok(Some(ids.iter().zip(files.iter()).filter_map(with_rows).collect()))
    }

    /// The same for the rows that it has stored.
    pub fn new_rows(&self, storage: StorageId) -> Option<RowsByFile> {
        let added = self.writes_unless_patched(storage)?.added;
        Some(added.iter().map(|file| (self.view(file), RowSet::new(all_rows(file.summary.rows)))).collect())
    }

    /// Fails if another has deleted any of the rows that it has so far, wherever those have been moved. May read the disk.
    pub fn check_deleted_rows_are_live(&self) -> Result<()> {
        self.writes.lock().iter().try_for_each(|(storage, writes)| {
            conflicts::check(&|file| self.store.entry(*storage, file), writes, true, self.store.pages())
        })
    }

    fn writes_unless_patched(&self, storage: StorageId) -> Option<TableWrites> {
        Some(self.writes.lock().get(&storage).cloned().unwrap_or_default()).filter(|writes| writes.patched.is_empty())
    }

    /// The storages that it has written to so far.
    pub fn storages_written(&self) -> Vec<StorageId> {
        self.writes.lock().keys().copied().collect()
    }

    /// Hands the writes to the transaction, and returns whether there were any.
    pub fn finish(&self) -> Result<bool> {
        self.hand_over(true)
    }

    /// The same for a statement that its session will run again if another has changed its rows meanwhile.
    pub fn finish_tentatively(&self) -> Result<bool> {
        self.hand_over(false)
    }

    /// Goes on from the rounds that earlier attempts have kept. Fails if this copy lacks one.
    pub fn continue_after(&self, rounds: &RoaringBitmap) -> Result<()> {
        let lacks_one =
            |_| SqlError::interrupted("a segment lost a round of the write").retry(Retry::WithoutCheckpoints);
        self.with_transaction(|transaction, _| transaction.require(rounds).map_err(lacks_one))?;
        self.rounds.lock().clone_from(rounds);
        Ok(())
    }

    /// Whether its write has had an earlier round. Every round is a statement on every segment, and is mirrored.
    pub fn has_rounds(&self) -> bool {
        !self.rounds.lock().is_empty()
    }

    /// The number under which it will hand over what it is writing now.
    fn number(&self) -> Result<StatementNumber> {
        let first = self.own()?.current.0;
        Ok(StatementNumber(first + self.rounds.lock().range_cardinality(first..) as u32))
    }

    /// The same, unless its files hold the rows of other statements, and so must not go if it is abandoned.
    pub fn number_of_new_rows(&self) -> Option<StatementNumber> {
        self.number().ok().filter(|_| matches!(*self.purpose.lock(), Purpose::NewRows))
    }

    pub fn tenure_and_transaction(&self) -> Result<(Epoch, TxnId)> {
        Ok((self.stamp.epoch, self.own()?.txn))
    }

    /// Hands over the writes so far, even if there are none, and goes on under the next number.
    pub fn end_round(&self, checks_conflicts: bool) -> Result<()> {
        let number = self.number()?;
        self.with_transaction(|transaction, _| {
            transaction.is_mirrored = true;
            Ok(())
        })?;
        let tables = std::mem::take(&mut *self.writes.lock());
        self.add_to_transaction(tables, checks_conflicts)?;
        self.rounds.lock().insert(number.0);
        Ok(())
    }

    fn hand_over(&self, checks_conflicts: bool) -> Result<bool> {
        let mut tables = std::mem::take(&mut *self.writes.lock());
        match std::mem::take(&mut *self.purpose.lock()) {
            Purpose::NewRows if tables.is_empty() => return Ok(false),
            Purpose::NewRows => {}
            Purpose::Compaction { storage, inputs, permutation, .. } => {
                let rows = inputs.iter().map(|(_, file)| file.live_rows()).sum();
                let permutation = permutation.map(|ranks| ranks.finish(rows, self.store.permutations())).transpose()?;
                let writes = tables.entry(storage).or_default();
                writes.read_at = Some(self.stamp.snapshot);
                writes.replaced = Move::plan(&inputs, &writes.added, permutation.as_ref(), self.store.pages())?;
            }
            Purpose::Bundling(crowd) => {
                let me = self.own()?.current;
                let files = tables.remove(&crowd.storage).unwrap_or_default().added;
                return self.with_transaction(|transaction, _| transaction.bundle(me, crowd, files)).map(|()| false);
            }
        }
        self.add_to_transaction(tables, checks_conflicts).map(|()| true)
    }

    fn add_to_transaction(&self, tables: BTreeMap<StorageId, TableWrites>, checks_conflicts: bool) -> Result<()> {
        let number = self.number()?;
        let rounds = self.rounds.lock().clone();
        // The deciding check for conflicts runs at prepare. Checking here too makes most conflicts fail the
        // statement instead of the commit, as they do in PostgreSQL.
        let check = |(storage, writes): (&StorageId, _)| {
            conflicts::check(&|file| self.store.entry(*storage, file), writes, false, self.store.pages())
        };
        let checked = tables.iter().filter(|_| checks_conflicts).try_for_each(check);
        // If the tenure has ended, that is the error to report, since the statement can be run again.
        self.with_transaction(|transaction, _| {
            checked?;
            transaction.check_files_apart(&rounds, &tables)?;
            transaction.add(number, tables)
        })?;
        *self.admitted.lock() = Admitted::default();
        Ok(())
    }

    /// What some of the transaction's earlier statements did to one table. May use the disk.
    fn writes_of(&self, statements: &RoaringBitmap, storage: StorageId) -> Result<Option<TableWrites>> {
        let counted = self.with_transaction(|work, _| work.counting(statements))?;
        Ok(counted.writes(|table| table == storage, self.store.pages())?.remove(&storage))
    }

    fn admit_inline(&self, bytes: usize, claim: Claim) -> bool {
        let is_new_rows = claim <= Claim::Load && !self.writes_history.load(Relaxed);
        let has_room = || !is_new_rows || self.store.has_room_for_small_commit(bytes as u64);
        let mut admitted = self.inline_bytes.lock();
        let fits = *admitted + bytes <= INLINE_BYTES_A_STATEMENT && has_room() && self.store.admit_inline(bytes);
        *admitted += if fits { bytes } else { 0 };
        fits
    }

    fn own(&self) -> Result<&OwnWrites> {
        self.stamp.own.as_ref().ok_or_else(|| SqlError::internal("a write outside a transaction"))
    }

    fn with_transaction<T>(&self, action: impl FnOnce(&mut Transaction, &Manifest) -> Result<T>) -> Result<T> {
        self.store.with_transaction(self.stamp.epoch, self.own()?, action)
    }

    /// Finds a file of the statement's listing.
    fn record(&self, storage: StorageId, id: FileId) -> Result<Arc<FileRecord>> {
        self.with_transaction(|transaction, manifest| {
            let committed = manifest.entry(storage, id).map(|entry| &entry.file);
            let record = committed.or_else(|| transaction.files().find(|file| file.id == id));
            record.cloned().ok_or_else(concurrent_update)
        })
    }

    /// Returns a file with none of its rows deleted.
    pub fn view(&self, file: &Arc<FileRecord>) -> VisibleFile {
        VisibleFile {
            summary: file.summary.clone(),
            bytes: self.store.files().reader(file),
            deleted: Deleted::default(),
        }
    }

    /// The storage and the commit that a name stands for. `None` if the statement reads it at its snapshot.
    fn past_of(&self, name: StorageId) -> Result<Option<(StorageId, CommitNumber)>> {
        match self.stamp.past.as_ref().and_then(|past| past.resolve(name)) {
            Some((storage, commit)) if commit <= self.stamp.snapshot => Ok(Some((storage, commit))),
            None if name.split_moment().is_none() => Ok(None),
            _ => Err(SqlError::internal("a statement names a moment that its snapshot does not have")),
        }
    }

    fn listing_at(&self, storage: StorageId, commit: CommitNumber) -> Result<Listing> {
        if commit > self.stamp.snapshot {
            return Err(SqlError::internal("a statement names a commit that its snapshot does not have"));
        }
        let shared = self.store.past_listing(storage, commit, self.stamp.epoch)?;
        self.past_listings.lock().push(shared.clone());
        Ok(Listing::clone(&shared))
    }

    fn listing(&self, storage: StorageId) -> Result<Listing> {
        let mut listings = self.listings.lock();
        if let Some(listing) = listings.get(&storage) {
            return Ok(listing.clone());
        }
        if let Some((past_storage, commit)) = self.past_of(storage)? {
            return Ok(listings.entry(storage).or_insert(self.listing_at(past_storage, commit)?).clone());
        }
        // The store keeps it for all statements, within its footprint.
        let mut listing = memory::charge_to_process(|| self.store.listing(storage, self.stamp.snapshot))?;
        if let Some(own) = &self.stamp.own
            && let Some(mut earlier) = self.writes_of(&own.earlier, storage)?
        {
            // A compaction may have moved the rows that the transaction deleted at an earlier snapshot.
            if earlier.read_at < Some(self.stamp.snapshot) {
                let lookup = |file| self.store.entry(storage, file);
                conflicts::reconcile(&lookup, &mut earlier, self.stamp.snapshot, self.store.pages())?;
            }
            listing = self.overlay(&listing, earlier)?;
        }
        listings.insert(storage, listing.clone());
        Ok(listing)
    }

    fn overlay(&self, committed: &Listing, mut own: TableWrites) -> Result<Listing> {
        let ids = GroupedList::concat(&[committed.ids.clone(), own.added.iter().map(|file| file.id).collect()]);
        let files =
            FileList::concat(&[committed.files.clone(), own.added.iter().map(|file| self.view(file)).collect()]);
        let with_own_deletes = |((_, ids), (_, files)): ((_, &Arc<Group<FileId>>), (_, &Arc<FileGroup>))| {
            if own.deleted.is_empty() || !ids.items.iter().any(|id| own.deleted.contains_key(id)) {
                return files.clone();
            }
            let mut files = files.items.to_vec();
            files.iter_mut().zip(&ids.items).for_each(|(file, id)| file.deleted.recent.extend(own.deleted.remove(id)));
            Group::new(files)
        };
        let files = FileList::of_groups(ids.groups().zip(files.groups()).map(with_own_deletes));
        // The transaction deleted rows from a file that this snapshot no longer lists. If the file was compacted, those
        // rows would reappear in its replacement.
        if !own.deleted.is_empty() {
            return Err(concurrent_update());
        }
        Ok(Listing { ids, files })
    }
}
