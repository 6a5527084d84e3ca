//! Changed copies of `jsonb`s. What is kept of a value in normal form is copied as it is.

use model::Result;

use super::{Kind, List, Member, Node, deeper, index_in, normal, strings};
use crate::vector::cell::append;

/// What to do at the end of a path.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    Delete,
    Replace(Node<'a>),
    ReplaceOrAdd(Node<'a>),
    InsertBefore(Node<'a>),
    InsertAfter(Node<'a>),
}

impl<'a> Change<'a> {
    /// What is added if the last step finds nothing.
    fn addition(self) -> Option<Node<'a>> {
        match self {
            Change::Delete | Change::Replace(_) => None,
            Change::ReplaceOrAdd(new) | Change::InsertBefore(new) | Change::InsertAfter(new) => Some(new),
        }
    }
}

/// Two objects are merged. Anything else is taken for an array of itself, if it is not an array.
pub fn concatenate(a: Node, b: Node, out: &mut Vec<u8>) -> Result<()> {
    if (a.kind(), b.kind()) == (Kind::Object, Kind::Object) {
        return write_members(a.members().chain(b.members()), out);
    }
    let mut list = List::open("[", ", ", out);
    for side in [a, b] {
        let mut items = side.elements().chain((side.kind() != Kind::Array).then_some(side));
        items.try_for_each(|item| list.push(item.source()))?;
    }
    list.close("]")
}

fn write_members<'a>(members: impl Iterator<Item = Member<'a>>, out: &mut Vec<u8>) -> Result<()> {
    normal::write_object(members, out, |member, out| append(out, member.source()))
}

/// Leaves out the members whose keys, or the elements that, are strings for which `is_deleted` holds.
pub fn delete_strings(node: Node, is_deleted: impl Fn(&[u8]) -> bool, out: &mut Vec<u8>) -> Result<()> {
    let [open, close] = match node.kind() {
        Kind::Object => ["{", "}"],
        Kind::Array => ["[", "]"],
        _ => return fail!(INVALID_PARAMETER_VALUE, "cannot delete from scalar"),
    };
    let mut list = List::open(open, ", ", out);
    for child in node.members().map(Member::source).chain(node.elements().map(Node::source)) {
        let string = child.starts_with(b"\"").then(|| Member(child).key()).transpose()?;
        if !string.is_some_and(|string| is_deleted(&string)) {
            list.push(child)?;
        }
    }
    list.close(close)
}

/// A step of the path is `None` if it is NULL, which is an error only if it is reached.
pub fn change(node: Node, path: &[Option<&[u8]>], change: Change, out: &mut Vec<u8>) -> Result<()> {
    if node.kind().is_scalar() {
        let verb = if matches!(change, Change::Delete) { "delete" } else { "set" };
        return fail!(INVALID_PARAMETER_VALUE, "cannot {verb} path in scalar");
    }
    let is_empty = matches!(node.source(), b"[]" | b"{}");
    if path.is_empty() || is_empty && change.addition().is_none() {
        return append(out, node.source());
    }
    Editor { path, change }.write(node, 0, out)
}

struct Editor<'a> {
    path: &'a [Option<&'a [u8]>],
    change: Change<'a>,
}

impl Editor<'_> {
    fn write(&self, node: Node, depth: usize, out: &mut Vec<u8>) -> Result<()> {
        let position = deeper(depth)?;
        let Some(step) = self.path[depth] else {
            return fail!(NULL_VALUE_NOT_ALLOWED, "path element at position {position} is null");
        };
        match node.kind() {
            Kind::Object => self.write_object(node, step, position, out),
            Kind::Array => match index_in(step) {
                Some(index) => self.write_array(node, index, position, out),
                None => {
                    let step = String::from_utf8_lossy(step);
                    fail!(
                        INVALID_TEXT_REPRESENTATION,
                        "path element at position {position} is not an integer: \"{step}\""
                    )
                }
            },
            _ => append(out, node.source()),
        }
    }

    /// `depth` is that of the children.
    fn write_object(&self, object: Node, key: &[u8], depth: usize, out: &mut Vec<u8>) -> Result<()> {
        let mut member = Vec::new();
        strings::quote(key, &mut member)?;
        member.extend_from_slice(b": ");
        match (object.values_of(key).next(), self.change) {
            (Some(old), _) if depth < self.path.len() => self.write(old, depth, &mut member)?,
            (Some(_), Change::Delete) => return delete_strings(object, |other| other == key, out),
            (Some(_), Change::Replace(new) | Change::ReplaceOrAdd(new)) => append(&mut member, new.source())?,
            (Some(_), _) => {
                return Err(error!(INVALID_PARAMETER_VALUE, "cannot replace existing key")
                    .hint("Try using the function jsonb_set to replace key value."));
            }
            (None, change) => match change.addition().filter(|_| depth == self.path.len()) {
                Some(new) => append(&mut member, new.source())?,
                None => return append(out, object.source()),
            },
        }
        write_members(object.members().chain([Member(&member)]), out)
    }

    fn write_array(&self, array: Node, index: i64, depth: usize, out: &mut Vec<u8>) -> Result<()> {
        let length = array.elements().count() as i64;
        let index = if index < 0 { index + length } else { index };
        let addition = self.change.addition().filter(|_| depth == self.path.len());
        let mut list = List::open("[", ", ", out);
        addition.filter(|_| index < 0).map_or(Ok(()), |new| list.push(new.source()))?;
        for (at, old) in (0..).zip(array.elements()) {
            let items = match self.change {
                _ if at != index => [Some(old), None],
                _ if depth < self.path.len() => {
                    self.write(old, depth, list.item())?;
                    continue;
                }
                Change::Delete => continue,
                Change::Replace(new) | Change::ReplaceOrAdd(new) => [Some(new), None],
                Change::InsertBefore(new) => [Some(new), Some(old)],
                Change::InsertAfter(new) => [Some(old), Some(new)],
            };
            items.into_iter().flatten().try_for_each(|item| list.push(item.source()))?;
        }
        addition.filter(|_| index >= length).map_or(Ok(()), |new| list.push(new.source()))?;
        list.close("]")
    }
}

/// Leaves out the members whose values are null, at every level. `gap` follows each comma and colon.
pub fn strip_nulls(node: Node, gap: &str, out: &mut Vec<u8>) -> Result<()> {
    let mut tokens = node.tokens();
    // A comma is written only once something is known to follow it.
    let mut owes_comma = false;
    while let Some(token) = tokens.next() {
        let mut ahead = tokens.clone();
        match token {
            b"," => owes_comma = !matches!(out.last(), Some(b'{')),
            [b'"', ..] if ahead.next() == Some(b":") && ahead.next() == Some(b"null") => tokens = ahead,
            _ => {
                if std::mem::take(&mut owes_comma) && token != b"}" {
                    out.push(b',');
                    out.extend(gap.bytes());
                }
                if token.starts_with(b"\"") { strings::respell(token, out) } else { append(out, token) }?;
                out.extend(gap.bytes().filter(|_| token == b":"));
            }
        }
    }
    Ok(())
}

/// Each child gets a line of its own, as does each closing bracket.
pub fn indent(node: Node, out: &mut Vec<u8>) -> Result<()> {
    let mut depth = 0_usize;
    let mut previous: &[u8] = b"";
    for token in node.tokens() {
        let closes = matches!(token, b"]" | b"}");
        depth = depth.saturating_sub(closes.into());
        if closes || matches!(previous, b"[" | b"{" | b",") {
            out.push(b'\n');
            out.resize(out.len() + 4 * depth, b' ');
        }
        append(out, if token == b":" { b": " } else { token })?;
        depth += usize::from(matches!(token, b"[" | b"{"));
        previous = token;
    }
    Ok(())
}
