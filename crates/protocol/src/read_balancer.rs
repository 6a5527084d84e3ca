//! Decides which reads go to mirrors, so that each host has work in proportion to its [speed](crate::host_speeds).
//!
//! Each segment links two hosts: its primary's and its mirror's. Each has a *mirror share*, the fraction of its reads
//! that the mirror is to answer. The shares are those with which all hosts would take equally long, and work passes along
//! the chain of mirrors as far as that needs. A mirror costs a little more than a primary, so most shares are 0 or 1: few
//! segments are read on both copies, and the page caches hold about what they did.
//!
//! A query must take one copy of each segment, so the other shares are rounded for it. The rounding makes up for that of
//! the queries that are running, which keeps them from all overloading one host.
//!
//! Nothing here bears on safety. Whether a mirror may answer at all is decided by the failure detector and the copy.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use model::{HostId, SegmentId};

use crate::HEARTBEAT;
use crate::host_speeds::{HostLoad, HostSpeeds};
use crate::host_weights::HostWeights;

/// No read moves until some host would take this many times as long as it need.
const TOLERANCE: f64 = 1.08;
/// A read moves only to a host that would finish sooner by this part of a query's time.
const LEAN_TO_PRIMARY: f64 = 0.005;
/// A host that is slower than this would hold up any query that gave it a job, and needs what it has for the writes.
/// It gets its full part only at twice this speed.
const MIN_USEFUL_SPEED: f64 = 0.2;
/// What such a host counts as.
const NEGLIGIBLE_SPEED: f64 = 0.001;
/// Each adjustment goes on from the last, and passes over the segments so many times.
const SWEEPS: usize = 100;
const MAX_HOSTS_SEARCHED: usize = 16;
/// A query gives a host at most so many jobs more or fewer for the sake of the others, which may end before it does.
const MAX_MAKEUP_JOBS: f64 = 1.0;
/// Queries that run together share the processors equally, unless they are shorter than this. The least is for fixed costs.
const QUERY_WEIGHTS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(100)];
/// On a busy cluster a query may well last this many times its work.
const LIFE_PER_WORK: u32 = 50;
/// A query keeps its copies, so speeds are means over this many times the longest one's work, within those limits.
const MEMORY_PER_WORK: u32 = 8;
const MEMORY: [Duration; 2] = [Duration::from_millis(1500), Duration::from_secs(8)];

/// The hosts of a segment's members.
#[derive(Clone, Copy, Debug)]
pub struct MemberHosts {
    pub primary: HostId,
    /// `None` if it may not answer.
    pub mirror: Option<HostId>,
}

/// A query counts as running until this is dropped.
#[derive(Debug, Default)]
pub struct RunningQuery(Arc<()>);

#[derive(Debug, Default)]
pub struct ReadBalancer {
    speeds: HostSpeeds,
    weights: HostWeights,
    shares: BTreeMap<SegmentId, Share>,
    /// What the shares give each host of a query on all segments.
    due_jobs: PerHost,
    running: Vec<Query>,
    /// The weighted jobs of the queries that have ended since the last adjustment.
    ended_jobs: PerHost,
    adjusted_at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Share {
    primary: HostId,
    mirror: HostId,
    fraction: f64,
}

#[derive(Debug)]
struct Query {
    /// The host of each job.
    hosts: Vec<HostId>,
    work: Duration,
    began: Duration,
    lease: Weak<()>,
}

impl Query {
    /// How much it has lately done in a job, against other queries. One that has waited long for a slow host has done little.
    fn pace(&self, now: Duration) -> f64 {
        let usual_life = HEARTBEAT.saturating_add(self.work.saturating_mul(LIFE_PER_WORK));
        weight_of(self.work) / now.saturating_sub(self.began).div_duration_f64(usual_life).max(1.0)
    }
}

#[derive(Debug, Default)]
struct PerHost(Vec<f64>);

impl PerHost {
    fn of(&self, host: HostId) -> f64 {
        self.0.get(usize::from(host.0)).copied().unwrap_or_default()
    }

    fn add(&mut self, host: HostId, amount: f64) {
        let position = usize::from(host.0);
        self.0.resize(self.0.len().max(position + 1), 0.0);
        self.0[position] += amount;
    }

    fn add_jobs(&mut self, query: &Query, weight: f64) {
        query.hosts.iter().for_each(|host| self.add(*host, weight));
    }

    fn shift(&mut self, from: HostId, to: HostId, amount: f64) {
        self.add(from, -amount);
        self.add(to, amount);
    }

    fn hosts(&self) -> impl Iterator<Item = HostId> + use<> {
        (0..self.0.len() as u16).map(HostId)
    }

    fn total(&self) -> f64 {
        self.0.iter().sum()
    }
}

impl ReadBalancer {
    /// Learns from the hosts' latest loads, and works out the shares again. A segment without a mirror goes back to its
    /// primary at once.
    pub fn adjust(
        &mut self,
        now: Duration,
        loads: &BTreeMap<HostId, HostLoad>,
        segments: impl Iterator<Item = (SegmentId, MemberHosts)>,
    ) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.adjusted_at, now));
        self.forget_ended_queries();
        let mut jobs = std::mem::take(&mut self.ended_jobs);
        self.running.iter().for_each(|query| jobs.add_jobs(query, query.pace(now)));
        let longest = self.running.iter().map(|query| query.work).max().unwrap_or_default();
        let memory = longest.saturating_mul(MEMORY_PER_WORK).clamp(MEMORY[0], MEMORY[1]);
        self.speeds.learn(loads, |host| jobs.of(host), elapsed, memory);
        self.weights.adjust(&loads.iter().map(|(host, load)| (*host, load.tasks)).collect());
        self.share_out(segments);
    }

    /// Minimises the sum over the hosts of jobs² / speed, one share at a time.
    fn share_out(&mut self, segments: impl Iterator<Item = (SegmentId, MemberHosts)>) {
        let mut jobs = PerHost::default();
        let mut shares = BTreeMap::new();
        for (segment, MemberHosts { primary, mirror }) in segments {
            jobs.add(primary, 1.0);
            let Some(mirror) = mirror else { continue };
            jobs.add(mirror, 0.0);
            let old = self.shares.get(&segment).filter(|old| (old.primary, old.mirror) == (primary, mirror));
            shares.insert(segment, Share { primary, mirror, fraction: old.map_or(0.0, |old| old.fraction) });
        }
        let speeds = PerHost(jobs.hosts().map(|host| self.useful_speed(host)).collect());
        let working = jobs.hosts().filter(|host| jobs.of(*host) > 0.0);
        let even_time = jobs.total() / working.map(|host| speeds.of(host)).sum::<f64>();
        if jobs.hosts().all(|host| jobs.of(host) / speeds.of(host) <= TOLERANCE * even_time) {
            shares.clear();
        }
        shares.values().for_each(|share| jobs.shift(share.primary, share.mirror, share.fraction));
        for _ in 0..SWEEPS {
            for Share { primary, mirror, fraction } in shares.values_mut() {
                let time = |host| jobs.of(host) / speeds.of(host);
                let gap = time(*primary) - time(*mirror) - LEAN_TO_PRIMARY * even_time;
                let best = (*fraction + gap / (1.0 / speeds.of(*primary) + 1.0 / speeds.of(*mirror))).clamp(0.0, 1.0);
                jobs.shift(*primary, *mirror, best - std::mem::replace(fraction, best));
            }
        }
        self.shares = shares;
        self.due_jobs = jobs;
    }

    fn useful_speed(&self, host: HostId) -> f64 {
        let speed = self.speeds.of(host);
        (speed * (speed / MIN_USEFUL_SPEED - 1.0).min(1.0)).max(NEGLIGIBLE_SPEED)
    }

    /// Notes a query that is to do about so much `work` in a job on each of `hosts`, whether or not it could choose them.
    pub fn note_query(&mut self, now: Duration, hosts: Vec<HostId>, work: Duration) -> RunningQuery {
        self.weights.note_work(work);
        self.forget_ended_queries();
        let running = RunningQuery::default();
        self.running.push(Query { hosts, work, began: now, lease: Arc::downgrade(&running.0) });
        running
    }

    fn forget_ended_queries(&mut self) {
        for query in self.running.extract_if(.., |query| query.lease.strong_count() == 0) {
            self.ended_jobs.add_jobs(&query, query.pace(self.adjusted_at));
        }
    }

    /// The hosts whose weight is not [`crate::USUAL_WEIGHT`], in order.
    pub fn weights(&self) -> Vec<(HostId, u8)> {
        self.weights.unusual()
    }

    /// Returns, for each of a query's segments, whether its mirror should answer. `work` is the query's estimated
    /// processor time on each.
    pub fn choose_mirrors(&mut self, segments: &[SegmentId], work: Duration) -> Vec<bool> {
        let share_of = |segment| self.shares.get(segment).copied();
        let shares: Vec<_> = segments.iter().map(share_of).collect();
        let mut on_mirror: Vec<_> = shares.iter().map(|share| share.is_some_and(|it| it.fraction > 0.5)).collect();
        let undecided = || {
            let shares = shares.iter().enumerate().filter_map(|(position, share)| Some((position, (*share)?)));
            shares.filter(|(_, share)| share.fraction > 0.0 && share.fraction < 1.0)
        };
        if undecided().next().is_none() {
            return on_mirror;
        }
        let mut jobs = self.jobs_to_make_up_for(weight_of(work));
        self.due_jobs.hosts().for_each(|host| jobs.add(host, self.due_jobs.of(host)));
        let mut movable = vec![Vec::new(); jobs.0.len()];
        for (position, share) in undecided() {
            jobs.shift(share.primary, share.mirror, f64::from(on_mirror[position]) - share.fraction);
            movable[usize::from(share.primary.0)].push((position, false, share.mirror));
            movable[usize::from(share.mirror.0)].push((position, true, share.primary));
        }
        let speeds = PerHost(jobs.hosts().map(|host| self.useful_speed(host)).collect());
        let mut rounding = Rounding { jobs, speeds, movable, on_mirror: &mut on_mirror };
        rounding.improve();
        on_mirror
    }

    /// How many more jobs than are due the running queries have on each host, as a query of this weight counts them.
    fn jobs_to_make_up_for(&mut self, weight: f64) -> PerHost {
        self.forget_ended_queries();
        let mut jobs = PerHost::default();
        self.running.iter().for_each(|query| jobs.add_jobs(query, (weight_of(query.work) / weight).min(1.0)));
        let queries = jobs.total() / self.due_jobs.total();
        let excess = |host| (jobs.of(host) - queries * self.due_jobs.of(host)).clamp(-MAX_MAKEUP_JOBS, MAX_MAKEUP_JOBS);
        PerHost(self.due_jobs.hosts().map(excess).collect())
    }
}

/// One query's choice among the segments that may be read on either copy.
struct Rounding<'a> {
    jobs: PerHost,
    speeds: PerHost,
    /// For each host, such segments' positions, whether it has the mirror, and the other copy's host.
    movable: Vec<Vec<(usize, bool, HostId)>>,
    on_mirror: &'a mut [bool],
}

impl Rounding<'_> {
    /// Relieves each host as far as it can, beginning with those that would finish last.
    fn improve(&mut self) {
        let mut hosts: Vec<_> = self.jobs.hosts().collect();
        hosts.sort_by(|a, b| self.time_with(*b, 0.0).total_cmp(&self.time_with(*a, 0.0)));
        for host in hosts {
            while self.relieve(host) {}
        }
    }

    fn time_with(&self, host: HostId, more_jobs: f64) -> f64 {
        (self.jobs.of(host) + more_jobs) / self.speeds.of(host)
    }

    /// Finds the nearest host that could do one more job before `busy` finishes. Each host on the way passes one job on.
    fn relieve(&mut self, busy: HostId) -> bool {
        // Each host, with the entry from which it was reached and the segment that led from there.
        let mut reached = vec![(busy, None)];
        let mut next = 0;
        while let Some(&(host, _)) = reached.get(next).filter(|_| next < MAX_HOSTS_SEARCHED) {
            if self.time_with(host, 1.0) < self.time_with(busy, 0.0) {
                while let (_, Some((from, position))) = reached[next] {
                    self.on_mirror[position] ^= true;
                    next = from;
                }
                self.jobs.shift(busy, host, 1.0);
                return true;
            }
            for &(position, has_mirror, other) in &self.movable[usize::from(host.0)] {
                if self.on_mirror[position] == has_mirror && reached.iter().all(|(host, _)| *host != other) {
                    reached.push((other, Some((next, position))));
                }
            }
            next += 1;
        }
        false
    }
}

fn weight_of(work: Duration) -> f64 {
    work.clamp(QUERY_WEIGHTS[0], QUERY_WEIGHTS[1]).as_secs_f64()
}

#[cfg(test)]
mod tests;
