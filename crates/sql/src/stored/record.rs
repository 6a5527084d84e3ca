//! What the names and literals of a syntax tree turned out to mean, noted while it is bound.
//!
//! Nodes are told apart by their ids, so the tree that is written must be the one that was bound, and not a copy.
//!
//! A quoted literal takes its type from the construct around it. If reading it then needs the session, `expr` leaves a
//! cast of the untyped text. So when such a construct has been bound, the casts in it are evaluated, and matched by
//! their text with the literals that were still untyped. Each use of a text, copies included, must have a cast to one
//! and the same type. Otherwise there is no telling which literal is the moment, and the definition is refused.

use expr::{Context, Expr};
use itertools::Itertools;
use model::{Registry, Result, Type};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::query::Rows;
use crate::recorder::{Mark, Untyped, untyped_text};
use crate::refusal::refuse;
use crate::scope::{Clause, Source, WholeRow};
use crate::set_functions::returns_set;
use crate::syntax::ast;

/// The text and the type, if this is a literal that cannot be read without the session.
fn session_literal(expr: &Expr) -> Option<(&str, Type)> {
    let Expr::Cast { input, to, .. } = expr else { return None };
    let text = untyped_text(input)?;
    let is_of_session = match to.element().unwrap_or(*to) {
        Type::Enum(_) => true,
        Type::Reg(registry) => is_stored_by_oid(registry),
        _ => expr::is_read_by_settings(*to),
    };
    is_of_session.then_some((text, *to))
}

/// The parts of the name in the text of a `regproc` or a `regprocedure`.
fn function_name_in(text: &str) -> Option<Vec<String>> {
    crate::syntax::parse_name(text.split('(').next()?).ok()
}

/// Whether the name of such an object may come to find another, by a rename, a drop or the search path.
fn is_stored_by_oid(registry: Registry) -> bool {
    match registry {
        Registry::Class | Registry::Type | Registry::Role | Registry::Namespace => true,
        // A function's name is kept, since a later release may give a built-in one another oid.
        Registry::Proc | Registry::Procedure => false,
    }
}

/// Whether binding moves the node's operands out of its expression, into the plan.
fn has_operands_in_plan(node: &ast::Expr) -> bool {
    match &node.kind {
        ast::ExprKind::Call(call) => returns_set(&call.name),
        ast::ExprKind::Quantified { set: ast::QuantifiedSet::Array(_), .. } => true,
        _ => false,
    }
}

impl Binder<'_> {
    pub fn record_whole_row(&mut self, node: &ast::Expr, source: &Source) -> Result<()> {
        let has_own_names =
            source.row != WholeRow::OfJoin && source.fields.iter().map(|field| &field.name).all_unique();
        refuse(self.recorder.is_on() && !has_own_names, "storing a whole row of a join, or of repeated columns,")?;
        refuse(
            self.recorder.is_on() && self.levels.iter().any(|level| level.clause == Clause::Check),
            "a whole row in a check",
        )?;
        self.recorder.note(|recorded| drop(recorded.whole_rows.insert(node.id(), source.clone())));
        Ok(())
    }

    /// Notes the type of a value whose fields a step takes.
    pub fn record_row_type(&mut self, step: &ast::Access, row: &Expr) {
        if let Some(relation) = self.shapes.shape_of(row.ty()).and_then(|shape| shape.relation) {
            self.recorder.note(|recorded| {
                if !recorded.aliased_rows.contains(&row.ty()) {
                    recorded.row_types.extend(step.id().map(|step| (step, relation)));
                }
            });
        }
    }

    /// Release 0.5 kept an interval's literal as it was written. It is read in the default style, whatever the session's is.
    pub fn read_stored_intervals(&self, value: &mut Expr) {
        if self.environment.context().interval_style == Context::default().interval_style || !self.is_in_stored_text() {
            return;
        }
        value.replace(&mut |part| {
            let (_, ty) = session_literal(part).filter(|(_, ty)| ty.element().unwrap_or(*ty) == Type::Interval)?;
            Some(Expr::Literal(expr::evaluate_constant(part, &Context::default()).ok()?, ty))
        });
    }

    /// Notes the literals in a row of VALUES, or in the outputs of a set operation's arm, once they have their types.
    pub fn record_row<'e>(&mut self, row: impl IntoIterator<Item = &'e mut Expr>) -> Result<()> {
        if !self.recorder.is_on() {
            return Ok(());
        }
        row.into_iter().enumerate().try_for_each(|(position, value)| self.read_literals_of(Some(position), value))
    }

    /// Notes a FROM item that was begun at `start`. No literal in it is left untyped.
    pub fn record_source(
        &mut self,
        start: Mark,
        item: &ast::FromItem,
        plan: &mut Logical,
        source: &Source,
    ) -> Result<()> {
        let Some(recorded) = self.recorder.recorded_if_on() else { return Ok(()) };
        recorded.sources.insert(item.id(), source.clone());
        let literals = recorded.untyped.split_off(start.untyped);
        if !literals.is_empty() {
            self.read_literals_in_plan(plan)?;
        }
        self.recorder.recorded().settle(literals, start.readings).map(drop)
    }

    /// Notes the literals in an operand that has its type, before it is cloned or moves into the plan.
    pub fn record_operand(&mut self, operand: &mut Expr) -> Result<()> {
        if self.recorder.is_on() { self.read_literals(operand) } else { Ok(()) }
    }

    pub fn record_used_windows(&mut self, select: &ast::Select) {
        let names = std::mem::take(&mut self.level().used_windows);
        self.recorder.note(|recorded| drop(recorded.used_windows.insert(select.id(), names)));
    }

    /// Notes the literals in an expression that binding is about to replace by its value.
    pub fn record_evaluation(&mut self, expr: &Expr) -> Result<()> {
        if self.recorder.is_on() { self.read_literals(&mut expr.clone()) } else { Ok(()) }
    }

    pub fn record_scalar(&mut self, node: &ast::Expr, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        if !self.recorder.is_on() {
            return bind(self);
        }
        let start = self.recorder.mark();
        let mut bound = bind(self)?;
        let recorded = self.recorder.recorded();
        if let (ast::ExprKind::Column(_), Expr::Column(column)) = (&node.kind, &bound) {
            recorded.columns.insert(node.id(), *column);
        }
        recorded.untyped.extend(Untyped::of(node));
        if bound.ty() == Type::Unknown || recorded.untyped.len() == start.untyped {
            return Ok(bound);
        }
        let literals = recorded.untyped.split_off(start.untyped);
        self.read_literals(&mut bound)?;
        let recorded = self.recorder.recorded();
        let others = recorded.settle(literals, start.readings)?;
        if has_operands_in_plan(node) {
            recorded.in_plan.extend(others);
        }
        Ok(bound)
    }

    /// Binds a part of a node that gives its literals their types by itself, as each WHEN of a simple CASE does.
    pub fn record_part(&mut self, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<Expr> {
        let start = self.recorder.mark();
        let mut bound = bind(self)?;
        if self.recorder.is_on() {
            let literals = self.recorder.recorded().untyped.split_off(start.untyped);
            self.read_literals(&mut bound)?;
            self.recorder.recorded().settle(literals, start.readings)?;
        }
        Ok(bound)
    }

    /// Binds an expression together with the coercion that its place applies to it.
    pub(super) fn record_literals(&mut self, bind: impl FnOnce(&mut Self) -> Result<Expr>) -> Result<()> {
        let mut bound = bind(self)?;
        self.read_literals(&mut bound)?;
        let recorded = self.recorder.recorded();
        let literals = std::mem::take(&mut recorded.untyped);
        recorded.settle(literals, 0).map(drop)
    }

    pub fn record_query(&mut self, bind: impl FnOnce(&mut Self) -> Result<Rows>) -> Result<Rows> {
        if !self.recorder.is_on() {
            return bind(self);
        }
        let start = self.recorder.mark();
        let mut rows = bind(self)?;
        self.read_literals_in_plan(&mut rows.plan)?;
        rows.outputs.iter_mut().try_for_each(|(_, output)| self.read_literals(output))?;
        let recorded = self.recorder.recorded();
        let (mut others, mut literals): (Vec<_>, Vec<_>) =
            recorded.untyped.drain(start.untyped..).partition(|literal| literal.is_output);
        literals.extend(recorded.in_plan.split_off(start.in_plan));
        others.extend(recorded.settle(literals, start.readings)?);
        // A set operation around the query gives these their types.
        let is_still_untyped = |literal: &Untyped| {
            let output = literal.column.and_then(|position| rows.outputs.get(position));
            output.is_some_and(|(_, output)| untyped_text(output) == Some(&literal.text))
        };
        recorded
            .untyped
            .extend(others.into_iter().filter(is_still_untyped).map(|literal| Untyped { is_output: false, ..literal }));
        Ok(rows)
    }

    /// Binds a view that the definition reads. Its names and literals are not the definition's.
    pub fn unrecorded<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<(Logical, T)>) -> Result<(Logical, T)> {
        let Some(recorded) = self.recorder.stop() else { return bind(self) };
        let bound = bind(self);
        let first_reading = recorded.readings.len();
        self.recorder.start(recorded);
        let (mut plan, rest) = bound?;
        self.read_literals_in_plan(&mut plan)?;
        self.recorder.recorded().readings.truncate(first_reading);
        Ok((plan, rest))
    }

    fn read_literals_in_plan(&mut self, plan: &mut Logical) -> Result<()> {
        let mut outcome = Ok(());
        plan.visit_mut(&mut |node| {
            if outcome.is_ok() {
                outcome = node.exprs_mut().into_iter().try_for_each(|expr| self.read_literals(expr));
            }
        });
        outcome
    }

    fn read_literals(&mut self, expr: &mut Expr) -> Result<()> {
        self.read_literals_of(None, expr)
    }

    /// A `regproc` constant is stored by its name, which could later find another of the users' functions.
    fn names_users_function(&self, expr: &Expr) -> bool {
        let Expr::Cast { input, to: Type::Reg(Registry::Proc | Registry::Procedure), .. } = expr else { return false };
        let name = untyped_text(input).filter(|text| self.has_users_namesake(text)).and_then(function_name_in);
        name.is_some_and(|name| !self.candidate_routines(&name.join(".")).is_ok_and(|found| found.is_empty()))
    }

    /// Whether a user's function has the name in this text of a `regproc` or a `regprocedure`.
    pub(crate) fn has_users_namesake(&self, text: &str) -> bool {
        let name = function_name_in(text).and_then(|mut name| name.pop());
        name.is_some_and(|name| self.catalog.routines_named(&name).next().is_some())
    }

    /// Replaces each literal that needs the session by its value, so that it is noted only once.
    fn read_literals_of(&mut self, column: Option<usize>, expr: &mut Expr) -> Result<()> {
        let mut names_function = false;
        expr.visit(&mut |part| names_function |= self.names_users_function(part));
        refuse(names_function, "a regproc constant of a user's function in a view, a default or a check")?;
        let mut outcome = Ok(());
        expr.replace(&mut |part| {
            let (text, ty) = session_literal(part)?;
            let value = self.evaluate_constant(part.clone());
            let value = value.map_err(|error| outcome = Err(error)).ok()?;
            self.recorder.recorded().readings.push(((text.to_owned(), column), (value.clone(), ty)));
            Some(Expr::Literal(value, ty))
        });
        outcome
    }
}
