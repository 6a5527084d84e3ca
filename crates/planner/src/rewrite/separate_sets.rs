//! Offers to compute grouping sets that have little in common from copies of their input.
//!
//! Sets are otherwise derived from one grouping by all their keys. For `(region), (product), (day)` that can have as many
//! rows as the input. So each set that no other contains gets a copy, and the sets within it are derived from it alone.

use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use model::{Rule, Rules, Type, Value};
use plan::Columns;
use plan::logical::Logical;

use super::aggregates::union_input;
use super::ctes::may_be_copied;
use super::map_inputs;
use super::offers::{Offer, Offers};

pub fn separate(node: Logical, columns: &mut Columns, offers: &mut Offers, rules: &Rules) -> Logical {
    let node = map_inputs(node, |input| separate(input, columns, offers, rules));
    let Logical::GroupingSets { sets, set_number, .. } = &node else { return node };
    let families = families(sets);
    let is_taken = families.len() > 1
        && rules.is_enabled(Rule::GroupingSetSeparation)
        && may_be_copied(&node, families.len())
        && offers.make(Offer::SeparateSets(set_number.id));
    if !is_taken {
        return node;
    }
    rules.record(Rule::GroupingSetSeparation);
    let inputs = families.iter().map(|family| only_these(&node, family, columns)).collect();
    Logical::UnionAll { columns: node.outputs(), inputs }
}

/// The numbers of the sets, in lists whose first contains the others.
fn families(sets: &[Vec<usize>]) -> Vec<Vec<usize>> {
    let mut families: Vec<Vec<usize>> = Vec::new();
    for number in (0..sets.len()).sorted_by_key(|number| std::cmp::Reverse(sets[*number].iter().unique().count())) {
        match families.iter_mut().find(|family| sets[number].iter().all(|key| sets[family[0]].contains(key))) {
            Some(family) => family.push(number),
            None => families.push(vec![number]),
        }
    }
    families
}

/// A copy of the node that has only one family's rows, as an input of a union.
fn only_these(node: &Logical, family: &[usize], columns: &mut Columns) -> (Logical, Vec<Column>) {
    let (mut copy, _) = node.duplicate(columns);
    let outputs = copy.outputs();
    let Logical::GroupingSets { keys, sets, set_number, .. } = &mut copy else { unreachable!("it is a copy") };
    let kept = sets[family[0]].iter().copied().unique().collect_vec();
    let renumbered = |key: &usize| kept.iter().position(|own| own == key).expect("the first set has every key");
    *sets = family.iter().map(|number| sets[*number].iter().map(renumbered).collect()).collect();
    *keys = kept.iter().map(|position| keys[*position]).collect();

    let int = |number: usize| Expr::Literal(Value::Int(number as i128), Type::Int4);
    let set_number = *set_number;
    let is_set = |own| Expr::Compare(CompareOp::Eq, Box::new(set_number.into()), Box::new(int(own)));
    let branches = family.iter().enumerate().skip(1).map(|(own, number)| (is_set(own), int(*number))).collect_vec();
    let number =
        if branches.is_empty() { int(family[0]) } else { Expr::Case { branches, otherwise: Box::new(int(family[0])) } };
    let made = copy.outputs();
    let value = |column: Column| match column {
        _ if column == set_number => (column, number.clone()),
        _ if made.contains(&column) => (column, column.into()),
        _ => (column, Expr::null(column.ty)),
    };
    union_input(copy, outputs.into_iter().map(value), columns)
}
