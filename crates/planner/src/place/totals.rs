//! Computes a window's totals over whole partitions by grouping, and joins them back on.
//!
//! A window moves every row to its partition's site and sorts it there, and one partition is one worker's. If the
//! partitions are few and each call only aggregates all of one, no row need move: the totals are a small table.
//! The price is to read the input twice, from its table if that is cheap, and otherwise from a spool.
//!
//! The same goes for calls that give all peers one result, if the groups of peers are few, as the days of a year are.
//! The window is then computed over one row for each group.

use expr::{Aggregate, AggregateFunction, Column, CompareOp, Expr, equal_means_same};
use itertools::Itertools;
use model::{Result, Rule, Type};
use plan::logical::{JoinKind, Logical};
use plan::{Frame, FrameBound, FrameExclusion, FrameUnits, Window, WindowCall, WindowFunction};

use super::Planner;
use crate::estimate::{Profile, combinations};
use crate::passes::rewrite;
use crate::path::Choices;
use crate::scalar::{ids, rename};

/// With fewer input rows than this, sorting them is quicker than starting another stage.
const MIN_ROWS: f64 = 200e3;
const MIN_PARTITION_ROWS: f64 = 64.0;
/// On each segment, which gets all the totals unless the partitions already lie together.
const MAX_PARTITIONS: f64 = 64e3;

impl Planner<'_> {
    /// The rule by which the window can be computed from totals, if there is one and it is enabled.
    /// The partitions `lie_together` if each is stored on one segment.
    pub(super) fn totals_rule(&self, window: &Window, input: &Profile, lie_together: bool) -> Option<Rule> {
        let (rule, keys) = if has_only_totals(window) {
            (Rule::WindowToAggregate, window.partition_by.clone())
        } else {
            (Rule::WindowOverPeerGroups, peer_group_keys(window)?.into_iter().map(Expr::from).collect())
        };
        let keys = keys.iter().map(|key| input.of(key)).collect_vec();
        let sites = if lie_together { self.cluster.segments } else { 1.0 };
        let are_few = combinations(&keys, input.rows) <= (sites * MAX_PARTITIONS).min(input.rows / MIN_PARTITION_ROWS);
        let suits = are_few
            && input.rows >= MIN_ROWS
            && !self.is_in_recursion()
            && !window.exprs().into_iter().any(Expr::is_volatile)
            && self.rules().is_enabled(rule);
        suits.then_some(rule)
    }

    /// Applies a [`Self::totals_rule`]. `input` must give the same rows each time that it is read.
    pub(super) fn window_by_totals(&mut self, input: Logical, window: Window, rule: Rule) -> Result<Choices> {
        self.rules().record(rule);
        let outputs = input.outputs().into_iter().chain(window.calls.iter().map(|(result, _)| *result)).collect_vec();
        let (totals, same_keys) = match rule {
            Rule::WindowToAggregate => self.partition_totals(&input, &window),
            _ => self.peer_group_results(&input, window)?,
        };
        let joined = input.join(JoinKind::Left, totals, Expr::all(same_keys)).keep(outputs.iter().copied());
        let joined = rewrite(joined, &ids(&outputs), self.columns, self.environment.context)?;
        self.plan(joined)
    }

    /// A row for each group of peers with the window's results, and the conditions by which to join it on.
    fn peer_group_results(&mut self, input: &Logical, mut window: Window) -> Result<(Logical, Vec<Expr>)> {
        let (copy, renamed) = input.duplicate(self.columns);
        let keys = peer_group_keys(&window).expect("the rule applies");
        let same = |key: &Column| {
            Expr::Compare(CompareOp::NotDistinct, Box::new((*key).into()), Box::new(renamed[&key.id].into()))
        };
        window.exprs_mut().into_iter().for_each(|expr| rename(expr, &renamed));
        let mut totals = Vec::new();
        let mut repairs = Vec::new();
        for (result, call) in &mut window.calls {
            if call.function == WindowFunction::Rank {
                // A rank is one more than the number of rows in the groups before.
                let rows_before = self.columns.add("rows_before", Type::Int8);
                repairs.push((*result, expr::call("+", vec![or_zero(rows_before), Expr::bigint(1)])?));
                *result = rows_before;
                call.function = WindowFunction::Aggregate(Aggregate::count_rows());
                call.frame = Frame { units: FrameUnits::Groups, end: FrameBound::Offset(-1), ..Frame::default() };
            } else if matches!(&call.function, WindowFunction::Aggregate(it) if it.function == AggregateFunction::Count)
            {
                let sum = self.columns.add_like(*result);
                repairs.push((std::mem::replace(result, sum), or_zero(sum)));
            }
            if let WindowFunction::Aggregate(aggregate) = &mut call.function {
                let total = self.columns.add_like(*result);
                totals.push((total, std::mem::replace(aggregate, aggregate.combining(total))));
            }
        }
        let groups = copy.aggregate(keys.iter().map(|key| renamed[&key.id]).collect(), totals);
        Ok((Logical::Window { input: Box::new(groups), window }.extend(repairs), keys.iter().map(same).collect()))
    }

    /// A row for each partition with the window's results, and the conditions by which to join it on.
    fn partition_totals(&mut self, input: &Logical, window: &Window) -> (Logical, Vec<Expr>) {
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
            let mut total = window.total_of(call).expect("each call is a total").clone();
            total.exprs_mut().for_each(|expr| rename(expr, &renamed));
            (*result, total)
        };
        let keys = computed.iter().map(|(column, _)| *column).collect();
        let totals = copy.extend(computed).aggregate(keys, window.calls.iter().map(total).collect());
        (totals, same_keys)
    }
}

/// Counts that are added up over an empty frame give NULL.
fn or_zero(count: Column) -> Expr {
    Expr::Coalesce(vec![count.into(), Expr::bigint(0)])
}

fn has_only_totals(window: &Window) -> bool {
    window.calls.iter().all(|(_, call)| window.total_of(call).is_some())
}

/// The columns of the window's keys, if rows that are equal in those get the same results, which totals can give.
fn peer_group_keys(window: &Window) -> Option<Vec<Column>> {
    let is_by_groups = |(_, WindowCall { function, frame }): &(Column, WindowCall)| match function {
        WindowFunction::Rank | WindowFunction::DenseRank => true,
        WindowFunction::Aggregate(aggregate) => {
            aggregate.combines_exactly()
                && frame.units != FrameUnits::Rows
                && frame.exclusion == FrameExclusion::NoOthers
        }
        _ => false,
    };
    let bounds = window.calls.iter().flat_map(|(_, call)| [&call.frame.start, &call.frame.end]);
    let bounds = bounds.filter_map(|bound| if let FrameBound::Value(value) = bound { Some(value) } else { None });
    let mut columns = Vec::new();
    for key in window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr)).chain(bounds) {
        key.visit(&mut |part| columns.extend(part.as_column()));
    }
    let suits = !columns.is_empty()
        && columns.iter().all(|column| equal_means_same(column.ty))
        && window.calls.iter().all(is_by_groups);
    suits.then(|| columns.into_iter().unique().collect())
}
