//! Which plans may run in rounds, and that rounds which stop inside a file read each row once.

use testbed::{Cluster, Session, eventually};

use crate::LEDGERLINE;

async fn runs_in_rounds(session: &Session, sql: &str) -> bool {
    session.rows(&format!("EXPLAIN {sql}")).await.concat().contains("Checkpoint in Rounds")
}

#[tokio::test]
async fn rounds_change_no_answer_and_are_only_for_plans_whose_attempts_must_agree() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let rows = "SELECT n, n % 100 AS k, n::float8 AS x FROM generate_series(1, 60000) n";
    session.run(&format!("CREATE TABLE t AS {rows} DISTRIBUTED BY (n)")).await;
    session.run("INSERT INTO t SELECT n + 60000, k, x FROM t WHERE n <= 900").await;
    session.run("INSERT INTO t SELECT n + 70000, k, x FROM t WHERE n <= 900").await;
    session.run("CREATE TABLE d AS SELECT n % 150 AS k, n::float8 AS x FROM generate_series(1, 300) n").await;

    for sql in [
        "SELECT count(*), max(n) FROM t WHERE n > 5",
        "SELECT k % 3, sum(n), sum(x) FROM t WHERE n NOT BETWEEN 9000 AND 31000 GROUP BY 1 ORDER BY 1",
        "SELECT count(*), sum(n + d.x) FROM t JOIN d USING (k)",
        "SELECT count(*), sum(n) FROM t WHERE NOT EXISTS (SELECT FROM d WHERE d.k = t.n)",
    ] {
        assert!(!runs_in_rounds(&session, sql).await, "{sql}");
        let expected = session.rows(sql).await;
        for settings in [
            "",
            "SET ledgerline.force_spill = on",
            "SET ledgerline.force_motions = on",
            "SET ledgerline.force_cold_scans = on",
        ] {
            session.run(&format!("SET ledgerline.force_checkpoints = on; {settings}")).await;
            assert!(runs_in_rounds(&session, sql).await, "{sql}");
            assert_eq!(session.rows(sql).await, expected, "{settings}; {sql}");
            session.run("RESET ALL").await;
        }
    }

    session.run("SET ledgerline.force_checkpoints = on").await;
    for sql in [
        "SELECT sum(n) FROM t WHERE k IN (SELECT k FROM d LIMIT 5)",
        "SELECT sum(n) FROM t JOIN (SELECT row_number() OVER (ORDER BY k) AS k, x FROM d) d ON d.k = t.k AND d.x < t.x",
        "SELECT sum(n) FROM t WHERE x < (SELECT sum(x) FROM d WHERE k IN (SELECT k FROM d LIMIT 5))",
        "SELECT sum(n + d.x) FROM t FULL JOIN d USING (k)",
        "SELECT sum(n) FROM t WHERE random() < 0.5",
    ] {
        assert!(!runs_in_rounds(&session, sql).await, "{sql}");
    }
}

#[tokio::test]
async fn a_query_with_far_more_groups_than_expected_gives_up_its_checkpoint() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 300) n").await;
    session.run("SET ledgerline.force_checkpoints = on; SET ledgerline.force_motions = on").await;
    let groups = "SELECT n * 1000 + i FROM t, generate_series(1, 1000 + n * 0) i GROUP BY 1";
    assert_eq!(session.value(&format!("SELECT count(*) FROM ({groups}) g")).await, "300000");
    assert!(runs_in_rounds(&session, groups).await);
    assert!(!runs_in_rounds(&session, &format!("ANALYZE {groups}")).await);
}

#[tokio::test]
async fn a_later_attempt_sends_a_copied_stage_again_without_running_it_and_the_copies_end_with_the_query() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    for table in ["a", "b", "c"] {
        let rows = "SELECT n, n * 7 % 3000 AS k, 'row ' || n % 11 AS tag FROM generate_series(1, 3000) n";
        session.run(&format!("CREATE TABLE {table} AS {rows} DISTRIBUTED BY (n)")).await;
    }
    // The second join's key comes of both other tables, so it must be the second.
    let joined = "FROM a LEFT JOIN b ON b.n = a.k LEFT JOIN c ON c.n = (a.n + b.k) % 3000";
    let totals = format!("SELECT count(c.n), sum(a.n * b.k + c.k), max(a.tag || b.tag || c.tag) {joined}");
    let ranks =
        format!("SELECT sum(r * n) FROM (SELECT a.n, rank() OVER (PARTITION BY c.k ORDER BY a.n) r {joined}) s");
    let scans_of_a = "SELECT count(*) FROM gp_stat_query_nodes WHERE operator LIKE '%Scan on a%' AND rows > 0
                      AND query_id = (SELECT max(query_id) FROM gp_stat_queries WHERE query LIKE 'DECLARE%')";
    for sql in [totals, ranks] {
        // A held cursor waits for every segment's report.
        let run = async || {
            session.run(&format!("DECLARE held CURSOR WITH HOLD FOR {sql}")).await;
            let rows = session.rows("FETCH ALL FROM held").await;
            session.run("CLOSE held; RESET ALL").await;
            (rows, session.value(scans_of_a).await)
        };
        let (expected, scans) = run().await;
        assert_eq!(scans, "1", "{sql}");
        for settings in ["", "SET ledgerline.force_mirrors = on; SET ledgerline.grid_width = 2"] {
            session.run("SET ledgerline.force_checkpoints = on; SET ledgerline.force_spill = on").await;
            session.run("SET ledgerline.disabled_rules = 'partitioned_join_rounds, broadcast_join'").await;
            session.run(settings).await;
            assert_eq!(run().await, (expected.clone(), "0".to_owned()), "{settings}; {sql}");
        }
    }
    let spilled = "SELECT sum(spill_bytes) FROM gp_segment_configuration";
    eventually("the copies are deleted", async || (session.value(spilled).await == "0").then_some(())).await;
}

/// Each write is interrupted after its second round, of which only the first has been kept.
#[tokio::test]
async fn a_write_in_rounds_changes_what_it_would_in_one_piece() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("SET ledgerline.file_rows = 400").await;
    for table in [
        "t AS SELECT n AS id, n % 100 AS k, 'row ' || n AS v FROM generate_series(1, 9000) n DISTRIBUTED BY (id)",
        "s AS SELECT n * 3 AS id, n % 7 AS k, 'new ' || n AS v FROM generate_series(1, 4500) n DISTRIBUTED BY (k)",
        "keyed (id int PRIMARY KEY, k int, v text)",
        "anywhere (LIKE t) DISTRIBUTED RANDOMLY",
        "everywhere (LIKE t) DISTRIBUTED REPLICATED",
    ] {
        session.run(&format!("CREATE TABLE {table}")).await;
    }
    let merge = "MERGE INTO t USING s ON t.id = s.id";
    let upsert = "WHEN MATCHED AND s.k = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET v = s.v || t.v
                  WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.k, s.v)";
    for (table, write) in [
        ("t", "INSERT INTO t SELECT id + 1, k, v FROM t".to_owned()),
        ("t", "INSERT INTO t SELECT t.id, s.k, s.v FROM t JOIN s USING (id) RETURNING id, v".to_owned()),
        ("t", "INSERT INTO t SELECT n, n % 9 FROM generate_series(100000, 1, -1) n".to_owned()),
        ("made", "CREATE TABLE made AS SELECT id, k, v || i AS v FROM t, generate_series(1, 2) i".to_owned()),
        ("keyed", "INSERT INTO keyed SELECT * FROM t".to_owned()),
        ("anywhere", "INSERT INTO anywhere SELECT * FROM t".to_owned()),
        ("everywhere", "INSERT INTO everywhere SELECT * FROM t".to_owned()),
        ("t", "UPDATE t SET k = k + 1 WHERE k > 3".to_owned()),
        ("t", "UPDATE t SET id = id + 1 RETURNING id".to_owned()),
        ("s", "WITH gone AS (DELETE FROM t WHERE k < 60 RETURNING *) INSERT INTO s SELECT * FROM gone".to_owned()),
        ("t", format!("{merge} {upsert}")),
        ("t", format!("{merge} {upsert} WHEN NOT MATCHED BY SOURCE AND t.k < 50 THEN UPDATE SET id = -t.id")),
    ] {
        let mut outcomes = Vec::new();
        for settings in
            ["off", "on", "on; SET LOCAL ledgerline.force_spill = on; SET LOCAL ledgerline.force_motions = on"]
        {
            // The transaction's own rows and deletes are among those that the write reads.
            session.run("BEGIN; INSERT INTO t VALUES (9003, 1, 'own'); DELETE FROM t WHERE id = 6").await;
            session.run(&format!("SET LOCAL ledgerline.force_checkpoints = {settings}; SAVEPOINT before")).await;
            let plan = session.rows(&format!("EXPLAIN ANALYZE {write}")).await.concat();
            assert_eq!(plan.contains("Checkpoint in Rounds"), settings != "off", "{settings}; {write}");
            session.run("ROLLBACK TO before").await;
            let mut returned = session.rows(&write).await;
            returned.sort();
            outcomes.push((returned, session.rows(&format!("SELECT * FROM {table} ORDER BY 1, 2, 3")).await));
            session.run("ROLLBACK").await;
        }
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{write}");
    }

    // The rows that clash are in the first round and in the last.
    session.run("INSERT INTO t VALUES (3, 0, 'again'); INSERT INTO s VALUES (6, 0, 'again')").await;
    session.run("SET ledgerline.force_checkpoints = on").await;
    assert!(session.error("INSERT INTO keyed SELECT * FROM t").await.starts_with("23505"));
    assert!(session.error(&format!("{merge} {upsert}")).await.starts_with("21000"));
    session.run("BEGIN; SET LOCAL temp_file_limit = 0; INSERT INTO anywhere SELECT * FROM t; COMMIT").await;
    assert_eq!(session.value("SELECT count(*) FROM anywhere").await, "9001");
    for unrepeatable in [
        "SELECT id, k, random() FROM t",
        "SELECT * FROM t LIMIT 5000",
        "SELECT * FROM t WHERE id IN (SELECT id FROM s LIMIT 50)",
        "SELECT id, row_number() OVER (), v FROM t",
    ] {
        assert!(!runs_in_rounds(&session, &format!("ANALYZE INSERT INTO anywhere {unrepeatable}")).await);
    }
}
