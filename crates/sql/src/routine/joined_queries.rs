//! Joins the queries of a [compiled](super::compiled) function to the rows for which it is called.
//!
//! Each becomes a subquery of its own, which depends only on the arguments that it reads. If one needs another's result,
//! or an argument may not be computed twice, the whole call is one subquery instead, which depends on all of them.

use expr::{Column, Expr};
use model::Result;
use plan::logical::{JoinKind, Logical};

use super::inline::{Body, only_if};
use super::lookup::Call;
use crate::binder::Binder;
use crate::query::Rows;

/// A query of at most one row.
pub(super) struct JoinedQuery {
    /// The columns that it reads in place of variables, as expressions of the arguments and of earlier queries.
    pub inputs: Vec<(Column, Expr)>,
    /// Whether it is run at all, as an expression of those.
    pub is_reached: Expr,
    pub plan: Logical,
    pub columns: Vec<Column>,
}

fn replace_columns(expr: &mut Expr, values: &[(Column, Expr)]) {
    expr.replace(&mut |part| Some(values.iter().find(|(column, _)| part.as_column() == Some(*column))?.1.clone()));
}

impl Binder<'_> {
    pub(super) fn value_with_queries(
        &mut self,
        call: &Call,
        mut body: Body,
        queries: Vec<JoinedQuery>,
    ) -> Result<Expr> {
        let is_result = |id| queries.iter().flat_map(|query| &query.columns).any(|column| column.id == id);
        let are_chained =
            queries.iter().flat_map(|query| &query.inputs).flat_map(|(_, it)| it.columns()).any(is_result);
        let may_repeat =
            call.arguments.iter().all(|argument| !argument.is_volatile() && !self.deferred.any_in(argument));
        if are_chained || !may_repeat && !queries.is_empty() {
            for JoinedQuery { inputs, is_reached, plan, .. } in queries {
                let plan = Logical::unit().project(inputs).filter(is_reached).join(JoinKind::Inner, plan, Expr::TRUE);
                body.rows.plan = body.rows.plan.join(JoinKind::Single, plan, Expr::TRUE);
            }
            return self.value_of_subquery(call, body);
        }
        let mut value = body.rows.outputs.remove(0).1;
        for JoinedQuery { mut inputs, is_reached, plan, columns } in queries {
            inputs.iter_mut().for_each(|(_, input)| replace_columns(input, &body.stand_ins));
            let outputs = columns.iter().map(|column| (String::new(), (*column).into())).collect();
            let own = Body { rows: Rows { plan, outputs }, stand_ins: inputs, is_called: is_reached };
            let (plan, renamed) = self.as_subquery(call, own, false)?;
            let results = self.defer_subquery(JoinKind::Single, plan, &renamed);
            replace_columns(&mut value, &columns.into_iter().zip(results).collect::<Vec<_>>());
        }
        self.substitute(only_if(body.is_called, value), body.stand_ins)
    }
}
