//! Turns the parts of a file that will be read into the requests that the disk must serve.

use std::ops::Range;

use disk::{FileRange, REQUEST_BYTES, USUAL_REQUEST_COST_BYTES, request_cost_bytes};
use model::{Result, Rule, Rules};

use super::Scan;
use crate::VisibleFile;
use crate::encoding::PagedDictionary;
use crate::file::Extent;
use crate::footer::ColumnIndex;
use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;

/// The cache holds whole pages, so parts that are nearer than this are asked about together.
const PAGE_BYTES: u32 = 4 << 10;
const DEAR_REQUEST_BYTES: u32 = 96 << 10;
/// A lean column is read at most about so many stripes ahead, or its pages would be evicted before their use.
const SEQUEL_RATIO: u64 = 3;

/// Some parts of one of a scan's files.
pub(super) struct Parts<'a> {
    scan: &'a Scan,
    file: &'a VisibleFile,
    ranges: Vec<Range<u32>>,
    /// Each follows one of the ranges, and will be needed next.
    sequels: Vec<Range<u32>>,
}

impl<'a> Parts<'a> {
    pub fn of(scan: &'a Scan, file: &'a VisibleFile) -> Self {
        Self { scan, file, ranges: Vec::new(), sequels: Vec::new() }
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

    /// Adds what is not cached of the footer, for some of the file's columns.
    pub fn add_footer(&mut self, summaries: &Summaries, wanted: &[Option<usize>]) -> Result<()> {
        PartialFooter::missing_extents(self.file, summaries, wanted)?.into_iter().for_each(|extent| self.add(extent));
        Ok(())
    }

    pub fn add_blocks(&mut self, column: &ColumnIndex, blocks: &[u32]) {
        blocks.iter().for_each(|&block| self.add(column.blocks[block as usize].extent));
    }

    /// Adds what else is needed to decode so many rows of some blocks.
    pub fn add_dictionaries(&mut self, column: &ColumnIndex, blocks: &[u32], rows: usize) {
        column.vocabulary.into_iter().for_each(|extent| self.add(extent));
        let mut dictionaries: Vec<_> = blocks.iter().filter_map(|&block| column.paged_dictionary(block)).collect();
        dictionaries.dedup_by_key(|dictionary| dictionary.end_block);
        dictionaries.retain(|dictionary| self.scan.is_worth_requesting(dictionary, rows));
        dictionaries.iter().flat_map(|dictionary| &dictionary.pages).for_each(|&page| self.add(page));
    }

    /// Says that the scan will go on past these blocks. Where requests are dear, the last one for them is then filled with what follows.
    pub fn add_sequel(&mut self, column: &ColumnIndex, blocks: &[u32]) {
        let is_dear = self.scan.request_cost() >= DEAR_REQUEST_BYTES;
        let Some(&last) = blocks.last().filter(|_| is_dear) else { return };
        let length = (SEQUEL_RATIO * column.bytes_of(blocks.iter().copied())).next_power_of_two().min(REQUEST_BYTES);
        let start = column.blocks[last as usize].extent.end();
        let limit = start.checked_next_multiple_of(length as u32).unwrap_or(start);
        let mut end = start;
        let mut extents =
            column.blocks[last as usize + 1..].iter().map(|block| block.extent).filter(|it| it.length > 0);
        while let Some(next) = extents.next().filter(|next| next.offset == end && end < limit) {
            end = next.end();
        }
        self.sequels.extend((end > start).then_some(start..end.min(limit)));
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
        let mut requests = Vec::<Range<u32>>::new();
        for next in self.ranges.iter().filter(|range| self.is_missing(range)) {
            match requests.last_mut().filter(|last| self.is_worth_joining(last, next)) {
                Some(last) => last.end = next.end,
                None => requests.push(next.clone()),
            }
        }
        if !requests.is_empty() {
            self.scan.rules.record(Rule::ReadAhead);
            let _ = self.scan.rules.try_fire(Rule::LearnedRequestCost);
        }
        let request = |range: Range<u32>| {
            let gaps = if self.scan.evicts() { self.gaps_in(&range) } else { Vec::new() };
            let request = self.on_disk(&range)?.with_gaps(&gaps).with_request_cost(self.scan.request_cost());
            Some(request.staged_if(self.scan.stages()))
        };
        requests.into_iter().flat_map(|range| self.filled(range)).filter_map(request).collect()
    }

    fn gaps_in(&self, range: &Range<u32>) -> Vec<Range<u64>> {
        let first = self.ranges.partition_point(|part| part.start <= range.start).saturating_sub(1);
        let neighbours = self.ranges[first..].windows(2).take_while(|pair| pair[0].end < range.end);
        let end_of = |part: &Range<u32>| self.sequel_of(part).map_or(part.end, |sequel| sequel.end);
        neighbours.map(|pair| end_of(&pair[0]).min(pair[1].start).into()..pair[1].start.into()).collect()
    }

    fn sequel_of(&self, range: &Range<u32>) -> Option<&Range<u32>> {
        self.sequels.iter().find(|sequel| sequel.start == range.end)
    }

    /// Adds a range's sequel, and cuts it where the requests of the stripes before and after it will end too.
    fn filled(&self, range: Range<u32>) -> Vec<Range<u32>> {
        const LENGTH: u32 = REQUEST_BYTES as u32;
        let Some(&Range { end, .. }) = self.sequel_of(&range) else { return vec![range] };
        let starts = (range.start - range.start % LENGTH..end).step_by(LENGTH as usize);
        starts.map(|start| start.max(range.start)..start.saturating_add(LENGTH).min(end)).collect()
    }

    /// A long range is cut into requests again, so joining two does not always save one.
    fn is_worth_joining(&self, last: &Range<u32>, next: &Range<u32>) -> bool {
        let requests = |range: &Range<u32>| (range.len() as u64 + u64::from(PAGE_BYTES)).div_ceil(REQUEST_BYTES);
        self.are_within(self.scan.request_cost(), last, next)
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
        let is_uncached = || self.on_disk(range).is_some_and(|range| !disk::is_ready_to_read(&range));
        self.scan.rules.is_enabled(Rule::ReadAhead) && (self.scan.sharing().is_forced || is_uncached())
    }

    fn on_disk(&self, range: &Range<u32>) -> Option<FileRange> {
        self.file.bytes.on_disk(range.start.into()..range.end.into())
    }
}

impl Scan {
    /// How many needless bytes are worth reading to save a request.
    pub(super) fn request_cost(&self) -> u32 {
        request_cost(&self.rules)
    }

    /// Whether it may wait for so long that what has come would be evicted meanwhile.
    fn stages(&self) -> bool {
        (disk::is_disk_congested() || self.sharing().is_forced) && self.rules.is_enabled(Rule::ScanEviction)
    }

    /// Whether so many rows are better served by one request for a whole dictionary than by a read of a page for each.
    pub(super) fn is_worth_requesting(&self, dictionary: &PagedDictionary, rows: usize) -> bool {
        let pages = &dictionary.pages;
        let bytes = pages.iter().map(|page| u64::from(page.length)).sum();
        is_dense(rows.min(pages.len()), pages.len(), bytes, self.request_cost())
    }
}

pub(super) fn request_cost(rules: &Rules) -> u32 {
    if rules.is_enabled(Rule::LearnedRequestCost) { request_cost_bytes() } else { USUAL_REQUEST_COST_BYTES }
}

/// Whether reading all of a column's `blocks`, which have so many `bytes`, costs no more than reading the `needed` ones singly.
pub(super) fn is_dense(needed: usize, blocks: usize, bytes: u64, request_cost: u32) -> bool {
    needed as u64 * (bytes / blocks.max(1) as u64 + u64::from(request_cost)) >= bytes && needed > 0
}
