//! Finds the keys that operators further up want rows to be hashed on, as System R finds interesting orders.
//!
//! A group is whole on one site if rows are hashed on any of its keys. If a grouping picks those that the next grouping,
//! window or join needs too, that one can take the groups where they lie.

use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use plan::logical::Logical;

use crate::scalar::uncast;

/// Only the nearest few operators can benefit, since each one in between is likely to move the rows.
const NEAREST: usize = 3;

/// Sets of columns that are wanted together at some grouping of the plan.
#[derive(Default)]
pub struct InterestingKeys(Vec<Vec<Column>>);

impl InterestingKeys {
    pub fn of(root: &Logical) -> Self {
        let mut found = Self::default();
        found.collect(root, Vec::new());
        found
    }

    /// Notes that the groupings by more than these keys, which are about to be planned, will be grouped by them.
    pub fn add(&mut self, keys: &[Column]) {
        if !keys.is_empty() {
            self.0.push(keys.to_vec());
        }
    }

    /// The interesting sets that consist of some of these keys.
    pub fn among(&self, keys: &[Column]) -> Vec<Vec<Column>> {
        let subsets = self.0.iter().filter(|set| set.iter().all(|column| keys.contains(column)));
        subsets.unique().take(NEAREST).cloned().collect()
    }

    /// `wanted` has a set for each operator above, the nearest first.
    fn collect(&mut self, node: &Logical, mut wanted: Vec<Vec<Column>>) {
        let column_of = |expr: &Expr| uncast(expr).as_column();
        match node {
            Logical::Project { exprs, .. } => {
                let source = |column: &Column| column_of(&exprs.iter().find(|(own, _)| own == column)?.1);
                wanted = wanted.iter().map(|set| set.iter().filter_map(source).collect()).collect();
            }
            Logical::Aggregate { keys, .. } => {
                wanted.iter_mut().for_each(|set| set.retain(|column| keys.contains(column)));
                self.0.extend(wanted.iter().filter(|set| !set.is_empty()).cloned());
                wanted.insert(0, keys.clone());
            }
            Logical::Window { window, .. } => {
                wanted.insert(0, window.partition_by.iter().filter_map(column_of).collect())
            }
            Logical::Join { condition, .. } => {
                let operands = |conjunct: Expr| match conjunct {
                    Expr::Compare(CompareOp::Eq | CompareOp::NotDistinct, a, b) => [column_of(&a), column_of(&b)],
                    _ => [None, None],
                };
                wanted.insert(0, condition.clone().into_conjuncts().into_iter().flat_map(operands).flatten().collect());
            }
            Logical::Filter { .. } => {}
            _ => wanted.clear(),
        }
        wanted.retain(|set| !set.is_empty());
        wanted.truncate(NEAREST);
        node.inputs().into_iter().for_each(|input| self.collect(input, wanted.clone()));
    }
}
