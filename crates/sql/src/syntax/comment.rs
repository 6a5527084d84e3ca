//! COMMENT ON.

use model::Result;
use sqlparser::tokenizer::Token;

use super::{Command, Commented, Cursor, ObjectKind};

impl Cursor<'_> {
    pub fn comment(&mut self) -> Result<Command> {
        self.expect("on")?;
        let subject = match self.word()?.as_str() {
            "table" => Commented::Object(ObjectKind::Table, self.name()?),
            "view" => Commented::Object(ObjectKind::View, self.name()?),
            "schema" => Commented::Object(ObjectKind::Schema, vec![self.identifier()?]),
            "column" => Commented::Column(self.name()?),
            "constraint" => {
                let name = self.identifier()?;
                self.expect("on")?;
                Commented::Constraint { name, table: self.name()? }
            }
            "role" => Commented::Role(self.identifier()?),
            "database" => self.identifier().map(|_| Commented::Database)?,
            other => return Err(model::SqlError::unsupported(format!("COMMENT ON {}", other.to_uppercase()))),
        };
        self.expect("is")?;
        let text = match self.peek(0) {
            Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_) => {
                self.option_value()?
            }
            _ => self.expect("null").map(|()| String::new())?,
        };
        Ok(Command::Comment(subject, text))
    }
}
