//! How a job reaches the segments, and their reports come back.
//!
//! In a large cluster the coordinator calls only the query's hubs ([`plan::Grid`]), and each calls the rest of its row:
//! one segment of each host, which calls the others there.
//! Failure and cancellation follow the calls: a hub fails as soon as any of its row does, and giving up on a call gives
//! up on those that it made.
//!
//! Invariant: a call succeeds only with the report of every segment that it was for.

use std::sync::Arc;

use futures::stream::FuturesUnordered;
use interconnect::Network;
use model::call::{Address, Call, TrafficClass};
use model::{Result, SegmentId, SegmentStamp, Site, SqlError};

use crate::{Job, JobReport};

/// The call to a copy. It returns when that segment has done its share, and so have those that it was passed on to.
#[derive(Clone, Debug)]
pub struct RunJob {
    pub job: Job,
    pub stamp: SegmentStamp,
    pub onward: Vec<Recipient>,
}

pub type Recipient = (SegmentId, SegmentStamp);
pub type Reports = Vec<(Site, JobReport)>;

impl Call for RunJob {
    type Reply = Reports;
    const NAME: &'static str = "run_job";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Calls that have yet to be made, and where to.
pub struct JobCalls(Vec<(Address, RunJob)>);

/// These methods require `routes` to list every site that takes part in the query, sorted by site.
impl Job {
    /// A call to each of these segments.
    pub fn calls_for(&self, recipients: Vec<Recipient>) -> Result<JobCalls> {
        self.calls_through(recipients.into_iter().map(|recipient| (recipient, Vec::new())).collect())
    }

    /// The calls by which a segment passes the job on to these: one to each of them whose parent is not among them.
    pub fn calls_onward(&self, recipients: Vec<Recipient>) -> Result<JobCalls> {
        let segments: Vec<_> = recipients.iter().map(|(segment, _)| *segment).collect();
        let first_stop = |segment| self.plan.grid.parent(segment).filter(|it| segments.contains(it)).unwrap_or(segment);
        let (called, others): (Vec<_>, Vec<_>) = recipients.into_iter().partition(|(it, _)| first_stop(*it) == *it);
        let mut calls: Vec<_> = called.into_iter().map(|recipient| (recipient, Vec::new())).collect();
        for recipient in others {
            match calls.iter_mut().find(|((called, _), _)| *called == first_stop(recipient.0)) {
                Some((_, onward)) => onward.push(recipient),
                None => calls.push((recipient, Vec::new())),
            }
        }
        self.calls_through(calls)
    }

    /// A call to each recipient, with those that it is to call in turn. It is sent only the routes that they need.
    fn calls_through(&self, calls: Vec<(Recipient, Vec<Recipient>)>) -> Result<JobCalls> {
        if calls.is_empty() {
            return Ok(JobCalls(Vec::new()));
        }
        let by_plan = self.plan.contacts();
        let columns = plan::HostColumns::new(self.plan.grid, &self.hosts);
        let are_in_contact = |segment, site| {
            by_plan(segment, site)
                || matches!((&columns, site), (Some(columns), Site::Segment(other)) if columns.are_neighbours(segment, other))
        };
        let job_call = |((segment, stamp), onward): (Recipient, Vec<Recipient>)| {
            let served = || onward.iter().map(|(other, _)| *other).chain([segment]);
            let is_needed = |site: Site| served().any(|segment| are_in_contact(segment, site));
            let routes = self.routes.iter().filter(|(site, _)| is_needed(*site)).cloned().collect();
            Ok((self.address_of(segment)?, RunJob { job: Job { routes, ..self.clone() }, stamp, onward }))
        };
        calls.into_iter().map(job_call).collect::<Result<_>>().map(JobCalls)
    }

    /// A call to each hub, for `all` the segments of the cluster.
    pub fn calls_for_hubs(&self, all: Vec<Recipient>) -> Result<JobCalls> {
        let grid = self.plan.grid;
        let (hubs, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|(it, _)| grid.hub_of(*it) == *it);
        let job_call =
            |(hub, stamp)| Ok((self.address_of(hub)?, RunJob { job: self.clone(), stamp, onward: Vec::new() }));
        let mut by_row = hubs.into_iter().map(job_call).collect::<Result<Vec<_>>>()?;
        for recipient in others {
            by_row[usize::from(grid.hub_of(recipient.0).0 / grid.width())].1.onward.push(recipient);
        }
        Ok(JobCalls(by_row))
    }

    fn address_of(&self, segment: SegmentId) -> Result<Address> {
        match self.routes.binary_search_by_key(&Site::Segment(segment), |(site, _)| *site) {
            Ok(position) => Ok(self.routes[position].1.clone()),
            Err(_) => Err(SqlError::internal(format!("there is no route to segment {segment}"))),
        }
    }
}

impl JobCalls {
    /// Makes the calls, and yields their replies as they come.
    pub fn send(self, network: &Arc<Network>) -> FuturesUnordered<impl Future<Output = Result<Reports>> + use<>> {
        let send = |(address, job_call): (Address, RunJob)| {
            let network = network.clone();
            async move { Ok(network.call(&address, &job_call).await?) }
        };
        self.0.into_iter().map(send).collect()
    }
}
