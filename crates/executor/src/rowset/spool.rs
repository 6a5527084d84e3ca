//! Rows that are written once and read many times: a shared `WITH`, or one round of a recursion.
//!
//! The first rows stay in memory for as long as the broker lends it, and the rest go to a spill file.

use std::sync::Arc;

use arrow::array::ArrayRef;
use expr::ColumnId;
use memory::{Account, Reservation, SpillFile, SpillWriter};
use model::{Batch, Result};
use parking_lot::Mutex;

use crate::operator::Writer;
use crate::rowset::columns::position;
use crate::stream::{self, Rows};

/// A copy of a batch that keeps alive little more than its own rows. Only small dictionaries stay.
pub fn compact(batch: &Batch) -> Result<Batch> {
    let columns = batch.flatten_sparse()?.into_columns().into_iter().map(compact_column);
    Ok(Batch::new(columns.collect::<Result<_>>()?, batch.rows()))
}

/// Copies an array if it keeps alive much more than its own values.
pub fn compact_column(array: ArrayRef) -> Result<ArrayRef> {
    if array.get_buffer_memory_size() <= model::batch::flat_bytes(&array) * 5 / 4 + 256 {
        return Ok(array);
    }
    model::copying::join_runs(&[(&array, 0..0), (&array, 0..array.len())])
}

/// Clones write to the same spool.
#[derive(Clone)]
pub struct SpoolWriter(Arc<Mutex<Filling>>);

struct Filling {
    spool: Spool,
    memory: Account,
    file: Option<SpillWriter>,
    most_held_bytes: usize,
}

pub struct Spool {
    columns: Vec<ColumnId>,
    rows: usize,
    batches: Vec<Batch>,
    held: Reservation,
    file: Option<SpillFile>,
}

impl SpoolWriter {
    pub fn new(columns: Vec<ColumnId>, memory: &Account) -> Self {
        let spool = Spool { columns, rows: 0, batches: Vec::new(), held: memory.reservation(), file: None };
        Self(Arc::new(Mutex::new(Filling { spool, memory: memory.clone(), file: None, most_held_bytes: usize::MAX })))
    }

    /// Has it spill what is beyond so many bytes, even if more memory would be lent.
    pub fn holding_at_most(self, bytes: usize) -> Self {
        self.0.lock().most_held_bytes = bytes;
        self
    }

    /// Finishes writing and returns the readable spool. It panics if another clone of this writer still exists.
    pub fn into_spool(self) -> Arc<Spool> {
        let Filling { spool, file, .. } = Arc::into_inner(self.0).expect("every writer has finished").into_inner();
        Arc::new(Spool { file: file.map(SpillWriter::finish), ..spool })
    }
}

impl Writer for SpoolWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let batch = compact(&batch)?;
        let Filling { spool, memory, file, most_held_bytes } = &mut *self.0.lock();
        spool.rows += batch.rows();
        let must_yield = spool.held.should_yield();
        let bytes = spool.held.size() + batch.held_bytes();
        if file.is_none() && !must_yield && bytes <= *most_held_bytes && spool.held.try_resize(bytes) {
            spool.batches.push(batch);
            return Ok(());
        }
        let file = match file {
            Some(file) => file,
            None => file.insert(memory.spill()?),
        };
        if must_yield {
            spool.batches.drain(..).try_for_each(|batch| file.write(&batch))?;
            spool.held = memory.reservation();
        }
        file.write(&batch)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}

impl Spool {
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn batches(self: &Arc<Self>) -> Box<dyn Iterator<Item = Result<Batch>> + Send> {
        let spool = self.clone();
        let in_memory = (0..self.batches.len()).map(move |number| Ok(spool.batches[number].clone()));
        Box::new(in_memory.chain(self.file.as_ref().map(SpillFile::reader).into_iter().flatten()))
    }

    /// One pass over these columns, shared between `workers`.
    pub fn read(self: &Arc<Self>, columns: &[ColumnId], workers: usize) -> Result<Vec<Rows>> {
        let positions = columns.iter().map(|id| position(*id, &self.columns)).collect::<Result<Vec<_>>>()?;
        let mut batches = self.batches();
        let rows = stream::pull(move || Ok(batches.next().transpose()?.map(|batch| batch.project(&positions))));
        Ok(stream::spread(rows, workers))
    }
}
