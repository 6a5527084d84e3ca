//! Shares the work of a huge partition between all segments, by cutting it into ranges of its sort keys.
//!
//! A partition must otherwise be whole on one worker, so one common key keeps a cluster waiting for one core. The
//! planner only decides that there may be such a key. Which partitions are cut, and where, is settled by a sample of the
//! rows themselves. The price is that every segment holds its rows until all have been sampled.

use expr::{Expr, SortKey};
use model::{MotionId, Rule, Type};
use plan::Window;
use plan::physical::{Operator, PiecewiseWindow, RangePartition, Ranges};

use super::Planner;
use crate::cost;
use crate::locus::Sites;
use crate::path::Path;

/// A smaller partition is sorted before the segments could agree where to cut it.
const LEAST_PARTITION_ROWS: f64 = 250e3;
/// So many rows are sorted in cache.
const LEAST_PIECE_ROWS: u32 = 32 << 10;
/// Every segment gets twice this many rows of every piece, so with more there could be only a few pieces.
const MOST_EDGE_ROWS: u32 = 4096;

impl Planner<'_> {
    /// Whether a partition with this share of a path's rows would hold up the cluster. Tests ask for it at random.
    pub(super) fn is_worth_cutting(&self, path: &Path, largest_share: f64) -> bool {
        let is_huge = largest_share * self.cluster.segments > 1.0 && largest_share * path.rows >= LEAST_PARTITION_ROWS;
        let is_forced = self.environment.options.exaggeration % 3 == 1;
        path.locus.sites == Sites::Spread && (is_huge || is_forced)
    }

    pub(super) fn ranges(&self, partition_by: Vec<Expr>, order_by: Vec<SortKey>) -> Ranges {
        let least_piece_rows = match self.environment.options.exaggeration {
            0 => LEAST_PIECE_ROWS,
            seed => 1 + seed % 16,
        };
        Ranges { partition_by, order_by, least_piece_rows, exchange: MotionId::default() }
    }

    /// The window in pieces, if it can be cut and may have a huge partition.
    pub(super) fn piecewise_window(
        &mut self,
        input: &Path,
        window: &Window,
        largest_share: f64,
        width: f64,
    ) -> Option<Path> {
        let edge_rows = window.edge_rows().filter(|&rows| rows <= MOST_EDGE_ROWS)?;
        let may_part_peers = !window.looks_at_peers();
        if !self.rules().is_enabled(Rule::PiecewiseWindow)
            || !self.is_worth_cutting(input, largest_share)
            || window.order_by.is_empty() && !may_part_peers
            || window.exprs().into_iter().any(Expr::is_volatile)
        {
            return None;
        }
        let piece = self.columns.add("piece", Type::Int4);
        let segment = self.columns.add("segment", Type::Int4);
        let ranges = self.ranges(window.partition_by.clone(), window.order_by.clone());
        let partition = RangePartition { ranges, piece, segment, may_part_peers, edge_rows };
        let volume = self.volume(input, width);
        let cut = input.clone().then(Operator::RangePartition(partition), input.rows, cost::keep(volume));
        let moved = self.send_to_named_segment(cut, segment, width);
        let piecewise = PiecewiseWindow { window: window.clone(), piece, exchange: MotionId::default() };
        let cost = cost::sort(volume) + cost::copy(volume);
        Some(moved.then(Operator::PiecewiseWindow(piecewise), input.rows, cost).made_by(Rule::PiecewiseWindow))
    }
}
