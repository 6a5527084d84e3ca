//! A long query that loses a host does only a part of its work again, and counts no row twice.

use testbed::{Cluster, Processes, Session, eventually};

use crate::LEDGERLINE;

const ROWS: u64 = 400_000;
/// It is always true, and keeps a query of `t` at work for some seconds.
const SLOW: &str = "length(md5(repeat(hash, 200))) = 32";

/// Returns the attempt that the query is in, and the rows of `t` that this has scanned.
async fn progress(observer: &Session) -> Option<(u64, u64)> {
    let sql = "SELECT attempt, rows FROM gp_stat_queries JOIN gp_stat_query_nodes USING (query_id)
               WHERE query LIKE 'DECLARE%' AND operator LIKE '%Scan% t' AND rows IS NOT NULL";
    let row = observer.rows(sql).await.pop()?;
    let (attempt, rows) = row.split_once('|')?;
    Some((attempt.parse().unwrap(), rows.parse().unwrap()))
}

/// Fails the host that has no coordinator once half of `t` has been read: without handovers of scans, and then with them.
async fn lose_a_host_halfway(settings: &str, query: &str, expected: &[&str], fail: impl Fn(&Processes)) {
    for may_hand_over in [false, true] {
        lose_a_host(may_hand_over, settings, query, expected, &fail).await;
    }
}

async fn lose_a_host(may_hand_over: bool, settings: &str, query: &str, expected: &[&str], fail: impl Fn(&Processes)) {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let session = cluster.connect().await;
    let rows = format!("SELECT n, n % 1000 AS k, md5(n::text) AS hash FROM generate_series(1, {ROWS}) n");
    session.run(&format!("SET ledgerline.file_rows = 500; CREATE TABLE t AS {rows} DISTRIBUTED BY (n)")).await;
    session.run("CREATE TABLE d AS SELECT n AS k, n % 2 AS parity FROM generate_series(0, 999) n").await;
    session.run(&format!("SET ledgerline.round_milliseconds = 5; {settings}")).await;
    if !may_hand_over {
        let disabled = session.value("SHOW ledgerline.disabled_rules").await;
        session.run(&format!("SET ledgerline.disabled_rules = 'scan_handover, {disabled}'")).await;
    }
    let observer = cluster.connect().await;
    let host = cluster.status().await.on_host("h3");

    // A held cursor waits for every segment's report.
    let declare = format!("DECLARE c CURSOR WITH HOLD FOR {query}");
    // A handover begins another attempt, which counts its rows anew, so the host then fails at once.
    let is_due = |&(attempt, rows): &(u64, u64)| rows > ROWS / 2 || (may_hand_over && attempt > 1);
    let failure = async {
        let (_, rows) = eventually("half is read", async || progress(&observer).await.filter(is_due)).await;
        fail(&host);
        rows
    };
    let (_, rows_read_before) = tokio::join!(session.run(&declare), failure);

    assert_eq!(session.rows("FETCH ALL FROM c").await, expected);
    let (attempt, rows_read_again) = progress(&observer).await.unwrap();
    let has_kept_work = rows_read_again < ROWS * 9 / 10 || rows_read_before <= ROWS / 2;
    assert!(attempt > 1 && has_kept_work, "attempt {attempt} read {rows_read_again} rows");
}

#[tokio::test]
async fn an_aggregate_keeps_its_rounds_when_a_host_is_killed() {
    let query = format!("SELECT count(*), sum(n) FROM t WHERE {SLOW}");
    lose_a_host_halfway("", &query, &["400000|80000200000"], Processes::kill).await;
}

/// The other hosts send their rows for a round that never ends.
#[tokio::test]
async fn a_half_sent_round_is_not_counted() {
    let query = format!("SELECT count(*), sum(n) FROM t WHERE {SLOW}");
    // Otherwise the coordinator would not read their rows until all had ended.
    let settings = "SET ledgerline.disabled_rules = deferred_motion_wakeups";
    lose_a_host_halfway(settings, &query, &["400000|80000200000"], Processes::pause).await;
}

#[tokio::test]
async fn a_shuffled_join_keeps_its_rounds_when_a_host_is_paused() {
    let settings = "SET ledgerline.force_motions = on; SET ledgerline.broadcast = off; SET ledgerline.grid_width = 2";
    let query =
        format!("SELECT parity, count(*), sum(n) FROM t LEFT JOIN d USING (k) WHERE {SLOW} GROUP BY 1 ORDER BY 1");
    lose_a_host_halfway(settings, &query, &["0|200000|40000200000", "1|200000|40000000000"], Processes::pause).await;
}

/// The host fails once half of `t` has been read, or just after the write if that is quicker than its observer.
#[tokio::test]
async fn a_write_in_rounds_stores_each_row_once_when_a_host_is_killed_or_paused() {
    for fail in [Processes::kill, Processes::pause] {
        let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
        let session = cluster.connect().await;
        let rows = format!("SELECT n, md5(n::text) AS hash FROM generate_series(1, {ROWS} / 4) n");
        session.run(&format!("SET ledgerline.file_rows = 500; CREATE TABLE t AS {rows} DISTRIBUTED BY (n)")).await;
        session.run("RESET ALL; CREATE TABLE copied (n int, hash text PRIMARY KEY)").await;
        session.run("SET ledgerline.round_milliseconds = 5").await;
        let observer = cluster.connect().await;
        let host = cluster.status().await.on_host("h3");
        let scanned = format!(
            "SELECT 1 FROM gp_stat_queries JOIN gp_stat_query_nodes USING (query_id)
             WHERE query LIKE 'INSERT%' AND operator LIKE '%Scan% t' AND rows > {ROWS} / 8"
        );
        let failure = async {
            eventually("half is read", async || observer.rows(&scanned).await.pop()).await;
            fail(&host);
        };
        let write = format!("INSERT INTO copied SELECT * FROM t WHERE {SLOW}");
        tokio::join!(session.run(&write), failure);
        assert_eq!(session.rows("SELECT count(*), sum(n) FROM copied").await, ["100000|5000050000"]);
    }
}

#[tokio::test]
async fn the_files_of_a_failed_write_go_from_both_copies_while_its_transaction_is_open() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    let status = cluster.status().await;
    let copies = status.processes.iter().filter(|process| process.segment.is_some());
    let folders: Vec<_> = copies.map(|copy| copy.dir.join("files")).collect();
    let files = || folders.iter().map(|folder| std::fs::read_dir(folder).unwrap().count()).sum::<usize>();
    session.run("CREATE TABLE t (n int, hash text); BEGIN; SET ledgerline.file_rows = 10000").await;
    session.run("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 40000) n; SAVEPOINT before").await;
    let kept = files();
    let failing = format!("INSERT INTO t SELECT n / ({ROWS} - n), md5(n::text) FROM generate_series(1, {ROWS}) n");
    assert!(session.error(&failing).await.starts_with("22012"));
    eventually("its files are gone", async || (files() == kept).then_some(())).await;
    session.run("ROLLBACK TO before; COMMIT").await;
    assert_eq!(session.value("SELECT count(DISTINCT hash) FROM t").await, "40000");
}
