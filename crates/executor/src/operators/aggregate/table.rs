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
use model::{Batch, Layout, Result, Rule, Rules, Value};

use super::accumulator::{Accumulators, GroupIds, Membership};
use super::coder::is_reversible;
use super::conditional::{self, GroupsWithConstant};
use super::fold::Signature;
use super::groups::{Groups, are_alike};
use super::selection::Percentile;
use crate::operator::{Footprint, Setup};
use crate::rowset::{block, may_hold};

/// What a table may hold even if it is lent nothing.
pub const MIN_TABLE_BYTES: usize = 384 << 10;
/// Text offsets have 31 bits, and a table this large has long since left the cache.
const MAX_TABLE_BYTES: usize = 256 << 20;

/// A key is no longer coded after a table that had this many groups, and in that key a string for every few of them.
const MIN_UNCODED_GROUPS: usize = 256;
/// Coding costs more for each group and less for each row, so it pays where groups have more rows than this.
const MAX_ROWS_PER_UNCODED_GROUP: usize = 6;

/// An aggregate, and where its inputs are in a batch.
#[derive(Clone, Copy)]
pub struct Call {
    pub signature: Signature,
    pub argument: Option<usize>,
    pub filter: Option<usize>,
    /// Whether each value counts once in its group. Such a call has no filter, and is not for a [`Table`].
    pub distinct: bool,
    /// Set if it is no fold, but a percentile of the argument. The same holds of such a call.
    pub percentile: Option<Percentile>,
    /// What the rows that the filter refuses [count as](conditional), if not as NULL. Only a [`Table`] heeds it.
    pub otherwise: Option<i128>,
}

impl Call {
    pub fn needs_whole_groups(&self) -> bool {
        self.distinct || self.percentile.is_some()
    }

    /// The values to fold, and the rows whose values count.
    fn inputs(&self, batch: &Batch) -> (Option<ArrayRef>, Option<BooleanBuffer>) {
        let values = self.argument.map(|argument| batch.column(argument).clone());
        match (values, self.filter.map(|filter| true_rows(batch.column(filter))), self.otherwise) {
            (Some(values), Some(taken), Some(constant)) => {
                (Some(conditional::or_else(&values, &taken, constant)), None)
            }
            (values, filter, _) => (values, filter),
        }
    }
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
            distinct: false,
            percentile: None,
            otherwise: None,
        };
        AggregateSpec { keys: self.keys.clone(), calls: self.calls.iter().zip(self.keys.len()..).map(call).collect() }
    }
}

pub struct Table {
    keys: usize,
    groups: Groups,
    /// The aggregates, and after them a call that picks a value from each group for each of `original_keys`.
    calls: Vec<Call>,
    accumulators: Accumulators,
    /// For each call.
    given: Vec<GroupsWithConstant>,
    /// The keys that cannot be rebuilt from their codes.
    original_keys: Vec<usize>,
    /// The group of each row of the last batch.
    ids: Vec<u32>,
    /// How many have been added since the last drain.
    rows: usize,
    /// What it held for all the rows that it has been drained of, and their number.
    drained_bytes: usize,
    drained_rows: usize,
    memory: Account,
    reservation: Reservation,
    /// What it may hold even if it is lent nothing.
    floor: usize,
    is_short_of_memory: bool,
    rules: Rules,
}

impl Table {
    pub const UNKNOWN_FOOTPRINT: Footprint = Footprint::Summary { bytes: 0, rows: 0 };

    pub fn new(spec: &AggregateSpec, setup: &Setup) -> Result<Self> {
        let original_keys: Vec<_> = (0..spec.keys.len()).filter(|&key| !is_reversible(spec.keys[key])).collect();
        let original = |&key: &usize| Call {
            signature: Signature::any_value(spec.keys[key]),
            argument: Some(key),
            filter: None,
            distinct: false,
            percentile: None,
            otherwise: None,
        };
        let calls: Vec<_> = spec.calls.iter().copied().chain(original_keys.iter().map(original)).collect();
        assert!(!calls.iter().any(Call::needs_whole_groups), "a table folds every value");
        Ok(Self {
            keys: spec.keys.len(),
            groups: Groups::new(&spec.keys, setup),
            accumulators: Accumulators::new(&calls.iter().map(|call| call.signature).collect::<Vec<_>>())?,
            given: vec![GroupsWithConstant::default(); calls.len()],
            calls,
            original_keys,
            rules: setup.context.rules.clone(),
            ids: Vec::new(),
            rows: 0,
            drained_bytes: 0,
            drained_rows: 0,
            memory: setup.memory.clone(),
            reservation: setup.memory.reservation(),
            floor: MIN_TABLE_BYTES,
            is_short_of_memory: false,
        })
    }

    pub fn sure_of(self, floor: usize) -> Self {
        Self { floor, ..self }
    }

    pub fn groups(&self) -> usize {
        if self.keys == 0 { 1 } else { self.groups.count() }
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::Summary { bytes: self.drained_bytes, rows: self.drained_rows }
    }

    /// How many have been added since the last drain.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Whether it has left its keys uncoded, and would code them after a drain.
    pub fn would_rather_code(&self) -> bool {
        self.groups.has_uncoded_keys() && self.has_large_groups()
    }

    fn has_large_groups(&self) -> bool {
        self.rows > MAX_ROWS_PER_UNCODED_GROUP * self.groups()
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
        let copies_strings = self
            .calls
            .iter()
            .any(|call| matches!(call.signature.result, Layout::Text | Layout::Bytes | Layout::Numeric));
        let pieces = if copies_strings { block::pieces(batch, BATCH_BYTES) } else { vec![batch.clone()] };
        let most = (BATCH_BYTES / self.accumulators.bytes_per_group().max(1)).clamp(256, 2 * BATCH_ROWS);
        let cut = |piece: Batch| {
            (0..piece.rows()).step_by(most).map(move |start| piece.slice(start, most.min(piece.rows() - start)))
        };
        pieces.into_iter().flat_map(cut).collect()
    }

    /// Adds one of the [`Table::pieces`].
    pub fn update(&mut self, batch: &Batch) -> Result<()> {
        let keys = &batch.columns()[..self.keys];
        self.rows += batch.rows();
        if !keys.is_empty() {
            self.groups.assign(keys, &mut self.ids)?;
        }
        let groups = self.groups();
        let ids = match groups {
            1 => Membership::One(0),
            _ if are_alike(&self.ids) && self.rules.try_fire(Rule::SingleGroupBatches) => Membership::One(self.ids[0]),
            _ => Membership::Each(&self.ids),
        };
        let group_ids = GroupIds { ids, rows: batch.rows(), groups };
        for (index, call) in self.calls.iter().enumerate() {
            let constant = call.otherwise.filter(|_| groups <= conditional::MAX_GROUPS);
            let (values, filter) =
                if constant.is_some() { Call { otherwise: None, ..*call } } else { *call }.inputs(batch);
            self.accumulators.update(index, group_ids, values.as_ref(), filter.as_ref());
            if let (Some(constant), Some(values), Some(taken)) = (constant, values, filter)
                && let Some(firsts) = self.given[index].first_others(&taken, group_ids)
            {
                let constants = Value::Int(constant).repeat(Layout::of(&values), batch.rows());
                self.accumulators.update(index, group_ids, Some(&constants), Some(&firsts));
            }
        }
        Ok(())
    }

    /// Tries to reserve the table's memory, given that `sharers` tables divide the query's share. If this returns
    /// false, the caller must [drain](Table::drain) the table now.
    pub fn may_keep(&mut self, sharers: usize) -> Result<bool> {
        let bytes = self.held_bytes();
        // Draining a single group frees nothing for long.
        let floor = if self.groups() <= 1 { bytes } else { self.floor };
        let fits = bytes <= floor || bytes <= MAX_TABLE_BYTES.min(self.memory.share() / sharers);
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
        let has_many_small_groups = groups >= MIN_UNCODED_GROUPS && !self.has_large_groups();
        self.drained_bytes += self.held_bytes();
        self.drained_rows += std::mem::take(&mut self.rows);
        let mut results = self.accumulators.finish(groups)?;
        self.given.fill(GroupsWithConstant::default());
        let originals = results.split_off(results.len() - self.original_keys.len());
        let expected = if self.is_short_of_memory { groups / 2 } else { groups };
        let mut uncoded = self.groups.distinct_keys();
        if !(has_many_small_groups && uncoded.contains(&true) && self.rules.try_fire(Rule::UncodedGroupKeys)) {
            uncoded.fill(false);
        }
        let mut keys = self.groups.finish(expected, &uncoded)?;
        self.accumulators.expect(expected);
        self.original_keys.iter().zip(originals).for_each(|(&key, original)| keys[key] = Some(original));
        let columns = keys.into_iter().flatten().chain(results).collect();
        Ok(block::pieces(&Batch::new(columns, groups), BATCH_BYTES / 2).into())
    }

    /// What an empty table would give for this batch if no two rows had the same keys.
    pub fn bypass(&self, batch: &Batch) -> Result<Batch> {
        let result = |(index, call): (usize, &Call)| match call.inputs(batch) {
            (Some(values), None) if call.signature.keeps_single_value() => Ok(values),
            (values, filter) => self.accumulators.of_each_row(index, batch.rows(), values.as_ref(), filter.as_ref()),
        };
        let keys = batch.columns()[..self.keys].iter().cloned().map(Ok);
        let aggregates = &self.calls[..self.calls.len() - self.original_keys.len()];
        let columns = keys.chain(aggregates.iter().enumerate().map(result)).collect::<Result<_>>()?;
        Ok(Batch::new(columns, batch.rows()))
    }

    /// About what the strings among its keys and states take.
    pub fn string_bytes(&self) -> usize {
        let keys = if self.groups.has_uncoded_keys() { self.groups.held_bytes() } else { self.groups.string_bytes() };
        keys + self.accumulators.heap_bytes()
    }

    /// States count twice: a vector doubles as it grows, and is copied as it is finished.
    pub fn held_bytes(&self) -> usize {
        let states = self.accumulators.bytes_per_group() * self.groups() + self.accumulators.heap_bytes();
        let keys = self.groups.held_bytes();
        (keys + (2 * states).max(self.accumulators.record_bytes())).next_multiple_of(16 << 10)
    }
}

pub fn true_rows(booleans: &ArrayRef) -> BooleanBuffer {
    let values = booleans.as_boolean().values();
    booleans.nulls().map_or_else(|| values.clone(), |nulls| values & nulls.inner())
}
