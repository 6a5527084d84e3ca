//! Keeps an action from the rows that another foreign key's cascade has only just given one of its old keys.
//!
//! Foreign keys may share a column, as `(region, origin)` and `(region, destination)` do. When region 2 becomes 1 and 1
//! becomes 0, the first cascade writes a 1 that the second must not take for the old region 1.
//!
//! After a cascade, the rows that refer to a new key are those that it has changed. So its transition table tells which
//! rows have a new value in a shared column.

use expr::{Column, Expr};
use model::catalog::Catalog;
use model::{ColumnNumber, Result};
use plan::Columns;
use plan::logical::{JoinKind, Logical};

use super::transition::{Changes, are_distinct};
use crate::orphans::{pick, same_key};
use crate::{KeyChanges, Reference};

impl Reference {
    /// Whether both are of one table, and have a column in common.
    pub fn shares_column_with(&self, other: &Reference) -> bool {
        self.child.id == other.child.id
            && self.foreign.id != other.foreign.id
            && self.foreign.columns.iter().any(|column| other.foreign.columns.contains(column))
    }

    /// Joins whole rows of the referencing table to the changes that concern them. `kind` is inner or semi.
    /// `earlier` are the changes that such foreign keys have cascaded.
    pub(super) fn join_to_changes(
        &self,
        kind: JoinKind,
        (rows, row): (Logical, &[Column]),
        changes: Changes,
        earlier: &[KeyChanges],
        catalog: &Catalog,
        columns: &mut Columns,
    ) -> Result<Logical> {
        let values = |of: &Reference| pick(&self.child, row, &of.foreign.columns);
        let refers = same_key(&self.parent, &self.foreign, &values(self), &changes.old)?;
        // A statement changes a key only once, so an inner join repeats no row.
        let mut plan = rows.join(if earlier.is_empty() { kind } else { JoinKind::Inner }, changes.plan, refers);
        for made in earlier {
            let Some(other) = Reference::find(catalog, made.reference) else { continue };
            let made = other.key_transition()?.read(made.rows, Some(made.event), &other.foreign.referenced, columns)?;
            let place_in_other = |column: &ColumnNumber| other.foreign.columns.iter().position(|it| it == column);
            let mut renumbered = Vec::new();
            for (own, column) in self.foreign.columns.iter().enumerate() {
                let Some(theirs) = place_in_other(column) else { continue };
                // A change that keeps the shared column does concern the row's new key.
                let conditions = vec![alters(&made.old, &made.new, theirs)?, alters(&changes.old, &changes.new, own)?];
                renumbered.push(Expr::all(conditions));
            }
            let has_new_key = same_key(&other.parent, &other.foreign, &values(&other), &made.new)?;
            plan = plan.join(JoinKind::Anti, made.plan, Expr::all(vec![has_new_key, Expr::Or(renumbered)]));
        }
        Ok(plan)
    }
}

fn alters(old: &[Column], new: &[Column], place: usize) -> Result<Expr> {
    are_distinct(&[old[place]], &[new[place]])
}
