//! `WITH RECURSIVE`: runs the step over the last round's rows until a round is empty.
//!
//! Rounds run only as their rows are wanted, so a `LIMIT` above ends an endless recursion, as in PostgreSQL.
//! Rounds spill. The rows that a `UNION` has seen do not: if they outgrow memory the query fails with 53200.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use arrow::row::{RowConverter, SortField};
use foldhash::fast::RandomState;
use futures::TryStreamExt;
use hashbrown::hash_table::{Entry, HashTable};
use memory::Reservation;
use model::batch::comparable;
use model::{Batch, Result};
use plan::logical::CteId;
use plan::physical::{Gang, Node, NodeId, Operator};

use crate::operator::Writer;
use crate::phases::{self, Sink};
use crate::rowwise::{ids, keep, positions};
use crate::run::{Prepared, Run};
use crate::spool::{Spool, SpoolWriter};
use crate::stream::{self, Rows};

pub fn recursive(run: &Arc<Run>, node: &Node, gang: Gang) -> Result<Rows> {
    let Operator::Recursive { cte, ref columns, distinct } = node.operator else { unreachable!("not a recursion") };
    let (run, columns) = (run.clone(), ids(columns));
    let outputs = positions(&node.columns, &columns)?;
    let memory = run.meter(node).memory.clone();
    let mut seen = distinct.then(|| Seen::new(memory.reservation()));
    let mut round = run.open(&node.inputs[0], gang, 1)?.remove(0);
    let mut step = Step::new(&run, node.inputs[1].clone(), cte, gang);
    Ok(stream::generate(|output| async move {
        loop {
            let mut writer = SpoolWriter::new(columns.clone(), &memory);
            while let Some(mut batch) = round.try_next().await? {
                if let Some(seen) = &mut seen {
                    batch = seen.keep_new(batch)?;
                }
                if batch.rows() > 0 {
                    writer.push(batch.clone())?;
                }
                output.emit(batch.project(&outputs)).await;
            }
            let spool = writer.into_spool();
            if spool.rows() == 0 {
                return Ok(());
            }
            round = step.start(&run, &spool).await?;
        }
    }))
}

struct Step {
    plan: Node,
    cte: CteId,
    gang: Gang,
    /// What is the same in every round: the spools of enclosing `With`s, and tables built without the last round.
    /// Opening a node takes its entry, so each round is given these again.
    constant: HashMap<NodeId, Prepared>,
    /// The nodes whose phases need not be run again.
    settled: HashSet<NodeId>,
}

impl Step {
    fn new(run: &Run, plan: Node, cte: CteId, gang: Gang) -> Self {
        let mut constant = HashMap::new();
        plan.visit(&mut |node| constant.extend(run.prepared.lock().remove_entry(&node.id)));
        Self { plan, cte, gang, constant, settled: HashSet::new() }
    }

    async fn start(&mut self, run: &Arc<Run>, last_round: &Arc<Spool>) -> Result<Rows> {
        run.prepared.lock().extend(self.constant.clone());
        run.offer(self.cte, last_round, &self.plan);
        for phase in phases::before(&self.plan, self.gang) {
            let (Sink::Build(node) | Sink::Breaker(node) | Sink::Spool(node)) = phase.sink else { continue };
            if self.settled.contains(&node.id) {
                continue;
            }
            let input = phase.input;
            run.run_phases(vec![phase]).await?;
            if let Some(Prepared::Join(built)) = run.prepared.lock().get(&node.id)
                && built.is_reusable()
                && self.is_constant(input)
            {
                self.constant.insert(node.id, Prepared::Join(built.clone()));
                self.settled.insert(node.id);
                input.visit(&mut |below| self.settled.extend([below.id]));
            }
        }
        Ok(run.open(&self.plan, self.gang, 1)?.remove(0))
    }

    /// Whether `node` is sure to output the same rows in every round.
    fn is_constant(&self, node: &Node) -> bool {
        let varies = match &node.operator {
            Operator::CteScan { .. } => !self.constant.contains_key(&node.id),
            Operator::Scan(scan) => !scan.runtime_filters.is_empty(),
            _ => false,
        };
        !varies && node.inputs.iter().all(|input| self.is_constant(input))
    }
}

/// The rows that a `UNION` has output.
struct Seen {
    /// Each row's encoding is in one of the `blocks`.
    rows: HashTable<Place>,
    blocks: Vec<Box<[u8]>>,
    block_bytes: usize,
    hasher: RandomState,
    held: Reservation,
}

#[derive(Clone, Copy)]
struct Place {
    block: u32,
    start: u32,
    end: u32,
}

impl Seen {
    fn new(held: Reservation) -> Self {
        Self { rows: HashTable::new(), blocks: Vec::new(), block_bytes: 0, hasher: RandomState::default(), held }
    }

    fn keep_new(&mut self, batch: Batch) -> Result<Batch> {
        let keys: Vec<_> = batch.flatten()?.columns().iter().map(comparable).collect();
        let converter = RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
        let encoded = converter.convert_columns(&keys)?;
        // A table that grows is held beside one of twice its size.
        let copies = if self.rows.len() + batch.rows() > self.rows.capacity() { 3 } else { 1 };
        self.held.require(self.block_bytes + encoded.size() + copies * self.rows.allocation_size())?;
        let mut block = Vec::new();
        let is_new = BooleanBuffer::collect_bool(batch.rows(), |row| {
            let key = if keys.is_empty() { &[] } else { encoded.row(row).data() };
            let bytes = |place: &Place| {
                let block = self.blocks.get(place.block as usize).map_or(block.as_slice(), |block| block);
                &block[place.start as usize..place.end as usize]
            };
            let (hash, rehash) = (self.hasher.hash_one(key), |place: &Place| self.hasher.hash_one(bytes(place)));
            let Entry::Vacant(entry) = self.rows.entry(hash, |place| bytes(place) == key, rehash) else { return false };
            let start = block.len() as u32;
            block.extend_from_slice(key);
            entry.insert(Place { block: self.blocks.len() as u32, start, end: block.len() as u32 });
            true
        });
        self.block_bytes += block.len() + size_of::<Box<[u8]>>();
        self.blocks.push(block.into());
        keep(batch, is_new)
    }
}
