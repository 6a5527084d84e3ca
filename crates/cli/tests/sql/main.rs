//! Tests of what clients get from a healthy cluster, most of them by comparison with a real PostgreSQL.

mod as_written;
mod attempts;
mod catalogs;
mod checkpoints;
mod clients;
mod close;
mod console;
mod ctid;
mod definitions;
mod drivers;
mod dump;
mod external;
mod feeds;
mod foreign_keys;
mod greenplum;
mod iceberg;
mod keys;
mod later_rows;
mod long_inserts;
mod memory;
mod narrow;
mod nightly;
mod outside;
mod own_commits;
mod partitions;
mod probes;
mod protocol;
mod reclamation;
mod replanning;
mod reuse;
mod rights;
mod row_locks;
mod row_security;
mod rules;
mod scripts;
mod sqllogictest;
mod tls;
mod transactions;
mod unread_rows;
mod warehouse_sql;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Runs a script in the Python environment that `scripts/test` makes, and returns what it printed.
async fn python(script: &str, arguments: &[&str]) -> String {
    python_in(".venv", script, arguments).await
}

async fn python_in(environment: &str, script: &str, arguments: &[&str]) -> String {
    let mut command = tokio::process::Command::new(format!("{REPOSITORY}/{environment}/bin/python"));
    command.current_dir(REPOSITORY).arg(script).args(arguments).kill_on_drop(true);
    let output = command.output().await.expect("scripts/test makes the Python environments");
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{script} failed:\n{printed}\n{}", String::from_utf8_lossy(&output.stderr));
    printed
}
