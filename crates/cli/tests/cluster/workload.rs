//! Clients that write and read while a test breaks things, and hold what they get against the promises.
//!
//! Each transaction adds one batch of entries, spread over every segment, and moves money between two accounts. So:
//!
//! - a batch is seen whole and once, or not at all, and the accounts agree with the batches (all or nothing);
//! - a batch that was acknowledged, or seen by anyone, before a read began is in that read (durable, and never stale);
//! - a batch whose transaction was reported as rolled back is never seen;
//! - every error is one that the contract allows for a fault.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use testbed::{Cluster, Session, eventually, sqlstate};
use tokio::task::JoinSet;

const READERS: usize = 2;
/// What counts as progress, for each writer.
const COMMITS_EACH: usize = 7;
const ACCOUNTS: u64 = 16;
/// Most batches are small enough to stay in the segments' logs. Every tenth makes files.
const SMALL_BATCH: u64 = 64;
const LARGE_BATCH: u64 = 20_000;
/// A client on a paused coordinator hears nothing, and has to give up by itself.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);

/// One statement, and so one snapshot. Batch 0 stands for the accounts.
const AUDIT: &str = "
    SELECT batch, count(*), sum(line) FROM entries GROUP BY batch
    UNION ALL SELECT 0, sum(moves), sum(balance) FROM accounts";

/// Every SQLSTATE that a reader or a writer was given, and "timeout" if one gave up, with who was told what.
type Errors = BTreeMap<String, BTreeSet<String>>;

#[derive(Default)]
struct History {
    batches_begun: u64,
    /// A count for each writer.
    acknowledged: Vec<usize>,
    audits: usize,
    /// Acknowledged, or seen by a reader.
    committed: BTreeSet<u64>,
    rolled_back: BTreeSet<u64>,
    read_errors: Vec<String>,
    errors: Errors,
    failed_commits: usize,
    last_commit: Option<Instant>,
    longest_pause: Duration,
    stopping: bool,
}

#[derive(Clone, Default)]
struct SharedHistory(Arc<Mutex<History>>);

impl SharedHistory {
    fn get(&self) -> MutexGuard<'_, History> {
        self.0.lock().expect("another client has found a broken promise")
    }
}

pub struct Workload {
    history: SharedHistory,
    clients: JoinSet<()>,
}

/// What the clients went through.
pub struct Experience {
    pub read_errors: Vec<String>,
    pub errors: Errors,
    pub failed_commits: usize,
}

impl Workload {
    /// Returns once the clients are at work.
    pub async fn start(cluster: &Cluster) -> Workload {
        Workload::start_in(&cluster.connect().await, cluster).await
    }

    /// The same, with tables that are made under this session's settings.
    pub async fn start_in(session: &Session, cluster: &Cluster) -> Workload {
        session.run("CREATE TABLE entries (batch bigint, line bigint, memo text) DISTRIBUTED BY (line)").await;
        session.run("CREATE TABLE accounts (id bigint, balance bigint, moves bigint) DISTRIBUTED BY (id)").await;
        session
            .run(&format!("INSERT INTO accounts SELECT id, 0, 0 FROM generate_series(0, {}) id", ACCOUNTS - 1))
            .await;
        let mut workload = Workload { history: SharedHistory::default(), clients: JoinSet::new() };
        // One writer for each coordinator, so that two of them go through a standby.
        for (writer, coordinator) in cluster.config().coordinator_ids().enumerate() {
            let dsn = cluster.dsn_via(coordinator);
            workload.history.get().acknowledged.push(0);
            workload.clients.spawn(keep_working(dsn, Role::Writer(writer), workload.history.clone()));
        }
        for _ in 0..READERS {
            workload.clients.spawn(keep_working(cluster.dsn(), Role::Reader, workload.history.clone()));
        }
        workload.await_progress().await;
        workload
    }

    /// Waits for more commits and reads than could have been in flight already.
    ///
    /// Every writer must commit. So a coordinator stays paused until its own writer has given up and found another.
    pub async fn await_progress(&mut self) {
        let tally = |history: &History| (history.acknowledged.clone(), history.audits);
        let (commits, audits) = tally(&self.history.get());
        eventually("clients commit and read", async || {
            self.clients.try_join_next().transpose().expect("a client has found a broken promise");
            let now = tally(&self.history.get());
            let all_committed = now.0.iter().zip(&commits).all(|(now, before)| *now >= before + COMMITS_EACH);
            (all_committed && now.1 > audits + 2 * READERS).then_some(())
        })
        .await;
    }

    /// Stops the clients, and checks the tables one last time.
    pub async fn finish(self, cluster: &Cluster) -> Experience {
        self.history.get().stopping = true;
        self.clients.join_all().await;
        eventually("the final read succeeds", async || audit(&cluster.connect().await, &self.history).await.ok()).await;
        cluster.assert_nothing_panicked();
        let history = self.history.get();
        let (committed, rolled_back, pause) =
            (history.committed.len(), history.rolled_back.len(), history.longest_pause);
        println!("{committed} committed, {rolled_back} rolled back, longest pause in commits {pause:.1?}");
        Experience {
            read_errors: history.read_errors.clone(),
            errors: history.errors.clone(),
            failed_commits: history.failed_commits,
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Role {
    Writer(usize),
    Reader,
}

async fn keep_working(dsn: String, role: Role, history: SharedHistory) {
    let mut connection = None;
    while !history.get().stopping {
        let Some(session) = &connection else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            connection = Session::open(&dsn).await.ok();
            continue;
        };
        let outcome = match role {
            Role::Writer(writer) => tokio::time::timeout(CLIENT_TIMEOUT, write(session, writer, &history)).await,
            Role::Reader => tokio::time::timeout(CLIENT_TIMEOUT, audit(session, &history)).await,
        };
        let (state, complaint) = match outcome {
            Ok(Ok(())) => continue,
            Ok(Err(error)) => {
                let is_allowed =
                    matches!(sqlstate(&error), None | Some("40001" | "08007" | "57P03" | "57P01" | "08006"));
                assert!(is_allowed, "a fault does not explain {error:?}");
                (sqlstate(&error).map(str::to_owned), format!("{error:?}"))
            }
            Err(elapsed) => (Some("timeout".to_owned()), elapsed.to_string()),
        };
        if let Some(state) = state {
            history.get().errors.entry(state).or_default().insert(format!("{role:?}: {complaint}"));
        }
        if let Role::Reader = role {
            history.get().read_errors.push(complaint);
        }
        connection = None;
    }
}

fn lines_in(batch: u64) -> u64 {
    if batch.is_multiple_of(10) { LARGE_BATCH } else { SMALL_BATCH }
}

async fn write(session: &Session, writer: usize, history: &SharedHistory) -> Result<(), tokio_postgres::Error> {
    let batch = {
        let mut history = history.get();
        history.batches_begun += 1;
        history.batches_begun
    };
    let (lines, from, to) = (lines_in(batch), batch % ACCOUNTS, (batch + 5) % ACCOUNTS);
    let body = format!(
        "BEGIN;
         INSERT INTO entries SELECT {batch}, line, md5((line * {batch})::text) FROM generate_series(1, {lines}) line;
         UPDATE accounts SET balance = balance - {batch}, moves = moves + 1 WHERE id = {from};
         UPDATE accounts SET balance = balance + {batch}, moves = moves + 1 WHERE id = {to}"
    );
    if let Err(error) = session.batch_execute(&body).await {
        history.get().rolled_back.insert(batch);
        return Err(error);
    }
    let outcome = session.batch_execute("COMMIT").await;
    let mut history = history.get();
    history.failed_commits += usize::from(outcome.is_err());
    match outcome.as_ref().map_err(sqlstate) {
        Ok(()) => {
            history.committed.insert(batch);
            history.acknowledged[writer] += 1;
            let pause = history.last_commit.replace(Instant::now()).map(|last| last.elapsed());
            history.longest_pause = history.longest_pause.max(pause.unwrap_or_default());
        }
        Err(Some("40001" | "57P03")) => drop(history.rolled_back.insert(batch)),
        Err(_) => {}
    }
    outcome
}

async fn audit(session: &Session, history: &SharedHistory) -> Result<(), tokio_postgres::Error> {
    let expected = history.get().committed.clone();
    let (mut seen, mut accounts) = (BTreeSet::new(), None);
    for row in session.try_rows(AUDIT).await? {
        let (batch, totals) = row.split_once('|').expect("three columns");
        match batch.parse().expect("a batch number") {
            0 => accounts = Some(totals.to_owned()),
            batch => {
                let lines = lines_in(batch);
                assert_eq!(totals, format!("{lines}|{}", lines * (lines + 1) / 2), "batch {batch} is not whole");
                assert!(seen.insert(batch), "batch {batch} came twice");
            }
        }
    }
    assert_eq!(accounts, Some(format!("{}|0", 2 * seen.len())), "the accounts disagree with the entries");
    assert!(expected.is_subset(&seen), "committed batches are missing: {:?}", &expected - &seen);
    let mut history = history.get();
    history.committed.extend(seen);
    let ghosts = &history.committed & &history.rolled_back;
    assert!(ghosts.is_empty(), "batches that were rolled back have been seen: {ghosts:?}");
    history.audits += 1;
    Ok(())
}
