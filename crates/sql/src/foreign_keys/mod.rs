//! The plans that enforce foreign keys. The session runs them once a statement's rows are stored.
//!
//! A write that deletes or changes referenced keys also stores their old and new values in a [transition table](transition).
//! A foreign key's [action](actions) is a DELETE or an UPDATE that joins to that table, and its [checks] are queries that look
//! for a row which refers to nothing. So all of it works on sets, spills, and outlasts a primary as any statement does.

mod actions;
mod checks;
mod overlaps;
mod takeovers;
mod transition;

use std::sync::Arc;

use expr::Column;
use model::catalog::{Catalog, ForeignKey, Index, ReferentialAction, Table, TableColumn, changed_meanwhile};
use model::{ColumnNumber, LockMode, ObjectId, Result};
use plan::logical::Logical;

pub(crate) use self::transition::key_has_changed;
use self::transition::{Transition, are_distinct};
use crate::binder::Binder;
use crate::orphans::pick;
use crate::{KeyChanges, KeyEvent, Reference};

pub(crate) fn stored_columns(table: &Table, numbers: &[ColumnNumber]) -> Vec<TableColumn> {
    numbers.iter().filter_map(|number| table.columns.iter().find(|column| column.number == *number)).cloned().collect()
}

impl Reference {
    pub(crate) fn new(catalog: &Catalog, child: &Arc<Table>, foreign: &ForeignKey) -> Result<Self> {
        let parent = catalog.get(foreign.table).and_then(|it| catalog.table_of(it)).ok_or_else(changed_meanwhile)?;
        let parent_root = catalog.root_table(parent.id).filter(|root| root.id != parent.id).cloned();
        Ok(Self { child: child.clone(), parent, foreign: foreign.clone(), parent_root })
    }

    /// Those that may refer to rows of this table or partition.
    pub(crate) fn all_to(catalog: &Catalog, id: ObjectId) -> Result<Vec<Self>> {
        let enforced = catalog.foreign_keys_to(id).filter(|(_, foreign)| foreign.is_enforced);
        enforced.map(|(child, foreign)| Self::new(catalog, child, foreign)).collect()
    }

    /// The id of its table, and its own.
    pub fn id(&self) -> (ObjectId, ObjectId) {
        (self.child.id, self.foreign.id)
    }

    /// `None` if it has been dropped, or is no longer enforced.
    pub fn find(catalog: &Catalog, (table, id): (ObjectId, ObjectId)) -> Option<Self> {
        let child = catalog.get(table)?.as_table()?;
        let foreign = child.foreign_keys.iter().find(|foreign| foreign.id == id && foreign.is_enforced)?;
        Self::new(catalog, child, foreign).ok()
    }

    pub fn action(&self, event: KeyEvent) -> ReferentialAction {
        match event {
            KeyEvent::Delete => self.foreign.options.on_delete,
            KeyEvent::Update => self.foreign.options.on_update,
        }
    }

    /// The referenced key.
    pub fn key(&self) -> Result<&Index> {
        self.parent.key_for(&self.foreign).ok_or_else(changed_meanwhile)
    }

    /// The changes to the referenced key. All the foreign keys that rely on that key share them.
    fn key_transition(&self) -> Result<Transition> {
        let key = self.key()?;
        let all = Transition::new(key.id, &key.name, &self.parent, &key.columns, key_has_changed);
        Ok(match &self.parent_root {
            Some(root) if !root.spans_partitions(key) => all.seen_from(root, self.parent.id),
            _ => all,
        })
    }

    /// The changes to its own columns. They are kept only while it is NOT VALID, when a row that an UPDATE stores again
    /// may have referred to nothing all along.
    fn own_transition(&self) -> Option<Transition> {
        let ForeignKey { id, name, columns, is_unvalidated, .. } = &self.foreign;
        is_unvalidated.then(|| Transition::new(*id, name, &self.child, columns, are_distinct))
    }
}

impl Binder<'_> {
    /// Takes a write that outputs the `new` rows of a table, and the `old` ones if it is an UPDATE.
    pub fn track_references(
        &mut self,
        mut plan: Logical,
        table: &Arc<Table>,
        old: Option<&[Column]>,
        new: &[Column],
    ) -> Result<Logical> {
        let is_kept =
            |it: &ForeignKey| old.is_some_and(|old| pick(table, old, &it.columns) == pick(table, new, &it.columns));
        for foreign in table.foreign_keys.iter().filter(|foreign| foreign.is_enforced && !is_kept(foreign)) {
            let root = self.catalog.root_table(table.id).ok_or_else(changed_meanwhile)?;
            // ON COMMIT DROP leaves the foreign keys to its table behind.
            let Some(reference) = Reference::find(&self.catalog, (root.id, foreign.id)) else { continue };
            // Only a write can then take referenced keys away, and that takes the foreign key's lock before it commits.
            self.lock(foreign.table, LockMode::RowShare);
            if let Some(transition) = reference.own_transition() {
                plan = transition.record(plan, table, old, Some(new), &mut self.columns);
            }
            self.target_of(table).references.push(reference);
        }
        Ok(plan)
    }

    /// Takes a write that outputs the `old` rows of a table, and the `new` ones if it is an UPDATE.
    pub fn track_removed_keys(
        &mut self,
        plan: Logical,
        table: &Arc<Table>,
        old: &[Column],
        new: Option<&[Column]>,
    ) -> Result<Logical> {
        let is_kept = |key: &[ColumnNumber]| new.is_some_and(|new| pick(table, old, key) == pick(table, new, key));
        self.target_of(table).frees_keys |= new.is_none() || table.enforced_keys().any(|key| !is_kept(&key.columns));
        let mut plan = self.refuse_referential_actions(plan, table, old, new)?;
        let event = if new.is_some() { KeyEvent::Update } else { KeyEvent::Delete };
        let mut recorded = Vec::new();
        for reference in Reference::all_to(&self.catalog, table.id)? {
            if is_kept(&reference.foreign.referenced) {
                continue;
            }
            self.relied_on.push(reference.foreign.id);
            let transition = reference.key_transition()?;
            if !recorded.contains(&transition.id()) {
                recorded.push(transition.id());
                plan = transition.record(plan, table, Some(old), new, &mut self.columns);
            }
            let may_leave_partition = new.is_some()
                && self.catalog.ancestors(reference.parent.id).contains(&table.id)
                && !is_kept(&table.partitioning.key_columns());
            let target = self.target_of(table);
            for event in may_leave_partition.then_some(KeyEvent::Delete).into_iter().chain([event]) {
                target.may_cascade |= reference.action(event).changes_rows();
                target.referrers.push((reference.clone(), event));
            }
        }
        Ok(plan)
    }
}
