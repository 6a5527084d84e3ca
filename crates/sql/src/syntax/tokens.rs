//! Text to tokens.
//!
//! Invariant: a token's "column" is its byte offset in the text plus one, and there is no whitespace.

use std::collections::HashSet;
use std::ops::Range;

use memory::Global;
use model::{Result, SqlError, SqlState};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};

use super::dialect::Stoppable;
use super::respell::respell;
use super::{syntax_error, too_complex};

/// The tree of a longer statement would fit in no coordinator.
const MAX_PUNCTUATION: usize = 4_000_000;
const MAX_DEPTH: usize = 200_000;
pub(super) const MAX_NESTING: usize = 400;
const MAX_NAME_BYTES: usize = 63;

/// The words that mean something in PostgreSQL's queries. To `sqlparser`, all others are made to look like names.
static KEYWORDS: Global<HashSet<&str>> = Global::new(|| {
    "all and any array as asc at between both by case cast char character collate conflict constraint cross \
     current current_catalog current_date current_time current_timestamp current_user day dec decimal default delete \
     desc distinct do double else end escape except exists extract false fetch filter first float following for from \
     full group groups having hour ilike in inner insert intersect interval into is join key last lateral \
     leading left like limit localtime localtimestamp locked materialized minute month natural next no not nothing \
     notnull nowait null nulls numeric of offset on only or order ordinality outer over overlaps overlay overriding \
     partition placing position preceding precision range recursive repeatable returning right row rows second \
     select session_user set share similar skip some substring system table tablesample temp temporary then ties \
     time timestamp to trailing trim true unbounded union unknown unlogged unnest update user using value values \
     varchar varying when where window with within without year zone"
        .split_whitespace()
        .collect()
});

pub(crate) fn byte_range(span: Span) -> Range<usize> {
    (span.start.column as usize).saturating_sub(1)..(span.end.column as usize).saturating_sub(1)
}

/// The words that PostgreSQL never takes for a name unless they are quoted.
static RESERVED: Global<HashSet<&str>> = Global::new(|| {
    "all and any array as asc both case cast check collate column constraint create default desc distinct do else end \
     except false fetch for foreign from grant group having in intersect into lateral leading limit not null offset on \
     only or order primary references returning select some table then to trailing true union unique using when where \
     window with"
        .split_whitespace()
        .collect()
});

pub(crate) fn reserved_words() -> Vec<&'static str> {
    itertools::sorted(RESERVED.iter().copied()).collect()
}

pub(crate) fn is_reserved(word: &str) -> bool {
    RESERVED.contains(word)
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
    if tokens.windows(4).any(begins_search_or_cycle) {
        return Err(SqlError::unsupported("SEARCH or CYCLE after a WITH query"));
    }
    Ok(respell(tokens))
}

/// `sqlparser` knows neither clause, and would call it a syntax error.
fn begins_search_or_cycle(tokens: &[TokenWithSpan]) -> bool {
    let is = |position: usize, word| is_word(&tokens[position].token, word);
    let is_name =
        matches!(&tokens[2].token, Token::Word(name) if name.quote_style.is_some() || !is_reserved(&name.value));
    tokens[0].token == Token::RParen
        && (is(1, "search") && (is(2, "depth") || is(2, "breadth")) && is(3, "first")
            || is(1, "cycle") && is_name && (is(3, "set") || tokens[3].token == Token::Comma))
}

/// Appends the tokens from `start` on. `sqlparser` takes whatever follows `COPY ... FROM STDIN;` for rows, as psql
/// would; then this stops, and returns where to resume.
fn scan(sql: &str, start: usize, tokens: &mut Vec<TokenWithSpan>) -> Result<Option<usize>> {
    let mut raw = Vec::new();
    let outcome = Tokenizer::new(&Stoppable, &sql[start..]).tokenize_with_location_into_buf(&mut raw);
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
            // Two strings with a line break between them are one.
            Token::SingleQuotedString(rest)
                if let Some(TokenWithSpan { token: Token::SingleQuotedString(first), span: first_span }) =
                    tokens.last_mut()
                    && sql[byte_range(Span::new(first_span.end, locate(span.start)))].contains('\n') =>
            {
                first.push_str(rest);
                first_span.end = locate(span.end);
                continue;
            }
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
        memory::checkpoint();
        tokens.push(TokenWithSpan { token, span: Span::new(locate(span.start), locate(span.end)) });
    }
    outcome.map(|()| None).map_err(|error| syntax_error(error.message.to_lowercase()))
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
    // These nest without parentheses. Past its limit `sqlparser` takes CASE and NOT for names, and JOIN has no limit.
    let (mut cases, mut negations, mut joins) = (0usize, 0, 0usize);
    for TokenWithSpan { token, .. } in tokens {
        cases = (cases + usize::from(is_word(token, "case"))).saturating_sub(usize::from(is_word(token, "end")));
        negations = if is_word(token, "not") { negations + 1 } else { 0 };
        joins = (joins + usize::from(is_word(token, "join")))
            .saturating_sub(usize::from(is_word(token, "on") || is_word(token, "using")));
        if outer.len() + cases + negations + joins > MAX_NESTING {
            return Err(too_complex());
        }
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
