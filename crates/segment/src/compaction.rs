//! Rewrites the files that storage chooses, as a statement of an ordinary transaction.
//!
//! Invariant: the new files hold the live rows of the old, in the same order.

use std::sync::Arc;

use columnar::{FileWriter, VisibleFile};
use executor::{NewFile, Tables};
use memory::{Account, Broker};
use model::catalog::Table;
use model::{Result, SqlError};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::server::Server;
use crate::statements::SegmentTables;
use crate::{Compact, blocking};

/// Admission does not know of compaction, so a process runs one at a time.
static TURN: Semaphore = Semaphore::const_new(1);

pub async fn compact(server: Arc<Server>, broker: Arc<Broker>, call: Compact) -> Result<bool> {
    let turn = TURN.acquire().await;
    let tables = SegmentTables::at(&server, call.stamp).await?;
    let Some(files) = tables.statement.begin_rewrite(call.table.storage, call.thorough)? else { return Ok(false) };
    let cancelled = CancellationToken::new();
    let _cancel_if_dropped = cancelled.clone().drop_guard();
    blocking(move || {
        let _turn = turn;
        rewrite(&tables, &call.table, files, &broker.account(0, false), &cancelled)?;
        tables.statement.finish()
    })
    .await
}

fn rewrite(
    tables: &SegmentTables,
    table: &Table,
    files: Arc<[VisibleFile]>,
    memory: &Account,
    cancelled: &CancellationToken,
) -> Result<()> {
    let columns: Vec<_> = table.columns.iter().map(|column| (column.number, column.ty)).collect();
    let mut rows = columnar::live_rows(files, &table.columns, memory)?;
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
            None => FileWriter::new(tables.create_file(table.storage)?, &columns, memory)?,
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
