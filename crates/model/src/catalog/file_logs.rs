//! A file log belongs to one table or partition, and whatever empties, drops or copies that takes the log along.
//!
//! Invariant: a log that belongs to a table is never emptied, dropped, cloned or restored without it. So no load needs to
//! ask whether the two still match.

use std::collections::HashSet;
use std::sync::Arc;

use super::{Catalog, CatalogChange, Privileges, QualifiedName, Relation, Table};
use crate::{MAX_NAME_BYTES, ObjectId, Result, RoleId, SqlError, SqlState};

#[derive(Clone, Debug, PartialEq)]
pub struct FileLogOf {
    /// A table or a partition.
    pub table: ObjectId,
    /// Those of the logs that it is a copy of. A job that names one of them finds the copy, once it loads the copied table.
    pub former_names: Vec<String>,
}

impl FileLogOf {
    pub fn new(table: ObjectId) -> Self {
        Self { table, former_names: Vec::new() }
    }
}

impl Table {
    pub fn has_columns_of_file_log(&self) -> bool {
        let has_column = |name: &&str| self.columns.iter().any(|column| column.name == *name);
        let is_stored = self.external.is_none() && self.materialized.is_none();
        is_stored && ["host", "filename", "relname", "bytes", "modified_ns", "loaded_at"].iter().all(has_column)
    }

    /// The change that gives a log to a table.
    pub fn give_file_log(self: &Arc<Self>, owner: FileLogOf) -> CatalogChange {
        let new = Table { file_log_of: Some(owner), ..Table::clone(self) };
        CatalogChange::Replace { old: Relation::Table(self.clone()), new: Relation::Table(Arc::new(new)) }
    }
}

impl Catalog {
    /// The table or partition that a log belongs to.
    pub fn table_of_file_log(&self, log: &Table) -> Option<&Relation> {
        self.get(log.file_log_of.as_ref()?.table)
    }

    /// The logs of a table or a partition, and those of the partitions within it.
    pub fn file_logs(&self, table: ObjectId) -> Vec<Arc<Table>> {
        let family: HashSet<_> = self.descendants(table).into_iter().chain([table]).collect();
        let belongs = |log: &&Arc<Table>| log.file_log_of.as_ref().is_some_and(|of| family.contains(&of.table));
        self.tables().filter(belongs).cloned().collect()
    }

    /// The two must last equally long, and a log has no logs of its own.
    pub fn may_be_file_log_of(&self, log: &Table, table: &Table) -> bool {
        let is_apart = self.root_table(table.id).is_some_and(|root| root.id != log.id && root.file_log_of.is_none());
        is_apart
            && log.has_columns_of_file_log()
            && log.name.is_temporary() == table.name.is_temporary()
            && self.partition(log.id).is_none()
            && self.file_logs(log.id).is_empty()
    }

    /// Refuses to `verb` a log without its table.
    pub fn check_is_no_file_log(&self, log: &Table, verb: &str) -> Result<()> {
        let Some(table) = self.table_of_file_log(log) else { return Ok(()) };
        let message = format!("cannot {verb} \"{}\", which is a file log of \"{}\"", log.name.name, table.name().name);
        Err(SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .detail("TRUNCATE, DROP, CLONE, UNDROP and a restore of that table take its log along.")
            .hint("DELETE empties a log, and CREATE TABLE AS copies it. ALTER TABLE ... RESET (file_log_of) frees it."))
    }

    /// The name and the owner for the copy of a log, once `target` has `copy` as the copy of `table`.
    pub fn place_file_log(
        &self,
        log: &Table,
        table: &Table,
        target: &Catalog,
        copy: &Table,
    ) -> Result<(QualifiedName, FileLogOf)> {
        let name = target.name_for_file_log(log, table, &copy.name, target.access(copy.id).map(|it| it.owner));
        self.owner_of_file_log_copy((log, &name), table, target, copy).map(|owner| (name, owner))
    }

    /// The owner alone, for a copy of the log that has this name.
    pub fn owner_of_file_log_copy(
        &self,
        (log, name): (&Table, &QualifiedName),
        table: &Table,
        target: &Catalog,
        copy: &Table,
    ) -> Result<FileLogOf> {
        let family = |catalog: &Catalog, root| catalog.descendants(root).into_iter().chain([root]);
        let mut pairs = family(self, table.id).zip(family(target, copy.id));
        let found = log.file_log_of.clone().and_then(|of| Some((pairs.find(|(old, _)| *old == of.table)?.1, of)));
        let (new_table, mut owner) = found.ok_or_else(|| SqlError::internal("a file log is of no copied table"))?;
        owner.table = new_table;

        if name.name != log.name.name && !owner.former_names.contains(&log.name.name) {
            owner.former_names.push(log.name.name.clone());
        }
        Ok(owner)
    }

    /// A free name for the copy of `table`'s log, if the copy of the table has this name and owner.
    pub fn name_for_file_log(
        &self,
        log: &Table,
        table: &Table,
        copy: &QualifiedName,
        owner: Option<RoleId>,
    ) -> QualifiedName {
        let may_create = |(owner, schema)| self.privileges(owner, schema).contains(Privileges::CREATE);
        let keeps_schema = *copy == table.name && owner.zip(self.schema_id(&log.name.schema)).is_some_and(may_create);
        let beside = if keeps_schema { &log.name } else { copy };
        let wanted = name_for_copy(&log.name.name, &table.name.name, &copy.name);
        let numbered = |number: usize| {
            let suffix = if number == 0 { String::new() } else { number.to_string() };
            beside.sibling(&format!("{}{suffix}", &wanted[..wanted.floor_char_boundary(MAX_NAME_BYTES - suffix.len())]))
        };
        (0..).map(numbered).find(|name| !self.is_name_taken(name)).expect("numbers do not run out")
    }
}

/// Such as `twin_files` for `shipment_files`.
fn name_for_copy(log: &str, table: &str, copy: &str) -> String {
    if copy == table {
        return log.to_owned();
    }
    let name = format!("{copy}_{}", log.strip_prefix(&format!("{table}_")).unwrap_or(log));
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
}
