//! Text to tokens, as PostgreSQL 15 reads it.
//!
//! The library's scanner is that of PostgreSQL 18. It also takes numbers such as `1_000` and `0x10`, and `$1a`, which are refused
//! here. It reserves the name `system_user` and gives `\v` a meaning, so those two are spelled another way.

use std::borrow::Cow;
use std::ops::Range;

use model::{Position, Result, SqlError, SqlState};

use crate::{TokenKind, library, syntax_error};

/// The tree of a longer statement would fit in no coordinator.
const MAX_PUNCTUATION: usize = 4_000_000;
/// The scanner's copies of the text and of its strings, and its list of tokens as that grows and is copied.
const TEXT_COPIES: usize = 6;
const BYTES_PER_PUNCTUATION: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub kind: TokenKind,
    start: u32,
    end: u32,
    /// Set by [`locate`].
    pub position: Position,
}

impl Token {
    /// Its bytes in the text.
    pub fn range(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// The same token, in a text that lacks the first `bytes`.
    pub fn moved_back(self, bytes: usize) -> Self {
        Self { start: self.start - bytes as u32, end: self.end - bytes as u32, ..self }
    }

    /// 1 for an opening parenthesis or bracket, -1 for a closing one, and otherwise 0.
    pub fn nesting(&self) -> isize {
        match self.kind {
            TokenKind::Ascii40 | TokenKind::Ascii91 => 1,
            TokenKind::Ascii41 | TokenKind::Ascii93 => -1,
            _ => 0,
        }
    }

    pub fn is_comma(&self) -> bool {
        self.kind == TokenKind::Ascii44
    }

    pub fn is_period(&self) -> bool {
        self.kind == TokenKind::Ascii46
    }

    pub fn is_semicolon(&self) -> bool {
        self.kind == TokenKind::Ascii59
    }
}

/// The text to give to the parser, and its tokens without the comments.
pub fn scan(sql: &str) -> Result<(Cow<'_, str>, Vec<Token>)> {
    let tokens = tokens_of(sql)?;
    let mut respelled = String::new();
    let mut copied = 0;
    for token in &tokens {
        if let Some(spelling) = spelling_for_version_15(token, sql)? {
            respelled += &sql[copied..token.range().start];
            respelled += &spelling;
            copied = token.range().end;
        }
    }
    if copied == 0 {
        return Ok((Cow::Borrowed(sql), tokens));
    }
    respelled += &sql[copied..];
    let tokens = tokens_of(&respelled)?;
    Ok((Cow::Owned(respelled), tokens))
}

/// Gives the tokens of a client's query string their positions, so that errors can point at them.
pub fn locate(sql: &str, tokens: &mut [Token]) {
    let mut bytes = 0;
    let mut characters = 0;
    for token in tokens {
        characters += sql[bytes..token.range().start].chars().count();
        bytes = token.range().start;
        token.position = Position::after(characters);
    }
}

/// The position of the token at a byte of the text, or else that of the end of the last token.
pub fn position_of(sql: &str, tokens: &[Token], byte: usize) -> Position {
    let end_of = |last: &Token| last.position.0?.checked_add(sql.get(last.range())?.chars().count() as u32);
    match tokens.get(tokens.partition_point(|token| token.range().end <= byte)) {
        Some(token) => token.position,
        None => Position(tokens.last().and_then(end_of)),
    }
}

/// If scanning fails at a string with a bad escape, the text that PostgreSQL parses before it scans that string.
pub fn before_bad_escape(sql: &str) -> Option<&str> {
    /// Each try scans the text again.
    const MAX_TRIES: usize = 16;
    let has_bad_escape = |text: &str| {
        let states = [SqlState::INVALID_ESCAPE_SEQUENCE, SqlState::CHARACTER_NOT_IN_REPERTOIRE];
        tokens_of(text).is_err_and(|error| states.contains(&error.state))
    };
    if !has_bad_escape(sql) {
        return None;
    }
    // The scanner does not say where it failed. That string starts with `E'`, as some places inside it may.
    let starts: Vec<_> =
        sql.match_indices('\'').filter_map(|(quote, _)| sql[..quote].strip_suffix(['e', 'E'])).collect();
    let clean = &starts[..starts.partition_point(|before| !has_bad_escape(before))];
    let (before, tokens) =
        clean.iter().rev().take(MAX_TRIES).find_map(|before| Some((before, tokens_of(before).ok()?)))?;
    // The parser is not given one of these until the token after it has been scanned.
    let looks_ahead = [TokenKind::Not, TokenKind::NullsP, TokenKind::With, TokenKind::Uident, TokenKind::Usconst];
    let withheld = tokens.last().filter(|last| looks_ahead.contains(&last.kind));
    Some(withheld.map_or(before, |token| &before[..token.range().start]))
}

fn tokens_of(sql: &str) -> Result<Vec<Token>> {
    let punctuation = sql.bytes().filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).count();
    if punctuation > MAX_PUNCTUATION {
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "statement is too large")
            .hint("Split it into several statements, or load rows with COPY."));
    }
    memory::reserve_ahead(TEXT_COPIES * sql.len() + BYTES_PER_PUNCTUATION * punctuation)?;
    // With no token to return, `scan_tokens` would make a slice from a null pointer. So one is added.
    let scanned = library::without_refusals(|| pg_query::scan_tokens(&format!("{sql}\n;")));
    let scanned = scanned.map_err(|error| match error {
        pg_query::Error::Scan(message) if message == "invalid Unicode escape" => {
            SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message)
        }
        pg_query::Error::Scan(message) => library::error(&message.replace("\n;\"", "\"")),
        _ => library::zero_byte(),
    })?;
    let tokens = scanned.iter().filter(|token| (token.start as usize) < sql.len());
    let tokens = tokens.map(|token| Token {
        kind: token.token(),
        start: token.start as u32,
        end: token.end as u32,
        position: Position::default(),
    });
    Ok(tokens.filter(|token| !matches!(token.kind, TokenKind::SqlComment | TokenKind::CComment)).collect())
}

/// Another spelling of a token, if the library would otherwise not read it as PostgreSQL 15 does.
fn spelling_for_version_15(token: &Token, sql: &str) -> Result<Option<String>> {
    let text = &sql[token.range()];
    let begins_name = |next: char| next.is_ascii_alphabetic() || next == '_' || !next.is_ascii();
    match token.kind {
        TokenKind::Param if text.contains('_') || sql[token.range().end..].starts_with(begins_name) => {
            Err(syntax_error(format!("trailing junk after parameter at or near \"{text}\"")))
        }
        TokenKind::Iconst | TokenKind::Fconst if text.contains(['_', 'x', 'X', 'o', 'O', 'b', 'B']) => {
            Err(syntax_error(format!("trailing junk after numeric literal at or near \"{text}\"")))
        }
        TokenKind::SystemUser => Ok(Some("\"system_user\"".to_owned())),
        TokenKind::Sconst if text.starts_with(['e', 'E']) && text.contains("\\v") => {
            let between_backslashes: Vec<_> = text.split("\\\\").map(|part| part.replace("\\v", "\\166")).collect();
            Ok(Some(between_backslashes.join("\\\\")))
        }
        _ => Ok(None),
    }
}
