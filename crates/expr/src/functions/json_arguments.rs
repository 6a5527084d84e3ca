//! The arguments of the functions of `json` and `jsonb`. Most have one definition for both, which asks for the type.

use model::{Result, Type};

use super::call::Row;
use crate::array::{self, Elements};
use crate::json::{Node, strings};

#[inline]
pub fn node(r: Row<'_>, position: usize) -> Node<'_> {
    Node::new(r.bytes(position))
}

/// The first argument, for a function that reads its strings.
#[inline]
pub fn document(r: Row<'_>) -> Result<Node<'_>> {
    if r.ty(0) == Type::Json {
        strings::check_escapes(r.bytes(0))?;
    }
    Ok(node(r, 0))
}

/// The elements of a `text[]`.
pub fn texts(r: Row<'_>, position: usize) -> impl Iterator<Item = Option<&[u8]>> + Clone {
    Elements::like(r.bytes(position), Type::Text).map(|text| (!array::is_null(text)).then(|| array::text_bytes(text)))
}
