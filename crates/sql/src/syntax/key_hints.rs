//! NOT ENFORCED after a table's unique key or a unique index, where PostgreSQL's grammar refuses it.

use super::Text;

/// Hides those words from the grammar, and returns the location at which each such key begins.
pub(super) fn take_from(text: &mut Text) -> Vec<i32> {
    if !text.has_words(0, "create") && !text.has_words(0, "alter") {
        return Vec::new();
    }
    let mut locations = Vec::new();
    let mut taken = Vec::new();
    for position in 1..text.tokens.len() {
        if !text.has_words(position, "unique") && !text.has_words(position, "primary key") {
            continue;
        }
        let is_named = position > 2 && text.has_words(position - 2, "constraint");
        let start = if is_named { position - 2 } else { position };
        // Anywhere else it is part of a column's definition, where the grammar takes the words.
        if !["(", ",", "add", "create"].iter().any(|word| text.has_words(start - 1, word)) {
            continue;
        }
        let is_end = |at: &usize| text.tokens[*at].is_comma() || text.has_words(*at, "where");
        let mut rest = text.siblings(position).take_while(|at| !is_end(at));
        if let Some(at) = rest.find(|at| text.has_words(*at, "not enforced")) {
            locations.push(text.tokens[start].range().start as i32);
            taken.push(at..at + 2);
        }
    }
    text.remove(&taken);
    locations
}
