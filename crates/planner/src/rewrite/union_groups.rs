//! Offers to group each input of a UNION ALL before the union is grouped.
//!
//! A union hides its inputs' joins from the grouping above it. With a grouping of its own, an input can be summed by its
//! keys before it is joined to their names.
//!
//! Invariant: every expression is evaluated for the same rows as before.

use expr::{Aggregate, Column, Expr};
use itertools::Itertools;
use model::{Rule, Rules};
use plan::Columns;
use plan::logical::Logical;

use super::aggregates::{Combination, combine};
use super::offers::{Offer, Offers};
use crate::scalar::{size, substitute};

/// The most expression nodes that the copies of a grouping may have together.
const MAX_COPIED_SIZE: usize = 2000;

pub fn group_inputs(root: &mut Logical, columns: &mut Columns, offers: &mut Offers, rules: &Rules) {
    if !rules.is_enabled(Rule::UnionInputGrouping) {
        return;
    }
    root.visit_mut(&mut |node| {
        let Logical::Aggregate { input, keys, aggregates } = node else { return };
        let mut spelled =
            Grouping { keys: keys.iter().map(|&key| key.into()).collect(), aggregates: aggregates.clone() };
        let Some(Logical::UnionAll { columns: united, inputs }) = spelled.beneath_projections(input) else { return };
        let is_taken = !keys.is_empty()
            && aggregates.iter().all(|(_, aggregate)| aggregate.is_decomposable())
            && !has_volatile_call(input, aggregates)
            && inputs.iter().any(|(input, _)| ends_in_join(input))
            && inputs.len() * spelled.size() <= MAX_COPIED_SIZE
            && offers.make(Offer::GroupUnionInputs(keys[0].id));
        if !is_taken {
            return;
        }
        rules.record(Rule::UnionInputGrouping);
        let inputs = inputs.iter().map(|(input, own)| spelled.of_input(input.clone(), united, own, keys, columns));
        let inputs = inputs.collect();
        let Combination { partial, combining, .. } = combine(aggregates, false, columns);
        let united = keys.iter().copied().chain(partial.iter().map(|(column, _)| *column)).collect();
        *node = Logical::UnionAll { columns: united, inputs }.aggregate(std::mem::take(keys), combining);
    });
}

fn ends_in_join(plan: &Logical) -> bool {
    match plan {
        Logical::Project { input, .. } | Logical::Filter { input, .. } => ends_in_join(input),
        _ => matches!(plan, Logical::Join { .. }),
    }
}

fn has_volatile_call(input: &Logical, aggregates: &[(Column, Aggregate)]) -> bool {
    input.is_volatile() || aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs()).any(Expr::is_volatile)
}

#[derive(Clone)]
struct Grouping {
    keys: Vec<Expr>,
    aggregates: Vec<(Column, Aggregate)>,
}

impl Grouping {
    /// Spells the grouping in the columns of the first node that is no projection, and returns that node.
    fn beneath_projections<'p>(&mut self, mut plan: &'p Logical) -> Option<&'p Logical> {
        while let Logical::Project { input, exprs } = plan {
            self.respell(exprs);
            plan = Some(input).filter(|_| self.size() <= MAX_COPIED_SIZE)?;
        }
        Some(plan)
    }

    fn respell(&mut self, definitions: &[(Column, Expr)]) {
        let arguments = self.aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.exprs_mut());
        self.keys.iter_mut().chain(arguments).for_each(|expr| *expr = substitute(expr.clone(), definitions));
    }

    fn size(&self) -> usize {
        self.keys.iter().chain(self.aggregates.iter().flat_map(|(_, aggregate)| aggregate.exprs())).map(size).sum()
    }

    /// Groups an input whose `own` columns become the `united` ones.
    fn of_input(
        &self,
        input: Logical,
        united: &[Column],
        own: &[Column],
        keys: &[Column],
        columns: &mut Columns,
    ) -> (Logical, Vec<Column>) {
        let mut copy = self.clone();
        copy.respell(&united.iter().zip(own).map(|(united, own)| (*united, (*own).into())).collect_vec());
        copy.aggregates.iter_mut().for_each(|(result, _)| *result = columns.add_like(*result));
        let keys = keys.iter().map(|key| columns.add_like(*key)).collect_vec();
        let grouped = input.extend(keys.iter().copied().zip(copy.keys).collect()).aggregate(keys, copy.aggregates);
        let outputs = grouped.outputs();
        (grouped, outputs)
    }
}
