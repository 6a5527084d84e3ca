//! A load's rows are brought nearer to the order of their time, unless that would spoil another order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use expr::CompareOp;
use ledgerline_columnar::{BlockMaker, Encodings, FileWriter, VisibleFile, WriteOptions};
use memory::Account;
use model::{Type, Value};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::generate::{self, TYPES};
use crate::table::*;

const DATED: [Type; 2] = [Type::Date, Type::Int8];

fn load(types: &[Type], rows: &[Row], encodings: Encodings, memory: &Account) -> (VisibleFile, Arc<Copies>) {
    let options = WriteOptions { encodings, may_reorder: true, ..WriteOptions::default() };
    let mut maker = BlockMaker::new(&numbered(types), &options, u32::MAX, memory);
    let mut writer = FileWriter::with_options(Vec::new(), &numbered(types), &options, memory).unwrap();
    for batch in batches_of(types, rows).iter().map(Some).chain([None]) {
        match batch {
            Some(batch) => maker.push(batch).unwrap(),
            None => maker.flush(),
        }
        while let Some(block) = maker.pop().unwrap() {
            writer.write_prepared(&block.prepare().unwrap()).unwrap();
        }
    }
    finish(writer)
}

#[test]
fn blocks_that_are_prepared_apart_make_the_same_file() {
    let types = [Type::Int8, Type::Text, Type::Float8];
    let row = |row: i64| {
        let price = if row % 3 == 0 { Value::Null } else { Value::Float((noise(row) % 1000) as f64 / 100.0) };
        vec![Value::Int((row / 7).into()), Value::Text(format!("depot {}", noise(row) % 50)), price]
    };
    let rows: Vec<Row> = (0..14_000).map(row).collect();
    assert!(load(&types, &rows, Encodings::default(), &account()).1.own == write(&types, &rows).1.own);
}

#[test]
fn narrow_and_wide_rows_stay_in_their_order() {
    let types = [Type::Int8, Type::Text];
    let text = |row: i128| "x".repeat(if row / 5000 % 2 == 0 { 1 } else { 300 });
    let rows: Vec<Row> = (0..32_000).map(|row| vec![Value::Int(row), Value::Text(text(row))]).collect();
    let (file, _) = load(&types, &rows, Encodings::default(), &account());
    assert!(Query::of(&types).rows(&[file]).unwrap() == rows);
}

fn dated(day: i64, key: i64) -> Row {
    vec![Value::Int(day.into()), Value::Int(key.into())]
}

/// Of 31 bits. Multiples alone would have deltas that take next to nothing.
fn noise(row: i64) -> i64 {
    let multiple = row * 742_938_285 % 2_147_483_647;
    (multiple * multiple % 2_147_483_647 * multiple + row) % 2_147_483_647
}

/// Returns the rows of some days, the bytes that were read for them, and in how many separate stretches.
fn read_days(first: i64, last: i64, (file, copies): &(VisibleFile, Arc<Copies>)) -> (usize, u64, usize) {
    let day = |op, day: i64| compare(column(0, Type::Date), op, Value::Int(day.into()));
    let query = Query::of(&DATED).filter(day(CompareOp::GtEq, first)).filter(day(CompareOp::LtEq, last));
    query.rows(std::slice::from_ref(file)).unwrap();
    copies.bytes_read.store(0, Relaxed);
    copies.reads.lock().clear();
    let rows = query.rows(std::slice::from_ref(file)).unwrap();
    (rows.len(), copies.bytes_read.load(Relaxed), copies.stretches_read())
}

#[test]
fn late_rows_no_longer_widen_every_zone() {
    let day = |row: i64| (row / 2000 - if row % 30 == 0 { noise(row) % 50 } else { 0 }).max(0);
    let rows: Vec<Row> = (0..200_000).map(|row| dated(day(row), noise(row))).collect();
    let as_they_came = read_days(20, 22, &write(&DATED, &rows));
    let in_order = read_days(20, 22, &load(&DATED, &rows, Encodings::default(), &account()));
    assert!(in_order.0 == as_they_came.0 && 6 * in_order.1 < as_they_came.1, "{in_order:?} {as_they_came:?}");
}

#[test]
fn blocks_from_workers_that_drifted_apart_lie_together_even_without_memory_to_sort_rows() {
    let day = |block: i64| block / 4 + block % 4 * 5;
    let rows: Vec<Row> = (0..80 * 4096).map(|row| dated(day(row / 4096), noise(row))).collect();
    let encodings = Encodings { bloom_filters: false, ..Encodings::default() };
    let options = WriteOptions { encodings, may_reorder: true, ..WriteOptions::default() };
    // A writer leaves 20 MiB for compression.
    let memory = Account::standalone((20 + 8) << 20);
    let in_order = write_batches_with(&DATED, batches_of(&DATED, &rows), &options, &memory);
    let as_they_came = read_days(16, 18, &write(&DATED, &rows));
    assert_eq!(as_they_came.2, 12);
    assert_eq!(read_days(16, 18, &in_order), (as_they_came.0, as_they_came.1, 1));
}

#[test]
fn rows_of_one_day_are_sorted_by_the_key_that_saves_most_and_it_keeps_its_index() {
    let rows: Vec<Row> = (0..160_000).map(|row| dated(noise(row) % 10, noise(noise(row)))).collect();
    let written = load(&DATED, &rows, Encodings::default(), &account());
    // Sorted, 16,000 keys of 31 bits differ by 17 bits on average, and by 20 at most.
    let (count, bytes, _) = read_days(0, 9, &written);
    assert!(count == rows.len() && 8 * bytes < 21 * count as u64, "{bytes} bytes");
    assert!(!written.0.summary.lacks_index(&[model::ColumnNumber(1)]).unwrap());
}

#[test]
fn rows_that_are_in_the_order_of_another_column_stay_so() {
    let random_days: Vec<Row> = (0..100_000).map(|row| dated(noise(row) % 700, row)).collect();
    let series_of_devices: Vec<Row> = (0..100_000).map(|row| dated(row % 20_480 / 100, row / 20_480)).collect();
    for rows in [random_days, series_of_devices] {
        let file = load(&DATED, &rows, Encodings::default(), &account()).0;
        assert!(Query::of(&DATED).rows(&[file]).unwrap() == rows);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn reordered_rows_all_come_back_and_pass_the_same_filters(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let types = [Type::Timestamp, Type::Text, *TYPES.choose(rng).unwrap(), Type::Int8];
        let count = *[1, 5000, 45_000].choose(rng).unwrap();
        let mut rows = generate::rows(rng, &types[..3], count);
        rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(Value::Int(number)));
        let encodings = Encodings { is_forced: true, time_order: true, ..generate::encodings(rng) };
        let memory = account();
        let options = WriteOptions { encodings, may_reorder: true, ..WriteOptions::default() };
        let file = match rng.random() {
            true => load(&types, &rows, encodings, &memory).0,
            false => write_batches_with(&types, batches_of(&types, &rows), &options, &memory).0,
        };
        for conditions in [0, 1, 1, 1, 2] {
            let mut query = Query::of(&types);
            query.filters = (0..conditions).map(|_| generate::condition(rng, &types, &rows, 0)).collect();
            let mut found = query.rows(std::slice::from_ref(&file)).unwrap();
            found.sort_by_key(|row| row[3].as_int());
            let passes = |row: &&Row| query.filters.iter().all(|filter| generate::holds(filter, row) == Some(true));
            assert!(found.iter().eq(rows.iter().filter(passes)), "{:?}", query.filters);
        }
    }
}
