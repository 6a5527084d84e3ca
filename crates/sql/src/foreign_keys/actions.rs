//! CASCADE, SET NULL and SET DEFAULT, as a DELETE or an UPDATE of the rows that refer to changed keys.
//!
//! It is a write like any other, so its rows pass their table's constraints, and it records its own changes to keys.

use std::collections::BTreeMap;

use expr::Expr;
use model::catalog::{ReferentialAction, changed_meanwhile};
use model::{LockMode, Result, Value};
use plan::logical::{JoinKind, Logical};

use super::{KeyChanges, KeyEvent, Reference};
use crate::binder::Binder;
use crate::orphans::{pick, same_key};
use crate::scope::{Level, columns_of};
use crate::syntax::Command;
use crate::write::{Found, assign};
use crate::{Parsed, Statement, WriteVerb};

impl KeyChanges {
    /// The write that the foreign key's action makes. It checks no privilege. Since it evaluates the checks and defaults
    /// of the referencing table, it is to be bound and run as that table's owner.
    pub fn action(self) -> Parsed {
        Parsed::new(Command::ReferentialAction(self))
    }
}

impl Binder<'_> {
    pub fn referential_action(&mut self, changes: &KeyChanges) -> Result<Statement> {
        let reference = Reference::find(&self.catalog, changes.reference).ok_or_else(changed_meanwhile)?;
        self.lock(reference.child.id, LockMode::ModifyRows);
        let (verb, plan) = self.in_level(Level::default(), |binder| binder.change_referrers(&reference, changes))?;
        self.writes.targets.iter_mut().for_each(|target| target.may_cascade = true);
        let count = self.count_rows(plan);
        self.finish_write(verb, reference.child, count, false).map(Statement::Write)
    }

    fn change_referrers(&mut self, reference: &Reference, of_write: &KeyChanges) -> Result<(WriteVerb, Logical)> {
        let Reference { child, foreign, .. } = reference;
        let &KeyChanges { event, rows, .. } = of_write;
        let action = reference.action(event);
        let changes = reference.key_transition()?.read(rows, Some(event), &foreign.referenced, &mut self.columns)?;
        let (scan, source, address) = self.scan_to_change(child, None)?;
        let old = columns_of(&source.fields);
        let takes_new_key = (event, action) == (KeyEvent::Update, ReferentialAction::Cascade);
        let kind = if takes_new_key { JoinKind::Inner } else { JoinKind::Semi };
        let is_deleted = (event, action) == (KeyEvent::Delete, ReferentialAction::Cascade);
        let refers = same_key(&reference.parent, foreign, &pick(child, &old, &foreign.columns), &changes.old)?;
        let plan = scan.join(kind, changes.plan, refers);
        let found = Found { plan, table: child.clone(), address, if_repeated: None };
        if is_deleted {
            let deleted = self.delete_rows(found);
            return Ok((WriteVerb::Delete, self.track_removed_keys(deleted, child, &old, None)?));
        }
        let sets_all = event == KeyEvent::Update || foreign.set_on_delete.is_empty();
        let mut assigned = BTreeMap::new();
        for (position, column) in child.columns.iter().enumerate() {
            let place = foreign.columns.iter().position(|number| *number == column.number);
            let Some(place) = place.filter(|_| sets_all || foreign.set_on_delete.contains(&column.number)) else {
                continue;
            };
            let value = match action {
                ReferentialAction::Cascade => assign(changes.new[place].into(), column, "expression")?,
                ReferentialAction::SetDefault => self.default_in(child, column)?,
                _ => Expr::Literal(Value::Null, column.ty),
            };
            assigned.insert(position, value);
        }
        let (plan, new) = self.replace_rows(found, child, old.clone(), assigned)?;
        let plan = reference.record_overwrites(event, plan, (&old, &columns_of(&new.fields)), &mut self.columns);
        Ok((WriteVerb::Update, plan))
    }
}
