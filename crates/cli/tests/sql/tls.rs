//! Clients can verify whom they are talking to, whichever coordinator they dial.

use std::path::Path;
use std::process::Command;

use testbed::Cluster;

use crate::{LEDGERLINE, python};

fn make_secrets(config: &Path, flags: &[&str]) {
    let made = Command::new(LEDGERLINE).args(["secrets", "--config"]).arg(config).args(flags).output().unwrap();
    assert!(made.status.success(), "{made:?}");
}

#[tokio::test]
async fn verify_full_works_through_every_coordinator_with_a_certificate_that_was_issued_again() {
    let cluster = Cluster::reserve(LEDGERLINE, 3, 1).await;
    cluster.try_up(&["--tls", "--authentication"]).await.unwrap();
    cluster.down().await;
    let config = cluster.dir().join("cluster.toml");
    make_secrets(&config, &["--also-named=warehouse.example", "--also-named=elsewhere.example"]);
    // The first name must be kept, and the second refused.
    make_secrets(&config, &["--no-longer-named=Elsewhere.Example"]);
    cluster.up().await;

    // It is alike in all but its keys.
    std::fs::copy(cluster.dir().join("cluster.toml"), cluster.scratch("other.toml")).unwrap();
    make_secrets(&cluster.scratch("other.toml"), &[]);
    let [ours, theirs] =
        [cluster.dir().join("secrets"), cluster.scratch("secrets")].map(|dir| dir.display().to_string());
    python("crates/cli/tests/sql/with_tls.py", &[&cluster.dsn(), &ours, &theirs]).await;
    cluster.assert_nothing_panicked();
}
