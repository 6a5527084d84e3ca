//! Runs each file of `scripts/` on Ledgerline and on PostgreSQL, and compares the answers.
//!
//! A script is plain SQL, so a new test costs only its statements. Each ends with `;` at the end of a line, outside
//! quotes. PostgreSQL gets it without its DISTRIBUTED clause, and without NOT ENFORCED. After `-- expect: CODE`, a statement
//! goes to Ledgerline alone, and must fail with that SQLSTATE, or after `-- expect: true` give just that value.
//! Each script has a schema of its own. `SCRIPT=name` picks some by name.
//!
//! Those in `scripts/regressions/` are mended bugs. They take turns at one database, which is emptied after each, so they
//! may use `public` and make roles. They must agree with PostgreSQL to the last digit.

use std::path::PathBuf;

use futures::StreamExt;
use testbed::{Cluster, Postgres, Reply, RoundTrip, Session, Wire, difference, exact_difference, view_round_trip};

use crate::{LEDGERLINE, dump};

const SCRIPTS_AT_ONCE: usize = 4;

/// What the scripts leave behind must also survive a dump.
#[tokio::test]
async fn every_script_gives_postgresqls_answers() {
    let (cluster, postgres) = run_scripts(4, 2, "").await;
    dump::assert_round_trips(&cluster, &dump::unrestorable_schemas(&postgres).await).await;
}

#[tokio::test]
async fn every_regression_gives_exactly_postgresqls_answers() {
    let (cluster, postgres) = tokio::join!(Cluster::start(LEDGERLINE, 4, 2), Postgres::start());
    let mut failures = Vec::new();
    for (name, script) in scripts_in("scripts/regressions") {
        let ours = Wire::connect(cluster.config().hosts[0].port, "-c statement_timeout=60s").await;
        let reference = Wire::connect(postgres.port(), "-c statement_timeout=60s").await;
        failures.extend(run_script(&name, &script, ours, reference, Queries::Exactly).await);
        tokio::join!(empty_database(cluster.dsn()), empty_database(postgres.dsn()));
    }
    assert_all_is_well(&cluster, &failures).await;
}

/// The scripts run side by side, and the two servers see their statements in different orders. So a script that finds
/// another's table in a catalog would get different answers, but only now and then.
#[test]
fn a_script_that_looks_up_a_name_in_a_catalog_keeps_to_its_own_schema() {
    let name_columns = ["relname", "conname", "attname", "proname", "tablename", "viewname", "indexname", "table_name"];
    let scopes = ["namespace", "schema", "::reg", "_is_visible"];
    for path in script_paths().filter(|path| path.parent().unwrap().ends_with("scripts")) {
        for sql in std::fs::read_to_string(&path).unwrap().to_lowercase().split(";\n") {
            let compares = |column| ["=", "like", "~", "in"].iter().any(|to| sql.contains(&format!("{column} {to} ")));
            let is_scoped = scopes.iter().any(|scope| sql.replace("information_schema", "").contains(scope));
            assert!(is_scoped || !name_columns.iter().any(compares), "{} reads every schema: {sql}", path.display());
        }
    }
}

/// Drops every schema and role that a script can have made.
async fn empty_database(dsn: String) {
    let session = Session::open(&dsn).await.unwrap();
    let schemas =
        "SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname = 'public' OR oid >= 16384 AND nspname !~ '^pg_'";
    for schema in session.rows(schemas).await {
        session.run(&format!("DROP SCHEMA {schema} CASCADE")).await;
    }
    let roles = "SELECT quote_ident(rolname) FROM pg_roles WHERE rolname <> current_user AND rolname !~ '^pg_'";
    for role in session.rows(roles).await {
        session.run(&format!("DROP OWNED BY {role}; DROP ROLE {role}")).await;
    }
    session.run("CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC").await;
}

#[tokio::test]
async fn so_it_does_with_spilling_forced_and_the_smallest_motion_buffers() {
    run_scripts(3, 1, "-c ledgerline.force_spill=on -c ledgerline.motion_buffer_bytes=1").await;
}

/// The other modes use AVX-512 if the processor has it.
#[tokio::test]
async fn so_it_does_with_every_motion_forced_and_no_broadcast_or_avx512() {
    let mut cluster = Cluster::reserve(LEDGERLINE, 5, 1).await;
    cluster.environment.push(("LEDGERLINE_AVX512", "off".to_owned()));
    run_scripts_on(cluster, "-c ledgerline.force_motions=on -c ledgerline.broadcast=off", Queries::AsWritten).await;
}

#[tokio::test]
async fn so_it_does_with_every_motion_relayed_through_a_ragged_grid() {
    run_scripts(4, 2, "-c ledgerline.grid_width=3 -c ledgerline.motion_buffer_bytes=16384").await;
}

#[tokio::test]
async fn so_it_does_with_batches_reencoded_between_operators() {
    let seed = std::env::var("REENCODE_SEED").unwrap_or_else(|_| "1".to_owned());
    run_scripts(3, 1, &format!("-c ledgerline.reencode={seed}")).await;
}

#[tokio::test]
async fn so_it_does_with_every_rule_disabled() {
    run_scripts(3, 1, "-c ledgerline.disabled_rules=all").await;
}

#[tokio::test]
async fn so_it_does_with_every_statement_probed_for_empty_inputs() {
    run_scripts(2, 1, "-c ledgerline.force_probes=on").await;
}

#[tokio::test]
async fn so_it_does_with_every_read_sent_to_the_mirrors() {
    run_scripts(3, 1, "-c ledgerline.force_mirrors=on").await;
}

#[tokio::test]
async fn so_it_does_with_every_query_planned_again_from_its_true_sizes() {
    run_scripts(3, 1, "-c ledgerline.force_replanning=on -c ledgerline.force_motions=on").await;
}

#[tokio::test]
async fn so_it_does_with_every_result_interrupted_and_resumed() {
    run_scripts(3, 1, "-c ledgerline.force_resumption=on").await;
}

#[tokio::test]
async fn so_it_does_with_every_first_attempt_thrown_away() {
    run_scripts(3, 1, "-c ledgerline.force_retries=on").await;
}

#[tokio::test]
async fn so_it_does_with_every_aggregate_checkpointed_and_interrupted() {
    let options = "-c ledgerline.force_checkpoints=on -c ledgerline.file_rows=50 -c ledgerline.grid_width=2";
    run_scripts(3, 1, options).await;
}

#[tokio::test]
async fn so_it_does_with_every_scan_jumping_about_and_evicting() {
    run_scripts(2, 1, "-c ledgerline.force_cold_scans=on -c ledgerline.file_rows=50").await;
}

#[tokio::test]
async fn each_query_does_as_a_view_after_renames_and_when_remade_from_its_definition() {
    run_scripts_on(Cluster::reserve(LEDGERLINE, 2, 1).await, "", Queries::AlsoAsViews).await;
}

#[derive(Clone, Copy, PartialEq)]
enum Queries {
    AsWritten,
    AlsoAsViews,
    /// As written, and compared to the last digit.
    Exactly,
}

#[tokio::test]
async fn so_it_does_with_every_table_on_only_some_of_the_segments_and_answers_reused() {
    run_scripts(5, 1, "-c ledgerline.table_segments=3").await;
}

#[tokio::test]
async fn so_it_does_with_tables_of_several_partitions_and_kept_answers_checked() {
    run_scripts(2, 1, "-c ledgerline.table_partitions=6 -c ledgerline.reuse=check").await;
}

async fn run_scripts(hosts: u16, segments_per_host: u16, options: &str) -> (Cluster, Postgres) {
    run_scripts_on(Cluster::reserve(LEDGERLINE, hosts, segments_per_host).await, options, Queries::AsWritten).await
}

/// The cluster is only reserved.
async fn run_scripts_on(cluster: Cluster, options: &str, queries: Queries) -> (Cluster, Postgres) {
    let ((), postgres) = tokio::join!(cluster.up(), Postgres::start());
    cluster.await_health().await;
    let scripts = scripts_in("scripts");
    let run = async |(name, script): (String, String)| {
        let schema = format!("-c search_path=script_{name}");
        // The scripts are shared among the coordinators, so most run on a standby.
        let port = cluster.config().hosts[name.len() % cluster.config().hosts.len().min(3)].port;
        let ours = Wire::connect(port, &format!("{schema} -c statement_timeout=120s {options}")).await;
        let script = format!("CREATE SCHEMA script_{name};\n{script}");
        run_script(&name, &script, ours, Wire::connect(postgres.port(), &schema).await, queries).await
    };
    let failures: Vec<_> = futures::stream::iter(scripts).map(run).buffer_unordered(SCRIPTS_AT_ONCE).collect().await;
    assert_all_is_well(&cluster, &failures.concat()).await;
    (cluster, postgres)
}

fn script_paths() -> impl Iterator<Item = PathBuf> {
    let root = glob::Pattern::escape(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sql"));
    glob::glob(&format!("{root}/scripts/**/*.sql")).unwrap().map(Result::unwrap)
}

/// The names and texts of the scripts in a folder that `SCRIPT` picks.
fn scripts_in(folder: &str) -> Vec<(String, String)> {
    let wanted = std::env::var("SCRIPT").unwrap_or_default();
    let picked: Vec<_> =
        script_paths().filter(|path| path.file_name().unwrap().to_string_lossy().contains(&wanted)).collect();
    assert!(!picked.is_empty(), "there is no such script");
    let read = |path: PathBuf| {
        (path.file_stem().unwrap().to_string_lossy().into_owned(), std::fs::read_to_string(&path).unwrap())
    };
    picked.into_iter().filter(|path| path.parent().unwrap().ends_with(folder)).map(read).collect()
}

async fn assert_all_is_well(cluster: &Cluster, failures: &[String]) {
    assert!(failures.is_empty(), "{} statements differ:\n\n{}", failures.len(), failures.join("\n\n"));
    cluster.assert_nothing_panicked();
    cluster.status().await.assert_within_memory_caps();
}

async fn run_script(name: &str, script: &str, mut ours: Wire, mut reference: Wire, queries: Queries) -> Vec<String> {
    let (mut failures, mut sql, mut expected_code) = (Vec::new(), String::new(), None);
    let mut round_trips = 0;
    let difference = if queries == Queries::Exactly { exact_difference } else { difference };
    for (number, line) in script.lines().enumerate() {
        if line.trim_start().starts_with("--") {
            expected_code = line.strip_prefix("-- expect: ").or(expected_code);
            continue;
        }
        sql = format!("{sql}{line}\n");
        let is_in_quotes = sql.replace("\\'", "").matches('\'').count() % 2 == 1 && sql.matches('\'').count() % 2 == 1;
        if !line.trim_end().ends_with(';') || is_in_quotes || sql.matches("$$").count() % 2 == 1 {
            continue;
        }
        let sql = std::mem::take(&mut sql);
        let got = ours.query(&sql).await;
        let problem = match expected_code.take() {
            Some("true") => {
                let rows: Vec<_> =
                    got.iter().filter(|reply| matches!(reply, Reply::Row(_) | Reply::Error { .. })).collect();
                (rows != [&Reply::Row(vec![Some(b"t".to_vec())])]).then(|| format!("expected true, got {got:?}"))
            }
            Some(expected) => {
                let is_expected =
                    |reply: &Reply| matches!(reply, Reply::Error { code, .. } if expected.starts_with(code));
                (!got.iter().any(is_expected)).then(|| format!("expected {expected}, got {got:?}"))
            }
            // PostgreSQL may time out too, and that is no agreement. A script may raise that error by its name, though.
            None if !sql.contains("query_canceled")
                && got.iter().any(|reply| matches!(reply, Reply::Error { code, .. } if code == "57014")) =>
            {
                Some("Ledgerline timed out".to_owned())
            }
            None => match difference(
                &sql,
                &reference.query(&without_distribution(&sql).replace(" NOT ENFORCED", "")).await,
                &got,
            ) {
                None if queries == Queries::AlsoAsViews && can_be_view(&sql, &mut reference).await => {
                    match view_round_trip(&mut ours, &mut reference, &sql, &sql).await {
                        RoundTrip::Skipped => None,
                        RoundTrip::Agreed => {
                            round_trips += 1;
                            None
                        }
                        RoundTrip::Differed(how) => Some(how),
                    }
                }
                problem => problem,
            },
        };
        failures.extend(problem.map(|problem| format!("{name}.sql:{number}: {}\n{problem}", sql.trim())));
    }
    assert!(sql.trim().is_empty(), "{name}.sql ends in the middle of a statement: {sql}");
    if queries == Queries::AlsoAsViews {
        println!("{name}.sql: {round_trips} queries made the round trip as views");
    }
    failures
}

/// Whether it is a single query that a rollback would undo, and the script is not in a transaction of its own.
async fn can_be_view(sql: &str, reference: &mut Wire) -> bool {
    let is_query = ["SELECT", "WITH", "VALUES", "TABLE", "("].iter().any(|start| sql.trim_start().starts_with(start));
    let is_outside = Reply::Row(vec![Some(b"t".to_vec())]);
    is_query
        && sql.matches(';').count() == 1
        && reference.query("SELECT now() = statement_timestamp()").await.contains(&is_outside)
}

pub fn without_distribution(sql: &str) -> String {
    let upper = sql.to_ascii_uppercase();
    let Some(start) = upper.find(" DISTRIBUTED ").or(upper.find("\nDISTRIBUTED ")) else { return sql.to_owned() };
    let ends = ["REPLICATED", "RANDOMLY", ")"].iter().filter_map(|end| Some(upper[start..].find(end)? + end.len()));
    format!("{}{}", &sql[..start], without_distribution(&sql[start + ends.min().unwrap_or(1)..]))
}
