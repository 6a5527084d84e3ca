//! The server that holds one copy of a segment.
//!
//! It is the same program whether the copy is a primary, a mirror or neither, and it changes role without restarting.
//! The decisions are [`protocol::Replica`]'s and the data is a [`storage::Store`]; this crate gives them sockets,
//! clocks and tasks.
//!
//! | Module | Does |
//! |---|---|
//! | `server` | follows the leader's heartbeats, and makes requests wait for those that they depend on |
//! | `statements` | runs jobs, describes tables, and lists load folders |
//! | `orphans` | ends the jobs of a coordinator that the leader has given up on |
//! | `compaction` | rewrites small, bloated and unsorted files |
//! | `archiving`, `restoring`, `following` | sends files to the archive, and takes them from one |
//! | `history` | clones tables, keeps the timeline's pages, and fetches and prunes the undo log |
//! | `mirroring` | gives the mirror a transaction's statements, and prepares it on both members |
//! | `peers`, `fetch`, `salvage` | moves files between copies |
//! | `backfill`, `congestion`, `pressure` | keeps a rebuild to what both machines and their link can spare |
//! | `probes`, `blocked`, `traffic` | checks that this host can reach the others, and how fast |
//! | `upkeep` | catches up, repairs, scrubs, removes garbage and tries the disk |
//! | `load` | measures how busy its queries keep it |
//! | `health` | tells an operator of its memory, backfill and damage |

mod archiving;
mod backfill;
mod blocked;
mod compaction;
mod congestion;
mod download;
mod fetch;
mod following;
mod format;
mod health;
mod history;
mod load;
mod mirroring;
#[cfg(debug_assertions)]
mod next_format;
mod old_files;
mod orphans;
mod peers;
mod pressure;
mod probes;
mod processors;
mod read_back;
mod remains;
mod restoring;
mod row_names;
mod salvage;
mod scrub_pace;
mod server;
mod sort_orders;
mod statements;
mod stripes;
mod third_copy;
mod traffic;
mod upkeep;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use executor::{CopyStageRows, Executor, GetTimeSpent, IsDiskBound, ListJobs, ObserveJob, RunJob};
use futures::TryFutureExt;
use interconnect::{Credentials, Network};
use memory::{Broker, Throttle};
use model::call::Call;
use model::directory::Directory;
use model::{HostId, Result, SegmentId, Slot, SqlError, SqlState};
use protocol::{Compact, Heartbeat, Peer, Place, Prepare};
use segment_api::{Describe, GetProcessHealth, ListFiles, Measure};

pub use storage::predates_first_release;
pub use storage::{Identity, SET_ASIDE_FOLDER, last_scrub, measure_disk, watermark_in};

use crate::mirroring::{Mirror, MirrorPart, MirrorWork, Offer};
use crate::peers::{ReadFile, ReadLog, VerifyFile};
use crate::pressure::MeasurePressure;
use crate::probes::{BandwidthProbe, Probe};
use crate::server::Server;

const RESIZE_INTERVAL: Duration = Duration::from_secs(2);
/// Each kind of call that admission does not know of may take this part of the cap at once.
const CAP_PER_THROTTLE: usize = 8;

pub struct Settings {
    pub directory: Directory,
    pub credentials: Credentials,
    pub segment: SegmentId,
    pub host: HostId,
    pub slot: Slot,
    /// Made if it is not there. Everything that the copy writes, spill files included, is inside.
    pub dir: PathBuf,
}

/// Serves until the disk fails. The process should then exit, so that its host starts it afresh.
pub async fn run(settings: Settings) -> Result<Infallible> {
    let Settings { directory, credentials, segment, host, slot, dir } = settings;
    let config = directory.current();
    memory::Sizes::follow_cap(config.segment_memory.bytes());
    let broker = Broker::new(config.segment_memory.0 as usize, dir.join("spill"))?;
    disk::use_device_of(&dir.join("spill"));
    disk::stage_in_memory_of(&broker);
    let network = Network::new(credentials);
    let server = Server::open(&directory, segment, Place { host, slot }, &dir, &network)?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let executor = Executor::new(config.worker_threads(host, cores), broker.clone(), network.clone());
    let resizing = follow_share_of_cores(executor.clone(), &directory, host, cores);

    let watched = executor.clone();
    answer(&network, &server, move |server, call: Heartbeat| {
        let executor = watched.clone();
        async move { server.follow(&call, &executor) }
    });
    answer(&network, &server, |server, call: Prepare| mirroring::prepare(server, call));
    answer(&network, &server, |server, call: Mirror| mirroring::mirror(server, call));
    answer(&network, &server, |server, call: MirrorPart| mirroring::mirror_part(server, call));
    answer(&network, &server, |server, call: MirrorWork| mirroring::follow_work(server, call));
    answer(&network, &server, sort_orders::accept);
    answer(&network, &server, |server, call: Offer| async move { mirroring::take_offer(&server, call) });
    answer(&network, &server, |server, call| async move { mirroring::abandon(&server, &call) });
    answer(&network, &server, |server, call: ReadFile| peers::read_file(server.store.clone(), call));
    answer(&network, &server, |server, call: VerifyFile| peers::verify_file(server.store.clone(), call));
    answer(&network, &server, |server, call: ReadLog| async move {
        server.check_shares_manifest()?;
        peers::read_log(server.store.clone(), call).await
    });
    let new_throttle = || Throttle::new(broker.clone(), config.segment_memory.bytes() / CAP_PER_THROTTLE);
    let throttle = new_throttle();
    answer(&network, &server, move |server, call: Describe| statements::describe(server, throttle.clone(), call));
    let throttle = new_throttle();
    answer(&network, &server, move |server, call: Measure| statements::measure(server, throttle.clone(), call));
    let throttle = new_throttle();
    answer(&network, &server, move |server, call: ListFiles| statements::list_files(server, throttle.clone(), call));
    let watched = broker.clone();
    answer(&network, &server, move |server, GetProcessHealth| {
        std::future::ready(Ok(health::of_copy(&watched, &server)))
    });
    let watched = executor.clone();
    network.handle(move |call: ListJobs| std::future::ready(Ok(watched.jobs(call))));
    let watched = executor.clone();
    network.handle(move |call: CopyStageRows| watched.copy_stage_rows(call));
    let watched = executor.clone();
    network.handle(move |call: GetTimeSpent| std::future::ready(Ok(watched.time_spent(call))));
    let watched = executor.clone();
    network.handle(move |call: IsDiskBound| std::future::ready(Ok(watched.is_disk_bound(call))));
    let watched = executor.clone();
    network.handle(move |call: ObserveJob| {
        let executor = watched.clone();
        async move { Ok(executor.observe(call).await) }
    });
    #[cfg(debug_assertions)]
    next_format::serve(&network);
    answer(&network, &server, |server, MeasurePressure| async move { Ok(pressure::measure(&server.store).await) });
    network.handle(|Probe| std::future::ready(Ok(())));
    network.handle(|_: BandwidthProbe| std::future::ready(Ok(())));
    let lender = broker.clone();
    answer(&network, &server, move |server, call: RunJob| {
        statements::run_job(server, executor.clone(), lender.clone(), call)
    });
    let lender = broker.clone();
    answer(&network, &server, move |server, call: Compact| compaction::compact(server, lender.clone(), call));
    answer(&network, &server, salvage::take_remains);
    answer(&network, &server, history::clone_storages);
    answer(&network, &server, history::list_chunks);
    answer(&network, &server, history::read_index);
    let lender = broker.clone();
    answer(&network, &server, move |server, call| history::write_page(server, lender.clone(), call));
    let lender = broker.clone();
    answer(&network, &server, move |server, call| history::read_page(server, lender.clone(), call));
    answer(&network, &server, archiving::archive_files);
    answer(&network, &server, archiving::archive_early);
    answer(&network, &server, archiving::measure_held_back);
    answer(&network, &server, |server, archive::MeasureRoom| archiving::measure_room(server));
    answer(&network, &server, read_back::list_held_files);
    answer(&network, &server, read_back::read_back);
    answer(&network, &server, remains::inspect);
    answer(&network, &server, remains::give_up_files);
    answer(&network, &server, remains::withhold_manifest);
    answer(&network, &server, remains::set_aside);
    answer(&network, &server, remains::take_archived_manifest);
    answer(&network, &server, archiving::prune_files);
    answer(&network, &server, following::follow_files);
    answer(&network, &server, restoring::set_aside_files);
    let lender = broker.clone();
    let listings = restoring::ListingCache::default();
    answer(&network, &server, move |server, call| {
        restoring::restore_files(server, lender.clone(), listings.clone(), call)
    });

    let address = config.slot_address(host, slot);
    let listening = network.listen(&address).await;
    listening.map_err(|error| SqlError::from(error).context(format!("listening on {address}")))?;
    tracing::info!(%segment, %address, applied = %server.store.applied(), "started");
    tokio::select! {
        failure = upkeep::run(&server, &broker) => failure,
        () = server.restart.notified() => Err(SqlError::interrupted("a rollback has this copy start again, empty")),
        never = server.probes.run(&server.peers) => Ok(never),
        never = network.keep_redialling(|address| Peer::at(&directory.current(), address).is_some()) => Ok(never),
        never = server.blocked.run(&network, &directory) => Ok(never),
        never = server.traffic.watch() => Ok(never),
        never = server.fetcher.window.steer(&server.store, &server.peers) => Ok(never),
        never = resizing => Ok(never),
    }
}

/// Where a machine plays several hosts, a copy's share of the cores changes as they come and go. One that kept fewer threads
/// than the others would hold up every query.
///
/// On a host with more primaries than cores, a coordinator would queue behind their workers at each of a commit's dozens of
/// steps. So there the workers give way.
async fn follow_share_of_cores(
    executor: Arc<Executor>,
    directory: &Directory,
    host: HostId,
    cores: usize,
) -> Infallible {
    loop {
        tokio::time::sleep(RESIZE_INTERVAL).await;
        let config = directory.current();
        if usize::from(config.segments_per_host) > cores && config.coordinators_on(host).next().is_some() {
            executor.lower_priority();
        }
        if let Err(error) = executor.set_threads(config.worker_threads(host, cores)) {
            tracing::warn!("cannot start another worker thread: {error}");
        }
    }
}

fn answer<C: Call, F>(network: &Network, server: &Arc<Server>, f: impl Fn(Arc<Server>, C) -> F + Send + Sync + 'static)
where
    F: Future<Output = Result<C::Reply>> + Send + 'static,
{
    let server = server.clone();
    let segment = server.segment;
    network.handle(move |call| f(server.clone(), call).map_err(move |error| as_lost_copy(segment, error)));
}

/// A failing disk is one more way to lose a copy. The other will take over, so the statement can be run again.
fn as_lost_copy(segment: SegmentId, error: SqlError) -> SqlError {
    match error.state {
        // The bucket may soon be back.
        SqlState::IO_ERROR if copy::is_of_bucket(&error) => error.retry(model::Retry::AfterInterruption),
        SqlState::IO_ERROR if copy::is_of_load_folder(&error) => error,
        SqlState::IO_ERROR => SqlError::interrupted(format!("a disk of segment {segment} failed: {}", error.message)),
        _ => error,
    }
}

/// Runs something that uses the disk, away from the threads that answer heartbeats.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(interconnect::task_failed)?
}
