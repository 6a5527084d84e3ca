//! Turns the parts of a file that will be read into the requests that the disk must serve.

use std::ops::Range;

use memory::{FileRange, REQUEST_BYTES, request_cost_bytes};
use model::Rule;

use super::Scan;
use crate::VisibleFile;
use crate::encoding::PagedDictionary;
use crate::file::Extent;
use crate::footer::ColumnIndex;
use crate::retention::RETENTION;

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
        self.join_neighbours();
        !self.ranges.iter().any(|range| self.is_missing(range))
    }

    /// Returns those that are not cached, joined wherever a request would cost more than the bytes in between.
    pub fn into_requests(mut self) -> Vec<FileRange> {
        self.join_neighbours();
        self.ranges = self.ranges.iter().filter(|range| self.is_missing(range)).cloned().collect();
        if !self.ranges.is_empty() {
            self.scan.rules.record(Rule::ReadAhead);
        }
        let mut requests = Vec::<(Range<u32>, Vec<Range<u64>>)>::new();
        for next in &self.ranges {
            match requests.last_mut().filter(|(last, _)| self.is_worth_joining(last, next)) {
                Some((last, gaps)) => gaps.push(std::mem::replace(&mut last.end, next.end).into()..next.start.into()),
                None => requests.push((next.clone(), Vec::new())),
            }
        }
        let drops_gaps = RETENTION.short_budget().is_some() && self.scan.rules.is_enabled(Rule::ScanEviction);
        let request =
            |(range, gaps): &(_, Vec<_>)| Some(self.on_disk(range)?.with_gaps(if drops_gaps { gaps } else { &[] }));
        requests.iter().filter_map(request).collect()
    }

    /// A long range is cut into requests again, so joining two does not always save one.
    fn is_worth_joining(&self, last: &Range<u32>, next: &Range<u32>) -> bool {
        let requests = |range: &Range<u32>| (range.len() as u64 + u64::from(PAGE_BYTES)).div_ceil(REQUEST_BYTES);
        self.are_within(request_cost_bytes(), last, next)
            && requests(&(last.start..next.end)) < requests(last) + requests(next)
    }

    fn are_within(&self, gap: u32, last: &Range<u32>, next: &Range<u32>) -> bool {
        // A patch and its base are two files on the disk.
        let is_in_base = |range: &Range<u32>| u64::from(range.start) < self.file.summary.base_bytes;
        next.start.saturating_sub(last.end) <= gap && is_in_base(next) == is_in_base(last)
    }

    fn join_neighbours(&mut self) {
        let mut ranges = std::mem::take(&mut self.ranges);
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let is_near = self.are_within(PAGE_BYTES, last, next);
            if is_near {
                last.end = last.end.max(next.end);
            }
            is_near
        });
        self.ranges = ranges;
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

/// Whether so many rows are better served by one request for a whole dictionary than by a read of a page for each.
pub(super) fn is_worth_requesting(dictionary: &PagedDictionary, rows: usize) -> bool {
    let pages = &dictionary.pages;
    is_dense(rows.min(pages.len()), pages.len(), pages.iter().map(|page| u64::from(page.length)).sum())
}

/// Whether reading all of a column's `blocks`, which have so many `bytes`, costs no more than reading the `needed` ones singly.
pub(super) fn is_dense(needed: usize, blocks: usize, bytes: u64) -> bool {
    needed as u64 * (bytes / blocks.max(1) as u64 + u64::from(request_cost_bytes())) >= bytes && needed > 0
}
