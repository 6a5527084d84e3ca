//! Disk comes back by itself, and small commits do not pile up.

use std::path::Path;

use futures::future::join_all;
use testbed::{Cluster, eventually};

use crate::LEDGERLINE;

/// The number and total size of the column files under a folder.
fn column_files(folder: &Path) -> (usize, u64) {
    let measure = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => column_files(&entry.path()),
        Ok(found) if folder.ends_with("files") => (1, found.len()),
        _ => (0, 0),
    };
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(measure).fold((0, 0), |(files, bytes), more| (files + more.0, bytes + more.1))
}

#[tokio::test]
async fn deleted_rows_and_dropped_columns_and_tables_give_their_disk_back() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let (session, bytes) = (cluster.connect().await, || column_files(&cluster.dir()).1);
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
