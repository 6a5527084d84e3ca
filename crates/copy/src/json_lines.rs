//! Reads a line of JSON lines: an object whose keys name columns.

use std::borrow::Cow;
use std::collections::HashMap;

use expr::json::{self, Kind, List, Node};
use model::{Result, SqlError, SqlState, Type};

use crate::bad_format;

/// Finds the column for a key: that of its very name, or else the one whose name is the key in lower case.
pub(crate) struct Keys(HashMap<Vec<u8>, usize>);

impl Keys {
    pub fn new<'a>(columns: impl Iterator<Item = &'a String>) -> Self {
        Self(columns.map(|name| name.as_bytes().to_vec()).zip(0..).collect())
    }

    /// Returns the value that the line has for each column. Of a key that comes twice, the last counts.
    pub fn values_in<'a>(&self, line: &'a str) -> Result<Vec<Option<Node<'a>>>> {
        const ONE_A_LINE: &str = "Each line must be one whole JSON object.";
        json::check(line).map_err(|error| error.hint(ONE_A_LINE))?;
        let object = Node::new(line.as_bytes());
        if object.kind() != Kind::Object {
            return Err(
                bad_format(format!("found a JSON {}, and not an object", object.kind().name())).hint(ONE_A_LINE)
            );
        }
        let mut values = vec![None; self.0.len()];
        for member in object.members() {
            let key = member.key()?;
            if let Some(&column) = self.0.get(&*key) {
                values[column] = Some(member.value());
            } else if let Some(&column) = self.0.get(&key.to_ascii_lowercase()) {
                values[column].get_or_insert(member.value());
            }
        }
        Ok(values)
    }
}

/// Leaves out a byte order mark and the blanks at either end. `None` if nothing is left.
pub(crate) fn content_of(line: &str) -> Option<&str> {
    Some(line.trim_start_matches(crate::BYTE_ORDER_MARK).trim_ascii()).filter(|content| !content.is_empty())
}

/// The text from which a column's type reads the value, or `None` for null.
pub(crate) fn spell(value: Node<'_>, ty: Type) -> Result<Option<Cow<'_, [u8]>>> {
    match (value.kind(), ty.element()) {
        (Kind::Null, _) => Ok(None),
        _ if matches!(ty, Type::Json | Type::Jsonb) => Ok(Some(value.source().into())),
        (Kind::Array, Some(element)) => array_literal(value, element).map(|literal| Some(literal.into())),
        (Kind::Object, Some(_)) => Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "expected JSON array")),
        _ => value.text(),
    }
}

fn array_literal(array: Node, element: Type) -> Result<Vec<u8>> {
    let mut literal = Vec::new();
    let mut list = List::open("{", ",", &mut literal);
    for value in array.elements() {
        let Some(text) = spell(value, element)? else {
            list.push(b"NULL")?;
            continue;
        };
        let out = list.item();
        out.push(b'"');
        for &byte in text.iter() {
            out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\'));
            out.push(byte);
        }
        out.push(b'"');
    }
    list.close("}").map(|()| literal)
}
