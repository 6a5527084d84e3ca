//! What CREATE, ALTER and DROP SUBSCRIPTION ask of the source, and change in the catalog.
//!
//! The source cannot take part in a commit, and a slot that nobody knows of would fill its disk. So a CREATE commits the
//! subscription, disabled, before its [`NewSlot`] becomes lasting, and a DROP drops the slot first. If either is cut
//! short, the subscription is there to be dropped.
//!
//! Invariant: only the subscription's own site drops its slot, and no other becomes that while the slot is in use.

use std::sync::Arc;

use leader::LeaderHandle;
use memory::Account;
use model::catalog::{Catalog, CatalogChange, Lsn, Progress, SourcePosition, Subscription};
use model::{Result, SqlError, SqlState};
use sql::{Refresh, SubscriptionAction as Action, SubscriptionOptions, SubscriptionStatement};

use crate::conninfo;
use crate::source::{COPY_AGAIN, Slot, Source};

pub struct Definer<'a> {
    pub catalog: &'a Catalog,
    pub leader: &'a LeaderHandle,
    pub memory: &'a Account,
    /// The error if the statement is not a transaction by itself.
    pub is_alone: Result<()>,
}

#[derive(Default)]
pub struct Defined {
    pub changes: Vec<CatalogChange>,
    pub notices: Vec<SqlError>,
    /// It is to be kept once `changes` are committed.
    pub new_slot: Option<NewSlot>,
}

/// A temporary slot, which ends with its connection.
pub struct NewSlot {
    source: Source,
    temporary: String,
    name: String,
    subscription: Arc<Subscription>,
    is_to_be_enabled: bool,
    is_kept: bool,
}

impl NewSlot {
    /// Makes the subscription's own slot from it. Returns what remains to be committed.
    pub async fn keep(&mut self) -> Result<Defined> {
        self.source.copy_slot(&self.temporary, &self.name).await?;
        self.is_kept = true;
        // Even if it stays disabled, this conflicts with a DROP that has found no slot.
        let (_, finished) = self.subscription.altered(|it| it.is_enabled = self.is_to_be_enabled);
        let notices = vec![notice(format!("created replication slot \"{}\" on publisher", self.name))];
        Ok(Defined { changes: vec![finished], notices, new_slot: None })
    }

    /// Drops the slot that was kept, if its subscription is no longer in the catalog. That DROP may have come too early to find it.
    pub async fn drop_if_orphaned(&mut self, catalog: &Catalog) -> Result<()> {
        let is_wanted =
            catalog.subscriptions().any(|it| it.id == self.subscription.id || it.slot.as_ref() == Some(&self.name));
        if self.is_kept && !is_wanted {
            self.source.drop_slot(&self.name).await?;
        }
        Ok(())
    }

    /// Takes the subscription back, since another has taken its slot's name. A DROP would remove that one's slot.
    pub fn withdrawal(&self) -> Defined {
        let changes = vec![CatalogChange::ReplaceSubscription { old: Some(self.subscription.clone()), new: None }];
        Defined { changes, ..Defined::default() }
    }
}

fn notice(message: String) -> SqlError {
    SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message)
}

fn refusal(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

impl Definer<'_> {
    pub async fn run(
        &self,
        SubscriptionStatement { subscription: old, action }: SubscriptionStatement,
    ) -> Result<Defined> {
        let mut new = Subscription { revision: old.revision + 1, ..Subscription::clone(&old) };
        let mut refresh = None;
        match action {
            Action::Create { connection, publications, options } => {
                return self
                    .create(Subscription { connection: conninfo::parse(&connection)?, publications, ..new }, options)
                    .await;
            }
            Action::Drop { .. } => return self.drop(old).await,
            Action::SetConnection(connection) => new.connection = conninfo::parse(&connection)?,
            Action::SetPublications(names, then) => (new.publications, refresh) = (names, then),
            Action::AddPublications(names, then) => {
                (new.publications, refresh) = (with_publications(&old, names)?, then)
            }
            Action::DropPublications(names, then) => {
                (new.publications, refresh) = (without_publications(&old, &names)?, then);
            }
            Action::Refresh(how) => refresh = Some(how),
            Action::SetEnabled(true) => self.enable(&mut new).await?,
            Action::SetEnabled(false) => new.is_enabled = false,
            Action::Set(options) => {
                new.slot = options.slot_name.unwrap_or(new.slot);
                new.disables_on_error = options.disable_on_error.unwrap_or(new.disables_on_error);
                if new.is_enabled && new.slot.is_none() {
                    return Err(refusal("cannot set slot_name = NONE for enabled subscription"));
                }
            }
            // Naming the last transaction that was applied vouches that the source's log has it, so it is not asked for again.
            Action::Skip(Some(lsn))
                if let before = self.leader.latest_catalog().progress_of(old.id)
                    && before.last.is_some_and(|last| last.finish == lsn) =>
            {
                let followed_from = before.position.map(|position| position.lsn);
                let vouched = new.advance(
                    &before,
                    Progress { last: None, followed_from, earlier: Vec::new(), failure: None, ..before.clone() },
                );
                let altered = CatalogChange::ReplaceSubscription { old: Some(old), new: Some(Arc::new(new)) };
                return Ok(Defined { changes: vec![altered, vouched], ..Defined::default() });
            }
            Action::Skip(lsn) => {
                let position = self.position(&old);
                if let Some(lsn) = lsn.filter(|lsn| *lsn < position) {
                    let message = format!("skip WAL location (LSN {lsn}) must be greater than origin LSN {position}");
                    return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
                }
                new.skip = lsn;
            }
        }
        if refresh.is_some() || new.publications != old.publications && !old.tables.is_empty() {
            self.list_again(&old, &mut new, refresh).await?;
        }
        let altered = CatalogChange::ReplaceSubscription { old: Some(old), new: Some(Arc::new(new)) };
        Ok(Defined { changes: vec![altered], ..Defined::default() })
    }

    fn position(&self, subscription: &Subscription) -> Lsn {
        self.catalog.progress_of(subscription.id).position.map(|position| position.lsn).unwrap_or_default()
    }

    async fn create(&self, mut new: Subscription, options: SubscriptionOptions) -> Result<Defined> {
        let connects = options.connect.unwrap_or(true);
        new.slot = options.slot_name.unwrap_or_else(|| Some(new.name.clone()));
        let exclusive = |one: &str, other: &str| {
            SqlError::new(SqlState::SYNTAX_ERROR, format!("{one} and {other} = true are mutually exclusive options"))
        };
        let chosen = |name, given: Option<bool>, needs_slot: bool| match given.unwrap_or(connects) {
            true if !connects => Err(exclusive("connect = false", name)),
            true if needs_slot && new.slot.is_none() => Err(exclusive("slot_name = NONE", name)),
            chosen => Ok(chosen),
        };
        let creates_slot = chosen("create_slot", options.create_slot, true)?;
        let copies_data = chosen("copy_data", options.copy_data, false)?;
        new.is_enabled = chosen("enabled", options.enabled, true)?;
        new.disables_on_error = options.disable_on_error.unwrap_or(false);
        if creates_slot {
            self.is_alone.clone()?;
        }
        let mut notices = Vec::new();
        let mut position = None;
        let mut temporary_slot = None;
        if connects {
            let mut source = Source::connect(&new, None, self.memory).await?;
            let end = self.list_first(&mut source, &mut new, Refresh { copies_data }).await?;
            let start = match &new.slot {
                Some(slot) if creates_slot => {
                    source.check_slot_name(slot).await?;
                    let (temporary, start) = source.create_temporary_slot("", "nothing").await?;
                    source.check_has_free_slot().await?;
                    temporary_slot = Some((source, temporary, slot.clone()));
                    Some(start)
                }
                Some(slot) => free_slot(&mut source, slot).await?,
                None => None,
            };
            position = start.map(|lsn| SourcePosition { lsn, ..end });
            new.site = Some(self.leader.config().cluster_id);
        } else {
            let message = "tables were not subscribed, you will have to run ALTER SUBSCRIPTION ... REFRESH PUBLICATION";
            notices.push(SqlError::new(SqlState::WARNING, message));
        }
        let start = new.advance(&Progress::default(), Progress { position, ..Progress::default() });
        let is_to_be_enabled = new.is_enabled;
        let subscription = Arc::new(Subscription { is_enabled: new.is_enabled && temporary_slot.is_none(), ..new });
        let changes = vec![CatalogChange::ReplaceSubscription { old: None, new: Some(subscription.clone()) }, start];
        let new_slot = temporary_slot.map(|(source, temporary, name)| NewSlot {
            source,
            temporary,
            name,
            subscription,
            is_to_be_enabled,
            is_kept: false,
        });
        Ok(Defined { changes, notices, new_slot })
    }

    async fn enable(&self, new: &mut Subscription) -> Result<()> {
        let slot =
            new.slot.as_ref().ok_or_else(|| refusal("cannot enable subscription that does not have a slot name"))?;
        let here = Some(self.leader.config().cluster_id);
        if new.site != here {
            let mut source = Source::connect(new, self.catalog.progress_of(new.id).position, self.memory).await?;
            let confirmed = free_slot(&mut source, slot).await?;
            let position = self.position(new);
            if let Some(confirmed) = confirmed.filter(|confirmed| *confirmed > position && position != Lsn(0)) {
                let message =
                    format!("slot \"{slot}\" has moved on to {confirmed}, and the tables here are at {position}");
                return Err(refusal(message).hint(COPY_AGAIN));
            }
        }
        (new.site, new.is_enabled) = (here, true);
        Ok(())
    }

    async fn drop(&self, old: Arc<Subscription>) -> Result<Defined> {
        let mut notices = Vec::new();
        if let Some(slot) = &old.slot {
            let outcome = if old.site == Some(self.leader.config().cluster_id) {
                self.is_alone.clone()?;
                let hint = "To drop it without its slot, DISABLE it and SET (slot_name = NONE) first.";
                self.drop_slot(&old, slot).await.map_err(|error| error.hint(hint))?
            } else {
                "left another cluster's"
            };
            notices.push(notice(format!("{outcome} replication slot \"{slot}\" on publisher")));
        }
        Ok(Defined {
            changes: vec![CatalogChange::ReplaceSubscription { old: Some(old), new: None }],
            notices,
            new_slot: None,
        })
    }

    /// Returns what became of the slot.
    async fn drop_slot(&self, subscription: &Subscription, name: &str) -> Result<&'static str> {
        let position = self.catalog.progress_of(subscription.id).position;
        let (mut source, is_same) = Source::connect_on_any_timeline(subscription, position, self.memory).await?;
        // A server that was promoted may have this subscription's slot, or else that of another subscriber with the same name.
        let is_anothers = |slot: Slot| slot.is_active || slot.confirmed > self.position(subscription);
        if !is_same && source.slot(name).await?.is_some_and(is_anothers) {
            return Ok("left another subscriber's");
        }
        source.end_copies(name).await?;
        Ok(if source.drop_slot(name).await? { "dropped" } else { "found no" })
    }
}

/// Where a slot stands, if it exists. Fails if somebody is using it.
async fn free_slot(source: &mut Source, name: &str) -> Result<Option<Lsn>> {
    match source.slot(name).await? {
        Some(slot) if slot.is_active => {
            let message = format!("replication slot \"{name}\" is in use by another subscriber");
            Err(SqlError::new(SqlState::OBJECT_IN_USE, message))
        }
        slot => Ok(slot.map(|slot| slot.confirmed)),
    }
}

fn with_publications(subscription: &Subscription, names: Vec<String>) -> Result<Vec<String>> {
    if let Some(name) = names.iter().find(|name| subscription.publications.contains(name)) {
        let message = format!("publication \"{name}\" is already in subscription \"{}\"", subscription.name);
        return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok([subscription.publications.clone(), names].concat())
}

fn without_publications(subscription: &Subscription, names: &[String]) -> Result<Vec<String>> {
    let invalid = |message| Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
    if let Some(name) = names.iter().find(|name| !subscription.publications.contains(name)) {
        return invalid(format!("publication \"{name}\" is not in subscription \"{}\"", subscription.name));
    }
    if names.len() == subscription.publications.len() {
        return invalid("cannot drop all the publications from a subscription".to_owned());
    }
    Ok(subscription.publications.iter().filter(|name| !names.contains(name)).cloned().collect())
}
