//! A table that is sorted and patched again and again while it is changed, and while its hosts die.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use model::Rule;
use testbed::{Cluster, Session, Wire, eventually, sqlstate};
use tokio::time::sleep;

use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;

const FIRST_ROWS: i64 = 60_000;
const LATE_ROWS: i64 = 1_000;

fn load(first: i64, count: i64) -> String {
    let last = first + count - 1;
    format!("INSERT INTO t SELECT n, n * 7919 % 1000, 0, md5(n::text) FROM generate_series({first}::int8, {last}) n")
}

/// Each row's `amount` by its `id`, after so many steps.
struct Model {
    steps: i64,
    amounts: BTreeMap<i64, i64>,
}

impl Model {
    /// The transaction that takes the table to a step. Every other one reads from an old snapshot.
    fn statements(step: i64) -> [String; 3] {
        let isolation = if step % 2 == 0 { "REPEATABLE READ" } else { "READ COMMITTED" };
        let changes = [
            format!("DELETE FROM t WHERE id % 211 = {}", step % 211),
            format!("UPDATE t SET amount = amount + {step} WHERE id % 5 = {}", step % 5),
            load(FIRST_ROWS + step * LATE_ROWS, LATE_ROWS),
            format!("UPDATE t SET amount = amount + 1 WHERE id % 7 = {}", step % 7),
            format!("UPDATE progress SET step = {step}"),
        ];
        [format!("BEGIN ISOLATION LEVEL {isolation}; LOCK progress"), changes.join("; "), "COMMIT".to_owned()]
    }

    /// What [`SUMMARY`] must give at a step, which is not before the last that was asked for.
    fn summary_at(&mut self, wanted: i64) -> String {
        assert!(wanted >= self.steps, "a step that was seen has been lost");
        for step in self.steps + 1..=wanted {
            self.amounts.retain(|id, _| id % 211 != step % 211);
            self.amounts.iter_mut().filter(|(id, _)| *id % 5 == step % 5).for_each(|(_, amount)| *amount += step);
            self.amounts.extend((0..LATE_ROWS).map(|row| (FIRST_ROWS + step * LATE_ROWS + row, 0)));
            self.amounts.iter_mut().filter(|(id, _)| *id % 7 == step % 7).for_each(|(_, amount)| *amount += 1);
        }
        self.steps = wanted;
        let weighted: i64 = self.amounts.iter().map(|(id, amount)| id * (amount + 1)).sum();
        format!("{wanted} {} {weighted}", self.amounts.len())
    }
}

const SUMMARY: &str = "SELECT (SELECT step FROM progress) || ' ' || count(*) || ' ' || sum(id * (amount + 1)) FROM t \
                       WHERE day = id * 7919 % 1000 AND note = md5(id::text)";

/// `None` if a fault got in the way.
async fn attempt(session: &Session, sql: &str) -> Option<Vec<String>> {
    let outcome = session.try_rows(sql).await;
    if let Some(state) = outcome.as_ref().err().and_then(sqlstate) {
        assert!(["40001", "08007", "57P01", "57P03"].contains(&state), "{sql}: {outcome:?}");
    }
    outcome.ok()
}

/// Checks the table and takes it one step further.
async fn step(cluster: &Cluster, model: &mut Model, committed: &AtomicI64) -> Option<()> {
    let session = Session::open(&cluster.dsn()).await.ok()?;
    let summary = attempt(&session, SUMMARY).await?.remove(0);
    let seen: i64 = summary.split(' ').next().unwrap().parse().unwrap();
    assert!(seen >= committed.load(Relaxed), "a commit was lost");
    assert_eq!(summary, model.summary_at(seen));
    let [begin, changes, commit] = Model::statements(seen + 1);
    attempt(&session, &begin).await?;
    // A commit that was in doubt may have been decided since.
    (attempt(&session, "SELECT step FROM progress").await? == [seen.to_string()]).then_some(())?;
    sleep(Duration::from_millis(300)).await;
    attempt(&session, &changes).await?;
    attempt(&session, &commit).await?;
    committed.store(seen + 1, Relaxed);
    Some(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_row_is_lost_or_comes_back_when_hosts_die_during_sorts_and_updates() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (id int8, day int8, amount int8, note text) DISTRIBUTED BY (id)").await;
    session.run("CREATE TABLE progress AS SELECT 0 AS step").await;
    session.run("CREATE INDEX by_day ON t (day); CREATE INDEX by_note ON t (note)").await;
    session.run(&load(0, FIRST_ROWS)).await;
    let mut model = Model { steps: 0, amounts: (0..FIRST_ROWS).map(|id| (id, 0)).collect() };
    let committed = AtomicI64::new(0);
    let sorted = AtomicI64::new(0);
    let is_over = AtomicBool::new(false);

    let writer = async {
        while !is_over.load(Relaxed) {
            if step(&cluster, &mut model, &committed).await.is_none() {
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    let sorter = async {
        for index in ["by_day", "by_note"].iter().cycle().take_while(|_| !is_over.load(Relaxed)) {
            match Session::open(&cluster.dsn()).await {
                Ok(session) if attempt(&session, &format!("CLUSTER t USING {index}")).await.is_some() => {
                    sorted.fetch_add(1, Relaxed);
                }
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let await_progress = async || {
        for counter in [&sorted, &committed] {
            let before = counter.load(Relaxed);
            eventually("the clients go on", async || (counter.load(Relaxed) > before + 1).then_some(())).await;
        }
    };
    let faults = async {
        for (host, delay) in [("h1", 150), ("h2", 450), ("h0", 700)] {
            await_progress().await;
            let status = cluster.await_health().await;
            sleep(Duration::from_millis(delay)).await;
            status.on_host(host).kill();
            await_progress().await;
            cluster.up().await;
        }
        await_progress().await;
        is_over.store(true, Relaxed);
    };
    tokio::join!(writer, sorter, faults);

    cluster.await_health().await.assert_within_memory_caps();
    assert_eq!(cluster.connect().await.value(SUMMARY).await, model.summary_at(committed.load(Relaxed)));
    assert_mirrors_equal_primaries(&cluster).await;
}

/// A scan sees rows in about their stored order, in which each sorted file is one ascending run. Its workers may swap blocks.
async fn has_sorted_files(session: &Session) -> bool {
    let descents = "SELECT count(*) FROM (SELECT day < lag(day) OVER () AS descends \
                    FROM (SELECT day FROM t WHERE gp_segment_id = 0) stored) pairs WHERE descends";
    session.value(descents).await.parse::<i64>().unwrap() < 100
}

async fn await_sorted_files(session: &Session) {
    eventually("compaction has sorted the rows", async || has_sorted_files(session).await.then_some(())).await;
}

#[tokio::test]
async fn back_dated_rows_are_put_in_order_without_being_asked() {
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (id int8, day int8, amount int8, note text) DISTRIBUTED BY (id)").await;
    session.run("CREATE INDEX by_day ON t (day); ALTER TABLE t CLUSTER ON by_day").await;
    for loads in 1..=2 {
        session.run(&load(loads * 100_000, 100_000)).await;
        await_sorted_files(&session).await;
        assert_eq!(session.value("SELECT count(*) FROM t WHERE day = 7").await, (loads * 100).to_string());
    }
}

#[tokio::test]
async fn a_patched_table_is_whole_on_copies_that_were_made_from_nothing() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let mut session = Wire::connect(cluster.port(), "").await;
    session.query("CREATE TABLE t (id int8, day int8, amount int8, note text) DISTRIBUTED BY (id)").await;
    session.query(&load(0, FIRST_ROWS)).await;
    for change in ["amount = 5 WHERE id % 3 = 0", "day = -1 WHERE id % 4 = 0"] {
        assert!(session.rules_fired_by(&format!("UPDATE t SET {change}")).await.unwrap().contains(Rule::ColumnPatches));
    }
    for host in ["h0", "h1", "h2"] {
        cluster.await_health().await.on_host(host).kill();
        std::fs::remove_dir_all(cluster.dir().join(host)).unwrap();
        cluster.up().await;
    }
    cluster.await_health().await;
    let totals = "SELECT sum(amount) || ' ' || count(*) FILTER (WHERE day = -1) FROM t WHERE note = md5(id::text)";
    assert_eq!(cluster.connect().await.value(totals).await, "100000 15000");
}

/// Runs CLUSTER on a table of two loads, each of which is first sorted by itself if `is_presorted`.
async fn cluster_among_updates(is_presorted: bool) {
    const MAX_UPDATES: i64 = 100;
    let cluster = Cluster::start(LEDGERLINE, 2, 1).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (id int8, day int8, amount int8, note text) DISTRIBUTED BY (id)").await;
    session.run("CREATE INDEX by_day ON t (day)").await;
    for loads in 1..=2 {
        session.run(&load(loads * 100_000, 100_000)).await;
        // Two sorted files that overlap are too few for the background to merge.
        if is_presorted {
            session.run("ALTER TABLE t CLUSTER ON by_day").await;
            await_sorted_files(&session).await;
        }
    }
    let updates = AtomicI64::new(0);
    // One of the two always holds the table's lock, so each sort begins while a patch is about to commit.
    let keep_updating = async || {
        let session = cluster.connect().await;
        while updates.fetch_add(1, Relaxed) < MAX_UPDATES {
            session.run("UPDATE t SET amount = amount + 1; SELECT pg_sleep(0.2)").await;
        }
    };
    let sort = async {
        eventually("the updates begin", async || (updates.load(Relaxed) > 2).then_some(())).await;
        session.run("CLUSTER t USING by_day").await;
        assert!(has_sorted_files(&session).await);
        assert_eq!(
            session.value("SELECT files FROM gp_table_size WHERE relname = 't'").await,
            "2",
            "one on each segment"
        );
        assert!(updates.swap(MAX_UPDATES, Relaxed) < MAX_UPDATES, "CLUSTER went on for as long as the updates did");
    };
    tokio::join!(keep_updating(), keep_updating(), sort);
    let counts = "SELECT count(*), count(DISTINCT id), count(DISTINCT amount) FROM t";
    assert_eq!(session.value(counts).await, "200000|200000|1");
}

#[tokio::test]
async fn cluster_ends_although_updates_keep_patching_the_files_that_it_merges() {
    cluster_among_updates(true).await;
}

#[tokio::test]
async fn cluster_sorts_files_that_are_patched_after_it_begins() {
    cluster_among_updates(false).await;
}
