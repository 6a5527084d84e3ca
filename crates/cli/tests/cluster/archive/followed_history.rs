//! A follower's own history: what can be undone there, and what must be gone.

use testbed::Cluster;

use super::rig::*;

struct Sites {
    source: Cluster,
    follower: Cluster,
    folder: String,
}

impl Sites {
    async fn start() -> Sites {
        let ((source, folder), follower) = tokio::join!(start_with_folder(3), start(3, None, &[]));
        Sites { source, follower, folder }
    }

    async fn catch_up(&self) {
        succeeds(&self.source, &["backup"]).await;
        succeeds(&self.follower, &["restore", "--from", &self.folder, "--follow"]).await;
    }

    async fn promote(&self) {
        self.catch_up().await;
        succeeds(&self.follower, &["promote", "--accept-loss"]).await;
    }
}

#[tokio::test]
async fn each_table_comes_back_as_it_was_just_before_its_drop() {
    let sites = Sites::start().await;
    let old = sites.source.connect().await;
    old.run(
        "CREATE TABLE first AS SELECT 1 AS n; CREATE TABLE feed AS SELECT n, 0 AS v FROM generate_series(1, 9000) n",
    )
    .await;
    sites.catch_up().await;
    old.run("DROP TABLE first").await;
    sites.catch_up().await;
    // The files of `feed` come, change and go between the drops of one record.
    for round in 1..=4 {
        old.run(&format!("CREATE TABLE stage AS SELECT {round} AS n")).await;
        old.run(&format!("INSERT INTO feed SELECT -{round}, n FROM generate_series(1, 100) n")).await;
        old.run("UPDATE feed SET v = v + 1 WHERE n > 0; ALTER TABLE stage ADD note text DEFAULT 'late'").await;
        old.run("DELETE FROM stage; DROP TABLE stage").await;
        old.run(&format!("DELETE FROM feed WHERE n = 1 - {round} OR n % 10 = {round}")).await;
        old.run("VACUUM feed").await;
    }
    old.run("CREATE SCHEMA books; CREATE TABLE books.entry AS SELECT 7 AS n").await;
    old.run("DROP SCHEMA books CASCADE").await;
    sites.promote().await;

    let new = sites.follower.connect().await;
    let digest = "SELECT count(*), sum(n), sum(v) FROM feed";
    assert_eq!(new.rows(digest).await, old.rows(digest).await);
    for round in (1..=4).rev() {
        new.run("UNDROP TABLE stage").await;
        assert_eq!(new.rows("TABLE stage").await, [format!("{round}|late")]);
        new.run(&format!("ALTER TABLE stage RENAME TO stage_{round}")).await;
    }
    new.run("CREATE SCHEMA books; UNDROP TABLE books.entry; UNDROP TABLE first").await;
    assert_eq!(new.rows("TABLE books.entry; TABLE first").await, ["7", "1"]);
}

#[tokio::test]
async fn a_follower_that_is_behind_merges_many_drops_and_gives_no_wrong_table() {
    let sites = Sites::start().await;
    let old = sites.source.connect().await;
    for table in ["earlier", "stage", "fed", "later"] {
        old.run(&format!("CREATE TABLE {table} AS SELECT 0 AS n")).await;
    }
    sites.catch_up().await;
    old.run("DROP TABLE earlier, stage").await;
    sites.catch_up().await;
    let before = now();
    sites.follower.down().await;
    const ROUNDS: u32 = 60;
    for round in 1..=ROUNDS {
        old.run(&format!("CREATE TABLE stage AS SELECT {round} AS n")).await;
        old.run("DROP TABLE stage").await;
        if round == ROUNDS / 2 {
            old.run("UPDATE fed SET n = 1").await;
            old.run("DROP TABLE fed").await;
        }
    }
    succeeds(&sites.source, &["backup"]).await;
    old.run("UPDATE later SET n = 1").await;
    old.run("DROP TABLE later").await;
    succeeds(&sites.source, &["backup"]).await;
    sites.source.down().await;

    // The follower is behind once it has failed for five seconds to read the archive.
    let hidden = format!("{}-hidden", sites.folder);
    std::fs::rename(&sites.folder, &hidden).unwrap();
    sites.follower.up().await;
    let has_failed = async || status_json(&sites.follower).await["following"]["error"].is_string().then_some(());
    testbed::eventually("a catch-up fails", has_failed).await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    std::fs::rename(&hidden, &sites.folder).unwrap();
    succeeds(&sites.follower, &["restore", "--from", &sites.folder, "--follow"]).await;
    succeeds(&sites.follower, &["promote", "--accept-loss"]).await;

    // Which drops were merged depends on where the records ended. Those that were not must be right.
    let new = sites.follower.connect().await;
    for (table, versions) in [("fed", 1..=1), ("stage", 0..=ROUNDS)] {
        let listed = new.rows(&format!("SELECT 1 FROM gp_dropped_tables WHERE tablename = '{table}'")).await;
        println!("{} of {table} can be brought back", listed.len());
        for version in versions.rev().take(listed.len()) {
            new.run(&format!("UNDROP TABLE {table}")).await;
            assert_eq!(new.value(&format!("TABLE {table}")).await, version.to_string());
            new.run(&format!("ALTER TABLE {table} RENAME TO {table}_{version}")).await;
        }
        assert!(new.error(&format!("UNDROP TABLE {table}")).await.starts_with("42P01"), "{table}");
    }
    new.run("UNDROP TABLE earlier; UNDROP TABLE later").await;
    assert_eq!(new.rows("TABLE earlier; TABLE later").await, ["0", "1"]);
    assert_eq!(new.rows(&format!("SELECT n FROM fed FOR SYSTEM_TIME AS OF '{before}'")).await, ["0"]);
}

#[tokio::test]
async fn history_that_was_briefly_off_is_erased_once() {
    let sites = Sites::start().await;
    let old = sites.source.connect().await;
    let as_of_now = || format!("SELECT n FROM card FOR SYSTEM_TIME AS OF '{}'", now());
    old.run("CREATE TABLE card AS SELECT 0 AS n").await;
    sites.catch_up().await;
    let reader = sites.follower.connect().await;
    for follows_the_update_first in [false, true] {
        let erased = as_of_now();
        old.run("UPDATE card SET n = n + 1").await;
        if follows_the_update_first {
            sites.catch_up().await;
        }
        old.run("SELECT ledgerline.keep_history('0')").await;
        old.run("SELECT ledgerline.keep_history('1 day')").await;
        sites.catch_up().await;
        assert!(reader.error(&erased).await.starts_with("72000"));
    }
    let kept = as_of_now();
    old.run("DELETE FROM card").await;
    succeeds(&sites.source, &["backup", "--full"]).await;
    old.run("SELECT ledgerline.keep_history('7 days')").await;
    sites.catch_up().await;
    assert_eq!(reader.rows(&kept).await, ["2"]);
}

#[tokio::test]
async fn a_gap_bars_only_the_tables_whose_last_drop_was_in_it() {
    let sites = Sites::start().await;
    let old = sites.source.connect().await;
    for table in ["earlier", "namesake", "returned", "card"] {
        old.run(&format!("CREATE TABLE {table} AS SELECT 1 AS n")).await;
    }
    sites.catch_up().await;
    old.run("DROP TABLE earlier, namesake, returned").await;
    sites.catch_up().await;
    let unmasked = format!("SELECT n FROM card FOR SYSTEM_TIME AS OF '{}'", now());
    succeeds(&sites.source, &["archive", "stop"]).await;
    // The catalog is the same after the gap as before.
    old.run("CREATE TABLE namesake AS SELECT 2 AS n; UNDROP TABLE returned; UPDATE card SET n = 0").await;
    old.run("INSERT INTO returned VALUES (2); ALTER TABLE returned RENAME TO renamed").await;
    old.run("DROP TABLE namesake, renamed").await;
    old.run("SELECT ledgerline.purge_history('card')").await;
    succeeds(&sites.source, &["archive", "set", "--to", &sites.folder]).await;
    succeeds(&sites.source, &["backup"]).await;
    old.run("CREATE TABLE later AS SELECT 3 AS n").await;
    old.run("DROP TABLE later").await;
    sites.promote().await;

    let new = sites.follower.connect().await;
    for table in ["namesake", "returned"] {
        assert!(new.error(&format!("UNDROP TABLE {table}")).await.starts_with("42P01"), "{table}");
    }
    new.run("UNDROP TABLE earlier; UNDROP TABLE later").await;
    assert_eq!(new.rows("TABLE earlier; TABLE later").await, ["1", "3"]);
    assert!(new.error(&unmasked).await.starts_with("72000"));
}

#[tokio::test]
async fn a_purge_is_followed_once_and_spares_later_moments() {
    let sites = Sites::start().await;
    let old = sites.source.connect().await;
    let as_of_now = |table| format!("SELECT n FROM {table} FOR SYSTEM_TIME AS OF '{}'", now());
    old.run("CREATE TABLE card AS SELECT 1 AS n; CREATE TABLE other AS SELECT 1 AS n").await;
    sites.catch_up().await;
    let unmasked = as_of_now("card");
    let other = as_of_now("other");
    old.run("ALTER TABLE card ALTER n TYPE text USING 'masked'; DELETE FROM other").await;
    sites.catch_up().await;
    let reader = sites.follower.connect().await;
    assert_eq!(reader.rows(&unmasked).await, ["1"]);

    old.run("SELECT ledgerline.purge_history('card')").await;
    sites.catch_up().await;
    assert!(reader.error(&unmasked).await.starts_with("72000"));
    let masked = as_of_now("card");
    succeeds(&sites.source, &["backup", "--full"]).await;
    sites.catch_up().await;
    old.run("DELETE FROM card").await;
    for (keep, seconds) in [("1 hour", "3600"), ("7 days", "604800")] {
        old.run(&format!("SELECT ledgerline.keep_history('{keep}')")).await;
        sites.catch_up().await;
        assert_eq!(reader.value("SELECT keep_seconds::int FROM gp_stat_history").await, seconds);
    }
    assert_eq!(reader.rows(&format!("{masked}; {other}")).await, ["masked", "1"]);
}
