//! An operator's word that the cluster is to go on with the most recent log that it has, though that may lack commits.
//!
//! It lets coordinators join that [wait for a log](crate::raft::Waiting), and a cluster that has a [rival](crate::rivals) serve.
//! It silences no witness: a host or copy that knows of a later commit still raises the alarm.
//!
//! Invariant: the word is never stored, so no backup brings it back, and it covers no loss that comes later.

use std::sync::Arc;

use interconnect::Network;
use model::Result;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{SqlError, SqlState};
use protocol::{Command, LayoutChange};

use crate::raft::{Rivals, Waiting};
use crate::{Coordinator, Leader, Leadership};

/// It is repeated until some coordinator answers that it leads.
pub struct AcceptLoss {
    pub config_digest: ConfigDigest,
}

impl Call for AcceptLoss {
    /// Whether this coordinator leads, and serves.
    type Reply = bool;
    const NAME: &'static str = "accept_loss";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// A coordinator without a log does not know the cluster version. One of an earlier build refuses the call.
    const IS_NEGOTIATED: bool = true;
}

pub(crate) fn serve(network: &Network, coordinator: &Arc<Coordinator>, waiting: Waiting, rivals: Arc<Rivals>) {
    let told = coordinator.clone();
    network.handle(move |AcceptLoss { config_digest }| {
        let coordinator = told.clone();
        let waiting = waiting.clone();
        let rivals = rivals.clone();
        async move {
            if config_digest != coordinator.config().digest() {
                return Err(SqlError::new(SqlState::CONFIG_FILE_ERROR, "the configuration files differ"));
            }
            waiting.accept_loss();
            rivals.give_up();
            let Leadership::Here(leader) = coordinator.leadership() else { return Ok(false) };
            leader.require_current_log().await?;
            leader.log_forgotten_moves().await.map(|()| true)
        }
    });
}

impl Leader {
    /// The hosts have acted on a move that the accepted log may lack, and they follow no leader whose layout is older than theirs.
    async fn log_forgotten_moves(&self) -> Result<()> {
        let _one_at_a_time = self.changing_layout.lock().await;
        let known = self.log.peers.directory.current();
        let layout = self.layout();
        for coordinator in
            known.coordinator_ids().filter(|id| layout.generations().of(*id) < known.generations().of(*id))
        {
            let from = layout.coordinator_host(coordinator);
            let change = LayoutChange::MoveCoordinator { coordinator, from, to: known.coordinator_host(coordinator) };
            tracing::warn!("proposing {change:?} again, since the log had lost it");
            let outcomes = self.log.propose(self.term(), vec![Command::ChangeLayout(change)]).await;
            if !matches!(outcomes.as_deref(), Some([Ok(_)])) {
                return Err(SqlError::interrupted("the log cannot be brought up to the hosts' layout"));
            }
        }
        Ok(())
    }
}
