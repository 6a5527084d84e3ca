//! Carries a result to a client that reads it while the query runs.
//!
//! A query normally waits for its client, and runs ahead into the spool only when waiting would hold up other people.
//!
//! Invariant: once the client may have seen a row, the spool outlives the attempt that filled it, and later attempts add
//! only the rows that [`SentRows`] lets through. Before that, each attempt starts with an empty spool.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use memory::Account;
use model::batch::BATCH_BYTES;
use model::{Batch, Result, Retry, SqlError, SqlState};
use tokio::sync::{Mutex, mpsc};
use tokio_util::sync::CancellationToken;

use crate::resume::{self, SentRows};
use crate::rows::{Piece, Spool};

/// How long a query waits for its client, in all, before it asks whether anyone is waiting for it.
const TIMEOUT: Duration = Duration::from_millis(250);
/// The batches that are on their way out of the executor while a query waits for its client.
const STALLED_BYTES: usize = 3 * BATCH_BYTES;
/// Two, so that a result that has been resumed is resumed again.
const FORCED_INTERRUPTIONS: u8 = 2;

/// Whether a result goes on after a failure, once its client has seen some of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resumption {
    Off,
    On,
    /// For tests: every result is interrupted in the middle of a batch, and resumed.
    Forced,
}

pub struct Outlet {
    pieces: mpsc::Sender<Piece>,
    /// How many columns the client gets. Any others are sort keys.
    width: usize,
    memory: Account,
    backlog: Mutex<Backlog>,
    /// It is cancelled when the first rows go to the client.
    used: CancellationToken,
    can_resume: AtomicBool,
    rows_accepted: AtomicU64,
    /// Whether the query stands still until its client reads on.
    is_stalled: AtomicBool,
    interruptions_left: AtomicU8,
}

struct Backlog {
    spool: Spool,
    /// Covers all the rows that have entered the spool. It is `None` if the result cannot be resumed.
    sent: Option<SentRows>,
    /// Whether a forced interruption has made the next attempt resume, although the client may have seen nothing.
    is_rehearsing: bool,
}

impl Outlet {
    pub(crate) fn new(pieces: mpsc::Sender<Piece>, width: usize, memory: &Account) -> Self {
        Self {
            pieces,
            width,
            memory: memory.clone(),
            backlog: Mutex::new(Backlog { spool: Spool::new(memory.clone()), sent: None, is_rehearsing: false }),
            used: CancellationToken::new(),
            can_resume: false.into(),
            rows_accepted: 0.into(),
            is_stalled: false.into(),
            interruptions_left: 0.into(),
        }
    }

    /// Whether the client may have seen a row.
    pub(crate) fn is_used(&self) -> bool {
        self.used.is_cancelled()
    }

    /// Resolves once the result has proved too large to be held back.
    pub(crate) async fn first_use(&self) {
        self.used.cancelled().await;
    }

    /// All the rows of a query that has ended, if they were few enough to be held back.
    pub(crate) async fn whole_result(&self) -> Option<Vec<Batch>> {
        self.backlog.lock().await.spool.batches_in_memory().filter(|_| !self.is_used())
    }

    /// Takes a whole result that comes from no attempt.
    pub(crate) async fn hold(&self, rows: &[Batch]) -> Result<()> {
        let spool = &mut self.backlog.lock().await.spool;
        rows.iter().try_for_each(|batch| spool.push(batch.clone()))
    }

    pub(crate) fn can_resume(&self) -> bool {
        self.can_resume.load(Relaxed)
    }

    /// It is zero until the spool outlives its attempt.
    pub(crate) fn rows_accepted(&self) -> u64 {
        self.rows_accepted.load(Relaxed)
    }

    pub(crate) fn force_interruptions(&self) {
        self.interruptions_left.store(FORCED_INTERRUPTIONS, Relaxed);
    }

    /// Gets ready for an attempt, given the positions of its sort keys, or `None` if its result is not to be resumed.
    pub(crate) async fn prepare(&self, sort_keys: Option<&[usize]>, force_spill: bool) {
        let backlog = &mut *self.backlog.lock().await;
        let has_same_keys = backlog.sent.as_ref().is_some_and(|sent| Some(sent.key_positions()) == sort_keys);
        if self.is_used() {
            assert!(has_same_keys, "once the client has seen a row, an attempt can only resume the same plan");
            return;
        }
        if !(std::mem::take(&mut backlog.is_rehearsing) && has_same_keys) {
            backlog.spool = Spool::new(self.memory.clone());
            backlog.sent = sort_keys.map(|positions| SentRows::new(positions.to_vec(), &self.memory, force_spill));
            self.can_resume.store(backlog.sent.is_some(), Relaxed);
        }
    }

    /// Moves an attempt's `batches` through the spool to the client until they end. The last ones stay in the spool.
    pub(crate) async fn deliver(
        &self,
        mut batches: mpsc::Receiver<Batch>,
        holds_others_up: impl Fn() -> bool,
    ) -> Result<()> {
        let backlog = &mut *self.backlog.lock().await;
        let mut batches = futures::stream::poll_fn(|context| batches.poll_recv(context)).map(Ok).boxed();
        if let Some(sent) = &mut backlog.sent {
            batches = sent.rest_of(batches).map_err(|error| error.retry(Retry::Never))?;
        }
        let mut waited = Duration::ZERO;
        let mut runs_ahead = false;
        let mut stalled = self.memory.reservation();
        loop {
            let may_send = !backlog.spool.is_empty() && (self.is_used() || backlog.spool.is_full());
            let is_stalled = backlog.spool.is_full() && !runs_ahead;
            self.is_stalled.store(is_stalled, Relaxed);
            let since = tokio::time::Instant::now();
            tokio::select! {
                biased;
                Ok(slot) = self.pieces.reserve(), if may_send => {
                    self.used.cancel();
                    slot.send(backlog.spool.pop().expect("the spool is not empty"));
                }
                batch = batches.try_next(), if !is_stalled => match batch {
                    Ok(Some(batch)) => self.accept_or_interrupt(backlog, batch)?,
                    Ok(None) => return Ok(()),
                    Err(error) if resume::is_divergence(&error) && !self.is_used() => {
                        return Err(error.retry(Retry::AfterInterruption));
                    }
                    Err(error) => return Err(error),
                },
                () = tokio::time::sleep(TIMEOUT), if is_stalled => {}
            }
            if is_stalled {
                waited += since.elapsed();
                runs_ahead = waited >= TIMEOUT && (holds_others_up() || !stalled.try_resize(STALLED_BYTES));
            }
        }
    }

    /// Resolves once the query has run for `limit`, its waits for its client apart, and others are queued.
    pub(crate) async fn overrun(&self, limit: Duration, are_others_queued: impl Fn() -> bool) -> SqlError {
        let mut ran = Duration::ZERO;
        while ran < limit || !are_others_queued() {
            tokio::time::sleep(TIMEOUT).await;
            if !self.is_stalled.load(Relaxed) {
                ran += TIMEOUT;
            }
        }
        SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to statement timeout").detail(
            "The cursor's query ran for longer than its resource group's STATEMENT_TIMEOUT, and others were queued.",
        )
    }

    fn accept_or_interrupt(&self, backlog: &mut Backlog, batch: Batch) -> Result<()> {
        // Once the client has seen a row, a query whose runs differ would fail.
        if self.interruptions_left.load(Relaxed) == 0 || batch.rows() == 0 || !self.can_resume() || self.is_used() {
            return self.accept(backlog, batch);
        }
        self.interruptions_left.fetch_sub(1, Relaxed);
        backlog.is_rehearsing = true;
        self.accept(backlog, batch.slice(0, batch.rows().div_ceil(2)))?;
        Err(SqlError::interrupted("the result was interrupted for a test"))
    }

    fn accept(&self, backlog: &mut Backlog, batch: Batch) -> Result<()> {
        if let Some(Err(error)) = backlog.sent.as_mut().map(|sent| sent.add(&batch)) {
            tracing::warn!(%error, "a result goes on, but cannot be resumed after a failure");
            self.forbid_resuming(backlog);
        }
        if self.is_used() || backlog.is_rehearsing {
            self.rows_accepted.fetch_add(batch.rows() as u64, Relaxed);
        }
        let pushed = backlog.spool.push(Batch::new(batch.columns()[..self.width].to_vec(), batch.rows()));
        // The batch counts as sent, so another attempt would leave it out.
        pushed.inspect_err(|_| self.forbid_resuming(backlog))
    }

    fn forbid_resuming(&self, backlog: &mut Backlog) {
        backlog.sent = None;
        self.can_resume.store(false, Relaxed);
    }

    /// Sends rows that come from no attempt, and drops any that an attempt has left. It holds none back.
    pub(crate) async fn send_at_once(&self, batch: Batch) -> Result<()> {
        let mut spool = Spool::new(self.memory.clone());
        spool.push(batch)?;
        self.backlog.lock().await.spool = spool;
        self.drain().await;
        Ok(())
    }

    pub(crate) async fn drain(&self) {
        let backlog = &mut *self.backlog.lock().await;
        backlog.sent = None;
        while let Some(piece) = backlog.spool.pop() {
            let _ = self.pieces.send(piece).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use memory::{Broker, OVERSIZE_BYTES};
    use model::{Type, Value};

    use super::*;

    #[tokio::test]
    async fn a_result_is_not_resumed_once_its_spool_has_failed_to_take_a_batch() {
        let memory = Broker::unguarded(1 << 30, "/dev/null/no-such-folder".into()).account(1 << 30, false);
        let (pieces, _client) = mpsc::channel(1);
        let outlet = Outlet::new(pieces, 1, &memory);
        outlet.prepare(Some(&[]), false).await;
        let backlog = &mut *outlet.backlog.lock().await;
        let row = |bytes| Batch::from_rows(&[Type::Text.layout()], &[vec![Value::Text("x".repeat(bytes))]]);
        // Only the spool lacks a disk. It turns to that for the long row.
        backlog.sent = Some(SentRows::new(Vec::new(), &Account::standalone(1 << 30), false));
        outlet.accept(backlog, row(1)).unwrap();
        assert!(outlet.can_resume());
        outlet.accept(backlog, row(OVERSIZE_BYTES + 1)).unwrap_err();
        assert!(!outlet.can_resume());
    }
}
