//! The aggregates' states for all groups, and the loops that update them.

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use model::Result;
use model::copying::positions_of;
use model::masks::mask_of;

use super::fold::{Fold, FoldUser, Signature};
use super::narrow_sums::{ExactSum, NarrowSums};
use super::records::{Field, Records, Strided};
use crate::rowset::key::nulls_of;

/// Which group each row of a batch belongs to.
#[derive(Clone, Copy)]
pub struct GroupIds<'a> {
    pub ids: Membership<'a>,
    /// At least one.
    pub rows: usize,
    /// How many groups there are now. Each has a row in this batch or an earlier one.
    pub groups: usize,
}

#[derive(Clone, Copy)]
pub enum Membership<'a> {
    /// All the rows are in this group, as most batches' are if a table in the order of time is grouped by its months.
    One(u32),
    Each(&'a [u32]),
}

/// The states of several aggregates. Those that can be are kept together, in a record for each group.
pub struct Accumulators {
    each: Vec<Box<dyn Accumulator>>,
    records: Records,
}

impl Accumulators {
    pub fn new(signatures: &[Signature]) -> Result<Self> {
        struct Builder<'a>(Option<&'a mut Records>);
        impl FoldUser for Builder<'_> {
            type Output = Box<dyn Accumulator>;

            fn build<F: Fold>(self, fold: F) -> Self::Output {
                let storage = Storage::new(self.0, fold.empty());
                Box::new(States { fold, storage, groups: 0, has_value: None, heap_bytes: 0 })
            }

            fn build_sum<F: ExactSum>(self, fold: F) -> Self::Output {
                Box::new(NarrowSums::new(fold, Storage::new(self.0, 0)))
            }
        }
        let mut records = Records::default();
        let build = |signature: &Signature| signature.build(Builder((signatures.len() > 1).then_some(&mut records)));
        let each = signatures.iter().map(build).collect::<Result<_>>()?;
        Ok(Self { each, records })
    }

    /// Adds to one aggregate the rows that `filter` admits and whose value is not NULL.
    pub fn update(&mut self, index: usize, ids: GroupIds, values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) {
        self.records.grow(ids.groups);
        self.each[index].update(&mut self.records, ids, values, filter);
    }

    /// Returns each aggregate's result for each group, and forgets them all.
    pub fn finish(&mut self, groups: usize) -> Result<Vec<ArrayRef>> {
        self.records.grow(groups);
        let results = self.each.iter_mut().map(|each| each.finish(&mut self.records, groups)).collect();
        self.records.clear();
        results
    }

    /// Says about how many groups there will be.
    pub fn expect(&mut self, groups: usize) {
        self.records.expected = groups;
    }

    /// Returns one aggregate's result for each of so many rows, as if each were a group. It changes no state.
    pub fn of_each_row(
        &self,
        index: usize,
        rows: usize,
        values: Option<&ArrayRef>,
        filter: Option<&BooleanBuffer>,
    ) -> Result<ArrayRef> {
        self.each[index].of_each_row(rows, values, filter)
    }

    pub fn bytes_per_group(&self) -> usize {
        self.records.stride() + self.each.iter().map(|each| each.bytes_per_group()).sum::<usize>()
    }

    /// The room that has been made for records, which may be for more groups than there are yet.
    pub fn record_bytes(&self) -> usize {
        self.records.capacity_bytes()
    }

    pub fn heap_bytes(&self) -> usize {
        self.each.iter().map(|each| each.heap_bytes()).sum()
    }
}

/// One of the [`Accumulators`], which have made a record for every group before they call it.
pub(super) trait Accumulator: Send {
    fn update(
        &mut self,
        records: &mut Records,
        ids: GroupIds,
        values: Option<&ArrayRef>,
        filter: Option<&BooleanBuffer>,
    );

    fn finish(&mut self, records: &mut Records, groups: usize) -> Result<ArrayRef>;

    fn of_each_row(&self, rows: usize, values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) -> Result<ArrayRef>;

    /// What it takes besides its part of the records.
    fn bytes_per_group(&self) -> usize;

    fn heap_bytes(&self) -> usize;
}

/// The rows that count: those that a filter admits, and that are not NULL. `None` means all.
pub fn counted_rows(values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) -> Option<BooleanBuffer> {
    match (values.and_then(nulls_of), filter) {
        (Some(nulls), Some(filter)) => Some(nulls.inner() & filter),
        (nulls, filter) => nulls.map(NullBuffer::inner).or(filter).cloned(),
    }
}

/// The result for each of so many rows, as if each were a group.
pub(super) fn fold_each_row<F: Fold>(
    fold: &F,
    rows: usize,
    values: Option<&ArrayRef>,
    filter: Option<&BooleanBuffer>,
) -> Result<ArrayRef> {
    let counted = counted_rows(values, filter);
    let values = &fold.values(values);
    let state_of = |row: usize| {
        let mut state = fold.empty();
        fold.add(&mut state, values, row);
        state
    };
    let Some(counted) = counted else { return fold.finish((0..rows).map(state_of).collect(), None) };
    let mut states = vec![fold.empty(); rows];
    positions_of(&counted).into_iter().for_each(|row| states[row as usize] = state_of(row as usize));
    let nulls = Some(NullBuffer::new(counted)).filter(|nulls| F::NULL_IF_EMPTY && nulls.null_count() > 0);
    fold.finish(states, nulls)
}

pub(super) enum Storage<T> {
    Shared(Field),
    Own(Vec<T>),
}

impl<T: Clone + Send + 'static> Storage<T> {
    /// A field of the records, if there are any and they can hold it.
    fn new(records: Option<&mut Records>, empty: T) -> Self {
        records.and_then(|records| records.add_field(empty)).map_or(Self::Own(Vec::new()), Self::Shared)
    }

    pub fn states<'a>(&'a mut self, records: &'a mut Records) -> Strided<'a, T> {
        match self {
            Self::Shared(field) => records.column(*field),
            Self::Own(states) => states.as_mut_slice().into(),
        }
    }

    pub fn grow(&mut self, groups: usize, empty: impl FnMut() -> T) {
        if let Self::Own(states) = self {
            states.resize_with(groups, empty);
        }
    }

    /// The states of all of so many groups.
    pub fn take(&mut self, records: &mut Records, groups: usize) -> Vec<T> {
        match self {
            Self::Own(states) => std::mem::take(states),
            Self::Shared(field) => {
                let states = records.column::<T>(*field);
                assert!(groups <= states.count(), "every group has a record");
                (0..groups).map(move |group| states[group].clone()).collect()
            }
        }
    }

    /// What a group takes besides its part of the records.
    pub fn own_bytes(&self) -> usize {
        if let Self::Own(_) = self { size_of::<T>() } else { 0 }
    }
}

struct States<F: Fold> {
    fold: F,
    storage: Storage<F::State>,
    groups: usize,
    /// Not kept until some row is passed over, because till then every group has a value.
    has_value: Option<Vec<bool>>,
    heap_bytes: usize,
}

impl<F: Fold> States<F> {
    fn track_values(&mut self) {
        if F::NULL_IF_EMPTY {
            self.has_value.get_or_insert_with(|| vec![true; self.groups]);
        }
    }

    fn grow(&mut self, groups: usize) {
        self.groups = groups;
        self.storage.grow(groups, || self.fold.empty());
        if let Some(has_value) = &mut self.has_value {
            has_value.resize(groups, false);
        }
    }

    #[inline(never)]
    fn add_to_groups(
        &mut self,
        records: &mut Records,
        values: &F::Values,
        rows_and_ids: impl Iterator<Item = (usize, u32)>,
    ) {
        let fold = &self.fold;
        let mut states = self.storage.states(records);
        let mut heap_bytes = self.heap_bytes;
        let mut has_value = self.has_value.as_deref_mut();
        for (row, id) in rows_and_ids {
            let state = &mut states[id as usize];
            heap_bytes -= F::heap_bytes(state);
            fold.add(state, values, row);
            heap_bytes += F::heap_bytes(state);
            if let Some(has_value) = &mut has_value {
                has_value[id as usize] = true;
            }
        }
        self.heap_bytes = heap_bytes;
    }

    /// The usual case, unrolled: a loop this short is otherwise mostly its own jumps.
    fn add_every_row(&mut self, records: &mut Records, values: &F::Values, ids: &[u32]) {
        #[inline(never)]
        fn add<F: Fold>(
            fold: &F,
            mut states: Strided<F::State>,
            values: &F::Values,
            ids: &[[u32; 8]],
            heap: &mut usize,
        ) {
            let greatest = ids.as_flattened().iter().fold(0, |greatest, &id| greatest.max(id));
            assert!(ids.is_empty() || (greatest as usize) < states.count(), "every group has a state");
            for (ids, first) in ids.iter().zip((0..).step_by(8)) {
                for (row, &id) in (first..).zip(ids) {
                    // SAFETY: no id is above the greatest.
                    let state = unsafe { states.get_unchecked_mut(id as usize) };
                    *heap -= F::heap_bytes(state);
                    fold.add(state, values, row);
                    *heap += F::heap_bytes(state);
                }
            }
        }
        let (chunks, rest) = ids.as_chunks();
        add(&self.fold, self.storage.states(records), values, chunks, &mut self.heap_bytes);
        self.add_to_groups(records, values, (ids.len() - rest.len()..).zip(rest.iter().copied()));
    }

    /// The state is a local here, so that it stays in registers and the loop can be vectorised.
    fn add_to_one_group(
        &mut self,
        records: &mut Records,
        values: &F::Values,
        id: u32,
        rows: impl Iterator<Item = usize>,
    ) {
        let id = id as usize;
        let mut states = self.storage.states(records);
        let mut state = std::mem::replace(&mut states[id], self.fold.empty());
        self.heap_bytes -= F::heap_bytes(&state);
        let mut any = false;
        for row in rows {
            self.fold.add(&mut state, values, row);
            any = true;
        }
        self.heap_bytes += F::heap_bytes(&state);
        states[id] = state;
        if let Some(has_value) = &mut self.has_value {
            has_value[id] |= any;
        }
    }
}

impl<F: Fold> Accumulator for States<F> {
    fn update(
        &mut self,
        records: &mut Records,
        ids: GroupIds,
        values: Option<&ArrayRef>,
        filter: Option<&BooleanBuffer>,
    ) {
        let GroupIds { ids, rows, groups } = ids;
        let counted = counted_rows(values, filter);
        if counted.is_some() {
            self.track_values();
        }
        self.grow(groups);
        let values = &self.fold.values(values);
        match (ids, counted) {
            (Membership::Each(ids), None) if self.has_value.is_none() => self.add_every_row(records, values, ids),
            (Membership::Each(ids), None) => self.add_to_groups(records, values, ids.iter().copied().enumerate()),
            (Membership::Each(ids), Some(counted)) => {
                let rows = positions_of(&counted);
                self.add_to_groups(records, values, rows.iter().map(|&row| (row as usize, ids[row as usize])))
            }
            (Membership::One(id), None) => self.add_to_one_group(records, values, id, 0..rows),
            (Membership::One(id), Some(counted)) => {
                self.add_to_one_group(records, values, id, positions_of(&counted).into_iter().map(|row| row as usize))
            }
        }
    }

    fn finish(&mut self, records: &mut Records, groups: usize) -> Result<ArrayRef> {
        if self.groups < groups {
            self.track_values();
            self.grow(groups);
        }
        self.groups = 0;
        self.heap_bytes = 0;
        let nulls = self.has_value.take().map(|has_value| NullBuffer::new(mask_of(&has_value, |has| has)));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        self.fold.finish(self.storage.take(records, groups), nulls)
    }

    fn of_each_row(&self, rows: usize, values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) -> Result<ArrayRef> {
        fold_each_row(&self.fold, rows, values, filter)
    }

    fn bytes_per_group(&self) -> usize {
        self.storage.own_bytes() + usize::from(self.has_value.is_some())
    }

    fn heap_bytes(&self) -> usize {
        self.heap_bytes
    }
}
