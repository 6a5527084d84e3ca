//! Definitions that are made while another transaction changes what they use.

use testbed::Cluster;

use crate::LEDGERLINE;

const OBJECTS: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int); CREATE SEQUENCE s;
    CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE VIEW a AS SELECT 1 AS n; CREATE VIEW c AS SELECT 1 AS n;
    CREATE VIEW b AS SELECT n FROM c; CREATE VIEW d AS SELECT n FROM a;
    CREATE TABLE p (k int, n int) PARTITION BY LIST (k); CREATE TABLE staging (n int, k int);
    CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)";

#[tokio::test]
async fn of_two_changes_that_break_each_other_the_second_to_commit_fails() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (one, other) = tokio::join!(cluster.connect_at("h0"), cluster.connect_at("h1"));
    let pairs = [
        ["CREATE OR REPLACE VIEW a AS SELECT n FROM b", "CREATE OR REPLACE VIEW c AS SELECT n FROM d"],
        ["CREATE VIEW v AS SELECT id, n FROM t GROUP BY id", "ALTER TABLE t DROP CONSTRAINT t_pkey"],
        ["CREATE MATERIALIZED VIEW v AS SELECT n FROM t", "ALTER TABLE t ALTER n TYPE text"],
        ["CREATE FUNCTION g(n int DEFAULT f()) RETURNS int LANGUAGE sql AS 'SELECT n'", "DROP FUNCTION f"],
        ["CREATE FUNCTION g() RETURNS SETOF t LANGUAGE plpgsql AS 'BEGIN END'", "DROP TABLE t"],
        ["ALTER TABLE t ADD CHECK ('s'::regclass IS NOT NULL) NOT VALID", "DROP SEQUENCE s"],
        ["CREATE VIEW v AS SELECT n FROM staging", "ALTER TABLE p ATTACH PARTITION staging DEFAULT"],
        ["CREATE VIEW v AS SELECT n FROM staging", "ALTER TABLE p EXCHANGE PARTITION FOR (1) WITH TABLE staging"],
        ["ALTER TABLE p1 ALTER n SET DEFAULT f()", "DROP FUNCTION f"],
    ];
    for (number, [first, second]) in pairs.into_iter().flat_map(|[a, b]| [[a, b], [b, a]]).enumerate() {
        one.run(&format!("CREATE SCHEMA s{number}; SET search_path = s{number}; {OBJECTS}")).await;
        one.run(&format!("BEGIN; {second}")).await;
        other.run(&format!("SET search_path = s{number}; {first}")).await;
        let error = one.error("COMMIT").await;
        assert!(error.starts_with("40001") || error.starts_with("2BP01"), "{second} after {first}: {error}");
        one.run(&format!("DROP SCHEMA s{number} CASCADE")).await;
    }
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_function_and_the_drop_of_its_schema_wait_for_each_other() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let (one, other) = tokio::join!(cluster.connect(), cluster.connect());
    one.run("CREATE SCHEMA s; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'").await;
    other.run("SET lock_timeout = 100").await;
    let arrivals = ["CREATE FUNCTION s.g() RETURNS int LANGUAGE sql AS 'SELECT 1'", "ALTER FUNCTION f SET SCHEMA s"];
    for [first, second] in arrivals.into_iter().flat_map(|it| [[it, "DROP SCHEMA s"], ["DROP SCHEMA s", it]]) {
        one.run(&format!("BEGIN; {first}")).await;
        assert!(other.error(second).await.starts_with("55P03"), "{second} after {first}");
        one.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_change_to_something_else_or_to_what_was_rolled_back_fails_no_commit() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (one, other) = tokio::join!(cluster.connect(), cluster.connect());
    one.run(OBJECTS).await;
    one.run("BEGIN; CREATE VIEW v AS SELECT id FROM t; SAVEPOINT p; CREATE VIEW w AS SELECT n FROM t; ROLLBACK TO p")
        .await;
    other.run("TRUNCATE t; ALTER TABLE t DROP n; ALTER TABLE t RENAME id TO key").await;
    one.run("COMMIT").await;
    assert_eq!(one.value("SELECT count(id) FROM v").await, "0");
}

#[tokio::test]
async fn a_change_from_an_old_snapshot_does_not_undo_a_partitions_own_default() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (one, other) = tokio::join!(cluster.connect(), cluster.connect());
    one.run(OBJECTS).await;
    one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t").await;
    other.run("ALTER TABLE p1 ALTER n SET DEFAULT 7").await;
    assert!(one.error("ALTER TABLE p1 RENAME TO p2; COMMIT").await.starts_with("40001"));
    assert_eq!(other.value("INSERT INTO p1 (k) VALUES (1) RETURNING n").await, "7");
}

#[tokio::test]
async fn rows_from_an_old_snapshot_do_not_get_past_a_domains_newer_check() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (one, other) = tokio::join!(cluster.connect(), cluster.connect());
    one.run("CREATE DOMAIN small AS int; CREATE TABLE kept (n small); CREATE TABLE gone (n small)").await;
    one.run("INSERT INTO gone VALUES (500)").await;
    one.run("DROP TABLE gone").await;
    for statement in ["CREATE TABLE twin CLONE kept", "UNDROP TABLE gone"] {
        one.run("ALTER DOMAIN small DROP CONSTRAINT IF EXISTS bound; INSERT INTO kept VALUES (500)").await;
        one.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM kept").await;
        other.run("DELETE FROM kept; ALTER DOMAIN small ADD CONSTRAINT bound CHECK (VALUE < 100)").await;
        assert!(one.error(statement).await.starts_with("40001"), "{statement}");
        one.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_foreign_key_follows_the_columns_of_a_table_that_is_attached() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let objects = "
        CREATE TABLE p (k int, id int, n int, PRIMARY KEY (k, id)) PARTITION BY LIST (k);
        CREATE TABLE staging (n int, id int, k int, PRIMARY KEY (k, id));
        CREATE TABLE child (k int, id int, FOREIGN KEY (k, id) REFERENCES staging ON DELETE CASCADE);
        INSERT INTO staging VALUES (7, 8, 1);
        INSERT INTO child VALUES (1, 8);
        ALTER TABLE p ATTACH PARTITION staging DEFAULT";
    session.run(objects).await;
    let shown = "SELECT confkey::text || pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'";
    assert_eq!(session.value(shown).await, "{3,2}FOREIGN KEY (k, id) REFERENCES staging(k, id) ON DELETE CASCADE");
    session.run("DELETE FROM p").await;
    assert_eq!(session.value("SELECT count(*) FROM child").await, "0");
}

#[tokio::test]
async fn a_table_does_not_lose_a_referential_action_by_being_attached() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run(OBJECTS).await;
    session.run("ALTER TABLE staging ADD FOREIGN KEY (n) REFERENCES t ON DELETE CASCADE").await;
    let attach = "ALTER TABLE p ATTACH PARTITION staging DEFAULT";
    assert!(session.error(attach).await.starts_with("0A000"));
    session.run("ALTER TABLE p ADD FOREIGN KEY (n) REFERENCES t ON DELETE CASCADE").await;
    session.run(attach).await;
}
