//! Places windows, each of whose partitions must be whole on one site, unless it is cut [into pieces](super::running).
//!
//! When only the first few ranks of each partition are wanted, each segment can first drop the rows that are not
//! even among the first few of its own share: a row's rank in the whole partition is never better than that.

use expr::{CompareOp, Expr};
use itertools::Itertools;
use model::{Result, Value};
use plan::logical::Logical;
use plan::physical::{HotKeys, Operator};
use plan::{Window, WindowFunction};

use super::Planner;
use crate::cost::{self, Flow};
use crate::estimate::combinations;
use crate::locus::Sites;
use crate::path::{Choices, Path};
use crate::scalar::{as_bound, widened_column};

impl Planner<'_> {
    /// `filter` is what will be applied to the result.
    pub(super) fn window(&mut self, input: Logical, window: Window, filter: &Expr) -> Result<Choices> {
        if last_wanted_rank(&window, filter).is_none()
            && let Some(choices) = self.window_in_pieces(&input, &window)?
        {
            return Ok(choices);
        }
        let Choices { mut profile, paths } = self.plan(input)?;
        let width = profile.width();
        let keys = window.partition_by.iter().filter(|key| !key.is_volatile()).cloned().collect_vec();
        let terms = keys.iter().map(|key| self.terms.of(key)).collect_vec();
        let key_profiles = keys.iter().map(|key| profile.of(key)).collect_vec();
        let partitions = combinations(&key_profiles, profile.rows);
        let largest_share: f64 = key_profiles.iter().map(|key| key.largest_share()).product();
        let hash_keys = self.hash_keys(keys, &profile);
        let is_forced = self.environment.options.force_motions;

        let (mut placed, mut apart) = (Vec::new(), Vec::new());
        for path in paths.into_iter().map(|path| self.pin(path)) {
            let serves = path.locus.keeps_together(&terms) && !(is_forced && path.locus.sites == Sites::Spread);
            if serves { placed.push(path) } else { apart.push(path) }
        }
        if let (Some(last_rank), Some(cheapest)) = (last_wanted_rank(&window, filter), apart.first()) {
            let rows = (partitions * last_rank as f64 * self.cluster.segments).min(cheapest.rows);
            apart.push(self.first_ranks(cheapest.clone(), &window, last_rank, rows, width));
        }
        for path in apart {
            if hash_keys.is_empty() || !is_forced {
                placed.push(self.gather(path.clone(), self.cluster.worker, width));
            }
            if !hash_keys.is_empty() {
                placed.push(self.redistribute(path, hash_keys.clone(), HotKeys::None, width));
            }
        }
        let computed = placed.into_iter().map(|path| {
            let (rows, share) = (path.rows, self.cluster.share(path.locus.sites).max(largest_share));
            path.then(Operator::Window(window.clone()), rows, cost::sort(Flow { rows: rows * share, width }))
        });
        for (column, call) in &window.calls {
            if is_rank(&call.function) {
                profile.add_ordinal(*column, profile.rows / partitions);
            } else {
                profile.add_unknown([*column]);
            }
        }
        Ok(Choices::new(profile, computed.collect()))
    }

    /// Keeps the rows that are ranked no lower than `last_rank` among those of their own site.
    fn first_ranks(&mut self, input: Path, window: &Window, last_rank: i64, rows: f64, width: f64) -> Path {
        let mut local = window.clone();
        let rank = self.columns.add_like(window.calls[0].0);
        local.calls[0].0 = rank;
        let (input_rows, cost) = (input.rows, cost::sort(self.flow(&input, width)));
        let last_rank = Expr::Literal(Value::Int(last_rank.into()), rank.ty);
        let is_wanted = Expr::Compare(CompareOp::LtEq, Box::new(rank.into()), Box::new(last_rank));
        self.filter(input.then(Operator::Window(local), input_rows, cost), &is_wanted, rows / input_rows)
    }
}

fn is_rank(function: &WindowFunction) -> bool {
    matches!(function, WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank)
}

/// The bound that a filter puts on a window's only call, if that is a rank.
fn last_wanted_rank(window: &Window, filter: &Expr) -> Option<i64> {
    let [(rank, call)] = window.calls.as_slice() else { return None };
    if !is_rank(&call.function) || window.exprs().into_iter().any(Expr::is_volatile) {
        return None;
    }
    filter.clone().into_conjuncts().iter().filter_map(as_bound).find_map(|(subject, op, value)| {
        let is_bound =
            widened_column(subject) == Some(*rank) && matches!(op, CompareOp::Lt | CompareOp::LtEq | CompareOp::Eq);
        i64::try_from(value.as_int().filter(|_| is_bound)?).ok()
    })
}
