//! As in PostgreSQL, each of a user's tables and views has a row type of its own name, and a type for arrays of that.
//!
//! They are only listed: no value has them. Their oids are derived from the relation's, so nothing is stored.

use expr::{MAX_NAME_BYTES, quote_identifier};
use model::ObjectId;
use model::catalog::{LAST_ID, QualifiedName, Relation};

use crate::Snapshot;

const ARRAY_OFFSET: u32 = LAST_ID + 1;

#[derive(Clone, Copy)]
pub(crate) struct RowType<'a> {
    pub relation: &'a Relation,
    pub is_array: bool,
}

impl RowType<'_> {
    pub fn oid(self) -> u32 {
        self.relation.id().0 + if self.is_array { ARRAY_OFFSET } else { 0 }
    }

    /// Its `typname`. That of an array has as many leading underscores as it takes to differ from every relation's.
    pub fn name(self, snapshot: &Snapshot) -> String {
        let mut name: QualifiedName = self.relation.name().clone();
        if self.is_array {
            for _ in 1..MAX_NAME_BYTES {
                name.name.insert(0, '_');
                name.name.truncate(name.name.floor_char_boundary(MAX_NAME_BYTES));
                if snapshot.catalog.find(&name).is_none() {
                    break;
                }
            }
        }
        name.name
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
        !is_built_in && snapshot.is_visible(self.relation)
    }
}

impl Snapshot {
    pub(crate) fn row_types(&self) -> impl Iterator<Item = RowType<'_>> {
        self.catalog.relations().flat_map(|relation| [false, true].map(|is_array| RowType { relation, is_array }))
    }

    pub(crate) fn row_type(&self, oid: u32) -> Option<RowType<'_>> {
        let is_array = oid >= ARRAY_OFFSET;
        let relation = self.catalog.get(ObjectId(if is_array { oid - ARRAY_OFFSET } else { oid }))?;
        Some(RowType { relation, is_array })
    }
}
