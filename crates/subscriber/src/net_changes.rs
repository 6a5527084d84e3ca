//! Reduces a run of changes to one table to at most one change for each row.
//!
//! A row is followed through its versions by its identity, which an update may change. What is left is the identity by which
//! the table knows the row, and its last version. So the changes no longer depend on each other, and can be applied as sets.
//!
//! Invariant: applying the deletes, then all the updates at once, then the inserts gives what the changes give one by one.

use std::collections::HashMap;
use std::sync::Arc;

use model::{Result, SqlError, SqlState};
use replication::pgoutput::{Cell, Change, Relation, Tuple};

pub(crate) struct NetChanges {
    pub relation: Arc<Relation>,
    rows: Vec<NetRow>,
    /// The rows that exist after the changes so far, by their identity. Several may share one that is no key.
    live: HashMap<Vec<u8>, Vec<usize>>,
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

impl NetChanges {
    pub fn new(relation: Arc<Relation>) -> NetChanges {
        NetChanges { relation, rows: Vec::new(), live: HashMap::new() }
    }

    pub fn add(&mut self, change: Change) -> Result<()> {
        let (old, mut new) = match change {
            Change::Insert(new) if new.contains(&Cell::Unchanged) => return Err(unsent_value()),
            Change::Insert(new) => (None, Some(new)),
            Change::Update { old, new } => (Some(old.unwrap_or_else(|| new.clone())), Some(new)),
            Change::Delete(old) => (Some(old), None),
        };
        let lacks_identity = old.is_some() && self.relation.identity.is_empty();
        if lacks_identity || old.iter().chain(&new).any(|row| row.len() != self.relation.columns.len()) {
            return Err(SqlError::new(
                SqlState::PROTOCOL_VIOLATION,
                "the publisher sent a row that does not fit its table",
            ));
        }
        if let (Some(old), Some(new)) = (&old, &mut new) {
            self.relation.identity.iter().for_each(|&column| fill(&mut new[column], &old[column]));
        }
        let earlier = old.as_ref().map(|old| self.take_live(old)).transpose()?.flatten();
        let position = earlier.unwrap_or(self.rows.len());
        if let Some(new) = new.as_ref().filter(|_| !self.relation.identity.is_empty()) {
            self.live.entry(self.identity_of(new)?).or_default().push(position);
        }
        let Some(row) = self.rows.get_mut(position) else {
            self.rows.push(NetRow { old, new });
            return Ok(());
        };
        new.iter_mut().flatten().zip(row.new.iter().flatten()).for_each(|(cell, earlier)| fill(cell, earlier));
        row.new = new;
        Ok(())
    }

    fn take_live(&mut self, row: &Tuple) -> Result<Option<usize>> {
        let identity = self.identity_of(row)?;
        Ok(self.live.get_mut(&identity).and_then(Vec::pop))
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

    proptest! {
        #[test]
        fn the_sets_give_what_the_changes_give_one_by_one(
            has_full_identity: bool,
            steps in prop::collection::vec((0..4u8, 0..8usize, 1..6u8, 0..3u8), 0..30),
        ) {
            let identity = if has_full_identity { vec![0, 1] } else { vec![0] };
            let name = QualifiedName { schema: "s".into(), name: "t".into() };
            let relation = Relation { id: 1, name, columns: vec!["key".into(), "long".into()], identity, has_full_identity };
            let mut net = NetChanges::new(Arc::new(relation));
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
