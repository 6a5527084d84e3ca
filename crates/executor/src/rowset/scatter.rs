//! One buffer for rows that are bound for many places: the receivers of a motion, or the partitions of a join.
//!
//! There is no buffer for each target, so its size does not grow with their number. Each batch is sorted by target
//! as it comes, while it is still in the processor's cache. Emptying the buffer joins each target's runs.

use std::ops::Range;

use arrow::array::UInt32Array;
use model::dictionary::TextDictionary;
use model::vocabulary::Vocabulary;
use model::{Batch, Result, copying};

pub struct Scatter {
    ways: usize,
    batches: Vec<Sorted>,
    bytes: usize,
    /// One for each column, if dictionaries are kept.
    vocabularies: Option<Vec<Vocabulary>>,
}

struct Sorted {
    batch: Batch,
    /// Where each target's rows end.
    ends: Vec<u32>,
}

impl Scatter {
    /// Makes a buffer for the targets `0..ways`. The batches that it outputs have no dictionary columns.
    pub fn new(ways: usize) -> Self {
        Self { ways, batches: Vec::new(), bytes: 0, vocabularies: None }
    }

    /// Makes a buffer as [`Scatter::new`] does, except that text with few distinct values stays dictionary-encoded.
    pub fn keeping_dictionaries(ways: usize) -> Self {
        Self { vocabularies: Some(Vec::new()), ..Self::new(ways) }
    }

    pub fn push(&mut self, batch: &Batch, targets: &[u16]) -> Result<()> {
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
        let batch = self.flatten(&batch.take(&UInt32Array::from(order))?)?;
        self.bytes += batch.held_bytes() + size_of_val(ends.as_slice());
        self.batches.push(Sorted { batch, ends });
        Ok(())
    }

    /// Those dictionaries that are kept come to share their values, so that short runs can be joined as they are.
    fn flatten(&mut self, batch: &Batch) -> Result<Batch> {
        let Some(vocabularies) = &mut self.vocabularies else { return batch.flatten() };
        let mut columns = batch.flatten_sparse()?.into_columns();
        vocabularies.resize_with(columns.len(), Vocabulary::default);
        for (column, vocabulary) in columns.iter_mut().zip(vocabularies) {
            match TextDictionary::of(column).map(|text| vocabulary.recode(text)) {
                Some(Some(recoded)) => *column = recoded.into_array(),
                Some(None) => *vocabulary = Vocabulary::default(),
                None => {}
            }
        }
        Ok(Batch::new(columns, batch.rows()))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Empties the buffer. Each target gets its rows in the order in which they came.
    /// Runs are joined into batches of up to `most_rows`, each only when it is asked for.
    pub fn drain(&mut self, most_rows: usize) -> impl Iterator<Item = Result<(usize, Batch)>> + use<> {
        self.drain_in_order(0..self.ways, most_rows)
    }

    /// Empties the buffer as [`Scatter::drain`] does, in the order of `targets`, which must name each target once.
    pub fn drain_in_order<T: Iterator<Item = usize>>(
        &mut self,
        targets: T,
        most_rows: usize,
    ) -> impl Iterator<Item = Result<(usize, Batch)>> + use<T> {
        let batches = std::mem::take(&mut self.batches);
        let mut targets = targets.peekable();
        self.bytes = 0;
        let mut next_batch = 0;
        std::iter::from_fn(move || {
            loop {
                let target = *targets.peek()?;
                let mut runs = Vec::new();
                let mut rows = 0;
                for sorted in &batches[next_batch..] {
                    let run = sorted.run(target);
                    if rows > 0 && rows + run.len() > most_rows {
                        break;
                    }
                    (rows, next_batch) = (rows + run.len(), next_batch + 1);
                    runs.extend((!run.is_empty()).then_some((&sorted.batch, run)));
                }
                if next_batch == batches.len() {
                    (_, next_batch) = (targets.next(), 0);
                }
                if rows > 0 {
                    return Some(join_runs(&runs, rows).map(|batch| (target, batch)));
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

type Run<'a> = (&'a Batch, Range<usize>);

fn join_runs(runs: &[Run<'_>], rows: usize) -> Result<Batch> {
    let column = |position: usize| {
        copying::join_runs(&runs.iter().map(|(batch, run)| (batch.column(position), run.clone())).collect::<Vec<_>>())
    };
    Ok(Batch::new((0..runs[0].0.columns().len()).map(column).collect::<Result<_>>()?, rows))
}
