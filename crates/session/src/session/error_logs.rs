//! Keeps a table's rejected rows with it when it is renamed, or moved to another schema.
//!
//! A log is found by its table's name, and names that table in each row. So the statement that changes the name changes
//! the log too, in the same transaction and with ordinary SQL.

use std::sync::Arc;

use model::catalog::{Catalog, CatalogChange, External, Privileges, QualifiedName, Relation, Table};
use model::{ObjectId, Result};
use plan::RejectLog;

use super::Session;
use super::file_log::{literal, quoted};
use crate::copy_in::CopySource;
use crate::outcome::Outcome;

pub(super) struct Renamed {
    table: ObjectId,
    old: QualifiedName,
    new: QualifiedName,
    /// An external table's log, which may have any name.
    log: Option<ObjectId>,
    owns_log: bool,
}

pub(super) fn renamed_tables(changes: &[CatalogChange]) -> Vec<Renamed> {
    let renamed = |change: &CatalogChange| {
        let CatalogChange::Replace { old, new } = change else { return None };
        let external = match new {
            Relation::Table(table) => table.external.as_ref(),
            Relation::Partition(_) => None,
            _ => return None,
        };
        // A label does not change with its table's name.
        (old.name() != new.name() && external.and_then(External::label).is_none()).then(|| Renamed {
            table: new.id(),
            old: old.name().clone(),
            new: new.name().clone(),
            log: external.and_then(External::log),
            owns_log: external.and_then(External::own_log).is_some(),
        })
    };
    changes.iter().filter_map(renamed).collect()
}

fn usual_log_name(table: &QualifiedName) -> QualifiedName {
    table.sibling(&format!("{}_errors", table.name))
}

/// A log has no constraint, and no partition that could have one, so writing to it runs nobody's function.
fn as_log(relation: &Relation) -> Option<&Arc<Table>> {
    let Relation::Table(table) = relation else { return None };
    let has_the_columns = table.columns.iter().map(|column| (&*column.name, column.ty)).eq(RejectLog::COLUMNS);
    let is_stored = table.external.is_none() && table.materialized.is_none() && !table.partitioning.is_declared();
    (has_the_columns && is_stored && table.constraints().next().is_none()).then_some(table)
}

impl Session {
    pub(super) async fn move_rejected_rows(
        &mut self,
        tables: Vec<Renamed>,
        client: &mut impl CopySource,
    ) -> Result<()> {
        if tables.is_empty() {
            return Ok(());
        }
        let catalog = self.open_transaction().view().await?.catalog;
        for renamed in tables {
            let log = match renamed.log {
                Some(log) => catalog.get(log),
                None => catalog.find(&usual_log_name(&renamed.old)),
            };
            // Whoever may add rows under any name may also change a name. The rest is done by the right of the owner.
            let may_insert = |log: &Table| catalog.privileges(self.current_role(), log.id).contains(Privileges::INSERT);
            let follows = |log: &&Arc<Table>| renamed.owns_log || log.log_of == Some(renamed.table) || may_insert(log);
            let Some(log) = log.and_then(as_log).filter(follows) else { continue };
            let Some(owner) = catalog.access(log.id).and_then(|it| catalog.roles().get(it.owner)) else { continue };
            let statements = renamed.statements(log, &catalog);
            let may_mix_rows = may_insert(log) || renamed.old.name == renamed.new.name;
            let destination = catalog.find(&usual_log_name(&renamed.new)).and_then(as_log);
            let logs = std::iter::once(log).chain(destination).cloned().collect();
            let frame = self.enter_logs(logs, Some(owner)).await?;
            let outcome = async {
                // Another table's rows of that name would go along with the next rename, to where this role may read them.
                if !may_mix_rows && !statements.is_empty() && self.logs_rows_of(log, &renamed.new.name, client).await? {
                    return Ok(());
                }
                for sql in &statements {
                    self.run_sql(sql, client).await?;
                }
                Ok(())
            };
            let outcome: Result<()> = outcome.await;
            self.leave(frame);
            outcome?;
        }
        Ok(())
    }

    async fn logs_rows_of(&mut self, log: &Table, name: &str, client: &mut impl CopySource) -> Result<bool> {
        let query = format!("SELECT 1 FROM {} WHERE relname = {} LIMIT 1", quoted(&log.name), literal(name));
        let Outcome::Rows(mut rows, _) = self.run_sql(&query, client).await? else { return Ok(false) };
        let mut count = 0;
        while let Some(batch) = rows.next(usize::MAX).await? {
            count += batch.rows();
        }
        Ok(count > 0)
    }
}

impl Renamed {
    /// The statements that give the rows their table's new name, and bring them to where that name will find them.
    fn statements(&self, log: &Table, catalog: &Catalog) -> Vec<String> {
        let owner_of = |id| catalog.access(id).map(|access| access.owner);
        let owner = owner_of(log.id);
        let may = |schema: &str, wanted: Privileges| {
            let grants = |(role, schema)| catalog.privileges(role, schema).contains(wanted);
            owner.zip(catalog.schema_id(schema)).is_some_and(grants)
        };
        let destination = usual_log_name(&self.new);
        if !may(&log.name.schema, Privileges::USAGE) {
            return Vec::new();
        }
        let source = quoted(&log.name);
        let its_rows = format!("WHERE relname = {}", literal(&self.old.name));
        let relabel = format!("UPDATE {source} SET relname = {} {its_rows}", literal(&self.new.name));
        let may_move = may(&destination.schema, Privileges::USAGE) && may(&destination.schema, Privileges::CREATE);
        if log.name != usual_log_name(&self.old) || !may_move || destination.name.len() > expr::MAX_NAME_BYTES {
            return vec![relabel];
        }
        match catalog.find(&destination).map(as_log) {
            None if catalog.is_name_taken(&destination) => vec![relabel],
            None if destination.schema == log.name.schema => {
                vec![relabel, format!("ALTER TABLE {source} RENAME TO {}", expr::quote_identifier(&destination.name))]
            }
            None => vec![format!("ALTER TABLE {source} SET SCHEMA {}", expr::quote_identifier(&destination.schema))],
            // A table that had the name before has left its log behind.
            Some(Some(other)) if self.log.is_none() && owner_of(other.id) == owner => {
                let rest = "filename, linenum, colname, errcode, errmsg, rawdata";
                let rows = format!("SELECT cmdtime, {}, {rest} FROM {source} {its_rows}", literal(&self.new.name));
                vec![format!("INSERT INTO {} {rows}", quoted(&destination)), format!("DELETE FROM {source} {its_rows}")]
            }
            Some(_) => vec![relabel],
        }
    }
}
