//! Finds the numeric columns whose digits reach the client or a table. Any other may underflow.
//!
//! From cluster version 3 nothing underflows, and the checks that are chosen here find nothing.

use std::collections::{HashMap, HashSet};

use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, add_seen_columns};
use model::Type;
use plan::WindowFunction;
use plan::physical::{Node, NodeId, Operator};

use crate::stream::{self, Rows};

pub struct SeenNumerics {
    pub columns: HashSet<ColumnId>,
    /// The positions of a node's results that are chosen from among many values. Only the chosen ones must have their digits.
    chosen: HashMap<NodeId, Vec<usize>>,
}

impl SeenNumerics {
    pub fn of(root: &Node) -> Self {
        let has_power = has_numeric_call(root, &["exp", "^", "power", "pow"]);
        let chosen_last = if has_power { extremes_and_top_keys(root) } else { HashSet::new() };
        let mut chosen = HashMap::from([(root.id, numeric_positions(root, &chosen_last))]);
        let mut columns = HashSet::new();
        add_all(root.columns.iter().filter(|column| !chosen_last.contains(&column.id)), &mut columns);
        trace(root, &mut columns);
        // Without a power, a faint value is more likely to be what a difference has left.
        if has_power || !has_numeric_call(root, &["-"]) && has_numeric_call(root, &["*", "/"]) {
            let mut checked = HashSet::new();
            root.visit(&mut |node| {
                // The groups that a HAVING leaves out are not seen.
                let source = if matches!(node.operator, Operator::Filter(_)) { &node.inputs[0] } else { node };
                let is_due = |id: &ColumnId| columns.contains(id) && checked.insert(*id);
                let seen = extremes_of(source).into_iter().filter(is_due).collect();
                chosen.entry(node.id).or_default().extend(numeric_positions(node, &seen));
            });
        }
        chosen.retain(|_, positions| !positions.is_empty());
        Self { columns, chosen }
    }

    /// Has the node's rows fail if a chosen value has underflowed.
    pub fn check(&self, node: &Node, rows: Rows) -> Rows {
        let Some(chosen) = self.chosen.get(&node.id).cloned() else { return rows };
        stream::map(rows, move |batch| {
            if batch.rows() > 0 {
                chosen.iter().try_for_each(|&position| expr::check_not_faint(batch.column(position)))?;
            }
            Ok(batch)
        })
    }
}

fn numeric_positions(node: &Node, wanted: &HashSet<ColumnId>) -> Vec<usize> {
    let is_wanted = |column: &Column| column.ty == Type::Numeric && wanted.contains(&column.id);
    (0..node.columns.len()).filter(|&position| is_wanted(&node.columns[position])).collect()
}

/// The plan's maxima and minima, and the keys of its sorts beneath a limit.
fn extremes_and_top_keys(root: &Node) -> HashSet<ColumnId> {
    let mut chosen = HashSet::new();
    let mut has_limit = false;
    root.visit(&mut |node| match &node.operator {
        Operator::Limit { .. } => has_limit = true,
        Operator::Sort { keys, .. } if has_limit => {
            chosen.extend(keys.iter().filter_map(|key| Some(key.expr.as_column()?.id)));
        }
        _ => chosen.extend(extremes_of(node)),
    });
    chosen
}

/// The maxima, minima, modes and discrete percentiles that this node finishes.
fn extremes_of(node: &Node) -> Vec<ColumnId> {
    use AggregateFunction::{Max, Min, Mode, PercentileDisc};
    if matches!(node.operator, Operator::Aggregate { partial: true, .. }) {
        return Vec::new();
    }
    let is_extreme = |it: &Aggregate| matches!(it.function, Max | Min | Mode | PercentileDisc);
    aggregates_of(node)
        .into_iter()
        .filter(|(_, aggregate)| is_extreme(aggregate))
        .map(|(column, _)| column.id)
        .collect()
}

fn aggregates_of(node: &Node) -> Vec<(&Column, &Aggregate)> {
    let window = match &node.operator {
        Operator::Aggregate { aggregates, .. } => return aggregates.iter().map(|(column, it)| (column, it)).collect(),
        Operator::Window(window) => window,
        Operator::PiecewiseWindow(piecewise) => &piecewise.window,
        _ => return Vec::new(),
    };
    let aggregates = window.calls.iter().filter_map(|(column, call)| match &call.function {
        WindowFunction::Aggregate(aggregate) => Some((column, aggregate)),
        _ => None,
    });
    aggregates.collect()
}

/// Whether a projection or an aggregate calls one of these functions for a numeric.
fn has_numeric_call(root: &Node, names: &[&str]) -> bool {
    let mut is_found = false;
    let mut search = |expr: &Expr| {
        expr.visit(&mut |part| {
            is_found |= matches!(part, Expr::Call { name, ty: Type::Numeric, .. } if names.contains(&&**name));
        });
    };
    root.visit(&mut |node| match &node.operator {
        Operator::Project(exprs) => exprs.iter().for_each(|(_, expr)| search(expr)),
        _ => aggregates_of(node).into_iter().flat_map(|(_, aggregate)| aggregate.exprs()).for_each(&mut search),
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
