//! Divides a scan into ranges of a column on which its rows are clustered.
//!
//! Tables are mostly stored in about the order of their ids and dates, so each block's zone is a narrow range of
//! those. All the rows of one range of keys are then in a few blocks, and whoever groups by that column can finish a
//! range before it reads the next. A block that straddles a cut is read on both sides, for that side's rows.
//!
//! Invariant: every row is in exactly one range, which depends only on its key. Zones are true bounds, so how well
//! the rows are clustered decides only whether ranges are worth having.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use memory::Reservation;
use model::Result;
use parking_lot::Mutex;
use plan::BlockAddress;

use super::lookup::Evidence;
use super::sharing::visit_around;
use super::{MORSEL_BLOCKS, Morsel, Scan, ScanCursor};
use crate::footer_cache::PartialFooter;
use crate::zone::{Zone, order_keys};

/// A range has about this many rows, so that they are grouped or sorted in the second cache.
const RANGE_ROWS: u64 = 24 << 10;
/// Reading a block costs as much as this many rows, however few it has.
const MIN_BLOCK_ROWS: u64 = 256;
/// What a block takes while ranges are cut, and in the ranges that it is in.
const BYTES_PER_BLOCK: usize = 64;
/// The memory that ranges may take even when the broker has none to lend, which is when they help most.
const MIN_BYTES: usize = 512 << 10;

const FOOTERS_AT_ONCE: usize = 32;

/// Shared by the workers of a pipeline, who take one range at a time.
pub struct KeyRanges {
    scan: Arc<Scan>,
    ranges: Mutex<VecDeque<KeyRange>>,
    _reservation: Reservation,
}

pub(super) struct KeyRange {
    /// A position among the scan's columns.
    pub column: usize,
    /// The order keys of its values, or `None` for the range of the NULLs.
    keys: Option<RangeInclusive<i64>>,
    /// In stored order.
    blocks: VecDeque<BlockAddress>,
    /// Those of its blocks, some of which may be other ranges'.
    rows: u64,
}

#[derive(Clone, Copy)]
struct Block {
    address: BlockAddress,
    rows: u64,
    zone: Zone,
}

impl KeyRanges {
    /// Ranges of the scan's `output`th column, if there are several and no range's blocks have over `max_rows`.
    /// It reads every file's footer. It fails if the scan has been read from.
    pub fn new(scan: &Arc<Scan>, output: usize, max_rows: u64) -> Result<Option<KeyRanges>> {
        let mut reservation = scan.memory.reservation();
        let bytes = BYTES_PER_BLOCK * MORSEL_BLOCKS * scan.morsels_left();
        if scan.rows_left() <= RANGE_ROWS || bytes > MIN_BYTES && !reservation.try_resize(bytes) {
            return Ok(None);
        }
        reservation.require(bytes)?;
        let column = scan.output[output];
        let ranges = cut(column, blocks(scan, column)?, max_rows).filter(|ranges| ranges.len() > 1);
        Ok(ranges.map(|ranges| KeyRanges { scan: scan.clone(), ranges: Mutex::new(ranges), _reservation: reservation }))
    }

    pub fn ranges_left(&self) -> usize {
        self.ranges.lock().len()
    }

    /// The most rows that any of those can have.
    pub fn most_rows(&self) -> u64 {
        self.ranges.lock().iter().map(|range| range.rows).max().unwrap_or(0)
    }

    /// Takes a range that nobody has taken. Returns the most rows that it can have, and a cursor over them.
    pub fn claim(&self) -> Option<(u64, ScanCursor)> {
        let range = self.ranges.lock().pop_front()?;
        Some((range.rows, ScanCursor::new(self.scan.clone(), Some(range))))
    }
}

/// The blocks that the scan's filters do not rule out, with their zones in one column.
fn blocks(scan: &Scan, column: usize) -> Result<Vec<Block>> {
    let mut blocks = Vec::new();
    let queue = scan.queue_to_arrange().ok_or_else(super::restricted_too_late)?;
    let positions: Vec<usize> = queue.files.iter().map(|queued| queued.position).collect();
    drop(queue);
    for (done, &position) in positions.iter().enumerate() {
        if done.is_multiple_of(FOOTERS_AT_ONCE) {
            scan.load_footers(positions[done..].iter().copied().take(FOOTERS_AT_ONCE))?;
        }
        let file = &scan.files[position];
        let stored = scan.stored_positions(file)?;
        let footer = PartialFooter::load(file, &stored)?;
        let possible = scan.probe(file, &footer, &stored, scan.possible_blocks(&footer, &stored), Evidence::Index)?;
        blocks.extend(possible.into_iter().map(|block| {
            let rows = footer.block_rows(block as usize);
            let zone = |position: usize| footer.column(position).blocks[block as usize].zone;
            Block {
                address: BlockAddress { file: position as u32, block },
                rows: u64::from(rows).max(MIN_BLOCK_ROWS),
                zone: scan.zone(&stored, column, rows, zone),
            }
        }));
    }
    Ok(blocks)
}

/// Goes through the blocks by their least keys. A range ends before a block once its own rows outnumber, by
/// [`RANGE_ROWS`], those that the next would have to read again. So the values are read less than twice in all.
fn cut(column: usize, mut blocks: Vec<Block>, max_rows: u64) -> Option<VecDeque<KeyRange>> {
    let mut ranges = VecDeque::new();
    let mut add = |keys, blocks: &[&Block]| {
        let mut addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
        addresses.sort_unstable();
        let rows = blocks.iter().map(|block| block.rows).sum();
        ranges.extend((!blocks.is_empty()).then(|| KeyRange { column, keys, blocks: addresses.into(), rows }));
        (rows <= max_rows).then_some(())
    };
    add(None, &blocks.iter().filter(|block| block.zone.nulls > 0).collect::<Vec<_>>())?;
    blocks.retain(|block| block.zone.has_values());
    blocks.sort_unstable_by_key(|block| block.zone.min);

    let mut start = i64::MIN;
    let mut members = Vec::<&Block>::new();
    let mut own_rows = 0;
    // The blocks so far that reach the current one: each one's greatest key, and its rows.
    let mut reaching = BinaryHeap::new();
    let mut reaching_rows = 0;
    for block in &blocks {
        let least = block.zone.min;
        while let Some(&Reverse((greatest, rows))) = reaching.peek()
            && greatest < least
        {
            reaching.pop();
            reaching_rows -= rows;
        }
        if own_rows >= RANGE_ROWS + reaching_rows && least > start {
            add(Some(start..=least - 1), &members)?;
            members.retain(|member| member.zone.max >= least);
            (start, own_rows) = (least, 0);
        }
        members.push(block);
        reaching.push(Reverse((block.zone.max, block.rows)));
        (own_rows, reaching_rows) = (own_rows + block.rows, reaching_rows + block.rows);
    }
    add(Some(start..=i64::MAX), &members)?;
    debug_assert!(
        ranges.iter().filter_map(|range: &KeyRange| range.keys.clone()).is_sorted_by(|a, b| *a.end() + 1 == *b.start()),
        "ranges of keys neither overlap nor leave a gap"
    );
    Some(ranges)
}

impl KeyRange {
    pub fn take_morsel(&mut self, scan: &Scan) -> Result<Option<Morsel>> {
        let Some(&first) = self.blocks.front() else { return Ok(None) };
        let file = first.file as usize;
        let visible = &scan.files[file];
        let stored = scan.stored_positions(visible)?;
        let footer = PartialFooter::load(visible, &stored)?;
        let visit = visit_around(visible, &footer, first.block);
        let is_of_visit = |address: &&BlockAddress| address.file == first.file && visit.contains(&address.block);
        let count = self.blocks.iter().take(MORSEL_BLOCKS).take_while(is_of_visit).count();
        let blocks = self.blocks.drain(..count).map(|address| address.block).collect();
        let mut morsel = Morsel { file, footer, stored, deleted: scan.deleted_in(file)?, blocks, visit: None };
        scan.add_to_recent_visit(&mut morsel);
        Ok(Some(morsel))
    }

    pub fn has_all_of(&self, zone: Zone) -> bool {
        match &self.keys {
            Some(keys) => zone.nulls == 0 && keys.contains(&zone.min) && keys.contains(&zone.max),
            None => !zone.has_values(),
        }
    }

    /// Which of these values are in the range.
    pub fn select(&self, values: &ArrayRef) -> BooleanBuffer {
        let valid = values.nulls().map_or_else(|| BooleanBuffer::new_set(values.len()), |nulls| nulls.inner().clone());
        let Some(range) = &self.keys else { return !&valid };
        let keys = order_keys(values);
        let least = *range.start();
        let span = range.end().abs_diff(*range.start());
        &valid & &BooleanBuffer::collect_bool(keys.len(), |row| keys[row].wrapping_sub(least) as u64 <= span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut_blocks(zone: impl Fn(i64) -> (i64, i64)) -> Option<Vec<usize>> {
        cut_within(256 << 10, zone)
    }

    fn cut_within(max_rows: u64, zone: impl Fn(i64) -> (i64, i64)) -> Option<Vec<usize>> {
        let block = |block: u32| {
            let (min, max) = zone(block.into());
            Block { address: BlockAddress { file: 0, block }, rows: 4096, zone: Zone { min, max, nulls: 0 } }
        };
        Some(cut(0, (0..120).map(block).collect(), max_rows)?.iter().map(|range| range.blocks.len()).collect())
    }

    #[test]
    fn blocks_that_share_their_keys_stay_together() {
        assert_eq!(cut_blocks(|block| (block / 10 * 100 + block % 10, block / 10 * 100 + 99)), Some(vec![10; 12]));
    }

    #[test]
    fn overlapping_blocks_are_read_less_than_twice() {
        let ranges = cut_blocks(|block| (block, block + 12)).unwrap();
        assert!(ranges.len() > 4 && (121..240).contains(&ranges.iter().sum::<usize>()), "{ranges:?}");
    }

    #[test]
    fn rows_that_are_far_out_of_order_get_ranges_only_if_those_may_be_long() {
        assert_eq!(cut_blocks(|block| (block, block + 40)), None);
        assert_eq!(cut_within(512 << 10, |block| (block, block + 40)), Some(vec![46, 86, 68]));
    }

    #[test]
    fn rows_that_are_not_clustered_or_have_one_common_key_get_no_ranges() {
        assert_eq!(cut_blocks(|block| (block, 1000 - block)), None);
        assert_eq!(cut_blocks(|block| (block.min(30), block.min(30))), None);
    }
}
