//! A whole mirror may answer reads, and its readers are as safe as a primary's.

use std::pin::Pin;

use futures::{StreamExt, TryStreamExt};
use model::ByteSize;
use testbed::{Cluster, Role, Session, eventually};
use tokio_postgres::RowStream;

use crate::LEDGERLINE;
use crate::copies::{CHECK, after_loads, copy, loaded_cluster};
use crate::loading::reconfigure;
use crate::workload::Workload;

const FORCE: &str = "SET ledgerline.force_mirrors = on";

async fn reads_a_mirror(session: &Session, sql: &str) -> bool {
    session.rows(&format!("EXPLAIN (ANALYZE, RULES) {sql}")).await.concat().contains("mirror_reads")
}

/// Starts a read of `t` on the mirrors that takes some eight seconds, and takes a row so that it cannot be run again.
async fn begin_slow_read(session: &Session) -> Pin<Box<RowStream>> {
    session.run(FORCE).await;
    let slow = "SELECT repeat(hash, 8) FROM t WHERE pg_sleep(0.00025 + n * 0) IS NOT NULL";
    let mut rows = Box::pin(session.query_raw(slow, [0; 0]).await.unwrap());
    rows.try_next().await.unwrap();
    rows
}

async fn count_rows(rows: Pin<Box<RowStream>>) -> Result<u64, tokio_postgres::Error> {
    rows.try_fold(1, async |count, _| Ok(count + 1)).await
}

#[tokio::test]
async fn a_transaction_reads_mirrors_only_until_it_writes() {
    let (_cluster, session) = loaded_cluster(2).await;
    session.run(&format!("{FORCE}; BEGIN")).await;
    assert!(reads_a_mirror(&session, CHECK).await);
    assert!(!reads_a_mirror(&session, "INSERT INTO t SELECT * FROM t").await);
    assert!(!reads_a_mirror(&session, CHECK).await);
    assert_eq!(session.value(CHECK).await, after_loads(2));
    session.run("COMMIT").await;
    assert_eq!(session.value(CHECK).await, after_loads(2));
    assert!(reads_a_mirror(&session, CHECK).await);
}

#[tokio::test]
async fn a_busy_hosts_reads_move_to_its_mirror_unasked() {
    let (cluster, _) = loaded_cluster(2).await;
    // With a worker for each client, as on a large machine, the host would not be busy.
    let session = reconfigure(&cluster, |config| config.threads_per_segment = Some(2)).await;
    session.run("CREATE TABLE lopsided AS SELECT 1 AS one, hash FROM t DISTRIBUTED BY (one)").await;
    let sql = "SELECT max(md5(repeat(hash, 4))) FROM lopsided";
    let client = async |_| {
        let session = cluster.connect().await;
        eventually("a mirror answers", async || reads_a_mirror(&session, sql).await.then_some(())).await;
    };
    futures::stream::iter(0..8).map(client).buffer_unordered(8).next().await;
}

#[tokio::test]
async fn a_young_read_leaves_a_silent_host_without_waiting_for_the_failover() {
    let (cluster, session) = loaded_cluster(4).await;
    // A kept answer would read no host.
    session.run("SET ledgerline.reuse = 'check'").await;
    // On a busy machine the leader is slower to suspect a host, and the read may no longer be young by then.
    eventually("a read starts again on the other copies", async || {
        let host = cluster.await_health().await.on_host("h3");
        assert_eq!(session.value(CHECK).await, after_loads(1));
        host.pause();
        assert_eq!(session.value(CHECK).await, after_loads(1));
        host.resume();
        cluster.logs().iter().any(|(_, log)| log.contains("a host has fallen silent")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_tail_never_answers() {
    let (cluster, session) = loaded_cluster(3).await;
    // A tail fetches one file at once, and at this rate no more.
    session.run("CREATE TABLE u AS SELECT * FROM t DISTRIBUTED BY (n)").await;
    let session = reconfigure(&cluster, |config| config.backfill_rate = ByteSize(1)).await;
    let home = session.value("SELECT gp_segment_id FROM t WHERE n = 1").await.parse().unwrap();
    let lookup = "SELECT hash FROM t WHERE n = 1";
    session.run(FORCE).await;
    assert!(reads_a_mirror(&session, lookup).await);

    // The mirror comes back at home, with an empty disk.
    let status = cluster.status().await;
    let mirror = copy(&status, home, Role::Mirror);
    mirror.alone().pause();
    std::fs::remove_dir_all(&mirror.dir).unwrap();
    mirror.alone().kill();
    eventually("a tail takes writes", async || session.try_rows("INSERT INTO u VALUES (1, '')").await.ok()).await;
    assert!(!reads_a_mirror(&session, lookup).await);
    assert_eq!(session.value(CHECK).await, after_loads(1));
}

#[tokio::test]
async fn a_reader_on_mirrors_outlasts_compaction_a_lost_primary_and_a_drain() {
    let (cluster, session) = loaded_cluster(3).await;
    let status = cluster.status().await;
    let leader = &status.one(Role::Coordinator).host;
    let direct = cluster.dsn_via(model::CoordinatorId(leader[1..].parse().unwrap()));
    let reader = Session::open(&direct).await.unwrap();
    let rest = tokio::spawn(count_rows(begin_slow_read(&reader).await));

    session.run("DELETE FROM t WHERE n % 2 = 0").await;
    session.run("VACUUM t").await;
    // Nothing but the reader keeps this host's mirror in its role once the drain has begun.
    let host = &status.one(Role::Standby).host;
    cluster.ledgerline(&["drain", "--host", host, "--timeout=60"]).await.unwrap();
    cluster.status().await.on_host(host).kill();
    assert_eq!(rest.await.unwrap().unwrap(), 100_000);

    cluster.up().await;
    cluster.ledgerline(&["undrain", "--host", host, "--timeout=60"]).await.unwrap();
    let is_at_home = |now: &testbed::Status| now.healthy && copy(now, 0, Role::Primary).host == "h0";
    let status = cluster.await_status("segment 0 is at home", is_at_home).await;
    let rest = tokio::spawn(count_rows(begin_slow_read(&reader).await));
    copy(&status, 0, Role::Primary).alone().kill();
    assert_eq!(rest.await.unwrap().unwrap(), 50_000);
}

#[tokio::test]
async fn a_result_that_loses_its_mirror_halfway_fails_and_is_never_short() {
    let (cluster, session) = loaded_cluster(3).await;
    let mirror = copy(&cluster.status().await, 0, Role::Mirror).alone();
    let rows = begin_slow_read(&session).await;
    mirror.pause();
    let error = count_rows(rows).await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!((error.code().code(), error.message()), ("40001", "segment 0 lost its mirror"));
}

#[tokio::test]
async fn readers_on_mirrors_do_not_notice_kills_pauses_or_an_old_disk() {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    cluster.connect().await.run("ALTER ROLE ledgerline SET ledgerline.force_mirrors = on").await;
    let mut workload = Workload::start(&cluster).await;
    assert!(reads_a_mirror(&cluster.connect().await, "SELECT count(*) FROM entries").await);

    for role in [Role::Mirror, Role::Primary] {
        cluster.await_health().await.one(role).alone().kill();
        workload.await_progress().await;
    }
    let mirror = cluster.await_health().await.one(Role::Mirror).alone();
    mirror.pause();
    workload.await_progress().await;
    mirror.resume();

    let dir = cluster.dir().join("h3");
    let host = cluster.await_health().await.on_host("h3");
    host.pause();
    cluster.back_up(&dir, "old");
    host.resume();
    workload.await_progress().await;
    cluster.await_health().await.on_host("h3").kill();
    workload.await_progress().await;
    cluster.restore(&dir, "old");
    cluster.up().await;
    cluster.await_health().await;
    workload.await_progress().await;

    assert_eq!(workload.finish(&cluster).await.read_errors, Vec::<String>::new());
    cluster.await_health().await.assert_within_memory_caps();
}
