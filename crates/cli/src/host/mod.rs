//! The host process: starts, restarts and stops the processes of one machine.
//!
//! It decides nothing, and founds no cluster: `ledgerline init` does. The layout says whether it has a coordinator, and the leader says which segment copies it
//! has. While there is no leader, it keeps running what it was last told to.
//!
//! Invariant: a segment's folder is deleted only when a leader, asked after everything else that this host has acted
//! on, leaves it out, and then also finds two whole copies of the segment elsewhere and knows all that the folder holds.
//! The first alone would not do, since coordinators that were restored from a backup have never heard of a later copy.

mod child;
mod discovery;
mod frozen;
pub mod machine;
mod starvation;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coordinator::{
    Arrivals, Assignment, AwaitAssignment, CheckWatermark, GetClusterStatus, HostVersions, PinFolder, Predecessors,
    SupportedVersions,
};
use futures::future::join_all;
use interconnect::Network;
use model::call::Address;
use model::config::{ClusterConfig, FOUNDING_LAYOUT_VERSION};
use model::directory::Directory;
use model::{CoordinatorId, HostId, SegmentId, Slot, SqlError, version};
use monitor::logbook::HandOverLogbook;
use nix::sys::stat::{Mode, umask};
use protocol::VersionedLayout;
use tokio::signal::unix::{SignalKind, signal};

use self::child::{Arguments, Child};
use self::discovery::Discovery;
pub use self::discovery::OfferLayout;
use self::frozen::Pulse;
use crate::disks::Disks;
use crate::folder::{HostFolder, Process, read_config, secrets_in, write_config};
use crate::list_processes::ListProcesses;
use crate::server::{CONTROL_THREAD_NAME, SESSION_THREAD_NAME};
use crate::{folder_version, layout_file, leader, log_writer, secrets};

/// A question to the leader is put afresh this often, in case its connection has silently died.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// For so long a coordinator that has moved may go on running, to hand over its logbook.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELETION_AFTER: Duration = Duration::from_secs(2);
const LOOK_AT_LOGS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Options {
    /// The file that all the cluster's machines share
    #[arg(long)]
    config: PathBuf,
    /// This machine's name in that file, or the name under which it was added [default: the host that has this machine's address]
    #[arg(long)]
    name: Option<String>,
    /// If the file has no such name, wait until `gp_add_host` has added it to the running cluster
    #[arg(long, requires = "name")]
    join: bool,
    /// A running host of the cluster, for an empty folder to ask if none of the file's is left; may be repeated
    #[arg(long, value_name = "ADDRESS:PORT", value_parser = discovery::parse_via)]
    via: Vec<Address>,
    /// Where this machine keeps its state
    #[arg(long)]
    dir: PathBuf,
    /// A folder on a disk for copies of segments; may be repeated [default: those last given, or else --dir]
    #[arg(long = "disk", value_name = "FOLDER")]
    disks: Vec<PathBuf>,
    /// The file that `ledgerline secrets` made for hosts [default: secrets/member.toml, beside the other file]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
    /// Start even if the memory caps add up to more than the machine has
    #[arg(long, hide = true)]
    overcommit: bool,
}

/// Runs until it is told to stop.
pub async fn run(options: Options) -> Result<()> {
    let Options { config: config_file, name, join, via, dir, disks: disk_paths, secrets, overcommit } = options;
    version::join_cluster();
    folder_version::check(&dir)?;
    folder_version::check_served(&dir)?;
    let file = read_config(&config_file)?;
    let name = name.map_or_else(|| machine::own_name(&file), Ok)?;
    let folder = HostFolder(std::path::absolute(dir)?);
    if folder.pid_of(Process::Host).is_none() {
        layout_file::forget_unconfirmed(&folder.0).context("cannot record the layout")?;
    }
    let mut layout = layout_file::read(&folder.0);
    let connect = || {
        anyhow::Ok(Network::new(secrets::for_host(secrets.clone(), &config_file, &file, &folder)?.credentials(&file)?))
    };
    let must_be_told = match file.host_named(&name) {
        Ok(founder) => !via.is_empty() && !folder.belongs_to(&file, founder),
        Err(_) => join || !via.is_empty(),
    };
    if must_be_told && layout.is_none() {
        let network = connect()?;
        println!("Waiting until the cluster has a host named {name}.");
        layout = discovery::await_being_added(&network, &file, &via, &name).await;
    }
    if let Err(too_few) = file.check_founding_racks() {
        // Added hosts may make up the rest, and a new disk has not heard of them.
        let has_added_hosts = |known: &VersionedLayout| known.amend(&file).hosts.len() > file.hosts.len();
        if !layout.as_ref().is_some_and(has_added_hosts)
            && let Ok(network) = connect()
        {
            layout = discovery::ask_hosts(&network, &file).await;
        }
        anyhow::ensure!(layout.as_ref().is_some_and(has_added_hosts), too_few);
    }
    let config = layout.as_ref().map_or_else(|| file.clone(), |layout| layout.amend(&file));
    let host = config.host_named(&name)?;
    folder.check(&config, host)?;
    if let Some(pid) = folder.pid_of(Process::Host) {
        bail!("host {name} is already running (pid {pid})");
    }
    let known_layout = match &layout {
        Some(learned) => learned.layout.clone(),
        // A running cluster may have refused the file's racks, and that must not keep its hosts from restarting.
        None if folder.belongs_to(&config, host) => Arc::new(protocol::ClusterLayout::from(&file)),
        None => Arc::new(protocol::ClusterLayout::with_racks_of(&file)?),
    };
    if let Some(shortage) = machine::memory_shortage(&config, &known_layout, [host].into_iter()).filter(|_| !overcommit)
    {
        bail!("{shortage}; lower segment_memory or segments_per_host");
    }
    let secrets = secrets::for_host(secrets, &config_file, &file, &folder)?;
    let disks = Disks { folder: folder.clone(), config: config.clone(), host };
    let disk_paths = disk_paths.iter().map(std::path::absolute).collect::<Result<Vec<_>, _>>()?;
    disks.check(&disk_paths)?;
    machine::check_ports(&config, host).await?;
    machine::raise_open_file_limit()?;

    // Rows, logs and the catalog, with its password verifiers, are for this user alone. Children inherit this.
    umask(Mode::S_IRWXG | Mode::S_IRWXO);
    folder.claim(&config, host)?;
    folder.occupy(Process::Host)?;
    secrets.ldap(&config)?;
    secrets.write(&secrets_in(&folder.0).member_file()).context("cannot keep a copy of the secrets")?;
    write_config(&folder.0, &file)?;
    layout.iter().try_for_each(|layout| layout_file::write(&folder.0, layout)).context("cannot record the layout")?;
    log_writer::log_to(folder.open_log(Process::Host)?)?;
    tracing::info!("host {name} of cluster {} is starting", config.cluster_id);
    if !disk_paths.is_empty() {
        disks.record(&disk_paths)?;
    }
    disks.survey()?;

    let network = Network::new(secrets.credentials(&config)?);
    let listed = folder.clone();
    network.handle(move |ListProcesses| {
        let processes = [(Process::Host, std::process::id())].into_iter().chain(listed.children()).collect();
        std::future::ready(Ok((listed.clone(), processes, listed.notes())))
    });
    machine::answer_about_memory(&network, config.clone(), overcommit);
    secrets::answer_about_certificate(&network, &config, host, &secrets);
    answer_about_versions(&network, &config, &folder)?;
    starvation::answer_about_starvation(&network, &folder);
    coordinator::serve_clock(&network);
    let witness = coordinator::serve_as_witness(&network, config.digest(), &folder.0);
    witness.with_context(|| format!("cannot read the witness file in {}", folder.0.display()))?;
    let address = config.host_process_address(host);
    let directory = Directory::new(Arc::new(config));
    let coordinator_dirs = std::array::from_fn(|id| folder.dir_of(Process::Coordinator(CoordinatorId(id as u8))));
    coordinator::serve_retired_logs(&network, host, directory.clone(), coordinator_dirs);
    coordinator::pass_on_announcements(&network, directory.clone());
    let discovery = Discovery::serve(network.clone(), directory.clone(), folder.0.clone());
    network.listen(&address).await.with_context(|| format!("host {name} cannot listen on {address}"))?;

    println!("Host {name} is running. Its logs are in {}.", folder.0.join("logs").display());

    tokio::spawn(keep_logs_short(folder.clone()));
    tokio::spawn(discovery::keep_offering(network.clone(), directory, folder.0.clone(), host));
    let predecessors = Predecessors::serve(&network);
    let mut children = Children {
        folder,
        predecessors,
        arrivals: Arrivals::default(),
        coordinators: BTreeMap::new(),
        running: BTreeMap::new(),
    };
    tokio::select! {
        followed = children.follow_the_leader(&discovery, host) => followed?,
        signalled = told_to_stop() => signalled?,
    }
    tracing::info!("stopping");
    let children = children.coordinators.into_values().map(|(child, ..)| child).chain(children.running.into_values());
    join_all(children.map(Child::stop)).await;
    Ok(())
}

fn answer_about_versions(network: &Network, config: &ClusterConfig, folder: &HostFolder) -> Result<()> {
    let pinned_at_start = folder_version::read(&folder.0)?;
    network.handle(move |SupportedVersions| std::future::ready(Ok(HostVersions::of_this_process(pinned_at_start))));
    let own_shape = config.digest();
    let dir = folder.0.clone();
    network.handle(move |PinFolder { config_digest, version }| {
        std::future::ready(if config_digest == own_shape {
            folder_version::pin(&dir, version)
        } else {
            Err(SqlError::corrupted("the request is for a cluster of another shape"))
        })
    });
    Ok(())
}

async fn hand_over_logbook(network: Arc<Network>, address: Address) {
    if !matches!(tokio::time::timeout(HANDOVER_TIMEOUT, network.call(&address, &HandOverLogbook)).await, Ok(Ok(()))) {
        tracing::warn!("the coordinator that has moved may leave its last entries of the logbook behind");
    }
}

async fn keep_logs_short(folder: HostFolder) {
    loop {
        let folder = folder.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || folder.set_long_logs_aside()).await {
            tracing::warn!("cannot shorten the logs: {error}");
        }
        tokio::time::sleep(LOOK_AT_LOGS_EVERY).await;
    }
}

pub async fn told_to_stop() -> std::io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

/// The coordinators and segment copies on this host.
struct Children {
    folder: HostFolder,
    /// Each with its generation, since one that has moved away and back must start afresh, and with its addresses for
    /// Raft and for motions.
    coordinators: BTreeMap<(CoordinatorId, u32), (Child, Address, Address)>,
    predecessors: Predecessors,
    arrivals: Arrivals,
    running: BTreeMap<(SegmentId, Slot), Child>,
}

impl Children {
    async fn follow_the_leader(&mut self, discovery: &Discovery, host: HostId) -> Result<()> {
        let Discovery { network, directory, .. } = discovery;
        let mut question = AwaitAssignment { host, config_digest: directory.current().digest(), known: None };
        let layout_version = |assigned: &Assignment| assigned.layout_version.unwrap_or(FOUNDING_LAYOUT_VERSION);
        let is_current = |answer: &Option<_>| answer.as_ref().is_none_or(|it| discovery.may_follow(layout_version(it)));
        loop {
            let config = &directory.current();
            self.conform_coordinators(network, config, host).await;
            let announced = question.known.as_ref().and_then(|known| known.layout_version);
            // Only news interrupts a deletion, which may first have a long log to read.
            let next_answer = async {
                loop {
                    if let Some(answer) =
                        leader::ask_for(network, config, &question, ASSIGNMENT_TIMEOUT, is_current).await
                    {
                        return answer;
                    }
                }
            };
            let answer = tokio::select! {
                answer = next_answer => answer,
                () = discovery.next_layout(announced > Some(config.layout_version())) => continue,
                never = self.delete_unassigned(network, config, host), if question.known.is_some() => match never {},
            };
            let assigned =
                answer.context("the cluster has other hosts, coordinators or segments_per_host than this file")?;
            if question.known.as_ref().is_none_or(|known| known.version != assigned.version) {
                // A new or restored folder has missed any raise, and must be pinned before a copy writes in it.
                folder_version::pin(&self.folder.0, assigned.version).context("cannot record the cluster version")?;
                version::check_served("the leader", assigned.version)?;
                version::activate(assigned.version)?;
            }
            self.arrivals.note_confirmed(layout_version(&assigned));
            discovery.note_leaders_version(layout_version(&assigned));
            self.conform_to(&assigned.copies).await;
            question.known = Some(assigned);
        }
    }

    /// The folder of a coordinator that has moved away is kept. It does no harm, and may be the last copy of the log.
    async fn conform_coordinators(&mut self, network: &Arc<Network>, config: &ClusterConfig, host: HostId) {
        self.arrivals.note_layout(config.layout_version(), config.generations());
        let wanted: Vec<_> = config.coordinators_on(host).map(|id| (id, config.generations().of(id))).collect();
        let moved = self.coordinators.extract_if(.., |coordinator, _| !wanted.contains(coordinator));
        for (coordinator, (child, address, motion_address)) in moved.collect::<Vec<_>>() {
            let handover = tokio::spawn(hand_over_logbook(network.clone(), motion_address));
            let stop = async || {
                let _ = handover.await;
                child.stop().await
            };
            self.predecessors.retire(network, &address, config.digest(), coordinator, stop).await;
        }
        for (id, generation) in wanted {
            let arguments = Arguments {
                always: vec!["coordinator".into(), format!("--id={id}")],
                once: self.arrivals.is_new(id, generation).then_some("--first"),
            };
            let ports = vec![
                (config.coordinator_address(id), CONTROL_THREAD_NAME),
                (config.motion_address(id), SESSION_THREAD_NAME),
            ];
            let pulse = Pulse { network: network.clone(), ports };
            let start = || Child::start(&self.folder, Process::Coordinator(id), arguments, Some(pulse));
            let started = || (start(), config.coordinator_address(id), config.motion_address(id));
            self.coordinators.entry((id, generation)).or_insert_with(started);
        }
    }

    async fn conform_to(&mut self, assigned: &[(SegmentId, Slot)]) {
        // First, since a new copy may be given the slot of one that has gone.
        join_all(self.running.extract_if(.., |copy, _| !assigned.contains(copy)).map(|(_, child)| child.stop())).await;
        for &(segment, slot) in assigned {
            let always = vec!["segment".into(), format!("--segment={segment}"), format!("--slot={slot}")];
            let arguments = Arguments { always, once: None };
            let start = || Child::start(&self.folder, Process::Segment(segment), arguments, None);
            self.running.entry((segment, slot)).or_insert_with(start);
        }
        self.empty_trash();
    }

    /// Deletes the folders of segments that are not assigned here, each once it has two whole copies elsewhere.
    async fn delete_unassigned(&self, network: &Arc<Network>, config: &ClusterConfig, host: HostId) -> Infallible {
        loop {
            let mut unassigned = self.folder.stored_segments().unwrap_or_default();
            unassigned.retain(|segment| self.running.keys().all(|(kept, _)| kept != segment));
            for segment in unassigned {
                let may_delete =
                    self.leader_allows_deletion(network, config, host, segment).await.unwrap_or_else(|error| {
                        tracing::error!("keeping segment {segment}, which is not assigned here: {error}");
                        false
                    });
                if !may_delete {
                    continue;
                }
                let cluster_status = leader::ask(network, config, &GetClusterStatus, ASSIGNMENT_TIMEOUT).await;
                let copies = cluster_status.map(|cluster_status| cluster_status.roster.copies).unwrap_or_default();
                let elsewhere = copies.iter().filter(|copy| copy.segment == segment && copy.place.host != host);
                if elsewhere.filter(|copy| copy.is_up && copy.is_in_sync).count() == 2 {
                    tracing::info!("deleting segment {segment}, which has two whole copies elsewhere");
                    if let Err(error) = self.folder.discard(Process::Segment(segment)) {
                        tracing::error!("cannot delete segment {segment}: {error}");
                    }
                    self.empty_trash();
                }
            }
            tokio::time::sleep(RETRY_DELETION_AFTER).await;
        }
    }

    /// Whether the leader confirms that its log knows everything in a segment's folder, and that two members have it.
    async fn leader_allows_deletion(
        &self,
        network: &Arc<Network>,
        config: &ClusterConfig,
        host: HostId,
        segment: SegmentId,
    ) -> Result<bool> {
        let dir = self.folder.dir_of(Process::Segment(segment));
        let identity = segment::Identity { cluster: config.cluster_id, segment };
        let watermark = tokio::task::spawn_blocking(move || segment::watermark_in(&dir, identity)).await??;
        let Some(watermark) = watermark else { return Ok(true) };
        let question = CheckWatermark { config_digest: config.digest(), segment, host, watermark };
        Ok(leader::ask(network, config, &question, ASSIGNMENT_TIMEOUT).await == Some(true))
    }

    fn empty_trash(&self) {
        let folder = self.folder.clone();
        tokio::task::spawn_blocking(move || folder.empty_trash());
    }
}
