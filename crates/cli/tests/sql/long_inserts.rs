//! An INSERT of many rows shares its work between threads, and still stores each row once, in the order of arrival.

use testbed::{Cluster, Session};

use crate::LEDGERLINE;

const NOTE: &str = "repeat('x', CASE WHEN n / 10000 = 6 THEN 200 ELSE n % 3 END)";

#[tokio::test]
async fn assistants_lose_double_and_reorder_no_row() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    // Nothing is committed, so no compaction gives a row another `ctid`.
    session.run("BEGIN; SET ledgerline.file_rows = 20000").await;
    rows_keep_their_order_across_blocks_and_files(&session).await;
    a_late_error_leaves_no_row_in_any_partition(&session).await;
}

async fn rows_keep_their_order_across_blocks_and_files(session: &Session) {
    session.run("CREATE TABLE t (place integer, n integer, note text) DISTRIBUTED BY (place)").await;
    // With RETURNING, the segments' sorted rows are merged before they reach the one that stores them.
    let rows = format!("SELECT 0, n, {NOTE} FROM generate_series(1, 120000) n ORDER BY n");
    session.run(&format!("INSERT INTO t {rows} RETURNING n")).await;
    assert_stored_in_order(session, "t").await;

    // Without it, they reach it in order if they all come from one segment.
    session.run("CREATE TABLE u (LIKE t) DISTRIBUTED BY (place)").await;
    session.run("INSERT INTO u SELECT place + 1, n, note FROM t ORDER BY n").await;
    assert_stored_in_order(session, "u").await;
}

async fn assert_stored_in_order(session: &Session, table: &str) {
    let part = |number| format!("split_part(rtrim(ctid::text, ')'), ',', {number})::bigint");
    let (file, row) = (part(4), part(2));
    let stored = format!("(SELECT *, row_number() OVER (ORDER BY {file}, {row}) AS position FROM {table}) stored");
    let in_place = format!("SELECT count(*) FROM {stored} WHERE n = position AND note = {NOTE}");
    assert_eq!(session.value(&in_place).await, "120000");
    assert_eq!(session.value(&format!("SELECT count(*) FROM {table}")).await, "120000");
}

async fn a_late_error_leaves_no_row_in_any_partition(session: &Session) {
    let months = "START (date '2025-01-01') END (date '2025-07-01') EVERY (interval '1 month')";
    let table = "CREATE TABLE p (n integer, day date) DISTRIBUTED BY (n)";
    session.run(&format!("{table} PARTITION BY RANGE (day) ({months}); SAVEPOINT empty")).await;
    let day = "date '2025-01-01' + n % 181 + n / 400000 * 1000";
    let insert = |rows| format!("INSERT INTO p SELECT n, {day} FROM generate_series(1, {rows}) n");
    assert!(session.error(&insert(400_000)).await.starts_with("23514"));
    session.run("ROLLBACK TO empty").await;
    session.run(&insert(399_999)).await;
    let counts = format!("SELECT count(*), count(DISTINCT n) FILTER (WHERE day = {day}) FROM p");
    assert_eq!(session.rows(&counts).await, ["399999|399999"]);
}
