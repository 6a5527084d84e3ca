//! The statements that make and change partitions.
//!
//! A statement gathers what it does to a table's tree in an [`Edit`], which becomes one small change to the catalog. No
//! row is written, unless a partition is split or a table that is attached has its rows laid out otherwise. Rows are read
//! only to prove that they are within their bounds, and zones usually prove that without opening a file.
//!
//! Invariant: every row is in the partition that its key names. To keep that, a statement that adds a partition holds its
//! parent's Modify lock, so that siblings are added one at a time, and the default sibling's Exclusive lock.

mod attach;
mod bounds;
mod checks;
mod create;
mod greenplum;
mod keys;
mod own_columns;
mod rows;

use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{
    Bounds, CatalogChange, NamedPartition, OwnColumns, Part, Partition, QualifiedName, Relation, Repartition, Strategy,
    Subject, Table, TableColumn, changed_meanwhile,
};
use model::{ColumnNumber, LockMode, ObjectId, Result, SqlError, SqlState, StorageId};
use plan::logical::Query;

use crate::column_names::column_position;
use crate::define::Definer;
use crate::foreign_keys::stored_columns;
use crate::partition_command::{PartitionAction, PartitionCommand};
use crate::relation::no_such_relation;
use crate::syntax::{Alteration, ConstraintDefinition, ConstraintRule};
use crate::{Assertion, Reorganize, Statement, Validation, Write};

/// A partitioned table, or a branch of one: whatever has partitions directly in it.
#[derive(Clone)]
struct Parent {
    /// As it was before the statement.
    root: Arc<Table>,
    branch: Option<ObjectId>,
    name: QualifiedName,
    key: Vec<TableColumn>,
    strategy: Strategy,
    /// What a new child takes from it.
    own: Option<Box<OwnColumns>>,
    /// How many branches its children are in.
    depth: usize,
}

/// What a statement does to one table's partitions.
#[derive(Default)]
struct Edit {
    change: Repartition,
    violations: Vec<(Query, SqlError)>,
    assertions: Vec<Assertion>,
    validations: Vec<Validation>,
    moves: Option<Write>,
}

impl Parent {
    fn id(&self) -> ObjectId {
        self.branch.unwrap_or(self.root.id)
    }

    fn edit(&self) -> Edit {
        Edit { change: Repartition { table: self.root.id, ..Repartition::default() }, ..Edit::default() }
    }

    /// With their ids, in the order of their bounds.
    fn children(&self) -> Vec<(ObjectId, &Bounds)> {
        let children = self.root.partitioning.children(self.branch);
        let mut children: Vec<_> = children.filter_map(|child| Some((child.id?, child.bounds))).collect();
        children.sort_by(|a, b| a.1.compare(b.1));
        children
    }

    fn default_child(&self) -> Option<ObjectId> {
        self.root.partitioning.children(self.branch).find(|child| *child.bounds == Bounds::Default)?.id
    }

    /// One of its children, which is or is to be a branch.
    fn below(&self, id: ObjectId, name: QualifiedName, key: &[ColumnNumber], strategy: Strategy) -> Parent {
        let key = stored_columns(&self.root, key);
        Parent {
            root: self.root.clone(),
            branch: Some(id),
            name,
            key,
            strategy,
            own: self.own.clone(),
            depth: self.depth + 1,
        }
    }

    /// The name for a child.
    fn named(&self, id: ObjectId, name: QualifiedName, label: Option<String>) -> NamedPartition {
        let own = self.own.clone();
        NamedPartition {
            id,
            name,
            table: self.root.id,
            label,
            checks: Vec::new(),
            own,
            skipped_indexes: Arc::default(),
            renumberings: Vec::new(),
            columns: Arc::default(),
        }
    }

    fn leaf(&self, id: ObjectId, bounds: Bounds, storage: StorageId) -> Partition {
        Partition { id: Some(id), parent: self.branch, ..Partition::unnamed(bounds, storage) }
    }
}

fn invalid_definition(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message)
}

fn invalid_object(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message)
}

fn wrong_object(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}

impl Definer<'_> {
    pub fn partition_command(&mut self, command: &PartitionCommand) -> Result<Statement> {
        let (table, if_exists, path, action) = match command {
            PartitionCommand::CreateTable(create, by) => return self.create_partitioned_table(create, by),
            PartitionCommand::CreatePartition(create) => return self.create_partition(create),
            PartitionCommand::Label(table, label) => {
                let id = self.table(table)?.id;
                self.require_owner(id)?;
                self.label_partition(id, label)?;
                return Ok(self.defined("ALTER TABLE"));
            }
            PartitionCommand::Alter { table, if_exists, path, action } => (table, *if_exists, path, action),
        };
        if self.find_relation(table)?.is_none() {
            self.skip_or_fail(if_exists, no_such_relation(table))?;
            return Ok(self.defined("ALTER TABLE"));
        }
        let id = self.table(table)?.id;
        self.require_owner(id)?;
        let mut parent = self.parent(id)?;
        for selector in path {
            let child = self.select_partition(&parent, selector)?;
            self.require_owner(child)?;
            parent = self.parent(child)?;
        }
        let mut edit = parent.edit();
        match action {
            PartitionAction::Attach(name, bounds) => self.attach_partition(&parent, name, bounds, &mut edit)?,
            PartitionAction::Detach(name) => self.detach_partition(&parent, name, &mut edit)?,
            PartitionAction::Add(element) => self.add_partition(&parent, element, &mut edit)?,
            PartitionAction::Drop { partition, if_exists, cascade } => {
                match self.select_partition(&parent, partition) {
                    Err(error) if error.state == SqlState::UNDEFINED_OBJECT => self.skip_or_fail(*if_exists, error)?,
                    found => self.drop_relations(vec![found?], *cascade)?,
                }
            }
            PartitionAction::Truncate(partition) => {
                let id = self.select_partition(&parent, partition)?;
                self.check_may_truncate(&[id])?;
                self.truncate_partition(id)?;
            }
            PartitionAction::Rename(partition, label) => {
                let id = self.select_partition(&parent, partition)?;
                self.relabel(&parent, id, label)?;
            }
            PartitionAction::Exchange(partition, name) => {
                let id = self.select_partition(&parent, partition)?;
                self.exchange_partition(&parent, id, name, &mut edit)?;
            }
            PartitionAction::SetTemplate(elements) => self.set_template(&parent, elements)?,
            PartitionAction::SetLevels(levels) => self.set_levels(&parent, levels)?,
            PartitionAction::Split { partition, at, into } => {
                let id = self.select_partition(&parent, partition)?;
                let is_referenced = self.catalog.foreign_keys_to(id).any(|(_, it)| it.is_enforced && it.table == id);
                crate::refusal::refuse(is_referenced, "splitting a partition that a foreign key names")?;
                self.split_partition(&parent, id, at, into, &mut edit)?;
            }
        }
        self.reorganized("ALTER TABLE", edit)
    }

    /// The table at the top, if this is a partitioned table or a partition.
    pub(super) fn partitioned_root(&self, id: ObjectId) -> Option<Arc<Table>> {
        self.catalog.root_table(id).filter(|root| root.partitioning.is_declared()).cloned()
    }

    fn parent(&self, id: ObjectId) -> Result<Parent> {
        let name = self.catalog.get(id).ok_or_else(changed_meanwhile)?.name().clone();
        let not_partitioned = || invalid_object(format!("\"{}\" is not partitioned", name.name));
        let root = self.partitioned_root(id).ok_or_else(not_partitioned)?;
        let branch = Some(id).filter(|id| *id != root.id);
        let all = &root.partitioning;
        let strategy = branch.map_or(all.strategy, |id| Some(all.branch(id)?.strategy)).ok_or_else(not_partitioned)?;
        let key = stored_columns(&root, all.key_under(branch));
        let own = self.catalog.partition(id).and_then(|partition| partition.own.clone());
        Ok(Parent { depth: all.path(id).count(), root, branch, name, key, strategy, own })
    }

    pub(super) fn named_partition(&self, id: ObjectId) -> Result<Arc<NamedPartition>> {
        self.catalog.partition(id).cloned().ok_or_else(changed_meanwhile)
    }

    fn partition_as_table(&self, id: ObjectId) -> Result<Arc<Table>> {
        self.catalog.get(id).and_then(|relation| self.catalog.table_of(relation)).ok_or_else(changed_meanwhile)
    }

    /// Makes the edit's change to the tree now, so that the rest of the statement sees it.
    fn apply_edit(&mut self, edit: &mut Edit) -> Result<()> {
        let nothing = Repartition { table: edit.change.table, ..Repartition::default() };
        let mut change = std::mem::replace(&mut edit.change, nothing);
        // The transaction keeps it until its end.
        change.partitions.shrink_to_fit();
        if change == edit.change { Ok(()) } else { self.change(CatalogChange::Repartition(change)) }
    }

    fn reorganized(&mut self, tag: &'static str, mut edit: Edit) -> Result<Statement> {
        self.apply_edit(&mut edit)?;
        self.changes.shrink_to_fit();
        let Edit { change, violations, assertions, validations, moves, .. } = edit;
        if violations.is_empty() && assertions.is_empty() && validations.is_empty() && moves.is_none() {
            return Ok(self.defined(tag));
        }
        let changes = std::mem::take(&mut self.changes);
        Ok(Statement::Reorganize(Box::new(Reorganize {
            tag,
            root: change.table,
            changes,
            violations,
            assertions,
            validations,
            moves,
        })))
    }

    /// Readies a parent to take a child with these bounds.
    fn make_room(&mut self, parent: &Parent, name: &str, bounds: &Bounds, edit: &mut Edit) -> Result<()> {
        self.lock(parent.id(), LockMode::Modify);
        let mut siblings = parent.root.partitioning.children(parent.branch);
        if let Some(other) = siblings.find(|sibling| sibling.bounds.overlaps(bounds)).and_then(|sibling| sibling.id) {
            let other = self.named_partition(other)?;
            return Err(invalid_object(format!(
                "partition \"{name}\" would overlap partition \"{}\"",
                other.name.name
            )));
        }
        if let Some(default) = parent.default_child() {
            self.lock(default, LockMode::Exclusive);
            edit.violations.push(self.rows_left_in_default(parent, default, bounds)?);
        }
        Ok(())
    }

    pub(super) fn truncate_partition(&mut self, id: ObjectId) -> Result<()> {
        self.lock(id, LockMode::Exclusive);
        let root = self.partitioned_root(id).ok_or_else(changed_meanwhile)?;
        let emptied: std::collections::HashSet<_> = self.partition_as_table(id)?.storages().collect();
        let old = root.partitioning.partitions.iter().filter(|partition| emptied.contains(&partition.storage));
        self.change(CatalogChange::Repartition(Repartition {
            table: root.id,
            removed: old.clone().filter_map(|partition| partition.id).collect(),
            partitions: old.map(|old| old.truncated_to(self.fresh_storage_for(&root.name))).collect(),
            ..Repartition::default()
        }))?;
        self.truncate_file_logs(id)
    }

    /// ALTER TABLE on a partition's own name. But for their defaults, its columns can be altered only with its table's.
    pub(super) fn alter_partition(
        &mut self,
        old: &NamedPartition,
        actions: &[Alteration],
        only: bool,
    ) -> Result<Relation> {
        let mut new = old.clone();
        for action in actions.iter().sorted_by_key(|action| super::alter::pass_of(action)) {
            let in_table =
                |what: &str| Err(invalid_definition(format!("cannot {what} of a partition")).hint("Alter its table."));
            match action {
                Alteration::Rename(_)
                | Alteration::SetSchema(_)
                | Alteration::Owner(_)
                | Alteration::EnableRowSecurity(_)
                | Alteration::ForceRowSecurity(_) => {
                    self.alter_relation(new.id, &mut new.name, action)?;
                }
                // A dump adds a NOT VALID copy of an inherited check by itself, and with `--clean` drops it so.
                Alteration::DropConstraint { name, .. }
                    if let Some(check) = new.checks.iter().find(|check| check.name == *name)
                        && (check.is_unvalidated || self.catalog.original_check(old.id, check).is_none()) =>
                {
                    new.checks.retain(|check| check.name != *name);
                }
                // It does the same with a key on which the partition has a comment.
                Alteration::AddConstraint(definition) if only && self.is_inherited_key(old.id, definition) => {}
                Alteration::DropConstraint { name, .. } if only && let Some(key) = self.commented_key(old.id, name) => {
                    let message = format!("constraint \"{name}\" is inherited, so only its comment is dropped");
                    self.notice(SqlState::SUCCESSFUL_COMPLETION, message);
                    self.change(CatalogChange::Comment(key, None))?;
                }
                Alteration::DropConstraint { name, if_exists, .. } => {
                    let inherited = self.catalog.ancestors(old.id).first().map(|parent| self.checks_of(*parent));
                    if inherited.into_iter().flatten().any(|check| check.name == *name) {
                        return in_table("drop an inherited constraint");
                    }
                    let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", old.name.name);
                    self.skip_or_fail(*if_exists, SqlError::new(SqlState::UNDEFINED_OBJECT, message))?;
                }
                Alteration::SetDefault { column, default } => {
                    self.set_partitions_default(&mut new, column, default.as_ref(), only)?;
                }
                // A dump adds such a check once the rows are there.
                Alteration::AddConstraint(
                    check @ ConstraintDefinition { rule: ConstraintRule::Check { is_unvalidated: true, .. }, .. },
                ) => {
                    let mut table = Table { checks: new.checks, ..Table::clone(&*self.partition_as_table(old.id)?) };
                    self.add_constraint(&mut table, check)?;
                    new.checks = table.checks;
                }
                Alteration::AddColumn { .. } => return Err(wrong_object("cannot add column to a partition")),
                Alteration::DropColumn { name, if_exists, .. } => {
                    match column_position(&*self.partition_as_table(old.id)?, name) {
                        Ok(_) => return in_table("drop a column"),
                        Err(missing) => {
                            super::table::refuse_dropping_system_column(name)?;
                            self.skip_or_fail(*if_exists, missing)?
                        }
                    }
                }
                Alteration::RenameColumn { old: name, .. } => {
                    column_position(&*self.partition_as_table(old.id)?, name)?;
                    return in_table("rename a column");
                }
                _ => return Err(SqlError::unsupported("altering a partition by itself").hint("Alter its table.")),
            }
        }
        let originals = old.checks.iter().filter(|check| self.catalog.original_check(old.id, check).is_none());
        let originals: Vec<_> = originals.cloned().collect();
        self.follow_with_copies(old.id, &originals, &new.checks)?;
        Ok(Relation::Partition(Arc::new(new)))
    }

    /// Refuses to drop a key, and drops the checks that single partitions have on any other column.
    pub(super) fn drop_column_of_partitions(&mut self, table: &Table, name: &str, number: ColumnNumber) -> Result<()> {
        if table.partitioning.key_columns().contains(&number) {
            let of = &table.name.name;
            let message =
                format!("cannot drop column \"{name}\" because it is part of the partition key of relation \"{of}\"");
            return Err(invalid_definition(message));
        }
        for id in self.catalog.descendants(table.id) {
            let column = Subject::Object(id, Part::Column(number));
            if self.catalog.comment(column).is_some() {
                self.change(CatalogChange::Comment(column, None))?;
            }
            let old = self.named_partition(id)?;
            if old.checks.iter().any(|check| check.condition.checks_column(number)) {
                let mut new = NamedPartition::clone(&old);
                new.checks.retain(|check| !check.condition.checks_column(number));
                self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)))?;
            }
        }
        Ok(())
    }
}
