//! Turns a join on `value = ANY (array)` into a hash join with the array's elements.

use expr::{Coercion, Column, CompareOp, Expr, Meaning};
use itertools::Itertools;
use model::{Rule, Type};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Series};
use plan::lookup::{Side, Sides};

use crate::Environment;
use crate::repetition::has_few_rows_for_each;
use crate::rewrite::may_read_twice;
use crate::scalar::{equated, ids, rename};

/// Returns whether it has changed anything.
pub fn rewrite_joins(root: &mut Logical, columns: &mut Columns, environment: &Environment) -> bool {
    let mut has_changed = false;
    root.visit_mut(&mut |node| has_changed |= join_on_elements(node, columns, environment).is_some());
    has_changed
}

/// The value and the array of `value = ANY (array)`, or of `array @> ARRAY[value]` and its kin.
fn membership(condition: &Expr) -> Option<(&Expr, &Expr)> {
    fn only_element(array: &Expr) -> Option<&Expr> {
        let [element] = array.children()[..] else { return None };
        (array.meaning() == Some(Meaning::ArrayOfArguments)).then_some(element)
    }
    let Expr::Call { function, args, .. } = condition else { return None };
    let [a, b] = &args[..] else { return None };
    let within = |(one, array)| Some((only_element(one)?, array));
    match function.meaning()? {
        Meaning::EqualsAny => Some((a, b)),
        Meaning::ContainedIn => within((a, b)),
        Meaning::Contains => within((b, a)),
        Meaning::Overlaps => within((a, b)).or_else(|| within((b, a))),
        _ => None,
    }
}

/// Repeats the side that has the array for each of its distinct elements. A side whose unmatched rows are kept must not be
/// repeated, so then the other side is joined to the elements of its distinct arrays, and the array becomes the key.
fn join_on_elements(node: &mut Logical, columns: &mut Columns, environment: &Environment) -> Option<()> {
    let Logical::Join { kind, left, right, condition } = node else { return None };
    let mut conjuncts = condition.clone().into_conjuncts();
    if *kind == JoinKind::Full || condition.is_volatile() || condition.needs_coordinator() {
        return None;
    }
    let rules = environment.rules();
    let rights = ids(&right.outputs());
    let sides = Sides(&|id| rights.contains(&id));
    let (position, (value, array)) = conjuncts.iter().enumerate().find_map(|(position, conjunct)| {
        Some((position, membership(conjunct).filter(|(value, array)| sides.are_opposite(value, array))?))
    })?;
    let keys = conjuncts.iter().filter_map(|conjunct| equated(conjunct, sides)).flatten().cloned().collect_vec();
    let is_keyed = |side: &Logical| !keys.is_empty() && has_few_rows_for_each(&keys, side, environment);
    // The keys may be what keeps out the rows for which these would fail.
    let is_guarded = !keys.is_empty() && (value.can_fail() || array.can_fail());
    if is_guarded || is_keyed(left) || is_keyed(right) {
        return None;
    }
    let (owner, other) = if sides.of(array) == Some(Side::Build) { (right, left) } else { (left, right) };
    let may_repeat = *kind == JoinKind::Inner || sides.of(array) == Some(Side::Build);
    if !(may_repeat || may_read_twice(owner)) || other.has_at_most_one_row() || !rules.is_enabled(Rule::ArrayJoin) {
        return None;
    }
    let element = columns.add("element", array.ty().element()?);
    let is_element = expr::compare(CompareOp::Eq, value.clone(), element.into()).ok()?;
    conjuncts[position] = if may_repeat {
        **owner = unnested(owner, array.clone(), element, columns)?;
        is_element
    } else {
        let (copy, renamed) = owner.duplicate(columns);
        let mut copied = array.clone();
        rename(&mut copied, &renamed);
        let distinct = columns.add("array", array.ty());
        let is_same = expr::compare(CompareOp::Eq, array.clone(), distinct.into()).ok();
        let is_same = is_same.filter(|_| !expr::needs_key(array.ty()))?;
        let mut arrays = copy.project(vec![(distinct, copied)]).aggregate(vec![distinct], Vec::new());
        let elements = unnested(&mut arrays, distinct.into(), element, columns)?;
        **other = other.take().join(JoinKind::Inner, elements, is_element);
        is_same
    };
    rules.record(Rule::ArrayJoin);
    *condition = Expr::all(conjuncts);
    Some(())
}

/// Takes the plan, unless it fails.
fn unnested(plan: &mut Logical, array: Expr, element: Column, columns: &mut Columns) -> Option<Logical> {
    let elements = expr::call("(distinct_elements)", vec![array]).ok()?;
    let distinct = columns.add("elements", elements.ty());
    let count =
        expr::coerce(expr::call("cardinality", vec![distinct.into()]).ok()?, Type::Int8, Coercion::Implicit).ok()?;
    let places = Series::counting(columns.add("place", Type::Int8), count);
    let series = Series { elements: vec![(element, distinct.into())], ..places };
    Some(Logical::Series { input: Box::new(plan.take().extend(vec![(distinct, elements)])), series })
}
