//! Tells a running cluster its racks, or has it add hosts or retire one, and sees that through.
//!
//! The leader puts a [`Plan`] in the log, whose moves of copies the failure detector begins. This module does the rest:
//! it moves each coordinator that shares a rack or is on the retiring host, and retires that host once it is empty.
//!
//! Invariant: all that is left to do follows from the log, so any leader carries on, with or without the command.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interconnect::Network;
use model::call::{Call, TrafficClass};
use model::config::ConfigDigest;
use model::{CoordinatorId, HostId, Result, SqlError};
use protocol::{ClusterLayout, Command, Host, LayoutChange, Plan, Throttle};
use tokio::time::{sleep, timeout};

use crate::layout::refusal;
use crate::{Coordinator, Leader, SupportedVersions};

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const NEW_HOST_INTERVAL: Duration = Duration::from_secs(1);
const HOST_TIMEOUT: Duration = Duration::from_secs(5);

/// For each host that answers and to which a coordinator may move, why it could not run one, if it could not.
type Objections = BTreeMap<HostId, Option<String>>;

/// Asks the leader to plan for these racks and this retirement, besides those that it knows of. It may be repeated, and
/// then changes nothing, unless some copy is waiting to move to a host that does not answer.
pub struct Replan {
    pub config_digest: ConfigDigest,
    /// The names of hosts, each with that of its rack.
    pub racks: Vec<(String, String)>,
    pub retiring: Option<HostId>,
}

impl Call for Replan {
    type Reply = ();
    const NAME: &'static str = "replan";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Asks the leader to add those of these hosts that it lacks, each with as many segments as the first hosts have.
pub struct Grow {
    pub config_digest: ConfigDigest,
    pub hosts: Vec<Host>,
}

impl Call for Grow {
    type Reply = ();
    const NAME: &'static str = "grow";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Changes the parts of the [`Throttle`] that it gives.
pub struct SetThrottle {
    pub config_digest: ConfigDigest,
    pub percent: Option<u8>,
    pub is_paused: Option<bool>,
}

impl Call for SetThrottle {
    type Reply = ();
    const NAME: &'static str = "set_throttle";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Lets switchovers hold new writers back for up to `limit`. A command repeats it while it waits, and it is not stored.
pub struct AllowWritePause {
    pub config_digest: ConfigDigest,
    pub limit: Duration,
}

impl Call for AllowWritePause {
    type Reply = ();
    const NAME: &'static str = "allow_write_pause";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
}

/// Asks a host process whether its machine has the memory for so many processes.
pub struct CheckMemory {
    pub copies: u16,
    pub coordinators: u16,
}

impl Call for CheckMemory {
    /// What it lacks, if anything.
    type Reply = Option<String>;
    const NAME: &'static str = "check_memory";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

/// Asks a host process whether clients could verify a coordinator that it ran.
pub struct CheckCertificate;

impl Call for CheckCertificate {
    /// Why they could not.
    type Reply = Option<String>;
    const NAME: &'static str = "check_certificate";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
}

pub fn serve(network: &Network, coordinator: &Arc<Coordinator>) {
    let asked = coordinator.clone();
    network.handle(move |Replan { config_digest, racks, retiring }| {
        let coordinator = asked.clone();
        async move { coordinator.leader_for_operator(config_digest)?.replan(racks, retiring).await }
    });
    let asked = coordinator.clone();
    network.handle(move |Grow { config_digest, hosts }| {
        let coordinator = asked.clone();
        async move { coordinator.leader_for_operator(config_digest)?.grow(hosts).await }
    });
    let asked = coordinator.clone();
    network.handle(move |AllowWritePause { config_digest, limit }| {
        let allow = |leader: Arc<Leader>| leader.heartbeats.gate.lock().allow_drains_of(leader.heartbeats.now(), limit);
        std::future::ready(asked.leader_for_operator(config_digest).map(allow))
    });
    let asked = coordinator.clone();
    network.handle(move |SetThrottle { config_digest, percent, is_paused }| {
        let coordinator = asked.clone();
        async move {
            let leader = coordinator.leader_for_operator(config_digest)?;
            let old = leader.layout().throttle();
            let new =
                Throttle { percent: percent.unwrap_or(old.percent), is_paused: is_paused.unwrap_or(old.is_paused) };
            leader.change_layout(LayoutChange::Throttle(new)).await
        }
    });
}

impl Leader {
    async fn grow(self: &Arc<Self>, hosts: Vec<Host>) -> Result<()> {
        for host in hosts {
            let layout = self.layout();
            if self.config().host_named(&host.name).is_err() {
                let mirrors = layout.hosts_for_new_mirrors(self.config().segments_per_host, host.rack.as_deref());
                self.change_layout(LayoutChange::AddHost { host, mirrors }).await?;
            }
        }
        Ok(())
    }

    async fn replan(self: &Arc<Self>, racks: Vec<(String, String)>, retiring: Option<HostId>) -> Result<()> {
        self.confirm().await?;
        let available = self.answering_hosts().await;
        let state = self.applied().state.clone();
        let layout = state.layout().clone();
        let config = self.config();
        let mut plan = Plan {
            layout_version: state.layout_version(),
            retiring: retiring.filter(|host| layout.active_host(*host).is_some()).or(layout.retiring()),
            ..Plan::default()
        };
        if plan.retiring != layout.retiring() {
            let width = (layout.host_count() - 1).saturating_mul(config.segments_per_host);
            plan.width = (width < layout.width()).then_some(width);
            plan.slots = config.slots_per_host_after_shrinking();
        }
        for (name, rack) in racks {
            let host = config.host_named(&name)?;
            if layout.active_host(host).is_some() && layout.rack_of(host) != Some(&rack) {
                plan.racks.push((host, rack));
            }
        }
        let can_go_on = layout.planned_moves().iter().all(|planned| available.contains(&planned.to));
        if plan.racks.is_empty() && plan.retiring == layout.retiring() && can_go_on && !layout.has_grown() {
            return Ok(());
        }
        // In a large cluster the search would hold up the heartbeats.
        let search = move || layout.plan_preferring(&plan, &available);
        let searched = tokio::task::spawn_blocking(search).await;
        let (plan, planned) = searched.map_err(|error| SqlError::internal(error.to_string()))??;
        self.require_memory_for(&planned.after_plan()).await?;
        self.require_hosts_for_coordinators(&planned).await?;
        self.change_layout(LayoutChange::Plan(plan)).await
    }

    async fn answering_hosts(&self) -> BTreeSet<HostId> {
        let layout = self.layout();
        let if_answering = async |host| self.ask_host(&layout, host, &SupportedVersions).await.map(|_| host);
        join_all(layout.host_ids().map(if_answering)).await.into_iter().flatten().collect()
    }

    /// A host that does not answer makes the same check when it starts.
    pub(crate) async fn require_memory_for(&self, goal: &ClusterLayout) -> Result<()> {
        let config = self.config();
        let peaks = goal.peak_copies();
        let shortage = async |host: HostId| {
            let coordinators = config.coordinators_on(host).count() as u16;
            let question = CheckMemory { copies: peaks[usize::from(host.0)], coordinators };
            let shortage = self.ask_host(goal, host, &question).await??;
            Some(format!("{} could not take its share after a failure: {shortage}", goal.host(host).name))
        };
        let first = join_all(goal.host_ids().map(shortage)).await.into_iter().flatten().next();
        first.map_or(Ok(()), |problem| Err(refusal(problem).hint("Give it more memory, or use more racks.")))
    }

    /// A plan cannot be called off, so one that could never be finished must not begin.
    async fn require_hosts_for_coordinators(&self, planned: &ClusterLayout) -> Result<()> {
        if planned.misplaced_coordinators().is_empty() {
            return Ok(());
        }
        let objections = self.objections_to_a_coordinator(planned).await;
        // A host that does not answer may yet be started.
        let objection = |host| objections.get(&host).cloned().flatten();
        let Some(stranded) = planned.stranded_coordinator(|host| objection(host).is_none()) else { return Ok(()) };
        Err(no_host_for(planned, stranded, &objections))
    }

    async fn objections_to_a_coordinator(&self, layout: &ClusterLayout) -> Objections {
        let peaks = layout.after_plan().peak_copies();
        let ask = async |host: HostId| {
            let question = CheckMemory { copies: peaks[usize::from(host.0)], coordinators: 1 };
            let shortage = self.ask_host(layout, host, &question).await?;
            let mismatch = self.ask_host(layout, host, &CheckCertificate).await?;
            Some((host, shortage.or(mismatch)))
        };
        let misplaced = layout.misplaced_coordinators();
        let candidates: BTreeSet<_> = misplaced.into_iter().flat_map(|id| layout.hosts_for_coordinator(id)).collect();
        join_all(candidates.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn ask_host<C: Call>(&self, layout: &ClusterLayout, host: HostId, call: &C) -> Option<C::Reply> {
        let peers = &self.log.peers;
        let address = layout.host_process_address(host, &peers.config);
        timeout(HOST_TIMEOUT, peers.network.call(&address, call)).await.ok()?.ok()
    }

    pub(crate) async fn follow_plans(self: &Arc<Self>) -> Infallible {
        loop {
            if let Err(error) = self.take_next_step().await {
                tracing::warn!("cannot go on rebalancing yet: {error}");
                sleep(RETRY_INTERVAL).await;
            }
            sleep(STEP_INTERVAL).await;
        }
    }

    async fn take_next_step(self: &Arc<Self>) -> Result<()> {
        let layout = self.layout();
        if !layout.has_racks() {
            let racks = self.log.peers.config.racks();
            // An added host is in no file, so only a command can give all the racks of a cluster that has one.
            let names_all = layout.host_ids().all(|host| usize::from(host.0) < racks.len());
            if names_all && layout.retiring().is_none() {
                return self.replan(racks, None).await;
            }
        }
        if layout.has_grown() && layout.retiring().is_none() {
            // Hosts that are added together are planned for together, once they have started.
            let answering = self.answering_hosts().await;
            if layout.hosts_in_use().iter().all(|host| answering.contains(host)) {
                return self.replan(Vec::new(), None).await;
            }
            sleep(NEW_HOST_INTERVAL).await;
        }
        let draining = self.applied().state.draining();
        let emptied = layout.retiring().filter(|host| self.applied().state.copies_on(*host).is_empty());
        match (emptied, self.coordinator_to_move(&layout, emptied)) {
            (Some(host), None) => self.change_layout(LayoutChange::RetireHost(host)).await,
            // The drain takes the clients and the leadership off the host without failing a statement.
            // It keeps any other host from being drained, so it waits until the coordinator has somewhere to go.
            (Some(host), Some(id)) if draining.is_none() => {
                self.new_host_for(&layout, id).await?;
                self.decree(Command::Drain(host)).await
            }
            (Some(_), Some(id)) if draining == emptied && id != self.log.peers.me => {
                let has_clients = self.count_clients_of_draining_standby().await > 0;
                if has_clients { Ok(()) } else { self.move_coordinator(&layout, id).await }
            }
            (None, Some(id)) if draining.is_none() => self.move_coordinator(&layout, id).await,
            _ => Ok(()),
        }
    }

    /// One on the retiring host waits until that is `emptied`. Of two in a rack, the one that does not lead moves.
    fn coordinator_to_move(&self, layout: &ClusterLayout, emptied: Option<HostId>) -> Option<CoordinatorId> {
        let is_due = |id: &CoordinatorId| {
            let host = layout.coordinator_host(*id);
            layout.is_last_coordinator_on_host(*id) && emptied.map_or(layout.retiring() != Some(host), |it| it == host)
        };
        layout.misplaced_coordinators().into_iter().filter(is_due).min_by_key(|id| *id == self.log.peers.me)
    }

    async fn move_coordinator(self: &Arc<Self>, layout: &ClusterLayout, coordinator: CoordinatorId) -> Result<()> {
        if coordinator == self.log.peers.me {
            let successor = self.fit_standby().await.ok_or_else(|| refusal("no standby can take over"))?;
            self.log.hand_over_to(successor).await;
            return Ok(());
        }
        let from = layout.coordinator_host(coordinator);
        let to = self.new_host_for(layout, coordinator).await?;
        self.change_layout(LayoutChange::MoveCoordinator { coordinator, from, to }).await
    }

    /// The first host that suits the coordinator, answers, and has the memory and the certificate for it.
    async fn new_host_for(&self, layout: &ClusterLayout, coordinator: CoordinatorId) -> Result<HostId> {
        let objections = self.objections_to_a_coordinator(layout).await;
        let can_take_it = |host: &HostId| objections.get(host) == Some(&None) && !self.heartbeats.is_degraded(*host);
        let first = layout.hosts_for_coordinator(coordinator).find(can_take_it);
        first.ok_or_else(|| no_host_for(layout, coordinator, &objections))
    }
}

fn no_host_for(layout: &ClusterLayout, coordinator: CoordinatorId, objections: &Objections) -> SqlError {
    let explain = |host| Some(format!("on {}, {}", layout.host(host).name, objections.get(&host)?.as_ref()?));
    let from = &layout.host(layout.coordinator_host(coordinator)).name;
    let mut clauses = vec![format!("no host that answers can take the coordinator of {from}")];
    clauses.extend(layout.hosts_for_coordinator(coordinator).filter_map(explain));
    refusal(clauses.join("; ")).hint(
        "To mend a host's certificate, run `ledgerline secrets` with `--also-named ADDRESS`, and restart that host with the new member.toml.",
    )
}
