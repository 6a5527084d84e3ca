//! Refuses a DELETE or an UPDATE for which a foreign key would change other rows.
//!
//! A foreign key is a hint, and its actions are not carried out. So the rows that a write has removed are joined to the
//! tables that refer to them, and a match fails the statement. If the statement writes such a table too, it may have
//! dealt with those rows itself. The session then looks for [`Orphans`] instead, once the statement has run.
//!
//! Invariant: no statement succeeds that leaves a row which PostgreSQL's CASCADE, SET NULL or SET DEFAULT would change.

use expr::{Column, CompareOp, Expr};
use model::Result;
use model::catalog::Table;
use plan::logical::Logical;

use crate::Target;
use crate::binder::Binder;
use crate::on_conflict::refuse_rows;
use crate::orphans::{Orphans, Referrers, all_equal, pick, refusal};
use crate::scalar::not;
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
        let catalog = self.catalog.clone();
        for (child, foreign) in catalog.foreign_keys_to(table.id) {
            let options = foreign.options;
            let (event, action) =
                if new.is_some() { ("UPDATE", options.on_update) } else { ("DELETE", options.on_delete) };
            let keys = pick(table, old, &foreign.referenced);
            let new_keys = new.map(|new| pick(table, new, &foreign.referenced));
            if !action.changes_rows() || new_keys.as_ref() == Some(&keys) {
                continue;
            }
            let (children, source) = self.scan(child, None);
            let values = pick(child, &columns_of(&source.fields), &foreign.columns);
            // PostgreSQL would not have accepted a key whose columns cannot be compared.
            let Ok(refers) = all_equal(&keys, &values) else { continue };
            self.relied_on.push(foreign.id);
            let mark;
            (plan, mark) = self.mark_matches(plan, Logical::Scan(children), refers);
            let mut acts = vec![mark.into()];
            if let Some(new_keys) = new_keys {
                let same = |(old, new): (Column, Column)| expr::compare(CompareOp::NotDistinct, old.into(), new.into());
                acts.push(not(Expr::all(keys.into_iter().zip(new_keys).map(same).collect::<Result<Vec<_>>>()?)));
            } else if let Some(parent) = catalog.get(foreign.table).and_then(|it| catalog.table_of(it)) {
                let orphans = Orphans { child: child.clone(), parent, foreign: foreign.clone() };
                self.referrers.push(Referrers { mark, orphans });
            }
            plan = refuse_rows(plan, Expr::all(acts), &refusal(child, foreign, event, action))?;
        }
        Ok(plan)
    }

    /// Leaves it to the session to check the foreign keys of the tables that the statement writes. That would miss a row
    /// which is deleted and then inserted again, so it is not done if the statement stores rows in the other table.
    pub fn defer_referential_checks(&mut self, root: &mut Logical, targets: &mut [Target]) {
        let root_of = |table: &Table| self.catalog.root_table(table.id).map(|root| root.id);
        for Referrers { mark, orphans } in std::mem::take(&mut self.referrers) {
            let parent = root_of(&orphans.parent);
            let mut stores_parents = false;
            root.visit(&mut |node| {
                stores_parents |= matches!(node, Logical::Insert { table, .. } if root_of(table) == parent)
            });
            let writes_children = targets.iter().any(|target| target.root == orphans.child.id);
            let target = targets.iter_mut().find(|target| Some(target.root) == parent);
            let Some(target) = target.filter(|_| writes_children && !stores_parents) else { continue };
            target.orphans.push(orphans);
            root.visit_mut(&mut |node| {
                if let Logical::Filter { predicate, .. } = node
                    && predicate.columns().contains(&mark.id)
                {
                    *predicate = Expr::TRUE;
                }
            });
        }
    }
}
