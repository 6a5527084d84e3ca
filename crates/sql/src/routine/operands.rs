//! Walks an expression as it was written.

use crate::Parsed;
use crate::syntax::Command;
use crate::syntax::ast::{Access, Body, Expr, ExprKind, QuantifiedSet, Query};

impl Expr {
    /// Leaves out what is within a subquery, and the clauses of an aggregate or a window function.
    fn operands(&self) -> Vec<&Expr> {
        use ExprKind::*;
        let mut all: Vec<&Expr> = Vec::new();
        match &self.kind {
            Column(_) | Star(_) | Literal(_) | Parameter(_) | Default => {}
            Exists(_) | Subquery(_) | ArraySubquery(_) => {}
            Cast(only, _) | TryCast(only, _) | Collate(only, _) | Prefix(_, only) | Not(only) => all.push(only),
            NamedArgument(_, only) | Variadic(only) => all.push(only),
            IsNull { operand, .. } | IsTruth { operand, .. } => all.push(operand),
            Infix(left, _, right)
            | IsDistinct { left, right, .. }
            | Quantified { value: left, set: QuantifiedSet::Array(right), .. } => all = vec![left, right],
            Quantified { value, .. } => all.push(value),
            And(items) | Or(items) | Array(items) | Row(items) | Grouping(items) => all.extend(items),
            Between { value, low, high, .. } => all = vec![value, low, high],
            InList { value, items, .. } => {
                all.push(value);
                all.extend(items);
            }
            Case { operand, branches, otherwise } => {
                if let Some(operand) = operand {
                    all.push(operand);
                }
                for (when, then) in branches {
                    all.extend([when, then]);
                }
                if let Some(otherwise) = otherwise {
                    all.push(otherwise);
                }
            }
            Access(value, steps) => {
                all.push(value);
                for step in steps {
                    match step {
                        self::Access::Index(index) => all.push(index),
                        self::Access::Slice(from, to) => all.extend([from, to].into_iter().flatten()),
                        self::Access::Field(..) | self::Access::AllFields(_) => {}
                    }
                }
            }
            Call(call) => all.extend(&call.args),
        }
        all
    }

    pub(super) fn has_part(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        let mut pending = vec![self];
        while let Some(part) = pending.pop() {
            if test(part) {
                return true;
            }
            pending.extend(part.operands());
        }
        false
    }

    fn holds_query(&self) -> bool {
        matches!(
            self.kind,
            ExprKind::Exists(_)
                | ExprKind::Subquery(_)
                | ExprKind::ArraySubquery(_)
                | ExprKind::Quantified { set: QuantifiedSet::Query(_), .. }
        )
    }
}

impl Query {
    /// Whether it is only a select list, without subqueries.
    pub(super) fn is_simple_expression(&self) -> bool {
        let Body::Select(select) = &self.body else { return false };
        self.with.is_none()
            && self.ordering.is_empty()
            && select.from.is_empty()
            && select.condition.is_none()
            && select.group_by.is_empty()
            && select.having.is_none()
            && select.distinct.is_none()
            && !select.outputs.iter().any(|output| output.expr.has_part(&Expr::holds_query))
    }
}

impl Parsed {
    /// Whether PostgreSQL's PL/pgSQL evaluates it without running a query.
    pub fn is_simple_expression(&self) -> bool {
        matches!(self.command(), Command::Query(query) if query.is_simple_expression())
    }
}
