//! Subqueries in expressions.
//!
//! An expression holds no plans. A subquery is bound to a column, and its plan is set aside as [`Deferred`]. Whoever
//! puts an expression into a plan first calls [`Binder::attach`], which joins in what that expression waits for. So a
//! subquery lands just beneath its first use: under the grouping if it is in an aggregate's argument, and over it
//! if it is in HAVING.

use std::collections::BTreeSet;

use expr::{Column, ColumnId, Expr};
use model::{Result, SqlError, Type};
use plan::logical::{JoinKind, Logical};
use sqlparser::ast;

use super::{is_null, not};
use crate::binder::Binder;
use crate::query::columns_of;
use crate::scope::Clause;

/// How to make a column that an expression already uses.
pub(crate) enum Deferred {
    Subquery {
        kind: JoinKind,
        plan: Box<Logical>,
        /// The columns from outside that it uses as it was written, before any guard was added.
        outer_columns: Vec<Column>,
        condition: Expr,
    },
    /// A later column of the subquery whose first column this is.
    Alongside(Expr),
    /// A volatile value that is used more than once.
    Computed(Column, Expr),
}

impl Deferred {
    pub fn is_mark(&self) -> bool {
        matches!(self, Deferred::Subquery { kind: JoinKind::Mark { .. }, .. })
    }

    /// What must be computed first.
    fn exprs(&self) -> Vec<&Expr> {
        match self {
            Deferred::Subquery { kind: JoinKind::Mark { test, .. }, condition, .. } => vec![condition, test],
            Deferred::Subquery { condition: expr, .. } | Deferred::Alongside(expr) | Deferred::Computed(_, expr) => {
                vec![expr]
            }
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Deferred::Subquery { kind: JoinKind::Mark { test, .. }, condition, .. } => vec![condition, test],
            Deferred::Subquery { condition: expr, .. } | Deferred::Alongside(expr) | Deferred::Computed(_, expr) => {
                vec![expr]
            }
        }
    }
}

impl Binder<'_> {
    pub(super) fn subquery(&mut self, query: &ast::Query) -> Result<(Logical, Vec<Column>)> {
        let (plan, fields) = self.named_subquery(query)?;
        Ok((plan, columns_of(&fields)))
    }

    pub(super) fn check_subquery_is_allowed(&mut self) -> Result<()> {
        if let clause @ (Clause::Check | Clause::Default | Clause::Argument) = self.level().clause {
            return Err(SqlError::unsupported(format!("a subquery in {}", clause.name())));
        }
        self.count_join()
    }

    fn named_subquery(&mut self, query: &ast::Query) -> Result<(Logical, Vec<crate::scope::Field>)> {
        self.check_subquery_is_allowed()?;
        let rows = self.query(query)?;
        self.materialize(rows)
    }

    /// The columns of a subquery that may have one row at most.
    pub(super) fn subquery_row(&mut self, query: &ast::Query) -> Result<Vec<Expr>> {
        let (plan, fields) = self.named_subquery(query)?;
        // Fresh columns, which carry the outputs' names.
        let renamed: Vec<_> =
            fields.iter().map(|field| (self.columns.add(&field.name, field.column.ty), field.column.into())).collect();
        let columns: Vec<Column> = renamed.iter().map(|(column, _)| *column).collect();
        if let [first, rest @ ..] = columns.as_slice() {
            let subquery = Deferred::Subquery {
                kind: JoinKind::Single,
                outer_columns: plan.free_columns(),
                plan: Box::new(plan.project(renamed)),
                condition: Expr::TRUE,
            };
            self.deferred.insert(first.id, subquery);
            self.deferred.extend(rest.iter().map(|column| (column.id, Deferred::Alongside((*first).into()))));
        }
        Ok(columns.into_iter().map(Expr::Column).collect())
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let (plan, _) = self.subquery(query)?;
        Ok(self.mark(plan, Expr::TRUE))
    }

    pub(super) fn mark(&mut self, plan: Logical, test: Expr) -> Expr {
        let mark = self.columns.add("subquery", Type::Bool);
        self.deferred.insert(
            mark.id,
            Deferred::Subquery {
                kind: JoinKind::Mark { mark, test },
                outer_columns: plan.free_columns(),
                plan: Box::new(plan),
                condition: Expr::TRUE,
            },
        );
        mark.into()
    }

    /// An expression that can be repeated and still give one value for each row.
    pub fn evaluated_once(&mut self, expr: Expr) -> Expr {
        if !expr.is_volatile() {
            return expr;
        }
        let column = self.columns.add("?column?", expr.ty());
        self.deferred.insert(column.id, Deferred::Computed(column, expr));
        column.into()
    }

    /// A scalar subquery in a branch of CASE or COALESCE must not fail for a row that does not take the branch.
    pub(super) fn guard_subqueries(&mut self, choice: &Expr) -> Result<()> {
        if !self.has_deferred(choice) {
            return Ok(());
        }
        let (conditions, results): (Vec<Expr>, Vec<&Expr>) = match choice {
            Expr::Case { branches, otherwise } => {
                branches.iter().map(|(when, then)| (when.clone(), then)).chain([(Expr::TRUE, &**otherwise)]).unzip()
            }
            Expr::Coalesce(args) => args.iter().map(|arg| (not(is_null(arg.clone())), arg)).unzip(),
            _ => return Ok(()),
        };
        for (position, result) in results.into_iter().enumerate() {
            for subquery in self.deferred_in(result) {
                let passed_over =
                    conditions[..position].iter().map(|earlier| Expr::Coalesce(vec![not(earlier.clone()), Expr::TRUE]));
                let chosen = matches!(choice, Expr::Case { .. }).then(|| conditions[position].clone());
                let guard =
                    self.copy_of(&Expr::all(Expr::And(passed_over.chain(chosen).collect()).into_conjuncts()))?;
                if let Some(column) = subquery.as_column().filter(|_| guard != Expr::TRUE && !guard.is_volatile()) {
                    self.guard(column, guard);
                }
            }
        }
        Ok(())
    }

    /// Where `guard` does not hold, the subquery joins no rows, and divides by NULL rather than by an outer value.
    fn guard(&mut self, column: Column, guard: Expr) {
        let is_ready = !self.has_deferred(&guard);
        let Some(Deferred::Subquery { kind: JoinKind::Single, plan, condition, .. }) =
            self.deferred.get_mut(&column.id)
        else {
            return;
        };
        let outer: Vec<_> = plan.free_columns().into_iter().filter(|_| is_ready).collect();
        let mut guard_divisor = |part: &Expr| match part {
            Expr::Call { name, args, ty }
                if matches!(name.as_str(), "/" | "%")
                    && let [dividend, divisor] = args.as_slice()
                    && outer.iter().any(|column| divisor.columns().contains(&column.id)) =>
            {
                let otherwise = Box::new(Expr::null(divisor.ty()));
                let divisor = Expr::Case { branches: vec![(guard.clone(), divisor.clone())], otherwise };
                Some(Expr::Call { name: name.clone(), args: vec![dividend.clone(), divisor], ty: *ty })
            }
            _ => None,
        };
        plan.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut guard_divisor)));
        if !plan.has_at_most_one_row() {
            *condition = Expr::all([guard.into_conjuncts(), condition.clone().into_conjuncts()].concat());
        }
    }

    pub fn has_deferred(&self, expr: &Expr) -> bool {
        !self.deferred_in(expr).is_empty()
    }

    pub fn deferred_in(&self, expr: &Expr) -> Vec<Expr> {
        let mut found = Vec::new();
        if !self.deferred.is_empty() {
            expr.visit(&mut |part| {
                found.extend(part.as_column().filter(|column| self.deferred.contains_key(&column.id)).map(Expr::Column))
            });
        }
        found
    }

    /// The columns that an expression uses, and those that its subqueries use from outside.
    pub fn columns_needed_by(&self, expr: &Expr) -> BTreeSet<ColumnId> {
        let mut needed = expr.columns();
        let mut pending: Vec<_> = needed.iter().copied().collect();
        while let Some(id) = pending.pop() {
            let Some(deferred) = self.deferred.get(&id) else { continue };
            if let Deferred::Subquery { plan, .. } = deferred {
                needed.extend(plan.free_columns().into_iter().map(|column| column.id));
            }
            pending.extend(deferred.exprs().into_iter().flat_map(Expr::columns).filter(|id| needed.insert(*id)));
        }
        needed
    }

    /// Adds to a plan the columns that these expressions are waiting for.
    pub fn attach<'e>(&mut self, mut plan: Logical, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Logical> {
        if self.deferred.is_empty() {
            return Ok(plan);
        }
        for id in exprs.into_iter().flat_map(Expr::columns) {
            let Some(deferred) = self.deferred.remove(&id) else { continue };
            plan = self.nested(|binder| binder.attach(plan, deferred.exprs()))?;
            plan = match deferred {
                Deferred::Subquery { kind, plan: subquery, condition, .. } => plan.join(kind, *subquery, condition),
                Deferred::Alongside(_) => plan,
                Deferred::Computed(column, expr) => plan.extend(vec![(column, expr)]),
            };
        }
        Ok(plan)
    }
}
