//! What a partition's columns have that its table's have not: their order, their defaults and NOT NULL.
//!
//! A partition's columns have their table's numbers, by which files know them. So a partition that has an order of its
//! own, and a table that was such a partition, list their columns in another order than that of their numbers.

use std::borrow::Cow;

use super::{Definition, Relation, TableColumn};
use crate::ColumnNumber;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct OwnColumns {
    /// Empty if it is the table's. Columns that were added later come after these.
    pub order: Vec<ColumnNumber>,
    /// Those that differ from the table's.
    pub defaults: Vec<(ColumnNumber, Option<Definition>)>,
    pub not_null: Vec<ColumnNumber>,
}

impl OwnColumns {
    /// How `own` differs from a table's columns, which have the same numbers. It is `None` if they are alike.
    pub fn between(own: &[TableColumn], of_table: &[TableColumn]) -> Option<Box<Self>> {
        let numbers = |columns: &[TableColumn]| columns.iter().map(|column| column.number).collect::<Vec<_>>();
        let mut differences = Self::default();
        if numbers(own) != numbers(of_table) {
            differences.order = numbers(own);
        }
        for column in own {
            let Some(inherited) = of_table.iter().find(|other| other.number == column.number) else { continue };
            if column.default != inherited.default {
                differences.defaults.push((column.number, column.default.clone()));
            }
            if column.not_null && !inherited.not_null {
                differences.not_null.push(column.number);
            }
        }
        (differences != Self::default()).then(|| Box::new(differences))
    }

    pub fn applied_to(&self, of_table: &[TableColumn]) -> Vec<TableColumn> {
        let mut columns = of_table.to_vec();
        for column in &mut columns {
            column.not_null |= self.not_null.contains(&column.number);
            if let Some((_, default)) = self.defaults.iter().find(|(number, _)| *number == column.number) {
                column.default.clone_from(default);
            }
        }
        let place = |column: &TableColumn| self.order.iter().position(|number| *number == column.number);
        columns.sort_by_cached_key(|column| place(column).unwrap_or(usize::MAX));
        columns
    }
}

impl Relation {
    /// Its columns as statements see them. For a partition, [`Relation::columns`] gives its table's.
    pub fn own_columns(&self) -> Cow<'_, [TableColumn]> {
        match self.as_partition().and_then(|partition| partition.own.as_ref()) {
            Some(own) => own.applied_to(self.columns()).into(),
            None => self.columns().into(),
        }
    }

    /// The same, with the numbers that clients are shown, which always ascend.
    pub fn attributes(&self) -> Cow<'_, [TableColumn]> {
        let mut columns = self.own_columns();
        if !columns.is_sorted_by_key(|column| column.number) {
            columns.to_mut().iter_mut().zip(1..).for_each(|(column, number)| column.number = ColumnNumber(number));
        }
        columns
    }

    /// The number that clients are shown for a column.
    pub fn attribute_number(&self, number: ColumnNumber) -> ColumnNumber {
        let columns = self.own_columns();
        match columns.iter().zip(1..).find(|(column, _)| column.number == number) {
            Some((_, position)) if !columns.is_sorted_by_key(|column| column.number) => ColumnNumber(position),
            _ => number,
        }
    }
}
