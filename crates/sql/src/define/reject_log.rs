//! The table in which `COPY ... LOG ERRORS` records the rows that it rejects.
//!
//! It is an ordinary table, so it commits with the load, is mirrored, and can be queried, emptied and dropped. The
//! segments append to it without a plan, so it must be one that takes any row on any segment.

use std::sync::Arc;

use model::catalog::{Distribution, External, Privileges, Relation, Table};
use model::{LockMode, ObjectId, Result, SqlError, SqlState};
use plan::RejectLog;

use super::table::plain_column;
use crate::binder::Binder;
use crate::define::Definer;
use crate::syntax::TableElement;

impl Definer<'_> {
    pub fn reject_log(&mut self, loaded: &Table, named: Option<&[String]>) -> Result<RejectLog> {
        let log = self.log_table(loaded, named)?;
        if self.is_read_only_for(&log.name) && !self.is_describing() {
            let message = "cannot execute COPY in a read-only transaction";
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        self.as_reject_log(&log)
    }

    /// Finds the table, or creates it. Unless it is named, it lies beside `loaded`, with `_errors` after its name.
    pub(super) fn log_table(&mut self, loaded: &Table, named: Option<&[String]>) -> Result<Arc<Table>> {
        let default = Binder::usual_log_name(loaded);
        let name = named.unwrap_or(&default);
        let log = if self.find_relation(name)?.is_some() {
            let log = self.table(name)?;
            if named.is_none() {
                self.check_not_planted(&log, loaded)?;
            }
            self.require_on_rows(log.id, Privileges::INSERT);
            let user = self.user();
            self.require_all_rows(user, log.id, "log errors into");
            self.lock(log.id, LockMode::Append);
            log
        } else {
            let columns = RejectLog::COLUMNS
                .map(|(name, ty)| TableElement::Column(plain_column(name.to_owned(), ty, None, None)));
            let name = self.place(name, false)?;
            let segments = self.environment.segments();
            let log_of = named.is_none().then_some(loaded.id);
            let log = Table { segments, spreading: None, log_of, ..self.table_from_elements(name, &columns)? };
            self.create(log, None, Distribution::Random)?
        };
        self.as_reject_log(&log).map(|_| log)
    }

    /// Whether another external table has this label in the log.
    fn is_label_taken(&self, label: &str, table: &Table, log: ObjectId) -> bool {
        let shares_log = |other: &Table| other.external.as_ref().and_then(External::log) == Some(log);
        self.catalog.tables().any(|other| other.id != table.id && shares_log(other) && other.log_label() == label)
    }

    /// A label for a new external table, if its name is taken in its log.
    pub(super) fn distinct_label(&self, table: &Table, log: ObjectId) -> Option<String> {
        if !self.is_label_taken(&table.name.name, table, log) {
            return None;
        }
        let qualified = format!("{}.{}", table.name.schema, table.name.name);
        let numbered = (2..).map(|number| format!("{qualified} {number}"));
        std::iter::once(qualified.clone()).chain(numbered).find(|label| !self.is_label_taken(label, table, log))
    }

    /// An external table that is renamed keeps its old name as its label, if its rows cannot be given the new one.
    pub(super) fn keeping_label(&self, old: &Relation, new: Relation) -> Relation {
        let Relation::Table(table) = &new else { return new };
        let Some(external) = table.external.as_ref().filter(|it| it.label().is_none()) else { return new };
        let Some(log) = external.log().filter(|_| old.name().name != table.name.name) else { return new };
        let may_relabel =
            external.own_log().is_some() || self.catalog.privileges(self.user(), log).contains(Privileges::INSERT);
        if may_relabel && !self.is_label_taken(&table.name.name, table, log) {
            return new;
        }
        let mut table = Table::clone(table);
        if let Some(rejects) = table.external.as_mut().and_then(|external| external.rejects.as_mut()) {
            rejects.label = Some(old.name().name.clone());
        }
        Relation::Table(Arc::new(table))
    }

    /// Whoever can create in the schema could make a table of the usual name first, and be sent the rows of a load.
    fn check_not_planted(&self, log: &Table, loaded: &Table) -> Result<()> {
        let Some(owner) = self.catalog.access(log.id).map(|access| access.owner) else { return Ok(()) };
        let is_users_own = self.catalog.roles().inherited_by(self.user()).contains(&owner);
        if is_users_own || self.catalog.may_read_all_of(owner, loaded.id) {
            return Ok(());
        }
        let message =
            format!("table \"{}\" belongs to a role that may not read \"{}\"", log.name.name, loaded.name.name);
        Err(SqlError::denied(message).hint("Name the log with LOG ERRORS INTO."))
    }
}
