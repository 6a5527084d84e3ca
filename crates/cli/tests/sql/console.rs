//! The web console, in a real browser, and its metrics, read by Prometheus's own parser.

use testbed::Cluster;

use crate::{LEDGERLINE, python};

async fn visit(script: &str, flags: &[&str]) {
    let cluster = Cluster::reserve(LEDGERLINE, 4, 1).await;
    cluster.try_up(flags).await.unwrap();
    cluster.await_health().await;
    python(&format!("crates/cli/tests/sql/{script}.py"), &[LEDGERLINE, &cluster.dir().display().to_string()]).await;
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn the_console_shows_cancels_resists_other_sites_and_outlives_the_leader() {
    visit("with_chromium", &[]).await;
}

#[tokio::test]
async fn so_it_does_behind_passwords_and_tls() {
    visit("with_chromium", &["--authentication", "--tls"]).await;
}

#[tokio::test]
async fn the_console_tells_the_truth() {
    visit("console_truth", &[]).await;
}
