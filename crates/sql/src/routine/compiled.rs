//! Calls for each row that run on the segments, as a [`Program`].
//!
//! The environment reads the body, and tells a [`ProgramBuilder`] what it does. A program cannot run a query, so each
//! query of the body is joined to the call's arguments beforehand, and its row becomes more arguments. Where the query
//! reads a variable, it gets that from a shorter program: the steps so far, followed by a return of that variable.

use std::collections::BTreeSet;
use std::sync::Arc;

use expr::program::{Action, Condition, Handler, Program, Step};
use expr::system::SystemMeaning;
use expr::{Aggregate, AggregateFunction, Column, ColumnId, Expr, Hazard};
use model::catalog::{Language, Volatility};
use model::{Result, Rule, SqlError, Type};
use plan::logical::Logical;

use super::inline::{Body, as_expression, first_row};
use super::joined_queries::JoinedQuery;
use super::lookup::Call;
use crate::binder::Binder;
use crate::calls::CallingRow;
use crate::program_builder::{Label, ProgramBuilder, QueryRow, StepScope};
use crate::query::Rows;
use crate::refusal::refuse;
use crate::scalar::resolve_unknown;
use crate::scope::Clause;
use crate::syntax::Command;
use crate::variables::{Collation, Variables};
use crate::{Parsed, TypeResolver};

/// Over all the calls of a statement, since each function may call others many times.
const MAX_STEPS: usize = 5000;

struct Builder<'b, 'a> {
    binder: &'b mut Binder<'a>,
    call: &'b Call,
    /// The binder's column for each variable.
    variables: Vec<Column>,
    /// The variables that start with a value from outside.
    inputs: Vec<(Column, Expr)>,
    assigned: BTreeSet<ColumnId>,
    /// Their targets are still labels.
    steps: Vec<Step>,
    labels: Vec<Option<u32>>,
    queries: Vec<JoinedQuery>,
    scope: StepScope,
}

fn any_node(plan: &Logical, test: impl Fn(&Logical) -> bool) -> bool {
    let mut found = false;
    plan.visit(&mut |node| found |= test(node));
    found
}

fn is_one_select_list(plan: &Logical) -> bool {
    !any_node(plan, |node| !matches!(node, Logical::Project { .. }) && *node != Logical::unit())
}

/// Whether a node can fail otherwise than within an aggregate or a window function, as a sum does that overflows.
fn can_fail_plainly(node: &Logical) -> bool {
    node.exprs().into_iter().any(Expr::can_fail)
        || matches!(node, Logical::Join { .. } | Logical::Series { .. }) && !node.own_errors().is_empty()
}

/// Whether it means the same in any statement, on any site, however often it is computed.
fn is_portable(expr: &Expr) -> bool {
    let mut has_plain_types = true;
    expr.visit(&mut |part| {
        has_plain_types &= !expr::carries_names(part.ty()) && !matches!(part.ty(), Type::ZeroBasedArray(_));
    });
    has_plain_types && !expr.is_volatile() && !expr.needs_coordinator()
}

/// A joined query may also ask about the session, as policies do: the answer is a constant of the caller's plan.
fn is_portable_in_query(expr: &Expr) -> bool {
    let mut expr = expr.clone();
    expr.replace(&mut |part| {
        let asks = matches!(part.system_meaning(), Some(SystemMeaning::ReadsSetting | SystemMeaning::HasRole));
        (asks && part.columns().is_empty() && !part.is_volatile()).then(|| Expr::null(part.ty()))
    });
    is_portable(&expr)
}

impl ProgramBuilder for Builder<'_, '_> {
    fn scope(&mut self) -> &mut StepScope {
        &mut self.scope
    }

    fn types(&self) -> TypeResolver<'_> {
        TypeResolver::within(self.binder)
    }

    fn variable(&mut self, name: &str, ty: Type) -> Column {
        let column = self.binder.columns.add(name, ty);
        self.binder.collations.note_as(column, Collation::Default);
        self.variables.push(column);
        column
    }

    fn label(&mut self) -> Label {
        self.labels.push(None);
        Label(self.labels.len() as u32 - 1)
    }

    fn place(&mut self, label: Label) {
        self.labels[label.0 as usize] = Some(self.steps.len() as u32);
    }

    fn handler(
        &self,
        conditions: &[expr::program::Condition],
        target: Label,
        [state, message]: [Column; 2],
    ) -> Handler {
        Handler {
            conditions: conditions.to_vec(),
            target: target.0,
            state: self.number(state),
            message: self.number(message),
        }
    }

    fn assign(&mut self, variable: Column, value: Expr) -> Result<()> {
        self.assigned.insert(variable.id);
        let action = Action::Assign { variable: self.number(variable), value: self.own(value)? };
        self.push(action)
    }

    fn jump_unless(&mut self, condition: Expr, target: Label) -> Result<()> {
        let action = Action::JumpUnless { condition: self.own(condition)?, target: target.0 };
        self.push(action)
    }

    fn give(&mut self, result: Expr) -> Result<()> {
        let action = Action::Return(self.own(result)?);
        self.push(action)
    }

    fn raise(&mut self, state: model::SqlState, [message, detail, hint]: [Expr; 3]) -> Result<()> {
        let action =
            Action::Raise { state, message: self.own(message)?, detail: self.own(detail)?, hint: self.own(hint)? };
        self.push(action)
    }

    fn query(&mut self, parsed: &Parsed, variables: &Variables, counts_two: bool) -> Result<QueryRow> {
        refuse(parsed.has_write_in_with(), "a write in a program")?;
        let Command::Query(query) = parsed.command() else {
            return Err(SqlError::unsupported("a command in a program"));
        };
        let variables = Variables { collation: self.call.callee.collation, ..variables.clone() };
        let Rows { plan, outputs } = self.binder.query_in_body(self.call, query, variables, Default::default())?;
        let outputs = outputs.into_iter().map(|(name, value)| Ok((name, resolve_unknown(value)?)));
        let rows = Rows { plan, outputs: outputs.collect::<Result<_>>()? };
        let declared = |binder: &mut Binder, value: &Expr| {
            crate::DeclaredType::of_column(value.ty(), binder.modifier_of_column(value), binder.collations.of(value))
        };
        let types: Vec<_> = rows.outputs.iter().map(|(_, value)| declared(self.binder, value)).collect();
        let names: Vec<_> = rows.outputs.iter().map(|(name, _)| name.clone()).collect();
        let values: Option<Vec<_>> = (0..names.len()).map(|position| as_expression(&rows, position)).collect();
        // A query may have no outputs, and still has its count.
        let values = values.filter(|_| is_one_select_list(&rows.plan));
        let later_rows_can_fail = values.is_none()
            && !rows.plan.has_at_most_one_row()
            && (any_node(&rows.plan, can_fail_plainly) || rows.outputs.iter().any(|(_, it)| it.can_fail()));
        let (values, count) = match values {
            Some(values) => (values.into_iter().map(|it| self.with_settings_as_inputs(it)).collect(), Expr::bigint(1)),
            None => self.join_beforehand(rows, counts_two)?,
        };
        Ok(QueryRow { fields: itertools::multizip((names, values, types)).collect(), count, later_rows_can_fail })
    }
}

impl<'b, 'a> Builder<'b, 'a> {
    fn new(binder: &'b mut Binder<'a>, call: &'b Call) -> Self {
        Builder {
            binder,
            call,
            variables: Vec::new(),
            inputs: Vec::new(),
            assigned: BTreeSet::new(),
            steps: Vec::new(),
            labels: Vec::new(),
            queries: Vec::new(),
            scope: StepScope::default(),
        }
    }

    fn input(&mut self, name: &str, value: Expr) -> Column {
        let column = self.variable(name, value.ty());
        self.inputs.push((column, value));
        column
    }

    /// The number by which a step knows a variable.
    fn number(&self, variable: Column) -> ColumnId {
        let position = self.variables.binary_search_by_key(&variable.id, |it| it.id);
        ColumnId(position.expect("a step names only the program's variables") as u32)
    }

    fn push(&mut self, action: Action) -> Result<()> {
        self.binder.calls.program_steps += 1;
        refuse(self.binder.calls.is_trial && self.binder.calls.program_steps > MAX_STEPS, "so long a program")?;
        self.steps.push(Step { action, handlers: self.scope.handlers.clone(), context: self.scope.context.clone() });
        Ok(())
    }

    /// An expression of the binder's columns, as one of the variables' numbers.
    fn own(&self, mut expr: Expr) -> Result<Expr> {
        refuse(!is_portable(&expr), "this expression in a program")?;
        self.binder.read_enums_of_moment(&mut expr)?;
        expr.replace(&mut |part| part.as_column().map(|it| Column { id: self.number(it), ..it }.into()));
        // As a constant, `now()::date` would miss the change.
        if self.binder.calls.sets_time_style && !expr.is_immutable() {
            return Ok(expr);
        }
        Ok(expr::simplify(expr, self.binder.environment.context()))
    }

    /// An expression is taken to raise any error. An aggregate's own error counts only for a handler that names it:
    /// under OTHERS, it fails the statement.
    fn may_catch_error_of(&self, node: &Logical) -> bool {
        self.scope.handlers.iter().flat_map(|handler| &handler.conditions).any(|condition| {
            if *condition == Condition::Others {
                return can_fail_plainly(node);
            }
            node.exprs().into_iter().any(Expr::can_fail)
                || node.own_errors().into_iter().any(|state| condition.catches(&SqlError::new(state, ""), false))
        })
    }

    /// Returns the variables that have the query's first row, and its count.
    fn join_beforehand(&mut self, rows: Rows, counts_two: bool) -> Result<(Vec<Expr>, Expr)> {
        refuse(self.scope.is_in_loop, "a query in a program's loop")?;
        let outputs = rows.outputs.iter().map(|(name, value)| (name.as_str(), value.clone()));
        let (mut plan, mut columns) = self.binder.project(rows.plan, outputs)?;
        let is_fit = |node: &Logical| {
            node.exprs()
                .into_iter()
                .all(|it| is_portable_in_query(it) || self.binder.is_drawn_count(node) && !it.needs_coordinator())
        };
        refuse(any_node(&plan, |node| !is_fit(node)), "this query in a program")?;
        let needs_guard = plan.risks(Hazard::GUARDED);
        refuse(
            any_node(&plan, |node| self.may_catch_error_of(node)),
            "a query whose error a program would have to catch",
        )?;

        let count = self.binder.columns.add("count", Type::Int8);
        plan = if counts_two && !plan.has_at_most_one_row() {
            let aggregate = |function, args, ty| Aggregate {
                function,
                args,
                distinct: false,
                filter: None,
                order_by: Vec::new(),
                ty,
            };
            let mut aggregates = vec![(count, aggregate(AggregateFunction::Count, Vec::new(), Type::Int8))];
            for column in &mut columns {
                let any = aggregate(AggregateFunction::AnyValue, vec![(*column).into()], column.ty);
                *column = self.binder.column_like(*column);
                aggregates.push((*column, any));
            }
            plan.aggregate(Vec::new(), aggregates)
        } else {
            first_row(plan).extend(vec![(count, Expr::bigint(1))])
        };

        let mut inputs = self.supply_variables(&mut plan)?;
        let mut is_reached = Expr::TRUE;
        let may_turn_away = |step: &Step| !matches!(step.action, Action::Assign { .. }) || !step.handlers.is_empty();
        if needs_guard && self.steps.iter().any(may_turn_away) {
            let reached = self.binder.columns.add("reached", Type::Bool);
            inputs.push((reached, self.call_so_far(Some(Expr::TRUE))?));
            is_reached = reached.into();
        }
        self.queries.push(JoinedQuery { inputs, is_reached, plan, columns: [&columns[..], &[count]].concat() });
        let values = columns.into_iter().map(|column| self.input("field", column.into()).into()).collect();
        Ok((values, Expr::Coalesce(vec![self.input("count", count.into()).into(), Expr::bigint(0)])))
    }

    /// A body with a frame of its own has no interpreter to fall back on, so its caller reads `current_setting(name, true)` for it.
    fn with_settings_as_inputs(&mut self, mut value: Expr) -> Expr {
        let has_frame = self.binder.calls.frame.is_some();
        value.replace(&mut |part| {
            let cannot_fail =
                matches!(part.children()[..], [Expr::Literal(..), missing_ok] if *missing_ok == Expr::TRUE);
            let is_input = has_frame && part.system_meaning() == Some(SystemMeaning::ReadsSetting) && cannot_fail;
            is_input.then(|| self.input("setting", part.clone()).into())
        });
        value
    }

    /// Has a plan read new columns in place of the variables, and returns those with the variables' present values.
    fn supply_variables(&mut self, plan: &mut Logical) -> Result<Vec<(Column, Expr)>> {
        let mut read = BTreeSet::new();
        plan.visit(&mut |node| read.extend(node.exprs().into_iter().flat_map(Expr::columns)));
        let mut computed = Vec::new();
        for variable in self.variables.clone().into_iter().filter(|variable| read.contains(&variable.id)) {
            let input = self.inputs.iter().find(|(it, _)| *it == variable && !self.assigned.contains(&it.id));
            let value =
                input.map_or_else(|| self.call_so_far(Some(variable.into())), |(_, value)| Ok(value.clone()))?;
            let column = self.binder.columns.add_like(variable);
            self.binder.collations.note_as(column, Collation::Default);
            computed.push((column, value));
            plan.visit_mut(&mut |node| {
                for expr in node.exprs_mut() {
                    expr.replace(&mut |part| (part.as_column() == Some(variable)).then(|| column.into()));
                }
            });
        }
        Ok(computed)
    }

    /// A call of the steps so far. Given a value, it returns that for the rows that get past them, and NULL for the rest.
    fn call_so_far(&self, value: Option<Expr>) -> Result<Expr> {
        let mut steps = self.steps.clone();
        let mut returns = self.call.callee.columns[0].1;
        if let Some(value) = value {
            returns = value.ty();
            for step in steps.iter_mut().filter(|step| matches!(step.action, Action::Return(_))) {
                step.action = Action::Return(Expr::null(returns));
            }
            let returning =
                |value| Step { action: Action::Return(value), handlers: Vec::new(), context: String::new() };
            steps.extend([returning(self.own(value)?), returning(Expr::null(returns))]);
        }
        let last = steps.len() as u32 - 1;
        for step in &mut steps {
            let jump = if let Action::JumpUnless { target, .. } = &mut step.action { Some(target) } else { None };
            for target in step.handlers.iter_mut().map(|handler| &mut handler.target).chain(jump) {
                *target = self.labels[*target as usize].unwrap_or(last);
            }
        }
        let name = self.call.callee.routine.name.name.clone();
        let variables = self.variables.iter().map(|variable| variable.ty).collect();
        let mut program = Program {
            name,
            variables,
            inputs: Vec::new(),
            steps,
            returns,
            is_volatile: false,
            is_declared_volatile: false,
        };
        // An argument is computed even if it is not read, but a query's column is not.
        let live = program.live_variables().swap_remove(0);
        let is_needed = |(position, (variable, _)): &(usize, &(Column, Expr))| {
            *position < self.call.arguments.len() || live.contains(&self.number(*variable))
        };
        let inputs = self.inputs.iter().enumerate().filter(is_needed);
        let args;
        (program.inputs, args) = inputs.map(|(_, (variable, value))| (self.number(*variable), value.clone())).unzip();
        Ok(Expr::Program { program: Arc::new(program), args })
    }
}

impl Binder<'_> {
    /// The value of a call for each row, if a program can stand for its body.
    pub(super) fn compiled_value(&mut self, call: &Call, is_volatile: bool) -> Result<Option<Expr>> {
        let callee = &call.callee;
        let is_plain = callee.routine.language == Language::PlPgSql
            && callee.collation != Collation::Indeterminate
            && callee.zero_based.is_empty()
            && (self.collations.is_like_default(callee.collation)
                || !call.arguments.iter().any(|it| it.ty().has_records()));
        if !is_plain || self.recorder.is_on() || !self.may_see_into(call) {
            return Ok(None);
        }
        // A body that turns out unfit would leave its locks, denials and subqueries behind, so it is first tried apart.
        // What is wrong with it is an error only for the rows that come to that statement, which the interpreter finds.
        if !self.calls.is_trial {
            let mut trial = self.describing();
            trial.calls.is_trial = true;
            trial.calls.inlining = self.calls.inlining.clone();
            if self.calls.calling_row != CallingRow::None {
                trial.calls.calling_row = CallingRow::Unmentioned;
            }
            trial.calls.program_steps = self.calls.program_steps;
            let stand_in = |argument: &Expr| trial.columns.add("argument", argument.ty()).into();
            let arguments = call.arguments.iter().map(stand_in).collect();
            let call = Call { callee: callee.clone(), arguments, is_made_once: false, output_arguments: Vec::new() };
            let allows_queries = !matches!(self.level().clause, Clause::Default | Clause::Argument);
            let is_fit = match trial.compiled_body(&call) {
                // Nothing else can run a body that has queries, so for that the rule is not asked.
                Ok((_, queries)) if !queries.is_empty() => allows_queries,
                Ok(_) => self.calls.is_compiling || self.environment.is_enabled(Rule::CompiledFunctions),
                Err(error) if error.state == model::SqlState::OUT_OF_MEMORY => return Err(error),
                // A handler may catch the error of a missing name, so the value then depends on the catalog.
                Err(error) if error.state.as_str().starts_with("42") => {
                    self.calls.tables_read.push(crate::SYSTEM_STATE);
                    false
                }
                Err(_) => false,
            };
            if !is_fit || trial.denial.is_some() || trial.locks_rows {
                return Ok(None);
            }
        }
        let (mut body, queries) = self.compiled_body(call)?;
        if queries.is_empty()
            && let Expr::Program { program, .. } = &mut body.rows.outputs[0].1
        {
            let program = Arc::make_mut(program);
            program.is_declared_volatile = callee.routine.volatility == Volatility::Volatile;
            // Another program calls it for just the rows that reach the call anyway.
            program.is_volatile = is_volatile && !self.calls.is_compiling;
        }
        self.value_with_queries(call, body, queries).map(Some)
    }

    /// The same value, as a program that only returns it. The planner cannot see that it is NULL when its subqueries are.
    pub(super) fn opaque(&mut self, call: &Call, value: Expr) -> Result<Expr> {
        let mut builder = Builder::new(self, call);
        let result = builder.input("result", value);
        builder.give(result.into())?;
        builder.call_so_far(None)
    }

    /// The body's one output reads the columns of the queries, which its plan does not yet have.
    fn compiled_body(&mut self, call: &Call) -> Result<(Body, Vec<JoinedQuery>)> {
        let mut body = Body::new(Rows { plan: Logical::unit(), outputs: Vec::new() });
        let arguments = self.stand_ins(call, &mut body)?;
        let was_compiling = std::mem::replace(&mut self.calls.is_compiling, true);
        let environment = self.environment;
        let mut builder = Builder::new(self, call);
        let arguments: Vec<_> = arguments.into_iter().map(|value| builder.input("argument", value)).collect();
        let value =
            environment.compile(&call.callee, &arguments, &mut builder).and_then(|()| builder.call_so_far(None));
        let queries = builder.queries;
        self.calls.is_compiling = was_compiling;
        body.rows.outputs.push((call.callee.routine.name.name.clone(), value?));
        Ok((body, queries))
    }
}
