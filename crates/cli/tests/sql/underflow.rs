//! Numerics that are too small to hold, where that would show. `scripts/decayed_weights.sql` has those where it does not.

use testbed::Cluster;

use crate::LEDGERLINE;

#[tokio::test]
async fn digits_that_were_lost_to_an_underflow_never_reach_the_result() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT g AS id, g * 1.5::numeric AS x FROM generate_series(70, 90) g").await;
    for sql in [
        "SELECT round(exp(-x), 2), exp(-x) FROM t",
        "SELECT exp(-x) + exp(-x - 1) FROM t",
        "SELECT exp(-x) - exp(-x - 1) FROM t",
        "SELECT id FROM t WHERE exp(-x) < 1e-38",
        "SELECT id FROM t WHERE exp(-x)::float8 < '1e-50'",
        "SELECT least(exp(-x), 1) FROM t",
        "SELECT (1e-12 / x * (x / 7)) ^ 2 FROM t",
        "SELECT sum(exp(-x)) FROM t",
        "SELECT sum(exp(-x) + 0 * random()::numeric) FROM t",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY exp(-x))::text FROM t",
        "SELECT mode() WITHIN GROUP (ORDER BY exp(-x)) FROM t",
        "SELECT max(1e-20 / (x * 1e25)), max(x - 1) FROM t",
        "SELECT avg(exp(-x)) FROM t",
        "SELECT min(exp(-x)) FROM t",
        "SELECT max(exp(-x)) FROM t",
        "SELECT ln(max(exp(-x))) FROM t",
        "SELECT max(exp(-x)) / max(exp(-x - 1)) FROM t",
        "SELECT min(exp(-x))::float8 FROM t",
        "SELECT max(exp(-x)) OVER () FROM t",
        "SELECT max(exp(-x)) FROM t UNION ALL SELECT 1",
        "SELECT max(1e-20 / (x * 1e25)) FROM t",
        "CREATE TABLE most AS SELECT max(exp(-x)) FROM t",
        "SELECT count(DISTINCT exp(-x)) FROM t",
        "SELECT id FROM t ORDER BY exp(-x) LIMIT 1",
        "SELECT id FROM t WHERE exp(-x) > exp(-x - 1)",
        "SELECT round(exp(-x) / sum(exp(-x)) OVER (), 4) FROM t",
        "SELECT round(ln(exp(-x)), 2) FROM t",
        "SELECT round(exp(-x) * 1e35, 16) FROM t",
        "SELECT exp(-x) FROM t UNION ALL SELECT 1",
        "WITH s AS MATERIALIZED (SELECT exp(-x) AS w FROM t) SELECT a.w FROM s a, s b",
        "INSERT INTO t SELECT id, exp(-x) FROM t",
    ] {
        let error = session.error(sql).await;
        assert!(error.starts_with("22003") && error.contains("underflows"), "{sql}: {error}");
    }
}
