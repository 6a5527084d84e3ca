//! What a session does for the protocol's portals, and for cursors whose rows may not have reached the client.
//!
//! As in PostgreSQL, a portal's query sees what had been written at its Bind, with the rights and the search path of
//! that moment. A write has that search path too. The portal ends with its transaction, or with a rollback to a savepoint that was made before it.
//!
//! Portals and cursors share their names. A portal that SQL fetches from, in a function too, hands its rows to a cursor, and Execute can read any cursor.

use std::sync::Arc;

use dispatch::ReadView;
use model::Result;
use model::catalog::{CatalogChange, Relation};
use monitor::TransactionStatus as Status;
use sql::{Fetch, Parsed, Statement};

use super::execute::transaction_has_failed;
use super::routines::NoClient;
use super::{ENTRY_BYTES, Session};
use crate::copy_in::CopySource;
use crate::cursors::{Cursor, Names, Portal, PortalStart, Progress, cannot_be_run, check_result_type};
use crate::outcome::Outcome;
use crate::prepared::Prepared;

/// A portal may be a FETCH from another that has not begun, and each of those takes much of the stack.
const MAX_NESTING: usize = 16;

impl Session {
    /// The protocol's Bind. Its parameters are to be read after this, which puts every earlier `set_config` in force.
    pub async fn begin_portal(&mut self, prepared: &Prepared) -> Result<PortalStart> {
        self.adopt_assignments().await?;
        let mut view = None;
        if let Some(query) = prepared.statement.as_ref().filter(|parsed| parsed.is_query()) {
            self.arm();
            self.begin_statement(None)?;
            view = Some(self.guard().run(self.view_for(query)).await?);
        }
        let search_path = self.settings.text("search_path").to_owned();
        let names = prepared.statement.as_ref().filter(|parsed| parsed.is_query_or_write()).map(|parsed| Names {
            role: self.current_role(),
            search_path: search_path.clone(),
            has_rights: parsed.is_query(),
        });
        let fields = match prepared.statement.as_ref().and_then(Parsed::as_session_statement) {
            // The cursor may have been declared since the FETCH was prepared.
            Some(fetch @ Statement::Fetch(_)) => self.fields_of(&fetch),
            _ => prepared.fields.clone(),
        };
        let transactions_ended = self.cursors.transactions_ended();
        let identity = self.settings.identity().clone();
        let savepoints_before = self.savepoints_made;
        Ok(PortalStart { fields, view, names, identity, search_path, transactions_ended, savepoints_before })
    }

    /// Whether a name means now what it did at a portal's Bind.
    pub(super) fn has_names_of(&self, start: &PortalStart) -> bool {
        start.identity.current_role() == self.current_role() && start.search_path == self.settings.text("search_path")
    }

    /// Begins a portal, or goes on with it. If that leaves it done, it can never run again unless the caller gives its rows back.
    pub async fn run_portal(
        &mut self,
        portal: &mut Portal,
        limit: Option<u64>,
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        let statement = portal.prepared.statement.as_ref().ok_or_else(cannot_be_run)?;
        let outcome = match std::mem::replace(&mut portal.progress, Progress::Done) {
            Progress::NotStarted => {
                self.return_to_bind(portal.start.view.take(), portal.start.names.take());
                let limited = limit.map(|_| statement.clone().read_on_demand());
                self.execute(limited.as_ref().unwrap_or(statement), &portal.parameters, client).await?
            }
            Progress::Reading(mut rows, tag) => {
                self.resume_portal(statement).await?;
                self.guard().run(Box::pin(self.check_basis(&mut rows))).await?;
                Outcome::Rows(*rows, tag)
            }
            Progress::InCursor(_) | Progress::Done => return Err(cannot_be_run()),
        };
        if let Outcome::Rows(rows, _) = &outcome {
            portal.start.check_result_type(&rows.fields)?;
        }
        Ok(outcome)
    }

    /// Has the next statement bound as of a portal's Bind.
    pub(super) fn return_to_bind(&mut self, view: Option<ReadView>, names: Option<Names>) {
        self.portal_view = view.map(|view| self.caught_up(view));
        self.portal_names = names;
    }

    /// Sequences and roles are not read as of a snapshot, so a portal follows what its transaction has done to them since
    /// its Bind. It would otherwise advance a counter that has been replaced, or wait for its own transaction's lock.
    fn caught_up(&mut self, mut view: ReadView) -> ReadView {
        let transaction = self.open_transaction();
        view.txn = transaction.id();
        for change in transaction.work.catalog.iter().skip(view.work.catalog.len()) {
            let is_followed = matches!(
                change,
                CatalogChange::Replace { new: Relation::Sequence(_), .. } | CatalogChange::CreateRole(_)
            );
            // It does not apply if the sequence is itself newer than the portal.
            if is_followed && let Ok(catalog) = view.catalog.with(std::slice::from_ref(change)) {
                view.catalog = catalog;
                Arc::make_mut(&mut view.work).catalog.push(change.clone());
            }
        }
        view
    }

    /// A later Execute, for more of its rows. They are spelled by the settings of this moment.
    async fn resume_portal(&mut self, parsed: &Parsed) -> Result<()> {
        self.adopt_assignments().await?;
        self.context = self.next_context();
        self.arm();
        if let Some(Statement::Fetch(Fetch { cursor, .. })) = parsed.as_session_statement() {
            self.cursors.begin_fetch(cursor);
        }
        Ok(())
    }

    /// Fails with 25P02 if the transaction has failed, unless the statement ends that state.
    pub fn check_may_execute(&self, parsed: &Parsed) -> Result<()> {
        let is_exit = |it| matches!(it, Statement::Commit | Statement::Rollback | Statement::RollbackTo(_));
        if self.status() == Status::Failed && !parsed.as_session_statement().is_some_and(is_exit) {
            return Err(transaction_has_failed());
        }
        Ok(())
    }

    /// If a portal has this name, makes the rest of its rows a cursor, which ends when the portal would.
    pub(super) async fn adopt_portal(&mut self, name: &str) -> Result<()> {
        let Some(portal) = self.cursors.portal_mut(name).filter(|it| !matches!(it.progress, Progress::InCursor(_)))
        else {
            return Ok(());
        };
        let fields = portal.start.fields.clone().ok_or_else(cannot_be_run)?;
        let savepoints_before = portal.start.savepoints_before;
        let outcome = match std::mem::replace(&mut portal.progress, Progress::Done) {
            Progress::NotStarted => self.begin_for_fetch(name).await?,
            Progress::Reading(rows, tag) => Outcome::Rows(*rows, tag),
            Progress::InCursor(_) | Progress::Done => return Err(cannot_be_run()),
        };
        let Outcome::Rows(rows, tag) = outcome else { return Err(cannot_be_run()) };
        check_result_type(Some(&fields), Some(&rows.fields))?;
        let cursor = Cursor {
            rows,
            held_since: None,
            savepoints_before,
            assignments: self.assignments.clone(),
            has_failed: false,
            _memory: self.memory.require(ENTRY_BYTES)?,
        };
        // Its own statement may have closed it.
        self.cursors.portal_mut(name).ok_or_else(cannot_be_run)?.progress = Progress::InCursor(tag);
        self.cursors.add_cursor(name.to_owned(), cursor);
        Ok(())
    }

    /// Runs a portal's statement as a part of a FETCH. Like a cursor's, it never has the rights of a function's owner.
    /// Nor has it that function's search path, by which the owner could have her code run as another role.
    async fn begin_for_fetch(&mut self, name: &str) -> Result<Outcome> {
        if self.routines.scope.portals >= MAX_NESTING {
            return Err(plpgsql::too_deep());
        }
        let portal = self.cursors.portal_mut(name).expect("the caller has found it");
        let prepared = portal.prepared.clone();
        let statement = &prepared.statement.clone().ok_or_else(cannot_be_run)?.read_on_demand();
        let parameters = std::mem::take(&mut portal.parameters);
        let identity = portal.start.identity.clone();
        let search_path = portal.start.search_path.clone();
        let view = portal.start.view.take();
        let names = portal.start.names.take();
        self.return_to_bind(view, names);
        let has_owners_rights = self.routines.scope.has_owners_rights;
        let overridden = has_owners_rights.then(|| self.settings_to_change().override_as(identity, search_path));
        // A FETCH can be abandoned, so a procedure may not end the transaction within it.
        let had_several = std::mem::replace(&mut self.script_has_several, true);
        self.routines.scope.portals += 1;
        let outcome = match statement.is_call() {
            true => Box::pin(self.call_for_client(statement, &parameters)).await,
            false => Box::pin(self.execute_unguarded(statement, &parameters, &mut NoClient)).await,
        };
        self.routines.scope.portals -= 1;
        self.script_has_several = had_several;
        self.portal_view = None;
        if let Some(overridden) = overridden {
            self.settings.restore(overridden);
        }
        outcome
    }

    /// The protocol's Execute of a cursor. `None` asks for all of its rows.
    pub async fn execute_cursor(&mut self, name: &str, rows: Option<u64>) -> Result<Outcome> {
        self.adopt_assignments().await?;
        self.arm();
        self.begin_statement(None)?;
        self.guard()
            .run(self.run_on_session(Statement::Fetch(Fetch { cursor: name.to_owned(), rows, skip: false })))
            .await
    }
}
