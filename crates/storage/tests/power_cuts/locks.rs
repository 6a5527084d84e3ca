//! The leader's locks, as the simulated transactions take them. Which modes conflict is the real rule.

use model::{CommitNumber, LockMode};

use crate::Bug;
use crate::rows::Rows;
use crate::world::World;

/// How a transaction's next statement keeps others from its rows.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Granularity {
    #[default]
    Table,
    Rows,
    /// It locks neither, and commits alone.
    Unlocked,
}

#[derive(Clone, Default)]
pub struct Locks {
    table: Vec<LockMode>,
    turn_to_commit: Vec<LockMode>,
    rows: Rows,
    pub has_unlocked_rows: bool,
}

/// What becomes of an attempt that has run before locking.
pub enum Verdict {
    Counts,
    Waits,
    RunsAgain,
    Escalates,
}

impl World {
    fn others(&self, client: usize) -> impl Iterator<Item = &Locks> {
        let is_heeded = self.bug != Some(Bug::PrepareWithoutTheLock);
        let others = self.transactions.iter().enumerate().filter(move |(other, _)| *other != client && is_heeded);
        others.map(|(_, transaction)| &transaction.locks)
    }

    pub fn try_lock_table(&mut self, client: usize, mode: LockMode) -> bool {
        let is_free = self.others(client).flat_map(|locks| &locks.table).all(|held| !held.conflicts_with(mode));
        self.transactions[client].locks.table.extend(is_free.then_some(mode));
        is_free
    }

    pub fn try_take_turn_to_commit(&mut self, client: usize, is_compaction: bool) -> bool {
        let own = &self.transactions[client].locks;
        if !own.table.contains(&LockMode::ModifyRows) {
            return true;
        }
        let is_alone = is_compaction && self.bug != Some(Bug::CompactBesideACommit)
            || own.has_unlocked_rows && self.bug != Some(Bug::CommitUnlockedRowsBesideOthers);
        let mode = if is_alone { LockMode::Exclusive } else { LockMode::Share };
        let is_free =
            self.others(client).flat_map(|locks| &locks.turn_to_commit).all(|held| !held.conflicts_with(mode));
        self.transactions[client].locks.turn_to_commit.extend(is_free.then_some(mode));
        is_free
    }

    /// For an attempt at `snapshot` that has deleted these committed rows.
    pub fn try_lock_rows(&mut self, client: usize, rows: &Rows, snapshot: CommitNumber, has_patched: bool) -> Verdict {
        let since = &self.history[snapshot.0 as usize..];
        let changed: Rows = since.windows(2).flat_map(|pair| &pair[0] - &pair[1]).collect();
        if has_patched {
            let counts = changed.is_empty() && self.try_lock_table(client, LockMode::Modify);
            return if counts { Verdict::Counts } else { Verdict::Escalates };
        }
        if self.others(client).any(|locks| !locks.rows.is_disjoint(rows)) {
            return Verdict::Waits;
        }
        self.transactions[client].locks.rows.extend(rows);
        if changed.is_disjoint(rows) { Verdict::Counts } else { Verdict::RunsAgain }
    }

    /// Whether another open transaction has locked some rows.
    pub fn has_other_row_locks(&self, client: usize) -> bool {
        self.others(client).any(|locks| !locks.rows.is_empty())
    }
}
