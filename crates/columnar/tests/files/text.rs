//! Text that repeats, and tables that are wide, are stored compactly and read back within little memory.

use std::sync::atomic::Ordering::Relaxed;

use expr::CompareOp;
use ledgerline_columnar::{Encodings, WriteOptions};
use memory::{Account, Broker};
use model::batch::BATCH_BYTES;
use model::{Type, Value};
use rand::prelude::*;

use crate::table::*;

/// An account that is lent nothing beyond what it requires.
fn stingy() -> Account {
    Broker::unguarded(64 << 20, std::env::temp_dir()).account(16 << 20, true)
}

fn letters(seed: u64, length: usize) -> String {
    let mut rng = SmallRng::seed_from_u64(seed);
    (0..length).map(|_| rng.random_range('a'..='z')).collect()
}

const NUMBERED_TEXT: [Type; 2] = [Type::Int4, Type::Text];

fn numbered_text(rows: usize, mut text: impl FnMut(usize) -> String) -> Vec<Row> {
    let mut row = |row: usize| if row % 17 == 3 { Value::Null } else { Value::Text(text(row)) };
    (0..rows).map(|number| vec![Value::Int(number as i128), row(number)]).collect()
}

fn one_row(number: usize) -> Query {
    Query::of(&NUMBERED_TEXT).filter(compare(column(0, Type::Int4), CompareOp::Eq, Value::Int(number as i128)))
}

#[test]
fn twenty_thousand_repeated_values_are_stored_once_and_one_row_reads_one_page_of_them() {
    let rng = &mut StdRng::seed_from_u64(1);
    let rows = numbered_text(200_000, |_| letters(rng.random_range(0..20_000), 70));
    let (file, copies) = write(&NUMBERED_TEXT, &rows);
    let spelled_out = write_with(&NUMBERED_TEXT, &rows, Encodings::NONE).0;
    assert!(5 * file.summary.bytes < spelled_out.summary.bytes);
    let files = [file];
    assert_eq!(one_row(150_000).rows(&files).unwrap(), rows[150_000..=150_000]);
    assert!(copies.bytes_read.load(Relaxed) < 50_000);
    assert!(Query::of(&NUMBERED_TEXT).rows(&files).unwrap() == rows);

    let without_memory = Query { memory: stingy(), ..Query::of(&NUMBERED_TEXT) };
    assert!(without_memory.rows(&files).unwrap() == rows);
    assert!(without_memory.memory.peak_bytes() < 1 << 20);
}

#[test]
fn repeated_uuids_are_stored_once() {
    let uuid = |row: u64| Value::Bytes(letters(row * 7919 % 500, 16).into_bytes());
    let rows: Vec<Row> = (0..50_000).map(|row| vec![if row % 9 == 0 { Value::Null } else { uuid(row) }]).collect();
    let files = [write(&[Type::Uuid], &rows).0];
    assert!(files[0].summary.bytes < 2 * 50_000);
    assert!(Query::of(&[Type::Uuid]).rows(&files).unwrap() == rows);
}

#[test]
fn a_column_whose_values_drift_gets_one_dictionary_after_another() {
    let rng = &mut StdRng::seed_from_u64(2);
    let rows = numbered_text(120_000, |row| letters(row as u64 / 5 + rng.random_range(0..100), 250));
    let files = [write(&NUMBERED_TEXT, &rows).0];
    assert!(files[0].summary.bytes < 120_000 * 250 / 5);
    assert!(Query::of(&NUMBERED_TEXT).rows(&files).unwrap() == rows);
    for row in rows.iter().step_by(9973).filter(|row| !row[1].is_null()) {
        let query = Query::of(&NUMBERED_TEXT).filter(compare(column(1, Type::Text), CompareOp::Eq, row[1].clone()));
        assert!(query.rows(&files).unwrap().iter().eq(rows.iter().filter(|other| other[1] == row[1])));
    }
}

#[test]
fn prose_takes_tokens_and_is_smaller_than_with_fsst() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut word = move || {
        let bits = rng.random_range(1..12);
        let rank = rng.random_range(0..1 << bits);
        letters(rank, 3 + rank as usize % 6) + if rank % 50 == 0 { "é " } else { " " }
    };
    let rows = numbered_text(40_000, |_| (0..20).map(|_| word()).collect());
    let encodings = Encodings { zstd_text: false, ..Encodings::default() };
    let files = [write_with(&NUMBERED_TEXT, &rows, encodings).0];
    let without = write_with(&NUMBERED_TEXT, &rows, Encodings { token_text: false, ..encodings }).0;
    assert!(5 * files[0].summary.bytes < 4 * without.summary.bytes);
    assert_eq!(one_row(34_567).rows(&files).unwrap(), rows[34_567..=34_567]);
    assert!(Query::of(&NUMBERED_TEXT).rows(&files).unwrap() == rows);
}

#[test]
fn unique_strings_with_long_common_parts_take_zstd() {
    let rows = numbered_text(20_000, |row| format!("{}{row}", letters(row as u64 / 30, 200)));
    let file = write(&NUMBERED_TEXT, &rows).0;
    let without = write_with(&NUMBERED_TEXT, &rows, Encodings { zstd_text: false, ..Encodings::default() }).0;
    assert!(3 * file.summary.bytes < without.summary.bytes);
    let files = [file];
    assert_eq!(one_row(12_345).rows(&files).unwrap(), rows[12_345..=12_345]);
    assert!(Query::of(&NUMBERED_TEXT).rows(&files).unwrap() == rows);
}

/// The first column is a number, the second is long, and the other 118 repeat to different degrees.
fn wide_table() -> (Vec<Type>, Vec<Row>) {
    let text = |row: u64, column: u64| match column {
        1 => letters(row, 1000),
        _ => letters(row * 7919 % (column * column) + (column << 32), 14),
    };
    let texts = |row: u64| (1..120).map(move |column| Value::Text(text(row, column)));
    let rows = (0..6000).map(|row| [Value::Int((row % 10).into())].into_iter().chain(texts(row)).collect());
    ([vec![Type::Int4], vec![Type::Text; 119]].concat(), rows.collect())
}

#[test]
fn a_few_columns_of_many_wide_files_are_scanned_again_without_reading_their_footers() {
    // Each column has a dictionary of 24 KB in the footer.
    let types = [vec![Type::Int4], vec![Type::Text; 20]].concat();
    let texts = |row: u64| (0..20).map(move |column| Value::Text(letters(row % 120 + (column << 32), 200)));
    let rows: Vec<Row> = (0..360).map(|row| [Value::Int(row.into())].into_iter().chain(texts(row)).collect()).collect();
    let written: Vec<_> = (0..50).map(|_| write(&types, &rows)).collect();
    let files: Vec<_> = written.iter().map(|(file, _)| file.clone()).collect();
    let bytes_read = || written.iter().map(|(_, copies)| copies.bytes_read.load(Relaxed)).sum::<u64>();
    let narrow = Query::of(&types[..1]);
    narrow.rows(&files).unwrap();
    let first = bytes_read();
    let footers: u64 = files.iter().map(|file| file.summary.footer_bytes()).sum();
    assert!(footers > 16 << 20, "whole footers would fit in the cache: {footers}");
    assert!(first < footers / 100);
    narrow.rows(&files).unwrap();
    assert!(bytes_read() - first < first / 4);
    assert!(Query::of(&types).rows(&files[..1]).unwrap() == rows);
}

#[test]
fn a_wide_table_has_large_blocks_and_is_filtered_and_output_in_small_batches() {
    let (types, rows) = wide_table();
    let batches = batches_of(&types, &rows).into_iter();
    let batches: Vec<_> = batches
        .flat_map(|all| (0..all.rows()).step_by(100).map(move |at| all.slice(at, 100.min(all.rows() - at))))
        .collect();
    let narrow = Query { output: vec![0], ..Query::of(&types) };
    for (memory, max_bytes) in [(account(), 24 << 20), (stingy(), 12 << 20)] {
        let mut files = [write_batches_with(&types, batches.clone(), &WriteOptions::default(), &memory).0];
        assert!(memory.peak_bytes() < max_bytes, "{} bytes", memory.peak_bytes());
        assert_eq!(narrow.rows(&files).unwrap().len(), rows.len());
        files[0].deleted.add((0..6000).step_by(7).collect());
        let live = || rows.iter().enumerate().filter(|(row, _)| row % 7 > 0).map(|(_, row)| row);
        let everything = Query::of(&types);
        let output = everything.batches(&files).unwrap();
        assert!(output.iter().all(|batch| batch.flat_bytes() < BATCH_BYTES * 3 / 2));
        assert!(rows_of(&output).iter().eq(live()));

        let middle = Value::Text("n".into());
        let long = compare(column(1, Type::Text), CompareOp::Lt, middle.clone());
        let query = Query::of(&types).filter(compare(column(0, Type::Int4), CompareOp::Gt, Value::Int(2))).filter(long);
        let passes = |row: &&Row| row[0].as_int() > Some(2) && row[1].compare(&middle).unwrap().is_lt();
        assert!(query.rows(&files).unwrap().iter().eq(live().filter(passes)));
    }
}
