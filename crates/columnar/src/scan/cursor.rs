//! One worker's part of a scan: takes morsels, and turns each block into the rows that pass.
//!
//! Invariant: it holds a read buffer and a decoded block for each column, and less than a batch of finished rows,
//! all on the query's account.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, Int64Array, StringArray, UInt32Array};
use memory::Reservation;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::copying::take;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, Rule, SqlError, Value};

use super::filter::FilterState;
use super::output::Output;
use super::ranges::KeyRange;
use super::reader::{Ahead, BlockReader};
use super::selection::Selection;
use super::{MORSEL_BLOCKS, Morsel, Origin, Scan};
use crate::footer::Footer;
use crate::zone::Verdict;

/// What the read buffers of all columns may hold together, unless single blocks are larger.
const READ_BYTES: usize = 192 << 10;
const MAX_COLUMN_READ_BYTES: usize = 48 << 10;
/// Only `string_agg` makes a longer value.
const LONGEST_TEXT_BYTES: usize = 16 << 20;
/// How many blocks or footers one call looks at, at most.
const STEPS_PER_CALL: usize = 32;

pub struct ScanCursor {
    scan: Arc<Scan>,
    /// If set, the cursor reads only this range of keys, and takes no morsels from the scan's shared queue.
    range: Option<KeyRange>,
    morsel: Option<Morsel>,
    /// How many of the morsel's blocks are done.
    done: usize,
    columns: Vec<ColumnState>,
    /// In the order in which they are tried.
    filters: Vec<FilterState>,
    output: Output,
    reservation: Reservation,
}

#[derive(Default)]
struct ColumnState {
    reader: BlockReader,
    /// Every row of the current block, if a filter needed that.
    whole: Option<ArrayRef>,
    /// The column's value repeated, where a file does not hold it.
    constant: Option<ArrayRef>,
}

/// The block that a cursor is at.
struct Place<'a> {
    scan: &'a Scan,
    morsel: &'a Morsel,
    block: u32,
    ahead: Ahead<'a>,
}

impl ScanCursor {
    pub(super) fn new(scan: Arc<Scan>, range: Option<KeyRange>) -> Self {
        Self {
            range,
            morsel: None,
            done: 0,
            columns: scan.columns.iter().map(|_| ColumnState::default()).collect(),
            filters: scan.filters.iter().enumerate().map(|(i, filter)| FilterState::new(i, filter)).collect(),
            output: Output::default(),
            reservation: scan.memory.reservation(),
            scan,
        }
    }

    /// Does a bounded amount of work. A batch without rows means "still working", and `None` is the end.
    #[allow(clippy::should_implement_trait)]
    pub fn next(&mut self) -> Result<Option<Batch>> {
        for _ in 0..STEPS_PER_CALL {
            if self.output.is_ready() {
                break;
            }
            if self.morsel.as_ref().is_some_and(|morsel| self.done < morsel.blocks.len()) {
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
        if self.output.is_ready() {
            return self.output.take();
        }
        let layouts: Vec<Layout> =
            self.scan.output.iter().map(|&column| self.scan.columns[column].0.layout()).collect();
        Ok(Some(Batch::empty(&layouts)))
    }

    fn begin_morsel(&mut self) -> Result<bool> {
        self.done = 0;
        self.morsel = match &mut self.range {
            Some(range) => range.take_morsel(&self.scan)?,
            None => self.scan.take_morsel()?,
        };
        let Some(morsel) = &self.morsel else {
            self.columns.clear();
            self.reservation.require(0)?;
            return Ok(false);
        };
        self.columns.iter_mut().for_each(|column| column.reader.forget());
        let movable = self.scan.filters.iter().take_while(|filter| filter.movable).count();
        let movable = &mut self.filters[..movable];
        if !movable.is_sorted_by_key(FilterState::rank) && self.scan.rules.try_fire(Rule::AdaptiveFilterOrder) {
            movable.sort_by(|a, b| a.rank().total_cmp(&b.rank()));
        }
        let needed = self.bytes_needed(morsel);
        if needed > self.reservation.size() {
            self.reservation.require(needed)?;
        }
        Ok(true)
    }

    /// Reads rows by their ids instead of scanning. The ids must ascend. It reads those that are in the same block as
    /// the first, and looks at the rest only to read ahead.
    pub fn fetch(&mut self, ids: &[i64]) -> Result<Batch> {
        debug_assert!(ids.is_sorted_by(|a, b| a < b), "row ids ascend");
        let file = (ids[0] >> 32) as usize;
        let last = ids[ids.partition_point(|id| id >> 32 == ids[0] >> 32) - 1];
        if self.scan.files.get(file).is_none_or(|file| last as u32 >= file.summary.rows) {
            return Err(SqlError::internal("a row to be fetched is not in the table"));
        }
        let mut morsel = match self.morsel.take().filter(|morsel| morsel.file == file) {
            Some(morsel) => morsel,
            None => {
                self.columns.iter_mut().for_each(|column| column.reader.forget());
                let footer = Footer::load(&self.scan.files[file])?;
                let stored = self.scan.stored_positions(&self.scan.files[file])?;
                Morsel { file, footer, stored, deleted: None, blocks: Vec::new() }
            }
        };
        let starts = &morsel.footer.block_starts;
        let count_before = |block: usize| ids.partition_point(|&id| id < row_id(file, starts[block]));
        morsel.blocks.clear();
        let mut next = 0;
        while morsel.blocks.len() < MORSEL_BLOCKS && ids.get(next).is_some_and(|&id| id <= last) {
            let block = starts.partition_point(|&start| start <= ids[next] as u32) - 1;
            morsel.blocks.push(block as u32);
            next = count_before(block + 1);
        }
        let needed = self.bytes_needed(&morsel);
        if needed > self.reservation.size() {
            self.reservation.require(needed)?;
        }
        let block = morsel.blocks[0];
        let ahead = Ahead { blocks: &morsel.blocks[1..], bytes: self.read_bytes() };
        let place = Place { scan: &self.scan, morsel: &morsel, block, ahead };
        let positions = ids[..count_before(block as usize + 1)].iter().map(|&id| id as u32 - place.first_row());
        let selection = Selection::at(positions.collect(), place.rows());
        let rows = place.decode(&mut self.columns, &self.scan.output, &selection);
        self.morsel = Some(morsel);
        rows
    }

    fn read_bytes(&self) -> usize {
        (READ_BYTES / self.columns.len().max(1)).min(MAX_COLUMN_READ_BYTES)
    }

    fn bytes_needed(&self, morsel: &Morsel) -> usize {
        let blocks = || morsel.blocks.iter().map(|&block| block as usize);
        let rows = blocks().map(|block| morsel.footer.block_rows(block) as usize).max().unwrap_or(0);
        let column = |(stored, (ty, _)): (&Option<usize>, &(model::Type, _))| {
            let entries = stored.map(|position| &morsel.footer.columns[position].blocks);
            let lengths =
                || entries.into_iter().flat_map(|all| blocks().map(|block| all[block].extent.length as usize));
            let largest = lengths().max().unwrap_or(0);
            let buffer = lengths().sum::<usize>().min(self.read_bytes()).max(largest);
            // Compressed text comes to about a third of its size. One huge value may well come to the least, an eighth.
            let text =
                if largest > BATCH_BYTES { (8 * largest).min(largest + LONGEST_TEXT_BYTES) } else { 3 * largest };
            buffer + ty.layout().width().map_or(4 * rows + text, |width| width * rows)
        };
        morsel.stored.iter().zip(&self.scan.columns).map(column).sum()
    }

    /// The rows of the next block that pass, if any do.
    fn scan_block(&mut self) -> Result<Option<Batch>> {
        let scan = &*self.scan;
        let morsel = self.morsel.as_ref().expect("a morsel has begun");
        let block = morsel.blocks[self.done];
        self.done += 1;
        let ahead = Ahead { blocks: &morsel.blocks[self.done..], bytes: self.read_bytes() };
        let place = Place { scan, morsel, block, ahead };
        if self.range.is_none() {
            scan.rows_unread.fetch_sub(place.rows().into(), Relaxed);
        }

        let top_n = scan.top_n.get();
        if top_n.is_some_and(|top_n| top_n.rules_out(place.zone(top_n.column)))
            && scan.rules.try_fire(Rule::TopNPruning)
        {
            return Ok(None);
        }
        let mut selection = Selection::live(place.first_row(), place.rows(), morsel.deleted.as_deref());
        if scan.add_to_totals(&morsel.stored, place.rows(), selection.count() as u64, |column| place.file_zone(column))
        {
            return Ok(None);
        }
        if let Some(range) = self.range.as_ref().filter(|range| !range.has_all_of(place.zone(range.column))) {
            selection.keep(range.select(place.decode(&mut self.columns, &[range.column], &selection)?.column(0)));
        }
        for state in &mut self.filters {
            let filter = &scan.filters[state.filter];
            if selection.count() == 0 {
                break;
            }
            let passes_all = || filter.zone_test.judge(&|column| place.zone(column)) == Verdict::EveryRow;
            if state.rests() || passes_all() && scan.rules.try_fire(Rule::ZoneMapPruning) {
                continue;
            }
            if !filter.prefers_whole_block(selection.share()) {
                selection.narrow();
            }
            let before = selection.count();
            let input = place.decode(&mut self.columns, &filter.columns, &selection)?;
            debug_assert!(
                filter.movable || input.rows() == before,
                "a filter that can fail or is volatile sees only live rows that passed the earlier filters"
            );
            selection.keep(state.select(filter, &input, &scan.rules)?);
            state.record(filter, before, selection.count());
        }
        selection.narrow();
        if let Some(top_n) = top_n.filter(|_| selection.count() > 0) {
            let before = selection.count();
            selection.keep(top_n.select(place.decode(&mut self.columns, &[top_n.column], &selection)?.column(0)));
            selection.narrow();
            if selection.count() < before {
                scan.rules.record(Rule::TopNPruning);
            }
        }
        let piece = (selection.count() > 0).then(|| place.decode(&mut self.columns, &scan.output, &selection));
        for column in &mut self.columns {
            column.whole = None;
            column.reader.pass_over(block);
        }
        piece.transpose()
    }
}

impl Place<'_> {
    fn first_row(&self) -> u32 {
        self.morsel.footer.block_starts[self.block as usize]
    }

    fn rows(&self) -> u32 {
        self.morsel.footer.block_rows(self.block as usize)
    }

    fn zone(&self, column: usize) -> crate::zone::Zone {
        self.scan.zone(&self.morsel.stored, column, self.rows(), |position| self.file_zone(position))
    }

    fn file_zone(&self, position: usize) -> crate::zone::Zone {
        self.morsel.footer.columns[position].blocks[self.block as usize].zone
    }

    /// Some of the scan's columns, at the selection's positions if it has them and otherwise whole.
    fn decode(&self, states: &mut [ColumnState], columns: &[usize], selection: &Selection) -> Result<Batch> {
        let positions = selection.positions();
        let array = |&column: &usize| {
            let state = &mut states[column];
            Ok(match (&state.whole, positions) {
                (Some(whole), None) => whole.clone(),
                (Some(whole), Some(positions)) => take(whole, &UInt32Array::new(positions.clone(), None))?,
                (None, Some(positions)) => self.decode_column(state, column, Some(positions))?,
                (None, None) => {
                    let whole = self.decode_column(state, column, None)?;
                    state.whole.insert(whole).clone()
                }
            })
        };
        let arrays = columns.iter().map(array).collect::<Result<_>>()?;
        Ok(Batch::new(arrays, positions.map_or(self.rows() as usize, |positions| positions.len())))
    }

    fn decode_column(&self, state: &mut ColumnState, column: usize, positions: Option<&[u32]>) -> Result<ArrayRef> {
        let Morsel { file, footer, stored, .. } = self.morsel;
        Ok(match self.scan.origin(stored, column) {
            Origin::File(position) => {
                let column = (position, self.scan.columns[column].0.layout());
                state.reader.read(&self.scan.files[*file], footer, column, self.block, self.ahead)?.decode(positions)?
            }
            Origin::Constant(value) => {
                let rows = positions.map_or(self.rows() as usize, <[u32]>::len);
                let known = state.constant.take().filter(|known| known.len() >= rows);
                let constant = known.unwrap_or_else(|| repeat(value, self.scan.columns[column].0.layout(), rows));
                state.constant.insert(constant).slice(0, rows)
            }
            Origin::RowId => {
                let id = |row: u32| row_id(*file, self.first_row() + row);
                Arc::new(match positions {
                    Some(positions) => Int64Array::from_iter_values(positions.iter().map(|&row| id(row))),
                    None => Int64Array::from_iter_values((0..self.rows()).map(id)),
                })
            }
        })
    }
}

fn row_id(file: usize, row: u32) -> i64 {
    (file as i64) << 32 | i64::from(row)
}

/// At least `rows` of a value.
fn repeat(value: &Value, layout: Layout, rows: usize) -> ArrayRef {
    match value {
        Value::Text(text) => {
            TextDictionary::repeat(&DictionaryValues::new(&StringArray::from(vec![text.as_str()])), BATCH_ROWS)
                .into_array()
        }
        _ => value.repeat(layout, rows),
    }
}
