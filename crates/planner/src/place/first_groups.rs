//! Drops most rows before they are grouped, where a limit keeps only the first few groups in the order of a key.
//!
//! Each site keeps the rows that have one of its first few values of that key. A group that is among the first of all is
//! among the first of each site, so it keeps all its rows. Without an order any groups will do, so one is made up.
//!
//! Invariant: a group that has lost rows comes after the limit's last group, and nothing that is computed from it can fail.

use expr::{Column, Expr, Hazard, SortKey};
use model::Rule;
use plan::logical::Logical;
use plan::physical::{Operator, PartitionTopN};

use super::Planner;
use super::after_limit::stored_source;
use crate::cost::{self, CACHED_GROUPS};
use crate::path::Path;
use crate::scalar::substitute;

/// What a limit tells the grouping directly beneath it.
pub struct FirstGroups {
    order: SortKey,
    count: u8,
}

impl Planner<'_> {
    /// Returns the limit's input, with a sort if it needs one. The next grouping to be placed is told which groups matter.
    pub(super) fn wanting_first_groups(&mut self, input: Logical, wanted: Option<u64>) -> Logical {
        let count = wanted.and_then(|wanted| u8::try_from(wanted).ok()).filter(|&count| count > 0);
        let Some(count) = count.filter(|_| self.rules().is_enabled(Rule::FirstGroups) && !input.is_volatile()) else {
            return input;
        };
        let input = self.in_some_order(input);
        if let Logical::Sort { input: groups, keys } = &input
            && !keys.iter().any(|key| key.expr.can_fail())
            && let Some(first) = keys.first()
            && let Some((key, rows)) = grouping_key(groups, first.expr.clone())
            && self.has_many_values(rows, key)
        {
            self.first_groups = Some(FirstGroups { order: SortKey { expr: key.into(), ..first.clone() }, count });
        }
        input
    }

    /// Sorts a grouping by a key that has many values, if nothing else sorts it.
    fn in_some_order(&self, node: Logical) -> Logical {
        let has_many_values = |column: &Column| {
            grouping_key(&node, (*column).into()).is_some_and(|(key, rows)| self.has_many_values(rows, key))
        };
        match node.outputs().into_iter().find(has_many_values) {
            Some(key) => {
                let keys = vec![SortKey { expr: key.into(), descending: false, nulls_first: false }];
                Logical::Sort { input: Box::new(node), keys }
            }
            None => node,
        }
    }

    fn has_many_values(&self, rows: &Logical, key: Column) -> bool {
        let Some((scan, stored)) = stored_source(rows, key) else { return false };
        let statistics = self.environment.statistics.get(&scan.table.id).and_then(|it| it.columns.get(&stored.number));
        statistics.is_some_and(|it| it.distinct >= CACHED_GROUPS) || self.environment.options.exaggeration != 0
    }

    /// The estimate of rows stays as it is, since the values may be too much alike for any to be dropped.
    pub(super) fn keep_first_groups(&self, input: Path, first: &FirstGroups, width: f64) -> Path {
        let list = PartitionTopN {
            partition_by: Vec::new(),
            sort_key: first.order.clone(),
            last_rank: first.count,
            is_dense: true,
        };
        let (rows, cost) = (input.rows, cost::copy(self.volume(&input, width)));
        input.then(Operator::PartitionTopN(list), rows, cost).made_by(Rule::FirstGroups)
    }
}

/// The key that an expression is, of a grouping beneath nothing but projections, and the rows that are grouped.
fn grouping_key(node: &Logical, expr: Expr) -> Option<(Column, &Logical)> {
    match node {
        Logical::Project { input, exprs } if !exprs.iter().any(|(_, expr)| expr.can_fail()) => {
            grouping_key(input, substitute(expr, exprs))
        }
        Logical::Aggregate { input, keys, .. } if !node.node_risks(&[Hazard::Error]) => {
            Some((expr.as_column().filter(|key| keys.contains(key))?, input))
        }
        _ => None,
    }
}
