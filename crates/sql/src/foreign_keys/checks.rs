//! Queries that look for a row which refers to nothing. They are not bound as any role, and so need no privilege.

use std::sync::Arc;

use expr::{Column, CompareOp, Expr};
use model::catalog::Table;
use model::{ColumnNumber, Result, SqlError, SqlState};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Recent};

use super::{KeyChanges, KeyEvent, Reference, stored_columns};
use crate::assertion::{Assertion, scan};
use crate::orphans::{pick, same_key};
use crate::scalar::{is_null, not};

/// A plan, and its columns that hold a value of the foreign key.
pub(super) type Keys = (Logical, Vec<Column>);

pub(super) fn read(
    table: &Arc<Table>,
    numbers: &[ColumnNumber],
    among: Option<Recent>,
    columns: &mut Columns,
) -> Result<Keys> {
    let (plan, row) = scan(table, &table.columns, among, None, columns)?;
    Ok((plan, pick(table, &row, numbers)))
}

impl Reference {
    pub(super) fn join(&self, kind: JoinKind, (left, values): Keys, (right, others): Keys) -> Result<Keys> {
        Ok((left.join(kind, right, same_key(&self.parent, &self.foreign, &values, &others)?), values))
    }

    /// That each row refers to a key, or to none by its NULLs. With `among`, only those rows are looked at.
    pub fn rows_have_keys(&self, among: Option<Recent>) -> Result<Assertion> {
        let mut columns = Columns::default();
        let rows = read(&self.child, &self.foreign.columns, among, &mut columns)?;
        self.all_present(rows, columns)
    }

    /// The same for the rows that a transaction has written, but for those that NOT VALID excuses.
    pub fn written_rows_have_keys(&self, written: Recent) -> Result<Assertion> {
        let Some(transition) = self.own_transition() else { return self.rows_have_keys(Some(written)) };
        let mut columns = Columns::default();
        let (rows, values) = read(&self.child, &self.foreign.columns, Some(written), &mut columns)?;
        let changes = transition.read(written, None, &self.foreign.columns, &mut columns)?;
        let same = |(a, b): (&Column, &Column)| expr::compare(CompareOp::NotDistinct, (*a).into(), (*b).into());
        let is_new = Expr::all(values.iter().zip(&changes.new).map(same).collect::<Result<Vec<_>>>()?);
        self.all_present((rows.join(JoinKind::Semi, changes.plan, is_new), values), columns)
    }

    /// That no row refers to a key which was deleted or changed, unless another row has that key now. With an `event`,
    /// only the keys that went in that way are looked at.
    pub fn removed_keys_are_unused(&self, changes: Recent, event: Option<KeyEvent>) -> Result<Assertion> {
        let mut columns = Columns::default();
        let changes = self.key_transition()?.read(changes, event, &self.foreign.referenced, &mut columns)?;
        let gone = self.absent((changes.plan, changes.old), &mut columns)?;
        self.none_referenced(gone, columns)
    }

    /// RESTRICT, for which it does not count that another row has the key now.
    pub fn restriction(&self, of_write: KeyChanges) -> Result<Assertion> {
        let mut columns = Columns::default();
        let changes =
            self.key_transition()?.read(of_write.rows, Some(of_write.event), &self.foreign.referenced, &mut columns)?;
        self.none_referenced((changes.plan, changes.old), columns)
    }

    /// That no row refers to a key which only `rows` had, now that they are not the referenced table's.
    pub(crate) fn survives_loss_of(&self, rows: &Arc<Table>) -> Result<Assertion> {
        let mut columns = Columns::default();
        let lost = read(rows, &self.foreign.referenced, None, &mut columns)?;
        let gone = self.absent(lost, &mut columns)?;
        self.none_referenced(gone, columns)
    }

    /// Keeps the rows whose key the referenced table lacks.
    fn absent(&self, keys: Keys, columns: &mut Columns) -> Result<Keys> {
        self.join(JoinKind::Anti, keys, read(&self.parent, &self.foreign.referenced, None, columns)?)
    }

    fn violation(&self, message: String) -> SqlError {
        SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message)
            .table(&self.child.name.schema, &self.child.name.name)
            .constraint(&self.foreign.name)
    }

    fn all_present(&self, (rows, values): Keys, mut columns: Columns) -> Result<Assertion> {
        let Reference { child, parent, foreign, .. } = self;
        let nulls = values.iter().map(|value| is_null((*value).into()));
        // Under MATCH FULL a row with some NULLs must refer to a key, and no key equals it.
        let must_refer = match foreign.options.is_match_full {
            true => not(Expr::all(nulls.collect())),
            false => Expr::all(nulls.map(not).collect()),
        };
        let (orphans, values) = self.absent((rows.filter(must_refer), values), &mut columns)?;
        let message = format!(
            "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
            child.name.name, foreign.name
        );
        let fault = format!("is not present in table \"{}\"", parent.name.name);
        let assertion = Assertion::empty(orphans, columns, self.violation(message));
        assertion.showing(&stored_columns(child, &foreign.columns), &values, fault)
    }

    fn none_referenced(&self, keys: Keys, mut columns: Columns) -> Result<Assertion> {
        let rows = read(&self.child, &self.foreign.columns, None, &mut columns)?;
        let (referrers, values) = self.join(JoinKind::Semi, rows, keys)?;
        let Reference { child, parent, foreign, .. } = self;
        let message = format!(
            "update or delete on table \"{}\" violates foreign key constraint \"{}\" on table \"{}\"",
            parent.name.name, foreign.name, child.name.name
        );
        let fault = format!("is still referenced from table \"{}\"", child.name.name);
        let assertion = Assertion::empty(referrers, columns, self.violation(message));
        assertion.showing(&stored_columns(parent, &foreign.referenced), &values, fault)
    }
}
