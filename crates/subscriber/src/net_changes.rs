//! Reduces a run of changes to one table to at most one change for each row.
//!
//! A row is followed through its versions by its identity, which an update may change. What is left is the identity by which
//! the table knows the row, and its last version. So the changes no longer depend on each other, and can be applied as sets.
//!
//! The source may send only a part of its key, or one that is unique only within a partition. So an identity that a change
//! has brought, and that a later one names, is *assumed* to be new to the table, and that is checked.
//!
//! Invariant: if the table has no assumed identity, then applying the deletes, then all the updates at once, then the inserts
//! gives what the changes give one by one.

use std::collections::HashMap;
use std::sync::Arc;

use model::{Result, SqlError, SqlState};
use replication::COPY_AGAIN;
use replication::pgoutput::{Cell, Change, Relation, Tuple};

pub(crate) struct NetChanges {
    pub relation: Arc<Relation>,
    rows: Vec<NetRow>,
    by_identity: HashMap<Vec<u8>, Bearers>,
}

/// What the changes so far have shown of one identity.
#[derive(Default)]
struct Bearers {
    /// The rows that have it now. Several may share a full identity.
    live: Vec<usize>,
    /// The table has it, as the count of some update or delete will show.
    is_stored: bool,
    /// Its cells, if it is assumed.
    assumed: Option<Box<[Cell]>>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct NetRow {
    /// Unset for a new row. Only the cells of its identity count.
    pub old: Option<Tuple>,
    /// Unset for a deleted row. Its cells that are still `Unchanged` keep the values that the table has.
    pub new: Option<Tuple>,
}

/// Appends a cell in COPY's text format.
pub(crate) fn write_cell(cell: &Cell, out: &mut Vec<u8>) {
    let Cell::Text(text) = cell else { return out.extend(br"\N") };
    for piece in text.split_inclusive(|byte| matches!(byte, b'\\' | b'\n' | b'\r' | b'\t')) {
        match piece.split_last() {
            Some((b'\\', plain)) => out.extend(plain.iter().chain(br"\\")),
            Some((b'\n', plain)) => out.extend(plain.iter().chain(br"\n")),
            Some((b'\r', plain)) => out.extend(plain.iter().chain(br"\r")),
            Some((b'\t', plain)) => out.extend(plain.iter().chain(br"\t")),
            _ => out.extend(piece),
        }
    }
}

fn unsent_value() -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "the publisher has not sent a long value that is needed")
        .hint("A row that comes to pass a row filter lacks them, unless its table has REPLICA IDENTITY FULL.")
}

pub(crate) fn unclear_identity() -> SqlError {
    SqlError::new(
        SqlState::CARDINALITY_VIOLATION,
        "the publisher's replica identity does not say which row has changed",
    )
    .hint(format!("Give the table, or each of its partitions, REPLICA IDENTITY FULL there. {COPY_AGAIN}"))
}

impl NetChanges {
    pub fn new(relation: Arc<Relation>) -> NetChanges {
        NetChanges { relation, rows: Vec::new(), by_identity: HashMap::new() }
    }

    pub fn add(&mut self, change: Change) -> Result<()> {
        let (old, mut new) = match change {
            Change::Insert(new) if new.contains(&Cell::Unchanged) => return Err(unsent_value()),
            Change::Insert(new) => (None, Some(new)),
            Change::Update { old: None, .. } if self.relation.has_full_identity => return Err(unclear_identity()),
            Change::Update { old, new } => (Some(old.unwrap_or_else(|| new.clone())), Some(new)),
            Change::Delete(old) => (Some(old), None),
        };
        if old.is_some() && self.relation.identity.is_empty() {
            return Err(unclear_identity());
        }
        if old.iter().chain(&new).any(|row| row.len() != self.relation.columns.len()) {
            return Err(SqlError::new(
                SqlState::PROTOCOL_VIOLATION,
                "the publisher sent a row that does not fit its table",
            ));
        }
        if let (Some(old), Some(new)) = (&old, &mut new) {
            self.relation.identity.iter().for_each(|&column| fill(&mut new[column], &old[column]));
        }
        let earlier = old.as_ref().map(|old| self.take_live(old, new.is_some())).transpose()?.flatten();
        let position = earlier.unwrap_or(self.rows.len());
        if let Some(new) = new.as_ref().filter(|_| !self.relation.identity.is_empty()) {
            self.by_identity.entry(self.identity_of(new)?).or_default().live.push(position);
        }
        let Some(row) = self.rows.get_mut(position) else {
            self.rows.push(NetRow { old, new });
            return Ok(());
        };
        new.iter_mut().flatten().zip(row.new.iter().flatten()).for_each(|(cell, earlier)| fill(cell, earlier));
        row.new = new;
        Ok(())
    }

    fn take_live(&mut self, row: &Tuple, is_update: bool) -> Result<Option<usize>> {
        let identity = self.identity_of(row)?;
        let bearers = self.by_identity.entry(identity).or_default();
        let found = bearers.live.pop();
        // Rows with the same full identity are alike, so any of them will do.
        if self.relation.has_full_identity {
            return Ok(found);
        }
        // Two stored rows with one identity can both be deleted, but an update would give them the same new version.
        let is_stored_twice = found.is_none() && bearers.is_stored;
        if !bearers.live.is_empty() || is_stored_twice && is_update {
            return Err(unclear_identity());
        }
        bearers.is_stored |= found.is_none();
        if !bearers.is_stored {
            bearers.assumed.get_or_insert_with(|| self.relation.identity.iter().map(|&at| row[at].clone()).collect());
        }
        Ok(found)
    }

    /// The cells of each assumed identity, and whether a row is written with it.
    pub fn assumed(&self) -> impl Iterator<Item = (&[Cell], bool)> {
        self.by_identity.values().filter_map(|it| Some((it.assumed.as_deref()?, !it.live.is_empty())))
    }

    fn identity_of(&self, row: &Tuple) -> Result<Vec<u8>> {
        let mut identity = Vec::new();
        for &column in &self.relation.identity {
            if row[column] == Cell::Unchanged {
                return Err(unsent_value());
            }
            write_cell(&row[column], &mut identity);
            identity.push(b'\t');
        }
        Ok(identity)
    }

    /// Without those that have come and gone.
    pub fn rows(&self) -> impl Iterator<Item = &NetRow> {
        self.rows.iter().filter(|row| row.old.is_some() || row.new.is_some())
    }

    /// Whether any is an update or a delete.
    pub fn has_old_rows(&self) -> bool {
        self.rows.iter().any(|row| row.old.is_some())
    }

    pub fn deletes(&self) -> impl Iterator<Item = &Tuple> {
        self.rows.iter().filter(|row| row.new.is_none()).flat_map(|row| &row.old)
    }

    /// The old and the new version of each.
    pub fn updates(&self) -> impl Iterator<Item = (&Tuple, &Tuple)> {
        self.rows.iter().filter_map(|row| row.old.as_ref().zip(row.new.as_ref()))
    }

    pub fn inserts(&self) -> impl Iterator<Item = &Tuple> {
        self.rows.iter().filter(|row| row.old.is_none()).flat_map(|row| &row.new)
    }
}

fn fill(cell: &mut Cell, earlier: &Cell) {
    if *cell == Cell::Unchanged {
        cell.clone_from(earlier);
    }
}

#[cfg(test)]
mod tests {
    use model::catalog::QualifiedName;
    use proptest::prelude::*;

    use super::*;

    fn cell(number: u8) -> Cell {
        if number == 0 { Cell::Null } else { Cell::Text(number.to_string().into()) }
    }

    fn sorted(rows: Vec<Tuple>) -> Vec<String> {
        itertools::sorted(rows.iter().map(|row| format!("{row:?}"))).collect()
    }

    fn changes_of(identity: Vec<usize>, has_full_identity: bool) -> NetChanges {
        let name = QualifiedName { schema: "s".into(), name: "t".into() };
        let columns = vec!["key".into(), "long".into()];
        NetChanges::new(Arc::new(Relation { id: 1, name, columns, types: vec![0; 2], identity, has_full_identity }))
    }

    #[test]
    fn an_identity_is_not_taken_to_be_unique_unchecked() {
        let row = || vec![cell(1), cell(2)];
        let mut net = changes_of(vec![0], false);
        net.add(Change::Insert(row())).unwrap();
        net.add(Change::Delete(row())).unwrap();
        assert_eq!(Vec::from_iter(net.assumed()), [(&[cell(1)][..], false)]);
        net.add(Change::Insert(row())).unwrap();
        net.add(Change::Insert(row())).unwrap();
        assert_eq!(net.add(Change::Delete(row())), Err(unclear_identity()));
    }

    proptest! {
        #[test]
        fn the_sets_give_what_the_changes_give_one_by_one(
            has_full_identity: bool,
            steps in prop::collection::vec((0..4u8, 0..8usize, 1..6u8, 0..3u8), 0..30),
        ) {
            let identity = if has_full_identity { vec![0, 1] } else { vec![0] };
            let mut net = changes_of(identity, has_full_identity);
            let mut target = vec![vec![cell(1), cell(1)], vec![cell(2), cell(2)], vec![cell(3), cell(0)]];
            let mut source = target.clone();
            for (verb, row, key, value) in steps {
                let row = (verb > 0 && !source.is_empty()).then(|| source.swap_remove(row % source.len()));
                let is_taken = !has_full_identity && source.iter().any(|row| row[0] == cell(key));
                let sent = |row: &Tuple| if has_full_identity { row.clone() } else { vec![row[0].clone(), Cell::Null] };
                let change = match &row {
                    None if is_taken => continue,
                    Some(row) if is_taken || verb == 1 => Change::Delete(sent(row)),
                    None => {
                        source.push(vec![cell(key), cell(value)]);
                        Change::Insert(vec![cell(key), cell(value)])
                    }
                    Some(row) => {
                        source.push(vec![cell(key), if verb == 2 { cell(value) } else { row[1].clone() }]);
                        let new = vec![cell(key), if verb == 2 { cell(value) } else { Cell::Unchanged }];
                        Change::Update { old: (has_full_identity || row[0] != cell(key)).then(|| sent(row)), new }
                    }
                };
                net.add(change).unwrap();
            }
            prop_assert!(net.assumed().all(|(key, _)| target.iter().all(|row| row[0] != key[0])));
            let mut take = |old: &Tuple| {
                let at = target.iter().position(|row| net.relation.identity.iter().all(|&it| row[it] == old[it]));
                target.swap_remove(at.unwrap())
            };
            net.deletes().for_each(|old| drop(take(old)));
            let mut written = Vec::from_iter(net.inserts().cloned());
            for (old, new) in net.updates() {
                let mut new = new.clone();
                new.iter_mut().zip(take(old)).for_each(|(cell, stored)| fill(cell, &stored));
                written.push(new);
            }
            prop_assert_eq!(sorted([target, written].concat()), sorted(source));
        }
    }
}
