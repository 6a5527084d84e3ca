//! Follows elections, and gives this coordinator a [`Leader`] for each term that it wins.
//!
//! Invariant: a term has at most one `Leader`, made only after an entry of that term has been applied. So it starts out
//! knowing the fate of every transaction of earlier terms.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use interconnect::{Credentials, Network};
use model::config::{ClusterConfig, ConfigDigest};
use model::directory::Directory;
use model::{CommitNumber, CoordinatorId, SqlError, SqlState, Term};
use tokio::sync::{SetOnce, watch};

use crate::checkups::Checkups;
use crate::clients::Clients;
use crate::handover::Handovers;
use crate::raft::{Joining, Peers, Punctuality, ReplicatedLog, Verdict};
use crate::snapshot::Pins;
use crate::{ClientLease, Leader, LocalLog, checkups, cluster_status, drain, handover, layout, version, vouching};

/// One of the three coordinators, leading or not.
pub struct Coordinator {
    peers: Arc<Peers>,
    leadership: watch::Sender<Leadership>,
    handovers: Handovers,
    pub(crate) clients: Arc<Clients>,
    pub(crate) checkups: Arc<Checkups>,
    /// Set once this coordinator has joined the others.
    log: SetOnce<LocalLog>,
    failure: SetOnce<String>,
}

#[derive(Clone)]
pub enum Leadership {
    Here(Arc<Leader>),
    Elsewhere(CoordinatorId, Term),
    /// An election is under way, or there is no majority.
    Unknown,
}

impl Leadership {
    pub fn term(&self) -> Option<Term> {
        match self {
            Leadership::Here(leader) => Some(leader.term()),
            Leadership::Elsewhere(_, term) => Some(*term),
            Leadership::Unknown => None,
        }
    }
}

impl Coordinator {
    /// Opens the log in `dir`, listens, and joins the others in the background. All of its work stays on this runtime.
    ///
    /// `config` says where this coordinator is, and `directory` where the others are.
    pub async fn start(
        config: Arc<ClusterConfig>,
        directory: Directory,
        credentials: Credentials,
        me: CoordinatorId,
        is_first_of_generation: bool,
        dir: &Path,
    ) -> io::Result<Arc<Coordinator>> {
        let network = Network::new(credentials);
        let peers = Arc::new(Peers {
            me,
            network,
            config,
            directory,
            punctuality: Punctuality::new(),
            check_soon: Default::default(),
            is_retired: false.into(),
            is_first_of_generation,
        });
        let joining = Joining::open(peers.clone(), dir)?;
        let leadership = watch::Sender::new(Leadership::Unknown);
        let handovers = Handovers::new();
        let failure = SetOnce::new();
        let clients = Arc::default();
        let checkups = Arc::new(Checkups::new());
        let log = SetOnce::new();
        let coordinator =
            Arc::new(Coordinator { peers: peers.clone(), leadership, handovers, clients, checkups, log, failure });
        crate::accept_loss::serve(&peers.network, &coordinator, joining.waiting.clone(), joining.rivals.clone());
        crate::archive_calls::serve(&peers.network, &coordinator);
        checkups::serve(&peers, &coordinator);
        cluster_status::serve(&peers.network, &coordinator);
        drain::serve(&peers.network, &coordinator);
        layout::serve(&peers.network, &coordinator);
        crate::rebalance::serve(&peers.network, &coordinator);
        version::serve(&peers.network, &coordinator);
        vouching::serve(&peers.network, &coordinator);
        handover::serve(&peers);
        coordinator.handovers.succession.serve(&peers);
        peers.network.listen(&peers.config.coordinator_address(me)).await?;

        let this = coordinator.clone();
        let dir = dir.to_owned();
        tokio::spawn(async move {
            let reason = match tokio::spawn(this.clone().run(joining, dir)).await {
                Ok(Err(error)) => error.to_string(),
                Err(panic) => panic.to_string(),
            };
            this.leadership.send_replace(Leadership::Unknown);
            this.failure.set(reason)
        });
        Ok(coordinator)
    }

    /// Returns if the log can no longer be kept, as when its disk fails. The process should then exit.
    pub async fn failure(&self) -> String {
        self.failure.wait().await.clone()
    }

    pub(crate) fn give_up(&self, reason: &str) {
        // The first reason stands.
        let _ = self.failure.set(reason.to_owned());
    }

    /// `None` until this coordinator has joined the others.
    pub(crate) fn last_applied_commit(&self) -> Option<CommitNumber> {
        self.log.get().map(|log| log.read(|state| state.commit()))
    }

    /// As of the last entry that it has applied. `None` until this coordinator has joined the others.
    pub fn applied_catalog(&self) -> Option<model::catalog::Catalog> {
        self.log.get().map(|log| log.read(|state| state.catalog().clone()))
    }

    /// The state of an elected coordinator that cannot serve until the hosts have acted on a move.
    pub(crate) fn state_if_stalled_by_move(&self) -> Option<protocol::ClusterState> {
        self.log.get().filter(|log| log.log.is_stalled_by_move()).map(|log| log.read(Clone::clone))
    }

    /// What the transactions of this coordinator's sessions have been granted.
    pub fn custody(&self) -> Arc<parking_lot::Mutex<protocol::Custody<crate::Holding>>> {
        self.handovers.succession.custody.clone()
    }

    pub fn id(&self) -> CoordinatorId {
        self.peers.me
    }

    /// The configuration, amended by the latest layout that this host has learned.
    pub fn config(&self) -> Arc<ClusterConfig> {
        self.peers.directory.current()
    }

    /// Waits until this coordinator has joined the others.
    pub async fn local_log(&self) -> &LocalLog {
        self.log.wait().await
    }

    pub fn leadership(&self) -> Leadership {
        self.leadership.borrow().clone()
    }

    /// Whether it has won the latest election that it knows of, even if it does not serve or has lost its majority.
    pub fn is_elected(&self) -> bool {
        self.log.get().is_some_and(|log| log.log.is_elected())
    }

    /// Gives up the leadership, and stays out of the election that follows.
    pub async fn give_way(&self) {
        self.peers.punctuality.abstain();
        if let Some((log, standby)) = self.log.get().and_then(|it| Some((&it.log, it.log.most_advanced_standby()?))) {
            log.hand_over_to(standby).await;
        }
    }

    /// Whether another coordinator answers, and the two of them have left `term` behind. If so, a leader is on its way.
    pub async fn has_majority_after(&self, term: Term) -> bool {
        let Some(log) = self.log.get() else { return false };
        log.log.confirm(term).await == Verdict::Ended
    }

    /// Returns at the first change of [`Coordinator::leadership`] after this call, even one before the first poll.
    pub fn leadership_changed(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut leadership = self.leadership.subscribe();
        async move { drop(leadership.changed().await) }
    }

    /// No drain moves the leadership while the lease lasts. It waits if one is about to.
    pub async fn hold_off_handover(&self) -> ClientLease {
        self.clients.register_dependent(self.id()).await
    }

    /// Registers a client that has logged in, through `standby` if it did not connect here. If that standby is
    /// draining this fails with 57P03, on which drivers try their next address.
    pub fn admit_client(&self, standby: Option<CoordinatorId>) -> model::Result<ClientLease> {
        let entry = standby.unwrap_or(self.id());
        // Registering comes first, so that either a drain finds this client or this client finds the drain.
        let lease = self.clients.register(entry);
        if self.turns_away_clients_of(entry) {
            return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this coordinator is being drained")
                .hint("Connect to another of the cluster's three."));
        }
        Ok(lease)
    }

    /// Whether clients that connect to `entry` should go to another. A leader keeps its own until it has found a successor.
    pub(crate) fn turns_away_clients_of(&self, entry: CoordinatorId) -> bool {
        let is_draining = |log: &LocalLog| log.read(|state| drain::is_on_draining_host(state, entry));
        let is_leader = entry == self.id() && matches!(self.leadership(), Leadership::Here(_));
        (!is_leader || self.clients.is_leaving()) && self.log.get().is_some_and(is_draining)
    }

    /// For a request that changes something. It does not wait until this coordinator leads, which may be long after the
    /// operator has asked for the opposite. The command asks again instead, for as long as it runs.
    pub(crate) fn leader_for_operator(&self, config_digest: ConfigDigest) -> model::Result<Arc<Leader>> {
        if config_digest != self.config().digest() {
            return Err(SqlError::corrupted("the request is for a cluster of another shape"));
        }
        match self.leadership() {
            Leadership::Here(leader) => Ok(leader),
            _ => Err(SqlError::interrupted("this coordinator does not lead")),
        }
    }

    /// Waits until this coordinator leads. It is only for questions, whose calls must be cancellable.
    pub(crate) async fn leader_here(&self) -> Arc<Leader> {
        loop {
            let changed = self.leadership_changed();
            if let Leadership::Here(leader) = self.leadership() {
                return leader;
            }
            changed.await;
        }
    }

    async fn run(self: Arc<Self>, joining: Joining, dir: PathBuf) -> io::Result<Infallible> {
        let log = joining.join().await?;
        tracing::info!("joined the other coordinators");
        tokio::spawn(cluster_status::keep_roster_on_disk(log.clone(), dir.clone()));
        let local_log = LocalLog { log: log.clone(), pins: Pins::default() };
        self.log.set(local_log).map_err(|_| io::Error::other("a coordinator joined twice"))?;
        tokio::select! {
            never = self.dismiss_drained_clients() => match never {},
            never = log.keep_reading_clocks() => match never {},
            failure = self.follow_elections(&log) => failure,
            failure = log.keep_scrubbing(&dir) => failure,
        }
    }

    async fn follow_elections(&self, log: &ReplicatedLog) -> io::Result<Infallible> {
        vouching::serve_continuity(&self.peers, &log.continuity);
        let mut elected = None;
        loop {
            elected = tokio::select! {
                next = log.next_election(elected) => next?,
                never = self.act_on(log, elected) => match never {},
            };
            self.leadership.send_replace(Leadership::Unknown);
            // Until somebody has won, the last leader could still begin a transaction that its successor would not know.
            if elected.is_some() {
                self.clients.pause_for(Duration::ZERO);
            }
        }
    }

    /// Runs until the next election drops it.
    async fn act_on(&self, log: &ReplicatedLog, elected: Option<(Term, CoordinatorId)>) -> Infallible {
        if let Some((term, winner)) = elected {
            tracing::info!("coordinator {winner} leads term {term}");
            if winner == self.peers.me {
                self.lead(log, term).await;
            } else {
                self.leadership.send_replace(Leadership::Elsewhere(winner, term));
            }
        }
        std::future::pending().await
    }

    async fn lead(&self, log: &ReplicatedLog, term: Term) {
        if log.applied.clone().wait_for(|applied| applied.term == term).await.is_err() {
            return;
        }
        if !log.resume_move(term).await {
            return;
        }
        // New clients are turned away while there is no majority, so that they try the next address in their DSN.
        let announce = |leader: &Arc<Leader>, has_majority: bool| {
            self.leadership.send_replace(if has_majority {
                Leadership::Here(leader.clone())
            } else {
                Leadership::Unknown
            });
        };
        let log = self.local_log().await.clone();
        Leader::serve_term(log, term, &self.handovers, self.clients.clone(), self.checkups.clone(), announce).await;
        self.leadership.send_replace(Leadership::Unknown);
    }
}
