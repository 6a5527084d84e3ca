//! Drops the columns that nothing uses, and the work that only they needed.
//!
//! Dropping columns is not a rule that can be disabled: as in PostgreSQL, a column that nothing uses must not fail.
//!
//! It also runs before subqueries are decorrelated, so a join's right side may use columns of its left side.

use std::collections::HashMap;

use expr::{Aggregate, AggregateFunction, CompareOp, Expr, ValueReader};
use model::{Rule, Rules, Type, Value};
use plan::logical::{CopyIn, CteId, JoinKind, Logical};
use plan::{CopyOrigin, WindowCall, WindowFunction};

use super::outer_joins::{equated_columns, is_unique};
use super::writes;
use crate::scalar::{ColumnSet, as_bound, columns_of, ids};
use crate::subquery_joins::is_subquery;

pub fn prune(root: &mut Logical, wanted: ColumnSet, rules: &Rules) {
    Pruner { rules, has_subqueries: false, outer: ColumnSet::new(), read: HashMap::new() }.prune(
        root,
        wanted,
        Repeats::Count,
    );
}

/// For a plan in which an expression still [stands in](Expr::with_stand_in) for each subquery that has an effect. A
/// subquery that nothing reads was then in a branch that is never taken, and is dropped with its effects.
pub fn prune_with_subqueries(root: &mut Logical, wanted: ColumnSet, rules: &Rules) {
    Pruner { rules, has_subqueries: true, outer: ColumnSet::new(), read: HashMap::new() }.prune(
        root,
        wanted,
        Repeats::Count,
    );
}

fn any_runs_unused<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
    exprs.into_iter().any(Expr::runs_even_if_unused)
}

/// Whether PostgreSQL can tell that no two rows agree in all of these columns, as it can after GROUP BY or DISTINCT.
fn is_distinct_by_clause(plan: &Logical, columns: &ColumnSet) -> bool {
    match plan {
        Logical::Aggregate { keys, .. } => ids(keys).is_subset(columns),
        Logical::Project { input, exprs } => {
            let sources = exprs.iter().filter(|(column, _)| columns.contains(&column.id));
            is_distinct_by_clause(input, &sources.filter_map(|(_, expr)| Some(expr.as_column()?.id)).collect())
        }
        // This is the shape of DISTINCT ON.
        Logical::Filter { input, predicate }
            if let Logical::Window { window, .. } = &**input
                && let [(number, WindowCall { function: WindowFunction::RowNumber, .. })] = &window.calls[..]
                && as_bound(predicate) == Some((&(*number).into(), CompareOp::LtEq, &Value::Int(1))) =>
        {
            window.partition_by.iter().all(|key| key.as_column().is_some_and(|key| columns.contains(&key.id)))
        }
        Logical::Join { kind, left, .. } if is_subquery(kind) => is_distinct_by_clause(left, columns),
        Logical::Filter { input, .. }
        | Logical::Window { input, .. }
        | Logical::Sort { input, .. }
        | Logical::Barrier { input }
        | Logical::Limit { input, .. } => is_distinct_by_clause(input, columns),
        _ => false,
    }
}

/// Whether it matters how often a node outputs each of its rows.
#[derive(Clone, Copy, PartialEq)]
enum Repeats {
    Count,
    AreIgnored,
}

impl Repeats {
    /// What holds of a node's inputs, if this holds of the node. The definition of a WITH is not among those.
    fn beneath(self, node: &Logical) -> Self {
        use AggregateFunction::{BitAnd, BitOr, Max, Min};
        let ignores_repeats = |call: &Aggregate| call.distinct || matches!(call.function, Min | Max | BitAnd | BitOr);
        let beneath = match node {
            Logical::Aggregate { aggregates, .. } if aggregates.iter().all(|(_, call)| ignores_repeats(call)) => {
                Self::AreIgnored
            }
            Logical::Join { kind: JoinKind::Single, .. } => Self::Count,
            Logical::Project { .. } | Logical::Filter { .. } | Logical::Join { .. } => self,
            _ => Self::Count,
        };
        if beneath == Self::Count || node.exprs().into_iter().any(Expr::is_volatile) { Self::Count } else { beneath }
    }
}

struct Pruner<'a> {
    rules: &'a Rules,
    has_subqueries: bool,
    /// The outer columns of the volatile subqueries around the node. Their [anchors](crate::volatile) are kept.
    outer: ColumnSet,
    /// The columns of each CTE that the scans seen so far read.
    read: HashMap<CteId, ColumnSet>,
}

impl Pruner<'_> {
    fn is_kept_unused(&self, expr: &Expr) -> bool {
        expr.runs_even_if_unused() || expr.as_column().is_some_and(|column| self.outer.contains(&column.id))
    }

    /// Whether a join changes none of the rows and columns that are wanted, and need not be run for its calls.
    fn may_drop_join(
        &self,
        kind: &JoinKind,
        right: &Logical,
        condition: &Expr,
        wanted: &ColumnSet,
        repeats: Repeats,
    ) -> bool {
        let is_unread = match kind {
            JoinKind::Mark { mark, .. } => !wanted.contains(&mark.id),
            JoinKind::Single | JoinKind::Left => wanted.is_disjoint(&ids(&right.outputs())),
            _ => false,
        };
        if !is_unread || writes(right) {
            return false;
        }
        let equated = || equated_columns(condition, &ids(&right.outputs()));
        match (is_subquery(kind), right.runs_even_if_unused()) {
            (true, has_effect) => self.has_subqueries || !has_effect,
            // PostgreSQL drops such a written join, and with it the calls there.
            (false, true) => self.has_subqueries && is_distinct_by_clause(right, &equated()),
            (false, false) => {
                let may_repeat = repeats == Repeats::AreIgnored && !self.has_subqueries;
                (may_repeat || is_unique(right, &equated())) && self.rules.try_fire(Rule::JoinElimination)
            }
        }
    }

    /// `wanted` may also hold columns that the node does not have.
    fn prune(&mut self, node: &mut Logical, mut wanted: ColumnSet, mut repeats: Repeats) {
        if matches!(node, Logical::Join { .. }) {
            repeats = repeats.beneath(node);
        }
        match node {
            Logical::Scan(scan) => scan.columns.retain(|(column, _)| wanted.contains(&column.id)),
            Logical::SystemScan(scan) => scan.columns.retain(|(column, _)| wanted.contains(&column.id)),
            Logical::CteScan { cte, columns } => {
                columns.retain(|(column, _)| wanted.contains(&column.id));
                self.read.entry(*cte).or_default().extend(columns.iter().map(|(_, shared)| *shared));
            }
            Logical::Values { columns, rows } => {
                let is_needed = |i: usize| rows.iter().any(|row| self.is_kept_unused(&row[i]));
                let kept: Vec<bool> =
                    (0..columns.len()).map(|i| wanted.contains(&columns[i].id) || is_needed(i)).collect();
                rows.iter_mut().for_each(|row| retain_positions(row, &kept));
                return retain_positions(columns, &kept);
            }
            Logical::Project { exprs, .. } => {
                exprs.retain(|(column, expr)| wanted.contains(&column.id) || self.is_kept_unused(expr));
                wanted.clear();
            }
            Logical::Aggregate { keys, aggregates, .. } => {
                aggregates.retain(|(column, call)| wanted.contains(&column.id) || any_runs_unused(call.exprs()));
                wanted = ids(keys);
            }
            Logical::Window { input, window } => {
                wanted.extend(ids(&window.unconditional_results()));
                if any_runs_unused(window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr))) {
                    wanted.extend(window.calls.first().map(|(column, _)| column.id));
                }
                window.calls.retain(|(column, _)| wanted.contains(&column.id));
                if window.calls.is_empty() {
                    *node = input.take();
                    return self.prune(node, wanted, repeats);
                }
            }
            Logical::Join { kind, left, right, condition } => {
                if self.may_drop_join(kind, right, condition, &wanted, repeats) {
                    *node = left.take();
                    return self.prune(node, wanted, repeats);
                }
                wanted.extend(condition.columns());
                if let JoinKind::Mark { test, .. } = kind {
                    wanted.extend(test.columns());
                }
                let around = self.outer.clone();
                if self.has_subqueries && right.is_volatile() {
                    self.outer.extend(ids(&right.free_columns()));
                }
                self.prune(right, wanted.clone(), repeats);
                self.outer = around;
                wanted.extend(ids(&right.free_columns()));
                return self.prune(left, wanted, repeats);
            }
            Logical::UnionAll { columns, inputs } => {
                let kept: Vec<bool> = columns.iter().map(|column| wanted.contains(&column.id)).collect();
                retain_positions(columns, &kept);
                for (input, own) in inputs {
                    retain_positions(own, &kept);
                    self.prune(input, ids(own), repeats);
                }
                return;
            }
            Logical::With { cte, definition, body } => {
                self.prune(body, wanted, repeats);
                // The joins that read a stored subquery may be dropped, but not its effects.
                let must_run = writes(definition) || !self.has_subqueries && definition.runs_even_if_unused();
                match self.read.remove(cte) {
                    None if !must_run => *node = body.take(),
                    read => self.prune(definition, read.unwrap_or_default(), Repeats::Count),
                }
                return;
            }
            Logical::Recursive { seed, step, .. } => {
                return [seed, step].into_iter().for_each(|(input, own)| self.prune(input, ids(own), Repeats::Count));
            }
            Logical::Delete { segment_id, row_id, .. } => wanted.extend([segment_id.id, row_id.id]),
            Logical::Insert { values, replaces, relocation, .. } => {
                wanted.extend(ids(values));
                wanted.extend(relocation.iter().flat_map(|it| it.order.iter().chain(&it.destination)).map(|it| it.id));
                wanted.extend(replaces.iter().flat_map(|old| [old.segment_id.id, old.row_id.id]));
            }
            Logical::GroupingSets { keys, aggregates, .. } => {
                aggregates.retain(|(column, call)| wanted.contains(&column.id) || any_runs_unused(call.exprs()));
                wanted = keys.iter().map(|(_, grouped)| grouped.id).collect();
            }
            // Under a reject limit, which rows are left out must not depend on the columns that are used.
            Logical::CopyIn(
                copy @ CopyIn { origin: CopyOrigin::External { is_parquet: true, .. }, rejects: None, .. },
            ) => {
                let kept: Vec<bool> = copy.columns.iter().map(|(column, _)| wanted.contains(&column.id)).collect();
                retain_positions(&mut copy.second_digits, &kept);
                retain_positions(&mut copy.columns, &kept);
            }
            // Whether the query fails must not tell of a date that a view leaves out.
            Logical::CopyIn(CopyIn { hides_values: true, rejects: None, columns, .. }) => {
                let unwanted = columns.iter_mut().map(|(column, _)| column).filter(|it| !wanted.contains(&it.id));
                unwanted.filter(|it| ValueReader::heeds_date_order(it.ty)).for_each(|date| date.ty = Type::Text);
            }
            Logical::CopyIn(_)
            | Logical::Series { .. }
            | Logical::Filter { .. }
            | Logical::Sort { .. }
            | Logical::Barrier { .. }
            | Logical::Limit { .. } => {}
        }
        wanted.extend(columns_of(node.exprs()));
        let repeats = repeats.beneath(node);
        node.inputs_mut().into_iter().for_each(|input| self.prune(input, wanted.clone(), repeats));
    }
}

fn retain_positions<T>(items: &mut Vec<T>, kept: &[bool]) {
    let mut kept = kept.iter();
    items.retain(|_| kept.next() == Some(&true));
}
