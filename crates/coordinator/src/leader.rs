//! One term of leadership: what the leader keeps in memory, and the tasks that run while it lasts.
//!
//! Invariant: nothing here but the pins outlives the term. A leader starts with the transactions and locks that it
//! [inherits](crate::succession), and the log voids a commit that another term's leader proposed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use model::catalog::{Catalog, Numbering};
use model::{CoordinatorId, Epoch, ObjectId, RoleId, Site, SqlError, StorageId, Term, TxnId};
use parking_lot::Mutex;
use protocol::{ClusterLayout, Command, LayoutChange};
use roaring::RoaringBitmap;
use tokio::runtime::Handle;
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::archiving::Archiver;
use crate::checkups::Checkups;
use crate::clients::Clients;
use crate::handover::Handovers;
use crate::heartbeats::HeartbeatDriver;
use crate::locks::LockManager;
use crate::raft::{Applied, Attestation, ReplicatedLog, Room, Verdict};
use crate::restoring::RestorePlan;
use crate::routes::RoutesInUse;
use crate::snapshot::{Pins, StandbyPins};
use crate::transaction::OpenSet;
use crate::vouching::Vouching;
use crate::{Inherited, LocalLog};

/// The low bits of a fresh id count, and the high ones are the term.
pub(crate) const ID_COUNTER_BITS: u32 = 40;
/// How often an idle leader checks that it still is one.
const IDLE_CONFIRMATION: Duration = Duration::from_millis(500);
const CONFIRMATION_RETRY: Duration = Duration::from_millis(50);
/// How long a leader goes on without a majority. By then the others, if they are up, have elected a new leader.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(4);
/// A compaction that has missed more announcements than this assumes that one was of its table.
const MODIFIED_TABLES_KEPT: usize = 4096;

/// A coordinator's time as leader. Once that ends, everything here fails with 40001, or for a commit 08007.
pub struct Leader {
    term: Term,
    pub(crate) log: ReplicatedLog,
    pub(crate) runtime: Handle,
    pub(crate) heartbeats: HeartbeatDriver,
    pub(crate) checkups: Arc<Checkups>,
    pub(crate) vouching: Vouching,
    pub(crate) pins: Pins,
    pub(crate) standby_pins: StandbyPins,
    pub(crate) routes_in_use: RoutesInUse,
    /// The connected clients. The coordinator owns this registry, because a session can outlast a term.
    pub(crate) clients: Arc<Clients>,
    pub(crate) open: OpenSet,
    pub(crate) room: Arc<Room>,
    pub(crate) locks: LockManager,
    /// The transactions of earlier terms, until they are taken.
    pub(crate) inherited: Mutex<BTreeMap<TxnId, Inherited>>,
    /// The ids of objects and roles that those were given.
    pub(crate) inherited_ids: Mutex<RoaringBitmap>,
    /// The storages that commits have changed since compaction last looked.
    pub(crate) written_storages: Mutex<BTreeSet<StorageId>>,
    /// Announces each table that a commit may have updated, before its lock is released.
    pub(crate) modified_tables: broadcast::Sender<ObjectId>,
    /// Held from the checks of a change of layout until it has been applied.
    pub(crate) changing_layout: tokio::sync::Mutex<()>,
    pub(crate) archiver: Archiver,
    pub(crate) ddl_pacer: crate::ddl_pacing::DdlPacer,
    pub(crate) follower: crate::following::Follower,
    pub(crate) spreading: Mutex<crate::SpreadingProgress>,
    /// Held while a page of the timeline is written.
    pub(crate) writing_page: tokio::sync::Mutex<()>,
    /// Held during each step of a restore.
    pub(crate) restore_plan: tokio::sync::Mutex<Option<RestorePlan>>,
    /// Follows the state's epoch, for those who need not wake at every commit.
    pub(crate) epoch: watch::Sender<Epoch>,
    confirmations: mpsc::UnboundedSender<oneshot::Sender<()>>,
    has_majority: watch::Sender<bool>,
    pub(crate) deposed: CancellationToken,
    next_id: AtomicU64,
    /// The ids of this term that the catalog has from a cluster whose archive it followed.
    foreign_ids: Mutex<BTreeSet<u64>>,
    numbering: Numbering,
}

impl Leader {
    /// Leads until the term is known to be over, or this is dropped. `announce` hears of each change in whether a
    /// majority is answering.
    pub(crate) async fn serve_term(
        LocalLog { log, pins }: LocalLog,
        term: Term,
        handovers: &Handovers,
        clients: Arc<Clients>,
        checkups: Arc<Checkups>,
        announce: impl Fn(&Arc<Leader>, bool),
    ) {
        let nonce = rand::random_range(0..1 << TxnId::NONCE_BITS);
        // This entry also puts the election in the history.
        let mut commands = vec![Command::BeginTerm { term, nonce }];
        // Every earlier entry has been applied, so no other founding can come between.
        if !log.applied.borrow().state.layout().is_founded() {
            commands.insert(0, Command::ChangeLayout(LayoutChange::Found(log.peers.config.as_ref().into())));
        }
        commands.extend(crate::version::due_at_election(&log).await.map(Command::RaiseVersion));
        let begun = log.propose(term, commands).await;
        if !begun.is_some_and(|outcomes| outcomes.iter().all(Result::is_ok)) {
            return;
        }
        let applied = log.applied.borrow().clone();
        let locks = LockManager::after(applied.state.commit(), applied.state.committed_marks());
        drop(applied);
        let (confirmations, requests) = mpsc::unbounded_channel();
        let epoch = watch::Sender::new(log.applied.borrow().state.epoch());
        let vouching = Vouching::new(&log.applied.borrow().state, log.continuity.clone());
        let leader = Arc::new(Leader {
            term,
            standby_pins: StandbyPins::unknown(&log),
            room: Room::new(log.peers.config.coordinator_memory.bytes()),
            log,
            runtime: Handle::current(),
            heartbeats: HeartbeatDriver::new(),
            checkups,
            vouching,
            pins,
            routes_in_use: RoutesInUse::default(),
            clients,
            open: OpenSet::starting_at(TxnId::new(term, nonce, 0)),
            locks,
            inherited: Mutex::default(),
            inherited_ids: Mutex::default(),
            written_storages: Mutex::default(),
            modified_tables: broadcast::Sender::new(MODIFIED_TABLES_KEPT),
            changing_layout: tokio::sync::Mutex::default(),
            archiver: Archiver::default(),
            ddl_pacer: Default::default(),
            follower: Default::default(),
            spreading: Mutex::default(),
            writing_page: tokio::sync::Mutex::default(),
            restore_plan: tokio::sync::Mutex::default(),
            epoch,
            confirmations,
            has_majority: watch::Sender::new(true),
            deposed: CancellationToken::new(),
            // A restored file log names storages of another cluster, whose ids this one should not give out again.
            next_id: AtomicU64::new(rand::random_range(0..1 << (ID_COUNTER_BITS - 1))),
            foreign_ids: Mutex::default(),
            numbering: Numbering::default(),
        });
        leader.reserve_ids_of(leader.applied().state.catalog());
        let _depose_when_dropped = crate::succession::Tenure(&leader);
        if !leader.inherit(&handovers.succession).await {
            return;
        }
        announce(&leader, true);
        tokio::select! {
            () = leader.confirm_in_batches(requests, |has_majority| announce(&leader, has_majority)) => {}
            never = leader.consult_witnesses() => match never {},
            () = leader.run_cluster(handovers) => {}
        }
    }

    /// Everything that acts on the log's word. Returns when the term is over.
    async fn run_cluster(self: &Arc<Self>, handovers: &Handovers) {
        self.vouching.vouched_for().await;
        let predecessor = self.log.peers.punctuality.take_silent_leader();
        self.heartbeats.start_clock(predecessor.map(|id| self.layout().coordinator_host(id)));
        tokio::select! {
            () = self.direct_copies() => {}
            () = self.act_on_reports() => {}
            never = self.call_empty_hosts() => match never {},
            never = self.balance_reads() => match never {},
            never = self.hand_over_if_cut_off() => match never {},
            never = self.hand_over_if_degraded(handovers) => match never {},
            never = self.follow_plans() => match never {},
            never = self.drain_coordinators() => match never {},
            never = self.keep_archive() => match never {},
            never = self.keep_following() => match never {},
            never = self.work_round_hosts_without_source() => match never {},
            never = self.keep_fencing() => match never {},
            never = self.keep_timeline() => match never {},
            () = self.compact_untidy_tables() => {}
            () = self.rewrite_outdated_files() => {}
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Returns when this term is known to be over.
    pub async fn deposed(&self) {
        self.deposed.cancelled().await;
    }

    pub fn is_deposed(&self) -> bool {
        self.deposed.is_cancelled()
    }

    pub fn layout(&self) -> Arc<ClusterLayout> {
        self.log.applied.borrow().state.layout().clone()
    }

    /// Returns the number of segments. It never falls, so it covers every table in any earlier snapshot.
    pub fn segments(&self) -> u16 {
        self.log.applied.borrow().state.layout().segment_count()
    }

    /// A number that the cluster has never used and never will again.
    pub fn fresh_id(&self) -> u64 {
        self.fresh_ids(1)
    }

    /// The first of so many consecutive fresh ids.
    pub(crate) fn fresh_ids(&self, wanted: u64) -> u64 {
        loop {
            let count = self.next_id.fetch_add(wanted, Ordering::Relaxed);
            assert!(count + wanted <= 1 << ID_COUNTER_BITS, "term {} has used up its ids", self.term);
            let first = self.term.0 << ID_COUNTER_BITS | count;
            if self.foreign_ids.lock().range(first..first + wanted).next().is_none() {
                return first;
            }
        }
    }

    pub fn fresh_object(&self, catalog: &Catalog) -> ObjectId {
        loop {
            let id = self.numbering.fresh_object(catalog);
            if !self.inherited_ids.lock().contains(id.0) {
                return id;
            }
        }
    }

    pub fn fresh_role(&self, catalog: &Catalog) -> model::Result<RoleId> {
        loop {
            let id = self.numbering.fresh_role(catalog)?;
            if !self.inherited_ids.lock().contains(id.0) {
                return Ok(id);
            }
        }
    }

    /// Gives out no id from now on that this catalog has.
    pub(crate) fn reserve_ids_of(&self, catalog: &Catalog) {
        *self.foreign_ids.lock() = catalog.ids_in_use().filter(|id| id >> ID_COUNTER_BITS == self.term.0).collect();
        self.numbering.skip_past(self.applied().state.catalog(), catalog);
    }

    /// Asks another coordinator for a sign of life, and waits a second for it, or longer on a starved machine.
    pub async fn hears_from(&self, standby: CoordinatorId) -> bool {
        self.log.peers.others().any(|peer| peer == standby) && self.log.term_of(standby).await.is_some()
    }

    /// Whether it has a majority, and a log that is not known to have lost commits.
    pub fn is_serving(&self) -> bool {
        *self.has_majority.borrow() && !self.vouching.is_alarmed()
    }

    pub fn is_degraded(&self, coordinator: CoordinatorId) -> bool {
        self.heartbeats.is_degraded(self.layout().coordinator_host(coordinator)) || self.is_unfit(coordinator)
    }

    /// Returns the coordinator that made the attestation, unless that is a process which has been replaced.
    pub fn check_attestation(&self, attestation: Attestation) -> model::Result<CoordinatorId> {
        self.log.peers.check_fence(Some(attestation.fence)).map(|()| attestation.coordinator())
    }

    pub(crate) fn applied(&self) -> Arc<Applied> {
        self.log.applied.borrow().clone()
    }

    /// Appends a command that an operator asked for, and waits until it has been applied. It fails with 40001 if the
    /// term ends or the command is overtaken, and may then be asked for again.
    pub(crate) async fn decree(&self, command: Command) -> model::Result<()> {
        self.require_current_log().await?;
        tracing::info!("proposing {command:?}");
        self.append(command).await
    }

    /// Like [`Leader::decree`], for a routine command of a leader that knows its log to be current.
    pub(crate) async fn append(&self, command: Command) -> model::Result<()> {
        match self.log.propose(self.term, vec![command]).await.as_deref() {
            Some([Ok(_)]) => Ok(()),
            _ => Err(SqlError::interrupted("the cluster changed meanwhile")),
        }
    }

    /// Does some work unless the term ends first, or the majority is lost for so long that it probably has.
    pub(crate) async fn while_leading<T>(&self, work: impl Future<Output = model::Result<T>>) -> model::Result<T> {
        let mut has_majority = self.has_majority.subscribe();
        tokio::select! {
            biased;
            () = self.deposed() => Err(SqlError::interrupted("another coordinator has taken over")),
            outcome = work => outcome,
            () = has_majority.wait_for(|has_majority| !has_majority).map(drop) => {
                Err(SqlError::unavailable(Site::Coordinator).detail("It cannot reach either of the other coordinators."))
            }
        }
    }

    /// Succeeds only if no later leader existed when it was called.
    pub(crate) async fn confirm(&self) -> model::Result<()> {
        let (confirmed, confirmation) = oneshot::channel();
        // The receiver goes only with the term, which the wait below reports.
        let _ = self.confirmations.send(confirmed);
        self.while_leading(async { confirmation.await.map_err(|_| SqlError::interrupted("the term has ended")) }).await
    }

    /// One round trip confirms everyone who asked before it began. Returns when the term is over.
    async fn confirm_in_batches(
        &self,
        mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
        announce: impl Fn(bool),
    ) {
        let mut waiting = Vec::new();
        let mut unanswered_since = None;
        loop {
            let pause = if unanswered_since.is_some() { CONFIRMATION_RETRY } else { IDLE_CONFIRMATION };
            let _idle = tokio::time::timeout(pause, requests.recv_many(&mut waiting, usize::MAX)).await;
            let asked = Instant::now();
            match self.log.confirm(self.term).await {
                Verdict::Ended => return,
                Verdict::Current => {
                    unanswered_since = None;
                    waiting.drain(..).for_each(|waiter| waiter.send(()).unwrap_or_default());
                }
                Verdict::Unknown => {
                    unanswered_since.get_or_insert(asked);
                    waiting.retain(|waiter| !waiter.is_closed());
                }
            }
            let limit = self.log.peers.punctuality.timeout_scale().stretch(MAJORITY_TIMEOUT);
            let has_majority = unanswered_since.is_none_or(|since| asked - since < limit);
            if *self.has_majority.borrow() != has_majority {
                tracing::warn!(has_majority, "contact with the other coordinators has changed");
                self.has_majority.send_replace(has_majority);
                announce(has_majority);
            }
        }
    }
}
