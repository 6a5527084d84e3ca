//! Iceberg tables that Spark and pyiceberg wrote, by `external/iceberg_tables.py`. Each must give the rows that its writer read.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use testbed::{Cluster, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::external::{assert_refused, start_with_bucket, with_folder};
use crate::{LEDGERLINE, REPOSITORY};

const EVOLVED: &str = "id bigint, price numeric(20,2), ratio float8, a text, b varchar(9), note text, at timestamptz, day date, \
    flag bool, data bytea, address jsonb, stops jsonb, sizes int[], fees jsonb";
const SCANS: &str = "id bigint, tag uuid, town text, at timestamp, clock time, kg numeric, extra int";
/// Each table's folder and columns.
const TABLES: [(&str, &str); 5] = [
    ("spark/evolved", EVOLVED),
    ("spark/vectors", "id bigint, part int, currency text"),
    ("spark/upserts", "key int, code text, region text, v int"),
    ("spark/migrated", "id bigint, label text, day date"),
    ("python/scans", SCANS),
];

async fn unpack(folder: &Path) {
    fs::create_dir_all(folder).unwrap();
    let archive = format!("{REPOSITORY}/crates/cli/tests/sql/external/iceberg.tar.gz");
    assert!(
        tokio::process::Command::new("tar").args(["xzf", &archive, "-C"]).arg(folder).status().await.unwrap().success()
    );
}

/// The files of a folder that have this ending, in order.
fn files_in(folder: &Path, ending: &str) -> Vec<PathBuf> {
    let mut paths: Vec<_> = glob::glob(&format!("{}/**/*{ending}", folder.display())).unwrap().flatten().collect();
    paths.sort();
    paths
}

/// Spark's tables are named by their folders, and pyiceberg's by their last metadata files.
fn location_of(table: &str, folder: &Path) -> String {
    let last = || files_in(&folder.join(table), ".metadata.json").pop().unwrap();
    if table.starts_with("spark") {
        table.to_owned()
    } else {
        last().strip_prefix(folder).unwrap().display().to_string()
    }
}

/// Makes each table, and `NAME_expected` beside it.
async fn create_tables(session: &Session, folder: &Path, prefix: &str) {
    for (table, columns) in TABLES {
        let (name, location) = (table.split_once('/').unwrap().1, location_of(table, folder));
        let definitions = format!(
            "CREATE EXTERNAL TABLE {name} ({columns}) LOCATION ('{prefix}{location}') FORMAT 'iceberg';
             CREATE EXTERNAL TABLE {name}_expected ({columns}) LOCATION ('{prefix}expected/{name}') FORMAT 'parquet'"
        );
        session.run(&definitions).await;
    }
}

/// `query` has `{}` for the table.
async fn assert_is_as_expected(session: &Session, table: &str, query: &str) -> usize {
    let sorted =
        async |table: &str| itertools::sorted(session.rows(&query.replace("{}", table)).await).collect::<Vec<_>>();
    let expected = sorted(&format!("{table}_expected")).await;
    assert_eq!(sorted(table).await, expected, "{table}: {query}");
    expected.len()
}

async fn files_read(session: &Session, query: &str) -> usize {
    let plan = session.rows(&format!("EXPLAIN (VERBOSE) {query}")).await;
    plan.iter().filter_map(|line| line.trim().strip_prefix("Files: ")?.parse::<usize>().ok()).sum()
}

#[tokio::test]
async fn tables_give_their_writers_rows_through_changes_of_columns_and_partitions_and_every_kind_of_delete() {
    let (cluster, session, folder) = with_folder().await;
    unpack(&folder).await;
    create_tables(&session, &folder, "").await;
    for table in ["evolved", "vectors", "upserts", "migrated", "scans"] {
        assert!(assert_is_as_expected(&session, table, "TABLE {}").await > 20, "{table}");
        assert_is_as_expected(&session, table, "SELECT count(*) FROM {}").await;
    }
    assert_is_as_expected(
        &session,
        "upserts",
        "SELECT a.v, b.v FROM {} a JOIN {} b USING (key) WHERE a.v < 9 AND b.v > 9",
    )
    .await;

    // pyiceberg's table has no bounds of columns, so there only the partitions prune.
    for (table, condition, is_pruned) in [
        ("evolved", "id = 150", true),
        ("evolved", "id IN (20, 23, 199, 200)", true),
        ("evolved", "id < 50 OR 250.0 <= id", true),
        ("evolved", "id > 149.5", true),
        ("evolved", "price <= -1.50", true),
        ("evolved", "ratio > 29", true),
        ("evolved", "ratio = 'NaN'", true),
        ("evolved", "b = 'a/2'", true),
        ("evolved", "b COLLATE \"und-x-icu\" > 'A/1'", false),
        ("evolved", "at < '1969-12-31 12:00+00'", true),
        ("evolved", "at BETWEEN '1970-01-01 00:00+00' AND '1970-01-02 02:00+00'", true),
        ("evolved", "day > '1500-11-01'", true),
        ("evolved", "note IS NULL AND flag", true),
        ("evolved", "at IS NOT NULL AND id <> 4", false),
        ("vectors", "part = 1 AND id > 900", true),
        ("vectors", "currency = 'EUR'", true),
        ("vectors", "currency IS NULL", false),
        ("upserts", "region = 'r1'", true),
        ("upserts", "key = 10", true),
        ("migrated", "day = '2024-01-02'", true),
        ("migrated", "day IS NULL", true),
        ("scans", "at = '2023-12-31 23:00'", true),
        ("scans", "at < '2024-01-01'", true),
        ("scans", "at >= '2024-01-01 00:59:59'", true),
        ("scans", "town = 'Århus'", true),
        ("scans", "town > 'P'", true),
        ("scans", "town IS NULL", true),
        ("scans", "kg = 5.125", true),
    ] {
        let query = format!("SELECT * FROM {{}} WHERE {condition}");
        assert!(assert_is_as_expected(&session, table, &query).await > 0, "{condition}");
        let all = files_read(&session, &format!("TABLE {table}")).await;
        assert_eq!(files_read(&session, &query.replace("{}", table)).await < all, is_pruned, "{condition}");
    }
    assert_eq!(files_read(&session, "SELECT * FROM evolved WHERE id = 1000").await, 0);
    assert_eq!(session.value("SELECT count(*) FROM evolved WHERE id = 1000").await, "0");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn what_is_not_understood_or_not_whole_is_refused() {
    let (cluster, session, folder) = with_folder().await;
    unpack(&folder).await;
    create_tables(&session, &folder, "").await;
    let create = |columns: &str, location: &str, rest: &str| {
        format!(
            "CREATE EXTERNAL TEMP TABLE t ({columns}) LOCATION ('{location}') FORMAT 'iceberg' {rest}; TABLE t; DROP TABLE t"
        )
    };
    let scans = location_of("python/scans", &folder);
    let metadata = fs::read_to_string(folder.join(&scans)).unwrap();
    let edited = |name: &str, from: &str, to: &str| {
        let path = format!("python/scans/metadata/{name}.json");
        assert!(metadata.contains(from), "{from}");
        fs::write(folder.join(&path), metadata.replace(from, to)).unwrap();
        create("id bigint, clock text", &path, "")
    };
    session.run(&create("id int", &location_of("python/empty", &folder), "")).await;
    session.run(&create("\"ID\" int, gone text", &scans, "(FILL MISSING FIELDS)")).await;
    let cases = [
        (create("id int", "spark/orc", ""), "0A000: an Iceberg file in the format ORC"),
        (create("city text", &scans, ""), "42703"),
        (create("town int", &scans, ""), "42804"),
        (create("id int", "python/scans", ""), "58P01"),
        (create("id int", "../outside.json", ""), "42501"),
        (create("id int", "s3://other/t", ""), "42501"),
        (create("id int", "http://127.0.0.1/v1", ""), "0A000"),
        (create("id int", "iceberg://lake/t", ""), "22023"),
        (create("id int", "iceberg://unset/a/t", ""), "42704"),
        (create("id int", &scans, "SEGMENT REJECT LIMIT 2"), "0A000"),
        (create("id int", &scans, "").replace("EXTERNAL", "WRITABLE EXTERNAL"), "0A000"),
        (create("id int", "spark/evolved/data", "").replace("iceberg", "parquet"), "0A000"),
        (edited("later", "\"format-version\":2", "\"format-version\":4"), "0A000: Iceberg's format version 4"),
        (edited("variant", "\"type\":\"time\"", "\"type\":\"variant\""), "0A000: Iceberg's type variant"),
        (edited("secret", "\"properties\":{", "\"properties\":{\"encryption.key-id\":\"k\","), "0A000: an encrypted"),
        (edited("elsewhere", "\"manifest-list\":\"file:///", "\"manifest-list\":\"file:///elsewhere/"), "42501"),
        (edited("hadoop", "\"manifest-list\":\"file://", "\"manifest-list\":\"hdfs://"), "0A000"),
        (edited("cut", "\"snapshots\":[", "\"snapshots\":"), "22P04"),
    ];
    assert_refused(&session, &cases.each_ref().map(|(sql, error)| (sql.as_str(), *error))).await;

    // Each damage is to all the files of a kind, since only some are live.
    type Damage = fn(&mut Vec<u8>);
    fn end_of_header(bytes: &[u8]) -> usize {
        bytes.windows(16).position(|it| it == &bytes[bytes.len() - 16..]).unwrap() + 16
    }
    let without_records: Damage = |bytes| bytes.truncate(end_of_header(bytes));
    let with_a_record_fewer: Damage = |bytes| {
        let count = end_of_header(bytes);
        bytes[count] -= 2;
    };
    let damages: [(&str, &str, Damage, &str); 7] = [
        ("evolved", "snap-*.avro", |bytes| bytes.truncate(bytes.len() - 40), "22P04"),
        ("evolved", "snap-*.avro", with_a_record_fewer, "22P04"),
        ("vectors", ".puffin", |bytes| bytes[40] ^= 1, "22P04"),
        ("evolved", "-m0.avro", without_records, "22P04"),
        ("evolved", "-m0.avro", |bytes| bytes.truncate(bytes.len() - 40), "22P04"),
        ("evolved", "-deletes.parquet", |bytes| bytes.truncate(9), "22P04"),
        ("upserts", "-deletes.parquet", |bytes| bytes.truncate(9), "22P04"),
    ];
    for (table, ending, damage, state) in damages {
        for path in files_in(&folder.join("spark").join(table), ending) {
            let mut bytes = fs::read(&path).unwrap();
            damage(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
        assert_refused(&session, &[(&format!("SELECT count(*) FROM {table}"), state)]).await;
        unpack(&folder).await;
    }
    files_in(&folder.join("spark/evolved"), "-deletes.parquet").iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_refused(&session, &[("SELECT count(*) FROM evolved", "58P01")]).await;
    cluster.assert_nothing_panicked();
}

/// A REST catalog with one table, which has each of these versions in turn. `loads` counts the requests for it.
async fn serve_catalog(listener: TcpListener, versions: Vec<String>, loads: Arc<AtomicUsize>) {
    let mut has_been_busy = false;
    let moved = format!("http://{}/moved", listener.local_addr().unwrap());
    loop {
        let (mut socket, _) = listener.accept().await.unwrap();
        let mut request = String::new();
        while !request.contains("\r\n\r\n") || request.starts_with("POST") && !request.contains("scope=") {
            request.push(socket.read_u8().await.unwrap().into());
        }
        let has_token = request.contains("Bearer granted");
        let (status, body) = match request.split(' ').nth(1).unwrap() {
            "/v1/oauth/tokens" if request.contains("client_id=me&client_secret=a%26b") => {
                (200, r#"{"access_token": "granted"}"#.to_owned())
            }
            _ if !has_token => (401, String::new()),
            _ if !std::mem::replace(&mut has_been_busy, true) => (503, String::new()),
            "/v1/config?warehouse=main" => {
                (200, format!(r#"{{"defaults": null, "overrides": {{"prefix": "w/1", "uri": "{moved}"}}}}"#))
            }
            "/v1/config?warehouse=plain" => (200, r#"{"defaults": {}, "overrides": {"prefix": "w/2"}}"#.to_owned()),
            "/moved/v1/w/1/namespaces/freight%1Feu%2B/tables/scans?snapshots=refs"
            | "/v1/w/2/namespaces/freight%1Feu/tables/scans?snapshots=refs" => (
                200,
                format!(
                    r#"{{"config": null, "metadata": {}}}"#,
                    versions[loads.fetch_add(1, Ordering::Relaxed) % versions.len()]
                ),
            ),
            _ => (404, String::new()),
        };
        let reply = format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        socket.write_all(reply.as_bytes()).await.unwrap();
        socket.shutdown().await.unwrap();
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
}

#[tokio::test]
async fn tables_are_read_from_a_bucket() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let inputs = cluster.scratch("inputs");
    unpack(&inputs).await;
    // Outside a folder named `metadata`, its paths are taken as they are.
    fs::copy(inputs.join(location_of("python/scans", &inputs)), inputs.join("stray.json")).unwrap();
    let _server = start_with_bucket(&cluster, &inputs, &[]).await;
    let session = cluster.connect().await;
    session.run("CREATE EXTERNAL TABLE stray (id int) LOCATION ('s3://lake/stray.json') FORMAT 'iceberg'").await;
    assert_refused(&session, &[("TABLE stray", "0A000: an Iceberg table in a bucket")]).await;
    create_tables(&session, &inputs, "s3://lake/").await;
    for table in ["vectors", "upserts", "migrated", "scans"] {
        assert_is_as_expected(&session, table, "TABLE {}").await;
    }
    assert_is_as_expected(&session, "evolved", "SELECT * FROM {} WHERE id < 30").await;
}

#[tokio::test]
async fn a_statement_and_its_retries_read_the_one_snapshot_that_a_catalog_gave() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    let inputs = cluster.scratch("inputs");
    unpack(&inputs).await;
    // A catalog's table cannot have moved, so it is written with the bucket's name.
    let versions = files_in(&inputs.join("catalog/scans"), ".metadata.json");
    let versions = versions.iter().skip(1).map(|path| fs::read_to_string(path).unwrap()).collect();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let uri = format!("http://{}", listener.local_addr().unwrap());
    let loads = Arc::new(AtomicUsize::new(0));
    let catalog = tokio::spawn(serve_catalog(listener, versions, loads.clone()));
    let variables = [
        ("ICEBERG_CATALOG_LAKE_URI", &*uri),
        ("ICEBERG_CATALOG_LAKE_WAREHOUSE", "main"),
        ("ICEBERG_CATALOG_LAKE_CREDENTIAL", "me:a&b"),
        ("ICEBERG_CATALOG_PLAIN_URI", &*uri),
        ("ICEBERG_CATALOG_PLAIN_WAREHOUSE", "plain"),
        ("ICEBERG_CATALOG_PLAIN_TOKEN", "granted"),
        ("ICEBERG_CATALOG_STALE_URI", &*uri),
        ("ICEBERG_CATALOG_STALE_TOKEN", "expired"),
    ];
    fs::remove_dir_all(inputs.join("spark")).unwrap();
    let _server = start_with_bucket(&cluster, &inputs, &variables).await;
    let session = cluster.connect().await;
    for (name, location) in [
        ("scans", "lake/freight/eu+/scans"),
        ("plain", "plain/freight/eu/scans"),
        ("absent", "lake/a/b"),
        ("denied", "stale/freight/eu/scans"),
    ] {
        session
            .run(&format!("CREATE EXTERNAL TABLE {name} (id int) LOCATION ('iceberg://{location}') FORMAT 'iceberg'"))
            .await;
    }
    assert_refused(&session, &[("TABLE absent", "58P01"), ("TABLE denied", "42501")]).await;

    session.run("CREATE TABLE kept (id int PRIMARY KEY, n int); SET ledgerline.force_retries = on").await;
    assert_eq!(session.value("SELECT count(*) FROM scans a FULL JOIN scans b USING (id)").await, "2");
    assert_eq!(session.value("SELECT count(*) FROM scans").await, "5");
    session
        .run("INSERT INTO kept SELECT id, (SELECT count(*) FROM scans) FROM scans ON CONFLICT (id) DO UPDATE SET n = 0")
        .await;
    assert_eq!(session.value("SELECT count(*), max(n) FROM kept").await, "2|2");
    assert_eq!(loads.load(Ordering::Relaxed), 3);
    assert_eq!(session.value("SELECT count(*) FROM plain").await, "5");
    catalog.abort();
    let _ = catalog.await;
    assert_refused(&session, &[("TABLE scans", "58030")]).await;
    cluster.assert_nothing_panicked();
}
