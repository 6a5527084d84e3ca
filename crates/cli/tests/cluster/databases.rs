//! A cluster's databases have roles in common and nothing else, and come back whole from a dump or from the archive.

use testbed::{Cluster, Session, dumps, eventually};

use crate::LEDGERLINE;

const BOOKS: &str = "
    CREATE TABLE pay (id serial PRIMARY KEY, home text DEFAULT current_database());
    INSERT INTO pay SELECT FROM generate_series(1, 3);
    CREATE FUNCTION is_odd(n int) RETURNS bool LANGUAGE sql AS 'SELECT n % 2 = 1';
    CREATE VIEW total WITH (security_invoker) AS SELECT min(home), count(*) FROM pay;
    ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
    CREATE POLICY odd ON pay USING (is_odd(id));
    GRANT SELECT ON pay, total TO bob";

fn dsn(cluster: &Cluster, user: &str, database: &str) -> String {
    format!("postgresql://{user}@127.0.0.1:{}/{database}", cluster.config().hosts[1].port)
}

async fn open(cluster: &Cluster, user: &str, database: &str) -> Session {
    eventually("the database is open", async || Session::open(&dsn(cluster, user, database)).await.ok()).await
}

async fn state_of(session: &Session, sql: &str) -> String {
    session.error(sql).await[..5].to_owned()
}

async fn assert_has_both(cluster: &Cluster) {
    for database in ["ledgerline", "sales"] {
        assert_eq!(open(cluster, "bob", database).await.value("TABLE total").await, format!("{database}|2"));
    }
    assert_eq!(open(cluster, "bob", "sales").await.value("SHOW timezone").await, "Asia/Tokyo");
}

#[tokio::test]
async fn each_database_has_its_own_objects_through_a_dump_a_restore_and_a_drop() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let archive = cluster.scratch("archive").display().to_string();
    let flags = ["--archive", &archive];
    let (started, dumped, restored) =
        tokio::join!(cluster.try_up(&flags), Cluster::start(LEDGERLINE, 2, 1), Cluster::start(LEDGERLINE, 2, 1));
    started.unwrap();
    let first = cluster.connect_at("h0").await;
    first.run("CREATE USER ann CREATEDB; CREATE USER bob").await;
    let port = cluster.port().to_string();
    dumps::run("createdb", &["--host=127.0.0.1", "--port", &port, "--username=ann", "sales"]).await;
    let sales = open(&cluster, "ann", "sales").await;
    sales.run("ALTER DATABASE sales SET timezone = 'Asia/Tokyo'; COMMENT ON DATABASE sales IS 'of the east'").await;
    tokio::join!(first.run(BOOKS), sales.run(BOOKS));
    assert_has_both(&cluster).await;
    assert!(dumps::run("psql", &["-X", "-c", "\\l+", &cluster.dsn()]).await.contains("of the east"));
    nothing_of_one_shows_in_the_other(&first, &sales).await;

    let file = cluster.scratch("all.sql").display().to_string();
    dumps::run("pg_dumpall", &["--dbname", &cluster.dsn(), "--file", &file]).await;
    dumps::run("psql", &["-Xq", "-f", &file, &dumped.dsn()]).await;
    assert_has_both(&dumped).await;

    cluster.ledgerline(&["backup"]).await.unwrap();
    restored.ledgerline(&["restore", "--from", &archive]).await.unwrap();
    assert_has_both(&restored).await;
    cluster.ledgerline(&["restore", "--from", &archive, "--database=sales", "--table=pay", "--as=old"]).await.unwrap();
    assert_eq!(sales.value("SELECT min(home), count(*) FROM old").await, "sales|3");

    sales.run("REVOKE CONNECT ON DATABASE sales FROM PUBLIC").await;
    assert!(Session::open(&dsn(&cluster, "bob", "sales")).await.err().unwrap().starts_with("42501"));
    let bob = open(&cluster, "bob", "ledgerline").await;
    for sql in ["CREATE DATABASE mine", "DROP DATABASE sales WITH (FORCE)", "ALTER DATABASE sales RESET ALL"] {
        assert_eq!(state_of(&bob, sql).await, "42501");
    }
    assert_eq!(state_of(&first, "CREATE DATABASE sales").await, "42P04");
    assert_eq!(state_of(&sales, "DROP DATABASE sales").await, "55006");
    sales.run("BEGIN; DELETE FROM pay").await;
    first.run("DROP DATABASE sales WITH (FORCE)").await;
    assert!(sales.try_rows("COMMIT").await.is_err());
    assert!(Session::open(&dsn(&cluster, "ann", "sales")).await.err().unwrap().starts_with("3D000"));
    first.run("DROP ROLE ann; CREATE DATABASE other; ALTER DATABASE other RENAME TO sales").await;
    assert_eq!(state_of(&open(&cluster, "ledgerline", "sales").await, "UNDROP TABLE pay").await, "42P01");
    cluster.assert_nothing_panicked();
}

async fn nothing_of_one_shows_in_the_other(first: &Session, sales: &Session) {
    let view = sales.value("SELECT 'total'::regclass::oid").await;
    let table = sales.value("SELECT 'pay'::regclass::oid").await;
    let sequence = sales.value("SELECT 'pay_id_seq'::regclass::oid").await;
    sales.run("CREATE SCHEMA east; COMMENT ON SCHEMA east IS 'east'; CREATE TEMP TABLE east (n int)").await;
    sales.run("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bob; CREATE TABLE gone AS SELECT 1 AS n").await;
    sales.run("DROP TABLE gone").await;
    for trace in [
        &format!("pg_class WHERE oid = {view} OR pg_get_viewdef({view}) IS NOT NULL"),
        &format!("pg_database WHERE pg_relation_size({table}) IS NOT NULL"),
        "pg_namespace WHERE nspname = 'east' OR nspname LIKE 'pg_temp%'",
        "pg_description WHERE description = 'east'",
        "pg_proc WHERE proowner = 'ann'::regrole",
        "pg_default_acl",
        "gp_dropped_tables",
    ] {
        assert_eq!(first.value(&format!("SELECT count(*) FROM {trace}")).await, "0", "{trace}");
        assert_ne!(sales.value(&format!("SELECT count(*) FROM {trace}")).await, "0", "{trace}");
    }
    assert_eq!(state_of(first, &format!("SELECT nextval({sequence})")).await, "42P01");
    assert_eq!(state_of(first, "TABLE sales.public.pay").await, "0A000");
    assert_eq!(state_of(first, "UNDROP TABLE gone").await, "42P01");
    assert_eq!(state_of(first, "DROP OWNED BY ann; DROP ROLE ann").await, "2BP01");
    assert_eq!(sales.value("UNDROP TABLE gone; TABLE gone").await, "1");
    assert_eq!(sales.value("SET LOCAL ledgerline.as_of = 'now'; TABLE total").await, "sales|3");
}

/// Whether `Ä` has a lower case, and the first of three names.
async fn letters_and_order(cluster: &Cluster, database: &str, table: &str) -> String {
    let sql = format!("SELECT lower('Ä' || min(name)), count(*) FILTER (WHERE name ~* '^\\w+$') FROM {table}");
    open(cluster, "ledgerline", database).await.value(&sql).await
}

async fn assert_has_locales(cluster: &Cluster) {
    for (database, expected) in
        [("ledgerline", "äzug|3"), ("old", "Äzug|2"), ("german", "äärla|3"), ("swedish", "äbo|3")]
    {
        assert_eq!(letters_and_order(cluster, database, "town").await, expected, "{database}");
    }
}

#[tokio::test]
async fn a_database_keeps_its_locale_and_a_table_that_is_restored_into_another_takes_it_along() {
    let cluster = Cluster::reserve(LEDGERLINE, 2, 1).await;
    let archive = cluster.scratch("archive").display().to_string();
    let flags = ["--archive", &archive];
    let (started, dumped, restored) =
        tokio::join!(cluster.try_up(&flags), Cluster::start(LEDGERLINE, 2, 1), Cluster::start(LEDGERLINE, 2, 1));
    started.unwrap();
    let first = cluster.connect().await;
    first.run("CREATE DATABASE old LOCALE 'C'").await;
    first.run("CREATE DATABASE german TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'").await;
    first.run("CREATE DATABASE swedish LOCALE_PROVIDER icu ICU_LOCALE 'sv'").await;
    assert_eq!(state_of(&first, "CREATE DATABASE other LOCALE 'en_US.UTF-8'").await, "0A000");
    for database in ["ledgerline", "old", "german", "swedish"] {
        let fill = "CREATE TABLE town (name text); INSERT INTO town VALUES ('Zug'), ('bo'), ('Ärla')";
        open(&cluster, "ledgerline", database).await.run(fill).await;
    }
    assert_has_locales(&cluster).await;
    let german = open(&cluster, "ledgerline", "german").await;
    assert_eq!(state_of(&german, "SELECT to_jsonb(name) FROM town ORDER BY 1").await, "0A000");
    first.run("SELECT ledgerline.keep_snapshot('filled')").await;
    first.run("ALTER DATABASE ledgerline SET timezone = 'UTC'; CREATE TABLE later (n int)").await;
    first.run("SET ledgerline.as_of = 'filled'").await;
    assert_eq!(first.value("SELECT lower(max(name)) FROM town").await, "ärla");

    let file = cluster.scratch("all.sql").display().to_string();
    dumps::run("pg_dumpall", &["--dbname", &cluster.dsn(), "--file", &file]).await;
    dumps::run("psql", &["-Xq", "-f", &file, &dumped.dsn()]).await;
    assert_has_locales(&dumped).await;
    cluster.ledgerline(&["backup"]).await.unwrap();
    restored.ledgerline(&["restore", "--from", &archive]).await.unwrap();
    assert_has_locales(&restored).await;

    dumped.connect().await.run("DROP DATABASE old WITH (FORCE); CREATE DATABASE old").await;
    dumped.ledgerline(&["restore", "--from", &archive, "--database", "old", "--table", "public.town"]).await.unwrap();
    assert_eq!(letters_and_order(&dumped, "old", "town").await, "Äzug|2");
    assert_eq!(open(&dumped, "ledgerline", "old").await.value("SELECT lower('Ä')").await, "ä");
}
