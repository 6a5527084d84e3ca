//! Recognises a LIMIT or OFFSET that is not a constant. The binder numbers its rows, and filters them by their numbers.

use expr::{Column, CompareOp, Expr};
use model::{Type, Value};
use plan::Columns;
use plan::logical::Logical;

use crate::subquery_joins::is_subquery;

/// The counts of a limit that the binder did not know.
#[derive(Clone, PartialEq)]
pub struct Counts {
    /// One row, with the values of the subqueries.
    pub source: Logical,
    pub offset: Expr,
    pub limit: Expr,
}

impl Counts {
    /// Recognises the filter that the binder makes of such a limit, if it takes its rows as they come.
    pub fn of(node: &Logical) -> Option<Counts> {
        let Logical::Filter { input, predicate: Expr::Case { branches, .. } } = node else { return None };
        let (Expr::Coalesce(tests), _) = branches.first()? else { return None };
        let Expr::Compare(CompareOp::LtEq, place, limit) = tests.first()? else { return None };
        let (Expr::Call { args: terms, .. }, Expr::Call { name, args, .. }) = (&**place, &**limit) else { return None };
        if name != "(limit)" || matches!(args[..], [Expr::Literal(Value::Null, _)]) {
            return None;
        }
        let mut subqueries = Vec::new();
        let mut input = &**input;
        while let Logical::Join { kind, left, right, .. } = input {
            subqueries.push((is_subquery(kind).then(|| kind.clone())?, Logical::clone(right)));
            input = left;
        }
        let Logical::UnionAll { inputs, .. } = input else { return None };
        let (Logical::Window { window, .. }, _) = inputs.first()? else { return None };
        let source = subqueries.into_iter().rfold(Logical::unit(), |row, (kind, it)| row.join(kind, it, Expr::TRUE));
        let counts = Counts { source, offset: terms.get(1)?.clone(), limit: Expr::clone(limit) };
        let is_unknown = !counts.offset.columns().is_empty() || !counts.limit.columns().is_empty();
        (is_unknown && window.order_by.is_empty()).then_some(counts)
    }

    /// The rows that such a filter numbers.
    pub fn rows_of(filter: &mut Logical) -> &mut Logical {
        let is_numbering = matches!(filter, Logical::Window { .. });
        let input = filter.inputs_mut().remove(0);
        if is_numbering { input } else { Counts::rows_of(input) }
    }

    /// One row with the offset and the limit. A CASE or COALESCE guards a subquery only right above that one's join.
    pub fn row(self, columns: &mut Columns) -> (Logical, [Column; 2]) {
        let counts = [self.offset, self.limit].map(|count| (columns.add("count", Type::Int8), count));
        let columns = counts.each_ref().map(|(column, _)| *column);
        (self.source.project(counts.into()), columns)
    }
}
