//! Decides which reads go to mirrors, so that a slow or overloaded host's work spreads over the cluster.
//!
//! Each segment links two hosts: its primary's and its mirror's. Each has a *mirror share*, the fraction of its reads
//! that the mirror is to answer. The share rises while the primary's host is clearly the busier of the two, and falls
//! otherwise. A host that takes on work becomes busier than its own neighbours and passes some on, so load diffuses
//! along the chain of mirrors, and in an even cluster no share rises above zero.
//!
//! A query must take one copy of each segment, so the shares are rounded for it. Each host's rounding error is carried
//! to the next segment and the next query, which keeps the queries that run together from all overloading one host.
//!
//! Nothing here bears on safety. Whether a mirror may answer at all is decided by the failure detector and the copy.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{HostId, SegmentId};

use crate::host_weights::HostWeights;

/// The imbalance at which a share holds steady. It keeps reads on the primaries, whose files are in the page cache,
/// until their host has about a fifth more load.
const LEAN_TO_PRIMARY: f64 = 0.1;
/// Added to the load of each pair of hosts, so that differences between nearly idle hosts count for little.
const NEGLIGIBLE_LOAD: f64 = 2.0;
/// How far one adjustment moves a share, for each unit of imbalance.
const GAIN: f64 = 0.1;
/// A share may fall this far below zero, so that only a lasting imbalance moves any read, and noise does not.
const LOWEST_SHARE: f64 = -0.2;
/// A share takes effect only through new queries. If they are to do less than this on each segment, the next adjustment is
/// smaller, or the shares would overshoot while long queries were still running where they began.
const WORK_FOR_FULL_GAIN: Duration = Duration::from_millis(500);
/// Estimates miss a short query's fixed costs, so it counts for this much at least.
const MIN_QUERY_WORK: Duration = Duration::from_millis(50);
/// Rounding errors cancel only between queries of like size, so each class of sizes has its own.
const CLASS_RATIO: u128 = 4;

/// The hosts of a segment whose members can both answer.
#[derive(Clone, Copy, Debug)]
pub struct MemberHosts {
    pub primary: HostId,
    pub mirror: HostId,
}

#[derive(Debug, Default)]
pub struct ReadBalancer {
    shares: BTreeMap<SegmentId, Share>,
    /// For each class of queries and each host, how many more jobs the host has been given than the shares call for.
    excess_jobs: BTreeMap<(u32, HostId), f64>,
    work_since_adjustment: Duration,
    weights: HostWeights,
    /// Weights also act through the queries that must stay on the primaries.
    admitted_since_adjustment: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Share {
    hosts: MemberHosts,
    fraction: f64,
}

impl ReadBalancer {
    /// Moves each share toward the less loaded host. A segment that is not listed goes back to its primary at once.
    ///
    /// A host's load is the mean number of query tasks that are running or ready to run there.
    pub fn adjust(&mut self, loads: &BTreeMap<HostId, f64>, segments: impl Iterator<Item = (SegmentId, MemberHosts)>) {
        let gain_after =
            |work: &mut Duration| GAIN * std::mem::take(work).div_duration_f64(WORK_FOR_FULL_GAIN).min(1.0);
        self.weights.adjust(loads, gain_after(&mut self.admitted_since_adjustment));
        let gain = gain_after(&mut self.work_since_adjustment);
        let load_of = |host| loads.get(&host).copied().unwrap_or_default();
        let adjusted = segments.map(|(segment, hosts)| {
            let imbalance = imbalance(load_of(hosts.primary), load_of(hosts.mirror));
            let old = self.shares.get(&segment).filter(|share| share.hosts.mirror == hosts.mirror);
            let fraction = old.map_or(LOWEST_SHARE, |share| share.fraction) + gain * (imbalance - LEAN_TO_PRIMARY);
            (segment, Share { hosts, fraction: fraction.clamp(LOWEST_SHARE, 1.0) })
        });
        self.shares = adjusted.collect();
        if self.shares.values().all(|share| share.fraction <= 0.0) {
            self.excess_jobs.clear();
        }
    }

    pub fn note_admission(&mut self, work: Duration) {
        self.admitted_since_adjustment = self.admitted_since_adjustment.saturating_add(work.max(MIN_QUERY_WORK));
    }

    /// The hosts whose weight is not [`crate::USUAL_WEIGHT`], in order.
    pub fn weights(&self) -> Vec<(HostId, u8)> {
        self.weights.unusual()
    }

    /// Returns, for each of a query's segments, whether its mirror should answer. `work` is the query's estimated
    /// processor time on each.
    pub fn choose_mirrors(&mut self, segments: &[SegmentId], work: Duration) -> Vec<bool> {
        self.work_since_adjustment = self.work_since_adjustment.saturating_add(work.max(MIN_QUERY_WORK));
        let class = work.as_millis().max(1).ilog(CLASS_RATIO);
        let choose = |segment| {
            let Some(&Share { hosts, fraction }) = self.shares.get(segment).filter(|share| share.fraction > 0.0) else {
                return false;
            };
            let excess_at = |host| self.excess_jobs.get(&(class, host)).copied().unwrap_or_default();
            // This choice minimises the sum of the squares of the two hosts' errors.
            let takes_mirror = fraction + (excess_at(hosts.primary) - excess_at(hosts.mirror)) / 2.0 > 0.5;
            let error = f64::from(u8::from(takes_mirror)) - fraction;
            *self.excess_jobs.entry((class, hosts.mirror)).or_default() += error;
            *self.excess_jobs.entry((class, hosts.primary)).or_default() -= error;
            takes_mirror
        };
        segments.iter().map(choose).collect()
    }
}

/// From -1 to 1. It is positive if the first load is the greater.
pub(crate) fn imbalance(load: f64, other: f64) -> f64 {
    (load - other) / (load + other + NEGLIGIBLE_LOAD)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterLayout;

    /// Runs queries on hosts of these speeds, with four segments each. Returns the fraction of the ideal throughput that
    /// the busiest host allows in the end, and the fraction of the jobs that mirrors then run.
    fn settle(speeds: &[f64]) -> (f64, f64) {
        const QUERIES: usize = 20;
        let layout = ClusterLayout::regular(speeds.len() as u16, 4, 16);
        let segments: Vec<_> = layout.segment_ids().collect();
        let hosts_of = |segment| {
            let [primary, mirror] = layout.homes(segment);
            (segment, MemberHosts { primary: primary.host, mirror: mirror.host })
        };
        let mut balancer = ReadBalancer::default();
        let mut outcomes = Vec::new();
        for _ in 0..300 {
            let mut busy = vec![0.0; speeds.len()];
            let mut on_mirrors = 0.0;
            for _ in 0..QUERIES {
                for (segment, takes_mirror) in segments.iter().zip(balancer.choose_mirrors(&segments, Duration::ZERO)) {
                    let host = usize::from(layout.homes(*segment)[usize::from(takes_mirror)].host.0);
                    busy[host] += 1.0 / speeds[host];
                    on_mirrors += f64::from(u8::from(takes_mirror));
                }
            }
            // The busiest host sets the pace, and queues grow steeply as a host nears saturation.
            let longest = busy.iter().copied().fold(0.0, f64::max);
            let queue = |time: &f64| time / (1.05 * longest - time);
            let loads = layout.host_ids().zip(busy.iter().map(queue)).collect();
            balancer.adjust(&loads, layout.segment_ids().map(hosts_of));
            let jobs = (QUERIES * segments.len()) as f64;
            outcomes.push((jobs / speeds.iter().sum::<f64>() / longest, on_mirrors / jobs));
        }
        let last = &outcomes[outcomes.len() - 50..];
        (last.iter().map(|it| it.0).sum::<f64>() / 50.0, last.iter().map(|it| it.1).sum::<f64>() / 50.0)
    }

    #[test]
    fn an_even_cluster_reads_only_its_primaries() {
        assert_eq!(settle(&[1.0; 8]), (1.0, 0.0));
    }

    #[test]
    fn a_slow_hosts_work_spreads_beyond_its_neighbours() {
        for hosts in [8, 48] {
            let mut speeds = vec![1.0; hosts];
            speeds[5] = 0.5;
            let (efficiency, on_mirrors) = settle(&speeds);
            // The four neighbours alone would take 0.44 more segments each, which allows 0.91 at 48 hosts.
            assert!(efficiency > 0.92, "{efficiency} at {hosts} hosts");
            assert!(on_mirrors < 0.2, "{on_mirrors} at {hosts} hosts");
        }
    }

    #[test]
    fn weights_follow_the_load_though_no_query_may_read_a_mirror() {
        let loads = BTreeMap::from([(HostId(0), 50.0), (HostId(1), 1.0)]);
        let mut balancer = ReadBalancer::default();
        for _ in 0..100 {
            balancer.note_admission(Duration::ZERO);
            balancer.adjust(&loads, std::iter::empty());
        }
        assert!(matches!(balancer.weights()[..], [(_, ..100), (_, 101..)]), "{:?}", balancer.weights());
    }

    #[test]
    fn a_few_long_queries_are_enough_to_relieve_a_host() {
        let hosts = MemberHosts { primary: HostId(0), mirror: HostId(1) };
        let loads = BTreeMap::from([(hosts.primary, 20.0), (hosts.mirror, 2.0)]);
        let mut balancer = ReadBalancer::default();
        let takes_mirror = |_: &usize| {
            balancer.adjust(&loads, [(SegmentId(0), hosts)].into_iter());
            balancer.choose_mirrors(&[SegmentId(0)], Duration::from_secs(5))[0]
        };
        assert!((0..10).find(takes_mirror).is_some());
    }

    #[test]
    fn shares_do_not_move_while_no_query_starts() {
        let hosts = MemberHosts { primary: HostId(0), mirror: HostId(1) };
        let loads = BTreeMap::from([(hosts.primary, 50.0)]);
        let mut balancer = ReadBalancer::default();
        (0..100).for_each(|_| balancer.adjust(&loads, [(SegmentId(0), hosts)].into_iter()));
        assert_eq!(balancer.choose_mirrors(&[SegmentId(0)], Duration::ZERO), [false]);
    }
}
