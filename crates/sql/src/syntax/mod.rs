//! Text to syntax trees.
//!
//! A statement goes through three steps. [`extensions`] takes out the clauses that only Greenplum has. PostgreSQL's
//! own grammar parses the rest. Then [`lower`] turns that tree into a [`Command`], which has room only for what
//! Ledgerline implements, and refuses everything else. Nothing outside this module sees the grammar's tree.
//!
//! Invariant: names in a tree are folded to lower case unless they were quoted.

mod dialect;
mod extension_clauses;
mod extensions;
mod external_clauses;
mod history_clauses;
mod key_hints;
mod labels;
mod long_lists;
mod lower;
mod partition_clauses;
mod reader;
mod redact;
mod resource_groups;
mod summary;
mod text;

pub(crate) use grammar::{syntax_error, too_complex};
use model::{Position, Result, SqlError, SqlState};
pub use redact::without_passwords;
use text::Text;

pub(crate) use crate::ast;
pub(crate) use crate::command::*;
use crate::parsed::{Parsed, Summary};

/// Splits and parses a query string. Empty statements are left out.
///
/// As in PostgreSQL, an error of grammar fails the whole string, and so does one in Greenplum's clauses. Any other
/// waits until its statement is bound.
pub fn parse(sql: &str) -> Result<Vec<Parsed>> {
    parse_script(sql, false)
}

/// Like [`parse`], for the text that a client has sent. Its errors, and those of binding it, have positions,
/// and each statement has a [`Summary`].
pub fn parse_for_client(sql: &str) -> Result<Vec<Parsed>> {
    parse_script(sql, true).map_err(|error| {
        // The scanner gives no position, but it quotes all the rest of the text if a string or a comment never ends.
        let quoted = error.message.split_once(" at or near \"").filter(|(fault, _)| fault.starts_with("unterminated"));
        match quoted.and_then(|(_, rest)| sql.strip_suffix(rest.strip_suffix('"')?)) {
            Some(before) => error.at(Position::after(before.chars().count())),
            None => error,
        }
    })
}

fn parse_script(sql: &str, is_clients: bool) -> Result<Vec<Parsed>> {
    let parse_all = || {
        let (sql, mut tokens) = grammar::scan(sql).map_err(|error| earlier_syntax_error(sql).unwrap_or(error))?;
        if is_clients {
            grammar::locate(&sql, &mut tokens);
        }
        let mut statements = Vec::new();
        for (text, with_comments) in text::statements(&sql, &tokens) {
            let summary = is_clients.then(|| summary::summarize(&text, with_comments).into());
            let mut parsed = Parsed::new(parse_statement(text, false)?);
            parsed.summary = summary;
            statements.push(parsed);
        }
        Ok(statements)
    };
    parse_all().map_err(|error| redact::error_without_passwords(sql, error))
}

/// PostgreSQL scans as it parses, so it reports a syntax error rather than a bad escape in a string after it.
fn earlier_syntax_error(sql: &str) -> Option<SqlError> {
    let error = parse(grammar::before_bad_escape(sql)?).err()?;
    // An error at the end of that text says only that it was cut short.
    (error.state == SqlState::SYNTAX_ERROR && !error.message.ends_with(" at end of input")).then_some(error)
}

/// Text that `is_stored` was printed from a definition, and so has only one meaning.
fn parse_statement(text: Text, is_stored: bool) -> Result<Command> {
    let Some(translation) = dialect::translate(&text) else { return parse_as_written(text) };
    let parse_translation = || {
        let (sql, tokens) = grammar::scan(&translation.sql)?;
        parse_as_written(Text { sql, tokens })
    };
    match (!translation.is_certain).then(|| parse_as_written(text)) {
        Some(Err(error)) if error.state == SqlState::SYNTAX_ERROR => {}
        Some(Ok(_)) if translation.may_mean_as_of && !is_stored && parse_translation().is_ok() => {
            return Ok(Command::Refused(dialect::ambiguous_as_of()));
        }
        Some(outcome) => return outcome,
        None => {}
    }
    parse_translation()
}

fn parse_as_written(mut text: Text) -> Result<Command> {
    if let Some(command) = history_clauses::statement(&text).or_else(|| resource_groups::statement(&text)) {
        return command;
    }
    if let Some(external) = external_clauses::take_from(&mut text)? {
        return parse_with_grammar(text).map(|command| external.around(command));
    }
    let text = labels::as_statement(&text)?.unwrap_or(text);
    match partition_clauses::alter_table(&text) {
        Some(Ok(command)) => Ok(command),
        // A column may be called `partition`.
        Some(Err(error)) => parse_with_grammar(text).map_err(|_| error),
        None => parse_with_grammar(text),
    }
}

fn parse_with_grammar(mut text: Text) -> Result<Command> {
    let moments = history_clauses::take_from(&mut text)?;
    let mut extensions = extensions::take_from(&mut text)?;
    extensions.moments = moments;
    extensions.key_hints = key_hints::take_from(&mut text);
    let lists = long_lists::find(&text.tokens);
    let short = long_lists::shortened(&text, &lists);
    grammar::parse(&short.sql, &short.tokens, |tree| lower::statement(tree, &text, extensions, &lists))?
}

/// Parses a stored view.
pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    let (sql, tokens) = grammar::scan(sql)?;
    match parse_statement(Text { sql, tokens }, true)? {
        Command::Query(query) => Ok(query),
        Command::Refused(error) => Err(error),
        _ => Err(syntax_error("a query was expected")),
    }
}

/// Parses a stored DEFAULT or CHECK expression.
pub(crate) fn parse_expr(sql: &str) -> Result<ast::Expr> {
    // The grammar reads only statements.
    let query = parse_query(&format!("SELECT ({sql}\n)"))?;
    let ast::Body::Select(select) = query.body else { return Err(syntax_error("an expression was expected")) };
    let output = std::sync::Arc::into_inner(select.outputs).and_then(|mut outputs| outputs.pop());
    output.map(|output| output.expr).ok_or_else(|| syntax_error("an expression was expected"))
}

/// Parses the name of a relation that was given as a string.
pub fn parse_name(text: &str) -> Result<Vec<String>> {
    let invalid = || syntax_error(format!("invalid name syntax: \"{text}\""));
    if !text::is_balanced(&grammar::scan(text)?.1) {
        return Err(invalid());
    }
    if let ast::ExprKind::Column(name) = parse_expr(text)?.kind { Ok(name) } else { Err(invalid()) }
}

/// Parses the name of a type that was given as a string.
pub fn parse_type(text: &str) -> Result<model::Type> {
    Ok(crate::type_name::resolve(&*parse_type_name(text)?)?.ty)
}

pub(crate) fn parse_type_name(text: &str) -> Result<Box<ast::TypeName>> {
    const MAX_BYTES: usize = 256;
    let invalid = || syntax_error(format!("invalid type name \"{text}\""));
    if text.len() > MAX_BYTES {
        return Err(syntax_error("invalid type name"));
    }
    // With its own brackets balanced, the text cannot reach outside the cast.
    if !text::is_balanced(&grammar::scan(text)?.1) {
        return Err(invalid());
    }
    match parse_expr(&format!("CAST(NULL AS {text}\n)"))?.kind {
        ast::ExprKind::Cast(_, name) => Ok(name),
        _ => Err(invalid()),
    }
}
