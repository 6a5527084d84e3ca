//! pgbench and bulk updates are followed amid kills of either side.

use std::cell::Cell;
use std::time::Duration;

use testbed::{PublisherVersion, Role, Session, eventually};
use tokio::time::sleep;

use super::rig::{MARKS, Pair, catch_up, on_each_version};

on_each_version!(balances_add_up_in_every_snapshot_amid_kills_of_either_side);

const TABLES: &str = "
    CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int, abalance int, filler char(84));
    CREATE TABLE pgbench_tellers (tid int PRIMARY KEY, bid int, tbalance int, filler char(84));
    CREATE TABLE pgbench_branches (bid int PRIMARY KEY, bbalance int, filler char(88));
    CREATE TABLE pgbench_history (tid int, bid int, aid int, delta int, mtime timestamp, filler char(22))";
/// It moves money among accounts, and leaves their sum alone.
const BULK: &str = "UPDATE pgbench_accounts SET abalance = abalance + aid % 2 * 2 - 1 WHERE aid <= 10000";
const BOOKS: &str = "SELECT (SELECT count(*) FROM pgbench_history), (SELECT count(*) FROM pgbench_accounts),
    (SELECT coalesce(sum(abalance), 0) FROM pgbench_accounts), (SELECT coalesce(sum(tbalance), 0) FROM pgbench_tellers),
    (SELECT coalesce(sum(bbalance), 0) FROM pgbench_branches), (SELECT coalesce(sum(delta), 0) FROM pgbench_history)";

async fn balances_add_up_in_every_snapshot_amid_kills_of_either_side(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { publisher, cluster, .. } = &pair;
    assert!(publisher.pgbench("-i -q").status().await.unwrap().success());
    pair.on_both(MARKS).await;
    pair.here.run(TABLES).await;
    pair.there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    let transactions_seen = Cell::new(0);

    let write = async {
        loop {
            publisher.pgbench("-n -c 2 -R 300 -T 1").status().await.unwrap();
            if let Ok(there) = Session::open(&publisher.dsn()).await {
                let _unless_killed = there.try_rows(BULK).await;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    let read = async {
        loop {
            sleep(Duration::from_millis(100)).await;
            let Ok(here) = Session::open(&cluster.dsn()).await else { continue };
            let Ok(rows) = here.try_rows(BOOKS).await else { continue };
            let books = Vec::from_iter(rows[0].split('|').map(|number| number.parse::<i64>().unwrap()));
            assert!(books[2..].iter().all(|sum| *sum == books[2]), "the books do not balance: {books:?}");
            assert!(books[1] == 100_000 || books == [0; 6], "the copy is partial: {books:?}");
            assert!(books[0] >= transactions_seen.replace(books[0]), "the tables went back");
        }
    };
    let hurt = async {
        let advances = async || {
            for _ in 0..2 {
                let before = transactions_seen.get();
                eventually("the subscription advances", async || (transactions_seen.get() > before).then_some(()))
                    .await;
            }
        };
        sleep(Duration::from_millis(300)).await;
        pair.here.run(&pair.create("")).await;
        sleep(Duration::from_millis(400)).await;
        // The first kill is meant for the copy.
        for role in [Role::Coordinator, Role::Primary, Role::Coordinator] {
            cluster.await_health().await.select(|it| it.role == role && it.segment.unwrap_or(0) == 0).kill();
            advances().await;
        }
        for mode in ["immediate", "fast"] {
            publisher.stop(mode).await;
            publisher.restart().await;
            advances().await;
        }
        cluster.status().await.all().kill();
        cluster.up().await;
        advances().await;
    };
    tokio::select! {
        _ = write => {}
        _ = read => {}
        () = hurt => {}
    }

    let (there, here) = (publisher.connect().await, cluster.connect().await);
    let others = "SELECT FROM pg_stat_activity WHERE backend_type = 'client backend' AND state <> 'idle' AND pid <> pg_backend_pid()";
    eventually("the writers end", async || there.rows(others).await.is_empty().then_some(())).await;
    catch_up(&there, &here).await;
    for table in ["accounts", "tellers", "branches", "history"] {
        let rows = format!("SELECT * FROM pgbench_{table}");
        assert!(itertools::sorted(here.rows(&rows).await).eq(itertools::sorted(there.rows(&rows).await)), "{table}");
    }
    cluster.assert_nothing_panicked();
}
