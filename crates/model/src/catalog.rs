//! Schemas, tables and views, as of one commit.
//!
//! A [`Catalog`] is a persistent structure: cloning is free, so each snapshot keeps the version that it began
//! with, and a transaction lays its own uncommitted changes over a clone.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{ColumnNumber, ObjectId, Result, SqlError, SqlState, StorageId, Type, Value};

pub const DEFAULT_SCHEMA: &str = "public";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: ObjectId,
    pub name: QualifiedName,
    pub storage: StorageId,
    pub columns: Vec<TableColumn>,
    /// The number that the next added column gets.
    pub next_column: ColumnNumber,
    pub distribution: Distribution,
    pub checks: Vec<CheckConstraint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableColumn {
    pub number: ColumnNumber,
    pub name: String,
    pub ty: Type,
    /// For a `time(p)` or `timestamp(p)`: the digits of a second that values are rounded to, if fewer than all six.
    pub second_digits: Option<u8>,
    pub not_null: bool,
    /// SQL text, bound again by each INSERT.
    pub default: Option<String>,
    /// What rows written before the column was added read as.
    pub missing: Value,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckConstraint {
    pub name: String,
    pub sql: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Distribution {
    Hashed(Vec<ColumnNumber>),
    Replicated,
    Random,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub id: ObjectId,
    pub name: QualifiedName,
    pub column_names: Vec<String>,
    /// The query, bound again at each use.
    pub sql: String,
    /// The relations that the query names, as it spells them. They keep this meaning through renames.
    pub references: Vec<ViewReference>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewReference {
    pub spelling: Vec<String>,
    pub relation: ObjectId,
    /// A table's columns as they were, so that `*` and old names keep their meaning through ALTER TABLE.
    pub columns: Vec<(ColumnNumber, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QualifiedName {
    pub schema: String,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    Table(Arc<Table>),
    View(Arc<View>),
}

impl Relation {
    pub fn id(&self) -> ObjectId {
        match self {
            Relation::Table(table) => table.id,
            Relation::View(view) => view.id,
        }
    }

    pub fn name(&self) -> &QualifiedName {
        match self {
            Relation::Table(table) => &table.name,
            Relation::View(view) => &view.name,
        }
    }

    pub fn as_table(&self) -> Option<&Arc<Table>> {
        if let Relation::Table(table) = self { Some(table) } else { None }
    }

    fn references(&self) -> impl Iterator<Item = ObjectId> {
        let references = if let Relation::View(view) = self { view.references.as_slice() } else { &[] };
        references.iter().map(|reference| reference.relation)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogChange {
    CreateSchema {
        name: String,
        id: ObjectId,
    },
    DropSchema {
        name: String,
    },
    Create(Relation),
    /// Applies only while the relation is still `old`, so one ALTER never silently undoes another.
    Replace {
        old: Relation,
        new: Relation,
    },
    Drop(ObjectId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    schemas: OrdMap<String, ObjectId>,
    relations: OrdMap<ObjectId, Relation>,
    names: OrdMap<QualifiedName, ObjectId>,
}

impl Default for Catalog {
    fn default() -> Self {
        // PostgreSQL's own id for it.
        let schemas = OrdMap::unit(DEFAULT_SCHEMA.to_owned(), ObjectId(2200));
        Self { schemas, relations: OrdMap::new(), names: OrdMap::new() }
    }
}

impl Catalog {
    pub fn has_schema(&self, name: &str) -> bool {
        self.schemas.contains_key(name)
    }

    pub fn schemas(&self) -> impl Iterator<Item = (&str, ObjectId)> {
        self.schemas.iter().map(|(name, id)| (name.as_str(), *id))
    }

    pub fn get(&self, id: ObjectId) -> Option<&Relation> {
        self.relations.get(&id)
    }

    pub fn find(&self, name: &QualifiedName) -> Option<&Relation> {
        self.get(*self.names.get(name)?)
    }

    pub fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.values()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.relations().filter_map(Relation::as_table)
    }

    /// The views that name this relation.
    pub fn dependents(&self, id: ObjectId) -> impl Iterator<Item = &Relation> {
        self.relations().filter(move |relation| relation.references().any(|referenced| referenced == id))
    }

    /// The catalog after all of these changes, or why one of them cannot apply.
    pub fn with(&self, changes: &[CatalogChange]) -> Result<Catalog> {
        let mut next = self.clone();
        changes.iter().try_for_each(|change| next.apply(change))?;
        Ok(next)
    }

    fn apply(&mut self, change: &CatalogChange) -> Result<()> {
        match change {
            CatalogChange::CreateSchema { name, id } => match self.schemas.insert(name.clone(), *id) {
                Some(_) => Err(SqlError::new(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists"))),
                None => Ok(()),
            },
            CatalogChange::DropSchema { name } => {
                self.schemas.remove(name).ok_or_else(|| no_such_schema(name))?;
                let member = self.relations().find(|relation| relation.name().schema == *name);
                member.map_or(Ok(()), |member| Err(still_needed(&format!("schema {name}"), member)))
            }
            CatalogChange::Create(relation) => self.insert(relation),
            CatalogChange::Replace { old, new } if self.remove(old.id())? == *old => self.insert(new),
            CatalogChange::Replace { .. } => Err(changed_meanwhile()),
            CatalogChange::Drop(id) => {
                let dropped = self.remove(*id)?;
                let kind = if dropped.as_table().is_some() { "table" } else { "view" };
                let dependent = self.dependents(*id).next();
                dependent.map_or(Ok(()), |view| Err(still_needed(&format!("{kind} {}", dropped.name().name), view)))
            }
        }
    }

    fn insert(&mut self, relation: &Relation) -> Result<()> {
        let name = relation.name();
        if !self.has_schema(&name.schema) {
            return Err(no_such_schema(&name.schema));
        }
        if self.names.insert(name.clone(), relation.id()).is_some() {
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists", name.name)));
        }
        if relation.references().any(|id| self.get(id).is_none()) {
            return Err(changed_meanwhile());
        }
        self.relations.insert(relation.id(), relation.clone());
        Ok(())
    }

    fn remove(&mut self, id: ObjectId) -> Result<Relation> {
        let relation = self.relations.remove(&id).ok_or_else(changed_meanwhile)?;
        self.names.remove(relation.name());
        Ok(relation)
    }
}

pub fn no_such_schema(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

pub fn changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a relation was altered or dropped by another transaction")
        .hint("Run the transaction again.")
}

fn still_needed(object: &str, by: &Relation) -> SqlError {
    let message = format!("cannot drop {object} because other objects depend on it");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .detail(format!("{} depends on {object}", by.name().name))
        .hint("Use DROP ... CASCADE to drop the dependent objects too.")
}
