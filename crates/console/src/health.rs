//! The cluster's health, as `ledgerline status` judges it. The page makes no judgement of its own.
//!
//! Invariant: however many visitors there are, one check runs at a time, since a check calls every process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::StatusCode;
use serde_json::Value;
use tokio::sync::Mutex;

use crate::routes::Refusal;

const MAX_AGE: Duration = Duration::from_secs(1);
/// An ordinary election is over by then.
const LOG_IN_PATIENCE: Duration = Duration::from_secs(4);

/// Blocks until it has `healthy`, `takes_writes`, `has_leader`, the `troubles` in words, the `failing` processes, the
/// `silent_hosts` and the host that is `draining`.
pub type HealthCheck = Box<dyn FnMut() -> Value + Send>;

pub(crate) struct Health(Arc<Mutex<State>>);

struct State {
    check: HealthCheck,
    latest: Option<(Instant, Value)>,
}

impl Health {
    pub(crate) fn new(check: HealthCheck) -> Health {
        Health(Arc::new(Mutex::new(State { check, latest: None })))
    }

    /// Waits for a log-in, unless there is no leader to check it. So the reason, which names the hosts that do not answer,
    /// is the only thing that a visitor is told without one.
    pub(crate) async fn unless_leaderless<T>(
        &self,
        log_in: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let out_of_patience = async {
            loop {
                tokio::time::sleep(LOG_IN_PATIENCE).await;
                if let Some(refusal) = self.lack_of_leader().await {
                    return refusal;
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = log_in => outcome,
            refusal = out_of_patience => return Err(refusal),
        };
        match outcome {
            // The check waits for the silent hosts, so the log-in may give up first.
            Err(refusal) if refusal.0 == StatusCode::SERVICE_UNAVAILABLE => {
                Err(self.lack_of_leader().await.unwrap_or(refusal))
            }
            outcome => outcome,
        }
    }

    async fn lack_of_leader(&self) -> Option<Refusal> {
        let health = self.current().await.ok().filter(|health| health["has_leader"] == false)?;
        let silent: Vec<_> =
            health["silent_hosts"].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
        let reason = match silent.is_empty() {
            true => "the cluster has no leader, though every host answers".to_owned(),
            false => format!("the cluster has no leader, and these hosts do not answer: {}", silent.join(", ")),
        };
        Some(Refusal(StatusCode::SERVICE_UNAVAILABLE, reason))
    }

    pub(crate) async fn current(&self) -> Result<Value, Refusal> {
        let mut state = self.0.clone().lock_owned().await;
        if let Some((_, health)) = state.latest.as_ref().filter(|(checked_at, _)| checked_at.elapsed() < MAX_AGE) {
            return Ok(health.clone());
        }
        let check = move || {
            let health = (state.check)();
            state.latest = Some((Instant::now(), health.clone()));
            health
        };
        Ok(tokio::task::spawn_blocking(check).await.map_err(std::io::Error::other)?)
    }
}
