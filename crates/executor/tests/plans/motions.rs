//! Rows reach the right sites, and no early ending leaves a site waiting.

use expr::{CompareOp, Expr, SortKey};
use model::distribution::{hash_values, segment_of};
use model::{SegmentId, SqlState, Type};
use plan::physical::{Gang, HotKeys, JoinKind, Node, Operator, Routing};

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, ROOMY, SEGMENTS};

const ENDLESS: i64 = i64::MAX;

/// What each segment receives of the numbers up to `last`, which segment 0 sends.
async fn received(cluster: &Cluster, last: i64, routing: impl Fn(&Node) -> Routing) -> Vec<Vec<i128>> {
    let mut received = Vec::new();
    for segment in (0..SEGMENTS).map(SegmentId) {
        let input = series(Expr::bigint(1), Expr::bigint(last), Expr::bigint(1), false);
        let routing = routing(&input);
        let moved = motion(input, Gang::One(SegmentId(0)), routing);
        received.push(sorted_ints(&cluster.rows(gather(over(moved, Operator::OnlyOn(segment))), CRAMPED).await));
    }
    received
}

fn hash(number: i128) -> u64 {
    hash_values(&[(int(number), Type::Int8)]).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_redistribution_follows_the_distribution_hash_except_for_hot_keys() {
    let cluster = Cluster::start().await;
    let hot = (1..).find(|&number| segment_of(hash(number), SEGMENTS) == SegmentId(2)).unwrap();
    let hashes = || vec![hash(hot)];
    for (rule, homes) in
        [(HotKeys::None, &[2][..]), (HotKeys::Stay(hashes()), &[0]), (HotKeys::Broadcast(hashes()), &[0, 1, 2])]
    {
        let routing = |input: &Node| Routing::Redistribute { keys: vec![input.columns[0].into()], hot: rule.clone() };
        for (segment, rows) in (0..).zip(received(&cluster, 10_000, routing).await) {
            let belongs = |&n: &i128| {
                if n == hot { homes.contains(&segment) } else { segment_of(hash(n), SEGMENTS).0 == segment }
            };
            assert_eq!(rows, (1..=10_000).filter(belongs).collect::<Vec<_>>());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broadcast_reaches_everyone_and_round_robin_is_even() {
    let cluster = Cluster::start().await;
    let all: Vec<i128> = (1..=100_000).collect();
    assert!(received(&cluster, 100_000, |_| Routing::Broadcast).await.iter().all(|rows| *rows == all));
    // Each query begins its round robin at another segment, so one query must show all the shares.
    let input = series(Expr::bigint(1), Expr::bigint(100_000), Expr::bigint(1), false);
    let computed = compute(motion(input, Gang::One(SegmentId(0)), Routing::RoundRobin), Expr::TRUE);
    let id = computed.id;
    let outcome = cluster.run(gather(computed), CRAMPED).await.unwrap();
    let shares = Vec::from_iter(outcome.metrics(id).map(|metrics| metrics.rows));
    assert!(shares.len() == usize::from(SEGMENTS) && shares.iter().all(|&rows| rows > 30_000), "{shares:?}");
    assert_eq!(sorted_ints(&outcome.rows()), all);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ordered_gather_over_a_redistribution_merges() {
    let cluster = Cluster::start().await;
    for tuning in [ROOMY, CRAMPED] {
        let input = shuffle(numbers(50_000));
        let keys = vec![SortKey { expr: input.columns[0].into(), descending: true, nulls_first: false }];
        let sorted = over(input, Operator::Sort { keys: keys.clone(), limit: None });
        let rows =
            cluster.rows(limit(motion(sorted, Gang::All, Routing::Gather { merge: keys }), 5, 40_000), tuning).await;
        assert!(rows.iter().map(|row| row[0].as_int().unwrap()).eq((9996..=49_995).rev()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_stops_endless_senders_through_two_motions() {
    let cluster = Cluster::start().await;
    for tuning in [ROOMY, CRAMPED] {
        assert_eq!(cluster.rows(limit(gather(shuffle(numbers(ENDLESS))), 3, 10_000), tuning).await.len(), 10_000);
        assert_eq!(cluster.rows(gather(limit(shuffle(numbers(ENDLESS)), 0, 7)), tuning).await.len(), 21);
        assert_eq!(cluster.rows(limit(gather(shuffle(numbers(ENDLESS))), 0, 0), tuning).await.len(), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_stops_senders_that_find_no_more_rows() {
    let cluster = Cluster::start().await;
    let input = numbers(ENDLESS);
    let is_five = Expr::Compare(CompareOp::Eq, Box::new(input.columns[0].into()), Box::new(Expr::bigint(5)));
    assert_eq!(cluster.rows(limit(gather(over(input, Operator::Filter(is_five))), 0, 1), ROOMY).await, [[int(5)]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_with_an_empty_build_side_still_sends_to_the_others() {
    let cluster = Cluster::start().await;
    let key = column(Type::Int8);
    for tuning in [ROOMY, CRAMPED] {
        let wanted = [5, 4100, 8200].map(|n| vec![int(n)]);
        for row in &wanted {
            let build = motion(values(&[key], std::slice::from_ref(row)), Gang::Coordinator, by_keys(&[key]));
            let join = join_on_first(JoinKind::Inner, shuffle(numbers(100_000)), build);
            assert_eq!(cluster.rows(gather(join), tuning).await, std::slice::from_ref(row));
        }
        let nothing = join_on_first(JoinKind::Inner, shuffle(numbers(ENDLESS)), values(&[key], &[]));
        assert!(cluster.rows(gather(nothing), tuning).await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unions_of_motions_under_motions_finish_with_the_smallest_buffers() {
    let cluster = Cluster::start().await;
    let union = |inputs| shuffle(union_all(&[column(Type::Int8)], inputs));
    let joined = || join_on_first(JoinKind::LeftSemi, shuffle(numbers(30_000)), shuffle(numbers(20_000)));
    let root = union(vec![union(vec![joined(), numbers(20_000)]), limit(shuffle(numbers(ENDLESS)), 0, 0), joined()]);
    let expected: Vec<i128> = (1..=20_000).flat_map(|n| [n; 3]).collect();
    assert_eq!(sorted_ints(&cluster.rows(gather(root), CRAMPED).await), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_query_gives_back_all_that_it_held() {
    let cluster = Cluster::start().await;
    let joined = join_on_first(JoinKind::Left, shuffle(numbers(200_000)), shuffle(numbers(200_000)));
    let zero_once = expr::call("-", vec![joined.columns[0].into(), Expr::bigint(150_000)]).unwrap();
    let failing = compute(joined, expr::call("/", vec![Expr::bigint(1), zero_once]).unwrap());
    let error = cluster.run(gather(failing), CRAMPED).await.err().unwrap();
    assert_eq!(error.state, SqlState::DIVISION_BY_ZERO);
    while cluster.holds_anything() {
        tokio::task::yield_now().await;
    }
}
