//! The two kinds of process that a host starts: a coordinator, and a copy of a segment.
//!
//! Each exits when it can go on no longer, and relies on its host to start it afresh.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use coordinator::{Coordinator, Leadership};
use disk::FolderWatch;
use interconnect::Network;
use memory::Broker;
use model::config::ClusterConfig;
use model::directory::Directory;
use model::{CoordinatorId, HostId, SegmentId, Slot};
use nix::sys::signal::Signal;
use spill::SpillArea;
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Runtime};
use trust::Secrets;

use crate::disks::Disks;
use crate::folder::{ClusterFolder, HostFolder, Process};
use crate::{hang_up, layout_file, log_writer};

/// For Raft, heartbeats and commits.
const CONTROL_THREADS: usize = 2;
pub const CONTROL_THREAD_NAME: &str = "control";
/// For a segment's sockets. Queries run on the executor's own threads.
const SEGMENT_IO_THREADS: usize = 2;
pub const SESSION_THREAD_NAME: &str = "session";
const MAX_SESSION_THREADS: usize = 8;
/// Long work leaves the sessions' threads, and each that leaves must be replaced. So this is more than all sessions need.
const MAX_ABSENT_THREADS: usize = 8192;
/// Parsing, planning and decoding a plan recurse as deeply as the SQL nests. Only the pages that are touched are resident.
const STACK_BYTES: usize = 64 << 20;
const SHRINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DISK_TRIAL_INTERVAL: Duration = Duration::from_secs(4);
/// A process that has failed is ended by the kernel after so many seconds, if it is stuck in writing down why.
const SECONDS_TO_EXIT: u32 = 3;
const SHRINK_AFTER: Duration = Duration::from_secs(5);
const GATHERING_TIMEOUT: Duration = Duration::from_millis(200);
const SQL_BACKLOG: u32 = 4096;
/// Spare threads take blocking work in turn, so one such task a second keeps as many of them alive as this has seconds.
const SPARE_THREAD_KEEP_ALIVE: Duration = Duration::from_secs(2);

static SHRINKS_REQUESTED: AtomicUsize = AtomicUsize::new(0);

/// The host process that started this one.
#[derive(clap::Args)]
pub struct Parent {
    /// The host's folder
    #[arg(long)]
    dir: PathBuf,
    /// The host's pid
    #[arg(long)]
    parent: u32,
}

impl Parent {
    /// Ties this process's life to its host's, and takes its place in the host's folder.
    fn enrol(&self, process: Process) -> Result<(Arc<ClusterConfig>, Secrets, HostId, HostFolder)> {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(std::os::unix::process::parent_id() == self.parent, "the host process has already gone");
        nix::sys::prctl::set_name(c"ledgerline")?;
        model::version::join_cluster();
        let ClusterFolder { config, secrets, mut hosts, layout: _ } = ClusterFolder::open(&self.dir)?;
        let (Some((host, folder)), None) = (hosts.pop(), hosts.pop()) else {
            bail!("{} is not a host's folder", self.dir.display());
        };
        folder.occupy(process)?;
        log_writer::log_to(folder.open_log(process)?)?;
        Ok((Arc::new(config), Secrets::read(&secrets.member_file())?, host, folder))
    }
}

/// Starts from `config`, and follows whatever the host process learns.
fn directory_in(folder: &HostFolder, config: Arc<ClusterConfig>) -> Result<Directory> {
    let directory = Directory::new(config);
    layout_file::follow(folder.0.clone(), directory.clone())?;
    Ok(directory)
}

pub fn run_segment(parent: &Parent, segment: SegmentId, slot: Slot) -> Result<()> {
    let process = Process::Segment(segment);
    let (config, secrets, host, folder) = parent.enrol(process)?;
    let credentials = secrets.credentials(&config)?;
    let disks = Disks { folder: folder.clone(), config: ClusterConfig::clone(&config), host };
    let check_owner = || folder.disk_of(process).map_or(Ok(()), |disk| disks.check_is_unowned(&disk));
    disks
        .place(segment)
        .and_then(|()| check_owner())
        .inspect_err(|error| folder.record_error(process, &format!("{error:#}")))?;
    let dir = folder.dir_of(process);
    // Where copies queue for cores, a second thread for sockets only adds wake-ups.
    let is_crowded = config.segments_on_machine_of(host) > std::thread::available_parallelism()?.get();
    let has_load_folder = config.load_folder_of(host).is_some();
    let directory = directory_in(&folder, config)?;
    let runtime = runtime("io", if is_crowded { 1 } else { SEGMENT_IO_THREADS }).build()?;
    if has_load_folder {
        runtime.spawn(keep_watching_the_load_folder(folder.clone(), process));
    }
    // On this thread, each of the copy's timers and heartbeats would wake a second thread.
    let serving = runtime.spawn(segment::run(segment::Settings { directory, credentials, segment, host, slot, dir }));
    let Err(error) = runtime.block_on(serving)?;
    abandon(runtime);
    let hint = error.hint.as_ref().map(|hint| format!(". {hint}")).unwrap_or_default();
    folder.record_error(process, &format!("{}{hint}", error.message));
    Err(error.into())
}

pub fn run_coordinator(parent: &Parent, id: CoordinatorId, is_first_of_generation: bool) -> Result<()> {
    let process = Process::Coordinator(id);
    let (config, secrets, host, folder) = parent.enrol(process)?;
    ensure!(config.coordinator_host(id) == host, "coordinator {id} has moved to another host");
    let directory = directory_in(&folder, config.clone())?;
    let credentials = secrets.credentials(&config)?;
    let dir = folder.dir_of(process);
    let sql_port = frontend::SqlPort::new(&config, id, &secrets)?;
    let entry = session::Entry { bootstrap: secrets.superuser_verifier()?, ldap: secrets.ldap(&config)?.map(Arc::new) };
    crate::kill_timer::start()?;
    // Separate runtimes, so that no number of busy sessions can hold up a heartbeat, nor of visitors a session.
    let control = runtime(CONTROL_THREAD_NAME, CONTROL_THREADS).build()?;
    let threads = std::thread::available_parallelism()?.get().clamp(2, MAX_SESSION_THREADS);
    let sessions = runtime(SESSION_THREAD_NAME, threads)
        .max_blocking_threads(MAX_ABSENT_THREADS)
        .thread_keep_alive(SPARE_THREAD_KEEP_ALIVE)
        .build()?;
    let visitors = runtime("console", 1).build()?;
    let visitors_network = visitors.block_on(async { Network::new(credentials.clone()) });
    let check = crate::status::health_check(directory.clone(), folder.clone(), visitors_network);
    let console = console::Console::new(directory.clone(), id, &secrets, check)?;
    let page = config.console_address(id);
    let listener = visitors.block_on(listen_for_clients(&page)).with_context(|| format!("cannot listen on {page}"))?;
    visitors.spawn(console.serve(listener));

    let outcome: Result<()> = sessions.block_on(async {
        let sql = config.sql_address(id);
        let motions = config.motion_address(id);
        let listener = listen_for_clients(&sql).await.with_context(|| format!("cannot listen on {sql}"))?;
        let network = Network::new(credentials.clone());
        network.listen(&motions).await.with_context(|| format!("cannot listen on {motions}"))?;
        let broker = Broker::new(config.coordinator_memory.bytes(), dir.join("spill"))?;
        disk::use_device_of(&dir.join("spill"));
        let disk_failure = spill_disk_failure(broker.clone());
        control.spawn(disk::keep_watching(tokio::time::sleep));
        control.spawn(keep_trying_the_disk(broker.clone()));
        if config.load_folder.is_some() {
            control.spawn(keep_watching_the_load_folder(folder.clone(), process));
        }
        let logbook = dir.join("logbook");
        let shared = config.clone();
        let coordinator =
            control
                .spawn(async move {
                    Coordinator::start(shared, directory, credentials, id, is_first_of_generation, &dir).await
                })
                .await??;
        let warehouse = session::Warehouse::new(coordinator.clone(), network, broker, config, motions, entry, &logbook);
        tokio::spawn(subscriber::run_subscriptions(warehouse.clone()));
        tokio::spawn(frontend::serve(listener, sql_port, warehouse.clone()));
        tokio::spawn(shrink_after_work(coordinator.clone(), warehouse));
        tokio::select! {
            failure = coordinator.failure() => bail!("the coordinator cannot go on: {failure}"),
            failure = disk_failure => bail!("the coordinator cannot go on, since its disk fails: {failure}"),
        }
    });
    if !disk::disk_stuck_for().is_zero() {
        hang_up::hang_up_on_everyone();
        nix::unistd::alarm::set(SECONDS_TO_EXIT);
    }
    [control, sessions, visitors].into_iter().for_each(abandon);
    outcome.inspect_err(|error| folder.record_error(process, &format!("{error:#}")))
}

/// A coordinator that cannot spill must end its sessions, so that their clients try again on another.
async fn spill_disk_failure(broker: Arc<Broker>) -> std::io::Error {
    loop {
        tokio::time::sleep(DISK_CHECK_INTERVAL).await;
        let broker = broker.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || SpillArea::of(&broker).check_disk()).await {
            return error;
        }
    }
}

/// An idle coordinator has nothing else by which to know its disk.
async fn keep_trying_the_disk(broker: Arc<Broker>) {
    loop {
        tokio::time::sleep(if disk::is_disk_in_doubt() { DISK_CHECK_INTERVAL } else { DISK_TRIAL_INTERVAL }).await;
        let broker = broker.clone();
        let _ = tokio::task::spawn_blocking(move || SpillArea::of(&broker).try_the_disk(true)).await;
    }
}

async fn keep_watching_the_load_folder(folder: HostFolder, process: Process) {
    let mut watch = FolderWatch::default();
    // An earlier process may have had the same pid, so the first look is always recorded.
    let mut recorded = None;
    loop {
        let hangs = watch.look();
        if recorded != Some(hangs) {
            let folder = folder.clone();
            let record = tokio::task::spawn_blocking(move || folder.record_hung_load_folder(process, hangs));
            recorded = matches!(record.await, Ok(Ok(()))).then_some(hangs);
        }
        tokio::time::sleep(FolderWatch::LOOK_EVERY).await;
    }
}

/// Threads keep the deepest stack that they have needed and the blocks that they have cached, which pin the pages around
/// them too. So they give those back whenever the coordinator has come to rest, or has stopped leading.
async fn shrink_after_work(coordinator: Arc<Coordinator>, warehouse: Arc<session::Warehouse>) {
    let mut last_term = None;
    let mut has_led = false;
    let mut was_at_rest = false;
    loop {
        tokio::time::sleep(SHRINK_CHECK_INTERVAL).await;
        let leadership = coordinator.leadership();
        let term = leadership.term();
        let has_new_term = term.is_some() && last_term != term;
        // What was kept before the first look is of this very term.
        if has_new_term && std::mem::replace(&mut last_term, term).is_some() {
            warehouse.forget_results();
        }
        has_led |= matches!(leadership, Leadership::Here(_));
        let is_deposed = matches!(leadership, Leadership::Elsewhere(..)) && std::mem::take(&mut has_led);
        if is_deposed {
            // The sessions that were forwarded to it are ending meanwhile.
            tokio::time::sleep(SHRINK_AFTER).await;
        }
        let is_at_rest = memory::time_at_rest() >= SHRINK_AFTER;
        if is_deposed || (is_at_rest && (has_new_term || !was_at_rest)) {
            SHRINKS_REQUESTED.fetch_add(1, Relaxed);
            wake_every_thread().await;
            // The other runtimes' threads are woken by their own timers.
            tokio::time::sleep(SHRINK_CHECK_INTERVAL).await;
            memory::give_back_freed_pages();
        }
        was_at_rest = is_at_rest;
    }
}

/// Each of a runtime's threads calls this before it sleeps, so one that is busy at the request is not missed.
fn shrink_thread_if_requested() {
    thread_local!(static SHRINKS_DONE: Cell<usize> = const { Cell::new(0) });
    let requested = SHRINKS_REQUESTED.load(Relaxed);
    if SHRINKS_DONE.replace(requested) != requested {
        memory::trim_stack();
        memory::flush_thread_cache();
    }
}

/// Of the caller's runtime. Each task keeps its thread until all have begun, but does not wait long for a busy one.
async fn wake_every_thread() {
    let threads = tokio::runtime::Handle::current().metrics().num_workers();
    let begun = Arc::new(AtomicUsize::new(0));
    let deadline = Instant::now() + GATHERING_TIMEOUT;
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..threads {
        let begun = begun.clone();
        tasks.spawn(async move {
            begun.fetch_add(1, Relaxed);
            while begun.load(Relaxed) < threads && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(1));
            }
        });
    }
    tasks.join_all().await;
}

/// With room for every client to reconnect at once after a failover.
async fn listen_for_clients(address: &str) -> Result<tokio::net::TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().context("the name has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket.listen(SQL_BACKLOG)?)
}

fn runtime(name: &str, threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.enable_all().thread_name(name).worker_threads(threads).thread_stack_size(STACK_BYTES);
    builder.on_thread_park(shrink_thread_if_requested);
    builder
}

/// Dropping a runtime would wait for its threads, which may be stuck on the very disk that failed.
fn abandon(runtime: Runtime) {
    // Tokio stops a query's worker that still uses one of its timers by a panic, which is no bug to report.
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !panic.payload_as_str().is_some_and(|message| message.ends_with("but it is being shutdown.")) {
            usual(panic);
        }
    }));
    runtime.shutdown_background();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_outlives_its_runtime_reports_no_bug_but_its_own() {
        static REPORTS: AtomicUsize = AtomicUsize::new(0);
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| match std::thread::current().name() {
            Some("late worker") => _ = REPORTS.fetch_add(1, Relaxed),
            _ => usual(panic),
        }));
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let handle = runtime.handle().clone();
        abandon(runtime);
        let fails = |work: Box<dyn FnOnce() + Send>| {
            std::thread::Builder::new().name("late worker".into()).spawn(work).unwrap().join().is_err()
        };
        assert!(fails(Box::new(move || handle.block_on(async { tokio::time::sleep(SHRINK_AFTER).await }))));
        assert_eq!(REPORTS.load(Relaxed), 0);
        assert!(fails(Box::new(|| panic!("a real bug"))));
        assert_eq!(REPORTS.load(Relaxed), 1);
    }
}
