//! A scan returns what was written, and reads no more than it has to.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::AsArray;
use expr::{CompareOp, Expr};
use ledgerline_columnar::{FileWriter, WriteOptions};
use model::batch::BATCH_BYTES;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, SqlState, Type, Value};
use plan::logical::ScanColumn;
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;
use roaring::RoaringBitmap;

use crate::generate::{self, TYPES};
use crate::table::*;

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn every_layout_comes_back_as_it_was_written(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = *[0, 1, 2, 257, 4096, 4097, 20_000].choose(rng).unwrap();
        let rows = generate::rows(rng, &TYPES, count);
        let whole = Batch::from_rows(&TYPES.map(Type::layout), &rows);
        let piece = *[7, 1000, 4096, 50_000].choose(rng).unwrap();
        let slices = (0..count).step_by(piece).map(|start| whole.slice(start, piece.min(count - start)));
        let options = WriteOptions { encodings: generate::encodings(rng), ..WriteOptions::default() };
        let file = write_batches_with(&TYPES, slices, &options, &account()).0;
        assert!(Query::of(&TYPES).rows(&[file]).unwrap() == rows);
    }

    #[test]
    fn a_scan_gives_the_live_rows_that_pass_its_filters_in_order(seed in any::<u64>()) {
        model::simd::with_each_instruction_set(|| check_random_scans(&mut StdRng::seed_from_u64(seed)));
    }
}

/// Older files lack the last column. After it come the row id and the segment.
fn check_random_scans(rng: &mut StdRng) {
    let types: Vec<Type> = (0..4).map(|_| *TYPES.choose(rng).unwrap()).collect();
    let missing = generate::values(rng, types[3], 1).remove(0);
    let (mut files, mut live) = (Vec::new(), Vec::new());
    for position in 0..rng.random_range(1..5) {
        let (count, width) = (*[1, 30, 5000, 40_000].choose(rng).unwrap(), rng.random_range(3..=4));
        let rows = generate::rows(rng, &types[..width], count);
        let chance = *[0.0, 0.0, 0.001, 0.5, 0.99, 1.0].choose(rng).unwrap();
        let deleted: RoaringBitmap = (0..count as u32).filter(|_| rng.random_bool(chance)).collect();
        let mut file = write_with(&types[..width], &rows, generate::encodings(rng)).0;
        for (mut row, number) in rows.into_iter().zip(0..).filter(|(_, number)| !deleted.contains(*number)) {
            row.resize(4, missing.clone());
            row.extend([Value::Int(position << 32 | i128::from(number)), Value::Int(7)]);
            live.push(row);
        }
        file.deleted.add(deleted);
        files.push(file);
    }
    let types = [&types[..], &[Type::Int8, Type::Int4]].concat();
    for _ in 0..12 {
        let mut query = Query::of(&types);
        query.columns[3] = stored(3, types[3], missing.clone());
        (query.columns[4].1, query.columns[5].1) = (ScanColumn::RowId, ScanColumn::SegmentId);
        query.output = (0..rng.random_range(0..6)).map(|_| rng.random_range(0..6)).collect();
        query.filters = (0..rng.random_range(0..4)).map(|_| generate::condition(rng, &types, &live, 0)).collect();
        let passes = |row: &&Row| query.filters.iter().all(|filter| generate::holds(filter, row) == Some(true));
        let project = |row: &Row| query.output.iter().map(|&i| row[i].clone()).collect::<Row>();
        let expected: Vec<Row> = live.iter().filter(passes).map(project).collect();
        assert!(query.rows(&files).unwrap() == expected, "{:?}", query.filters);
    }
}

#[test]
fn cursors_share_the_rows_without_losing_or_repeating_any() {
    let files = [write(&[Type::Int8], &ints(0..300_000)).0, write(&[Type::Int8], &ints(300_000..400_000)).0];
    let scan = Query::of(&[Type::Int8]).scan(&files);
    assert_eq!(scan.rows_left(), 400_000);
    let workers: Vec<_> = (0..4).map(|_| scan.cursor()).map(|cursor| std::thread::spawn(|| drain(cursor))).collect();
    let mut rows: Vec<Row> = workers.into_iter().flat_map(|worker| rows_of(&worker.join().unwrap().unwrap())).collect();
    rows.sort_by_key(|row| row[0].as_int());
    assert!(rows == ints(0..400_000));
    assert_eq!(scan.morsels_left(), 0);
}

#[test]
fn a_look_up_reads_one_block_of_one_file() {
    let (first, first_bytes) = write(&[Type::Int8], &ints(0..200_000));
    let (second, second_bytes) = write(&[Type::Int8], &ints(200_000..400_000));
    let query = Query::of(&[Type::Int8]).filter(compare(column(0, Type::Int8), CompareOp::Eq, Value::Int(300_000)));
    let files = [first, second];
    assert_eq!(query.rows(&files).unwrap(), ints([300_000]));
    assert_eq!(first_bytes.bytes_read.load(Relaxed), 0);
    assert!(second_bytes.bytes_read.load(Relaxed) < 8000);
    assert_eq!(query.scan(&files).rows_left(), 4096, "the footer is cached now");
}

#[test]
fn a_filter_that_zones_prove_reads_no_block() {
    let (file, bytes) = write(&[Type::Int8], &ints(0..200_000));
    let mut query = Query::of(&[Type::Int8]).filter(compare(column(0, Type::Int8), CompareOp::GtEq, Value::Int(0)));
    query.output.clear();
    assert_eq!(query.rows(&[file]).unwrap().len(), 200_000);
    assert!(bytes.bytes_read.load(Relaxed) < 2000);
}

#[test]
fn a_filter_that_can_fail_sees_no_row_that_was_deleted_or_rejected_before_it() {
    let mut file = write(&[Type::Int8], &ints((0..100_000).map(|row| row % 5000))).0;
    let quotient = expr::call("/", vec![Expr::bigint(1), column(0, Type::Int8)]).unwrap();
    let divides = compare(quotient, CompareOp::Eq, Value::Int(1));
    let unguarded = Query::of(&[Type::Int8]).filter(divides.clone());
    assert_eq!(unguarded.rows(&[file.clone()]).unwrap_err().state, SqlState::DIVISION_BY_ZERO);
    let not_zero = compare(column(0, Type::Int8), CompareOp::NotEq, Value::Int(0));
    assert_eq!(Query::of(&[Type::Int8]).filter(not_zero).filter(divides).rows(&[file.clone()]).unwrap(), ints([1; 20]));
    file.deleted.add((0..100_000).step_by(5000).collect());
    assert_eq!(unguarded.rows(&[file]).unwrap(), ints([1; 20]));
}

#[test]
fn selective_filters_still_give_large_batches_with_one_dictionary() {
    let types = [Type::Int4, Type::Text];
    let row = |i: i128| vec![Value::Int(i % 20), Value::Text(format!("kind {}", i % 7))];
    let file = write(&types, &(0..200_000).map(row).collect::<Vec<_>>()).0;
    let query = Query::of(&types).filter(compare(column(0, Type::Int4), CompareOp::Eq, Value::Int(3)));
    let batches = query.batches(&[file]).unwrap();
    assert!(batches.len() <= 5);
    let values = |batch: &Batch| TextDictionary::of(batch.column(1)).unwrap().values().clone();
    assert!(batches.iter().all(|batch| Arc::ptr_eq(&values(batch), &values(&batches[0]))));
}

#[test]
fn long_values_make_small_blocks_and_the_writer_stays_small() {
    let rng = &mut StdRng::seed_from_u64(1);
    let long = |_| Value::Text((0..20_000).map(|_| rng.random_range('a'..='z')).collect());
    let values: Vec<Value> = (0..10).map(long).collect();
    let codes = (0..1000).map(|row| row % 10).collect();
    let values = DictionaryValues::new(Value::to_array(Layout::Text, &values).as_string());
    let batch = Batch::new(vec![TextDictionary::new(codes, &values).unwrap().into_array()], 1000);
    let memory = account();
    let mut writer = FileWriter::new(std::io::sink(), &numbered(&[Type::Text]), &memory).unwrap();
    writer.write(&batch).unwrap();
    assert!((BATCH_BYTES..4 << 20).contains(&memory.peak_bytes()));

    let query = Query::of(&[Type::Text]);
    let batches = query.batches(&[write_batches(&[Type::Text], [batch.clone()]).0]).unwrap();
    assert!(batches.iter().all(|batch| batch.flat_bytes() <= BATCH_BYTES + 40_000));
    assert!(rows_of(&batches) == rows_of(&[batch]));
    assert!((BATCH_BYTES / 2..2 << 20).contains(&query.memory.peak_bytes()));
}

#[test]
fn a_table_of_many_text_columns_comes_back() {
    let types = [Type::Text; 300];
    let rows = generate::rows(&mut StdRng::seed_from_u64(1), &types, 1500);
    assert!(Query::of(&types).rows(&[write(&types, &rows).0]).unwrap() == rows);
    let rows = generate::rows(&mut StdRng::seed_from_u64(2), &types[..20], 9000);
    assert!(Query::of(&types[..20]).rows(&[write(&types[..20], &rows).0]).unwrap() == rows);
}

#[test]
fn a_file_of_one_row_is_tiny() {
    let types = [Type::Int8, Type::Int4, Type::Text];
    let (file, _) = write(&types, &[vec![Value::Int(123_456_789), Value::Null, Value::Text("scanner 7".into())]]);
    assert!(file.summary.bytes < 128, "{} bytes", file.summary.bytes);
}

#[test]
fn rewriting_keeps_the_live_rows_in_order() {
    let mut files = [write(&[Type::Int8], &ints(0..10_000)).0, write(&[Type::Int8], &ints(10_000..10_003)).0];
    files[0].deleted.add((0..9000).collect());
    let batches = drain(ledgerline_columnar::live_rows_as_written(files.into(), &account()).unwrap()).unwrap();
    let rewritten = write_batches(&[Type::Int8], batches).0;
    assert!(Query::of(&[Type::Int8]).rows(&[rewritten]).unwrap() == ints(9000..10_003));
}

#[test]
fn zones_decide_nothing_between_values_that_share_an_order_key() {
    let triples = [
        (Type::Text, ["long prefix a", "long prefix b", "long prefix c"].map(|text| Value::Text(text.into()))),
        (Type::Numeric, [11, 12, 13].map(|mantissa| Value::Numeric(model::Numeric::new(mantissa, 1)))),
        (Type::Decimal { precision: 38, scale: 0 }, [0, 1, 2].map(|above| Value::Int(i128::from(i64::MAX) + above))),
    ];
    for (ty, values) in triples {
        let rows: Vec<Row> = values.iter().map(|value| vec![value.clone()]).collect();
        let files = [write(&[ty], &rows).0];
        for op in [CompareOp::Eq, CompareOp::NotEq, CompareOp::Lt, CompareOp::LtEq, CompareOp::Gt, CompareOp::GtEq] {
            for value in &values {
                let condition = compare(column(0, ty), op, value.clone());
                let expected = rows.iter().filter(|row| generate::holds(&condition, row) == Some(true));
                assert!(
                    Query::of(&[ty]).filter(condition.clone()).rows(&files).unwrap().iter().eq(expected),
                    "{condition:?}"
                );
            }
        }
    }
}
