//! A result, on its way from a running query to its client.
//!
//! A [`Spool`] keeps the first rows in memory and the rest on disk, so it can take a result of any size. Whether
//! it is asked to is the [`Outlet`]'s decision.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use memory::{Account, OVERSIZE_BYTES, Reservation};
use model::{Batch, ColumnNumber, ObjectId, Result, Type, Value};
use spill::{SpillFile, SpillReader, SpillWriter, Spills};
use tokio::sync::mpsc;

use crate::on_demand::{Next, OnDemand, may_be_of_row};
use crate::outlet::Outlet;
use crate::preemption::Task;

/// So much of a result is held back. Until its first row has gone to the client, a query can simply start again.
const HELD_BACK_BYTES: usize = 1 << 20;
/// What any running query takes, however few its rows.
const RUNNING_BYTES: usize = 64 << 10;

/// A query's large plan may have left its session no room beside a crowd. It is too late to wait, and an ordinary batch
/// is granted to any session that holds little, so that has an account of its own.
fn reserve_for_reader(account: &Account, bytes: usize) -> Result<Reservation> {
    account.require(bytes).or_else(|error| {
        let is_for_crowd = account.begin_statement(false).may_wait_after(&error);
        if is_for_crowd && bytes <= OVERSIZE_BYTES {
            account.broker().client_account().require(bytes)
        } else {
            Err(error)
        }
    })
}

/// The names and types of a result's columns.
pub type Fields = Vec<Field>;

#[derive(Clone, Debug)]
pub struct Field {
    pub name: String,
    pub ty: Type,
    /// The column of a table or view, if it merely repeats one.
    pub origin: Option<(ObjectId, ColumnNumber)>,
    /// The oid of its type, if it holds a relation's rows.
    pub row_type: Option<u32>,
    pub modifier: Option<plan::Modifier>,
    pub collation: expr::Collation,
}

impl Field {
    /// The type modifier that a client is told. A computed value has none, since its scale may depend on what the
    /// statement's calls and parameters turn out to be, and a driver would round to it.
    pub fn described_modifier(&self) -> i32 {
        match self.modifier.map(|it| (it.ty, it.second_digits)) {
            Some((Type::Time | Type::Timestamp | Type::TimestampTz, Some(second_digits))) => second_digits.into(),
            modifier => modifier.map_or(self.ty.unconstrained(), |(ty, _)| ty).modifier(),
        }
    }
}

pub(crate) enum Piece {
    Memory(Batch, Reservation),
    Disk(SpillFile),
}

/// Rows in order: those in `memory`, then those on `disk`.
pub struct Spool {
    account: Account,
    memory: VecDeque<(Batch, Reservation)>,
    held_bytes: usize,
    disk: Option<SpillWriter>,
    rows_pushed: u64,
}

impl Spool {
    pub fn new(account: Account) -> Self {
        Self { account, memory: VecDeque::new(), held_bytes: 0, disk: None, rows_pushed: 0 }
    }

    /// Moves the rows to a spool of their own.
    pub(crate) fn take(&mut self) -> Spool {
        std::mem::replace(self, Spool::new(self.account.clone()))
    }

    pub fn rows_pushed(&self) -> u64 {
        self.rows_pushed
    }

    pub fn push(&mut self, batch: Batch) -> Result<()> {
        self.rows_pushed += batch.rows() as u64;
        let batch = batch.flatten()?;
        let mut held = self.account.reservation();
        if !self.is_full() && batch.flat_bytes() <= OVERSIZE_BYTES && held.try_resize(batch.held_bytes()) {
            self.held_bytes += held.size();
            self.memory.push_back((batch, held));
            return Ok(());
        }
        self.account.step(|| match &mut self.disk {
            Some(disk) => disk.write(&batch),
            none => none.insert(self.account.spill()?).write(&batch),
        })
    }

    pub(crate) fn pop(&mut self) -> Option<Piece> {
        let Some((batch, held)) = self.memory.pop_front() else {
            return self.disk.take().map(|disk| Piece::Disk(disk.finish()));
        };
        self.held_bytes -= held.size();
        Some(Piece::Memory(batch, held))
    }

    /// All of its rows, unless some are on disk.
    pub(crate) fn batches_in_memory(&self) -> Option<Vec<Batch>> {
        self.disk.is_none().then(|| self.memory.iter().map(|(batch, _)| batch.clone()).collect())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.disk.is_none()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.disk.is_some() || self.held_bytes >= HELD_BACK_BYTES
    }
}

/// What becomes of the rows of a query.
pub enum Delivery<'a> {
    /// Rows go to the client as they come. Nobody waits for the segments' reports.
    Stream(&'a Outlet),
    /// All rows are kept, and every segment reports.
    Keep,
    /// The rows are thrown away, and every segment reports.
    Discard,
}

impl Delivery<'_> {
    /// Whether the client has been sent any rows.
    pub(crate) fn has_begun(&self) -> bool {
        matches!(self, Delivery::Stream(outlet) if outlet.is_used())
    }

    /// Whether the result could go on with the rows of another run.
    pub(crate) fn can_resume(&self) -> bool {
        matches!(self, Delivery::Stream(outlet) if outlet.can_resume())
    }

    /// Counts the rows that no later attempt has to deliver.
    pub(crate) fn rows_accepted(&self) -> u64 {
        if let Delivery::Stream(outlet) = self { outlet.rows_accepted() } else { 0 }
    }
}

/// What a result's rows were computed from, in its session's terms.
pub type Basis = Arc<dyn Any + Send + Sync>;

/// How far a result's reader has got.
#[derive(Clone, Default)]
pub struct Reading {
    pub rows: u64,
    /// Whether it has asked for a row, and found none.
    pub has_ended: bool,
    pub basis: Option<Basis>,
}

/// A result, to be read through its session. Dropping it cancels the query.
pub struct Rows {
    pub fields: Fields,
    pub reading: Reading,
    /// What is left of the last piece.
    batch: Option<Batch>,
    file: Option<SpillReader>,
    source: RowsState,
    /// Accounts for `batch`.
    held: Option<Reservation>,
    /// The session's account, which pays for rows that are read back from disk.
    account: Option<Account>,
}

enum RowsState {
    /// The rows, and then the outcome.
    Finished(Spool, Result<()>),
    OnDemand {
        query: Box<OnDemand>,
        part: Option<Box<Rows>>,
    },
    Running {
        pieces: mpsc::Receiver<Piece>,
        query: Task<Result<()>>,
        _memory: Reservation,
    },
    Ended(Result<()>),
}

impl Rows {
    fn new(fields: Fields, source: RowsState, account: Option<Account>) -> Self {
        Self { fields, reading: Reading::default(), batch: None, file: None, source, held: None, account }
    }

    pub fn finished(fields: Fields, spool: Spool) -> Self {
        let account = spool.account.clone();
        Self::new(fields, RowsState::Finished(spool, Ok(())), Some(account))
    }

    pub(crate) fn on_demand(fields: Fields, query: OnDemand, account: Account) -> Self {
        Self::new(fields, RowsState::OnDemand { query: Box::new(query), part: None }, Some(account))
    }

    /// Whether reading a row may have an effect.
    pub fn has_effect(&self) -> bool {
        matches!(&self.source, RowsState::OnDemand { query, .. } if query.has_effect())
    }

    /// Runs the query to its end, so that it holds nothing on the segments. The effects of a row, or its error, still
    /// wait until that row is read.
    pub async fn materialize(&mut self, account: &Account) -> Result<()> {
        match &mut self.source {
            RowsState::OnDemand { query, .. } if query.has_effect() => query.input()?.spool_rest(account).await,
            _ => self.spool_rest(account).await,
        }
    }

    async fn spool_rest(&mut self, account: &Account) -> Result<()> {
        let reading = self.reading.clone();
        let mut spool = Spool::new(account.clone());
        let outcome = loop {
            match self.next(usize::MAX).await {
                Ok(Some(batch)) => spool.push(batch)?,
                Ok(None) => break Ok(()),
                Err(error) if may_be_of_row(&error) => break Err(error),
                Err(error) => return Err(error),
            }
        };
        *self = Self::new(self.fields.clone(), RowsState::Finished(spool, outcome), Some(account.clone()));
        self.reading = reading;
        Ok(())
    }

    pub(crate) fn running<F>(fields: Fields, account: &Account, query: impl FnOnce(Outlet) -> F) -> Result<Self>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let _memory = account.require(RUNNING_BYTES)?;
        let (sender, pieces) = mpsc::channel(1);
        let query = Task::spawn(account, query(Outlet::new(sender, fields.len(), account)));
        Ok(Self::new(fields, RowsState::Running { pieces, query, _memory }, Some(account.clone())))
    }

    pub fn of_text(fields: Fields, rows: Vec<Vec<String>>) -> Self {
        let rows: Vec<Vec<_>> = rows.into_iter().map(|row| row.into_iter().map(Value::Text).collect()).collect();
        let batch = Batch::from_rows(&vec![Type::Text.layout(); fields.len()], &rows);
        Self { batch: Some(batch), ..Self::new(fields, RowsState::Ended(Ok(())), None) }
    }

    /// Stops the query, and drops the rows that have not been read.
    pub fn close(&mut self) {
        *self = Self::new(self.fields.clone(), RowsState::Ended(Ok(())), None);
    }

    /// The next rows, at least one and at most `limit`, or `None` at the end.
    pub async fn next(&mut self, limit: usize) -> Result<Option<Batch>> {
        self.next_slice(limit, usize::MAX).await
    }

    /// Like [`Rows::next`], but returns at most about `bytes` of rows.
    pub async fn next_slice(&mut self, limit: usize, bytes: usize) -> Result<Option<Batch>> {
        self.fill(limit).await?;
        self.reading.has_ended = self.batch.is_none();
        let Some(batch) = self.batch.take() else { return Ok(None) };
        let rows = Self::rows_within(&batch, bytes).min(limit);
        self.batch = Some(batch.slice(rows, batch.rows() - rows));
        self.reading.rows += rows as u64;
        Ok(Some(batch.slice(0, rows)))
    }

    /// Whether a row is left. One that would have an effect is not computed, and so is taken to pass its conditions.
    pub async fn has_more(&mut self) -> Result<bool> {
        if self.has_row_at_hand() {
            return Ok(true);
        }
        if let RowsState::OnDemand { query, .. } = &mut self.source
            && query.has_effect()
        {
            return query.has_input().await;
        }
        self.wait_for_row().await?;
        Ok(self.has_row_at_hand())
    }

    fn rows_within(batch: &Batch, bytes: usize) -> usize {
        (bytes / (batch.flat_bytes() / batch.rows() + 1)).clamp(1, batch.rows())
    }

    pub(crate) fn has_row_at_hand(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.rows() > 0)
    }

    /// Returns once a row can be read, or the result has ended.
    pub(crate) async fn wait_for_row(&mut self) -> Result<()> {
        self.fill(1).await
    }

    /// Leaves some rows in `batch`, or `None` at the end. The reader is about to take `limit` rows.
    async fn fill(&mut self, limit: usize) -> Result<()> {
        loop {
            self.batch.take_if(|batch| batch.rows() == 0);
            if self.batch.is_some() {
                return Ok(());
            }
            self.held = None;
            if let (Some(file), Some(account)) = (&mut self.file, &self.account)
                && let Some(batch) = account.step(|| file.next()).transpose()?
            {
                // An oversize batch is one row, which is formatted whole, and `bytea` at twice its length.
                let copies = if batch.flat_bytes() > OVERSIZE_BYTES { 3 } else { 1 };
                self.held = Some(reserve_for_reader(account, copies * batch.held_bytes())?);
                self.batch = Some(batch);
                continue;
            }
            self.file = None;
            match self.next_piece(limit).await? {
                Some(Piece::Memory(batch, held)) => {
                    self.batch = Some(batch);
                    self.held = Some(held);
                }
                Some(Piece::Disk(file)) => self.file = Some(file.reader()),
                None => return Ok(()),
            }
        }
    }

    /// It is boxed because the parts of such a result are results too.
    fn next_piece_on_demand(&mut self, limit: usize) -> BoxFuture<'_, Result<Option<Piece>>> {
        Box::pin(async move {
            while let RowsState::OnDemand { query, part } = &mut self.source {
                if let Some(part) = part
                    && let Some(piece) = part.next_piece(limit).await?
                {
                    return Ok(Some(piece));
                }
                match query.next(limit).await {
                    Ok(Next::Part(rows)) => *part = Some(Box::new(rows)),
                    Ok(Next::Rest(rows)) => {
                        *self = Rows { reading: std::mem::take(&mut self.reading), ..rows };
                        return Ok(self
                            .batch
                            .take()
                            .zip(self.held.take())
                            .map(|(rows, held)| Piece::Memory(rows, held)));
                    }
                    outcome => self.source = RowsState::Ended(outcome.map(drop)),
                }
            }
            self.next_piece(limit).await
        })
    }

    async fn next_piece(&mut self, limit: usize) -> Result<Option<Piece>> {
        match &mut self.source {
            RowsState::Finished(spool, outcome) if spool.is_empty() => outcome.clone().map(|()| None),
            RowsState::Finished(spool, _) => Ok(spool.pop()),
            RowsState::OnDemand { .. } => self.next_piece_on_demand(limit).await,
            RowsState::Ended(outcome) => outcome.clone().map(|()| None),
            RowsState::Running { pieces, query, .. } => {
                if let Some(piece) = pieces.recv().await {
                    return Ok(Some(piece));
                }
                // Only the task's outcome ends a result, since the channel also closes when the task panics.
                let outcome = query.await.unwrap_or_else(|error| Err(interconnect::task_failed(error)));
                self.source = RowsState::Ended(outcome.clone());
                outcome.map(|()| None)
            }
        }
    }
}
