//! The cluster's health, as `ledgerline status` judges it. The page makes no judgement of its own.
//!
//! Invariant: however many visitors there are, one check runs at a time, since a check calls every process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use tokio::sync::Mutex;

use crate::routes::Refusal;

const MAX_AGE: Duration = Duration::from_secs(1);

/// Blocks until it has `healthy`, `takes_writes`, the `troubles` in words, and the `failing` processes.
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
