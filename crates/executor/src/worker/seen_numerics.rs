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
        // Without a power, a faint value is more likely to be what a difference has left, if it may come from one.
        let is_any_suspect = has_power || !has_numeric_call(root, &["-"]) && has_numeric_call(root, &["*", "/"]);
        let origins = Origins::of(root);
        let is_suspect = |id: &ColumnId| is_any_suspect || origins.can_only_underflow(*id);
        let mut checked = HashSet::new();
        root.visit(&mut |node| {
            // The groups that a HAVING leaves out are not seen.
            let source = if matches!(node.operator, Operator::Filter(_)) { &node.inputs[0] } else { node };
            // Any other sum is made of two, and is checked where those are added.
            let is_volatile = |id: &ColumnId| origins.is_volatile(*id);
            let sums = finished(source, |function| function == AggregateFunction::Sum).into_iter().filter(is_volatile);
            let is_due = |id: &ColumnId| columns.contains(id) && checked.insert(*id);
            let seen = extremes_of(source).into_iter().filter(is_suspect).chain(sums).filter(is_due).collect();
            chosen.entry(node.id).or_default().extend(numeric_positions(node, &seen));
        });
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
    finished(node, |function| matches!(function, Max | Min | Mode | PercentileDisc))
}

fn finished(node: &Node, is_wanted: impl Fn(AggregateFunction) -> bool) -> Vec<ColumnId> {
    if matches!(node.operator, Operator::Aggregate { partial: true, .. }) {
        return Vec::new();
    }
    let wanted = aggregates_of(node).into_iter().filter(|(_, aggregate)| is_wanted(aggregate.function));
    wanted.map(|(column, _)| column.id).collect()
}

/// What went into a numeric, as far as that could make it tiny.
#[derive(Clone, Copy, Default)]
struct Origin {
    /// A quotient, or a product of fractions.
    has_product: bool,
    /// A sum, difference or remainder, in which long values may cancel.
    has_sum: bool,
    is_volatile: bool,
}

impl Origin {
    fn or(self, other: Self) -> Self {
        Self {
            has_product: self.has_product || other.has_product,
            has_sum: self.has_sum || other.has_sum,
            is_volatile: self.is_volatile || other.is_volatile,
        }
    }
}

/// Those of a plan's computed columns.
#[derive(Default)]
struct Origins(HashMap<ColumnId, Origin>);

impl Origins {
    fn of(root: &Node) -> Self {
        let mut origins = Self::default();
        origins.add_columns(root);
        origins
    }

    fn can_only_underflow(&self, column: ColumnId) -> bool {
        let origin = self.of_column(column);
        origin.has_product && !origin.has_sum
    }

    fn is_volatile(&self, column: ColumnId) -> bool {
        self.of_column(column).is_volatile
    }

    fn add_columns(&mut self, node: &Node) {
        node.inputs.iter().for_each(|input| self.add_columns(input));
        match &node.operator {
            Operator::Project(exprs) => exprs.iter().for_each(|(column, expr)| self.add(column, self.of_expr(expr))),
            Operator::UnionAll { columns } | Operator::Recursive { columns, .. } => {
                for (column, source) in node.inputs.iter().flat_map(|input| columns.iter().zip(&input.columns)) {
                    self.add(column, self.of_column(source.id));
                }
            }
            Operator::CteScan { columns, .. } => {
                columns.iter().for_each(|(column, kept)| self.add(column, self.of_column(*kept)));
            }
            _ => {
                for (column, aggregate) in aggregates_of(node) {
                    let own = Origin { has_sum: aggregate.function == AggregateFunction::Sum, ..Origin::default() };
                    self.add(column, aggregate.exprs().map(|expr| self.of_expr(expr)).fold(own, Origin::or));
                }
            }
        }
    }

    fn add(&mut self, column: &Column, origin: Origin) {
        if column.ty == Type::Numeric {
            self.0.insert(column.id, self.of_column(column.id).or(origin));
        }
    }

    fn of_column(&self, column: ColumnId) -> Origin {
        self.0.get(&column).copied().unwrap_or_default()
    }

    fn of_expr(&self, expr: &Expr) -> Origin {
        let own = match expr {
            Expr::Column(column) => return self.of_column(column.id),
            _ if expr.ty() != Type::Numeric => return Origin { is_volatile: expr.is_volatile(), ..Origin::default() },
            Expr::Call { name, args, .. } => match (&**name, &args[..]) {
                // What cancels in a divisor does not make the quotient smaller.
                ("/", [dividend, divisor]) => {
                    let own = Origin { has_product: true, has_sum: false, ..self.of_expr(divisor) };
                    return own.or(self.of_expr(dividend));
                }
                ("*", _) => Origin { has_product: !args.iter().any(is_whole), ..Origin::default() },
                ("+" | "-" | "%" | "mod", [_, _]) => Origin { has_sum: true, ..Origin::default() },
                _ => Origin::default(),
            },
            _ => Origin::default(),
        };
        expr.children().into_iter().map(|operand| self.of_expr(operand)).fold(own, Origin::or)
    }
}

fn is_whole(factor: &Expr) -> bool {
    expr::has_few_places(factor) && matches!(expr::fixed_scale(factor.clone()).ty(), Type::Decimal { scale: 0, .. })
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
