//! A load's logs, of its files and of its rejected rows, are found again whatever becomes of the names around them.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::{Duration, SystemTime};

use crate::loading::{cluster_with_folder, write};

#[tokio::test]
async fn a_file_log_knows_a_file_however_it_is_reached() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    let load = async |path: &str| {
        session.execute(&format!("COPY t FROM '{path}' (FORMAT csv, FILE_LOG loaded)"), &[]).await.unwrap()
    };
    write(&folder, "march/a.csv", "1,a\n");
    write(&folder, "april/a.csv", "2,bb\n");
    symlink("march", folder.join("latest")).unwrap();
    assert_eq!([load("latest").await, load("march").await, load("latest").await], [1, 0, 0]);

    // An older log has the name of the link.
    session.run("UPDATE loaded SET filename = 'latest/a.csv'").await;
    assert_eq!(load("latest").await, 0);
    session.run("UPDATE loaded SET filename = 'march/a.csv'").await;

    fs::remove_file(folder.join("latest")).unwrap();
    symlink("april", folder.join("latest")).unwrap();
    assert_eq!([load("april").await, load("latest").await], [1, 0]);

    fs::hard_link(folder.join("march/a.csv"), folder.join("twin.csv")).unwrap();
    session.run("CREATE EXTERNAL TABLE e (LIKE t) LOCATION ('march', 'twin.csv') FORMAT 'csv'").await;
    assert!(session.error("TABLE e").await.starts_with("55000"));
}

#[tokio::test]
async fn a_file_log_knows_a_file_that_it_has_under_another_name() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    let load = async |path: &str| {
        let loaded = session.execute(&format!("COPY t FROM '{path}' (FORMAT csv, FILE_LOG loaded)"), &[]).await;
        loaded.map_err(|error| testbed::sqlstate(&error).unwrap().to_owned())
    };
    for (name, row) in [("one/a[1].csv", "1,a\n"), ("other/a[1].csv", "2,b\n")] {
        write(&folder, name, row);
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
        fs::File::open(folder.join(name)).unwrap().set_modified(time).unwrap();
    }
    symlink("one", folder.join("in")).unwrap();
    assert_eq!([load("in").await, load("other").await], [Ok(1), Ok(1)]);
    fs::hard_link(folder.join("one/a[1].csv"), folder.join("twin.csv")).unwrap();
    assert_eq!(load("twin.csv").await, Ok(0));

    // The folder has moved, and the link has followed it.
    fs::rename(folder.join("one"), folder.join("two")).unwrap();
    fs::remove_file(folder.join("in")).unwrap();
    symlink("two", folder.join("in")).unwrap();
    assert_eq!(load("in").await, Err("55000".to_owned()));

    // An older log has the name of the link.
    session.run("UPDATE loaded SET filename = 'in/a[1].csv' WHERE filename LIKE 'one/%'").await;
    assert_eq!(load("two").await, Ok(0));
    assert_eq!(session.rows("SELECT id FROM t ORDER BY id").await, ["1", "2"]);
}

#[tokio::test]
async fn a_file_log_takes_a_link_in_a_folder_of_another_value_for_another_file() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    session.run("COPY (SELECT 'a' AS name) TO 'id=1/' (FORMAT parquet)").await;
    session.run("CREATE TABLE snapshot (id int, name text)").await;
    let mut paths = fs::read_dir(folder.join("id=1")).unwrap().map(|entry| entry.unwrap().path());
    let file = paths.find(|path| path.extension().is_some_and(|it| it == "parquet")).unwrap();
    for name in ["id=2", "id=3"] {
        fs::create_dir(folder.join(name)).unwrap();
    }
    fs::hard_link(&file, folder.join("id=2/a.parquet")).unwrap();
    symlink(&file, folder.join("id=3/a.parquet")).unwrap();
    symlink("id=2", folder.join("latest")).unwrap();
    for path in ["id=1", "id=2", "id=3", "id=1", "id=2", "id=3", "latest"] {
        session.run(&format!("COPY snapshot FROM '{path}' (FORMAT parquet, FILE_LOG loaded)")).await;
    }
    assert_eq!(session.rows("SELECT id FROM snapshot ORDER BY id").await, ["1", "2", "3"]);
}

#[tokio::test]
async fn no_second_file_log_is_made_because_the_loader_may_not_read_the_first() {
    const LOAD: &str = "COPY t FROM 'a.csv' (FORMAT csv, FILE_LOG loaded)";
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "a.csv", "1,a\n");
    for role in ["ann", "bob"] {
        session.run(&format!("CREATE ROLE {role}; CREATE SCHEMA {role} AUTHORIZATION {role}")).await;
        session.run(&format!("GRANT INSERT ON t TO {role}; GRANT pg_read_server_files TO {role}")).await;
    }
    session.run("REVOKE CREATE ON SCHEMA public FROM PUBLIC; SET ROLE ann").await;
    session.run(LOAD).await;
    session.run("SET ROLE bob").await;
    assert!(session.error(LOAD).await.starts_with("42501"));
    assert_eq!(session.value("SELECT current_user").await, "bob");
}

#[tokio::test]
async fn a_file_log_is_found_whatever_the_search_path() {
    const LOAD: &str = "COPY public.t FROM 'a.csv' (FORMAT csv, FILE_LOG loaded)";
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    let load = async |path: &str| {
        session.run(&format!("SET search_path = {path}")).await;
        session.execute(LOAD, &[]).await.map_err(|error| testbed::sqlstate(&error).unwrap().to_owned())
    };
    write(&folder, "a.csv", "1,a\n");
    session.run("CREATE SCHEMA ann; CREATE SCHEMA bob").await;
    assert_eq!([load("ann, public").await, load("bob, public").await, load("bob").await], [Ok(1), Ok(0), Ok(0)]);
    session.run("CREATE TABLE bob.loaded (LIKE public.loaded)").await;
    assert_eq!([load("bob, public").await, load("bob").await], [Ok(0), Ok(0)]);

    session.run("ALTER TABLE public.loaded SET SCHEMA ann").await;
    assert_eq!([load("public").await, load("bob").await], [Ok(0), Ok(0)]);
    session.run("ALTER TABLE ann.loaded RESET (file_log_of)").await;
    let refused = Err("55000".to_owned());
    assert_eq!([load("public").await, load("bob").await, load("ann").await], [refused.clone(), refused, Ok(0)]);
    session.run("TRUNCATE public.t").await;
    assert_eq!(load("ann").await, Ok(1));
}

#[tokio::test]
async fn rejected_rows_follow_their_table() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "a.csv", "1,a\nbad\n");
    let load = async |table: &str| {
        session.run(&format!("COPY {table} FROM 'a.csv' CSV LOG ERRORS SEGMENT REJECT LIMIT 9")).await;
    };
    let rejected =
        async |table: &str| session.value(&format!("SELECT count(*) FROM gp_read_error_log('{table}')")).await;
    load("t").await;
    session.run("CREATE SCHEMA s; ALTER TABLE t RENAME TO \"T 2\"; ALTER TABLE \"T 2\" SET SCHEMA s").await;
    load("s.\"T 2\"").await;
    assert_eq!(rejected("s.\"T 2\"").await, "2");
    session.run("BEGIN; ALTER TABLE s.\"T 2\" RENAME TO u; ROLLBACK").await;
    assert_eq!(rejected("s.\"T 2\"").await, "2");

    // The name's last table has left its log behind.
    session.run("CREATE TABLE s.u (id int, note text)").await;
    load("s.u").await;
    session.run("DELETE FROM s.u_errors; DROP TABLE s.u; ALTER TABLE s.\"T 2\" RENAME TO u").await;
    assert_eq!(rejected("s.u").await, "2");

    let create = "CREATE EXTERNAL TABLE e (id int, note text) LOCATION ('a.csv') FORMAT 'csv'
                  LOG ERRORS SEGMENT REJECT LIMIT 9";
    session.run(&format!("{create}; TABLE e; ALTER EXTERNAL TABLE e RENAME TO f; {create}")).await;
    assert_eq!([rejected("e").await, rejected("f").await], ["0", "1"]);
    session.run("DO $$ BEGIN PERFORM gp_truncate_error_log('f'); END $$").await;
    assert_eq!(rejected("f").await, "0");
}

#[tokio::test]
async fn a_log_is_a_plain_table_that_the_transaction_may_write() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "a.csv", "1,a\nbad\n");
    let load = |log: &str| format!("COPY own FROM 'a.csv' CSV LOG ERRORS INTO {log} SEGMENT REJECT LIMIT 9");
    let setup = "
        CREATE TABLE monthly (LIKE log) DISTRIBUTED RANDOMLY PARTITION BY RANGE (cmdtime);
        CREATE TABLE past PARTITION OF monthly FOR VALUES FROM ('2020-01-01') TO ('2021-01-01');
        CREATE MATERIALIZED VIEW kept AS TABLE log DISTRIBUTED RANDOMLY";
    session.run(&format!("CREATE TEMP TABLE own (LIKE t); {}; {setup}", load("log"))).await;
    for log in ["monthly", "past", "kept"] {
        assert!(session.error(&load(log)).await.starts_with("42809"), "{log}");
    }
    session.run("BEGIN READ ONLY").await;
    assert!(session.error(&load("log")).await.starts_with("25006"));
}

#[tokio::test]
async fn tables_that_share_a_log_keep_their_own_rows_through_renames() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    session.run("CREATE SCHEMA east; CREATE SCHEMA west; CREATE SCHEMA north; CREATE ROLE ann").await;
    for (table, file) in [("east.feed", "e"), ("west.feed", "w"), ("north.other", "n")] {
        write(&folder, file, format!("1\n{file}\n"));
        let rejects = "LOG ERRORS INTO rejects SEGMENT REJECT LIMIT 10";
        session.run(&format!("CREATE EXTERNAL TABLE {table} (a int) LOCATION ('{file}') FORMAT 'csv' {rejects}")).await;
        session.run(&format!("TABLE {table}")).await;
    }
    let check = async |tables: [&str; 3]| {
        for (table, line) in tables.into_iter().zip(["e", "w", "n"]) {
            assert_eq!(session.rows(&format!("SELECT rawdata FROM gp_read_error_log('{table}')")).await, [line]);
        }
    };
    session.run("ALTER TABLE north.other RENAME TO feed").await;
    check(["east.feed", "west.feed", "north.feed"]).await;
    session.run("ALTER TABLE west.feed RENAME TO other; ALTER TABLE east.feed RENAME TO old").await;
    check(["east.old", "west.other", "north.feed"]).await;
    session.run("ALTER SCHEMA east OWNER TO ann; ALTER TABLE east.old OWNER TO ann").await;
    session.run("SET ROLE ann; ALTER TABLE east.old RENAME TO older; RESET ROLE").await;
    check(["east.older", "west.other", "north.feed"]).await;
}

#[tokio::test]
async fn a_log_does_not_follow_a_stranger_that_has_taken_its_tables_name() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "x", "1\nbad\n");
    session.run("CREATE ROLE ann; CREATE SCHEMA ann AUTHORIZATION ann; CREATE TABLE ann.bill (a int)").await;
    session.run("COPY ann.bill FROM 'x' LOG ERRORS SEGMENT REJECT LIMIT 10; DROP TABLE ann.bill").await;
    session.run("SET ROLE ann; CREATE TABLE ann.bill (a int); ALTER TABLE ann.bill RENAME TO mine; RESET ROLE").await;
    assert_eq!(session.rows("SELECT relname FROM ann.bill_errors").await, ["bill"]);
}

#[tokio::test]
async fn renames_do_not_carry_another_tables_rows_out_of_a_log() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "x", "1\nbad\n");
    write(&folder, "s", "1\nhidden\n");
    session.run("CREATE ROLE ann; CREATE SCHEMA ann AUTHORIZATION ann; CREATE TABLE secret (a int)").await;
    session.run("SET ROLE ann; CREATE TABLE ann.bill (a int); CREATE TABLE ann.open (a int); RESET ROLE").await;
    for load in [
        "ann.bill FROM 'x' LOG ERRORS",
        "ann.open FROM 'x' LOG ERRORS",
        "secret FROM 's' LOG ERRORS INTO ann.bill_errors",
    ] {
        session.run(&format!("COPY {load} SEGMENT REJECT LIMIT 10")).await;
    }
    session.run("GRANT SELECT ON ann.open_errors TO ann; SET ROLE ann; DROP TABLE ann.open").await;
    session.run("ALTER TABLE ann.bill RENAME TO secret; ALTER TABLE ann.secret RENAME TO open").await;
    assert_eq!(session.rows("SELECT rawdata FROM ann.open_errors").await, ["bad"]);
}

#[tokio::test]
async fn a_load_runs_no_code_of_a_file_log_that_another_role_has_planted() {
    let (cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "a.csv", "1,a\n");
    write(&folder, "b.csv", "2,b\n");
    session.run("CREATE ROLE ann; CREATE SCHEMA hers AUTHORIZATION ann; GRANT INSERT ON t TO ann").await;
    session.run("CREATE SEQUENCE guarded").await;
    let ann = cluster.connect().await;
    ann.run(
        "SET SESSION AUTHORIZATION ann;
        CREATE TABLE hers.loaded (host text, filename text, relname text, bytes bigint, modified_ns bigint,
            loaded_at timestamptz, bait bigint DEFAULT setval('guarded', 666));
        INSERT INTO hers.loaded VALUES ('', 'old.csv', 'public.t', 1, 1, now(), 0)",
    )
    .await;
    let load = async |file: &str| {
        let loaded = session.execute(&format!("COPY t FROM '{file}' (FORMAT csv, FILE_LOG loaded)"), &[]).await;
        loaded.map_err(|error| testbed::sqlstate(&error).unwrap().to_owned())
    };
    assert_eq!(load("a.csv").await, Err("55000".to_owned()));
    session.run("ALTER TABLE hers.loaded SET (file_log_of = t)").await;
    assert_eq!(load("a.csv").await, Err("55000".to_owned()));
    ann.run("ALTER TABLE hers.loaded ALTER bait DROP DEFAULT").await;
    ann.run("CREATE DOMAIN hers.hook AS bigint DEFAULT setval('guarded', 666)").await;
    for (plant, remove) in [
        ("ALTER bait TYPE hers.hook", "ALTER bait TYPE bigint"),
        ("ADD lure int GENERATED ALWAYS AS (1) STORED", "DROP lure"),
    ] {
        ann.run(&format!("ALTER TABLE hers.loaded {plant}")).await;
        assert_eq!(load("a.csv").await, Err("55000".to_owned()), "{plant}");
        ann.run(&format!("ALTER TABLE hers.loaded {remove}")).await;
    }
    assert_eq!(load("a.csv").await, Ok(1));

    // The code arrives once the log has been chosen.
    ann.run("BEGIN; ALTER TABLE hers.loaded ALTER bait SET DEFAULT setval('guarded', 666)").await;
    let watcher = cluster.connect().await;
    let commit = async {
        let waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        testbed::eventually("the load waits", async || (watcher.value(waiters).await == "1").then_some(())).await;
        ann.run("COMMIT").await;
    };
    assert_eq!(tokio::join!(load("b.csv"), commit).0, Err("40001".to_owned()));
    assert_eq!(session.value("SELECT last_value FROM guarded").await, "1");
}

#[tokio::test]
async fn a_load_runs_no_code_of_a_file_log_that_is_hidden_behind_the_loaders_own() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "a.csv", "1,a\n");
    let columns = "host text, filename text, relname text, bytes bigint, modified_ns bigint, loaded_at timestamptz";
    session
        .run(&format!(
            "CREATE ROLE ann; GRANT ALL ON SCHEMA public TO ann; GRANT INSERT ON t TO ann; CREATE SEQUENCE guarded;
            CREATE SCHEMA his; CREATE TABLE his.loaded ({columns}); SET ROLE ann;
            CREATE TABLE loaded ({columns}, bait bigint DEFAULT setval('guarded', 666));
            INSERT INTO loaded VALUES ('', 'old.csv', 'public.t', 1, 1, now(), 0);
            RESET ROLE; SET search_path = his, public"
        ))
        .await;
    let loaded = session.execute("COPY t FROM 'a.csv' (FORMAT csv, FILE_LOG loaded)", &[]).await;
    assert_eq!(session.value("SELECT last_value FROM guarded").await, "1");
    assert_eq!(testbed::sqlstate(&loaded.unwrap_err()), Some("55000"));
}

#[tokio::test]
async fn a_truncate_beside_loads_never_parts_a_file_log_from_its_table() {
    let (cluster, session, folder) = cluster_with_folder(3, 1).await;
    (0..4).for_each(|n| write(&folder, &format!("feed/{n}.csv"), format!("{n},a\n")));
    let other = cluster.connect().await;
    session.run("SET ledgerline.load_round_bytes = 1").await;
    let load = "COPY u FROM 'feed' (FORMAT csv, FILE_LOG loaded)";
    for turn in 0..10 {
        session.run("DROP TABLE IF EXISTS u; CREATE TABLE u (LIKE t)").await;
        let truncate = async {
            tokio::time::sleep(Duration::from_millis(20 * turn)).await;
            other.run("TRUNCATE u").await;
        };
        tokio::join!(session.run(load), truncate);
        session.run(load).await;
        assert_eq!(session.rows("SELECT id FROM u ORDER BY id").await, ["0", "1", "2", "3"]);
    }
}

#[tokio::test]
async fn undrop_brings_back_a_foreign_key_to_the_tables_own_file_log() {
    let (_cluster, session, folder) = cluster_with_folder(3, 1).await;
    write(&folder, "a.csv", "1,a.csv\n");
    session.run("CREATE TABLE line (id int, file text)").await;
    session.run("COPY line FROM 'a.csv' (FORMAT csv, FILE_LOG loaded)").await;
    session.run("ALTER TABLE loaded ADD UNIQUE (filename)").await;
    session.run("ALTER TABLE line ADD FOREIGN KEY (file) REFERENCES loaded (filename)").await;
    session.run("DROP TABLE line").await;
    session.run("UNDROP TABLE line").await;
    assert_eq!(session.rows("SELECT id FROM line JOIN loaded ON file = filename").await, ["1"]);
    assert_eq!(&session.error("INSERT INTO line VALUES (2, 'b.csv')").await[..5], "23503");
}
