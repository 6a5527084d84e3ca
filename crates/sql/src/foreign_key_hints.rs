//! Refuses a DELETE or an UPDATE for which a foreign key that is NOT ENFORCED would change other rows.
//!
//! The actions of such a hint are not carried out. So the rows that a write has removed are joined to the
//! tables that refer to them, and a match fails the statement. If the statement writes such a table too, it may have
//! dealt with those rows itself. The session then looks for [`Orphans`] instead, once the statement has run.
//!
//! Invariant: no statement succeeds that leaves a row which PostgreSQL's CASCADE, SET NULL or SET DEFAULT would change.

use std::sync::Arc;

use expr::{Column, Expr};
use model::catalog::Table;
use model::{ColumnNumber, Result};
use plan::logical::Logical;

use crate::binder::Binder;
use crate::foreign_keys::key_has_changed;
use crate::orphans::{Orphans, Referrers, pick, refusal, same_key};
use crate::refusal::refuse_rows;
use crate::scope::columns_of;

impl Binder<'_> {
    /// Takes a write that outputs the `old` rows of a table, and the `new` ones if it is an UPDATE.
    pub fn refuse_referential_actions(
        &mut self,
        mut plan: Logical,
        table: &Table,
        old: &[Column],
        new: Option<&[Column]>,
    ) -> Result<Logical> {
        self.writes.updated_rows.extend(new.map(|new| (new.to_vec(), old.to_vec())));
        if self.environment.is_replica() {
            return Ok(plan);
        }
        let catalog = self.catalog.clone();
        for (child, foreign) in catalog.foreign_keys_to(table.id).filter(|(_, foreign)| !foreign.is_enforced) {
            let options = foreign.options;
            let (event, action) =
                if new.is_some() { ("UPDATE", options.on_update) } else { ("DELETE", options.on_delete) };
            let keys = pick(table, old, &foreign.referenced);
            let new_keys = new.map(|new| pick(table, new, &foreign.referenced));
            if !action.changes_rows() || new_keys.as_ref() == Some(&keys) {
                continue;
            }
            let (children, values) = self.read_columns(child, &foreign.columns);
            // PostgreSQL would not have accepted a key whose columns cannot be compared.
            let Ok(refers) = same_key(table, foreign, &keys, &values) else { continue };
            self.relied_on.push(foreign.id);
            let mark;
            (plan, mark) = self.mark_matches(plan, children, refers);
            let mut acts = vec![mark.into()];
            acts.extend(new_keys.map(|new_keys| key_has_changed(&keys, &new_keys)).transpose()?);
            let refusal = refusal(child, foreign, event, action);
            plan = refuse_rows(plan, Expr::all(acts), &refusal)?;
            if let Some(parent) = catalog.get(foreign.table).and_then(|it| catalog.table_of(it)) {
                let orphans = Orphans {
                    child: child.clone(),
                    parent,
                    foreign: foreign.clone(),
                    refusal,
                    ignores_new_parents: false,
                };
                self.writes.referrers.push(Referrers { mark, orphans });
            }
        }
        Ok(plan)
    }

    pub fn read_columns(&mut self, table: &Arc<Table>, numbers: &[ColumnNumber]) -> (Logical, Vec<Column>) {
        let (scan, source) = self.scan(table, None);
        (Logical::Scan(scan), pick(table, &columns_of(&source.fields), numbers))
    }

    /// Leaves it to the session to check the foreign keys of the tables that the statement writes.
    pub fn defer_referential_checks(&mut self, root: &mut Logical) -> Result<()> {
        let catalog = self.catalog.clone();
        let root_of = |table: &Table| catalog.root_table(table.id).map(|root| root.id);
        for Referrers { mark, mut orphans } in std::mem::take(&mut self.writes.referrers) {
            let parent = root_of(&orphans.parent);
            let writes_children = self.writes.targets.iter().any(|target| target.root == orphans.child.id);
            let target = self.writes.targets.iter().position(|target| Some(target.root) == parent);
            let Some(target) = target.filter(|_| writes_children) else { continue };
            let mut are_updates = Vec::new();
            root.visit(&mut |node| {
                if let Logical::Insert { table, values, .. } = node
                    && root_of(table) == parent
                {
                    are_updates.push(self.writes.updated_rows.iter().any(|(new, _)| new == values));
                }
            });
            let updates_parents = are_updates.contains(&true);
            orphans.ignores_new_parents = !updates_parents && !are_updates.is_empty();
            let mut outcome = Ok(());
            root.visit_mut(&mut |node| match node {
                Logical::Filter { predicate, .. } if predicate.columns().contains(&mark.id) => *predicate = Expr::TRUE,
                Logical::Insert { table, values, .. }
                    if updates_parents && root_of(table) == parent && outcome.is_ok() =>
                {
                    let stored = (table.clone(), values.clone());
                    outcome = self.refuse_reused_keys(node.take(), stored, &orphans).map(|plan| *node = plan);
                }
                _ => {}
            });
            outcome?;
            self.writes.targets[target].orphans.push(orphans);
        }
        Ok(())
    }

    /// A key that is removed and stored again leaves no orphans, though its action was due. Afterwards, such a row
    /// could not be told from an updated one. So this refuses a row that takes over a key which was referred to.
    fn refuse_reused_keys(
        &mut self,
        mut insert: Logical,
        (table, row): (Arc<Table>, Vec<Column>),
        Orphans { child, parent, foreign, refusal, .. }: &Orphans,
    ) -> Result<Logical> {
        let keys = pick(&table, &row, &foreign.referenced);
        let mut is_reused = Vec::new();
        if let Some((_, old)) = self.writes.updated_rows.iter().find(|(new, _)| *new == row) {
            let old_keys = pick(&table, old, &foreign.referenced);
            if old_keys == keys {
                return Ok(insert);
            }
            is_reused.push(key_has_changed(&old_keys, &keys)?);
        }
        for (other, numbers) in [(parent, &foreign.referenced), (child, &foreign.columns)] {
            let (others, values) = self.read_columns(other, numbers);
            let mark;
            (insert, mark) = self.mark_matches(insert, others, same_key(parent, foreign, &keys, &values)?);
            is_reused.push(mark.into());
        }
        refuse_rows(insert, Expr::all(is_reused), refusal)
    }
}
