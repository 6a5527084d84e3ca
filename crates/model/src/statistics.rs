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

impl TableStatistics {
    /// Turns the statistics of some segments' rows into those of a table with `factor` times as many.
    /// The other segments have other values of the distribution key, and of any column in so far as its values do not repeat.
    pub fn extrapolate(&mut self, factor: f64, distribution_key: &[ColumnNumber]) {
        for (number, column) in &mut self.columns {
            let values = (self.rows * (1.0 - column.null_fraction)).max(1.0);
            let new_share = if distribution_key == [*number] { 1.0 } else { (column.distinct / values).min(1.0) };
            column.distinct *= 1.0 + (factor - 1.0) * new_share;
        }
        self.rows *= factor;
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extrapolation_keeps_a_key_unique_and_a_few_values_few() {
        let column = |distinct| ColumnStatistics {
            null_fraction: 0.0,
            distinct,
            min: Value::Null,
            max: Value::Null,
            width: 4.0,
            frequent: Vec::new(),
            clustering: 0.0,
        };
        let columns = (1..).map(ColumnNumber).zip([100.0, 30_000.0, 20.0].map(column)).collect();
        let mut statistics = TableStatistics { rows: 30_000.0, columns, has_deleted_rows: false };
        statistics.extrapolate(2.0, &[ColumnNumber(1)]);
        let distinct: Vec<_> = statistics.columns.values().map(|column| column.distinct.round()).collect();
        assert_eq!((statistics.rows, distinct), (60_000.0, vec![200.0, 60_000.0, 20.0]));
    }
}
