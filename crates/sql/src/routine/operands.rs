//! Walks an expression as it was written.

use itertools::Itertools;
use model::catalog::Routine;

use crate::binder::Binder;
use crate::parameters::Parameters;
use crate::scalar::aggregate::is_aggregate;
use crate::set_functions::returns_set;
use crate::syntax::Command;
use crate::syntax::ast::{Access, Body, Expr, ExprKind, QuantifiedSet, Query};
use crate::{Environment, Parsed};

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

    fn needs_query(&self) -> bool {
        let ExprKind::Call(call) = &self.kind else { return self.holds_query() };
        call.over.is_some() || is_aggregate(&call.name) || returns_set(&call.name)
    }

    /// The same, with the users' functions. `None` if it depends on which overload the call means.
    fn needs_query_in(&self, environment: &dyn Environment) -> Option<bool> {
        let as_built_in = self.needs_query();
        let ExprKind::Call(call) = &self.kind else { return Some(as_built_in) };
        let own_name = call.name.rsplit('.').next().unwrap_or(&call.name);
        let mut namesakes = environment.catalog().routines_named(own_name);
        if call.is_built_in || call.over.is_some() || namesakes.all(|it| it.returns_set == as_built_in) {
            return Some(as_built_in);
        }
        let takes_the_arguments = |routine: &Routine| {
            let inputs = || routine.parameters.iter().filter(|it| it.is_input());
            (inputs().filter(|it| !it.is_optional).count()..=inputs().count()).contains(&call.args.len())
        };
        let candidates = Binder::new(environment, Parameters::Values(&[])).candidate_routines(&call.name).ok()?;
        let of_users = candidates.iter().filter(|(it, _)| takes_the_arguments(it)).map(|(it, _)| it.returns_set);
        let of_built_in = (as_built_in || expr::has_function(&call.name)).then_some(as_built_in);
        of_users.chain(of_built_in).dedup().at_most_one().ok().map(Option::unwrap_or_default)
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
    /// Whether it is only a select list, without subqueries, aggregates, windows or built-in sets.
    pub(super) fn is_simple_expression(&self) -> bool {
        self.is_select_list_without(&Expr::needs_query)
    }

    fn is_select_list_without(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        let Body::Select(select) = &self.body else { return false };
        self.with.is_none()
            && self.ordering.is_empty()
            && select.from.is_empty()
            && select.condition.is_none()
            && select.group_by.is_empty()
            && select.having.is_none()
            && select.distinct.is_none()
            && !select.outputs.iter().any(|output| output.expr.has_part(test))
    }
}

impl Parsed {
    /// Whether PostgreSQL's PL/pgSQL evaluates it without running a query. `None` if only types could tell.
    pub fn is_simple_expression(&self, environment: &dyn Environment) -> Option<bool> {
        let Command::Query(query) = self.command() else { return Some(false) };
        if query.is_select_list_without(&|part| part.needs_query_in(environment) != Some(false)) {
            return Some(true);
        }
        (!query.is_select_list_without(&|part| part.needs_query_in(environment) == Some(true))).then_some(false)
    }
}
