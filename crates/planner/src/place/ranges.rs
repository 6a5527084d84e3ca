//! Shares the work of a huge partition between all segments, by cutting it into ranges of its sort keys.
//!
//! A partition must otherwise be whole on one worker, so one common key keeps a cluster waiting for one core. The
//! planner only decides that there may be such a key. Which partitions are cut, and where, is settled by a sample of the
//! rows themselves. The price is that every segment holds its rows until all have been sampled.
//!
//! Where statistics name the common keys and the input is cheap to read twice, only those keys' rows pay that price.

use expr::{Column, CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Layout, MotionId, Result, Rule, Type};
use plan::logical::Logical;
use plan::physical::{Operator, PiecewiseWindow, RangePartition, Ranges};
use plan::{Window, WindowFunction};

use super::Planner;
use crate::cost;
use crate::estimate::Profile;
use crate::locus::Sites;
use crate::passes::rewrite;
use crate::path::{Choices, Path};
use crate::scalar::{any, equal_means_same, ids};

/// A smaller partition is sorted before the segments could agree where to cut it.
const MIN_PARTITION_ROWS: f64 = 250e3;
/// So many rows are sorted in cache.
const MIN_PIECE_ROWS: u32 = 32 << 10;
/// Every segment gets twice this many rows of every piece, so with more there could be only a few pieces.
const MAX_EDGE_ROWS: u32 = 4096;
/// Every row is compared with each common value.
const MAX_COMMON_VALUES: usize = 8;
/// With a greater share in the common keys, the others do not repay a second scan.
const MOST_COMMON_SHARE: f64 = 0.6;

impl Planner<'_> {
    /// Whether a partition with this share of a path's rows would hold up the cluster. Tests ask for it at random.
    pub(super) fn is_worth_cutting(&self, path: &Path, largest_share: f64) -> bool {
        let is_huge = largest_share * self.cluster.segments > 1.0 && largest_share * path.rows >= MIN_PARTITION_ROWS;
        let is_forced = self.environment.options.exaggeration % 3 == 1;
        path.locus.sites == Sites::Spread && (is_huge || is_forced)
    }

    pub(super) fn ranges(&self, partition_by: Vec<Expr>, order_by: Vec<SortKey>) -> Ranges {
        let least_piece_rows = match self.environment.options.exaggeration {
            0 => MIN_PIECE_ROWS,
            seed => 1 + seed % 16,
        };
        Ranges { partition_by, order_by, least_piece_rows, exchange: MotionId::default() }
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
        let totals_rule = self.totals_rule(window, &common_rows);
        if totals_rule.is_none() && self.edge_rows(window).is_none()
            || !self.rules().try_fire(Rule::CommonKeyWindowSplit)
        {
            return Ok(None);
        }
        let whole = Logical::Window { input: Box::new(input), window: window.clone() };
        let mut branches = Vec::new();
        let mut branch_columns = Vec::new();
        for is_common in [true, false] {
            let (copy, renamed) = whole.duplicate(self.columns);
            branch_columns.push(copy.outputs());
            let Logical::Window { input, window } = copy else { unreachable!("it is a copy of a window") };
            let key = renamed[&key.id];
            let condition = if is_common { is_among(key, &values) } else { is_not_among(key, &values) };
            let outputs = ids(&input.outputs());
            let rows = rewrite(input.filter(condition), &outputs, self.columns, self.environment.context)?;
            branches.push(match totals_rule.filter(|_| is_common) {
                Some(rule) => self.window_by_totals(rows, window, rule)?,
                None => self.plan(rows).map(|rows| self.place_window(rows, &window, None, is_common))?,
            });
        }
        Ok(Some(self.unite(whole.outputs(), branches, &branch_columns)))
    }

    /// A key's column and its common values, if those are known, and leave many rows to the other values.
    fn common_values(&self, key: &Expr, profile: &Profile) -> Option<(Column, Vec<Expr>)> {
        let column = key.as_column().filter(|column| equal_means_same(column.ty))?;
        let profile = profile.of(key);
        let mut common = profile.values_above(self.cluster.hot_fraction()).collect_vec();
        if self.environment.options.exaggeration != 0 {
            // Any values give the same answer, so tests take whichever are known.
            common = profile.frequent.iter().take(2).map(|(value, _)| (value, 0.0)).collect();
        }
        let suits = (1..=MAX_COMMON_VALUES).contains(&common.len())
            && common.iter().all(|(value, _)| !value.is_null())
            && common.iter().map(|(_, share)| share).sum::<f64>() <= MOST_COMMON_SHARE;
        suits.then(|| (column, common.iter().map(|&(value, _)| Expr::Literal(value.clone(), column.ty)).collect()))
    }

    /// Computes the strings that a window's calls take beneath it, so that the sample sees how long they are.
    fn with_strings_computed(&mut self, input: Path, mut window: Window) -> (Path, Window) {
        use WindowFunction::*;
        let mut computed = Vec::new();
        for (_, call) in &mut window.calls {
            let (values, filter) = match &mut call.function {
                RowNumber | Rank | DenseRank | PercentRank | CumeDist | Ntile(_) => continue,
                Lag { value, default, .. } | Lead { value, default, .. } => (vec![value, default], None),
                FirstValue(value) | LastValue(value) | NthValue(value, _) => (vec![value], None),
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

fn comparisons(key: Column, op: CompareOp, values: &[Expr]) -> Vec<Expr> {
    values.iter().map(|value| Expr::Compare(op, Box::new(key.into()), Box::new(value.clone()))).collect()
}

fn is_among(key: Column, values: &[Expr]) -> Expr {
    any(comparisons(key, CompareOp::Eq, values))
}

/// True of exactly the rows of which [`is_among`] is not.
fn is_not_among(key: Column, values: &[Expr]) -> Expr {
    any(vec![Expr::all(comparisons(key, CompareOp::NotEq, values)), Expr::IsNull(Box::new(key.into()))])
}
