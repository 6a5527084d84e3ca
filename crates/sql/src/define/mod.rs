//! Statements that change the catalog.
//!
//! Each is bound to a list of [`CatalogChange`]s. They are tried on the binder's own copy of the catalog as they are
//! made, so a later part of a statement sees an earlier one, and a list that is returned is known to apply.

mod alter;
mod clone;
mod comment;
mod databases;
mod domains;
mod drop;
mod earlier_views;
mod external;
mod file_logs;
mod foreign_keys;
mod generated;
mod grants;
mod index;
pub(crate) mod inherited_keys;
mod keys;
mod materialized;
mod ownership;
mod partitions;
mod policies;
mod reject_log;
mod reshape;
mod resource_groups;
mod roles;
mod routine;
mod schemas;
mod sequence;
mod subscriptions;
mod table;
mod types;
mod view;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use model::catalog::{
    Access, CatalogChange, ObjectClass, Privileges, QualifiedName, Relation, Sequence, Table, TableColumn,
    no_such_schema,
};
use model::{LockMode, ObjectId, Result, RoleId, SqlError, SqlState};

use crate::binder::{Binder, is_reserved};
use crate::parameters::Parameters;
use crate::query::Rows;
use crate::{Environment, Statement, Vacancy, Write, WriteVerb};

/// The schemas that PostgreSQL always has, and that are not in the catalog.
const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "pg_toast"];

/// Binds a statement that may change the catalog.
///
/// It dereferences to its [`Binder`], which looks up names and binds the statement's queries and expressions. A
/// `Binder` has no way back, so binding a query cannot define anything.
pub(crate) struct Definer<'a> {
    pub binder: Binder<'a>,
    /// The changes so far, which the binder's catalog already shows.
    changes: Vec<CatalogChange>,
    /// The sequences that get new counters, which must go on from where the old ones stand.
    pub continued_sequences: Vec<Arc<Sequence>>,
    /// A table that is created ON COMMIT DROP.
    pub dropped_at_commit: Option<ObjectId>,
    pub vacancy: Option<Vacancy>,
}

impl<'a> Deref for Definer<'a> {
    type Target = Binder<'a>;

    fn deref(&self) -> &Binder<'a> {
        &self.binder
    }
}

impl<'a> DerefMut for Definer<'a> {
    fn deref_mut(&mut self) -> &mut Binder<'a> {
        &mut self.binder
    }
}

impl<'a> Definer<'a> {
    pub fn new(environment: &'a dyn Environment, parameters: Parameters<'a>) -> Self {
        let binder = Binder::new(environment, parameters);
        Self { binder, changes: Vec::new(), continued_sequences: Vec::new(), dropped_at_commit: None, vacancy: None }
    }

    fn change(&mut self, mut change: CatalogChange) -> Result<()> {
        match &change {
            CatalogChange::Replace { old, .. } => self.lock(old.id(), LockMode::Exclusive),
            CatalogChange::Drop(id) | CatalogChange::DropRoutine(id) | CatalogChange::DropType(id) => {
                self.lock(*id, LockMode::Exclusive)
            }
            CatalogChange::ReplaceType { old, .. } => self.lock(old.id, LockMode::Exclusive),
            CatalogChange::DropSchema { name, .. } if let Some(id) = self.catalog.schema_id(name) => {
                self.lock(id, LockMode::Exclusive);
            }
            _ => {}
        }
        // Whoever can add a name to a schema can hide a relation that is later on someone's search path.
        match &change {
            CatalogChange::Replace { old, new } if old.name() == new.name() => {}
            CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. } => self.require_may_name(new.name())?,
            _ => {}
        }
        // DROP SCHEMA must wait for this definition to commit, or it would not see what depends on the schema.
        match &change {
            CatalogChange::Create(new, _) | CatalogChange::Replace { new, .. } => {
                new.named_schemas().for_each(|schema| self.lock(schema, LockMode::Append));
                let kept = if let CatalogChange::Replace { old, .. } = &change {
                    old.used_types().collect()
                } else {
                    Vec::new()
                };
                new.used_types().filter(|ty| !kept.contains(ty)).for_each(|ty| self.lock_type_for_use(ty));
            }
            CatalogChange::CreateType(new, _) | CatalogChange::ReplaceType { new, .. } => {
                self.catalog
                    .schema_id(&new.name.schema)
                    .into_iter()
                    .for_each(|schema| self.lock(schema, LockMode::Append));
                new.base_types().for_each(|ty| self.lock_type_for_use(ty));
            }
            CatalogChange::CreateRoutine(new, _) | CatalogChange::ReplaceRoutine { new, .. }
                if let Some(schema) = self.catalog.schema_id(&new.name.schema) =>
            {
                self.lock(schema, LockMode::Append);
            }
            _ => {}
        }
        self.check_types_exist(&change)?;
        memory::checkpoint();
        self.catalog = self.catalog.with(std::slice::from_ref(&change))?;
        // The catalog's copy has its columns, so no view of the transaction needs a copy of its own.
        if let CatalogChange::Create(Relation::Partition(partition), _) = &mut change
            && let Some(with_columns) = self.catalog.partition(partition.id)
        {
            *partition = with_columns.clone();
        }
        self.changes.push(change);
        Ok(())
    }

    /// A column of the past may have a type that is gone. That is no conflict, and running the statement again cannot help.
    fn check_types_exist(&self, change: &CatalogChange) -> Result<()> {
        let CatalogChange::Create(new, _) = change else { return Ok(()) };
        let is_gone = |id| self.catalog.user_type(id).is_none();
        match new.columns().iter().find(|column| column.user_type().is_some_and(is_gone)) {
            None => Ok(()),
            Some(TableColumn { name, .. }) => {
                let message = format!("the type of column \"{name}\" has been dropped");
                Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)
                    .hint("Cast the column to text, and from there to a type that exists if need be."))
            }
        }
    }

    /// ALTER DOMAIN must wait for a new column of its domain to commit, or it would not check that column's values.
    fn lock_type_for_use(&mut self, ty: ObjectId) {
        let domains = Vec::from_iter(self.catalog.domains(Some(ty)).map(|(domain, _)| domain.id));
        domains.into_iter().chain([ty]).for_each(|id| self.lock(id, LockMode::Append));
    }

    /// Makes the changes of what would be a statement by itself a part of this one. It must have no rows to see to.
    fn include(&mut self, statement: Statement) -> Result<()> {
        self.changes = match statement {
            Statement::Define { changes, .. } => changes,
            Statement::Reshape(reshape) => reshape.changes,
            _ => return Err(SqlError::internal("a part of a statement is no definition")),
        };
        Ok(())
    }

    fn require_may_name(&self, name: &QualifiedName) -> Result<()> {
        if name.is_temporary() && self.environment.is_restricted() {
            return Err(SqlError::denied("cannot create temporary table within security-restricted operation"));
        }
        self.require_on_schema(self.user(), &name.schema, Privileges::CREATE)
    }

    fn create_relation(&mut self, relation: Relation) -> Result<()> {
        let schema = self.catalog.schema_id(&relation.name().schema);
        let access = self.catalog.access_of_new(ObjectClass::Relation, self.user(), schema);
        self.change(CatalogChange::Create(relation, access))
    }

    fn replace(&mut self, old: Relation, new: Relation) -> Result<()> {
        if old.as_table().is_some() && self.catalog.partition(old.id()).is_some() {
            return Err(SqlError::unsupported("altering a partition by itself").hint("Alter its table."));
        }
        let new = self.keeping_label(&old, new);
        self.change(CatalogChange::Replace { old, new })
    }

    fn defined(&mut self, tag: &'static str) -> Statement {
        Statement::Define { tag, changes: std::mem::take(&mut self.changes) }
    }

    /// A write that begins by making the changes so far, such as creating the table that it fills.
    pub fn write_after_changes(&mut self, verb: WriteVerb, table: Arc<Table>, count: Rows) -> Result<Statement> {
        let write = self.finish_write(verb, table, count, false)?;
        Ok(Statement::Write(Write { changes: std::mem::take(&mut self.changes), ..write }))
    }

    /// Has the statement begin by letting others add rows to a table that it would have locked exclusively. They may
    /// need its sequences for that, so it is not done if one of those must stand still.
    fn admit_appenders(&mut self, table: ObjectId) {
        if !self.continued_sequences.is_empty() {
            return;
        }
        let catalog = self.environment.catalog();
        self.locks.admit_appenders(|id| id == table || catalog.sequence(id).is_some());
    }

    fn fresh_object(&self) -> ObjectId {
        self.environment.fresh_object()
    }

    /// No history is kept of a temporary table's rows.
    fn fresh_storage_for(&self, table: &QualifiedName) -> model::StorageId {
        let id = self.environment.fresh_id();
        if table.is_temporary() { model::StorageId::temporary(id) } else { model::StorageId(id) }
    }

    /// Where a new relation goes. Creates the session's temporary schema if that is the place.
    fn place(&mut self, name: &[String], temporary: bool) -> Result<QualifiedName> {
        let ((schema, name), temp_schema) = (self.split_name(name)?, self.environment.temp_schema());
        let schema = match schema {
            Some(schema) if temporary && schema != temp_schema => {
                return Err(SqlError::new(
                    SqlState::INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema",
                ));
            }
            Some(schema) => schema,
            None if temporary => temp_schema.clone(),
            None => (self
                .search_path()
                .into_iter()
                .find(|schema| *schema == temp_schema || self.catalog.has_schema(schema)))
            .ok_or_else(|| SqlError::new(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in"))?,
        };
        let exists = SYSTEM_SCHEMAS.contains(&schema.as_str()) || self.catalog.has_schema(&schema);
        if schema != temp_schema && is_reserved(&schema) && exists {
            return Err(SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                format!("permission denied to create \"{schema}.{name}\""),
            ));
        }
        if schema == temp_schema {
            self.require(self.catalog.current_database(), Privileges::TEMPORARY)?;
        }
        self.require_on_schema(self.user(), &schema, Privileges::CREATE)?;
        if !self.catalog.has_schema(&schema) {
            if schema != temp_schema {
                return Err(no_such_schema(&schema));
            }
            let database = self.catalog.stored_database();
            let access = Access { database, ..Access::new(ObjectClass::Schema, RoleId::BOOTSTRAP) };
            self.change(CatalogChange::CreateSchema { name: temp_schema, id: self.fresh_object(), access })?;
        }
        Ok(QualifiedName { schema, name })
    }
}

/// A name made of others, such as `load_id_key`, with a number after it if need be. It fits PostgreSQL's 63 bytes.
fn derived_name(table: &str, columns: &[String], suffix: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let columns = columns.join("_");
    let candidate = |number: usize| {
        memory::checkpoint();
        let suffix = if number == 0 { suffix.to_owned() } else { format!("{suffix}{number}") };
        let room = expr::MAX_NAME_BYTES - suffix.len() - 1 - usize::from(!columns.is_empty());
        // As in PostgreSQL, the longer part is cut first.
        let columns = &columns[..columns.floor_char_boundary((room / 2).max(room.saturating_sub(table.len())))];
        let table = &table[..table.floor_char_boundary(room - columns.len())];
        [table, columns, &suffix].into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("_")
    };
    (0..).map(candidate).find(|name| !is_taken(name)).expect("numbers do not run out")
}
