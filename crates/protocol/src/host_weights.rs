//! Gives each host a weight, by which it gets its share of the work that follows a redistribution.
//!
//! That work reads no table, so moving it costs the page cache nothing. A weight follows how far its host's load has lately
//! been from the mean, and does not build up as a [mirror share](crate::ReadBalancer) does. Otherwise an imbalance that
//! weights cannot mend, as among plain scans, would drive them to their limits.
//!
//! Nothing here bears on safety.

use std::collections::BTreeMap;

use model::HostId;

/// The weight of a host whose load is near the mean.
pub const USUAL_WEIGHT: u8 = 100;
/// A smaller imbalance is taken for noise. It is that of a host with a fifth more load than the mean.
const TOLERANCE: f64 = 0.1;
const WEIGHT_PER_IMBALANCE: f64 = 2.0;
const MIN_FACTOR: f64 = 0.25;
/// A segment with much more than its share would spill sooner.
const MAX_FACTOR: f64 = 1.2;

#[derive(Debug, Default)]
pub(crate) struct HostWeights {
    /// Moving averages, from -1 for an idle host to 1 for one that has all the load.
    imbalances: BTreeMap<HostId, f64>,
}

impl HostWeights {
    /// `gain` is how much these loads count in the averages.
    pub fn adjust(&mut self, loads: &BTreeMap<HostId, f64>, gain: f64) {
        let mean = loads.values().sum::<f64>() / loads.len() as f64;
        let adjusted = loads.iter().map(|(host, load)| {
            let old = self.imbalances.get(host).copied().unwrap_or_default();
            (*host, old + gain * (crate::read_balancer::imbalance(*load, mean) - old))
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
        (0..100).for_each(|_| weights.adjust(&loads, 0.1));
        weights.unusual().into_iter().map(|(_, weight)| weight).collect()
    }

    #[test]
    fn a_busy_host_loses_weight_until_the_load_is_even_again() {
        let mut weights = HostWeights::default();
        assert_eq!(settle(&mut weights, [2.0, 30.0, 2.0, 2.0]), [120, 25, 120, 120]);
        assert!(settle(&mut weights, [9.0, 11.0, 10.0, 10.0]).is_empty());
    }
}
