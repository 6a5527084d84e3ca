//! PostgreSQL's own `pg_dump` and `pg_restore`.

use futures::StreamExt;
use testbed::dumps::{Contents, Form, assert_same, run, sorted_dump};
use testbed::{Cluster, Postgres, Session};

use crate::{LEDGERLINE, REPOSITORY};

async fn run_file(dsn: &str, file: &str) {
    run("psql", &["-Xq", "-v", "ON_ERROR_STOP=on", "-f", file, dsn]).await;
}

const ROLES: &str = "CREATE ROLE analysts; CREATE ROLE loader";

async fn fill(dsn: &str) {
    for file in ["freight.sql", "dumped.sql"] {
        run_file(dsn, &format!("{REPOSITORY}/crates/cli/tests/sql/catalogs/{file}")).await;
    }
}

#[tokio::test]
async fn a_dump_restores_everything_in_another_cluster_even_in_parallel() {
    let (original, copy) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Cluster::start(LEDGERLINE, 4, 1));
    fill(&original.dsn()).await;
    let own = r#"
        CREATE TABLE rate (lane text, "it's" date, price numeric, UNIQUE ("it's")) DISTRIBUTED BY ("it's");
        CREATE TABLE lane (name text) DISTRIBUTED REPLICATED;
        CREATE TABLE leg (id int, day date) DISTRIBUTED RANDOMLY PARTITION BY RANGE (id) (START (0) END (4) EVERY (2));
        ALTER TABLE booking ADD PRIMARY KEY (id, day);
        CREATE INDEX ON rate (lane);
        INSERT INTO lane VALUES ('north');
        INSERT INTO leg VALUES (1), (3)"#;
    original.connect().await.run(own).await;
    let folder = original.scratch("dump").display().to_string();
    run("pg_dump", &["--format=directory", "--jobs=3", "--file", &folder, &original.dsn()]).await;
    let session = copy.connect().await;
    session.run(ROLES).await;
    run("pg_restore", &["--jobs=3", "--exit-on-error", "--dbname", &copy.dsn(), &folder]).await;

    assert_same(&sorted_dump(&original.dsn(), &[]).await, &sorted_dump(&copy.dsn(), &[]).await);
    let distributions = "SELECT pg_get_table_distributedby(t::regclass) FROM unnest('{rate,lane,leg}'::text[]) t";
    assert_eq!(
        session.rows(distributions).await,
        ["DISTRIBUTED BY (\"it's\")", "DISTRIBUTED REPLICATED", "DISTRIBUTED RANDOMLY"]
    );
    assert_eq!(session.value("INSERT INTO customer (name) VALUES ('next') RETURNING id").await, "3");
    assert!(session.error("INSERT INTO booking (id, day) VALUES (1, '2024-01-05')").await.starts_with("23505"));
    original.assert_nothing_panicked();
    copy.assert_nothing_panicked();
}

#[tokio::test]
async fn a_database_comes_from_postgresql_and_goes_back_unchanged() {
    let (cluster, before, after) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start(), Postgres::start());
    fill(&before.dsn()).await;
    let file = cluster.scratch("dump.sql").display().to_string();
    for (from, to) in [(before.dsn(), cluster.dsn()), (cluster.dsn(), after.dsn())] {
        run("pg_dump", &["--no-security-labels", "--no-table-access-method", "--file", &file, &from]).await;
        run("psql", &["-Xc", ROLES, &to]).await;
        run_file(&to, &file).await;
    }
    assert_same(&sorted_dump(&before.dsn(), &[]).await, &sorted_dump(&after.dsn(), &[]).await);
    cluster.assert_nothing_panicked();
}

async fn with_load_folder() -> Cluster {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let folder = cluster.scratch("files");
    std::fs::create_dir(&folder).unwrap();
    cluster.try_up(&[&format!("--load-folder={}", folder.display())]).await.unwrap();
    cluster.await_health().await;
    cluster
}

#[tokio::test]
async fn each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for() {
    let (original, copy) = tokio::join!(with_load_folder(), with_load_folder());
    let (from, to) = (original.dsn(), copy.dsn());
    let tests = format!("{REPOSITORY}/crates/cli/tests/sql");
    run_file(&from, &format!("{tests}/catalogs/hard_to_dump.sql")).await;
    // Some of these scripts' statements are meant to fail.
    for name in ["columns_of_partitions", "type_modifiers"] {
        let schema = format!("CREATE SCHEMA {name}; SET search_path = {name}");
        run("psql", &["-Xq", "-c", &schema, "-f", &format!("{tests}/scripts/{name}.sql"), &from]).await;
    }
    let expected = sorted_dump(&from, &[]).await;
    let file = original.scratch("dump").display().to_string();
    let session = copy.connect().await;
    for (dumping, restoring) in [("--no-sync", "--jobs=3"), ("--inserts", "--single-transaction")] {
        run("pg_dump", &["--format=custom", dumping, "--file", &file, &from]).await;
        run("pg_restore", &[restoring, "--exit-on-error", "--dbname", &to, &file]).await;
        assert_same(&expected, &sorted_dump(&to, &[]).await);
        assert_eq!(session.value("SELECT count(*) FROM sale").await, "2");
        assert_eq!(session.value("SELECT count(*) FROM pg_partitions WHERE partitionname = 'Eu'").await, "1");
        assert_eq!(session.rows("SELECT name FROM all_named()").await, ["a"]);
        let objects =
            "DROP SCHEMA columns_of_partitions, type_modifiers CASCADE; DROP EXTERNAL TABLE incoming, outgoing CASCADE";
        session.run(objects).await;
        session.run("DROP TABLE sale, shift, staging, shipper, scratch CASCADE").await;
    }
    original.assert_nothing_panicked();
    copy.assert_nothing_panicked();
}

/// The schemas whose rows PostgreSQL cannot restore from its own dump. A check may have come to fail, say, or call a function
/// that needs a search path.
pub async fn unrestorable_schemas(postgres: &Postgres) -> Vec<String> {
    let dsn = postgres.dsn();
    let session = Session::open(&dsn).await.unwrap();
    session.run("CREATE DATABASE restored").await;
    let copy = format!("postgresql://ledgerline@127.0.0.1:{}/restored", postgres.port());
    // Only a user's function can come between rows and their restore.
    let schemas =
        "SELECT DISTINCT pronamespace::regnamespace FROM pg_proc WHERE pronamespace::regnamespace::text LIKE 'script%'";
    let mut failed = Vec::new();
    for schema in session.rows(schemas).await {
        let restore = format!("pg_dump --schema={schema} '{dsn}' | psql -Xq -v ON_ERROR_STOP=on '{copy}'");
        let output = tokio::process::Command::new("sh").args(["-c", &restore]).output().await.unwrap();
        failed.extend((!output.status.success()).then_some(schema));
    }
    assert!(failed.len() < 20, "{failed:?}");
    failed
}

/// Restores each form of dump into a new cluster, which must then have the same definitions, catalogs and rows. To keep it quick,
/// the rows of large tables are left out, as are those of the schemas `without_rows`.
pub async fn assert_round_trips(original: &Cluster, without_rows: &[String]) {
    const MAX_ROWS: u32 = 5000;
    let session = original.connect().await;
    let large = format!(
        "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relpersistence <> 't' AND reltuples > {MAX_ROWS}"
    );
    let left_out =
        session.rows(&large).await.into_iter().chain(without_rows.iter().map(|schema| format!("{schema}.*")));
    let left_out: Vec<_> = left_out.map(|tables| format!("--exclude-table-data={tables}")).collect();
    let left_out: Vec<_> = left_out.iter().map(String::as_str).collect();
    let contents = Contents::of(original, None, &left_out).await;
    let round_trip = async |form| contents.assert_restored(form, &with_load_folder().await).await;
    futures::stream::iter(Form::ALL).for_each_concurrent(None, round_trip).await;
    original.assert_nothing_panicked();
}

/// PostgreSQL refuses these, and so does this build unless a dump has them.
#[tokio::test]
async fn views_whose_rows_an_earlier_build_read_otherwise_still_work_and_can_be_restored() {
    let cluster = with_load_folder().await;
    let session = cluster.connect().await;
    let definitions = "CREATE TABLE shipper (id int, name text); INSERT INTO shipper VALUES (1, 'North');
        CREATE FUNCTION shippers() RETURNS SETOF shipper LANGUAGE sql AS 'SELECT * FROM public.shipper';
        SET check_function_bodies = off;
        CREATE VIEW aliased AS SELECT (y).b, to_json(y)->>'id' AS id FROM (SELECT x AS y FROM shippers() x (a, b)) q;
        CREATE VIEW listed AS SELECT (1, 'North'::text) = ANY (ARRAY(SELECT id, name FROM shipper)) AS is_listed;
        CREATE MATERIALIZED VIEW kept AS SELECT * FROM aliased, listed WITH NO DATA;
        RESET check_function_bodies";
    session.run(definitions).await;
    session.run("REFRESH MATERIALIZED VIEW kept").await;
    assert_eq!(session.value("SELECT concat(b, id, is_listed) FROM kept").await, "North1t");
    assert_round_trips(&cluster, &[]).await;
}

/// PostgreSQL tells the two subqueries apart by their aliases, so it takes the view only if they are printed alike.
#[tokio::test]
async fn postgresql_takes_the_definition_of_a_view_whose_key_was_spelled_in_two_ways() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let ours = cluster.connect().await;
    let theirs = Session::open(&postgres.dsn()).await.unwrap();
    for session in [&ours, &theirs] {
        session.run("CREATE TABLE t (k int); CREATE TABLE u (n int)").await;
    }
    let key = |alias| format!("(SELECT max({alias}.n) FROM u {alias} WHERE {alias}.n = k)");
    ours.run(&format!("CREATE VIEW v AS SELECT {} + 1 AS m, count(*) FROM t GROUP BY {}", key("a"), key("b"))).await;
    theirs.run(&ours.value("SELECT pg_get_viewdef('v')").await).await;
}
