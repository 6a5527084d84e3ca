//! Growing and shrinking in service: `up --hosts`, `retire`, and the rows that move because of them.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::join_all;
use testbed::{Cluster, Role, Session, eventually};

use crate::LEDGERLINE;
use crate::restart::assert_mirrors_equal_primaries;
use crate::workload::Workload;

/// Small files, so that a window of rows begins and ends inside some.
const TABLES: &str = "
    SET ledgerline.file_rows = 5000;
    CREATE TABLE parent (id bigint PRIMARY KEY, code text UNIQUE, day int) DISTRIBUTED BY (id);
    INSERT INTO parent SELECT n, 'c' || n, n % 10 FROM generate_series(1, 20000) n;
    CREATE TABLE child (id int REFERENCES parent, day int, memo text) DISTRIBUTED BY (id)
        PARTITION BY RANGE (day) (START (0) END (4) EVERY (1));
    INSERT INTO child SELECT n % 20000 + 1, n / 290000, 'm' || n % 7 FROM generate_series(1, 300000) n;
    DELETE FROM child WHERE memo = 'm3';
    CREATE TABLE odd_key (a numeric(9, 2), b char(5), c date, d float8, e numeric) DISTRIBUTED BY (a, b, c, d, e);
    INSERT INTO odd_key SELECT nullif(n % 50, 0) / 4.0, n % 91, date '2020-01-01' + n, n, n / 8.0 FROM generate_series(1, 3000) n;
    ALTER TABLE odd_key ADD later int DEFAULT 7;
    CREATE TABLE anywhere AS SELECT generate_series(1, 60000) AS n DISTRIBUTED RANDOMLY;
    CREATE TABLE everywhere AS SELECT generate_series(0, 9) AS day DISTRIBUTED REPLICATED;
    CREATE MATERIALIZED VIEW kept AS SELECT id FROM parent DISTRIBUTED BY (id);
    CREATE TABLE nothing (n int)";
const CONTENTS: &str = "
    SELECT count(*), sum(id), sum(length(code || memo)) FROM parent JOIN child USING (id) JOIN everywhere ON everywhere.day = parent.day
    UNION ALL SELECT count(*), sum(a * d * e), sum(later) FROM odd_key
    UNION ALL SELECT count(*), sum(n), count(DISTINCT n) FROM anywhere
    UNION ALL SELECT count(*), sum(id), 0 FROM kept";

/// Keeps ports for `most` hosts.
async fn start(hosts: u16, most: u16, segments_per_host: u16, flags: &[&str]) -> Cluster {
    let mut cluster = Cluster::reserve(LEDGERLINE, most, segments_per_host).await;
    cluster.hosts = hosts;
    cluster.try_up(flags).await.unwrap();
    cluster.await_health().await;
    cluster
}

async fn grow(cluster: &mut Cluster, hosts: u16) {
    cluster.hosts = hosts;
    cluster.up().await;
}

async fn rebalance(cluster: &Cluster, flags: &[&str]) {
    cluster.ledgerline(&[&["rebalance", "--timeout=300"], flags].concat()).await.unwrap();
}

async fn contents(session: &Session) -> Vec<String> {
    let mut rows = session.rows(CONTENTS).await;
    rows.sort();
    rows
}

/// That each table lies just as a copy of it does that is made now, and that joins move no rows.
async fn assert_spread_over(session: &Session, segments: u16) {
    let widths = session.rows("SELECT DISTINCT numsegments FROM gp_distribution_policy").await;
    assert_eq!(widths, [segments.to_string()]);
    for (table, key) in [("parent", "id"), ("child", "id"), ("odd_key", "a, b, c, d, e"), ("kept", "id")] {
        session.run(&format!("CREATE TABLE twin AS TABLE {table} DISTRIBUTED BY ({key})")).await;
        let places = |table| format!("SELECT gp_segment_id, {key} FROM {table}");
        let misplaced = format!("SELECT count(*) FROM ({} EXCEPT ALL {}) misplaced", places(table), places("twin"));
        assert_eq!(session.value(&misplaced).await, "0", "{table}");
        session.run("DROP TABLE twin").await;
    }
    let share = 60000 / u64::from(segments);
    let counts = session.rows("SELECT count(*) FROM anywhere GROUP BY gp_segment_id").await;
    let is_fair = |count: &String| count.parse::<u64>().unwrap().abs_diff(share) < share / 2;
    assert!(counts.len() == usize::from(segments) && counts.iter().all(is_fair), "{counts:?}");
    for segment in 0..segments {
        assert_eq!(
            session.value(&format!("SELECT count(*) FROM everywhere WHERE gp_segment_id = {segment}")).await,
            "10"
        );
    }
    let join =
        "EXPLAIN SELECT count(*) FROM parent JOIN child USING (id) JOIN everywhere ON everywhere.day = parent.day";
    let plan = session.rows(join).await.join("\n");
    assert!(!plan.contains("Redistribute") && !plan.contains("Broadcast"), "{plan}");
}

/// That each host runs so many primaries, and as many mirrors, of the segments that are in use.
async fn assert_even(cluster: &Cluster, hosts: u16, each: u16) {
    let mut counts = BTreeMap::<_, u16>::new();
    for process in cluster.status().await.select(|it| it.segment.is_some_and(|it| it < hosts * each)).0 {
        *counts.entry((process.host, process.role == Role::Primary)).or_default() += 1;
    }
    assert!(counts.len() == 2 * usize::from(hosts) && counts.values().all(|count| *count == each), "{counts:?}");
}

#[tokio::test]
async fn every_kind_of_table_follows_a_cluster_that_grows_shrinks_and_grows_again_under_writers() {
    let mut cluster = start(3, 6, 1, &[]).await;
    let session = cluster.connect().await;
    session.run(TABLES).await;
    let expected = contents(&session).await;
    let mut workload = Workload::start(&cluster).await;
    let reader = cluster.connect().await;
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM nothing").await;

    grow(&mut cluster, 5).await;
    rebalance(&cluster, &["--throttle=100"]).await;
    assert_spread_over(&session, 5).await;
    assert_even(&cluster, 5, 1).await;
    assert_eq!(contents(&session).await, expected);
    assert_eq!(contents(&reader).await, expected, "a snapshot of three segments");
    reader.run("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM nothing").await;

    session.run("SELECT ledgerline.keep_snapshot('five')").await;
    cluster.ledgerline(&["retire", "--host=h3", "--timeout=300"]).await.unwrap();
    assert_spread_over(&session, 4).await;
    session.run("SET ledgerline.as_of = 'five'").await;
    assert_eq!(contents(&session).await, expected, "history on a spare segment");
    session.run("RESET ledgerline.as_of").await;
    assert_even(&cluster, 4, 1).await;
    assert_eq!(contents(&session).await, expected);
    assert_eq!(contents(&reader).await, expected, "a snapshot of five segments");
    reader.run("COMMIT").await;
    let refusal = cluster.ledgerline(&["up", "--detach", "--hosts=3"]).await.unwrap_err();
    assert!(refusal.contains("`ledgerline retire` takes one away"), "{refusal}");

    grow(&mut cluster, 5).await;
    rebalance(&cluster, &[]).await;
    assert_spread_over(&session, 5).await;
    assert_even(&cluster, 5, 1).await;
    assert!(cluster.status().await.copies_of(5).0.is_empty(), "the spare segment is used again");
    assert_eq!(contents(&session).await, expected);
    workload.await_progress().await;
    workload.finish(&cluster).await;
    assert_mirrors_equal_primaries(&cluster).await;
}

#[tokio::test]
async fn a_table_that_is_half_moved_keeps_its_keys_and_goes_on_moving_after_every_process_is_killed() {
    let mut cluster = start(3, 4, 1, &[]).await;
    let session = cluster.connect().await;
    session.run(TABLES).await;
    session.run("ALTER TABLE child ADD line serial; ALTER TABLE child ADD UNIQUE (id, day, line)").await;
    let expected = contents(&session).await;

    // At this throttle the mover rests for long after its first step, which cannot cover the largest table.
    rebalance(&cluster, &["--throttle=1", "--pause"]).await;
    grow(&mut cluster, 4).await;
    let complaint = cluster.ledgerline(&["rebalance", "--timeout=0"]).await.unwrap_err();
    assert!(
        complaint.contains("7 tables have yet to be spread over 4 segments") && complaint.contains("paused"),
        "{complaint}"
    );
    // A new table is wider than the one that it joins.
    let trade = "CREATE TABLE staged (LIKE child); INSERT INTO staged SELECT * FROM child WHERE day = 1;
                 ALTER TABLE child EXCHANGE PARTITION FOR (1) WITH TABLE staged; DROP TABLE staged";
    session.run(trade).await;
    assert_eq!(contents(&session).await, expected);
    cluster.ledgerline(&["rebalance", "--resume", "--timeout=0"]).await.unwrap_err();
    let on_new_segment = "SELECT count(*) FROM child WHERE gp_segment_id = 3";
    eventually("some rows have moved", async || (session.value(on_new_segment).await != "0").then_some(())).await;
    rebalance(&cluster, &["--throttle=100", "--pause"]).await;

    assert_eq!(contents(&session).await, expected);
    for id in 1..=24 {
        let rows = |filter| format!("SELECT count(*) FROM child WHERE {filter} = {id}");
        assert_eq!(session.value(&rows("id")).await, session.value(&rows("id + 0")).await);
        for order in ["ASC", "DESC"] {
            let row = session
                .value(&format!(
                    "SELECT concat_ws(', ', id, day, line) FROM child WHERE id = {id} ORDER BY line {order} LIMIT 1"
                ))
                .await;
            let error = session.error(&format!("INSERT INTO child (id, day, line) VALUES ({row})")).await;
            assert!(error.starts_with("23505"), "{error}");
        }
        assert!(session.error(&format!("DELETE FROM parent WHERE id = {id}")).await.starts_with("23503"));
    }

    session.run("SELECT ledgerline.keep_snapshot('half')").await;
    session.run("CREATE TABLE cloned CLONE child").await;
    session.run(trade).await;
    // Rolled back, since the table is to stay half moved.
    session.run("BEGIN; TRUNCATE child; INSERT INTO child TABLE cloned").await;
    assert_eq!(contents(&session).await, expected);
    let plan = session.rows("EXPLAIN SELECT id, count(*) FROM child GROUP BY id").await.join("\n");
    assert!(!plan.contains("Redistribute"), "{plan}");
    session.run("ROLLBACK").await;
    session.run("BEGIN; ALTER TABLE child SET DISTRIBUTED REPLICATED").await;
    assert_eq!(contents(&session).await, expected);
    session.run("ROLLBACK; BEGIN; UPDATE child SET memo = memo || ''; UPDATE child SET id = id, day = 3 - day WHERE id < 500").await;
    assert_eq!(contents(&session).await, expected);
    session.run("COMMIT").await;

    cluster.status().await.all().kill();
    cluster.up().await;
    rebalance(&cluster, &["--resume"]).await;
    let session = cluster.connect().await;
    assert_spread_over(&session, 4).await;
    assert_eq!(contents(&session).await, expected);
    let joined = |table| format!("SELECT count(*), sum(id) FROM {table} JOIN parent USING (id)");
    assert_eq!(session.rows(&joined("cloned")).await, session.rows(&joined("child")).await);
    session.run("SET ledgerline.as_of = 'half'").await;
    assert_eq!(contents(&session).await, expected);
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn a_table_that_is_dropped_and_brought_back_between_two_steps_of_its_move_keeps_every_row() {
    let cluster = start(4, 4, 1, &[]).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n int, day int) PARTITION BY RANGE (day) (START (0) END (20) EVERY (1))").await;
    session.run("INSERT INTO t SELECT n, n % 20 FROM generate_series(1, 20000) n").await;
    let on_last_segment = "SELECT count(*) FROM t WHERE gp_segment_id = 3";
    let at_first = session.value(on_last_segment).await;

    // At this throttle the mover rests for long after each partition.
    rebalance(&cluster, &["--throttle=1"]).await;
    let meddle = async {
        eventually("some rows have moved", async || (session.value(on_last_segment).await != at_first).then_some(()))
            .await;
        session.run("DROP TABLE t").await;
        session.run("UNDROP TABLE t").await;
        rebalance(&cluster, &["--throttle=100"]).await;
    };
    let (retired, ()) = tokio::join!(cluster.ledgerline(&["retire", "--host=h3", "--timeout=300"]), meddle);
    retired.unwrap();
    assert_eq!(session.rows("SELECT count(*), sum(n), max(gp_segment_id) FROM t").await, ["20000|200010000|2"]);
}

#[tokio::test]
async fn a_retired_hosts_folder_is_not_counted_among_the_hosts() {
    let mut cluster = start(4, 6, 1, &[]).await;
    cluster.ledgerline(&["retire", "--host=h3", "--timeout=300"]).await.unwrap();
    grow(&mut cluster, 4).await;
    grow(&mut cluster, 5).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t (n int)").await;
    assert_eq!(session.value("SELECT numsegments FROM gp_distribution_policy").await, "5");
    let is_shown = async || {
        let overview = cluster.status().await.console_overview().await;
        (overview["hosts"] == serde_json::json!(["h0", "h1", "h2", "h4", "h5"])).then_some(())
    };
    eventually("the console shows the hosts that are in use", is_shown).await;
}

#[tokio::test]
async fn one_command_more_than_doubles_the_hosts() {
    let mut cluster = start(3, 8, 1, &[]).await;
    cluster.connect().await.run("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n DISTRIBUTED BY (n)").await;
    grow(&mut cluster, 8).await;
    rebalance(&cluster, &["--throttle=100"]).await;
    let found = cluster.connect().await.rows("SELECT count(*), sum(n), count(DISTINCT gp_segment_id) FROM t").await;
    assert_eq!(found, ["1000|500500|8"]);

    cluster.ledgerline(&["up", "--detach", "--racks=3"]).await.expect("the added hosts get racks too");
}

#[tokio::test]
async fn a_table_moves_though_its_queue_of_writers_is_always_longer_than_the_mover_may_wait() {
    let mut cluster = start(3, 4, 1, &[]).await;
    let session = cluster.connect().await;
    session.run("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n, 0 AS updates DISTRIBUTED BY (n)").await;
    let (is_done, updates) = (Cell::new(false), Cell::new(0));
    let writers = join_all((0..10).map(|_| cluster.connect())).await;
    let write = async |writer: &Session| {
        while !is_done.get() {
            writer.run("BEGIN; UPDATE t SET updates = updates + 1; SELECT pg_sleep(0.4); COMMIT").await;
            updates.set(updates.get() + 1);
        }
    };
    let resize = async {
        grow(&mut cluster, 4).await;
        rebalance(&cluster, &[]).await;
        is_done.set(true);
    };
    tokio::join!(join_all(writers.iter().map(write)), resize);
    let found = session.rows("SELECT count(*), count(DISTINCT gp_segment_id), min(updates), max(updates) FROM t").await;
    assert_eq!(found, [format!("1000|4|{0}|{0}", updates.get())]);
}

#[tokio::test]
async fn a_move_waits_for_an_open_writer_without_holding_up_others_and_new_hosts_join_the_smallest_racks() {
    let mut cluster = start(3, 5, 1, &["--racks=3"]).await;
    let (open, other) = (cluster.connect().await, cluster.connect().await);
    open.run("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n DISTRIBUTED BY (n)").await;
    open.run("BEGIN; INSERT INTO t SELECT generate_series(1001, 2000)").await;
    let refusal = cluster.ledgerline(&["up", "--detach", "--hosts=4", "--racks=4"]).await.unwrap_err();
    assert!(refusal.contains("one at a time"), "{refusal}");
    grow(&mut cluster, 4).await;
    eventually("status names the table", async || {
        let status = cluster.ledgerline(&["status"]).await.ok()?;
        status.contains("public.t will be tried again: another transaction is writing to it").then_some(())
    })
    .await;
    other.run("INSERT INTO t SELECT generate_series(2001, 3000); UPDATE t SET n = 0 WHERE n = 1").await;
    open.run("COMMIT").await;
    rebalance(&cluster, &[]).await;
    let found = "SELECT count(*), count(DISTINCT t.gp_segment_id) FROM t JOIN twin USING (n) WHERE t.gp_segment_id = twin.gp_segment_id";
    other.run("CREATE TABLE twin AS TABLE t DISTRIBUTED BY (n)").await;
    assert_eq!(other.rows(found).await, ["3000|4"]);
    assert_eq!(cluster.status().await.on_host("h3").0[0].rack.as_deref(), Some("r0"));
}

#[tokio::test]
async fn a_table_moves_though_some_writer_is_always_open_and_its_key_holds_between_them() {
    let mut cluster = start(3, 4, 1, &[]).await;
    let writers = [cluster.connect().await, cluster.connect().await];
    writers[0].run("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 999)").await;
    rebalance(&cluster, &["--throttle=100"]).await;
    let insert = |batch: usize| format!("BEGIN; INSERT INTO t SELECT generate_series({batch}00, {batch}99)");
    let mut batch = 10;
    writers[0].run(&insert(batch)).await;
    grow(&mut cluster, 4).await;
    let rival = cluster.connect().await;
    let is_done = Cell::new(false);
    let hand_over = async {
        while !is_done.get() {
            writers[(batch + 1) % 2].run(&insert(batch + 1)).await;
            // It may place the same keys by a later state of the table than the writer that is about to commit.
            let same_keys = insert(batch);
            let (inserted, ()) = tokio::join!(rival.try_rows(&same_keys), writers[batch % 2].run("COMMIT"));
            let refusal = inserted.and(rival.try_rows("COMMIT").await).unwrap_err();
            assert_eq!(testbed::sqlstate(&refusal), Some("23505"));
            batch += 1;
        }
        writers[batch % 2].run("COMMIT").await;
    };
    let resize = async {
        rebalance(&cluster, &[]).await;
        is_done.set(true);
    };
    tokio::join!(hand_over, resize);
    rival.run("CREATE TABLE twin AS TABLE t DISTRIBUTED BY (n)").await;
    let found = "SELECT count(*), count(DISTINCT t.gp_segment_id) FROM t JOIN twin USING (n) WHERE t.gp_segment_id = twin.gp_segment_id";
    assert_eq!(rival.rows(found).await, [format!("{}00|4", batch + 1)]);
}

#[tokio::test]
async fn a_cluster_whose_spare_segments_outgrow_its_first_slots_still_survives_the_loss_of_a_host() {
    let cluster = start(5, 5, 1, &[]).await;
    cluster.connect().await.run("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n DISTRIBUTED BY (n)").await;
    for host in ["--host=h4", "--host=h3"] {
        cluster.ledgerline(&["retire", host, "--timeout=300"]).await.unwrap();
    }
    cluster.await_health().await.on_host("h2").kill();
    let has_every_segment = |status: &testbed::Status| {
        let copies = status.select(|it| it.host != "h2" && it.segment.is_some() && it.is_running());
        copies.0.len() == 10 && status.takes_writes
    };
    cluster.await_status("each of two hosts runs five copies", has_every_segment).await;
    assert_eq!(cluster.connect().await.rows("SELECT count(*) FROM t").await, ["1000"]);
}

#[tokio::test]
async fn a_restore_into_a_wider_cluster_spreads_even_from_a_moment_after_a_host_retired() {
    let original = start(4, 4, 1, &[]).await;
    let archive = original.scratch("archive").display().to_string();
    original.try_up(&["--archive", &archive]).await.unwrap();
    let session = original.connect().await;
    session.run(TABLES).await;
    let expected = contents(&session).await;
    rebalance(&original, &["--throttle=100"]).await;
    original.ledgerline(&["retire", "--host=h3", "--timeout=300"]).await.unwrap();
    original.ledgerline(&["backup"]).await.unwrap();

    let wider = start(5, 5, 1, &[]).await;
    wider.ledgerline(&["restore", "--from", &archive]).await.unwrap();
    rebalance(&wider, &["--throttle=100"]).await;
    let session = wider.connect().await;
    assert_spread_over(&session, 5).await;
    assert_eq!(contents(&session).await, expected);
}
