//! Notices that a load of wide rows keeps coming back to the same times, as the output of a join that has spilled does.
//!
//! A [window](super::window) holds only a few blocks of such rows, so a scan of one day would read much of every window.
//! The load is therefore sampled in *stretches* of some megabytes. If a stretch shares a week with two earlier ones, and no
//! other column tells it from those, the rest of the load is worth sorting through temporary files.

use std::collections::VecDeque;

use model::{Batch, ColumnNumber, Type, Value};

use super::time_column;
use crate::scramble::scramble;
use crate::write_options::WriteOptions;
use crate::zone::order_key;

/// A window holds dozens of blocks of narrower rows, which is enough.
const MIN_ROW_BYTES: usize = 256;
/// One row is sampled in so many bytes.
const BYTES_PER_SAMPLE: usize = 128 << 10;
const SAMPLES_PER_STRETCH: usize = 64;
/// The keys of a column that is mostly NULL say nothing.
const MIN_KEYS: usize = 16;
const MAX_STRETCHES: usize = 64;
const MIN_OVERLAPS: usize = 2;
const MIN_SHARED_DAYS: i64 = 7;
const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// The middle four fifths of a column's keys in one stretch, so that a few late rows do not count.
type Bulk = Option<(i64, i64)>;

pub struct TimeOverlap {
    time: usize,
    min_shared: i64,
    is_forced: bool,
    unsampled_bytes: usize,
    rows_sampled: usize,
    /// For each column, its keys in the current stretch.
    keys: Vec<Vec<i64>>,
    /// For each of the last stretches, the bulk of each column.
    earlier: VecDeque<Vec<Bulk>>,
}

impl TimeOverlap {
    /// `None` if the rows have no time, or must stay in their order.
    pub fn new(columns: &[(ColumnNumber, Type)], options: &WriteOptions) -> Option<TimeOverlap> {
        let time = time_column(columns).filter(|_| options.may_reorder && options.encodings.time_order)?;
        Some(TimeOverlap {
            time,
            min_shared: MIN_SHARED_DAYS * if columns[time].1 == Type::Date { 1 } else { MICROSECONDS_PER_DAY },
            is_forced: options.encodings.is_forced,
            unsampled_bytes: 0,
            rows_sampled: 0,
            keys: vec![Vec::new(); columns.len()],
            earlier: VecDeque::new(),
        })
    }

    /// The position of the column to sort by.
    pub fn time(&self) -> usize {
        self.time
    }

    /// Takes the load's next rows, and returns whether they have shown that it should be sorted.
    pub fn observe(&mut self, batch: &Batch) -> bool {
        let bytes = batch.flat_bytes();
        if self.is_forced || bytes < MIN_ROW_BYTES * batch.rows() || batch.rows() == 0 {
            return self.is_forced;
        }
        self.unsampled_bytes += bytes;
        let mut should_sort = false;
        while self.unsampled_bytes >= BYTES_PER_SAMPLE {
            self.unsampled_bytes -= BYTES_PER_SAMPLE;
            self.rows_sampled += 1;
            let row = scramble(self.rows_sampled as i64) as usize % batch.rows();
            for (keys, column) in self.keys.iter_mut().zip(batch.columns()) {
                keys.extend(order_key(&Value::from_array(column, row)));
            }
            should_sort |= self.rows_sampled.is_multiple_of(SAMPLES_PER_STRETCH) && self.end_stretch();
        }
        should_sort
    }

    fn end_stretch(&mut self) -> bool {
        let bulks: Vec<Bulk> = self.keys.iter_mut().map(|keys| bulk_of(std::mem::take(keys))).collect();
        let shared = |earlier: &[Bulk], column: usize| {
            let (own, other) = bulks[column].zip(earlier[column])?;
            Some(own.1.min(other.1).saturating_sub(own.0.max(other.0)))
        };
        let alike: Vec<_> = self.earlier.iter().filter(|it| shared(it, self.time) >= Some(self.min_shared)).collect();
        // The rows come in the order of such a column, which sorting would spoil.
        let tells_apart = |column: usize| {
            let apart = alike.iter().filter(|earlier| shared(earlier, column).is_some_and(|keys| keys < 0));
            2 * apart.count() >= alike.len()
        };
        let should_sort = alike.len() >= MIN_OVERLAPS && !(0..bulks.len()).any(tells_apart);
        self.earlier.push_front(bulks);
        self.earlier.truncate(MAX_STRETCHES);
        should_sort
    }
}

fn bulk_of(mut keys: Vec<i64>) -> Bulk {
    keys.sort_unstable();
    let tenth = keys.len() / 10;
    (keys.len() >= MIN_KEYS).then(|| (keys[tenth], keys[keys.len() - 1 - tenth]))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int32Array, Int64Array, StringArray};

    use super::*;

    const ROWS: i64 = 100_000;

    /// Whether a load is sorted whose rows have these days and keys, and a text of so many bytes.
    fn is_sorted(text_bytes: usize, day: impl Fn(i64) -> i64, key: impl Fn(i64) -> i64) -> bool {
        let columns: Vec<_> = (0..).map(ColumnNumber).zip([Type::Date, Type::Int8, Type::Text]).collect();
        let options = WriteOptions { may_reorder: true, ..WriteOptions::default() };
        let mut overlap = TimeOverlap::new(&columns, &options).unwrap();
        let text = Arc::new(StringArray::from(vec!["x".repeat(text_bytes); 500]));
        (0..ROWS).step_by(500).any(|first| {
            let days = Int32Array::from_iter_values((first..first + 500).map(|row| day(row) as i32));
            let keys = Int64Array::from_iter_values((first..first + 500).map(&key));
            overlap.observe(&Batch::new(vec![Arc::new(days), Arc::new(keys), text.clone()], 500))
        })
    }

    fn below(bound: u64) -> impl Fn(i64) -> i64 {
        move |row| (scramble(row) % bound) as i64
    }

    #[test]
    fn wide_rows_in_no_order_are_sorted_and_so_are_sweeps_over_the_same_months() {
        assert!(is_sorted(1000, below(180), below(1 << 40)));
        assert!(is_sorted(1000, |row| row % 20_000 / 100, |row| row % 20_000));
    }

    #[test]
    fn a_load_is_left_alone_if_it_is_narrow_or_of_few_days_or_in_some_order() {
        assert!(!is_sorted(200, below(180), below(1 << 40)));
        assert!(!is_sorted(1000, below(3), below(1 << 40)));
        assert!(!is_sorted(1000, below(180), |row| row), "it is in the order of its key");
        let with_late_rows = |row| if row % 50 == 0 { below(180)(row) } else { row / 500 };
        assert!(!is_sorted(1000, with_late_rows, below(1 << 40)));
    }
}
