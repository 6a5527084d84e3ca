//! A cursor's work on one block: it applies the filters, and decodes the rows that pass.
//!
//! Each [`Step`] first checks that its columns are cached. If not, the block is left as it is until they have come.
//! To request no more than is needed, the cursor then tries the earlier filters on the stripe's other blocks.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray, BooleanBufferBuilder, Int64Array, StringArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use disk::PendingReads;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::copying::take;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, Rule, Value};

use super::dictionaries::{Demand, Held};
use super::fetch::row_id;
use super::filter::{Filter, FilterState};
use super::ranges::KeyRange;
use super::reader::{Ahead, BlockReader};
use super::selection::Selection;
use super::stripe::Stripe;
use super::{Morsel, Origin, Scan, TopN};
use crate::encoding::{Dictionary, EncodedBlock, Entries, Holds, PagedDictionary, Subset};
use crate::zone::Verdict;

/// If rows survive in this many blocks on end, they are taken to do so in the rest of the stripe.
const BLOCKS_THAT_SHOW_DENSITY: usize = 4;

#[derive(Default)]
pub(super) struct ColumnState {
    pub reader: BlockReader,
    /// Every row of the current block, if a filter needed that.
    pub whole: Option<ArrayRef>,
    /// The column's value repeated, where a file does not hold it.
    constant: Option<ArrayRef>,
    pub dictionary: Held<Entries>,
    pub lengths: Held<Vec<i32>>,
}

/// The block that a cursor is at.
#[derive(Clone, Copy)]
pub(super) struct CurrentBlock<'a> {
    pub scan: &'a Scan,
    pub morsel: &'a Morsel,
    /// A fetch has none.
    pub stripe: Option<&'a Stripe>,
    pub block: u32,
    pub ahead: Ahead<'a>,
}

/// What is done to a block, in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Range,
    /// By its place in the cursor's order.
    Filter(usize),
    TopN,
    Output,
}

/// How far a block has come.
pub(super) struct Progress {
    pub selection: Selection,
    next: Step,
}

impl Morsel {
    /// The total length of the strings that some of the scan's columns have in a block, as far as the footer says.
    pub(super) fn string_bytes(&self, columns: impl Iterator<Item = usize>, block: usize) -> usize {
        let of_column = |column: usize| self.footer.column(self.stored[column]?).string_bytes.get(block).copied();
        columns.filter_map(of_column).map(|bytes| bytes as usize).sum()
    }
}

impl<'a> CurrentBlock<'a> {
    pub fn first_row(&self) -> u32 {
        self.morsel.footer.block_starts[self.block as usize]
    }

    pub fn rows(&self) -> u32 {
        self.morsel.footer.block_rows(self.block as usize)
    }

    fn zone(&self, column: usize) -> crate::zone::Zone {
        self.scan.zone(&self.morsel.stored, column, self.rows(), |position| self.file_zone(position))
    }

    fn file_zone(&self, position: usize) -> crate::zone::Zone {
        self.morsel.footer.column(position).blocks[self.block as usize].zone
    }

    fn live(&self) -> Selection {
        Selection::live(self.first_row(), self.rows(), self.morsel.deleted.as_deref())
    }

    fn is_past_top_n(&self) -> bool {
        self.scan.top_n.get().is_some_and(|top_n| top_n.rules_out(self.zone(top_n.column)))
    }

    fn passes_all(&self, filter: &Filter) -> bool {
        filter.zone_test.judge(&|column| self.zone(column)) == Verdict::EveryRow
    }

    /// Selects the live rows, unless the block's zones say all that is needed of it.
    pub fn begin(&self) -> Option<Progress> {
        if self.is_past_top_n() && self.scan.rules.try_fire(Rule::TopNPruning) {
            return None;
        }
        let selection = self.live();
        let zone = |column| self.file_zone(column);
        let is_counted = self.scan.add_to_totals(&self.morsel.stored, self.rows(), selection.count() as u64, zone);
        (!is_counted).then_some(Progress { selection, next: Step::Range })
    }

    /// Leaves the rows that are in the range and pass the filters. If it returns reads, call it again once they have come.
    pub fn select(
        &self,
        Progress { selection, next }: &mut Progress,
        range: Option<&'a KeyRange>,
        filters: &mut [FilterState],
        columns: &mut [ColumnState],
    ) -> Result<Option<Arc<PendingReads>>> {
        let scan = self.scan;
        while selection.count() > 0 {
            let step = *next;
            let needed = self.columns_of(step, range, filters);
            if !needed.is_none_or(|needed| self.has(needed)) {
                return self.request(step, needed.unwrap_or_default(), selection.count(), filters, columns).map(Some);
            }
            *next = match step {
                Step::Range => Step::Filter(0),
                Step::Filter(position) if position < filters.len() => Step::Filter(position + 1),
                Step::Filter(_) => Step::TopN,
                Step::TopN => Step::Output,
                Step::Output => break,
            };
            let Some(needed) = needed else { continue };
            match (step, range, scan.top_n.get()) {
                (Step::Range, Some(range), _) => {
                    self.keep(selection, columns, needed, |keys| Ok(range.select(keys.column(0))))?;
                }
                (Step::Filter(position), ..) => {
                    let state = &mut filters[position];
                    let before = selection.count();
                    self.apply(state, selection, columns)?;
                    state.record(scan, self.rows(), before, selection.count());
                }
                (Step::TopN, _, Some(top_n)) => {
                    let before = selection.count();
                    self.apply_top_n(top_n, selection, columns)?;
                    if selection.count() < before {
                        scan.rules.record(Rule::TopNPruning);
                    }
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// The columns that a step reads, or `None` if it has nothing to do in this block.
    fn columns_of(&self, step: Step, range: Option<&'a KeyRange>, filters: &mut [FilterState]) -> Option<&'a [usize]> {
        let scan = self.scan;
        match step {
            Step::Range => {
                let range = range.filter(|range| !range.has_all_of(self.zone(range.column)))?;
                Some(std::slice::from_ref(&range.column))
            }
            Step::Filter(position) => {
                let state = filters.get_mut(position)?;
                let filter = &scan.filters[state.filter];
                let is_skipped = state.rests() || self.passes_all(filter) && scan.rules.try_fire(Rule::ZoneMapPruning);
                (!is_skipped).then_some(&filter.columns)
            }
            Step::TopN => {
                scan.top_n.get().filter(|top_n| top_n.has_bound()).map(|top_n| std::slice::from_ref(&top_n.column))
            }
            Step::Output => Some(&scan.output),
        }
    }

    fn apply(&self, state: &mut FilterState, selection: &mut Selection, columns: &mut [ColumnState]) -> Result<()> {
        let filter = &self.scan.filters[state.filter];
        if self.apply_encoded(state, selection, columns)? {
            return Ok(());
        }
        if !state.prefers_whole_block(filter, selection.share()) {
            selection.narrow();
        }
        debug_assert!(
            filter.movable || self.count(selection.wanted()) == selection.count(),
            "a filter that can fail or is volatile sees only live rows that passed the earlier filters"
        );
        self.keep(selection, columns, &filter.columns, |input| state.select(filter, input, &self.scan.rules))
    }

    fn apply_top_n(&self, top_n: &TopN, selection: &mut Selection, columns: &mut [ColumnState]) -> Result<()> {
        if let ColumnState { reader, whole: None, .. } = &mut columns[top_n.column]
            && let Some(block) = self.read(reader, top_n.column)?
            && let Some(block) = block.open()?.filter(|block| block.holds == Holds::Values)
            && self.scan.rules.try_fire(Rule::EncodedFilter)
        {
            selection.keep_of_block(top_n.select_encoded(&block)?);
            return Ok(());
        }
        selection.narrow();
        self.keep(selection, columns, &[top_n.column], |keys| Ok(top_n.select(keys.column(0))))
    }

    /// Whether these columns can be read without waiting.
    fn has(&self, columns: &[usize]) -> bool {
        self.stripe.is_none_or(|stripe| columns.iter().all(|&column| stripe.has(self.scan, column, self.block)))
    }

    /// Returns reads that will bring some of the columns that a step lacks. So many `rows` of this block have come to it.
    fn request(
        &self,
        step: Step,
        needed: &[usize],
        rows: usize,
        filters: &mut [FilterState],
        columns: &mut [ColumnState],
    ) -> Result<Arc<PendingReads>> {
        let stripe = self.stripe.expect("only a stripe can lack a block");
        let mut missing = Vec::new();
        let mut pending = None;
        for &column in needed {
            match stripe.pending(column, self.block) {
                Some(reads) => pending = Some(reads),
                None if !self.has(&[column]) => missing.push(column),
                None => {}
            }
        }
        if let Some(reads) = pending.filter(|_| missing.is_empty()) {
            return Ok(reads);
        }
        let first = missing.iter().map(|&column| stripe.first_unread(column)).min().unwrap_or(u32::MAX);
        let mut blocks = vec![self.block];
        let mut survivors_on_end = 0;
        // A block whose filters were not tried says nothing of how many rows pass: a look-up would seem to need them all.
        let mut survivors = vec![rows];
        for &block in stripe.blocks.iter().filter(|&&block| block >= first && block != self.block) {
            let other = CurrentBlock { block, ahead: Ahead::default(), ..*self };
            let Some(mut selection) = other.live_if_needed_by(step, filters) else { continue };
            if survivors_on_end < BLOCKS_THAT_SHOW_DENSITY {
                let is_known = other.try_filters_before(step, &mut selection, filters, columns)?;
                survivors.extend(Some(selection.count()).filter(|&rows| is_known && rows > 0));
                survivors_on_end = if selection.count() > 0 { survivors_on_end + 1 } else { 0 };
            }
            blocks.extend((selection.count() > 0).then_some(block));
        }
        columns.iter_mut().for_each(|column| column.whole = None);
        blocks.sort_unstable();
        let rows_per_block = survivors.iter().sum::<usize>().div_ceil(survivors.len());
        let reads = stripe.request_needed(self.scan, &missing, &blocks, rows_per_block);
        self.scan.note_miss();
        Ok(reads)
    }

    /// The live rows, unless zones show that a step will have nothing to do in this block.
    fn live_if_needed_by(&self, step: Step, filters: &[FilterState]) -> Option<Selection> {
        let is_passed = matches!(step, Step::Filter(at) if self.passes_all(&self.scan.filters[filters[at].filter]));
        let live = (!is_passed && !self.is_past_top_n()).then(|| self.live())?;
        let zone = |column| self.file_zone(column);
        (!self.scan.zones_give_totals(&self.morsel.stored, self.rows(), live.count() as u64, zone)).then_some(live)
    }

    /// Applies those of the filters before a step that have no effects, cannot fail, and need no wait.
    /// Returns false if one would have had to wait.
    fn try_filters_before(
        &self,
        step: Step,
        selection: &mut Selection,
        filters: &mut [FilterState],
        columns: &mut [ColumnState],
    ) -> Result<bool> {
        columns.iter_mut().for_each(|column| column.whole = None);
        let mut has_all = true;
        for (position, state) in filters.iter_mut().enumerate() {
            let filter = &self.scan.filters[state.filter];
            let is_due = Step::Filter(position) < step && selection.count() > 0;
            if !is_due || !filter.movable || self.passes_all(filter) {
                continue;
            }
            if self.has(&filter.columns) {
                self.apply(state, selection, columns)?;
            } else {
                has_all = false;
            }
        }
        Ok(has_all)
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
            test(&self.decode(states, columns, selection.wanted())?)?
        } else {
            let mut passed = BooleanBufferBuilder::new(selection.count());
            for slice in selection.slices(self.slice_rows(columns)) {
                passed.append_buffer(&test(&self.decode(states, columns, Some(&slice))?)?);
            }
            passed.finish()
        };
        selection.keep(&passed);
        Ok(())
    }

    /// How many rows of some columns fill a batch, if their strings are all about as long.
    pub fn slice_rows(&self, columns: &[usize]) -> usize {
        let bytes = self.morsel.string_bytes(columns.iter().copied(), self.block as usize);
        (self.rows() as usize).div_ceil(bytes.div_ceil(BATCH_BYTES).max(1))
    }

    pub fn count(&self, wanted: Option<&Subset>) -> usize {
        wanted.map_or(self.rows() as usize, Subset::count)
    }

    /// Some of the scan's columns, at the rows that are wanted or else whole.
    pub fn decode(&self, states: &mut [ColumnState], columns: &[usize], wanted: Option<&Subset>) -> Result<Batch> {
        self.batch_of(columns, wanted, |column| self.decode_once(&mut states[column], column, wanted))
    }

    /// The same for the output columns.
    pub fn output(&self, states: &mut [ColumnState], wanted: Option<&Subset>) -> Result<Batch> {
        self.batch_of(&self.scan.output, wanted, |column| {
            let lengths = self.lengths_as_text(&mut states[column], column, wanted)?;
            lengths.map_or_else(|| self.decode_once(&mut states[column], column, wanted), Ok)
        })
    }

    fn batch_of(
        &self,
        columns: &[usize],
        wanted: Option<&Subset>,
        mut array: impl FnMut(usize) -> Result<ArrayRef>,
    ) -> Result<Batch> {
        // Collecting results would not know their number, and so would grow the vector.
        let mut arrays = Vec::with_capacity(columns.len());
        for &column in columns {
            arrays.push(array(column)?);
        }
        Ok(Batch::new(arrays, self.count(wanted)))
    }

    fn decode_once(&self, state: &mut ColumnState, column: usize, wanted: Option<&Subset>) -> Result<ArrayRef> {
        match (&state.whole, wanted) {
            (Some(whole), None) => Ok(whole.clone()),
            (Some(whole), Some(wanted)) => take(whole, &UInt32Array::from(wanted.positions().to_vec())),
            (None, Some(_)) => self.decode_column(state, column, wanted),
            (None, None) => {
                let whole = self.decode_column(state, column, None)?;
                Ok(state.whole.insert(whole).clone())
            }
        }
    }

    /// One of the scan's columns as it is stored, unless the file does not hold it.
    pub fn read<'r>(&self, reader: &'r mut BlockReader, column: usize) -> Result<Option<EncodedBlock<'r>>>
    where
        'a: 'r,
    {
        let Morsel { file, footer, stored, .. } = self.morsel;
        let Some(position) = stored[column] else { return Ok(None) };
        let stored = (position, self.scan.columns[column].0.layout());
        if reader.is_at(self.block) {
            return reader.read(&self.scan.files[*file], footer, stored, self.block, self.ahead).map(Some);
        }
        let waited_before = disk::time_waited_for_disk();
        let block = reader.read(&self.scan.files[*file], footer, stored, self.block, self.ahead)?;
        if let Some(stripe) = self.stripe {
            stripe.note_read(column, self.block, disk::time_waited_for_disk() > waited_before);
        }
        Ok(Some(block))
    }

    /// What so many rows of a column ask of its paged dictionary, if it has one here.
    pub fn demand(&self, column: usize, rows: usize) -> Option<Demand<'a>> {
        let all = &self.morsel.footer.column(self.morsel.stored[column]?).paged_dictionaries;
        let (dictionary, later) = all[all.iter().position(|it| self.block < it.end_block)?..].split_first()?;
        Some(Demand { scan: self.scan, file: self.morsel.file, dictionary, later, rows })
    }

    /// Gives a block its paged dictionary whole, if that pays for so many rows.
    pub fn load_dictionary<'r>(
        &self,
        block: &mut EncodedBlock<'r>,
        held: &'r mut Held<Entries>,
        column: usize,
        rows: usize,
    ) -> Result<()> {
        let Some(Dictionary::Paged(_, file)) = block.dictionary.filter(|_| block.zone.has_values()) else {
            return Ok(());
        };
        let Some(demand) = self.demand(column, rows) else { return Ok(()) };
        let load = |dictionary: &PagedDictionary| dictionary.load(file, block.tables, block.layout);
        let recent = &self.scan.dictionaries.entries[column];
        if let Some(entries) = recent.provide(demand, held, PagedDictionary::loaded_bytes, load)? {
            block.dictionary = Some(Dictionary::Loaded(entries));
        }
        Ok(())
    }

    fn decode_column(&self, state: &mut ColumnState, column: usize, wanted: Option<&Subset>) -> Result<ArrayRef> {
        let Morsel { file, stored, .. } = self.morsel;
        Ok(match self.scan.origin(stored, column) {
            Origin::File(_) => {
                let mut block = self.read(&mut state.reader, column)?.expect("the file holds the column");
                let rows = self.count(wanted);
                self.load_dictionary(&mut block, &mut state.dictionary, column, rows)?;
                block.decode(wanted)?
            }
            Origin::Constant(value) => {
                let rows = self.count(wanted);
                let known = state.constant.take().filter(|known| known.len() >= rows);
                let constant = known.unwrap_or_else(|| repeat(value, self.scan.columns[column].0.layout(), rows));
                state.constant.insert(constant).slice(0, rows)
            }
            Origin::PartitionId(partitions) => {
                let (_, id) = partitions[partitions.partition_point(|(end, _)| *end <= *file)];
                Arc::new(Int64Array::from_value(id.0.into(), self.count(wanted)))
            }
            Origin::Tid(segment) => {
                let key = self.scan.files[*file].bytes.rows_key();
                let tid = |row: u32| model::tid::Tid::of_row(segment, key, self.first_row() + row).to_bytes();
                Arc::new(match wanted.map(Subset::positions) {
                    Some(positions) => BinaryArray::from_iter_values(positions.iter().map(|&row| tid(row))),
                    None => BinaryArray::from_iter_values((0..self.rows()).map(tid)),
                })
            }
            Origin::RowId => {
                let id = |row: u32| row_id(*file, self.first_row() + row);
                Arc::new(match wanted.map(Subset::positions) {
                    Some(positions) => Int64Array::from_iter_values(positions.iter().map(|&row| id(row))),
                    None => Int64Array::from_iter_values((0..self.rows()).map(id)),
                })
            }
        })
    }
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
