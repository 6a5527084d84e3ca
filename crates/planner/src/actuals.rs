//! What a plan's nodes really did, as EXPLAIN ANALYZE and the live views show it.

use model::Site;
use plan::physical::{MotionTraffic, NodeMetrics};

/// One node's metrics, summed over the sites that have reported them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NodeActuals {
    pub rows: u64,
    /// The most rows that one site output, and that site. `None` until a site has reported.
    pub max_rows: Option<(u64, Site)>,
    pub busy_nanos: u64,
    pub max_busy_nanos: u64,
    /// The highest peak on any one site.
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
    pub max_spilled_bytes: u64,
    pub traffic: Option<MotionTraffic>,
}

impl NodeActuals {
    pub fn add(&mut self, site: Site, metrics: &NodeMetrics) {
        self.rows += metrics.rows;
        self.max_rows = self.max_rows.max(Some((metrics.rows, site)));
        self.busy_nanos += metrics.busy_nanos;
        self.max_busy_nanos = self.max_busy_nanos.max(metrics.busy_nanos);
        self.peak_memory_bytes = self.peak_memory_bytes.max(metrics.peak_memory_bytes);
        self.spilled_bytes += metrics.spilled_bytes;
        self.max_spilled_bytes = self.max_spilled_bytes.max(metrics.spilled_bytes);
        metrics.traffic.into_iter().for_each(|more| self.traffic.get_or_insert_default().add(more));
    }
}
