//! Makes most of a large group's values alike, without changing its percentiles.
//!
//! The segments count the values of each piece, and add up their counts. That shows which few pieces hold the wanted
//! ranks. Each value of any other piece is replaced by a splitter that bounds the piece. The grouping above then
//! shrinks such a piece to one row with a count, before anything is sent.
//!
//! Invariant: no value passes another, NULLs stay, and the values at the wanted ranks stay as they are.

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, AsArray, BooleanArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::Int64Type;
use model::batch::flatten;
use model::{Batch, MotionId, Result, SqlError};
use parking_lot::Mutex;
use plan::physical::{Coarsen, Node, Operator};

use super::{HeldRows, PieceId};
use crate::operator::{Breaker, Collective, Reader, Setup, Writer};
use crate::rowset::block::no_rows;

/// Whichever way a percentile is defined, its ranks are less than this far from its fraction of the count.
const RANK_MARGIN: f64 = 2.0;

pub fn coarsen(node: &Node, setup: &Setup) -> Result<Arc<dyn Collective>> {
    let Operator::Coarsen(plan) = &node.operator else { return Err(SqlError::internal("not a coarsening")) };
    let held = HeldRows::new(node, &plan.ranges, &[plan.coarse], 0, setup)?;
    Ok(Arc::new(Coarsener { held, plan: plan.clone(), spools_counted: Mutex::new(0), stand_ins: OnceLock::new() }))
}

struct Coarsener {
    held: Arc<HeldRows>,
    plan: Coarsen,
    spools_counted: Mutex<usize>,
    /// For each piece whose values are replaced, the splitter that replaces them.
    stand_ins: OnceLock<Vec<Option<u32>>>,
}

impl Coarsener {
    fn value_column(&self) -> usize {
        self.held.keys.order.last().expect("the value is the one sort key").column
    }

    /// Returns each row's piece. A NULL is in none.
    fn pieces(&self, rows: &Batch) -> Result<Vec<PieceId>> {
        let keys = &self.held.keys;
        let mut pieces = self.held.splitters().pieces_of(rows, &keys.hashes(rows)?, keys, false)?;
        if let Some(nulls) = rows.column(self.value_column()).nulls() {
            (!nulls.inner()).set_indices().for_each(|row| pieces[row] = PieceId::UNCUT);
        }
        Ok(pieces)
    }

    /// Reports one row for each piece, with the number of its values in the spools that this worker reads.
    fn count(self: Arc<Self>) -> impl Reader {
        let this = self.clone();
        let mut rows = self.held.clone().read(move |held| {
            let mut counted = this.spools_counted.lock();
            *counted += 1;
            held.spools.lock().get(*counted - 1).cloned()
        });
        let mut counts = vec![0; self.held.splitters().pieces()];
        move || {
            if counts.is_empty() {
                return Ok(None);
            }
            let Some(rows) = rows.next()? else { return Ok(Some(as_report(std::mem::take(&mut counts)))) };
            let pieces = self.pieces(&rows)?;
            pieces.iter().filter(|&&piece| piece != PieceId::UNCUT).for_each(|piece| counts[piece.number()] += 1);
            Ok(Some(no_rows()))
        }
    }

    fn choose_stand_ins(&self, counts: &[i64]) -> Vec<Option<u32>> {
        let mut stand_ins = Vec::new();
        for (pieces, splitters) in self.held.splitters().partitions() {
            let counts = &counts[pieces];
            let all = counts.iter().sum::<i64>() as f64;
            let mut before = 0.0;
            for (number, &count) in counts.iter().enumerate() {
                let near = before - RANK_MARGIN..=before + count as f64 + RANK_MARGIN;
                let is_wanted = self.plan.fractions.iter().any(|fraction| near.contains(&(fraction * all)));
                // The first piece has no splitter below it, and takes the one above.
                stand_ins.push((!is_wanted).then_some((splitters.start + number.saturating_sub(1)) as u32));
                before += count as f64;
            }
        }
        stand_ins
    }

    fn replace_values(&self, rows: &Batch) -> Result<Batch> {
        let stand_ins = self.stand_ins.get().expect("rows are read only after the counts have come");
        let values = rows.column(self.value_column());
        if stand_ins.is_empty() {
            return Ok(self.held.output(rows, std::slice::from_ref(values)));
        }
        let stand_in = |&piece: &PieceId| if piece == PieceId::UNCUT { None } else { stand_ins[piece.number()] };
        let chosen: Vec<_> = self.pieces(rows)?.iter().map(stand_in).collect();
        let is_replaced = BooleanArray::from(BooleanBuffer::collect_bool(rows.rows(), |row| chosen[row].is_some()));
        let positions = UInt32Array::from_iter_values(chosen.iter().map(|splitter| splitter.unwrap_or(0)));
        let replacements = model::copying::take(self.held.splitters().column(self.value_column()), &positions)?;
        Ok(self.held.output(rows, &[zip(&is_replaced, &replacements, &flatten(values)?)?]))
    }
}

/// A row for each piece: its number, and its count.
fn as_report(counts: Vec<i64>) -> Batch {
    let rows = counts.len();
    Batch::new(vec![Arc::new(Int64Array::from_iter_values(0..rows as i64)), Arc::new(Int64Array::from(counts))], rows)
}

fn numbers(report: &Batch, column: usize) -> &[i64] {
    report.column(column).as_primitive::<Int64Type>().values()
}

impl Breaker for Coarsener {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(self.held.writer())
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let mut rows = self.held.clone().drain();
        Ok(Box::new(move || rows.next()?.map(|rows| self.replace_values(&rows)).transpose()))
    }
}

impl Collective for Coarsener {
    fn rounds(&self) -> Vec<MotionId> {
        vec![self.plan.ranges.exchange, self.plan.count_exchange]
    }

    fn report(self: Arc<Self>, round: MotionId) -> Box<dyn Reader> {
        if round == self.plan.count_exchange { Box::new(self.count()) } else { self.held.report_sample() }
    }

    fn combine(&self, round: MotionId, reports: Batch, is_whole: bool) -> Result<Batch> {
        if round != self.plan.count_exchange {
            return self.held.combine_samples(reports, is_whole);
        }
        let mut totals = vec![0; self.held.splitters().pieces()];
        for (&piece, count) in numbers(&reports, 0).iter().zip(numbers(&reports, 1)) {
            totals[piece as usize] += count;
        }
        Ok(as_report(totals))
    }

    fn learn(&self, round: MotionId, outcome: Option<Batch>) -> Result<()> {
        if round != self.plan.count_exchange {
            return self.held.learn_splitters(outcome);
        }
        let stand_ins = outcome.map(|totals| self.choose_stand_ins(numbers(&totals, 1))).unwrap_or_default();
        assert!(self.stand_ins.set(stand_ins).is_ok(), "the counts come once");
        Ok(())
    }
}
