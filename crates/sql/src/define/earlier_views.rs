//! Finds what a view needs of a table, where the build that stored it did not note that.
//!
//! Build 220bd883 kept the field in `(t).price` by its name, and no view of format version 2 lists the keys that it
//! groups by. Such a query is bound again just before the table changes, while its text still means what it did.

use std::sync::Arc;

use model::catalog::{Definition, Relation, Table, Term, View};
use model::{ObjectId, Result};

use crate::define::Definer;

fn has_sql(query: &Definition, wanted: &str) -> bool {
    query.terms.iter().any(|term| matches!(term, Term::Sql(text) if text.contains(wanted)))
}

impl Definer<'_> {
    /// Has every view keep this column by its number. Call before the column is renamed, dropped or given another type.
    pub(super) fn number_fields_in_views(&mut self, table: &Table, column: &str) -> Result<()> {
        let is_of_table = |id: ObjectId| self.catalog.root_table(id).is_some_and(|root| root.id == table.id);
        let may_have_field = |query: &Definition| {
            let row_types = query.routines().filter_map(|id| self.catalog.routine(id)?.row_type());
            query.relations().chain(row_types).any(is_of_table)
                && query.terms.iter().any(|term| matches!(term, Term::Name(name) if name == column))
                && (has_sql(query, ").") || has_sql(query, "]."))
        };
        let views = self.catalog.relations().filter(|view| view.query().is_some_and(may_have_field));
        for old in views.cloned().collect::<Vec<_>>() {
            let Some(restated) = self.restated(&old)? else { continue };
            let mut new = old.clone();
            let Some(query) = new.query_mut() else { continue };
            if restated.columns().count() > query.columns().count() {
                *query = Definition { keyed_tables: std::mem::take(&mut query.keyed_tables), ..restated };
                self.replace(old, new)?;
            }
        }
        Ok(())
    }

    /// The tables whose primary keys a view relies on.
    pub(super) fn keyed_tables_of(&self, view: &Relation) -> Result<Vec<ObjectId>> {
        match view.query() {
            Some(query) if query.keyed_tables.is_empty() && has_sql(query, "GROUP BY") => {
                Ok(self.restated(view)?.unwrap_or_default().keyed_tables)
            }
            query => Ok(query.map(|query| query.keyed_tables.clone()).unwrap_or_default()),
        }
    }

    /// A view's query as this build records it. There is none if an earlier change has broken the view.
    fn restated(&self, view: &Relation) -> Result<Option<Definition>> {
        let Some(query) = view.query().cloned() else { return Ok(None) };
        let view = View {
            id: view.id(),
            name: view.name().clone(),
            columns: view.columns().to_vec(),
            query,
            is_composite: false,
        };
        match self.define_again(Arc::new(view)) {
            Err(error) if matches!(&error.state.as_str()[..2], "0A" | "22" | "3F" | "42") => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}
