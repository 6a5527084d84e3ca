//! A transaction's finished statements, until it is prepared.
//!
//! The segment is never told of savepoints or failures: each request names the statements that count. So statements
//! are kept apart, which would cost a file for each row when a client inserts a row at a time. Such files are *bundled*
//! into one that remembers which rows came from which statement, and a statement that does not count is then a delete.
//!
//! Invariant: bundling changes nothing that any set of statements sees.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use model::{Result, SqlError, StatementNumber, StorageId};
use roaring::RoaringBitmap;

use crate::FileRecord;
use crate::conflicts::rows_at;
use crate::write_set::TableWrites;

/// Bundling is considered each time that this many more statements have finished.
const STATEMENTS_PER_BUNDLE: usize = 256;
const LEAST_BUNDLE: usize = 8;
const TINY_BYTES: u64 = 16 << 10;

/// Statements that each added one tiny file to the same table, and did nothing else.
pub(crate) struct Crowd {
    pub storage: StorageId,
    pub files: Vec<(u32, Arc<FileRecord>)>,
}

struct Bundle {
    storage: StorageId,
    files: Vec<Arc<FileRecord>>,
    /// Each statement, and how many rows it added, in the order of the rows.
    statements: Vec<(u32, u32)>,
}

pub(crate) struct Transaction {
    /// The latest statement to have begun.
    latest: u32,
    finished: RoaringBitmap,
    unbundled: BTreeMap<u32, Vec<(StorageId, TableWrites)>>,
    bundles: Vec<Bundle>,
    added_lately: usize,
}

impl Transaction {
    pub fn new() -> Transaction {
        let (finished, unbundled, bundles, added_lately) = Default::default();
        Transaction { latest: 0, finished, unbundled, bundles, added_lately }
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        let unbundled = self.unbundled.values().flatten().flat_map(|(_, writes)| &writes.added);
        self.bundles.iter().flat_map(|bundle| &bundle.files).chain(unbundled)
    }

    pub fn changes_rows(&self) -> bool {
        self.unbundled.values().flatten().any(|(_, writes)| writes.changes_rows())
    }

    pub fn require(&self, statements: &RoaringBitmap) -> Result<()> {
        if statements.is_subset(&self.finished) { Ok(()) } else { Err(work_lost()) }
    }

    pub fn note_begun(&mut self, statement: StatementNumber) {
        self.latest = self.latest.max(statement.0);
    }

    pub fn add(&mut self, statement: StatementNumber, tables: BTreeMap<StorageId, TableWrites>) {
        self.finished.insert(statement.0);
        self.unbundled.insert(statement.0, tables.into_iter().collect());
        self.added_lately += 1;
    }

    /// What exactly these statements did, together, to the tables that are wanted.
    pub fn writes_of(
        &self,
        statements: &RoaringBitmap,
        is_wanted: impl Fn(StorageId) -> bool,
    ) -> Result<BTreeMap<StorageId, TableWrites>> {
        self.require(statements)?;
        let mut tables = BTreeMap::<_, TableWrites>::new();
        for bundle in self.bundles.iter().filter(|bundle| is_wanted(bundle.storage)) {
            tables.entry(bundle.storage).or_default().extend(&bundle.writes_of(statements));
        }
        let counted = self.unbundled.iter().filter(|(statement, _)| statements.contains(**statement));
        for (storage, writes) in counted.flat_map(|(_, tables)| tables).filter(|(storage, _)| is_wanted(*storage)) {
            tables.entry(*storage).or_default().extend(writes);
        }
        // A table whose creation was rolled back must not reach the manifest.
        tables.retain(|_, writes| {
            writes.drop_emptied_files();
            !writes.is_empty()
        });
        Ok(tables)
    }

    /// The largest set of statements that could be bundled, if it is time to look.
    pub fn crowd(&mut self) -> Option<Crowd> {
        if self.added_lately < STATEMENTS_PER_BUNDLE {
            return None;
        }
        self.added_lately = 0;
        let with_deletes: HashSet<_> =
            self.unbundled.values().flatten().flat_map(|(_, it)| it.deleted.keys()).collect();
        let mut crowds = HashMap::<_, Vec<_>>::new();
        for (statement, tables) in &self.unbundled {
            if let [(storage, TableWrites { added, deleted, .. })] = &tables[..]
                && let [file] = &added[..]
                && deleted.is_empty()
                && file.length <= TINY_BYTES
                && !with_deletes.contains(&file.id)
                && let Ok(columns) = file.summary.columns()
            {
                crowds.entry((*storage, columns)).or_default().push((*statement, file.clone()));
            }
        }
        let ((storage, _), files) = crowds.into_iter().max_by_key(|(_, files)| files.len())?;
        (files.len() >= LEAST_BUNDLE).then_some(Crowd { storage, files })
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
        if by.0 == self.latest && statements.iter().all(|(statement, _)| self.unbundled.contains_key(statement)) {
            statements.iter().for_each(|(statement, _)| drop(self.unbundled.remove(statement)));
            self.bundles.push(Bundle { storage: crowd.storage, files, statements });
        }
        Ok(())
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
        TableWrites { added: self.files.clone(), deleted, ..TableWrites::default() }
    }
}

pub(crate) fn work_lost() -> SqlError {
    SqlError::interrupted("a segment lost the transaction's writes when its primary changed")
}
