//! Gives a key to a join whose equality is in disguise, and which would otherwise try every pair of rows.

use expr::{Coercion, Column, CompareOp, Expr, Meaning};
use model::{Rule, Rules, Type};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Series};
use plan::lookup::{Side, Sides};

use super::may_read_twice;
use crate::scalar::{ids, rename, uncast};

pub fn reveal(root: &mut Logical, columns: &mut Columns, rules: &Rules) {
    root.visit_mut(&mut |node| {
        let Logical::Join { right, condition, .. } = node else { return };
        if condition.is_volatile() || condition.needs_coordinator() {
            return;
        }
        let rights = ids(&right.outputs());
        let sides = Sides(&|id| rights.contains(&id));
        let conjuncts = condition.clone().into_conjuncts();
        if conjuncts.iter().any(|conjunct| null_safe_key(conjunct, sides).is_some())
            && rules.try_fire(Rule::NullSafeEquality)
        {
            *condition = Expr::all(conjuncts.into_iter().flat_map(|it| with_null_safe_key(it, sides)).collect());
        }
        join_on_elements(node, sides, columns, rules);
    });
}

fn equated<'e>(condition: &'e Expr, sides: Sides) -> Option<[&'e Expr; 2]> {
    let Expr::Compare(CompareOp::Eq | CompareOp::NotDistinct, a, b) = condition else { return None };
    sides.are_opposite(a, b).then_some([a, b])
}

/// `a IS NOT DISTINCT FROM b`, if each arm of a condition says that they are equal or that both are NULL. It also tells
/// whether the condition says no more than that.
fn null_safe_key(condition: &Expr, sides: Sides) -> Option<(Expr, bool)> {
    let arms = Some(sides.arms(condition)).filter(|arms| arms.len() > 1)?;
    arms.iter().flatten().filter_map(|part| equated(part, sides)).find_map(|[a, b]| {
        let is_equality = |part: &Expr| equated(part, sides).is_some_and(|it| it == [a, b] || it == [b, a]);
        let tests = |part: &Expr, value| matches!(part, Expr::IsNull(it) if uncast(it) == uncast(value));
        let are_null = |arm: &[Expr]| [a, b].iter().all(|value| arm.iter().any(|part| tests(part, value)));
        let is_implied = arms.iter().all(|arm| arm.iter().any(is_equality) || are_null(arm));
        let is_whole = matches!(condition, Expr::Or(parts) if parts.len() == 2
            && parts.iter().any(is_equality)
            && parts.iter().any(|part| matches!(part, Expr::And(both) if both.len() == 2 && are_null(both))));
        let key = Expr::Compare(CompareOp::NotDistinct, Box::new(a.clone()), Box::new(b.clone()));
        (is_implied && (is_whole || !key.can_fail())).then_some((key, is_whole))
    })
}

fn with_null_safe_key(condition: Expr, sides: Sides) -> Vec<Expr> {
    match null_safe_key(&condition, sides) {
        Some((key, true)) => vec![key],
        Some((key, false)) => vec![key, condition],
        None => vec![condition],
    }
}

/// The value and the array of `value = ANY (array)`, or of `array @> ARRAY[value]` and its kin.
fn membership(condition: &Expr) -> Option<(&Expr, &Expr)> {
    fn only_element(array: &Expr) -> Option<&Expr> {
        let [element] = array.children()[..] else { return None };
        (array.meaning() == Some(Meaning::ArrayOfArguments)).then_some(element)
    }
    let Expr::Call { name, args, .. } = condition else { return None };
    let [a, b] = &args[..] else { return None };
    let within = |(one, array)| Some((only_element(one)?, array));
    match name.as_str() {
        "=any" => Some((a, b)),
        "<@" => within((a, b)),
        "@>" => within((b, a)),
        "&&" => within((a, b)).or_else(|| within((b, a))),
        _ => None,
    }
}

/// Repeats the side that has the array for each of its distinct elements. A side whose unmatched rows are kept must not be
/// repeated, so then the other side is joined to the elements of its distinct arrays, and the array becomes the key.
fn join_on_elements(node: &mut Logical, sides: Sides, columns: &mut Columns, rules: &Rules) -> Option<()> {
    let Logical::Join { kind, left, right, condition } = node else { return None };
    let mut conjuncts = condition.clone().into_conjuncts();
    if *kind == JoinKind::Full || conjuncts.iter().any(|conjunct| equated(conjunct, sides).is_some()) {
        return None;
    }
    let (position, (value, array)) = conjuncts.iter().enumerate().find_map(|(position, conjunct)| {
        Some((position, membership(conjunct).filter(|(value, array)| sides.are_opposite(value, array))?))
    })?;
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
