//! Holds the changes that have been received and not yet written, and writes them table by table.
//!
//! Invariant: the changes of two tables are reordered only if no row or key of one can be the other's.

use std::collections::BTreeMap;

use itertools::Itertools;
use memory::Reservation;
use model::Result;
use model::catalog::{Catalog, QualifiedName};
use replication::pgoutput::Change;

use crate::membership::{Destination, Membership};
use crate::net_changes::NetChanges;
use crate::relations::Shape;
use crate::target::{Step, Target, about};

/// Changes are applied when they take this much, also in the middle of a transaction. That is some 100,000 short rows.
const SET_BYTES: usize = 96 << 20;
/// A change is held as it came, again as its identity or its old version, and once more as COPY's text.
const CHANGE_COPIES: usize = 3;
const RESERVE_STEP: usize = 1 << 20;

/// Tables are known by the source's ids.
pub(crate) struct Pending {
    /// These are emptied before any change is written.
    truncated: BTreeMap<u32, (Destination, QualifiedName)>,
    changes: BTreeMap<u32, (Destination, NetChanges)>,
    /// See [`Membership::has_handover`].
    has_handover: bool,
    bytes: usize,
    memory: Reservation,
}

impl Pending {
    pub fn new(memory: Reservation, has_handover: bool) -> Pending {
        Pending { truncated: BTreeMap::new(), changes: BTreeMap::new(), has_handover, bytes: 0, memory }
    }

    /// Whether it must be applied before it takes a change of this shape.
    pub fn must_precede(&self, shape: &Shape, to: Destination) -> bool {
        let mut held = self.changes.values().map(|(to, _)| to).chain(self.truncated.values().map(|(to, _)| to));
        self.changes.get(&shape.relation.id).is_some_and(|(_, changes)| changes.relation != shape.relation)
            || self.has_handover && held.next().is_some_and(|held| held.is_former != to.is_former)
    }

    pub fn add(&mut self, shape: &Shape, to: Destination, change: Change) -> Result<()> {
        let relation = &shape.relation;
        let (_, changes) = self.changes.entry(relation.id).or_insert_with(|| (to, NetChanges::new(relation.clone())));
        changes.add(change).map_err(about(&relation.name))
    }

    pub fn truncate(&mut self, shape: &Shape, to: Destination) {
        self.changes.remove(&shape.relation.id);
        self.truncated.insert(shape.relation.id, (to, shape.relation.name.clone()));
    }

    /// Counts an event of so many bytes, and returns whether there is room for more.
    pub fn count(&mut self, bytes: usize) -> bool {
        if self.changes.is_empty() {
            return true;
        }
        // A change keeps the buffer that it was received in, so those that were passed over count too.
        self.bytes += CHANGE_COPIES * bytes;
        (self.bytes <= self.memory.size() || self.memory.try_resize(self.bytes + RESERVE_STEP))
            && self.bytes < SET_BYTES
    }

    pub async fn apply(&mut self, target: &mut Target<'_>, membership: &Membership<'_>, may_merge: bool) -> Result<()> {
        let catalog = target.catalog().await?;
        let truncated = std::mem::take(&mut self.truncated);
        for (to, name) in truncated.values() {
            membership.check_is_apart(&catalog, *to).map_err(about(name))?;
        }
        if let Some((_, first)) = truncated.values().next() {
            let locals = truncated.values().map(|(to, _)| to.local).unique().collect_vec();
            target.truncate(&locals).await.map_err(about(first))?;
        }
        for group in groups(&catalog, std::mem::take(&mut self.changes)) {
            let mut unwritten = Vec::new();
            for (to, changes) in &group {
                let about = about(&changes.relation.name);
                if changes.has_old_rows() {
                    membership.check_is_apart(&catalog, *to).map_err(&about)?;
                }
                let mapping = target.prepare(to.local, changes).await.map_err(&about)?;
                if !(may_merge
                    && group.len() == 1
                    && target.merge(to.local, changes, &mapping).await.map_err(&about)?)
                {
                    unwritten.push((to.local, changes, mapping));
                }
            }
            for step in Step::IN_ORDER {
                for (local, changes, mapping) in &unwritten {
                    target.write(step, *local, changes, mapping).await.map_err(about(&changes.relation.name))?;
                }
            }
        }
        self.bytes = 0;
        self.memory.require(0)
    }
}

/// Partitions under a key that spans them are written together, so that a row leaves one before it enters another.
fn groups(catalog: &Catalog, changes: BTreeMap<u32, (Destination, NetChanges)>) -> Vec<Vec<(Destination, NetChanges)>> {
    let mut groups = Vec::<Vec<_>>::new();
    let mut of_root = BTreeMap::new();
    for (to, changes) in changes.into_values() {
        let root = catalog.root_table(to.local).filter(|root| root.id != to.local);
        let root = root.filter(|root| root.enforced_keys().any(|key| root.spans_partitions(key)));
        let at = root.map_or(groups.len(), |root| *of_root.entry(root.id).or_insert(groups.len()));
        groups.resize_with(groups.len().max(at + 1), Vec::new);
        groups[at].push((to, changes));
    }
    groups
}
