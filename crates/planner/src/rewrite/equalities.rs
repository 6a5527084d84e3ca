//! Gives a key to a join on `a = b OR (a IS NULL AND b IS NULL)`, which is how some tools spell IS NOT DISTINCT FROM.

use expr::{CompareOp, Expr};
use model::{Rule, Rules};
use plan::logical::Logical;
use plan::lookup::Sides;

use crate::scalar::{equated, ids, uncast};

pub fn reveal(root: &mut Logical, rules: &Rules) {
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
    });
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
