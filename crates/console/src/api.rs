//! The answers to the page's requests. Each row becomes a JSON object, whose values are the text that `psql` would show.

use std::collections::HashSet;
use std::time::Duration;

use model::config::ClusterConfig;
use serde_json::{Value, json};
use tokio_postgres::SimpleQueryRow;

use crate::database::Session;
use crate::health::Health;
use crate::routes::Refusal;
use crate::statements;

/// A client that reads a cursor is idle for a moment after each FETCH.
const CANCEL_ATTEMPTS: usize = 20;
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn select(session: &Session, sql: &str) -> Result<Value, Refusal> {
    let object = |row: &SimpleQueryRow| -> Value {
        row.columns().iter().enumerate().map(|(position, column)| (column.name(), row.get(position))).collect()
    };
    Ok(session.rows(sql).await?.iter().map(object).collect())
}

pub(crate) async fn overview(session: &Session, config: &ClusterConfig, health: &Health) -> Result<Value, Refusal> {
    let (mut overview, health) = tokio::try_join!(views(session, config), health.current())?;
    overview["health"] = health;
    Ok(overview)
}

async fn views(session: &Session, config: &ClusterConfig) -> Result<Value, Refusal> {
    let locks = select(session, &statements::locks()).await?;
    let processes = select(session, statements::PROCESSES).await?;
    Ok(json!({
        "user": select(session, statements::USER).await?[0]["current_user"],
        "hosts": hosts_in_use(config, &processes),
        "consoles": config.coordinator_ids().map(|id| config.console_url(id)).collect::<Value>(),
        "processes": processes,
        // In this order, a session's statement is never a later one than that of its open query.
        "sessions": select(session, &statements::active_sessions()).await?,
        "queries": select(session, &statements::queries()).await?,
        "history": select(session, &statements::failovers()).await?,
        "locks": locks,
        "archive": select(session, statements::ARCHIVE).await?,
        "moves": select(session, &statements::moves()).await?,
    }))
}

/// The hosts that have a coordinator or a copy, whether it is up or down. A retired host has neither.
fn hosts_in_use(config: &ClusterConfig, processes: &Value) -> Value {
    let rows = processes.as_array().into_iter().flatten();
    let in_use: HashSet<_> = rows.filter_map(|process| process["hostname"].as_str()).collect();
    config.hosts.iter().map(|host| host.name.as_str()).filter(|name| in_use.contains(name)).collect()
}

pub(crate) async fn query(session: &Session, id: u64) -> Result<Value, Refusal> {
    // In this order, the nodes of a query that has ended are final.
    let query = select(session, &statements::query(id)).await?;
    Ok(json!({ "query": query[0], "nodes": select(session, &statements::nodes(id)).await? }))
}

pub(crate) async fn cancel_query(session: &Session, id: u64) -> Result<Value, Refusal> {
    for _ in 0..CANCEL_ATTEMPTS {
        if session.has_row(&statements::cancel_query(id)).await? {
            return Ok(json!({ "cancelled": true }));
        }
        if !session.has_row(&statements::is_open(id)).await? {
            return Ok(json!({ "cancelled": false }));
        }
        tokio::time::sleep(CANCEL_INTERVAL).await;
    }
    Ok(json!({ "cancelled": false, "is_idle": true }))
}

pub(crate) async fn cancel_statement(session: &Session, pid: u32, statement: u64) -> Result<Value, Refusal> {
    Ok(json!({ "cancelled": session.has_row(&statements::cancel_statement(pid, statement)).await? }))
}
