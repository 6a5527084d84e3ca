//! A leader hands over to a standby that would serve better. Raft alone would keep it, in both of these cases.
//!
//! **It is cut off from some segment.** It has each standby relay its heartbeat to every copy, as SWIM's indirect probe
//! does, and compares the [`Outage`] that the standby would have with its own. The standby's must be strictly smaller,
//! several times in a row. So nothing moves when the copies are really down, and a cut that stays as it is cannot pass
//! the leadership round in a circle. A standby that the leader cannot reach is examined through the other. If it is the best,
//! the leadership goes to that other, which then finds the same.
//!
//! **Its host is degraded, or it is unfit.** Raft's own heartbeats are small enough to get through, and the other two are a majority
//! without its disk. But every plan and every result passes through the leader. In case it is leading itself that slows
//! a host, a coordinator waits twice as long before each of its next such handovers.
//!
//! A handover costs the sessions as much as a failover.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use model::call::{Call, TrafficClass};
use model::{CoordinatorId, SqlError};
use parking_lot::Mutex;
use protocol::{ClusterState, Declined, Heartbeat, Outage, Penalty, Place, Report};
use tokio::time::{Instant, sleep, timeout};

use crate::Leader;
use crate::raft::Peers;
use crate::succession::Succession;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// A host that is just coming back answers one coordinator a moment before another.
const COMPARISONS_IN_A_ROW: u32 = 3;
/// How long a standby waits for a copy.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the leader waits for a standby.
const RELAY_TIMEOUT: Duration = Duration::from_secs(3);

/// Has a standby deliver these heartbeats. A heartbeat does no harm late or twice, whoever brings it.
pub(crate) struct RelayHeartbeats(pub(crate) Vec<(Place, Heartbeat)>);

impl Call for RelayHeartbeats {
    /// In the same order, with `None` for a copy that did not answer.
    type Reply = Vec<Option<Result<Report, Declined>>>;
    const NAME: &'static str = "relay_heartbeats";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Has a standby pass heartbeats on to the other standby, which is to deliver them.
pub(crate) struct RelayThrough {
    pub standby: CoordinatorId,
    pub heartbeats: Vec<(Place, Heartbeat)>,
}

impl Call for RelayThrough {
    /// `None` if the other is silent, or is not taking part in Raft.
    type Reply = Option<<RelayHeartbeats as Call>::Reply>;
    const NAME: &'static str = "relay_through";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Returns `None` if the standby is silent, or is not taking part in Raft.
async fn relay(
    peers: &Peers,
    standby: CoordinatorId,
    heartbeats: impl FnOnce() -> Vec<(Place, Heartbeat)>,
) -> <RelayThrough as Call>::Reply {
    peers.others().find(|other| *other == standby)?;
    peers.term_of(standby).await?;
    peers.call(standby, &RelayHeartbeats(heartbeats()), RELAY_TIMEOUT).await.ok()
}

pub fn serve(peers: &Arc<Peers>) {
    let shared = peers.clone();
    peers.network.handle(move |RelayThrough { standby, heartbeats }| {
        let peers = shared.clone();
        async move { Ok(relay(&peers, standby, || heartbeats).await) }
    });
    let shared = peers.clone();
    peers.network.handle(move |RelayHeartbeats(relayed)| {
        let peers = shared.clone();
        async move {
            let config = peers.directory.current();
            if !relayed.iter().all(|(place, _)| config.has_slot(place.host, place.slot)) {
                return Err(SqlError::corrupted("a heartbeat is addressed to a place that the cluster does not have"));
            }
            let mut calls = Vec::new();
            for (place, heartbeat) in relayed {
                let address = config.slot_address(place.host, place.slot);
                let network = &peers.network;
                calls.push(async move { timeout(COPY_TIMEOUT, network.call(&address, &heartbeat)).await.ok()?.ok() });
            }
            Ok(join_all(calls).await)
        }
    });
}

/// Outlasts the terms.
pub struct Handovers {
    started: Instant,
    penalty: Mutex<Penalty>,
    pub(crate) succession: Succession,
}

impl Handovers {
    pub fn new() -> Handovers {
        Handovers { started: Instant::now(), penalty: Mutex::default(), succession: Succession::default() }
    }
}

impl Leader {
    pub(crate) async fn hand_over_if_cut_off(&self) -> Infallible {
        let mut lost_in_a_row = 0;
        loop {
            sleep(COMPARE_EVERY).await;
            let Some((outage, successor)) = self.better_placed_standby().await else {
                lost_in_a_row = 0;
                continue;
            };
            lost_in_a_row += 1;
            if lost_in_a_row == COMPARISONS_IN_A_ROW {
                lost_in_a_row = 0;
                tracing::warn!(
                    here = ?self.outage(),
                    there = ?outage,
                    "handing over to coordinator {successor}, which reaches segments that this one cannot"
                );
                self.log.hand_over_to(successor).await;
            }
        }
    }

    async fn better_placed_standby(&self) -> Option<(Outage, CoordinatorId)> {
        if self.heartbeats.has_only_just_begun() || self.outage().is_none() {
            return None;
        }
        let best = self.standbys_outages().await.into_iter().min();
        // The leader's own outage is read last, so that a copy that has returned meanwhile counts in its favour.
        best.filter(|(outage, _)| *outage < self.outage())
    }

    pub(crate) async fn hand_over_if_degraded(&self, handovers: &Handovers) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            // It may be unable to reach its successor, and must still know to turn its clients away.
            self.checkups.note_verdict(self.is_unfit(self.log.peers.me));
            if handovers.penalty.lock().is_over(handovers.started.elapsed())
                && let Some(successor) = self.successor_if_degraded().await
            {
                tracing::warn!("handing over to coordinator {successor}, since this host is failing or slow");
                handovers.penalty.lock().impose(handovers.started.elapsed());
                self.log.hand_over_to(successor).await;
            }
        }
    }

    async fn successor_if_degraded(&self) -> Option<CoordinatorId> {
        let peers = &self.log.peers;
        if self.heartbeats.has_blocked_links(self.layout().coordinator_host(peers.me)) {
            // Relayed heartbeats are large, so no standby can be examined. If this one does not stand, the other will.
            return peers.others().min_by_key(|it| (self.is_degraded(*it), self.is_on_draining_host(*it)));
        }
        if self.is_degraded(peers.me) { self.fit_standby().await } else { None }
    }

    /// A standby that is neither degraded nor draining, and that would not have to hand the leadership straight back.
    pub(crate) async fn fit_standby(&self) -> Option<CoordinatorId> {
        let peers = &self.log.peers;
        for standby in peers.others() {
            if !self.is_degraded(standby)
                && !self.is_on_draining_host(standby)
                && let Some(outage) = self.outage_under(standby).await
                && outage.unreadable <= self.outage().unreadable
            {
                return Some(standby);
            }
        }
        None
    }

    fn outage(&self) -> Outage {
        self.heartbeats.outage(&self.applied().state)
    }

    /// The outage under each standby that can be examined, with the standby to which this leader would hand over for its sake.
    async fn standbys_outages(&self) -> Vec<(Outage, CoordinatorId)> {
        let peers = &self.log.peers;
        let ask = async |standby| Some((self.outage_under(standby).await?, standby));
        let mut outages: Vec<_> = join_all(peers.others().map(ask)).await.into_iter().flatten().collect();
        if let [(_, near)] = outages[..]
            && let Some(far) = peers.others().find(|other| *other != near)
        {
            outages.extend(self.outage_through(near, far).await.map(|outage| (outage, near)));
        }
        outages
    }

    /// The outage that there would be if this standby led. `None` if it is silent, or is not taking part in Raft.
    async fn outage_under(&self, standby: CoordinatorId) -> Option<Outage> {
        let state = &self.applied().state;
        let answers = relay(&self.log.peers, standby, || self.all_heartbeats(state)).await?;
        Some(self.outage_given(state, answers))
    }

    /// The same for a standby that only the other reaches.
    async fn outage_through(&self, near: CoordinatorId, far: CoordinatorId) -> Option<Outage> {
        let state = &self.applied().state;
        let call = RelayThrough { standby: far, heartbeats: self.all_heartbeats(state) };
        let answers = self.log.peers.call(near, &call, RELAY_TIMEOUT).await.ok()??;
        Some(self.outage_given(state, answers))
    }

    fn all_heartbeats(&self, state: &ClusterState) -> Vec<(Place, Heartbeat)> {
        state.copies().map(|(segment, place)| (place, self.heartbeat_for(segment, place))).collect()
    }

    fn outage_given(&self, state: &ClusterState, answers: <RelayHeartbeats as Call>::Reply) -> Outage {
        let answers = state.copies().zip(answers).filter_map(|(copy, answer)| Some((copy, answer?)));
        let reports = self.heartbeats.relayed_reports(&self.applied().state, answers);
        Outage::given(state, |segment, place| reports.get(&(segment, place)))
    }
}
