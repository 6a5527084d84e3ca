//! One buffer for rows that are bound for many places: the receivers of a motion, or the partitions of a join.
//!
//! There is no buffer for each target, so its size does not grow with their number. Each batch is sorted by target
//! as it comes, while it is still in the processor's cache, and [narrowed](NarrowBatch) in the same pass. Emptying the
//! buffer joins each target's runs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int16Array, UInt32Array};
use memory::packing::{NarrowBatch, NarrowColumn};
use model::batch::{BATCH_BYTES, flatten};
use model::dictionary::TextDictionary;
use model::vocabulary::{Vocabulary, is_worth_keeping};
use model::{Batch, Result, copying};

/// Runs are joined only while they would take this much once widened, even if the whole buffer is for one target.
const MOST_JOINED_BYTES: usize = 2 * BATCH_BYTES;

pub struct Scatter {
    ways: usize,
    batches: Vec<Sorted>,
    bytes: usize,
    /// One for each column, if dictionaries are kept.
    vocabularies: Option<Vec<Vocabulary>>,
    narrows: bool,
}

struct Sorted {
    batch: NarrowBatch,
    /// Where each target's rows end.
    ends: Vec<u32>,
}

impl Scatter {
    /// Makes a buffer for the targets `0..ways`. The batches that it outputs have no dictionary columns.
    pub fn new(ways: usize) -> Self {
        Self { ways, batches: Vec::new(), bytes: 0, vocabularies: None, narrows: true }
    }

    /// Makes a buffer as [`Scatter::new`] does, except that text with few distinct values stays dictionary-encoded.
    pub fn keeping_dictionaries(ways: usize) -> Self {
        Self { vocabularies: Some(Vec::new()), ..Self::new(ways) }
    }

    /// Says whether to narrow the rows, which is the default. It changes only how many bytes they take.
    pub fn narrowing(self, narrows: bool) -> Self {
        Self { narrows, ..self }
    }

    pub fn push(&mut self, batch: &Batch, targets: &[u16]) -> Result<()> {
        self.push_narrow(&batch.clone().into(), targets)
    }

    /// The same for rows that are only passing through. Their integers are never widened.
    pub fn push_narrow(&mut self, batch: &NarrowBatch, targets: &[u16]) -> Result<()> {
        debug_assert_eq!(targets.len(), batch.rows(), "every row must have exactly one target");
        // A counting sort. Each target's count becomes its start, and moves on to its end as its rows are placed.
        let mut ends = vec![0u32; self.ways];
        targets.iter().for_each(|&target| ends[usize::from(target)] += 1);
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut order = vec![0; targets.len()];
        for (row, &target) in (0..).zip(targets) {
            let place = &mut ends[usize::from(target)];
            order[*place as usize] = row;
            *place += 1;
        }
        let order = UInt32Array::from(order);
        let columns = batch.columns().iter().enumerate().map(|(position, column)| {
            match self.narrows.then(|| column.reorder(&order)).flatten() {
                Some(reordered) => Ok(reordered),
                None => self.gather(position, &column.widen(0..batch.rows())?, &order),
            }
        });
        let batch = NarrowBatch::new(columns.collect::<Result<_>>()?, batch.rows());
        self.bytes += batch.held_bytes() + batch.dictionary_bytes() + size_of_val(ends.as_slice());
        self.batches.push(Sorted { batch, ends });
        Ok(())
    }

    fn gather(&mut self, position: usize, column: &ArrayRef, order: &UInt32Array) -> Result<NarrowColumn> {
        let kept = match TextDictionary::of(column).map(|text| self.recode(position, text)) {
            Some(Some(recoded)) => recoded.into_array(),
            Some(None) => return Ok(flatten(&copying::take(column, order)?)?.into()),
            None => column.clone(),
        };
        if self.narrows { NarrowColumn::gather(&kept, order) } else { Ok(copying::take(&kept, order)?.into()) }
    }

    /// Those dictionaries that are kept come to share their values, so that short runs can be joined as they are.
    /// Returns `None` for one that is not kept.
    fn recode(&mut self, position: usize, text: &TextDictionary) -> Option<TextDictionary> {
        let vocabularies = self.vocabularies.as_mut().filter(|_| is_worth_keeping(text.values(), text.rows()))?;
        vocabularies.resize_with(vocabularies.len().max(position + 1), Vocabulary::default);
        let vocabulary = &mut vocabularies[position];
        vocabulary.recode(text).or_else(|| {
            *vocabulary = Vocabulary::default();
            vocabulary.recode(text)
        })
    }

    pub fn rows(&self) -> usize {
        self.batches.iter().map(|sorted| sorted.batch.rows()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the buffer takes no more than `bytes`, and its rows would make a single batch.
    pub fn is_within(&self, bytes: usize) -> bool {
        self.bytes <= bytes && self.batches.iter().map(|it| it.batch.flat_bytes()).sum::<usize>() <= MOST_JOINED_BYTES
    }

    /// Returns all the rows, if there are any, with their targets as a last column of type `Int2`.
    pub fn into_rows_with_targets(self) -> Result<Option<NarrowBatch>> {
        let mut targets = Vec::new();
        for sorted in &self.batches {
            (0..self.ways).for_each(|target| targets.extend(sorted.run(target).map(|_| target as i16)));
        }
        if targets.is_empty() {
            return Ok(None);
        }
        let runs: Vec<_> = self.batches.iter().map(|sorted| (&sorted.batch, 0..sorted.batch.rows())).collect();
        let mut rows = NarrowBatch::join(&runs)?;
        rows.push_column((Arc::new(Int16Array::from(targets)) as ArrayRef).into());
        Ok(Some(rows))
    }

    /// Empties the buffer. Each target gets its rows in the order in which they came.
    /// Runs are joined into batches of up to `most_rows`, each only when it is asked for.
    pub fn drain_narrow(&mut self, most_rows: usize) -> impl Iterator<Item = Result<(usize, NarrowBatch)>> + use<> {
        self.drain_in_order(0..self.ways, most_rows)
    }

    /// Empties the buffer as [`Scatter::drain_narrow`] does, in the order of `targets`, which must name each target once.
    pub fn drain_in_order<T: Iterator<Item = usize>>(
        &mut self,
        targets: T,
        most_rows: usize,
    ) -> impl Iterator<Item = Result<(usize, NarrowBatch)>> + use<T> {
        let batches = std::mem::take(&mut self.batches);
        let width = batches.first().map_or(0, |sorted| sorted.batch.fixed_width());
        let mut targets = targets.peekable();
        self.bytes = 0;
        let mut next_batch = 0;
        std::iter::from_fn(move || {
            loop {
                let target = *targets.peek()?;
                let mut runs = Vec::new();
                let mut rows = 0;
                let mut bytes = 0;
                for sorted in &batches[next_batch..] {
                    let run = sorted.run(target);
                    bytes += run.len() * width + sorted.batch.string_bytes(run.clone());
                    if rows > 0 && (rows + run.len() > most_rows || bytes > MOST_JOINED_BYTES) {
                        break;
                    }
                    (rows, next_batch) = (rows + run.len(), next_batch + 1);
                    runs.extend((!run.is_empty()).then_some((&sorted.batch, run)));
                }
                if next_batch == batches.len() {
                    (_, next_batch) = (targets.next(), 0);
                }
                if rows > 0 {
                    return Some(NarrowBatch::join(&runs).map(|batch| (target, batch)));
                }
            }
        })
    }
}

impl Sorted {
    fn run(&self, target: usize) -> Range<usize> {
        let start = if target == 0 { 0 } else { self.ends[target - 1] };
        start as usize..self.ends[target] as usize
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringArray};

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
            let pieces: Vec<_> =
                scatter.drain_narrow(usize::MAX).map(|piece| piece.unwrap().1.widen().unwrap()).collect();
            assert!(pieces.iter().all(|piece| piece.flat_bytes() <= MOST_JOINED_BYTES));
            assert_eq!(Batch::concat(&pieces).unwrap().columns(), Batch::concat(&batches).unwrap().columns());
        }
    }
}
