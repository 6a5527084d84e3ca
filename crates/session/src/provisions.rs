//! Gets the binder what only the leader has: fresh ids, the transaction's own id, and other transactions' outcomes.
//!
//! Binding cannot wait, and the leader may be another process. So a binder that asks for something which has not been
//! fetched is given a placeholder. The session then fetches all that was wanted, and binds the statement again.
//!
//! Invariant: a statement that was bound with a placeholder is described, perhaps, but never run.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use std::sync::Arc;

use dispatch::ReadView;
use leader::PastMemory;
use leader::{FreshIds, IdCounts};
use model::catalog::{Catalog, Numbering};
use model::catalog::{Moment, Past};
use model::{ObjectId, Result, RoleId, Term, TxnId};
use model::{PastReads, StorageId};
use protocol::TxnStatus;

use crate::transaction::Transaction;

/// What has been fetched for one statement.
#[derive(Default)]
pub(crate) struct Provisions {
    ids: FreshIds,
    statuses: BTreeMap<(Term, u64), Option<TxnStatus>>,
    pasts: Vec<(Moment, Arc<Past>)>,
    past_memory: Vec<Arc<PastMemory>>,
}

/// Hands the provisions to one binding, and notes what they lack.
pub(crate) struct Supply<'a> {
    provisions: &'a Provisions,
    txn: Option<TxnId>,
    ids_used: Cell<IdCounts>,
    placeholders: Numbering,
    lacks_txn: Cell<bool>,
    lacking_statuses: RefCell<BTreeSet<(Term, u64)>>,
    lacking_moments: RefCell<Vec<Moment>>,
}

/// What a binding was given placeholders for.
#[derive(Default, PartialEq)]
pub(crate) struct Shortage {
    ids: IdCounts,
    txn: bool,
    statuses: BTreeSet<(Term, u64)>,
    moments: Vec<Moment>,
}

impl Shortage {
    /// The session fetches these itself.
    pub fn moments(&self) -> &[Moment] {
        &self.moments
    }
}

impl Provisions {
    pub fn supply(&self, txn: Option<TxnId>) -> Supply<'_> {
        Supply {
            provisions: self,
            txn,
            ids_used: Cell::default(),
            placeholders: Numbering::default(),
            lacks_txn: Cell::default(),
            lacking_statuses: RefCell::default(),
            lacking_moments: RefCell::default(),
        }
    }

    pub fn add_past(&mut self, moment: Moment, past: Arc<Past>, memory: Option<Arc<PastMemory>>) {
        self.pasts.push((moment, past));
        self.past_memory.extend(memory);
    }

    pub fn has_moments(&self) -> bool {
        !self.pasts.is_empty()
    }

    /// Tells the segments which commits the statement's moments are.
    pub fn add_moments_to(&self, view: &mut ReadView) {
        if self.has_moments() {
            let as_of = view.past_commit();
            let present = view.as_of.as_ref().map(|_| view.snapshot.commit());
            let moments = present.into_iter().chain(self.pasts.iter().map(|(_, past)| past.commit)).collect();
            view.past = Some(Arc::new(PastReads { as_of, moments }));
        }
    }

    /// Ids are fetched in the transaction, so that no later leader gives them out again while it may commit.
    pub async fn fetch(&mut self, shortage: Shortage, transaction: &mut Transaction) -> Result<()> {
        if shortage.txn {
            transaction.writer().await?;
        }
        if shortage.ids != IdCounts::default() {
            let FreshIds { storages, objects, roles } = transaction.writer().await?.fresh_ids(shortage.ids).await?;
            self.ids.storages.extend(storages);
            self.ids.objects.extend(objects);
            self.ids.roles.extend(roles);
        }
        for (term, count) in shortage.statuses {
            self.statuses.insert((term, count), transaction.leader.transaction_status(term, count).await?);
        }
        Ok(())
    }
}

impl Supply<'_> {
    /// Counts one more id of a kind, and returns its position.
    fn count(&self, kind: fn(&mut IdCounts) -> &mut usize) -> usize {
        let mut used = self.ids_used.get();
        let position = *kind(&mut used);
        *kind(&mut used) += 1;
        self.ids_used.set(used);
        position
    }

    pub fn fresh_storage(&self) -> u64 {
        let position = self.count(|used| &mut used.storages);
        // No leader has term 0, so no storage has so small an id.
        self.provisions.ids.storages.get(position).copied().unwrap_or(position as u64)
    }

    pub fn fresh_object(&self, catalog: &Catalog) -> ObjectId {
        let fetched = self.provisions.ids.objects.get(self.count(|used| &mut used.objects));
        fetched.copied().unwrap_or_else(|| self.placeholders.fresh_object(catalog))
    }

    pub fn fresh_role(&self, catalog: &Catalog) -> Result<RoleId> {
        let fetched = self.provisions.ids.roles.get(self.count(|used| &mut used.roles));
        fetched.map_or_else(|| self.placeholders.fresh_role(catalog), |id| Ok(*id))
    }

    pub fn txn(&self) -> TxnId {
        self.lacks_txn.set(self.txn.is_none());
        self.txn.unwrap_or(TxnId::new(Term(0), 0, 1))
    }

    /// The outcome of the transaction that was number `count` in `term`. `None` if it has not begun yet.
    pub fn transaction_status(&self, term: Term, count: u64) -> Option<TxnStatus> {
        self.provisions.statuses.get(&(term, count)).copied().unwrap_or_else(|| {
            self.lacking_statuses.borrow_mut().insert((term, count));
            Some(TxnStatus::InProgress)
        })
    }

    pub fn past(&self, moment: &Moment) -> Option<(usize, Arc<Past>)> {
        let pasts = &self.provisions.pasts;
        let position = pasts.iter().position(|(known, _)| known == moment);
        let mut lacking = self.lacking_moments.borrow_mut();
        // Beyond the limit the statement fails, however often its moments change between bindings.
        if position.is_none() && pasts.len() + lacking.len() <= StorageId::MAX_MOMENTS && !lacking.contains(moment) {
            lacking.push(moment.clone());
        }
        position.map(|position| (position, pasts[position].1.clone()))
    }

    /// `None` if no placeholder was given.
    pub fn shortage(self) -> Option<Shortage> {
        let used = self.ids_used.get();
        let fetched = &self.provisions.ids;
        let ids = IdCounts {
            storages: used.storages.saturating_sub(fetched.storages.len()),
            objects: used.objects.saturating_sub(fetched.objects.len()),
            roles: used.roles.saturating_sub(fetched.roles.len()),
        };
        let shortage = Shortage {
            ids,
            txn: self.lacks_txn.get(),
            statuses: self.lacking_statuses.into_inner(),
            moments: self.lacking_moments.into_inner(),
        };
        Some(shortage).filter(|shortage| *shortage != Shortage::default())
    }
}
