//! Puts the body of a SQL function in place of its call.
//!
//! A body without FROM becomes an expression of the arguments. Any other becomes a subquery, whose first FROM item
//! computes the arguments. The body's names are looked up with the caller's search path and rights, even in a view.

use std::collections::HashSet;
use std::sync::Arc;

use expr::{Coercion, Collation, Column, Expr, Operator};
use itertools::Itertools;
use model::catalog::{Language, Parameter, Routine, Volatility};
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::{JoinKind, Logical};

use super::lookup::Call;
use super::once;
use crate::Statement;
use crate::binder::Binder;
use crate::invocation::Callee;
use crate::mentions::{ClosedCall, Mention, sealed};
use crate::node_id::NodeId;
use crate::query::Rows;
use crate::refusal::refuse;
use crate::scalar::{coerce_or, is_null, not};
use crate::scope::Clause;
use crate::syntax::{ast, parse};
use crate::variables::{Content, NameConflict, Variable, Variables};

/// A body that has been bound. Its outputs have the types of the function's result.
pub(super) struct Body {
    pub rows: Rows,
    /// The columns that stand for some of the arguments, with their values.
    pub stand_ins: Vec<(Column, Expr)>,
    /// Whether a strict function is called at all.
    pub is_called: Expr,
}

impl Body {
    pub fn new(rows: Rows) -> Self {
        Self { rows, stand_ins: Vec::new(), is_called: Expr::TRUE }
    }
}

fn wrong_result(routine: &Routine, detail: String) -> SqlError {
    let message = format!("return type mismatch in function \"{}\"", routine.name.name);
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message).detail(detail)
}

/// The body of a function that is one query and nothing more.
fn single_query(Callee { routine, columns, .. }: &Callee) -> Result<Option<Box<ast::Query>>> {
    let returns_nothing = matches!(columns.as_slice(), [] | [(_, Type::Void)]);
    if routine.language != Language::Sql || routine.is_procedure || returns_nothing {
        return Ok(None);
    }
    Ok(<[_; 1]>::try_from(parse(&routine.body)?).ok().and_then(|[only]| only.into_query()))
}

/// An output of a query without FROM, unless that would evaluate something volatile twice.
pub(super) fn as_expression(rows: &Rows, position: usize) -> Option<Expr> {
    let mut value = rows.outputs[position].1.clone();
    let mut plan = &rows.plan;
    while let Logical::Project { input, exprs } = plan {
        let definition = |part: &Expr| exprs.iter().find(|(column, _)| part.as_column() == Some(*column));
        let mut volatile = Vec::new();
        value.visit(&mut |part| {
            volatile.extend(definition(part).filter(|(_, it)| it.is_volatile()).map(|(it, _)| it.id))
        });
        if !volatile.iter().all_unique() {
            return None;
        }
        value.replace(&mut |part| definition(part).map(|(_, expr)| expr.clone()));
        plan = input;
    }
    (*plan == Logical::unit()).then_some(value)
}

/// Whether PostgreSQL leaves this body out of its caller, since it is less immutable or less strict than it was declared.
fn stays_a_call(call: &Call, body: &Expr, nested: &[ClosedCall], has_stable_value: bool) -> bool {
    // Constant arguments are in the body already, and have no say. Nor has the body of a call that it does not inline.
    let mut body = body.clone();
    let mut takes_nulls = false;
    body.replace(&mut |part| {
        if call.arguments.contains(part) {
            return Some(Expr::null(part.ty()));
        }
        takes_nulls |=
            matches!(part, Expr::Case { .. } | Expr::Coalesce(_) | Expr::And(_) | Expr::Or(_) | Expr::IsNull(_));
        nested.iter().any(|it| it.is_immutable && it.value == *part).then(|| Expr::null(part.ty()))
    });
    let mut is_stable = has_stable_value || !body.is_immutable();
    // Joining a text with another type is stable, whatever that type is.
    body.visit(&mut |part| {
        if let Some((Operator::Concatenate, args)) = part.as_operation() {
            is_stable |= args
                .iter()
                .any(|it| matches!(it, Expr::Cast { input, explicit: false, .. } if !input.ty().is_string()));
        }
    });
    let routine = &call.callee.routine;
    routine.volatility == Volatility::Immutable && is_stable || routine.is_strict && takes_nulls
}

pub(super) fn only_if(is_called: Expr, value: Expr) -> Expr {
    if is_called == Expr::TRUE {
        return value;
    }
    let otherwise = Box::new(Expr::null(value.ty()));
    Expr::Case { branches: vec![(is_called, value)], otherwise }
}

/// Whether two runs may give other rows. A failure is volatile only so that the planner leaves it in its place.
/// The volatile counts of LIMIT and OFFSET are left out, since they see to being computed for each outer row.
fn varies(plan: &Logical, binder: &Binder) -> bool {
    let mut varies = false;
    plan.visit(&mut |node| {
        if !binder.is_drawn_count(node) {
            varies |= node.exprs().into_iter().any(Expr::has_varying_call);
        }
    });
    varies
}

pub(super) fn first_row(plan: Logical) -> Logical {
    if plan.has_at_most_one_row() { plan } else { Logical::Limit { input: Box::new(plan), offset: 0, limit: Some(1) } }
}

impl Binder<'_> {
    pub(super) fn inline_value(&mut self, call: &Call) -> Result<Option<Expr>> {
        let allows_subqueries = !matches!(self.level().clause, Clause::Default | Clause::Argument);
        let Some(query) = self.inlinable(call)? else { return Ok(None) };
        let has_from = !matches!(&query.body, ast::Body::Select(select) if select.from.is_empty());
        // Such a call must see what earlier ones have written.
        let needs_its_own_view = call.is_made_once && call.callee.routine.volatility == Volatility::Volatile;
        if has_from && (!allows_subqueries || needs_its_own_view && self.calls.are_made_first) {
            return Ok(None);
        }
        // PostgreSQL makes such a call while it plans, whatever its body reads, and a new table's columns can show that.
        let must_fold = self.modifiers.make_a_table
            && self.modifiers.is_in_choice
            && self.calls.are_made_first
            && call.callee.routine.volatility == Volatility::Immutable
            && call.arguments.iter().all(|argument| argument.columns().is_empty() && argument.is_immutable());
        if must_fold && has_from {
            return Ok(None);
        }
        let stable_values = self.modifiers.stable_values;
        let has_grouping_sets = self.level().mentions.is_kept || self.calls.closed_in_body.is_some();
        let outer = std::mem::replace(&mut self.calls.closed_in_body, (has_grouping_sets && !has_from).then(Vec::new));
        let body = self.body(call, &query);
        let mut closed = std::mem::replace(&mut self.calls.closed_in_body, outer).unwrap_or_default();
        let body = body?;
        let value = as_expression(&body.rows, 0);
        // Each call that is made first has the statement bound again, so a body that folds by itself is inlined.
        if must_fold
            && !(value.as_ref().is_some_and(Expr::is_immutable) && self.modifiers.stable_values == stable_values)
        {
            self.modifiers.stable_values = stable_values;
            return Ok(None);
        }
        if let Some(value) = value {
            let routine = &call.callee.routine;
            let has_stable_value = self.modifiers.stable_values > stable_values;
            let is_closed = has_grouping_sets
                && (!query.is_simple_expression() || stays_a_call(call, &value, &closed, has_stable_value));
            let value = only_if(body.is_called, value);
            for part in closed.iter_mut().flat_map(|it| it.arguments.iter_mut().chain([&mut it.value])) {
                part.replace(&mut |it| {
                    Some(body.stand_ins.iter().find(|own| it.as_column() == Some(own.0))?.1.clone())
                });
            }
            let mut value = self.substitute(value, body.stand_ins)?;
            self.mention(|| Mention::Function(routine.id));
            if is_closed {
                value = sealed(routine.id, value);
                let is_immutable =
                    routine.volatility == Volatility::Immutable && call.arguments.iter().all(Expr::is_immutable);
                closed = vec![ClosedCall { value: value.clone(), arguments: call.arguments.clone(), is_immutable }];
            }
            match self.level().mentions.is_kept {
                true => self.level().mentions.closed_calls.extend(closed),
                false => self.calls.closed_in_body.iter_mut().for_each(|all| all.append(&mut closed)),
            }
            return Ok(Some(value));
        }
        self.value_of_subquery(call, body).map(Some)
    }

    /// A check may hold no subquery of its own, but its functions may read tables.
    pub(super) fn check_query_of_call_is_allowed(&mut self) -> Result<()> {
        if self.level().clause == Clause::Check { self.size.count_join() } else { self.check_subquery_is_allowed() }
    }

    pub(super) fn value_of_subquery(&mut self, call: &Call, body: Body) -> Result<Expr> {
        self.check_query_of_call_is_allowed()?;
        let (plan, columns) = self.as_subquery(call, body, false)?;
        let value = self.columns.add(&call.callee.routine.name.name, columns[0].ty);
        if !value.ty.has_records() {
            self.collations.note_as(value, call.callee.collation);
        }
        let plan = plan.project(vec![(value, columns[0].into())]);
        Ok(self.defer_subquery(JoinKind::Single, plan, &[value]).remove(0))
    }

    pub(super) fn inline_rows(&mut self, call: &Call) -> Result<Option<(Logical, Vec<Column>)>> {
        let Some(query) = self.inlinable(call)? else { return self.inline_returned_query(call) };
        self.size.count_join()?;
        let is_merged = self.is_merged(call);
        let body = self.body(call, &query)?;
        let (plan, columns) = self.as_subquery(call, body, is_merged)?;
        Ok(Some(match call.callee.routine.returns_set {
            true => (plan, columns),
            false => (Logical::unit().join(JoinKind::Left, plan, Expr::TRUE), columns),
        }))
    }

    /// In PostgreSQL, a volatile function sees the rows that its statement has written so far.
    pub fn check_volatile_reads(&self, statement: &Statement) -> Result<()> {
        let write = match statement {
            Statement::Explain { statement, .. } => return self.check_volatile_reads(statement),
            Statement::Write(write) if write.shows_calls_its_rows() => write,
            _ => return Ok(()),
        };
        let is_written = |table| write.targets.iter().any(|target| target.root == table);
        let may_follow_a_row = |is_read_once: bool| !is_read_once || write.query.root.has_successive_parts();
        if self.calls.volatile_reads.iter().any(|&(table, once)| is_written(table) && may_follow_a_row(once)) {
            return Err(SqlError::unsupported(
                "reading a table in a volatile function, while its caller writes that table",
            )
            .hint("Declare the function STABLE."));
        }
        Ok(())
    }

    /// Fails if a function that is one query could not be inlined.
    pub fn check_body(&self, callee: Callee) -> Result<()> {
        let Some(query) = single_query(&callee)? else { return Ok(()) };
        let mut binder = self.describing();
        let mut arguments = Vec::new();
        for parameter in callee.routine.inputs() {
            arguments.push(binder.columns.add(&parameter.name, parameter.ty.given(None)?).into());
        }
        binder.body(&Call { callee, arguments, is_made_once: false, output_arguments: Vec::new() }, &query).map(drop)
    }

    /// Whether the names in a function's body can be looked up now, as the statement's own are.
    pub(super) fn may_see_into(&self, call: &Call) -> bool {
        let routine = &call.callee.routine;
        let has_its_frame = self.calls.frame.as_ref().is_some_and(|frame| frame.routine == routine.id);
        let needs_its_own_session = (routine.is_security_definer || !routine.settings.is_empty()) && !has_its_frame;
        // A definition keeps only the call, and a recursion ends only when it is run.
        let stays_a_call = self.calls.are_only_defined || self.calls.inlining.contains(&routine.id);
        !needs_its_own_session && !stays_a_call && !self.may_follow_path_change()
    }

    fn inlinable(&self, call: &Call) -> Result<Option<Box<ast::Query>>> {
        let callee = &call.callee;
        if !self.may_see_into(call) {
            return Ok(None);
        }
        // A dump is restored without a search path. A check whose function needs one fails only if a row comes to it.
        let is_in_check = self.levels.last().is_some_and(|level| level.clause == Clause::Check);
        let lacks_name = |error: SqlError| {
            matches!(
                error.state,
                SqlState::UNDEFINED_FUNCTION | SqlState::UNDEFINED_TABLE | SqlState::INVALID_SCHEMA_NAME
            )
        };
        if is_in_check
            && !self.environment.checks_function_bodies()
            && self.check_body(callee.clone()).is_err_and(lacks_name)
        {
            return Ok(None);
        }
        single_query(callee)
    }

    /// Gives a column or a constant for each argument, and tells the body how to compute the new columns.
    pub(super) fn stand_ins(&mut self, call: &Call, body: &mut Body) -> Result<Vec<Expr>> {
        let routine = &call.callee.routine;
        let mut conditions = Vec::new();
        let mut values = Vec::new();
        for (parameter, argument) in routine.inputs().zip(&call.arguments) {
            let mut value = self.copy_of(argument)?;
            let is_constant = value.columns().is_empty() && !value.is_volatile();
            // The body may group by one of two parameters that are given the same column.
            if !is_constant && (value.as_column().is_none() || self.deferred.any_in(&value) || values.contains(&value))
            {
                let column = self.columns.add(&parameter.name, value.ty());
                self.collations.note(column, &value);
                body.stand_ins.push((column, std::mem::replace(&mut value, column.into())));
            }
            if routine.is_strict && !matches!(&value, Expr::Literal(literal, _) if *literal != Value::Null) {
                conditions.push(not(is_null(value.clone())));
            }
            values.push(value);
        }
        body.is_called = Expr::all(conditions);
        Ok(values)
    }

    /// Binds one of the queries of a function's body.
    pub(super) fn query_in_body(
        &mut self,
        call: &Call,
        query: &ast::Query,
        variables: Variables,
        made_once: HashSet<NodeId>,
    ) -> Result<Rows> {
        let routine = &call.callee.routine;
        let outer = (
            std::mem::replace(&mut self.calls.variables, Arc::new(variables)),
            std::mem::replace(&mut self.calls.made_once, made_once),
            std::mem::take(&mut self.views),
            std::mem::take(&mut self.policies),
        );
        let tables_before = self.calls.tables_read.len();
        self.calls.inlining.push(routine.id);
        let rows = self.beyond_row_locks(|binder| binder.apart(|binder| binder.perhaps_unneeded(|it| it.query(query))));
        self.calls.inlining.pop();
        (self.calls.variables, self.calls.made_once, self.views, self.policies) = outer;
        self.calls.tables_read.extend(rows.iter().flat_map(|rows| crate::state_read_in(&rows.plan)));
        if routine.volatility == Volatility::Volatile {
            let tables =
                self.calls.tables_read[tables_before..].iter().filter(|id| self.catalog.root_table(**id).is_some());
            self.calls.volatile_reads.extend(tables.map(|table| (*table, call.is_made_once && routine.returns_set)));
        }
        rows
    }

    fn body(&mut self, call: &Call, query: &ast::Query) -> Result<Body> {
        let routine = &call.callee.routine;
        let mut body = Body::new(Rows { plan: Logical::unit(), outputs: Vec::new() });
        let variable = |(parameter, value): (&Parameter, Expr)| Variable {
            directories: Default::default(),
            name: parameter.name.clone(),
            label: Some(routine.name.name.clone()),
            content: Content::Scalar(value),
            types: Vec::new(),
        };
        let list: Vec<_> = routine.inputs().zip(self.stand_ins(call, &mut body)?).map(variable).collect();
        // Each parameter has the call's collation. Beside a record, whose fields have no part in that, each keeps its argument's.
        let has_record = call.arguments.iter().any(|it| it.ty().has_records());
        let collation = if has_record { Collation::Default } else { call.callee.collation };
        let variables = Variables {
            numbered: list.len(),
            list,
            on_conflict: NameConflict::UseColumn,
            collation,
            ..Variables::default()
        };
        let mut made_once = HashSet::new();
        if call.is_made_once && body.is_called == Expr::TRUE {
            made_once = once::calls_in_body(query, &self.catalog);
        }
        let mut rows = self.query_in_body(call, query, variables, made_once)?;
        // As in PostgreSQL, an only output that is a row is the function's whole row.
        if let [(_, record)] = rows.outputs.as_slice()
            && self.shapes.shape_of(record.ty()).is_some_and(|shape| shape.fields.len() == call.callee.columns.len())
            && call.callee.returns_row()
        {
            rows.outputs = self.fields_of(record)?;
        }
        if rows.outputs.len() != call.callee.columns.len() {
            let counts = format!("{} columns, not {}", rows.outputs.len(), call.callee.columns.len());
            return Err(wrong_result(routine, format!("Its final statement returns {counts}.")));
        }
        for ((_, output), (_, ty)) in rows.outputs.iter_mut().zip(&call.callee.columns) {
            let mismatch = |from| wrong_result(routine, format!("Its final statement returns {from} instead of {ty}."));
            let value = crate::scalar::resolve_unknown(std::mem::replace(output, Expr::TRUE))?;
            *output = coerce_or(value, *ty, Coercion::Assignment, mismatch)?;
        }
        Ok(Body { rows, ..body })
    }

    pub(super) fn substitute(&mut self, mut value: Expr, stand_ins: Vec<(Column, Expr)>) -> Result<Expr> {
        let arguments: Vec<_> = stand_ins.into_iter().map(|(column, it)| (column, self.evaluated_once(it))).collect();
        let mut outcome = Ok(());
        value.replace(&mut |part| {
            let (_, argument) = arguments.iter().find(|(column, _)| part.as_column() == Some(*column))?;
            outcome.as_ref().ok()?;
            self.copy_of(argument).map_err(|error| outcome = Err(error)).ok()
        });
        outcome.and_then(|()| check_depth(&value, 0)).map(|()| value)
    }

    /// How many bodies are being inlined, and how many queries of the innermost are being bound.
    pub fn query_depth(&self) -> (usize, usize) {
        (self.calls.inlining.len(), self.levels.len())
    }

    pub(super) fn as_subquery(&mut self, call: &Call, body: Body, is_merged: bool) -> Result<(Logical, Vec<Column>)> {
        let Body { rows, stand_ins, is_called } = body;
        let outputs = rows.outputs.iter().map(|(name, output)| (name.as_str(), output.clone()));
        let (mut plan, columns) = self.project(rows.plan, outputs)?;
        if !call.callee.routine.returns_set {
            plan = first_row(plan);
        }
        if !stand_ins.is_empty() || is_called != Expr::TRUE {
            let depth = self.query_depth();
            self.calls.arguments.extend(stand_ins.iter().map(|(column, _)| (column.id, depth)));
            let arguments = self.attach(Logical::unit(), stand_ins.iter().map(|(_, value)| value))?;
            plan = arguments.project(stand_ins).filter(is_called).join(JoinKind::Inner, plan, Expr::TRUE);
        }
        // A subquery is computed once for all the rows that have equal arguments.
        refuse(varies(&plan, self) && !call.is_made_once, "calling a function that is a volatile query for each row")?;
        // The arguments' own columns may be among the outputs, and each column is made in one place.
        let renamed: Vec<_> = columns.iter().map(|it| (self.column_like(*it), Expr::Column(*it))).collect();
        if !is_merged {
            self.columns.always_computed.extend(renamed.iter().map(|(column, _)| column.id));
        }
        let columns = renamed.iter().map(|(column, _)| *column).collect();
        Ok((plan.project(renamed), columns))
    }

    /// Whether PostgreSQL too puts the body in the place of a call in FROM.
    fn is_merged(&self, Call { callee, arguments, .. }: &Call) -> bool {
        let routine = &callee.routine;
        routine.returns_set
            && !routine.is_strict
            && routine.volatility != Volatility::Volatile
            && !arguments.iter().any(|argument| argument.is_volatile() || self.deferred.any_in(argument))
    }
}

/// Nested calls stack their bodies, so the result can be deeper than anything that was written.
fn check_depth(expr: &Expr, depth: usize) -> Result<()> {
    if depth > ast::MAX_DEPTH {
        return Err(crate::syntax::too_complex());
    }
    expr.children().into_iter().try_for_each(|child| check_depth(child, depth + 1))
}
