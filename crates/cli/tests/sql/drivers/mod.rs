//! Drivers and tools. Each has a program that prints what it sees, which must be what it sees of PostgreSQL.

use std::process::Stdio;
use std::time::Duration;

use itertools::Itertools;
use testbed::{Cluster, Postgres, Role};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::{LEDGERLINE, REPOSITORY, python, python_in};

const PROGRAMS: &str = "crates/cli/tests/sql/drivers";
/// `scripts/test` puts it there.
const JDBC_DRIVER: &str = "target/postgresql-42.7.15.jar";
/// And makes this Python environment for dbt and SQLMesh, which want other versions of some libraries than `.venv` has.
const TRANSFORMERS: &str = "target/transformers";
/// And this one for pgAdmin and pyodbc.
const DESKTOP: &str = "target/desktop";

fn java(program: &str, dsn: &str, options: &str) -> Command {
    let (user, address) = dsn.trim_start_matches("postgresql://").split_once('@').unwrap();
    let address = address.split('?').next().unwrap();
    java_with_url(program, &format!("jdbc:postgresql://{address}?user={user}{options}"))
}

fn java_with_url(program: &str, url: &str) -> Command {
    let mut command = Command::new("java");
    command.current_dir(REPOSITORY).args([
        "-Dfile.encoding=UTF-8",
        "-Duser.timezone=America/New_York",
        "-cp",
        JDBC_DRIVER,
    ]);
    command.arg(format!("{PROGRAMS}/{program}")).arg(url);
    command.kill_on_drop(true);
    command
}

async fn printed_by(command: &mut Command) -> String {
    let output = command.output().await.expect("scripts/test installs the program");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn assert_sees_the_same_of_both(transcript: impl AsyncFn(&str) -> String) {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 3, 1), Postgres::start());
    let (ours, reference) = (cluster.dsn(), postgres.dsn());
    let (got, expected) = tokio::join!(transcript(&ours), transcript(&reference));
    let different = got.lines().zip(expected.lines()).filter(|(got, expected)| got != expected);
    let report = different.map(|(got, expected)| format!("Ledgerline: {got}\nPostgreSQL: {expected}")).join("\n");
    assert!(got == expected, "the transcripts differ:\n{report}");
    cluster.assert_nothing_panicked();
}

#[tokio::test]
async fn jdbc_batches_prepares_fetches_and_reads_metadata() {
    assert_sees_the_same_of_both(async |dsn| printed_by(&mut java("Jdbc.java", dsn, "")).await).await;
}

#[tokio::test]
async fn adbc_copies_arrow_both_ways_and_lists_objects() {
    assert_sees_the_same_of_both(async |dsn| python(&format!("{PROGRAMS}/with_adbc.py"), &[dsn]).await).await;
}

#[tokio::test]
async fn dbt_merges_a_model_and_a_snapshot_night_after_night() {
    assert_sees_the_same_of_both(async |dsn| python_in(TRANSFORMERS, &format!("{PROGRAMS}/with_dbt.py"), &[dsn]).await)
        .await;
}

#[tokio::test]
async fn sqlmesh_keeps_its_state_applies_plans_and_runs() {
    let program = format!("{PROGRAMS}/with_sqlmesh.py");
    assert_sees_the_same_of_both(async |dsn| python_in(TRANSFORMERS, &program, &[dsn]).await).await;
}

#[tokio::test]
async fn pgadmin_browses_a_schema_and_edits_rows() {
    let program = format!("{PROGRAMS}/with_pgadmin.py");
    assert_sees_the_same_of_both(async |dsn| python_in(DESKTOP, &program, &[dsn]).await).await;
}

#[tokio::test]
async fn odbc_finds_keys_and_indexes() {
    let program = format!("{PROGRAMS}/with_odbc.py");
    assert_sees_the_same_of_both(async |dsn| python_in(DESKTOP, &program, &[dsn]).await).await;
}

#[tokio::test]
async fn libpq_gets_the_fields_of_errors_its_own_encoding_and_what_duckdb_asks_for() {
    let run = async |program, dsn: &str| python(&format!("{PROGRAMS}/{program}"), &[dsn]).await;
    assert_sees_the_same_of_both(async |dsn| run("with_libpq.py", dsn).await + &run("like_duckdb.py", dsn).await).await;
}

#[tokio::test]
async fn sequelize_syncs_its_models_and_reads_its_errors() {
    assert_sees_the_same_of_both(async |dsn| {
        let address: tokio_postgres::Config = dsn.split('?').next().unwrap().parse().unwrap();
        let mut node = Command::new("node");
        node.current_dir(REPOSITORY).env("NODE_PATH", "target/sequelize/node_modules");
        node.args([&format!("{PROGRAMS}/with_sequelize.js"), "127.0.0.1", &address.get_ports()[0].to_string()]);
        printed_by(node.args(address.get_user()).args(address.get_dbname()).kill_on_drop(true)).await
    })
    .await;
}

#[tokio::test]
async fn jdbc_finds_the_next_coordinator_by_its_url_and_loses_no_commit() {
    /// The minute in which service resumes, and as long again for a busy machine to finish the batches.
    const TIMEOUT: Duration = Duration::from_secs(120);
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    let status = cluster.status().await;
    let leader = &status.one(Role::Coordinator).host;
    let config = cluster.config();
    let url = config.jdbc_url() + "&targetServerType=primary";
    let (_, options) = url.rsplit_once('/').unwrap();
    // One writer begins on each coordinator, so one loses its connection and the others only their leader.
    let mut writers = Vec::new();
    for (number, coordinator) in config.coordinator_ids().enumerate() {
        let first_url = format!("jdbc:postgresql://{}/{options}", config.sql_address(coordinator));
        let mut command = java_with_url("JdbcFailover.java", &url);
        command.arg(first_url).arg(format!("entry_{number}"));
        let mut writer = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("java");
        let said = BufReader::new(writer.stdout.take().unwrap()).lines();
        writers.push((writer, said));
    }
    for (_, said) in &mut writers {
        assert_eq!(said.next_line().await.unwrap().as_deref(), Some("writing"));
    }
    status.on_host(leader).kill();
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    for (writer, _) in &mut writers {
        writer.stdin.as_mut().unwrap().write_all(b"killed\n").await.unwrap();
    }
    for (_, said) in &mut writers {
        let verdict = tokio::time::timeout_at(deadline, said.next_line()).await.expect("the writer gets through again");
        assert_eq!(verdict.unwrap().as_deref(), Some("lost: []"));
    }
    cluster.assert_nothing_panicked();
}
