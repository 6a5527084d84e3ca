//! One aggregate's states for all groups, and the loops that update them.

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use model::Result;

use super::fold::{Fold, FoldUser, Signature};
use crate::rowset::key::nulls_of;

/// Which group each row of a batch belongs to.
#[derive(Clone, Copy)]
pub struct GroupIds<'a> {
    /// `None` if there is just one group.
    pub ids: Option<&'a [u32]>,
    /// At least one.
    pub rows: usize,
    /// How many groups there are now. Each has a row in this batch or an earlier one.
    pub groups: usize,
}

pub trait Accumulator: Send {
    /// Adds the rows that `filter` admits and whose value is not NULL.
    fn update(&mut self, group_ids: GroupIds, values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>);

    /// Returns each group's result, and forgets them all.
    fn finish(&mut self, groups: usize) -> Result<ArrayRef>;

    fn bytes_per_group(&self) -> usize;

    fn heap_bytes(&self) -> usize;
}

pub fn accumulator(signature: Signature) -> Result<Box<dyn Accumulator>> {
    struct Builder;
    impl FoldUser for Builder {
        type Output = Box<dyn Accumulator>;

        fn build<F: Fold>(self, fold: F) -> Self::Output {
            Box::new(States { fold, states: Vec::new(), has_value: None, heap_bytes: 0 })
        }
    }
    signature.build(Builder)
}

/// The rows that count: those that a filter admits, and that are not NULL. `None` means all.
pub fn counted_rows(values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) -> Option<BooleanBuffer> {
    match (values.and_then(nulls_of), filter) {
        (Some(nulls), Some(filter)) => Some(nulls.inner() & filter),
        (nulls, filter) => nulls.map(NullBuffer::inner).or(filter).cloned(),
    }
}

struct States<F: Fold> {
    fold: F,
    states: Vec<F::State>,
    /// Not kept until some row is passed over, because till then every group has a value.
    has_value: Option<Vec<bool>>,
    heap_bytes: usize,
}

impl<F: Fold> States<F> {
    fn track_values(&mut self) {
        if F::NULL_IF_EMPTY {
            self.has_value.get_or_insert_with(|| vec![true; self.states.len()]);
        }
    }

    fn grow(&mut self, groups: usize) {
        self.states.resize(groups, self.fold.empty());
        if let Some(has_value) = &mut self.has_value {
            has_value.resize(groups, false);
        }
    }

    fn add_to_groups(&mut self, values: &F::Values, rows_and_ids: impl Iterator<Item = (usize, u32)>) {
        let fold = &self.fold;
        let states = &mut self.states[..];
        let mut heap_bytes = self.heap_bytes;
        let mut add = |row, id: u32| {
            let state = &mut states[id as usize];
            heap_bytes -= F::heap_bytes(state);
            fold.add(state, values, row);
            heap_bytes += F::heap_bytes(state);
        };
        match self.has_value.as_deref_mut() {
            None => rows_and_ids.for_each(|(row, id)| add(row, id)),
            Some(has_value) => rows_and_ids.for_each(|(row, id)| {
                has_value[id as usize] = true;
                add(row, id);
            }),
        }
        self.heap_bytes = heap_bytes;
    }

    /// The usual case, unrolled: a loop this short is otherwise mostly its own jumps.
    fn add_every_row(&mut self, values: &F::Values, ids: &[u32]) {
        fn add<F: Fold>(fold: &F, states: &mut [F::State], values: &F::Values, ids: &[[u32; 8]], heap: &mut usize) {
            for (ids, first) in ids.iter().zip((0..).step_by(8)) {
                for (row, &id) in (first..).zip(ids) {
                    let state = &mut states[id as usize];
                    *heap -= F::heap_bytes(state);
                    fold.add(state, values, row);
                    *heap += F::heap_bytes(state);
                }
            }
        }
        let (chunks, rest) = ids.as_chunks();
        add(&self.fold, &mut self.states, values, chunks, &mut self.heap_bytes);
        self.add_to_groups(values, (ids.len() - rest.len()..).zip(rest.iter().copied()));
    }

    /// The state is a local here, so that it stays in registers and the loop can be vectorised.
    fn add_to_only_group(&mut self, values: &F::Values, rows: impl Iterator<Item = usize>) {
        let mut state = std::mem::replace(&mut self.states[0], self.fold.empty());
        let mut any = false;
        for row in rows {
            self.fold.add(&mut state, values, row);
            any = true;
        }
        self.heap_bytes = F::heap_bytes(&state);
        self.states[0] = state;
        if let Some(has_value) = &mut self.has_value {
            has_value[0] |= any;
        }
    }
}

impl<F: Fold> Accumulator for States<F> {
    fn update(&mut self, group_ids: GroupIds, values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) {
        let counted = counted_rows(values, filter);
        if counted.is_some() {
            self.track_values();
        }
        self.grow(group_ids.groups);
        let values = &self.fold.values(values);
        match (group_ids.ids, counted) {
            (Some(ids), None) if self.has_value.is_none() => self.add_every_row(values, ids),
            (Some(ids), None) => self.add_to_groups(values, ids.iter().copied().enumerate()),
            (Some(ids), Some(counted)) => self.add_to_groups(values, counted.set_indices().map(|row| (row, ids[row]))),
            (None, None) => self.add_to_only_group(values, 0..group_ids.rows),
            (None, Some(counted)) => self.add_to_only_group(values, counted.set_indices()),
        }
    }

    fn finish(&mut self, groups: usize) -> Result<ArrayRef> {
        if self.states.len() < groups {
            self.track_values();
            self.grow(groups);
        }
        self.heap_bytes = 0;
        let nulls = self.has_value.take().map(NullBuffer::from).filter(|nulls| nulls.null_count() > 0);
        self.fold.finish(std::mem::take(&mut self.states), nulls)
    }

    fn bytes_per_group(&self) -> usize {
        size_of::<F::State>() + 1
    }

    fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }
}
