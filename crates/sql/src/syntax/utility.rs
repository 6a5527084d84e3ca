//! The first word of a statement, and the statements that work on tables without defining them.

use model::catalog::Privileges;
use model::{LockMode, Result, SqlError};
use plan::RejectLimit;
use sqlparser::tokenizer::Token;

use super::{Command, Copy, CopyRows, Cursor, Name, OptionValue, RejectClause, syntax_error};

/// PostgreSQL's statements that Ledgerline lacks.
const MISSING: &[&str] = &[
    "call",
    "checkpoint",
    "cluster",
    "do",
    "import",
    "listen",
    "load",
    "merge",
    "notify",
    "refresh",
    "reindex",
    "security",
    "unlisten",
];

impl Cursor<'_> {
    pub fn command(&mut self) -> Result<Command> {
        if self.at_query() {
            return Ok(Command::Query(self.query()?));
        }
        if let Some(statement) = self.session_statement()? {
            return Ok(Command::Session(Box::new(statement)));
        }
        if let Some(command) = self.role_command()? {
            return Ok(Command::Role(command));
        }
        if let Some(command) = self.grant_command()? {
            return Ok(Command::Grant(command));
        }
        self.refuse("", MISSING)?;
        let unexpected = self.unexpected();
        match self.word()?.as_str() {
            "create" => self.create(),
            "alter" => self.alter(),
            "drop" => self.drop_objects(),
            "truncate" => self.truncate(),
            "comment" => self.comment(),
            "copy" => self.copy(),
            "explain" => self.explain(),
            "declare" => self.declare(),
            "lock" => self.lock(),
            "analyze" | "analyse" => Ok(Command::Analyze(self.maintained_tables()?)),
            "vacuum" => Ok(Command::Vacuum(self.maintained_tables()?)),
            "execute" => Ok(Command::Execute { name: self.identifier()?, arguments: self.optional_list(Self::expr)? }),
            _ => Err(unexpected),
        }
    }

    pub fn at_query(&self) -> bool {
        let first_words = ["select", "with", "values", "table", "insert", "update", "delete"];
        *self.peek(0) == Token::LParen || first_words.iter().any(|word| self.at(word))
    }

    /// No table inherits from another, so ONLY means nothing.
    pub fn table_name(&mut self) -> Result<Name> {
        self.eat("only");
        self.name()
    }

    fn option(&mut self) -> Result<(String, OptionValue)> {
        let name = self.word()?;
        let value = match self.peek(0) {
            Token::Comma | Token::RParen => OptionValue::None,
            Token::LParen => OptionValue::Names(self.optional_list(Self::identifier)?),
            Token::Mul => self.star_or_names()?,
            _ => OptionValue::One(self.option_value()?),
        };
        Ok((name, value))
    }

    fn star_or_names(&mut self) -> Result<OptionValue> {
        Ok(if self.eat_token(Token::Mul) {
            OptionValue::Star
        } else {
            OptionValue::Names(self.list(Self::identifier)?)
        })
    }

    fn explain(&mut self) -> Result<Command> {
        let (mut analyze, mut costs) = (self.eat_any(&["analyze", "analyse"]).is_some(), true);
        let mut rules = false;
        self.eat("verbose");
        let is_query = |token: &Token| {
            *token == Token::LParen
                || ["select", "with", "values"].iter().any(|word| super::tokens::is_word(token, word))
        };
        let options = if is_query(self.peek(1)) { Vec::new() } else { self.optional_list(Self::option)? };
        for (name, value) in options {
            match (name.as_str(), &value) {
                ("analyze" | "analyse", _) => analyze = value.boolean(&name)?,
                ("costs", _) => costs = value.boolean(&name)?,
                ("rules", _) => rules = value.boolean(&name)?,
                ("verbose" | "buffers" | "timing" | "summary" | "settings" | "wal", _) => drop(value.boolean(&name)?),
                ("format", OptionValue::One(format)) if format == "text" => {}
                ("format", _) => return Err(SqlError::unsupported("EXPLAIN in any format but text")),
                _ => return Err(syntax_error(format!("unrecognized EXPLAIN option \"{name}\""))),
            }
        }
        self.refuse("EXPLAIN ", &["execute", "declare"])?;
        if !self.at_query() && !self.at("create") {
            return Err(self.unexpected());
        }
        Ok(Command::Explain { command: Box::new(self.command()?), analyze, costs, rules })
    }

    fn declare(&mut self) -> Result<Command> {
        let cursor = self.identifier()?;
        while self.eat_any(&["no scroll", "insensitive", "asensitive"]).is_some() {}
        self.refuse("DECLARE ", &["scroll", "binary"])?;
        self.expect("cursor")?;
        let hold = self.eat_any(&["with hold", "without hold"]) == Some("with hold");
        self.expect("for")?;
        Ok(Command::Declare { cursor, query: self.query()?, hold })
    }

    fn lock(&mut self) -> Result<Command> {
        self.eat("table");
        let tables = self.list(Self::table_name)?;
        let changing = Privileges::UPDATE | Privileges::DELETE | Privileges::TRUNCATE;
        let (mode, privileges) = match self.eat("in") {
            false => (Some(LockMode::Exclusive), changing),
            true if self.eat("access share mode") => (None, Privileges::SELECT),
            true if self.eat("row share mode") => (None, changing),
            true if self.eat("row exclusive mode") => (Some(LockMode::Append), changing | Privileges::INSERT),
            true if self.eat("share update exclusive mode") => (Some(LockMode::Append), changing),
            true => {
                let modes = ["share mode", "share row exclusive mode", "exclusive mode", "access exclusive mode"];
                self.eat_any(&modes).ok_or_else(|| self.unexpected())?;
                (Some(LockMode::Exclusive), changing)
            }
        };
        self.refuse("LOCK ... ", &["nowait"])?;
        Ok(Command::Lock(tables, mode, privileges))
    }

    /// What follows ANALYZE or VACUUM. Their options and column lists change no answer.
    fn maintained_tables(&mut self) -> Result<Vec<Name>> {
        self.optional_list(Self::option)?;
        while self.eat_any(&["full", "freeze", "verbose", "analyze", "analyse"]).is_some() {}
        if self.at_end() {
            return Ok(Vec::new());
        }
        self.list(|cursor| {
            let name = cursor.name()?;
            cursor.optional_list(Self::identifier)?;
            Ok(name)
        })
    }

    fn truncate(&mut self) -> Result<Command> {
        self.eat("table");
        let tables = self.list(Self::table_name)?;
        // There are no sequences to restart, and no foreign keys to follow.
        self.eat_any(&["restart identity", "continue identity"]);
        self.eat_any(&["cascade", "restrict"]);
        Ok(Command::Truncate(tables))
    }

    fn copy(&mut self) -> Result<Command> {
        let mut options = Vec::new();
        if self.eat("binary") {
            options.push(("format".to_owned(), OptionValue::One("binary".to_owned())));
        }
        let rows = if *self.peek(0) == Token::LParen {
            let query = self.parenthesized(Self::query)?;
            self.expect("to")?;
            CopyRows::OutOfQuery(query)
        } else {
            let (table, columns) = (self.name()?, self.optional_list(Self::identifier)?);
            match self.eat_any(&["from", "to"]).ok_or_else(|| self.unexpected())? {
                "from" => CopyRows::IntoTable(table, columns),
                _ => CopyRows::OutOfTable(table, columns),
            }
        };
        let is_in = matches!(rows, CopyRows::IntoTable(..));
        let path = match self.eat_any(&["stdin", "stdout"]) {
            Some(_) => None,
            None if !is_in || self.at("program") => {
                self.split_before(&[]);
                return Ok(Command::CopyOnServer);
            }
            None if matches!(self.peek(0), Token::Word(_)) => return Err(self.unexpected()),
            None => Some(self.option_value()?),
        };
        self.eat("with");
        options.extend(self.optional_list(Self::option)?);
        while !self.at_end() && !self.at("log errors") && !self.at("segment") {
            self.refuse("COPY ... ", &["where"])?;
            options.push(self.old_copy_option()?);
        }
        let rejects = if is_in && !self.at_end() { Some(self.reject_clause()?) } else { None };
        Ok(Command::Copy(Copy { rows, path, options, rejects }))
    }

    fn reject_clause(&mut self) -> Result<RejectClause> {
        let logs = self.eat("log errors");
        let into = if logs && self.eat("into") { Some(self.name()?) } else { None };
        self.expect("segment reject limit")?;
        let limit = match (self.option_value()?.parse(), self.eat_any(&["rows", "percent"])) {
            (Ok(percent @ 1..=100), Some("percent")) => RejectLimit::Percent(percent),
            (_, Some("percent")) => return Err(syntax_error("invalid PERCENT value. Should be (1 - 100)")),
            (Ok(rows @ 2..), _) => RejectLimit::Rows(rows),
            _ => return Err(syntax_error("invalid (ROWS) reject limit. Should be 2 or larger")),
        };
        Ok(RejectClause { logs, into, limit })
    }

    /// An option in the syntax of PostgreSQL 8, under its present name.
    fn old_copy_option(&mut self) -> Result<(String, OptionValue)> {
        if let Some(format) = self.eat_any(&["csv", "binary"]) {
            Ok(("format".to_owned(), OptionValue::One(format.to_owned())))
        } else if let Some(name) = self.eat_any(&["header", "freeze"]) {
            Ok((name.to_owned(), OptionValue::None))
        } else if let Some(name) = self.eat_any(&["delimiter", "null", "quote", "escape", "encoding"]) {
            self.eat("as");
            Ok((name.to_owned(), OptionValue::One(self.option_value()?)))
        } else if let Some(name) = self.eat_any(&["force quote", "force not null", "force null"]) {
            Ok((name.replace(' ', "_"), self.star_or_names()?))
        } else {
            Err(self.unexpected())
        }
    }
}

impl OptionValue {
    pub fn boolean(&self, name: &str) -> Result<bool> {
        let is_any =
            |words: [&str; 3]| matches!(self, Self::One(value) if words.contains(&value.to_lowercase().as_str()));
        match self {
            Self::None => Ok(true),
            _ if is_any(["true", "on", "1"]) => Ok(true),
            _ if is_any(["false", "off", "0"]) => Ok(false),
            _ => Err(syntax_error(format!("{name} requires a Boolean value"))),
        }
    }
}
