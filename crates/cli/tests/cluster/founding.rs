//! Only `init` founds a cluster, and only on hosts that are all running and empty.

use std::fs;
use std::process::Output;

use serde_json::Value;
use testbed::{Cluster, eventually};
use tokio::process::{Child, Command};

use crate::LEDGERLINE;
use crate::commands::{assert_refused, write_config};

const HOSTS: [&str; 4] = ["h0", "h1", "h2", "h3"];
const UNFOUNDED: &str = "run `ledgerline init";

/// Runs a command that takes no `--dir`. Returns its output, or else its complaint.
pub async fn run(arguments: &[&str]) -> Result<String, String> {
    let Output { status, stdout, stderr } = Command::new(LEDGERLINE).args(arguments).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if status.success() { Ok(text(stdout)) } else { Err(text(stderr)) }
}

fn start(cluster: &Cluster, config: &str, name: &str) -> Child {
    cluster.command(&cluster.scratch(name), &["host", config, "--name", name]).spawn().unwrap()
}

async fn stop(cluster: &Cluster, name: &str) {
    cluster.ledgerline_in(&cluster.scratch(name), &["down"]).await.unwrap();
}

async fn await_unfounded(cluster: &Cluster) {
    let says_so = async || {
        let json = cluster.ledgerline_in(&cluster.scratch("h0"), &["status", "--json"]).await.ok()?;
        let status: Value = serde_json::from_str(&json).unwrap();
        assert_eq!(status["term"], Value::Null, "the hosts founded a cluster by themselves");
        json.contains(UNFOUNDED).then_some(())
    };
    eventually("the coordinators say that they await the founding", says_so).await
}

async fn count_rows(cluster: &Cluster) -> String {
    let is_healthy = async || {
        let json = cluster.ledgerline_in(&cluster.scratch("h0"), &["status", "--json"]).await.ok()?;
        serde_json::from_str::<Value>(&json).unwrap()["healthy"].as_bool()?.then_some(())
    };
    eventually("the cluster is healthy", is_healthy).await;
    cluster.connect().await.value("SELECT count(*) FROM t").await
}

#[tokio::test]
async fn init_founds_a_cluster_once_and_only_when_every_host_is_empty() {
    let cluster = Cluster::reserve(LEDGERLINE, 4, 1).await;
    let config = write_config(&cluster, cluster.config());
    let mut hosts = Vec::from_iter(HOSTS[..3].iter().map(|name| start(&cluster, &config, name)));
    await_unfounded(&cluster).await;
    assert_refused(run(&["init", &config, "--timeout=1"]).await, "nothing was founded, since h3 does not answer");
    hosts.push(start(&cluster, &config, "h3"));

    let other_file = cluster.scratch("other.toml");
    let mut other = cluster.config().clone();
    other.coordinators.reverse();
    fs::write(&other_file, other.to_toml().unwrap()).unwrap();
    assert_refused(run(&["init", "--config", other_file.to_str().unwrap(), "--timeout=1"]).await, "h0 refuses");
    await_unfounded(&cluster).await;

    // Of two at once, the later may find the cluster founded.
    let init = ["init", &config];
    let outcomes = <[_; 2]>::from(tokio::join!(run(&init), run(&init)));
    assert!(outcomes.iter().any(Result::is_ok), "{outcomes:?}");
    cluster.connect().await.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)").await;
    assert_refused(run(&init).await, "founded already, and is running");

    // Two coordinators come back empty while the third, and then every other host, is down.
    for name in HOSTS {
        stop(&cluster, name).await;
    }
    let set_aside = |name: &str| fs::rename(cluster.scratch(name), cluster.scratch(&format!("{name}-kept"))).unwrap();
    set_aside("h0");
    set_aside("h1");
    hosts.extend(["h0", "h1"].map(|name| start(&cluster, &config, name)));
    assert_refused(run(&["init", &config, "--timeout=2"]).await, "h2 does not answer");

    // All three are empty, and only a host without a coordinator has data.
    set_aside("h2");
    hosts.extend(["h2", "h3"].map(|name| start(&cluster, &config, name)));
    await_unfounded(&cluster).await;
    assert_refused(run(&init).await, "founded already, and is known to h3");
    await_unfounded(&cluster).await;

    for name in &HOSTS[..3] {
        stop(&cluster, name).await;
        fs::remove_dir_all(cluster.scratch(name)).unwrap();
        fs::rename(cluster.scratch(&format!("{name}-kept")), cluster.scratch(name)).unwrap();
    }
    hosts.extend(HOSTS[..3].iter().map(|name| start(&cluster, &config, name)));
    assert_eq!(count_rows(&cluster).await, "1000");
}

#[tokio::test]
async fn a_founding_that_was_interrupted_is_finished_by_the_next() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    fs::create_dir_all(cluster.dir()).unwrap();
    let file = cluster.dir().join("cluster.toml");
    fs::write(&file, cluster.config().to_toml().unwrap()).unwrap();
    let config = format!("--config={}", file.display());
    let start = |name| cluster.command(&cluster.dir().join(name), &["host", &config, "--name", name]).spawn().unwrap();
    let _hosts = ["h0", "h1", "h2"].map(start);
    let is_unfounded = async || cluster.ledgerline(&["status"]).await.ok()?.contains(UNFOUNDED).then_some(());
    eventually("the coordinators await the founding", is_unfounded).await;

    // This is what a command has done if it is killed before its last call.
    let secrets = trust::Secrets::read(&cluster.dir().join("secrets/member.toml")).unwrap();
    let network = interconnect::Network::new(secrets.credentials(cluster.config()).unwrap());
    let found = coordinator::Found { config_digest: cluster.config().digest() };
    for id in [2, 1].map(model::CoordinatorId) {
        network.call(&cluster.config().coordinator_address(id), &found).await.unwrap();
    }
    eventually("they still await it", is_unfounded).await;

    cluster.up().await;
    cluster.connect().await.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)").await;
}

#[tokio::test]
async fn configure_replaces_nothing_and_writes_nothing_for_a_bad_list() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("cluster.toml");
    let configure =
        async |hosts: &[&str]| run(&[&["configure", "--config", file.to_str().unwrap()], hosts].concat()).await;
    assert_refused(configure(&["10.9.0.1"]).await, "fewer than two hosts");
    assert_refused(configure(&["10.9.0.1:5432", "10.9.0.2"]).await, "a port goes in --port");
    assert_refused(configure(&["a=10.9.0.1", "a=10.9.0.2", "b=10.9.0.3"]).await, "two hosts are named");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);

    configure(&["a=10.9.0.1", "10.9.0.2", "10.9.0.3"]).await.unwrap();
    let written = fs::read_to_string(&file).unwrap();
    assert!(written.contains(r#"coordinators = ["a", "h1", "h2"]"#), "{written}");
    assert_refused(configure(&["10.9.0.4", "10.9.0.5"]).await, "cluster.toml exists");
    assert_eq!(fs::read_to_string(&file).unwrap(), written);
    fs::remove_file(&file).unwrap();
    assert_refused(configure(&["10.9.0.4", "10.9.0.5"]).await, "member.toml exists");

    let elsewhere = folder.path().join("secrets/cluster.toml");
    fs::write(&elsewhere, written).unwrap();
    fs::remove_file(elsewhere.with_file_name("member.toml")).unwrap();
    assert_refused(run(&["init", "--config", elsewhere.to_str().unwrap()]).await, "where the secrets were made");
}
