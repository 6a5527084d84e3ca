//! Decides which tables a subscription follows, and from where other publications take over.
//!
//! The source reads a publication as of each change, so what is listed now says nothing of changes that were made before.
//! A new list of publications therefore takes over only at a position after which every transaction began later than the
//! listing. Until there, the former list is followed. A table that leaves is likewise followed up to the listing.
//!
//! Invariant: a table keeps its rows and stays listed only if the same table of the source goes on to feed it. No two
//! listed tables share rows here.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use model::catalog::{
    Catalog, Failure, FailureKind, FormerTable, Lsn, Progress, QualifiedName, Relation, SourcePosition, Stretch,
    SubscribedTable, Subscription,
};
use model::version::{self, FormatVersion};
use model::{ObjectId, Result, SqlError, SqlState};
use sql::Refresh;

use crate::definer::Definer;
use crate::identity::DIVERGED;
use crate::source::{Source, quoted_name};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The table here that takes the rows of the source's table with this name.
pub fn local_table(catalog: &Catalog, name: &QualifiedName) -> Result<ObjectId> {
    let stores_rows = |relation: &Relation| {
        let table = catalog.root_table(relation.id());
        table.is_some_and(|table| table.external.is_none() && table.materialized.is_none())
    };
    let problem =
        |state, problem| SqlError::new(state, format!("relation \"{}.{}\" {problem}", name.schema, name.name));
    let error = match catalog.find(name) {
        Some(relation) if stores_rows(relation) => return Ok(relation.id()),
        Some(_) => problem(SqlState::WRONG_OBJECT_TYPE, "is not a table that stores rows"),
        None => problem(SqlState::UNDEFINED_TABLE, "does not exist"),
    };
    Err(error.table(&name.schema, &name.name).hint("Create each published table here, under the same name."))
}

/// If two tables here share rows, the one that has just those: a table and itself, or a partition and its ancestor.
pub fn shared_table(catalog: &Catalog, one: ObjectId, other: ObjectId) -> Option<ObjectId> {
    let is_within = |inner, outer| inner == outer || catalog.ancestors(inner).contains(&outer);
    is_within(one, other).then_some(one).or_else(|| is_within(other, one).then_some(other))
}

fn check_are_disjoint(catalog: &Catalog, tables: &[SubscribedTable]) -> Result<()> {
    let by_local: HashMap<_, _> = tables.iter().map(|table| (table.local, table)).collect();
    for table in tables {
        let containers = std::iter::once(table.local).chain(catalog.ancestors(table.local));
        let Some(other) = containers.filter_map(|id| by_local.get(&id)).find(|it| it.source != table.source) else {
            continue;
        };
        let hint = match other.local == table.local {
            true => "Rename the table here as it was renamed at the publisher, and create the other.",
            false => "One is a partition of the other here, but not at the publisher. Detach it, or publish only one.",
        };
        let [one, other] = [&table.name, &other.name].map(quoted_name);
        let message = format!("the published tables {one} and {other} would be written to the same table here");
        return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message).hint(hint));
    }
    Ok(())
}

impl Definer<'_> {
    /// Returns the end of the source's log.
    pub(crate) async fn list_first(
        &self,
        source: &mut Source,
        new: &mut Subscription,
        how: Refresh,
    ) -> Result<SourcePosition> {
        // A table that is published after this has no change before it.
        let end = source.end_of_log().await?;
        new.tables = self.list_tables(source, new, &HashSet::new(), Some(how)).await?;
        new.listed_at = Some(end.lsn);
        Ok(end)
    }

    /// Without `refresh` no table is added, but those that are no longer published leave.
    pub(crate) async fn list_again(
        &self,
        old: &Arc<Subscription>,
        new: &mut Subscription,
        refresh: Option<Refresh>,
    ) -> Result<()> {
        let progress = self.catalog.progress_of(old.id);
        // Only the stream can tell a copy of the source's disk that has gone its own way.
        let has_diverged = |it: &&Arc<Failure>| it.kind == FailureKind::Final || it.error.message == DIVERGED;
        if let Some(failure) = progress.failure.as_ref().filter(has_diverged).filter(|_| refresh.is_some()) {
            return Err(failure.error.clone());
        }
        let mut source = Source::connect_for_listing(new, progress.position, self.memory).await?;
        let mut listed_at = source.end_of_log().await?.lsn;
        let switches = new.publications != old.publications && progress.position.is_some();
        let mut unbroken: HashSet<_> = old.tables.iter().map(|table| table.source).collect();
        // A table that has left the former publications has a gap. If one of those is missing, the stream will not pass that.
        if switches && source.missing_publication(&old.publications).await?.is_none() {
            unbroken = source.published_tables(&old.publications).await?.iter().map(|table| table.id).collect();
        }
        new.tables = self.list_tables(&mut source, new, &unbroken, refresh).await?;
        if switches {
            listed_at = source.await_open_writes().await?;
            new.former_publications.push(Stretch { publications: old.publications.clone(), until: listed_at });
        }
        new.listed_at = Some(listed_at);
        let position = progress.position.map(|position| position.lsn).unwrap_or_default();
        new.former_publications.retain(|stretch| position < stretch.until);
        new.former_tables = self.former_tables(old, &new.tables, listed_at, &progress);
        if version::allows(FormatVersion::V7) {
            return Ok(());
        }
        // Version 6 cannot store a backlog, so that must be applied first.
        let has_backlog = switches || new.former_tables.iter().any(|former| former.takes_backlog);
        if has_backlog && !self.await_position(old, listed_at).await && switches {
            version::require(
                FormatVersion::V7,
                "changing the publications of a subscription that cannot catch up first",
            )?;
        }
        new.former_publications.clear();
        new.former_tables.clear();
        Ok(())
    }

    /// A table stays as it is if it is the same one on both sides, and is among the `unbroken`.
    async fn list_tables(
        &self,
        source: &mut Source,
        subscription: &Subscription,
        unbroken: &HashSet<u32>,
        refresh: Option<Refresh>,
    ) -> Result<Vec<SubscribedTable>> {
        let published = source.published_tables(&subscription.publications).await?;
        if refresh.is_some() {
            source.check_identities(&published).await?;
        }
        let known = subscription.tables.iter().filter(|table| self.catalog.get(table.local).is_some());
        let known: HashMap<_, _> = known.map(|table| (table.source, table)).collect();
        let has_position = self.catalog.progress_of(subscription.id).position.is_some();
        let mut tables = Vec::new();
        for published in published {
            // Until there is a position, the ids may be another server's.
            let known = known.get(&published.id).filter(|known| has_position || known.name == published.name);
            let mut publications = published.publications;
            let (local, needs_copy) = match (known, refresh) {
                (Some(known), _) if known.needs_copy => (known.local, true),
                (Some(known), _) if unbroken.contains(&known.source) => {
                    publications.retain(|id| known.publications.contains(id));
                    (known.local, false)
                }
                (Some(known), Some(how)) => (known.local, how.copies_data),
                (None, Some(how)) => (local_table(self.catalog, &published.name)?, how.copies_data),
                (_, None) => continue,
            };
            publications.retain(|_| version::allows(FormatVersion::V7));
            tables.push(SubscribedTable {
                source: published.id,
                name: published.name,
                local,
                needs_copy,
                publications,
            });
        }
        check_are_disjoint(self.catalog, &tables).map(|()| tables)
    }

    /// Those of `old`, and the tables that it followed and `listed` does not.
    fn former_tables(
        &self,
        old: &Subscription,
        listed: &[SubscribedTable],
        listed_at: Lsn,
        progress: &Progress,
    ) -> Vec<FormerTable> {
        let followed = listed.iter().filter(|table| !table.needs_copy);
        let followed: HashSet<_> = followed.map(|table| (table.source, table.local)).collect();
        let leaving = old.tables.iter().filter(|it| !it.needs_copy && !followed.contains(&(it.source, it.local)));
        let leaving = leaving.map(|table| FormerTable { table: table.clone(), until: listed_at, takes_backlog: true });
        let all = leaving.chain(old.former_tables.iter().cloned());
        let mut all = all.filter(|former| self.catalog.get(former.table.local).is_some()).collect_vec();

        let position = progress.position.map(|position| position.lsn);
        let failure = progress.failure.as_ref().filter(|failure| failure.kind != FailureKind::Transient);
        let at_fault = failure.and_then(|failure| failure.error.subject.as_ref()?.table.as_ref());
        for FormerTable { table, until, takes_backlog } in &mut all {
            let is_replaced = |by: &SubscribedTable| {
                by.source == table.source
                    || by.needs_copy && shared_table(self.catalog, by.local, table.local).is_some()
            };
            // Giving up a table is the way past a change that it cannot take.
            let names = [Some(&table.name), self.catalog.name_of(table.local)];
            let is_at_fault = names.into_iter().flatten().any(|name| Some(&name.name) == at_fault);
            *takes_backlog = *takes_backlog
                && position.is_some_and(|position| position < *until)
                && !is_at_fault
                && !listed.iter().any(is_replaced);
        }
        let mut seen = HashSet::new();
        all.retain(|former| seen.insert(former.table.local) || position < Some(former.until));
        all
    }

    /// Whether the subscription has come as far as `lsn`. It waits unless the worker is at rest, or may wait for this transaction.
    async fn await_position(&self, subscription: &Arc<Subscription>, lsn: Lsn) -> bool {
        let is_running = subscription.is_enabled && subscription.obstacle(self.leader.config().cluster_id).is_none();
        loop {
            let catalog = self.leader.latest_catalog();
            let progress = catalog.progress_of(subscription.id);
            // If it has been altered, the commit fails and the statement begins again.
            if progress.position.is_none_or(|position| position.lsn >= lsn)
                || catalog.subscription(subscription.id) != Some(subscription)
            {
                return true;
            }
            let is_stopped = progress.failure.is_some_and(|failure| failure.kind != FailureKind::Transient);
            if !is_running || is_stopped || self.is_alone.is_err() {
                return false;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
