//! Has the clients' streams of one coordinator take turns at their long rows.
//!
//! A row takes several times its length on its way to the segments, so a few long ones at once would fail each other. A
//! stream needs the turn to send a long piece, and to grow while memory is short.
//!
//! The holder may be waiting for a lock or a client that itself waits for the turn, and nobody would see that cycle. So a
//! turn runs out, and the next stream then takes its chance with the memory that is left.

use std::sync::Arc;
use std::time::Duration;

use memory::Broker;
use tokio::sync::{Semaphore, oneshot};

const MAX_TURN: Duration = Duration::from_secs(20);
/// Memory is short once one part in so many of the coordinator's is claimed.
const ROOMY_FRACTION: usize = 4;

pub(crate) struct LongRowTurns {
    turn: Arc<Semaphore>,
    broker: Arc<Broker>,
    roomy_bytes: usize,
}

/// It ends when it is dropped, if it has not run out.
pub(crate) struct Turn {
    _held: oneshot::Sender<()>,
}

impl LongRowTurns {
    pub fn new(broker: Arc<Broker>, cap_bytes: usize) -> Self {
        Self { turn: Arc::new(Semaphore::new(1)), broker, roomy_bytes: cap_bytes / ROOMY_FRACTION }
    }

    pub fn is_short_of(&self, more_bytes: usize) -> bool {
        self.broker.claimed_bytes() + more_bytes > self.roomy_bytes
    }

    pub async fn wait(&self) -> Turn {
        let permit = self.turn.clone().acquire_owned().await;
        let (_held, dropped) = oneshot::channel();
        tokio::spawn(async move {
            let _ = tokio::time::timeout(MAX_TURN, dropped).await;
            drop(permit);
        });
        Turn { _held }
    }
}
