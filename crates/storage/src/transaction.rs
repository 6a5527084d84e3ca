//! A transaction's finished statements, until it is prepared.
//!
//! The segment is never told of savepoints or failures: each request names the statements that count. So statements
//! are kept apart, which would cost a file for each row when a client inserts a row at a time. Such files are *bundled*
//! into one that remembers which rows came from which statement, and a statement that does not count is then a delete.
//!
//! Each finished statement and each bundle is a numbered *change*. A mirror that applies the changes in order has the
//! same work, and can take the transaction over.
//!
//! Invariant: bundling changes nothing that any set of statements sees.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use columnar::RowSet;
use disk::PageFile;
use model::{Epoch, Result, SqlError, SqlState, StatementNumber, StorageId, TxnId, codec};
use protocol::{Reception, WorkPosition};
use roaring::RoaringBitmap;

use crate::FileRecord;
use crate::footprint::Footprint;
use crate::moves::rows_at;
use crate::write_set::{MAX_WRITE_SET_BYTES, TableWrites};

/// Bundling is considered each time that this many more statements have finished.
const STATEMENTS_PER_BUNDLE: usize = 256;
const MIN_BUNDLE: usize = 8;
pub(crate) const TINY_BYTES: u64 = 16 << 10;
/// Bounds on one [`WorkUpdate`], unless its first change alone is larger.
const MAX_UPDATE_CHANGES: usize = 64;
const MAX_UPDATE_BYTES: usize = 1 << 20;

/// Statements that each added one tiny file to the same table, and did nothing else.
pub(crate) struct Crowd {
    pub storage: StorageId,
    pub files: Vec<(u32, Arc<FileRecord>)>,
}

#[derive(Debug)]
pub(crate) struct Bundle {
    pub storage: StorageId,
    pub files: Vec<Arc<FileRecord>>,
    /// Each statement, and how many rows it added, in the order of the rows.
    pub statements: Vec<(u32, u32)>,
}

#[derive(Debug)]
pub(crate) enum Change {
    Statement { number: u32, tables: Vec<(StorageId, TableWrites)> },
    Bundle(Bundle),
}

/// Some of a transaction's changes, on their way from the primary to the mirror.
#[derive(Debug)]
pub struct WorkUpdate {
    pub txn: TxnId,
    /// The position that they follow.
    pub(crate) after: WorkPosition,
    /// In order, each with its number. A statement that has been bundled is left out, since its bundle follows.
    pub(crate) changes: Vec<(u64, Arc<Change>)>,
}

#[derive(Default)]
pub(crate) struct Transaction {
    /// The latest statement to have begun.
    latest: u32,
    finished: RoaringBitmap,
    /// By their numbers. A bundle takes the place of its statements.
    changes: BTreeMap<u64, Arc<Change>>,
    /// The number of the last change, which may since have been abandoned.
    last_change: u64,
    added_lately: usize,
    /// Whether another copy may have some of this work.
    pub is_mirrored: bool,
    /// On a primary, the last change that the mirror said it had.
    pub acknowledged: u64,
    /// On a mirror, the tenure of the primary whose changes these are.
    followed: Option<Epoch>,
}

/// The changes that bear on some of a transaction's statements, as they were at one moment.
pub(crate) struct Counted<'a> {
    statements: &'a RoaringBitmap,
    changes: Vec<Arc<Change>>,
}

impl Change {
    /// What it did to one table, if it is a statement.
    pub fn writes_to(&self, storage: StorageId) -> Option<&TableWrites> {
        let Change::Statement { tables, .. } = self else { return None };
        tables.iter().find(|(table, _)| *table == storage).map(|(_, writes)| writes)
    }

    /// Lets its zones and bitmaps leave memory. May write to the disk.
    pub fn place(&self, pages: &Arc<PageFile>) {
        match self {
            Change::Statement { tables, .. } => tables.iter().for_each(|(_, writes)| writes.place(pages)),
            Change::Bundle(bundle) => bundle.files.iter().for_each(|file| file.summary.place(pages)),
        }
    }

    fn number_among(&self, statements: &RoaringBitmap) -> Option<u32> {
        let Change::Statement { number, .. } = self else { return None };
        statements.contains(*number).then_some(*number)
    }

    fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        let (bundled, tables) = match self {
            Change::Statement { tables, .. } => (&[][..], &tables[..]),
            Change::Bundle(bundle) => (&bundle.files[..], &[][..]),
        };
        bundled.iter().chain(tables.iter().flat_map(|(_, writes)| &writes.added))
    }
}

impl WorkUpdate {
    /// Its new files but for some statements', and the bases of those that are patches. A base may be new too, as in a clone.
    pub(crate) fn files_without(&self, statements: &RoaringBitmap) -> Vec<&Arc<FileRecord>> {
        let others = self.changes.iter().filter(|(_, change)| change.number_among(statements).is_none());
        others.flat_map(|(_, change)| change.files()).flat_map(FileRecord::parts).collect()
    }

    /// Drops changes from the end until it fits in a message. Returns false if none is left.
    pub(crate) fn trim(&mut self) -> bool {
        let mut bytes = 0;
        let fits = |(position, (_, change)): &(usize, &(u64, Arc<Change>))| {
            bytes += codec::encoded_size(change);
            bytes <= if *position == 0 { MAX_WRITE_SET_BYTES } else { MAX_UPDATE_BYTES }
        };
        let kept = self.changes.iter().enumerate().take_while(fits).count();
        self.changes.truncate(kept);
        kept > 0
    }
}

impl Transaction {
    pub fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.changes.values().flat_map(|change| change.files())
    }

    pub fn add_to(&self, footprint: &mut Footprint) {
        self.unbundled().flat_map(|(_, tables)| tables).for_each(|(_, writes)| footprint.add_writes(writes));
    }

    pub fn last_change(&self) -> u64 {
        self.last_change
    }

    pub fn is_acknowledged(&self) -> bool {
        self.changes.range(self.acknowledged + 1..).next().is_none()
    }

    /// Drops some statements, and returns their files, each with its statement. The rows of one that has been bundled stay
    /// in their bundle, where they show only to a request that names it.
    pub fn forget(&mut self, statements: &RoaringBitmap) -> Vec<(u32, Arc<FileRecord>)> {
        if self.finished.is_disjoint(statements) {
            return Vec::new();
        }
        self.finished -= statements;
        let forgotten = self.changes.extract_if(.., |_, change| change.number_among(statements).is_some());
        let mut files = Vec::new();
        for (_, change) in forgotten {
            files.extend(change.files().filter_map(|file| Some((change.number_among(statements)?, file.clone()))));
        }
        files
    }

    /// Fails if any of these statements has deleted from a file that `tables` do. The rounds of a write do not see each other,
    /// so a row could be changed twice.
    pub fn check_files_apart(&self, rounds: &RoaringBitmap, tables: &BTreeMap<StorageId, TableWrites>) -> Result<()> {
        if rounds.is_empty() {
            return Ok(());
        }
        let shares_file = |(storage, earlier): &(StorageId, TableWrites)| {
            tables.get(storage).is_some_and(|now| now.deleted.keys().any(|file| earlier.deleted.contains_key(file)))
        };
        match self.unbundled().any(|(number, tables)| rounds.contains(number) && tables.iter().any(shares_file)) {
            true => Err(SqlError::internal("two rounds of a write have changed the same file")),
            false => Ok(()),
        }
    }

    /// The next changes that the mirror lacks, as far as this primary knows.
    pub fn update(&self, txn: TxnId, tenure: Epoch) -> WorkUpdate {
        let changes = self.changes.range(self.acknowledged + 1..).take(MAX_UPDATE_CHANGES);
        let changes = changes.map(|(number, change)| (*number, change.clone())).collect();
        WorkUpdate { txn, after: WorkPosition { tenure, change: self.acknowledged }, changes }
    }

    /// Applies a primary's changes. Returns the number of the last that this copy now has from that primary.
    pub fn follow(&mut self, update: &WorkUpdate) -> u64 {
        let held = self.followed.map(|tenure| WorkPosition { tenure, change: self.last_change() });
        match update.after.received_at(held) {
            Reception::Gap(last_held) => return last_held,
            Reception::Append => {}
            Reception::StartOver => {
                *self = Transaction { followed: Some(update.after.tenure), is_mirrored: true, ..Self::default() };
            }
        }
        for (number, change) in &update.changes {
            if *number > self.last_change() {
                self.apply(*number, change.clone());
            }
        }
        self.last_change()
    }

    fn append(&mut self, change: Change) {
        self.followed = None;
        self.apply(self.last_change() + 1, Arc::new(change));
    }

    fn apply(&mut self, number: u64, change: Arc<Change>) {
        assert!(number > self.last_change(), "a transaction's changes are applied in order");
        match &*change {
            Change::Statement { number, .. } => {
                self.finished.insert(*number);
                self.added_lately += 1;
            }
            Change::Bundle(bundle) => {
                let bundled: RoaringBitmap = bundle.statements.iter().map(|(statement, _)| *statement).collect();
                let is_bundled =
                    |it: &Change| matches!(it, Change::Statement { number, .. } if bundled.contains(*number));
                self.changes.retain(|_, earlier| !is_bundled(earlier));
                self.finished |= bundled;
            }
        }
        self.changes.insert(number, change);
        self.last_change = number;
    }

    fn unbundled(&self) -> impl Iterator<Item = (u32, &[(StorageId, TableWrites)])> {
        self.changes.values().filter_map(|change| match &**change {
            Change::Statement { number, tables } => Some((*number, &tables[..])),
            Change::Bundle(_) => None,
        })
    }

    /// The statements that have deleted or updated rows of a table, whether or not they still count.
    pub fn deletes_from(&self, storage: StorageId) -> Vec<Arc<Change>> {
        let deletes = |it: &&Arc<Change>| it.writes_to(storage).is_some_and(|writes| !writes.deleted.is_empty());
        self.changes.values().filter(deletes).cloned().collect()
    }

    pub fn changes_rows(&self) -> bool {
        self.unbundled().flat_map(|(_, tables)| tables).any(|(_, writes)| writes.changes_rows())
    }

    pub fn require(&self, statements: &RoaringBitmap) -> Result<()> {
        if statements.is_subset(&self.finished) { Ok(()) } else { Err(work_lost()) }
    }

    pub fn note_begun(&mut self, statement: StatementNumber) {
        self.latest = self.latest.max(statement.0);
    }

    pub fn add(&mut self, statement: StatementNumber, tables: BTreeMap<StorageId, TableWrites>) -> Result<()> {
        if self.finished.contains(statement.0) {
            return Err(SqlError::internal("a statement number was used twice"));
        }
        self.append(Change::Statement { number: statement.0, tables: tables.into_iter().collect() });
        Ok(())
    }

    /// Fails if any of the statements is missing.
    pub fn counting<'a>(&self, statements: &'a RoaringBitmap) -> Result<Counted<'a>> {
        self.require(statements)?;
        let counts = |change: &&Arc<Change>| match &***change {
            Change::Statement { number, .. } => statements.contains(*number),
            Change::Bundle(_) => true,
        };
        Ok(Counted { statements, changes: self.changes.values().filter(counts).cloned().collect() })
    }

    /// The largest set of statements that could be bundled, if it is time to look.
    pub fn crowd(&mut self) -> Option<Crowd> {
        if self.added_lately < STATEMENTS_PER_BUNDLE {
            return None;
        }
        self.added_lately = 0;
        let with_deletes: HashSet<_> =
            self.unbundled().flat_map(|(_, tables)| tables).flat_map(|(_, it)| it.deleted.keys()).collect();
        let mut crowds = HashMap::<_, Vec<_>>::new();
        for (statement, tables) in self.unbundled() {
            if let [(storage, TableWrites { added, deleted, .. })] = tables
                && let [file] = &added[..]
                && deleted.is_empty()
                && file.length <= TINY_BYTES
                && !with_deletes.contains(&file.id)
                && let Ok(columns) = file.summary.columns()
            {
                crowds.entry((*storage, columns)).or_default().push((statement, file.clone()));
            }
        }
        let ((storage, _), files) = crowds.into_iter().max_by_key(|(_, files)| files.len())?;
        (files.len() >= MIN_BUNDLE).then_some(Crowd { storage, files })
    }

    /// Puts `files`, which hold the crowd's rows in order, in its place. It is too late if a statement after `by` has
    /// begun, as one may once `by` is cancelled, since that may delete from the files as they were.
    pub fn bundle(&mut self, by: StatementNumber, crowd: Crowd, files: Vec<Arc<FileRecord>>) -> Result<()> {
        let statements: Vec<_> = crowd.files.iter().map(|(statement, file)| (*statement, file.summary.rows)).collect();
        if statements.iter().map(|(_, rows)| rows).sum::<u32>()
            != files.iter().map(|file| file.summary.rows).sum::<u32>()
        {
            return Err(SqlError::internal("bundling changed the number of rows"));
        }
        let unbundled: RoaringBitmap = self.unbundled().map(|(statement, _)| statement).collect();
        if by.0 == self.latest && statements.iter().all(|(statement, _)| unbundled.contains(*statement)) {
            self.append(Change::Bundle(Bundle { storage: crowd.storage, files, statements }));
        }
        Ok(())
    }
}

impl Counted<'_> {
    /// What exactly the statements did, together, to the tables that are wanted. May use the disk.
    pub fn writes(
        &self,
        is_wanted: impl Fn(StorageId) -> bool,
        pages: &Arc<PageFile>,
    ) -> Result<BTreeMap<StorageId, TableWrites>> {
        let mut bundled = Vec::new();
        let mut unbundled = Vec::new();
        for change in &self.changes {
            match &**change {
                Change::Bundle(bundle) if is_wanted(bundle.storage) => {
                    bundled.push((bundle.storage, bundle.writes_of(self.statements)));
                }
                Change::Bundle(_) => {}
                Change::Statement { number, tables } => unbundled.push((*number, tables)),
            }
        }
        // The rounds of a load overlap, and may finish out of order.
        unbundled.sort_by_key(|(statement, _)| *statement);
        let unbundled = unbundled.into_iter().flat_map(|(_, tables)| tables).filter(|(storage, _)| is_wanted(*storage));
        let mut by_table = BTreeMap::<_, Vec<_>>::new();
        for (storage, writes) in bundled.iter().chain(unbundled) {
            by_table.entry(*storage).or_default().push(writes);
        }
        let mut tables = BTreeMap::new();
        for (storage, in_order) in by_table {
            let mut writes = TableWrites::combine(&in_order, pages)?;
            writes.drop_emptied_files();
            // A table whose creation was rolled back must not reach the manifest.
            if !writes.is_empty() {
                tables.insert(storage, writes);
            }
        }
        Ok(tables)
    }
}

impl Bundle {
    fn writes_of(&self, counted: &RoaringBitmap) -> TableWrites {
        let mut uncounted = Vec::new();
        let mut start = 0;
        for &(statement, rows) in &self.statements {
            let end = start + u64::from(rows);
            uncounted.extend((!counted.contains(statement)).then_some(start..end));
            start = end;
        }
        let files: Vec<_> = self.files.iter().map(|file| (file.id, file.summary.rows)).collect();
        let deleted = rows_at(&files, uncounted.into_iter().flatten());
        let deleted = deleted.into_iter().map(|(file, rows)| (file, RowSet::new(rows))).collect();
        TableWrites { added: self.files.clone(), deleted, ..TableWrites::default() }
    }
}

/// Running the statement again would not help, so this is not [`SqlError::interrupted`].
pub(crate) fn work_lost() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a segment lost the transaction's writes when its primary changed")
        .detail("The transaction was rolled back.")
        .hint("Run the transaction again.")
}
