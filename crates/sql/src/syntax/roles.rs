//! CREATE, ALTER and DROP ROLE.
//!
//! Invariant: no syntax error quotes a token that may be a password.

use model::{Result, SqlError};
use sqlparser::tokenizer::Token;

use super::{Cursor, syntax_error};
use crate::Statement;

/// A role as a statement names it.
pub(crate) enum RoleName {
    Named(String),
    CurrentUser,
    SessionUser,
    Public,
}

pub(crate) enum RoleCommand {
    Create {
        name: String,
        is_user: bool,
        options: Vec<RoleOption>,
    },
    Alter {
        role: RoleName,
        options: Vec<RoleOption>,
    },
    Rename {
        old: String,
        new: String,
    },
    /// No value means the default, and no name means every setting.
    Set {
        role: RoleName,
        name: Option<String>,
        value: Option<String>,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
    },
}

pub(crate) enum RoleOption {
    Superuser(bool),
    Inherit(bool),
    CreateRole(bool),
    CreateDatabase(bool),
    Login(bool),
    ConnectionLimit(i32),
    /// In the clear, or as a verifier.
    Password(Option<String>),
    ValidUntil(String),
    InRoles(Vec<RoleName>),
    Members(Vec<RoleName>),
    Admins(Vec<RoleName>),
}

impl Cursor<'_> {
    pub fn role_command(&mut self) -> Result<Option<RoleCommand>> {
        let verb = ["create", "alter", "drop"].into_iter().find(|verb| self.at(verb));
        let noun = ["role", "user", "group"].into_iter().find(|noun| super::tokens::is_word(self.peek(1), noun));
        let (Some(verb), Some(noun)) = (verb, noun) else { return Ok(None) };
        self.expect(&format!("{verb} {noun}"))?;
        self.refuse("USER ", &["mapping for", "mapping if"])?;
        Ok(Some(match verb {
            "create" => {
                let name = self.identifier()?;
                RoleCommand::Create { name, is_user: noun == "user", options: self.role_options(true)? }
            }
            "alter" => self.alter_role()?,
            _ => RoleCommand::Drop { if_exists: self.eat("if exists"), names: self.list(Self::identifier)? },
        }))
    }

    pub fn role_name(&mut self) -> Result<RoleName> {
        Ok(match self.eat_any(&["current_user", "current_role", "session_user"]) {
            Some("session_user") => RoleName::SessionUser,
            Some(_) => RoleName::CurrentUser,
            None => match self.identifier()? {
                name if name == "public" => RoleName::Public,
                name => RoleName::Named(name),
            },
        })
    }

    fn alter_role(&mut self) -> Result<RoleCommand> {
        self.refuse("ALTER ROLE ", &["all"])?;
        let role = self.role_name()?;
        self.refuse("ALTER ROLE ... ", &["in database", "add user", "drop user"])?;
        if let RoleName::Named(old) = &role
            && self.eat("rename to")
        {
            return Ok(RoleCommand::Rename { old: old.clone(), new: self.identifier()? });
        }
        if !self.at("set") && !self.at("reset") {
            return Ok(RoleCommand::Alter { role, options: self.role_options(false)? });
        }
        match self.session_statement()? {
            Some(Statement::Set { name, value, local: false }) => {
                Ok(RoleCommand::Set { role, name: Some(name), value })
            }
            Some(Statement::Reset(name)) => Ok(RoleCommand::Set { role, name: Some(name), value: None }),
            Some(Statement::ResetAll) => Ok(RoleCommand::Set { role, name: None, value: None }),
            _ => Err(SqlError::unsupported("this form of ALTER ROLE ... SET")),
        }
    }

    fn role_options(&mut self, is_new: bool) -> Result<Vec<RoleOption>> {
        self.eat("with");
        let mut options: Vec<RoleOption> = Vec::new();
        while !self.at_end() {
            self.refuse("", &["replication", "bypassrls", "unencrypted password", "resource"])?;
            if self.eat_any(&["noreplication", "nobypassrls"]).is_some() {
                continue;
            }
            let option = self.role_option(is_new).map_err(|_| syntax_error("syntax error in the role's options"))?;
            if options.iter().any(|earlier| std::mem::discriminant(earlier) == std::mem::discriminant(&option)) {
                return Err(syntax_error("conflicting or redundant options"));
            }
            options.push(option);
        }
        Ok(options)
    }

    fn role_option(&mut self, is_new: bool) -> Result<RoleOption> {
        if self.eat_any(&["password", "encrypted password"]).is_some() {
            return Ok(RoleOption::Password(if self.eat("null") { None } else { Some(self.string()?) }));
        } else if self.eat("valid until") {
            return self.string().map(RoleOption::ValidUntil);
        } else if self.eat("connection limit") {
            return self.option_value()?.parse().map(RoleOption::ConnectionLimit).map_err(|_| self.unexpected());
        } else if is_new && let Some(words) = self.eat_any(&["in role", "in group", "role", "user", "admin"]) {
            let roles = self.list(Self::role_name)?;
            return Ok(match words {
                "admin" => RoleOption::Admins(roles),
                "role" | "user" => RoleOption::Members(roles),
                _ => RoleOption::InRoles(roles),
            });
        }
        let word = self.word()?;
        let (attribute, is_on) = word.strip_prefix("no").map_or((word.as_str(), true), |rest| (rest, false));
        match attribute {
            "superuser" => Ok(RoleOption::Superuser(is_on)),
            "inherit" => Ok(RoleOption::Inherit(is_on)),
            "createrole" => Ok(RoleOption::CreateRole(is_on)),
            "createdb" => Ok(RoleOption::CreateDatabase(is_on)),
            "login" => Ok(RoleOption::Login(is_on)),
            _ => Err(self.unexpected()),
        }
    }

    fn string(&mut self) -> Result<String> {
        match self.peek(0) {
            Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) | Token::DollarQuotedString(_) => {
                self.option_value()
            }
            _ => Err(self.unexpected()),
        }
    }
}
