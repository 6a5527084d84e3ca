//! Gives each row its piece, and the segment that is to compute it.
//!
//! Pieces are dealt to the segments in turn. A partition that is not cut goes whole to the segment of its hash.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array};
use model::distribution::segments_of;
use model::{Batch, MotionId, Result, SqlError};
use plan::physical::{Node, Operator, RangePartition};

use super::{HeldRows, PieceId};
use crate::operator::{Breaker, Collective, Reader, Setup, Writer};

pub fn range_partition(node: &Node, setup: &Setup) -> Result<Arc<dyn Collective>> {
    let Operator::RangePartition(plan) = &node.operator else { return Err(SqlError::internal("not a partitioning")) };
    let held = HeldRows::new(node, &plan.ranges, &[plan.piece, plan.segment], 2 * plan.edge_rows as usize, setup)?;
    Ok(Arc::new(Partitioner { held, plan: plan.clone() }))
}

struct Partitioner {
    held: Arc<HeldRows>,
    plan: RangePartition,
}

impl Partitioner {
    fn route(&self, rows: &Batch) -> Result<Batch> {
        let HeldRows { keys, limits, .. } = &*self.held;
        let splitters = self.held.splitters();
        let hashes = keys.hashes(rows)?;
        let pieces = splitters.pieces_of(rows, &hashes, keys, self.plan.may_part_peers)?;
        let segments = limits.segments as u32;
        let segment = |(piece, home): (&PieceId, u16)| {
            let dealt = piece.number() as u32 % segments;
            (if *piece == PieceId::UNCUT { home.into() } else { dealt }) as i32
        };
        let targets = pieces.iter().zip(segments_of(&hashes, segments as u16)).map(segment);
        let targets: ArrayRef = Arc::new(Int32Array::from_iter_values(targets));
        let pieces: ArrayRef = Arc::new(Int32Array::from_iter_values(pieces.iter().map(|piece| piece.0)));
        Ok(self.held.output(rows, &[pieces, targets]))
    }
}

impl Breaker for Partitioner {
    fn writer(self: Arc<Self>) -> Result<Box<dyn Writer>> {
        Ok(self.held.writer())
    }

    fn reader(self: Arc<Self>) -> Result<Box<dyn Reader>> {
        let mut rows = self.held.clone().drain();
        Ok(Box::new(move || rows.next()?.map(|rows| self.route(&rows)).transpose()))
    }
}

impl Collective for Partitioner {
    fn rounds(&self) -> Vec<MotionId> {
        vec![self.plan.ranges.exchange]
    }

    fn report(self: Arc<Self>, _: MotionId) -> Box<dyn Reader> {
        self.held.report_sample()
    }

    fn combine(&self, _: MotionId, reports: Batch, is_whole: bool) -> Result<Batch> {
        self.held.combine_samples(reports, is_whole)
    }

    fn learn(&self, _: MotionId, outcome: Option<Batch>) -> Result<()> {
        self.held.learn_splitters(outcome)
    }
}
