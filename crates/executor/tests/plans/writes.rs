//! Inserts, deletes, and scans of what they leave.

use expr::{CompareOp, Expr};
use model::catalog::TableColumn;
use model::{ColumnNumber, MotionId, SqlError, SqlState, StorageId, Type, Value};
use plan::logical::{Check, ScanColumn};
use plan::physical::*;

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, ROOMY};

fn table() -> TableRef {
    TableRef::ordinary("numbers", StorageId(1))
}

fn insert(input: Node, checks: Vec<Check>) -> Node {
    insert_into(table(), input, checks)
}

pub fn insert_into(table: TableRef, input: Node, checks: Vec<Check>) -> Node {
    let values = vec![(ColumnNumber(0), input.columns[0])];
    over(input, Operator::Insert { table, values, checks, replaces: None })
}

fn scan(filter: Option<RuntimeFilterId>) -> Node {
    scan_of(table(), filter)
}

/// The number, its segment and its row id.
pub fn scan_of(table: TableRef, filter: Option<RuntimeFilterId>) -> Node {
    let (name, missing) = ("number".to_owned(), Value::Null);
    let stored = TableColumn {
        number: ColumnNumber(0),
        name,
        ty: Type::Int8,
        second_digits: None,
        collation: None,
        domain: None,
        generated: None,
        not_null: false,
        default: None,
        missing,
    };
    let columns = [Type::Int8, Type::Int4, Type::Int8].map(column);
    let scan = Scan {
        table,
        alias: String::new(),
        columns: columns
            .into_iter()
            .zip([ScanColumn::Stored(stored), ScanColumn::SegmentId, ScanColumn::RowId])
            .collect(),
        filters: Vec::new(),
        runtime_filters: filter.map(|id| (id, vec![columns[0].id])).into_iter().collect(),
    };
    node(Operator::Scan(scan), Vec::new(), columns.to_vec())
}

async fn stored(cluster: &Cluster) -> Vec<i128> {
    sorted_ints(&cluster.rows(gather(scan(None)), ROOMY).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_insert_makes_one_file_and_finishes_even_if_its_rows_are_not_wanted() {
    let cluster = Cluster::start().await;
    let outcome = cluster.run(limit(gather(insert(shuffle(numbers(100_000)), Vec::new())), 0, 1), ROOMY).await.unwrap();
    assert!(outcome.reports.iter().all(|report| report.wrote));
    assert!(cluster.tables.iter().all(|table| table.storage(StorageId(1)).lock().len() == 1));
    assert_eq!(stored(&cluster).await, (1..=100_000).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_finishes_when_each_sender_has_rows_for_one_receiver_at_a_time() {
    let cluster = Cluster::start().await;
    let input = numbers(300_000);
    let block = call("/", input.columns[0], 4096);
    let mut keyed = compute(input, block);
    let routing = by_keys(&keyed.columns[1..]);
    keyed = motion(keyed, Gang::All, routing);
    cluster.rows(gather(insert(keyed, Vec::new())), CRAMPED).await;
    assert_eq!(stored(&cluster).await, (1..=300_000).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn grouping_a_table_that_is_stored_in_order_needs_no_disk() {
    let cluster = Cluster::start().await;
    cluster.rows(limit(gather(insert(numbers(600_000), Vec::new())), 0, 1), ROOMY).await;
    let input = Node { estimated_rows: 600e3, ..scan(None) };
    let keys = vec![input.columns[0]];
    let groups =
        node(Operator::Aggregate { keys: keys.clone(), aggregates: Vec::new(), partial: false }, vec![input], keys);
    let id = groups.id;
    let outcome = cluster.run(gather(groups), CRAMPED).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (1..=600_000).collect::<Vec<_>>());
    assert_eq!(outcome.metrics(id).map(|metrics| metrics.spilled_bytes).sum::<u64>(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_insert_of_nothing_writes_nothing_and_a_failed_check_is_its_error() {
    let cluster = Cluster::start().await;
    let outcome = cluster.run(gather(insert(numbers(0), Vec::new())), ROOMY).await.unwrap();
    assert!(outcome.reports.iter().all(|report| !report.wrote));

    let input = numbers(100);
    let violated = Expr::Compare(CompareOp::Eq, Box::new(input.columns[0].into()), Box::new(Expr::bigint(42)));
    let error = SqlError::new(SqlState::CHECK_VIOLATION, "42 is taken");
    let checked = insert(input, vec![Check { violated, error: error.clone() }]);
    assert_eq!(cluster.run(gather(checked), ROOMY).await.err(), Some(error));
    assert!(stored(&cluster).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_is_named_twice_is_deleted_once_on_its_own_segment() {
    let cluster = Cluster::start().await;
    cluster.rows(gather(insert(numbers(30_000), Vec::new())), ROOMY).await;
    let twice = shuffle(union_all(&[column(Type::Int8)], vec![numbers(20_000), numbers(20_000)]));
    let joined = join_on_first(JoinKind::Inner, shuffle(scan(None)), twice);
    let (segment, row_id) = (joined.columns[1], joined.columns[2]);
    let delete = over(
        motion(joined, Gang::All, Routing::Explicit(segment)),
        Operator::Delete { table: table(), row_id, if_repeated: None },
    );
    assert_eq!(sorted_ints(&cluster.rows(gather(delete), CRAMPED).await), (1..=20_000).collect::<Vec<_>>());
    assert_eq!(stored(&cluster).await, (20_001..=30_000).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_time_filter_covers_every_site_and_the_spilled_partitions() {
    let cluster = Cluster::start().await;
    cluster.rows(gather(insert(numbers(200_000), Vec::new())), ROOMY).await;
    for tuning in [ROOMY, CRAMPED] {
        let (id, exchange) = (RuntimeFilterId(0), Some(MotionId(fresh_id() as u16)));
        let probe = scan(Some(id));
        let scan_id = probe.id;
        let build = series(Expr::bigint(10), Expr::bigint(200_000), Expr::bigint(10), true);
        let mut join = join_on_first(JoinKind::Inner, shuffle(probe), shuffle(build));
        let Operator::Join(Join { runtime_filters, .. }) = &mut join.operator else { unreachable!() };
        runtime_filters.push(RuntimeFilter {
            id,
            basis: plan::physical::FilterBasis::Keys(vec![0]),
            exchange,
            enlargement: None,
            is_negated: false,
        });
        let outcome = cluster.run(gather(join), tuning).await.unwrap();
        assert_eq!(sorted_ints(&outcome.rows()), (1..=20_000).map(|n| n * 10).collect::<Vec<_>>());
        assert!(outcome.metrics(scan_id).map(|metrics| metrics.rows).sum::<u64>() < 60_000);
    }
}
