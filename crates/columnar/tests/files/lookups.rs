//! A look-up in a column that is in no order reads few of its blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use expr::{ColumnId, CompareOp, Expr};
use ledgerline_columnar::{Encodings, KeyFilterBuilder, VisibleFile, WriteOptions};
use model::{ColumnNumber, SqlState, Type, Value};

use crate::table::*;

const ROWS: i64 = 300_000;

fn key(ty: Type, row: i64) -> Value {
    let number = row * 742_938_285 % 2_147_483_647;
    if ty == Type::Text { Value::Text(format!("tracking {number}")) } else { Value::Int(number.into()) }
}

fn keys(ty: Type, rows: impl IntoIterator<Item = i64>) -> Vec<Row> {
    rows.into_iter().map(|row| vec![key(ty, row)]).collect()
}

fn equals(ty: Type, row: i64) -> Query {
    Query::of(&[ty]).filter(compare(column(0, ty), CompareOp::Eq, key(ty, row)))
}

/// Returns the share of the file that the query read.
fn share_read(query: &Query, (file, copies): &(VisibleFile, Arc<Copies>), expected: &[Row]) -> f64 {
    copies.bytes_read.store(0, Relaxed);
    let mut found = query.rows(std::slice::from_ref(file)).unwrap();
    // A run-time filter may let other rows through, for the join to reject.
    found.retain(|row| query.key_filters.is_empty() || expected.contains(row));
    assert_eq!(found, expected);
    copies.bytes_read.load(Relaxed) as f64 / file.summary.bytes as f64
}

#[test]
fn equality_a_list_and_a_few_join_keys_read_little_of_an_unordered_key() {
    for ty in [Type::Int8, Type::Text] {
        let written = write(&[ty], &keys(ty, 0..ROWS));
        assert!(share_read(&equals(ty, 123_456), &written, &keys(ty, [123_456])) < 0.1);
        let few = [5, 290_000];
        let items = few.iter().chain(&[ROWS]).map(|&row| Expr::Literal(key(ty, row), ty)).collect();
        let in_list = Query::of(&[ty]).filter(Expr::InList(Box::new(column(0, ty)), items));
        assert!(share_read(&in_list, &written, &keys(ty, few)) < 0.2);

        let filter_of = |row| {
            let mut builder = KeyFilterBuilder::new(ty.layout(), KeyFilterBuilder::DEFAULT_BYTES);
            builder.insert(&Value::to_array(ty.layout(), &[key(ty, row)]));
            builder.finish(2)
        };
        let mut filter = filter_of(few[0]);
        filter.merge(&filter_of(few[1]));
        let mut joined = Query::of(&[ty]);
        joined.key_filters.push((vec![ColumnId(0)], Arc::new(filter)));
        assert!(share_read(&joined, &written, &keys(ty, few)) < 0.2);

        let unfiltered = write_with(&[ty], &keys(ty, 0..ROWS), Encodings::NONE);
        assert!(share_read(&equals(ty, 123_456), &unfiltered, &keys(ty, [123_456])) > 0.9);
    }
}

#[test]
fn neighbouring_keys_share_a_page_of_the_index() {
    let (file, copies) = write(&[Type::Int8], &keys(Type::Int8, 0..ROWS));
    let files = [file];
    let first = key(Type::Int8, 123_456).as_int().unwrap() / 64 * 64;
    let bound = |op, value| compare(column(0, Type::Int8), op, Value::Int(value));
    let query = Query::of(&[Type::Int8]).filter(bound(CompareOp::GtEq, first)).filter(bound(CompareOp::Lt, first + 64));
    assert_eq!(query.rows(&files).unwrap(), keys(Type::Int8, [123_456]));
    assert!(copies.reads.lock().len() < 12, "{:?}", copies.reads.lock());
}

#[test]
fn a_look_up_reads_one_page_of_the_index_and_seldom_a_needless_block() {
    let (file, copies) = write(&[Type::Int8], &keys(Type::Int8, 0..2 * ROWS));
    let files = [file];
    equals(Type::Int8, 0).rows(&files).unwrap();
    copies.reads.lock().clear();
    for row in (0..100).map(|number| number * 5987) {
        assert_eq!(equals(Type::Int8, row).rows(&files).unwrap(), keys(Type::Int8, [row]));
    }
    assert!((200..220).contains(&copies.reads.lock().len()));
}

#[test]
fn a_column_that_is_in_order_or_has_few_values_gets_no_filters_unless_it_is_indexed() {
    let is_indexed = |rows: &[Row], indexed: &[ColumnNumber]| {
        let options = WriteOptions { indexed: indexed.to_vec(), ..WriteOptions::default() };
        let file = write_batches_with(&[Type::Int8], batches_of(&[Type::Int8], rows), &options, &account()).0;
        !file.summary.lacks_index(&[ColumnNumber(0)]).unwrap()
    };
    assert!(is_indexed(&keys(Type::Int8, 0..50_000), &[]));
    for rows in [ints(0..50_000), keys(Type::Int8, (0..50_000).map(|row| row % 3000))] {
        assert!(!is_indexed(&rows, &[]));
        assert!(is_indexed(&rows, &[ColumnNumber(0)]));
    }
}

#[test]
fn a_damaged_filter_or_dictionary_page_is_repaired_or_reported_and_hides_no_row() {
    let rows = keys(Type::Text, (0..60).map(|row| row % 20));
    let (file, copies) = write_with(&[Type::Text], &rows, Encodings { is_forced: true, ..Encodings::default() });
    let query = equals(Type::Text, 7);
    for byte in 0..copies.own.len() {
        let mut damaged = copies.own.clone();
        damaged[byte] ^= 1 << (byte % 8);
        let both = VisibleFile { bytes: Copies::new(damaged.clone(), damaged.clone()), ..file.clone() };
        assert_eq!(query.rows(&[both]).unwrap_err().state, SqlState::DATA_CORRUPTED, "byte {byte}");
        let one = VisibleFile { bytes: Copies::new(damaged, copies.own.clone()), ..file.clone() };
        assert_eq!(query.rows(&[one]).unwrap(), keys(Type::Text, [7; 3]), "byte {byte}");
    }
}

#[test]
fn a_narrow_range_reads_little_of_an_unordered_key() {
    let ty = Type::Int8;
    let written = write(&[ty], &keys(ty, 0..ROWS));
    let middle = key(ty, 123_456).as_int().unwrap();
    let query = Query::of(&[ty]).filter(compare(column(0, ty), CompareOp::Gt, Value::Int(middle - 2))).filter(compare(
        column(0, ty),
        CompareOp::LtEq,
        Value::Int(middle + 1),
    ));
    assert!(share_read(&query, &written, &keys(ty, [123_456])) < 0.3);
}

#[test]
fn the_bytes_for_a_list_rise_smoothly_to_those_of_a_scan() {
    let ty = Type::Text;
    let files: Vec<_> = (0..8).map(|file| write(&[ty], &keys(ty, file * 50_000..(file + 1) * 50_000))).collect();
    let listed: Vec<_> = files.iter().map(|(file, _)| file.clone()).collect();
    let bytes_for = |count: i64| {
        let rows: Vec<i64> = (0..count).map(|value| value * 7 + 100_000).collect();
        let items = rows.iter().map(|&row| Expr::Literal(key(ty, row), ty)).collect();
        let query = Query::of(&[ty]).filter(Expr::InList(Box::new(column(0, ty)), items));
        assert!(query.rows(&listed).unwrap() == keys(ty, rows));
        files.iter().map(|(_, copies)| copies.bytes_read.swap(0, Relaxed)).sum::<u64>()
    };
    let bytes = [1, 1, 30, 64, 65, 1000, 10_000].map(bytes_for);
    println!("{bytes:?}");
    let [_, _, _, at_64, at_65, .., scan] = bytes;
    assert!(at_65 < at_64 * 11 / 10 && at_65 < scan * 3 / 4, "{bytes:?}");
    assert!(bytes.iter().all(|read| *read <= scan * 11 / 10), "{bytes:?}");
}
