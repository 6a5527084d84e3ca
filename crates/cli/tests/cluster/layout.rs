//! Changes of layout on a running cluster. The file that founded it names only the first three hosts.

use std::time::{Duration, Instant};

use model::CoordinatorId;
use testbed::{Cluster, Role, Session, Status, eventually};
use tokio::process::Child;

use crate::LEDGERLINE;
use crate::workload::Workload;

/// Starts three hosts, and keeps ports for a fourth.
async fn three_hosts() -> Cluster {
    let cluster = Cluster::reserve(LEDGERLINE, 4, 1).await;
    up(&cluster).await;
    cluster.await_health().await;
    cluster
}

async fn up(cluster: &Cluster) {
    let port = format!("--port={}", cluster.port());
    std::fs::create_dir_all(cluster.scratch("loads")).unwrap();
    let loads = format!("--load-folder={}", cluster.scratch("loads").display());
    cluster.ledgerline(&["up", "--detach", "--hosts=3", "--segments-per-host=1", &port, &loads]).await.unwrap();
}

/// The report on a host that is elsewhere and does not answer lacks its folder, and is not a [`Status`].
async fn healthy(cluster: &Cluster, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
    eventually(what, async || {
        let json = cluster.ledgerline(&["status", "--json"]).await.ok()?;
        serde_json::from_str::<Status>(&json).ok().filter(|status| status.healthy && condition(status))
    })
    .await
}

fn start_h3(cluster: &Cluster) -> Child {
    let config = format!("--config={}", cluster.dir().join("cluster.toml").display());
    cluster.command(&cluster.scratch("h3"), &["host", &config, "--name=h3", "--join"]).spawn().unwrap()
}

async fn add_h3(cluster: &Cluster, segments: u16) -> Child {
    let host = start_h3(cluster);
    let port = cluster.config().hosts[3].port;
    cluster.connect().await.run(&format!("SELECT gp_add_host('h3', '127.0.0.1', {port}, {segments})")).await;
    healthy(cluster, "h3 has joined", |status| !status.on_host("h3").0.is_empty()).await;
    host
}

fn hosts_with(status: &Status, wanted: impl Fn(Role, Option<u16>) -> bool) -> Vec<String> {
    status.select(|process| wanted(process.role, process.segment)).0.into_iter().map(|process| process.host).collect()
}

fn has_coordinator(status: &Status, host: &str) -> bool {
    hosts_with(status, |role, _| matches!(role, Role::Coordinator | Role::Standby)).iter().any(|it| it == host)
}

async fn move_coordinator_to_h3(cluster: &Cluster, from: &str) -> Status {
    cluster.connect().await.run(&format!("SELECT gp_move_coordinator('{from}', 'h3')")).await;
    healthy(cluster, "the coordinator on h3 takes part", |status| has_coordinator(status, "h3")).await
}

#[tokio::test]
async fn a_new_host_replaces_an_old_one_under_writers_and_the_cluster_then_survives_faults() {
    let cluster = three_hosts().await;
    let mut workload = Workload::start(&cluster).await;
    let mut h3 = add_h3(&cluster, 0).await;
    let status = cluster.status().await;
    let old = status.one(Role::Standby).host.clone();
    let admin = cluster.connect().await;
    for segment in status.on_host(&old).0.iter().filter_map(|process| process.segment) {
        admin.run(&format!("SELECT gp_move_home({segment}, '{old}', 'h3')")).await;
    }
    assert!(admin.error(&format!("SELECT gp_retire_host('{old}')")).await.starts_with("55000"));
    move_coordinator_to_h3(&cluster, &old).await;
    healthy(&cluster, "the old host is idle", |status| status.on_host(&old).0.len() == 1).await;
    cluster.connect().await.run(&format!("SELECT gp_retire_host('{old}')")).await;
    cluster.ledgerline_in(&cluster.dir().join(&old), &["down"]).await.unwrap();
    let status = cluster.await_health().await;
    assert!(status.on_host(&old).0.is_empty() && has_coordinator(&status, "h3"));
    assert_eq!(status.on_host("h3").0.len(), 4, "a host process, a coordinator, a primary and a mirror");
    workload.await_progress().await;

    // Both the election and the segments now need h3.
    status.on_host(&status.one(Role::Coordinator).host).kill();
    workload.await_progress().await;

    // With an empty disk, h3 must learn from the others who it is and that it has a coordinator.
    up(&cluster).await;
    cluster.await_health().await;
    cluster.ledgerline_in(&cluster.scratch("h3"), &["down"]).await.unwrap();
    h3.wait().await.unwrap();
    std::fs::remove_dir_all(cluster.scratch("h3")).unwrap();
    let _h3 = start_h3(&cluster);
    healthy(&cluster, "h3 is back", |status| status.on_host("h3").0.len() == 4).await;
    workload.await_progress().await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn a_new_hosts_segment_takes_new_tables_while_old_ones_wait_for_a_paused_move() {
    let cluster = three_hosts().await;
    let mut workload = Workload::start(&cluster).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE loaded (id int) DISTRIBUTED RANDOMLY").await;
    cluster.ledgerline(&["rebalance", "--pause"]).await.unwrap();
    let _h3 = add_h3(&cluster, 1).await;
    workload.await_progress().await;
    session.run("CREATE TABLE wide AS SELECT id FROM generate_series(0::bigint, 999) id DISTRIBUTED BY (id)").await;
    let spread = |table| format!("SELECT count(DISTINCT gp_segment_id) FROM {table}");
    assert_eq!(session.value(&spread("wide")).await, "4");
    assert_eq!(session.value(&spread("entries")).await, "3");
    let join = "SELECT count(*), sum(id) FROM wide JOIN accounts USING (id)";
    assert_eq!(session.rows(join).await, ["16|120"]);
    // The new segment reads its share of the files, and must pass those rows on.
    for id in 1..=8 {
        std::fs::write(cluster.scratch("loads").join(format!("{id}.csv")), format!("{id}\n")).unwrap();
    }
    session.run("COPY loaded FROM '*.csv' (FORMAT csv)").await;
    assert_eq!(session.rows("SELECT count(*), sum(id) FROM loaded").await, ["8|36"]);

    cluster.status().await.on_host("h3").kill();
    workload.await_progress().await;
    assert_eq!(cluster.connect().await.rows("SELECT count(*), sum(id) FROM wide").await, ["1000|499500"]);
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn a_transaction_that_is_older_than_a_segment_reads_and_writes_it() {
    let cluster = three_hosts().await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE narrow AS SELECT generate_series(1, 100) AS n DISTRIBUTED BY (n)").await;
    session.run("CREATE TABLE everywhere AS TABLE narrow DISTRIBUTED REPLICATED").await;
    session.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE narrow SET n = n + 1").await;
    let _h3 = add_h3(&cluster, 1).await;
    cluster.connect().await.run("CREATE TABLE other AS SELECT generate_series(1, 100) AS n").await;
    session.run("CREATE TABLE wide AS TABLE narrow DISTRIBUTED BY (n); DELETE FROM wide WHERE n > 50").await;
    let join = "SELECT count(*), sum(n), count(DISTINCT wide.gp_segment_id)
                FROM wide JOIN narrow USING (n) JOIN everywhere USING (n)";
    assert_eq!(session.rows(join).await, ["49|1274|4"]);
    session.run("COMMIT").await;
    assert_eq!(session.rows(join).await, ["49|1274|4"]);
}

#[tokio::test]
async fn an_added_host_witnesses_the_log() {
    let cluster = three_hosts().await;
    let _h3 = add_h3(&cluster, 1).await;
    cluster.connect().await.run("CREATE VIEW later AS SELECT 1").await;
    let witness = |host: std::path::PathBuf| std::fs::read(host.join("witness")).unwrap();
    let all_agree = || ["h0", "h1", "h2"].map(|it| witness(cluster.dir().join(it)) == witness(cluster.scratch("h3")));
    eventually("h3 holds what the others hold", async || (all_agree() == [true; 3]).then_some(())).await;
}

#[tokio::test]
async fn a_replaced_coordinator_that_keeps_running_is_part_of_no_majority() {
    let cluster = three_hosts().await;
    let _h3 = add_h3(&cluster, 0).await;
    let before = cluster.status().await;
    let old = before.one(Role::Standby);
    // Its host process cannot stop it, nor tell it of the move.
    let supervisor = before.select(|process| process.host == old.host && process.role == Role::Host);
    supervisor.pause();
    let after = move_coordinator_to_h3(&cluster, &old.host).await;

    // This leaves the old process and one true standby, whose logs are alike.
    let away = after.select(|it| it.role == Role::Coordinator || (it.role == Role::Standby && it.host == "h3"));
    assert_eq!(away.0.len(), 2);
    away.pause();
    let address = cluster.config().sql_address(CoordinatorId(old.host[1..].parse().unwrap()));
    let dsn = format!("postgresql://ledgerline@{address}/ledgerline");
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(8) {
        let login = tokio::time::timeout(Duration::from_millis(500), Session::open(&dsn)).await;
        assert!(!matches!(login, Ok(Ok(_))), "the replaced coordinator has won an election");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(old.is_running());
    away.resume();
    supervisor.resume();
    cluster.await_health().await;
    eventually("the old process has been stopped", async || (!old.is_running()).then_some(())).await;
}

#[tokio::test]
async fn hosts_that_have_forgotten_a_move_learn_it_from_another_host_when_there_is_no_leader() {
    let cluster = three_hosts().await;
    let mut h3 = add_h3(&cluster, 0).await;
    cluster.connect().await.run("CREATE TABLE kept AS SELECT 7 AS seven").await;
    let old = cluster.status().await.one(Role::Standby).host.clone();
    move_coordinator_to_h3(&cluster, &old).await;
    cluster.down().await;
    cluster.ledgerline_in(&cluster.scratch("h3"), &["down"]).await.unwrap();
    h3.wait().await.unwrap();

    for host in ["h0", "h1", "h2"].into_iter().filter(|host| *host != old) {
        std::fs::write(cluster.dir().join(host).join("layout"), "damaged beyond repair").unwrap();
    }
    let _h3 = start_h3(&cluster);
    up(&cluster).await;
    let status = healthy(&cluster, "all have learned of the move", |status| has_coordinator(status, "h3")).await;
    assert!(!has_coordinator(&status, &old));
    assert_eq!(cluster.connect().await.value("SELECT seven FROM kept").await, "7");
}

#[tokio::test]
async fn a_change_that_is_refused_or_rolled_back_leaves_the_layout_alone() {
    let cluster = three_hosts().await;
    let _h3 = add_h3(&cluster, 0).await;
    let status = cluster.status().await;
    let leader = &status.one(Role::Coordinator).host;
    let standbys = hosts_with(&status, |role, _| role == Role::Standby);
    let session = cluster.connect().await;
    let layout = "SELECT content, hostname FROM gp_segment_configuration ORDER BY 1, 2";
    let before = session.rows(layout).await;
    session.run("CREATE ROLE clerk").await;
    for (sql, state) in [
        ("SET LOCAL ROLE clerk; SELECT gp_move_home(0, 'h0', 'h3')".to_owned(), "42501"),
        ("SELECT gp_move_home(0, 'h0', 'h3'); SELECT 1 / 0".to_owned(), "22012"),
        ("BEGIN; SELECT gp_move_home(0, 'h0', 'h3')".to_owned(), "25001"),
        ("SELECT gp_move_home(0, 'h0', 'h3'), gp_move_home(1, 'h1', 'h3')".to_owned(), "0A000"),
        ("SELECT gp_move_home(0, 'h0', 'h9')".to_owned(), "42704"),
        ("SELECT gp_move_home(-1, 'h0', 'h3')".to_owned(), "22023"),
        ("SELECT gp_move_home(0, 'h2', 'h3')".to_owned(), "55000"),
        (format!("SELECT gp_add_host('h4', '127.0.0.1', {}, 0)", cluster.port() + 1), "F0000"),
        ("SELECT gp_add_host('../h4', '127.0.0.2', 5432, 0)".to_owned(), "F0000"),
        ("SELECT gp_add_host('h4', '192.0.2.1', 5432, 0)".to_owned(), "F0000"),
        (format!("SELECT gp_move_coordinator('{leader}', 'h3')"), "55000"),
    ] {
        let error = session.error(&sql).await;
        assert!(error.starts_with(state), "{sql}: {error}");
        session.run("ROLLBACK").await;
    }
    let other = status.select(|process| process.role == Role::Standby && process.host == standbys[1]);
    other.pause();
    let error = session.error(&format!("SELECT gp_move_coordinator('{}', 'h3')", standbys[0])).await;
    assert!(error.starts_with("55000"), "{error}");
    other.resume();
    assert_eq!(session.rows(layout).await, before);
}
