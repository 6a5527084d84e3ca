//! The locks that a statement needs, gathered while it is bound. The session takes them.

use model::catalog::Catalog;
use model::{LockMode, ObjectId};

#[derive(Default)]
pub(crate) struct Locks(Vec<(ObjectId, LockMode)>);

impl Locks {
    /// Adds a lock and the intention locks on the object's ancestors, unless one that is there covers it.
    pub fn add(&mut self, catalog: &Catalog, object: ObjectId, mode: LockMode) {
        if mode.needs_row_locks() && self.0.contains(&(object, mode.escalated())) {
            return;
        }
        let ancestors = catalog.ancestors(object);
        if !ancestors.iter().any(|ancestor| self.0.contains(&(*ancestor, LockMode::Exclusive))) {
            self.0.push((object, mode));
            self.0.extend(ancestors.into_iter().map(|ancestor| (ancestor, mode.intention())));
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Whether the statement changes the rows of a table that passes a test.
    pub fn modifies_any(&self, test: impl Fn(ObjectId) -> bool) -> bool {
        self.0.iter().any(|(id, mode)| mode.escalated() == LockMode::Modify && test(*id))
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Has the statement lock rows rather than whole tables.
    pub fn weaken_to_rows(&mut self) {
        for (_, mode) in &mut self.0 {
            *mode = mode.by_rows();
        }
    }

    /// Lets other transactions append to the objects that pass a test, where an exclusive lock would keep them out.
    pub fn admit_appenders(&mut self, test: impl Fn(ObjectId) -> bool) {
        let exclusive = self.0.iter_mut().filter(|(id, mode)| *mode == LockMode::Exclusive && test(*id));
        exclusive.for_each(|(_, mode)| *mode = LockMode::Modify);
    }

    /// Removes them all, in the one order that every statement uses, so that two of them alone cannot deadlock.
    /// Sequences come last, since a write locks one only when it calls `nextval` on it.
    pub fn take_in_order(&mut self, catalog: &Catalog) -> Vec<(ObjectId, LockMode)> {
        let mut locks = std::mem::take(&mut self.0);
        locks.sort_by_key(|(object, mode)| (catalog.sequence(*object).is_some(), *object, mode.rank()));
        locks.dedup();
        locks
    }
}
