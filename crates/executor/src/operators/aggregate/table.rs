//! Groups with their aggregates, in memory.
//!
//! A table's output is a batch like any other: the keys, and then the results. Another table can combine such
//! batches, so states never have to be written out in a form of their own, whether to a file or to a motion.

use std::collections::VecDeque;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use memory::{Account, Reservation};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Layout, Result};

use super::accumulator::{Accumulator, GroupIds, accumulator};
use super::coder::is_reversible;
use super::fold::Signature;
use super::groups::Groups;
use crate::operator::Setup;
use crate::rowset::{block, may_hold};

/// What a table may hold even if it is lent nothing.
pub const LEAST_TABLE_BYTES: usize = 384 << 10;
/// Text offsets have 31 bits, and a table this large has long since left the cache.
const MOST_TABLE_BYTES: usize = 256 << 20;

/// An aggregate, and where its inputs are in a batch.
#[derive(Clone, Copy)]
pub struct Call {
    pub signature: Signature,
    pub argument: Option<usize>,
    pub filter: Option<usize>,
}

/// What a table computes. Its input's first columns are the keys.
#[derive(Clone)]
pub struct AggregateSpec {
    pub keys: Vec<Layout>,
    pub calls: Vec<Call>,
}

impl AggregateSpec {
    /// The shape that takes this one's output, and combines the rows of each group.
    pub fn combining(&self) -> AggregateSpec {
        let call = |(call, position): (&Call, usize)| Call {
            signature: call.signature.combining(),
            argument: Some(position),
            filter: None,
        };
        AggregateSpec { keys: self.keys.clone(), calls: self.calls.iter().zip(self.keys.len()..).map(call).collect() }
    }
}

pub struct Table {
    keys: usize,
    groups: Groups,
    aggregates: Vec<(Call, Box<dyn Accumulator>)>,
    /// For each key that cannot be rebuilt from its codes, its position, and a value from each group.
    originals: Vec<(usize, Box<dyn Accumulator>)>,
    /// The group of each row of the last batch.
    ids: Vec<u32>,
    memory: Account,
    reservation: Reservation,
    /// What it may hold even if it is lent nothing.
    floor: usize,
    is_short_of_memory: bool,
}

impl Table {
    pub fn new(spec: &AggregateSpec, setup: &Setup) -> Result<Self> {
        let aggregates = spec.calls.iter().map(|&call| Ok((call, accumulator(call.signature)?)));
        let originals = spec.keys.iter().enumerate().filter(|&(_, &layout)| !is_reversible(layout));
        let originals = originals.map(|(key, &layout)| Ok((key, accumulator(Signature::any_value(layout))?)));
        Ok(Self {
            keys: spec.keys.len(),
            groups: Groups::new(&spec.keys, setup),
            aggregates: aggregates.collect::<Result<_>>()?,
            originals: originals.collect::<Result<_>>()?,
            ids: Vec::new(),
            memory: setup.memory.clone(),
            reservation: setup.memory.reservation(),
            floor: LEAST_TABLE_BYTES,
            is_short_of_memory: false,
        })
    }

    pub fn sure_of(self, floor: usize) -> Self {
        Self { floor, ..self }
    }

    pub fn groups(&self) -> usize {
        if self.keys == 0 { 1 } else { self.groups.count() }
    }

    /// The group of each row of the last batch, if there are keys.
    pub fn ids(&self) -> &[u32] {
        &self.ids
    }

    /// How many rows of the last batch belong to these groups.
    pub fn rows_in(&self, groups: Range<usize>) -> usize {
        let groups = groups.start as u32..groups.end as u32;
        self.ids.iter().filter(|id| groups.contains(id)).count()
    }

    /// Cuts a batch into pieces that each add a bounded amount to the table, even if every row is a new group.
    pub fn pieces(&self, batch: &Batch) -> Vec<Batch> {
        let copies_strings =
            self.aggregates.iter().any(|(call, _)| matches!(call.signature.result, Layout::Text | Layout::Bytes));
        let pieces = if copies_strings { block::pieces(batch, BATCH_BYTES) } else { vec![batch.clone()] };
        let most = (BATCH_BYTES / self.bytes_per_group().max(1)).clamp(256, 2 * BATCH_ROWS);
        let cut = |piece: Batch| {
            (0..piece.rows()).step_by(most).map(move |start| piece.slice(start, most.min(piece.rows() - start)))
        };
        pieces.into_iter().flat_map(cut).collect()
    }

    /// Adds one of the [`Table::pieces`].
    pub fn update(&mut self, batch: &Batch) -> Result<()> {
        if self.keys > 0 {
            self.groups.assign(&batch.columns()[..self.keys], &mut self.ids)?;
        }
        let groups = self.groups();
        let group_ids = GroupIds { ids: (groups > 1).then_some(&self.ids), rows: batch.rows(), groups };
        for (key, original) in &mut self.originals {
            original.update(group_ids, Some(batch.column(*key)), None);
        }
        update_all(&mut self.aggregates, group_ids, batch);
        Ok(())
    }

    /// Tries to reserve the table's memory, given that `sharers` tables divide the query's share. If this returns
    /// false, the caller must [drain](Table::drain) the table now.
    pub fn may_keep(&mut self, sharers: usize) -> Result<bool> {
        let bytes = self.held_bytes();
        // Draining a single group frees nothing for long.
        let floor = if self.groups() <= 1 { bytes } else { self.floor };
        let fits = bytes <= floor || bytes <= MOST_TABLE_BYTES.min(self.memory.share() / sharers);
        self.is_short_of_memory = !(fits && may_hold(&mut self.reservation, bytes, floor)?);
        Ok(!self.is_short_of_memory)
    }

    /// About how many groups like those that it has it could keep, as one of `sharers`.
    pub fn groups_that_would_fit(&self, sharers: usize) -> usize {
        self.memory.share() / sharers / (self.held_bytes() / self.groups().max(1)).max(1)
    }

    /// Accounts for a table that cannot be drained.
    pub fn must_keep(&mut self) -> Result<()> {
        self.reservation.require(self.held_bytes())
    }

    /// Takes the groups out, and leaves the table empty. They stay on its account until it is next accounted for.
    pub fn drain(&mut self) -> Result<VecDeque<Batch>> {
        let groups = self.groups();
        let mut columns = self.groups.finish()?;
        self.groups.expected = if self.is_short_of_memory { groups / 2 } else { groups };
        for (key, original) in &mut self.originals {
            columns[*key] = Some(original.finish(groups)?);
        }
        let keys = columns.into_iter().flatten().map(Ok);
        let results = self.aggregates.iter_mut().map(|(_, accumulator)| accumulator.finish(groups));
        let all = Batch::new(keys.chain(results).collect::<Result<_>>()?, groups);
        Ok(block::pieces(&all, BATCH_BYTES / 2).into())
    }

    /// What an empty table would give for this batch if no two rows had the same keys.
    pub fn bypass(&mut self, batch: &Batch) -> Result<Batch> {
        let rows = batch.rows();
        self.ids.clear();
        self.ids.extend(0..rows as u32);
        update_all(&mut self.aggregates, GroupIds { ids: Some(&self.ids), rows, groups: rows }, batch);
        let keys = batch.columns()[..self.keys].iter().cloned().map(Ok);
        let results = self.aggregates.iter_mut().map(|(_, accumulator)| accumulator.finish(rows));
        Ok(Batch::new(keys.chain(results).collect::<Result<_>>()?, rows))
    }

    fn accumulators(&self) -> impl Iterator<Item = &dyn Accumulator> {
        let aggregates = self.aggregates.iter().map(|(_, accumulator)| &**accumulator);
        aggregates.chain(self.originals.iter().map(|(_, original)| &**original))
    }

    fn bytes_per_group(&self) -> usize {
        self.accumulators().map(Accumulator::bytes_per_group).sum()
    }

    /// States count twice: a vector doubles as it grows, and is copied as it is finished.
    fn held_bytes(&self) -> usize {
        let heap: usize = self.accumulators().map(Accumulator::heap_bytes).sum();
        (self.groups.held_bytes() + 2 * (self.bytes_per_group() * self.groups() + heap)).next_multiple_of(16 << 10)
    }
}

fn update_all(aggregates: &mut [(Call, Box<dyn Accumulator>)], group_ids: GroupIds, batch: &Batch) {
    for (call, accumulator) in aggregates {
        let filter = call.filter.map(|filter| true_rows(batch.column(filter)));
        accumulator.update(group_ids, call.argument.map(|argument| batch.column(argument)), filter.as_ref());
    }
}

pub fn true_rows(booleans: &ArrayRef) -> BooleanBuffer {
    let values = booleans.as_boolean().values();
    booleans.nulls().map_or_else(|| values.clone(), |nulls| values & nulls.inner())
}
