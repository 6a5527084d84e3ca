//! Which nodes of a logical plan have rows whose order a query may rely on.
//!
//! PostgreSQL passes rows from node to node in order, so the ORDER BY of a subquery still holds for whatever reads it.
//! This module says where that is so. The planner then gives the order's keys to each
//! node that reads it.

use std::collections::HashMap;

use expr::{Coercion, Expr, SortKey};
use model::{Result, Type};

use crate::finite_recursion::runs_out_of_values;
use crate::logical::{CteId, JoinKind, Logical, Series};

/// Where the order of some rows comes from. A later one is worth more work to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowOrder {
    Unspecified,
    /// That in which a series, an array, a VALUES list or a recursion makes its rows.
    Positional,
    /// That into which a window with an ORDER BY sorts its rows. Nobody asked for it of the result, so the client does not
    /// get it, and it breaks only the ties of keys that it begins with.
    Windowed,
    /// That of an ORDER BY.
    Written,
}

/// Only the first rows of a longer series can be meant, for a limit or a cursor to take.
const MAX_SORTED_SERIES: u128 = 999_999_999;

/// Knows the order of a plan's CTEs, and so can tell that of any of its nodes.
#[derive(Default)]
pub struct RowOrders {
    ctes: HashMap<CteId, RowOrder>,
    single_row_ctes: Vec<CteId>,
}

impl RowOrders {
    pub fn within(plan: &Logical) -> Self {
        let mut orders = Self::default();
        orders.note_ctes(plan);
        orders
    }

    fn note_ctes(&mut self, node: &Logical) {
        match node {
            Logical::With { cte, definition, body } => {
                self.note_ctes(definition);
                self.ctes.insert(*cte, self.of(definition));
                if self.is_one_row(definition) {
                    self.single_row_ctes.push(*cte);
                }
                return self.note_ctes(body);
            }
            Logical::Recursive { cte, .. } => _ = self.ctes.insert(*cte, RowOrder::Unspecified),
            _ => {}
        }
        node.inputs().into_iter().for_each(|input| self.note_ctes(input));
    }

    /// Whether these are the elements of arrays, beside a single row that may come from a CTE.
    ///
    /// Other series are left out, since one that a CTE bounds may be too long to sort.
    pub fn is_array_beside_one_row(&self, set: &Logical, row: &Logical) -> bool {
        self.is_unordered_row(row) && is_array(set) && self.of(set) == RowOrder::Positional
    }

    fn is_unordered_row(&self, node: &Logical) -> bool {
        self.is_one_row(node) && self.of(node) == RowOrder::Unspecified
    }

    fn is_one_row(&self, node: &Logical) -> bool {
        node.has_at_most_one_row_given(&|source| match source {
            Logical::CteScan { cte, .. } => self.single_row_ctes.contains(cte),
            // A query may write such a union too, and keep its second row.
            Logical::UnionAll { inputs, .. } if let [_, (Logical::Values { rows, .. }, _)] = &inputs[..] => {
                rows.iter().flatten().all(|value| *value == Expr::null(value.ty()))
                    && rows_of_computed_limit(source).is_some_and(|numbered| self.is_one_row(numbered))
            }
            _ => false,
        })
    }

    /// A CTE that is defined outside the plan is taken to be sorted.
    pub fn of(&self, node: &Logical) -> RowOrder {
        use RowOrder::*;
        let only_sorted = |order| if order == Positional { Unspecified } else { order };
        match node {
            Logical::Sort { .. } | Logical::Limit { .. } if node.has_at_most_one_row() => Unspecified,
            Logical::Sort { input, keys } if keys.is_empty() && self.of(input) == Unspecified => Unspecified,
            Logical::Sort { .. } => Written,
            Logical::Values { rows, .. } if rows.len() > 1 => Positional,
            Logical::Series { input, .. } if input.has_at_most_one_row() => Positional,
            Logical::Series { input, series } if !series.elements.is_empty() && self.is_unordered_row(input) => {
                Positional
            }
            Logical::Window { window, .. } if window.partition_by.iter().any(Expr::is_volatile) => Unspecified,
            Logical::Window { window, .. } if window.has_volatile_keys() => Windowed,
            Logical::Window { input, window } if !window.order_by.is_empty() && !input.has_at_most_one_row() => {
                self.of(input).max(Windowed)
            }
            Logical::Filter { input, .. }
            | Logical::Project { input, .. }
            | Logical::Barrier { input }
            | Logical::Limit { input, .. }
            | Logical::Series { input, .. }
            | Logical::Window { input, .. }
            | Logical::Insert { input, .. }
            | Logical::With { body: input, .. } => self.of(input),
            // It may be endless, so it is not sorted for a limit or for the client. It gives them its rows as they come.
            Logical::Recursive { seed: (seed, _), .. } if self.of(seed) >= Windowed => Positional,
            Logical::CteScan { cte, .. } => self.ctes.get(cte).copied().unwrap_or(Written),
            Logical::UnionAll { .. }
                if let Some(numbered) = rows_of_computed_limit(node)
                    && !numbered.may_be_endless() =>
            {
                self.of(numbered)
            }
            Logical::UnionAll { inputs, .. } => {
                only_sorted(inputs.iter().map(|(input, _)| self.of(input)).max().unwrap_or(Unspecified))
            }
            Logical::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left | JoinKind::Full), left, right, .. } => {
                let of_left = self.of(left);
                let of_right = self.of(right);
                match kind {
                    JoinKind::Full if node.may_be_endless() => Unspecified,
                    JoinKind::Full => only_sorted(of_left.max(of_right)),
                    _ if left.has_at_most_one_row() => of_right,
                    _ if right.has_at_most_one_row() => of_left,
                    _ if self.is_array_beside_one_row(right, left) || self.is_array_beside_one_row(left, right) => {
                        Positional
                    }
                    _ if of_right >= Windowed && is_lateral(left, right) => of_left.max(of_right),
                    // The elements of the arrays within an array.
                    _ if [of_left, of_right] == [Positional; 2]
                        && is_lateral(left, right)
                        && !node.may_be_endless() =>
                    {
                        Positional
                    }
                    // PostgreSQL keeps the order of the side that probes. If only one side is sorted, that one is meant.
                    _ if of_right >= Windowed && !left.may_be_endless() => of_left.max(of_right),
                    _ => only_sorted(of_left),
                }
            }
            Logical::Join { left, .. } => self.of(left),
            Logical::Scan(_)
            | Logical::SystemScan(_)
            | Logical::Values { .. }
            | Logical::CopyIn(_)
            | Logical::Aggregate { .. }
            | Logical::GroupingSets { .. }
            | Logical::Recursive { .. }
            | Logical::Delete { .. } => Unspecified,
        }
    }
}

/// A limit whose count is computed numbers its rows, and adds one of NULLs that it drops again.
fn rows_of_computed_limit(node: &Logical) -> Option<&Logical> {
    let Logical::UnionAll { inputs, .. } = node else { return None };
    match &inputs[..] {
        [(numbered @ Logical::Window { .. }, _), (Logical::Values { rows, .. }, _)] if rows.len() == 1 => {
            Some(numbered)
        }
        _ => None,
    }
}

fn is_array(node: &Logical) -> bool {
    match node {
        Logical::Series { input, series } => !series.elements.is_empty() && input.has_at_most_one_row(),
        Logical::Project { input, .. } | Logical::Filter { input, .. } => is_array(input),
        _ => false,
    }
}

fn is_lateral(left: &Logical, right: &Logical) -> bool {
    let free = right.free_columns();
    left.outputs().iter().any(|column| free.contains(column))
}

impl Logical {
    /// Whether it seems to have no end but a limit above it, so that it cannot be sorted.
    pub fn may_be_endless(&self) -> bool {
        match self {
            Logical::Limit { limit: Some(_), .. }
            | Logical::Sort { .. }
            | Logical::Aggregate { .. }
            | Logical::GroupingSets { .. } => false,
            Logical::Recursive { cte, step: (step, outputs), distinct, .. } => {
                let mut drops_rows = false;
                step.visit(&mut |it| {
                    drops_rows |= matches!(it, Logical::Filter { .. } | Logical::Join { kind: JoinKind::Inner, .. });
                });
                !(drops_rows || *distinct && runs_out_of_values(*cte, step, outputs))
            }
            Logical::Series { series, .. } if series.is_endless() => true,
            Logical::With { body, .. } => body.may_be_endless(),
            _ => self.inputs().into_iter().any(Logical::may_be_endless),
        }
    }

    /// The order of a whole plan's rows.
    pub fn row_order(&self) -> RowOrder {
        RowOrders::within(self).of(self)
    }

    /// Has the order of a series or VALUES list count as written, as that of a function's result does.
    #[must_use]
    pub fn keeping_order(self) -> Logical {
        if self.has_at_most_one_row() { self } else { Logical::Sort { input: Box::new(self), keys: Vec::new() } }
    }
}

impl Series {
    /// Whether it is too long to be read to its end.
    pub fn is_endless(&self) -> bool {
        let integer = |bound: &Expr| match bound {
            Expr::Literal(value, ty) if ty.is_integer() => value.as_int(),
            _ => None,
        };
        let steps =
            || integer(&self.stop)?.abs_diff(integer(&self.start)?).checked_div(integer(&self.step)?.unsigned_abs());
        steps().is_some_and(|steps| steps >= MAX_SORTED_SERIES)
    }

    /// A key that rises along the series, whichever way it steps.
    pub fn distance_from_start(&self) -> Result<SortKey> {
        let difference = |a: Expr, b: Expr| expr::call("-", vec![a, b]);
        // Two integers may be further apart than their own type holds.
        let widened = |value: Expr| match value.ty() {
            Type::Int4 => expr::coerce(value, Type::Int8, Coercion::Implicit),
            Type::Int8 => expr::coerce(value, Type::Decimal { precision: 19, scale: 0 }, Coercion::Explicit),
            _ => Ok(value),
        };
        let value = widened(Expr::Column(self.column))?;
        let start = widened(self.start.clone())?;
        let expr = expr::call("greatest", vec![difference(value.clone(), start.clone())?, difference(start, value)?])?;
        Ok(SortKey { expr, descending: false, nulls_first: false })
    }
}
