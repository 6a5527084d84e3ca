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

pub(super) fn take_from(text: &mut Text) -> Result<Option<Taken>> {
    let mut reader = Reader { text, position: 0, first_words: "external" };
    let is_create = reader.eat("create");
    if !is_create && !reader.eat("drop") && !reader.eat("alter") {
        return Ok(None);
    }
    let is_writable = is_create && !reader.eat("readable") && reader.eat("writable");
    if !reader.eat("external") {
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
        definition = Some(read_definition(&mut reader, is_writable)?);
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
    Ok(ExternalDefinition { locations, is_writable, options, rejects })
}

fn read_option(reader: &mut Reader) -> Result<(String, Vec<String>)> {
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
