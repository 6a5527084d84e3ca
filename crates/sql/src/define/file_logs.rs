//! The part that a table's file logs have in the statements that define it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use model::catalog::{Access, Catalog, FileLogOf, PastUse, QualifiedName, Relation, Split, Table};
use model::{LockMode, ObjectId, Result, SqlError, SqlState};

use super::Definer;
use crate::ClonedRows;
use crate::past::NumberedPast;

/// Has the clone of a log count as restored to the present. It lacks whatever is loaded later, so no load adopts it unasked.
pub(super) fn mark_as_set_back(log: &mut Table) {
    let now = model::clock::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
    for partition in &mut log.partitioning.partitions {
        let own = partition.storage;
        partition.splits.push(Split { whole: own, first: own, rest: own, restored_to: Some(now) });
    }
}

impl Definer<'_> {
    /// `ALTER TABLE log SET (file_log_of = 'table')`, by which the owner of both says that they match, or RESET.
    pub(super) fn set_file_log_of(&mut self, log: &mut Table, table: Option<&str>) -> Result<()> {
        let Some(name) = table else {
            log.file_log_of = None;
            return Ok(());
        };
        let table = self.table(&crate::syntax::parse_name(name)?)?;
        self.require_owner(table.id)?;
        self.lock(table.id, LockMode::Append);
        if !self.catalog.may_be_file_log_of(log, &table) {
            let message = format!("\"{}\" cannot be a file log of \"{}\"", log.name.name, table.name.name);
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message).detail(
                "A log has the columns that FILE_LOG writes, no log of its own, and is temporary if its table is.",
            ));
        }
        let former_names = log.file_log_of.take().map(|of| of.former_names).unwrap_or_default();
        log.file_log_of = Some(FileLogOf { table: table.id, former_names });
        Ok(())
    }

    /// Fails if a log is among these relations, and its table is not.
    pub(super) fn check_logs_go_with_tables(&self, ids: &BTreeSet<ObjectId>, verb: &str) -> Result<()> {
        let goes = |id: ObjectId| ids.contains(&id) || self.catalog.ancestors(id).iter().any(|it| ids.contains(it));
        let tables = ids.iter().filter_map(|id| self.catalog.get(*id)?.as_table());
        let mut alone = tables.filter(|log| log.file_log_of.as_ref().is_some_and(|of| !goes(of.table)));
        alone.try_for_each(|log| self.catalog.check_is_no_file_log(log, verb))
    }

    /// These tables or partitions, and the logs that are emptied with them.
    pub(super) fn with_file_logs(&self, ids: &[ObjectId]) -> Vec<ObjectId> {
        let logs = ids.iter().flat_map(|id| self.catalog.file_logs(*id)).map(|log| log.id);
        ids.iter().copied().chain(logs).collect()
    }

    pub(super) fn truncate_file_logs(&mut self, table: ObjectId) -> Result<()> {
        for log in self.catalog.file_logs(table) {
            self.notice(SqlState::SUCCESSFUL_COMPLETION, format!("truncate empties file log \"{}\"", log.name.name));
            let mut new = self.emptied(&log);
            super::reshape::end_move(&mut new);
            self.replace(Relation::Table(log), Relation::Table(Arc::new(new)))?;
        }
        Ok(())
    }

    /// Brings back the logs that a dropped table's policies read, which must be there before it is. `name` is its next name.
    pub(super) fn undrop_logs_of_policies(
        &mut self,
        then: &Catalog,
        source: &Table,
        name: &QualifiedName,
        past: &NumberedPast,
    ) -> Result<Vec<ClonedRows>> {
        let family = then.descendants(source.id).into_iter().chain([source.id]);
        let conditions = family.filter_map(|id| then.access(id)).flat_map(Access::definitions);
        let read: BTreeSet<_> = conditions.flat_map(|condition| condition.relations()).collect();
        let mut cloned = Vec::new();
        for log in then.file_logs(source.id) {
            if read.contains(&log.id) && self.catalog.get(log.id).is_none() {
                let name =
                    self.catalog.name_for_file_log(&log, source, name, then.access(source.id).map(|it| it.owner));
                cloned.push(self.duplicate_file_log(then, &log, &name, Some(past), true)?);
            }
        }
        Ok(cloned)
    }

    fn duplicate_file_log(
        &mut self,
        then: &Catalog,
        log: &Table,
        name: &QualifiedName,
        past: Option<&NumberedPast>,
        is_undrop: bool,
    ) -> Result<ClonedRows> {
        past.map_or(Ok(()), |numbered| numbered.past.check_is_kept(log))?;
        let new_id = |old| if is_undrop && self.catalog.get(old).is_none() { old } else { self.fresh_object() };
        let copied = then.duplicate_table(log, &self.catalog, name, new_id)?;
        self.create_duplicate(&copied, log, past, is_undrop).map(|(table, storages)| ClonedRows { table, storages })
    }

    /// Gives `copy` the logs that `source` has in `then`. A clone gets only those that its maker may read.
    ///
    /// For UNDROP, `undropped` has those of them that are back already.
    pub(super) fn duplicate_file_logs(
        &mut self,
        then: &Catalog,
        source: &Table,
        copy: &Arc<Table>,
        past: Option<&NumberedPast>,
        mut undropped: Option<Vec<ClonedRows>>,
    ) -> Result<Vec<ClonedRows>> {
        let is_undrop = undropped.is_some();
        let mut cloned = Vec::new();
        for log in then.file_logs(source.id) {
            let may_read = match past {
                Some(it) => it.past.check_may_read(self.user(), &Relation::Table(log.clone()), PastUse::Whole).is_ok(),
                None => self.may_name(&log.name) && then.may_read_all_of(self.user(), log.id),
            };
            if !is_undrop && !may_read {
                let message = format!("the clone does not get file log \"{}\", which you may not read", log.name.name);
                self.notice(SqlState::WARNING, message);
                continue;
            }
            let rows = match undropped.as_mut().and_then(|all| all.extract_if(.., |it| it.table.id == log.id).next()) {
                Some(rows) => rows,
                None => {
                    let (name, _) = then.place_file_log(&log, source, &self.catalog, copy)?;
                    self.duplicate_file_log(then, &log, &name, past, is_undrop)?
                }
            };
            let owner = then.owner_of_file_log_copy((&log, &rows.table.name), source, &self.catalog, copy)?;
            self.change(rows.table.give_file_log(owner))?;
            cloned.push(rows);
        }
        Ok(cloned)
    }
}
