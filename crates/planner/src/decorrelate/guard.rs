//! Finds the rows that reach each subquery.
//!
//! In `CASE WHEN x <> 0 THEN (SELECT ...) END`, only the rows with `x <> 0` read the subquery. That condition is the
//! subquery's *guard*, the negation of what SQL Server calls a pass-through predicate. It is derived from the
//! expressions that read the subquery, and becomes the condition of its join.
//!
//! Invariant: a guard is true for every row that reads the subquery. It evaluates only parts of the reading
//! expressions, and each only for the rows that would evaluate it there, so it raises no error of its own.

use expr::{Column, Expr};
use plan::logical::{JoinKind, Logical};

use super::{is_subquery, uses_any};
use crate::scalar::{ColumnSet, any, columns_of, ids, size};

/// A CASE with a subquery in each of its branches has guards of quadratic size. A larger one than this is not used.
const MAX_GUARD_NODES: usize = 2000;

/// How the nodes above a node read its rows.
#[derive(Default)]
struct Readers {
    /// Expressions that are evaluated for each of the rows.
    exprs: Vec<Expr>,
    /// The columns that are read in any other way, which is taken to be for every row.
    always: ColumnSet,
    /// The columns in `exprs` that are computed above the node, so that a guard beneath it cannot use them.
    unavailable: ColumnSet,
}

pub(super) fn guard_subqueries(root: &mut Logical, outputs: &ColumnSet) {
    guard(root, Readers { always: outputs.clone(), ..Readers::default() });
}

fn guard(node: &mut Logical, mut readers: Readers) {
    readers.unavailable.extend(ids(&node.new_columns()));
    match node {
        Logical::Project { input, exprs } => {
            let computed = exprs.iter().filter(|(column, expr)| expr.as_column() != Some(*column));
            readers.exprs.extend(computed.map(|(_, expr)| expr.clone()));
            guard(input, readers);
        }
        Logical::Filter { input, predicate } => {
            readers.always.extend(columns_of(&readers.exprs));
            guard(input, Readers { exprs: vec![predicate.clone()], always: readers.always, ..Readers::default() });
        }
        Logical::Aggregate { input, keys, aggregates } => {
            let mut readers = Readers { always: ids(keys), ..Readers::default() };
            for (_, aggregate) in aggregates.iter() {
                let filter = aggregate.filter.as_ref().unwrap_or(&Expr::TRUE);
                let args = aggregate.args.iter().chain(aggregate.order_by.iter().map(|key| &key.expr));
                readers.exprs.push(filter.clone());
                readers.exprs.extend(args.map(|arg| only_if(filter, arg.clone())));
            }
            guard(input, readers);
        }
        Logical::Join { kind, left, right, condition } if is_subquery(kind) => {
            assert_eq!(*condition, Expr::TRUE, "the binder gives a subquery no condition");
            let inner = right.outputs();
            let results = if let JoinKind::Mark { mark, .. } = kind { vec![*mark] } else { inner.clone() };
            readers.unavailable.extend(ids(&results));
            *condition = readers.guard_of(&results);
            if let JoinKind::Mark { test, .. } = kind {
                guard_sought_values(test, condition, &inner);
                readers.exprs.push(only_if(condition, test.clone()));
                readers.unavailable.extend(ids(&inner));
            }
            readers.always.extend(ids(&right.free_columns()));
            guard(left, readers);
            guard(right, Readers { always: ids(&inner), ..Readers::default() });
        }
        Logical::Sort { .. } | Logical::Limit { .. } | Logical::Window { .. } | Logical::Series { .. } => {
            readers.always.extend(columns_of(readers.exprs.iter().chain(node.exprs())));
            guard(node.inputs_mut().remove(0), Readers { always: readers.always, ..Readers::default() });
        }
        Logical::Join { left, right, condition, .. } => {
            readers.always.extend(columns_of(readers.exprs.iter().chain([&*condition])));
            readers.always.extend(ids(&right.free_columns()));
            guard(left, Readers { always: readers.always.clone(), ..Readers::default() });
            guard(right, Readers { always: readers.always, ..Readers::default() });
        }
        // Reading every column for every row is the safe assumption.
        _ => {
            for input in node.inputs_mut() {
                let always = ids(&input.outputs());
                guard(input, Readers { always, ..Readers::default() });
            }
        }
    }
}

/// An expression that is NULL, and evaluates nothing else, where the guard does not hold.
pub(super) fn only_if(guard: &Expr, expr: Expr) -> Expr {
    if *guard == Expr::TRUE {
        return expr;
    }
    let otherwise = Box::new(Expr::null(expr.ty()));
    Expr::Case { branches: vec![(guard.clone(), expr)], otherwise }
}

/// In `1 / x IN (SELECT ...)` the division becomes a join's key, which is computed for all rows.
fn guard_sought_values(test: &mut Expr, guard: &Expr, inner: &[Column]) {
    test.replace(&mut |part| (part.can_fail() && !uses_any(part, inner)).then(|| only_if(guard, part.clone())));
}

/// One step of a CASE, COALESCE, AND or OR.
struct Branch<'a> {
    /// What every row that comes this far evaluates.
    tested: &'a Expr,
    /// Turns that into the condition under which the row goes no further.
    stops_if: fn(Expr) -> Expr,
    /// What a row that stops here evaluates.
    result: Option<&'a Expr>,
}

impl Readers {
    fn guard_of(&self, columns: &[Column]) -> Expr {
        if columns.iter().any(|column| self.always.contains(&column.id)) {
            return Expr::TRUE;
        }
        let guard = self.reach_of_any(&self.exprs, columns);
        guard.filter(|guard| size(guard) <= MAX_GUARD_NODES).unwrap_or(Expr::TRUE)
    }

    /// The condition under which evaluating an expression reads any of the columns, or `None` if it never does.
    fn reach(&self, expr: &Expr, columns: &[Column]) -> Option<Expr> {
        let in_turn = |parts: &[Expr], stops_if| {
            let branches = parts.iter().map(|tested| Branch { tested, stops_if, result: None });
            self.reach_of_branches(branches.collect(), columns)
        };
        match expr {
            Expr::Column(column) => columns.contains(column).then_some(Expr::TRUE),
            Expr::Or(parts) => in_turn(parts, |part| part),
            Expr::And(parts) => in_turn(parts, |part| Expr::Not(Box::new(part))),
            Expr::Coalesce(parts) => in_turn(parts, |part| Expr::Not(Box::new(Expr::IsNull(Box::new(part))))),
            Expr::Case { branches, otherwise } => {
                let pairs = branches.iter().map(|(when, then)| (when, Some(then))).chain([(&**otherwise, None)]);
                let branches = pairs.map(|(tested, result)| Branch { tested, stops_if: |when| when, result });
                self.reach_of_branches(branches.collect(), columns)
            }
            other => self.reach_of_any(other.children(), columns),
        }
    }

    fn reach_of_any<'a>(&self, exprs: impl IntoIterator<Item = &'a Expr>, columns: &[Column]) -> Option<Expr> {
        let reaches: Vec<_> = exprs.into_iter().filter_map(|expr| self.reach(expr, columns)).collect();
        (!reaches.is_empty()).then(|| if reaches.contains(&Expr::TRUE) { Expr::TRUE } else { any(reaches) })
    }

    /// Builds a CASE that takes the same branches, and says in each whether the columns are read there.
    fn reach_of_branches(&self, branches: Vec<Branch>, columns: &[Column]) -> Option<Expr> {
        let reach_of = |branch: &Branch| {
            (self.reach(branch.tested, columns), branch.result.and_then(|result| self.reach(result, columns)))
        };
        let reaches: Vec<_> = branches.iter().map(reach_of).collect();
        let last = reaches.iter().rposition(|(tested, result)| tested.is_some() || result.is_some())?;
        let mut taken = Vec::new();
        let mut otherwise = Expr::FALSE;
        for (position, (branch, (in_tested, in_result))) in branches.iter().zip(reaches).enumerate().take(last + 1) {
            if branch.tested.is_volatile() || !branch.tested.columns().is_disjoint(&self.unavailable) {
                // The guard cannot tell which way a row goes from here.
                otherwise = in_tested.filter(|_| position == last && in_result.is_none()).unwrap_or(Expr::TRUE);
                break;
            }
            taken.push(((branch.stops_if)(branch.tested.clone()), in_result.unwrap_or(Expr::FALSE)));
        }
        Some(match taken.as_slice() {
            [] => otherwise,
            [(when, then)] if *then == Expr::TRUE && otherwise == Expr::FALSE => when.clone(),
            _ => Expr::Case { branches: taken, otherwise: Box::new(otherwise) },
        })
    }
}
