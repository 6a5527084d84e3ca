//! `@>` of `jsonb`s.

use model::Result;

use super::{Kind, Node, deeper, normal};

/// An array also contains a scalar that is one of its elements, but only at the top.
pub fn contains(whole: Node, part: Node) -> Result<bool> {
    if part.kind().is_scalar() {
        return Ok(whole.elements_or_scalar().any(|element| are_equal_scalars(element, part)));
    }
    contains_at(whole, part, 0)
}

fn contains_at(whole: Node, part: Node, depth: usize) -> Result<bool> {
    if part.kind().is_scalar() || whole.kind() != part.kind() {
        return Ok(are_equal_scalars(whole, part));
    }
    let depth = deeper(depth)?;
    let any_contains = |candidates: &mut dyn Iterator<Item = Node>, child: Node| {
        let mut outcomes = candidates.map(|candidate| contains_at(candidate, child, depth));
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
