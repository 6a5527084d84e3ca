//! DROP. The catalog works out what goes with an object, and a schema goes after all that is in it.

use std::collections::BTreeSet;
use std::sync::Arc;

use model::catalog::{CatalogChange, ForeignKey, Relation, Removal, Table, no_such_schema};
use model::{ObjectId, Result, SqlError, SqlState};

use crate::Statement;
use crate::define::Definer;
use crate::relation::wrong_kind;
use crate::syntax::{Name, ObjectKind};

impl Definer<'_> {
    pub fn drop_objects(
        &mut self,
        kind: ObjectKind,
        names: &[Name],
        if_exists: bool,
        cascade: bool,
    ) -> Result<Statement> {
        let mut relations = Vec::new();
        let mut schemas = Vec::new();
        for name in names {
            let spelling = name.join(".");
            match kind {
                ObjectKind::Schema if self.catalog.has_schema(&spelling) => {
                    self.require_owner(self.schema(&spelling)?)?;
                    let members = self.catalog.schema_members().filter(|(_, name)| cascade && name.schema == spelling);
                    relations.extend(members.map(|(id, _)| id));
                    schemas.push(spelling);
                }
                _ if kind != ObjectKind::Schema
                    && let Some(relation) = self.find_relation(name)? =>
                {
                    if relation.noun() != kind.noun() {
                        return Err(wrong_kind(relation.name(), kind.noun()));
                    }
                    self.require_may_drop(relation.id())?;
                    relations.push(relation.id());
                }
                _ => {
                    let message = format!("{} \"{}\" does not exist", kind.noun(), name[name.len() - 1]);
                    match kind {
                        _ if if_exists => self.notice(SqlState::SUCCESSFUL_COMPLETION, format!("{message}, skipping")),
                        ObjectKind::Schema => return Err(no_such_schema(&spelling)),
                        _ if let [schema, _] = name.as_slice()
                            && !["pg_temp", "pg_catalog", "information_schema"].contains(&schema.as_str())
                            && !self.catalog.has_schema(schema) =>
                        {
                            return Err(no_such_schema(schema));
                        }
                        _ => return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message)),
                    }
                }
            }
        }
        self.drop_relations(relations, cascade)?;
        schemas.dedup();
        self.drop_schemas(schemas, cascade)?;
        Ok(self.defined(match kind {
            ObjectKind::Table => "DROP TABLE",
            ObjectKind::View => "DROP VIEW",
            ObjectKind::MaterializedView => "DROP MATERIALIZED VIEW",
            ObjectKind::Sequence => "DROP SEQUENCE",
            ObjectKind::Schema => "DROP SCHEMA",
        }))
    }

    /// Drops schemas that are empty by now. A view depends on a schema that it names as a `regnamespace`.
    pub(super) fn drop_schemas(&mut self, names: Vec<String>, cascade: bool) -> Result<()> {
        self.drop_relations(names.iter().filter_map(|name| self.catalog.schema_id(name)).collect(), cascade)?;
        let database = self.catalog.stored_database();
        names.into_iter().try_for_each(|name| self.change(CatalogChange::DropSchema { name, database }))
    }

    pub(super) fn cascade_to(&mut self, dependent: &str, cascade: bool) -> Result<()> {
        if !cascade {
            let message = "cannot drop desired object(s) because other objects depend on them";
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .detail(format!("{dependent} depends on them"))
                .hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        self.notice(SqlState::SUCCESSFUL_COMPLETION, format!("drop cascades to {dependent}"));
        Ok(())
    }

    /// The same, with the object that it depends on.
    pub(super) fn cascade_from(&mut self, cause: ObjectId, dependent: &str, cascade: bool) -> Result<()> {
        if !cascade {
            let cause = self.catalog.describe(cause);
            let message = format!("cannot drop {cause} because other objects depend on it");
            return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .detail(format!("{dependent} depends on {cause}"))
                .hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        self.cascade_to(dependent, cascade)
    }

    /// Drops relations, routines or types, and whatever depends on them.
    pub(super) fn drop_relations(&mut self, named: Vec<ObjectId>, cascade: bool) -> Result<()> {
        let mut removal = self.catalog.removal(named.iter().copied());
        let may_be_needed =
            |id: &ObjectId| self.catalog.user_type(*id).is_some() || self.catalog.routine(*id).is_some();
        if removal.gone.iter().any(may_be_needed) {
            while self.drop_column_that_needs(&removal.gone, cascade)? {}
            removal = self.catalog.removal(named);
        }
        let Removal { changes, casualties, gone } = removal;
        self.check_logs_go_with_tables(&gone, "drop")?;
        for (dependent, cause) in casualties {
            self.cascade_from(cause, &dependent, cascade)?;
        }
        // As in PostgreSQL, an enforced foreign key depends on each partition of the table that it refers to.
        let enforced = self.catalog.tables().flat_map(|table| &table.foreign_keys).filter(|it| it.is_enforced);
        let mut shrunk: BTreeSet<_> = enforced.map(|foreign| foreign.table).collect();
        shrunk.retain(|table| self.catalog.descendants(*table).iter().any(|id| gone.contains(id)));
        changes.into_iter().try_for_each(|change| self.change(change))?;
        let loses_rows = |it: &ForeignKey| gone.contains(&it.table) || it.is_enforced && shrunk.contains(&it.table);
        self.drop_foreign_keys(loses_rows, None, cascade)?;
        self.disown_sequences(&gone)
    }

    /// Drops the chosen foreign keys of all tables but one.
    pub(super) fn drop_foreign_keys(
        &mut self,
        is_chosen: impl Fn(&ForeignKey) -> bool,
        except: Option<ObjectId>,
        cascade: bool,
    ) -> Result<()> {
        let has_some = |table: &&Arc<Table>| Some(table.id) != except && table.foreign_keys.iter().any(&is_chosen);
        for old in self.catalog.tables().filter(has_some).cloned().collect::<Vec<_>>() {
            self.cascade_to(&format!("a foreign key of table {}", old.name.name), cascade)?;
            let mut new = Table::clone(&old);
            new.foreign_keys.retain(|foreign| !is_chosen(foreign));
            self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))?;
        }
        Ok(())
    }

    fn disown_sequences(&mut self, dropped: &BTreeSet<ObjectId>) -> Result<()> {
        let owns_some = |table: &&Arc<Table>| table.sequences.iter().any(|owned| dropped.contains(&owned.sequence));
        for old in self.catalog.tables().filter(owns_some).cloned().collect::<Vec<_>>() {
            let mut new = Table::clone(&old);
            if new.sequences.extract_if(.., |owned| dropped.contains(&owned.sequence)).any(|it| it.identity.is_some()) {
                let message =
                    format!("cannot drop a sequence that an identity column of table {} requires", old.name.name);
                return Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message));
            }
            self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))?;
        }
        Ok(())
    }
}
