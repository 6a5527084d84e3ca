//! Gives the rows of a window before its input has ended, where no row's results depend on more than a few later rows.
//!
//! The executor computes the window over all the input so far. So that it need not do that for each row, the input is read ahead
//! until it has doubled, as long as that takes few rounds.

use expr::Expr;
use model::Result;
use plan::logical::Logical;
use plan::{FrameBound, FrameExclusion, FrameUnits, Window, WindowCall, WindowFunction};

use super::interpreter::{Interpreter, Row, Scope, Source, Table, values};
use super::recursion::is_pause;
use crate::on_demand::may_be_of_row;

/// So many rows are read ahead at least.
const MIN_GROWTH: usize = 32;

/// How many later rows the results for a row depend on, unless that may be all.
pub(super) fn rows_ahead(window: &Window) -> Option<usize> {
    let constant = |count: &Expr| count.tried_value()?.as_int();
    let ahead = |WindowCall { function, frame }: &WindowCall| match (function, &frame.end) {
        (WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank, _) => Some(0),
        (WindowFunction::PercentRank | WindowFunction::CumeDist | WindowFunction::Ntile(_), _) => None,
        (WindowFunction::Lag { offset, .. }, _) => Some(-constant(offset)?),
        (WindowFunction::Lead { offset, .. }, _) => constant(offset),
        (_, FrameBound::CurrentRow) if frame.units == FrameUnits::Rows => Some(0),
        (_, FrameBound::Offset(rows)) if frame.units == FrameUnits::Rows => Some(i128::from(*rows)),
        _ if frame.start != FrameBound::Unbounded || frame.exclusion != FrameExclusion::NoOthers => None,
        (WindowFunction::FirstValue(_), _) => Some(0),
        (WindowFunction::NthValue(_, n), _) => constant(n),
        _ => None,
    };
    let has_keys = !window.partition_by.is_empty() || !window.order_by.is_empty();
    if has_keys || window.exprs().into_iter().any(Expr::is_volatile) {
        return None;
    }
    window.calls.iter().try_fold(0, |most, (_, call)| Some(ahead(call)?.max(most)))?.try_into().ok()
}

pub(super) struct GrowingWindow<'a> {
    plan_of_input: &'a Logical,
    window: &'a Window,
    ahead: usize,
    /// `None` once it has ended.
    input: Option<Source<'a>>,
    read: Table,
    given: usize,
    /// The rows from the next one on, as far as they are known.
    results: Option<Source<'a>>,
}

impl<'a> GrowingWindow<'a> {
    pub fn new(
        input: &'a Logical,
        window: &'a Window,
        ahead: usize,
        interpreter: &Interpreter<'a>,
        scope: &Scope<'a>,
    ) -> Self {
        let source = Some(interpreter.open(input, scope));
        Self { plan_of_input: input, window, ahead, input: source, read: interpreter.table(), given: 0, results: None }
    }

    pub async fn next(&mut self, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Result<Option<Row>> {
        loop {
            if let Some(results) = &mut self.results
                && let Some(results) = results.next(interpreter).await?
            {
                self.given += 1;
                return Ok(Some(self.read.rows[self.given - 1].joined(&results)));
            }
            let needed = self.given + 1 + self.ahead;
            self.read_to(needed, interpreter).await?;
            if self.read.rows.len() == self.given {
                return Ok(None);
            }
            let growth = needed.max(MIN_GROWTH);
            match interpreter.rounds.at_most(4 * growth as u64, self.read_to(needed + growth, interpreter)).await {
                // The input gives a row's error again when that row is needed.
                Err(error) if !is_pause(&error) && !may_be_of_row(&error) => return Err(error),
                _ => {}
            }
            let read = self.read.rows.len();
            self.results = Some(match self.compute(read, interpreter, scope).await {
                Err(error) if may_be_of_row(&error) && needed < read => {
                    self.compute(needed, interpreter, scope).await?
                }
                results => results?,
            });
        }
    }

    async fn read_to(&mut self, rows: usize, interpreter: &Interpreter<'a>) -> Result<()> {
        while let Some(input) = self.input.as_mut().filter(|_| self.read.rows.len() < rows) {
            match input.next(interpreter).await? {
                Some(row) => self.read.push(row)?,
                None => self.input = None,
            }
        }
        Ok(())
    }

    /// The results that have not been given, and that the first `rows` rows settle.
    async fn compute(&mut self, rows: usize, interpreter: &Interpreter<'a>, scope: &Scope<'a>) -> Result<Source<'a>> {
        let is_whole = self.input.is_none() && rows == self.read.rows.len();
        let settled = if is_whole { rows } else { rows - self.ahead };
        let mut columns = self.plan_of_input.outputs();
        columns.retain(|column| self.window.exprs().iter().any(|expr| expr.columns().contains(&column.id)));
        let (input, _memory) = interpreter.dispatch.run_planner(|| values(columns, &self.read.rows[..rows]))?;
        let input = Box::new(Logical::Window { input: Box::new(input), window: self.window.clone() });
        let wanted = Logical::Limit { input, offset: self.given as u64, limit: Some((settled - self.given) as u64) };
        let results = wanted.keep(self.window.calls.iter().map(|(column, _)| *column));
        interpreter.run(results, scope).await
    }
}
