//! Turns the parts of a file that will be read into the requests that the disk must serve.

use std::ops::Range;

use memory::FileRange;
use model::Rule;

use super::Scan;
use crate::VisibleFile;
use crate::file::Extent;
use crate::footer::ColumnIndex;

/// One more request is taken to cost as much as reading this many more bytes. On a cloud volume it costs four times
/// that, and on a local flash drive a quarter.
const REQUEST_COST_BYTES: u32 = 64 << 10;
/// The cache holds whole pages, so parts that are nearer than this are asked about together.
const PAGE_BYTES: u32 = 4 << 10;

/// Some parts of one of a scan's files.
pub(super) struct Parts<'a> {
    scan: &'a Scan,
    file: &'a VisibleFile,
    ranges: Vec<Range<u32>>,
}

impl<'a> Parts<'a> {
    pub fn of(scan: &'a Scan, file: &'a VisibleFile) -> Self {
        Self { scan, file, ranges: Vec::new() }
    }

    pub fn add(&mut self, extent: Extent) {
        match self.ranges.last_mut() {
            _ if extent.length == 0 => {}
            Some(last) if last.end == extent.offset && u64::from(last.end) != self.file.summary.base_bytes => {
                last.end = extent.end();
            }
            _ => self.ranges.push(extent.offset..extent.end()),
        }
    }

    pub fn add_blocks(&mut self, column: &ColumnIndex, blocks: &[u32]) {
        blocks.iter().for_each(|&block| self.add(column.blocks[block as usize].extent));
    }

    pub fn bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.len() as u64).sum()
    }

    pub fn are_cached(mut self) -> bool {
        self.join_within(PAGE_BYTES);
        !self.ranges.iter().any(|range| self.is_missing(range))
    }

    /// Returns those that are not cached, joined wherever a request would cost more than the bytes in between.
    pub fn into_requests(mut self) -> Vec<FileRange> {
        self.join_within(PAGE_BYTES);
        self.ranges = self.ranges.iter().filter(|range| self.is_missing(range)).cloned().collect();
        if !self.ranges.is_empty() {
            self.scan.rules.record(Rule::ReadAhead);
        }
        self.join_within(REQUEST_COST_BYTES);
        self.ranges.iter().filter_map(|range| self.on_disk(range)).collect()
    }

    fn join_within(&mut self, gap: u32) {
        // A patch and its base are two files on the disk.
        let is_in_base = |range: &Range<u32>| u64::from(range.start) < self.file.summary.base_bytes;
        self.ranges.sort_unstable_by_key(|range| range.start);
        self.ranges.dedup_by(|next, last| {
            let is_near = next.start.saturating_sub(last.end) <= gap && is_in_base(next) == is_in_base(last);
            if is_near {
                last.end = last.end.max(next.end);
            }
            is_near
        });
    }

    /// Without the rule nothing is, so nothing is requested, and each block is read by the worker that needs it.
    fn is_missing(&self, range: &Range<u32>) -> bool {
        let is_uncached = || self.on_disk(range).is_some_and(|range| !memory::is_ready_to_read(&range));
        self.scan.rules.is_enabled(Rule::ReadAhead) && (self.scan.sharing().is_forced || is_uncached())
    }

    fn on_disk(&self, range: &Range<u32>) -> Option<FileRange> {
        self.file.bytes.on_disk(range.start.into()..range.end.into())
    }
}

/// Whether reading all of a column's `blocks`, which have so many `bytes`, costs no more than reading the `needed` ones singly.
pub(super) fn is_dense(needed: usize, blocks: usize, bytes: u64) -> bool {
    needed as u64 * (bytes / blocks.max(1) as u64 + u64::from(REQUEST_COST_BYTES)) >= bytes && needed > 0
}
