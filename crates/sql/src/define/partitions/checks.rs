//! The checks that a partition inherits, and its comments on them.
//!
//! An inherited check is stored once, with the table or branch that declared it. A comment needs a subject, so a partition
//! that has one keeps a *copy* of the check among its own. Only the original is evaluated.
//!
//! Invariant: a copy is renamed, validated and dropped with its original.

use std::sync::Arc;

use model::catalog::{CatalogChange, CheckConstraint, NamedPartition, Part, Relation, Subject};
use model::{ColumnNumber, LockMode, ObjectId, Result, SqlError, SqlState};

use crate::define::Definer;

/// Each has the name of its check.
pub(in crate::define) type CheckComments = Vec<(String, Arc<str>)>;

impl Definer<'_> {
    /// Those of a table or a partition, and of all that it is in.
    pub(in crate::define) fn checks_of(&self, id: ObjectId) -> Vec<CheckConstraint> {
        let holders = self.catalog.ancestors(id).into_iter().rev().chain([id]).filter_map(|id| self.catalog.get(id));
        let mut checks = Vec::<CheckConstraint>::new();
        for check in holders.flat_map(Relation::checks) {
            match checks.iter_mut().find(|original| original.merges_with(check)) {
                Some(original) => original.is_unvalidated &= check.is_unvalidated,
                None => checks.push(check.clone()),
            }
        }
        checks
    }

    /// Gives a partition a copy of the check of this name, if it inherits one and has none.
    pub(in crate::define) fn copy_inherited_check(&mut self, id: ObjectId, name: &str) -> Result<()> {
        let old = self.named_partition(id)?;
        if old.checks.iter().any(|check| check.name == name) {
            return Ok(());
        }
        let Some(original) = self.checks_of(id).into_iter().find(|check| check.name == name) else { return Ok(()) };
        self.require_owner(id)?;
        // Whoever alters the original must see the copy.
        self.catalog.ancestors(id).into_iter().for_each(|holder| self.lock(holder, LockMode::Modify));
        let mut checks = old.checks.clone();
        checks.push(CheckConstraint { id: self.fresh_object(), ..original });
        self.set_checks(old, checks)
    }

    /// Call when a comment has been taken off a constraint. The copy that bore it, if any, is of no more use.
    pub(in crate::define) fn drop_copy_of_check(&mut self, id: ObjectId, constraint: ObjectId) -> Result<()> {
        let Some(old) = self.catalog.partition(id).cloned() else { return Ok(()) };
        let adds_nothing = |check: &CheckConstraint| {
            self.catalog.original_check(id, check).is_some_and(|it| it.is_unvalidated == check.is_unvalidated)
        };
        let checks =
            old.checks.iter().filter(|check| check.id != constraint || !adds_nothing(check)).cloned().collect();
        self.set_checks(old, checks)
    }

    /// Has the copies of the checks of a table or a branch follow their originals.
    pub(in crate::define) fn follow_with_copies(
        &mut self,
        holder: ObjectId,
        old: &[CheckConstraint],
        new: &[CheckConstraint],
    ) -> Result<()> {
        if old.iter().all(|check| new.contains(check)) {
            return Ok(());
        }
        let follow = |check: &CheckConstraint| {
            let Some(original) = old.iter().find(|it| it.merges_with(check)) else { return Some(check.clone()) };
            let original = new.iter().find(|it| it.id == original.id)?;
            let is_unvalidated = check.is_unvalidated && original.is_unvalidated;
            Some(CheckConstraint { name: original.name.clone(), is_unvalidated, ..check.clone() })
        };
        let is_new_name = |name: &str| {
            let mut named = new.iter().filter(|check| check.name == name);
            named.any(|check| old.iter().any(|it| it.id == check.id && it.name != name))
        };
        for id in self.catalog.descendants(holder) {
            let partition = self.named_partition(id)?;
            // A partition's own check of the new name could be taken for a copy, and be dropped as one.
            if let Some(check) = partition.checks.iter().find(|check| is_new_name(&check.name)) {
                let (name, relation) = (&check.name, &partition.name.name);
                let message = format!("constraint \"{name}\" for relation \"{relation}\" already exists");
                return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
            }
            let checks = partition.checks.iter().filter_map(follow).collect();
            self.set_checks(partition, checks)?;
        }
        Ok(())
    }

    /// New values of these columns need not pass a NOT VALID check, so no copy of it can stay valid.
    pub(in crate::define) fn unvalidate_copies(&mut self, table: ObjectId, computed: &[ColumnNumber]) -> Result<()> {
        for id in self.catalog.descendants(table) {
            let partition = self.named_partition(id)?;
            let mut checks = partition.checks.clone();
            for check in checks.iter_mut().filter(|check| computed.iter().any(|it| check.condition.checks_column(*it)))
            {
                check.is_unvalidated |= self.catalog.original_check(id, check).is_some_and(|it| it.is_unvalidated);
            }
            self.set_checks(partition, checks)?;
        }
        Ok(())
    }

    pub(in crate::define) fn set_checks(
        &mut self,
        old: Arc<NamedPartition>,
        checks: Vec<CheckConstraint>,
    ) -> Result<()> {
        if checks == old.checks {
            return Ok(());
        }
        let new = NamedPartition { checks, ..NamedPartition::clone(&old) };
        self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)))
    }

    pub(in crate::define) fn comments_on_checks(&self, id: ObjectId) -> CheckComments {
        let with_comment = |check: &CheckConstraint| {
            let text = self.catalog.comment(Subject::Object(id, Part::Constraint(check.id)))?;
            Some((check.name.clone(), text.into()))
        };
        self.catalog.get(id).into_iter().flat_map(Relation::checks).filter_map(with_comment).collect()
    }

    /// Puts comments on checks that have come from another relation, or have new ids.
    pub(super) fn comment_on_checks(&mut self, id: ObjectId, comments: CheckComments) -> Result<()> {
        for (name, text) in comments {
            // An inherited check of the same name comes before one's own.
            if let Some(check) = self.catalog.get(id).and_then(|it| it.checks().iter().rfind(|it| it.name == name)) {
                self.change(CatalogChange::Comment(Subject::Object(id, Part::Constraint(check.id)), Some(text)))?;
            }
        }
        Ok(())
    }
}
