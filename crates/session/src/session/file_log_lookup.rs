//! Finds the file log that a load names, or creates it.
//!
//! A job's search path may change, and so may its table's schema. So a log of the table itself comes first, wherever it lies.

use std::sync::Arc;

use itertools::Itertools;
use model::catalog::{Catalog, CatalogChange, Privileges, QualifiedName, Relation, Table};
use model::version::{self, FormatVersion};
use model::{Result, SqlError, SqlState};

use super::Session;
use super::environment::Environment;
use super::file_log::quoted;
use super::file_log_adoption::{STORAGES, has_storages};
use crate::copy_in::CopySource;
use crate::provisions::Provisions;

const COLUMNS: &str =
    "host text, filename text, relname text, bytes bigint, modified_ns bigint, loaded_at timestamptz, storages text";

pub(super) struct FoundLog {
    pub name: QualifiedName,
    /// Set if it is another role's, and is not the table that its name means in any other statement. It must then stay as it is.
    pub strangers: Option<Arc<Table>>,
}

impl Session {
    pub(super) async fn find_file_log(
        &mut self,
        written: &str,
        table: &Table,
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
        let found = match own.filter(|log| hides_free_log(log) || visible.is_none_or(is_anothers)) {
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
            if table.missing_file_logs.iter().any(|it| it == name) {
                return Err(left_behind(name, table));
            }
            let may_create = |schema| catalog.privileges(self.current_role(), schema).contains(Privileges::CREATE);
            let is_beside =
                path.contains(&table.name.schema) && catalog.schema_id(&table.name.schema).is_some_and(may_create);
            let schema = schema.or(is_beside.then(|| table.name.schema.clone()));
            return self.create_file_log(schema, name, client).await;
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
        let needs_storages = !has_storages(&log) && log.file_log_of.is_none() && !version::allows(FormatVersion::V6);
        if needs_storages && !is_strangers && catalog.owns(self.current_role(), log.id) {
            self.run_sql(&format!("ALTER TABLE {} ADD IF NOT EXISTS {STORAGES} text", quoted(&log.name)), client)
                .await?;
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
        let has_entries = match found {
            Some(log) => {
                !self.query_log(&format!("SELECT 1 FROM {} LIMIT 1", quoted(&log.name)), client).await?.is_empty()
            }
            None => false,
        };
        if has_entries { Ok(()) } else { Err(in_another_log(other)) }
    }

    async fn create_file_log(
        &mut self,
        schema: Option<String>,
        name: &str,
        client: &mut impl CopySource,
    ) -> Result<FoundLog> {
        let schema = schema.as_deref().map(|it| if it == self.temp_schema.name() { "pg_temp" } else { it });
        let written = schema.into_iter().chain([name]).map(expr::quote_identifier).join(".");
        self.run_sql(&format!("CREATE TABLE {written} ({COLUMNS}) DISTRIBUTED BY (filename)"), client).await?;
        let view = self.open_transaction().view().await?;
        let created = view.work.catalog.iter().rev().find_map(|change| match change {
            CatalogChange::Create(log, _) => Some(log.name().clone()),
            _ => None,
        });
        Ok(FoundLog { name: created.ok_or_else(|| SqlError::internal("no log was created"))?, strangers: None })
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

fn left_behind(name: &str, table: &Table) -> SqlError {
    let name = expr::quote_identifier(name);
    let message = format!("{} was cloned or restored without file log {name}", quoted(&table.name));
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .detail("That log belonged to no table then, or the clone's maker could not read it. A new one would load its files again.")
        .hint(format!("Clone or restore the log as of the same moment. To load every file, run: CREATE TABLE {name} ({COLUMNS})"))
}

fn in_another_log(log: &Table) -> SqlError {
    let message = format!("this table's files may be in another log of that name, {}", quoted(&log.name));
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).hint("Name the log with its schema.")
}

pub(super) fn not_a_log(name: &QualifiedName) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("{} is not a log of loaded files", quoted(name)))
}
