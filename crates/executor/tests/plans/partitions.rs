//! Tables of several partitions, and tables on only some of the segments.

use model::catalog::{Bounds, Partition, Partitioning, RangeBound};
use model::{ColumnNumber, SqlState, StorageId, Type};
use plan::physical::*;

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, ROOMY};
use crate::writes::{insert_into, scan_of};

const WIDTH: i128 = 5000;

/// Storage `n` takes the `n`th range of [`WIDTH`] numbers from 1. There are more than may be open at once.
fn by_ranges(has_default: bool) -> TableRef {
    let start = |position: u64| vec![RangeBound::Value(int(1 + i128::from(position) * WIDTH))];
    let range = |n| Partition::unnamed(Bounds::Range { from: start(n), to: start(n + 1) }, StorageId(n));
    let default = has_default.then_some(Partition::unnamed(Bounds::Default, StorageId(6)));
    let partitions = [3, 0, 5, 1, 4, 2].map(range).into_iter().chain(default).collect();
    let partitioning = Partitioning { key: vec![ColumnNumber(0)], partitions, ..Partitioning::default() };
    TableRef { partitioning, ..TableRef::ordinary("numbers", StorageId(0)) }
}

async fn stored(cluster: &Cluster, table: TableRef) -> Vec<i128> {
    sorted_ints(&cluster.rows(gather(scan_of(table, None)), ROOMY).await)
}

async fn stored_in(cluster: &Cluster, storage: u64) -> Vec<i128> {
    stored(cluster, TableRef::ordinary("partition", StorageId(storage))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_goes_to_the_partition_of_its_key_and_a_scan_reads_them_all() {
    let cluster = Cluster::start().await;
    cluster.rows(gather(insert_into(by_ranges(true), shuffle(numbers(35_000)), Vec::new())), ROOMY).await;
    for storage in 0..7 {
        let first = 1 + i128::from(storage) * WIDTH;
        assert_eq!(stored_in(&cluster, storage).await, (first..first + WIDTH).collect::<Vec<_>>());
    }
    assert_eq!(stored(&cluster, by_ranges(true)).await, (1..=35_000).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_no_partition_takes_is_an_error() {
    let cluster = Cluster::start().await;
    let outcome = cluster.run(gather(insert_into(by_ranges(false), numbers(30_001), Vec::new())), ROOMY).await;
    assert_eq!(outcome.err().map(|error| error.state), Some(SqlState::CHECK_VIOLATION));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_finds_each_row_in_its_own_partition() {
    let cluster = Cluster::start().await;
    let small_files = ledgerline_executor::Tuning { file_rows: 700, ..ROOMY };
    // The last range and the default partition stay empty.
    cluster.rows(gather(insert_into(by_ranges(true), shuffle(numbers(24_000)), Vec::new())), small_files).await;
    let sevenths = series(expr::Expr::bigint(7), expr::Expr::bigint(24_000), expr::Expr::bigint(7), true);
    let joined = join_on_first(JoinKind::Inner, shuffle(scan_of(by_ranges(true), None)), shuffle(sevenths));
    let segment = joined.columns[1];
    let row_id = joined.columns[2];
    assert_eq!(row_id.ty, Type::Int8);
    let found = motion(joined, Gang::All, Routing::Explicit(segment));
    cluster
        .rows(gather(over(found, Operator::Delete { table: by_ranges(true), row_id, if_repeated: None })), CRAMPED)
        .await;
    assert_eq!(stored(&cluster, by_ranges(true)).await, (1..=24_000).filter(|n| n % 7 != 0).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_refuses_rows_of_a_table_that_does_not_lie_on_it() {
    let cluster = Cluster::start().await;
    let table = |storage| TableRef { segments: 2, ..TableRef::ordinary("numbers", StorageId(storage)) };
    assert!(cluster.run(gather(insert_into(table(0), shuffle(numbers(100)), Vec::new())), ROOMY).await.is_err());

    for (storage, key_columns) in [(1, 1), (2, 0)] {
        let input = numbers(50_000);
        let keys = input.columns[..key_columns].iter().map(|key| (*key).into()).collect();
        let narrowed = motion(input, Gang::All, Routing::Narrow { keys, segments: 2 });
        let outcome = cluster.run(gather(insert_into(table(storage), narrowed, Vec::new())), ROOMY).await.unwrap();
        assert_eq!(outcome.reports.iter().map(|report| report.wrote).collect::<Vec<_>>(), [true, true, false]);
        assert_eq!(stored_in(&cluster, storage).await, (1..=50_000).collect::<Vec<_>>());
    }
}
