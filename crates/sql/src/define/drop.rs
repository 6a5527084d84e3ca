//! DROP. A view is always dropped before what it reads, and a schema after all that is in it.

use std::collections::HashSet;

use model::catalog::{CatalogChange, no_such_schema};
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
        let (mut relations, mut schemas) = (Vec::new(), Vec::new());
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
                ObjectKind::Table | ObjectKind::View if let Some(relation) = self.find_relation(name)? => {
                    if relation.as_table().is_some() != (kind == ObjectKind::Table) {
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
        schemas.into_iter().try_for_each(|name| self.change(CatalogChange::DropSchema { name }))?;
        Ok(self.defined(match kind {
            ObjectKind::Table => "DROP TABLE",
            ObjectKind::View => "DROP VIEW",
            ObjectKind::Schema => "DROP SCHEMA",
        }))
    }

    pub(super) fn drop_relations(&mut self, mut pending: Vec<ObjectId>, cascade: bool) -> Result<()> {
        let named: HashSet<_> = pending.iter().copied().collect();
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
                    if self.catalog.get(id).is_some() {
                        self.change(CatalogChange::Drop(id))?;
                    }
                    pending.pop();
                }
            }
        }
        Ok(())
    }
}
