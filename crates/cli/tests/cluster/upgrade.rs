//! Draining a host, and rolling upgrades between this build and one with other formats.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use coordinator::SupportedVersions;
use futures::TryStreamExt;
use interconnect::Network;
use model::config::ClusterConfig;
use model::version::supported;
use model::{CoordinatorId, HostId};
use testbed::{Cluster, Role, Session, eventually, sqlstate};
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use trust::{Secrets, SecretsFolder};

use crate::LEDGERLINE;
use crate::workload::Workload;

const TIMEOUT: &str = "--timeout=120";

/// Under this name, a debug build supports a made-up next format.
async fn copy_as_next_build(folder: &Path) -> String {
    let program = folder.join("ledgerline-next-format");
    // Not `fs::copy`: a process that another thread forks could keep the file open for writing, and so keep it from running.
    assert!(Command::new("cp").arg(LEDGERLINE).arg(&program).status().await.unwrap().success());
    program.display().to_string()
}

fn command(program: &str, dir: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command.args(arguments).arg("--dir").arg(dir).kill_on_drop(true);
    command
}

/// Returns the program's output, or else its complaint.
async fn run(program: &str, dir: &Path, arguments: &[&str]) -> Result<String, String> {
    let output = command(program, dir, arguments).output().await.unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

async fn roll_onto(program: &str, cluster: &Cluster, workload: &mut Workload) {
    let began = Instant::now();
    let report = run(program, &cluster.dir(), &["upgrade", TIMEOUT]).await.unwrap();
    println!("{report}That took {:.1?}.", began.elapsed());
    let status = cluster.await_health().await;
    for process in &status.processes {
        let running = fs::read_link(format!("/proc/{}/exe", process.pid.unwrap())).unwrap();
        assert_eq!(running, fs::canonicalize(program).unwrap(), "{process:?}");
    }
    workload.await_progress().await;
}

/// Keeps opening slow transactions. Its session may be ended between two of them, but nothing may fail inside one.
async fn keep_transacting(dsn: String, stop: CancellationToken) -> usize {
    let mut dismissals = 0;
    while !stop.is_cancelled() {
        let Ok(session) = Session::open(&dsn).await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        while !stop.is_cancelled() {
            if let Err(error) = session.batch_execute("BEGIN").await {
                // This driver reports only a closed connection if the error came while it was idle.
                assert!(matches!(sqlstate(&error), Some("57P01") | None), "{error:?}");
                dismissals += 1;
                break;
            }
            session.run("SELECT count(*) FROM accounts").await;
            tokio::time::sleep(Duration::from_millis(700)).await;
            session.run("SELECT count(*) FROM entries").await;
            session.run("COMMIT").await;
        }
    }
    dismissals
}

/// Every file and folder under `dir`, with each file's bytes.
pub fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(dir).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            found.extend(contents(&path));
            found.insert(path, Vec::new());
        } else {
            found.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    found
}

/// Whether the next format's record has been stored, and whether its message has been sent.
fn traces_of_next_format(cluster: &Cluster) -> (bool, bool) {
    let log = fs::read(cluster.dir().join("h0/segment-0/log")).unwrap();
    let is_stored = String::from_utf8_lossy(&log).contains("a record of the next format");
    (is_stored, cluster.logs().iter().any(|(_, text)| text.contains("a message of the next format")))
}

#[tokio::test]
async fn a_busy_cluster_goes_forward_back_and_forward_and_after_the_raise_refuses_the_old_build() {
    let old = LEDGERLINE;
    let programs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let new = &copy_as_next_build(programs.path()).await;
    // The new build looks at the cluster and cleans up, since the old one will not be able to.
    let cluster = Cluster::reserve(new, 3, 1).await;
    let dir = &cluster.dir();
    let port = format!("--port={}", cluster.port());
    run(old, dir, &["up", "--detach", "--hosts=3", "--segments-per-host=1", &port]).await.unwrap();
    cluster.await_health().await;
    let mut workload = Workload::start(&cluster).await;
    let stop = CancellationToken::new();
    let dsns = cluster.config().coordinator_ids().map(|id| cluster.dsn_via(id));
    let slow_clients: JoinSet<_> = dsns.map(|dsn| keep_transacting(dsn, stop.clone())).collect();

    // An upgrade that is killed in the middle of its second host leaves both builds running.
    let mut interrupted = command(new, dir, &["upgrade"]).stdout(Stdio::null()).spawn().unwrap();
    let first = cluster.await_status("a host drains", |status| status.draining.is_some()).await.draining;
    cluster.await_status("it is undrained", |status| status.draining != first).await;
    cluster.await_status("another drains", |status| status.draining.is_some()).await;
    interrupted.kill().await.unwrap();
    let refusal = run(new, dir, &["raise-version"]).await.unwrap_err();
    assert!(refusal.contains(&format!("supports only {}", supported())), "{refusal}");
    workload.await_progress().await;

    roll_onto(new, &cluster, &mut workload).await;
    roll_onto(old, &cluster, &mut workload).await;
    roll_onto(new, &cluster, &mut workload).await;
    assert_eq!(cluster.status().await.version, Some(supported().newest.0));
    assert_eq!(traces_of_next_format(&cluster), (false, false));

    run(new, dir, &["raise-version"]).await.unwrap();
    assert_eq!(cluster.status().await.version, Some(supported().newest.0 + 1));
    eventually("the new forms are used", async || (traces_of_next_format(&cluster) == (true, true)).then_some(()))
        .await;
    workload.await_progress().await;

    stop.cancel();
    assert!(slow_clients.join_all().await.iter().all(|dismissals| *dismissals >= 3));
    let experience = workload.finish(&cluster).await;
    assert_eq!(experience.failed_commits, 0, "{:#?}", experience.errors);
    assert!(experience.errors.keys().all(|state| state == "57P01"), "{:#?}", experience.errors);
    let entries = cluster.connect().await.value("SELECT count(*), max(memo) FROM entries").await;

    // This test is itself an old build, and has no folder that would stop it.
    let file = dir.join("cluster.toml");
    let config = ClusterConfig::from_toml(&fs::read_to_string(&file).unwrap()).unwrap();
    let secrets = Secrets::read(&SecretsFolder::beside(&file).member_file()).unwrap();
    for address in [config.host_process_address(HostId(0)), config.coordinator_address(CoordinatorId(0))] {
        let refusal = eventually("an old peer is refused", async || {
            let outcome = Network::new(secrets.credentials(&config).unwrap()).call(&address, &SupportedVersions).await;
            outcome.err().map(|error| error.to_string())
        });
        assert!(refusal.await.ends_with("this process needs a newer build"), "{address}");
    }

    cluster.down().await;
    let before = contents(dir);
    let as_host = ["host", "--name=h1", &format!("--config={}", file.display())];
    for (dir, arguments) in [(dir, &["up", "--detach"][..]), (dir, &["upgrade"]), (&dir.join("h1"), &as_host)] {
        let refusal = run(old, dir, arguments).await.unwrap_err();
        assert!(refusal.contains("this build is too old"), "{refusal}");
    }
    assert!(contents(dir) == before, "the old build changed the folder");
    cluster.up().await;
    assert_eq!(cluster.connect().await.value("SELECT count(*), max(memo) FROM entries").await, entries);
}

#[tokio::test]
async fn a_folder_from_before_the_first_release_is_refused_as_such_and_left_as_it_was() {
    /// The first frame of a log that commit 2ae11d2 wrote.
    const OLD_HEADER: &[u8] = b"\x0c\0\0\0\x20\x12\xdd\xcd\xdb\xaf\xe6\x3f\0\x03\xcf\xa0\xd8\xd9\xd0\x9c\x84\xac\x3e\0";
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    cluster.down().await;
    let dir = &cluster.dir();
    fs::write(dir.join("h1/segment-1/log"), OLD_HEADER).unwrap();
    let before = contents(dir);
    let as_host = ["host", "--name=h1", &format!("--config={}", dir.join("cluster.toml").display())];
    for (dir, arguments) in [(dir, &["up", "--detach"][..]), (dir, &["upgrade"]), (&dir.join("h1"), &as_host)] {
        let refusal = run(LEDGERLINE, dir, arguments).await.unwrap_err();
        assert!(refusal.contains("was written before release 0.1"), "{refusal}");
    }
    assert!(contents(dir) == before, "the folder was changed");
    // So that the cluster can be cleaned up.
    fs::remove_file(dir.join("h1/segment-1/log")).unwrap();
}

#[tokio::test]
async fn a_drained_host_can_be_stopped_with_no_failover_and_its_stand_ins_fetch_no_history() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let before = cluster.status().await;
    let leader = &before.one(Role::Coordinator).host;
    let host = &before.one(Role::Standby).host;
    let via = |name: &str| cluster.dsn_via(CoordinatorId(name[1..].parse().unwrap()));
    let direct = Session::open(&via(leader)).await.unwrap();
    direct.run("CREATE TABLE t AS SELECT n, md5(n::text) AS memo FROM generate_series(1, 200000) n").await;
    let forwarded = Session::open(&via(host)).await.unwrap();
    forwarded.run("BEGIN").await;
    // This read takes some ten seconds. Once it has sent a row it cannot be run again, so the drain must wait for it.
    let slow = "SELECT memo FROM t WHERE pg_sleep(0.00015 + n * 0) IS NOT NULL";
    let mut rows = Box::pin(direct.query_raw(slow, [0; 0]).await.unwrap());
    rows.try_next().await.unwrap();
    let rest = tokio::spawn(rows.try_fold(0, async |count, _| Ok(count + 1)));

    let waiting = cluster.ledgerline(&["drain", "--host", host, "--timeout=0"]).await.unwrap_err();
    assert!(waiting.contains("still in transactions"), "{waiting}");
    let second = cluster.ledgerline(&["drain", "--host", leader]).await.unwrap_err();
    assert!(second.contains("only one host"), "{second}");
    assert_eq!(forwarded.value("SELECT count(*) FROM t").await, "200000");
    forwarded.run("COMMIT").await;
    cluster.ledgerline(&["drain", "--host", host, TIMEOUT]).await.unwrap();
    assert!(forwarded.try_rows("SELECT 1").await.is_err());
    // The draining coordinator is first in this DSN, and sends the client on to the next.
    let moved = Session::open(&via(host)).await.unwrap();

    let drained = cluster.status().await;
    drained.on_host(host).kill();
    assert_eq!(rest.await.unwrap().unwrap(), 199_999);
    direct.run("INSERT INTO t SELECT n, '' FROM generate_series(1, 1000) n").await;
    assert_eq!(moved.value("SELECT count(*) FROM t").await, "201000");
    assert_eq!(cluster.status().await.epoch, drained.epoch);
    cluster.up().await;
    cluster.ledgerline(&["undrain", "--host", host, TIMEOUT]).await.unwrap();
    assert_eq!(cluster.status().await.term, before.term);

    // The next leader takes over this drain, with its stand-ins.
    direct.run("BEGIN").await;
    eventually("only the open transaction is in the way", async || {
        let waiting = cluster.ledgerline(&["drain", "--host", leader, "--timeout=0"]).await.unwrap_err();
        (!waiting.contains("segments")).then_some(())
    })
    .await;
    direct.run("COMMIT").await;
    cluster.ledgerline(&["drain", "--host", leader, TIMEOUT]).await.unwrap();
    assert_ne!(cluster.status().await.one(Role::Coordinator).host, *leader);
    cluster.ledgerline(&["undrain", "--host", leader, TIMEOUT]).await.unwrap();

    // With three hosts, a segment's stand-in is on the one that is not its home.
    for segment in 0..3 {
        let name = format!("h{}/segment-{segment}.log", (segment + 2) % 3);
        assert!(!cluster.logs().iter().any(|(log, text)| *log == name && text.contains("were Missing")), "{name}");
    }
    cluster.assert_nothing_panicked();
}
