//! Collects a join's build side, in memory for as long as the broker lends it.
//!
//! When it does not, or when its rows are narrow and a look-up would mostly wait for memory, all rows are split into partitions
//! to be joined later. That costs a copy of the probe side too. So if that side is much the larger, only half of the
//! partitions that are still resident are put off, as often as it takes.
//!
//! Invariant: every row reaches the run-time filters before it is kept or spilled, so they cover both.

use std::sync::Arc;

use expr::Column;
use memory::{Account, Reservation};
use model::{Batch, Result, Rule};
use packing::NarrowBatch;
use parking_lot::Mutex;
use plan::physical::{Node, Operator, RuntimeFilter};

use super::filters::{FilterCollector, FilterWriter};
use super::gatherer::Gatherer;
use super::key_set::KeySet;
use super::partitions::{Partitions, Splitter, fan_out};
use super::spec::JoinSpec;
use super::spill::{CHUNK_BYTES, PartitionedJoin};
use super::table::{BuildRows, Table};
use super::{Built, Spilled, keys};
use crate::job::Tuning;
use crate::operator::{Setup, Writer};
use crate::rowset::placement::PARTITIONS;
use crate::rowset::spool::compact;

const FIRST_THINNING: usize = 1 << 16;
const UNSORTED_LIMITS: CacheLimits = CacheLimits { table_bytes: 8 << 20, row_bytes: 56 };
/// Partitioning costs less if a motion has sorted the rows already.
const SORTED_LIMITS: CacheLimits = CacheLimits { table_bytes: 3 << 20, row_bytes: 128 };
/// With this many probe rows for each build row, partitioning them all is a last resort.
pub const MANY_PROBES: f64 = 8.0;

/// When a hash table is partitioned for the sake of the cache, although there is memory for it.
struct CacheLimits {
    /// In a larger table, a look-up costs more than partitioning a narrow row does.
    table_bytes: usize,
    /// A row is narrow if it takes no more than this in a table, with its 32 bytes of index.
    row_bytes: usize,
}

pub struct Builder {
    spec: Arc<JoinSpec>,
    memory: Account,
    filters: Vec<FilterCollector>,
    gatherers: Arc<[Gatherer]>,
    collected: Arc<Mutex<Collected>>,
}

struct Collected {
    /// A bitmap of the build keys, which is used instead of `rows` until it cannot take a batch.
    key_set: Option<KeySet>,
    rows: BuildRows,
    /// If only keys matter, repeats are dropped when there are this many rows.
    thin_at: usize,
    held: Reservation,
    /// The planner's estimate for this site.
    expected_rows: usize,
    /// Whether all rows may be partitioned at once, even if some would fit in memory.
    may_partition: bool,
    /// The partitions below this number are in `rows`.
    resident: usize,
    /// Present once something has been spilled.
    splitter: Option<Splitter>,
}

impl Builder {
    /// `sites` is how many run the join. `placement_keys` are those of its keys by which a motion sorts either side.
    pub fn new(node: &Node, setup: &Setup, sites: usize, placement_keys: &[usize], tuning: &Tuning) -> Result<Self> {
        let Operator::Join(join) = &node.operator else { unreachable!("only a join has a build side") };
        let spec = JoinSpec::new(node, join, placement_keys, &setup.context)?;
        let is_key_set = spec.needs_only_keys()
            && spec.nulls_equal == [false]
            && spec.build.key_layouts().all(keys::is_integer)
            && spec.rules.try_fire(Rule::BitmapSemiJoin);
        let collected = Collected {
            key_set: is_key_set.then(|| KeySet::new(node.inputs[1].estimated_rows as usize / sites)),
            rows: BuildRows::new(&spec),
            thin_at: if spec.needs_only_keys() { FIRST_THINNING } else { usize::MAX },
            held: setup.memory.reservation(),
            expected_rows: node.inputs[1].estimated_rows as usize / sites,
            // A join on one site may be in a recursion, whose rounds can share only a table that is whole.
            may_partition: sites > 1 && !spec.nulls_equal.is_empty() && spec.probes_per_row < MANY_PROBES,
            resident: 0,
            splitter: None,
        };
        let collector = |filter: &RuntimeFilter| {
            FilterCollector::new(filter, node.inputs[1].estimated_rows, sites, &setup.memory, tuning)
        };
        let filters = join.runtime_filters.iter().map(collector).collect();
        let gatherer = |filter: &RuntimeFilter| Gatherer::new(&filter.basis, join, &spec, &setup.context);
        let gatherers = join.runtime_filters.iter().map(gatherer).collect::<Result<_>>()?;
        let collected = Arc::new(Mutex::new(collected));
        Ok(Self { spec: Arc::new(spec), memory: setup.memory.clone(), filters, gatherers, collected })
    }

    pub(super) fn spec(&self) -> &JoinSpec {
        &self.spec
    }

    /// Returns the columns in which the build rows are held, and those of them that are the keys.
    pub fn arranged_columns(&self) -> (Vec<Column>, Vec<Column>) {
        let side = &self.spec.build;
        (side.columns.clone(), side.keys.iter().map(|&key| side.columns[key]).collect())
    }

    pub fn writer(&self) -> Box<dyn Writer> {
        Box::new(self.new_writer())
    }

    pub(super) fn new_writer(&self) -> BuildWriter {
        let writer = |(collector, gatherer): (&FilterCollector, &Gatherer)| {
            collector.writer(gatherer.empty_filter(collector.small_bytes))
        };
        BuildWriter {
            spec: self.spec.clone(),
            memory: self.memory.clone(),
            collected: self.collected.clone(),
            gatherers: self.gatherers.clone(),
            filters: self.filters.iter().zip(self.gatherers.iter()).map(writer).collect(),
        }
    }

    /// Finishes with a table that was made elsewhere. Its rows must have gone into the filters, and nowhere else.
    pub(super) fn finish_with(self, table: Table) -> (Built, Vec<FilterCollector>) {
        (Built { spec: self.spec, memory: self.memory, table: Arc::new(table), spilled: None }, self.filters)
    }

    /// Call it when every writer has finished.
    pub fn finish(self) -> Result<(Built, Vec<FilterCollector>)> {
        let Self { spec, memory, filters, collected, .. } = self;
        let mut collected = Arc::into_inner(collected).expect("every writer has finished").into_inner();
        collected.flush(&spec)?;
        collected.fit(&spec, &memory)?;
        let Collected { key_set, rows, held, resident, splitter, .. } = collected;
        debug_assert!(key_set.is_none() || rows.rows() == 0, "a key set must stand for all of the build rows");
        let table = match key_set {
            Some(set) => Table::of_key_set(set, held),
            None => rows.into_table(&spec, held)?,
        };
        let partitions = splitter.map(|splitter| PartitionedJoin::new(splitter.into_partitions(), &memory));
        let spilled = partitions.map(|partitions| Spilled { resident, partitions: Arc::new(partitions) });
        Ok((Built { spec, memory, table: Arc::new(table), spilled }, filters))
    }
}

impl Collected {
    fn push(&mut self, spec: &JoinSpec, memory: &Account, batch: Batch) -> Result<()> {
        if let Some(set) = &mut self.key_set
            && set.try_insert(batch.column(0), &mut self.held)
        {
            return Ok(());
        }
        if let Some(set) = self.key_set.take() {
            let _bitmap_held = std::mem::replace(&mut self.held, memory.reservation());
            set.into_batches(spec.build.layouts[0]).try_for_each(|keys| self.push(spec, memory, keys?))?;
        }
        self.route(spec, batch)?;
        self.fit(spec, memory)?;
        if self.rows.rows() >= self.thin_at {
            self.rows = std::mem::replace(&mut self.rows, BuildRows::new(spec)).into_distinct(spec)?;
            // If there were few repeats, this wastes at most a quarter of the work of the final table.
            self.thin_at = FIRST_THINNING.max(self.rows.rows() * 5);
        }
        Ok(())
    }

    fn route(&mut self, spec: &JoinSpec, batch: Batch) -> Result<()> {
        let Some(splitter) = &mut self.splitter else {
            self.rows.push(spec, batch);
            return Ok(());
        };
        splitter.push(&spec.build, &batch, 0)?;
        if splitter.is_full() { self.flush(spec) } else { Ok(()) }
    }

    /// The splitter, once no partition is resident. That never changes back.
    fn splitter_of_all(&mut self) -> Option<&mut Splitter> {
        self.splitter.as_mut().filter(|_| self.resident == 0)
    }

    fn flush(&mut self, spec: &JoinSpec) -> Result<()> {
        if let Some(splitter) = &mut self.splitter {
            splitter.flush(self.resident)?.into_iter().for_each(|batch| self.rows.push(spec, batch));
        }
        Ok(())
    }

    /// Spills until the broker lends enough for the rows that are left.
    fn fit(&mut self, spec: &JoinSpec, memory: &Account) -> Result<()> {
        // Spilling a small table would take more memory than it frees.
        let mut must_yield = self.held.size() > CHUNK_BYTES && self.held.should_yield();
        let may_partition = self.may_partition && spec.rules.is_enabled(Rule::PartitionedHashJoin);
        // A set of keys drops its repeats only while it is whole.
        let limits =
            if spec.build.placement.is_empty() || spec.needs_only_keys() { UNSORTED_LIMITS } else { SORTED_LIMITS };
        must_yield |= may_partition
            && self.held.size() > limits.table_bytes
            && self.rows.table_bytes(spec) <= limits.row_bytes * self.rows.rows()
            && self.rows.needs_hashing(spec);
        while self.rows.rows() > 0 && (must_yield || !self.rows.try_reserve(spec, &mut self.held)) {
            if self.splitter.is_none() {
                let growth = (self.expected_rows / self.rows.rows()).max(2);
                let table_bytes = self.rows.table_bytes(spec).saturating_mul(growth);
                self.resident = if spec.build.placement.is_empty() { fan_out(table_bytes) } else { PARTITIONS };
                self.splitter = Some(Splitter::new(Partitions::new(self.resident, 0, memory), memory)?);
            }
            let is_all = spec.nulls_equal.is_empty() || may_partition && spec.rules.try_fire(Rule::PartitionedHashJoin);
            self.resident = if is_all { 0 } else { self.resident / 2 };
            let batches = std::mem::replace(&mut self.rows, BuildRows::new(spec)).into_batches();
            batches.into_iter().try_for_each(|batch| self.route(spec, batch))?;
            self.flush(spec)?;
            if self.rows.rows() == 0 {
                self.held = memory.reservation();
            }
            must_yield = false;
        }
        Ok(())
    }
}

pub(super) struct BuildWriter {
    spec: Arc<JoinSpec>,
    memory: Account,
    collected: Arc<Mutex<Collected>>,
    gatherers: Arc<[Gatherer]>,
    filters: Vec<FilterWriter>,
}

impl BuildWriter {
    pub fn push_arranged(&mut self, arranged: &Batch) -> Result<()> {
        let batch = compact(arranged)?;
        self.add_to_filters(&batch)?;
        self.collected.lock().push(&self.spec, &self.memory, batch)
    }

    pub fn has_filters(&self) -> bool {
        !self.filters.is_empty()
    }

    pub fn add_to_filters(&mut self, arranged: &Batch) -> Result<()> {
        let mut filters = self.gatherers.iter().zip(&mut self.filters);
        filters.try_for_each(|(gatherer, filter)| filter.insert(&gatherer.values(arranged)))
    }
}

impl Writer for BuildWriter {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let mut pending = vec![batch];
        while let Some(arranged) = self.spec.build.arrange_next(&mut pending)? {
            // Leaving these out lets a build side whose keys are all NULL count as empty.
            let is_all_null = |(key, nulls_equal): (&usize, &bool)| {
                !nulls_equal && arranged.column(*key).null_count() == arranged.rows()
            };
            let matches_nothing = self.spec.build.keys.iter().zip(&self.spec.nulls_equal).any(is_all_null);
            if matches_nothing
                && !self.spec.outputs_unmatched_build_rows()
                && self.spec.rules.try_fire(Rule::NullBuildKeySkipping)
            {
                continue;
            }
            self.push_arranged(&arranged)?;
        }
        Ok(())
    }

    fn push_message(&mut self, message: NarrowBatch) -> Result<()> {
        let is_all_split = self.collected.lock().splitter_of_all().is_some();
        let Some(arranged) = is_all_split.then(|| self.spec.build.arrange_message(&message)).flatten() else {
            return message.into_batches().try_for_each(|batch| self.push(batch?));
        };
        if self.has_filters() {
            arranged.clone().into_batches().try_for_each(|batch| self.add_to_filters(&batch?))?;
        }
        let collected = &mut *self.collected.lock();
        let splitter = collected.splitter_of_all().expect("no partition becomes resident again");
        splitter.push_message(&self.spec.build, arranged);
        splitter.flush_if_full()
    }

    fn finish(self: Box<Self>) -> Result<()> {
        self.filters.into_iter().try_for_each(FilterWriter::finish)
    }
}
