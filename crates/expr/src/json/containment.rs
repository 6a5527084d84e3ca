//! `@>` of `jsonb`s.

use model::Result;

use super::{Kind, Node, deeper, normal};
use crate::Wanted;

/// An array also contains a scalar that is one of its elements, but only at the top.
pub fn contains(whole: Node, part: Node, wanted: &Wanted) -> Result<bool> {
    if part.kind().is_scalar() {
        return Ok(whole.elements_or_scalar().any(|element| are_equal_scalars(element, part)));
    }
    contains_at(whole, part, 0, wanted)
}

fn contains_at(whole: Node, part: Node, depth: usize, wanted: &Wanted) -> Result<bool> {
    /// Each child of the part is sought through the whole, so beyond this size the query must be able to stop between them.
    const LONG_BYTES: usize = 4 << 10;
    if part.kind().is_scalar() || whole.kind() != part.kind() {
        return Ok(are_equal_scalars(whole, part));
    }
    let depth = deeper(depth)?;
    let any_contains = |candidates: &mut dyn Iterator<Item = Node>, child: Node| {
        if whole.source().len() > LONG_BYTES {
            wanted.check()?;
        }
        let mut outcomes = candidates.map(|candidate| contains_at(candidate, child, depth, wanted));
        outcomes.find(|outcome| !matches!(outcome, Ok(false))).unwrap_or(Ok(false))
    };
    for member in part.members() {
        if !any_contains(&mut whole.values_of(&member.key()?).take(1), member.value())? {
            return Ok(false);
        }
    }
    for element in part.elements() {
        if !any_contains(&mut whole.elements(), element)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn are_equal_scalars(a: Node, b: Node) -> bool {
    match (a.kind(), b.kind()) {
        (Kind::Number, Kind::Number) => normal::without_places(a.source()) == normal::without_places(b.source()),
        _ => a == b,
    }
}
