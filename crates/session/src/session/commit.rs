//! The ways in which a session's transaction ends: COMMIT, the end of a query string, ROLLBACK and an error.

use model::{Result, SqlError, SqlState};
use monitor::TransactionStatus as Status;

use super::Session;
use crate::outcome::Outcome;
use crate::settings::Settings;
use crate::system_views::layout::PendingLayoutChange;
use crate::system_views::pg_settings::Assignments;
use crate::transaction::Transaction;

impl Session {
    /// Ends a query string, or a run of protocol messages: commits its transaction unless BEGIN claimed it.
    pub async fn sync(&mut self) -> Result<()> {
        self.script_has_several = false;
        self.adopt_assignments().await?;
        let mut clustered = Vec::new();
        if let Some(transaction) = self.transaction.as_ref().filter(|transaction| !transaction.is_explicit) {
            clustered = transaction.client_statements.tables_to_sort();
            let outcome = self.commit().await;
            self.record_commit(outcome.as_ref().err()).await;
            outcome?;
        }
        self.kept_work.end_request();
        self.sort(&clustered).await?;
        if self.transaction.is_none() {
            // Some portals, such as one of an empty query, have begun no transaction with which they could end.
            self.cursors.close_portals();
            self.kept_work.forget_exports();
        }
        Ok(())
    }

    /// Rolls back after a failed statement, or marks the transaction block as failed if there is one.
    pub fn fail(&mut self) {
        self.kept_work.end_request();
        self.script_has_several = false;
        self.assignments = Assignments::default();
        self.portal_view = None;
        self.portal_names = None;
        self.feeding_with = None;
        self.cursors.fail_fetch();
        self.abandon_routines();
        match &mut self.transaction {
            Some(transaction) if transaction.is_explicit => {
                transaction.fail();
                self.advisory.roll_back_to(transaction.savepoints.last().map_or(0, |savepoint| savepoint.number));
            }
            _ => self.roll_back(),
        }
        if self.transaction.is_none() {
            self.kept_work.forget_exports();
        }
    }

    /// The COMMIT statement.
    pub(super) async fn commit_block(&mut self) -> Result<Outcome> {
        match self.status() {
            Status::Failed => {
                self.roll_back();
                return Ok(Outcome::Done("ROLLBACK".to_owned()));
            }
            Status::Idle => self.warn_no_transaction(),
            Status::InTransaction => {}
        }
        if self.transaction.is_none() {
            // The portals end all the same, and so does this statement's own.
            self.end_transaction(true, None);
        }
        self.commit().await.map(|()| Outcome::Done("COMMIT".to_owned()))
    }

    pub(super) async fn commit(&mut self) -> Result<()> {
        self.settle_bases();
        if self.transaction.as_ref().is_some_and(Transaction::has_unconfirmed_keys) {
            // A procedure's COMMIT is part of the CALL, whose time is already running.
            if !self.routines.is_running() {
                self.arm();
            }
            if let Err(error) = self.guard().run(Box::pin(self.confirm_keys())).await {
                self.roll_back();
                return Err(error);
            }
        }
        if self.changes_roles() {
            if !self.routines.is_running() {
                self.arm();
            }
            if let Err(error) = self.guard().run(Box::pin(self.rebase_role_changes())).await {
                self.roll_back();
                return Err(error);
            }
        }
        // The writer has begun, so if the locks are still held, it is on their link, and can commit only while they are.
        let may_commit = async {
            self.advisory.check_are_held().await?;
            let has_written = self.transaction.as_ref().is_some_and(Transaction::has_written);
            self.notices.extend(Box::pin(self.history_requests.make(&self.leader, has_written)).await?);
            self.layout_change.propose().await
        };
        if let Err(error) = may_commit.await {
            self.roll_back();
            return Err(error);
        }
        let Some(mut transaction) = self.transaction.take() else { return Ok(()) };
        let temp_schema_exists = self.temp_schema.exists_after(&transaction.work.catalog);
        let settings_before = transaction.settings_before.take();
        // A transaction that has only exported has made its commit already, and has only locks to free.
        let has_written = transaction.has_written();
        let is_committed = self.kept_work.has_published() && !has_written;
        let written: Vec<_> = transaction.work.statements.keys().copied().collect();
        if has_written {
            Box::pin(self.record_committing()).await;
        }
        let outcome = self
            .audited(Box::pin(transaction.commit()))
            .await
            .or_else(|error| if is_committed { Ok(()) } else { Err(error) });
        if let Some(exists) = temp_schema_exists {
            self.temp_schema.note_commit(exists && outcome.is_ok());
        }
        self.end_transaction(outcome.is_ok(), settings_before);
        if outcome.is_ok() {
            self.kept_work.note_commit(has_written);
            self.leader.wait_out_backlog(&written).await;
        }
        outcome
    }

    /// Called before the client is told of an error, or that the session is ready, so that it finds its rolled-back locks free.
    pub async fn await_rollback(&mut self) {
        self.advisory.await_releases(&self.leader).await;
        match self.transaction.as_ref().and_then(Transaction::begun_writer) {
            // If that failed, the next statement says so.
            Some(writer) => drop(writer.await_releases().await),
            None => self.leader.await_rollbacks().await,
        }
    }

    pub fn roll_back(&mut self) {
        if let Some(transaction) = self.transaction.take() {
            self.end_transaction(false, transaction.settings_before);
        }
    }

    fn end_transaction(&mut self, committed: bool, settings_before: Option<Settings>) {
        assert!(self.transaction.is_none(), "the transaction is still open");
        if let Some(settings) = settings_before.filter(|_| !committed) {
            self.settings = settings;
        }
        self.settings.end_transaction();
        self.audited.clear();
        self.advisory.roll_back_to(0);
        // A statement that was abandoned may still be running.
        self.assignments = Assignments::default();
        self.layout_change = PendingLayoutChange::default();
        self.history_requests = Default::default();
        self.handle.set_writing(self.advisory.holds_any());
        self.handle.activity().transaction_start = None;
        self.cursors.end_transaction(committed);
    }

    pub(super) fn warn_no_transaction(&mut self) {
        self.notices.push(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
    }
}
