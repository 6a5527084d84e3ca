//! Shares the work of a huge partition between all segments, by cutting it into ranges of its sort keys.
//!
//! A partition must otherwise be whole on one worker, so one common key keeps a cluster waiting for one core. The
//! planner only decides that there may be such a key. Which partitions are cut, and where, is settled by a sample of the
//! rows themselves. The price is that every segment holds its rows until all have been sampled.
//!
//! Where it can, the planner has only the rows of [common keys](super::common_keys) pay that price.

use expr::{Expr, SortKey};
use model::{Layout, MotionId, Result, Rule, Type};
use plan::logical::Logical;
use plan::physical::{Operator, PiecewiseWindow, RangePartition, Ranges};
use plan::{Window, WindowFunction};

use super::Planner;
use super::common_keys::is_among;
use crate::cost;
use crate::locus::Sites;
use crate::path::{Choices, Path};

/// A smaller partition is sorted before the segments could agree where to cut it.
const MIN_PARTITION_ROWS: f64 = 250e3;
/// So many rows are sorted in cache.
const MIN_PIECE_ROWS: u32 = 32 << 10;
/// Every segment gets twice this many rows of every piece, so with more there could be only a few pieces.
const MAX_EDGE_ROWS: u32 = 4096;

impl Planner<'_> {
    /// Whether a partition with this share of a path's rows would hold up the cluster. Tests ask for it at random.
    pub(super) fn is_worth_cutting(&self, path: &Path, largest_share: f64) -> bool {
        let is_huge = largest_share * self.cluster.segments > 1.0 && largest_share * path.rows >= MIN_PARTITION_ROWS;
        let is_forced = self.environment.options.exaggeration % 3 == 1;
        path.locus.sites == Sites::Spread && (is_huge || is_forced)
    }

    pub(super) fn ranges(&self, partition_by: Vec<Expr>, order_by: Vec<SortKey>) -> Ranges {
        let min_piece_rows = match self.environment.options.exaggeration {
            0 => MIN_PIECE_ROWS,
            seed => 1 + seed % 16,
        };
        Ranges { partition_by, order_by, min_piece_rows, exchange: MotionId::default() }
    }

    /// The window's [`Window::edge_rows`], if it may be cut.
    fn edge_rows(&self, window: &Window) -> Option<u32> {
        let may_be_cut = self.rules().is_enabled(Rule::PiecewiseWindow)
            && !(window.order_by.is_empty() && window.looks_at_peers())
            && !window.exprs().into_iter().any(Expr::is_volatile);
        window.edge_rows().filter(|&rows| may_be_cut && rows <= MAX_EDGE_ROWS)
    }

    /// The union of two windows, if that is worth it: one in pieces or by totals for the common keys, and a plain one
    /// for the rest.
    /// `input` must give the same rows each time that it is read, and `planned` is what planning it gave.
    pub(super) fn window_by_common_keys(
        &mut self,
        input: Logical,
        window: &Window,
        planned: &Choices,
    ) -> Result<Option<Choices>> {
        let profile = &planned.profile;
        let largest_share = window.partition_by.iter().map(|key| profile.of(key).largest_share()).product();
        let common = window.partition_by.iter().find_map(|key| self.common_values(key, profile));
        let Some((key, values)) = common.filter(|_| self.is_worth_cutting(&planned.paths[0], largest_share)) else {
            return Ok(None);
        };
        let mut common_rows = profile.clone();
        common_rows.filter(&is_among(key, &values));
        let totals_rule = self.totals_rule(window, &common_rows, false);
        if totals_rule.is_none() && self.edge_rows(window).is_none()
            || !self.rules().try_fire(Rule::CommonKeyWindowSplit)
        {
            return Ok(None);
        }
        let whole = Logical::Window { input: Box::new(input), window: window.clone() };
        let split = self.split_by_common_values(&whole, key, &values, |planner, copy, is_common| {
            let Logical::Window { input, window } = copy else { unreachable!("it is a copy of a window") };
            match totals_rule.filter(|_| is_common) {
                Some(rule) => planner.window_by_totals(*input, window, rule),
                None => planner.plan(*input).map(|rows| planner.place_window(rows, &window, None, is_common)),
            }
        });
        split.map(Some)
    }

    /// Computes the strings that a window's calls take beneath it, so that the sample sees how long they are.
    fn with_strings_computed(&mut self, input: Path, mut window: Window) -> (Path, Window) {
        use WindowFunction::*;
        let mut computed = Vec::new();
        for (_, call) in &mut window.calls {
            let (values, filter) = match &mut call.function {
                RowNumber | Rank | DenseRank | PercentRank | CumeDist | Ntile(_) => continue,
                Lag { value, default, .. } | Lead { value, default, .. } => (vec![value, default], None),
                FirstValue(value) | LastValue(value) | NthValue(value, _) | OfValues(_, value) => (vec![value], None),
                Aggregate(aggregate) => (aggregate.args.iter_mut().collect(), aggregate.filter.as_ref()),
            };
            for value in values {
                if matches!(value.ty().layout(), Layout::Text | Layout::Bytes)
                    && !matches!(value, Expr::Column(_) | Expr::Literal(..))
                {
                    let column = self.columns.add("argument", value.ty());
                    computed.push((column, only_where(filter, std::mem::replace(value, column.into()))));
                }
            }
        }
        (self.extend(input, &computed), window)
    }

    /// The window in pieces, if it can be cut and may have a huge partition.
    pub(super) fn piecewise_window(
        &mut self,
        input: &Path,
        window: &Window,
        largest_share: f64,
        width: f64,
    ) -> Option<Path> {
        let edge_rows = self.edge_rows(window).filter(|_| self.is_worth_cutting(input, largest_share))?;
        let (input, window) = &self.with_strings_computed(input.clone(), window.clone());
        let may_part_peers = !window.looks_at_peers();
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

/// A value that is not computed, and so cannot fail, for the rows that an aggregate's FILTER refuses.
pub(super) fn only_where(filter: Option<&Expr>, value: Expr) -> Expr {
    let Some(filter) = filter.cloned() else { return value };
    Expr::Case { otherwise: Box::new(Expr::null(value.ty())), branches: vec![(filter, value)] }
}
