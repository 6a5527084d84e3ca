//! CREATE TABLE ... PARTITION BY, and CREATE TABLE ... PARTITION OF.

use std::sync::Arc;

use model::catalog::{Branch, Distribution, Partitioning, Relation, Strategy, Table, Template};
use model::{ColumnNumber, Result, SqlError, SqlState};
use plan::partitions::compares_as_held;

use super::{Edit, Parent, invalid_definition, invalid_object, stored_columns, wrong_object};
use crate::Statement;
use crate::define::Definer;
use crate::partition_command::{CreatePartition, Element, PartitionBy, PartitionKey};
use crate::refusal::refuse;
use crate::syntax::{ConstraintRule, CreateTable, DistributedBy, TableContent, TableElement, syntax_error};

const TAG: &str = "CREATE TABLE";

impl Definer<'_> {
    pub(super) fn create_partitioned_table(&mut self, create: &CreateTable, by: &PartitionBy) -> Result<Statement> {
        if matches!(create.content, TableContent::Query { .. }) {
            return Err(syntax_error("cannot create a partitioned table using CREATE TABLE AS SELECT")
                .hint("Use CREATE TABLE followed by INSERT ... SELECT instead."));
        }
        let name = self.place(&create.name, create.temporary)?;
        let exists = self.catalog.is_name_taken(&name);
        match self.create_table(create)? {
            Statement::Define { changes, .. } if !exists => self.changes = changes,
            skipped => return Ok(skipped),
        }
        let plain = self.table(&[name.schema, name.name])?;
        let templates = self.templates(&plain, &by.sublevels)?;
        let key = partition_key(&plain, &by.key, self.catalog.locale())?;
        let partitioning = Partitioning { key, strategy: Some(by.key.strategy), templates, ..Partitioning::default() };
        let table = Arc::new(Table { partitioning, ..Table::clone(&plain) });
        self.replace(Relation::Table(plain), Relation::Table(table.clone()))?;

        let parent = self.parent(table.id)?;
        let mut edit = parent.edit();
        let planned = self.expand(&by.elements, &parent.key, parent.strategy)?;
        self.add_planned(&parent, planned, 1, &mut edit)?;
        self.reorganized(TAG, edit)
    }

    fn templates(&mut self, table: &Table, levels: &[(PartitionKey, Vec<Element>)]) -> Result<Vec<Template>> {
        let mut templates = Vec::new();
        for (written, elements) in levels {
            let key = partition_key(table, written, self.catalog.locale())?;
            let partitions = self.template(elements, &stored_columns(table, &key), written.strategy)?;
            templates.push(Template { key, strategy: written.strategy, partitions });
        }
        Ok(templates)
    }

    pub(super) fn set_levels(&mut self, parent: &Parent, levels: &[(PartitionKey, Vec<Element>)]) -> Result<()> {
        refuse(parent.branch.is_some() || levels.is_empty(), "this form of ALTER TABLE")?;
        let mut table = Table::clone(&parent.root);
        table.partitioning.templates = self.templates(&table, levels)?;
        self.replace(Relation::Table(parent.root.clone()), Relation::Table(Arc::new(table)))
    }

    pub(super) fn create_partition(&mut self, create: &CreatePartition) -> Result<Statement> {
        let name = self.place(&create.name, create.temporary)?;
        if create.if_not_exists && self.catalog.is_name_taken(&name) {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists, skipping", name.name));
            return Ok(self.defined(TAG));
        }
        let parent_id = self.table(&create.parent)?.id;
        self.require_owner(parent_id)?;
        let parent = self.parent(parent_id)?;
        check_same_lifetime(&parent, name.is_temporary())?;
        let is_same = |written| is_distributed_so(&parent.root, written);
        refuse(
            !create.distribution.as_ref().is_none_or(is_same),
            "a partition that is not distributed as its table is",
        )?;
        let bounds = self.bounds(&create.bounds, &parent.key, parent.strategy)?;
        let mut edit = parent.edit();
        self.make_room(&parent, &name.name, &bounds, &mut edit)?;

        let mut named = parent.named(self.fresh_object(), name.clone(), None);
        if !create.constraints.is_empty() {
            let mut own = Table { name, checks: Vec::new(), ..Table::clone(&parent.root) };
            for constraint in &create.constraints {
                refuse(!matches!(constraint.rule, ConstraintRule::Check { .. }), "a partition with a key of its own")?;
            }
            self.add_first_constraints(&mut own, create.constraints.iter().collect())?;
            named.checks = own.checks;
        }
        match &create.partition_by {
            Some(by) => add_branch(&parent, named.id, bounds, by, self.catalog.locale(), &mut edit)?,
            None => {
                edit.change.partitions.push(parent.leaf(named.id, bounds, self.fresh_storage_for(&parent.root.name)))
            }
        }
        self.create_relation(Relation::Partition(Arc::new(named)))?;
        self.reorganized(TAG, edit)
    }

    /// A table that is made LIKE a partitioned one is probably to become a partition, so it is distributed alike.
    pub(in crate::define) fn distribution_of_partitioned_model(
        &self,
        elements: &[TableElement],
    ) -> Result<Option<Distribution>> {
        let Some(TableElement::Like(table, ..)) = elements.first() else { return Ok(None) };
        Ok(self.partitioned_root(self.any_table(table)?.id).map(|root| root.distribution.clone()))
    }
}

fn add_branch(
    parent: &Parent,
    id: model::ObjectId,
    bounds: model::catalog::Bounds,
    by: &PartitionBy,
    locale: model::Collation,
    edit: &mut Edit,
) -> Result<()> {
    refuse(!by.elements.is_empty() || !by.sublevels.is_empty(), "Greenplum's list of partitions after PARTITION OF")?;
    let key = partition_key(&parent.root, &by.key, locale)?;
    edit.change.branches.push(Branch { id, parent: parent.branch, bounds, key, strategy: by.key.strategy });
    Ok(())
}

pub(super) fn check_same_lifetime(parent: &Parent, is_temporary: bool) -> Result<()> {
    match parent.name.is_temporary() == is_temporary {
        true => Ok(()),
        false => Err(wrong_object("a partition and its table must both be temporary, or both be permanent")),
    }
}

fn is_distributed_so(table: &Table, written: &DistributedBy) -> bool {
    match written {
        DistributedBy::Replicated => table.distribution == Distribution::Replicated,
        DistributedBy::Randomly => table.distribution == Distribution::Random,
        DistributedBy::Columns(names) => {
            stored_columns(table, table.distribution.keys()).iter().map(|column| &column.name).eq(names)
        }
    }
}

fn partition_key(table: &Table, written: &PartitionKey, locale: model::Collation) -> Result<Vec<ColumnNumber>> {
    const MAX_COLUMNS: usize = 32;
    if written.columns.len() > MAX_COLUMNS {
        return Err(invalid_definition(format!("cannot partition using more than {MAX_COLUMNS} columns")));
    }
    if written.strategy == Strategy::List && written.columns.len() > 1 {
        return Err(invalid_object("cannot use \"list\" partition strategy with more than one column"));
    }
    let number = |name: &String| {
        let missing = || format!("column \"{name}\" named in partition key does not exist");
        let column = table.columns.iter().find(|column| column.name == *name);
        let column = column.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_COLUMN, missing()))?;
        refuse(!compares_as_held(column.ty), &format!("a partition key of type {}", column.ty))?;
        // Bounds are compared by their bytes.
        let has_own_order = column.ty.is_collatable() && column.collation.unwrap_or(locale).icu_locale().is_some();
        refuse(written.strategy == Strategy::Range && has_own_order, "a range partition key with an ICU collation")
            .map_err(|error| error.hint("Declare the column with COLLATE \"C.utf8\"."))?;
        Ok(column.number)
    };
    written.columns.iter().map(number).collect()
}
