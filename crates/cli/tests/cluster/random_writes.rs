//! Several writers make random changes to one table while it is patched, sorted and altered, and while hosts fail.
//!
//! Each writer owns some of the rows and keeps a model of them, but all the rows share the same files. The rest of the
//! rows belong to nobody, and any writer may add to them, so a lost update shows in their totals.
//!
//! `LEDGERLINE_FAULTS=100` runs the long version, and `LEDGERLINE_SEED` draws other changes and faults.

use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testbed::{Cluster, Role, Session, eventually, sqlstate};
use tokio::time::{sleep, timeout};

use crate::LEDGERLINE;
use crate::random_faults::setting;
use crate::restart::assert_mirrors_equal_primaries;

const WRITERS: i64 = 3;
/// The owner of the shared rows.
const NOBODY: i64 = WRITERS;
const OWNERS: i64 = WRITERS + 1;
const FIRST_ROWS: i64 = 80_000;
/// The shared rows are changed in this many groups.
const GROUPS: usize = 5;
const DAYS: i64 = 1000;
/// A statement that takes longer than this has hung.
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
struct Row {
    id: i64,
    day: i64,
    amount: i64,
    note: i64,
}

impl Row {
    fn new(id: i64) -> Row {
        Row { id, day: id * 7919 % DAYS, amount: 0, note: id % 50 }
    }
}

/// Inserts every `step`th of some ids, with the values of [`Row::new`].
fn insert(ids: Range<i64>, step: i64) -> String {
    format!(
        "INSERT INTO t (id, owner, place, day, amount, note, filler) \
         SELECT n, n % {OWNERS}, n, n * 7919 % {DAYS}, 0, 'note ' || n % 50, md5(n::text) || md5((-n)::text) \
         FROM generate_series({}::int8, {}, {step}) n",
        ids.start,
        ids.end - 1
    )
}

/// What one writer has done to the table.
#[derive(Clone)]
struct Model {
    commits: u64,
    rows: Vec<Row>,
    next_id: i64,
    added_to_shared: [i64; GROUPS],
}

/// Why a transaction failed.
#[derive(PartialEq)]
enum Interrupted {
    /// Another has changed one of the rows that it changes.
    Conflict,
    FaultOrAlteration,
}

async fn attempt(session: &Session, sql: &str) -> Result<Vec<String>, Interrupted> {
    let outcome = timeout(TIMEOUT, session.try_rows(sql)).await.unwrap_or_else(|_| panic!("{sql} hung"));
    if let Some(state) = outcome.as_ref().err().and_then(sqlstate) {
        assert!(["40001", "40P01", "08007", "57P01", "57P03"].contains(&state), "{sql}: {outcome:?}");
    }
    outcome.map_err(|error| {
        let reported = error.as_db_error();
        println!("{sql:.60} failed: {}", reported.map_or(error.to_string(), ToString::to_string));
        // The detail would say that a segment has forgotten where a sort put the rows.
        let is_conflict =
            reported.is_some_and(|it| it.message().ends_with("concurrent update") && it.detail().is_none());
        if is_conflict { Interrupted::Conflict } else { Interrupted::FaultOrAlteration }
    })
}

async fn connect(cluster: &Cluster) -> Session {
    eventually("a session opens", async || Session::open(&cluster.dsn()).await.ok()).await
}

struct Writer {
    owner: i64,
    random: StdRng,
    committed: Model,
    /// What the model will be if the last COMMIT, which failed, took effect after all.
    in_doubt: Option<Model>,
    /// The latest statements.
    history: Vec<String>,
    is_repeatable_read: bool,
    has_changed_shared_rows: bool,
}

impl Writer {
    fn new(owner: i64, seed: u64) -> Writer {
        let rows = (owner..FIRST_ROWS).step_by(OWNERS as usize).map(Row::new).collect();
        let committed = Model { commits: 0, rows, next_id: FIRST_ROWS + owner, added_to_shared: [0; GROUPS] };
        let random = StdRng::seed_from_u64(seed * OWNERS as u64 + owner as u64);
        Writer {
            owner,
            random,
            committed,
            in_doubt: None,
            history: Vec::new(),
            is_repeatable_read: false,
            has_changed_shared_rows: false,
        }
    }

    async fn run(&mut self, session: &Session, sql: &str) -> Result<Vec<String>, Interrupted> {
        self.history.push(sql.chars().take(200).collect());
        let outcome = attempt(session, sql).await;
        let may_conflict = self.is_repeatable_read && self.has_changed_shared_rows;
        assert!(may_conflict || outcome != Err(Interrupted::Conflict), "a needless conflict: {:#?}", self.history);
        outcome
    }

    /// Begins a transaction, and learns what became of the last. The lock waits for that one to be decided.
    async fn begin(&mut self, session: &Session, isolation: &str) -> Result<(), Interrupted> {
        self.is_repeatable_read = isolation == "REPEATABLE READ";
        self.has_changed_shared_rows = false;
        let progress = format!("progress_{}", self.owner);
        self.run(session, &format!("BEGIN ISOLATION LEVEL {isolation}; LOCK {progress}")).await?;
        let commits: u64 = self.run(session, &format!("SELECT commits FROM {progress}")).await?[0].parse().unwrap();
        if let Some(model) = self.in_doubt.take().filter(|model| model.commits == commits) {
            self.committed = model;
        }
        assert_eq!(commits, self.committed.commits, "a commit was lost or made up");
        Ok(())
    }

    async fn transact(&mut self, session: &Session) -> Result<(), Interrupted> {
        // With this setting even a tiny file is patched, and so is a file in which a single row changes.
        let is_forced = self.random.random_bool(0.2);
        self.run(session, &format!("SET ledgerline.force_encodings = {is_forced}")).await?;
        let isolation = *["READ COMMITTED", "REPEATABLE READ"].choose(&mut self.random).unwrap();
        self.begin(session, isolation).await?;
        let mut model = self.committed.clone();
        self.check(session, &model).await?;
        self.history.drain(..self.history.len().saturating_sub(40));
        if self.is_repeatable_read {
            // Meanwhile the others replace the files that this snapshot sees.
            sleep(Duration::from_millis(self.random.random_range(0..1500))).await;
        }
        let mut saved = None;
        for _ in 0..self.random.random_range(1..7) {
            match self.random.random_range(0..10) {
                0 => {
                    self.run(session, "SAVEPOINT before").await?;
                    saved = Some(model.clone());
                }
                1 | 2 if saved.is_some() => {
                    self.run(session, "ROLLBACK TO before").await?;
                    model = saved.clone().unwrap();
                }
                3 => self.check(session, &model).await?,
                _ => self.change(session, &mut model).await?,
            }
        }
        model.commits += 1;
        self.run(session, &format!("UPDATE progress_{} SET commits = commits + 1", self.owner)).await?;
        self.in_doubt = Some(model);
        self.run(session, "COMMIT").await?;
        self.committed = self.in_doubt.take().unwrap();
        Ok(())
    }

    async fn change(&mut self, session: &Session, model: &mut Model) -> Result<(), Interrupted> {
        let modulus = *[1, 3, 7, 31, 997].choose(&mut self.random).unwrap();
        let remainder = self.random.random_range(0..modulus);
        let before_day = *[DAYS, DAYS, DAYS / 2, DAYS / 20].choose(&mut self.random).unwrap();
        // The scan then leaves out the first partitions.
        let least_id = *[0, 0, 20_000, 70_000].choose(&mut self.random).unwrap();
        let filter = format!(
            "t.owner = {} AND t.id % {modulus} = {remainder} AND t.day < {before_day} AND t.id >= {least_id}",
            self.owner
        );
        let is_chosen = |row: &Row| row.id % modulus == remainder && row.day < before_day && row.id >= least_id;
        let value = self.random.random_range(1..DAYS);
        let mut update = |assignments: &str, assign: &dyn Fn(&mut Row)| {
            model.rows.iter_mut().filter(|row| is_chosen(row)).for_each(assign);
            format!("UPDATE t SET {assignments} WHERE {filter}")
        };
        let sql = match self.random.random_range(0..13) {
            0 | 1 => update(&format!("amount = amount + {value}"), &|row| row.amount += value),
            2 => update(&format!("day = (day + {value}) % {DAYS}"), &|row| row.day = (row.day + value) % DAYS),
            3 => update(&format!("note = 'note ' || (id + {value}) % 70"), &|row| row.note = (row.id + value) % 70),
            4 => update(&format!("note = 'note {value}', amount = 0"), &|row| (row.note, row.amount) = (value, 0)),
            // Each row matches twice, and on other segments than its own.
            5 => update("amount = t.amount + 1 FROM t u, (VALUES (1), (2)) twice", &|row| row.amount += 1)
                .replace(" WHERE ", " WHERE u.filler = t.filler AND "),
            // Whole rows move to other segments.
            6 => update("place = place + 1, amount = amount + 2", &|row| row.amount += 2),
            7 => {
                update("amount = day, day = amount % 1000", &|row| (row.amount, row.day) = (row.day, row.amount % DAYS))
            }
            8 | 9 if modulus > 3 => {
                model.rows.retain(|row| !is_chosen(row));
                format!("DELETE FROM t WHERE {filter}")
            }
            10 => {
                let group = self.random.random_range(0..GROUPS);
                model.added_to_shared[group] += value;
                self.has_changed_shared_rows = true;
                format!("UPDATE t SET amount = amount + {value} WHERE owner = {NOBODY} AND id % {GROUPS} = {group}")
            }
            // Enough statements to be bundled.
            11 if modulus == 997 => (0..270).map(|_| model.insert(12)).collect::<Vec<_>>().join("; "),
            _ => model.insert(if model.rows.len() < 10_000 { 15_000 } else { value }),
        };
        self.run(session, &sql).await.map(drop)
    }

    /// Reads all of the writer's rows, and then some that zones, dictionaries and Bloom filters must find.
    async fn check(&mut self, session: &Session, model: &Model) -> Result<(), Interrupted> {
        let sought = model.rows.choose(&mut self.random).cloned().unwrap_or(Row::new(0));
        type Filter<'a> = (String, &'a dyn Fn(&&Row) -> bool);
        let filters: [Filter; 4] = [
            ("filler = md5(id::text) || md5((-id)::text)".to_owned(), &|_| true),
            (format!("day = {}", sought.day), &|row| row.day == sought.day),
            (format!("note = 'note {}'", sought.note), &|row| row.note == sought.note),
            (format!("amount >= {}", sought.amount), &|row| row.amount >= sought.amount),
        ];
        for (filter, passes) in filters {
            let rows = model.rows.iter().filter(passes);
            let digest: i64 = rows.clone().map(|row| row.id * (1 + row.day + 3 * row.amount + 7 * row.note)).sum();
            let sql = format!(
                "SELECT count(*), coalesce(sum(id * (1 + day + 3 * amount + 7 * substr(note, 6)::int)), 0) \
                 FROM t WHERE owner = {} AND {filter}",
                self.owner
            );
            let expected = [format!("{}|{digest}", rows.count())];
            assert_eq!(attempt(session, &sql).await?, expected, "{sql}, after {:#?}", self.history);
        }
        Ok(())
    }
}

impl Model {
    fn insert(&mut self, count: i64) -> String {
        let ids = self.next_id..self.next_id + count * OWNERS;
        self.next_id = ids.end;
        self.rows.extend(ids.clone().step_by(OWNERS as usize).map(Row::new));
        insert(ids, OWNERS)
    }
}

/// Does one thing that rewrites files but changes nothing that a writer reads.
async fn maintain(session: &Session, random: &mut StdRng) -> Result<(), Interrupted> {
    // Most of the time it leaves the table's definition alone, since a change fails the older snapshots' writes.
    let sql = match random.random_range(0..30) {
        0 | 1 => return patch_a_new_column(session).await,
        2 => "CLUSTER t USING by_day",
        3 => "CLUSTER t USING by_note",
        4 => "ALTER TABLE t SET WITHOUT CLUSTER",
        5..15 => "CLUSTER",
        _ => "VACUUM t",
    };
    attempt(session, sql).await.map(drop)
}

async fn patch_a_new_column(session: &Session) -> Result<(), Interrupted> {
    attempt(session, "ALTER TABLE t DROP COLUMN IF EXISTS extra; ALTER TABLE t ADD COLUMN extra int8 DEFAULT 7")
        .await?;
    let shared = format!("owner = {NOBODY} AND id % 3 = 0");
    attempt(session, &format!("UPDATE t SET extra = -id WHERE {shared}")).await?;
    sleep(Duration::from_millis(500)).await;
    let wrong = format!("SELECT count(*) FROM t WHERE extra IS DISTINCT FROM CASE WHEN {shared} THEN -id ELSE 7 END");
    assert_eq!(attempt(session, &wrong).await?, ["0"]);
    Ok(())
}

async fn inflict_a_fault(cluster: &Cluster, random: &mut StdRng) {
    let status = cluster.await_health().await;
    let copies = status.select(|process| process.segment.is_some() && process.pid.is_some());
    let victim = copies.0.choose(random).unwrap();
    let host = status.on_host(&victim.host);
    let fault = random.random_range(0..7);
    println!("fault {fault} on {victim:?}");
    match fault {
        0 | 1 => victim.alone().kill(),
        2 => host.kill(),
        3 => status.all().kill(),
        4 => {
            victim.alone().pause();
            sleep(Duration::from_millis(random.random_range(0..6000))).await;
            victim.alone().resume();
        }
        _ => {
            host.kill();
            fs::remove_dir_all(cluster.dir().join(&victim.host)).unwrap();
        }
    }
    cluster.up().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_changes_match_a_model_through_patches_sorts_and_faults() {
    let seed = setting("LEDGERLINE_SEED", 1);
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let session = cluster.connect().await;
    let columns = "id int8, owner int8, place int8, day int8, amount int8, note text, filler text";
    session.run("SET ledgerline.table_partitions = 10").await;
    session.run(&format!("CREATE TABLE t ({columns}) DISTRIBUTED BY (place); RESET ledgerline.table_partitions")).await;
    session.run("CREATE INDEX by_day ON t (day); CREATE INDEX by_note ON t (note); CLUSTER t USING by_day").await;
    session.run(&insert(0..FIRST_ROWS, 1)).await;
    for owner in 0..WRITERS {
        session.run(&format!("CREATE TABLE progress_{owner} AS SELECT 0 AS commits")).await;
    }
    let mut writers: Vec<_> = (0..WRITERS).map(|owner| Writer::new(owner, seed)).collect();
    let commits = AtomicU64::new(0);
    let is_over = AtomicBool::new(false);

    let writing = join_all(writers.iter_mut().map(async |writer| {
        while !is_over.load(Relaxed) {
            let session = connect(&cluster).await;
            while !is_over.load(Relaxed) && writer.transact(&session).await.is_ok() {
                commits.fetch_add(1, Relaxed);
            }
        }
    }));
    let maintenance = async {
        let mut random = StdRng::seed_from_u64(seed);
        // However short the run, it has this.
        let _ = patch_a_new_column(&connect(&cluster).await).await;
        while !is_over.load(Relaxed) {
            let _ = maintain(&connect(&cluster).await, &mut random).await;
            sleep(Duration::from_millis(200)).await;
        }
    };
    let await_commits = async || {
        let before = commits.load(Relaxed);
        eventually("the writers go on", async || (commits.load(Relaxed) >= before + 6).then_some(())).await;
    };
    let faults = async {
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..setting("LEDGERLINE_FAULTS", 4) {
            await_commits().await;
            inflict_a_fault(&cluster, &mut random).await;
        }
        await_commits().await;
        is_over.store(true, Relaxed);
    };
    tokio::join!(writing, maintenance, faults);
    println!("{commits:?} commits");

    cluster.await_health().await.assert_within_memory_caps();
    let session = cluster.connect().await;
    for writer in &mut writers {
        assert!(writer.begin(&session, "READ COMMITTED").await.is_ok());
        session.run("ROLLBACK").await;
    }
    let added_to = |group: usize| writers.iter().map(|writer| writer.committed.added_to_shared[group]).sum::<i64>();
    let group_size = FIRST_ROWS / OWNERS / GROUPS as i64;
    let totals: Vec<_> = (0..GROUPS).map(|group| format!("{group}|{}|{group_size}", added_to(group))).collect();
    for on_mirrors in [false, true] {
        session.run(&format!("SET ledgerline.force_mirrors = {on_mirrors}")).await;
        for writer in &mut writers {
            assert!(writer.check(&session, &writer.committed.clone()).await.is_ok());
        }
        let shared =
            format!("SELECT id % {GROUPS}, amount, count(*) FROM t WHERE owner = {NOBODY} GROUP BY 1, 2 ORDER BY 1");
        assert_eq!(session.rows(&shared).await, totals);
    }
    assert_mirrors_equal_primaries(&cluster).await;

    // Nothing keeps a file, such as the base of a patch, once its rows have gone.
    session.run("DELETE FROM t").await;
    session.run("SELECT ledgerline.keep_history('0')").await;
    for copy in cluster.status().await.select(|process| matches!(process.role, Role::Primary | Role::Mirror)).0 {
        for folder in ["files", "history"] {
            let is_empty = async || fs::read_dir(copy.dir.join(folder)).ok()?.next().is_none().then_some(());
            eventually("every data file is removed", is_empty).await;
        }
    }
}
