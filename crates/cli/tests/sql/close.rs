//! The month-end close of `bench/`, at a size that suits a test: every answer is checked against DuckDB's.

use testbed::Cluster;

use crate::{LEDGERLINE, python};

async fn close(hosts: u16, segments_per_host: u16, options: &str) -> Cluster {
    let cluster = Cluster::start(LEDGERLINE, hosts, segments_per_host).await;
    let (before, scratch) = (cluster.status().await, cluster.scratch("closebench").display().to_string());
    let dsn = cluster.dsn();
    let arguments =
        format!("load run check --dsn {dsn} --cache {scratch} --record {scratch}.jsonl --decks 2 {options}");
    let report = python("bench/workloads/closebench.py", &arguments.split(' ').collect::<Vec<_>>()).await;
    assert!(report.contains("\n0 wrong, 0 failed, 0 retries\n"), "{report}");
    before.assert_within_memory_caps();
    cluster.assert_nothing_panicked();
    cluster
}

#[tokio::test]
async fn the_close_is_right_when_loaded_by_copy() {
    close(4, 2, "--rows 3000000 --via copy --clients 40 --idle-sessions 260").await;
}

#[tokio::test]
async fn the_close_is_right_when_generated_in_place() {
    close(4, 2, "--rows 3000000 --via sql --clients 8 --seed 2 --draw 2").await;
}

#[tokio::test]
async fn the_close_is_right_on_three_segments() {
    close(3, 1, "--rows 1000000 --via sql --clients 8 --seed 3 --draw 3").await;
}

#[tokio::test]
async fn the_close_is_right_on_twenty_four_segments() {
    close(6, 4, "--rows 1000000 --via copy --clients 8 --seed 4 --draw 4").await;
}

#[tokio::test]
async fn on_thirty_nine_segments_the_close_is_right_and_the_checks_of_a_wide_cluster_hold() {
    let cluster = close(13, 3, "--rows 2000000 --via sql --clients 8 --seed 5 --draw 5").await;
    let dir = cluster.dir().display().to_string();
    python("bench/benchmarks/wide.py", &["--dir", &dir, "--ledgerline", LEDGERLINE]).await;
}

#[tokio::test]
async fn the_demo_gets_the_same_answers_after_killing_a_host() {
    let ports = Cluster::reserve(LEDGERLINE, 4, 2).await;
    let mut demo = tokio::process::Command::new(LEDGERLINE);
    let output = demo.args(["demo", "--rows=300000", &format!("--port={}", ports.port())]).output().await.unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{printed}\n{}", String::from_utf8_lossy(&output.stderr));
    assert!(printed.contains("all 100 answers are the same") && printed.contains("psql \"postgresql://"), "{printed}");
    assert!(printed.contains(&format!("http://127.0.0.1:{}", ports.port() + 3)), "{printed}");
}
