//! Keys and foreign keys under racing writers whose hosts die, and across the raise to cluster version 4.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testbed::{Cluster, Role, Session, eventually, sqlstate};

use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;

const WRITERS: u64 = 6;
/// So few that the writers keep meeting.
const KEYS: u32 = 5;
const COMMITS_BETWEEN_FAULTS: u64 = 100;

const TABLES: &str = "
    CREATE TABLE parent (id int PRIMARY KEY, place bigint) DISTRIBUTED BY (place);
    CREATE TABLE kept (parent int REFERENCES parent DEFERRABLE, place bigint) DISTRIBUTED BY (place);
    CREATE TABLE follower (parent int UNIQUE REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE, place bigint)
        DISTRIBUTED BY (place)";
/// Counts the repeated keys and the orphans of one snapshot.
const AUDIT: &str = "SELECT (SELECT count(*) - count(DISTINCT id) FROM parent),
    (SELECT count(*) - count(DISTINCT parent) FROM follower),
    (SELECT count(*) FROM (TABLE kept UNION ALL TABLE follower) c WHERE c.parent NOT IN (SELECT id FROM parent))";

fn transaction(random: &mut StdRng) -> String {
    let key = random.random_range(0..KEYS);
    let other = random.random_range(0..KEYS);
    let row = format!("VALUES ({key}, {})", random.random::<u32>());
    let write = match random.random_range(0..8) {
        0 => format!("INSERT INTO parent {row}"),
        1 => format!("INSERT INTO parent {row} ON CONFLICT (id) DO UPDATE SET place = excluded.place"),
        2 => format!("INSERT INTO kept {row}"),
        3 | 4 => format!("INSERT INTO follower {row}"),
        5 => format!("DELETE FROM parent WHERE id = {key}"),
        6 => format!("UPDATE parent SET id = {other} WHERE id = {key}"),
        _ => format!("DELETE FROM kept WHERE parent IN ({key}, {other})"),
    };
    let beginnings = ["", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN; SET CONSTRAINTS ALL DEFERRED"];
    match *beginnings.choose(random).unwrap() {
        "" => write,
        begin => format!("{begin}; {write}; COMMIT"),
    }
}

#[tokio::test]
async fn no_snapshot_has_a_repeated_key_or_an_orphan_when_writers_race_and_hosts_die() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    cluster.connect().await.run(TABLES).await;
    let commits = Cell::new(0);
    let failures = RefCell::new(BTreeMap::<String, u64>::new());
    let is_over = Cell::new(false);
    let connect = async || eventually("a session opens", async || Session::open(&cluster.dsn()).await.ok()).await;
    let writer = async |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let mut session = connect().await;
        while !is_over.get() {
            match session.try_rows(&transaction(&mut random)).await {
                Ok(_) => commits.set(commits.get() + 1),
                Err(error) => {
                    *failures.borrow_mut().entry(sqlstate(&error).unwrap_or("closed").to_owned()).or_default() += 1
                }
            }
            match session.try_rows(&format!("ROLLBACK; {AUDIT}")).await {
                Ok(violations) => assert_eq!(violations, ["0|0|0"]),
                Err(_) => session = connect().await,
            }
        }
    };
    let await_commits = async || {
        let wanted = commits.get() + COMMITS_BETWEEN_FAULTS;
        eventually("the writers go on", async || (commits.get() >= wanted).then_some(())).await;
    };
    let faults = async {
        await_commits().await;
        for victim in [Role::Standby, Role::Coordinator] {
            let healthy = cluster.await_health().await;
            healthy.on_host(&healthy.one(victim).host).kill();
            await_commits().await;
            cluster.up().await;
            await_commits().await;
        }
        is_over.set(true);
    };
    tokio::join!(faults, join_all((0..WRITERS).map(writer)));

    let failures = failures.into_inner();
    println!("{} commits, and these failures: {failures:?}", commits.get());
    let allowed = ["23503", "23505", "40001", "08007", "57P01", "57P03", "closed"];
    assert!(failures.keys().all(|state| allowed.contains(&state.as_str())), "{failures:?}");
    assert!(failures.contains_key("23503") && failures.contains_key("23505"), "{failures:?}");
    cluster.await_health().await.assert_within_memory_caps();
    let session = connect().await;
    assert_eq!(session.value(AUDIT).await, "0|0|0");
    // So far every row fitted in the log. These need files, and so do the keys that the DELETE records.
    session.run("INSERT INTO parent SELECT i * 48271 % 2147483647, i FROM generate_series(1::bigint, 200000) i").await;
    session.run("DELETE FROM parent WHERE id > 1000000000").await;
    assert_mirrors_equal_primaries(&cluster).await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn the_keys_that_an_open_transaction_has_removed_outlast_their_primary() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.await_health().await;
    let session = cluster.connect_at(&status.one(Role::Coordinator).host).await;
    let victims = status.on_host(&status.one(Role::Standby).host);
    let segment = victims.0.iter().find(|process| process.role == Role::Primary).unwrap().segment.unwrap();
    session.run("CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 100)").await;
    session.run("CREATE TABLE child (parent int REFERENCES parent INITIALLY DEFERRED)").await;
    session.run(&format!("INSERT INTO child SELECT min(id) FROM parent WHERE gp_segment_id = {segment}")).await;
    session.run("BEGIN; DELETE FROM parent; SAVEPOINT s").await;
    victims.kill();
    assert!(session.error("SET CONSTRAINTS ALL IMMEDIATE").await.starts_with("23503"));
    session.run("ROLLBACK TO s; INSERT INTO parent TABLE child; COMMIT").await;
    assert_eq!(session.value("SELECT count(*) FROM parent").await, "1");
}

#[tokio::test]
async fn a_hint_from_version_3_stays_one_after_the_raise() {
    let cluster = crate::releases::start("crashed/0.2").await;
    cluster.await_health().await;
    let session = cluster.connect().await;
    session.run("INSERT INTO old VALUES (3, 7, 99); ALTER TABLE old SET DISTRIBUTED BY (code)").await;
    session.run("INSERT INTO old VALUES (4, 7, 99)").await;
    session
        .run("CREATE TABLE new (id int PRIMARY KEY, code int UNIQUE, above int REFERENCES new ON DELETE CASCADE)")
        .await;
    for (sql, state) in [
        ("INSERT INTO old VALUES (1, 8, NULL)", "23505"),
        ("DELETE FROM old WHERE id = 1", "0A000"),
        ("INSERT INTO old VALUES (5, 7) ON CONFLICT (code) DO NOTHING", "0A000"),
        ("ALTER TABLE old ALTER CONSTRAINT old_above_fkey ENFORCED", "23503"),
        ("INSERT INTO new VALUES (1, 7), (2, 7)", "23505"),
        ("INSERT INTO new VALUES (1, 7, 99)", "23503"),
    ] {
        assert!(session.error(sql).await.starts_with(state), "{sql}");
    }
}
