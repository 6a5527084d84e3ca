//! What is kept from earlier queries is never stale, and never lends rights.

use testbed::{Cluster, Session, eventually};

use crate::LEDGERLINE;

const TABLES: &str = "
    CREATE TABLE sale (id int NOT NULL, shop int, day date, at timestamptz, amount numeric(9, 2), note text) DISTRIBUTED BY (id);
    INSERT INTO sale SELECT n, nullif(n % 7, 0), date '2025-01-01' + n % 40, timestamptz '2025-01-01 00:00+00' + n * interval '1 hour',
        nullif(n % 11, 3) - 4, 'n' || n % 13 FROM generate_series(1, 600) n;
    CREATE TABLE shop (id int, region text, size int) DISTRIBUTED RANDOMLY;
    INSERT INTO shop SELECT n, 'r' || n % 3, n FROM generate_series(1, 5) n;
    CREATE TABLE refund (sale int, amount int) DISTRIBUTED RANDOMLY;
    INSERT INTO refund SELECT n * 5, n % 9 FROM generate_series(1, 90) n;
    CREATE TABLE part (k int, n int) PARTITION BY RANGE (k) (START (0) END (3) EVERY (1));
    INSERT INTO part SELECT n % 3, n FROM generate_series(1, 30) n;
    CREATE TABLE region (name text, zone int) DISTRIBUTED REPLICATED;
    INSERT INTO region VALUES ('r0', 0), ('r1', 1), ('r2', 1)";
const TOTAL: &str = "SELECT count(*), sum(amount) FROM sale";

async fn start() -> (Cluster, Session) {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = reusing(&cluster).await;
    session.run(TABLES).await;
    (cluster, session)
}

async fn reusing(cluster: &Cluster) -> Session {
    let session = cluster.connect().await;
    session.run("SET ledgerline.reuse = on").await;
    session
}

async fn sorted(session: &Session, sql: &str) -> Vec<String> {
    let mut rows = session.rows(sql).await;
    rows.sort();
    rows
}

async fn afresh(session: &Session, sql: &str) -> Vec<String> {
    let mode = session.value("SHOW ledgerline.reuse").await;
    session.run("SET ledgerline.reuse = off").await;
    let rows = sorted(session, sql).await;
    session.run(&format!("SET ledgerline.reuse = '{mode}'")).await;
    rows
}

async fn is_kept(session: &Session, sql: &str) -> bool {
    session.rows(&format!("EXPLAIN ANALYZE {sql}")).await.iter().any(|line| line == "Reusable: a kept answer")
}

/// What the history says of each run of a query, oldest first, once it has so many.
async fn reused(session: &Session, sql: &str, runs: usize) -> Vec<String> {
    let list = format!(
        "SELECT coalesce(substring(plan FROM '^Reused: ([^\n]*)'), '') FROM gp_query_history
         WHERE query = $q${sql}$q$ ORDER BY query_start"
    );
    eventually("the history has every run", async || Some(session.rows(&list).await).filter(|it| it.len() == runs))
        .await
}

#[tokio::test]
async fn a_kept_answer_is_not_given_once_anything_that_it_depends_on_has_changed() {
    let (cluster, session) = start().await;
    session
        .run(
            "CREATE FUNCTION taxed(x numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN x * 2; END';
             CREATE VIEW large AS SELECT * FROM sale WHERE amount > 2;
             CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM sale",
        )
        .await;
    session.run("SELECT ledgerline.keep_snapshot('first')").await;
    let cases = [
        (TOTAL, "INSERT INTO sale VALUES (0, 1)"),
        (TOTAL, "UPDATE sale SET amount = 50 WHERE id = 1"),
        (TOTAL, "UPDATE sale SET amount = amount + 1"),
        (TOTAL, "DELETE FROM sale WHERE id = 2 THEN RUN VACUUM sale"),
        (TOTAL, "MERGE INTO sale USING shop ON sale.id = shop.id WHEN MATCHED THEN DELETE"),
        ("SELECT sum(amount) FROM refund", "ALTER TABLE refund ALTER amount TYPE numeric(12, 3)"),
        (TOTAL, "SET ledgerline.as_of = 'first'"),
        ("SELECT max(size) FROM shop", "ALTER TABLE shop DROP size; ALTER TABLE shop ADD size int DEFAULT 77"),
        ("TABLE total", "REFRESH MATERIALIZED VIEW total"),
        ("SELECT count(*) FROM large", "CREATE OR REPLACE VIEW large AS SELECT * FROM sale WHERE amount > 4"),
        (
            "SELECT sum(taxed(amount)) FROM sale",
            "CREATE OR REPLACE FUNCTION taxed(x numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN x * 3; END'",
        ),
        ("SELECT min(date_trunc('day', at))::text FROM sale", "SET TimeZone = 'Asia/Tokyo'"),
        ("SELECT max((at - day)::text) FROM sale", "SET IntervalStyle = iso_8601"),
        ("SELECT max(quote_ident(note)) FROM sale", "SET quote_all_identifiers = on"),
        ("SELECT sum(n) FROM part", "INSERT INTO part_1_prt_2 VALUES (1, 100)"),
        ("SELECT sum(n) FROM part_1_prt_2", "INSERT INTO part VALUES (1, 100)"),
        ("SELECT sum(n) FROM part", "ALTER TABLE part DETACH PARTITION part_1_prt_1"),
        ("SELECT count(*) FROM refund", "BEGIN; DELETE FROM refund WHERE amount = 1"),
        ("SELECT count(*) FROM refund", "DROP TABLE refund; CREATE TABLE refund CLONE shop"),
        ("SELECT count(*) FROM refund", "TRUNCATE refund"),
        ("SELECT count(*) FROM region", "CREATE TEMP TABLE region (n int)"),
    ];
    for (query, change) in cases {
        let session = reusing(&cluster).await;
        // Compaction counts as a write, and may come between the two.
        eventually(query, async || {
            (!session.rows(query).await.is_empty() && is_kept(&session, query).await).then_some(())
        })
        .await;
        let before = session.rows(query).await;
        for statement in change.split(" THEN RUN ") {
            session.run(statement).await;
        }
        let after = session.rows(query).await;
        assert_ne!(before, after, "{query} after {change}");
        assert_eq!(after, afresh(&session, query).await, "{query} after {change}");
        session.run("ROLLBACK").await;
    }

    for query in [
        "SELECT max(random()) FROM sale",
        "SELECT max(now() - at) FROM sale",
        "SELECT max(age(at)) FROM sale",
        "SELECT max((CASE WHEN id > 0 THEN 'now' END)::timestamptz) FROM sale",
        "SELECT count(*) FROM sale, pg_class",
        "SELECT gp_segment_id FROM region",
    ] {
        session.run(query).await;
        assert!(!is_kept(&session, query).await, "{query}");
    }
}

#[tokio::test]
async fn an_answer_outlasts_other_tables_commits_and_each_snapshot_gets_its_own() {
    let (cluster, session) = start().await;
    let query = "SELECT count(*) FROM shop WHERE date '2000-01-01' + id < current_date + 7";
    let old = reusing(&cluster).await;
    old.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(old.value(query).await, "5");
    session.run("DELETE FROM refund").await;
    assert_eq!(session.value(query).await, "5");
    session.run("DELETE FROM shop WHERE id = 1").await;
    assert_eq!([session.value(query).await, old.value(query).await, session.value(query).await], ["4", "5", "4"]);
    assert_eq!(reused(&session, query, 5).await[1..3], ["a kept answer", ""]);
}

#[tokio::test]
async fn an_answer_lends_no_rights() {
    let (cluster, admin) = start().await;
    admin.run("CREATE ROLE n1; CREATE ROLE n2; GRANT SELECT ON sale TO n1, n2").await;
    let reader = reusing(&cluster).await;
    let count = "SELECT count(*) FROM sale";
    assert_eq!(admin.value(count).await, "600");
    reader.run("SET ROLE n1; SET ledgerline.reuse = on").await;
    assert_eq!(reader.value(count).await, "600");
    eventually("roles share an answer", async || {
        admin.run(count).await;
        is_kept(&reader, count).await.then_some(())
    })
    .await;
    admin
        .run("ALTER TABLE sale ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON sale USING (note = current_user)")
        .await;
    assert_eq!([reader.value(count).await, reader.value(count).await, admin.value(count).await], ["47", "47", "600"]);
    admin.run("ALTER POLICY own ON sale USING (id <= current_setting('app.last')::int)").await;
    for last in ["3", "8"] {
        reader.run(&format!("SET app.last = {last}")).await;
        assert_eq!(reader.value(count).await, last);
    }
    admin.run("REVOKE SELECT ON sale FROM n1").await;
    assert_eq!(&reader.error(count).await[..5], "42501");
}

/// `$` stands for a day.
const AGGREGATES: &[&str] = &[
    "SELECT count(*), count(amount), sum(amount), avg(shop), min(note), max(amount) FROM sale WHERE day >= $",
    "SELECT shop, note, sum(amount) FILTER (WHERE id % 2 = 0), max(id) FROM sale WHERE day BETWEEN $ AND $ + 9 GROUP BY 1, 2",
    "SELECT zone, sum(amount * size), min(day) FROM sale JOIN shop ON shop.id = shop JOIN region ON name = region
     WHERE day < $ GROUP BY zone HAVING count(*) > 3",
    "SELECT a.shop, count(*) FROM sale a JOIN sale b ON a.id = b.id + 1 WHERE b.day > $ GROUP BY 1",
    "SELECT shop, count(r.sale), sum(r.amount) FROM sale LEFT JOIN refund r ON r.sale = id AND r.amount > 1 WHERE day <= $ GROUP BY 1",
    "SELECT note, count(*) FROM sale WHERE day > $ AND NOT EXISTS (SELECT FROM refund WHERE sale = id) GROUP BY 1",
    "SELECT shop NOT IN (SELECT id FROM shop), count(*) FROM sale WHERE day > $ GROUP BY 1",
    "WITH by_day AS (SELECT shop, day, sum(amount) AS total FROM sale WHERE day <= $ GROUP BY 1, 2)
     SELECT shop, count(*), max(total) FROM by_day WHERE total <> 0 GROUP BY 1",
    "SELECT region, note, grouping(note), count(*), sum(amount) FROM sale JOIN shop ON shop.id = shop WHERE day >= $ GROUP BY ROLLUP (1, 2)",
    "SELECT shop, sum(amount / 4), sum(id::float8 / 4), avg(id::float8) FROM sale WHERE day <= $ GROUP BY 1",
    "SELECT tableoid, count(*), sum(n) FROM part WHERE date '2025-01-01' + n <= $ GROUP BY 1",
    "SELECT DISTINCT n FROM (SELECT shop AS n FROM sale WHERE day < $ UNION ALL SELECT amount FROM refund) u",
];

/// `$` stands for a number.
const WRITES: &[&str] = &[
    "INSERT INTO sale SELECT id + 1000 * $, shop + $ % 2, day + 1, at, -amount, note FROM sale WHERE id % 23 = $ % 23 AND id < 600",
    "DELETE FROM sale WHERE id % 29 = $ % 29 OR shop = $; INSERT INTO refund VALUES ($ * 7, $), ($ * 7, NULL);
     DELETE FROM part WHERE n = $ + 1; INSERT INTO part VALUES (2, $)",
    "UPDATE sale SET amount = nullif(amount + 1, 2), note = 'n' || $ WHERE id % 5 = $ % 5; UPDATE shop SET size = $ WHERE id = 2",
    "DELETE FROM refund WHERE amount = $ % 9; INSERT INTO shop VALUES (nullif($ % 8, 3), 'r1', $); DELETE FROM sale WHERE id % 31 = 1",
    "VACUUM",
    "UPDATE sale SET amount = amount * 2; UPDATE region SET zone = $ WHERE name = 'r2'",
];

#[tokio::test]
async fn repeated_aggregates_amid_writes_are_those_that_are_computed_afresh() {
    let (_cluster, session) = start().await;
    for step in 0..2 * WRITES.len() {
        let day = format!("date '2025-01-01' + {}", [20, 20, 23, 12, 45, 0, 19][step % 7]);
        for query in AGGREGATES {
            let query = query.replace('$', &day);
            let rows = sorted(&session, &query).await;
            assert_eq!(rows, afresh(&session, &query).await, "{query} at step {step}");
        }
        session.run(&WRITES[step % WRITES.len()].replace('$', &step.to_string())).await;
    }
}

#[tokio::test]
async fn a_refresh_is_right_after_deletes_and_when_history_is_gone() {
    let (_cluster, session) = start().await;
    let query = "SELECT shop, sum(amount) FROM sale GROUP BY 1";
    let refresh = "REFRESH MATERIALIZED VIEW totals";
    session.run(&format!("SET ledgerline.reuse = 'check'; CREATE MATERIALIZED VIEW totals AS {query}")).await;
    for step in 1..=3 {
        session.run(&format!("DELETE FROM sale WHERE id % 10 = {step}")).await;
        if step == 3 {
            session.run("VACUUM sale").await;
            session.run("SELECT ledgerline.purge_history('sale')").await;
        }
        session.run(refresh).await;
        assert_eq!(sorted(&session, "TABLE totals").await, afresh(&session, query).await);
    }
}

#[tokio::test]
async fn a_repeated_query_does_not_wait_for_groups_that_it_never_needs() {
    let (_cluster, session) = start().await;
    session.run("CREATE TABLE big AS SELECT n AS id, 1 AS k FROM generate_series(1, 1000000) n; ANALYZE big").await;
    // A trillion pairs take hours.
    let top = "SELECT max(a.id # b.id) AS top FROM big a JOIN big b USING (k)";
    let nothing = "(SELECT * FROM shop WHERE size % 7 = 6) s";
    let joined = format!("SELECT id, top FROM {nothing} LEFT JOIN ({top}) pairs ON id < top");
    session.run("SET statement_timeout = '120s'").await;
    for _ in 0..3 {
        // No answer is kept across a write.
        session.run("UPDATE shop SET size = size").await;
        assert!(session.rows(&joined).await.is_empty());
        assert!(session.rows(&format!("SELECT id, ({top}) FROM {nothing}")).await.is_empty());
    }
    session.run(&format!("CREATE MATERIALIZED VIEW none_yet AS {joined}")).await;
    assert!(session.rows("TABLE none_yet").await.is_empty());
}

/// Runs a statement on a session of its own, and returns that session's process id once it is in this state.
async fn begin(cluster: &Cluster, admin: &Session, sql: &str, state: &str) -> (String, JoinHandle) {
    let session = reusing(cluster).await;
    let pid = session.value("SELECT pg_backend_pid()").await;
    let sql = sql.to_owned();
    let outcome = tokio::spawn(async move { session.try_rows(&sql).await.ok() });
    let shown = format!("SELECT query_state FROM pg_stat_activity WHERE pid = {pid}");
    eventually(state, async || state.contains(&admin.value(&shown).await).then_some(())).await;
    (pid, outcome)
}

type JoinHandle = tokio::task::JoinHandle<Option<Vec<String>>>;

#[tokio::test]
async fn twins_share_one_run_and_a_cancel_harms_only_its_own() {
    let (cluster, admin) = start().await;
    admin.run("CREATE RESOURCE GROUP narrow WITH (concurrency=1); CREATE ROLE viewer RESOURCE GROUP narrow").await;
    admin.run("GRANT SELECT ON sale TO viewer").await;
    let as_viewer = |sql: &str| format!("SET SESSION AUTHORIZATION viewer; {sql}");
    let sleep = as_viewer("SELECT pg_sleep(600 * id) FROM sale WHERE id = 1");
    let (sleeper, _) = begin(&cluster, &admin, &sleep, "running").await;
    let mut viewers = Vec::new();
    for _ in 0..5 {
        viewers.push(begin(&cluster, &admin, &as_viewer("SELECT max(id) FROM sale"), "queued").await);
    }
    for (pid, outcome) in viewers.drain(..2) {
        admin.run(&format!("SELECT pg_cancel_backend({pid})")).await;
        assert_eq!(outcome.await.unwrap(), None);
    }
    admin.run(&format!("SELECT pg_cancel_backend({sleeper})")).await;
    for (_, outcome) in viewers {
        assert_eq!(outcome.await.unwrap().unwrap(), ["600"]);
    }
    let runs = "SELECT count(*), count(*) FILTER (WHERE plan LIKE 'Reused:%') FROM gp_query_history
        WHERE query LIKE '%SELECT max(id) FROM sale' AND state = 'finished'";
    let counts = eventually("all are listed", async || Some(admin.value(runs).await).filter(|it| it.starts_with("3|")));
    assert_eq!(counts.await, "3|2");
}

#[tokio::test]
async fn a_group_with_a_limit_takes_no_answer_of_another_and_one_that_admits_nothing_takes_none() {
    let (cluster, admin) = start().await;
    admin.run("CREATE RESOURCE GROUP narrow WITH (concurrency=1); CREATE ROLE viewer RESOURCE GROUP narrow").await;
    admin.run(&format!("GRANT SELECT ON sale TO viewer; {TOTAL}")).await;
    let viewer = reusing(&cluster).await;
    viewer.run("SET SESSION AUTHORIZATION viewer").await;
    assert!(!is_kept(&viewer, TOTAL).await);
    eventually("it has its own", async || {
        viewer.run(TOTAL).await;
        is_kept(&viewer, TOTAL).await.then_some(())
    })
    .await;
    admin.run("ALTER RESOURCE GROUP narrow SET CONCURRENCY 0").await;
    viewer.run("SET statement_timeout = 300").await;
    assert_eq!(&viewer.error(TOTAL).await[..5], "57014");
}

#[tokio::test]
async fn a_transaction_that_has_changed_a_table_does_not_queue_behind_analysts() {
    let (cluster, writer) = start().await;
    let long = "SELECT count(*) FROM sale a, sale b, sale c WHERE a.id + b.id + c.id < 0";
    let mut analysts = Vec::new();
    let queued =
        "SELECT count(*) FROM pg_stat_activity WHERE query_state = 'queued' AND now() - query_start > '500 ms'";
    // Each looks long, and sleeps in its place.
    while writer.value(queued).await == "0" {
        let sleep = format!("{long} AND EXISTS (SELECT FROM shop WHERE pg_sleep(600 + id) IS NULL)");
        analysts.push(begin(&cluster, &writer, &sleep, "running or queued").await.0);
    }
    // Otherwise the first query of a shape would start early in any case.
    writer.run("SET ledgerline.measured_work = off").await;
    writer.run("BEGIN; SET LOCAL statement_timeout = '60s'; DELETE FROM refund WHERE sale = 5").await;
    writer.run(&format!("CREATE TABLE mart AS {long} AND EXISTS (SELECT FROM shop WHERE size + id < 0); COMMIT")).await;
    assert_ne!(writer.value(queued).await, "0");
    writer.run(&format!("SELECT pg_cancel_backend(pid) FROM unnest(ARRAY[{}]) pid", analysts.join(","))).await;
}
