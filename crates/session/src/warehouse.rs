//! What the sessions of one coordinator share.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use coordinator::{Coordinator, Leader, Leadership};
use executor::Executor;
use interconnect::Network;
use memory::Broker;
use model::call::Address;
use model::catalog::{Catalog, Role};
use model::config::ClusterConfig;
use model::{QueryId, Result, Site, SqlError, SqlState, Term};
use parking_lot::Mutex;

use crate::admission::Admission;
use crate::interrupt::Handle;
use crate::login::Entry;
use crate::parsing::ParseQueue;
use crate::planning::PlanQueue;
use crate::queries::Queries;
use crate::statistics::Statistics;
use crate::temporary;

const MAX_SESSIONS: usize = 2000;
/// Of those, so that somebody can always come in and end the others.
const KEPT_FOR_SUPERUSERS: usize = 10;
/// The coordinator only merges, so it needs few workers.
const MAX_WORKER_THREADS: usize = 4;
/// Longer than an election takes.
const ELECTION_PATIENCE: Duration = Duration::from_secs(6);

pub struct Warehouse {
    coordinator: Arc<Coordinator>,
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) entry: Entry,
    pub(crate) network: Arc<Network>,
    pub(crate) broker: Arc<Broker>,
    pub(crate) executor: Arc<Executor>,
    /// Where segments send this coordinator their rows.
    pub(crate) address: Address,
    pub(crate) admission: Arc<Admission>,
    /// Held by the one query that is running again after it was refused memory.
    pub(crate) second_chance: tokio::sync::Mutex<()>,
    pub(crate) parse_queue: ParseQueue,
    pub(crate) plan_queue: PlanQueue,
    pub(crate) statistics: Statistics,
    pub(crate) queries: Queries,
    /// Held by the one statement that is asking the segments about the nodes of their jobs.
    pub(crate) detailed_look: tokio::sync::Mutex<()>,
    sessions: Mutex<HashMap<i32, Arc<Handle>>>,
    sequence: AtomicU64,
    tidied_term: AtomicU64,
}

impl Warehouse {
    pub fn new(
        coordinator: Arc<Coordinator>,
        network: Arc<Network>,
        broker: Arc<Broker>,
        config: Arc<ClusterConfig>,
        address: Address,
        entry: Entry,
    ) -> Arc<Warehouse> {
        let threads = std::thread::available_parallelism().map_or(2, usize::from).min(MAX_WORKER_THREADS);
        let warehouse = Arc::new(Warehouse {
            coordinator,
            executor: Executor::new(threads, broker.clone(), network.clone()),
            admission: Admission::new(memory::lendable_bytes(config.segment_memory.bytes())),
            second_chance: tokio::sync::Mutex::default(),
            parse_queue: ParseQueue::new(config.coordinator_memory.bytes()),
            plan_queue: PlanQueue::new(),
            statistics: Statistics::new(network.clone()),
            config,
            entry,
            network,
            broker,
            address,
            queries: Queries::default(),
            detailed_look: tokio::sync::Mutex::default(),
            sessions: Mutex::default(),
            sequence: AtomicU64::new(1),
            tidied_term: AtomicU64::new(0),
        });
        crate::glance::serve(&warehouse);
        warehouse
    }

    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// Who leads, once any election is over. Never [`Leadership::Unknown`].
    pub async fn settled_leadership(&self) -> Result<Leadership> {
        let deadline = tokio::time::Instant::now() + ELECTION_PATIENCE;
        loop {
            match self.coordinator.leadership() {
                Leadership::Unknown if tokio::time::Instant::now() < deadline => {
                    let _ =
                        tokio::time::timeout(Duration::from_millis(100), self.coordinator.leadership_changed()).await;
                }
                Leadership::Unknown => return Err(SqlError::unavailable(Site::Coordinator)),
                known => return Ok(known),
            }
        }
    }

    pub(crate) async fn leader(&self) -> Result<Arc<Leader>> {
        match self.settled_leadership().await? {
            Leadership::Here(leader) => Ok(leader),
            _ => Err(SqlError::new(
                SqlState::ADMIN_SHUTDOWN,
                "terminating connection because another coordinator took over",
            )
            .hint("Connect again.")),
        }
    }

    /// Other coordinators may have led since this one did: drops their sessions' temporary tables, and the
    /// statistics that their commits made stale.
    pub(crate) fn tidy_once_a_term(self: &Arc<Self>, leader: &Arc<Leader>) {
        if self.tidied_term.fetch_max(leader.term().0, Relaxed) < leader.term().0 {
            self.statistics.forget_all_but(&Catalog::default());
            let (warehouse, leader) = (self.clone(), leader.clone());
            let is_orphan =
                move |schema: &str| temporary::owner(schema).is_some_and(|pid| warehouse.session(pid).is_none());
            tokio::spawn(async move { temporary::drop_schemas(&leader, is_orphan).await });
        }
    }

    /// A term has one leader, so a counter of its own makes the id unique in the cluster.
    pub(crate) fn next_query(&self, term: Term) -> QueryId {
        QueryId { term, sequence: self.sequence.fetch_add(1, Relaxed), attempt: 0 }
    }

    pub(crate) fn register(&self, role: &Role) -> Result<Arc<Handle>> {
        let mut sessions = self.sessions.lock();
        if sessions.len() >= MAX_SESSIONS - if role.is_superuser { 0 } else { KEPT_FOR_SUPERUSERS } {
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already"));
        }
        let is_reached = |limit| sessions.values().filter(|session| session.role == role.id).count() >= limit as usize;
        if !role.is_superuser && role.connection_limit.is_some_and(is_reached) {
            let message = format!("too many connections for role \"{}\"", role.name);
            return Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message));
        }
        // At random, so that a late cancel, or a temporary schema of another coordinator's session, matches nobody.
        let mut pids = std::iter::repeat_with(|| rand::random_range(1..i32::MAX));
        let pid = pids.find(|pid| !sessions.contains_key(pid)).expect("the pids never run out");
        Ok(sessions.entry(pid).or_insert(Arc::new(Handle::new(pid, role.id))).clone())
    }

    pub(crate) fn unregister(&self, pid: i32) {
        self.sessions.lock().remove(&pid);
    }

    pub(crate) fn sessions(&self) -> Vec<Arc<Handle>> {
        self.sessions.lock().values().cloned().collect()
    }

    pub fn session(&self, pid: i32) -> Option<Arc<Handle>> {
        self.sessions.lock().get(&pid).cloned()
    }
}
