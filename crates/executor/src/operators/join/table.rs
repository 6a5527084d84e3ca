//! Build rows in memory, and the table that they become.
//!
//! Invariant: the rows of a group have equal keys. If two keys ever share a hash the table is built again with
//! another seed, so a probe row is compared with one row of its group rather than with each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{Array, ArrayRef, UInt32Array, new_empty_array};
use memory::Reservation;
use model::dictionary::TextDictionary;
use model::vocabulary::MAX_WORDS;
use model::{Batch, Result, Rule};

use super::band::Bounds;
use super::columns::{BuildColumn, Collecting};
use super::disjunction::{ArmIndexes, Disjunction};
use super::index::Index;
use super::key_set::KeySet;
use super::keys::{self, Coding, Extent, NONE};
use super::known_values::KnownValues;
use super::spec::JoinSpec;
use crate::operators::rowwise::usual_batches;
use crate::rowset::block::offsets;
use crate::rowset::spool::compact;

/// Even one collision of hashes is rare, so a fault in the hash must be what needs more tries than this.
const MAX_SEEDS: usize = 32;

/// A table that will be probed this many times for each of its rows is worth laying out for that.
const OFTEN: f64 = 3.0;

/// Arranged batches of the build side, each [`compact`].
pub struct BuildRows {
    batches: Vec<Batch>,
    rows: usize,
    columns: Vec<Collecting>,
    /// For each key that is an integer.
    extents: Vec<Option<Extent>>,
}

struct Grouped {
    whole: Batch,
    keys: Vec<ArrayRef>,
    coding: Coding,
    index: Index,
    members: Members,
}

pub struct Table {
    coding: Coding,
    index: Index,
    pub members: Members,
    /// Present if the join has a band, and its limits could be computed.
    pub bounds: Option<Bounds>,
    /// Present if the join has a disjunction, and its keys could be computed.
    pub arms: Option<ArmIndexes>,
    /// The build side's payload.
    pub columns: Vec<BuildColumn>,
    /// Kept only to confirm hashed matches.
    keys: Vec<ArrayRef>,
    pub rows: usize,
    /// No row's payload is larger than this.
    pub widest_row: usize,
    /// For each row, if the kind of join needs to know.
    pub matched: Vec<AtomicBool>,
    _held: Reservation,
}

/// The rows of each group.
pub enum Members {
    /// Group `g` is row `g` alone.
    Identity,
    /// Group `g` is one row, or else only one of its rows matters.
    One(Vec<u32>),
    /// Group `g` is `rows[starts[g]..starts[g + 1]]`.
    Many { starts: Vec<u32>, rows: Vec<u32> },
}

/// The range of codes that the index must allow for. Only a hash table can hold the widest.
fn indexed_span(coding: &Coding, spec: &JoinSpec) -> u64 {
    if spec.rules.is_enabled(Rule::PerfectHashJoin) { coding.span() } else { u64::MAX }
}

impl BuildRows {
    /// Row numbers and text offsets are 32 bits wide, so more than this is spilled however much memory there is.
    const MAX_BYTES: usize = 1 << 30;

    pub fn new(spec: &JoinSpec) -> Self {
        let extents = spec.build.key_layouts().map(|layout| keys::is_integer(layout).then_some(Extent::EMPTY));
        let columns = spec.build.layouts.iter().zip(&spec.is_varied);
        Self {
            batches: Vec::new(),
            rows: 0,
            columns: columns.map(|(&layout, is_varied)| Collecting::new(layout, is_varied.load(Relaxed))).collect(),
            extents: extents.collect(),
        }
    }

    pub fn push(&mut self, spec: &JoinSpec, batch: Batch) {
        for (extent, &key) in self.extents.iter_mut().zip(&spec.build.keys) {
            extent.iter_mut().for_each(|extent| extent.include(batch.column(key)));
        }
        self.rows += batch.rows();
        let rows = batch.rows();
        let columns = self.columns.iter_mut().zip(batch.into_columns()).map(|(column, piece)| column.add(piece));
        self.batches.push(Batch::new(columns.collect(), rows));
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn batches(&self) -> &[Batch] {
        &self.batches
    }

    pub fn into_batches(self) -> Vec<Batch> {
        self.batches
    }

    /// What it will take to make a table of these rows.
    pub fn table_bytes(&self, spec: &JoinSpec) -> usize {
        let span = indexed_span(&Coding::choose(&self.extents, &spec.nulls_equal), spec);
        // Each row's group while the table is built, and its place among the members.
        let index = Index::bytes_for(span, self.rows) + self.rows * 2 * size_of::<u32>();
        let index = index + spec.disjunction.as_ref().map_or(0, |disjunction| disjunction.bytes_for(self.rows));
        // Before there is an index, each column in turn is held twice while its pieces are joined.
        let columns = || self.columns.iter().map(Collecting::bytes);
        let payload = columns().sum::<usize>();
        let arrangements = 1 + spec.disjunction.as_ref().map_or(0, Disjunction::arms);
        let band = spec.band.as_ref().map_or(0, |band| band.bytes_for(self.rows, payload, arrangements));
        payload + columns().fold(index + band, usize::max)
    }

    /// Whether a table of these rows would be a hash table, whose entries lie in no useful order.
    pub fn needs_hashing(&self, spec: &JoinSpec) -> bool {
        Index::is_hashed_for(indexed_span(&Coding::choose(&self.extents, &spec.nulls_equal), spec), self.rows)
    }

    /// Asks for [`Self::table_bytes`].
    pub fn try_reserve(&self, spec: &JoinSpec, held: &mut Reservation) -> bool {
        let bytes = self.table_bytes(spec);
        bytes <= Self::MAX_BYTES && held.try_resize(bytes)
    }

    /// Keeps one row for each key.
    pub fn into_distinct(self, spec: &JoinSpec) -> Result<Self> {
        let Grouped { whole, members, .. } = self.group(spec)?;
        let mut distinct = Self::new(spec);
        let kept = if let Members::One(rows) = members { whole.take(&rows.into())? } else { whole };
        // In batches of the usual size, in case they have to be spilled after all.
        usual_batches(kept).try_for_each(|piece| compact(&piece).map(|piece| distinct.push(spec, piece)))?;
        Ok(distinct)
    }

    fn group(self, spec: &JoinSpec) -> Result<Grouped> {
        let mut coding = Coding::choose(&self.extents, &spec.nulls_equal);
        let whole = Batch::new(concatenate(self.batches, self.columns, spec)?, self.rows);
        let keys = spec.build.keys_of(&whole);
        for _ in 0..MAX_SEEDS {
            let (index, group_of, groups) =
                Index::build(indexed_span(&coding, spec), self.rows, |first, count, codes| {
                    let keys: Vec<_> = keys.iter().map(|key| key.slice(first, count)).collect();
                    coding.encode(&keys, &spec.nulls_equal, count, codes);
                });
            let members = Members::new(&group_of, groups, spec.needs_only_keys());
            match &mut coding {
                Coding::Hashed { seed } if members.mixes_keys(group_of, &keys) => *seed += 1,
                _ => return Ok(Grouped { whole, keys, coding, index, members }),
            }
        }
        Err(model::SqlError::internal("two of a join's keys collide under every seed"))
    }

    pub fn into_table(self, spec: &JoinSpec, mut held: Reservation) -> Result<Table> {
        let rows = self.rows;
        let was_varied: Vec<bool> = self.columns.iter().map(|column| column.was_varied).collect();
        for (column, is_varied) in self.columns.iter().zip(&spec.is_varied).skip(spec.build.payload_columns()) {
            is_varied.fetch_or(!column.has_vocabulary(), Relaxed);
        }
        let Grouped { whole, keys, coding, mut index, mut members } = self.group(spec)?;
        if rows > 0 && !spec.nulls_equal.is_empty() && !matches!(index, Index::Hashed(_)) {
            spec.rules.record(Rule::PerfectHashJoin);
        }
        let keys = if matches!(coding, Coding::Hashed { .. }) { keys } else { Vec::new() };
        let mut payload = whole.into_columns();
        payload.truncate(spec.build.payload_columns());
        if let (Some(condition), Members::Many { starts, rows: members }) = (&spec.build_condition, &mut members) {
            condition.thin_groups(&Batch::new(payload.clone(), rows), starts, members);
        }
        let mut bounds: Option<Bounds> = None;
        let mut arms: Option<ArmIndexes> = None;
        let mut residual_bytes = 0;
        if let Members::Many { starts, rows: members } = &mut members {
            let payload = Batch::new(payload.clone(), rows);
            let starts = &starts[..starts.len() - 1];
            if let Some(disjunction) = &spec.disjunction {
                arms = disjunction.index(&payload, starts, members, !spec.nulls_equal.is_empty());
                residual_bytes += if arms.is_some() { disjunction.bytes_for(rows) } else { 0 };
            }
            if let Some(measures) =
                spec.band.as_ref().filter(|band| band.pays_for(starts)).and_then(|band| band.measure(&payload))
            {
                residual_bytes += measures.scale_bytes() + bounds.insert(measures.arrange(starts, members)).bytes();
                for arm in arms.iter_mut().flat_map(|indexes| &mut indexes.arms) {
                    residual_bytes += arm.bounds.insert(measures.arrange(&arm.starts, &mut arm.members)).bytes();
                }
            }
        }
        let is_read_often = spec.probes_per_row >= OFTEN;
        let mut columns: Vec<_> = payload
            .into_iter()
            .zip(was_varied)
            .map(|(column, is_varied)| BuildColumn::new(column, is_read_often, is_varied))
            .collect();
        for (column, is_varied) in columns.iter().zip(&spec.is_varied) {
            is_varied.fetch_or(rows > 2 * MAX_WORDS && matches!(column, BuildColumn::Text { .. }), Relaxed);
        }
        // Gaps repeat a row, which must not be a long one. Each column is held twice while it is put in order.
        if is_read_often
            && spec.rules.is_enabled(Rule::BuildSideReordering)
            && keys.is_empty()
            && arms.is_none()
            && !spec.tracks_build_rows()
            && columns.iter().filter_map(BuildColumn::plain).all(|column| offsets(column).is_none())
            && held.try_resize(held.size() + 2 * columns.iter().map(BuildColumn::held_bytes).sum::<usize>())
            && let Some(order) = members.order_for_reading(&mut index, rows)
        {
            spec.rules.record(Rule::BuildSideReordering);
            bounds.iter_mut().for_each(|bounds| bounds.are_members_in_place = true);
            columns = columns.into_iter().map(|column| column.reordered(&order)).collect::<Result<_>>()?;
        }
        let matched: Vec<_> = (0..if spec.tracks_build_rows() { rows } else { 0 }).map(|_| false.into()).collect();
        let is_payload = |key: &ArrayRef| columns.iter().filter_map(BuildColumn::plain).any(|it| Arc::ptr_eq(it, key));
        let key_bytes: usize = keys.iter().filter(|key| !is_payload(key)).map(|key| key.get_buffer_memory_size()).sum();
        let column_bytes: usize = columns.iter().map(BuildColumn::held_bytes).sum();
        held.require(key_bytes + column_bytes + index.bytes() + members.bytes() + matched.len() + residual_bytes)?;
        let widest_row = columns.iter().map(BuildColumn::widest_value).sum();
        Ok(Table { coding, index, members, bounds, arms, columns, keys, rows, widest_row, matched, _held: held })
    }
}

/// Frees each column's pieces before it copies the next, so that the rows are never held twice.
fn concatenate(batches: Vec<Batch>, columns: Vec<Collecting>, spec: &JoinSpec) -> Result<Vec<ArrayRef>> {
    let mut batches: Vec<_> = batches.into_iter().map(|batch| batch.into_columns().into_iter()).collect();
    let column = |(layout, column): (&model::Layout, Collecting)| {
        let pieces: Vec<ArrayRef> = batches.iter_mut().filter_map(Iterator::next).collect();
        if pieces.is_empty() {
            return Ok(new_empty_array(&layout.data_type()));
        }
        column.join(pieces)
    };
    spec.build.layouts.iter().zip(columns).map(column).collect()
}

/// Lists the rows by group. Group `g` is `rows[starts[g]..starts[g + 1]]` of the pair `(starts, rows)` that it returns.
pub fn members_by_group(group_of: &[u32], groups: usize) -> (Vec<u32>, Vec<u32>) {
    let members = || group_of.iter().zip(0u32..).filter(|(group, _)| **group != NONE);
    // A counting sort. Each group's start is kept one place on, where filling the group turns it into the next's.
    let mut starts = vec![0; groups + 2];
    members().for_each(|(&group, _)| starts[group as usize + 2] += 1);
    (2..starts.len()).for_each(|group| starts[group] += starts[group - 1]);
    let mut rows = vec![0; starts[groups + 1] as usize];
    for (&group, row) in members() {
        let place = &mut starts[group as usize + 1];
        rows[*place as usize] = row;
        *place += 1;
    }
    (starts, rows)
}

impl Members {
    fn new(group_of: &[u32], groups: usize, one_is_enough: bool) -> Self {
        let members = || group_of.iter().zip(0u32..).filter(|(group, _)| **group != NONE);
        let is_in_place = |(&group, row): (&u32, u32)| (group == row) | (group == NONE);
        if group_of.iter().zip(0..).fold(true, |all, member| all & is_in_place(member)) {
            return Members::Identity;
        }
        if one_is_enough || members().count() == groups {
            let mut rows = vec![0; groups];
            members().for_each(|(&group, row)| rows[group as usize] = row);
            return Members::One(rows);
        }
        let (starts, rows) = members_by_group(group_of, groups);
        Members::Many { starts, rows }
    }

    /// An order for the table's rows in which a match is found with fewer cache misses. The index and the members are
    /// changed to suit it.
    fn order_for_reading(&mut self, index: &mut Index, rows: usize) -> Option<UInt32Array> {
        let order = match self {
            Members::Identity => index.number_by_code(rows)?,
            Members::One(rows) => {
                let order = std::mem::take(rows);
                *self = Members::Identity;
                order
            }
            Members::Many { rows, .. } => std::mem::replace(rows, (0..rows.len() as u32).collect()),
        };
        Some(order.into())
    }

    pub fn bytes(&self) -> usize {
        match self {
            Members::Identity => 0,
            Members::One(rows) => size_of_val(rows.as_slice()),
            Members::Many { starts, rows } => size_of_val(starts.as_slice()) + size_of_val(rows.as_slice()),
        }
    }

    /// Replaces each group by one of its rows.
    pub fn pick_one(&self, groups: &mut [u32]) {
        let groups = groups.iter_mut();
        // Looking beyond the end gives `NONE` again, with no branch to mispredict.
        let look_up = |entries: &[u32], at: u32| *entries.get(at as usize).unwrap_or(&NONE);
        match self {
            Members::Identity => {}
            Members::One(rows) => groups.for_each(|group| *group = look_up(rows, *group)),
            Members::Many { starts, rows } => groups.for_each(|group| *group = look_up(rows, look_up(starts, *group))),
        }
    }

    fn mixes_keys(&self, mut group_of: Vec<u32>, keys: &[ArrayRef]) -> bool {
        if matches!(self, Members::Identity) {
            return false;
        }
        self.pick_one(&mut group_of);
        group_of
            .iter_mut()
            .zip(0..)
            .filter(|(partner, row)| **partner == *row)
            .for_each(|(partner, _)| *partner = NONE);
        let paired = |partners: &[u32]| partners.iter().filter(|partner| **partner != NONE).count();
        let before = paired(&group_of);
        keys::drop_unequal(keys, keys, &mut group_of);
        paired(&group_of) < before
    }
}

impl Table {
    pub fn of_key_set(set: KeySet, held: Reservation) -> Self {
        let rows = usize::from(!set.is_empty());
        let (coding, index) = set.into_index();
        Self::of_exact_codes(coding, index, Members::Identity, Vec::new(), rows, held)
    }

    /// For keys that are packed and not hashed, in a join that does not track which build rows have matched.
    pub fn of_exact_codes(
        coding: Coding,
        index: Index,
        members: Members,
        columns: Vec<BuildColumn>,
        rows: usize,
        held: Reservation,
    ) -> Self {
        let widest_row = columns.iter().map(BuildColumn::widest_value).sum();
        let keys = Vec::new();
        let matched = Vec::new();
        Self { coding, index, members, bounds: None, arms: None, columns, keys, rows, widest_row, matched, _held: held }
    }

    /// Has each match confirmed by these keys, which have a value for each row.
    pub fn confirming(self, keys: Vec<ArrayRef>) -> Self {
        Self { keys, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// No less than what a row's payload takes when it is flat.
    pub fn row_bytes(&self, row: u32) -> usize {
        self.columns.iter().map(|column| column.value_bytes(row as usize)).sum()
    }

    /// The group of each row of an arranged probe batch, or [`NONE`]. `codes` is scratch space.
    pub fn find(
        &self,
        spec: &JoinSpec,
        batch: &Batch,
        codes: &mut Vec<u64>,
        known: &mut KnownValues,
    ) -> Result<Vec<u32>> {
        let keys = spec.probe.keys_of(batch);
        if let [key] = &keys[..]
            && let Some(text) = TextDictionary::of(key)
            && let Some(groups) = known
                .groups_of(text, spec, |text| self.find_keys(spec, std::slice::from_ref(text), text.len(), codes))?
        {
            return Ok(groups);
        }
        Ok(self.find_keys(spec, &keys, batch.rows(), codes))
    }

    fn find_keys(&self, spec: &JoinSpec, keys: &[ArrayRef], rows: usize, codes: &mut Vec<u64>) -> Vec<u32> {
        let mut groups = Vec::with_capacity(rows);
        self.coding.find(&self.index, keys, &spec.nulls_equal, rows, codes, &mut groups);
        if self.keys.is_empty() {
            return groups;
        }
        let mut partners = groups.clone();
        self.members.pick_one(&mut partners);
        keys::drop_unequal(keys, &self.keys, &mut partners);
        groups.iter_mut().zip(partners).for_each(|(group, row)| *group = if row == NONE { NONE } else { *group });
        groups
    }
}
