//! Computes the DISTINCT counts and sums of one bucket by hashing, and its [percentiles](super::selection), beside any plain folds.
//!
//! As rows come, a [`Table`] finds their groups and computes the plain folds, and the rows are kept. At the end, each
//! DISTINCT argument in turn gets a hash set, which picks out the rows whose value is new to their group. So only one set
//! is in the cache at a time. A set is a [`TagTable`], with a tag for each group and value.
//!
//! Such results cannot be combined, so nothing can be output early. If a bucket outgrows its memory, its rows are
//! [given back](DistinctTable::into_rows), to be divided further or sorted.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use expr::{Aggregate, AggregateFunction};
use memory::Reservation;
use model::batch::{BATCH_ROWS, concat, flat_bytes};
use model::copying::look_up;
use model::masks::{self, mask_of};
use model::{Batch, Layout, Result, Rule};

use super::Aggregation;
use super::accumulator::{Accumulators, GroupIds, Membership};
use super::selection::GroupedValues;
use super::table::{AggregateSpec, Call, MIN_TABLE_BYTES, Table};
use crate::operator::Setup;
use crate::rowset::key::{bits_for, fill_nulls, first_valid, key_words, nulls_of, range_of};
use crate::rowset::may_hold;
use crate::rowset::tag_table::{TAG_BITS, TagTable, tag_of_hash};
use crate::rowset::tags::Tags;

/// More rows than this would make the last step too long for one call.
const MAX_ROWS: usize = 512 << 10;
/// A row's group, its value's tag and its own, and its slots in a set.
const SCRATCH_BYTES: usize = 64;
/// The state and the result of one DISTINCT call for one group.
const RESULT_BYTES: usize = 80;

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
        let mut table = TagTable::expecting(tags.len());
        let mut is_first = vec![false; tags.len()];
        let mut numbers = Vec::new();
        for (tags, is_first) in tags.chunks(BATCH_ROWS).zip(is_first.chunks_mut(BATCH_ROWS)) {
            numbers.clear();
            table.number(tags, &mut numbers).into_iter().for_each(|row| is_first[row as usize] = true);
        }
        return mask_of(&is_first, |is_first| is_first);
    }
    let values = Tags::of(values);
    let mut tags = Tags::hash(&values);
    for (tag, &id) in tags.iter_mut().zip(ids) {
        *tag = tag_of_hash(*tag ^ u64::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c15));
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
    let mut table = TagTable::default();
    let mut numbers = Vec::new();
    let mut firsts = table.number(tags, &mut numbers);
    let earlier = look_up(&firsts, &numbers, |first| first);
    let mut is_first = vec![false; tags.len()];
    for (row, earlier) in earlier.into_iter().enumerate() {
        let is_same = |earlier: u32| {
            (ids[earlier as usize] == ids[row]) & values.iter().all(|values| values.are_equal(earlier as usize, row))
        };
        is_first[row] = earlier as usize == row;
        if !is_same(earlier)
            && table.find_or_add(tags[row], |number| is_same(firsts[number as usize])) as usize == firsts.len()
        {
            firsts.push(row as u32);
            is_first[row] = true;
        }
    }
    mask_of(&is_first, |is_first| is_first)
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
        for far in [9, 1 << 35, 1 << 36, 1 << 37, i64::MAX] {
            let values = [None, Some(-3), None, Some(far), Some(-3), Some(-3), Some(far)];
            let firsts =
                first_in_their_groups(&(Arc::new(Int64Array::from(values.to_vec())) as _), &[0, 0, 1, 0, 1, 0, 0]);
            assert_eq!(firsts.set_indices().filter(|&row| values[row].is_some()).collect::<Vec<_>>(), [1, 3, 4]);
        }
    }
}
