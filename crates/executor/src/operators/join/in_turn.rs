//! Joins probe rows at once, and does not store them, if they come one partition at a time.
//!
//! A grouping, a window or a join that has been partitioned by the same hash outputs its rows so. Nothing is assumed of
//! the plan: a worker sees that a batch has only a partition or two, and makes a table of that part of the build side.
//! Each partition gets one such turn, so its table is made twice at worst. Rows that miss the turn are stored as usual.
//!
//! Invariant: a probe row is either joined here with all of its build partition, or stored. That is a whole join only if
//! it does not matter which build rows have matched.

use memory::Account;
use model::{Batch, Result, Rule};

use super::probe::Prober;
use super::spec::JoinSpec;
use super::spill::{CHUNK_BYTES, PartitionedJoin};
use super::table::{BuildRows, Table};
use crate::rowset::spool::compact;
use crate::stream::Output;

/// Short batches are joined into one, which may then end one partition and begin others.
const MAX_RUNS: usize = 3;
/// A few rows may share a partition by chance.
const MIN_ROWS: usize = 64;
/// A table this small is made even if the broker lends nothing.
const FREE_TABLE_BYTES: usize = CHUNK_BYTES / 4;

/// One worker's state.
pub struct InTurn<'a> {
    spec: &'a JoinSpec,
    partitions: &'a PartitionedJoin,
    memory: &'a Account,
    /// The partition whose turn it is, and all of its build rows.
    current: Option<(u16, Table)>,
}

impl<'a> InTurn<'a> {
    /// No partition may be resident. Returns `None` if the join must see all of a partition's probe rows together.
    pub fn new(spec: &'a JoinSpec, partitions: &'a PartitionedJoin, memory: &'a Account) -> Option<Self> {
        let is_possible = !spec.tracks_build_rows()
            && !spec.probe.placement.is_empty()
            && spec.rules.is_enabled(Rule::PartitionWiseProbe);
        is_possible.then_some(Self { spec, partitions, memory, current: None })
    }

    /// Joins what it can of an arranged batch, given each row's partition. Returns the rest in the same form.
    pub async fn join(&mut self, batch: Batch, targets: Vec<u16>, output: &Output) -> Result<Vec<(Batch, Vec<u16>)>> {
        let runs: Vec<_> = targets.chunk_by(|a, b| a == b).take(MAX_RUNS + 1).collect();
        if runs.len() > MAX_RUNS {
            self.current = None;
            return Ok(vec![(batch, targets)]);
        }
        let mut rest = Vec::new();
        let mut start = 0;
        for run in runs {
            let partition = run[0];
            let rows = batch.slice(start, run.len());
            start += run.len();
            if batch.rows() >= MIN_ROWS && self.table_of(partition).is_none() {
                self.current = None;
                self.current = self.load(partition, output).await?.map(|table| (partition, table));
            }
            match self.table_of(partition) {
                Some(table) => Prober::new(self.spec, table, self.memory).probe(&rows, None, true, output).await?,
                None => rest.push((rows, run.to_vec())),
            }
        }
        Ok(rest)
    }

    fn table_of(&self, partition: u16) -> Option<&Table> {
        self.current.as_ref().filter(|(current, _)| *current == partition).map(|(_, table)| table)
    }

    /// Returns `None` if the partition has had its turn, or does not fit in memory.
    async fn load(&self, partition: u16, output: &Output) -> Result<Option<Table>> {
        let Some(build) = self.partitions.take_turn(partition.into()) else { return Ok(None) };
        let mut rows = BuildRows::new(self.spec);
        let mut held = self.memory.reservation();
        for batch in build.batches() {
            rows.push(self.spec, compact(&batch?)?);
            let bytes = rows.table_bytes(self.spec);
            if bytes <= FREE_TABLE_BYTES {
                held.require(bytes)?;
            } else if held.should_yield() || !rows.try_reserve(self.spec, &mut held) {
                return Ok(None);
            }
            output.still_working().await;
        }
        self.spec.rules.record(Rule::PartitionWiseProbe);
        rows.into_table(self.spec, held).map(Some)
    }
}
