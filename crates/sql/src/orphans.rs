//! Queries that tell whether a statement has left rows which refer to the keys that it has removed.
//!
//! The foreign key is not enforced, so some rows may have referred to nothing all along. One query therefore lists the values
//! that refer to nothing now, and another looks for those among the keys that were there before.

use std::sync::Arc;

use expr::{Coercion, Column, CompareOp, Expr};
use model::catalog::{ForeignKey, ReferentialAction, Table, TableColumn};
use model::{ColumnNumber, Result, SqlError, Type, Value};
use plan::Columns;
use plan::logical::{JoinKind, Logical, Query, Recent};

use crate::assertion::{Assertion, scan};

/// The rows of a table whose foreign key refers to no row.
#[derive(Clone, Debug)]
pub struct Orphans {
    pub(crate) child: Arc<Table>,
    pub(crate) parent: Arc<Table>,
    pub(crate) foreign: ForeignKey,
    pub(crate) refusal: SqlError,
    /// The statement inserts into `parent` and updates nothing there. A row that refers to such a new row counts too.
    pub(crate) ignores_new_parents: bool,
}

/// A write's join to a table that refers to its rows.
pub(crate) struct Referrers {
    /// Whether a deleted or updated row is referred to.
    pub mark: Column,
    pub orphans: Orphans,
}

pub(crate) fn refusal(child: &Table, foreign: &ForeignKey, event: &str, action: ReferentialAction) -> SqlError {
    let what = format!("ON {event} {} of foreign key \"{}\", which is not enforced,", action.sql(), foreign.name);
    SqlError::unsupported(format!("{what} for the rows of \"{}\"", child.name.name))
        .hint("Delete or update the rows that refer to these first.")
}

pub(crate) fn all_equal(left: &[Column], right: &[Column]) -> Result<Expr> {
    let equal = |(left, right): (&Column, &Column)| expr::compare(CompareOp::Eq, (*left).into(), (*right).into());
    Ok(Expr::all(left.iter().zip(right).map(equal).collect::<Result<Vec<_>>>()?))
}

/// Compares two values of a foreign key, each from either of its tables.
///
/// As in PostgreSQL, a referring value is cast to its key's type where `=` would cast the key, and so might take two keys
/// for one.
pub(crate) fn same_key(parent: &Table, foreign: &ForeignKey, left: &[Column], right: &[Column]) -> Result<Expr> {
    let as_key = |value: &Column, key: Type| match (value.ty, key) {
        (Type::Char(_), Type::Varchar(_)) => expr::coerce((*value).into(), Type::Text, Coercion::Implicit),
        (Type::Text, Type::Char(_)) => expr::coerce((*value).into(), Type::Char(None), Coercion::Implicit),
        (ty, Type::Float4) if ty.is_exact_number() => expr::coerce((*value).into(), key, Coercion::Implicit),
        _ => Ok((*value).into()),
    };
    let keys = foreign.referenced.iter().filter_map(|number| parent.columns.iter().find(|it| it.number == *number));
    let equal = |(key, left, right): (&TableColumn, _, _)| {
        expr::compare(CompareOp::Eq, as_key(left, key.ty)?, as_key(right, key.ty)?)
    };
    Ok(Expr::all(itertools::izip!(keys, left, right).map(equal).collect::<Result<Vec<_>>>()?))
}

pub(crate) fn pick(table: &Table, row: &[Column], numbers: &[ColumnNumber]) -> Vec<Column> {
    let position = |number: &ColumnNumber| table.columns.iter().position(|column| column.number == *number);
    numbers.iter().filter_map(position).map(|position| row[position]).collect()
}

fn read(table: &Arc<Table>, numbers: &[ColumnNumber], columns: &mut Columns) -> Result<(Logical, Vec<Column>)> {
    let (plan, row) = scan(table, &table.columns, None, None, columns)?;
    Ok((plan, pick(table, &row, numbers)))
}

impl Orphans {
    /// The distinct values of their foreign key. `new_rows` are those that the statement has stored.
    pub fn query(&self, new_rows: Recent) -> Result<Query> {
        let mut columns = Columns::default();
        let (children, values) = read(&self.child, &self.foreign.columns, &mut columns)?;
        let (parents, keys) = read(&self.parent, &self.foreign.referenced, &mut columns)?;
        let are_present =
            Expr::all(values.iter().map(|value| Expr::Not(Expr::IsNull(Box::new((*value).into())).into())).collect());
        let mut older = parents;
        if self.ignores_new_parents {
            let (new, row) = scan(&self.parent, &self.parent.columns, Some(new_rows), None, &mut columns)?;
            let new_keys = pick(&self.parent, &row, &self.foreign.referenced);
            older = older.join(JoinKind::Anti, new, all_equal(&keys, &new_keys)?);
        }
        let orphans = children.filter(are_present).join(
            JoinKind::Anti,
            older,
            same_key(&self.parent, &self.foreign, &values, &keys)?,
        );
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
        let found = parents.join(JoinKind::Semi, listed, same_key(&self.parent, &self.foreign, &keys, &values)?);
        Ok(Assertion::empty(found, columns, self.refusal.clone()))
    }
}
