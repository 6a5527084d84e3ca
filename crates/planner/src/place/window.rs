//! Places windows, each of whose partitions must be whole on one site, unless it is cut [into pieces](super::ranges)
//! or needs only its [totals](super::totals).
//!
//! When only the first few ranks of each partition are wanted, each segment can first drop the rows that are not
//! even among the first few of its own share: a row's rank in the whole partition is never better than that.
//! And wherever they are ranked, a [`PartitionTopN`] first drops most of them without sorting.

use expr::{CompareOp, Expr, SortKey};
use itertools::Itertools;
use model::{Result, Rule, Value};
use plan::WindowFunction::{FirstValue, Lag, LastValue, Lead};
use plan::logical::Logical;
use plan::physical::{HotKeys, Operator, PartitionTopN};
use plan::{Window, WindowFunction};

use super::Planner;
use crate::cost::{self, Volume};
use crate::estimate::{ColumnProfile, combinations, expected_distinct};
use crate::locus::Sites;
use crate::path::{Choices, Path};
use crate::rewrite::is_cheap_to_repeat;
use crate::scalar::last_wanted_rank;

/// So few rows on a site are sorted in the cache.
const MIN_TOP_N_ROWS: f64 = 10_000.0;
/// A partition key that has this share of the rows is common.
const COMMON_SHARE: f64 = 0.01;

impl Planner<'_> {
    /// `filter` is what will be applied to the result.
    pub(super) fn window(&mut self, input: Logical, window: Window, filter: &Expr) -> Result<Choices> {
        let outputs = input.outputs();
        let repeatable = is_cheap_to_repeat(&input).then(|| input.clone());
        let choices = self.plan(input)?;
        let terms = window.partition_by.iter().filter_map(|key| self.terms.find(key)).collect_vec();
        let locus = choices.paths[0].locus;
        let lie_together = repeatable.is_some() && locus.sites == Sites::Spread && locus.keeps_together(&terms);
        if let Some(rule) = self.totals_rule(&window, &choices.profile, lie_together) {
            let input = repeatable.unwrap_or_else(|| self.spooled(choices, outputs));
            return self.window_by_totals(input, window, rule);
        }
        let last_rank = last_wanted_rank(&window, filter);
        if let (None, Some(input)) = (last_rank, repeatable)
            && let Some(split) = self.window_by_common_keys(input, &window, &choices)?
        {
            return Ok(split);
        }
        Ok(self.place_window(choices, &window, last_rank, last_rank.is_none()))
    }

    /// Rows ranked after `last_rank` may be left out. Huge partitions are cut only if `may_cut`.
    pub(super) fn place_window(
        &mut self,
        input: Choices,
        window: &Window,
        last_rank: Option<i64>,
        may_cut: bool,
    ) -> Choices {
        let Choices { mut profile, paths } = input;
        let width = profile.width();
        let keys = window.partition_by.iter().filter(|key| !key.is_volatile()).cloned().collect_vec();
        let terms = keys.iter().map(|key| self.terms.of(key)).collect_vec();
        let key_profiles = keys.iter().map(|key| profile.of(key)).collect_vec();
        let partitions = combinations(&key_profiles, profile.rows);
        let largest_share: f64 = key_profiles.iter().map(|key| key.largest_share()).product();
        let hash_keys = self.hash_keys(keys, &profile);
        let is_forced = self.environment.options.force_motions;

        let mut placed = Vec::new();
        let mut apart = Vec::new();
        let mut computed = Vec::new();
        for path in paths {
            if is_ordered_within_each_copy(&path, window) {
                placed.push(path);
                continue;
            }
            let path = self.pin(self.fit_to_evaluate(path, window.exprs()));
            if may_cut && let Some(piecewise) = self.piecewise_window(&path, window, largest_share, width) {
                computed.push(piecewise);
                continue;
            }
            let serves = path.locus.keeps_together(&terms) && !(is_forced && path.locus.sites == Sites::Spread);
            if serves { placed.push(path) } else { apart.push(path) }
        }
        let wanted = partitions * last_rank.unwrap_or(i64::MAX) as f64;
        // A scan in the order of the partitions is ranked a range at a time, if the window reads it directly.
        let is_clustered = key_profiles.iter().any(|key| key.clustering > 0.5);
        let partition_top_n = |planner: &Self, path: Path, rows: f64| match partition_top_n_for(window, last_rank) {
            Some(list) if !(is_clustered && matches!(path.operator, Operator::Scan(_))) => {
                planner.partition_top_n(path, list, rows, width)
            }
            _ => path,
        };
        if let (Some(last_rank), Some(cheapest)) = (last_rank, apart.first())
            && self.rules().is_enabled(Rule::PartialRanking)
        {
            // The rows of common keys are nearly all dropped, and no segment has every one of the other keys.
            let common = |key: &ColumnProfile| key.values_above(COMMON_SHARE).map(|(_, share)| share).sum::<f64>();
            let others =
                self.rows_per_site(cheapest) * (1.0 - key_profiles.iter().map(common).product::<f64>()).max(0.0);
            let local_partitions = partitions.min(expected_distinct(partitions, others) + 1.0 / COMMON_SHARE);
            let rows = (local_partitions * last_rank as f64 * self.cluster.segments).min(cheapest.rows);
            apart.push(self.first_ranks(partition_top_n(self, cheapest.clone(), rows), window, last_rank, rows, width));
        }
        for path in apart {
            if hash_keys.is_empty() || !is_forced {
                placed.push(self.gather(path.clone(), self.cluster.worker, width));
            }
            if !hash_keys.is_empty() {
                placed.push(self.redistribute(path, hash_keys.clone(), HotKeys::None, width));
            }
        }
        computed.extend(placed.into_iter().map(|path| {
            let rows = path.rows;
            let share = self.cluster.share(path.locus.sites).max(largest_share);
            let path = partition_top_n(self, path, wanted);
            let cost = cost::sort(Volume { rows: path.rows * share, width });
            path.then(Operator::Window(window.clone()), rows, cost)
        }));
        for (column, call) in &window.calls {
            if call.function.is_rank() {
                profile.add_ordinal(*column, profile.rows / partitions);
            } else if let WindowFunction::Ntile(Expr::Literal(Value::Int(tiles @ 1..), _)) = call.function {
                profile.add_ordinal(*column, profile.rows.min(tiles as f64));
            } else if let Lag { value, .. } | Lead { value, .. } | FirstValue(value) | LastValue(value) = &call.function
            {
                let picked =
                    ColumnProfile { is_scanned: false, is_computed: true, clustering: 0.0, ..profile.of(value) };
                profile.columns.insert(column.id, picked);
            } else {
                profile.add_computed(*column);
            }
        }
        Choices::new(profile, computed)
    }

    /// Puts a partition top-N on top, if there are enough rows to be worth it and more than the `wanted` that it will
    /// leave.
    fn partition_top_n(&self, input: Path, list: PartitionTopN, wanted: f64, width: f64) -> Path {
        let volume = self.volume(&input, width);
        let kept = wanted / input.rows;
        let is_worth_it = volume.rows >= MIN_TOP_N_ROWS && kept <= 0.75 || self.environment.options.exaggeration != 0;
        if !is_worth_it || !self.rules().is_enabled(Rule::PartitionTopN) {
            return input;
        }
        let (rows, top_n_table) = (wanted.min(input.rows), Volume { rows: volume.rows * kept.min(1.0), width: 16.0 });
        input
            .then(Operator::PartitionTopN(list), rows, cost::aggregate(volume, top_n_table) + cost::copy(volume))
            .made_by(Rule::PartitionTopN)
    }

    /// Keeps the rows that are ranked no lower than `last_rank` among those of their own site.
    fn first_ranks(&mut self, input: Path, window: &Window, last_rank: i64, rows: f64, width: f64) -> Path {
        let mut local = window.clone();
        let rank = self.columns.add_like(window.calls[0].0);
        local.calls[0].0 = rank;
        let input_rows = input.rows;
        let cost = cost::sort(self.volume(&input, width));
        let last_rank = Expr::Literal(Value::Int(last_rank.into()), rank.ty);
        let is_wanted = Expr::Compare(CompareOp::LtEq, Box::new(rank.into()), Box::new(last_rank));
        self.filter(input.then(Operator::Window(local), input_rows, cost), &is_wanted, rows / input_rows)
            .made_by(Rule::PartialRanking)
    }
}

/// Whether a window goes by the row ids of a replicated table. Those mean nothing elsewhere, so each copy computes its own.
fn is_ordered_within_each_copy(path: &Path, window: &Window) -> bool {
    let is_row_id = |key: &SortKey| key.expr.as_column().is_some_and(|it| path.resident_row_ids.contains(&it.id));
    path.locus.sites == Sites::Replicated && window.order_by.iter().any(is_row_id)
}

fn partition_top_n_for(window: &Window, last_rank: Option<i64>) -> Option<PartitionTopN> {
    Some(PartitionTopN {
        last_rank: u8::try_from(last_rank?).ok().filter(|&rank| rank > 0)?,
        sort_key: window.order_by.first()?.clone(),
        partition_by: window.partition_by.clone(),
        is_dense: window.calls[0].1.function == WindowFunction::DenseRank,
    })
}
