//! What the planner knows about a table. Estimates only: no answer may depend on them.

use std::collections::BTreeMap;

use crate::{ColumnNumber, Value};

/// For a replicated table, the statistics of one copy.
#[derive(Clone, Debug, Default)]
pub struct TableStatistics {
    pub rows: f64,
    pub columns: BTreeMap<ColumnNumber, ColumnStatistics>,
    /// Whether the least, greatest and commonest values may be those of rows that have been deleted.
    pub has_deleted_rows: bool,
}

#[derive(Clone, Debug)]
pub struct ColumnStatistics {
    pub null_fraction: f64,
    pub distinct: f64,
    /// NULL where there is no value, or none is known.
    pub min: Value,
    pub max: Value,
    /// The mean size of a value in memory.
    pub width: f64,
    /// The commonest values with their fractions of all rows, commonest first.
    pub frequent: Vec<(Value, f64)>,
    /// How closely stored order follows this column, and so how well a range on it prunes: 0 to 1.
    pub clustering: f64,
}
