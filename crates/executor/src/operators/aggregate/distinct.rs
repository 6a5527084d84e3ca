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
use model::{Batch, Result};

use super::Aggregation;
use super::accumulator::{Accumulators, GroupIds, Membership};
use super::key_rows::Comparable;
use super::table::{AggregateSpec, Call, LEAST_TABLE_BYTES, Table};
use crate::operator::Setup;
use crate::rowset::key::hash_into;
use crate::rowset::{may_hold, mix, prefetch};

/// More rows than this would make the last step too long for one call.
const MOST_ROWS: usize = 512 << 10;
/// A row's group, hash and slots in a set.
const SCRATCH_BYTES: usize = 28;
/// The state and the result of one DISTINCT call for one group.
const RESULT_BYTES: usize = 80;
const LOOKAHEAD: usize = 16;
const VACANT: u32 = u32::MAX;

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
        let group_ids = GroupIds { ids: Membership::Each(&ids), rows: ids.len(), groups: self.groups() };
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
fn first_in_their_groups(values: &ArrayRef, ids: &[u32]) -> Result<BooleanBuffer> {
    let mut hashes: Vec<u64> = ids.iter().map(|&id| mix(id.into())).collect();
    hash_into(values, &mut hashes)?;
    let values = Comparable::new(values);
    // A slot holds the number of a row.
    let mut slots = vec![VACANT; (2 * ids.len()).next_power_of_two()];
    let mask = slots.len() - 1;
    Ok(BooleanBuffer::collect_bool(ids.len(), |row| {
        if let Some(&later) = hashes.get(row + LOOKAHEAD) {
            prefetch(&slots, later as usize & mask);
        }
        if values.is_null(row) {
            return false;
        }
        let mut slot = hashes[row] as usize & mask;
        while slots[slot] != VACANT {
            let earlier = slots[slot] as usize;
            if ids[earlier] == ids[row] && values.equals(earlier, &values, row) {
                return false;
            }
            slot = (slot + 1) & mask;
        }
        slots[slot] = row as u32;
        true
    }))
}
