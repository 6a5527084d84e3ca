//! Finds percentiles of many small groups in memory, without sorting.
//!
//! One pass puts each group's values side by side, and a quickselect then finds each wanted rank among them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int32Array, Int64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Float64Type;
use expr::{Aggregate, AggregateFunction};
use model::copying::positions_of;
use model::{Layout, Result};

use super::holistic::{interpolate, percentile_place};
use crate::rowset::key::key_words;

/// A percentile of a number, at a constant fraction.
#[derive(Clone, Copy)]
pub struct Percentile {
    fraction: f64,
    interpolates: bool,
    descending: bool,
    layout: Layout,
}

impl Percentile {
    pub fn of(aggregate: &Aggregate) -> Option<Self> {
        Some(Self {
            fraction: aggregate.selectable_fraction()?,
            interpolates: aggregate.function == AggregateFunction::PercentileCont,
            descending: aggregate.order_by[0].descending,
            layout: aggregate.order_by[0].expr.ty().layout(),
        })
    }

    /// Where it lies among so many values in ascending order: two ranks, and the weight of the second.
    pub fn ranks(self, count: usize) -> Option<([usize; 2], f64)> {
        let place = percentile_place(self.fraction, self.interpolates, count)?;
        let rank = |place: f64| if self.descending { count - 1 - place as usize } else { place as usize };
        Some(([rank(place.floor()), rank(place.ceil())], place.fract()))
    }

    /// Its result for groups of these sizes. `found(group)` gives the [`ordinals`] at the group's two ranks.
    pub fn results(self, counts: &[usize], found: impl Fn(usize) -> [i64; 2]) -> Result<ArrayRef> {
        let side = |side: usize| {
            let answers = counts.iter().enumerate().map(|(group, &count)| (count > 0).then(|| found(group)[side]));
            of_ordinals(self.layout, answers)
        };
        if !self.interpolates {
            return Ok(side(0));
        }
        let weight = |&count: &usize| self.ranks(count).map_or(0.0, |(_, weight)| weight);
        interpolate(&side(0), &side(1), &counts.iter().map(weight).collect::<Vec<_>>())
    }
}

/// The [`ordinals`] of the values that are not NULL, group after group.
pub struct GroupedValues {
    ordinals: Vec<i64>,
    counts: Vec<usize>,
}

impl GroupedValues {
    /// `ids` gives each value's group, of which there are so many.
    pub fn new(values: &ArrayRef, ids: &[u32], groups: usize) -> Self {
        let mut counts = vec![0; groups];
        for_each_value(values, |row| counts[ids[row] as usize] += 1);
        let mut next: Vec<usize> =
            counts.iter().scan(0, |end, count| Some(std::mem::replace(end, *end + count))).collect();
        let given = &ordinals(values)[..];
        let mut ordinals = vec![0; values.len() - values.null_count()];
        for_each_value(values, |row| {
            let place = &mut next[ids[row] as usize];
            ordinals[*place] = given[row];
            *place += 1;
        });
        Self { ordinals, counts }
    }

    pub fn select(&mut self, percentile: Percentile) -> Result<ArrayRef> {
        let mut rest = &mut self.ordinals[..];
        let select = |&count: &usize| {
            let values = rest.split_off_mut(..count).expect("the counts add up");
            let Some(([first, second], _)) = percentile.ranks(count) else { return [0; 2] };
            let (_, &mut lower, greater) = values.select_nth_unstable(first.min(second));
            let upper = if first == second { lower } else { greater.iter().copied().fold(i64::MAX, i64::min) };
            if first <= second { [lower, upper] } else { [upper, lower] }
        };
        let found: Vec<[i64; 2]> = self.counts.iter().map(select).collect();
        percentile.results(&self.counts, |group| found[group])
    }
}

/// Numbers that order as the values do, and that [`of_ordinals`] turns back. Unlike key words, they tell -0 from 0.
pub fn ordinals(values: &ArrayRef) -> ScalarBuffer<i64> {
    let Some(floats) = values.as_primitive_opt::<Float64Type>() else { return key_words(values).remove(0) };
    let ordinal = |&float: &f64| flip_negative(if float.is_nan() { f64::NAN } else { float }.to_bits() as i64);
    floats.values().iter().map(ordinal).collect::<Vec<_>>().into()
}

fn of_ordinals(layout: Layout, ordinals: impl Iterator<Item = Option<i64>>) -> ArrayRef {
    let float = |ordinal| f64::from_bits(flip_negative(ordinal) as u64);
    match layout {
        Layout::F64 => Arc::new(Float64Array::from_iter(ordinals.map(|ordinal| ordinal.map(float)))),
        Layout::I32 => Arc::new(Int32Array::from_iter(ordinals.map(|ordinal| ordinal.map(|wide| wide as i32)))),
        _ => Arc::new(Int64Array::from_iter(ordinals)),
    }
}

/// A negative float's bits run backwards.
fn flip_negative(bits: i64) -> i64 {
    bits ^ (bits >> 63 & i64::MAX)
}

#[inline(always)]
pub fn for_each_value(values: &ArrayRef, mut visit: impl FnMut(usize)) {
    match values.nulls() {
        Some(nulls) => positions_of(nulls.inner()).into_iter().for_each(|row| visit(row as usize)),
        None => (0..values.len()).for_each(visit),
    }
}
