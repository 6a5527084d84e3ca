//! What the queries of one coordinator share.

use std::sync::Arc;

use executor::Executor;
use interconnect::Network;
use memory::{Broker, Throttle};
use model::call::Address;
use model::config::ClusterConfig;

use crate::cache_watch::CacheWatch;
use crate::head::Heads;
use crate::kept::Kept;
use crate::kept_stages::StageRegistry;
use crate::registry::QueryRegistry;
use crate::sequences::SequenceServer;
use crate::statistics::Statistics;

/// The coordinator only merges, so it needs few workers.
const MAX_WORKER_THREADS: usize = 4;
const CAP_PER_BUCKET_LISTINGS: usize = 4;

pub struct Dispatcher {
    /// Runs the coordinator's stage of each query.
    pub executor: Arc<Executor>,
    pub statistics: Statistics,
    pub queries: QueryRegistry,
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) network: Arc<Network>,
    /// Where segments send this coordinator their rows.
    pub(crate) address: Address,
    pub(crate) sequences: Arc<SequenceServer>,
    pub(crate) cache_watch: Arc<CacheWatch>,
    pub(crate) stages: Arc<StageRegistry>,
    pub(crate) heads: Heads,
    pub(crate) kept: Arc<Kept>,
    broker: Arc<Broker>,
    pub(crate) bucket_listings: Arc<Throttle>,
    /// Lets one probe of a slow query run at a time.
    pub(crate) probe_turns: tokio::sync::Semaphore,
}

impl Dispatcher {
    pub fn new(network: Arc<Network>, broker: Arc<Broker>, config: Arc<ClusterConfig>, address: Address) -> Dispatcher {
        let threads = std::thread::available_parallelism().map_or(2, usize::from).min(MAX_WORKER_THREADS);
        let cap_bytes = config.coordinator_memory.bytes();
        let kept = Arc::new(Kept::new(cap_bytes));
        let cache = kept.clone();
        broker.add_cache(move || cache.clear());
        Dispatcher {
            kept,
            executor: Executor::new(threads, broker.clone(), network.clone()),
            statistics: Statistics::new(network.clone(), &broker, cap_bytes),
            bucket_listings: Throttle::new(broker.clone(), cap_bytes / CAP_PER_BUCKET_LISTINGS),
            broker,
            queries: QueryRegistry::default(),
            sequences: SequenceServer::start(&network),
            stages: StageRegistry::start(&network),
            config,
            network,
            address,
            cache_watch: Arc::default(),
            heads: Heads::new(),
            probe_turns: tokio::sync::Semaphore::new(1),
        }
    }

    /// Empties the caches if the process is getting full, and that of results if a query has been refused memory anywhere.
    pub(crate) fn give_way(&self, was_refused: bool) {
        if !memory::has_room_for(self.config.coordinator_memory.bytes() / 8) {
            self.broker.empty_caches();
        } else if was_refused {
            self.kept.clear();
        }
    }

    /// Frees the results that are kept for reuse. None is found again after a change of leader.
    pub fn forget_results(&self) {
        self.kept.clear();
    }
}
