//! The log that the three coordinators share, on openraft.
//!
//! openraft elects and replicates. We give it a `store` on a `disk`, a `transport` and a state `machine`, and add two
//! things: `rejoin`, because a disk may go back in time, and `confirm`, the check of leadership that every statement makes.
//! `bounds` and `backlog` keep the log and its snapshots small enough to hold in memory, and `pieces` copies them. `scrub` reads the disk back.
//! `election` decides when a standby stands. `lost` keeps an operator's word that a peer is gone, `founding` that the cluster is new,
//! and `waiting` that a log which may be short will do.
//! The members never change. A coordinator that moves keeps its id, and `fence` shuts out the process that it replaces.
//! Before that, `departure` puts the whole log on the two that stay. `predecessor` lets the move finish if one of those dies,
//! and `retired_logs` reads back the old process's folder if both fail.

mod announcements;
mod backlog;
mod bounds;
mod confirm;
mod departure;
mod disk;
mod election;
mod fence;
mod format;
mod founding;
pub mod fuzzing;
mod lost;
mod machine;
mod pieces;
mod predecessor;
mod rejoin;
mod retired_logs;
mod scrub;
mod store;
mod transport;
mod waiting;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};
use std::{fmt, io};

use futures::{Stream, StreamExt};
use interconnect::{CallError, Network};
use model::call::Call;
use model::config::ClusterConfig;
use model::directory::Directory;
use model::{CommitNumber, CoordinatorId, HostId, Term};
use openraft::rt::WatchReceiver;
use openraft::{EmptyNode, SnapshotPolicy, alias};
use protocol::{Command, Rejection};
use tokio::sync::{Notify, SemaphorePermit, SetOnce, watch};

pub(crate) use self::announcements::AnnounceCluster;
pub use self::announcements::Rivals;
use self::backlog::Backlog;
pub use self::bounds::{MAX_DDL_BYTES, Room};
pub use self::confirm::{Attestation, Verdict};
use self::departure::Departure;
use self::disk::Disk;
pub use self::election::{IsCoordinatorStarved, Punctuality};
pub use self::fence::{Fence, Fenced};
use self::founding::Founding;
pub use self::founding::{Found, FoundingState, GetFoundingState};
pub use self::lost::DeclareLost;
pub use self::machine::Applied;
use self::machine::Machine;
use self::predecessor::FirstCallers;
pub use self::predecessor::{Arrivals, Predecessors};
pub use self::rejoin::Continuity;
pub use self::retired_logs::serve_retired_logs;
pub use self::scrub::last_scrub;
use self::store::Store;
pub use self::waiting::{GetJoinState, JoinState, Waiting};
use crate::clock::{ClusterClock, hosts_to_read};

const HEARTBEAT_MS: u64 = 200;
/// A follower first waits out the leader's lease, which is the longer of these, so it stands after 2.5 to 3 seconds.
const ELECTION_TIMEOUT_MS: (u64, u64) = (1000, 1500);
const ENTRIES_BETWEEN_SNAPSHOTS: u64 = 1000;
const ENTRIES_KEPT_BEHIND_A_SNAPSHOT: u64 = 200;
const REPROPOSE_INTERVAL: Duration = Duration::from_millis(20);
const HOSTS_ASKED_AT_ONCE: usize = 64;

openraft::declare_raft_types!(
    pub Types:
        D = Proposal,
        R = Vec<Outcome>,
        NodeId = CoordinatorId,
        Node = EmptyNode,
        // One leader a term, so that a term is enough to fence with.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, CoordinatorId>,
);

type Raft = openraft::Raft<Types, Machine>;
type Entry = alias::EntryOf<Types>;
type LogId = alias::LogIdOf<Types>;
type SnapshotMeta = alias::SnapshotMetaOf<Types>;
type Vote = alias::VoteOf<Types>;

pub type Outcome = Result<CommitNumber, Rejection>;

/// One entry of the log.
#[derive(Clone, Debug)]
pub struct Proposal {
    commands: Vec<Command>,
    /// Who proposed it and when, for the [`History`](crate::History) alone.
    by: CoordinatorId,
    at: SystemTime,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commands", self.commands.len())
    }
}

/// This coordinator's way to the others.
pub struct Peers {
    pub me: CoordinatorId,
    /// As it was when this process started. It is right about this coordinator, but the others may have moved.
    pub config: Arc<ClusterConfig>,
    pub directory: Directory,
    pub network: Arc<Network>,
    pub punctuality: Punctuality,
    /// For each coordinator, cuts short the wait for its next [check-up](crate::checkups).
    pub check_soon: [Notify; model::config::COORDINATORS],
    /// Set when this coordinator has moved, and its host is about to stop it.
    pub is_retired: AtomicBool,
    /// Whether this coordinator has just moved, and its host is sure that it has had no other process since.
    pub is_first_of_generation: bool,
}

impl Peers {
    pub fn hasten_check_of(&self, coordinator: CoordinatorId) {
        self.check_soon.get(usize::from(coordinator.0)).inspect(|signal| signal.notify_one());
    }

    pub fn others(&self) -> impl Iterator<Item = CoordinatorId> {
        self.config.coordinator_ids().filter(|id| *id != self.me)
    }

    pub fn host_name_of(&self, coordinator: CoordinatorId) -> String {
        let config = self.directory.current();
        config.host(config.coordinator_host(coordinator)).name.clone()
    }

    pub async fn call<C: Call>(&self, peer: CoordinatorId, call: &C, timeout: Duration) -> Result<C::Reply, CallError> {
        self.call_at(&self.address_of(peer), call, timeout).await
    }

    fn address_of(&self, peer: CoordinatorId) -> String {
        self.directory.current().coordinator_address(peer)
    }

    async fn call_at<C: Call>(&self, address: &str, call: &C, timeout: Duration) -> Result<C::Reply, CallError> {
        let reply = tokio::time::timeout(timeout, self.network.call(address, call)).await;
        reply.unwrap_or_else(|_| Err(CallError::Lost(format!("{address} did not answer"))))
    }

    /// Yields the answers of the host processes as they come, and nothing for one that is silent or refuses.
    fn ask_every_host<C: Call>(&self, question: &C, timeout: Duration) -> impl Stream<Item = (HostId, C::Reply)> {
        let config = self.directory.current();
        let ask = |host| {
            let address = config.host_process_address(host);
            async move { Some((host, self.call_at(&address, question, timeout).await.ok()?)) }
        };
        let calls: Vec<_> = config.host_ids().map(ask).collect();
        futures::stream::iter(calls).buffer_unordered(HOSTS_ASKED_AT_ONCE).filter_map(std::future::ready)
    }
}

/// A coordinator that answers its peers' questions, but takes no part in Raft yet.
pub struct Joining {
    peers: Arc<Peers>,
    store: Store,
    raft: Arc<SetOnce<Raft>>,
    dir: PathBuf,
    had_a_log: bool,
    continuity: Continuity,
    first_callers: Arc<FirstCallers>,
    founding: Founding,
    pub waiting: Waiting,
    pub rivals: Arc<Rivals>,
}

impl Joining {
    pub fn open(peers: Arc<Peers>, dir: &Path) -> io::Result<Joining> {
        let store = Store::open(dir, peers.config.cluster_id)?;
        let raft = Arc::new(SetOnce::new());
        let had_a_log = Disk::was_damaged(dir)? || crate::roster_file::has_roster(dir)?;
        let continuity = Continuity::default();
        let first_callers = Arc::<FirstCallers>::default();
        rejoin::serve(&peers, &store, had_a_log, &continuity, first_callers.clone());
        pieces::serve(&peers, &store);
        lost::serve(&peers, &store);
        transport::serve(&peers, &raft, &store);
        confirm::serve(&peers, &raft, &store);
        let founding = Founding::serve(&peers, &store, had_a_log);
        let waiting = Waiting::serve(&peers, &store, had_a_log);
        let rivals = Rivals::serve(&peers);
        let dir = dir.to_owned();
        Ok(Joining { peers, store, raft, dir, had_a_log, continuity, first_callers, founding, waiting, rivals })
    }

    /// Waits to hear from both peers, and for an operator too if none of the three has a log.
    pub async fn join(self) -> io::Result<ReplicatedLog> {
        let Joining {
            peers,
            store,
            raft: running,
            dir,
            had_a_log,
            continuity,
            first_callers,
            founding,
            waiting,
            rivals,
        } = self;
        rejoin::recover_memory(&peers, &store, had_a_log, &continuity, &founding, &waiting).await?;
        first_callers.note_joined(peers.generations());
        predecessor::serve(&peers, &store, &continuity);
        tokio::spawn(lost::watch_for_return(peers.clone(), store.clone()));
        Disk::remove_old_damaged_files(&dir)?;
        let is_new_cluster = store.image().last_log_id().is_none();
        let (machine, applied) = Machine::new(store.clone())?;
        let departure = Departure::default();
        let connector = transport::Connector(peers.clone(), store.clone(), departure.clone());
        let raft = Raft::new(peers.me, Arc::new(settings()), connector, store.clone(), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        // Were all three to found the cluster, they would split their first vote.
        if is_new_cluster && peers.me == CoordinatorId(0) {
            raft.initialize(peers.config.coordinator_ids().collect::<BTreeSet<_>>()).await.map_err(io::Error::other)?;
        }
        running.set(raft.clone()).map_err(|_| io::Error::other("Raft was started twice"))?;
        let backlog = Backlog::new();
        tokio::spawn(backlog.clone().purge_when_bulky(raft.clone(), applied.clone()));
        tokio::spawn(election::time_elections(peers.clone(), raft.clone(), store.clone()));
        Ok(ReplicatedLog {
            peers,
            store,
            raft,
            backlog,
            departure,
            applied,
            continuity,
            rivals,
            clock: Arc::default(),
            proposing: Arc::default(),
        })
    }
}

fn settings() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.0,
        election_timeout_max: ELECTION_TIMEOUT_MS.1,
        enable_pre_vote: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_BETWEEN_SNAPSHOTS),
        max_in_snapshot_log_to_keep: ENTRIES_KEPT_BEHIND_A_SNAPSHOT,
        install_snapshot_timeout: transport::SNAPSHOT_TIMEOUT.as_millis() as u64,
        backoff: Some("50ms 100ms ...200ms".to_owned()),
        // `rejoin` makes this safe. Without it, a leader that saw a follower's log shrink would stop.
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    }
}

#[derive(Clone)]
pub struct ReplicatedLog {
    pub peers: Arc<Peers>,
    store: Store,
    raft: Raft,
    backlog: Arc<Backlog>,
    departure: Departure,
    pub applied: watch::Receiver<Arc<Applied>>,
    pub continuity: Continuity,
    pub rivals: Arc<Rivals>,
    pub clock: Arc<ClusterClock>,
    /// Each proposal holds the inner lock for reading, from before it is dated until it has been applied.
    proposing: Arc<parking_lot::Mutex<Arc<tokio::sync::RwLock<()>>>>,
}

impl ReplicatedLog {
    /// Waits until the elected coordinator, as far as this one knows, is other than `known`. Fails if Raft has stopped.
    pub async fn next_election(
        &self,
        known: Option<(Term, CoordinatorId)>,
    ) -> io::Result<Option<(Term, CoordinatorId)>> {
        let elected =
            |metrics: &openraft::RaftMetrics<Types>| Some((Term(metrics.current_term), metrics.current_leader?));
        let wait = self.raft.wait(None);
        let metrics =
            wait.metrics(|metrics| metrics.running_state.is_err() || elected(metrics) != known, "an election");
        let metrics = metrics.await.map_err(io::Error::other)?;
        metrics.running_state.clone().map_err(io::Error::other)?;
        Ok(elected(&metrics))
    }

    pub fn is_elected(&self) -> bool {
        self.raft.metrics().borrow_watched().current_leader == Some(self.peers.me)
    }

    /// The peer that an operator has declared lost.
    pub fn declared_lost(&self) -> Option<CoordinatorId> {
        self.store.image().lost
    }

    /// Fails if the file in `dir` is damaged and cannot be replaced.
    pub async fn keep_scrubbing(&self, dir: &Path) -> io::Result<Infallible> {
        scrub::keep_scrubbing(&self.store, dir, self.peers.config.cluster_id, &self.continuity).await
    }

    /// Asks a standby to stand for election at once. If it does not, there is an ordinary election soon after.
    pub async fn hand_over_to(&self, standby: CoordinatorId) {
        // If Raft has stopped, `next_election` says so.
        let _ = self.raft.trigger().transfer_leader(standby).await;
    }

    /// Waits until the log has room for a command that may be large. The permit must be kept until it has been applied.
    pub async fn await_room_for(&self, command: &Command) -> Option<SemaphorePermit<'_>> {
        self.backlog.admit(model::codec::encoded_size(command), || self.applied.borrow().log_bytes).await
    }

    pub async fn keep_reading_clocks(&self) -> Infallible {
        let others = || {
            let applied = self.applied.borrow().clone();
            let layout = applied.state.layout();
            let racks: Vec<_> = layout.host_ids().map(|host| (host, layout.rack_of(host))).collect();
            // There are no hosts until the log's first entries are applied.
            if racks.is_empty() {
                return Vec::new();
            }
            let hosts = hosts_to_read(layout.coordinator_host(self.peers.me), &racks).into_iter();
            hosts.map(|host| (host, layout.host_process_address(host, &self.peers.config))).collect()
        };
        let clock = self.clock.clone();
        model::clock::set_source(move || clock.now());
        self.clock.keep_reading(&self.peers.network, others).await
    }

    /// Returns the time of the call, once every entry that this process has given an earlier one has been applied.
    pub async fn settled_time(&self) -> SystemTime {
        let time = self.clock.now();
        let earlier = std::mem::take(&mut *self.proposing.lock());
        drop(earlier.write().await);
        time
    }

    /// Appends one entry, and returns what each of its commands did. `None` means that `term` ended first, and that the
    /// entry may or may not be applied.
    pub async fn propose(&self, term: Term, commands: Vec<Command>) -> Option<Vec<Outcome>> {
        let proposing = self.proposing.lock().clone();
        let _until_applied = proposing.read().await;
        let proposal = Proposal { commands, by: self.peers.me, at: self.clock.now() };
        while self.store.image().term() == term {
            match self.raft.client_write(proposal.clone()).await {
                // A later leader may have committed it with the help of a process that has moved.
                Ok(_) if self.store.image().term() != term && self.unfenced_move().is_some() => break,
                Ok(response) => return Some(response.data),
                Err(error) if error.fatal().is_some() => break,
                // Within its term a leader loses no entry, so it declined this one: a majority's acknowledgements are late.
                Err(_) => tokio::time::sleep(REPROPOSE_INTERVAL).await,
            }
        }
        None
    }
}
