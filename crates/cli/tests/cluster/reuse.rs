//! Kept answers stay right while hosts are lost and added, and tables are restored.

use testbed::{Cluster, Session, eventually};

use crate::LEDGERLINE;

const TOTALS: &str = "SELECT n % 3, count(*), sum(n) FROM t GROUP BY 1 ORDER BY 1";

/// The first run may give a kept answer, and the second checks it.
async fn assert_is_right(session: &Session) -> Vec<String> {
    let mut answers = Vec::new();
    for mode in ["on", "check", "off"] {
        session.run(&format!("SET ledgerline.reuse = '{mode}'")).await;
        answers.push(session.rows(TOTALS).await);
    }
    assert!(answers.iter().all(|answer| *answer == answers[2]), "{answers:?}");
    answers.remove(0)
}

#[tokio::test]
async fn nothing_stale_is_given_after_a_failover_growth_or_a_restore() {
    let mut cluster = Cluster::reserve(LEDGERLINE, 5, 1).await;
    cluster.hosts = 4;
    let archive = cluster.scratch("archive").display().to_string();
    cluster.try_up(&["--archive", &archive]).await.unwrap();
    cluster.await_health().await;
    let reader = cluster.connect_at("h1").await;
    let writer = cluster.connect_at("h2").await;
    writer.run("CREATE TABLE t AS SELECT generate_series(1, 3000) AS n DISTRIBUTED BY (n)").await;
    cluster.ledgerline(&["backup"]).await.unwrap();
    let mut answers = vec![assert_is_right(&reader).await];
    let mut change = async |step: usize| {
        let delete = format!("DELETE FROM t WHERE n % 10 = {step}");
        eventually("a write commits", async || writer.try_rows(&delete).await.ok()).await;
        answers.push(assert_is_right(&reader).await);
        assert_ne!(answers[step - 1], answers[step]);
    };
    change(1).await;

    cluster.status().await.on_host("h3").kill();
    change(2).await;
    change(3).await;

    cluster.hosts = 5;
    cluster.up().await;
    change(4).await;
    cluster.ledgerline(&["rebalance", "--timeout=300"]).await.unwrap();
    change(5).await;

    cluster.ledgerline(&["backup"]).await.unwrap();
    cluster.ledgerline(&["archive", "stop"]).await.unwrap();
    change(6).await;
    writer.run("DROP TABLE t").await;
    cluster.ledgerline(&["restore", "--from", &archive, "--table", "t"]).await.unwrap();
    assert_eq!(assert_is_right(&reader).await, answers[5]);

    cluster.await_health().await;
    assert_is_right(&reader).await;
    let status = cluster.status().await;
    status.copies_of(0).pause();
    reader.run("SET ledgerline.reuse = on; SET statement_timeout = '1s'").await;
    eventually("a kept answer is refused without its segment", async || reader.try_rows(TOTALS).await.err()).await;
    status.copies_of(0).resume();
    cluster.assert_nothing_panicked();
}
