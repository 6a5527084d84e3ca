//! One worker's part of a scan: takes morsels, and turns each block into the rows that pass.
//!
//! A block of a wide table may hold more text than a batch should. It is then filtered and output in *slices*.
//!
//! Invariant: it holds a read buffer and a decoded block or slice for each column, and less than a batch of finished
//! rows, all on the query's account.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, Int64Array, StringArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use memory::Reservation;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::copying::take;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, Rule, SqlError, Value};

use super::dictionaries::{Demand, LoadedDictionary};
use super::filter::FilterState;
use super::output::Output;
use super::ranges::KeyRange;
use super::reader::{Ahead, BlockReader};
use super::selection::Selection;
use super::{MORSEL_BLOCKS, Morsel, Origin, Scan};
use crate::encoding::{Dictionary, LARGE_BLOCK_BYTES, TokenDecoder};
use crate::footer::PartialFooter;
use crate::zone::Verdict;

/// What the read buffers of all columns may hold together, unless single blocks are larger.
const READ_BYTES: usize = 192 << 10;
const MAX_COLUMN_READ_BYTES: usize = 48 << 10;
/// Only `string_agg` makes a longer value.
const MAX_TEXT_BYTES: usize = 16 << 20;
/// How many blocks or footers one call looks at, at most.
const STEPS_PER_CALL: usize = 32;

pub struct ScanCursor {
    scan: Arc<Scan>,
    /// If set, the cursor reads only this range of keys, and takes no morsels from the scan's shared queue.
    range: Option<KeyRange>,
    morsel: Option<Morsel>,
    /// How many of the morsel's blocks are done.
    done: usize,
    /// The rows of the last block that passed the filters and are not yet output, with the next slice at the back.
    slices: Vec<ScalarBuffer<u32>>,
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
    dictionary: Option<Arc<LoadedDictionary>>,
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
            slices: Vec::new(),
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
            if !self.slices.is_empty() || self.morsel.as_ref().is_some_and(|morsel| self.done < morsel.blocks.len()) {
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
            if self.range.is_none() {
                self.scan.dictionaries.release();
            }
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
    /// the first, up to a batch's worth, and looks at the rest only to read ahead.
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
                let stored = self.scan.stored_positions(&self.scan.files[file])?;
                let footer = PartialFooter::load(&self.scan.files[file], &stored)?;
                Morsel { file, footer, stored, deleted: None, blocks: Vec::new(), visit: None }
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
        let count = count_before(block as usize + 1).min(place.slice_rows(&self.scan.output));
        let positions = ids[..count].iter().map(|&id| id as u32 - place.first_row());
        let rows = place.decode(&mut self.columns, &self.scan.output, Some(&positions.collect()));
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
        strings + morsel.stored.iter().zip(&self.scan.columns).map(column).sum::<usize>()
    }

    /// The next slice of the rows that pass, or else those of the next block, if any do.
    fn scan_block(&mut self) -> Result<Option<Batch>> {
        let scan = &*self.scan;
        let morsel = self.morsel.as_ref().expect("a morsel has begun");
        self.done += usize::from(self.slices.is_empty());
        let block = morsel.blocks[self.done - 1];
        let ahead = Ahead { blocks: &morsel.blocks[self.done..], bytes: self.read_bytes() };
        let place = Place { scan, morsel, block, ahead };
        let mut piece = None;
        if self.slices.is_empty() {
            if self.range.is_none() {
                scan.rows_unread.fetch_sub(place.rows().into(), Relaxed);
            }
            let mut selection = place.select(self.range.as_ref(), &mut self.filters, &mut self.columns)?;
            selection.narrow();
            if selection.count() > place.slice_rows(&scan.output) {
                self.slices = place.slices(&scan.output, selection.list()).rev().collect();
            } else if selection.count() > 0 {
                piece = Some(place.decode(&mut self.columns, &scan.output, selection.positions())?);
            }
        }
        if let Some(slice) = self.slices.pop() {
            piece = Some(place.decode(&mut self.columns, &scan.output, Some(&slice))?);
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

impl Morsel {
    /// The total length of the strings that some of the scan's columns have in a block, as far as the footer says.
    fn string_bytes(&self, columns: impl Iterator<Item = usize>, block: usize) -> usize {
        let of_column = |column: usize| self.footer.column(self.stored[column]?).string_bytes.get(block).copied();
        columns.filter_map(of_column).map(|bytes| bytes as usize).sum()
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
        self.morsel.footer.column(position).blocks[self.block as usize].zone
    }

    /// The live rows that are in the range and pass the filters.
    fn select(
        &self,
        range: Option<&KeyRange>,
        filters: &mut [FilterState],
        columns: &mut [ColumnState],
    ) -> Result<Selection> {
        let scan = self.scan;
        let none = || Selection::at(Vec::new().into(), self.rows());
        let top_n = scan.top_n.get();
        if top_n.is_some_and(|top_n| top_n.rules_out(self.zone(top_n.column))) && scan.rules.try_fire(Rule::TopNPruning)
        {
            return Ok(none());
        }
        let mut selection = Selection::live(self.first_row(), self.rows(), self.morsel.deleted.as_deref());
        let live_rows = selection.count() as u64;
        if scan.add_to_totals(&self.morsel.stored, self.rows(), live_rows, |column| self.file_zone(column)) {
            return Ok(none());
        }
        if let Some(range) = range.filter(|range| !range.has_all_of(self.zone(range.column))) {
            self.keep(&mut selection, columns, &[range.column], |keys| Ok(range.select(keys.column(0))))?;
        }
        for state in filters {
            let filter = &scan.filters[state.filter];
            if selection.count() == 0 {
                break;
            }
            let passes_all = || filter.zone_test.judge(&|column| self.zone(column)) == Verdict::EveryRow;
            if state.rests() || passes_all() && scan.rules.try_fire(Rule::ZoneMapPruning) {
                continue;
            }
            if !filter.prefers_whole_block(selection.share()) {
                selection.narrow();
            }
            let before = selection.count();
            debug_assert!(
                filter.movable || selection.positions().map_or(self.rows() as usize, |rows| rows.len()) == before,
                "a filter that can fail or is volatile sees only live rows that passed the earlier filters"
            );
            self.keep(&mut selection, columns, &filter.columns, |input| state.select(filter, input, &scan.rules))?;
            state.record(filter, before, selection.count());
        }
        if let Some(top_n) = top_n.filter(|_| selection.count() > 0) {
            selection.narrow();
            let before = selection.count();
            self.keep(&mut selection, columns, &[top_n.column], |keys| Ok(top_n.select(keys.column(0))))?;
            if selection.count() < before {
                scan.rules.record(Rule::TopNPruning);
            }
        }
        Ok(selection)
    }

    /// Keeps the selected rows that pass a test of some columns.
    fn keep(
        &self,
        selection: &mut Selection,
        states: &mut [ColumnState],
        columns: &[usize],
        mut test: impl FnMut(&Batch) -> Result<BooleanBuffer>,
    ) -> Result<()> {
        let passed = if self.slice_rows(columns) >= self.rows() as usize {
            test(&self.decode(states, columns, selection.positions())?)?
        } else {
            let mut passed = BooleanBufferBuilder::new(selection.count());
            for slice in self.slices(columns, selection.list()) {
                passed.append_buffer(&test(&self.decode(states, columns, Some(&slice))?)?);
            }
            passed.finish()
        };
        selection.keep(passed);
        Ok(())
    }

    /// How many rows of some columns fill a batch, if their strings are all about as long.
    fn slice_rows(&self, columns: &[usize]) -> usize {
        let bytes = self.morsel.string_bytes(columns.iter().copied(), self.block as usize);
        (self.rows() as usize).div_ceil(bytes.div_ceil(BATCH_BYTES).max(1))
    }

    fn slices(
        &self,
        columns: &[usize],
        positions: ScalarBuffer<u32>,
    ) -> impl DoubleEndedIterator<Item = ScalarBuffer<u32>> + use<> {
        let rows = self.slice_rows(columns);
        (0..positions.len()).step_by(rows).map(move |start| positions.slice(start, rows.min(positions.len() - start)))
    }

    /// Some of the scan's columns, at some positions or else whole.
    fn decode(
        &self,
        states: &mut [ColumnState],
        columns: &[usize],
        positions: Option<&ScalarBuffer<u32>>,
    ) -> Result<Batch> {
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
                let stored = (position, self.scan.columns[column].0.layout());
                let mut block = state.reader.read(&self.scan.files[*file], footer, stored, self.block, self.ahead)?;
                if let Some(Dictionary::Paged(dictionary, bytes)) = block.dictionary.filter(|_| block.zone.has_values())
                {
                    let rows = positions.map_or(block.rows, <[u32]>::len);
                    let demand = Demand { column, file: *file, bytes, dictionary, layout: block.layout, rows };
                    self.scan.dictionaries.provide(demand, &mut state.dictionary, &self.scan.memory)?;
                    if let Some(loaded) = &state.dictionary {
                        block.dictionary = Some(Dictionary::Loaded(&loaded.entries));
                    }
                }
                block.decode(positions)?
            }
            Origin::Constant(value) => {
                let rows = positions.map_or(self.rows() as usize, <[u32]>::len);
                let known = state.constant.take().filter(|known| known.len() >= rows);
                let constant = known.unwrap_or_else(|| repeat(value, self.scan.columns[column].0.layout(), rows));
                state.constant.insert(constant).slice(0, rows)
            }
            Origin::PartitionId(partitions) => {
                let (_, id) = partitions[partitions.partition_point(|(end, _)| *end <= *file)];
                Arc::new(Int64Array::from_value(id.0.into(), positions.map_or(self.rows() as usize, <[u32]>::len)))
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
