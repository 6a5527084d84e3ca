//! The outside suites that `bench/` runs, each on a default cluster, at a size that suits a test.

use std::io::{Write, stderr};

use testbed::Cluster;

use crate::{LEDGERLINE, python};

/// `scripts/test` fills it while the tests are being compiled.
const TPC_CACHE: &str = "target/tmp/tpc";

async fn bench(script: &str, options: &str) -> String {
    let reserved = Cluster::reserve(LEDGERLINE, 4, 2).await;
    let (port, dir) = (reserved.port().to_string(), reserved.dir().display().to_string());
    let mut arguments = vec!["--ledgerline", LEDGERLINE, "--port", &port, "--dir", &dir];
    arguments.extend(options.split(' '));
    python(script, &arguments).await
}

#[tokio::test]
async fn tpch_at_scale_one_gives_postgresqls_answers() {
    let report = bench("bench/benchmarks/tpc.py", &format!("tpch --scale 1 --repeats 1 --cache {TPC_CACHE}")).await;
    assert!(report.contains("22 of 22 answers are PostgreSQL's"), "{report}");
}

#[tokio::test]
async fn tpcds_at_scale_one_gives_postgresqls_answers() {
    let report = bench("bench/benchmarks/tpc.py", &format!("tpcds --scale 1 --repeats 1 --cache {TPC_CACHE}")).await;
    assert!(report.contains("99 of 99 answers are PostgreSQL's"), "{report}");
}

#[tokio::test]
async fn sqlsmith_and_garbage_on_every_port_harm_no_process() {
    let report = bench("bench/robustness/attack.py", "--statements 3000").await;
    assert!(report.contains("\n3000 statements and ") && report.ends_with("\n0 faults\n"), "{report}");
}

#[tokio::test]
async fn sqlsmith_and_garbage_harm_no_process_behind_passwords_and_tls() {
    let report = bench("bench/robustness/attack.py", "--statements 1000 --secure").await;
    assert!(report.contains("\n1000 statements and ") && report.ends_with("\n0 faults\n"), "{report}");
}

/// The faults that catch the planted bugs of `docs/promises.md`, and one of each other family.
#[tokio::test]
async fn clients_records_keep_the_promises_under_faults() {
    const FAULTS: &str = "ahead_of|stale_copy|half_sent|both_copies|leader both ways|plain failing|leader empty|\
        everything old|leader flushes|backfill source$|pause_host leader|slow_log";
    assert_promises_kept(21, &["--only", FAULTS]).await;
}

#[tokio::test]
async fn so_they_do_when_a_relay_fails_with_rows_in_hand() {
    assert_promises_kept(6, &["--grid-width", "3", "--only", "relay_fails (select|insert) (killed|paused|cut off)"])
        .await;
}

#[tokio::test]
async fn a_leader_whose_network_or_disk_is_degraded_gives_up_the_leadership_and_its_roles() {
    assert_promises_kept(2, &["--only", "degraded_host leader (outgoing|disk)"]).await;
}

#[tokio::test]
async fn nothing_waits_for_a_peer_that_has_vanished_and_no_write_is_lost_as_roles_go_home() {
    if has_namespaces() {
        let report = python("bench/robustness/faults", &["--ledgerline", LEDGERLINE, "--stalls", "."]).await;
        assert!(report.contains("\n13 scenarios\n") && report.ends_with(" 0 problems\n"), "{report}");
    }
}

fn has_namespaces() -> bool {
    let probe = std::process::Command::new("unshare").args(["--map-root-user", "--net", "--mount", "true"]).status();
    let is_allowed = probe.is_ok_and(|status| status.success());
    if !is_allowed {
        // The cluster tests' random faults need no namespaces, and still run.
        #[expect(clippy::explicit_write, reason = "the harness would swallow `eprintln!`")]
        writeln!(stderr(), "SKIPPED bench/robustness/faults: this machine does not allow user namespaces").unwrap();
    }
    is_allowed
}

/// Each of its two clusters ends with one more fault, the loss of every primary.
async fn assert_promises_kept(faults: usize, choice: &[&str]) {
    if !has_namespaces() {
        return;
    }
    let options = ["--ledgerline", LEDGERLINE, "--faults", &faults.to_string(), "--clusters", "2"];
    let report = python("bench/robustness/faults", &[&options, choice].concat()).await;
    assert!(report.ends_with(&format!("\n{} faults, 0 problems\n", faults + 2)), "{report}");
}
