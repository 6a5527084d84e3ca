//! `Insert` and `Delete`, on the segment that holds the rows.
//!
//! A site's workers share one open file, and one set of deleted rows. So a small write makes one file, a load holds
//! one row group, and rows are stored in about the order in which they came, which is what lets scans skip them.
//!
//! Invariant: the last worker's stream does not end until the change has been handed to [`Tables`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use columnar::FileWriter;
use expr::{Column, Evaluator};
use futures::TryStreamExt;
use memory::{Account, Reservation};
use model::{Batch, ColumnNumber, Result, SqlError, StorageId, Type};
use plan::logical::Check;
use plan::physical::Node;
use roaring::RoaringBitmap;

use crate::operator::Setup;
use crate::operators::rowwise::keep;
use crate::rowset::columns::{position, positions};
use crate::stream::{self, Rows};
use crate::worker::site::SiteContext;
use crate::{NewFile, Tables};

pub struct Target {
    pub tables: Arc<dyn Tables>,
    pub storage: StorageId,
    pub file_rows: u32,
    pub wrote: Arc<AtomicBool>,
}

impl Target {
    pub fn new(local: &SiteContext, storage: StorageId) -> Result<Self> {
        let (_, tables) = local.segment()?;
        Ok(Target { tables, storage, file_rows: local.tuning.file_rows, wrote: local.wrote.clone() })
    }
}

/// The memory guard may unwind either method, so they reach the store only through [`Tables`].
trait Change: Send + 'static {
    /// Returns the rows that were changed.
    fn apply(&mut self, batch: Batch) -> Result<Batch>;
    fn finish(&mut self) -> Result<()>;
}

fn run_change(node: &Node, change: impl Change, input: Vec<Rows>) -> Result<Vec<Rows>> {
    let outputs = positions(&node.columns, &node.inputs[0].column_ids())?;
    // An async lock, so that a worker that waits its turn leaves its thread to other queries.
    let shared = Arc::new(tokio::sync::Mutex::new((change, input.len())));
    let worker = |mut rows: Rows| {
        let (shared, outputs) = (shared.clone(), outputs.clone());
        stream::generate(|output| async move {
            while let Some(batch) = rows.try_next().await? {
                let changed = {
                    let (change, _) = &mut *shared.lock().await;
                    memory::refusable(|| change.apply(batch))?
                };
                output.emit(changed.project(&outputs)).await;
            }
            let (change, workers_left) = &mut *shared.lock().await;
            *workers_left -= 1;
            if *workers_left == 0 { memory::refusable(|| change.finish()) } else { Ok(()) }
        })
    };
    Ok(input.into_iter().map(worker).collect())
}

pub fn insert(
    node: &Node,
    target: Target,
    values: &[(ColumnNumber, Column)],
    checks: &[Check],
    setup: &Setup,
    input: Vec<Rows>,
) -> Result<Vec<Rows>> {
    let available = node.inputs[0].column_ids();
    let compile =
        |check: &Check| Ok((Evaluator::new(&check.violated, &available, &setup.context)?, check.error.clone()));
    let columns = values.iter().map(|(number, column)| (*number, column.ty)).collect();
    let insertion = Insertion {
        checks: checks.iter().map(compile).collect::<Result<_>>()?,
        values: values.iter().map(|(_, column)| position(column.id, &available)).collect::<Result<_>>()?,
        appender: Appender::new(target, columns, &setup.memory),
    };
    run_change(node, insertion, input)
}

struct Insertion {
    checks: Vec<(Evaluator, SqlError)>,
    values: Vec<usize>,
    appender: Appender,
}

impl Change for Insertion {
    fn apply(&mut self, batch: Batch) -> Result<Batch> {
        for (violated, error) in &self.checks {
            if violated.select(&batch)?.count_set_bits() > 0 {
                return Err(error.clone());
            }
        }
        self.appender.write(&batch.project(&self.values)).map(|()| batch)
    }

    fn finish(&mut self) -> Result<()> {
        self.appender.finish()
    }
}

/// Adds rows to a table, in as many files as they fill.
pub struct Appender {
    target: Target,
    columns: Vec<(ColumnNumber, Type)>,
    memory: Account,
    file: Option<FileWriter<Box<dyn NewFile>>>,
}

impl Appender {
    pub fn new(target: Target, columns: Vec<(ColumnNumber, Type)>, memory: &Account) -> Self {
        Self { target, columns, memory: memory.clone(), file: None }
    }

    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let new = self.target.tables.create_file(self.target.storage)?;
                self.file.insert(FileWriter::new(new, &self.columns, &self.memory)?.full_at(self.target.file_rows))
            }
        };
        file.write(batch)?;
        if file.is_full() { self.finish() } else { Ok(()) }
    }

    pub fn finish(&mut self) -> Result<()> {
        let Some(writer) = self.file.take() else { return Ok(()) };
        let (file, summary) = writer.finish()?;
        self.target.wrote.store(true, Relaxed);
        file.finish(summary)
    }
}

pub fn delete(node: &Node, target: Target, row_id: Column, setup: &Setup, input: Vec<Rows>) -> Result<Vec<Rows>> {
    let row_id = position(row_id.id, &node.inputs[0].column_ids())?;
    let deletion = Deletion { target, row_id, deleted: BTreeMap::new(), held: setup.memory.reservation() };
    run_change(node, deletion, input)
}

/// Holds at most two bytes for each deleted row, and at most one bit for each row of the table.
struct Deletion {
    target: Target,
    row_id: usize,
    deleted: BTreeMap<u32, RoaringBitmap>,
    held: Reservation,
}

impl Change for Deletion {
    fn apply(&mut self, batch: Batch) -> Result<Batch> {
        let ids = batch.column(self.row_id).as_primitive::<Int64Type>().values();
        let is_new = BooleanBuffer::collect_bool(ids.len(), |row| {
            self.deleted.entry((ids[row] >> 32) as u32).or_default().insert(ids[row] as u32)
        });
        self.held.require(self.deleted.values().map(RoaringBitmap::serialized_size).sum())?;
        keep(batch, is_new)
    }

    fn finish(&mut self) -> Result<()> {
        if self.deleted.is_empty() {
            return Ok(());
        }
        self.target.wrote.store(true, Relaxed);
        self.target.tables.delete(self.target.storage, std::mem::take(&mut self.deleted))
    }
}
