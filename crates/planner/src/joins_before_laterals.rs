//! Keeps the rows that a later join or an IN drops from a volatile LATERAL item, whose subquery has failed for one of them.
//!
//! PostgreSQL may make such a join first. Here the subquery cannot wait for it, since the calls would have to wait too, and
//! a join that multiplies rows would repeat them. So the item's outer rows are first asked whether they have a partner. The
//! join itself stays where it is. This is done only for a statement that is planned again after an error.
//!
//! Invariant: what is copied can neither fail nor vary, and drops only rows that would make no row of the result.

use expr::{CompareOp, Expr};
use itertools::Itertools;
use model::Type;
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use crate::condition::Condition;
use crate::decorrelate::{can_fail, is_repeatable};
use crate::rewrite::contains;
use crate::scalar::ids;
use crate::subquery_joins::{correlated_columns, is_subquery, joins_subquery};

pub fn anticipate(root: &mut Logical, columns: &mut Columns) {
    visit(root, Vec::new(), columns);
}

/// `above` are the conditions that each of the node's rows must meet further up.
fn visit(node: &mut Logical, mut above: Vec<Condition>, columns: &mut Columns) {
    if !contains(node, &joins_fallible_calls) {
        return;
    }
    // A call must still be made for the rows that are dropped later.
    if node.exprs().into_iter().any(Expr::is_volatile) {
        above.clear();
    }
    let has_fallible_calls = joins_fallible_calls(node);
    match node {
        Logical::Filter { input, predicate } => visit(input, [safe_conditions(predicate), above].concat(), columns),
        Logical::Project { input, exprs } => {
            let beneath = above.into_iter().filter_map(|it| it.beneath(exprs));
            visit(input, beneath.filter(|it| !it.test.can_fail() && !can_fail(&it.subqueries)).collect(), columns);
        }
        Logical::With { definition, body, .. } => {
            visit(definition, Vec::new(), columns);
            visit(body, above, columns);
        }
        Logical::Join { kind, left, right, .. } if is_subquery(kind) => {
            visit(right, Vec::new(), columns);
            match kind {
                JoinKind::Mark { test, .. } if is_safe(right) && !test.can_fail() && !test.is_volatile() => {
                    above.iter_mut().for_each(|it| it.take_along(kind, right));
                }
                _ if right.is_volatile() => above.clear(),
                _ => {}
            }
            visit(left, above, columns);
        }
        Logical::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, condition } => {
            let mut for_right = Vec::new();
            if *kind == JoinKind::Inner && !condition.is_volatile() {
                above.extend(safe_conditions(condition));
                for_right = [partners_in(left, &above, columns), above.clone()].concat();
                above.extend(partners_in(right, &above, columns));
            }
            visit(right, for_right, columns);
            visit(left, above.clone(), columns);
            if has_fallible_calls {
                let own = ids(&left.outputs());
                for condition in above.into_iter().filter(|it| it.has_subquery() && it.columns().is_subset(&own)) {
                    let test = condition.join_to(left, columns);
                    **left = left.take().filter(test);
                }
            }
        }
        // A step may read the previous round only once.
        Logical::Recursive { seed: (seed, _), .. } => visit(seed, Vec::new(), columns),
        _ => node.inputs_mut().into_iter().for_each(|input| visit(input, Vec::new(), columns)),
    }
}

/// Whether a node joins in a volatile LATERAL item that has a subquery which can fail.
fn joins_fallible_calls(node: &Logical) -> bool {
    let Logical::Join { kind: JoinKind::Inner | JoinKind::Left, left, right, .. } = node else { return false };
    right.is_volatile()
        && !correlated_columns(left, right).is_empty()
        && contains(right, &|node| joins_subquery(node) && can_fail(node))
}

fn is_safe(plan: &Logical) -> bool {
    is_repeatable(plan) && !can_fail(plan)
}

fn safe_conditions(predicate: &Expr) -> Vec<Condition> {
    let conjuncts = predicate.clone().into_conjuncts().into_iter();
    conjuncts.filter(|test| !test.can_fail() && !test.is_volatile()).map(Condition::new).collect()
}

/// For each condition that links one side of an inner join to other rows, the test that such a row has a partner there.
fn partners_in(side: &Logical, conditions: &[Condition], columns: &mut Columns) -> Vec<Condition> {
    if !is_safe(side) || !side.free_columns().is_empty() {
        return Vec::new();
    }
    let outputs = side.outputs();
    let plain = conditions.iter().filter(|it| !it.has_subquery() && it.reads(&outputs));
    let (own, links): (Vec<_>, Vec<_>) = plain.partition(|it| it.columns().is_subset(&ids(&outputs)));
    let has_partner = |link: &Condition| {
        let tests = own.iter().chain([&link]).map(|it| it.test.clone()).collect_vec();
        let partners = side.clone().filter(Expr::all(tests)).duplicate(columns).0;
        let mark = columns.add("exists", Type::Bool);
        let subqueries = Logical::unit().join(JoinKind::Mark { mark, test: Expr::TRUE }, partners, Expr::TRUE);
        Condition { test: mark.into(), subqueries }
    };
    // A hash join finds the partners of an equality. Any other link would compare all pairs once more.
    let is_equality = |link: &&Condition| matches!(link.test, Expr::Compare(CompareOp::Eq, ..));
    links.into_iter().filter(is_equality).map(has_partner).collect()
}
