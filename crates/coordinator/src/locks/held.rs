//! Lists of locks, as a transaction has them and as `pg_locks` shows them.

use std::collections::{BTreeMap, BTreeSet};

use model::catalog::Catalog;
use model::{LockMode, Lockable, ObjectId, TxnId};

/// The locks that a transaction had at some moment, but for those on rows.
#[derive(Clone, Default, PartialEq)]
pub struct HeldLocks(pub(crate) BTreeMap<Lockable, Vec<LockMode>>);

/// One transaction's hold on an object, or its wait for one.
#[derive(Clone, Copy, Debug)]
pub struct LockStatus {
    pub txn: TxnId,
    pub object: Lockable,
    pub mode: LockMode,
    pub is_granted: bool,
}

impl HeldLocks {
    pub fn bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(Lockable, Vec<LockMode>)>()
    }

    pub fn add(&mut self, object: Lockable, mode: LockMode) {
        let modes = self.0.entry(object).or_default();
        if !modes.contains(&mode) {
            modes.push(mode);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Lockable, LockMode)> {
        self.0.iter().flat_map(|(object, modes)| modes.iter().map(|mode| (*object, *mode)))
    }

    pub fn modes_of(&self, object: impl Into<Lockable>) -> &[LockMode] {
        self.0.get(&object.into()).map_or(&[], Vec::as_slice)
    }

    pub fn retain(&mut self, is_kept: impl Fn(Lockable, LockMode) -> bool) {
        self.0.retain(|object, modes| {
            modes.retain(|mode| is_kept(*object, *mode));
            !modes.is_empty()
        });
    }

    /// The turns that the holder of these locks has yet to take, in order, if it is to commit any writes.
    ///
    /// A prepare finds the transaction's rows where they are now, and sees only the deletes that have committed. So until
    /// its own commit, nobody may move those rows, or delete any without its lock. No other lock is awaited with a turn held.
    pub fn missing_turns(&self, catalog: &Catalog, is_compaction: bool) -> Vec<(Lockable, LockMode)> {
        let root_of = |table| Some(catalog.root_table(table)?.id);
        let roots: BTreeSet<_> = self.objects_in(&[LockMode::ModifyRows]).filter_map(root_of).collect();
        let turn = |root| {
            let is_alone = is_compaction || self.modes_of(Lockable::UnlockedRows(root)).contains(&LockMode::Append);
            (Lockable::Commit(root), if is_alone { LockMode::Exclusive } else { LockMode::Share })
        };
        roots.into_iter().map(turn).filter(|(turn, _)| self.modes_of(*turn).is_empty()).collect()
    }

    /// The tables, and other objects, that are held in one of these modes.
    pub(crate) fn objects_in(&self, modes: &[LockMode]) -> impl Iterator<Item = ObjectId> {
        let held = self.0.iter().filter(|(_, held)| held.iter().any(|mode| modes.contains(mode)));
        held.filter_map(|(locked, _)| if let Lockable::Object(object) = locked { Some(*object) } else { None })
    }
}
