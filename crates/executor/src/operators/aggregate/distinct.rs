//! Computes the DISTINCT counts and sums of one bucket by hashing, and its [percentiles](super::selection), beside any plain folds.
//!
//! As rows come, a [`Table`] finds their groups and computes the plain folds, and the rows are kept. At the end, each
//! DISTINCT argument in turn gets a hash set, which picks out the rows whose value is new to their group. So only one set
//! is in the cache at a time. Its entries are single words: a row's number, and a *tag* for its group and value.
//!
//! Such results cannot be combined, so nothing can be output early. If a bucket outgrows its memory, its rows are
//! [given back](DistinctTable::into_rows), to be divided further or sorted.

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use expr::{Aggregate, AggregateFunction};
use memory::Reservation;
use model::batch::{concat, flat_bytes};
use model::copying::positions_of;
use model::masks::{self, mask_of};
use model::{Batch, Layout, Result, Rule};

use super::Aggregation;
use super::accumulator::{Accumulators, GroupIds, Membership};
use super::selection::GroupedValues;
use super::table::{AggregateSpec, Call, MIN_TABLE_BYTES, Table};
use crate::operator::Setup;
use crate::rowset::key::{bits_for, fill_nulls, first_valid, key_words, nulls_of, range_of};
use crate::rowset::tags::Tags;
use crate::rowset::{may_hold, prefetch};

/// More rows than this would make the last step too long for one call.
const MAX_ROWS: usize = 512 << 10;
/// A row's group, its value's tag and its own, and its slots in a set.
const SCRATCH_BYTES: usize = 64;
/// The state and the result of one DISTINCT call for one group.
const RESULT_BYTES: usize = 80;
const LOOKAHEAD: usize = 16;
/// An entry of a set has a row's number in so many bits, beneath its tag. No row's number has them all set.
const ROW_BITS: u32 = MAX_ROWS.ilog2() + 1;
const TAG_BITS: u32 = u64::BITS - ROW_BITS;
const VACANT: u64 = u64::MAX;

pub struct DistinctTable {
    aggregation: Arc<Aggregation>,
    /// The percentiles are among them.
    distinct_calls: Vec<Call>,
    table: Table,
    rows: Vec<Batch>,
    /// The group of each of the rows.
    ids: Vec<u32>,
    /// For each DISTINCT call, its argument in each piece of the rows.
    arguments: Vec<Vec<ArrayRef>>,
    /// What the rows and their arguments hold, and what the last step will need for them.
    row_bytes: usize,
    reservation: Reservation,
    sharers: usize,
}

/// The rule by which a [`DistinctTable`] can compute an aggregate that is not decomposable, if there is one.
pub fn rule_for(aggregate: &Aggregate) -> Option<Rule> {
    let is_count_or_sum = matches!(aggregate.function, AggregateFunction::Count | AggregateFunction::Sum);
    if is_count_or_sum && aggregate.args.len() == 1 && !aggregate.is_ordered_float_sum() {
        return Some(Rule::HashDistinctAggregation);
    }
    aggregate.selectable_fraction().map(|_| Rule::PercentileSelection)
}

impl DistinctTable {
    pub fn new(aggregation: Arc<Aggregation>, setup: &Setup) -> Result<Self> {
        let (distinct_calls, calls): (Vec<_>, _) =
            aggregation.spec.calls.iter().partition(|call| call.needs_whole_groups());
        Ok(Self {
            table: Table::new(&AggregateSpec { keys: aggregation.spec.keys.clone(), calls }, setup)?,
            aggregation,
            rows: Vec::new(),
            ids: Vec::new(),
            arguments: vec![Vec::new(); distinct_calls.len()],
            distinct_calls,
            row_bytes: 0,
            reservation: setup.memory.reservation(),
            sharers: setup.workers + 1,
        })
    }

    pub fn groups(&self) -> usize {
        self.table.groups()
    }

    /// Adds rows, and returns whether everything still fits. If it does not, the table is of no more use.
    pub fn push(&mut self, batch: Batch) -> Result<bool> {
        self.rows.push(batch.clone());
        self.row_bytes += batch.held_bytes() + SCRATCH_BYTES * batch.rows();
        let aggregation = self.aggregation.clone();
        let mut fits = true;
        aggregation.projection.apply_in_pieces(batch.clone(), |rows| {
            fits = fits && self.add(&rows, &batch)?;
            Ok(())
        })?;
        Ok(fits)
    }

    /// Adds rows that were projected from `source`.
    fn add(&mut self, rows: &Batch, source: &Batch) -> Result<bool> {
        let mut widest = 0;
        for (call, arguments) in self.distinct_calls.iter().zip(&mut self.arguments) {
            let argument = rows.column(call.argument.expect("DISTINCT needs an argument"));
            if !source.columns().iter().any(|column| Arc::ptr_eq(column, argument)) {
                self.row_bytes += argument.get_array_memory_size();
            }
            widest = widest.max(flat_bytes(argument));
            arguments.push(argument.clone());
        }
        // One argument at a time is joined into an array, and then made comparable.
        self.row_bytes += 2 * widest;
        for piece in self.table.pieces(rows) {
            self.table.update(&piece)?;
            self.ids.extend(self.table.ids());
            if !self.table.may_keep(self.sharers)? {
                return Ok(false);
            }
        }
        let bytes = self.row_bytes + RESULT_BYTES * self.distinct_calls.len() * self.groups();
        Ok(self.ids.len() <= MAX_ROWS && may_hold(&mut self.reservation, bytes, MIN_TABLE_BYTES)?)
    }

    /// Returns the finished groups, and leaves the table ready for another bucket. They stay on its account until then.
    pub fn drain(&mut self) -> Result<VecDeque<Batch>> {
        self.rows.clear();
        self.row_bytes = 0;
        let ids = std::mem::take(&mut self.ids);
        if ids.is_empty() {
            return Ok(VecDeque::new());
        }
        let group_ids = GroupIds { ids: Membership::Each(&ids), rows: ids.len(), groups: self.groups() };
        let mut results = Vec::new();
        // Percentiles of one value tend to be neighbours, and then share its arrangement.
        let mut arranged: Option<(Option<usize>, GroupedValues)> = None;
        for (call, arguments) in self.distinct_calls.iter().zip(&mut self.arguments) {
            let arguments = std::mem::take(arguments);
            arranged.take_if(|(argument, _)| *argument != call.argument || call.distinct);
            if let Some(percentile) = call.percentile {
                let (_, values) = match &mut arranged {
                    Some(arranged) => arranged,
                    none => {
                        none.insert((call.argument, GroupedValues::new(&concat(&arguments)?, &ids, group_ids.groups)))
                    }
                };
                results.push(values.select(percentile)?);
                continue;
            }
            let values = concat(&{ arguments })?;
            let mut accumulator = Accumulators::new(&[call.signature])?;
            accumulator.update(0, group_ids, Some(&values), Some(&first_in_their_groups(&values, &ids)));
            results.extend(accumulator.finish(group_ids.groups)?);
        }
        let results = Batch::new(results, group_ids.groups);

        let Aggregation { spec, outputs, .. } = &*self.aggregation;
        let mut done = 0;
        let complete = |plain: Batch| {
            let rows = plain.rows();
            let mut distinct = results.slice(done, rows).into_columns().into_iter();
            let mut plain = plain.into_columns().into_iter();
            done += rows;
            let are_distinct = spec.keys.iter().map(|_| false).chain(spec.calls.iter().map(Call::needs_whole_groups));
            let columns =
                are_distinct.filter_map(|is_distinct| if is_distinct { distinct.next() } else { plain.next() });
            Batch::new(columns.collect(), rows).project(outputs)
        };
        Ok(self.table.drain()?.into_iter().map(complete).collect())
    }

    /// The rows that were pushed since the last drain, and the reservation that pays for them.
    pub fn into_rows(mut self) -> Result<(Vec<Batch>, Reservation)> {
        let bytes = self.rows.iter().map(Batch::held_bytes).sum::<usize>();
        self.reservation.require(bytes.min(self.reservation.size()))?;
        Ok((self.rows, self.reservation))
    }
}

/// Which rows are the first of their group to have their value. What it says of a NULL means nothing.
fn first_in_their_groups(values: &ArrayRef, ids: &[u32]) -> BooleanBuffer {
    if let Some(tags) = exact_tags(values, ids) {
        return mask_of(&distances_to_first(&tags), |distance| distance == 0);
    }
    let values = Tags::of(values);
    let mut tags = Tags::hash(&values);
    for (tag, &id) in tags.iter_mut().zip(ids) {
        *tag = (*tag ^ u64::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c15)) >> ROW_BITS;
    }
    first_by_hashed_tags(&values, ids, &tags)
}

/// Tags that are equal only if their rows' groups and values are, if the values are integers with a short range.
fn exact_tags(values: &ArrayRef, ids: &[u32]) -> Option<Vec<u64>> {
    if !matches!(Layout::of(values), Layout::I16 | Layout::I32 | Layout::I64) {
        return None;
    }
    let nulls = nulls_of(values);
    let key_word = &key_words(values)[0];
    let key_word = fill_nulls(key_word, nulls, first_valid(key_word, nulls));
    let (least, greatest) = range_of(&key_word);
    // The id after the last is for the NULLs of all groups.
    let spare_id = ids.iter().fold(0, |greatest, &id| greatest.max(id)) + 1;
    let id_bits = bits_for(spare_id.into());
    if bits_for(greatest.abs_diff(least)) + id_bits > TAG_BITS {
        return None;
    }
    let tag = |(&value, &id): (&i64, &u32)| (value.wrapping_sub(least) as u64) << id_bits | u64::from(id);
    let mut tags: Vec<u64> = key_word.iter().zip(ids).map(tag).collect();
    masks::fill_nulls(&mut tags, nulls, spare_id.into());
    Some(tags)
}

fn first_by_hashed_tags(values: &[Tags], ids: &[u32], tags: &[u64]) -> BooleanBuffer {
    let mut distances = distances_to_first(tags);
    for row in positions_of(&mask_of(&distances, |distance| distance > 0)) {
        let row = row as usize;
        let is_same =
            |earlier: usize| (ids[earlier] == ids[row]) & values.iter().all(|values| values.are_equal(earlier, row));
        let first = row - distances[row] as usize;
        // The search is needed only if two hashes collide, as they do in about one large bucket in a thousand.
        if !is_same(first) && !(first..row).any(|earlier| tags[earlier] == tags[row] && is_same(earlier)) {
            distances[row] = 0;
        }
    }
    mask_of(&distances, |distance| distance == 0)
}

/// For each row, how far back the first row with the same tag is.
fn distances_to_first(tags: &[u64]) -> Vec<u32> {
    assert!(tags.len() <= MAX_ROWS, "a row's number must fit beneath its tag");
    let slot_bits = (2 * tags.len()).next_power_of_two().ilog2();
    let mask = (1 << slot_bits) - 1;
    let mut slots = vec![VACANT; mask + 1];
    let slots = &mut slots[..=mask];
    let home = |&tag: &u64| ((tag ^ tag >> 21).wrapping_mul(0xd6e8_feb8_6659_fd93) >> (u64::BITS - slot_bits)) as u32;
    let homes: Vec<u32> = tags.iter().map(home).chain([0; LOOKAHEAD]).collect();
    let rows = tags.iter().zip(&homes).zip(&homes[LOOKAHEAD..]).enumerate();
    let distance = move |(row, ((&tag, &home), &ahead)): (usize, ((&u64, &u32), &u32))| {
        prefetch(slots, ahead as usize);
        // A vacant slot reads as the row's own entry, so only a collision takes a branch.
        let own = tag << ROW_BITS | row as u64;
        let mut slot = home as usize;
        loop {
            let entry = &mut slots[slot & mask];
            let first = select_unpredictable(*entry == VACANT, own, *entry);
            if first >> ROW_BITS == tag {
                *entry = first;
                return (own - first) as u32;
            }
            slot += 1;
        }
    };
    rows.map(distance).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringArray};

    use super::*;

    #[test]
    fn values_whose_tags_collide_are_still_told_apart() {
        let values: ArrayRef = Arc::new(StringArray::from(vec!["a", "b", "b", "a", "b", "c"]));
        let firsts = first_by_hashed_tags(&Tags::of(&values), &[0, 0, 0, 0, 1, 0], &[(1 << TAG_BITS) - 1; 6]);
        assert_eq!(firsts.set_indices().collect::<Vec<_>>(), [0, 1, 4, 5]);
    }

    #[test]
    fn a_null_hides_no_integer_whatever_their_range() {
        for far in [9, 1 << 41, 1 << 42, 1 << 43, i64::MAX] {
            let values = [None, Some(-3), None, Some(far), Some(-3), Some(-3), Some(far)];
            let firsts =
                first_in_their_groups(&(Arc::new(Int64Array::from(values.to_vec())) as _), &[0, 0, 1, 0, 1, 0, 0]);
            assert_eq!(firsts.set_indices().filter(|&row| values[row].is_some()).collect::<Vec<_>>(), [1, 3, 4]);
        }
    }
}
