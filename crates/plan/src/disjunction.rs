//! Recognises a join condition such as `a.x = b.x OR a.y = b.y`, each of whose arms could be looked up by a key.

use expr::{CompareOp, Expr};

use crate::physical::JoinKey;

/// Each arm costs an index of the build side.
const MAX_ARMS: usize = 8;

/// The keys of each arm of a condition that is a disjunction, if every arm has some. The condition can be true only for
/// a pair of rows whose keys are equal in some arm. The two tests say whether an expression is over that side alone.
pub fn keys_of_arms(
    condition: &Expr,
    is_probe: impl Fn(&Expr) -> bool,
    is_build: impl Fn(&Expr) -> bool,
) -> Option<Vec<Vec<JoinKey>>> {
    let arms = match condition {
        _ if condition.is_volatile() => return None,
        Expr::Or(arms) if arms.len() <= MAX_ARMS => arms.clone(),
        Expr::InList(sought, items) if items.len() <= MAX_ARMS => {
            items.iter().map(|item| Expr::Compare(CompareOp::Eq, sought.clone(), Box::new(item.clone()))).collect()
        }
        _ => return None,
    };
    let as_key = |conjunct: Expr| {
        let Expr::Compare(op @ (CompareOp::Eq | CompareOp::NotDistinct), a, b) = conjunct else { return None };
        let (probe, build) = if is_probe(&a) { (*a, *b) } else { (*b, *a) };
        let is_joining =
            !probe.columns().is_empty() && !build.columns().is_empty() && is_probe(&probe) && is_build(&build);
        let is_key = is_joining && probe.ty().layout() == build.ty().layout();
        is_key.then_some(JoinKey { probe, build, nulls_equal: op == CompareOp::NotDistinct })
    };
    let keys_of = |arm: Expr| {
        let keys: Vec<_> = arm.into_conjuncts().into_iter().filter_map(as_key).collect();
        (!keys.is_empty()).then_some(keys)
    };
    arms.into_iter().map(keys_of).collect()
}
