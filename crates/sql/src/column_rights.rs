//! Rights to single columns, which count for a role that lacks the same right to their whole relation.
//!
//! When such a role reads a relation, the columns that it may not read are noted as *forbidden*, and naming one is denied.
//!
//! Invariant: every way to name a column of a FROM item passes through [`Binder::use_columns`].

use expr::Column;
use model::catalog::{Drift, Privileges, Table, TableColumn};
use model::{ColumnNumber, ObjectId, Result, RoleId, SqlError};

use crate::binder::Binder;
use crate::scope::{Field, Source};

impl Binder<'_> {
    /// Whether the role has this privilege on some of the relation's columns, but not on the relation.
    pub fn has_only_columns(&self, role: RoleId, relation: ObjectId, privilege: Privileges) -> bool {
        self.catalog.column_privileges(role, relation, None).contains(privilege)
            && !self.catalog.privileges(role, relation).contains(privilege)
    }

    /// With no columns, a right to any will do.
    pub fn check_columns(
        &self,
        role: RoleId,
        relation: ObjectId,
        privilege: Privileges,
        columns: &[ColumnNumber],
    ) -> Result<()> {
        let holds =
            |column: &ColumnNumber| self.catalog.column_privileges(role, relation, Some(*column)).contains(privilege);
        if !self.has_only_columns(role, relation, privilege) || !columns.iter().all(holds) {
            return self.check(role, relation, privilege);
        }
        let still_holds =
            |drift: &Drift| drift.check_right(role, relation, privilege).and(drift.check_numbering(relation));
        self.drift().map_or(Ok(()), still_holds)
    }

    pub fn require_on_columns(&mut self, relation: ObjectId, privilege: Privileges, columns: &[ColumnNumber]) {
        self.require_on_columns_of(self.reader(), relation, privilege, columns);
    }

    pub fn require_on_columns_of(
        &mut self,
        role: RoleId,
        relation: ObjectId,
        privilege: Privileges,
        columns: &[ColumnNumber],
    ) {
        self.note_use_of_rows(role, relation, privilege, self.check_columns(role, relation, privilege, columns));
    }

    pub fn require_on_positions(
        &mut self,
        table: &Table,
        privilege: Privileges,
        positions: impl IntoIterator<Item = usize>,
    ) {
        let numbers: Vec<_> = positions.into_iter().map(|position| table.columns[position].number).collect();
        self.require_on_columns(table.id, privilege, &numbers);
    }

    /// `columns` are those that the item's fields stand for.
    pub fn forbid_ungranted(&mut self, relation: ObjectId, columns: &[TableColumn], item: &Source) {
        let role = self.reader();
        if !self.has_only_columns(role, relation, Privileges::SELECT) {
            return;
        }
        let may_read = |column: &TableColumn| {
            self.catalog.column_privileges(role, relation, Some(column.number)).contains(Privileges::SELECT)
        };
        let ungranted = item.fields.iter().zip(columns).filter(|(_, column)| !may_read(column));
        let fields = ungranted.map(|(field, _)| field).chain(&item.hidden);
        self.usage.forbidden.extend(fields.map(|field| (field.column.id, relation)));
    }

    /// Notes that the statement names these columns.
    pub fn use_columns(&mut self, columns: impl IntoIterator<Item = Column>) {
        for column in columns {
            self.usage.columns.insert(column.id);
            if let Some(&relation) = self.usage.forbidden.get(&column.id) {
                self.deny(SqlError::denied(format!("permission denied for {}", self.describe(relation))));
            }
        }
    }

    /// A write that looks at its target's values, in WHERE, SET or RETURNING, could learn them. As in PostgreSQL, those of
    /// `excluded` count too.
    pub fn require_select_if_target_is_read(&mut self, table: &Table) {
        let used = std::mem::take(&mut self.usage.columns);
        let is_used = |field: &Field| used.contains(&field.column.id);
        let count = 1 + usize::from(self.writes.has_excluded);
        let rows = &self.level().sources[..count];
        let reads_hidden = rows.iter().flat_map(|row| &row.hidden).any(is_used);
        let fields = rows.iter().flat_map(|row| row.fields.iter().enumerate());
        let positions: Vec<_> = fields.filter(|(_, field)| is_used(field)).map(|(position, _)| position).collect();
        self.writes.reads_target |= reads_hidden || !positions.is_empty();
        if reads_hidden {
            self.require_on_rows(table.id, Privileges::SELECT);
        } else if !positions.is_empty() {
            self.require_on_positions(table, Privileges::SELECT, positions);
        }
    }
}
