//! Stores the new versions of rows, given only their ids and the columns that changed.
//!
//! The changes are sorted by row id, and then taken one file at a time. A file in which many rows changed gets a
//! [patch](columnar::Patcher), and its other columns are never read. From any other file the rest of each row is fetched,
//! and the row goes to a new file. Either way, a `Delete` beneath has deleted the old versions.
//!
//! Invariant: each changed row is stored exactly once, by one way or the other.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use columnar::{Changes, FileList, PatchPlan, Patcher, ScanCursor};
use memory::{Account, Reservation};
use model::catalog::TableColumn;
use model::{Batch, ColumnNumber, Result, Rule, Rules, SqlError, StorageId};
use plan::physical::TableRef;
use roaring::RoaringBitmap;

use crate::operator::Setup;
use crate::operators::change::Change;
use crate::operators::sort::{Sorted, Sorter};
use crate::operators::table_writer::TableWriter;
use crate::operators::write::Target;
use crate::rowset::block::Widths;
use crate::{MAX_NAMED_ROWS, NewFile};

/// Each patch adds to the transaction's write set, which is in memory and must fit in a message. Past this, rows are moved.
const MAX_RECORD_BYTES: usize = 16 << 20;
const UNBORROWED_RECORD_BYTES: usize = 256 << 10;
/// The summaries of a patch and of its base, for each column.
const RECORD_COLUMN_BYTES: usize = 96;

/// Its batches have the changed columns and then the row id.
pub(super) struct Update {
    target: Target,
    storages: Vec<StorageId>,
    files: FileList,
    changed: Vec<TableColumn>,
    kept: Vec<TableColumn>,
    memory: Account,
    rules: Rules,
    sorter: Option<Sorter>,
    /// By their positions in `files`, the files whose turn has not come.
    waiting: BTreeMap<u32, Changes>,
    sorted: Option<Sorted>,
    /// Sorted changes that are not yet stored.
    pending: Option<Batch>,
    /// Whether the rows are so few that their session will lock them. A patch would have it lock the whole table.
    locks_rows: bool,
    patch: Option<Patch>,
    /// What the patches so far have added to the write set.
    records: Reservation,
    /// Fetches the `kept` columns.
    cursor: Option<ScanCursor>,
    /// Where each of the table's columns is, among the changed ones followed by the kept.
    table_order: Vec<usize>,
    writer: TableWriter,
}

struct Patch {
    file: u32,
    /// Among the files of its partition.
    position: u32,
    patcher: Patcher<Box<dyn NewFile>>,
    changed_rows: RoaringBitmap,
}

fn file_of(row_id: i64) -> u32 {
    (row_id >> 32) as u32
}

impl Update {
    pub fn new(
        mut target: Target,
        table: &TableRef,
        columns: &[TableColumn],
        changed_numbers: &[ColumnNumber],
        setup: &Setup,
    ) -> Result<Self> {
        let (changed, kept): (Vec<_>, Vec<_>) =
            columns.iter().cloned().partition(|column| changed_numbers.contains(&column.number));
        if !changed.iter().map(|column| &column.number).eq(changed_numbers) {
            return Err(SqlError::internal("the changed columns are not in the table's order"));
        }
        let place = |column| changed.iter().chain(&kept).position(|other| other == column);
        let stored = columns.iter().map(|column| (column.number, column.ty)).collect();
        let storages: Vec<_> = table.partitioning.storages().collect();
        target.options.indexed.clone_from(&table.indexed);
        Ok(Update {
            files: target.tables.files_of_all(&storages)?,
            storages,
            memory: setup.memory.clone(),
            rules: setup.context.rules.clone(),
            sorter: Some(Sorter::ascending([changed.len()], &setup.memory)),
            waiting: BTreeMap::new(),
            sorted: None,
            pending: None,
            locks_rows: false,
            patch: None,
            records: setup.memory.reservation(),
            cursor: None,
            table_order: columns.iter().filter_map(place).collect(),
            writer: TableWriter::new(target.clone(), table, stored, setup)?,
            target,
            changed,
            kept,
        })
    }

    fn values(&self, changes: &Batch) -> Batch {
        Batch::new(changes.columns()[..self.changed.len()].to_vec(), changes.rows())
    }

    fn row_ids<'a>(&self, changes: &'a Batch) -> &'a [i64] {
        changes.column(self.changed.len()).as_primitive::<Int64Type>().values()
    }

    /// Takes one step with some sorted changes, and returns how many of them it has dealt with.
    fn store(&mut self, changes: &Batch) -> Result<usize> {
        let ids = self.row_ids(changes);
        let file = file_of(ids[0]);
        let values = self.values(changes);
        if self.patch.is_none()
            && let Some(totals) = self.waiting.remove(&file)
        {
            self.patch = self.begin_patch(file, totals)?;
        }
        let Some(patch) = &mut self.patch else { return self.move_rows(ids, &values) };
        let ids = &ids[..ids.partition_point(|&id| file_of(id) == file)];
        let block_end = patch.patcher.block_end().filter(|_| patch.file == file);
        let count = block_end.map_or(0, |end| ids.partition_point(|&id| (id as u32) < end));
        if count == 0 {
            return self.advance_patch().map(|()| 0);
        }
        let rows = ids[..count].iter().map(|&id| id as u32);
        patch.changed_rows.extend(rows.clone());
        patch.patcher.change(rows, &values.slice(0, count))?;
        Ok(count)
    }

    fn begin_patch(&mut self, file: u32, totals: Changes) -> Result<Option<Patch>> {
        let options = &self.target.options;
        let may_patch = self.rules.is_enabled(Rule::ColumnPatches) && (!self.locks_rows || options.encodings.is_forced);
        let Some(old) = self.files.get(file as usize).filter(|_| may_patch) else {
            return Ok(None);
        };
        let Some(plan) = PatchPlan::new(old, &self.changed, totals, options, &self.memory)? else { return Ok(None) };
        // The rows that were deleted before are named twice: as deleted in the patch, and by their absence in the old file.
        let bitmap_bytes = (2 * old.deleted.count()).min(u64::from(old.summary.rows) / 8) as usize;
        let records = self.records.size() + 2 * bitmap_bytes + RECORD_COLUMN_BYTES * self.table_order.len();
        if records <= UNBORROWED_RECORD_BYTES {
            self.records.require(records)?;
        } else if records > MAX_RECORD_BYTES || !self.records.try_resize(records) {
            return Ok(None);
        }
        self.rules.record(Rule::ColumnPatches);
        let mut position = file;
        for &storage in &self.storages {
            match position.checked_sub(self.target.tables.files(storage)?.len() as u32) {
                Some(later) => position = later,
                None => {
                    let patcher = Patcher::new(plan, self.target.tables.create_file(storage)?, options, &self.memory)?;
                    return Ok(Some(Patch { file, position, patcher, changed_rows: RoaringBitmap::new() }));
                }
            }
        }
        Err(SqlError::internal("a row id names a file of no partition"))
    }

    /// Writes the patch's next block, or finishes it if there is none.
    fn advance_patch(&mut self) -> Result<()> {
        if let Some(patch) = self.patch.as_mut().filter(|patch| patch.patcher.block_end().is_some()) {
            return patch.patcher.write_block();
        }
        let Some(Patch { position, patcher, changed_rows, .. }) = self.patch.take() else { return Ok(()) };
        let (file, summary) = patcher.finish()?;
        self.target.wrote.store(true, Relaxed);
        file.finish_patch(summary, position, changed_rows)
    }

    /// Moves the first few of these rows to a new file, and returns how many. Those are all of one file.
    fn move_rows(&mut self, ids: &[i64], values: &Batch) -> Result<usize> {
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            none => none.insert(columnar::live_rows(self.files.clone(), &self.kept, &self.memory)?),
        };
        let kept = cursor.fetch(ids)?;
        let count = kept.rows();
        let mut columns = values.slice(0, count).into_columns();
        columns.extend(kept.into_columns());
        self.writer.apply(Batch::new(columns, count).project(&self.table_order))?;
        Ok(count)
    }
}

impl Change for Update {
    fn apply(&mut self, batch: Batch) -> Result<Batch> {
        let widths = Widths::of(self.values(&batch).columns());
        let mut row = 0;
        for run in self.row_ids(&batch).chunk_by(|a, b| file_of(*a) == file_of(*b)) {
            let totals = self.waiting.entry(file_of(run[0])).or_default();
            totals.rows += run.len() as u64;
            for bytes in (row..row + run.len()).map(|row| widths.row(row)) {
                totals.bytes += bytes;
                totals.longest_row_bytes = totals.longest_row_bytes.max(bytes);
            }
            row += run.len();
        }
        self.sorter.as_mut().expect("the input has not ended").push(&batch).map(|()| batch)
    }

    fn finish(&mut self) -> Result<bool> {
        if let Some(sorter) = self.sorter.take() {
            self.sorted = Some(sorter.finish()?);
            let rows: u64 = self.waiting.values().map(|totals| totals.rows).sum();
            self.locks_rows = rows <= MAX_NAMED_ROWS && self.target.tables.is_tentative();
        }
        if let Some(changes) = self.pending.take().filter(|changes| changes.rows() > 0) {
            let stored = self.store(&changes)?;
            self.pending = Some(changes.slice(stored, changes.rows() - stored));
        } else if let Some(changes) = self.sorted.as_mut().map(Sorted::next).transpose()?.flatten() {
            self.pending = Some(changes);
        } else if self.patch.is_some() {
            self.sorted = None;
            self.advance_patch()?;
        } else {
            assert!(self.waiting.is_empty(), "every changed file has had its turn");
            return self.writer.finish();
        }
        Ok(false)
    }
}
