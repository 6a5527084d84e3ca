//! What the form of a recursion tells about its rounds: whether they end, and how many rows each has.

use expr::Operator::{Abs, Concatenate, Minus, Plus, Times};
use expr::{Coercion, Column, ColumnId, CompareOp, Expr, Function, Meaning};
use model::{Type, Value};
use plan::logical::{JoinKind, Logical};

use crate::scalar::{as_literal, size, substitute, uncast};
use crate::subquery_joins::is_subquery;

/// So many rounds take minutes. A WHERE that allows more, such as `day < '9999-12-31'`, is not what is meant to end them.
const UNREACHED_ROUND: i64 = 1_000_000;
/// Nested projections could otherwise double an expression at each level.
pub(super) const MAX_EXPRESSION: usize = 1000;

/// Whether it is a recursion whose step makes a row of each row. A UNION ends when a row repeats, so it must also count.
pub(super) fn is_plainly_endless(node: &Logical) -> bool {
    fn keeps_rows(node: &Logical, counters: &[Counter]) -> bool {
        match node {
            Logical::Project { input, .. } => keeps_rows(input, counters),
            Logical::Join { kind, left, .. } if is_subquery(kind) || *kind == JoinKind::Left => {
                keeps_rows(left, counters)
            }
            Logical::Filter { input, predicate } => {
                counters.iter().any(|counter| counter.is_far_within(predicate)) && keeps_rows(input, counters)
            }
            _ => matches!(node, Logical::CteScan { .. }),
        }
    }
    let Logical::Recursive { step: (step, _), distinct, .. } = node else { return false };
    let counters = counters(node);
    keeps_rows(step, &counters) && !(*distinct && counters.is_empty())
}

/// Whether its step only keeps columns or makes them larger or longer, as `2 * n` and `a + b` do.
pub(super) fn keeps_growing(node: &Logical) -> bool {
    fn bare(value: &Expr) -> &Expr {
        if let Expr::Cast { input, .. } = value { bare(input) } else { value }
    }
    /// `None` if it neither grows nor is copied from the last round.
    fn grows(plan: &Logical, value: Expr, column: ColumnId) -> Option<bool> {
        match (plan, bare(&value)) {
            _ if size(&value) > MAX_EXPRESSION => None,
            (Logical::Project { input, exprs }, _) => grows(input, substitute(value, exprs), column),
            (Logical::CteScan { .. }, Expr::Column(_) | Expr::Literal(..)) => Some(false),
            (Logical::CteScan { columns, .. }, Expr::Call { function, args, ty }) if let [a, b] = &args[..] => {
                let is_own = |it: &Expr| bare(it).as_column().is_some_and(|it| columns.contains(&(it, column)));
                let is_stride = |it: &Expr| match (function.operator(), as_literal(bare(it))) {
                    (Some(Plus | Concatenate), Some(stride)) => !stride.is_null() && stride.as_int() != Some(0),
                    (Some(Plus), None) => bare(it).as_column().is_some(),
                    (Some(Times), Some(factor)) => ty.is_integer() && factor.as_int() > Some(1),
                    _ => false,
                };
                (is_own(a) && is_stride(b) || is_own(b) && is_stride(a)).then_some(true)
            }
            _ => None,
        }
    }
    let Logical::Recursive { columns, step: (step, outputs), .. } = node else { return false };
    let growths = outputs.iter().zip(columns).map(|(output, column)| grows(step, (*output).into(), column.id));
    growths.collect::<Option<Vec<_>>>().is_some_and(|growths| growths.contains(&true))
}

/// Whether an integer of its one row is larger in each round than in the last, as with `abs(n) + 1`.
pub(super) fn always_rises(node: &Logical) -> bool {
    fn rises(plan: &Logical, value: Expr, column: ColumnId) -> bool {
        match plan {
            _ if size(&value) > MAX_EXPRESSION => false,
            Logical::Project { input, exprs } => rises(input, substitute(value, exprs), column),
            Logical::CteScan { columns, .. } => {
                columns.iter().any(|(own, id)| *id == column && min_gain(&value, *own) > Some(0))
            }
            _ => false,
        }
    }
    let Logical::Recursive { columns, seed: (seed, firsts), step: (step, outputs), .. } = node else { return false };
    let is_rising = |((column, first), output): ((&Column, &Column), &Column)| {
        let first = as_constant(seed, (*first).into()).and_then(|first| value_of(&first)?.as_int());
        first.is_some() && rises(step, (*output).into(), column.id)
    };
    has_one_row_a_round(node) && columns.iter().zip(firsts).zip(outputs).any(is_rising)
}

/// By how much an integer is sure to exceed a column that is not NULL. If that is known, it is not NULL either.
fn min_gain(value: &Expr, column: Column) -> Option<i128> {
    let gain = |part: &Expr| min_gain(part, column);
    let constant = |part: &Expr| as_literal(uncast(part))?.as_int();
    match value {
        _ if !value.ty().is_integer() => None,
        Expr::Column(own) => (*own == column).then_some(0),
        Expr::Cast { input, .. } => gain(input),
        Expr::Coalesce(values) => gain(values.first()?),
        Expr::Case { branches, otherwise } => branches.iter().map(|it| &it.1).chain([&**otherwise]).map(gain).min()?,
        _ if let Some(args) = value.arguments_of(Meaning::Greatest) => args.iter().map(gain).max()?,
        _ => match value.as_operation()? {
            (Abs, [operand]) => gain(operand),
            (Plus, [a, b] | [b, a]) if let Some(stride) = constant(b) => gain(a)?.checked_add(stride),
            (Minus, [a, b]) => gain(a)?.checked_sub(constant(b)?),
            _ => None,
        },
    }
}

/// Then its rows have one order, however it is run.
pub(super) fn has_one_row_a_round(node: &Logical) -> bool {
    fn adds_no_rows(node: &Logical, own: &impl Fn(&Logical) -> bool) -> bool {
        match node {
            Logical::Project { input, .. } | Logical::Filter { input, .. } => adds_no_rows(input, own),
            Logical::Join { kind, left, .. } if is_subquery(kind) => adds_no_rows(left, own),
            _ => own(node),
        }
    }
    let Logical::Recursive { cte, seed: (seed, _), step: (step, _), .. } = node else { return false };
    seed.has_at_most_one_row() && adds_no_rows(step, &|it| matches!(it, Logical::CteScan { cte: id, .. } if id == cte))
}

/// Whether a UNION would drop none of its rows.
pub(super) fn never_repeats(node: &Logical) -> bool {
    let is_given = |first: &Expr| value_of(first).is_some_and(|value| !value.is_null());
    let counts = |counter: &Counter| counter.first.as_ref().is_some_and(is_given) && counter.moves();
    has_one_row_a_round(node) && counters(node).iter().any(counts)
}

/// A column to which each round adds a constant.
struct Counter<'a> {
    /// As the step reads it.
    column: Column,
    /// Plus or minus.
    operator: &'a Function,
    stride: &'a Expr,
    /// Its value in the seed, if that is a constant.
    first: Option<Expr>,
}

impl Counter<'_> {
    fn after(&self, rounds: i64) -> Option<Expr> {
        let rounds = expr::coerce(Expr::bigint(rounds), Type::Int4, Coercion::Explicit).ok()?;
        let distance = expr::call("*", vec![self.stride.clone(), rounds]).ok()?;
        let value = self.operator.call(vec![self.first.clone()?, distance]).ok()?;
        expr::coerce(value, self.column.ty, Coercion::Explicit).ok()
    }

    fn moves(&self) -> bool {
        let [first, second] = [0, 1].map(|rounds| value_of(&self.after(rounds)?));
        second.is_some() && first != second
    }

    /// Whether the condition is a bound on it that no round within reach passes.
    fn is_far_within(&self, condition: &Expr) -> bool {
        let is_own = |side: &Expr| match side {
            Expr::Cast { input, to, .. } => !to.is_string() && input.as_column() == Some(self.column),
            _ => side.as_column() == Some(self.column),
        };
        let is_bound = matches!(condition, Expr::Compare(op, left, right)
            if *op != CompareOp::NotEq && (is_own(left) || is_own(right)));
        let holds_after = |rounds| value_of(&substitute(condition.clone(), &[(self.column, self.after(rounds)?)]));
        is_bound && [0, UNREACHED_ROUND].into_iter().all(|rounds| holds_after(rounds) == Some(Value::Bool(true)))
    }
}

fn counters(recursion: &Logical) -> Vec<Counter<'_>> {
    let Logical::Recursive { columns, seed: (seed, firsts), step: (step, outputs), .. } = recursion else {
        return Vec::new();
    };
    let counter = |((column, first), output): ((&Column, &Column), &Column)| {
        Some(Counter { first: as_constant(seed, (*first).into()), ..counter(step, *output, None, column.id)? })
    };
    columns.iter().zip(firsts).zip(outputs).filter_map(counter).collect()
}

/// If a plan's `output` is the last round's `column` with a constant added, here or (as `added`) above.
fn counter<'a>(
    plan: &'a Logical,
    output: Column,
    added: Option<(&'a Function, &'a Expr)>,
    column: ColumnId,
) -> Option<Counter<'a>> {
    let is_stride = |it: &Expr| as_literal(uncast(it)).is_some_and(|it| !it.is_null() && it.as_int() != Some(0));
    let is_exact =
        |ty: Type| ty.is_integer() || matches!(ty, Type::Numeric | Type::Date | Type::Timestamp | Type::TimestampTz);
    match plan {
        Logical::Project { input, exprs } => match &exprs.iter().find(|(made, _)| *made == output)?.1 {
            Expr::Column(source) => counter(input, *source, added, column),
            Expr::Call { function, args, ty }
                if added.is_none() && matches!(function.operator(), Some(Plus | Minus)) && is_exact(*ty) =>
            {
                let (source, stride) = match &args[..] {
                    [Expr::Column(source), stride] => (source, stride),
                    [stride, Expr::Column(source)] if function.operator() == Some(Plus) => (source, stride),
                    _ => return None,
                };
                counter(input, *source, Some((function, stride)), column).filter(|_| is_stride(stride))
            }
            _ => None,
        },
        Logical::Join { kind, left, .. } if is_subquery(kind) => counter(left, output, added, column),
        Logical::Filter { input, .. } => counter(input, output, added, column),
        Logical::CteScan { columns, .. } if columns.contains(&(output, column)) => {
            added.map(|(operator, stride)| Counter { column: output, operator, stride, first: None })
        }
        _ => None,
    }
}

/// An expression of a plan's columns, if the plan is one row of constants.
fn as_constant(plan: &Logical, value: Expr) -> Option<Expr> {
    match plan {
        _ if size(&value) > MAX_EXPRESSION => None,
        Logical::Project { input, exprs } => as_constant(input, substitute(value, exprs)),
        Logical::Join { kind, left, .. } if is_subquery(kind) => as_constant(left, value),
        Logical::Values { columns, rows } if let [row] = rows.as_slice() => {
            Some(substitute(value, &Vec::from_iter(columns.iter().copied().zip(row.iter().cloned()))))
        }
        _ => None,
    }
}

fn value_of(constant: &Expr) -> Option<Value> {
    constant.is_immutable().then(|| constant.tried_value())?
}
