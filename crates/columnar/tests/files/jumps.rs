//! A scan that jumps about still reads each row once, whether at one go or in rounds.

use expr::CompareOp;
use ledgerline_columnar::{RoundEnd, ScanRound, Sharing, VisibleFile};
use model::{Type, Value};
use plan::ScanPosition;

use crate::table::*;

const JUMPING: Sharing = Sharing { is_any_order_allowed: true, is_forced: true };

/// The numbers from zero up, in files of these sizes.
fn files(sizes: &[i64]) -> Vec<VisibleFile> {
    let mut next = 0;
    let file = |size: &i64| {
        next += size;
        write(&[Type::Int8], &ints(next - size..next)).0
    };
    sizes.iter().map(file).collect()
}

fn from(least: i64) -> Query {
    Query::of(&[Type::Int8]).filter(compare(column(0, Type::Int8), CompareOp::GtEq, Value::Int(least.into())))
}

fn numbers(rows: Vec<Row>) -> Vec<i64> {
    rows.iter().map(|row| row[0].as_int().unwrap() as i64).collect()
}

fn read(query: &Query, files: &[VisibleFile], sharing: Sharing) -> Vec<i64> {
    let scan = query.scan(files);
    scan.share(sharing);
    let rows = rows_of(&drain(scan.cursor()).unwrap());
    assert_eq!((scan.rows_left(), scan.rows_unread()), (0, 0));
    numbers(rows)
}

#[test]
fn only_a_scan_that_may_jump_leaves_the_stored_order() {
    let files = files(&[100_000, 5, 300_000, 40_000]);
    for least in [0, 70_000, 150_000] {
        let expected = Vec::from_iter(least..440_005);
        assert!(read(&from(least), &files, Sharing { is_any_order_allowed: false, ..JUMPING }) == expected);
        let mut found = read(&from(least), &files, JUMPING);
        assert!(!found.is_sorted());
        found.sort_unstable();
        assert!(found == expected, "from {least}");
    }
}

#[test]
fn rounds_of_a_scan_that_jumps_read_each_row_once() {
    for sizes in [&[60_000][..], &[30_000, 5, 50_000, 9000], &[100; 20]] {
        let files = files(sizes);
        for least in [0, 700] {
            let mut found = Vec::new();
            let mut position = Some(ScanPosition::START);
            let mut max_stretches = 0;
            while let Some(start) = position {
                max_stretches = max_stretches.max(start.stretches.len());
                let round = ScanRound::new(start, RoundEnd::AfterOneBlock);
                let scan = from(least).scan(&files);
                scan.share(JUMPING);
                scan.keep_round(round.clone()).unwrap();
                found.extend(numbers(rows_of(&drain(scan.cursor()).unwrap())));
                position = round.stop().map(|(position, _)| position);
            }
            assert!((2..=plan::MAX_STRETCHES).contains(&max_stretches));
            found.sort_unstable();
            assert!(found == Vec::from_iter(least..sizes.iter().sum()), "{sizes:?} from {least}");
        }
    }
}
