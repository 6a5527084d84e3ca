//! Columns that expressions use before any plan makes them.

use std::collections::{BTreeSet, HashMap};
use std::ops::Index;

use expr::{Column, ColumnId, Expr};
use plan::logical::{JoinKind, Logical};

/// How to make a column that an expression already uses.
#[derive(Clone)]
pub(crate) enum Deferred {
    Subquery {
        kind: JoinKind,
        plan: Box<Logical>,
    },
    /// A later column of the subquery whose first column this is.
    Alongside(Expr),
    /// A volatile value that is used more than once.
    Computed(Column, Expr),
}

impl Deferred {
    pub fn is_mark(&self) -> bool {
        matches!(self, Deferred::Subquery { kind: JoinKind::Mark { .. }, .. })
    }

    /// What must be computed first.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Deferred::Subquery { kind: JoinKind::Mark { test, .. }, .. } => vec![test],
            Deferred::Subquery { .. } => Vec::new(),
            Deferred::Alongside(expr) | Deferred::Computed(_, expr) => {
                vec![expr]
            }
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Deferred::Subquery { kind: JoinKind::Mark { test, .. }, .. } => vec![test],
            Deferred::Subquery { .. } => Vec::new(),
            Deferred::Alongside(expr) | Deferred::Computed(_, expr) => {
                vec![expr]
            }
        }
    }
}

/// The columns that are still to be made. Each leaves when it is attached to a plan.
#[derive(Clone, Default)]
pub(crate) struct DeferredColumns(HashMap<ColumnId, Deferred>);

impl Index<&ColumnId> for DeferredColumns {
    type Output = Deferred;

    fn index(&self, column: &ColumnId) -> &Deferred {
        &self.0[column]
    }
}

impl DeferredColumns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, column: &ColumnId) -> bool {
        self.0.contains_key(column)
    }

    pub fn get(&self, column: &ColumnId) -> Option<&Deferred> {
        self.0.get(column)
    }

    pub fn insert(&mut self, column: ColumnId, deferred: Deferred) {
        self.0.insert(column, deferred);
    }

    pub fn remove(&mut self, column: &ColumnId) -> Option<Deferred> {
        self.0.remove(column)
    }

    /// Adds a subquery that makes these columns.
    pub fn add_subquery(&mut self, kind: JoinKind, plan: Logical, columns: &[Column]) {
        if let [first, rest @ ..] = columns {
            self.0.insert(first.id, Deferred::Subquery { kind, plan: Box::new(plan) });
            self.0.extend(rest.iter().map(|column| (column.id, Deferred::Alongside((*first).into()))));
        }
    }

    /// Replaces parts of the expressions from which these columns are made, in their subqueries too.
    pub fn replace_in(&mut self, columns: &BTreeSet<ColumnId>, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) {
        for (_, operand) in self.0.iter_mut().filter(|(id, _)| columns.contains(id)) {
            operand.exprs_mut().into_iter().for_each(|expr| expr.replace(replacement));
            if let Deferred::Subquery { plan, .. } = operand {
                plan.visit_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(replacement)));
            }
        }
    }

    pub fn any_in(&self, expr: &Expr) -> bool {
        !self.all_in(expr).is_empty()
    }

    pub fn all_in(&self, expr: &Expr) -> Vec<Expr> {
        let mut found = Vec::new();
        if !self.0.is_empty() {
            expr.visit(&mut |part| {
                found.extend(part.as_column().filter(|column| self.0.contains_key(&column.id)).map(Expr::Column))
            });
        }
        found
    }

    /// The columns that an expression uses, and those that its subqueries use from outside.
    pub fn columns_needed_by(&self, expr: &Expr) -> BTreeSet<ColumnId> {
        let mut needed = expr.columns();
        let mut pending: Vec<_> = needed.iter().copied().collect();
        while let Some(id) = pending.pop() {
            let Some(deferred) = self.0.get(&id) else { continue };
            if let Deferred::Subquery { plan, .. } = deferred {
                needed.extend(plan.free_columns().into_iter().map(|column| column.id));
            }
            pending.extend(deferred.exprs().into_iter().flat_map(Expr::columns).filter(|id| needed.insert(*id)));
        }
        needed
    }

    /// The volatile operands that an expression waits for.
    pub fn operands_of(&self, expr: &Expr) -> BTreeSet<ColumnId> {
        if !self.any_in(expr) {
            return BTreeSet::new();
        }
        let mut needed = self.columns_needed_by(expr);
        needed.retain(|id| matches!(self.0.get(id), Some(Deferred::Computed(..))));
        needed
    }

    /// The operands and subqueries of `late` that can wait with them, because `early` does not need them.
    pub fn late_operands<'e>(&self, late: impl Iterator<Item = &'e Expr>, early: &[Expr]) -> BTreeSet<ColumnId> {
        let needed_early: BTreeSet<_> = early.iter().flat_map(|expr| self.columns_needed_by(expr)).collect();
        let can_wait = |id: &ColumnId| match self.0.get(id) {
            Some(Deferred::Alongside(first)) => first.columns().is_disjoint(&needed_early),
            Some(_) => !needed_early.contains(id),
            None => false,
        };
        late.flat_map(|expr| self.columns_needed_by(expr)).filter(can_wait).collect()
    }

    /// Whether an expression or one of its volatile operands passes a test.
    pub fn any_operand(&self, expr: &Expr, test: fn(&Expr) -> bool) -> bool {
        test(expr) || self.operands_of(expr).iter().flat_map(|id| self.0[id].exprs()).any(test)
    }

    /// Whether an expression, or anything that it waits for, calls `nextval` or `setval`.
    pub fn moves_sequence(&self, expr: &Expr) -> bool {
        expr.moves_sequence() || self.waits_for(expr, Expr::moves_sequence)
    }

    /// Whether any of the operands and subqueries that an expression waits for has an expression that passes a test.
    pub fn waits_for(&self, expr: &Expr, test: fn(&Expr) -> bool) -> bool {
        let mut passes = false;
        for deferred in self.columns_needed_by(expr).iter().filter_map(|id| self.0.get(id)) {
            passes |= deferred.exprs().into_iter().any(test);
            if let Deferred::Subquery { plan, .. } = deferred {
                plan.visit(&mut |node| passes |= node.exprs().into_iter().any(test));
            }
        }
        passes
    }

    /// Keeps an aggregate's argument from computing its operands for the rows that FILTER refuses.
    pub fn guard_by_filter(&mut self, argument: &Expr, filter: &Expr) {
        self.guard_operands(argument, &[], Some(filter), &mut self.operands_of(filter));
    }

    /// Makes the operands NULL for the rows that meet one of `stops`, or then fail `condition`. Those that are `guarded`
    /// already belong to an earlier branch.
    pub fn guard_operands(
        &mut self,
        expr: &Expr,
        stops: &[Expr],
        condition: Option<&Expr>,
        guarded: &mut BTreeSet<ColumnId>,
    ) {
        for id in self.operands_of(expr) {
            if guarded.insert(id)
                && (!stops.is_empty() || condition.is_some())
                && let Some(Deferred::Computed(column, value)) = self.0.get_mut(&id)
            {
                let null = Expr::null(column.ty);
                let mut branches: Vec<_> = stops.iter().map(|stop| (stop.clone(), null.clone())).collect();
                let mut otherwise = std::mem::replace(value, Expr::TRUE);
                branches.extend(condition.map(|when| (when.clone(), std::mem::replace(&mut otherwise, null))));
                *value = Expr::Case { branches, otherwise: Box::new(otherwise) };
            }
        }
    }

    /// Whether a condition, one of its operands or one of its correlated subqueries has a part that passes a test.
    pub fn evaluates_for_each_row(&self, condition: &Expr, test: impl Fn(&Expr, bool) -> bool) -> bool {
        let mut is_found = false;
        let mut search = |expr: &Expr, is_in_subquery| expr.visit(&mut |part| is_found |= test(part, is_in_subquery));
        search(condition, false);
        for deferred in self.columns_needed_by(condition).iter().filter_map(|id| self.0.get(id)) {
            deferred.exprs().into_iter().for_each(|expr| search(expr, false));
            if let Deferred::Subquery { plan, .. } = deferred
                && plan.is_volatile()
                && !plan.free_columns().is_empty()
            {
                plan.visit(&mut |node| node.exprs().into_iter().for_each(|expr| search(expr, true)));
            }
        }
        is_found
    }

    pub fn changes_state(&self, condition: &Expr) -> bool {
        self.evaluates_for_each_row(condition, |part, _| part.is_volatile_call() && part.changes_state())
    }
}
