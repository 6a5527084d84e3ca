//! One buffer for rows that are bound for many places: the receivers of a motion, or the partitions of a join.
//!
//! There is no buffer for each target, so its size does not grow with their number. Each batch is only
//! [narrowed](NarrowBatch) as it comes. Emptying the buffer [writes each value](model::scattering) to its place in the page
//! of its receiver, which costs about the same for 8 targets as for 2,000. So one pass can serve both a motion and the
//! operator that reads it: a target is then one partition at one receiver.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int16Array};
use model::batch::{BATCH_BYTES, flatten};
use model::dictionary::TextDictionary;
use model::scattering::Scattering;
use model::vocabulary::{Vocabulary, is_worth_keeping};
use model::{Batch, Result, Rule, Rules};
use packing::{NarrowBatch, NarrowColumn, into_pages};
use parking_lot::Mutex;

use super::spool::compact_column;

/// A message would take no more than this once widened, even if the whole buffer is for one receiver.
const MAX_MESSAGE_BYTES: usize = 2 * BATCH_BYTES;
/// A row counts as at least this much, since a column of a whole buffer may need more bytes than that of any one batch.
const MIN_ROW_BYTES: usize = 8;
/// A run of long strings is worth storing though it has few rows, so this many bytes of them count as a row.
const STRING_BYTES_PER_ROW: usize = 32;
/// Text that is held as keys counts as this part of what it would take if it were flat.
const SPELLED_OUT_PER_HELD_BYTE: usize = 4;

#[derive(Default)]
pub struct Scatter {
    batches: Vec<AddressedRows>,
    rows: usize,
    bytes: usize,
    narrower: Narrower,
}

/// A batch in the form in which a buffer holds it.
pub struct AddressedRows {
    rows: NarrowBatch,
    /// The target of each row.
    targets: Vec<u16>,
    bytes: usize,
}

/// Puts batches into that form. Workers that share a buffer share one of these, and use it without the buffer's lock.
#[derive(Default)]
pub struct Narrower {
    vocabularies: Mutex<Vocabularies>,
    /// Whether integers are left as wide as they came. It changes only how many bytes they take.
    pub keeps_widths: bool,
    /// Identifiers are packed only if there are rules, and they allow it. An older build could not read them.
    pub rules: Option<Rules>,
}

/// Has each column's dictionaries share their values, so that rows from many batches can be joined as they are.
#[derive(Default)]
pub struct Vocabularies(Vec<Option<Vocabulary>>);

impl Vocabularies {
    /// Returns the same text over the vocabulary of the column at `position`, or `None` if it is better flat.
    pub fn recode(&mut self, position: usize, text: &TextDictionary) -> Option<TextDictionary> {
        self.0.resize_with(self.0.len().max(position + 1), Option::default);
        let vocabulary = &mut self.0[position];
        // Flattening one short batch would flatten all that it is joined with.
        let rows = if vocabulary.is_some() { usize::MAX } else { text.rows() };
        if !is_worth_keeping(text.values(), rows) {
            return None;
        }
        vocabulary
            .get_or_insert_default()
            .recode(text)
            .or_else(|| vocabulary.insert(Vocabulary::default()).recode(text))
    }
}

impl Narrower {
    /// Text with few distinct values stays dictionary-encoded.
    pub fn narrow(&self, batch: &Batch, targets: Vec<u16>) -> Result<AddressedRows> {
        let columns = batch.columns().iter().enumerate().map(|(position, column)| self.keep(position, column));
        Ok(AddressedRows::new(columns.collect::<Result<_>>()?, targets))
    }

    /// The same for rows that are only passing through. Their integers are never widened.
    pub fn pass(&self, batch: &NarrowBatch, targets: Vec<u16>) -> Result<AddressedRows> {
        let columns = batch.columns().iter().enumerate().map(|(position, column)| match column.copy_integers() {
            Some(copy) => Ok(copy),
            None => self.keep(position, &column.widen(0..batch.rows())?),
        });
        Ok(AddressedRows::new(columns.collect::<Result<_>>()?, targets))
    }

    fn keep(&self, position: usize, column: &ArrayRef) -> Result<NarrowColumn> {
        // A vocabulary that was unwound half way would give other workers keys without values.
        let recode = |text| memory::sharing_state(|| self.vocabularies.lock().recode(position, text));
        let recoded = TextDictionary::of(column).and_then(recode);
        let narrows = recoded.is_some() || !self.keeps_widths;
        let column = recoded.map_or_else(|| flatten(column), |text| Ok(text.into_array()))?;
        let narrow = narrows.then(|| NarrowColumn::of(&column).or_else(|| self.pack_identifiers(&column))).flatten();
        narrow.map_or_else(|| compact_column(column).map(NarrowColumn::from), Ok)
    }

    fn pack_identifiers(&self, column: &ArrayRef) -> Option<NarrowColumn> {
        let rules = self.rules.as_ref().filter(|rules| rules.is_enabled(Rule::PackedIdentifiers))?;
        NarrowColumn::of_identifiers(column).inspect(|_| rules.record(Rule::PackedIdentifiers))
    }
}

impl AddressedRows {
    fn new(columns: Vec<NarrowColumn>, targets: Vec<u16>) -> Self {
        let rows = NarrowBatch::new(columns, targets.len());
        // Keys are spelled out after all if they meet flat text, so this bounds how much they can grow.
        let growth = rows.spelled_out_bytes() / SPELLED_OUT_PER_HELD_BYTE;
        let bytes = rows.held_bytes() + rows.dictionary_bytes() + growth + size_of_val(targets.as_slice());
        Self { bytes: bytes.max(MIN_ROW_BYTES * targets.len()), rows, targets }
    }
}

impl Scatter {
    pub fn push(&mut self, batch: &Batch, targets: Vec<u16>) -> Result<()> {
        self.narrower.narrow(batch, targets).map(|rows| self.hold(rows))
    }

    pub fn hold(&mut self, rows: AddressedRows) {
        self.rows += rows.targets.len();
        self.bytes += rows.bytes;
        self.batches.push(rows);
    }

    /// Removes and returns the oldest batches, as many as take no more than `bytes`.
    pub fn split_off_oldest(&mut self, bytes: usize) -> Self {
        let mut oldest = Self::default();
        for batch in std::mem::take(self).batches {
            let fits = self.batches.is_empty() && oldest.bytes + batch.bytes <= bytes;
            if fits { &mut oldest } else { &mut *self }.hold(batch);
        }
        oldest
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the buffer takes no more than `bytes`, and its rows would make a single batch.
    pub fn is_within(&self, bytes: usize) -> bool {
        self.bytes <= bytes && self.batches.iter().map(|it| it.rows.flat_bytes()).sum::<usize>() <= MAX_MESSAGE_BYTES
    }

    /// Empties the buffer into one batch, with the rows' targets as a last column of type `Int2`, unless it has no rows.
    pub fn drain_with_targets(&mut self) -> Result<Option<NarrowBatch>> {
        let Some((batches, targets)) = self.take() else { return Ok(None) };
        let mut rows = join(&batches)?;
        let targets = Int16Array::from_iter_values(targets.concat().into_iter().map(|target| target as i16));
        rows.push_column((Arc::new(targets) as ArrayRef).into());
        Ok(Some(rows))
    }

    /// Empties the buffer into one batch of so many `partitions`, which are its targets, unless it has no rows.
    pub fn drain_sorted(&mut self, partitions: usize) -> Result<Option<NarrowBatch>> {
        let Some((batches, targets)) = self.take() else { return Ok(None) };
        // Rows often come from an operator that has read the same partitions one at a time.
        if targets.iter().flatten().is_sorted() {
            let end = |last| targets.iter().map(|it| it.partition_point(|&target| target <= last) as u32).sum();
            return Ok(Some(join(&batches)?.partitioned((0..partitions as u16).map(end).collect())));
        }
        Ok(into_pages(batches, &Scattering::new(targets, 1, partitions))?.pop())
    }

    /// Empties the buffer, and returns the messages of each of so many `receivers`. Each has `partitions` consecutive
    /// targets. A message of `min_partitioned_rows` or more says where they end.
    pub fn drain_messages(&mut self, receivers: usize, shape: MessageShape) -> Result<Vec<Vec<NarrowBatch>>> {
        let mut messages = vec![Vec::new(); receivers];
        let Some((batches, targets)) = self.take() else { return Ok(messages) };
        let scattering = Scattering::new(targets, receivers, shape.partitions);
        for (&receiver, page) in scattering.used_pages().iter().zip(into_pages(batches, &scattering)?) {
            messages[receiver] = shape.cut(page)?;
        }
        Ok(messages)
    }

    fn take(&mut self) -> Option<(Vec<NarrowBatch>, Vec<Vec<u16>>)> {
        let has_rows = std::mem::take(&mut self.rows) > 0;
        self.bytes = 0;
        Some(self.batches.drain(..).map(|it| (it.rows, it.targets)).unzip()).filter(|_| has_rows)
    }
}

fn join(batches: &[NarrowBatch]) -> Result<NarrowBatch> {
    NarrowBatch::join(&batches.iter().map(|batch| (batch, 0..batch.rows())).collect::<Vec<_>>())
}

/// How [`Scatter::drain_messages`] cuts and labels rows.
#[derive(Clone, Copy)]
pub struct MessageShape {
    pub max_rows: usize,
    pub partitions: usize,
    pub min_partitioned_rows: usize,
}

impl MessageShape {
    /// A page is one message, unless its receiver has far more than its share of the buffer.
    fn cut(self, page: NarrowBatch) -> Result<Vec<NarrowBatch>> {
        let width = page.fixed_width();
        let mut messages = Vec::new();
        let mut start = 0;
        while start < page.rows() {
            let mut rows = (page.rows() - start).min(self.max_rows);
            while rows > 1 && rows * width + page.string_bytes(start..start + rows) > MAX_MESSAGE_BYTES {
                rows = rows.div_ceil(2);
            }
            let message = if rows == page.rows() { page.clone() } else { page.copy_of(start..start + rows)? };
            let bytes_per_column = message.string_bytes(0..rows) / message.columns().len().max(1);
            let is_short = rows + bytes_per_column / STRING_BYTES_PER_ROW < self.min_partitioned_rows;
            messages.push(if self.partitions == 1 || is_short { message.unpartitioned() } else { message });
            start += rows;
        }
        Ok(messages)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, Int64Array, StringArray};
    use arrow::datatypes::Int64Type;

    use super::*;

    #[test]
    fn rows_for_one_target_come_out_in_order_and_in_pieces_of_bounded_size() {
        let constants = |number| vec![Arc::new(Int64Array::from_value(number, 100)) as ArrayRef; 100];
        let long_strings =
            |number: i64| vec![Arc::new(StringArray::from(vec![number.to_string().repeat(400); 100])) as ArrayRef];
        for columns in [constants, long_strings] as [fn(i64) -> Vec<ArrayRef>; 2] {
            let batches: Vec<_> = (10..60).map(|number| Batch::new(columns(number), 100)).collect();
            let mut scatter = Scatter::default();
            batches.iter().for_each(|batch| scatter.push(batch, vec![1; 100]).unwrap());
            let shape = MessageShape { max_rows: usize::MAX, partitions: 1, min_partitioned_rows: 0 };
            let messages = scatter.drain_messages(3, shape).unwrap();
            let pieces: Vec<_> = messages[1].iter().map(|piece| piece.widen().unwrap()).collect();
            assert!(pieces.iter().all(|piece| piece.flat_bytes() <= MAX_MESSAGE_BYTES));
            assert_eq!(Batch::concat(&pieces).unwrap().columns(), Batch::concat(&batches).unwrap().columns());
        }
    }

    #[test]
    fn a_receivers_rows_keep_their_partitions_when_they_are_cut_into_several_messages() {
        let target_of = |number: i64| (number * number % 11 % 8) as u16;
        let mut scatter = Scatter::default();
        for numbers in [0..300, 300..301, 301..1000] {
            let targets: Vec<_> = numbers.clone().map(target_of).collect();
            let batch = Batch::new(vec![Arc::new(Int64Array::from_iter_values(numbers))], targets.len());
            scatter.push(&batch, targets).unwrap();
        }
        let shape = MessageShape { max_rows: 70, partitions: 4, min_partitioned_rows: 0 };
        let mut found = vec![Vec::<i64>::new(); 8];
        let messages = scatter.drain_messages(2, shape).unwrap();
        for (receiver, message) in (0..2).flat_map(|receiver| messages[receiver].iter().map(move |it| (receiver, it))) {
            let rows = message.widen().unwrap();
            let numbers = rows.column(0).as_primitive::<Int64Type>().values();
            (0..4).for_each(|partition| found[4 * receiver + partition].extend(&numbers[message.rows_of(partition)]));
        }
        let expected = |target| (0..1000).filter(|&number| target_of(number) == target).collect::<Vec<i64>>();
        assert_eq!(found, (0..8).map(expected).collect::<Vec<_>>());
    }
}
