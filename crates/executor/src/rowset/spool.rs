//! Rows that are written once and read many times: a shared `WITH`, or one round of a recursion.
//!
//! The first rows stay in memory for as long as the broker lends it, and the rest go to a spill file. They are read in the
//! order in which they were written. Beyond the first few megabytes they are held [narrow](NarrowBatch), so two or three
//! times as many fit.

use std::sync::Arc;

use arrow::array::ArrayRef;
use expr::ColumnId;
use futures::StreamExt;
use memory::{Account, Reservation};
use model::batch::flat_bytes;
use model::dictionary::TextDictionary;
use model::{Batch, Result};
use packing::{NarrowBatch, NarrowColumn};
use parking_lot::Mutex;
use spill::{SpillFile, SpillReader, SpillWriter, Spills};

use crate::operator::Writer;
use crate::rowset::columns::position;
use crate::stream::{self, Messages, Rows};

/// Nothing is narrowed until a spool holds so much or has spilled, nor ever a batch with fewer rows than that.
const WIDE_BYTES: usize = 2 << 20;
const MIN_NARROWED_ROWS: usize = 256;

/// A copy of a batch that keeps alive little more than its own rows. Only small dictionaries stay.
pub fn compact(batch: &Batch) -> Result<Batch> {
    let columns = batch.flatten_sparse()?.into_columns().into_iter().map(compact_column);
    Ok(Batch::new(columns.collect::<Result<_>>()?, batch.rows()))
}

/// Copies an array if it keeps alive much more than its own values.
pub fn compact_column(array: ArrayRef) -> Result<ArrayRef> {
    let is_near = |flat_bytes: usize| array.get_buffer_memory_size() <= flat_bytes * 5 / 4 + 256;
    // Measuring a dictionary's strings takes a look-up for each row, and its keys alone are often enough to tell.
    let has_short_values = TextDictionary::of(&array).is_some_and(|text| is_near(flat_bytes(text.keys())));
    if has_short_values || is_near(flat_bytes(&array)) {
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
    max_held_bytes: usize,
}

pub struct Spool {
    columns: Vec<ColumnId>,
    rows: usize,
    /// The first rows are in `batches`, or in this file once their memory has been given back.
    evicted: Option<SpillFile>,
    batches: Vec<NarrowBatch>,
    held: Reservation,
    file: Option<SpillFile>,
    /// Their rows come after its own.
    rest: Vec<Arc<Spool>>,
}

impl SpoolWriter {
    pub fn new(columns: Vec<ColumnId>, memory: &Account) -> Self {
        let spool = Spool::chain(columns, Vec::new(), memory);
        Self(Arc::new(Mutex::new(Filling { spool, memory: memory.clone(), file: None, max_held_bytes: usize::MAX })))
    }

    /// Has it spill what is beyond so many bytes, even if more memory would be lent.
    pub fn holding_at_most(self, bytes: usize) -> Self {
        self.0.lock().max_held_bytes = bytes;
        self
    }

    /// Finishes writing and returns the readable spool. It panics if another clone of this writer still exists.
    pub fn into_spool(self) -> Arc<Spool> {
        let Filling { spool, file, .. } = Arc::into_inner(self.0).expect("every writer has finished").into_inner();
        Arc::new(Spool { file: file.map(SpillWriter::finish), ..spool })
    }
}

/// A batch as a spool holds it, and the memory that it takes.
fn as_held(batch: &Batch, may_narrow: bool) -> Result<(NarrowBatch, usize)> {
    let is_large = may_narrow && batch.rows() >= MIN_NARROWED_ROWS;
    let mut bytes = 0;
    let mut columns = Vec::new();
    for column in batch.flatten_sparse()?.into_columns() {
        let narrow = (is_large && TextDictionary::of(&column).is_none()).then(|| NarrowColumn::of(&column)).flatten();
        columns.push(if let Some(narrow) = narrow {
            bytes += NarrowBatch::new(vec![narrow.clone()], batch.rows()).held_bytes();
            narrow
        } else {
            let column = compact_column(column)?;
            bytes += Batch::new(vec![column.clone()], batch.rows()).held_bytes();
            column.into()
        });
    }
    Ok((NarrowBatch::new(columns, batch.rows()), bytes))
}

impl Writer for SpoolWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let may_narrow = {
            let Filling { spool, file, .. } = &*self.0.lock();
            file.is_some() || spool.held.size() >= WIDE_BYTES
        };
        let (batch, batch_bytes) = as_held(&batch, may_narrow)?;
        let Filling { spool, memory, file, max_held_bytes } = &mut *self.0.lock();
        spool.rows += batch.rows();
        let must_yield = spool.held.should_yield();
        let bytes = spool.held.size() + batch_bytes;
        if file.is_none() && !must_yield && bytes <= *max_held_bytes && spool.held.try_resize(bytes) {
            spool.batches.push(batch);
            return Ok(());
        }
        if must_yield && !spool.batches.is_empty() {
            // Later rows may be in the other file already.
            let mut evicted = memory.spill()?;
            spool.batches.drain(..).try_for_each(|batch| evicted.write_narrow(&batch))?;
            spool.evicted = Some(evicted.finish());
            spool.held = memory.reservation();
        }
        let file = match file {
            Some(file) => file,
            None => file.insert(memory.spill()?),
        };
        file.write_narrow(&batch)
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}

impl Spool {
    /// The rows of some spools that have these columns, one after another.
    pub fn chain(columns: Vec<ColumnId>, rest: Vec<Arc<Spool>>, memory: &Account) -> Spool {
        let rows = rest.iter().map(|spool| spool.rows).sum();
        Spool { columns, rows, evicted: None, batches: Vec::new(), held: memory.reservation(), file: None, rest }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn batches(self: &Arc<Self>) -> Box<dyn Iterator<Item = Result<Batch>> + Send> {
        Box::new(self.held_batches().map(|batch| batch?.widen()))
    }

    fn held_batches(self: &Arc<Self>) -> Box<dyn Iterator<Item = Result<NarrowBatch>> + Send> {
        let spool = self.clone();
        let in_memory = (0..self.batches.len()).map(move |number| Ok(spool.batches[number].clone()));
        let read = |file: Option<SpillReader>| file.into_iter().flatten().map(|batch| batch.map(NarrowBatch::from));
        let [first, last] = [&self.evicted, &self.file].map(|file| file.as_ref().map(SpillFile::reader));
        let rest = self.rest.clone().into_iter().flat_map(|spool| spool.held_batches());
        Box::new(read(first).chain(in_memory).chain(read(last)).chain(rest))
    }

    /// One pass over these columns, shared between `workers`. Each widens what it has taken.
    pub fn read(self: &Arc<Self>, columns: &[ColumnId], workers: usize) -> Result<Vec<Rows>> {
        let positions = columns.iter().map(|id| position(*id, &self.columns)).collect::<Result<Vec<_>>>()?;
        let widened = |batches: Messages| {
            let positions = positions.clone();
            batches.map(move |batch| batch?.project(&positions).widen()).boxed()
        };
        Ok(stream::spread(futures::stream::iter(self.held_batches()).boxed(), workers)
            .into_iter()
            .map(widened)
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, Int64Array};
    use arrow::datatypes::Int64Type;
    use memory::Broker;

    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn rows_keep_their_order_when_memory_is_taken_back_after_the_file_was_begun() {
        let broker = Broker::unguarded(16 * MIB, std::env::temp_dir());
        let memory = broker.account(MIB, false);
        let mut writer = SpoolWriter::new(vec![ColumnId(0)], &memory).holding_at_most(8 * MIB);
        let batch = |number: i64| {
            Batch::new(vec![Arc::new(Int64Array::from_iter_values((0..8192).map(|row: i64| row << 40 | number)))], 8192)
        };
        (0..200).for_each(|number| writer.push(batch(number)).unwrap());
        assert!(memory.held_bytes() > MIB && writer.0.lock().file.is_some());

        let _other_query = broker.account(15 * MIB, false).require(15 * MIB).unwrap();
        writer.push(batch(200)).unwrap();
        assert!(writer.0.lock().spool.batches.is_empty());

        let number_of =
            |batch: Result<Batch>| batch.unwrap().column(0).as_primitive::<Int64Type>().value(0) % (1 << 40);
        let mut numbers: Vec<_> = writer.into_spool().batches().map(number_of).collect();
        numbers.dedup();
        assert_eq!(numbers, Vec::from_iter(0..=200));
    }
}
