//! An INSERT of many rows shares its work between threads, and still stores them in order.

use testbed::Cluster;

use crate::LEDGERLINE;

#[tokio::test]
async fn rows_keep_their_order_across_blocks_and_files() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session.run("SET ledgerline.file_rows = 20000").await;
    session.run("CREATE TABLE t (place integer, n integer, note text) DISTRIBUTED BY (place)").await;
    let note = "repeat('x', CASE WHEN n / 10000 = 6 THEN 200 ELSE n % 3 END)";
    // With RETURNING, the segments' sorted rows are merged before they reach the one that stores them.
    let rows = format!("SELECT 0, n, {note} FROM generate_series(1, 120000) n ORDER BY n");
    session.run(&format!("INSERT INTO t {rows} RETURNING n")).await;
    let file_and_row = "split_part(ctid::text, ',', 4), split_part(ctid::text, ',', 2)::bigint";
    let stored = format!("(SELECT *, row_number() OVER (ORDER BY {file_and_row}) AS position FROM t) stored");
    let in_place = format!("SELECT count(*) FROM {stored} WHERE n = position AND note = {note}");
    assert_eq!(session.value(&in_place).await, "120000");
    assert_eq!(session.value("SELECT count(*) FROM t").await, "120000");
}
