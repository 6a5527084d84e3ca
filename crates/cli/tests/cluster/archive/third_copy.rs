//! The archive supplies what no copy of a segment can.

use std::fs;

use testbed::{Cluster, Process, Role, eventually};

use super::rig::*;
use crate::copies::{copy, data_files, scribble_on};
use crate::restart::assert_mirrors_equal_primaries;

const CHECK: &str = "SELECT count(*), sum(amount) FROM events WHERE memo = md5(id::text)";

fn bytes_of(copy: &Process) -> Vec<Vec<u8>> {
    files_in(copy.dir.join("files")).iter().filter_map(|file| fs::read(file).ok()).collect()
}

async fn destroy_copies_of(cluster: &Cluster, segment: u16) {
    let copies = cluster.status().await.copies_of(segment);
    copies.pause();
    copies.0.iter().for_each(|copy| fs::remove_dir_all(&copy.dir).unwrap());
    copies.kill();
}

#[tokio::test]
async fn a_block_that_is_bad_on_every_copy_is_read_and_repaired_from_the_archive() {
    let (cluster, _) = start_with_folder(3).await;
    let session = cluster.connect().await;
    session.run(EVENTS).await;
    succeeds(&cluster, &["backup"]).await;
    let status = cluster.await_health().await;
    let copies = [(0, Role::Primary), (0, Role::Mirror), (1, Role::Primary), (1, Role::Mirror)];
    let copies = copies.map(|(segment, role)| copy(&status, segment, role));
    let sound = copies.each_ref().map(bytes_of);
    copies[..3].iter().flat_map(data_files).for_each(|file| scribble_on(&file));
    // This one is rebuilt beside a primary that has the damage.
    copies[3].alone().pause();
    fs::remove_dir_all(&copies[3].dir).unwrap();
    copies[3].alone().kill();

    for reads_mirrors in ["off", "on"] {
        session.run(&format!("SET ledgerline.force_mirrors = {reads_mirrors}")).await;
        assert_eq!(session.value(CHECK).await, "40000|0");
    }
    eventually("every copy is sound", async || (copies.each_ref().map(bytes_of) == sound).then_some(())).await;
    cluster.await_health().await;
    assert!(cluster.logs().iter().all(|(_, log)| !log.contains("keeps what the primary has")));
}

#[tokio::test]
async fn a_segment_whose_last_commit_is_archived_is_rebuilt_with_no_operator_and_no_loss() {
    let (cluster, folder) = start_with_folder(3).await;
    let session = cluster.connect().await;
    session.run(&format!("{EVENTS}; CREATE TABLE notes (id int) DISTRIBUTED BY (id)")).await;
    succeeds(&cluster, &["backup"]).await;
    session.run("SELECT ledgerline.keep_snapshot('before')").await;
    let reader = cluster.connect().await;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    session.run("UPDATE events SET amount = 1; DELETE FROM events WHERE id % 10 = 0").await;
    session.run("INSERT INTO notes SELECT generate_series(1, 30)").await;
    let elsewhere = session.value("SELECT min(id) FROM notes WHERE gp_segment_id = 1").await;
    let resident = cluster.connect().await;
    resident.run("CREATE TEMPORARY TABLE mine AS SELECT generate_series(1, 100) AS n").await;
    // Otherwise a compaction could touch the segment after the backup.
    session.run("VACUUM").await;
    succeeds(&cluster, &["backup"]).await;

    // Segment 0 also has the timeline.
    destroy_copies_of(&cluster, 0).await;
    session.run(&format!("INSERT INTO notes VALUES ({elsewhere})")).await;
    eventually("the segment is back", async || session.try_rows(CHECK).await.ok()).await;
    cluster.await_health().await;
    assert_eq!(session.value(CHECK).await, "36000|36000");
    assert_eq!(session.value("SELECT count(*) FROM notes").await, "31");

    // What the archive does not have is refused, and not shown as empty.
    assert!(resident.try_rows("SELECT count(*) FROM mine").await.is_err());
    let past = session.error("SET ledgerline.as_of = 'before'; SELECT count(*) FROM events").await;
    assert!(past.starts_with("72000"), "{past}");
    // Without a limit, it would ask the segment for a minute, and then get 40001.
    reader.run("SET statement_timeout = '2s'").await;
    assert!(reader.try_rows("SELECT count(*) FROM events").await.is_err());

    // The archive goes on from the rebuilt manifest, and can rebuild it again.
    session.run("RESET ALL; DELETE FROM events WHERE id % 10 = 1").await;
    session.run("VACUUM").await;
    assert_mirrors_equal_primaries(&cluster).await;
    succeeds(&cluster, &["backup"]).await;
    destroy_copies_of(&cluster, 0).await;
    let rows = eventually("the segment is back", async || session.try_rows(CHECK).await.ok()).await;
    assert_eq!(rows, ["32000|32000"]);
    assert_eq!(await_archive(&cluster).await["gaps"], 0);
    inspect(&cluster, "verify", &folder).await.unwrap();
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_segment_that_is_down_with_an_unarchived_commit_keeps_no_other_files_out_of_the_archive() {
    let (cluster, folder) = start_with_folder(3).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE notes (id int, memo text) DISTRIBUTED BY (id)").await;
    succeeds(&cluster, &["backup"]).await;
    succeeds(&cluster, &["archive", "stop"]).await;
    session.run("INSERT INTO notes SELECT generate_series(1, 30)").await;
    let elsewhere = session.value("SELECT min(id) FROM notes WHERE gp_segment_id = 1").await;
    let too_long_for_the_log =
        session.value("SELECT string_agg(md5(n::text), '') FROM generate_series(1, 20000) n").await;
    let status = cluster.await_health().await;
    let supervisors = status.select(|process| process.role == Role::Host);
    supervisors.pause();
    status.copies_of(0).kill();
    succeeds(&cluster, &["archive", "set", "--to", &folder]).await;
    fails_with(&cluster, &["backup"], "segment 0").await;

    session.run(&format!("INSERT INTO notes VALUES ({elsewhere}, '{too_long_for_the_log}')")).await;
    let is_sent = |file: &Vec<u8>| {
        files_in(format!("{folder}/files/1")).iter().any(|it| fs::read(it).ok().as_ref() == Some(file))
    };
    let primary = copy(&status, 1, Role::Primary);
    eventually("the new file is in the archive", async || bytes_of(&primary).iter().any(is_sent).then_some(())).await;

    supervisors.resume();
    cluster.await_health().await;
    succeeds(&cluster, &["backup"]).await;
    inspect(&cluster, "verify", &folder).await.unwrap();
}
