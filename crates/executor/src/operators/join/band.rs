//! Narrows a group of build rows to those that a range condition could hold for.
//!
//! `t BETWEEN b.starts AND b.ends` says that a build row has a *floor* that `t` must reach, and a *ceiling* that it
//! must not pass. Each group is sorted by floor, and remembers the highest ceiling so far. The rows worth trying are
//! then one stretch of it: from the first whose highest ceiling reaches the probe value, to the last whose floor is
//! reached. Where intervals do not nest, that is exactly the matches, and a join on ranges alone is not quadratic.
//!
//! Invariant: it only ever leaves out rows for which the residual is not true. The residual still has the last word,
//! so strict comparisons, NULLs and a side that cannot be computed need no care here.

use std::ops::Range;

use arrow::array::Array;
use expr::{ColumnId, CompareOp, Context, Evaluator, Expr};
use model::{Batch, Result};

use super::keys::{is_integer, widened};
use crate::rowset::{CACHED_ROWS, prefetch};

/// A group of up to this many members is not searched: all are tested.
const FEW: usize = 8;

/// The two sides of a comparison, each over its own side's payload.
struct Limit {
    probe: Evaluator,
    build: Evaluator,
}

pub struct Band {
    floor: Option<Limit>,
    ceiling: Option<Limit>,
}

/// Beside each of a table's members: its floor, and the highest ceiling of its group up to it.
pub type Bounds = Vec<(i64, i64)>;

impl Band {
    /// `None` if no conjunct compares integers of one side with integers of the other.
    pub fn of(residual: &Expr, probe: &[ColumnId], build: &[ColumnId], context: &Context) -> Result<Option<Band>> {
        let is_over = |expr: &Expr, side: &[ColumnId]| {
            let columns = expr.columns();
            !columns.is_empty() && columns.iter().all(|id| side.contains(id)) && !expr.is_volatile()
        };
        let mut band = Band { floor: None, ceiling: None };
        for conjunct in residual.clone().into_conjuncts() {
            let (lower, upper) = match &conjunct {
                Expr::Compare(CompareOp::Lt | CompareOp::LtEq, lower, upper)
                | Expr::Compare(CompareOp::Gt | CompareOp::GtEq, upper, lower) => (&**lower, &**upper),
                _ => continue,
            };
            for (limit, of_probe, of_build) in [(&mut band.floor, upper, lower), (&mut band.ceiling, lower, upper)] {
                if is_integer(lower.ty().layout()) && is_over(of_probe, probe) && is_over(of_build, build) {
                    let probe = Evaluator::new(of_probe, probe, context)?;
                    let build = Evaluator::new(of_build, build, context)?;
                    limit.get_or_insert(Limit { probe, build });
                }
            }
        }
        Ok((band.floor.is_some() || band.ceiling.is_some()).then_some(band))
    }

    /// Sorts each group's members, and returns their bounds.
    pub fn arrange(&self, payload: &Batch, starts: &[u32], members: &mut [u32]) -> Option<Bounds> {
        let floors = values(self.floor.as_ref().map(|limit| &limit.build), payload, i64::MIN, i64::MAX)?;
        let ceilings = values(self.ceiling.as_ref().map(|limit| &limit.build), payload, i64::MAX, i64::MIN)?;
        let limits = |row: &u32| (floors[*row as usize], ceilings[*row as usize]);
        let mut bounds = Vec::with_capacity(members.len());
        for ends in starts.windows(2).filter(|ends| ends[0] < ends[1]) {
            let group = &mut members[ends[0] as usize..ends[1] as usize];
            group.sort_unstable_by_key(limits);
            let mut highest = i64::MIN;
            bounds.extend(group.iter().map(limits).map(|(floor, ceiling)| {
                highest = highest.max(ceiling);
                (floor, highest)
            }));
        }
        Some(bounds)
    }

    /// Shortens each probe row's stretch of the members.
    pub fn narrow(&self, payload: &Batch, bounds: &Bounds, spans: &mut [(u32, Range<usize>)]) -> Option<()> {
        let reaches = values(self.floor.as_ref().map(|limit| &limit.probe), payload, i64::MAX, i64::MIN)?;
        let passes = values(self.ceiling.as_ref().map(|limit| &limit.probe), payload, i64::MIN, i64::MAX)?;
        for spans in spans.chunks_mut(CACHED_ROWS) {
            for (_, span) in &*spans {
                // So many bounds lie in up to three cache lines.
                [0, FEW / 2, FEW - 1].into_iter().for_each(|entry| prefetch(bounds, span.start + entry));
            }
            for (row, span) in spans {
                let onward = &bounds[span.start..];
                let passed = passes[*row as usize];
                let reached = reaches[*row as usize];
                let first = count_leading(onward, span.len(), |&(_, highest)| highest < passed);
                let end = count_leading(onward, span.len(), |&(floor, _)| floor <= reached);
                *span = span.start + first..span.start + end.max(first);
            }
        }
        Some(())
    }
}

/// How many of the first `count` entries satisfy `is_before`, given that those come first. Testing a fixed few takes no
/// branch, and so beats searching them.
#[inline(always)]
fn count_leading<T>(entries: &[T], count: usize, is_before: impl Fn(&T) -> bool) -> usize {
    match entries.first_chunk::<FEW>() {
        Some(few) if count <= FEW => {
            let tests = few.iter().rev().fold(0u32, |tests, entry| tests << 1 | u32::from(is_before(entry)));
            count.min(tests.trailing_ones() as usize)
        }
        _ => entries[..count].partition_point(is_before),
    }
}

/// `None` if the expression fails, perhaps on a row that the residual would never have been asked about.
fn values(side: Option<&Evaluator>, payload: &Batch, unlimited: i64, for_null: i64) -> Option<Vec<i64>> {
    let Some(side) = side else { return Some(vec![unlimited; payload.rows()]) };
    let array = side.evaluate(payload).ok()?;
    let mut values = widened(&array);
    array.nulls().into_iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| values[row] = for_null));
    Some(values)
}
