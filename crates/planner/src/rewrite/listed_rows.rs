//! Turns one row into several that are listed, as in `LATERAL (VALUES ('tax', tax), ('fee', fee))` or `unnest(ARRAY[tax, fee])`.
//!
//! Each row is repeated by a series, and a CASE on the place in it picks each value. Nothing moves, and no array is made.
//!
//! Invariant: each listed expression is evaluated once for each row, as before. None is volatile.

use expr::{Column, CompareOp, Expr, Meaning};
use itertools::Itertools;
use model::{Rule, Rules, Type, Value};
use plan::Columns;
use plan::logical::{Logical, Series};

use crate::scalar::{size, substitute};

/// A CASE tries its branches in turn.
const MAX_ROWS: usize = 256;
/// Putting projections into one another could double an expression at each level.
const MAX_EXPRESSION_SIZE: usize = 200;

/// The rows of a plan that reads no table, each with a value for each of the plan's outputs.
pub fn rows_of(plan: &Logical) -> Option<Vec<Vec<Expr>>> {
    let spelled = |input: &Logical, exprs: Vec<Expr>| {
        let spell = |row: Vec<Expr>| {
            let values = input.outputs().into_iter().zip(row).collect_vec();
            let row = exprs.iter().map(|expr| substitute(expr.clone(), &values)).collect_vec();
            row.iter().all(|expr| size(expr) <= MAX_EXPRESSION_SIZE).then_some(row)
        };
        rows_of(input)?.into_iter().map(spell).collect::<Option<Vec<_>>>()
    };
    let rows = match plan {
        _ if plan.exprs().into_iter().any(Expr::is_volatile) => return None,
        Logical::Values { rows, .. } if rows.len() <= MAX_ROWS => rows.clone(),
        Logical::Project { input, exprs } => spelled(input, exprs.iter().map(|(_, expr)| expr.clone()).collect())?,
        Logical::UnionAll { inputs, .. } => {
            let parts = inputs.iter().map(|(input, own)| spelled(input, own.iter().map(|&it| it.into()).collect()));
            parts.collect::<Option<Vec<_>>>()?.concat()
        }
        _ => return None,
    };
    (1..=MAX_ROWS).contains(&rows.len()).then_some(rows)
}

/// Joins each row of `input` to these rows, which may read its columns.
pub fn unpivot(input: Logical, outputs: Vec<Column>, rows: &[Vec<Expr>], columns: &mut Columns) -> Logical {
    let place = columns.add("place", Type::Int8);
    let series = Series::counting(place, Expr::bigint(rows.len() as i64));
    let pick =
        |(index, output): (usize, Column)| (output, at(place, rows.iter().map(|row| row[index].clone()), output.ty));
    Logical::Series { input: Box::new(input), series }.extend(outputs.into_iter().enumerate().map(pick).collect())
}

pub fn unnest_without_arrays(root: &mut Logical, rules: &Rules) {
    root.visit_mut(&mut |node| {
        let Logical::Series { series, .. } = node else { return };
        let is_constructed = |(_, array): &(Column, Expr)| array.meaning() == Some(Meaning::ArrayOfArguments);
        if !series.elements.iter().any(is_constructed) {
            return;
        }
        let lists: Option<Vec<_>> = series.elements.iter().map(|(column, array)| listed(array, column.ty)).collect();
        let Some(lists) = lists.filter(|_| rules.try_fire(Rule::Unpivoting)) else { return };
        let mut picked = Vec::new();
        for ((column, array), list) in std::mem::take(&mut series.elements).into_iter().zip(lists) {
            let length = expr::call("cardinality", vec![array]).expect("it is an array");
            let known = Expr::Literal(Value::Int(list.len() as i128), length.ty());
            series.stop.replace(&mut |part| (*part == length).then(|| known.clone()));
            picked.push((column, at(series.column, list, column.ty)));
        }
        *node = node.take().extend(picked);
    });
}

/// An array's elements, if they are written out and have this very type.
fn listed(array: &Expr, ty: Type) -> Option<Vec<Expr>> {
    let elements = match array {
        Expr::Literal(Value::Bytes(bytes), array_type) => {
            expr::array_elements(bytes, *array_type).take(MAX_ROWS + 1).map(|it| Expr::Literal(it, ty)).collect()
        }
        _ => array.arguments_of(Meaning::ArrayOfArguments)?.to_vec(),
    };
    let suits = |element: &Expr| element.ty() == ty && !element.is_volatile();
    ((1..=MAX_ROWS).contains(&elements.len()) && elements.iter().all(suits)).then_some(elements)
}

/// The value at a place, counted from 1. It is NULL after the last.
fn at(place: Column, values: impl IntoIterator<Item = Expr>, ty: Type) -> Expr {
    let is_at = |number| Expr::Compare(CompareOp::Eq, Box::new(place.into()), Box::new(Expr::bigint(number)));
    Expr::Case { branches: (1..).map(is_at).zip(values).collect(), otherwise: Box::new(Expr::null(ty)) }
}
