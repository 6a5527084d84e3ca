//! Asks the cluster's processes for their live metrics, when somebody looks at a view of them.
//!
//! Nothing is pushed and nothing is sampled, so queries pay nothing to be monitored and an idle cluster stays quiet.
//!
//! Invariant: a process that is dead or paused delays an answer by at most [`TIMEOUT`], and its metrics are left out.
//! Sizes of tables are the exception, since a part of one would be a wrong answer: they wait for a failover, or fail.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use dispatch::{Dispatcher, QueryState, QueryStatus, ReadView};
use executor::{JobProgress, ListJobs};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use interconnect::Network;
use leader::{CopyStatus, LeaderHandle, Locator};
use memory::Broker;
use model::call::{Address, Call};
use model::{ByteSize, CoordinatorId, HostId, ObjectId, Result, SegmentId, Site, SqlError, StorageId};
use segment_api::{GetProcessHealth, Measure, ProcessHealth, SliceSize};

use crate::ListQueries;
use crate::coordinators::OtherCoordinators;
use crate::logbook::Logbook;
use crate::sessions::SessionRegistry;

const TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the answers in the coordinator's memory at once.
const CONCURRENT_MEASUREMENTS: usize = 32;
/// A measurement is tried once, and once more after a failover.
const MEASUREMENT_ATTEMPTS: usize = 2;

/// A coordinator, or a copy of a segment.
#[derive(Clone, Debug)]
pub struct Process {
    pub kind: ProcessKind,
    pub host: HostId,
    /// Where clients reach a coordinator, or the cluster a copy.
    pub address: Address,
    pub memory_cap: ByteSize,
    /// `None` if it did not answer.
    pub health: Option<ProcessHealth>,
}

#[derive(Clone, Debug)]
pub enum ProcessKind {
    Coordinator { id: CoordinatorId, leads: bool },
    Copy(CopyStatus),
}

/// The size of one table over all the segments.
#[derive(Clone, Copy, Default)]
pub struct TableSize {
    pub total: SliceSize,
    pub min_rows: Option<u64>,
    /// The most rows on one segment, and that segment.
    pub max_rows: Option<(u64, SegmentId)>,
}

impl TableSize {
    fn add(&mut self, segment: SegmentId, slice: SliceSize) {
        self.total = self.total.plus(slice);
        self.min_rows = Some(self.min_rows.map_or(slice.rows, |fewest| fewest.min(slice.rows)));
        self.max_rows = self.max_rows.max(Some((slice.rows, segment)));
    }
}

/// The source of every live metric on one coordinator.
pub struct Monitor {
    pub sessions: SessionRegistry,
    pub dispatcher: Arc<Dispatcher>,
    pub logbook: Arc<Logbook>,
    pub(crate) others: OtherCoordinators,
    pub(crate) network: Arc<Network>,
    pub(crate) locator: Arc<Locator>,
    /// For signals that are sent from the executor's threads.
    pub(crate) runtime: tokio::runtime::Handle,
    /// Held by the one statement that is asking the segments about the nodes of their jobs.
    node_metrics_turn: tokio::sync::Mutex<()>,
}

impl Monitor {
    /// From now on it answers the other coordinators, and `ledgerline status`.
    pub fn start(
        dispatcher: Arc<Dispatcher>,
        network: Arc<Network>,
        locator: Arc<Locator>,
        broker: Arc<Broker>,
        logbook: &std::path::Path,
    ) -> Arc<Monitor> {
        let others = OtherCoordinators { network: network.clone(), locator: locator.clone() };
        let monitor = Arc::new(Monitor {
            sessions: SessionRegistry::default(),
            dispatcher,
            logbook: Logbook::start(logbook, others.clone()),
            others,
            network,
            locator,
            runtime: tokio::runtime::Handle::current(),
            node_metrics_turn: tokio::sync::Mutex::default(),
        });
        crate::peers::serve(&monitor);
        crate::status::serve(&monitor, broker);
        monitor
    }

    async fn ask<C: Call>(&self, address: &str, question: &C) -> Option<C::Reply> {
        tokio::time::timeout(TIMEOUT, self.network.call(address, question)).await.ok()?.ok()
    }

    /// The coordinators, and then the copies in the order of their segments.
    pub async fn processes(&self, leader: &LeaderHandle) -> Result<Vec<Process>> {
        let config = &leader.config();
        let coordinators = config.coordinator_ids().map(|id| async move {
            Process {
                kind: ProcessKind::Coordinator { id, leads: id == leader.coordinator() },
                host: leader.layout().coordinator_host(id),
                address: config.sql_address(id),
                memory_cap: config.coordinator_memory,
                health: self.ask(&config.motion_address(id), &GetProcessHealth).await,
            }
        });
        let copies = leader.roster().await?.copies.into_iter().map(|copy| async move {
            let host = copy.place.host;
            let address = leader.address_of(copy.place);
            let health = if copy.is_up { self.ask(&address, &GetProcessHealth).await } else { None };
            Process { kind: ProcessKind::Copy(copy), host, address, memory_cap: config.segment_memory, health }
        });
        Ok(<[_; 2]>::from(tokio::join!(join_all(coordinators), join_all(copies))).concat())
    }

    /// This coordinator's open and recent queries.
    pub(crate) async fn own_queries(&self, ListQueries { progress, only }: &ListQueries) -> Vec<QueryStatus> {
        // Every node of every job is megabytes from a large cluster, so such requests take turns.
        let with_nodes = progress.is_some_and(|question| question.with_nodes);
        let _turn = if with_nodes { Some(self.node_metrics_turn.lock().await) } else { None };
        let is_wanted = |it: &QueryStatus| only.as_ref().is_none_or(|only| only.binary_search(&it.id.number()).is_ok());
        let records = self.dispatcher.queries.records();
        let mut statuses: Vec<_> = records.iter().map(|record| record.status()).filter(is_wanted).collect();
        if let Some(question) = progress {
            self.add_progress(&mut statuses, *question).await;
        }
        statuses.iter_mut().for_each(QueryStatus::add_up_times);
        statuses
    }

    async fn members_that_are_up(&self) -> Result<Vec<(Site, Address)>> {
        let leader = self.locator.leader().await?;
        let copies = leader.roster().await?.copies.into_iter().filter(|copy| copy.is_member && copy.is_up);
        Ok(copies.map(|copy| (Site::Segment(copy.segment), leader.address_of(copy.place))).collect())
    }

    /// Adds what the sites of the running queries have done so far.
    async fn add_progress(&self, statuses: &mut [QueryStatus], question: ListJobs) {
        let running = statuses.iter_mut().filter(|status| status.state == QueryState::Running);
        let mut running: HashMap<_, _> = running.map(|status| (status.id, status)).collect();
        let uses_segments = running.values().any(|status| status.segments > 0);
        let members = if uses_segments { self.members_that_are_up().await.unwrap_or_default() } else { Vec::new() };
        let mut answers = FuturesUnordered::new();
        for (site, address) in members {
            answers.push(async move { (site, self.ask(&address, &question).await.unwrap_or_default()) });
        }
        let mut count = |site, jobs: Vec<JobProgress>| {
            jobs.iter()
                .for_each(|job| running.get_mut(&job.query).into_iter().for_each(|it| _ = it.add_progress(site, job)));
        };
        count(Site::Coordinator, self.dispatcher.executor.jobs(question));
        while let Some((site, jobs)) = answers.next().await {
            count(site, jobs);
        }
    }

    /// The sizes of the tables of all databases, and of the named partitions that hold rows, as the view sees them.
    pub async fn measure(&self, view: &ReadView) -> Result<HashMap<ObjectId, TableSize>> {
        let catalog = view.catalog.of_all_databases();
        let storages: Vec<_> = catalog.tables().flat_map(|table| table.storages()).collect();
        let slices = (0..view.leader.segments()).map(|segment| self.measure_on(SegmentId(segment), view, &storages));
        let mut slices = futures::stream::iter(slices.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_MEASUREMENTS);
        let mut sizes = HashMap::<_, TableSize>::new();
        while let Some((segment, slices)) = slices.try_next().await? {
            let mut slices = slices.into_iter();
            for table in catalog.tables() {
                let own: Vec<_> = slices.by_ref().take(table.storages().len()).collect();
                if segment.0 < table.segments {
                    let whole = own.iter().copied().fold(SliceSize::default(), SliceSize::plus);
                    let named =
                        table.partitioning.partitions.iter().zip(own).filter_map(|(it, size)| Some((it.id?, size)));
                    for (id, slice) in named.chain([(table.id, whole)]) {
                        sizes.entry(id).or_default().add(segment, slice);
                    }
                }
            }
        }
        Ok(sizes)
    }

    async fn measure_on(
        &self,
        segment: SegmentId,
        view: &ReadView,
        storages: &[StorageId],
    ) -> Result<(SegmentId, Vec<SliceSize>)> {
        for _ in 0..MEASUREMENT_ATTEMPTS {
            let route = view.route(segment).await?;
            let call =
                Measure { storages: storages.to_vec(), stamp: view.stamp(segment, &route, view.next_statement()) };
            tokio::select! {
                slices = self.network.call(&route.address, &call) => match slices.map_err(SqlError::from) {
                    // The leader may not know yet that it is lost.
                    Err(error) if error.retry == model::Retry::AfterInterruption => tokio::time::sleep(TIMEOUT).await,
                    slices => return Ok((segment, slices?)),
                },
                () = view.leader.route_lost(segment, &route) => {}
            }
        }
        Err(SqlError::unavailable(Site::Segment(segment)))
    }
}
