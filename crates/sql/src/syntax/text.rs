//! One statement's text and tokens, for what the grammar's tree does not tell: where a part of the statement ends.

use std::borrow::Cow;
use std::ops::Range;

use grammar::{Token, TokenKind};

/// Positions here count tokens. A location, as in the grammar's tree, counts bytes.
pub(super) struct Text<'a> {
    pub sql: Cow<'a, str>,
    pub tokens: Vec<Token>,
}

/// Each statement that is not empty, with its semicolon. Beside it is all the text between its two neighbours, since
/// a comment there may be about either.
pub(super) fn statements<'a>(sql: &'a str, mut tokens: &'a [Token]) -> impl Iterator<Item = (Text<'a>, &'a str)> {
    let mut previous_end = 0;
    std::iter::from_fn(move || {
        while tokens.first()?.is_semicolon() {
            tokens = &tokens[1..];
        }
        let (own, rest) = tokens.split_at(statement_length(tokens));
        tokens = rest;
        let bytes = own[0].range().start..own[own.len() - 1].range().end;
        let tokens = own.iter().map(|token| token.moved_back(bytes.start)).collect();
        let next_start = rest.iter().find(|token| !token.is_semicolon()).map_or(sql.len(), |token| token.range().start);
        let with_comments = &sql[std::mem::replace(&mut previous_end, bytes.end)..next_start];
        Some((Text { sql: Cow::Borrowed(&sql[bytes]), tokens }, with_comments))
    })
}

/// A semicolon does not end a statement inside a rule's parentheses, or inside a function's `BEGIN ATOMIC ... END`.
fn statement_length(tokens: &[Token]) -> usize {
    let mut depth = 0;
    let mut is_in_body = false;
    for (position, token) in tokens.iter().enumerate() {
        depth += token.nesting();
        let previous = position.checked_sub(1).map(|previous| tokens[previous].kind);
        match (previous, token.kind) {
            (Some(TokenKind::BeginP), TokenKind::Atomic) => is_in_body = tokens[0].kind == TokenKind::Create,
            (Some(TokenKind::Ascii59 | TokenKind::Atomic), TokenKind::EndP) => is_in_body = false,
            _ if token.is_semicolon() && depth <= 0 && !is_in_body => return position + 1,
            _ => {}
        }
    }
    tokens.len()
}

pub(super) fn is_balanced(tokens: &[Token]) -> bool {
    tokens.iter().try_fold(0, |depth, token| Some(depth + token.nesting()).filter(|depth| *depth >= 0)) == Some(0)
}

impl Text<'_> {
    /// The text of some tokens, with the comments between them.
    pub fn between(&self, positions: Range<usize>) -> &str {
        &self.sql[self.bytes(positions)]
    }

    pub fn bytes(&self, positions: Range<usize>) -> Range<usize> {
        self.tokens[positions.start].range().start..self.tokens[positions.end - 1].range().end
    }

    /// The token that starts at a location, or else the next.
    pub fn position_at(&self, location: i32) -> usize {
        self.tokens.partition_point(|token| token.range().start < location.max(0) as usize)
    }

    /// Whether these words, separated by spaces, stand unquoted at a position. After a period they would be a name.
    pub fn has_words(&self, position: usize, words: &str) -> bool {
        let is_word = |(position, word): (usize, &str)| {
            self.tokens.get(position).is_some_and(|token| self.sql[token.range()].eq_ignore_ascii_case(word))
        };
        (position..).zip(words.split(' ')).all(is_word) && (position == 0 || !self.tokens[position - 1].is_period())
    }

    /// The positions from `start` that are inside no further brackets, up to the end of the brackets or the
    /// statement that `start` is in.
    pub fn siblings(&self, start: usize) -> impl Iterator<Item = usize> {
        let mut depth = 0;
        let within = self.tokens.iter().enumerate().skip(start).map_while(move |(position, token)| {
            let is_sibling = depth == 0 || depth == 1 && token.nesting() < 0;
            depth += token.nesting();
            (depth >= 0 && !token.is_semicolon()).then_some(is_sibling.then_some(position))
        });
        within.flatten()
    }

    /// The first of the siblings from `start` at which these words stand.
    pub fn find(&self, start: usize, words: &str) -> Option<usize> {
        self.siblings(start).find(|position| self.has_words(*position, words))
    }

    /// Hides some tokens from the grammar. Spaces take their place, so that every location stays true.
    pub fn remove(&mut self, ranges: &[Range<usize>]) {
        for range in ranges {
            let bytes = self.bytes(range.clone());
            self.sql.to_mut().replace_range(bytes.clone(), &" ".repeat(bytes.len()));
        }
        if !ranges.is_empty() {
            self.tokens.retain(|token| self.sql.as_bytes()[token.range().start] != b' ');
        }
    }
}
