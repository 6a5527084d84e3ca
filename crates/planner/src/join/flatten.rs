//! Takes a tree of joins apart into relations and conditions.
//!
//! Inner joins can be done in any order. The right side of a left, semi, anti, mark or single join is *attached*:
//! it stays one relation, and joins, as that kind, any set that holds the relations which its condition names. Such
//! joins commute with each other and with inner joins on their left. Projections in between are put off to the end.

use expr::{Column, Expr, Meaning};
use model::{Rule, Rules};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use super::relation_set::Set;
use crate::place::{is_join_tree, is_movable};
use crate::scalar::{ids, substitute};

/// A [`Set`] has 64 bits. What is left of a larger tree becomes one relation.
const MAX_JOINS: usize = 62;
/// Each projection that is put off is substituted into the conditions above it, which could grow without bound.
const MAX_COMPUTING_PROJECTIONS: usize = 4;

pub struct Leaf {
    pub node: Logical,
    /// For an attached relation: its kind of join, and all that was on that join's left.
    pub attachment: Option<(JoinKind, Set)>,
}

#[derive(Default)]
pub struct Flat {
    pub leaves: Vec<Leaf>,
    /// Conjuncts over the leaves' columns, each with the attached leaf whose ON clause it is part of, if any.
    pub conditions: Vec<(Expr, Option<usize>)>,
    pub projections: Projections,
    joins: usize,
    computing_projections: usize,
}

/// The projections that were put off, lowest first.
#[derive(Default)]
pub struct Projections(pub Vec<Vec<(Column, Expr)>>);

impl Projections {
    /// Spells an expression in the leaves' columns.
    pub fn expand(&self, expr: Expr) -> Expr {
        self.0.iter().rfold(expr, |expr, projection| substitute(expr, projection))
    }
}

pub fn flatten(tree: Logical) -> Flat {
    let mut flat = Flat::default();
    let is_repeatable = !tree.exprs().into_iter().any(Expr::is_volatile);
    match tree {
        Logical::Project { input, exprs } if is_repeatable => flat.add_projected(*input, exprs),
        other => flat.add(other),
    };
    flat
}

impl Flat {
    /// Has each average divided out once in the relation that it comes from, and not for every row that it is joined to.
    pub fn take_means_early(&mut self, columns: &mut Columns, rules: &Rules) {
        // A lone leaf would get back the projections that were just taken off it, and be planned again for ever.
        if self.leaves.len() == 1 || !rules.is_enabled(Rule::AveragePushdown) {
            return;
        }
        let conditions = self.conditions.iter_mut().map(|(condition, _)| condition);
        for expr in conditions.chain(self.projections.0.iter_mut().flatten().map(|(_, expr)| expr)) {
            expr.replace(&mut |part| {
                // An outer join gives NULL for it where it finds no match.
                if part.meaning() != Some(Meaning::Average) || part.can_fail() || !part.is_null_when(&|_| true) {
                    return None;
                }
                let used = part.columns();
                let leaf = self.leaves.iter_mut().find(|leaf| used.is_subset(&ids(&leaf.node.outputs())))?;
                rules.record(Rule::AveragePushdown);
                let mean = columns.add("mean", part.ty());
                leaf.node = leaf.node.take().extend(vec![(mean, part.clone())]);
                Some(mean.into())
            });
        }
    }

    fn add(&mut self, node: Logical) -> Set {
        // The first join must be taken apart whatever it is, or planning it as a leaf would come back here.
        let is_top = self.joins == 0;
        if !is_join_tree(&node) || self.joins == MAX_JOINS {
            return self.add_leaf(node, None);
        }
        match node {
            Logical::Filter { input, predicate } => {
                let set = self.add(*input);
                self.add_condition(predicate, None);
                set
            }
            Logical::Project { input, exprs } if self.computing_projections < MAX_COMPUTING_PROJECTIONS => {
                self.add_projected(*input, exprs)
            }
            Logical::Join { kind, left, right, condition } if is_top || is_movable(&kind, &condition) => {
                self.joins += 1;
                let left = if is_movable(&kind, &condition) { self.add(*left) } else { self.add_leaf(*left, None) };
                let (right, owner) = match kind {
                    JoinKind::Inner => (self.add(*right), None),
                    kind => (self.add_leaf(*right, Some((kind, left))), Some(self.leaves.len() - 1)),
                };
                self.add_condition(condition, owner);
                left | right
            }
            other => self.add_leaf(other, None),
        }
    }

    fn add_projected(&mut self, input: Logical, mut exprs: Vec<(Column, Expr)>) -> Set {
        exprs.retain(|(column, expr)| expr.as_column() != Some(*column));
        self.computing_projections += usize::from(exprs.iter().any(|(_, expr)| !expr.children().is_empty()));
        let set = self.add(input);
        self.projections.0.push(exprs);
        set
    }

    fn add_leaf(&mut self, node: Logical, attachment: Option<(JoinKind, Set)>) -> Set {
        self.leaves.push(Leaf { node, attachment });
        1 << (self.leaves.len() - 1)
    }

    fn add_condition(&mut self, condition: Expr, owner: Option<usize>) {
        let conjuncts = self.projections.expand(condition).into_conjuncts();
        self.conditions.extend(conjuncts.into_iter().map(|conjunct| (conjunct, owner)));
    }
}
