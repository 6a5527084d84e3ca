//! A transaction of several statements, and a load, carry on when a host is lost, and commit whole on two copies.
//!
//! The victim has the primary of one segment and the mirror of another, so each fault tries both.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use testbed::{Cluster, Process, Processes, Role, Session, Status, eventually};

use crate::copies::copy;
use crate::loading::{TALLY, cluster_with_folder, csv, write};
use crate::restart::assert_mirrors_equal_primaries;

/// The one host of four that has no coordinator.
const VICTIM: &str = "h3";
const ITS_SEGMENT: u16 = 3;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillHost,
    PauseHost,
    /// Its host starts it again at once, with every commit and none of the open work.
    KillPrimary,
}

const FAULTS: [Fault; 3] = [Fault::KillHost, Fault::PauseHost, Fault::KillPrimary];

impl Fault {
    fn victims(self, status: &Status) -> Processes {
        match self {
            Fault::KillHost | Fault::PauseHost => status.on_host(VICTIM),
            Fault::KillPrimary => copy(status, ITS_SEGMENT, Role::Primary).alone(),
        }
    }

    fn strike(self, status: &Status) {
        match self {
            Fault::KillHost | Fault::KillPrimary => self.victims(status).kill(),
            Fault::PauseHost => self.victims(status).pause(),
        }
    }

    async fn undo(self, cluster: &Cluster, status: &Status) {
        match self {
            Fault::KillHost => cluster.up().await,
            Fault::PauseHost => self.victims(status).resume(),
            Fault::KillPrimary => {}
        }
    }
}

/// Waits until the victim is healthy and has its primary back, so that what is read next is read from it.
async fn at_home(cluster: &Cluster) -> Status {
    let is_home = |it: &Process| it.role == Role::Primary && it.segment == Some(ITS_SEGMENT) && it.host == VICTIM;
    cluster.await_status("the roles go home", |status| status.healthy && status.processes.iter().any(is_home)).await
}

/// The files that the victim's primary has written, or is writing.
fn files_of(status: &Status) -> HashSet<PathBuf> {
    let dir = &copy(status, ITS_SEGMENT, Role::Primary).dir;
    let entries = ["incoming", "files"].into_iter().flat_map(|folder| fs::read_dir(dir.join(folder)).unwrap());
    entries.map(|entry| entry.unwrap().path()).collect()
}

async fn await_a_new_file(status: &Status, before: &HashSet<PathBuf>) {
    let is_written = async || {
        while files_of(status).is_subset(before) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Some(())
    };
    eventually("the primary writes", is_written).await;
}

fn retries(cluster: &Cluster) -> usize {
    cluster.logs().iter().map(|(_, log)| log.matches("running a statement again").count()).sum()
}

/// Committed rows, and then a transaction that has changed them, changed its own, and rolled some of that back. Its
/// single rows are enough to be bundled.
async fn begin_work(session: &Session, table: &str) {
    session.run(&format!("DROP TABLE IF EXISTS {table}")).await;
    session.run(&format!("CREATE TABLE {table} AS SELECT n, 0 AS v FROM generate_series(1, 50000) n")).await;
    let on_its_segment = format!("SELECT min(n) FROM {table} WHERE gp_segment_id = {ITS_SEGMENT}");
    let key = session.value(&on_its_segment).await;
    session.run("BEGIN").await;
    session
        .run(&format!("INSERT INTO {table} SELECT n, n * 2654435761 % 1000003 FROM generate_series(1, 200000) n"))
        .await;
    session.run(&(1..=300).map(|v| format!("INSERT INTO {table} VALUES ({key}, {v});")).collect::<String>()).await;
    session.run(&format!("UPDATE {table} SET v = v + 1 WHERE v % 3 = 0")).await;
    session.run(&format!("UPDATE {table} SET v = v + 2")).await;
    session.run(&format!("SAVEPOINT undone; DELETE FROM {table} WHERE n % 2 = 0; ROLLBACK TO undone")).await;
    session.run(&format!("SAVEPOINT last; DELETE FROM {table} WHERE v % 5 = 0")).await;
}

/// Running it twice, or on half of its rows, would change the checksum.
fn long_statement(table: &str) -> String {
    // The values must not compress so well that they would be kept in the log, and no file be written.
    let value = "ascii(md5((v + m)::text)) + v + (n::bigint * n * m * 7919 % 1000000007)::int";
    format!("INSERT INTO {table} SELECT n + m, {value} FROM {table}, generate_series(1, 8) m")
}

async fn checksum(session: &Session, table: &str) -> String {
    session.value(&format!("SELECT count(*), sum(n), sum(v), sum(n::bigint * v % 1000003) FROM {table}")).await
}

/// Has `finish` end a transaction under each fault, and compares the table with one on which `rest` ended it in peace.
async fn survive(rest: impl Fn(&str) -> String, finish: impl AsyncFn(&Cluster, &Session, &Status, Fault)) {
    let (cluster, session, _) = cluster_with_folder(4, 1).await;
    begin_work(&session, "calm").await;
    session.run(&rest("calm")).await;
    let expected = checksum(&session, "calm").await;
    for fault in FAULTS {
        let status = at_home(&cluster).await;
        begin_work(&session, "work").await;
        finish(&cluster, &session, &status, fault).await;
        assert_eq!(checksum(&session, "work").await, expected, "{fault:?}");
        fault.undo(&cluster, &status).await;
        at_home(&cluster).await;
        assert_eq!(checksum(&session, "work").await, expected, "the old primary, after {fault:?}");
    }
    assert_mirrors_equal_primaries(&cluster).await;
}

#[tokio::test]
async fn a_transaction_survives_a_fault_between_its_statements() {
    let rest = |table: &str| format!("ROLLBACK TO last; DELETE FROM {table} WHERE v % 7 = 1; COMMIT");
    survive(rest, async |_, session, status, fault| {
        let before = checksum(session, "work").await;
        fault.strike(status);
        assert_eq!(checksum(session, "work").await, before, "{fault:?}");
        session.run(&rest("work")).await;
    })
    .await;
}

#[tokio::test]
async fn a_transaction_survives_a_fault_inside_a_statement() {
    let rest = |table: &str| format!("{}; COMMIT", long_statement(table));
    survive(rest, async |cluster, session, status, fault| {
        let before = retries(cluster);
        // A file is written only when it is full, so a large one would come at the statement's end.
        session.run("SET LOCAL ledgerline.file_rows = 20000").await;
        let files = files_of(status);
        let strike = async {
            await_a_new_file(status, &files).await;
            fault.strike(status);
        };
        let rest = rest("work");
        tokio::join!(session.run(&rest), strike);
        assert!(retries(cluster) > before, "{fault:?} came too late");
    })
    .await;
}

#[tokio::test]
async fn a_transaction_survives_a_fault_just_before_its_votes() {
    let finish = async |_: &Cluster, session: &Session, status: &Status, fault: Fault| {
        fault.strike(status);
        session.run("COMMIT").await;
    };
    survive(|_| "COMMIT".to_owned(), finish).await;
}

/// The old primary has flushed a write set of its own, and comes back with it.
#[tokio::test]
async fn a_transaction_survives_a_fault_during_its_votes() {
    let finish = async |_: &Cluster, session: &Session, status: &Status, fault: Fault| {
        let log = copy(status, ITS_SEGMENT, Role::Primary).dir.join("log");
        let before = fs::read(&log).unwrap();
        let mirror = copy(status, ITS_SEGMENT, Role::Mirror).alone();
        mirror.pause();
        let strike = async {
            eventually("the primary prepares", async || (fs::read(&log).ok()? != before).then_some(())).await;
            fault.strike(status);
            mirror.resume();
        };
        tokio::join!(session.run("COMMIT"), strike);
    };
    survive(|_| "COMMIT".to_owned(), finish).await;
}

#[tokio::test]
async fn a_transaction_whose_work_is_on_no_copy_is_rolled_back() {
    let (cluster, session, _) = cluster_with_folder(4, 1).await;
    let insert = "INSERT INTO t SELECT generate_series(1, 1000)";
    for (setting, next) in [("on", "COMMIT"), ("on", insert), ("off", "COMMIT"), ("off", insert)] {
        let status = at_home(&cluster).await;
        session.run(&format!("SET ledgerline.mirror_statements = {setting}")).await;
        session.run(&format!("BEGIN; {insert}")).await;
        if setting == "on" {
            status.copies_of(ITS_SEGMENT).kill()
        } else {
            Fault::KillPrimary.strike(&status)
        }
        let error = session.error(next).await;
        assert!(error.starts_with("40001"), "{setting}, {next}: {error}");
        session.run("ROLLBACK").await;
        assert_eq!(session.value("SELECT count(*) FROM t").await, "0");
    }
}

/// The number of queries that have been run a second time, and the number of rounds, of the last COPY.
async fn rounds_redone(session: &Session, tag: &str) -> (u64, u64) {
    let rounds = format!(
        "SELECT count(*) FILTER (WHERE attempt > 1), count(*) FROM gp_stat_queries WHERE query LIKE 'COPY%{tag}%'"
    );
    let counts = session.value(&rounds).await;
    let (redone, all) = counts.split_once('|').unwrap();
    (redone.parse().unwrap(), all.parse().unwrap())
}

#[tokio::test]
async fn a_clients_load_survives_and_redoes_at_most_two_rounds() {
    let (cluster, session, _) = cluster_with_folder(4, 1).await;
    session.run("SET ledgerline.load_round_bytes = 1000000").await;
    for fault in FAULTS {
        let status = at_home(&cluster).await;
        session.run("BEGIN; TRUNCATE t; INSERT INTO t VALUES (1000000)").await;
        let load = format!("COPY t FROM STDIN CSV LOG ERRORS SEGMENT REJECT LIMIT 11 -- {fault:?}");
        let mut sink = Box::pin(session.copy_in(&load).await.unwrap());
        for part in 0..10 {
            // This is more than the sockets hold, so some rounds have ended and one is under way.
            if part == 7 {
                fault.strike(&status);
            }
            sink.send(Bytes::from(csv(part * 100_000..(part + 1) * 100_000) + "bad,row\n")).await.unwrap();
        }
        assert_eq!(sink.as_mut().finish().await.unwrap(), 1_000_000, "{fault:?}");
        let (redone, all) = rounds_redone(&session, &format!("{fault:?}")).await;
        assert!(redone <= 2 && all >= 8, "{fault:?}: {redone} of {all} rounds were redone");
        session.run("COMMIT").await;
        fault.undo(&cluster, &status).await;
        at_home(&cluster).await;
        assert_eq!(session.value(TALLY).await, "1000001|1000001|0|1000000", "{fault:?}");
        assert_eq!(session.value("SELECT count(*), count(DISTINCT linenum) FROM t_errors").await, "10|10");
        session.run("DROP TABLE t_errors").await;
    }
    assert!(retries(&cluster) > 0);
    assert_mirrors_equal_primaries(&cluster).await;
    cluster.status().await.assert_within_memory_caps();
}

#[tokio::test]
async fn a_load_of_files_survives_and_redoes_one_round() {
    let (cluster, session, folder) = cluster_with_folder(4, 1).await;
    (0..20).for_each(|part| write(&folder, &format!("day/{part}.csv"), csv(part * 100_000..(part + 1) * 100_000)));
    session.run("SET ledgerline.load_round_bytes = 300000").await;
    for fault in FAULTS {
        session.run("TRUNCATE t").await;
        let status = at_home(&cluster).await;
        let watcher = cluster.connect().await;
        let strike = async {
            let has_begun = "SELECT 1 FROM pg_stat_progress_copy WHERE tuples_processed >= 400000";
            eventually("two rounds end", async || watcher.rows(has_begun).await.pop()).await;
            fault.strike(&status);
        };
        let load = format!("COPY t FROM 'day' CSV -- {fault:?}");
        let (loaded, ()) = tokio::join!(session.execute(&load, &[]), strike);
        assert_eq!(loaded.unwrap(), 2_000_000, "{fault:?}");
        let (redone, all) = rounds_redone(&session, &format!("{fault:?}")).await;
        assert!(redone <= 1 && all == 10, "{fault:?}: {redone} of {all} rounds were redone");
        fault.undo(&cluster, &status).await;
        at_home(&cluster).await;
        assert_eq!(session.value(TALLY).await, "2000000|2000000|0|1999999", "{fault:?}");
    }
    assert!(retries(&cluster) > 0);
    assert_mirrors_equal_primaries(&cluster).await;
}

#[tokio::test]
async fn a_load_with_a_file_log_commits_as_it_goes_and_loads_each_file_once() {
    const LOAD: &str = "COPY t FROM 'day' (FORMAT csv, FILE_LOG loaded)";
    let (cluster, session, folder) = cluster_with_folder(4, 1).await;
    let name = |part: u64| format!("day/{part} it's \\.csv");
    let write_part = |part: u64| write(&folder, &name(part), csv(part * 100_000..(part + 1) * 100_000));
    let connect = async || {
        let session = eventually("a session opens", async || Session::open(&cluster.dsn()).await.ok()).await;
        session.run("SET ledgerline.load_round_bytes = 1; SET default_transaction_isolation = 'repeatable read'").await;
        session
    };
    let tally = |parts: u64| format!("{0}|{0}|0|{1}", parts * 100_000, parts * 100_000 - 1);

    // A bad file stops the load, and the rounds before it stay.
    (0..30).for_each(write_part);
    write(&folder, &name(2), "bad,row\n");
    assert!(connect().await.error(LOAD).await.starts_with("22P02"));
    assert_eq!(session.value(TALLY).await, tally(2));
    write_part(2);

    // So does the loss of every process.
    let status = cluster.status().await;
    let loader = connect().await;
    let strike = async {
        eventually("more rounds commit", async || session.rows("SELECT 1 FROM loaded HAVING count(*) > 4").await.pop())
            .await;
        status.all().kill();
    };
    let (outcome, ()) = tokio::join!(loader.try_rows(LOAD), strike);
    assert!(outcome.is_err(), "the kill came too late");
    cluster.up().await;
    let session = connect().await;
    let parts = session.value("SELECT count(*) FROM loaded").await.parse().unwrap();
    assert_eq!(session.value(TALLY).await, tally(parts));

    // Two loads at once share the rest between them.
    let other = connect().await;
    let (one, another) = tokio::join!(session.execute(LOAD, &[]), other.execute(LOAD, &[]));
    assert_eq!(one.unwrap() + another.unwrap(), (30 - parts) * 100_000);
    assert_eq!(session.execute(LOAD, &[]).await.unwrap(), 0);
    assert_eq!(session.value(TALLY).await, tally(30));

    session.run("CREATE TABLE u (id bigint, note text)").await;
    assert!(
        session.error(&LOAD.replace("COPY t", "COPY u")).await.ends_with("the file log of another table, public.t")
    );
    write(&folder, &name(3), csv(0..1));
    assert!(session.error(LOAD).await.ends_with("has changed since it was loaded"));
    assert!(session.error(&format!("SELECT 1; {LOAD}")).await.starts_with("25001"));
    assert!(session.error("COPY t FROM STDIN (FILE_LOG loaded)").await.starts_with("42601"));
    session.run("BEGIN").await;
    assert!(session.error(LOAD).await.starts_with("25001"));
}
