//! Which rows each transaction has locked, and which commit last changed each row and table.
//!
//! A row is locked exclusively. The same kind of name in `Append` or `Share` mode is a *mark*, which stands for something
//! that a transaction did, such as removing a key. Any number may hold one in the same mode, and the two modes conflict.
//!
//! Invariant: both take bounded memory. A transaction is refused more row locks than fit, and a change that has been
//! forgotten is reported as later than it was, never as earlier. Marks have more room, and a single one always fits.

use std::collections::HashMap;
use std::hash::Hash;

use model::{CommitNumber, LockMode, Lockable, TxnId};
use protocol::{CommittedMarks, Marks};

/// The most that one transaction may hold.
pub const MAX_ROW_LOCKS: usize = 10_000;
/// The most that all together may hold, at about 500 bytes each, but for their first few.
const MAX_ROW_LOCKS_IN_ALL: usize = 40_000;
/// The most that there may be with marks.
const MAX_LOCKS_AND_MARKS: usize = 100_000;
const FEW_ROW_LOCKS: usize = 16;
/// At least so many of the latest changes are remembered, and at most twice as many.
const REMEMBERED_CHANGES: usize = 50_000;
const MODIFYING: [LockMode; 4] =
    [LockMode::Modify, LockMode::IntendModify, LockMode::ModifyRows, LockMode::IntendModifyRows];

#[derive(Default)]
pub(super) struct LockedRows {
    of: HashMap<TxnId, HashMap<Lockable, LockedRow>>,
    count: usize,
}

struct LockedRow {
    /// Each with the number of the first batch that asked for it.
    modes: Vec<(LockMode, u64)>,
    /// Its last change, as known when the lock was granted. There can be no later one, but that may be forgotten.
    changed_at: Option<CommitNumber>,
}

impl LockedRows {
    pub fn has_room(&self, txn: TxnId, rows: impl Iterator<Item = Lockable>) -> bool {
        let own = self.of.get(&txn);
        let new = rows.filter(|row| own.is_none_or(|own| !own.contains_key(row))).count();
        let total = own.map_or(0, HashMap::len) + new;
        new == 0 || total <= FEW_ROW_LOCKS || (total <= MAX_ROW_LOCKS && self.count + new <= MAX_ROW_LOCKS_IN_ALL)
    }

    pub fn has_room_for_marks(&self, count: usize) -> bool {
        self.count + count <= MAX_LOCKS_AND_MARKS
    }

    pub fn add(&mut self, txn: TxnId, row: Lockable, mode: LockMode, batch: u64) {
        let locked = self.of.entry(txn).or_default().entry(row).or_insert_with(|| {
            self.count += 1;
            LockedRow { modes: vec![(mode, batch)], changed_at: None }
        });
        if locked.modes.iter().all(|(asked, _)| *asked != mode) {
            locked.modes.push((mode, batch));
        }
    }

    /// The last change to a row whose lock the transaction has been granted.
    pub fn changed_at(&mut self, txn: TxnId, row: Lockable, now_known: CommitNumber) -> CommitNumber {
        let locked = self.of.get_mut(&txn).and_then(|rows| rows.get_mut(&row));
        locked.map_or(now_known, |locked| *locked.changed_at.get_or_insert(now_known))
    }

    pub fn has(&self, txn: TxnId, row: Lockable) -> bool {
        self.of.get(&txn).is_some_and(|rows| rows.contains_key(&row))
    }

    pub fn batch_of(&self, txn: TxnId, row: Lockable) -> Option<u64> {
        self.of.get(&txn)?.get(&row)?.modes.iter().map(|(_, batch)| *batch).min()
    }

    pub fn of(&self, txn: TxnId) -> impl Iterator<Item = Lockable> {
        self.of.get(&txn).into_iter().flat_map(HashMap::keys).copied()
    }

    /// Forgets what only later batches asked for. Returns those rows, each with the modes that are left of it.
    pub fn remove_after(&mut self, txn: TxnId, batch: u64) -> Vec<(Lockable, Vec<LockMode>)> {
        let Some(rows) = self.of.get_mut(&txn) else { return Vec::new() };
        let mut weakened = Vec::new();
        self.count -= rows.len();
        rows.retain(|row, LockedRow { modes, .. }| {
            if modes.extract_if(.., |(_, first)| *first > batch).count() > 0 {
                weakened.push((*row, modes.iter().map(|(mode, _)| *mode).collect()));
            }
            !modes.is_empty()
        });
        self.count += rows.len();
        if rows.is_empty() {
            self.of.remove(&txn);
        } else if weakened.len() > rows.len() {
            rows.shrink_to_fit();
        }
        weakened
    }
}

/// What committed transactions had locked.
#[derive(Default)]
pub(super) struct RecentCommits {
    rows: Latest<u64>,
    /// Apart from the rows, which would soon crowd them out.
    marks: Latest<(u64, LockMode)>,
    tables: Latest<(Lockable, LockMode)>,
    /// Compactions, which change no row.
    moves: Latest<(Lockable, LockMode)>,
    /// The marks in `Append` mode once more, as the log keeps them. This knows earlier terms, and one object's marks do not crowd out another's.
    logged: CommittedMarks,
}

impl RecentCommits {
    /// Every commit up to this one counts as forgotten, but for the marks that the log has.
    pub fn after(commit: CommitNumber, logged: CommittedMarks) -> RecentCommits {
        let mut recent = RecentCommits { logged, ..RecentCommits::default() };
        recent.rows.forgotten_through = commit;
        recent.marks.forgotten_through = commit;
        recent.tables.forgotten_through = commit;
        recent.moves.forgotten_through = commit;
        recent
    }

    pub fn note(&mut self, object: Lockable, mode: LockMode, commit: CommitNumber, is_compaction: bool) {
        match object {
            _ if is_compaction => self.moves.note((object, mode), commit),
            Lockable::Row { table, hash } if is_mark(mode) => self.marks.note((row_key(table, hash), mode), commit),
            Lockable::Row { table, hash } => self.rows.note(row_key(table, hash), commit),
            Lockable::Object(_) if MODIFYING.contains(&mode) => self.tables.note((object, mode), commit),
            Lockable::UnlockedRows(_) => self.tables.note((object, mode), commit),
            _ => {}
        }
    }

    pub fn note_marks(&mut self, commit: CommitNumber, marks: &Marks) {
        self.logged.note(commit, marks);
    }

    /// The last commit under a lock that conflicts with this one. Where there are two records, neither errs on the early side.
    pub fn changed_at(&self, object: Lockable, mode: LockMode) -> CommitNumber {
        match object {
            Lockable::Row { table, hash } if mode == LockMode::Share => {
                self.marks.get(&(row_key(table, hash), LockMode::Append)).min(self.logged.last_of(table, hash))
            }
            Lockable::Row { table, hash } if is_mark(mode) => self.marks.get(&(row_key(table, hash), LockMode::Share)),
            Lockable::Row { table, hash } => self.rows.get(&row_key(table, hash)),
            Lockable::UnlockedRows(table) => {
                self.tables.get(&(object, LockMode::Append)).min(self.logged.last_of_all(table))
            }
            _ => self.tables.in_conflict(object, mode),
        }
    }

    pub fn moved_at(&self, object: Lockable, mode: LockMode) -> CommitNumber {
        self.moves.in_conflict(object, mode)
    }
}

pub(super) fn is_mark(mode: LockMode) -> bool {
    matches!(mode, LockMode::Append | LockMode::Share)
}

fn row_key(table: model::ObjectId, hash: u64) -> u64 {
    hash ^ u64::from(table.0) << 32
}

/// The latest commit for each key, in two generations.
struct Latest<K> {
    young: HashMap<K, CommitNumber>,
    old: HashMap<K, CommitNumber>,
    forgotten_through: CommitNumber,
}

impl<K> Default for Latest<K> {
    fn default() -> Self {
        Latest { young: HashMap::new(), old: HashMap::new(), forgotten_through: CommitNumber::default() }
    }
}

impl<K: Hash + Eq> Latest<K> {
    /// Commits that share a lock may be noted out of order.
    fn note(&mut self, key: K, commit: CommitNumber) {
        let commit = commit.max(self.get(&key));
        if self.young.len() >= REMEMBERED_CHANGES {
            let forgotten = std::mem::replace(&mut self.old, std::mem::take(&mut self.young));
            self.forgotten_through = forgotten.into_values().fold(self.forgotten_through, Ord::max);
        }
        self.young.insert(key, commit);
    }

    fn get(&self, key: &K) -> CommitNumber {
        *self.young.get(key).or_else(|| self.old.get(key)).unwrap_or(&self.forgotten_through)
    }
}

impl Latest<(Lockable, LockMode)> {
    fn in_conflict(&self, object: Lockable, mode: LockMode) -> CommitNumber {
        let others = MODIFYING.into_iter().filter(|other| other.conflicts_with(mode));
        others.map(|other| self.get(&(object, other))).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_forgotten_seems_no_earlier_than_it_was() {
        let mut latest = Latest::default();
        let end = 3 * REMEMBERED_CHANGES as u64;
        (1..=end).for_each(|key| latest.note(key, CommitNumber(key)));
        assert!(latest.young.len() + latest.old.len() <= 2 * REMEMBERED_CHANGES);
        assert!((1..=end).all(|key| latest.get(&key).0 >= key));
        assert!((end - REMEMBERED_CHANGES as u64..=end).all(|key| latest.get(&key).0 == key));
    }
}
