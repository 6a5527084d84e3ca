//! Greenplum's CREATE, ALTER and DROP EXTERNAL TABLE. Without their own words, they are those of an ordinary table.

use model::{Result, SqlError};

use super::extensions::reject_limit;
use super::reader::Reader;
use super::{Text, syntax_error};
use crate::command::{Command, ExternalCommand, ExternalDefinition};

/// The words that were taken out of a statement.
pub(super) struct Taken(Option<ExternalDefinition>);

impl Taken {
    /// `command` is what the rest of the statement says.
    pub fn around(self, command: Command) -> Command {
        match command {
            Command::Refused(_) => command,
            _ => Command::External(Box::new(ExternalCommand { command, definition: self.0 })),
        }
    }
}

/// `pg_dump` writes an external table as a foreign one, whose options hold its clauses. This gives the statement that
/// made it, and whether it owns its log.
fn from_dump(text: &Text) -> Result<Option<(Text<'static>, bool)>> {
    const START: &str = "create foreign table";
    const SERVER: &str = "server gp_exttable_fdw options";
    let name = START.split(' ').count();
    let Some(server) = text.has_words(0, START).then(|| text.find(name + 1, SERVER)).flatten() else { return Ok(None) };
    let mut reader = Reader { text, position: server, first_words: SERVER };
    reader.expect(SERVER)?;
    let options = reader.list(|reader| Ok((reader.identifier()?, reader.string()?)))?;
    reader.expect_end()?;
    let option = |name: &str| options.iter().find(|(given, _)| given == name).map(|(_, value)| value.as_str());
    let clauses = option("clauses").ok_or_else(|| SqlError::unsupported("a foreign table"))?;
    let kind = if option("is_writable") == Some("true") { "WRITABLE" } else { "READABLE" };
    let sql = format!("CREATE {kind} EXTERNAL TABLE {} {clauses}", text.between(name..server));
    let (sql, tokens) = grammar::scan(&sql)?;
    if tokens.iter().any(|token| token.is_semicolon()) {
        return Err(syntax_error("syntax error at or near \";\""));
    }
    Ok(Some((Text { sql: sql.into_owned().into(), tokens }, option("owns_log") == Some("true"))))
}

pub(super) fn take_from(text: &mut Text) -> Result<Option<Taken>> {
    let mut owns_log = false;
    if let Some(restored) = from_dump(text)? {
        (*text, owns_log) = restored;
    }
    if text.has_words(0, "comment on foreign table") {
        text.remove(std::slice::from_ref(&(2..3)));
    }
    let mut reader = Reader { text, position: 0, first_words: "external" };
    let is_create = reader.eat("create");
    if !is_create && !reader.eat("drop") && !reader.eat("alter") {
        return Ok(None);
    }
    let is_writable = is_create && !reader.eat("readable") && reader.eat("writable");
    let is_foreign = !is_create && reader.sees("foreign table");
    if !reader.eat(if is_foreign { "foreign" } else { "external" }) {
        return Ok(None);
    }
    if is_create && reader.sees("web") {
        return Err(
            SqlError::unsupported("an external web table").hint("Write the rows to a file, or use COPY FROM STDIN.")
        );
    }
    reader.eat("web");
    let own_words = 1..reader.position;
    let mut taken = vec![own_words];
    let _ = is_create && (reader.eat("temp") || reader.eat("temporary"));
    reader.expect("table")?;
    let mut definition = None;
    if is_create {
        reader.eat("if not exists");
        reader.name()?;
        let start = reader.text.siblings(reader.position).nth(2).filter(|_| reader.sees("("));
        reader.position = start.ok_or_else(|| reader.unexpected())?;
        let start = reader.position;
        definition = Some(ExternalDefinition { owns_log, ..read_definition(&mut reader, is_writable)? });
        taken.push(start..reader.position);
    }
    text.remove(&taken);
    Ok(Some(Taken(definition)))
}

fn read_definition(reader: &mut Reader, is_writable: bool) -> Result<ExternalDefinition> {
    reader.expect("location")?;
    let locations = reader.list(Reader::string)?;
    // These say where the files are read, which changes no answer.
    let _ = reader.eat("on all") || reader.eat("on master") || reader.eat("on coordinator");
    reader.expect("format")?;
    let mut options = vec![("format".to_owned(), vec![reader.string()?.to_lowercase()])];
    for opening in ["(", "options ("] {
        if reader.eat(opening) {
            while !reader.eat(")") {
                options.push(read_option(reader)?);
                reader.eat(",");
            }
        }
    }
    if reader.eat("encoding") {
        reader.eat("=");
        options.push(("encoding".to_owned(), vec![reader.string()?]));
    }
    let has_rejects = reader.sees("log errors") || reader.sees("segment reject");
    let rejects = has_rejects.then(|| reject_limit(reader)).transpose()?;
    if !reader.sees("distributed") {
        reader.expect_end()?;
    } else if !is_writable {
        return Err(syntax_error("readable external tables can't specify a DISTRIBUTED BY clause"));
    }
    Ok(ExternalDefinition { locations, is_writable, options, rejects, owns_log: false })
}

fn read_option(reader: &mut Reader) -> Result<(String, Vec<String>)> {
    if reader.eat("header match") {
        return Ok(("header".to_owned(), vec!["match".to_owned()]));
    }
    if let Some(flag) = ["header", "fill missing fields"].into_iter().find(|flag| reader.eat(flag)) {
        return Ok((flag.replace(' ', "_"), vec!["on".to_owned()]));
    }
    if let Some(list) = ["force not null", "force null", "force quote"].into_iter().find(|list| reader.eat(list)) {
        let mut names = Vec::new();
        if !reader.eat("*") {
            names.push(reader.identifier()?);
            while reader.eat(",") {
                names.push(reader.identifier()?);
            }
        }
        return Ok((list.replace(' ', "_"), names));
    }
    let name = if reader.eat("null") { "null".to_owned() } else { reader.identifier()? };
    let _ = reader.eat("as") || reader.eat("=");
    Ok((name, vec![reader.string()?]))
}
