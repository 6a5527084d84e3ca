//! Plans the rows of a few common keys apart from the rest.
//!
//! A huge window partition or group needs sampling and cutting, which small ones would only pay for. Where statistics name
//! the common keys and the input is cheap to read twice, the operator becomes a union of two, each with its own plan.

use expr::{Column, CompareOp, Expr, equal_means_same};
use itertools::Itertools;
use model::Result;
use plan::logical::Logical;

use super::Planner;
use crate::estimate::Profile;
use crate::passes::rewrite;
use crate::path::Choices;
use crate::scalar::{any, ids};

/// Every row is compared with each common value.
const MAX_COMMON_VALUES: usize = 8;
/// With a greater share in the common keys, the others do not repay a second scan.
const MAX_COMMON_SHARE: f64 = 0.6;

impl Planner<'_> {
    /// The union of two copies of a node: one for the rows whose `key` is among the `values`, and one for the rest.
    /// `plan` is given each copy, and whether it is the first. The node's one input must give the same rows each time.
    pub(super) fn split_by_common_values(
        &mut self,
        whole: &Logical,
        key: Column,
        values: &[Expr],
        mut plan: impl FnMut(&mut Self, Logical, bool) -> Result<Choices>,
    ) -> Result<Choices> {
        let mut branches = Vec::new();
        let mut branch_columns = Vec::new();
        for is_common in [true, false] {
            let (mut copy, renamed) = whole.duplicate(self.columns);
            branch_columns.push(copy.outputs());
            let key = renamed[&key.id];
            let condition = if is_common { is_among(key, values) } else { is_not_among(key, values) };
            let input = copy.inputs_mut().remove(0);
            let outputs = ids(&input.outputs());
            *input = rewrite(input.take().filter(condition), &outputs, self.columns, self.environment.context)?;
            branches.push(plan(self, copy, is_common)?);
        }
        Ok(self.unite(whole.outputs(), branches, &branch_columns))
    }

    /// A key's column and its common values, if those are known, and leave many rows to the other values.
    pub(super) fn common_values(&self, key: &Expr, profile: &Profile) -> Option<(Column, Vec<Expr>)> {
        let column = key.as_column().filter(|column| equal_means_same(column.ty))?;
        let profile = profile.of(key);
        let mut common = profile.values_above(self.cluster.hot_fraction()).collect_vec();
        if self.environment.options.exaggeration != 0 {
            // Any values give the same answer, so tests take whichever are known.
            common = profile.frequent.iter().take(2).map(|(value, _)| (value, 0.0)).collect();
        }
        let suits = (1..=MAX_COMMON_VALUES).contains(&common.len())
            && common.iter().all(|(value, _)| !value.is_null())
            && common.iter().map(|(_, share)| share).sum::<f64>() <= MAX_COMMON_SHARE;
        suits.then(|| (column, common.iter().map(|&(value, _)| Expr::Literal(value.clone(), column.ty)).collect()))
    }
}

fn comparisons(key: Column, op: CompareOp, values: &[Expr]) -> Vec<Expr> {
    values.iter().map(|value| Expr::Compare(op, Box::new(key.into()), Box::new(value.clone()))).collect()
}

pub(super) fn is_among(key: Column, values: &[Expr]) -> Expr {
    any(comparisons(key, CompareOp::Eq, values))
}

/// True of exactly the rows of which [`is_among`] is not.
fn is_not_among(key: Column, values: &[Expr]) -> Expr {
    any(vec![Expr::all(comparisons(key, CompareOp::NotEq, values)), Expr::IsNull(Box::new(key.into()))])
}
