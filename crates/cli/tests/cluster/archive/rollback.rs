//! Taking a cluster back to its archive after both copies of a segment have been destroyed.

use std::fs;
use std::process::Stdio;

use testbed::{Cluster, ObjectServer, eventually};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::restores::{DEFINITIONS, contents};
use super::rig::*;
use crate::restart::assert_mirrors_equal_primaries;

/// Commits something that the archive lacks, and returns what it has.
async fn run_ahead_of_the_archive(cluster: &Cluster) -> Vec<String> {
    let session = cluster.connect().await;
    session.run(&format!("{EVENTS}; {DEFINITIONS}")).await;
    make_governed_database(cluster).await;
    session.run("SELECT ledgerline.keep_snapshot('december')").await;
    succeeds(cluster, &["backup"]).await;
    fails_with(cluster, &["rollback", "--accept-loss"], "nothing to roll back").await;
    let archived = contents(&session).await;
    succeeds(cluster, &["archive", "stop"]).await;
    session.run("INSERT INTO events SELECT id + 40000, md5(memo), 1 FROM events; DROP TABLE days").await;
    archived
}

/// Returns when the leader has seen that both copies of segment 0, which also has the timeline, are empty.
async fn destroy_a_segment(cluster: &Cluster, location: &str) {
    let copies = cluster.await_health().await.copies_of(0);
    copies.pause();
    copies.0.iter().for_each(|copy| fs::remove_dir_all(&copy.dir).unwrap());
    copies.kill();
    succeeds(cluster, &["archive", "set", "--to", location]).await;
    eventually("a rollback is offered", async || {
        cluster.ledgerline(&["rollback"]).await.unwrap_err().contains("--accept-loss").then_some(())
    })
    .await;
}

async fn assert_is_whole_again(cluster: &Cluster, location: &str, archived: &[String]) {
    let status = cluster.await_health().await;
    let session = cluster.connect().await;
    assert_eq!(contents(&session).await, archived);
    assert_has_governed_database(cluster).await;
    assert_eq!(session.value("SELECT count(*) FROM gp_snapshots").await, "0");
    for segment in [1, 2] {
        let copies = status.copies_of(segment).0;
        assert!(copies.iter().any(|copy| !files_in(copy.dir.join("set-aside")).is_empty()));
    }
    session.run("DROP TABLE events").await;
    session.run("UNDROP TABLE events").await;
    assert_mirrors_equal_primaries(cluster).await;
    succeeds(cluster, &["backup"]).await;
    inspect(cluster, "verify", location).await.unwrap();
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_cluster_goes_back_to_its_folder_and_no_older_snapshot_sees_the_empty_segment() {
    let (cluster, folder) = start_with_folder(3).await;
    let archived = run_ahead_of_the_archive(&cluster).await;
    let reader = cluster.connect().await;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(reader.value("SELECT count(*) FROM events").await, "80000");
    let writer = cluster.connect().await;
    writer.run("BEGIN; CREATE TABLE unfinished (a int)").await;
    destroy_a_segment(&cluster, &folder).await;
    fails_with(&cluster, &["up", "--detach"], "cannot be rebuilt").await;

    // The segments that are whole must use the files that they have.
    fs::rename(format!("{folder}/files/1"), cluster.scratch("unneeded")).unwrap();
    succeeds(&cluster, &["rollback", "--accept-loss"]).await;
    fs::create_dir_all(format!("{folder}/files/1")).unwrap();
    for file in files_in(cluster.scratch("unneeded")) {
        fs::rename(&file, format!("{folder}/files/1/{}", file.file_name().unwrap().display())).unwrap();
    }
    let stale = reader.try_rows("SELECT count(*) FROM events").await;
    assert!(stale.is_err(), "{stale:?}");
    assert_eq!(&writer.error("SELECT count(*) FROM events").await[..5], "40001");
    assert_is_whole_again(&cluster, &folder, &archived).await;
}

#[tokio::test]
async fn a_rollback_to_a_bucket_goes_on_after_every_process_is_killed() {
    let server = ObjectServer::start().await;
    let url = server.url("archive");
    let cluster = start(3, Some(&server), &["--archive", &url]).await;
    let archived = run_ahead_of_the_archive(&cluster).await;
    destroy_a_segment(&cluster, &url).await;

    let rollback = ["rollback", "--accept-loss"];
    let processes = cluster.status().await.all();
    let mut command = cluster.command(&cluster.dir(), &rollback).stdout(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(command.stdout.as_mut().unwrap()).lines();
    while !progress.next_line().await.unwrap().unwrap().contains("Pass 1") {}
    command.kill().await.unwrap();
    processes.kill();
    cluster.up().await;
    // The kill may have come after the last step.
    if !status_json(&cluster).await["restoring_from"].is_null() {
        assert!(cluster.connect().await.error(EVENTS_DIGEST).await.starts_with("42P01"));
        fails_with(&cluster, &["restore", "--cancel"], "being rolled back").await;
        succeeds(&cluster, &rollback).await;
    }
    assert_is_whole_again(&cluster, &url, &archived).await;
}
