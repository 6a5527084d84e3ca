//! One worker's part of a scan: takes morsels, and turns each block into the rows that pass.
//!
//! A block of a wide table may hold more text than a batch should. It is then filtered and output in *slices*.
//!
//! Invariant: it holds a read buffer and a decoded block or slice for each column, and less than a batch of finished
//! rows, all on the query's account.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use disk::PendingReads;
use memory::Reservation;
use model::batch::BATCH_BYTES;
use model::{Batch, Layout, Result, Rule, SqlError};

use super::current_block::{ColumnState, CurrentBlock, Progress};
use super::encoded_filter::EncodedTest;
use super::fetch::{FetchAhead, blocks_of, file_of, row_id};
use super::filter::{Filter, FilterState};
use super::output::Output;
use super::ranges::KeyRange;
use super::read_ahead::Taken;
use super::reader::Ahead;
use super::sharing::Visit;
use super::stripe::Stripe;
use super::{MORSEL_BLOCKS, Morsel, Scan};
use crate::encoding::{LARGE_BLOCK_BYTES, Subset, TokenDecoder};
use crate::footer_cache::PartialFooter;

/// What the read buffers of all columns may hold together, unless single blocks are larger.
const READ_BYTES: usize = 192 << 10;
const MAX_COLUMN_READ_BYTES: usize = 48 << 10;
/// Only `string_agg` makes a longer value.
const MAX_TEXT_BYTES: usize = 16 << 20;
/// How many blocks or footers one call looks at, at most.
const STEPS_PER_CALL: usize = 32;
const MAX_BLOCKS_HELD_BY_A_WRITER: usize = 64;

pub struct ScanCursor {
    scan: Arc<Scan>,
    /// If set, the cursor reads only this range of keys, and takes no morsels from the scan's shared queue.
    range: Option<KeyRange>,
    morsel: Option<Morsel>,
    /// The stripe of each of the morsel's blocks.
    stripes: Vec<Arc<Stripe>>,
    /// How many of the morsel's blocks have been begun.
    done: usize,
    /// Of the blocks that this call has begun. Telling the scan of each would have the cursors take turns at one cache line.
    rows_begun: u64,
    /// What must come from the disk before it can go on.
    awaited: Option<Arc<PendingReads>>,
    /// The last block, if it has had to wait.
    unfinished: Option<Progress>,
    fetch_ahead: FetchAhead,
    /// The file and the block of the last row that was fetched.
    last_fetched: Option<(usize, u32)>,
    blocks_fetched: usize,
    /// A statement that changes few rows reads them again at its end, to lock them. So its visits last until then.
    writers_visits: Vec<Arc<Visit>>,
    /// The rows of the last block that passed the filters and are not yet output, with the next slice at the back.
    slices: Vec<Subset>,
    columns: Vec<ColumnState>,
    /// In the order in which they are tried.
    filters: Vec<FilterState>,
    output: Output,
    reservation: Reservation,
}

impl ScanCursor {
    pub(super) fn new(scan: Arc<Scan>, range: Option<KeyRange>) -> Self {
        scan.dictionaries.add_cursor();
        Self {
            range,
            morsel: None,
            stripes: Vec::new(),
            done: 0,
            rows_begun: 0,
            awaited: None,
            unfinished: None,
            fetch_ahead: FetchAhead::default(),
            last_fetched: None,
            blocks_fetched: 0,
            writers_visits: Vec::new(),
            slices: Vec::new(),
            columns: scan.columns.iter().map(|_| ColumnState::default()).collect(),
            filters: scan.filters.iter().enumerate().map(|(i, filter)| FilterState::new(i, filter)).collect(),
            output: Output::default(),
            reservation: scan.memory.reservation(),
            scan,
        }
    }

    /// Does a bounded amount of work. A batch without rows means "still working", and `None` is the end.
    pub fn poll_next(&mut self, context: &Context<'_>) -> Poll<Result<Option<Batch>>> {
        ready!(self.poll_awaited(context));
        Poll::Ready(self.advance())
    }

    /// Like [`Self::poll_next`], for a caller that cannot yield.
    #[allow(clippy::should_implement_trait)]
    pub fn next(&mut self) -> Result<Option<Batch>> {
        self.wait()?;
        self.advance()
    }

    fn poll_awaited(&mut self, context: &Context<'_>) -> Poll<()> {
        ready!(self.awaited.as_ref().map_or(Poll::Ready(()), |reads| reads.poll(context)));
        self.awaited = None;
        Poll::Ready(())
    }

    fn wait(&mut self) -> Result<()> {
        self.awaited.take().map_or(Ok(()), |reads| reads.wait())
    }

    fn advance(&mut self) -> Result<Option<Batch>> {
        let outcome = self.take_steps();
        self.scan.rows_unread.fetch_sub(std::mem::take(&mut self.rows_begun), Relaxed);
        outcome
    }

    fn take_steps(&mut self) -> Result<Option<Batch>> {
        for _ in 0..STEPS_PER_CALL {
            if self.output.is_ready() || self.awaited.is_some() {
                break;
            }
            if self.is_within_a_block() || self.morsel.as_ref().is_some_and(|morsel| self.done < morsel.blocks.len()) {
                let piece = self.scan_block()?;
                // A top-N has no bound until rows reach its sort, so until then they do not wait for others.
                let is_urgent = piece.is_some() && self.scan.top_n.get().is_some_and(|top_n| !top_n.has_bound());
                if let Some(batch) = self.output.push(piece)? {
                    return Ok(Some(batch));
                } else if is_urgent {
                    return self.output.take();
                }
            } else if !self.begin_morsel()? {
                return self.output.take();
            }
        }
        // Rows do not wait for the disk, since they may be all that a LIMIT needs.
        if (self.output.is_ready() || self.awaited.is_some())
            && let Some(batch) = self.output.take()?
        {
            return Ok(Some(batch));
        }
        let layouts: Vec<Layout> =
            self.scan.output.iter().map(|&column| self.scan.columns[column].0.layout()).collect();
        Ok(Some(Batch::empty(&layouts)))
    }

    fn is_within_a_block(&self) -> bool {
        !self.slices.is_empty() || self.unfinished.is_some()
    }

    /// Returns false at the end of the scan.
    fn begin_morsel(&mut self) -> Result<bool> {
        self.done = 0;
        self.morsel = None;
        self.stripes.clear();
        match self.scan.take_with_stripes(self.range.as_mut())? {
            Taken::Morsel(morsel, stripes) => (self.morsel, self.stripes) = (Some(morsel), stripes),
            Taken::Waiting(reads) => {
                self.awaited = Some(reads);
                return Ok(true);
            }
            Taken::Nothing => return Ok(true),
            Taken::End => {}
        }
        let Some(morsel) = &self.morsel else {
            self.columns.clear();
            if self.range.is_none() {
                self.scan.dictionaries.release();
            }
            self.reservation.require(0)?;
            return Ok(false);
        };
        self.columns.iter_mut().for_each(|column| column.reader.forget());
        let needed = self.bytes_needed(morsel);
        if needed > self.reservation.size() {
            self.reservation.require(needed)?;
        }
        Ok(true)
    }

    /// Reads rows by their ids instead of scanning. The ids must ascend. It reads those that are in the same block as
    /// the first, up to a batch's worth, and looks at the rest only to read ahead.
    pub fn poll_fetch(&mut self, ids: &[i64], context: &Context<'_>) -> Poll<Result<Batch>> {
        loop {
            ready!(self.poll_awaited(context));
            if let Some(rows) = self.try_fetch(ids)? {
                return Poll::Ready(Ok(rows));
            }
        }
    }

    /// Like [`Self::poll_fetch`], for a caller that cannot yield.
    pub fn fetch(&mut self, ids: &[i64]) -> Result<Batch> {
        loop {
            self.wait()?;
            if let Some(rows) = self.try_fetch(ids)? {
                return Ok(rows);
            }
        }
    }

    fn try_fetch(&mut self, ids: &[i64]) -> Result<Option<Batch>> {
        debug_assert!(ids.is_sorted_by(|a, b| a < b), "row ids ascend");
        let file = file_of(ids[0]);
        let last = ids[ids.partition_point(|&id| file_of(id) == file) - 1];
        if self.scan.files.get(file).is_none_or(|file| last as u32 >= file.summary.rows) {
            return Err(SqlError::internal("a row to be fetched is not in the table"));
        }
        self.awaited = self.fetch_ahead.request(&self.scan, ids)?;
        if self.awaited.is_some() {
            return Ok(None);
        }
        let mut morsel = match self.morsel.take().filter(|morsel| morsel.file == file) {
            Some(morsel) => morsel,
            None => {
                self.columns.iter_mut().for_each(|column| column.reader.forget());
                let stored = self.scan.stored_positions(&self.scan.files[file])?;
                let footer = PartialFooter::load(&self.scan.files[file], &stored)?;
                Morsel { file, footer, stored, deleted: None, blocks: Vec::new(), visit: None }
            }
        };
        morsel.blocks.clear();
        morsel.blocks.extend(blocks_of(&morsel.footer, ids).take(MORSEL_BLOCKS));
        let block = morsel.blocks[0];
        let previous = self.last_fetched.replace((file, block));
        // A visit costs about as much as fetching one cached row does.
        if self.scan.evicts() && previous != self.last_fetched {
            let is_in_sequence = previous == Some((file, block.wrapping_sub(1)));
            self.scan.add_to_own_visit(&mut morsel, is_in_sequence);
            if self.scan.memory.service().terms().is_write {
                self.writers_visits.extend(morsel.visit.clone());
            }
            self.blocks_fetched += 1;
            if self.blocks_fetched > MAX_BLOCKS_HELD_BY_A_WRITER {
                self.writers_visits.clear();
            }
        }
        let needed = self.bytes_needed(&morsel);
        if needed > self.reservation.size() {
            self.reservation.require(needed)?;
        }
        let ahead = Ahead { blocks: &morsel.blocks[1..], bytes: self.read_bytes() };
        let current = CurrentBlock { scan: &self.scan, morsel: &morsel, stripe: None, block, ahead };
        let end = row_id(file, current.first_row() + current.rows());
        let count = ids.partition_point(|&id| id < end).min(current.slice_rows(&self.scan.output));
        let positions = ids[..count].iter().map(|&id| id as u32 - current.first_row());
        let waited_before = disk::time_waited_for_disk();
        let rows = current.decode(&mut self.columns, &self.scan.output, Some(&Subset::listed(positions.collect())));
        if disk::time_waited_for_disk() > waited_before {
            self.fetch_ahead.note_miss();
        }
        // The query may go on for long, and has no more use for these pages.
        if count == ids.len() {
            morsel.visit = None;
            self.fetch_ahead.note_end();
        }
        self.morsel = Some(morsel);
        rows.map(Some)
    }

    fn read_bytes(&self) -> usize {
        (READ_BYTES / self.columns.len().max(1)).min(MAX_COLUMN_READ_BYTES)
    }

    fn bytes_needed(&self, morsel: &Morsel) -> usize {
        let blocks = || morsel.blocks.iter().map(|&block| block as usize);
        let rows = blocks().map(|block| morsel.footer.block_rows(block) as usize).max().unwrap_or(0);
        let column = |(stored, (ty, _)): (&Option<usize>, &(model::Type, _))| {
            let index = stored.map(|position| morsel.footer.column(position));
            let entries = index.map(|index| &index.blocks);
            let lengths =
                || entries.into_iter().flat_map(|all| blocks().map(|block| all[block].extent.length as usize));
            let largest = lengths().max().unwrap_or(0);
            let buffer = lengths().sum::<usize>().min(self.read_bytes()).max(largest);
            // Where the footer does not give the size of text, it is about three times what FSST made of it. One huge
            // value may well be the most, eight times.
            let text = match largest {
                _ if index.is_some_and(|index| !index.string_bytes.is_empty()) => 0,
                ..=BATCH_BYTES => 3 * largest,
                _ => (8 * largest).min(largest + MAX_TEXT_BYTES),
            };
            let tokens = index.and_then(|index| index.vocabulary).map_or(0, |_| TokenDecoder::HELD_BYTES);
            // Long numerics are stored as they are held.
            let long = if *ty == model::Type::Numeric { largest } else { 0 };
            buffer + tokens + long + ty.layout().usual_width().map_or(4 * rows + text, |width| width * rows)
        };
        let strings = blocks().map(|block| morsel.string_bytes(0..self.columns.len(), block)).max().unwrap_or(0);
        // Slices bound the text that is decoded at once, but only a huge value makes a block larger than this.
        let strings = if strings > LARGE_BLOCK_BYTES { strings } else { strings.min(BATCH_BYTES) };
        let may_be_searched = |filter: &&Filter| {
            let index =
                filter.columns.first().and_then(|&column| morsel.stored[column]).map(|at| morsel.footer.column(at));
            index.is_some_and(|index| index.vocabulary.is_some())
        };
        let filters = self.scan.filters.iter().filter(may_be_searched).flat_map(|filter| &filter.encoded);
        let filters = filters.map(EncodedTest::held_bytes);
        strings + filters.sum::<usize>() + morsel.stored.iter().zip(&self.scan.columns).map(column).sum::<usize>()
    }

    fn order_filters(&mut self) {
        let movable = self.scan.filters.iter().take_while(|filter| filter.movable).count();
        let movable = &mut self.filters[..movable];
        if !movable.is_sorted_by_key(FilterState::rank) && self.scan.rules.try_fire(Rule::AdaptiveFilterOrder) {
            movable.sort_by(|a, b| a.rank().total_cmp(&b.rank()));
        }
    }

    /// The next slice of the rows that pass, or else those of the next block, if any do.
    fn scan_block(&mut self) -> Result<Option<Batch>> {
        let is_new = !self.is_within_a_block();
        if is_new && self.done.is_multiple_of(MORSEL_BLOCKS) {
            self.order_filters();
        }
        let scan = &*self.scan;
        let morsel = self.morsel.as_ref().expect("a morsel has begun");
        self.done += usize::from(is_new);
        let block = morsel.blocks[self.done - 1];
        let ahead = Ahead { blocks: &morsel.blocks[self.done..], bytes: self.read_bytes() };
        let current = CurrentBlock { scan, morsel, stripe: Some(&self.stripes[self.done - 1]), block, ahead };
        if is_new && self.range.is_none() {
            self.rows_begun += u64::from(current.rows());
        }
        let mut piece = None;
        if let Some(mut progress) = if is_new { current.begin() } else { self.unfinished.take() } {
            self.awaited = current.select(&mut progress, self.range.as_ref(), &mut self.filters, &mut self.columns)?;
            if self.awaited.is_some() {
                self.unfinished = Some(progress);
                return Ok(None);
            }
            let mut selection = progress.selection;
            if scan.output.is_empty() {
                piece = (selection.count() > 0).then(|| Batch::new(Vec::new(), selection.count()));
            } else if selection.count() > current.slice_rows(&scan.output) {
                self.slices = selection.slices(current.slice_rows(&scan.output));
                self.slices.reverse();
            } else if selection.count() > 0 {
                selection.narrow();
                piece = Some(current.output(&mut self.columns, selection.wanted())?);
            }
        }
        if let Some(slice) = self.slices.pop() {
            piece = Some(current.output(&mut self.columns, Some(&slice))?);
        }
        if self.slices.is_empty() {
            for column in &mut self.columns {
                column.whole = None;
                column.reader.pass_over(block);
            }
        }
        Ok(piece)
    }
}
