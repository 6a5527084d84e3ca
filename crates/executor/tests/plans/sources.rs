//! Series, shared `WITH`s and recursions.

use expr::{Column, CompareOp, Expr};
use model::{Interval, Numeric, SqlState, Type, Value};
use plan::logical::CteId;
use plan::physical::{Gang, JoinKind, Node, Operator};

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, ROOMY};

fn cte_scan(cte: CteId, source: Column) -> Node {
    let scanned = column(source.ty);
    node(Operator::CteScan { cte, columns: vec![(scanned, source.id)] }, Vec::new(), vec![scanned])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_split_series_makes_each_value_once_up_to_the_edge_of_its_type() {
    let cluster = Cluster::start().await;
    let down = series(Expr::bigint(i64::MIN + 90_000), Expr::bigint(i64::MIN), Expr::bigint(-3), true);
    let id = down.id;
    let outcome = cluster.run(gather(down), ROOMY).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (0..=30_000).map(|n| i128::from(i64::MIN) + 3 * n).collect::<Vec<_>>());
    assert!(outcome.metrics(id).all(|metrics| metrics.rows > 8000));
    let stuck = series(Expr::bigint(1), Expr::bigint(2), Expr::bigint(0), false);
    assert_eq!(cluster.run(stuck, ROOMY).await.err().unwrap().state, SqlState::INVALID_PARAMETER_VALUE);
}

#[tokio::test(flavor = "multi_thread")]
async fn series_of_months_and_of_numerics_step_as_postgresql_does() {
    let cluster = Cluster::start().await;
    let day = |days: i64| int(days * Interval::MICROS_PER_DAY);
    let time = |days| Expr::Literal(day(days), Type::Timestamp);
    let month = Expr::Literal(Value::Interval(Interval { months: 1, days: 0, micros: 0 }), Type::Interval);
    // January 31st, February 28th and March 28th of 1970.
    assert_eq!(cluster.rows(series(time(30), time(100), month, false), ROOMY).await, [30, 58, 86].map(|d| [day(d)]));

    let numeric = |mantissa, scale| Value::Numeric(Numeric::new(mantissa, scale));
    let [start, stop, step] = [(1, 0), (2499, 3), (5, 1)].map(|(m, s)| Expr::Literal(numeric(m, s), Type::Numeric));
    let expected = [[numeric(1, 0)], [numeric(15, 1)], [numeric(20, 1)]];
    assert_eq!(cluster.rows(series(start, stop, step, false), ROOMY).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_with_is_read_by_both_sides_of_a_join_even_from_disk() {
    let cluster = Cluster::start().await;
    for tuning in [ROOMY, CRAMPED] {
        let (cte, definition) = (CteId(0), numbers(50_000));
        let scan = || shuffle(cte_scan(cte, definition.columns[0]));
        let body = gather(join_on_first(JoinKind::Inner, scan(), scan()));
        let columns = body.columns.clone();
        let with = node(Operator::With { cte, sites: Gang::All }, vec![definition, body], columns);
        let id = with.id;
        let outcome = cluster.run(with, tuning).await.unwrap();
        assert_eq!(sorted_ints(&outcome.rows()), (1..=50_000).collect::<Vec<_>>());
        assert!(outcome.metrics(id).all(|metrics| (metrics.spilled_bytes > 0) == tuning.force_spill));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_with_joins_tiny_batches_before_it_stores_them() {
    let cluster = Cluster::start().await;
    let number = column(Type::Int8);
    let rows = (1..=200).map(|n| values(&[column(Type::Int8)], &[vec![int(n)]])).collect();
    let (cte, definition) = (CteId(0), union_all(&[number], rows));
    let body = cte_scan(cte, number);
    let columns = body.columns.clone();
    let with = node(Operator::With { cte, sites: Gang::Coordinator }, vec![definition, body], columns);
    let outcome = cluster.run(with, ROOMY).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (1..=200).collect::<Vec<_>>());
    assert!(outcome.batches.len() < 50, "{} batches", outcome.batches.len());
}

/// Starts from 1. `step` is given the last round, and its last column is the next.
fn recursion(distinct: bool, step: impl FnOnce(Node) -> Node) -> Node {
    let (cte, number) = (CteId(1), column(Type::Int8));
    let mut step = step(cte_scan(cte, number));
    step.columns.drain(..step.columns.len() - 1);
    let seed = values(&[column(Type::Int8)], &[vec![int(1)]]);
    node(Operator::Recursive { cte, columns: vec![number], distinct }, vec![seed, step], vec![number])
}

fn apply(input: Node, operator: &str, constant: i64) -> Node {
    let expr = call(operator, *input.columns.last().unwrap(), constant);
    compute(input, expr)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recursion_ends_when_it_repeats_itself_or_when_no_more_is_wanted() {
    let cluster = Cluster::start().await;
    let cycle = recursion(true, |last| apply(apply(last, "*", 2), "%", 7));
    assert_eq!(sorted_ints(&cluster.rows(cycle, CRAMPED).await), [1, 2, 4]);

    let endless = recursion(false, |last| apply(last, "+", 1));
    let is_late = Expr::Compare(CompareOp::Gt, Box::new(endless.columns[0].into()), Box::new(Expr::bigint(99)));
    assert_eq!(
        sorted_ints(&cluster.rows(limit(over(endless, Operator::Filter(is_late)), 0, 2), ROOMY).await),
        [100, 101]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn every_round_of_a_recursion_can_join_to_an_outer_with() {
    let cluster = Cluster::start().await;
    let (cte, allowed) = (CteId(0), gather(numbers(20)));
    let step = |last| apply(join_on_first(JoinKind::LeftSemi, last, cte_scan(cte, allowed.columns[0])), "+", 1);
    let body = recursion(false, step);
    let columns = body.columns.clone();
    let with = node(Operator::With { cte, sites: Gang::Coordinator }, vec![allowed, body], columns);
    assert_eq!(sorted_ints(&cluster.rows(with, ROOMY).await), (1..=21).collect::<Vec<_>>());
}
