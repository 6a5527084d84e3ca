//! `examples/nightly`, run by psql during the close and through the loss of hosts.

use std::cell::Cell;
use std::path::Path;
use std::process::Stdio;

use testbed::{Cluster, Role};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::{LEDGERLINE, REPOSITORY, python};

const CLOSE: &str = "bench/robustness/close_amid_faults.py";

#[derive(Clone, Copy)]
enum Victim {
    /// A host that has no coordinator. Nothing may fail.
    Plain,
    /// The leader's host. The night may have to be run again.
    Leader,
}

/// Each with the step at which a host is killed.
const NIGHTS: [(&str, Option<(&str, Victim)>); 6] = [
    ("2025-01-30", None),
    ("2025-01-31", Some(("Reading the files", Victim::Plain))),
    ("2025-02-01", Some(("Merging", Victim::Plain))),
    ("2025-03-01", Some(("Merging", Victim::Leader))),
    ("2025-04-01", Some(("Summing up", Victim::Plain))),
    // Running a night twice changes nothing.
    ("2025-04-01", None),
];

/// Runs a file of the example on a standby. Returns what psql complained of, if it failed.
async fn psql(cluster: &Cluster, file: &str, night: &str, fault: Option<(&str, Victim)>) -> Result<(), String> {
    let status = cluster.await_health().await;
    let dsn = cluster.dsn_at(&status.one(Role::Standby).host, "ledgerline");
    let mut command = Command::new("psql");
    command.args(["-X", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", "-v", &format!("night={night}")]);
    command.args(["-f", &format!("{REPOSITORY}/examples/nightly/{file}"), &dsn]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut has_struck = false;
    while let Some(line) = lines.next_line().await.unwrap() {
        if let Some((_, victim)) = fault.filter(|(step, _)| line == *step) {
            let host = match victim {
                Victim::Plain => "h3",
                Victim::Leader => &status.one(Role::Coordinator).host,
            };
            status.on_host(host).kill();
            has_struck = true;
        }
    }
    let output = child.wait_with_output().await.unwrap();
    let complaints = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(has_struck, fault.is_some(), "{complaints}");
    if output.status.success() { Ok(()) } else { Err(complaints) }
}

async fn load_nights(cluster: &Cluster, folder: &Path) {
    psql(cluster, "schema.sql", "", None).await.unwrap();
    let folder = folder.to_str().unwrap();
    for (night, fault) in NIGHTS {
        python("examples/nightly/extract.py", &[folder, night]).await;
        let outcome = psql(cluster, "night.sql", night, fault).await;
        if fault.is_some() {
            cluster.up().await;
        }
        if let Err(complaints) = outcome {
            let may_fail = matches!(fault, Some((_, Victim::Leader)));
            assert!(may_fail && complaints.contains("ERROR:  40001"), "{night}: {complaints}");
            psql(cluster, "night.sql", night, None).await.unwrap();
        }
        python("crates/cli/tests/sql/nightly.py", &[&cluster.dsn(), folder]).await;
    }
}

#[tokio::test]
async fn the_nightly_example_is_right_during_the_close_while_hosts_are_lost() {
    let cluster = Cluster::reserve(LEDGERLINE, 4, 1).await;
    let folder = cluster.scratch("files");
    std::fs::create_dir(&folder).unwrap();
    cluster.try_up(&[&format!("--load-folder={}", folder.display())]).await.unwrap();
    let scratch = cluster.scratch("closebench").display().to_string();
    let options = format!("--dsn {} --cache {scratch} --record {scratch}.jsonl --rows 500000", cluster.dsn());
    let close = async |steps: &str| python(CLOSE, &format!("{steps} {options}").split(' ').collect::<Vec<_>>()).await;
    close("load --via sql").await;

    let is_over = Cell::new(false);
    let analysts = async {
        while !is_over.get() {
            let report = close("run check --decks 2 --clients 8").await;
            assert!(report.contains("\n0 wrong, 0 failed"), "{report}");
        }
    };
    let pipeline = async {
        load_nights(&cluster, &folder).await;
        is_over.set(true);
    };
    tokio::join!(analysts, pipeline);
    cluster.status().await.assert_within_memory_caps();
    crate::dump::assert_round_trips(&cluster, &[]).await;
}
