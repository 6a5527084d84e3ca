//! Statements that commit apart from their transaction, and what an error says after them.

use testbed::{Reply, Session, Wire};

use crate::keys::{assert_fails, commit_once_awaited, two_sessions};

/// Sends statements by the extended protocol, with one Sync after them all. Returns the SQLSTATE if one fails.
async fn pipeline(wire: &mut Wire, statements: &[&str]) -> Option<String> {
    for sql in statements {
        wire.send('P', format!("\0{sql}\0\0\0").as_bytes()).await;
        wire.send('B', &[0; 8]).await;
        wire.send('E', &[0; 5]).await;
    }
    wire.send('S', &[]).await;
    wire.until_ready().await.into_iter().find_map(|reply| match reply {
        Reply::Error { code, .. } => Some(code),
        _ => None,
    })
}

#[tokio::test]
async fn no_statement_commits_anothers_transaction_and_no_error_hides_a_commit() {
    let (cluster, first, second) = two_sessions().await;
    let mut wire = Wire::connect(cluster.config().hosts[0].port, "").await;
    assert_eq!(pipeline(&mut wire, &["CREATE TEMP TABLE own (n int)"]).await, None);
    for (statements, state) in [
        (&["SET TRANSACTION READ ONLY", "COPY t FROM 'rows' (FILE_LOG files)"][..], Some("25001")),
        (&["CLUSTER t USING t_pkey", "SELECT 1 / 0"], Some("22012")),
        (&["CLUSTER t"], Some("42704")),
        (&["CLUSTER t USING t_pkey"], None),
        (&["SET TRANSACTION READ ONLY", "CLUSTER t", "DELETE FROM t"], Some("25006")),
        (&["SELECT 1", "DISCARD ALL"], Some("25001")),
        (&["TABLE own"], None),
        (&["DISCARD ALL", "DISCARD ALL", "TABLE own"], Some("42P01")),
    ] {
        assert_eq!(pipeline(&mut wire, statements).await.as_deref(), state, "{statements:?}");
    }
    assert_fails(&first, "DISCARD ALL; SELECT 1 / 0", "25001").await;
    a_conflict_after_a_commit_invites_no_retry(&first, &second).await;
}

async fn a_conflict_after_a_commit_invites_no_retry(other: &Session, client: &Session) {
    client.run("SET default_transaction_isolation = 'repeatable read'").await;
    for (sql, state) in [
        ("UPDATE t SET n = 1 WHERE id = 2; COMMIT; ?", "08007"),
        ("?", "40001"),
        ("DO 'BEGIN UPDATE t SET n = 1 WHERE id = 2; COMMIT; ROLLBACK; ?; END'", "08007"),
        ("DO 'BEGIN COMMIT; UPDATE t SET n = 1 WHERE id = 2; ROLLBACK; ?; END'", "40001"),
        ("SELECT 1; COMMIT; ?", "40001"),
    ] {
        client.run("BEGIN; UPDATE t SET n = 1 WHERE id = 3; COMMIT").await;
        other.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").await;
        let sql = sql.replace('?', "UPDATE t SET n = 0 WHERE id = 1");
        tokio::join!(assert_fails(client, &sql, state), commit_once_awaited(other));
    }
    let raise = "DO 'BEGIN UPDATE t SET n = 1 WHERE id = 2; COMMIT; RAISE serialization_failure; END'";
    assert_fails(client, raise, "40001").await;
}
