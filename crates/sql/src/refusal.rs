//! Refuses what PostgreSQL accepts and Ledgerline does not implement.

use expr::Expr;
use model::{Result, SqlError, Type, Value};

pub(crate) fn refuse(present: bool, what: &str) -> Result<()> {
    if present { Err(SqlError::unsupported(what)) } else { Ok(()) }
}

/// A condition that raises an error for any row that evaluates it.
pub(crate) fn fail(error: &SqlError) -> Result<Expr> {
    let text = |text: &str| Expr::Literal(Value::Text(text.to_owned()), Type::Text);
    expr::call("(fail)", vec![text(error.state.as_str()), text(&error.message)])
}
