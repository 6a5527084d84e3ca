//! Keys, sequences and ALTER among sessions that run at the same time, and on tables that do not fit in memory.

use futures::future::join_all;
use testbed::{Cluster, Reply, Session, Wire, eventually, sqlstate};

use crate::LEDGERLINE;

/// Has a session's statements lock as those of thousands of rows do.
pub const AS_IF_LARGE: &str = "SET ledgerline.row_locks = off";

pub async fn two_sessions() -> (Cluster, Session, Session) {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let (first, second) = (cluster.connect_at("h1").await, cluster.connect().await);
    first
        .run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 100) i")
        .await;
    second.run("SET statement_timeout = '120s'").await;
    (cluster, first, second)
}

pub async fn assert_fails(session: &Session, sql: &str, state: &str) {
    let error = session.error(sql).await;
    assert!(error.starts_with(state), "{sql}: {error}");
}

pub async fn await_a_waiter(session: &Session) {
    let waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    eventually("a session waits for a lock", async || (session.value(waiters).await == "1").then_some(())).await;
}

pub async fn commit_once_awaited(session: &Session) {
    await_a_waiter(session).await;
    session.run("COMMIT").await;
}

#[tokio::test]
async fn of_a_load_and_another_writer_of_one_key_the_first_to_commit_wins_and_neither_waits() {
    let (_cluster, first, second) = two_sessions().await;
    first.run(AS_IF_LARGE).await;
    // The larger load is checked again from the other writer's rows, and the smaller from its own.
    for (start, rows) in [(1_000, 1), (2_000, 120_000)] {
        first.run(&format!("BEGIN; INSERT INTO t SELECT {start} + i, 1 FROM generate_series(1, {rows}) i")).await;
        second.run(&format!("INSERT INTO t VALUES ({start} + 1, 2)")).await;
        assert_fails(&first, "COMMIT", "23505").await;
    }
    first.run("BEGIN; UPDATE t SET id = 500 WHERE id = 1").await;
    second.run("INSERT INTO t VALUES (500, 2)").await;
    assert_fails(&first, "COMMIT", "23505").await;

    // An UPDATE makes the other writer's row the transaction's own.
    first.run("BEGIN; INSERT INTO t SELECT 4000 + i, 1 FROM generate_series(1, 120000) i").await;
    second.run("INSERT INTO t VALUES (4001, 2)").await;
    assert_fails(&first, "UPDATE t SET n = n + 1; COMMIT", "23505").await;
    first.run("ROLLBACK").await;
    second.run("DELETE FROM t WHERE id = 4001").await;

    // A rewrite mixes the other writer's rows with the transaction's own.
    first.run("BEGIN; INSERT INTO t SELECT 3000 + i, 1 FROM generate_series(1, 120000) i").await;
    second.run("INSERT INTO t VALUES (3001, 2)").await;
    assert_fails(&first, "ALTER TABLE t ALTER n TYPE bigint; COMMIT", "23505").await;
    first.run("ROLLBACK").await;

    first.run("BEGIN; INSERT INTO t VALUES (600, 1); SAVEPOINT s; INSERT INTO t VALUES (700, 1)").await;
    second.run("INSERT INTO t VALUES (700, 2)").await;
    first.run("ROLLBACK TO s; COMMIT").await;
    assert_eq!(second.value("SELECT count(*), count(DISTINCT id), sum(n) FROM t").await, "106|106|11");
}

#[tokio::test]
async fn racing_inserts_and_upserts_keep_each_key_once_and_lose_no_count() {
    let (cluster, session, _) = two_sessions().await;
    let clerk = async |number: usize| {
        let clerk = cluster.connect_at(["h0", "h1", "h2"][number % 3]).await;
        let mut counted = 0;
        for id in 1_000..1_025 {
            let insert = format!("INSERT INTO t VALUES ({id}, 1)");
            let sql = match number % 4 {
                0 => insert,
                1 => format!("BEGIN; {insert}; COMMIT"),
                2 => format!("{insert} ON CONFLICT (id) DO UPDATE SET n = t.n + 1"),
                _ => format!(
                    "MERGE INTO t USING (SELECT {id} AS i) s ON id = i \
                     WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (i, 1)"
                ),
            };
            match clerk.try_rows(&sql).await {
                Ok(_) => counted += 1,
                Err(error) => assert!(sqlstate(&error) == Some("23505") && number % 4 != 2, "{sql}: {error:?}"),
            }
            clerk.run("ROLLBACK").await;
        }
        counted
    };
    let counted: usize = join_all((0..8).map(clerk)).await.into_iter().sum();
    assert_eq!(session.value("SELECT count(*), sum(n) FROM t WHERE id >= 1000").await, format!("25|{counted}"));
}

#[tokio::test]
async fn repeatable_read_checks_its_keys_against_rows_that_it_cannot_see() {
    let (_cluster, old, other) = two_sessions().await;
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t";
    for (id, clause, state) in [(200, "", "23505"), (201, "ON CONFLICT DO NOTHING", "40001")] {
        old.run(begin).await;
        other.run(&format!("INSERT INTO t VALUES ({id}, 0)")).await;
        assert_fails(&old, &format!("INSERT INTO t VALUES ({id}, 1) {clause}"), state).await;
        old.run("ROLLBACK").await;
    }
    // An upsert that sets its key can also repeat one by itself.
    old.run(begin).await;
    other.run("INSERT INTO t VALUES (202, 0)").await;
    for (id, new_id, state) in [(202, "excluded.id", "40001"), (1, "2", "23505")] {
        let upsert =
            format!("SAVEPOINT s; INSERT INTO t VALUES ({id}, 1) ON CONFLICT (id) DO UPDATE SET id = {new_id}");
        assert_fails(&old, &upsert, state).await;
        old.run("ROLLBACK TO s").await;
    }
    old.run("ROLLBACK").await;
    // The rows that it deletes have been moved since its snapshot.
    old.run(begin).await;
    other.run("DELETE FROM t WHERE id > 20").await;
    other.run("VACUUM t").await;
    old.run("DELETE FROM t WHERE id < 10; INSERT INTO t VALUES (5, 1), (50, 1); COMMIT").await;
    assert_eq!(other.value("SELECT count(*), sum(n) FROM t").await, "13|2");
}

#[tokio::test]
async fn for_update_waits_for_other_changes_and_then_sees_them() {
    let (_cluster, first, second) = two_sessions().await;
    let read = "SELECT n FROM t WHERE id = 1 FOR UPDATE";
    first.run(&format!("BEGIN; {read}")).await;
    second.run("INSERT INTO t VALUES (200, 0)").await;
    let change = async {
        await_a_waiter(&first).await;
        first.run("UPDATE t SET n = 7 WHERE id = 1; COMMIT").await;
    };
    assert_eq!(tokio::join!(second.value(read), change).0, "7");
    for (sql, state) in [
        (format!("BEGIN READ ONLY; {read}"), "25006"),
        (format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {read} LIMIT 1"), "0A000"),
        (format!("CREATE VIEW v AS {read}"), "0A000"),
        (format!("CREATE ROLE r; GRANT SELECT ON t TO r; SET ROLE r; {read}"), "42501"),
    ] {
        assert_fails(&first, &sql, state).await;
        first.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn copy_numbers_its_rows_and_fails_whole_on_a_repeated_key() {
    let (cluster, session, _) = two_sessions().await;
    session.run("ALTER TABLE t ADD ticket serial").await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    for (rows, is_refused) in [("101\n102\n", false), ("103\n100\n", true), ("104\n104\n", true)] {
        wire.query("COPY t (id) FROM STDIN").await;
        wire.send('d', rows.as_bytes()).await;
        wire.send('c', &[]).await;
        let is_violation = |reply: &Reply| matches!(reply, Reply::Error { code, .. } if code == "23505");
        assert_eq!(wire.until_ready().await.iter().any(is_violation), is_refused, "{rows}");
    }
    assert_eq!(session.value("SELECT count(*), count(DISTINCT ticket), max(ticket) FROM t").await, "102|102|102");
}

#[tokio::test]
async fn writers_race_for_a_key_through_a_partition_and_through_its_table() {
    let (_cluster, first, second) = two_sessions().await;
    first.run("CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id) (START (0) END (20) EVERY (10))").await;
    first.run("CREATE TABLE staging (LIKE p)").await;
    second.run(AS_IF_LARGE).await;
    for (id, own, other, then) in [
        (1, "p", "p_1_prt_1", "COMMIT"),
        (2, "p_1_prt_1", "p", "COMMIT"),
        (3, "p", "p", "ALTER TABLE p DETACH PARTITION p_1_prt_1; COMMIT"),
        (4, "p", "p", "ALTER TABLE p EXCHANGE PARTITION FOR (1) WITH TABLE staging; COMMIT"),
        (5, "p", "p", "ALTER TABLE p SPLIT PARTITION FOR (1) AT (3) INTO (PARTITION a, PARTITION b); COMMIT"),
    ] {
        first.run(&format!("BEGIN; INSERT INTO {own} VALUES ({id})")).await;
        second.run(&format!("INSERT INTO {other} VALUES ({id})")).await;
        assert_fails(&first, then, "23505").await;
        first.run("ROLLBACK").await;
    }
    assert_eq!(second.value("SELECT count(*) FROM p").await, "5");
}

#[tokio::test]
async fn a_commit_that_waits_for_the_key_lock_checks_a_partition_that_was_added_meanwhile() {
    let (_cluster, adding, waiting) = two_sessions().await;
    adding.run("CREATE TABLE sale (id int PRIMARY KEY, day int) PARTITION BY LIST (day)").await;
    adding.run("CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1)").await;
    adding.run(AS_IF_LARGE).await;
    adding.run("BEGIN; CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2)").await;
    adding.run("INSERT INTO sale VALUES (7, 2) ON CONFLICT DO NOTHING").await;
    waiting.run("BEGIN; INSERT INTO sale VALUES (7, 1)").await;
    tokio::join!(assert_fails(&waiting, "COMMIT", "23505"), commit_once_awaited(&adding));
    assert_eq!(waiting.rows("TABLE sale").await, ["7|2"]);
}

#[tokio::test]
async fn a_key_may_choose_the_distribution_and_is_enforced_under_any() {
    let (_cluster, session, _) = two_sessions().await;
    let describe = async |table: &str| {
        let enforced = format!(
            "SELECT string_agg(enforced, ' ' ORDER BY constraint_name) FROM information_schema.table_constraints \
             WHERE table_name = '{table}' AND constraint_type <> 'CHECK'"
        );
        session.value(&format!("SELECT pg_get_table_distributedby('{table}'::regclass), ({enforced})")).await
    };
    session
        .run("CREATE TABLE a (x int, y int, z int UNIQUE, PRIMARY KEY (x, y), UNIQUE (y, z), t int REFERENCES t)")
        .await;
    assert_eq!(describe("a").await, "DISTRIBUTED BY (y)|YES YES YES YES");
    assert_fails(&session, "INSERT INTO a VALUES (1, 1, 7, 1), (2, 2, 7, 1)", "23505").await;
    session.run("INSERT INTO a VALUES (1, 1, 7, 1), (2, 2, 8, 1)").await;

    session.run("CREATE TABLE b AS SELECT * FROM a; ALTER TABLE b ADD UNIQUE (x)").await;
    assert_eq!(describe("b").await, "DISTRIBUTED BY (x)|YES");
    session.run("ALTER TABLE b SET DISTRIBUTED RANDOMLY; ALTER TABLE b ADD UNIQUE (y)").await;
    assert_eq!(describe("b").await, "DISTRIBUTED RANDOMLY|YES YES");
    assert_fails(&session, "INSERT INTO b SELECT * FROM b", "23505").await;
    session.run("ALTER TABLE b ALTER CONSTRAINT b_x_key NOT ENFORCED, ALTER CONSTRAINT b_y_key NOT ENFORCED").await;
    session.run("INSERT INTO b SELECT * FROM b; ALTER TABLE b SET DISTRIBUTED BY (x)").await;
    assert_eq!(describe("b").await, "DISTRIBUTED BY (x)|NO NO");
    assert_eq!(session.value("SELECT count(*) FROM b JOIN b AS other USING (x)").await, "8");
    assert_fails(&session, "ALTER TABLE b ALTER CONSTRAINT b_x_key ENFORCED", "23505").await;
}

#[tokio::test]
async fn a_new_distribution_moves_the_rows() {
    let (_cluster, session, _) = two_sessions().await;
    let segments = "SELECT count(DISTINCT gp_segment_id), count(*), sum(id) FROM t";
    session.run("ALTER TABLE t SET DISTRIBUTED BY (n)").await;
    assert_eq!(session.value(segments).await, "1|100|5050");
    session.run("ALTER TABLE t SET DISTRIBUTED RANDOMLY").await;
    assert_eq!(session.value(segments).await, "1|100|5050");
    session.run("INSERT INTO t SELECT id + 100 * i, n FROM t, generate_series(1, 999) i").await;
    session.run("ALTER TABLE t SET WITH (REORGANIZE = true)").await;
    assert_eq!(session.value(segments).await, "3|100000|5000050000");
    session.run("DELETE FROM t WHERE id > 100; ALTER TABLE t SET DISTRIBUTED REPLICATED").await;
    assert_eq!(session.value("SELECT count(*) FROM t WHERE gp_segment_id = 2").await, "100");
    session.run("ALTER TABLE t SET WITH (reorganize=false) DISTRIBUTED BY (id);").await;
    assert_eq!(session.value(segments).await, "3|100|5050");
    assert_eq!(session.value("SELECT count(*) FROM t WHERE id = 77").await, "1");
}

#[tokio::test]
async fn rows_that_are_loaded_while_a_table_is_altered_are_checked_and_kept() {
    let (cluster, loader, altering) = two_sessions().await;
    let reader = cluster.connect().await;
    loader.run("UPDATE t SET n = id").await;
    for (alteration, late_row, failure) in [
        ("ALTER n SET NOT NULL", "(201, NULL)", Some("23502")),
        ("ADD CHECK (n > 0)", "(202, 0)", Some("23514")),
        ("ALTER id TYPE int USING id % 1000", "(1001, 1)", Some("23505")),
        ("ALTER n TYPE bigint USING n * 2", "(204, 1000)", None),
    ] {
        // The first pass is over once the ALTER waits for the loader.
        loader.run(&format!("BEGIN; INSERT INTO t VALUES {late_row}")).await;
        let load = async {
            await_a_waiter(&reader).await;
            assert_eq!(reader.value("SELECT count(*) FROM t").await, "100");
            loader.run("COMMIT").await;
        };
        let sql = format!("ALTER TABLE t {alteration}");
        let (outcome, ()) = tokio::join!(altering.try_rows(&sql), load);
        assert_eq!(outcome.as_ref().err().and_then(sqlstate), failure, "{sql}");
        if failure.is_some() {
            loader.run("DELETE FROM t WHERE id > 100").await;
        }
    }
    assert_eq!(reader.value("SELECT count(*), sum(n) FROM t").await, "101|12100");

    // The first pass lets a load begin and end.
    let slow = "ALTER TABLE t ALTER n TYPE int USING CASE WHEN id = 1 THEN length(pg_sleep(600)::text) END";
    let load = async {
        let find = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'ALTER%pg_sleep%' AND query_id IS NOT NULL";
        let pid = eventually("the ALTER runs", async || reader.rows(find).await.pop()).await;
        loader.run("SET lock_timeout = '10s'; INSERT INTO t VALUES (205, 1)").await;
        reader.run(&format!("SELECT pg_cancel_backend({pid})")).await;
    };
    tokio::join!(assert_fails(&altering, slow, "57014"), load);
}

#[tokio::test]
async fn a_night_is_merged_and_checked_within_the_memory_cap() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    cluster.try_up(&["--segment-memory", "128MiB"]).await.unwrap();
    let session = cluster.connect().await;
    // The keys alone are larger than a segment's memory.
    let rows =
        |first, last| format!("SELECT repeat(md5(i::text), 8) AS code, i FROM generate_series({first}, {last}) i");
    session.run("CREATE TABLE fact (id bigserial, code text PRIMARY KEY, n int)").await;
    session.run(&format!("INSERT INTO fact (code, n) {}", rows(1, 1_500_000))).await;
    session.run(&format!("CREATE TABLE night AS {}", rows(1_000_001, 2_000_000))).await;
    let merge = "MERGE INTO fact USING night ON fact.code = night.code WHEN MATCHED AND i % 2 = 0 THEN DELETE \
                 WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT (code, n) VALUES (night.code, 0)";
    session.run(merge).await;
    session.run("INSERT INTO fact (code, n) TABLE night ON CONFLICT (code) DO UPDATE SET n = fact.n - 1").await;
    let summary = "SELECT count(*), count(DISTINCT id), count(*) FILTER (WHERE n = -1) FROM fact";
    assert_eq!(session.value(summary).await, "2000000|2000000|750000");
    assert_fails(&session, &format!("INSERT INTO fact (code, n) {}", rows(2_000_000, 2_200_000)), "23505").await;
    cluster.status().await.assert_within_memory_caps();
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn under_repeatable_read_on_conflict_fails_only_if_a_row_that_it_meets_has_changed() {
    let (_cluster, old, other) = two_sessions().await;
    other.run("CREATE TABLE hinted (id int PRIMARY KEY, code int UNIQUE NOT ENFORCED)").await;
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    let patch = "UPDATE t SET n = n + 1 WHERE id = $";
    let changes: [&[&str]; 4] = [
        &["DELETE FROM t WHERE id = $"],
        &[patch, "UPDATE t SET n = n + 1 WHERE id > 90"],
        &["INSERT INTO t SELECT i, 0 FROM generate_series(200, 220) i", "VACUUM t", "DELETE FROM t WHERE id = $"],
        &[patch, "DELETE FROM t WHERE id > 40", "VACUUM t"],
    ];
    for (id, changes) in (1..).zip(changes) {
        old.run(begin).await;
        for change in changes {
            other.run(&change.replace('$', &id.to_string())).await;
        }
        old.run("INSERT INTO t SELECT i, 0 FROM generate_series(10, 30) i ON CONFLICT DO NOTHING; SAVEPOINT s").await;
        for clause in ["DO NOTHING", "(id) DO UPDATE SET n = 0 WHERE false"] {
            assert_fails(&old, &format!("INSERT INTO t VALUES ({id}, 0) ON CONFLICT {clause}"), "40001").await;
            old.run("ROLLBACK TO s").await;
        }
        old.run("COMMIT").await;
    }
    old.run(begin).await;
    other.run("INSERT INTO hinted VALUES (1, 7)").await;
    assert_fails(&old, "INSERT INTO hinted VALUES (2, 7) ON CONFLICT DO NOTHING", "40001").await;
}

#[tokio::test]
async fn under_repeatable_read_a_write_fails_only_if_a_definition_that_it_needs_has_changed() {
    let (_cluster, old, other) = two_sessions().await;
    let function = |name: &str, value: &str| {
        format!("CREATE OR REPLACE FUNCTION {name}(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {value}; END'")
    };
    other
        .run(&[function("inner_rate", "1"), function("rate", "inner_rate(a)"), function("unused", "1")].join(";"))
        .await;
    other.run("CREATE VIEW v AS SELECT 1 AS n; CREATE TABLE gone (a int); CREATE TABLE child (id int)").await;
    let update = "UPDATE t SET n = rate(id) + (TABLE v)";
    for (change, write, is_stale) in [
        (&*function("unused", "2"), update, false),
        (&function("a", "1"), update, false),
        (&function("inner_rate", "2"), update, true),
        ("CREATE OR REPLACE VIEW v AS SELECT 2 AS n", update, true),
        ("DROP TABLE gone", "CREATE TABLE IF NOT EXISTS gone (a int)", true),
        (&function("newer", "1"), "DROP FUNCTION IF EXISTS newer", true),
        ("ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t ON DELETE CASCADE", "DELETE FROM t", true),
        ("CREATE TABLE late (id int REFERENCES t)", "TRUNCATE t CASCADE", true),
    ] {
        old.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        other.run(change).await;
        let outcome = old.try_rows(write).await;
        assert_eq!(outcome.as_ref().err().and_then(sqlstate), is_stale.then_some("40001"), "{write} after {change}");
        old.run("ROLLBACK").await;
    }
}

#[tokio::test]
async fn what_a_volatile_function_reads_after_another_has_locked_is_from_after_the_lock() {
    let (_cluster, first, second) = two_sessions().await;
    first
        .run(
            "CREATE FUNCTION lock_it() RETURNS bool LANGUAGE plpgsql AS 'BEGIN PERFORM FROM t FOR UPDATE; RETURN true; END';
             CREATE FUNCTION interpreted() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(n) FROM t); END';
             CREATE FUNCTION inlined() RETURNS int LANGUAGE sql AS 'SELECT max(n) FROM t'",
        )
        .await;
    for (reader, expected) in [("interpreted", "1"), ("inlined", "2")] {
        first.run("BEGIN; UPDATE t SET n = n + 1").await;
        let commit = async {
            await_a_waiter(&first).await;
            first.run("COMMIT").await;
        };
        let read = format!("SELECT CASE WHEN lock_it() THEN {reader}() END");
        assert_eq!(tokio::join!(second.value(&read), commit).0, expected);
    }
}

#[tokio::test]
async fn a_row_that_referred_to_nothing_before_does_not_keep_others_from_being_deleted() {
    let (_cluster, session, _) = two_sessions().await;
    session
        .run("CREATE TABLE tree (id int PRIMARY KEY, above int REFERENCES tree ON DELETE CASCADE NOT ENFORCED)")
        .await;
    session.run("INSERT INTO tree SELECT i, -i FROM generate_series(1, 12000) i UNION ALL SELECT 0, 1").await;
    assert_fails(&session, "DELETE FROM tree WHERE id = 1", "0A000").await;
    session.run("DELETE FROM tree WHERE id < 2").await;
    assert_eq!(session.value("SELECT count(*) FROM tree").await, "11999");
}

#[tokio::test]
async fn a_load_generates_identities_while_their_column_is_altered() {
    let (cluster, loader, altering) = two_sessions().await;
    let reader = cluster.connect().await;
    loader.run("CREATE TABLE ticket (n int, id int GENERATED ALWAYS AS IDENTITY)").await;
    loader.run("BEGIN; LOCK TABLE ticket IN ROW EXCLUSIVE MODE").await;
    let load = async {
        await_a_waiter(&reader).await;
        loader.run("INSERT INTO ticket VALUES (1); COMMIT").await;
    };
    tokio::join!(altering.run("ALTER TABLE ticket ALTER id TYPE bigint"), load);
    assert_eq!(reader.value("INSERT INTO ticket VALUES (2) RETURNING id").await, "2");
}

#[tokio::test]
async fn a_write_that_gives_up_waiting_for_a_sequence_keeps_no_lock() {
    let (_cluster, first, second) = two_sessions().await;
    second.run("CREATE SEQUENCE s").await;
    second.run("BEGIN; ALTER SEQUENCE s INCREMENT 2").await;
    assert_fails(&first, "SET LOCAL statement_timeout = '2s'; UPDATE t SET n = nextval('s')", "57014").await;
    second.run("UPDATE t SET n = nextval('s'); COMMIT").await;
    assert_eq!(first.value("SELECT nextval('s')").await, "201");
}

#[tokio::test]
async fn a_cursor_that_calls_nextval_follows_its_own_transactions_alter_sequence() {
    let (_cluster, session, _) = two_sessions().await;
    session
        .run("CREATE SEQUENCE s; CREATE TABLE big AS SELECT repeat('x', 200) w FROM generate_series(1, 200000)")
        .await;
    let mut last = 0;
    for before in ["SELECT 1", "INSERT INTO t VALUES (0, 0)"] {
        session.run(&format!("BEGIN; {before}; DECLARE c CURSOR FOR SELECT nextval('s'), w FROM big")).await;
        session.run("MOVE 1 c; ALTER SEQUENCE s INCREMENT 1; MOVE ALL c; COMMIT").await;
        let next: u64 = session.value("SELECT nextval('s')").await.parse().unwrap();
        assert!(next > last + 200_000, "{next} was given before");
        last = next;
    }
}

#[tokio::test]
async fn truncate_holds_no_sequence_while_it_waits_for_a_writer_that_needs_it() {
    let (_cluster, writer, truncating) = two_sessions().await;
    writer.run("CREATE SEQUENCE s; CREATE TABLE late (id int DEFAULT nextval('s'))").await;
    writer.run("ALTER SEQUENCE s OWNED BY late.id").await;
    writer.run("BEGIN; DELETE FROM late").await;
    let write = async {
        await_a_waiter(&writer).await;
        writer.run("INSERT INTO late DEFAULT VALUES; COMMIT").await;
    };
    tokio::join!(truncating.run("TRUNCATE late RESTART IDENTITY"), write);
}

#[tokio::test]
async fn a_wait_for_a_sequence_ends_with_lock_timeout_or_a_deadlock() {
    let (_cluster, drawing, altering) = two_sessions().await;
    drawing.run("CREATE SEQUENCE s").await;
    altering.run("BEGIN; ALTER SEQUENCE s INCREMENT 2").await;
    for draw in ["SELECT nextval('s')", "UPDATE t SET n = nextval('s')"] {
        assert_fails(&drawing, &format!("SET LOCAL lock_timeout = '100ms'; {draw}"), "55P03").await;
    }
    drawing.run("SELECT pg_advisory_lock(1)").await;
    let draw = async {
        let outcome = drawing.try_rows("SELECT nextval('s')").await;
        drawing.run("SELECT pg_advisory_unlock(1)").await;
        outcome
    };
    let lock = async {
        let outcome = altering.try_rows("SELECT pg_advisory_lock(1)").await;
        altering.run("ROLLBACK").await;
        outcome
    };
    let (drawn, locked) = tokio::join!(draw, lock);
    let errors = [drawn.err(), locked.err()];
    assert_eq!(errors.iter().flatten().map(sqlstate).collect::<Vec<_>>(), [Some("40P01")]);
}

#[tokio::test]
async fn on_conflict_gives_up_its_key_lock_to_end_a_deadlock_and_fails_only_if_the_keys_meet() {
    let (cluster, first, second) = two_sessions().await;
    let watcher = cluster.connect().await;
    first.run(AS_IF_LARGE).await;
    second.run(AS_IF_LARGE).await;
    first.run("CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE plain AS SELECT 0 AS n").await;
    let upsert = |table: &str, id: u32| format!("INSERT INTO {table} (id) VALUES ({id}) ON CONFLICT DO NOTHING");
    // `first` waits before `second` closes the cycle. Each commits as soon as it can.
    let race = async |waits: String, closes: String| {
        let outcome = async |session: &Session, sql: String| match session.try_rows(&format!("{sql}; COMMIT")).await {
            Ok(_) => "committed".to_owned(),
            Err(error) => sqlstate(&error).unwrap().to_owned(),
        };
        let close = async {
            await_a_waiter(&watcher).await;
            outcome(&second, closes).await
        };
        let mut outcomes: [_; 2] = tokio::join!(outcome(&first, waits), close).into();
        outcomes.sort();
        outcomes
    };

    first.run(&format!("BEGIN; {}", upsert("t", 201))).await;
    second.run(&format!("BEGIN; {}", upsert("u", 202))).await;
    assert_eq!(race(upsert("u", 201), upsert("t", 202)).await, ["committed", "committed"]);

    for (id, lock) in [(203, "UPDATE plain SET n = n + 1"), (205, "SELECT pg_advisory_xact_lock(1)")] {
        first.run(&format!("BEGIN; {}", upsert("t", id))).await;
        second.run(&format!("BEGIN; {lock}")).await;
        assert_eq!(race(lock.to_owned(), upsert("t", id + 1)).await, ["committed", "committed"]);
    }

    // A rollback to a savepoint does not bring the lock back, so the key is still checked.
    first.run(&format!("BEGIN; {}; SAVEPOINT s", upsert("t", 207))).await;
    second.run("BEGIN; UPDATE plain SET n = n + 1").await;
    assert_eq!(
        race("UPDATE plain SET n = 0; ROLLBACK TO s".to_owned(), upsert("t", 207)).await,
        ["40001", "committed"]
    );
    assert_eq!(watcher.value("SELECT count(*), count(DISTINCT id) FROM t WHERE id > 200").await, "7|7");

    // The same goes for a key that is a hint.
    first.run("CREATE TABLE hinted (id int UNIQUE NOT ENFORCED, n int) DISTRIBUTED RANDOMLY").await;
    first.run(&format!("BEGIN; {}", upsert("hinted", 1))).await;
    second.run("BEGIN; UPDATE plain SET n = n + 1").await;
    assert_eq!(race("UPDATE plain SET n = 0".to_owned(), upsert("hinted", 1)).await, ["40001", "committed"]);
}
