//! Rewrites the files that storage chooses: a table's, as a statement of an ordinary transaction, or the tiny ones that
//! a transaction of very many statements has piled up.
//!
//! Invariant: the new files hold the live rows of the old, in the same order.

use std::sync::Arc;

use columnar::{FileWriter, ScanCursor, WriteOptions};
use executor::{NewFile, Tables};
use memory::{Account, Broker};
use model::{ColumnNumber, Result, SegmentStamp, SqlError, StorageId, Type};
use protocol::Compact;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::blocking;
use crate::server::Server;
use crate::statements::SegmentTables;

/// Admission does not know of compaction, so a process runs one at a time.
static TURN: Semaphore = Semaphore::const_new(1);

pub async fn compact(server: Arc<Server>, broker: Arc<Broker>, call: Compact) -> Result<bool> {
    let Compact { table, storage, stamp, thorough } = call;
    let turn = TURN.acquire().await;
    let tables = SegmentTables::at(&server, stamp).await?;
    let numbers: Vec<_> = table.columns.iter().map(|column| column.number).collect();
    let options = WriteOptions { indexed: table.indexed_columns(), ..WriteOptions::default() };
    let Some(files) = tables.statement.begin_compaction(storage, &numbers, &options.indexed, thorough)? else {
        return Ok(false);
    };
    let cancelled = CancellationToken::new();
    let _cancel_if_dropped = cancelled.clone().drop_guard();
    blocking(move || {
        let _turn = turn;
        let memory = broker.account(0, false);
        let columns: Vec<_> = table.columns.iter().map(|column| (column.number, column.ty)).collect();
        let rows = columnar::live_rows(files, &table.columns, &memory)?;
        write_anew(rows, &tables, storage, &columns, &options, &memory, &cancelled)?;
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
        let memory = broker.account(0, false);
        let rows = columnar::live_rows_as_written(files, &memory)?;
        write_anew(rows, &tables, storage, &columns, &WriteOptions::default(), &memory, &CancellationToken::new())?;
        tables.statement.finish().map(drop)
    })
    .await
}

fn write_anew(
    mut rows: ScanCursor,
    tables: &SegmentTables,
    storage: StorageId,
    columns: &[(ColumnNumber, Type)],
    options: &WriteOptions,
    memory: &Account,
    cancelled: &CancellationToken,
) -> Result<()> {
    let mut open = None;
    while let Some(batch) = rows.next()? {
        memory.check()?;
        if cancelled.is_cancelled() {
            return Err(SqlError::interrupted("compaction was cancelled"));
        }
        if batch.rows() == 0 {
            continue;
        }
        let mut writer = match open.take() {
            Some(writer) => writer,
            None => FileWriter::with_options(tables.create_file(storage)?, columns, options, memory)?,
        };
        writer.write(&batch)?;
        if writer.is_full() {
            finish(writer)?;
        } else {
            open = Some(writer);
        }
    }
    open.map_or(Ok(()), finish)
}

fn finish(writer: FileWriter<Box<dyn NewFile>>) -> Result<()> {
    let (file, summary) = writer.finish()?;
    file.finish(summary)
}
