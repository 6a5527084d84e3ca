//! Checks that a running statement is planned again when its estimates prove far off, and that this changes no result.

use testbed::{Cluster, Reply, Wire};

use crate::LEDGERLINE;

const TABLES: &str = "
    CREATE TABLE l AS SELECT n AS id, n % 10 AS kind, 0 AS zero FROM generate_series(1, 200000) n DISTRIBUTED BY (id);
    CREATE TABLE r AS TABLE l DISTRIBUTED BY (id);
    CREATE TABLE link AS SELECT n AS r_id FROM generate_series(199999, 400000) n DISTRIBUTED RANDOMLY;
    CREATE TABLE result (id int) DISTRIBUTED BY (id);
    ANALYZE";

/// The filter is taken to keep one row and keeps all, so the first plan joins `l` to `r` first, and forms 4 billion pairs.
/// Only two rows of `r` are in `link`.
const QUERY: &str = "
    SELECT l.id FROM l JOIN r ON l.kind = r.kind JOIN link ON r_id = r.id
    WHERE abs(l.id * l.zero) = 0 AND sign(l.id * l.zero) = 0 AND l.id * l.zero = 0";

async fn lines(wire: &mut Wire, sql: &str) -> Vec<String> {
    let line = |reply| match reply {
        Reply::Row(row) => Some(String::from_utf8_lossy(row[0].as_deref()?).into_owned()),
        Reply::Error { .. } => panic!("{sql}: {reply:?}"),
        _ => None,
    };
    wire.query(sql).await.into_iter().filter_map(line).collect()
}

#[tokio::test]
async fn a_statement_whose_first_plan_would_take_minutes_is_planned_again_and_takes_effect_once() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut wire = Wire::connect(cluster.port(), "-c statement_timeout=120s -c ledgerline.runtime_filters=off").await;
    lines(&mut wire, TABLES).await;
    assert_eq!(lines(&mut wire, QUERY).await.len(), 40_000);

    let plan = lines(&mut wire, &format!("EXPLAIN ANALYZE {QUERY}")).await.join("\n");
    for expected in ["Planned again after", "Found: Scan on", "Was: Hash Join on", "Now: Hash Join on"] {
        assert!(plan.contains(expected), "{expected} is missing from\n{plan}");
    }

    lines(&mut wire, &format!("INSERT INTO result SELECT id FROM l UNION ALL {QUERY}")).await;
    assert_eq!(lines(&mut wire, "SELECT count(*) FROM result").await, ["240000"]);

    // A statement that calls `nextval` is planned again too, and skips no value.
    lines(&mut wire, "CREATE TABLE numbered (n serial, id int)").await;
    lines(&mut wire, &format!("INSERT INTO numbered (id) {QUERY} ORDER BY 1")).await;
    assert_eq!(lines(&mut wire, "SELECT min(n) || ' ' || max(n) FROM numbered").await, ["1 40000"]);
}
