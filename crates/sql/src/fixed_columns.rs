//! Finds the columns that a condition allows one value, and whether those are a key.

use expr::{Column, CompareOp, Expr};
use itertools::Itertools;
use model::catalog::{Table, Timing};
use model::{ColumnNumber, Type};

use crate::scope::{Source, columns_of};

/// Whether an operand of a comparison stands for a column, and is equal in two rows only if the column is.
pub(crate) fn identifies(operand: &Expr, column: Column) -> bool {
    match operand {
        _ if operand.as_column() == Some(column) || *operand == expr::key_of(column.into()) => true,
        Expr::Cast { input, to, .. } if !expr::needs_key(input.ty()) => {
            let from = input.ty();
            (expr::is_lossless_cast(from, *to) || (from, *to) == (Type::Date, Type::Timestamp))
                && identifies(input, column)
        }
        _ => false,
    }
}

/// The columns in which a condition allows one value only, given a row of the source.
pub(crate) fn fixed_columns(table: &Table, target: &Source, on: &Expr) -> Vec<ColumnNumber> {
    let own: Vec<_> = target.fields.iter().chain(&target.hidden).map(|field| field.column.id).collect();
    let is_given = |value: &Expr| !value.is_volatile() && own.iter().all(|id| !value.columns().contains(id));
    let conjuncts = on.clone().into_conjuncts();
    let is_fixed = |column: &Column| {
        let fixes = |one: &Expr, other: &Expr| identifies(one, *column) && is_given(other);
        conjuncts.iter().any(|it| matches!(it, Expr::Compare(CompareOp::Eq, a, b) if fixes(a, b) || fixes(b, a)))
    };
    let row = columns_of(&target.fields);
    table
        .columns
        .iter()
        .zip(&row)
        .filter(|(_, column)| is_fixed(column))
        .map(|(stored, _)| stored.number)
        .sorted()
        .collect()
}

pub(crate) fn includes_a_key(table: &Table, columns: &[ColumnNumber]) -> bool {
    let mut keys = table.enforced_keys().filter(|key| key.timing() == Timing::Immediate && key.predicate.is_none());
    keys.any(|key| key.columns.iter().all(|column| columns.contains(column)))
}
