//! Runs a part of a statement as another role, or with other settings.
//!
//! A function, a REFRESH, the validation of a check and the upkeep of a log each run in a *frame*. Whatever asks who is
//! running, be it the binder, a built-in function, a system view or a sequence, asks the session's settings, and a frame
//! changes those. A frame that is abandoned is undone by [`Session::fail`] and the rollback that must follow.
//!
//! Invariant: `set_config` takes effect in the frame in which its query began, and never in another.

use std::sync::Arc;

use dispatch::ReadView;
use model::catalog::{Catalog, Role, Table, changed_meanwhile};
use model::{Result, RoleId, SqlError, Type, Value};
use plan::logical::Recent;
use sql::{Parsed, Statement, Validation};

use super::Session;
use crate::copy_in::CopySource;
use crate::outcome::Outcome;
use crate::routine_scope::Scope;
use crate::settings::{Overridden, Settings};
use crate::system_views::pg_settings::Assignments;

/// What to go back to.
#[must_use]
pub(super) struct Frame {
    scope: Scope,
    assignments: Assignments,
    undo: Undo,
}

enum Undo {
    Nothing,
    /// A function may change other settings for good, as in PostgreSQL.
    Overrides(Overridden),
    Everything(Box<Settings>),
}

impl Session {
    /// Puts a function's own settings in force, and with them its owner's rights if `owner` is given.
    pub(super) async fn enter_function(
        &mut self,
        scope: Scope,
        settings: &[(String, String)],
        owner: Option<&Role>,
    ) -> Result<Frame> {
        self.adopt_assignments().await?;
        let undo = match owner.is_some() || !settings.is_empty() {
            true => Undo::Overrides(self.settings_to_change().override_with(settings, owner)),
            false => Undo::Nothing,
        };
        Ok(self.enter(scope, undo))
    }

    /// Begins what PostgreSQL calls a security-restricted operation. It can leave nothing behind in the session.
    pub(super) async fn enter_restricted(&mut self, role: RoleId, catalog: &Catalog) -> Result<Frame> {
        let role = catalog.roles().get(role).ok_or_else(changed_meanwhile)?;
        self.adopt_assignments().await?;
        let before = Box::new(self.settings.clone());
        self.settings_to_change().override_with(&[], Some(role));
        Ok(self.enter(self.routines.scope.restricted(), Undo::Everything(before)))
    }

    fn enter(&mut self, scope: Scope, undo: Undo) -> Frame {
        let scope = std::mem::replace(&mut self.routines.scope, scope);
        Frame { scope, assignments: std::mem::take(&mut self.assignments), undo }
    }

    pub(super) fn leave(&mut self, Frame { scope, assignments, undo }: Frame) {
        self.routines.scope = scope;
        self.assignments = assignments;
        match undo {
            Undo::Nothing => {}
            Undo::Overrides(overridden) => self.settings.restore(overridden),
            Undo::Everything(settings) => self.settings = *settings,
        }
    }

    /// Begins SQL that the session has written for these logs, which runs as `role` if that is given. The caller has
    /// seen that it would run none of their code, and it fails with 40001 if their names come to mean anything else.
    pub(super) async fn enter_logs(&mut self, logs: Vec<Arc<Table>>, role: Option<&Role>) -> Result<Frame> {
        let mut scope = self.routines.scope.clone();
        scope.logs = logs;
        self.enter_function(scope, &[], role).await
    }

    /// Binds and runs a statement that fills a materialized view.
    pub(super) async fn run_restricted(
        &mut self,
        role: RoleId,
        parsed: &Parsed,
        parameters: &[(Value, Type)],
        view: ReadView,
        client: &mut impl CopySource,
    ) -> Result<Outcome> {
        let frame = self.enter_restricted(role, &view.catalog).await?;
        drop(view);
        let outcome = match self.resolve(parsed, parameters).await {
            Ok((statement, Some(view))) => self.run_on_tables(statement, view, client).await,
            Ok((statement, None)) => self.run_on_session(statement).await,
            Err(error) => Err(error),
        };
        self.leave(frame);
        outcome
    }

    /// Fails if a row breaks the check. With `among`, only those rows are looked at.
    pub(super) async fn validate(
        &mut self,
        validation: &Validation,
        among: Option<Recent>,
        view: &ReadView,
    ) -> Result<()> {
        let frame = self.enter_restricted(validation.role, &view.catalog).await?;
        let outcome = self.validate_in_frame(validation, among, view).await;
        self.leave(frame);
        outcome
    }

    async fn validate_in_frame(
        &mut self,
        validation: &Validation,
        among: Option<Recent>,
        view: &ReadView,
    ) -> Result<()> {
        self.routines.scope.callers_view = Some(view.clone());
        let (Statement::Query(query), _) = Box::pin(self.resolve(&validation.query(among), &[])).await? else {
            return Err(SqlError::internal("a check was bound as another statement"));
        };
        self.assert(validation.assertion(query), false, view).await
    }
}
