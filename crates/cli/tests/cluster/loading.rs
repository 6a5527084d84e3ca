//! COPY loads each of the hosts' files exactly once or not at all, and reads nothing outside their folders.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::array::*;
use bytes::Bytes;
use futures::SinkExt;
use model::config::ClusterConfig;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use testbed::{Cluster, Role, Session, eventually};

use crate::LEDGERLINE;

const CREATE: &str = "CREATE TABLE t (id bigint, note text) DISTRIBUTED BY (id)";
pub const TALLY: &str = "SELECT count(*), count(DISTINCT id), min(id), max(id) FROM t";

/// With the table `t`, and a folder that all the hosts see.
pub async fn cluster_with_folder(hosts: u16, segments_per_host: u16) -> (Cluster, Session, PathBuf) {
    let cluster = Cluster::reserve(LEDGERLINE, hosts, segments_per_host).await;
    let folder = cluster.scratch("incoming");
    fs::create_dir(&folder).unwrap();
    cluster.try_up(&[&format!("--load-folder={}", folder.display())]).await.unwrap();
    cluster.await_health().await;
    let session = cluster.connect().await;
    session.run(CREATE).await;
    (cluster, session, folder)
}

pub async fn reconfigure(cluster: &Cluster, change: impl FnOnce(&mut ClusterConfig)) -> Session {
    cluster.down().await;
    let file = cluster.dir().join("cluster.toml");
    let mut config = ClusterConfig::from_toml(&fs::read_to_string(&file).unwrap()).unwrap();
    change(&mut config);
    fs::write(file, config.to_toml().unwrap()).unwrap();
    cluster.up().await;
    cluster.await_health().await;
    cluster.connect().await
}

pub fn write(folder: &Path, name: &str, contents: impl AsRef<[u8]>) {
    fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
    fs::write(folder.join(name), contents).unwrap();
}

/// Each row takes two lines, of which the second looks like a row itself.
pub fn csv(ids: Range<u64>) -> String {
    ids.map(|id| format!("{id},\"{:016x}\n7,\"\"x\"\"\"\n", id.wrapping_mul(0x9e37_79b9_7f4a_7c15))).collect()
}

pub fn parquet(columns: Vec<(&str, ArrayRef)>, compression: Compression) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder().set_compression(compression).set_max_row_group_row_count(Some(30_000));
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

/// The SQLSTATE, and where the error says that it happened.
pub async fn failure(session: &Session, sql: &str) -> String {
    let error = session.try_rows(sql).await.expect_err(sql);
    let error = error.as_db_error().expect("an error from the server");
    format!("{}: {}", error.code().code(), error.where_().unwrap_or_default())
}

async fn copy_from_client(session: &Session, sql: &str, data: &str) -> Result<u64, tokio_postgres::Error> {
    let mut sink = Box::pin(session.copy_in(sql).await?);
    sink.send(Bytes::from(data.to_owned())).await?;
    sink.as_mut().finish().await
}

#[tokio::test]
async fn with_relays_a_few_segments_parse_and_every_row_reaches_its_own() {
    let (_cluster, session, folder) = cluster_with_folder(4, 2).await;
    let long: String = (100_000..102_000).map(|id| format!("{id},{}\n", format!("{id:x}").repeat(600))).collect();
    let rows = csv(0..100_000) + &long;
    write(&folder, "rows.csv", &rows);
    session.run("CREATE TABLE placed AS SELECT generate_series(0::int8, 101999) AS id DISTRIBUTED BY (id)").await;
    // The grid's last row is short, and each statement picks its row at random.
    session.run("SET ledgerline.grid_width = 3").await;
    for _ in 0..4 {
        copy_from_client(&session, "COPY t FROM STDIN CSV", &rows).await.unwrap();
        session.run("COPY t FROM 'rows.csv' CSV").await;
    }
    assert_eq!(session.value(TALLY).await, "816000|102000|0|101999");
    let in_place = "SELECT count(*) FROM t JOIN placed p USING (id) WHERE t.gp_segment_id = p.gp_segment_id";
    assert_eq!(session.value(in_place).await, "816000");
}

#[tokio::test]
async fn directories_and_globs_are_loaded_once_in_order_and_in_one_transaction() {
    let (cluster, session, folder) = cluster_with_folder(3, 2).await;
    for part in 0..12 {
        write(
            &folder,
            &format!("day/part-{part}.csv"),
            format!("id,note\n{}", csv(part * 50_000..(part + 1) * 50_000)),
        );
    }
    write(&folder, "day/_SUCCESS", "not,a,row");
    write(&folder, "day/zero/empty.csv", "");
    assert_eq!(session.execute("COPY t FROM 'day' (FORMAT csv, HEADER)", &[]).await.unwrap(), 600_000);
    assert_eq!(session.value(TALLY).await, "600000|600000|0|599999");
    let first_stored = "SELECT max(id) < 300000 FROM (SELECT id FROM t WHERE gp_segment_id = 1 LIMIT 1000) first";
    assert_eq!(session.value(first_stored).await, "t");

    session.run("BEGIN; TRUNCATE t").await;
    session.run(&format!("COPY t FROM '{}/d*/part-1[01].csv' CSV HEADER", folder.display())).await;
    assert_eq!(session.value(TALLY).await, "100000|100000|500000|599999");
    session.run("ROLLBACK").await;

    write(&folder, "day/part-12.csv", format!("id,note\n{}twelve,\n", csv(0..40_000)));
    let bad_row = failure(&session, "COPY t FROM 'day' (FORMAT csv, HEADER)").await;
    assert_eq!(bad_row, "22P02: COPY t, file \"day/part-12.csv\", line 80002, column id: \"twelve\"");
    write(&folder, "cut.txt", "1\tone\n\\.\n2\ttwo\n");
    assert_eq!(failure(&session, "COPY t FROM 'cut.txt'").await, "22P04: COPY, file \"cut.txt\"");
    assert!(session.error("COPY t FROM 'night/*'").await.starts_with("58P01"));
    assert_eq!(session.value(TALLY).await, "600000|600000|0|599999");

    write(&folder, "notes.txt", "a\\tb\n\\N\n\\.\n");
    session.run("CREATE TABLE r (n int DEFAULT 7, note text) DISTRIBUTED REPLICATED").await;
    session.run("COPY r (note) FROM 'notes.txt'").await;
    assert_eq!(session.rows("SELECT * FROM r ORDER BY note").await, ["7|a\tb", "7|NULL"]);
    cluster.status().await.assert_within_memory_caps();
}

#[tokio::test]
async fn nothing_outside_the_folder_is_read() {
    let (cluster, session, folder) = cluster_with_folder(3, 1).await;
    let secrets = cluster.scratch("incoming-secrets");
    write(&secrets, "secret", "1\tsecret\n");
    write(&folder, "plain/file", "1\tplain\n");
    write(&folder, "mixed/file", "1\tplain\n");
    symlink(secrets.join("secret"), folder.join("mixed/link")).unwrap();
    symlink(&secrets, folder.join("door")).unwrap();
    symlink(secrets.join("nothing"), folder.join("dangling")).unwrap();
    let (absolute, around) =
        (format!("{}/secret", secrets.display()), format!("{}/../incoming-secrets", folder.display()));
    let through_links = ["mixed/link", "mixed", "mixed/*", "door", "door/secret", "door/nothing", "d*/s*", "dangling"];
    for path in
        ["/etc/passwd", "/nothing", &absolute, &around, "../incoming-secrets/secret"].iter().chain(&through_links)
    {
        let error = session.error(&format!("COPY t FROM '{path}'")).await;
        assert!(error.starts_with("42501"), "{path}: {error}");
    }
    assert!(session.error("COPY t TO '../out'").await.starts_with("42501"));
    assert!(session.error("COPY t FROM PROGRAM 'true'").await.starts_with("0A000"));

    symlink("file", folder.join("plain/latest")).unwrap();
    assert!(session.error("COPY t FROM 'plain'").await.contains("would be loaded twice"));
    session.run("COPY t FROM 'plain/latest'").await;
    assert_eq!(session.rows("SELECT * FROM t").await, ["1|plain"]);

    let session = reconfigure(&cluster, |config| config.load_folder = None).await;
    assert!(session.error(&format!("COPY t FROM '{}/plain/file'", folder.display())).await.starts_with("42501"));
}

#[tokio::test]
async fn a_folder_that_holds_the_cluster_gives_away_neither_its_secrets_nor_its_data() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = reconfigure(&cluster, |config| config.load_folder = Some(cluster.dir().to_owned())).await;
    write(&cluster.dir(), "incoming/file", "plain\n");
    symlink("../secrets/password", cluster.dir().join("incoming/link")).unwrap();
    session.run("CREATE TABLE lines (line text); COPY lines FROM 'incoming/file'").await;
    for path in ["secrets/password", "s*/ca.key", "incoming/link", "h1/secrets/member.toml", "h2/logs", "h0/none"] {
        let error = session.error(&format!("COPY lines FROM '{path}'")).await;
        assert!(error.starts_with("42501"), "{path}: {error}");
    }
    assert_eq!(session.rows("TABLE lines").await, ["plain"]);
}

#[tokio::test]
async fn rejected_rows_are_counted_and_their_record_commits_with_the_load() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    let rows =
        [b"x,1\n", csv(0..30_000).as_bytes(), b"2\n3,\xff\n", csv(30_000..60_000).as_bytes(), b"4,a,b\r\n"].concat();
    write(&folder, "rows.csv", rows);
    let load = |clause: &str| format!("COPY t FROM 'rows.csv' CSV {clause}");
    assert!(session.error(&load("LOG ERRORS SEGMENT REJECT LIMIT 4")).await.starts_with("22P04: segment reject limit"));
    session.run(&format!("BEGIN; {}; ROLLBACK", load("LOG ERRORS SEGMENT REJECT LIMIT 5"))).await;
    assert!(session.error("TABLE t_errors").await.starts_with("42P01"));
    assert_eq!(session.value("SELECT count(*) FROM t").await, "0");

    assert_eq!(session.execute(&load("LOG ERRORS SEGMENT REJECT LIMIT 5 ROWS"), &[]).await.unwrap(), 60_000);
    assert_eq!(session.value(TALLY).await, "60000|60000|0|59999");
    let record = "SELECT filename, linenum, colname, errcode, rawdata FROM t_errors ORDER BY cmdtime, linenum";
    let expected = [
        "rows.csv|1|id|22P02|x,1",
        "rows.csv|60002|NULL|22P04|2",
        "rows.csv|60003|NULL|22021|3,\u{fffd}",
        "rows.csv|120004|NULL|22P04|4,a,b",
    ];
    assert_eq!(session.rows(record).await, expected);

    let from_client = async |clause: &str| {
        copy_from_client(&session, &format!("COPY t FROM STDIN (FORMAT csv) {clause}"), "1,a\n2,b\nno,c\n4,d\n").await
    };
    assert!(from_client("LOG ERRORS SEGMENT REJECT LIMIT 25 PERCENT").await.is_err());
    assert!(from_client("LOG ERRORS INTO t SEGMENT REJECT LIMIT 2").await.is_err());
    assert_eq!(from_client("SEGMENT REJECT LIMIT 2").await.unwrap(), 3);
    assert_eq!(session.rows(record).await, expected);
    assert_eq!(from_client("LOG ERRORS SEGMENT REJECT LIMIT 26 PERCENT").await.unwrap(), 3);
    assert_eq!(session.rows(record).await[4..], ["NULL|3|id|22P02|no,c"]);
    write(&folder, "quote.csv", "1,a\n2,\"b\n3,c\n4,d\n");
    let swallowed = failure(&session, "COPY t FROM 'quote.csv' CSV SEGMENT REJECT LIMIT 9").await;
    assert_eq!(swallowed, "22P04: COPY t, file \"quote.csv\", line 2: \"2,\"b\"");
    assert_eq!(session.value("SELECT count(*) FROM t").await, "60006");

    // A constraint is never a reason to reject a row and go on.
    session.run("CREATE TABLE n (id bigint, note text NOT NULL)").await;
    write(&folder, "null.csv", format!("{}5,\nsix,x\n", csv(0..2)));
    let null = failure(&session, "COPY n FROM 'null.csv' CSV SEGMENT REJECT LIMIT 9").await;
    assert_eq!(null, "23502: COPY n, file \"null.csv\", line 5, column note");
}

#[tokio::test]
async fn loads_give_the_same_rows_with_batches_reencoded_between_operators() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "good.csv", csv(0..3000));
    write(&folder, "bad.csv", "one,\n");
    let ids = Int64Array::from_iter_values(6000..9000);
    write(&folder, "ids.parquet", parquet(vec![("id", Arc::new(ids))], Compression::SNAPPY));
    for seed in 1..=6 {
        session.run(&format!("SET ledgerline.reencode = {seed}; TRUNCATE t")).await;
        session.run("COPY t FROM 'good.csv' CSV; COPY t (id) FROM 'ids.parquet' (FORMAT parquet)").await;
        copy_from_client(&session, "COPY t FROM STDIN CSV", &csv(3000..6000)).await.unwrap();
        assert_eq!(session.value(TALLY).await, "9000|9000|0|8999");
        let bad_row = failure(&session, "COPY t FROM 'bad.csv' CSV").await;
        assert_eq!(bad_row, "22P02: COPY t, file \"bad.csv\", line 1, column id: \"one\"");
    }
}

#[tokio::test]
async fn parquet_values_arrive_exactly_or_not_at_all() {
    let (cluster, session, folder) = cluster_with_folder(3, 2).await;
    let codecs = [
        Compression::SNAPPY,
        Compression::ZSTD(Default::default()),
        Compression::GZIP(Default::default()),
        Compression::LZ4_RAW,
    ];
    for (part, codec) in (0..).zip(codecs) {
        let ids = part * 200_000..(part + 1) * 200_000_i32;
        let notes = ids.clone().map(|id| format!("{:x}", i64::from(id).wrapping_mul(0x1e37_79b9_7f4a_7c15)));
        let (ids, notes) = (Int32Array::from_iter_values(ids), StringArray::from_iter_values(notes));
        write(
            &folder,
            &format!("parts/{part}"),
            parquet(vec![("note", Arc::new(notes)), ("ID", Arc::new(ids))], codec),
        );
    }
    session.run("COPY t FROM 'parts' (FORMAT parquet)").await;
    assert_eq!(session.value(TALLY).await, "800000|800000|0|799999");

    // In the file, the long value is there only once.
    #[expect(clippy::disallowed_types, reason = "this goes to a Parquet writer")]
    let long =
        DictionaryArray::new(Int32Array::from(vec![0; 4000]), Arc::new(StringArray::from(vec!["x".repeat(100_000)])));
    write(&folder, "long", parquet(vec![("note", Arc::new(long))], Compression::SNAPPY));
    session.run("CREATE TABLE long (note text) DISTRIBUTED RANDOMLY; COPY long FROM 'long' (FORMAT parquet)").await;
    assert_eq!(session.value("SELECT sum(length(note)), count(DISTINCT gp_segment_id) FROM long").await, "400000000|6");
    cluster.status().await.assert_within_memory_caps();

    let amounts = Decimal128Array::from(vec![Some(1500), None, Some(1505), Some(0), Some(0), Some(0), Some(0)]);
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("amount", Arc::new(amounts.with_precision_and_scale(20, 3).unwrap())),
        ("small", Arc::new(UInt64Array::from(vec![32_767, 0, 0, 32_768, 0, 0, 0]))),
        ("at", Arc::new(TimestampNanosecondArray::from(vec![1001, -1000, 0, 0, 0, 0, 0]))),
        ("rate", Arc::new(Float64Array::from(vec![0.1, -2.0, 0.0, 0.0, 0.0, 0.125, 0.0]))),
        ("code", Arc::new(StringArray::from(vec!["ab", "", "", "", "", "", "abc"]))),
        ("day", Arc::new(Date32Array::from(vec![20_000, 20_000, 0, 0, -2_000_000_000, 0, 0]))),
        ("paid", Arc::new(BooleanArray::from(vec![true; 7]))),
    ];
    write(&folder, "values", parquet(columns, Compression::UNCOMPRESSED));
    let columns =
        "amount numeric(9,2), small smallint, at timestamp, rate numeric(4,2), code varchar(2), day date, paid bool";
    session.run(&format!("CREATE TABLE v ({columns})")).await;
    let load = "COPY v FROM 'values' (FORMAT parquet)";
    assert_eq!(failure(&session, load).await, "22003: COPY v, file \"values\", row 3, column amount");
    session.run(&format!("{load} LOG ERRORS SEGMENT REJECT LIMIT 9")).await;
    let exact = [
        "1.50|32767|1970-01-01 00:00:00.000001|0.10|ab|2024-10-04|t",
        "NULL|0|1969-12-31 23:59:59.999999|-2.00||2024-10-04|t",
    ];
    assert_eq!(session.rows("SELECT * FROM v ORDER BY amount").await, exact);
    let rejected = ["3|amount|22003", "4|small|22003", "5|day|22008", "6|rate|22003", "7|code|22001"];
    assert_eq!(session.rows("SELECT linenum, colname, errcode FROM v_errors ORDER BY 1").await, rejected);

    session.run("CREATE TABLE zoned (at timestamptz); CREATE TABLE n (amount numeric NOT NULL)").await;
    session.run("CREATE TABLE coarse (at timestamp(3))").await;
    let rounded = failure(&session, "COPY coarse FROM 'values' (FORMAT parquet)").await;
    assert_eq!(rounded, "22008: COPY coarse, file \"values\", row 1, column at");
    let null = failure(&session, "COPY n FROM 'values' (FORMAT parquet)").await;
    assert_eq!(null, "23502: COPY n, file \"values\", row 2, column amount");
    assert!(session.error("COPY zoned FROM 'values' (FORMAT parquet)").await.starts_with("42804"));
    assert!(session.error("COPY t FROM 'values' (FORMAT parquet)").await.starts_with("42703"));
    write(&folder, "text", csv(0..10));
    assert_eq!(failure(&session, "COPY t FROM 'text' (FORMAT parquet)").await, "22P04: COPY t, file \"text\"");
}

#[tokio::test]
async fn a_primary_killed_in_the_middle_of_a_load_doubles_and_drops_nothing() {
    let (cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "rows.csv", csv(0..3_000_000));
    let primary = cluster.status().await.select(|copy| copy.role == Role::Primary && copy.segment == Some(0));
    // A file is written only when it is full, so large ones would all come at the load's end.
    session.run("SET ledgerline.file_rows = 60000").await;
    let kill_once_it_has_rows = async {
        let has_file =
            |folder| fs::read_dir(primary.0[0].dir.join(folder)).is_ok_and(|mut files| files.next().is_some());
        eventually("the primary writes", async || (has_file("incoming") || has_file("files")).then_some(())).await;
        primary.kill();
    };
    tokio::join!(session.run("COPY t FROM 'rows.csv' CSV"), kill_once_it_has_rows);
    assert!(cluster.logs().iter().any(|(_, log)| log.contains("running a statement again")), "the kill came too late");
    assert_eq!(session.value(TALLY).await, "3000000|3000000|0|2999999");
    session.run("RESET ledgerline.file_rows").await;

    let load_from_client = async || {
        // A stand-in may give its role back at any moment, and the kill would then hit a mirror.
        let home = &primary.0[0].host;
        let is_home =
            |copy: &testbed::Process| copy.role == Role::Primary && copy.segment == Some(0) && copy.host == *home;
        let status = cluster
            .await_status("the primary is home", |status| status.healthy && status.processes.iter().any(is_home))
            .await;
        let primary = status.select(is_home);
        let mut sink = Box::pin(session.copy_in("COPY t FROM STDIN CSV").await.unwrap());
        // This is more than the sockets hold, so the segments have taken some.
        for part in 30..50 {
            sink.send(Bytes::from(csv(part * 100_000..(part + 1) * 100_000))).await.unwrap();
        }
        primary.kill();
        sink.as_mut().finish().await
    };
    // Unless the coordinator keeps a client's rows, they cannot be read again, and the load fails whole.
    session.run("SET ledgerline.mirror_statements = off").await;
    assert_eq!(testbed::sqlstate(&load_from_client().await.unwrap_err()), Some("40001"));
    assert_eq!(session.value(TALLY).await, "3000000|3000000|0|2999999");
    session.run("RESET ledgerline.mirror_statements").await;
    assert_eq!(load_from_client().await.unwrap(), 2_000_000);
    assert_eq!(session.value(TALLY).await, "5000000|5000000|0|4999999");
}

#[tokio::test]
async fn with_a_host_down_shared_files_are_loaded_and_its_own_are_not_skipped() {
    let (cluster, session, folder) = cluster_with_folder(4, 1).await;
    let lose_a_host = async || {
        cluster.await_health().await.on_host("h3").kill();
        let has_moved =
            |copy: &testbed::Process| copy.role == Role::Primary && copy.segment == Some(3) && copy.host != "h3";
        cluster
            .await_status("its primary moves", |status| status.takes_writes && status.processes.iter().any(has_moved))
            .await;
    };
    for host in 0..4 {
        write(&folder, &format!("h{host}/rows.csv"), csv(host * 1000..(host + 1) * 1000));
    }
    lose_a_host().await;
    session.run("COPY t FROM '*/rows.csv' CSV").await;
    assert_eq!(session.value(TALLY).await, "4000|4000|0|3999");

    let each_its_own = |config: &mut ClusterConfig| {
        config.load_folder = None;
        config.hosts.iter_mut().for_each(|host| host.load_folder = Some(folder.join(&host.name)));
    };
    let session = reconfigure(&cluster, each_its_own).await;
    lose_a_host().await;
    assert_eq!(session.error("COPY t FROM 'rows.csv' CSV").await, "57P03: the files of host h3 are unavailable");
    cluster.up().await;
    cluster.await_health().await;
    session.run("TRUNCATE t; COPY t FROM 'rows.csv' CSV").await;
    assert_eq!(session.value(TALLY).await, "4000|4000|0|3999");

    // Two hosts turn out to mount the same file.
    fs::remove_file(folder.join("h1/rows.csv")).unwrap();
    fs::hard_link(folder.join("h0/rows.csv"), folder.join("h1/rows.csv")).unwrap();
    assert!(session.error("COPY t FROM 'rows.csv' CSV").await.contains("would be loaded twice"));
}

#[tokio::test]
async fn a_stalled_client_gives_way_to_the_loads_behind_it() {
    let (cluster, session, _) = cluster_with_folder(3, 1).await;
    for setting in ["on", "off"] {
        session.run("TRUNCATE t").await;
        let mut streams = Vec::new();
        // They are more than admission lets in at once, and each stalls until all have stored some rows.
        for stream in 0..24 {
            let loader = cluster.connect().await;
            loader.run(&format!("SET ledgerline.mirror_statements = {setting}")).await;
            let mut sink = Box::pin(loader.copy_in("COPY t FROM STDIN CSV").await.unwrap());
            sink.send(Bytes::from(csv(stream * 40_000..stream * 40_000 + 20_000))).await.unwrap();
            streams.push((loader, sink));
        }
        let storing = "SELECT count(*) FROM pg_stat_progress_copy WHERE tuples_processed > 0";
        eventually("every load is admitted", async || (session.value(storing).await == "24").then_some(())).await;
        for (stream, (_, sink)) in (0..).zip(&mut streams) {
            sink.send(Bytes::from(csv(stream * 40_000 + 20_000..(stream + 1) * 40_000))).await.unwrap();
        }
        for (_, sink) in &mut streams {
            assert_eq!(sink.as_mut().finish().await.unwrap(), 40_000);
        }
        assert_eq!(session.value(TALLY).await, "960000|960000|0|959999");
    }
}

#[tokio::test]
async fn a_row_without_a_partition_is_named_by_its_line_and_may_be_rejected() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    let create = "CREATE TABLE p (note text, id bigint) PARTITION BY RANGE (id);
                  CREATE TABLE low PARTITION OF p FOR VALUES FROM (0) TO (10)";
    session.run(create).await;
    write(&folder, "rows", "1,a\n20,b\n3,c\n");
    write(&folder, "ids", parquet(vec![("id", Arc::new(Int64Array::from(vec![4, 5, 60])))], Compression::SNAPPY));
    let text = "COPY p (id, note) FROM 'rows' CSV";
    let binary = "COPY p (id) FROM 'ids' (FORMAT parquet)";
    assert_eq!(failure(&session, text).await, "23514: COPY p, file \"rows\", line 2");
    assert_eq!(failure(&session, binary).await, "23514: COPY p, file \"ids\", row 3");
    for load in [text, binary] {
        session.run(&format!("{load} LOG ERRORS SEGMENT REJECT LIMIT 2")).await;
    }
    assert_eq!(session.rows("SELECT id FROM p ORDER BY id").await, ["1", "3", "4", "5"]);
    let rejected = "SELECT linenum, errcode, rawdata FROM p_errors ORDER BY 1";
    assert_eq!(session.rows(rejected).await, ["2|23514|20,b", "3|23514|NULL"]);
}

#[tokio::test]
async fn values_that_parquet_spells_as_text_arrive_exactly_or_not_at_all() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    let other = parquet(vec![("other", Arc::new(Int64Array::from(vec![1])))], Compression::SNAPPY);
    let load = async |ty: &str, path: &str| {
        session.run(&format!("DROP TABLE IF EXISTS v; CREATE TABLE v (v {ty})")).await;
        let rows = session.try_rows(&format!("COPY v FROM '{path}' (FORMAT parquet); TABLE v")).await;
        rows.map(|rows| rows.concat()).unwrap_or_else(|error| testbed::sqlstate(&error).unwrap().to_owned())
    };
    for (ty, value, expected) in [
        ("numeric(5,2)", "0.0800", "0.08"),
        ("numeric(5,2)", "8.25e-2", "22003"),
        ("real", "0.1", "0.1"),
        ("real", "16777217", "22003"),
        ("float8", "1.0E10", "10000000000"),
        ("float8", "9007199254740993", "22003"),
        ("date", "2025-03-01 00%3A00%3A00", "2025-03-01"),
        ("date", "2025-03-01 10%3A00%3A00", "22008"),
        ("timestamp", "2025-03-01 10%3A00%3A00.5", "2025-03-01 10:00:00.5"),
        ("timestamp", "2025-03-01 10%3A00%3A00.1234567", "22008"),
        ("timestamp", "2025-03-01 10%3A00%3A00+02", "22008"),
        ("varchar(2)", "ab ", "22001"),
        ("numeric(5,2)[]", "{0.080,NULL}", "{0.08,NULL}"),
        ("numeric(5,2)[]", "{1,0.0825}", "22003"),
    ] {
        write(&folder, &format!("v={value}/part"), &other);
        assert_eq!(load(ty, &format!("v={value}/part")).await, expected, "{value} as {ty}");
    }
    for (ty, value, expected) in [("varchar(2)", "ab ", "22001"), ("interval", "0.0000001 seconds", "22003")] {
        write(&folder, "text", parquet(vec![("v", Arc::new(StringArray::from(vec![value])))], Compression::SNAPPY));
        assert_eq!(load(ty, "text").await, expected, "{value} as {ty}");
    }
}
