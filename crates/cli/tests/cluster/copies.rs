//! A segment's copies repair each other, carry transactions across a change of mirror, and give disk back.

use std::fs;
use std::path::{Path, PathBuf};

use testbed::{Cluster, Process, Role, Session, Status, eventually};

use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;

/// Enough for files on every segment.
const LOAD: &str = "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 100000) n";
pub const CHECK: &str = "SELECT count(*), sum(n) FROM t WHERE hash = md5(n::text)";

pub fn after_loads(loads: u64) -> String {
    format!("{}|{}", loads * 100_000, loads * 5_000_050_000)
}

pub async fn loaded_cluster(hosts: u16) -> (Cluster, Session) {
    let cluster = Cluster::start(LEDGERLINE, hosts, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n bigint, hash text) DISTRIBUTED BY (n)").await;
    session.run(LOAD).await;
    (cluster, session)
}

pub fn copy(status: &Status, segment: u16, role: Role) -> Process {
    status.select(|process| process.segment == Some(segment) && process.role == role).0.remove(0)
}

pub fn data_files(copy: &Process) -> Vec<PathBuf> {
    fs::read_dir(copy.dir.join("files")).into_iter().flatten().flatten().map(|file| file.path()).collect()
}

/// In place, so that a process that has the file open sees it.
pub fn scribble_on(path: &Path) {
    use std::os::unix::fs::FileExt;
    if let Ok(file) = fs::OpenOptions::new().write(true).open(path) {
        file.write_all_at(b"not what was written", file.metadata().unwrap().len() / 2).unwrap();
    }
}

async fn await_no_files(cluster: &Cluster) {
    let copies = cluster.status().await.select(|process| process.segment.is_some()).0;
    eventually("every file is removed", async || copies.iter().all(|it| data_files(it).is_empty()).then_some(())).await;
}

#[tokio::test]
async fn a_damaged_block_is_read_from_the_mirror_and_repaired() {
    let (cluster, session) = loaded_cluster(3).await;
    let status = cluster.status().await;
    data_files(&copy(&status, 0, Role::Primary)).iter().for_each(|file| scribble_on(file));
    assert_eq!(session.value(CHECK).await, after_loads(1));
    assert_mirrors_equal_primaries(&cluster).await;
    assert_eq!(cluster.status().await.epoch, status.epoch, "no failover was needed");
}

#[tokio::test]
async fn copies_damaged_while_the_cluster_was_stopped_are_repaired_without_being_read() {
    let (cluster, _) = loaded_cluster(3).await;
    let status = cluster.status().await;
    cluster.down().await;
    data_files(&copy(&status, 0, Role::Mirror)).iter().for_each(|file| scribble_on(file));
    data_files(&copy(&status, 1, Role::Primary)).iter().for_each(|file| fs::remove_file(file).unwrap());
    scribble_on(&copy(&status, 2, Role::Primary).dir.join("log"));
    cluster.up().await;
    assert_eq!(cluster.connect().await.value(CHECK).await, after_loads(1));
    cluster.await_health().await;
    assert_mirrors_equal_primaries(&cluster).await;
}

#[tokio::test]
async fn a_dropped_copy_that_its_host_has_kept_is_recalled_when_both_homes_are_lost() {
    let (cluster, _) = loaded_cluster(3).await;
    let status = cluster.status().await;
    cluster.down().await;
    let homes = status.copies_of(0).0;
    let elsewhere = status.select(|it| it.segment.is_some() && homes.iter().all(|home| home.host != it.host));
    fs::rename(&homes[0].dir, elsewhere.0[0].dir.with_file_name(homes[0].dir.file_name().unwrap())).unwrap();
    fs::remove_dir_all(&homes[1].dir).unwrap();
    cluster.up().await;
    cluster.await_health().await;
    assert_eq!(cluster.connect().await.value(CHECK).await, after_loads(1));
}

#[tokio::test]
async fn a_block_that_is_damaged_on_both_copies_is_an_error_and_never_a_wrong_row() {
    let (cluster, session) = loaded_cluster(3).await;
    cluster.status().await.copies_of(0).0.iter().flat_map(data_files).for_each(|file| scribble_on(&file));
    assert!(session.error(CHECK).await.starts_with("XX001"));
    let damaged = "SELECT count(*) FROM gp_segment_configuration WHERE content = 0 AND damaged_files > 0";
    eventually("both copies know of their damage", async || (session.value(damaged).await == "2").then_some(())).await;
    session.run("TRUNCATE t").await;
    session.run(LOAD).await;
    assert_eq!(session.value(CHECK).await, after_loads(1));
}

#[tokio::test]
async fn a_transaction_outlives_its_mirror_and_is_then_on_the_new_one() {
    let (cluster, session) = loaded_cluster(4).await;
    let status = cluster.status().await;
    session.run("BEGIN").await;
    session.run(LOAD).await;
    copy(&status, 0, Role::Mirror).alone().pause();
    session.run(LOAD).await;
    session.run("COMMIT").await;

    copy(&status, 0, Role::Primary).alone().pause();
    let count = eventually("the tail is whole", async || {
        let result = session.try_rows(CHECK).await.ok();
        if result.is_none() {
            // It had not finished backfilling, and only the old copies have the rest.
            copy(&status, 0, Role::Mirror).alone().resume();
        }
        result
    });
    assert_eq!(count.await, [after_loads(3)]);
}

#[tokio::test]
async fn a_transaction_outlives_its_primary_only_if_its_statements_are_mirrored() {
    let (cluster, session) = loaded_cluster(3).await;
    session.run("BEGIN; SET LOCAL ledgerline.mirror_statements = off").await;
    session.run(LOAD).await;
    copy(&cluster.status().await, 0, Role::Primary).alone().kill();
    assert!(session.error("COMMIT").await.starts_with("40001"));
    assert_eq!(session.value(CHECK).await, after_loads(1));

    cluster.await_health().await;
    session.run("BEGIN").await;
    session.run(LOAD).await;
    copy(&cluster.status().await, 0, Role::Primary).alone().kill();
    session.run("COMMIT").await;
    assert_eq!(session.value(CHECK).await, after_loads(2));
}

#[tokio::test]
async fn a_tail_and_an_old_copy_make_a_whole_one() {
    let (cluster, session) = loaded_cluster(4).await;
    let status = cluster.status().await;
    let (primary, old) = (copy(&status, 0, Role::Primary), copy(&status, 0, Role::Mirror));
    old.alone().pause();
    session.run(LOAD).await;

    // The primary is gone, and the tail is left with only what the old mirror lacks.
    let is_tail = |it: &Process| it.segment == Some(0) && ![primary.pid, old.pid].contains(&it.pid);
    let tail = cluster.status().await.select(is_tail);
    primary.alone().pause();
    tail.pause();
    for file in data_files(&old) {
        let _if_backfilled = fs::remove_file(tail.0[0].dir.join("files").join(file.file_name().unwrap()));
    }
    tail.kill();
    assert_eq!(session.error(CHECK).await, "57P03: segment 0 is unavailable");

    old.alone().resume();
    let count = eventually("the two are joined", async || session.try_rows(CHECK).await.ok());
    assert_eq!(count.await, [after_loads(2)]);
}

#[tokio::test]
async fn a_returning_copy_does_not_wait_for_ever_to_repair_a_file_that_has_since_been_removed() {
    let (cluster, session) = loaded_cluster(4).await;
    let old = copy(&cluster.status().await, 0, Role::Mirror);
    old.alone().pause();
    session.run(LOAD).await;
    // One old file is beyond repair, and the new ones can be fetched.
    let name = data_files(&old)[0].file_name().unwrap().to_owned();
    cluster.status().await.copies_of(0).0.iter().for_each(|copy| scribble_on(&copy.dir.join("files").join(&name)));
    old.alone().kill();
    let has_fetched = |(log, text): &(String, String)| log.starts_with(&old.host) && text.contains("that were Missing");
    eventually("the old mirror has the new files", async || cluster.logs().iter().any(has_fetched).then_some(())).await;

    session.run("DELETE FROM t").await;
    cluster.await_status("it is the mirror again", |status| status.healthy && status.copies_of(0).0.len() == 2).await;
}

#[tokio::test]
async fn rolled_back_deleted_truncated_and_dropped_rows_give_their_disk_back() {
    let (cluster, session) = loaded_cluster(3).await;
    for removal in ["DELETE FROM t", "TRUNCATE t", "DROP TABLE t"] {
        session.run(&format!("BEGIN; {LOAD}; ROLLBACK")).await;
        session.run(LOAD).await;
        session.run(removal).await;
        await_no_files(&cluster).await;
    }
}

#[tokio::test]
async fn an_old_snapshot_keeps_its_rows_and_can_update_them_after_compaction() {
    let (cluster, session) = loaded_cluster(3).await;
    let old = cluster.connect().await;
    old.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(old.value(CHECK).await, after_loads(1));

    let primary = copy(&cluster.status().await, 0, Role::Primary);
    let before = data_files(&primary).len();
    session.run("DELETE FROM t WHERE n % 2 = 0").await;
    eventually("the bloated files are rewritten", async || (data_files(&primary).len() > before).then_some(())).await;
    session.run("VACUUM t").await;

    assert_eq!(old.value(CHECK).await, after_loads(1));
    old.run("DELETE FROM t WHERE n % 4 = 1; COMMIT").await;
    assert_eq!(session.value("SELECT count(*), min(n % 4), max(n % 4) FROM t").await, "25000|3|3");
}

#[tokio::test]
async fn a_transaction_of_thousands_of_single_rows_can_roll_back_to_a_savepoint() {
    let (_cluster, session) = loaded_cluster(2).await;
    session.run("CREATE TABLE single (n int) DISTRIBUTED REPLICATED; BEGIN").await;
    for n in 0..2000 {
        let marker = match n {
            700 => "SAVEPOINT s;",
            1500 => "ROLLBACK TO s;",
            _ => "",
        };
        session.run(&format!("{marker} INSERT INTO single VALUES ({n})")).await;
    }
    session.run("COMMIT").await;
    let sum: i32 = (0..700).chain(1500..2000).sum();
    assert_eq!(session.value("SELECT count(*), sum(n) FROM single").await, format!("1200|{sum}"));
}
