//! Finds the numeric columns whose digits reach the client or a table. Any other may underflow.

use std::collections::HashSet;

use expr::{Aggregate, Column, ColumnId, Expr, add_seen_columns};
use model::Type;
use plan::WindowFunction;
use plan::physical::{Node, Operator};

pub fn seen_numerics(root: &Node) -> HashSet<ColumnId> {
    let mut seen = HashSet::new();
    add_all(&root.columns, &mut seen);
    trace(root, &mut seen);
    seen
}

fn add_all<'a>(columns: impl IntoIterator<Item = &'a Column>, seen: &mut HashSet<ColumnId>) {
    columns.into_iter().for_each(|&column| add_seen_columns(&Expr::Column(column), seen));
}

fn trace(node: &Node, seen: &mut HashSet<ColumnId>) {
    match &node.operator {
        Operator::Project(exprs) => {
            for (column, expr) in exprs {
                if column.ty != Type::Numeric || seen.contains(&column.id) {
                    add_seen_columns(expr, seen);
                }
            }
        }
        Operator::Aggregate { keys, aggregates, .. } => {
            add_all(keys, seen);
            aggregates.iter().for_each(|(_, aggregate)| trace_aggregate(aggregate, seen));
        }
        Operator::Window(window) => trace_window(window, seen),
        Operator::PiecewiseWindow(piecewise) => trace_window(&piecewise.window, seen),
        Operator::UnionAll { columns } => {
            for (position, column) in columns.iter().enumerate() {
                if seen.contains(&column.id) {
                    add_all(node.inputs.iter().filter_map(|input| input.columns.get(position)), seen);
                }
            }
        }
        Operator::Recursive { .. } => add_all(node.inputs.iter().flat_map(|input| &input.columns), seen),
        Operator::CteScan { columns, .. } => {
            for (column, kept) in columns {
                if seen.contains(&column.id) {
                    seen.insert(*kept);
                }
            }
        }
        Operator::Insert { values, .. } => add_all(values.iter().map(|(_, column)| column), seen),
        _ => {}
    }
    // The body of a `With` comes last, and tells what is seen of its definition.
    node.inputs.iter().rev().for_each(|input| trace(input, seen));
}

fn trace_aggregate(aggregate: &Aggregate, seen: &mut HashSet<ColumnId>) {
    if !aggregate.hides_tiny_terms() {
        aggregate.exprs().for_each(|expr| add_seen_columns(expr, seen));
    }
}

fn trace_window(window: &plan::Window, seen: &mut HashSet<ColumnId>) {
    use WindowFunction::{FirstValue, Lag, LastValue, Lead, NthValue};
    for (_, call) in &window.calls {
        match &call.function {
            WindowFunction::Aggregate(aggregate) => trace_aggregate(aggregate, seen),
            Lag { value, .. } | Lead { value, .. } | FirstValue(value) | LastValue(value) | NthValue(value, _) => {
                add_seen_columns(value, seen);
            }
            _ => {}
        }
    }
}
