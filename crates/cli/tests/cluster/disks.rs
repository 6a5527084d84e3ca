//! A host with several disks.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use testbed::{Cluster, Process, Status, eventually};

use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;
use crate::workload::Workload;

fn is_on(disk: &Path, process: &Process) -> bool {
    fs::read_link(&process.dir).is_ok_and(|target| target.starts_with(disk))
}

fn copies_on(disk: &Path, status: &Status) -> Vec<Process> {
    status.select(|process| is_on(disk, process)).0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_disk_costs_only_its_own_copies_and_a_new_one_takes_them_back() {
    let cluster = Cluster::start(LEDGERLINE, 4, 2).await;
    cluster.await_health().await.on_host("h3").kill();
    let dir = cluster.dir().join("h3");
    fs::remove_dir_all(&dir).unwrap();
    let [lost, sound, foreign] = ["lost", "sound", "foreign"].map(|name| cluster.scratch(name));
    [&lost, &sound, &foreign.join("photos")].into_iter().try_for_each(fs::create_dir_all).unwrap();
    let host = |disks: [&Path; 2]| {
        let mut command = cluster.command(&dir, &["host", "--name=h3", "--overcommit"]);
        command.arg("--config").arg(cluster.dir().join("cluster.toml")).stdout(Stdio::null());
        command.args(disks.map(|disk| format!("--disk={}", disk.display())));
        command
    };
    for (wrong, complaint) in [(&foreign, "is not empty"), (&sound, "overlaps")] {
        let refusal = String::from_utf8(host([wrong, &sound]).output().await.unwrap().stderr).unwrap();
        assert!(refusal.contains(complaint), "{refusal}");
    }
    let mut h3 = host([&lost, &sound]).spawn().unwrap();
    let is_even =
        |status: &Status| status.healthy && [&lost, &sound].iter().all(|disk| copies_on(disk, status).len() == 2);
    cluster.await_status("each disk has two copies", is_even).await;
    let mut workload = Workload::start(&cluster).await;

    let before = cluster.await_health().await;
    let victims = before.select(|process| is_on(&lost, process));
    victims.pause();
    fs::remove_dir_all(&lost).unwrap();
    victims.kill();
    workload.await_progress().await;
    eventually("status names the disk", async || {
        let status = cluster.ledgerline(&["status"]).await.ok()?;
        status.contains(&format!("cannot use the disk at {}", lost.display())).then_some(())
    })
    .await;
    let pids = |status: &Status| Vec::from_iter(copies_on(&sound, status).into_iter().map(|copy| copy.pid));
    let running = pids(&cluster.status().await);
    assert!(pids(&before).iter().all(|pid| running.contains(pid)));

    // The host remembers its disks, and starts without one of them.
    cluster.status().await.on_host("h3").kill();
    h3.wait().await.unwrap();
    cluster.up().await;
    cluster.await_status("the sound disk's copies run", |status| pids(status).iter().flatten().count() >= 2).await;
    assert!(!lost.exists());
    fs::create_dir(&lost).unwrap();
    cluster.await_status("the new disk has two copies", is_even).await;
    workload.finish(&cluster).await;
    assert_mirrors_equal_primaries(&cluster).await;
}
