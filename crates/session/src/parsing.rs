//! Parses a query string within the coordinator's memory.
//!
//! A tree takes a hundred times its text, so a few long statements at once could fill the process. They take turns
//! instead: this is the coordinator's own admission. Ordinary statements never queue.
//!
//! A turn lasts as long as the tree, which is until the statement ends. So those of modest length also have a queue of
//! their own, which no longer statement can fill.

use std::sync::Arc;
use std::time::Duration;

use memory::{Account, Reservation};
use model::Result;
use monitor::Guard;
use sql::Parsed;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What the tokenizer may take before its first checkpoint: copies of a string, or a token for each space or mark.
const TEXT_COPIES: usize = 4;
const TOKEN_BYTES: usize = 128;
/// What a typical statement takes for each space or mark, as tree and plans. This only decides who queues.
const TREE_BYTES: usize = 512;
/// A session that holds all it may must still be able to say ROLLBACK, CLOSE or DEALLOCATE.
const ALWAYS_PARSED_BYTES: usize = 80;
/// The memory that one permit of the queue stands for.
const UNIT_BYTES: usize = 4 << 20;
/// Whoever has the turn may be waiting for a lock that this session holds. After this long it parses without a turn.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The statements of a query string, and what they hold while they are in use.
pub struct Script {
    pub statements: Vec<Parsed>,
    pub(crate) memory: Arc<Reservation>,
    pub(crate) turn: Option<Arc<OwnedSemaphorePermit>>,
}

pub(crate) struct ParseQueue {
    permits: Arc<Semaphore>,
    units: usize,
    modest_permits: Arc<Semaphore>,
    /// The most that a modest statement takes.
    modest_units: usize,
}

impl ParseQueue {
    pub(crate) fn new(cap_bytes: usize) -> Self {
        let units = cap_bytes / 4 / UNIT_BYTES;
        let modest_permits = Arc::new(Semaphore::new(units / 4));
        Self { permits: Arc::new(Semaphore::new(units)), units, modest_permits, modest_units: units / 8 }
    }

    async fn turn(&self, bytes: usize, has_turn: bool) -> Option<OwnedSemaphorePermit> {
        let units = Some((bytes / UNIT_BYTES).min(self.units)).filter(|&units| units > 0)?;
        let acquire = |permits: &Arc<Semaphore>| permits.clone().acquire_many_owned(units as u32);
        tokio::select! {
            biased;
            turn = acquire(&self.permits) => turn.ok(),
            turn = acquire(&self.modest_permits), if units <= self.modest_units => turn.ok(),
            () = tokio::time::sleep(TIMEOUT), if !has_turn => None,
            () = std::future::ready(()), if has_turn => None,
        }
    }

    /// A session that already has a turn does not wait for another, since it might be waiting for itself.
    pub(crate) async fn parse(
        &self,
        sql: &str,
        parser: fn(&str) -> Result<Vec<Parsed>>,
        account: &Account,
        guard: Guard,
        has_turn: bool,
    ) -> Result<Script> {
        let marks = sql.bytes().filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).count();
        let bytes = |each_mark: usize| TEXT_COPIES * sql.len() + marks * each_mark;
        let turn = guard.clone().run(async { Ok(self.turn(bytes(TREE_BYTES), has_turn).await) }).await?;
        let parse = || account.require(bytes(TOKEN_BYTES))?.weigh(|| guard.watch(|| parser(sql)));
        // PostgreSQL's grammar has no preemption points, and takes seconds over a long statement.
        let weighed = if bytes(TREE_BYTES) >= UNIT_BYTES { tokio::task::block_in_place(parse) } else { parse() };
        let (statements, memory) = match weighed {
            Err(_) if sql.len() <= ALWAYS_PARSED_BYTES => (parser(sql)?, account.reservation()),
            weighed => weighed?,
        };
        Ok(Script { statements, memory: Arc::new(memory), turn: turn.map(Arc::new) })
    }
}
