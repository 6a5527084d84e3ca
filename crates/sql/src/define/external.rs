//! CREATE, ALTER and DROP EXTERNAL TABLE. In the catalog it is a table whose own storage stays empty.

use std::sync::Arc;

use expr::Expr;
use model::catalog::{Distribution, External, ExternalRejects, Relation, Table};
use model::{Result, SqlError, SqlState, Type, Value};
use plan::logical::Logical;
use plan::{IcebergLocation, Location, RejectLimit};

use crate::binder::Binder;
use crate::define::Definer;
use crate::external::is_iceberg;
use crate::query::Rows;
use crate::refusal::refuse;
use crate::scope::Clause;
use crate::syntax::{
    Command, CreateTable, DistributedBy, ExternalCommand, ExternalDefinition, Name, RejectClause, TableContent, ast,
    syntax_error,
};
use crate::{Statement, Write, WriteVerb};

fn check_locations(external: &External) -> Result<()> {
    if !is_iceberg(external) {
        return external.locations.iter().try_for_each(|location| Location::parse(location).map(drop));
    }
    refuse(external.is_writable, "writing to an Iceberg table")?;
    refuse(external.rejects.is_some(), "a reject limit for an Iceberg table")?;
    let Some((table, folders)) = external.locations.split_first() else { return Err(syntax_error("no location")) };
    for folder in folders {
        model::version::require(model::version::FormatVersion::V7, "a further folder of an Iceberg table")?;
        let path = Location::parse(folder)?.path;
        refuse(path.contains('*') || path.contains(".metadata.json"), "an Iceberg table with several locations")
            .map_err(|error| error.hint("Any location after the first names a folder in which the table has files."))?;
    }
    IcebergLocation::parse(table).map(drop)
}

impl Definer<'_> {
    pub fn external_command(&mut self, ExternalCommand { command, definition }: &ExternalCommand) -> Result<Statement> {
        let (statement, tag) = match (command, definition) {
            (Command::CreateTable(create), Some(definition)) => return self.create_external(create, definition),
            (Command::Drop { kind, names, if_exists, cascade }, _) => {
                self.require_external(names)?;
                (self.drop_objects(*kind, names, *if_exists, *cascade)?, "DROP EXTERNAL TABLE")
            }
            (Command::Alter { kind, name, if_exists, only, actions }, _) => {
                self.require_external(std::slice::from_ref(name))?;
                (self.alter(*kind, name, *if_exists, *only, actions)?, "ALTER EXTERNAL TABLE")
            }
            _ => return Err(SqlError::unsupported("this statement, for an external table,")),
        };
        match statement {
            Statement::Define { changes, .. } => Ok(Statement::Define { tag, changes }),
            other => Ok(other),
        }
    }

    fn require_external(&self, names: &[Name]) -> Result<()> {
        for name in names {
            match self.find_relation(name)? {
                Some(Relation::Table(table)) if table.external.is_some() => {}
                Some(other) => {
                    let message = format!("\"{}\" is not an external table", other.name().name);
                    return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
                }
                None => {}
            }
        }
        Ok(())
    }

    fn create_external(&mut self, create: &CreateTable, definition: &ExternalDefinition) -> Result<Statement> {
        const TAG: &str = "CREATE EXTERNAL TABLE";
        let TableContent::Elements(elements) = &create.content else {
            return Err(syntax_error("columns were expected"));
        };
        if definition.is_writable { self.require_may_write_files() } else { self.require_may_load_files() }?;
        let name = self.place(&create.name, create.temporary)?;
        if create.if_not_exists && self.catalog.is_name_taken(&name) {
            self.notice(SqlState::DUPLICATE_TABLE, format!("relation \"{}\" already exists, skipping", name.name));
            return Ok(self.defined(TAG));
        }
        refuse(matches!(create.distribution, Some(DistributedBy::Replicated)), "a replicated external table")?;
        let mut table = self.table_from_elements(name, elements)?;
        // LIKE brings these along, and Greenplum drops them too.
        table.columns.iter_mut().for_each(|column| column.not_null = false);
        table.external = Some(External {
            locations: definition.locations.clone(),
            is_writable: definition.is_writable,
            options: definition.options.clone(),
            rejects: definition.rejects.as_ref().map(|clause| self.external_rejects(&table, clause)).transpose()?,
        });
        if let Some(rejects) = table.external.as_mut().and_then(|external| external.rejects.as_mut()) {
            rejects.owns_log |=
                definition.owns_log && rejects.log.is_some_and(|log| self.catalog.owns(self.user(), log));
        }
        table.external.iter().try_for_each(check_locations)?;
        self.check_external(&table)?;
        self.create(table, create.distribution.as_ref(), Distribution::Random)?;
        Ok(self.defined(TAG))
    }

    fn external_rejects(&mut self, table: &Table, clause: &RejectClause) -> Result<ExternalRejects> {
        let changes = self.changes.len();
        let log = clause.logs.then(|| self.log_table(table, clause.into.as_deref())).transpose()?;
        let is_new = self.changes.len() > changes;
        let (RejectLimit::Rows(limit) | RejectLimit::Percent(limit)) = clause.limit;
        Ok(ExternalRejects {
            label: log.as_ref().and_then(|log| self.distinct_label(table, log.id)),
            limit,
            is_percent: matches!(clause.limit, RejectLimit::Percent(_)),
            log: log.map(|log: Arc<Table>| log.id),
            owns_log: is_new && clause.into.is_none() && !clause.is_persistent,
        })
    }

    /// `SELECT gp_truncate_error_log(name)`, if the query is just that.
    pub fn truncate_error_log(&mut self, query: &ast::Query) -> Result<Option<Statement>> {
        const FUNCTION: &str = "gp_truncate_error_log";
        let ast::Body::Select(select) = &query.body else { return Ok(None) };
        let [ast::Output { expr: ast::Expr { kind: ast::ExprKind::Call(call), .. }, .. }] = &select.outputs[..] else {
            return Ok(None);
        };
        let is_alone =
            select.from.is_empty() && select.condition.is_none() && select.having.is_none() && select.qualify.is_none();
        let [name] = &call.args[..] else { return Ok(None) };
        if call.name != FUNCTION || !is_alone || !query.ordering.is_empty() || query.with.is_some() {
            return Ok(None);
        }
        if self.in_level(Default::default(), |binder| binder.overrides_borrowed_name(call))? {
            return Ok(None);
        }
        // Only a session can change a table. An interpreter that is refused here hands the statement to its session.
        refuse(!self.environment.runs_calls(), "gp_truncate_error_log in a function that is called for each row")?;
        let name = self.standalone(Clause::Argument, name)?;
        let (table, log) = self.error_log_named(&[name])?;
        refuse(log != Binder::usual_log_name(&table), "gp_truncate_error_log of a log that other tables may share")?;
        let found = self.find_relation(&log)?.map(|_| self.table(&log)).transpose()?;
        let answer = Expr::Literal(Value::Bool(found.is_some()), Type::Bool);
        let query = self.finish(Rows { plan: Logical::unit(), outputs: vec![(FUNCTION.to_owned(), answer)] })?;
        let Some(table) = found else { return Ok(Some(Statement::Query(query))) };
        self.as_reject_log(&table)?;
        let Statement::Define { changes, .. } = self.truncate(&[(log, false)], false, false)? else { return Ok(None) };
        let write = Write {
            verb: WriteVerb::Select,
            table,
            changes,
            query,
            returning: true,
            has_writes_in_with: false,
            targets: Vec::new(),
        };
        Ok(Some(Statement::Write(write)))
    }

    /// Refuses an external table that could not be used, or that promises what nothing would enforce.
    pub(super) fn check_external(&mut self, table: &Table) -> Result<()> {
        let Some(external) = &table.external else { return Ok(()) };
        let is_constrained = !table.checks.is_empty() || table.columns.iter().any(|it| it.is_constrained());
        let has_keys = !table.indexes.is_empty() || !table.foreign_keys.is_empty();
        refuse(is_constrained || has_keys, "a constraint or an index on an external table")?;
        if !external.is_writable {
            return Binder::check_format(table, external);
        }
        if external.rejects.is_some() {
            return Err(syntax_error("single row error handling may not be used with a writable external table"));
        }
        self.export_of(table).map(drop)
    }
}
