//! `generate_series`: repeats each input row for each value from `start` to `stop`. With the elements of
//! arrays at those places beside it, that is `unnest`.
//!
//! Most series advance by a constant, so any block of one can be made without those before it. That is how
//! segments split a long series. One that advances by months, or by days in a time zone, is walked step by step,
//! because PostgreSQL's does: January 31st, February 28th, March 28th.

use std::sync::Arc;
use std::time::Instant;

use arrow::array::*;
use columnar::{RoundEnd, ScanRound};
use expr::numeric;
use expr::{Column, ColumnId, Context, Evaluator, EvaluatorList, Expr, Unnester};
use futures::TryStreamExt;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Interval, Layout, Numeric, Result, SegmentId, SqlError, SqlState, Type, Value};
use plan::ScanPosition;
use plan::logical::Series;
use plan::physical::Node;

use crate::rowset::block::widest_value;
use crate::rowset::columns::position;
use crate::stream::{self, Output, Rows};

/// `share` is this segment and the number of segments, if the series is split between them.
/// With a `round`, the input is one row, and only a part of its series is made.
pub fn series(
    node: &Node,
    series: &Series,
    share: Option<(SegmentId, u16)>,
    round: Option<Arc<ScanRound>>,
    context: &Context,
    input: Vec<Rows>,
) -> Result<Vec<Rows>> {
    let available = node.inputs[0].column_ids();
    let wanted: Vec<_> = series.elements.iter().filter(|(column, _)| node.columns.contains(column)).collect();
    let source = |column: &Column| match wanted.iter().position(|(element, _)| element == column) {
        Some(array) => Ok(SeriesOutput::Elements(array)),
        None if column.id == series.column.id => Ok(SeriesOutput::Series),
        None => position(column.id, &available).map(SeriesOutput::Input),
    };
    let ty = series.column.ty;
    let arrays = wanted.iter().map(|(_, array)| array);
    let exprs: Vec<_> = [&series.start, &series.stop, &series.step].into_iter().chain(arrays.clone()).collect();
    let generator = Arc::new(Generator {
        ty,
        exprs: EvaluatorList::new(&exprs, &available, context)?,
        arrays: arrays.map(|array| (array.ty(), array.columns().is_empty())).collect(),
        advance: if series.step.ty() == Type::Interval { Some(add_interval(ty, context)?) } else { None },
        sources: node.columns.iter().map(source).collect::<Result<_>>()?,
        share: share.map_or((0, 1), |(segment, segments)| (segment.0.into(), segments.into())),
        round,
    });
    let worker = |mut rows: Rows| {
        let generator = generator.clone();
        stream::generate(|output| async move {
            while let Some(batch) = rows.try_next().await? {
                generator.expand(&batch, &output).await?;
            }
            Ok(())
        })
    };
    Ok(input.into_iter().map(worker).collect())
}

fn add_interval(ty: Type, context: &Context) -> Result<Evaluator> {
    let time = Column { id: ColumnId(0), ty };
    let step = Column { id: ColumnId(1), ty: Type::Interval };
    Evaluator::new(&expr::call("+", vec![Expr::from(time), Expr::from(step)])?, &[time.id, step.id], context)
}

struct Generator {
    ty: Type,
    /// The start, the stop and the step, and then the arrays, from which the stop is computed too.
    exprs: EvaluatorList,
    /// Adds an interval to a timestamp.
    advance: Option<Evaluator>,
    /// The type of each, and whether all rows share it.
    arrays: Vec<(Type, bool)>,
    /// For each output.
    sources: Vec<SeriesOutput>,
    /// This site makes every `.1`th block, from block `.0`.
    share: (u64, u64),
    round: Option<Arc<ScanRound>>,
}

enum SeriesOutput {
    Input(usize),
    Series,
    /// Of one of the generator's arrays.
    Elements(usize),
}

/// One row's series.
struct Walk {
    start: i128,
    stop: i128,
    step: i128,
    /// The step, if its length depends on where it is taken.
    calendar_step: Option<Interval>,
    /// For `numeric`, whose walk only counts the steps: the first value, and the step.
    numerics: Option<[Numeric; 2]>,
}

/// Output rows that are not yet a batch.
#[derive(Default)]
struct Pending {
    rows: Vec<u32>,
    values: Vec<i128>,
    numerics: Vec<Numeric>,
}

impl Generator {
    fn bounds_and_arrays(&self, batch: &Batch) -> Result<([ArrayRef; 3], Vec<Unnester>)> {
        let evaluation = self.exprs.on(batch);
        let bounds = [evaluation.evaluate(0)?, evaluation.evaluate(1)?, evaluation.evaluate(2)?];
        let unnester = |(position, &(ty, is_shared))| {
            let arrays = match is_shared {
                true => self.exprs.on(&batch.slice(0, 1)).evaluate(position)?,
                false => evaluation.evaluate(position)?,
            };
            Ok(Unnester::new(&arrays, ty))
        };
        let arrays = (bounds.len()..).zip(&self.arrays).map(unnester).collect::<Result<_>>()?;
        Ok((bounds, arrays))
    }

    async fn expand(&self, batch: &Batch, output: &Output) -> Result<()> {
        if self.round.as_ref().is_some_and(|round| *round.start() == ScanPosition::END) {
            return Ok(());
        }
        // A position has the number of a block where a table's has its digest.
        let first_block = self.round.as_ref().map_or(0, |round| round.start().listing);
        let mut has_made_any = false;
        let (bounds, mut arrays) = self.bounds_and_arrays(batch)?;
        let arrays = &mut arrays;
        let repeated =
            |source: &SeriesOutput| if let SeriesOutput::Input(i) = source { Some(batch.column(*i)) } else { None };
        let widest: usize = self.sources.iter().filter_map(repeated).map(|column| widest_value(column)).sum();
        let batch_rows = (BATCH_BYTES / widest.max(1)).clamp(1, BATCH_ROWS);
        let mut pending = Pending::default();
        // These are the bounds of `unnest`, whose series are many and short.
        let integers = bounds.each_ref().map(|bound| bound.as_any().downcast_ref::<Int64Array>());
        for row in 0..batch.rows() {
            let walk = match integers {
                [Some(start), Some(stop), Some(step)]
                    if [start, stop, step].iter().all(|bound| bound.is_valid(row)) =>
                {
                    let (first, last) = (i128::from(start.value(row)), i128::from(stop.value(row)));
                    let fits = last - first + 1 < (batch_rows - pending.rows.len()) as i128;
                    if fits && step.value(row) == 1 && self.share.1 == 1 {
                        pending.push_consecutive(row, first, (last - first + 1).max(0) as usize);
                        continue;
                    }
                    let value = |bound: &Int64Array| Value::Int(bound.value(row).into());
                    self.walk(value(start), value(stop), value(step))?
                }
                _ => {
                    let value = |bound: usize| Value::from_array(&bounds[bound], row);
                    self.walk(value(0), value(1), value(2))?
                }
            };
            let Some(walk) = walk else { continue };
            let numeric_bytes: usize = walk.numerics.iter().flatten().map(Numeric::heap_bytes).sum();
            let batch_rows = batch_rows.min(BATCH_BYTES / (numeric_bytes + 1)).max(pending.rows.len() + 1);
            let mut value = Some(walk.start);
            let mut number = 0;
            while let Some(current) = value.filter(|v| if walk.step > 0 { *v <= walk.stop } else { *v >= walk.stop }) {
                let (block, (mine, sites)) = (number / BATCH_ROWS as u64, self.share);
                let blocks_to_skip = first_block.saturating_sub(block).max((mine + sites - block % sites) % sites);
                let rest_of_block = BATCH_ROWS as u64 - number % BATCH_ROWS as u64;
                if blocks_to_skip == 0
                    && rest_of_block == BATCH_ROWS as u64
                    && std::mem::replace(&mut has_made_any, true)
                    && self.stops_before(block)
                {
                    break;
                }
                let steps = match blocks_to_skip {
                    _ if walk.calendar_step.is_some() => 1,
                    0 => {
                        let left = walk.stop.abs_diff(current) / walk.step.unsigned_abs() + 1;
                        left.min(rest_of_block.into()).min((batch_rows - pending.rows.len()) as u128) as u64
                    }
                    _ => blocks_to_skip * BATCH_ROWS as u64,
                };
                if blocks_to_skip == 0 {
                    pending.push(row, current, steps as usize, &walk)?;
                }
                value = match walk.calendar_step {
                    Some(step) => self.step_by_calendar(current, step)?,
                    None => walk.step.checked_mul(steps.into()).and_then(|distance| current.checked_add(distance)),
                };
                number += steps;
                if pending.rows.len() >= batch_rows {
                    output.emit(self.assemble(batch, arrays, std::mem::take(&mut pending))?).await;
                }
            }
        }
        output.emit(self.assemble(batch, arrays, pending)?).await;
        Ok(())
    }

    /// Ends the round before one of this site's blocks, if its time is up.
    fn stops_before(&self, block: u64) -> bool {
        let Some(round) = &self.round else { return false };
        let is_due = match round.end() {
            RoundEnd::At(deadline) => Instant::now() >= deadline,
            RoundEnd::AfterOneBlock => true,
            RoundEnd::WithTheTable | RoundEnd::AfterPart { .. } => false,
        };
        if is_due {
            round.stop_at(ScanPosition { listing: block, ..ScanPosition::START }, 0, 0);
        }
        is_due
    }

    /// `None` if a bound is NULL.
    #[inline]
    fn walk(&self, start: Value, stop: Value, step: Value) -> Result<Option<Walk>> {
        let walk = match (start, stop, step) {
            (Value::Int(start), Value::Int(stop), Value::Int(step)) => {
                Walk { start, stop, step, calendar_step: None, numerics: None }
            }
            (Value::Int(start), Value::Int(stop), Value::Interval(step)) => {
                let varies = step.months != 0 || step.days != 0 && self.ty == Type::TimestampTz;
                Walk { start, stop, step: step.comparable(), calendar_step: varies.then_some(step), numerics: None }
            }
            (Value::Numeric(start), Value::Numeric(stop), Value::Numeric(step)) => {
                let steps = whole_steps(&start, &stop, &step);
                Walk {
                    start: 0,
                    stop: steps,
                    step: step.signum().abs().into(),
                    calendar_step: None,
                    numerics: Some([start, step]),
                }
            }
            _ => return Ok(None),
        };
        if walk.step == 0 {
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
        }
        Ok(Some(walk))
    }

    fn step_by_calendar(&self, time: i128, step: Interval) -> Result<Option<i128>> {
        let row = Batch::from_rows(&[Layout::I64, Layout::Interval], &[vec![Value::Int(time), Value::Interval(step)]]);
        let advance = self.advance.as_ref().expect("a series by intervals can add them");
        Ok(Value::from_array(&advance.evaluate(&row)?, 0).as_int())
    }

    fn assemble(&self, input: &Batch, arrays: &mut [Unnester], pending: Pending) -> Result<Batch> {
        let values = pending.values.iter().copied();
        let series: ArrayRef = match self.ty.layout() {
            Layout::I16 => Arc::new(Int16Array::from_iter_values(values.map(|value| value as i16))),
            Layout::I32 => Arc::new(Int32Array::from_iter_values(values.map(|value| value as i32))),
            Layout::I64 => Arc::new(Int64Array::from_iter_values(values.map(|value| value as i64))),
            Layout::I128 => Arc::new(Decimal128Array::from_iter_values(values)),
            _ => model::numeric::column::of_values(pending.numerics.into_iter().map(Some)),
        };
        let rows = UInt32Array::from(pending.rows);
        let column = |source: &SeriesOutput| match *source {
            SeriesOutput::Input(position) => model::copying::take(input.column(position), &rows),
            SeriesOutput::Series => Ok(series.clone()),
            SeriesOutput::Elements(array) => {
                let places = rows.values().iter().zip(&pending.values);
                arrays[array].take(places.map(|(&row, &place)| (row as usize, place as usize - 1)))
            }
        };
        Ok(Batch::new(self.sources.iter().map(column).collect::<Result<_>>()?, rows.len()))
    }
}

impl Pending {
    fn push_consecutive(&mut self, row: usize, first: i128, count: usize) {
        self.rows.extend(std::iter::repeat_n(row as u32, count));
        self.values.extend((0..count).map(|offset| first + offset as i128));
    }

    /// Adds `count` values from `first` on.
    fn push(&mut self, row: usize, first: i128, count: usize, walk: &Walk) -> Result<()> {
        let before = self.rows.len();
        let mut next = first;
        self.rows.resize(before + count, row as u32);
        self.values.resize_with(before + count, || {
            let value = next;
            next = value.wrapping_add(walk.step);
            value
        });
        if let Some([start, step]) = &walk.numerics {
            for &steps in &self.values[before..] {
                // The first value keeps its own scale.
                self.numerics.push(match steps {
                    0 => start.clone(),
                    _ => numeric::add(start, &numeric::multiply(step, &Numeric::new(steps, 0))?)?,
                });
            }
        }
        Ok(())
    }
}

/// How many steps stay within the stop. It is negative if the start does not.
fn whole_steps(start: &Numeric, stop: &Numeric, step: &Numeric) -> i128 {
    let mut distance = stop.long().into_owned();
    distance.add(&numeric::negate(start).long());
    let (distance, step, _) = distance.aligned(&step.long());
    match distance.checked_div(&step) {
        Some(_) if distance.sign() == -step.sign() => -1,
        steps => steps.map_or(0, |steps| i64::try_from(steps).unwrap_or(i64::MAX).into()),
    }
}
