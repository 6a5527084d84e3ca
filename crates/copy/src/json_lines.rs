//! Reads a line of JSON lines: an object whose keys name columns.

use std::borrow::Cow;
use std::collections::HashMap;

use expr::json::{self, Kind, List, Node};
use model::{MAX_NAME_BYTES, Result, SqlError, SqlState, Type};

use crate::bad_format;
use crate::names::best_matches;

/// A file may use its values as keys, so only so many keys are remembered, and only short ones.
const MAX_KNOWN_KEYS: usize = 2048;
const MAX_KNOWN_KEY_BYTES: usize = 128;

/// Finds the column for a key.
pub(crate) struct Keys {
    columns: Vec<String>,
    known: HashMap<Vec<u8>, Option<usize>>,
}

impl Keys {
    pub fn new<'a>(columns: impl Iterator<Item = &'a String>) -> Self {
        let columns: Vec<_> = columns.cloned().collect();
        Self { known: columns.iter().map(|name| name.as_bytes().to_vec()).zip((0..).map(Some)).collect(), columns }
    }

    fn column_of(&mut self, key: &[u8]) -> Result<Option<usize>> {
        if let Some(&column) = self.known.get(key) {
            return Ok(column);
        }
        let name = String::from_utf8_lossy(key);
        let found = best_matches(&name, self.columns.iter());
        if found.len() > 1 {
            return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("key \"{name}\" names several columns")));
        }
        let column = found.first().copied();
        if self.known.len() < self.columns.len() + MAX_KNOWN_KEYS && key.len() <= MAX_KNOWN_KEY_BYTES {
            self.known.insert(key.to_vec(), column);
        }
        Ok(column)
    }

    /// Returns the value that the line has for each column. Of a key that comes twice, the last counts.
    pub fn values_in<'a>(&mut self, line: &'a str) -> Result<Vec<Option<Node<'a>>>> {
        const ONE_A_LINE: &str = "Each line must be one whole JSON object.";
        json::check(line).map_err(|error| error.hint(ONE_A_LINE))?;
        let object = Node::new(line.as_bytes());
        if object.kind() != Kind::Object {
            return Err(
                bad_format(format!("found a JSON {}, and not an object", object.kind().name())).hint(ONE_A_LINE)
            );
        }
        let mut values = vec![None; self.columns.len()];
        let mut of_long_keys = Vec::new();
        for member in object.members() {
            let key = member.key()?;
            match self.column_of(&key)? {
                Some(column) if self.columns[column].as_bytes() == &*key => values[column] = Some(member.value()),
                Some(column) if key.len() > MAX_NAME_BYTES => of_long_keys.push((column, key, member.value())),
                Some(column) => _ = values[column].get_or_insert(member.value()),
                None => {}
            }
        }
        of_long_keys.retain(|(column, ..)| values[*column].is_none());
        let mut taken = HashMap::new();
        for (column, key, value) in &of_long_keys {
            if taken.insert(column, key).is_some_and(|other| other != key) {
                let message = format!("several keys begin with the name of column \"{}\"", self.columns[*column]);
                return Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message)
                    .detail(format!("Only the first {MAX_NAME_BYTES} bytes of a name count.")));
            }
            values[*column] = Some(*value);
        }
        Ok(values)
    }
}

/// Leaves out a byte order mark and the blanks at either end. `None` if nothing is left.
pub(crate) fn content_of(line: &str) -> Option<&str> {
    Some(line.trim_start_matches(crate::BYTE_ORDER_MARK).trim_ascii()).filter(|content| !content.is_empty())
}

/// Whether a line has several whole objects that are no key's value, as an array or a stream without line feeds has.
pub(crate) fn has_several_objects(line: &[u8]) -> bool {
    let is_object = |bytes| json::check(&String::from_utf8_lossy(bytes)).is_ok();
    let mut objects = 0;
    let mut start = 0;
    let mut depth = 0_usize;
    let mut is_quoted = false;
    let mut bytes = line.iter().enumerate();
    while let Some((position, byte)) = bytes.next() {
        match byte {
            b'\\' if is_quoted => _ = bytes.next(),
            b'"' => is_quoted = !is_quoted,
            b'{' if !is_quoted => {
                start = if depth == 0 { position } else { start };
                depth += 1;
            }
            b'}' if !is_quoted && depth > 0 => {
                depth -= 1;
                objects += usize::from(depth == 0 && is_object(&line[start..=position]));
            }
            _ => {}
        }
    }
    // After an object that was cut short the depth is lost, but the seams between the later ones still show.
    objects > 1 || memchr::memmem::find_iter(line, b"}{\"").count() > 1
}

/// Fails unless the first line that is not blank is one whole object. Returns whether there is such a line.
///
/// An array, or an object that is spread over lines, would otherwise pass for some bad rows among good ones.
pub(crate) fn check_first_line(lines: &[u8]) -> Result<bool> {
    let mut lines = lines.split(|&byte| byte == b'\n').map(String::from_utf8_lossy);
    let Some(first) = lines.find(|line| content_of(line).is_some()) else { return Ok(false) };
    let first = content_of(&first).unwrap_or_default();
    let fault = match json::check(first) {
        Ok(()) if first.starts_with('{') => return Ok(true),
        Ok(()) => "It is JSON of another kind.".to_owned(),
        Err(error) => format!("It is not JSON: {}", error.detail.as_deref().unwrap_or_default()),
    };
    Err(bad_format("the first line of JSON lines is not one whole object")
        .detail(format!("{fault} A reject limit does not leave out the line that shows the form of the data."))
        .hint("Put each object on a line of its own, without brackets or commas around it."))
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
