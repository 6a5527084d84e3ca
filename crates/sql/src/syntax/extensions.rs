//! The clauses that Greenplum has and PostgreSQL has not.
//!
//! Each is a row of [`CLAUSES`]: the statements that may have it, the words that begin it, and a function that reads
//! it. It is read from the tokens into [`Extensions`] and then blanked out, so that PostgreSQL's grammar sees only its
//! own language. To add a clause, add a row and a field.

use grammar::TokenKind;
use model::{Result, SqlError, SqlState};
use plan::RejectLimit;

use super::extension_clauses::Extensions;
use super::reader::Reader;
use super::{DistributedBy, RejectClause, Text, partition_clauses, resource_groups, syntax_error};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    CreateTable,
    AlterTable,
    Copy,
    Role,
    Routine,
    /// Any other CREATE, ALTER or DROP.
    Definition,
}

/// Where in a statement a clause may begin.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ClausePosition {
    /// At the second word.
    Noun,
    /// Outside all brackets.
    Top,
    /// The same, but not in the query of CREATE TABLE AS.
    Head,
    /// In the definition of a column.
    Column,
}

type Read = fn(&mut Reader, &mut Extensions) -> Result<()>;

const CLAUSES: &[(Kind, ClausePosition, &str, Read)] = &[
    (Kind::CreateTable, ClausePosition::Top, "distributed by (", distribution),
    (Kind::CreateTable, ClausePosition::Top, "distributed randomly", distribution),
    (Kind::CreateTable, ClausePosition::Top, "distributed replicated", distribution),
    // Greenplum's values, such as `orientation=row`, are more than PostgreSQL's grammar takes.
    (Kind::CreateTable, ClausePosition::Head, "with (", storage_options),
    (Kind::CreateTable, ClausePosition::Column, "encoding (", storage_options),
    (Kind::CreateTable, ClausePosition::Top, "partition by", partition_clauses::partition_by),
    (Kind::AlterTable, ClausePosition::Column, "encoding (", storage_options),
    (Kind::AlterTable, ClausePosition::Top, "set distributed", redistribution),
    (Kind::AlterTable, ClausePosition::Top, "set with (", redistribution),
    (Kind::AlterTable, ClausePosition::Top, "expand table", refuse),
    (Kind::Copy, ClausePosition::Top, "fill missing fields", fill_missing_fields),
    (Kind::Copy, ClausePosition::Top, "log errors", reject_clause),
    (Kind::Copy, ClausePosition::Top, "segment reject", reject_clause),
    (Kind::Role, ClausePosition::Top, "resource queue", refuse),
    (Kind::Role, ClausePosition::Top, "resource group", resource_groups::role_clause),
    // These only describe a function, or say to run it where Ledgerline would anyway.
    (Kind::Routine, ClausePosition::Top, "no sql", skip),
    (Kind::Routine, ClausePosition::Top, "contains sql", skip),
    (Kind::Routine, ClausePosition::Top, "reads sql data", skip),
    (Kind::Routine, ClausePosition::Top, "modifies sql data", skip),
    (Kind::Routine, ClausePosition::Top, "execute on any", skip),
    (Kind::Routine, ClausePosition::Top, "execute on master", skip),
    (Kind::Routine, ClausePosition::Top, "execute on coordinator", skip),
    (Kind::Routine, ClausePosition::Top, "execute on initplan", skip),
    (Kind::Routine, ClausePosition::Top, "execute on all segments", refuse),
    (Kind::Definition, ClausePosition::Noun, "resource", refuse),
];

pub(super) fn take_from(text: &mut Text) -> Result<Extensions> {
    let mut extensions = Extensions::default();
    let Some((kind, start)) = kind_of(text) else { return Ok(extensions) };
    let query_start = text.find(start, "as").unwrap_or(usize::MAX);
    let column_depth = isize::from(kind == Kind::CreateTable);
    let mut taken = Vec::new();
    let mut depth = 0;
    let mut position = start;
    while position < text.tokens.len() {
        let is_here = |place| match place {
            ClausePosition::Noun => position == start + 1,
            ClausePosition::Top => depth == 0,
            ClausePosition::Head => depth == 0 && position < query_start,
            ClausePosition::Column => depth == column_depth && position < query_start,
        };
        let clause = CLAUSES.iter().find(|(statement, place, words, _)| {
            *statement == kind && is_here(*place) && text.has_words(position, words)
        });
        if let Some((_, _, words, read)) = clause {
            let mut reader = Reader { text, position, first_words: words };
            read(&mut reader, &mut extensions)?;
            taken.push(position..reader.position);
            position = reader.position;
        } else {
            depth += text.tokens[position].nesting();
            position += 1;
        }
    }
    text.remove(&taken);
    if extensions.reorganize.is_some() {
        // PostgreSQL's ALTER TABLE needs an action.
        let end = text.tokens.iter().rfind(|token| !token.is_semicolon()).map_or(0, |token| token.range().end);
        let sql = format!("{} SET LOGGED", &text.sql[..end]);
        let (sql, tokens) = grammar::scan(&sql)?;
        *text = Text { sql: sql.into_owned().into(), tokens };
    }
    Ok(extensions)
}

/// The kind of a statement that may have extensions, and the position of its verb.
fn kind_of(text: &Text) -> Option<(Kind, usize)> {
    use TokenKind::{Alter, Copy, Create, Drop, Explain, Global, GroupP, Local, Role, Table, Temp, Temporary};
    use TokenKind::{Function, Materialized, Or, Procedure, Replace, Unlogged, User};
    let start = if text.tokens.first()?.kind == Explain { text.find(0, "create")? } else { 0 };
    let mut words = text.tokens[start..].iter().map(|token| token.kind);
    let verb = words.next()?;
    let noun = words.find(|word| !matches!(word, Global | Local | Temp | Temporary | Unlogged | Or | Replace))?;
    let kind = match (verb, noun) {
        (Copy, _) => Kind::Copy,
        (Create, Table | Materialized) => Kind::CreateTable,
        (Create | Alter, Function | Procedure) => Kind::Routine,
        (Alter, Table) => Kind::AlterTable,
        (Create | Alter, Role | User | GroupP) => Kind::Role,
        (Create | Alter | Drop, _) => Kind::Definition,
        _ => return None,
    };
    Some((kind, start))
}

fn refuse(reader: &mut Reader, _: &mut Extensions) -> Result<()> {
    Err(SqlError::unsupported(reader.first_words.trim_end_matches(" (").to_uppercase()))
}

fn skip(reader: &mut Reader, _: &mut Extensions) -> Result<()> {
    reader.expect(reader.first_words)
}

fn distribution(reader: &mut Reader, extensions: &mut Extensions) -> Result<()> {
    reader.expect("distributed")?;
    extensions.distribution = Some(if reader.eat("randomly") {
        DistributedBy::Randomly
    } else if reader.eat("replicated") {
        DistributedBy::Replicated
    } else {
        reader.expect("by")?;
        let column = |reader: &mut Reader| {
            let name = reader.identifier()?;
            if [",", ")"].iter().any(|next| reader.text.has_words(reader.position, next)) {
                return Ok(name);
            }
            reader.name()?;
            Err(SqlError::unsupported("an operator class in DISTRIBUTED BY"))
        };
        DistributedBy::Columns(reader.list(column)?)
    });
    if reader.text.has_words(reader.position, "partition by") { Ok(()) } else { reader.expect_end() }
}

/// `SET [WITH (REORGANIZE = ...)] [DISTRIBUTED ...]`.
fn redistribution(reader: &mut Reader, extensions: &mut Extensions) -> Result<()> {
    reader.expect("set")?;
    extensions.reorganize = Some(false);
    if reader.eat("with (") {
        let is_reorganize = reader.eat("reorganize =");
        crate::refusal::refuse(!is_reorganize, "SET WITH anything but REORGANIZE")?;
        let value = reader.next()?;
        extensions.reorganize = match reader.text.sql[value.range()].trim_matches('\'').to_lowercase().as_str() {
            "true" => Some(true),
            "false" => Some(false),
            _ => return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "REORGANIZE must be true or false")),
        };
        reader.expect(")")?;
    }
    if reader.text.has_words(reader.position, "distributed") {
        distribution(reader, extensions)
    } else {
        reader.expect_end()
    }
}

fn storage_options(reader: &mut Reader, _: &mut Extensions) -> Result<()> {
    reader.storage_options().map(drop)
}

fn fill_missing_fields(reader: &mut Reader, extensions: &mut Extensions) -> Result<()> {
    extensions.fills_missing_fields = true;
    reader.expect("fill missing fields")
}

fn reject_clause(reader: &mut Reader, extensions: &mut Extensions) -> Result<()> {
    extensions.rejects = Some(reject_limit(reader)?);
    reader.expect_end()
}

pub(super) fn reject_limit(reader: &mut Reader) -> Result<RejectClause> {
    let logs = reader.eat("log errors");
    let is_persistent = logs && reader.eat("persistently");
    let into = if logs && reader.eat("into") { Some(reader.name()?) } else { None };
    reader.expect("segment reject limit")?;
    let count = reader.next()?;
    let count = reader.text.sql[count.range()].parse();
    let is_percent = !reader.eat("rows") && reader.eat("percent");
    let limit = match (count, is_percent) {
        (Ok(percent @ 1..=100), true) => RejectLimit::Percent(percent),
        (_, true) => return Err(syntax_error("invalid PERCENT value. Should be (1 - 100)")),
        (Ok(rows @ 2..), false) => RejectLimit::Rows(rows),
        _ => return Err(syntax_error("invalid (ROWS) reject limit. Should be 2 or larger")),
    };
    Ok(RejectClause { logs, is_persistent, into, limit })
}
