//! A position in one statement's tokens, with the small steps from which the grammar is built.

use model::{Result, SqlError};
use sqlparser::ast;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::dialect::Stoppable;
use super::tokens::{MAX_NESTING, byte_range, is_reserved, is_word};
use super::{Name, syntax_error, too_complex};
use crate::type_name::{self, NamedType};

/// How many times `sqlparser` may recurse for each parenthesis.
const CALLS_PER_LEVEL: usize = 4;

pub(super) struct Cursor<'a> {
    sql: &'a str,
    parser: Parser<'static>,
    /// The bound on the depth of the statement's tree.
    pub depth: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(sql: &'a str, tokens: Vec<TokenWithSpan>, depth: usize) -> Self {
        let parser = Parser::new(&Stoppable).with_recursion_limit(MAX_NESTING * CALLS_PER_LEVEL);
        Self { sql, parser: parser.with_tokens_with_locations(tokens), depth }
    }

    /// Parses something that must take all the tokens.
    pub fn whole<T>(mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let parsed = parse(&mut self)?;
        if self.at_end() { Ok(parsed) } else { Err(self.unexpected()) }
    }

    pub fn peek(&self, ahead: usize) -> &Token {
        &self.parser.peek_nth_token_ref(ahead).token
    }

    pub fn advance(&mut self) {
        self.parser.advance_token();
    }

    pub fn at_end(&self) -> bool {
        *self.peek(0) == Token::EOF
    }

    /// Whether these words, separated by spaces, come next.
    pub fn at(&self, words: &str) -> bool {
        words.split(' ').enumerate().all(|(ahead, word)| is_word(self.peek(ahead), word))
    }

    pub fn eat(&mut self, words: &str) -> bool {
        let found = self.at(words);
        if found {
            words.split(' ').for_each(|_| self.advance());
        }
        found
    }

    pub fn eat_any<'w>(&mut self, choices: &[&'w str]) -> Option<&'w str> {
        choices.iter().copied().find(|words| self.eat(words))
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.eat(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// Refuses any of these, which PostgreSQL has and Ledgerline has not.
    pub fn refuse(&mut self, prefix: &str, choices: &[&str]) -> Result<()> {
        self.eat_any(choices)
            .map_or(Ok(()), |words| Err(SqlError::unsupported(format!("{prefix}{}", words.to_uppercase()))))
    }

    pub fn eat_token(&mut self, token: Token) -> bool {
        self.parser.consume_token(&token)
    }

    pub fn expect_token(&mut self, token: Token) -> Result<()> {
        if self.eat_token(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn unexpected(&self) -> SqlError {
        self.error_at(self.parser.peek_token_ref())
    }

    fn error_at(&self, token: &TokenWithSpan) -> SqlError {
        match self.sql.get(byte_range(token.span)) {
            None | Some("") => syntax_error("syntax error at end of input"),
            Some(text) => syntax_error(format!("syntax error at or near \"{text}\"")),
        }
    }

    pub fn identifier(&mut self) -> Result<String> {
        match self.peek(0) {
            Token::Word(word) if word.quote_style.is_none() && is_reserved(&word.value) => Err(self.unexpected()),
            _ => self.word(),
        }
    }

    /// A name, or a reserved word.
    pub fn word(&mut self) -> Result<String> {
        let Token::Word(word) = self.peek(0) else { return Err(self.unexpected()) };
        let name = word.value.clone();
        self.advance();
        Ok(name)
    }

    pub fn name(&mut self) -> Result<Name> {
        let mut parts = vec![self.identifier()?];
        while self.eat_token(Token::Period) {
            parts.push(self.word()?);
        }
        Ok(parts)
    }

    /// A word, string or signed number, as the value of a setting or option.
    pub fn option_value(&mut self) -> Result<String> {
        let sign = if self.eat_token(Token::Minus) { "-" } else { "" };
        self.eat_token(Token::Plus);
        let value = match self.peek(0) {
            Token::Word(word) => word.value.clone(),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::Number(text, _) => {
                text.clone()
            }
            Token::DollarQuotedString(quoted) => quoted.value.clone(),
            _ => return Err(self.unexpected()),
        };
        self.advance();
        Ok(format!("{sign}{value}"))
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_token(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn parenthesized<T>(&mut self, inside: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect_token(Token::LParen)?;
        let parsed = inside(self)?;
        self.expect_token(Token::RParen)?;
        Ok(parsed)
    }

    /// A list in parentheses, or nothing.
    pub fn optional_list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if *self.peek(0) == Token::LParen { self.parenthesized(|cursor| cursor.list(item)) } else { Ok(Vec::new()) }
    }

    /// The text of something, for the catalog to keep.
    pub fn text_of<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<String> {
        let start = byte_range(self.parser.peek_token_ref().span).start;
        parse(self)?;
        let end = byte_range(self.parser.get_current_token().span).end;
        self.sql.get(start..end).map(str::to_owned).ok_or_else(|| self.unexpected())
    }

    /// Takes the tokens up to some words, outside all parentheses, or else up to the end. `sqlparser` would take the
    /// first of those words for an alias.
    pub fn split_before(&mut self, ends: &[&str]) -> Cursor<'a> {
        let (mut tokens, mut open) = (Vec::new(), 0isize);
        while !(self.at_end() || open == 0 && ends.iter().any(|words| self.at(words))) {
            open += isize::from(*self.peek(0) == Token::LParen) - isize::from(*self.peek(0) == Token::RParen);
            tokens.push(self.parser.next_token());
        }
        Cursor::new(self.sql, tokens, self.depth)
    }

    pub fn expr(&mut self) -> Result<ast::Expr> {
        self.delegate(Parser::parse_expr)
    }

    /// An expression that stops before `NOT NULL`.
    pub fn default_expr(&mut self) -> Result<ast::Expr> {
        use sqlparser::dialect::{Dialect, Precedence};
        self.delegate(|parser| parser.parse_subexpr(Stoppable.prec_value(Precedence::Is)))
    }

    /// A query, or an INSERT, UPDATE or DELETE.
    pub fn query(&mut self) -> Result<Box<ast::Query>> {
        self.delegate(Parser::parse_query)
    }

    pub fn data_type(&mut self) -> Result<NamedType> {
        type_name::resolve(&self.delegate(Parser::parse_data_type)?)
    }

    fn delegate<T>(&mut self, parse: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>) -> Result<T> {
        parse(&mut self.parser).map_err(|error| match error {
            ParserError::RecursionLimitExceeded => too_complex(),
            ParserError::ParserError(message) | ParserError::TokenizerError(message) => {
                // The message is the only place where `sqlparser` says which token was at fault.
                let column = message.rsplit_once("Column: ").and_then(|(_, column)| column.parse::<u64>().ok());
                let mut tokens = (0..).map(|index| self.parser.token_at(index));
                let found = tokens.find(|token| token.token == Token::EOF || Some(token.span.start.column) == column);
                found.map_or_else(|| self.unexpected(), |token| self.error_at(token))
            }
        })
    }
}
