//! Changes the layout of a running cluster, and tells host processes what it is.
//!
//! [`protocol::LayoutChange`] checks what can be checked from the log alone. This module checks what depends on the
//! configuration, and on who is up.
//!
//! Invariant: a coordinator moves only while the two that stay take part in Raft, and have flushed the whole log. So at
//! most one has an empty disk, and the loss of one more disk loses no commit.

use std::sync::Arc;
use std::time::Duration;

use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ClusterConfig;
use model::{CoordinatorId, Result, SqlError, SqlState};
use protocol::{ClusterState, Command, LayoutChange, Rejection, VersionedLayout};
use tokio::time::{Instant, sleep};

use crate::{Coordinator, Leader};

/// How long a move waits for a coordinator that stays, which may itself have just moved.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Asks the leader, or a host process, for the latest layout that it knows. Any answer was once committed.
pub struct GetLayout;

impl Call for GetLayout {
    /// `None` from a host that knows only what its file says.
    type Reply = Option<VersionedLayout>;
    const NAME: &'static str = "layout";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let asked = coordinator.clone();
    network.handle(move |GetLayout| {
        let coordinator = asked.clone();
        async move {
            Ok(Some(match coordinator.state_if_stalled_by_move() {
                Some(state) => versioned_layout(&state),
                None => versioned_layout(&coordinator.leader_here().await.applied().state),
            }))
        }
    });
}

fn versioned_layout(state: &ClusterState) -> VersionedLayout {
    VersionedLayout { version: state.layout_version(), layout: state.layout().clone() }
}

impl Leader {
    /// The configuration with the hosts and coordinators that the log has now.
    pub fn config(&self) -> ClusterConfig {
        versioned_layout(&self.applied().state).amend(&self.log.peers.config)
    }

    /// Returns when the change is in the log, and the hosts have witnessed it. Copies and coordinators move afterwards.
    pub async fn change_layout(self: &Arc<Self>, change: LayoutChange) -> Result<()> {
        // A task of its own, so that a caller that goes away cannot release the lock while a proposal is in flight.
        let leader = self.clone();
        let changed = self.runtime.spawn(async move { leader.check_and_propose(change).await }).await;
        changed.map_err(|error| SqlError::internal(error.to_string()))?
    }

    async fn check_and_propose(self: &Arc<Self>, change: LayoutChange) -> Result<()> {
        let _one_at_a_time = self.changing_layout.lock().await;
        if let Some(lost_commits) = self.confirm_and_check_log().await? {
            return Err(lost_commits);
        }
        match &change {
            LayoutChange::AddHost { host, .. } => self.config().check_new_host(host.into())?,
            LayoutChange::MoveCoordinator { coordinator, .. } => self.prepare_move(*coordinator).await?,
            LayoutChange::Found(_)
            | LayoutChange::MoveHome { .. }
            | LayoutChange::RetireHost(_)
            | LayoutChange::Plan(_)
            | LayoutChange::BeginMove(_)
            | LayoutChange::Throttle(_) => {}
        }
        if self.layout().has_racks() && matches!(change, LayoutChange::AddHost { .. } | LayoutChange::MoveHome { .. }) {
            let changed = self.applied().state.layout_after(&change)?;
            self.require_memory_for(&changed.after_plan()).await?;
        }
        pause_points::reach("layout").await;
        tracing::info!("proposing {change:?}");
        let before = self.applied();
        let outcomes = match change {
            LayoutChange::MoveCoordinator { .. } => {
                self.log.propose_move(self.term(), Command::ChangeLayout(change)).await
            }
            _ => self.log.propose(self.term(), vec![Command::ChangeLayout(change)]).await,
        };
        match outcomes.as_deref() {
            Some([Ok(_)]) if self.have_witnessed_all(&before.state).await => Ok(()),
            Some([Ok(_)]) => Err(SqlError::new(
                SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                "the layout has changed, but too few hosts recorded that before a failover or a time-out",
            )),
            Some([Err(Rejection::Failed(error))]) => Err(error.clone()),
            Some(_) => Err(SqlError::interrupted("the cluster changed meanwhile")),
            None => {
                Err(SqlError::new(SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "the layout may or may not have changed")
                    .detail("Another coordinator has taken over."))
            }
        }
    }

    async fn prepare_move(&self, moving: CoordinatorId) -> Result<()> {
        let peers = &self.log.peers;
        if moving == peers.me {
            return Err(refusal("the coordinator that leads cannot move").hint("Drain its host first."));
        }
        if peers.others().all(|peer| peer != moving) {
            return Err(refusal("there is no such coordinator"));
        }
        let deadline = Instant::now() + STANDBY_TIMEOUT;
        for staying in peers.others().filter(|peer| *peer != moving) {
            // Until the directory has caught up with the log, the answer could come from a replaced process.
            let is_current = || peers.directory.current().generations() == self.layout().generations();
            while !(is_current() && self.hears_from(staying).await) {
                if Instant::now() > deadline {
                    let host = peers.host_name_of(staying);
                    return Err(refusal(format!("the coordinator on {host} does not answer"))
                        .hint("A coordinator can move only while both of the others are up."));
                }
                sleep(LOOK_EVERY).await;
            }
        }
        if !self.log.prepare_move(self.term(), moving).await {
            self.confirm().await?;
            return Err(refusal("the two coordinators that would stay have not both stored the whole log")
                .hint("One of them has a slow or failing disk, or is catching up. See `ledgerline status`."));
        }
        Ok(())
    }
}

pub(crate) fn refusal(problem: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
}
