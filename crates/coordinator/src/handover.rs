//! A leader whose host limps hands over to a standby whose host does not.
//!
//! Raft alone would keep it: its heartbeats are small enough to get through, and the other two are a majority without
//! its disk. But every plan and every result passes through the leader.
//!
//! A handover costs the sessions as much as a failover. So in case it is leading itself that slows a host, a coordinator
//! waits twice as long before each of its next ones.

use std::convert::Infallible;
use std::time::Duration;

use model::CoordinatorId;
use parking_lot::Mutex;
use protocol::Penalty;
use tokio::time::{Instant, sleep};

use crate::Leader;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Outlasts the terms.
pub struct Handovers {
    started: Instant,
    penalty: Mutex<Penalty>,
}

impl Handovers {
    pub fn new() -> Handovers {
        Handovers { started: Instant::now(), penalty: Mutex::default() }
    }
}

impl Leader {
    pub(crate) async fn hand_over_if_limping(&self, handovers: &Handovers) -> Infallible {
        let peers = &self.log.peers;
        loop {
            sleep(LOOK_EVERY).await;
            if self.heartbeats.limps(peers.config.coordinator_host(peers.me))
                && handovers.penalty.lock().is_over(handovers.started.elapsed())
                && let Some(successor) = self.fit_standby().await
            {
                tracing::warn!("handing over to coordinator {successor}, since this host is much slower than the rest");
                handovers.penalty.lock().impose(handovers.started.elapsed());
                self.log.hand_over_to(successor).await;
            }
        }
    }

    async fn fit_standby(&self) -> Option<CoordinatorId> {
        let peers = &self.log.peers;
        for standby in peers.others() {
            if !self.heartbeats.limps(peers.config.coordinator_host(standby)) && self.hears_from(standby).await {
                return Some(standby);
            }
        }
        None
    }
}
