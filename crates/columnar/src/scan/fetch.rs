//! Reads rows by their ids instead of scanning, and requests their blocks from the disk many at a time.
//!
//! A cursor is shown the ids of a whole chunk of rows, and takes them a block at a time. Once it has missed the cache, it
//! requests the blocks of all the ids that it can see. If chunks follow each other closely, it requests the rest of the
//! stripe too, so that a dense fetch reads as a scan does.

use std::ops::Range;
use std::sync::Arc;

use disk::PendingReads;
use model::Result;

use super::Scan;
use super::requests::{Parts, is_dense};
use super::stripe::{stripe_around, stripe_length};
use crate::footer_cache::PartialFooter;
use crate::summaries::Summaries;

const MAX_FILES_AHEAD: usize = 32;
/// Requests count by their cost. In a longer batch, the first pages could be evicted before the last had come.
const MAX_BYTES_AHEAD: u64 = 8 << 20;

pub(super) fn row_id(file: usize, row: u32) -> i64 {
    (file as i64) << 32 | i64::from(row)
}

pub(super) fn file_of(id: i64) -> usize {
    (id >> 32) as usize
}

/// The blocks of the first id's file that hold some of these ascending ids.
pub(super) fn blocks_of<'a>(footer: &'a PartialFooter, mut ids: &'a [i64]) -> impl Iterator<Item = u32> + 'a {
    let file = file_of(ids[0]);
    let starts = &footer.block_starts;
    std::iter::from_fn(move || {
        let id = *ids.first().filter(|&&id| id < row_id(file, starts[footer.blocks()]))?;
        let block = starts.partition_point(|&start| start <= id as u32) - 1;
        ids = &ids[ids.partition_point(|&id| id < row_id(file, starts[block + 1]))..];
        Some(block as u32)
    })
}

/// What one cursor has requested.
#[derive(Default)]
pub(super) struct FetchAhead {
    has_missed: bool,
    has_requested_footers: bool,
    /// The ids of the blocks that are taken to be cached, in ascending order.
    covered: Vec<Range<i64>>,
    /// The file and the block at which the last request for one file ended.
    last: Option<(usize, u32)>,
    /// The last id whose block was looked for again just before it was read.
    checked: Option<i64>,
    /// The batch that brought the blocks that are covered. What was staged for it stays while it exists.
    batch: Option<Arc<PendingReads>>,
}

impl FetchAhead {
    /// Returns what must come before the first of these ids is read. Call it again after that.
    pub fn request(&mut self, scan: &Scan, ids: &[i64]) -> Result<Option<Arc<PendingReads>>> {
        let next = self.covered.get(self.covered.partition_point(|range| range.end <= ids[0]));
        if next.is_some_and(|range| range.contains(&ids[0])) {
            // A long batch's first pages may have been evicted before its last had come.
            let is_in_doubt = self.has_missed && self.checked.replace(ids[0]) != Some(ids[0]);
            let requests = if is_in_doubt { first_block(scan, ids)?.into_requests() } else { Vec::new() };
            return Ok((!requests.is_empty()).then(|| Arc::new(disk::read_ahead(&scan.memory, &requests))));
        }
        let files = |ids| by_file(scan, ids).take(MAX_FILES_AHEAD);
        if !self.has_missed && !scan.evicts() && first_block(scan, ids)?.are_cached() {
            let file = file_of(ids[0]);
            self.covered.clear();
            self.covered.push(row_id(file, 0)..row_id(file + 1, 0));
            return Ok(None);
        }
        self.has_missed = true;
        if !std::mem::replace(&mut self.has_requested_footers, true)
            && let Some(reads) = scan.request_footers(files(ids).map(|ids| file_of(ids[0])))?
        {
            return Ok(Some(Arc::new(reads)));
        }
        self.has_requested_footers = false;
        self.covered.clear();
        let mut requests = Vec::new();
        let mut room = MAX_BYTES_AHEAD;
        for ids in files(ids) {
            let parts = self.cover(scan, ids, room)?;
            let bytes = parts.bytes();
            let more = parts.into_requests();
            room = room.saturating_sub(bytes + more.len() as u64 * u64::from(scan.request_cost()));
            requests.extend(more);
            if room == 0 {
                break;
            }
        }
        self.batch = (!requests.is_empty()).then(|| Arc::new(disk::read_ahead(&scan.memory, &requests)));
        Ok(self.batch.clone())
    }

    /// Notes that all the rows that it was shown have been read.
    pub fn note_end(&mut self) {
        self.batch = None;
    }

    /// Notes that a read had to wait, though its block was taken to be cached.
    pub fn note_miss(&mut self) {
        self.has_missed = true;
        self.covered.clear();
    }

    /// Returns the parts that hold the first ids of one file: at least one block, and about as many as fit in `room`.
    fn cover<'a>(&mut self, scan: &'a Scan, ids: &[i64], room: u64) -> Result<Parts<'a>> {
        let position = file_of(ids[0]);
        let file = &scan.files[position];
        let stored = scan.stored_positions(file)?;
        let footer = PartialFooter::load(file, &stored)?;
        let columns = || stored.iter().flatten().map(|&column| footer.column(column));
        let bytes_of = |block: u32| columns().map(|it| u64::from(it.blocks[block as usize].extent.length)).sum::<u64>();
        let mut bytes = 0;
        let fits = |&block: &u32| {
            let has_room = bytes < room;
            bytes += bytes_of(block);
            has_room
        };
        let mut blocks: Vec<u32> = blocks_of(&footer, ids).take_while(fits).collect();
        if let (Some(&last), Some((earlier_file, earlier))) = (blocks.last(), self.last)
            && earlier_file == position
            && earlier < blocks[0]
        {
            let passed = (last - earlier) as usize;
            let bytes_of_a_column = passed as u64 * bytes_of(last) / columns().count().max(1) as u64;
            if is_dense(blocks.len(), passed, bytes_of_a_column, scan.request_cost()) {
                let end = stripe_around(last, stripe_length(&footer, &stored)).end.min(footer.blocks() as u32);
                blocks.extend(last + 1..end);
            }
        }
        self.last = blocks.last().map(|&last| (position, last));
        let start = |block: u32| row_id(position, footer.block_starts[block as usize]);
        self.covered
            .extend(blocks.chunk_by(|a, b| a + 1 == *b).map(|run| start(run[0])..start(run[run.len() - 1] + 1)));
        let mut parts = Parts::of(scan, file);
        for (number, column) in stored.iter().enumerate().filter_map(|(at, it)| Some((at, footer.column((*it)?)))) {
            parts.add_blocks(column, &scan.expect_blocks(position, &footer, (number, column), &blocks));
            parts.add_blocks(column, &blocks);
            parts.add_dictionaries(column, &blocks, ids.len());
        }
        Ok(parts)
    }
}

/// Divides ascending ids by file, as far as those are the scan's.
fn by_file<'a>(scan: &'a Scan, mut ids: &'a [i64]) -> impl Iterator<Item = &'a [i64]> {
    std::iter::from_fn(move || {
        let file = Some(file_of(*ids.first()?)).filter(|&file| file < scan.files.len())?;
        ids.split_off(..ids.partition_point(|&id| file_of(id) == file))
    })
}

/// What must be read next for the first of these ids.
fn first_block<'a>(scan: &'a Scan, ids: &[i64]) -> Result<Parts<'a>> {
    let file = &scan.files[file_of(ids[0])];
    let summaries = Summaries::all(file)?;
    let stored = scan.positions_among(&summaries)?;
    let mut parts = Parts::of(scan, file);
    match PartialFooter::cached(file, &stored) {
        Some(footer) => {
            let first: Vec<u32> = blocks_of(&footer, ids).take(1).collect();
            for column in stored.iter().flatten().map(|&column| footer.column(column)) {
                parts.add_blocks(column, &first);
                if scan.evicts() {
                    parts.add_dictionaries(column, &first, 1);
                }
            }
        }
        None => parts.add_footer(&summaries, &stored)?,
    }
    Ok(parts)
}
