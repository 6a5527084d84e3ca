//! Bounds on a statement's parse tree, worked out from its tokens before the parser runs.

use model::Result;

use crate::{Token, TokenKind, too_complex};

const MAX_DEPTH: usize = 200_000;
/// How many brackets may be open at once.
pub const MAX_NESTING: usize = 400;
const COPIES_OF_TEXT: usize = 8;

pub(crate) struct Size {
    /// No path from the root passes more tokens.
    pub depth: usize,
    /// The most memory that the C parser takes.
    pub bytes: usize,
}

/// What lies between one pair of brackets.
#[derive(Default)]
struct Group {
    /// A comma ends a chain of operators, but not one of UNIONs.
    set_operations: usize,
    chain: usize,
    longest_chain: usize,
    deepest_inner: usize,
    commas: usize,
    bytes: usize,
    /// Whether it is `(a, b)` in `SET (a, b) = value`. The tree repeats the value for each of those columns.
    may_list_targets: bool,
    is_after_set: bool,
    /// How many more times than once the tokens at this point are in the tree.
    repeats: usize,
}

impl Group {
    fn depth(&self) -> usize {
        self.set_operations + self.chain.max(self.longest_chain) + self.deepest_inner + 1
    }

    fn add_bytes(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_add(bytes.saturating_mul(self.repeats + 1));
    }

    fn add_inner(&mut self, inner: &Group) {
        self.deepest_inner = self.deepest_inner.max(inner.depth());
        self.chain += 1;
        self.add_bytes(inner.bytes);
    }
}

/// The most that the C parser takes for a token: its nodes, their copies as messages, and those serialised.
fn node_bytes(token: &Token) -> usize {
    match token.kind {
        _ if token.is_comma() || token.nesting() < 0 => 32,
        _ if token.nesting() > 0 => 512,
        TokenKind::Iconst | TokenKind::Fconst | TokenKind::Sconst | TokenKind::Param => 640,
        _ => 1280,
    }
}

impl Size {
    pub fn of(tokens: &[Token]) -> Result<Size> {
        let mut outer = Vec::new();
        let mut group = Group::default();
        for (position, token) in tokens.iter().enumerate() {
            group.add_bytes(node_bytes(token) + COPIES_OF_TEXT * token.range().len());
            match token.kind {
                _ if token.nesting() > 0 => {
                    if outer.len() == MAX_NESTING {
                        return Err(too_complex());
                    }
                    let may_list_targets =
                        group.is_after_set && matches!(tokens[position - 1].kind, TokenKind::Set | TokenKind::Ascii44);
                    outer.push(std::mem::replace(&mut group, Group { may_list_targets, ..Group::default() }));
                }
                _ if token.nesting() < 0
                    && let Some(parent) = outer.pop() =>
                {
                    let inner = std::mem::replace(&mut group, parent);
                    group.add_inner(&inner);
                    if inner.may_list_targets {
                        group.repeats = inner.commas;
                    }
                }
                _ if token.is_comma() => {
                    group.longest_chain = group.longest_chain.max(std::mem::take(&mut group.chain));
                    group.commas += 1;
                    group.repeats = 0;
                }
                TokenKind::Union | TokenKind::Except | TokenKind::Intersect => group.set_operations += 1,
                kind => {
                    group.chain += 1;
                    group.is_after_set |= kind == TokenKind::Set;
                }
            }
        }
        while let Some(mut parent) = outer.pop() {
            parent.add_inner(&group);
            group = parent;
        }
        // Work that is not weighed has no other limit.
        if group.depth() > MAX_DEPTH || group.bytes > u32::MAX as usize {
            return Err(too_complex());
        }
        Ok(Size { depth: group.depth(), bytes: group.bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::ptr::null_mut;

    use super::*;

    /// The most that this thread holds of jemalloc's memory at once, beyond what it held before.
    fn peak_bytes(work: impl FnOnce()) -> usize {
        let mut peak = 0u64;
        let mut length = size_of::<u64>();
        // SAFETY: the names end in NUL. The first control has no value, and that of the second is a `u64`.
        unsafe {
            tikv_jemalloc_sys::mallctl(c"thread.peak.reset".as_ptr(), null_mut(), null_mut(), null_mut(), 0);
            work();
            tikv_jemalloc_sys::mallctl(
                c"thread.peak.read".as_ptr(),
                (&raw mut peak).cast(),
                &mut length,
                null_mut(),
                0,
            );
        }
        peak as usize
    }

    #[test]
    fn the_c_parser_allocates_where_the_guard_sees_it_and_within_the_estimate() {
        let list = |item: &str, separator: &str, length| vec![item; length].join(separator);
        let items = ["a", "*", "1", "''", "N''", "-a", "a.*", "a[1]", "f()", "a::int", "(TABLE a)", "a SIMILAR TO a"];
        let mut statements: Vec<_> = items.iter().map(|item| format!("SELECT {}", list(item, ",", 20_000))).collect();
        statements.extend([
            list("TABLE a", " UNION ", 5000),
            format!("VALUES {}", list("(1)", ",", 20_000)),
            format!("SELECT {}", list("a", "+", 3000)),
            format!("SELECT '{}'", "a".repeat(4 << 20)),
            format!("SELECT ORDER BY {}", list("a", ",", 20_000)),
            format!("CREATE TABLE t ({})", list("a char", ",", 20_000)),
            format!("CREATE TABLE t (a int {})", list("NULL", " ", 20_000)),
            format!("CREATE INDEX ON t ({})", list("a", ",", 20_000)),
            format!("CREATE RECURSIVE VIEW v ({}) AS SELECT", list("a", ",", 20_000)),
            format!("UPDATE t SET ({}) = ({})", list("a", ",", 300), list("b", ",", 300)),
        ]);
        for sql in statements {
            let estimate = Size::of(&crate::scan(&sql).unwrap().1).unwrap().bytes;
            let mut encoded_bytes = 0;
            let peak = peak_bytes(|| encoded_bytes = crate::library::parse(&sql, &[]).unwrap().len());
            assert!(peak > 2 * encoded_bytes, "jemalloc saw only {peak} bytes for {}", &sql[..30]);
            assert!(peak <= estimate, "{peak} bytes were taken and {estimate} estimated for {}", &sql[..30]);
        }
    }
}
