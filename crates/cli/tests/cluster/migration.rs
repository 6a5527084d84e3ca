//! `raise-version` on the stopped folders of cluster versions 1 to 5, which this build does not serve.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use model::HostId;
use model::version::{OLDEST_SERVED, supported};
use testbed::{Cluster, eventually};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::LEDGERLINE;
use crate::releases::{check_contents, unpack};
use crate::upgrade::contents;

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

fn marker(cluster: &Cluster, host: &str, version: u16) -> PathBuf {
    cluster.dir().join(host).join(format!("format-version-{version}"))
}

fn contents_without_markers(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = contents(dir);
    found.retain(|path, _| !path.to_string_lossy().contains("format-version-"));
    found
}

fn config_flag(cluster: &Cluster) -> String {
    format!("--config={}", cluster.dir().join("cluster.toml").display())
}

/// The archives have no secrets, and only `up` would make them.
async fn make_secrets(cluster: &Cluster) {
    let made = Command::new(LEDGERLINE).args(["secrets", &config_flag(cluster)]).output().await.unwrap();
    assert!(made.status.success(), "{made:?}");
    for host in HOSTS {
        let secrets = cluster.dir().join(host).join("secrets");
        fs::create_dir(&secrets).unwrap();
        fs::copy(cluster.dir().join("secrets/member.toml"), secrets.join("member.toml")).unwrap();
        fs::copy(cluster.dir().join("cluster.toml"), secrets.with_file_name("cluster.toml")).unwrap();
    }
}

fn host_command(cluster: &Cluster, host: &str) -> Command {
    cluster.command(&cluster.dir().join(host), &["host", "--overcommit", "--name", host, &config_flag(cluster)])
}

fn start_host(cluster: &Cluster, host: &str) -> Child {
    host_command(cluster, host).stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

async fn assert_whole(cluster: &Cluster, release: &str, version: u16) {
    assert_eq!(cluster.await_health().await.version, Some(version));
    for host in HOSTS {
        let session = cluster.connect_at(host).await;
        check_contents(&session, release).await;
        session
            .run("INSERT INTO posted SELECT batch + 1, n FROM posted WHERE batch = (SELECT max(batch) FROM posted)")
            .await;
    }
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_crashed_cluster_is_left_as_it_was_until_it_is_migrated_and_then_has_every_commit() {
    for release in
        ["crashed/0.1", "crashed/220bd883", "crashed/0.2-never-raised", "crashed/0.2", "crashed/0.3", "crashed/0.4"]
    {
        let cluster = unpack(release).await;
        let before = contents(&cluster.dir());
        let as_host = host_command(&cluster, "h1").output().await.unwrap();
        assert!(!as_host.status.success());
        for refusal in [cluster.try_up(&[]).await.unwrap_err(), String::from_utf8(as_host.stderr).unwrap()] {
            assert!(refusal.contains("ledgerline raise-version"), "{release}: {refusal}");
        }
        assert!(contents(&cluster.dir()) == before, "{release} was changed");

        cluster.ledgerline(&["raise-version"]).await.unwrap();
        cluster.up().await;
        assert_whole(&cluster, release, supported().newest.0).await;
    }
}

#[tokio::test]
async fn hosts_are_migrated_and_started_one_by_one_but_not_beside_an_old_host_that_runs() {
    let release = "crashed/220bd883";
    let cluster = unpack(release).await;
    make_secrets(&cluster).await;
    let migrate = async |host: &str| cluster.ledgerline_in(&cluster.dir().join(host), &["raise-version"]).await;

    // To this build, a host of an old one is an open port that gives no answer.
    let old_host = TcpListener::bind(&*cluster.config().host_process_address(HostId(2))).await.unwrap();
    let before = contents(&cluster.dir());
    let refusal = migrate("h0").await.unwrap_err();
    assert!(refusal.contains("these hosts run: h2"), "{refusal}");
    assert!(contents(&cluster.dir()) == before, "the folder was changed");
    drop(old_host);

    let mut running = Vec::new();
    for (id, host) in cluster.config().host_ids().zip(HOSTS) {
        migrate(host).await.unwrap();
        running.push(start_host(&cluster, host));
        let address = cluster.config().host_process_address(id);
        eventually("the host listens", async || TcpStream::connect(&*address).await.ok()).await;
    }
    assert_whole(&cluster, release, supported().newest.0).await;
}

/// Runs `raise-version`, and kills it as it begins the first of these system calls on this path.
async fn kill_migration_at(cluster: &Cluster, calls: &str, path: &Path) {
    let mut traced = Command::new("strace");
    traced.args(["-f", "-qq", &format!("--inject={calls}:signal=KILL"), "-P"]).arg(path);
    let killed = traced.args([LEDGERLINE, "raise-version", "--dir"]).arg(cluster.dir()).output().await.unwrap();
    assert_eq!(killed.status.signal(), Some(9), "{calls} of {}: {killed:?}", path.display());
}

#[tokio::test]
async fn a_migration_that_is_killed_at_any_step_is_finished_by_the_next() {
    let release = "crashed/0.1";
    let newest = supported().newest.0;
    let cluster = unpack(release).await;
    make_secrets(&cluster).await;
    let dir = cluster.dir();
    let data = contents_without_markers(&dir);
    cluster.back_up(&dir, "old");
    for host in HOSTS {
        let steps = [
            ("/^open", marker(&cluster, host, newest)),
            ("fsync", dir.join(host)),
            ("/^unlink", marker(&cluster, host, 1)),
        ];
        for (calls, path) in steps {
            cluster.restore(&dir, "old");
            cluster.back_up(&dir, "old");
            kill_migration_at(&cluster, calls, &path).await;
            if !marker(&cluster, "h2", newest).exists() {
                assert!(cluster.try_up(&[]).await.unwrap_err().contains("ledgerline raise-version"));
            }
            cluster.ledgerline(&["raise-version"]).await.unwrap();
            assert!(HOSTS.iter().all(|host| marker(&cluster, host, newest).exists()));
            assert!(contents_without_markers(&dir) == data, "a kill at {calls} on {host} changed the data");
        }
    }

    // The last step is the first leader's, so the first starts are killed too, each later than the one before.
    for lifetime in (0..8).map(|round| Duration::from_millis(20 << round)) {
        let mut hosts = HOSTS.map(|host| start_host(&cluster, host));
        tokio::time::sleep(lifetime).await;
        hosts.iter_mut().for_each(|host| host.start_kill().unwrap());
        cluster.down().await;
    }
    cluster.up().await;
    assert_whole(&cluster, release, newest).await;
}

/// Release 0.5 pins every folder to version 6, and only then raises the log.
#[tokio::test]
async fn a_raise_that_release_0_5_left_unfinished_is_finished() {
    let release = "crashed/0.4";
    for (pinned, version) in [(&HOSTS[..2], supported().newest), (&HOSTS[..], OLDEST_SERVED)] {
        let cluster = unpack(release).await;
        for host in pinned {
            fs::rename(marker(&cluster, host, 5), marker(&cluster, host, 6)).unwrap();
        }
        let migrated = cluster.ledgerline(&["raise-version"]).await;
        assert_eq!(migrated.is_err_and(|refusal| refusal.contains("needs no migration")), pinned == HOSTS);
        cluster.up().await;
        assert_whole(&cluster, release, version.0).await;
    }
}

/// Some ways of copying a folder leave out its empty files.
#[tokio::test]
async fn old_folders_without_their_markers_open_whole_and_rise_no_further_than_they_must() {
    let release = "crashed/220bd883";
    let cluster = unpack(release).await;
    for host in HOSTS {
        fs::remove_file(marker(&cluster, host, 2)).unwrap();
    }
    cluster.up().await;
    assert_whole(&cluster, release, OLDEST_SERVED.0).await;
}
