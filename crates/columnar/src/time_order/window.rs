//! Sorts a load's rows by their time, as many at once as borrowed memory holds.
//!
//! Every few windows, a *trial* measures what sorting does to the zones and the runs of every column, and decides for
//! the next ones. If many rows share a time, as they do a date, the trial also finds the integer column by which to
//! sort those, for the fewest bytes: a sorted column is stored as small deltas.
//!
//! Invariant: every row that is pushed comes out once, whatever the trials and the broker say.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::interleave;
use memory::{Account, Reservation, Sizes};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, ColumnNumber, Layout, Result, Type};

use super::time_column;
use crate::borrowing::{borrow_spare, is_plentiful};
use crate::encoding::{LARGE_BLOCK_BYTES, encode_integers, fill_nulls};
use crate::waiting::Waiting;
use crate::write_options::WriteOptions;
use crate::zone::{Coverage, Zone, bounds, order_keys};

/// A window of five blocks of wide rows spares a scan more than the writer could save with that memory, so up to this
/// size it leaves no headroom.
const SMALL_WINDOW_BYTES: usize = 16 << 20;
/// A sort key ends with its row's number in so many bits.
const ROW_BITS: u32 = 20;
/// What sorting takes for each row: its key, its place, and three columns of a trial.
const SORT_ROW_BYTES: usize = 40;
/// The order within so few blocks helps no scan.
const MIN_BLOCKS: usize = 3;
const WINDOWS_PER_TRIAL: usize = 16;
/// Sorting must narrow the zones of time so many times more than it widens those of any other column.
const MIN_GAIN: f64 = 2.0;
/// Rows that come in the order of a key are cheaper to store, join and group as they are. They are sorted only if that narrows
/// the zones of time so many times, or about as much as a small window allows.
const MIN_GAIN_OVER_A_KEY: f64 = 8.0;
const BLOCKS_PER_POSSIBLE_GAIN: usize = 6;
/// No column's zones may widen by more than this.
const MAX_HARM: f64 = 4.0;
/// Nor may the bits that the rows take grow by more than this, as their runs are broken up.
const MAX_GROWTH: f64 = 1.25;
/// The keys of a text say little of what a value takes, so none counts for more.
const MAX_VALUE_BITS: f64 = 24.0;
/// Rows that share a time are sorted only if there are so many, and the trial takes no more than four blocks of them.
const MIN_TIED_ROWS: usize = 256;
const MAX_TIED_ROWS: usize = 4 * BATCH_ROWS;
/// So many integer columns are tried for breaking ties, and weighed for what that saves.
const MAX_TIE_BREAKERS: usize = 12;

pub(crate) struct TimeSorter {
    /// `None` if rows pass through as they come.
    time: Option<usize>,
    is_forced: bool,
    window_bytes: usize,
    waiting: Waiting,
    /// What the last trial chose, and for how many more windows.
    tie_breaker: Option<usize>,
    windows_until_trial: usize,
    /// After a trial that failed, so many rows pass through.
    rows_to_pass: usize,
    ready: VecDeque<SortedRows>,
    memory: Account,
    reservation: Reservation,
}

pub(crate) enum SortedRows {
    AsTheyCame(Batch),
    /// Those at these places in a window's order.
    Of(Arc<SortedWindow>, Range<usize>),
}

pub(crate) struct SortedWindow {
    batches: Vec<Batch>,
    /// For each row in the order of arrival, its batch and its place there.
    arrived: Vec<(u32, u32)>,
    order: Vec<u32>,
    _reservation: Reservation,
}

impl SortedRows {
    pub fn gather(self) -> Result<Batch> {
        let (window, part) = match self {
            SortedRows::AsTheyCame(batch) => return Ok(batch),
            SortedRows::Of(window, part) => (window, part),
        };
        let places = window.order[part].iter().map(|&row| window.arrived[row as usize]);
        let places: Vec<_> = places.map(|(batch, row)| (batch as usize, row as usize)).collect();
        let column = |column: usize| {
            let parts: Vec<&dyn Array> = window.batches.iter().map(|batch| &**batch.column(column)).collect();
            Ok(interleave(&parts, &places)?)
        };
        let columns = (0..window.batches[0].columns().len()).map(column).collect::<Result<_>>()?;
        Ok(Batch::new(columns, places.len()))
    }
}

impl TimeSorter {
    pub fn new(columns: &[(ColumnNumber, Type)], options: &WriteOptions, memory: &Account) -> Self {
        Self {
            time: time_column(columns).filter(|_| options.may_reorder && options.encodings.time_order),
            is_forced: options.encodings.is_forced,
            window_bytes: Sizes::of_process().load_window_bytes,
            waiting: Waiting::default(),
            tie_breaker: None,
            windows_until_trial: 0,
            rows_to_pass: 0,
            ready: VecDeque::new(),
            memory: memory.clone(),
            reservation: memory.reservation(),
        }
    }

    /// Whether a batch may be pushed. A window may begin while the last one is still being popped.
    pub fn has_room(&self) -> bool {
        let may_overlap = || self.held_bytes() < SMALL_WINDOW_BYTES && is_plentiful(&self.memory, self.window_bytes);
        match self.ready.front().zip(self.ready.back()) {
            Some((SortedRows::Of(first, _), SortedRows::Of(last, _))) => Arc::ptr_eq(first, last) && may_overlap(),
            Some(_) => false,
            None => true,
        }
    }

    pub fn ready_batches(&self) -> usize {
        self.ready.len()
    }

    fn held_bytes(&self) -> usize {
        self.waiting.held_bytes() + self.waiting.rows * SORT_ROW_BYTES
    }

    pub fn push(&mut self, batch: &Batch) -> Result<()> {
        // Flattening a batch of codes into long strings could take any amount of memory.
        let is_held = self.time.is_some() && self.rows_to_pass == 0 && batch.flat_bytes() <= 8 * BATCH_BYTES;
        if !is_held || batch.rows() > BATCH_ROWS {
            self.rows_to_pass = self.rows_to_pass.saturating_sub(batch.rows());
            self.flush();
            self.ready.push_back(SortedRows::AsTheyCame(batch.clone()));
            return Ok(());
        }
        self.waiting.push(batch.flatten()?, 0)?;
        let held = self.held_bytes();
        let is_lent = match held <= SMALL_WINDOW_BYTES {
            true => !self.reservation.should_yield() && self.reservation.try_resize(held),
            false => borrow_spare(&self.memory, &mut self.reservation, held),
        };
        let is_full = held >= self.window_bytes || self.waiting.rows + BATCH_ROWS > 1 << ROW_BITS;
        if is_full || !is_lent {
            self.flush();
        }
        Ok(())
    }

    /// Makes all the rows that wait ready.
    pub fn flush(&mut self) {
        let Waiting { batches, rows, .. } = std::mem::take(&mut self.waiting);
        let Some(time) = self.time.filter(|_| rows > 0) else { return };
        let row_bytes = batches.iter().map(Batch::flat_bytes).sum::<usize>().div_ceil(rows).max(1);
        let window =
            Window { batches: &batches, time, block_rows: (LARGE_BLOCK_BYTES / row_bytes).clamp(1, BATCH_ROWS) };
        let is_large = self.is_forced || rows >= MIN_BLOCKS * window.block_rows;
        let Some(order) = is_large.then(|| self.order_of(&window)).flatten() else {
            self.ready.extend(batches.into_iter().map(SortedRows::AsTheyCame));
            return;
        };
        let rows_of = |(number, batch): (u32, &Batch)| (0..batch.rows() as u32).zip(std::iter::repeat(number));
        let arrived: Vec<_> = (0..).zip(&batches).flat_map(rows_of).map(|(row, batch)| (batch, row)).collect();
        let rows_per_batch = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS);
        let _reservation = std::mem::replace(&mut self.reservation, self.memory.reservation());
        let window = Arc::new(SortedWindow { batches, arrived, order, _reservation });
        let part = |start: usize| SortedRows::Of(window.clone(), start..rows.min(start + rows_per_batch));
        self.ready.extend((0..rows).step_by(rows_per_batch).map(part));
    }

    /// The next of the rows that are ready.
    pub fn pop(&mut self) -> Result<Option<SortedRows>> {
        let next = self.ready.pop_front();
        if self.ready.is_empty() && self.waiting.rows == 0 {
            self.reservation.require(0)?;
        }
        Ok(next)
    }

    /// The numbers of a window's rows in the order in which to write them, unless they are best left as they are.
    fn order_of(&mut self, window: &Window) -> Option<Vec<u32>> {
        let times = window.keys(window.time);
        let is_trial = self.windows_until_trial == 0;
        if is_trial {
            self.tie_breaker = window.best_tie_breaker(&times);
        }
        let order = sort(&times, self.tie_breaker.map(|column| window.keys(column)).as_deref());
        if is_trial && !window.is_improved_by(&order) && !self.is_forced {
            self.rows_to_pass = WINDOWS_PER_TRIAL * times.len();
            return None;
        }
        self.windows_until_trial = self.windows_until_trial.checked_sub(1).unwrap_or(WINDOWS_PER_TRIAL);
        Some(order)
    }
}

struct Window<'a> {
    batches: &'a [Batch],
    time: usize,
    block_rows: usize,
}

impl Window<'_> {
    fn columns(&self) -> &[ArrayRef] {
        self.batches[0].columns()
    }

    /// An order key for each row. A NULL row gets its neighbour's, so that it widens no zone.
    fn keys(&self, column: usize) -> Vec<i64> {
        let mut keys = Vec::with_capacity(self.batches.iter().map(Batch::rows).sum());
        for array in self.batches.iter().map(|batch| batch.column(column)) {
            let start = keys.len();
            keys.extend_from_slice(&order_keys(array));
            array.nulls().inspect(|nulls| fill_nulls(&mut keys[start..], nulls));
        }
        keys
    }

    /// Tries each integer column on the rows that share the time of the middle one.
    fn best_tie_breaker(&self, times: &[i64]) -> Option<usize> {
        let tied = (0..).zip(times).filter(|(_, time)| **time == times[times.len() / 2]).map(|(row, _)| row);
        let tied: Vec<u32> = tied.take(MAX_TIED_ROWS).collect();
        if tied.len() < MIN_TIED_ROWS {
            return None;
        }
        let is_integer = |column: &usize| matches!(Layout::of(&self.columns()[*column]), Layout::I32 | Layout::I64);
        let integers = (0..self.columns().len()).filter(is_integer).take(MAX_TIE_BREAKERS);
        let samples = integers.map(|column| (column, permuted(&self.keys(column), &tied)));
        let samples: Vec<(usize, Vec<i64>)> = samples.collect();
        let bytes_if_sorted_by = |keys: Option<&[i64]>| -> usize {
            let order = sort(&vec![0; tied.len()], keys);
            let blocks = samples.iter().flat_map(|(_, keys)| order.chunks(BATCH_ROWS).map(|rows| permuted(keys, rows)));
            let mut bytes = Vec::new();
            blocks.for_each(|block| encode_integers(&block, &mut bytes));
            bytes.len()
        };
        let sorted = samples.iter().map(|(column, keys)| (bytes_if_sorted_by(Some(keys)), Some(*column)));
        sorted.chain([(bytes_if_sorted_by(None), None)]).min().and_then(|(_, column)| column)
    }

    fn is_improved_by(&self, order: &[u32]) -> bool {
        let depth = |keys: &[i64]| {
            let mut coverage = Coverage::default();
            keys.chunks(self.block_rows).for_each(|block| coverage.add(Zone::of_keys(block, 0)));
            coverage.depth()
        };
        let times = self.keys(self.time);
        let gain = depth(&times) / depth(&permuted(&times, order));
        drop(times);
        let max_harm = MAX_HARM.min(gain / MIN_GAIN);
        if max_harm < 1.0 {
            return false;
        }
        let possible_gain = (order.len() / self.block_rows / BLOCKS_PER_POSSIBLE_GAIN) as f64;
        let outweighs_a_key = gain >= MIN_GAIN_OVER_A_KEY.min(possible_gain);
        let mut bits_before = 0.0;
        let mut bits_after = 0.0;
        for column in 0..self.columns().len() {
            let before = self.keys(column);
            let after = permuted(&before, order);
            let nulls: usize = self.batches.iter().map(|batch| batch.column(column).null_count()).sum();
            // The keys that stand in for NULLs move with their rows, and would seem to widen the zones.
            if 2 * nulls > before.len() {
                continue;
            }
            if depth(&after) > max_harm * depth(&before) || !outweighs_a_key && mostly_ascends(&before) {
                return false;
            }
            bits_before += bits_as_runs(&before);
            bits_after += bits_as_runs(&after);
        }
        bits_after <= MAX_GROWTH * bits_before
    }
}

/// Whether they rise often, and seldom fall.
fn mostly_ascends(keys: &[i64]) -> bool {
    let pairs = || keys.iter().zip(&keys[1..]);
    let rises = pairs().filter(|(a, b)| a < b).count();
    32 * rises >= keys.len() && rises >= 8 * pairs().filter(|(a, b)| a > b).count()
}

/// About what some keys take if each run of them is stored once.
fn bits_as_runs(keys: &[i64]) -> f64 {
    let (min, max) = bounds(keys);
    let runs = keys.iter().zip(&keys[1..]).filter(|(a, b)| a != b).count();
    runs as f64 * (max.abs_diff(min) as f64 + 1.0).log2().min(MAX_VALUE_BITS)
}

fn permuted(keys: &[i64], order: &[u32]) -> Vec<i64> {
    order.iter().map(|&row| keys[row as usize]).collect()
}

/// The numbers of the rows, by their times, then their `ties`, then their numbers. The three are packed into one word,
/// which may lose the low bits of the first two. No answer depends on this order.
fn sort(times: &[i64], ties: Option<&[i64]>) -> Vec<u32> {
    let mut words: Vec<u64> = (0..times.len() as u64).collect();
    let mut free_bits = u64::BITS - ROW_BITS;
    for keys in std::iter::once(times).chain(ties) {
        let (min, max) = bounds(keys);
        let bits = u64::BITS - max.abs_diff(min).leading_zeros();
        let lost_bits = bits.saturating_sub(free_bits);
        free_bits -= bits - lost_bits;
        for (word, key) in words.iter_mut().zip(keys) {
            *word |= key.abs_diff(min).unbounded_shr(lost_bits).unbounded_shl(ROW_BITS + free_bits);
        }
    }
    radix_sort(&mut words, ROW_BITS + free_bits);
    words.iter().map(|word| (word % (1 << ROW_BITS)) as u32).collect()
}

/// A stable sort by the bits from `lowest_bit` up, one digit at a time.
fn radix_sort(words: &mut Vec<u64>, lowest_bit: u32) {
    const DIGIT_BITS: usize = 11;
    let mut sorted = vec![0; words.len()];
    for shift in (lowest_bit..u64::BITS).step_by(DIGIT_BITS) {
        let digit = |word: u64| (word >> shift) as usize % (1 << DIGIT_BITS);
        let mut places = [0u32; 1 << DIGIT_BITS];
        words.iter().for_each(|&word| places[digit(word)] += 1);
        places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        for &word in words.iter() {
            sorted[places[digit(word)] as usize] = word;
            places[digit(word)] += 1;
        }
        std::mem::swap(words, &mut sorted);
    }
}
