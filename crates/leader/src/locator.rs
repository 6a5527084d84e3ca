//! Finds the leader, waiting out an election if need be.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use admission::Admission;
use coordinator::{Coordinator, Leadership};
use model::config::ClusterConfig;
use model::{Result, Site, SqlError, SqlState};

use crate::LeaderHandle;
use crate::sequences::Counters;

/// Longer than an election takes.
const ELECTION_PATIENCE: Duration = Duration::from_secs(6);

/// Gives out [`LeaderHandle`]s. A coordinator process has one.
pub struct Locator {
    coordinator: Arc<Coordinator>,
    /// It outlasts a term, so that the queries of an earlier term still count while they are being stopped.
    admission: Arc<Admission>,
    query_sequence: Arc<AtomicU64>,
    counters: Arc<Counters>,
}

impl Locator {
    pub fn new(coordinator: Arc<Coordinator>, config: &ClusterConfig) -> Locator {
        let admission = Admission::new(memory::lendable_bytes(config.segment_memory.bytes()));
        Locator { coordinator, admission, query_sequence: Arc::new(AtomicU64::new(1)), counters: Arc::default() }
    }

    /// This process's coordinator, whether or not it leads.
    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// Who leads, once any election is over. Never [`Leadership::Unknown`].
    pub async fn settled_leadership(&self) -> Result<Leadership> {
        let deadline = tokio::time::Instant::now() + ELECTION_PATIENCE;
        loop {
            match self.coordinator.leadership() {
                Leadership::Unknown if tokio::time::Instant::now() < deadline => {
                    let _ =
                        tokio::time::timeout(Duration::from_millis(100), self.coordinator.leadership_changed()).await;
                }
                Leadership::Unknown => return Err(SqlError::unavailable(Site::Coordinator)),
                known => return Ok(known),
            }
        }
    }

    /// Fails if another coordinator leads.
    pub async fn leader(&self) -> Result<LeaderHandle> {
        match self.settled_leadership().await? {
            Leadership::Here(leader) => Ok(LeaderHandle {
                leader,
                admission: self.admission.clone(),
                query_sequence: self.query_sequence.clone(),
                counters: self.counters.clone(),
            }),
            _ => Err(SqlError::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection because another coordinator took over",
            )
            .hint("Connect again.")),
        }
    }
}
