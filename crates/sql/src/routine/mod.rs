//! Calls of the functions and procedures that users define.
//!
//! `lookup` finds which one a call means. A function that is a single query is then [inlined](inline), so it runs on the
//! segments like the rest of the plan. So does one that can be [compiled](compiled). Any other is
//! [interpreted](interpreted) on the coordinator.

mod borrowed;
mod calling_row;
mod compiled;
mod defining_calls;
mod earlier_effects;
mod earlier_values;
mod from_items;
mod guarded_calls;
mod inline;
mod interpreted;
mod joined_queries;
mod later_calls;
mod lookup;
mod once;
mod operands;
mod own_frame;
mod returned_query;
mod system_reads;
mod volatility;

pub use borrowed::is_borrowed;
use expr::{Column, Expr};
pub(crate) use lookup::as_column;
pub use lookup::callee_of;
use model::catalog::{Returns, Routine, SignatureType, Volatility};
use model::{ObjectId, Result, SqlError, SqlState};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::invocation::Repeats;
use crate::node_id::NodeId;
use crate::refusal::refuse;
use crate::scalar::round_time;
use crate::scope::{Clause, Field, Source, WholeRow};
use crate::syntax::ast;
use crate::variables::{NameConflict, Strictness};
use crate::{Parsed, Statement};

impl Binder<'_> {
    /// Takes what the session knows of a statement's variables and calls.
    pub fn begin_calls(&mut self, parsed: &Parsed) {
        if let Some(variables) = &parsed.variables {
            self.calls.variables = variables.clone();
        }
        // A policy calls today's functions, whatever the statement's moment.
        let today = self.environment.as_of().map_or(&self.catalog, |past| &past.drift.now);
        if self.catalog.routines().chain(today.routines()).next().is_some() {
            self.calls.made_once = once::calls_made_once(parsed.command(), &self.catalog);
            self.calls.are_made_first = self.environment.runs_calls();
            if self.calls.are_made_first {
                self.calls.computed_once = once::expressions_computed_once(parsed.command(), &self.catalog);
                self.calls.computed.clone_from(&parsed.earlier_values);
                self.calls.calls_defaults_first = self.calls_defaults_first(parsed);
                self.calls.inserts_one_row = calling_row::inserts_one_row(parsed);
                self.calls.undrawn_defaults = calling_row::undrawn_defaults(parsed.command());
            }
            self.calls.results = parsed.results.iter().rev().cloned().collect();
            self.calls.defining = 0..parsed.defining_calls;
            self.begin_later_calls(parsed);
        }
    }

    pub fn is_made_once(&self, call: &ast::Call) -> bool {
        self.calls.made_once.contains(&call.id())
    }

    /// Notes that an expression, which is yet to be bound, will be computed exactly once.
    pub fn note_computed_once(&mut self, expr: &ast::Expr) {
        self.calls.made_once.extend(once::in_expr(expr, &self.catalog).0);
    }

    /// Notes that a function of this name is called, and says whether a user has defined one.
    pub fn may_be_users(&mut self, name: &str) -> Result<bool> {
        self.calls.names.insert(name.rsplit('.').next().unwrap_or(name).to_owned());
        Ok(!self.candidate_routines(name)?.is_empty())
    }

    /// Binds a call in an expression, unless it is of a built-in function.
    pub fn user_function(&mut self, node: NodeId, name: &str, args: &[ast::Expr]) -> Result<Option<Expr>> {
        if !self.may_be_users(name)? {
            return Ok(None);
        }
        let awaited = self.awaited_results();
        let follows_effect = self.calls.are_made_first && self.calls.guarded_effects.others > 0;
        match self.resolve_call(node, name, args, false)? {
            lookup::Resolved::BuiltIn(value) => Ok(Some(value)),
            lookup::Resolved::Routine(call) => {
                let chosen = self.domain_of_polymorphic_result(&call.callee.routine, args);
                if let Some(domain) = self.domains_of_result(&call.callee.routine)?.pop().flatten().or(chosen) {
                    self.modifiers.domains_of_calls.insert(node, domain);
                }
                let outer = std::mem::replace(&mut self.calls.follows_planned_effect, follows_effect);
                let value = self.value_of_written_call(node, call, awaited);
                self.calls.follows_planned_effect = outer;
                self.within_domain_as(value?, chosen, Strictness::OfStoredRow).map(Some)
            }
        }
    }

    /// The domain that all of a call's `anyelement` arguments are known to have, if it returns that type.
    fn domain_of_polymorphic_result(&self, routine: &Routine, args: &[ast::Expr]) -> Option<ObjectId> {
        if routine.returns != Returns::Value(SignatureType::AnyElement) || routine.returns_set {
            return None;
        }
        let polymorphic = routine.inputs().zip(args).filter(|(parameter, _)| parameter.ty.is_polymorphic());
        let typed = polymorphic.filter(|(_, arg)| !matches!(arg.kind, ast::ExprKind::Literal(ast::Literal::Null)));
        crate::modifiers::agreed(typed.map(|(_, arg)| self.modifiers.of_node(arg)))?.domain
    }

    /// Binds a call in an expression, if a user's function replaces the built-in set-returning one.
    pub fn replacing_function(&mut self, node: NodeId, name: &str, args: &[Expr]) -> Result<Option<Expr>> {
        self.resolve_replacement(node, name, args)?.map(|call| self.value_of_call(call)).transpose()
    }

    fn repeats_of(&self, call: &lookup::Call) -> Repeats {
        let is_in_from =
            self.calls.inlining.is_empty() && self.levels.last().is_none_or(|level| level.clause == Clause::From);
        // One that returns no set may be an argument of a function that is called for each row of an earlier item.
        let is_alone = call.callee.routine.returns_set || self.levels.iter().all(|level| level.sources.is_empty());
        let has_constants = call.arguments.iter().all(|argument| self.needs_no_row(argument));
        let is_single = call.is_made_once && self.levels.iter().all(|level| level.clause != Clause::Values);
        match self.calls.is_beneath_sort || is_single || is_in_from && is_alone && has_constants {
            true => Repeats::ForFirstRow,
            false => Repeats::ForEachRow,
        }
    }

    /// Binds a call by `bind`, and notes what it reads if it is declared VOLATILE.
    fn noting_volatility<T>(
        &mut self,
        call: lookup::Call,
        bind: impl FnOnce(&mut Self, lookup::Call) -> Result<T>,
    ) -> Result<T> {
        let mut tables_before = self.calls.tables_read.len();
        self.note_state_named_in(&call.callee)?;
        if call.callee.routine.volatility != Volatility::Volatile {
            return bind(self, call);
        }
        self.calls.declared_volatile += 1;
        let repeats = self.repeats_of(&call);
        if call.is_made_once {
            self.calls
                .read_by_made_calls
                .extend(self.calls.tables_read[tables_before..].iter().map(|it| (*it, repeats)));
            tables_before = self.calls.tables_read.len();
        }
        let inner_calls = self.calls.read_by_volatile.len();
        let bound = bind(self, call)?;
        self.calls.read_by_volatile.truncate(inner_calls);
        self.calls.read_by_volatile.extend(self.calls.tables_read[tables_before..].iter().map(|it| (*it, repeats)));
        Ok(bound)
    }

    fn value_of_call(&mut self, call: lookup::Call) -> Result<Expr> {
        let domain = self.domains_of_result(&call.callee.routine)?.pop().flatten();
        let value = self.noting_volatility(call, Self::value_of_body)?;
        self.within_domain(value, domain)
    }

    /// One for each column of its result.
    fn domains_of_result(&self, routine: &Routine) -> Result<Vec<Option<ObjectId>>> {
        Ok(match routine.returns {
            Returns::Value(ty) => vec![ty.domain()],
            Returns::Outputs => routine.outputs().map(|output| output.ty.domain()).collect(),
            Returns::Row(id) => self.catalog.row_columns(id)?.iter().map(|column| column.domain).collect(),
        })
    }

    /// A column that the body is known to take from one of the same domain is left alone, so conditions can still pass it.
    fn within_domains(
        &mut self,
        plan: Logical,
        columns: &mut [Column],
        domains: &[Option<ObjectId>],
        strictness: Strictness,
    ) -> Result<Logical> {
        let mut checked = Vec::new();
        for (column, domain) in columns.iter_mut().zip(domains).filter(|(_, domain)| domain.is_some()) {
            if self.columns.declared_type(*column).domain != *domain {
                let value = self.within_domain_as((*column).into(), *domain, strictness)?;
                *column = self.columns.add_like(*column);
                checked.push((*column, value));
            }
        }
        Ok(if checked.is_empty() { plan } else { plan.extend(checked) })
    }

    fn value_of_body(&mut self, call: lookup::Call) -> Result<Expr> {
        refuse(call.callee.returns_row(), "calling a function that returns rows of several columns outside FROM")?;
        if call.callee.routine.returns_set {
            return self.interpreted_set(call);
        }
        let collation = call.callee.collation;
        if let Some(value) = self.drawn_default(&call)? {
            return Ok(self.result_under_collation(value, collation));
        }
        let value = self.for_calling_row(call, |binder, call| {
            if let Some(value) = binder.value_in_own_frame(&call)? {
                return Ok(value);
            }
            binder.inline_value(&call)?.map_or_else(|| binder.interpreted_value(call), Ok)
        })?;
        Ok(self.result_under_collation(value, collation))
    }

    /// Binds a call in FROM, unless it is of a built-in function.
    pub fn user_table_function(
        &mut self,
        node: NodeId,
        name: &str,
        args: &[ast::Expr],
        with_ordinality: bool,
        alias: Option<&ast::Alias>,
    ) -> Result<Option<(Logical, Source)>> {
        if !self.may_be_users(name)? {
            return Ok(None);
        }
        let resolved = self.in_clause(Clause::From, |it| it.resolve_call(node, name, args, false))?;
        self.rows_of_call(name, resolved, with_ordinality, alias).map(Some)
    }

    /// Binds a call in FROM, if a user's function replaces the built-in set-returning one.
    pub fn replacing_table_function(
        &mut self,
        node: NodeId,
        name: &str,
        args: &[Expr],
        with_ordinality: bool,
        alias: Option<&ast::Alias>,
    ) -> Result<Option<(Logical, Source)>> {
        let call = self.in_clause(Clause::From, |it| it.resolve_replacement(node, name, args))?;
        call.map(|call| self.rows_of_call(name, lookup::Resolved::Routine(call), with_ordinality, alias)).transpose()
    }

    fn rows_of_call(
        &mut self,
        name: &str,
        resolved: lookup::Resolved,
        with_ordinality: bool,
        alias: Option<&ast::Alias>,
    ) -> Result<(Logical, Source)> {
        let own_name = name.rsplit('.').next().unwrap_or(name);
        let value_name = alias.map_or(own_name, |alias| &alias.name);
        let mut relation = None;
        let (plan, columns, mut names) = match resolved {
            lookup::Resolved::BuiltIn(value) => {
                let (plan, columns) =
                    self.project(Logical::unit(), [(name, value), ("ordinality", Expr::bigint(1))])?;
                (plan, columns, vec![value_name.to_owned()])
            }
            lookup::Resolved::Routine(call) => {
                if let Returns::Row(id) = call.callee.routine.returns {
                    relation = Some(id);
                }
                let named = |(name, _): &(String, _)| if name.is_empty() { value_name } else { name }.to_owned();
                let names = call.callee.columns.iter().map(named).collect();
                let row_type = call.callee.routine.row_type();
                let domains = self.domains_of_result(&call.callee.routine)?;
                let collation = self.collations_of_result(&call.callee)?;
                let (plan, mut columns) = self.noting_volatility(call, |binder, call| {
                    let inlined = if with_ordinality { None } else { binder.inline_rows(&call)? };
                    inlined.map_or_else(|| binder.interpreted_rows(call), Ok)
                })?;
                let is_of_table = row_type.and_then(|id| self.catalog.get(id)).is_some_and(|it| !it.is_composite());
                let strictness = if is_of_table { Strictness::OfStoredRow } else { Strictness::Full };
                let plan = self.within_domains(plan, &mut columns, &domains, strictness)?;
                let plan = self.as_declared(plan, &mut columns, &domains, row_type)?;
                columns.iter().zip(collation).for_each(|(column, it)| self.give_collation(*column, it));
                (plan, columns, names)
            }
        };
        let row = match relation {
            _ if with_ordinality => WholeRow::Anonymous,
            Some(id) => WholeRow::OfResult(id),
            None if names.len() == 1 => WholeRow::Scalar,
            None => WholeRow::Anonymous,
        };
        names.extend(with_ordinality.then(|| "ordinality".to_owned()));
        let fields = names.into_iter().zip(columns).map(|(name, column)| Field { name, column }).collect();
        Ok((plan, Source { name: vec![own_name.to_owned()], row, ..Source::anonymous(fields) }))
    }

    /// The outputs of a function have no modifiers, unless they are of domains or a relation's columns.
    fn as_declared(
        &mut self,
        plan: Logical,
        columns: &mut [Column],
        domains: &[Option<ObjectId>],
        row_type: Option<ObjectId>,
    ) -> Result<Logical> {
        for (position, column) in columns.iter().enumerate() {
            self.columns.set_modifier(*column, self.modifier_of_domain(domains.get(position).copied().flatten()));
        }
        let Some(relation) = row_type else { return Ok(plan) };
        let mut rounded = Vec::new();
        for (column, stored) in columns.iter_mut().zip(self.catalog.row_columns(relation)?.iter()) {
            if stored.second_digits.is_some() {
                let value = round_time((*column).into(), stored.second_digits)?;
                *column = self.columns.add_like(*column);
                rounded.push((*column, value));
            }
            self.columns.set_modifier(*column, Some(plan::Modifier::of_stored(stored)));
        }
        Ok(if rounded.is_empty() { plan } else { plan.extend(rounded) })
    }

    pub fn call_procedure(&mut self, call: &ast::Call) -> Result<Statement> {
        self.in_level(crate::scope::Level { clause: Clause::Argument, ..Default::default() }, |binder| {
            let name = if call.is_built_in { &format!("pg_catalog.{}", call.name) } else { &call.name };
            let resolved = binder.resolve_call(call.id(), name, &call.args, true);
            let resolved = resolved.map_err(|error| crate::blame::blame(call.identity.position(), error))?;
            let lookup::Resolved::Routine(call) = resolved else {
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("{} is not a procedure", call.name)));
            };
            let call = lookup::Call { is_made_once: true, ..call };
            Ok(Statement::Call(Box::new(binder.invocation(&call)?)))
        })
    }

    /// The value of a name that is a column's, a variable's, or both. If it means a whole row, this finds no column.
    pub fn column_or_variable(&mut self, name: &[String]) -> Result<Expr> {
        let (last, qualifier) = name.split_last().expect("a name has a part");
        let variables = self.calls.variables.clone();
        let Some((position, rest)) = variables.find(name).filter(|_| !self.is_in_stored_text()) else {
            return self.column(qualifier, last).map(Expr::Column);
        };
        if variables.on_conflict != NameConflict::UseVariable {
            let is_whole_row = qualifier.is_empty() && self.source(name).is_ok();
            match self.column(qualifier, last) {
                Err(error)
                    if matches!(error.state, SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_TABLE)
                        && !is_whole_row => {}
                column if variables.on_conflict == NameConflict::Error && (column.is_ok() || is_whole_row) => {
                    let message = format!("column reference \"{}\" is ambiguous", name.join("."));
                    return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message)
                        .detail("It could refer to either a PL/pgSQL variable or a table column."));
                }
                column => return column.map(Expr::Column),
            }
        }
        self.variable(position, rest)
    }

    /// The fields of `name.*`, if that is a record.
    pub fn record_fields(&mut self, name: &[String]) -> Result<Option<Vec<(String, Expr)>>> {
        match self.calls.variables.find(name).filter(|_| !self.is_in_stored_text() && self.source(name).is_err()) {
            Some((position, [])) => {
                let variables = self.calls.variables.clone();
                let fields = variables.fields(position)?.iter().cloned().enumerate();
                let read = |(field, (name, value))| Ok((name, self.read_variable(value, position, field)?));
                fields.map(read).collect::<Result<_>>().map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Dynamic SQL is made from the text of a `regclass` variable, so a name that it once had could find another table.
    pub fn with_present_names(&self, variable: Expr) -> Result<Expr> {
        match variable {
            Expr::Literal(value, ty) if self.calls.variables.may_have_stale_names => {
                Ok(Expr::Literal(expr::name_anew(value, ty, self.environment.context())?, ty))
            }
            other => Ok(other),
        }
    }
}
