//! Disk comes back by itself, and neither small commits nor logs pile up.

use std::path::Path;

use futures::future::join_all;
use model::Rule;
use testbed::{Cluster, Wire, eventually};

use crate::{LEDGERLINE, python};

fn is_in_history(file: &Path) -> bool {
    file.ancestors().nth(2).is_some_and(|folder| folder.ends_with("history")) && !file.ends_with("index")
}

/// The number and total size of the column files under a folder.
fn column_files(folder: &Path) -> (usize, u64) {
    let measure = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => column_files(&entry.path()),
        Ok(found) if folder.ends_with("files") || is_in_history(&entry.path()) => (1, found.len()),
        _ => (0, 0),
    };
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(measure).fold((0, 0), |(files, bytes), more| (files + more.0, bytes + more.1))
}

#[tokio::test]
async fn deleted_rows_and_dropped_columns_and_tables_give_their_disk_back() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let (session, bytes) = (cluster.connect().await, || column_files(&cluster.dir()).1);
    session.run("SELECT ledgerline.keep_history('0')").await;
    session
        .run("CREATE TABLE t AS SELECT n, md5(n::text) AS a, md5(n || 'b') AS b FROM generate_series(1, 200000) n")
        .await;
    assert!(bytes() > 4 << 20);
    for (sql, percent_left) in
        [("DELETE FROM t WHERE n % 2 = 0", 60), ("ALTER TABLE t DROP a", 60), ("DROP TABLE t", 0)]
    {
        assert_eq!(session.value("SELECT count(*) FROM t WHERE n % 2 = 1 AND b = md5(n || 'b')").await, "100000");
        let bound = bytes() * percent_left / 100;
        session.run(sql).await;
        eventually(&format!("{sql} has freed its space"), async || (bytes() <= bound).then_some(())).await;
    }
}

#[tokio::test]
async fn single_row_commits_do_not_leave_a_file_each() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n int)").await;
    let clerk = async |n| {
        let clerk = cluster.connect().await;
        for _ in 0..125 {
            clerk.run(&format!("INSERT INTO t VALUES ({n})")).await;
        }
    };
    join_all((1..=16).map(clerk)).await;
    assert_eq!(session.value("SELECT count(*), sum(n) FROM t").await, "2000|17000");
    assert!(column_files(&cluster.dir()).0 < 40);
}

#[tokio::test]
async fn a_running_process_has_its_long_text_log_set_aside_and_writes_on() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let log = cluster.dir().join("h0/logs/host.log");
    let length = |path: &Path| path.metadata().map_or(0, |found| found.len());
    std::fs::File::options().write(true).open(&log).unwrap().set_len(17 << 20).unwrap();
    eventually("the log is emptied", async || (length(&log) < 1 << 20).then_some(())).await;
    assert!(length(&log.with_extension("log.old")) >= 17 << 20);
    cluster.down().await;
    assert!(length(&log) < 1 << 20 && std::fs::read_to_string(&log).unwrap().contains("stopping"));
}

/// Its bitmaps alone are over the budget for manifests, so the copies page both those and zones.
#[tokio::test]
async fn a_segment_whose_manifest_is_on_the_disk_is_changed_restarted_and_failed_over() {
    let reserved = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let (port, dir) = (reserved.port(), reserved.dir().display().to_string());
    let size = "--files 60 --columns 20 --tables 5 --holed-rows 24000000";
    let arguments = format!("files --ledgerline {LEDGERLINE} --port {port} --dir {dir} {size}");
    python("bench/benchmarks/depth.py", &arguments.split_whitespace().collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn files_that_were_written_before_an_index_gain_its_filters() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let mut session = Wire::connect(cluster.port(), "").await;
    // A float is not taken for a key unless it has an index.
    session.query("CREATE TABLE t AS SELECT n, sqrt(n * 7919 % 100003) AS x FROM generate_series(1, 100000) n").await;
    let lookup = "SELECT n FROM t WHERE x = 100";
    let before = session.query(lookup).await;
    assert!(!session.rules_fired_by(lookup).await.unwrap().contains(Rule::BloomFilterPruning));
    session.query("CREATE INDEX ON t (x)").await;
    let is_pruned = async || {
        let fired = Wire::connect(cluster.port(), "").await.rules_fired_by(lookup).await?;
        fired.contains(Rule::BloomFilterPruning).then_some(())
    };
    eventually("compaction has added the filters", is_pruned).await;
    assert_eq!(session.query(lookup).await, before);
}
