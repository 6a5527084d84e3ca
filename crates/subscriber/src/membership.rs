//! Decides whether a change of the source is applied, is passed over, or stops the subscription.
//!
//! A table is *followed* for a transaction if it is listed, and has no copy to come that holds that transaction.
//!
//! Invariant: a change is passed over only if it is to no rows that a followed table holds.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use leader::LeaderHandle;
use model::catalog::{Catalog, FormerTable, Lsn, QualifiedName, SubscribedTable, Subscription};
use model::{ObjectId, Result, SqlError, SqlState};
use replication::{Server, shared_table};

use crate::relations::Shape;
use crate::target::about;

const REFRESH: &str = "run ALTER SUBSCRIPTION ... REFRESH PUBLICATION";

/// Tables are known by the source's ids.
pub(crate) struct Membership<'a> {
    subscription: &'a Subscription,
    leader: &'a LeaderHandle,
    /// As of the try's start.
    catalog: Catalog,
    listed: HashMap<u32, &'a SubscribedTable>,
    listed_here: HashSet<ObjectId>,
    former: HashMap<u32, &'a FormerTable>,
    unlisted: HashMap<u32, Unlisted<'a>>,
    copy: Option<Copy>,
}

/// A copy that is in the open batch.
pub(crate) struct Copy {
    pub snapshot: Lsn,
    /// The tables whose files were replaced after the snapshot. A TRUNCATE in the stream stands in for the copy of each.
    pub emptied: HashSet<u32>,
    /// Those must have come by here.
    pub held_at: Lsn,
}

/// What was found out about a table that is published and not listed.
struct Unlisted<'a> {
    /// The shape that it was found out for.
    shape: Arc<Shape>,
    local: Option<ObjectId>,
    /// The listed tables that it shares rows with, on either side.
    relatives: Vec<&'a SubscribedTable>,
}

/// Where a change is applied.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub local: ObjectId,
    pub is_former: bool,
}

fn unlisted(name: &QualifiedName, problem: &str, remedy: String) -> SqlError {
    about(name)(SqlError::new(SqlState::UNDEFINED_TABLE, format!("table \"{}\" {problem}", name.name)).hint(remedy))
}

fn shares_rows(name: &QualifiedName, with: &QualifiedName) -> SqlError {
    let remedy = format!(
        "Truncate the tables here, and {REFRESH}. If the publication is by now as it was, drop and create them instead."
    );
    unlisted(name, &format!("has changes to the rows of \"{}\", which is followed by itself", with.name), remedy)
}

impl<'a> Membership<'a> {
    pub fn new(subscription: &'a Subscription, leader: &'a LeaderHandle) -> Membership<'a> {
        Membership {
            subscription,
            leader,
            catalog: leader.latest_catalog().within(subscription.database),
            listed: subscription.tables.iter().map(|table| (table.source, table)).collect(),
            listed_here: subscription.tables.iter().map(|table| table.local).collect(),
            // The newest comes first, and must win.
            former: subscription.former_tables.iter().rev().map(|former| (former.table.source, former)).collect(),
            unlisted: HashMap::new(),
            copy: None,
        }
    }

    pub fn listed(&self, id: u32) -> Option<&'a SubscribedTable> {
        self.listed.get(&id).copied()
    }

    pub fn note_copy(&mut self, copy: Copy) {
        self.copy = Some(copy);
    }

    /// Whether the copy, if there is one, has every table. Fails if the stream can no longer bring one.
    pub fn is_copy_whole(&self, reached: Lsn) -> Result<bool> {
        let Some(copy) = &self.copy else { return Ok(true) };
        let Some(id) = copy.emptied.iter().next() else { return Ok(true) };
        if reached < copy.held_at {
            return Ok(false);
        }
        let error = SqlError::new(SqlState::SERIALIZATION_FAILURE, "the publisher rewrote a table as its copy began");
        Err(about(&self.listed[id].name)(error))
    }

    pub fn note_truncate(&mut self, id: u32, finish: Lsn) {
        if let Some(copy) = self.copy.as_mut().filter(|copy| finish >= copy.snapshot) {
            copy.emptied.remove(&id);
        }
    }

    fn is_followed(&self, table: &SubscribedTable, finish: Lsn) -> bool {
        let has_copied = |copy: &Copy| finish >= copy.snapshot && !copy.emptied.contains(&table.source);
        !table.needs_copy || self.copy.as_ref().is_some_and(has_copied)
    }

    /// For a change of the transaction that finishes at `finish`. `None` if it is passed over.
    pub async fn destination(
        &mut self,
        shape: &Arc<Shape>,
        finish: Lsn,
        server: &Server,
    ) -> Result<Option<Destination>> {
        let (id, name) = (shape.relation.id, &shape.relation.name);
        if let Some(table) = self.listed(id) {
            let mut apart = shape.partitions.iter().filter_map(|id| self.listed(*id));
            return match apart.find(|partition| self.is_followed(partition, finish)) {
                Some(partition) => Err(shares_rows(name, &partition.name)),
                None => {
                    Ok(self.is_followed(table, finish).then_some(Destination { local: table.local, is_former: false }))
                }
            };
        }
        if let Some(former) = self.former.get(&id).filter(|former| finish < former.until) {
            let is_wanted = former.takes_backlog && self.catalog.get(former.table.local).is_some();
            return Ok(is_wanted.then_some(Destination { local: former.table.local, is_former: true }));
        }
        if self.unlisted.get(&id).is_none_or(|known| !Arc::ptr_eq(&known.shape, shape)) {
            let found = self.look_up(shape, server).await?;
            self.unlisted.insert(id, found);
        }
        let Unlisted { local, relatives, .. } = &self.unlisted[&id];
        match relatives.iter().find(|table| self.is_followed(table, finish)) {
            Some(table) if Some(table.local) == *local => {
                let remedy = format!(
                    "If the former was renamed there, rename it here too and create the new one. \
                     Otherwise truncate it here, and {REFRESH}."
                );
                Err(unlisted(name, "has been replaced by another at the publisher", remedy))
            }
            Some(table) => Err(shares_rows(name, &table.name)),
            None if local.is_none() && Some(finish) >= self.subscription.listed_at => {
                Err(unlisted(name, "is published, but does not exist here", format!("Create it, and {REFRESH}.")))
            }
            // It has left the publication since, or is waiting for a REFRESH, which will copy it.
            None => Ok(None),
        }
    }

    async fn look_up(&self, shape: &Arc<Shape>, server: &Server) -> Result<Unlisted<'a>> {
        let (id, name) = (shape.relation.id, &shape.relation.name);
        let mut there = server.connect_for_sql().await?.relatives(id).await?;
        there.extend(&shape.partitions);
        let catalog = self.leader.snapshot().await?.catalog().within(self.subscription.database);
        let local = replication::local_table(&catalog, name).ok();
        let is_relative = |table: &&SubscribedTable| {
            there.contains(&table.source) || local.is_some_and(|it| shared_table(&catalog, it, table.local).is_some())
        };
        if !self.unlisted.contains_key(&id) {
            let (subscription, table) = (&self.subscription.name, &name.name);
            tracing::warn!(subscription, table, "a published table is not followed until REFRESH PUBLICATION");
        }
        Ok(Unlisted {
            shape: shape.clone(),
            local,
            relatives: self.subscription.tables.iter().filter(is_relative).collect(),
        })
    }

    /// Fails if a statement that removes rows from a listed table would also reach those of another.
    pub fn check_is_apart(&self, catalog: &Catalog, to: Destination) -> Result<()> {
        let is_listed = |id: &ObjectId| !to.is_former && self.listed_here.contains(id);
        let Some(partition) = catalog.descendants(to.local).into_iter().find(is_listed) else { return Ok(()) };
        let message = format!(
            "{} is a partition of the changed table here, but not at the publisher",
            catalog.describe(partition)
        );
        Err(SqlError::new(SqlState::DUPLICATE_TABLE, message).hint("Detach it here."))
    }

    /// Whether some former table that takes its backlog shares rows with a listed one, so that their order matters.
    pub fn has_handover(&self) -> bool {
        let shares = |former: &FormerTable| {
            self.listed_here.iter().any(|listed| shared_table(&self.catalog, former.table.local, *listed).is_some())
        };
        self.former.values().any(|former| former.takes_backlog && shares(former))
    }
}
