//! The planner's statistics, gathered from the segments when they are missing or stale.
//!
//! Every file carries its own sketch, so gathering reads no rows, and nobody has to remember ANALYZE.
//! Statistics only steer plans: if a segment is down or slow, the others stand in for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use interconnect::Network;
use model::catalog::{Catalog, Distribution, Table};
use model::statistics::TableStatistics;
use model::{SegmentId, StorageId};
use parking_lot::Mutex;
use plan::Grid;
use segment_api::{Describe, Description};

use crate::read_view::ReadView;

const PATIENCE: Duration = Duration::from_secs(5);
/// Bounds the sketches in the coordinator's memory at once.
const CONCURRENT_CALLS: usize = 32;

/// Those of all a table's partitions. They name its rows: after a TRUNCATE, or with other partitions, it has others.
pub type Storages = Vec<StorageId>;

pub struct Statistics {
    network: Arc<Network>,
    tables: Mutex<HashMap<Storages, Arc<Entry>>>,
}

#[derive(Default)]
struct Entry {
    /// Locked while gathering, so that forty queries on a new table gather once.
    known: tokio::sync::Mutex<Option<Arc<TableStatistics>>>,
    /// How many rows commits have written since `known` was gathered.
    changed: AtomicU64,
}

fn is_stale(statistics: &TableStatistics, changed_rows: u64) -> bool {
    changed_rows as f64 > statistics.rows / 10.0
}

impl Statistics {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self { network, tables: Mutex::default() }
    }

    fn entry(&self, storages: Storages) -> Arc<Entry> {
        self.tables.lock().entry(storages).or_default().clone()
    }

    pub fn note_commit(&self, storages: Storages, changed_rows: u64) {
        self.entry(storages).changed.fetch_add(changed_rows, Relaxed);
    }

    pub fn forget(&self, table: &Table) {
        self.tables.lock().remove(&Storages::from_iter(table.storages()));
    }

    pub fn forget_all_but(&self, catalog: &Catalog) {
        let live: std::collections::HashSet<_> =
            catalog.tables().map(|table| Storages::from_iter(table.storages())).collect();
        self.tables.lock().retain(|storages, _| live.contains(storages));
    }

    pub async fn of(&self, table: &Table, view: &ReadView) -> Option<Arc<TableStatistics>> {
        let storages: Storages = table.storages().collect();
        let own_rows = view.work.changed_rows.get(&storages).copied().unwrap_or(0);
        let entry = self.entry(storages);
        let mut known = entry.known.lock().await;
        let changed = entry.changed.load(Relaxed);
        if known.as_ref().is_some_and(|known| !is_stale(known, changed + own_rows)) {
            return known.clone();
        }
        let gathered = self.gather(table, view).await;
        // Statistics that include uncommitted rows, or come from an old snapshot, are not cached for other queries.
        if gathered.is_some() && own_rows == 0 && view.is_fresh {
            known.clone_from(&gathered);
            entry.changed.fetch_sub(changed, Relaxed);
        }
        gathered.or_else(|| known.clone())
    }

    async fn gather(&self, table: &Table, view: &ReadView) -> Option<Arc<TableStatistics>> {
        let slices = if table.distribution == Distribution::Replicated { 1 } else { table.segments };
        let up = (0..table.segments).map(SegmentId).filter(|&segment| view.leader.is_up(segment));
        let segments: Vec<_> = up.take(slices.into()).collect();
        // One segment speaks for each row of the grid, so that the merging is shared out.
        let width = Grid::new(view.leader.segments(), None, SegmentId(0)).width();
        let rows: Vec<_> = segments.chunk_by(|a, b| a.0 / width == b.0 / width).map(<[_]>::to_vec).collect();
        let parts =
            futures::stream::iter(rows).map(|row| self.ask(row, table, view)).buffer_unordered(CONCURRENT_CALLS);
        let Description { sketch, slices: answered } = Description::of_all(parts, PATIENCE).await;
        (answered > 0).then(|| {
            let mut statistics = sketch.statistics();
            statistics.rows *= f64::from(slices) / f64::from(answered);
            Arc::new(statistics)
        })
    }

    async fn ask(&self, segments: Vec<SegmentId>, table: &Table, view: &ReadView) -> Option<Description> {
        let mut routes = Vec::new();
        for segment in segments {
            routes.extend(view.leader.route(segment).await.ok().map(|route| (segment, route)));
        }
        let stamp = |segment, route| view.stamp(segment, route, view.next_statement());
        let ((first, route), others) = routes.split_first()?;
        let onward = others.iter().map(|(segment, route)| (route.address.clone(), stamp(*segment, route))).collect();
        let describe = Describe { storages: table.storages().collect(), stamp: stamp(*first, route), onward };
        let all_routes: Vec<_> = routes.iter().map(|(_, route)| route.clone()).collect();
        tokio::select! {
            () = view.leader.any_route_suspected(&all_routes) => None,
            description = self.network.call(&route.address, &describe) => description.ok(),
            () = view.leader.route_lost(*first, route) => None,
        }
    }
}
