//! Any one process or host may be killed or paused under load, and may come back with any disk.

use std::fs;

use testbed::{Cluster, Role, Status, eventually};

use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;
use crate::workload::{Experience, Workload};

/// The one host of four that has no coordinator.
const SEGMENT_HOST: &str = "h3";

enum Disk {
    Intact,
    Old,
    Empty,
}

async fn busy_cluster() -> (Cluster, Workload, Status) {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    let workload = Workload::start(&cluster).await;
    let status = cluster.status().await;
    (cluster, workload, status)
}

async fn recover(cluster: Cluster, mut workload: Workload) -> Experience {
    cluster.await_health().await;
    workload.await_progress().await;
    let experience = workload.finish(&cluster).await;
    cluster.await_health().await.assert_within_memory_caps();
    assert_mirrors_equal_primaries(&cluster).await;
    experience
}

async fn kill_one(role: Role) -> Experience {
    let (cluster, mut workload, _) = busy_cluster().await;
    for _ in 0..3 {
        cluster.await_health().await.one(role).alone().kill();
        workload.await_progress().await;
    }
    if matches!(role, Role::Primary | Role::Mirror) {
        let is_explained = cluster.logs().iter().any(|(_, log)| log.contains("is to lose its role: "));
        assert!(is_explained, "no log says why a copy lost its role");
    }
    recover(cluster, workload).await
}

async fn pause(choose: impl Fn(&Status) -> testbed::Processes) -> Experience {
    let (cluster, mut workload, status) = busy_cluster().await;
    choose(&status).pause();
    workload.await_progress().await;
    choose(&status).resume();
    recover(cluster, workload).await
}

async fn lose_host(choose: impl Fn(&Status) -> &str, disk: Disk) -> Experience {
    let (cluster, mut workload, status) = busy_cluster().await;
    let (host, dir) = (status.on_host(choose(&status)), cluster.dir().join(choose(&status)));
    if let Disk::Old = disk {
        host.pause();
        cluster.back_up(&dir, "old");
        host.resume();
        workload.await_progress().await;
    }
    cluster.await_health().await.on_host(choose(&status)).kill();
    workload.await_progress().await;
    match disk {
        Disk::Intact => {}
        Disk::Old => cluster.restore(&dir, "old"),
        Disk::Empty => fs::remove_dir_all(&dir).unwrap(),
    }
    cluster.up().await;
    recover(cluster, workload).await
}

fn leaders_host(status: &Status) -> &str {
    &status.one(Role::Coordinator).host
}

#[track_caller]
fn assert_readers_saw_nothing(experience: Experience) {
    assert_eq!(experience.read_errors, Vec::<String>::new());
}

#[tokio::test]
async fn readers_do_not_notice_a_killed_primary() {
    assert_readers_saw_nothing(kill_one(Role::Primary).await);
}

#[tokio::test]
async fn readers_do_not_notice_a_killed_mirror() {
    assert_readers_saw_nothing(kill_one(Role::Mirror).await);
}

#[tokio::test]
async fn readers_do_not_notice_a_killed_standby() {
    assert_readers_saw_nothing(kill_one(Role::Standby).await);
}

#[tokio::test]
async fn work_resumes_after_the_leader_is_killed() {
    kill_one(Role::Coordinator).await;
}

#[tokio::test]
async fn readers_do_not_notice_a_paused_primary() {
    assert_readers_saw_nothing(pause(|status| status.one(Role::Primary).alone()).await);
}

#[tokio::test]
async fn commits_go_round_a_paused_mirror() {
    assert_readers_saw_nothing(pause(|status| status.one(Role::Mirror).alone()).await);
}

#[tokio::test]
async fn readers_do_not_notice_a_paused_host() {
    assert_readers_saw_nothing(pause(|status| status.on_host(SEGMENT_HOST)).await);
}

#[tokio::test]
async fn a_paused_leader_is_replaced_and_serves_nothing_stale_when_it_wakes() {
    pause(|status| status.on_host(leaders_host(status))).await;
}

#[tokio::test]
async fn a_dead_host_catches_up_when_it_returns() {
    assert_readers_saw_nothing(lose_host(|_| SEGMENT_HOST, Disk::Intact).await);
}

#[tokio::test]
async fn a_dead_host_may_return_with_an_old_disk() {
    assert_readers_saw_nothing(lose_host(|_| SEGMENT_HOST, Disk::Old).await);
}

#[tokio::test]
async fn a_dead_host_may_return_with_an_empty_disk() {
    assert_readers_saw_nothing(lose_host(|_| SEGMENT_HOST, Disk::Empty).await);
}

#[tokio::test]
async fn the_leaders_host_may_return_with_an_old_disk() {
    lose_host(leaders_host, Disk::Old).await;
}

#[tokio::test]
async fn the_leaders_host_may_return_with_an_empty_disk() {
    lose_host(leaders_host, Disk::Empty).await;
}

#[tokio::test]
async fn a_saturated_cluster_holds_no_election_and_moves_no_copy() {
    const HEAVY: &str = "SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 300000) n";
    let (cluster, workload, before) = busy_cluster().await;
    let analyst = async |_| {
        let session = cluster.connect().await;
        for _ in 0..3 {
            assert_eq!(session.value(HEAVY).await, "300000");
        }
    };
    futures::future::join_all((0..100).map(analyst)).await;
    assert_readers_saw_nothing(workload.finish(&cluster).await);
    let after = cluster.status().await;
    assert_eq!((after.term, after.epoch), (before.term, before.epoch));
}

#[tokio::test]
async fn a_segment_with_both_copies_down_is_refused_by_name_until_one_returns() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)").await;
    let elsewhere = session.value("SELECT min(n) FROM t WHERE gp_segment_id = 0").await;
    let copies = cluster.status().await.copies_of(2);
    copies.pause();

    assert_eq!(session.error("SELECT count(*) FROM t").await, "57P03: segment 2 is unavailable");
    assert_eq!(session.error("INSERT INTO t SELECT generate_series(1, 1000)").await, "57P03: segment 2 is unavailable");
    assert_eq!(session.value(&format!("SELECT count(*) FROM t WHERE n = {elsewhere}")).await, "1");

    copies.0[1].alone().resume();
    let count = eventually("the segment is back", async || session.try_rows("SELECT count(*) FROM t").await.ok());
    assert_eq!(count.await, ["1000"]);
}

#[tokio::test]
async fn a_write_is_refused_rather_than_kept_on_one_copy() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 100) n DISTRIBUTED BY (n)").await;
    cluster.status().await.on_host("h1").kill();
    assert_eq!(session.value("SELECT count(*) FROM t").await, "100");
    assert!(session.error("INSERT INTO t VALUES (101)").await.starts_with("57P03"));
    cluster.up().await;
    assert_eq!(session.value("SELECT count(*) FROM t").await, "100");
}

#[tokio::test]
async fn a_copy_that_missed_commits_is_never_promoted() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n int) DISTRIBUTED BY (n)").await;
    let stale = cluster.status().await.one(Role::Mirror).clone();
    stale.alone().pause();
    session.run("INSERT INTO t SELECT generate_series(1, 1000)").await;
    let current = cluster.status().await.select(|process| process.segment == stale.segment && process.pid != stale.pid);
    current.pause();
    stale.alone().resume();

    assert!(session.error("SELECT count(*) FROM t").await.starts_with("57P03"));
    current.resume();
    let count = eventually("the segment is back", async || session.try_rows("SELECT count(*) FROM t").await.ok());
    assert_eq!(count.await, ["1000"]);
}

#[tokio::test]
async fn a_statement_with_an_effect_is_not_run_again_after_a_failover() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT generate_series(1, 100) AS n; SET application_name = ''").await;
    let append = "WITH named AS MATERIALIZED (
                      SELECT set_config(name, setting || '!', false) AS name FROM pg_settings WHERE name = 'application_name')
                  SELECT name FROM named WHERE length(name) IN (SELECT n FROM t) UNION SELECT name FROM named";
    assert_eq!(session.value(append).await, "!");

    let primary = cluster.status().await.one(Role::Primary).alone();
    primary.pause();
    let outcome = session.try_rows(append).await;
    primary.resume();
    let expected = match &outcome {
        Ok(_) => "!!",
        Err(error) => {
            assert_eq!(testbed::sqlstate(error), Some("40001"));
            "!"
        }
    };
    assert_eq!(session.value("SHOW application_name").await, expected);
}
