//! `WITH RECURSIVE`: runs the step over the last round's rows until a round is empty.
//!
//! Rounds run only as their rows are wanted, so a `LIMIT` above ends an endless recursion, as in PostgreSQL.
//! Rounds spill. The rows that a `UNION` has seen do not: if they outgrow memory the query fails with 53200.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use memory::Reservation;
use model::batch::comparable;
use model::{Batch, Result};
use plan::physical::{Gang, Node, NodeId, Operator};

use crate::operator::Writer;
use crate::phases;
use crate::rowwise::{ids, keep, positions};
use crate::run::{Prepared, Run};
use crate::spool::SpoolWriter;
use crate::stream::{self, Rows};

pub fn recursive(run: &Arc<Run>, node: &Node, gang: Gang) -> Result<Rows> {
    let Operator::Recursive { cte, ref columns, distinct } = node.operator else { unreachable!("not a recursion") };
    let (run, step, columns) = (run.clone(), node.inputs[1].clone(), ids(columns));
    let outputs = positions(&node.columns, &columns)?;
    let memory = run.meter(node).memory.clone();
    let mut seen = distinct.then(|| Seen { rows: Default::default(), bytes: 0, held: memory.reservation() });
    let mut round = run.open(&node.inputs[0], gang, 1)?.remove(0);
    // Opening a scan takes its spool, and every round needs those of the enclosing `With`s again.
    let mut outer_spools: Vec<(NodeId, Prepared)> = Vec::new();
    step.visit(&mut |node| outer_spools.extend(run.prepared.lock().remove_entry(&node.id)));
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
            run.prepared.lock().extend(outer_spools.iter().cloned());
            run.offer(cte, &spool, &step);
            run.run_phases(phases::before(&step, gang)).await?;
            round = run.open(&step, gang, 1)?.remove(0);
        }
    }))
}

struct Seen {
    rows: hashbrown::HashSet<Box<[u8]>>,
    bytes: usize,
    held: Reservation,
}

impl Seen {
    fn keep_new(&mut self, batch: Batch) -> Result<Batch> {
        let keys: Vec<_> = batch.flatten()?.columns().iter().map(comparable).collect();
        let converter = RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
        let encoded = converter.convert_columns(&keys)?;
        let is_new = BooleanBuffer::collect_bool(batch.rows(), |row| {
            let key = if keys.is_empty() { &[] } else { encoded.row(row).data() };
            let is_new = self.rows.insert(key.into());
            self.bytes += if is_new { key.len().next_multiple_of(16) } else { 0 };
            is_new
        });
        self.held.require(self.bytes + self.rows.allocation_size())?;
        keep(batch, is_new)
    }
}
