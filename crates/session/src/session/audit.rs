//! Audits log-ins, denials, and changes to the catalog, wherever in a statement or a function those are made.
//!
//! Invariant: a transaction's changes are recorded on two coordinators before it commits, or else its client is warned.
//! How the commit ended is recorded afterwards, so a crash between the two leaves an entry whose outcome is unknown.

use itertools::Itertools;
use memory::Reservation;
use model::catalog::{Catalog, CatalogChange, QualifiedName};
use model::{ObjectId, Result, SqlError, SqlState};
use monitor::logbook::{Action, ActionKind, Book, Event, Outcome};

use super::Session;

const MAX_OBJECTS: usize = 100;
const MAX_OBJECT_BYTES: usize = 500;

/// A change that the open transaction has made.
pub(super) struct AuditedChange {
    action: Action,
    /// How many savepoints had been made by then. Rolling back to any of those undoes it.
    pub savepoints_before: u64,
    _memory: Reservation,
}

impl Session {
    pub fn audit_login(&self) {
        self.warehouse.monitor.logbook.record(Book::Access, self.actor(), Event::login(Outcome::Succeeded));
    }

    pub(super) fn audit_denial(&self) {
        let denial = self.action(ActionKind::Denial, Outcome::Failed(SqlState::INSUFFICIENT_PRIVILEGE));
        self.warehouse.monitor.logbook.record(Book::Access, self.actor(), Event::Audit(denial));
    }

    fn action(&self, kind: ActionKind, outcome: Outcome) -> Action {
        let text = self.recording.as_ref().map(|recording| recording.summary.text.clone());
        Action { kind, command: None, acting_role: None, objects: Vec::new(), text, outcome }
    }

    /// Temporary objects are left out, since no other session can meet them.
    pub(super) fn audit_changes(&mut self, catalog: &Catalog, changes: &[CatalogChange]) -> Result<()> {
        let is_temporary = |name: &String| name.split(['.', ' ']).next() == Some(&self.temp_schema);
        let objects = changes.iter().filter(|change| !matches!(change, CatalogChange::SetCounter(..)));
        let objects = objects.map(|change| object_of(change, catalog));
        let mut objects = objects.filter(|name| !name.as_ref().is_some_and(is_temporary)).peekable();
        if objects.peek().is_none() {
            return Ok(());
        }
        let cut = |name: String| name[..name.floor_char_boundary(MAX_OBJECT_BYTES)].to_owned();
        let objects = objects.flatten().unique().take(MAX_OBJECTS).map(cut).collect_vec();
        let command = if self.command == "SELECT" { "CREATE TABLE AS" } else { self.command };
        let kind = match command {
            _ if ["GRANT", "REVOKE", "ALTER DEFAULT"].iter().any(|verb| command.starts_with(verb)) => ActionKind::Grant,
            _ if command.ends_with(" ROLE") => ActionKind::Role,
            _ => ActionKind::Definition,
        };
        let action = Action {
            command: Some(command.to_owned()),
            acting_role: Some(catalog.roles().name_of(self.current_role())),
            objects,
            ..self.action(kind, Outcome::Succeeded)
        };
        // The changes that one statement makes share its text.
        let new_text =
            action.text.as_deref().filter(|_| self.audited.last().is_none_or(|last| last.action.text != action.text));
        let texts = action.objects.iter().map(String::as_str).chain(new_text);
        let _memory = self.memory.require(2 * size_of::<AuditedChange>() + texts.map(str::len).sum::<usize>())?;
        self.audited.push(AuditedChange { action, savepoints_before: self.savepoints_made, _memory });
        Ok(())
    }

    /// Runs a commit between the record of its changes and that of its outcome.
    pub(super) async fn audited(&mut self, commit: impl Future<Output = Result<()>>) -> Result<()> {
        if self.audited.is_empty() {
            return commit.await;
        }
        let key = rand::random();
        if let Err(error) = Box::pin(self.record_changes(key)).await {
            tracing::warn!(%error, pid = self.handle.pid, "a change to the catalog may be missing from the audit");
            let warning = SqlError::new(SqlState::WARNING, "this transaction may be missing from the audit");
            self.notices.push(warning.detail(&error.message));
        }
        let outcome = commit.await;
        let ended = Event::CommitEnded(key, outcome.as_ref().err().map(|error| error.state));
        self.warehouse.monitor.logbook.record(Book::Changes, self.actor(), ended);
        outcome
    }

    async fn record_changes(&mut self, key: u64) -> Result<()> {
        let monitor = self.warehouse.monitor.clone();
        let losses = monitor.logbook.losses(Book::Changes);
        for (position, change) in std::mem::take(&mut self.audited).into_iter().enumerate() {
            let action = Action { outcome: Outcome::OfCommit { key, is_first: position == 0 }, ..change.action };
            let is_filling_up = monitor.logbook.record(Book::Changes, self.actor(), Event::Audit(action));
            if is_filling_up {
                monitor.logbook.flush(Book::Changes).await?;
            }
        }
        monitor.logbook.flush(Book::Changes).await?;
        if monitor.logbook.losses(Book::Changes) != losses {
            return Err(std::io::Error::other("the coordinator's disk did not take some entries").into());
        }
        Ok(())
    }
}

/// The name of what is changed. Where rights change, it is followed by what they become.
fn object_of(change: &CatalogChange, catalog: &Catalog) -> Option<String> {
    let roles = catalog.roles();
    let spell = |name: &QualifiedName| format!("{}.{}", name.schema, name.name);
    let name_of = |id: ObjectId| {
        let named = catalog.get(id).map(|relation| relation.name()).or_else(|| Some(&catalog.routine(id)?.name));
        let name = named.map(spell).or_else(|| Some(format!("database {}", catalog.database(id)?.name)));
        name.or_else(|| Some(catalog.schemas().find(|(_, schema)| *schema == id)?.0.to_owned()))
    };
    Some(match change {
        CatalogChange::CreateSchema { name, .. } | CatalogChange::DropSchema { name, .. } => name.clone(),
        CatalogChange::Create(relation, _) | CatalogChange::Replace { new: relation, .. } => spell(relation.name()),
        CatalogChange::CreateRoutine(routine, _) | CatalogChange::ReplaceRoutine { new: routine, .. } => {
            spell(&routine.name)
        }
        CatalogChange::Drop(id) | CatalogChange::DropRoutine(id) | CatalogChange::DropDatabase(id) => name_of(*id)?,
        CatalogChange::ReplaceRole { old, new } if old.member_of != new.member_of => {
            format!("{} in {{{}}}", new.name, new.member_of.iter().map(|group| roles.name_of(group.role)).join(","))
        }
        CatalogChange::CreateRole(role) | CatalogChange::ReplaceRole { new: role, .. } => role.name.clone(),
        CatalogChange::CreateDatabase(new, _) | CatalogChange::ReplaceDatabase { new, .. } => {
            format!("database {}", new.name)
        }
        CatalogChange::DropRole(id) => roles.name_of(*id),
        CatalogChange::ReplaceAccess { object, new, .. } => {
            format!("{} {{{}}}", name_of(*object)?, new.effective_grants().items(new.owner, roles).join(","))
        }
        _ => return None,
    })
}
