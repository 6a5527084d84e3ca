//! Each kind of table and of change arrives as the publisher has it.

use testbed::PublisherVersion;

use super::rig::{MARKS, Pair, on_each_version};

on_each_version!(
    every_kind_of_change_leaves_the_tables_equal,
    every_kind_of_change_leaves_the_tables_equal_when_staged,
    a_narrower_column_rounds_numbers_and_refuses_long_strings
);

const LONG: &str = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)";

async fn every_kind_of_change_leaves_the_tables_equal(version: PublisherVersion) {
    make_every_kind_of_change(version, true).await;
}

async fn every_kind_of_change_leaves_the_tables_equal_when_staged(version: PublisherVersion) {
    make_every_kind_of_change(version, false).await;
}

async fn make_every_kind_of_change(version: PublisherVersion, merges: bool) {
    let pair = Pair::start(version).await;
    let Pair { there, here, .. } = &pair;
    here.run(&format!("ALTER ROLE CURRENT_USER SET ledgerline.merged_changes = {merges}")).await;
    pair.on_both(&format!(
        r#"{MARKS};
        CREATE TABLE keyed (id int PRIMARY KEY, long text, n int);
        CREATE TABLE long_key (id text PRIMARY KEY, n int);
        CREATE TABLE keyless (a int, b text, j json, long text);
        CREATE TABLE whole (id int PRIMARY KEY, b text);
        CREATE SCHEMA "O'dd"; CREATE TABLE "O'dd"."T""t" (t text, "I d" bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
            n numeric, d numeric(12, 2), f float8, b bytea, at timestamptz, i interval, a text[], j jsonb, c char(3), u uuid);
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (100);
        CREATE TABLE high PARTITION OF parted FOR VALUES FROM (100) TO (1000);
        CREATE TABLE copied (id int PRIMARY KEY, n int); CREATE TABLE loose (n int)"#
    ))
    .await;
    here.run("ALTER TABLE copied SET DISTRIBUTED REPLICATED; ALTER TABLE loose SET DISTRIBUTED REPLICATED").await;
    let odd = r#""O'dd"."T""t""#;
    let odd_rows = format!(
        r#"INSERT INTO {odd} (t, n, d, f, b, at, i, a, j, c, u) VALUES
           (E'\uFEFFa\tb\\N\r\n\\.', 1.50, -2.5, 0.1 + 1e-15, '\x5c00', '2027-01-05 09:00:00.5+03', '1 mon -3 days 2 s',
            '{{"a b",NULL}}', '{{"k": "é"}}', 'x', gen_random_uuid()), ('', NULL, NULL, 'NaN', '', 'infinity', NULL, '{{}}', NULL, NULL, NULL)"#
    );
    there
        .run(&format!(
            "ALTER TABLE keyless REPLICA IDENTITY FULL; ALTER TABLE whole REPLICA IDENTITY FULL; ALTER TABLE loose REPLICA IDENTITY FULL;
             ALTER TABLE keyed ALTER long SET STORAGE EXTERNAL; ALTER TABLE long_key ALTER id SET STORAGE EXTERNAL;
             ALTER ROLE feed SET datestyle = 'SQL, DMY'; ALTER ROLE feed SET extra_float_digits = -3;
             INSERT INTO keyed SELECT n, n || {LONG}, n FROM generate_series(1, 9) n;
             INSERT INTO long_key VALUES (left({LONG}, 2300), 1);
             INSERT INTO keyless SELECT n % 2, NULL, '{{}}', {LONG} FROM generate_series(1, 8) n;
             INSERT INTO whole VALUES (1, 'a'), (2, NULL); {odd_rows};
             INSERT INTO parent VALUES (1), (2), (3); INSERT INTO child VALUES (1, 1), (2, 2), (3, 3);
             INSERT INTO parted VALUES (1, 1), (2, 2), (200, 3); INSERT INTO copied VALUES (1, 1), (2, 2); INSERT INTO loose VALUES (1), (1), (1);
             CREATE PUBLICATION p FOR ALL TABLES"
        ))
        .await;
    here.run(&pair.create("")).await;
    let all = format!("keyed long_key keyless whole {odd} parent child parted copied loose");
    pair.assert_equal(&all).await;

    there
        .run(&format!(
            "UPDATE keyed SET n = n + 1; UPDATE keyed SET long = 'short' WHERE id = 9; UPDATE keyed SET long = NULL WHERE id = 8;
             UPDATE keyed SET id = 0 WHERE id = 1; UPDATE keyed SET id = 1 WHERE id = 2; UPDATE keyed SET id = 2 WHERE id = 0;
             DELETE FROM keyed WHERE id = 3; UPDATE keyed SET id = 3 WHERE id = 4; INSERT INTO keyed VALUES (4, 'x' || {LONG}, 0);
             UPDATE keyed SET n = 7 WHERE id = 4; UPDATE long_key SET n = 2;
             DELETE FROM keyless WHERE ctid IN (SELECT ctid FROM keyless LIMIT 3);
             UPDATE keyless SET b = 'b' WHERE ctid IN (SELECT ctid FROM keyless LIMIT 3);
             UPDATE whole SET id = id + 10, b = 'z'; {odd_rows}; UPDATE {odd} SET t = t || '!', n = n * 1.0 WHERE \"I d\" < 3;
             DELETE FROM parent WHERE id = 1; UPDATE parent SET id = 5 WHERE id = 2; INSERT INTO parent VALUES (1), (2);
             INSERT INTO child VALUES (9, 1); UPDATE parted SET id = 300 WHERE id = 1; UPDATE parted SET n = 0;
             UPDATE copied SET n = 5 WHERE id = 1; DELETE FROM copied WHERE id = 2;
             DELETE FROM loose WHERE ctid = '(0,1)'; UPDATE loose SET n = 2 WHERE ctid = '(0,2)'"
        ))
        .await;
    pair.assert_equal(&all).await;
    // Two tables have no key. If a MERGE had failed, the next try would have staged them all.
    let stages = here.value("SELECT count(*) FROM pg_class WHERE relname LIKE 'stage%'").await;
    assert_eq!(stages == "2", merges, "{stages}");

    there
        .run(
            "UPDATE keyed SET n = 0; INSERT INTO child VALUES (10, 1); TRUNCATE keyed, parent, low CASCADE;
             INSERT INTO keyed VALUES (1, 'after', 1); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1, 1);
             UPDATE whole SET b = b; UPDATE parent SET id = id",
        )
        .await;
    pair.assert_equal(&all).await;

    // A table is followed through a rename on either side, and a column here keeps its values.
    here.run("ALTER TABLE keyed RENAME TO here_keyed; ALTER TABLE here_keyed ADD note text DEFAULT 'new', ALTER n TYPE bigint").await;
    here.run("UPDATE here_keyed SET note = 'mine'").await;
    there.run("ALTER TABLE keyed RENAME TO there_keyed; UPDATE there_keyed SET id = 2; INSERT INTO there_keyed VALUES (3)").await;
    pair.catch_up().await;
    assert_eq!(here.rows("SELECT * FROM here_keyed ORDER BY id").await, ["2|after|1|mine", "3|NULL|NULL|new"]);
    pair.cluster.assert_nothing_panicked();
}

async fn a_narrower_column_rounds_numbers_and_refuses_long_strings(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { there, here, .. } = &pair;
    pair.on_both(MARKS).await;
    there
        .run("CREATE TABLE t (id numeric PRIMARY KEY, code text, codes text[]); CREATE PUBLICATION p FOR ALL TABLES")
        .await;
    there.run("INSERT INTO t VALUES (1.26)").await;
    here.run("CREATE TABLE t (id numeric(4, 1) PRIMARY KEY, code varchar(3), codes varchar(3)[])").await;
    here.run(&pair.create("")).await;
    pair.catch_up().await;
    there.run("UPDATE t SET code = 'abc'; INSERT INTO t VALUES (2.04)").await;
    pair.catch_up().await;
    for change in ["code = 'abcd'", "code = 'x', codes = '{abcd}'"] {
        there.run(&format!("UPDATE t SET {change}")).await;
        assert_eq!(pair.stop("error_code").await, "22001");
        here.run(&format!("ALTER SUBSCRIPTION s SKIP (lsn = '{}')", pair.stop("error_lsn").await)).await;
        pair.catch_up().await;
    }
    assert_eq!(here.rows("SELECT * FROM t ORDER BY id").await, ["1.3|abc|NULL", "2.0|NULL|NULL"]);
}

#[tokio::test]
async fn a_transaction_larger_than_the_coordinators_memory_is_seen_whole_or_not_at_all() {
    let pair = Pair::start(PublisherVersion::V15).await;
    let Pair { there, here, .. } = &pair;
    pair.on_both(&format!("{MARKS}; CREATE TABLE wide (id int PRIMARY KEY, filler text)")).await;
    there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    here.run(&pair.create("WITH (copy_data = false)")).await;
    // The publisher stores each value compressed, and sends 1.2 GB.
    there
        .run(
            "ALTER TABLE wide ALTER filler SET COMPRESSION lz4;
             INSERT INTO wide SELECT n, n || repeat('x', 40000) FROM generate_series(1, 30000) n;
             UPDATE wide SET id = -id WHERE id % 1000 = 1; DELETE FROM wide WHERE id % 1000 = 2",
        )
        .await;
    let digest = "SELECT count(*), sum(id), sum(octet_length(filler)) FROM wide";
    let whole = there.value(digest).await;
    while here.value(digest).await == "0|NULL|NULL" {
        assert_eq!(here.value("SELECT state, error_message FROM pg_stat_subscription").await, "following|NULL");
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    assert_eq!(here.value(digest).await, whole);

    // One row that is too large can be skipped, though it cannot be received.
    there.run("INSERT INTO wide VALUES (0, repeat('x', 300000000))").await;
    assert_eq!(pair.stop("error_code").await, "53200");
    here.run(&format!("ALTER SUBSCRIPTION s SKIP (lsn = '{}')", pair.stop("error_lsn").await)).await;
    pair.catch_up().await;
    assert_eq!(here.value(digest).await, whole);
    pair.cluster.status().await.assert_within_memory_caps();
}
