//! Finds the numeric columns whose digits reach the client or a table. Any other may underflow.

use std::collections::HashSet;

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, add_seen_columns};
use model::Type;
use plan::WindowFunction;
use plan::physical::{Node, NodeId, Operator};

use crate::stream::{self, Rows};

pub struct SeenNumerics {
    pub columns: HashSet<ColumnId>,
    root: NodeId,
    /// The positions of the results that are chosen from among many values. Only the chosen ones must have their digits.
    chosen: Vec<usize>,
}

impl SeenNumerics {
    pub fn of(root: &Node) -> Self {
        let chosen_columns = chosen_among_powers(root);
        let is_chosen = |column: &Column| column.ty == Type::Numeric && chosen_columns.contains(&column.id);
        let chosen = (0..root.columns.len()).filter(|&position| is_chosen(&root.columns[position])).collect();
        let mut columns = HashSet::new();
        add_all(root.columns.iter().filter(|column| !is_chosen(column)), &mut columns);
        trace(root, &mut columns);
        Self { columns, root: root.id, chosen }
    }

    /// Has the root's rows fail if a chosen value has underflowed.
    pub fn check(&self, node: &Node, rows: Rows) -> Rows {
        if node.id != self.root || self.chosen.is_empty() {
            return rows;
        }
        let chosen = self.chosen.clone();
        stream::map(rows, move |batch| {
            if batch.rows() > 0 {
                chosen.iter().try_for_each(|&position| expr::check_not_faint(batch.column(position)))?;
            }
            Ok(batch)
        })
    }
}

/// The maxima and the keys of sorts beneath a limit, if the plan has a power. Without one, a faint value is more likely to be what
/// a difference has left.
fn chosen_among_powers(root: &Node) -> HashSet<ColumnId> {
    let mut chosen = HashSet::new();
    let mut has_power = false;
    let mut has_limit = false;
    root.visit(&mut |node| match &node.operator {
        Operator::Project(exprs) => has_power |= exprs.iter().any(|(_, expr)| has_numeric_power(expr)),
        Operator::Aggregate { aggregates, .. } => {
            has_power |= aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs()).any(has_numeric_power);
            let maxima = aggregates.iter().filter(|(_, aggregate)| aggregate.function == AggregateFunction::Max);
            chosen.extend(maxima.map(|(column, _)| column.id));
        }
        Operator::Limit { .. } => has_limit = true,
        Operator::Sort { keys, .. } if has_limit => {
            chosen.extend(keys.iter().filter_map(|key| Some(key.expr.as_column()?.id)));
        }
        _ => {}
    });
    if has_power { chosen } else { HashSet::new() }
}

fn has_numeric_power(expr: &Expr) -> bool {
    let mut is_found = false;
    expr.visit(&mut |part| {
        is_found |= matches!(part, Expr::Call { name, ty: Type::Numeric, .. } if matches!(&**name, "exp" | "^" | "power" | "pow"));
    });
    is_found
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
