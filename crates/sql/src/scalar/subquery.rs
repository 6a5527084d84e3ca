//! Subqueries in expressions.
//!
//! An expression holds no plans. A subquery is bound to a column, and its plan is set aside as [`Deferred`]. Whoever
//! puts an expression into a plan first calls [`Binder::attach`], which joins in what that expression waits for. So a
//! subquery lands just beneath its first use: under the grouping if it is in an aggregate's argument, and over it
//! if it is in HAVING.

use expr::{Column, Expr};
use model::{Result, SqlError, Type};
use plan::logical::{JoinKind, Logical};

use crate::binder::Binder;
use crate::deferred::Deferred;
use crate::scope::{Clause, columns_of};
use crate::syntax::ast;

impl Binder<'_> {
    pub(super) fn subquery(&mut self, query: &ast::Query) -> Result<(Logical, Vec<Column>)> {
        let (plan, fields) = self.named_subquery(query)?;
        Ok((plan, columns_of(&fields)))
    }

    pub fn check_subquery_is_allowed(&mut self) -> Result<()> {
        if let clause @ (Clause::Check | Clause::Default | Clause::Argument | Clause::Transform | Clause::CopyWhere) =
            self.level().clause
        {
            return Err(SqlError::unsupported(format!("a subquery in {}", clause.name())));
        }
        self.size.count_join()
    }

    fn named_subquery(&mut self, query: &ast::Query) -> Result<(Logical, Vec<crate::scope::Field>)> {
        self.check_subquery_is_allowed()?;
        let around = std::mem::take(&mut self.calls.has_count_drawn_once);
        let rows = self.beyond_row_locks(|binder| binder.perhaps_unneeded(|binder| binder.query(query)));
        let (plan, fields) = self.materialize(rows?)?;
        self.check_counts_are_redrawn(&plan)?;
        self.calls.has_count_drawn_once = around;
        self.modifiers.of_subquery = fields.first().and_then(|field| self.columns.modifier(field.column));
        self.modifiers.note_subquery(fields.first().map(|field| field.column));
        Ok((plan, fields))
    }

    /// The columns of a subquery that may have one row at most.
    pub(super) fn subquery_row(&mut self, query: &ast::Query) -> Result<Vec<Expr>> {
        let (plan, fields) = self.named_subquery(query)?;
        self.output_names.note_subquery(query.id(), fields.first().map(|field| field.name.as_str()));
        // Fresh columns, which carry the outputs' names.
        let renamed: Vec<_> =
            fields.iter().map(|field| (self.columns.add(&field.name, field.column.ty), field.column.into())).collect();
        let columns: Vec<Column> = renamed.iter().map(|(column, _)| *column).collect();
        renamed.iter().for_each(|(column, value)| self.collations.note(*column, value));
        Ok(self.defer_subquery(JoinKind::Single, plan.project(renamed), &columns))
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let outer = self.only_exists.take();
        if let ast::Body::Select(select) = &query.body {
            self.only_exists = Some(select.id());
        }
        let bound = self.subquery(query);
        self.only_exists = outer;
        let (plan, _) = bound?;
        // PostgreSQL evaluates such a call for no row, one or many, depending on the subquery's form.
        let mut moves_sequence = false;
        plan.visit(&mut |node| moves_sequence |= node.exprs().into_iter().any(Expr::moves_sequence));
        if moves_sequence {
            return Err(SqlError::unsupported("nextval or setval inside EXISTS"));
        }
        Ok(self.mark(plan, Expr::TRUE))
    }

    pub(super) fn mark(&mut self, plan: Logical, test: Expr) -> Expr {
        let mark = self.columns.add("subquery", Type::Bool);
        self.defer_subquery(JoinKind::Mark { mark, test }, plan, &[mark]).remove(0)
    }

    /// An expression that can be repeated and still give one value for each row.
    pub fn evaluated_once(&mut self, expr: Expr) -> Expr {
        if !expr.is_volatile() {
            return expr;
        }
        let column = self.columns.add("?column?", expr.ty());
        self.collations.note(column, &expr);
        self.deferred.insert(column.id, Deferred::Computed(column, expr));
        column.into()
    }

    /// Adds to a plan the columns that these expressions are waiting for.
    pub fn attach<'e>(&mut self, mut plan: Logical, exprs: impl IntoIterator<Item = &'e Expr>) -> Result<Logical> {
        if self.deferred.is_empty() {
            return Ok(plan);
        }
        // A condition is written before what it guards, so in this order a guard has the columns that it tests.
        let mut used = Vec::new();
        exprs.into_iter().for_each(|expr| expr.visit(&mut |part| used.extend(part.as_column())));
        for Column { id, .. } in used {
            let Some(deferred) = self.deferred.remove(&id) else { continue };
            plan = self.nested(|binder| binder.attach(plan, deferred.exprs()))?;
            plan = match deferred {
                Deferred::Subquery { kind, plan: subquery } => {
                    self.as_calling_rows(plan, &subquery)?.join(kind, *subquery, Expr::TRUE)
                }
                Deferred::Alongside(_) => plan,
                Deferred::Computed(column, expr) => plan.extend(vec![(column, expr)]),
            };
        }
        Ok(plan)
    }
}
