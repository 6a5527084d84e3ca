//! Restores to random moments of a run under faults, and finds each to be a state that a client saw.
//!
//! Every transaction first raises a counter, so they commit one after another. It then changes rows and definitions, and
//! reads everything before it commits. So the clients have seen each state that the cluster has had.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use jiff::Timestamp;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use testbed::{Cluster, ObjectServer, Role, Session, eventually, sqlstate};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::rig::{EVENTS, await_archive, inspect, start, start_with_folder, succeeds};
use crate::random_faults::setting;

const STATE: &str = "SELECT (SELECT version FROM counter),
    (SELECT concat_ws(' ', count(*), sum(id), sum(amount::bigint * id), sum(ascii(memo)::bigint * id)) FROM events),
    (SELECT concat_ws(' ', count(*), sum(n)) FROM scratch),
    (SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relname LIKE 'made%')";
const CLIENT_TIMEOUT: Duration = Duration::from_secs(20);

struct Seen {
    state: String,
    commit_sent: Timestamp,
    acknowledged: Option<Timestamp>,
}

type History = Arc<Mutex<Vec<Seen>>>;

fn version_of(state: &str) -> u64 {
    state.split('|').next().unwrap().parse().unwrap()
}

fn random_change(random: &mut StdRng) -> String {
    let n = random.random_range(1..1_000_000);
    let insert =
        |rows| format!("INSERT INTO events SELECT id, md5(id::text), 1 FROM generate_series({n}, {n} + {rows}) id");
    match random.random_range(0..10) {
        0 => insert(15_000),
        1 | 2 => insert(20),
        3 => format!("UPDATE events SET amount = amount + 1 WHERE id % 7 <> {n} % 7"),
        4 => format!("UPDATE events SET memo = md5(memo) WHERE id % 500 = {n} % 500"),
        5 => format!("DELETE FROM events WHERE id % 40 = {n} % 40"),
        6 => format!("DELETE FROM events WHERE id > 40000 + {n}"),
        7 => format!("TRUNCATE scratch; INSERT INTO scratch VALUES ({n})"),
        8 => format!("CREATE TABLE IF NOT EXISTS made_{n} (n int)"),
        _ => format!("INSERT INTO scratch SELECT generate_series({n}, {n} + 9)"),
    }
}

async fn transact(session: &Session, change: &str, history: &History) -> Result<(), tokio_postgres::Error> {
    session.batch_execute(&format!("BEGIN; UPDATE counter SET version = version + 1; {change}")).await?;
    let state = session.try_rows(STATE).await?.remove(0);
    let index = {
        let mut history = history.lock().unwrap();
        history.push(Seen { state, commit_sent: Timestamp::now(), acknowledged: None });
        history.len() - 1
    };
    session.batch_execute("COMMIT").await?;
    history.lock().unwrap()[index].acknowledged = Some(Timestamp::now());
    Ok(())
}

async fn keep_writing(dsn: String, mut random: StdRng, history: History) {
    loop {
        sleep(Duration::from_millis(50)).await;
        let Ok(session) = Session::open(&dsn).await else { continue };
        while let Ok(outcome) = timeout(CLIENT_TIMEOUT, transact(&session, &random_change(&mut random), &history)).await
        {
            let Err(error) = outcome else { continue };
            let is_allowed = matches!(sqlstate(&error), None | Some("40001" | "08007" | "57P03" | "57P01" | "08006"));
            assert!(is_allowed, "a fault does not explain {error:?}");
            break;
        }
    }
}

async fn await_commits(history: &History) {
    let count = || history.lock().unwrap().iter().filter(|seen| seen.acknowledged.is_some()).count();
    let wanted = count() + 10;
    eventually("clients commit", async || (count() >= wanted).then_some(())).await;
}

async fn check_random_moments(source: Cluster, location: &str, mut server: Option<ObjectServer>) {
    let mut random = StdRng::seed_from_u64(setting("LEDGERLINE_SEED", 1));
    let session = source.connect().await;
    session.run(&format!("{EVENTS}; CREATE TABLE counter AS SELECT 0 AS id, 0 AS version")).await;
    session.run("CREATE TABLE scratch (n int) DISTRIBUTED RANDOMLY").await;
    let history = History::default();
    transact(&session, "", &history).await.unwrap();
    let began = Timestamp::now();
    let mut writers = JoinSet::new();
    for coordinator in source.config().coordinator_ids().take(2) {
        writers.spawn(keep_writing(source.dsn_via(coordinator), StdRng::from_rng(&mut random), history.clone()));
    }
    for fault in 0..setting("LEDGERLINE_FAULTS", 4) {
        await_commits(&history).await;
        let status = source.await_health().await;
        // The backup starts a round, so that the fault is likely to come in the middle of one.
        let mut backup = source.command(&source.dir(), &["backup", "--full"][..random.random_range(1..=2)]);
        let _backup = backup.stdout(std::process::Stdio::null()).spawn().unwrap();
        sleep(Duration::from_millis(random.random_range(10..150))).await;
        match (fault % 4, &mut server) {
            (0, _) => status.on_host(&status.one(Role::Coordinator).host).kill(),
            (1, _) => status.on_host("h3").kill(),
            (2, Some(server)) => server.restart().await,
            (2, None) => status.copies_of(1).kill(),
            _ => status.all().kill(),
        }
        if fault % 4 < 2 {
            await_commits(&history).await;
            succeeds(&source, &["backup"]).await;
        }
        source.up().await;
    }
    await_commits(&history).await;
    assert!(writers.try_join_next().is_none(), "a client has failed");
    writers.shutdown().await;
    let ended = Timestamp::now();
    eventually("a last commit", async || transact(&source.connect().await, "", &history).await.ok()).await;
    assert_eq!(await_archive(&source).await["gaps"], 0);
    source.await_health().await.assert_within_memory_caps();
    source.down().await;
    source.assert_nothing_panicked();
    inspect(&source, "verify", location).await.unwrap();

    let history = std::mem::take(&mut *history.lock().unwrap());
    for hosts in [4, 3, 5].into_iter().cycle().take(setting("LEDGERLINE_MOMENTS", 4) as usize) {
        let moment = began + began.duration_until(ended).mul_f64(random.random());
        let target = start(hosts, server.as_ref(), &[]).await;
        succeeds(&target, &["restore", "--from", location, "--at", &moment.to_string()]).await;
        let state = target.connect().await.value(STATE).await;
        println!("{moment} on {hosts} hosts: {state}");
        let was_seen = history.iter().any(|seen| seen.state == state && seen.commit_sent <= moment);
        assert!(was_seen, "no client had seen and committed this by {moment}: {state}");
        let acknowledged = history.iter().filter(|seen| seen.acknowledged.is_some_and(|at| at <= moment));
        let latest = acknowledged.map(|seen| version_of(&seen.state)).max().unwrap();
        assert!(version_of(&state) >= latest, "version {latest} was acknowledged by {moment}");
        target.assert_nothing_panicked();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_moment_of_a_folder_is_a_state_that_clients_saw() {
    let (source, folder) = start_with_folder(4).await;
    check_random_moments(source, &folder, None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_moment_of_a_bucket_is_a_state_that_clients_saw() {
    let server = ObjectServer::start().await;
    let url = server.url("some/prefix");
    let source = start(4, Some(&server), &["--archive", &url]).await;
    check_random_moments(source, &url, Some(server)).await;
}
