//! Long VALUES lists and long chains of UNIONs, which the grammar is given in pieces.
//!
//! The grammar's tree takes some kilobytes for a row, ten times what ours does, and cannot be deeper than about 9,000
//! set operations. So the middle of a long list is blanked out, and `($0)` is put in its place. When lowering comes to
//! that placeholder it parses the middle a piece at a time.

use std::borrow::Cow;
use std::ops::Range;

use grammar::{MAX_NESTING, Token, TokenKind};

use super::text::Text;

const ITEMS_PER_PIECE: usize = 500;

/// The items of a list other than its last.
pub(super) struct LongList {
    is_of_rows: bool,
    /// The position at which each piece starts, and then that of the last item.
    starts: Vec<usize>,
}

impl LongList {
    /// Each item is a row with the comma after it, or else a set operator with the query after it.
    fn of(items: Vec<usize>, is_of_rows: bool) -> Option<Self> {
        let (last, others) = items.split_last().filter(|_| items.len() > ITEMS_PER_PIECE)?;
        Some(Self { is_of_rows, starts: others.iter().step_by(ITEMS_PER_PIECE).chain([last]).copied().collect() })
    }

    fn positions(&self) -> Range<usize> {
        self.starts[0]..self.starts[self.starts.len() - 1]
    }

    fn placeholder(&self) -> &'static str {
        if self.is_of_rows { "($0)," } else { "UNION VALUES ($0)" }
    }

    /// Whether it has been replaced by the placeholder at this location.
    pub fn is_at(&self, text: &Text, location: usize) -> bool {
        text.bytes(self.positions()).contains(&location)
    }

    /// The words that make a piece a query, and the positions of each piece.
    pub fn pieces(&self) -> (&'static str, Vec<Range<usize>>) {
        let commas = usize::from(self.is_of_rows);
        let pieces = self.starts.windows(2).map(|ends| ends[0]..ends[1] - commas).collect();
        (if self.is_of_rows { "VALUES " } else { "SELECT " }, pieces)
    }
}

/// The items that have been seen between one pair of brackets.
#[derive(Default)]
struct Items {
    rows: Vec<usize>,
    /// Where the next row would start.
    next_row: usize,
    /// INTERSECT binds more tightly, so it stays inside an item.
    set_operations: Vec<usize>,
}

impl Items {
    fn into_lists(self) -> impl Iterator<Item = LongList> {
        LongList::of(self.rows, true).into_iter().chain(LongList::of(self.set_operations, false))
    }
}

/// In the order of the text. A list that is inside another is left to be parsed with its piece.
pub(super) fn find(tokens: &[Token]) -> Vec<LongList> {
    let mut lists = Vec::new();
    let mut outer = Vec::new();
    let mut items = Items::default();
    for (position, token) in tokens.iter().enumerate() {
        let previous = position.checked_sub(1).map(|previous| tokens[previous].kind);
        match (token.nesting(), token.kind, previous) {
            // The grammar will refuse it.
            (1, ..) if outer.len() == MAX_NESTING => return Vec::new(),
            (1, ..) => {
                if previous == Some(TokenKind::Values) {
                    lists.extend(LongList::of(std::mem::replace(&mut items.rows, vec![position]), true));
                } else if position == items.next_row && position > 0 && tokens[position - 1].is_comma() {
                    items.rows.push(position);
                }
                outer.push((position, std::mem::take(&mut items)));
            }
            (-1, ..) if let Some((opened, parent)) = outer.pop() => {
                lists.extend(std::mem::replace(&mut items, parent).into_lists());
                if items.rows.last() == Some(&opened) {
                    items.next_row = position + 2;
                }
            }
            // After these, a keyword is a name.
            (_, _, Some(TokenKind::As | TokenKind::Ascii46)) => {}
            (_, TokenKind::Union | TokenKind::Except, _) => items.set_operations.push(position),
            _ => {}
        }
    }
    lists.extend(items.into_lists());
    lists.sort_by_key(|list| list.positions().start);
    lists.dedup_by(|later, earlier| later.positions().start < earlier.positions().end);
    lists
}

/// The statement with a placeholder for each list. Every location stays true.
pub(super) fn shortened<'a>(text: &'a Text, lists: &[LongList]) -> Text<'a> {
    let mut short = Text { sql: Cow::Borrowed(&text.sql), tokens: text.tokens.clone() };
    short.remove(&lists.iter().map(LongList::positions).collect::<Vec<_>>());
    for list in lists {
        let start = text.bytes(list.positions()).start;
        short.sql.to_mut().replace_range(start..start + list.placeholder().len(), list.placeholder());
    }
    short
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::syntax::extension_clauses::Extensions;
    use crate::syntax::{Command, lower, parse_query};

    fn rows(count: usize) -> String {
        format!("VALUES {}", (0..count).map(|n| format!("({n}, (SELECT 'é' FROM t))")).join(" , "))
    }

    fn chain(count: usize) -> String {
        let operators = ["UNION", "EXCEPT ALL", "INTERSECT", "UNION ALL"];
        let arms = (0..count).map(|n| format!("{} SELECT {n} AS union, t.except FROM t", operators[n % 4]));
        format!("SELECT 0 {} ORDER BY 1", arms.format(" "))
    }

    #[test]
    fn a_list_that_is_parsed_in_pieces_gives_the_same_tree_as_if_it_were_parsed_whole() {
        for (sql, long_lists) in [
            (rows(500), 0),
            (rows(501), 1),
            (rows(1001), 1),
            (format!("SELECT (1), (2) FROM ({}) a, ({} LIMIT 1) b", rows(1002), rows(700)), 2),
            (format!("{} UNION {}", rows(600), rows(600)), 2),
            (chain(1400), 1),
            (format!("WITH w AS ({}) {} UNION {}", chain(800), rows(600), chain(800)), 3),
            (format!("SELECT 1 UNION {} UNION {}", rows(600), chain(800)), 1),
        ] {
            let (sql, tokens) = grammar::scan(&sql).unwrap();
            assert_eq!(find(&tokens).len(), long_lists);
            let text = Text { sql, tokens };
            let lower = |tree: &_| lower::statement(tree, &text, Extensions::default(), &[]);
            let Command::Query(whole) = grammar::parse(&text.sql, &text.tokens, lower).unwrap().unwrap() else {
                panic!("{} is a query", &text.sql[..40]);
            };
            assert!(whole == parse_query(&text.sql).unwrap(), "{}", &text.sql[..40]);
        }
    }

    #[test]
    fn an_error_of_grammar_in_a_piece_fails_the_whole_string() {
        assert!(crate::parse(&format!("COMMIT; {}", rows(2000).replace("(700,", "(700,,"))).is_err());
    }
}
