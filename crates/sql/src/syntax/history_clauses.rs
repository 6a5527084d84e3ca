//! `UNDROP TABLE`, `CREATE TABLE ... CLONE` and `FOR SYSTEM_TIME AS OF`, none of which PostgreSQL's grammar takes.

use model::Result;

use super::reader::Reader;
use super::{CloneTable, Command, Text, ast, parse_expr};

const AS_OF: &str = "for system_time as of";
const OPERATORS: [&str; 6] = ["+", "-", "*", "/", "||", "at time zone"];
const ZONE_WORDS: [&str; 2] = ["with time zone", "without time zone"];
const INTERVAL_UNITS: [&str; 6] = ["year", "month", "day", "hour", "minute", "second"];

/// Reads the whole of an UNDROP or a CLONE.
pub(super) fn statement(text: &Text) -> Option<Result<Command>> {
    let mut reader = Reader { text, position: 0, first_words: "" };
    if reader.eat("undrop table") {
        return Some(reader.name().and_then(|name| reader.expect_end().map(|()| Command::Undrop(name))));
    }
    let is_temporary = reader.eat("create temp table") || reader.eat("create temporary table");
    // Most statements are passed over here, without parsing a name.
    if !(is_temporary || reader.eat("create table")) || text.find(reader.position, "clone").is_none() {
        return None;
    }
    let if_not_exists = reader.eat("if not exists");
    let name = reader.name().ok()?;
    reader.eat("clone").then(|| {
        let source = reader.name()?;
        let moment = reader.eat(AS_OF).then(|| moment(&mut reader)).transpose()?;
        reader.expect_end()?;
        Ok(Command::CloneTable(Box::new(CloneTable { name, is_temporary, if_not_exists, source, moment })))
    })
}

/// Hides each `FOR SYSTEM_TIME AS OF` from the grammar, and returns its location and its expression.
pub(super) fn take_from(text: &mut Text) -> Result<Vec<(i32, ast::Expr)>> {
    let mut moments = Vec::new();
    let mut taken = Vec::new();
    let mut reader = Reader { text, position: 0, first_words: AS_OF };
    while let Some(token) = reader.text.tokens.get(reader.position) {
        let start = reader.position;
        if token.kind == grammar::TokenKind::For && reader.eat(AS_OF) {
            moments.push((token.range().start as i32, moment(&mut reader)?));
            taken.push(start..reader.position);
        } else {
            reader.position += 1;
        }
    }
    text.remove(&taken);
    Ok(moments)
}

/// An alias may follow, so this takes only operands with arithmetic between them. Anything else needs parentheses.
fn moment(reader: &mut Reader) -> Result<ast::Expr> {
    let start = reader.position;
    skip_operand(reader)?;
    while eat_any(reader, &OPERATORS) {
        skip_operand(reader)?;
    }
    let sql = reader.text.between(start..reader.position);
    // Each level of nesting would be parsed once for each level around it.
    if (start..reader.position).any(|position| reader.text.has_words(position, AS_OF)) {
        return Err(super::syntax_error("FOR SYSTEM_TIME cannot be nested"));
    }
    parse_expr(sql)
}

fn skip_operand(reader: &mut Reader) -> Result<()> {
    let is_interval = reader.sees("interval");
    if !reader.sees("(") {
        skip_name(reader)?;
    }
    if reader.text.tokens.get(reader.position).is_some_and(|token| token.kind == grammar::TokenKind::Sconst) {
        reader.position += 1;
        let _has_unit = is_interval && eat_any(reader, &INTERVAL_UNITS);
    } else {
        skip_brackets(reader)?;
    }
    while reader.eat("::") {
        skip_name(reader)?;
    }
    Ok(())
}

/// A constant, or the name of a variable, a function or a type.
fn skip_name(reader: &mut Reader) -> Result<()> {
    reader.next()?;
    while reader.eat(".") {
        reader.position += 1;
    }
    skip_brackets(reader)?;
    eat_any(reader, &ZONE_WORDS);
    if reader.position > reader.text.tokens.len() { Err(reader.unexpected()) } else { Ok(()) }
}

fn skip_brackets(reader: &mut Reader) -> Result<()> {
    let mut depth = isize::from(reader.eat("("));
    while depth > 0 {
        depth += reader.text.tokens.get(reader.position).ok_or_else(|| reader.unexpected())?.nesting();
        reader.position += 1;
    }
    Ok(())
}

fn eat_any(reader: &mut Reader, choices: &[&str]) -> bool {
    choices.iter().any(|words| reader.eat(words))
}
