//! A new leader inherits the other coordinators' transactions, with their locks.

use std::cell::Cell;

use futures::future::join_all;
use testbed::{Cluster, Processes, Role, Session, Status, eventually};

use crate::LEDGERLINE;
use crate::sessions::coordinators;

async fn await_count(observer: &Session, condition: &str, count: usize) {
    let query = format!("SELECT count(*) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND {condition}");
    eventually(condition, async || (observer.value(&query).await == count.to_string()).then_some(())).await;
}

async fn await_next_term(cluster: &Cluster, before: &Status) {
    cluster.await_status("another term has begun", |now| now.term > before.term && now.takes_writes).await;
}

/// Each of ten transactions has something else that only the leader knew of.
async fn ten_transactions_and_a_long_write_commit_through(lose: impl Fn(&Processes)) {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let status = cluster.await_health().await;
    let [leader, first, second] = coordinators(&status);
    let observer = cluster.connect_at(&first).await;
    observer.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 20), 0").await;
    observer.run("CREATE TABLE whole AS SELECT 0 AS n; CREATE TABLE locked (n int); CREATE SEQUENCE old").await;
    let beginnings = [
        "UPDATE t SET n = n + 1 WHERE id = 1",
        "SELECT * FROM t WHERE id = 2 FOR UPDATE",
        "INSERT INTO t VALUES (100, 1)",
        "UPDATE whole SET n = n + 1",
        "LOCK TABLE locked",
        "CREATE VIEW made AS SELECT 1; CREATE ROLE made",
        "SELECT pg_advisory_xact_lock(7), pg_advisory_lock(8)",
        "CREATE TABLE serials (id serial); INSERT INTO serials DEFAULT VALUES; CREATE SEQUENCE moved; SELECT setval('moved', 50)",
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE id = 3",
        "UPDATE t SET n = 1 WHERE id = 4; SAVEPOINT s; UPDATE t SET n = 1 WHERE id = 5",
    ];
    let sessions = join_all((0..10).map(|n| cluster.connect_at([&first, &second][n % 2]))).await;
    for (session, beginning) in sessions.iter().zip(beginnings) {
        session.run(&format!("BEGIN; {beginning}")).await;
    }
    let waiter = cluster.connect_at(&second).await;
    let builder = cluster.connect_at(&second).await;
    let meanwhile = async {
        await_count(&observer, "wait_event_type = 'Lock'", 1).await;
        await_count(&observer, "query LIKE 'CREATE TABLE built%' AND query_state = 'running'", 1).await;
        lose(&status.on_host(&leader));
        await_next_term(&cluster, &status).await;

        observer.run("SET lock_timeout = 20").await;
        for rival in [
            "UPDATE t SET n = 9 WHERE id = 2",
            "INSERT INTO t VALUES (100, 2)",
            "UPDATE whole SET n = 9",
            "INSERT INTO locked VALUES (1)",
            "SELECT pg_advisory_lock(7)",
            "SELECT pg_advisory_lock(8)",
            "DELETE FROM t WHERE id = 3",
            "DELETE FROM t WHERE id = 5",
        ] {
            let error = observer.error(rival).await;
            assert!(error.starts_with("55P03"), "{rival}: {error}");
        }
        sessions[9].run("ROLLBACK TO s").await;
        observer.run("UPDATE t SET n = 2 WHERE id IN (5, 6)").await;
        assert!(observer.error("DELETE FROM t WHERE id = 4").await.starts_with("55P03"));
        observer.run("CREATE VIEW later AS SELECT 2; CREATE ROLE later; SELECT nextval('old')").await;
        sessions[7].run("INSERT INTO serials DEFAULT VALUES").await;
        join_all(sessions.iter().map(|session| session.run("COMMIT"))).await;
    };
    let build = "CREATE TABLE built AS SELECT id, count(*) FROM t, generate_series(1, 3000) a, generate_series(1, 1000) b \
        WHERE md5((id + a * b)::text) <> '' GROUP BY id";
    tokio::join!(waiter.run("UPDATE t SET n = n + 10 WHERE id = 1"), builder.run(build), meanwhile);

    let changed = observer.rows("SELECT id, n FROM t WHERE n > 0 OR id = 3 ORDER BY id").await;
    assert_eq!(changed, ["1|11", "4|1", "5|2", "6|2", "100|1"]);
    assert_eq!(observer.value("SELECT count(*), sum(count) FROM built").await, "20|60000000");
    let rest = "SELECT (TABLE whole), (TABLE made), (TABLE later), nextval('moved'), count(DISTINCT id) FROM serials";
    assert_eq!(observer.value(rest).await, "1|1|2|51|2");
    assert_eq!(sessions[6].value("SELECT pg_advisory_unlock(8)").await, "t");
    assert_eq!(observer.value("SELECT count(*) FROM pg_locks").await, "0");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn transactions_outlast_a_leader_whose_host_is_killed() {
    ten_transactions_and_a_long_write_commit_through(Processes::kill).await;
}

#[tokio::test]
async fn transactions_outlast_a_leader_whose_host_is_paused() {
    ten_transactions_and_a_long_write_commit_through(Processes::pause).await;
}

/// A statement that calls `set_config` is never run again, so this one can only end by going on.
#[tokio::test]
async fn a_write_that_is_running_goes_on_under_the_next_leader() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.await_health().await;
    let [_, standby, other] = coordinators(&status);
    let writer = cluster.connect_at(&standby).await;
    let observer = cluster.connect_at(&other).await;
    writer.run("CREATE TABLE t AS SELECT generate_series(1, 30) AS n").await;
    let lose_the_leader = async {
        await_count(&observer, "query LIKE 'CREATE TABLE built%' AND query_state = 'running'", 1).await;
        status.one(Role::Coordinator).alone().kill();
        await_next_term(&cluster, &status).await;
    };
    let build =
        "CREATE TABLE built AS SELECT n, pg_sleep(0.2)::text AS slept, set_config('a.b', n::text, false) FROM t";
    tokio::join!(writer.run(build), lose_the_leader);
    assert_eq!(observer.value("SELECT count(*), sum(n) FROM built").await, "30|465");
}

#[tokio::test]
async fn a_coordinator_that_the_last_leader_had_given_up_on_passes_on_nothing() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.await_health().await;
    let [leader, away, other] = coordinators(&status);
    let [commits, goes_on, locks, defines, waits] =
        join_all([(); 5].map(|()| cluster.connect_at(&away))).await.try_into().ok().unwrap();
    let winner = cluster.connect_at(&other).await;
    winner.run("CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE u AS SELECT 0 AS n").await;
    commits.run("BEGIN; UPDATE t SET n = n + 1").await;
    goes_on.run("BEGIN; INSERT INTO t VALUES (100); SAVEPOINT s").await;
    locks.run("BEGIN; LOCK TABLE u").await;
    defines.run("BEGIN; CREATE VIEW lost AS SELECT 1").await;
    let give_up = async {
        await_count(&winner, "wait_event_type = 'Lock'", 1).await;
        status.coordinator_and_supervisor(&away).pause();
        winner.run("UPDATE t SET n = n + 10; UPDATE u SET n = 1").await;
        // The sleeper never hears from this leader that it has lost its locks.
        status.coordinator_and_supervisor(&leader).pause();
        status.coordinator_and_supervisor(&away).resume();
    };
    let (waited, ()) = tokio::join!(waits.error("UPDATE t SET n = n + 1000"), give_up);
    assert!(waited.starts_with("40001"), "{waited}");

    // The new leader knows none of their locks, and gives out their ids again.
    waits.run("CREATE VIEW kept AS SELECT 1").await;
    for (session, statement) in
        [(&commits, "COMMIT"), (&goes_on, "TABLE t"), (&locks, "SELECT 1"), (&defines, "COMMIT")]
    {
        let error = session.error(statement).await;
        assert!(error.starts_with("40001"), "{statement}: {error}");
    }
    assert!(goes_on.error("ROLLBACK TO s; COMMIT").await.starts_with("40001"));
    for session in [commits, goes_on, locks, defines] {
        assert_eq!(session.value("ROLLBACK; SELECT * FROM t, u").await, "10|1");
    }
}

/// A `setval` is never sent twice, so no handover may come while one is in flight.
#[tokio::test]
async fn a_drain_fails_no_setval_of_a_transaction_that_it_does_not_wait_for() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.await_health().await;
    let [leader, first, second] = coordinators(&status);
    let setters = join_all([&first, &second, &first, &second].map(|host| cluster.connect_at(host))).await;
    for (number, setter) in setters.iter().enumerate() {
        setter.run(&format!("CREATE SEQUENCE s{number}")).await;
        setter.run(&format!("BEGIN; CREATE VIEW v{number} AS SELECT 1")).await;
    }
    let has_moved = Cell::new(false);
    let keep_setting = async |(number, setter): (usize, &Session)| {
        while !has_moved.get() {
            setter.run(&format!("SELECT setval('s{number}', 5)")).await;
        }
        setter.run("COMMIT").await;
    };
    let hand_over = async {
        await_next_term(&cluster, &status).await;
        has_moved.set(true);
    };
    let drain = async { cluster.ledgerline(&["drain", "--host", &leader]).await.unwrap() };
    tokio::join!(join_all(setters.iter().enumerate().map(keep_setting)), hand_over, drain);
}
