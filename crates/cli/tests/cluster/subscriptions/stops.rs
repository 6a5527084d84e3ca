//! A subscription that cannot have or apply the very next transaction stops, says why, and skips nothing.

use testbed::{PublisherVersion, eventually};

use super::rig::{MARKS, Pair, on_each_version};

on_each_version!(
    a_change_that_cannot_be_applied_is_named_and_all_before_it_are_applied,
    a_publisher_that_no_longer_has_the_next_transaction_is_not_followed,
    changes_that_were_made_after_a_publication_was_dropped_are_not_passed_over
);

const LEDGER: &str = "CREATE TABLE ledger (id int PRIMARY KEY, n int)";

async fn a_change_that_cannot_be_applied_is_named_and_all_before_it_are_applied(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { there, here, .. } = &pair;
    pair.on_both(&format!("{MARKS}; {LEDGER}")).await;
    here.run("ALTER TABLE ledger ADD CONSTRAINT small CHECK (n < 100)").await;
    there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    here.run(&pair.create("WITH (enabled = false, copy_data = false)")).await;
    for id in 1..=20 {
        there.run(&format!("INSERT INTO ledger VALUES ({id}, {})", if id == 14 { 100 } else { 0 })).await;
    }
    here.run("ALTER SUBSCRIPTION s ENABLE").await;
    assert_eq!(pair.stop("error_code, error_table, (SELECT max(id) FROM ledger)").await, "23514|public.ledger|13");
    let remedy = pair.stop("error_hint").await;
    assert!(remedy.contains(&pair.stop("error_lsn").await));
    here.run(remedy.split_once("run ").unwrap().1.trim_end_matches('.')).await;
    pair.catch_up().await;
    assert_eq!(here.value("SELECT count(*), sum(id) FROM ledger").await, "19|196");

    there.run("UPDATE ledger SET n = 1 WHERE id = 14").await;
    assert_eq!(pair.stop("error_code, error_table").await, "P0002|public.ledger");
    here.run("INSERT INTO ledger VALUES (14, 0); ALTER SUBSCRIPTION s ENABLE").await;
    pair.assert_equal("ledger").await;

    // It goes on by itself once the cause is mended.
    there.run("UPDATE ledger SET n = 2; ALTER TABLE ledger ADD extra int DEFAULT 7; UPDATE ledger SET extra = 8 WHERE id = 1").await;
    assert_eq!(pair.stop("error_code, error_table, (SELECT sum(n) FROM ledger)").await, "42703|public.ledger|1");
    here.run("ALTER TABLE ledger ADD extra int DEFAULT 7").await;
    pair.assert_equal("ledger").await;

    let refresh = "ALTER SUBSCRIPTION s REFRESH PUBLICATION";
    there.run("CREATE TABLE late (id int); INSERT INTO late VALUES (1)").await;
    assert_eq!(pair.stop("error_code, error_table").await, "42P01|public.late");
    here.run(&format!("CREATE TABLE late (id int); {refresh}")).await;
    pair.assert_equal("late").await;
    there.run("DROP TABLE late; CREATE TABLE late (id int); INSERT INTO late VALUES (2)").await;
    assert!(pair.stop("error_message").await.contains("replaced"));
    here.run(&format!("TRUNCATE late; {refresh}")).await;
    pair.assert_equal("late").await;
    let rotate = "ALTER TABLE late RENAME TO early; CREATE TABLE late (id int)";
    there.run(&format!("{rotate}; INSERT INTO early VALUES (4); INSERT INTO late VALUES (5)")).await;
    assert!(pair.stop("error_hint").await.contains("rename it here too"));
    assert_eq!(&here.error(refresh).await[..5], "42P07");
    here.run(&format!("{rotate}; {refresh}")).await;
    pair.assert_equal("early late").await;

    here.run("DROP TABLE late; ALTER SUBSCRIPTION s SET (disable_on_error)").await;
    there.run("INSERT INTO late VALUES (3)").await;
    let disabled = "SELECT error_code, error_table FROM pg_stat_subscription WHERE state = 'disabled'";
    assert_eq!(eventually("it is disabled", async || here.rows(disabled).await.pop()).await, "42P01|public.late");
    here.run(&format!("CREATE TABLE late (id int); {refresh}; ALTER SUBSCRIPTION s ENABLE")).await;
    pair.assert_equal("late ledger").await;
    pair.cluster.assert_nothing_panicked();
}

async fn a_publisher_that_no_longer_has_the_next_transaction_is_not_followed(version: PublisherVersion) {
    let mut pair = Pair::start(version).await;
    pair.on_both(&format!("{MARKS}; {LEDGER}")).await;
    pair.there.run("CREATE PUBLICATION p FOR ALL TABLES").await;
    pair.here.run(&pair.create("")).await;
    pair.catch_up().await;

    let Pair { there, here, .. } = &pair;
    here.run("ALTER SUBSCRIPTION s DISABLE").await;
    eventually("the slot is dropped", async || there.try_rows("SELECT pg_drop_replication_slot('s')").await.ok()).await;
    there.run("INSERT INTO ledger VALUES (1, 1)").await;
    here.run("ALTER SUBSCRIPTION s ENABLE").await;
    assert!(pair.stop("error_message").await.contains("has no replication slot"));
    there.run("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await;
    there.run("INSERT INTO ledger VALUES (2, 2)").await;
    here.run("ALTER SUBSCRIPTION s ENABLE").await;
    assert!(pair.stop("error_message").await.contains("has moved on"));
    assert_eq!(here.value("SELECT count(*) FROM ledger").await, "0");
    for remedy in ["DROP SUBSCRIPTION s", "INSERT INTO ledger VALUES (1, 0)", &pair.create("")] {
        here.run(remedy).await;
    }
    assert!(pair.stop("error_hint").await.starts_with("Truncate"));
    here.run("TRUNCATE marks, ledger; ALTER SUBSCRIPTION s ENABLE").await;
    pair.assert_equal("ledger").await;

    // Its disk is put back to an earlier state, slot and all. Its log then grows past the position again.
    pair.publisher.stop("fast").await;
    pair.publisher.run("cp -a data earlier").await;
    pair.publisher.restart().await;
    pair.there = pair.publisher.connect().await;
    pair.there.run("INSERT INTO ledger SELECT generate_series(3, 1000)").await;
    pair.catch_up().await;
    pair.publisher.stop("immediate").await;
    pair.publisher.run("rm -r data && mv earlier data").await;
    pair.publisher.restart().await;
    assert!(pair.stop("error_message").await.contains("has gone back"));
    pair.publisher.connect().await.run("INSERT INTO ledger SELECT generate_series(2000, 9000)").await;
    pair.here.run("ALTER SUBSCRIPTION s ENABLE").await;
    assert_eq!(pair.stop("(SELECT max(id) FROM ledger)").await, "1000");
}

/// The publisher looks a publication up as of each change, so only one that is older can give what the dropped one did not.
async fn changes_that_were_made_after_a_publication_was_dropped_are_not_passed_over(version: PublisherVersion) {
    let pair = Pair::start(version).await;
    let Pair { there, here, .. } = &pair;
    pair.on_both(&format!("{MARKS}; {LEDGER}")).await;
    there.run("CREATE PUBLICATION p FOR ALL TABLES; CREATE PUBLICATION older FOR ALL TABLES").await;
    here.run(&pair.create("")).await;
    pair.catch_up().await;
    there.run("DROP PUBLICATION p").await;
    there.run("INSERT INTO ledger VALUES (1, 1)").await;
    there.run("CREATE PUBLICATION newer FOR ALL TABLES").await;
    assert_eq!(pair.stop("error_code").await, "42704");

    here.run("ALTER SUBSCRIPTION s SET PUBLICATION newer").await;
    eventually("it stops again", async || pair.stop("error_message").await.contains("newer").then_some(())).await;
    here.run("ALTER SUBSCRIPTION s SET PUBLICATION older").await;
    pair.assert_equal("ledger").await;
}
