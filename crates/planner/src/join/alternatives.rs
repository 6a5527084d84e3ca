//! Gives a key to a join on alternatives, such as `p.id = a.holder OR p.id = a.partner`, which would try every pair.
//!
//! The relation that offers the alternatives is read once for each, with that alternative as its key. A row is left
//! out of a reading if an earlier one gave it the same key.
//!
//! Invariant: a pair of rows for which the condition held matches in exactly one reading, and no other pair in any.

use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use model::{Rule, Rules};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use super::flatten::Flat;
use super::relation_set::{Set, members};
use crate::rewrite::is_cheap_to_repeat;
use crate::scalar::{ColumnSet, ids, rename};

const MAX_ALTERNATIVES: usize = 4;

/// True if all of `sought` equal the values of one of the `offered` lists.
struct Alternatives {
    sought: Vec<Expr>,
    offered: Vec<Vec<Expr>>,
}

pub fn give_keys(flat: &mut Flat, columns: &mut Columns, rules: &Rules) {
    for position in 0..flat.conditions.len() {
        let (condition, owner) = &flat.conditions[position];
        if !matches!(condition, Expr::Or(_) | Expr::InList(..)) || !condition.is_speculable() {
            continue;
        }
        let relations = relations_of(flat, condition);
        let owner = *owner;
        let found = members(relations).find_map(|offering| {
            // Repeating the rows of a side that the join preserves would repeat those that find no match.
            let leaf = &flat.leaves[offering];
            let may_repeat = owner.map_or(leaf.attachment.is_none(), |owner| owner == offering)
                && is_cheap_to_repeat(&leaf.node)
                && !matches!(leaf.attachment, Some((JoinKind::Full, _)));
            let alternatives = Alternatives::of(condition, &ids(&leaf.node.outputs())).filter(|_| may_repeat)?;
            (joined_by_keys(flat, 1 << offering) & relations == 1 << offering).then_some((offering, alternatives))
        });
        let found = found.filter(|_| rules.try_fire(Rule::OrExpansion));
        let Some((offering, Alternatives { sought, offered })) = found else { continue };
        let node = &mut flat.leaves[offering].node;
        let keys = offered[0].iter().map(|value| columns.add("alternative", value.ty())).collect_vec();
        let inputs = (1..=offered.len()).map(|count| reading(node, &offered[..count], columns)).collect();
        *node = Logical::UnionAll { columns: [node.outputs(), keys.clone()].concat(), inputs };
        let mut equalities = sought.into_iter().zip(keys).map(|(sought, key)| (equal(sought, key.into()), owner));
        flat.conditions[position] = equalities.next().expect("something is sought");
        flat.conditions.extend(equalities);
    }
}

fn equal(a: Expr, b: Expr) -> Expr {
    Expr::Compare(CompareOp::Eq, Box::new(a), Box::new(b))
}

fn relations_of(flat: &Flat, expr: &Expr) -> Set {
    let used = expr.columns();
    let positions = flat.leaves.iter().positions(|leaf| !ids(&leaf.node.outputs()).is_disjoint(&used));
    positions.fold(0, |set, position| set | 1 << position)
}

/// These relations, and all that a chain of equalities leads to from them.
fn joined_by_keys(flat: &Flat, mut set: Set) -> Set {
    let equalities = flat.conditions.iter().filter(|(it, _)| matches!(it, Expr::Compare(CompareOp::Eq, ..)));
    let links = equalities.map(|(equality, _)| relations_of(flat, equality)).collect_vec();
    while let Some(link) = links.iter().find(|link| *link & set != 0 && *link & !set != 0) {
        set |= link;
    }
    set
}

/// A copy of the relation with the last of these alternatives as further columns, and its outputs.
fn reading(node: &Logical, offered: &[Vec<Expr>], columns: &mut Columns) -> (Logical, Vec<Column>) {
    let (copy, renamed) = node.duplicate(columns);
    let mut earlier = offered.to_vec();
    earlier.iter_mut().flatten().for_each(|value| rename(value, &renamed));
    let own = earlier.pop().expect("there is an alternative");
    let differs = |other: Vec<Expr>| {
        let same = other.into_iter().zip(own.clone()).map(|(a, b)| equal(a, b)).collect();
        Expr::Not(Box::new(Expr::Coalesce(vec![Expr::all(same), Expr::FALSE])))
    };
    let rest = Expr::all(earlier.into_iter().map(differs).collect());
    let keys = own.into_iter().map(|value| (columns.add("alternative", value.ty()), value)).collect();
    let reading = copy.filter(rest).extend(keys);
    let outputs = reading.outputs();
    (reading, outputs)
}

impl Alternatives {
    /// `own` are the columns of the relation that is to offer them.
    fn of(condition: &Expr, own: &ColumnSet) -> Option<Self> {
        let arms = match condition {
            Expr::Or(arms) if arms.len() <= MAX_ALTERNATIVES => arms.clone(),
            Expr::InList(sought, items) if items.len() <= MAX_ALTERNATIVES => {
                items.iter().map(|item| equal((**sought).clone(), item.clone())).collect()
            }
            _ => return None,
        };
        let as_pair = |conjunct: Expr| {
            let Expr::Compare(CompareOp::Eq, a, b) = conjunct else { return None };
            let (sought, offered) = if a.columns().is_disjoint(own) { (*a, *b) } else { (*b, *a) };
            let theirs = sought.columns();
            let ours = offered.columns();
            (!theirs.is_empty() && theirs.is_disjoint(own) && !ours.is_empty() && ours.is_subset(own))
                .then_some((sought, offered))
        };
        let as_pairs = |arm: Expr| arm.into_conjuncts().into_iter().map(as_pair).collect::<Option<Vec<_>>>();
        let arms = arms.into_iter().map(as_pairs).collect::<Option<Vec<_>>>()?;
        let first = arms.first().filter(|first| first.iter().map(|(sought, _)| sought).all_unique())?;
        let in_order = |arm: &Vec<(Expr, Expr)>| {
            let like = |(sought, model): &(Expr, Expr)| {
                arm.iter()
                    .find(|(other, value)| other == sought && value.ty() == model.ty())
                    .map(|(_, value)| value.clone())
            };
            first.iter().map(like).collect::<Option<Vec<_>>>().filter(|values| values.len() == arm.len())
        };
        let offered = arms.iter().map(in_order).collect::<Option<_>>()?;
        Some(Self { sought: first.iter().map(|(sought, _)| sought.clone()).collect(), offered })
    }
}
