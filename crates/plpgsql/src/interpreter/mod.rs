//! Runs a program. `control` has the blocks, branches and loops, and `statements` the rest.

mod control;
mod cursor;
mod frame;
mod stack;
mod statements;

use std::sync::Arc;

use futures::future::BoxFuture;
use memory::Account;
use model::catalog::{Language, Returns};
use model::{Result, SqlError, SqlState, Type, Value};
use sql::{Callee, DeclaredType, Parsed, TypeResolver, Variables};

use self::cursor::Cursor;
use self::frame::{Frame, Typed, convert, literal_of, text_of};
use self::stack::on_a_deep_stack;
use crate::conditions::Exception;
use crate::evaluator::Evaluator;
use crate::host::{Host, ON_DEMAND, ON_OPEN, Reply};
use crate::program::{Expression, Source};
use crate::returned::Returned;

/// What a call takes besides its values, mostly in futures.
const CALL_BYTES: usize = 32 << 10;

struct Interpreter<'a> {
    host: &'a mut dyn Host,
    callee: &'a Callee,
    frame: Frame,
    returned: Returned,
    /// The positions of FOUND and of the output parameters.
    found: usize,
    outputs: Vec<usize>,
    /// `None` after an expression that may or may not have set it.
    row_count: Option<u64>,
    /// The errors whose handlers are running, outermost first.
    handling: Vec<Exception>,
    subtransactions_begun: u64,
    /// Why RETURN's value could not be cast. As in PostgreSQL, the routine's own handlers do not see that.
    failed_return: Option<SqlError>,
}

/// How a statement ended, if it did not fail.
enum Flow<'p> {
    Next,
    Exit(Option<&'p str>),
    Continue(Option<&'p str>),
    Return,
}

pub fn too_deep() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
}

/// A function that returns no set has one row. Those of a set may go to a file, if `may_spill`.
pub fn call<'a>(
    host: &'a mut dyn Host,
    callee: &'a Callee,
    arguments: Vec<Value>,
    may_spill: bool,
) -> BoxFuture<'a, Result<Returned>> {
    on_a_deep_stack(host.runtime().memory.clone(), async move {
        let routine = &callee.routine;
        let compiled = host.runtime().compile(routine)?;
        let on_conflict = compiled.program.on_conflict.unwrap_or_else(|| host.settings().on_conflict);
        let variables = Arc::new(Variables {
            on_conflict,
            collation: callee.collation,
            may_have_stale_names: host.sees_new_definitions(),
            ..Variables::default()
        });
        let memory = host.runtime().memory.require(CALL_BYTES)?;
        let frame = Frame { variables, slots: Vec::new(), memory, guards: Default::default() };
        let returned = Returned::new(callee, may_spill, &host.runtime().memory);
        let mut interpreter = Interpreter {
            host,
            callee,
            frame,
            returned,
            found: 0,
            outputs: Vec::new(),
            row_count: Some(0),
            handling: Vec::new(),
            subtransactions_begun: 0,
            failed_return: None,
        };
        if !(routine.is_strict && arguments.iter().any(Value::is_null)) {
            interpreter.declare_parameters(arguments).await?;
            interpreter.block(&compiled.program.block).await.map_err(|exception| exception.error)?;
            interpreter.finish()?;
        }
        let mut returned = interpreter.returned;
        if returned.rows.is_empty() && !routine.returns_set {
            returned.push(vec![Value::Null; callee.columns.len()])?;
        }
        Ok(returned)
    })
}

impl Interpreter<'_> {
    fn memory(&self) -> Account {
        self.host.runtime().memory.clone()
    }

    async fn declare_parameters(&mut self, arguments: Vec<Value>) -> Result<()> {
        let routine = &self.callee.routine;
        let is_sql = routine.language == Language::Sql;
        let has_domain = routine.parameters.iter().any(|parameter| parameter.ty.domain().is_some());
        let evaluator = if has_domain { Some(self.evaluator().await?) } else { None };
        let mut arguments = arguments.into_iter().enumerate();
        for parameter in routine.parameters.iter().filter(|parameter| parameter.is_input() || !is_sql) {
            let value = if parameter.is_input() { arguments.next() } else { None };
            let is_zero_based = |position| self.callee.zero_based.iter().any(|it| usize::from(*it) == position);
            let value = match (value, parameter.ty.given(self.callee.element)?) {
                (Some((position, value)), Type::Array(element)) if is_zero_based(position) => {
                    (value, Type::ZeroBasedArray(element))
                }
                (Some((_, value)), ty) => (value, ty),
                (None, ty) => (Value::Null, ty),
            };
            let declared = match &evaluator {
                Some(evaluator) => TypeResolver::of_session(&**evaluator).of_parameter(parameter.ty, value.1),
                None => DeclaredType::plain(value.1),
            };
            let position = self.frame.declare_as(&parameter.name, Some(&routine.name.name), value, declared)?;
            self.outputs.extend(parameter.is_output().then_some(position));
        }
        Arc::make_mut(&mut self.frame.variables).numbered = self.frame.slots.len();
        let name = if is_sql { "" } else { "found" };
        self.found = self.frame.declare_scalar(name, Some(&routine.name.name), (Value::Bool(false), Type::Bool))?;
        Ok(())
    }

    /// Makes the result of a routine that has ended without giving one.
    fn finish(&mut self) -> Result<()> {
        let routine = &self.callee.routine;
        match (routine.returns, self.callee.columns.as_slice()) {
            _ if let Some(error) = self.failed_return.take() => Err(error),
            _ if routine.returns_set || !self.returned.rows.is_empty() || routine.language == Language::Sql => Ok(()),
            (Returns::Outputs, _) => self.return_outputs(),
            (_, [(_, Type::Void)]) => self.returned.push(vec![Value::Text(String::new())]),
            _ => Err(SqlError::new(SqlState::NO_RETURN_STATEMENT, "control reached end of function without RETURN")),
        }
    }

    fn return_outputs(&mut self) -> Result<()> {
        // A variable of a domain has that one's scale, and a result has none.
        let value = |(position, (_, ty)): (&usize, &(String, Type))| {
            let value = literal_of(self.frame.variables.value(*position, &[])?);
            let has_domain = self.frame.slots[*position].types[0].domain.is_some();
            if has_domain { convert(value, DeclaredType::plain(*ty), &expr::Context::default()) } else { Ok(value.0) }
        };
        let row = self.memory().guarded(|| self.outputs.iter().zip(&self.callee.columns).map(value).collect())?;
        self.returned.push(row)
    }

    fn set_found(&mut self, is_found: bool) -> Result<()> {
        self.frame.put(self.found, sql::Content::Scalar(expr::Expr::Literal(Value::Bool(is_found), Type::Bool)))
    }

    async fn evaluator(&mut self) -> Result<Arc<Evaluator>> {
        self.host.evaluator().await
    }

    /// Runs a statement that may name the variables.
    async fn run(&mut self, statement: &Parsed, max_rows: u64) -> Result<Reply> {
        let statement = statement.with_variables(self.frame.variables.clone());
        let statement = if matches!(max_rows, 0 | ON_OPEN | ON_DEMAND | u64::MAX) {
            statement
        } else {
            statement.read_up_to(max_rows)
        };
        self.host.run(statement, &[], max_rows).await
    }

    /// Gives the row of a query that needs no session.
    async fn evaluate_here(&mut self, statement: &Parsed) -> Result<Option<Cursor>> {
        if !statement.is_query() {
            return Ok(None);
        }
        let evaluator = self.evaluator().await?;
        let row = evaluator.row(&statement.with_variables(self.frame.variables.clone()))?;
        row.map(|row| Cursor::of_row(row, &evaluator.runtime.memory)).transpose()
    }

    async fn query(&mut self, statement: &Parsed, max_rows: u64) -> Result<Cursor> {
        // Only a session can have a call, and its error, wait for the first FETCH.
        let may_wait = max_rows == ON_OPEN && self.evaluator().await?.tentative.is_some();
        let row = if may_wait { None } else { self.evaluate_here(statement).await? };
        match row {
            Some(row) => Ok(row),
            None => Cursor::of_reply(self.run(statement, max_rows).await?),
        }
    }

    async fn execute(&mut self, text: &Expression, using: &[Expression], max_rows: u64) -> Result<Reply> {
        let null = || SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
        let text = self.text(text).await?.ok_or_else(null)?;
        let mut parameters = Vec::new();
        let mut memory = self.memory().require(text.len())?;
        for parameter in using {
            let parameter = self.value(parameter).await?;
            memory.require(memory.size() + parameter.0.heap_bytes())?;
            parameters.push(parameter);
        }
        self.host.run_text(&text, &parameters, max_rows).await
    }

    async fn open(&mut self, source: &Source, max_rows: u64) -> Result<Cursor> {
        match source {
            Source::Static(statement) => self.query(statement, max_rows).await,
            Source::Dynamic { text, using } => Cursor::of_reply(self.execute(text, using, max_rows).await?),
        }
    }

    async fn value(&mut self, expression: &Expression) -> Result<Typed> {
        let is_simple = expression.is_simple_expression(&*self.evaluator().await?);
        let mut cursor = self.query(expression, 2).await?;
        if cursor.columns.len() != 1 {
            return Err(grammar::syntax_error(format!("query returned {} columns", cursor.columns.len())));
        }
        if cursor.count > 1 {
            return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, "query returned more than one row"));
        }
        self.row_count = match is_simple {
            Some(true) => self.row_count,
            Some(false) => Some(cursor.count),
            None => self.row_count.filter(|count| *count == cursor.count),
        };
        let (_, value, ty, _) = cursor.next().await?.unwrap_or_else(|| cursor.nulls()).remove(0);
        Ok((value, ty))
    }

    async fn value_as(&mut self, expression: &Expression, ty: Type) -> Result<Value> {
        let value = self.value(expression).await?;
        let evaluator = self.evaluator().await?;
        evaluator.guarded(|context| convert(value, DeclaredType::plain(ty), context))
    }

    async fn is_true(&mut self, condition: &Expression) -> Result<bool> {
        Ok(self.value_as(condition, Type::Bool).await? == Value::Bool(true))
    }

    async fn text(&mut self, expression: &Expression) -> Result<Option<String>> {
        let value = self.value(expression).await?;
        self.evaluator().await?.guarded(|context| text_of(&value, context))
    }

    async fn assign(&mut self, target: &[String], value: Typed) -> Result<()> {
        let evaluator = self.evaluator().await?;
        evaluator.guarded(|_| self.frame.assign(target, value, &evaluator))
    }

    async fn assign_row(&mut self, targets: &[Vec<String>], mut row: frame::Row) -> Result<()> {
        if self.frame.fields_wanted(targets).is_some_and(|wanted| wanted != row.len())
            && self.host.settings().counts_targets
        {
            let message = "number of source and target fields in assignment does not match";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let evaluator = self.evaluator().await?;
        evaluator.guarded(|context| {
            // A cursor's row may be older than a rename, and its target may be a text.
            for (_, value, ty, _) in row.iter_mut().filter(|_| self.frame.variables.may_have_stale_names) {
                *value = expr::name_anew(std::mem::replace(value, Value::Null), *ty, context)?;
            }
            self.frame.assign_row(targets, row, &evaluator)
        })
    }
}
