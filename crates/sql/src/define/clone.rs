//! `CREATE TABLE ... CLONE` and `UNDROP TABLE`, which give a table's files further names instead of copying its rows.
//!
//! A clone is a new table of whoever makes it. UNDROP clones the table as it was before the commit that dropped it, and
//! keeps its ids, so that its earlier history stays its own and obeys its grants.

use std::sync::Arc;

use model::catalog::{
    Access, Catalog, CatalogChange, CopiedTable, ForeignKey, Moment, Part, PastUse, Privileges, Relation, Subject,
    Table,
};
use model::{ColumnNumber, CommitNumber, LockMode, ObjectId, Result, SqlError, SqlState, StorageId};

use super::Definer;
use crate::foreign_keys::stored_columns;
use crate::past::NumberedPast;
use crate::refusal::refuse;
use crate::syntax::{CloneTable, ForeignKeyDefinition};
use crate::{Reference, Statement, TableClone};

/// Each storage to read, with the one that gets its rows.
type StoragePairs = Vec<(StorageId, StorageId)>;

fn names_of(table: &Table, numbers: &[ColumnNumber]) -> Vec<String> {
    stored_columns(table, numbers).iter().map(|column| column.name.clone()).collect()
}

impl Definer<'_> {
    pub fn clone_table(&mut self, command: &CloneTable) -> Result<Statement> {
        const TAG: &str = "CREATE TABLE";
        let name = self.place(&command.name, command.is_temporary)?;
        if self.catalog.is_name_taken(&name) && command.if_not_exists {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists, skipping", name.name));
            return Ok(self.defined(TAG));
        }
        let (source, past) = match &command.moment {
            Some(moment) => {
                let Some(past) = self.past_at(moment)? else { return Ok(self.defined(TAG)) };
                (self.table_at(&command.source, &past.past, PastUse::Whole)?, Some(past))
            }
            None => {
                let source = self.table(&command.source)?;
                self.require_on_rows(source.id, Privileges::SELECT);
                (source, None)
            }
        };
        let user = self.user();
        self.require_all_rows(user, source.id, "clone");
        if let Some(NumberedPast { past, .. }) = &past {
            let mut conditions = past.catalog.access(source.id).into_iter().flat_map(Access::definitions);
            conditions.try_for_each(|condition| past.drift.check_columns(source.id, condition))?;
        }
        let catalog = match &past {
            Some(numbered) => numbered.past.catalog.clone(),
            None => self.with_latest_counters(&source)?,
        };
        refuse(catalog.partition(source.id).is_some(), "cloning a partition by itself")?;
        refuse(source.materialized.is_some(), "cloning a materialized view")?;
        catalog.check_is_no_file_log(&source, "clone")?;
        let copied = catalog.duplicate_table(&source, &self.catalog, &name, |_| self.fresh_object())?;
        let (table, storages) = self.create_duplicate(&copied, &source, past.as_ref(), false)?;
        if !source.foreign_keys.is_empty() {
            self.notice(SqlState::SUCCESSFUL_COMPLETION, "a clone does not get the table's foreign keys".to_owned());
        }
        let logs = self.duplicate_file_logs(&catalog, &source, &table, past.as_ref(), None)?;
        Ok(self.cloned(TAG, source.id, table, storages, logs, Vec::new()))
    }

    /// A transaction with an old snapshot may have numbered its own rows past where that has the table's sequences.
    fn with_latest_counters(&self, table: &Table) -> Result<Catalog> {
        let Some(drift) = self.environment.drift() else { return Ok(self.catalog.clone()) };
        let sequences = table.sequences.iter().filter_map(|owned| self.catalog.sequence(owned.sequence));
        let stale = sequences
            .filter(|it| self.catalog.position(it) == drift.then.position(it))
            .filter(|it| drift.now.counters_of(it.id).any(|counter| counter == it.counter()));
        let changes: Vec<_> =
            stale.map(|it| CatalogChange::SetCounter(it.counter(), Some(drift.now.position(it)))).collect();
        self.catalog.with(&changes)
    }

    pub fn undrop_table(&mut self, name: &[String]) -> Result<Statement> {
        const TAG: &str = "UNDROP TABLE";
        let found =
            self.candidates(name)?.find_map(|name| self.environment.dropped_table(&name, &self.catalog).transpose());
        let Some((id, commit, owner)) = found.transpose()? else {
            let message = format!("no table \"{}\" has been dropped within the history that is kept", name.join("."));
            return Err(
                SqlError::new(SqlState::UNDEFINED_TABLE, message).hint("gp_dropped_tables lists those that have.")
            );
        };
        let roles = self.catalog.roles();
        if !roles.is_superuser(self.user()) && !roles.has_privileges_of(self.user(), owner) {
            return Err(SqlError::denied(format!("must have been owner of table {}", name.join("."))));
        }
        self.lock(id, LockMode::Exclusive);
        let Some(numbered) = self.past(&Moment::Commit(CommitNumber(commit.0 - 1)))? else {
            return Ok(self.defined(TAG));
        };
        let then = &numbered.past.catalog;
        let source =
            then.get(id).and_then(Relation::as_table).ok_or_else(|| SqlError::internal("a drop had no table"))?;
        numbered.past.check_is_kept(source)?;
        // A log whose table lives on was freed by the transaction that dropped it.
        if source.file_log_of.as_ref().is_some_and(|of| self.catalog.get(of.table).is_none()) {
            then.check_is_no_file_log(source, "undrop")?;
        }
        let name = self.catalog.name_from(then, &source.name);
        if self.catalog.is_name_taken(&name) {
            let message = format!("relation \"{}\" already exists", source.name.name);
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message).hint("Rename it, and then UNDROP again."));
        }
        let early = self.undrop_logs_of_policies(then, source, &name, &numbered)?;
        // A partition or a sequence may have left the table in the transaction that dropped it, and so live on.
        let keep_if_free = |old: ObjectId| if self.catalog.get(old).is_some() { self.fresh_object() } else { old };
        let copied = then.duplicate_table(source, &self.catalog, &name, keep_if_free)?;
        let (created, storages) = self.create_duplicate(&copied, source, Some(&numbered), true)?;
        // A foreign key may refer to one of its logs.
        let logs = self.duplicate_file_logs(then, source, &created, Some(&numbered), Some(early))?;

        let created = self.catalog.get(created.id).and_then(Relation::as_table).cloned().unwrap_or(created);
        let mut table = Table::clone(&created);
        for foreign in &source.foreign_keys {
            self.bring_back_foreign_key(&mut table, source, foreign, then)?;
        }
        let table = Arc::new(table);
        if table != created {
            self.replace(Relation::Table(created), Relation::Table(table.clone()))?;
        }
        for (subject, text) in then.comments() {
            if let Subject::Object(holder, Part::Constraint(key)) = subject
                && let Some(old) = source.foreign_keys.iter().find(|old| old.id == key)
                && let Some(new) = table.foreign_keys.iter().find(|new| new.name == old.name)
                && self.catalog.root_table(holder).is_some_and(|root| root.id == table.id)
            {
                let subject = Subject::Object(holder, Part::Constraint(new.id));
                self.change(CatalogChange::Comment(subject, Some(text.into())))?;
            }
        }
        let valid = table.foreign_keys.iter().filter(|foreign| !foreign.is_unvalidated);
        let references = valid.filter_map(|foreign| Reference::find(&self.catalog, (table.id, foreign.id))).collect();
        Ok(self.cloned(TAG, id, table, storages, logs, references))
    }

    /// Makes the changes of [`Catalog::duplicate_table`], with new storages and counters. Returns the table, and each
    /// storage to read with the one that gets its rows.
    pub(super) fn create_duplicate(
        &mut self,
        copied: &CopiedTable,
        source: &Table,
        past: Option<&NumberedPast>,
        keeps_grants: bool,
    ) -> Result<(Arc<Table>, StoragePairs)> {
        let mut created = None;
        let mut position = None;
        for mut change in copied.changes.iter().cloned() {
            match &mut change {
                // It comes just before its sequence.
                CatalogChange::SetCounter(_, reached) => position = *reached,
                CatalogChange::Create(Relation::Sequence(sequence), _) => {
                    let sequence = Arc::make_mut(sequence);
                    sequence.generation = self.environment.fresh_id();
                    let Some(mut reached) = position.take() else { return Err(SqlError::internal("no counter")) };
                    match sequence.options.advance(&mut reached, 1).first() {
                        Some(next) => sequence.first = next.first,
                        None => {
                            sequence.first = reached.last_value;
                            self.change(CatalogChange::SetCounter(sequence.counter(), Some(reached)))?;
                        }
                    }
                }
                CatalogChange::Create(Relation::Table(table), _) => {
                    let mut new = self.emptied(table);
                    if keeps_grants {
                        // A file log names the storages that it has loaded, and must still find them.
                        let pairs = new.partitioning.partitions.iter_mut().zip(&table.partitioning.partitions);
                        pairs.for_each(|(new, old)| *new = old.rewritten_to(new.storage));
                    } else if new.has_columns_of_file_log() {
                        super::file_logs::mark_as_set_back(&mut new);
                    }
                    *table = created.insert(Arc::new(new)).clone();
                }
                _ => {}
            }
            match change {
                CatalogChange::SetCounter(..) => {}
                // Default privileges may open a clone to the readers of its source, so it keeps the policies.
                CatalogChange::Create(relation, Access { row_security, .. }) if !keeps_grants => {
                    let id = relation.id();
                    self.create_relation(relation)?;
                    self.replace_access(id, |new| Access { row_security, ..new.clone() })?;
                }
                change => self.change(change)?,
            }
        }
        let table = created.ok_or_else(|| SqlError::internal("a duplicate has no table"))?;
        self.check_ignores_locale(copied)?;
        let pair = |(from, to)| Ok((past.map_or(Ok(from), |past| past.storage(from))?, to));
        let storages = source.storages().zip(table.storages()).map(pair).collect::<Result<_>>()?;
        Ok((table, storages))
    }

    /// It refers to the same table if that is still there, and otherwise to the one that has its name.
    fn bring_back_foreign_key(
        &mut self,
        table: &mut Table,
        old: &Table,
        foreign: &ForeignKey,
        then: &Catalog,
    ) -> Result<()> {
        let parent_in = |catalog: &Catalog| catalog.get(foreign.table).and_then(|relation| catalog.table_of(relation));
        let has_columns =
            |it: &Arc<Table>| foreign.referenced.iter().all(|n| it.columns.iter().any(|c| c.number == *n));
        let living = parent_in(&self.catalog).filter(has_columns);
        let parent = living.clone().or_else(|| parent_in(then));
        let parent = parent.ok_or_else(|| SqlError::internal("a foreign key refers to no table"))?;
        let name = living.map_or_else(|| self.catalog.name_from(then, &parent.name), |it| it.name.clone());
        let definition = ForeignKeyDefinition {
            columns: names_of(old, &foreign.columns),
            table: vec![name.schema, name.name],
            referenced: names_of(&parent, &foreign.referenced),
            options: foreign.options,
            set_on_delete: names_of(old, &foreign.set_on_delete),
            is_unvalidated: foreign.is_unvalidated,
            is_enforced: foreign.is_enforced,
        };
        match self.add_foreign_key(table, Some(&foreign.name), &definition) {
            Err(error) if foreign.is_enforced => Err(error.context(format!("foreign key \"{}\"", foreign.name)).hint(
                "UNDROP the table that it refers to first. CREATE TABLE ... CLONE ... FOR SYSTEM_TIME needs no foreign keys.",
            )),
            Err(error) => {
                self.notice(SqlState::WARNING, format!("foreign key \"{}\" is left out: {}", foreign.name, error.message));
                Ok(())
            }
            added => added,
        }
    }

    fn cloned(
        &mut self,
        tag: &'static str,
        source: ObjectId,
        table: Arc<Table>,
        storages: StoragePairs,
        logs: Vec<crate::ClonedRows>,
        references: Vec<Reference>,
    ) -> Statement {
        let changes = std::mem::take(&mut self.changes);
        Statement::CloneTable(Box::new(TableClone { tag, changes, source, table, storages, logs, references }))
    }
}
