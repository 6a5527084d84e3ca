//! The SQL behind the page. Each row becomes a JSON object, whose values are the text that `psql` would show.
//!
//! Invariant: nothing of a visitor's but a number is ever put into a statement, and every answer is of bounded size.

use std::collections::HashSet;

use model::config::ClusterConfig;
use model::version::{self, FormatVersion};
use serde_json::{Value, json};
use tokio_postgres::SimpleQueryRow;

use crate::database::{APPLICATION_NAME, Session};
use crate::routes::Refusal;

const MAX_QUERIES: usize = 300;
const MAX_EVENTS: usize = 100;

pub(crate) async fn select(session: &Session, sql: &str) -> Result<Value, Refusal> {
    let object = |row: &SimpleQueryRow| -> Value {
        row.columns().iter().enumerate().map(|(position, column)| (column.name(), row.get(position))).collect()
    };
    Ok(session.rows(sql).await?.iter().map(object).collect())
}

pub(crate) async fn overview(session: &Session, config: &ClusterConfig) -> Result<Value, Refusal> {
    let queries = format!(
        "SELECT query_id, usename, state, progress, elapsed_ms, queued_ms, memory_bytes, spill_bytes, sqlstate,
                left(query, 300) AS query
         FROM pg_catalog.gp_stat_queries WHERE application_name <> '{APPLICATION_NAME}'
         ORDER BY query_end DESC NULLS FIRST, query_id LIMIT {MAX_QUERIES}"
    );
    let history = format!(
        "SELECT extract(epoch FROM time) AS time, content, hostname, event
         FROM pg_catalog.gp_configuration_history ORDER BY number DESC LIMIT {MAX_EVENTS}"
    );
    let locks = format!(
        "SELECT pid, usename, datname, locktype, relation::regclass, mode, granted, left(query, 300) AS query,
                CASE WHEN NOT granted THEN array_to_string(pg_blocking_pids(pid), ', ') END AS blockers
         FROM pg_catalog.pg_locks LEFT JOIN pg_catalog.pg_stat_activity USING (pid) ORDER BY granted, pid LIMIT {MAX_EVENTS}"
    );
    let archive = "SELECT *, extract(epoch FROM archived_until) AS until FROM pg_catalog.gp_stat_archive";
    let moves = format!("SELECT * FROM pg_catalog.gp_pending_moves ORDER BY state, object LIMIT {MAX_EVENTS}");
    // An upgraded cluster cannot list its locks until its version is raised.
    let locks = if version::allows(FormatVersion::V4) { select(session, &locks).await? } else { Value::Null };
    let processes = select(session, "SELECT * FROM pg_catalog.gp_segment_configuration").await?;
    Ok(json!({
        "user": select(session, "SELECT current_user").await?[0]["current_user"],
        "hosts": hosts_in_use(config, &processes),
        "consoles": config.coordinator_ids().map(|id| config.console_url(id)).collect::<Value>(),
        "processes": processes,
        "queries": select(session, &queries).await?,
        "history": select(session, &history).await?,
        "locks": locks,
        "archive": select(session, archive).await?,
        "moves": select(session, &moves).await?,
    }))
}

/// The hosts that have a coordinator or a copy, whether it is up or down. A retired host has neither.
fn hosts_in_use(config: &ClusterConfig, processes: &Value) -> Value {
    let rows = processes.as_array().into_iter().flatten();
    let in_use: HashSet<_> = rows.filter_map(|process| process["hostname"].as_str()).collect();
    config.hosts.iter().map(|host| host.name.as_str()).filter(|name| in_use.contains(name)).collect()
}

/// The query behind a page of records. The history and the audit come newest first, so only their ends are read.
pub(crate) fn records_query(page: &str) -> Option<String> {
    let rows = match page {
        "statements" => format!(
            "extract(epoch FROM query_start) AS time, usename, datname, state, sqlstate, elapsed_ms, rows, spill_bytes,
                left(plan, 8000) AS plan
             FROM pg_catalog.gp_query_history WHERE application_name <> '{APPLICATION_NAME}'"
        ),
        "totals" => String::from(
            "pg_get_userbyid(userid) AS usename, calls, total_exec_time, mean_exec_time, max_exec_time, rows,
                8192 * temp_blks_written AS spill_bytes
             FROM pg_catalog.pg_stat_statements ORDER BY total_exec_time DESC",
        ),
        "audit" => format!(
            "extract(epoch FROM time) AS time, usename, datname, client_addr, event, command, outcome AS state, sqlstate,
                left(array_to_string(objects, ', '), 80) AS objects
             FROM pg_catalog.gp_audit_log WHERE (event, application_name) IS DISTINCT FROM ('login', '{APPLICATION_NAME}')"
        ),
        _ => return None,
    };
    Some(format!("SELECT left(query, 4000) AS query, {rows} LIMIT {MAX_EVENTS}"))
}

pub(crate) async fn query(session: &Session, id: i64) -> Result<Value, Refusal> {
    let about = |view| format!("SELECT * FROM pg_catalog.{view} WHERE query_id = {id}");
    // In this order, the nodes of a query that has ended are final.
    let query = select(session, &about("gp_stat_queries")).await?;
    Ok(json!({ "query": query[0], "nodes": select(session, &about("gp_stat_query_nodes")).await? }))
}

/// By the query's id and not its session's, so that a late click does not cancel whatever that session runs next.
pub(crate) async fn cancel(session: &Session, id: i64) -> Result<Value, Refusal> {
    let sql = format!(
        "SELECT pg_cancel_backend(pid) FROM pg_catalog.pg_stat_activity WHERE query_id = {id} AND state = 'active'"
    );
    Ok(json!({ "cancelled": !session.rows(&sql).await?.is_empty() }))
}
