//! Keeps a correlated subquery from sampling a whole FROM item for each outer row, when it joins only a few of its rows.
//!
//! In `leg l JOIN shipment s USING (id) WHERE l.day = o.day AND random() < s.share`, the sample is beneath the join, so
//! the domain would be paired with every shipment. A *semi-join reduction* prevents that: beneath the sample, the item is
//! joined to the distinct keys of its partners, here `SELECT DISTINCT id FROM leg WHERE day = o.day`.
//!
//! Invariant: the reduction repeats no row of the item, and drops only rows that would not reach the subquery's result.

use expr::{CompareOp, Expr};
use model::Result;
use plan::RowOrder;
use plan::logical::{JoinKind, Logical};

use super::reuse::can_be_copied;
use super::{Decorrelator, Outer, compare};
use crate::scalar::{ColumnSet, ids, rejects_nulls};
use crate::subquery_joins::joins_subquery;

/// A row counts only if it passes the tests together with some row of each item.
#[derive(Clone, Default)]
pub(super) struct Partners {
    items: Vec<Logical>,
    /// They may read columns of items that are not listed.
    tests: Vec<Expr>,
}

impl Partners {
    fn add_tests(&mut self, predicate: &Expr, outer: &Outer) {
        // The keys of a join are computed for all rows even in an exact subquery.
        let may_fail_early = |test: &Expr| test.can_fail() && !matches!(test, Expr::Compare(CompareOp::Eq, ..));
        let can_repeat = |test: &Expr| !(test.is_volatile() || outer.is_exact && may_fail_early(test));
        self.tests.extend(predicate.clone().into_conjuncts().into_iter().filter(can_repeat));
    }

    /// Adds the parts of a join's side that can be read a second time.
    fn add_side(&mut self, side: &Logical, outer: &Outer) {
        if !outer.is_used_in(side) && can_be_copied(side) && !(outer.is_exact && side.can_fail()) {
            return self.items.push(side.clone());
        }
        match side {
            Logical::Filter { input, predicate } => {
                self.add_side(input, outer);
                self.add_tests(predicate, outer);
            }
            Logical::Join { kind: JoinKind::Inner, left, right, condition } if !joins_subquery(side) => {
                self.add_side(left, outer);
                self.add_side(right, outer);
                self.add_tests(condition, outer);
            }
            Logical::Join { kind, left, .. } if *kind != JoinKind::Full => self.add_side(left, outer),
            Logical::Project { input, .. } => self.add_side(input, outer),
            _ => {}
        }
    }

    /// The operands of each equality between two sets of columns.
    fn equalities(&self, first: &ColumnSet, second: &ColumnSet) -> Vec<(Expr, Expr)> {
        let reads_only = |operand: &Expr, set| !operand.columns().is_empty() && operand.columns().is_subset(set);
        let mut found = Vec::new();
        for test in &self.tests {
            if let Expr::Compare(CompareOp::Eq, a, b) = test {
                let pair = [(a, b), (b, a)].into_iter().find(|(a, b)| reads_only(a, first) && reads_only(b, second));
                found.extend(pair.map(|(a, b)| (Expr::clone(a), Expr::clone(b))));
            }
        }
        found
    }

    /// Joins items, starting from the outer row, until equalities link them to these columns. Returns that join and the
    /// equalities, or `None` if there is no such link or it needs no item.
    fn link_to(mut self, own: &ColumnSet, outer: &Outer) -> Option<(Logical, Vec<(Expr, Expr)>)> {
        let mut known = ids(&outer.columns);
        let mut linked = Vec::new();
        while self.equalities(own, &known).is_empty() {
            let is_next = |item: &Logical| !self.equalities(&ids(&item.outputs()), &known).is_empty();
            let item = self.items.remove(self.items.iter().position(is_next)?);
            known.extend(ids(&item.outputs()));
            linked.push(item);
        }
        let equalities = self.equalities(own, &known);
        let rows = linked.into_iter().reduce(|left, right| left.join(JoinKind::Inner, right, Expr::TRUE))?;
        self.tests.retain(|test| test.columns().is_subset(&known));
        Some((rows.filter(Expr::all(self.tests)), equalities))
    }
}

impl Decorrelator<'_> {
    /// `is_sampled` tells whether a volatile call lies between the node and the nearest written join above it.
    pub(super) fn reduce_samples(
        &mut self,
        node: &mut Logical,
        mut partners: Partners,
        is_sampled: bool,
        outer: &Outer,
    ) -> Result<()> {
        if !node.is_volatile() && !outer.is_used_in(node) {
            return if is_sampled { self.reduce(node, partners, outer) } else { Ok(()) };
        }
        let has_subquery = joins_subquery(node);
        let mut own = node.exprs();
        if has_subquery {
            node.inputs()[1].visit(&mut |inner| own.extend(inner.exprs()));
        }
        let is_sampled = is_sampled || own.iter().any(|expr| expr.is_volatile());
        // The rows of an effect are settled, and a join would lose the order of calls.
        let is_ordered = node.row_order() >= RowOrder::Windowed;
        if own.iter().any(|expr| expr.changes_state() || is_ordered && expr.runs_even_if_unused()) {
            partners = Partners::default();
        }
        match node {
            Logical::Filter { input, predicate } => {
                partners.add_tests(predicate, outer);
                self.reduce_samples(input, partners, is_sampled, outer)
            }
            Logical::Project { input, .. } => self.reduce_samples(input, partners, is_sampled, outer),
            Logical::Join { left, .. } if has_subquery => self.reduce_samples(left, partners, is_sampled, outer),
            Logical::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, condition } => {
                let mut of_right = partners.clone();
                if *kind == JoinKind::Inner {
                    partners.add_side(right, outer);
                    partners.add_tests(condition, outer);
                } else {
                    let nullable = ids(&right.outputs());
                    of_right
                        .tests
                        .retain(|test| test.columns().is_disjoint(&nullable) || rejects_nulls(test, &nullable));
                }
                of_right.add_side(left, outer);
                of_right.add_tests(condition, outer);
                self.reduce_samples(left, partners, false, outer)?;
                self.reduce_samples(right, of_right, false, outer)
            }
            // A recursion's round can be read only once.
            Logical::Recursive { .. } => Ok(()),
            _ => {
                let mut inputs = node.inputs_mut().into_iter();
                inputs.try_for_each(|input| self.reduce_samples(input, Partners::default(), false, outer))
            }
        }
    }

    fn reduce(&mut self, item: &mut Logical, partners: Partners, outer: &Outer) -> Result<()> {
        let outputs = item.outputs();
        let Some((rows, equalities)) = partners.link_to(&ids(&outputs), outer) else { return Ok(()) };
        let (own, theirs): (Vec<_>, Vec<_>) = equalities.into_iter().unzip();
        let keys: Vec<_> = theirs.iter().map(|key| self.columns.add("key", key.ty())).collect();
        let distinct = rows.project(keys.iter().copied().zip(theirs).collect()).aggregate(keys.clone(), Vec::new());
        let (distinct, renamed) = self.copy(&distinct)?;
        let matches = own.into_iter().zip(keys).map(|(own, key)| compare(CompareOp::Eq, own, renamed[&key.id].into()));
        *item = item.take().join(JoinKind::Inner, distinct, Expr::all(matches.collect())).keep(outputs);
        Ok(())
    }
}
