//! Whether a statement may do what it says.
//!
//! Rights are checked by the binder, because every way to reach a table passes through it, and passes again each time
//! that a prepared statement runs. Whatever a view names is checked against the view's owner, unless it has `security_invoker`.
//! In the past that is so only for a role that has HISTORY on the view.
//!
//! As in PostgreSQL, a missing right to a table's rows is reported only once the whole statement is bound, and not at
//! all while it is only described or stored, or for a part that is thrown away. Any other missing right is reported at once.
//!
//! Invariant: a statement that lacks a right yields no plan and takes no lock.

use model::catalog::{Privileges, QualifiedName, Relation, no_such_role};
use model::{ObjectId, Result, RoleId, SqlError};

use crate::binder::Binder;
use crate::syntax::RoleName;

impl Binder<'_> {
    pub fn is_superuser(&self) -> bool {
        self.catalog.roles().is_superuser(self.user())
    }

    pub fn role(&self, name: &RoleName) -> Result<RoleId> {
        match name {
            RoleName::Named(name) => Ok(self.catalog.roles().named(name)?.id),
            RoleName::CurrentUser => Ok(self.user()),
            RoleName::SessionUser => Ok(self.environment.session_role()),
            RoleName::Public => Err(no_such_role("public")),
        }
    }

    pub fn roles(&self, names: &[RoleName]) -> Result<Vec<RoleId>> {
        names.iter().map(|name| self.role(name)).collect()
    }

    /// Notes that the plan uses a relation's rows, for which any one of these privileges will do.
    pub fn require_on_rows(&mut self, relation: ObjectId, any_of: Privileges) {
        self.require_on_rows_of(self.reader(), relation, any_of);
    }

    /// The role against which relations are checked here.
    pub fn reader(&self) -> RoleId {
        let outermost = self.policies.last().map_or(self.user(), |guarded| guarded.role);
        self.views.iter().fold(outermost, |caller, view| match self.catalog.access(view.id) {
            Some(access) if access.is_invoker || !self.lends_to(caller, view.id) => self.user(),
            Some(access) => access.owner,
            None => RoleId::PUBLIC,
        })
    }

    /// Whether a view may use its owner's rights, when it is read by the right of `caller`.
    pub fn lends_to(&self, caller: RoleId, view: ObjectId) -> bool {
        self.past_in_force().is_none_or(|past| {
            let was_invoker = past.drift.then.access(view).is_some_and(|access| access.is_invoker);
            !was_invoker && (past.lends_to(caller, view) || past.lends_to(self.user(), view))
        })
    }

    /// Has the statement fail if it comes to be run. The first denial stands.
    pub fn deny(&mut self, error: SqlError) {
        self.denial.get_or_insert(error);
    }

    pub fn require_on_rows_of(&mut self, role: RoleId, relation: ObjectId, any_of: Privileges) {
        self.note_use_of_rows(role, relation, any_of, self.check(role, relation, any_of));
    }

    /// `right` says whether the role may.
    pub fn note_use_of_rows(&mut self, role: RoleId, relation: ObjectId, any_of: Privileges, right: Result<()>) {
        if self.denial.is_none() {
            self.denial = right.and_then(|()| self.check_not_anothers(relation)).err();
        }
        if role != self.user() {
            let may_name = self.catalog.get(relation).is_some_and(|it| self.may_name(it.name()));
            let is_limited = self.catalog.limits_rows(self.user(), relation);
            self.columns.note_hidden_read(is_limited);
            self.usage.has_hidden_rows |= is_limited || !may_name || self.require(relation, any_of).is_err();
        }
        // Every statement that changes rows comes by here, except REFRESH.
        let changed = self.catalog.get(relation).filter(|_| !any_of.contains(Privileges::SELECT));
        if let Some(view) = changed.filter(|it| it.is_materialized_view() && self.denial.is_none()) {
            let message = format!("cannot change materialized view \"{}\"", view.name().name);
            self.denial = Some(SqlError::new(model::SqlState::WRONG_OBJECT_TYPE, message));
        }
    }

    /// Binds a query whose plan may be thrown away, and returns its denial, which whoever uses the plan must put back.
    /// The denial stays the statement's if the query has left anything behind that would be locked, called or run.
    pub fn setting_denial_aside<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Option<SqlError>)> {
        let traces = |binder: &Self| {
            let calls = (binder.calls.pending.is_some(), binder.calls.effects);
            // An aggregate of an outer query's columns is computed by that query.
            let aggregates: usize = binder.levels.iter().map(|level| level.aggregates.len()).sum();
            (binder.locks.count(), binder.writes.targets.len(), calls, aggregates)
        };
        let was_denied = self.denial.is_some();
        let before = traces(self);
        let bound = bind(self)?;
        let is_needed = self.ctes.iter().any(|cte| cte.denial.is_some() && cte.is_planned_apart());
        let may_be_forgotten = !was_denied && !is_needed && traces(self) == before;
        Ok((bound, self.denial.take_if(|_| may_be_forgotten)))
    }

    pub fn require(&self, object: ObjectId, any_of: Privileges) -> Result<()> {
        self.check(self.user(), object, any_of)
    }

    pub fn check(&self, role: RoleId, object: ObjectId, any_of: Privileges) -> Result<()> {
        match self.catalog.privileges(role, object).intersects(any_of) {
            true => self.drift().map_or(Ok(()), |drift| drift.check_right(role, object, any_of)),
            false => Err(SqlError::denied(format!("permission denied for {}", self.describe(object)))),
        }
    }

    /// Passes if there is no such schema, which is a system's or is for the caller to report. A session's own
    /// temporary schema is open to it, whatever role it takes.
    pub fn require_on_schema(&self, role: RoleId, schema: &str, privilege: Privileges) -> Result<()> {
        let id = self.catalog.schema_id(schema).filter(|_| schema != self.environment.temp_schema());
        id.map_or(Ok(()), |id| self.check(role, id, privilege))
    }

    pub fn may_name(&self, name: &QualifiedName) -> bool {
        self.require_on_schema(self.user(), &name.schema, Privileges::USAGE).is_ok()
    }

    /// Whether a call that was made first may have put a value in the plan that the user could not get for herself.
    pub fn has_hidden_constants(&self) -> bool {
        self.calls.has_hidden_result || self.usage.has_hidden_rows && self.calls.has_result_of_rows
    }

    /// Whether a constant here may be one that the client is not to see. It is computed even if no row comes to need
    /// it, as in a branch of a CASE that masks it, and so whatever that says must not reach the client.
    pub fn may_have_hidden_value(&self) -> bool {
        let is_anothers_text = self.is_in_stored_text() || !self.calls.inlining.is_empty();
        self.calls.frame.is_some()
            || !self.environment.callers_of_definers().is_empty()
            || is_anothers_text && self.has_hidden_constants()
    }

    /// For the failure of a constant, whose message may quote the result of a call.
    pub fn without_hidden_values(&self, error: SqlError) -> SqlError {
        if self.calls.answered.is_empty() { error } else { self.without_hidden_variables(error) }
    }

    /// The same where PostgreSQL might not have computed the constant, so that a variable must not be quoted either.
    pub fn without_hidden_variables(&self, error: SqlError) -> SqlError {
        let is_about_value = matches!(&error.state.as_str()[..2], "0A" | "22" | "3F" | "42");
        match is_about_value && self.may_have_hidden_value() {
            true => SqlError::new(error.state, "a constant is not valid, and is not shown since it may be hidden"),
            false => error,
        }
    }

    pub fn require_owner(&self, object: ObjectId) -> Result<()> {
        match self.catalog.owns(self.user(), object) {
            true => Ok(()),
            false => Err(SqlError::denied(format!("must be owner of {}", self.describe(object)))),
        }
    }

    /// Whoever owns a schema may also drop anything in it.
    pub fn require_may_drop(&self, object: ObjectId) -> Result<()> {
        let schema = self.catalog.name_of(object).and_then(|name| self.catalog.schema_id(&name.schema));
        let owns_schema = schema.is_some_and(|schema| self.catalog.owns(self.user(), schema));
        if owns_schema { Ok(()) } else { self.require_owner(object) }
    }

    pub fn require_member_of(&self, role: RoleId) -> Result<()> {
        let roles = self.catalog.roles();
        match roles.is_member_of(self.user(), role) {
            true => Ok(()),
            false => Err(SqlError::denied(format!("must be member of role \"{}\"", roles.name_of(role)))),
        }
    }

    pub fn require_may_load_files(&self) -> Result<()> {
        if self.catalog.roles().has_privileges_of(self.user(), RoleId::READ_SERVER_FILES) {
            return Ok(());
        }
        let message = "must be superuser or have privileges of the pg_read_server_files role to COPY from a file";
        Err(SqlError::denied(message).hint("Anyone can COPY from stdin. psql's \\copy command also works for anyone."))
    }

    pub fn require_may_write_files(&self) -> Result<()> {
        if self.is_superuser() {
            return Ok(());
        }
        let refusal = SqlError::denied("must be superuser to write files");
        Err(refusal.hint("Anyone can COPY to stdout. psql's \\copy command also works for anyone."))
    }

    /// Not even a superuser, or another session of the same role, sees the rows of a session's temporary tables.
    fn check_not_anothers(&self, relation: ObjectId) -> Result<()> {
        match self.catalog.get(relation).map(Relation::name) {
            Some(name) if name.is_temporary() && name.schema != self.environment.temp_schema() => {
                Err(SqlError::unsupported("access to the temporary tables of other sessions"))
            }
            _ => Ok(()),
        }
    }

    pub fn describe(&self, object: ObjectId) -> String {
        self.catalog.describe(object)
    }
}
