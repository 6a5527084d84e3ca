//! Places sorts and limits.
//!
//! Segments sort their own rows, and whichever gather comes next merges them. Under a limit, each segment sends no
//! more rows than could be wanted. What a limit ends early is costed accordingly, or admission would take the first
//! few rows of a large table for a heavy query.

use std::rc::Rc;

use expr::{ColumnId, Expr, SortKey};
use model::{Result, Rule, SqlError};
use plan::Flow;
use plan::logical::Logical;
use plan::physical::{Operator, Scan};

use super::Planner;
use crate::cost;
use crate::locus::Sites;
use crate::path::{Choices, Path};
use crate::rewrite::contains;

/// A limit is expected to read this many times the rows that it needs by the estimates, since filters may keep fewer.
const PHANTOM_POLICY: f64 = 10.0;

impl Planner<'_> {
    pub(super) fn sort(
        &mut self,
        input: Logical,
        keys: Vec<SortKey>,
        limit: Option<u64>,
        home: Sites,
    ) -> Result<Choices> {
        let input = self.plan_towards(input, home)?;
        Ok(self.sorted(input, keys, limit))
    }

    pub(super) fn sorted(&mut self, input: Choices, mut keys: Vec<SortKey>, limit: Option<u64>) -> Choices {
        let Choices { profile, paths } = input;
        // The merge must see the very values that were sorted, even of `random()`.
        let mut computed = Vec::new();
        for key in keys.iter_mut().filter(|key| key.expr.as_column().is_none()) {
            let column = self.columns.add(key.expr.to_sql(&|id| self.columns.name(id).to_owned()), key.expr.ty());
            computed.push((column, std::mem::replace(&mut key.expr, Expr::Column(column))));
        }
        let sorted = paths.into_iter().map(|path| {
            let path = self.extend(path, &computed);
            let volume = self.volume(&path, profile.width());
            let kept = limit.map_or(1.0, |limit| (limit as f64 / volume.rows).min(1.0));
            let rows = path.rows * kept;
            let read = match (&path.operator, keys.first()) {
                (Operator::Scan(scan), Some(key)) if self.may_bound(scan) => {
                    (1.0 - profile.of(&key.expr).clustering + PHANTOM_POLICY * kept).min(1.0)
                }
                _ => 1.0,
            };
            let path = cut_short(path, read);
            let cost = cost::sort(volume.times(kept)) + cost::evaluate(volume.rows * read, 8);
            path.then(Operator::Sort { keys: keys.clone(), limit }, rows, cost)
        });
        let sorted = sorted.collect();
        Choices::new(profile, sorted)
    }

    /// Whether a top-N's bound can reach this scan, which then reads little of a table that is stored in the sort's order.
    fn may_bound(&self, scan: &Scan) -> bool {
        self.rules().is_enabled(Rule::TopNPruning) && !scan.filters.iter().any(Expr::can_fail)
    }

    pub(super) fn limit(&mut self, input: Logical, offset: u64, limit: Option<u64>, home: Sites) -> Result<Choices> {
        // `OFFSET 0` is how one keeps PostgreSQL from merging a subquery. By now it has done that, and counts nothing.
        if offset == 0 && limit.is_none() {
            return self.plan_towards(input, home);
        }
        if let Some(limit) = limit
            && let Some(cheaper) = self.with_aggregates_after_limit(&input, offset, limit)?
        {
            return self.plan_towards(cheaper, home);
        }
        self.limited_series.extend(series_beneath(&input));
        let wanted = limit.map(|limit| limit.saturating_add(offset));
        let waits_for_all = wanted.is_some() && makes_all_calls_first(&input);
        let Choices { mut profile, paths } = match self.wanting_first_groups(input, wanted) {
            Logical::Sort { input, keys } => {
                let kept = wanted.filter(|_| self.rules().try_fire(Rule::TopNSort));
                self.sort(*input, keys, kept, home)?
            }
            other => self.plan_towards(other, home)?,
        };
        if writes(&paths[0]) {
            return Err(SqlError::unsupported("LIMIT on the rows of a write"));
        }
        let at_most = |rows: f64, limit: Option<u64>| limit.map_or(rows, |limit| rows.min(limit as f64));
        profile.resize(at_most(profile.rows - offset as f64, limit));
        profile.columns.values_mut().for_each(|column| column.is_scanned = false);
        let limited = paths.into_iter().map(|path| {
            let mut path = self.pin(path);
            if let Some(wanted) = wanted {
                let share = PHANTOM_POLICY * wanted as f64 / self.rows_per_site(&path);
                path = cut_short(path, share.min(1.0));
            }
            if path.locus.sites == Sites::Spread {
                let is_limited = matches!(path.operator, Operator::Sort { limit: Some(_), .. });
                if wanted.is_some() && !is_limited && self.rules().is_enabled(Rule::PartialLimit) {
                    let rows = at_most(self.rows_per_site(&path), wanted) * self.cluster.segments;
                    path =
                        path.then(Operator::Limit { offset: 0, limit: wanted }, rows, 0.0).made_by(Rule::PartialLimit);
                }
                if waits_for_all && !path.is_sorted_on_each_segment() {
                    // A merge gives no row before each segment has one or has ended, and so has made its calls.
                    let key = SortKey { expr: Expr::bigint(0), descending: false, nulls_first: false };
                    (_, path) = self.sorted(Choices::only(profile.clone(), path), vec![key], wanted).into_best();
                }
                path = self.gather(path, home, profile.width());
            }
            debug_assert!(path.locus.sites.is_single(), "the final limit counts all rows on one site");
            path.then(Operator::Limit { offset, limit }, profile.rows, 0.0)
        });
        let limited = limited.collect();
        Ok(Choices::new(profile, limited))
    }
}

/// Whether a grouping or a window has calls made for all its rows before it gives any, and the rows are sure to end.
fn makes_all_calls_first(node: &Logical) -> bool {
    let reads_calls =
        |it: &Logical| matches!(it, Logical::Aggregate { .. } | Logical::Window { .. }) && it.runs_even_if_unused();
    node.runs_even_if_unused()
        && contains(node, &reads_calls)
        && !contains(node, &|it| matches!(it, Logical::Recursive { .. }))
        && !node.may_be_endless()
}

/// The series whose rows reach this node through nothing but filters and projections.
fn series_beneath(node: &Logical) -> Option<ColumnId> {
    match node {
        Logical::Series { series, .. } => Some(series.column.id),
        Logical::Filter { input, .. } | Logical::Project { input, .. } => series_beneath(input),
        _ => None,
    }
}

/// Lowers a path's cost to that of making only a share of its rows. What must be done before the first row costs the same.
fn cut_short(mut path: Path, share: f64) -> Path {
    let (streamed, own_share) = match path.operator.properties().flow {
        _ if share >= 1.0 => return path,
        Flow::Streaming => (path.inputs.len(), share),
        Flow::HashJoin => (1, share.max(path.inputs[1].rows / (path.inputs[0].rows + path.inputs[1].rows))),
        Flow::Prefilter => (1, share),
        Flow::Breaker(_) | Flow::Spool(_) | Flow::Recursive => return path,
    };
    let cost_of_inputs = |path: &Path| path.inputs.iter().map(|input| input.cost).sum::<f64>();
    let own_cost = path.cost - cost_of_inputs(&path);
    for input in &mut path.inputs[..streamed] {
        *input = Rc::new(cut_short(Path::clone(input), share));
    }
    // A join's own cost is negative if its run-time filters save more than it costs. That saving shrinks with the scan.
    path.cost = cost_of_inputs(&path) + own_cost * if own_cost < 0.0 { share } else { own_share };
    path
}

/// Whether a path changes a table. Such a path must not be put under a limit, which stops its input early.
fn writes(path: &Path) -> bool {
    path.operator.properties().writes || path.inputs.iter().any(|input| writes(input))
}
