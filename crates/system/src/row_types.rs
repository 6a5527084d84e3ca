//! As in PostgreSQL, each of a user's tables and views has a row type of its own name, and a type for arrays of that.
//!
//! A whole row has its relation's type, but nothing can be cast to one. Their oids are derived from the relation's, so nothing is stored.

use std::collections::HashSet;

use expr::{MAX_NAME_BYTES, quote_identifier};
use model::ObjectId;
use model::catalog::{QualifiedName, Relation};
use sql::ROW_ARRAY_OFFSET;

use crate::Snapshot;

#[derive(Clone, Copy)]
pub(crate) struct RowType<'a> {
    pub relation: &'a Relation,
    pub is_array: bool,
}

impl RowType<'_> {
    pub fn oid(self) -> u32 {
        self.relation.id().0 + if self.is_array { ROW_ARRAY_OFFSET } else { 0 }
    }

    /// As `format_type` spells it. A built-in type of the same name hides it.
    pub fn spell(self, snapshot: &Snapshot) -> String {
        let QualifiedName { schema, name } = self.relation.name();
        let brackets = if self.is_array { "[]" } else { "" };
        match self.is_visible(snapshot) {
            true => format!("{}{brackets}", quote_identifier(name)),
            false => format!("{}.{}{brackets}", quote_identifier(schema), quote_identifier(name)),
        }
    }

    pub fn is_visible(self, snapshot: &Snapshot) -> bool {
        let is_built_in = model::oids::TYPES.iter().any(|known| known.name == self.relation.name().name);
        !is_built_in && snapshot.is_row_type_visible(self.relation)
    }
}

impl Snapshot {
    /// Each has its `typname`. That of an array has as many leading underscores as it takes to be unique in its schema.
    pub(crate) fn row_types(&self) -> impl Iterator<Item = (RowType<'_>, String)> {
        let mut array_names = HashSet::new();
        self.catalog.relations().filter(|relation| relation.as_sequence().is_none()).flat_map(move |relation| {
            let mut array = relation.name().clone();
            for _ in 1..MAX_NAME_BYTES {
                array.name.insert(0, '_');
                array.name.truncate(array.name.floor_char_boundary(MAX_NAME_BYTES));
                if self.catalog.find(&array).is_none() && array_names.insert(array.clone()) {
                    break;
                }
            }
            [
                (RowType { relation, is_array: false }, relation.name().name.clone()),
                (RowType { relation, is_array: true }, array.name),
            ]
        })
    }

    pub(crate) fn row_type(&self, oid: u32) -> Option<RowType<'_>> {
        let is_array = oid >= ROW_ARRAY_OFFSET;
        let relation = self.catalog.get(ObjectId(if is_array { oid - ROW_ARRAY_OFFSET } else { oid }))?;
        relation.as_sequence().is_none().then_some(RowType { relation, is_array })
    }
}
