//! Lets a scan stop between morsels, and another go on from there, on either copy of the segment.
//!
//! Invariant: a scan that has stopped has handed out exactly the blocks that are unread at its start and not at its stop,
//! bar those that cannot have a wanted row.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use model::{Result, SqlError};
use plan::ScanPosition;
use xxhash_rust::xxh3::Xxh3;

use super::{MORSEL_BLOCKS, Queue, Scan};

/// A morsel is at most this fraction of what the rest of its round is expected to read, or else one block.
const MIN_MORSELS_TO_COME: usize = 16;

/// The part of a table that one scan is to read. It has at least one morsel, unless it starts at the end.
pub struct ScanRound {
    start: ScanPosition,
    end: RoundEnd,
    began: Instant,
    stop: OnceLock<(ScanPosition, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RoundEnd {
    WithTheTable,
    At(Instant),
    /// For tests.
    AfterOneBlock,
}

impl ScanRound {
    pub fn new(start: ScanPosition, end: RoundEnd) -> Arc<Self> {
        Arc::new(Self { start, end, began: Instant::now(), stop: OnceLock::new() })
    }

    /// Where and when the scan refused its cursors more rows, if it has.
    pub fn stop(&self) -> Option<(ScanPosition, Instant)> {
        self.stop.get().cloned()
    }
}

impl Queue {
    pub(super) fn has_stopped(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.stop.get().is_some())
    }
}

impl Scan {
    /// Restricts the scan to one round. No cursor may have started.
    pub fn keep_round(&self, round: Arc<ScanRound>) -> Result<()> {
        let start = &round.start;
        if ![ScanPosition::START, ScanPosition::END].contains(start) && start.listing != self.listing() {
            return Err(SqlError::interrupted("a segment's copies list the files of a table differently")
                .retry(model::Retry::WithoutCheckpoints));
        }
        let unread = start.unread();
        let queue = &mut *self.queue.lock();
        queue.round = Some(round);
        self.keep_stretches(queue, unread)
    }

    /// Returns the most blocks that the next morsel may have, or `None` if the round is over.
    pub(super) fn next_morsel_blocks(&self, queue: &mut Queue) -> Option<usize> {
        let Some(round) = queue.round.as_ref().filter(|_| !queue.files.is_empty()) else { return Some(MORSEL_BLOCKS) };
        assert!(self.top_n.get().is_none(), "a scan in rounds reads no file out of its turn");
        let now = Instant::now();
        let (is_due, most_blocks) = match round.end {
            RoundEnd::WithTheTable => (false, MORSEL_BLOCKS),
            RoundEnd::At(deadline) => {
                // Morsels shrink towards the deadline, so that the workers finish together however costly a row is.
                let blocks_to_come = queue.round_blocks as f64 * (deadline - now).div_duration_f64(now - round.began);
                (now >= deadline, (blocks_to_come as usize / MIN_MORSELS_TO_COME).clamp(1, MORSEL_BLOCKS))
            }
            RoundEnd::AfterOneBlock => (true, 1),
        };
        if !is_due || queue.round_blocks == 0 {
            queue.round_blocks += most_blocks;
            return Some(most_blocks);
        }
        round.stop.get_or_init(|| (ScanPosition::before(queue.unread(), self.listing()), now));
        None
    }

    fn listing(&self) -> u64 {
        let mut digest = Xxh3::new();
        for file in self.files.iter() {
            for part in [file.summary.bytes, file.summary.footer.checksum.into(), file.live_rows()] {
                digest.update(&part.to_le_bytes());
            }
        }
        digest.digest()
    }
}
