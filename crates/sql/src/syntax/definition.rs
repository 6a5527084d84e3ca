//! CREATE, ALTER and DROP, with Greenplum's clauses. A constraint that would not be enforced is refused.

use model::{Result, SqlError, SqlState};
use sqlparser::tokenizer::Token;

use super::{
    Alteration, CheckDefinition, ColumnDefinition, Command, CreateTable, CreateView, Cursor, DistributedBy, ObjectKind,
    RoleName, TableContent, TableElement, syntax_error,
};
use crate::type_name::NamedType;

/// PostgreSQL's and Greenplum's kinds of object that Ledgerline lacks.
const MISSING_KINDS: &[&str] = &[
    "access method",
    "aggregate",
    "cast",
    "collation",
    "conversion",
    "database",
    "domain",
    "event trigger",
    "extension",
    "external table",
    "foreign",
    "function",
    "index",
    "language",
    "materialized view",
    "operator",
    "policy",
    "procedure",
    "publication",
    "recursive view",
    "resource",
    "routine",
    "rule",
    "sequence",
    "server",
    "statistics",
    "subscription",
    "system",
    "tablespace",
    "text search",
    "transform",
    "trigger",
    "type",
    "unique index",
];
const UNENFORCED_CONSTRAINTS: &[&str] = &["primary key", "unique", "references", "foreign key"];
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
    "oids",
];

impl Cursor<'_> {
    fn object_kind(&mut self, verb: &str) -> Result<ObjectKind> {
        self.refuse(verb, MISSING_KINDS)?;
        let kinds = [ObjectKind::Table, ObjectKind::View, ObjectKind::Schema];
        kinds.into_iter().find(|kind| self.eat(kind.noun())).ok_or_else(|| self.unexpected())
    }

    pub fn cascade(&mut self) -> bool {
        self.eat_any(&["cascade", "restrict"]) == Some("cascade")
    }

    pub fn drop_objects(&mut self) -> Result<Command> {
        let (kind, if_exists) = (self.object_kind("DROP ")?, self.eat("if exists"));
        Ok(Command::Drop { kind, if_exists, names: self.list(Self::name)?, cascade: self.cascade() })
    }

    pub fn create(&mut self) -> Result<Command> {
        if self.eat("index") {
            return self.create_index();
        }
        let replace = self.eat("or replace");
        self.eat_any(&["global", "local"]);
        let temporary = self.eat_any(&["temporary", "temp"]).is_some();
        // UNLOGGED only gives leave to lose rows.
        self.eat("unlogged");
        match self.object_kind("CREATE ")? {
            ObjectKind::View => {
                let (name, column_names) = (self.name()?, self.optional_list(Self::identifier)?);
                self.refuse("CREATE VIEW ... ", &["with"])?;
                self.expect("as")?;
                let sql = self.text_of(Self::query)?;
                self.refuse("CREATE VIEW ... ", &["with"])?;
                Ok(Command::CreateView(CreateView { name, temporary, replace, column_names, sql }))
            }
            ObjectKind::Table if !replace => self.create_table(temporary).map(Command::CreateTable),
            ObjectKind::Schema if !replace && !temporary => {
                let if_not_exists = self.eat("if not exists");
                let name = if self.at("authorization") { None } else { Some(self.identifier()?) };
                let owner = if self.eat("authorization") { self.role_name()? } else { RoleName::CurrentUser };
                self.refuse("CREATE SCHEMA ... ", &["create", "grant"])?;
                Ok(Command::CreateSchema { name, owner, if_not_exists })
            }
            kind => Err(syntax_error(format!("syntax error at or near \"{}\"", kind.noun()))),
        }
    }

    /// Only one over plain columns, of which nothing is kept.
    fn create_index(&mut self) -> Result<Command> {
        self.eat("concurrently");
        if self.eat("if not exists") || !self.at("on") {
            self.identifier()?;
        }
        self.expect("on")?;
        let table = self.table_name()?;
        if self.eat("using") {
            self.word()?;
        }
        let column = |cursor: &mut Self| {
            if *cursor.peek(0) == Token::LParen || *cursor.peek(1) == Token::LParen {
                return Err(SqlError::unsupported("an index on an expression"));
            }
            let name = cursor.identifier()?;
            while cursor.eat_any(&["asc", "desc", "nulls first", "nulls last"]).is_some() {}
            Ok(name)
        };
        let columns = self.parenthesized(|cursor| cursor.list(column))?;
        self.refuse("CREATE INDEX ... ", &["include", "with", "tablespace", "where"])?;
        Ok(Command::CreateIndex { table, columns })
    }

    fn create_table(&mut self, temporary: bool) -> Result<CreateTable> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        self.refuse("CREATE TABLE ... ", &["partition of", "of"])?;
        let only_names = *self.peek(0) != Token::LParen || matches!(self.peek(2), Token::Comma | Token::RParen);
        let drops_at_commit;
        let content = if *self.peek(0) == Token::LParen && *self.peek(1) == Token::RParen {
            return Err(SqlError::unsupported("a table without columns"));
        } else if only_names {
            let column_names = self.optional_list(Self::identifier)?;
            drops_at_commit = self.storage_clauses()?;
            self.expect("as")?;
            self.refuse("CREATE TABLE AS ", &["execute"])?;
            let ends =
                ["with data", "with no data", "distributed by", "distributed randomly", "distributed replicated"];
            let query = self.split_before(&ends).whole(Self::query)?;
            let with_data = self.eat_any(&ends[..2]) != Some("with no data");
            TableContent::Query { column_names, query, with_data }
        } else {
            let elements = self.optional_list(Self::table_element)?;
            drops_at_commit = self.storage_clauses()?;
            TableContent::Elements(elements)
        };
        let distribution = self.distribution()?;
        self.refuse("CREATE TABLE ... ", &["partition by"])?;
        Ok(CreateTable { name, temporary, if_not_exists, drops_at_commit, content, distribution })
    }

    /// Returns whether they say ON COMMIT DROP.
    fn storage_clauses(&mut self) -> Result<bool> {
        if self.eat("using") {
            self.eat_any(&["heap", "ao_row", "ao_column"])
                .ok_or_else(|| SqlError::unsupported("this access method"))?;
        }
        if self.eat("with") {
            self.storage_options()?;
        }
        self.eat("without oids");
        let on_commit = self.eat_any(&["on commit preserve rows", "on commit drop"]);
        self.refuse("CREATE TABLE ... ", &["inherits", "on commit delete rows", "tablespace"])?;
        Ok(on_commit == Some("on commit drop"))
    }

    fn storage_options(&mut self) -> Result<()> {
        let option = |cursor: &mut Self| {
            let name = cursor.identifier()?;
            if cursor.eat_token(Token::Eq) {
                cursor.option_value()?;
            }
            match STORAGE_OPTIONS.contains(&name.as_str()) {
                true => Ok(()),
                false => {
                    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized parameter \"{name}\"")))
                }
            }
        };
        self.parenthesized(|cursor| cursor.list(option)).map(drop)
    }

    fn distribution(&mut self) -> Result<Option<DistributedBy>> {
        Ok(match self.eat_any(&["distributed by", "distributed randomly", "distributed replicated"]) {
            Some("distributed by") => Some(DistributedBy::Columns(self.parenthesized(|c| c.list(Self::identifier))?)),
            Some("distributed randomly") => Some(DistributedBy::Randomly),
            Some(_) => Some(DistributedBy::Replicated),
            None => None,
        })
    }

    fn table_element(&mut self) -> Result<TableElement> {
        if self.eat("like") {
            return self.like();
        }
        let name = self.constraint_name()?;
        if name.is_some() || self.at("check") {
            self.expect("check")?;
            return Ok(TableElement::Check(self.check(name)?));
        }
        self.column_definition().map(TableElement::Column)
    }

    fn like(&mut self) -> Result<TableElement> {
        let (table, mut defaults, mut constraints) = (self.name()?, false, false);
        while let Some(verb) = self.eat_any(&["including", "excluding"]) {
            let what = self.word()?;
            if what == "all" || what == "defaults" {
                defaults = verb == "including";
            }
            if what == "all" || what == "constraints" {
                constraints = verb == "including";
            }
        }
        Ok(TableElement::Like { table, defaults, constraints })
    }

    fn constraint_name(&mut self) -> Result<Option<String>> {
        let name = if self.eat("constraint") { Some(self.identifier()?) } else { None };
        self.refuse("", UNENFORCED_CONSTRAINTS).map_err(|error| error.hint("Leave the constraint out."))?;
        Ok(name)
    }

    fn check(&mut self, name: Option<String>) -> Result<CheckDefinition> {
        Ok(CheckDefinition { name, sql: self.parenthesized(|cursor| cursor.text_of(Self::expr))? })
    }

    fn column_definition(&mut self) -> Result<ColumnDefinition> {
        let (name, NamedType { ty, second_digits, .. }) = (self.identifier()?, self.data_type()?);
        let mut column =
            ColumnDefinition { name, ty, second_digits, not_null: false, default: None, checks: Vec::new() };
        let mut nullable = false;
        loop {
            let name = self.constraint_name()?;
            self.refuse("", &["generated"])?;
            match self.eat_any(&["not null", "null", "default", "check", "collate", "encoding"]) {
                Some("not null") => column.not_null = true,
                Some("null") => nullable = true,
                Some("default") if column.default.is_some() => {
                    return Err(syntax_error(format!(
                        "multiple default values specified for column \"{}\"",
                        column.name
                    )));
                }
                Some("default") => column.default = Some(self.text_of(Self::default_expr)?),
                Some("check") => column.checks.push(self.check(name)?),
                Some("collate") => crate::type_name::check_collation(&self.name()?)?,
                Some(_) => self.storage_options()?,
                None if nullable && column.not_null => {
                    return Err(syntax_error(format!(
                        "conflicting NULL/NOT NULL declarations for column \"{}\"",
                        column.name
                    )));
                }
                None => return Ok(column),
            }
        }
    }

    pub fn alter(&mut self) -> Result<Command> {
        if self.eat("schema") {
            let name = self.identifier()?;
            self.refuse("ALTER SCHEMA ... ", &["rename"])?;
            self.expect("owner to")?;
            return Ok(Command::GiveSchema { name, owner: self.role_name()? });
        }
        let (kind, if_exists, name) = (self.object_kind("ALTER ")?, self.eat("if exists"), self.table_name()?);
        let actions = if self.eat("rename to") {
            vec![Alteration::Rename(self.identifier()?)]
        } else if self.eat("set schema") {
            vec![Alteration::SetSchema(self.identifier()?)]
        } else if !self.at("rename constraint") && self.eat_any(&["rename column", "rename"]).is_some() {
            let old = self.identifier()?;
            self.expect("to")?;
            vec![Alteration::RenameColumn { old, new: self.identifier()? }]
        } else {
            self.list(Self::alteration)?
        };
        Ok(Command::Alter { kind, name, if_exists, actions })
    }

    fn alteration(&mut self) -> Result<Alteration> {
        const PREFIX: &str = "ALTER TABLE ... ";
        self.refuse(PREFIX, &["add constraint", "add check", "add primary key", "add unique", "add foreign key"])?;
        if self.eat_any(&["add column", "add"]).is_some() {
            Ok(Alteration::AddColumn { if_not_exists: self.eat("if not exists"), column: self.column_definition()? })
        } else if self.eat("owner to") {
            self.role_name().map(Alteration::Owner)
        } else if self.eat("drop constraint") {
            let (if_exists, name) = (self.eat("if exists"), self.identifier()?);
            self.cascade();
            Ok(Alteration::DropConstraint { name, if_exists })
        } else if self.eat_any(&["drop column", "drop"]).is_some() {
            Ok(Alteration::DropColumn {
                if_exists: self.eat("if exists"),
                name: self.identifier()?,
                cascade: self.cascade(),
            })
        } else if self.eat_any(&["alter column", "alter"]).is_some() {
            let column = self.identifier()?;
            match self.eat_any(&["set default", "drop default", "drop not null"]) {
                Some("set default") => Ok(Alteration::SetDefault { column, default: Some(self.text_of(Self::expr)?) }),
                Some("drop default") => Ok(Alteration::SetDefault { column, default: None }),
                Some(_) => Ok(Alteration::DropNotNull(column)),
                None => Err(SqlError::unsupported("this form of ALTER COLUMN")),
            }
        } else {
            Err(SqlError::unsupported(format!("{PREFIX}{}", self.word()?.to_uppercase())))
        }
    }
}
