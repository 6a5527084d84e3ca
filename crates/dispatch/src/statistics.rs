//! The planner's statistics, gathered from the segments when they are missing or stale.
//!
//! Every file carries its own sketch, so gathering reads no rows, and nobody has to remember ANALYZE.
//! Statistics only steer plans: if a segment is down or slow, the others stand in for it,
//! but only until all can be asked again.
//! They are cached within a share of the coordinator's memory, and the sketches that are on their way have another.
//!
//! Invariant: a table is given as empty only if every segment has said so, and no row may have come since.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use interconnect::Network;
use memory::{Broker, Throttle};
use model::catalog::{Catalog, Distribution, Table};
use model::statistics::{ColumnStatistics, TableStatistics};
use model::{Result, SegmentId, Site, SqlError, StorageId, Term, Value};
use parking_lot::Mutex;
use plan::Grid;
use segment_api::{Describe, Description};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_128;

use crate::kept::Store;
use crate::read_view::ReadView;

const TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the sketches in the coordinator's memory at once.
const CONCURRENT_CALLS: usize = 32;
/// The cache may take this part of the cap, and so may the gathering.
const CAP_PER_SHARE: usize = 8;
/// The cache keeps this much even when memory is short. Freeing it would help nobody, and cost every query a round trip.
const NEGLIGIBLE_BYTES: usize = 4 << 20;
const EMPTY_ENTRY_BYTES: usize = 2 << 10;
const FEW_ROWS: u64 = 100;
/// Partial statistics serve for so many times as long as they took, which bounds what a slow segment costs the queries.
const PAUSE_FACTOR: u32 = 4;

/// Those of all a table's partitions. They name its rows: after a TRUNCATE, or with other partitions, it has others.
pub type Storages = Vec<StorageId>;

pub struct Statistics {
    network: Arc<Network>,
    tables: Arc<Mutex<Store<Key, Arc<Entry>>>>,
    throttle: Arc<Throttle>,
}

/// A hash of [`Storages`].
type Key = u128;

fn key_of(storages: impl Iterator<Item = StorageId>) -> Key {
    xxh3_128(&Vec::from_iter(storages.flat_map(|storage| storage.0.to_le_bytes())))
}

pub(crate) fn held_bytes(statistics: &TableStatistics) -> usize {
    // A map's nodes may be half empty, and the heap rounds each value up.
    let of_column = |column: &ColumnStatistics| {
        let values = column.frequent.iter().map(|(value, _)| value).chain([&column.min, &column.max]);
        2 * size_of::<ColumnStatistics>()
            + column.frequent.capacity() * size_of::<(Value, f64)>()
            + values.map(|value| value.heap_bytes().next_multiple_of(16)).sum::<usize>()
    };
    statistics.columns.values().map(of_column).sum()
}

/// The same, less the commonest values, which are nearly all of their size.
pub(crate) fn without_frequent_values(statistics: &TableStatistics) -> TableStatistics {
    let mut smaller = statistics.clone();
    smaller.columns.values_mut().for_each(|column| column.frequent = Vec::new());
    smaller
}

#[derive(Default)]
struct Entry {
    known: Mutex<Option<Known>>,
    /// Held while gathering for everybody, so that forty queries on a new table gather once. Nobody else waits for it.
    gathering: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Known {
    statistics: Arc<TableStatistics>,
    /// [`leader::Snapshot::rows_changed`] of the snapshot at which they were gathered.
    gathered_at: (Term, u64),
    /// If some segments did not answer, the time from which they are worth asking again.
    partial_until: Option<Instant>,
}

struct Gathered {
    statistics: Arc<TableStatistics>,
    partial_until: Option<Instant>,
}

impl Known {
    fn new(gathered: &Gathered, gathered_at: (Term, u64)) -> Known {
        Known { statistics: gathered.statistics.clone(), gathered_at, partial_until: gathered.partial_until }
    }

    /// Rows are counted afresh in each term, so nobody knows how many changed at the end of the last. Statistics from
    /// then are gathered again, but only once the failover is over, when that holds no query up.
    fn is_stale(&self, (term, changed): (Term, u64), own_rows: u64, is_every_segment_up: impl Fn() -> bool) -> bool {
        if self.partial_until.is_some_and(|until| until <= Instant::now()) && is_every_segment_up() {
            return true;
        }
        let (gathered_in, changed_before) = self.gathered_at;
        let changed_since = match term.cmp(&gathered_in) {
            Ordering::Less => 0,
            Ordering::Equal => changed.saturating_sub(changed_before),
            Ordering::Greater if self.statistics.rows == 0.0 || is_every_segment_up() => return true,
            Ordering::Greater => changed,
        };
        (changed_since + own_rows) as f64 > self.statistics.rows / 10.0
    }
}

impl Statistics {
    pub(crate) fn new(network: Arc<Network>, broker: &Arc<Broker>, cap_bytes: usize) -> Self {
        let tables = Arc::new(Mutex::new(Store::new(cap_bytes / CAP_PER_SHARE)));
        let cache = tables.clone();
        broker.add_cache(move || cache.lock().shrink_to(NEGLIGIBLE_BYTES));
        Self { network, tables, throttle: Throttle::new(broker.clone(), cap_bytes / CAP_PER_SHARE) }
    }

    /// The entries of dropped tables are forgotten once they may be half of all.
    fn entry(&self, key: Key, catalog: &Catalog) -> Arc<Entry> {
        let mut tables = self.tables.lock();
        if tables.count() > 2 * catalog.relation_count() {
            let catalog = catalog.of_all_databases();
            let partitions = catalog.tables().flat_map(|table| table.storages()).map(|it| key_of([it].into_iter()));
            let live: HashSet<_> = catalog.tables().map(|table| key_of(table.storages())).chain(partitions).collect();
            tables.retain(|key| live.contains(key));
        }
        tables.get(&key).unwrap_or_else(|| {
            let entry = Arc::<Entry>::default();
            tables.insert(key, entry.clone(), EMPTY_ENTRY_BYTES, EMPTY_ENTRY_BYTES as f64);
            entry
        })
    }

    /// Gathering takes time in proportion to the size of what it gives, so the least recently used go first.
    fn fill(&self, key: Key, entry: &Arc<Entry>, known: Known) {
        let bytes = EMPTY_ENTRY_BYTES + held_bytes(&known.statistics);
        *entry.known.lock() = Some(known);
        let mut tables = self.tables.lock();
        if tables.peek(&key).is_some_and(|cached| Arc::ptr_eq(cached, entry)) {
            tables.insert(key, entry.clone(), bytes, bytes as f64);
        }
    }

    pub fn forget(&self, table: &Table) {
        self.tables.lock().remove(&key_of(table.storages()));
    }

    pub async fn of(&self, table: &Table, view: &ReadView) -> Option<Arc<TableStatistics>> {
        // The target of an UPDATE may have been pruned, and its filters would then be counted twice.
        let whole = view.catalog.get(table.id).and_then(|relation| view.catalog.table_of(relation));
        let table = whole.as_deref().unwrap_or(table);
        let storages: Storages = table.storages().collect();
        if view.past_commit().is_some() || storages.iter().any(|storage| storage.split_moment().is_some()) {
            return Some(self.gather(table, view).await?.statistics);
        }
        // Rows of a partition are also its table's, and the other way round.
        let own: HashSet<_> = storages.iter().take_while(|_| !view.work.changed_rows.is_empty()).collect();
        let own_writes = view.work.changed_rows.iter().filter(|(written, _)| written.iter().any(|it| own.contains(it)));
        let own_rows: u64 = own_writes.map(|(_, rows)| rows).sum();
        // A table may be read only by the checks that follow small inserts, and each of those would gather its own.
        if (1..=FEW_ROWS).contains(&own_rows) && view.is_fresh && view.work.catalog.is_empty() {
            self.of_committed_rows(table, view).await;
        }
        let now = view.snapshot.rows_changed(&storages);
        let key = key_of(storages.iter().copied());
        let entry = self.entry(key, &view.catalog);
        let is_every_segment_up = || (0..table.segments).all(|segment| view.leader.is_up(SegmentId(segment)));
        let known = || entry.known.lock().clone();
        let fresh = || Some(known().filter(|known| !known.is_stale(now, own_rows, is_every_segment_up))?.statistics);
        if let Some(statistics) = fresh() {
            return Some(statistics);
        }
        // Statistics that include uncommitted rows, or come from an old snapshot, are not cached for other queries.
        let gathered = if own_rows == 0 && view.is_fresh {
            let _gathering = entry.gathering.lock().await;
            if let Some(statistics) = fresh() {
                return Some(statistics);
            }
            self.gather(table, view).await.inspect(|gathered| self.fill(key, &entry, Known::new(gathered, now)))
        } else {
            self.gather(table, view).await
        };
        gathered
            .map(|gathered| gathered.statistics)
            .or_else(|| Some(known()?.statistics).filter(|stale| stale.rows > 0.0))
    }

    /// Those of just the rows that `view` sees, however few have changed since they were last gathered.
    pub async fn current(&self, table: &Table, view: &ReadView) -> Option<Arc<TableStatistics>> {
        let gathered = self.gather(table, view).await?;
        if view.is_fresh && view.work.changed_rows.is_empty() {
            let storages: Storages = table.storages().collect();
            let known = Known::new(&gathered, view.snapshot.rows_changed(&storages));
            let key = key_of(storages.into_iter());
            let entry = self.entry(key, &view.catalog);
            // An earlier gathering must not replace these.
            let _gathering = entry.gathering.lock().await;
            self.fill(key, &entry, known);
        }
        Some(gathered.statistics)
    }

    fn of_committed_rows<'a>(
        &'a self,
        table: &'a Table,
        view: &ReadView,
    ) -> futures::future::BoxFuture<'a, Option<Arc<TableStatistics>>> {
        let committed = ReadView { work: Arc::default(), ..view.clone() };
        Box::pin(async move { self.of(table, &committed).await })
    }

    /// Like [`Statistics::current`], but each segment is asked by itself. Fails with 57P03 for one that does not answer.
    pub async fn complete(&self, table: &Table, view: &ReadView) -> Result<Arc<TableStatistics>> {
        let mut segments: Vec<_> = (0..table.segments).map(SegmentId).collect();
        if table.distribution == Distribution::Replicated {
            segments.sort_by_key(|segment| !view.leader.is_up(*segment));
            segments.truncate(1);
        }
        let _permit = self.reserve(table, segments.len()).await;
        let ask = |segment| async move {
            let part = timeout(TIMEOUT, self.ask(vec![segment], table, view)).await;
            part.ok().flatten().ok_or_else(|| SqlError::unavailable(Site::Segment(segment)))
        };
        let mut parts = futures::stream::iter(segments).map(ask).buffered(CONCURRENT_CALLS);
        let mut whole = Description::default();
        while let Some(part) = parts.try_next().await? {
            whole.sketch.merge(&part.sketch);
        }
        Ok(Arc::new(whole.sketch.statistics()))
    }

    /// Whether those that the planner is given hold no value but of rows that `view` sees.
    pub async fn are_of_live_rows(&self, table: &Table, view: &ReadView) -> bool {
        let Some(whole) = view.catalog.get(table.id).and_then(|it| view.catalog.table_of(it)) else { return false };
        let Some(current) = self.current(&whole, view).await.filter(|it| !it.has_deleted_rows) else { return false };
        self.of(table, view).await.is_some_and(|given| Arc::ptr_eq(&given, &current))
    }

    /// Waits for room for so many replies, their sum, and the statistics that are made of it.
    async fn reserve(&self, table: &Table, calls: usize) -> memory::Permit {
        self.throttle.reserve((calls.min(CONCURRENT_CALLS) + 2) * Description::bytes_for(table.columns.len())).await
    }

    async fn gather(&self, table: &Table, view: &ReadView) -> Option<Gathered> {
        let slices = if table.distribution == Distribution::Replicated { 1 } else { table.segments };
        let width = Grid::new(view.leader.segments(), None, SegmentId(0)).width();
        let _permit = self.reserve(table, slices.div_ceil(width).into()).await;
        let began = Instant::now();
        let mut segments = view.leader.up_among((0..table.segments).map(SegmentId).collect(), TIMEOUT).await;
        segments.truncate(slices.into());
        // One segment speaks for each row of the grid, so that the merging is shared out.
        let rows: Vec<_> = segments.chunk_by(|a, b| a.0 / width == b.0 / width).map(<[_]>::to_vec).collect();
        let parts =
            futures::stream::iter(rows).map(|row| self.ask(row, table, view)).buffer_unordered(CONCURRENT_CALLS);
        let timeout = TIMEOUT.saturating_sub(began.elapsed());
        let Description { sketch, slices: answered } = Description::of_all(parts, timeout).await;
        let mut statistics = sketch.statistics();
        if answered == slices {
            return Some(Gathered { statistics: Arc::new(statistics), partial_until: None });
        }
        // Segments without a row cannot stand in for the others.
        if statistics.rows == 0.0 {
            return None;
        }
        let key = if let Distribution::Hashed(key) = &table.distribution { &key[..] } else { &[] };
        statistics.extrapolate(f64::from(slices) / f64::from(answered), key);
        let partial_until = Some(Instant::now() + began.elapsed() * PAUSE_FACTOR);
        Some(Gathered { statistics: Arc::new(statistics), partial_until })
    }

    async fn ask(&self, segments: Vec<SegmentId>, table: &Table, view: &ReadView) -> Option<Description> {
        let all_routes = view.leader.primaries(&segments, None).await.ok()?;
        let routes: Vec<_> = segments.into_iter().zip(all_routes.clone()).collect();
        let stamp = |segment, route| view.stamp(segment, route, view.next_statement());
        let ((first, route), others) = routes.split_first()?;
        let onward = others.iter().map(|(segment, route)| (route.address.clone(), stamp(*segment, route))).collect();
        let columns = table.columns.len();
        let describe = Describe { storages: table.storages().collect(), stamp: stamp(*first, route), onward, columns };
        tokio::select! {
            () = view.leader.any_route_suspected(&all_routes) => None,
            description = self.network.call(&route.address, &describe) => description.ok(),
            () = view.leader.route_lost(*first, route) => None,
        }
    }
}
