//! Gives each role a share of the [`Footprint`] for what only its own sessions can release: the writes of their open
//! transactions, and their temporary tables.
//!
//! A role may hold [`APPETITE`] times what is left for the others, as a query may of memory. Only a primary knows the
//! holders, and it learns them from their statements. So after a failover, a transaction or a temporary table counts
//! from its next write.
//!
//! Invariant: a role that holds much is refused while there is room for one that holds little.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Weak};

use model::{Result, RoleId, SqlError, SqlState, StorageId, TxnId};
use parking_lot::Mutex;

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

/// What a running statement has been let add. Its transaction has none of that until the statement ends.
#[derive(Default)]
pub(crate) struct Admitted {
    role: Option<RoleId>,
    storages: HashSet<StorageId>,
    footprint: Footprint,
}

#[derive(Default)]
pub(crate) struct FootprintShares {
    running: Vec<Weak<Mutex<Admitted>>>,
    /// Recounted with the footprint. In between it only grows.
    held: HashMap<RoleId, Footprint>,
    transactions: HashMap<TxnId, RoleId>,
    /// The last role and transaction to write each temporary storage.
    temporary: HashMap<StorageId, (RoleId, TxnId)>,
}

impl FootprintShares {
    /// Adds a statement's next files or deletes to `all` and to its role's share, unless either has no room for them.
    pub fn admit(
        &mut self,
        writer: Writer,
        statement: &Arc<Mutex<Admitted>>,
        growth: Footprint,
        all: &mut Footprint,
        limit_bytes: usize,
    ) -> Result<()> {
        if growth.has_files() || all.may_refuse_deletes(writer.earlier, limit_bytes) {
            self.check_share(writer, *all, limit_bytes)?;
            if all.is_full(writer.earlier, limit_bytes) {
                return Err(all.refusal());
            }
        }
        let mut admitted = statement.lock();
        if admitted.storages.is_empty() {
            self.running.push(Arc::downgrade(statement));
        }
        // A small transaction's entries are few, and have usually gone into their tables by the next count.
        let growth = growth.with_table(admitted.storages.insert(writer.storage) && writer.earlier >= FEW_WRITES);
        admitted.role = writer.role;
        admitted.footprint.merge(growth);
        all.merge(growth);
        if let Some(role) = writer.role {
            self.held.entry(role).or_default().merge(growth);
            self.transactions.insert(writer.txn, role);
            if writer.storage.is_temporary() {
                self.temporary.insert(writer.storage, (role, writer.txn));
            }
        }
        Ok(())
    }

    /// A small transaction may still write lasting tables, since many sessions may have one role.
    fn check_share(&self, writer: Writer, all: Footprint, limit_bytes: usize) -> Result<()> {
        let held = writer.role.and_then(|role| self.held.get(&role)).map_or(0, Footprint::bytes);
        let share = all.spare_bytes(limit_bytes).saturating_mul(APPETITE).max(limit_bytes / MODEST_DIVISOR);
        if held > share && (writer.earlier >= FEW_WRITES || writer.storage.is_temporary()) {
            let message = "a segment has no memory to keep track of more of this role's changes";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .detail("The role's open transactions and temporary tables have their whole share of its files.")
                .hint("Commit more often, drop temporary tables, or raise segment_memory."));
        }
        Ok(())
    }

    /// Returns what the running statements have added, which neither the manifest nor `work` has yet.
    pub fn recount(&mut self, manifest: &Manifest, work: &BTreeMap<TxnId, Transaction>) -> Footprint {
        self.held.clear();
        let mut running = Footprint::default();
        self.running.retain(|statement| {
            let Some(statement) = statement.upgrade() else { return false };
            let admitted = statement.lock();
            running.merge(admitted.footprint);
            if let Some(role) = admitted.role {
                self.held.entry(role).or_default().merge(admitted.footprint);
            }
            !admitted.storages.is_empty()
        });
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
        running
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_role_leaves_room_for_the_next_however_many_transactions_it_has() {
        let mut shares = FootprintShares::default();
        let mut all = Footprint::default();
        let statement = Arc::default();
        let mut write = |role, storage, earlier| {
            let writer = Writer { role: Some(RoleId(role)), txn: TxnId::new(model::Term(1), 0, 1), storage, earlier };
            shares.admit(writer, &statement, Footprint::new(1, 0), &mut all, 7_200_000).is_ok()
        };
        let mut fill = |role| (0..).take_while(|_| write(role, StorageId::temporary(1), 0)).count();
        assert_eq!([fill(1), fill(1), fill(2)], [8751, 0, 1093]);
        assert!(write(1, StorageId(2), 0) && !write(1, StorageId(2), FEW_WRITES) && write(3, StorageId(2), FEW_WRITES));
    }

    #[test]
    fn what_is_admitted_is_what_the_next_count_finds_though_its_statement_still_runs() {
        let mut shares = FootprintShares::default();
        let mut all = Footprint::default();
        let statement = Arc::default();
        for storage in [1, 2, 2].map(StorageId) {
            let writer =
                Writer { role: Some(RoleId(1)), txn: TxnId::new(model::Term(1), 0, 1), storage, earlier: FEW_WRITES };
            shares.admit(writer, &statement, Footprint::new(1, 0), &mut all, usize::MAX).unwrap();
        }
        let two_tables_and_three_files = Footprint::new(3, 0).with_table(true).with_table(true).bytes();
        assert_eq!(all.bytes(), two_tables_and_three_files);

        let manifest = Manifest::default();
        assert_eq!(shares.recount(&manifest, &BTreeMap::new()).bytes(), all.bytes());
        assert_eq!(shares.held[&RoleId(1)].bytes(), all.bytes());
        drop(statement);
        assert_eq!(shares.recount(&manifest, &BTreeMap::new()).bytes(), 0);
    }
}
