//! Aggregates over groups whose values come in order.
//!
//! Each sees a tape's blocks once, and keeps a few numbers for each group. Percentiles and `mode` keep only
//! positions, and fetch the values at the end; so only `string_agg` and `array_agg`, whose results are as large as
//! their groups, can run out of memory.

use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{Float64Type, Int64Type, IntervalMonthDayNanoType};
use memory::{Account, Reservation};
use model::{Batch, Interval, Layout, Result, SqlError, SqlState};

use super::accumulator::{Accumulators, GroupIds, Membership};
use super::fold::{out_of_range, strings_as};
use super::sum::interval_out_of_range;
use super::table::{Call, true_rows};
use crate::rowset::key::as_bytes;
use crate::rowset::tape::{NOWHERE, Tape, starts_peers};

/// PostgreSQL's limit on one value.
const MAX_STRING: usize = 1 << 30;

/// An aggregate, and where its inputs are in a block.
#[derive(Clone, Copy)]
pub enum Summary {
    Fold(Call),
    Concatenation {
        value: usize,
        delimiter: usize,
        distinct: bool,
        layout: Layout,
    },
    /// NULLs are sorted last.
    Percentile {
        value: usize,
        fraction: usize,
        interpolates: bool,
        weight: Option<usize>,
    },
    Mode {
        value: usize,
        weight: Option<usize>,
    },
}

pub trait HolisticAggregate: Send {
    /// Takes the next block, whose first row is at `start` on the tape, and each row's group.
    fn add(&mut self, block: &Batch, start: usize, ids: &[u32]) -> Result<()>;
    fn finish(&mut self, tape: &Tape) -> Result<ArrayRef>;
}

impl Summary {
    pub fn start(self, groups: usize, memory: &Account) -> Result<Box<dyn HolisticAggregate>> {
        Ok(match self {
            Self::Fold(call) => Box::new(Folding { call, states: Accumulators::new(&[call.signature])? }),
            Self::Concatenation { value, delimiter, distinct, layout } => {
                let results = Concatenation::new(layout, memory);
                Box::new(Concatenating { value, delimiter, distinct, has_taken_peer: false, results })
            }
            Self::Percentile { value, fraction, interpolates, weight } => {
                Box::new(Percentile { value, fraction, interpolates, weight, counts: vec![0; groups] })
            }
            Self::Mode { value, weight } => {
                Box::new(Mode { value, weight, run: (NOWHERE, 0), longest: vec![(NOWHERE, 0); groups] })
            }
        })
    }
}

struct Folding {
    call: Call,
    states: Accumulators,
}

impl HolisticAggregate for Folding {
    fn add(&mut self, block: &Batch, _: usize, ids: &[u32]) -> Result<()> {
        let group_ids =
            GroupIds { ids: Membership::Each(ids), rows: ids.len(), groups: ids[ids.len() - 1] as usize + 1 };
        let filter = self.call.filter.map(|filter| true_rows(block.column(filter)));
        let filter = if self.call.distinct { Some(starts_peers(block)) } else { filter.as_ref() };
        self.states.update(0, group_ids, self.call.argument.map(|argument| block.column(argument)), filter);
        Ok(())
    }

    fn finish(&mut self, tape: &Tape) -> Result<ArrayRef> {
        Ok(self.states.finish(tape.partitions().len() - 1)?.remove(0))
    }
}

/// Builds the results of `string_agg` or `array_agg`, one after another.
pub struct Concatenation {
    layout: Layout,
    bytes: Vec<u8>,
    offsets: Vec<i32>,
    has_value: Vec<bool>,
    is_begun: bool,
    reservation: Reservation,
}

impl Concatenation {
    pub fn new(layout: Layout, memory: &Account) -> Self {
        let reservation = memory.reservation();
        Self { layout, bytes: Vec::new(), offsets: vec![0], has_value: Vec::new(), is_begun: false, reservation }
    }

    pub fn results(&self) -> usize {
        self.has_value.len()
    }

    /// Adds a row to the current result.
    pub fn add(&mut self, values: &BinaryArray, delimiters: &BinaryArray, row: usize) -> Result<()> {
        if values.is_null(row) {
            return Ok(());
        }
        self.add_bytes(if delimiters.is_valid(row) { delimiters.value(row) } else { &[] }, values.value(row))
    }

    pub fn add_bytes(&mut self, delimiter: &[u8], value: &[u8]) -> Result<()> {
        let delimiter = if self.is_begun { delimiter } else { &[] };
        let length = self.bytes.len() + delimiter.len() + value.len();
        if self.layout == Layout::Bytes && length - self.offsets[self.results()] as usize > expr::MAX_ARRAY_BYTES {
            return Err(too_long(length));
        }
        if length > self.bytes.capacity() {
            // It is copied as it grows, and again by whatever takes it next.
            let capacity = length + length / 2;
            if length > MAX_STRING || self.reservation.require(2 * capacity).is_err() {
                return Err(too_long(length));
            }
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(delimiter);
        self.bytes.extend_from_slice(value);
        self.is_begun = true;
        Ok(())
    }

    pub fn end_result(&mut self) {
        self.offsets.push(self.bytes.len() as i32);
        self.has_value.push(std::mem::take(&mut self.is_begun));
    }

    pub fn finish(&mut self) -> Result<ArrayRef> {
        let offsets = OffsetBuffer::new(std::mem::replace(&mut self.offsets, vec![0]).into());
        let nulls = NullBuffer::from(std::mem::take(&mut self.has_value));
        let bytes = Buffer::from_vec(std::mem::take(&mut self.bytes));
        strings_as(self.layout, BinaryArray::new(offsets, bytes, Some(nulls)))
    }
}

fn too_long(length: usize) -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .detail(format!("A result of string_agg or array_agg has reached {length} bytes, and one value cannot spill."))
        .hint("Aggregate fewer rows into each value: add a grouping column, a FILTER or DISTINCT.")
}

struct Concatenating {
    value: usize,
    delimiter: usize,
    distinct: bool,
    /// Whether the current peers have given a value. One that FILTER refused has none, and may be the peer of a NULL.
    has_taken_peer: bool,
    results: Concatenation,
}

impl HolisticAggregate for Concatenating {
    fn add(&mut self, block: &Batch, _: usize, ids: &[u32]) -> Result<()> {
        let values = as_bytes(block.column(self.value));
        let delimiters = as_bytes(block.column(self.delimiter));
        for (row, (&group, is_new)) in ids.iter().zip(starts_peers(block)).enumerate() {
            if group as usize > self.results.results() {
                self.results.end_result();
            }
            self.has_taken_peer &= !is_new;
            if !(self.distinct && self.has_taken_peer) {
                self.results.add(&values, &delimiters, row)?;
                self.has_taken_peer = values.is_valid(row);
            }
        }
        Ok(())
    }

    fn finish(&mut self, _: &Tape) -> Result<ArrayRef> {
        self.results.end_result();
        self.results.finish()
    }
}

struct Mode {
    value: usize,
    weight: Option<usize>,
    /// Where the current run of equal values starts, and its length so far.
    run: (usize, usize),
    longest: Vec<(usize, usize)>,
}

impl HolisticAggregate for Mode {
    fn add(&mut self, block: &Batch, start: usize, ids: &[u32]) -> Result<()> {
        let values = block.column(self.value);
        let weights = self.weight.map(|weight| row_weights(block, weight));
        for (row, (&group, is_new)) in ids.iter().zip(starts_peers(block)).enumerate() {
            let weight = weights.map_or(1, |weights| weights[row] as usize);
            self.run = if is_new { (start + row, weight) } else { (self.run.0, self.run.1 + weight) };
            let longest = &mut self.longest[group as usize];
            if self.run.1 > longest.1 && values.is_valid(row) {
                *longest = self.run;
            }
        }
        Ok(())
    }

    fn finish(&mut self, tape: &Tape) -> Result<ArrayRef> {
        tape.gather(self.value, &self.longest.iter().map(|&(start, _)| start).collect::<Vec<_>>())
    }
}

struct Percentile {
    value: usize,
    fraction: usize,
    interpolates: bool,
    /// The column that says how many values each row stands for. Without it, each stands for one.
    weight: Option<usize>,
    /// Each group's values that are not NULL.
    counts: Vec<usize>,
}

fn row_weights(block: &Batch, column: usize) -> &[i64] {
    block.column(column).as_primitive::<Int64Type>().values()
}

impl Percentile {
    /// Where the value of this rank is on the tape, in the group that begins at `start`.
    fn position(&self, tape: &Tape, start: usize, rank: usize) -> Result<usize> {
        let Some(weight) = self.weight else { return Ok(start + rank) };
        let mut position = start;
        let mut passed = 0;
        loop {
            let block = tape.block_of(position);
            let first = position - tape.block_rows(block).start;
            for &weight in &row_weights(&tape.block(block)?, weight)[first..] {
                passed += weight as usize;
                if passed > rank {
                    return Ok(position);
                }
                position += 1;
            }
        }
    }
}

impl HolisticAggregate for Percentile {
    fn add(&mut self, block: &Batch, _: usize, ids: &[u32]) -> Result<()> {
        let nulls = block.column(self.value).nulls();
        if let Some(weight) = self.weight {
            for (row, (&group, &weight)) in ids.iter().zip(row_weights(block, weight)).enumerate() {
                if nulls.is_none_or(|nulls| nulls.is_valid(row)) {
                    self.counts[group as usize] += weight as usize;
                }
            }
            return Ok(());
        }
        let mut start = 0;
        for group in ids.chunk_by(|a, b| a == b) {
            let missing = nulls.map_or(0, |nulls| nulls.slice(start, group.len()).null_count());
            self.counts[group[0] as usize] += group.len() - missing;
            start += group.len();
        }
        Ok(())
    }

    fn finish(&mut self, tape: &Tape) -> Result<ArrayRef> {
        let starts = &tape.partitions()[..self.counts.len()];
        let fractions = tape.gather(self.fraction, starts)?;
        let mut below = Vec::new();
        let mut above = Vec::new();
        let mut weights = Vec::new();
        for ((&start, &count), fraction) in starts.iter().zip(&self.counts).zip(fractions.as_primitive::<Float64Type>())
        {
            let place = match fraction {
                Some(fraction) if !(0.0..=1.0).contains(&fraction) => {
                    return Err(out_of_range(&format!("percentile value {fraction} is not between 0 and 1")));
                }
                fraction => fraction.and_then(|fraction| percentile_place(fraction, self.interpolates, count)),
            };
            below.push(place.map_or(Ok(NOWHERE), |place| self.position(tape, start, place.floor() as usize))?);
            above.push(place.map_or(Ok(NOWHERE), |place| self.position(tape, start, place.ceil() as usize))?);
            weights.push(place.map_or(0.0, f64::fract));
        }
        let below = tape.gather(self.value, &below)?;
        if self.interpolates { interpolate(&below, &tape.gather(self.value, &above)?, &weights) } else { Ok(below) }
    }
}

/// Where a percentile lies among so many values in order, counting from 0.
pub fn percentile_place(fraction: f64, interpolates: bool, count: usize) -> Option<f64> {
    let last = count.checked_sub(1)? as f64;
    Some(if interpolates { fraction * last } else { ((fraction * count as f64).ceil() - 1.0).max(0.0) })
}

pub fn interpolate(below: &ArrayRef, above: &ArrayRef, weights: &[f64]) -> Result<ArrayRef> {
    let nulls = below.nulls().cloned();
    if let (Some(below), Some(above)) =
        (below.as_primitive_opt::<Float64Type>(), above.as_primitive_opt::<Float64Type>())
    {
        let between = |(group, &weight): (usize, &f64)| {
            let below = below.value(group);
            let above = above.value(group);
            if weight == 0.0 { below } else { below + weight * (above - below) }
        };
        return Ok(Arc::new(Float64Array::new(weights.iter().enumerate().map(between).collect(), nulls)));
    }
    let at = |array: &ArrayRef, group| Interval::unpack(array.as_primitive::<IntervalMonthDayNanoType>().value(group));
    let between = |(group, &weight): (usize, &f64)| interval_between(at(below, group), at(above, group), weight);
    let intervals = weights.iter().enumerate().map(between).map(|interval| interval.map(Interval::pack));
    let intervals = intervals.collect::<Option<Vec<_>>>().ok_or_else(interval_out_of_range)?;
    Ok(Arc::new(IntervalMonthDayNanoArray::new(intervals.into(), nulls)))
}

/// As when PostgreSQL multiplies an interval, parts of a month become days, and parts of a day become time.
fn interval_between(below: Interval, above: Interval, weight: f64) -> Option<Interval> {
    let to_micro = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let months = f64::from(above.months.checked_sub(below.months)?) * weight;
    let days = f64::from(above.days.checked_sub(below.days)?) * weight;
    let micros = above.micros.checked_sub(below.micros)? as f64 * weight;
    let days_of_months = to_micro(months.fract() * 30.0);
    let seconds = to_micro((days.fract() + days_of_months.fract()) * 86_400.0);
    let whole_days = days.trunc() + days_of_months.trunc() + (seconds / 86_400.0).trunc();
    Some(Interval {
        months: below.months.checked_add(months as i32)?,
        days: below.days.checked_add(whole_days as i32)?,
        micros: below.micros.checked_add((micros + seconds % 86_400.0 * 1e6).round_ties_even() as i64)?,
    })
}
