//! Audits log-ins, denials, and changes to the catalog, wherever in a statement or a function those are made.
//!
//! Invariant: a transaction commits only once its changes are recorded on this coordinator's disk. They are on another's
//! too, or else its client is warned.
//! How the commit ended is recorded afterwards, so a crash between the two leaves an entry whose outcome is unknown.

use itertools::Itertools;
use model::catalog::{Access, Catalog, CatalogChange, Grants, QualifiedName, Role};
use model::{ObjectId, Result, SqlError, SqlState};
use monitor::logbook::{Action, ActionKind, Book, Event, Outcome};

use super::Session;

/// An entry must fit in a frame of the logbook, so further objects go in another entry.
const MAX_OBJECTS_BYTES: usize = 64 << 10;
/// An item must fit in an entry, so further grantees go in another item of the same name.
const MAX_GRANTEES: usize = 200;

impl Session {
    pub async fn audit_login(&mut self) {
        self.audit_access(Event::login(Outcome::Succeeded)).await;
    }

    pub(super) async fn audit_denial(&mut self) {
        let denial = self.action(ActionKind::Denial, Outcome::Failed(SqlState::INSUFFICIENT_PRIVILEGE));
        self.audit_access(Event::Audit(denial)).await;
    }

    async fn audit_access(&mut self, event: Event) {
        let logbook = &self.warehouse.monitor.logbook;
        logbook.record(Book::Access, self.actor(), event);
        logbook.keep(&[Book::Access], &self.actor()).await;
    }

    fn action(&self, kind: ActionKind, outcome: Outcome) -> Action {
        let text = self.recording.as_ref().map(|recording| recording.summary.text.clone());
        Action { kind, command: None, acting_role: None, objects: Vec::new(), text, outcome }
    }

    /// Temporary objects are left out, since no other session can meet them.
    pub(super) fn audit_changes(&mut self, catalog: &Catalog, changes: &[CatalogChange]) -> Result<()> {
        let is_temporary = |name: &String| name.split(['.', ' ']).next() == Some(self.temp_schema.name());
        let objects = changes.iter().filter(|change| !matches!(change, CatalogChange::SetCounter(..)));
        let objects = objects.map(|change| objects_of(change, changes, catalog).unwrap_or_default());
        let mut objects = objects.filter(|items| !items.first().is_some_and(is_temporary)).peekable();
        if objects.peek().is_none() {
            return Ok(());
        }
        let mut batch = Vec::new();
        let mut bytes = 0;
        for object in objects.flatten().unique().collect_vec() {
            let size = size_of::<String>() + object.len();
            if bytes + size > MAX_OBJECTS_BYTES {
                self.audit_objects(catalog, std::mem::take(&mut batch))?;
                bytes = 0;
            }
            bytes += size;
            batch.push(object);
        }
        self.audit_objects(catalog, batch)
    }

    fn audit_objects(&mut self, catalog: &Catalog, objects: Vec<String>) -> Result<()> {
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
        self.audited.add(action, self.savepoints_made, &self.memory)
    }

    /// Runs a commit between the record of its changes and that of its outcome.
    pub(super) async fn audited(&mut self, commit: impl Future<Output = Result<()>>) -> Result<()> {
        if self.audited.is_empty() {
            return commit.await;
        }
        let key = rand::random();
        let outcome = match Box::pin(self.record_changes(key)).await {
            Ok(()) => commit.await,
            Err(error) => {
                // A coordinator whose disk has failed soon ends its sessions, so a client that tries again reaches another.
                let state =
                    if error.state == SqlState::IO_ERROR { SqlState::SERIALIZATION_FAILURE } else { error.state };
                Err(SqlError::new(state, "the transaction was rolled back, because it cannot be audited")
                    .detail(&error.message)
                    .hint("Mend this coordinator's disk, or connect to another coordinator."))
            }
        };
        let ended = Event::CommitEnded(key, outcome.as_ref().err().map(|error| error.state));
        self.warehouse.monitor.logbook.record(Book::Changes, self.actor(), ended);
        Box::pin(self.warehouse.monitor.logbook.keep(&[Book::Changes], &self.actor())).await;
        outcome
    }

    async fn record_changes(&mut self, key: u64) -> Result<()> {
        let monitor = self.warehouse.monitor.clone();
        let losses = monitor.logbook.losses(Book::Changes, &self.actor());
        for (position, (action, _memory)) in self.audited.take().enumerate() {
            let action = Action { outcome: Outcome::OfCommit { key, is_first: position == 0 }, ..action };
            let is_filling_up = monitor.logbook.record(Book::Changes, self.actor(), Event::Audit(action));
            if is_filling_up {
                monitor.logbook.flush(Book::Changes).await?;
            }
        }
        monitor.logbook.flush(Book::Changes).await?;
        if monitor.logbook.losses(Book::Changes, &self.actor()) != losses {
            return Err(std::io::Error::other("the coordinator's disk did not take some entries").into());
        }
        if let Err(error) = monitor.logbook.await_copy(Book::Changes).await {
            tracing::warn!(%error, pid = self.handle.pid, "a change to the catalog is audited on one disk only");
            let warning =
                SqlError::new(SqlState::WARNING, "only one coordinator has this transaction in its audit so far");
            self.notices.push(warning.detail(&error.message));
        }
        Ok(())
    }
}

/// The name of what is changed. Where rights change, it is followed by what they become.
fn objects_of(change: &CatalogChange, all_changes: &[CatalogChange], catalog: &Catalog) -> Option<Vec<String>> {
    let roles = catalog.roles();
    let spell = |name: &QualifiedName| format!("{}.{}", name.schema, name.name);
    let name_of = |id: ObjectId| {
        let name = catalog.name_of(id).map(spell).or_else(|| Some(format!("database {}", catalog.database(id)?.name)));
        name.or_else(|| Some(catalog.schemas().find(|(_, schema)| *schema == id)?.0.to_owned()))
    };
    // Default privileges give a new object its first grants.
    let created = |name: String, access: &Access| {
        let rights = access.acl_items(roles).map(|items| listed(&name, &items));
        [vec![name], rights.unwrap_or_default()].concat()
    };
    // CREATE ROLE may give the new role members.
    let group_name = |id| {
        let new = all_changes.iter().find_map(|change| match change {
            CatalogChange::CreateRole(role) if role.id == id => Some(role.name.clone()),
            _ => None,
        });
        new.unwrap_or_else(|| roles.name_of(id))
    };
    let memberships = |role: &Role| {
        let groups = role.member_of.iter().map(|it| group_name(it.role) + if it.is_admin { "*" } else { "" });
        listed(&format!("{} in", role.name), &groups.collect_vec())
    };
    Some(match change {
        CatalogChange::CreateSchema { name, access, .. } => created(name.clone(), access),
        CatalogChange::Create(relation, access) => created(spell(relation.name()), access),
        CatalogChange::CreateRoutine(routine, access) => created(spell(&routine.name), access),
        CatalogChange::CreateType(ty, access) => created(spell(&ty.name), access),
        CatalogChange::ReplaceType { new, .. } => vec![spell(&new.name)],
        CatalogChange::DropSchema { name, .. } => vec![name.clone()],
        CatalogChange::Replace { new, .. } => vec![spell(new.name())],
        CatalogChange::ReplaceRoutine { new, .. } => vec![spell(&new.name)],
        // It only dates the drop of a partition, which is named by itself.
        CatalogChange::Repartition(change) if change.lost_rows_at.is_some() && change.removed.is_empty() => Vec::new(),
        CatalogChange::Repartition(change) => vec![name_of(change.table)?],
        CatalogChange::Drop(id)
        | CatalogChange::DropRoutine(id)
        | CatalogChange::DropType(id)
        | CatalogChange::DropDatabase(id) => {
            vec![name_of(*id)?]
        }
        CatalogChange::ReplaceRole { old, new } if old.member_of != new.member_of => memberships(new),
        CatalogChange::CreateRole(role) if !role.member_of.is_empty() => {
            [vec![role.name.clone()], memberships(role)].concat()
        }
        CatalogChange::CreateRole(role) | CatalogChange::ReplaceRole { new: role, .. } => vec![role.name.clone()],
        CatalogChange::CreateDatabase(new, _) | CatalogChange::ReplaceDatabase { new, .. } => {
            vec![format!("database {}", new.name)]
        }
        CatalogChange::ReplaceSubscription { old, new } => {
            vec![format!("subscription {}", new.as_ref().or(old.as_ref())?.name)]
        }
        CatalogChange::DropRole(id) => vec![roles.name_of(*id)],
        CatalogChange::ReplaceAccess { object, old, new } => {
            let name = name_of(*object)?;
            let mut objects = listed(&name, &new.effective_grants().items(new.owner, roles));
            if new.history != old.history {
                let grantees = new.history.iter().map(|role| format!("{}=HISTORY", Grants::spell(*role, roles)));
                objects.extend(listed(&format!("{name} (HISTORY)"), &grantees.collect_vec()));
            }
            for column in catalog.get(*object).iter().flat_map(|relation| relation.columns()) {
                let grants = new.column_grants(column.number);
                if grants != old.column_grants(column.number) {
                    let items = grants.map(|grants| grants.items(new.owner, roles)).unwrap_or_default();
                    objects.extend(listed(&format!("{name} ({})", column.name), &items));
                }
            }
            objects
        }
        CatalogChange::ReplaceDefaultGrants { scope, new, .. } => {
            let place = scope.schema.and_then(name_of).map(|schema| format!(" in {schema}")).unwrap_or_default();
            let name = format!("each new {} of {}{place}", scope.class.noun(), roles.name_of(scope.creator));
            listed(&name, &new.items(scope.creator, roles))
        }
        _ => return None,
    })
}

/// `name {a,b}`, as many times as it takes to hold all the items.
fn listed(name: &str, items: &[String]) -> Vec<String> {
    let parts = items.chunks(MAX_GRANTEES).pad_using(1, |_| &[]);
    parts.map(|part| format!("{name} {{{}}}", part.join(","))).collect()
}
