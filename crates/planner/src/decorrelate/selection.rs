//! Keeps the rows that no outer row selects away from whatever can fail in an exact subquery.
//!
//! To PostgreSQL an outer value is a constant, so `key = outer.key` restricts a scan, and no cast, join or grouping above it
//! meets the other rows. Here that condition becomes a join with the domain, which the search for a join order could put last.
//! So a copy of it is taken down to its relation, which is semi-joined with the domain there, beneath a barrier. The condition
//! itself stays, since joining the domain that early could pair each row with many of its values.
//!
//! Invariant: no condition that can fail is tested before an earlier one on the same relation, which may be there to protect it.

use expr::{Column, CompareOp, Expr};
use model::Result;
use plan::logical::{JoinKind, Logical};

use super::{Decorrelator, Outer, compare};
use crate::rewrite::leakproof_outputs;
use crate::scalar::{ColumnSet, ids, substitute, tells_equal_values_apart};
use crate::subquery_joins::joins_subquery;

struct Selector<'a> {
    outer: ColumnSet,
    domain: &'a Logical,
    /// Whether an error could quote a hidden row. Every condition on outer values is then used. Otherwise only plain
    /// equalities are, which make a hash join and raise no error of their own.
    is_thorough: bool,
}

impl Decorrelator<'_> {
    /// `domain` is a scan of the outer values.
    pub(super) fn select_first(&mut self, subquery: &mut Logical, outer: &Outer, domain: &Logical) -> Result<()> {
        if outer.columns.is_empty() || subquery.is_volatile() || subquery.has_effect() {
            return Ok(());
        }
        let is_thorough = self.columns.has_hidden_rows && self.columns.reads_hidden_rows;
        let selector = Selector { outer: ids(&outer.columns), domain, is_thorough };
        self.select(subquery, Vec::new(), false, &selector)
    }

    /// `conjuncts` hold for all the node's rows that are wanted. `is_at_risk` says whether any could make a node above fail.
    fn select(&mut self, node: &mut Logical, mut conjuncts: Vec<Expr>, is_at_risk: bool, by: &Selector) -> Result<()> {
        let feeds_risk =
            is_at_risk || !node.own_errors().is_empty() || node.exprs().into_iter().any(|it| by.fails_by_rows(it));
        let mut handed = by.hand_down(node, &mut conjuncts).into_iter();
        // An inner subquery has its turn when it is joined in.
        let has_subquery = joins_subquery(node);
        let feeds_risk = feeds_risk || has_subquery && node.inputs()[1].can_fail();
        for input in node.inputs_mut().into_iter().take(if has_subquery { 1 } else { usize::MAX }) {
            self.select(input, handed.next().unwrap_or_default(), feeds_risk, by)?;
        }
        conjuncts.retain(|it| it.columns().is_subset(&(&ids(&node.outputs()) | &by.outer)));
        if is_at_risk && conjuncts.iter().any(|it| by.selects(it)) {
            *node = self.selected(node.take(), conjuncts, by)?;
        }
        Ok(())
    }

    /// The rows that some outer value selects. The conditions that cannot fail come first, and then each of the others in turn.
    fn selected(&mut self, mut rows: Logical, mut conjuncts: Vec<Expr>, by: &Selector) -> Result<Logical> {
        conjuncts.retain(|it| by.is_thorough || by.selects(it));
        let (mut tested, fallible): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(|it| !it.can_fail());
        let needed = fallible.iter().rposition(|it| by.selects(it)).map_or(0, |last| last + 1);
        if tested.iter().any(|it| by.selects(it)) {
            rows = self.semi_joined(rows, &tested, by)?;
        }
        for conjunct in fallible.into_iter().take(needed) {
            let selects = by.selects(&conjunct);
            tested.push(conjunct);
            if selects {
                rows = self.semi_joined(rows, &tested, by)?;
            }
        }
        Ok(rows)
    }

    fn semi_joined(&mut self, rows: Logical, conjuncts: &[Expr], by: &Selector) -> Result<Logical> {
        let (values, renamed) = self.copy(by.domain)?;
        let mut condition = Expr::all(conjuncts.to_vec());
        condition
            .replace(&mut |part| Some(renamed[&part.as_column().filter(|it| by.outer.contains(&it.id))?.id].into()));
        Ok(Logical::Barrier { input: Box::new(rows.join(JoinKind::Semi, values, condition)) })
    }
}

impl Selector<'_> {
    /// Takes away the conjuncts that hold beneath a node, and returns those for each input, with the node's own.
    fn hand_down(&self, node: &Logical, conjuncts: &mut Vec<Expr>) -> Vec<Vec<Expr>> {
        match node {
            Logical::Filter { predicate, .. } => {
                vec![[predicate.clone().into_conjuncts(), std::mem::take(conjuncts)].concat()]
            }
            Logical::Join { kind: JoinKind::Full, .. } => Vec::new(),
            Logical::Join { left, .. } if joins_subquery(node) => vec![self.take(conjuncts, &ids(&left.outputs()))],
            Logical::Join { kind, left, right, condition } => {
                let mut own = condition.clone().into_conjuncts();
                let [lefts, rights] = [left, right].map(|side| ids(&side.outputs()));
                if *kind == JoinKind::Inner {
                    own.append(conjuncts);
                    *conjuncts = [self.implied(&own, &own), own].concat();
                    return vec![self.take(conjuncts, &lefts), self.take(conjuncts, &rights)];
                }
                own.splice(..0, self.implied(conjuncts, &own));
                vec![self.take(conjuncts, &lefts), self.take(&mut own, &rights)]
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
            Logical::Barrier { input } => {
                let mut leakproof = conjuncts.iter().filter(|it| it.is_leakproof()).cloned().collect();
                let taken = self.take(&mut leakproof, &leakproof_outputs(input));
                conjuncts.retain(|it| !taken.contains(it) || !self.selects(it));
                vec![taken]
            }
            _ => Vec::new(),
        }
    }

    /// The conjuncts that read only these columns and outer ones, if any of them selects. Those that do are removed.
    fn take(&self, conjuncts: &mut Vec<Expr>, columns: &ColumnSet) -> Vec<Expr> {
        let is_readable = |it: &Expr| (&it.columns() - &self.outer).is_subset(columns);
        if !conjuncts.iter().any(|it| self.selects(it) && is_readable(it)) {
            return Vec::new();
        }
        let taken = conjuncts.iter().filter(|it| is_readable(it)).cloned().collect();
        conjuncts.retain(|it| !is_readable(it) || !self.selects(it));
        taken
    }

    /// The same beneath a grouping or a window, where a condition must keep or drop all the rows of a group alike.
    fn take_for_groups(&self, conjuncts: &mut Vec<Expr>, keys: &ColumnSet) -> Vec<Expr> {
        let has_exception = conjuncts.iter().any(|it| !it.columns().is_disjoint(keys) && tells_equal_values_apart(it));
        if has_exception { Vec::new() } else { self.take(conjuncts, keys) }
    }

    /// Whether a condition compares the subquery's rows with outer values, in a way that is used.
    fn selects(&self, conjunct: &Expr) -> bool {
        let read = conjunct.columns();
        let is_plain = || {
            let is_key = |(own, other): (&Expr, &Expr)| own.columns().is_disjoint(&self.outer) && self.is_outer(other);
            !conjunct.can_fail() && equated(std::slice::from_ref(conjunct)).any(is_key)
        };
        !read.is_disjoint(&self.outer) && !read.is_subset(&self.outer) && (self.is_thorough || is_plain())
    }

    fn is_outer(&self, value: &Expr) -> bool {
        !value.columns().is_empty() && value.columns().is_subset(&self.outer)
    }

    fn fails_by_rows(&self, expr: &Expr) -> bool {
        let mut fails = false;
        expr.visit(&mut |part| fails |= part.can_fail_itself() && !part.columns().is_subset(&self.outer));
        fails
    }

    /// From `a = outer` among `selections` and `a = b` among `equalities`, `b = outer` follows.
    fn implied(&self, selections: &[Expr], equalities: &[Expr]) -> Vec<Expr> {
        let is_inner = |side: &Expr| side.as_column().is_some_and(|column| !self.outer.contains(&column.id));
        let mut implied = Vec::new();
        for (column, value) in equated(selections).filter(|(a, b)| is_inner(a) && self.is_outer(b) && !b.can_fail()) {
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
