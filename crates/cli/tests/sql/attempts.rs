//! What becomes of an attempt at a write that does not count.

use testbed::Session;

use crate::keys::{assert_fails, await_a_waiter, commit_once_awaited, two_sessions};

/// Each fails while row 1 has an `n` of 0, and succeeds once that is 100.
const FAIL_ON_ZERO: [&str; 7] = [
    "INSERT INTO ? AS s VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 1000 / s.n",
    "INSERT INTO ? AS s SELECT id, 0 FROM t WHERE id = 1 ON CONFLICT (id) DO UPDATE SET n = (SELECT 1000 / s.n FROM t WHERE id = s.id)",
    "INSERT INTO ? AS s VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = 10 WHERE 1000 / s.n = 10",
    "UPDATE ? SET n = n / 10 WHERE id = 1 RETURNING 1000 / n",
    "WITH u AS (UPDATE ? SET n = n / 10 WHERE id = 1 RETURNING n) INSERT INTO log SELECT 1000 / n FROM u",
    "WITH d AS (DELETE FROM ? WHERE id = 1 RETURNING n) INSERT INTO ? SELECT 1, 1000 / n FROM d",
    "DELETE FROM ? WHERE id = 1 RETURNING 1000 / n; INSERT INTO ? VALUES (1, 10)",
];

#[tokio::test]
async fn an_error_stands_only_if_its_rows_can_be_locked_as_they_were() {
    let (_cluster, first, second) = two_sessions().await;
    first.run("CREATE TABLE log (n int)").await;
    for (table, shape) in [
        ("hashed", ""),
        ("copied", "DISTRIBUTED REPLICATED"),
        ("parted", "PARTITION BY RANGE (id) (START (0) END (4) EVERY (2))"),
    ] {
        first.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY, n int) {shape}")).await;
        first.run(&format!("INSERT INTO {table} VALUES (0, 0), (1, 0)")).await;
        let raise = |id| format!("BEGIN; UPDATE {table} SET n = 100 WHERE id = {id}");
        for sql in FAIL_ON_ZERO.map(|sql| sql.replace('?', table)) {
            first.run(&raise(0)).await;
            assert_fails(&second, &sql, "22012").await;
            first.run(&format!("ROLLBACK; {}", raise(1))).await;
            tokio::join!(assert_fails(&second, &sql, "22012"), roll_back_once_awaited(&first));
            first.run(&raise(1)).await;
            tokio::join!(second.run(&sql), commit_once_awaited(&first));
            assert_eq!(first.value(&format!("SELECT n FROM {table} WHERE id = 1")).await, "10", "{sql}");
            let reset = format!("UPDATE {table} SET n = 0 WHERE id = 1");
            first.run(&reset).await;
            first.run(&raise(1)).await;
            let old = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}");
            tokio::join!(assert_fails(&second, &old, "40001"), commit_once_awaited(&first));
            second.run(&format!("ROLLBACK; {reset}")).await;
        }
        first.run(&format!("BEGIN; INSERT INTO {table} VALUES (2, 99)")).await;
        let sql = format!(
            "INSERT INTO {table} AS s VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET n = s.n + 1 RETURNING 1000 / n"
        );
        assert_eq!(tokio::join!(second.value(&sql), commit_once_awaited(&first)).0, "10");
    }
    first.run("BEGIN; DELETE FROM t WHERE id = 4").await;
    let twice = "MERGE INTO t USING (VALUES (4), (4)) s (i) ON id = i WHEN MATCHED THEN UPDATE SET n = 1";
    tokio::join!(second.run(twice), commit_once_awaited(&first));
}

async fn roll_back_once_awaited(session: &Session) {
    await_a_waiter(session).await;
    session.run("ROLLBACK").await;
}
