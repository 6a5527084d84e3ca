//! A copy's folder with one table of integers in it, and a caller that plays both the coordinator and the executor.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use columnar::{Changes, FileList, FileWriter, PatchPlan, Patcher, VisibleFile, WriteOptions};
use ledgerline_storage::{Goal, Identity, OtherCopy, Statement, Store};
use memory::Account;
use model::catalog::TableColumn;
use model::{
    Batch, ClusterId, ColumnNumber, CommitNumber, Epoch, OwnWrites, Result, SegmentId, SegmentStamp, SqlError,
};
use model::{StatementNumber, StorageId, Term, TxnId, Type, Value};
use protocol::{CommitStore, OpenTransactions};
use roaring::RoaringBitmap;
use tempfile::TempDir;

pub const TABLE: StorageId = StorageId(7);
pub const IDENTITY: Identity = Identity { cluster: ClusterId(1), segment: SegmentId(0) };
const THOROUGH: Goal = Goal {
    columns: &[ColumnNumber(1)],
    indexed: &[],
    key: &[],
    thorough: true,
    sort_before: None,
    rewrites_old_files: false,
    disk: None,
};

/// Tenures name files, and so key the process's cache of footers. Tests share a process, so they share this counter.
static NUMBERS: AtomicU64 = AtomicU64::new(1);

pub struct Folder {
    pub dir: TempDir,
    pub store: Arc<Store>,
    pub tenure: Epoch,
}

/// A transaction, and the snapshot at which its statements run.
pub struct Txn {
    pub own: OwnWrites,
    pub snapshot: CommitNumber,
}

impl Folder {
    pub fn new() -> Folder {
        Folder::open(TempDir::new().unwrap(), Box::new(|_, _, _, _| Err(SqlError::internal("no other copy"))))
    }

    pub fn open(dir: TempDir, other_copy: OtherCopy) -> Folder {
        let store = Store::open(dir.path(), IDENTITY, other_copy).unwrap();
        let tenure = Epoch(NUMBERS.fetch_add(1, Ordering::Relaxed));
        store.set_tenure(Some(tenure));
        Folder { dir, store, tenure }
    }

    pub fn promote(&mut self) {
        self.tenure = Epoch(NUMBERS.fetch_add(1, Ordering::Relaxed));
        self.store.set_tenure(Some(self.tenure));
    }

    /// Waits for the log, as a clean stop would.
    pub fn close(self) -> TempDir {
        self.dir
    }

    pub fn restart_after(self, damage: impl FnOnce(&Path)) -> Folder {
        let dir = self.close();
        damage(dir.path());
        Folder::open(dir, Box::new(|_, _, _, _| Err(SqlError::internal("no other copy"))))
    }

    pub fn data_files(&self) -> Vec<PathBuf> {
        std::fs::read_dir(self.dir.path().join("files")).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    pub fn begin(&self) -> Txn {
        let txn = TxnId { term: Term(1), sequence: NUMBERS.fetch_add(1, Ordering::Relaxed) };
        let own = OwnWrites { txn, current: StatementNumber(0), earlier: RoaringBitmap::new(), is_mirrored: false };
        Txn { own, snapshot: self.store.applied() }
    }

    pub fn statement(&self, snapshot: CommitNumber, own: Option<&OwnWrites>) -> Result<Arc<Statement>> {
        let stamp = SegmentStamp {
            term: Term(1),
            epoch: self.tenure,
            snapshot,
            last_commit: snapshot,
            own: own.cloned(),
            mirror: None,
            past: None,
        };
        Statement::begin(&self.store, stamp)
    }

    pub fn run(&self, txn: &mut Txn, body: impl FnOnce(&Arc<Statement>)) -> Result<()> {
        let statement = self.statement(txn.snapshot, Some(&txn.own))?;
        body(&statement);
        if statement.finish()? {
            txn.own.earlier.insert(txn.own.current.0);
        }
        txn.own.current = txn.own.current.next();
        Ok(())
    }

    pub fn commit(&self, txn: Txn) -> Result<CommitNumber> {
        self.store.prepare(txn.own.txn, &txn.own.earlier)?;
        let commit = self.store.applied().next();
        assert!((&*self.store).commit(commit, txn.own.txn));
        Ok(commit)
    }

    pub fn autocommit(&self, body: impl FnOnce(&Arc<Statement>)) -> CommitNumber {
        let mut txn = self.begin();
        self.run(&mut txn, body).unwrap();
        self.commit(txn).unwrap()
    }

    /// Ends every transaction, and reclaims what no snapshot from `horizon` on can see.
    pub fn reclaim(&self, horizon: CommitNumber) {
        (&*self.store).discard_ended(&OpenTransactions { term: Term(2), ..OpenTransactions::default() });
        self.store.reclaim(horizon, None);
        self.store.tidy().unwrap();
    }

    pub fn files_at(&self, snapshot: CommitNumber) -> Result<FileList> {
        self.statement(snapshot, None)?.files(TABLE)
    }

    pub fn rows_at(&self, snapshot: CommitNumber) -> Vec<i64> {
        rows_of(self.files_at(snapshot).unwrap()).unwrap()
    }

    pub fn rows(&self) -> Vec<i64> {
        self.rows_at(self.store.applied())
    }

    pub fn rows_seen_by(&self, txn: &Txn) -> Vec<i64> {
        rows_of(self.statement(txn.snapshot, Some(&txn.own)).unwrap().files(TABLE).unwrap()).unwrap()
    }
}

pub fn rows_of(files: FileList) -> Result<Vec<i64>> {
    let mut rows = Vec::new();
    if files.is_empty() {
        return Ok(rows);
    }
    let mut cursor = columnar::live_rows_as_written(files, &Account::standalone(64 << 20))?;
    while let Some(batch) = cursor.next()? {
        rows.extend((0..batch.rows()).map(|row| match batch.row(row)[..] {
            [Value::Int(value)] => value as i64,
            ref other => panic!("not a row of the table: {other:?}"),
        }));
    }
    Ok(rows)
}

/// Too many rows, and too random, for the log.
pub fn many_rows(seed: i64) -> Vec<i64> {
    (0..20_000).map(|row: i64| xxhash_rust::xxh3::xxh3_64(&(row + (seed << 32)).to_le_bytes()) as i64).collect()
}

pub fn insert(statement: &Arc<Statement>, rows: &[i64]) {
    let (file, memory) = (statement.create_file(TABLE).unwrap(), Account::standalone(64 << 20));
    let mut writer = FileWriter::new(file, &[(ColumnNumber(1), Type::Int8)], &memory).unwrap();
    let rows: Vec<_> = rows.iter().map(|row| vec![Value::Int((*row).into())]).collect();
    writer.write(&Batch::from_rows(&[Type::Int8.layout()], &rows)).unwrap();
    let (file, summary) = writer.finish().unwrap();
    file.finish(summary).unwrap();
}

pub fn delete(statement: &Arc<Statement>, is_deleted: impl Fn(i64) -> bool) {
    let mut deleted = BTreeMap::new();
    for (position, file) in (0..).zip(statement.files(TABLE).unwrap().iter()) {
        let all = rows_of([VisibleFile { deleted: Default::default(), ..file.clone() }].into()).unwrap();
        let rows: RoaringBitmap = (0..).zip(all).filter(|(_, value)| is_deleted(*value)).map(|(row, _)| row).collect();
        deleted.insert(position, file.deleted.load().unwrap().iter().fold(rows, |rows, gone| rows - &**gone));
    }
    statement.delete(TABLE, deleted).unwrap();
}

/// Writes files of at most `rows_per_file`.
pub fn compact(statement: &Arc<Statement>, rows_per_file: usize) {
    if let Some(files) = statement.begin_compaction(TABLE, &THOROUGH).unwrap() {
        rows_of(files).unwrap().chunks(rows_per_file).for_each(|rows| insert(statement, rows));
    }
}

/// Compacts a table that is kept in the order of a hash of its rows, which is unlike the order in which they came.
pub fn sort(statement: &Arc<Statement>, rows_per_file: usize) {
    let goal = Goal { key: &[ColumnNumber(1)], ..THOROUGH };
    if let Some(files) = statement.begin_compaction(TABLE, &goal).unwrap() {
        let mut ranked: Vec<(u32, i64)> = (0..).zip(rows_of(files).unwrap()).collect();
        ranked.sort_by_key(|(_, row)| xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()));
        let (ranks, rows): (Vec<_>, Vec<_>) = ranked.into_iter().unzip();
        statement.note_ranks(ranks).unwrap();
        rows.chunks(rows_per_file).for_each(|rows| insert(statement, rows));
    }
}

/// Gives new values to some rows, by patching each file that has one.
pub fn patch(statement: &Arc<Statement>, new_value: impl Fn(i64) -> Option<i64>) {
    let memory = Account::standalone(64 << 20);
    let mut options = WriteOptions::default();
    options.encodings.is_forced = true;
    let column = [TableColumn {
        number: ColumnNumber(1),
        name: "value".to_owned(),
        ty: Type::Int8,
        second_digits: None,
        collation: None,
        not_null: false,
        default: None,
        missing: Value::Null,
        domain: None,
        generated: None,
    }];
    for (position, file) in (0..).zip(statement.files(TABLE).unwrap().iter()) {
        let all = rows_of([VisibleFile { deleted: Default::default(), ..file.clone() }].into()).unwrap();
        let deleted = file.deleted.load().unwrap().unwrap_or_default();
        let live = (0..).zip(all).filter(|(row, _)| !deleted.contains(*row));
        let mut changes: BTreeMap<u32, i64> = live.filter_map(|(row, value)| Some((row, new_value(value)?))).collect();
        let changed: RoaringBitmap = changes.keys().collect();
        if changed.is_empty() {
            continue;
        }
        let plan = PatchPlan::new(file, &column, Changes::default(), &options, &memory).unwrap().unwrap();
        let mut patcher = Patcher::new(plan, statement.create_file(TABLE).unwrap(), &options, &memory).unwrap();
        while let Some(end) = patcher.block_end() {
            let later = changes.split_off(&end);
            let values: Vec<_> = changes.values().map(|value| vec![Value::Int((*value).into())]).collect();
            patcher.change(changes.into_keys(), &Batch::from_rows(&[Type::Int8.layout()], &values)).unwrap();
            patcher.write_block().unwrap();
            changes = later;
        }
        let (builder, summary) = patcher.finish().unwrap();
        builder.finish_patch(summary, position, changed).unwrap();
    }
}
