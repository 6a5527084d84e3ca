//! The register of a statement's columns.

use std::collections::{HashMap, HashSet};

use expr::{Column, ColumnId, Expr};
use model::{ColumnNumber, ObjectId, Type};

use crate::logical::CteId;

/// Hands out column ids, and remembers a name for each, which only EXPLAIN uses.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    names: Vec<String>,
    /// Maps each column that only repeats a column of a table or view to that column. Drivers are told these origins,
    /// and look them up in the catalog.
    pub origins: HashMap<ColumnId, (ObjectId, ColumnNumber)>,
    /// The oid of the type of each output that holds a relation's rows.
    pub row_types: HashMap<ColumnId, u32>,
    /// The modifier of each column that has one in PostgreSQL. A column's own type may have a scale or a length that it
    /// only happens to have, and never has the digits of a second.
    pub modifiers: HashMap<ColumnId, Modifier>,
    /// The marks that stand for ANY or ALL over an array. PostgreSQL tests those as it does any expression.
    pub array_tests: HashSet<ColumnId>,
    /// The results of the SQL functions and set operations that PostgreSQL does not merge into their reader. It computes
    /// them all, whichever are read.
    pub always_computed: HashSet<ColumnId>,
    /// The results of the windows of each query whose select list has an effect or moves a sequence.
    pub windows_beside_calls: HashSet<ColumnId>,
    /// The operands and marks that are made beforehand for a correlated select list. They are still part of that list.
    pub of_correlated_lists: HashSet<ColumnId>,
    /// Likewise, those that are made for a condition that uses an outer value.
    pub of_correlated_conditions: HashSet<ColumnId>,
    /// The operands and subqueries that are made beforehand for any condition.
    pub made_for_conditions: HashSet<ColumnId>,
    /// The columns that a volatile WHERE or ON reads. The binder's other filters are tested only where they stand.
    pub read_by_volatile_conditions: HashSet<ColumnId>,
    /// The columns that enter or leave a query which PostgreSQL plans by itself, though no node here shows that.
    pub around_unmerged_queries: HashSet<ColumnId>,
    /// The outputs of the queries in FROM, other than a function's, that PostgreSQL forgets if nothing reads them.
    pub dropped_if_unread: HashSet<ColumnId>,
    /// The NOT MATERIALIZED queries that are stored here, though PostgreSQL merges them into each of their readers.
    pub merged_ctes: HashSet<CteId>,
    /// The literals and tests that the binder has made of what PostgreSQL's planner takes for no constant, such as `current_user`.
    pub stable_values: HashSet<Expr>,
    ctes: u32,
}

/// A type with its length, precision or scale, and the digits of a second that it keeps.
pub type Modifier = (Type, Option<u8>);

impl Columns {
    pub fn add(&mut self, name: impl Into<String>, ty: Type) -> Column {
        self.names.push(name.into());
        Column { id: ColumnId(self.names.len() as u32 - 1), ty }
    }

    /// A new column with the name and type of an old one.
    pub fn add_like(&mut self, column: Column) -> Column {
        let new = self.add(self.name(column.id).to_owned(), column.ty);
        self.set_modifier(new, self.modifier(column));
        for set in [
            &mut self.array_tests,
            &mut self.always_computed,
            &mut self.windows_beside_calls,
            &mut self.of_correlated_lists,
            &mut self.of_correlated_conditions,
            &mut self.made_for_conditions,
            &mut self.read_by_volatile_conditions,
            &mut self.around_unmerged_queries,
            &mut self.dropped_if_unread,
        ] {
            if set.contains(&column.id) {
                set.insert(new.id);
            }
        }
        new
    }

    /// Keeps volatile conditions on these columns where they were written. See [`Columns::around_unmerged_queries`].
    pub fn note_unmerged(&mut self, columns: Vec<Column>) {
        self.around_unmerged_queries.extend(columns.iter().map(|column| column.id));
    }

    pub fn modifier(&self, column: Column) -> Option<Modifier> {
        self.modifiers.get(&column.id).copied()
    }

    pub fn set_modifier(&mut self, column: Column, modifier: Option<Modifier>) {
        let limits_it =
            |(ty, digits): &Modifier| ty.oid() == column.ty.oid() && (*ty != ty.unconstrained() || digits.is_some());
        match modifier.filter(limits_it) {
            Some(modifier) => self.modifiers.insert(column.id, modifier),
            None => self.modifiers.remove(&column.id),
        };
    }

    /// The type of a table's column or a record's field that is made from this one.
    pub fn declared_type(&self, column: Column) -> Modifier {
        self.modifier(column).unwrap_or((column.ty.unconstrained(), None))
    }

    pub fn add_cte(&mut self) -> CteId {
        self.ctes += 1;
        CteId(self.ctes - 1)
    }

    /// How many columns have been handed out.
    pub fn count(&self) -> usize {
        self.names.len()
    }

    pub fn name(&self, id: ColumnId) -> &str {
        &self.names[id.0 as usize]
    }
}
