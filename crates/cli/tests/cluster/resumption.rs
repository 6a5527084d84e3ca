//! A result that is streaming goes on when a host is lost, with each row once and in its order, or else it fails.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt};
use testbed::{Cluster, Session};

use crate::LEDGERLINE;

/// The one host of four that has no coordinator.
const SEGMENT_HOST: &str = "h3";
pub const ROWS: usize = 120_000;

pub async fn loaded_cluster() -> Cluster {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let rows = format!("SELECT n, n % 7 AS tie, md5(n::text) AS hash FROM generate_series(1, {ROWS}) n");
    cluster.connect().await.run(&format!("CREATE TABLE t AS {rows} DISTRIBUTED BY (n)")).await;
    cluster
}

/// With small buffers, the segments are still at work when a reader has had its first rows.
async fn reader(session: Session, settings: &str) -> Session {
    session.run(&format!("SET ledgerline.motion_buffer_bytes = 16384; {settings}")).await;
    session
}

pub struct Cursor {
    pub session: Session,
    /// The first column of each row so far.
    pub numbers: Vec<usize>,
}

impl Cursor {
    /// The query's rows must be wide.
    pub async fn open(session: Session, settings: &str, query: &str) -> Cursor {
        let session = reader(session, settings).await;
        session.run(&format!("BEGIN; DECLARE c CURSOR FOR {query}")).await;
        let mut cursor = Cursor { session, numbers: Vec::new() };
        cursor.fetch("5000").await.unwrap();
        cursor
    }

    pub async fn fetch(&mut self, count: &str) -> Result<(), String> {
        let rows = self.session.try_rows(&format!("FETCH {count} FROM c")).await;
        let rows = rows.map_err(|error| testbed::sqlstate(&error).unwrap().to_owned())?;
        self.numbers.extend(rows.iter().map(|row| leading_number(row)));
        Ok(())
    }
}

fn leading_number(row: &str) -> usize {
    row.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}

#[track_caller]
pub fn assert_each_row_once(numbers: &[usize]) {
    assert_eq!((numbers.len(), numbers.iter().collect::<HashSet<_>>().len()), (ROWS, ROWS));
}

async fn attempts(cluster: &Cluster, text: &str) -> u32 {
    let sql =
        format!("SELECT max(attempt) FROM gp_stat_queries WHERE query LIKE '%{text}%' AND query NOT LIKE '%gp_stat%'");
    cluster.connect().await.value(&sql).await.parse().unwrap()
}

#[tokio::test]
async fn cursors_go_on_across_a_killed_host_and_then_a_paused_one() {
    let cluster = loaded_cluster().await;
    let unordered = "SELECT n, repeat(hash, 8) FROM t";
    let mut cursors = Vec::new();
    for (settings, query) in [
        ("", unordered),
        ("SET ledgerline.force_spill = on", unordered),
        ("", "SELECT n, repeat(hash, 8) FROM t ORDER BY n DESC"),
        ("", "SELECT n, repeat(hash, 8) FROM t ORDER BY tie"),
        ("", "SELECT min(n), repeat(hash, 8) FROM t GROUP BY 2"),
        ("", "SELECT n % 2, repeat('x', 256) || tie * 0 FROM t"),
    ] {
        cursors.push(Cursor::open(cluster.connect().await, settings, query).await);
    }
    // A new run must not see this.
    cluster.connect().await.run("UPDATE t SET hash = '' WHERE n % 3 = 0").await;

    cluster.status().await.on_host(SEGMENT_HOST).kill();
    for cursor in &mut cursors {
        cursor.fetch("40000").await.unwrap();
    }
    cluster.up().await;
    let host = cluster.await_health().await.on_host(SEGMENT_HOST);
    host.pause();
    for cursor in &mut cursors {
        cursor.fetch("ALL").await.unwrap();
    }
    host.resume();

    cursors[..5].iter().for_each(|cursor| assert_each_row_once(&cursor.numbers));
    assert!(cursors[2].numbers.is_sorted_by(|a, b| a > b));
    assert!(cursors[3].numbers.is_sorted_by_key(|n| n % 7));
    assert_eq!((cursors[5].numbers.len(), cursors[5].numbers.iter().sum::<usize>()), (ROWS, ROWS / 2));
    assert!(attempts(&cluster, "ORDER BY tie").await > 1);
    cluster.status().await.assert_within_memory_caps();
}

#[tokio::test]
async fn an_export_goes_on_across_a_paused_host() {
    let cluster = loaded_cluster().await;
    let session = reader(cluster.connect().await, "").await;
    let mut data = Box::pin(session.copy_out("COPY (SELECT n, repeat(hash, 16) FROM t) TO STDOUT").await.unwrap());
    let mut text = data.next().await.unwrap().unwrap().to_vec();
    let host = cluster.status().await.on_host(SEGMENT_HOST);
    host.pause();
    while let Some(bytes) = data.try_next().await.unwrap() {
        text.extend(bytes);
    }
    host.resume();
    assert_each_row_once(&str::from_utf8(&text).unwrap().lines().map(leading_number).collect::<Vec<_>>());
    assert!(attempts(&cluster, "TO STDOUT").await > 1);
}

#[tokio::test]
async fn a_result_that_cannot_be_repeated_fails_with_a_retryable_error() {
    let cluster = loaded_cluster().await;
    let mut cursors = Vec::new();
    for (settings, query) in [
        ("", "SELECT n, repeat(hash, 8), random() FROM t"),
        ("SET ledgerline.resume_results = off", "SELECT n, repeat(hash, 8) FROM t"),
        // No function here is volatile, but a second run finds another attempt's number.
        (
            "",
            "SELECT n, repeat(hash, 8), (SELECT max(attempt) FROM gp_stat_queries WHERE pid = pg_backend_pid()) FROM t",
        ),
    ] {
        cursors.push(Cursor::open(cluster.connect().await, settings, query).await);
    }
    cluster.status().await.on_host(SEGMENT_HOST).kill();
    for cursor in &mut cursors {
        assert_eq!(cursor.fetch("ALL").await, Err("40001".to_owned()));
    }
}
