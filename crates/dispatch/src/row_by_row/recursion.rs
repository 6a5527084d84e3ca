//! Makes the rows of a recursion as they are asked for, and counts its rounds.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use expr::{Column, Expr};
use memory::Reservation;
use model::{Result, SqlError, SqlState, Value};
use plan::logical::{CteId, JoinKind, Logical};

use super::interpreter::{Interpreter, Row, Scope, Source, Stored, Table, grow};

/// A cursor takes a recursion whose step has no WHERE for endless once it has run for so many rounds.
const LONG_ROUNDS: u64 = 1000;
const PAUSED: &str = "a recursion was paused";

/// Counts the rounds of all recursions. Whoever reads ahead of need has them *pause* after some, by failing until it is done.
pub(super) struct Rounds {
    count: AtomicU64,
    pause_at: AtomicU64,
    is_cursor: bool,
    has_long_recursion: AtomicBool,
}

pub(super) fn is_pause(error: &SqlError) -> bool {
    error.state == SqlState::QUERY_CANCELED && error.message == PAUSED
}

impl Rounds {
    pub fn new(is_cursor: bool) -> Self {
        Self { count: 0.into(), pause_at: u64::MAX.into(), is_cursor, has_long_recursion: false.into() }
    }

    /// It is looked for only under a cursor.
    pub fn has_long_recursion(&self) -> bool {
        self.has_long_recursion.load(Relaxed)
    }

    pub async fn at_most<T>(&self, rounds: u64, work: impl Future<Output = T>) -> T {
        let before = self.pause_at.fetch_min(self.count.load(Relaxed) + rounds, Relaxed);
        let outcome = work.await;
        self.pause_at.store(before, Relaxed);
        outcome
    }

    fn begin_one(&self) -> Result<()> {
        if self.count.fetch_add(1, Relaxed) >= self.pause_at.load(Relaxed) {
            return Err(SqlError::new(SqlState::QUERY_CANCELED, PAUSED));
        }
        Ok(())
    }
}

pub(super) struct Recursion<'a> {
    /// Its plan, until it has been seen whether that is long.
    untried: Option<&'a Logical>,
    cte: CteId,
    columns: &'a [Column],
    step: &'a (Box<Logical>, Vec<Column>),
    /// The seed or the step, with its columns.
    round: (Source<'a>, &'a [Column]),
    rounds: u64,
    /// The rows of this round so far.
    made: Table,
    /// The keys of all rows so far, if it is a UNION.
    seen: Option<(HashSet<Vec<Value>>, Reservation)>,
}

fn keeps_rows(step: &Logical) -> bool {
    match step {
        Logical::Project { input, .. } => keeps_rows(input),
        Logical::Join { kind: JoinKind::Left | JoinKind::Single | JoinKind::Mark { .. }, left, .. } => keeps_rows(left),
        _ => matches!(step, Logical::CteScan { .. }),
    }
}

/// An expression that is the same for values that are equal, such as `1.0` and `1.00`.
fn key_of(column: Column) -> Result<Expr> {
    match column.ty {
        ty if expr::equal_means_same(ty) => Ok(column.into()),
        ty if expr::needs_key(ty) => expr::call("(key)", vec![column.into()]),
        _ => expr::call("array_key", vec![expr::call("array", vec![column.into()])?]),
    }
}

impl<'a> Recursion<'a> {
    pub fn of(plan: &'a Logical, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Option<Self> {
        let Logical::Recursive { cte, columns, seed, step, distinct } = plan else { return None };
        Some(Self {
            untried: (interpreter.rounds.is_cursor && plan.may_be_endless()).then_some(plan),
            cte: *cte,
            columns,
            step,
            round: (interpreter.open(&seed.0, scope), &seed.1),
            rounds: 0,
            made: interpreter.table(),
            seen: distinct.then(|| (HashSet::new(), interpreter.dispatch.memory.reservation())),
        })
    }

    pub async fn next(&mut self, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Result<Option<Row>> {
        let row = self.next_row(interpreter, scope).await?;
        if let Some(plan) = self.untried.take().filter(|_| row.is_some() && !interpreter.rounds.has_long_recursion())
            && let Some(trial) = Self::of(plan, interpreter, scope)
            && trial.lasts_long(interpreter, scope).await
        {
            interpreter.rounds.has_long_recursion.store(true, Relaxed);
        }
        Ok(row)
    }

    /// One that runs into an error, as `2 * n` does, has no end of its own either.
    async fn lasts_long(mut self, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> bool {
        let is_endless = self.seen.is_none() && keeps_rows(&self.step.0);
        while !is_endless && self.rounds < LONG_ROUNDS {
            match self.next_row(interpreter, scope).await {
                Ok(Some(_)) => {}
                Ok(None) => return false,
                Err(error) => return crate::on_demand::may_be_of_row(&error),
            }
        }
        true
    }

    async fn next_row(&mut self, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Result<Option<Row>> {
        loop {
            let Some(row) = self.round.0.next(interpreter).await? else {
                if self.made.rows.is_empty() {
                    return Ok(None);
                }
                interpreter.rounds.begin_one()?;
                self.rounds += 1;
                let last = Stored::new(std::mem::replace(&mut self.made, interpreter.table()), None);
                self.round = (interpreter.open(&self.step.0, &scope.with_cte(self.cte, last)), &self.step.1);
                continue;
            };
            let row = row.renamed(self.round.1, self.columns);
            // PostgreSQL stores the whole row, so even a column that nothing reads can end the recursion.
            row.check()?;
            if let Some((seen, memory)) = &mut self.seen {
                let key = self.columns.iter().map(|column| interpreter.evaluate(&key_of(*column)?, &row, scope));
                if !seen.insert(key.collect::<Result<_>>()?) {
                    continue;
                }
                grow(memory, row.bytes())?;
            }
            self.made.push(row.clone())?;
            return Ok(Some(row));
        }
    }
}
