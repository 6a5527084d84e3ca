//! Attempts at a long write that are given up at any moment, as those of a read are in [`crate::attempts`].
//!
//! Mirrors are slow at random, so some rounds are handed over and not kept. The statements that the last attempt counts must
//! hold each row exactly once, whatever the others have left behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use columnar::FileList;
use expr::Expr;
use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_executor::{Checkpoints, NewFile, Tables};
use model::{MotionId, QueryId, Result, SegmentId, StatementNumber, StorageId, Term};
use parking_lot::Mutex;
use plan::physical::{Gang, Motion, Node, Operator, Plan, Routing, TableRef};
use plan::{Checkpoint, Division, Grid, MAX_ROUNDS, Rounds, ScanPosition, WriteRounds};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;
use testbed::{assert_some_seed_fails, run_seeds};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::attempts::idle_for;
use crate::build::*;
use crate::cluster::{CRAMPED, Cluster, MemoryTables, Outcome, ROOMY, SEGMENTS};
use crate::writes::{insert_into, scan_of};

const SOURCE: StorageId = StorageId(1);
const LOADS: i64 = 6;
const ROWS_PER_LOAD: i64 = 30;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    ForgetWhereTheScansStopped,
    CountEveryRoundThatWasHandedOver,
}

/// One attempt's view of a segment. A statement's rows are in the storage that has its number.
struct RoundTables {
    source: Arc<MemoryTables>,
    written: Arc<MemoryTables>,
    handed_over: Arc<Mutex<RoaringBitmap>>,
    number: AtomicU32,
    random: Mutex<StdRng>,
}

impl Tables for RoundTables {
    fn files(&self, storage: StorageId) -> Result<FileList> {
        self.source.files(storage)
    }

    fn files_since(&self, _: StorageId, _: model::Since) -> Result<FileList> {
        unreachable!("it reads a whole table")
    }

    fn create_file(&self, _: StorageId) -> Result<Box<dyn NewFile>> {
        self.written.create_file(StorageId(self.number.load(SeqCst).into()))
    }

    fn delete(&self, _: StorageId, _: BTreeMap<u32, RoaringBitmap>) -> Result<()> {
        unreachable!("it only inserts")
    }

    fn deleted(&self, _: StorageId) -> Result<BTreeMap<u32, RoaringBitmap>> {
        unreachable!("it only inserts")
    }

    fn end_round(&self) -> Result<()> {
        self.handed_over.lock().insert(self.number.fetch_add(1, SeqCst));
        Ok(())
    }

    fn mirror_rounds(&self) -> BoxFuture<'static, bool> {
        let mut random = self.random.lock();
        let is_mirrored = random.random_bool(0.9);
        idle_for(random.random_range(0..10)).map(move |()| is_mirrored).boxed()
    }
}

/// Shuffles the source's rows, inserts them and returns them.
fn write() -> Node {
    let send =
        |id, input, routing| over(input, Operator::Motion(Motion { id: MotionId(id), senders: Gang::All, routing }));
    let scan = scan_of(TableRef::ordinary("source", SOURCE), None);
    let rounds = Rounds {
        scan: scan.id,
        starts: vec![ScanPosition::START; SEGMENTS.into()],
        min_millis: 0,
        agreement: MotionId(2),
        exchange: MotionId(3),
        report: MotionId(4),
        brevity_agreement: None,
        motion_stride: 6,
        writes: Some(WriteRounds { division: Division::Blocks, mirrored: MotionId(5) }),
    };
    let routing = by_keys(&scan.columns[..1]);
    let insert = insert_into(TableRef::ordinary("target", StorageId(2)), send(0, scan, routing), Vec::new());
    let checkpoint = Checkpoint { rounds: Some(rounds), is_detour: false, is_complete: false, is_forced: true };
    over(send(1, insert, Routing::Gather { merge: Vec::new() }), Operator::Checkpoint(checkpoint))
}

fn start() -> (Runtime, Arc<Cluster>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let cluster = runtime.block_on(Cluster::start());
    for first in (0..LOADS).map(|load| load * ROWS_PER_LOAD + 1) {
        let rows = series(Expr::bigint(first), Expr::bigint(first + ROWS_PER_LOAD - 1), Expr::bigint(1), true);
        let load = insert_into(TableRef::ordinary("source", SOURCE), rows, Vec::new());
        runtime.block_on(cluster.rows(gather(load), ROOMY));
    }
    (runtime, cluster.into())
}

/// Returns how many attempts began with some rounds kept.
async fn simulate(cluster: &Arc<Cluster>, seed: u64, bug: Option<Bug>) -> u64 {
    let random = &mut StdRng::seed_from_u64(seed);
    let grid = Grid::new(SEGMENTS, random.random_bool(0.3).then_some(2), SegmentId(random.random_range(0..SEGMENTS)));
    let plan = Plan { root: write(), grid, cost: 0.0 };
    let tuning = if random.random_bool(0.3) { CRAMPED } else { ROOMY };
    let sequence = fresh_id().into();
    let written: Vec<Arc<MemoryTables>> = (0..SEGMENTS).map(|_| Arc::default()).collect();
    let handed_over = Arc::<Mutex<RoaringBitmap>>::default();
    let mut checkpoints = Arc::<Checkpoints>::default();
    let mut given_up = JoinSet::new();
    let mut continued = 0;
    // A forced checkpoint would interrupt attempt 0 by itself.
    let last_attempt = random.random_range(2..6);
    for attempt in 1..=last_attempt {
        checkpoints = checkpoints.fork();
        let first = attempt * u32::from(MAX_ROUNDS);
        checkpoints.begin_writes(StatementNumber(first));
        let mut plan = plan.clone();
        if bug != Some(Bug::ForgetWhereTheScansStopped) {
            checkpoints.apply_to(&mut plan);
        }
        let earlier = checkpoints.kept_writes();
        continued += u64::from(!earlier.statements.is_empty());
        let job = cluster.job(QueryId { term: Term(1), sequence, attempt }, plan, tuning);
        let mut sites = Vec::new();
        for segment in 0..SEGMENTS {
            let tables = Arc::new(RoundTables {
                source: cluster.tables[usize::from(segment)].clone(),
                written: written[usize::from(segment)].clone(),
                handed_over: handed_over.clone(),
                number: first.into(),
                random: StdRng::from_rng(random).into(),
            });
            let (cluster, job) = (cluster.clone(), job.clone());
            let run = async move { drop(cluster.run_on_tables(job, SegmentId(segment), tables).await) };
            sites.push(given_up.spawn(idle_for(random.random_range(0..20)).then(|()| run)));
        }
        let (coordinator, kept) = (cluster.clone(), checkpoints.clone());
        let root = async move { coordinator.run_coordinator(job, kept).await };
        if attempt == last_attempt {
            assert_has_each_row_once(root.await.unwrap());
            break;
        }
        let rounds = checkpoints.rounds() + random.random_range(0..3);
        let root = given_up.spawn(root.map(drop));
        while checkpoints.rounds() < rounds && !root.is_finished() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        idle_for(random.random_range(0..30)).await;
        sites.iter().chain([&root]).filter(|_| random.random_bool(0.25)).for_each(|site| site.abort());
    }
    let (mut counted, last) = checkpoints.statements_of_success();
    counted.insert(last.0);
    if bug == Some(Bug::CountEveryRoundThatWasHandedOver) {
        counted |= &*handed_over.lock();
    }
    let target = StorageId(1000 + u64::from(fresh_id()));
    for (written, tables) in written.iter().zip(&cluster.tables) {
        let files = counted.iter().flat_map(|number| written.storage(StorageId(number.into())).lock().clone());
        *tables.storage(target).lock() = files.collect();
    }
    let stored = gather(scan_of(TableRef::ordinary("target", target), None));
    assert_has_each_row_once(cluster.run(stored, ROOMY).await.unwrap().batches);
    continued
}

fn assert_has_each_row_once(batches: Vec<model::Batch>) {
    let rows = sorted_ints(&Outcome { batches, reports: Vec::new() }.rows());
    assert!(rows.iter().copied().eq(1..=(LOADS * ROWS_PER_LOAD).into()), "a write has the wrong rows: {rows:?}");
}

#[test]
fn the_statements_that_count_have_each_row_once() {
    let (runtime, cluster) = start();
    let mut continued = 0;
    let seeds = run_seeds(150, |seed| runtime.block_on(simulate(&cluster, seed, None)), |more| continued += more);
    assert!(continued > seeds / 2, "too little happened to prove much");
}

#[test]
fn writing_a_kept_round_again_or_counting_one_that_was_not_kept_is_caught() {
    let (runtime, cluster) = start();
    for bug in [Bug::ForgetWhereTheScansStopped, Bug::CountEveryRoundThatWasHandedOver] {
        assert_some_seed_fails(1000, "wrong rows", |seed| runtime.block_on(simulate(&cluster, seed, Some(bug))));
    }
}
