//! The collations of the columns of a relation, and of a function's result.
//!
//! The catalog keeps them from cluster version 6. Those of an older view or materialized view are found by binding its
//! stored query.

use std::collections::HashSet;
use std::sync::Arc;

use model::catalog::{Definition, Relation, Returns, Term, View};
use model::{Result, SqlState};

use crate::binder::Binder;
use crate::invocation::Callee;
use crate::variables::Collation;

/// What the catalog keeps for a column of this collation.
pub(crate) fn as_stored(collation: Collation) -> Option<Collation> {
    (collation != Collation::Default).then_some(collation)
}

impl Binder<'_> {
    /// What the catalog keeps for a column of a view or a materialized view.
    pub fn collation_of_output(&self, output: expr::Column) -> Option<Collation> {
        self.collations.passed_on_by(output)
    }

    /// One for each column.
    pub fn collations_of_columns(&self, relation: &Relation) -> Result<Vec<Collation>> {
        let columns = relation.own_columns();
        // A view may call a function that returns the view's own rows.
        let is_sought = self.collations.sought.contains(&relation.id());
        let is_kept = columns.iter().any(|column| column.collation.is_some());
        let Some(query) = relation.query().filter(|query| !is_kept && !is_sought && self.leads_to_unicode(query))
        else {
            return Ok(columns.iter().map(|column| column.collation.unwrap_or_default()).collect());
        };
        let view = View {
            id: relation.id(),
            name: relation.name().clone(),
            columns: columns.to_vec(),
            query: query.clone(),
            is_composite: false,
        };
        let mut binder = self.describing();
        binder.collations.sought = [&self.collations.sought[..], &[view.id]].concat();
        // No function's body has a part in the collation of its result.
        binder.calls.are_only_defined = true;
        match binder.nested(|binder| binder.expand_view(&Arc::new(view))) {
            Ok((_, fields)) => Ok(fields
                .iter()
                .map(|field| binder.collations.passed_on_by(field.column).unwrap_or_default())
                .collect()),
            // The stored rows can still be read, by whatever needs no collation.
            Err(error) if matches!(error.state, SqlState::FEATURE_NOT_SUPPORTED | SqlState::INSUFFICIENT_PRIVILEGE) => {
                Ok(vec![Collation::Indeterminate; columns.len()])
            }
            Err(error) => Err(error),
        }
    }

    /// One for each column that a call has in FROM.
    pub fn collations_of_result(&self, callee: &Callee) -> Result<Vec<Collation>> {
        if let Returns::Row(id) = callee.routine.returns
            && let Some(relation) = self.catalog.get(id)
        {
            return self.collations_of_columns(relation);
        }
        let collation = match callee.collation {
            collation if !callee.returns_row() => collation,
            // Of several outputs, only those that are polymorphic have the collation of the call.
            collation if callee.element.is_some() && !self.collations.is_like_default(collation) => {
                Collation::Indeterminate
            }
            _ => Collation::Default,
        };
        Ok(vec![collation; callee.columns.len()])
    }

    /// Whether a collation that knows Unicode is named by the query, or by any whose columns it can read.
    fn leads_to_unicode(&self, query: &Definition) -> bool {
        let mut pending = vec![query];
        let mut seen = HashSet::new();
        while let Some(query) = pending.pop() {
            if query.terms.iter().any(
                |term| matches!(term, Term::Name(name) if Collation::named(name).is_some_and(Collation::knows_unicode)),
            ) {
                return true;
            }
            let row_types = query.routines().filter_map(|id| self.catalog.routine(id)?.row_type());
            let unseen = query.relations().chain(row_types).filter(|id| seen.insert(*id));
            pending.extend(unseen.filter_map(|id| self.catalog.get(id)?.query()));
        }
        false
    }
}
