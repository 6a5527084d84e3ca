//! Joins by a nested loop, which reads no more of either input than its next row needs.

use expr::Expr;
use model::{Result, SqlError, SqlState, Value};
use plan::RowOrder;
use plan::logical::{JoinKind, Logical};

use super::interpreter::{Interpreter, Row, Scope, Source, Stored};
use crate::on_demand::may_be_of_row;

/// If the inner input has more rows, the executor finds the matches of each outer row.
const MAX_LOOPED_ROWS: usize = 1000;

pub(super) struct NestedLoop<'a> {
    kind: &'a JoinKind,
    outer: Source<'a>,
    inner: &'a Logical,
    condition: Expr,
    current: Option<Box<OuterRow<'a>>>,
}

struct OuterRow<'a> {
    row: Row,
    candidates: Source<'a>,
    first_match: Option<Row>,
    /// Whether a mark's test has given NULL.
    is_in_doubt: bool,
}

impl<'a> NestedLoop<'a> {
    /// `None` unless the plan is a join, or the WHERE of one, that can give a row before its inputs have ended.
    pub fn of(plan: &'a Logical, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Option<Self> {
        match plan {
            Logical::Filter { input, predicate } if matches!(**input, Logical::Join { kind: JoinKind::Inner, .. }) => {
                let join = Self::of(input, interpreter, scope)?;
                Some(Self { condition: Expr::all(vec![join.condition, predicate.clone()]), ..join })
            }
            Logical::Join { kind, left, right, condition } if *kind != JoinKind::Full => {
                // A loop over an endless inner input would never come to the second outer row.
                let is_turned = *kind == JoinKind::Inner
                    && !scope.must_interpret(left)
                    && left.row_order() < RowOrder::Windowed
                    && right.free_columns().is_empty();
                let (outer, inner) = if is_turned { (right, left) } else { (left, right) };
                Some(Self {
                    kind,
                    outer: interpreter.open(outer, scope),
                    inner,
                    condition: condition.clone(),
                    current: None,
                })
            }
            _ => None,
        }
    }

    pub async fn next(&mut self, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Result<Option<Row>> {
        loop {
            let Some(current) = &mut self.current else {
                let Some(row) = self.outer.next(interpreter).await? else { return Ok(None) };
                let candidates = candidates(self.inner, self.narrowing(), interpreter, &scope.with_row(&row)).await;
                let candidates = match candidates {
                    Ok(candidates) => candidates,
                    Err(error) => return self.failed(row, error),
                };
                self.current = Some(Box::new(OuterRow { row, candidates, first_match: None, is_in_doubt: false }));
                continue;
            };
            let found = current.next_match(self.kind, &self.condition, interpreter, scope).await;
            match (&found, self.kind) {
                (Ok(Some(_)), JoinKind::Inner | JoinKind::Left) => return found,
                (Err(error), _) if !may_be_of_row(error) => return found,
                _ => {}
            }
            let OuterRow { mut row, first_match, is_in_doubt, .. } = *self.current.take().expect("it was just seen");
            if let Err(error) = found {
                return self.failed(row, error);
            }
            match (self.kind, first_match) {
                (JoinKind::Single, Some(pair)) => row = pair,
                (JoinKind::Left | JoinKind::Single, None) => {
                    row.0.extend(self.inner.outputs().iter().map(|column| (column.id, Ok(Value::Null))));
                }
                (JoinKind::Mark { mark, .. }, None) if is_in_doubt => row.0.push((mark.id, Ok(Value::Null))),
                (JoinKind::Mark { mark, .. }, pair) => row.0.push((mark.id, Ok(Value::Bool(pair.is_some())))),
                (JoinKind::Semi, Some(_)) | (JoinKind::Anti, None) => {}
                _ => continue,
            }
            return Ok(Some(row));
        }
    }

    /// What holds for every pair that counts.
    fn narrowing(&self) -> Expr {
        let JoinKind::Mark { test, .. } = self.kind else { return self.condition.clone() };
        Expr::all(vec![self.condition.clone(), Expr::Coalesce(vec![test.clone(), Expr::TRUE])])
    }

    /// The error of a subquery becomes its value, since a CASE may keep the row from needing that.
    fn failed(&self, mut row: Row, error: SqlError) -> Result<Option<Row>> {
        let columns = match self.kind {
            JoinKind::Single if may_be_of_row(&error) => self.inner.outputs(),
            JoinKind::Mark { mark, .. } if may_be_of_row(&error) => vec![*mark],
            _ => return Err(error),
        };
        row.0.extend(columns.iter().map(|column| (column.id, Err(error.clone()))));
        Ok(Some(row))
    }
}

impl<'a> OuterRow<'a> {
    /// For a scalar subquery, it goes on to see that there is no second.
    async fn next_match(
        &mut self,
        kind: &JoinKind,
        condition: &Expr,
        interpreter: &Interpreter<'a>,
        scope: &Scope<'a>,
    ) -> Result<Option<Row>> {
        while let Some(candidate) = self.candidates.next(interpreter).await? {
            let pair = self.row.joined(&candidate);
            if !interpreter.holds(condition, &pair, scope)? {
                continue;
            }
            if let JoinKind::Mark { test, .. } = kind {
                let outcome = interpreter.evaluate(test, &pair, scope)?;
                self.is_in_doubt |= outcome.is_null();
                if outcome != Value::Bool(true) {
                    continue;
                }
            }
            if self.first_match.is_none() {
                self.first_match = Some(pair.clone());
            } else if *kind == JoinKind::Single {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
            }
            if *kind != JoinKind::Single {
                return Ok(Some(pair));
            }
        }
        Ok(None)
    }
}

/// The rows of an inner input for the outer row in `scope`. Those for which `narrowing` does not hold may be left out.
async fn candidates<'a>(
    inner: &'a Logical,
    narrowing: Expr,
    interpreter: &Interpreter<'a>,
    scope: &Scope<'a>,
) -> Result<Source<'a>> {
    if scope.has_cte_of(inner) || !inner.free_columns().is_empty() {
        return Ok(interpreter.open(inner, scope));
    }
    let address = std::ptr::from_ref(inner).addr();
    let known = interpreter.constants.lock().get(&address).cloned();
    let stored = match known {
        Some(known) => known,
        None if scope.must_interpret(inner) || !inner.is_repeatable() || narrowing.is_volatile() => {
            Some(interpreter.store(inner, &Scope::default()))
        }
        None => {
            let first =
                Logical::Limit { input: Box::new(inner.clone()), offset: 0, limit: Some(MAX_LOOPED_ROWS as u64 + 1) };
            let first = Stored::new(interpreter.table(), Some(interpreter.run(first, scope).await?));
            first.row(MAX_LOOPED_ROWS, interpreter).await?.is_none().then_some(first)
        }
    };
    interpreter.constants.lock().insert(address, stored.clone());
    match stored {
        Some(stored) => Ok(Source::of_stored(stored)),
        None => interpreter.run(inner.clone().filter(narrowing), scope).await,
    }
}
