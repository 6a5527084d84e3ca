//! A hidden row or column shows through nothing that Ledgerline has and PostgreSQL lacks. `scripts/row_security.sql` has the rest.

use testbed::{Cluster, Session, dumps};

use crate::LEDGERLINE;

const BOOKS: &str = "
    CREATE USER ann;
    GRANT ALL ON SCHEMA public TO ann;
    CREATE TABLE pay (id int PRIMARY KEY, clerk text, note text);
    INSERT INTO pay SELECT n, CASE WHEN n <= 3 THEN 'ann' ELSE 'bob' END, 'secret' FROM generate_series(1, 7777) n;
    CREATE TABLE allowed AS SELECT generate_series(1, 5) AS id;
    GRANT ALL ON pay, allowed TO ann";
const OF_THEN: &str = "FROM pay FOR SYSTEM_TIME AS OF 'then'";

async fn assert_denied(session: &Session, sql: &str) {
    assert_eq!(&session.error(sql).await[..5], "42501", "{sql}");
}

#[tokio::test]
async fn a_policy_binds_old_snapshots_history_statistics_plans_and_clones() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let admin = cluster.connect().await;
    admin.run(BOOKS).await;
    admin.run("SELECT ledgerline.keep_snapshot('then')").await;
    let ann = Session::open(&cluster.dsn_at("h1", "ann")).await.unwrap();

    ann.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(ann.value("SELECT count(*) FROM pay").await, "7777");
    admin.run("ALTER TABLE pay RENAME clerk TO keeper; ALTER TABLE pay ENABLE ROW LEVEL SECURITY").await;
    admin.run("CREATE POLICY own ON pay USING (keeper = current_user)").await;
    assert_eq!(ann.value("SELECT count(*) FROM pay").await, "3");
    ann.run("COMMIT").await;
    let described = dumps::run("psql", &["-X", "-c", "\\d pay", "-c", "\\dp pay", &cluster.dsn()]).await;
    assert_eq!(described.matches("(keeper = CURRENT_USER)").count(), 2, "{described}");

    counts_and_values_are_not_shown(&ann).await;
    clones_keep_the_policies(&admin, &ann).await;
    other_dialects_are_bound_too(&admin, &ann).await;
    definitions_cannot_break_each_other(&admin, &cluster.connect().await).await;
    history_obeys_todays_rules(&admin, &ann).await;
    cluster.assert_nothing_panicked();
}

async fn counts_and_values_are_not_shown(ann: &Session) {
    for explain in ["EXPLAIN", "EXPLAIN ANALYZE", "EXPLAIN (ANALYZE, FORMAT JSON)"] {
        let plan = ann.rows(&format!("{explain} SELECT * FROM pay WHERE id > 2")).await.join("\n");
        assert!(plan.contains("pay") && !plan.to_lowercase().contains("rows"), "{plan}");
    }
    for shown in [
        "pg_stats WHERE tablename = 'pay'",
        "pg_class WHERE relname = 'pay' AND reltuples >= 0",
        "gp_stat_query_nodes JOIN gp_stat_queries USING (query_id) WHERE query LIKE 'EXPLAIN%'",
    ] {
        assert_eq!(ann.value(&format!("SELECT count(*) FROM {shown}")).await, "0", "{shown}");
    }
    let duplicate = ann.try_rows("INSERT INTO pay VALUES (9, 'ann')").await.unwrap_err();
    assert_eq!(duplicate.as_db_error().map(|error| (error.code().code(), error.detail())), Some(("23505", None)));
}

async fn clones_keep_the_policies(admin: &Session, ann: &Session) {
    assert_denied(ann, "CREATE TABLE mine CLONE pay").await;
    assert_denied(ann, "CREATE TABLE mine CLONE pay FOR SYSTEM_TIME AS OF 'then'").await;
    admin.run("CREATE TABLE twin CLONE pay FOR SYSTEM_TIME AS OF 'then'; GRANT SELECT ON twin TO ann").await;
    assert_eq!(ann.value("SELECT count(*) FROM twin").await, "3");
}

async fn other_dialects_are_bound_too(admin: &Session, ann: &Session) {
    admin.run("REVOKE ALL ON twin FROM ann; GRANT SELECT (id), DELETE ON twin TO ann").await;
    ann.run("MERGE INTO twin USING (VALUES (1)) kept (n) ON id = n WHEN NOT MATCHED BY SOURCE THEN DELETE").await;
    assert_eq!(admin.value("SELECT count(*) FROM twin").await, "7775");
    assert_eq!(ann.value("SELECT * EXCLUDE (clerk, note) FROM twin").await, "1");
    for sql in [
        "SELECT * EXCLUDE (clerk) FROM twin",
        "SELECT id FROM twin QUALIFY rank() OVER (ORDER BY note) = 1",
        "SELECT ctid FROM twin",
    ] {
        assert_denied(ann, sql).await;
    }
}

async fn definitions_cannot_break_each_other(one: &Session, other: &Session) {
    let policy = "CREATE POLICY noted ON twin USING (note = '')";
    one.run("BEGIN; ALTER TABLE twin DROP COLUMN note").await;
    other.run(policy).await;
    assert_eq!(&one.error("COMMIT").await[..5], "2BP01");
    other.run("DROP POLICY noted ON twin").await;
    one.run(&format!("BEGIN; {policy}")).await;
    other.run("ALTER TABLE twin DROP COLUMN note").await;
    assert_eq!(&one.error("COMMIT").await[..5], "40001");
}

async fn history_obeys_todays_rules(admin: &Session, ann: &Session) {
    let count = format!("SELECT count(*) {OF_THEN}");
    let in_the_past = "SET LOCAL ledgerline.as_of = 'then'; SELECT count(*) FROM pay";
    assert_eq!(ann.value(&count).await, "3");
    assert_eq!(ann.value(in_the_past).await, "3");

    admin.run("ALTER POLICY own ON pay USING (id IN (SELECT id FROM allowed)); DELETE FROM allowed WHERE id > 1").await;
    assert_eq!(ann.value(&count).await, "1");
    assert_eq!(ann.value(in_the_past).await, "1");

    admin.run("REVOKE ALL ON pay FROM ann; GRANT SELECT (id) ON pay TO ann").await;
    assert_eq!(ann.value(&format!("SELECT id {OF_THEN}")).await, "1");
    assert_denied(ann, &format!("SELECT note {OF_THEN}")).await;

    admin
        .run("GRANT SELECT ON pay TO ann; ALTER TABLE pay ADD is_open bool; ALTER POLICY own ON pay USING (is_open)")
        .await;
    assert_denied(ann, &count).await;
    admin.run("DROP TABLE pay").await;
    assert_denied(ann, &count).await;
    assert_denied(ann, in_the_past).await;
    admin.run("UNDROP TABLE pay").await;
    assert_eq!(ann.value("SELECT count(*) FROM pay").await, "0");
}

/// Each hidden row has a note that is no number. Few are hidden, so the planner would gladly test them last.
const POISONED: &str = "
    CREATE USER ann IN ROLE pg_read_all_data;
    CREATE TABLE kind AS SELECT n AS id, n % 3 AS family FROM generate_series(0, 9) n;
    CREATE TABLE shown AS SELECT n AS id FROM generate_series(1, 3000) n WHERE n % 100 <> 1;
    CREATE TABLE joined AS SELECT n AS id, n % 10 AS kind, CASE WHEN n % 100 = 1 THEN 'secret' ELSE (n % 7)::text END AS note
        FROM generate_series(1, 3000) n;
    CREATE TABLE tested CLONE joined;
    ALTER TABLE joined ENABLE ROW LEVEL SECURITY;
    ALTER TABLE tested ENABLE ROW LEVEL SECURITY;
    CREATE POLICY shown ON joined USING (id IN (SELECT id FROM shown));
    CREATE POLICY shown ON tested USING (md5((id % 100)::text) <> md5('1'));
    CREATE VIEW barred WITH (security_barrier) AS SELECT j.*, note::int AS number FROM joined j JOIN shown USING (id);
    ANALYZE";

/// `@` stands for the relation, and `#` for the value that only its visible rows have.
const PROBES: [&str; 26] = [
    "count(*) FROM @ WHERE # = 2",
    "count(*) FROM @ WHERE # = 2 AND t.id < 9 OR # = 3 AND t.id > 99",
    "count(*) FROM @ JOIN kind k ON k.id = # WHERE k.family = 1",
    "count(*) FROM @ JOIN kind k ON k.id = # WHERE k.id = 1",
    "count(*) FROM @ JOIN kind k ON k.id = t.kind AND k.family < # WHERE k.id = 1",
    "count(*) FROM @ JOIN kind k ON # BETWEEN k.family AND k.id",
    "count(t.id) FROM kind k LEFT JOIN @ ON k.id = t.kind AND # = 2",
    "count(*) FROM kind k FULL JOIN @ ON k.id = #",
    "count(*) FROM kind WHERE id IN (SELECT # FROM @)",
    "count(*) FROM kind WHERE id NOT IN (SELECT # FROM @)",
    "count(*) FROM @ WHERE # IN (SELECT id FROM kind WHERE family = 1)",
    "count(*) FROM @ WHERE EXISTS (SELECT FROM kind k WHERE k.id > #)",
    "(SELECT max(#) FROM @ WHERE t.kind = k.id) FROM kind k",
    "sum((SELECT k.family FROM kind k WHERE k.id = #)) FROM @",
    "sum(#) FROM @ JOIN kind k ON k.id = t.kind GROUP BY k.family",
    "count(*) FROM @ JOIN kind k ON k.id = t.kind GROUP BY #",
    "count(*) FROM @ GROUP BY # HAVING # = 2",
    "count(DISTINCT #), min(#), count(*) FILTER (WHERE # = 2) FROM @",
    "t.id FROM @ ORDER BY # LIMIT 1",
    "k.family FROM @ LEFT JOIN kind k ON k.id = t.kind ORDER BY # LIMIT 3",
    "# FROM @ UNION ALL SELECT id FROM kind ORDER BY 1 LIMIT 3",
    "n FROM kind k JOIN (SELECT # AS id, count(*) AS n FROM @ GROUP BY 1) g USING (id) WHERE k.family = 1",
    "count(l.id) FROM @ LEFT JOIN kind k ON k.id = # LEFT JOIN kind l ON l.id = k.family",
    "max(rank) FROM (SELECT # AS n, rank() OVER (PARTITION BY # ORDER BY t.id) FROM @) w WHERE n = 2",
    "count(*) FROM (SELECT # AS n FROM @ UNION ALL SELECT id FROM kind) u JOIN kind ON id = n WHERE n = 2",
    "count(*) FROM (WITH c AS (SELECT # AS n FROM @) SELECT FROM c WHERE n = 2 UNION ALL SELECT FROM c WHERE n = 3) u",
];

/// Each fails for a hidden row alone, in a function that the planner otherwise takes to be infallible.
const CONTRIVED: [&str; 4] = [
    r"note LIKE 'secre\'",
    r"'ab' ILIKE CASE note WHEN 'secret' THEN 'a\' END",
    "date_part(CASE note WHEN 'secret' THEN note END, now()) = 1",
    "date_part('year', CASE note WHEN 'secret' THEN time '01:00' END) = 1",
];

/// The planner would gladly group these rows before the policy's join, and follow the common salary through a key.
#[tokio::test]
async fn no_total_or_function_is_computed_for_a_hidden_row() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let setup = "
        CREATE USER ann IN ROLE pg_read_all_data;
        CREATE TABLE staff AS SELECT id, id % 10 AS depot, CASE id % 10 WHEN 7 THEN 0 ELSE id END AS salary
            FROM generate_series(1, 200000) id;
        CREATE TABLE closed AS SELECT 7 AS depot;
        CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM staff s WHERE NOT EXISTS (SELECT FROM closed c WHERE c.depot = s.depot);
        ALTER TABLE staff ENABLE ROW LEVEL SECURITY;
        CREATE POLICY open ON staff USING (NOT EXISTS (SELECT FROM closed c WHERE c.depot = staff.depot));
        CREATE FUNCTION spin(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN WHILE n = 0 LOOP END LOOP; RETURN n; END';
        ANALYZE";
    cluster.connect().await.run(setup).await;
    let ann = Session::open(&cluster.dsn_at("h0", "ann")).await.unwrap();
    ann.run("SET statement_timeout = '60s'").await;
    for relation in ["staff", "barred"] {
        for huge in ["1e308::float8", "9e37::numeric(38)", &"9".repeat(38), "interval '2000000000 days'"] {
            let sql = format!("SELECT count(*), sum(CASE salary WHEN 0 THEN {huge} END) FROM {relation}");
            assert!(ann.try_rows(&sql).await.is_ok(), "{sql}");
        }
        assert_eq!(ann.value(&format!("SELECT spin(salary) FROM {relation} ORDER BY 1 LIMIT 1")).await, "1");
    }
}

#[tokio::test]
async fn nothing_that_can_fail_is_computed_for_a_hidden_row() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    cluster.connect().await.run(POISONED).await;
    let ann = Session::open(&cluster.dsn_at("h0", "ann")).await.unwrap();
    let relations = ["joined", "tested", "barred"].map(|name| (name, "t.note::int"));
    let mut failed = Vec::new();
    for (relation, value) in relations.into_iter().chain([("barred", "t.number")]) {
        for probe in PROBES {
            let sql = format!("SELECT {}", probe.replace('@', &format!("{relation} t")).replace('#', value));
            failed.extend(ann.try_rows(&sql).await.is_err().then_some(sql));
        }
    }
    for (relation, _) in relations {
        for condition in CONTRIVED {
            for sql in [
                format!("SELECT count(*) FROM {relation} WHERE {condition}"),
                format!("SELECT {condition} FROM {relation} t JOIN shown s ON s.id = t.kind"),
            ] {
                failed.extend(ann.try_rows(&sql).await.is_err().then_some(sql));
            }
        }
    }
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}
