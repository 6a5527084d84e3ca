//! `up`, `down`, `status` and `host` keep their contract, and bad input changes nothing.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;

use model::config::ClusterConfig;
use model::{ByteSize, HostId, Slot};
use testbed::{Cluster, Process, Role, Status, eventually};

use crate::LEDGERLINE;

fn count(status: &Status, role: Role) -> usize {
    status.select(|process| process.role == role).0.len()
}

#[track_caller]
pub fn assert_refused(outcome: Result<String, String>, complaint: &str) {
    let said = outcome.expect_err("the command should be refused");
    assert!(said.contains(complaint), "expected {complaint:?} in {said:?}");
}

pub fn write_config(cluster: &Cluster, config: &ClusterConfig) -> String {
    let path = cluster.scratch("shared.toml");
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    format!("--config={}", path.display())
}

#[tokio::test]
async fn status_names_every_process_whether_or_not_it_is_running() {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    let running = cluster.status().await;
    assert_eq!(running.dsn, cluster.dsn());
    let roles = [Role::Host, Role::Coordinator, Role::Standby, Role::Primary, Role::Mirror];
    assert_eq!(roles.map(|role| count(&running, role)), [4, 1, 2, 8, 8]);
    assert!(running.processes.iter().all(|process| process.is_running() && process.dir.is_dir()));
    assert!((0..8).map(|segment| running.copies_of(segment).0).all(|copies| copies[0].host != copies[1].host));
    running.assert_within_memory_caps();

    cluster.down().await;
    let stopped = cluster.status().await;
    assert!(!stopped.healthy);
    assert_eq!(stopped.processes.len(), running.processes.len());
    assert!(stopped.processes.iter().all(|process| process.pid.is_none()));
    assert!(!running.processes.iter().any(Process::is_running));
}

#[tokio::test]
async fn a_killed_host_takes_its_children_and_up_starts_only_that_host() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let before = cluster.status().await;
    before.select(|process| process.host == "h3" && process.role == Role::Host).kill();
    let is_down = |status: &Status| status.on_host("h3").0.iter().all(|process| process.pid.is_none());
    assert!(!cluster.await_status("h3 has no orphans", is_down).await.healthy);

    cluster.ledgerline(&["up", "--detach"]).await.unwrap();
    cluster.await_health().await;
    assert!(before.select(|process| process.host != "h3").0.iter().all(Process::is_running));
}

#[tokio::test]
async fn down_stops_paused_processes() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    status.all().pause();
    cluster.down().await;
    assert!(!status.processes.iter().any(Process::is_running));
}

#[tokio::test]
async fn hosts_started_one_by_one_from_one_file_form_a_cluster() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let config = write_config(&cluster, cluster.config());
    let start = |name| cluster.command(&cluster.scratch(name), &["host", &config, "--name", name]).spawn().unwrap();
    let _hosts = ["h2", "h0", "h1"].map(start);
    crate::founding::run(&["init", &config]).await.unwrap();
    let status = eventually("one host sees that all are up", async || {
        let json = cluster.ledgerline_in(&cluster.scratch("h2"), &["status", "--json"]).await.ok()?;
        serde_json::from_str::<Status>(&json).ok().filter(|status| status.healthy)
    });
    assert!(status.await.processes.iter().all(Process::is_running));
    assert_refused(
        cluster.ledgerline_in(&cluster.scratch("h2"), &["host", &config, "--name=h2"]).await,
        "already running",
    );
}

#[tokio::test]
async fn of_two_hosts_that_cannot_reach_each_other_one_gives_up_its_primaries() {
    let cluster = Cluster::reserve(LEDGERLINE, 5, 1).await;
    let start = |(name, hidden): (&str, Option<usize>)| {
        let mut config = cluster.config().clone();
        // Nothing listens there.
        hidden.into_iter().for_each(|host| config.hosts[host].address = "127.0.0.2".to_owned());
        let file = cluster.scratch(&format!("{name}.toml"));
        fs::write(&file, config.to_toml().unwrap()).unwrap();
        cluster.command(&cluster.scratch(name), &["host", "--name", name]).arg("--config").arg(file).spawn().unwrap()
    };
    let _hosts = [("h0", None), ("h1", None), ("h2", None), ("h3", Some(4)), ("h4", Some(3))].map(start);
    crate::founding::run(&["init", &write_config(&cluster, cluster.config())]).await.unwrap();
    let is_settled = async || {
        let json = cluster.ledgerline_in(&cluster.scratch("h0"), &["status", "--json"]).await.ok()?;
        let status = serde_json::from_str::<Status>(&json).ok().filter(|status| status.takes_writes)?;
        let has_primary = |host| status.on_host(host).0.iter().any(|process| process.role == Role::Primary);
        (has_primary("h3") != has_primary("h4")).then_some(())
    };
    eventually("only one of the two has primaries", is_settled).await;
    cluster.connect().await.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)").await;
}

#[tokio::test]
async fn forty_eight_hosts_commit_across_all_their_segments() {
    let cluster = Cluster::start(LEDGERLINE, 48, 4).await;
    let (status, session) = (cluster.status().await, cluster.connect().await);
    session.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n DISTRIBUTED BY (n)").await;
    assert_eq!(session.value("SELECT count(DISTINCT gp_segment_id), count(*) FROM t").await, "192|100000");
    status.assert_within_memory_caps();
}

#[tokio::test]
async fn a_port_in_use_is_named_and_nothing_is_made() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let address = cluster.config().slot_address(HostId(2), Slot(1));
    let _squatter = TcpListener::bind(&address).unwrap();
    assert_refused(cluster.try_up(&[]).await, &format!("cannot listen on {address}"));
    assert!(!cluster.dir().exists());
}

#[tokio::test]
async fn a_layout_that_cannot_work_is_refused_and_nothing_is_made() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    for (flag, complaint) in [
        ("--hosts=1", "both copies of a segment would be on one host"),
        ("--segments-per-host=0", "between 1 and 64"),
        ("--segment-memory=1MiB", "at least 64MiB"),
        ("--segment-memory=plenty", "not a size"),
        ("--port=65530", "ports"),
    ] {
        assert_refused(cluster.ledgerline(&["up", "--detach", flag]).await, complaint);
    }
    assert_refused(cluster.ledgerline(&["status"]).await, "there is no cluster in");
    assert!(!cluster.dir().exists());
}

#[tokio::test]
async fn a_folder_with_other_things_in_it_is_left_alone() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    fs::create_dir(cluster.dir()).unwrap();
    fs::write(cluster.dir().join("thesis.txt"), "chapter one").unwrap();
    let config = write_config(&cluster, cluster.config());
    assert_refused(cluster.try_up(&[]).await, "is not empty");
    assert_refused(cluster.ledgerline(&["host", &config, "--name=h0"]).await, "is not empty");
    assert_eq!(fs::read_dir(cluster.dir()).unwrap().count(), 1);
}

#[tokio::test]
async fn a_folder_of_another_cluster_or_host_is_refused() {
    let (ours, theirs) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Cluster::start(LEDGERLINE, 3, 1));
    tokio::join!(ours.down(), theirs.down());
    let config = format!("--config={}", ours.dir().join("cluster.toml").display());
    let as_h1 = async |dir: PathBuf| ours.ledgerline_in(&dir, &["host", &config, "--name=h1"]).await;
    assert_refused(as_h1(theirs.dir().join("h1")).await, "belongs to another cluster");
    assert_refused(as_h1(ours.dir().join("h2")).await, "belongs to host h2");

    ours.back_up(&theirs.dir().join("h2"), "theirs");
    ours.restore(&ours.dir().join("h2"), "theirs");
    assert_refused(ours.try_up(&[]).await, "belongs to another cluster");
    assert!(ours.status().await.processes.iter().all(|process| process.pid.is_none()));
}

#[tokio::test]
async fn flags_that_contradict_the_cluster_are_refused() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    cluster.down().await;
    for flag in ["--hosts=2", "--segments-per-host=2", "--segment-memory=512MiB", "--port=5432"] {
        assert_refused(cluster.ledgerline(&["up", "--detach", flag]).await, "leave the flag out");
    }
    assert!(cluster.status().await.processes.iter().all(|process| process.pid.is_none()));
    cluster.try_up(&["--segment-memory=262144KiB"]).await.unwrap();
}

#[tokio::test]
async fn a_new_machine_whose_file_has_another_shape_is_turned_away() {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    cluster.status().await.on_host("h3").kill();
    let shared = ClusterConfig::from_toml(&fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap()).unwrap();
    let config = write_config(&cluster, &ClusterConfig { segments_per_host: 1, ..shared });
    let secrets = format!("--secrets={}", cluster.dir().join("secrets/member.toml").display());
    for dir in [cluster.scratch("new"), cluster.dir().join("h3")] {
        let outcome = cluster.ledgerline_in(&dir, &["host", &config, &secrets, "--name=h3"]).await;
        assert_refused(outcome, "other hosts, coordinators or segments_per_host");
    }
}

#[tokio::test]
async fn a_host_refuses_caps_beyond_its_machine() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let config =
        write_config(&cluster, &ClusterConfig { segment_memory: ByteSize(1 << 50), ..cluster.config().clone() });
    assert_refused(cluster.ledgerline(&["host", &config, "--name=h0"]).await, "the memory caps add up to");
    assert!(!cluster.dir().exists());
}
