//! Blocks with their declarations and handlers, branches and loops.

use expr::Expr;
use futures::future::BoxFuture;
use memory::Reservation;
use model::{Result, SqlError, SqlState, Type, Value};
use sql::Content;
use sql::{Strictness, TypeResolver};

use super::cursor::{Cursor, Reader};
use super::frame::Slot;
use super::{Flow, Interpreter, on_a_deep_stack};
use crate::conditions::Exception;
use crate::host::ON_DEMAND;
use crate::program::*;

type Outcome<'p> = Result<Flow<'p>, Exception>;

/// What is left of a loop's iterations.
enum Remaining<'p> {
    While(Option<&'p Expression>),
    Numbers { variable: usize, next: i128, last: i128, step: i128 },
    Rows { targets: Vec<Name>, cursor: Cursor },
    Cursor { record: Name, variable: usize },
    Elements { target: &'p Name, values: std::vec::IntoIter<Value>, ty: Type, _memory: Reservation },
}

fn null_value(what: &str) -> SqlError {
    SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, format!("{what} cannot be null"))
}

impl Interpreter<'_> {
    fn steps<'s, 'p: 's>(&'s mut self, steps: &'p [Step]) -> BoxFuture<'s, Outcome<'p>> {
        on_a_deep_stack(self.memory(), async move {
            self.host.runtime().watch(memory::pause)?;
            if !self.host.serves_query() {
                self.host.runtime().check_trial()?;
            }
            for step in steps {
                match self.step(&step.statement).await {
                    Ok(Flow::Next) => {}
                    Ok(flow) => return Ok(flow),
                    Err(exception) => return Err(self.located(exception, step.line)),
                }
            }
            Ok(Flow::Next)
        })
    }

    /// Only the innermost place is kept.
    fn located(&self, Exception { error, is_raised }: Exception, line: usize) -> Exception {
        let routine = &self.callee.routine;
        let error = match routine.language {
            _ if error.context.is_some() => error,
            model::catalog::Language::Sql => {
                error.context(format!("SQL function {} statement {line}", routine.signature()))
            }
            model::catalog::Language::PlPgSql => {
                error.context(format!("PL/pgSQL function {} line {line}", routine.signature()))
            }
        };
        Exception { error, is_raised }
    }

    async fn step<'p>(&mut self, statement: &'p Statement) -> Outcome<'p> {
        let first_own = self.frame.slots.len();
        let outcome = match statement {
            Statement::Block(block) => self.block(block).await,
            Statement::Choose { subject, branches, otherwise } => {
                self.choose(subject.as_ref(), branches, otherwise.as_deref()).await
            }
            Statement::Loop { label, kind, body } => self.repeat(label.as_deref(), kind, body).await,
            Statement::Jump { condition: Some(condition), .. } if !self.is_true(condition).await? => Ok(Flow::Next),
            Statement::Jump { label, continues: true, .. } => Ok(Flow::Continue(label.as_deref())),
            Statement::Jump { label, continues: false, .. } => Ok(Flow::Exit(label.as_deref())),
            Statement::Raise(raise) => self.raise(raise).await.map(|()| Flow::Next),
            Statement::RaiseAgain => {
                let exception = self.handled()?;
                if exception.is_raised {
                    self.host.runtime().note_raised(&exception.error);
                }
                Err(exception.clone())
            }
            simple => Ok(Box::pin(self.simple(simple)).await?),
        };
        self.frame.leave(first_own);
        outcome
    }

    pub(super) fn handled(&self) -> Result<&Exception> {
        let message = "this statement cannot be used outside an exception handler";
        self.handling.last().ok_or_else(|| SqlError::new(SqlState::STACKED_DIAGNOSTICS_WITHOUT_HANDLER, message))
    }

    /// The caller forgets its variables.
    pub(super) async fn block<'p>(&mut self, block: &'p Block) -> Outcome<'p> {
        for declaration in &block.declarations {
            Box::pin(self.declare(declaration, block.label.as_deref())).await?;
        }
        let flow = if block.handlers.is_empty() { self.steps(&block.body).await } else { self.guarded(block).await }?;
        Ok(match flow {
            Flow::Exit(Some(label)) if block.label.as_deref() == Some(label) => Flow::Next,
            flow => flow,
        })
    }

    async fn guarded<'p>(&mut self, block: &'p Block) -> Outcome<'p> {
        self.host.begin_subtransaction()?;
        self.subtransactions_begun += 1;
        let number = self.subtransactions_begun;
        let loops_over_writes = self.host.loops_over_writes();
        let outcome = self.steps(&block.body).await;
        self.host.end_subtransaction(outcome.is_ok());
        let Err(mut exception) = outcome else { return outcome };
        exception.is_raised |= self.host.runtime().was_raised(&exception.error);
        self.host.set_loops_over_writes(loops_over_writes);
        let opened_inside = self.frame.slots.iter_mut().filter(|slot| slot.subtransactions_before >= number);
        opened_inside.for_each(|slot| slot.cursor = None);
        let catches = |handler: &&Handler| {
            handler.conditions.iter().any(|condition| condition.catches(&exception.error, exception.is_raised))
        };
        let Some(handler) = block.handlers.iter().find(catches) else { return Err(exception) };
        self.host.note_caught(&exception.error);
        for (name, text) in [("sqlstate", exception.error.state.as_str()), ("sqlerrm", &exception.error.message)] {
            self.frame.declare_scalar(name, None, (Value::Text(text.to_owned()), Type::Text))?;
        }
        let texts = [&exception.error.detail, &exception.error.hint];
        let bytes = exception.error.message.len() + texts.into_iter().flatten().map(|text| text.len()).sum::<usize>();
        let _memory = self.memory().require(bytes)?;
        self.handling.push(exception);
        let outcome = self.steps(&handler.body).await;
        self.handling.pop();
        outcome
    }

    async fn declare(&mut self, declaration: &Declaration, label: Option<&str>) -> Result<()> {
        let Declaration { name, kind, is_constant, is_not_null, default } = declaration;
        // The default cannot name the variable itself.
        let value = match default {
            Some(default) => Some(self.value(default).await?),
            None => None,
        };
        let evaluator = self.evaluator().await?;
        let (content, types) = kind.empty_variable(&self.frame.variables, &TypeResolver::of_session(&*evaluator))?;
        let query = if let Declared::Cursor(query) = kind { query.clone() } else { None };
        let is_guarded = match (&content, &types[..]) {
            (sql::Content::Scalar(_), [ty]) => {
                evaluator.guarded(|_| self.frame.guard(*ty, Strictness::Full, &evaluator))?.is_some()
            }
            _ => false,
        };
        // A domain may forbid NULL, and then its variable needs a default.
        let value = value.or(is_guarded.then_some((Value::Null, Type::Text)));
        let is_checked = *is_not_null || is_guarded;
        let slot = Slot { types, is_not_null: *is_not_null, query, ..Slot::default() };
        let position = self.frame.declare(name, label, content, slot);
        if let Some(value) = value.filter(|value| !value.0.is_null() || is_checked) {
            evaluator.guarded(|_| self.frame.assign(std::slice::from_ref(name), value, &evaluator))?;
        }
        self.frame.slots[position].is_constant = *is_constant;
        Ok(())
    }

    async fn choose<'p>(
        &mut self,
        subject: Option<&Expression>,
        branches: &'p [(Expression, Vec<Step>)],
        otherwise: Option<&'p [Step]>,
    ) -> Outcome<'p> {
        if let Some(subject) = subject {
            let value = self.value(subject).await?;
            self.frame.declare_scalar(CASE_SUBJECT, None, value)?;
        }
        for (condition, body) in branches {
            if self.is_true(condition).await? {
                return self.steps(body).await;
            }
        }
        let not_found =
            || SqlError::new(SqlState::CASE_NOT_FOUND, "case not found").hint("CASE statement is missing ELSE part.");
        self.steps(otherwise.ok_or_else(not_found)?).await
    }

    async fn repeat<'p>(&mut self, label: Option<&'p str>, kind: &'p Iteration, body: &'p [Step]) -> Outcome<'p> {
        let mut remaining = Box::pin(self.iterations(kind, label)).await?;
        let is_own = |target: Option<&str>| target.is_none() || target == label;
        let is_over_write = matches!(&remaining, Remaining::Rows { cursor, .. } if cursor.is_of_write);
        let loops_over_writes = self.host.loops_over_writes();
        self.host.set_loops_over_writes(loops_over_writes + usize::from(is_over_write));
        let mut has_run = false;
        let mut ending = Flow::Next;
        while Box::pin(self.advance(&mut remaining)).await? {
            has_run = true;
            match self.steps(body).await? {
                Flow::Next => {}
                Flow::Continue(target) if is_own(target) => {}
                Flow::Exit(target) if is_own(target) => break,
                flow => {
                    ending = flow;
                    break;
                }
            }
        }
        self.host.set_loops_over_writes(loops_over_writes);
        match remaining {
            Remaining::While(_) => return Ok(ending),
            Remaining::Rows { targets, cursor } if !has_run => self.assign_row(&targets, cursor.nulls()).await?,
            Remaining::Cursor { variable, .. } => self.frame.slots[variable].cursor = None,
            _ => {}
        }
        self.set_found(has_run)?;
        Ok(ending)
    }

    async fn iterations<'p>(&mut self, kind: &'p Iteration, label: Option<&str>) -> Result<Remaining<'p>> {
        Ok(match kind {
            Iteration::Forever => Remaining::While(None),
            Iteration::While(condition) => Remaining::While(Some(condition)),
            Iteration::Range { variable, from, to, by, is_reversed } => {
                let mut integer = async |expression: &Expression| {
                    self.value_as(expression, Type::Int4)
                        .await?
                        .as_int()
                        .ok_or_else(|| null_value("a bound of a FOR loop"))
                };
                let next = integer(from).await?;
                let last = integer(to).await?;
                let step = if let Some(by) = by { integer(by).await? } else { 1 };
                if step <= 0 {
                    let message = "BY value of FOR loop must be greater than zero";
                    return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
                }
                let variable = self.frame.declare_scalar(variable, label, (Value::Null, Type::Int4))?;
                Remaining::Numbers { variable, next, last, step: if *is_reversed { -step } else { step } }
            }
            Iteration::Rows { targets, source } => {
                let mut cursor = self.open(source, ON_DEMAND).await?;
                cursor.reader = Reader::LoopOverQuery;
                Remaining::Rows { targets: targets.clone(), cursor }
            }
            Iteration::Cursor { record, cursor } => {
                let variable = self.open_variable(cursor, None, Reader::LoopOverCursor).await?;
                self.frame.declare(record, label, Content::Record(None), Slot::default());
                Remaining::Cursor { record: vec![record.clone()], variable }
            }
            Iteration::Elements { target, array } => {
                let (value, ty) = self.value(array).await?;
                let mismatch = || SqlError::new(SqlState::DATATYPE_MISMATCH, "FOREACH expression must yield an array");
                if value.is_null() {
                    return Err(null_value("FOREACH expression"));
                }
                let (Value::Bytes(bytes), Some(element)) = (value, ty.element()) else { return Err(mismatch()) };
                let (values, _memory) = self.elements(&bytes, ty)?;
                Remaining::Elements { target, values: values.into_iter(), ty: element, _memory }
            }
        })
    }

    /// An array's elements take many times what the array does.
    fn elements(&self, array: &[u8], ty: Type) -> Result<(Vec<Value>, Reservation)> {
        let count = expr::array_elements(array, ty).count();
        let memory = self.memory().require(count * size_of::<Value>() + array.len())?;
        let values = self.memory().guarded(|| {
            let mut values = Vec::with_capacity(count);
            values.extend(expr::array_elements(array, ty));
            Ok(values)
        })?;
        Ok((values, memory))
    }

    /// Sets the loop's variables for its next iteration, if there is one.
    async fn advance(&mut self, remaining: &mut Remaining<'_>) -> Result<bool> {
        match remaining {
            Remaining::While(None) => {}
            Remaining::While(Some(condition)) => return self.is_true(condition).await,
            Remaining::Numbers { next, last, step, .. } if (*next - *last).signum() == step.signum() => {
                return Ok(false);
            }
            Remaining::Numbers { variable, next, step, .. } => {
                self.frame.put(*variable, Content::Scalar(Expr::Literal(Value::Int(*next), Type::Int4)))?;
                *next += *step;
            }
            Remaining::Rows { targets, cursor } => {
                let Some(row) = cursor.fetch(self.host).await? else { return Ok(false) };
                self.assign_row(targets, row).await?;
            }
            Remaining::Cursor { record, variable } => {
                let cursor = self.frame.slots[*variable].cursor.as_mut().expect("only its loop closes the cursor");
                let Some(row) = cursor.fetch(self.host).await? else { return Ok(false) };
                self.assign_row(std::slice::from_ref(record), row).await?;
            }
            Remaining::Elements { target, values, ty, .. } => {
                let Some(value) = values.next() else { return Ok(false) };
                self.assign(target, (value, *ty)).await?;
            }
        }
        Ok(true)
    }
}
