//! Recognises a join condition such as `a.x = b.x OR a.y = b.y OR b.y IS NULL`, each of whose arms could be looked up.

use expr::{CompareOp, Expr};

use super::arms::product;
use super::{Side, Sides};
use crate::physical::JoinKey;

impl Sides<'_> {
    /// The keys of each arm, if the condition can be true only for a pair of rows whose keys are equal in some arm.
    pub fn keys_of_arms(self, condition: &Expr) -> Option<Vec<Vec<JoinKey>>> {
        let has_key = |arm: &Vec<Expr>| arm.iter().any(|part| self.as_key(part).is_some());
        let is_narrowed = |arm: &Vec<Expr>| has_key(arm) || arm.iter().any(|part| self.of(part).is_some());
        let mut factors: Vec<_> = self.joining_conjuncts(condition).iter().map(|it| self.arms(it)).collect();
        factors.retain(|arms| arms.iter().any(has_key) && arms.iter().all(is_narrowed));
        (!factors.is_empty()).then(|| product(factors).iter().map(|arm| self.keys_of(arm)).collect())
    }

    /// An arm's conditions on single sides make one more key, which is NULL for the rows that fail them.
    fn keys_of(self, arm: &[Expr]) -> Vec<JoinKey> {
        let mut keys: Vec<_> = arm.iter().filter_map(|part| self.as_key(part)).collect();
        let conditions = [Side::Probe, Side::Build].map(|side| self.conditions_on(side, arm));
        if conditions.iter().any(Option::is_some) {
            let one = Expr::bigint(1);
            let [probe, build] = conditions.map(|condition| match condition {
                Some(it) => Expr::Case { branches: vec![(it, one.clone())], otherwise: Box::new(Expr::null(one.ty())) },
                None => one.clone(),
            });
            keys.push(JoinKey { probe, build, nulls_equal: false });
        }
        keys
    }

    fn as_key(self, condition: &Expr) -> Option<JoinKey> {
        let Expr::Compare(op @ (CompareOp::Eq | CompareOp::NotDistinct), a, b) = condition else { return None };
        let (probe, build) = if self.of(a) == Some(Side::Probe) { (a, b) } else { (b, a) };
        (self.are_opposite(a, b) && a.ty().layout() == b.ty().layout()).then(|| JoinKey {
            probe: expr::as_join_key(probe),
            build: expr::as_join_key(build),
            nulls_equal: *op == CompareOp::NotDistinct,
        })
    }
}
