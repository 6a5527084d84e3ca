//! IN, ANY and ALL, from joins that only say whether a match exists.
//!
//! `x IN (SELECT y ...)` is true if some `x = y` is true; otherwise NULL if some `x = y` is NULL; otherwise false.
//! Those are two questions, and each is asked by a join of its own. No operator has to remember having seen a NULL,
//! which on one segment it would have seen alone. The second join reads a summary of the subquery with at most two
//! rows for each correlated key, one for its NULLs and one for the rest, so it is never quadratic.

use expr::{Aggregate, AggregateFunction, Column, ColumnId, CompareOp, Expr};
use itertools::Itertools;
use model::{Result, Rule, Type};
use plan::logical::{JoinKind, Logical};

use super::{Decorrelator, compare, used_among, uses_any};
use crate::scalar::{any, columns_of, is_never_null, rename};

/// Each field that may be NULL doubles the joins, so those after this many are only tested.
const MAX_NULL_PATTERN_FIELDS: usize = 3;

/// `sought op candidate`, where only the candidate comes from the subquery.
struct Test {
    op: CompareOp,
    sought: Expr,
    candidate: Expr,
}

impl Test {
    fn of(test: &Expr, left: &Logical, right: &Logical) -> Option<Test> {
        let Expr::Compare(op, a, b) = test else { return None };
        let in_left = left.outputs();
        let in_right = right.outputs();
        let (op, sought, candidate) = if uses_any(a, &in_right) { (op.mirrored(), b, a) } else { (*op, a, b) };
        let is_separate = !uses_any(sought, &in_right) && !uses_any(candidate, &in_left);
        is_separate.then(|| Test { op, sought: Expr::clone(sought), candidate: Expr::clone(candidate) })
    }
}

fn is_null(expr: Expr) -> Expr {
    Expr::IsNull(Box::new(expr::as_join_key(&expr)))
}

fn maybe_null(expr: &Expr, plan: &Logical) -> Expr {
    if is_never_null(expr, plan) { Expr::FALSE } else { is_null(expr.clone()) }
}

fn and(condition: Expr, more: Expr) -> Expr {
    Expr::all([condition.into_conjuncts(), more.into_conjuncts()].concat())
}

fn exists(left: Logical, right: Logical, condition: Expr, mark: Column) -> Logical {
    left.join(JoinKind::Mark { mark, test: Expr::TRUE }, right, condition)
}

impl Decorrelator<'_> {
    /// A filter drops NULL as it drops false. So a mark that it uses once, under nothing but AND, OR and NOT, can do
    /// with two values. The binder gives a mark that is used anywhere else a projection of its own.
    pub(super) fn note_filtered_marks(&mut self, plan: &Logical) {
        let Logical::Filter { input, predicate } = plan else { return };
        let mut below = &**input;
        let mut uses = Vec::new();
        find_uses(predicate, false, &mut uses);
        while let Logical::Join { kind: kind @ (JoinKind::Mark { .. } | JoinKind::Single), left, .. } = below {
            uses.extend(columns_of(below.exprs()).into_iter().map(|id| (id, None)));
            if let JoinKind::Mark { mark, .. } = kind
                && let Ok((_, Some(value))) = uses.iter().filter(|(id, _)| *id == mark.id).exactly_one()
            {
                self.null_as.insert(mark.id, *value);
            }
            below = left;
        }
    }

    pub(super) fn quantified_mark(
        &mut self,
        left: Logical,
        mut right: Logical,
        condition: Expr,
        mark: Column,
        mut test: Expr,
    ) -> Result<Logical> {
        if let Some(inequality) = Test::of(&test, &left, &right).filter(|test| test.op != CompareOp::Eq)
            && self.rules.try_fire(Rule::AnyToExtremes)
        {
            (right, test) = self.extremes(right, &condition, inequality);
        }
        let parts = test.clone().into_conjuncts();
        let tests: Option<Vec<_>> = parts.iter().map(|part| Test::of(part, &left, &right)).collect();
        let is_certain = |test: &Test| is_never_null(&test.sought, &left) && is_never_null(&test.candidate, &right);
        let null_as = self.null_as.get(&mark.id).copied();
        let is_two_valued = null_as == Some(false) || tests.as_ref().is_some_and(|tests| tests.iter().all(is_certain));
        if is_two_valued && self.rules.try_fire(Rule::TwoValuedIn) {
            return Ok(exists(left, right, and(condition, test), mark));
        }

        let kept = self.make_copyable(&mut right)?;
        let doubts = match tests.as_deref() {
            Some([only]) => vec![self.doubt(&left, &right, &condition, only)],
            Some(tests)
                if tests.iter().all(|it| it.op == CompareOp::Eq) && self.rules.try_fire(Rule::RowInByNullPatterns) =>
            {
                self.doubts_of_rows(&left, &right, &condition, tests)
            }
            _ => vec![(right.clone(), is_null(test.clone()))],
        };
        let found = self.columns.add("found", Type::Bool);
        let mut plan = exists(left, right, and(condition.clone(), test), found);
        let mut is_doubtful = Vec::new();
        for (rows, reason) in doubts {
            let ((rows, renamed), doubt) = (self.copy(&rows)?, self.columns.add("unknown", Type::Bool));
            let mut condition = and(condition.clone(), reason);
            rename(&mut condition, &renamed);
            plan = exists(plan, rows, condition, doubt);
            is_doubtful.push(doubt.into());
        }
        let mut doubt = any(is_doubtful);
        if null_as != Some(true) {
            doubt = Expr::And(vec![doubt, Expr::null(Type::Bool)]);
        }
        let value = Expr::Or(vec![found.into(), doubt]);
        Ok(kept.around(plan.extend(vec![(mark, value)])))
    }

    /// Rows, and a condition, of which one matches if some comparison is NULL, and none if all are false.
    fn doubt(&mut self, left: &Logical, right: &Logical, condition: &Expr, test: &Test) -> (Logical, Expr) {
        let has_null = self.columns.add("has_null", Type::Bool);
        let flagged = right.clone().extend(vec![(has_null, maybe_null(&test.candidate, right))]);
        let keys = [used_among([condition], &right.outputs()), vec![has_null]].concat();
        (flagged.aggregate(keys, Vec::new()), Expr::Or(vec![maybe_null(&test.sought, left), has_null.into()]))
    }

    /// The same for several equalities. Two rows are in doubt if some fields are NULL on either side, and the others are
    /// equal. So each choice of those fields has a join, whose keys are the others.
    fn doubts_of_rows(
        &mut self,
        left: &Logical,
        right: &Logical,
        condition: &Expr,
        tests: &[Test],
    ) -> Vec<(Logical, Expr)> {
        let is_certain = |test: &Test| is_never_null(&test.sought, left) && is_never_null(&test.candidate, right);
        let mut nullable = tests.iter().positions(|test| !is_certain(test)).collect_vec();
        let unkeyed = nullable.split_off(nullable.len().min(MAX_NULL_PATTERN_FIELDS));
        let mut doubts = Vec::new();
        for skipped in nullable.into_iter().powerset().filter(|it| !(it.is_empty() && unkeyed.is_empty())) {
            let mut fields = Vec::new();
            let mut reasons = Vec::new();
            for (position, Test { sought, candidate, .. }) in tests.iter().enumerate() {
                let is_skipped = skipped.contains(&position);
                let value = if is_skipped { maybe_null(candidate, right) } else { expr::as_join_key(candidate) };
                let field = self.columns.add(if is_skipped { "has_null" } else { "candidate" }, value.ty());
                let is_equal = || compare(CompareOp::Eq, sought.clone(), field.into());
                reasons.push(match () {
                    () if is_skipped => Expr::Or(vec![maybe_null(sought, left), field.into()]),
                    () if unkeyed.contains(&position) => Expr::Coalesce(vec![is_equal(), Expr::TRUE]),
                    () => is_equal(),
                });
                fields.push((field, value));
            }
            let mut keys = used_among([condition], &right.outputs());
            keys.extend(fields.iter().map(|(field, _)| *field));
            doubts.push((right.clone().extend(fields).aggregate(keys, Vec::new()), Expr::all(reasons)));
        }
        doubts
    }

    /// For any operator but `=`, only the least and greatest candidates matter, and whether one is NULL.
    fn extremes(&mut self, right: Logical, condition: &Expr, Test { op, sought, candidate }: Test) -> (Logical, Expr) {
        let functions: &[_] = match op {
            CompareOp::Lt | CompareOp::LtEq => &[AggregateFunction::Max],
            CompareOp::Gt | CompareOp::GtEq => &[AggregateFunction::Min],
            _ => &[AggregateFunction::Min, AggregateFunction::Max],
        };
        let candidate = expr::as_join_key(&candidate);
        let ty = candidate.ty();
        let has_null = self.columns.add("has_null", Type::Bool);
        let extreme = |function: &AggregateFunction| {
            (self.columns.add("extreme", ty), Aggregate::new(*function, vec![candidate.clone()], ty))
        };
        let aggregates: Vec<_> = functions.iter().map(extreme).collect();
        let test = any(aggregates.iter().map(|(extreme, _)| compare(op, sought.clone(), (*extreme).into())).collect());
        let keys = [used_among([condition], &right.outputs()), vec![has_null]].concat();
        (right.extend(vec![(has_null, is_null(candidate))]).aggregate(keys, aggregates), test)
    }
}

/// Lists each use of a column in a predicate, with the value that may stand for its NULL there, if one may.
fn find_uses(predicate: &Expr, is_negated: bool, uses: &mut Vec<(ColumnId, Option<bool>)>) {
    match predicate {
        Expr::Column(column) => uses.push((column.id, Some(is_negated))),
        Expr::Not(inner) => find_uses(inner, !is_negated, uses),
        Expr::And(parts) | Expr::Or(parts) => parts.iter().for_each(|part| find_uses(part, is_negated, uses)),
        other => uses.extend(other.columns().into_iter().map(|id| (id, None))),
    }
}
