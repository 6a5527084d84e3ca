//! The statements that act on the session itself: transaction control, settings, cursors and prepared statements.

use std::sync::Arc;

use dispatch::{ReadView, Rows, Spool};
use model::catalog::Relation;
use model::{Result, SqlError, SqlState};
use monitor::TransactionStatus as Status;
use plan::logical::Query;
use sql::{Discard, Fetch, Isolation, Statement, TransactionMode};

use super::statements::done;
use super::{ENTRY_BYTES, Session};
use crate::cursors::{Cursor, Progress, no_such_cursor};
use crate::outcome::{Outcome, Tag};
use crate::settings::{self, Settings};
use crate::system_views::pg_settings::Assignments;
use crate::transaction::Savepoint;

impl Session {
    pub(super) async fn declare(&mut self, name: String, query: Query, hold: bool, view: ReadView) -> Result<Outcome> {
        self.cursors.check_name_is_free(&name)?;
        let assignments = Assignments::default();
        let rows = if hold {
            if self.is_in_block() {
                super::on_demand::refuse_effects(&query, "a cursor WITH HOLD in a transaction block")?;
            }
            // It will outlive its transaction, and with it the segments' record of that transaction's own writes.
            let basis = self.basis_of(&query);
            let mut rows = self.keep_rows(query, view).await?;
            rows.reading.basis = basis;
            rows
        } else {
            self.require_block_or_script("DECLARE CURSOR")?;
            let sessions_own = std::mem::replace(&mut self.assignments, assignments.clone());
            let rows = self.start_on_demand(query, view).await;
            self.assignments = sessions_own;
            rows?
        };
        let _memory = self.memory.keep(ENTRY_BYTES)?;
        let held_since = hold.then_some(self.cursors.transactions_ended());
        let savepoints_before = self.savepoints_made;
        self.cursors
            .add_cursor(name, Cursor { rows, held_since, savepoints_before, assignments, has_failed: false, _memory });
        done("DECLARE CURSOR")
    }

    /// The statements that need no snapshot. COMMIT is not among them, because it may not be interrupted.
    pub(super) async fn run_on_session(&mut self, statement: Statement) -> Result<Outcome> {
        let fields = self.fields_of(&statement).unwrap_or_default();
        match statement {
            Statement::Begin { tag, mode } => {
                if self.open_transaction().is_explicit {
                    let message = "there is already a transaction in progress";
                    self.notices.push(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
                }
                // A BEGIN that fails opens no block.
                self.open_transaction().set_mode(mode)?;
                self.open_transaction().is_explicit = true;
                done(tag)
            }
            Statement::SetTransaction(mode) => self.open_transaction().set_mode(mode).and(done("SET")),
            Statement::ImportSnapshot(name) => self.import_snapshot(&name).await.and(done("SET")),
            Statement::Unlisten => done("UNLISTEN"),
            Statement::Rollback => {
                if self.status() == Status::Idle {
                    self.warn_no_transaction();
                }
                self.roll_back();
                done("ROLLBACK")
            }
            Statement::Savepoint(name) => self.savepoint(name),
            Statement::Release(name) => {
                let position = self.find_savepoint("RELEASE SAVEPOINT", &name)?;
                self.open_transaction().release(position);
                done("RELEASE")
            }
            Statement::RollbackTo(name) => {
                let position = self.find_savepoint("ROLLBACK TO SAVEPOINT", &name)?;
                self.roll_back_to(position);
                done("ROLLBACK")
            }
            Statement::Set { name, value, local } => self.set(&name, value.as_deref(), local).await.and(done("SET")),
            Statement::Reset(name) => self.set(&name, None, false).await.and(done("RESET")),
            Statement::ResetAll => {
                self.settings_to_change().reset_all();
                done("RESET")
            }
            Statement::Show(name) => {
                let rows = match name {
                    Some(name) => vec![vec![self.show(&name)?]],
                    None => self.settings.all().map(|(name, value)| vec![name.to_owned(), value.to_owned()]).collect(),
                };
                Ok(Outcome::Rows(Rows::of_text(fields, rows), Tag::Plain("SHOW")))
            }
            Statement::SetDefaultMode(TransactionMode { isolation, read_only }) => {
                let isolation = isolation.map(|level| ("default_transaction_isolation", level.name()));
                let read_only =
                    read_only.map(|is_on| ("default_transaction_read_only", if is_on { "on" } else { "off" }));
                for (name, value) in isolation.into_iter().chain(read_only) {
                    self.settings_to_change().set(name, Some(value), false)?;
                }
                done("SET")
            }
            // A prepared statement is planned anew each time that it runs.
            Statement::Discard(Discard::Plans) => done("DISCARD PLANS"),
            Statement::Discard(Discard::Sequences) => {
                self.current_values = Arc::default();
                done("DISCARD SEQUENCES")
            }
            Statement::Discard(Discard::Temp) => Box::pin(self.discard_temp()).await.and(done("DISCARD TEMP")),
            Statement::Discard(Discard::All) => {
                self.check_may_commit("DISCARD ALL")?;
                self.settings.reset_all();
                self.settings.set_identity(self.settings.login().clone(), false);
                self.prepared.deallocate_all();
                self.cursors.close_all();
                self.advisory.unlock_all();
                *self.shown_tids.get_mut() = None;
                self.current_values = Arc::default();
                self.temp_schema.drop_tables(&self.leader).await.and(done("DISCARD ALL"))
            }
            Statement::Fetch(fetch) => self.fetch_from_cursor(fetch).await,
            Statement::Close(Some(name)) => {
                if self.cursors.close(&name) {
                    done("CLOSE CURSOR")
                } else {
                    Err(no_such_cursor(&name))
                }
            }
            Statement::Close(None) => {
                self.cursors.close_all();
                done("CLOSE CURSOR ALL")
            }
            Statement::Prepare { name, statement, parameter_types } => {
                self.prepare_parsed(&name, Some(statement), &parameter_types).await.and(done("PREPARE"))
            }
            Statement::Deallocate(Some(name)) => {
                self.prepared.get(&name)?;
                self.prepared.deallocate(&name);
                done("DEALLOCATE")
            }
            Statement::Deallocate(None) => {
                self.prepared.deallocate_all();
                done("DEALLOCATE ALL")
            }
            _ => Err(SqlError::unsupported("this statement, in this place,")),
        }
    }

    /// Unlike DISCARD ALL, it is a part of the open transaction.
    async fn discard_temp(&mut self) -> Result<()> {
        loop {
            let catalog = self.open_transaction().view().await?.catalog;
            // A table takes the sequences that it owns with it.
            let temporary = catalog.relations().filter(|relation| relation.name().schema == self.temp_schema.name());
            let Some(relation) = temporary.min_by_key(|relation| relation.as_sequence().is_some()) else {
                return Ok(());
            };
            let kind = match relation {
                Relation::Sequence(_) => "SEQUENCE",
                Relation::View(_) => "VIEW",
                Relation::Table(table) if table.external.is_some() => "EXTERNAL TABLE",
                Relation::Table(_) | Relation::Partition(_) => "TABLE",
            };
            let name = expr::quote_identifier(&relation.name().name);
            let drop = sql::parse(&format!("DROP {kind} pg_temp.{name} CASCADE"))?;
            Box::pin(self.execute_unguarded(&drop[0], &[], &mut super::routines::NoClient)).await?;
        }
    }

    async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        self.open_transaction().check_may_import()?;
        let snapshot = self.leader.import_snapshot(name).await?;
        let catalog = snapshot.catalog().ok_or_else(crate::transaction::snapshot_given_up)?;
        if self.temp_schema.may_exist() && !catalog.within(self.database_id).has_schema(self.temp_schema.name()) {
            return Err(SqlError::unsupported(
                "importing a snapshot that is older than the session's temporary tables",
            ));
        }
        self.open_transaction().import(snapshot);
        Ok(())
    }

    pub(super) fn roll_back_to(&mut self, position: usize) {
        let savepoint = self.open_transaction().roll_back_to(position);
        let number = savepoint.number;
        self.settings = savepoint.settings.clone();
        self.cursors.roll_back_to(number);
        self.audited.roll_back_to(number);
        self.advisory.roll_back_to(number);
        self.update_sequences_of_running_queries();
    }

    pub(super) fn savepoint(&mut self, name: String) -> Result<Outcome> {
        self.require_block("SAVEPOINT")?;
        self.push_savepoint(name)?;
        done("SAVEPOINT")
    }

    pub(super) fn push_savepoint(&mut self, name: String) -> Result<()> {
        let locks = self.open_transaction().locks();
        let work = self.open_transaction().work.clone();
        let _memory = self.memory.keep(ENTRY_BYTES + self.settings.bytes() + locks.held.bytes() + work.bytes())?;
        self.savepoints_made += 1;
        let number = self.savepoints_made;
        let settings = self.settings.clone();
        let transaction = self.open_transaction();
        let read_only = transaction.read_only;
        let last_statement = transaction.last_statement();
        transaction.savepoints.push(Savepoint {
            name,
            number,
            work,
            last_statement,
            locks,
            settings,
            read_only,
            _memory,
        });
        Ok(())
    }

    async fn fetch_from_cursor(&mut self, Fetch { cursor, rows, skip }: Fetch) -> Result<Outcome> {
        // A portal that this fetch begins has missed nothing, though it runs with the role of its Bind.
        let begins_now = self.cursors.portal_mut(&cursor).is_some_and(|it| matches!(it.progress, Progress::NotStarted));
        self.adopt_portal(&cursor).await?;
        if !begins_now {
            Box::pin(self.check_basis_of_cursor(&cursor)).await?;
        }
        if self.cursors.cursor(&cursor)?.has_failed {
            let message = format!("portal \"{cursor}\" cannot be run");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .detail("An earlier FETCH failed, and may have lost some of its rows."));
        }
        let fields = self.cursors.fields_of(&cursor).unwrap_or_default();
        self.cursors.begin_fetch(cursor.clone());
        let wanted = rows.unwrap_or(u64::MAX);
        let mut count = 0;
        let mut spool = Spool::new(self.memory.clone());
        while count < wanted
            && let Some(batch) = self.cursors.cursor(&cursor)?.rows.next((wanted - count) as usize).await?
        {
            count += batch.rows() as u64;
            if !skip {
                spool.push(batch)?;
            }
        }
        let assigned = std::mem::take(&mut *self.cursors.cursor(&cursor)?.assignments.lock());
        self.assignments.lock().extend(assigned);
        Ok(match skip {
            true => Outcome::Done(Tag::Counted("MOVE").spell(count)),
            false => Outcome::Rows(Rows::finished(fields, spool), Tag::Counted("FETCH")),
        })
    }

    pub(super) async fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        match name {
            "transaction_isolation" | "transaction_read_only" => return self.set_transaction_mode(name, value),
            "role" | "session_authorization" => return self.set_identity(name, value, local).await,
            settings::AS_OF if let Some(text) = value.filter(|text| !text.is_empty()) => {
                return Box::pin(self.set_as_of(text, local)).await;
            }
            _ if settings::is_for_superusers(name) => {
                let view = self.open_transaction().view().await?;
                settings::check_allowed(name, view.catalog.roles().is_superuser(self.current_role()))?;
            }
            _ => {}
        }
        self.settings_to_change().set(name, value, local)
    }

    async fn set_identity(&mut self, setting: &str, name: Option<&str>, local: bool) -> Result<()> {
        if self.routines.scope.has_owners_rights {
            return Err(SqlError::denied(format!(
                "cannot set parameter \"{setting}\" within security-definer function"
            )));
        }
        let view = self.open_transaction().view().await?;
        let identity = match setting {
            "role" => {
                let login = self.settings.login();
                let at_login = login.show("role").filter(|_| login.session_role() == self.session_role());
                self.settings.identity().with_role(name.or(at_login), view.catalog.roles())?
            }
            _ => self.settings.login().with_session_user(name, view.catalog.roles())?,
        };
        self.settings_to_change().set_identity(identity, local);
        Ok(())
    }

    fn set_transaction_mode(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        // These take the same values as their defaults do.
        let mut scratch = self.settings.clone();
        let default_name = format!("default_{name}");
        scratch.set(&default_name, value, false)?;
        let mode = match scratch.text(&default_name) {
            switch @ ("on" | "off") => TransactionMode { isolation: None, read_only: Some(switch == "on") },
            level => TransactionMode { isolation: Some(Isolation::named(level)), read_only: None },
        };
        // PostgreSQL 15 lets RESET skip the checks, by a mistake. Later versions refuse it, with this SQLSTATE.
        self.open_transaction().set_mode(mode).map_err(|error| match value {
            Some(_) => error,
            None => SqlError::unsupported(format!("resetting {name} after a query or a savepoint")),
        })
    }

    pub(super) fn show(&self, name: &str) -> Result<String> {
        let value = match (name, &self.transaction) {
            ("transaction_isolation", Some(transaction)) => transaction.isolation.name(),
            ("transaction_read_only", _) if self.is_read_only() => "on",
            ("transaction_read_only", _) => "off",
            _ => self.settings.get(name)?,
        };
        Ok(value.to_owned())
    }

    pub(super) fn settings_to_change(&mut self) -> &mut Settings {
        if let Some(transaction) = &mut self.transaction {
            transaction.settings_before.get_or_insert_with(|| self.settings.clone());
        }
        &mut self.settings
    }

    fn find_savepoint(&mut self, verb: &str, name: &str) -> Result<usize> {
        self.require_block(verb)?;
        let position = self.open_transaction().savepoints.iter().rposition(|savepoint| savepoint.name == name);
        position.ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })
    }

    /// A routine counts as a transaction block.
    pub(super) fn is_in_block(&self) -> bool {
        self.status() != Status::Idle || self.routines.is_running()
    }

    fn require_block(&self, verb: &str) -> Result<()> {
        let message = format!("{verb} can only be used in transaction blocks");
        if self.is_in_block() { Ok(()) } else { Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)) }
    }

    /// For what lasts until the transaction ends. A query string of several statements is a transaction too.
    pub(super) fn require_block_or_script(&mut self, verb: &str) -> Result<()> {
        if !self.script_has_several {
            return self.require_block(verb);
        }
        self.open_transaction().must_last = true;
        Ok(())
    }
}
