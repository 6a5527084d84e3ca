//! Finds the keys of a join's order.
//!
//! A join has the order of its first side, or of its second if only that is sorted. If both are, the second breaks the first's ties.
//! Rows without a partner on that side come last.
//! The rows that a LATERAL item makes of one row stay together, so the rows of its left side are told apart first.

use expr::{Column, Expr, SortKey};
use plan::logical::{JoinKind, Logical};

use super::{Pass, append, ascending, key_of_series};
use crate::scalar::ids;
use crate::subquery_joins::{correlated_columns, is_subquery};

impl Pass<'_> {
    pub(super) fn join(&mut self, kind: &JoinKind, left: &mut Logical, right: &mut Logical) -> Vec<SortKey> {
        let arguments = correlated_columns(left, right);
        let pairs_rows = matches!(kind, JoinKind::Inner | JoinKind::Left | JoinKind::Full);
        let is_full = *kind == JoinKind::Full;
        let is_single = left.has_at_most_one_row() || self.orders.is_array_beside_one_row(right, left);
        let is_nested = !is_full && (is_single || !arguments.is_empty());
        if pairs_rows && is_nested && self.is_ordered(right) {
            let mut keys = if self.is_ordered(left) || is_single {
                self.keys_without_ties(left)
            } else {
                self.visit(left, false);
                // A key is read for every row, so it would undo a CASE that guards a subquery.
                let known = without_failing_subqueries(arguments, left);
                let mut keys: Vec<_> = known.iter().map(|argument| ascending((*argument).into())).collect();
                append(&mut keys, self.tell_apart(left, &known));
                keys
            };
            append(&mut keys, self.visit(right, true));
            return keys;
        }
        if pairs_rows && self.is_sorted(right) && self.orders.of(right) > self.orders.of(left) {
            self.visit(left, false);
            return self.keys_of_side(right, *kind != JoinKind::Inner);
        }
        let mut keys = self.keys_of_side(left, is_full);
        if pairs_rows && self.is_sorted(right) {
            append(&mut keys, self.keys_of_side(right, *kind != JoinKind::Inner));
        } else {
            self.visit(right, false);
        }
        keys
    }

    fn keys_of_side(&mut self, side: &mut Logical, may_be_missing: bool) -> Vec<SortKey> {
        let mut keys = self.keys(side);
        if !may_be_missing {
            return keys;
        }
        // The keys are computed beneath the join, since they need not be defined for a row of NULLs.
        keys.insert(0, ascending(Expr::TRUE));
        let mut computed = Vec::new();
        for key in &mut keys {
            let column = self.columns.add("key", key.expr.ty());
            computed.push((column, std::mem::replace(&mut key.expr, column.into())));
        }
        *side = side.take().extend(computed);
        keys
    }

    /// The keys of whatever order the rows have. They tell all rows apart, so that the rows that one becomes stay together.
    pub(super) fn keys_without_ties(&mut self, node: &mut Logical) -> Vec<SortKey> {
        let may_have_ties = self.is_sorted(node);
        let is_product = is_product(node);
        let mut keys = self.keys(node);
        if may_have_ties && is_product {
            append(&mut keys, self.tell_apart(node, &[]));
        } else if may_have_ties {
            keys = vec![ascending(self.number_rows(node, keys).into())];
        }
        keys
    }

    /// Keys that differ for any two rows that agree in the `known` columns.
    fn tell_apart(&mut self, node: &mut Logical, known: &[Column]) -> Vec<SortKey> {
        let is_product = is_product(node);
        match node {
            _ if node.has_at_most_one_row() => Vec::new(),
            Logical::Join { kind, left, right, .. } if is_product => {
                let mut keys = self.tell_apart(left, known);
                if matches!(kind, JoinKind::Inner | JoinKind::Left | JoinKind::Full) {
                    keys.extend(self.tell_apart(right, known));
                }
                keys
            }
            Logical::Series { input, series } if is_product => {
                self.tell_apart(input, known).into_iter().chain(key_of_series(series)).collect()
            }
            _ => {
                let own = node.outputs().into_iter().filter(|column| known.contains(column));
                vec![ascending(self.number_partitions(node, own.map(Expr::Column).collect(), Vec::new()).into())]
            }
        }
    }
}

/// Leaves out the results of those subqueries of `rows` that can fail.
fn without_failing_subqueries(mut columns: Vec<Column>, rows: &Logical) -> Vec<Column> {
    rows.visit(&mut |node| {
        if let Logical::Join { kind, left, .. } = node
            && is_subquery(kind)
            && node.can_fail()
        {
            let (own, all) = (left.outputs(), node.outputs());
            columns.retain(|column| own.contains(column) || !all.contains(column));
        }
    });
    columns
}

/// Whether it pairs all rows of two FROM items. The WHERE that joins them could not sink beneath a numbering of its rows.
fn is_product(node: &Logical) -> bool {
    match node {
        Logical::Join { kind, left, right, condition } => {
            let is_unconditional = *kind == JoinKind::Inner && *condition == Expr::TRUE;
            let multiplies = !left.has_at_most_one_row() && !right.has_at_most_one_row();
            is_unconditional && multiplies && correlated_columns(left, right).is_empty() || is_product(left)
        }
        Logical::Series { input, .. } => is_product(input),
        _ => false,
    }
}

/// Moves WHERE's conditions on a product beneath the next FROM item, so that the rows that they drop are not numbered.
pub(super) fn filter_product(node: &mut Logical) {
    let Logical::Filter { input, predicate } = node else { return };
    let (Logical::Join { kind: JoinKind::Inner | JoinKind::Left, left: first, .. }
    | Logical::Series { input: first, .. }) = &mut **input
    else {
        return;
    };
    if !is_product(first) {
        return;
    }
    let own = ids(&first.outputs());
    let is_early = |conjunct: &Expr| !conjunct.is_volatile() && conjunct.columns().is_subset(&own);
    let (early, late) = std::mem::replace(predicate, Expr::TRUE).into_conjuncts().into_iter().partition(is_early);
    **first = first.take().filter(Expr::all(early));
    *node = input.take().filter(Expr::all(late));
}

/// Limits the sides of a product, so that a sort of its first `rows` need not make all pairs.
pub(super) fn limit_sides(node: &mut Logical, rows: u64) {
    match node {
        Logical::Project { input, .. } => limit_sides(input, rows),
        Logical::Join { kind: JoinKind::Inner, left, right, condition }
            if *condition == Expr::TRUE
                && !left.has_at_most_one_row()
                && !right.has_at_most_one_row()
                && correlated_columns(left, right).is_empty() =>
        {
            // A side of one row would lose its order, on which the choice of the join's depends.
            for side in [left, right] {
                limit_sides(side, rows);
                **side = Logical::Limit { input: Box::new(side.take()), offset: 0, limit: Some(rows.max(2)) };
            }
        }
        _ => {}
    }
}
