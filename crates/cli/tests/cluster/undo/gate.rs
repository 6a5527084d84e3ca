//! Every way to hide something, crossed with every way to read the past.

use super::*;

const ASSIGNED: &str = "id IN (SELECT id FROM assigned WHERE login = session_user)";
const DEFINER: &str = "CREATE OR REPLACE FUNCTION f() RETURNS TABLE (secret text) SECURITY DEFINER LANGUAGE sql AS";
const MASK: &str = "CREATE OR REPLACE FUNCTION mask(text) RETURNS text LANGUAGE sql AS";
const REBUILD: &str = "CREATE TABLE new AS TABLE t; DROP TABLE t; ALTER TABLE new RENAME TO t";
const REOPEN: &str = "DROP SCHEMA vault CASCADE; COMMIT; CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO clerk";
const ATTACH: &str = "CREATE TABLE whole (LIKE t) PARTITION BY LIST (id); ALTER TABLE whole ATTACH PARTITION t DEFAULT";
const GRANT: &str = "GRANT SELECT ON t TO clerk";

/// What the clerk reads, how she comes to see the secret in it, and how that is then ended.
fn ways_to_hide() -> Vec<(&'static str, String, String)> {
    let view = |rest: &str| format!("CREATE OR REPLACE VIEW v {rest}; GRANT SELECT ON v TO clerk");
    let policy = "ALTER TABLE t ENABLE ROW LEVEL SECURITY";
    let masked = "AS SELECT 'masked' AS secret FROM t";
    let public = |relation: &str| format!("GRANT SELECT ON {relation} TO PUBLIC");
    let unassign = || "DELETE FROM assigned".to_owned();
    vec![
        ("t", GRANT.into(), "REVOKE ALL ON t FROM clerk".into()),
        ("t", GRANT.into(), "REVOKE ALL ON t FROM clerk; GRANT SELECT (id) ON t TO clerk".into()),
        ("t", "GRANT SELECT (id, secret) ON t TO clerk".into(), "REVOKE SELECT (secret) ON t FROM clerk".into()),
        ("t", "GRANT SELECT ON t TO team; GRANT team TO clerk".into(), "REVOKE team FROM clerk".into()),
        ("t", "GRANT pg_read_all_data TO clerk".into(), "REVOKE pg_read_all_data FROM clerk".into()),
        ("t", "ALTER TABLE t OWNER TO clerk".into(), "ALTER TABLE t OWNER TO team".into()),
        ("t", "ALTER TABLE t OWNER TO clerk".into(), "ALTER TABLE t OWNER TO team; DROP TABLE t".into()),
        ("t", GRANT.into(), policy.into()),
        ("t", format!("{GRANT}; {policy}; ALTER ROLE clerk BYPASSRLS"), "ALTER ROLE clerk NOBYPASSRLS".into()),
        ("t", format!("{GRANT}; {policy}; CREATE POLICY p ON t USING ({ASSIGNED})"), unassign()),
        ("t", GRANT.into(), format!("{policy}; DROP TABLE t")),
        ("t", GRANT.into(), "DROP TABLE t".into()),
        ("t", GRANT.into(), "DROP TABLE t; CREATE TABLE t (secret text); ALTER TABLE t OWNER TO clerk".into()),
        ("t", GRANT.into(), REBUILD.into()),
        ("t", "GRANT SELECT ON t TO PUBLIC".into(), REBUILD.into()),
        ("t", GRANT.into(), format!("{REBUILD}; GRANT SELECT (id) ON t TO clerk")),
        ("t", GRANT.into(), format!("{REBUILD}; {GRANT}; {policy}")),
        ("t", GRANT.into(), format!("DROP TABLE t; CREATE VIEW t AS SELECT 'masked' AS secret; {GRANT}")),
        ("t", GRANT.into(), "REVOKE USAGE ON SCHEMA books FROM clerk".into()),
        ("t", GRANT.into(), "ALTER TABLE t SET SCHEMA vault".into()),
        ("t", public("t"), format!("ALTER TABLE t SET SCHEMA vault; COMMIT; {REOPEN}")),
        ("t", "GRANT SELECT ON t TO team; GRANT team TO clerk".into(), "ALTER ROLE clerk NOINHERIT".into()),
        ("t", format!("{policy}; ALTER TABLE t OWNER TO clerk"), "ALTER TABLE t FORCE ROW LEVEL SECURITY".into()),
        (
            "t",
            format!("{GRANT}; {policy}; CREATE POLICY p ON t USING (true)"),
            "ALTER POLICY p ON t USING (id = 2)".into(),
        ),
        ("t", format!("{ATTACH}; {GRANT}"), "REVOKE ALL ON t FROM clerk".into()),
        ("whole", format!("{ATTACH}; GRANT SELECT ON whole TO clerk"), "REVOKE ALL ON whole FROM clerk".into()),
        ("m", format!("CREATE MATERIALIZED VIEW m AS TABLE t; {}", public("m")), "REVOKE ALL ON m FROM PUBLIC".into()),
        (
            "m",
            format!("CREATE MATERIALIZED VIEW m AS TABLE t; {}", public("m")),
            "ALTER MATERIALIZED VIEW m SET SCHEMA vault; COMMIT; DROP MATERIALIZED VIEW vault.m".into(),
        ),
        ("v", view("AS SELECT secret FROM t"), "REVOKE ALL ON v FROM clerk".into()),
        ("v", view("AS SELECT secret FROM t"), "ALTER VIEW v SET SCHEMA vault".into()),
        (
            "v",
            view("AS SELECT secret FROM t") + "; ALTER VIEW v OWNER TO team; GRANT SELECT ON t TO team",
            "REVOKE ALL ON t FROM team".into(),
        ),
        (
            "v",
            format!("CREATE VIEW v AS SELECT 'XX00' AS secret; {}", public("v")),
            "ALTER VIEW v SET SCHEMA vault; COMMIT; DROP VIEW vault.v".into(),
        ),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t'"), "REVOKE ALL ON FUNCTION f FROM PUBLIC".into()),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t'"), "ALTER FUNCTION f OWNER TO team".into()),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t'"), "ALTER FUNCTION f SET SCHEMA vault".into()),
        ("v", view("AS SELECT secret FROM t"), view(masked)),
        (
            "v",
            view("AS SELECT secret FROM t") + "; GRANT HISTORY ON v TO clerk",
            "REVOKE SELECT ON v FROM clerk".into(),
        ),
        (
            "v",
            view("AS SELECT secret FROM t") + "; GRANT HISTORY ON v TO clerk",
            format!("DROP VIEW v; {}", view(masked)),
        ),
        ("v", format!("{GRANT}; ALTER TABLE t SET SCHEMA vault; {}", view("AS SELECT secret FROM vault.t")), {
            format!("DROP VIEW v; {}", view("AS SELECT 'masked' AS secret"))
        }),
        ("v", view("AS SELECT secret FROM t"), format!("DROP VIEW v; {}", view(masked))),
        ("v", view("AS SELECT secret FROM t"), "ALTER VIEW v SET (security_invoker)".into()),
        (
            "v",
            format!("CREATE VIEW under AS SELECT secret FROM t; {}", view("AS TABLE under")),
            format!("CREATE OR REPLACE VIEW under {masked}"),
        ),
        (
            "v",
            format!("{MASK} 'SELECT $1'; {}", view("AS SELECT mask(secret) AS secret FROM t")),
            format!("{MASK} 'SELECT left($1, 1)'"),
        ),
        ("v", view(&format!("AS SELECT secret FROM t WHERE {ASSIGNED}")), unassign()),
        ("v", view("WITH (security_barrier) AS SELECT secret FROM t JOIN assigned USING (id)"), unassign()),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t'"), format!("{DEFINER} 'SELECT left(secret, 1) FROM t'")),
        (
            "v",
            view("AS SELECT secret FROM t JOIN assigned USING (id)")
                + "; ALTER VIEW v OWNER TO team; GRANT SELECT ON t, assigned TO team
                    ; ALTER TABLE assigned ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON assigned USING (login = user)",
            unassign(),
        ),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t'"), "DROP FUNCTION f".into()),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t'"), "ALTER FUNCTION f SECURITY INVOKER".into()),
        ("f()", format!("{DEFINER} 'SELECT secret FROM t WHERE {ASSIGNED}'"), unassign()),
    ]
}

/// Each gives the secret, if it gives a row or a count of rows.
fn ways_to_read(source: &str, moment: &str) -> [String; 11] {
    let source = format!("books.{source}");
    let in_the_past = |query: &str| format!("SET LOCAL ledgerline.as_of = '{moment}'; {query}");
    let old = format!("{source} FOR SYSTEM_TIME AS OF '{moment}'");
    [
        in_the_past(&format!("SELECT secret FROM {source}")),
        in_the_past(&format!("DO $$ BEGIN RAISE '%', (SELECT secret FROM {source}); END $$")),
        in_the_past("SELECT 'XX00' FROM pg_stats WHERE tablename = 't' AND attname = 'secret'"),
        in_the_past("SELECT 'XX00' FROM pg_class WHERE relname = 't' AND reltuples > 0"),
        in_the_past("SELECT 'XX00' FROM gp_table_size WHERE relname = 't'"),
        in_the_past(&format!("DECLARE c CURSOR FOR SELECT secret FROM {source}; FETCH c")),
        format!(
            "CREATE OR REPLACE FUNCTION public.old() RETURNS text LANGUAGE plpgsql SET ledgerline.as_of = '{moment}'
            AS 'BEGIN RETURN (SELECT secret FROM {source}); END'; SELECT public.old()"
        ),
        format!("SELECT secret FROM {old}"),
        format!("SELECT old::text FROM {old} AS old"),
        format!("CREATE TEMP TABLE copied AS SELECT * FROM {old}; TABLE copied; DROP TABLE copied"),
        format!("CREATE TABLE twin CLONE {old}; SELECT secret FROM twin; DROP TABLE twin"),
    ]
}

async fn shows_secret(clerk: &Session, sql: &str) -> bool {
    format!("{:?}", clerk.try_rows(sql).await).contains("XX00")
}

async fn with_clerk() -> (Cluster, Session, Session) {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let db = cluster.connect().await;
    db.run("CREATE USER clerk; CREATE ROLE team; GRANT CREATE ON SCHEMA public TO clerk; SET search_path = books")
        .await;
    let clerk = Session::open(&cluster.dsn_at("h1", "clerk")).await.unwrap();
    clerk.run("SET search_path = books").await;
    (cluster, db, clerk)
}

async fn start_afresh(db: &Session) {
    db.run("DROP SCHEMA IF EXISTS books, vault CASCADE; CREATE SCHEMA books; CREATE SCHEMA vault").await;
    db.run("GRANT ALL ON SCHEMA books TO clerk; REVOKE team FROM clerk; ALTER ROLE clerk INHERIT").await;
    db.run("CREATE TABLE t AS SELECT 1 AS id, 'XX00' AS secret").await;
    db.run("CREATE TABLE assigned AS SELECT 1 AS id, 'clerk' AS login; GRANT SELECT ON assigned TO clerk").await;
}

#[tokio::test]
async fn no_way_of_reading_the_past_shows_what_is_hidden_today() {
    let (_cluster, db, clerk) = with_clerk().await;
    for (source, show, hide) in ways_to_hide() {
        start_afresh(&db).await;
        db.run(&show).await;
        let today = format!("SELECT secret FROM {source}");
        assert!(shows_secret(&clerk, &today).await, "{show}");
        let moment = now(&db).await;
        db.run("SELECT ledgerline.keep_snapshot('kept')").await;
        db.run(&hide).await;
        for read in [&moment, "kept"].into_iter().flat_map(|moment| ways_to_read(source, moment)).chain([today]) {
            // As in PostgreSQL, a closed schema does not hide today's statistics either.
            if let Some(start) = read.find("SELECT 'XX00'").filter(|_| (show.clone() + &hide).contains("SCHEMA"))
                && shows_secret(&clerk, &read[start..]).await
            {
                continue;
            }
            assert!(!shows_secret(&clerk, &read).await, "{show}\n{hide}\n{read}");
        }
        db.run("SELECT ledgerline.drop_snapshot('kept')").await;
    }
}

#[tokio::test]
async fn every_way_of_reading_the_past_shows_what_is_not_hidden() {
    let (_cluster, db, clerk) = with_clerk().await;
    start_afresh(&db).await;
    db.run(&format!("{GRANT}; ANALYZE t")).await;
    let moment = now(&db).await;
    db.run("SELECT ledgerline.keep_snapshot('kept')").await;
    for read in [&moment, "kept"].into_iter().flat_map(|moment| ways_to_read("t", moment)) {
        assert!(shows_secret(&clerk, &read).await, "{read}: {:?}", clerk.try_rows(&read).await);
    }
}

#[tokio::test]
async fn what_is_still_shown_today_can_be_read_in_the_past() {
    let (_cluster, db, clerk) = with_clerk().await;
    let view = |rest: &str| format!("CREATE VIEW v {rest}; GRANT SELECT, HISTORY ON v TO clerk");
    let unrelated = || "DROP TABLE assigned".to_owned();
    for (source, show, change) in [
        ("t", GRANT.into(), format!("{REBUILD}; {GRANT}")),
        ("t", "ALTER TABLE t OWNER TO clerk".into(), "DROP TABLE t".into()),
        ("t", "GRANT SELECT (secret) ON t TO clerk".into(), "ALTER TABLE t DROP id".into()),
        ("v", view("AS SELECT secret FROM t JOIN assigned USING (id)"), "ALTER VIEW v RENAME TO w".into()),
        ("v", view("WITH (security_barrier) AS SELECT secret FROM t WHERE current_user = 'clerk'"), unrelated()),
        ("v", format!("{MASK} 'SELECT $1'; {}", view("AS SELECT mask(secret) AS secret FROM t")), unrelated()),
        (
            "v",
            format!("{GRANT}; CREATE VIEW v AS SELECT secret FROM t WHERE {ASSIGNED}; GRANT SELECT ON v TO clerk"),
            "CREATE OR REPLACE VIEW v AS SELECT 'masked' AS secret".into(),
        ),
        ("f()", format!("{DEFINER} 'SELECT t.secret FROM t'; GRANT HISTORY ON FUNCTION f TO clerk"), unrelated()),
    ] {
        start_afresh(&db).await;
        db.run(&show).await;
        let moment = now(&db).await;
        db.run(&format!("DELETE FROM t; {change}")).await;
        for read in &ways_to_read(source, &moment)[..2] {
            assert!(shows_secret(&clerk, read).await, "{show}\n{change}\n{read}");
        }
    }
}

#[tokio::test]
async fn what_comes_back_finds_its_columns_by_name_and_needs_the_same_types() {
    let (_cluster, db, clerk) = with_clerk().await;
    start_afresh(&db).await;
    let remake = async |ty: &str| {
        db.run("DROP FUNCTION IF EXISTS one").await;
        db.run(&format!("CREATE FUNCTION one() RETURNS {ty} IMMUTABLE LANGUAGE sql AS 'SELECT 1::{ty}'")).await;
    };
    remake("int").await;
    db.run(&format!("{GRANT}; ALTER TABLE t ENABLE ROW LEVEL SECURITY, ADD CHECK (id >= one())")).await;
    db.run(&format!("CREATE POLICY p ON t USING ({ASSIGNED}); INSERT INTO t VALUES (2, 'other')")).await;
    db.run("DROP TABLE t, assigned; CREATE TABLE assigned AS SELECT 2 AS desk, 'clerk' AS login").await;
    assert_eq!(state_of(&db, "UNDROP TABLE t").await, "42703");
    db.run("ALTER TABLE assigned ADD id bigint DEFAULT 1; GRANT SELECT ON assigned TO clerk").await;
    assert_eq!(state_of(&db, "UNDROP TABLE t").await, "42804");
    db.run("ALTER TABLE assigned ALTER id TYPE int").await;
    for other in ["text", "bigint"] {
        remake(other).await;
        assert_eq!(state_of(&db, "UNDROP TABLE t").await, "42804");
    }
    remake("int").await;
    db.run("UNDROP TABLE t").await;
    assert_eq!(clerk.rows("SELECT secret FROM t").await, ["XX00"]);
    assert_eq!(state_of(&db, "INSERT INTO t VALUES (0)").await, "23514");
}

#[tokio::test]
async fn anothers_namesake_does_not_keep_an_owner_from_her_dropped_table() {
    let (_cluster, db, clerk) = with_clerk().await;
    start_afresh(&db).await;
    db.run("ALTER TABLE t OWNER TO clerk").await;
    db.run("DROP TABLE t; CREATE TABLE t (other int)").await;
    db.run("DROP TABLE t").await;
    assert_eq!(clerk.value("UNDROP TABLE t; SELECT secret FROM t").await, "XX00");
}

#[tokio::test]
async fn a_transactions_changes_to_history_are_made_together_or_not_at_all() {
    let (cluster, db, _clerk) = with_clerk().await;
    start_afresh(&db).await;
    db.run("SELECT ledgerline.keep_snapshot('a'), ledgerline.keep_snapshot('b')").await;
    db.run("DELETE FROM t").await;
    db.run("BEGIN; SELECT ledgerline.drop_snapshot('a'), ledgerline.keep_snapshot('c'), ledgerline.keep_snapshot('d')")
        .await;
    cluster.connect().await.run("SELECT ledgerline.keep_snapshot('d')").await;
    assert_eq!(state_of(&db, "COMMIT").await, "42710");
    assert_eq!(db.rows("SELECT name FROM gp_snapshots ORDER BY 1").await, ["a", "b", "d"]);
    db.run("SELECT ledgerline.drop_snapshot('a'), ledgerline.keep_history('0')").await;
    assert_eq!(db.value("SELECT secret FROM t FOR SYSTEM_TIME AS OF 'b'").await, "XX00");
}
