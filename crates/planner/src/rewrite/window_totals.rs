//! Computes totals over whole partitions in the window next to them, if that has the same partitions.
//!
//! `sum(x) OVER (PARTITION BY p)` needs no order, so the order of any other window over `p` will do. The rows are then
//! moved and sorted once, and a huge partition is cut into pieces once.

use itertools::Itertools;
use model::{Rule, Rules};
use plan::logical::Logical;
use plan::{Frame, FrameBound, Window};

use crate::scalar::{columns_of, ids};

pub fn merge(root: &mut Logical, rules: &Rules) {
    root.visit_mut(&mut |node| {
        let Logical::Window { input, window: upper } = node else { return };
        let Logical::Window { window: lower, .. } = &mut **input else { return };
        // A filter on a lone rank is answered without sorting, which a total beside it would prevent.
        let is_lone_rank = matches!(&upper.calls[..], [(_, call)] if call.function.is_rank());
        let has_totals = has_only_exact_totals(upper) || has_only_exact_totals(lower) && !is_lone_rank;
        if !has_totals || !are_independent_over_same_partitions(upper, lower) || !rules.try_fire(Rule::WindowMerging) {
            return;
        }
        if !has_only_exact_totals(upper) {
            std::mem::swap(upper, lower);
        }
        for (result, mut call) in upper.calls.drain(..) {
            call.frame = Frame { end: FrameBound::Unbounded, ..Frame::default() };
            lower.calls.push((result, call));
        }
        *node = input.take();
    });
}

fn has_only_exact_totals(window: &Window) -> bool {
    window.order_by.is_empty()
        && window.tie_breakers.is_empty()
        && window.calls.iter().all(|(_, call)| window.total_of(call).is_some_and(|total| total.combines_exactly()))
}

fn are_independent_over_same_partitions(upper: &Window, lower: &Window) -> bool {
    let lower_results = ids(&lower.calls.iter().map(|(result, _)| *result).collect_vec());
    let covers = |one: &Window, other: &Window| other.partition_by.iter().all(|key| one.partition_by.contains(key));
    covers(upper, lower)
        && covers(lower, upper)
        && columns_of(upper.exprs()).is_disjoint(&lower_results)
        && ![upper, lower].iter().flat_map(|it| it.exprs()).any(|it| it.is_volatile() || it.needs_coordinator())
}
