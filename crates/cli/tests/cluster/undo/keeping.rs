//! How long history is kept, and that its disk is given back.

use super::*;

async fn await_gone(db: &Session, mark: &Mark) {
    let read = format!("SELECT {DIGEST} FROM {}", as_of(&mark.at));
    let is_gone = async || match db.try_rows(&read).await {
        Ok(digest) => (digest != mark.digest).then(|| panic!("an expiring moment read as {digest:?}")),
        Err(error) => {
            assert_eq!(testbed::sqlstate(&error), Some("72000"), "{error:?}");
            Some(())
        }
    };
    eventually("the moment expires", is_gone).await;
}

async fn await_no_files(cluster: &Cluster) {
    let copies = copies(cluster).await;
    eventually("the disk is given back", async || {
        copies.iter().all(|it| files_in_history(it).is_empty()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_named_snapshot_outlasts_the_history_around_it_until_it_is_dropped() {
    let (cluster, db) = with_payments(3).await;
    assert_eq!(db.value("SELECT keep_seconds / 86400 FROM gp_stat_history").await, "7");
    let before = mark(&db).await;
    db.run("DELETE FROM payment WHERE id % 13 = 0").await;
    db.run("SELECT ledgerline.keep_snapshot('december')").await;
    let marks = make_history(&db).await;
    db.run("DROP TABLE payment").await;
    await_retirement(&cluster, &db).await;
    let held = async || db.value("SELECT disk_bytes FROM gp_stat_history").await.parse::<u64>().unwrap();
    let held_by_all = held().await;

    db.run("SELECT ledgerline.keep_history('1 second')").await;
    await_gone(&db, &before).await;
    await_gone(&db, marks.last().unwrap()).await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "72000");
    eventually("only the snapshot's files are left", async || (held().await < held_by_all * 4 / 5).then_some(())).await;
    cluster.down().await;
    cluster.up().await;
    let db = cluster.connect().await;
    db.run("SET ledgerline.as_of = 'december'").await;
    assert_eq!(digest(&db, "payment").await, marks[0].digest);

    db.run("RESET ledgerline.as_of").await;
    db.run("SELECT ledgerline.drop_snapshot('december')").await;
    await_no_files(&cluster).await;
}

#[tokio::test]
async fn a_purge_takes_one_tables_past_and_leaves_the_others() {
    let (cluster, db) = with_payments(3).await;
    db.run("CREATE TABLE other AS SELECT generate_series(1, 10) a").await;
    let marks = make_history(&db).await;
    db.run("TRUNCATE payment; DELETE FROM other; INSERT INTO payment VALUES (1, 1, 'new')").await;
    await_retirement(&cluster, &db).await;
    db.run("SELECT ledgerline.purge_history('payment')").await;
    assert_eq!(state_of(&db, &format!("SELECT * FROM {}", as_of(&marks[0].at))).await, "72000");
    await_no_files(&cluster).await;
    assert_eq!(db.value(&format!("SELECT count(*) FROM other FOR SYSTEM_TIME AS OF '{}'", marks[0].at)).await, "10");
    let after = mark(&db).await;
    db.run("DROP TABLE payment").await;
    await_retirement(&cluster, &db).await;
    assert_marks(&db, &[after]).await;
    db.run("SELECT ledgerline.purge_history('public.payment')").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "72000");
}

#[tokio::test]
async fn an_idle_snapshot_that_crowds_the_segments_is_read_as_history_and_stops_no_writer() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    cluster.try_up(&["--segment-memory", "128MiB"]).await.unwrap();
    let [db, reader, writer] =
        [cluster.connect().await, cluster.connect_at("h1").await, cluster.connect_at("h2").await];
    db.run("CREATE TABLE feed (id int, day int) DISTRIBUTED BY (id) PARTITION BY RANGE (day) (START (0) END (400) EVERY (1))").await;
    db.run("CREATE TABLE other AS SELECT generate_series(1, 1000) id").await;
    db.run("CREATE FUNCTION others() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM other'")
        .await;
    reader.run("CREATE TEMP TABLE own AS SELECT 1 AS one").await;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM other").await;
    let finisher = cluster.connect().await;
    finisher.run("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE late (a int)").await;
    writer.run("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE unfinished (a int)").await;
    db.run("DELETE FROM other WHERE id > 10").await;
    // Each round leaves 400 obsolete files on one segment. Writes would stop at 85,000, and 14,000 are a crowd.
    for _ in 0..40 {
        db.run("INSERT INTO feed SELECT 1, generate_series(0, 399)").await;
        db.run("DELETE FROM feed").await;
    }
    eventually("the snapshots are released", async || writer.try_rows("SELECT 1").await.err()).await;
    await_retirement(&cluster, &db).await;
    assert_eq!(reader.value("SELECT count(*) FROM other, own").await, "1000");
    assert_eq!(reader.value("SELECT others()").await, "1000");
    assert_eq!(state_of(&reader, "DELETE FROM other").await, "40001");
    assert_eq!(state_of(&finisher, "COMMIT").await, "40001");
    cluster.status().await.assert_within_memory_caps();
}

#[tokio::test]
async fn a_snapshot_does_not_keep_a_table_that_was_dropped_just_before_it() {
    let (cluster, db) = with_payments(3).await;
    db.run("DROP TABLE payment").await;
    db.run("SELECT ledgerline.keep_snapshot('after')").await;
    await_retirement(&cluster, &db).await;
    db.run("SELECT ledgerline.keep_history('0')").await;
    await_no_files(&cluster).await;
}

#[tokio::test]
async fn a_table_that_is_purged_as_it_is_dropped_leaves_no_file() {
    let (cluster, db) = with_payments(3).await;
    db.run("DROP TABLE payment").await;
    db.run("SELECT ledgerline.purge_history('payment')").await;
    await_retirement(&cluster, &db).await;
    await_no_files(&cluster).await;
}

#[tokio::test]
async fn snapshots_work_while_history_is_off_and_history_does_as_soon_as_it_is_on() {
    let (cluster, db) = with_payments(3).await;
    db.run("SELECT ledgerline.keep_history('0')").await;
    db.run("SELECT ledgerline.keep_snapshot('s')").await;
    let named = mark(&db).await;
    db.run("ALTER TABLE payment ADD extra int; DELETE FROM payment WHERE id > 5").await;
    db.run("SELECT ledgerline.keep_history('1 day')").await;
    db.run("DROP TABLE payment").await;
    await_retirement(&cluster, &db).await;
    assert_eq!(digest(&db, &as_of("s")).await, named.digest);
    db.run("UNDROP TABLE payment").await;
    assert_eq!(db.value("SELECT count(*) FROM payment").await, "5");
}
