//! Definitions that race with writers, or with an old snapshot.

use testbed::Session;

use crate::keys::{assert_fails, commit_once_awaited, two_sessions};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

#[tokio::test]
async fn an_alter_and_the_transactions_beside_it_each_read_the_right_rows() {
    let (_cluster, other, owner) = two_sessions().await;
    let body = "BEGIN RETURN (SELECT id + n FROM t WHERE id = wanted); END";
    owner.run(&format!("CREATE FUNCTION look_up(wanted int) RETURNS int LANGUAGE plpgsql STABLE AS '{body}'")).await;
    late_rows_are_taken_once_and_looked_up_in_whole_tables(&other, &owner).await;
    a_copy_shows_an_old_snapshot_no_later_rows(&other, &owner).await;
    an_index_fails_no_older_writer(&other, &owner).await;
}

async fn late_rows_are_taken_once_and_looked_up_in_whole_tables(loader: &Session, owner: &Session) {
    for shape in ["BY (a)", "REPLICATED"] {
        owner.run(&format!("CREATE TABLE p (a int) DISTRIBUTED {shape}")).await;
        for a in 1..=3 {
            owner.run(&format!("INSERT INTO p VALUES ({a})")).await;
        }
        loader.run("BEGIN; INSERT INTO p VALUES (50)").await;
        tokio::join!(owner.run("ALTER TABLE p ALTER a TYPE bigint USING look_up(a)"), commit_once_awaited(loader));
        assert_eq!(owner.rows("SELECT a FROM p ORDER BY a").await, ["1", "2", "3", "50"]);
        owner.run("DROP TABLE p").await;
    }
}

async fn a_copy_shows_an_old_snapshot_no_later_rows(other: &Session, old: &Session) {
    let setup = "DROP TABLE IF EXISTS book, a; CREATE TABLE book (id int, owner int, due numeric(9, 0)) PARTITION BY RANGE (id); \
                 CREATE TABLE a (owner int, id int, due numeric(9, 0)); INSERT INTO a VALUES (1, 1, 100)";
    let read = "SELECT sum(due) FROM a";
    for alter in [
        "ALTER TABLE a ADD PRIMARY KEY (id)",
        "ALTER TABLE a SET DISTRIBUTED REPLICATED; ALTER TABLE a SET DISTRIBUTED BY (id)",
        "ALTER TABLE a ALTER due TYPE numeric(20, 0)",
        "ALTER TABLE book ATTACH PARTITION a FOR VALUES FROM (0) TO (9)",
    ] {
        for (change, sum) in
            [("VACUUM a", "101"), ("INSERT INTO a VALUES (3, 3, 5)", "106"), ("DELETE FROM a WHERE id = 2", "100")]
        {
            other.run(setup).await;
            other.run("INSERT INTO a VALUES (1, 2, 1)").await;
            old.run(BEGIN).await;
            other.run(change).await;
            old.run(&format!("SAVEPOINT s; {alter}; ROLLBACK TO s")).await;
            assert_eq!(old.value(read).await, "101");
            old.run(&format!("{alter}; SAVEPOINT s")).await;
            match sum {
                "101" => assert_eq!(old.value(read).await, sum),
                _ => assert_fails(old, read, "40001").await,
            }
            old.run("ROLLBACK TO s; COMMIT").await;
            assert_eq!(old.value(read).await, sum, "{alter} after {change}");
        }
    }
    other.run(setup).await;
    old.run(BEGIN).await;
    other.run("UPDATE t SET n = 7 WHERE id = 1").await;
    assert_fails(old, "ALTER TABLE a ALTER id TYPE bigint USING look_up(id)", "40001").await;
    old.run("ROLLBACK").await;
}

async fn an_index_fails_no_older_writer(other: &Session, old: &Session) {
    for definition in ["CREATE INDEX by_n ON t (n)", "ALTER TABLE t CLUSTER ON t_pkey", "DROP INDEX by_n"] {
        old.run(BEGIN).await;
        other.run(definition).await;
        old.run("INSERT INTO t SELECT max(id) + 1, -1 FROM t; UPDATE t SET n = n + 1 WHERE id = 2; COMMIT").await;
    }
    assert_eq!(other.value("SELECT count(*) FROM t WHERE n = -1").await, "3");
    old.run(BEGIN).await;
    other.run("CREATE UNIQUE INDEX ON t (id, n)").await;
    assert_fails(old, "INSERT INTO t VALUES (0, 0)", "40001").await;
}
