//! Materialized views.
//!
//! One is a table that keeps its query. REFRESH fills new storages and then commits a change to the catalog, as
//! TRUNCATE and INSERT in one transaction would. Readers never wait for it, so CONCURRENTLY changes nothing.

use std::sync::Arc;

use model::catalog::{Distribution, Materialized, Relation, Table, View, changed_meanwhile};
use model::{LockMode, ObjectId, Result, SqlError, SqlState};

use super::table::plain_column;
use crate::define::Definer;
use crate::refusal::refuse;
use crate::relation::wrong_kind;
use crate::scope::Field;
use crate::syntax::{CreateTable, TableContent, TableElement, syntax_error};
use crate::{Statement, WriteVerb};

impl Definer<'_> {
    pub fn create_materialized_view(&mut self, create: &CreateTable) -> Result<Statement> {
        const TAG: &str = "CREATE MATERIALIZED VIEW";
        let TableContent::Query { column_names, query, with_data } = &create.content else {
            return Err(SqlError::internal("a materialized view has no query"));
        };
        let name = self.place(&create.name, false)?;
        if create.if_not_exists && self.catalog.is_name_taken(&name) {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists, skipping", name.name));
            return Ok(self.defined(TAG));
        }
        self.modifiers.make_a_table = *with_data;
        let (query, mut binder, mut fields) = self.define_query(query, column_names, None)?;
        self.modifiers.make_a_table = false;
        // REFRESH casts to the columns' types, so a branch may give its modifier only if no other can ever be taken.
        let is_view = |id| matches!(self.catalog.get(id), Some(Relation::View(_)));
        let may_change =
            binder.modifiers.follows_settings || query.routines().next().is_some() || query.relations().any(is_view);
        if *with_data && !may_change {
            binder.fold_modifiers(fields.iter().map(|field| field.column));
        }
        if column_names.len() > fields.len() {
            return Err(syntax_error("too many column names were specified"));
        }
        fields.iter_mut().zip(column_names).for_each(|(field, name)| field.name.clone_from(name));
        let is_temporary = |id| self.catalog.get(id).is_some_and(|relation| relation.name().is_temporary());
        let is_temporary = create.temporary || name.is_temporary() || query.relations().any(is_temporary);
        refuse(is_temporary || create.unlogged, "a materialized view that is or reads a temporary or unlogged table")?;

        let column = |field: &Field| {
            let plan::Modifier { ty, second_digits, .. } = binder.columns.declared_type(field.column);
            TableElement::Column(plain_column(
                field.name.clone(),
                ty,
                second_digits,
                binder.collation_of_output(field.column),
            ))
        };
        let materialized = Some(Materialized { query, is_populated: *with_data });
        let table =
            Table { materialized, ..self.table_from_elements(name, &fields.iter().map(column).collect::<Vec<_>>())? };
        let table = self.create(table, create.distribution.as_ref(), Distribution::Random)?;
        if *with_data { self.fill(table, WriteVerb::CreateTableAs) } else { Ok(self.defined(TAG)) }
    }

    pub fn refresh(&mut self, name: &[String], with_data: bool) -> Result<Statement> {
        let old = self.table(name).map_err(|error| match error.state {
            SqlState::WRONG_OBJECT_TYPE => SqlError::unsupported("REFRESH of a view"),
            _ => error,
        })?;
        self.require_owner(old.id)?;
        match self.catalog.access(old.id).map(|access| access.owner) {
            Some(owner) if with_data && old.materialized.is_some() => {
                // The owner cannot change under this lock.
                self.lock(old.id, LockMode::Exclusive);
                Ok(Statement::Refresh { view: old.id, owner })
            }
            _ => self.refill(old, with_data),
        }
    }

    /// The session has become the view's owner.
    pub fn refill_by_id(&mut self, view: ObjectId) -> Result<Statement> {
        let old = self.catalog.get(view).and_then(Relation::as_table).cloned();
        self.refill(old.filter(|_| self.is_owned_by(view, &[self.user()])).ok_or_else(changed_meanwhile)?, true)
    }

    fn refill(&mut self, old: Arc<Table>, with_data: bool) -> Result<Statement> {
        let mut new = self.emptied(&old);
        super::reshape::end_move(&mut new);
        new.materialized.as_mut().ok_or_else(|| SqlError::unsupported("REFRESH of a table"))?.is_populated = with_data;
        let new = Arc::new(new);
        let before = self.catalog.clone();
        self.replace(Relation::Table(old), Relation::Table(new.clone()))?;
        // A function in the query may read the view itself, and must find the old rows.
        self.catalog = before;
        if with_data { self.fill(new, WriteVerb::Refresh) } else { Ok(self.defined("REFRESH MATERIALIZED VIEW")) }
    }

    /// The current user is the view's owner.
    fn fill(&mut self, table: Arc<Table>, verb: WriteVerb) -> Result<Statement> {
        let query =
            table.materialized.as_ref().ok_or_else(|| wrong_kind(&table.name, "materialized view"))?.query.clone();
        let view =
            View { id: table.id, name: table.name.clone(), columns: table.columns.clone(), query, is_composite: false };
        let (plan, fields) = self.expand_view(&Arc::new(view))?;
        self.store_all(plan, &fields, table, verb)
    }
}
