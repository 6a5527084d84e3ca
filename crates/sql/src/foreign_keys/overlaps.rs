//! Refuses an action that would mistake a row's parent, because another foreign key's action has just changed that row.
//!
//! Foreign keys may share a column, as `(tenant, truck)` and `(tenant, driver)` do, and an action finds its rows by value.
//! When tenant 2 becomes 1 and 1 becomes 0, the first cascade writes a 1 that the second would take for the old tenant 1.
//! So an action records what it does to the columns of each overlapping foreign key, whose own actions look at that first.
//!
//! Invariant: an action reaches only rows that referred to the changed key, and a cascade gives all of those the new key.

use expr::{Column, Expr};
use model::catalog::{ForeignKey, ReferentialAction};
use model::{Result, SqlError, StorageId};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Recent};

use super::transition::{Transition, are_distinct};
use super::{KeyChanges, KeyEvent, Reference};
use crate::assertion::Assertion;
use crate::orphans::same_key;
use crate::scalar::{is_null, not};

impl Reference {
    /// The table's other foreign keys that have an action, and a column which this one's action for `event` sets.
    pub fn overlapping(&self, event: KeyEvent) -> impl Iterator<Item = &ForeignKey> {
        let set = match (event, self.action(event)) {
            (KeyEvent::Delete, ReferentialAction::Cascade) => &[][..],
            (KeyEvent::Delete, _) if !self.foreign.set_on_delete.is_empty() => &self.foreign.set_on_delete,
            _ => &self.foreign.columns,
        };
        self.child.foreign_keys.iter().filter(move |other| {
            let has_action = [other.options.on_update, other.options.on_delete] != [ReferentialAction::NoAction; 2];
            let shares_column = other.columns.iter().any(|column| set.contains(column));
            other.is_enforced && other.id != self.foreign.id && has_action && shares_column
        })
    }

    /// What the actions of other foreign keys have done to the columns of `foreign`.
    fn overwrites_of(&self, foreign: &ForeignKey) -> Transition {
        Transition::new(foreign.id, &foreign.name, &self.child, &foreign.columns, are_distinct)
            .stored_in(StorageId::second_scratch(foreign.id))
    }

    /// Takes the UPDATE of an action, which outputs the `old` and the `new` rows.
    pub(super) fn record_overwrites(
        &self,
        event: KeyEvent,
        write: Logical,
        (old, new): (&[Column], &[Column]),
        columns: &mut Columns,
    ) -> Logical {
        let record = |write, other| self.overwrites_of(other).record(write, &self.child, Some(old), Some(new), columns);
        self.overlapping(event).fold(write, record)
    }

    /// That the action for `changes` finds the right rows, although other foreign keys' actions have made `overwrites`.
    pub fn finds_its_rows(&self, changes: KeyChanges, overwrites: Recent) -> Result<Vec<Assertion>> {
        let Reference { child, parent, foreign, .. } = self;
        let mut columns = Columns::default();
        let keys = self.key_transition()?.read(changes.rows, Some(changes.event), &foreign.referenced, &mut columns)?;
        let rows = self.overwrites_of(foreign).read(overwrites, None, &foreign.columns, &mut columns)?;
        let same = |left: &[Column], right: &[Column]| same_key(parent, foreign, left, right);
        let is_mistaken = same(&rows.new, &keys.old)?;
        let mut faults = vec![is_mistaken];
        if (changes.event, self.action(changes.event)) == (KeyEvent::Update, ReferentialAction::Cascade) {
            let has_followed = Expr::Coalesce(vec![same(&rows.new, &keys.new)?, Expr::FALSE]);
            let still_refers = Expr::all(rows.new.iter().map(|value| not(is_null((*value).into()))).collect());
            let is_missed = Expr::all(vec![same(&rows.old, &keys.old)?, still_refers, not(has_followed)]);
            faults.push(is_missed);
        }
        let refusal =
            SqlError::unsupported(format!("a change that reaches one column of \"{}\" in two ways", child.name.name))
                .detail(format!(
                    "Another foreign key's action has changed a row, so \"{}\" cannot tell its parent.",
                    foreign.name
                ))
                .hint(
                    "Change one column of the key in each statement, and only to values that no row has yet. \
                     If one parent feeds two columns of the key, insert the new parent, point each column at it in turn, \
                     and delete the old one.",
                );
        let none_has = |fault| {
            let faulty = rows.plan.clone().join(JoinKind::Semi, keys.plan.clone(), fault);
            Assertion::empty(faulty, columns.clone(), refusal.clone())
        };
        Ok(faults.into_iter().map(none_has).collect())
    }
}
