//! Refuses what PostgreSQL accepts and Ledgerline does not implement.

use expr::{Column, Expr};
use model::{Result, SqlError, Type, Value};
use plan::logical::Logical;

pub(crate) fn refuse(present: bool, what: &str) -> Result<()> {
    if present { Err(SqlError::unsupported(what)) } else { Ok(()) }
}

/// A condition that raises an error for any row that evaluates it.
pub(crate) fn fail(error: &SqlError) -> Result<Expr> {
    raising("(fail)", error)
}

/// A plan that raises an error as soon as it is asked for a row.
pub(crate) fn failing_rows(columns: Vec<Column>, error: &SqlError) -> Result<Logical> {
    let nulls = columns.iter().map(|column| Expr::null(column.ty)).collect();
    Ok(Logical::Values { columns, rows: vec![nulls] }.filter(raising("(failure)", error)?).fenced())
}

fn raising(function: &str, error: &SqlError) -> Result<Expr> {
    let text = |text: &str| Expr::Literal(Value::Text(text.to_owned()), Type::Text);
    expr::call(function, vec![text(error.state.as_str()), text(&error.message)])
}
