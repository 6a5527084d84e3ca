//! `Insert` and `Delete`, on the segment that holds the rows.
//!
//! A site's workers share one open file for each partition, and one set of deleted rows. So a small write makes one file, a load
//! makes long chunks, and rows are stored in about the order in which they came, which is what lets scans skip them.
//!
//! Invariant: the last worker's stream does not end until the change has been handed to [`Tables`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Int64Type;
use columnar::WriteOptions;
use expr::Evaluator;
use memory::Reservation;
use model::{Batch, Result, SegmentId, SqlError, StorageId};
use plan::logical::Check;
use plan::physical::{Node, Operator};
use roaring::RoaringBitmap;

use crate::Tables;
use crate::operator::Setup;
use crate::operators::appender::{Priority, Task};
use crate::operators::change::{AssistantSpawner, Change, run_change};
use crate::operators::rowwise::keep;
use crate::operators::table_writer::TableWriter;
use crate::operators::update::Update;
use crate::rowset::columns::position;
use crate::stream::Rows;
use crate::worker::scheduler::Spawner;
use crate::worker::site::SiteContext;

#[derive(Clone)]
pub struct Target {
    pub tables: Arc<dyn Tables>,
    pub segment: SegmentId,
    pub file_rows: u32,
    pub options: WriteOptions,
    pub wrote: Arc<AtomicBool>,
}

impl Target {
    pub fn new(local: &SiteContext) -> Result<Self> {
        let (segment, tables) = local.segment()?;
        let options = WriteOptions { encodings: local.tuning.encodings.unwrap_or_default(), ..WriteOptions::default() };
        Ok(Target { tables, segment, file_rows: local.tuning.file_rows, options, wrote: local.wrote.clone() })
    }
}

pub fn insert(
    node: &Node,
    mut target: Target,
    setup: &Setup,
    spawner: Option<&Spawner>,
    input: Vec<Rows>,
) -> Result<Vec<Rows>> {
    let Operator::Insert { table, values, checks, replaces } = &node.operator else {
        return Err(SqlError::internal("not an insert"));
    };
    let available = node.inputs[0].column_ids();
    let compile =
        |check: &Check| Ok((Evaluator::new(&check.violated, &available, &setup.context)?, check.error.clone()));
    let mut stored: Vec<_> = values.iter().map(|(_, column)| position(column.id, &available)).collect::<Result<_>>()?;
    let assistance = spawner.filter(|_| replaces.is_none()).map(|spawner| AssistantSpawner {
        spawner: spawner.clone(),
        rules: setup.context.rules.clone(),
        is_forced: target.options.encodings.is_forced,
    });
    let sink: Box<dyn Change> = match replaces {
        Some(replaces) => {
            stored.push(position(replaces.row_id.id, &available)?);
            let changed: Vec<_> = values.iter().map(|(number, _)| *number).collect();
            Box::new(Update::new(target, table, &replaces.columns, &changed, setup)?)
        }
        None => {
            let columns = values.iter().map(|(number, column)| (*number, column.ty)).collect();
            // Rows that the statement has put in order are stored in that order.
            target.options.may_reorder = true;
            node.visit(&mut |node| target.options.may_reorder &= !matches!(node.operator, Operator::Sort { .. }));
            Box::new(TableWriter::new(target, table, columns, setup)?)
        }
    };
    run_change(
        node,
        Insertion { checks: checks.iter().map(compile).collect::<Result<_>>()?, stored, sink },
        assistance,
        input,
    )
}

struct Insertion {
    checks: Vec<(Evaluator, SqlError)>,
    /// The positions of the columns that the sink takes.
    stored: Vec<usize>,
    sink: Box<dyn Change>,
}

impl Change for Insertion {
    fn apply(&mut self, batch: Batch) -> Result<Batch> {
        for (violated, error) in &self.checks {
            if violated.select(&batch)?.count_set_bits() > 0 {
                return Err(error.clone());
            }
        }
        self.sink.apply(batch.project(&self.stored)).map(|_| batch)
    }

    fn has_room(&self) -> bool {
        self.sink.has_room()
    }

    fn has_backlog(&self) -> bool {
        self.sink.has_backlog()
    }

    fn next_task(&mut self, priority: Priority) -> Result<Option<Task>> {
        self.sink.next_task(priority)
    }

    fn end_input(&mut self) -> Result<()> {
        self.sink.end_input()
    }

    fn finish(&mut self) -> Result<bool> {
        self.sink.finish()
    }
}

pub fn delete(node: &Node, target: Target, setup: &Setup, input: Vec<Rows>) -> Result<Vec<Rows>> {
    let Operator::Delete { table, row_id, if_repeated } = &node.operator else {
        return Err(SqlError::internal("not a delete"));
    };
    let mut deletion = Deletion {
        target,
        storages: table.partitioning.storages().collect(),
        row_id: position(row_id.id, &node.inputs[0].column_ids())?,
        if_repeated: if_repeated.clone(),
        deleted: BTreeMap::new(),
        held: setup.memory.reservation(),
    };
    deletion.recall_earlier_deletes()?;
    run_change(node, deletion, None, input)
}

/// Holds at most two bytes for each deleted row, and at most one bit for each row of the table.
struct Deletion {
    target: Target,
    storages: Vec<StorageId>,
    row_id: usize,
    if_repeated: Option<SqlError>,
    /// By the position of their file in [`Tables::files_of_all`].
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
        match &self.if_repeated {
            Some(error) if is_new.count_set_bits() < ids.len() => Err(error.clone()),
            _ => keep(batch, is_new),
        }
    }

    fn finish(&mut self) -> Result<bool> {
        self.hand_over().map(|()| true)
    }
}

impl Deletion {
    /// A statement's other deletes are in WITH definitions, each of which has ended before the next part is opened.
    fn recall_earlier_deletes(&mut self) -> Result<()> {
        let mut first_file = 0;
        for &storage in &self.storages {
            let earlier = self.target.tables.deleted(storage)?;
            self.deleted.extend(earlier.into_iter().map(|(file, rows)| (first_file + file, rows)));
            first_file += self.target.tables.files(storage)?.len() as u32;
        }
        Ok(())
    }

    fn hand_over(&mut self) -> Result<()> {
        if self.deleted.is_empty() {
            return Ok(());
        }
        self.target.wrote.store(true, Relaxed);
        let tables = &self.target.tables;
        let mut deleted = std::mem::take(&mut self.deleted);
        if let [only] = self.storages[..] {
            return tables.delete(only, deleted);
        }
        let mut first_file = 0;
        for &storage in &self.storages {
            let end = first_file + tables.files(storage)?.len() as u32;
            let later = deleted.split_off(&end);
            let here = std::mem::replace(&mut deleted, later);
            if !here.is_empty() {
                tables.delete(storage, here.into_iter().map(|(file, rows)| (file - first_file, rows)).collect())?;
            }
            first_file = end;
        }
        if deleted.is_empty() { Ok(()) } else { Err(SqlError::internal("a row id names a file of no partition")) }
    }
}
