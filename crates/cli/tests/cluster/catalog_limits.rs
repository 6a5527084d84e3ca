//! Whatever the coordinators accept, they can replicate and load again.

use std::collections::BTreeMap;
use std::fs;

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use testbed::{Cluster, Role, Session, sqlstate};

use crate::LEDGERLINE;
use crate::damage::raft_file;

/// Runs a statement for 0, 1, 2 and so on, and returns how many were accepted before one got 54000.
async fn fill(session: &Session, most: usize, statement: impl Fn(usize) -> String) -> usize {
    for count in 0..most {
        if let Err(refusal) = session.try_rows(&statement(count)).await {
            assert_eq!(sqlstate(&refusal), Some("54000"), "{refusal:?}");
            return count;
        }
    }
    panic!("{most} statements were accepted");
}

/// Kills every process, and starts the cluster again with an empty disk under one standby.
async fn restart_without_one_log(cluster: &Cluster) -> Session {
    let status = cluster.await_health().await;
    status.assert_within_memory_caps();
    status.all().kill();
    cluster.down().await;
    let standbys = status.select(|process| process.role == Role::Standby);
    fs::remove_dir_all(&standbys.0[0].dir).unwrap();
    cluster.up().await;
    cluster.await_health().await.assert_within_memory_caps();
    cluster.connect().await
}

#[tokio::test]
async fn a_catalog_that_is_full_of_wide_tables_with_daily_partitions_outlasts_a_restart() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    let columns: Vec<_> = (0..200).map(|number| format!("c{number} int")).collect();
    let columns = columns.join(", ");
    let days = "PARTITION BY RANGE (c1) (START (0) END (3650) EVERY (1))";
    let create = |number| format!("CREATE TABLE t{number} ({columns}) DISTRIBUTED BY (c0) {days}");
    let tables = fill(&session, 200, create).await;
    assert!(tables >= 60, "only {tables} tables fit");
    session.run("TRUNCATE t0; ALTER TABLE t1 DROP c199; INSERT INTO t2 (c0, c1) VALUES (1, 3649)").await;

    let session = restart_without_one_log(&cluster).await;
    assert_eq!(session.value("SELECT c1 FROM t2").await, "3649");
    session.run("DROP TABLE t0, t1").await;
    session.run(&create(0)).await;
}

#[tokio::test]
async fn a_full_catalog_still_takes_a_password_and_a_first_value_of_a_sequence() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE ROLE ann; CREATE SEQUENCE s; CREATE TABLE a (n int UNIQUE)").await;
    session.run("CREATE TABLE b (n int REFERENCES a (n))").await;
    for bytes in [1 << 20, 1 << 15, 1 << 10, 1] {
        fill(&session, 64, |number| format!("CREATE VIEW v{bytes}_{number} AS SELECT '{}'", "x".repeat(bytes))).await;
    }
    session.run("ALTER ROLE ann PASSWORD 'secret'").await;
    assert_eq!(session.value("SELECT nextval('s')").await, "1");
    session.run("DROP TABLE a CASCADE").await;
}

/// The size of each entry that some coordinator of a stopped cluster has in its log.
fn entry_sizes(cluster: &Cluster) -> BTreeMap<u64, usize> {
    let mut sizes = BTreeMap::new();
    for id in 0..3 {
        let database = Database::open(raft_file(cluster, id)).unwrap();
        let transaction = database.begin_read().unwrap();
        let entries = transaction.open_table(TableDefinition::<u64, &[u8]>::new("entries")).unwrap();
        let entries = entries.iter().unwrap().map(Result::unwrap);
        sizes.extend(entries.map(|(index, bytes)| (index.value(), bytes.value().len())));
    }
    sizes
}

#[tokio::test]
async fn setval_of_a_new_or_altered_sequence_is_saved_by_its_transactions_one_commit() {
    const CALLS: u64 = 300;
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE SEQUENCE altered; CREATE SEQUENCE spared").await;
    session.run("SELECT setval('altered', 10), setval('spared', 10)").await;
    session.run("BEGIN; ALTER SEQUENCE spared RESTART; SELECT setval('spared', 5); ROLLBACK").await;
    session.run("BEGIN; CREATE TABLE t (n serial); CREATE SEQUENCE drawn; ALTER SEQUENCE altered INCREMENT 5").await;
    // Calls that differ in more than their values are all made.
    session.run(&format!("SELECT setval('t_n_seq', n, n % 2 = 0) FROM generate_series(1, {CALLS}) n")).await;
    session.run("SAVEPOINT s; SELECT setval('drawn', 70); ROLLBACK TO s").await;
    assert_eq!(session.value("SELECT nextval('drawn')").await, "71");
    assert_eq!(session.value("SELECT last_value FROM t_n_seq").await, "300");
    assert_eq!(session.value("SELECT last_value FROM pg_sequences WHERE sequencename = 't_n_seq'").await, "300");
    session.run("COMMIT").await;
    // This one takes no lock.
    session.run("BEGIN; CREATE SEQUENCE alone").await;
    session
        .run(&format!("DECLARE c CURSOR FOR SELECT setval('alone', n, n % 2 = 0) FROM generate_series(1, {CALLS}) n"))
        .await;
    session.run("FETCH ALL FROM c; COMMIT").await;
    session.run("CREATE SEQUENCE shared").await;
    session
        .run(&format!("BEGIN; DECLARE c CURSOR FOR SELECT setval('shared', n) FROM generate_series(1, {CALLS}) n"))
        .await;
    session.run("FETCH ALL FROM c; COMMIT").await;
    cluster.await_health().await.all().kill();
    cluster.down().await;
    let entries = *entry_sizes(&cluster).last_key_value().unwrap().0;
    assert!(entries < CALLS, "{entries} entries");

    cluster.up().await;
    let next =
        "SELECT nextval('t_n_seq'), nextval('altered'), nextval('spared'), nextval('drawn') > 71, nextval('alone')";
    assert_eq!(cluster.connect().await.value(next).await, "301|15|11|t|301");
    assert_eq!(cluster.connect().await.value("SELECT nextval('shared')").await, "301");
}

#[tokio::test]
async fn the_counters_of_sequences_that_were_rolled_back_are_not_left_for_the_next_term() {
    const SEQUENCES: usize = 200;
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE SEQUENCE kept").await;
    for _ in 0..SEQUENCES {
        session.run("BEGIN; CREATE SEQUENCE undone; SELECT nextval('undone'); ROLLBACK").await;
    }
    cluster.down().await;
    let before = *entry_sizes(&cluster).last_key_value().unwrap().0;

    // No view shows the counters. But a term's first `nextval` removes those that are left, at over ten bytes each.
    cluster.up().await;
    cluster.connect().await.run("SELECT nextval('kept')").await;
    cluster.down().await;
    let largest = *entry_sizes(&cluster).split_off(&(before + 1)).values().max().unwrap();
    assert!(largest < 5 * SEQUENCES, "an entry of {largest} bytes");
}
