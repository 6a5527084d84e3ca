//! The arrays whose elements are the rows of `jsonb_array_elements` and its kin, and the columns of `jsonb_to_record`.
//!
//! Only the binder calls these. Each has the name of the function that it serves, in parentheses.

use model::Type::{Json, Jsonb, Text};
use model::{Result, Type};

use super::call::Row;
use super::json_arguments::{document, node};
use super::overload::{ANY, Overload, WRITTEN, function, writer};
use crate::array::{self, too_many_dimensions};
use crate::context::Clock;
use crate::json::{Kind, Member, Node, normal};
use crate::value_formats::text;
use crate::vector::cell::{Cell, Written};

const TEXTS: Type = Type::TEXT_ARRAY;

pub const FUNCTIONS: &[Overload] = &[
    writer("(json_array_elements)", &[Json], Type::JSON_ARRAY, |r, out| elements(r, node(r, 0), out)),
    writer("(json_array_elements_text)", &[Json], TEXTS, |r, out| elements(r, document(r)?, out)),
    writer("(json_object_keys)", &[Json], TEXTS, keys),
    writer("(json_each)", &[Json], Type::JSON_ARRAY, values),
    writer("(json_each_text)", &[Json], TEXTS, values),
    writer("(json_to_recordset)", &[Json], Type::JSON_ARRAY, objects),
    function("(json_to_record)", &[Json, Text], ANY, column),
    writer("(jsonb_array_elements)", &[Jsonb], Type::JSONB_ARRAY, |r, out| elements(r, node(r, 0), out)),
    writer("(jsonb_array_elements_text)", &[Jsonb], TEXTS, |r, out| elements(r, node(r, 0), out)),
    writer("(jsonb_object_keys)", &[Jsonb], TEXTS, keys),
    writer("(jsonb_each)", &[Jsonb], Type::JSONB_ARRAY, values),
    writer("(jsonb_each_text)", &[Jsonb], TEXTS, values),
    writer("(jsonb_to_recordset)", &[Jsonb], Type::JSONB_ARRAY, objects),
    function("(jsonb_to_record)", &[Jsonb, Text], ANY, column),
];

fn expect<'a>(r: Row, kind: Kind, node: Node<'a>) -> Result<Node<'a>> {
    if node.kind() != kind {
        let function = r.call.overload.names.trim_matches(['(', ')']);
        return fail!(INVALID_PARAMETER_VALUE, "{function} needs a JSON {}, not {}", kind.name(), node.kind().name());
    }
    Ok(node)
}

/// Appends them as JSON or as text, whichever the function gives.
fn write_all<'a>(r: Row, nodes: impl Iterator<Item = Node<'a>>, out: &mut Vec<u8>) -> Result<Written> {
    let as_text = r.call.ty == TEXTS;
    for node in nodes {
        match if as_text { node.text()? } else { Some(node.source().into()) } {
            Some(text) => array::push_utf8(&text, out)?,
            None => array::push(Cell::Null, Text, out)?,
        }
    }
    WRITTEN
}

fn elements(r: Row, array: Node, out: &mut Vec<u8>) -> Result<Written> {
    write_all(r, expect(r, Kind::Array, array)?.elements(), out)
}

fn keys(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let mut members = expect(r, Kind::Object, document(r)?)?.members();
    members.try_for_each(|member| array::push_utf8(&member.key()?, out)).and(WRITTEN)
}

fn values(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    write_all(r, expect(r, Kind::Object, document(r)?)?.members().map(Member::value), out)
}

fn objects(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    document(r)?.elements().try_for_each(|element| expect(r, Kind::Object, element).map(drop))?;
    elements(r, node(r, 0), out)
}

/// The value of a key, as the type that the binder gave the call.
fn column(r: Row<'_>) -> Result<Cell<'_>> {
    let found = expect(r, Kind::Object, document(r)?)?.values_of(r.bytes(1)).last();
    convert(found.unwrap_or(Node::NULL), r.call.ty, &r.call.clock)
}

fn convert(node: Node, to: Type, clock: &Clock) -> Result<Cell<'static>> {
    let Some(contents) = node.text()? else { return Ok(Cell::Null) };
    match (node.kind(), to.element()) {
        // A string's escapes are spelt anew, even for a `json`.
        (kind, None) if to == Jsonb || to == Json && kind == Kind::String => {
            Ok(normal::to_string(&String::from_utf8_lossy(node.source()))?.into())
        }
        (_, None) if to == Json => Ok(String::from_utf8_lossy(node.source()).into_owned().into()),
        (_, None) | (Kind::String, _) => Ok(text::read(&String::from_utf8_lossy(&contents), to, clock)?.into_owned()),
        (Kind::Array, _) if node.element(0).is_some_and(|first| first.kind() == Kind::Array) => {
            Err(too_many_dimensions())
        }
        (Kind::Array, Some(element)) => {
            array::collect(node.elements().map(|item| convert(item, element, clock)), element)
        }
        _ => fail!(INVALID_TEXT_REPRESENTATION, "expected JSON array"),
    }
}
