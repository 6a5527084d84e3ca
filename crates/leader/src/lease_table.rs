//! What the leader keeps on behalf of one coordinator's sessions, for as long as one link lasts.
//!
//! Invariant: nothing is kept under a lease that its coordinator has said is over, or after the table has ended. A
//! transaction leaves the table only on its coordinator's word, for that one's next table, or by a forfeit.

use std::collections::BTreeMap;
use std::sync::Arc;

use admission::{MemoryRetryPermit, Ticket};
use coordinator::{KeptOpen, Route, Transaction};
use model::{CoordinatorId, Result, Retry, RoleId, SqlError, TxnId};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Chosen at random by the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LeaseId(pub u64);

/// Every lease before `next` that is not listed is over.
#[derive(Default)]
pub(crate) struct LiveLeases {
    pub next: LeaseId,
    /// In order.
    pub live: Vec<LeaseId>,
}

impl LiveLeases {
    fn is_over(&self, lease: LeaseId) -> bool {
        lease < self.next && self.live.binary_search(&lease).is_err()
    }
}

#[derive(Clone, Copy)]
pub(crate) struct SessionEntry {
    pub pid: i32,
    pub role: RoleId,
}

/// A commit takes the transaction out. Requests for locks only read it.
pub(crate) type SharedTransaction = Arc<RwLock<Option<Transaction>>>;

/// Dropping it releases it.
pub(crate) enum Leased {
    Session(SessionEntry),
    Transaction { id: TxnId, shared: SharedTransaction, _open: Arc<KeptOpen> },
    Query { ticket: Ticket, _routes: Vec<Route>, _running: protocol::RunningQuery },
    MemoryRetry { _permit: MemoryRetryPermit },
}

impl From<Transaction> for Leased {
    fn from(transaction: Transaction) -> Leased {
        let id = transaction.id();
        let _open = transaction.keep_open();
        Leased::Transaction { id, shared: Arc::new(RwLock::new(Some(transaction))), _open }
    }
}

impl Drop for Leased {
    /// A request that waits for a lock shares the transaction, and would keep its locks until that request was cancelled.
    fn drop(&mut self) {
        // Only a commit keeps this from reading, and it ends the transaction itself.
        if let Leased::Transaction { shared, .. } = self
            && let Ok(transaction) = shared.try_read()
            && let Some(transaction) = &*transaction
        {
            transaction.release_all_locks();
        }
    }
}

pub(crate) struct LeaseTable {
    pub link: LinkId,
    pub coordinator: CoordinatorId,
    pub ended: CancellationToken,
    state: Mutex<State>,
}

struct State {
    leased: BTreeMap<LeaseId, Leased>,
    latest: LiveLeases,
    renewed_at: Instant,
}

pub(crate) fn link_lost() -> SqlError {
    SqlError::interrupted("contact with the leading coordinator was lost")
}

pub(crate) fn transaction_lost() -> SqlError {
    SqlError::interrupted("the leading coordinator was lost during the transaction").retry(Retry::Never)
}

impl LeaseTable {
    pub fn new(coordinator: CoordinatorId, leased: BTreeMap<LeaseId, Leased>) -> LeaseTable {
        let state = Mutex::new(State { leased, latest: LiveLeases::default(), renewed_at: Instant::now() });
        LeaseTable { link: LinkId(rand::random()), coordinator, ended: CancellationToken::new(), state }
    }

    /// Fails if a renewal has overtaken the request, and said that the lease is over.
    pub fn keep(&self, lease: LeaseId, leased: Leased) -> Result<()> {
        let mut state = self.state.lock();
        if self.ended.is_cancelled() || state.latest.is_over(lease) {
            return Err(link_lost());
        }
        state.leased.insert(lease, leased);
        Ok(())
    }

    pub fn release(&self, lease: LeaseId) {
        let released = self.state.lock().leased.remove(&lease);
        drop(released);
    }

    pub fn renew(&self, leases: LiveLeases) {
        let mut state = self.state.lock();
        let released: Vec<_> = state.leased.extract_if(.., |lease, _| leases.is_over(*lease)).collect();
        state.latest = leases;
        state.renewed_at = Instant::now();
        drop(state);
        drop(released);
    }

    pub fn renewed_at(&self) -> Instant {
        self.state.lock().renewed_at
    }

    /// Stops the requests that are waiting, and releases everything but the transactions, which it returns.
    #[must_use]
    pub fn end(&self) -> BTreeMap<TxnId, Leased> {
        self.ended.cancel();
        let released = std::mem::take(&mut self.state.lock().leased);
        let with_id = |leased| if let Leased::Transaction { id, .. } = leased { Some((id, leased)) } else { None };
        released.into_values().filter_map(with_id).collect()
    }

    pub fn transaction(&self, txn: TxnId) -> Result<SharedTransaction> {
        let find = |leased: &Leased| match leased {
            Leased::Transaction { id, shared, .. } if *id == txn => Some(shared.clone()),
            _ => None,
        };
        self.state.lock().leased.values().rev().find_map(find).ok_or_else(transaction_lost)
    }

    /// Fails if the query has ended.
    pub fn with_ticket<T>(&self, lease: LeaseId, work: impl FnOnce(&Ticket) -> T) -> Result<T> {
        match self.state.lock().leased.get(&lease) {
            Some(Leased::Query { ticket, .. }) => Ok(work(ticket)),
            _ => Err(link_lost()),
        }
    }

    pub fn sessions(&self) -> Vec<SessionEntry> {
        let session = |leased: &Leased| if let Leased::Session(session) = leased { Some(*session) } else { None };
        self.state.lock().leased.values().filter_map(session).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::path::Path;
    use std::time::Duration;

    use coordinator::{Coordinator, Found, Leader, Leadership};
    use interconnect::{Credentials, Network};
    use model::config::ClusterConfig;
    use model::directory::Directory;
    use model::{ClusterId, LockMode, ObjectId};

    use super::*;

    /// Runs three coordinators in this process, on ports that the kernel has just found free.
    async fn elect_a_leader(folder: &Path) -> Arc<Leader> {
        let mut config = ClusterConfig::loopback(ClusterId(1), 3, 1, 1024).unwrap();
        let address = config.coordinator_address(CoordinatorId(0));
        let offset = address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap() - config.hosts[0].port;
        for host in &mut config.hosts {
            host.port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port() - offset;
        }
        let config = Arc::new(config);
        let mut coordinators = Vec::new();
        for id in config.coordinator_ids() {
            let credentials = Credentials::new(config.cluster_id, b"key", None);
            let directory = Directory::new(config.clone());
            let folder = folder.join(id.to_string());
            std::fs::create_dir(&folder).unwrap();
            coordinators
                .push(Coordinator::start(config.clone(), directory, credentials, id, false, &folder).await.unwrap());
        }
        let operator = Network::new(Credentials::new(config.cluster_id, b"key", None));
        let found = Found { config_digest: config.digest() };
        loop {
            for (id, coordinator) in config.coordinator_ids().zip(&coordinators) {
                operator.call(&config.coordinator_address(id), &found).await.unwrap();
                if let Leadership::Here(leader) = coordinator.leadership() {
                    return leader;
                }
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    fn session(pid: i32) -> Leased {
        Leased::Session(SessionEntry { pid, role: RoleId::BOOTSTRAP })
    }

    fn pids(table: &LeaseTable) -> Vec<i32> {
        table.sessions().iter().map(|session| session.pid).collect()
    }

    #[test]
    fn a_renewal_ends_only_the_leases_that_it_knew_of_and_left_out() {
        let table = LeaseTable::new(CoordinatorId(1), BTreeMap::new());
        (0..3).for_each(|number| table.keep(LeaseId(number), session(number as i32)).unwrap());
        table.renew(LiveLeases { next: LeaseId(2), live: vec![LeaseId(1)] });
        assert_eq!(pids(&table), [1, 2]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn the_end_of_a_lease_frees_its_locks_though_a_request_still_shares_the_transaction() {
        let folder = tempfile::tempdir().unwrap();
        let leader = tokio::time::timeout(Duration::from_secs(120), elect_a_leader(folder.path())).await.unwrap();
        let try_lock = |transaction: &Transaction| transaction.try_lock(ObjectId(20_000).into(), LockMode::Exclusive);
        let holder = leader.begin();
        let holders_id = holder.id();
        assert!(try_lock(&holder));
        let table = LeaseTable::new(CoordinatorId(1), BTreeMap::new());
        table.keep(LeaseId(0), holder.into()).unwrap();
        let shared = table.transaction(holders_id).unwrap();
        let _waiting_request = shared.read().await;
        let other = leader.begin();
        assert!(!try_lock(&other));

        table.renew(LiveLeases { next: LeaseId(1), live: Vec::new() });
        assert!(try_lock(&other));
    }

    #[test]
    fn a_request_that_arrives_after_its_lease_is_over_keeps_nothing() {
        let table = LeaseTable::new(CoordinatorId(1), BTreeMap::new());
        table.renew(LiveLeases { next: LeaseId(1), live: Vec::new() });
        assert!(table.keep(LeaseId(0), session(0)).is_err());
        drop(table.end());
        assert!(table.keep(LeaseId(1), session(1)).is_err());
        assert!(pids(&table).is_empty());
    }
}
