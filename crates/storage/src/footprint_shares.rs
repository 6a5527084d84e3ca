//! Gives each role a share of the [`Footprint`] for what only its own sessions can release: the writes of their open
//! transactions, and their temporary tables.
//!
//! A role may hold [`APPETITE`] times what is left for the others, as a query may of memory. Only a primary knows the
//! holders, and it learns them from their statements. So after a failover, a transaction or a temporary table counts
//! from its next write.
//!
//! Invariant: a role that holds much is refused while there is room for one that holds little.

use std::collections::{BTreeMap, HashMap};

use model::{Result, RoleId, SqlError, SqlState, StorageId, TxnId};

use crate::footprint::{FEW_WRITES, Footprint};
use crate::manifest::Manifest;
use crate::transaction::Transaction;

const APPETITE: usize = 7;
/// A role that holds less than this part of the limit is not why the copy is full.
const MODEST_DIVISOR: usize = 64;

/// A statement that is about to add to the footprint.
#[derive(Clone, Copy)]
pub(crate) struct Writer {
    /// `None` for the cluster's own work.
    pub role: Option<RoleId>,
    pub txn: TxnId,
    pub storage: StorageId,
    /// How many statements and files the transaction has behind it.
    pub earlier: usize,
}

#[derive(Default)]
pub(crate) struct FootprintShares {
    /// Recounted with the footprint. In between it only grows.
    held: HashMap<RoleId, Footprint>,
    transactions: HashMap<TxnId, RoleId>,
    /// The last role and transaction to write each temporary storage.
    temporary: HashMap<StorageId, (RoleId, TxnId)>,
}

impl FootprintShares {
    /// A small transaction may still write lasting tables, since many sessions may have one role.
    pub fn admit(&mut self, writer: Writer, growth: Footprint, all: Footprint, limit_bytes: usize) -> Result<()> {
        let Writer { role: Some(role), txn, storage, earlier } = writer else { return Ok(()) };
        let held = self.held.entry(role).or_default();
        let share = all.spare_bytes(limit_bytes).saturating_mul(APPETITE).max(limit_bytes / MODEST_DIVISOR);
        if held.bytes() > share && (earlier >= FEW_WRITES || storage.is_temporary()) {
            let message = "a segment has no memory to keep track of more of this role's changes";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .detail("The role's open transactions and temporary tables have their whole share of its files.")
                .hint("Commit more often, drop temporary tables, or raise segment_memory."));
        }
        held.merge(growth);
        self.transactions.insert(txn, role);
        if storage.is_temporary() {
            self.temporary.insert(storage, (role, txn));
        }
        Ok(())
    }

    pub fn recount(&mut self, manifest: &Manifest, work: &BTreeMap<TxnId, Transaction>) {
        self.held.clear();
        self.transactions.retain(|txn, role| {
            work.get(txn).inspect(|work| work.add_to(self.held.entry(*role).or_default())).is_some()
        });
        self.temporary.retain(|storage, (role, txn)| {
            let entries = manifest.entries_of(*storage);
            if !entries.is_empty() {
                self.held.entry(*role).or_default().add_table(entries);
            }
            !entries.is_empty() || work.contains_key(txn)
        });
        self.temporary.shrink_to(2 * self.temporary.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_role_leaves_room_for_the_next_however_many_transactions_it_has() {
        let mut shares = FootprintShares::default();
        let mut all = Footprint::default();
        let mut write = |role, storage, earlier| {
            let writer = Writer { role: Some(RoleId(role)), txn: TxnId::new(model::Term(1), 0, 1), storage, earlier };
            shares.admit(writer, Footprint::new(1, 0), all, 7_200_000).map(|()| all.add(1, 0)).is_ok()
        };
        let mut fill = |role| (0..).take_while(|_| write(role, StorageId::temporary(1), 0)).count();
        assert_eq!([fill(1), fill(1), fill(2)], [8751, 0, 1093]);
        assert!(write(1, StorageId(2), 0) && !write(1, StorageId(2), FEW_WRITES) && write(3, StorageId(2), FEW_WRITES));
    }
}
