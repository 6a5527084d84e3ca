//! ATTACH, DETACH and EXCHANGE, in which a storage passes between a table and a partition.
//!
//! A file knows its columns by number, and its segment by the hash of a key. So a table's storages are taken as they are
//! only if it numbers its columns and distributes its rows as the partitioned table does. Otherwise its rows are copied.

use std::collections::HashMap;
use std::sync::Arc;

use model::catalog::{
    Branch, CatalogChange, CheckConstraint, Distribution, ForeignKey, Index, NamedPartition, OwnColumns, Part,
    Partition, Partitioning, QualifiedName, Relation, Renumbering, Subject, Table, TableColumn, changed_meanwhile,
};
use model::{ColumnNumber, ObjectId, Result, SqlError, SqlState};

use super::checks::CheckComments;
use super::create::check_same_lifetime;
use super::keys::is_same_reference;
use super::own_columns::columns_with;
use super::{Edit, Parent, wrong_object};
use crate::define::Definer;
use crate::define::derived_name;
use crate::partition_command::WrittenBounds;
use crate::refusal::refuse;
use crate::type_name::rounded_digits;

/// A table that is to become a partition.
struct Incoming {
    table: Arc<Table>,
    /// For each of its columns, the number that the partitioned table has for it.
    numbers: HashMap<ColumnNumber, ColumnNumber>,
    /// What goes on record, by which a table that comes back from the past finds the columns that it read.
    renumbering: Option<Renumbering>,
    must_be_copied: bool,
    /// They put back the comments on its columns, once those have their new numbers.
    comments: Vec<CatalogChange>,
    comments_on_checks: CheckComments,
}

impl Incoming {
    fn renumberings(&self) -> Vec<Renumbering> {
        self.table.renumberings.iter().chain(&self.renumbering).cloned().collect()
    }

    /// Its columns, with the numbers that the partitioned table has for them.
    fn columns(&self) -> Vec<TableColumn> {
        let renumbered = |column: &TableColumn| TableColumn { number: self.numbers[&column.number], ..column.clone() };
        self.table.columns.iter().map(renumbered).collect()
    }

    fn checks(&self) -> Vec<CheckConstraint> {
        let renumbered = |check: &CheckConstraint| CheckConstraint {
            condition: check.condition.renumbered(|number| self.numbers[&number]),
            ..check.clone()
        };
        self.table.checks.iter().map(renumbered).collect()
    }

    /// Its checks, but for those that it will inherit under the same name, and that bear no comment.
    fn own_checks(&self, inherited: &[CheckConstraint]) -> Vec<CheckConstraint> {
        let kept = |check: CheckConstraint| {
            let Some(original) = inherited.iter().find(|it| it.merges_with(&check)) else { return Some(check) };
            let has_comment = self.comments_on_checks.iter().any(|(name, _)| *name == check.name);
            let is_unvalidated = check.is_unvalidated && original.is_unvalidated;
            has_comment.then_some(CheckConstraint { is_unvalidated, ..check })
        };
        self.checks().into_iter().filter_map(kept).collect()
    }
}

impl Definer<'_> {
    pub(super) fn attach_partition(
        &mut self,
        parent: &Parent,
        name: &[String],
        bounds: &WrittenBounds,
        edit: &mut Edit,
    ) -> Result<()> {
        let bounds = self.bounds(bounds, &parent.key, parent.strategy)?;
        let incoming = self.incoming(parent, name, parent.id())?;
        let table = &incoming.table;
        self.make_room(parent, &table.name.name, &bounds, edit)?;

        let own = &table.partitioning;
        let taken_in = |it: &Partition| {
            if incoming.must_be_copied {
                it.rewritten_to(self.fresh_storage_for(&parent.root.name))
            } else {
                it.clone()
            }
        };
        let renumbered = |key: &[ColumnNumber]| key.iter().map(|number| incoming.numbers[number]).collect();
        let under = |parent: Option<ObjectId>| parent.or(Some(table.id));
        if let Some(strategy) = own.strategy {
            let top = Branch { id: table.id, parent: parent.branch, bounds, key: renumbered(&own.key), strategy };
            let moved = |it: &Branch| Branch { parent: under(it.parent), key: renumbered(&it.key), ..it.clone() };
            edit.change.branches.extend([top].into_iter().chain(own.branches.iter().map(moved)));
            let moved = |it: &Partition| Partition { parent: under(it.parent), ..taken_in(it) };
            edit.change.partitions.extend(own.partitions.iter().map(moved));
        } else {
            let leaf = Partition { id: Some(table.id), parent: parent.branch, bounds, ..taken_in(&own.partitions[0]) };
            edit.change.partitions.push(leaf);
        }
        let within = self.catalog.descendants(table.id);
        let label = self.catalog.comment(Subject::Object(table.id, Part::PartitionLabel)).map(str::to_owned);
        let unkeyed = table.indexes.iter().filter(|index| index.key.is_none());
        let named = NamedPartition {
            skipped_indexes: unkeyed.map(|index| index.name.clone()).collect(),
            checks: incoming.own_checks(&self.checks_of(parent.id())),
            own: OwnColumns::between(&incoming.columns(), &parent.root.columns),
            renumberings: incoming.renumberings(),
            ..parent.named(table.id, table.name.clone(), label)
        };
        let on_keys = self.moved_comments_on_keys(table.id, table, &parent.root);
        self.replace(Relation::Table(table.clone()), Relation::Partition(Arc::new(named)))?;
        self.hand_partitions(&within, table, &parent.root, Some(&incoming))?;
        self.take_in(&incoming, table.id, edit)?;
        on_keys.into_iter().try_for_each(|comment| self.change(comment))
    }

    /// A dump gives the label before it attaches the table.
    pub(super) fn label_partition(&mut self, id: ObjectId, label: &str) -> Result<()> {
        if let Some(old) = self.catalog.partition(id).cloned() {
            let new = NamedPartition { label: Some(label.to_owned()), ..NamedPartition::clone(&old) };
            return self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)));
        }
        self.change(CatalogChange::Comment(Subject::Object(id, Part::PartitionLabel), Some(label.into())))
    }

    pub(super) fn detach_partition(&mut self, parent: &Parent, name: &[String], edit: &mut Edit) -> Result<()> {
        let detached = self.table(name)?;
        if parent.root.partitioning.member(detached.id).is_none_or(|member| member.parent != parent.branch) {
            let (own, of) = (&detached.name.name, &parent.name.name);
            let message = format!("relation \"{own}\" is not a partition of relation \"{of}\"");
            return Err(SqlError::new(SqlState::UNDEFINED_TABLE, message));
        }
        let id = detached.id;
        let within = self.catalog.descendants(id);
        let table = Arc::new(self.standing_alone(id, id, &detached.name)?);
        let comments = self.comments_on_leaving_checks(id, &table);
        let on_keys = self.moved_comments_on_keys(id, &parent.root, &table);
        self.replace(Relation::Partition(self.named_partition(id)?), Relation::Table(table.clone()))?;
        self.comment_on_checks(id, comments)?;
        self.hand_partitions(&within, &parent.root, &table, None)?;
        edit.change.removed.push(id);
        self.apply_edit(edit)?;
        on_keys.into_iter().try_for_each(|comment| self.change(comment))?;
        self.check_referrers_after_loss(parent.root.id, &detached, edit)
    }

    /// The two keep their names, ids, grants and columns, and trade their rows, their checks and the comments on those.
    pub(super) fn exchange_partition(
        &mut self,
        parent: &Parent,
        id: ObjectId,
        name: &[String],
        edit: &mut Edit,
    ) -> Result<()> {
        // Its owner answers for its checks.
        self.require_owner(id)?;
        let incoming = self.incoming(parent, name, id)?;
        let table = &incoming.table;
        let is_referenced = self.catalog.foreign_keys_to(table.id).any(|(_, foreign)| foreign.is_enforced);
        refuse(is_referenced, "exchanging a partition with a table that a foreign key refers to")?;
        let all = &parent.root.partitioning;
        refuse(all.branch(id).is_some() || table.partitioning.is_declared(), "exchanging what has subpartitions")?;
        let bounds = all.member(id).ok_or_else(changed_meanwhile)?.bounds.clone();
        let mut outgoing = self.standing_alone(id, table.id, &table.name)?;
        outgoing.renumberings = incoming.renumberings();
        if let Some(own) = OwnColumns::between(&incoming.columns(), &outgoing.columns) {
            edit.violations.extend(self.rows_with_nulls(id, &own.not_null)?);
            outgoing.columns = own.applied_to(&outgoing.columns);
        }
        let comments = self.comments_on_leaving_checks(id, &outgoing);
        self.replace(Relation::Table(table.clone()), Relation::Table(Arc::new(outgoing)))?;
        self.comment_on_checks(table.id, comments)?;
        let old = self.named_partition(id)?;
        let checks = incoming.own_checks(&self.checks_of(parent.id()));
        let new = NamedPartition { checks, ..NamedPartition::clone(&old) };
        self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)))?;
        self.comment_on_checks(id, incoming.comments_on_checks.clone())?;
        let storage = if incoming.must_be_copied {
            self.fresh_storage_for(&parent.root.name)
        } else {
            table.partitioning.partitions[0].storage
        };
        edit.change.removed.push(id);
        let own = &table.partitioning.partitions[0];
        let taken_in = if incoming.must_be_copied { own.rewritten_to(storage) } else { own.clone() };
        edit.change.partitions.push(Partition { id: Some(id), parent: parent.branch, bounds, ..taken_in });
        let outgoing_rows = self.partition_as_table(id)?;
        self.take_in(&incoming, id, edit)?;
        self.check_referrers_after_loss(id, &outgoing_rows, edit)
    }

    /// Applies the edit, and sees to the rows that are now those of the partition `id`.
    fn take_in(&mut self, incoming: &Incoming, id: ObjectId, edit: &mut Edit) -> Result<()> {
        self.apply_edit(edit)?;
        incoming.comments.iter().try_for_each(|comment| self.change(comment.clone()))?;
        self.rows_astray(&incoming.table, &incoming.checks(), id, edit)?;
        if incoming.must_be_copied {
            let name = &incoming.table.name.name;
            let message =
                format!("copying the rows of \"{name}\", whose columns or distribution are not its new table's");
            self.notice(SqlState::SUCCESSFUL_COMPLETION, message);
            edit.moves = Some(self.copy_rows(&incoming.table, &self.partition_as_table(id)?)?);
        }
        self.check_keys_of_new_partition(&incoming.table, &incoming.numbers, id, edit)
    }

    /// It must be NOT NULL wherever `model` is, which is its parent or the partition whose place it takes.
    fn incoming(&mut self, parent: &Parent, name: &[String], model: ObjectId) -> Result<Incoming> {
        let table = self.table(name)?;
        let root = &parent.root;
        self.require_owner(table.id)?;
        if self.catalog.partition(table.id).is_some() {
            return Err(wrong_object(format!("\"{}\" is already a partition", table.name.name)));
        }
        if table.materialized.is_some() {
            return Err(wrong_object(format!("\"{}\" is not a table", table.name.name)));
        }
        if table.id == root.id {
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, "circular inheritance not allowed"));
        }
        self.catalog.check_is_no_file_log(&table, "make a partition of")?;
        check_same_lifetime(parent, table.name.is_temporary())?;
        let numbers = matching_columns(&table, &*self.partition_as_table(model)?, self.catalog.locale())?;
        refuse(!table.sequences.is_empty(), "a partition with a sequence of its own")?;
        let is_kept = |own: &Index| {
            let own = Index { columns: own.columns.iter().map(|number| numbers[number]).collect(), ..own.clone() };
            root.enforced_keys().any(|key| key.implies(&own))
        };
        refuse(!table.enforced_keys().all(is_kept), "a partition with a key that its table does not enforce")?;
        // A partition has no foreign keys of its own. The loss of a hint that only forbids changes no statement.
        let is_lost = |own: &ForeignKey| {
            let is_alike =
                |it: &ForeignKey| is_same_reference(own, &numbers, it) && (it.is_enforced || !own.is_enforced);
            let acts = own.options.on_delete.changes_rows() || own.options.on_update.changes_rows();
            (acts || own.is_enforced) && !root.foreign_keys.iter().any(is_alike)
        };
        refuse(table.foreign_keys.iter().any(is_lost), "a partition with a foreign key that its table lacks")?;
        let is_renumbered = numbers.iter().any(|(own, new)| own != new);
        let mut comments = Vec::new();
        if is_renumbered {
            let ids: Vec<_> = self.catalog.descendants(table.id).into_iter().chain([table.id]).collect();
            self.renumber_in_views(&ids, &numbers)?;
            self.renumber_in_access(&ids, &numbers)?;
            self.renumber_in_foreign_keys(table.id, &ids, &numbers)?;
            for (id, column) in itertools::iproduct!(ids, &table.columns) {
                let subject = |number| Subject::Object(id, Part::Column(number));
                if let Some(text) = self.catalog.comment(subject(column.number)) {
                    comments.push(CatalogChange::Comment(subject(numbers[&column.number]), Some(text.into())));
                    self.change(CatalogChange::Comment(subject(column.number), None))?;
                }
            }
        }
        let reads_alike = !is_renumbered
            && table.next_column <= root.next_column
            && table
                .columns
                .iter()
                .all(|own| root.columns.iter().any(|it| it.number == own.number && it.missing == own.missing));
        let is_anywhere = root.distribution == Distribution::Random && table.distribution != Distribution::Replicated;
        // The mover takes any partition that comes during a move to have its rows at their homes.
        let has_its_segments = table.segments == root.home_segments() && !table.is_moving() && !table.is_copying();
        let lies_alike = has_its_segments && (table.distribution == root.distribution || is_anywhere);
        let has_hidden_partitions = !table.partitioning.is_declared() && table.partitioning.only_storage().is_none();
        let must_be_copied = !reads_alike || !lies_alike || has_hidden_partitions;
        let comments_on_checks = self.comments_on_checks(table.id);
        // With a lower next number, a new column could take that of a dropped one.
        let is_recorded = is_renumbered || table.next_column > root.next_column;
        let renumbering =
            is_recorded.then(|| table.columns.iter().map(|it| (it.number, numbers[&it.number])).collect());
        Ok(Incoming { table, numbers, renumbering, must_be_copied, comments, comments_on_checks })
    }

    /// Has the views that read these relations follow their columns to new numbers.
    fn renumber_in_views(&mut self, ids: &[ObjectId], numbers: &HashMap<ColumnNumber, ColumnNumber>) -> Result<()> {
        let reads_any = |view: &&Relation| view.query().is_some_and(|it| it.relations().any(|id| ids.contains(&id)));
        for old in self.catalog.relations().filter(reads_any).cloned().collect::<Vec<_>>() {
            let mut new = old.clone();
            let Some(query) = new.query_mut() else { continue };
            *query = query.renumbered_in(ids, numbers);
            self.replace(old, new)?;
        }
        Ok(())
    }

    /// The same for the foreign keys that refer to them, but for those of the incoming table itself.
    fn renumber_in_foreign_keys(
        &mut self,
        incoming: ObjectId,
        ids: &[ObjectId],
        numbers: &HashMap<ColumnNumber, ColumnNumber>,
    ) -> Result<()> {
        let refers =
            |table: &&Arc<Table>| table.id != incoming && table.foreign_keys.iter().any(|it| ids.contains(&it.table));
        for old in self.catalog.tables().filter(refers).cloned().collect::<Vec<_>>() {
            let mut new = Table::clone(&old);
            let keys = new.foreign_keys.iter_mut().filter(|foreign| ids.contains(&foreign.table));
            for number in keys.flat_map(|foreign| &mut foreign.referenced) {
                *number = numbers.get(number).copied().unwrap_or(*number);
            }
            self.replace(Relation::Table(old), Relation::Table(Arc::new(new)))?;
        }
        Ok(())
    }

    /// A table with the rows, columns, checks and indexes that a partition has.
    fn standing_alone(&mut self, partition: ObjectId, id: ObjectId, name: &QualifiedName) -> Result<Table> {
        let mut table = Table { id, name: name.clone(), ..Table::clone(&*self.partition_as_table(partition)?) };
        if let Some(storage) = table.partitioning.only_storage() {
            let Partition { rewritten_from, splits, .. } = table.partitioning.partitions[0].clone();
            table.partitioning = Partitioning::single(storage);
            table.partitioning.partitions[0].rewritten_from = rewritten_from;
            table.partitioning.partitions[0].splits = splits;
        }
        table.checks = self.checks_of(partition);
        table.checks.iter_mut().for_each(|check| check.id = self.fresh_object());
        give_checks_distinct_names(&mut table);
        table.foreign_keys.iter_mut().for_each(|foreign| foreign.id = self.fresh_object());
        table.sequences.clear();
        let indexes = std::mem::take(&mut table.indexes);
        for index in indexes {
            let stem = &name.name[..name.name.floor_char_boundary(50)];
            let is_free = |own: &String| {
                !self.catalog.is_name_taken(&name.sibling(own))
                    && table.indexes.iter().all(|it| it.name != *own)
                    && table.constraints().all(|it| it.name() != own)
            };
            let own = (1..).map(|number| format!("{stem}_idx{number}")).find(is_free).expect("numbers do not run out");
            table.indexes.push(Index { id: self.fresh_object(), name: own, ..index });
        }
        Ok(table)
    }

    /// A partition's comments, under the names that its checks have in the table that `standing_alone` made of it.
    fn comments_on_leaving_checks(&self, partition: ObjectId, table: &Table) -> CheckComments {
        let all = self.checks_of(partition);
        let renamed = |(name, text)| {
            let own = self.catalog.get(partition)?.checks().iter().find(|check| check.name == name)?;
            let position = all.iter().position(|check| check.merges_with(own))?;
            Some((table.checks[position].name.clone(), text))
        };
        self.comments_on_checks(partition).into_iter().filter_map(renamed).collect()
    }

    fn hand_partitions(
        &mut self,
        partitions: &[ObjectId],
        from: &Table,
        to: &Table,
        incoming: Option<&Incoming>,
    ) -> Result<()> {
        let number = |number| incoming.map_or(number, |it| it.numbers[&number]);
        for &id in partitions {
            let old = self.named_partition(id)?;
            let mut columns = columns_with(old.own.as_deref(), &from.columns);
            columns.iter_mut().for_each(|column| column.number = number(column.number));
            let own = OwnColumns::between(&columns, &to.columns);
            let mut new = NamedPartition { table: to.id, own, ..NamedPartition::clone(&old) };
            new.checks.iter_mut().for_each(|check| check.condition = check.condition.renumbered(number));
            new.renumberings.extend(incoming.and_then(|it| it.renumbering.clone()));
            // Whatever they are in is locked already.
            let change =
                CatalogChange::Replace { old: Relation::Partition(old), new: Relation::Partition(Arc::new(new)) };
            self.catalog = self.catalog.with(std::slice::from_ref(&change))?;
            self.changes.push(change);
        }
        Ok(())
    }
}

/// A partition's own check may have the name of one that it inherits. In a table, the later of the two is given another.
fn give_checks_distinct_names(table: &mut Table) {
    for position in 0..table.checks.len() {
        let name = &table.checks[position].name;
        let is_repeated = table.checks[..position].iter().any(|earlier| earlier.name == *name)
            || table.foreign_keys.iter().any(|foreign| foreign.name == *name);
        if is_repeated {
            let is_taken = |name: &str| table.constraints().any(|constraint| constraint.name() == name);
            table.checks[position].name = derived_name(&table.name.name, &[], "check", is_taken);
        }
    }
}

/// Pairs columns by their names.
fn matching_columns(
    table: &Table,
    root: &Table,
    locale: model::Collation,
) -> Result<HashMap<ColumnNumber, ColumnNumber>> {
    let mismatch = |message: String| Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    let (own_name, root_name) = (&table.name.name, &root.name.name);
    if let Some(extra) = table.columns.iter().find(|own| root.columns.iter().all(|column| column.name != own.name)) {
        return mismatch(format!(
            "table \"{own_name}\" contains column \"{}\" not found in parent \"{root_name}\"",
            extra.name
        ));
    }
    let mut numbers = HashMap::new();
    for column in &root.columns {
        let name = &column.name;
        let Some(own) = table.columns.iter().find(|own| own.name == *name) else {
            return mismatch(format!("child table is missing column \"{name}\""));
        };
        // An earlier build stored `timestamp(6)` as `timestamp`.
        let type_of = |column: &TableColumn| (column.ty, rounded_digits(column.second_digits), column.domain);
        if type_of(own) != type_of(column) {
            return mismatch(format!("child table \"{own_name}\" has different type for column \"{name}\""));
        }
        // Before cluster version 6, COLLATE "C" was not kept.
        let collation = |column: &TableColumn| column.collation.unwrap_or(locale);
        if collation(own) != collation(column) {
            let message = format!("child table \"{own_name}\" has different collation for column \"{name}\"");
            return Err(SqlError::new(SqlState::COLLATION_MISMATCH, message));
        }
        if column.not_null && !own.not_null {
            return mismatch(format!("column \"{name}\" in child table must be marked NOT NULL"));
        }
        numbers.insert(own.number, column.number);
    }
    for own in &table.columns {
        let inherited = root.columns.iter().find(|column| column.name == own.name).and_then(|it| it.generated.as_ref());
        if own.generated.as_ref().map(|it| it.renumbered(|number| numbers[&number])).as_ref() != inherited {
            return mismatch(format!("column \"{}\" in child table has a conflicting generation expression", own.name));
        }
    }
    Ok(numbers)
}
