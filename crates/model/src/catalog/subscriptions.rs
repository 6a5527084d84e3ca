//! Subscriptions to PostgreSQL's publications, and how far each has come.
//!
//! A subscription's [`Progress`] is committed with the rows that it stands for. So every snapshot, backup and follower
//! has the position that fits its tables.
//!
//! Invariant: progress is committed only from the position, and under the definition, that its worker began with. Of two
//! workers that apply the same changes one therefore fails, and so does a worker whose subscription has been altered.

use std::fmt;
use std::sync::Arc;

use super::{Catalog, CatalogChange, QualifiedName};
use crate::{ClusterId, ObjectId, Result, RoleId, SqlError, SqlState};

/// A position in the source's write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn parse(text: &str) -> Option<Lsn> {
        let (high, low) = text.split_once('/')?;
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        Some(Lsn(half(high)? << 32 | half(low)?))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

/// The options of a connection string, by libpq's names. It prints without its password.
#[derive(Clone, PartialEq)]
pub struct Conninfo(pub Vec<(String, String)>);

impl Conninfo {
    /// As in libpq, the last value counts, and an empty one is none.
    pub fn get(&self, option: &str) -> Option<&str> {
        self.0.iter().rfind(|(name, _)| name == option).map(|(_, value)| value.as_str()).filter(|it| !it.is_empty())
    }
}

impl fmt::Display for Conninfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spell = |(name, value): &(String, String)| {
            let is_plain = !value.is_empty() && !value.contains(|c: char| c.is_whitespace() || c == '\'' || c == '\\');
            match is_plain {
                true => format!("{name}={value}"),
                false => format!("{name}='{}'", value.replace('\\', r"\\").replace('\'', r"\'")),
            }
        };
        f.write_str(&Vec::from_iter(self.0.iter().filter(|(name, _)| name != "password").map(spell)).join(" "))
    }
}

impl fmt::Debug for Conninfo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Subscription {
    pub id: ObjectId,
    /// Rises with each change to the definition.
    pub revision: u64,
    pub database: ObjectId,
    pub name: String,
    pub owner: RoleId,
    pub connection: Conninfo,
    pub publications: Vec<String>,
    pub slot: Option<String>,
    /// The only cluster that may use or drop the slot. A restored cluster is another, and a dump names none.
    pub site: Option<ClusterId>,
    pub is_enabled: bool,
    pub disables_on_error: bool,
    /// The source's transaction that finishes here is not applied.
    pub skip: Option<Lsn>,
    /// Where the source's log ended when `tables` were listed. Unset until they first are.
    pub listed_at: Option<Lsn>,
    pub tables: Vec<SubscribedTable>,
    /// Those that are followed before `publications`, oldest first.
    pub former_publications: Vec<Stretch>,
    /// Those that have left `tables`. They keep their rows, to which no later copy may add.
    pub former_tables: Vec<FormerTable>,
}

/// A part of the source's log, and the publications by which it is read. It begins where the one before it ends.
#[derive(Clone, Debug, PartialEq)]
pub struct Stretch {
    pub publications: Vec<String>,
    pub until: Lsn,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FormerTable {
    pub table: SubscribedTable,
    /// Its *backlog* is the transactions that finish before this.
    pub until: Lsn,
    /// Unset if the backlog could not be applied, or a copy replaces it.
    pub takes_backlog: bool,
}

/// Both sides are known by their ids, so either may be renamed.
#[derive(Clone, Debug, PartialEq)]
pub struct SubscribedTable {
    pub source: u32,
    /// At the source, when it was listed.
    pub name: QualifiedName,
    pub local: ObjectId,
    pub needs_copy: bool,
    /// The source's ids of the publications that have had it at each listing since it was first followed.
    pub publications: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// Unset until the slot has been seen.
    pub position: Option<SourcePosition>,
    /// The moment that the tables show, by the source's clock, in microseconds since 1970.
    pub source_time: Option<i64>,
    /// When they came to show it, by this cluster's clock.
    pub applied_time: Option<i64>,
    pub failure: Option<Arc<Failure>>,
    /// The last transaction that the source gave before the position.
    pub last: Option<LastTransaction>,
    /// Those that were followed when the position was stored.
    pub publications: Vec<String>,
    /// The log before this is never read again to check it.
    pub followed_from: Option<Lsn>,
    /// The stretches from `last` on that were read by other publications, oldest first.
    pub earlier: Vec<Stretch>,
}

/// Tells one transaction of the source from any that another history could have in its place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LastTransaction {
    pub finish: Lsn,
    /// When it committed, by the source's clock.
    pub time: i64,
}

/// The tables have every transaction that finished before `lsn`, and no other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SourcePosition {
    /// The source's system identifier and timeline. Positions in different logs cannot be compared.
    pub system: u64,
    pub timeline: u32,
    pub lsn: Lsn,
}

/// Why a subscription does not advance.
#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    /// Its subject is the table, if there is one, and its hint is the remedy.
    pub error: SqlError,
    /// Where the transaction finishes that cannot be applied.
    pub transaction: Option<Lsn>,
    pub kind: FailureKind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FailureKind {
    /// It is expected to pass, as when the source restarts.
    Transient,
    /// Somebody must mend its cause.
    Lasting,
    /// The subscription must never go on, though its cause may cease to show.
    Final,
}

impl Subscription {
    /// The change that gives it a new definition.
    pub fn altered(self: &Arc<Self>, alter: impl FnOnce(&mut Subscription)) -> (Arc<Subscription>, CatalogChange) {
        let mut new = Subscription { revision: self.revision + 1, ..Subscription::clone(self) };
        alter(&mut new);
        let new = Arc::new(new);
        (new.clone(), CatalogChange::ReplaceSubscription { old: Some(self.clone()), new: Some(new) })
    }

    pub fn advance(&self, from: &Progress, to: Progress) -> CatalogChange {
        let from = from.position.map(|position| position.lsn);
        CatalogChange::AdvanceSubscription { id: self.id, revision: self.revision, from, to: Box::new(to) }
    }

    /// The stretch in which the log goes on from a position, unless that is read by `publications`.
    pub fn stretch_at(&self, position: Lsn) -> Option<&Stretch> {
        self.former_publications.iter().find(|stretch| position < stretch.until)
    }

    /// Why this cluster leaves it alone though it is enabled, if it does.
    pub fn obstacle(&self, cluster: ClusterId) -> Option<SqlError> {
        let obstacle = |message| SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        let alter = format!("ALTER SUBSCRIPTION {}", self.name);
        if self.site != Some(cluster) {
            let hint = format!("If that cluster is gone for good, {alter} ENABLE takes the slot over.");
            return Some(obstacle("the slot belongs to the cluster from which this one was restored").hint(hint));
        }
        let unlisted =
            || obstacle("the subscription has no tables yet").hint(format!("Run {alter} REFRESH PUBLICATION."));
        self.listed_at.is_none().then(unlisted)
    }
}

impl Catalog {
    /// Those of all databases.
    pub fn subscriptions(&self) -> impl Iterator<Item = &Arc<Subscription>> {
        self.subscriptions.values()
    }

    pub fn subscription(&self, id: ObjectId) -> Option<&Arc<Subscription>> {
        self.subscriptions.get(&id)
    }

    pub fn subscription_named(&self, name: &str) -> Result<&Arc<Subscription>> {
        let missing = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("subscription \"{name}\" does not exist"));
        self.subscriptions().find(|it| it.database == self.current_database() && it.name == name).ok_or_else(missing)
    }

    pub fn progress_of(&self, subscription: ObjectId) -> Progress {
        self.progress.get(&subscription).cloned().unwrap_or_default()
    }

    /// The changes by which a promoted follower gets the slots of the cluster that it followed.
    pub fn subscription_takeovers(&self, from: ClusterId, to: ClusterId) -> Vec<CatalogChange> {
        let held = self.subscriptions().filter(|it| it.site == Some(from));
        held.map(|subscription| subscription.altered(|it| it.site = Some(to)).1).collect()
    }

    pub(super) fn replace_subscription(
        &mut self,
        old: Option<&Arc<Subscription>>,
        new: Option<&Arc<Subscription>>,
    ) -> Result<()> {
        if let Some(old) = old {
            self.subscriptions.remove(&old.id).filter(|now| now == old).ok_or_else(subscription_changed_meanwhile)?;
            match self.progress.get_mut(&old.id).filter(|_| new.is_some()) {
                Some(progress) => drop(progress.failure.take_if(|failure| failure.kind != FailureKind::Final)),
                None => drop(self.progress.remove(&old.id)),
            }
        }
        let Some(new) = new else { return Ok(()) };
        if self.subscriptions().any(|it| it.database == new.database && it.name == new.name) {
            let message = format!("subscription \"{}\" already exists", new.name);
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        if self.database(new.database).is_none() || self.subscriptions.insert(new.id, new.clone()).is_some() {
            return Err(subscription_changed_meanwhile());
        }
        self.check_roles_exist([new.owner].into_iter())
    }

    pub(super) fn advance_subscription(
        &mut self,
        id: ObjectId,
        revision: u64,
        from: Option<Lsn>,
        to: &Progress,
    ) -> Result<()> {
        let is_current = self.subscription(id).is_some_and(|it| it.revision == revision);
        let before = self.progress.insert(id, to.clone()).and_then(|progress| progress.position);
        if is_current && before.map(|it| it.lsn) == from { Ok(()) } else { Err(subscription_changed_meanwhile()) }
    }

    /// A subscription goes only by DROP SUBSCRIPTION, which frees its slot.
    pub(super) fn check_has_no_subscription(&self, database: ObjectId) -> Result<()> {
        let Some(subscription) = self.subscriptions().find(|it| it.database == database) else { return Ok(()) };
        let message = format!("{} is being used by subscription \"{}\"", self.describe(database), subscription.name);
        Err(SqlError::new(SqlState::OBJECT_IN_USE, message).hint("Drop the subscription first."))
    }
}

fn subscription_changed_meanwhile() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "a subscription was changed by another transaction")
        .hint("Run the transaction again.")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::DATABASE;

    fn subscribed() -> (Arc<Subscription>, Catalog) {
        let subscription = Arc::new(Subscription {
            id: ObjectId(20_000),
            revision: 0,
            database: DATABASE,
            name: "ops".to_owned(),
            owner: RoleId::BOOTSTRAP,
            connection: Conninfo(vec![("password".into(), "hunter2".into()), ("user".into(), "o'b".into())]),
            publications: Vec::new(),
            slot: None,
            site: None,
            is_enabled: true,
            disables_on_error: false,
            skip: None,
            listed_at: None,
            tables: Vec::new(),
            former_publications: Vec::new(),
            former_tables: Vec::new(),
        });
        let create = CatalogChange::ReplaceSubscription { old: None, new: Some(subscription.clone()) };
        (subscription, Catalog::default().with(&[create]).unwrap())
    }

    fn at(lsn: u64) -> Progress {
        Progress { position: Some(SourcePosition { system: 1, timeline: 1, lsn: Lsn(lsn) }), ..Progress::default() }
    }

    #[test]
    fn the_same_changes_cannot_commit_twice_or_under_an_old_definition() {
        let (subscription, catalog) = subscribed();
        let first = [subscription.advance(&Progress::default(), at(10))];
        let catalog = catalog.with(&first).unwrap();
        assert_eq!(catalog.with(&first).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
        let second = [subscription.advance(&at(10), at(20))];
        assert_eq!(catalog.with(&second).unwrap().progress_of(subscription.id), at(20));
        let disabled = catalog.with(&[subscription.altered(|it| it.is_enabled = false).1]).unwrap();
        assert_eq!(disabled.with(&second).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
    }

    #[test]
    fn a_catalog_prints_without_its_passwords() {
        let (subscription, catalog) = subscribed();
        assert_eq!(subscription.connection.to_string(), r"user='o\'b'");
        assert!(!format!("{catalog:?}").contains("hunter2"));
    }
}
