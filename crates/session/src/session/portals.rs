//! What a session does for the protocol's portals, and for cursors whose rows may not have reached the client.
//!
//! As in PostgreSQL, a portal's query sees what had been written at its Bind, with the rights and the search path of
//! that moment. The portal ends with its transaction, or with a rollback to a savepoint that was made before it.
//!
//! Portals and cursors share their names. A portal that SQL fetches from hands its rows to a cursor, and Execute can read any cursor.
//!
//! Invariant: a cursor never goes on past rows that a failed statement took from it.

use std::sync::Arc;

use dispatch::{Field, Fields, ReadView, Rows};
use model::catalog::{CatalogChange, Relation};
use model::{Result, RoleId, SqlError, SqlState, Type, Value};
use monitor::TransactionStatus as Status;
use sql::{Fetch, Parsed, Statement};

use super::execute::transaction_has_failed;
use super::{Cursor, ENTRY_BYTES, Outcome, Prepared, Session};
use crate::copy_in::CopySource;

/// What a portal keeps of the moment of its Bind.
pub struct PortalStart {
    /// `None` if it returns no rows.
    pub fields: Option<Fields>,
    /// For a query that has not begun.
    view: Option<ReadView>,
    names: Option<Names>,
    transactions_ended: u64,
    savepoints_before: u64,
}

/// What a statement does with a name that a portal may have.
pub enum PortalUse {
    Declare(String),
    Fetch {
        name: String,
        returns_rows: bool,
    },
    /// `None` closes them all.
    Close(Option<String>),
}

impl PortalUse {
    pub fn of(parsed: &Parsed) -> Option<PortalUse> {
        match parsed.as_session_statement() {
            Some(Statement::Fetch(Fetch { cursor, skip, .. })) => {
                Some(PortalUse::Fetch { name: cursor, returns_rows: !skip })
            }
            Some(Statement::Close(name)) => Some(PortalUse::Close(name)),
            Some(Statement::DiscardAll) => Some(PortalUse::Close(None)),
            _ => parsed.declared_cursor().map(|name| PortalUse::Declare(name.to_owned())),
        }
    }
}

/// How a query's names are looked up, and whose rights to them are checked.
pub(super) struct Names {
    pub role: RoleId,
    pub search_path: Vec<String>,
}

impl PortalStart {
    /// About what it takes beside itself.
    pub fn bytes(&self) -> usize {
        let fields = self.fields.iter().flatten().map(|field| size_of_val(field) + field.name.len());
        let schemas = self.names.iter().flat_map(|names| &names.search_path);
        fields.chain(schemas.map(|schema| size_of_val(schema) + schema.len())).sum()
    }

    /// The client will decode the rows by the description that it was given.
    pub fn check_result_type(&self, fields: &Fields) -> Result<()> {
        check_result_type(self.fields.as_ref(), Some(fields))
    }
}

pub(super) fn check_result_type(described: Option<&Fields>, actual: Option<&Fields>) -> Result<()> {
    let is_same = |(old, new): (&Field, &Field)| {
        old.name == new.name && old.ty.oid() == new.ty.oid() && old.row_type == new.row_type
    };
    match (described, actual) {
        (None, None) => Ok(()),
        (Some(old), Some(new)) if old.len() == new.len() && old.iter().zip(new).all(is_same) => Ok(()),
        _ => Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, "cached plan must not change result type")),
    }
}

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
        let names = view.as_ref().map(|view| {
            let role = self.current_role();
            let search_path = self.settings.search_path(&view.catalog.roles().name_of(role), &self.temp_schema);
            Names { role, search_path }
        });
        let fields = match prepared.statement.as_ref().and_then(Parsed::as_session_statement) {
            // The cursor may have been declared since the FETCH was prepared.
            Some(fetch @ Statement::Fetch(_)) => self.fields_of(&fetch),
            _ => prepared.fields.clone(),
        };
        let transactions_ended = self.transactions_ended;
        Ok(PortalStart { fields, view, names, transactions_ended, savepoints_before: self.savepoints_made })
    }

    /// A portal's first Execute.
    pub async fn execute_portal(
        &mut self,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        start: &mut PortalStart,
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        self.portal_view = start.view.take().map(|view| self.caught_up(view));
        self.portal_names = start.names.take();
        self.arm();
        self.execute(parsed, parameters, client).await
    }

    /// Sequences and roles are not read as of a snapshot, so a portal follows what its transaction has done to them since
    /// its Bind. It would otherwise draw from a counter that has been replaced, or wait for its own transaction's lock.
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
    pub async fn resume_portal(&mut self, parsed: &Parsed) -> Result<()> {
        self.adopt_assignments().await?;
        self.context = self.next_context();
        self.arm();
        if let Some(Statement::Fetch(Fetch { cursor, .. })) = parsed.as_session_statement() {
            self.fetching = Some(cursor);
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

    /// Makes the rest of a portal's rows a cursor of the same name, which ends when the portal would.
    pub fn adopt_portal(&mut self, name: &str, rows: Rows, start: &PortalStart) -> Result<()> {
        let cursor = Cursor {
            rows,
            held_since: None,
            savepoints_before: start.savepoints_before,
            assignments: self.assignments.clone(),
            has_failed: false,
            _memory: self.memory.require(ENTRY_BYTES)?,
        };
        self.cursors.insert(name.to_owned(), cursor);
        Ok(())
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

    pub fn close_cursor(&mut self, name: &str) {
        self.cursors.remove(name);
    }

    /// Returns the test of whether a portal is still open. Every portal must be put to it, after each message.
    pub fn open_portals(&mut self) -> impl Fn(&PortalStart) -> bool + use<> {
        let transactions_ended = self.transactions_ended;
        let rolled_back_to = self.rolled_back_to.take().unwrap_or(u64::MAX);
        move |portal| portal.transactions_ended == transactions_ended && portal.savepoints_before < rolled_back_to
    }

    /// The rows that were asked for have been passed on.
    pub fn note_delivered(&mut self) {
        self.fetching = None;
    }

    pub(super) fn fail_fetch(&mut self) {
        if let Some(cursor) = self.fetching.take().and_then(|name| self.cursors.get_mut(&name)) {
            cursor.has_failed = true;
            cursor.rows.close();
        }
    }
}
