//! GRANT, REVOKE, and the statements that act on all that a role has or will create.

use model::catalog::{ObjectClass, Privileges};
use model::{Result, SqlError, SqlState};
use sqlparser::tokenizer::Token;

use super::{Cursor, Name, RoleName, syntax_error};

/// The kinds of object on which PostgreSQL has privileges, and that Ledgerline lacks.
const MISSING_KINDS: &[&str] = &[
    "all functions",
    "all procedures",
    "all routines",
    "all sequences",
    "domain",
    "foreign",
    "function",
    "language",
    "large object",
    "parameter",
    "procedure",
    "routine",
    "sequence",
    "tablespace",
    "type",
];

pub(crate) enum GrantCommand {
    OnObjects(Granted, Grant),
    /// ALTER DEFAULT PRIVILEGES. No creator means the current user, and no schema means all.
    ByDefault {
        creators: Vec<RoleName>,
        schemas: Vec<String>,
        class: ObjectClass,
        grant: Grant,
    },
    /// Revoking with `admin_option` takes only that away.
    Membership {
        verb: GrantVerb,
        groups: Vec<String>,
        members: Vec<RoleName>,
        admin_option: bool,
    },
    ReassignOwned {
        from: Vec<RoleName>,
        to: RoleName,
    },
    DropOwned {
        roles: Vec<RoleName>,
        cascade: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GrantVerb {
    Grant,
    Revoke,
}

pub(crate) struct Grant {
    pub verb: GrantVerb,
    pub privileges: Privileges,
    pub grantees: Vec<RoleName>,
}

pub(crate) enum Granted {
    Relations(Vec<Name>),
    AllRelationsIn(Vec<String>),
    Schemas(Vec<String>),
    Database(String),
}

impl Cursor<'_> {
    pub fn grant_command(&mut self) -> Result<Option<GrantCommand>> {
        Ok(Some(if self.eat("alter default privileges") {
            self.default_privileges()?
        } else if self.eat("reassign owned by") {
            let from = self.list(Self::role_name)?;
            self.expect("to")?;
            GrantCommand::ReassignOwned { from, to: self.role_name()? }
        } else if self.eat("drop owned by") {
            GrantCommand::DropOwned { roles: self.list(Self::role_name)?, cascade: self.cascade() }
        } else if self.at("grant") || self.at("revoke") {
            self.grant_or_revoke()?
        } else {
            return Ok(None);
        }))
    }

    fn grant_or_revoke(&mut self) -> Result<GrantCommand> {
        let verb = self.grant_verb()?;
        let revokes_admin = verb == GrantVerb::Revoke && self.eat("admin option for");
        let words = self.privilege_words()?;
        if revokes_admin || !self.eat("on") {
            let (groups, members) = (words.ok_or_else(|| self.unexpected())?, self.grantees(verb)?);
            let admin_option = revokes_admin || verb == GrantVerb::Grant && self.eat("with admin option");
            self.end_of_grant(verb)?;
            return Ok(GrantCommand::Membership { verb, groups, members, admin_option });
        }
        // These words can also be the name of a table, or of its schema.
        let is_name = matches!(self.peek(1), Token::Period | Token::Comma)
            || ["to", "from"].iter().any(|word| super::tokens::is_word(self.peek(1), word));
        if !is_name {
            self.refuse("a privilege on ", MISSING_KINDS)?;
        }
        let (granted, class) = if self.eat("all tables in schema") {
            (Granted::AllRelationsIn(self.list(Self::identifier)?), ObjectClass::Relation)
        } else if !is_name && self.eat("schema") {
            (Granted::Schemas(self.list(Self::identifier)?), ObjectClass::Schema)
        } else if !is_name && self.eat("database") {
            (Granted::Database(self.identifier()?), ObjectClass::Database)
        } else {
            self.eat("table");
            (Granted::Relations(self.list(Self::name)?), ObjectClass::Relation)
        };
        Ok(GrantCommand::OnObjects(granted, self.rest_of_grant(verb, words, class)?))
    }

    fn default_privileges(&mut self) -> Result<GrantCommand> {
        let (mut creators, mut schemas) = (Vec::new(), Vec::new());
        while let Some(clause) = self.eat_any(&["for role", "for user", "in schema"]) {
            match clause {
                "in schema" if schemas.is_empty() => schemas = self.list(Self::identifier)?,
                "for role" | "for user" if creators.is_empty() => creators = self.list(Self::role_name)?,
                _ => return Err(syntax_error("conflicting or redundant options")),
            }
        }
        let (verb, words) = (self.grant_verb()?, self.privilege_words()?);
        self.expect("on")?;
        self.refuse("a privilege on ", &["functions", "routines", "sequences", "types"])?;
        let class = match self.eat_any(&["tables", "schemas"]).ok_or_else(|| self.unexpected())? {
            "tables" => ObjectClass::Relation,
            _ if schemas.is_empty() => ObjectClass::Schema,
            _ => return Err(invalid_grant("cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS".into())),
        };
        Ok(GrantCommand::ByDefault { creators, schemas, class, grant: self.rest_of_grant(verb, words, class)? })
    }

    fn grant_verb(&mut self) -> Result<GrantVerb> {
        if self.eat("grant") {
            return Ok(GrantVerb::Grant);
        }
        self.expect("revoke")?;
        self.refuse("REVOKE ", &["grant option for"])?;
        Ok(GrantVerb::Revoke)
    }

    /// Privileges or roles, which cannot be told apart until ON has come or not. `None` is ALL.
    fn privilege_words(&mut self) -> Result<Option<Vec<String>>> {
        let words = match self.eat_any(&["all privileges", "all"]) {
            Some(_) => None,
            None => Some(self.list(Self::word)?),
        };
        if *self.peek(0) == Token::LParen {
            return Err(SqlError::unsupported("a privilege on columns").hint("Grant a view of those columns instead."));
        }
        Ok(words)
    }

    fn rest_of_grant(&mut self, verb: GrantVerb, words: Option<Vec<String>>, class: ObjectClass) -> Result<Grant> {
        let grantees = self.grantees(verb)?;
        self.end_of_grant(verb)?;
        let privilege = |word: &String| match Privileges::named(word) {
            Some(privilege) if class.privileges().contains(privilege) => Ok(privilege),
            None if word != "execute" => Err(syntax_error(format!("unrecognized privilege type \"{word}\""))),
            _ => Err(invalid_grant(format!("invalid privilege type {} for {}", word.to_uppercase(), class.noun()))),
        };
        let privileges = words.map_or(Ok(class.privileges()), |words| words.iter().map(privilege).collect())?;
        Ok(Grant { verb, privileges, grantees })
    }

    fn grantees(&mut self, verb: GrantVerb) -> Result<Vec<RoleName>> {
        self.expect(if verb == GrantVerb::Grant { "to" } else { "from" })?;
        self.list(|cursor| {
            cursor.eat("group");
            cursor.role_name()
        })
    }

    fn end_of_grant(&mut self, verb: GrantVerb) -> Result<()> {
        self.refuse("", &["with grant option"])
            .map_err(|error| error.hint("Make the grantee a member of the role that owns the object."))?;
        self.refuse("", &["granted by"])?;
        if verb == GrantVerb::Revoke {
            self.cascade();
        }
        Ok(())
    }
}

fn invalid_grant(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_GRANT_OPERATION, message)
}
