//! The rows that a call has returned.
//!
//! A few become constants of the caller's plan, which the planner can then use. Many go to a temporary file, and the plan scans that.

use std::sync::Arc;

use arrow::array::Int64Array;
use expr::system::{Batches, Request};
use memory::{Account, Reservation};
use model::{Batch, Layout, Result, Value};
use spill::{SpillFile, SpillWriter, Spills};
use sql::Callee;

/// As a constant of a plan, a row takes about a kilobyte.
const MAX_HELD_ROWS: usize = 4096;
const MAX_HELD_BYTES: usize = 4 << 20;

pub struct Returned {
    /// Those after the file's.
    pub rows: Vec<Vec<Value>>,
    /// Accounts for `rows`.
    pub memory: Reservation,
    account: Account,
    /// Set if the caller can read a file.
    layouts: Option<Vec<Layout>>,
    file: Option<SpillWriter>,
}

impl Returned {
    pub(crate) fn new(callee: &Callee, may_spill: bool, account: &Account) -> Self {
        let types = || callee.columns.iter().map(|(_, ty)| *ty);
        // A `regclass` is spelled anew as it leaves its function.
        let may_spill = may_spill && callee.routine.returns_set && !types().any(expr::carries_names);
        let layouts = may_spill.then(|| types().map(|ty| ty.layout()).collect());
        Self { rows: Vec::new(), memory: account.reservation(), account: account.clone(), layouts, file: None }
    }

    pub(crate) fn push(&mut self, row: Vec<Value>) -> Result<()> {
        let bytes: usize = row.iter().map(|value| size_of::<expr::Expr>() + value.heap_bytes()).sum();
        self.memory.require(self.memory.size() + size_of::<Vec<Value>>() + bytes)?;
        self.rows.push(row);
        if self.rows.len() > MAX_HELD_ROWS || self.memory.size() > MAX_HELD_BYTES { self.spill() } else { Ok(()) }
    }

    /// Whether so many more rows should be given to [`Self::push_batch`].
    pub(crate) fn takes_batches(&self, rows: u64) -> bool {
        self.layouts.is_some() && (self.file.is_some() || self.rows.len() as u64 + rows > MAX_HELD_ROWS as u64)
    }

    pub(crate) fn push_batch(&mut self, batch: &Batch) -> Result<()> {
        self.spill()?;
        self.write(batch)
    }

    fn spill(&mut self) -> Result<()> {
        let Some(layouts) = self.layouts.as_ref().filter(|_| !self.rows.is_empty()) else { return Ok(()) };
        let batch = self.account.guarded(|| Ok(Batch::from_rows(layouts, &self.rows)))?;
        self.write(&batch)?;
        self.rows = Vec::new();
        self.memory = self.account.reservation();
        Ok(())
    }

    fn write(&mut self, batch: &Batch) -> Result<()> {
        self.account.step(|| match &mut self.file {
            Some(file) => file.write(batch),
            none => none.insert(self.account.spill()?).write(batch),
        })
    }

    /// The file, if there is one. It then has all the rows.
    pub fn take_file(&mut self) -> Result<Option<SpillFile>> {
        if self.file.is_some() {
            self.spill()?;
        }
        Ok(self.file.take().map(SpillWriter::finish))
    }
}

/// Reads such a file. One more column numbers its rows from 1.
pub(crate) fn scan<'a>(file: &SpillFile, request: &'a Request) -> Batches<'a> {
    let mut next = 1;
    Box::new(file.reader().map(move |batch| {
        let batch = batch?;
        let rows = batch.rows();
        let numbers = Int64Array::from_iter_values(next..next + rows as i64);
        next += rows as i64;
        let mut columns = batch.into_columns();
        columns.push(Arc::new(numbers));
        Ok(Batch::new(columns, rows).project(&request.columns))
    }))
}
