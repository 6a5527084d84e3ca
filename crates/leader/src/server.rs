//! The leader's side of the links, for one term.
//!
//! Invariant: a coordinator has at most one [`LeaseTable`], and one that goes silent loses it within seconds, so that
//! its locks, its places in admission and its jobs on the segments hold nobody up.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use admission::Admission;
use coordinator::{ABSENCE_GRACE, AliasNumbering, Inherited, Leader, LocalLog};
use futures::future::join_all;
use model::catalog::Role;
use model::config::COORDINATORS;
use model::{CoordinatorId, HostId, Result, SegmentId, SqlError, SqlState, TxnId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::lease_table::{LeaseId, LeaseTable, Leased, LinkId, SessionEntry, link_lost};
use crate::leases::coordinator_of;
use crate::requests::Opened;
use crate::row_counts::RowCounts;
use crate::sequences::Counters;

const MAX_SESSIONS: usize = 2000;
/// So many of the sessions are reserved, so that a superuser can always connect and end the others.
const KEPT_FOR_SUPERUSERS: usize = 10;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A standby that does not renew its link loses it after this many failed checks in a row, which take about as long as
/// it takes to declare a primary lost.
const MISSED_CHECKS: u32 = 3;
/// It loses it after this long even if its control threads still answer.
const MAX_SILENCE: Duration = Duration::from_secs(25);
/// How long inherited transactions are kept for a coordinator that has not opened a link.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
/// Renewals come with every query, and share news that is no older than this.
const NEWS_LIFETIME: Duration = Duration::from_millis(25);
/// More queries than a coordinator could number after its last renewal.
const UNREPORTED_QUERIES: u64 = 1_000_000;

/// What the leader knows and the log does not. It only steers, so it may be a little stale.
#[derive(Default, PartialEq)]
pub(crate) struct News {
    /// The leader has lost its majority, or its log has lost commits. Running statements must stop.
    pub is_halted: bool,
    /// The segments whose primaries do not answer, in order.
    pub down: Vec<SegmentId>,
    pub suspects: Vec<HostId>,
    pub has_queued_queries: bool,
    /// The segments whose writers should pause.
    pub backlogged: Vec<SegmentId>,
    /// The coordinators that have a link.
    pub linked: Vec<CoordinatorId>,
    pub degraded: Vec<CoordinatorId>,
    /// The coordinators that should leave their clients to the others.
    pub unfit: Vec<CoordinatorId>,
    /// See [`Leader::host_weights`].
    pub weights: Vec<(HostId, u8)>,
}

impl News {
    pub fn is_up(&self, segment: SegmentId) -> bool {
        self.down.binary_search(&segment).is_err()
    }
}

pub(crate) struct Server {
    pub leader: Arc<Leader>,
    pub log: LocalLog,
    pub admission: Arc<Admission>,
    pub row_counts: Mutex<RowCounts>,
    pub counters: Arc<Counters>,
    pub tid_aliases: AliasNumbering,
    coordinators: Mutex<BTreeMap<CoordinatorId, Peer>>,
    news: Mutex<Option<(Instant, Arc<News>)>>,
    /// The inherited transactions that no link has claimed yet.
    unclaimed: Mutex<BTreeMap<TxnId, Inherited>>,
}

/// One coordinator, which may be the leader itself.
struct Peer {
    table: Option<Arc<LeaseTable>>,
    /// When the term began, or it last lost its link.
    absent_since: Instant,
    /// How many queries it had numbered at its last renewal.
    queries_numbered: Option<u64>,
}

fn coordinator_ids() -> impl Iterator<Item = CoordinatorId> {
    (0..COORDINATORS as u8).map(CoordinatorId)
}

impl Server {
    pub fn new(leader: Arc<Leader>, log: LocalLog, admission: Arc<Admission>) -> Server {
        let absent = |id| (id, Peer { table: None, absent_since: Instant::now(), queries_numbered: None });
        let coordinators = Mutex::new(coordinator_ids().map(absent).collect());
        let inherited = leader.take_inherited();
        let unsaved = inherited.iter().map(|(txn, it)| (*txn, it.unsaved.clone())).filter(|(_, it)| !it.is_empty());
        let counters = Arc::new(Counters::new(leader.clone(), log.clone(), unsaved.collect()));
        let unclaimed = Mutex::new(inherited);
        Server {
            tid_aliases: AliasNumbering::default(),
            leader,
            log,
            admission,
            counters,
            row_counts: Mutex::default(),
            coordinators,
            news: Mutex::default(),
            unclaimed,
        }
    }

    /// Ends the inherited transactions whose coordinator does not come.
    pub async fn free_unclaimed_locks(&self) -> Infallible {
        let deadline = Instant::now() + CLAIM_TIMEOUT;
        while Instant::now() < deadline && !self.unclaimed.lock().is_empty() {
            sleep(CHECK_INTERVAL).await;
            if coordinator_ids().all(|id| self.table_of(id).is_some()) {
                break;
            }
        }
        let mut unclaimed = std::mem::take(&mut *self.unclaimed.lock());
        for id in coordinator_ids() {
            self.leader.forfeit(id, unclaimed.extract_if(.., |_, it| it.owner == id).collect());
        }
        drop(unclaimed);
        std::future::pending().await
    }

    /// Replaces a coordinator's table. The new one has those of its `transactions` that are still open here.
    pub fn open_link(
        &self,
        id: CoordinatorId,
        sessions: Vec<(LeaseId, SessionEntry)>,
        transactions: Vec<(LeaseId, TxnId)>,
    ) -> Result<Opened> {
        let mut coordinators = self.coordinators.lock();
        let peer = coordinators.get_mut(&id).ok_or_else(link_lost)?;
        let mut open = peer.table.take().map(|earlier| earlier.end()).unwrap_or_default();
        let is_own = |_: &TxnId, inherited: &mut Inherited| inherited.owner == id;
        open.extend(self.unclaimed.lock().extract_if(.., is_own).map(|(txn, it)| (txn, it.transaction.into())));

        let mut leased: BTreeMap<_, _> = sessions.into_iter().map(|(lease, it)| (lease, Leased::Session(it))).collect();
        let mut inherited = Vec::new();
        for (lease, txn) in transactions {
            if let Some(transaction @ Leased::Transaction { id, .. }) = open.remove(&txn) {
                inherited.push((lease, id));
                leased.insert(lease, transaction);
            }
        }
        // This request may be a late one, from before the others began.
        self.leader.forfeit(id, open.into_values().collect());
        let link = peer.table.insert(Arc::new(LeaseTable::new(id, leased))).link;
        self.leader.note_link(id, true);
        let queries_numbered = peer.queries_numbered.map_or(0, |count| count.saturating_add(UNREPORTED_QUERIES));
        peer.queries_numbered = Some(queries_numbered);
        self.news.lock().take();
        drop(coordinators);
        Ok(Opened { link, term: self.leader.term(), queries_numbered, news: self.news(), inherited })
    }

    pub fn note_queries_numbered(&self, id: CoordinatorId, count: u64) {
        if let Some(peer) = self.coordinators.lock().get_mut(&id) {
            peer.queries_numbered = peer.queries_numbered.max(Some(count));
        }
    }

    pub fn table(&self, link: LinkId) -> Result<Arc<LeaseTable>> {
        let coordinators = self.coordinators.lock();
        coordinators
            .values()
            .flat_map(|peer| &peer.table)
            .find(|table| table.link == link)
            .cloned()
            .ok_or_else(link_lost)
    }

    fn table_of(&self, id: CoordinatorId) -> Option<Arc<LeaseTable>> {
        self.coordinators.lock().get(&id)?.table.clone()
    }

    /// Called when the term is over. No link can be opened afterwards.
    pub fn close(&self) {
        let coordinators = std::mem::take(&mut *self.coordinators.lock());
        coordinators.values().flat_map(|peer| &peer.table).for_each(|table| drop(table.end()));
    }

    pub async fn end_silent_links(&self) {
        join_all(coordinator_ids().filter(|id| *id != self.log.attest().coordinator()).map(|id| self.watch_over(id)))
            .await;
    }

    async fn watch_over(&self, standby: CoordinatorId) -> Infallible {
        let mut missed = 0;
        loop {
            sleep(CHECK_INTERVAL).await;
            let Some(table) = self.table_of(standby) else { continue };
            let is_late = table.renewed_at().elapsed() > CHECK_INTERVAL;
            missed = if is_late && !self.leader.hears_from(standby).await { missed + 1 } else { 0 };
            if missed < MISSED_CHECKS && table.renewed_at().elapsed() < MAX_SILENCE {
                continue;
            }
            tracing::info!("coordinator {standby} is silent, so its sessions lose their locks and open writes");
            missed = 0;
            self.leader.forfeit(standby, table.end().into_values().collect());
            if let Some(peer) = self.coordinators.lock().get_mut(&standby) {
                peer.table.take_if(|current| current.link == table.link);
                peer.absent_since = Instant::now();
                self.leader.note_link(standby, peer.table.is_some());
            }
        }
    }

    /// Registers a session, unless that would pass a limit. It may be registered already, by the opening of its link.
    pub fn open_session(&self, table: &LeaseTable, lease: LeaseId, session: SessionEntry, role: &Role) -> Result<()> {
        // Under this lock, no two logins can both take the last place.
        let coordinators = self.coordinators.lock();
        let all = coordinators.values().flat_map(|peer| &peer.table).flat_map(|table| table.sessions());
        let others: Vec<_> = all.filter(|other| other.pid != session.pid).collect();
        if others.len() >= MAX_SESSIONS - if role.is_superuser { 0 } else { KEPT_FOR_SUPERUSERS } {
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already"));
        }
        let is_reached = |limit| others.iter().filter(|other| other.role == role.id).count() >= limit as usize;
        if !role.is_superuser && role.connection_limit.is_some_and(is_reached) {
            let message = format!("too many connections for role \"{}\"", role.name);
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        table.keep(lease, Leased::Session(session))
    }

    /// Whether the session with this pid is known to have ended, or its coordinator has been away for too long.
    pub fn has_session_ended(&self, pid: i32) -> bool {
        self.coordinators.lock().get(&coordinator_of(pid)).is_some_and(|peer| match &peer.table {
            Some(table) => !table.ended.is_cancelled() && table.sessions().iter().all(|session| session.pid != pid),
            None => peer.absent_since.elapsed() > ABSENCE_GRACE,
        })
    }

    pub fn news(&self) -> Arc<News> {
        if let Some((_, news)) = self.news.lock().as_ref().filter(|(made_at, _)| made_at.elapsed() < NEWS_LIFETIME) {
            return news.clone();
        }
        let leader = &self.leader;
        let news = Arc::new(News {
            is_halted: !leader.is_serving(),
            down: (0..leader.segments()).map(SegmentId).filter(|segment| !leader.is_up(*segment)).collect(),
            suspects: leader.suspects(),
            backlogged: leader.backlogged(),
            has_queued_queries: self.admission.has_waiters(),
            linked: coordinator_ids().filter(|id| self.table_of(*id).is_some()).collect(),
            degraded: coordinator_ids().filter(|id| leader.is_degraded(*id)).collect(),
            unfit: coordinator_ids().filter(|id| leader.is_unfit(*id)).collect(),
            weights: leader.host_weights(),
        });
        *self.news.lock() = Some((Instant::now(), news.clone()));
        news
    }
}
