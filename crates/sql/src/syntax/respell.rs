//! Respells tokens so that `sqlparser` reads them as PostgreSQL would.
//!
//! `sqlparser` serves many dialects. It ranks a few operators differently, and lacks some syntax. Changing the tokens
//! closes those gaps without a fork. Syntax that it has no node for becomes a call, or a [`Marker`]: a parameter that
//! no client can spell, in a place where the binder looks for it.

use itertools::Itertools;
use plan::FrameExclusion;
use sqlparser::ast;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{is_reserved, is_word};

/// The name of the call that `GROUPING SETS (...)` becomes. ROLLUP and CUBE are calls as they stand.
pub(crate) const GROUPING_SETS: &str = "grouping sets";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Marker {
    /// Put first in the window's PARTITION BY list.
    Exclude(FrameExclusion),
    /// Put first in the GROUP BY list.
    GroupByDistinct,
    /// `BETWEEN SYMMETRIC low AND high` becomes `BETWEEN (marker, low) AND high`.
    Symmetric,
}

impl Marker {
    const ALL: [Marker; 5] = [
        Marker::Exclude(FrameExclusion::CurrentRow),
        Marker::Exclude(FrameExclusion::Group),
        Marker::Exclude(FrameExclusion::Ties),
        Marker::GroupByDistinct,
        Marker::Symmetric,
    ];

    fn spelling(self) -> String {
        format!("$ {self:?}")
    }

    fn token(self) -> Token {
        Token::Placeholder(self.spelling())
    }

    pub fn of(expr: &ast::Expr) -> Option<Marker> {
        let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(text), .. }) = expr else {
            return None;
        };
        Self::ALL.into_iter().find(|marker| marker.spelling() == *text)
    }
}

/// An open parenthesis, by its position in the output.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Open {
    Written(usize),
    /// A written one, and another that was added just inside it.
    Doubled,
    /// Added after SYMMETRIC, and closed by its AND.
    Symmetric,
}

#[derive(Default)]
struct Respeller {
    out: Vec<TokenWithSpan>,
    open: Vec<Open>,
    /// What is yet to be put before some positions of `out`.
    insertions: Vec<(usize, Vec<Token>)>,
}

pub(super) fn respell(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut respeller = Respeller { out: Vec::with_capacity(tokens.len()), ..Respeller::default() };
    let mut tokens = tokens.into_iter();
    while let Some(TokenWithSpan { token, span }) = tokens.next() {
        let ahead = |n: usize| tokens.as_slice().get(n).map_or(&Token::EOF, |next| &next.token);
        match respeller.replacement(&token, &ahead) {
            None => respeller.out.push(TokenWithSpan { token, span }),
            Some((replacement, also_replaced)) => {
                respeller.out.extend(replacement.into_iter().map(|token| TokenWithSpan { token, span }));
                tokens.by_ref().take(also_replaced).for_each(drop);
            }
        }
    }
    respeller.finish()
}

impl Respeller {
    /// The token `n` places before a position of the output.
    fn before(&self, position: usize, n: usize) -> &Token {
        position.checked_sub(n).map_or(&Token::EOF, |index| &self.out[index].token)
    }

    /// What replaces a token, if anything does, and how many of those ahead it replaces too.
    fn replacement<'a>(&mut self, token: &Token, ahead: &impl Fn(usize) -> &'a Token) -> Option<(Vec<Token>, usize)> {
        let here = self.out.len();
        let (previous, word) = (self.before(here, 1), word_of(token));
        let after_group_by = is_word(previous, "by") && is_word(self.before(here, 2), "group");
        match (token, word) {
            (Token::LParen, _)
                if *ahead(0) == Token::RParen
                    && (after_group_by || matches!(previous, Token::LParen | Token::Comma)) =>
            {
                Some((vec![Token::make_word("row", Some('"')), Token::LParen, Token::RParen], 1))
            }
            (Token::LParen, _) => {
                self.open.push(Open::Written(here));
                None
            }
            (Token::RParen, _) => (self.open.pop() == Some(Open::Doubled)).then(|| (vec![Token::RParen; 2], 0)),
            // `sqlparser` would take the word for an alias of the table that INSERT fills.
            (_, "table")
                if *previous == Token::RParen
                    || !matches!(word_of(previous), "temp" | "temporary" | "unlogged")
                        && [2, 4].iter().any(|n| is_word(self.before(here, *n), "into")) =>
            {
                Some((select_all_from(), 0))
            }
            (_, "values" | "table" | "union" | "intersect" | "except") => {
                self.make_select(word, ahead(0));
                None
            }
            (Token::Mul, _)
                if *previous == Token::Period && matches!(word_of(ahead(0)), "is" | "isnull" | "notnull") =>
            {
                // At the start of a select item, `sqlparser` would take `t.*` for all of it.
                let qualifiers = (1..).step_by(2).take_while(|&n| *self.before(here, n) == Token::Period).count();
                self.insertions.push((here.saturating_sub(2 * qualifiers), vec![Token::LParen]));
                Some((vec![Token::Mul, Token::RParen], 0))
            }
            (_, "isnull") if ends_operand(previous) => Some((keywords("is null"), 0)),
            (_, "asymmetric") if is_word(previous, "between") => Some((Vec::new(), 0)),
            (_, "symmetric") if is_word(previous, "between") => {
                self.open.push(Open::Symmetric);
                Some((vec![Token::LParen, Marker::Symmetric.token(), Token::Comma], 0))
            }
            (_, "and") => {
                self.open.pop_if(|open| *open == Open::Symmetric).map(|_| (vec![Token::RParen, token.clone()], 0))
            }
            (_, "all") if after_group_by => Some((Vec::new(), 0)),
            (_, "distinct") if after_group_by => Some((vec![Marker::GroupByDistinct.token(), Token::Comma], 0)),
            (_, "grouping") if is_word(ahead(0), "sets") => Some((vec![Token::make_word(GROUPING_SETS, Some('"'))], 1)),
            (_, "like") if is_quantifier(ahead(0)) => Some((vec![Token::DoubleTilde], 0)),
            (_, "ilike") if is_quantifier(ahead(0)) => Some((vec![Token::DoubleTildeAsterisk], 0)),
            (_, "not") if is_quantifier(ahead(1)) => match word_of(ahead(0)) {
                "like" => Some((vec![Token::ExclamationMarkDoubleTilde], 1)),
                "ilike" => Some((vec![Token::ExclamationMarkDoubleTildeAsterisk], 1)),
                _ => None,
            },
            (_, "operator")
                if is_word(ahead(1), "pg_catalog") && [ahead(0), ahead(4)] == [&Token::LParen, &Token::RParen] =>
            {
                Some((vec![as_other_operator(ahead(3), ahead(5))], 5))
            }
            (_, "exclude") => {
                let (exclusion, words) = exclusion(ahead)?;
                self.mark_window(exclusion).map(|()| (Vec::new(), words))
            }
            _ if is_match_operator(token) && ends_operand(previous) => {
                Some((vec![as_other_operator(token, ahead(0))], 0))
            }
            _ => None,
        }
    }

    /// In an expression, `sqlparser` knows a subquery only by its first word's being SELECT or WITH. So this turns
    /// `(VALUES ...)` and `((...) UNION ...)` there into `(SELECT * FROM (...))`.
    fn make_select(&mut self, word: &str, next: &Token) {
        let Some(&Open::Written(start)) = self.open.last() else { return };
        let needs_select = match self.out.get(start + 1) {
            None => word == "table" || word == "values" && *next == Token::LParen,
            Some(first) => first.token == Token::LParen && !matches!(word, "values" | "table"),
        };
        let introduces_query = |token: &Token| matches!(word_of(token), "union" | "intersect" | "except");
        let is_expression = match self.before(start, 1) {
            Token::EOF | Token::SemiColon | Token::LParen | Token::RParen => false,
            Token::Word(name) if name.keyword == Keyword::NoKeyword => false,
            before => match word_of(before) {
                "as" | "materialized" | "from" | "join" | "lateral" | "for" => false,
                "all" | "distinct" => !introduces_query(self.before(start, 2)),
                _ => !introduces_query(before),
            },
        };
        if needs_select && is_expression {
            self.insertions.push((start + 1, [select_all_from(), vec![Token::LParen]].concat()));
            self.open.pop();
            self.open.push(Open::Doubled);
        }
    }

    /// Puts a marker into the window that is open, if one is.
    fn mark_window(&mut self, exclusion: FrameExclusion) -> Option<()> {
        let Open::Written(start) = *self.open.last()? else { return None };
        let is_clause =
            |at: &usize| matches!(word_of(&self.out[*at].token), "partition" | "order" | "rows" | "range" | "groups");
        let (at, marker) = ((start..self.out.len()).take(3).find(is_clause)?, Marker::Exclude(exclusion).token());
        match exclusion {
            FrameExclusion::NoOthers => {}
            _ if is_word(&self.out[at].token, "partition") => {
                self.insertions.push((at + 2, vec![marker, Token::Comma]))
            }
            _ => self.insertions.push((at, [keywords("partition by"), vec![marker]].concat())),
        }
        Some(())
    }

    fn finish(self) -> Vec<TokenWithSpan> {
        if self.insertions.is_empty() {
            return self.out;
        }
        let mut insertions = self.insertions.into_iter().into_group_map();
        let with_insertions = |(position, next): (usize, TokenWithSpan)| {
            let (inserted, span) = (insertions.remove(&position).into_iter().flatten().flatten(), next.span);
            inserted.map(move |token| TokenWithSpan { token, span }).chain([next])
        };
        self.out.into_iter().enumerate().flat_map(with_insertions).collect()
    }
}

/// The text of a word that is not quoted, and otherwise nothing.
fn word_of(token: &Token) -> &str {
    match token {
        Token::Word(word) if word.quote_style.is_none() => &word.value,
        _ => "",
    }
}

fn keywords(words: &str) -> Vec<Token> {
    words.split(' ').map(Token::make_keyword).collect()
}

fn select_all_from() -> Vec<Token> {
    [keywords("select"), vec![Token::Mul], keywords("from")].concat()
}

fn is_quantifier(token: &Token) -> bool {
    matches!(word_of(token), "any" | "some" | "all")
}

/// Gives an operator the rank of those that have none of their own. `sqlparser` allows no ANY after one of those.
fn as_other_operator(operator: &Token, next: &Token) -> Token {
    if is_quantifier(next) { operator.clone() } else { Token::CustomBinaryOperator(operator.to_string()) }
}

/// `sqlparser` ranks these with `=`; PostgreSQL ranks them higher, with every other operator.
fn is_match_operator(token: &Token) -> bool {
    use Token::*;
    matches!(token, Tilde | TildeAsterisk | ExclamationMarkTilde | ExclamationMarkTildeAsterisk)
        || matches!(token, DoubleTilde | DoubleTildeAsterisk | ExclamationMarkDoubleTilde)
        || matches!(token, ExclamationMarkDoubleTildeAsterisk)
}

fn ends_operand(token: &Token) -> bool {
    match token {
        Token::Word(_) => match word_of(token) {
            "end" | "null" | "true" | "false" => true,
            "by" | "between" | "like" | "ilike" | "escape" => false,
            word => !is_reserved(word),
        },
        Token::RParen | Token::RBracket | Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) => {
            true
        }
        _ => false,
    }
}

/// What follows EXCLUDE at the end of a window, and in how many words.
fn exclusion<'a>(ahead: &impl Fn(usize) -> &'a Token) -> Option<(FrameExclusion, usize)> {
    let spellings: [(&[&str], _); 4] = [
        (&["current", "row"], FrameExclusion::CurrentRow),
        (&["group"], FrameExclusion::Group),
        (&["ties"], FrameExclusion::Ties),
        (&["no", "others"], FrameExclusion::NoOthers),
    ];
    spellings.into_iter().find_map(|(words, exclusion)| {
        let found = words.iter().enumerate().all(|(n, word)| is_word(ahead(n), word));
        (found && *ahead(words.len()) == Token::RParen).then_some((exclusion, words.len()))
    })
}
