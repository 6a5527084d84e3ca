//! Scans of tables whose files are judged in groups, and whose summaries are paged out.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use disk::PageFile;
use expr::{CompareOp, Expr};
use ledgerline_columnar::{Deleted, Encodings, RowSet, VisibleFile, forget_useless_key_directories};
use model::{Type, Value};

use crate::table::*;

const TYPES: [Type; 3] = [Type::Int8; 3];
const FILES: i64 = 200;
const DEFAULT: i128 = -5;

/// The first column ascends, and the second is NULL in one row. One file is from before the third column was added.
fn table() -> (Vec<VisibleFile>, Vec<Row>) {
    let pages = PageFile::new(std::env::temp_dir(), 0);
    let mut all = Vec::new();
    let file = |number: i64| {
        let row =
            |id: i128| vec![Value::Int(id), if id == 777 { Value::Null } else { Value::Int(id % 7) }, Value::Int(id)];
        let width = if number == 150 { 2 } else { 3 };
        let ids = i128::from(number) * 10..i128::from(number + 1) * 10;
        let rows: Vec<Row> = ids.map(|id| row(id)[..width].to_vec()).collect();
        all.extend(rows.iter().map(|row| row.iter().cloned().chain([Value::Int(DEFAULT)]).take(3).collect()));
        let encodings = Encodings { is_forced: number % 2 == 0, ..Encodings::default() };
        let (file, _) = write_with(&TYPES[..width], &rows, encodings);
        file.summary.place(&pages);
        file
    };
    ((0..FILES).map(file).collect(), all)
}

#[test]
fn groups_and_cached_columns_skip_only_files_without_a_wanted_row() {
    let (files, rows) = table();
    let equals = |position, value| compare(column(position, Type::Int8), CompareOp::Eq, Value::Int(value));
    let is_null = Expr::IsNull(Box::new(column(1, Type::Int8)));
    let cases = [
        (equals(0, 1234), 0, Value::Int(1234)),
        (equals(0, 5000), 0, Value::Int(5000)),
        (equals(1, 3), 1, Value::Int(3)),
        (is_null, 1, Value::Null),
        (equals(2, DEFAULT), 2, Value::Int(DEFAULT)),
        (equals(2, 1999), 2, Value::Int(1999)),
    ];
    // The second time, the summaries' columns are cached.
    for (condition, position, value) in cases.iter().chain(&cases) {
        let mut query = Query::of(&TYPES).filter(condition.clone());
        query.columns[2] = stored(2, Type::Int8, Value::Int(DEFAULT));
        let expected: Vec<Row> = rows.iter().filter(|row| row[*position] == *value).cloned().collect();
        assert_eq!(query.rows(&files).unwrap(), expected, "{condition:?}");
    }
}

#[test]
fn frequent_look_ups_come_to_read_few_files_and_find_every_key_at_any_snapshot() {
    const FILE_ROWS: i64 = 100;
    for ty in [Type::Int8, Type::Text] {
        let key = |row: i64| {
            let number = row * 742_938_285 % 2_147_483_647;
            if ty == Type::Text { Value::Text(format!("{} {number}", number % 10)) } else { Value::Int(number.into()) }
        };
        let write = |file: i64| {
            let rows: Vec<Row> = (file * FILE_ROWS..(file + 1) * FILE_ROWS).map(|row| vec![key(row)]).collect();
            write_with(&[ty], &rows, Encodings { is_forced: true, ..Encodings::default() })
        };
        let (files, copies): (Vec<_>, Vec<_>) = (0..300).map(write).unzip();
        let look_up = |row: i64, files: &[VisibleFile]| {
            let bytes_read = || Vec::from_iter(copies.iter().map(|it| it.bytes_read.load(Relaxed)));
            let before = bytes_read();
            let rows = Query::of(&[ty]).filter(compare(column(0, ty), CompareOp::Eq, key(row))).rows(files).unwrap();
            (rows, bytes_read().iter().zip(before).filter(|(after, before)| *after > before).count())
        };
        // The directories are made for a later snapshot, in which some rows are gone.
        let deleted = Deleted { settled: None, recent: vec![RowSet::new((0..50).collect())] };
        let later: Vec<_> = files.iter().map(|file| VisibleFile { deleted: deleted.clone(), ..file.clone() }).collect();
        let deadline = Instant::now() + Duration::from_secs(120);
        assert!(look_up(77, &later).1 > 100);
        while look_up(77, &later).1 > 10 {
            assert!(Instant::now() < deadline, "no directories were made");
        }
        for row in (0..300 * FILE_ROWS).step_by(97) {
            let (rows, files_read) = look_up(row, &files);
            assert!(rows == [[key(row)]] && files_read < 20, "row {row}, in {files_read} files");
        }
        assert!(look_up(0, &later).0.is_empty() && look_up(1_000_000, &files).0.is_empty());
        // Their summaries are still held here.
        forget_useless_key_directories(files.iter().map(|file| file.bytes.cache_key()));
        assert!(look_up(77, &files).1 > 100);
    }
}
