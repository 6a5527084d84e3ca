//! Gives each host a weight, by which it gets its share of the work that follows a redistribution.
//!
//! That work reads no table, so moving it costs the page cache nothing. A weight follows how far its host's load has lately
//! been from the mean, and does not build up. Otherwise an imbalance that
//! weights cannot mend, as among plain scans, would drive them to their limits.
//!
//! Nothing here bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use model::HostId;

/// The weight of a host whose load is near the mean.
pub const USUAL_WEIGHT: u8 = 100;
/// A smaller imbalance is taken for noise. It is that of a host with a fifth more load than the mean.
const TOLERANCE: f64 = 0.1;
const WEIGHT_PER_IMBALANCE: f64 = 2.0;
const MIN_FACTOR: f64 = 0.25;
/// A segment with much more than its share would spill sooner.
const MAX_FACTOR: f64 = 1.2;
/// Added to the load of each pair of hosts, so that differences between nearly idle hosts count for little.
const NEGLIGIBLE_LOAD: f64 = 2.0;
/// How much the latest loads count in the averages.
const GAIN: f64 = 0.1;
/// A weight takes effect only through new queries. If those are to do less than this on each segment, the loads count for less.
const WORK_FOR_FULL_GAIN: Duration = Duration::from_millis(500);
/// Estimates miss a short query's fixed costs, so it counts for this much at least.
const MIN_QUERY_WORK: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct HostWeights {
    /// Moving averages, from -1 for an idle host to 1 for one that has all the load.
    imbalances: BTreeMap<HostId, f64>,
    work_since_adjustment: Duration,
}

impl HostWeights {
    pub fn note_work(&mut self, work: Duration) {
        self.work_since_adjustment = self.work_since_adjustment.saturating_add(work.max(MIN_QUERY_WORK));
    }

    /// A host's load is the mean number of query tasks that are running or ready to run there.
    pub fn adjust(&mut self, loads: &BTreeMap<HostId, f64>) {
        let gain = GAIN * std::mem::take(&mut self.work_since_adjustment).div_duration_f64(WORK_FOR_FULL_GAIN).min(1.0);
        let mean = loads.values().sum::<f64>() / loads.len() as f64;
        let adjusted = loads.iter().map(|(host, load)| {
            let old = self.imbalances.get(host).copied().unwrap_or_default();
            (*host, old + gain * ((load - mean) / (load + mean + NEGLIGIBLE_LOAD) - old))
        });
        self.imbalances = adjusted.collect();
    }

    /// Lists the hosts whose weight is not the usual one, in order.
    pub fn unusual(&self) -> Vec<(HostId, u8)> {
        let weigh = |(host, imbalance): (&HostId, &f64)| {
            let excess = imbalance - imbalance.clamp(-TOLERANCE, TOLERANCE);
            let factor = (1.0 - WEIGHT_PER_IMBALANCE * excess).clamp(MIN_FACTOR, MAX_FACTOR);
            (*host, (factor * f64::from(USUAL_WEIGHT)).round() as u8)
        };
        self.imbalances.iter().map(weigh).filter(|(_, weight)| *weight != USUAL_WEIGHT).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(weights: &mut HostWeights, loads: [f64; 4]) -> Vec<u8> {
        let loads = (0..).map(HostId).zip(loads).collect();
        for _ in 0..100 {
            weights.note_work(WORK_FOR_FULL_GAIN);
            weights.adjust(&loads);
        }
        weights.unusual().into_iter().map(|(_, weight)| weight).collect()
    }

    #[test]
    fn a_busy_host_loses_weight_until_the_load_is_even_again() {
        let mut weights = HostWeights::default();
        assert_eq!(settle(&mut weights, [2.0, 30.0, 2.0, 2.0]), [120, 25, 120, 120]);
        assert!(settle(&mut weights, [9.0, 11.0, 10.0, 10.0]).is_empty());
    }
}
