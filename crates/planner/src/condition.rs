//! A condition together with the subqueries that it reads, so that it can be tested again further down a plan.

use expr::{Column, Expr};
use plan::Columns;
use plan::logical::{CteId, JoinKind, Logical};

use crate::scalar::{ColumnSet, ids, rename, size, substitute};

/// Nested projections could otherwise double a condition at each level.
const MAX_SIZE: usize = 1000;

#[derive(Clone, PartialEq)]
pub struct Condition {
    pub test: Expr,
    /// The subqueries whose joins it has passed on its way down, joined to one row of no columns.
    pub subqueries: Logical,
}

impl Condition {
    pub fn new(test: Expr) -> Condition {
        Condition { test, subqueries: Logical::unit() }
    }

    pub fn has_subquery(&self) -> bool {
        self.subqueries != Logical::unit()
    }

    /// Those that it takes from the row, or from an outer query.
    pub fn columns(&self) -> ColumnSet {
        let own = &self.test.columns() - &ids(&self.subqueries.outputs());
        &own | &ids(&self.subqueries.free_columns())
    }

    pub fn reads(&self, columns: &[Column]) -> bool {
        !self.columns().is_disjoint(&ids(columns))
    }

    /// Takes along a subquery whose join it passes, if it reads that.
    pub fn take_along(&mut self, kind: &JoinKind, subquery: &Logical) {
        if self.reads(&results_of(kind, subquery)) {
            *first_row(&mut self.subqueries) = Logical::unit().join(kind.clone(), subquery.clone(), Expr::TRUE);
        }
    }

    /// The same in the columns of a projection's input. `None` if it reads a call there, or would be too large.
    pub fn beneath(mut self, exprs: &[(Column, Expr)]) -> Option<Condition> {
        let read = self.columns();
        let exprs: Vec<_> = exprs.iter().filter(|(column, _)| read.contains(&column.id)).cloned().collect();
        let mut is_usable = !exprs.iter().any(|(_, expr)| expr.stays_in_its_list());
        let mut define = |expr: &mut Expr| {
            *expr = substitute(std::mem::replace(expr, Expr::TRUE), &exprs);
            is_usable &= size(expr) <= MAX_SIZE;
        };
        define(&mut self.test);
        self.subqueries.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(&mut define));
        is_usable.then_some(self)
    }

    /// Joins copies of its subqueries to the rows, and returns what to test.
    pub fn join_to(mut self, rows: &mut Logical, columns: &mut Columns) -> Expr {
        let (mut joined, renamed) = self.subqueries.duplicate(columns);
        *first_row(&mut joined) = rows.take();
        *rows = joined;
        rename(&mut self.test, &renamed);
        self.test
    }
}

fn first_row(joins: &mut Logical) -> &mut Logical {
    match joins {
        Logical::Join { left, .. } => first_row(left),
        _ => joins,
    }
}

/// The columns that a subquery's join adds to its left side.
pub fn results_of(kind: &JoinKind, subquery: &Logical) -> Vec<Column> {
    if let JoinKind::Mark { mark, .. } = kind { vec![*mark] } else { subquery.outputs() }
}

/// Replaces a subquery with a scan of a WITH query, which it returns. The copies of the scan agree.
pub fn store(subquery: &mut Logical, columns: &mut Columns) -> (CteId, Logical) {
    let (definition, renamed) = subquery.duplicate(columns);
    let cte = columns.add_cte();
    let columns = subquery.outputs().into_iter().map(|it| (it, renamed[&it.id].id)).collect();
    *subquery = Logical::CteScan { cte, columns };
    (cte, definition)
}
