//! A result, on its way from a running query to its client.
//!
//! A [`Spool`] keeps the first rows in memory and the rest on disk, so it can take a result of any size. Whether
//! it is asked to is [`deliver`]'s decision: a query normally waits for its client, and runs ahead into the spool
//! only when waiting would hold up other people.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use memory::{Account, Reservation, SpillFile, SpillReader, SpillWriter};
use model::{Batch, Result, SqlError, Type, Value};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// So much of a result is held back. A query can be run again unseen until its first row has gone to the client.
const HELD_BACK_BYTES: usize = 1 << 20;
/// How long a query waits for its client, in all, before it asks whether anyone is waiting for it.
const PATIENCE: Duration = Duration::from_millis(250);

/// The names and types of a result's columns.
pub type Fields = Vec<(String, Type)>;

pub(crate) enum Piece {
    Memory(Batch),
    Disk(SpillFile),
}

/// Rows in order: those in `memory`, then those on `disk`.
pub(crate) struct Spool {
    account: Account,
    memory: VecDeque<Batch>,
    reservation: Reservation,
    disk: Option<SpillWriter>,
    rows_pushed: u64,
}

impl Spool {
    pub(crate) fn new(account: Account) -> Self {
        Self { reservation: account.reservation(), account, memory: VecDeque::new(), disk: None, rows_pushed: 0 }
    }

    pub(crate) fn rows_pushed(&self) -> u64 {
        self.rows_pushed
    }

    pub(crate) fn push(&mut self, batch: Batch) -> Result<()> {
        self.rows_pushed += batch.rows() as u64;
        let (batch, held) = (batch.flatten()?, self.reservation.size());
        if self.disk.is_none() && held < HELD_BACK_BYTES && self.reservation.try_resize(held + batch.held_bytes()) {
            self.memory.push_back(batch);
            return Ok(());
        }
        match &mut self.disk {
            Some(disk) => disk.write(&batch),
            none => none.insert(self.account.spill()?).write(&batch),
        }
    }

    pub(crate) fn pop(&mut self) -> Option<Piece> {
        let Some(batch) = self.memory.pop_front() else {
            return self.disk.take().map(|disk| Piece::Disk(disk.finish()));
        };
        let _ = self.reservation.try_resize(self.reservation.size() - batch.held_bytes());
        Some(Piece::Memory(batch))
    }

    fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.disk.is_none()
    }

    fn is_full(&self) -> bool {
        self.disk.is_some() || self.reservation.size() >= HELD_BACK_BYTES
    }
}

/// The way to a client that is reading while the query runs.
pub(crate) struct Outlet {
    pieces: mpsc::Sender<Piece>,
    used: AtomicBool,
}

impl Outlet {
    /// Whether the client may have seen a row.
    pub(crate) fn is_used(&self) -> bool {
        self.used.load(Relaxed)
    }

    pub(crate) async fn drain(&self, mut spool: Spool) {
        while let Some(piece) = spool.pop() {
            let _ = self.pieces.send(piece).await;
        }
    }
}

/// Moves a query's `batches` through `spool` to `outlet` until they end. The last of them stay in the spool.
/// Without an outlet, all do.
pub(crate) async fn deliver(
    mut batches: mpsc::Receiver<Batch>,
    spool: &mut Spool,
    outlet: Option<&Outlet>,
    holds_others_up: impl Fn() -> bool,
) -> Result<()> {
    let (mut waited, mut runs_ahead) = (Duration::ZERO, outlet.is_none());
    loop {
        let outlet = outlet.filter(|outlet| !spool.is_empty() && (outlet.is_used() || spool.is_full()));
        let (is_stalled, since) = (spool.is_full() && !runs_ahead, tokio::time::Instant::now());
        tokio::select! {
            biased;
            Some((outlet, Ok(slot))) = async { Some((outlet?, outlet?.pieces.reserve().await)) } => {
                outlet.used.store(true, Relaxed);
                slot.send(spool.pop().expect("the spool is not empty"));
            }
            batch = batches.recv(), if !is_stalled => match batch {
                Some(batch) => spool.push(batch)?,
                None => return Ok(()),
            },
            () = tokio::time::sleep(PATIENCE), if is_stalled => {}
        }
        if is_stalled {
            waited += since.elapsed();
            runs_ahead = waited >= PATIENCE && holds_others_up();
        }
    }
}

/// A result, to be read through its session. Dropping it cancels the query.
pub struct Rows {
    pub fields: Fields,
    /// What is left of the last piece.
    batch: Option<Batch>,
    file: Option<SpillReader>,
    source: Source,
}

enum Source {
    Finished(Spool),
    Running { pieces: mpsc::Receiver<Piece>, query: AbortOnDropHandle<Result<()>> },
    Ended(Result<()>),
}

impl Rows {
    fn new(fields: Fields, source: Source) -> Self {
        Self { fields, batch: None, file: None, source }
    }

    pub(crate) fn finished(fields: Fields, spool: Spool) -> Self {
        Self::new(fields, Source::Finished(spool))
    }

    pub(crate) fn running<F>(fields: Fields, query: impl FnOnce(Outlet) -> F) -> Self
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (sender, pieces) = mpsc::channel(1);
        let query = tokio::spawn(query(Outlet { pieces: sender, used: AtomicBool::new(false) }));
        Self::new(fields, Source::Running { pieces, query: AbortOnDropHandle::new(query) })
    }

    pub(crate) fn of_text(fields: Fields, rows: Vec<Vec<String>>) -> Self {
        let rows: Vec<Vec<_>> = rows.into_iter().map(|row| row.into_iter().map(Value::Text).collect()).collect();
        let batch = Batch::from_rows(&vec![Type::Text.layout(); fields.len()], &rows);
        Self { batch: Some(batch), ..Self::new(fields, Source::Ended(Ok(()))) }
    }

    /// The next rows, at least one and at most `limit`, or `None` at the end.
    pub(crate) async fn next(&mut self, limit: usize) -> Result<Option<Batch>> {
        loop {
            if let Some(batch) = self.batch.take().filter(|batch| batch.rows() > 0) {
                let rows = batch.rows().min(limit);
                self.batch = Some(batch.slice(rows, batch.rows() - rows));
                return Ok(Some(batch.slice(0, rows)));
            }
            if let Some(batch) = self.file.as_mut().and_then(Iterator::next) {
                self.batch = Some(batch?);
                continue;
            }
            self.file = None;
            match self.next_piece().await? {
                Some(Piece::Memory(batch)) => self.batch = Some(batch),
                Some(Piece::Disk(file)) => self.file = Some(file.reader()),
                None => return Ok(None),
            }
        }
    }

    async fn next_piece(&mut self) -> Result<Option<Piece>> {
        match &mut self.source {
            Source::Finished(spool) => Ok(spool.pop()),
            Source::Ended(outcome) => outcome.clone().map(|()| None),
            Source::Running { pieces, query } => {
                if let Some(piece) = pieces.recv().await {
                    return Ok(Some(piece));
                }
                // Only the query's own word ends a result. A closed channel might be a panic.
                let outcome =
                    query.await.unwrap_or_else(|error| Err(SqlError::internal(format!("the query failed: {error}"))));
                self.source = Source::Ended(outcome.clone());
                outcome.map(|()| None)
            }
        }
    }
}
