//! Lets a scan stop between morsels, and another go on from there, on either copy of the segment.
//!
//! Invariant: a scan that has stopped has handed out exactly the blocks that are unread at its start and not at its stop,
//! bar those that cannot have a wanted row.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use model::{Result, SqlError};
use plan::ScanPosition;
use xxhash_rust::xxh3::Xxh3;

use super::{MORSEL_BLOCKS, MORSEL_ROWS, Queue, Scan};
use crate::FileList;

/// A morsel is at most this fraction of what the rest of its round is expected to read, or else one block.
const MIN_MORSELS_TO_COME: usize = 16;

/// The part of a table that one scan is to read. It has at least one morsel, unless it starts at the end.
pub struct ScanRound {
    start: ScanPosition,
    end: RoundEnd,
    /// Whether it may stop only between two files.
    in_whole_files: bool,
    began: Instant,
    stop: OnceLock<(ScanPosition, Instant)>,
    /// The rows that were unread at the start.
    rows: OnceLock<u64>,
    /// The rows that were still unread when a cursor first got no morsel, and when that was.
    rows_at_end: OnceLock<(u64, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RoundEnd {
    WithTheTable,
    At(Instant),
    /// Once it has read the first of so many equal parts of what is unread, unless at its pace it would read them all in time.
    AfterPart {
        parts: u16,
        unless_done_by: Instant,
    },
    /// For tests.
    AfterOneBlock,
}

impl ScanRound {
    pub fn new(start: ScanPosition, end: RoundEnd) -> Arc<Self> {
        Self::of_unit(start, end, false)
    }

    pub fn of_unit(start: ScanPosition, end: RoundEnd, in_whole_files: bool) -> Arc<Self> {
        let (stop, rows, rows_at_end) = Default::default();
        Arc::new(Self { start, end, in_whole_files, began: Instant::now(), stop, rows, rows_at_end })
    }

    pub fn start(&self) -> &ScanPosition {
        &self.start
    }

    pub fn end(&self) -> RoundEnd {
        self.end
    }

    /// Its scan must then keep to the stored order.
    pub fn is_in_whole_files(&self) -> bool {
        self.in_whole_files
    }

    /// For a source of rows that is no table: notes where it has stopped, and how much it has read and left, in any unit.
    pub fn stop_at(&self, position: ScanPosition, read: u64, left: u64) {
        let now = Instant::now();
        self.rows.get_or_init(|| read + left);
        self.rows_at_end.get_or_init(|| (left, now));
        self.stop.get_or_init(|| (position, now));
    }

    pub fn is_whole_table(&self) -> bool {
        self.start == ScanPosition::START && self.end == RoundEnd::WithTheTable
    }

    /// Where and when the scan refused its cursors more rows, if it has.
    pub fn stop(&self) -> Option<(ScanPosition, Instant)> {
        self.stop.get().cloned()
    }

    /// Returns the rows that it got through, how long that took, and the rows that it left. `None` if it was dropped early.
    pub fn progress(&self) -> Option<(u64, Duration, u64)> {
        let &(left, ended) = self.rows_at_end.get()?;
        Some((self.rows.get()?.saturating_sub(left), ended - self.began, left))
    }
}

impl Queue {
    pub(super) fn has_stopped(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.stop.get().is_some())
    }
}

impl Scan {
    /// Restricts the scan to one round. It fails if the scan has been read from.
    pub fn keep_round(&self, round: Arc<ScanRound>) -> Result<()> {
        let start = &round.start;
        if ![ScanPosition::START, ScanPosition::END].contains(start) && start.listing != digest_of(&self.files) {
            return Err(listings_differ());
        }
        let unread = start.unread();
        let queue = &mut *self.queue_to_arrange().ok_or_else(super::restricted_too_late)?;
        queue.round = Some(round.clone());
        self.keep_stretches(queue, unread)?;
        round.rows.get_or_init(|| queue.rows);
        Ok(())
    }

    /// A cursor can filter a morsel faster than several can pass the queue's lock around. So morsels are larger while each
    /// cursor has many to come, unless the scan chooses its order as it goes.
    fn usual_morsel_blocks(&self, queue: &Queue) -> usize {
        const MAX_GROWTH: u64 = 4;
        const MORSELS_TO_COME: u64 = 6;
        let growth = queue.rows / (MORSEL_ROWS * MORSELS_TO_COME * self.dictionaries.cursors().max(1) as u64);
        let may_grow = growth > 1 && self.top_n.get().is_none() && !self.evicts();
        MORSEL_BLOCKS * if may_grow { growth.min(MAX_GROWTH) as usize } else { 1 }
    }

    /// Returns the most blocks that the next morsel may have, or `None` if the round is over.
    pub(super) fn next_morsel_blocks(&self, queue: &mut Queue) -> Option<usize> {
        let most = self.usual_morsel_blocks(queue);
        let Some(round) = &queue.round else { return Some(most) };
        let now = Instant::now();
        if queue.files.is_empty() {
            round.rows_at_end.get_or_init(|| (0, now));
            return Some(MORSEL_BLOCKS);
        }
        assert!(self.top_n.get().is_none(), "a scan in rounds reads no file out of its turn");
        let (is_due, max_blocks) = match round.end {
            RoundEnd::WithTheTable => (false, most),
            RoundEnd::At(deadline) => {
                // Morsels shrink towards the deadline, so that the workers finish together however costly a row is.
                let blocks_to_come = queue.round_blocks as f64 * (deadline - now).div_duration_f64(now - round.began);
                (now >= deadline, (blocks_to_come as usize / MIN_MORSELS_TO_COME).clamp(1, most))
            }
            RoundEnd::AfterPart { parts, unless_done_by } => {
                let all = round.rows.get().copied().unwrap_or(0);
                let read = all.saturating_sub(queue.rows);
                let part = all / u64::from(parts.max(1));
                let seconds_to_go = (now - round.began).as_secs_f64() * queue.rows as f64 / read.max(1) as f64;
                let is_slow = seconds_to_go >= (unless_done_by - now).as_secs_f64();
                // A small rest is not worth a round.
                (is_slow && read >= part && queue.rows > part / 2, MORSEL_BLOCKS)
            }
            RoundEnd::AfterOneBlock => (true, 1),
        };
        let is_inside_file = round.in_whole_files && queue.files[0].is_probed;
        if !is_due || is_inside_file || queue.round_blocks == 0 {
            queue.round_blocks += max_blocks;
            return Some(max_blocks);
        }
        round.rows_at_end.get_or_init(|| (queue.rows, now));
        round.stop.get_or_init(|| (ScanPosition::before(queue.unread(), digest_of(&self.files)), now));
        None
    }
}

/// See [`ScanPosition::listing`].
pub fn digest_of(files: &FileList) -> u64 {
    let mut digest = Xxh3::new();
    for file in files.iter() {
        for part in [file.summary.bytes, file.summary.footer.checksum.into(), file.live_rows()] {
            digest.update(&part.to_le_bytes());
        }
    }
    digest.digest()
}

pub fn listings_differ() -> SqlError {
    SqlError::interrupted("a segment's copies list the files of a table differently")
        .retry(model::Retry::WithoutCheckpoints)
}
