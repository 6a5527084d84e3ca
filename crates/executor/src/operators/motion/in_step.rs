//! Keeps the senders of a load abreast of each other.
//!
//! Scans skip blocks by their ranges, which are narrow only if rows are stored in about the order in which they
//! were made. Left alone, a fast sender runs months ahead of a slow one, and every block holds rows of both. So
//! the receiver reads next from the sender that has sent fewest messages, and the others soon run out of credit.
//!
//! Invariant: this is only a preference. No sender is waited for longer than a short while when another has rows, so
//! two receivers that each wait for a sender that the other holds up are never stuck. If that keeps happening,
//! because rows are spread unevenly, the receiver gives up on order.

use std::time::{Duration, Instant};

use futures::FutureExt;
use interconnect::MotionReceiver;
use model::{Batch, Result};

const TIMEOUT: Duration = Duration::from_millis(100);
/// Behind a relay is a whole row of senders, and the slowest of them all sets the pace.
const RELAYED_TIMEOUT: Duration = Duration::from_millis(1000);
/// The receiver gives up on order once its timed-out waits add up to more than this many timeouts plus a quarter of the
/// load's elapsed time.
const SPARE_WAITS: u32 = 5;

pub struct InStep {
    receiver: MotionReceiver,
    /// The senders whose streams have not ended.
    senders: Vec<Sender>,
    timeout: Duration,
    began: Instant,
    wasted: Duration,
    has_waited_in_vain: bool,
    has_given_up: bool,
}

struct Sender {
    position: usize,
    messages: usize,
    /// Whether this sender has sent nothing since a wait last timed out. The receiver waits for a silent sender only
    /// when all senders are silent.
    is_silent: bool,
}

impl InStep {
    pub fn new(receiver: MotionReceiver, senders: usize, is_relayed: bool) -> Self {
        let senders = (0..senders).map(|position| Sender { position, messages: 0, is_silent: false }).collect();
        Self {
            receiver,
            senders,
            timeout: if is_relayed { RELAYED_TIMEOUT } else { TIMEOUT },
            began: Instant::now(),
            wasted: Duration::ZERO,
            has_waited_in_vain: false,
            has_given_up: false,
        }
    }

    pub async fn next(&mut self) -> Result<Option<Batch>> {
        while !self.senders.is_empty() && !self.has_given_up {
            let Some((sender, message)) = self.listen().await else { continue };
            let Some(batch) = message? else {
                self.senders.remove(sender);
                continue;
            };
            self.senders[sender].messages += 1;
            self.senders[sender].is_silent = false;
            // However long all the senders pause together, as for a slow client, it counts as one wait.
            if std::mem::take(&mut self.has_waited_in_vain) {
                self.wasted += self.timeout;
                self.has_given_up = self.wasted > self.timeout * SPARE_WAITS + self.began.elapsed() / 4;
            }
            return Ok(Some(batch));
        }
        self.receiver.next().await
    }

    /// What a silent sender has sent meanwhile, or else the next message of the one that is furthest behind.
    async fn listen(&mut self) -> Option<(usize, Result<Option<Batch>>)> {
        if let Some(found) = self.look_at_silent() {
            return Some(found);
        }
        let (i, last) =
            self.senders.iter().enumerate().min_by_key(|(_, sender)| (sender.is_silent, sender.messages))?;
        if let Ok(message) = tokio::time::timeout(self.timeout, self.receiver.next_from(last.position)).await {
            return Some((i, message));
        }
        self.senders.iter_mut().for_each(|sender| sender.is_silent = true);
        self.has_waited_in_vain = true;
        None
    }

    fn look_at_silent(&self) -> Option<(usize, Result<Option<Batch>>)> {
        let mut silent = self.senders.iter().enumerate().filter(|(_, sender)| sender.is_silent);
        silent.find_map(|(i, sender)| Some((i, self.receiver.next_from(sender.position).now_or_never()?)))
    }
}
