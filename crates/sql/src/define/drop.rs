//! DROP. A view is always dropped before what it reads, and a schema after all that is in it.

use std::collections::HashSet;
use std::sync::Arc;

use model::catalog::{CatalogChange, Definition, ForeignKey, Relation, Table, no_such_schema};
use model::{ObjectId, Result, SqlError, SqlState};

use crate::Statement;
use crate::binder::Binder;
use crate::relation::wrong_kind;
use crate::syntax::{Name, ObjectKind};

impl Binder<'_> {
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
                    let members =
                        self.catalog.relations().filter(|relation| cascade && relation.name().schema == spelling);
                    relations.extend(members.map(|relation| relation.id()));
                    schemas.push(spelling);
                }
                _ if kind != ObjectKind::Schema
                    && let Some(relation) = self.find_relation(name)? =>
                {
                    if relation.noun() != kind.noun() {
                        return Err(wrong_kind(relation.name(), kind.noun()));
                    }
                    self.require_may_drop(&relation)?;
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
            ObjectKind::Sequence => "DROP SEQUENCE",
            ObjectKind::Schema => "DROP SCHEMA",
        }))
    }

    /// Drops schemas that are empty by now. A view depends on a schema that it names as a `regnamespace`.
    pub(super) fn drop_schemas(&mut self, names: Vec<String>, cascade: bool) -> Result<()> {
        let dropped: HashSet<_> = names.iter().filter_map(|name| self.catalog.schema_id(name)).collect();
        if dropped.is_empty() {
            return Ok(());
        }
        names.into_iter().try_for_each(|name| self.change(CatalogChange::DropSchema { name }))?;
        let depends = |relation: &&Relation| matches!(relation, Relation::View(view) if view.query.schemas().any(|id| dropped.contains(&id)));
        let views: Vec<_> = self.catalog.relations().filter(depends).cloned().collect();
        for view in &views {
            self.cascade_to(&format!("view {}", view.name().name), cascade)?;
        }
        self.drop_relations(views.iter().map(Relation::id).collect(), cascade)?;
        self.drop_expressions_naming(&dropped, cascade)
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

    pub(super) fn drop_relations(&mut self, mut pending: Vec<ObjectId>, cascade: bool) -> Result<()> {
        let named: HashSet<_> = pending.iter().copied().collect();
        // A partition goes with whatever it is in.
        let goes_with_another = |id: ObjectId| {
            self.catalog.partition(id).is_some_and(|partition| named.contains(&partition.table))
                || self.catalog.ancestors(id).iter().any(|ancestor| named.contains(ancestor))
        };
        pending.retain(|id| !goes_with_another(*id));
        let mut dropped = HashSet::new();
        while let Some(&id) = pending.last() {
            let dependent = self.catalog.dependents(id).find(|view| cascade || named.contains(&view.id())).cloned();
            match dependent {
                Some(view) => {
                    if !named.contains(&view.id()) {
                        self.notice(
                            SqlState::SUCCESSFUL_COMPLETION,
                            format!("drop cascades to view {}", view.name().name),
                        );
                    }
                    // Two transactions, each replacing one view, can commit a cycle between them.
                    if pending.len() > 2 * self.catalog.relations().count() + named.len() {
                        return Err(SqlError::new(
                            SqlState::INVALID_OBJECT_DEFINITION,
                            "views depend on each other in a cycle",
                        ));
                    }
                    pending.push(view.id());
                }
                None => {
                    pending.pop();
                    if let Some(relation) = self.catalog.get(id) {
                        pending.extend(relation.owned_sequences().iter().map(|owned| owned.sequence));
                        dropped.extend(self.catalog.descendants(id));
                        self.change(CatalogChange::Drop(id))?;
                        dropped.insert(id);
                    }
                }
            }
        }
        self.drop_expressions_naming(&dropped, cascade)?;
        self.drop_foreign_keys(|foreign| dropped.contains(&foreign.table), None, cascade)?;
        self.disown_sequences(&dropped)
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

    fn disown_sequences(&mut self, dropped: &HashSet<ObjectId>) -> Result<()> {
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

    /// A default or a check depends on a relation or schema that it names as a `regclass` or `regnamespace`.
    fn drop_expressions_naming(&mut self, dropped: &HashSet<ObjectId>, cascade: bool) -> Result<()> {
        let depends = |definition: &Definition| {
            definition.relations().chain(definition.schemas()).any(|id| dropped.contains(&id))
        };
        let has_dependents = |table: &&Arc<Table>| {
            let defaults = table.columns.iter().flat_map(|column| &column.default);
            defaults.chain(table.checks.iter().map(|check| &check.condition)).any(depends)
        };
        for old in self.catalog.tables().filter(has_dependents).cloned().collect::<Vec<_>>() {
            self.cascade_to(&format!("a default or check of table {}", old.name.name), cascade)?;
            let mut new = Table::clone(&old);
            new.checks.retain(|check| !depends(&check.condition));
            for column in &mut new.columns {
                column.default.take_if(|default| depends(default));
            }
            self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))?;
        }
        Ok(())
    }
}
