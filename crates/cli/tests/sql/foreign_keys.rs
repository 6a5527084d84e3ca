//! Foreign keys among sessions that run at the same time, and what PostgreSQL has no counterpart for.

use testbed::dumps::run;
use testbed::{Cluster, Reply, Session, Wire, sqlstate};

use crate::LEDGERLINE;
use crate::keys::{assert_fails, commit_once_awaited, two_sessions};

const BEGINNINGS: [&str; 2] = ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"];

#[tokio::test]
async fn of_a_new_reference_and_the_removal_of_its_key_the_first_to_commit_wins() {
    let (_cluster, first, second) = two_sessions().await;
    first.run("CREATE TABLE kept (t int REFERENCES t)").await;
    first.run("CREATE TABLE follower (t int REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE)").await;
    let mut id = 0;
    for begin in BEGINNINGS {
        for (child, state) in [("kept", "23503"), ("follower", "40001")] {
            for removal in ["DELETE FROM t", "UPDATE t SET id = -id"] {
                id += 1;
                first.run(&format!("{begin}; INSERT INTO {child} VALUES ({id})")).await;
                second.run(&format!("{removal} WHERE id = {id}")).await;
                assert_fails(&first, "COMMIT", "23503").await;
                id += 1;
                first.run(&format!("{begin}; {removal} WHERE id = {id}")).await;
                second.run(&format!("INSERT INTO {child} VALUES ({id})")).await;
                assert_fails(&first, "COMMIT", state).await;
                // Different keys do not meet.
                id += 1;
                first.run(&format!("{begin}; {removal} WHERE id = {id}")).await;
                second.run(&format!("INSERT INTO {child} VALUES (100)")).await;
                first.run("COMMIT").await;
            }
        }
    }
    // The snapshot shows neither the new reference nor that the key is gone.
    for (other, own, state) in [
        ("INSERT INTO kept VALUES (90)", "DELETE FROM t WHERE id = 90", "23503"),
        ("INSERT INTO follower VALUES (91)", "DELETE FROM t WHERE id = 91", "40001"),
        ("DELETE FROM t WHERE id = 92", "INSERT INTO kept VALUES (92)", "23503"),
        ("CREATE TABLE late (t int REFERENCES t)", "TRUNCATE t, kept, follower", "40001"),
    ] {
        first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
        second.run(other).await;
        assert_fails(&first, own, state).await;
        first.run("ROLLBACK").await;
    }
    let orphans = "SELECT count(*) FROM (TABLE kept UNION ALL TABLE follower) c WHERE c.t NOT IN (SELECT id FROM t)";
    assert_eq!(first.value(orphans).await, "0");
}

#[tokio::test]
async fn a_cascade_gives_up_its_lock_to_end_a_deadlock_and_fails_only_if_the_keys_meet() {
    let (_cluster, open, cascading) = two_sessions().await;
    open.run("CREATE TABLE child (id int PRIMARY KEY, t int REFERENCES t ON DELETE CASCADE)").await;
    open.run("CREATE TABLE grandchild (child int REFERENCES child ON DELETE CASCADE)").await;
    open.run("INSERT INTO child VALUES (1, 1), (2, 2)").await;
    for (deleted, referenced, failure) in [(1, 50, None), (2, 2, Some("40001"))] {
        open.run(&format!("BEGIN; DELETE FROM grandchild; INSERT INTO child VALUES (-{deleted}, {referenced})")).await;
        let delete = format!("DELETE FROM t WHERE id = {deleted}");
        let (outcome, ()) = tokio::join!(cascading.try_rows(&delete), commit_once_awaited(&open));
        assert_eq!(outcome.as_ref().err().and_then(sqlstate), failure);
    }
    assert_eq!(open.rows("SELECT id FROM child ORDER BY id").await, ["-2", "-1", "2"]);
}

#[tokio::test]
async fn a_definition_waits_for_the_open_writes_that_would_break_it() {
    let (_cluster, writer, altering) = two_sessions().await;
    let tables = "
        CREATE TABLE loose AS SELECT 1 AS t;
        CREATE TABLE staged AS SELECT 2 AS t;
        CREATE TABLE parted (t int REFERENCES t) PARTITION BY LIST (t);
        CREATE TABLE day (n int PRIMARY KEY) PARTITION BY LIST (n);
        CREATE TABLE day_1 PARTITION OF day DEFAULT;
        CREATE TABLE event (day int REFERENCES day);
        INSERT INTO day VALUES (1)";
    writer.run(tables).await;
    for (write, alteration) in [
        ("DELETE FROM t WHERE id = 1", "ALTER TABLE loose ADD FOREIGN KEY (t) REFERENCES t"),
        ("DELETE FROM t WHERE id = 2", "ALTER TABLE parted ATTACH PARTITION staged DEFAULT"),
        ("INSERT INTO event VALUES (1)", "ALTER TABLE day DETACH PARTITION day_1"),
        ("INSERT INTO loose VALUES (7)", "ALTER TABLE loose ADD FOREIGN KEY (t) REFERENCES day"),
    ] {
        writer.run(&format!("BEGIN; {write}")).await;
        tokio::join!(assert_fails(&altering, alteration, "23503"), commit_once_awaited(&writer));
    }
}

#[tokio::test]
async fn checks_and_actions_need_no_grant_and_show_no_hidden_value() {
    let (cluster, session, _) = two_sessions().await;
    let objects = "
        CREATE ROLE clerk; CREATE ROLE keeper;
        CREATE TABLE person (name text PRIMARY KEY);
        CREATE TABLE task (id int, owner text DEFAULT current_user UNIQUE REFERENCES person ON DELETE SET DEFAULT);
        CREATE TABLE secret (t int REFERENCES t);
        INSERT INTO person VALUES ('ann'), ('bob'), ('keeper');
        INSERT INTO task VALUES (1, 'ann'), (2, 'bob');
        ALTER TABLE task OWNER TO keeper;
        GRANT INSERT ON secret TO clerk; GRANT DELETE ON t TO clerk; GRANT SELECT, DELETE ON person TO clerk;
        SET ROLE clerk";
    session.run(objects).await;
    session.run("INSERT INTO secret VALUES (77); DELETE FROM person WHERE name = 'ann'").await;
    let failure = async |sql| {
        let error = session.try_rows(sql).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        format!("{} {}", error.code().code(), error.detail().unwrap_or("with no detail"))
    };
    assert_eq!(failure("DELETE FROM t").await, "23503 with no detail");
    assert_eq!(failure("DELETE FROM person WHERE name = 'bob'").await, "23505 with no detail");
    assert_eq!(session.value("SELECT current_user").await, "clerk");
    session.run("RESET ROLE").await;
    assert_eq!(failure("DELETE FROM t").await, "23503 Key (id)=(77) is still referenced from table \"secret\".");
    assert_eq!(session.rows("SELECT owner FROM task ORDER BY id").await, ["keeper", "bob"]);

    session
        .run("CREATE TABLE stray AS SELECT 0 AS t; ALTER TABLE stray ADD FOREIGN KEY (t) REFERENCES t NOT VALID")
        .await;
    let mut wire = Wire::connect(cluster.port(), "").await;
    for table in ["secret", "stray"] {
        for (rows, is_refused) in [("1\n\\N\n", false), ("2\n0\n", true)] {
            wire.query(&format!("COPY {table} FROM STDIN")).await;
            wire.send('d', rows.as_bytes()).await;
            wire.send('c', &[]).await;
            let is_violation = |reply: &Reply| matches!(reply, Reply::Error { code, .. } if code == "23503");
            assert_eq!(wire.until_ready().await.iter().any(is_violation), is_refused, "{rows}");
        }
        assert_eq!(session.value(&format!("SELECT count(*) FROM {table}")).await, "3");
    }
}

#[tokio::test]
async fn keys_hold_across_partitions_as_they_come_and_go() {
    let (_cluster, first, second) = two_sessions().await;
    let tables = "
        CREATE TABLE p (id int PRIMARY KEY, day int) PARTITION BY RANGE (day) (START (0) END (20) EVERY (10));
        CREATE TABLE staging (LIKE p);
        CREATE TABLE child (p int REFERENCES p);
        INSERT INTO p VALUES (1, 1), (2, 11);
        INSERT INTO child VALUES (2);
        INSERT INTO staging VALUES (1, 12), (2, 12)";
    first.run(tables).await;
    let exchange = "ALTER TABLE p EXCHANGE PARTITION FOR (11) WITH TABLE staging";
    for (sql, state) in [
        ("INSERT INTO p VALUES (1, 11)", "23505"),
        ("INSERT INTO p_1_prt_2 VALUES (1, 11)", "23505"),
        ("UPDATE p SET id = 1 WHERE day = 11", "23505"),
        ("INSERT INTO p_1_prt_2 VALUES (1, 11) ON CONFLICT DO NOTHING", "0A000"),
        (exchange, "23505"),
        (&format!("DELETE FROM staging; {exchange}"), "23503"),
        ("ALTER TABLE p TRUNCATE PARTITION FOR (11)", "0A000"),
        ("ALTER TABLE p DROP PARTITION FOR (11)", "2BP01"),
    ] {
        assert_fails(&first, sql, state).await;
    }
    first.run(&format!("DELETE FROM staging WHERE id = 1; {exchange}")).await;
    first.run("INSERT INTO p VALUES (1, 15) ON CONFLICT (id) DO UPDATE SET day = excluded.day").await;
    first.run("BEGIN; INSERT INTO p_1_prt_1 VALUES (3, 1)").await;
    tokio::join!(
        assert_fails(&second, "INSERT INTO p_1_prt_2 VALUES (3, 11)", "23505"),
        crate::keys::commit_once_awaited(&first)
    );
    second.run("UPDATE p SET day = 11 WHERE id = 3").await;
    first.run("ALTER TABLE p SPLIT PARTITION FOR (11) AT (13) INTO (PARTITION a, PARTITION b)").await;
    assert_eq!(first.rows("SELECT * FROM p ORDER BY id").await, ["1|15", "2|12", "3|11"]);
    assert_fails(&first, "DELETE FROM p", "23503").await;

    first.run("CREATE TABLE q (id int PRIMARY KEY) PARTITION BY RANGE (id) (START (0) END (10))").await;
    first.run("CREATE TABLE of_one (id int REFERENCES q_1_prt_1)").await;
    assert_fails(&first, "ALTER TABLE q SPLIT PARTITION FOR (1) AT (5) INTO (PARTITION a, PARTITION b)", "0A000").await;
}

#[tokio::test]
async fn a_dump_of_violated_hints_restores_every_row() {
    let (cluster, session, _) = two_sessions().await;
    let hints = "
        CREATE TABLE h (
            a int, b int UNIQUE NOT ENFORCED, c int REFERENCES t NOT ENFORCED, d int,
            CONSTRAINT first PRIMARY KEY (a) NOT ENFORCED, FOREIGN KEY (d) REFERENCES t (n) NOT ENFORCED
        );
        ALTER TABLE h ADD UNIQUE (c) DEFERRABLE NOT ENFORCED;
        CREATE UNIQUE INDEX ON h (d) NOT ENFORCED";
    let fill = "INSERT INTO h VALUES (-1, -1, -1, -1), (-1, -1, -1, -1)";
    session.run(&format!("{hints}; {fill}")).await;
    assert_fails(&session, "CREATE TABLE bad (a int REFERENCES h)", "42830").await;
    let file = cluster.scratch("dump").display().to_string();
    run("pg_dump", &["--format=custom", "--file", &file, &cluster.dsn()]).await;
    session.run("DROP TABLE h, t").await;
    run("pg_restore", &["--single-transaction", "--dbname", &cluster.dsn(), &file]).await;
    session.run(fill).await;
    assert_eq!(session.value("SELECT count(*) FROM h").await, "4");
    assert_eq!(
        session.value("SELECT count(*) FROM information_schema.table_constraints WHERE enforced = 'NO'").await,
        "5"
    );

    let enforce = "ALTER TABLE h ALTER CONSTRAINT h_c_fkey ENFORCED";
    assert_fails(&session, enforce, "23503").await;
    session.run(&format!("UPDATE h SET c = 1; {enforce}")).await;
    assert_fails(&session, fill, "23503").await;
    assert_fails(&session, "ALTER TABLE t ALTER CONSTRAINT t_pkey NOT ENFORCED", "2BP01").await;
}

#[tokio::test]
async fn keys_that_are_larger_than_memory_are_checked_and_cascade_within_the_cap() {
    let cluster = Cluster::reserve(LEDGERLINE, 2, 1).await;
    cluster.try_up(&["--segment-memory", "128MiB"]).await.unwrap();
    let session = cluster.connect().await;
    for sql in [
        "CREATE TABLE parent (n int, code text UNIQUE) DISTRIBUTED BY (n)",
        "CREATE TABLE child (n int, code text REFERENCES parent (code) ON DELETE CASCADE)",
        "INSERT INTO parent SELECT i, repeat(md5(i::text), 32) FROM generate_series(1, 300000) i",
        "INSERT INTO child TABLE parent",
        "DELETE FROM parent WHERE n > 10",
    ] {
        session.run(sql).await;
    }
    assert_eq!(session.value("SELECT count(*), max(n) FROM child").await, "10|10");
    cluster.status().await.assert_within_memory_caps();
}

/// Bob is shipper 2, and has no parcel yet.
async fn create_shippers(session: &Session, options: &str, shape: &str) {
    let tables = format!(
        "DROP TABLE IF EXISTS parcel, shipper;
        CREATE TABLE shipper (id int PRIMARY KEY, name text) {shape};
        CREATE TABLE parcel (id bigint REFERENCES shipper {options}, label text) {shape};
        INSERT INTO shipper VALUES (1, 'ann'), (2, 'bob'), (3, 'cy'), (7, 'gus'), (8, 'hal')"
    );
    session.run(&tables).await;
}

const ADD_FOR_BOB: &str = "INSERT INTO parcel SELECT id, 'new' FROM shipper WHERE name = 'bob'";
const RENUMBER: &str = "UPDATE shipper SET id = id - 1 WHERE id < 4";
const REMOVE_BOB: &str = "DELETE FROM shipper WHERE id = 2";
const ADD_DAN: &str = "INSERT INTO shipper VALUES (2, 'dan')";

#[tokio::test]
async fn a_new_reference_never_passes_to_a_row_that_takes_over_its_key() {
    let (_cluster, loser, winner) = two_sessions().await;
    let replace = &*format!("{REMOVE_BOB}; {ADD_DAN}");
    let old_snapshot = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    // What the loser does first, the winner's commits, and what the loser does before its COMMIT.
    let races: [(&str, &[&str], &str); 10] = [
        (RENUMBER, &[ADD_FOR_BOB], ""),
        (replace, &[ADD_FOR_BOB], "UPDATE parcel SET label = 'own'"),
        (RENUMBER, &[ADD_FOR_BOB], "UPDATE shipper SET id = 5 WHERE id = 2"),
        (REMOVE_BOB, &[ADD_FOR_BOB], ADD_DAN),
        (old_snapshot, &[ADD_FOR_BOB], RENUMBER),
        (ADD_FOR_BOB, &[RENUMBER], ""),
        (ADD_FOR_BOB, &[REMOVE_BOB, ADD_DAN], ""),
        (ADD_FOR_BOB, &[replace], "UPDATE shipper SET name = 'own'"),
        (ADD_FOR_BOB, &[REMOVE_BOB], ADD_DAN),
        (old_snapshot, &[RENUMBER], ADD_FOR_BOB),
    ];
    let parted = "PARTITION BY RANGE (id) (START (0) END (2), DEFAULT PARTITION rest)";
    for (action, timing, shape) in [
        ("CASCADE", "", parted),
        ("SET NULL", "INITIALLY DEFERRED", ""),
        ("SET DEFAULT", "", "DISTRIBUTED REPLICATED"),
        ("RESTRICT", "", "DISTRIBUTED RANDOMLY"),
        ("NO ACTION", "", ""),
        ("NO ACTION", "INITIALLY DEFERRED", parted),
    ] {
        for (first, commits, last) in races {
            create_shippers(&winner, &format!("ON DELETE {action} ON UPDATE {action} {timing}"), shape).await;
            loser.run(&format!("BEGIN; {first}")).await;
            for sql in commits {
                winner.run(sql).await;
            }
            let outcome = loser.try_rows(&format!("{last}; COMMIT")).await;
            let state = outcome.as_ref().err().and_then(sqlstate);
            assert!(
                matches!(state, Some("40001" | "23503")),
                "{action} {timing}: {first}, {commits:?}, {last}: {outcome:?}"
            );
            loser.run("ROLLBACK").await;
        }
    }

    // These are too many keys for the leader to note one by one.
    create_shippers(&winner, "ON UPDATE CASCADE", "").await;
    winner.run("INSERT INTO shipper SELECT generate_series(10, 12000)").await;
    loser.run(&format!("BEGIN; {ADD_FOR_BOB}")).await;
    winner.run("UPDATE shipper SET id = id - 1").await;
    assert_fails(&loser, "COMMIT", "40001").await;
}

#[tokio::test]
async fn a_takeover_of_another_key_fails_nobody_though_rows_are_updated_and_compacted() {
    let (_cluster, open, other) = two_sessions().await;
    create_shippers(&other, "INITIALLY DEFERRED", "").await;
    open.run(&format!("BEGIN; {ADD_FOR_BOB}")).await;
    other
        .run("UPDATE shipper SET id = id - 1 WHERE id > 6; UPDATE shipper SET id = 2, name = 'bob' WHERE id = 2")
        .await;
    other
        .run(&format!("BEGIN; SAVEPOINT s; {RENUMBER}; ROLLBACK TO s; DELETE FROM shipper WHERE id = 1; COMMIT"))
        .await;
    other.run("VACUUM shipper").await;
    open.run("COMMIT").await;

    // NO ACTION lets a key that is stored again keep the referrers that it had.
    open.run(&format!("BEGIN; {REMOVE_BOB}")).await;
    for last in [ADD_DAN, "COMMIT"] {
        other.run("INSERT INTO parcel VALUES (3, 'other'); UPDATE parcel SET label = 'changed'").await;
        other.run("VACUUM parcel").await;
        open.run(last).await;
    }

    // Each has seen the other's commit by the time it comes to the key.
    create_shippers(&other, "ON UPDATE CASCADE", "").await;
    open.run("BEGIN; INSERT INTO parcel VALUES (7, 'first')").await;
    other.run(RENUMBER).await;
    open.run(&format!("{ADD_FOR_BOB}; COMMIT; BEGIN; DELETE FROM shipper WHERE id = 8")).await;
    other.run(ADD_FOR_BOB).await;
    open.run(&format!("{RENUMBER}; COMMIT")).await;
    assert_eq!(other.rows("SELECT name FROM parcel JOIN shipper USING (id) ORDER BY 1").await, ["bob", "bob", "gus"]);

    // Keys that are only deleted pass to nobody, however many they are.
    other.run("INSERT INTO shipper SELECT generate_series(10, 12000)").await;
    open.run(&format!("BEGIN; {ADD_FOR_BOB}")).await;
    other.run("DELETE FROM shipper WHERE id >= 10").await;
    other.run("VACUUM shipper").await;
    open.run("COMMIT").await;
}
