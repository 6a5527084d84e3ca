//! Advisory locks and exported snapshots are the whole cluster's, whichever coordinators the sessions are on.

use futures::future::join_all;
use testbed::{Cluster, Session, eventually, sqlstate};
use tokio::time::sleep;

use crate::LEDGERLINE;
use crate::sessions::{TIDYING, coordinators};

/// A session on the leader, and one on each standby.
async fn three_sessions() -> (Cluster, [Session; 3]) {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let [leader, first, second] = coordinators(&cluster.status().await);
    let sessions =
        [cluster.connect_at(&leader).await, cluster.connect_at(&first).await, cluster.connect_at(&second).await];
    sessions[0].run("CREATE TABLE a AS SELECT i AS id, 0 AS n FROM generate_series(1, 100) i").await;
    (cluster, sessions)
}

/// Whether each of the locks 1, 2 and 3 is free.
async fn free(session: &Session) -> String {
    session
        .value("SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2), pg_try_advisory_xact_lock(3)")
        .await
}

#[tokio::test]
async fn an_advisory_lock_lets_one_session_at_a_time_read_and_write() {
    let (_cluster, sessions) = three_sessions().await;
    let count = async |session: &Session| {
        for round in 0..20 {
            let (take, give_back) = match round % 2 {
                0 => ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"),
                _ => ("BEGIN; SELECT pg_advisory_xact_lock(1)", "COMMIT"),
            };
            session.run(take).await;
            let seen = session.value("SELECT max(n) FROM a").await;
            session.run(&format!("INSERT INTO a VALUES (0, {seen} + 1)")).await;
            session.run(give_back).await;
        }
    };
    join_all(sessions.iter().map(count)).await;
    assert_eq!(sessions[0].value("SELECT max(n) FROM a").await, "60");
}

#[tokio::test]
async fn advisory_locks_end_with_their_savepoint_transaction_or_session() {
    let (_cluster, [other, holder, waiter]) = three_sessions().await;
    holder
        .run(
            "BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT s; SELECT pg_advisory_xact_lock(2), pg_advisory_lock(3)",
        )
        .await;
    assert_eq!(free(&other).await, "f|f|f");
    holder.run("ROLLBACK TO s").await;
    assert_eq!(free(&other).await, "f|t|f");
    holder.run("ROLLBACK; SELECT pg_advisory_lock_shared(3), pg_advisory_unlock(3)").await;
    assert_eq!(free(&other).await, "t|t|f");
    assert_eq!(other.value("SELECT pg_try_advisory_xact_lock_shared(3), pg_try_advisory_xact_lock(0, 3)").await, "t|t");

    // A wait that was given up leaves nothing behind.
    waiter.run("SELECT pg_advisory_lock(1); SET lock_timeout = '50ms'").await;
    assert!(waiter.error("SELECT pg_advisory_lock(3)").await.starts_with("55P03"));
    waiter.run("RESET lock_timeout; SET statement_timeout = '1s'").await;
    assert!(waiter.error("SELECT pg_advisory_lock(3)").await.starts_with("57014"));
    drop(holder);
    eventually("the lock ends with its session", async || (free(&other).await == "f|t|t").then_some(())).await;
}

#[tokio::test]
async fn a_deadlock_between_an_advisory_lock_and_a_table_lock_is_found() {
    let (_cluster, [_, first, second]) = three_sessions().await;
    first.run("SELECT pg_advisory_lock(1)").await;
    second.run("BEGIN; UPDATE a SET n = 2").await;
    let update = async {
        let outcome = first.try_rows("UPDATE a SET n = 1").await;
        first.run("SELECT pg_advisory_unlock_all()").await;
        outcome
    };
    match tokio::join!(update, second.try_rows("SELECT pg_advisory_lock(1)")) {
        (Ok(_), Err(error)) | (Err(error), Ok(_)) => assert_eq!(sqlstate(&error), Some("40P01")),
        outcomes => panic!("{outcomes:?}"),
    }
}

#[tokio::test]
async fn advisory_locks_pass_from_each_drained_leader_to_the_next() {
    let (cluster, [of_leader, first, second]) = three_sessions().await;
    let hosts = coordinators(&cluster.status().await);
    of_leader.run("SELECT pg_advisory_lock(3)").await;
    first.run("SELECT pg_advisory_lock(1), pg_advisory_lock_shared(2)").await;
    second.run("SELECT pg_advisory_lock(4), pg_advisory_lock_shared(2)").await;
    // The sessions are idle through two handovers, after which one of them is left.
    let mut drained = Vec::new();
    for _ in 0..2 {
        let [leader, ..] = coordinators(&cluster.await_health().await);
        let host = format!("--host={leader}");
        cluster.ledgerline(&["drain", &host]).await.unwrap();
        cluster.ledgerline(&["undrain", &host]).await.unwrap();
        drained.push(leader);
    }
    let (holder, own, other) = if drained.contains(&hosts[1]) { (second, 4, 1) } else { (first, 1, 4) };
    let rival = cluster.connect().await;
    let is_free = async |key: u32| rival.value(&format!("SELECT pg_try_advisory_xact_lock({key})")).await == "t";
    for key in [3, other] {
        eventually("a drained session's lock is free", async || is_free(key).await.then_some(())).await;
    }
    assert!(!is_free(own).await && !is_free(2).await);
    holder.run(&format!("INSERT INTO a VALUES (0, 0); SELECT pg_advisory_unlock({own}), pg_advisory_lock(5)")).await;
    assert!(is_free(own).await && !is_free(2).await && !is_free(5).await);
    drop(holder);
    eventually("the locks end with their session", async || is_free(2).await.then_some(())).await;
}

#[tokio::test]
async fn a_session_does_nothing_more_once_its_advisory_lock_was_lost() {
    let (cluster, [other, of_session, _]) = three_sessions().await;
    let status = cluster.status().await;
    let [_, standby, _] = coordinators(&status);
    let of_transaction = cluster.connect_at(&standby).await;
    of_session.run("SELECT pg_advisory_lock(1)").await;
    of_transaction.run("BEGIN; SELECT pg_advisory_xact_lock(2)").await;
    status.coordinator_and_supervisor(&standby).pause();
    other.run("SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)").await;
    status.coordinator_and_supervisor(&standby).resume();

    assert!(of_session.error("INSERT INTO a VALUES (0, 0)").await.starts_with("57P01"));
    assert!(of_transaction.error("INSERT INTO a VALUES (0, 0)").await.starts_with("40001"));
    of_transaction.run("ROLLBACK").await;
    assert_eq!(free(&of_transaction).await, "t|t|t");
    assert_eq!(other.value("SELECT count(*) FROM a").await, "100");
}

#[tokio::test]
async fn an_imported_snapshot_outlasts_its_exporter_and_compaction() {
    let (cluster, [on_leader, exporter, on_standby]) = three_sessions().await;
    let beside = cluster.connect_at(&coordinators(&cluster.status().await)[1]).await;
    exporter.run("BEGIN; INSERT INTO a VALUES (0, 7)").await;
    let name = exporter.value("SELECT pg_export_snapshot()").await;
    on_leader.run("UPDATE a SET n = 5; CREATE TABLE later (id int)").await;
    let import = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'");
    let importers = [&on_leader, &on_standby, &beside];
    for importer in importers {
        importer.run(&import).await;
    }
    exporter.run("COMMIT").await;
    exporter.run("VACUUM a").await;
    exporter.run("DROP TABLE a").await;
    sleep(TIDYING).await;
    for importer in importers {
        assert_eq!(importer.value("SELECT count(*), sum(n), to_regclass('later') IS NULL FROM a").await, "100|0|t");
        assert!(importer.error(&format!("COMMIT; {import}")).await.starts_with("22023"));
    }
    cluster.assert_nothing_panicked();
}
