//! Keeps keys and foreign keys true when a whole partition of rows comes or goes, which no write sees.

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::{CatalogChange, ForeignKey, Index, Key, Part, Subject, Table, changed_meanwhile};
use model::{ColumnNumber, LockMode, ObjectId, Result};

use super::Edit;
use crate::define::Definer;
use crate::define::keys::column_names;
use crate::syntax::{ConstraintDefinition, ConstraintRule};
use crate::{Assertion, Reference, inherited_keys};

/// For each column of a table that becomes a partition, the number that the partitioned table has for it.
type Numbers = HashMap<ColumnNumber, ColumnNumber>;

pub(super) fn is_same_reference(own: &ForeignKey, numbers: &Numbers, of_root: &ForeignKey) -> bool {
    own.columns.iter().map(|number| &numbers[number]).eq(&of_root.columns)
        && (own.table, &own.referenced, own.options) == (of_root.table, &of_root.referenced, of_root.options)
}

impl Definer<'_> {
    /// The changes that put back the comments on the keys of a relation and its partitions, once they pass from one table to another.
    pub(super) fn moved_comments_on_keys(&self, id: ObjectId, from: &Table, to: &Table) -> Vec<CatalogChange> {
        let form = |table, index: &Index| (index.is_primary(), column_names(table, &index.columns));
        let moved = |(holder, old): (ObjectId, &Index)| {
            let text = self.catalog.comment(Subject::Object(holder, Part::Constraint(old.id)))?;
            let new = to.keys().find(|new| form(to, new) == form(from, old))?;
            Some(CatalogChange::Comment(Subject::Object(holder, Part::Constraint(new.id)), Some(text.into())))
        };
        let holders = self.catalog.descendants(id).into_iter().chain([id]);
        itertools::iproduct!(holders, &from.indexes).filter_map(moved).collect()
    }

    /// Whether a partition has this very key from its table, under this name.
    pub(super) fn is_inherited_key(&self, partition: ObjectId, definition: &ConstraintDefinition) -> bool {
        let ConstraintRule::Key(columns, wanted) = &definition.rule else { return false };
        let Some(root) = self.catalog.root_table(partition) else { return false };
        let form = |key: Key| (key.kind, key.nulls_are_equal, key.timing);
        inherited_keys(&self.catalog, partition).iter().any(|key| {
            definition.name.as_ref() == Some(&key.name)
                && key.key.map(form) == Some(form(*wanted))
                && column_names(root, &key.columns) == *columns
        })
    }

    /// What a partition's comment on a key of its table is kept under, if it has one.
    pub(super) fn commented_key(&self, partition: ObjectId, name: &str) -> Option<Subject> {
        let key = inherited_keys(&self.catalog, partition).into_iter().find(|key| key.name == name)?;
        Some(Subject::Object(partition, Part::Constraint(key.id))).filter(|it| self.catalog.comment(*it).is_some())
    }

    /// Has the edit check whatever the rows of `source`, which are now those of the partition `id`, are not known to keep.
    pub(super) fn check_keys_of_new_partition(
        &mut self,
        source: &Table,
        numbers: &Numbers,
        id: ObjectId,
        edit: &mut Edit,
    ) -> Result<()> {
        let partition = self.partition_as_table(id)?;
        let root = self.partitioned_root(id).ok_or_else(changed_meanwhile)?;
        let renumbered =
            |own: &Index| Index { columns: own.columns.iter().map(|it| numbers[it]).collect(), ..own.clone() };
        for key in root.enforced_keys() {
            if root.spans_partitions(key) {
                // The last check of a writer to another partition would not take these rows for new ones.
                self.lock(root.id, LockMode::ShareRow);
                edit.assertions.push(Assertion::unique(&self.catalog, &root, key, None, None)?);
            } else if edit.moves.is_none() && !source.enforced_keys().any(|own| renumbered(own).implies(key)) {
                edit.assertions.push(Assertion::unique(&self.catalog, &partition, key, None, None)?);
            }
        }
        for foreign in root.foreign_keys.iter().filter(|foreign| foreign.is_enforced) {
            self.keep_referenced_keys(foreign);
            let is_kept =
                |own: &ForeignKey| own.is_enforced && !own.is_unvalidated && is_same_reference(own, numbers, foreign);
            if !source.foreign_keys.iter().any(is_kept) {
                edit.assertions.push(Reference::new(&self.catalog, &partition, foreign)?.rows_have_keys(None)?);
            }
        }
        let referrers = Reference::all_to(&self.catalog, id)?;
        referrers.iter().try_for_each(|it| self.check_enforceable(&it.child, &it.parent, &it.foreign))
    }

    /// Has the edit check that nothing refers to `rows`, which have left the table or partition `id`.
    pub(super) fn check_referrers_after_loss(
        &mut self,
        id: ObjectId,
        rows: &Arc<Table>,
        edit: &mut Edit,
    ) -> Result<()> {
        // The rows take copies of their table's foreign keys along, which open transactions do not know of.
        for foreign in rows.foreign_keys.iter().filter(|foreign| foreign.is_enforced) {
            self.keep_referenced_keys(foreign);
        }
        for reference in Reference::all_to(&self.catalog, id)? {
            self.lock(reference.child.id, LockMode::RowShare);
            edit.assertions.push(reference.survives_loss_of(rows)?);
        }
        Ok(())
    }
}
