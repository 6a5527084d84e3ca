//! What a scan is told after its first read changes none of its rows.

use ledgerline_columnar::Total;
use model::{Type, Value};

use crate::table::{Query, drain, ints, rows_of, write};

#[test]
fn a_scan_that_has_been_read_from_takes_no_hint() {
    let rows = ints(0..600_000);
    let file = write(&[Type::Int8], &rows).0;
    let scan = Query::of(&[Type::Int8]).scan(&[file]);
    let mut cursor = scan.cursor();
    let first = cursor.next().unwrap().unwrap();

    assert!(scan.keep_first(10, 0, true, false).unwrap().is_none());
    assert!(!scan.keep_totals(vec![Total::Rows]).unwrap());
    assert!(scan.keep_sample(1, 0.0).is_err());

    let read = [rows_of(&[first]), rows_of(&drain(cursor).unwrap())].concat();
    assert!(read == rows);
    assert_eq!(scan.take_totals(), Vec::<Value>::new());
}
