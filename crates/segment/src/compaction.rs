//! Rewrites the files that storage chooses: a table's, as a statement of an ordinary transaction, or the tiny ones that
//! a transaction of very many statements has piled up.
//!
//! Invariant: the new files hold the live rows of the old, in the same order unless storage is told each row's old rank.

use std::sync::Arc;

use arrow::array::{AsArray, Int32Array};
use arrow::datatypes::Int32Type;
use columnar::{FileWriter, ScanCursor, WriteOptions};
use executor::sort::Sorter;
use executor::{NewFile, Tables};
use memory::{Account, Broker};
use model::{Batch, ColumnNumber, Result, SegmentStamp, SqlError, StorageId, Type};
use protocol::Compact;
use storage::Goal;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::blocking;
use crate::server::Server;
use crate::statements::SegmentTables;

/// Admission does not know of compaction, so a process runs one at a time.
static TURN: Semaphore = Semaphore::const_new(1);

pub async fn compact(server: Arc<Server>, broker: Arc<Broker>, call: Compact) -> Result<bool> {
    let Compact { table, storage, stamp, thorough, sort_before, fuller_disk: disk } = call;
    let turn = TURN.acquire().await;
    let tables = SegmentTables::at(&server, stamp).await?;
    let cancelled = CancellationToken::new();
    let _cancel_if_dropped = cancelled.clone().drop_guard();
    blocking(move || {
        let _turn = turn;
        let numbers: Vec<_> = table.columns.iter().map(|column| column.number).collect();
        let options = WriteOptions { indexed: table.indexed_columns(), ..WriteOptions::default() };
        let key = table.clustering_key();
        let rewrites_old_files =
            !thorough && server.old_files.is_step_due() && server.store.storages_to_rewrite().contains(&storage);
        let goal =
            Goal { columns: &numbers, indexed: &options.indexed, key, thorough, sort_before, rewrites_old_files, disk };
        let Some(files) = tables.statement.begin_compaction(storage, &goal)? else { return Ok(false) };
        if files.iter().any(|file| storage::is_old(&file.summary)) {
            server.old_files.note_step(files.iter().map(|file| file.summary.bytes).sum());
        }
        let memory = broker.maintenance_account();
        let columns = table.columns.iter().map(|column| (column.number, column.ty)).collect();
        let sorts = tables.statement.sorts();
        let key = if sorts || files.iter().all(|file| file.summary.sorted_by.starts_with(key)) { key } else { &[] };
        let mut rows = columnar::live_rows(files, &table.columns, &memory)?;
        let rewrite = Rewrite { tables: &tables, storage, columns, key, options, memory, cancelled };
        if sorts { rewrite.write_sorted(rows) } else { rewrite.write(|| rows.next()) }?;
        tables.statement.finish()
    })
    .await
}

/// Merges a transaction's tiny files if too many have piled up. It runs after each statement that wrote.
pub async fn bundle_if_crowded(server: &Arc<Server>, broker: Arc<Broker>, stamp: SegmentStamp) -> Result<()> {
    let tables = SegmentTables::at(server, stamp).await?;
    let Some((storage, files)) = tables.statement.begin_bundling()? else { return Ok(()) };
    blocking(move || {
        let columns = files[0].summary.columns()?;
        let memory = broker.maintenance_account();
        let mut rows = columnar::live_rows_as_written(files, &memory)?;
        let options = WriteOptions::default();
        let cancelled = CancellationToken::new();
        Rewrite { tables: &tables, storage, columns, key: &[], options, memory, cancelled }.write(|| rows.next())?;
        tables.statement.finish().map(drop)
    })
    .await
}

/// Writes rows to new files of one storage.
pub struct Rewrite<'a> {
    pub tables: &'a SegmentTables,
    pub storage: StorageId,
    pub columns: Vec<(ColumnNumber, Type)>,
    /// The columns by which the rows are sorted, if they are.
    pub key: &'a [ColumnNumber],
    pub options: WriteOptions,
    pub memory: Account,
    pub cancelled: CancellationToken,
}

impl Rewrite<'_> {
    /// Each row goes through the sort with its rank, which also keeps equal keys in their old order.
    fn write_sorted(&self, mut rows: ScanCursor) -> Result<()> {
        let rank_column = self.columns.len();
        let position = |key: &ColumnNumber| self.columns.iter().position(|(number, _)| number == key);
        let mut sorter = Sorter::ascending(self.key.iter().filter_map(position).chain([rank_column]), &self.memory);
        let mut rows_read = 0;
        while let Some(batch) = rows.next()? {
            self.check()?;
            let count = batch.rows();
            let end =
                i32::try_from(rows_read as usize + count).map_err(|_| SqlError::internal("too many rows to sort"))?;
            let mut columns = batch.into_columns();
            columns.push(Arc::new(Int32Array::from_iter_values(rows_read..end)));
            sorter.push(&Batch::new(columns, count))?;
            rows_read = end;
        }
        drop(rows);
        let mut sorted = sorter.finish()?;
        let stored: Vec<_> = (0..rank_column).collect();
        self.write(|| match sorted.next()? {
            Some(batch) if batch.rows() > 0 => {
                let ranks = batch.column(rank_column).as_primitive::<Int32Type>().values();
                self.tables.statement.note_ranks(ranks.iter().map(|&rank| rank as u32))?;
                Ok(Some(batch.project(&stored)))
            }
            empty_or_end => Ok(empty_or_end),
        })
    }

    pub fn write(&self, mut next_batch: impl FnMut() -> Result<Option<Batch>>) -> Result<()> {
        let mut open = None;
        while let Some(batch) = next_batch()? {
            self.check()?;
            if batch.rows() == 0 {
                continue;
            }
            let mut writer = match open.take() {
                Some(writer) => writer,
                None => {
                    let file = self.tables.create_file(self.storage)?;
                    FileWriter::with_options(file, &self.columns, &self.options, &self.memory)?
                }
            };
            writer.write(&batch)?;
            if writer.is_full() {
                self.finish(writer)?;
            } else {
                open = Some(writer);
            }
        }
        open.map_or(Ok(()), |writer| self.finish(writer))
    }

    fn finish(&self, writer: FileWriter<Box<dyn NewFile>>) -> Result<()> {
        let (file, mut summary) = writer.finish()?;
        summary.sorted_by = self.key.to_vec();
        file.finish(summary)
    }

    fn check(&self) -> Result<()> {
        self.memory.check()?;
        if self.cancelled.is_cancelled() { Err(SqlError::interrupted("compaction was cancelled")) } else { Ok(()) }
    }
}
