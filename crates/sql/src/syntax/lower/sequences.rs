//! CREATE SEQUENCE and ALTER SEQUENCE, and the sequences of `serial` and identity columns.

use grammar::raw::{self, Node};
use itertools::Itertools;
use model::catalog::Identity;
use model::{Result, SqlError, SqlState};

use super::expression::type_name;
use super::{contents, items, options, relation_name, required, strings, value_text};
use crate::ast::TypeName;
use crate::command::{ColumnSequence, Command, SequenceClauses};
use crate::refusal::refuse;
use crate::syntax::syntax_error;
use crate::type_name::resolve;

/// How the grammar says ALWAYS, as opposed to BY DEFAULT.
const ALWAYS: char = 'a';

pub(super) fn create(create: &raw::CreateSeqStmt) -> Result<Command> {
    let relation = required(&create.sequence)?;
    Ok(Command::CreateSequence {
        name: relation_name(relation),
        temporary: relation.relpersistence == "t",
        if_not_exists: create.if_not_exists,
        clauses: column_sequence(&create.options)?.clauses,
    })
}

pub(super) fn alter(alter: &raw::AlterSeqStmt) -> Result<Command> {
    Ok(Command::AlterSequence {
        name: relation_name(required(&alter.sequence)?),
        if_exists: alter.missing_ok,
        clauses: column_sequence(&alter.options)?.clauses,
    })
}

/// If a column's type is `serial` or one of its kin, makes it the integer type that this stands for.
pub(super) fn take_serial(written: &mut TypeName) -> Result<Option<ColumnSequence>> {
    let integer = match written.name.as_str() {
        "smallserial" | "serial2" => "int2",
        "serial" | "serial4" => "int4",
        "bigserial" | "serial8" => "int8",
        _ => return Ok(None),
    };
    refuse(written.is_array, "an array of serial")?;
    integer.clone_into(&mut written.name);
    Ok(Some(ColumnSequence::default()))
}

/// GENERATED ... AS IDENTITY.
pub(super) fn identity(constraint: &raw::Constraint) -> Result<ColumnSequence> {
    let identity = if constraint.generated_when.starts_with(ALWAYS) { Identity::Always } else { Identity::ByDefault };
    Ok(ColumnSequence { identity: Some(identity), ..column_sequence(&constraint.options)? })
}

/// Only ALTER COLUMN lists SET GENERATED among a sequence's options.
pub(super) fn column_sequence(nodes: &[Node]) -> Result<ColumnSequence> {
    let options = options(nodes)?;
    if !options.iter().map(|(name, _)| name).all_unique() {
        return Err(syntax_error("conflicting or redundant options"));
    }
    let ColumnSequence { mut identity, mut clauses } = ColumnSequence::default();
    let SequenceClauses { ty, increment, min, max, start, restart, cache, cycles, owned_by, name } = &mut clauses;
    for (option, value) in options {
        let number = || value.map(bigint).transpose();
        match option {
            "as" => *ty = Some(resolve(&type_name(contents!(required(&value)?, TypeName)?)?)?.ty),
            "increment" => *increment = number()?,
            "minvalue" => *min = Some(number()?),
            "maxvalue" => *max = Some(number()?),
            "start" => *start = number()?,
            "restart" => *restart = Some(number()?),
            "cache" => *cache = number()?,
            "cycle" => *cycles = Some(contents!(required(&value)?, Boolean)?.boolval),
            "owned_by" => *owned_by = Some(strings(items(required(&value)?))?),
            "sequence_name" => *name = Some(strings(items(required(&value)?))?),
            "generated" if number()? == Some(ALWAYS as i64) => identity = Some(Identity::Always),
            "generated" => identity = Some(Identity::ByDefault),
            _ => return Err(SqlError::unsupported(format!("the option {} of a sequence", option.to_uppercase()))),
        }
    }
    Ok(ColumnSequence { identity, clauses })
}

fn bigint(node: &Node) -> Result<i64> {
    let text = value_text(node)?;
    let is_whole = text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit());
    let state = if is_whole { SqlState::NUMERIC_VALUE_OUT_OF_RANGE } else { SqlState::INVALID_TEXT_REPRESENTATION };
    text.parse().map_err(|_| SqlError::new(state, format!("\"{text}\" is not a value of type bigint")))
}
