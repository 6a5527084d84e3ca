//! Applies an exact subquery's correlated conditions to their own relations, before anything else can fail for those rows.
//!
//! To PostgreSQL an outer value is a constant, so `key = outer.key` restricts a scan, and no join or grouping above it meets
//! the other rows. Here that condition becomes a join with the domain, which the search for a join order could put last.
//! So it is moved down to its relation, with that relation's other conditions, and a barrier is put over them.
//!
//! Invariant: no condition passes an earlier one that reads the same relation, which may be there to protect it.

use expr::{Column, CompareOp, Expr};
use plan::logical::{JoinKind, Logical};

use super::{Outer, compare};
use crate::scalar::{ColumnSet, ids, substitute, tells_equal_values_apart};
use crate::subquery_joins::joins_subquery;

pub(super) fn select_before_joins(subquery: &mut Logical, outer: &Outer) {
    if !outer.columns.is_empty() && !subquery.is_volatile() && !subquery.has_effect() {
        let selector = Selector { outer: ids(&outer.columns) };
        *subquery = selector.sink(subquery.take(), Vec::new(), Above::default());
    }
}

/// What lies between a node and the top of its subquery.
#[derive(Clone, Copy, Default)]
struct Above {
    has_join: bool,
    can_fail: bool,
}

struct Selector {
    outer: ColumnSet,
}

impl Selector {
    /// The node, filtered by `conjuncts`.
    fn sink(&self, mut node: Logical, mut conjuncts: Vec<Expr>, above: Above) -> Logical {
        if let Logical::Filter { input, predicate } = node {
            return self.sink(*input, [predicate.into_conjuncts(), conjuncts].concat(), above);
        }
        let can_fail = above.can_fail || node.node_risks(expr::Hazard::FAILURES) || conjuncts.iter().any(Expr::can_fail);
        let is_join = matches!(node, Logical::Join { .. }) && !joins_subquery(&node);
        let beneath = Above { has_join: above.has_join || is_join, can_fail };
        let sunk = if can_fail || node.can_fail() { self.hand_down(&mut node, &mut conjuncts) } else { Vec::new() };
        // An inner subquery has its turn when it is joined in.
        let entered = if joins_subquery(&node) { 1 } else { usize::MAX };
        let mut sunk = sunk.into_iter();
        for input in node.inputs_mut().into_iter().take(entered) {
            *input = self.sink(input.take(), sunk.next().unwrap_or_default(), beneath);
        }
        let needs_barrier = above.has_join && above.can_fail && conjuncts.iter().any(|it| self.selects(it));
        let selected = node.filter(Expr::all(conjuncts));
        if needs_barrier { Logical::Barrier { input: Box::new(selected) } } else { selected }
    }

    /// Takes away the conjuncts that go beneath a node, and returns those for each input.
    fn hand_down(&self, node: &mut Logical, conjuncts: &mut Vec<Expr>) -> Vec<Vec<Expr>> {
        let has_subquery = joins_subquery(node);
        match node {
            Logical::Join { kind: JoinKind::Full, .. } => Vec::new(),
            Logical::Join { left, .. } if has_subquery => vec![self.take(conjuncts, &ids(&left.outputs()))],
            Logical::Join { kind, left, right, condition } => {
                let mut own = std::mem::replace(condition, Expr::TRUE).into_conjuncts();
                let [lefts, rights] = [left, right].map(|side| ids(&side.outputs()));
                let sunk = if *kind == JoinKind::Inner {
                    own.append(conjuncts);
                    let implied = self.implied(&own, &own);
                    own.splice(..0, implied);
                    vec![self.take(&mut own, &lefts), self.take(&mut own, &rights)]
                } else {
                    let mut implied = self.implied(conjuncts, &own);
                    implied.retain(|it| self.reads_only(it, &rights));
                    own.splice(..0, implied);
                    vec![self.take(conjuncts, &lefts), self.take(&mut own, &rights)]
                };
                *condition = Expr::all(own);
                sunk
            }
            Logical::Project { exprs, .. } => {
                let is_plain = |value: &Expr| !value.can_fail() && value.columns().is_disjoint(&self.outer);
                let plain = exprs.iter().filter(|(_, value)| is_plain(value)).map(|(column, _)| column.id).collect();
                vec![self.take(conjuncts, &plain).into_iter().map(|it| substitute(it, exprs)).collect()]
            }
            Logical::UnionAll { columns, inputs } => {
                let taken = self.take(conjuncts, &ids(columns));
                let for_input = |(_, own): &(Logical, Vec<Column>)| {
                    let names = Vec::from_iter(columns.iter().zip(own).map(|(united, own)| (*united, (*own).into())));
                    taken.iter().map(|it| substitute(it.clone(), &names)).collect()
                };
                inputs.iter().map(for_input).collect()
            }
            Logical::Aggregate { keys, .. } => vec![self.take_for_groups(conjuncts, &ids(keys))],
            Logical::Window { window, .. } => {
                let keys = window.partition_by.iter().filter_map(|key| Some(key.as_column()?.id)).collect();
                vec![self.take_for_groups(conjuncts, &keys)]
            }
            Logical::Sort { input, .. } | Logical::Series { input, .. } => {
                vec![self.take(conjuncts, &ids(&input.outputs()))]
            }
            _ => Vec::new(),
        }
    }

    /// Removes and returns the conjuncts that read only these columns and outer ones, if any of them selects.
    fn take(&self, conjuncts: &mut Vec<Expr>, columns: &ColumnSet) -> Vec<Expr> {
        let has_any = conjuncts.iter().any(|it| self.selects(it) && self.reads_only(it, columns));
        conjuncts.extract_if(.., |it| has_any && self.reads_only(it, columns)).collect()
    }

    /// The same beneath a grouping or a window, where a condition must keep or drop all the rows of a group alike.
    fn take_for_groups(&self, conjuncts: &mut Vec<Expr>, keys: &ColumnSet) -> Vec<Expr> {
        let has_exception = conjuncts.iter().any(|it| self.reads_only(it, keys) && tells_equal_values_apart(it));
        if has_exception { Vec::new() } else { self.take(conjuncts, keys) }
    }

    /// Whether a condition compares the subquery's rows with outer values.
    fn selects(&self, conjunct: &Expr) -> bool {
        let read = conjunct.columns();
        !read.is_disjoint(&self.outer) && !read.is_subset(&self.outer)
    }

    fn reads_only(&self, conjunct: &Expr, columns: &ColumnSet) -> bool {
        let inner = &conjunct.columns() - &self.outer;
        !inner.is_empty() && inner.is_subset(columns)
    }

    /// From `a = outer` among `selections` and `a = b` among `equalities`, `b = outer` follows.
    fn implied(&self, selections: &[Expr], equalities: &[Expr]) -> Vec<Expr> {
        let is_inner = |side: &Expr| side.as_column().is_some_and(|column| !self.outer.contains(&column.id));
        let is_outer = |side: &Expr| !side.columns().is_empty() && side.columns().is_subset(&self.outer);
        let mut implied = Vec::new();
        for (column, value) in equated(selections).filter(|(a, b)| is_inner(a) && is_outer(b) && !b.can_fail()) {
            let equals = equated(equalities).filter(|(a, b)| *a == column && is_inner(b) && b.ty() == a.ty());
            let unknown = equals.filter(|(_, other)| !equated(selections).any(|known| known == (*other, value)));
            implied.extend(unknown.map(|(_, other)| compare(CompareOp::Eq, other.clone(), value.clone())));
        }
        implied
    }
}

/// The two sides of each equality, in both orders.
fn equated(conjuncts: &[Expr]) -> impl Iterator<Item = (&Expr, &Expr)> {
    let sides = conjuncts.iter().filter_map(|conjunct| match conjunct {
        Expr::Compare(CompareOp::Eq, a, b) => Some([(&**a, &**b), (&**b, &**a)]),
        _ => None,
    });
    sides.flatten()
}
