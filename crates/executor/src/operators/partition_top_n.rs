//! Drops rows that cannot be among the first few of their partition, before anything moves or sorts them.
//!
//! Each row gets a *score*: a number that never falls as its first sort key gets later. A site's workers share a
//! [`TopNTable`], which holds each partition's best few scores. A row with a worse score than all of those is dropped
//! as it comes. The rest wait in a spool, and are judged again at the end, so that it does not matter if the best come
//! last. A table that outgrows its memory is closed, its rows are let go, and a new one begins.
//!
//! Invariant: a row is dropped only if `last_rank` rows of its partition are strictly before it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, Int64Array};
use arrow::datatypes::{Int32Type, Int64Type};
use expr::SortKey;
use memory::Reservation;
use model::copying::look_up;
use model::masks::mask_of;
use model::{Batch, Layout, Result, Type};
use parking_lot::Mutex;
use plan::physical::{Node, PartitionTopN};

use crate::operator::{Setup, Transform, Writer};
use crate::operators::aggregate::Groups;
use crate::operators::rowwise::keep;
use crate::rowset::block::no_rows;
use crate::rowset::key::{Key, Order};
use crate::rowset::may_hold;
use crate::rowset::projection::Projection;
use crate::rowset::spool::SpoolWriter;

/// What the table may hold even if it is lent nothing.
pub const MINIMUM_BYTES: usize = 512 << 10;
/// The table grows by no more than about this at a time.
const STEP_BYTES: usize = 256 << 10;
const MAX_BYTES: usize = 64 << 20;
/// After a table that dropped too little, this many times its rows pass untouched.
const BYPASS_FACTOR: usize = 16;

/// One for each of so many workers.
pub fn partition_top_n(node: &Node, plan: &PartitionTopN, setup: &Setup) -> Result<Vec<Box<dyn Transform>>> {
    let mut projection = Projection::new(node.inputs[0].column_ids(), &setup.context);
    let keys = plan.partition_by.iter().map(|key| projection.add(key)).collect::<Result<_>>()?;
    let sort_key = projection.add(&plan.sort_key.expr)?;
    let outputs = node.columns.iter().map(|&column| projection.add(&column.into())).collect::<Result<_>>()?;
    let current = Mutex::new(TopNTable::new(plan, setup));
    let shared =
        Arc::new(Shared { plan: plan.clone(), projection, keys, sort_key, outputs, setup: setup.clone(), current });
    let worker = |_| {
        Box::new(Worker {
            shared: shared.clone(),
            pending: Vec::new(),
            waiting: None,
            leaving: None,
            rows_to_bypass: 0,
        }) as _
    };
    Ok((0..setup.workers).map(worker).collect())
}

struct Shared {
    plan: PartitionTopN,
    projection: Projection,
    /// These three are positions in what the projection makes.
    keys: Vec<usize>,
    sort_key: usize,
    outputs: Vec<usize>,
    setup: Setup,
    current: Mutex<Arc<Mutex<TopNTable>>>,
}

struct TopNTable {
    partitions: Groups,
    /// `last_rank` scores for each partition, ascending. The greatest number stands for none.
    best: Vec<i64>,
    last_rank: usize,
    is_dense: bool,
    is_closed: bool,
    reservation: Reservation,
}

impl TopNTable {
    fn new(plan: &PartitionTopN, setup: &Setup) -> Arc<Mutex<Self>> {
        let layouts: Vec<Layout> = plan.partition_by.iter().map(|key| key.ty().layout()).collect();
        Arc::new(Mutex::new(Self {
            partitions: Groups::new(&layouts, setup),
            best: Vec::new(),
            last_rank: plan.last_rank.into(),
            is_dense: plan.is_dense,
            is_closed: false,
            reservation: setup.memory.reservation(),
        }))
    }

    /// Enters some rows, and returns each one's partition.
    fn enter(&mut self, keys: &[ArrayRef], scores: &[i64]) -> Result<Vec<i32>> {
        let mut ids = vec![0; scores.len()];
        if !keys.is_empty() {
            self.partitions.assign(keys, &mut ids)?;
        }
        self.best.resize(self.partitions.count().max(1) * self.last_rank, i64::MAX);
        let (all, last_rank) = (&mut self.best[..], self.last_rank);
        if last_rank == 1 {
            ids.iter().zip(scores).for_each(|(&id, &score)| all[id as usize] = score.min(all[id as usize]));
        } else {
            for (&id, &score) in ids.iter().zip(scores) {
                let best = &mut all[id as usize * last_rank..][..last_rank];
                if score < best[last_rank - 1] {
                    let place = best.partition_point(|&better| better < score);
                    if !self.is_dense || best[place] != score {
                        best.copy_within(place..last_rank - 1, place + 1);
                        best[place] = score;
                    }
                }
            }
        }
        let bytes = self.partitions.held_bytes() + 2 * size_of_val(self.best.as_slice());
        self.is_closed |= bytes > MAX_BYTES || !may_hold(&mut self.reservation, bytes, MINIMUM_BYTES)?;
        Ok(ids.into_iter().map(|id| id as i32).collect())
    }

    /// Keeps the rows that still have a chance. The last two columns are their partitions and their scores.
    fn judge(top_n_table: &Mutex<Self>, rows: Batch) -> Result<Batch> {
        let [.., ids, scores] = rows.columns() else { unreachable!("rows that wait have been entered") };
        let ids = ids.as_primitive::<Int32Type>().values();
        let scores = scores.as_primitive::<Int64Type>().values();
        let cutoffs = {
            let Self { best, last_rank, .. } = &*top_n_table.lock();
            let lasts: Vec<u32> = ids.iter().map(|&id| (id as u32 + 1) * *last_rank as u32 - 1).collect();
            look_up(best, &lasts, |score| score)
        };
        let has_chance: Vec<bool> = scores.iter().zip(cutoffs).map(|(&score, cutoff)| score <= cutoff).collect();
        keep(rows, mask_of(&has_chance, |has_chance| has_chance))
    }
}

fn scores(column: &ArrayRef, plan: &PartitionTopN) -> Result<Vec<i64>> {
    let SortKey { descending, nulls_first, .. } = plan.sort_key;
    let mut key = Key::new(column)?;
    if plan.sort_key.expr.ty() == Type::Uuid {
        key.keep_first_key_word();
    }
    Ok(key.scores(Order { column: 0, descending, nulls_first }))
}

struct Worker {
    shared: Arc<Shared>,
    /// Rows that have not been looked at, the last first.
    pending: Vec<Batch>,
    waiting: Option<Waiting>,
    leaving: Option<Leaving>,
    rows_to_bypass: usize,
}

/// This worker's rows that had a chance when they were entered.
struct Waiting {
    top_n_table: Arc<Mutex<TopNTable>>,
    rows: SpoolWriter,
    entered: usize,
}

struct Leaving {
    top_n_table: Arc<Mutex<TopNTable>>,
    rows: Box<dyn Iterator<Item = Result<Batch>> + Send>,
    entered: usize,
    kept: usize,
}

impl Worker {
    /// Enters the first of these rows. If the table is then closed, all that wait begin to leave.
    fn enter(&mut self, input: Batch) -> Result<()> {
        let Shared { plan, projection, keys, sort_key, outputs, setup, current } = &*self.shared;
        let waiting = self.waiting.get_or_insert_with(|| {
            let mut current = current.lock();
            if current.lock().is_closed {
                *current = TopNTable::new(plan, setup);
            }
            Waiting { top_n_table: current.clone(), rows: SpoolWriter::new(Vec::new(), &setup.memory), entered: 0 }
        });
        let max_rows = if keys.is_empty() { usize::MAX } else { STEP_BYTES / (8 * usize::from(plan.last_rank)) };
        let count = input.rows().min(max_rows);
        self.pending.extend([input.slice(count, input.rows() - count), input.slice(0, count)]);
        self.pending.retain(|rows| rows.rows() > 0);
        let Some(rows) = projection.apply_to_next(&mut self.pending)? else { return Ok(()) };
        let scores = scores(rows.column(*sort_key), plan)?;
        let (ids, is_closed) = {
            let mut top_n_table = waiting.top_n_table.lock();
            (top_n_table.enter(rows.project(keys).columns(), &scores)?, top_n_table.is_closed)
        };
        let mut columns = rows.project(outputs).into_columns();
        columns.extend([Arc::new(Int32Array::from(ids)) as ArrayRef, Arc::new(Int64Array::from(scores))]);
        let kept = TopNTable::judge(&waiting.top_n_table, Batch::new(columns, rows.rows()))?;
        waiting.entered += rows.rows();
        if kept.rows() > 0 {
            waiting.rows.push(kept)?;
        }
        if is_closed { self.finish() } else { Ok(()) }
    }

    fn leave(&mut self, mut leaving: Leaving) -> Result<Batch> {
        let Some(rows) = leaving.rows.next().transpose()? else {
            if leaving.kept * 3 > leaving.entered * 2 {
                self.rows_to_bypass = BYPASS_FACTOR * leaving.entered;
            }
            return Ok(no_rows());
        };
        let kept = TopNTable::judge(&leaving.top_n_table, rows)?;
        leaving.kept += kept.rows();
        self.leaving = Some(leaving);
        Ok(kept.project(&Vec::from_iter(0..self.shared.outputs.len())))
    }
}

impl Transform for Worker {
    fn push(&mut self, batch: Batch) -> Result<()> {
        self.pending.push(batch);
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        if let Some(Waiting { top_n_table, rows, entered }) = self.waiting.take() {
            self.leaving = Some(Leaving { top_n_table, rows: rows.into_spool().batches(), entered, kept: 0 });
        }
        Ok(())
    }

    fn pull(&mut self) -> Result<Option<Batch>> {
        loop {
            if let Some(leaving) = self.leaving.take() {
                return self.leave(leaving).map(Some);
            }
            if self.rows_to_bypass > 0 {
                let rows = self.shared.projection.apply_to_next(&mut self.pending)?;
                self.rows_to_bypass = self.rows_to_bypass.saturating_sub(rows.as_ref().map_or(0, Batch::rows));
                return Ok(rows.map(|rows| rows.project(&self.shared.outputs)));
            }
            let Some(input) = self.pending.pop() else { return Ok(None) };
            self.enter(input)?;
        }
    }
}
