//! Publishing an export's files is a commit: it happens once, and nothing after it invites the client to try again.

use std::fs;
use std::time::{Duration, Instant};

use crate::loading::{cluster_with_folder, write};

#[tokio::test]
async fn no_error_says_rolled_back_once_files_are_published() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    session.run("CREATE WRITABLE EXTERNAL TABLE outgoing (id int) LOCATION ('out') FORMAT 'csv'").await;
    let conflict = "RAISE serialization_failure";
    let fail = format!("DO $$ BEGIN {conflict}; END $$");
    for sql in [
        format!("INSERT INTO outgoing VALUES (1); {fail}"),
        format!("COPY (SELECT 1) TO 'one'; {fail}"),
        format!("DO $$ BEGIN INSERT INTO outgoing VALUES (2); COMMIT; {conflict}; END $$"),
    ] {
        assert!(session.error(&sql).await.starts_with("08007"), "{sql}");
        assert!(session.error(&fail).await.starts_with("40001"), "after {sql}");
    }
    session.run("BEGIN; INSERT INTO outgoing VALUES (3); SAVEPOINT s").await;
    assert!(session.error("DO $$ BEGIN RAISE query_canceled; END $$").await.starts_with("57014"));
    assert!(session.error(&format!("ROLLBACK TO s; {fail}")).await.starts_with("08007"));
    assert!(session.error(&format!("ROLLBACK; {fail}")).await.starts_with("40001"));
    assert_eq!(fs::read_dir(folder.join("out")).unwrap().count(), 3);
}

#[tokio::test]
async fn an_export_takes_over_the_claim_of_a_coordinator_that_died() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "out/_publishing", "1-dead");
    write(&folder, "out/_writing-1-dead/draft", "2\n");
    let began = Instant::now();
    session.run("COPY (SELECT 1) TO 'out/'").await;
    assert!(began.elapsed() >= Duration::from_secs(10), "it did not wait for the claim's holder");
    assert!(folder.join("out/_SUCCESS").exists());
    assert_eq!(fs::read_dir(folder.join("out")).unwrap().count(), 2);
}

#[tokio::test]
async fn of_exports_that_race_for_a_folder_one_fills_it() {
    let (cluster, session, folder) = cluster_with_folder(3, 1).await;
    let sessions = [session, cluster.connect().await, cluster.connect().await, cluster.connect().await];
    for round in 0..10 {
        let export = format!("COPY (SELECT 1) TO '{round}/'");
        let outcomes = futures::future::join_all(sessions.iter().map(|session| session.try_rows(&export))).await;
        let errors: Vec<_> = outcomes.iter().filter_map(|it| testbed::sqlstate(it.as_ref().err()?)).collect();
        assert_eq!(errors, ["58P02"; 3]);
        let names = fs::read_dir(folder.join(round.to_string())).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(names.filter(|name| name.to_string_lossy().starts_with("part-")).count(), 1);
    }
}

#[tokio::test]
async fn a_product_with_a_long_literal_keeps_its_places_in_parquet() {
    let (_cluster, session, _folder) = cluster_with_folder(3, 1).await;
    session.run("CREATE TABLE fare AS SELECT 101.37::numeric(12, 2) AS amount, 0.21::numeric(3, 2) AS tax").await;
    let shares = "SELECT amount * tax * 0.3333333333333333 AS a, amount * 0.08333333333333333333 AS b FROM fare";
    session.run(&format!("COPY ({shares}) TO 'shares/' (FORMAT parquet)")).await;
    session.run("CREATE TABLE shares (a numeric, b numeric)").await;
    session.run("COPY shares FROM 'shares/' (FORMAT parquet)").await;
    assert_eq!(
        session.value("SELECT a || ' ' || b FROM shares").await,
        "7.09589999999999929041 8.4474999999999999996621"
    );
}

/// The unit is only read, since the tests have no systemd to run it.
#[test]
fn the_documented_unit_says_how_to_make_the_load_folder_writable() {
    let unit = include_str!("../../../../packaging/ledgerline.service");
    let has = |key: &str| unit.lines().any(|line| line.trim_start_matches('#').starts_with(key));
    assert!(has("ReadWritePaths=") && has("SupplementaryGroups="));
}

#[tokio::test]
async fn a_reader_of_a_folder_sees_each_export_whole_or_not_at_all() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    session.run("INSERT INTO t SELECT generate_series(1, 90); COPY t TO 'out/' CSV").await;
    session.run("CREATE EXTERNAL TABLE back (LIKE t) LOCATION ('out') FORMAT 'csv'").await;
    let last = fs::read_dir(folder.join("out")).unwrap().map(|entry| entry.unwrap().file_name()).max().unwrap();
    let token = last.to_str().unwrap().strip_prefix("part-").unwrap().strip_suffix("-00002-of-00003.csv").unwrap();
    write(&folder, "out/other.csv", "0,\n");

    // Its coordinator died just after it had moved the last file, or just before.
    let drafts = folder.join(format!("out/_writing-{token}"));
    fs::create_dir(&drafts).unwrap();
    assert_eq!(session.value("SELECT count(*) FROM back").await, "91");
    assert!(session.execute("COPY t FROM 'out/*-00000-of-*' CSV", &[]).await.unwrap() > 0);
    fs::rename(folder.join("out").join(&last), drafts.join("draft")).unwrap();
    assert_eq!(session.value("SELECT count(*) FROM back").await, "1");

    fs::remove_dir_all(drafts).unwrap();
    assert!(session.error("TABLE back").await.starts_with("55000"));

    // The names of release 0.2 have no count.
    write(&folder, &format!("old/part-{token}-00000.csv"), "0,\n");
    assert_eq!(session.execute("COPY t FROM 'old' CSV", &[]).await.unwrap(), 1);
    write(&folder, &format!("old/_writing-{token}/draft"), "0,\n");
    assert!(session.error("COPY t FROM 'old' CSV").await.starts_with("55000"));
}
