//! Answers that follow from the statement as it is written, where PostgreSQL's depend on how it folds constants or plans.
//! `docs/compatibility.md` lists them.

use testbed::Cluster;

use crate::LEDGERLINE;

#[tokio::test]
async fn a_key_that_is_computed_from_constants_is_null_throughout_a_subtotal() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session
        .run(
            "CREATE TABLE price AS SELECT 5 AS n;
             CREATE FUNCTION successor(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + 1'",
        )
        .await;
    for key in ["1 + 1", "length('ab')", "successor(1)", "(SELECT 2)"] {
        let sets = format!("FROM price GROUP BY ROLLUP ({key}), n");
        assert_eq!(session.rows(&format!("SELECT coalesce({key} + n, 0) {sets} ORDER BY 1")).await, ["0", "7"]);
        assert_eq!(session.rows(&format!("SELECT n {sets} HAVING {key} IS NULL")).await, ["5"]);
        assert_eq!(session.rows(&format!("SELECT count({key}) OVER () {sets}")).await, ["1", "1"]);
    }
}

#[tokio::test]
async fn a_case_of_unlike_numerics_makes_a_column_that_rounds_nothing() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session
        .run(
            "CREATE TABLE fare AS SELECT 1.25::numeric(10, 2) AS n;
             CREATE VIEW tariff AS SELECT 1 AS y, n FROM fare;
             CREATE TABLE made AS WITH q AS (SELECT 1 AS y) SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM fare, q;
             CREATE TABLE viewed AS SELECT CASE WHEN y = 1 THEN n ELSE 0 END AS n FROM tariff",
        )
        .await;
    for table in ["made", "viewed"] {
        session.run(&format!("INSERT INTO {table} VALUES (1.239)")).await;
        assert_eq!(session.rows(&format!("SELECT n FROM {table} ORDER BY n")).await, ["1.239", "1.25"]);
    }
}

#[tokio::test]
async fn an_unordered_limit_over_a_window_gives_some_of_its_rows_whole() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session
        .run(
            "CREATE TABLE t AS SELECT id, md5(id::text) AS x FROM generate_series(1, 300) id;
             CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY x) AS r FROM (SELECT * FROM t ORDER BY id DESC) newest",
        )
        .await;
    let limited =
        "WITH w AS NOT MATERIALIZED (TABLE ranked LIMIT 9) SELECT id, r, (SELECT max(r) FROM w) FROM w LIMIT 3";
    let found = format!("SELECT count(DISTINCT id) FROM ({limited}) q JOIN ranked USING (id, r)");
    assert_eq!(session.value(&found).await, "3");
    let ordered = "SELECT CASE pg_backend_pid() WHEN 0 THEN r ELSE id END FROM ranked ORDER BY id DESC LIMIT 3";
    assert_eq!(session.rows(ordered).await, ["300", "299", "298"]);
}

#[tokio::test]
async fn a_constant_that_only_unread_rows_need_does_not_fail() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    for divisor in ["0", "z"] {
        let body = format!(
            "DECLARE n int; BEGIN
                SELECT CASE WHEN i > 2 THEN 1 / {divisor} ELSE i END INTO n FROM (SELECT 0 AS z, i FROM generate_series(1, 5) i) q;
                RETURN n;
             END"
        );
        session.run(&format!("CREATE OR REPLACE FUNCTION first() RETURNS int LANGUAGE plpgsql AS '{body}'")).await;
        assert_eq!(session.value("SELECT first()").await, "1");
    }
}
