//! Inlines a PL/pgSQL function that is one RETURN QUERY, where its arguments differ from row to row, as under LATERAL.

use expr::{Coercion, Column, Expr};
use model::{Result, SqlError, SqlState, Type};
use plan::logical::Logical;

use super::inline::Body;
use super::lookup::Call;
use crate::binder::Binder;
use crate::query::Rows;
use crate::scalar::resolve_unknown;
use crate::syntax::Command;
use crate::variables::{Content, Variable, Variables};

impl Binder<'_> {
    pub(super) fn inline_returned_query(&mut self, call: &Call) -> Result<Option<(Logical, Vec<Column>)>> {
        let Call { callee, .. } = call;
        let routine = &callee.routine;
        if !routine.returns_set || self.has_constant_arguments(call) || !self.may_see_into(call) {
            return Ok(None);
        }
        let Some((parsed, on_conflict)) = self.environment.returned_query(routine)? else { return Ok(None) };
        let Command::Query(query) = parsed.command() else { return Ok(None) };
        self.size.count_join()?;
        let mut body = Body::new(Rows { plan: Logical::unit(), outputs: Vec::new() });
        let mut arguments = self.stand_ins(call, &mut body)?.into_iter();
        let variable =
            |name: &str, value| Variable::new(name, Some(&routine.name.name), Content::Scalar(value), Vec::new());
        let mut list = Vec::new();
        for parameter in &routine.parameters {
            let argument = if parameter.is_input() { arguments.next() } else { None };
            list.push(variable(&parameter.name, argument.unwrap_or(Expr::null(parameter.ty.given(callee.element)?))));
        }
        let numbered = list.len();
        list.push(variable("found", Expr::FALSE));
        let variables = Variables { list, numbered, on_conflict, collation: callee.collation, ..Variables::default() };
        let Rows { plan, outputs } = self.query_in_body(call, query, variables, Default::default())?;

        let values = outputs.into_iter().map(|(_, value)| resolve_unknown(value)).collect::<Result<Vec<_>>>()?;
        // A SQL function casts its result, but RETURN QUERY does not.
        if !values.iter().map(Expr::ty).map(Type::oid).eq(callee.columns.iter().map(|(_, ty)| ty.oid())) {
            let message = "structure of query does not match function result type";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let output = |(value, (name, ty)): (Expr, &(String, Type))| {
            Ok((name.clone(), expr::coerce(value, *ty, Coercion::Assignment)?))
        };
        body.rows = Rows { plan, outputs: values.into_iter().zip(&callee.columns).map(output).collect::<Result<_>>()? };
        self.as_subquery(call, body, false).map(Some)
    }
}
