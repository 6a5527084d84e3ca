//! Files' sketches add up to the statistics of a table.

use ledgerline_columnar::{Sketch, VisibleFile};
use model::statistics::{ColumnStatistics, TableStatistics};
use model::{ColumnNumber, Type, Value, codec};
use rand::prelude::*;

use crate::table::*;

/// A key, a skewed reference and a mostly NULL kind.
const TYPES: [Type; 3] = [Type::Int8, Type::Int4, Type::Text];

fn files(first: i128, count: i128, rows_each: i128) -> Vec<VisibleFile> {
    let rng = &mut StdRng::seed_from_u64(first as u64);
    let mut row = |i: i128| {
        let reference = match rng.random_range(0..1000) {
            0..300 => 1,
            300..306 => 2,
            _ => rng.random_range(3..20_000) * 11,
        };
        let kind = if i % 4 == 0 { Value::Text(format!("kind {}", i % 20)) } else { Value::Null };
        vec![Value::Int(i * 7), Value::Int(reference), kind]
    };
    let mut file = |file: i128| (0..rows_each).map(|i| row(first + file * rows_each + i)).collect::<Vec<_>>();
    (0..count).map(|number| write(&TYPES, &file(number)).0).collect()
}

fn column(statistics: &TableStatistics, number: u16) -> &ColumnStatistics {
    &statistics.columns[&ColumnNumber(number)]
}

#[track_caller]
fn assert_near(estimate: f64, truth: f64, tolerance: f64) {
    assert!((estimate / truth - 1.0).abs() <= tolerance, "{estimate} is not near {truth}");
}

#[test]
fn statistics_add_up_over_files_and_segments() {
    let mut sketch = Sketch::of_files(&files(0, 2, 100_000)).unwrap();
    let other = codec::to_bytes(&Sketch::of_files(&files(200_000, 50, 2000)).unwrap()).unwrap();
    sketch.merge(&codec::from_bytes(&other).unwrap());
    let table = sketch.statistics();
    let (key, reference, kind) = (column(&table, 0), column(&table, 1), column(&table, 2));

    assert_eq!(table.rows, 300_000.0);
    assert_near(key.distinct, 300_000.0, 0.04);
    assert_eq!((&key.min, &key.max), (&Value::Int(0), &Value::Int(299_999 * 7)));
    assert!(key.frequent.is_empty() && key.clustering > 0.95);

    assert_near(reference.distinct, 20_000.0, 0.04);
    assert_eq!((&reference.frequent[0].0, &reference.frequent[1].0), (&Value::Int(1), &Value::Int(2)));
    assert_near(reference.frequent[0].1, 0.3, 0.08);
    assert_near(reference.frequent[1].1, 0.006, 0.4);
    assert!(reference.clustering < 0.05);

    assert_eq!((kind.distinct, kind.null_fraction, kind.frequent.len()), (5.0, 0.75, 5));
    assert_near(kind.width, 4.0 + 6.4 / 4.0, 0.01);
}

#[test]
fn deleted_rows_leave_the_counts() {
    let mut files = files(0, 2, 50_000);
    files[0].deleted.add((0..50_000).collect());
    files[1].deleted.add((0..50_000).filter(|row| row % 5 > 0).collect());
    let table = Sketch::of_files(&files).unwrap().statistics();
    assert_eq!(table.rows, 10_000.0);
    assert_near(column(&table, 0).distinct, 10_000.0, 0.06);
    assert_eq!(column(&table, 0).min, Value::Int(50_000 * 7));
    assert_near(column(&table, 1).frequent[0].1, 0.3, 0.1);
}

#[test]
fn a_sample_of_very_many_files_still_tells_a_key_from_a_kind() {
    let table = Sketch::of_files(&files(0, 1000, 100)).unwrap().statistics();
    assert_eq!(table.rows, 100_000.0);
    assert_near(column(&table, 0).distinct, 100_000.0, 0.15);
    assert_eq!(column(&table, 0).max, Value::Int(99_999 * 7));
    assert_eq!(column(&table, 2).distinct, 5.0);
}
