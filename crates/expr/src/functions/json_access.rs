//! The functions that take a part out of a value, or ask about one.

use model::Type::{Bool, Int4, Json, Jsonb, Text};
use model::{Result, Type};

use super::call::Row;
use super::json_arguments::{document, node, texts};
use super::overload::{Overload, WRITTEN, function, ok, writer};
use super::value_index::offset_in;
use crate::json::containment::contains;
use crate::json::{Kind, Member, Node, deeper, index_in};
use crate::vector::cell::{Cell, Written, append};

const TEXTS: Type = Type::TEXT_ARRAY;

pub const FUNCTIONS: &[Overload] = &[
    writer("-> json_object_field", &[Json, Text], Json, field),
    writer("->> json_object_field_text", &[Json, Text], Text, field),
    writer("-> json_array_element", &[Json, Int4], Json, element),
    writer("->> json_array_element_text", &[Json, Int4], Text, element),
    writer("#>", &[Json, TEXTS], Json, at_path),
    writer("#>>", &[Json, TEXTS], Text, at_path),
    writer("json_extract_path", &[Json, Text], Json, at_steps).variadic(),
    writer("json_extract_path_text", &[Json, Text], Text, at_steps).variadic(),
    function("json_typeof", &[Json], Text, |r| ok(node(r, 0).kind().name())).infallible(),
    function("json_array_length", &[Json], Int4, length),
    writer("-> jsonb_object_field", &[Jsonb, Text], Jsonb, field).infallible(),
    writer("->> jsonb_object_field_text", &[Jsonb, Text], Text, field).infallible(),
    writer("-> jsonb_array_element", &[Jsonb, Int4], Jsonb, element).infallible(),
    writer("->> jsonb_array_element_text", &[Jsonb, Int4], Text, element).infallible(),
    writer("#>", &[Jsonb, TEXTS], Jsonb, at_path).infallible(),
    writer("#>>", &[Jsonb, TEXTS], Text, at_path).infallible(),
    writer("jsonb_extract_path", &[Jsonb, Text], Jsonb, at_steps).variadic().infallible(),
    writer("jsonb_extract_path_text", &[Jsonb, Text], Text, at_steps).variadic().infallible(),
    function("jsonb_typeof", &[Jsonb], Text, |r| ok(node(r, 0).kind().name())).infallible(),
    function("jsonb_array_length", &[Jsonb], Int4, length),
    function("@> jsonb_contains", &[Jsonb, Jsonb], Bool, |r| ok(contains(node(r, 0), node(r, 1))?)),
    function("<@ jsonb_contained", &[Jsonb, Jsonb], Bool, |r| ok(contains(node(r, 1), node(r, 0))?)),
    function("? jsonb_exists", &[Jsonb, Text], Bool, |r| ok(has(r, r.bytes(1)))).infallible(),
    function("?| jsonb_exists_any", &[Jsonb, TEXTS], Bool, |r| ok(sought(r)?.any(|key| has(r, key)))),
    function("?& jsonb_exists_all", &[Jsonb, TEXTS], Bool, |r| ok(sought(r)?.all(|key| has(r, key)))),
];

/// Appends what was found, as JSON or as text, whichever the function gives.
#[inline]
fn write_found(r: Row, found: Option<Node>, out: &mut Vec<u8>) -> Result<Written> {
    match found {
        Some(node) if r.call.ty != Text => append(out, node.source()).and(WRITTEN),
        Some(node) if let Some(text) = node.text()? => append(out, text).and(WRITTEN),
        _ => Ok(Written::Null),
    }
}

/// The value that the first argument, a `jsonb`, has for a key. Its index has the bounds of each member, in the keys' order.
#[inline]
fn value_of<'a>(r: Row<'a>, key: &[u8]) -> Option<Node<'a>> {
    let whole = node(r, 0);
    let member = |&[start, end]: &[u32; 2]| Member(&r.bytes(0)[start as usize..end as usize]);
    let key_of = |bounds: &[u32; 2]| member(bounds).key().ok();
    let fill = |offsets: &mut Vec<u32>| {
        offsets.extend(whole.members().flat_map(|member| bounds_of(r, member.source())));
        offsets.as_chunks_mut().0.sort_unstable_by_key(|bounds| {
            memory::preemption_point();
            key_of(bounds)
        });
    };
    let index = if whole.kind() == Kind::Object { r.index(|| 2 * whole.members().count(), fill) } else { None };
    let Some(index) = index else { return whole.values_of(key).next() };
    let (members, _) = index.offsets.as_chunks();
    let found = members.binary_search_by(|bounds| key_of(bounds).as_deref().cmp(&Some(key))).ok()?;
    Some(member(&members[found]).value())
}

/// As [`Node::element`] of the first argument. Its index has the bounds of each element.
#[inline]
fn element_at(r: Row<'_>, position: i64) -> Option<Node<'_>> {
    let whole = node(r, 0);
    let fill =
        |offsets: &mut Vec<u32>| offsets.extend(whole.elements().flat_map(|element| bounds_of(r, element.source())));
    let index = if whole.kind() == Kind::Array { r.index(|| 2 * whole.elements().count(), fill) } else { None };
    let Some(index) = index else { return whole.element(position) };
    let (elements, _) = index.offsets.as_chunks();
    let position = if position < 0 { position + elements.len() as i64 } else { position };
    let &[start, end] = elements.get(usize::try_from(position).ok()?)?;
    Some(Node::new(&r.bytes(0)[start as usize..end as usize]))
}

fn bounds_of(r: Row, part: &[u8]) -> [u32; 2] {
    let start = offset_in(r.bytes(0), part);
    [start, start + part.len() as u32]
}

/// Of the members of a `json` that have the key, the last counts.
fn field(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let key = r.bytes(1);
    write_found(r, if r.ty(0) == Jsonb { value_of(r, key) } else { document(r)?.values_of(key).last() }, out)
}

fn element(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let whole = document(r)?;
    let is_own_element = r.ty(0) == Jsonb && whole.kind().is_scalar() && matches!(r.int(1), 0 | -1);
    write_found(r, if is_own_element { Some(whole) } else { element_at(r, r.int(1)) }, out)
}

fn at_path(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    if texts(r, 1).any(|step| step.is_none()) {
        return Ok(Written::Null);
    }
    follow(r, texts(r, 1).flatten(), out)
}

fn at_steps(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    follow(r, (1..r.count()).map(|position| r.bytes(position)), out)
}

fn follow<'a>(r: Row<'a>, mut path: impl Iterator<Item = &'a [u8]> + Clone, out: &mut Vec<u8>) -> Result<Written> {
    let whole = document(r)?;
    let found = match r.ty(0) {
        Jsonb => {
            let first = match path.next() {
                Some(step) if whole.kind() == Kind::Array => {
                    index_in(step).and_then(|position| element_at(r, position))
                }
                Some(step) => value_of(r, step),
                None => Some(whole),
            };
            first.and_then(|first| path.try_fold(first, |node, step| children_at(node, step).next()))
        }
        _ => last_at(whole, path, 0)?,
    };
    write_found(r, found, out)
}

fn children_at<'a>(node: Node<'a>, step: &[u8]) -> impl Iterator<Item = Node<'a>> {
    let element = (node.kind() == Kind::Array).then(|| node.element(index_in(step)?)).flatten();
    node.values_of(step).chain(element)
}

/// Where a `json` repeats a key, the path is followed into each, and the last that leads somewhere counts.
fn last_at<'a>(
    node: Node<'a>,
    mut path: impl Iterator<Item = &'a [u8]> + Clone,
    depth: usize,
) -> Result<Option<Node<'a>>> {
    let Some(step) = path.next() else { return Ok(Some(node)) };
    children_at(node, step).try_fold(None, |found, child| Ok(last_at(child, path.clone(), deeper(depth)?)?.or(found)))
}

fn length(r: Row) -> Result<Cell> {
    match node(r, 0).kind() {
        Kind::Array => ok(node(r, 0).elements().count()),
        Kind::Object => fail!(INVALID_PARAMETER_VALUE, "cannot get array length of a non-array"),
        _ => fail!(INVALID_PARAMETER_VALUE, "cannot get array length of a scalar"),
    }
}

/// Whether it has this key, or this string as an element.
fn has(r: Row, text: &[u8]) -> bool {
    value_of(r, text).is_some() || node(r, 0).elements_or_scalar().any(|element| element.is_string(text))
}

/// The keys that are each sought through the whole value, if that is not more work than one row may take.
fn sought(r: Row<'_>) -> Result<impl Iterator<Item = &[u8]>> {
    const MAX_BYTES_READ: usize = 1 << 32;
    if texts(r, 1).count() * r.bytes(0).len() > MAX_BYTES_READ {
        return fail!(STATEMENT_TOO_COMPLEX, "too many keys are sought in a value this long");
    }
    Ok(texts(r, 1).flatten())
}
