//! Finds the file log that a load names, or creates it.
//!
//! A job's search path may change, and so may its table's schema. So a log of the table itself comes first, wherever it lies.

use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{Catalog, CatalogChange, Privileges, QualifiedName, Relation, Table};
use model::{Result, SqlError, SqlState};

use super::Session;
use super::environment::Environment;
use super::file_log::quoted;
use crate::copy_in::CopySource;
use crate::provisions::Provisions;

/// What follows the name in a log's CREATE TABLE.
pub(super) const DEFINITION: &str = "(host text, filename text, relname text, bytes bigint, modified_ns bigint, \
    loaded_at timestamptz, storages text) DISTRIBUTED BY (filename)";

pub(super) struct FoundLog {
    pub name: QualifiedName,
    /// Set if it is another role's, and is not the table that its name means in any other statement. It must then stay as it is.
    pub strangers: Option<Arc<Table>>,
}

impl Session {
    pub(super) async fn find_file_log(
        &mut self,
        written: &str,
        table: &Arc<Table>,
        view: &dispatch::ReadView,
        client: &mut impl CopySource,
    ) -> Result<FoundLog> {
        let catalog = &view.catalog;
        let path = self.search_path_at(view);
        let mut parts = written.rsplit('.');
        let name = parts.next().unwrap_or_default();
        let schema =
            parts.next().map(|it| if it == "pg_temp" { self.temp_schema.name().to_owned() } else { it.to_owned() });
        let named_in = |schema: &String| catalog.find(&QualifiedName { schema: schema.clone(), name: name.to_owned() });
        let visible = match &schema {
            Some(schema) => named_in(schema),
            None => std::iter::once(&self.temp_schema.name().to_owned()).chain(&path).find_map(named_in),
        };
        let is_visible = |log: &Table| visible.is_some_and(|it| it.id() == log.id);
        let is_anothers = |it: &Relation| it.as_table().is_some_and(|log| catalog.table_of_file_log(log).is_some());
        let is_of_other_partition = |log: &Table| log.file_log_of.as_ref().is_none_or(|of| of.table != table.id);
        let rank = |log: &Arc<Table>| (is_of_other_partition(log), !is_visible(log), log.name.name != name);
        let own = logs_named(name, table, catalog).into_iter().min_by_key(rank);
        let hides_free_log = |log: &Arc<Table>| schema.is_none() && !is_of_other_partition(log);
        let is_own_used = match (&own, visible) {
            (None, _) => false,
            (Some(own), Some(named)) if !hides_free_log(own) && !is_anothers(named) => match named.as_table() {
                // An empty namesake, such as a failed load of release 0.5 left, must not hide the log that has the files.
                Some(free) if free.has_columns_of_file_log() => !self.has_entries(free, client).await?,
                _ => false,
            },
            (Some(_), _) => true,
        };
        let found = match own.filter(|_| is_own_used) {
            Some(own) => Some(own),
            None => {
                let found = visible.or(named_in(&table.name.schema).filter(|_| schema.is_none()));
                let as_table = |it| catalog.table_of(it).ok_or_else(|| not_a_log(it.name()));
                let found = found.map(as_table).transpose()?;
                if schema.is_none() {
                    self.check_no_other_has_the_files(name, found.as_deref(), table, catalog, client).await?;
                }
                found
            }
        };
        let Some(log) = found else {
            let may_create = |schema| catalog.privileges(self.current_role(), schema).contains(Privileges::CREATE);
            let is_beside =
                path.contains(&table.name.schema) && catalog.schema_id(&table.name.schema).is_some_and(may_create);
            let schema = schema.or(is_beside.then(|| table.name.schema.clone()));
            return self.create_file_log(schema, name, table, client).await;
        };
        if !log.has_columns_of_file_log() {
            return Err(not_a_log(&log.name));
        }
        // Whoever may load the table could have planted a log, to have this loader run her defaults and checks.
        let is_trusted = |owner| owner == self.current_role() || catalog.owns(owner, table.id);
        let is_strangers = !is_visible(&log) && !catalog.access(log.id).is_some_and(|it| is_trusted(it.owner));
        if is_strangers && may_run_code(&log) {
            return Err(in_another_log(&log));
        }
        Ok(FoundLog { name: log.name.clone(), strangers: is_strangers.then_some(log) })
    }

    /// A log that belongs to no table yet may have this one's files, so an empty one of its name must not take its place.
    async fn check_no_other_has_the_files(
        &mut self,
        name: &str,
        found: Option<&Table>,
        table: &Table,
        catalog: &Catalog,
        client: &mut impl CopySource,
    ) -> Result<()> {
        let may_have_them = |log: &&Arc<Table>| {
            log.name.name == name
                && !log.name.is_temporary()
                && found.is_none_or(|found| found.id != log.id)
                && log.has_columns_of_file_log()
                && catalog.table_of_file_log(log).is_none()
                && catalog
                    .access(log.id)
                    .is_some_and(|it| catalog.privileges(it.owner, table.id).contains(Privileges::INSERT))
        };
        let Some(other) = catalog.tables().find(may_have_them) else { return Ok(()) };
        match found {
            Some(log) if self.has_entries(log, client).await? => Ok(()),
            _ => Err(in_another_log(other)),
        }
    }

    async fn has_entries(&mut self, log: &Table, client: &mut impl CopySource) -> Result<bool> {
        Ok(!self.query_log(&format!("SELECT 1 FROM {} LIMIT 1", quoted(&log.name)), client).await?.is_empty())
    }

    /// The log is its table's from the start. If it may not be begun, the error takes its creation back.
    async fn create_file_log(
        &mut self,
        schema: Option<String>,
        name: &str,
        table: &Arc<Table>,
        client: &mut impl CopySource,
    ) -> Result<FoundLog> {
        let schema = schema.as_deref().map(|it| if it == self.temp_schema.name() { "pg_temp" } else { it });
        let written = schema.into_iter().chain([name]).map(expr::quote_identifier).join(".");
        self.run_sql(&format!("CREATE TABLE {written} {DEFINITION}"), client).await?;
        let view = self.open_transaction().view().await?;
        let created = view.work.catalog.iter().rev().find_map(|change| match change {
            CatalogChange::Create(log, _) => view.catalog.get(log.id())?.as_table().cloned(),
            _ => None,
        });
        let log = created.ok_or_else(|| SqlError::internal("no log was created"))?;
        let catalog = view.catalog.clone();
        drop(view);
        let adoption = self.begin_file_log(&log, table, &catalog, client).await?;
        self.adopt_file_log(adoption).await?;
        Ok(FoundLog { name: log.name.clone(), strangers: None })
    }

    fn search_path_at(&self, view: &dispatch::ReadView) -> Vec<String> {
        let provisions = Provisions::default();
        let environment = Environment {
            session: self,
            present: &self.settings,
            supply: provisions.supply(None),
            view,
            context: self.context.clone(),
        };
        sql::Environment::search_path(&environment)
    }
}

/// The logs in the table's tree of partitions that have this name, or are copies of one that had it.
fn logs_named(name: &str, table: &Table, catalog: &Catalog) -> Vec<Arc<Table>> {
    let mut logs = catalog.file_logs(catalog.root_table(table.id).map_or(table.id, |root| root.id));
    logs.retain(|log| {
        log.name.name == name || log.file_log_of.iter().any(|of| of.former_names.iter().any(|it| it == name))
    });
    logs
}

/// Whether inserting a row may evaluate an expression that is stored with the table, or with one of its partitions.
fn may_run_code(table: &Table) -> bool {
    let has_expression = table.columns.iter().any(|column| column.expression().is_some() || column.domain.is_some());
    has_expression || !table.checks.is_empty() || table.partitioning.is_declared()
}

fn in_another_log(log: &Table) -> SqlError {
    let message = format!("this table's files may be in another log of that name, {}", quoted(&log.name));
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).hint("Name the log with its schema.")
}

pub(super) fn not_a_log(name: &QualifiedName) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("{} is not a log of loaded files", quoted(name)))
}
