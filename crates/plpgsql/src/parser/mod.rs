//! From the text of a body to a [`Program`].
//!
//! Only the structure is read here. Each expression and SQL statement is cut out and given to the SQL parser.

mod blocks;
mod statements;
mod tokens;

use model::catalog::{Language, Returns, Routine, SignatureType};
use model::{Result, SqlError, SqlState, Type};
use sql::{NameConflict, Survey};

use crate::program::{Block, Program, Source, Statement, Step};

const ROW_LOCKS: [&str; 4] = ["for update", "for share", "for no key update", "for key share"];

pub(crate) fn parse(routine: &Routine) -> Result<Program> {
    match routine.language {
        Language::PlPgSql => blocks::program(routine),
        Language::Sql => sql_program(routine),
    }
}

/// The part of a body's survey that its tokens tell: the names in it, and whether it locks rows.
pub(crate) fn names_in(body: &str) -> Result<Survey> {
    let tokens = tokens::Tokens::new(body)?;
    let mut survey = Survey::default();
    for position in (0..).take_while(|position| !tokens.word_at(*position).is_empty()) {
        let locks_rows = ROW_LOCKS.iter().any(|words| tokens.has_at(position, words));
        // A name with escapes could be any name.
        survey.has_effect |= locks_rows || tokens.word_at(position).to_ascii_lowercase().starts_with("u&\"");
        let names = if tokens.word_at(position + 1) == "(" { &mut survey.called } else { &mut survey.named };
        names.extend(tokens.identifier_at(position));
    }
    Ok(survey)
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
