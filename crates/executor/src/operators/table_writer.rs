//! Adds each row to its partition, in bounded memory and few files, however many partitions the rows are spread over.
//!
//! An open file holds megabytes, so only a few are open. Rows in about the order of the key go straight to those, and
//! a file that has gone idle gives its place to the next partition. All other rows are sorted by partition, on the disk
//! if need be, and written one partition after another when the input has ended.
//!
//! Invariant: a partition gets a place among the open files at most once. So a statement leaves it at most two files
//! that are not full.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, UInt32Array};
use arrow::datatypes::Int64Type;
use columnar::TimeOverlap;
use expr::Context;
use memory::Account;
use model::batch::BATCH_ROWS;
use model::catalog::PartitionIndex;
use model::{Batch, ColumnNumber, Result, SqlError, Type, Value};
use plan::physical::TableRef;
use roaring::RoaringBitmap;

use crate::operator::Setup;
use crate::operators::appender::{Appender, Priority, Task};
use crate::operators::change::Change;
use crate::operators::sort::{Sorted, Sorter};
use crate::operators::time_sort::TimeSort;
use crate::operators::write::Target;

pub const MAX_OPEN_FILES: usize = 4;
/// A file is idle once so many rows have gone elsewhere since its last.
const IDLE_ROWS: u64 = 4 * BATCH_ROWS as u64;
/// A row's sort key has its partition above these bits, and the order of its arrival within them.
const ARRIVAL_BITS: u32 = 40;

pub(super) struct TableWriter {
    target: Target,
    table: TableRef,
    index: PartitionIndex,
    /// The positions of the partition keys among `columns`.
    key: Vec<usize>,
    columns: Vec<(ColumnNumber, Type)>,
    memory: Account,
    context: Arc<Context>,
    rows_seen: u64,
    open: Vec<OpenFile>,
    have_been_open: RoaringBitmap,
    /// The rows that wait, each with its sort key as one more column.
    waiting: Option<Sorter>,
    sorted: Option<Sorted>,
    /// Only a table without partitions has one.
    by_time: Option<TimeSort>,
}

struct OpenFile {
    partition: u32,
    /// What `rows_seen` was when it last got a row.
    last_written: u64,
    appender: Appender,
}

impl TableWriter {
    pub fn new(
        mut target: Target,
        table: &TableRef,
        columns: Vec<(ColumnNumber, Type)>,
        setup: &Setup,
    ) -> Result<Self> {
        let position = |key: &ColumnNumber| columns.iter().position(|(number, _)| number == key);
        let key = table.partitioning.key_columns().iter().map(position).collect::<Option<_>>();
        target.options.indexed.clone_from(&table.indexed);
        let overlap =
            TimeOverlap::new(&columns, &target.options).filter(|_| table.partitioning.key_columns().is_empty());
        Ok(Self {
            by_time: overlap.map(|overlap| TimeSort::new(overlap, &setup.memory, &setup.context.rules)),
            target,
            table: table.clone(),
            index: PartitionIndex::new(&table.partitioning)?,
            key: key.ok_or_else(|| SqlError::internal("a partition key is not among the columns"))?,
            columns,
            memory: setup.memory.clone(),
            context: setup.context.clone(),
            rows_seen: 0,
            open: Vec::new(),
            have_been_open: RoaringBitmap::new(),
            waiting: None,
            sorted: None,
        })
    }

    fn write(&mut self, batch: &Batch) -> Result<()> {
        if batch.rows() == 0 {
            return Ok(());
        }
        if self.target.segment.0 >= self.table.segments {
            // A broadcast also reaches the segments that keep no copy. Any other row would be lost here.
            return match self.table.is_replicated {
                true => Ok(()),
                false => Err(SqlError::internal("a row was sent to a segment that its table does not lie on")),
            };
        }
        self.rows_seen += batch.rows() as u64;
        if self.key.is_empty() {
            let is_taken = self.by_time.as_mut().map_or(Ok(false), |by_time| by_time.offer(batch))?;
            return if is_taken { Ok(()) } else { self.only_appender()?.push(batch) };
        }
        let partitions = self.route(batch)?;
        let mut rows: Vec<u32> = (0..batch.rows() as u32).collect();
        rows.sort_by_key(|&row| partitions[row as usize]);
        let mut unplaced = Vec::new();
        for rows in rows.chunk_by(|&a, &b| partitions[a as usize] == partitions[b as usize]) {
            match self.appender(partitions[rows[0] as usize])? {
                Some(appender) if rows.len() == batch.rows() => appender.push(batch)?,
                Some(appender) => appender.push(&batch.take(&UInt32Array::from(rows.to_vec()))?)?,
                None => unplaced.extend_from_slice(rows),
            }
        }
        if unplaced.is_empty() { Ok(()) } else { self.put_off(batch, unplaced, &partitions) }
    }

    fn only_appender(&mut self) -> Result<&mut Appender> {
        Ok(self.appender(0)?.expect("the only partition has a place"))
    }

    fn has_rows_in_time_order(&self) -> bool {
        self.by_time.as_ref().is_some_and(TimeSort::is_giving)
    }

    /// Passes on the next of the rows that have been sorted by time, and returns whether there may be more.
    fn pass_on_in_time_order(&mut self) -> Result<bool> {
        match self.by_time.as_mut().map(TimeSort::next).transpose()?.flatten() {
            Some(batch) if batch.rows() > 0 => self.only_appender()?.push(&batch).map(|()| true),
            still_working => Ok(still_working.is_some()),
        }
    }

    /// The position of each row's partition.
    fn route(&self, batch: &Batch) -> Result<Vec<u32>> {
        let keys = batch.project(&self.key);
        let mut partitions = Vec::with_capacity(batch.rows());
        let mut values = Vec::new();
        for row in 0..keys.rows() {
            values.clear();
            values.extend(keys.columns().iter().map(|column| Value::from_array(column, row)));
            match self.index.find(&values) {
                Some(partition) => partitions.push(partition as u32),
                None => return Err(self.no_partition(&keys.slice(row, 1))?),
            }
        }
        Ok(partitions)
    }

    /// The partition's open file, if it has or can be given one.
    fn appender(&mut self, partition: u32) -> Result<Option<&mut Appender>> {
        if !self.have_been_open.contains(partition) {
            let is_idle = |file: &OpenFile| file.last_written + IDLE_ROWS < self.rows_seen;
            if let Some(idle) = self.open.iter().position(is_idle).filter(|_| self.open.len() == MAX_OPEN_FILES) {
                self.open.remove(idle).appender.finish()?;
            }
            if self.open.len() < MAX_OPEN_FILES {
                self.open_file(partition);
            }
        }
        let Some(file) = self.open.iter_mut().find(|file| file.partition == partition) else { return Ok(None) };
        file.last_written = self.rows_seen;
        Ok(Some(&mut file.appender))
    }

    fn open_file(&mut self, partition: u32) {
        let storage = self.table.partitioning.partitions[partition as usize].storage;
        let appender = Appender::new(self.target.clone(), storage, self.columns.clone(), &self.memory);
        self.have_been_open.insert(partition);
        self.open.push(OpenFile { partition, last_written: self.rows_seen, appender });
    }

    fn put_off(&mut self, batch: &Batch, rows: Vec<u32>, partitions: &[u32]) -> Result<()> {
        let first = self.rows_seen - batch.rows() as u64;
        let sort_key =
            |&row: &u32| (i64::from(partitions[row as usize]) << ARRIVAL_BITS) | (first as i64 + i64::from(row));
        let sort_keys = Int64Array::from_iter_values(rows.iter().map(sort_key));
        let count = rows.len();
        let mut columns = batch.take(&UInt32Array::from(rows))?.into_columns();
        columns.push(Arc::new(sort_keys));
        let sorter = self.waiting.get_or_insert_with(|| Sorter::ascending([self.columns.len()], &self.memory));
        sorter.push(&Batch::new(columns, count))
    }

    fn write_sorted(&mut self, batch: &Batch) -> Result<()> {
        let stored = batch.project(&(0..self.columns.len()).collect::<Vec<_>>());
        let sort_keys = batch.column(self.columns.len()).as_primitive::<Int64Type>().values();
        let mut start = 0;
        for run in sort_keys.chunk_by(|a, b| a >> ARRIVAL_BITS == b >> ARRIVAL_BITS) {
            let partition = (run[0] >> ARRIVAL_BITS) as u32;
            if self.open.first().is_none_or(|file| file.partition != partition) {
                self.close_files()?;
                self.open_file(partition);
            }
            self.open[0].appender.write(&stored.slice(start, run.len()))?;
            start += run.len();
        }
        Ok(())
    }

    fn close_files(&mut self) -> Result<()> {
        self.open.drain(..).try_for_each(|mut file| file.appender.finish())
    }

    /// The error for the one row of `key`.
    fn no_partition(&self, key: &Batch) -> Result<SqlError> {
        let types: Vec<_> = self.key.iter().map(|&position| self.columns[position].1).collect();
        copy::no_partition(&self.table.name, key, &types, &self.context)
    }
}

impl Change for TableWriter {
    fn apply(&mut self, batch: Batch) -> Result<Batch> {
        self.write(&batch).map(|()| batch)
    }

    fn has_room(&self) -> bool {
        !self.has_rows_in_time_order() && self.open.iter().all(|file| file.appender.has_room())
    }

    fn has_backlog(&self) -> bool {
        self.open.iter().any(|file| file.appender.has_backlog())
    }

    fn next_task(&mut self, priority: Priority) -> Result<Option<Task>> {
        let task = self.open.iter_mut().find_map(|file| file.appender.next_task(priority).transpose()).transpose()?;
        // Merging needs the turn, so its task is only a pause.
        Ok(if task.is_none() && self.pass_on_in_time_order()? { Some(Box::new(|| ())) } else { task })
    }

    fn end_input(&mut self) -> Result<()> {
        self.by_time.as_mut().map_or(Ok(()), TimeSort::flush)
    }

    fn finish(&mut self) -> Result<bool> {
        self.end_input()?;
        if self.pass_on_in_time_order()? {
            return Ok(false);
        }
        if let Some(waiting) = self.waiting.take() {
            self.close_files()?;
            self.sorted = Some(waiting.finish()?);
        }
        match self.sorted.as_mut().map(Sorted::next).transpose()?.flatten() {
            Some(batch) if batch.rows() == 0 => Ok(false),
            Some(batch) => self.write_sorted(&batch).map(|()| false),
            None => self.close_files().map(|()| true),
        }
    }
}
