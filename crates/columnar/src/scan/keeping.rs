//! Tells [`crate::retention`] what each read of a column would cost the disk, and carries out what that decides.
//!
//! A column is kept or evicted in *spans*: the blocks of one visit, or of several if the column is lean. A read is weighed by the
//! bytes and the requests that it takes, for each byte of its span, as in GreedyDual-Size-Frequency. So where requests are dear, the
//! lean columns that rows are fetched from go before the fat ones that are scanned.
//!
//! A span that has earned its place by reads of single blocks is read whole at its next miss, which takes no more requests.
//!
//! Invariant: while the cache is large enough, a small read takes no lock here.

use std::ops::Range;

use disk::REQUEST_BYTES;
use model::{ColumnNumber, Rule, Rules};

use super::requests::request_cost;
use super::sharing::visit_around;
use super::{ColumnOrigin, Scan};
use crate::VisibleFile;
use crate::footer::ColumnIndex;
use crate::footer_cache::PartialFooter;
use crate::retention::{Cacheable, Fate, RETENTION, Read, Stripe};
use crate::scramble::scramble;

/// A smaller file is left to the kernel. A smaller read is counted only while the cache is short.
pub(super) const SMALL_BYTES: u64 = 32 << 10;
/// A span has at least so many bytes, if its column has.
const SPAN_BYTES: u64 = 128 << 10;
/// A smaller span lies mostly in pages that it shares with others, and is left to the kernel.
const MIN_SPAN_BYTES: u64 = 12 << 10;
/// A read is *sparse* if it has at most one in so many of a visit's blocks.
const SPARSE: usize = 4;

/// One column of one file.
pub(super) struct StoredColumn<'a> {
    pub file: &'a VisibleFile,
    pub footer: &'a PartialFooter,
    pub number: ColumnNumber,
    pub index: &'a ColumnIndex,
}

impl Scan {
    /// Must be called before some blocks of a column are requested from the disk, which would hide that they were missing.
    /// Returns the blocks that should be requested with them.
    pub(super) fn expect_blocks(
        &self,
        file: usize,
        footer: &PartialFooter,
        (column, index): (usize, &ColumnIndex),
        blocks: &[u32],
    ) -> Vec<u32> {
        match self.columns[column].1 {
            ColumnOrigin::Stored(number, _) if self.evicts() => {
                StoredColumn { file: &self.files[file], footer, number, index }.expect(blocks)
            }
            _ => Vec::new(),
        }
    }

    /// Whether the cache is too small, and this scan helps to make room.
    pub(super) fn evicts(&self) -> bool {
        (RETENTION.short_budget().is_some() || self.sharing().is_forced) && self.rules.is_enabled(Rule::ScanEviction)
    }
}

impl StoredColumn<'_> {
    fn visit_length(&self) -> u32 {
        visit_around(self.file, self.footer, 0).end.next_power_of_two()
    }

    fn span_length(&self) -> u32 {
        let filling = (SPAN_BYTES / self.index.mean_block_bytes().max(1)).next_power_of_two();
        self.visit_length().max(filling as u32)
    }

    fn span_around(&self, block: u32) -> Range<u32> {
        let length = self.span_length();
        let start = block - block % length;
        start..(start + length).min(self.footer.blocks() as u32)
    }

    fn hash_of(&self, span: &Range<u32>) -> u64 {
        let file = scramble(self.file.bytes.cache_key() as i64);
        scramble((file ^ (u64::from(self.number.0) << 32 | u64::from(span.start))) as i64)
    }

    /// Where some blocks lie in the file.
    fn stripe_of(&self, blocks: impl IntoIterator<Item = u32>) -> Stripe {
        let extents = blocks.into_iter().map(|block| self.index.blocks[block as usize].extent);
        let mut runs = Vec::<Range<u64>>::new();
        for extent in extents.filter(|extent| extent.length > 0) {
            match runs.last_mut().filter(|run| run.end == u64::from(extent.offset)) {
                Some(run) => run.end = extent.end().into(),
                None => runs.push(extent.offset.into()..extent.end().into()),
            }
        }
        Stripe { file: self.file.bytes.clone(), runs: runs.into() }
    }

    fn expect(&self, blocks: &[u32]) -> Vec<u32> {
        let length = self.span_length();
        let mut entering = Vec::new();
        for blocks in blocks.chunk_by(|a, b| a / length == b / length) {
            let span = self.span_around(blocks[0]);
            let hash = self.hash_of(&span);
            let needed = || blocks.iter().copied();
            let is_cached = || {
                self.stripe_of(needed()).cached_bytes().is_none_or(|cached| 2 * cached >= self.index.bytes_of(needed()))
            };
            RETENTION.expect(hash, is_cached);
            let bytes = self.index.bytes_of(span.clone());
            let could_fill = blocks.len() < span.len() && bytes <= REQUEST_BYTES;
            if could_fill && RETENTION.should_fill(hash, bytes, is_cached) {
                entering.extend(span);
            }
        }
        entering
    }

    /// Evicts the ascending `blocks` that a visit has read, unless they are worth keeping. Returns whether it did so at once.
    pub fn release(&self, blocks: &[u32], is_in_sequence: bool, is_forced: bool, rules: &Rules) -> bool {
        let read_bytes = self.index.bytes_of(blocks.iter().copied());
        let is_cache_short = RETENTION.short_budget().is_some();
        if (if is_cache_short { self.file.summary.bytes } else { read_bytes }) < SMALL_BYTES && !is_forced {
            return false;
        }
        let span = self.span_around(blocks[0]);
        let bytes = self.index.bytes_of(span.clone());
        if (bytes < MIN_SPAN_BYTES || read_bytes == 0) && !is_forced {
            return false;
        }
        let visit = visit_around(self.file, self.footer, blocks[0]);
        let goes_on = is_in_sequence && blocks[0] > span.start;
        let hash = self.hash_of(&span);
        let read = Read { hash, bytes, read_bytes, weight: weight(read_bytes, bytes, goes_on, request_cost(rules)) };
        match if is_forced { Fate::Evict } else { RETENTION.judge(&read, || self.stripe_of(span.clone())) } {
            Fate::Leave => {}
            Fate::Activate => self.stripe_of(blocks.iter().copied()).activate(),
            Fate::ActivateWhole => (0..2).for_each(|_| self.stripe_of(span.clone()).activate()),
            Fate::Evict if is_sparse(blocks.len(), &visit) && !is_forced => self.put_on_probation(hash, blocks),
            Fate::Evict => {
                rules.record(Rule::ScanEviction);
                // The page that it shares with the visit before goes too.
                let start =
                    if goes_on { span.start.max(blocks[0].saturating_sub(self.visit_length())) } else { blocks[0] };
                self.stripe_of(start..=blocks[blocks.len() - 1]).evict();
                return true;
            }
        }
        false
    }

    /// Has a few blocks of the span with this hash evicted soon, unless they are in demand.
    fn put_on_probation(&self, hash: u64, blocks: &[u32]) {
        for &block in blocks {
            let expired = RETENTION.judge_block(hash, block, self.index.bytes_of([block]), || self.stripe_of([block]));
            expired.iter().flat_map(Stripe::on_disk).for_each(|range| range.evict_with_edges());
        }
    }
}

pub(super) fn is_sparse(blocks: usize, visit: &Range<u32>) -> bool {
    blocks * SPARSE <= visit.len()
}

/// What a read of a span costs, if a long scan's read of all of it costs 1. One that `goes_on` shares the request of the last.
fn weight(read_bytes: u64, span_bytes: u64, goes_on: bool, request_cost: u32) -> f32 {
    let cost = |bytes: u64, min_requests: f32| {
        bytes as f32 + request_cost as f32 * (bytes as f32 / REQUEST_BYTES as f32).max(min_requests)
    };
    cost(read_bytes, if goes_on { 0.0 } else { 1.0 }) / cost(span_bytes, 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_weighs_about_as_much_as_its_span_only_where_requests_are_dear() {
        let of_a_block = |request_cost| weight(1 << 10, SPAN_BYTES, false, request_cost);
        assert!(of_a_block(8 << 10) < 0.1 && of_a_block(256 << 10) > 1.0);
        assert_eq!(weight(SPAN_BYTES / 4, SPAN_BYTES, true, 256 << 10), 0.25);
    }
}
