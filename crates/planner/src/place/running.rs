//! Shares a window's huge partitions between segments, when its calls only count or add up what came before.
//!
//! A partition must be whole on one worker, so one common key keeps a cluster waiting for one core. But a running
//! total can be cut into *pieces* along its order. Each piece is a partition of its own, on any segment, and lacks
//! only the total of the pieces before it. Those totals are a small grouping, summed by a second window, and joined on.
//!
//! Invariant: whether a row is in a common partition depends only on its partition's keys, and its piece never falls
//! as its first sort key rises. So peers share a piece, and statistics decide only how even the work is.

use expr::{Aggregate, AggregateFunction, Coercion, Column, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Result, Rule, Type, Value};
use plan::logical::{JoinKind, Logical};
use plan::{Columns, Frame, FrameBound, FrameExclusion, FrameUnits, Window, WindowCall, WindowFunction};

use super::Planner;
use crate::estimate::{ColumnProfile, Profile};
use crate::path::Choices;
use crate::rewrite::{is_cheap_to_repeat, rewrite};
use crate::scalar::{any, equal_means_same, ids, rename};

/// A smaller partition is sorted in memory before its pieces' totals could be found.
const LEAST_PARTITION_ROWS: f64 = 250e3;
/// A piece is sorted in cache.
const PIECE_ROWS: f64 = 16e3;
const FEWEST_PIECES: f64 = 8.0;

/// How a window's rows are to be divided.
struct Division {
    /// For each partition key, its common values.
    common: Vec<(Column, Vec<Expr>)>,
    piece: Expr,
}

impl Planner<'_> {
    /// Plans the window in pieces, if it can be and has a huge partition.
    pub(super) fn window_in_pieces(&mut self, input: &Logical, window: &Window) -> Result<Option<Choices>> {
        // The input is read more than once, so it must be cheap, and give the same rows each time.
        if !self.rules().is_enabled(Rule::ParallelPrefixSum)
            || self.is_in_pieces
            || self.is_in_recursion()
            || !is_cheap_to_repeat(input)
            || window.exprs().into_iter().any(|expr| expr.is_volatile() || expr.needs_coordinator())
            || window.calls.iter().any(|(_, call)| total_of(call).is_none())
        {
            return Ok(None);
        }
        let profile = self.plan(input.clone())?.profile;
        let Some(division) = self.divide(window, &profile) else { return Ok(None) };
        self.rules().record(Rule::ParallelPrefixSum);
        let whole = Logical::Window { input: Box::new(input.clone()), window: window.clone() };
        let columns = whole.outputs();
        let mut inputs = vec![in_pieces(&whole, &division, self.columns)?];
        if !division.common.is_empty() {
            inputs.push(uncommon(&whole, &division, self.columns));
        }
        let outputs = ids(&columns);
        let united = rewrite(Logical::UnionAll { columns, inputs }, &outputs, self.columns, self.environment.context);
        self.is_in_pieces = true;
        let choices = self.plan(united);
        self.is_in_pieces = false;
        choices.map(Some)
    }

    fn divide(&self, window: &Window, profile: &Profile) -> Option<Division> {
        let mut common = Vec::new();
        let mut rows = profile.rows;
        for key in &window.partition_by {
            let column = key.as_column().filter(|column| equal_means_same(column.ty))?;
            let values = profile.of(key);
            let above = values.values_above(self.cluster.hot_fraction()).filter(|(value, _)| !value.is_null());
            let (literals, shares): (Vec<_>, Vec<_>) =
                above.map(|(value, share)| (Expr::Literal(value.clone(), column.ty), share)).unzip();
            rows *= shares.into_iter().fold(0.0, f64::max);
            common.push((column, literals));
        }
        let first = &window.order_by.first().filter(|_| rows >= LEAST_PARTITION_ROWS)?.expr;
        Some(Division { common, piece: piece_of(first.as_column()?, &profile.of(first), rows / PIECE_ROWS)? })
    }
}

/// An expression that never falls as the key rises, and that has enough values but not too many.
fn piece_of(key: Column, profile: &ColumnProfile, wanted: f64) -> Option<Expr> {
    let span = profile.range.map(|(low, high)| high - low).filter(|&span| span >= FEWEST_PIECES)?;
    match key.ty {
        _ if profile.largest_share() * FEWEST_PIECES > 1.0 => None,
        Type::Date => Some(key.into()),
        Type::Timestamp => expr::coerce(key.into(), Type::Date, Coercion::Assignment).ok(),
        Type::Int2 | Type::Int4 | Type::Int8 => {
            let width = Expr::Literal(Value::Int(((span / wanted) as i128).max(1)), key.ty);
            expr::call("/", vec![key.into(), width]).ok()
        }
        _ => None,
    }
}

/// Returns the aggregate over one piece that must be added to the call's result in every later piece, or `None` if the
/// call cannot be computed in that way.
fn total_of(call: &WindowCall) -> Option<Aggregate> {
    use AggregateFunction::{Count, Sum};
    let Frame { start, end, exclusion, .. } = &call.frame;
    let is_running =
        (start, end, exclusion) == (&FrameBound::Unbounded, &FrameBound::CurrentRow, &FrameExclusion::NoOthers);
    match &call.function {
        WindowFunction::RowNumber | WindowFunction::Rank => Some(Aggregate::count_rows()),
        // A float's sum depends on how it is bracketed.
        WindowFunction::Aggregate(aggregate @ Aggregate { function: Count | Sum, .. }) => {
            (is_running && equal_means_same(aggregate.ty)).then(|| aggregate.clone())
        }
        _ => None,
    }
}

/// A copy of the window with columns of its own, and of the division in terms of those.
fn copy(whole: &Logical, division: &Division, columns: &mut Columns) -> (Logical, Window, Division) {
    let (Logical::Window { input, window }, renamed) = whole.duplicate(columns) else { unreachable!("it is a window") };
    let common = division.common.iter().map(|(key, values)| (renamed[&key.id], values.clone())).collect();
    let mut piece = division.piece.clone();
    rename(&mut piece, &renamed);
    (*input, window, Division { common, piece })
}

fn is_among((key, values): &(Column, Vec<Expr>)) -> Expr {
    match values.as_slice() {
        [only] => Expr::Compare(CompareOp::Eq, Box::new((*key).into()), Box::new(only.clone())),
        _ => Expr::InList(Box::new((*key).into()), values.clone()),
    }
}

/// The window over all the other partitions, and its outputs.
fn uncommon(whole: &Logical, division: &Division, columns: &mut Columns) -> (Logical, Vec<Column>) {
    let (input, window, Division { common, .. }) = copy(whole, division, columns);
    let is_not_among =
        |key: &(Column, Vec<Expr>)| [Expr::Not(Box::new(is_among(key))), Expr::IsNull(Box::new(key.0.into()))];
    let input = input.filter(any(common.iter().flat_map(is_not_among).collect()));
    let computed = Logical::Window { input: Box::new(input), window };
    let outputs = computed.outputs();
    (computed, outputs)
}

/// The rows of the common partitions, a copy of the window, and the columns that tell the pieces apart.
fn common_rows(whole: &Logical, division: &Division, columns: &mut Columns) -> (Logical, Window, Vec<Column>) {
    let (input, window, Division { common, piece }) = copy(whole, division, columns);
    let rows = input.filter(Expr::all(common.iter().map(is_among).collect()));
    let (column, rows) = match piece.as_column() {
        Some(column) => (column, rows),
        None => {
            let column = columns.add("piece", piece.ty());
            (column, rows.extend(vec![(column, piece)]))
        }
    };
    (rows, window, common.into_iter().map(|(key, _)| key).chain([column]).collect())
}

/// A row for each piece. Also returns its keys, and for each call the total of the pieces before it.
fn totals_before(whole: &Logical, division: &Division, columns: &mut Columns) -> (Logical, Vec<Column>, Vec<Column>) {
    let (rows, mut window, keys) = common_rows(whole, division, columns);
    let earlier = Frame { units: FrameUnits::Rows, end: FrameBound::Offset(-1), ..Frame::default() };
    let mut totals = Vec::new();
    for (result, call) in &mut window.calls {
        let (total, aggregate) = (columns.add_like(*result), total_of(call).expect("each call has a total"));
        *call = WindowCall { function: WindowFunction::Aggregate(aggregate.combining(total)), frame: earlier.clone() };
        totals.push((total, aggregate));
    }
    window.order_by = vec![SortKey { expr: keys[keys.len() - 1].into(), ..window.order_by[0].clone() }];
    let results = window.calls.iter().map(|(result, _)| *result).collect();
    let pieces = rows.aggregate(keys.iter().copied().unique().collect(), totals);
    (Logical::Window { input: Box::new(pieces), window }, keys, results)
}

/// The window over the common partitions, and its outputs.
fn in_pieces(whole: &Logical, division: &Division, columns: &mut Columns) -> Result<(Logical, Vec<Column>)> {
    let (totals, totals_keys, befores) = totals_before(whole, division, columns);
    let (rows, window, keys) = common_rows(whole, division, columns);
    let mut outputs = rows.outputs();
    outputs.truncate(whole.outputs().len() - window.calls.len());
    let mut results = Vec::new();
    for (&(within, _), before) in window.calls.iter().zip(befores) {
        let before_or_zero = Expr::Coalesce(vec![before.into(), Expr::Literal(Value::Int(0), before.ty)]);
        let sum = expr::coerce(expr::call("+", vec![within.into(), before_or_zero])?, within.ty, Coercion::Assignment)?;
        results.push((columns.add_like(within), Expr::Coalesce(vec![sum, before.into()])));
    }
    outputs.extend(results.iter().map(|(result, _)| *result));

    let same = |(&own, other): (&Column, Column)| {
        Expr::Compare(CompareOp::NotDistinct, Box::new(own.into()), Box::new(other.into()))
    };
    let is_same_piece = Expr::all(keys.iter().zip(totals_keys).map(same).collect());
    let window = Window { partition_by: keys.into_iter().map(Expr::from).collect(), ..window };
    let pieces = Logical::Window { input: Box::new(rows), window };
    Ok((pieces.join(JoinKind::Left, totals, is_same_piece).extend(results), outputs))
}
