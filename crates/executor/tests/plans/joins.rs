//! Every kind of join, on every kind of key, against two nested loops.

use expr::{Column, CompareOp, Expr};
use ledgerline_executor::Tuning;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{MotionId, Numeric, Rule, SegmentId, SqlState, Type, Value};
use plan::physical::{Gang, Join, JoinKey, JoinKind, Node, Operator, Routing, TableBroadcast};
use rand::prelude::*;

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, ROOMY};

/// Each side's rows are an id, a number for the residual, some text, and then the keys.
const KEYS_START: usize = 3;

fn kinds() -> [JoinKind; 10] {
    use JoinKind::*;
    [Inner, Left, Right, Full, LeftSemi, LeftAnti, RightSemi, RightAnti, Single, Mark(column(Type::Bool))]
}

/// A type, and the value that stands for key number `n`.
type KeyKind = (Type, fn(i128) -> Value);

const KEY_KINDS: [KeyKind; 10] = [
    (Type::Int2, |n| int(n % 30_000 - 7)),
    (Type::Int4, |n| int(n * 50 - 40_000)),
    (Type::Int8, |n| int(n * 1_000_000_007)),
    (Type::Int8, |n| int(if n % 2 == 0 { i128::from(i64::MIN) + n } else { i128::from(i64::MAX) - n + 1 })),
    (Type::Int8, |n| int(i128::from(i64::MAX) - n)),
    (Type::Bool, |n| Value::Bool(n % 2 == 0)),
    (Type::Text, |n| Value::Text(if n == 0 { String::new() } else { format!("key {n}") })),
    (Type::Float8, |n| Value::Float([0.0, -0.0, f64::NAN].get(n as usize).copied().unwrap_or(n as f64))),
    (Type::Numeric, |n| Value::Numeric(Numeric::new(n / 2 * [1, 10][n as usize % 2], n as u8 % 2))),
    (Type::Decimal { precision: 30, scale: 2 }, |n| int(n << 70)),
];

#[derive(Clone)]
struct Case {
    kind: JoinKind,
    /// With whether NULLs are equal.
    keys: Vec<(KeyKind, bool)>,
    has_residual: bool,
    /// Whether it is enough for any one key to be equal, so that the join has no keys of its own.
    is_on_any_key: bool,
    probe: Vec<Row>,
    build: Vec<Row>,
}

/// `pick` gives a row's key number, or `None` for NULL.
fn side(keys: &[(KeyKind, bool)], rows: usize, text: usize, mut pick: impl FnMut(usize) -> Option<i128>) -> Vec<Row> {
    let row = |id: usize| {
        let number = if id % 11 == 3 { Value::Null } else { int((id * 7919 % 1000) as i128) };
        let words = if id % 7 == 2 { Value::Null } else { Value::Text(format!("{:x<text$}", id % (rows / 3 + 1))) };
        let keys = keys.iter().map(|((_, value), _)| pick(id).map_or(Value::Null, value));
        [int(id as i128), number, words].into_iter().chain(keys).collect()
    };
    (0..rows).map(row).collect()
}

impl Case {
    fn random(random: &mut StdRng, kind: JoinKind) -> Self {
        let count = *[0, 1, 1, 1, 2, 3].choose(random).unwrap();
        let keys: Vec<_> = (0..count).map(|_| (*KEY_KINDS.choose(random).unwrap(), random.random_bool(0.3))).collect();
        let distinct = if count > 1 { 4 } else { *[1, 5, 200, 20_000].choose(random).unwrap() };
        let [probe, build] = [(); 2].map(|()| {
            let rows = *[0, 1, 20, 200].choose(random).unwrap();
            let (is_unique, nulls) = (random.random_bool(0.3), *[0.0, 0.2].choose(random).unwrap());
            side(&keys, rows, 3, |id| {
                let number = if is_unique { id as i128 } else { random.random_range(0..distinct) };
                (!random.random_bool(nulls)).then_some(number)
            })
        });
        Self { kind, keys, has_residual: random.random_bool(0.4), is_on_any_key: false, probe, build }
    }

    fn matches(&self, probe: &Row, build: &Row) -> bool {
        let is_equal = |(key, (_, nulls_equal)): (usize, &(KeyKind, bool))| match (&probe[key], &build[key]) {
            (Value::Null, Value::Null) => *nulls_equal,
            (a, b) => a.compare(b).is_some_and(|order| order.is_eq()),
        };
        let mut keys = (KEYS_START..).zip(&self.keys);
        (if self.is_on_any_key { keys.any(is_equal) } else { keys.all(is_equal) })
            && (!self.has_residual || probe[1].compare(&build[1]).is_some_and(|order| order.is_eq()))
    }

    /// Each side's id and text. `None` if a scalar subquery has two rows.
    fn expected(&self) -> Option<Vec<Row>> {
        use JoinKind::*;
        let shown = |row: &Row| vec![row[0].clone(), row[2].clone()];
        let missing = || vec![Value::Null; 2];
        let (mut rows, mut build_matched) = (Vec::new(), vec![false; self.build.len()]);
        for probe in &self.probe {
            let matches: Vec<_> = (0..self.build.len()).filter(|&i| self.matches(probe, &self.build[i])).collect();
            matches.iter().for_each(|&i| build_matched[i] = true);
            match (&self.kind, matches.len()) {
                (Single, 2..) => return None,
                (Left | Full | Single, 0) => rows.push([shown(probe), missing()].concat()),
                (Inner | Left | Right | Full | Single, _) => {
                    rows.extend(matches.iter().map(|&i| [shown(probe), shown(&self.build[i])].concat()));
                }
                (LeftSemi, 1..) | (LeftAnti, 0) => rows.push(shown(probe)),
                (Mark(_), count) => rows.push([shown(probe), vec![Value::Bool(count > 0)]].concat()),
                _ => {}
            }
        }
        for (build, matched) in self.build.iter().zip(build_matched) {
            match (&self.kind, matched) {
                (Right | Full, false) => rows.push([missing(), shown(build)].concat()),
                (RightSemi, true) | (RightAnti, false) => rows.push(shown(build)),
                _ => {}
            }
        }
        Some(rows)
    }

    /// The join, on one segment. Its inputs come from the coordinator in small batches.
    fn plan(&self) -> Node {
        let types = || [Type::Int8, Type::Int8, Type::Text].into_iter().chain(self.keys.iter().map(|key| key.0.0));
        let input = |rows: &[Row]| {
            let columns: Vec<Column> = types().map(column).collect();
            let pieces = rows.chunks(64).chain([&[][..]]).map(|rows| values(&columns, rows)).collect();
            motion(union_all(&columns, pieces), Gang::Coordinator, Routing::RoundRobin)
        };
        let (probe, build) = (input(&self.probe), input(&self.build));
        let (left, right) = (&probe.columns, &build.columns);
        let key = |(i, key): (usize, &(KeyKind, bool))| JoinKey {
            probe: left[i].into(),
            build: right[i].into(),
            nulls_equal: key.1,
        };
        let residual = Expr::Compare(CompareOp::Eq, Box::new(left[1].into()), Box::new(right[1].into()));
        let columns = match self.kind {
            JoinKind::LeftSemi | JoinKind::LeftAnti => vec![left[0], left[2]],
            JoinKind::RightSemi | JoinKind::RightAnti => vec![right[0], right[2]],
            JoinKind::Mark(mark) => vec![left[0], left[2], mark],
            _ => vec![left[0], left[2], right[0], right[2]],
        };
        let mut join = Join {
            kind: self.kind.clone(),
            keys: (KEYS_START..).zip(&self.keys).map(key).collect(),
            residual: self.has_residual.then_some(residual),
            runtime_filters: Vec::new(),
            emptiness_exchange: None,
            table_broadcast: None,
        };
        if self.is_on_any_key {
            let arm = |key: JoinKey| {
                let operator = if key.nulls_equal { CompareOp::NotDistinct } else { CompareOp::Eq };
                Expr::Compare(operator, Box::new(key.probe), Box::new(key.build))
            };
            let any = Expr::Or(join.keys.drain(..).map(arm).collect());
            join.residual = Some(Expr::all(join.residual.into_iter().chain([any]).collect()));
        }
        node(Operator::Join(join), vec![probe, build], columns)
    }

    /// Returns the join's peak memory and what it spilled.
    async fn check(&self, cluster: &Cluster, tuning: Tuning, name: &str) -> (u64, u64) {
        let join = self.plan();
        let id = join.id;
        let root = motion(join, Gang::One(SegmentId(1)), Routing::Gather { merge: Vec::new() });
        let outcome = cluster.run(root, tuning).await;
        let Some(mut expected) = self.expected() else {
            assert_eq!(outcome.err().map(|error| error.state), Some(SqlState::CARDINALITY_VIOLATION), "{name}");
            return (0, u64::MAX);
        };
        let outcome = outcome.unwrap();
        let mut rows = outcome.rows();
        let ids = |row: &Row| row.iter().map(Value::as_int).collect::<Vec<_>>();
        rows.sort_by_cached_key(ids);
        expected.sort_by_cached_key(ids);
        assert!(rows == expected, "{name}, {:?}, {tuning:?}: {} rows for {}", self.kind, rows.len(), expected.len());
        let metrics = outcome.metrics(id).next().unwrap();
        (metrics.peak_memory_bytes, metrics.spilled_bytes)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_agrees_with_nested_loops_in_memory_and_spilled() {
    let cluster = Cluster::start().await;
    for (seed, kind) in (0..1500).zip(kinds().into_iter().cycle()) {
        let case = Case::random(&mut StdRng::seed_from_u64(seed), kind);
        for tuning in [ROOMY, CRAMPED] {
            case.check(&cluster, tuning, &format!("seed {seed}")).await;
        }
    }
}

/// Has the table of a join on all segments built once.
fn build_once(join: &mut Node) {
    let Operator::Join(Join { table_broadcast, .. }) = &mut join.operator else { unreachable!() };
    *table_broadcast = Some(TableBroadcast { motion: MotionId(fresh_id() as u16), expected_bytes: 0, fallback: None });
    let build = join.inputs.remove(1);
    join.inputs.push(motion(build, Gang::All, Routing::Broadcast));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_built_once_takes_a_few_bytes_a_row_and_a_segment_without_room_for_it_spills() {
    let cluster = Cluster::start().await;
    for (rows, tuning) in [(1_000_000, ROOMY), (100_000, Tuning { force_spill: true, ..ROOMY })] {
        let build = keyed(rows, 2);
        let remainder = call("%", build.columns[1], 200);
        let mut join = join_on_first(JoinKind::Inner, keyed(30_000, 5), compute(build, remainder));
        join.columns = vec![join.inputs[1].columns[2]];
        build_once(&mut join);
        let id = join.id;
        let outcome = cluster.run(gather(join), tuning).await.unwrap();
        let mut expected: Vec<_> = (1..=15_000).map(|n| n * 5 % 200).collect();
        expected.sort_unstable();
        assert_eq!(sorted_ints(&outcome.rows()), expected);
        assert_eq!(outcome.reports.iter().filter(|report| report.fired.contains(Rule::TableBroadcast)).count(), 1);
        // Segment 1 is the head.
        for metrics in outcome.metrics(id).step_by(2) {
            assert!(metrics.peak_memory_bytes < 2 << 20);
            assert_eq!(metrics.spilled_bytes > 0, tuning.force_spill);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_wait_to_be_packed_leave_room_for_their_table() {
    let cluster = Cluster::with_pool(56 << 20).await;
    let mut join = join_on_first(JoinKind::Inner, keyed(1000, 5), keyed(2_000_000, 1));
    join.columns = vec![join.inputs[1].columns[1]];
    build_once(&mut join);
    let outcome = cluster.run(gather(join), ROOMY).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (1..=1000).map(|n| n * 5).collect::<Vec<_>>());
    assert!(outcome.reports.iter().any(|report| report.fired.contains(Rule::TableBroadcast)));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_agrees_with_nested_loops_on_one_key_or_another() {
    let cluster = Cluster::start().await;
    for (seed, kind) in (0..600).zip(kinds().into_iter().cycle()) {
        let case = Case { is_on_any_key: true, ..Case::random(&mut StdRng::seed_from_u64(seed), kind) };
        for tuning in [ROOMY, CRAMPED].into_iter().filter(|_| case.keys.len() > 1) {
            case.check(&cluster, tuning, &format!("seed {seed}")).await;
        }
    }
}

/// Trying every pair would take hours.
#[tokio::test(flavor = "multi_thread")]
async fn a_join_on_one_key_or_another_does_not_try_every_pair() {
    let cluster = Cluster::start().await;
    let everywhere = motion(keyed(400_000, 2), Gang::All, Routing::Broadcast);
    let mut join = join_on_first(JoinKind::LeftAnti, keyed(1_000_000, 3), everywhere);
    let equal = |position: usize| {
        let [probe, build] = [0, 1].map(|side| Box::new(Expr::from(join.inputs[side].columns[position])));
        Expr::Compare(CompareOp::Eq, probe, build)
    };
    let either = Expr::Or(vec![equal(0), equal(1)]);
    let Operator::Join(Join { keys, residual, .. }) = &mut join.operator else { unreachable!() };
    keys.clear();
    *residual = Some(either);
    join.columns = vec![join.inputs[0].columns[1]];
    assert_eq!(sorted_ints(&cluster.rows(gather(join), ROOMY).await), (400_001..=1_000_000).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_side_larger_than_the_cache_is_partitioned_in_memory() {
    let cluster = Cluster::start().await;
    let join = join_on_first(JoinKind::Full, keyed(1_500_000, 1_000_003), keyed(1_500_000, 2_000_006));
    let id = join.id;
    let outcome = cluster.run(gather(join), ROOMY).await.unwrap();
    assert_eq!(outcome.batches.iter().map(|batch| batch.rows()).sum::<usize>(), 2_250_000);
    assert!(outcome.reports.iter().all(|report| report.fired.contains(Rule::PartitionedHashJoin)));
    assert!(outcome.metrics(id).all(|metrics| metrics.spilled_bytes == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_larger_than_memory_on_both_sides_is_joined_in_chunks() {
    let cluster = Cluster::start().await;
    for keys in [vec![(KEY_KINDS[1], false)], Vec::new()] {
        let hot = |id| Some(if id % 10 == 0 { id as i128 } else { 0 });
        let (probe, build) = (side(&keys, 1500, 4000, hot), side(&keys, 900, 8000, hot));
        for kind in kinds() {
            let case = Case {
                kind,
                keys: keys.clone(),
                has_residual: true,
                is_on_any_key: false,
                probe: probe.clone(),
                build: build.clone(),
            };
            let (peak, spilled) = case.check(&cluster, CRAMPED, "hot key").await;
            assert!(peak < 3 << 20 && spilled > 0, "held {peak} bytes of a build side of 6 MB");
        }
    }
}

/// Numbers from 1, each with itself times `factor` as its key, which comes first.
fn keyed(rows: i64, factor: i64) -> Node {
    let numbers = numbers(rows);
    let key = call("*", numbers.columns[0], factor);
    let mut keyed = compute(numbers, key);
    keyed.columns.reverse();
    shuffle(keyed)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_that_still_does_not_fit_is_split_again() {
    let cluster = Cluster::start().await;
    let join = join_on_first(JoinKind::Inner, keyed(4_000_000, 3001), keyed(4_000_000, 3001 * 1000));
    let id = join.id;
    let outcome = cluster.run(gather(join), Tuning { force_spill: true, ..ROOMY }).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (1..=4000).map(|n| n * 3001 * 1000).collect::<Vec<_>>());
    assert!(outcome.metrics(id).all(|metrics| metrics.peak_memory_bytes < 2 << 20));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_build_side_larger_than_what_is_lent_keeps_some_partitions_in_memory() {
    let cluster = Cluster::with_pool(16 << 20).await;
    for (kind, rows) in [(JoinKind::Inner, 750_000), (JoinKind::LeftAnti, 750_000), (JoinKind::Full, 2_250_000)] {
        let mut join = join_on_first(kind, keyed(1_500_000, 1_000_003), keyed(1_500_000, 2_000_006));
        // Otherwise all partitions would be put off at once.
        join.inputs[0].estimated_rows = 100.0 * join.inputs[1].estimated_rows.max(1.0);
        let id = join.id;
        let outcome = cluster.run(gather(join), ROOMY).await.unwrap();
        assert_eq!(outcome.batches.iter().map(|batch| batch.rows()).sum::<usize>(), rows);
        assert!(outcome.metrics(id).all(|metrics| metrics.spilled_bytes > 0 && metrics.peak_memory_bytes < 16 << 20));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_semi_join_on_dense_keys_holds_bits_rather_than_rows() {
    let cluster = Cluster::start().await;
    let join = join_on_first(JoinKind::LeftSemi, keyed(1000, 3), keyed(900_000, 2));
    let id = join.id;
    let outcome = cluster.run(gather(join), ROOMY).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (1..=500).map(|n| n * 6).collect::<Vec<_>>());
    assert!(outcome.metrics(id).all(|metrics| metrics.peak_memory_bytes < 900_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_semi_join_on_sparse_keys_does_not_hold_their_repeats() {
    let cluster = Cluster::start().await;
    let repeats = (0..30).map(|_| keyed(60_000, 2_000_006)).map(|mut keyed| {
        keyed.columns.truncate(1);
        keyed
    });
    let build = union_all(&[column(Type::Int8)], repeats.collect());
    let join = join_on_first(JoinKind::LeftSemi, keyed(1000, 1_000_003), build);
    let id = join.id;
    let outcome = cluster.run(gather(join), ROOMY).await.unwrap();
    assert_eq!(sorted_ints(&outcome.rows()), (1..=500).map(|n| n * 2_000_006).collect::<Vec<_>>());
    assert!(outcome.metrics(id).all(|metrics| metrics.peak_memory_bytes < 6 << 20));
}

/// Trying every pair would take hours.
#[tokio::test(flavor = "multi_thread")]
async fn a_row_of_a_semi_join_is_not_tried_again_once_it_has_matched() {
    let cluster = Cluster::start().await;
    for (kind, kept) in [(JoinKind::LeftSemi, 0), (JoinKind::RightSemi, 1)] {
        let mut join = join_on_first(kind, keyed(1_000_000, 0), keyed(1_000_000, 0));
        let [probe, build] = [0, 1].map(|side| Box::new(Expr::from(join.inputs[side].columns[1])));
        let Operator::Join(Join { residual, .. }) = &mut join.operator else { unreachable!() };
        *residual = Some(Expr::Compare(CompareOp::NotEq, probe, build));
        join.columns = vec![join.inputs[kept].columns[1]];
        assert_eq!(sorted_ints(&cluster.rows(gather(join), ROOMY).await), (1..=1_000_000).collect::<Vec<_>>());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn output_batches_stay_small_however_many_matches_a_row_has() {
    let cluster = Cluster::start().await;
    for (build_rows, text) in [(20_000, 1), (300, 20_000)] {
        let (probe, build) = (side(&[], 2, text, |_| None), side(&[], build_rows, 1, |_| None));
        let mut join =
            Case { kind: JoinKind::Inner, keys: Vec::new(), has_residual: false, is_on_any_key: false, probe, build }
                .plan();
        join.inputs.iter_mut().for_each(|motion| *motion = motion.inputs.remove(0));
        let batches = cluster.run(join, ROOMY).await.unwrap().batches;
        assert_eq!(batches.iter().map(|batch| batch.rows()).sum::<usize>(), 2 * build_rows);
        assert!(batches.iter().all(|batch| batch.rows() <= BATCH_ROWS && batch.flat_bytes() <= BATCH_BYTES * 9 / 8));
    }
}
