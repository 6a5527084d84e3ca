//! Attempts at a long query, on the real executors and interconnect, that are given up at any moment.
//!
//! When an attempt is given up, some of its sites stop and the others run on beside the next attempt, as do those of a
//! host that was only paused. Sites also start late. Whichever attempt reaches its end must have each row exactly once.
//!
//! A seed fixes the plan and the faults, but not how the threads interleave.
//! `LEDGERLINE_SEEDS=10000 cargo test --release --workspace --test plans attempts::every` runs the long version.

use std::sync::Arc;
use std::time::Duration;

use expr::Expr;
use ledgerline_executor::{Checkpoints, Tuning};
use model::{MotionId, QueryId, SegmentId, StorageId, Term};
use plan::physical::{Gang, JoinKind, Motion, Node, Operator, Plan, Routing, TableRef};
use plan::{Checkpoint, Grid, Rounds, ScanPosition};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testbed::{assert_some_seed_fails, run_seeds};
use tokio::runtime::Runtime;
use tokio::task::{JoinSet, yield_now};

use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, Outcome, ROOMY, SEGMENTS};
use crate::writes::{insert_into, scan_of};

/// On each segment. A round reads at least one.
const FILES: i64 = 6;
const ROWS_PER_LOAD: i64 = 30;
/// Only a hang takes this long.
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    ForgetWhereTheScansStopped,
    ShareCheckpointsBetweenAttempts,
}

struct Stage {
    runtime: Runtime,
    cluster: Arc<Cluster>,
}

#[derive(Debug, Default)]
struct Tally {
    given_up: u64,
    /// The attempts that began with some rounds kept.
    continued: u64,
    /// Those that reached their end after they were given up.
    finished_late: u64,
}

fn table() -> TableRef {
    TableRef::ordinary("numbers", StorageId(1))
}

/// Keeps the table's rows up to `last`, which it finds by a join of two shuffles.
fn query(last: i64) -> Node {
    let send =
        |id, input, routing| over(input, Operator::Motion(Motion { id: MotionId(id), senders: Gang::All, routing }));
    let shuffle = |id, input: Node| {
        let routing = by_keys(&input.columns[..1]);
        send(id, input, routing)
    };
    let scan = scan_of(table(), None);
    let rounds = Rounds {
        scan: scan.id,
        starts: vec![ScanPosition::START; SEGMENTS.into()],
        min_millis: 0,
        agreement: MotionId(3),
        exchange: MotionId(4),
        report: MotionId(5),
        brevity_agreement: Some(MotionId(6)),
        motion_stride: 7,
        writes: None,
    };
    let join = join_on_first(JoinKind::Inner, shuffle(0, scan), shuffle(1, numbers(last)));
    let checkpoint = Checkpoint { rounds: Some(rounds), is_detour: false, is_complete: false, is_forced: false };
    over(send(2, join, Routing::Gather { merge: Vec::new() }), Operator::Checkpoint(checkpoint))
}

impl Stage {
    fn new() -> Stage {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let cluster = runtime.block_on(Cluster::start());
        for first in (0..FILES).map(|load| load * ROWS_PER_LOAD + 1) {
            let rows = series(Expr::bigint(first), Expr::bigint(first + ROWS_PER_LOAD - 1), Expr::bigint(1), true);
            runtime.block_on(cluster.rows(gather(insert_into(table(), rows, Vec::new())), ROOMY));
        }
        Stage { runtime, cluster: cluster.into() }
    }

    fn simulate(&self, seed: u64, bug: Option<Bug>) -> Tally {
        let attempts = async { tokio::time::timeout(TIMEOUT, self.run_attempts(seed, bug)).await };
        self.runtime.block_on(attempts).expect("an attempt hung")
    }

    async fn run_attempts(&self, seed: u64, bug: Option<Bug>) -> Tally {
        let random = &mut StdRng::seed_from_u64(seed);
        let last = random.random_range(1..=FILES * ROWS_PER_LOAD);
        let head = SegmentId(random.random_range(0..SEGMENTS));
        let grid = Grid::new(SEGMENTS, random.random_bool(0.3).then_some(2), head);
        let plan = Plan { root: query(last), grid, cost: 0.0 };
        let tuning = *[ROOMY, ROOMY, Tuning { motion_buffer_bytes: 1, ..ROOMY }, CRAMPED].choose(random).unwrap();
        let sequence = fresh_id().into();
        let mut checkpoints = Arc::<Checkpoints>::default();
        let mut segments = JoinSet::new();
        let mut coordinators = JoinSet::new();
        let mut tally = Tally::default();
        let last_attempt = random.random_range(1..5);
        for attempt in 0..=last_attempt {
            if bug != Some(Bug::ShareCheckpointsBetweenAttempts) {
                checkpoints = checkpoints.fork();
            }
            let mut plan = plan.clone();
            if bug != Some(Bug::ForgetWhereTheScansStopped) {
                checkpoints.apply_to(&mut plan);
            }
            tally.continued += u64::from(checkpoints.rounds() > 0);
            let job = self.cluster.job(QueryId { term: Term(1), sequence, attempt }, plan, tuning);
            let mut sites = Vec::new();
            for segment in (0..SEGMENTS).map(SegmentId) {
                let (cluster, job, delay) = (self.cluster.clone(), job.clone(), random.random_range(0..20));
                sites.push(segments.spawn(async move {
                    idle_for(delay).await;
                    cluster.run_segment(job, segment).await
                }));
            }
            let (cluster, kept) = (self.cluster.clone(), checkpoints.clone());
            let root = async move { cluster.run_coordinator(job, kept).await };
            if attempt == last_attempt {
                assert_has_each_row_once(root.await.unwrap(), last);
                break;
            }
            let rounds = checkpoints.rounds() + random.random_range(0..3);
            let root = coordinators.spawn(root);
            while checkpoints.rounds() < rounds && !root.is_finished() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            idle_for(random.random_range(0..30)).await;
            sites.iter().chain([&root]).filter(|_| random.random_bool(0.25)).for_each(|site| site.abort());
            tally.given_up += 1;
        }
        while let Some(ended) = coordinators.try_join_next() {
            if let Ok(Ok(batches)) = ended {
                assert_has_each_row_once(batches, last);
                tally.finished_late += 1;
            }
        }
        tally
    }
}

pub async fn idle_for(turns: u32) {
    for _ in 0..turns {
        yield_now().await;
    }
}

fn assert_has_each_row_once(batches: Vec<model::Batch>, last: i64) {
    let rows = sorted_ints(&Outcome { batches, reports: Vec::new() }.rows());
    assert!(rows.iter().copied().eq(1..=last.into()), "an attempt ended with the wrong rows: {rows:?}");
}

#[test]
fn every_attempt_that_ends_has_each_row_once() {
    let stage = Stage::new();
    let mut total = Tally::default();
    let add = |tally: Tally| {
        total.given_up += tally.given_up;
        total.continued += tally.continued;
        total.finished_late += tally.finished_late;
    };
    let seeds = run_seeds(300, |seed| stage.simulate(seed, None), add);
    println!("{seeds} seeds: {total:?}");
    assert!(total.continued > seeds, "too little happened to prove much");
}

#[test]
fn reading_a_kept_round_again_is_caught() {
    let stage = Stage::new();
    assert_some_seed_fails(1000, "wrong rows", |seed| stage.simulate(seed, Some(Bug::ForgetWhereTheScansStopped)));
}

#[test]
fn keeping_the_rounds_of_an_attempt_that_was_given_up_is_caught() {
    let stage = Stage::new();
    assert_some_seed_fails(1000, "wrong rows", |seed| stage.simulate(seed, Some(Bug::ShareCheckpointsBetweenAttempts)));
}
