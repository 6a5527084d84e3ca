//! What the sessions of one coordinator share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use dispatch::Dispatcher;
use interconnect::Network;
use leader::{Coordinator, LeaderHandle, Leadership, Locator};
use memory::Broker;
use model::Result;
use model::call::Address;
use model::catalog::Catalog;
use model::config::ClusterConfig;
use monitor::{Handle, Monitor};

use crate::login::{Demand, Entry};
use crate::parsing::ParseQueue;
use crate::temporary;

pub struct Warehouse {
    locator: Arc<Locator>,
    pub(crate) dispatcher: Arc<Dispatcher>,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) broker: Arc<Broker>,
    pub(crate) parse_queue: ParseQueue,
    entry: Entry,
    /// The latest term in which [`Warehouse::tidy_once_a_term`] has run.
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
        let parse_queue = ParseQueue::new(config.coordinator_memory.bytes());
        let locator = Arc::new(Locator::new(coordinator, &config));
        let dispatcher = Arc::new(Dispatcher::new(network.clone(), broker.clone(), config, address));
        let monitor = Arc::new(Monitor::new(dispatcher.clone(), network, locator.coordinator().id()));
        monitor::serve_status(&monitor, locator.clone(), broker.clone());
        Arc::new(Warehouse { locator, dispatcher, monitor, broker, parse_queue, entry, tidied_term: AtomicU64::new(0) })
    }

    /// The frontend needs this to forward its clients to the leader. Sessions do not use it.
    pub fn coordinator(&self) -> &Coordinator {
        self.locator.coordinator()
    }

    /// Who leads, once any election is over. Never [`Leadership::Unknown`].
    pub async fn settled_leadership(&self) -> Result<Leadership> {
        self.locator.settled_leadership().await
    }

    pub(crate) async fn leader(&self) -> Result<LeaderHandle> {
        self.locator.leader().await
    }

    /// What a client must show in order to log in as the role with this name.
    pub async fn knock(&self, name: &str) -> Result<Demand> {
        let snapshot = self.leader().await?.snapshot().await?;
        Ok(self.entry.demand(name, snapshot.catalog()))
    }

    /// Other coordinators may have led since this one did: drops their sessions' temporary tables, and the
    /// statistics that their commits made stale.
    pub(crate) fn tidy_once_a_term(self: &Arc<Self>, leader: &LeaderHandle) {
        if self.tidied_term.fetch_max(leader.term().0, Relaxed) < leader.term().0 {
            self.dispatcher.statistics.forget_all_but(&Catalog::default());
            let warehouse = self.clone();
            let leader = leader.clone();
            let is_orphan =
                move |schema: &str| temporary::owner(schema).is_some_and(|pid| warehouse.session(pid).is_none());
            tokio::spawn(async move { temporary::drop_schemas(&leader, is_orphan).await });
        }
    }

    pub fn session(&self, pid: i32) -> Option<Arc<Handle>> {
        self.monitor.sessions.get(pid)
    }
}
