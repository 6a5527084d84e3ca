//! Reads Greenplum's clauses from a statement's tokens.

use grammar::Token;
use model::{Result, SqlError, SqlState};

use super::{Name, Text, ast, parse_expr, syntax_error};

/// These ask for a way of storing rows. Ledgerline has one way, and none of them changes an answer.
const STORAGE_OPTIONS: &[&str] = &[
    "appendonly",
    "appendoptimized",
    "orientation",
    "compresstype",
    "compresslevel",
    "blocksize",
    "checksum",
    "fillfactor",
    "autovacuum_enabled",
    "autovacuum_analyze_scale_factor",
    "autovacuum_analyze_threshold",
    "autovacuum_freeze_max_age",
    "autovacuum_freeze_min_age",
    "autovacuum_freeze_table_age",
    "autovacuum_multixact_freeze_max_age",
    "autovacuum_multixact_freeze_min_age",
    "autovacuum_multixact_freeze_table_age",
    "autovacuum_vacuum_cost_delay",
    "autovacuum_vacuum_cost_limit",
    "autovacuum_vacuum_insert_scale_factor",
    "autovacuum_vacuum_insert_threshold",
    "autovacuum_vacuum_scale_factor",
    "autovacuum_vacuum_threshold",
    "log_autovacuum_min_duration",
    "parallel_workers",
    "toast_tuple_target",
    "user_catalog_table",
    "vacuum_index_cleanup",
    "vacuum_truncate",
    "oids",
];

/// A position in a clause.
pub(super) struct Reader<'a> {
    pub text: &'a Text<'a>,
    pub position: usize,
    pub first_words: &'static str,
}

impl Reader<'_> {
    pub fn unexpected(&self) -> SqlError {
        match self.text.tokens.get(self.position) {
            Some(token) => syntax_error(format!("syntax error at or near \"{}\"", &self.text.sql[token.range()])),
            None => syntax_error("syntax error at end of input"),
        }
    }

    pub fn next(&mut self) -> Result<Token> {
        let token = self.text.tokens.get(self.position).filter(|token| !token.is_semicolon() && token.nesting() == 0);
        let token = *token.ok_or_else(|| self.unexpected())?;
        self.position += 1;
        Ok(token)
    }

    pub fn eat(&mut self, words: &str) -> bool {
        let is_next = self.text.has_words(self.position, words);
        if is_next {
            self.position += words.split(' ').count();
        }
        is_next
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.eat(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn expect_end(&self) -> Result<()> {
        if self.text.tokens.get(self.position).is_none_or(Token::is_semicolon) {
            Ok(())
        } else {
            Err(self.unexpected())
        }
    }

    /// A name with any periods. The grammar reads it as it would a column's, so quoting and case work as everywhere.
    pub fn name(&mut self) -> Result<Name> {
        let start = self.position;
        let unexpected = self.unexpected();
        self.next()?;
        while self.eat(".") {
            self.next()?;
        }
        match parse_expr(self.text.between(start..self.position)) {
            Ok(ast::Expr { kind: ast::ExprKind::Column(name), .. }) => Ok(name),
            Err(error) if error.state == SqlState::OUT_OF_MEMORY => Err(error),
            _ => Err(unexpected),
        }
    }

    pub fn identifier(&mut self) -> Result<String> {
        let [name] = self.name()?.try_into().map_err(|_| syntax_error("syntax error at or near \".\""))?;
        Ok(name)
    }

    pub fn sees(&self, words: &str) -> bool {
        self.text.has_words(self.position, words)
    }

    /// An expression, up to the next comma or closing bracket.
    pub fn expr(&mut self) -> Result<ast::Expr> {
        let start = self.position;
        let is_comma = |position: &usize| self.text.has_words(*position, ",");
        let last = self.text.siblings(start).take_while(|position| !is_comma(position)).last();
        self.position = last.ok_or_else(|| self.unexpected())? + 1;
        parse_expr(self.text.between(start..self.position))
    }

    pub fn string(&mut self) -> Result<String> {
        let unexpected = self.unexpected();
        self.next()?;
        match parse_expr(self.text.between(self.position - 1..self.position)) {
            Ok(ast::Expr { kind: ast::ExprKind::Literal(ast::Literal::Text(text)), .. }) => Ok(text),
            _ => Err(unexpected),
        }
    }

    /// `WITH (...)` or `ENCODING (...)`. Returns the option `tablename`, which Greenplum's dumps give each partition.
    pub fn storage_options(&mut self) -> Result<Option<String>> {
        self.next()?;
        let option = |reader: &mut Reader| {
            if reader.eat("tablename =") {
                return reader.string().map(Some);
            }
            let name = reader.identifier()?;
            let mut is_off = false;
            if reader.eat("=") {
                reader.eat("-");
                let value = reader.next()?;
                let value = reader.text.sql[value.range()].trim_matches(['\'', '"']).to_lowercase();
                is_off = matches!(value.as_str(), "false" | "off" | "0");
            }
            crate::refusal::refuse(name == "oids" && !is_off, "a table WITH OIDS")?;
            if STORAGE_OPTIONS.contains(&name.as_str()) {
                return Ok(None);
            }
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized parameter \"{name}\"")))
        };
        Ok(self.list(option)?.into_iter().flatten().next())
    }

    /// One or more items in parentheses.
    pub fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect("(")?;
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        self.expect(")")?;
        Ok(items)
    }
}
