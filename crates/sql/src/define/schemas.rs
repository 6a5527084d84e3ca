//! CREATE SCHEMA and ALTER SCHEMA ... RENAME.

use std::sync::Arc;

use model::catalog::{CatalogChange, ObjectClass, Privileges, Relation};
use model::{LockMode, Result, SqlError, SqlState};

use crate::Statement;
use crate::binder::is_reserved;
use crate::define::Definer;
use crate::syntax::{Command, RoleName};

fn check_schema_name(name: &str) -> Result<()> {
    if is_reserved(name) {
        return Err(SqlError::new(SqlState::RESERVED_NAME, format!("unacceptable schema name \"{name}\""))
            .detail("The name is reserved for system schemas."));
    }
    Ok(())
}

/// A statement within CREATE SCHEMA may define nothing outside it.
fn check_stays_within(element: &Command, schema: &str) -> Result<()> {
    let invalid = |state, message| Err(SqlError::new(state, message));
    let (name, is_temporary) = match element {
        Command::CreateTable(table) => (&table.name, table.temporary),
        Command::CreateView(view) => (&view.name, view.temporary),
        Command::CreateSequence { name, temporary, .. } => (name, *temporary),
        Command::CreateIndex { table, .. } => (table, false),
        _ => return Ok(()),
    };
    match &name[..] {
        [.., written, _] if written != schema => invalid(
            SqlState::INVALID_SCHEMA_DEFINITION,
            format!("CREATE specifies a schema ({written}) different from the one being created ({schema})"),
        ),
        _ if is_temporary => invalid(
            SqlState::INVALID_TABLE_DEFINITION,
            "cannot create temporary relation in non-temporary schema".to_owned(),
        ),
        _ => Ok(()),
    }
}

impl Definer<'_> {
    pub fn create_schema(
        &mut self,
        name: Option<&str>,
        owner: &RoleName,
        if_not_exists: bool,
        elements: &[Command],
    ) -> Result<Statement> {
        let owner = self.role(owner)?;
        let name = &name.map_or_else(|| self.catalog.roles().name_of(owner), str::to_owned);
        self.require(self.catalog.current_database(), Privileges::CREATE)?;
        self.require_member_of(owner)?;
        check_schema_name(name)?;
        if if_not_exists && self.catalog.has_schema(name) {
            self.notice(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists, skipping"));
            return Ok(self.defined("CREATE SCHEMA"));
        }
        let access = self.catalog.access_of_new(ObjectClass::Schema, owner, None);
        self.change(CatalogChange::CreateSchema { name: name.to_owned(), id: self.fresh_object(), access })?;
        self.new_schema = Some((name.clone(), owner));
        for element in elements {
            check_stays_within(element, name)?;
            // Only a table that is as new as the schema has no rows to check for a key.
            if let Command::CreateIndex { table, .. } = element {
                self.table(&[std::slice::from_ref(name), &table[table.len() - 1..]].concat())?;
            }
            let statement = self.command(element)?;
            self.include(statement)?;
        }
        Ok(self.defined("CREATE SCHEMA"))
    }

    /// The schema keeps its id, and so its rights. It has both names while its members move from one to the other.
    pub fn rename_schema(&mut self, old: &str, new: &str) -> Result<Statement> {
        let id = self.schema(old)?;
        self.require_owner(id)?;
        self.require(self.catalog.current_database(), Privileges::CREATE)?;
        check_schema_name(old).and(check_schema_name(new))?;
        self.lock(id, LockMode::Exclusive);
        let before = self.catalog.clone();
        let access = before.access(id).cloned().ok_or_else(|| SqlError::internal("a schema has no owner"))?;
        // The next change writes the rights back, so the commit must fail if a GRANT or a REVOKE has changed them.
        self.change(CatalogChange::replace_access(id, access.clone(), access.clone()))?;
        self.change(CatalogChange::CreateSchema { name: new.to_owned(), id, access })?;
        for (member, _) in before.schema_members().filter(|(_, name)| name.schema == old) {
            self.lock(member, LockMode::Exclusive);
            if let Some(old) = self.catalog.get(member).cloned() {
                let mut moved = old.clone();
                let name = match &mut moved {
                    Relation::Table(it) => &mut Arc::make_mut(it).name,
                    Relation::View(it) => &mut Arc::make_mut(it).name,
                    Relation::Partition(it) => &mut Arc::make_mut(it).name,
                    Relation::Sequence(it) => &mut Arc::make_mut(it).name,
                };
                new.clone_into(&mut name.schema);
                self.change(CatalogChange::Replace { old, new: moved })?;
            } else if let Some(old) = before.routine(member).cloned() {
                crate::refusal::refuse(new.contains('.'), "a period in the name of a function")?;
                let mut moved = old.clone();
                new.clone_into(&mut Arc::make_mut(&mut moved).name.schema);
                self.change(CatalogChange::ReplaceRoutine { old, new: moved })?;
            } else if let Some(old) = before.user_type(member).cloned() {
                let mut moved = old.clone();
                new.clone_into(&mut Arc::make_mut(&mut moved).name.schema);
                self.change(CatalogChange::ReplaceType { old, new: moved })?;
            }
        }
        self.change(CatalogChange::DropSchema { name: old.to_owned(), database: before.stored_database() })?;
        Ok(self.defined("ALTER SCHEMA"))
    }
}
