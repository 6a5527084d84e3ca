//! What a restore brings back, what it refuses, and how it goes on after a kill.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use testbed::{Cluster, Role, Session, eventually};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use super::rig::*;
use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;

pub const DEFINITIONS: &str = "
    CREATE ROLE clerk LOGIN;
    CREATE SCHEMA books AUTHORIZATION clerk;
    CREATE TABLE books.payment (id serial PRIMARY KEY, cents int NOT NULL CHECK (cents > 0));
    INSERT INTO books.payment (cents) SELECT generate_series(1, 100);
    ALTER TABLE books.payment ADD COLUMN currency text DEFAULT 'EUR';
    GRANT SELECT ON books.payment TO clerk;
    COMMENT ON TABLE books.payment IS 'What was paid';
    CREATE FUNCTION twice(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT 2 * n';
    CREATE VIEW total AS SELECT twice(sum(cents)) FROM books.payment;
    CREATE TABLE rates AS SELECT generate_series(1, 10) AS rate DISTRIBUTED REPLICATED;
    CREATE TABLE days (day int, n int) DISTRIBUTED RANDOMLY PARTITION BY RANGE (day);
    CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
    CREATE TABLE late PARTITION OF days FOR VALUES FROM (10) TO (20);
    INSERT INTO days SELECT n % 20, n FROM generate_series(1, 500) n";

pub async fn contents(session: &Session) -> Vec<String> {
    session
        .rows(&format!(
            "{EVENTS_DIGEST};
             SELECT * FROM total;
             SELECT count(*), max(currency) FROM events JOIN books.payment USING (id) JOIN rates ON rate = id % 10;
             SELECT * FROM events WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8) ORDER BY id;
             SELECT count(*), sum(n) FROM late;
             SELECT obj_description('books.payment'::regclass), has_table_privilege('clerk', 'books.payment', 'SELECT')"
        ))
        .await
}

#[tokio::test]
async fn a_restore_brings_back_rows_definitions_roles_and_sequences_in_any_shape() {
    let source = start(4, None, &[]).await;
    let session = source.connect().await;
    session.run(&format!("{EVENTS}; {DEFINITIONS}; CREATE TEMP TABLE mine AS SELECT 1 AS n")).await;
    session.run("DELETE FROM events WHERE id % 11 = 0").await;
    fails_with(&source, &["backup"], "has no archive").await;
    let too_early = now();
    let folder = source.scratch("archive").display().to_string();
    source.try_up(&["--archive", &folder]).await.unwrap();
    succeeds(&source, &["backup"]).await;
    let sent = || files_in(format!("{folder}/files")).into_iter().map(|it| it.metadata().unwrap().modified().unwrap());
    let first_files: Vec<_> = sent().collect();
    assert_eq!(first_files.len(), 4);
    succeeds(&source, &["backup", "--full"]).await;
    assert!(sent().eq(first_files), "a file was sent twice");
    session.run("UPDATE events SET amount = id % 3").await;
    let expected = contents(&session).await;
    let before_the_mistake = session.value("SELECT now()").await;
    session.run("DROP TABLE books.payment CASCADE; DELETE FROM events").await;
    succeeds(&source, &["backup"]).await;
    for path in files_in(&folder).into_iter().chain([folder.clone().into()]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "others may use {}", path.display());
    }

    let restore_to = |moment| ["restore", "--from", &folder, "--at", moment];
    for hosts in [4, 2, 5] {
        let (target, own_folder) = start_with_folder(hosts).await;
        fails_with(&target, &restore_to(&too_early), "which begins at").await;
        fails_with(&target, &restore_to("2999-01-05 09:00+00"), "which ends at").await;
        assert!(succeeds(&target, &restore_to(&before_the_mistake)).await.contains("100%"));
        fails_with(&target, &restore_to(&before_the_mistake), "not empty").await;
        let session = target.connect().await;
        assert_eq!(contents(&session).await, expected);
        assert_eq!(session.value("SELECT count(*) FROM pg_class WHERE relname = 'mine'").await, "0");
        assert_eq!(session.value("SELECT nextval('books.payment_id_seq') > 100").await, "t");
        // A new table's rows lie where the hash says, so this join finds only restored rows that do too.
        session.run("CREATE TABLE twin AS SELECT generate_series(1, 40000) AS id DISTRIBUTED BY (id)").await;
        assert_eq!(session.value("SELECT count(*) FROM events JOIN twin USING (id)").await, "36364");
        assert!(session.error("INSERT INTO books.payment VALUES (7, 1)").await.starts_with("23505"));
        succeeds(&target, &["backup"]).await;
        inspect(&target, "verify", &own_folder).await.unwrap();
        target.status().await.all().kill();
        target.up().await;
        assert_eq!(contents(&target.connect().await).await, expected);
        target.assert_nothing_panicked();
    }
}

/// Starts a restore, and returns it once it has reported the first of two passes.
async fn after_first_pass(target: &Cluster, restore: &[&str]) -> Child {
    let mut command = target.command(&target.dir(), restore).stdout(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(command.stdout.as_mut().unwrap()).lines();
    while !progress.next_line().await.unwrap().unwrap().contains("Pass 1 of 2: 100%") {}
    command
}

#[tokio::test]
async fn a_restore_can_be_cancelled_and_rides_out_the_loss_of_the_leaders_host() {
    let (source, folder) = start_with_folder(5).await;
    let session = source.connect().await;
    session.run(EVENTS).await;
    succeeds(&source, &["backup"]).await;
    let hung = HungFile::new(&source, &files_in(format!("{folder}/files/4"))[0]);
    let target = start(4, None, &[]).await;
    let restore = ["restore", "--from", &folder];
    after_first_pass(&target, &restore).await.kill().await.unwrap();
    target.status().await.all().kill();
    target.up().await;
    assert!(succeeds(&target, &["restore", "--cancel"]).await.contains("is cancelled"));
    target.connect().await.run("CREATE TABLE allowed (n int); DROP TABLE allowed").await;

    let status = target.await_health().await;
    let mut command = after_first_pass(&target, &restore).await;
    status.on_host(&status.one(Role::Coordinator).host).kill();
    hung.release();
    assert!(command.wait().await.unwrap().success());
    assert_eq!(target.connect().await.value(EVENTS_DIGEST).await, session.value(EVENTS_DIGEST).await);
}

#[tokio::test]
async fn a_killed_restore_shows_nothing_keeps_its_files_from_pruning_and_goes_on() {
    let (source, folder) = start_with_folder(4).await;
    let session = source.connect().await;
    session.run(EVENTS).await;
    session.run("CREATE TABLE kept AS SELECT * FROM events DISTRIBUTED BY (id)").await;
    let expected = session.value(EVENTS_DIGEST).await;
    let moment = now();
    session.run("DROP TABLE events; UPDATE kept SET amount = 1").await;
    succeeds(&source, &["backup", "--full"]).await;
    let all_files = files_in(format!("{folder}/files"));

    // The target has no segment 3, so that one's files are read in a second pass.
    let hung = HungFile::new(&source, &files_in(format!("{folder}/files/3"))[0]);
    let target = start(3, None, &[]).await;
    let restore = ["restore", "--from", &folder, "--at", &moment];
    after_first_pass(&target, &restore).await.kill().await.unwrap();
    target.status().await.all().kill();
    hung.release();
    target.up().await;
    let restored = target.connect().await;
    assert!(restored.error(EVENTS_DIGEST).await.starts_with("42P01"));
    assert_eq!(restored.error("CREATE TABLE early (n int)").await, "55000: the cluster is being restored");
    assert_eq!(status_json(&target).await["restoring_from"], folder);
    fails_with(&target, &restore[..3], "is unfinished").await;

    let prune = ["archive", "prune", "--before", &now()];
    succeeds(&source, &prune).await;
    assert_eq!(files_in(format!("{folder}/files")), all_files);
    let progress = succeeds(&target, &restore).await;
    assert!(progress.contains("Pass 2 of 2") && !progress.contains("Pass 1"), "{progress}");
    assert_eq!(restored.value(EVENTS_DIGEST).await, expected);
    target.await_health().await;
    assert_mirrors_equal_primaries(&target).await;

    succeeds(&source, &prune).await;
    // Each segment is left with its one file of `kept`.
    assert_eq!((all_files.len(), files_in(format!("{folder}/files")).len()), (12, 4));
    inspect(&source, "verify", &folder).await.unwrap();
    let target = start(4, None, &[]).await;
    fails_with(&target, &restore, "which begins at").await;
    succeeds(&target, &restore[..3]).await;
    assert_eq!(target.connect().await.value("SELECT sum(amount), count(memo) FROM kept").await, "40000|40000");
}

#[tokio::test]
async fn a_damaged_or_unfinished_archive_is_refused_by_name_and_leaves_the_cluster_empty() {
    let (source, folder) = start_with_folder(3).await;
    source.connect().await.run(EVENTS).await;
    succeeds(&source, &["backup"]).await;
    source.down().await;
    let target = start(2, None, &[]).await;
    let restore = ["restore", "--from", &folder];
    let first_in = |subfolder| files_in(format!("{folder}/{subfolder}")).remove(0);
    let manifest = files_in(format!("{folder}/manifests")).pop().unwrap();
    for path in [first_in("log"), first_in("manifests"), manifest, first_in("files/2")] {
        let name = path.display().to_string();
        let sound = fs::read(&path).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&sound[..sound.len() / 2]), Some(&[]), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            fails_with(&target, &restore, &name).await;
            let complaint = inspect(&source, "verify", &folder).await.unwrap_err();
            assert!(complaint.contains(&name), "{complaint}");
        }
        fs::write(&path, sound).unwrap();
    }
    fs::rename(format!("{folder}/log"), source.scratch("log")).unwrap();
    fails_with(&target, &restore, "the archive is unfinished").await;
    fs::rename(source.scratch("log"), format!("{folder}/log")).unwrap();
    fails_with(&target, &["restore", "--from", &format!("{folder}-2")], "there is no archive").await;
    fails_with(&target, &["restore", "--from", &folder, "--follow", "--at", &now()], "cannot be used with").await;

    let session = target.connect().await;
    assert!(session.error(EVENTS_DIGEST).await.starts_with("42P01"));
    let copies = target.status().await.select(|process| process.segment.is_some()).0;
    let has_none =
        |dir: &std::path::Path| files_in(dir.join("files")).is_empty() && crate::undo::files_in_history(dir).is_empty();
    let are_empty = || copies.iter().all(|copy| has_none(&copy.dir));
    eventually("the staged files are deleted", async || are_empty().then_some(())).await;
    succeeds(&target, &restore).await;
    assert_eq!(session.value("SELECT count(*) FROM events").await, "40000");
}

#[tokio::test]
async fn one_table_comes_back_beside_the_others_and_overwrites_none() {
    let (cluster, folder) = start_with_folder(3).await;
    let session = cluster.connect().await;
    session.run(DEFINITIONS).await;
    session.run("ALTER TABLE books.payment ADD CHECK (twice(cents) < 1000)").await;
    session.run("ALTER TABLE books.payment ADD CONSTRAINT same FOREIGN KEY (cents) REFERENCES books.payment").await;
    // It has more files on each segment than one step of a restore takes.
    let many = "CREATE TABLE many (n int) DISTRIBUTED BY (n) PARTITION BY RANGE (n) (START (0) END (1800) EVERY (1))";
    session.run(&format!("{many}; INSERT INTO many SELECT generate_series(0, 1799)")).await;
    let moment = now();
    session.run("DELETE FROM books.payment; DROP TABLE many").await;
    succeeds(&cluster, &["backup"]).await;

    let restore = |table| ["restore", "--from", &folder, "--at", &moment, "--table", table];
    fails_with(&cluster, &restore("books.payment"), "already exists").await;
    fails_with(&cluster, &restore("payment"), "has no table").await;
    fails_with(&cluster, &restore("total"), "restoring a view by itself is not supported").await;
    assert!(succeeds(&cluster, &restore("many")).await.matches("Pass 1 of 1").count() > 1);
    assert_eq!(session.value("SELECT count(*), count(DISTINCT n) FROM many").await, "1800|1800");
    succeeds(&cluster, &[&restore("days")[..], &["--as", "\"Old days\""]].concat()).await;
    assert_eq!(session.rows("SELECT count(*) FROM \"Old days\"; SELECT count(*) FROM late1").await, ["500", "250"]);
    session.run("ALTER TABLE books.payment RENAME TO emptied; ALTER ROLE clerk RENAME TO renamed").await;
    assert!(succeeds(&cluster, &restore("books.payment")).await.contains("\"same\" is left out"));
    session.run("DROP TABLE books.emptied CASCADE; ALTER ROLE renamed RENAME TO clerk").await;
    assert_eq!(session.value("INSERT INTO books.payment (cents) VALUES (1) RETURNING id > 100").await, "t");
    assert!(session.error("INSERT INTO books.payment (cents) VALUES (500)").await.starts_with("23514"));
    assert!(session.error("INSERT INTO books.payment VALUES (7, 1)").await.starts_with("23505"));
    let facts = "SELECT count(*), max(currency), obj_description('books.payment'::regclass),
        has_table_privilege('clerk', 'books.payment', 'SELECT') FROM books.payment";
    assert_eq!(session.value(facts).await, "101|EUR|What was paid|t");

    // The restored table is archived in its turn. Another cluster has other ids for what it names.
    succeeds(&cluster, &["backup"]).await;
    let other = start(2, None, &[]).await;
    let session = other.connect().await;
    session.run("CREATE ROLE stranger; CREATE ROLE clerk; CREATE SCHEMA books").await;
    let latest = ["restore", "--from", &folder, "--table", "books.payment"];
    fails_with(&other, &latest, "needs function twice").await;
    session.run("CREATE FUNCTION twice(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT 2 * n'").await;
    succeeds(&other, &latest).await;
    assert_eq!(session.value(facts).await, "101|EUR|What was paid|t");
    assert_eq!(session.value("SELECT has_table_privilege('stranger', 'books.payment', 'SELECT')").await, "f");
    assert!(session.error("DROP FUNCTION twice").await.starts_with("2BP01"));

    // So has a cluster that is founded anew from the first one's file.
    cluster.down().await;
    for host in &cluster.config().hosts {
        fs::remove_dir_all(cluster.dir().join(&host.name)).unwrap();
    }
    cluster.up().await;
    let session = cluster.connect().await;
    session.run("CREATE ROLE stranger; CREATE ROLE clerk; CREATE SCHEMA books").await;
    session.run("CREATE FUNCTION twice(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT 2 * n'").await;
    succeeds(&cluster, &latest).await;
    assert_eq!(session.value(facts).await, "101|EUR|What was paid|t");
    assert_eq!(session.value("SELECT has_table_privilege('stranger', 'books.payment', 'SELECT')").await, "f");
}

#[tokio::test]
async fn a_restored_file_log_skips_what_is_loaded_and_notices_every_truncate() {
    let source = Cluster::reserve(LEDGERLINE, 2, 1).await;
    let incoming = source.scratch("incoming").display().to_string();
    let folder = source.scratch("archive").display().to_string();
    fs::create_dir(&incoming).unwrap();
    fs::write(format!("{incoming}/one"), "1\n").unwrap();
    source.try_up(&["--archive", &folder, "--load-folder", &incoming]).await.unwrap();
    let session = source.connect().await;
    session.run("CREATE TABLE numbers (n int)").await;
    for _ in 0..5 {
        session.run("TRUNCATE numbers").await;
    }
    let load = "COPY numbers FROM 'one' (FILE_LOG loaded)";
    session.run(load).await;
    succeeds(&source, &["backup"]).await;

    let target = start(2, None, &["--load-folder", &incoming]).await;
    succeeds(&target, &["restore", "--from", &folder]).await;
    let session = target.connect().await;
    session.run(load).await;
    assert_eq!(session.rows("TABLE numbers").await, ["1"]);
    assert!(session.error("TRUNCATE loaded").await.starts_with("2BP01"));
    // If both clusters counted from the same number, one of these would get a storage id that an old log has.
    session.run("ALTER TABLE loaded RESET (file_log_of)").await;
    for _ in 0..20 {
        session.run("TRUNCATE numbers; INSERT INTO numbers VALUES (2)").await;
        assert!(session.error(load).await.starts_with("55000"));
    }
}
