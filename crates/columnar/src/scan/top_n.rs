//! Lets a scan beneath a top-N skip the rows that cannot be among the first.
//!
//! A [`TopN`] remembers the best order keys among the rows that have reached the sort. Once it has as many as are wanted,
//! the last of them is a *bound*: a file, block or row that is strictly worse comes after all of those rows. Files and
//! blocks are visited most promising first, so the bound is soon tight.
//!
//! Invariant: a row whose key ties with the bound is kept. Its value may still differ, and so may its later sort keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use memory::Reservation;
use model::batch::BATCH_ROWS;
use model::{Result, Rule};
use parking_lot::Mutex;

use super::{MORSEL_BLOCKS, QueuedFile, Scan};
use crate::encoding::{Bitmap, IntegerTest, OpenBlock};
use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;
use crate::zone::{Zone, order_keys};

/// The most rows for which keys are remembered.
const MAX_ROWS: u64 = 1 << 16;

/// A row's place in the wanted order, as far as its order key tells. A lesser rank comes first.
type Rank = i64;

/// Shared by a scan and the workers that feed its rows to a sort.
pub struct TopN {
    /// A position among the scan's columns.
    pub(super) column: usize,
    descending: bool,
    null_rank: Rank,
    rows: usize,
    /// The least ranks that have reached the sort, and some others.
    best: Mutex<Vec<Rank>>,
    bound: AtomicI64,
    _held: Reservation,
}

impl Scan {
    /// Says that only the first `rows` in the order of the `output`th column are wanted.
    /// If the scan can use that, which it cannot once it has been read from, it returns what must [observe](TopN::observe) the rows that reach the sort.
    pub fn keep_first(
        &self,
        rows: u64,
        output: usize,
        descending: bool,
        nulls_first: bool,
    ) -> Result<Option<Arc<TopN>>> {
        // A filter that can fail must see the same rows with a bound as without.
        if !(1..=MAX_ROWS).contains(&rows) || self.filters.iter().any(|filter| !filter.movable) {
            return Ok(None);
        }
        let rows = rows as usize;
        let mut held = self.memory.reservation();
        held.require(2 * (rows + BATCH_ROWS) * size_of::<Rank>())?;
        let Some(mut queue) = self.queue_to_arrange() else { return Ok(None) };
        let top_n = self.top_n.get_or_init(|| {
            Arc::new(TopN {
                column: self.output[output],
                descending,
                null_rank: if nulls_first { Rank::MIN } else { Rank::MAX },
                rows,
                best: Mutex::default(),
                bound: Rank::MAX.into(),
                _held: held,
            })
        });
        let numbers = self.numbers_of([top_n.column].into_iter());
        let files = &mut queue.files;
        for queued in files.iter_mut() {
            let file = &self.files[queued.position];
            let columns = Summaries::of_columns(file, &numbers)?;
            let stored = self.positions_among(&columns)?;
            let zone = self.zone(&stored, top_n.column, file.summary.rows, |column| columns[column].zone);
            queued.best_rank = top_n.best_rank(zone);
            // They are chosen again when the file's turn comes, in the order of their promise.
            queued.blocks = None;
        }
        files.make_contiguous().sort_by_key(|queued| queued.best_rank);
        Ok(Some(top_n.clone()))
    }

    /// Whether no row of this file, nor of any after it in the queue, can be among the first.
    pub(super) fn is_past_bound(&self, queued: &QueuedFile) -> bool {
        self.top_n.get().is_some_and(|top_n| queued.best_rank > top_n.bound.load(Relaxed))
            && self.rules.try_fire(Rule::TopNPruning)
    }

    /// Puts the most promising blocks first. They stay in runs, so that a column's blocks are still read together.
    pub(super) fn order_by_promise(&self, blocks: &mut Vec<u32>, footer: &PartialFooter, stored: &[Option<usize>]) {
        let Some(top_n) = self.top_n.get() else { return };
        let best_rank = |&block: &u32| {
            let zone = |column: usize| footer.column(column).blocks[block as usize].zone;
            top_n.best_rank(self.zone(stored, top_n.column, footer.block_rows(block as usize), zone))
        };
        let mut runs: Vec<_> = blocks.chunks(MORSEL_BLOCKS).collect();
        runs.sort_by_cached_key(|run| run.iter().map(best_rank).min());
        *blocks = runs.concat();
    }
}

impl TopN {
    fn rank(&self, key: i64) -> Rank {
        if self.descending { !key } else { key }
    }

    fn best_rank(&self, zone: Zone) -> Rank {
        let of_values = self.rank(zone.min).min(self.rank(zone.max));
        let ranks = [zone.has_values().then_some(of_values), (zone.nulls > 0).then_some(self.null_rank)];
        ranks.into_iter().flatten().min().unwrap_or(Rank::MAX)
    }

    pub(super) fn has_bound(&self) -> bool {
        self.bound.load(Relaxed) < Rank::MAX
    }

    pub(super) fn rules_out(&self, zone: Zone) -> bool {
        self.best_rank(zone) > self.bound.load(Relaxed)
    }

    fn ranks(&self, values: &ArrayRef) -> Vec<Rank> {
        let mut ranks: Vec<Rank> = order_keys(values).iter().map(|&key| self.rank(key)).collect();
        if let Some(nulls) = values.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| ranks[row] = self.null_rank);
        }
        ranks
    }

    /// Which of these values may be among the first.
    pub(super) fn select(&self, values: &ArrayRef) -> BooleanBuffer {
        let ranks = self.ranks(values);
        let bound = self.bound.load(Relaxed);
        model::masks::mask_of(&ranks, |rank| rank <= bound)
    }

    /// The same for a block that holds values.
    pub(super) fn select_encoded(&self, block: &OpenBlock) -> Result<Bitmap> {
        let bound = self.bound.load(Relaxed);
        let keys = if self.descending { (!bound, i64::MAX) } else { (i64::MIN, bound) };
        block.select(IntegerTest::Within(&[keys]), self.null_rank <= bound)
    }

    /// Tightens the bound by the keys of some rows that have reached the sort.
    pub fn observe(&self, values: &ArrayRef) {
        let mut ranks = self.ranks(values);
        let bound = self.bound.load(Relaxed);
        ranks.retain(|&rank| rank < bound);
        let best = &mut *self.best.lock();
        best.extend(ranks);
        // The margin keeps a long list from being searched for every few rows.
        if best.len() >= self.rows + self.rows / 8 {
            self.bound.fetch_min(*best.select_nth_unstable(self.rows - 1).1, Relaxed);
            best.truncate(self.rows);
        }
    }
}
