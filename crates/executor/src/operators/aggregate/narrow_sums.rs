//! Exact sums whose state in a group's record is one word, however wide their type.
//!
//! The word is twice the sum, plus one once the group has had a value. Whatever would overflow it is added to a state of the
//! full width instead, and those are made only when a group first needs one. So the type decides what can be added, and the
//! values decide what it costs.
//!
//! Invariant: a group's sum is half its word, rounded down, plus its wide state if there is one.

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;
use model::Result;
use model::copying::{look_up, positions_of};
use model::masks::mask_of;

use super::accumulator::{Accumulator, GroupIds, Membership, Storage, counted_rows, fold_each_row};
use super::fold::Fold;
use super::records::{Records, Strided};

/// A fold that adds integers, or the units of decimals.
pub trait ExactSum: Fold<Values = ScalarBuffer<<Self as ExactSum>::Units>, State: From<i64>> {
    type Units: ArrowNativeType + Into<i128>;
}

pub struct NarrowSums<F: ExactSum> {
    fold: F,
    words: Storage<i64>,
    /// For the first so many groups.
    wide: Vec<F::State>,
}

impl<F: ExactSum> NarrowSums<F> {
    pub fn new(fold: F, words: Storage<i64>) -> Self {
        Self { fold, words, wide: Vec::new() }
    }
}

/// The word with so many units added, if it can hold them.
#[inline(always)]
fn added(word: i64, units: i128) -> Option<i64> {
    Some(word.checked_add(i64::try_from(units).ok()?.checked_mul(2)?)? | 1)
}

/// Adds each row to its group, and returns those that overflowed.
#[inline(never)]
fn add_rows<U: Copy + Into<i128>>(mut words: Strided<i64>, values: &[U], ids: &[u32]) -> Vec<u32> {
    let greatest = ids.iter().fold(0, |greatest, &id| greatest.max(id));
    assert!(ids.is_empty() || (greatest as usize) < words.count(), "every group has a state");
    let mut overflows = Vec::new();
    let mut add = |row: usize, value: U, id: u32| {
        // SAFETY: no id is above the greatest.
        let word = unsafe { words.get_unchecked_mut(id as usize) };
        match added(*word, value.into()) {
            Some(sum) => *word = sum,
            None => note_overflow(&mut overflows, row),
        }
    };
    // Unrolled, since a loop this short is otherwise mostly its own jumps.
    let (chunks, rest) = ids.as_chunks::<4>();
    for (chunk, (ids, values)) in chunks.iter().zip(values.as_chunks::<4>().0).enumerate() {
        (0..4).for_each(|at| add(4 * chunk + at, values[at], ids[at]));
    }
    (ids.len() - rest.len()..ids.len()).for_each(|row| add(row, values[row], ids[row]));
    overflows
}

#[cold]
#[inline(never)]
fn note_overflow(overflows: &mut Vec<u32>, row: usize) {
    overflows.push(row as u32);
}

/// The sum of values that each fit in 64 bits. Their halves are added apart, which vector registers can do.
fn total_of<U: Copy + Into<i128>>(values: &[U]) -> Option<i128> {
    let (mut low, mut high, mut lost_bits) = (0u64, 0u64, 0);
    for &value in values {
        let value: i128 = value.into();
        let unsigned = value as u64 ^ 1 << 63;
        low += unsigned & 0xffff_ffff;
        high += unsigned >> 32;
        lost_bits |= (value >> 64) as i64 ^ value as i64 >> 63;
    }
    (lost_bits == 0).then(|| (i128::from(high) << 32) + i128::from(low) - ((values.len() as i128) << 63))
}

impl<F: ExactSum> Accumulator for NarrowSums<F> {
    fn update(
        &mut self,
        records: &mut Records,
        GroupIds { ids, groups, .. }: GroupIds,
        values: Option<&ArrayRef>,
        filter: Option<&BooleanBuffer>,
    ) {
        self.words.grow(groups, || 0);
        let counted = counted_rows(values, filter).map(|counted| positions_of(&counted));
        let mut values = self.fold.values(values);
        if let Some(counted) = &counted {
            values = look_up(&values, counted, |value| value).into();
        }
        let mut words = self.words.states(records);
        let listed;
        let ids = match (ids, &counted) {
            _ if values.is_empty() => return,
            (Membership::Each(ids), None) => ids,
            (Membership::Each(ids), Some(counted)) => {
                listed = look_up(ids, counted, |id| id);
                &listed
            }
            (Membership::One(id), _) => {
                if let Some(sum) = total_of(&values).and_then(|total| added(words[id as usize], total)) {
                    words[id as usize] = sum;
                    return;
                }
                listed = vec![id; values.len()];
                &listed
            }
        };
        let overflows = add_rows(words, &values, ids);
        if overflows.is_empty() {
            return;
        }
        self.wide.resize(groups, self.fold.empty());
        let mut words = self.words.states(records);
        for row in overflows {
            let group = ids[row as usize] as usize;
            let narrow = std::mem::replace(&mut words[group], 1) >> 1;
            self.fold.merge(&mut self.wide[group], &narrow.into());
            self.fold.add(&mut self.wide[group], &values, row as usize);
        }
    }

    fn finish(&mut self, records: &mut Records, groups: usize) -> Result<ArrayRef> {
        self.words.grow(groups, || 0);
        let words = self.words.take(records, groups);
        let nulls = Some(NullBuffer::new(mask_of(&words, |word| word & 1 == 1))).filter(|it| it.null_count() > 0);
        let mut sums: Vec<F::State> = words.iter().map(|word| (word >> 1).into()).collect();
        sums.iter_mut().zip(std::mem::take(&mut self.wide)).for_each(|(sum, wide)| self.fold.merge(sum, &wide));
        self.fold.finish(sums, nulls)
    }

    fn of_each_row(&self, rows: usize, values: Option<&ArrayRef>, filter: Option<&BooleanBuffer>) -> Result<ArrayRef> {
        fold_each_row(&self.fold, rows, values, filter)
    }

    /// A state counts twice, so this allows for a word and for the wide result that is made of it.
    fn bytes_per_group(&self) -> usize {
        let wide = size_of::<F::State>();
        self.words.own_bytes() + (wide - size_of::<i64>()) / 2 + if self.wide.is_empty() { 0 } else { wide }
    }

    fn heap_bytes(&self) -> usize {
        0
    }
}
