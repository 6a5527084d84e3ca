//! Refuses what PostgreSQL accepts and Ledgerline does not implement.

use expr::{Column, Expr};
use model::{Result, SqlError, Type, Value};
use plan::logical::{Check, Logical};

pub(crate) fn refuse(present: bool, what: &str) -> Result<()> {
    if present { Err(SqlError::unsupported(what)) } else { Ok(()) }
}

/// A condition that raises an error for any row that evaluates it.
pub(crate) fn fail(error: &SqlError) -> Result<Expr> {
    raising("(fail)", error)
}

/// A condition that raises the error of the first check that a row violates, and is otherwise `passed`.
pub(crate) fn after_checks(checks: Vec<Check>, passed: Expr) -> Result<Expr> {
    let failures = checks.into_iter().map(|check| Ok((check.violated, fail(&check.error)?)));
    let branches = failures.collect::<Result<Vec<_>>>()?;
    Ok(if branches.is_empty() { passed } else { Expr::Case { branches, otherwise: Box::new(passed) } })
}

/// Raises an error if a condition holds for any row.
pub(crate) fn refuse_rows(plan: Logical, condition: Expr, error: &SqlError) -> Result<Logical> {
    Ok(plan.filter(Expr::Case { branches: vec![(condition, fail(error)?)], otherwise: Box::new(Expr::TRUE) }))
}

/// A plan that raises an error as soon as it is asked for a row.
pub(crate) fn failing_rows(columns: Vec<Column>, error: &SqlError) -> Result<Logical> {
    let failure = raising("(failure)", error)?;
    // Its values fail too. Otherwise a condition on them could show that it has no rows, and the error would be lost.
    let value =
        |ty| Expr::Case { branches: vec![(failure.clone(), Expr::null(ty))], otherwise: Box::new(Expr::null(ty)) };
    let values = columns.into_iter().map(|column| (column, value(column.ty))).collect();
    Ok(Logical::unit().filter(failure).project(values).fenced())
}

fn raising(function: &str, error: &SqlError) -> Result<Expr> {
    let text = |text: &str| Expr::Literal(Value::Text(text.to_owned()), Type::Text);
    expr::call(function, vec![text(error.state.as_str()), text(&error.message)])
}
