//! A subscription goes on at a promoted follower or a restored cluster, or says why not. A clone leaves the slot alone.

use testbed::{Cluster, PausePoints, PublisherVersion, Session, eventually};

use super::rig::{MARKS, Pair, catch_up, stop};
use crate::LEDGERLINE;

const FREE_SLOTS: &str = "SELECT FROM pg_replication_slots WHERE NOT active";

/// Returns the archive's folder too.
async fn archived_subscription() -> (Pair, String) {
    archived_subscription_on(Cluster::reserve(LEDGERLINE, 3, 1).await).await
}

async fn archived_subscription_on(first: Cluster) -> (Pair, String) {
    let archive = first.scratch("archive").display().to_string();
    first.try_up(&["--archive", &archive]).await.unwrap();
    let pair = Pair::around(first, PublisherVersion::V15).await;
    let Pair { there, here, cluster, .. } = &pair;
    pair.on_both(MARKS).await;
    there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    here.run(&pair.create("")).await;
    // The first mark may come with the copy. The second shows that the worker which follows it holds the slot.
    pair.catch_up().await;
    pair.catch_up().await;
    cluster.ledgerline(&["backup"]).await.unwrap();
    (pair, archive)
}

async fn await_free_slot(there: &Session) {
    eventually("the slot is free", async || there.rows(FREE_SLOTS).await.pop()).await;
}

#[tokio::test]
async fn a_promoted_follower_gets_what_the_lost_site_had_not_archived_and_a_clone_gets_nothing() {
    let start = || Cluster::start(LEDGERLINE, 3, 1);
    let ((pair, archive), follower, clone) = tokio::join!(archived_subscription(), start(), start());
    let Pair { there, here, cluster, .. } = &pair;
    follower.ledgerline(&["restore", "--from", &archive, "--follow"]).await.unwrap();
    clone.ledgerline(&["restore", "--from", &archive]).await.unwrap();
    let state = "SELECT state FROM pg_stat_subscription";
    assert_eq!(follower.connect().await.value(state).await, "standby");
    let cloned = clone.connect().await;
    assert!(stop(&cloned, "error_message").await.contains("restored"));
    assert_eq!(&cloned.error("ALTER SUBSCRIPTION s ENABLE").await[..5], "55006");

    pair.catch_up().await;
    let archived = here.value("SELECT latest_end_lsn FROM pg_stat_subscription").await;
    cluster.ledgerline(&["backup"]).await.unwrap();
    let confirmed = format!("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{archived}'");
    eventually("what is archived is confirmed", async || there.rows(&confirmed).await.pop()).await;
    // These take longer than a confirmation would, and end before the next record is due.
    for _ in 0..3 {
        pair.catch_up().await;
    }
    cluster.status().await.all().kill();

    await_free_slot(there).await;
    assert!(cloned.error("ALTER SUBSCRIPTION s ENABLE").await.contains("has moved on"));
    cloned.run("DROP SUBSCRIPTION s").await;
    assert_eq!(there.rows(FREE_SLOTS).await.len(), 1);

    follower.ledgerline(&["promote"]).await.unwrap();
    let promoted = follower.connect().await;
    catch_up(there, &promoted).await;
    let marks = "SELECT mark FROM marks ORDER BY mark";
    assert_eq!(promoted.rows(marks).await, there.rows(marks).await);
}

#[tokio::test]
async fn a_cluster_that_is_restored_to_the_archives_end_takes_the_slot_when_it_is_told_to() {
    let ((pair, archive), second) = tokio::join!(archived_subscription(), Cluster::start(LEDGERLINE, 3, 1));
    let Pair { there, cluster, .. } = &pair;
    for _ in 0..3 {
        pair.catch_up().await;
    }
    cluster.status().await.all().kill();
    await_free_slot(there).await;

    second.ledgerline(&["restore", "--from", &archive]).await.unwrap();
    let restored = second.connect().await;
    stop(&restored, "state").await;
    restored.run("ALTER SUBSCRIPTION s ENABLE").await;
    catch_up(there, &restored).await;
    let marks = "SELECT mark FROM marks ORDER BY mark";
    assert_eq!(restored.rows(marks).await, there.rows(marks).await);
}

/// The worker from before the rollback is made to outlive it, and to look at an archive that has gone on since.
#[tokio::test]
async fn a_cluster_that_is_rolled_back_fetches_what_it_lost_again() {
    let mut cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let points = PausePoints::of(&mut cluster);
    let (pair, _) = archived_subscription_on(cluster).await;
    let Pair { there, here, cluster, .. } = &pair;
    // It will confirm nothing more, and its later statuses are known by this position.
    let confirmed = "SELECT FROM pg_stat_replication WHERE flush_lsn IS NOT NULL";
    eventually("the worker has confirmed a position", async || there.rows(confirmed).await.pop()).await;
    // With all of its commits in the archive, the segment would be rebuilt with no rollback.
    points.hold("archive");
    tokio::select! {
        _ = points.await_arrival("archive") => {}
        // A round that was already past the point may serve the first.
        _ = async { loop { cluster.ledgerline(&["backup"]).await.unwrap(); } } => {}
    }
    here.run("CREATE TABLE unarchived AS SELECT generate_series(1, 100) AS n DISTRIBUTED BY (n)").await;
    pair.catch_up().await;
    for point in ["subscriptions", "confirm"] {
        points.hold(point);
        points.await_arrival(point).await;
    }

    let copies = cluster.await_health().await.copies_of(0);
    copies.pause();
    copies.0.iter().for_each(|copy| std::fs::remove_dir_all(&copy.dir).unwrap());
    copies.kill();
    points.release("archive");
    eventually("it is rolled back", async || cluster.ledgerline(&["rollback", "--accept-loss"]).await.ok()).await;
    cluster.ledgerline(&["backup"]).await.unwrap();

    points.hold("confirmed");
    points.release("confirm");
    points.await_arrival("confirmed").await;
    // A status that tells of later log has been sent after whatever the worker confirmed.
    there.run("CREATE TABLE noise ()").await;
    let end = there.value("SELECT pg_current_wal_lsn()").await;
    let told = format!("SELECT FROM pg_stat_replication WHERE write_lsn >= '{end}' AND flush_lsn IS NOT NULL");
    eventually("the publisher has had a status", async || there.rows(&told).await.pop()).await;
    points.release("confirmed");
    points.release("subscriptions");
    Pair { here: pair.cluster.connect().await, ..pair }.assert_equal("marks").await;
}
