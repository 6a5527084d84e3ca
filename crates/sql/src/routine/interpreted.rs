//! Calls that are not inlined.
//!
//! One whose arguments are the same for every row is made by the session before the statement runs, as
//! [`crate::invocation`] tells, and may run any statement. Any other is made for each row: on the segments if it can
//! be [compiled](super::compiled), and otherwise on the coordinator, where it may only evaluate expressions.

use std::collections::HashMap;
use std::sync::Arc;

use expr::system::{FunctionId, SystemFunction};
use expr::{Column, Expr, SortKey};
use model::catalog::{Language, QualifiedName, Returns, Routine, Volatility};
use model::{ObjectId, Result, SqlError, SqlState, Type, Value};
use plan::logical::{Logical, Query, SystemScan};

use super::lookup::{Call, callee_of};
use crate::Statement;
use crate::binder::Binder;
use crate::calls::CallingRow;
use crate::invocation::{CallResult, Invocation};
use crate::past::OtherMoment;
use crate::scope::Clause;
use crate::syntax::Command;

fn system_call(id: FunctionId, routine: &Routine, is_volatile: bool, args: Vec<Expr>, ty: Type) -> Expr {
    let is_declared_volatile = routine.volatility == Volatility::Volatile;
    let function = SystemFunction {
        is_declared_volatile,
        changes_state: false,
        ..SystemFunction::new(id, &routine.name.name, is_volatile)
    };
    Expr::SystemFunctionCall { function: Box::new(function), args, ty }
}

fn failure(routine: &Routine, error: &SqlError, ty: Type) -> Expr {
    let text = |text: &str| Expr::Literal(Value::Text(text.to_owned()), Type::Text);
    let [detail, hint, context] =
        [&error.detail, &error.hint, &error.context].map(|it| it.as_deref().unwrap_or_default());
    let args = [error.state.as_str(), &error.message, detail, hint, context].map(text).into();
    // A refusal stands for a call that was put off, whose result would have been a constant.
    let is_volatile = routine.volatility == Volatility::Volatile && error.state != SqlState::FEATURE_NOT_SUPPORTED;
    system_call(FunctionId::FAILURE, routine, is_volatile, args, ty)
}

fn needs_constant_arguments(call: &Call) -> SqlError {
    SqlError::unsupported(format!("calling {} for each row", call.callee.routine.signature())).hint(
        "Unless a function that returns rows is one SQL query or one RETURN QUERY, its arguments must be the same for every row. \
         If it has effects, it must stand in a FROM that is sure to be read.",
    )
}

impl Binder<'_> {
    fn for_each_row(&mut self, Call { callee, arguments, .. }: Call, is_volatile: bool) -> Result<Expr> {
        let routine = &callee.routine;
        if self.other_moment.is_some() && !self.is_the_same_at_every_moment(routine)? {
            self.refuse_at_other_moment(&format!("calls {} for each row", routine.signature()))?;
        }
        let oid = |oid: Option<u32>| Expr::Literal(oid.map_or(Value::Null, |oid| Value::Int(oid.into())), Type::Oid);
        let collation = Expr::Literal(Value::Text(callee.collation.name().into_owned()), Type::Text);
        let zero_based = Expr::Literal(Value::Bytes(callee.zero_based), Type::Bytea);
        let args = [oid(Some(routine.id.0)), oid(callee.element.map(Type::oid)), collation, zero_based]
            .into_iter()
            .chain(arguments)
            .collect();
        let mut call = system_call(FunctionId::ROUTINE, routine, is_volatile, args, callee.columns[0].1);
        if let Expr::SystemFunctionCall { function, .. } = &mut call {
            function.changes_state = is_volatile && self.may_change_state(routine)?;
            function.precedes = self.next_defining_call();
            self.calls.has_setting_routine |= function.changes_state;
        }
        self.check_suits_frame(&call).map(|()| call)
    }

    pub(super) fn interpreted_value(&mut self, mut call: Call) -> Result<Expr> {
        // A drawn argument is a constant, and the result then holds for one row in its place.
        let mut has_draw = false;
        for argument in &mut call.arguments {
            argument.replace(&mut |part| match part {
                Expr::SystemFunctionCall { function, args, .. } if function.id == FunctionId::DRAWN => {
                    has_draw = true;
                    Some(args[1].clone())
                }
                _ => None,
            });
        }
        if has_draw {
            let routine = call.callee.routine.clone();
            return self.interpreted_value(call).map(|value| self.for_one_row(&routine, value));
        }
        let ty = call.callee.columns[0].1;
        self.modifiers.stable_values += usize::from(call.callee.routine.volatility != Volatility::Immutable);
        // Made beforehand, it would miss a change that only the plan makes.
        if self.calls.sets_time_style
            && !call.is_made_once
            && call.callee.routine.volatility != Volatility::Immutable
            && self.has_constant_arguments(&call)
            && let Some(value) = self.compiled_value(&call, false)?
        {
            return Ok(value);
        }
        Ok(match self.result_of(&call, None)? {
            CallResult::Rows(rows) => {
                let value = Expr::Literal(rows.first().map_or(Value::Null, |row| row[0].clone()), ty);
                self.under_collation(value, call.callee.collation)
            }
            CallResult::Drawn(rows) => {
                let value = Expr::Literal(rows.first().map_or(Value::Null, |row| row[0].clone()), ty);
                let value = self.for_one_row(&call.callee.routine, value);
                self.under_collation(value, call.callee.collation)
            }
            CallResult::Failed(error) => failure(&call.callee.routine, &error, ty),
            CallResult::Varies | CallResult::Effect(..) | CallResult::Spilled(_) | CallResult::Defining(_) => {
                let is_volatile = self.may_vary(&call.callee.routine)?;
                let is_condition = matches!(self.level().clause, Clause::Where | Clause::On);
                let only_computes = is_volatile && is_condition && self.only_computes(&call.callee.routine)?;
                let value = match self.compiled_value(&call, is_volatile)? {
                    Some(value) => value,
                    None => self.for_each_row(call, is_volatile)?,
                };
                if only_computes {
                    self.calls.only_computing.insert(value.clone());
                }
                value
            }
        })
    }

    /// Has the statement fail if a second row takes this result of a call.
    fn for_one_row(&mut self, routine: &Routine, value: Expr) -> Expr {
        self.calls.draws += 1;
        if self.calls.inserts_one_row {
            return value;
        }
        let ty = value.ty();
        system_call(FunctionId::DRAWN, routine, true, vec![Expr::bigint(self.calls.draws as i64), value], ty)
    }

    pub(super) fn is_call_of_default(&self, call: &Call) -> bool {
        self.calls.is_in_column_default && call.callee.routine.volatility == Volatility::Volatile
    }

    /// A call in the select list of a function that returns a set.
    pub(super) fn interpreted_set(&mut self, call: Call) -> Result<Expr> {
        let ty = expr::array_type(call.callee.columns[0].1)?;
        let array = match self.result_of(&call, None)? {
            CallResult::Rows(rows) | CallResult::Drawn(rows) => {
                let elements: Vec<_> = rows.iter().map(|row| row[0].clone()).collect();
                Expr::Literal(expr::array_value(ty, &elements), ty)
            }
            CallResult::Failed(error) => failure(&call.callee.routine, &error, ty),
            CallResult::Varies if self.calls.are_only_defined && self.has_constant_arguments(&call) => Expr::null(ty),
            _ => return Err(needs_constant_arguments(&call)),
        };
        self.level().has_users_set = true;
        self.set_in_select_list("unnest", vec![array])
    }

    /// The last column numbers the rows, which keep the order in which the function returned them.
    pub(super) fn interpreted_rows(&mut self, call: Call) -> Result<(Logical, Vec<Column>)> {
        let types = || call.callee.columns.iter().map(|(_, ty)| *ty).chain([Type::Int8]);
        let routine = &call.callee.routine;
        let mut condition = Expr::TRUE;
        let names = call.callee.columns.iter().map(|(name, _)| name.as_str()).chain(["ordinality"]);
        let columns: Vec<_> = names.zip(types()).map(|(name, ty)| self.columns.add(name, ty)).collect();
        let rows: Vec<Vec<Expr>> = match self.result_of(&call, columns.last().copied())? {
            CallResult::Spilled(file) => {
                let name = routine.name.name.clone();
                let scan =
                    SystemScan { relation: file.relation(), name, columns: columns.iter().copied().zip(0..).collect() };
                let number = columns.last().copied().map(Expr::Column);
                let keys =
                    number.map(|expr| SortKey { expr, descending: false, nulls_first: false }).into_iter().collect();
                return Ok((Logical::Sort { input: Box::new(Logical::SystemScan(scan)), keys }, columns));
            }
            CallResult::Rows(rows) | CallResult::Drawn(rows) => {
                let literals = |(row, number): (&Vec<Value>, i128)| {
                    let values = row.iter().cloned().chain([Value::Int(number)]);
                    memory::checkpoint();
                    values.zip(types()).map(|(value, ty)| Expr::Literal(value, ty)).collect()
                };
                rows.iter().zip(1..).map(literals).collect()
            }
            CallResult::Failed(error) => {
                condition = failure(routine, &error, Type::Bool);
                vec![types().map(Expr::null).collect()]
            }
            CallResult::Varies if self.calls.are_only_defined => Vec::new(),
            CallResult::Varies if !routine.returns_set && call.callee.columns.len() == 1 => {
                let is_volatile = routine.volatility == Volatility::Volatile;
                let value = self.for_each_row(call, is_volatile)?;
                return self.project(Logical::unit(), [("value", value), ("ordinality", Expr::bigint(1))]);
            }
            _ => return Err(needs_constant_arguments(&call)),
        };
        Ok((Logical::Values { columns: columns.clone(), rows }.filter(condition).keeping_order(), columns))
    }

    /// DO.
    pub fn anonymous_block(&mut self, body: &Arc<str>) -> Result<Statement> {
        let routine = Arc::new(Routine {
            id: ObjectId::default(),
            name: QualifiedName { schema: String::new(), name: "inline_code_block".to_owned() },
            parameters: Vec::new(),
            returns: Returns::Outputs,
            returns_set: false,
            is_procedure: true,
            language: Language::PlPgSql,
            body: body.clone(),
            volatility: Volatility::Volatile,
            is_strict: false,
            is_security_definer: false,
            settings: Vec::new(),
        });
        let callee = callee_of(&self.catalog, &routine, None)?;
        let call = Call { callee, arguments: Vec::new(), is_made_once: true, output_arguments: Vec::new() };
        Ok(Statement::Call(Box::new(self.invocation(&call)?)))
    }

    pub(super) fn has_constant_arguments(&self, call: &Call) -> bool {
        call.arguments.iter().all(|argument| {
            // A subquery that uses no column has one value, whatever its effects.
            let mut value = argument.clone();
            value.remove_stand_ins();
            self.needs_no_row(argument) && (call.is_made_once || !self.deferred.any_operand(&value, Expr::is_volatile))
        })
    }

    pub(super) fn needs_no_row(&self, value: &Expr) -> bool {
        // A subquery would be run apart from the statement's WITH.
        self.deferred.columns_needed_by(value).iter().all(|id| self.deferred.contains(id) && self.ctes.is_empty())
    }

    /// While the result is not known, there are no rows. `in_from` is the column that numbers them, if the call stands in FROM.
    fn result_of(&mut self, call: &Call, in_from: Option<Column>) -> Result<CallResult> {
        let can_be_known = self.calls.are_made_first || self.is_describing() && self.environment.runs_calls();
        // Within a program, even a call with constant arguments is made for each row.
        let is_in_plan = self.calls.is_compiling || self.calls.frame.is_some();
        if self.recorder.is_on() || is_in_plan || !can_be_known || !self.has_constant_arguments(call) {
            return Ok(CallResult::Varies);
        }
        // The session can leave the past for a call, but not enter it.
        if let Some(OtherMoment::Past(_)) = self.other_moment
            && !self.is_the_same_at_every_moment(&call.callee.routine)?
        {
            return match call.callee.routine.returns_set {
                true => self.refuse_at_other_moment(&format!("calls {}", call.callee.routine.signature())),
                false => Ok(()),
            }
            .map(|()| CallResult::Varies);
        }
        // Only a call that is made once waits for the effects to its left.
        if self.may_follow_path_change() && !call.is_made_once {
            return Ok(CallResult::Varies);
        }
        self.calls.has_result_of_rows |= call.arguments.iter().any(|argument| self.deferred.any_in(argument));
        self.calls.has_hidden_result |= !self.may_name(&call.callee.routine.name);
        let result = if call.is_made_once {
            if self.calls.follows_planned_effect && self.may_use_session_state(&call.callee.routine)? {
                let what = format!("calling {} after an effect that it could miss", call.callee.routine.signature());
                return Err(SqlError::unsupported(what)
                    .hint("Call nextval, setval or set_config as an item of its own, or in an earlier statement."));
            }
            if call.callee.routine.volatility == Volatility::Volatile {
                self.forget_shared_results();
            }
            self.next_result(call, in_from)?
        } else if in_from.is_some() && self.may_have_effects_in_from(call)? {
            self.forget_shared_results();
            let was_pending = self.calls.pending.is_some();
            let result = self.next_result(call, in_from)?;
            if !was_pending && self.calls.pending.is_some() {
                self.calls.pending_from_item = in_from;
            }
            result
        } else {
            let key = (call.callee.routine.id, call.arguments.clone(), self.repeats_of(call));
            let is_readable = |result: &&CallResult| in_from.is_some() || !matches!(result, CallResult::Spilled(_));
            let known = self.calls.answered.get(&key).filter(is_readable).cloned();
            let result = known.map_or_else(|| self.next_result(call, in_from), Ok)?;
            if !matches!(result, CallResult::Drawn(_)) {
                self.calls.answered.insert(key, result.clone());
            }
            result
        };
        let result = match result {
            CallResult::Defining(result) => {
                self.calls.defining.start += 1;
                *result
            }
            other => other,
        };
        if matches!(&result, CallResult::Rows(rows) if rows.is_empty()) && self.calls.pending.is_some() {
            self.calls.later.unanswered += 1;
            self.calls.later.has_unanswered_value |= in_from.is_none();
        }
        Ok(result)
    }

    /// Whether the call may turn out to be [made once](super::from_items), and would gain by that.
    fn may_have_effects_in_from(&self, call: &Call) -> Result<bool> {
        let routine = &call.callee.routine;
        let is_in_plain_place =
            self.calls.inlining.is_empty() && self.policies.is_empty() && self.other_moment.is_none();
        let has_plain_arguments = call.arguments.iter().all(|it| !it.is_volatile());
        Ok(is_in_plain_place
            && has_plain_arguments
            && routine.volatility == Volatility::Volatile
            && !self.only_reads(routine)?)
    }

    /// Follows a write or a change of a setting, after which an equal call may give another result.
    pub(super) fn forget_shared_results(&mut self) {
        self.calls.answered = HashMap::new();
        self.calls.later.follows_volatile = true;
    }

    fn next_result(&mut self, call: &Call, in_from: Option<Column>) -> Result<CallResult> {
        let key = self.key_of(call);
        if let Some(result) = self.later_result(key.as_ref()).or_else(|| self.calls.results.pop()) {
            return Ok(result);
        }
        if self.is_describing() || self.is_only_checked {
            return Ok(CallResult::Rows(Arc::default()));
        }
        if self.calls.pending.is_some() {
            self.ask_for_later(key, call)?;
        } else {
            // The arguments' subqueries may be needed again, if the call turns out to vary.
            let deferred = self.deferred.clone();
            let earlier_values = self.values_before(call)?;
            let earlier_effect = self.calls.first_effect.take();
            let may_spill = in_from.is_some();
            let pending = Invocation { earlier_effect, earlier_values, may_spill, ..self.invocation(call)? };
            self.note_pending(&pending)?;
            self.calls.pending = Some(pending);
            self.deferred = deferred;
        }
        Ok(CallResult::Rows(Arc::default()))
    }

    /// Binding may have failed only because the pending call has no result yet. If it is safe to make that call knowing
    /// nothing of the statement, returns a query to stand for the statement meanwhile.
    pub fn stand_in_for(&mut self, command: &Command) -> Option<Statement> {
        self.calls.later.wanted.clear();
        let call = self.calls.pending.as_ref().filter(|call| !call.is_made_once && self.denial.is_none())?;
        let only_reads = matches!(command, Command::Query(query) if query.with.is_none());
        (only_reads || call.callee.routine.volatility != Volatility::Volatile)
            .then(|| Statement::Query(call.arguments.clone()))
    }

    pub(super) fn invocation(&mut self, call: &Call) -> Result<Invocation> {
        let arguments = self.query_of(call.arguments.clone())?;
        self.invocation_with(call, arguments)
    }

    pub(super) fn invocation_with(&mut self, call: &Call, arguments: Query) -> Result<Invocation> {
        let &Call { ref callee, is_made_once, .. } = call;
        let is_silent = !is_made_once && self.may_have_hidden_value();
        let follows_write = self.writes.has_read_one_in_with;
        let may_be_abandoned = !is_made_once && self.only_reads(&callee.routine)?;
        let may_miss_change =
            callee.routine.volatility != Volatility::Immutable && (!is_made_once || self.calls.follows_planned_effect);
        Ok(Invocation {
            is_of_present: matches!(self.other_moment, Some(OtherMoment::Present)),
            may_miss_change,
            uses_times: may_miss_change && self.works_with_times(call)?,
            repeats: self.repeats_of(call),
            callee: callee.clone(),
            is_for_rows: self.calls.calling_row != CallingRow::None
                && self.levels.iter().any(|it| !it.sources.is_empty()),
            is_in_default: self.is_call_of_default(call),
            may_be_abandoned,
            arguments,
            is_made_once,
            is_silent,
            follows_write,
            output_arguments: call.output_arguments.clone(),
            may_spill: false,
            is_unneeded: false,
            earlier_effect: None,
            earlier_values: None,
            earlier_draws: Vec::new(),
        })
    }

    pub(super) fn query_of(&mut self, values: Vec<Expr>) -> Result<Query> {
        let (mut root, columns) = self.project(Logical::unit(), values.into_iter().map(|value| ("argument", value)))?;
        self.prepared_literals.read_in_plan(&mut root)?;
        let outputs = columns.into_iter().map(|column| (String::new(), column)).collect();
        Ok(Query { root, outputs, columns: self.columns.clone() })
    }
}
