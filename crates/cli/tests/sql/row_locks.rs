//! Writers of one table that run at the same time.

use futures::future::join_all;
use testbed::{Cluster, Session, eventually, sqlstate};

use crate::keys::{assert_fails, two_sessions};

const WAITERS: &str = "SELECT count(*) FROM pg_locks WHERE NOT granted AND pid IS NOT NULL AND locktype <> 'commit'";

/// Runs `sql` once some session waits for a lock.
async fn once_awaited(session: &Session, sql: &str) {
    eventually("a session waits for a lock", async || (session.value(WAITERS).await == "1").then_some(())).await;
    session.run(sql).await;
}

fn merge(table: &str, id: u32) -> String {
    format!(
        "MERGE INTO {table} USING (SELECT {id} AS i) s ON id = i \
         WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (i, 1)"
    )
}

fn upsert(id: u32) -> String {
    format!("INSERT INTO t VALUES ({id}, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1")
}

#[tokio::test]
async fn writers_wait_only_for_their_own_rows_and_then_see_the_new_ones() {
    let (_cluster, first, second) = two_sessions().await;
    for (table, shape) in [
        ("keyless", "(id int, n int) DISTRIBUTED RANDOMLY"),
        ("copied", "(id int PRIMARY KEY, n int) DISTRIBUTED REPLICATED"),
        ("parted", "(id int UNIQUE, n int) PARTITION BY RANGE (id) (START (0) END (400) EVERY (200))"),
    ] {
        first.run(&format!("CREATE TABLE {table} {shape}; INSERT INTO {table} TABLE t")).await;
    }
    for table in ["t", "keyless", "copied", "parted"] {
        for (session, id) in [(&first, 1), (&second, 11)] {
            session.run(&format!("BEGIN; UPDATE {table} SET n = n + 1 WHERE id = {id}")).await;
            session.run(&format!("DELETE FROM {table} WHERE id BETWEEN {id} + 1 AND {id} + 2")).await;
            session.run(&[merge(table, id + 3), merge(table, id + 200)].join(";")).await;
        }
        second.run("COMMIT; BEGIN").await;
        let again = format!("UPDATE {table} SET n = n + 1 WHERE id <= 3 RETURNING id, n");
        assert_eq!(tokio::join!(second.rows(&again), once_awaited(&first, "COMMIT")).0, ["1|2"], "{table}");
        let new_row = merge(table, 300);
        second.run(&new_row).await;
        tokio::join!(first.run(&new_row), once_awaited(&second, "COMMIT"));
        assert_eq!(first.value(&format!("SELECT count(*), sum(n) FROM {table}")).await, "99|9", "{table}");
    }
    keys_are_locked_by_value(&first, &second).await;
    a_key_has_one_lock_however_it_is_stored(&first, &second).await;
    a_large_merge_never_goes_on_without_locks(&first, &second).await;
    waits_are_shown_and_can_end(&first, &second).await;
    an_old_snapshot_fails_only_for_a_row_that_has_changed(&first, &second).await;
}

async fn an_old_snapshot_fails_only_for_a_row_that_has_changed(first: &Session, old: &Session) {
    for sql in [
        "UPDATE t SET n = 0 WHERE id = ?",
        "SELECT FROM t WHERE id = ? FOR UPDATE",
        "DECLARE c CURSOR FOR SELECT FROM t WHERE id = ? FOR UPDATE",
    ] {
        let of = |id| format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", sql.replace('?', id));
        let same = of("70");
        first.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 70").await;
        tokio::join!(assert_fails(old, &same, "40001"), once_awaited(first, "COMMIT"));
        old.run("ROLLBACK").await;
        first.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 70").await;
        tokio::join!(old.run(&same), once_awaited(first, "ROLLBACK"));
        old.run("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        first.run("UPDATE t SET n = n + 1 WHERE id = 70").await;
        old.run(&format!("{}; COMMIT", of("71"))).await;
    }
}

async fn keys_are_locked_by_value(first: &Session, second: &Session) {
    first.run(&format!("BEGIN; {}; INSERT INTO t VALUES (501, 0)", upsert(500))).await;
    second.run(&format!("{}; INSERT INTO t VALUES (503, 0)", upsert(502))).await;
    let same = format!("{} RETURNING n", upsert(500));
    assert_eq!(tokio::join!(second.value(&same), once_awaited(first, "COMMIT")).0, "2");

    first.run("BEGIN; INSERT INTO t VALUES (600, 0)").await;
    tokio::join!(assert_fails(second, "INSERT INTO t VALUES (600, 1)", "23505"), once_awaited(first, "COMMIT"));
    first.run("BEGIN; INSERT INTO t VALUES (601, 0)").await;
    tokio::join!(second.run("INSERT INTO t VALUES (601, 1)"), once_awaited(first, "ROLLBACK"));
    first.run("BEGIN; DELETE FROM t WHERE id = 600").await;
    tokio::join!(second.run("INSERT INTO t VALUES (600, 1)"), once_awaited(first, "COMMIT"));
    assert_eq!(first.rows("SELECT * FROM t WHERE id >= 600 ORDER BY 1").await, ["600|1", "601|1"]);

    // ON CONFLICT also waits for a row that it would leave alone, though DO NOTHING does not keep it locked.
    let if_two = format!("{} WHERE t.n = 2 RETURNING n", upsert(600));
    first.run("BEGIN; UPDATE t SET n = 2 WHERE id = 600").await;
    assert_eq!(tokio::join!(second.value(&if_two), once_awaited(first, "COMMIT")).0, "3");
    let if_new = "INSERT INTO t VALUES (600, 4), (601, 4) ON CONFLICT DO NOTHING RETURNING id";
    first.run(&format!("BEGIN; {if_new}")).await;
    assert!(second.rows(if_new).await.is_empty());
    first.run("DELETE FROM t WHERE id = 601").await;
    assert_eq!(tokio::join!(second.rows(if_new), once_awaited(first, "COMMIT")).0, ["601"]);

    // Values that are equal, though they are stored differently, have one lock. NULLs have none.
    first.run("CREATE TABLE loose (a numeric, b jsonb, c float8, d interval, UNIQUE (a, b, c, d))").await;
    first.run("BEGIN; INSERT INTO loose VALUES (1.0, '[2.0]', 0, '1 day'), (NULL, NULL, NULL, NULL)").await;
    second.run("INSERT INTO loose DEFAULT VALUES").await;
    let equal = "INSERT INTO loose VALUES (1.000, '[2]', '-0', '24 hours')";
    tokio::join!(assert_fails(second, equal, "23505"), once_awaited(first, "COMMIT"));

    // A load locks no values, so the first to commit wins.
    first.run("BEGIN; INSERT INTO t VALUES (10001, 0)").await;
    second.run("INSERT INTO t SELECT 10000 + i, 0 FROM generate_series(1, 6000) i").await;
    assert_fails(first, "COMMIT", "23505").await;
}

async fn a_key_has_one_lock_however_it_is_stored(first: &Session, second: &Session) {
    first.run("CREATE TABLE sale (id int PRIMARY KEY, day int) PARTITION BY LIST (day)").await;
    first.run("CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1)").await;
    let in_a_new_partition = "CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2);
        INSERT INTO sale VALUES (4, 2) ON CONFLICT DO NOTHING";
    for (own, other) in [
        ("INSERT INTO sale VALUES (1, 1)", "INSERT INTO sale_1 VALUES (1, 1)"),
        ("INSERT INTO sale_1 VALUES (2, 1)", "INSERT INTO sale VALUES (2, 1)"),
        ("UPDATE sale SET id = 3 WHERE id = 1", "INSERT INTO sale VALUES (3, 1)"),
        (in_a_new_partition, "INSERT INTO sale VALUES (4, 1)"),
    ] {
        first.run(&format!("BEGIN; {own}")).await;
        tokio::join!(assert_fails(second, other, "23505"), once_awaited(first, "COMMIT"));
    }
    assert_eq!(first.rows("SELECT * FROM sale ORDER BY id").await, ["2|1", "3|1", "4|2"]);

    first.run("CREATE TABLE hinted (id int UNIQUE NOT ENFORCED) DISTRIBUTED RANDOMLY").await;
    let if_new = "INSERT INTO hinted VALUES (1) ON CONFLICT DO NOTHING";
    first.run(&format!("BEGIN; {if_new}")).await;
    tokio::join!(second.run(if_new), once_awaited(first, "COMMIT"));
    assert_eq!(first.rows("TABLE hinted").await, ["1"]);
}

async fn a_large_merge_never_goes_on_without_locks(small: &Session, large: &Session) {
    let touch = "UPDATE keyless SET n = n + 1 WHERE id = 50";
    let many = "MERGE INTO keyless USING generate_series(1001, 7000) i ON id = i \
                WHEN NOT MATCHED THEN INSERT VALUES (i, 0); COMMIT";
    small.run(&format!("BEGIN; {}", merge("keyless", 1001))).await;
    large.run(&format!("BEGIN; {touch}")).await;
    let close_the_cycle = async {
        once_awaited(small, "SELECT").await;
        assert_fails(small, touch, "40P01").await;
        small.run("ROLLBACK").await;
    };
    tokio::join!(large.run(many), close_the_cycle);
    assert_eq!(small.value("SELECT count(*), count(DISTINCT id) FROM keyless WHERE id > 1000").await, "6000|6000");
}

async fn waits_are_shown_and_can_end(first: &Session, second: &Session) {
    let touch = |id| format!("UPDATE t SET n = n + 1 WHERE id = {id}");
    let (fifty, sixty) = (touch(50), touch(60));
    let holder = first.value("SELECT pg_backend_pid()").await;
    let waiter = second.value("SELECT pg_backend_pid()").await;
    first.run(&format!("BEGIN; SELECT FROM t WHERE id = 50 FOR UPDATE; SAVEPOINT s; {sixty}")).await;
    tokio::join!(second.run(&sixty), once_awaited(first, "ROLLBACK TO s"));
    assert_fails(second, &format!("SET LOCAL lock_timeout = 10; {fifty}"), "55P03").await;
    let latest = format!("SELECT state FROM gp_stat_queries WHERE pid = {waiter} ORDER BY query_id DESC LIMIT 1");
    assert_eq!(first.value(&latest).await, "failed");
    let watch = async {
        once_awaited(first, "SELECT").await;
        let rows = "SELECT pid, relation::regclass, granted, pg_blocking_pids(pid) FROM pg_locks WHERE locktype = 'tuple' ORDER BY 3";
        assert_eq!(first.rows(rows).await, [format!("{waiter}|t|f|{{{holder}}}"), format!("{holder}|t|t|{{}}")]);
        eventually("the waiter is shown as running", async || (first.value(&latest).await == "running").then_some(()))
            .await;
        first.run(&format!("SELECT pg_cancel_backend({waiter})")).await;
    };
    tokio::join!(assert_fails(second, &fifty, "57014"), watch);
    assert_eq!(first.value(&latest).await, "cancelled");

    second.run(&format!("BEGIN; {sixty}")).await;
    let close_the_cycle = async {
        once_awaited(first, "SELECT").await;
        assert_fails(first, &sixty, "40P01").await;
        first.run("ROLLBACK").await;
    };
    tokio::join!(second.run(&fifty), close_the_cycle);
    second.run("COMMIT").await;
    assert_eq!(second.rows("SELECT n FROM t WHERE id IN (50, 60) ORDER BY id").await, ["1", "2"]);
}

#[tokio::test]
async fn locked_rows_outlast_compaction_and_large_writers_escalate() {
    let (cluster, first, second) = two_sessions().await;
    first.run("INSERT INTO t SELECT i, 0 FROM generate_series(101, 12000) i; CREATE INDEX by_n ON t (n)").await;
    let add = |first, last| format!("UPDATE t SET n = n + 1 WHERE id BETWEEN {first} AND {last}");
    let totals = "SELECT count(*), sum(n) FROM t";
    first.run(&format!("BEGIN; {}", add(1, 9))).await;
    for round in 1..=2 {
        second.run(&add(11, 40)).await;
        second.run("VACUUM t").await;
        assert_eq!(second.value("SELECT deleted_rows FROM gp_table_size WHERE relname = 't'").await, "0");
        assert_eq!(first.value(totals).await, format!("12000|{}", 9 + 30 * round));
    }
    first.run("CREATE TABLE twin CLONE t; SET LOCAL ledgerline.force_encodings = on").await;
    first.run(&format!("{}; COMMIT", add(1, 31))).await;
    assert_eq!(second.value(totals).await, "12000|100");
    assert_eq!(second.value("SELECT count(*), sum(n) FROM twin").await, "12000|69");

    let (low, high) = (add(1, 5000), add(6001, 11000));
    first.run(&format!("BEGIN; {}", add(1, 1))).await;
    tokio::join!(second.run(&low), once_awaited(&first, "COMMIT"));
    assert_eq!(second.value(totals).await, "12000|5101");

    // Neither can have the whole table, so one goes on without locks.
    first.run(&format!("BEGIN; {}", add(1, 1))).await;
    second.run(&format!("BEGIN; {}", add(6001, 6001))).await;
    let rest = format!("{high}; COMMIT");
    tokio::join!(first.run(&low), once_awaited(&second, &rest));
    first.run("COMMIT").await;
    assert_eq!(second.value(totals).await, "12000|15103");

    // If it then takes a row that the other has locked, the first to commit wins.
    first.run(&format!("BEGIN; {}", add(7000, 7000))).await;
    second.run(&format!("BEGIN; {}", add(6001, 6001))).await;
    tokio::join!(assert_fails(&first, &low, "40001"), once_awaited(&second, &rest));
    first.run("ROLLBACK").await;
    assert_eq!(second.value(totals).await, "12000|20104");
    racers_lose_no_update(&cluster, &first).await;
}

async fn racers_lose_no_update(cluster: &Cluster, session: &Session) {
    session.run("DELETE FROM t WHERE id > 6; UPDATE t SET n = 0; CREATE TABLE keyless AS TABLE t").await;
    let racer = async |number: u32| {
        let racer = cluster.connect_at(["h0", "h1", "h2"][number as usize % 3]).await;
        let mut added = 0;
        for round in 0..16 {
            let table = ["t", "keyless"][round as usize / 8];
            let id = (number + round) % 3 + 1;
            let touch = |id| format!("UPDATE {table} SET n = n + 1 WHERE id = {id}");
            let (sql, rows) = match number {
                0 => (format!("UPDATE {table} SET n = n + 1"), 6),
                1 | 2 => (format!("UPDATE {table} SET n = n + 1 WHERE id IN ({id}, {id} + 1)"), 2),
                3 => (merge(table, id), 1),
                4 => (upsert(id), 1),
                5 => (format!("VACUUM {table}"), 0),
                _ => (format!("BEGIN; {}; {}; COMMIT", touch(id), touch(4 - id)), 2),
            };
            match racer.try_rows(&sql).await {
                Ok(_) => added += rows,
                // Only those that take two rows in turn can deadlock.
                Err(error) => {
                    assert!(number > 5 && matches!(sqlstate(&error), Some("40P01" | "40001")), "{sql}: {error:?}")
                }
            }
            racer.run("ROLLBACK").await;
        }
        added
    };
    let added: u32 = join_all((0..8).map(racer)).await.into_iter().sum();
    assert_eq!(
        session.value("SELECT count(*), sum(n) FROM (TABLE t UNION ALL TABLE keyless) both_").await,
        format!("12|{added}")
    );
}

/// Runs a statement that must wait until `open` commits. It fails at once if the statement does not wait.
async fn after_commit_of(open: &Session, waiter: &Session, sql: &str) -> Vec<String> {
    let mut rows = std::pin::pin!(waiter.rows(sql));
    tokio::select! {
        _ = &mut rows => panic!("it did not wait: {sql}"),
        () = once_awaited(open, "SELECT") => {}
    }
    tokio::join!(rows, open.run("COMMIT")).0
}

#[tokio::test]
async fn merges_of_equal_values_meet_however_they_are_spelt() {
    let (_cluster, first, second) = two_sessions().await;
    first.run("CREATE TABLE m (a int, b text, c date, d jsonb, k int UNIQUE, l int UNIQUE)").await;
    let merge = |on: &str, n: u32| {
        format!(
            "MERGE INTO m USING (SELECT {n}, 'x{n}', date '2024-01-01', '[{n}]'::jsonb) s (a, b, c, d) ON {on} \
             WHEN NOT MATCHED THEN INSERT VALUES (s.a, s.b, s.c, s.d)"
        )
    };
    let conditions = [
        "m.a = s.a",
        "s.a::numeric = m.a",
        "m.a = s.a::real",
        "m.b = s.b COLLATE \"C\"",
        "m.b = s.b AND m.a = s.a",
        "m.a = s.a AND m.c = s.c::timestamptz",
        "m.d = s.d",
        "lower(m.b) = s.b",
        "m.a IS NOT DISTINCT FROM s.a",
    ];
    for (one, other) in conditions.iter().flat_map(|it| [(it, &conditions[0]), (&conditions[4], it)]) {
        first.run("DELETE FROM m").await;
        first.run(&format!("BEGIN; {}", merge(one, 1))).await;
        after_commit_of(&first, &second, &merge(other, 1)).await;
        assert_eq!(first.value("SELECT count(*) FROM m").await, "1", "{one}, and then {other}");
    }

    // Other values do not wait, if both go by the same columns or both by keys.
    let by_key = |key: &str, n: u32| {
        format!("MERGE INTO m USING (SELECT {n}) s (n) ON {key} = n WHEN NOT MATCHED THEN INSERT (k, l) VALUES (n, n)")
    };
    for (one, other) in [
        (merge("m.a = s.a AND m.c = s.c", 2), merge("m.c = s.c::timestamp AND m.a = s.a::bigint", 3)),
        (merge("m.d = s.d", 4), merge("m.d = s.d", 5)),
        (by_key("k", 6), by_key("l", 7)),
    ] {
        first.run(&format!("BEGIN; {one}")).await;
        second.run(&other).await;
        first.run("COMMIT").await;
    }
    first.run("BEGIN; INSERT INTO m (k, l) VALUES (8, 8)").await;
    after_commit_of(&first, &second, &format!("UPDATE m SET a = 0; {}", by_key("l", 8))).await;
    assert_eq!(first.value("SELECT count(*) FROM m").await, "8");
}

#[tokio::test]
async fn on_conflict_waits_for_whoever_frees_or_takes_its_key_however_either_comes_to_it() {
    let (_cluster, first, second) = two_sessions().await;
    let objects = "
        CREATE TABLE job (id int PRIMARY KEY, n int); CREATE SEQUENCE s;
        CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 1; END';
        CREATE FUNCTION counted() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM nextval(''s''); RETURN 1; END'";
    first.run(objects).await;
    let refill = "DELETE FROM job; INSERT INTO job VALUES (1, 0)";
    let insert = |rows: &str| format!("INSERT INTO job {rows} ON CONFLICT DO NOTHING RETURNING id");
    for rows in [
        "VALUES ((SELECT min(id) FROM t), 1)",
        "VALUES (1 + floor(random()), 1)",
        "VALUES (one(), 1)",
        "VALUES (1, counted())",
        "VALUES ((SELECT min(id) FROM t), one())",
        "VALUES (1, length(set_config('a.b', 'c', true)))",
        "SELECT id, 1 FROM t WHERE id < 2",
    ] {
        first.run(refill).await;
        first.run("BEGIN; DELETE FROM job WHERE id = 1; INSERT INTO job VALUES (2, 0)").await;
        assert_eq!(after_commit_of(&first, &second, &insert(rows)).await, ["1"], "{rows}");
    }
    assert_eq!(first.value("SELECT nextval('s')").await, "2", "a call is made once");

    for change in [
        "DELETE FROM job",
        "UPDATE job SET id = -id",
        "UPDATE job SET n = 1; DELETE FROM job WHERE id = 1",
        "DELETE FROM job WHERE id = 1; INSERT INTO job SELECT generate_series(6001, 12000)",
    ] {
        first.run(&format!("{refill}; INSERT INTO job SELECT generate_series(2, 6000)")).await;
        first.run(&format!("BEGIN; {change}")).await;
        assert_eq!(second.rows(&insert("VALUES (0, 1)")).await, ["0"]);
        assert_eq!(after_commit_of(&first, &second, &insert("VALUES (1, 1)")).await, ["1"], "{change}");
    }

    let listed = format!("VALUES {}", Vec::from_iter((1..=12_000).map(|id| format!("({id}, 1)"))).join(", "));
    for rows in ["SELECT generate_series(1, 12000), 1", &listed] {
        for change in ["DELETE FROM job WHERE id = 1", "UPDATE job SET id = 0 WHERE id = 1"] {
            first.run(&format!("{refill}; INSERT INTO job SELECT generate_series(2, 12000)")).await;
            first.run("BEGIN; UPDATE job SET n = 7 WHERE id = 2").await;
            assert!(second.rows(&insert(rows)).await.is_empty(), "it does not wait for a writer that keeps its keys");
            first.run(change).await;
            assert_eq!(after_commit_of(&first, &second, &insert(rows)).await, ["1"], "{change}");
        }
    }

    first.run("BEGIN; INSERT INTO job VALUES (-1, 5)").await;
    let upsert = "INSERT INTO job VALUES (-one(), 0) ON CONFLICT (id) DO UPDATE SET n = job.n + one() RETURNING n";
    assert_eq!(after_commit_of(&first, &second, upsert).await, ["6"]);
}
