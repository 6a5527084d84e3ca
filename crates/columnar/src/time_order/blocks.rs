//! Chooses the order of a file's blocks: that of their time, or else that in which they came.
//!
//! Until the file is finished, a block is known by the number of its arrival.
//!
//! Invariant: the blocks that a paged dictionary serves stay between the same two numbers, which is how the footer
//! names them. So no block crosses the end of a dictionary.

use model::{ColumnNumber, Type};

use super::time_column;
use crate::zone::{Coverage, Zone};

/// Blocks are sorted only if a moment lies in the zones of at most one in so many.
const BLOCKS_PER_COVERING_BLOCK: f64 = 2.0;
const MIN_BLOCKS: usize = 8;

/// What some bytes of a column belong to.
#[derive(Clone, Copy)]
pub(crate) enum ColumnPart {
    Block(usize),
    /// They serve the blocks before this one.
    PagesBefore(usize),
}

pub(crate) struct BlockOrder {
    /// `None` if the blocks must stay as they came.
    time: Option<usize>,
    is_forced: bool,
    /// The latest time in each block.
    latest: Vec<i64>,
    coverage: Coverage,
    /// For each column, the zone of all its blocks so far, while each has begun where those before it ended.
    ascending: Vec<Option<Zone>>,
    /// The blocks before which dictionaries end, ascending.
    barriers: Vec<usize>,
    /// Settled when the first chunk is written, since the footer's order should be that of the bytes.
    is_by_time: Option<bool>,
}

impl BlockOrder {
    pub fn new(columns: &[(ColumnNumber, Type)], may_reorder: bool, is_forced: bool) -> Self {
        Self {
            time: time_column(columns).filter(|_| may_reorder),
            is_forced,
            latest: Vec::new(),
            coverage: Coverage::default(),
            ascending: vec![Some(Zone::EMPTY); columns.len()],
            barriers: Vec::new(),
            is_by_time: None,
        }
    }

    /// Notes one column of the next block.
    pub fn add(&mut self, column: usize, zone: Zone) {
        if self.time == Some(column) {
            self.latest.push(zone.max);
            self.coverage.add(zone);
        }
        let so_far = self.ascending[column].filter(|so_far| zone.has_values() && so_far.max <= zone.min);
        self.ascending[column] = so_far.map(|so_far| so_far.union(zone));
    }

    pub fn end_dictionary(&mut self, end_block: usize) {
        self.barriers.push(end_block);
    }

    pub fn settle(&mut self) {
        let blocks = self.latest.len();
        let is_ordered_already = self.ascending.iter().flatten().any(|zone| zone.min < zone.max);
        let pays = blocks >= MIN_BLOCKS
            && self.coverage.depth() * BLOCKS_PER_COVERING_BLOCK <= blocks as f64
            && !is_ordered_already;
        self.is_by_time.get_or_insert(self.time.is_some() && (pays || self.is_forced));
    }

    /// A key by which to sort. The order must have been settled.
    pub fn rank(&self, place: ColumnPart) -> (usize, i64, usize) {
        let is_by_time = self.is_by_time.expect("the order is settled before it is used");
        let span_of = |block: usize| self.barriers.partition_point(|&end| end <= block);
        match place {
            ColumnPart::Block(block) => (span_of(block), if is_by_time { self.latest[block] } else { 0 }, block),
            ColumnPart::PagesBefore(end) => (span_of(end.saturating_sub(1)), i64::MAX, usize::MAX),
        }
    }

    /// For each place among so many blocks, the number of the arrival that takes it.
    pub fn arrivals(&self, blocks: usize) -> Vec<usize> {
        let mut arrivals: Vec<usize> = (0..blocks).collect();
        arrivals.sort_by_key(|&block| self.rank(ColumnPart::Block(block)));
        arrivals
    }
}
