use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{Int64Array, StringArray, UInt32Array};
use rand::prelude::*;

use super::*;
use crate::batch::flat_bytes;
use crate::copying::take;
use crate::dictionary::{DictionaryValues, TextDictionary};
use crate::{Layout, Numeric, Value};

/// Numbers from 0, and a count of how many have been gathered.
#[derive(Default)]
struct Counting(AtomicUsize);

impl Gather for Counting {
    fn gather(&self, positions: &UInt32Array) -> Result<ArrayRef> {
        self.0.fetch_add(positions.len(), Relaxed);
        Ok(Arc::new(Int64Array::from_iter(positions.iter().map(|position| position.map(i64::from)))))
    }
}

fn counted(selection: &Selection) -> (ColumnView, Arc<Counting>) {
    let counting = Arc::new(Counting::default());
    (ColumnView::deferred(Source::new(counting.clone(), 8), selection.clone()), counting)
}

fn first(rows: u32) -> Selection {
    Selection::new((0..rows).collect())
}

fn every(step: usize, view: &BatchView) -> BatchView {
    view.filter(&BooleanBuffer::collect_bool(view.rows(), |row| row % step == 0))
}

fn rows_of(batch: &Batch) -> Vec<Vec<Value>> {
    (0..batch.rows()).map(|row| batch.row(row)).collect()
}

#[test]
fn only_the_rows_that_pass_every_filter_are_gathered_and_only_of_columns_that_are_read() {
    let (read, read_count) = counted(&first(600));
    let (unread, unread_count) = counted(&first(600));
    let view = every(100, &every(2, &BatchView::new(vec![read, unread], 600)));
    assert_eq!(rows_of(&view.gather_columns([0]).unwrap()), [0, 200, 400].map(|number| [Value::Int(number)]));
    assert_eq!([read_count.0.load(Relaxed), unread_count.0.load(Relaxed)], [3, 0]);
}

#[test]
fn a_source_is_read_once_whatever_is_then_done_with_the_view() {
    let (column, count) = counted(&first(10));
    let view = BatchView::new(vec![column], 10);
    view.project([0, 0]).gather().unwrap();
    for later in [view.clone(), every(3, &view), view.slice(2, 5)] {
        later.gather().unwrap();
    }
    assert_eq!(count.0.load(Relaxed), 10);
    assert_eq!(view.column(0).deferred_bytes(), 0);
}

#[test]
fn columns_that_share_a_selection_go_on_sharing_it() {
    let shared = first(10);
    let view = BatchView::new([&shared, &first(10), &shared].map(|selection| counted(selection).0).into(), 10);
    for later in [every(2, &view), view.slice(1, 4)] {
        let selection = |position: usize| &later.column(position).as_deferred().unwrap().selection;
        assert!(selection(0).is_same(selection(2)) && !selection(0).is_same(selection(1)));
    }
}

#[test]
fn a_reader_can_see_the_source_and_a_slice_of_a_range_is_still_a_range() {
    let (column, counting) = counted(&Selection::range(10..20));
    let view = BatchView::new(vec![column], 10).slice(2, 5);
    let (source, selection) = view.column(0).parts().unwrap();
    assert!(std::ptr::eq(source.downcast::<Counting>().unwrap(), &*counting) && source.as_array().is_none());
    assert_eq!(selection.as_range(), Some(12..17));
    assert_eq!(rows_of(&view.slice(3, 2).gather().unwrap()), [15, 16].map(|number| [Value::Int(number)]));
}

#[test]
#[should_panic(expected = "out of bounds")]
fn a_position_beyond_a_range_is_refused_although_the_source_has_that_row() {
    let _ = BatchView::new(vec![counted(&Selection::range(0..10)).0], 10).select(&first(11));
}

#[test]
fn a_gathered_batch_keeps_no_source_alive() {
    let (column, source) = counted(&first(10));
    let batch = BatchView::new(vec![column], 10).gather().unwrap();
    assert_eq!((batch.rows(), Arc::strong_count(&source)), (10, 1));
}

#[test]
#[should_panic(expected = "out of bounds")]
fn composing_checks_the_position_beneath_a_null() {
    let beyond = Selection::new(UInt32Array::new(vec![10].into(), Some(vec![false].into())));
    let _ = BatchView::new(vec![counted(&first(10)).0], 10).select(&beyond);
}

/// Of a random layout, with NULLs, and not at the start of its buffers.
fn random_array(rows: usize, random: &mut StdRng) -> ArrayRef {
    let kinds: [(Layout, fn(i128) -> Value); 7] = [
        (Layout::Bool, |number| Value::Bool(number % 2 == 0)),
        (Layout::I16, Value::Int),
        (Layout::I64, Value::Int),
        (Layout::I128, |number| Value::Int(number << 70)),
        (Layout::F64, |number| Value::Float(number as f64)),
        (Layout::Numeric, |number| Value::Numeric(Numeric::new(number, (number % 3) as u8))),
        (Layout::Text, |number| Value::Text("é".repeat(number as usize))),
    ];
    if random.random_ratio(1, 8) {
        let words = DictionaryValues::new(&StringArray::from(vec!["", "a", "a longer word"]));
        let keys = (0..rows).map(|_| random.random_bool(0.8).then(|| random.random_range(0..3))).collect();
        return TextDictionary::new(keys, &words).unwrap().into_array();
    }
    let (layout, value) = *kinds.choose(random).unwrap();
    let draw = |_| if random.random_bool(0.2) { Value::Null } else { value(random.random_range(0..50)) };
    let values: Vec<_> = (0..rows + 3).map(draw).collect();
    Value::to_array(layout, &values).slice(3, rows)
}

fn random_positions(count: usize, rows: usize, random: &mut StdRng) -> UInt32Array {
    let positions: Vec<u32> = (0..count).map(|_| random.random_range(0..rows as u32)).collect();
    let nulls = random.random_bool(0.5).then(|| (0..count).map(|_| random.random_bool(0.8)).collect());
    UInt32Array::new(positions.into(), nulls)
}

/// Does one random thing both to a view and to the rows that it should have.
fn random_step(view: &BatchView, rows: Vec<Vec<Value>>, random: &mut StdRng) -> (BatchView, Vec<Vec<Value>>) {
    let width = view.columns().len();
    match random.random_range(0..6) {
        0 => {
            let share = *[0.0, 0.5, 0.9, 0.9, 1.0].choose(random).unwrap();
            let keep: BooleanBuffer = rows.iter().map(|_| random.random_bool(share)).collect();
            (view.filter(&keep), keep.set_indices().map(|row| rows[row].clone()).collect())
        }
        1 if !rows.is_empty() => {
            let positions = random_positions(random.random_range(1..150), rows.len(), random);
            let row = |position: Option<u32>| position.map_or(vec![Value::Null; width], |at| rows[at as usize].clone());
            (view.select(&Selection::new(positions.clone())), positions.iter().map(row).collect())
        }
        2 => {
            let start = random.random_range(0..=rows.len() / 2);
            let end = random.random_range(rows.len() / 2..=rows.len());
            let range = Selection::range(start as u32..end as u32);
            let part = if random.random() { view.slice(start, end - start) } else { view.select(&range) };
            (part, rows[start..end].to_vec())
        }
        3 => {
            let positions: Vec<_> = (0..width).map(|_| random.random_range(0..width)).collect();
            let row = |row: &Vec<Value>| positions.iter().map(|&position| row[position].clone()).collect();
            (view.project(positions.iter().copied()), rows.iter().map(row).collect())
        }
        4 => {
            view.gather_columns([random.random_range(0..width)]).unwrap();
            (view.clone(), rows)
        }
        // As a join adds a column of its build side, or a reader one of a message.
        _ => {
            let table = random_array(160, random);
            let selection = match random.random_range(0..5) {
                start @ 0..3 => Selection::range(start..start + rows.len() as u32),
                _ => Selection::new(random_positions(rows.len(), 160, random)),
            };
            let added = take(&table, &selection.positions()).unwrap();
            let column = ColumnView::deferred(Source::of_array(table), selection);
            let row = |(number, row): (usize, Vec<Value>)| [row, vec![Value::from_array(&added, number)]].concat();
            let view = BatchView::new([view.columns(), &[column]].concat(), view.rows());
            (view, rows.into_iter().enumerate().map(row).collect())
        }
    }
}

#[test]
fn any_steps_give_the_rows_that_copying_would_and_write_no_more_than_was_foretold() {
    for seed in 0..1000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let batch = Batch::new((0..4).map(|_| random_array(100, random)).collect(), 100);
        let mut rows = rows_of(&batch);
        let mut view = BatchView::from(batch);
        for _ in 0..random.random_range(1..10) {
            (view, rows) = random_step(&view, rows, random);
        }
        for column in view.columns().iter().filter(|column| column.as_dense().is_none()) {
            let foretold = column.deferred_bytes();
            let array = column.gather().unwrap();
            array.to_data().validate_full().unwrap();
            let written = TextDictionary::of(array).map_or_else(|| flat_bytes(array), |text| flat_bytes(text.keys()));
            assert!(written <= foretold, "seed {seed}: {written} bytes for {foretold}");
        }
        assert_eq!(rows_of(&view.gather().unwrap()), rows, "seed {seed}");
    }
}
