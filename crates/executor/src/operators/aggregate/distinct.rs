//! Computes the DISTINCT counts and sums of one bucket by hashing, beside any plain folds.
//!
//! As rows come, a [`Table`] finds their groups and computes the plain folds, and the rows are kept. At the end, each
//! DISTINCT argument in turn gets a hash set of row numbers, which picks out the rows whose value is new to their group.
//! So only one set is in the cache at a time, and it holds no values of its own.
//!
//! Such results cannot be combined, so nothing can be output early. If a bucket outgrows its memory, its rows are
//! [given back](DistinctTable::into_rows), to be divided further or sorted.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use expr::{Aggregate, AggregateFunction};
use memory::Reservation;
use model::batch::{concat, flat_bytes};
use model::copying::positions_of;
use model::{Batch, Result};

use super::Aggregation;
use super::accumulator::{Accumulators, GroupIds};
use super::key_rows::Comparable;
use super::table::{AggregateSpec, Call, LEAST_TABLE_BYTES, Table};
use crate::operator::Setup;
use crate::rowset::key::{hash_into, nulls_of};
use crate::rowset::{may_hold, mix};

/// More rows than this would make the last step too long for one call.
const MOST_ROWS: usize = 512 << 10;
/// A row's group and hash, and its places in the slots and lists of a set.
const SCRATCH_BYTES: usize = 40;
/// The state and the result of one DISTINCT call for one group.
const RESULT_BYTES: usize = 80;

pub struct DistinctTable {
    aggregation: Arc<Aggregation>,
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

/// Whether a [`DistinctTable`] can compute this aggregate.
pub fn can_hash(aggregate: &Aggregate) -> bool {
    let is_count_or_sum = matches!(aggregate.function, AggregateFunction::Count | AggregateFunction::Sum);
    let is_plain = aggregate.args.len() == 1 && !aggregate.is_ordered_float_sum();
    aggregate.is_decomposable() || is_count_or_sum && is_plain
}

impl DistinctTable {
    pub fn new(aggregation: Arc<Aggregation>, setup: &Setup) -> Result<Self> {
        let (distinct_calls, calls): (Vec<_>, _) = aggregation.spec.calls.iter().partition(|call| call.distinct);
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
        Ok(self.ids.len() <= MOST_ROWS && may_hold(&mut self.reservation, bytes, LEAST_TABLE_BYTES)?)
    }

    /// Returns the finished groups, and leaves the table ready for another bucket. They stay on its account until then.
    pub fn drain(&mut self) -> Result<VecDeque<Batch>> {
        self.rows.clear();
        self.row_bytes = 0;
        let ids = std::mem::take(&mut self.ids);
        if ids.is_empty() {
            return Ok(VecDeque::new());
        }
        let group_ids = GroupIds { ids: Some(&ids), rows: ids.len(), groups: self.groups() };
        let mut accumulators =
            Accumulators::new(&self.distinct_calls.iter().map(|call| call.signature).collect::<Vec<_>>())?;
        for (index, arguments) in self.arguments.iter_mut().enumerate() {
            let values = concat(&std::mem::take(arguments))?;
            accumulators.update(index, group_ids, Some(&values), Some(&first_in_their_groups(&values, &ids)?));
        }
        let results = Batch::new(accumulators.finish(group_ids.groups)?, group_ids.groups);

        let Aggregation { spec, outputs, .. } = &*self.aggregation;
        let mut done = 0;
        let complete = |plain: Batch| {
            let rows = plain.rows();
            let mut distinct = results.slice(done, rows).into_columns().into_iter();
            let mut plain = plain.into_columns().into_iter();
            done += rows;
            let are_distinct = spec.keys.iter().map(|_| false).chain(spec.calls.iter().map(|call| call.distinct));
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

/// Which rows are the first of their group to have their value. No NULL is.
///
/// Probing would mispredict a branch for most rows, so this goes in rounds instead. Each slot is won by the first row that
/// hashes to it. A row that equals the winner of its slot is a duplicate, and the other losers go on to the next round.
/// Equal rows always share a slot, so they are settled in the same round, and the first of them is the one that wins.
fn first_in_their_groups(values: &ArrayRef, ids: &[u32]) -> Result<BooleanBuffer> {
    let mut hashes: Vec<u64> = ids.iter().map(|&id| mix(id.into())).collect();
    hash_into(values, &mut hashes)?;
    let mut unsettled =
        nulls_of(values).map_or_else(|| (0..ids.len() as u32).collect(), |nulls| positions_of(nulls.inner()));
    let values = Comparable::new(values);
    let mut is_first = vec![false; ids.len()];
    let mut slots = Vec::new();
    let mut losers = Vec::new();
    for round in 0.. {
        if unsettled.is_empty() {
            break;
        }
        slots.resize((2 * unsettled.len()).next_power_of_two(), 0);
        let mask = slots.len() - 1;
        let slot_of = |row: u32| mix(hashes[row as usize] ^ round) as usize & mask;
        unsettled.iter().rev().for_each(|&row| slots[slot_of(row)] = row);

        losers.resize(unsettled.len(), (0, 0));
        let mut count = 0;
        for &row in &unsettled {
            let winner = slots[slot_of(row)];
            is_first[row as usize] = winner == row;
            losers[count] = (row, winner);
            count += usize::from(winner != row);
        }
        losers.truncate(count);

        let mut count = 0;
        for &(row, winner) in &losers {
            let is_duplicate =
                (ids[row as usize] == ids[winner as usize]) & values.equals(row as usize, &values, winner as usize);
            unsettled[count] = row;
            count += usize::from(!is_duplicate);
        }
        unsettled.truncate(count);
    }
    Ok(BooleanBuffer::from(&is_first[..]))
}
