//! Shows a cluster's processes.
//!
//! Two sources are joined, and either may be missing. The leader knows each process's role and whether it is working.
//! Each host's folder, or on another machine its host process, knows the pids. A person is also shown a [`LiveStatus`].

mod archive;
mod console;
mod disks;
mod placement;
mod restore;
mod table;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use coordinator::{ClusterStatus, CopyStatus, FoundingState, GetClusterStatus, Roster};
use futures::StreamExt;
use interconnect::Network;
use model::config::{COORDINATORS, ClusterConfig};
use model::version::FormatVersion;
use model::{CoordinatorId, HostId, SegmentId};
use monitor::{GetLiveStatus, LiveStatus, ProcessKind};
use protocol::ClusterLayout;
use segment_api::{Backfill, ProcessHealth};
use serde::{Serialize, Serializer};

use self::archive::ArchiveReport;
pub use self::console::health_check;
use self::placement::Placement;
use self::restore::RestoreReport;
use crate::folder::{ClusterFolder, HostFolder, Notes, Process};
use crate::list_processes::ListProcesses;
use crate::{founding, leader};

const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// The leader calls every copy before it answers, and its answer lists them all.
const LEADER_TIMEOUT_PER_SEGMENT: Duration = Duration::from_millis(3);
const HOST_TIMEOUT: Duration = Duration::from_secs(1);
/// A host whose copies answer the leader is up, however busy.
const LIVE_HOST_TIMEOUT: Duration = Duration::from_secs(5);
/// Dialling every host at once would make the dials time out, and use up this process's descriptors.
pub const HOSTS_ASKED_AT_ONCE: usize = 64;
const UNFOUNDED: &str = "no coordinator has a log. If this cluster is new, run `ledgerline init --config FILE`. \
    If it is not, stop the hosts and put the coordinators' folders back; see \"Damage\" in docs/operating.md.";

#[derive(Serialize)]
#[cfg_attr(test, derive(Default))]
pub struct Status {
    pub dsn: String,
    /// These two spread their clients over the coordinators.
    pub balanced_dsn: String,
    pub jdbc_url: String,
    /// The leader's, or else that of any coordinator that is running.
    pub console: String,
    /// Every process is up, and every segment has two whole copies without known damage, and no third that is
    /// still standing in. No load folder hangs.
    pub healthy: bool,
    pub takes_writes: bool,
    /// Whether it would take writes, were it not fenced, following or being restored.
    #[serde(skip)]
    pub is_serving: bool,
    /// Why the cluster refuses every statement, and what to do about it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Rises with each election. `None` if there is no leader.
    pub term: Option<u64>,
    /// Rises with each change to a segment's copies.
    pub epoch: u64,
    /// The cluster version. `None` if there is no leader.
    pub version: Option<FormatVersion>,
    /// The host that is draining or drained.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub draining: Option<String>,
    /// Whom a restarted coordinator or a segment without a primary waits for, and what to do about it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub waiting: Vec<String>,
    /// The hosts on which some statement's work on the load folder hangs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hung_load_folders: Vec<String>,
    /// The tables that have a damaged file, and where.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub damaged_tables: Vec<DamagedTable>,
    #[serde(skip_serializing_if = "Option::is_none")]
    archive: Option<ArchiveReport>,
    #[serde(flatten)]
    pub restore: RestoreReport,
    #[serde(flatten)]
    pub placement: Placement,
    disks: Vec<disks::Disk>,
    /// Only a person is shown these, since every segment is asked.
    #[serde(skip)]
    largest_tables: Vec<(String, u64)>,
    pub processes: Vec<ProcessStatus>,
    #[serde(skip)]
    pub leader: Option<CoordinatorId>,
    /// The leader's, or without one what the file would found.
    #[serde(skip)]
    pub layout: Arc<ClusterLayout>,
}

#[derive(Serialize)]
pub struct DamagedTable {
    table: String,
    segment: SegmentId,
    host: String,
}

#[derive(Serialize)]
pub struct ProcessStatus {
    pub role: &'static str,
    pub host: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    rack: Option<String>,
    pub segment: Option<SegmentId>,
    pub pid: Option<u32>,
    /// `None` for a host on another machine that does not answer.
    pub dir: Option<PathBuf>,
    pub memory_cap_bytes: u64,
    pub state: State,
    /// Why a process that is not working last stopped.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// When a copy or a coordinator last finished reading back all that it stores.
    #[serde(serialize_with = "as_rfc_3339")]
    last_scrub: Option<SystemTime>,
    /// How many of a copy's files await repair, if any do.
    #[serde(skip_serializing_if = "Option::is_none")]
    damaged_files: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    backfill: Option<Backfill>,
    #[serde(skip)]
    health: Option<ProcessHealth>,
    #[serde(skip)]
    has_hung_load_folder: bool,
    #[serde(skip)]
    shares_damage: bool,
    #[serde(skip)]
    process: Process,
}

impl ProcessStatus {
    /// Whether it is as well as it can get. No waiting mends a file that is damaged on both members.
    pub fn is_settled(&self) -> bool {
        self.state == State::Up || (self.state == State::Syncing && self.shares_damage)
    }

    /// Says in a few words why a process that is not up is being waited for.
    pub fn trouble(&self) -> String {
        let error = self.error.as_ref().map(|error| format!(" ({error})")).unwrap_or_default();
        self.symptom() + &error
    }

    fn symptom(&self) -> String {
        let state = match self.state {
            State::Syncing => "is catching up",
            State::Failing => "does not do its work",
            _ => "does not answer",
        };
        format!("{} on {} {state}", self.process, self.host)
    }
}

fn as_rfc_3339<S: Serializer>(time: &Option<SystemTime>, serializer: S) -> Result<S::Ok, S::Error> {
    let time = time.and_then(|time| jiff::Timestamp::try_from(time).ok());
    time.map(|time| format!("{time:.3}")).serialize(serializer)
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Up,
    /// It answers, but is not yet one of two whole copies.
    Syncing,
    /// It answers, but its disk is stuck or failing, it keeps dying, it cannot exchange rows with some host, or its log lags.
    Failing,
    /// It is running, but the leader, if there is one, does not hear from it.
    Silent,
    Down,
}

/// What is running on one host.
struct HostInventory {
    folder: Option<HostFolder>,
    running: Vec<(Process, u32)>,
    notes: Vec<(Process, Notes)>,
}

impl HostInventory {
    async fn take(
        cluster: &ClusterFolder,
        network: &Arc<Network>,
        layout: &ClusterLayout,
        host: HostId,
        timeout: Duration,
    ) -> HostInventory {
        if let Some(folder) = cluster.host(host) {
            return HostInventory { folder: Some(folder.clone()), running: folder.running(), notes: folder.notes() };
        }
        let address = layout.host_process_address(host, &cluster.config);
        match tokio::time::timeout(timeout, network.call(&address, &ListProcesses)).await {
            Ok(Ok((folder, running, notes))) => HostInventory { folder: Some(folder), running, notes },
            _ => HostInventory { folder: None, running: Vec::new(), notes: Vec::new() },
        }
    }
}

impl Status {
    pub async fn of(cluster: &ClusterFolder, network: &Arc<Network>) -> Status {
        let config = &cluster.config;
        let could_have_leader = config.coordinator_ids().any(|id| {
            cluster
                .host(config.coordinator_host(id))
                .is_none_or(|folder| folder.pid_of(Process::Coordinator(id)).is_some())
        });
        let cluster_status = if could_have_leader {
            let timeout = LEADER_TIMEOUT + LEADER_TIMEOUT_PER_SEGMENT * cluster.layout.segment_count().into();
            leader::ask_even_if_starved(network, config, &GetClusterStatus, timeout).await
        } else {
            None
        };
        let roster = cluster_status
            .as_ref()
            .map_or_else(|| last_known_roster(cluster), |cluster_status| cluster_status.roster.clone());
        let layout = cluster_status
            .as_ref()
            .map_or_else(|| cluster.layout.clone(), |cluster_status| cluster_status.layout.clone());
        let hosts = layout.host_ids().map(async |host| {
            let is_live = roster.copies.iter().any(|copy| copy.place.host == host && copy.is_up);
            let timeout = if is_live { LIVE_HOST_TIMEOUT } else { HOST_TIMEOUT };
            let inventory = HostInventory::take(cluster, network, &layout, host, timeout).await;
            processes_of(config, &layout, host, &inventory, cluster_status.as_ref(), &roster)
        });
        let processes: Vec<_> = futures::stream::iter(hosts).buffered(HOSTS_ASKED_AT_ONCE).concat().await;
        let is_running =
            |id: &_| processes.iter().any(|it| it.process == Process::Coordinator(*id) && it.pid.is_some());
        let leader = cluster_status.as_ref().map(|cluster_status| cluster_status.leader);
        let error = cluster_status.as_ref().and_then(|cluster_status| cluster_status.error.as_ref());
        let error = error.map(|error| format!("{}. {}", error.message, error.hint.as_deref().unwrap_or_default()));
        let is_unfounded = leader.is_none()
            && config.coordinator_ids().all(|id| is_running(&id))
            && founding::founding_states(network, config, config.coordinator_ids()).await
                == [FoundingState::Awaited; COORDINATORS];
        let error = error.or_else(|| is_unfounded.then(|| UNFOUNDED.to_owned()));
        let leaderless = config.coordinator_ids().filter(|id| leader.is_none() && is_running(id));
        let join_states = founding::join_states(network, config, leaderless).await;
        let missing_log = join_states.into_iter().find_map(|(_, it)| Some((it.missing_log?, it.needs_operator)));
        let (error, waiting) = match missing_log {
            Some((reason, true)) => (Some(reason), Vec::new()),
            Some((reason, false)) => (error, vec![format!("A coordinator says: {reason}.")]),
            None if leader.is_some() => (error, awaited_copies(&roster, &layout)),
            None => (error, awaited_coordinator(&processes)),
        };
        let hung = processes.iter().filter(|process| process.has_hung_load_folder);
        let hung_load_folders: Vec<_> = hung.map(|process| process.host.clone()).collect();
        let damaged = cluster_status.iter().flat_map(|cluster_status| &cluster_status.damaged_tables);
        let damaged_tables = damaged
            .map(|it| DamagedTable {
                table: it.name.clone(),
                segment: it.segment,
                host: layout.host(it.host).name.clone(),
            })
            .collect();
        let is_serving = error.is_none() && roster.takes_writes();
        let restore = cluster_status.as_ref().map(RestoreReport::new).unwrap_or_default();
        Status {
            placement: Placement::of(config, &layout, cluster_status.as_ref(), &processes),
            disks: disks::of(cluster, &layout, cluster_status.as_ref()),
            largest_tables: Vec::new(),
            dsn: config.dsn(),
            balanced_dsn: config.balanced_dsn(),
            jdbc_url: config.jdbc_url(),
            console: config
                .console_url(leader.or_else(|| config.coordinator_ids().find(is_running)).unwrap_or_default()),
            healthy: error.is_none()
                && hung_load_folders.is_empty()
                && processes.iter().all(|process| process.state == State::Up),
            takes_writes: is_serving && !restore.refuses_writes(),
            is_serving,
            error,
            archive: cluster_status.as_ref().and_then(|it| Some(ArchiveReport::new(it.archive.as_ref()?, config))),
            restore,
            version: cluster_status.as_ref().map(|cluster_status| cluster_status.version),
            draining: cluster_status
                .as_ref()
                .and_then(|cluster_status| cluster_status.draining)
                .map(|host| layout.host(host).name.clone()),
            term: cluster_status.map(|cluster_status| cluster_status.term.0),
            epoch: roster.epoch.0,
            waiting,
            hung_load_folders,
            damaged_tables,
            processes,
            leader,
            layout,
        }
    }

    /// Why the cluster cannot start: the leader's refusal, or the error of a coordinator or of every copy of some segment.
    pub fn blocking_error(&self) -> Option<&str> {
        if let Some(error) = &self.error {
            return Some(error);
        }
        let has_no_substitute = |failed: &&ProcessStatus| match failed.segment {
            None => self.leader.is_none(),
            segment => self.processes.iter().all(|copy| copy.segment != segment || copy.error.is_some()),
        };
        self.processes.iter().filter(|process| process.error.is_some()).find(has_no_substitute)?.error.as_deref()
    }

    fn add_health(&mut self, live_status: &LiveStatus) {
        for seen in &live_status.processes {
            let process = match &seen.kind {
                ProcessKind::Coordinator { id, .. } => Process::Coordinator(*id),
                ProcessKind::Copy(copy) => Process::Segment(copy.segment),
            };
            let is_it = |status: &&mut ProcessStatus| {
                status.process == process && status.host == self.layout.host(seen.host).name
            };
            if let Some(status) = self.processes.iter_mut().find(is_it) {
                (status.health, status.backfill) = (seen.health, seen.health.and_then(|health| health.backfill));
                let damaged_files = seen.health.and_then(|health| Some(health.integrity?.damaged_files));
                status.damaged_files = damaged_files.filter(|count| *count > 0);
            }
        }
    }
}

fn awaited_copies(roster: &Roster, layout: &ClusterLayout) -> Vec<String> {
    let describe = |(segment, hosts): (SegmentId, Vec<HostId>)| {
        let names: Vec<_> = hosts.iter().map(|host| layout.host(*host).name.as_str()).collect();
        let problem = format!("Segment {segment} has no primary: no copy that answers is known to have every commit.");
        match names.is_empty() {
            true => format!("{problem} If they are all destroyed, see `ledgerline rollback`."),
            false => format!("{problem} It waits for {}, whose disk must be kept.", names.join(" or ")),
        }
    };
    roster.awaited_copies().map(describe).collect()
}

/// For a cluster without a leader. If two coordinators are running, one of them has probably restarted.
fn awaited_coordinator(processes: &[ProcessStatus]) -> Vec<String> {
    let is_absent = |it: &&ProcessStatus| matches!(it.process, Process::Coordinator(_)) && it.pid.is_none();
    let absent: Vec<_> = processes.iter().filter(is_absent).collect();
    let [ProcessStatus { host, .. }] = absent[..] else { return Vec::new() };
    vec![format!(
        "A coordinator that has restarted waits for the one on {host}. \
         Start that, or if it is gone for good, run `ledgerline declare-lost --host {host}`."
    )]
}

fn last_known_roster(cluster: &ClusterFolder) -> Roster {
    let config = &cluster.config;
    let dir_of = |id| Some(cluster.host(config.coordinator_host(id))?.dir_of(Process::Coordinator(id)));
    Roster::last_known(&cluster.layout, config.coordinator_ids().filter_map(dir_of))
}

fn processes_of(
    config: &ClusterConfig,
    layout: &ClusterLayout,
    host: HostId,
    inventory: &HostInventory,
    cluster_status: Option<&ClusterStatus>,
    roster: &Roster,
) -> Vec<ProcessStatus> {
    let describe = |process: Process, role: &'static str, state_if_running: State| {
        let pid = inventory.running.iter().find(|(running, _)| *running == process).map(|(_, pid)| *pid);
        let cap = if let Process::Coordinator(_) = process { config.coordinator_memory } else { config.segment_memory };
        let state = pid.map_or(State::Down, |_| state_if_running);
        let notes = inventory.notes.iter().find(|(noted, _)| *noted == process).map(|(_, notes)| notes.clone());
        let Notes { error, last_scrub } = notes.unwrap_or_default();
        ProcessStatus {
            role,
            host: layout.host(host).name.clone(),
            rack: layout.host(host).rack.clone(),
            segment: if let Process::Segment(segment) = process { Some(segment) } else { None },
            pid,
            dir: inventory.folder.as_ref().map(|folder| folder.dir_of(process)),
            memory_cap_bytes: cap.0,
            state,
            has_hung_load_folder: process == Process::Host && error.is_some(),
            error: error.filter(|_| process != Process::Host && matches!(state, State::Silent | State::Down)),
            last_scrub,
            damaged_files: None,
            shares_damage: false,
            backfill: None,
            health: None,
            process,
        }
    };
    let state_of_coordinator = |id| match cluster_status {
        Some(cluster_status) if cluster_status.failing_coordinators.contains(&id) => State::Failing,
        _ => State::Up,
    };
    let coordinators =
        config.coordinator_ids().filter(|id| layout.coordinator_host(*id) == host).map(|id| match cluster_status {
            Some(cluster_status) if cluster_status.leader == id => {
                describe(Process::Coordinator(id), "coordinator", state_of_coordinator(id))
            }
            Some(cluster_status) if cluster_status.standbys.contains(&id) => {
                describe(Process::Coordinator(id), "standby", state_of_coordinator(id))
            }
            _ => describe(Process::Coordinator(id), "standby", State::Silent),
        });
    let copies = roster.copies.iter().filter(|copy| copy.place.host == host).map(|copy| {
        let is_failing = cluster_status.is_some_and(|it| it.failing_copies.contains(&(copy.segment, copy.place)));
        let is_ready = cluster_status.is_some_and(|it| it.ready_copies.contains(&(copy.segment, copy.place)));
        let state = if is_failing && copy.is_up { State::Failing } else { state_of(copy, is_ready) };
        let role = if copy.is_primary { "primary" } else { "mirror" };
        ProcessStatus { shares_damage: copy.shares_damage, ..describe(Process::Segment(copy.segment), role, state) }
    });
    std::iter::once(describe(Process::Host, "host", State::Up)).chain(coordinators).chain(copies).collect()
}

fn state_of(copy: &CopyStatus, is_ready: bool) -> State {
    match (copy.is_up, copy.is_in_sync || is_ready) {
        (true, true) => State::Up,
        (true, false) => State::Syncing,
        (false, _) => State::Silent,
    }
}

pub async fn print(dir: &Path, as_json: bool) -> Result<()> {
    let cluster = ClusterFolder::open_as_running(dir)?;
    let config = &cluster.config;
    let network = cluster.network()?;
    let mut status = Status::of(&cluster, &network).await;
    if status.leader.is_none() {
        // The hosts may be running a build that is too old to answer this one.
        cluster.check_served()?;
    }
    // Programs poll the JSON, so for them the segments are asked only if there may be a backfill or damage to tell of.
    let is_wanted = !as_json || status.processes.iter().any(|process| process.state == State::Syncing);
    let live_status = match status.leader.filter(|_| is_wanted) {
        Some(leader) => {
            let address = config.motion_address(leader);
            tokio::time::timeout(LEADER_TIMEOUT, network.call(&address, &GetLiveStatus)).await.ok().and_then(Result::ok)
        }
        None => None,
    };
    live_status.iter().for_each(|live_status| status.add_health(live_status));
    if let Some((leader, version)) = status.leader.zip(status.version).filter(|_| !as_json) {
        status.largest_tables = disks::largest_tables(&network, &config.motion_address(leader), version).await;
    }
    let text = match as_json {
        true => serde_json::to_string_pretty(&status)? + "\n",
        false => table::describe(&status, live_status.as_ref()),
    };
    Ok(std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes())?)
}
