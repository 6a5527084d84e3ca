//! Finds whether a statement is sure to read a function in its FROM, so that the call may have effects.
//!
//! A report often fills a temporary table, and a dashboard wraps it in WHERE, LIMIT, a join or a subquery. PostgreSQL runs
//! such a function to its end, once, when its first row is asked for. So it is enough that some plan would ask for one.

use expr::{Column, Context, Expr};
use model::Value;
use plan::logical::{CteId, JoinKind, Logical};

use crate::binder::Binder;
use crate::{Statement, Write};

#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
enum Need {
    /// A constant keeps the plan from asking, as in the `WHERE 1 <> 1 LIMIT 0` by which a tool learns the columns.
    Never,
    /// It depends on rows, a subquery, another call or the session.
    Perhaps,
    Once,
}

struct Search<'a> {
    /// One of the function's.
    column: Column,
    context: &'a Context,
    /// Whether NULLs stand for the results of calls that are yet to be made.
    has_stand_ins: bool,
    /// The WITH queries that read it, each with its need if the query is read.
    ctes: Vec<(CteId, Need)>,
}

impl Search<'_> {
    /// `None` if the function is no part of this plan.
    fn need_in(&mut self, plan: &Logical) -> Option<Need> {
        match plan {
            Logical::Values { columns, .. } => columns.contains(&self.column).then_some(Need::Once),
            Logical::Limit { input, limit: Some(0), .. } => self.need_in(input).map(|_| Need::Never),
            Logical::Filter { input, predicate } => Some(self.need_in(input)?.min(self.need_under(predicate, input))),
            Logical::Join { kind, left, right, condition } => {
                let of_left = self.need_in(left);
                let of_right = self.need_in(right).map(|need| match kind {
                    JoinKind::Inner | JoinKind::Left | JoinKind::Full => need,
                    _ => need.min(Need::Perhaps),
                });
                let need = of_left.max(of_right)?;
                Some(match self.need_under(condition, plan) {
                    Need::Once => need,
                    of_condition if *kind == JoinKind::Inner => need.min(of_condition),
                    _ if of_left == Some(need) => need,
                    _ => need.min(Need::Perhaps),
                })
            }
            Logical::With { cte, definition, body } => {
                let of_definition = self.need_in(definition);
                self.ctes.extend(of_definition.map(|need| (*cte, need)));
                self.need_in(body).or(of_definition.map(|_| Need::Perhaps))
            }
            Logical::CteScan { cte, .. } => self.ctes.iter().find(|(it, _)| it == cte).map(|(_, need)| *need),
            Logical::Project { input, .. }
            | Logical::Limit { input, .. }
            | Logical::Sort { input, .. }
            | Logical::Aggregate { input, .. }
            | Logical::GroupingSets { input, .. }
            | Logical::Window { input, .. }
            | Logical::Series { input, .. }
            | Logical::Barrier { input }
            | Logical::Insert { input, .. } => self.need_in(input),
            _ => {
                plan.inputs().into_iter().filter_map(|input| self.need_in(input)).max().map(|it| it.min(Need::Perhaps))
            }
        }
    }

    /// PostgreSQL tests a condition that reads none of these rows first, and then may never ask for one.
    fn need_under(&self, condition: &Expr, rows: &Logical) -> Need {
        let mut rows = rows;
        // The subqueries of a condition are joined to the rows.
        while let Logical::Join { kind, left, .. } = rows
            && !matches!(kind, JoinKind::Inner | JoinKind::Left | JoinKind::Full)
        {
            rows = left;
        }
        let columns = rows.outputs();
        let need = |part: Expr| {
            if columns.iter().any(|it| part.columns().contains(&it.id)) {
                return Need::Once;
            }
            // The plan tests it again, after this call and the later ones.
            let mut may_change = !part.is_immutable();
            part.visit(&mut |it| may_change |= self.has_stand_ins && matches!(it, Expr::Literal(Value::Null, _)));
            match expr::simplify(part, self.context) {
                _ if may_change => Need::Perhaps,
                Expr::Literal(Value::Bool(true), _) => Need::Once,
                Expr::Literal(..) => Need::Never,
                _ => Need::Perhaps,
            }
        };
        condition.clone().into_conjuncts().into_iter().map(need).min().unwrap_or(Need::Once)
    }
}

impl Binder<'_> {
    /// Settles whether the pending call is made once, now that all of its statement is bound.
    pub fn settle_pending_from_item(&mut self, statement: &Statement) {
        let Some(column) = self.calls.pending_from_item else { return };
        let query = match statement {
            Statement::Explain { statement, analyze: true, .. } => return self.settle_pending_from_item(statement),
            Statement::Query(query) => query,
            Statement::Write(Write { query, .. }) if !self.writes.has_any_in_with => query,
            _ => return,
        };
        let (context, has_stand_ins) = (self.environment.context(), self.calls.later.has_unanswered_value);
        let need = Search { column, context, has_stand_ins, ctes: Vec::new() }.need_in(&query.root);
        let Some(call) = &mut self.calls.pending else { return };
        call.is_made_once = need == Some(Need::Once);
        // Binding may have made another constant of such a NULL, as in `id = ANY (coalesce(f(), '{}'))`.
        call.is_unneeded = need == Some(Need::Never) && !has_stand_ins;
    }
}
