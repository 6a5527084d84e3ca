//! Databases, which divide the catalog's names and share its roles.
//!
//! There is one catalog, and an id is unique in all of it, so storage, locks, commits and the archive know nothing of
//! databases. An object's [`Access`] says which one it is in. A session is given the catalog [`within`](Catalog::within) its
//! database, which neither lists nor finds the objects of any other, by name or by id.
//!
//! Invariant: a change applies alike to the whole catalog and to any such view of it.

use std::sync::{Arc, OnceLock};

use imbl::OrdMap;

use super::{Access, Catalog, CatalogChange, ObjectClass, QualifiedName};
use crate::{Collation, ObjectId, Result, SqlError, SqlState};

/// The database that a cluster starts with. It cannot be dropped or renamed.
pub const DATABASE: ObjectId = ObjectId(5);
pub const DATABASE_NAME: &str = "ledgerline";
/// Where `createdb` and `pg_dumpall` connect. It is not listed, and is always empty.
pub const TEMPLATE: ObjectId = ObjectId(1);
pub const TEMPLATE_NAME: &str = "template1";

#[derive(Clone, Debug, PartialEq)]
pub struct Database {
    pub id: ObjectId,
    pub name: String,
    /// What its sessions start with, by lower-case name.
    pub settings: Vec<(String, String)>,
    /// The collation of its texts, which can change only while it is empty. `None` is "C", which all had before cluster version 6.
    pub locale: Option<Collation>,
}

impl Database {
    /// That of a new database, unless another is asked for.
    pub const NEW_LOCALE: Collation = Collation::CUtf8;

    pub fn locale(&self) -> Collation {
        self.locale.unwrap_or(Collation::C)
    }

    /// What `lc_collate` and `lc_ctype` show. As in PostgreSQL, they say nothing of an ICU locale.
    pub fn libc_locale(&self) -> &'static str {
        if self.locale().knows_unicode() { "C.utf8" } else { "C" }
    }
}

/// The names in a database other than the first.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Namespace {
    pub schemas: OrdMap<String, ObjectId>,
    pub names: OrdMap<QualifiedName, ObjectId>,
}

/// It is stored only once it has been altered.
fn first_database<'a>() -> &'a Arc<Database> {
    static FIRST: OnceLock<Arc<Database>> = OnceLock::new();
    FIRST.get_or_init(|| {
        Arc::new(Database { id: DATABASE, name: DATABASE_NAME.to_owned(), settings: Vec::new(), locale: None })
    })
}

impl Catalog {
    /// That of a cluster before its first commit, whose first database has this locale.
    pub fn founded_with(locale: Collation) -> Catalog {
        let mut catalog = Catalog::default();
        if locale != first_database().locale() {
            catalog
                .databases
                .insert(DATABASE, Arc::new(Database { locale: Some(locale), ..Database::clone(first_database()) }));
        }
        catalog
    }

    /// The same, for a cluster that all these changes have brought to `latest`.
    pub fn before_first<'c>(mut changes: impl Iterator<Item = &'c CatalogChange>, latest: &Catalog) -> Catalog {
        let first_locale = changes.find_map(|change| match change {
            CatalogChange::ReplaceDatabase { old, .. } if old.id == DATABASE => Some(old.locale()),
            _ => None,
        });
        Catalog::founded_with(first_locale.unwrap_or(latest.of_all_databases().locale()))
    }

    /// What [`Collation::Default`] stands for in the current database.
    pub fn locale(&self) -> Collation {
        self.database(self.current_database()).map_or(Collation::C, |database| database.locale())
    }

    /// The same catalog, as a session of this database sees it.
    #[must_use]
    pub fn within(&self, database: ObjectId) -> Catalog {
        Catalog { scope: Some(database), ..self.clone() }
    }

    pub fn within_named(&self, database: &str) -> Result<Catalog> {
        Ok(self.within(self.database_named(database)?.id))
    }

    /// It lists the objects of all databases, and looks names up in the first.
    #[must_use]
    pub fn of_all_databases(&self) -> Catalog {
        Catalog { scope: None, ..self.clone() }
    }

    /// The database in which names are looked up.
    pub fn current_database(&self) -> ObjectId {
        self.scope.unwrap_or(DATABASE)
    }

    /// The same, as it is stored: the first database is left unsaid.
    pub fn stored_database(&self) -> Option<ObjectId> {
        self.scope.filter(|id| *id != DATABASE)
    }

    pub fn databases(&self) -> impl Iterator<Item = &Arc<Database>> {
        (!self.databases.contains_key(&DATABASE)).then(first_database).into_iter().chain(self.databases.values())
    }

    pub fn database(&self, id: ObjectId) -> Option<&Arc<Database>> {
        self.databases.get(&id).or_else(|| (id == DATABASE).then(first_database))
    }

    pub fn database_named(&self, name: &str) -> Result<&Arc<Database>> {
        let missing = || SqlError::new(SqlState::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist"));
        self.databases().find(|database| database.name == name).ok_or_else(missing)
    }

    /// Whether the object is not hidden in another database.
    pub fn shows(&self, object: ObjectId) -> bool {
        let shows_all = self.scope.is_none_or(|scope| scope == DATABASE && self.namespaces.is_empty());
        shows_all || self.access(object).is_some_and(|access| self.shows_under(access))
    }

    /// Whether an object with this access is seen from here. Databases themselves are seen from everywhere.
    pub fn shows_under(&self, access: &Access) -> bool {
        self.scope.is_none() || access.class == ObjectClass::Database || access.database == self.stored_database()
    }

    pub(super) fn database_of(&self, object: ObjectId) -> Option<ObjectId> {
        self.access(object)?.database
    }

    /// The schema of a relation, in whichever database that is.
    pub fn schema_holding(&self, relation: ObjectId) -> Option<ObjectId> {
        self.schema_in(self.database_of(relation), &self.get(relation)?.name().schema)
    }

    /// The name of a schema, in whichever database that is.
    pub fn schema_name(&self, schema: ObjectId) -> Option<&str> {
        let database = self.access(schema)?.database;
        let schemas = if let Some(id) = database { &self.namespaces.get(&id)?.schemas } else { &self.schemas };
        schemas.iter().find(|(_, id)| **id == schema).map(|(name, _)| name.as_str())
    }

    /// A name that was given within `schema`, as it reads here. It follows a rename of that schema, unless that is gone.
    pub fn name_within(&self, schema: Option<ObjectId>, name: &QualifiedName) -> QualifiedName {
        let is_renamed = |id: &ObjectId| self.schema_id(&name.schema) != Some(*id);
        let renamed = schema.filter(is_renamed).and_then(|id| self.schema_name(id));
        QualifiedName { schema: renamed.unwrap_or(&name.schema).to_owned(), name: name.name.clone() }
    }

    /// The same for a name of the catalog of another commit.
    pub fn name_from(&self, other: &Catalog, name: &QualifiedName) -> QualifiedName {
        self.name_within(other.schema_id(&name.schema), name)
    }

    pub(super) fn schema_in(&self, database: Option<ObjectId>, name: &str) -> Option<ObjectId> {
        let schemas = if let Some(id) = database { &self.namespaces.get(&id)?.schemas } else { &self.schemas };
        schemas.get(name).copied()
    }

    /// The relation that has this name, or has an index of this name.
    pub(super) fn bearer_of(&self, name: &QualifiedName) -> Option<ObjectId> {
        let names = if let Some(id) = self.stored_database() { &self.namespaces.get(&id)?.names } else { &self.names };
        names.get(name).copied()
    }

    pub(super) fn schemas_mut(&mut self, database: Option<ObjectId>) -> Result<&mut OrdMap<String, ObjectId>> {
        let Some(id) = database else { return Ok(&mut self.schemas) };
        Ok(&mut self.namespaces.get_mut(&id).ok_or_else(database_changed_meanwhile)?.schemas)
    }

    pub(super) fn names_mut(&mut self, database: Option<ObjectId>) -> Result<&mut OrdMap<QualifiedName, ObjectId>> {
        let Some(id) = database else { return Ok(&mut self.names) };
        Ok(&mut self.namespaces.get_mut(&id).ok_or_else(database_changed_meanwhile)?.names)
    }

    pub(super) fn create_database(&mut self, database: &Arc<Database>, access: &Access) -> Result<()> {
        self.namespaces.insert(database.id, Namespace::default());
        self.put_database(database).and(self.set_access(database.id, access))
    }

    pub(super) fn replace_database(&mut self, old: &Arc<Database>, new: &Arc<Database>) -> Result<()> {
        if self.database(old.id) == Some(old) { self.put_database(new) } else { Err(database_changed_meanwhile()) }
    }

    fn put_database(&mut self, database: &Arc<Database>) -> Result<()> {
        let name = database.name.as_str();
        if [TEMPLATE_NAME, "template0"].contains(&name)
            || self.database_named(name).is_ok_and(|it| it.id != database.id)
        {
            return Err(SqlError::new(SqlState::DUPLICATE_DATABASE, format!("database \"{name}\" already exists")));
        }
        self.databases.insert(database.id, database.clone());
        Ok(())
    }

    /// Its schemas have been dropped already, unless another transaction has made one since.
    pub(super) fn drop_database(&mut self, id: ObjectId) -> Result<()> {
        self.check_has_no_subscription(id)?;
        self.namespaces.remove(&id).filter(|it| it.schemas.is_empty()).ok_or_else(database_changed_meanwhile)?;
        self.databases.remove(&id);
        self.access.remove(&id);
        self.forget_orphaned_comments(id);
        self.defaults = self.defaults.clone().into_iter().filter(|(scope, _)| scope.database != Some(id)).collect();
        Ok(())
    }
}

pub(super) fn database_changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a database was changed by another transaction")
        .hint("Run the transaction again.")
}
