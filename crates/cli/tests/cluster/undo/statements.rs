//! What UNDROP, CLONE, FOR SYSTEM_TIME and `ledgerline.as_of` do, and what they refuse.

use std::os::unix::fs::MetadataExt;

use super::*;

#[tokio::test]
async fn a_table_reads_as_it_was_after_patches_deletes_and_compaction() {
    let (cluster, db) = with_payments(3).await;
    let marks = make_history(&db).await;
    assert_marks(&db, &marks).await;
    await_retirement(&cluster, &db).await;
    assert!(copies(&cluster).await.iter().all(|copy| !files_in_history(copy).is_empty()));
    assert_marks(&db, &marks).await;
    db.run("SET ledgerline.force_mirrors = on").await;
    assert_marks(&db, &marks).await;

    let first = as_of(&marks[0].at);
    let second = as_of(&marks[1].at);
    let lost = format!("SELECT count(*) FROM {first} a LEFT JOIN {second} AS b USING (id) WHERE b.id IS NULL");
    assert_eq!(db.value(&lost).await, "5714");
    db.run(&format!(
        "INSERT INTO payment SELECT * FROM {first} old WHERE NOT EXISTS (SELECT FROM payment WHERE id = old.id)"
    ))
    .await;
    assert_eq!(db.value("SELECT count(*) FROM payment WHERE id > 0").await, "40000");
    db.run(
        "PREPARE back (timestamptz) AS SELECT count(*) FROM payment p FOR SYSTEM_TIME AS OF $1 - interval '0' second",
    )
    .await;
    assert_eq!(db.value(&format!("EXECUTE back ('{}')", marks[0].at)).await, "40000");
}

#[tokio::test]
async fn the_past_has_the_definitions_of_its_time() {
    let (cluster, db) = with_payments(3).await;
    db.run("CREATE VIEW total AS SELECT sum(amount) FROM payment").await;
    let total = db.value("SELECT * FROM total").await;
    let before = mark(&db).await;
    db.run("DROP VIEW total; ALTER TABLE payment DROP note; ALTER TABLE payment ALTER amount TYPE text").await;
    // This writes a page of the timeline, so the earlier definitions must be read from the disk.
    db.run("SELECT ledgerline.keep_snapshot('altered')").await;
    db.run("TRUNCATE payment; ALTER TABLE payment RENAME TO renamed").await;
    await_retirement(&cluster, &db).await;
    for db in [&db, &cluster.connect_at("h2").await] {
        assert_marks(db, std::slice::from_ref(&before)).await;
        assert_eq!(digest(db, &format!("renamed FOR SYSTEM_TIME AS OF '{}'", before.at)).await, before.digest);
        assert_eq!(db.value("SELECT max(amount) FROM renamed FOR SYSTEM_TIME AS OF 'altered'").await, "999");
    }

    db.run(&format!("SET ledgerline.as_of = '{}'", before.at)).await;
    assert_eq!(db.value("SELECT * FROM total").await, total);
    assert_eq!(db.rows("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").await, ["payment"]);
    for write in ["DELETE FROM payment", "CREATE TABLE t (a int)", "SELECT * FROM payment FOR UPDATE"] {
        assert_eq!(state_of(&db, write).await, "25006", "{write}");
    }
    db.run("RESET ledgerline.as_of").await;
    assert_eq!(db.value("SELECT count(*) FROM renamed").await, "0");
}

#[tokio::test]
async fn a_dropped_table_comes_back_with_its_rows_keys_partitions_and_sequence() {
    let (cluster, db) = with_payments(3).await;
    db.run("CREATE TABLE refund (id serial, day int, payment int REFERENCES payment, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)").await;
    db.run("CREATE TABLE early PARTITION OF refund FOR VALUES FROM (0) TO (5); CREATE TABLE late PARTITION OF refund DEFAULT").await;
    db.run("INSERT INTO refund (day, payment) SELECT i % 10, i FROM generate_series(1, 100) i").await;
    let marks = make_history_of_notes(&db).await;
    db.run("DROP TABLE refund, payment").await;
    await_retirement(&cluster, &db).await;
    assert_eq!(db.rows("SELECT tablename FROM gp_dropped_tables ORDER BY 1").await, ["payment", "refund"]);
    assert_eq!(state_of(&db, "UNDROP TABLE refund").await, "42P01");
    db.run("CREATE TABLE payment (a int)").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "42P07");
    assert_eq!(state_of(&db, "DROP TABLE payment; UNDROP TABLE payment").await, "25001");
    db.run("ALTER TABLE payment RENAME TO other").await;
    db.run("BEGIN; UNDROP TABLE payment; ROLLBACK; UNDROP TABLE payment").await;
    assert_eq!(digest(&db, "payment").await, marks[1].digest);
    assert_marks(&db, &marks).await;
    assert_eq!(state_of(&db, "INSERT INTO payment VALUES (1)").await, "23505");

    db.run("DELETE FROM payment WHERE id = 50").await;
    assert_eq!(state_of(&db, "UNDROP TABLE refund").await, "23503");
    db.run("INSERT INTO payment VALUES (50); UNDROP TABLE refund").await;
    assert_eq!(db.value("SELECT count(*) FROM early").await, "50");
    assert_eq!(db.value("INSERT INTO refund (day, payment) VALUES (1, 1) RETURNING id > 100").await, "t");
    assert_eq!(state_of(&db, "DELETE FROM payment WHERE id = 50").await, "23503");
    assert_eq!(state_of(&db, "UNDROP TABLE refund").await, "42P01");

    db.run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO refund (day) SELECT 1 FROM generate_series(1, 5000)")
        .await;
    db.run("CREATE TABLE twin CLONE refund").await;
    assert_eq!(db.value("INSERT INTO twin (day) VALUES (1) RETURNING id > 5100").await, "t");
    cluster.connect().await.run("CREATE TABLE triplet CLONE refund").await;
    db.run("COMMIT; ALTER TABLE twin DROP CONSTRAINT twin_pkey").await;
    assert_eq!(db.value("SELECT count(*) FROM triplet_early").await, "51");
    db.run("CREATE SCHEMA parts; ALTER TABLE triplet_early SET SCHEMA parts; CREATE TEMP TABLE own CLONE triplet")
        .await;
    assert_eq!(db.value("SELECT count(*) FROM pg_temp.own_early").await, "51");

    db.run("DROP TABLE twin").await;
    db.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM refund LIMIT 1").await;
    let other = cluster.connect().await;
    other.run("UNDROP TABLE twin; INSERT INTO twin (day) VALUES (-1)").await;
    other.run("DROP TABLE twin").await;
    assert_eq!(state_of(&db, "UNDROP TABLE twin").await, "40001");
    db.run("ROLLBACK; UNDROP TABLE twin").await;
    assert_eq!(db.value("SELECT min(day) FROM twin").await, "-1");
}

async fn make_history_of_notes(db: &Session) -> [Mark; 2] {
    let first = mark(db).await;
    db.run("UPDATE payment SET note = 'changed' WHERE id % 2 = 0; DELETE FROM payment WHERE id > 39000").await;
    [first, mark(db).await]
}

#[tokio::test]
async fn a_clone_shares_files_on_both_copies_and_then_goes_its_own_way() {
    let (cluster, db) = with_payments(3).await;
    db.run("UPDATE payment SET amount = 1").await;
    let first = mark(&db).await;
    await_retirement(&cluster, &db).await;
    let copies = copies(&cluster).await;
    let inodes = || {
        let files = copies.iter().flat_map(|copy| entries(&copy.join("files")));
        files.filter_map(|file| Some(file.metadata().ok()?.ino())).collect::<std::collections::BTreeSet<_>>()
    };
    let before = inodes();
    db.run("CREATE TABLE twin CLONE payment").await;
    assert!(inodes().is_subset(&before), "a file was copied");

    db.run("BEGIN; DELETE FROM payment WHERE id > 10; CREATE TEMP TABLE few CLONE payment; COMMIT").await;
    assert_eq!(db.value("SELECT count(*) FROM few").await, "10");
    db.run("DROP TABLE payment").await;
    await_retirement(&cluster, &db).await;
    db.run(&format!("CREATE TABLE earlier CLONE {}", as_of(&first.at))).await;
    db.run("SELECT ledgerline.keep_history('0')").await;
    eventually("history goes", async || copies.iter().all(|it| files_in_history(it).is_empty()).then_some(())).await;
    db.run("SET ledgerline.force_mirrors = on").await;
    assert_eq!(digest(&db, "twin").await, first.digest);
    db.run("UPDATE twin SET amount = 2").await;
    assert_eq!(digest(&db, "earlier").await, first.digest);
    assert_eq!(state_of(&db, "INSERT INTO twin VALUES (1)").await, "23505");
}

#[tokio::test]
async fn history_obeys_the_grants_of_today() {
    let (_cluster, db) = with_payments(3).await;
    db.run("CREATE ROLE revoked; CREATE ROLE granted; GRANT CREATE ON SCHEMA public TO revoked, granted").await;
    db.run("GRANT SELECT ON payment TO revoked").await;
    let then = mark(&db).await;
    db.run("REVOKE SELECT ON payment FROM revoked; GRANT SELECT ON payment TO granted; TRUNCATE payment").await;
    let is_denied_to = async |role: &str| {
        db.run(&format!("SET ROLE {role}")).await;
        assert_eq!(state_of(&db, &format!("SELECT * FROM {}", as_of(&then.at))).await, "42501");
        assert_eq!(state_of(&db, &format!("CREATE TABLE leak CLONE {}", as_of(&then.at))).await, "42501");
        db.run(&format!("SET ledgerline.as_of = '{}'", then.at)).await;
        assert_eq!(state_of(&db, "SELECT * FROM payment").await, "42501");
        db.run("RESET ledgerline.as_of; RESET ROLE").await;
    };
    is_denied_to("revoked").await;
    db.run("SET ROLE granted").await;
    assert_marks(&db, std::slice::from_ref(&then)).await;
    for call in ["keep_snapshot('s')", "purge_history('payment')", "keep_history('1 day')"] {
        assert_eq!(state_of(&db, &format!("SELECT ledgerline.{call}")).await, "42501", "{call}");
    }
    // The right was given for the table as it is, and so may have been given because a column had gone.
    db.run("RESET ROLE; ALTER TABLE payment DROP note").await;
    is_denied_to("granted").await;
    db.run("DROP TABLE payment").await;
    is_denied_to("revoked").await;
    db.run("SET ROLE granted").await;
    assert_eq!(state_of(&db, "UNDROP TABLE payment").await, "42501");
}

#[tokio::test]
async fn bad_moments_and_misplaced_clauses_are_refused() {
    let (_cluster, db) = with_payments(3).await;
    db.run("CREATE VIEW v AS SELECT 1; CREATE TEMP TABLE scratch (a int)").await;
    db.run("SELECT ledgerline.keep_snapshot('taken')").await;
    for (sql, state) in [
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF '2001-01-01'", "72000"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF now() + interval '1 hour'", "22023"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF timestamp with time zone 'infinity' AS p", "22023"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF 'unknown'", "42704"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF NULL", "22004"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF 5", "42804"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF clock_timestamp()", "0A000"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF", "42601"),
        ("SELECT * FROM payment FOR SYSTEM_TIME AS OF (now()", "42601"),
        ("CREATE TABLE c CLONE v FOR SYSTEM_TIME AS OF now()", "0A000"),
        ("SELECT * FROM scratch FOR SYSTEM_TIME AS OF now()", "0A000"),
        ("SELECT * FROM missing FOR SYSTEM_TIME AS OF now()", "42P01"),
        ("WITH payment AS (SELECT 1) SELECT * FROM payment FOR SYSTEM_TIME AS OF now()", "0A000"),
        ("DELETE FROM payment FOR SYSTEM_TIME AS OF now()", "42601"),
        ("CREATE VIEW w AS SELECT * FROM payment FOR SYSTEM_TIME AS OF now()", "0A000"),
        ("CREATE TABLE payment CLONE payment", "42P07"),
        ("CREATE TABLE c CLONE v", "42809"),
        ("UNDROP TABLE never", "42P01"),
        ("SET ledgerline.as_of = 'unknown'", "42704"),
        ("SET ledgerline.as_of = '2001-01-01'", "72000"),
        ("SELECT ledgerline.keep_snapshot('taken')", "42710"),
        ("SELECT ledgerline.keep_snapshot('2027-01-01')", "22023"),
        ("SELECT ledgerline.keep_snapshot(NULL)", "22004"),
        ("SELECT ledgerline.drop_snapshot('unknown')", "42704"),
        ("SELECT ledgerline.keep_history('-1 day')", "22023"),
        ("SELECT ledgerline.purge_history('missing')", "42P01"),
        ("DELETE FROM payment; SELECT ledgerline.keep_snapshot('late')", "25001"),
        ("SELECT ledgerline.keep_snapshot('early'); DELETE FROM payment", "25001"),
    ] {
        assert_eq!(state_of(&db, sql).await, state, "{sql}");
    }
    assert_eq!(db.rows("SELECT name FROM gp_snapshots").await, ["taken"]);
    assert_eq!(db.value("SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF now()").await, "40000");
    db.run("CREATE TABLE clone (clone int); CREATE TABLE undrop AS SELECT clone FROM clone").await;
}
