//! External tables, the files of other programs, exports, and buckets.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use testbed::{Cluster, Role, Session, eventually};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::{LEDGERLINE, REPOSITORY, python};

pub const FILES: &str = "crates/cli/tests/sql/external/files.py";
const SPARK: &str = "(id int, at timestamptz, tags text[], sizes int[], day date, city text)";
const SPARKS_ROWS: [&str; 3] = [
    "1|2024-01-02 03:04:05.678901+00|{a,NULL}|{1,2}|2024-01-31|São/Paulo",
    "2|9999-12-31 00:00:00+00|{}|{40000}|2024-01-31|São/Paulo",
    "3|NULL|NULL|{3}|2024-01-31|São/Paulo",
];
/// Both Ledgerline and DuckDB can compute these rows.
const MIXED: &str = "
    SELECT n::int AS id, n % 2 = 0 AS flag, (n % 100)::smallint AS small, n::float8 / 4 AS ratio,
           (n * 1.25)::numeric(12,2) AS price, nullif(n % 7, 0)::text || ' \"é\",' || chr(10) AS note,
           date '2020-01-01' + (n % 999)::int AS day, timestamp '2020-01-01' + n * interval '1.5 seconds' AS moment,
           md5(n::text) AS digest
    FROM generate_series(1, 200000) AS numbers (n)";

pub async fn with_folder() -> (Cluster, Session, PathBuf) {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let folder = cluster.scratch("files");
    fs::create_dir(&folder).unwrap();
    cluster.try_up(&[&format!("--load-folder={}", folder.display())]).await.unwrap();
    cluster.await_health().await;
    let session = cluster.connect().await;
    (cluster, session, folder)
}

/// Serves `inputs` as the bucket `lake`, and starts a cluster that may use it. Returns the server and its address.
pub async fn start_with_bucket(cluster: &Cluster, inputs: &Path, variables: &[(&str, &str)]) -> (Child, String) {
    let mut server = tokio::process::Command::new(format!("{REPOSITORY}/.venv/bin/python"));
    server.current_dir(REPOSITORY).args([FILES, "serve"]).arg(inputs).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut server = server.kill_on_drop(true).spawn().unwrap();
    let address = BufReader::new(server.stdout.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    let port = format!("--port={}", cluster.port());
    let mut up = cluster.command(&cluster.dir(), &["up", "--detach", "--segments-per-host=1", &port, "--bucket=lake"]);
    up.envs([("AWS_ENDPOINT", &*address), ("AWS_ALLOW_HTTP", "true")]);
    up.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")]).envs(variables.iter().copied());
    assert!(up.arg("--hosts=3").output().await.unwrap().status.success());
    cluster.await_health().await;
    (server, address)
}

/// The SQLSTATE, and where the error says that it happened.
async fn failure(session: &Session, sql: &str) -> String {
    let error = session.try_rows(sql).await.expect_err(sql);
    let error = error.as_db_error().expect("an error from the server");
    format!("{}: {}", error.code().code(), error.where_().unwrap_or_default())
}

pub async fn assert_refused(session: &Session, cases: &[(&str, &str)]) {
    for (sql, state) in cases {
        let error = session.error(sql).await;
        assert!(error.starts_with(state), "{sql}: {error}");
    }
}

async fn assert_duckdb_reads_mixed(source: &str) {
    let sql = format!(
        "WITH ours AS (FROM {source}), theirs AS ({MIXED})
         SELECT (SELECT count(*) FROM ours) AS rows, (SELECT count(*) FROM (FROM theirs EXCEPT ALL FROM ours)) AS lost"
    );
    assert_eq!(python(FILES, &["query", &sql]).await, "200000|0\n", "{source}");
}

fn names_in(folder: &Path) -> Vec<String> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[tokio::test]
async fn an_external_table_reads_the_files_that_are_there_now() {
    let (_cluster, session, folder) = with_folder().await;
    fs::write(folder.join("a.txt"), b"id|name|day\n1|Caf\xe9 C:\\new|31/01/2024\n2||01/02/2024\n3|short\n").unwrap();
    let create = "
        CREATE TABLE customer (id int NOT NULL, name text, day date);
        CREATE READABLE EXTERNAL TABLE incoming (LIKE customer)
        LOCATION ('gpfdist://etl1:8081/*.txt', 'gpfdist://etl1:8082/*.txt')
        FORMAT 'TEXT' (DELIMITER '|' NULL AS '' ESCAPE 'OFF' HEADER FILL MISSING FIELDS) ENCODING 'LATIN1';
        CREATE VIEW named AS SELECT name FROM incoming WHERE name IS NOT NULL";
    session.run(create).await;
    let place = "22008: COPY incoming, file \"a.txt\", line 2, column day: \"31/01/2024\"";
    assert_eq!(failure(&session, "INSERT INTO customer SELECT * FROM incoming").await, place);
    session.run("SET DateStyle = 'ISO, DMY'; INSERT INTO customer SELECT * FROM incoming").await;
    let loaded = ["1|Café C:\\new|2024-01-31", "2|NULL|2024-02-01", "3|short|NULL"];
    assert_eq!(session.rows("SELECT * FROM customer ORDER BY id").await, loaded);

    fs::write(folder.join("b.txt"), "id|name|day\n4|new|\n").unwrap();
    let new = "SELECT id FROM incoming i WHERE NOT EXISTS (SELECT FROM customer c WHERE c.id = i.id)";
    assert_eq!(session.rows(new).await, ["4"]);
    assert_eq!(session.value("SELECT count(*) FROM incoming a JOIN incoming b ON a.id < b.id").await, "6");
    let correlated = "SELECT (SELECT count(*) FROM incoming i WHERE i.id > c.id) FROM customer c ORDER BY id";
    assert_eq!(session.rows(correlated).await, ["3", "2", "1"]);
    let recursive = "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT id FROM r JOIN incoming ON id = n + 1)";
    assert_eq!(session.value(&format!("{recursive} SELECT sum(n) FROM r")).await, "10");
    assert_eq!(session.value("SELECT count(*) FROM named").await, "3");
    let shown = "SELECT reloid::regclass, fmttype, writable FROM pg_exttable";
    assert_eq!(session.rows(shown).await, ["incoming|t|f"]);

    let cases = [
        ("INSERT INTO incoming VALUES (1)", "42809"),
        ("DELETE FROM incoming", "42809"),
        ("MERGE INTO incoming USING customer ON true WHEN NOT MATCHED THEN INSERT VALUES (1)", "42809"),
        ("ALTER TABLE incoming ADD PRIMARY KEY (id)", "0A000"),
        ("TRUNCATE incoming", "42809"),
        ("SELECT * FROM named FOR SYSTEM_TIME AS OF now()", "42809"),
        ("COPY incoming FROM 'a.txt'", "42809"),
        ("CREATE INDEX ON incoming (id)", "42809"),
        ("DROP EXTERNAL TABLE customer", "42809"),
        ("DROP EXTERNAL TABLE incoming", "2BP01"),
        ("CREATE EXTERNAL TABLE e (a int CHECK (a > 0)) LOCATION ('a') FORMAT 'csv'", "0A000"),
        ("CREATE EXTERNAL TABLE e (a int) LOCATION ('pxf://a') FORMAT 'csv'", "0A000"),
        ("CREATE EXTERNAL WEB TABLE e (a int) EXECUTE 'ls' FORMAT 'csv'", "0A000"),
        ("CREATE EXTERNAL TABLE e (a text) LOCATION ('file://h0/etc/passwd') FORMAT 'text'; TABLE e", "42501"),
        ("CREATE EXTERNAL TABLE e (a text) LOCATION ('s3://other/a') FORMAT 'text'; TABLE e", "42501"),
    ];
    assert_refused(&session, &cases).await;
    session.run("DROP EXTERNAL TABLE IF EXISTS incoming, other CASCADE").await;
}

#[tokio::test]
async fn bad_rows_are_logged_up_to_each_tables_limit() {
    let (_cluster, session, folder) = with_folder().await;
    let line = |id: u32| if id % 50_000 == 7 { "seven,x\n".to_owned() } else { format!("{id},some words\n") };
    fs::write(folder.join("a.csv"), (0..200_000).map(line).collect::<String>()).unwrap();
    let create = |name: &str, limit: &str| {
        format!(
            "CREATE EXTERNAL {name} (id int, note text) LOCATION ('a.csv') FORMAT 'CSV'
             LOG ERRORS SEGMENT REJECT LIMIT {limit}"
        )
    };
    session.run(&create("TABLE lax", "5 ROWS")).await;
    session.run(&create("TEMP TABLE share", "1 PERCENT")).await;
    session.run(&create("TABLE strict", "4")).await;
    assert_eq!(session.value("SELECT count(*) FROM lax JOIN share USING (id)").await, "199996");
    let logged = "SELECT filename, linenum, colname, rawdata FROM gp_read_error_log('lax') ORDER BY linenum";
    let rejected = [8, 50_008, 100_008, 150_008].map(|line| format!("a.csv|{line}|id|seven,x"));
    assert_eq!(session.rows(logged).await, rejected);
    assert_eq!(session.value("SELECT count(*) FROM gp_read_error_log('share')").await, "4");
    assert_eq!(session.value("SELECT gp_truncate_error_log('lax')").await, "t");
    session.run("CREATE TABLE kept AS SELECT * FROM lax").await;
    assert_eq!(session.rows(logged).await, rejected);
    assert_eq!(session.rows("SELECT id FROM lax LIMIT 3").await.len(), 3);

    assert_refused(&session, &[("TABLE strict", "22P04"), ("INSERT INTO kept TABLE strict", "22P04")]).await;
    assert_eq!(session.value("SELECT count(*) FROM kept").await, "199996");
    session.run("DROP EXTERNAL TABLE lax").await;
    assert_eq!(session.value("SELECT to_regclass('lax_errors') IS NULL").await, "t");
}

#[tokio::test]
async fn only_a_privileged_role_names_files_but_any_may_be_granted_a_table_of_them() {
    let (_cluster, session, folder) = with_folder().await;
    fs::write(folder.join("a.csv"), "1\nx\n").unwrap();
    let setup = "
        CREATE ROLE ana; CREATE ROLE loader IN ROLE pg_read_server_files; GRANT CREATE ON SCHEMA public TO ana, loader;
        SET ROLE loader;
        CREATE EXTERNAL TABLE open (id int) LOCATION ('a.csv') FORMAT 'csv' LOG ERRORS SEGMENT REJECT LIMIT 9;
        CREATE EXTERNAL TABLE closed (id int) LOCATION ('a.csv') FORMAT 'csv';
        GRANT SELECT ON open TO ana";
    session.run(setup).await;
    let writing = [
        ("COPY (SELECT 1) TO 'out/'", "42501"),
        ("COPY (SELECT 1) TO 's3://lake/out'", "42501"),
        ("CREATE WRITABLE EXTERNAL TABLE w (id int) LOCATION ('out') FORMAT 'csv'", "42501"),
    ];
    assert_refused(&session, &writing).await;
    session.run("SET ROLE ana").await;
    assert_eq!(session.rows("TABLE open").await, ["1"]);
    let reading = [
        ("TABLE closed", "42501"),
        ("SELECT * FROM gp_read_error_log('open')", "42501"),
        ("SELECT gp_truncate_error_log('open')", "42501"),
        ("CREATE EXTERNAL TABLE e (id int) LOCATION ('a.csv') FORMAT 'csv'", "42501"),
    ];
    assert_refused(&session, &reading).await;
    session.run("RESET ROLE").await;
    std::os::unix::fs::symlink(folder.parent().unwrap(), folder.join("door")).unwrap();
    for path in ["/tmp/out.csv", "../out.csv", "door/out.csv", "door/new/", "s3://other/out/"] {
        assert_refused(&session, &[(&format!("COPY (SELECT 1) TO '{path}'"), "42501")]).await;
    }
    assert_eq!(names_in(&folder).len(), 2);
}

#[tokio::test]
async fn compressed_files_and_sparks_parquet_are_read_whole_or_not_at_all() {
    let (_cluster, session, folder) = with_folder().await;
    python(FILES, &["write", folder.to_str().unwrap()]).await;
    session.run("CREATE TABLE t (id int, note text); COPY t FROM 'packed' CSV").await;
    for name in ["cut/1.csv.gz", "cut/2.csv.zst"] {
        assert_eq!(
            failure(&session, &format!("COPY t FROM '{name}' CSV")).await,
            format!("22P04: COPY, file \"{name}\"")
        );
    }
    assert_eq!(session.value("SELECT count(*), count(DISTINCT id), max(id) FROM t").await, "600000|600000|599999");

    session.run(&format!("CREATE EXTERNAL TABLE spark {SPARK} LOCATION ('spark') FORMAT 'parquet'")).await;
    assert_eq!(session.rows("SELECT * FROM spark WHERE day < '2024-02-01' ORDER BY id").await, SPARKS_ROWS);
    assert_eq!(session.value("SELECT count(*), count(city) FROM spark").await, "6|3");
    session.run("CREATE TABLE narrow (sizes smallint[])").await;
    let place = failure(&session, "COPY narrow FROM 'spark' (FORMAT parquet)").await;
    assert!(place.starts_with("22003") && place.ends_with(".parquet\", row 2, column sizes"), "{place}");
}

#[tokio::test]
async fn duckdb_reads_back_what_all_the_segments_export() {
    let (_cluster, session, folder) = with_folder().await;
    let root = folder.display();
    session.run(&format!("CREATE TABLE mixed AS {MIXED} DISTRIBUTED BY (id)")).await;
    session.run("BEGIN READ ONLY; COPY mixed TO 'out/parquet/' (FORMAT parquet); COMMIT").await;
    assert_duckdb_reads_mixed(&format!("'{root}/out/parquet/*.parquet'")).await;
    assert_eq!(names_in(&folder.join("out/parquet")).len(), 4, "one file from each segment, and _SUCCESS");
    session.run("COPY mixed TO 'out/csv/' (FORMAT csv, HEADER, COMPRESSION zstd)").await;
    assert_duckdb_reads_mixed(&format!("read_csv('{root}/out/csv/*.csv.zst', types = {{'price': 'numeric'}})")).await;

    let writable = "
        CREATE WRITABLE EXTERNAL TABLE outgoing (LIKE mixed) LOCATION ('gpfdist://etl1:8081/out/added')
        FORMAT 'PARQUET' (COMPRESSION 'zstd') DISTRIBUTED BY (day);
        INSERT INTO outgoing SELECT * FROM mixed WHERE flag; INSERT INTO outgoing SELECT * FROM mixed WHERE NOT flag";
    session.run(writable).await;
    let before = names_in(&folder.join("out/added")).len();
    let cases = [
        ("INSERT INTO outgoing (id) SELECT 1 / (id - 199999) FROM mixed", "22012"),
        ("WITH w AS (INSERT INTO outgoing TABLE mixed) INSERT INTO outgoing TABLE mixed", "0A000"),
        ("TABLE outgoing", "42809"),
        ("COPY mixed TO 'out/csv/' CSV", "58P02"),
        ("COPY (SELECT 1e-30::numeric / id AS tiny FROM mixed) TO 'out/tiny/' (FORMAT parquet)", "22003"),
    ];
    assert_refused(&session, &cases).await;
    eventually("no drafts", async || (names_in(&folder.join("out/added")).len() == before).then_some(())).await;
    assert_duckdb_reads_mixed(&format!("'{root}/out/added/*.parquet'")).await;

    session.run("COPY (SELECT id FROM mixed ORDER BY id DESC) TO 'ids.txt'").await;
    let descending: String = (1..=200_000).rev().map(|id| format!("{id}\n")).collect();
    assert!(fs::read_to_string(folder.join("ids.txt")).unwrap() == descending);
    session.run("COPY (SELECT id FROM mixed WHERE false) TO 'out/none/' (FORMAT parquet)").await;
    let count = format!("SELECT count(id) FROM '{root}/out/none/*.parquet'");
    assert_eq!(python(FILES, &["query", &count]).await, "0\n");
}

#[tokio::test]
async fn an_export_that_loses_a_host_has_each_row_once() {
    let (cluster, session, folder) = with_folder().await;
    session.run("CREATE TABLE t AS SELECT n FROM generate_series(1, 2000) n DISTRIBUTED BY (n)").await;
    let victim = cluster.status().await.select(|process| process.role == Role::Primary && process.host == "h2");
    let out = folder.join("out");
    fs::create_dir(&out).unwrap();
    let has_draft = || names_in(&out).iter().any(|name| !names_in(&out.join(name)).is_empty());
    let strike = async {
        eventually("a draft appears", async || has_draft().then_some(())).await;
        victim.kill();
    };
    let export = "COPY (SELECT a.n * 10000 + b AS id, md5((a.n + b)::text) FROM t a, generate_series(1, 2000) b)
                  TO 'out/' (FORMAT parquet)";
    tokio::join!(session.run(export), strike);
    let count = format!("SELECT count(*) AS a, count(DISTINCT id) AS b FROM '{}/*.parquet'", out.display());
    assert_eq!(python(FILES, &["query", &count]).await, "4000000|4000000\n");
}

#[tokio::test]
async fn every_type_comes_back_from_parquet_as_it_was() {
    let (_cluster, session, folder) = with_folder().await;
    let setup = "
        CREATE TABLE odd (a numeric, b numeric(38,5), c char(3), d date, e time, f timestamptz, g interval, h uuid,
                          i bytea, j int[], k text[], l real, m timestamp(0), n numeric(4,1)[]);
        INSERT INTO odd VALUES
            (1.5, -1e32, 'a', 'infinity', '24:00', '-infinity', '1 mon 2 days', md5('')::uuid, '\\x00ff', '{1,NULL}', '{}',
             'NaN', 'infinity', '{1.5}'),
            (NULL, NULL, NULL, '-infinity', NULL, '0044-03-15 BC', NULL, NULL, NULL, NULL, '{é,\"\"}', NULL, NULL, NULL);
        COPY odd TO 'odd.parquet' (FORMAT parquet);
        CREATE EXTERNAL TABLE back (LIKE odd) LOCATION ('odd.parquet') FORMAT 'parquet'";
    session.run(setup).await;
    assert_eq!(session.value("SELECT count(*) FROM (TABLE odd INTERSECT TABLE back) AS same").await, "2");
    let theirs = format!("SELECT a, d, f, j FROM '{}/odd.parquet' WHERE a = 1.5", folder.display());
    assert_eq!(python(FILES, &["query", &theirs]).await, "1.500000000000000000|infinity|-infinity|[1, NULL]\n");
}

#[tokio::test]
async fn an_export_is_partitioned_into_folders_that_are_read_all_or_none() {
    let (cluster, session, folder) = with_folder().await;
    session
        .run(&format!(
            "CREATE TABLE mixed AS {MIXED}; COPY mixed TO 'parquet/' (FORMAT parquet, PARTITION_BY (flag, note))"
        ))
        .await;
    assert_eq!(names_in(&folder.join("parquet/flag=t")).len(), 7);
    assert_eq!(names_in(&folder.join("parquet/flag=t/note=__HIVE_DEFAULT_PARTITION__")).len(), 1);
    let columns = "id, flag::bool, small, ratio, price, note, day, moment, digest";
    assert_duckdb_reads_mixed(&format!("(SELECT {columns} FROM '{}/parquet/*/*/*.parquet')", folder.display())).await;

    session
        .run(
            r#"CREATE TABLE odd (id int, ".a=b" text, at timestamptz);
               INSERT INTO odd SELECT n, (ARRAY['', 'NULL', '__HIVE_DEFAULT_PARTITION__', '../..', '%41', 'a*', NULL])[n],
                   '2025-03-01 09:00+01' FROM generate_series(1, 7) n;
               SET DateStyle = 'ISO, DMY'; SET TimeZone = 'Asia/Tokyo'; SET ledgerline.force_retries = on;
               COPY odd TO 'odd/' (FORMAT csv, HEADER, PARTITION_BY (at, ".a=b"));
               COPY (TABLE odd LIMIT 0) TO 'none/' (FORMAT parquet, PARTITION_BY id);
               CREATE EXTERNAL TABLE back (LIKE odd) LOCATION ('odd') FORMAT 'csv' (HEADER)"#,
        )
        .await;
    assert_eq!(session.rows("TABLE back ORDER BY id").await, session.rows("TABLE odd ORDER BY id").await);
    assert_eq!(names_in(&folder.join("none")), ["_SUCCESS"]);

    // This is what a coordinator leaves that dies while it publishes.
    let some = folder.join("odd/at=2025-03-01 08%3A00%3A00+00/%2Ea%3Db=");
    let token = names_in(&some)[0].split('-').skip(1).take(2).collect::<Vec<_>>().join("-");
    fs::create_dir(folder.join(format!("odd/_writing-{token}"))).unwrap();
    assert_eq!(session.value("SELECT count(*) FROM back").await, "7");
    fs::remove_file(folder.join("odd/_SUCCESS")).unwrap();
    let refusals = [
        ("TABLE back", "55000"),
        ("COPY odd TO 'parquet/' (PARTITION_BY id)", "58P02"),
        ("COPY odd TO 'one.csv' (PARTITION_BY id)", "22023"),
        ("COPY odd (id) TO 'new/' (PARTITION_BY id)", "22023"),
        ("COPY odd TO 'new/' (PARTITION_BY nothing)", "42P10"),
        ("COPY mixed TO 'new/' (PARTITION_BY ratio)", "0A000"),
        ("COPY odd TO STDOUT (PARTITION_BY id)", "42601"),
        ("COPY (SELECT id, repeat('x', 100 * id) AS long FROM odd) TO 'long/' (PARTITION_BY long)", "54000"),
    ];
    assert_refused(&session, &refusals).await;
    assert_eq!(names_in(&folder.join("long")).iter().filter(|name| name.starts_with("long")).count(), 0);
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_bucket_is_read_and_written_like_the_load_folder() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let inputs = cluster.scratch("inputs");
    python(FILES, &["write", inputs.to_str().unwrap()]).await;
    let (_server, address) = start_with_bucket(&cluster, &inputs, &[]).await;
    let session = cluster.connect().await;

    session.run("CREATE TABLE t (id int, note text); COPY t FROM 's3://lake/packed' CSV").await;
    assert_eq!(session.value("SELECT count(*), count(DISTINCT id), max(id) FROM t").await, "600000|600000|599999");
    let place = "22P04: COPY, file \"s3://lake/cut/1.csv.gz\"";
    assert_eq!(failure(&session, "COPY t FROM 's3://lake/cut/1.csv.gz' CSV").await, place);
    assert_refused(&session, &[("COPY t FROM 's3://lake/pack' CSV", "58P01")]).await;
    let create =
        format!("CREATE EXTERNAL TABLE spark {SPARK} LOCATION ('s3://lake/spark/day=*-01-*') FORMAT 'parquet'");
    session.run(&create).await;
    assert_eq!(session.rows("SELECT * FROM spark ORDER BY id").await, SPARKS_ROWS);

    session.run(&format!("CREATE TABLE mixed AS {MIXED}; COPY mixed TO 's3://lake/out/' (FORMAT parquet)")).await;
    // It is large enough to be sent in parts.
    session.run("COPY mixed TO 's3://lake/one.csv' (FORMAT csv, HEADER)").await;
    assert_refused(&session, &[("COPY mixed TO 's3://lake/out/' CSV", "58P02")]).await;
    session.run("CREATE EXTERNAL TABLE back (LIKE mixed) LOCATION ('s3://lake/out/') FORMAT 'parquet'").await;
    assert_eq!(session.value("SELECT count(*) FROM (TABLE mixed INTERSECT ALL TABLE back) AS same").await, "200000");
    session
        .run("COPY (TABLE mixed LIMIT 5000) TO 's3://lake/split/' (FORMAT parquet, PARTITION_BY (flag, note))")
        .await;
    session.run("CREATE EXTERNAL TABLE split (LIKE mixed) LOCATION ('s3://lake/split/') FORMAT 'parquet'").await;
    assert_eq!(session.value("SELECT count(*) FROM (TABLE mixed INTERSECT ALL TABLE split) AS same").await, "5000");
    let fetched = cluster.scratch("fetched");
    python(FILES, &["fetch", &address, fetched.to_str().unwrap()]).await;
    let root = fetched.display();
    assert_duckdb_reads_mixed(&format!("'{root}/out/*.parquet'")).await;
    assert_duckdb_reads_mixed(&format!("read_csv('{root}/one.csv', types = {{'price': 'numeric'}})")).await;
    assert!(!names_in(&fetched.join("out")).iter().any(|name| name.starts_with("_writing")));
}

#[tokio::test]
async fn a_bad_row_is_not_quoted_to_a_role_that_reads_it_by_anothers_right() {
    let (_cluster, session, folder) = with_folder().await;
    fs::write(folder.join("staff.csv"), "1,01/02/1970\n2,12/25/1980\n3,12/26/1980\n").unwrap();
    fs::write(folder.join("short.csv"), "1980\n").unwrap();
    fs::write(folder.join("unreal.csv"), "1,1980-13-45\n").unwrap();
    session.run("CREATE USER ann; COPY (SELECT 1 AS id, 19800000000 AS born) TO 'wide.parquet' (FORMAT parquet)").await;
    for (name, born, source, state) in [
        ("plain", "date", "('staff.csv') FORMAT 'csv'", "22008"),
        ("limited", "date", "('staff.csv') FORMAT 'csv' LOG ERRORS SEGMENT REJECT LIMIT 2", "22P04"),
        ("unreal", "date", "('unreal.csv') FORMAT 'csv'", "22008"),
        ("short", "date", "('short.csv') FORMAT 'csv'", "22P04"),
        ("wide", "int", "('wide.parquet') FORMAT 'parquet'", "22003"),
    ] {
        session
            .run(&format!(
                "RESET ROLE; CREATE EXTERNAL TABLE {name} (id int, born {born}) LOCATION {source};
                CREATE VIEW {name}_masked AS SELECT id, born IS NULL AS is_unknown FROM {name};
                CREATE FUNCTION {name}_count() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(born) FROM {name}';
                GRANT SELECT ON {name}_masked TO ann; SET ROLE ann; SET DateStyle = DMY"
            ))
            .await;
        let quotes_value = async |sql: &str| {
            let error = session.try_rows(sql).await.expect_err(sql);
            let error = error.as_db_error().expect("an error from the server");
            let texts = [Some(error.message()), error.detail(), error.where_()];
            let is_quoted = texts.iter().flatten().any(|text| text.contains("1980"));
            // Her own order of day and month may not meet the dates that a reject limit or a function could hide.
            let is_refused = !is_quoted && (name == "limited" || name == "plain" && sql.ends_with("()"));
            assert_eq!(error.code().code(), if is_refused { "42501" } else { state }, "{sql}");
            is_quoted
        };
        assert!(!quotes_value(&format!("TABLE {name}_masked")).await, "{name}");
        assert!(!quotes_value(&format!("SELECT {name}_count()")).await, "{name}");
        session.run(&format!("RESET ROLE; GRANT SELECT ON {name} TO ann; SET ROLE ann")).await;
        assert!(quotes_value(&format!("TABLE {name}_masked")).await, "{name}");
        assert!(quotes_value(&format!("SELECT {name}_count()")).await, "{name}");
        session
            .run(&format!(
                "RESET ROLE; REVOKE SELECT ON {name} FROM ann;
                CREATE FUNCTION {name}_relay() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT {name}_count()';
                ALTER FUNCTION {name}_relay() OWNER TO ann"
            ))
            .await;
        assert!(quotes_value(&format!("SELECT {name}_count()")).await, "{name}");
        assert!(!quotes_value(&format!("SELECT {name}_relay()")).await, "{name}");
    }
}

#[tokio::test]
async fn a_function_reads_an_external_table_that_logs_its_errors() {
    let (_cluster, session, folder) = with_folder().await;
    fs::write(folder.join("a.csv"), "1\ntwo\n3\n").unwrap();
    session
        .run(
            "CREATE EXTERNAL TABLE t (n int) LOCATION ('a.csv') FORMAT 'csv' LOG ERRORS SEGMENT REJECT LIMIT 5;
            CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM t); END'",
        )
        .await;
    assert_eq!(session.value("SELECT total()").await, "4");
    assert_eq!(session.value("SELECT rawdata FROM t_errors").await, "two");
    session.run("ALTER FUNCTION total() STABLE").await;
    assert_eq!(session.value("SELECT total()").await, "4");
    assert_eq!(session.value("SELECT count(*) FROM t_errors").await, "2");
}
