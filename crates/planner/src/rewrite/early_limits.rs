//! Repeats a limit beneath the left joins and unions that feed it.
//!
//! A left join keeps each of its left rows at least once. So if they alone decide the order, the first n rows of the join
//! come from the first n of those, and the other side need be read only for their keys. The first n rows of a union are
//! likewise among the first n of each input, whose scan can then skip what comes too late.
//!
//! Invariant: the limit and its sort stay where they were. Only which of several tied rows they keep may change.

use expr::{Column, Expr, SortKey};
use itertools::Itertools;
use model::{Rule, Rules};
use plan::logical::{JoinKind, Logical};

use super::{contains, is_cheap_to_repeat, writes};
use crate::scalar::{columns_of, ids, size, substitute};
use crate::subquery_joins::is_gate;

/// The rows that an early limit keeps pass through one site.
const MAX_ROWS: u64 = 10_000;
/// Each input of a union gets a motion of its own.
const MAX_UNION_INPUTS: usize = 16;
/// A sort key may grow to this many nodes on its way through projections.
const MAX_KEY_SIZE: usize = 100;

pub fn add(root: &mut Logical, rules: &Rules) {
    if !root.is_volatile() && !contains(root, &|node| matches!(node, Logical::Recursive { .. })) {
        root.visit_mut(&mut |node| {
            if let Logical::Limit { input, offset, limit: Some(limit) } = node
                && let rows @ ..=MAX_ROWS = limit.saturating_add(*offset)
                && !writes(input)
            {
                let limiter = Limiter { rows, rules };
                match &mut **input {
                    Logical::Sort { input, keys } if !keys.is_empty() => limiter.sink(input, keys, None),
                    other => limiter.sink(other, &[], None),
                }
            }
        });
    }
}

struct Limiter<'a> {
    rows: u64,
    rules: &'a Rules,
}

impl Limiter<'_> {
    /// `rule` is the one that has brought the limit past a join or a union. Until then a copy of it would gain nothing.
    fn sink(&self, node: &mut Logical, keys: &[SortKey], rule: Option<Rule>) {
        match node {
            Logical::Project { input, exprs } if let Some(keys) = spelled_with(keys, exprs) => {
                return self.sink(input, &keys, rule);
            }
            Logical::With { body, .. } => return self.sink(body, keys, rule),
            Logical::Join { kind: kind @ JoinKind::Left, left, right, condition }
                if columns_of(keys.iter().map(|key| &key.expr)).is_subset(&ids(&left.outputs()))
                    && !is_gate(kind, condition)
                    && !share_a_cte(left, right)
                    && self.rules.is_enabled(Rule::LimitBeforeJoin) =>
            {
                return self.sink(left, keys, Some(Rule::LimitBeforeJoin));
            }
            Logical::UnionAll { columns, inputs } if !keys.is_empty() && inputs.len() <= MAX_UNION_INPUTS => {
                for (input, own) in inputs.iter_mut().filter(|(input, _)| is_cheap_to_repeat(input)) {
                    let names = columns.iter().zip(own).map(|(united, own)| (*united, (*own).into())).collect_vec();
                    if let Some(keys) = spelled_with(keys, &names) {
                        self.sink(input, &keys, Some(Rule::LimitBeforeUnion));
                    }
                }
            }
            Logical::Limit { limit: Some(limit), .. } if *limit <= self.rows => return,
            _ => {}
        }
        let is_worth_it = !node.has_at_most_one_row()
            && contains(node, &|it| matches!(it, Logical::Scan(_) | Logical::CteScan { .. }))
            && !keys.iter().any(|key| key.expr.needs_coordinator());
        if is_worth_it && rule.is_some_and(|rule| self.rules.try_fire(rule)) {
            let mut input = Box::new(node.take());
            if !keys.is_empty() {
                input = Box::new(Logical::Sort { input, keys: keys.to_vec() });
            }
            *node = Logical::Limit { input, offset: 0, limit: Some(self.rows) };
        }
    }
}

fn spelled_with(keys: &[SortKey], definitions: &[(Column, Expr)]) -> Option<Vec<SortKey>> {
    let spelled = |key: &SortKey| {
        let expr = substitute(key.expr.clone(), definitions);
        (size(&expr) <= MAX_KEY_SIZE).then_some(SortKey { expr, ..*key })
    };
    keys.iter().map(spelled).collect()
}

/// They do if the right side is a subquery that is computed for all of the left side's rows. A limit would save none of that.
fn share_a_cte(left: &Logical, right: &Logical) -> bool {
    contains(left, &|node| {
        let Logical::CteScan { cte, .. } = node else { return false };
        contains(right, &|other| matches!(other, Logical::CteScan { cte: same, .. } if same == cte))
    })
}
