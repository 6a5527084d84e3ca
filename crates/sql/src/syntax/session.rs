//! Statements about the session itself: transactions, settings, cursors and prepared statements.

use model::{Result, SqlError, SqlState};
use sqlparser::tokenizer::Token;

use super::{Command, Cursor, Parsed};
use crate::{Fetch, Isolation, Statement, TransactionMode};

impl Cursor<'_> {
    pub fn session_statement(&mut self) -> Result<Option<Statement>> {
        self.refuse("", &["prepare transaction", "commit prepared", "rollback prepared"])?;
        let first_words = [
            "begin",
            "start transaction",
            "commit",
            "end",
            "rollback",
            "abort",
            "savepoint",
            "release",
            "set",
            "reset",
            "show",
            "discard",
            "fetch",
            "move",
            "close",
            "prepare",
            "deallocate",
        ];
        let Some(first) = self.eat_any(&first_words) else { return Ok(None) };
        Ok(Some(match first {
            "begin" | "start transaction" => {
                self.eat_any(&["work", "transaction"]);
                Statement::Begin(self.transaction_mode()?)
            }
            "commit" | "end" => self.end_transaction(Statement::Commit)?,
            "rollback" | "abort" => self.end_transaction(Statement::Rollback)?,
            "savepoint" => Statement::Savepoint(self.identifier()?),
            "release" => Statement::Release(self.savepoint_name()?),
            "set" => self.set()?,
            "reset" if self.eat("all") => Statement::ResetAll,
            "reset" => Statement::Reset(self.setting_name()?),
            "show" if self.eat("all") => Statement::Show(None),
            "show" => Statement::Show(Some(self.setting_name()?)),
            "discard" => {
                self.refuse("DISCARD ", &["plans", "sequences", "temp", "temporary"])?;
                self.expect("all")?;
                Statement::DiscardAll
            }
            "fetch" | "move" => Statement::Fetch(self.fetch(first == "move")?),
            "close" => Statement::Close(self.name_or_all()?),
            "prepare" => self.prepare()?,
            _ => {
                self.eat("prepare");
                Statement::Deallocate(self.name_or_all()?)
            }
        }))
    }

    fn name_or_all(&mut self) -> Result<Option<String>> {
        if self.eat("all") { Ok(None) } else { self.identifier().map(Some) }
    }

    fn savepoint_name(&mut self) -> Result<String> {
        if *self.peek(1) != Token::EOF {
            self.expect("savepoint")?;
        }
        self.identifier()
    }

    fn end_transaction(&mut self, end: Statement) -> Result<Statement> {
        self.eat_any(&["work", "transaction"]);
        if matches!(end, Statement::Rollback) && self.eat("to") {
            return Ok(Statement::RollbackTo(self.savepoint_name()?));
        }
        self.refuse("", &["and chain"])?;
        self.eat("and no chain");
        Ok(end)
    }

    fn transaction_mode(&mut self) -> Result<TransactionMode> {
        let mut mode = TransactionMode::default();
        while !self.at_end() {
            if self.eat("isolation level") {
                self.refuse("isolation level ", &["serializable"])?;
                let level = self.eat_any(&["repeatable read", "read committed", "read uncommitted"]);
                mode.isolation = Some(match level.ok_or_else(|| self.unexpected())? {
                    "repeatable read" => Isolation::RepeatableRead,
                    _ => Isolation::ReadCommitted,
                });
            } else if let Some(access) = self.eat_any(&["read only", "read write"]) {
                mode.read_only = Some(access == "read only");
            } else if self.eat_any(&["deferrable", "not deferrable"]).is_none() {
                return Err(self.unexpected());
            }
            self.eat_token(Token::Comma);
        }
        Ok(mode)
    }

    fn setting_name(&mut self) -> Result<String> {
        Ok(match self.eat_any(&["time zone", "transaction isolation level", "session authorization"]) {
            Some("time zone") => "timezone".to_owned(),
            Some("transaction isolation level") => "transaction_isolation".to_owned(),
            Some(words) => words.replace(' ', "_"),
            None => self.name()?.join(".").to_lowercase(),
        })
    }

    fn set(&mut self) -> Result<Statement> {
        if self.eat("session characteristics as transaction") {
            return self.session_characteristics();
        }
        self.refuse("SET ", &["constraints", "transaction snapshot"])?;
        let local = !self.at("session authorization") && self.eat_any(&["local", "session"]) == Some("local");
        if self.eat("transaction") {
            return Ok(Statement::SetTransaction(self.transaction_mode()?));
        }
        let name = match self.eat_any(&["time zone", "schema", "names", "session authorization"]) {
            Some("session authorization") => "session_authorization".to_owned(),
            Some("time zone") if self.at("interval") => return Err(SqlError::unsupported("SET TIME ZONE INTERVAL")),
            Some("time zone") => "timezone".to_owned(),
            Some("schema") => "search_path".to_owned(),
            Some(_) => "client_encoding".to_owned(),
            None => {
                let name = self.setting_name()?;
                if !self.eat("to") && !self.eat_token(Token::Eq) && name != "role" {
                    return Err(self.unexpected());
                }
                name
            }
        };
        if self.eat("default") || name == "timezone" && self.eat("local") {
            return Ok(Statement::Set { name, value: None, local });
        }
        let mut values = self.list(Self::option_value)?;
        if name == "search_path" {
            values = values.iter().map(|schema| expr::quote_identifier(schema)).collect();
        }
        Ok(Statement::Set { name, value: Some(values.join(", ")), local })
    }

    fn session_characteristics(&mut self) -> Result<Statement> {
        let (name, value) = match self.transaction_mode()? {
            TransactionMode { isolation: Some(isolation), read_only: None } => {
                let level = if isolation == Isolation::RepeatableRead { "repeatable read" } else { "read committed" };
                ("default_transaction_isolation", level)
            }
            TransactionMode { isolation: None, read_only: Some(read_only) } => {
                ("default_transaction_read_only", if read_only { "on" } else { "off" })
            }
            _ => return Err(SqlError::unsupported("setting several session characteristics at once")),
        };
        Ok(Statement::Set { name: name.to_owned(), value: Some(value.to_owned()), local: false })
    }

    fn fetch(&mut self, skip: bool) -> Result<Fetch> {
        let backwards = ["prior", "first", "last", "absolute", "relative", "backward"];
        self.eat_any(&["next", "forward"]);
        let rows = match self.peek(0) {
            Token::Number(count, _) => {
                let count = count.parse::<u64>().map_err(|_| self.unexpected())?;
                self.advance();
                Some(count)
            }
            Token::Minus => Some(0),
            _ if backwards.iter().any(|word| self.at(word)) && *self.peek(1) != Token::EOF => Some(0),
            _ => (!self.eat("all")).then_some(1),
        };
        // FETCH 0 asks for the current row again.
        if rows == Some(0) {
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward"));
        }
        self.eat_any(&["from", "in"]);
        Ok(Fetch { cursor: self.identifier()?, rows, skip })
    }

    fn prepare(&mut self) -> Result<Statement> {
        let (name, parameter_types) = (self.identifier()?, self.optional_list(|cursor| Ok(cursor.data_type()?.ty))?);
        self.expect("as")?;
        let statement = Parsed::new(Command::Query(self.query()?), self.depth);
        Ok(Statement::Prepare { name, statement, parameter_types })
    }
}
