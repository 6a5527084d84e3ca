//! An archive that hangs, is gone, or is another cluster's.

use std::fs;

use testbed::{Cluster, ObjectServer, eventually};

use super::rig::*;
use crate::LEDGERLINE;

#[tokio::test]
async fn a_hung_folder_stops_no_commit_holds_back_only_so_much_and_leaves_a_recorded_gap() {
    let (source, folder) = start_with_folder(3).await;
    succeeds(&source, &["archive", "set", "--hold-back", "64KiB"]).await;
    let session = source.connect().await;
    session.run(EVENTS).await;
    let before_the_gap = now();
    succeeds(&source, &["backup"]).await;

    let hung = HungFile::new(&source, format!("{folder}/archive"));
    session.run("TRUNCATE events").await;
    let in_the_gap = now();
    let copies = source.status().await.select(|process| process.segment.is_some()).0;
    let mut rows = 0;
    let let_go = eventually("the truncated files are deleted", async || {
        session.run("INSERT INTO events VALUES (1)").await;
        rows += 1;
        copies.iter().all(|copy| files_in(copy.dir.join("files")).is_empty()).then_some(())
    });
    tokio::join!(let_go, fails_with(&source, &["backup"], "no answer"));
    let status = status_json(&source).await;
    assert_eq!(status["healthy"], true);
    assert!(status["archive"]["lag_seconds"].as_f64() >= Some(30.0) && status["archive"]["error"].is_string());
    assert!(succeeds(&source, &["status"]).await.contains("Archiving fails"));
    let lag = "SELECT lag_seconds >= 30, commits_behind > 1, is_failing FROM gp_stat_archive";
    assert_eq!(session.value(lag).await, "t|t|t");

    hung.release();
    assert_eq!(await_archive(&source).await["gaps"], 1);
    assert!(inspect(&source, "show", &folder).await.unwrap().contains("there is a gap"));
    let target = start(3, None, &[]).await;
    fails_with(&target, &["restore", "--from", &folder, "--at", &in_the_gap], "has a gap").await;
    succeeds(&target, &["restore", "--from", &folder, "--at", &before_the_gap]).await;
    assert_eq!(target.connect().await.value("SELECT count(*) FROM events").await, "40000");
    let target = start(3, None, &[]).await;
    succeeds(&target, &["restore", "--from", &folder]).await;
    assert_eq!(target.connect().await.value("SELECT count(*) FROM events").await, rows.to_string());
}

#[tokio::test]
async fn a_bucket_that_was_down_catches_up_without_a_gap_and_takes_files_of_several_parts() {
    let mut server = ObjectServer::start().await;
    let url = server.url("archive");
    let source = start(2, Some(&server), &["--archive", &url]).await;
    server.kill();
    let session = source.connect().await;
    let columns = Vec::from_iter((0..8).map(|column| format!("random() AS c{column}"))).join(", ");
    session.run(&format!("CREATE TABLE wide AS SELECT id, {columns} FROM generate_series(1, 400000) id")).await;
    assert_eq!(session.value("SELECT pg_relation_size('wide') > 20e6").await, "t");
    fails_with(&source, &["backup"], "could not access").await;
    server.restart().await;
    assert_eq!(await_archive(&source).await["gaps"], 0);

    let target = start(2, Some(&server), &[]).await;
    fails_with(&target, &["archive", "set", "--to", &url], "another cluster").await;
    server.make_public("open");
    fails_with(&target, &["archive", "set", "--to", &server.url("open")], "can be read without credentials").await;
    succeeds(&source, &["backup", "--full"]).await;
    succeeds(&source, &["archive", "prune", "--before", &now()]).await;
    succeeds(&target, &["restore", "--from", &url]).await;
    let digest = "SELECT count(*), max(c0), min(c7) FROM wide";
    assert_eq!(target.connect().await.value(digest).await, session.value(digest).await);
    target.status().await.assert_within_memory_caps();
}

#[tokio::test]
async fn neither_another_cluster_nor_a_copy_of_this_one_writes_to_its_archive() {
    let owner = start(3, None, &[]).await;
    owner.down().await;
    let folder = owner.scratch("archive").display().to_string();
    let file = owner.dir().join("cluster.toml");
    let settings = format!("archive = \"{folder}\"\narchive_keep_days = 3\n");
    fs::write(&file, settings + &fs::read_to_string(&file).unwrap()).unwrap();
    owner.up().await;
    succeeds(&owner, &["backup"]).await;
    assert_eq!(status_json(&owner).await["archive"]["keep_days"], 3);

    let other = Cluster::reserve(LEDGERLINE, 2, 1).await;
    assert!(other.try_up(&["--archive", &folder]).await.unwrap_err().contains("another cluster"));
    assert!(other.try_up(&["--archive", &format!("{folder}/log")]).await.unwrap_err().contains("not empty"));
    assert!(!other.dir().exists());

    // A folder that has been unmounted is not made anew.
    fs::rename(&folder, owner.scratch("away")).unwrap();
    fails_with(&owner, &["backup"], "there is no archive").await;
    fs::rename(owner.scratch("away"), &folder).unwrap();

    // A copy has the cluster's id, but does not know what the cluster has done since.
    owner.down().await;
    owner.back_up(&owner.dir(), "copy");
    owner.up().await;
    owner.connect().await.run("CREATE TABLE later (n int)").await;
    succeeds(&owner, &["backup"]).await;
    owner.down().await;
    let objects = files_in(&folder);
    owner.restore(&owner.dir(), "copy");
    owner.up().await;
    owner.connect().await.run(EVENTS).await;
    fails_with(&owner, &["backup"], "another cluster").await;
    fails_with(&owner, &["archive", "prune", "--before", &now()], "another cluster").await;
    assert_eq!(files_in(&folder), objects);
    succeeds(&owner, &["archive", "set", "--to", &format!("{folder}-2")]).await;
    succeeds(&owner, &["backup"]).await;
    succeeds(&owner, &["archive", "stop"]).await;
    fails_with(&owner, &["backup"], "has no archive").await;
}

#[tokio::test]
async fn a_long_transactions_files_are_sent_before_it_commits_and_pruned_only_if_it_does_not() {
    let (source, folder) = start_with_folder(2).await;
    let kept = source.connect().await;
    kept.run(&format!("BEGIN; {EVENTS}")).await;
    let undone = source.connect().await;
    undone.run(&format!("BEGIN; {}", EVENTS.replace("events", "undone"))).await;
    let file_count =
        || files_in(format!("{folder}/files")).iter().filter(|it| !it.to_string_lossy().contains('#')).count();
    eventually("the files are sent", async || (file_count() == 4).then_some(())).await;
    undone.run("ROLLBACK").await;
    eventually("those that were rolled back are pruned", async || {
        succeeds(&source, &["backup", "--full"]).await;
        succeeds(&source, &["archive", "prune", "--before", &now()]).await;
        (file_count() < 4).then_some(())
    })
    .await;
    assert_eq!(file_count(), 2);
    kept.run("COMMIT").await;
    succeeds(&source, &["backup"]).await;
    assert!(inspect(&source, "verify", &folder).await.unwrap().contains("2 files"));

    // A full backup sends again a live file that the archive has lost.
    fs::remove_file(&files_in(format!("{folder}/files"))[0]).unwrap();
    inspect(&source, "verify", &folder).await.unwrap_err();
    succeeds(&source, &["backup", "--full"]).await;
    inspect(&source, "verify", &folder).await.unwrap();
}

fn damage_files(copy: &testbed::Process) {
    for path in files_in(copy.dir.join("files")) {
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn a_backup_takes_a_file_that_is_damaged_on_the_primary_from_the_mirror() {
    let source = start(2, None, &[]).await;
    source.connect().await.run(EVENTS).await;
    let primary = source.await_health().await.select(|it| it.segment == Some(0) && it.role == testbed::Role::Primary);
    primary.0.iter().for_each(damage_files);
    let folder = source.scratch("archive").display().to_string();
    succeeds(&source, &["archive", "set", "--to", &folder]).await;
    succeeds(&source, &["backup"]).await;
    inspect(&source, "verify", &folder).await.unwrap();
}

#[tokio::test]
async fn a_file_that_is_damaged_on_both_copies_keeps_no_other_table_out_of_the_archive() {
    let (source, target) = tokio::join!(start(2, None, &[]), start(2, None, &[]));
    source.connect().await.run(&format!("{EVENTS}; CREATE TABLE other AS SELECT 1 AS n")).await;
    let copies = source.await_health().await.copies_of(0).0;
    source.down().await;
    copies.iter().for_each(damage_files);
    let folder = source.scratch("archive").display().to_string();
    source.try_up(&["--archive", &folder]).await.unwrap();
    let lacks_only_that = |error: &String| error.contains("no sound form of a damaged file of public.events");
    eventually("all else is archived", async || source.ledgerline(&["backup"]).await.err().filter(lacks_only_that))
        .await;
    assert!(inspect(&source, "verify", &folder).await.unwrap_err().contains("files/0/"));
    succeeds(&target, &["restore", "--from", &folder]).await;
    let session = target.connect().await;
    assert_eq!(session.rows("TABLE other").await, ["1"]);
    assert!(session.error("SELECT count(DISTINCT memo || id || amount) FROM events").await.starts_with("XX001"));
}
