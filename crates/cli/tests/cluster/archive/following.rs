//! A second site: what it shows while it follows an archive, and how it takes the first one's place.

use std::fs;

use testbed::{Cluster, ObjectServer, Role, eventually};

use super::restores::{DEFINITIONS, contents};
use super::rig::*;
use crate::restart::assert_mirrors_equal_primaries;

/// Waits until the follower has, by itself, all that the source has committed, and compares them.
async fn assert_catches_up(source: &Cluster, follower: &Cluster) {
    succeeds(source, &["backup"]).await;
    let archived: jiff::Timestamp =
        status_json(source).await["archive"]["archived_until"].as_str().unwrap().parse().unwrap();
    eventually("the follower catches up", async || {
        let shows: jiff::Timestamp = status_json(follower).await["following"]["shows"].as_str()?.parse().unwrap();
        (shows >= archived).then_some(())
    })
    .await;
    assert_eq!(contents(&follower.connect().await).await, contents(&source.connect().await).await);
}

async fn await_fence(old: &Cluster) {
    eventually("the old cluster sees the fence", async || (status_json(old).await["fenced"] == true).then_some(()))
        .await;
    assert!(old.connect().await.error("INSERT INTO rates VALUES (0)").await.starts_with("25006"));
}

fn has_logged(cluster: &Cluster, text: &str) -> bool {
    cluster.logs().iter().any(|(_, log)| log.contains(text))
}

#[tokio::test]
async fn a_smaller_follower_takes_every_kind_of_change_through_kills_pruning_and_a_gap_and_is_promoted() {
    let ((source, folder), follower) = tokio::join!(start_with_folder(4), start(3, None, &[]));
    let old = source.connect().await;
    old.run(&format!("{EVENTS}; {DEFINITIONS}; CREATE TEMP TABLE mine (id serial)")).await;
    succeeds(&source, &["backup"]).await;
    fails_with(&follower, &["promote"], "does not follow").await;
    succeeds(&follower, &["restore", "--from", &folder, "--follow"]).await;
    let reader = follower.connect().await;
    assert_eq!(contents(&reader).await, contents(&old).await);
    for write in ["DELETE FROM events", "CREATE TABLE t (n int)", "SELECT nextval('books.payment_id_seq')"] {
        assert!(reader.error(write).await.starts_with("25006"), "{write}");
    }
    assert!(reader.error("SELECT * FROM events FOR UPDATE").await.starts_with("25006"));
    assert_eq!(reader.rows("SELECT pg_is_in_recovery(); SHOW in_hot_standby").await, ["t", "on"]);
    let setting = "SELECT current_setting(name), setting FROM pg_settings WHERE name = 'in_hot_standby'";
    assert_eq!(reader.rows(setting).await, ["on|on"]);
    fails_with(&follower, &["restore", "--cancel"], "promote").await;

    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    let earlier = contents(&reader).await;
    make_governed_database(&source).await;
    for changes in [
        "DELETE FROM events WHERE id % 11 = 0; UPDATE events SET amount = id % 3; INSERT INTO mine DEFAULT VALUES",
        "UPDATE events SET amount = amount + 1; UPDATE events SET memo = 'z' WHERE id = 5; DELETE FROM rates WHERE rate = 3",
        "CREATE TABLE later PARTITION OF days FOR VALUES FROM (20) TO (30); TRUNCATE late; DROP TABLE early, mine;
         INSERT INTO days SELECT 10 + n % 20, n FROM generate_series(1, 300) n; CREATE TABLE twin CLONE events;
         REVOKE SELECT ON books.payment FROM clerk; ALTER TABLE events ADD COLUMN note text DEFAULT 'none'",
        "VACUUM",
    ] {
        old.run(changes).await;
        assert_catches_up(&source, &follower).await;
    }
    assert_has_governed_database(&follower).await;
    assert_eq!(contents(&reader).await[..3], earlier[..3]);
    assert!(!has_logged(&follower, "whole catalog") && !has_logged(&follower, "latest base"));

    // The leader's host dies in the middle of a catch-up, after a pruning that must have kept its files.
    follower.status().await.all().kill();
    let known = files_in(format!("{folder}/files/3"));
    old.run("INSERT INTO events SELECT id + 40000, md5(memo), 1 FROM events").await;
    succeeds(&source, &["backup", "--full"]).await;
    succeeds(&source, &["archive", "prune", "--before", &now()]).await;
    assert!(files_in(format!("{folder}/log"))[0].ends_with("000000000000"));
    let new_file = files_in(format!("{folder}/files/3")).into_iter().find(|file| !known.contains(file));
    let hung = HungFile::new(&source, new_file.unwrap());
    follower.up().await;
    let status = follower.await_health().await;
    assert_eq!(follower.connect().await.value("SELECT max(id) FROM events").await, "40000");
    status.on_host(&status.one(Role::Coordinator).host).kill();
    hung.release();
    assert_catches_up(&source, &follower).await;
    follower.up().await;

    succeeds(&source, &["archive", "stop"]).await;
    old.run("DROP TABLE twin; DELETE FROM events WHERE id % 7 = 0; DELETE FROM late; CREATE ROLE auditor").await;
    succeeds(&source, &["archive", "set", "--to", &folder]).await;
    assert_catches_up(&source, &follower).await;
    succeeds(&source, &["restore", "--from", &folder, "--table", "events", "--as", "again"]).await;
    assert_catches_up(&source, &follower).await;
    succeeds(&source, &["archive", "prune", "--before", &now()]).await;
    assert!(!files_in(format!("{folder}/log"))[0].ends_with("000000000000"));

    follower.await_health().await;
    let new = follower.connect().await;
    new.run("SELECT last_value FROM books.payment_id_seq").await;
    let last_id = old.value("INSERT INTO books.payment (cents) VALUES (1) RETURNING id").await;
    // On a busy machine, the command may give up waiting for the last catch-up.
    let promotion = eventually("it is promoted", async || follower.ledgerline(&["promote"]).await.ok()).await;
    let kept = new.value(&format!("SELECT count(*) FROM books.payment WHERE id = {last_id}")).await;
    assert!(kept == "1" || promotion.contains("Any later ones are lost"), "{promotion}");
    assert_eq!(succeeds(&follower, &["promote"]).await, promotion);
    await_fence(&source).await;
    let insert = format!("INSERT INTO books.payment (cents) VALUES (1) RETURNING id > {last_id} + 1000000");
    assert_eq!(new.value(&insert).await, "t");
    assert!(new.error("INSERT INTO books.payment SELECT generate_series(1, 100), 1").await.starts_with("23505"));
    succeeds(&follower, &["rebalance"]).await;
    new.run("CREATE TABLE homes AS SELECT generate_series(1, 80000) AS id DISTRIBUTED BY (id)").await;
    let at_home = "SELECT count(*) FROM again JOIN homes USING (id) WHERE again.gp_segment_id = homes.gp_segment_id";
    assert_eq!(new.value(at_home).await, old.value("SELECT count(*) FROM events").await);
    assert_eq!(new.value(EVENTS_DIGEST).await, old.value(EVENTS_DIGEST).await);
    assert_mirrors_equal_primaries(&follower).await;
    follower.assert_nothing_panicked();
}

#[tokio::test]
async fn a_follower_that_cannot_reach_its_bucket_is_promoted_only_at_a_loss_and_writes_the_fence_later() {
    let mut server = ObjectServer::start().await;
    let url = server.url("archive");
    let archive = ["--archive", &url];
    let (source, follower) = tokio::join!(start(2, Some(&server), &archive), start(3, Some(&server), &[]));
    source.connect().await.run(&format!("{EVENTS}; {DEFINITIONS}")).await;
    succeeds(&follower, &["restore", "--from", &url, "--follow"]).await;
    assert_catches_up(&source, &follower).await;
    let expected = contents(&source.connect().await).await;

    source.status().await.all().kill();
    server.kill();
    fails_with(&follower, &["promote"], "--accept-loss").await;
    assert!(follower.connect().await.error("DELETE FROM rates").await.starts_with("25006"));
    assert!(succeeds(&follower, &["promote", "--accept-loss"]).await.contains("could NOT be written"));
    follower.status().await.all().kill();
    follower.up().await;
    let new = follower.connect().await;
    assert_eq!(contents(&new).await, expected);
    new.run("INSERT INTO rates VALUES (0)").await;

    server.restart().await;
    source.up().await;
    await_fence(&source).await;
    succeeds(&source, &["archive", "unfence"]).await;
    source.connect().await.run("INSERT INTO rates VALUES (0)").await;
}

#[tokio::test]
async fn only_one_of_two_followers_is_promoted() {
    let ((source, folder), first, second) =
        tokio::join!(start_with_folder(2), start(2, None, &[]), start(2, None, &[]));
    let follow = ["restore", "--from", &folder, "--follow"];
    fails_with(&source, &follow, "its own archive").await;
    tokio::join!(succeeds(&first, &follow), succeeds(&second, &follow));
    succeeds(&first, &["promote", "--accept-loss"]).await;
    fails_with(&second, &["promote", "--accept-loss"], "another follower").await;
    fs::remove_file(format!("{folder}/fence")).unwrap();
    succeeds(&second, &["promote", "--accept-loss"]).await;
}
