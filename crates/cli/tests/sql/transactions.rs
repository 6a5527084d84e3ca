//! What sessions that run at the same time see of each other.

use futures::future::join_all;
use testbed::{Cluster, Reply, Session, Wire, eventually, sqlstate};

use crate::LEDGERLINE;

async fn two_sessions() -> (Cluster, Session, Session) {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (first, second) = (cluster.connect_at("h1").await, cluster.connect().await);
    first.run("CREATE TABLE a AS SELECT i AS id, 0 AS n FROM generate_series(1, 100) i; CREATE TABLE b AS SELECT * FROM a").await;
    (cluster, first, second)
}

#[tokio::test]
async fn concurrent_updates_lose_nothing() {
    let (cluster, session, _) = two_sessions().await;
    let clerk = async |_| {
        let clerk = cluster.connect().await;
        for _ in 0..25 {
            clerk.run("UPDATE a SET n = n + 1").await;
        }
    };
    join_all((0..8).map(clerk)).await;
    assert_eq!(session.value("SELECT count(*), min(n), max(n) FROM a").await, "100|200|200");
}

#[tokio::test]
async fn a_deadlock_fails_one_transaction_and_the_other_commits() {
    let (_cluster, first, second) = two_sessions().await;
    first.run("BEGIN; UPDATE a SET n = 1").await;
    second.run("BEGIN; UPDATE b SET n = 2").await;
    let outcomes =
        tokio::join!(first.try_rows("UPDATE b SET n = 1; COMMIT"), second.try_rows("UPDATE a SET n = 2; COMMIT"));
    let (winner, error) = match outcomes {
        (Ok(_), Err(error)) => (first, error),
        (Err(error), Ok(_)) => (second, error),
        outcomes => panic!("{outcomes:?}"),
    };
    assert_eq!(sqlstate(&error), Some("40P01"));
    assert_eq!(winner.value("SELECT count(DISTINCT n), min(n) > 0 FROM (TABLE a UNION ALL TABLE b) t").await, "1|t");
}

#[tokio::test]
async fn repeatable_read_keeps_its_snapshot_through_compaction_and_refuses_a_lost_update() {
    let (_cluster, reader, writer) = two_sessions().await;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM b").await;
    writer.run("UPDATE a SET n = 5; DROP TABLE b").await;
    writer.run("VACUUM a").await;
    assert_eq!(reader.value("SELECT count(*), sum(a.n) FROM a JOIN b USING (id)").await, "100|0");
    // A conflict is no failover: to run the statement again on the same snapshot would only use up this time.
    reader.run("SET statement_timeout = '30s'").await;
    let refusal = reader.error("UPDATE a SET n = n + 1; COMMIT").await;
    assert!(refusal.starts_with("40001"), "{refusal}");
    assert_eq!(writer.value("SELECT count(*), sum(n) FROM a").await, "100|500");
}

#[tokio::test]
async fn lock_table_does_not_fix_the_snapshot_of_repeatable_read() {
    let (_cluster, locker, writer) = two_sessions().await;
    locker.run("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE b").await;
    writer.run("UPDATE a SET n = 5; ALTER TABLE a ADD COLUMN m int").await;
    locker.run("LOCK TABLE a; UPDATE a SET n = n + 1; COMMIT").await;
    assert_eq!(writer.value("SELECT sum(n) FROM a").await, "600");
}

#[tokio::test]
async fn going_back_to_a_savepoint_frees_the_locks_taken_since_and_no_others() {
    let (_cluster, first, second) = two_sessions().await;
    second.run("SET lock_timeout = '100ms'").await;
    first.run("BEGIN; INSERT INTO a VALUES (0, 0); SAVEPOINT s; DELETE FROM a; TRUNCATE b; ROLLBACK TO s").await;
    second.run("UPDATE a SET n = 1; UPDATE b SET n = 1").await;
    assert!(second.error("TRUNCATE a").await.starts_with("55P03"));

    // After an error there is nowhere to go but back, so the locks do not wait to be told.
    first.error("DELETE FROM a; SELECT 1 / 0").await;
    second.run("UPDATE a SET n = n + 1").await;
    first.run("ROLLBACK TO s; UPDATE a SET n = n + 1; COMMIT").await;
    assert_eq!(second.value("SELECT count(*), sum(n) FROM a").await, "101|301");
}

#[tokio::test]
async fn vacuum_does_not_wait_for_a_lock_that_its_own_query_string_holds() {
    let (_cluster, session, _) = two_sessions().await;
    session.run("SET statement_timeout = '30s'; DELETE FROM a WHERE id % 2 = 0").await;
    let refusal = session.error("UPDATE a SET n = 1; VACUUM a").await;
    assert!(refusal.starts_with("25001"), "{refusal}");
}

#[tokio::test]
async fn a_table_swapped_in_by_two_renames_is_never_missing_or_half_built() {
    let (_cluster, builder, reader) = two_sessions().await;
    let swap = async {
        for _ in 0..20 {
            builder.run("BEGIN; CREATE TABLE fresh AS SELECT id, n + 1 AS n FROM a").await;
            builder.run("ALTER TABLE a RENAME TO stale; ALTER TABLE fresh RENAME TO a; DROP TABLE stale; COMMIT").await;
        }
    };
    let read = async {
        while reader.value("SELECT max(n) FROM a").await != "20" {
            assert_eq!(reader.value("SELECT count(*), count(DISTINCT n) FROM a").await, "100|1");
        }
    };
    tokio::join!(swap, read);
}

#[tokio::test]
async fn a_temporary_table_is_private_and_goes_with_its_session() {
    let (_cluster, owner, other) = two_sessions().await;
    owner.run("CREATE TEMPORARY TABLE mine AS SELECT 1 AS n").await;
    assert!(other.error("SELECT * FROM mine").await.starts_with("42P01"));
    let qualified = format!("SELECT * FROM pg_temp_{}.mine", owner.value("SELECT pg_backend_pid()").await);
    drop(owner);
    let is_gone = |error: &tokio_postgres::Error| matches!(sqlstate(error), Some("42P01" | "3F000"));
    eventually("the table is dropped", async || other.try_rows(&qualified).await.err().filter(is_gone)).await;
}

#[tokio::test]
async fn dropping_a_sessions_temporary_views_does_not_fail_a_drop_that_cascades_to_them() {
    let (_cluster, owner, other) = two_sessions().await;
    owner.run("CREATE TEMP VIEW of_a AS SELECT * FROM a").await;
    other.run("BEGIN; DROP TABLE a CASCADE").await;
    let commit_later = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        other.run("COMMIT").await;
    };
    tokio::join!(owner.run("DISCARD ALL"), commit_later);
    assert_eq!(other.value("SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp'").await, "0");
}

#[tokio::test]
async fn a_schema_is_not_dropped_from_under_a_new_view_that_names_it() {
    const CREATE: &str = "CREATE VIEW v AS SELECT 's'::regnamespace::text AS name";
    let (_cluster, first, second) = two_sessions().await;
    let refusal = async |sql: &str| sqlstate(&second.try_rows(sql).await.unwrap_err()).unwrap().to_owned();
    for (earlier, later, refused_with) in [(CREATE, "DROP SCHEMA s", "2BP01"), ("DROP SCHEMA s", CREATE, "3F000")] {
        first.run("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s").await;
        first.run(&format!("BEGIN; {earlier}")).await;
        let commit_later = async {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            first.run("COMMIT").await;
        };
        assert_eq!(tokio::join!(refusal(later), commit_later).0, refused_with);

        first.run("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s").await;
        second.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        first.run(earlier).await;
        assert_eq!(refusal(later).await, "40001");
        second.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_session_can_drop_hundreds_of_temporary_relations() {
    let (_cluster, owner, other) = two_sessions().await;
    owner.run(&(0..300).map(|number| format!("CREATE TEMP VIEW v{number} AS SELECT 1;")).collect::<String>()).await;
    owner.run("DISCARD ALL").await;
    assert_eq!(other.value("SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp'").await, "0");
}

#[tokio::test]
async fn temporary_views_that_outlive_a_cancelled_discard_go_with_the_next() {
    let (_cluster, owner, other) = two_sessions().await;
    owner.run("CREATE TEMP VIEW of_a AS SELECT * FROM a; SET statement_timeout = '1s'").await;
    other.run("BEGIN; DROP TABLE a CASCADE").await;
    assert!(owner.try_rows("DISCARD ALL").await.is_err());
    other.run("ROLLBACK").await;
    owner.run("DISCARD ALL").await;
    assert_eq!(other.value("SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp'").await, "0");
}

#[tokio::test]
async fn another_session_can_look_up_what_became_of_a_transaction() {
    let (_cluster, writer, other) = two_sessions().await;
    for (ending, outcome) in [("COMMIT", "committed"), ("ROLLBACK", "aborted")] {
        let id = writer.value("BEGIN; DELETE FROM a; SELECT pg_current_xact_id()").await;
        let status = format!("SELECT pg_xact_status('{id}')");
        assert_eq!(other.value(&status).await, "in progress");
        writer.run(ending).await;
        assert_eq!(other.value(&status).await, outcome);
        assert_eq!(other.value(&format!("SELECT pg_xact_status('{id}'::xid8)")).await, outcome);
    }
}

#[tokio::test]
async fn copy_freeze_needs_a_table_that_is_new_since_the_last_savepoint() {
    let (cluster, _, _) = two_sessions().await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    for (before, expected) in [
        ("SELECT", Some("55000")),
        ("TRUNCATE a", Some("55000")),
        ("ALTER TABLE b ADD c int", Some("55000")),
        ("TRUNCATE b; SAVEPOINT s", Some("55000")),
        ("SAVEPOINT s; TRUNCATE b; ROLLBACK TO s", Some("55000")),
        ("TRUNCATE b", None),
        ("SAVEPOINT s; TRUNCATE b; RELEASE s", None),
        ("DROP TABLE b; CREATE TABLE b (id int); ALTER TABLE b ADD n int", None),
    ] {
        wire.query(&format!("BEGIN; {before}")).await;
        let mut replies = wire.query("COPY b FROM STDIN (FREEZE)").await;
        if matches!(replies.last(), Some(Reply::Other('G', _))) {
            wire.send('c', &[]).await;
            replies = wire.until_ready().await;
        }
        let error = replies.iter().find_map(|reply| match reply {
            Reply::Error { code, .. } => Some(code.as_str()),
            _ => None,
        });
        assert_eq!(error, expected, "{before}");
        wire.query("ROLLBACK").await;
    }
}
