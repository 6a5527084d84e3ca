//! Makes the plans that compute how one tree's rows differ from another's.
//!
//! The two trees are the same but for their bounds, and for scans that read an earlier commit in the old one. Their
//! difference is a list of *terms*: plans whose rows have one more column, which says whether the row is added or removed.
//!
//! | Node | Its terms |
//! |---|---|
//! | Scan | The rows that have been added to the table, and those that have been removed |
//! | Filter | Its input's under the old condition, and for each bound that has moved, the rows between its two places |
//! | Projection, series, sort, union | Its inputs', passed through it |
//! | Inner join | The left's joined to the new right, and the old left joined to the right's |
//! | Other joins but FULL | The left's joined to the new right, and the left rows that a term of the right matches, joined to each right |
//! | Aggregate | The groups that a term of its input touches, computed from each input |
//!
//! Invariant: as multisets, the old rows and the added ones are the new rows and the removed ones. A term may have a row
//! that neither tree has, which another then cancels.

use std::collections::HashMap;

use expr::{Column, ColumnId, CompareOp, Expr};
use model::{Since, Type, Value};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Recent, Scan, ScanColumn};

use super::part::{as_bound, conjuncts};

/// Each term is a query, with its own fixed costs.
const MAX_TERMS: usize = 8;

pub(super) struct Difference<'a> {
    pub columns: &'a mut Columns,
    /// The terms' further column, which is true for a row that is added.
    pub is_added: Column,
    /// About how many rows of a scan's table have changed.
    pub changed_rows: &'a dyn Fn(&Scan) -> u64,
}

impl Difference<'_> {
    /// `None` if a node that has no rule is affected.
    pub fn terms(&mut self, old: &Logical, new: &Logical) -> Option<Vec<Logical>> {
        if old == new {
            return Some(Vec::new());
        }
        let is_added = self.is_added;
        let terms = match (old, new) {
            (Logical::Scan(old), Logical::Scan(new)) => vec![self.of_scan(old, new)?],
            (Logical::Filter { input: old, predicate: before }, Logical::Filter { input: new, predicate: now }) => {
                let mut terms = self.of_moved_bounds(new, before, now)?;
                terms.extend(self.mapped(old, new, |term| term.filter(before.clone()))?);
                terms
            }
            (Logical::Project { input: old, .. }, Logical::Project { input: new, exprs }) => {
                self.mapped(old, new, |term| term.project([&exprs[..], &[(is_added, is_added.into())]].concat()))?
            }
            (Logical::Series { input: old, .. }, Logical::Series { input: new, series }) => {
                self.mapped(old, new, |term| Logical::Series { input: Box::new(term), series: series.clone() })?
            }
            (Logical::Sort { input: old, .. }, Logical::Sort { input: new, .. }) => self.terms(old, new)?,
            (Logical::UnionAll { inputs: old, .. }, Logical::UnionAll { inputs: new, columns }) => {
                let mut terms = Vec::new();
                for ((old, _), (new, sources)) in old.iter().zip(new) {
                    let pairs = columns.iter().zip(sources).chain([(&is_added, &is_added)]);
                    let exprs: Vec<_> = pairs.map(|(column, source)| (*column, Expr::from(*source))).collect();
                    terms.extend(self.mapped(old, new, |term| term.project(exprs.clone()))?);
                }
                terms
            }
            (Logical::Join { left: a, right: b, .. }, Logical::Join { kind, left, right, condition }) => {
                self.of_join(kind, condition, [a, left], [b, right])?
            }
            (Logical::Aggregate { input: old, .. }, Logical::Aggregate { input: new, keys, aggregates }) => {
                let changes = self.terms(old, new)?;
                let mut touched =
                    |input| Some(self.in_groups_of(&changes, input, keys)?.aggregate(keys.clone(), aggregates.clone()));
                let added = touched(new)?;
                let removed = touched(old)?;
                vec![self.exchange(added, removed)]
            }
            _ => return None,
        };
        (terms.len() <= MAX_TERMS).then_some(terms)
    }

    fn mapped(&mut self, old: &Logical, new: &Logical, node: impl Fn(Logical) -> Logical) -> Option<Vec<Logical>> {
        Some(self.terms(old, new)?.into_iter().map(node).collect())
    }

    fn signed(&self, rows: Logical, is_added: bool) -> Logical {
        rows.extend(vec![(self.is_added, Expr::Literal(Value::Bool(is_added), Type::Bool))])
    }

    fn of_scan(&mut self, old: &Scan, new: &Scan) -> Option<Logical> {
        let Since::Before(commit) = old.recent?.since else { return None };
        let estimated_rows = (self.changed_rows)(new);
        let rows = |since| Logical::Scan(Scan { recent: Some(Recent { since, estimated_rows }), ..new.clone() });
        Some(self.exchange(rows(Since::Added(commit)), rows(Since::Removed(commit))))
    }

    /// One term of two plans that have the same columns.
    fn exchange(&mut self, added: Logical, removed: Logical) -> Logical {
        let both = [self.signed(added, true), self.signed(removed, false)];
        let columns = both[0].outputs();
        let inputs = both.iter().map(|rows| self.copy_of(rows, &columns)).collect();
        Logical::UnionAll { columns, inputs }
    }

    /// A copy of a plan that has columns of its own, and what these have become.
    fn copy_of(&mut self, plan: &Logical, wanted: &[Column]) -> (Logical, Vec<Column>) {
        let (copy, renamed) = plan.duplicate(self.columns);
        (copy, wanted.iter().map(|column| renamed.get(&column.id).copied().unwrap_or(*column)).collect())
    }

    /// Moves the bounds one at a time.
    fn of_moved_bounds(&mut self, input: &Logical, before: &Expr, now: &Expr) -> Option<Vec<Logical>> {
        let mut current = conjuncts(before).to_vec();
        let mut terms = Vec::new();
        for (position, new) in conjuncts(now).iter().enumerate() {
            let old = std::mem::replace(current.get_mut(position)?, new.clone());
            if old == *new {
                continue;
            }
            let (is_floor, from) = as_bound(&old)?;
            let is_wider = is_floor == (as_bound(new)?.1 < from);
            let (wide, narrow) = if is_wider { (new.clone(), old) } else { (old, new.clone()) };
            // Its subject is not NULL where the wider condition holds.
            let Expr::Compare(op, subject, limit) = narrow else { return None };
            let mut between = current.clone();
            between[position] = wide;
            between.insert(position + 1, Expr::Compare(op.negated()?, subject, limit));
            terms.push(self.signed(input.clone().filter(Expr::all(between)), is_wider));
        }
        Some(terms)
    }

    fn of_join(
        &mut self,
        kind: &JoinKind,
        condition: &Expr,
        [old_left, new_left]: [&Logical; 2],
        [old_right, new_right]: [&Logical; 2],
    ) -> Option<Vec<Logical>> {
        let join = |left: Logical, right: Logical| left.join(kind.clone(), right, condition.clone());
        let mut terms = self.mapped(old_left, new_left, |term| join(term, new_right.clone()))?;
        let changes = self.terms(old_right, new_right)?;
        match kind {
            JoinKind::Full => return None,
            JoinKind::Inner => terms.extend(changes.into_iter().map(|term| join(old_left.clone(), term))),
            _ if changes.is_empty() => {}
            JoinKind::Left | JoinKind::Semi | JoinKind::Anti | JoinKind::Single | JoinKind::Mark { .. } => {
                let (changed, renamed) = self.all_rows_of(&changes, &new_right.outputs());
                let mut matches = condition.clone();
                matches.replace(&mut |part| Some(Expr::from(*renamed.get(&part.as_column()?.id)?)));
                let mut affected = self.having_match(old_left.clone(), changed, matches);
                let (cte, definition) = affected.store(self.columns);
                let both = self.exchange(join(affected.clone(), new_right.clone()), join(affected, old_right.clone()));
                terms.push(both.after(cte, definition));
            }
        }
        Some(terms)
    }

    /// The rows of an aggregate's input that have the same keys as some row of the terms.
    fn in_groups_of(&mut self, terms: &[Logical], input: &Logical, keys: &[Column]) -> Option<Logical> {
        let (changed, renamed) = self.all_rows_of(terms, keys);
        let same = |key: &Column| {
            // Only a plain equality can filter the scan.
            let op = if is_never_null(input, key.id) { CompareOp::Eq } else { CompareOp::NotDistinct };
            Expr::Compare(op, Box::new((*key).into()), Box::new(renamed[&key.id].into()))
        };
        let matches = Expr::all(keys.iter().map(same).collect());
        (!keys.is_empty()).then(|| self.having_match(input.clone(), changed, matches))
    }

    /// Some columns of the terms' rows, added or removed, under new names.
    fn all_rows_of(&mut self, terms: &[Logical], wanted: &[Column]) -> (Logical, HashMap<ColumnId, Column>) {
        let mut inputs: Vec<_> = terms.iter().map(|term| self.copy_of(term, wanted)).collect();
        let (rows, columns) = if inputs.len() == 1 {
            inputs.remove(0)
        } else {
            let columns: Vec<_> = wanted.iter().map(|column| self.columns.add_like(*column)).collect();
            (Logical::UnionAll { columns: columns.clone(), inputs }, columns)
        };
        (rows, wanted.iter().map(|column| column.id).zip(columns).collect())
    }

    /// It is spelled as EXISTS is bound, since `others` may read the columns of `rows`.
    fn having_match(&mut self, rows: Logical, others: Logical, condition: Expr) -> Logical {
        let outputs = rows.outputs();
        let mark = self.columns.add("changed", Type::Bool);
        let kind = JoinKind::Mark { mark, test: Expr::TRUE };
        rows.join(kind, others.filter(condition), Expr::TRUE).filter(mark.into()).keep(outputs)
    }
}

fn is_never_null(node: &Logical, wanted: ColumnId) -> bool {
    match node {
        Logical::Scan(scan) => {
            let is_it = |(column, source): &(Column, ScanColumn)| {
                column.id == wanted && matches!(source, ScanColumn::Stored(stored) if stored.not_null)
            };
            scan.columns.iter().any(is_it)
        }
        Logical::Filter { input, .. } => is_never_null(input, wanted),
        Logical::Project { input, exprs } => {
            let source = exprs.iter().find(|(column, _)| column.id == wanted).and_then(|(_, expr)| expr.as_column());
            source.is_some_and(|source| is_never_null(input, source.id))
        }
        Logical::Join { kind: JoinKind::Inner, left, right, .. } => {
            is_never_null(left, wanted) || is_never_null(right, wanted)
        }
        _ => false,
    }
}
