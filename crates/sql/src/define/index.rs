//! CREATE INDEX, DROP INDEX and CLUSTER.
//!
//! An index is a promise that the table's files have Bloom filters on its columns. New files get them at once, and
//! compaction rewrites the old ones. It changes no answer, so nothing waits for that. One index of a table may also
//! declare the order in which compaction keeps its rows.

use std::sync::Arc;

use model::catalog::{Index, Privileges, QualifiedName, Relation, Table};
use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState};

use crate::Statement;
use crate::binder::Binder;
use crate::column_names::column_position;
use crate::syntax::Name;

/// Leaves room for `_idx` and a number within PostgreSQL's 63 bytes.
const MOST_STEM_BYTES: usize = 55;

impl Binder<'_> {
    pub fn create_index(
        &mut self,
        name: Option<&str>,
        if_not_exists: bool,
        table: &[String],
        columns: &[String],
    ) -> Result<Statement> {
        let old = self.table(table)?;
        self.require_owner(old.id)?;
        let number = |name: &String| Ok(old.columns[column_position(&old, name)?].number);
        let numbers = columns.iter().map(number).collect::<Result<_>>()?;
        if self.catalog.partition(old.id).is_some() {
            self.notice(
                SqlState::SUCCESSFUL_COMPLETION,
                "a partition has the indexes of its table, skipping".to_owned(),
            );
            return Ok(self.defined("CREATE INDEX"));
        }
        if !version::allows(FormatVersion::V2) {
            self.notice(SqlState::SUCCESSFUL_COMPLETION, "indexes need cluster version 2, skipping".to_owned());
            return Ok(self.defined("CREATE INDEX"));
        }
        self.require_on_schema(self.user(), &old.name.schema, Privileges::CREATE)?;
        let is_taken = |name: &str| self.catalog.is_name_taken(&old.name.sibling(name));
        let name = match name {
            Some(name) if if_not_exists && is_taken(name) => {
                self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists, skipping"));
                return Ok(self.defined("CREATE INDEX"));
            }
            Some(name) => name.to_owned(),
            None => {
                let stem = format!("{}_{}", old.name.name, columns.join("_"));
                let stem = format!("{}_idx", &stem[..stem.floor_char_boundary(MOST_STEM_BYTES)]);
                let mut numbered = [stem.clone()].into_iter().chain((1..).map(|number| format!("{stem}{number}")));
                numbered.find(|name| !is_taken(name)).expect("numbers do not run out")
            }
        };
        let mut new = Table::clone(&old);
        new.indexes.push(Index { id: self.fresh_object(), name, columns: numbers, is_clustered: false });
        self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))?;
        Ok(self.defined("CREATE INDEX"))
    }

    pub fn cluster(&mut self, table: Option<&[String]>, index: Option<&str>) -> Result<Statement> {
        let Some(table) = table else {
            let is_due =
                |table: &&Arc<Table>| !table.clustering_key().is_empty() && self.catalog.owns(self.user(), table.id);
            let tables = self.catalog.tables().filter(is_due).cloned().collect();
            return Ok(Statement::Cluster { tables, changes: Vec::new() });
        };
        let old = self.table(table)?;
        self.require_owner(old.id)?;
        let mut new = Table::clone(&old);
        if index.is_some() {
            self.cluster_on(&mut new, index)?;
        } else if old.clustering_key().is_empty() {
            let message = format!("there is no previously clustered index for table \"{}\"", old.name.name);
            return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message));
        }
        let new = Arc::new(new);
        if new != old {
            self.replace(Relation::Table(old), Relation::Table(new.clone()))?;
        }
        Ok(Statement::Cluster { tables: vec![new], changes: std::mem::take(&mut self.changes) })
    }

    /// Makes the named index the table's only clustered one.
    pub(super) fn cluster_on(&self, table: &mut Table, name: Option<&str>) -> Result<()> {
        table.indexes.iter_mut().for_each(|index| index.is_clustered = Some(&*index.name) == name);
        let Some(name) = name.filter(|_| table.clustering_key().is_empty()) else { return Ok(()) };
        let table_name = &table.name.name;
        Err(if self.catalog.is_name_taken(&table.name.sibling(name)) {
            SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not an index for table \"{table_name}\""))
        } else {
            let message = format!("index \"{name}\" for table \"{table_name}\" does not exist");
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        })
    }

    /// The files keep their filters until they are next rewritten.
    pub fn drop_indexes(&mut self, names: &[Name], if_exists: bool) -> Result<Statement> {
        for name in names {
            let found: Option<QualifiedName> = self.candidates(name)?.find(|name| self.catalog.is_name_taken(name));
            let Some(found) = found else {
                let message = format!("index \"{}\" does not exist", name[name.len() - 1]);
                self.skip_or_fail(if_exists, SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
                continue;
            };
            let other_kind =
                || SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not an index", found.name));
            let old = self.catalog.table_of_index(&found).ok_or_else(other_kind)?.clone();
            let mut new = Table::clone(&old);
            new.indexes.retain(|index| index.name != found.name);
            let old = Relation::Table(old);
            self.require_may_drop(&old)?;
            self.replace(old, Relation::Table(Arc::new(new)))?;
        }
        Ok(self.defined("DROP INDEX"))
    }
}
