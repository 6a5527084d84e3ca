//! Keeps the senders of a load abreast of each other.
//!
//! Scans skip blocks by their ranges, which are narrow only if rows are stored in about the order in which they
//! were made. Left alone, a fast sender runs months ahead of a slow one, and every block holds rows of both. So
//! the receiver does not read from a sender that is far ahead of the last, and that one soon runs out of credit.
//! "Far" is a small part of the whole load. Within it a sender may pause, and hold up nobody.
//!
//! Invariant: this is only a preference. No sender is waited for longer than a short while when another has rows, so
//! two receivers that each wait for a sender that the other holds up are never stuck. If that keeps happening,
//! because rows are spread unevenly, the receiver gives up on order.

use std::time::{Duration, Instant};

use interconnect::MotionReceiver;
use model::Result;
use packing::NarrowBatch;

const TIMEOUT: Duration = Duration::from_millis(100);
/// Behind a relay is a whole row of senders, and the slowest of them all sets the pace.
const RELAYED_TIMEOUT: Duration = Duration::from_millis(1000);
/// The receiver gives up on order once its timed-out waits add up to more than this many timeouts plus a quarter of the
/// load's elapsed time.
const SPARE_WAITS: u32 = 5;
/// A sender may lead by this part of its rows.
const ROWS_PER_LEAD: u64 = 64;

pub struct InStep {
    receiver: MotionReceiver,
    senders: Vec<Sender>,
    /// How many rows each sender is expected to have, if it may lead at all.
    expected_rows: Option<u64>,
    timeout: Duration,
    began: Instant,
    wasted: Duration,
    has_waited_in_vain: bool,
    has_given_up: bool,
}

#[derive(Clone, Default)]
struct Sender {
    /// How many rows it had sent to all receivers, as of the last message that was read. If it does not say, this counts messages.
    progress: u64,
    /// Whether this sender has sent nothing since a wait last timed out. It may then be read however far ahead it is.
    is_silent: bool,
    has_ended: bool,
}

impl InStep {
    pub fn new(receiver: MotionReceiver, senders: usize, is_relayed: bool, expected_rows: Option<u64>) -> Self {
        Self {
            receiver,
            senders: vec![Sender::default(); senders],
            expected_rows,
            timeout: if is_relayed { RELAYED_TIMEOUT } else { TIMEOUT },
            began: Instant::now(),
            wasted: Duration::ZERO,
            has_waited_in_vain: false,
            has_given_up: false,
        }
    }

    pub async fn next(&mut self) -> Result<Option<NarrowBatch>> {
        while let Some(last) = self.last_sender().filter(|_| !self.has_given_up) {
            let limit = self.limit(&self.senders[last]);
            let rank = |position: usize| {
                Some(&self.senders[position]).filter(|it| it.may_be_read(limit)).map(|it| it.progress)
            };
            let Ok(next) = tokio::time::timeout(self.timeout, self.receiver.next_by_rank(last, rank)).await else {
                self.senders.iter_mut().for_each(|sender| sender.is_silent = true);
                self.has_waited_in_vain = true;
                continue;
            };
            let Some(message) = next? else {
                self.senders[last].has_ended = true;
                continue;
            };
            let sender = &mut self.senders[message.sender];
            sender.progress = message.progress.max(sender.progress + 1);
            sender.is_silent = false;
            // However long all the senders pause together, as for a slow client, it counts as one wait.
            if std::mem::take(&mut self.has_waited_in_vain) {
                self.wasted += self.timeout;
                self.has_given_up = self.wasted > self.timeout * SPARE_WAITS + self.began.elapsed() / 4;
            }
            return Ok(Some(message.rows));
        }
        self.receiver.next_narrow().await
    }

    /// The sender that is furthest behind. A silent one is that only if all are silent.
    fn last_sender(&self) -> Option<usize> {
        let awaited = self.senders.iter().enumerate().filter(|(_, sender)| !sender.has_ended);
        awaited.min_by_key(|(_, sender)| (sender.is_silent, sender.progress)).map(|(position, _)| position)
    }

    /// How far a sender may have got, and still be read.
    fn limit(&self, last: &Sender) -> u64 {
        let lead = self.expected_rows.map_or(0, |expected| expected.max(2 * last.progress) / ROWS_PER_LEAD);
        last.progress + lead
    }
}

impl Sender {
    fn may_be_read(&self, limit: u64) -> bool {
        self.is_silent || self.progress <= limit
    }
}
