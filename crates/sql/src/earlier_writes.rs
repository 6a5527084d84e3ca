//! What the writes inside WITH have done to a table's keys, by the time that a later ON CONFLICT looks for conflicts.
//!
//! No part of a statement *reads* what another writes. But ON CONFLICT goes by the rows as they are now, so a key that an
//! earlier part has freed is free, and one that it has taken is taken. Each write therefore returns its old and new keys
//! too, after its RETURNING list.
//!
//! PostgreSQL runs the writes that have no such list last, from the last written to the first. That order shows only if one
//! of them has ON CONFLICT, and only then is it followed.

use expr::{Column, Expr};
use itertools::Itertools;
use model::catalog::{Catalog, Index, Table};
use model::{ColumnNumber, ObjectId};
use plan::Columns;
use plan::logical::{CteId, Logical};

use crate::orphans::pick;
use crate::scope::Field;
use crate::syntax::ast;

#[derive(Default)]
pub(crate) struct EarlierWrites {
    writes: Vec<EarlierWrite>,
    /// The write whose definition is being completed.
    latest: Option<ReturnedKeys>,
    /// Whether the write that is being bound is inside WITH.
    pub is_in_with: bool,
    /// Whether it returns its keys for a later write.
    pub returns_keys: bool,
    /// Whether the writes without a RETURNING list have been put last.
    pub has_last_writes: bool,
    /// If it is an upsert that returns its keys, each row as it was before. A row that was inserted stands for itself.
    pub upserted: Option<Vec<Column>>,
}

/// The columns that a write returns last: `numbers` of its old rows, if it has any, and then of its new.
struct ReturnedKeys {
    root: ObjectId,
    numbers: Vec<ColumnNumber>,
    has_old: bool,
    has_new: bool,
}

struct EarlierWrite {
    cte: CteId,
    /// Itself, and the WITH queries that read it, directly or not.
    readers: Vec<CteId>,
    keys: ReturnedKeys,
    columns: Vec<Column>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Keys {
    Freed,
    Taken,
}

/// The write that a WITH query is, if it has no RETURNING list.
pub(crate) fn unread_write(cte: &ast::Cte) -> Option<&ast::Write> {
    match &cte.query.body {
        ast::Body::Write(write) if write.returning.is_none() => Some(write),
        _ => None,
    }
}

pub(crate) fn unread_upserts(with: &ast::With) -> impl Iterator<Item = &ast::Write> {
    let writes = with.ctes.iter().filter_map(unread_write);
    writes.filter(|write| matches!(write.action, ast::WriteAction::Insert { on_conflict: Some(_), .. }))
}

impl EarlierWrite {
    fn is_read_by(&self, plan: &Logical) -> bool {
        let mut is_read = false;
        plan.visit(&mut |node| is_read |= matches!(node, Logical::CteScan { cte, .. } if self.readers.contains(cte)));
        is_read
    }
}

impl EarlierWrites {
    /// Whether the write that was bound last has returned its keys, and is yet to be defined.
    pub fn has_undefined_write(&self) -> bool {
        self.latest.is_some()
    }

    /// Call for each WITH query. It takes the keys of a write out of its fields.
    pub fn define(&mut self, cte: CteId, plan: &Logical, fields: &mut Vec<Field>) {
        self.writes.iter_mut().filter(|write| write.is_read_by(plan)).for_each(|write| write.readers.push(cte));
        if let Some(keys) = self.latest.take() {
            let count = keys.numbers.len() * (usize::from(keys.has_old) + usize::from(keys.has_new));
            let columns = fields.drain(fields.len() - count..).map(|field| field.column).collect();
            self.writes.push(EarlierWrite { cte, readers: vec![cte], keys, columns });
        }
    }

    /// The outputs that follow the RETURNING list of a write inside WITH.
    pub fn returned_keys(
        &mut self,
        catalog: &Catalog,
        table: &Table,
        old: Option<&[Column]>,
        new: Option<&[Column]>,
    ) -> Vec<(String, Expr)> {
        let numbers = table.keys().flat_map(|key| key.columns.iter().copied()).unique().collect_vec();
        let of_row = |row| pick(table, row, &numbers);
        let outputs = old.into_iter().chain(new).flat_map(of_row).map(|key| ("key".to_owned(), key.into())).collect();
        let root = catalog.root_table(table.id).map_or(table.id, |root| root.id);
        self.latest = Some(ReturnedKeys { root, numbers, has_old: old.is_some(), has_new: new.is_some() });
        outputs
    }

    /// The values of a key that have been freed or taken when the rows of `proposed` arrive, as a plan for each write.
    pub fn keys(
        &self,
        catalog: &Catalog,
        (table, key): (&Table, &Index),
        proposed: &Logical,
        wanted: Keys,
        names: &mut Columns,
    ) -> Vec<(Logical, Vec<Column>)> {
        let root = catalog.root_table(table.id).map_or(table.id, |root| root.id);
        let EarlierWrites { writes, is_in_with, .. } = self;
        let mut found = Vec::new();
        for write in writes.iter().filter(|it| it.keys.root == root && (*is_in_with || it.is_read_by(proposed))) {
            let ReturnedKeys { numbers, has_old, has_new, .. } = &write.keys;
            let row = match wanted {
                Keys::Freed if *has_old => &write.columns[..numbers.len()],
                Keys::Taken if *has_new => &write.columns[write.columns.len() - numbers.len()..],
                _ => continue,
            };
            let columns = row.iter().map(|column| (names.add_like(*column), column.id)).collect_vec();
            let of_number = |number| numbers.iter().position(|it| it == number).map(|position| columns[position].0);
            let values = key.columns.iter().unique().filter_map(of_number).collect();
            found.push((Logical::CteScan { cte: write.cte, columns }, values));
        }
        found
    }
}
