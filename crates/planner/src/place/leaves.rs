//! Where rows begin: tables, constants, series and COPY's data.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::rc::Rc;

use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::{Distribution, Partitioning, Table};
use model::distribution::{hash_values, segment_of};
use model::{ColumnNumber, Result, Rule, SegmentId, Type, Value};
use plan::logical::{CopyIn, Logical, Scan, ScanColumn, Series, SystemScan};
use plan::physical::{self, Operator, TableRef};
use plan::{CopyOrigin, LoadFile};

use super::Planner;
use super::fetch::{ADDRESS_BYTES, Stored};
use crate::cost::{self, Volume};
use crate::estimate::{ColumnProfile, Origin, Profile, position};
use crate::feedback::Guess;
use crate::locus::{Locus, Sites};
use crate::path::{Choices, Path};
use crate::scalar::{as_bound, as_literal, columns_of, size, uncast, widened_column};

/// Guesses at sizes that cannot be known.
const UNKNOWN_TABLE_ROWS: f64 = 1000.0;
const UNKNOWN_SERIES_ROWS: f64 = 100.0;
const COPY_ROWS: f64 = 1e6;
const COPY_ROWS_A_SEGMENT: f64 = 125e3;
const FILE_VALUE_BYTES: f64 = 4.0;
/// A series with this many values is worth sharing among the segments.
const SPLIT_SERIES_ROWS: f64 = 10_000.0;

pub fn table_ref(table: &Table) -> TableRef {
    table_ref_with(table, table.partitioning.clone())
}

fn table_ref_with(table: &Table, partitioning: Partitioning) -> TableRef {
    TableRef {
        name: table.name.name.clone(),
        partitioning,
        segments: table.segments,
        is_replicated: table.distribution == Distribution::Replicated,
        indexed: table.indexed_columns(),
        export: None,
        since: None,
    }
}

/// Decoding a row by itself costs about as much as decoding this many that lie together.
const SPARSE_ROW_COST: f64 = 64.0;

/// A column is clustered if its values follow the stored order at least this closely.
const CLUSTERED: f64 = 0.5;

/// Statistics describe one column at a time, and only its comparisons with constants. Any other selectivity is a guess.
fn guess(filters: &[Expr], profile: &Profile) -> Option<Guess> {
    let is_described = |filter: &Expr| match filter {
        Expr::InList(sought, _) | Expr::IsNull(sought) => widened_column(sought).is_some(),
        Expr::Not(negated) => matches!(&**negated, Expr::IsNull(tested) if tested.as_column().is_some()),
        _ => as_bound(filter).is_some_and(|(subject, ..)| widened_column(subject).is_some()),
    };
    let tested = columns_of(filters);
    if tested.len() <= 1 && filters.iter().all(is_described) {
        return None;
    }
    let is_clustered = |id| profile.columns.get(id).is_some_and(|column| column.clustering >= CLUSTERED);
    Some(if tested.iter().any(is_clustered) { Guess::Clustered } else { Guess::Scattered })
}

/// A look-up by Bloom filters costs about as much as reading this share of the table.
const LOOK_UP_SHARE: f64 = 0.1;

/// Whether a filter asks for one value of a column that is likely to have Bloom filters: a key that is in no order.
fn looks_up_a_key(filters: &[Expr], profile: &Profile) -> bool {
    const MIN_VALUES: f64 = 1e6;
    let is_key = |subject: &Expr| {
        let column = widened_column(subject).and_then(|column| profile.columns.get(&column.id));
        column.is_some_and(|column| column.distinct >= MIN_VALUES && column.clustering < CLUSTERED)
    };
    filters.iter().filter_map(as_bound).any(|(subject, op, _)| op == CompareOp::Eq && is_key(subject))
}

impl Planner<'_> {
    pub(super) fn scan(&mut self, scan: Scan, predicate: Expr) -> Result<Choices> {
        let mut profile = self.stored_profile(&scan);
        let mut filters = predicate.into_conjuncts();
        let locus = self.stored_locus(&scan, &filters)?;
        self.scanned_widths.extend(profile.columns.iter().map(|(id, column)| (*id, column.width)));
        self.prepare_to_fetch(&scan, &filters, &mut profile);

        // Those that can fail go last and in the query's order, as an earlier one may be their guard.
        let rank = |filter: &Expr| {
            let work = size(filter) as f64 + profile.width_of(filter.columns());
            if filter.is_leakproof() { (work / (1.001 - profile.selectivity(filter))) as u64 } else { u64::MAX }
        };
        if filters.len() > 1 && !filters.is_sorted_by_key(rank) && self.rules().try_fire(Rule::FilterReordering) {
            filters.sort_by_cached_key(rank);
        }
        let guess = guess(&filters, &profile);
        let stored_share = if locus.sites == Sites::Replicated { 1.0 } else { self.cluster.share(Sites::Spread) };
        let mut read = Volume { rows: profile.rows * stored_share, width: profile.width() };
        if self.rules().is_enabled(Rule::BloomFilterPruning) && looks_up_a_key(&filters, &profile) {
            read.rows *= LOOK_UP_SHARE;
        }
        let mut text_cost = 0.0;
        for filter in &filters {
            text_cost += profile.rows * stored_share * self.long_text_cost(filter);
            let bounded = as_bound(filter).and_then(|(subject, ..)| widened_column(subject));
            let clustering = bounded.map_or(0.0, |column| profile.columns[&column.id].clustering);
            read.rows *= 1.0 - clustering * (1.0 - profile.filter(filter));
        }
        // The other columns are decoded only where some row has passed.
        let tested = profile.width_of(columns_of(&filters));
        read.width =
            tested + (read.width - tested) * (SPARSE_ROW_COST * profile.rows * stored_share / read.rows).min(1.0);
        let cost = cost::scan(read) + cost::evaluate(read.rows, filters.len()) + text_cost;

        let row_ids = scan.columns.iter().filter(|(_, source)| *source == ScanColumn::RowId);
        let resident_row_ids = row_ids.map(|(column, _)| column.id).collect();
        let mut table = table_ref_with(&scan.table, self.partitions_to_read(&scan, &filters));
        if scan.columns.iter().any(|(_, source)| *source == ScanColumn::PartitionId) {
            table.partitioning.partitions.iter_mut().for_each(|it| it.id = it.id.or(Some(scan.table.id)));
        }
        let Scan { alias, columns, recent, .. } = scan;
        let table = TableRef { since: recent.map(|recent| recent.since), ..table };
        let scan = physical::Scan { table, alias, columns, filters, runtime_filters: Vec::new() };
        let path = Path::new(Operator::Scan(scan), Vec::new(), locus, profile.rows, cost);
        Ok(Choices::only(profile, Path { resident_row_ids, guess, ..path }))
    }

    /// A row id counts the files of the partitions that are read, and a write must count alike. So a scan that names rows
    /// for one keeps its partitions, which the binder has pruned already.
    fn partitions_to_read(&self, scan: &Scan, filters: &[Expr]) -> Partitioning {
        let names_rows = scan.columns.iter().any(|(_, source)| *source == ScanColumn::RowId);
        let pruned = (!names_rows).then(|| plan::partitions::prune(scan, filters)).flatten();
        let pruned = pruned.filter(|_| self.rules().try_fire(Rule::PartitionPruning));
        pruned.as_ref().unwrap_or(&scan.table.partitioning).without_bounds()
    }

    /// Offers a scan's columns for fetching late. Those that are already expected to be fetched weigh no more than
    /// their address, unless the scan's own filters read them.
    fn prepare_to_fetch(&mut self, scan: &Scan, filters: &[Expr], profile: &mut Profile) {
        let widths = profile.columns.iter().map(|(id, column)| (*id, column.width)).collect();
        let statistics = self.environment.statistics.get(&scan.table.id).map(|statistics| &**statistics);
        self.consider_fetching(Stored::new(widths, profile.rows, statistics));
        let tested = columns_of(filters);
        let mut address = ADDRESS_BYTES;
        for (_, column) in
            profile.columns.iter_mut().filter(|(id, _)| self.deferred.contains(id) && !tested.contains(id))
        {
            column.width = std::mem::take(&mut address);
        }
    }

    pub(super) fn stored_rows(&self, scan: &Scan) -> f64 {
        let statistics = self.environment.statistics.get(&scan.table.id);
        let rows = statistics.map_or(UNKNOWN_TABLE_ROWS, |statistics| statistics.rows).max(1.0);
        rows * self.exaggeration_of(&scan.table.name.name)
    }

    pub fn stored_profile(&self, scan: &Scan) -> Profile {
        let statistics = self.environment.statistics.get(&scan.table.id);
        let rows = self.stored_rows(scan);
        let mut columns = BTreeMap::new();
        for (column, source) in &scan.columns {
            let origin = Origin::new(scan.columns[0].0.id, rows);
            let unknown = ColumnProfile::unknown(column.ty, origin);
            let profile = match source {
                ScanColumn::Stored(stored) => statistics
                    .and_then(|statistics| statistics.columns.get(&stored.number))
                    .map_or(unknown, |statistics| ColumnProfile::stored(statistics, column.ty, origin)),
                ScanColumn::SegmentId => {
                    let segments = self.cluster.segments.min(rows);
                    ColumnProfile { distinct: segments, domain: segments, ..unknown }
                }
                ScanColumn::RowId | ScanColumn::Tid => unknown,
                ScanColumn::PartitionId => {
                    let partitions = (scan.table.storages().len() as f64).clamp(1.0, rows.max(1.0));
                    ColumnProfile { distinct: partitions, domain: partitions, ..unknown }
                }
            };
            columns.insert(column.id, profile);
        }
        let mut profile = Profile { rows, columns };
        if let Some(recent) = scan.recent {
            profile.resize(rows.min(recent.estimated_rows.max(1) as f64));
        }
        profile
    }

    fn exaggeration_of(&self, table: &str) -> f64 {
        let seed = self.environment.options.exaggeration;
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((seed, table));
        if seed == 0 { 1.0 } else { 30_f64.powi((hash % 4) as i32) }
    }

    fn stored_locus(&self, scan: &Scan, filters: &[Expr]) -> Result<Locus> {
        let has = |wanted: ScanColumn| scan.columns.iter().any(|(_, source)| *source == wanted);
        let stored = |number: &ColumnNumber| {
            let is_it = |source: &ScanColumn| matches!(source, ScanColumn::Stored(stored) if stored.number == *number);
            scan.columns.iter().find(|(_, source)| is_it(source)).map(|(column, _)| *column)
        };
        let named_segment =
            scan.columns.iter().find(|(_, source)| *source == ScanColumn::SegmentId).and_then(|(column, _)| {
                u16::try_from(fixed_value(*column, filters).filter(|(_, ty)| ty.is_integer())?.0.as_int()?).ok()
            });
        let holders = match named_segment {
            Some(segment) if segment < self.environment.segments => Sites::One(SegmentId(segment)),
            _ => Sites::Spread,
        };
        let narrow_segments = self.environment.narrow_segments(&scan.table);
        Ok(match &scan.table.distribution {
            // Each copy has files of its own, so `ctid` is that of the first, unless another is asked for.
            Distribution::Replicated if has(ScanColumn::Tid) => {
                if holders == Sites::Spread { Sites::One(SegmentId(0)) } else { holders }.into()
            }
            // The copies differ in `gp_segment_id`. A delete, which also reads row ids, wants them all.
            Distribution::Replicated if has(ScanColumn::SegmentId) && !has(ScanColumn::RowId) => {
                if holders == Sites::Spread { self.cluster.worker } else { holders }.into()
            }
            // Only some segments have a copy, and the worker is one of them.
            Distribution::Replicated if narrow_segments.is_some() && !has(ScanColumn::RowId) => {
                self.cluster.worker.into()
            }
            Distribution::Replicated => Sites::Replicated.into(),
            Distribution::Random => holders.into(),
            Distribution::Hashed(_) if scan.table.is_moving() => holders.into(),
            Distribution::Hashed(numbers) => {
                let Some(keys) = numbers.iter().map(stored).collect::<Option<Vec<Column>>>() else {
                    return Ok(holders.into());
                };
                let sites = match keys.iter().map(|key| fixed_value(*key, filters)).collect::<Option<Vec<_>>>() {
                    Some(values) if self.rules().try_fire(Rule::DirectDispatch) => {
                        Sites::One(self.segment_of(&scan.table, &values)?)
                    }
                    _ => holders,
                };
                Locus::hashed(sites, keys.iter().map(|key| key.id.into())).over(narrow_segments)
            }
        })
    }

    pub(super) fn segment_of(&self, table: &Table, key: &[(Value, Type)]) -> Result<SegmentId> {
        Ok(segment_of(hash_values(key)?, table.home_segments().min(self.environment.segments)))
    }

    /// The predicate is only a hint, and is still to be applied.
    pub(super) fn system_scan(&self, scan: SystemScan, predicate: &Expr) -> Choices {
        let filters = predicate.clone().into_conjuncts();
        let allowed = |&(column, position): &(Column, usize)| {
            Some((position, filters.iter().find_map(|filter| allowed_values(column, filter))?))
        };
        let allowed =
            scan.columns.iter().filter_map(allowed).filter(|_| self.rules().try_fire(Rule::CatalogLookup)).collect();
        let system = self.environment.context.system.as_ref();
        let rows = system.map_or(UNKNOWN_TABLE_ROWS, |system| system.expected_rows(scan.relation));
        let profile = Profile::unknown(&scan.columns.iter().map(|(column, _)| *column).collect_vec(), rows);
        let cost = cost::evaluate(rows, 20 * scan.columns.len());
        let path = Path::new(Operator::SystemScan { scan, allowed }, Vec::new(), Sites::Coordinator.into(), rows, cost);
        Choices::only(profile, path)
    }

    pub(super) fn values(&self, columns: Vec<Column>, rows: Vec<Vec<Expr>>) -> Choices {
        let mut profile = Profile::unknown(&columns, rows.len() as f64);
        for (index, column) in columns.iter().enumerate() {
            let distinct = (rows.iter().map(|row| &row[index]).unique().count() as f64).max(1.0);
            let origin = Origin::new(columns[0].id, profile.rows);
            let unknown = ColumnProfile::unknown(column.ty, origin);
            profile.columns.insert(column.id, ColumnProfile { distinct, domain: distinct, ..unknown });
        }
        let sites = match rows.iter().flatten().any(Expr::is_volatile) {
            _ if are_bulk(&rows) || rows.iter().flatten().any(Expr::needs_coordinator) => Sites::Coordinator,
            true => self.cluster.worker,
            false => Sites::Anywhere,
        };
        let cost = cost::evaluate(profile.rows, 20 * columns.len());
        let path = Path::new(Operator::Values { columns, rows }, Vec::new(), sites.into(), profile.rows, cost);
        Choices::only(profile, path)
    }

    /// Whoever has the data only cuts it into pieces, and all the segments parse them. Parquet comes ready cut.
    pub(super) fn copy_in(&mut self, mut copy: CopyIn) -> Choices {
        let outputs = copy.outputs();
        // An external table may be joined, and then it matters that it is small.
        let min_rows = if matches!(copy.origin, CopyOrigin::External { .. }) { 1.0 } else { COPY_ROWS };
        // Hidden rows decide which files the reader's conditions leave, so the plan must not depend on those.
        let hides_files =
            self.columns.has_hidden_rows && copy.hides_values && matches!(copy.origin, CopyOrigin::External { .. });
        let (source, sites, rows) = match &mut copy.origin {
            // Its size is unknown and it cannot be run again, so every segment must be ready for full buffers.
            CopyOrigin::Client => {
                (Operator::ClientData, Sites::Coordinator, COPY_ROWS.max(COPY_ROWS_A_SEGMENT * self.cluster.segments))
            }
            CopyOrigin::Files { files, is_parquet, .. } | CopyOrigin::External { files, is_parquet, .. } => {
                let files = std::mem::take(files);
                let bytes: f64 = files.iter().map(|file| file.version.bytes as f64).sum();
                let rows = match hides_files {
                    true => COPY_ROWS.max(COPY_ROWS_A_SEGMENT * self.cluster.segments),
                    false => (bytes / (outputs.len().max(1) as f64 * FILE_VALUE_BYTES)).max(min_rows),
                };
                match is_parquet {
                    true => (Operator::ReadParquet { files, copy: copy.clone() }, Sites::Spread, rows),
                    false => (Operator::SplitFiles { files, options: copy.options.clone() }, Sites::Spread, rows),
                }
            }
        };
        let profile = Profile::unknown(&outputs, rows);
        let cost = cost::write(Volume { rows: rows * self.cluster.share(Sites::Spread), width: profile.width() });
        if matches!(source, Operator::ReadParquet { .. }) {
            return Choices::only(profile, Path::new(source, Vec::new(), sites.into(), rows, cost));
        }
        let columns = [("first line", Type::Int8), ("data", Type::Bytea), ("file", Type::Text)];
        let columns = columns.into_iter().chain(copy.line.map(|_| ("first row", Type::Int8)));
        let has_values_in_path = |file: &LoadFile| file.version.name.contains('=');
        let may_use_folders = matches!(&source, Operator::SplitFiles { files, options }
            if !options.column_names.is_empty() && (hides_files || files.iter().any(has_values_in_path)));
        let columns = columns.chain(may_use_folders.then_some(("uses folders", Type::Bool)));
        let columns: Vec<_> = columns.map(|(name, ty)| self.columns.add(name, ty)).collect();
        let data = Path::new(source, Vec::new(), sites.into(), rows, 0.0);
        let pieces = self.round_robin(Path { columns: columns.clone(), ..data }, profile.width());
        let path = Path { input_columns: vec![columns], ..pieces.then(Operator::ParseCopy(copy), rows, cost) };
        Choices::only(profile, path)
    }

    pub(super) fn series(&mut self, input: Logical, series: Series) -> Result<Choices> {
        let (mut profile, input) = self.plan(input)?.into_best();
        let at = |expr: &Expr| position(as_literal(expr)?, expr.ty());
        let range = at(&series.start).zip(at(&series.stop));
        let length = range.zip(at(&series.step)).map(|((start, stop), step)| (stop - start) / step + 1.0);
        let length = length.filter(|length| length.is_finite()).unwrap_or(UNKNOWN_SERIES_ROWS).max(1.0);
        profile.rows *= length;
        let unknown = ColumnProfile::unknown(series.column.ty, Origin::new(series.column.id, length));
        let range = range.map(|(start, stop)| (start.min(stop), start.max(stop)));
        profile.columns.insert(series.column.id, ColumnProfile { range, ..unknown });
        series.elements.iter().for_each(|(column, _)| profile.add_computed(*column));

        let input = self.fit_to_evaluate(input, series.exprs());
        let has_segments = self.cluster.worker != Sites::Coordinator;
        let split = has_segments
            && input.locus.sites.has_copies()
            && length >= SPLIT_SERIES_ROWS
            && !self.limited_series.contains(&series.column.id)
            && self.rules().try_fire(Rule::ParallelSeries);
        let locus = if split { Sites::Spread.into() } else { input.locus };
        let cost = cost::evaluate(profile.rows * self.cluster.share(locus.sites), 2);
        let path = Path::new(Operator::Series { series, split }, vec![Rc::new(input)], locus, profile.rows, cost);
        Ok(Choices::only(profile, path))
    }
}

/// The one value that filters allow a column, in a type that hashes as the column's does.
fn fixed_value(column: Column, filters: &[Expr]) -> Option<(Value, Type)> {
    filters.iter().filter_map(as_bound).find_map(|(subject, op, value)| {
        (op == CompareOp::Eq && uncast(subject).as_column() == Some(column)).then(|| (value.clone(), subject.ty()))
    })
}

/// The few values that a filter allows a column of names or numbers, as the column holds them.
fn allowed_values(column: Column, filter: &Expr) -> Option<Vec<Value>> {
    const FEW: usize = 64;
    let (subject, values) = match (filter, as_bound(filter)) {
        (_, Some((subject, CompareOp::Eq, value))) => (subject, vec![value.clone()]),
        (Expr::InList(subject, items), _) if items.len() <= FEW => {
            (&**subject, items.iter().map(|item| as_literal(item).cloned()).collect::<Option<_>>()?)
        }
        _ => return None,
    };
    let is_plain = |ty: Type| {
        ty.is_integer() || matches!(ty, Type::Oid | Type::Name | Type::InternalChar | Type::Text | Type::Varchar(_))
    };
    let bare = match subject {
        Expr::Cast { input, to: Type::Text, .. } if input.ty().is_string() => input,
        _ => uncast(subject),
    };
    (bare.as_column() == Some(column) && is_plain(column.ty) && is_plain(subject.ty())).then_some(values)
}

/// Whether these rows should travel as rows, to the segments that need them, and not in every segment's plan.
pub(super) fn are_bulk(rows: &[Vec<Expr>]) -> bool {
    const BULK_BYTES: usize = 512 << 10;
    let mut bytes = 0;
    let mut count = |part: &Expr| {
        bytes += match part {
            Expr::Literal(value, _) => size_of::<Expr>() + value.heap_bytes(),
            _ => size_of::<Expr>(),
        }
    };
    rows.iter().flatten().for_each(|value| value.visit(&mut count));
    rows.len() > 1 && bytes > BULK_BYTES
}
