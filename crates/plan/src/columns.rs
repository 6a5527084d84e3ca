//! The register of a statement's columns.

use std::collections::{HashMap, HashSet};

use expr::{Collation, Column, ColumnId, Expr};
use model::catalog::TableColumn;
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
    /// The collation of each output that has one which knows Unicode.
    pub collations: HashMap<ColumnId, Collation>,
    /// The modifier of each column that has one in PostgreSQL. A column's own type may have a scale or a length that it
    /// only happens to have, and never has the digits of a second.
    pub modifiers: HashMap<ColumnId, Modifier>,
    /// The results of the SQL functions and set operations that PostgreSQL does not merge into their reader. It computes
    /// them all, whichever are read.
    pub always_computed: HashSet<ColumnId>,
    /// The NOT MATERIALIZED queries that are stored here, though PostgreSQL merges them into each of their readers.
    pub merged_ctes: HashSet<CteId>,
    /// The literals and tests that the binder has made of what PostgreSQL's planner takes for no constant, such as `current_user`.
    pub stable_values: HashSet<Expr>,
    /// Whether a policy or a barrier keeps rows from the user. No estimate or count of the plan's rows may then be shown.
    pub has_hidden_rows: bool,
    /// Whether some of those are read by another's right, in a view or a function. A table's own policies do not count,
    /// since they remove their rows before any other expression meets them.
    pub reads_hidden_rows: bool,
    /// How many values the query may take from a sequence for which it also calls `setval`, if only running it can
    /// tell whether one row's call would miss another's.
    pub max_draws_beside_setval: Option<u64>,
    ctes: u32,
}

/// What a value's type was declared as, beyond what its [`Type`] in a plan says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Modifier {
    /// With its length, precision or scale.
    pub ty: Type,
    pub second_digits: Option<u8>,
    /// Set if the value is known to be of this domain, whose base type the others then are.
    pub domain: Option<ObjectId>,
}

impl Modifier {
    pub fn plain(ty: Type, second_digits: Option<u8>) -> Self {
        Self { ty, second_digits, domain: None }
    }

    pub fn of_stored(column: &TableColumn) -> Self {
        Self { ty: column.ty, second_digits: column.second_digits, domain: column.domain }
    }

    /// Whether it says more than the bare type does.
    pub fn is_limit(&self) -> bool {
        self.ty != self.ty.unconstrained() || self.second_digits.is_some() || self.domain.is_some()
    }
}

impl Columns {
    /// For a read by another's right, which may meet rows that the user must not see.
    pub fn note_hidden_read(&mut self, is_hidden: bool) {
        self.has_hidden_rows |= is_hidden;
        self.reads_hidden_rows |= is_hidden;
    }

    pub fn add(&mut self, name: impl Into<String>, ty: Type) -> Column {
        self.names.push(name.into());
        Column { id: ColumnId(self.names.len() as u32 - 1), ty }
    }

    /// A new column with the name and type of an old one.
    pub fn add_like(&mut self, column: Column) -> Column {
        let new = self.add(self.name(column.id).to_owned(), column.ty);
        self.set_modifier(new, self.modifier(column));
        if self.always_computed.contains(&column.id) {
            self.always_computed.insert(new.id);
        }
        new
    }

    pub fn collation_of(&self, output: Column) -> Collation {
        self.collations.get(&output.id).copied().unwrap_or_default()
    }

    pub fn modifier(&self, column: Column) -> Option<Modifier> {
        self.modifiers.get(&column.id).copied()
    }

    pub fn set_modifier(&mut self, column: Column, modifier: Option<Modifier>) {
        let limits_it = |modifier: &Modifier| modifier.ty.oid() == column.ty.oid() && modifier.is_limit();
        match modifier.filter(limits_it) {
            Some(modifier) => self.modifiers.insert(column.id, modifier),
            None => self.modifiers.remove(&column.id),
        };
    }

    /// The type of a table's column or a record's field that is made from this one.
    pub fn declared_type(&self, column: Column) -> Modifier {
        self.modifier(column).unwrap_or(Modifier::plain(column.ty.unconstrained(), None))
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
