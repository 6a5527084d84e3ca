//! CREATE, ALTER and DROP DATABASE. Unlike PostgreSQL's, they are changes to the catalog like any other, and can be rolled back.

use std::sync::Arc;

use model::catalog::{Access, CatalogChange, DATABASE, DATABASE_NAME, DEFAULT_SCHEMA, Database, ObjectClass};
use model::{Collation, LockMode, Result, SqlError, SqlState};

use crate::database_command::DatabaseAction;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::syntax::RoleName;
use crate::{Statement, Vacancy};

impl Definer<'_> {
    pub fn database_statement(&mut self, name: &str, action: &DatabaseAction) -> Result<Statement> {
        match action {
            DatabaseAction::Create { locale: Some(locale), .. } if self.is_first_of_other_locale(name, *locale) => {
                self.give_first_database(*locale)?
            }
            DatabaseAction::Create { owner, locale } => self.create_database(name, owner.as_deref(), *locale)?,
            DatabaseAction::Rename(new) => self.rename_database(name, new)?,
            DatabaseAction::Give(owner) => self.give_database(name, owner)?,
            DatabaseAction::Set { name: setting, value } => {
                refuse(setting.as_deref() == Some("role"), "a role for a database's sessions to begin in")?;
                let old = self.own_database(name)?;
                let mut new = Database::clone(&old);
                self.store_setting(&mut new.settings, setting.as_deref(), value.as_deref())?;
                self.change(CatalogChange::ReplaceDatabase { old, new: Arc::new(new) })?;
            }
            DatabaseAction::Drop { if_exists, is_forced } => match self.catalog.database_named(name) {
                Ok(_) => self.drop_database(name, *is_forced)?,
                Err(missing) => self.skip_or_fail(*if_exists, missing)?,
            },
        }
        Ok(self.defined(match action {
            DatabaseAction::Create { .. } => "CREATE DATABASE",
            DatabaseAction::Drop { .. } => "DROP DATABASE",
            _ => "ALTER DATABASE",
        }))
    }

    fn create_database(&mut self, name: &str, owner: Option<&str>, locale: Option<Collation>) -> Result<()> {
        let locale = Some(locale.unwrap_or(Database::NEW_LOCALE)).filter(|locale| *locale != Collation::C);
        let owner = self.role(&owner.map_or(RoleName::CurrentUser, |name| RoleName::Named(name.to_owned())))?;
        self.require_may_create_databases("create")?;
        self.require_member_of(owner)?;
        let id = self.fresh_object();
        let database = Arc::new(Database { id, name: name.to_owned(), settings: Vec::new(), locale });
        self.change(CatalogChange::CreateDatabase(database, Access::new(ObjectClass::Database, owner)))?;
        let access = Access { database: Some(id), ..Access::of_default_schema(owner) };
        self.change(CatalogChange::CreateSchema { name: DEFAULT_SCHEMA.to_owned(), id: self.fresh_object(), access })
    }

    fn is_first_of_other_locale(&self, name: &str, locale: Collation) -> bool {
        self.catalog.database_named(name).is_ok_and(|it| it.id == DATABASE && it.locale() != locale)
    }

    /// The first database cannot be dropped and made anew, so while it is empty it takes the locale that a dump asks for.
    fn give_first_database(&mut self, locale: Collation) -> Result<()> {
        self.require_may_create_databases("create")?;
        let old = self.own_database(DATABASE_NAME)?;
        if self.catalog.within(DATABASE).schema_members().next().is_some() {
            let message = format!("database \"{DATABASE_NAME}\" already exists, with another locale");
            return Err(SqlError::new(SqlState::DUPLICATE_DATABASE, message)
                .detail("Checks, keys and policies that are loaded into it may mean something else.")
                .hint("It takes this locale if it has no tables, views, sequences, functions or types."));
        }
        let message = format!("database \"{DATABASE_NAME}\" exists and is empty, so it takes this locale");
        self.notice(SqlState::DUPLICATE_DATABASE, message);
        let new = Database { locale: Some(locale).filter(|it| *it != Collation::C), ..Database::clone(&old) };
        self.change(CatalogChange::ReplaceDatabase { old, new: Arc::new(new) })
    }

    fn rename_database(&mut self, name: &str, new: &str) -> Result<()> {
        let old = self.own_database(name)?;
        self.require_may_create_databases("rename")?;
        refuse(old.id == self.catalog.current_database(), "renaming the current database")?;
        refuse(old.id == DATABASE, "renaming the cluster's first database")?;
        self.vacancy = Some(Vacancy { database: old.name.clone(), is_forced: false });
        let new = Arc::new(Database { name: new.to_owned(), ..Database::clone(&old) });
        self.change(CatalogChange::ReplaceDatabase { old, new })
    }

    /// Its default schema follows it, as one that belongs to PostgreSQL's `pg_database_owner` does.
    fn give_database(&mut self, name: &str, to: &RoleName) -> Result<()> {
        let owner = self.role(to)?;
        let id = self.own_database(name)?.id;
        self.require_member_of(owner)?;
        self.require_may_create_databases("change owner of")?;
        let former = self.catalog.access(id).map(|access| access.owner);
        let schema = self.catalog.within(id).schema_id(DEFAULT_SCHEMA);
        let schema = schema.filter(|schema| self.is_owned_by(*schema, former.as_slice()));
        schema.into_iter().chain([id]).try_for_each(|object| self.give(object, owner))
    }

    fn drop_database(&mut self, name: &str, is_forced: bool) -> Result<()> {
        let id = self.own_database(name)?.id;
        let current = self.catalog.current_database();
        if id == current {
            return Err(SqlError::new(SqlState::OBJECT_IN_USE, "cannot drop the currently open database"));
        }
        refuse(id == DATABASE, "dropping the cluster's first database")?;
        self.vacancy = Some(Vacancy { database: name.to_owned(), is_forced });
        self.lock(id, LockMode::Exclusive);
        self.catalog = self.catalog.within(id);
        self.drop_relations(self.catalog.schema_members().map(|(id, _)| id).collect(), true)?;
        self.drop_schemas(self.catalog.schemas().map(|(name, _)| name.to_owned()).collect(), true)?;
        self.catalog = self.catalog.within(current);
        self.change(CatalogChange::DropDatabase(id))
    }

    fn own_database(&self, name: &str) -> Result<Arc<Database>> {
        let database = self.catalog.database_named(name)?;
        self.require_owner(database.id).map(|()| database.clone())
    }

    fn require_may_create_databases(&self, verb: &str) -> Result<()> {
        match self.catalog.roles().get(self.user()).is_some_and(|role| role.is_superuser || role.can_create_databases) {
            true => Ok(()),
            false => Err(SqlError::denied(format!("permission denied to {verb} database"))),
        }
    }
}
