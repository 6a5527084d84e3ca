//! The register of a statement's columns.

use std::collections::HashMap;

use expr::{Column, ColumnId};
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
    ctes: u32,
}

impl Columns {
    pub fn add(&mut self, name: impl Into<String>, ty: Type) -> Column {
        self.names.push(name.into());
        Column { id: ColumnId(self.names.len() as u32 - 1), ty }
    }

    /// A new column with the name and type of an old one.
    pub fn add_like(&mut self, column: Column) -> Column {
        self.add(self.name(column.id).to_owned(), column.ty)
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
