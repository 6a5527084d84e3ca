//! The coordinators' log survives what plain Raft does not: a member that forgets.

use std::fs;
use std::time::Duration;

use model::CoordinatorId;
use testbed::{Cluster, Role, Session, Status, eventually, sqlstate};

use crate::LEDGERLINE;

/// Long enough for two elections, were the survivors willing to hold one.
const TWO_ELECTIONS: Duration = Duration::from_secs(7);

fn coordinator_on(status: &Status, host: &str) -> testbed::Process {
    status
        .select(|process| process.host == host && matches!(process.role, Role::Coordinator | Role::Standby))
        .0
        .remove(0)
}

/// Kills a host's coordinator, and changes its folder before the host can start it again.
fn tamper_with_coordinator(status: &Status, host: &str, change: impl FnOnce(&std::path::Path)) {
    let (supervisor, coordinator) =
        (status.select(|p| p.host == host && p.role == Role::Host), coordinator_on(status, host));
    supervisor.pause();
    coordinator.alone().kill();
    change(&coordinator.dir);
    supervisor.resume();
}

#[tokio::test]
async fn a_member_that_forgot_a_commit_does_not_outvote_the_one_that_has_it() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let leader = status.one(Role::Coordinator).clone();
    let [laggard, forgetful] = status.select(|process| process.role == Role::Standby).0.try_into().unwrap();
    let laggards_supervisor = status.select(|process| process.host == laggard.host && process.role == Role::Host);
    let session = cluster.connect().await;
    laggards_supervisor.pause();
    laggard.alone().kill();
    session.run("CREATE TABLE only_two_know (n int)").await;

    // The two that are left now make a majority, and neither has the commit.
    leader.alone().pause();
    tamper_with_coordinator(&status, &forgetful.host, |dir| fs::remove_dir_all(dir).unwrap());
    laggards_supervisor.resume();
    tokio::time::sleep(TWO_ELECTIONS).await;
    assert_eq!(cluster.status().await.term, None);

    leader.alone().resume();
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value("SELECT count(*) FROM only_two_know").await, "0");
}

#[tokio::test]
async fn a_member_with_an_old_disk_waits_for_the_one_that_has_a_commit_though_that_disk_calls_it_lost() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let [holder, forgetful, laggard] = ["h0", "h1", "h2"];
    status.on_host(holder).kill();
    let declare = async || cluster.ledgerline(&["declare-lost", "--host=h0"]).await.ok();
    eventually("h0 is declared lost", declare).await;
    cluster.down().await;
    cluster.back_up(&coordinator_on(&status, forgetful).dir, "old");
    cluster.up().await;
    let status = cluster.await_health().await;

    let laggards_supervisor = status.select(|process| process.host == laggard && process.role == Role::Host);
    laggards_supervisor.pause();
    coordinator_on(&status, laggard).alone().kill();
    let create =
        async || cluster.connect().await.try_rows("CREATE OR REPLACE VIEW only_two_know AS SELECT 1").await.ok();
    eventually("the two that are left commit", create).await;

    // The laggard answers from its disk. Had it only been cut off, the old disk would now make a majority with it.
    let slow = coordinator_on(&status, holder).alone();
    slow.pause();
    tamper_with_coordinator(&status, forgetful, |dir| cluster.restore(dir, "old"));
    laggards_supervisor.resume();
    tokio::time::sleep(TWO_ELECTIONS).await;
    let log = fs::read_to_string(cluster.dir().join("h1/logs/coordinator-1.log")).unwrap();
    assert_eq!(log.matches("joined the other coordinators").count(), 2, "it took part in Raft without the commit");
    assert_eq!(cluster.status().await.term, None);

    slow.resume();
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value("TABLE only_two_know").await, "1");
}

#[tokio::test]
async fn a_restart_beside_a_dead_member_waits_until_that_is_declared_lost() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    cluster.connect().await.run("CREATE TABLE t AS SELECT generate_series(1, 100) AS n").await;
    let refusal = cluster.ledgerline(&["declare-lost", "--host=h2"]).await.unwrap_err();
    assert!(refusal.contains("is running"), "{refusal}");

    let status = cluster.status().await;
    status.on_host("h2").kill();
    fs::remove_dir_all(cluster.dir().join("h2")).unwrap();
    coordinator_on(&status, "h0").alone().kill();
    tokio::time::sleep(TWO_ELECTIONS).await;
    assert_eq!(cluster.status().await.term, None);

    cluster.ledgerline(&["declare-lost", "--host=h2"]).await.unwrap();
    let status = cluster.await_status("writes are taken", |status| status.takes_writes).await;
    coordinator_on(&status, "h1").alone().kill();
    cluster.await_status("the declaration outlasts a restart", |status| status.takes_writes).await;

    cluster.up().await;
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value("SELECT sum(n) FROM t").await, "5050");
}

#[tokio::test]
async fn a_declaration_that_only_two_old_disks_hold_excuses_nobody() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    cluster.status().await.on_host("h2").kill();
    let declare = async || cluster.ledgerline(&["declare-lost", "--host=h2"]).await.ok();
    eventually("h2 is declared lost", declare).await;
    cluster.down().await;

    // Nothing tells these two disks from a backup, since which h2 has returned and taken commits.
    let config = format!("--config={}", cluster.dir().join("cluster.toml").display());
    let start = |host| {
        cluster.command(&cluster.dir().join(host), &["host", "--overcommit", "--name", host, &config]).spawn().unwrap()
    };
    let _running = ["h0", "h1"].map(start);
    let names_remedy =
        async || cluster.ledgerline(&["status"]).await.ok()?.contains("declare-lost --host h2").then_some(());
    eventually("status names the remedy", names_remedy).await;
    tokio::time::sleep(TWO_ELECTIONS).await;
    assert_eq!(cluster.status().await.term, None);

    eventually("h2 is declared lost again", declare).await;
    cluster.await_status("writes are taken", |status| status.takes_writes).await;
}

#[tokio::test]
async fn a_failover_right_after_a_standby_has_restarted_needs_no_operator() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let status = cluster.await_health().await;
    let standby = status.select(|process| process.role == Role::Standby).0.remove(0);
    let log = cluster.dir().join(format!("{}/logs/coordinator-{}.log", standby.host, &standby.host[1..]));
    standby.alone().kill();
    let has_rejoined =
        async || (fs::read_to_string(&log).ok()?.matches("joined the other coordinators").count() == 2).then_some(());
    eventually("the standby has rejoined", has_rejoined).await;
    status.on_host(&status.one(Role::Coordinator).host).kill();
    cluster.await_status("writes are taken", |status| status.takes_writes).await;
}

#[tokio::test]
async fn a_damaged_log_is_replaced_from_the_others_even_after_it_has_been_purged() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n int) DISTRIBUTED BY (n)").await;
    // One standby falls so far behind that it needs a snapshot.
    let status = cluster.status().await;
    let laggard = status.coordinator_and_supervisor(&status.one(Role::Standby).host);
    laggard.pause();
    for n in 0..1500 {
        session.run(&format!("INSERT INTO t VALUES ({n})")).await;
    }
    laggard.resume();

    for host in ["h0", "h1", "h2"] {
        tamper_with_coordinator(&cluster.await_health().await, host, |dir| {
            let mut bytes = fs::read(dir.join("raft.redb")).unwrap();
            bytes.iter_mut().skip(4096).step_by(61).for_each(|byte| *byte ^= 0x55);
            fs::write(dir.join("raft.redb"), bytes).unwrap();
        });
    }
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value("SELECT count(*) FROM t").await, "1500");
}

#[tokio::test]
async fn huge_definitions_cannot_make_the_log_too_large_to_copy() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let create = |n: usize| format!("CREATE OR REPLACE VIEW v{n} AS SELECT '{}' AS text", "x".repeat(1 << 20));
    for _ in 0..40 {
        session.run(&create(0)).await;
    }
    let mut views = 1;
    let refusal = loop {
        match session.try_rows(&create(views)).await {
            Ok(_) => views += 1,
            Err(error) => break error,
        }
        assert!(views < 64, "the catalog has outgrown a message");
    };
    assert_eq!(sqlstate(&refusal), Some("54000"));

    let status = cluster.status().await;
    tamper_with_coordinator(&status, &status.one(Role::Standby).host, |dir| fs::remove_dir_all(dir).unwrap());
    cluster.await_health().await.assert_within_memory_caps();
    session.run("DROP VIEW v0").await;
}

#[tokio::test]
async fn a_leader_that_slept_through_an_election_does_not_answer_from_the_past() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let before = cluster.connect().await;
    // A view, because a segment would refuse the old term's statement in any case.
    before.run("CREATE VIEW v AS SELECT 1 AS n").await;
    let sleeper = cluster.status().await.one(Role::Coordinator).alone();
    sleeper.pause();
    eventually("a new leader commits", async || {
        Session::open(&cluster.dsn()).await.ok()?.try_rows("CREATE OR REPLACE VIEW v AS SELECT 2 AS n").await.ok()
    })
    .await;

    // The query is waiting in its socket when it wakes.
    let wake = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        sleeper.resume();
    };
    let (answer, ()) = tokio::join!(before.try_rows("SELECT n FROM v"), wake);
    assert!(answer.as_ref().ok().is_none_or(|rows| rows == &["2"]), "{answer:?}");
}

#[tokio::test]
async fn a_leader_without_a_majority_refuses_until_it_has_one() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT 1 AS n").await;
    let standbys = cluster.status().await.select(|process| process.role == Role::Standby);
    standbys.pause();
    let refusal = session.error("SELECT n FROM t").await;
    assert!(refusal.starts_with("57P03") || refusal.starts_with("57P01"), "{refusal}");
    standbys.resume();
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value("SELECT n FROM t").await, "1");
}

#[tokio::test]
async fn a_standby_that_hangs_does_not_keep_its_clients_locks() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let via = |host: &str| cluster.dsn_via(CoordinatorId(host[1..].parse().unwrap()));
    let standby = status.one(Role::Standby);
    let direct = Session::open(&via(&status.one(Role::Coordinator).host)).await.unwrap();
    let writer = Session::open(&via(&standby.host)).await.unwrap();
    let reader = Session::open(&via(&standby.host)).await.unwrap();
    direct.run("CREATE TABLE t AS SELECT 0 AS n; SET lock_timeout = '60s'").await;
    writer.run("BEGIN; UPDATE t SET n = n + 1").await;
    reader.run("BEGIN; SELECT n FROM t").await;

    let sleeper = status.coordinator_and_supervisor(&standby.host);
    sleeper.pause();
    direct.run("UPDATE t SET n = n + 10").await;
    sleeper.resume();
    assert!(writer.try_rows("COMMIT").await.is_err());
    assert_eq!(reader.value("SELECT n FROM t").await, "10");
}

#[tokio::test]
async fn a_session_whose_temporary_table_went_in_a_failover_does_not_fall_through_to_a_permanent_one() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let home = cluster.status().await.one(Role::Coordinator).host.clone();
    let owner = Session::open(&cluster.dsn_via(CoordinatorId(home[1..].parse().unwrap()))).await.unwrap();
    owner.run("CREATE TABLE t AS SELECT 1 AS n; CREATE TEMPORARY TABLE t (n int)").await;
    let temporary = format!("TABLE pg_temp_{}.t", owner.value("SELECT pg_backend_pid()").await);

    // The session's coordinator sleeps for so long that another takes over, and gives the session up.
    let status = cluster.status().await;
    let sleeper = status.coordinator_and_supervisor(&home);
    let other = cluster.connect_at(&status.one(Role::Standby).host).await;
    sleeper.pause();
    let is_gone = async || other.try_rows(&temporary).await.err().filter(|error| sqlstate(error) == Some("42P01"));
    eventually("the table is dropped", is_gone).await;
    sleeper.resume();
    let error = owner.try_rows("DELETE FROM t").await.unwrap_err();
    assert!(error.is_closed() || sqlstate(&error) == Some("57P01"), "the session was not ended: {error:?}");
    assert_eq!(cluster.connect().await.value("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn a_session_keeps_its_temporary_table_while_the_leadership_leaves_and_comes_home() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut leader = cluster.status().await.one(Role::Coordinator).clone();
    let home = leader.host.clone();
    let owner = cluster.connect_at(&home).await;
    owner.run("CREATE TABLE t AS SELECT 1 AS n; CREATE TEMPORARY TABLE t AS VALUES (2), (3)").await;

    // The session lies idle while the others lead, until its own coordinator is elected again.
    loop {
        leader.alone().pause();
        let successor = |process: &testbed::Process| process.role == Role::Coordinator && process.host != leader.host;
        let status = cluster.await_status("another leads", |status| status.processes.iter().any(successor)).await;
        leader.alone().resume();
        leader = status.select(successor).0.remove(0);
        cluster.await_health().await;
        if leader.host == home {
            break;
        }
    }
    assert_eq!(owner.value("WITH gone AS (DELETE FROM t RETURNING 1) SELECT count(*) FROM gone").await, "2");
    assert_eq!(cluster.connect().await.value("SELECT count(*) FROM t").await, "1");
}
