//! Queries that look for a row which breaks a constraint.

use std::sync::Arc;

use expr::{Coercion, Column, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::{Index, Table, TableColumn};
use model::{Result, SegmentId, SqlError, Type, Value};
use plan::Columns;
use plan::logical::{Logical, Query, Recent, Scan, ScanColumn};

/// So many characters of each of a key's values are shown.
const MAX_SHOWN: i64 = 200;

#[derive(Clone, Debug)]
pub struct Assertion {
    /// It has no row if all is well, and otherwise one. Its outputs are the values of `shown`, as text.
    pub query: Query,
    error: SqlError,
    shown: Vec<String>,
    /// What is wrong with those values, such as `already exists`.
    fault: String,
}

/// Whether two rows conflict in a key, given the key's columns in each.
pub(crate) fn conflict(key: &Index, left: &[Column], right: &[Column]) -> Result<Expr> {
    let operator = if key.nulls_are_equal() { CompareOp::NotDistinct } else { CompareOp::Eq };
    let equal = |(left, right): (&Column, &Column)| expr::compare(operator, (*left).into(), (*right).into());
    Ok(Expr::all(left.iter().zip(right).map(equal).collect::<Result<Vec<_>>>()?))
}

/// Whether a row with these values in a key's columns could conflict with another.
pub(crate) fn can_conflict(key: &Index, values: &[Column]) -> Expr {
    let present = values
        .iter()
        .filter(|_| !key.nulls_are_equal())
        .map(|value| Expr::Not(Box::new(Expr::IsNull(Box::new((*value).into())))));
    Expr::all(present.collect_vec())
}

/// Of a list with an item for each of a table's columns, those of a key.
pub(crate) fn of_key<T: Clone>(table: &Table, key: &Index, row: &[T]) -> Vec<T> {
    let position = |number| table.columns.iter().position(|column| column.number == number);
    key.columns.iter().copied().unique().filter_map(position).map(|position| row[position].clone()).collect()
}

impl Assertion {
    /// That a plan has no row.
    pub(crate) fn empty(plan: Logical, columns: Columns, error: SqlError) -> Assertion {
        let root = Logical::Limit { input: Box::new(plan), offset: 0, limit: Some(1) };
        Assertion {
            query: Query { root, outputs: Vec::new(), columns },
            error,
            shown: Vec::new(),
            fault: String::new(),
        }
    }

    /// Has the error tell of the values that the row which is found has in some columns.
    pub(crate) fn showing(mut self, stored: &[TableColumn], values: &[Column], fault: String) -> Result<Assertion> {
        let mut texts = Vec::new();
        for value in values {
            let text = expr::coerce((*value).into(), Type::Text, Coercion::Explicit)?;
            let length = Expr::Literal(Value::Int(MAX_SHOWN.into()), Type::Int4);
            texts.push((self.query.columns.add("value", Type::Text), expr::call("left", vec![text, length])?));
        }
        self.shown = stored.iter().map(|column| column.name.clone()).collect();
        self.query.outputs = self.shown.iter().cloned().zip(texts.iter().map(|(text, _)| *text)).collect();
        self.query.root = self.query.root.project(texts);
        Ok(Assertion { fault, ..self })
    }

    /// The error for the row that its query found. The row is left out if the user may not see it.
    pub fn failure(self, row: Option<&[Value]>) -> SqlError {
        let Some(row) = row.filter(|_| !self.shown.is_empty()) else { return self.error };
        let mut values = row.iter().map(|value| if let Value::Text(text) = value { text.as_str() } else { "null" });
        self.error.detail(format!("Key ({})=({}) {}.", self.shown.join(", "), values.join(", "), self.fault))
    }
}

pub(crate) fn scan(
    table: &Arc<Table>,
    stored: &[TableColumn],
    recent: Option<Recent>,
    on: Option<&[SegmentId]>,
    names: &mut Columns,
) -> Result<(Logical, Vec<Column>)> {
    let alias = if recent.is_some() { "new" } else { &table.name.name }.to_owned();
    let values = stored.iter().map(|column| names.add(format!("{alias}.{}", column.name), column.ty)).collect_vec();
    let segment_id = names.add("gp_segment_id", Type::Int4);
    let sources = values.iter().copied().zip(stored.iter().cloned().map(ScanColumn::Stored));
    let columns = sources.chain([(segment_id, ScanColumn::SegmentId)]).collect();
    let number = |segment: &SegmentId| Expr::Literal(Value::Int(segment.0.into()), Type::Int4);
    let is_there = match on {
        Some([only]) => expr::compare(CompareOp::Eq, segment_id.into(), number(only))?,
        Some(several) => Expr::InList(Box::new(segment_id.into()), several.iter().map(number).collect()),
        None => Expr::TRUE,
    };
    Ok((Logical::Scan(Scan { table: table.clone(), alias, columns, recent }).filter(is_there), values))
}
