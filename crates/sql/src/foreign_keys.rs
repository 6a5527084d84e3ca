//! Refuses a DELETE or an UPDATE for which a foreign key would change other rows.
//!
//! A foreign key is a hint, and its actions are not carried out. So the rows that a write has removed are joined to the
//! tables that refer to them, and a match fails the statement. If the statement writes such a table too, it may have
//! dealt with those rows itself. The session then looks for [`Orphans`] instead, once the statement has run.
//!
//! Invariant: no statement succeeds that leaves a row which PostgreSQL's CASCADE, SET NULL or SET DEFAULT would change.

use std::sync::Arc;

use expr::{Column, CompareOp, Expr};
use model::catalog::{ForeignKey, ReferentialAction, Table};
use model::{ColumnNumber, Result, SqlError, Value};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Query};

use crate::Target;
use crate::assertion::{Assertion, scan};
use crate::binder::Binder;
use crate::on_conflict::refuse_rows;
use crate::partitions::by_number;
use crate::scalar::{is_null, not};
use crate::scope::columns_of;

/// The rows of a table whose foreign key refers to no row.
#[derive(Clone, Debug)]
pub struct Orphans {
    child: Arc<Table>,
    parent: Arc<Table>,
    foreign: ForeignKey,
}

/// A DELETE's join to a table that refers to its rows.
pub(crate) struct Referrers {
    /// Whether a deleted row is referred to.
    mark: Column,
    orphans: Orphans,
}

fn refusal(child: &Table, foreign: &ForeignKey, event: &str, action: ReferentialAction) -> SqlError {
    let what = format!("ON {event} {} of foreign key \"{}\", which is not enforced,", action.sql(), foreign.name);
    SqlError::unsupported(format!("{what} for the rows of \"{}\"", child.name.name))
        .hint("Delete or update the rows that refer to these first.")
}

fn all_equal(left: &[Column], right: &[Column]) -> Result<Expr> {
    let equal = |(left, right): (&Column, &Column)| expr::compare(CompareOp::Eq, (*left).into(), (*right).into());
    Ok(Expr::all(left.iter().zip(right).map(equal).collect::<Result<Vec<_>>>()?))
}

fn pick(table: &Table, row: &[Column], numbers: &[ColumnNumber]) -> Vec<Column> {
    numbers.iter().copied().map(by_number(table, row)).collect()
}

fn read(table: &Arc<Table>, numbers: &[ColumnNumber], columns: &mut Columns) -> Result<(Logical, Vec<Column>)> {
    let (plan, row) = scan(table, &table.columns, None, None, columns)?;
    Ok((plan, pick(table, &row, numbers)))
}

impl Orphans {
    /// The distinct values of their foreign key.
    pub fn query(&self) -> Result<Query> {
        let mut columns = Columns::default();
        let (children, values) = read(&self.child, &self.foreign.columns, &mut columns)?;
        let (parents, keys) = read(&self.parent, &self.foreign.referenced, &mut columns)?;
        let are_present = Expr::all(values.iter().map(|value| not(is_null((*value).into()))).collect());
        let orphans = children.filter(are_present).join(JoinKind::Anti, parents, all_equal(&values, &keys)?);
        let copies: Vec<_> = values.iter().map(|value| (columns.add_like(*value), Expr::Column(*value))).collect();
        let values: Vec<_> = copies.iter().map(|(copy, _)| *copy).collect();
        let mut root = orphans.project(copies);
        if !values.iter().any(|value| expr::needs_key(value.ty)) {
            root = root.aggregate(values.clone(), Vec::new());
        }
        Ok(Query { root, outputs: values.into_iter().map(|value| (String::new(), value)).collect(), columns })
    }

    /// That none of some rows of [`Orphans::query`] refers to a row. It is for the view from before the statement.
    pub fn were_orphans_before(&self, rows: Vec<Vec<Value>>) -> Result<Assertion> {
        let mut columns = Columns::default();
        let (_, values) = read(&self.child, &self.foreign.columns, &mut columns)?;
        let values: Vec<_> = values.into_iter().map(|value| columns.add_like(value)).collect();
        let literals =
            |row: Vec<Value>| row.into_iter().zip(&values).map(|(it, of)| Expr::Literal(it, of.ty)).collect();
        let listed = Logical::Values { rows: rows.into_iter().map(literals).collect(), columns: values.clone() };
        let (parents, keys) = read(&self.parent, &self.foreign.referenced, &mut columns)?;
        let found = parents.join(JoinKind::Semi, listed, all_equal(&keys, &values)?);
        let error = refusal(&self.child, &self.foreign, "DELETE", self.foreign.options.on_delete);
        Ok(Assertion::empty(found, columns, error))
    }
}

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
