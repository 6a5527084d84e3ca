//! The statements that hold no others.

use grammar::syntax_error;
use model::catalog::{Returns, Routine, SignatureType};
use model::{Result, Severity, SqlError, SqlState, Type};

use super::tokens::{Tokens, statement};
use crate::conditions::state_named;
use crate::program::*;

/// The name that comes next, or a parameter's number such as `$2`, and the position after it.
fn next_target(tokens: &Tokens) -> Option<(Vec<String>, usize)> {
    let word = tokens.next_word();
    match word.strip_prefix('$').is_some_and(|digits| digits.parse::<usize>().is_ok()) {
        true => Some((vec![word.to_owned()], tokens.position + 1)),
        false => tokens.name_at(tokens.position),
    }
}

pub(super) fn is_assignment(tokens: &Tokens) -> bool {
    next_target(tokens).is_some_and(|(_, end)| [":=", "=", "["].contains(&tokens.word_at(end)))
}

/// Stops at the semicolon.
pub(super) fn simple(tokens: &mut Tokens, routine: &Routine) -> Result<Statement> {
    if is_assignment(tokens) {
        return assignment(tokens);
    }
    let start = tokens.position;
    let word = tokens.next_word().to_ascii_lowercase();
    tokens.position += 1;
    Ok(match word.as_str() {
        "null" => Statement::Nothing,
        "return" => return_statement(tokens, routine)?,
        "raise" if tokens.sees(";") => Statement::RaiseAgain,
        "raise" => Statement::Raise(raise(tokens)?),
        "assert" => Statement::Assert {
            condition: tokens.expression(&[","])?,
            message: tokens.eat(",").then(|| tokens.expression(&[])).transpose()?,
        },
        "perform" => Statement::Perform(tokens.expression(&[])?),
        "execute" => execute(tokens)?,
        "get" => diagnostics(tokens)?,
        "commit" | "rollback" if tokens.sees(";") => Statement::EndTransaction { commits: word == "commit" },
        "open" => {
            let cursor = tokens.name()?;
            let has_source = ["for", "no scroll for", "scroll for"].into_iter().any(|words| tokens.eat(words));
            let source = has_source.then(|| source(tokens, &[])).transpose()?;
            Statement::Open { cursor, source }
        }
        "fetch" => {
            let _ = (tokens.eat("next") || tokens.eat("forward"), tokens.eat("from") || tokens.eat("in"));
            let cursor = tokens.name().ok().filter(|_| tokens.eat("into"));
            let cursor = cursor.ok_or_else(|| SqlError::unsupported("this form of FETCH"))?;
            Statement::Fetch { cursor, targets: tokens.list(Tokens::name)? }
        }
        "move" => return Err(SqlError::unsupported("MOVE in a function")),
        "close" => Statement::Close(tokens.name()?),
        "call" => call(tokens, start)?,
        _ => {
            tokens.position = start;
            sql_statement(tokens)?
        }
    })
}

fn assignment(tokens: &mut Tokens) -> Result<Statement> {
    let (target, end) = next_target(tokens).ok_or_else(|| tokens.unexpected())?;
    tokens.position = end;
    let mut index = None;
    if tokens.eat("[") {
        index = Some(tokens.expression(&["]", ":"])?);
        if !tokens.eat("]") || tokens.sees("[") {
            return Err(SqlError::unsupported("assigning to a slice, or in several dimensions,"));
        }
    }
    if !tokens.eat(":=") {
        tokens.expect("=")?;
    }
    Ok(Statement::Assign { target, index, value: tokens.expression(&[])? })
}

/// A query, or `EXECUTE text USING values`.
pub(super) fn source(tokens: &mut Tokens, until: &[&str]) -> Result<Source> {
    if !tokens.eat("execute") {
        let span = tokens.until(until)?;
        return statement(tokens.text_of(&span)).map(Source::Static);
    }
    let text = tokens.expression(&[until, &["using"]].concat())?;
    Ok(Source::Dynamic { text, using: using(tokens, until)? })
}

fn using(tokens: &mut Tokens, until: &[&str]) -> Result<Vec<Expression>> {
    let until = [until, &[","]].concat();
    if tokens.eat("using") { tokens.list(|tokens| tokens.expression(&until)) } else { Ok(Vec::new()) }
}

fn into(tokens: &mut Tokens) -> Result<Option<Into>> {
    if !tokens.eat("into") {
        return Ok(None);
    }
    let is_strict = tokens.eat("strict");
    Ok(Some(Into { targets: tokens.list(Tokens::name)?, is_strict }))
}

fn execute(tokens: &mut Tokens) -> Result<Statement> {
    let text = tokens.expression(&["into", "using"])?;
    let early = into(tokens)?;
    let using = using(tokens, &["into"])?;
    let into = if early.is_some() { early } else { into(tokens)? };
    Ok(Statement::Run { source: Source::Dynamic { text, using }, into })
}

/// INTO may stand anywhere in the statement, and is cut out.
fn sql_statement(tokens: &mut Tokens) -> Result<Statement> {
    let start = tokens.position;
    let whole = tokens.until(&[])?;
    let takes_into = !["create", "copy", "alter", "import"].iter().any(|verb| tokens.has_at(start, verb));
    let is_into = |position: &usize| {
        tokens.has_at(*position, "into")
            && !["insert", "merge", "."].iter().any(|word| tokens.has_at(position - 1, word))
    };
    let Some(clause) = (start + 1..whole.end).find(is_into).filter(|_| takes_into) else {
        return Ok(Statement::Run { source: Source::Static(statement(tokens.text_of(&whole))?), into: None });
    };
    tokens.position = clause;
    let into = into(tokens)?;
    let text = format!("{} {}", tokens.text_of(&(start..clause)), tokens.text_of(&(tokens.position..whole.end)));
    tokens.position = whole.end;
    Ok(Statement::Run { source: Source::Static(statement(&text)?), into })
}

fn call(tokens: &mut Tokens, start: usize) -> Result<Statement> {
    let end = tokens.find(&[])?;
    let statement = statement(tokens.text_of(&(start..end)))?;
    tokens.name()?;
    tokens.expect("(")?;
    let target = |tokens: &mut Tokens| {
        if ["=>", ":="].contains(&tokens.word_at(tokens.position + 1)) {
            tokens.position += 2;
        }
        tokens.until(&[",", ")"]).map(|span| tokens.as_name(&span))
    };
    let targets = if tokens.sees(")") { Vec::new() } else { tokens.list(target)? };
    tokens.position = end;
    Ok(Statement::Call { statement, targets })
}

fn return_statement(tokens: &mut Tokens, routine: &Routine) -> Result<Statement> {
    let mismatch = |message: &str| Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    if tokens.sees_any(&["next", "query"]) && !routine.returns_set {
        return mismatch("cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
    }
    if tokens.eat("query") {
        return source(tokens, &[]).map(Statement::ReturnQuery);
    }
    let is_next = tokens.eat("next");
    let is_void = routine.returns == Returns::Value(SignatureType::Exact(Type::Void));
    let needs_value = routine.returns != Returns::Outputs && (is_next || !routine.returns_set && !is_void);
    let returned = match (needs_value, tokens.sees(";")) {
        (false, true) => None,
        (false, false) if routine.is_procedure => {
            return Err(syntax_error("RETURN cannot have a parameter in a procedure"));
        }
        (false, false) => return mismatch("RETURN cannot have a parameter in this function"),
        (true, _) => {
            let span = tokens.until(&[])?;
            Some(Returned { value: tokens.expression_of(&span)?, name: tokens.as_name(&span) })
        }
    };
    Ok(if is_next { Statement::ReturnNext(returned) } else { Statement::Return(returned) })
}

pub(super) fn sqlstate(tokens: &mut Tokens) -> Result<SqlState> {
    let code = tokens.next_word().strip_prefix('\'').and_then(|rest| SqlState::parse(rest.strip_suffix('\'')?));
    tokens.position += 1;
    code.ok_or_else(|| syntax_error("invalid SQLSTATE code"))
}

fn raise(tokens: &mut Tokens) -> Result<Raise> {
    use Level::*;
    let levels = [
        ("debug", Report(Severity::Debug)),
        ("log", Report(Severity::Log)),
        ("info", Report(Severity::Info)),
        ("notice", Report(Severity::Notice)),
        ("warning", Report(Severity::Warning)),
        ("exception", Exception),
    ];
    let level = levels.into_iter().find(|(word, _)| tokens.eat(word)).map_or(Exception, |(_, level)| level);
    let mut raise = Raise { level, condition: None, message: Vec::new(), options: Vec::new() };
    if tokens.next_word().ends_with(['\'', '$']) {
        let wanted = tokens.next_word().replace("%%", "").matches('%').count();
        raise.message = tokens.list(|tokens| tokens.expression(&[",", "using"]))?;
        if raise.message.len() != wanted + 1 {
            let problem = if raise.message.len() > wanted { "many" } else { "few" };
            return Err(syntax_error(format!("too {problem} parameters specified for RAISE")));
        }
    } else if tokens.eat("sqlstate") {
        raise.condition = Some(sqlstate(tokens).map(|state| (state, state.as_str().to_owned()))?);
    } else if !tokens.sees("using") {
        let name = tokens.identifier()?;
        raise.condition = Some((state_named(&name)?, name));
    }
    if tokens.eat("using") {
        raise.options = tokens.list(|tokens| {
            let option = tokens.identifier()?;
            if !["errcode", "message", "detail", "hint", "schema", "table", "column", "constraint"]
                .contains(&option.as_str())
            {
                return Err(SqlError::unsupported(format!("RAISE with the option {option}")));
            }
            if !tokens.eat(":=") {
                tokens.expect("=")?;
            }
            Ok((option, tokens.expression(&[","])?))
        })?;
    }
    Ok(raise)
}

fn diagnostics(tokens: &mut Tokens) -> Result<Statement> {
    const STACKED: [&str; 9] = [
        "returned_sqlstate",
        "message_text",
        "pg_exception_detail",
        "pg_exception_hint",
        "pg_exception_context",
        "schema_name",
        "table_name",
        "column_name",
        "constraint_name",
    ];
    let is_stacked = !tokens.eat("current") && tokens.eat("stacked");
    tokens.expect("diagnostics")?;
    let items = tokens.list(|tokens| {
        let target = tokens.name()?;
        if !tokens.eat(":=") {
            tokens.expect("=")?;
        }
        match tokens.identifier()? {
            item if is_stacked && STACKED.contains(&item.as_str()) || !is_stacked && item == "row_count" => {
                Ok((target, item))
            }
            item => Err(SqlError::unsupported(format!("the diagnostics item {}, in this place,", item.to_uppercase()))),
        }
    })?;
    Ok(Statement::Diagnostics { is_stacked, items })
}
