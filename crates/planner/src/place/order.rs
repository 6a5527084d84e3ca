//! Places sorts and limits.
//!
//! Segments sort their own rows, and whichever gather comes next merges them. Under a limit, each segment sends no
//! more rows than could be wanted.

use expr::{Expr, SortKey};
use model::{Result, Rule, SqlError};
use plan::logical::Logical;
use plan::physical::Operator;

use super::Planner;
use crate::cost;
use crate::locus::Sites;
use crate::path::{Choices, Path};

impl Planner<'_> {
    pub(super) fn sort(
        &mut self,
        input: Logical,
        mut keys: Vec<SortKey>,
        limit: Option<u64>,
        home: Sites,
    ) -> Result<Choices> {
        let Choices { profile, paths } = self.plan_towards(input, home)?;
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
            let cost = cost::sort(volume.times(kept)) + cost::evaluate(volume.rows, 8);
            path.then(Operator::Sort { keys: keys.clone(), limit }, rows, cost)
        });
        let sorted = sorted.collect();
        Ok(Choices::new(profile, sorted))
    }

    pub(super) fn limit(&mut self, input: Logical, offset: u64, limit: Option<u64>, home: Sites) -> Result<Choices> {
        // `OFFSET 0` is how one keeps PostgreSQL from merging a subquery. By now it has done that, and counts nothing.
        if offset == 0 && limit.is_none() {
            return self.plan_towards(input, home);
        }
        let wanted = limit.map(|limit| limit.saturating_add(offset));
        let Choices { mut profile, paths } = match input {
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
            if path.locus.sites == Sites::Spread {
                let is_limited = matches!(path.operator, Operator::Sort { limit: Some(_), .. });
                if wanted.is_some() && !is_limited && self.rules().is_enabled(Rule::PartialLimit) {
                    let rows = at_most(self.rows_per_site(&path), wanted) * self.cluster.segments;
                    path =
                        path.then(Operator::Limit { offset: 0, limit: wanted }, rows, 0.0).made_by(Rule::PartialLimit);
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

/// Whether a path changes a table. Such a path must not be put under a limit, which stops its input early.
fn writes(path: &Path) -> bool {
    path.operator.properties().writes || path.inputs.iter().any(|input| writes(input))
}
