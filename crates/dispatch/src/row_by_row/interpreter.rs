//! Pulls rows through a bound plan, one at a time.
//!
//! It interprets only what lies between a recursion and its reader. Any other part of the plan, such as a scan or an aggregate,
//! it runs to its end as a query of its own.
//!
//! Invariant: a source that has been [paused](super::recursion::Rounds) loses no row, and can be asked again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use expr::{Column, ColumnId, Expr};
use futures::future::BoxFuture;
use memory::Reservation;
use model::{Result, SqlError, SqlState, Type, Value};
use parking_lot::Mutex;
use plan::RowOrder;
use plan::logical::{CteId, JoinKind, Logical};

use super::join::NestedLoop;
use super::recursion::{Recursion, Rounds, is_pause};
use super::window::{GrowingWindow, rows_ahead};
use super::{contains, may_be_endless_recursion};
use crate::on_demand::may_be_of_row;
use crate::query::{Dispatch, fields};
use crate::rows::{Delivery, Rows};

/// The rows that one operator keeps cannot spill, and may take this much.
const MAX_TABLE_BYTES: usize = 16 << 20;
/// About what an error takes.
const ERROR_BYTES: usize = 512;
/// The plan runs in the same task, which it gets back this often.
const TURN: Duration = Duration::from_millis(10);

/// A value that could not be computed is its error, which is raised only if the value is used.
#[derive(Clone, Default)]
pub(super) struct Row(pub Vec<(ColumnId, Result<Value>)>);

impl Row {
    fn get(&self, column: ColumnId) -> Option<&Result<Value>> {
        self.0.iter().rfind(|(id, _)| *id == column).map(|(_, value)| value)
    }

    pub fn value(&self, column: ColumnId) -> Result<Value> {
        self.get(column).expect("a plan uses only the columns that it has").clone()
    }

    /// Raises the first error among its values.
    pub fn check(&self) -> Result<()> {
        self.0.iter().try_for_each(|(_, value)| value.as_ref().map(drop).map_err(Clone::clone))
    }

    pub fn joined(&self, other: &Row) -> Row {
        Row([&self.0[..], &other.0].concat())
    }

    /// The values of `old`, as those of `new`.
    pub fn renamed(&self, old: &[Column], new: &[Column]) -> Row {
        Row(new.iter().zip(old).map(|(new, old)| (new.id, self.value(old.id))).collect())
    }

    pub fn bytes(&self) -> usize {
        size_of::<Row>()
            + self
                .0
                .iter()
                .map(|it| size_of_val(it) + it.1.as_ref().map_or(ERROR_BYTES, Value::heap_bytes))
                .sum::<usize>()
    }
}

/// Accounts for more of what one operator keeps.
pub(super) fn grow(memory: &mut Reservation, bytes: usize) -> Result<()> {
    let total = memory.size() + bytes;
    if total > MAX_TABLE_BYTES || !memory.try_hoard(total) {
        let message = "too many rows of an endless recursive query must be kept in memory";
        return Err(SqlError::new(SqlState::OUT_OF_MEMORY, message).hint("End the recursion with a WHERE in its step."));
    }
    Ok(())
}

pub(super) struct Table {
    pub rows: Vec<Row>,
    memory: Reservation,
}

impl Table {
    pub fn push(&mut self, row: Row) -> Result<()> {
        grow(&mut self.memory, row.bytes()).map(|()| self.rows.push(row))
    }
}

/// A plan that gives these rows, in their order.
pub(super) fn values(columns: Vec<Column>, rows: &[Row]) -> Result<Logical> {
    let literals = |row: &Row| columns.iter().map(|it| Ok(Expr::Literal(row.value(it.id)?, it.ty))).collect();
    let rows = rows.iter().map(literals).collect::<Result<_>>()?;
    Ok(Logical::Values { rows, columns }.keeping_order())
}

/// Rows that are kept as they are first asked for, and the source of any others.
#[derive(Clone)]
pub(super) struct Stored<'a>(Arc<tokio::sync::Mutex<(Table, Option<Source<'a>>)>>);

impl<'a> Stored<'a> {
    pub fn new(table: Table, rest: Option<Source<'a>>) -> Self {
        Self(Arc::new((table, rest).into()))
    }

    pub async fn row(&self, position: usize, interpreter: &Interpreter<'a>) -> Result<Option<Row>> {
        let (table, rest) = &mut *self.0.lock().await;
        while let Some(source) = rest.as_mut().filter(|_| table.rows.len() <= position) {
            match source.next(interpreter).await? {
                Some(row) => table.push(row)?,
                None => *rest = None,
            }
        }
        Ok(table.rows.get(position).cloned())
    }

    async fn as_values(&self, columns: Vec<Column>, interpreter: &Interpreter<'a>) -> Result<(Logical, Reservation)> {
        self.row(usize::MAX, interpreter).await?;
        let (table, _) = &*self.0.lock().await;
        interpreter.dispatch.run_planner(|| values(columns, &table.rows))
    }
}

/// What a plan may read of the plans around it.
#[derive(Clone, Default)]
pub(super) struct Scope<'a> {
    outer: Row,
    ctes: HashMap<CteId, Stored<'a>>,
}

impl<'a> Scope<'a> {
    pub fn with_cte(&self, cte: CteId, rows: Stored<'a>) -> Self {
        let mut scope = self.clone();
        scope.ctes.insert(cte, rows);
        scope
    }

    pub fn with_row(&self, row: &Row) -> Self {
        Self { outer: self.outer.joined(row), ctes: self.ctes.clone() }
    }

    pub fn has_cte_of(&self, plan: &Logical) -> bool {
        contains(plan, &|node| matches!(node, Logical::CteScan { cte, .. } if self.ctes.contains_key(cte)))
    }

    /// Whether a plan cannot be run as a query of its own.
    pub fn must_interpret(&self, plan: &Logical) -> bool {
        self.has_cte_of(plan) || contains(plan, &may_be_endless_recursion)
    }
}

pub(super) struct Interpreter<'a> {
    pub dispatch: &'a Dispatch,
    pub rounds: Rounds,
    /// The rows of the joins' inputs that are the same wherever they are read, by the addresses of their plans.
    /// `None` stands for too many.
    pub constants: Mutex<HashMap<usize, Option<Stored<'a>>>>,
    turn_began: Mutex<Instant>,
}

impl<'a> Interpreter<'a> {
    pub fn new(dispatch: &'a Dispatch, is_cursor: bool) -> Self {
        Self {
            dispatch,
            rounds: Rounds::new(is_cursor),
            constants: Mutex::default(),
            turn_began: Instant::now().into(),
        }
    }

    pub fn table(&self) -> Table {
        Table { rows: Vec::new(), memory: self.dispatch.memory.reservation() }
    }

    pub fn store(&self, plan: &'a Logical, scope: &Scope<'a>) -> Stored<'a> {
        Stored::new(self.table(), Some(self.open(plan, scope)))
    }

    pub fn evaluate(&self, expr: &Expr, row: &Row, scope: &Scope) -> Result<Value> {
        let value = |part: &Expr| self.evaluate(part, row, scope);
        let mut error = None;
        let mut constant = expr.clone();
        constant.replace(&mut |part| {
            let column = part.as_column()?;
            let known = row.get(column.id).or(scope.outer.get(column.id))?.clone();
            known.map(|it| Expr::Literal(it, column.ty)).map_err(|it| error = Some(it)).ok()
        });
        // If it names a value that is an error, it is taken apart to see whether that one is used.
        match (error, expr) {
            (None, _) => {}
            (Some(error), Expr::Column(_)) => return Err(error),
            (_, Expr::Case { branches, otherwise }) => {
                for (condition, result) in branches {
                    if self.holds(condition, row, scope)? {
                        return value(result);
                    }
                }
                return value(otherwise);
            }
            _ => {
                for operand in constant.children_mut() {
                    match (expr, value(operand)?) {
                        (Expr::And(_), last @ Value::Bool(false)) | (Expr::Or(_), last @ Value::Bool(true)) => {
                            return Ok(last);
                        }
                        (Expr::Coalesce(_), last) if !last.is_null() => return Ok(last),
                        (_, known) => *operand = Expr::Literal(known, operand.ty()),
                    }
                }
            }
        }
        self.dispatch.memory.guarded(|| expr::evaluate_constant(&constant, &self.dispatch.context))
    }

    /// The row of these values.
    fn project<'e>(
        &self,
        exprs: impl Iterator<Item = (&'e Column, &'e Expr)>,
        row: &Row,
        scope: &Scope,
    ) -> Result<Row> {
        let value = |(column, expr): (&Column, &Expr)| match self.evaluate(expr, row, scope) {
            Err(error) if !may_be_of_row(&error) => Err(error),
            value => Ok((column.id, value)),
        };
        exprs.map(value).collect::<Result<_>>().map(Row)
    }

    pub fn holds(&self, condition: &Expr, row: &Row, scope: &Scope) -> Result<bool> {
        Ok(self.evaluate(condition, row, scope)? == Value::Bool(true))
    }

    pub async fn take_turns(&self) {
        if self.turn_began.lock().elapsed() > TURN {
            tokio::task::yield_now().await;
            *self.turn_began.lock() = Instant::now();
        }
    }

    /// Runs a plan to its end, as a query of its own.
    pub async fn run(&self, mut plan: Logical, scope: &Scope<'a>) -> Result<Source<'a>> {
        let columns = plan.outputs();
        // As constants, the outer values would be computed with even in a branch that no row takes.
        let outer = plan.free_columns();
        if !outer.is_empty() {
            plan = values(outer, std::slice::from_ref(&scope.outer))?.join(JoinKind::Inner, plan, Expr::TRUE);
        }
        // A client is not given these orders, but an aggregate or a limit that reads the rows here is.
        if matches!(plan.row_order(), RowOrder::Positional | RowOrder::Windowed) {
            plan = plan.keeping_order();
        }
        let mut part = self.dispatch.as_new_query();
        let marker = part.query.columns.add("row", Type::Bool);
        part.query.root = plan.extend(vec![(marker, Expr::TRUE)]);
        part.query.outputs = columns.iter().chain([&marker]).map(|column| (String::new(), *column)).collect();
        let rows = Box::pin(part.run(&Delivery::Keep, None)).await?.take_rows(fields(&part.query));
        Ok(Source::new(State::Computed(Box::new(rows), columns), scope))
    }

    /// Computes nothing yet.
    pub fn open(&self, plan: &'a Logical, scope: &Scope<'a>) -> Source<'a> {
        Source::new(State::Unopened(plan), scope)
    }

    fn first_state(&self, plan: &'a Logical, scope: &mut Scope<'a>) -> State<'a> {
        let needs_executor =
            |node: &Logical| !matches!(node, Logical::Project { .. } | Logical::Filter { .. } | Logical::Values { .. });
        if !scope.must_interpret(plan) && contains(plan, &needs_executor) {
            return State::Whole(plan, Vec::new());
        }
        match plan {
            Logical::Values { columns, rows } => State::Values(columns, rows.iter()),
            Logical::CteScan { cte, columns } => State::CteScan(Source::of_stored(scope.ctes[cte].clone()), columns),
            Logical::With { cte, definition, body } => {
                *scope = scope.with_cte(*cte, self.store(definition, scope));
                State::Unopened(body)
            }
            Logical::Barrier { input } => State::Unopened(input),
            Logical::Sort { input, keys } if keys.is_empty() => State::Unopened(input),
            _ if let Some(join) = NestedLoop::of(plan, self, scope) => State::Join(join),
            Logical::Filter { input, predicate } => State::Filter(self.open(input, scope), predicate),
            Logical::Project { input, exprs } => State::Project(self.open(input, scope), exprs),
            Logical::Limit { input, offset, limit } => {
                State::Limit { input: self.open(input, scope), to_skip: *offset, left: limit.unwrap_or(u64::MAX) }
            }
            Logical::UnionAll { columns, inputs } => State::Union(
                columns,
                inputs.iter().rev().map(|(input, own)| (self.open(input, scope), &own[..])).collect(),
            ),
            Logical::Series { input, .. } => State::Series { plan, input: self.open(input, scope), made: None },
            Logical::Window { input, window } if let Some(ahead) = rows_ahead(window) => {
                State::Window(Box::new(GrowingWindow::new(input, window, ahead, self, scope)))
            }
            _ if let Some(recursion) = Recursion::of(plan, self, scope) => State::Recursion(Box::new(recursion)),
            _ => {
                let inputs = plan.inputs().into_iter().enumerate().filter(|(_, input)| scope.must_interpret(input));
                State::Whole(plan, inputs.map(|(position, input)| (position, self.store(input, scope))).collect())
            }
        }
    }
}

/// The rows of one plan, for one outer row.
pub(super) struct Source<'a> {
    state: Box<State<'a>>,
    scope: Scope<'a>,
}

enum State<'a> {
    Unopened(&'a Logical),
    Failed(SqlError),
    /// A node that the executor is to compute, from all rows of the inputs at these positions.
    Whole(&'a Logical, Vec<(usize, Stored<'a>)>),
    Computed(Box<Rows>, Vec<Column>),
    /// With the position of the next row.
    Stored(Stored<'a>, usize),
    Values(&'a [Column], std::slice::Iter<'a, Vec<Expr>>),
    CteScan(Source<'a>, &'a [(Column, ColumnId)]),
    Filter(Source<'a>, &'a Expr),
    Project(Source<'a>, &'a [(Column, Expr)]),
    Limit {
        input: Source<'a>,
        to_skip: u64,
        left: u64,
    },
    /// With the inputs that have not ended, last first.
    Union(&'a [Column], Vec<(Source<'a>, &'a [Column])>),
    Series {
        plan: &'a Logical,
        input: Source<'a>,
        made: Option<Source<'a>>,
    },
    Join(NestedLoop<'a>),
    Window(Box<GrowingWindow<'a>>),
    Recursion(Box<Recursion<'a>>),
}

impl<'a> Source<'a> {
    fn new(state: State<'a>, scope: &Scope<'a>) -> Self {
        Self { state: Box::new(state), scope: scope.clone() }
    }

    pub fn of_stored(rows: Stored<'a>) -> Self {
        Self::new(State::Stored(rows, 0), &Scope::default())
    }

    /// Once it has failed, it gives that error whenever it is asked.
    pub fn next<'s>(&'s mut self, interpreter: &'s Interpreter<'a>) -> BoxFuture<'s, Result<Option<Row>>> {
        Box::pin(async move {
            let outcome = self.advance(interpreter).await;
            if let Some(error) = outcome.as_ref().err().filter(|error| !is_pause(error)) {
                *self.state = State::Failed(error.clone());
            }
            outcome
        })
    }

    async fn advance(&mut self, interpreter: &Interpreter<'a>) -> Result<Option<Row>> {
        let Self { state, scope } = self;
        loop {
            interpreter.take_turns().await;
            match &mut **state {
                State::Unopened(plan) => **state = interpreter.first_state(plan, scope),
                State::Failed(error) => return Err(error.clone()),
                State::Whole(plan, inputs) => {
                    let mut plan = Logical::clone(plan);
                    let mut memory = Vec::new();
                    for (position, rows) in inputs {
                        let (values, held) = rows.as_values(plan.inputs()[*position].outputs(), interpreter).await?;
                        *plan.inputs_mut()[*position] = values;
                        memory.push(held);
                    }
                    *state = Box::pin(interpreter.run(plan, scope)).await?.state;
                }
                State::Computed(rows, columns) => {
                    let Some(batch) = rows.next(1).await? else { return Ok(None) };
                    return Ok(Some(Row(columns
                        .iter()
                        .map(|it| it.id)
                        .zip(batch.row(0).into_iter().map(Ok))
                        .collect())));
                }
                State::Stored(rows, position) => {
                    let row = rows.row(*position, interpreter).await?;
                    *position += 1;
                    return Ok(row);
                }
                State::Values(columns, rows) => {
                    let Some(exprs) = rows.next() else { return Ok(None) };
                    return interpreter.project(columns.iter().zip(exprs), &Row::default(), scope).map(Some);
                }
                State::CteScan(input, columns) => {
                    let Some(row) = input.next(interpreter).await? else { return Ok(None) };
                    return Ok(Some(Row(columns.iter().map(|(new, old)| (new.id, row.value(*old))).collect())));
                }
                State::Filter(input, predicate) => match input.next(interpreter).await? {
                    Some(row) if !interpreter.holds(predicate, &row, scope)? => {}
                    row => return Ok(row),
                },
                State::Project(input, exprs) => {
                    let Some(row) = input.next(interpreter).await? else { return Ok(None) };
                    return interpreter.project(exprs.iter().map(|it| (&it.0, &it.1)), &row, scope).map(Some);
                }
                State::Limit { left: 0, .. } => return Ok(None),
                State::Limit { input, to_skip, left } => match input.next(interpreter).await? {
                    Some(_) if *to_skip > 0 => *to_skip -= 1,
                    row => {
                        *left -= 1;
                        return Ok(row);
                    }
                },
                State::Union(columns, inputs) => {
                    let Some((input, own)) = inputs.last_mut() else { return Ok(None) };
                    match input.next(interpreter).await? {
                        Some(row) => return Ok(Some(row.renamed(own, columns))),
                        None => _ = inputs.pop(),
                    }
                }
                State::Series { plan, input, made } => {
                    if let Some(made) = made
                        && let Some(row) = made.next(interpreter).await?
                    {
                        return Ok(Some(row));
                    }
                    let Some(row) = input.next(interpreter).await? else { return Ok(None) };
                    let mut of_row = Logical::clone(plan);
                    *of_row.inputs_mut()[0] = values(plan.inputs()[0].outputs(), &[row])?;
                    *made = Some(Box::pin(interpreter.run(of_row, scope)).await?);
                }
                State::Join(join) => return Box::pin(join.next(interpreter, scope)).await,
                State::Window(window) => return Box::pin(window.next(interpreter, scope)).await,
                State::Recursion(recursion) => return Box::pin(recursion.next(interpreter, scope)).await,
            }
        }
    }
}
