//! Lets a call have effects behind a condition that is known before it: `CASE WHEN to_regclass('t') IS NULL THEN make('t') END`,
//! or `SELECT make('t') WHERE to_regclass('t') IS NULL`.
//!
//! Invariant: a condition that has decided for a call becomes a constant, so the plan cannot come to another verdict after it.

use expr::Expr;
use model::Value;
use model::catalog::Volatility;

use super::once;
use crate::binder::Binder;
use crate::syntax::ast;
use crate::system_state::{is_object_name, state_read_by};

impl Binder<'_> {
    /// Whether `guard` is computed exactly once, and one of the expressions that it guards names a function with effects.
    pub fn guards_effect<'e>(&self, guard: &ast::Expr, guarded: impl IntoIterator<Item = &'e ast::Expr>) -> bool {
        let has_effect = |part: &ast::Expr| {
            let ast::ExprKind::Call(call) = &part.kind else { return false };
            let mut routines = self.catalog.routines_named(call.name.rsplit('.').next().unwrap_or_default());
            routines.any(|it| it.volatility == Volatility::Volatile && matches!(self.only_reads(it), Ok(false)))
        };
        self.calls.computed_once.contains(&guard.id()) && guarded.into_iter().any(|it| it.has_part(&has_effect))
    }

    /// Whether a condition holds, if that can be known now.
    pub fn decide(&mut self, condition: &mut Expr) -> Option<bool> {
        // An earlier call might have changed the search path.
        let may_look_up = !self.calls.later.follows_volatile;
        let mut rest = condition.clone();
        rest.replace(&mut |part| match part {
            Expr::SystemFunctionCall { args, ty, .. }
                if may_look_up
                    && state_read_by(part).is_some()
                    && is_object_name(*ty)
                    && args.iter().all(Expr::is_immutable) =>
            {
                Some(Expr::null(*ty))
            }
            _ => None,
        });
        if !rest.is_immutable() || self.calls.pending.is_some() || !self.will_run() {
            return None;
        }
        // If it fails, it does so again when the statement runs.
        let holds = self.constant(condition).ok()?? == Value::Bool(true);
        *condition = if holds { Expr::TRUE } else { Expr::FALSE };
        self.modifiers.stable_values += 1;
        Some(holds)
    }

    /// Notes that a branch, which is yet to be bound, will be computed exactly once.
    pub fn note_reached(&mut self, branch: &ast::Expr) {
        self.note_once(once::in_expr(branch, &self.catalog));
    }

    /// Takes the WHERE of a query, before its outputs are bound.
    pub fn decide_only_row(&mut self, select: &ast::Select, conjuncts: &mut Vec<Expr>) {
        let outputs = select.outputs.iter().map(|output| &output.expr);
        if !select.from.is_empty() || !select.condition.as_ref().is_some_and(|it| self.guards_effect(it, outputs)) {
            return;
        }
        let mut condition = Expr::all(conjuncts.clone());
        if let Some(holds) = self.decide(&mut condition) {
            *conjuncts = condition.into_conjuncts();
            if holds {
                self.note_once(once::in_outputs(select, &self.catalog));
            }
        }
    }

    fn note_once(&mut self, (calls, expressions): once::Found) {
        self.calls.made_once.extend(calls);
        self.calls.computed_once.extend(expressions);
    }
}
