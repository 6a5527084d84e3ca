//! One buffer for rows that are bound for many places: the receivers of a motion, or the partitions of a join.
//!
//! There is no buffer for each target, so its size does not grow with their number. Each batch is only
//! [narrowed](NarrowBatch) as it comes. Emptying the buffer sorts all of its rows by target at once, a column at a time,
//! which costs about the same for 8 targets as for 512. So one sort can serve both a motion and the operator that
//! reads it: a target is then one partition at one receiver.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int16Array, UInt32Array};
use memory::packing::{NarrowBatch, NarrowColumn};
use model::batch::{BATCH_BYTES, flatten};
use model::copying::LongStrings;
use model::dictionary::TextDictionary;
use model::vocabulary::{Vocabulary, is_worth_keeping};
use model::{Batch, Result};

use super::block::longest_string;
use super::spool::compact_column;

/// A message would take no more than this once widened, even if the whole buffer is for one receiver.
const MAX_MESSAGE_BYTES: usize = 2 * BATCH_BYTES;
/// A row counts as at least this much, which bounds the positions that are made to sort very narrow ones.
const MIN_ROW_BYTES: usize = 8;
/// A run of long strings is worth storing though it has few rows, so this many bytes of them count as a row.
const STRING_BYTES_PER_ROW: usize = 32;

pub struct Scatter {
    /// The number of rows for each target.
    counts: Vec<u32>,
    batches: Vec<NarrowBatch>,
    /// The target of each row of the batches.
    targets: Vec<u16>,
    bytes: usize,
    vocabularies: Vocabularies,
    narrows: bool,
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

impl Scatter {
    /// Makes a buffer for the targets `0..ways`. Text with few distinct values stays dictionary-encoded.
    pub fn new(ways: usize) -> Self {
        Self {
            counts: vec![0; ways],
            batches: Vec::new(),
            targets: Vec::new(),
            bytes: 0,
            vocabularies: Vocabularies::default(),
            narrows: true,
        }
    }

    /// Says whether to narrow the rows, which is the default. It changes only how many bytes they take.
    pub fn narrowing(self, narrows: bool) -> Self {
        Self { narrows, ..self }
    }

    pub fn push(&mut self, batch: &Batch, targets: &[u16]) -> Result<()> {
        let columns = batch.columns().iter().enumerate().map(|(position, column)| self.keep(position, column));
        let batch = NarrowBatch::new(columns.collect::<Result<_>>()?, batch.rows());
        self.hold(batch, targets);
        Ok(())
    }

    /// The same for rows that are only passing through. Their integers are never widened.
    pub fn push_narrow(&mut self, batch: &NarrowBatch, targets: &[u16]) -> Result<()> {
        let columns = batch.columns().iter().enumerate().map(|(position, column)| match column.copy_integers() {
            Some(copy) => Ok(copy),
            None => self.keep(position, &column.widen(0..batch.rows())?),
        });
        let batch = NarrowBatch::new(columns.collect::<Result<_>>()?, batch.rows());
        self.hold(batch, targets);
        Ok(())
    }

    fn hold(&mut self, batch: NarrowBatch, targets: &[u16]) {
        assert_eq!(targets.len(), batch.rows(), "every row must have exactly one target");
        targets.iter().for_each(|&target| self.counts[usize::from(target)] += 1);
        self.targets.extend_from_slice(targets);
        let bytes = batch.held_bytes() + batch.dictionary_bytes() + size_of_val(targets);
        self.bytes += bytes.max(MIN_ROW_BYTES * batch.rows());
        self.batches.push(batch);
    }

    /// Returns a column in the form in which the buffer holds it.
    fn keep(&mut self, position: usize, column: &ArrayRef) -> Result<NarrowColumn> {
        let recoded = TextDictionary::of(column).and_then(|text| self.vocabularies.recode(position, text));
        let column = match recoded {
            Some(text) => {
                // Keys are spelled out after all if they meet flat text, so this bounds how much they can grow.
                self.bytes += text.values().get_buffer_memory_size() / text.values().len() / 16 * 4 * text.rows();
                text.into_array()
            }
            None => flatten(column)?,
        };
        let narrow = self.narrows.then(|| NarrowColumn::of(&column)).flatten();
        narrow.map_or_else(|| compact_column(column).map(NarrowColumn::from), Ok)
    }

    pub fn rows(&self) -> usize {
        self.targets.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the buffer takes no more than `bytes`, and its rows would make a single batch.
    pub fn is_within(&self, bytes: usize) -> bool {
        self.bytes <= bytes && self.batches.iter().map(NarrowBatch::flat_bytes).sum::<usize>() <= MAX_MESSAGE_BYTES
    }

    /// Returns all the rows, if there are any, with their targets as a last column of type `Int2`.
    pub fn into_rows_with_targets(self) -> Result<Option<NarrowBatch>> {
        if self.targets.is_empty() {
            return Ok(None);
        }
        let runs: Vec<_> = self.batches.iter().map(|batch| (batch, 0..batch.rows())).collect();
        let mut rows = NarrowBatch::join(&runs)?;
        let targets = Int16Array::from_iter_values(self.targets.iter().map(|&target| target as i16));
        rows.push_column((Arc::new(targets) as ArrayRef).into());
        Ok(Some(rows))
    }

    /// Empties the buffer into one batch, in which each target is a partition. Returns `None` if there are no rows.
    pub fn drain_sorted(&mut self) -> Result<Option<NarrowBatch>> {
        let (order, ends) = self.sort();
        let all = 0..order.len();
        let sorted = self.gather(&order, if all.is_empty() { &[] } else { std::slice::from_ref(&all) })?.pop();
        Ok(sorted.map(|batch| batch.partitioned(ends)))
    }

    /// Empties the buffer into messages of up to `most_rows`, in the order of `receivers`, which must name each one once.
    /// Each receiver has `partitions` consecutive targets. A message of `least_partitioned_rows` or more says where they end.
    pub fn drain_messages(
        &mut self,
        receivers: impl Iterator<Item = usize>,
        MessageShape { most_rows, partitions, least_partitioned_rows }: MessageShape,
    ) -> Result<Vec<(usize, NarrowBatch)>> {
        let (order, ends) = self.sort();
        let mut widths = RowWidths::of(&self.batches);
        let mut addressees = Vec::new();
        let mut cuts = Vec::new();
        for receiver in receivers {
            let mut start = (receiver * partitions).checked_sub(1).map_or(0, |previous| ends[previous] as usize);
            let end = ends[(receiver + 1) * partitions - 1] as usize;
            while start < end {
                let rows = widths.fitting(&order.values()[start..end.min(start.saturating_add(most_rows))]);
                addressees.push(receiver);
                cuts.push(start..start + rows);
                start += rows;
            }
        }
        let messages = self.gather(&order, &cuts)?;
        let label = |((receiver, cut), message): ((usize, Range<usize>), NarrowBatch)| {
            let bytes_per_column = message.string_bytes(0..cut.len()) / message.columns().len().max(1);
            if partitions == 1 || cut.len() + bytes_per_column / STRING_BYTES_PER_ROW < least_partitioned_rows {
                return (receiver, message);
            }
            let within_cut = |&end: &u32| ((end as usize).clamp(cut.start, cut.end) - cut.start) as u32;
            (
                receiver,
                message.partitioned(ends[receiver * partitions..][..partitions].iter().map(within_cut).collect()),
            )
        };
        Ok(addressees.into_iter().zip(cuts).zip(messages).map(label).collect())
    }

    /// Returns the rows' positions in the order of their targets, and where each target's end. A target's rows stay in the
    /// order in which they came.
    fn sort(&mut self) -> (UInt32Array, Vec<u32>) {
        // A counting sort. Each target's count becomes its start, and moves on to its end as its rows are placed.
        let ways = self.counts.len();
        let mut ends = std::mem::replace(&mut self.counts, vec![0; ways]);
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        // Zeroing brings it into the cache far faster than the scattered writes would.
        let mut order = vec![0; self.targets.len()];
        for (row, target) in (0..).zip(self.targets.drain(..)) {
            let place = &mut ends[usize::from(target)];
            order[*place as usize] = row;
            *place += 1;
        }
        (order.into(), ends)
    }

    /// Empties the buffer into one batch for each of these ranges of `order`. Each column is freed before the next is copied.
    fn gather(&mut self, order: &UInt32Array, cuts: &[Range<usize>]) -> Result<Vec<NarrowBatch>> {
        self.bytes = 0;
        let positions: Vec<_> = cuts.iter().map(|cut| order.slice(cut.start, cut.len())).collect();
        // Rows often come from an operator that has read the same partitions one at a time.
        let is_unchanged = cuts.len() == 1 && order.values().is_sorted();
        let mut outputs = vec![Vec::new(); cuts.len()];
        let mut sources: Vec<_> = self.batches.drain(..).map(|it| (it.rows(), it.into_columns().into_iter())).collect();
        for _ in 0..sources.first().map_or(0, |(_, columns)| columns.len()) {
            let mut pieces: Vec<_> =
                sources.iter_mut().filter_map(|(rows, columns)| Some((columns.next()?, *rows))).collect();
            if let Some(strings) = LongStrings::of(pieces.iter().map(|(piece, _)| piece.as_array()))
                && pieces.len() > 1
            {
                for (columns, positions) in outputs.iter_mut().zip(&positions) {
                    columns.push(strings.take(positions.values())?.into());
                }
                continue;
            }
            let whole = match &pieces[..] {
                [_] => pieces.remove(0).0,
                all => {
                    let runs: Vec<_> = all.iter().map(|(piece, rows)| (piece, 0..*rows)).collect();
                    NarrowColumn::join(&runs, order.len())?
                }
            };
            drop(pieces);
            for (columns, positions) in outputs.iter_mut().zip(&positions) {
                columns.push(if is_unchanged { whole.clone() } else { whole.take(positions)? });
            }
        }
        Ok(outputs.into_iter().zip(cuts).map(|(columns, cut)| NarrowBatch::new(columns, cut.len())).collect())
    }
}

/// How [`Scatter::drain_messages`] cuts and labels rows.
#[derive(Clone, Copy)]
pub struct MessageShape {
    pub most_rows: usize,
    pub partitions: usize,
    pub least_partitioned_rows: usize,
}

/// Tells what the rows of a buffer would take once widened.
struct RowWidths<'a> {
    batches: &'a [NarrowBatch],
    widest: usize,
    /// The width of each row, once that has been needed.
    exact: Vec<usize>,
}

impl<'a> RowWidths<'a> {
    fn of(batches: &'a [NarrowBatch]) -> Self {
        let widest =
            |batch: &NarrowBatch| batch.fixed_width() + batch.string_offsets().map(longest_string).sum::<usize>();
        Self { batches, widest: batches.iter().map(widest).max().unwrap_or(0), exact: Vec::new() }
    }

    /// How many of the first of these rows make one message: at least one.
    fn fitting(&mut self, rows: &[u32]) -> usize {
        if rows.len() * self.widest <= MAX_MESSAGE_BYTES {
            return rows.len();
        }
        if self.exact.is_empty() {
            self.measure();
        }
        let mut total = 0;
        let fits = |&&row: &&u32| {
            total += self.exact[row as usize];
            total <= MAX_MESSAGE_BYTES
        };
        rows.iter().take_while(fits).count().max(1)
    }

    fn measure(&mut self) {
        for batch in self.batches {
            let first = self.exact.len();
            self.exact.resize(first + batch.rows(), batch.fixed_width());
            for offsets in batch.string_offsets() {
                for (width, ends) in self.exact[first..].iter_mut().zip(offsets.windows(2)) {
                    *width += (ends[1] - ends[0]) as usize;
                }
            }
        }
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
            let mut scatter = Scatter::new(3);
            batches.iter().for_each(|batch| scatter.push(batch, &[1; 100]).unwrap());
            let shape = MessageShape { most_rows: usize::MAX, partitions: 1, least_partitioned_rows: 0 };
            let messages = scatter.drain_messages(0..3, shape).unwrap();
            let pieces: Vec<_> = messages.iter().map(|(_, piece)| piece.widen().unwrap()).collect();
            assert!(pieces.iter().all(|piece| piece.flat_bytes() <= MAX_MESSAGE_BYTES));
            assert_eq!(Batch::concat(&pieces).unwrap().columns(), Batch::concat(&batches).unwrap().columns());
        }
    }

    #[test]
    fn a_receivers_rows_keep_their_partitions_when_they_are_cut_into_several_messages() {
        let target_of = |number: i64| (number * number % 11 % 8) as u16;
        let mut scatter = Scatter::new(8);
        for numbers in [0..300, 300..301, 301..1000] {
            let targets: Vec<_> = numbers.clone().map(target_of).collect();
            let batch = Batch::new(vec![Arc::new(Int64Array::from_iter_values(numbers))], targets.len());
            scatter.push(&batch, &targets).unwrap();
        }
        let shape = MessageShape { most_rows: 70, partitions: 4, least_partitioned_rows: 0 };
        let mut found = vec![Vec::<i64>::new(); 8];
        for (receiver, message) in scatter.drain_messages([1, 0].into_iter(), shape).unwrap() {
            let rows = message.widen().unwrap();
            let numbers = rows.column(0).as_primitive::<Int64Type>().values();
            (0..4).for_each(|partition| found[4 * receiver + partition].extend(&numbers[message.rows_of(partition)]));
        }
        let expected = |target| (0..1000).filter(|&number| target_of(number) == target).collect::<Vec<i64>>();
        assert_eq!(found, (0..8).map(expected).collect::<Vec<_>>());
    }
}
