//! Checks which joins the probes for empty inputs may remove, and which they must leave.
//!
//! The probes are forced to run first, so EXPLAIN ANALYZE shows the plan that they left.

use testbed::{Cluster, Postgres, Reply, Wire, difference};

use crate::LEDGERLINE;

const TABLES: &str = "
    CREATE TABLE evens AS SELECT 2 * n AS e FROM generate_series(1, 20) n;
    CREATE TABLE odds AS SELECT 2 * n + 1 AS o FROM generate_series(1, 20) n;
    CREATE TABLE costly AS SELECT n AS c FROM generate_series(1, 50) n";

/// Whether a query must still read `costly`, and the query.
const CASES: &[(bool, &str)] = &[
    (false, "SELECT * FROM evens LEFT JOIN costly ON e = c WHERE e % 2 = 1"),
    (false, "SELECT * FROM evens JOIN costly ON e < c JOIN odds ON e = o"),
    (false, "SELECT * FROM costly WHERE EXISTS (SELECT FROM evens WHERE e % 2 = 1 AND e < c)"),
    (false, "SELECT * FROM (SELECT e % 2 AS m, e FROM evens) x FULL JOIN costly ON e = c WHERE m = 1"),
    (
        false,
        "WITH w AS MATERIALIZED (TABLE costly) SELECT c FROM w JOIN evens ON e = c WHERE e % 2 = 1 UNION TABLE odds",
    ),
    (false, "WITH w AS MATERIALIZED (TABLE evens) SELECT e FROM w JOIN costly ON e < c WHERE e % 2 = 1 UNION TABLE w"),
    (false, "DELETE FROM odds USING evens, costly WHERE o < c AND e < c AND e % 2 = 1"),
    (false, "SELECT e FROM evens WHERE e % 2 = 1 INTERSECT SELECT c FROM costly JOIN odds ON o < c"),
    (false, "SELECT c FROM costly JOIN odds ON o < c INTERSECT ALL SELECT e FROM evens WHERE e % 2 = 1"),
    (false, "SELECT e FROM evens WHERE e % 2 = 1 EXCEPT SELECT c FROM costly JOIN odds ON o < c"),
    (false, "SELECT e FROM evens WHERE e % 2 = 1 EXCEPT ALL SELECT c FROM costly JOIN odds ON o < c"),
    (
        false,
        "WITH RECURSIVE r (e, n) AS (SELECT e, 1 FROM evens UNION ALL SELECT e, n + 1 FROM r JOIN costly ON n = c)
         SELECT * FROM r JOIN odds ON e = o",
    ),
    // No row of the seed matches, but later rounds change the key.
    (
        true,
        "WITH RECURSIVE r (e, n) AS (SELECT e, e FROM evens UNION ALL SELECT e, n + 1 FROM r JOIN costly ON n = c)
         SELECT * FROM r JOIN odds ON n = o",
    ),
    // An empty side that is optional, or that is only counted, says nothing about the other side.
    (true, "SELECT * FROM costly LEFT JOIN evens ON e = c AND e % 2 = 1"),
    (true, "SELECT * FROM costly LEFT JOIN evens ON e = c WHERE e IS NULL"),
    (true, "SELECT * FROM costly LEFT JOIN evens ON e = c WHERE coalesce(e, 1) = 1"),
    (true, "SELECT * FROM costly FULL JOIN (SELECT * FROM evens WHERE e % 2 = 1) x ON e = c"),
    (true, "SELECT * FROM costly WHERE NOT EXISTS (SELECT FROM evens WHERE e % 2 = 1 AND e < c)"),
    (true, "SELECT * FROM costly WHERE c NOT IN (SELECT e FROM evens WHERE e % 2 = 1)"),
    (true, "SELECT * FROM costly JOIN (SELECT count(*) AS n FROM evens WHERE e % 2 = 1) x ON n < c"),
    (true, "SELECT c FROM costly JOIN odds ON o < c EXCEPT SELECT e FROM evens WHERE e % 2 = 1"),
    (true, "SELECT c FROM costly JOIN odds ON o < c EXCEPT ALL SELECT e FROM evens WHERE e % 2 = 1"),
    // Another run of this WITH query may keep another row, so what one of its readers found is not final.
    (
        true,
        "WITH w AS MATERIALIZED (TABLE evens LIMIT 1)
         SELECT e FROM w JOIN costly ON e < c WHERE e % 2 = 1 UNION SELECT e % 2 FROM w",
    ),
    (true, "SELECT * FROM evens JOIN costly ON e < c WHERE e % 2 = 1 AND random() < 2"),
];

#[tokio::test]
async fn probes_remove_only_the_joins_that_an_empty_input_makes_needless() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let mut ours = Wire::connect(cluster.port(), "-c statement_timeout=120s -c ledgerline.force_probes=on").await;
    let mut reference = Wire::connect(postgres.port(), "").await;
    ours.query(TABLES).await;
    reference.query(TABLES).await;
    for &(reads_costly, sql) in CASES {
        let expected = reference.query(sql).await;
        assert!(!expected.iter().any(|reply| matches!(reply, Reply::Error { .. })), "{sql}: {expected:?}");
        assert_eq!(difference(sql, &expected, &ours.query(sql).await), None, "{sql}");
        let plan = text_of(&ours.query(&format!("EXPLAIN ANALYZE {sql}")).await);
        assert!(plan.contains("rows="), "{sql}\n{plan}");
        assert_eq!(plan.contains("Scan on costly"), reads_costly, "{sql}\n{plan}");
    }
}

fn text_of(replies: &[Reply]) -> String {
    let rows = replies.iter().filter_map(|reply| if let Reply::Row(row) = reply { row[0].as_deref() } else { None });
    rows.map(|line| format!("{}\n", String::from_utf8_lossy(line))).collect()
}
