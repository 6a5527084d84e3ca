//! Brings together the rows that are bound for the same place.
//!
//! Fetching each place's rows from a buffer would load a cache line for every value. Instead the buffer is read
//! once, in order, and each value is written to where it belongs: a few dozen streams that each move forward.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::compute;
use arrow::datatypes::*;
use model::{Batch, Layout, Result};

use super::block;

/// Joins one or more flat batches so that each target's rows are together, in the order in which they came.
/// `targets` has a number below `ways` for each row. Also returns where each target's rows are.
pub fn regroup(batches: Vec<Batch>, targets: &[u16], ways: usize) -> Result<(Batch, Vec<Range<usize>>)> {
    let mut next = vec![0u32; ways];
    // First each row's number among its target's rows, and then its place among all.
    let mut places: Vec<u32> = (targets.iter().map(|&target| {
        let count = &mut next[usize::from(target)];
        std::mem::replace(count, *count + 1)
    }))
    .collect();
    let mut total = 0;
    let span = |&count: &u32| {
        total += count as usize;
        total - count as usize..total
    };
    let spans: Vec<Range<usize>> = next.iter().map(span).collect();
    if spans.iter().any(|span| span.len() == targets.len()) {
        return Ok((block::concat(batches)?, spans));
    }
    places.iter_mut().zip(targets).for_each(|(place, &target)| *place += spans[usize::from(target)].start as u32);

    let width = batches[0].columns().len();
    let mut sources: Vec<_> = batches.into_iter().map(|batch| batch.into_columns().into_iter()).collect();
    let next_column = |_| {
        let parts: Vec<ArrayRef> = sources.iter_mut().filter_map(Iterator::next).collect();
        Ok(match Layout::of(&parts[0]) {
            Layout::I16 => place::<Int16Type>(&parts, &places),
            Layout::I32 => place::<Int32Type>(&parts, &places),
            Layout::I64 => place::<Int64Type>(&parts, &places),
            Layout::I128 => place::<Decimal128Type>(&parts, &places),
            Layout::F32 => place::<Float32Type>(&parts, &places),
            Layout::F64 => place::<Float64Type>(&parts, &places),
            Layout::Numeric => place::<Decimal256Type>(&parts, &places),
            Layout::Interval => place::<IntervalMonthDayNanoType>(&parts, &places),
            Layout::Bool | Layout::Text | Layout::Bytes => fetch(&parts, &places)?,
        })
    };
    Ok((Batch::new((0..width).map(next_column).collect::<Result<_>>()?, targets.len()), spans))
}

fn place<T: ArrowPrimitiveType>(parts: &[ArrayRef], mut places: &[u32]) -> ArrayRef {
    let mut values = vec![T::Native::default(); places.len()];
    let mut valid = parts.iter().any(|part| part.null_count() > 0).then(|| BooleanBufferBuilder::new(places.len()));
    valid.iter_mut().for_each(|valid| valid.append_n(places.len(), true));
    for part in parts {
        let own = places.split_off(..part.len()).expect("each row has a place");
        own.iter().zip(part.as_primitive::<T>().values()).for_each(|(&place, &value)| values[place as usize] = value);
        if let (Some(valid), Some(nulls)) = (&mut valid, part.nulls()) {
            (!nulls.inner()).set_indices().for_each(|row| valid.set_bit(own[row] as usize, false));
        }
    }
    Arc::new(PrimitiveArray::<T>::new(values.into(), valid.map(|mut valid| NullBuffer::new(valid.finish()))))
}

/// For values that have no place of a fixed size to be written to.
fn fetch(parts: &[ArrayRef], places: &[u32]) -> Result<ArrayRef> {
    let mut rows = vec![0; places.len()];
    places.iter().zip(0..).for_each(|(&place, row)| rows[place as usize] = row);
    let all = compute::concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?;
    Ok(compute::take(&all, &UInt32Array::from(rows), None)?)
}
