//! Tokens, respelled so that `sqlparser` reads them as PostgreSQL would.
//!
//! `sqlparser` serves many dialects. It reserves words that PostgreSQL does not, ranks a few operators differently,
//! and lacks some syntax. Changing the tokens closes those gaps without a fork. Syntax that it has no node for
//! becomes a [`Marker`]: a parameter that no client can spell, in a place where the binder looks for it.
//!
//! Invariant: a token's "column" is its byte offset in the text plus one, and there is no whitespace.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::LazyLock;

use model::{Result, SqlError, SqlState};
use plan::FrameExclusion;
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};

use super::{syntax_error, too_complex};

/// A syntax tree takes a few hundred bytes for each piece of punctuation.
const MAX_PUNCTUATION: usize = 2_000_000;
const MAX_DEPTH: usize = 200_000;
const MAX_NAME_BYTES: usize = 63;

/// The words that mean something in PostgreSQL's queries. To `sqlparser`, all others are made to look like names.
static KEYWORDS: LazyLock<HashSet<&str>> = LazyLock::new(|| {
    "all and any array as asc at between both by case cast char character collate conflict constraint cross cube \
     current current_catalog current_date current_time current_timestamp current_user day dec decimal default delete \
     desc distinct do double else end escape except exists extract false fetch filter first float following for from \
     full group grouping groups having hour ilike in inner insert intersect interval into is join key last lateral \
     leading left like limit localtime localtimestamp locked materialized minute month natural next no not nothing \
     notnull nowait null nulls numeric of offset on only or order ordinality outer over overlaps overlay overriding \
     partition placing position preceding precision range recursive repeatable returning right rollup row rows second \
     select session_user set sets share similar skip some substring system table tablesample temp temporary then ties \
     time timestamp to trailing trim true unbounded union unknown unlogged unnest update user using value values \
     varchar varying when where window with within without year zone"
        .split_whitespace()
        .collect()
});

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

pub(crate) fn byte_range(span: Span) -> Range<usize> {
    (span.start.column as usize).saturating_sub(1)..(span.end.column as usize).saturating_sub(1)
}

pub(super) fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(found) if found.quote_style.is_none() && found.value == word)
}

pub(super) fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>> {
    if sql.bytes().filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).count() > MAX_PUNCTUATION {
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "statement is too large")
            .hint("Split it into several statements, or load rows with COPY."));
    }
    let mut tokens = Vec::new();
    let mut resume = Some(0);
    while let Some(start) = resume {
        resume = scan(sql, start, &mut tokens)?;
    }
    Ok(respell(tokens))
}

/// Appends the tokens from `start` on. `sqlparser` takes whatever follows `COPY ... FROM STDIN;` for rows, as psql
/// would; then this stops, and returns where to resume.
fn scan(sql: &str, start: usize, tokens: &mut Vec<TokenWithSpan>) -> Result<Option<usize>> {
    let mut raw = Vec::new();
    let outcome = Tokenizer::new(&PostgreSqlDialect {}, &sql[start..]).tokenize_with_location_into_buf(&mut raw);
    let (mut offset, mut here) = (start, Location::new(1, 1));
    let mut locate = |target: Location| {
        for character in sql[offset..].chars() {
            if here >= target {
                break;
            }
            offset += character.len_utf8();
            here = if character == '\n' {
                Location::new(here.line + 1, 1)
            } else {
                Location::new(here.line, here.column + 1)
            };
        }
        Location::new(1, offset as u64 + 1)
    };
    for TokenWithSpan { mut token, span } in raw {
        match &mut token {
            Token::Whitespace(_) => continue,
            Token::CopyData { .. } => return Ok(tokens.last().map(|last| byte_range(last.span).end)),
            Token::Word(word) if word.value.is_empty() => {
                return Err(syntax_error("zero-length delimited identifier at or near \"\"\"\""));
            }
            Token::Word(word) => {
                if word.quote_style.is_none() {
                    word.value.make_ascii_lowercase();
                }
                word.value.truncate(word.value.floor_char_boundary(MAX_NAME_BYTES));
                if !KEYWORDS.contains(word.value.as_str()) {
                    word.keyword = Keyword::NoKeyword;
                }
            }
            _ => {}
        }
        tokens.push(TokenWithSpan { token, span: Span::new(locate(span.start), locate(span.end)) });
    }
    outcome.map(|()| None).map_err(|error| syntax_error(error.message.to_lowercase()))
}

fn respell(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut out: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // Where in `out` each open parenthesis is, and whether it is one that we added for SYMMETRIC.
    let mut open: Vec<(usize, bool)> = Vec::new();
    let mut tokens = tokens.into_iter();
    while let Some(TokenWithSpan { token, span }) = tokens.next() {
        let ahead = |n: usize| tokens.as_slice().get(n).map_or(&Token::EOF, |next| &next.token);
        let behind = |n: usize| out.len().checked_sub(n + 1).map_or(&Token::EOF, |index| &out[index].token);
        let spanned = |token| TokenWithSpan { token, span };
        let word = match &token {
            Token::Word(word) if word.quote_style.is_none() => word.value.as_str(),
            _ => "",
        };
        let (replacement, skipped) = match word {
            "isnull" if ends_operand(behind(0)) => (vec![keyword("is"), keyword("null")], 0),
            "asymmetric" if is_word(behind(0), "between") => (Vec::new(), 0),
            "symmetric" if is_word(behind(0), "between") => {
                open.push((out.len(), true));
                (vec![Token::LParen, Marker::Symmetric.token(), Token::Comma], 0)
            }
            "and" if open.pop_if(|(_, added)| *added).is_some() => (vec![Token::RParen, token], 0),
            "all" if is_word(behind(0), "by") && is_word(behind(1), "group") => (Vec::new(), 0),
            "distinct" if is_word(behind(0), "by") && is_word(behind(1), "group") => {
                (vec![Marker::GroupByDistinct.token(), Token::Comma], 0)
            }
            "operator"
                if *ahead(0) == Token::LParen && is_word(ahead(1), "pg_catalog") && *ahead(4) == Token::RParen =>
            {
                let quantified = is_quantifier(ahead(5));
                (vec![if quantified { ahead(3).clone() } else { Token::CustomBinaryOperator(ahead(3).to_string()) }], 5)
            }
            "exclude" if let (Some((exclusion, words)), Some(&(start, _))) = (exclusion(&ahead), open.last()) => {
                mark_window(&mut out, start, exclusion);
                (Vec::new(), words)
            }
            _ if is_match_operator(&token) && ends_operand(behind(0)) && !is_quantifier(ahead(0)) => {
                (vec![Token::CustomBinaryOperator(token.to_string())], 0)
            }
            _ => {
                match token {
                    Token::LParen => open.push((out.len(), false)),
                    Token::RParen => drop(open.pop()),
                    _ => {}
                }
                out.push(spanned(token));
                continue;
            }
        };
        out.extend(replacement.into_iter().map(spanned));
        tokens.by_ref().take(skipped).for_each(drop);
    }
    out
}

fn keyword(word: &str) -> Token {
    Token::make_keyword(word)
}

fn is_quantifier(token: &Token) -> bool {
    ["any", "some", "all"].iter().any(|word| is_word(token, word))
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
        Token::Word(word) => matches!(word.keyword, Keyword::NoKeyword | Keyword::END | Keyword::NULL),
        Token::RParen | Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) => true,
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

/// Puts a marker into the window whose parenthesis is at `start`.
fn mark_window(out: &mut Vec<TokenWithSpan>, start: usize, exclusion: FrameExclusion) {
    const CLAUSES: [&str; 5] = ["partition", "order", "rows", "range", "groups"];
    let clause = (start..out.len()).take(3).find(|&at| CLAUSES.iter().any(|word| is_word(&out[at].token, word)));
    let Some(at) = clause.filter(|_| exclusion != FrameExclusion::NoOthers) else { return };
    let (span, marker) = (out[at].span, Marker::Exclude(exclusion).token());
    let (at, added) = match is_word(&out[at].token, "partition") {
        true => (out.len().min(at + 2), vec![marker, Token::Comma]),
        false => (at, vec![keyword("partition"), keyword("by"), marker]),
    };
    out.splice(at..at, added.into_iter().map(|token| TokenWithSpan { token, span }));
}

/// An upper bound on the depth of a statement's tree. `sqlparser` limits nesting, but not chains of operators.
pub(super) fn depth_bound(tokens: &[TokenWithSpan]) -> Result<usize> {
    /// What lies between one pair of brackets. A comma ends a chain of operators, but not one of UNIONs.
    #[derive(Default)]
    struct Group {
        set_operations: usize,
        chain: usize,
        longest_chain: usize,
        deepest_inner: usize,
    }
    let depth = |group: Group| group.set_operations + group.chain.max(group.longest_chain) + group.deepest_inner + 1;
    let (mut outer, mut group) = (Vec::new(), Group::default());
    for TokenWithSpan { token, .. } in tokens {
        match token {
            Token::LParen | Token::LBracket => outer.push(std::mem::take(&mut group)),
            Token::RParen | Token::RBracket if let Some(parent) = outer.pop() => {
                let inner = depth(std::mem::replace(&mut group, parent));
                group.deepest_inner = group.deepest_inner.max(inner);
                group.chain += 1;
            }
            Token::Comma => group.longest_chain = group.longest_chain.max(std::mem::take(&mut group.chain)),
            Token::Word(word) if matches!(word.keyword, Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT) => {
                group.set_operations += 1;
            }
            _ => group.chain += 1,
        }
    }
    let bound = outer.into_iter().chain([group]).map(depth).sum();
    if bound > MAX_DEPTH { Err(too_complex()) } else { Ok(bound) }
}
