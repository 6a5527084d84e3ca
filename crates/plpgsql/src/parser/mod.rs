//! From the text of a body to a [`Program`].
//!
//! Only the structure is read here. Each expression and SQL statement is cut out and given to the SQL parser.

mod blocks;
mod statements;
mod tokens;

use model::catalog::{Language, Returns, Routine, SignatureType};
use model::{Result, SqlError, SqlState, Type};
use sql::NameConflict;

use crate::program::{Block, Program, Source, Statement, Step};

pub(crate) fn parse(routine: &Routine) -> Result<Program> {
    match routine.language {
        Language::PlPgSql => blocks::program(routine),
        Language::Sql => sql_program(routine),
    }
}

/// A SQL body is a block whose last statement gives the result.
fn sql_program(routine: &Routine) -> Result<Program> {
    let mut statements = sql::parse(&routine.body)?;
    let returns_nothing = match routine.returns {
        Returns::Value(ty) => ty == SignatureType::Exact(Type::Void),
        Returns::Outputs => routine.outputs().next().is_none(),
        Returns::Row(_) => false,
    };
    let last = if returns_nothing { None } else { statements.pop() };
    let last = match last {
        Some(last) if last.is_query_or_write() && routine.returns_set => Statement::ReturnQuery(Source::Static(last)),
        Some(last) if last.is_query_or_write() => Statement::ReturnFirstRow(last),
        None if returns_nothing => Statement::Nothing,
        _ => {
            let message = format!("return type mismatch in function \"{}\"", routine.name.name);
            return Err(SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
                .detail("Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING."));
        }
    };
    let body = statements.into_iter().map(Statement::Perform).chain([last]);
    let body = (1..).zip(body).map(|(line, statement)| Step { line, statement }).collect();
    let block = Block { label: None, declarations: Vec::new(), body, handlers: Vec::new() };
    Ok(Program { block, on_conflict: Some(NameConflict::UseColumn) })
}
