//! In the past a view or a function runs as its caller unless HISTORY is granted, and a policy reads the present.

use testbed::dumps;

use super::*;

const BOOKS: &str =
    "CREATE USER analyst; CREATE ROLE keeper; CREATE ROLE team; GRANT CREATE ON SCHEMA public TO keeper;
    SET ROLE keeper;
    CREATE TABLE sale AS SELECT n AS account, 10 * n AS amount FROM generate_series(1, 3) n;
    CREATE VIEW total AS SELECT sum(amount) FROM sale; GRANT SELECT ON total TO analyst;
    CREATE FUNCTION total() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT sum(amount) FROM sale';
    RESET ROLE";

async fn with_books() -> (Cluster, Session, Session) {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let db = cluster.connect().await;
    db.run(BOOKS).await;
    let analyst = Session::open(&cluster.dsn_at("h1", "analyst")).await.unwrap();
    (cluster, db, analyst)
}

/// The rows, or else the SQLSTATE.
async fn outcome(db: &Session, sql: &str) -> String {
    match db.try_rows(sql).await {
        Ok(rows) => rows.join(","),
        Err(error) => error.code().map_or_else(|| error.to_string(), |state| state.code().to_owned()),
    }
}

/// Under `ledgerline.as_of`, and then FOR SYSTEM_TIME.
async fn at_the_close(db: &Session, view: &str) -> [String; 2] {
    let set = outcome(db, &format!("SET LOCAL ledgerline.as_of = 'close'; TABLE {view}")).await;
    [set, outcome(db, &format!("SELECT * FROM {view} FOR SYSTEM_TIME AS OF 'close'")).await]
}

#[tokio::test]
async fn only_history_lends_an_owners_rights_in_the_past() {
    let (cluster, db, analyst) = with_books().await;
    let call = "SET LOCAL ledgerline.as_of = 'close'; SELECT total()";
    db.run("CREATE VIEW outermost AS TABLE total; GRANT SELECT ON outermost TO analyst").await;
    db.run("SELECT ledgerline.keep_snapshot('close')").await;
    db.run("DELETE FROM sale WHERE account = 3; CREATE OR REPLACE VIEW total AS SELECT 0::bigint AS sum").await;
    assert!(format!("{:?}", analyst.try_rows(call).await).contains("GRANT HISTORY"));
    let on_both = |verb: &str, rest: &str| format!("{verb} ON total {rest}; {verb} ON FUNCTION total {rest}");
    for (change, expected) in [
        (on_both("GRANT ALL", "TO analyst"), "42501"),
        (on_both("GRANT HISTORY", "TO analyst"), "60"),
        (on_both("REVOKE HISTORY", "FROM analyst"), "42501"),
        ("GRANT SELECT ON sale TO analyst".into(), "60"),
        ("REVOKE SELECT ON sale FROM analyst".into(), "42501"),
        (on_both("GRANT HISTORY", "TO team") + "; GRANT team TO analyst", "60"),
        (on_both("REVOKE ALL", "FROM team"), "42501"),
        (on_both("GRANT HISTORY", "TO PUBLIC"), "60"),
        ("ALTER VIEW total OWNER TO CURRENT_USER; ALTER FUNCTION total OWNER TO CURRENT_USER".into(), "42501"),
        ("ALTER VIEW total OWNER TO keeper; ALTER FUNCTION total OWNER TO keeper".into(), "60"),
        (on_both("REVOKE HISTORY", "FROM PUBLIC"), "42501"),
    ] {
        db.run(&change).await;
        assert_eq!(at_the_close(&analyst, "total").await, [expected; 2], "{change}");
        assert_eq!(at_the_close(&analyst, "outermost").await, [expected; 2], "{change}");
        assert_eq!(outcome(&analyst, call).await, expected, "{change}");
    }
    db.run("GRANT HISTORY ON outermost TO analyst").await;
    assert_eq!(at_the_close(&analyst, "outermost").await, ["60"; 2]);
    analyst.run("GRANT HISTORY ON total TO analyst").await;
    assert_eq!(analyst.value("SELECT has_table_privilege('total', 'history')").await, "f");
    for wrong in ["GRANT HISTORY ON sale TO team", "ALTER DEFAULT PRIVILEGES GRANT HISTORY ON TABLES TO team"] {
        assert_eq!(state_of(&db, wrong).await, "0LP01", "{wrong}");
    }

    db.run("GRANT HISTORY ON ALL TABLES IN SCHEMA public TO team; GRANT HISTORY ON FUNCTION total TO team, PUBLIC")
        .await;
    assert_eq!(state_of(&db, "DROP ROLE team").await, "2BP01");
    let audited = "SELECT count(*) > 0 FROM gp_audit_log WHERE objects::text LIKE '%public.total (HISTORY) {team=%'";
    eventually("the grant is audited", async || (db.value(audited).await == "t").then_some(())).await;
    let labels = "SELECT objname, label FROM pg_seclabels WHERE label LIKE 'HISTORY%' ORDER BY 1";
    let granted = ["outermost|HISTORY TO analyst, team", "total|HISTORY TO team", "total()|HISTORY TO PUBLIC, team"];
    assert_eq!(db.rows(labels).await, granted);
    let file = cluster.scratch("books.sql").display().to_string();
    dumps::run("pg_dump", &["--clean", "--dbname", &cluster.dsn(), "--file", &file]).await;
    dumps::run("psql", &["-Xq", "-v", "ON_ERROR_STOP=1", "-f", &file, &cluster.dsn()]).await;
    assert_eq!(db.rows(labels).await, granted);
    db.run("DROP OWNED BY team; DROP ROLE team").await;
    // Those are new objects, and nobody could revoke what was granted on the dropped ones.
    assert_eq!(at_the_close(&analyst, "outermost").await, ["42501"; 2]);
}

#[tokio::test]
async fn an_analyst_reads_a_view_as_of_the_close_under_todays_entitlements() {
    let (_cluster, db, analyst) = with_books().await;
    db.run("CREATE TABLE entitled AS SELECT 'analyst' AS login, generate_series(1, 3) AS account").await;
    db.run("GRANT SELECT ON sale, entitled TO analyst; ALTER TABLE sale ENABLE ROW LEVEL SECURITY").await;
    db.run("CREATE TABLE gate (id int); GRANT SELECT ON gate TO analyst").await;
    db.run("DROP FUNCTION total").await;
    db.run("SELECT ledgerline.keep_snapshot('no functions')").await;
    db.run("CREATE FUNCTION summed() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE total); END'").await;
    db.run("SELECT ledgerline.keep_snapshot('close')").await;
    let mine = "FROM entitled WHERE login = session_user";
    db.run(&format!(
        "UPDATE sale SET amount = 0; TRUNCATE entitled; INSERT INTO entitled VALUES ('analyst', 1), ('analyst', 3);
        CREATE POLICY own ON sale USING (true);
        CREATE FUNCTION inlined(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT account {mine})';
        CREATE FUNCTION compiled(n int) RETURNS bool STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN EXISTS (SELECT {mine} AND account = n); END';
        CREATE FUNCTION accounts() RETURNS int[] STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT array_agg(account) {mine}';
        CREATE FUNCTION listed() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT account {mine}; END'"
    ))
    .await;
    let subquery = format!("account IN (SELECT account {mine})");
    for policy in [
        "inlined(account)",
        "account = ANY (accounts())",
        "account IN (SELECT listed())",
        "compiled(account)",
        &subquery,
    ] {
        db.run(&format!("ALTER POLICY own ON sale USING ({policy})")).await;
        assert_eq!(at_the_close(&analyst, "total").await, ["40"; 2], "{policy}");
        assert_eq!(outcome(&analyst, "SET LOCAL ledgerline.as_of = 'close'; SELECT summed()").await, "40", "{policy}");
        assert_eq!(
            outcome(&analyst, "SET LOCAL ledgerline.as_of = 'no functions'; TABLE total").await,
            "40",
            "{policy}"
        );
    }
    analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ledgerline.as_of = 'close'; TABLE total").await;
    db.run("DELETE FROM entitled WHERE account = 3").await;
    let both = "SELECT sum, (SELECT count(*) FROM entitled), (SELECT count(*) FROM sale FOR SYSTEM_TIME AS OF 'close')";
    assert_eq!(analyst.value(&format!("{both} FROM total")).await, "10|3|1");
    analyst.run("COMMIT").await;

    // The gate of the close was open to her, and today's is not.
    db.run(
        "DROP TABLE gate; CREATE TABLE gate (id int);
        CREATE FUNCTION is_open() RETURNS bool STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN has_table_privilege('gate', 'select'); END $$",
    )
    .await;
    for (opening, expected) in [
        ("has_table_privilege('gate', 'select')", ["0A000", "10"]),
        ("is_open()", ["10"; 2]),
        ("pg_has_role('keeper', 'member') OR current_setting('search_path') = ''", ["10"; 2]),
    ] {
        db.run(&format!("ALTER POLICY own ON sale USING (account = 1 OR {opening})")).await;
        assert_eq!(at_the_close(&analyst, "total").await, expected, "{opening}");
    }

    db.run("CREATE VIEW called AS SELECT accounts(); CREATE VIEW listing AS SELECT count(*) > 0 FROM pg_class").await;
    for view in ["called", "listing"] {
        assert_eq!(
            state_of(&db, &format!("SELECT * FROM {view} FOR SYSTEM_TIME AS OF now()")).await,
            "0A000",
            "{view}"
        );
    }
}
