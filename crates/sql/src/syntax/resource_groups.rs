//! Greenplum's CREATE, ALTER and DROP RESOURCE GROUP, and the clause by which a role is put in one.

use model::Result;

use super::extension_clauses::Extensions;
use super::reader::Reader;
use super::{Command, ResourceGroupCommand, RoleOption, Text, syntax_error};

/// Reads the whole of such a statement.
pub(super) fn statement(text: &Text) -> Option<Result<Command>> {
    let mut reader = Reader { text, position: 0, first_words: "" };
    let command = if reader.eat("create resource group") {
        create(&mut reader)
    } else if reader.eat("alter resource group") {
        alter(&mut reader)
    } else if reader.eat("drop resource group") {
        let if_exists = reader.eat("if exists");
        reader.identifier().map(|name| ResourceGroupCommand::Drop { name, if_exists })
    } else {
        return None;
    };
    Some(command.and_then(|command| reader.expect_end().map(|()| Command::ResourceGroup(command))))
}

fn create(reader: &mut Reader) -> Result<ResourceGroupCommand> {
    let name = reader.identifier()?;
    let attributes = if reader.eat("with") { reader.list(attribute)? } else { Vec::new() };
    Ok(ResourceGroupCommand::Create { name, attributes })
}

fn alter(reader: &mut Reader) -> Result<ResourceGroupCommand> {
    let name = reader.identifier()?;
    reader.expect("set")?;
    Ok(ResourceGroupCommand::Alter { name, attribute: attribute(reader)? })
}

fn attribute(reader: &mut Reader) -> Result<(String, String)> {
    let name = reader.identifier()?;
    reader.eat("=");
    let sign = if reader.eat("-") { "-" } else { "" };
    let start = reader.position;
    let unexpected = reader.unexpected();
    let word = &reader.text.sql[reader.next()?.range()];
    if word.starts_with(|first: char| first.is_ascii_digit()) {
        return Ok((name, format!("{sign}{word}")));
    }
    reader.position = start;
    if sign.is_empty() { Ok((name, reader.string()?)) } else { Err(unexpected) }
}

pub(super) fn role_clause(reader: &mut Reader, extensions: &mut Extensions) -> Result<()> {
    reader.expect("resource group")?;
    let name = if reader.eat("none") { None } else { Some(reader.identifier()?) };
    match extensions.resource_group.replace(RoleOption::ResourceGroup(name)) {
        Some(_) => Err(syntax_error("conflicting or redundant options")),
        None => Ok(()),
    }
}
