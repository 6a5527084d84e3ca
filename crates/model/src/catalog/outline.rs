//! Tells from the words of a query whether it may choose one row of a table by another, though it names the table once.

/// Stands for the name of a table in a text that is outlined.
pub(super) const TABLE: &str = "_a_table";

/// The words after which a table's FROM and WHERE clauses have ended.
const CLAUSE_ENDS: [&str; 9] = ["group", "having", "window", "order", "union", "intersect", "except", "loop", ";"];

/// The words, parentheses, commas and semicolons of a text in lower case, without qualifiers.
pub(super) struct Outline<'a>(Vec<&'a str>);

impl<'a> Outline<'a> {
    pub fn of(text: &'a str) -> Self {
        let pieces = text.split_inclusive(|letter| !is_of_word(letter)).filter(|piece| !piece.ends_with('.'));
        let tokens = pieces.flat_map(|piece| {
            let word = piece.trim_end_matches(|letter| !is_of_word(letter));
            [word, &piece[word.len()..]]
        });
        Self(tokens.filter(|token| token.starts_with(|letter| is_of_word(letter) || "(),;".contains(letter))).collect())
    }

    pub fn words(&self) -> impl Iterator<Item = &'a str> {
        self.0.iter().copied().filter(|token| token.starts_with(is_of_word))
    }

    /// Whether it has a window or a HAVING clause.
    pub fn compares_rows(&self) -> bool {
        self.0.windows(2).any(|pair| matches!(pair, [")", "over"] | ["having", _]))
    }

    /// Whether a WITH query that reads something is itself read twice.
    pub fn rereads_with_query(&self) -> bool {
        (0..self.0.len()).filter_map(|position| self.with_query_at(position)).any(|(name, body)| {
            let is_read = |pair: &&[&str]| pair[1] == name && matches!(pair[0], "from" | "join" | "table" | "," | "(");
            let length = within_parentheses(body.iter(), "(", ")");
            body[..length].iter().any(|token| matches!(*token, "from" | "table"))
                && body[length..].windows(2).filter(is_read).count() > 1
        })
    }

    /// The name of the WITH query whose AS is at a position, and all that follows its opening parenthesis.
    fn with_query_at(&self, position: usize) -> Option<(&'a str, &[&'a str])> {
        let (before, after) = self.0.split_at(position);
        let (["as", "(", body @ ..]
        | ["as", "materialized", "(", body @ ..]
        | ["as", "not", "materialized", "(", body @ ..]) = after
        else {
            return None;
        };
        let columns = match before {
            [rest @ .., ")"] => within_parentheses(rest.iter().rev(), ")", "(") + 2,
            _ => 0,
        };
        Some((before.iter().rev().nth(columns)?, body))
    }

    /// Whether such a word occurs anywhere but in the WHERE clause of a table, where it would judge each row by itself.
    pub fn has_outside_filter(&self, is_sought: impl Fn(&str) -> bool, is_table: impl Fn(&str) -> bool) -> bool {
        let mut depth_in_filter = None::<usize>;
        self.0.iter().any(|&token| {
            depth_in_filter = match (depth_in_filter, token) {
                (None, _) => is_table(token).then_some(0),
                (Some(depth), "(") => Some(depth + 1),
                (Some(depth), ")") => depth.checked_sub(1),
                (Some(0), _) if CLAUSE_ENDS.contains(&token) => None,
                (same, _) => same,
            };
            depth_in_filter.is_none() && is_sought(token)
        })
    }
}

pub(super) fn is_of_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// How many tokens come before the one that closes a parenthesis which is already open.
fn within_parentheses<'t>(tokens: impl Iterator<Item = &'t &'t str>, open: &str, close: &str) -> usize {
    let mut depth = 1;
    let inside = tokens.take_while(|token| {
        depth += i32::from(**token == open) - i32::from(**token == close);
        depth > 0
    });
    inside.count()
}
