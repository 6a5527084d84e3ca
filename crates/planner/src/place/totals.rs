//! Computes a window's totals over whole partitions by grouping, and joins them back on.
//!
//! A window moves every row to its partition's site and sorts it there, and one partition is one worker's. If the
//! partitions are few and each call only aggregates all of one, no row need move: the totals are a small table.
//! The price is to read the input twice, from its table if that is cheap, and otherwise from a spool.

use expr::{Aggregate, Column, CompareOp, Expr};
use itertools::Itertools;
use model::Result;
use plan::logical::{JoinKind, Logical};
use plan::{Frame, FrameBound, FrameExclusion, FrameUnits, Window, WindowCall, WindowFunction};

use super::Planner;
use crate::estimate::{Profile, combinations};
use crate::path::Choices;
use crate::rewrite::rewrite;
use crate::scalar::{ids, rename};

/// With fewer input rows than this, sorting them is quicker than starting another stage.
const LEAST_ROWS: f64 = 200e3;
const LEAST_PARTITION_ROWS: f64 = 64.0;
/// Every segment gets all the totals.
const MOST_PARTITIONS: f64 = 64e3;

impl Planner<'_> {
    pub(super) fn suits_totals(&self, window: &Window, input: &Profile) -> bool {
        let keys = window.partition_by.iter().map(|key| input.of(key)).collect_vec();
        let are_few = combinations(&keys, input.rows) <= MOST_PARTITIONS.min(input.rows / LEAST_PARTITION_ROWS);
        are_few
            && input.rows >= LEAST_ROWS
            && !self.is_in_recursion()
            && !window.exprs().into_iter().any(Expr::is_volatile)
            && window.calls.iter().all(|(_, call)| total_of(window, call).is_some())
    }

    /// `input` must give the same rows each time that it is read.
    pub(super) fn window_by_totals(&mut self, input: Logical, window: Window) -> Result<Choices> {
        let (copy, renamed) = input.duplicate(self.columns);
        let mut computed = Vec::new();
        let mut same_keys = Vec::new();
        for key in window.partition_by.iter().unique() {
            let column = self.columns.add("partition", key.ty());
            let mut copied = key.clone();
            rename(&mut copied, &renamed);
            computed.push((column, copied));
            same_keys.push(Expr::Compare(CompareOp::NotDistinct, Box::new(key.clone()), Box::new(column.into())));
        }
        let total = |(result, call): &(Column, WindowCall)| {
            let mut total = total_of(&window, call).expect("each call is a total").clone();
            total.exprs_mut().for_each(|expr| rename(expr, &renamed));
            (*result, total)
        };
        let keys = computed.iter().map(|(column, _)| *column).collect();
        let totals = copy.extend(computed).aggregate(keys, window.calls.iter().map(total).collect());
        let outputs = input.outputs().into_iter().chain(window.calls.iter().map(|(result, _)| *result)).collect_vec();
        let joined = input.join(JoinKind::Left, totals, Expr::all(same_keys)).keep(outputs.iter().copied());
        let joined = rewrite(joined, &ids(&outputs), self.columns, self.environment.context);
        self.plan(joined)
    }
}

/// The call's aggregate, if it is the same for all the rows of a partition and can be computed in parts.
fn total_of<'a>(window: &Window, call: &'a WindowCall) -> Option<&'a Aggregate> {
    let (WindowFunction::Aggregate(aggregate), Frame { units, start, end, exclusion }) = (&call.function, &call.frame)
    else {
        return None;
    };
    let all_are_peers = window.order_by.is_empty() && *units != FrameUnits::Rows;
    let is_open =
        |bound: &FrameBound| *bound == FrameBound::Unbounded || *bound == FrameBound::CurrentRow && all_are_peers;
    let is_whole = is_open(start) && is_open(end) && *exclusion == FrameExclusion::NoOthers;
    (is_whole && aggregate.is_decomposable()).then_some(aggregate)
}
