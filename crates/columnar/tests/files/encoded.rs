//! What is tested or measured without being decoded gives what the decoded rows would.

use std::sync::Arc;

use arrow::array::Int64Array;
use expr::{ColumnId, CompareOp, Expr};
use ledgerline_columnar::{Encodings, KeyFilterBuilder, VisibleFile};
use model::{Layout, Type, Value};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::generate;
use crate::table::*;

const TYPES: [Type; 2] = [Type::Int4, Type::Text];
const SYLLABLES: [&str; 12] = ["ka", "ro", "mi", "sto", "на", "ве", "é", "/", "http://www.", "a", "aa", "_of_the_"];

/// The same seed gives the same text. A few are empty, and a few have a character that no table has learned.
fn text(seed: u64, syllables: usize) -> String {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut syllable = |_| match rng.random_range(0..2000) {
        0 => "☃",
        _ => SYLLABLES.choose(rng).unwrap(),
    };
    (0..if seed.is_multiple_of(11) { 0 } else { syllables }).map(&mut syllable).collect()
}

/// Each text recurs for a while, so that the dictionaries follow one another.
fn drifting_rows(rng: &mut StdRng, count: u64, repeats: u64, syllables: usize) -> Vec<Row> {
    let mut value = |row: u64| match rng.random_range(0..40) {
        0 => Value::Null,
        _ => Value::Text(text(row / repeats + rng.random_range(0..repeats * repeats), syllables)),
    };
    (0..count).map(|row| vec![Value::Int((row * 7 % 100).into()), value(row)]).collect()
}

fn like(pattern: &str) -> Expr {
    expr::call("~~", vec![column(1, Type::Text), Expr::Literal(Value::Text(pattern.into()), Type::Text)]).unwrap()
}

fn text_of(row: &Row) -> Option<&str> {
    if let Value::Text(text) = &row[1] { Some(text) } else { None }
}

fn check_searches(rng: &mut StdRng, rows: &[Row], files: &[VisibleFile]) {
    for _ in 0..5 {
        // Two neighbours are joined, so that some needles are stored only across the end of a row.
        let at = rng.random_range(1..rows.len());
        let joined: Vec<char> =
            rows[at - 1..=at].iter().filter_map(text_of).flat_map(str::chars).chain(['a']).collect();
        let length = *[1, 3, 9, 14, 40].choose(rng).unwrap();
        let needle: String = joined[rng.random_range(0..joined.len())..].iter().take(length).collect();
        let needle = if rng.random_bool(0.2) { "☃".to_owned() } else { needle };
        let (start, below) = (*["", "", "ka"].choose(rng).unwrap(), *[100, 100, 30, 1].choose(rng).unwrap());
        let mut query = Query::of(&TYPES)
            .filter(compare(column(0, Type::Int4), CompareOp::Lt, Value::Int(below)))
            .filter(like(&format!("{start}%{}%", needle.replace('_', "\\_"))));
        query.output.truncate(rng.random_range(1..=2));
        let passes = |row: &&Row| {
            row[0].as_int() < Some(below)
                && text_of(row).and_then(|it| it.strip_prefix(start)).is_some_and(|it| it.contains(&needle))
        };
        let expected = rows.iter().filter(passes).map(|row| &row[..query.output.len()]);
        assert!(query.rows(files).unwrap().iter().eq(expected), "{start}%{needle}%");

        let Some(whole) = text_of(&rows[at]) else { continue };
        let prefix: String = whole.chars().take(length).collect();
        let equal = Query::of(&TYPES).filter(compare(column(1, Type::Text), CompareOp::Eq, rows[at][1].clone()));
        assert!(equal.rows(files).unwrap().iter().eq(rows.iter().filter(|row| row[1] == rows[at][1])), "{whole}");
        let begins = Query::of(&TYPES).filter(like(&format!("{}%", prefix.replace('_', "\\_"))));
        let expected = rows.iter().filter(|row| text_of(row).is_some_and(|it| it.starts_with(&prefix)));
        assert!(begins.rows(files).unwrap().iter().eq(expected), "{prefix}%");
    }
}

fn check_lengths(rng: &mut StdRng, rows: &[Row], files: &[VisibleFile]) {
    let op = *[CompareOp::Eq, CompareOp::NotEq].choose(rng).unwrap();
    let few = compare(column(0, Type::Int4), CompareOp::Lt, Value::Int(3));
    for filters in [vec![], vec![compare(column(1, Type::Text), op, Value::Text(String::new()))], vec![few]] {
        let query = Query { filters, ..Query::of(&TYPES) };
        let scan = query.scan(files);
        scan.keep_only_lengths(&[1]);
        let passes = |row: &&Row| query.filters.iter().all(|filter| generate::holds(filter, row) == Some(true));
        let length = |row: &Row| (row[0].clone(), text_of(row).map(str::len));
        assert!(rows_of(&drain(scan.cursor()).unwrap()).iter().map(length).eq(rows.iter().filter(passes).map(length)));
        assert!(query.rows(files).unwrap().iter().eq(rows.iter().filter(passes)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn substrings_and_lengths_are_found_in_every_form_of_text(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (repeats, syllables) = (*[1, 1, 4].choose(rng).unwrap(), *[3, 30].choose(rng).unwrap());
        let rows = drifting_rows(rng, 18_000, repeats, syllables);
        let files = [write_with(&TYPES, &rows, generate::encodings(rng)).0];
        check_searches(rng, &rows, &files);
        check_lengths(rng, &rows, &files);
    }
}

#[test]
fn large_dictionaries_take_tokens_and_are_shared_by_many_cursors() {
    let rng = &mut StdRng::seed_from_u64(1);
    let rows = drifting_rows(rng, 150_000, 3, 45);
    let file = write(&TYPES, &rows).0;
    let by_zstd = write_with(&TYPES, &rows, Encodings { token_text: false, ..Encodings::default() }).0.summary.bytes;
    assert!(file.summary.bytes != by_zstd && 2 * file.summary.bytes < 3 * by_zstd);
    let files = [file];
    check_searches(rng, &rows, &files);
    check_lengths(rng, &rows, &files);

    let scan = Query::of(&TYPES).scan(&files);
    let cursors: Vec<_> = (0..8).map(|_| scan.cursor()).collect();
    let workers: Vec<_> = cursors.into_iter().map(|cursor| std::thread::spawn(|| drain(cursor))).collect();
    let scanned: Vec<Row> = workers.into_iter().flat_map(|worker| rows_of(&worker.join().unwrap().unwrap())).collect();
    let sorted = |rows| {
        let mut texts: Vec<_> = <[Row]>::iter(rows).map(text_of).collect();
        texts.sort_unstable();
        texts
    };
    assert!(sorted(&scanned) == sorted(&rows));
}

#[test]
fn a_long_scan_makes_a_bitmap_of_a_bloom_filter_and_loses_no_key() {
    const SPAN: i64 = 300_000;
    let values = || (0..4 * SPAN).map(|row| row / 2 * 7919 % (SPAN + 1000) - 500);
    let batches = values().collect::<Vec<_>>();
    let batches =
        batches.chunks(4096).map(|it| model::Batch::new(vec![Arc::new(Int64Array::from(it.to_vec()))], it.len()));
    let files = [write_batches(&[Type::Int8], batches).0];
    // The first are few enough to be listed.
    for spacing in [1001, 301] {
        let mut builder = KeyFilterBuilder::new(Layout::I64, KeyFilterBuilder::DEFAULT_BYTES);
        builder.insert(&Int64Array::from_iter_values((0..SPAN).step_by(spacing)));
        let filter = builder.finish(1);
        assert!(!filter.is_exact());
        let mut query = Query::of(&[Type::Int8]);
        query.key_filters.push((vec![ColumnId(0)], Arc::new(filter)));
        let scanned: Vec<i64> = query.rows(&files).unwrap().iter().map(|row| row[0].as_int().unwrap() as i64).collect();
        let is_key = |value: &i64| (0..SPAN).contains(value) && value % spacing as i64 == 0;
        assert!(scanned.iter().copied().filter(is_key).eq(values().filter(is_key)));
        assert!(scanned.len() < values().count() / 50);
    }
}
