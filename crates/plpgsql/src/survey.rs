//! Tells the binder what a body may do, so that it can see through a VOLATILE that is only the default.

use std::sync::Arc;

use model::Result;
use model::catalog::Routine;
use sql::{Parsed, Survey};

use crate::parser;
use crate::program::{Block, Declared, Iteration, Level, Source, Statement, Step};
use crate::runtime::Runtime;

impl Runtime {
    /// See [`sql::Environment::returned_query`].
    pub fn returned_query(
        &self,
        routine: &Arc<Routine>,
        settings: crate::Settings,
    ) -> Result<Option<(Parsed, sql::NameConflict)>> {
        let program = &self.compile(routine)?.program;
        let block = &program.block;
        let is_plain = routine.language == model::catalog::Language::PlPgSql
            && block.declarations.is_empty()
            && block.handlers.is_empty();
        let statements = Vec::from_iter(block.body.iter().map(|step| &step.statement));
        Ok(match statements[..] {
            [only @ Statement::ReturnQuery(Source::Static(query))]
            | [only @ Statement::ReturnQuery(Source::Static(query)), Statement::Return(None)]
                if is_plain && !has_effect(only) =>
            {
                Some((query.clone(), program.on_conflict.unwrap_or(settings.on_conflict)))
            }
            _ => None,
        })
    }

    pub fn survey(&self, routine: &Arc<Routine>) -> Result<Survey> {
        let compiled = self.compile(routine)?;
        let mut survey = parser::names_in(&routine.body)?;
        let mut blocks = vec![&compiled.program.block];
        let mut lists: Vec<&[Step]> = Vec::new();
        while let Some(Block { declarations, body, handlers, .. }) = blocks.pop() {
            survey.has_effect |= declarations.iter().any(|declared| matches!(declared.kind, Declared::Cursor(_)));
            lists.push(body);
            lists.extend(handlers.iter().map(|handler| &handler.body[..]));
            while let Some(steps) = lists.pop() {
                for Step { statement, .. } in steps {
                    survey.has_effect |= has_effect(statement);
                    survey.reports |= matches!(statement, Statement::Raise(raise) if raise.level != Level::Exception);
                    survey.raises |= raises(statement);
                    match statement {
                        Statement::Block(block) => blocks.push(block),
                        Statement::Loop { body, .. } => lists.push(body),
                        Statement::Choose { branches, otherwise, .. } => {
                            lists.extend(branches.iter().map(|(_, steps)| steps).chain(otherwise).map(Vec::as_slice));
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(survey)
    }
}

/// Whether the statement itself does more than compute, read, report or fail. What it calls or encloses is not looked at.
fn has_effect(statement: &Statement) -> bool {
    let writes = |parsed: &Parsed| !parsed.is_query() || parsed.has_write_in_with();
    match statement {
        Statement::Run { source, .. }
        | Statement::ReturnQuery(source)
        | Statement::Loop { kind: Iteration::Rows { source, .. }, .. } => match source {
            Source::Static(parsed) => writes(parsed),
            Source::Dynamic { .. } => true,
        },
        Statement::Perform(parsed) | Statement::ReturnFirstRow(parsed) => writes(parsed),
        Statement::Call { .. }
        | Statement::Open { .. }
        | Statement::Fetch { .. }
        | Statement::Close(_)
        | Statement::EndTransaction { .. } => true,
        Statement::Block(_)
        | Statement::Assign { .. }
        | Statement::Choose { .. }
        | Statement::Loop { .. }
        | Statement::Jump { .. }
        | Statement::Return(_)
        | Statement::ReturnNext(_)
        | Statement::Raise(_)
        | Statement::RaiseAgain
        | Statement::Assert { .. }
        | Statement::Diagnostics { .. }
        | Statement::Nothing => false,
    }
}

fn raises(statement: &Statement) -> bool {
    matches!(statement, Statement::Raise(_) | Statement::RaiseAgain | Statement::Assert { .. })
}
