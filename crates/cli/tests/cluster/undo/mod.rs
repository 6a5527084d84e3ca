//! Old snapshots can be read, cloned and brought back, through compaction, expiry and faults.

mod faults;
mod gate;
mod keeping;
mod lending;
mod rights;
mod statements;

use std::path::{Path, PathBuf};

use testbed::{Cluster, Session, eventually};

use crate::LEDGERLINE;

const DIGEST: &str = "count(*), sum(id), sum(amount), min(note), max(note)";

/// A time, and what `payment` then held.
struct Mark {
    at: String,
    digest: Vec<String>,
}

/// Its files are too large for the log.
async fn with_payments(hosts: u16) -> (Cluster, Session) {
    let cluster = Cluster::start(LEDGERLINE, hosts, 1).await;
    let db = cluster.connect().await;
    db.run("CREATE TABLE payment (id int PRIMARY KEY, amount bigint, note text) DISTRIBUTED BY (id)").await;
    db.run("INSERT INTO payment SELECT i, i % 1000, md5(i::text) FROM generate_series(1, 40000) i").await;
    (cluster, db)
}

async fn state_of(db: &Session, failing: &str) -> String {
    db.error(failing).await[..5].to_owned()
}

async fn now(db: &Session) -> String {
    db.value("SELECT clock_timestamp()").await
}

async fn digest(db: &Session, from: &str) -> Vec<String> {
    db.rows(&format!("SELECT {DIGEST} FROM {from}")).await
}

fn as_of(moment: &str) -> String {
    format!("payment FOR SYSTEM_TIME AS OF '{moment}'")
}

async fn mark(db: &Session) -> Mark {
    Mark { digest: digest(db, "payment").await, at: now(db).await }
}

/// Changes the rows in every way that the storage knows, and marks each state.
async fn make_history(db: &Session) -> Vec<Mark> {
    let mut marks = vec![mark(db).await];
    for change in [
        "DELETE FROM payment WHERE id % 7 = 0",
        "UPDATE payment SET amount = amount + 1",
        "INSERT INTO payment VALUES (-1, 5, 'small'), (-2, 6, 'small'), (-3, 7, 'small')",
        "UPDATE payment SET note = 'few' WHERE id IN (1, 2, 3, -1)",
        "UPDATE payment SET amount = amount * 2 WHERE id % 3 <> 0",
        "DELETE FROM payment WHERE id % 5 < 3",
        "VACUUM payment",
        "DELETE FROM payment WHERE id % 11 = 0",
    ] {
        db.run(change).await;
        marks.push(mark(db).await);
    }
    marks
}

async fn assert_marks(db: &Session, marks: &[Mark]) {
    for (number, mark) in marks.iter().enumerate() {
        assert_eq!(digest(db, &as_of(&mark.at)).await, mark.digest, "mark {number}");
    }
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// The folder of each copy of a segment.
async fn copies(cluster: &Cluster) -> Vec<PathBuf> {
    let status = cluster.status().await;
    status.select(|process| process.segment.is_some()).0.into_iter().map(|process| process.dir).collect()
}

/// The data files in a copy's undo log.
pub fn files_in_history(copy: &Path) -> Vec<PathBuf> {
    let files = entries(&copy.join("history")).into_iter().flat_map(|chunk| entries(&chunk));
    files.filter(|file| !file.ends_with("index") && !file.ends_with("partial")).collect()
}

/// Returns once every copy's horizon has passed all the commits so far, so that reads of them need the undo log.
async fn await_retirement(cluster: &Cluster, db: &Session) {
    let copies = copies(cluster).await;
    let data_files = |copy: &PathBuf| entries(&copy.join("files"));
    let before: Vec<_> = copies.iter().flat_map(data_files).collect();
    db.run("CREATE TEMP TABLE tracer AS SELECT md5(i::text) FROM generate_series(1, 40000) i DISTRIBUTED REPLICATED")
        .await;
    let mut traces: Vec<_> = copies.iter().flat_map(data_files).collect();
    traces.retain(|file| !before.contains(file));
    db.run("DROP TABLE tracer").await;
    let has_lost_one = |copy: &PathBuf| traces.iter().any(|file| file.starts_with(copy) && !file.exists());
    eventually("the horizon passes", async || copies.iter().all(has_lost_one).then_some(())).await;
}
