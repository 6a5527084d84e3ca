//! Asks the cluster's processes for their live figures, when somebody looks at a view of them.
//!
//! Nothing is pushed and nothing is sampled, so queries pay nothing to be watched and an idle cluster stays quiet.
//!
//! Invariant: a process that is dead or paused delays an answer by at most [`PATIENCE`], and its figures are left out.
//! Sizes of tables are the exception, since a part of one would be a wrong answer: they wait for a failover, or fail.

use std::collections::HashMap;
use std::time::Duration;

use coordinator::{CopyStatus, Leader};
use executor::{JobProgress, ListJobs};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use model::call::{Address, Call};
use model::{ByteSize, CoordinatorId, HostId, ObjectId, Result, SegmentId, Site, SqlError, StorageId};
use segment::{Measure, SliceSize, TakeVitals, Vitals};
use serde::{Deserialize, Serialize};

use crate::Warehouse;
use crate::queries::{Course, State};
use crate::transaction::View;

const PATIENCE: Duration = Duration::from_secs(1);
/// Bounds the answers in the coordinator's memory at once.
const CONCURRENT_MEASUREMENTS: usize = 32;
/// Once, and once more after a failover.
const MEASUREMENT_ATTEMPTS: usize = 2;

/// A coordinator, or a copy of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub post: Post,
    pub host: HostId,
    /// Where clients reach a coordinator, or the cluster a copy.
    pub address: Address,
    pub memory_cap: ByteSize,
    /// `None` if it did not answer.
    pub vitals: Option<Vitals>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Post {
    Coordinator { id: CoordinatorId, leads: bool },
    Copy(CopyStatus),
}

/// One table over all the segments.
#[derive(Clone, Copy, Default)]
pub(crate) struct TableSize {
    pub total: SliceSize,
    pub fewest_rows: Option<u64>,
    /// With the segment that has them.
    pub most_rows: Option<(u64, SegmentId)>,
}

impl TableSize {
    fn add(&mut self, segment: SegmentId, slice: SliceSize) {
        self.total = self.total.plus(slice);
        self.fewest_rows = Some(self.fewest_rows.map_or(slice.rows, |fewest| fewest.min(slice.rows)));
        self.most_rows = self.most_rows.max(Some((slice.rows, segment)));
    }
}

impl Warehouse {
    async fn ask<C: Call>(&self, address: &str, question: &C) -> Option<C::Reply> {
        tokio::time::timeout(PATIENCE, self.network.call(address, question)).await.ok()?.ok()
    }

    /// The coordinators, and then the copies in the order of their segments.
    pub(crate) async fn processes(&self, leader: &Leader) -> Vec<Process> {
        let config = &self.config;
        let coordinators = config.coordinator_ids().map(|id| async move {
            Process {
                post: Post::Coordinator { id, leads: id == self.coordinator().id() },
                host: leader.layout().coordinator_host(id),
                address: config.sql_address(id),
                memory_cap: config.coordinator_memory,
                vitals: self.ask(&config.motion_address(id), &TakeVitals).await,
            }
        });
        let copies = leader.roster().copies.into_iter().map(|copy| async move {
            let (host, address) = (copy.place.host, leader.address_of(copy.place));
            let vitals = if copy.is_up { self.ask(&address, &TakeVitals).await } else { None };
            Process { post: Post::Copy(copy), host, address, memory_cap: config.segment_memory, vitals }
        });
        <[_; 2]>::from(tokio::join!(join_all(coordinators), join_all(copies))).concat()
    }

    /// The open and the recent queries that are `wanted`, with what their sites have done so far.
    pub(crate) async fn courses(
        &self,
        leader: &Leader,
        question: ListJobs,
        wanted: impl Fn(&Course) -> bool,
    ) -> Vec<Course> {
        // Every node of every job is megabytes from a large cluster, so such looks take turns.
        let _turn = if question.with_nodes { Some(self.detailed_look.lock().await) } else { None };
        let mut courses: Vec<_> = self.queries.records().iter().map(|record| record.course()).filter(wanted).collect();
        courses.sort_by_key(|course| course.id);
        let running = courses.iter_mut().filter(|course| course.state == State::Running);
        let mut running: HashMap<_, _> = running.map(|course| (course.id, course)).collect();

        let copies =
            if running.values().any(|course| course.segments > 0) { leader.roster().copies } else { Vec::new() };
        let mut answers = FuturesUnordered::new();
        for copy in copies.iter().filter(|copy| copy.is_primary && copy.is_up) {
            let (site, address) = (Site::Segment(copy.segment), leader.address_of(copy.place));
            answers.push(async move { (site, self.ask(&address, &question).await.unwrap_or_default()) });
        }
        let mut count = |site, jobs: Vec<JobProgress>| {
            jobs.iter().for_each(|job| running.get_mut(&job.query).into_iter().for_each(|it| it.count(site, job)));
        };
        count(Site::Coordinator, self.executor.jobs(question));
        while let Some((site, jobs)) = answers.next().await {
            count(site, jobs);
        }
        courses
    }

    /// The sizes of all tables, as the view sees them.
    pub(crate) async fn measure(&self, view: &View) -> Result<HashMap<ObjectId, TableSize>> {
        let storages: Vec<_> = view.catalog.tables().flat_map(|table| table.storages()).collect();
        let slices = (0..view.leader.segments()).map(|segment| self.measure_on(SegmentId(segment), view, &storages));
        let mut slices = futures::stream::iter(slices.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_MEASUREMENTS);
        let mut sizes = HashMap::<_, TableSize>::new();
        while let Some((segment, slices)) = slices.try_next().await? {
            let mut slices = slices.into_iter();
            for table in view.catalog.tables() {
                let slice = slices.by_ref().take(table.storages().len()).fold(SliceSize::default(), SliceSize::plus);
                if segment.0 < table.segments {
                    sizes.entry(table.id).or_default().add(segment, slice);
                }
            }
        }
        Ok(sizes)
    }

    async fn measure_on(
        &self,
        segment: SegmentId,
        view: &View,
        storages: &[StorageId],
    ) -> Result<(SegmentId, Vec<SliceSize>)> {
        for _ in 0..MEASUREMENT_ATTEMPTS {
            let route = view.route(segment).await?;
            let call =
                Measure { storages: storages.to_vec(), stamp: view.stamp(segment, &route, view.next_statement()) };
            tokio::select! {
                slices = self.network.call(&route.address, &call) => match slices.map_err(SqlError::from) {
                    // The leader may not know yet that it is lost.
                    Err(error) if error.retry == model::Retry::AfterInterruption => tokio::time::sleep(PATIENCE).await,
                    slices => return Ok((segment, slices?)),
                },
                () = view.leader.route_lost(segment, &route) => {}
            }
        }
        Err(SqlError::unavailable(Site::Segment(segment)))
    }
}
