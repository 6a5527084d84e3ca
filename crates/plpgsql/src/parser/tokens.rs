//! A position among the tokens of a body. They come from PostgreSQL's own scanner.

use std::borrow::Cow;
use std::ops::Range;

use grammar::{Token, syntax_error};
use model::{Result, SqlError};

use crate::program::{Expression, Name};

pub(super) struct Tokens<'a> {
    text: Cow<'a, str>,
    tokens: Vec<Token>,
    pub position: usize,
    /// A byte that has been reached, and its line.
    counted: (usize, usize),
}

impl<'a> Tokens<'a> {
    pub fn new(body: &'a str) -> Result<Self> {
        let (text, tokens) = grammar::scan(body)?;
        Ok(Self { text, tokens, position: 0, counted: (0, 1) })
    }

    /// Empty beyond the end.
    pub fn word_at(&self, position: usize) -> &str {
        self.tokens.get(position).map_or("", |token| &self.text[token.range()])
    }

    pub fn next_word(&self) -> &str {
        self.word_at(self.position)
    }

    pub fn line(&mut self) -> usize {
        let byte = self.tokens.get(self.position).map_or(self.text.len(), |token| token.range().start);
        let (counted, line) = self.counted;
        self.counted = (byte, line + self.text[counted.min(byte)..byte].matches('\n').count());
        self.counted.1
    }

    pub fn unexpected(&self) -> SqlError {
        match self.next_word() {
            "" => syntax_error("syntax error at end of input"),
            word => syntax_error(format!("syntax error at or near \"{word}\"")),
        }
    }

    /// Whether these words, separated by spaces, stand at a position.
    pub fn has_at(&self, position: usize, words: &str) -> bool {
        (position..).zip(words.split(' ')).all(|(position, word)| self.word_at(position).eq_ignore_ascii_case(word))
    }

    pub fn sees(&self, words: &str) -> bool {
        self.has_at(self.position, words)
    }

    pub fn sees_any(&self, choices: &[&str]) -> bool {
        choices.iter().any(|words| self.sees(words))
    }

    pub fn eat(&mut self, words: &str) -> bool {
        let is_next = self.sees(words);
        if is_next {
            self.position += words.split(' ').count();
        }
        is_next
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.eat(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn identifier_at(&self, position: usize) -> Option<String> {
        let word = self.word_at(position);
        if let Some(quoted) = word.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            return Some(quoted.replace("\"\"", "\""));
        }
        let is_letter = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
        let is_plain =
            word.starts_with(is_letter) && word.chars().all(|c| is_letter(c) || c.is_ascii_digit() || c == '$');
        is_plain.then(|| word[..word.floor_char_boundary(expr::MAX_NAME_BYTES)].to_ascii_lowercase())
    }

    pub fn identifier(&mut self) -> Result<String> {
        let name = self.identifier_at(self.position).ok_or_else(|| self.unexpected())?;
        self.position += 1;
        Ok(name)
    }

    /// The dotted name at a position, and the position after it.
    pub fn name_at(&self, mut position: usize) -> Option<(Name, usize)> {
        let mut name = vec![self.identifier_at(position)?];
        while self.word_at(position + 1) == "." {
            position += 2;
            name.push(self.identifier_at(position)?);
        }
        Some((name, position + 1))
    }

    /// The name that some tokens are, if they are nothing more.
    pub fn as_name(&self, span: &Range<usize>) -> Option<Name> {
        self.name_at(span.start).filter(|(_, end)| *end == span.end).map(|(name, _)| name)
    }

    pub fn name(&mut self) -> Result<Name> {
        let (name, end) = self.name_at(self.position).ok_or_else(|| self.unexpected())?;
        self.position = end;
        Ok(name)
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// The position of the first of these words that is in no brackets, or else of the semicolon.
    pub fn find(&self, words: &[&str]) -> Result<usize> {
        let mut depth = 0;
        for (position, token) in self.tokens.iter().enumerate().skip(self.position) {
            let is_field = position > 0 && self.tokens[position - 1].is_period();
            if token.is_semicolon() || depth == 0 && !is_field && words.iter().any(|word| self.has_at(position, word)) {
                return Ok(position);
            }
            depth += token.nesting();
        }
        Err(syntax_error("syntax error at end of input"))
    }

    /// Takes the tokens before the first of these words. There must be some.
    pub fn until(&mut self, words: &[&str]) -> Result<Range<usize>> {
        let end = self.find(words)?;
        if end == self.position {
            return Err(self.unexpected());
        }
        Ok(std::mem::replace(&mut self.position, end)..end)
    }

    pub fn text_of(&self, span: &Range<usize>) -> &str {
        if span.is_empty() {
            return "";
        }
        &self.text[self.tokens[span.start].range().start..self.tokens[span.end - 1].range().end]
    }

    pub fn expression_of(&self, span: &Range<usize>) -> Result<Expression> {
        statement(&format!("SELECT {}", self.text_of(span)))
    }

    pub fn expression(&mut self, until: &[&str]) -> Result<Expression> {
        let span = self.until(until)?;
        self.expression_of(&span)
    }
}

pub(super) fn statement(text: &str) -> Result<sql::Parsed> {
    sql::parse(text)?.pop().ok_or_else(|| syntax_error("syntax error at end of input"))
}
