//! A session runs on the coordinator to which its client connected. It outlasts the leader, and yet all three
//! coordinators act as one server.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::Duration;

use futures::future::join_all;
use testbed::{Cluster, Processes, Role, Session, Status, eventually, sqlstate};
use tokio::time::sleep;

use crate::LEDGERLINE;
use crate::resumption::{Cursor, ROWS, assert_each_row_once, loaded_cluster};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];
/// Several times as long as a leader takes to raise the horizon, or to look for orphaned temporary tables.
pub const TIDYING: Duration = Duration::from_secs(5);

/// The leader's host, and then the standbys'.
pub fn coordinators(status: &Status) -> [String; 3] {
    let standbys = status.select(|process| process.role == Role::Standby).0;
    [status.one(Role::Coordinator), &standbys[0], &standbys[1]].map(|process| process.host.clone())
}

fn standby_on(status: &Status, host: &str) -> Processes {
    status.select(|process| process.role == Role::Standby && process.host == host)
}

/// A session with something of each kind that a new connection would lack.
struct Resident {
    session: Session,
    statement: tokio_postgres::Statement,
    pid: String,
    rows: i64,
}

impl Resident {
    async fn settle(cluster: &Cluster, host: &str) -> Resident {
        let session = cluster.connect_at(host).await;
        session
            .run("SET timezone = 'Asia/Tokyo'; CREATE TEMPORARY TABLE mine AS SELECT generate_series(1, 100) AS n")
            .await;
        session.run("PREPARE tally AS SELECT count(*), current_setting('timezone'), pg_backend_pid() FROM mine").await;
        let statement = session.prepare("SELECT count(*) FROM mine WHERE n > $1").await.unwrap();
        let pid = session.value("SELECT pg_backend_pid()").await;
        Resident { session, statement, pid, rows: 100 }
    }

    async fn check(&mut self) {
        assert_eq!(self.session.value("EXECUTE tally").await, format!("{}|Asia/Tokyo|{}", self.rows, self.pid));
        self.session.run("INSERT INTO mine VALUES (1)").await;
        self.rows += 1;
        assert_eq!(self.session.query_one(&self.statement, &[&0]).await.unwrap().get::<_, i64>(0), self.rows);
    }
}

#[tokio::test]
async fn sessions_keep_all_that_they_have_when_the_leaders_host_is_paused_and_then_killed() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let mut residents = join_all(HOSTS.map(|host| Resident::settle(&cluster, host))).await;
    let status = cluster.status().await;
    let [paused, other, _] = coordinators(&status);
    let repeater = cluster.connect_at(&paused).await;
    let truncater = cluster.connect_at(&other).await;
    repeater.run("CREATE TABLE t AS SELECT generate_series(1, 100) AS n").await;
    repeater.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    status.on_host(&paused).pause();
    truncater.run("TRUNCATE t").await;
    for (_, resident) in HOSTS.iter().zip(&mut residents).filter(|(host, _)| **host != paused) {
        resident.check().await;
    }
    sleep(TIDYING).await;
    status.on_host(&paused).resume();
    // Even the former leader's own sessions go on, though its successor had never heard of their snapshots.
    assert_eq!(repeater.value("SELECT count(*) FROM t").await, "100");
    join_all(residents.iter_mut().map(Resident::check)).await;

    let status = cluster.await_health().await;
    let [killed, survivor, _] = coordinators(&status);
    status.on_host(&killed).kill();
    residents.remove(HOSTS.iter().position(|host| *host == killed).unwrap());
    join_all(residents.iter_mut().map(Resident::check)).await;

    // Only the tables of the session that died are dropped.
    cluster.up().await;
    let observer = cluster.connect_at(&survivor).await;
    let count = "SELECT count(*) FROM pg_class WHERE relname = 'mine'";
    eventually("the orphan is dropped", async || (observer.value(count).await == "2").then_some(())).await;
    join_all(residents.iter_mut().map(Resident::check)).await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_standbys_cursors_and_old_snapshots_outlast_the_leaders_host() {
    let cluster = loaded_cluster().await;
    let status = cluster.status().await;
    let [leader, first, second] = coordinators(&status);
    let mut cursors = Vec::new();
    let mut repeaters = Vec::new();
    for host in [&first, &second] {
        for order in ["", "ORDER BY n DESC"] {
            let query = format!("SELECT n, repeat(hash, 8) FROM t {order}");
            cursors.push(Cursor::open(cluster.connect_at(host).await, "", &query).await);
        }
        repeaters.push(cluster.connect_at(host).await);
    }
    let volatile = "SELECT n, repeat(hash, 8), random() FROM t";
    let mut volatile = Cursor::open(cluster.connect_at(&first).await, "", volatile).await;
    for repeater in &repeaters {
        repeater.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    }
    // All of those see files that only their snapshots keep.
    cluster.connect().await.run("TRUNCATE t").await;

    status.on_host(&leader).kill();
    assert_eq!(cluster.connect_at(&first).await.value("SELECT count(*) FROM t").await, "0");
    sleep(TIDYING).await;
    for cursor in &mut cursors {
        cursor.fetch("ALL").await.unwrap();
        assert_each_row_once(&cursor.numbers);
    }
    assert!(cursors[1].numbers.is_sorted_by(|a, b| a > b));
    for repeater in &repeaters {
        assert_eq!(repeater.value("SELECT count(*) FROM t").await, ROWS.to_string());
    }
    assert_eq!(volatile.fetch("ALL").await, Err("40001".to_owned()));
    assert_eq!(volatile.session.value("ROLLBACK; SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn a_standby_that_was_paused_keeps_its_snapshots_and_temporary_tables() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let [leader, standby, _] = coordinators(&status);
    let direct = cluster.connect_at(&leader).await;
    direct.run("CREATE TABLE t AS SELECT generate_series(1, 100) AS n").await;
    let mut resident = Resident::settle(&cluster, &standby).await;
    let repeater = cluster.connect_at(&standby).await;
    repeater.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;

    standby_on(&status, &standby).pause();
    direct.run("TRUNCATE t").await;
    sleep(2 * TIDYING).await;
    standby_on(&status, &standby).resume();
    assert_eq!(repeater.value("SELECT count(*) FROM t").await, "100");
    resident.check().await;
}

/// Each writer counts what it was told, so a commit that was called rolled back and yet applied shows, as does one applied twice.
#[tokio::test]
async fn every_commit_through_a_standby_is_told_truly_while_leaders_are_killed() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    cluster.connect().await.run("CREATE TABLE t (writer int, n int) DISTRIBUTED BY (n)").await;
    for round in 0..3 {
        let status = cluster.await_health().await;
        let [_, first, second] = coordinators(&status);
        let is_over = Cell::new(false);
        let write = async |writer: usize| {
            let session = cluster.connect_at([&first, &second][writer % 2]).await;
            let mut told = Vec::new();
            let mut in_doubt = Vec::new();
            for n in (0..).take_while(|_| !is_over.get()) {
                match session.try_rows(&format!("INSERT INTO t VALUES ({writer}, {n})")).await {
                    Ok(_) => told.push(n.to_string()),
                    Err(error) if sqlstate(&error) == Some("08007") => in_doubt.push(n.to_string()),
                    Err(error) => assert!(matches!(sqlstate(&error), Some("40001" | "57P03")), "{error:?}"),
                }
            }
            let mut found = session.rows(&format!("SELECT n FROM t WHERE writer = {writer} ORDER BY n")).await;
            found.retain(|n| !in_doubt.contains(n));
            assert_eq!(found, told);
        };
        let kill = async {
            sleep(Duration::from_secs(1)).await;
            status.one(Role::Coordinator).alone().kill();
            cluster.await_status("another term has begun", |now| now.term > status.term && now.takes_writes).await;
            is_over.set(true);
        };
        tokio::join!(join_all((8 * round..8 * round + 8).map(write)), kill);
    }
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn each_coordinator_sees_at_once_what_another_has_committed_or_rolled_back() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let sessions = join_all(HOSTS.map(|host| cluster.connect_at(host))).await;
    sessions[0].run("CREATE TABLE t AS SELECT 0 AS n").await;
    for turn in 1..=30 {
        let [writer, second, third] = [0, 1, 2].map(|offset| &sessions[(turn + offset) % 3]);
        writer.run(&format!("UPDATE t SET n = n + 1; CREATE VIEW v{turn} AS TABLE t")).await;
        assert_eq!(second.value(&format!("TABLE v{turn}")).await, turn.to_string());
        let xid = third.value("BEGIN; LOCK TABLE t; SELECT pg_current_xact_id()").await;
        assert!(second.error("SET lock_timeout = 1; UPDATE t SET n = 0").await.starts_with("55P03"));
        third.run("ROLLBACK").await;
        assert_eq!(writer.value(&format!("SELECT pg_xact_status('{xid}')")).await, "aborted");
    }
    let distinct = "SELECT count(DISTINCT oid) FROM pg_class WHERE relname ~ '^v[0-9]+$'";
    assert_eq!(sessions[0].value(distinct).await, "30");
    assert_eq!(sessions[0].value("SELECT count(*) - count(DISTINCT query_id) FROM gp_stat_queries").await, "0");

    // A standby that slept through some commits must catch up before it answers.
    let [leader, standby, _] = coordinators(&status);
    let [direct, laggard] =
        [leader, standby.clone()].map(|host| &sessions[HOSTS.iter().position(|it| *it == host).unwrap()]);
    let sleeper = status.coordinator_and_supervisor(&standby);
    sleeper.pause();
    for _ in 0..200 {
        direct.run("UPDATE t SET n = n + 1").await;
    }
    let wake = async {
        sleep(Duration::from_millis(100)).await;
        sleeper.resume();
    };
    assert_eq!(tokio::join!(laggard.value("TABLE t"), wake).0, "230");
}

#[tokio::test]
async fn statistics_on_one_coordinator_follow_a_load_through_another() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let sessions = join_all(HOSTS.map(|host| cluster.connect_at(host))).await;
    sessions[0].run("CREATE TABLE t (n int) DISTRIBUTED BY (n)").await;
    for (turn, loader) in (1..).zip(&sessions) {
        loader.run("INSERT INTO t SELECT generate_series(1, 30000)").await;
        for session in &sessions {
            let plan = session.rows("EXPLAIN TABLE t").await;
            assert!(plan[0].contains(&format!("rows={}", 30000 * turn)), "{plan:?}");
        }
    }
}

#[tokio::test]
async fn limits_views_and_signals_span_the_coordinators_and_a_failover() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let [leader, first, second] = coordinators(&status);
    let operator = cluster.connect_at(&second).await;
    operator.run("CREATE ROLE analyst LOGIN CONNECTION LIMIT 1; CREATE TABLE t AS SELECT 1 AS n; GRANT SELECT ON t TO analyst").await;
    let log_in = async |host: &str| Session::open(&cluster.dsn_at(host, "analyst")).await;
    let analyst = log_in(&first).await.unwrap();
    let pid = analyst.value("SELECT pg_backend_pid() FROM t").await;
    assert!(log_in(&leader).await.err().unwrap().starts_with("53300"));

    status.one(Role::Coordinator).alone().kill();
    analyst.run("TABLE t").await;
    assert!(log_in(&second).await.err().unwrap().starts_with("53300"));
    let queries = format!("SELECT count(DISTINCT query_id) FROM gp_stat_queries WHERE pid = {pid}");
    assert_eq!(operator.value(&queries).await, "2");

    let await_sleep = async || {
        let state = format!("SELECT query_state FROM pg_stat_activity WHERE pid = {pid}");
        eventually("the analyst sleeps", async || (operator.rows(&state).await == ["running"]).then_some(())).await;
    };
    let cancel = async {
        await_sleep().await;
        assert_eq!(operator.value(&format!("SELECT pg_cancel_backend({pid})")).await, "t");
    };
    assert!(tokio::join!(analyst.error("SELECT pg_sleep(100)"), cancel).0.starts_with("57014"));

    // A load balancer may take a cancel request to any coordinator.
    let cancel = async {
        await_sleep().await;
        let address = cluster.dsn_at(&second, "analyst").parse::<tokio_postgres::Config>().unwrap();
        let socket = tokio::net::TcpStream::connect(("127.0.0.1", address.get_ports()[0])).await.unwrap();
        analyst.cancel_token().cancel_query_raw(socket, tokio_postgres::NoTls).await.unwrap();
    };
    assert!(tokio::join!(analyst.error("SELECT pg_sleep(100)"), cancel).0.starts_with("57014"));

    assert_eq!(operator.value(&format!("SELECT pg_terminate_backend({pid})")).await, "t");
    eventually("its place is free", async || log_in(&second).await.ok()).await;
}

#[tokio::test]
async fn a_coordinators_queries_are_listed_from_the_moment_that_it_is_back() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let [_, away, other] = coordinators(&status);
    let sleeper = status.coordinator_and_supervisor(&away);
    let operator = cluster.connect_at(&other).await;
    operator.run("CREATE TABLE t AS SELECT 1 AS n").await;
    // The leader gives up only a coordinator that has opened its link.
    cluster.connect_at(&away).await.run("SELECT n FROM t").await;
    let times_given_up = || cluster.logs().iter().map(|(_, log)| log.matches("is silent").count()).sum::<usize>();
    for _ in 0..3 {
        let before = times_given_up();
        sleeper.pause();
        eventually("the leader gives it up", async || (times_given_up() > before).then_some(())).await;
        sleep(Duration::from_millis(500)).await;
        sleeper.resume();
        let ask = async || {
            let session = Session::open(&cluster.dsn_at(&away, "ledgerline")).await.ok()?;
            let pid = session.try_rows("SELECT pg_backend_pid() FROM t").await.ok()?.remove(0);
            Some((session, pid))
        };
        let (_session, pid) = eventually("it serves again", ask).await;
        assert_ne!(operator.value(&format!("SELECT count(*) FROM gp_stat_queries WHERE pid = {pid}")).await, "0");
    }
}

#[tokio::test]
async fn one_queue_admits_the_queries_of_all_coordinators_and_forgets_those_of_a_dead_one() {
    let (cluster, _, folder) = crate::loading::cluster_with_folder(3, 1).await;
    crate::loading::write(&folder, "one", "1\n");
    let status = cluster.status().await;
    let [leader, doomed, other] = coordinators(&status);
    let observer = cluster.connect_at(&leader).await;
    observer.run("CREATE EXTERNAL TABLE one (n int) LOCATION ('one') FORMAT 'text'").await;
    // A load of files keeps its memory until it ends. All have one shape, since a load of another would be let past.
    let start_load = |session: Session, seconds: u32| {
        let load = format!("INSERT INTO t (id) SELECT n FROM one, pg_sleep({seconds})");
        tokio::spawn(async move { session.execute(&load, &[]).await })
    };
    let count = async |state: &str| -> usize {
        let sql = format!("SELECT count(*) FROM gp_stat_queries WHERE query LIKE 'INSERT%' AND state = '{state}'");
        observer.value(&sql).await.parse().unwrap()
    };
    let stays_queued = async || {
        count("queued").await > 0 && {
            sleep(Duration::from_secs(2)).await;
            count("queued").await > 0
        }
    };
    let mut loads = 0;
    while !stays_queued().await {
        start_load(cluster.connect_at(&doomed).await, 600);
        loads += 1;
        eventually("it is listed", async || (count("queued").await + count("running").await == loads).then_some(()))
            .await;
        sleep(Duration::from_millis(100)).await;
    }
    let last = start_load(cluster.connect_at(&other).await, 0);
    eventually("it waits for another coordinator's loads", async || (count("queued").await == 2).then_some(())).await;
    sleep(Duration::from_millis(500)).await;
    assert_eq!(count("queued").await, 2);
    let session = cluster.connect_at(&other).await;
    let mut stream = Box::pin(session.copy_in::<_, bytes::Bytes>("COPY t (id) FROM STDIN").await.unwrap());
    futures::SinkExt::send(&mut stream, "1\n".repeat(1 << 20).into()).await.unwrap();

    status.on_host(&doomed).kill();
    let finished = tokio::time::timeout(Duration::from_secs(60), last).await;
    assert_eq!(finished.unwrap().unwrap().unwrap(), 1);
    let finished = tokio::time::timeout(Duration::from_secs(60), stream.as_mut().finish()).await;
    assert_eq!(finished.unwrap().unwrap(), 1 << 20);
}

#[tokio::test]
async fn clients_of_the_balanced_dsn_are_spread_over_the_coordinators() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let dsn = cluster.status().await.balanced_dsn.unwrap();
    let mut coordinators = HashSet::new();
    for _ in 0..60 {
        let (client, connection) = tokio_postgres::connect(&dsn, tokio_postgres::NoTls).await.unwrap();
        tokio::spawn(connection);
        coordinators.insert(client.query_one("SELECT pg_backend_pid() % 3", &[]).await.unwrap().get::<_, i32>(0));
    }
    assert_eq!(coordinators.len(), 3);
}

#[tokio::test]
async fn a_drain_waits_for_a_standbys_transaction_and_ends_only_the_drained_hosts_sessions() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    cluster.connect().await.run("CREATE VIEW v AS SELECT 1").await;
    for drains_the_leader in [true, false] {
        let [leader, first, second] = coordinators(&cluster.await_health().await);
        let mut resident = Resident::settle(&cluster, &second).await;
        let writer = cluster.connect_at(&first).await;
        let drained = if drains_the_leader { leader } else { first };
        // No segment knows of this transaction, so only its coordinator can hold the drain up.
        let dismissed = cluster.connect_at(&drained).await;
        writer.run("BEGIN; DROP VIEW v; CREATE VIEW v AS SELECT 1").await;
        let host = format!("--host={drained}");
        let is_drained = Cell::new(false);
        let drain = async {
            cluster.ledgerline(&["drain", &host]).await.unwrap();
            is_drained.set(true);
        };
        let commit = async {
            sleep(2 * TIDYING).await;
            assert!(!is_drained.get());
            writer.run("COMMIT").await;
        };
        tokio::join!(drain, commit);
        assert!(dismissed.try_rows("SELECT 1").await.is_err());
        assert!(Session::open(&cluster.dsn_at(&drained, "ledgerline")).await.err().unwrap().starts_with("57P03"));
        resident.check().await;
        cluster.ledgerline(&["undrain", &host]).await.unwrap();
    }
}

#[tokio::test]
async fn lock_timeout_ends_a_cluster_that_waits_for_an_update() {
    let (cluster, job, _folder) = crate::loading::cluster_with_folder(3, 1).await;
    let writer = cluster.connect().await;
    job.run("CREATE TABLE unsorted AS SELECT g AS id, 0 AS v FROM generate_series(1, 100) g").await;
    job.run("CREATE INDEX by_id ON unsorted (id); CLUSTER unsorted USING by_id").await;
    // The open UPDATE keeps the background from doing the work first.
    writer.run("BEGIN; UPDATE unsorted SET v = 1 WHERE id = 1").await;
    job.run("INSERT INTO unsorted SELECT 101 - g, 0 FROM generate_series(1, 100) g").await;
    job.run("SET lock_timeout = '100ms'").await;
    assert!(job.error("CLUSTER").await.starts_with("55P03"));
}
