//! Merges ordered inputs a slice at a time, instead of a row at a time.
//!
//! Of the last rows of the batches in hand, the least is a *bound*: no row yet to come is below it. A binary
//! search cuts each batch there. If only one has rows before the bound, they are passed on untouched, so input
//! that was nearly in order merges for nothing. Otherwise the slices are sorted together while they are in cache.
//!
//! Invariant: of rows with equal keys, those of an earlier input come first.

use std::collections::VecDeque;

use expr::{Column, Context, SortKey};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Result, Rules};

use super::external::first_columns;
use super::permutation::sorted_positions;
use crate::rowset::block;
use crate::rowset::key::{Key, Order, compare_rows};
use crate::rowset::projection::Projection;

pub enum MergeStep {
    /// Feed this input before the next step.
    Needs(usize),
    Rows(Batch),
    Done,
}

/// Merges batches that hold their keys as columns.
pub struct Merge {
    order: Vec<Order>,
    inputs: Vec<Input>,
    output: VecDeque<Batch>,
    output_bytes: usize,
    /// How many of the first columns are output.
    columns: usize,
    rules: Rules,
}

enum Input {
    Hungry,
    Holding(Head),
    Ended,
}

struct Head {
    batch: Batch,
    keys: Vec<Key>,
    next: usize,
    /// How many rows one step may take, so that all inputs together give it about two batches.
    stride: usize,
}

impl Head {
    fn horizon(&self) -> usize {
        self.batch.rows().min(self.next + self.stride)
    }
}

impl Merge {
    pub fn new(order: Vec<Order>, inputs: usize, output_bytes: usize, rules: &Rules) -> Self {
        Self {
            order,
            inputs: (0..inputs).map(|_| Input::Hungry).collect(),
            output: VecDeque::new(),
            output_bytes,
            columns: usize::MAX,
            rules: rules.clone(),
        }
    }

    /// Leaves out all but the first so many columns, so that long keys are not copied into order.
    pub fn outputting(self, columns: usize) -> Self {
        Self { columns, ..self }
    }

    pub fn feed(&mut self, input: usize, batch: Option<Batch>) -> Result<()> {
        debug_assert!(matches!(self.inputs[input], Input::Hungry), "only an input that needs rows may be fed");
        self.inputs[input] = match batch {
            None => Input::Ended,
            Some(batch) if batch.rows() == 0 => Input::Hungry,
            Some(batch) => {
                let batch = batch.flatten()?;
                let step_rows = (4 * self.output_bytes * batch.rows() / batch.flat_bytes().max(1)).min(2 * BATCH_ROWS);
                let stride = (step_rows / self.inputs.len()).max(1);
                Input::Holding(Head { keys: Key::of_batch(&batch, &self.order)?, batch, next: 0, stride })
            }
        };
        Ok(())
    }

    pub fn step(&mut self) -> Result<MergeStep> {
        if self.output.is_empty() {
            if let Some(input) = self.inputs.iter().position(|input| matches!(input, Input::Hungry)) {
                return Ok(MergeStep::Needs(input));
            }
            self.merge_slices()?;
        }
        Ok(self.output.pop_front().map_or(MergeStep::Done, MergeStep::Rows))
    }

    fn merge_slices(&mut self) -> Result<()> {
        let mut cuts = self.cuts(Head::horizon);
        if cuts.len() == 1 {
            // One input is ahead of the rest, and may be so for the whole of its batch.
            let whole = self.cuts(|head| head.batch.rows());
            cuts = if whole.len() == 1 { whole } else { cuts };
        }
        let mut slices = Vec::new();
        for (input, cut) in cuts {
            let Input::Holding(head) = &mut self.inputs[input] else { unreachable!("only a batch is cut") };
            slices.push(head.batch.slice(head.next, cut - head.next));
            head.next = cut;
            if cut == head.batch.rows() {
                self.inputs[input] = Input::Hungry;
            }
        }
        let merged = match slices.len() {
            0 => return Ok(()),
            1 => first_columns(slices.remove(0), self.columns),
            _ => {
                let rows = block::concat(slices)?;
                let positions = sorted_positions(&rows, &self.order, &self.rules)?;
                let rows = first_columns(rows, self.columns);
                positions.map_or(Ok(rows.clone()), |positions| rows.take(&positions))?
            }
        };
        self.output.extend(block::pieces(&merged, self.output_bytes));
        Ok(())
    }

    /// The inputs that have rows up to the bound, and where those end, if each is looked at only up to `end`.
    fn cuts(&self, end: impl Fn(&Head) -> usize) -> Vec<(usize, usize)> {
        let heads = self.inputs.iter().enumerate().filter_map(|(input, state)| match state {
            Input::Holding(head) => Some((input, head)),
            Input::Hungry | Input::Ended => None,
        });
        let compare = |a: &Head, a_row, b: &Head| compare_rows(&a.keys, a_row, &b.keys, end(b) - 1, &self.order);
        let Some((bounding, bound)) = heads.clone().min_by(|(_, a), (_, b)| compare(a, end(a) - 1, b)) else {
            return Vec::new();
        };
        let cut = |(input, head): (usize, &Head)| {
            let goes_now = |row| compare(head, row, bound).then(input.cmp(&bounding)).is_le();
            goes_now(head.next).then(|| {
                let mut low = head.next + 1;
                let mut high = end(head);
                while low < high {
                    let middle = low.midpoint(high);
                    if goes_now(middle) { low = middle + 1 } else { high = middle }
                }
                (input, low)
            })
        };
        heads.filter_map(cut).collect()
    }
}

/// Merges inputs that are each in the order of some expressions. It holds one batch of each.
pub struct Merger {
    projection: Projection,
    outputs: Vec<usize>,
    merge: Merge,
}

impl Merger {
    pub fn new(keys: &[SortKey], columns: &[Column], inputs: usize, context: &Context) -> Result<Self> {
        let mut projection = Projection::new(columns.iter().map(|column| column.id).collect(), context);
        let outputs = columns.iter().map(|&column| projection.add(&column.into())).collect::<Result<_>>()?;
        let merge = Merge::new(Order::of_keys(keys, &mut projection)?, inputs, BATCH_BYTES / 4, &context.rules);
        Ok(Self { projection, outputs, merge })
    }

    /// Gives an input's next batch, or `None` for its end.
    pub fn feed(&mut self, input: usize, batch: Option<Batch>) -> Result<()> {
        if batch.as_ref().is_some_and(|batch| batch.rows() == 0) {
            return Ok(());
        }
        self.merge.feed(input, batch.map(|batch| self.projection.apply(&batch)).transpose()?)
    }

    pub fn step(&mut self) -> Result<MergeStep> {
        Ok(match self.merge.step()? {
            MergeStep::Rows(rows) => MergeStep::Rows(rows.project(&self.outputs)),
            other => other,
        })
    }
}
